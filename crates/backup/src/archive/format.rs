//! The bytes and the names of archived objects. A spool file has the format of an object.
//!
//! ```text
//! block  = length:u32le blake3:32 payload     the hash covers the payload, which is LZ4 after its size as a u32le
//! object = "VLARCH02" block block*            an `Index` in postcard, and a `HistoryRun` for each of its `blocks`
//! name   = log/<node>/<series>/<sequence / 1024>/<sequence>
//! ```
//!
//! A **series** has the objects that one node has uploaded since a start, numbered from 0 without gaps.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, TimelineId, Timestamp, TurnView, admin::record::TurnId, admin::rollback::HistoryId};
use vatline_replication::{CaptureHeader, HistoryRun, ReplicaReport};

pub const OBJECT_MAGIC: &[u8; 8] = b"VLARCH02";
pub const BLOCK_HEADER_BYTES: usize = 4 + blake3::OUT_LEN;
/// The start of an object that [`get_head_bytes`] needs.
pub const PREFIX_BYTES: usize = OBJECT_MAGIC.len() + 4;
pub const LOG_DIRECTORY: &str = "log";
pub const OBJECTS_PER_DIRECTORY: u64 = 1024;
/// An object whose sequence is a multiple of this has the reports of all replicas of its node.
pub const FULL_REPORT_INTERVAL: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectId {
    pub node: NodeId,
    pub series: u64,
    pub sequence: u64,
}

impl ObjectId {
    pub fn to_path(self) -> Path {
        let Self { node: NodeId(node), series, sequence } = self;
        format!("{LOG_DIRECTORY}/{node}/{series}/{}/{sequence}", sequence / OBJECTS_PER_DIRECTORY).into()
    }

    #[must_use]
    pub fn with_sequence(self, sequence: u64) -> Self {
        Self { sequence, ..self }
    }

    /// Returns the last object up to this one that has all reports.
    #[must_use]
    pub fn get_full_predecessor(self) -> Self {
        self.with_sequence(self.sequence - self.sequence % FULL_REPORT_INTERVAL)
    }
}

/// Describes some runs of one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub first_entry_index: u64,
    pub last_entry_index: u64,
    /// The runs have every turn from this one to `last_turn`. `None` if they may have a gap.
    pub first_turn_index: Option<u64>,
    /// Its index is the timeline's turn count. Its epoch is 0 if the runs have no turn.
    pub last_turn: TurnId,
    /// The bounds of the times of the turns.
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// `None` if the runs are of several.
    pub history: Option<HistoryId>,
}

impl Span {
    fn from_run(run: &HistoryRun, history: HistoryId) -> Self {
        let start = run.get_start();
        let mut span = Self {
            first_entry_index: start.entry_index + 1,
            last_entry_index: run.get_last_entry_index(),
            first_turn_index: Some(start.turn_count + 1),
            last_turn: TurnId { index: start.turn_count, epoch: 0 },
            earliest: Timestamp(u64::MAX),
            latest: Timestamp(0),
            history: Some(history),
        };
        for batch in run.turn_batches() {
            span.last_turn = TurnId { index: batch.end.turn_count, epoch: TurnView::decode_epoch(batch.turns) };
            for time in TurnView::decode_all(batch.turns).map(|turn| turn.get_time()) {
                (span.earliest, span.latest) = (span.earliest.min(time), span.latest.max(time));
            }
        }
        span
    }

    pub fn has_turns(&self) -> bool {
        self.earliest <= self.latest
    }

