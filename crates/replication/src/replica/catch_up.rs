//! A leader's side of [`crate::catch_ups`].
//!
//! # Invariants
//! - A queued follower is in the probe state and paused, so `raft` sends it nothing.
//! - It has acknowledged only committed entries, so taking in its acknowledgement here commits nothing.
//! - A follower that a majority needs is left to `raft`, which sends it a whole window at once.

use raft::ProgressState;

use super::Replica;
use crate::{GroupMember, ReplicaId, catch_ups::Step, context::Context, message::ReplicaMessage};

/// What a message costs beside its entries, as a number of bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

impl Replica {
    /// Returns true unless a majority without `follower` is being sent every entry.
    pub(super) fn is_follower_required(&self, context: &Context, follower: ReplicaId) -> bool {
        let is_replicating = |member: &GroupMember| {
            self.is_available(context, member)
                && self.get_progress(member.id).is_some_and(|progress| progress.state == ProgressState::Replicate)
        };
        !self
            .membership()
            .is_majority(|member| member.id == self.member.id || (member.id != follower && is_replicating(member)))
    }

    pub(super) fn is_catch_up_queued(&self, context: &Context, follower: ReplicaId) -> bool {
        context.catch_ups.is_queued(self.timeline, follower.node) && !self.is_follower_required(context, follower)
    }

    /// Takes in `reply`, and queues `sender`, if it shows where the log of a lagging follower ends.
    pub(super) fn try_queue_catch_up(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        reply: &ReplicaMessage,
    ) -> bool {
        let &ReplicaMessage::AppendAccepted { term, index, commit_index } = reply else {
            context.catch_ups.remove_follower(self.timeline, sender.node);
            return false;
        };
        context.catch_ups.record_acknowledgement(self.timeline, sender.node, index);
        let is_lagging = self.leader.is_some()
            && term == self.raft.term
            && index < self.raft.raft_log.committed
            && self
                .get_progress(sender)
                .is_some_and(|progress| progress.state == ProgressState::Probe && index >= progress.matched)
            && !self.is_follower_required(context, sender);
        if is_lagging {
            let progress = self.get_progress_mut(sender).expect("the progress was just found");
            progress.maybe_update(index);
            progress.update_committed(commit_index);
            progress.become_probe();
            progress.pause();
            context.catch_ups.queue_follower(self.timeline, sender, term);
        }
        is_lagging
    }

    /// Sends one message of entries. Returns its cost in bytes, or `None` if `step` is obsolete.
    pub fn send_missing_entries(&mut self, context: &mut Context, step: Step) -> Option<usize> {
        let is_current = self.leader.is_some() && self.raft.term == step.term;
        let progress =
            self.get_progress(step.follower).filter(|progress| is_current && progress.state == ProgressState::Probe)?;
        let previous_index = progress.matched.max(step.sent_index);
        if previous_index + 1 < self.log().first_index() {
            // The next probe starts a snapshot.
            return None;
        }
        let (raft_id, last_index) = (step.follower.to_raft_id(), self.log().last_index());
        let (mut sent_index, mut byte_count) = (previous_index, MESSAGE_OVERHEAD_BYTES);
        self.drive_raft(context, |raft| {
            let progress = raft.mut_prs().get_mut(raft_id).expect("the progress was just found");
            progress.become_replicate();
            progress.optimistic_update(previous_index);
            raft.send_append(raft_id);
            let entries = raft.msgs.iter().flat_map(|message| &message.entries);
            byte_count += entries.map(|entry| entry.data.len()).sum::<usize>();
            let progress = raft.mut_prs().get_mut(raft_id).expect("the progress was just found");
            sent_index = progress.next_idx - 1;
            if sent_index < last_index {
                progress.become_probe();
                progress.pause();
            }
        });
        context.catch_ups.finish_step(Step { sent_index, ..step }, byte_count, sent_index < last_index);
        Some(byte_count)
    }
}
