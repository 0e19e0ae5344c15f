//! Keeps compactions from filling the file system, which all stores of a process may share.
//!
//! A compaction writes its whole output before it deletes its input. So each store reports the room that its next one needs,
//! and stores that are short of room take turns, so that one reserve serves them all.

use std::{
    io,
    path::Path,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use crate::StoreSpace;

/// The input of a compaction beyond the uncompacted checkpoints: the first level, or a table and its overlap in the next.
const MAX_LEVEL_INPUT_BYTES: u64 = 1 << 30;
/// With less than this many times the room for its compaction, a store waits for those of the others.
const MIN_CONCURRENT_FACTOR: u64 = 8;
/// A compaction leaves this fraction of its size to the log and the checkpoints that are written meanwhile.
const CHECKPOINT_ROOM_DIVISOR: u64 = 8;

static TURN: Mutex<()> = Mutex::new(());
/// What the running compactions have written. It is their reserve in use, and no growth of the data.
static OUTPUT_BYTES: AtomicU64 = AtomicU64::new(0);

/// The sizes of one set of tables.
#[derive(Clone, Copy)]
pub(super) struct TableSizes {
    pub total_bytes: u64,
    pub uncompacted_bytes: u64,
    pub uncompacted_run_count: usize,
}

impl TableSizes {
    fn estimate_compaction_bytes(self) -> u64 {
        let input_bytes = self.total_bytes.min(self.uncompacted_bytes + MAX_LEVEL_INPUT_BYTES);
        input_bytes + input_bytes / CHECKPOINT_ROOM_DIVISOR
    }
}

/// One store's part of [`OUTPUT_BYTES`].
#[derive(Default)]
pub(super) struct CompactionOutput(AtomicU64);

impl CompactionOutput {
    pub fn add_bytes(&self, byte_count: u64) {
        self.0.fetch_add(byte_count, Ordering::Relaxed);
        OUTPUT_BYTES.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Precedes the deletion of as much of the input. Only the compacting thread calls it.
    pub fn release_bytes(&self, byte_count: u64) {
        self.retain_bytes(self.0.load(Ordering::Relaxed).saturating_sub(byte_count));
    }

    pub fn retain_bytes(&self, max_bytes: u64) {
        OUTPUT_BYTES
            .fetch_sub(self.0.fetch_min(max_bytes, Ordering::Relaxed).saturating_sub(max_bytes), Ordering::Relaxed);
    }
}

impl Drop for CompactionOutput {
    fn drop(&mut self) {
        self.retain_bytes(0);
    }
}

/// Returns the size and the free bytes of the file system.
fn read_file_system_bytes(directory: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok((statistics.f_blocks * statistics.f_frsize, statistics.f_bavail * statistics.f_frsize))
}

/// Returns `None` for a file system that reports no size.
pub(super) fn measure_space(directory: &Path, sizes: TableSizes) -> Option<StoreSpace> {
    let (total_bytes, free_bytes) =
        read_file_system_bytes(directory).ok().filter(|(total_bytes, _)| *total_bytes > 0)?;
    Some(StoreSpace {
        total_bytes,
        free_bytes: (free_bytes + OUTPUT_BYTES.load(Ordering::Relaxed)).min(total_bytes),
        stored_bytes: sizes.total_bytes,
        compaction_bytes: sizes.estimate_compaction_bytes(),
    })
}

/// Lasts for one compaction.
pub(super) struct CompactionPermit {
    _turn: Option<MutexGuard<'static, ()>>,
}

/// Returns `None` if the compaction might not fit. The next checkpoint asks again.
pub(super) fn acquire_compaction_permit(directory: &Path, sizes: TableSizes) -> Option<CompactionPermit> {
    let has_room = |factor: u64| {
        read_file_system_bytes(directory).ok().is_none_or(|(total_bytes, free_bytes)| {
            total_bytes == 0 || free_bytes >= sizes.estimate_compaction_bytes() * factor
        })
    };
    let turn = (!has_room(MIN_CONCURRENT_FACTOR)).then(|| TURN.lock().unwrap_or_else(PoisonError::into_inner));
    has_room(1).then_some(CompactionPermit { _turn: turn })
}
