//! The executor's side of an attempt. It learns only from ballot 0.

use std::collections::BTreeMap;

use vatline_model::{TimelineId, Timestamp};

use crate::{CommitMessage, Decision, Descriptor, Report};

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
    votes: BTreeMap<TimelineId, Timestamp>,
}

impl Learner {
    pub fn new(descriptor: Descriptor) -> Self {
        Self { descriptor, votes: BTreeMap::new() }
    }

    pub fn descriptor(&self) -> &Descriptor {
        &self.descriptor
    }

    pub fn handle_report(&mut self, report: Report) -> Option<Conclusion> {
        match report {
            Report::Accepted { acceptor, timestamp } => {
                self.votes.insert(acceptor, timestamp);
                let is_complete = self.votes.len() == self.descriptor.participants.get_count();
                self.votes.values().max().filter(|_| is_complete).copied().map(Conclusion::Committed)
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
