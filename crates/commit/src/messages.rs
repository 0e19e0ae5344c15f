//! The identifiers, records, messages and effects of the protocol. [`PreparedVote`], [`Acceptor`] and [`Record`] are part of
//! the disk format.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{NodeId, SmallBytes, TimelineId, Timestamp, append_encoded};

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
pub struct Participants(SmallBytes);

impl Participants {
    /// `timelines` must ascend strictly.
    pub fn new(timelines: impl IntoIterator<Item = TimelineId>) -> Self {
        let mut previous = 0;
        let deltas: SmallVec<[u32; 8]> =
            timelines.into_iter().map(|id| id.0 - std::mem::replace(&mut previous, id.0)).collect();
        let mut encoded = Vec::with_capacity(SmallBytes::INLINE_CAPACITY);
        append_encoded(&mut encoded, &deltas[..]);
        Self(encoded[..].into())
    }

    pub fn get_count(&self) -> usize {
        postcard::take_from_bytes(&self.0).map_or(0, |(count, _)| count)
    }

    pub fn iter(&self) -> impl Iterator<Item = TimelineId> {
        let (mut remaining, mut sum) =
            (postcard::take_from_bytes::<usize>(&self.0).map_or(&[][..], |(_, deltas)| deltas), 0_u32);
        std::iter::from_fn(move || {
            let (delta, tail) = postcard::take_from_bytes(remaining).ok()?;
            (remaining, sum) = (tail, sum.checked_add(delta)?);
            Some(TimelineId(sum))
        })
    }

    pub fn to_vec(&self) -> Vec<TimelineId> {
        self.iter().collect()
    }
}

/// What is fixed when an attempt starts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Descriptor {
    pub id: AttemptId,
    /// At least two.
    pub participants: Participants,
    /// One of `participants`.
    pub root: TimelineId,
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
    /// A participant has refused, and the attempt will never commit.
    Aborted,
    /// Ballot 0 has failed, so the outcome has to be read from the root's log.
    Unknown,
}

/// A message to the [`crate::Initiator`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    Prepared(Vote),
    /// Phase 2b of ballot 0, with the commit timestamp.
    Accepted(Vote),
    /// The participant's validation has failed.
    Refused,
    /// The participant takes no further part in ballot 0.
    Interrupted,
}

/// The durable part of a `Prepared` vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PreparedVote {
    pub descriptor: Descriptor,
    pub participant_index: u32,
    pub timestamp: Timestamp,
}

/// A value of a recovery. At the witness it is only accepted, and at a participant it is chosen and applied.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub attempt: AttemptId,
    /// The participants that may ask this timeline about the attempt. The record stays until they have finished.
    pub dependents: Participants,
    /// In which the witness has accepted `decision`. A participant stores the default.
    pub ballot: Ballot,
    pub decision: Decision,
}

/// One of the `count` voters whose votes complete a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    pub index: u32,
    pub count: u32,
}

/// One participant's contribution to a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub voter: Voter,
    pub timestamp: Timestamp,
}

/// A message to the leader of a timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommitMessage {
    /// Phase 2a of ballot 0, whose value is `Commit(timestamp)`.
    Accept {
        attempt: AttemptId,
        timestamp: Timestamp,
    },
    /// Applies only where the attempt is still prepared. `is_recovered` is false for the initiator's decision.
    Decide {
        attempt: AttemptId,
        decision: Decision,
        is_recovered: bool,
    },
    /// Asks a participant to recover the attempt without waiting for its timeout.
    Recover {
        attempt: AttemptId,
    },
    /// Asks the root for `Decide` or `Closed`. If it is still prepared, this is `Recover`.
    RequestDecision {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// The sender is a participant without a record, which is not prepared and never will be again.
    Closed {
        attempt: AttemptId,
    },
    /// From the root. A participant that is not prepared answers `Decide` or `Closed`.
    Propose {
        attempt: AttemptId,
        proposal: Proposal,
    },
    Answer {
        attempt: AttemptId,
        ballot: Ballot,
        voter: Voter,
        answer: Answer,
    },
    /// Phase 1b of the witness's ballot that `acceptor` has promised.
    PromiseWitness {
        attempt: AttemptId,
        participants: Participants,
        participant: TimelineId,
        acceptor: Box<Acceptor>,
    },
    /// Phase 2a of a ballot that the witness has accepted.
    Witnessed {
        attempt: AttemptId,
        ballot: Ballot,
        decision: Decision,
    },
    /// Asks a participant for `Finished`, on behalf of the record of `acceptor`.
    Inquire {
        attempt: AttemptId,
        acceptor: TimelineId,
    },
    /// `participant` is not prepared for the attempt and never will be again.
    Finished {
        attempt: AttemptId,
        participant: TimelineId,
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
    Executor(AttemptId, Report),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Send(Outgoing, Gate),
    /// `is_new` is true if no acceptor of the attempt is stored.
    StoreAcceptor {
        attempt: AttemptId,
        acceptor: Acceptor,
        is_new: bool,
    },
    /// `is_new` is true if no record of the attempt is stored.
    StoreRecord {
        record: Record,
        is_new: bool,
    },
    DeleteRecord {
        attempt: AttemptId,
    },
    /// Delete the prepared vote and its acceptor, apply its writes if `decision` commits, and release its locks.
    ApplyDecision {
        attempt: AttemptId,
        decision: Decision,
        is_recovered: bool,
    },
}

pub(crate) fn send(
    timelines: impl IntoIterator<Item = TimelineId>,
    message: &CommitMessage,
    gate: Gate,
    effects: &mut Vec<Effect>,
) {
    let create_effect = |timeline| Effect::Send(Outgoing::Timeline(timeline, message.clone()), gate);
    effects.extend(timelines.into_iter().map(create_effect));
}
