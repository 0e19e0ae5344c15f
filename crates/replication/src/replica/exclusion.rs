//! The effect of [`crate::conflicts`] on one replica.

use super::Replica;
use crate::{GroupMember, ReplicaId, conflicts::CommitSummary, context::Context, message::ReplicaMessage};

impl Replica {
    /// Returns true if this replica ignores `peer`. A diverged replica excludes every member, including itself.
    #[inline]
    pub fn excludes(&self, context: &Context, peer: ReplicaId) -> bool {
        !context.conflicts.0.is_empty()
            && context.conflicts.excludes(self.timeline, self.member.id, self.membership(), peer)
    }

    pub fn is_diverged(&self, context: &Context) -> bool {
        context.conflicts.is_diverged(self.timeline, self.member.id, self.membership())
    }

    /// See [`crate::Replicator::list_isolated_timelines`].
    pub fn is_isolated(&self, context: &Context) -> bool {
        !self.has_quorum(context)
            && self.other_members().any(|member| member.is_voter && self.excludes(context, member.id))
    }

    pub fn has_conflict(&self, context: &Context) -> bool {
        context.conflicts.0.contains_key(&(self.timeline, self.member.id.serial))
    }

    /// Returns true unless `member` is known to be unable to acknowledge the entries of this replica.
    pub fn is_available(&self, context: &Context, member: &GroupMember) -> bool {
        context.is_available(member) && !self.excludes(context, member.id)
    }

    /// Returns true if the log shows that `summary` is of another one. It adds the size of the entries that it hashes to `hashed_bytes`.
    pub fn is_contradicted_by(&self, summary: CommitSummary, hashed_bytes: &mut usize) -> bool {
        let state = self.log().compute_earlier_state(summary.index, hashed_bytes);
        // A leader has every entry of its own term.
        (self.leader.is_some() && summary.term == self.raft.term && summary.index > self.log().last_index())
            || state.is_some_and(|state| CommitSummary::new(&state) != summary)
    }

    /// Tells `peer` that this replica ignores it.
    pub fn report_conflict(&self, context: &mut Context, peer: ReplicaId) {
        self.send_message(context, peer, ReplicaMessage::Conflict);
    }

    /// Follows the discovery of a conflict with `peer`.
    pub fn handle_conflict(&mut self, context: &mut Context, peer: ReplicaId) {
        self.activate(context);
        self.mark_dirty(context);
        if self.leader.is_some() {
            return self.review_leadership(context, peer.node);
        }
        // Its vote must not count.
        if self.is_campaigning() {
            self.step_down(context);
        }
        if let Some(leader) = self.get_known_leader().filter(|leader| self.excludes(context, *leader)) {
            self.forget_leader(context, leader);
        }
    }
}
