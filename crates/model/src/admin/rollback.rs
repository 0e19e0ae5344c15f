//! The acceptance of a rollback, which starts a new history of the cluster.
//! See `journal/decisions/record/cluster-histories.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, TimelineId};

/// Identifies what a cluster has committed since an accepted rollback. It is random, and 0 before the first rollback.
/// Two histories can have different entries at one log position, and different maps under one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

/// A history, and the number of accepted rollbacks that lead to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    pub rollback_count: usize,
    pub id: HistoryId,
}

/// The term and the index of the last entry of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd(pub u64, pub u64);

/// The order of the fields is part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rollback {
    /// The history that it starts.
    pub history: HistoryId,
    /// The disks that take part. Any other may have commits that the rollback abandons.
    pub incarnations: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    pub rollback: Rollback,
    pub parent_history: HistoryId,
    /// All recipients. No reinstated replica votes before it has compared its log with theirs.
    pub nodes: Vec<NodeId>,
    /// The timelines with logs of several histories. Their replicas that have missed a rollback are not reinstated.
    pub diverged_timelines: BTreeSet<TimelineId>,
    /// For each node, the timelines of which another has a more recent log. It helps to elect no log that ends earlier.
    pub min_log_ends: BTreeMap<NodeId, Vec<(TimelineId, LogEnd)>>,
}

impl Acceptance {
    /// Returns the part that `node` needs.
    #[must_use]
    pub fn select_for_node(&self, node: NodeId) -> Self {
        Self {
            rollback: self.rollback.clone(),
            parent_history: self.parent_history,
            nodes: self.nodes.clone(),
            diverged_timelines: self.diverged_timelines.clone(),
            min_log_ends: self.min_log_ends.range(node..=node).map(|(&node, ends)| (node, ends.clone())).collect(),
        }
    }
}
