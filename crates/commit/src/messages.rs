//! The identifiers, records, messages and effects of the protocol. [`PreparedVote`] and [`Record`] are part of the disk format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::{Acceptor, Answer, Ballot, Proposal};

/// One run of a node, from its start to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Process {
    pub node: NodeId,
    /// Random.
    pub incarnation: u32,
}

/// Names one run of the protocol. Ordered by `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// A fresh reading of the executor's clock.
    pub start: Timestamp,
    pub executor: NodeId,
    /// That of the executor's [`Process`], because the clock of a restarted node can repeat a reading.
    pub incarnation: u32,
}

impl AttemptId {
    pub fn get_process(self) -> Process {
        Process { node: self.executor, incarnation: self.incarnation }
    }
}

/// Distinct timelines in ascending order. Every participant stores the list and few read it, so it stays delta-encoded.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Participants(Bytes);

impl Participants {
    /// `timelines` must ascend strictly.
    pub fn new(timelines: impl IntoIterator<Item = TimelineId>) -> Self {
        let mut previous = 0;
        let deltas: Vec<u32> = timelines.into_iter().map(|id| id.0 - std::mem::replace(&mut previous, id.0)).collect();
        Self(postcard::to_stdvec(&deltas).expect("integers serialize").into())
    }

    pub fn get_count(&self) -> usize {
        postcard::take_from_bytes(&self.0).map_or(0, |(count, _)| count)
    }

    pub fn to_vec(&self) -> Vec<TimelineId> {
        let deltas: Vec<u32> = postcard::from_bytes(&self.0).unwrap_or_default();
        let accumulate = |sum: &mut u32, delta| {
            *sum = sum.checked_add(delta)?;
            Some(TimelineId(*sum))
        };
        deltas.into_iter().scan(0, accumulate).collect()
    }
}

/// What is fixed when an attempt starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    pub id: AttemptId,
    /// At least two.
    pub participants: Participants,
    /// Distinct timelines. The first is the root.
    pub acceptors: [TimelineId; 3],
    /// Distinct processes, without the executor's. If there are none, the participants vote to the executor's.
    pub holders: SmallVec<[Process; 2]>,
}

impl Descriptor {
    pub fn get_root(&self) -> TimelineId {
        self.acceptors[0]
    }

    /// Returns the message that the executor sends after `conclusion`, and its recipients.
    pub fn create_announcement(&self, conclusion: Conclusion) -> (CommitMessage, Vec<TimelineId>) {
        let decide = |decision| CommitMessage::Decide { attempt: self.id, decision };
        match conclusion {
            Conclusion::Committed(timestamp) => (decide(Decision::Commit(timestamp)), vec![self.get_root()]),
            Conclusion::Aborted => (decide(Decision::Abort), self.participants.to_vec()),
            Conclusion::Unknown => (CommitMessage::Recover { attempt: self.id }, self.participants.to_vec()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// The timestamp is the maximum over the votes.
    Commit(Timestamp),
    Abort,
}

impl Decision {
    /// Returns `None` for `Abort`.
    pub fn get_timestamp(self) -> Option<Timestamp> {
        if let Self::Commit(timestamp) = self { Some(timestamp) } else { None }
    }
}

/// What the executor learns of its attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Conclusion {
    /// Ballot 0 has chosen `Commit`.
    Committed(Timestamp),
    /// A participant has durably refused.
    Aborted,
    /// Ballot 0 will not settle the attempt, so its outcome has to be read from the root's log. A recovery reports only
    /// this, because a late recovery of a forgotten attempt can choose anything.
    Unknown,
}

/// The durable part of a `Prepared` vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PreparedVote {
    pub descriptor: Descriptor,
    pub participant_index: u32,
    pub timestamp: Timestamp,
}

/// What the root or an acceptor stores until every participant has finished.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub attempt: AttemptId,
    pub participants: Participants,
    pub state: RecordState,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecordState {
    /// The root has applied the commit. It then answers a proposal with the decision.
    Committed(Timestamp),
    Accepting(Box<Acceptor>),
}

/// One of the `count` voters whose votes complete a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    pub index: u32,
    pub count: u32,
}

/// `Prepared`, from one participant, or from a holder on behalf of all participants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub voter: Voter,
    pub timestamp: Timestamp,
}

/// A message to one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HolderMessage {
    /// `holder` identifies the recipient among the descriptor's holders. It is `None` for the executor's process.
    Vote { attempt: AttemptId, vote: Vote, holder: Option<Voter> },
    /// Ends the tally, and asks for [`CommitMessage::Permit`].
    Fence { attempt: AttemptId, participant: TimelineId },
}

/// A message to the leader of a timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommitMessage {
    /// Applies only where the attempt is still prepared.
    Decide {
        attempt: AttemptId,
        decision: Decision,
    },
    /// `participant` is not prepared for the attempt and never will be again.
    Finished {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// Asks a participant for `Finished`, on behalf of the record of `acceptor`.
    Inquire {
        attempt: AttemptId,
        acceptor: TimelineId,
    },
    /// Asks a participant to recover the attempt without waiting for its timeout.
    Recover {
        attempt: AttemptId,
    },
    /// Asks the root for `Decide`.
    RequestDecision {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// Asks a participant for `Prepared` or `Finished`.
    Poll {
        attempt: AttemptId,
        root: TimelineId,
    },
    Prepared {
        attempt: AttemptId,
        vote: Vote,
    },
    /// Asks an acceptor for `Permit`, in case another participant has had evidence that no longer exists.
    RequestPermit {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// `decision` does not contradict ballot 0.
    Permit {
        attempt: AttemptId,
        decision: Decision,
    },
    Propose {
        attempt: AttemptId,
        participants: Participants,
        proposal: Proposal,
    },
    Answer {
        attempt: AttemptId,
        ballot: Ballot,
        acceptor: TimelineId,
        answer: Answer,
    },
}

/// The condition on which a message may leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    Open,
    /// Once a log entry that follows all earlier effects is committed.
    Commit,
    /// Like `Commit`, but no client waits for the message, so both the entry and the message may be delayed.
    DeferredCommit,
}

/// A message with its recipient.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outgoing {
    Timeline(TimelineId, CommitMessage),
    Holder(Process, HolderMessage),
    Executor(AttemptId, Conclusion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Send(Outgoing, Gate),
    /// `is_new` is true if no record of the attempt is stored.
    StoreRecord {
        record: Record,
        is_new: bool,
    },
    DeleteRecord {
        attempt: AttemptId,
    },
    /// Delete the prepared vote, apply its writes if `decision` commits, and release its locks.
    ApplyDecision {
        attempt: AttemptId,
        decision: Decision,
    },
}
