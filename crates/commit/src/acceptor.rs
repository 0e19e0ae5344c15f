//! The state of an acceptor for one attempt.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatline_model::{TimelineId, Timestamp};

use crate::{AttemptId, Ballot, Decision, Descriptor};

/// The durable state.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorRecord {
    pub descriptor: Descriptor,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Decision)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Acceptor {
    pub record: AcceptorRecord,
    /// Not durable: a new leader inquires again.
    pub unfinished: BTreeSet<(AttemptId, TimelineId)>,
}

impl Acceptor {
    pub fn new(record: AcceptorRecord) -> Self {
        let unfinished = record.descriptor.iter_voters().map(|(attempt, timeline, _)| (attempt, timeline)).collect();
        Self { unfinished, record }
    }
}

/// Ballot-0 votes that have arrived and are not yet accepted. Losing them only delays the attempt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct VoteTally {
    participant_indexes: BTreeSet<u32>,
    timestamp: Timestamp,
    descriptor: Option<Descriptor>,
}

impl VoteTally {
    /// Returns the descriptor and the commit timestamp once every participant has voted.
    pub fn add_vote(
        &mut self,
        participant_index: u32,
        timestamp: Timestamp,
        descriptor: Option<Descriptor>,
    ) -> Option<(Descriptor, Timestamp)> {
        self.participant_indexes.insert(participant_index);
        self.timestamp = self.timestamp.max(timestamp);
        self.descriptor = self.descriptor.take().or(descriptor);
        let vote_count = self.participant_indexes.len();
        let descriptor = self.descriptor.take_if(|descriptor| descriptor.participants.get_count() == vote_count)?;
        Some((descriptor, self.timestamp))
    }
}
