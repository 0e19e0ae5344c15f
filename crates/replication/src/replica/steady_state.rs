//! The three steps of replicating one entry while nothing is lost and no role changes.
//!
//! Each has the effect that `raft` would have, without building its messages and entries. Whenever a precondition does
//! not hold, it changes nothing and returns false, and `raft` takes the step.

use bytes::Bytes;
use raft::{ProgressState, StateRole};
use smallvec::{SmallVec, smallvec};

use super::Replica;
use crate::{
    ReplicaId,
    context::Context,
    message::{LogPosition, ReplicaMessage, WireEntry},
    record::Record,
};

/// The number of unacknowledged entries that do not count toward a follower's flow control window, whose buffer would
/// cost an allocation and a cache miss.
const UNCOUNTED_ENTRY_COUNT: u64 = 4;

impl Replica {
    /// On the leader, appends `data` and sends it, if every follower has been sent all earlier entries.
    pub(super) fn try_append_proposal(&mut self, context: &mut Context, data: &Bytes) -> bool {
        let (own_id, term, previous) = (self.raft.id, self.raft.term, self.get_last_position());
        let index = previous.index + 1;
        let is_streaming = self.raft.prs().iter().filter(|(id, _)| **id != own_id).all(|(_, progress)| {
            progress.state == ProgressState::Replicate && progress.next_idx == index && !progress.is_paused()
        });
        if !is_streaming || !self.is_settled_leader() {
            return false;
        }
        self.store_entry(context, index, data);
        context.queues.unsynced_proposals.push_back((self.last_sequence, self.timeline, LogPosition { term, index }));

        let mut followers = SmallVec::<[ReplicaId; 6]>::new();
        for (&id, progress) in self.raft.mut_prs().iter_mut().filter(|(id, _)| **id != own_id) {
            if index > progress.matched + UNCOUNTED_ENTRY_COUNT {
                progress.update_state(index);
            } else {
                progress.optimistic_update(index);
            }
            followers.push(ReplicaId::from_raft_id(id));
        }
        let commit_index = self.raft.raft_log.committed;
        for follower in followers {
            let entries = smallvec![WireEntry { term, data: data.clone() }];
            self.send_message(context, follower, ReplicaMessage::Append { term, previous, commit_index, entries });
        }
        true
    }

    /// On a follower, takes an `Append` of its known leader that adds one entry to the end of the log.
    pub(super) fn try_accept_append(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        append: &ReplicaMessage,
    ) -> bool {
        let &ReplicaMessage::Append { term, previous, commit_index, ref entries } = append else { return false };
        let [entry] = &entries[..] else { return false };
        let is_continuation = self.raft.state == StateRole::Follower
            && (self.raft.term, self.raft.leader_id, entry.term) == (term, sender.to_raft_id(), term)
            && previous == self.get_last_position();
        if !is_continuation {
            return false;
        }
        let (index, raft_log) = (previous.index + 1, &mut self.raft.raft_log);
        raft_log.committed = raft_log.committed.max(commit_index.min(index));
        raft_log.persisted = index;
        self.store_entry(context, index, &entry.data);
        self.apply_committed_entries(context);
        self.update_election_timer(context, false);
        let commit_index = self.raft.raft_log.committed;
        self.send_message(context, sender, ReplicaMessage::AppendAccepted { term, index, commit_index });
        true
    }

    /// On the leader, takes an `AppendAccepted` of a follower that has been sent every entry.
    pub(super) fn try_accept_reply(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        reply: &ReplicaMessage,
    ) -> bool {
        let &ReplicaMessage::AppendAccepted { term, index, commit_index } = reply else { return false };
        if term != self.raft.term || !self.is_settled_leader() {
            return false;
        }
        let last_index = self.log().last_index();
        let Some(progress) = self.raft.mut_prs().get_mut(sender.to_raft_id()).filter(|progress| {
            progress.state == ProgressState::Replicate && progress.next_idx > last_index && progress.ins.count() == 0
        }) else {
            return false;
        };
        progress.update_committed(commit_index);
        if progress.maybe_update(index) && index > self.raft.raft_log.committed {
            self.drive_raft(context, |raft| _ = raft.maybe_commit());
        }
        true
    }

    fn is_settled_leader(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_serving && leader.change.is_idle())
            && !self.raft.has_pending_conf()
    }

    /// Logs an entry of the current term at the end of the log.
    fn store_entry(&mut self, context: &mut Context, index: u64, data: &[u8]) {
        let (timeline, term, commit_index) = (self.timeline, self.raft.term, self.raft.raft_log.committed);
        self.append_record(context, &Record::Entry { timeline, index, term, commit_index, data });
        self.raft.raft_log.store.put_entry(index, term, data);
        self.raft.raft_log.unstable.offset = index + 1;
    }
}
