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
mod rank;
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
pub(crate) use rank::{CallRanks, StreamChoice, UseRank};
pub(crate) use salvage::list_known_batches;
pub use salvage::recover_lost_batches;
pub(crate) use sequencing::{PENDING_BATCH_TAG, Sequencers, encode_pending_rows};
use serde::{Deserialize, Serialize};
use vatline_commit::{
    AttemptId,
    stream::{Slot, Stream},
};
use vatline_model::{Invocation, Key, KeyRange, Row, RowAddress, Scan, TimelineId, Timestamp};
pub(crate) use witness::StreamWitness;

use crate::{
    cells::Footprint,
    claim::Claim,
    leader::StreamedCall,
    wire::{HotRow, Priority},
};

/// The size of a transaction's arguments and rows, or of its amendments, above which it commits alone.
pub(crate) const MAX_STREAMED_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BranchRequest {
    pub attempt: AttemptId,
    pub stream: Arc<Stream>,
    pub priority: Priority,
    pub footprint: Arc<Footprint>,
    pub range_request: Option<RangeRequest>,
    pub ranks: CallRanks,
    /// An older transaction waits for another branch of the attempt, so this one must not wait for any.
    pub is_contested: bool,
}

/// The collections in which a branch locks ranges, because hot values decide its keys there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RangeRequest {
    /// The prefix of the keys of each.
    pub collections: Vec<Key>,
    /// The further rows on either side of each used key.
    pub row_count: u32,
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
    /// The vote has brought some of `rows`, so they may not be those on which the root has executed.
    pub has_voted_rows: bool,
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
    pub ranks: CallRanks,
    /// See [`BranchRequest::is_contested`].
    pub is_contested: bool,
    pub position_need: PositionNeed,
    /// If present, it has no branches and only requests a [`Prediction`]. These are its root's rows of other timelines.
    pub copies: Option<Vec<(RowAddress, Row)>>,
}

/// When a call whose locks are insufficient gets a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PositionNeed {
    /// Its deadline has passed, so it will not be prepared again.
    Never,
    /// If it conflicts with the positions of others.
    AfterOthers,
    Always,
}

/// The rows on which a sequencer expects to execute a call. It has none if the sequencer cannot tell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Prediction {
    pub rows: Vec<(RowAddress, Row)>,
    /// In the sequencer's timeline.
    pub scans: Vec<(Scan, Vec<(Key, Row)>)>,
    pub has_position: bool,
}

impl Submission {
    pub fn describe_call(&self) -> StreamedCall<'_> {
        let Self { attempt, ref stream, priority, ranks, is_contested, .. } = *self;
        StreamedCall { attempt, stream, priority, ranks, is_contested }
    }
}