    pub fn extend(&mut self, other: &Self) {
        let is_contiguous = (self.first_entry_index..=self.last_entry_index + 1).contains(&other.first_entry_index)
            && self.history == other.history
            && other.first_turn_index.is_some();
        *self = Self {
            first_entry_index: self.first_entry_index.min(other.first_entry_index),
            last_entry_index: self.last_entry_index.max(other.last_entry_index),
            first_turn_index: self.first_turn_index.filter(|_| is_contiguous),
            last_turn: if other.last_turn.index > self.last_turn.index { other.last_turn } else { self.last_turn },
            earliest: self.earliest.min(other.earliest),
            latest: self.latest.max(other.latest),
            history: self.history.filter(|_| self.history == other.history),
        };
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockRecord {
    pub timeline: TimelineId,
    pub span: Span,
    /// No earlier entry of the timeline has content.
    pub is_first: bool,
    pub byte_count: usize,
}

impl BlockRecord {
    /// Appends the block of `run` to `blocks`.
    pub fn encode_run(blocks: &mut Vec<u8>, timeline: TimelineId, run: &HistoryRun, history: HistoryId) -> Self {
        let (span, is_first) = (Span::from_run(run, history), run.get_start().digest == 0);
        Self { timeline, span, is_first, byte_count: append_block(blocks, &run.encode()) }
    }
}

/// The runs of one timeline in 16 consecutive objects, or in 16 consecutive summaries of the level below.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SummaryRecord {
    pub timeline: TimelineId,
    pub span: Span,
    /// A bit for each of the 16 that has a run.
    pub child_mask: u16,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Index {
    pub header: CaptureHeader,
    /// The changes since the previous object, unless the header says that they are full.
    pub reports: Vec<(TimelineId, Option<ReplicaReport>)>,
    pub blocks: Vec<BlockRecord>,
    /// The summaries that end with this object, from level 1 up. Each is in order of timeline.
    pub summaries: Vec<Vec<SummaryRecord>>,
    /// The offset of the first run.
    #[serde(skip)]
    pub head_bytes: usize,
}

impl Index {
    /// Returns the part of the object that precedes its runs.
    pub fn encode(&self) -> Vec<u8> {
        let mut head = OBJECT_MAGIC.to_vec();
        append_block(&mut head, &postcard::to_stdvec(self).expect("an index is serializable"));
        head
    }

    /// `object` can end after its index.
    pub fn decode(object: &[u8]) -> Result<Self> {
        let payload = split_block(&mut strip_magic(object, OBJECT_MAGIC)?)?;
        Ok(Self { head_bytes: get_head_bytes(object)?, ..postcard::from_bytes(&decompress_payload(payload)?)? })
    }

    /// Returns false for a block that was captured before the rollback that the object follows.
    pub fn is_current(&self, block: &BlockRecord) -> bool {
        block.span.history == Some(self.header.history)
    }

    /// Iterates over the blocks with their positions in the object.
    pub fn locate_blocks(&self) -> impl Iterator<Item = (&BlockRecord, Range<usize>)> {
        self.blocks.iter().scan(self.head_bytes, |offset, block| {
            *offset += block.byte_count;
            Some((block, *offset - block.byte_count..*offset))
        })
    }
}

/// Returns the size of the magic and the index of the object that starts with `prefix`.
pub fn get_head_bytes(prefix: &[u8]) -> Result<usize> {
    Ok(OBJECT_MAGIC.len() + get_block_bytes(strip_magic(prefix, OBJECT_MAGIC)?)?)
}

/// Appends a block to `output`, and returns its size.
pub fn append_block(output: &mut Vec<u8>, content: &[u8]) -> usize {
    let payload = lz4_flex::compress_prepend_size(content);
    output.extend_from_slice(&u32::try_from(payload.len()).expect("a checkpoint is below 4 GiB").to_le_bytes());
    output.extend_from_slice(blake3::hash(&payload).as_bytes());
    output.extend_from_slice(&payload);
    BLOCK_HEADER_BYTES + payload.len()
}

/// Returns the size of the block that starts with `header`.
pub fn get_block_bytes(header: &[u8]) -> Result<usize> {
    Ok(BLOCK_HEADER_BYTES + u32::from_le_bytes(*header.first_chunk().context("a block is truncated")?) as usize)
}

/// Removes a block from the start of `remaining`, and returns its verified payload.
pub fn split_block<'a>(remaining: &mut &'a [u8]) -> Result<&'a [u8]> {
    let block = remaining.split_off(..get_block_bytes(remaining)?).context("a block is truncated")?;
    let (header, payload) = block.split_at(BLOCK_HEADER_BYTES);
    ensure!(blake3::hash(payload) == header[4..], "a block does not match its checksum");
    Ok(payload)
}

/// Removes the block of a run from the start of `remaining`.
pub fn split_run(remaining: &mut &[u8]) -> Result<HistoryRun> {
    Ok(HistoryRun::decode(&decompress_payload(split_block(remaining)?)?)?)
}

pub fn decode_runs(mut blocks: &[u8]) -> Result<Vec<HistoryRun>> {
    std::iter::from_fn(|| (!blocks.is_empty()).then(|| split_run(&mut blocks))).collect()
}

pub fn decompress_payload(payload: &[u8]) -> Result<Vec<u8>> {
    Ok(lz4_flex::decompress_size_prepended(payload)?)
}

pub fn strip_magic<'a>(bytes: &'a [u8], magic: &[u8; 8]) -> Result<&'a [u8]> {
    let (found, expected) = (bytes[..bytes.len().min(8)].escape_ascii(), magic.escape_ascii());
    bytes.strip_prefix(magic).with_context(|| format!("it has format={found}, but this release supports {expected}"))
}
