//! The check that a restarted replica makes before it votes.
//!
//! Witnesses miss the loss of a disk's very last records: a leader counts its own sync before it has announced it, and
//! stores what it witnesses only after it has counted the acknowledgement. So a restarted replica asks the other voters
//! where their logs end, and supports only a log that is at least as recent as all of those. It waits for the voters
//! that are available or starting, and for all of them if its disk is a copy. The survey ends when it has caught up with a leader.

use std::sync::Arc;

use smallvec::SmallVec;

use super::Replica;
use crate::{
    GroupMember, Membership, ReplicaId,
    context::Context,
    message::{LogPosition, LoggedVoters, ReplicaMessage},
};

/// The answers so far.
pub(super) type Survey = SmallVec<[(ReplicaId, LogPosition); 4]>;

impl Replica {
    pub fn begin_survey(&mut self) {
        self.survey = Some(Box::default());
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    fn get_latest_membership(&self) -> &Membership {
        let reported = self.reported_membership.as_ref();
        reported.filter(|reported| reported.version > self.membership().version).unwrap_or(self.membership())
    }

    /// Returns true if the disk is a copy to which a member could still object. One that was removed has left all that it
    /// committed to the others.
    pub(super) fn is_awaiting_member(&self, context: &Context) -> bool {
        context.peers.is_any_awaited(self.get_latest_membership())
    }

    /// An awaiting replica takes no entries, so it would not learn that the awaited member has been removed.
    pub(super) fn request_membership(&self, context: &mut Context) {
        if self.is_awaiting_member(context) {
            for voter in self.list_available_voters(context) {
                self.send_message(context, voter, ReplicaMessage::MembershipRequest);
            }
        }
    }

    pub(super) fn handle_membership_reply(&mut self, membership: &Arc<Membership>) {
        if membership.version > self.get_latest_membership().version && !membership.has_removed(self.member.id) {
            self.reported_membership = Some(membership.clone());
        }
    }

    /// Iterates over the voters whose answer matters, each with its answer.
    fn surveyed_voters<'a>(
        &'a self,
        context: &'a Context,
    ) -> impl Iterator<Item = (&'a GroupMember, Option<LogPosition>)> {
        self.survey.iter().flat_map(move |survey| {
            let matters = move |member: &&GroupMember| {
                let is_expected = context.is_available(member) || context.peers.is_starting(member.id.node);
                member.is_voter && !context.peers.is_lost(member) && (is_expected || context.is_disk_copied)
            };
            let get_answer = |id| survey.iter().find(|answer| answer.0 == id).map(|answer| answer.1);
            self.other_members().filter(matters).map(move |member| (member, get_answer(member.id)))
        })
    }

    /// Returns true if the disk is a copy that has not caught up, and another voter's disk is empty or has proved old. A
    /// commit can then have been only on that disk, on the original of this one, and on those of other copies.
    fn is_survey_impossible(&self, context: &Context) -> bool {
        context.is_disk_copied
            && self.is_surveying()
            && self.may_lack_original_commits(context)
            && self.lacks_witness(context)
    }

    /// Returns true if a disk that could refute a copy is absent: another voter's, or any member's if there is no other voter.
    fn lacks_witness(&self, context: &Context) -> bool {
        if self.other_members().any(|member| member.is_voter) {
            return self.has_lost_voter(context);
        }
        context.member_disks.iter().any(|&disk| context.peers.can_disk_refute_copy(disk, self.timeline))
    }

    pub(super) fn has_lost_voter(&self, context: &Context) -> bool {
        self.other_members().any(|member| member.is_voter && context.peers.is_lost(member))
    }

    /// See [`crate::Replicator::is_unverifiable_copy`].
    pub fn is_unverifiable_copy(&self, context: &Context) -> bool {
        self.is_vote_withheld(context) && self.lacks_witness(context)
    }

    /// Returns true if this replica may help to elect a log that ends at `last`.
    pub(super) fn can_support_log(&self, context: &Context, last: LogPosition) -> bool {
        !self.is_survey_impossible(context)
            && self.surveyed_voters(context).all(|(_, answer)| answer.is_some_and(|answer| answer <= last))
    }

    pub fn list_logged_voters(&self) -> LoggedVoters {
        let mut voters: LoggedVoters = self.membership().iter_voter_disks().collect();
        self.iter_pending_memberships().for_each(|(_, next)| voters.extend(next.iter_voter_disks()));
        voters.sort_unstable_by_key(|&(node, incarnation)| (node, incarnation.0));
        voters.dedup();
        voters
    }

    /// Returns true if this replica votes for nobody, because its disk is a copy and a voter is lost, unmet or silent.
    pub fn is_vote_withheld(&self, context: &Context) -> bool {
        self.is_survey_impossible(context)
            || (self.has_unmet_voter(context) && self.get_live_leader(context).is_none())
            || (context.is_disk_copied && self.surveyed_voters(context).any(|(_, answer)| answer.is_none()))
    }

    /// Asks the voters that have not answered, and those that are ahead, because a leader may have truncated their logs.
    pub(super) fn send_survey(&self, context: &mut Context) {
        let is_pending = |answer: Option<LogPosition>| answer.is_none_or(|answer| answer > self.get_last_position());
        let pending = self.surveyed_voters(context).filter(|(_, answer)| is_pending(*answer));
        for id in pending.map(|(member, _)| member.id).collect::<SmallVec<[_; 4]>>() {
            self.send_message(context, id, ReplicaMessage::SurveyRequest { boot_id: context.outbox.boot_id });
        }
    }

    pub(super) fn handle_survey_reply(&mut self, context: &mut Context, sender: ReplicaId, last: LogPosition) {
        let Some(survey) = self.survey.as_mut().filter(|survey| !survey.contains(&(sender, last))) else { return };
        survey.retain(|answer| answer.0 != sender);
        survey.push((sender, last));
        self.schedule_ranked_campaign(context, Default::default());
    }

    /// Follows an `Append` of `term`. Ends the survey if this replica now has every committed entry.
    pub(super) fn review_survey(&mut self, term: u64, commit_index: u64) {
        let applied = &self.raft.store().applied;
        self.survey.take_if(|_| applied.term == term && applied.index >= commit_index);
    }
}
