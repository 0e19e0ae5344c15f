//! The executor of an attempt, as the proposer of ballot 0. It stores nothing, and no other process has its attempt's id.

use bytes::Bytes;
use vatline_model::Timestamp;

use crate::{AttemptId, CommitMessage, Conclusion, Decision, Report, tally::Tally};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InitiatorStep {
    /// Send the message to every participant.
    Propose(CommitMessage),
    /// All have voted, some with these corrections, each after its participant's index. Execute the transaction on them,
    /// and call [`Initiator::propose_amended_commit`] or [`Initiator::into_announcement`].
    Amend(Vec<(u32, Bytes)>),
    /// Call [`Initiator::into_announcement`].
    Conclude(Conclusion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// With the corrections so far, in the order of the participants.
    Voting(Tally, Vec<(u32, Bytes)>),
    /// With the maximum timestamp of the votes.
    Amending(Timestamp),
    Accepting(Tally, Decision),
    Committed(Decision),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Initiator {
    attempt: AttemptId,
    phase: Phase,
}

impl Initiator {
    pub fn new(attempt: AttemptId) -> Self {
        Self { attempt, phase: Phase::Voting(Tally::default(), Vec::new()) }
    }

    /// Returns true if only a recovery could abort the attempt.
    pub fn has_proposed(&self) -> bool {
        matches!(self.phase, Phase::Accepting(..) | Phase::Committed(_))
    }

    pub fn handle_report(&mut self, report: Report) -> Option<InitiatorStep> {
        match (report, &mut self.phase) {
            (Report::Corrected(vote, correction), Phase::Voting(_, corrections)) => {
                if let Err(index) = corrections.binary_search_by_key(&vote.voter.index, |(index, _)| *index) {
                    corrections.insert(index, (vote.voter.index, correction));
                }
                self.handle_report(Report::Prepared(vote))
            }
            (Report::Prepared(vote), Phase::Voting(tally, corrections)) => {
                let timestamp = tally.add_vote(vote)?;
                if corrections.is_empty() {
                    self.phase = Phase::Accepting(Tally::default(), Decision::Commit(timestamp));
                    return Some(InitiatorStep::Propose(CommitMessage::Accept { attempt: self.attempt, timestamp }));
                }
                let corrections = std::mem::take(corrections);
                self.phase = Phase::Amending(timestamp);
                Some(InitiatorStep::Amend(corrections))
            }
            (Report::Accepted(vote), Phase::Accepting(tally, decision)) => {
                let timestamp = tally.add_vote(vote)?;
                self.phase = Phase::Committed(decision.clone());
                Some(InitiatorStep::Conclude(Conclusion::Committed(timestamp)))
            }
            (Report::Prepared(_) | Report::Corrected(..) | Report::Accepted(_), _) => None,
            (Report::Refused, Phase::Voting(..)) => Some(InitiatorStep::Conclude(Conclusion::Aborted)),
            (Report::Refused | Report::Interrupted, _) => Some(InitiatorStep::Conclude(Conclusion::Unknown)),
        }
    }

    /// Follows [`InitiatorStep::Amend`]. `executed_at` is the executor's clock after the execution, which counts like
    /// the timestamp of a vote. Returns the message for every participant.
    pub fn propose_amended_commit(&mut self, executed_at: Timestamp, amendments: Bytes) -> CommitMessage {
        let Phase::Amending(voted_at) = self.phase else { panic!("amendments are proposed in phase={:?}", self.phase) };
        let timestamp = voted_at.max(executed_at);
        self.phase = Phase::Accepting(Tally::default(), Decision::AmendedCommit(timestamp, amendments.clone()));
        CommitMessage::AcceptAmended { attempt: self.attempt, timestamp, amendments }
    }

    /// Ends ballot 0, which is safe at any time. Returns the message for every participant.
    pub fn into_announcement(self) -> CommitMessage {
        let decision = match self.phase {
            Phase::Voting(..) | Phase::Amending(_) => Decision::Abort,
            Phase::Accepting(..) => return CommitMessage::Recover { attempt: self.attempt },
            Phase::Committed(decision) => decision,
        };
        CommitMessage::Decide { attempt: self.attempt, decision, is_recovered: false }
    }
}
