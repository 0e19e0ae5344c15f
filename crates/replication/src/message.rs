//! The messages between replicators. The order of variants and fields is part of the wire format.

use std::{fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{
    NodeId, TimelineId, Timestamp,
    admin::rollback::{HistoryId, Rollback},
    append_encoded,
};

use crate::{
    GroupMember, Incarnation, Membership,
    cluster_clock::ClockSample,
    conflicts::CommitSummary,
    degradation::HealthReport,
    entry_log::AppliedState,
    identity::{Boot, Witness},
    replica::{LogReport, idle_index::IdleState},
};

const MAX_BUNDLE_CAPACITY: usize = 32 << 10;

/// An opaque message. It may be lost, duplicated, reordered or arbitrarily late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message(pub(crate) NodeMessage);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum NodeMessage {
    Replicas(Bundle),
    Heartbeat(Box<Heartbeat>),
    /// The sender's count of durable records. It precedes other messages whenever it has changed.
    Durability {
        boot_id: u64,
        record_count: u64,
    },
    CreationProbe {
        probe: ProbeId,
        timelines: Vec<TimelineId>,
    },
    /// `absent` are the probed timelines of which this incarnation has never had a replica, each with whether its disk
    /// covers the timeline.
    CreationReply {
        probe: ProbeId,
        incarnation: Incarnation,
        absent: Vec<(TimelineId, bool)>,
        existing: Vec<TimelineId>,
    },
    /// The membership of a timeline that exists, for a founder that has no replica of it yet.
    InitialMembership {
        timeline: TimelineId,
        membership: Arc<Membership>,
    },
    SnapshotChunk(Route, Box<SnapshotChunk>),
    SnapshotReply {
        session_id: u64,
        reply: SnapshotReply,
    },
    /// The sender still has the data of its removed replicas of these timelines, whose logs end at these positions.
    CopyProbe(Vec<(TimelineId, LogPosition)>),
    /// The probed timelines of which the sender has durably stored every committed entry up to that position.
    CopyReply(Vec<(TimelineId, LogPosition)>),
    /// The logs of the sender's idle replicas end at these positions.
    IdleProbe {
        probe: ProbeId,
        positions: Vec<(TimelineId, LogPosition)>,
    },
    /// The probed timelines of which the sender has no log that ends at that position.
    IdleReply {
        probe: ProbeId,
        differing: Vec<TimelineId>,
    },
    /// The time that two clocks have confirmed to the sender, whose own differs from the recipient's. It precedes a
    /// heartbeat.
    ConfirmedTime(ClockSample),
    DigestProbe(DigestProbe),
    DigestReply {
        probe: ProbeId,
        /// The probe must be repeated from this timeline on.
        first_unchecked: Option<TimelineId>,
    },
    /// The time since the sender's last upload to the archive. It follows a heartbeat.
    UploadAge(Duration),
    /// Only between the shards of one process, at any cluster version.
    ShardCheck(ShardCheck),
    /// Requests a heartbeat.
    Ping,
}

/// See `replicator/disk_state/shard_checks.rs`. A reply states that the sender's peers have had the chance to object to its
/// disk, and that it has stored `refutation`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardCheck {
    pub request_id: u64,
    pub is_reply: bool,
    pub refutation: Option<Refutation>,
}

/// `peer` has witnessed writes that a shard's disk lacks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Refutation {
    /// Counts the refutations of one process, from 1.
    pub number: u32,
    pub peer: NodeId,
}

/// See `replicator/digest_checks.rs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DigestProbe {
    pub id: ProbeId,
    pub history: HistoryId,
    /// Each with the serial of the sender's replica, in ascending order of timeline.
    pub summaries: Vec<(TimelineId, u32, CommitSummary)>,
    pub has_next_page: bool,
}

/// Any number of `(Route, ReplicaMessage)`, in postcard. A busy node sends hundreds to each peer per flush. They are
/// encoded as they arise and decoded as they are handled, so that none is allocated, queued or moved by itself.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bundle {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// Some message is not [`Delivery::Deferrable`]. Only the sender knows it.
    #[serde(skip)]
    pub is_urgent: bool,
}

