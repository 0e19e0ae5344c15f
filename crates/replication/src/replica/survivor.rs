//! Recovery of a timeline that has two voters, one of which has lost its disk.
//!
//! A timeline has two voters between the removal of a lost replica and the addition of the next. Every commit and
//! election needed both, so the survivor has all committed entries and no other leader can exist. It therefore votes
//! and acknowledges in place of the lost voter until it has removed it. It does not serve before a second voter has
//! joined, so nothing is reported as committed with one copy.
//!
//! A sole voter gains two voters in one step. They form a majority without it, so it never campaigns alone while its log
//! has that entry.

use super::Replica;
use crate::{
    Membership, ReplicaId,
    context::Context,
    entry::Payload,
    message::{LogPosition, ReplicaMessage},
};

impl Replica {
    /// If the other of two voters is lost, returns it, and the first unapplied entry that changes the voters otherwise
    /// than by removing it.
    fn inspect_loss(&self, context: &Context) -> Option<(ReplicaId, Option<(u64, Membership)>)> {
        let (membership, own_id) = (self.membership(), self.member.id);
        let partner = self.other_members().find(|member| member.is_voter && context.peers.is_lost(member))?.id;
        let has_no_other_voter = |membership: &Membership| {
            let mut others = membership.members.iter().filter(|member| member.id != own_id && member.id != partner);
            membership.is_voter(own_id) && others.all(|member| !member.is_voter)
        };
        // The incarnation that is known of a suspected node can be older than that of the member.
        if !has_no_other_voter(membership) || context.peers.is_suspected(partner.node) {
            return None;
        }
        Some((partner, self.find_pending_membership(|next| !has_no_other_voter(next))))
    }

    /// Returns the first unapplied membership that `is_selected`, with the index of its entry.
    fn find_pending_membership(&self, is_selected: impl Fn(&Membership) -> bool) -> Option<(u64, Membership)> {
        self.iter_pending_memberships().find(|(_, next)| is_selected(next))
    }

    pub(super) fn iter_pending_memberships(&self) -> impl Iterator<Item = (u64, Membership)> {
        self.log().unapplied_payloads().filter_map(|payload| match Payload::decode(payload.data) {
            Payload::Membership(next) => Some((payload.last_index, next)),
            _ => None,
        })
    }

    /// Returns the other of two voters if it is lost, unless a later membership could have committed without this one.
    pub(super) fn find_lost_partner(&self, context: &Context) -> Option<ReplicaId> {
        self.inspect_loss(context).and_then(|(partner, change)| change.is_none().then_some(partner))
    }

    /// The promotion of a third voter may or may not be committed. No other entry can be committed at its index, so the
    /// survivor takes it as committed, and then holds an ordinary election with that voter. A sole voter does the same,
    /// because its own log decides what is committed.
    pub(super) fn commit_pending_promotion(&mut self, context: &mut Context) {
        let change = if self.other_members().any(|member| member.is_voter) {
            self.inspect_loss(context).and_then(|(_, change)| change)
        } else {
            self.find_pending_membership(|next| next.voters().count() > 2)
                .filter(|_| self.membership().is_voter(self.member.id))
        };
        if let Some((index, next)) = change
            && next.is_voter(self.member.id)
            && self.has_rows()
        {
            self.drive_raft(context, |raft| raft.raft_log.commit_to(index));
        }
    }

    /// Returns true if this replica can win an election, or remain a leader.
    pub(super) fn has_quorum(&self, context: &Context) -> bool {
        let is_serving = self.leader.as_ref().is_some_and(|leader| leader.is_serving);
        self.membership().is_majority(|member| self.is_available(context, member))
            || (!is_serving && self.find_lost_partner(context).is_some() && !self.excludes(context, self.member.id))
    }

    /// Returns true if a commit would have one copy although the timeline should have more.
    pub(super) fn is_sole_survivor(&self, context: &Context) -> bool {
        let membership = self.membership();
        let voters = membership.members.iter().filter(|member| member.is_voter && !context.peers.is_lost(member));
        membership.target.len() > 1 && voters.count() == 1
    }

    /// Follows the start of a campaign.
    pub(super) fn vote_for_lost_partner(&mut self, context: &mut Context) {
        let Some(partner) = self.find_lost_partner(context) else { return };
        let (term, commit) = (self.raft.term + 1, LogPosition::default());
        for is_pre_vote in [true, false] {
            self.step_message(
                context,
                partner,
                ReplicaMessage::VoteReply { is_pre_vote, term, is_granted: true, commit, fence: self.fence },
            );
        }
        self.acknowledge_for_lost_partner(context);
    }

    /// Precedes each step of a membership change.
    pub(super) fn acknowledge_for_lost_partner(&mut self, context: &mut Context) {
        if self.leader.as_ref().is_some_and(|leader| !leader.is_serving)
            && let Some(partner) = self.find_lost_partner(context)
        {
            let (term, index) = (self.raft.term, self.log().last_index());
            self.step_message(context, partner, ReplicaMessage::AppendAccepted { term, index, commit_index: 0 });
        }
    }
}
