//! The state store: the rows of every hosted timeline as of the last checkpoint. It doubles as the Raft snapshot.

mod checkpoint;
mod lsm;
mod memory;

use std::ops::ControlFlow;

use bytes::Bytes;
use vatline_model::{Key, KeyRange, Row, Scan, ScanPage, TimelineId};

pub use checkpoint::{Checkpoint, FoldedRow, SortedRows};
pub(crate) use lsm::{LsmStore, list_unknown_files};
pub use memory::MemoryStore;

use crate::{LogSequence, StorageError};

/// Reads of checkpointed rows. Each call sees a checkpoint entirely or not at all.
pub trait RowReader: Send + Sync {
    /// Returns the row, which is empty if it is absent.
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError>;

    /// Passes the rows of `range` to `visit` in order, until it breaks. A deleted row that the store has not yet
    /// discarded is passed as an empty one, so that the caller can bound its cost. `visit` must not use the store.
    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
    ) -> Result<(), StorageError>;

    fn scan_page(&self, timeline: TimelineId, scan: &Scan, max_bytes: usize) -> Result<ScanPage, StorageError> {
        let mut page = ScanPage::default();
        if scan.limit > 0 {
            let mut push_row = |key, row| page.push_row(key, row, scan.limit, max_bytes);
            self.visit_rows(timeline, &scan.range, scan.is_reverse, &mut push_row)?;
        }
        Ok(page)
    }

    /// Like [`Self::scan_page`], for rows whose size is bounded otherwise.
    fn scan_rows(&self, timeline: TimelineId, scan: &Scan) -> Result<Vec<(Key, Row)>, StorageError> {
        Ok(self.scan_page(timeline, scan, usize::MAX)?.rows)
    }
}

/// Reads of all checkpointed state.
pub trait StateReader: RowReader {
    fn get_replica_metadata(&self, timeline: TimelineId) -> Result<Option<Bytes>, StorageError>;

    /// Returns the metadata of every replica, in ascending order of timeline.
    fn list_replica_metadata(&self) -> Result<Vec<(TimelineId, Bytes)>, StorageError>;

    fn get_node_metadata(&self) -> Result<Option<Bytes>, StorageError>;

    /// Returns the [`Checkpoint::log_start`] of the last checkpoint, or [`LogSequence::FIRST`] if there is none.
    fn get_log_start(&self) -> Result<LogSequence, StorageError>;
}

/// The file system of a store, and the store's part of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreSpace {
    pub total_bytes: u64,
    /// Includes what running compactions have written.
    pub free_bytes: u64,
    pub stored_bytes: u64,
    /// What the next compaction can write before it frees anything.
    pub compaction_bytes: u64,
}

/// Shared between threads as `Arc<dyn StateStore>`.
pub trait StateStore: StateReader {
    /// Returns a reader of the current state that later checkpoints do not affect. It keeps disk space in use,
    /// and must be dropped before the store is opened again.
    fn open_view(&self) -> Box<dyn StateReader>;

    /// While the store is **cold**, which means that its reads have recently waited for the disk, returns a reader that fails
    /// with [`StorageError::NotCached`] instead. An ordinary read on any thread loads the rows for it.
    fn get_cached_reader(&self) -> Option<&dyn RowReader> {
        None
    }

    /// Returns about how much any scan reads, even of an empty range, because it loads the rows next to that range.
    fn estimate_seek_bytes(&self) -> usize;

    /// Returns `None` if the store has no known limit.
    fn measure_space(&self) -> Option<StoreSpace> {
        None
    }

    /// Returns true if a few more checkpoints would have to wait for a compaction. Those that can be postponed should be.
    fn is_compaction_behind(&self) -> bool {
        false
    }

    /// Applies `checkpoint` atomically. Readers can see it before the call returns; it is durable when it returns.
    fn apply_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), StorageError>;

    /// Like [`Self::apply_checkpoint`], as if `checkpoint.rows` started with `rows`.
    fn apply_checkpoint_after_rows(&self, rows: SortedRows, mut checkpoint: Checkpoint) -> Result<(), StorageError> {
        checkpoint.rows.splice(..0, rows.map(|(timeline, key, row)| (timeline, key.into(), row.into_update())));
        self.apply_checkpoint(checkpoint)
    }
}
