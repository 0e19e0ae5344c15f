//! The executor's side of a streamed attempt.

use std::sync::Arc;

use vatline_model::TimelineId;

use super::{Ballot, Commit, Envelope, Inquiry, LearnerMessage, ParticipantMessage, Stream, WitnessInquiry};
use crate::AttemptId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Resolution {
    Committed(Commit),
    /// No participant needs the attempt any more. If it was submitted, only the root's log tells whether it committed.
    Discarded,
    /// The witness has accepted its abort. Only the root's log tells whether it committed.
    Excluded,
}

impl From<LearnerMessage> for Resolution {
    fn from(message: LearnerMessage) -> Self {
        match message {
            LearnerMessage::Receipt(commit) | LearnerMessage::Chosen(commit) => Self::Committed(commit),
            LearnerMessage::Absent => Self::Discarded,
            LearnerMessage::Excluded => Self::Excluded,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Learner {
    attempt: AttemptId,
    stream: Arc<Stream>,
    /// Each with whether it has voted.
    participants: Vec<(TimelineId, bool)>,
}

impl Learner {
    pub fn new(attempt: AttemptId, stream: Arc<Stream>, participants: impl Iterator<Item = TimelineId>) -> Self {
        let participants = participants.map(|timeline| (timeline, false)).collect();
        Self { attempt, stream, participants }
    }

    /// Returns false for a duplicate.
    pub fn handle_vote(&mut self, participant: TimelineId) -> bool {
        let entry = self.participants.iter_mut().find(|(timeline, _)| *timeline == participant);
        entry.is_some_and(|(_, has_voted)| !std::mem::replace(has_voted, true))
    }

    /// The attempt may be submitted once this is empty. Until then, the executor may discard it at any time.
    pub fn iter_missing_votes(&self) -> impl Iterator<Item = TimelineId> {
        self.participants.iter().filter(|(_, has_voted)| !has_voted).map(|(timeline, _)| *timeline)
    }

    pub fn create_inquiry(&self) -> WitnessInquiry {
        let inquiry = Inquiry { stream: self.stream.clone(), attempt: self.attempt, participant: None };
        WitnessInquiry { inquiry, ballot: Ballot::default(), accepted: None }
    }

    /// Returns the message that each participant receives after `resolution`.
    pub fn create_decisions(&self, resolution: &Resolution) -> Vec<Envelope> {
        let message = match resolution {
            Resolution::Committed(commit) => {
                return commit.branches.iter().map(|branch| commit.create_decision(branch)).collect();
            }
            Resolution::Discarded => ParticipantMessage::Abort { attempt: self.attempt },
            Resolution::Excluded => ParticipantMessage::Exclude { attempt: self.attempt, ballot: Ballot::default() },
        };
        self.participants.iter().map(|&(timeline, _)| Envelope::Participant(timeline, message.clone())).collect()
    }
}
