//! The disks on which each node has run.
//!
//! A map that has a timeline also has every registration before it. So all nodes agree, for good, on the disks that
//! found that timeline, and no other disk can found it a second time.

use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId};
use vatline_replication::Incarnation;

use super::{ClusterMap, get_majority};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDisks {
    /// Each disk with the first timeline that was added after its registration, oldest first. A disk that returns
    /// appears again.
    pub registrations: Vec<(TimelineId, Incarnation)>,
    /// No disk but the current one can have hosted this vat or a later one.
    pub first_covered_vat: TimelineId,
    /// The current disk has replaced another, and still lacks some of the node's replicas.
    pub is_recovering: bool,
}

impl NodeDisks {
    pub fn is_current(&self, incarnation: Incarnation) -> bool {
        self.registrations.last().is_some_and(|registration| registration.1 == incarnation)
    }
}

impl ClusterMap {
    /// Returns the disks on which `nodes` ran when `timeline` was added, if all had registered one by then.
    pub fn find_founding_disks(&self, timeline: TimelineId, nodes: &[NodeId]) -> Option<Vec<Incarnation>> {
        let find_disk = |&node: &NodeId| {
            let registration = self.get_disks(node)?.registrations.iter().rfind(|(first, _)| *first <= timeline);
            registration.map(|&(_, incarnation)| incarnation)
        };
        nodes.iter().map(find_disk).collect()
    }

    /// Returns true if any shard of the host of `node` has [`NodeDisks::is_recovering`].
    pub fn is_recovering(&self, node: NodeId) -> bool {
        self.iter_shards(node).any(|shard| self.get_disks(shard).is_some_and(|disks| disks.is_recovering))
    }

    /// Returns true if most of `nodes` are recovering. The operator may yet exchange those disks for the previous ones,
    /// in order to regain lost timelines, so no further timeline may depend on them.
    pub fn has_recovering_majority(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().filter(|&&node| self.is_recovering(node)).count() >= get_majority(nodes.len())
    }
}
