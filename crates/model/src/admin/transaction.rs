//! Operator requests about the timelines that the receiving node leads.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Failure, NodeId, ObjectId, Reference, TimelineId, Timestamp};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionRequest {
    /// Answered with a list of [`PreparedAttempt`], oldest first.
    ListPrepared { limit: u32 },
    /// Answered with the [`PreparedRange`] of `timeline`, or of every timeline that the node leads.
    GetPreparedRange { timeline: Option<TimelineId> },
    /// Answered with a list of [`DeadLetter`] from `timeline`, or from every timeline that the node leads, in order of id.
    /// Their size can end the list before `limit`, so only an empty list shows that no more follow.
    ListDeadLetters {
        timeline: Option<TimelineId>,
        limit: u32,
        #[serde(default)]
        after_id: Option<String>,
    },
    /// Like `ListDeadLetters` for every timeline that the node leads, but answered with [`NodeDeadLetters`].
    ListNodeDeadLetters { limit: u32, after_id: Option<String> },
    /// Answered with the [`DeadLetterCount`] of the timelines that the node leads.
    CountDeadLetters,
    /// Answered with [`super::call_times::NodeCallTimes`].
    GetCallTimes,
    /// Sends the message again, or only deletes it if `is_discarded`. Sent to the leader of `timeline`.
    ResolveDeadLetter { timeline: TimelineId, id: String, is_discarded: bool },
    /// Answered with `QueryResult`: the value of an [`crate::InvocationKind::Inspect`], with tokens. Sent to the
    /// leader of the target's timeline.
    Inspect {
        target: Reference,
        /// Asks for the entries of one collection instead of the object's fields.
        #[serde(default)]
        entries: Option<EntryPage>,
    },
    /// Like `Inspect`, but the value is only [`crate::Revision::to_bits`] of the object's own reference, as a decimal string.
    GetRevision { target: Reference },
}

impl TransactionRequest {
    /// Returns the timeline whose leader answers it, if it names one.
    pub fn get_timeline(&self) -> Option<TimelineId> {
        match *self {
            Self::GetPreparedRange { timeline } | Self::ListDeadLetters { timeline, .. } => timeline,
            Self::ResolveDeadLetter { timeline, .. } => Some(timeline),
            Self::Inspect { target, .. } | Self::GetRevision { target } => Some(target.timeline),
            Self::ListPrepared { .. }
            | Self::ListNodeDeadLetters { .. }
            | Self::CountDeadLetters
            | Self::GetCallTimes => None,
        }
    }
}

/// The attempts that are prepared or partly applied. They have no turn yet, and may have been acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreparedRange {
    /// `None` unless the request names a timeline that the node leads.
    pub epoch: Option<Epoch>,
    pub earliest_start: Option<Timestamp>,
    pub latest_start: Option<Timestamp>,
}

/// Selects consecutive entries of a `PersistentMap` or `PersistentList`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntryPage {
    pub field: String,
    /// An encoded value: the first key or index, or `undefined` for the start of the collection.
    pub start: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PreparedAttempt {
    pub timeline: TimelineId,
    pub start: Timestamp,
    pub age_ms: u64,
    pub participants: Vec<TimelineId>,
    pub acceptors: Vec<TimelineId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeadLetter {
    pub timeline: TimelineId,
    pub id: String,
    pub source: TimelineId,
    pub object: ObjectId,
    pub method: String,
    /// An encoded array, or empty if that exceeds [`Self::MAX_ARGUMENT_BYTES`].
    #[serde(default, with = "super::base64_encoding")]
    pub arguments: Bytes,
    pub failure: Failure,
    pub wall_time_ms: u64,
}

impl DeadLetter {
    pub const MAX_ARGUMENT_BYTES: usize = 16 << 10;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeadLetterCount {
    pub count: usize,
    /// A timeline can have more than were counted.
    pub is_partial: bool,
}

impl std::iter::Sum for DeadLetterCount {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |sum, other| Self {
            count: sum.count + other.count,
            is_partial: sum.is_partial || other.is_partial,
        })
    }
}

#[derive(Clone, Debug, Default)]
pub struct DeadLetterSelection {
    pub timeline: Option<TimelineId>,
    /// Text that the id, the target, the method, the arguments or the error must contain, in any case.
    pub filter: String,
    pub after_id: Option<String>,
    pub limit: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeDeadLetters {
    pub letters: Vec<DeadLetter>,
    /// The timelines that were searched.
    pub timelines: std::collections::BTreeSet<TimelineId>,
    #[serde(default)]
    pub idle_vats: crate::IdleVats,
}

#[derive(Debug, Default)]
pub struct DeadLetterPage {
    pub letters: Vec<DeadLetter>,
    /// The `after_id` of the next page, if there can be one. A page that has one can be short or empty.
    pub next_after_id: Option<String>,
    /// A timeline whose leader did not answer. The page lacks its letters, and possibly those of others.
    pub missing_timeline: Option<TimelineId>,
    pub unreachable_nodes: Vec<NodeId>,
}

/// A cell on which transactions have recently conflicted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ContendedCell {
    pub timeline: TimelineId,
    /// The object's id in hexadecimal. It is empty for the lock of the timeline's outgoing messages.
    pub object: String,
    pub field: String,
    /// Transactions that conflicted on the cell or were batched for it.
    pub transaction_count: u64,
    /// Those of the last whole second.
    pub transactions_per_second: u64,
}

/// The transaction layer's part of a node report. Fields that end in `_total` count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransactionReport {
    pub prepared_count: u64,
    pub oldest_prepare_age_ms: u64,
    pub acceptor_record_count: u64,
    pub running_transaction_count: u64,
    pub undelivered_message_count: u64,
    #[serde(default)]
    pub live_query_count: u64,
    #[serde(default)]
    pub watch_request_count: u64,
    #[serde(default)]
    pub watched_read_count: u64,
    /// When the earliest timer of the led timelines is due, in milliseconds since the Unix epoch.
    pub next_timer_due_ms: Option<u64>,
    pub contended_cells: Vec<ContendedCell>,
    pub single_timeline_commits_total: u64,
    pub cross_timeline_commits_total: u64,
    pub aborts_total: u64,
    pub queries_total: u64,
    pub query_restarts_total: u64,
    pub executions_total: u64,
    pub background_executions_total: u64,
    /// Counts a transaction once for each cross-timeline attempt that it was part of.
    pub attempts_total: u64,
    pub batches_total: u64,
    pub batch_members_total: u64,
    /// Transactions that prepared their other timelines before they joined a batch.
    pub linked_members_total: u64,
    /// Batches that this node applied as their sequencer.
    pub accepted_batches_total: u64,
    /// Batches that this node discarded as their sequencer, because their stream was closed before them.
    pub refused_batches_total: u64,
    pub opened_streams_total: u64,
    /// Closures that this node has stored as the leader of the directory.
    pub closed_streams_total: u64,
    pub mirrored_batches_total: u64,
    /// Messages that this node has passed on between two others.
    pub aggregated_requests_total: u64,
    pub recoveries_total: u64,
    /// Attempts whose call executed again on the rows of their votes, and stayed within their locks.
    pub amended_attempts_total: u64,
    /// Attempts that aborted because that execution did not.
    pub uncovered_attempts_total: u64,
    /// The steps in which leaders have validated or applied a part of a large footprint.
    #[serde(default)]
    pub footprint_parts_total: u64,
    pub messages_delivered_total: u64,
    pub dead_letters_total: u64,
    pub overloaded_total: u64,
}
