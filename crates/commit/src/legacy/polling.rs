//! The attempts that release 0.2.0 left undecided.
//!
//! That release chose `Commit` in ballot 0 in the memory of processes that no longer exist. Its root logged such a commit
//! before any other participant applied it, and kept a record of it. Its higher ballots are those of release 0.1.0.
//!
//! So a recovery first polls: the root asks the other participants, and they ask the root. A commit record is the decision.
//! Otherwise a ballot follows, which by default proposes `Commit` if all are prepared, and `Abort` if one is not.

use serde::Deserialize;
use vatline_model::{TimelineId, Timestamp};

use super::{Descriptor, Role};
use crate::{Acceptor, AttemptId, Decision, Participants, Process, Vote, Voter, tally::Tally};

#[derive(Clone, Debug, Deserialize)]
pub struct PreparedVote {
    pub id: AttemptId,
    pub participants: Participants,
    /// The first is the root.
    pub acceptors: [TimelineId; 3],
    pub holders: Vec<Process>,
    pub participant_index: u32,
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Record {
    pub attempt: AttemptId,
    pub participants: Participants,
    pub state: RecordState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub enum RecordState {
    /// The root has applied the commit.
    Committed(Timestamp),
    Accepting(Acceptor),
}

impl From<Record> for super::StoredRecord {
    fn from(Record { attempt: id, participants, state }: Record) -> Self {
        // Only the record of a batch has a use for its acceptors.
        let descriptor = Descriptor { id, participants, acceptors: Default::default(), role: Role::Independent };
        let (acceptor, committed_at) = match state {
            RecordState::Committed(timestamp) => (Acceptor::default(), Some(timestamp)),
            RecordState::Accepting(acceptor) => (acceptor, None),
        };
        Self { committed_at, ..Self::new(super::Record { descriptor, acceptor }) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Poll {
    pub vote: Vote,
    tally: Tally,
    /// A decision that does not contradict ballot 0.
    pub permitted: Option<Decision>,
}

impl Poll {
    pub fn new(prepared: PreparedVote) -> (Descriptor, Self) {
        let PreparedVote { id, participants, acceptors, participant_index: index, timestamp, .. } = prepared;
        let vote = Vote { voter: Voter { index, count: participants.get_count() as u32 }, timestamp };
        let mut poll = Self { vote, tally: Tally::default(), permitted: None };
        poll.add_answer(Some(vote));
        (Descriptor { id, participants, acceptors, role: Role::Independent }, poll)
    }

    /// `vote` is `None` for a participant that is not prepared.
    pub fn add_answer(&mut self, vote: Option<Vote>) {
        let permitted = vote.map_or(Some(Decision::Abort), |vote| self.tally.add_vote(vote).map(Decision::Commit));
        self.permitted = self.permitted.take().or(permitted);
    }
}
