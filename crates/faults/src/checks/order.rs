//! The order of transactions. The accounts' logs give the order of all writes, so the dependency graph is known exactly
//! (Adya, "Weak Consistency"), and a history is serializable if the graph has no cycle.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::{algo::kosaraju_scc, graphmap::DiGraphMap};

use super::Evidence;
use crate::history::{Answer, Observation, Operation, Time, Transaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vertex {
    Transaction(Transaction),
    /// Follows every operation that was answered by then, which keeps the number of real-time edges linear.
    Instant(Time),
}

type Graph = DiGraphMap<Vertex, ()>;

/// Calls have one serial order, in which a call follows every call that was answered before it began.
pub fn check_strict_serializability(evidence: &Evidence) -> Vec<String> {
    let mut graph = build_dependency_graph(evidence, |operation| !operation.is_query());
    let calls = evidence.history.operations.iter().filter(|operation| !operation.is_query());
    let get_end = |call: &Operation| Some(call.find_commit().or(call.find_observations().map(|found| found.0))?.end);
    let intervals: Vec<_> = calls.filter_map(|call| Some((call.number, call.get_start(), get_end(call)?))).collect();
    let ends: BTreeSet<_> = intervals.iter().map(|&(_, _, end)| end).collect();
    for (&earlier, &later) in ends.iter().zip(ends.iter().skip(1)) {
        graph.add_edge(Vertex::Instant(earlier), Vertex::Instant(later), ());
    }
    for (transaction, start, end) in intervals {
        graph.add_edge(Vertex::Transaction(transaction), Vertex::Instant(end), ());
        if let Some(&previous_end) = ends.range(..start).next_back() {
            graph.add_edge(Vertex::Instant(previous_end), Vertex::Transaction(transaction), ());
        }
    }
    describe_cycles(&graph)
}

/// A query sees a state of the serial order, with everything that was acknowledged or seen before it began, or before
/// a transaction that it sees began.
pub fn check_query_snapshots(evidence: &Evidence) -> Vec<String> {
    let mut violations = describe_cycles(&build_dependency_graph(evidence, |_| true));
    // When a client first knew that a transaction had committed.
    let mut known_times = BTreeMap::<Transaction, Time>::new();
    for operation in &evidence.history.operations {
        let acknowledgement = operation.find_commit().map(|exchange| (operation.number, exchange.end));
        let observation_times = operation.find_observations().into_iter().flat_map(|(exchange, observations)| {
            let writers = observations.into_iter().filter_map(|seen| evidence.find_writer(seen.account, seen.version));
            writers.map(|writer| (writer, exchange.end))
        });
        for (transaction, time) in observation_times.chain(acknowledgement) {
            known_times.entry(transaction).and_modify(|known| *known = time.min(*known)).or_insert(time);
        }
    }
    // For each account and version, the transaction above that version that was known first.
    let list_first_known = |account: &crate::history::Account| {
        let known = account
            .log
            .iter()
            .rev()
            .map(|entry| (*known_times.get(&entry.transaction).unwrap_or(&Time::MAX), entry.transaction));
        let mut minima: Vec<_> = known
            .scan((Time::MAX, 0), |first, next| {
                *first = next.min(*first);
                Some(*first)
            })
            .collect();
        minima.reverse();
        minima
    };
    let first_known: Vec<_> = evidence.history.accounts.iter().map(list_first_known).collect();
    for query in evidence.history.operations.iter().filter(|operation| operation.is_query()) {
        let Some((_, observations)) = query.find_observations() else { continue };
        let last_start = evidence.find_latest_start(query, &observations);
        for Observation { account, version, .. } in observations {
            if let Some(&(time, missed)) = first_known.get(account).and_then(|minima| minima.get(version))
                && time < last_start
            {
                let age = last_start - time;
                violations.push(format!(
                    "query={} misses transaction={missed} at account={account}, known {age} µs before it or a transaction in it began",
                    query.number
                ));
            }
        }
    }
    violations
}

/// Replicas that report a turn report the same digest, at any time.
pub fn check_turn_order(evidence: &Evidence) -> Vec<String> {
    let (mut violations, mut first_reports, mut compared_timelines) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    for sample in &evidence.history.turn_samples {
        for (index, digest) in &sample.digests {
            let (node, first_digest) = *first_reports.entry((sample.timeline, index)).or_insert((sample.node, digest));
            compared_timelines.extend((node != sample.node).then_some(sample.timeline));
            if digest != first_digest {
                violations.push(format!(
                    "nodes {node} and {} differ at index={index} of timeline={}",
                    sample.node, sample.timeline
                ));
                break;
            }
        }
    }
    let timelines: BTreeSet<_> = evidence.history.accounts.iter().map(|account| account.timeline).collect();
    let uncompared_timelines = timelines.difference(&compared_timelines);
    violations
        .extend(uncompared_timelines.map(|id| format!("no two replicas of timeline={id} reported the same turn")));
    violations
}

/// Has the writes, the messages, and the reads of the operations that pass `is_included`.
fn build_dependency_graph(evidence: &Evidence, is_included: impl Fn(&Operation) -> bool) -> Graph {
    let mut graph = Graph::new();
    let mut add_edge =
        |earlier, later| _ = graph.add_edge(Vertex::Transaction(earlier), Vertex::Transaction(later), ());
    for entries in evidence.history.accounts.iter().flat_map(|account| account.log.windows(2)) {
        add_edge(entries[0].transaction, entries[1].transaction);
    }
    for (&delivery, _) in evidence.writes.range(..0) {
        add_edge(-delivery, delivery);
    }
    for operation in evidence.history.operations.iter().filter(|operation| is_included(operation)) {
        let Some((exchange, observations)) = operation.find_observations() else { continue };
        if operation.action.is_write() && matches!(exchange.answer, Answer::Committed(_)) {
            continue;
        }
        for Observation { account, version, .. } in observations {
            evidence.find_writer(account, version).into_iter().for_each(|writer| add_edge(writer, operation.number));
            evidence
                .find_writer(account, version + 1)
                .into_iter()
                .for_each(|writer| add_edge(operation.number, writer));
        }
    }
    graph
}

fn describe_cycles(graph: &Graph) -> Vec<String> {
    let describe = |component: Vec<Vertex>| {
        let get_transaction = |vertex| if let Vertex::Transaction(number) = vertex { Some(number) } else { None };
        let transactions: Vec<_> = component.into_iter().filter_map(get_transaction).collect();
        format!(
            "{} transactions depend on each other, among them {:?}",
            transactions.len(),
            &transactions[..transactions.len().min(10)]
        )
    };
    kosaraju_scc(graph).into_iter().filter(|component| component.len() > 1).map(describe).collect()
}
