//! The files of one node's record: segments, of which the oldest is deleted when they exceed the bound.
//!
//! ```text
//! <number>-<start time in ms>.turns = block*      each block is a sequence of `TurnRun`s, in the archive's block format
//! <number>-<start time in ms>.index               written when the segment is full; see `index`
//! <number>-<start time in ms>-<node>.*            the same, of a drained node; see `adoption`
//! ```
//!
//! # Invariants
//! - Only the last segment grows, and its index is in memory. So a start reads one segment, however many there are.
//! - The runs of a timeline overlap after a restart, and have a gap after a snapshot. Damage is one more gap.

mod adoption;
mod index;
mod quota;
mod writer;

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    ops::ControlFlow,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub use self::quota::RecordQuota;
use anyhow::{Result, ensure};
pub(crate) use index::Extent;
use index::{Bucket, SegmentIndex, hash_caller};
use parking_lot::Mutex;
use vatline_backup::archive::{BLOCK_HEADER_BYTES, decompress_payload, get_block_bytes, split_block};
use vatline_model::{
    NodeId,
    admin::record::{PageRequest, RecordReport, SegmentName, TurnPosition},
    decode_sequence,
};
pub use writer::RecordWriter;

use crate::run::{CallSelector, TurnRun, clear_secret};

const SEGMENT_EXTENSION: &str = "turns";
const INDEX_EXTENSION: &str = "index";

fn format_path(name: SegmentName, directory: &Path, extension: &str) -> PathBuf {
    let origin = name.origin.map(|node| format!("-{}", node.0)).unwrap_or_default();
    directory.join(format!("{:012}-{}{origin}.{extension}", name.number, name.start_time_ms))
}

/// Returns `None` for another extension, and for a file of another program.
fn parse_path(path: &Path, extension: &str) -> Option<SegmentName> {
    let mut parts = path.file_stem()?.to_str()?.split('-');
    let (number, start_time_ms) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    let name = SegmentName { start_time_ms, origin: parts.next().and_then(|id| id.parse().ok()).map(NodeId), number };
    (format_path(name, path.parent()?, extension) == path).then_some(name)
}

#[derive(Default)]
struct Segments {
    /// Oldest first, each with the size of its two files.
    full: VecDeque<(SegmentName, u64)>,
    growing: Option<(SegmentName, SegmentIndex)>,
    growing_bytes: u64,
    /// Those of drained nodes, each with the size of its two files.
    adopted: BTreeMap<SegmentName, u64>,
}

/// The reading side of the files. Its methods wait for the disk, except [`Self::get_report`].
pub struct RecordStore {
    directory: PathBuf,
    /// This store's share of `quota`.
    max_bytes: u64,
    quota: RecordQuota,
    segments: Mutex<Segments>,
    report: Mutex<RecordReport>,
}

impl RecordStore {
    pub fn get_report(&self) -> RecordReport {
        *self.report.lock()
    }

    /// Returns the root turns of `calls`.
    pub fn find_calls(&self, calls: &dyn CallSelector) -> Vec<TurnPosition> {
        let mut positions = Vec::new();
        // Release 0.4.0 indexes a shared session with its secret.
        let callers = calls.get_ids().iter().flat_map(|id| [id.into(), clear_secret(id.into())]);
        for hash in std::collections::BTreeSet::from_iter(callers.filter_map(hash_caller)) {
            self.visit_buckets(hash, |segment, mut bucket| {
                bucket.calls.retain(|(other, _)| *other == hash.to_le_bytes());
                bucket.calls.dedup();
                for (_, block_offset) in bucket.calls {
                    positions
                        .extend(self.read_runs(segment, block_offset).iter().flat_map(|run| run.find_calls(calls)));
                }
                ControlFlow::Continue(())
            });
        }
        positions
    }

    /// Returns the runs that reach the first turn of `request`, in order of their first turn. It can omit those that
    /// precede a run whose `start_clock` is before the requested period.
    pub(crate) fn list_extents(&self, request: &PageRequest) -> Vec<(SegmentName, Extent)> {
        let (timeline, from_index, since) = (request.timeline, request.from_index.max(1), request.filter.get_since());
        let mut extents = Vec::new();
        self.visit_buckets(timeline.0, |segment, mut bucket| {
            bucket.extents.retain(|extent| extent.timeline == timeline && extent.last_index >= from_index);
            extents.extend(bucket.extents.iter().map(|extent| (segment, *extent)));
            let is_start = |extent: &Extent| {
                (extent.first_index <= from_index || extent.start_clock < since)
                    && request.count_common_turns(extent.get_last_turn()) >= from_index.max(extent.first_index)
            };
            if bucket.extents.iter().any(is_start) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        extents.sort_by_key(|(_, extent)| extent.first_index);
        extents
    }

    /// Returns `None` if the run has been deleted since it was listed, or is damaged.
    pub(crate) fn read_run(&self, segment: SegmentName, extent: &Extent) -> Option<TurnRun> {
        // A removed replica and its successor can each have a run with this start in the block.
        let is_listed = |run: &TurnRun| {
            run.timeline == extent.timeline
                && run.get_start().turn_count + 1 == extent.first_index
                && run.iter_turns().last().is_some_and(|turn| turn.get_id() == extent.get_last_turn())
        };
        self.read_runs(segment, extent.block_offset).into_iter().find(is_listed)
    }

    fn read_runs(&self, segment: SegmentName, block_offset: u32) -> Vec<TurnRun> {
        let content = self.read_file(segment, SEGMENT_EXTENSION, |file| read_block(file, block_offset));
        decode_sequence(&content.unwrap_or_default()).collect()
    }

    /// Visits one bucket of each segment, newest first, and the adopted ones last.
    fn visit_buckets(&self, selector: u32, mut visit: impl FnMut(SegmentName, Bucket) -> ControlFlow<()>) {
        let segments = self.segments.lock();
        let growing = segments.growing.as_ref().map(|(name, index)| (*name, index.get_bucket(selector).clone()));
        let full: Vec<_> = segments.adopted.keys().chain(segments.full.iter().map(|(name, _)| name)).copied().collect();
        drop(segments);
        let read_bucket = |name| {
            Some((name, self.read_file(name, INDEX_EXTENSION, |file| SegmentIndex::read_bucket(file, selector))?))
        };
        let mut buckets = growing.into_iter().chain(full.into_iter().rev().filter_map(read_bucket));
        let _ = buckets.try_for_each(|(name, bucket)| visit(name, bucket));
    }

    fn read_file<T>(&self, name: SegmentName, extension: &str, read: impl FnOnce(&File) -> Result<T>) -> Option<T> {
        let path = format_path(name, &self.directory, extension);
        let result = match File::open(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return None,
            opened => opened.map_err(Into::into).and_then(|file| read(&file)),
        };
        result.inspect_err(|error| tracing::warn!(?path, "cannot read a part of the record: {error:#}")).ok()
    }
}

/// Returns the verified content of the block at `offset`.
fn read_block(file: &File, offset: u32) -> Result<Vec<u8>> {
    let mut header = [0; BLOCK_HEADER_BYTES];
    file.read_exact_at(&mut header, offset.into())?;
    let byte_count = get_block_bytes(&header)?;
    ensure!(byte_count as u64 <= file.metadata()?.len(), "the block at offset={offset} is truncated");
    let mut block = vec![0; byte_count];
    file.read_exact_at(&mut block, offset.into())?;
    decompress_payload(split_block(&mut &block[..])?)
}