impl Bundle {
    pub fn push_message(&mut self, route: Route, message: &ReplicaMessage) {
        self.is_urgent |= route.delivery != Delivery::Deferrable;
        append_encoded(&mut self.bytes, &(route, message));
    }

    pub fn append(&mut self, other: &Self) {
        self.is_urgent |= other.is_urgent;
        self.bytes.extend_from_slice(&other.bytes);
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Removes the messages, and leaves capacity for about as many.
    pub fn take_messages(&mut self) -> Self {
        let capacity = self.bytes.len().min(MAX_BUNDLE_CAPACITY).next_power_of_two();
        std::mem::replace(self, Self { bytes: Vec::with_capacity(capacity), is_urgent: false })
    }

    /// A malformed message and those after it count as lost.
    pub fn messages(&self) -> impl Iterator<Item = (Route, ReplicaMessage<'_>)> {
        let mut remaining = &self.bytes[..];
        std::iter::from_fn(move || {
            if remaining.is_empty() {
                return None;
            }
            let result = postcard::take_from_bytes(std::mem::take(&mut remaining));
            let message;
            (message, remaining) = result.inspect_err(|error| tracing::warn!(%error, "malformed bundle")).ok()?;
            Some(message)
        })
    }
}

impl fmt::Debug for Bundle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.messages()).finish()
    }
}

/// Addresses a message between two replicas, whose nodes the transport names.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Route {
    pub timeline: TimelineId,
    pub sender_serial: u32,
    pub recipient_serial: u32,
    pub delivery: Delivery,
}

/// How soon a message is needed. An acceptance has the delivery of its request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Delivery {
    Immediate,
    /// Like `Immediate`, for a request that [`crate::followers`] has registered.
    Awaited {
        number: u16,
    },
    /// Nobody waits for it, so it takes no packet of its own.
    Deferrable,
}

