//! The executor's side of an attempt. It learns only from ballot 0.

use std::collections::BTreeSet;

use bytes::Bytes;
use vatline_model::{TimelineId, Timestamp};

use crate::{CommitMessage, Decision, Descriptor, QUORUM_SIZE, Report, Role};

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
    /// The participants of a member that have voted, and the highest of their timestamps.
    prepared_indexes: BTreeSet<u32>,
    vote_timestamp: Timestamp,
}

impl Learner {
    pub fn new(descriptor: Descriptor) -> Self {
        Self {
            descriptor,
            has_accepted: [false; QUORUM_SIZE],
            prepared_indexes: BTreeSet::new(),
            vote_timestamp: Timestamp::default(),
        }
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
            Report::Prepared { participant_index, timestamp } => {
                self.prepared_indexes.insert(participant_index);
                self.vote_timestamp = self.vote_timestamp.max(timestamp);
                None
            }
            Report::Refused => Some(Conclusion::Aborted),
            Report::Closed => Some(Conclusion::Unknown),
        }
    }

    /// Once only the linker of a member has not voted, returns the lowest timestamp that its batch may have.
    pub fn get_link_timestamp(&self) -> Option<Timestamp> {
        let is_member = matches!(self.descriptor.role, Role::Member { .. });
        (is_member && self.prepared_indexes.len() + 1 == self.descriptor.participants.get_count())
            .then_some(self.vote_timestamp)
    }

    /// Returns the message that each participant receives after `conclusion`. A member is `Committed` when its batch is,
    /// and `amendments` are then the participants of its [`crate::Link`].
    pub fn announce(
        &self,
        conclusion: Conclusion,
        amendments: &[(TimelineId, Option<Bytes>)],
    ) -> Vec<(TimelineId, CommitMessage)> {
        let attempt = self.descriptor.id;
        let decide = |decision, amendment| CommitMessage::Decide { attempt, decision, amendment };
        let message = match conclusion {
            Conclusion::Committed(timestamp) if matches!(self.descriptor.role, Role::Member { .. }) => {
                let amend = |(timeline, amendment)| (timeline, decide(Decision::Commit(timestamp), amendment));
                return amendments.iter().cloned().map(amend).collect();
            }
            Conclusion::Committed(timestamp) => decide(Decision::Commit(timestamp), None),
            Conclusion::Aborted => decide(Decision::Abort, None),
            Conclusion::Unknown => CommitMessage::Recover { attempt },
        };
        self.descriptor.participants.to_vec().into_iter().map(|participant| (participant, message.clone())).collect()
    }
}
