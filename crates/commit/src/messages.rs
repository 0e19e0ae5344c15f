//! The identifiers and messages of the protocol.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{Epoch, NodeId, TimelineId, Timestamp};

/// The number of acceptors that choose a value. The first `QUORUM_SIZE` acceptors receive the ballot-0 votes.
pub const QUORUM_SIZE: usize = 2;

/// Names one run of the protocol. Ordered by `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// A fresh reading of the executor's clock.
    pub start: Timestamp,
    pub executor: NodeId,
    /// Random for each process, because the clock of a restarted node can repeat a reading.
    pub incarnation: u32,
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
    pub participants: Participants,
    /// Distinct timelines.
    pub acceptors: [TimelineId; 3],
    pub role: Role,
}

impl Descriptor {
    /// Returns the members, if this is a batch.
    pub fn links(&self) -> &[Link] {
        if let Role::Batch(links) = &self.role { links } else { &[] }
    }

    /// Iterates over every timeline that may be prepared until the decision, with the attempt that it has prepared and
    /// the amendment that it applies on a commit.
    pub(crate) fn iter_voters(&self) -> impl Iterator<Item = (AttemptId, TimelineId, Option<&Bytes>)> {
        let linked = self.links().iter().flat_map(|link| {
            link.participants.iter().map(|(timeline, amendment)| (link.member, *timeline, amendment.as_ref()))
        });
        self.participants.to_vec().into_iter().map(|timeline| (self.id, timeline, None)).chain(linked)
    }
}

/// How an attempt gets its decision. The crate's documentation explains members and batches.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Independent,
    /// It shares the decision of the batch in which the participant `linker` links it. The others vote to the executor.
    Member {
        linker: TimelineId,
    },
    /// Its only participant is the linker of these members, and its acceptors are theirs.
    Batch(Arc<[Link]>),
}

/// A member whose other participants have all voted `Prepared`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub member: AttemptId,
    /// All but the linker, each with the writes that replace those that it has prepared, if they differ.
    pub participants: Vec<(TimelineId, Option<Bytes>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// The timestamp is the maximum over the votes.
    Commit(Timestamp),
    Abort,
}

/// The default is ballot 0, which belongs to the participants. `epoch` keeps two leaders of one timeline apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u32,
    pub timeline: TimelineId,
    pub epoch: Epoch,
}

/// A message to the leader of a timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommitMessage {
    /// The ballot-0 phase 2a message of one instance, with the value `Prepared`. An acceptor needs every vote, so only
    /// the one with `participant_index` 0 carries the descriptor.
    Vote {
        attempt: AttemptId,
        participant_index: u32,
        timestamp: Timestamp,
        descriptor: Option<Descriptor>,
    },
    Phase1a {
        descriptor: Descriptor,
        ballot: Ballot,
    },
    Phase1b {
        attempt: AttemptId,
        ballot: Ballot,
        acceptor: TimelineId,
        accepted: Option<(Ballot, Decision)>,
    },
    Phase2a {
        descriptor: Descriptor,
        ballot: Ballot,
        decision: Decision,
    },
    Phase2b {
        attempt: AttemptId,
        ballot: Ballot,
        acceptor: TimelineId,
    },
    /// The acceptor has promised a higher ballot.
    Rejected {
        attempt: AttemptId,
        ballot: Ballot,
        promised: Ballot,
    },
    /// The acceptor knows `member` as part of `batch`, so only a ballot of the batch can decide it.
    Linked {
        member: AttemptId,
        ballot: Ballot,
        batch: Descriptor,
    },
    /// Applies only where the attempt is still prepared.
    Decide {
        attempt: AttemptId,
        decision: Decision,
        amendment: Option<Bytes>,
    },
    /// Asks a participant to recover the attempt without waiting for its timeout.
    Recover {
        attempt: AttemptId,
    },
    /// `participant` is not prepared for the attempt and never will be again.
    Finished {
        attempt: AttemptId,
        participant: TimelineId,
    },
    /// Asks a participant for `Finished`.
    Inquire {
        attempt: AttemptId,
        acceptor: TimelineId,
    },
    /// Every participant has finished.
    Forget {
        attempt: AttemptId,
    },
}

/// A message to the executor of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    /// The ballot-0 phase 2b message of all instances.
    Accepted { acceptor: TimelineId, timestamp: Timestamp },
    /// A durable `Prepared` vote for a member.
    Prepared { participant_index: u32, timestamp: Timestamp },
    /// A durable `Aborted` vote.
    Refused,
    /// A recovery has ended, or a timeline takes no more part in ballot 0. It says nothing of the decision, because a
    /// late recovery of a forgotten attempt can choose anything.
    Closed,
}
