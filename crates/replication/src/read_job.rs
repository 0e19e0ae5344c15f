//! The work of the threads that read the state store.
//!
//! A load returns no rows. It leaves their blocks in the store's cache, where the protocol thread then reads them. So no
//! result can be overtaken by a write, a checkpoint or a change of leader.

use std::{ops::ControlFlow, sync::Arc};

use vatline_model::{KeyRange, ReadTicket, Scan, StoreRead, TimelineId};
use vatline_storage::{RowReader, StateStore, StorageError};

use crate::replicator::ChunkRows;

/// A scan passes stored rows that the row cache has deleted, and the store looks ahead of the row that it returns.
const EXTRA_ROW_COUNT: u32 = 2;
/// A scan skips longer runs of deleted rows, after it has passed them once.
const MAX_DELETED_ROW_COUNT: usize = 16_384;

/// Work for any thread that may wait for the disk. Many can be outstanding, and they may finish in any order.
pub struct ReadJob {
    pub(crate) store: Arc<dyn StateStore>,
    /// See [`crate::record::RowSlot::get_store_id`].
    pub(crate) store_id: TimelineId,
    pub(crate) task: ReadTask,
}

pub(crate) enum ReadTask {
    Load { reads: Vec<StoreRead>, max_row_bytes: usize, waiter: LoadWaiter },
    SnapshotChunk { session_id: u64, range: KeyRange, max_bytes: usize },
}

pub(crate) enum LoadWaiter {
    Ticket(ReadTicket),
    NewLeader { timeline: TimelineId, term: u64 },
}

/// The input of [`crate::Replicator::handle_read_result`].
pub struct ReadResult(pub(crate) FinishedRead);

pub(crate) enum FinishedRead {
    Load(LoadWaiter),
    SnapshotChunk { session_id: u64, rows: Box<Result<ChunkRows, StorageError>> },
}

impl ReadJob {
    pub fn execute(self) -> ReadResult {
        let Self { store, store_id, task } = self;
        ReadResult(match task {
            ReadTask::Load { reads, max_row_bytes, waiter } => {
                // The waiter repeats the read, and handles its error.
                _ = load_rows(&*store, store_id, &reads, max_row_bytes);
                FinishedRead::Load(waiter)
            }
            ReadTask::SnapshotChunk { session_id, range, max_bytes } => {
                let rows = Box::new(ChunkRows::read(&*store, store_id, range, max_bytes));
                FinishedRead::SnapshotChunk { session_id, rows }
            }
        })
    }
}

fn load_rows(
    store: &dyn RowReader,
    store_id: TimelineId,
    reads: &[StoreRead],
    max_row_bytes: usize,
) -> Result<(), StorageError> {
    let mut row_bytes = 0;
    for read in reads {
        match read {
            StoreRead::Row(_) if row_bytes > max_row_bytes => {}
            StoreRead::Row(key) => row_bytes += store.get_row(store_id, key)?.get_byte_count(),
            StoreRead::Page { scan, max_bytes } => load_page(store, store_id, scan, *max_bytes)?,
        }
    }
    Ok(())
}

fn load_page(store: &dyn RowReader, store_id: TimelineId, scan: &Scan, max_bytes: usize) -> Result<(), StorageError> {
    let (mut live_count, mut deleted_count, mut byte_count) = (0, 0, 0);
    store.visit_rows(store_id, &scan.range, scan.is_reverse, &mut |key, row| {
        if row.is_empty() {
            deleted_count += 1;
        } else {
            live_count += 1;
            byte_count += key.len() + row.get_byte_count();
        }
        let is_complete = live_count >= scan.limit.saturating_add(EXTRA_ROW_COUNT)
            || byte_count > max_bytes
            || deleted_count > MAX_DELETED_ROW_COUNT;
        if is_complete { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use vatline_model::{Key, KeySpace, Row};

    use super::*;

    #[derive(Default)]
    struct CountingReader {
        row_count: AtomicUsize,
        scan_count: AtomicUsize,
    }

    impl RowReader for CountingReader {
        fn get_row(&self, _: TimelineId, _: &Key) -> Result<Row, StorageError> {
            self.row_count.fetch_add(1, Ordering::Relaxed);
            Ok(Row::from_value(&[0; 1000]))
        }

        fn visit_rows(
            &self,
            _: TimelineId,
            _: &KeyRange,
            _: bool,
            _: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
        ) -> Result<(), StorageError> {
            self.scan_count.fetch_add(1, Ordering::Relaxed);
            Ok(())
        }
    }

    #[test]
    fn load_skips_rows_but_not_pages_after_max_row_bytes() {
        let mut reads = vec![StoreRead::Row(Key::new(KeySpace::Object)); 10];
        reads.push(StoreRead::Page { scan: Scan::forward(KeyRange::from_space(KeySpace::Entry), 1), max_bytes: 1 });
        for (max_row_bytes, expected_row_count) in [(2500, 3), (usize::MAX, 10)] {
            let reader = CountingReader::default();
            load_rows(&reader, TimelineId(1), &reads, max_row_bytes).unwrap();
            assert_eq!((reader.row_count.into_inner(), reader.scan_count.into_inner()), (expected_row_count, 1));
        }
    }
}
