//! The messages between the transaction layers of two nodes. The order of variants and fields is part of the format.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vatline_commit::{
    AttemptId, CommitMessage, Conclusion, Descriptor, Process, Report, legacy,
    stream::{
        LearnerMessage, MirrorId, MirrorMessage, ParticipantMessage, SequencerMessage, Slot, Stream, StreamId,
        WitnessMessage,
    },
};
use vatline_model::{
    Condition, Epoch, Key, LeaderStatus, Message, NodeId, QuorumFollower, Row, RowAddress, Scan, TimelineId, Timestamp,
};

use crate::{
    admission::{Load, Resource},
    cells::Footprint,
    channel::ChannelId,
    live::{LiveMessage, Registration},
    outcomes::Verdict,
    read_order::{Validation, ValidationRequest},
    relay::Packet,
    snapshot::{SnapshotRequest, Validity},
    stream::{BranchReply, BranchRequest, EncodedSubmission, Prediction, Submission},
};

/// A larger reply would delay the other messages of a relay.
const MAX_RELAYED_ROW_BYTES: usize = 64 << 10;

/// The age of a transaction, which its retries keep. The lower value wins a conflict.
pub(crate) type Priority = AttemptId;

/// A transaction on its node. The first is random, so that a reply cannot reach a later process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TaskId(pub u64);

/// The position of a message in its channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// When the sending timeline logged the send: at the prepare, not at the decision.
    pub timestamp: Timestamp,
    pub index: u32,
}

impl Position {
    /// Due timers take the indexes from here on. No transaction sends that many messages.
    pub const FIRST_TIMER_INDEX: u32 = 1 << 31;

