//! An in-memory state store for the simulator, and the reference model for the real one.

use std::{
    collections::BTreeMap,
    ops::ControlFlow,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use vatline_model::{Key, KeyRange, Row, TimelineId};

use super::{Checkpoint, RowReader, StateReader, StateStore};
use crate::{LogSequence, StorageError};

/// Every applied checkpoint counts as durable. To model a crash during a checkpoint, apply it or drop it.
#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

#[derive(Clone, Default)]
struct Contents {
    /// Copied on write, so that a view costs little.
    rows: BTreeMap<TimelineId, Arc<BTreeMap<Key, Row>>>,
    replica_metadata: BTreeMap<TimelineId, Bytes>,
    node_metadata: Option<Bytes>,
    log_start: Option<LogSequence>,
    /// The largest update so far.
    max_row_bytes: usize,
    space: Option<crate::StoreSpace>,
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy, to come back later as an old disk.
    pub fn duplicate(&self) -> Self {
        Self(Mutex::new(self.lock_contents().clone()))
    }

    /// Sets the result of [`StateStore::measure_space`]. No write fails for it.
    pub fn set_space(&self, space: Option<crate::StoreSpace>) {
        self.lock_contents().space = space;
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("no thread panicked while it held the store")
    }
}

impl RowReader for MemoryStore {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        Ok(self.lock_contents().rows.get(&timeline).and_then(|rows| rows.get(key)).cloned().unwrap_or_default())
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        if let Some(rows) = self.lock_contents().rows.get(&timeline).filter(|_| !range.is_empty()) {
            let mut rows = rows.range(&range.start..&range.end);
            let _ = std::iter::from_fn(|| if is_reverse { rows.next_back() } else { rows.next() })
                .try_for_each(|(key, row)| visit(key.clone(), row.clone()));
        }
        Ok(())
    }
}

impl StateReader for MemoryStore {
    fn get_replica_metadata(&self, timeline: TimelineId) -> Result<Option<Bytes>, StorageError> {
        Ok(self.lock_contents().replica_metadata.get(&timeline).cloned())
    }

    fn list_replica_metadata(&self) -> Result<Vec<(TimelineId, Bytes)>, StorageError> {
        Ok(self.lock_contents().replica_metadata.clone().into_iter().collect())
    }

    fn get_node_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        Ok(self.lock_contents().node_metadata.clone())
    }

    fn get_log_start(&self) -> Result<LogSequence, StorageError> {
        Ok(self.lock_contents().log_start.unwrap_or(LogSequence::FIRST))
    }
}

impl StateStore for MemoryStore {
    fn open_view(&self) -> Box<dyn StateReader> {
        Box::new(self.duplicate())
    }

    fn measure_space(&self) -> Option<crate::StoreSpace> {
        self.lock_contents().space
    }

    fn estimate_seek_bytes(&self) -> usize {
        self.lock_contents().max_row_bytes
    }

    fn apply_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), StorageError> {
        let mut contents = self.lock_contents();
        for timeline in &checkpoint.wiped_timelines {
            contents.rows.remove(timeline);
        }
        for (timeline, key, update) in checkpoint.rows {
            contents.max_row_bytes = contents.max_row_bytes.max(update.get_byte_count());
            let rows = Arc::make_mut(contents.rows.entry(timeline).or_default());
            let row = update.into_row(|| Ok::<_, StorageError>(rows.get(&key).cloned().unwrap_or_default()))?;
            if row.is_empty() {
                rows.remove(&key);
            } else {
                rows.insert(key, row);
            }
        }
        for (timeline, metadata) in checkpoint.replica_metadata {
            match metadata {
                Some(metadata) => contents.replica_metadata.insert(timeline, metadata),
                None => contents.replica_metadata.remove(&timeline),
            };
        }
        if checkpoint.node_metadata.is_some() {
            contents.node_metadata = checkpoint.node_metadata;
        }
        contents.log_start = Some(checkpoint.log_start);
        Ok(())
    }
}
