//! The members of a timeline.
//!
//! # Invariants
//! - A node has at most one member, and each version adds, promotes or removes at most one. Only a sole voter gains two
//!   voters at once; see `replica/survivor.rs`.
//! - At most one host has two voters, while a replica moves between its shards. A majority is one of hosts, and that host
//!   counts only with both. This is the joint configuration of Raft, so the loss of the host is still that of one vote.
//! - A [`ReplicaId`] is never reused, and exists only on the disk whose [`Incarnation`] its member names.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::NodeId;

/// Identifies the contents of a node's disk. An empty disk, or one that may have lost writes, gets a new random value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node: NodeId,
    /// The [`Membership::version`] that added the replica. It is 0 for the initial replicas.
    pub serial: u32,
}

impl ReplicaId {
    pub(crate) fn to_raft_id(self) -> u64 {
        u64::from(self.serial) << 32 | u64::from(self.node.0)
    }

    pub(crate) fn from_raft_id(raft_id: u64) -> Self {
        Self { node: NodeId(raft_id as u32), serial: (raft_id >> 32) as u32 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupMember {
    pub id: ReplicaId,
    pub incarnation: Incarnation,
    pub is_voter: bool,
    /// The [`Membership::generation`] under which the member was added.
    pub generation: u64,
}

/// Part of the replicated state. It takes effect when its log entry is committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// The number of changes since the timeline was created.
    pub version: u32,
    /// The term of the leader that proposed it. With `version`, it identifies one log entry.
    pub term: u64,
    pub members: SmallVec<[GroupMember; 3]>,
    /// The nodes that every leader moves the timeline to, with the preferred leader first.
    pub target: SmallVec<[NodeId; 5]>,
    /// The generation of the [`crate::Replicator::reconfigure`] call that set `target`. Initially 0.
    pub generation: u64,
}

impl Membership {
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|member| member.is_voter).map(|member| member.id.node)
    }

    pub fn learners(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|member| !member.is_voter).map(|member| member.id.node)
    }

    /// Returns true if the members are the voters that `target` lists.
    pub fn is_at_target(&self) -> bool {
        self.members.len() == self.target.len()
            && self.members.iter().all(|member| member.is_voter && self.target.contains(&member.id.node))
    }

    pub fn find_member(&self, node: NodeId) -> Option<&GroupMember> {
        self.members.iter().find(|member| member.id.node == node)
    }

    /// Iterates over the members' nodes and the target nodes, with repeats.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|member| member.id.node).chain(self.target.iter().copied())
    }

    pub(crate) fn is_voter(&self, id: ReplicaId) -> bool {
        self.members.iter().any(|member| member.id == id && member.is_voter)
    }

    /// Returns the two voters that share a host, if there are any, the earlier member first.
    pub(crate) fn find_colocated_voters(&self) -> Option<[ReplicaId; 2]> {
        let voters = || self.members.iter().filter(|member| member.is_voter).map(|member| member.id);
        voters().enumerate().find_map(|(index, first)| {
            Some([first, voters().skip(index + 1).find(|second| second.node.host() == first.node.host())?])
        })
    }

    /// Returns the highest value that a majority has reached.
    pub(crate) fn get_majority_value<T: Copy + Ord>(&self, get_value: impl Fn(&GroupMember) -> T) -> T {
        let voters = self.members.iter().filter(|member| member.is_voter);
        let mut values: SmallVec<[_; 6]> = voters.map(|member| (get_value(member), member.id.node.host())).collect();
        values.sort_unstable();
        let has_lower_value = |&index: &usize| values[..index].iter().any(|(_, host)| *host == values[index].1);
        if let Some(index) = (1..values.len()).find(has_lower_value) {
            values.remove(index);
        }
        values[(values.len() - 1) / 2].0
    }

    /// Returns true if the voters that `is_included` are a majority.
    pub(crate) fn is_majority(&self, is_included: impl Fn(&GroupMember) -> bool) -> bool {
        self.get_majority_value(is_included)
    }

    /// Returns true if `id` was added and later removed.
    pub(crate) fn has_removed(&self, id: ReplicaId) -> bool {
        id.serial <= self.version && self.members.iter().all(|member| member.id != id)
    }

    /// Returns the next version, with `change` applied.
    pub(crate) fn with_change(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = Self { version: self.version + 1, ..self.clone() };
        change(&mut next);
        next
    }
}