    /// Returns true if the message is outside the send order.
    pub fn is_timer(self) -> bool {
        self.index >= Self::FIRST_TIMER_INDEX
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    pub(crate) clock: Timestamp,
    /// That of the sender's [`Process`].
    #[serde(with = "postcard::fixint::le")]
    pub(crate) incarnation: u32,
    /// For the nodes that get none of the sender's heartbeats.
    pub(crate) condition: Condition,
    pub(crate) packet: Packet,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Request(Routed),
    Reply(Reply),
    /// The request reached a node that knows no leader.
    Bounce(Routed),
    /// A long query may reach the receiver later.
    RetainHistory,
    Probe {
        timeline: TimelineId,
        origin: NodeId,
    },
    LeaderReport {
        timeline: TimelineId,
        reporter: NodeId,
        status: LeaderStatus,
        is_serving: bool,
    },
    Live(Box<LiveMessage>),
    /// Accompanies a [`ValidationRequest`] that names `follower`. It is answered with [`FetchResult::FollowerChecked`].
    CheckFollower {
        origin: NodeId,
        task: TaskId,
        round: u32,
        timeline: TimelineId,
        follower: QuorumFollower,
    },
    /// A follower's copy of a reply that its leader sends too.
    AttachedReply(Reply),
}

impl Body {
    /// Returns false if it should never wait for a relay.
    pub fn is_relayable(&self) -> bool {
        match self {
            Self::AttachedReply(_) => false,
            // A mirror receives few packets. A relay would send as many as it does, one trip later.
            Self::Reply(Reply::Learner { message: LearnerMessage::Receipt(_), .. }) => false,
            // A sequencer has only one mirror, so relays would save nothing.
            Self::Request(routed) => !matches!(
                routed.request,
                Request::Mirror(_)
                    | Request::Sequencer(
                        SequencerRequest::OfferMirror { .. }
                            | SequencerRequest::Protocol(SequencerMessage::Mirrored { .. })
                    )
            ),
            Self::Reply(Reply::Fetched { result: FetchResult::Rows { rows, scans, .. }, .. }) => {
                let scanned = scans.iter().flatten().map(|(_, row)| row);
                rows.iter().chain(scanned).map(Row::get_byte_count).sum::<usize>() <= MAX_RELAYED_ROW_BYTES
            }
            _ => true,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SequencerRequest {
    /// A row of the timeline has become hot.
    Open,
    Submit(Arc<Submission>),
    /// From a root other than the sequencer.
    SubmitEncoded(EncodedSubmission),
    /// The call will not use the position that `attempt` has got.
    ReleasePosition {
        priority: Priority,
        attempt: AttemptId,
    },
    /// Answers [`MirrorRequest::Invite`].
    OfferMirror {
        mirror: MirrorId,
        search_start: Timestamp,
    },
    Protocol(SequencerMessage),
    /// The participant and the slot of several [`SequencerMessage::Applied`].
    Applied {
        stream: StreamId,
        reports: Vec<(TimelineId, Slot)>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MirrorRequest {
    Invite { sequencer: TimelineId, search_start: Timestamp },
    Protocol(MirrorMessage),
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
    /// Extends a reservation that still exists.
    Renew {
        priority: Priority,
        duration_ms: u32,
    },
    PrepareBranch(BranchRequest),
    Branch(ParticipantMessage),
    Sequencer(SequencerRequest),
    Mirror(MirrorRequest),
    /// Only for the directory timeline.
    Witness(WitnessMessage),
    /// The oldest unacknowledged messages of a channel.
    Deliver {
        source: ChannelId,
        messages: Vec<(Position, Message)>,
    },
    Delivered {
        destination: ChannelId,
        position: Position,
        /// The handler of the next message needs a timeline without a majority.
        needs_lost_timeline: bool,
    },
    Legacy(Box<legacy::Message>),
    /// See [`Prepare::part_count`].
    PreparePart {
        attempt: AttemptId,
        index: u32,
        part: Box<Footprint>,
    },
    Watch(Box<Registration>),
}

/// A message to the executor that sent a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Fetched {
        task: TaskId,
        round: u32,
        timeline: TimelineId,
        result: FetchResult,
    },
    Commit {
        attempt: AttemptId,
        report: Report,
    },
    /// Ends a large footprint that has no other participant. Any other attempt gets only [`Conclusion::Unknown`].
    /// Answers [`Request::PreparePart`].
    PartReceived {
        attempt: AttemptId,
        timeline: TimelineId,
        index: u32,
    },
    Concluded {
        attempt: AttemptId,
        conclusion: Conclusion,
    },
    /// Explains the [`Report::Refused`] or [`Conclusion::Aborted`] that follows.
    Refusal {
        attempt: AttemptId,
        timeline: TimelineId,
        refusal: Refusal,
        /// The true rows, if the only reason is that counters in them would leave their bounds.
        rows: Vec<(Key, Row)>,
    },
    BranchPrepared {
        attempt: AttemptId,
        timeline: TimelineId,
        reply: BranchReply,
    },
    /// From a participant that has not prepared its branch, or from the sequencer, which will never commit the attempt.
    StreamRefusal {
        attempt: AttemptId,
        timeline: TimelineId,
        refusal: Refusal,
    },
    /// The verdict of an attempt whose root is its sequencer. It holds if the attempt commits.
    Executed {
        attempt: AttemptId,
        verdict: Verdict,
    },
    Learner {
        attempt: AttemptId,
        message: LearnerMessage,
    },
    /// Answers a submission that names an earlier stream.
    CurrentStream(Arc<Stream>),
    /// An older transaction waits for a branch of the attempt.
    Contested {
        attempt: AttemptId,
    },
    /// Answers a submission whose root has an outdated rank of a row of the sequencer.
    HotRows {
        timeline: TimelineId,
        hot_rows: Vec<HotRow>,
    },
    /// Accompanies the replies of a leader with long queues.
    Load {
        resource: Resource,
        load: Load,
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
    /// Rows above this size in KiB are answered with [`FetchResult::Deferred`].
    pub credit_kib: Option<u16>,
}

impl Fetch {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.scans.is_empty()
    }

    pub fn contains_key(&self, key: &Key) -> bool {
        self.keys.binary_search(key).is_ok() || self.scans.iter().any(|scan| scan.range.contains(key))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FetchMode {
    /// The leader's latest state, without locks.
    Latest,
    /// Like `Latest`, once the locks of `lock_set` are free, and keeping them from younger transactions for a time.
    /// Hot rows are left out unless `is_alone`, because the transaction will join their stream.
    Reserve {
        priority: Priority,
        lock_set: Arc<Footprint>,
        duration_ms: u32,
        is_alone: bool,
        /// A running job waits for the reply, so only prepared attempts delay it.
        is_holding_thread: bool,
        /// The stream of its last attempt, whose locks it shares.
        stream: Option<Arc<Stream>>,
    },
    /// The committed state at one timestamp.
    Snapshot(Box<SnapshotRequest>),
    /// No rows, but whether those of a snapshot are still current.
    Validate(Box<ValidationRequest>),
    /// No rows, but [`FetchResult::Confirmed`] for all earlier reads from this leader.
    Confirm,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FetchResult {
    /// `rows` and `scans` answer a prefix of the request; the rest did not fit.
    Rows {
        rows: Vec<Row>,
        scans: Vec<Vec<(Key, Row)>>,
        hot_rows: Vec<HotRow>,
        /// Present for a snapshot.
        validity: Option<Box<Validity>>,
    },
    /// The cells are locked by an attempt that cannot be resolved until one of these timelines returns.
    InDoubt {
        acceptors: Vec<TimelineId>,
    },
    /// The rows exceed [`Fetch::credit_kib`]. The executor repeats the fetch when it has room for them.
    Deferred {
        byte_count: usize,
    },
    Validated(Box<Validation>),
    /// A majority has confirmed the leader of `epoch` with `fence`. See [`Validity::pending_fence`].
    Confirmed {
        epoch: Epoch,
        fence: Timestamp,
    },
    /// Answers [`Body::CheckFollower`].
    FollowerChecked {
        is_following: bool,
    },
    /// Answers a reservation that fetches nothing, with a reading of the leader's clock.
    Reserved {
        process: Process,
        clock: Timestamp,
    },
}

/// A row whose transactions go through a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HotRow {
    pub key: Key,
    pub columns: Vec<Key>,
    /// A recent copy, if the row is small. It is enough to discover which other rows a transaction needs.
    pub row: Option<Row>,
    /// See [`crate::stream::UseRank::level`].
    pub use_level: u8,
    pub stream: Arc<Stream>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub descriptor: Descriptor,
    pub participant_index: u32,
    /// If it is not zero, `footprint` is empty, and this many [`Request::PreparePart`]s carry its content.
    pub part_count: u32,
    /// Added to the recovery timeout, for the size of the whole attempt.
    pub timeout_extension_ms: u32,
    pub priority: Priority,
    pub footprint: Arc<Footprint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// These rows are locked or have changed, each with whether it is hot. Empty if only a range has.
    Conflict(Vec<(Key, bool)>),
    /// Like `Conflict`, for an attempt outside any stream that a branch of this one blocks.
    StreamConflict(Arc<Stream>, Vec<(Key, bool)>),
    OutboxFull {
        destination: TimelineId,
    },
    /// The footprint creates an object of a class that a deploy is dropping.
    ClassRetired,
    /// The stream or the branch is recovering, or the sequencer lacks the code. A later try is likely to succeed.
    Unready,
    /// On these rows, the transaction needs cells that its branches have not locked.
    Uncovered(Vec<(RowAddress, Row)>),
    /// Likewise, on the rows that the sequencer expects at the transaction's turn.
    Predicted(Box<Prediction>),
    /// The transaction needs more bytes or time than a batch has.
    TooLarge,
}
