//! The replicas of a disk that is not trusted (see `disk_state`), removed ones that may be the last copy (see `removal`), and those that
//! a snapshot is about to replace.
//!
//! They may lack commits and votes, so they do not vote, lead or answer. But the node cannot know that another copy
//! exists. It keeps each for a salvage, until a new replica of the timeline has complete rows.

use std::sync::Arc;

use vatline_model::{TimelineId, Timestamp, admin::backup::CutState};

use super::Replicator;
use crate::{
    GroupMember, Membership,
    entry_log::{AppliedState, EntryRun},
    message::LogPosition,
    record::{ReplicaImage, RowSlot, StoredReplica, Tombstone},
    replica::Replica,
};

pub(super) struct RefutedReplica {
    image: Box<ReplicaImage>,
    /// The runs before that of `image` whose checkpoint was unfinished at the refutation.
    sealed_runs: Vec<Arc<EntryRun>>,
    /// The state after all entries of `image`.
    end: AppliedState,
    committed_membership: Arc<Membership>,
}

impl RefutedReplica {
    pub fn from_image(image: Box<ReplicaImage>) -> Self {
        let mut end = image.run.base.clone();
        let mut committed_membership = end.membership.clone();
        for payload in image.run.payloads() {
            _ = end.apply_payload(payload);
            if end.index <= image.hard_state.commit_index {
                committed_membership = end.membership.clone();
            }
        }
        Self { image, sealed_runs: Vec::new(), end, committed_membership }
    }

    fn from_replica(replica: &Replica) -> Self {
        let log = replica.log();
        let sealed_runs = log.sealed_runs().filter(|run| run.base.index >= log.checkpointed_index).cloned().collect();
        Self { sealed_runs, ..Self::from_image(replica.to_image()) }
    }

    pub fn member(&self) -> &GroupMember {
        &self.image.member
    }

    pub fn get_committed_membership(&self) -> Arc<Membership> {
        self.committed_membership.clone()
    }

    /// Returns the last membership of the log, unless it is known to be committed.
    pub fn find_pending_membership(&self) -> Option<Membership> {
        (self.end.membership != self.committed_membership).then(|| (*self.end.membership).clone())
    }

    pub fn to_image(&self) -> ReplicaImage {
        (*self.image).clone()
    }

    pub fn to_stored(&self, tombstone: Option<&Tombstone>) -> StoredReplica {
        match tombstone {
            Some(tombstone) => StoredReplica::Superseded(tombstone.clone(), self.image.clone()),
            None => StoredReplica::Refuted(self.image.clone()),
        }
    }

    /// `hosted` is a later replica without rows.
    pub fn to_stored_with(&self, hosted: &Replica) -> StoredReplica {
        StoredReplica::Receiving { hosted: hosted.to_image(), previous: self.image.clone() }
    }

    pub fn get_row_slot(&self) -> RowSlot {
        self.image.row_slot
    }

    pub fn get_last_position(&self) -> LogPosition {
        LogPosition { term: self.end.term, index: self.end.index }
    }

    pub fn get_highest_clock(&self) -> Timestamp {
        self.end.clock
    }

    pub fn get_cut_state(&self) -> CutState {
        CutState::Open { term: self.end.term, entry_index: self.end.index }
    }

    /// Returns consecutive runs with every entry that the state store may lack.
    pub fn list_runs(&self) -> Vec<Arc<EntryRun>> {
        self.sealed_runs.iter().cloned().chain([Arc::new(self.image.run.clone())]).collect()
    }
}

impl Replicator {
    /// Returns true if the disk keeps a replica that it does not host, and that may be the last copy.
    pub fn has_refuted_replicas(&self) -> bool {
        !self.refuted_replicas.is_empty()
    }

    /// Returns true if a salvage of `timeline` could read entries after `index` from this node.
    pub(super) fn has_entries_after(&self, timeline: TimelineId, index: u64) -> bool {
        self.replicas.get(&timeline).is_some_and(|replica| replica.has_rows() && replica.log().last_index() > index)
            || self.refuted_replicas.get(&timeline).is_some_and(|kept| kept.end.index > index)
    }

    /// Detaches every unloaded replica, and keeps it for a salvage.
    pub(super) fn refute_unloaded_replicas(&mut self) {
        for (timeline, unloaded) in std::mem::take(&mut self.unloaded_replicas) {
            self.context.idle.remove(timeline, &unloaded.applied, unloaded.idle_state);
            self.refuted_replicas.insert(timeline, RefutedReplica::from_image(unloaded.to_image().into()).into());
            self.context.queues.dirty_replicas.push(timeline);
        }
        self.pins.values_mut().for_each(|pin| pin.unloaded_timelines = Default::default());
    }

    /// Precedes the detachment of the replica of `timeline`, unless a complete replica is known to succeed it.
    pub(super) fn keep_for_salvage(&mut self, timeline: TimelineId) {
        if let Some(replica) = self.replicas.get(&timeline).filter(|replica| replica.has_rows()) {
            self.refuted_replicas.insert(timeline, RefutedReplica::from_replica(replica).into());
        }
    }
}
