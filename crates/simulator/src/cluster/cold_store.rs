//! A state store whose reads wait for the disk, unless their rows were read recently.

use std::{
    collections::VecDeque,
    ops::ControlFlow,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use vatline_model::{Key, KeyRange, Row, TimelineId};
use vatline_storage::{Checkpoint, LogSequence, MemoryStore, RowReader, StateReader, StateStore, StorageError};

#[derive(Clone, Copy, Debug)]
pub struct ColdReads {
    /// A job reads after a random time up to this, and its result arrives after another.
    pub max_read_time: Duration,
    /// The block cache has the rows of this many reads.
    pub cached_read_count: usize,
}

pub(super) struct ColdStore(BlockCache);

struct BlockCache {
    store: Arc<MemoryStore>,
    ranges: Mutex<VecDeque<(TimelineId, KeyRange)>>,
    capacity: usize,
}

type RowVisitor<'a> = &'a mut dyn FnMut(Key, Row) -> ControlFlow<()>;

impl ColdStore {
    pub fn new(store: Arc<MemoryStore>, options: ColdReads) -> Self {
        Self(BlockCache { store, ranges: Mutex::default(), capacity: options.cached_read_count })
    }
}

impl BlockCache {
    fn lock_ranges(&self) -> MutexGuard<'_, VecDeque<(TimelineId, KeyRange)>> {
        self.ranges.lock().expect("no holder of the lock panics")
    }

    /// Joins `range` with those that it touches.
    fn insert_range(&self, timeline: TimelineId, mut range: KeyRange) {
        let mut ranges = self.lock_ranges();
        ranges.retain(|(other_timeline, other)| {
            let is_joined = *other_timeline == timeline && other.start <= range.end && range.start <= other.end;
            if is_joined {
                range = KeyRange {
                    start: (&range.start).min(&other.start).clone(),
                    end: (&range.end).max(&other.end).clone(),
                };
            }
            !is_joined
        });
        ranges.push_front((timeline, range));
        ranges.truncate(self.capacity);
    }

    fn check_range(&self, timeline: TimelineId, range: &KeyRange) -> Result<(), StorageError> {
        let is_covering = |(other_timeline, other): &(_, KeyRange)| {
            *other_timeline == timeline && other.start <= range.start && range.end <= other.end
        };
        if range.is_empty() || self.lock_ranges().iter().any(is_covering) {
            Ok(())
        } else {
            Err(StorageError::NotCached)
        }
    }
}

fn get_key_range(key: &Key) -> KeyRange {
    KeyRange { start: key.clone(), end: key.get_successor() }
}

/// Returns the part of `range` that a scan has read when it visits `key`.
fn get_visited_range(range: &KeyRange, is_reverse: bool, key: &Key) -> KeyRange {
    match is_reverse {
        true => KeyRange { start: key.clone(), end: range.end.clone() },
        false => KeyRange { start: range.start.clone(), end: key.get_successor() },
    }
}

impl RowReader for BlockCache {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        self.check_range(timeline, &get_key_range(key))?;
        self.store.get_row(timeline, key)
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: RowVisitor,
    ) -> Result<(), StorageError> {
        let mut result = self.check_range(timeline, range);
        self.store.visit_rows(timeline, range, is_reverse, &mut |key, row| {
            if result.is_err() && self.check_range(timeline, &get_visited_range(range, is_reverse, &key)).is_err() {
                return ControlFlow::Break(());
            }
            visit(key, row).map_break(|()| result = Ok(()))
        })?;
        result
    }
}

impl RowReader for ColdStore {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        self.0.insert_range(timeline, get_key_range(key));
        self.0.store.get_row(timeline, key)
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: RowVisitor,
    ) -> Result<(), StorageError> {
        let mut visited = range.clone();
        self.0.store.visit_rows(timeline, range, is_reverse, &mut |key, row| {
            visit(key.clone(), row).map_break(|()| visited = get_visited_range(range, is_reverse, &key))
        })?;
        if !visited.is_empty() {
            self.0.insert_range(timeline, visited);
        }
        Ok(())
    }
}

impl StateReader for ColdStore {
    fn get_replica_metadata(&self, timeline: TimelineId) -> Result<Option<Bytes>, StorageError> {
        self.0.store.get_replica_metadata(timeline)
    }

    fn list_replica_metadata(&self) -> Result<Vec<(TimelineId, Bytes)>, StorageError> {
        self.0.store.list_replica_metadata()
    }

    fn get_node_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        self.0.store.get_node_metadata()
    }

    fn get_log_start(&self) -> Result<LogSequence, StorageError> {
        self.0.store.get_log_start()
    }
}

impl StateStore for ColdStore {
    fn open_view(&self) -> Box<dyn StateReader> {
        self.0.store.open_view()
    }

    fn get_cached_reader(&self) -> Option<&dyn RowReader> {
        Some(&self.0)
    }

    fn estimate_seek_bytes(&self) -> usize {
        self.0.store.estimate_seek_bytes()
    }

    fn apply_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        self.0.store.apply_checkpoint(checkpoint)
    }
}
