//! The proof that the original of a copied disk knew no later membership than the one that the copy has applied.
//!
//! A later one needs a majority of the present voters, so another of them would have its entry. Each reports where its
//! log ends, from its own disk and after the original has stopped. A log that is at least as recent as all of those, and
//! has no pending membership, shows that there was none. A disk that replaces a voter's afterwards has therefore never
//! voted beside the original, and the copy need not meet it.

use super::Replica;
use crate::{
    ReplicaId,
    context::Context,
    message::{LogPosition, ReplicaMessage},
};

impl Replica {
    /// Returns true if the proof is complete. Otherwise it asks the available voters that have not answered.
    pub fn verify_copy(&mut self, context: &mut Context) -> bool {
        let answers = self.verification_survey.take().unwrap_or_default();
        let find_answer = |id| answers.iter().find(|answer| answer.0 == id).map(|answer| answer.1);
        for voter in self.list_available_voters(context).into_iter().filter(|&id| find_answer(id).is_none()) {
            self.send_message(context, voter, ReplicaMessage::SurveyRequest { boot_id: context.outbox.boot_id });
        }
        let has_latest_log = (self.other_members().filter(|member| member.is_voter))
            .all(|voter| find_answer(voter.id).is_some_and(|last| last <= self.get_last_position()));
        let is_verified = has_latest_log
            && self.membership().voters().count() > 2
            && self.get_status().is_voter
            && !self.is_surveying()
            && !self.has_lost_voter(context)
            && !self.has_unmet_voter(context)
            && self.iter_pending_memberships().next().is_none();
        self.verification_survey = (!is_verified).then_some(answers);
        is_verified
    }

    /// Keeps the first answer of `sender`, because a follower under load may never reach the latest.
    pub(super) fn record_verification_answer(&mut self, sender: ReplicaId, last: LogPosition) {
        if let Some(answers) = &mut self.verification_survey
            && answers.iter().all(|answer| answer.0 != sender)
        {
            answers.push((sender, last));
        }
    }
}
