//! Promise 2: calls are strictly serializable, and a query reads one consistent and fresh snapshot.
//!
//! The observations determine every dependency (Adya, "Weak Consistency"), so the check is a search for cycles. Queries
//! have no real-time edges. Their freshness, and the real-time order of what they see, are checked separately.

use std::{cmp, collections::BTreeMap};

use super::{
    Promise, Violation, ensure,
    graph::{Dependency, Edge, sort_topologically},
    history::{History, Transaction},
};
use crate::workload::{Field, Observation, ProgramId, Register, Set};

const PROMISE: Promise = Promise::Serializability;

pub fn check_serializability(history: &History) -> Result<(), Violation> {
    let transactions = history.list_transactions();
    let edges = list_dependencies(&transactions)?;
    let order = sort_topologically(transactions.len(), &edges)
        .map_err(|cycle| Violation::new(PROMISE, describe_cycle(&transactions, &cycle)))?;
    check_real_time_order(PROMISE, &transactions, edges.clone())?;
    check_freshness(&transactions, &edges, &order)?;
    check_observed_order(&transactions, &edges, &order)
}

/// Checks that `edges` and real time allow a serial order of the calls and message handlers.
pub(super) fn check_real_time_order(
    promise: Promise,
    transactions: &[Transaction],
    mut edges: Vec<Edge>,
) -> Result<(), Violation> {
    edges.retain(|edge| !transactions[edge.source].is_query && !transactions[edge.target].is_query);
    let mut calls: Vec<usize> = (0..transactions.len()).filter(|&index| !transactions[index].is_query).collect();
    calls.sort_by_key(|&index| transactions[index].completed_at);

    // One auxiliary vertex per completion keeps the number of real-time edges linear.
    let mut add_edge = |source, target| edges.push(Edge { source, target, dependency: Dependency::RealTime });
    for (rank, &call) in calls.iter().enumerate() {
        let completion = transactions.len() + rank;
        add_edge(call, completion);
        add_edge(completion, completion + 1);
        let earlier_count =
            calls.partition_point(|&other| transactions[other].completed_at < transactions[call].invoked_at);
        if earlier_count > 0 {
            add_edge(transactions.len() + earlier_count - 1, call);
        }
    }
    match sort_topologically(transactions.len() + calls.len() + 1, &edges) {
        Ok(_) => Ok(()),
        Err(cycle) => Err(Violation::new(promise, describe_cycle(transactions, &cycle))),
    }
}

/// Checks that nobody missed a write that had been acknowledged, or seen by any reader, before it began.
fn check_freshness(transactions: &[Transaction], edges: &[Edge], order: &[usize]) -> Result<(), Violation> {
    let mut successors = vec![Vec::new(); transactions.len()];
    for edge in edges.iter().filter(|edge| !transactions[edge.source].is_query) {
        successors[edge.source].push(edge.target);
    }
    // For each transaction, the first to complete among itself and those that it precedes.
    let mut witnesses: Vec<usize> = (0..transactions.len()).collect();
    for &index in order.iter().rev() {
        let candidates = successors[index].iter().map(|&successor| witnesses[successor]).chain([index]);
        witnesses[index] = candidates.min_by_key(|&witness| transactions[witness].completed_at).unwrap_or(index);
    }
    for edge in edges.iter().filter(|edge| edge.dependency == Dependency::ReadWrite) {
        let (reader, witness) = (&transactions[edge.source], &transactions[witnesses[edge.target]]);
        ensure!(
            witness.completed_at >= reader.invoked_at,
            PROMISE,
            "{:?} missed a write of {:?}, although {:?} had seen or made it and had completed before",
            reader.id,
            transactions[edge.target].id,
            witness.id
        );
    }
    Ok(())
}

/// Checks that nobody saw the effects of a transaction and missed a write that had been acknowledged before that one began.
fn check_observed_order(transactions: &[Transaction], edges: &[Edge], order: &[usize]) -> Result<(), Violation> {
    let mut observers = vec![Vec::new(); transactions.len()];
    for edge in edges.iter().filter(|edge| edge.dependency != Dependency::ReadWrite) {
        observers[edge.source].push(edge.target);
    }
    // For each transaction, the last to begin among itself and those whose effects it saw, directly or not.
    let mut latest: Vec<usize> = (0..transactions.len()).collect();
    for &index in order {
        for &observer in &observers[index] {
            latest[observer] = cmp::max_by_key(latest[observer], latest[index], |&seen| transactions[seen].invoked_at);
        }
    }
    for edge in edges.iter().filter(|edge| edge.dependency == Dependency::ReadWrite) {
        let (seen, missed) = (&transactions[latest[edge.source]], &transactions[edge.target]);
        ensure!(
            missed.completed_at >= seen.invoked_at,
            PROMISE,
            "{:?} saw {:?} and missed a write of {:?}, which had completed before that one began",
            transactions[edge.source].id,
            seen.id,
            missed.id
        );
    }
    Ok(())
}

