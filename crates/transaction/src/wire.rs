//! The messages between the transaction layers of two nodes. The order of variants and fields is part of the format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vatline_commit::{AttemptId, CommitMessage, Descriptor, QUORUM_SIZE, Report};
use vatline_model::{Invocation, Key, LeaderStatus, Message, NodeId, Row, RowAddress, Scan, TimelineId, Timestamp};

use crate::{
    aggregation::{Announcement, AnnouncementVersion},
    cells::{Fetched, RowWork, Work},
    claim::Claim,
    executor::{Amendments, MemberLink},
    gathering::{VoteGroup, Votes},
    outcomes::Verdict,
};

/// The age of a transaction, which its retries keep. The lower value wins a conflict.
pub(crate) type Priority = AttemptId;

/// A transaction or a batch queue on its node. The first is random, so that a reply cannot reach a later process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TaskId(pub u64);

/// The position of a message in its channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// When the sending timeline logged the send: at the prepare, not at the decision.
    pub timestamp: Timestamp,
    pub index: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) clock: Timestamp,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Request(Routed),
    Reply(Reply),
    /// The request reached a node that knows no leader.
    Bounce(Routed),
    Probe {
        timeline: TimelineId,
        origin: NodeId,
    },
    /// Messages to pass on, so that one node need not write a frame to each of many.
    Relay(Vec<(NodeId, Relayed)>),
    /// A request to pass on to `leader` together with others.
    Aggregate {
        leader: NodeId,
        routed: Routed,
    },
    Aggregated {
        aggregator: NodeId,
        requests: Vec<Routed>,
    },
    /// Asks an aggregator for an [`Self::Aggregated`], even an empty one.
    AggregatorCheck {
        leader: NodeId,
    },
    Gather(Box<Votes>),
    /// Asks for an announcement of `timeline` that is newer than `version`.
    AnnouncementRequest {
        timeline: TimelineId,
        origin: NodeId,
        version: AnnouncementVersion,
    },
}

/// The kinds of [`Body`] that can be relayed. It is a separate type so that messages cannot nest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Relayed {
    Request(Routed),
    Reply(Reply),
    Probe { timeline: TimelineId, origin: NodeId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Routed {
    pub timeline: TimelineId,
    pub origin: NodeId,
    pub forward_count: u8,
    pub request: Request,
}

/// A message to the leader of a timeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Fetch(Arc<Fetch>),
    Prepare(Prepare),
    Commit(CommitMessage),
    /// Ends the reservations of all rounds up to `round`, also those that it has overtaken.
    Release {
        priority: Priority,
        round: u32,
    },
    Enqueue(Box<Member>),
    /// The oldest unacknowledged messages of a channel.
    Deliver {
        source: TimelineId,
        messages: Vec<(Position, Message)>,
    },
    Delivered {
        destination: TimelineId,
        position: Position,
    },
}