impl Route {
    pub fn reverse(self) -> Self {
        Self {
            sender_serial: self.recipient_serial,
            recipient_serial: self.sender_serial,
            delivery: Delivery::Immediate,
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WireEntry<'a> {
    pub term: u64,
    #[serde(with = "serde_bytes")]
    pub data: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ReplicaMessage<'a> {
    Append {
        term: u64,
        previous: LogPosition,
        commit_index: u64,
        #[serde(borrow)]
        entries: SmallVec<[WireEntry<'a>; 1]>,
    },
    AppendAccepted {
        term: u64,
        index: u64,
        commit_index: u64,
    },
    AppendRejected {
        term: u64,
        index: u64,
        commit_index: u64,
        hint: LogPosition,
    },
    VoteRequest {
        is_pre_vote: bool,
        term: u64,
        last: LogPosition,
        commit: LogPosition,
    },
    VoteReply {
        is_pre_vote: bool,
        term: u64,
        is_granted: bool,
        commit: LogPosition,
        fence: Timestamp,
    },
    /// The leader has stepped down in favor of the recipient, which has all entries.
    TimeoutNow {
        term: u64,
    },
    /// The sender does not lead in `term`, or no longer does.
    Resigned {
        term: u64,
    },
    /// Asks for `Removed`, `Missing` or `Resigned` if one applies, and otherwise for an `Append` if `is_leaderless`.
    Inquiry {
        term: u64,
        is_leaderless: bool,
    },
    /// The addressed replica does not exist, or, if `is_hosted`, has incomplete rows.
    Missing {
        is_hosted: bool,
    },
    /// A committed membership that has removed the recipient, or the replica that the recipient addressed.
    Removed(Arc<Membership>),
    /// The recipient has acknowledged `entry` in `term`, and a rejection suggests that it no longer has it. Only the
    /// recipient can tell, because the rejection may be older than the acknowledgement.
    Acknowledged {
        term: u64,
        entry: LogPosition,
    },
    /// A restarted replica asks where the recipient's log ends.
    SurveyRequest {
        boot_id: u64,
        /// Where the sender's log ends, if it has just been reinstated.
        rollback_position: Option<LogPosition>,
    },
    SurveyReply {
        boot_id: u64,
        last: LogPosition,
        fence: Timestamp,
    },
    /// From a replica without a leader. A learner can be the only one to know that a change of the voters is committed.
    Committed(LogPosition),
    /// See `replica/confirmation.rs`.
    FenceRequest {
        term: u64,
        fence: Timestamp,
    },
    /// Repeats the fields of the request.
    FenceAccepted {
        term: u64,
        fence: Timestamp,
    },
    /// The sender has the later `term`.
    FenceRejected {
        term: u64,
    },
    /// Like `Resigned`, but the timeline needs no leader before its activation time if it ends with the committed entry `last`.
    Deactivated {
        term: u64,
        last: LogPosition,
        idle_state: IdleState,
    },
    /// The sender ignores the recipient; see [`crate::conflicts`].
    Conflict,
    /// See `replica/later_members.rs`.
    ReportRequest {
        nonce: u64,
        summary: CommitSummary,
    },
    ReportReply {
        nonce: u64,
        /// `None` unless the addressed replica exists and has rows.
        report: Option<LogReport>,
    },
    /// The leader has synced `entry`, whose clock is `clock`. See `replica/attachments.rs`.
    Attachments {
        entry: LogPosition,
        clock: Timestamp,
        #[serde(with = "serde_bytes")]
        messages: &'a [u8],
    },
}

impl<'a> ReplicaMessage<'a> {
    /// `fence` is that of the sender.
    pub fn from_raft(message: &'a eraftpb::Message, fence: Timestamp) -> Self {
        let (term, index, commit_index) = (message.term, message.index, message.commit);
        let position = LogPosition { term: message.log_term, index };
        let commit = LogPosition { term: message.commit_term, index: commit_index };
        match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter();
                let entries = entries.map(|entry| WireEntry { term: entry.term, data: &entry.data }).collect();
                Self::Append { term, previous: position, commit_index, entries }
            }
            MessageType::MsgAppendResponse if message.reject => Self::AppendRejected {
                term,
                index,
                commit_index,
                hint: LogPosition { index: message.reject_hint, ..position },
            },
            MessageType::MsgAppendResponse => Self::AppendAccepted { term, index, commit_index },
            kind @ (MessageType::MsgRequestVote | MessageType::MsgRequestPreVote) => {
                let is_pre_vote = kind == MessageType::MsgRequestPreVote;
                Self::VoteRequest { is_pre_vote, term, last: position, commit }
            }
            kind @ (MessageType::MsgRequestVoteResponse | MessageType::MsgRequestPreVoteResponse) => {
                let is_pre_vote = kind == MessageType::MsgRequestPreVoteResponse;
                Self::VoteReply { is_pre_vote, term, is_granted: !message.reject, commit, fence }
            }
            kind => unreachable!("raft sent a message of type={kind:?}, which this wrapper never causes"),
        }
    }

    /// Returns `None` for a message that is not Raft's.
    pub fn into_raft(self, from: u64) -> Option<eraftpb::Message> {
        let mut message = eraftpb::Message { from, ..Default::default() };
        (message.msg_type, message.term) = match self {
            Self::Append { term, previous, commit_index, entries } => {
                (message.log_term, message.index, message.commit) = (previous.term, previous.index, commit_index);
                let convert = |(WireEntry { term, data }, index)| eraftpb::Entry {
                    index,
                    term,
                    data: Bytes::copy_from_slice(data),
                    ..Default::default()
                };
                message.entries = entries.into_iter().zip(previous.index + 1..).map(convert).collect();
                (MessageType::MsgAppend, term)
            }
            Self::AppendAccepted { term, index, commit_index } => {
                (message.index, message.commit) = (index, commit_index);
                (MessageType::MsgAppendResponse, term)
            }
            Self::AppendRejected { term, index, commit_index, hint } => {
                (message.index, message.commit, message.reject) = (index, commit_index, true);
                (message.log_term, message.reject_hint) = (hint.term, hint.index);
                (MessageType::MsgAppendResponse, term)
            }
            Self::VoteRequest { is_pre_vote, term, last, commit, .. } => {
                (message.log_term, message.index) = (last.term, last.index);
                (message.commit_term, message.commit) = (commit.term, commit.index);
                (if is_pre_vote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }, term)
            }
            Self::VoteReply { is_pre_vote, term, is_granted, commit, .. } => {
                (message.commit_term, message.commit, message.reject) = (commit.term, commit.index, !is_granted);
                (
                    if is_pre_vote {
                        MessageType::MsgRequestPreVoteResponse
                    } else {
                        MessageType::MsgRequestVoteResponse
                    },
                    term,
                )
            }
            Self::TimeoutNow { term } => (MessageType::MsgTimeoutNow, term),
            _ => return None,
        };
        // `raft` takes term 0 for a local message, and skips its term checks.
        (message.term > 0).then_some(message)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub boot: Boot,
    /// The earlier incarnations whose replicas the sender hosts too, because the operator has accepted a rollback.
    pub accepted_incarnations: Vec<Incarnation>,
    pub history: HistoryId,
    /// The rollbacks that lead to `history`, until the sender has completed the handshake.
    pub rollbacks: Option<Vec<Rollback>>,
    /// Orders the heartbeats of one boot.
    pub number: u64,
    /// A random value that a new boot of the recipient must echo, which a late heartbeat of a past boot cannot.
    pub challenge: u64,
    pub echo: u64,
    pub record_count: u64,
    /// What the sender has witnessed of the recipient.
    pub witnesses: SmallVec<[Witness; 1]>,
    /// The sender hears the recipient, has checked its own disk, and that disk is making progress.
    pub is_healthy: bool,
    /// The sender is still checking its own disk.
    pub is_starting: bool,
    pub is_stopping: bool,
    /// The sender watches the recipient, and needs its heartbeats.
    pub is_watching: bool,
    /// The sender's leaders have committed entries that the recipient has not been sent or has not acknowledged.
    pub has_missing_entries: bool,
    /// The sender should not yet take back its leaderships.
    pub is_catching_up: bool,
    pub disk_space: vatline_model::DiskSpace,
    pub clock: ClockSample,
    pub health: HealthReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProbeId {
    pub boot_id: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub session_id: u64,
    pub number: u64,
    /// Present in the first chunk.
    pub header: Option<SnapshotHeader>,
    /// The position of the stream before `writes`, and after them.
    pub start: SnapshotPosition,
    pub end: SnapshotPosition,
    /// Encoded like those of an entry. The writes of all chunks, applied to no rows, yield the rows of `final_state`.
    pub writes: Bytes,
    /// Present in the last chunk. It is not before the state in the header.
    pub final_state: Option<AppliedState>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotHeader {
    pub leader_term: u64,
    /// `state.membership` can predate the recipient.
    pub recipient: GroupMember,
    pub state: AppliedState,
    /// The first entry that the sender has.
    pub first_index: u64,
}

/// What the chunks so far have carried. Any replica that has the entries after `index` can continue from it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotPosition {
    /// The rows below this key have been carried. `None` is above all keys.
    pub next_key: Option<vatline_model::Key>,
    /// They have the writes of all entries up to this one.
    pub index: u64,
    /// They have no write after this committed entry, which is not before `index`.
    pub newest_entry: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SnapshotReply {
    /// The next chunk may follow, and must start at `position`. After the first, that can be where an earlier session ended.
    Accepted {
        number: u64,
        position: Box<SnapshotPosition>,
    },
    /// The recipient has the snapshot's state, or a later one.
    Complete,
    /// The recipient needs a snapshot from a new checkpoint, which includes this committed entry.
    Outdated(LogPosition),
    Refused,
}
