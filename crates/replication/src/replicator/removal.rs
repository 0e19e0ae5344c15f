//! Deletes removed replicas.
//!
//! A node can learn of a removal after the replicas that superseded its own are lost. So unless one of them is its live
//! leader, it keeps the data for a salvage until one has confirmed that its own copy is at least as recent.

use std::{collections::BTreeMap, sync::Arc};

use vatline_model::{NodeId, TimelineId};

use super::Replicator;
use crate::{
    GroupMember, Membership,
    message::{LogPosition, NodeMessage},
    record::{Record, StoredReplica, Tombstone},
};

/// The serials of another history than the timeline's must remove no replica, and prevent none.
fn build_foreign_tombstone(mut member: GroupMember, membership: &Membership) -> Tombstone {
    member.id.serial = 0;
    let membership = Membership { version: 0, members: [member].into_iter().collect(), ..membership.clone() };
    Tombstone { serial: 0, membership: Arc::new(membership) }
}

impl Replicator {
    /// Timelines that move together have equal memberships, and a copy for each would be larger than an idle replica.
    pub(super) fn insert_tombstone(&mut self, timeline: TimelineId, Tombstone { serial, membership }: Tombstone) {
        let shared = &mut self.context.tombstone_memberships;
        if shared.len() == shared.capacity() {
            shared.retain(|membership| Arc::strong_count(membership) > 1);
            shared.reserve(shared.len());
        }
        let membership = shared.get(&membership).cloned().unwrap_or(membership);
        shared.insert(membership.clone());
        self.tombstones.insert(timeline, Tombstone { serial, membership });
    }

    pub(super) fn delete_replica(&mut self, timeline: TimelineId, membership: Arc<Membership>, successors: &[NodeId]) {
        let Some(replica) = self.replicas.get(&timeline) else { return };
        // A removal is of another history if it has a later version from an earlier term than the last applied entry, or an
        // earlier generation than the addition of the replica; see `crate::conflicts`.
        let applied = &replica.log().applied;
        if (membership.version > applied.membership.version && membership.term < applied.term)
            || (membership.has_removed(replica.member.id) && membership.generation < replica.member.generation)
        {
            return;
        }
        let tombstone = if replica.is_diverged(&self.context) && membership == applied.membership {
            build_foreign_tombstone(replica.member, &membership)
        } else {
            Tombstone { serial: replica.member.id.serial, membership }
        };
        let has_copy = replica.get_live_leader(&self.context).is_some_and(|leader| successors.contains(&leader.node));
        self.insert_tombstone(timeline, tombstone.clone());
        if has_copy {
            self.refuted_replicas.remove(&timeline);
        } else {
            self.keep_for_salvage(timeline);
        }
        let record = if !self.refuted_replicas.contains_key(&timeline) {
            Record::Replica { timeline, stored: StoredReplica::Removed(tombstone) }
        } else {
            self.successors.insert(timeline, successors.to_vec());
            Record::Superseded { timeline, tombstone }
        };
        self.detach_replica(timeline);
        self.context.outbox.append_record(&record);
        self.context.queues.dirty_replicas.push(timeline);
    }

    /// Like [`Self::remove_replica`], for a withheld one.
    pub(super) fn remove_withheld_replica(&mut self, timeline: TimelineId, generation: u64, successors: &[NodeId]) {
        let kept = self.refuted_replicas.get(&timeline).filter(|_| self.is_withheld(timeline));
        let Some(kept) = kept.filter(|kept| kept.member().generation < generation) else { return };
        let (member, membership) = (*kept.member(), kept.get_committed_membership());
        let tombstone = if self.is_abandoned(timeline) {
            build_foreign_tombstone(member, &membership)
        } else {
            Tombstone { serial: member.id.serial, membership }
        };
        self.insert_tombstone(timeline, tombstone.clone());
        self.successors.insert(timeline, successors.to_vec());
        self.context.outbox.append_record(&Record::Superseded { timeline, tombstone });
        self.context.queues.dirty_replicas.push(timeline);
    }

