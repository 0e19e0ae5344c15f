//! The check that a replica on a copied disk makes before it acknowledges a leader.
//!
//! The original of the disk may have voted in a later term, which a paused leader does not know. One of that leader's voters
//! has then seen the original. The copy's own membership can predate that voter, so it asks for the leader's.

use smallvec::SmallVec;

use super::Replica;
use crate::{Membership, ReplicaId, context::Context, message::ReplicaMessage};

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
        let voters: SmallVec<[_; 6]> = membership.voters().collect();
        if self.needs_leader_check(context, sender)
            && !self.is_awaiting_member(context)
            && !(membership.is_voter(self.member.id)
                && context.peers.await_unmet_voters(self.timeline, &self.member, &voters))
        {
            self.checked_leader_id = sender.to_raft_id();
            // A leader answers with a probe, without waiting for its next tick.
            self.send_message(context, sender, ReplicaMessage::Inquiry { term: self.raft.term, is_leaderless: true });
        }
    }

    fn needs_leader_check(&self, context: &Context, leader: ReplicaId) -> bool {
        context.is_disk_copied && self.is_surveying() && self.checked_leader_id != leader.to_raft_id()
    }
}