/// A message to the node that sent a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Fetched {
        task: TaskId,
        round: u32,
        timeline: TimelineId,
        result: FetchResult,
    },
    Report {
        attempt: AttemptId,
        report: Report,
    },
    /// Explains the [`Report::Refused`] that follows once it is durable.
    Refusal {
        attempt: AttemptId,
        timeline: TimelineId,
        refusal: Refusal,
    },
    Dequeued {
        task: TaskId,
        round: u32,
        result: MemberResult,
        hot_row: Option<Arc<HotRow>>,
    },
    LeaderReport {
        timeline: TimelineId,
        reporter: NodeId,
        status: LeaderStatus,
        is_serving: bool,
    },
    /// Sent to every node.
    Announcement(Announcement),
    /// The member is queued, and its root should refuse similar transactions for a time.
    QueueFull {
        task: TaskId,
        duration_ms: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub task: TaskId,
    pub round: u32,
    /// Sorted.
    pub keys: Vec<Key>,
    pub scans: Vec<Scan>,
    pub mode: FetchMode,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FetchMode {
    /// The leader's latest state, without locks.
    Latest,
    /// Like `Latest`, once the locks of `footprint` are free, and keeping them from younger transactions for a time.
    /// Hot rows are left out unless `is_unbatched`, because the transaction will join their queue. With
    /// `attracting_queue`, the users of the hot rows are directed to that queue.
    Reserve {
        priority: Priority,
        footprint: Arc<Work>,
        duration_ms: u32,
        is_unbatched: bool,
        attracting_queue: Option<RowAddress>,
    },
    /// The committed state at `timestamp`. `first_contact` is the clock of a node when the query first reached it.
    Snapshot { timestamp: Timestamp, first_contact: Option<(NodeId, Timestamp)>, is_long: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FetchResult {
    /// `rows` and `scans` answer a prefix of the request; the rest did not fit.
    Rows {
        rows: Vec<Row>,
        scans: Vec<Vec<(Key, Row)>>,
        hot_rows: Vec<HotRow>,
        first_contact: Option<(NodeId, Timestamp)>,
    },
    /// The query needs a later timestamp.
    Restart {
        first_contact: (NodeId, Timestamp),
    },
    /// The cells are locked by an attempt that cannot be resolved until one of these acceptors returns.
    InDoubt {
        acceptors: Vec<TimelineId>,
    },
    TooLarge {
        byte_count: u64,
    },
}

/// A row whose transactions are batched at its leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HotRow {
    pub key: Key,
    pub columns: Vec<Key>,
    /// A recent copy, if the row is small. It is enough to discover which other rows a transaction needs.
    pub row: Option<Row>,
    pub advice: Advice,
}

/// How the users of a hot row should join a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Advice {
    /// Batches are aborting, so members should reserve their other cells before they join.
    pub is_reserving: bool,

    /// The queue of a lower row, whose batches keep using this one. `None` is the row's own queue.
    pub queue: Option<RowAddress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepare {
    /// `None` sends the votes straight to the acceptors.
    pub vote_group: Option<VoteGroup>,
    pub descriptor: Descriptor,
    pub participant_index: u32,
    pub priority: Priority,
    pub work: Arc<Work>,
    /// The leaders of the ballot-0 acceptors that are participants, and which the executor has thus just reached. Nothing
    /// waits for an answer to a vote, so a participant would not notice that its own route leads to a failed node.
    pub acceptor_leaders: [Option<NodeId>; QUORUM_SIZE],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// These rows are locked or have changed, each with whether it is hot. Empty if only a range has.
    Conflict(Vec<(Key, bool)>),
    OutboxFull {
        destination: TimelineId,
    },
    /// The work creates an object of a class that a deploy is dropping.
    ClassRetired,
    /// A member of the batch can no longer be linked.
    MemberClosed,
}

/// A transaction that its root has forwarded to the leader of a hot row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Member {
    pub key: Key,
    pub task: TaskId,
    pub round: u32,
    /// Its `executor` is the node of the root's leader.
    pub priority: Priority,
    pub invocation: Invocation,
    pub claim: Claim,
    pub inputs: Fetched,
    /// The columns of the queue's row on which it conflicts with its like.
    pub columns: Vec<Key>,
    /// False if it joins only because the queue has attracted one of its `hot_rows`.
    pub uses_queue_row: bool,
    /// It may execute as if a collection entry that `inputs` lacks were absent.
    pub may_assume_absence: bool,
    /// The leaders of its participants, as its root has just found them.
    pub leaders: Vec<(TimelineId, NodeId)>,
    /// Its other hot rows, with its locks on them.
    pub hot_rows: Vec<(RowAddress, RowWork)>,
    /// `None` if its other timelines prepare with the batch.
    pub link: Option<MemberLink>,
    /// Its root links it whenever it knows acceptors for that.
    pub is_linkable: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MemberResult {
    /// The verdict is durable.
    Settled(Verdict),
    /// The batch of a linked member has committed, and its root tells its participants.
    Linked { verdict: Verdict, timestamp: Timestamp, amendments: Amendments },
    /// The member had no effect. `refused_rows` are those of its rows that were locked or stale.
    Ejected { refused_rows: Vec<RowAddress> },
    /// The member had no effect, because it needs a row that it did not bring, or cannot run in a batch.
    Incomplete,
    /// The member's batch may have committed, or the queue had no time for it. It says nothing against the member.
    Unknown,
}
