//! The executor's side of an attempt. It learns only from ballot 0.

use vatline_model::{TimelineId, Timestamp};

use crate::{CommitMessage, Decision, Descriptor, QUORUM_SIZE, Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Conclusion {
    Committed(Timestamp),
    Aborted,
    /// Ballot 0 will not settle the attempt. Its outcome has to be read from the root's log.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Learner {
    descriptor: Descriptor,
    has_accepted: [bool; QUORUM_SIZE],
}

impl Learner {
    pub fn new(descriptor: Descriptor) -> Self {
        Self { descriptor, has_accepted: [false; QUORUM_SIZE] }
    }

    pub fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    pub fn handle_report(&mut self, report: Report) -> Option<Conclusion> {
        match report {
            Report::Accepted { acceptor, timestamp } => {
                let index = self.descriptor.acceptors[..QUORUM_SIZE].iter().position(|&other| other == acceptor)?;
                self.has_accepted[index] = true;
                self.has_accepted.iter().all(|&has_accepted| has_accepted).then_some(Conclusion::Committed(timestamp))
            }
            Report::Refused => Some(Conclusion::Aborted),
            Report::Closed => Some(Conclusion::Unknown),
        }
    }

    /// Returns the message that each participant receives after `conclusion`.
    pub fn announce(&self, conclusion: Conclusion) -> impl Iterator<Item = (TimelineId, CommitMessage)> + use<> {
        let attempt = self.descriptor.id;
        let message = match conclusion {
            Conclusion::Committed(timestamp) => {
                CommitMessage::Decide { attempt, decision: Decision::Commit(timestamp) }
            }
            Conclusion::Aborted => CommitMessage::Decide { attempt, decision: Decision::Abort },
            Conclusion::Unknown => CommitMessage::Recover { attempt },
        };
        self.descriptor.participants.to_vec().into_iter().map(move |participant| (participant, message.clone()))
    }
}
