//! Two replicas **conflict** if they disagree on a committed entry. Each then treats the other as failed, for good.
//!
//! Only replicas that agree can therefore form a majority. One that has no such majority is **diverged**: it takes part in
//! nothing, and keeps its data until the timeline is moved off its node. `replicator/digest_checks.rs` finds the conflicts,
//! and so do `replica/later_members.rs` and the recipient of a snapshot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{Key, TimelineId, Timestamp};

use crate::{GroupMember, Incarnation, Membership, ReplicaId, entry_log::AppliedState, peers::Peers};

/// What the committed entries of a replica yield, up to its last applied one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommitSummary {
    pub index: u64,
    pub term: u64,
    clock: Timestamp,
    turn_count: u64,
    membership_version: u32,
    /// The lower half of [`AppliedState::digest`].
    digest: u64,
}

impl CommitSummary {
    pub fn new(&AppliedState { index, term, clock, turn_count, digest, ref membership }: &AppliedState) -> Self {
        Self { index, term, clock, turn_count, membership_version: membership.version, digest: digest as u64 }
    }

    /// Returns true if no log has both. No field but the digest decreases along a log.
    pub fn contradicts(self, other: Self) -> bool {
        let (earlier, later) = if self.index <= other.index { (self, other) } else { (other, self) };
        if earlier.index == later.index {
            earlier != later
        } else {
            earlier.term > later.term
                || earlier.clock > later.clock
                || earlier.turn_count > later.turn_count
                || earlier.membership_version > later.membership_version
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Conflict {
    pub peer: ReplicaId,
    /// The disk of `peer`, if the local history has yet to assign its serial. It will assign it to another replica.
    pub foreign_disk: Option<Incarnation>,
}

impl Conflict {
    /// `membership` is that of the local replica.
    pub fn has_ended(&self, membership: &Membership, peers: &Peers) -> bool {
        match self.foreign_disk {
            Some(disk) => {
                self.peer.serial <= membership.version || peers.is_lost(&GroupMember::new_learner(self.peer, disk, 0))
            }
            None => membership.has_removed(self.peer),
        }
    }
}

pub(crate) fn has_peer(conflicts: &[Conflict], peer: ReplicaId) -> bool {
    conflicts.iter().any(|conflict| conflict.peer == peer)
}

/// The peers with which each local replica conflicts, by its timeline and serial. It is stored as a node value, which
/// release 0.4.0 ignores.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Conflicts(pub BTreeMap<(TimelineId, u32), SmallVec<[Conflict; 2]>>);

impl Conflicts {
    pub fn get_key() -> Key {
        Key::from(&b"\x7fconflicts"[..])
    }

    /// Returns true if the local replica `own_id` is diverged. `membership` is its own.
    pub fn is_diverged(&self, timeline: TimelineId, own_id: ReplicaId, membership: &Membership) -> bool {
        self.0
            .get(&(timeline, own_id.serial))
            .is_some_and(|peers| !membership.is_majority(|member| !has_peer(peers, member.id)))
    }

    /// Returns true if the local replica `own_id` must not work with `peer`.
    #[inline]
    pub fn excludes(&self, timeline: TimelineId, own_id: ReplicaId, membership: &Membership, peer: ReplicaId) -> bool {
        self.0
            .get(&(timeline, own_id.serial))
            .is_some_and(|peers| has_peer(peers, peer) || self.is_diverged(timeline, own_id, membership))
    }
}