fn describe_cycle(transactions: &[Transaction], cycle: &[Edge]) -> String {
    let describe_edge = |edge: &Edge| {
        let source = transactions.get(edge.source)?;
        Some(format!("{:?}{} -{:?}->", source.id, if source.is_query { " (query)" } else { "" }, edge.dependency))
    };
    format!("dependency cycle: {}", cycle.iter().filter_map(describe_edge).collect::<Vec<_>>().join(" "))
}

/// The committed writes, with the index of the transaction that made each.
#[derive(Default)]
struct Writes {
    /// By register and by the length of the list after the append.
    appenders: BTreeMap<(Field, u32), usize>,
    inserters: BTreeMap<(Set, u64), usize>,
    removers: BTreeMap<(Set, u64), usize>,
}

impl Writes {
    fn collect(transactions: &[Transaction]) -> Result<Self, Violation> {
        let mut writes = Self::default();
        for (index, transaction) in transactions.iter().enumerate().filter(|(_, candidate)| candidate.is_committed) {
            for observation in transaction.observations {
                let rival = match *observation {
                    Observation::Appended { field, previous } => {
                        writes.appenders.insert((field, previous.length + 1), index)
                    }
                    Observation::Inserted { set, element } => writes.inserters.insert((set, element), index),
                    Observation::Removed { set, element } => writes.removers.insert((set, element), index),
                    _ => None,
                };
                if let Some(rival) = rival {
                    let (first, second) = (transactions[rival].id, transaction.id);
                    return Err(Violation::new(PROMISE, format!("{first:?} and {second:?} both made {observation:?}")));
                }
            }
        }
        Ok(writes)
    }
}

pub(super) fn list_dependencies(transactions: &[Transaction]) -> Result<Vec<Edge>, Violation> {
    let mut builder = EdgeBuilder { transactions, writes: Writes::collect(transactions)?, edges: Vec::new() };
    for (index, transaction) in transactions.iter().enumerate() {
        for observation in transaction.observations {
            match *observation {
                Observation::Read { field, value } | Observation::Appended { field, previous: value } => {
                    builder.add_register_read(index, field, value)?;
                }
                Observation::Scanned { set, start, end, ref elements } => {
                    builder.add_scan(index, set, start, end, elements)?;
                }
                Observation::Sent { handler, .. } if transaction.is_committed => {
                    if let Some(handler) = find_transaction(transactions, handler) {
                        builder.add_edge(index, handler, Dependency::Message);
                    }
                }
                _ => {}
            }
        }
    }
    Ok(builder.edges)
}

pub(super) fn find_transaction(transactions: &[Transaction], id: ProgramId) -> Option<usize> {
    transactions.binary_search_by_key(&id, |transaction| transaction.id).ok()
}

struct EdgeBuilder<'a> {
    transactions: &'a [Transaction<'a>],
    writes: Writes,
    edges: Vec<Edge>,
}

impl EdgeBuilder<'_> {
    fn add_edge(&mut self, source: usize, target: usize, dependency: Dependency) {
        if source != target {
            self.edges.push(Edge { source, target, dependency });
        }
    }

    fn add_register_read(&mut self, reader: usize, field: Field, value: Register) -> Result<(), Violation> {
        let reader_id = self.transactions[reader].id;
        if value.last_writer == reader_id {
            return Ok(());
        }
        if value.length > 0 {
            let writer = self.writes.appenders.get(&(field, value.length)).copied();
            let Some(writer) = writer.filter(|&writer| self.transactions[writer].id == value.last_writer) else {
                let description = format!("{reader_id:?} read {value:?} from {field:?}, which was never committed");
                return Err(Violation::new(PROMISE, description));
            };
            self.add_edge(writer, reader, Dependency::WriteRead);
        }
        if let Some(&next_writer) = self.writes.appenders.get(&(field, value.length + 1)) {
            self.add_edge(reader, next_writer, Dependency::ReadWrite);
        }
        Ok(())
    }

    fn add_scan(&mut self, reader: usize, set: Set, start: u64, end: u64, elements: &[u64]) -> Result<(), Violation> {
        let transaction = &self.transactions[reader];
        for &element in elements {
            ensure!(
                self.writes.inserters.contains_key(&(set, element))
                    || transaction.observations.contains(&Observation::Inserted { set, element }),
                PROMISE,
                "{:?} read element={element} of {set:?}, which was never committed",
                transaction.id
            );
        }
        let inserted: Vec<_> = self.writes.inserters.range((set, start)..(set, end)).map(|(k, v)| (k.1, *v)).collect();
        for (element, inserter) in inserted {
            match (elements.contains(&element), self.writes.removers.get(&(set, element)).copied()) {
                (true, remover) => {
                    self.add_edge(inserter, reader, Dependency::WriteRead);
                    remover.inspect(|&remover| self.add_edge(reader, remover, Dependency::ReadWrite));
                }
                (false, _) if transaction.observations.contains(&Observation::Removed { set, element }) => {}
                (false, None) => self.add_edge(reader, inserter, Dependency::ReadWrite),
                (false, Some(remover)) if self.transactions[inserter].completed_at < transaction.invoked_at => {
                    self.add_edge(remover, reader, Dependency::WriteRead);
                }
                // The scan ran either before the insertion or after the removal.
                (false, Some(_)) => {}
            }
        }
        Ok(())
    }
}
