//! The executor of an attempt, as the proposer of ballot 0. It stores nothing, and no other process has its attempt's id.

use vatline_model::Timestamp;

use crate::{AttemptId, CommitMessage, Conclusion, Decision, Report, tally::Tally};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InitiatorStep {
    /// Send the message to every participant.
    Propose(CommitMessage),
    /// Call [`Initiator::into_announcement`].
    Conclude(Conclusion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Voting(Tally),
    Accepting(Tally),
    Committed(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Initiator {
    attempt: AttemptId,
    phase: Phase,
}

impl Initiator {
    pub fn new(attempt: AttemptId) -> Self {
        Self { attempt, phase: Phase::Voting(Tally::default()) }
    }

    /// Returns true if only a recovery could abort the attempt.
    pub fn has_proposed(&self) -> bool {
        !matches!(self.phase, Phase::Voting(_))
    }

    pub fn handle_report(&mut self, report: Report) -> Option<InitiatorStep> {
        match (report, &mut self.phase) {
            (Report::Prepared(vote), Phase::Voting(tally)) => {
                let timestamp = tally.add_vote(vote)?;
                self.phase = Phase::Accepting(Tally::default());
                Some(InitiatorStep::Propose(CommitMessage::Accept { attempt: self.attempt, timestamp }))
            }
            (Report::Accepted(vote), Phase::Accepting(tally)) => {
                let timestamp = tally.add_vote(vote)?;
                self.phase = Phase::Committed(timestamp);
                Some(InitiatorStep::Conclude(Conclusion::Committed(timestamp)))
            }
            (Report::Prepared(_) | Report::Accepted(_), _) => None,
            (Report::Refused, Phase::Voting(_)) => Some(InitiatorStep::Conclude(Conclusion::Aborted)),
            (Report::Refused | Report::Interrupted, _) => Some(InitiatorStep::Conclude(Conclusion::Unknown)),
        }
    }

    /// Ends ballot 0, which is safe at any time. Returns the message for every participant.
    pub fn into_announcement(self) -> CommitMessage {
        let decision = match self.phase {
            Phase::Voting(_) => Decision::Abort,
            Phase::Accepting(_) => return CommitMessage::Recover { attempt: self.attempt },
            Phase::Committed(timestamp) => Decision::Commit(timestamp),
        };
        CommitMessage::Decide { attempt: self.attempt, decision, is_recovered: false }
    }
}
