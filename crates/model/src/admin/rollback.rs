//! The acceptance of a rollback, which starts a new history of the cluster.
//! See `journal/decisions/record/cluster-histories.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, TimelineId};

/// Identifies what a cluster has committed since an accepted rollback. It is random, and 0 before the first rollback.
/// Two histories can have different entries at one log position, and different maps under one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskDescription {
    pub node: NodeId,
    pub incarnation: u64,
    pub history: HistoryId,
    /// The timeline of each hosted or withheld replica with rows, and the history that has last changed its log.
    pub logs: Vec<(TimelineId, HistoryId)>,
}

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
}

impl Acceptance {
    /// Returns `None` unless `disks` have exactly one history. `history` must be random.
    pub fn new(history: HistoryId, disks: &[DiskDescription]) -> Option<Self> {
        let parent_history = disks.first()?.history;
        let mut first_histories = BTreeMap::new();
        let diverged_logs = (disks.iter().flat_map(|disk| &disk.logs))
            .filter(|(timeline, history)| first_histories.entry(*timeline).or_insert(*history) != history);
        disks.iter().all(|disk| disk.history == parent_history).then(|| Self {
            rollback: Rollback { history, incarnations: disks.iter().map(|disk| disk.incarnation).collect() },
            parent_history,
            nodes: disks.iter().map(|disk| disk.node).collect(),
            diverged_timelines: diverged_logs.map(|(timeline, _)| *timeline).collect(),
        })
    }
}
