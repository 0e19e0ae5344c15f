//! The check that a replica makes before it helps a **later member**, whose addition is not in its log, to get a majority.
//!
//! Usually this replica is just behind. But the later member can be of a history that an `accept-rollback` of release 0.4.0
//! has abandoned, and would then overwrite the commits since that rollback. So the replica asks its available voters and the
//! sender for a [`LogReport`], and refuses if one of these shows that the addition was not committed in its own history:
//! - The sender disagrees on a committed entry; see [`crate::conflicts`].
//! - A majority of the voters has logged no change of the membership. This also protects the last entries of the logs, which
//!   a restarted replica does not know to be committed. That majority can elect a leader itself.

use rand::Rng;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Replica;
use crate::{ReplicaId, conflicts::CommitSummary, context::Context, message::ReplicaMessage};

/// The answer of a replica with rows to [`ReplicaMessage::ReportRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogReport {
    summary: CommitSummary,
    /// The log contradicts the summary of the request.
    is_contradicted: bool,
    /// That of the last membership in the log, committed or not.
    membership_version: u32,
}

pub(super) struct LaterMemberCheck {
    nonce: u64,
    /// Each replica that has answered, with the `membership_version` of its report.
    answers: SmallVec<[(ReplicaId, Option<u32>); 4]>,
    /// The latest request for a vote that has arrived before an answer. Its sender would repeat it only after a backoff.
    deferred_request: Option<(ReplicaId, ReplicaMessage<'static>)>,
}

impl Replica {
    fn get_logged_membership_version(&self) -> u32 {
        self.find_last_pending_membership().map_or(self.membership().version, |membership| membership.version)
    }

    /// Returns true if `sender` may get a vote or replace this replica, in a membership that has reached `serial`. Otherwise
    /// it has to ask again, unless it has passed a `request`, which is handled again after the last answer.
    pub fn admit_later_member(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        serial: u32,
        request: Option<ReplicaMessage<'static>>,
    ) -> bool {
        let version = self.membership().version;
        // After a rollback, the logs of a majority can lack a committed change.
        let follows_rollback = self.has_rollback_survey() || context.peers.min_log_ends.contains_key(&self.timeline);
        if serial <= version
            || !self.has_rows()
            || follows_rollback
            || self.get_known_leader() == Some(sender)
            || serial <= self.get_logged_membership_version()
        {
            return true;
        }
        self.activate(context);
        let mut check = self.later_member_check.take().unwrap_or_else(|| {
            Box::new(LaterMemberCheck { nonce: context.rng.random(), answers: SmallVec::new(), deferred_request: None })
        });
        let find_answer = |id| check.answers.iter().find(|answer| answer.0 == id).map(|answer| answer.1);
        let is_unchanged = self.membership().is_majority(|member| {
            let is_own = member.id == self.member.id;
            let answer =
                if is_own { Some(self.get_logged_membership_version()) } else { find_answer(member.id).flatten() };
            answer.is_some_and(|logged_version| logged_version <= version)
        });
        let mut awaited_ids = self.list_running_voters(context);
        awaited_ids.retain(|id| *id != sender);
        awaited_ids.push(sender);
        awaited_ids.retain(|id| find_answer(*id).is_none());
        if awaited_ids.is_empty() {
            // Answers that refuse become outdated as soon as the voters change the membership.
            self.later_member_check = (!is_unchanged).then_some(check);
            return !is_unchanged;
        }
        let summary = CommitSummary::new(&self.log().applied);
        for id in awaited_ids {
            self.send_message(context, id, ReplicaMessage::ReportRequest { nonce: check.nonce, summary });
        }
        check.deferred_request = request.map(|request| (sender, request));
        self.later_member_check = Some(check);
        false
    }

    pub(super) fn send_log_report(
        &self,
        context: &mut Context,
        recipient: ReplicaId,
        nonce: u64,
        summary: CommitSummary,
    ) {
        let report = self.has_rows().then(|| LogReport {
            summary: CommitSummary::new(&self.log().applied),
            is_contradicted: self.is_contradicted_by(summary, &mut 0),
            membership_version: self.get_logged_membership_version(),
        });
        self.send_message(context, recipient, ReplicaMessage::ReportReply { nonce, report });
    }

    /// Returns true if `report` answers the running check, and shows a conflict. A late one can be of an abandoned history.
    pub fn is_contradicted_by_report(&self, nonce: u64, report: LogReport) -> bool {
        self.later_member_check.as_ref().is_some_and(|check| check.nonce == nonce)
            && (report.is_contradicted
                || report.summary.contradicts(CommitSummary::new(&self.log().applied))
                || self.is_contradicted_by(report.summary, &mut 0))
    }

    pub(super) fn handle_log_report(
        &mut self,
        context: &mut Context,
        sender: ReplicaId,
        nonce: u64,
        report: Option<LogReport>,
    ) {
        let is_new = |check: &&mut Box<LaterMemberCheck>| {
            check.nonce == nonce && check.answers.iter().all(|answer| answer.0 != sender)
        };
        let Some(check) = self.later_member_check.as_mut().filter(is_new) else { return };
        check.answers.push((sender, report.map(|report| report.membership_version)));
        if let Some((candidate, request)) = check.deferred_request.take()
            && !self.excludes(context, candidate)
        {
            self.handle_message(context, candidate, request);
        }
    }
}
