//! The checkers that look at nodes and at timing instead of at the values in a history.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{NodeId, TimelineId, admin::transaction::TransactionReport};

use super::{Promise, Violation, ensure};

/// Promise 3: every replica that has ever reported an index of a timeline reported the same digest for it.
#[derive(Default)]
pub struct ReplicaDigests(BTreeMap<(TimelineId, u64), (NodeId, String)>);

impl ReplicaDigests {
    pub fn check_digest(
        &mut self,
        node: NodeId,
        timeline: TimelineId,
        index: u64,
        digest: &str,
    ) -> Result<(), Violation> {
        let (first_node, expected) = self.0.entry((timeline, index)).or_insert_with(|| (node, digest.to_owned()));
        ensure!(
            digest == expected,
            Promise::ReplicaAgreement,
            "timeline={timeline} index={index} has digest={digest} on node={node}, but {expected} on node={first_node}"
        );
        Ok(())
    }
}

/// Checks that a node has no unfinished work and no leftover protocol state.
pub fn check_quiescence(node: NodeId, report: &TransactionReport) -> Result<(), Violation> {
    for (name, count) in [
        ("prepared_count", report.prepared_count),
        ("running_transaction_count", report.running_transaction_count),
        ("undelivered_message_count", report.undelivered_message_count),
        ("acceptor_record_count", report.acceptor_record_count),
    ] {
        ensure!(count == 0, Promise::Progress, "node={node} still has {name}={count}");
    }
    Ok(())
}

/// A call that was sent while one timeline had no majority.
#[derive(Clone, Debug)]
pub struct OutageProbe {
    pub description: String,
    pub is_touching_lost_timeline: bool,
    /// The time until the call committed or threw.
    pub execution_latency: Option<Duration>,
    /// The time until the first `timeline_unavailable`.
    pub refusal_latency: Option<Duration>,
}

/// Promise 5: calls that need the lost timeline are refused within `timeout`, and all others run within it.
pub fn check_fault_isolation(probes: &[OutageProbe], timeout: Duration) -> Result<(), Violation> {
    for probe in probes {
        let (expected, forbidden) = match probe.is_touching_lost_timeline {
            true => (probe.refusal_latency, probe.execution_latency),
            false => (probe.execution_latency, probe.refusal_latency),
        };
        let is_correct = expected.is_some_and(|latency| latency <= timeout) && forbidden.is_none();
        ensure!(is_correct, Promise::FaultIsolation, "with timeout={timeout:?}: {probe:?}");
    }
    Ok(())
}
