//! The path of transactions that use hot rows. [`vatline_commit::stream`] has its protocol.
//!
//! 1. The root executes the transaction on copies, only to learn which cells it needs (`executor/streaming.rs`).
//! 2. Every timeline but the sequencer locks those cells **for the stream**, and votes with the rows that have changed
//!    (`leader/branches.rs`). Branches of one stream share their locks, so a second hot row costs no wait, and nothing is
//!    refused for being stale.
//! 3. The sequencer executes the transaction again (`sequencing`): on its own rows as the pending batches leave them, and
//!    on the voted rows plus the stream's later writes to them (`overlay`). If the result stays within the locks
//!    (`coverage`), it joins the next batch with an `amendment` for each branch.
//! 4. The mirror logs the batch and tells the root, which answers its client and passes the decision to the branches.

mod amendment;
mod applied_reports;
mod coverage;
mod encoded;
mod gated;
mod hints;
mod mirror;
mod overlay;
mod salvage;
mod sequencing;
mod witness;
mod write_log;

use std::sync::Arc;

pub(crate) use amendment::Amendment;
pub(crate) use applied_reports::AppliedReports;
pub(crate) use coverage::Widening;
pub(crate) use encoded::{BranchFootprint, EncodedSubmission};
pub(crate) use hints::HotHints;
pub(crate) use mirror::StreamMirrors;
pub(crate) use salvage::list_known_batches;
pub use salvage::recover_lost_batches;
pub(crate) use sequencing::{PENDING_BATCH_TAG, Sequencers, encode_pending_rows};
use serde::{Deserialize, Serialize};
use vatline_commit::{
    AttemptId,
    stream::{Slot, Stream},
};
use vatline_model::{Invocation, Key, KeyRange, Row, TimelineId, Timestamp};
pub(crate) use witness::StreamWitness;

use crate::{
    cells::Footprint,
    claim::Claim,
    wire::{HotRow, Priority},
};

/// The size of a transaction's arguments and rows, or of its amendments, above which it commits alone.
pub(crate) const MAX_STREAMED_BYTES: usize = 256 << 10;

/// Returns true if transactions that could join either stream should join `stream` rather than `other`.
pub(crate) fn is_preferred(stream: &Stream, other: &Stream) -> bool {
    if stream.sequencer == other.sequencer {
        return stream.id > other.id;
    }
    (stream.first_opened_at, stream.sequencer) < (other.first_opened_at, other.sequencer)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BranchRequest {
    pub attempt: AttemptId,
    pub stream: Arc<Stream>,
    pub priority: Priority,
    pub footprint: Arc<Footprint>,
    /// See [`Widening::range_row_count`].
    pub range_row_count: Option<u32>,
    /// The transaction has hot rows in several timelines, which should therefore share a stream.
    pub is_joint: bool,
}

/// The vote of a branch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BranchReply {
    pub snapshot: BranchSnapshot,
    pub hot_rows: Vec<HotRow>,
}

/// The locked cells of a branch, as they were at its vote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BranchSnapshot {
    pub voted_at: Timestamp,
    /// See [`vatline_commit::stream::Participant::vote_prepared`].
    pub watermark: Slot,
    /// Sorted. A vote has only those that differ from the executor's copies, and all rows of the locked ranges.
    pub rows: Vec<(Key, Row)>,
    /// The ranges that are locked for writing.
    pub ranges: Vec<KeyRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PreparedBranch {
    pub timeline: TimelineId,
    pub footprint: BranchFootprint,
    pub snapshot: BranchSnapshot,
}

/// A transaction whose branches have all voted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub attempt: AttemptId,
    pub stream: Arc<Stream>,
    pub priority: Priority,
    pub invocation: Invocation,
    pub idempotency_key: String,
    pub claim: Claim,
    /// In ascending order of timelines.
    pub branches: Vec<PreparedBranch>,
    /// See [`crate::Fetched::vats`].
    pub vats: Vec<(Option<u8>, TimelineId)>,
}
