//! Where the calls of each method have spent their time, from their arrival at a leader to their answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a call or a query waits for. It is in exactly one phase at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallPhase {
    /// For its turn on the node, or for admission.
    Queue,
    /// For its own code.
    Execution,
    /// For rows, spare vats, or the validation of a query's reads.
    Fetch,
    /// For reservations after a conflict, or for an earlier copy of itself.
    Locks,
    /// For the logged votes of its timelines.
    Votes,
    /// For the acceptances of its commit, or for the sequencer and the mirror of its stream.
    Decision,
    /// For the replication of a commit in one timeline.
    Sync,
    /// For a timeline that does not answer, a deploy or an upgrade.
    Backoff,
}

impl CallPhase {
    /// In the order of the variants, which is also that of [`PhaseTimes`].
    pub const NAMES: [&str; 8] = ["queue", "execution", "fetch", "locks", "votes", "decision", "sync", "backoff"];
}

/// Nanoseconds for each [`CallPhase`].
pub type PhaseTimes = [u64; CallPhase::NAMES.len()];

/// The protocol that a transaction has used last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallPath {
    SingleTimeline,
    CrossTimeline,
    HotObject,
    Query,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseTotals {
    pub call_count: u64,
    pub phase_ns: PhaseTimes,
}

impl PhaseTotals {
    pub fn add_totals(&mut self, other: &Self) {
        self.call_count += other.call_count;
        self.phase_ns.iter_mut().zip(other.phase_ns).for_each(|(sum, time)| *sum = sum.wrapping_add(time));
    }

    /// `earlier` must be an earlier value of the same totals.
    pub fn subtract_totals(&mut self, earlier: &Self) {
        self.call_count -= earlier.call_count;
        self.phase_ns.iter_mut().zip(earlier.phase_ns).for_each(|(sum, time)| *sum = sum.wrapping_sub(time));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CallCounts {
    pub failure_count: u64,
    /// The calls that have waited in [`CallPhase::Locks`], or used [`CallPath::HotObject`].
    pub conflict_count: u64,
}

/// The answered calls of one method on one path, since the start of the process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MethodTimes {
    pub class: String,
    pub method: String,
    pub path: CallPath,
    pub totals: PhaseTotals,
    #[serde(default)]
    pub counts: CallCounts,
    /// The same calls by their duration. Each key is a lower bound in microseconds. Empty in a node report.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub buckets: BTreeMap<u64, PhaseTotals>,
}

/// The answer to [`super::transaction::TransactionRequest::GetCallTimes`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCallTimes {
    /// Changes when the node restarts.
    pub incarnation: u64,
    pub methods: Vec<MethodTimes>,
}
