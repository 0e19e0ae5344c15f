//! The check that a restarted replica makes before it votes.
//!
//! Witnesses miss the loss of a disk's very last records: a leader counts its own sync before it has announced it, and
//! stores what it witnesses only after it has counted the acknowledgement. So a restarted replica asks the other voters
//! where their logs end, and supports only a log that is at least as recent as all of those. It waits for the voters
//! that are available or starting. The survey ends when it has caught up with a leader.
//!
//! After an accepted rollback it also waits for the voters on all other recipients of that command, even if they are
//! down or still withheld, and supports no log that ends before the latest one that the command has found.

use smallvec::SmallVec;

use super::Replica;
use crate::{
    GroupMember, Membership, ReplicaId,
    context::Context,
    message::{LogPosition, ReplicaMessage},
};

#[derive(Default)]
pub(super) struct Survey {
    answers: SmallVec<[(ReplicaId, LogPosition); 4]>,
    follows_rollback: bool,
}

/// Returns true if `member` is available, or will be when its node has checked its disk.
fn is_running(context: &Context, member: &GroupMember) -> bool {
    (!context.peers.is_suspected(member.id.node) || context.peers.is_starting(member.id.node))
        && !context.peers.is_lost(member)
}

impl Replica {
    pub(super) fn list_running_voters(&self, context: &Context) -> SmallVec<[ReplicaId; 4]> {
        let voters = self.other_members().filter(|member| member.is_voter && is_running(context, member));
        voters.map(|member| member.id).filter(|&id| !self.excludes(context, id)).collect()
    }

    pub fn begin_survey(&mut self) {
        self.survey = Some(Box::default());
    }

    pub fn begin_rollback_survey(&mut self) {
        self.survey = Some(Box::new(Survey { follows_rollback: true, ..Survey::default() }));
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    pub fn has_rollback_survey(&self) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.follows_rollback)
    }

    /// Returns true if an election after a rollback needs a voter that is down, still withheld, or unknown to this replica.
    pub fn is_rollback_interrupted(&self, context: &Context) -> bool {
        let is_down = |member: &GroupMember| context.peers.is_suspected(member.id.node);
        let answers = self.surveyed_voters(context).filter_map(|(member, answer)| answer.filter(|_| !is_down(member)));
        let latest = answers.fold(self.get_last_position(), Ord::max);
        self.has_rollback_survey()
            && self.get_live_leader(context).is_none()
            && (!self.reaches_min_log_end(context, latest)
                || self.surveyed_voters(context).any(|(member, answer)| match answer {
                    Some(answer) => answer > latest,
                    None => !self.is_available(context, member),
                }))
    }

    fn reaches_min_log_end(&self, context: &Context, last: LogPosition) -> bool {
        context.peers.min_log_ends.get(&self.timeline).is_none_or(|&min_end| min_end <= last)
    }

    pub fn find_last_pending_membership(&self) -> Option<Membership> {
        self.iter_pending_memberships().last().map(|(_, membership)| membership)
    }

    /// Iterates over the voters whose answer matters, each with its answer.
    fn surveyed_voters<'a>(
        &'a self,
        context: &'a Context,
    ) -> impl Iterator<Item = (&'a GroupMember, Option<LogPosition>)> {
        self.survey.iter().flat_map(move |survey| {
            let matters = move |member: &&GroupMember| {
                let is_required = survey.follows_rollback && context.peers.accepting_nodes.contains(&member.id.node);
                member.is_voter && (is_required || is_running(context, member)) && !self.excludes(context, member.id)
            };
            let get_answer = |id| survey.answers.iter().find(|answer| answer.0 == id).map(|answer| answer.1);
            self.other_members().filter(matters).map(move |member| (member, get_answer(member.id)))
        })
    }

    /// Returns true if this replica may help to elect a log that ends at `last`.
    pub(super) fn can_support_log(&self, context: &Context, last: LogPosition) -> bool {
        self.reaches_min_log_end(context, last)
            && self.surveyed_voters(context).all(|(_, answer)| answer.is_some_and(|answer| answer <= last))
    }

    /// Asks the voters that have not answered, and those that are ahead, because a leader may have truncated their logs.
    pub(super) fn send_survey(&self, context: &mut Context) {
        let is_pending = |answer: Option<LogPosition>| answer.is_none_or(|answer| answer > self.get_last_position());
        let pending = self.surveyed_voters(context).filter(|(_, answer)| is_pending(*answer));
        let rollback_position =
            self.survey.as_ref().filter(|survey| survey.follows_rollback).map(|_| self.get_last_position());
        for id in pending.map(|(member, _)| member.id).collect::<SmallVec<[_; 4]>>() {
            self.send_message(
                context,
                id,
                ReplicaMessage::SurveyRequest { boot_id: context.outbox.boot_id, rollback_position },
            );
        }
    }

    pub(super) fn handle_survey_reply(&mut self, context: &mut Context, sender: ReplicaId, last: LogPosition) {
        let Some(survey) = self.survey.as_mut().filter(|survey| !survey.answers.contains(&(sender, last))) else {
            return;
        };
        survey.answers.retain(|answer| answer.0 != sender);
        survey.answers.push((sender, last));
        self.schedule_ranked_campaign(context, Default::default());
        self.retry_deferred_pre_vote(context);
    }

    /// Follows an `Append` of `term`. Ends the survey if this replica now has every committed entry.
    pub(super) fn review_survey(&mut self, term: u64, commit_index: u64) {
        let applied = &self.raft.store().applied;
        self.survey.take_if(|_| applied.term == term && applied.index >= commit_index);
    }
}
