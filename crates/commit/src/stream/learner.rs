//! The executor's side of a streamed attempt.

use std::sync::Arc;

use vatline_model::{NodeId, TimelineId};

use super::{Commit, Envelope, Inquiry, LearnerMessage, ParticipantMessage, Stream};
use crate::AttemptId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Resolution {
    Committed(Commit),
    /// No participant needs the attempt any more. If it was submitted, only the root's log tells whether it committed.
    Discarded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Learner {
    attempt: AttemptId,
    stream: Arc<Stream>,
    /// Each with whether it has voted.
    participants: Vec<(TimelineId, bool)>,
    receipts: Vec<NodeId>,
}

impl Learner {
    pub fn new(attempt: AttemptId, stream: Arc<Stream>, participants: impl Iterator<Item = TimelineId>) -> Self {
        let participants = participants.map(|timeline| (timeline, false)).collect();
        Self { attempt, stream, participants, receipts: Vec::new() }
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

    pub fn create_inquiry(&self) -> Inquiry {
        Inquiry { stream: self.stream.clone(), attempt: self.attempt, participant: None }
    }

    pub fn handle_message(&mut self, message: LearnerMessage) -> Option<Resolution> {
        match message {
            LearnerMessage::Receipt { mirror, commit } => {
                if !self.receipts.contains(&mirror) {
                    self.receipts.push(mirror);
                }
                (self.receipts.len() >= Stream::get_append_quorum_size(self.stream.mirrors.len()))
                    .then_some(Resolution::Committed(commit))
            }
            LearnerMessage::Chosen(commit) => Some(Resolution::Committed(commit)),
            LearnerMessage::Absent => Some(Resolution::Discarded),
        }
    }

    /// Returns the message that each participant receives after `resolution`.
    pub fn create_decisions(&self, resolution: &Resolution) -> Vec<Envelope> {
        match resolution {
            Resolution::Committed(commit) => {
                commit.branches.iter().map(|branch| commit.create_decision(branch)).collect()
            }
            Resolution::Discarded => {
                let abort = ParticipantMessage::Abort { attempt: self.attempt };
                self.participants.iter().map(|&(timeline, _)| Envelope::Participant(timeline, abort.clone())).collect()
            }
        }
    }
}
