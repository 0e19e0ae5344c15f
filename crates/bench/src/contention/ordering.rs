//! Checks that a history is strictly serializable.
//!
//! Every cell of the application counts up from 0, and every result holds the values that its operation read or wrote.
//! So the results give the order of the operations on each cell, and these orders must agree with each other and with
//! real time. An addition to a counter returns no value, so a read of a counter is ordered only among the other reads,
//! and is bounded by the additions that ended before it and those that started before its end.

use std::{collections::BTreeMap, time::Duration};

use petgraph::{
    algo::kosaraju_scc,
    graph::{DiGraph, NodeIndex},
};

use super::{
    history::{Operation, Record},
    ledgers::TallyId,
    shape::{Shape, Storage},
};
use crate::violations::Violations;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    SalesTotal { product: usize },
    OrderCount { account: usize },
    Price { account: usize },
    Tally(TallyId),
}

/// The increment that produces a value sorts before the reads of that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AccessKind {
    Increment,
    Read,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Access {
    value: i64,
    kind: AccessKind,
    record_index: usize,
}

/// An edge leads from the earlier node to the later. The first nodes are the records; the others are barriers.
type Graph = DiGraph<(), ()>;

/// Returns what the leading elements of the result of `operation` stand for.
pub fn list_accesses(operation: &Operation) -> Vec<(Cell, AccessKind)> {
    let list = |kind, products: &[usize], accounts: &[usize], read_accounts: &[usize]| {
        let totals = products.iter().map(|&product| (Cell::SalesTotal { product }, kind));
        let counts = accounts.iter().map(|&account| (Cell::OrderCount { account }, kind));
        let prices = read_accounts.iter().map(|&account| (Cell::Price { account }, AccessKind::Read));
        totals.chain(counts).chain(prices).collect()
    };
    match operation {
        Operation::Ledger(request) => {
            let kind = if request.is_query { AccessKind::Read } else { AccessKind::Increment };
            request.tallies.iter().map(|&(tally, _)| (Cell::Tally(tally), kind)).collect()
        }
        Operation::Order(order) => {
            list(AccessKind::Increment, &order.products, &order.written_accounts, &order.read_accounts)
        }
        Operation::Query { account, products, read_accounts } => {
            list(AccessKind::Read, products, &[*account], read_accounts)
        }
        &Operation::Turn { account, .. } => vec![(Cell::OrderCount { account }, AccessKind::Increment)],
        &Operation::RaisePrice { account } => vec![(Cell::Price { account }, AccessKind::Increment)],
        &Operation::Reset { product } | &Operation::SetStock { product, .. } => {
            vec![(Cell::SalesTotal { product }, AccessKind::Read)]
        }
    }
}

/// `commits` are the committed records with their results.
pub fn check_ordering(shape: &Shape, commits: &[(&Record, &[i64])], violations: &mut Violations) {
    let mut graph = Graph::default();
    let mut cells = BTreeMap::<Cell, Vec<Access>>::new();
    for (record, result) in commits {
        let record_index = graph.add_node(()).index();
        for ((cell, kind), &value) in list_accesses(&record.operation).into_iter().zip(*result) {
            cells.entry(cell).or_default().push(Access { value, kind, record_index });
        }
    }
    for (cell, mut accesses) in cells {
        accesses.sort_unstable();
        if matches!(cell, Cell::SalesTotal { product } if shape.get_storage(product) == Storage::Counter) {
            let additions: Vec<_> = accesses.extract_if(.., |access| access.kind == AccessKind::Increment).collect();
            check_counter_reads(commits, &additions, &accesses, violations);
        } else {
            check_sequence(cell, &accesses, violations);
        }
        add_value_order(&mut graph, &accesses);
    }
    add_real_time_order(&mut graph, commits);
    for component in kosaraju_scc(&graph).into_iter().filter(|component| component.len() > 1) {
        let records: Vec<_> = component.iter().filter_map(|node| Some(commits.get(node.index())?.0)).take(3).collect();
        violations.record("serializability", format!("a dependency cycle includes {records:?}"));
    }
}

/// The increments must return 1 to n, and a read must return 0 or one of those values.
fn check_sequence(cell: Cell, accesses: &[Access], violations: &mut Violations) {
    let mut expected = 0;
    for Access { value, kind, .. } in accesses {
        expected += i64::from(*kind == AccessKind::Increment);
        if *value != expected {
            return violations.record("sequence", format!("{kind:?} of {cell:?}: expected={expected}, actual={value}"));
        }
    }
}

fn check_counter_reads(
    commits: &[(&Record, &[i64])],
    additions: &[Access],
    reads: &[Access],
    violations: &mut Violations,
) {
    let sort_times = |get_time: fn(&Record) -> Duration| {
        let mut times: Vec<_> = additions.iter().map(|access| get_time(commits[access.record_index].0)).collect();
        times.sort_unstable();
        times
    };
    let (send_times, reply_times) = (sort_times(|record| record.send_time), sort_times(|record| record.reply_time));
    for access in additions.iter().chain(reads) {
        let record = commits[access.record_index].0;
        let min = reply_times.partition_point(|&time| time < record.send_time) as i64;
        let max = send_times.partition_point(|&time| time <= record.reply_time) as i64;
        let expected = if access.kind == AccessKind::Read { min..=max } else { 0..=0 };
        if !expected.contains(&access.value) {
            violations.record("counter", format!("expected={expected:?}, actual={} in {record:?}", access.value));
        }
    }
}

/// Puts a barrier between consecutive groups of equal accesses, so that the number of edges is linear.
fn add_value_order(graph: &mut Graph, accesses: &[Access]) {
    let groups = accesses.chunk_by(|first, second| (first.value, first.kind) == (second.value, second.kind));
    for (earlier_group, later_group) in groups.clone().zip(groups.skip(1)) {
        let barrier = graph.add_node(());
        graph.extend_with_edges(earlier_group.iter().map(|access| (NodeIndex::new(access.record_index), barrier)));
        graph.extend_with_edges(later_group.iter().map(|access| (barrier, NodeIndex::new(access.record_index))));
    }
}

/// Adds a chain with one barrier for each reply. A record follows the last barrier before its send time.
fn add_real_time_order(graph: &mut Graph, commits: &[(&Record, &[i64])]) {
    let mut barriers: Vec<_> = commits.iter().map(|(record, _)| (record.reply_time, graph.add_node(()))).collect();
    graph.extend_with_edges(barriers.iter().enumerate().map(|(index, &(_, barrier))| (NodeIndex::new(index), barrier)));
    barriers.sort_unstable();
    graph.extend_with_edges(barriers.windows(2).map(|pair| (pair[0].1, pair[1].1)));
    for (index, (record, _)) in commits.iter().enumerate() {
        if let Some(&(_, barrier)) = barriers[..barriers.partition_point(|(time, _)| *time < record.send_time)].last() {
            graph.add_edge(barrier, NodeIndex::new(index), ());
        }
    }
}