    pub(super) fn send_copy_probes(&mut self) {
        let mut probes = BTreeMap::<NodeId, Vec<_>>::new();
        for (&timeline, nodes) in &self.successors {
            let position = self.refuted_replicas[&timeline].get_last_position();
            nodes.iter().for_each(|&node| probes.entry(node).or_default().push((timeline, position)));
        }
        probes.remove(&self.context.config.node);
        self.context.peers.watch_nodes(probes.keys().copied());
        for (node, positions) in probes {
            if !self.context.peers.is_suspected(node) {
                self.context.outbox.send_message(node, NodeMessage::CopyProbe(positions));
            }
        }
    }

    pub(super) fn handle_copy_probe(&mut self, sender: NodeId, mut positions: Vec<(TimelineId, LogPosition)>) {
        positions.retain(|(timeline, position)| {
            let applied = self.find_applied_state(*timeline);
            applied.is_some_and(|applied| LogPosition { term: applied.term, index: applied.index } >= *position)
        });
        if !positions.is_empty() {
            let outbox = &mut self.context.outbox;
            outbox.send_message_after(outbox.last_sequence(), sender, NodeMessage::CopyReply(positions));
        }
    }

    pub(super) fn handle_copy_reply(&mut self, positions: Vec<(TimelineId, LogPosition)>) {
        for (timeline, position) in positions {
            // A late reply can be about an earlier replica.
            let is_covered =
                self.refuted_replicas.get(&timeline).is_some_and(|kept| kept.get_last_position() <= position);
            if !is_covered || self.successors.remove(&timeline).is_none() {
                continue;
            }
            self.refuted_replicas.remove(&timeline);
            let stored = StoredReplica::Removed(self.tombstones[&timeline].clone());
            self.context.outbox.append_record(&Record::Replica { timeline, stored });
            self.context.queues.dirty_replicas.push(timeline);
            self.context.peers.is_watch_set_stale = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::Now;
    use vatline_storage::{LogOptions, MemoryStore, SimulatedDisk, StateReader, open_log};

    use super::*;
    use crate::{
        Config, GroupMember, ReplicaId,
        entry_log::{AppliedState, EntryRun},
        record::{ReplicaImage, RowSlot},
        replica::Replica,
    };

    #[test]
    fn tombstones_of_equal_memberships_share_one_copy() {
        let (node, store) = (NodeId(1), Arc::new(MemoryStore::new()));
        let log_start = store.get_log_start().unwrap();
        let log = open_log(SimulatedDisk::new(1).share(), LogOptions::for_simulation(1), log_start).unwrap();
        let mut replicator = Replicator::open(Now::default(), Config::new(node, 1), store, &log.get_handle()).unwrap();
        let (id, incarnation) = (ReplicaId { node, serial: 0 }, replicator.get_incarnation());
        let member = GroupMember { id, incarnation, is_voter: true, generation: 0, joint_role: Default::default() };
        for timeline in (1..=100).map(TimelineId) {
            let (members, target) = ([member].into_iter().collect(), [node].into_iter().collect());
            let term = u64::from(timeline.0 % 2);
            let membership = Arc::new(Membership { version: 0, term, members, target, generation: 0 });
            let run = EntryRun::new(AppliedState::new(membership.clone()));
            let image = ReplicaImage { member, hard_state: Default::default(), row_slot: RowSlot::None, run };
            replicator.replicas.insert(timeline, Replica::new(&mut replicator.context, timeline, image));
            replicator.delete_replica(timeline, membership, &[]);
        }
        let copies = replicator.tombstones.values().map(|tombstone| Arc::as_ptr(&tombstone.membership));
        assert_eq!((replicator.tombstones.len(), std::collections::BTreeSet::from_iter(copies).len()), (100, 2));
    }
}
