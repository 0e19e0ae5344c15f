//! The check that a replica on a copied disk makes before it acknowledges a leader, or helps to elect one.
//!
//! The original of the disk may have voted in a later term, which a paused leader does not know. One of that leader's voters
//! has then seen the original. The copy's own membership can predate that voter, so it asks for the leader's.
//!
//! A snapshot or a leader's entries do not end the checks, because their sender can be stale. Only a membership of a
//! generation that began after the copy was detected does: a log that has applied it holds every commit of the original.

use super::Replica;
use crate::{Membership, ReplicaId, context::Context, membership::DiskId, message::ReplicaMessage};

impl Replica {
    /// Returns true if `message` asks for an acknowledgement that this replica must withhold. It then requests the
    /// membership of `sender`.
    pub(super) fn await_leader_check(
        &self,
        context: &mut Context,
        sender: ReplicaId,
        message: &ReplicaMessage,
    ) -> bool {
        let (&ReplicaMessage::Append { term, .. } | &ReplicaMessage::FenceRequest { term, .. }) = message else {
            return false;
        };
        // A message with an older term passes, because its rejection tells the sender the current one.
        let is_awaiting = self.needs_leader_check(context, sender) && term >= self.raft.term;
        if is_awaiting {
            self.send_message(context, sender, ReplicaMessage::MembershipRequest);
        }
        is_awaiting
    }

    /// Takes the `membership` that `sender` has applied. If `sender` does not lead yet, its election will follow the last
    /// vote of the original, so the result holds for all of its terms.
    pub(super) fn check_leader(&mut self, context: &mut Context, sender: ReplicaId, membership: &Membership) {
        let is_exempt = !context.peers.can_original_know(self.timeline, membership.generation);
        if is_exempt && self.may_lack_original_commits(context) && !self.exempt_candidates.contains(&sender) {
            self.exempt_candidates.push(sender);
        }
        if self.needs_leader_check(context, sender)
            && !self.is_awaiting_member(context)
            && (is_exempt
                || !membership.is_voter(self.member.id)
                || !context.peers.await_unmet_disks(self.timeline, membership.iter_voter_disks()))
        {
            self.checked_leader_id = sender.to_raft_id();
            // A leader answers with a probe, without waiting for its next tick.
            self.send_message(context, sender, ReplicaMessage::Inquiry { term: self.raft.term, is_leaderless: true });
        }
    }

    fn needs_leader_check(&self, context: &Context, leader: ReplicaId) -> bool {
        self.may_lack_original_commits(context) && self.checked_leader_id != leader.to_raft_id()
    }

    /// Returns true if this replica must first meet one of the `voters` of `candidate`. It then requests the membership of
    /// `candidate`, which can exempt it.
    pub(super) fn await_candidate_check(
        &mut self,
        context: &mut Context,
        candidate: ReplicaId,
        voters: &[DiskId],
    ) -> bool {
        let is_awaiting = self.may_lack_original_commits(context)
            && !self.exempt_candidates.contains(&candidate)
            && context.peers.await_unmet_disks(self.timeline, voters.iter().copied());
        if is_awaiting {
            self.send_message(context, candidate, ReplicaMessage::MembershipRequest);
        } else {
            // This check includes that of a leader, so the first entries after an election are not delayed.
            self.checked_leader_id = candidate.to_raft_id();
        }
        is_awaiting
    }

    /// Like [`Self::await_candidate_check`], for this replica's own campaign. Its voters are already watched.
    pub(super) fn has_unmet_voter(&self, context: &Context) -> bool {
        self.may_lack_original_commits(context)
            && self.list_logged_voters().iter().any(|&disk| context.peers.can_disk_refute_copy(disk, self.timeline))
    }

    pub fn may_lack_original_commits(&self, context: &Context) -> bool {
        context.peers.can_original_know(self.timeline, self.member.generation)
            && context.peers.can_original_know(self.timeline, self.membership().generation)
    }
}
