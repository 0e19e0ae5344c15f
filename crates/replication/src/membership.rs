//! The members of a timeline.
//!
//! # Invariants
//! - A node has at most one member, and each version adds, promotes or removes at most one. Only a sole voter gains two
//!   voters at once; see `replica/survivor.rs`.
//! - A [`ReplicaId`] is never reused, and exists only on the disk whose [`Incarnation`] its member names.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::NodeId;

/// Identifies the contents of a node's disk. An empty disk, or one that may have lost writes, gets a new random value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
