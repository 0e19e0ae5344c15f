//! Reads of one immutable set of tables.

use std::{
    ops::ControlFlow,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use lsm_tree::{AnyTree, Slice};
use vatline_model::{Key, KeyRange, Row, TimelineId};

use super::{
    DATA_BLOCK_BYTES,
    damage::{convert_error, record_damage},
    keys,
    tables::{CacheOnlyTables, TableSet},
};
use crate::{LogSequence, RowReader, StateReader, StorageError};

/// A scan that finds little and takes this long may have loaded a large row.
const MIN_SLOW_SCAN_DURATION: Duration = Duration::from_micros(200);

#[derive(Clone)]
pub(super) struct View {
    directory: Arc<Path>,
    tables: Arc<TableSet>,
}

impl View {
    /// Returns an ordinary view of the current tables, and one that reads only the block cache.
    pub(super) fn capture_pair(
        tree: &AnyTree,
        directory: &Arc<Path>,
        handles: &mut CacheOnlyTables,
    ) -> Result<[Self; 2], StorageError> {
        let tables = TableSet::capture(tree);
        let cache_only = handles.convert_set(tree, &tables).map_err(convert_error("open a table of", directory))?;
        Ok([tables, cache_only].map(|tables| Self { directory: directory.clone(), tables: Arc::new(tables) }))
    }

    /// Iterates over the encoded keys of the rows of `timeline`, in ascending order.
    pub(super) fn list_row_keys(&self, timeline: TimelineId) -> impl Iterator<Item = lsm_tree::Result<Slice>> {
        self.tables.scan_range(keys::get_row_range(timeline)).map(|entry| entry.map(|(key, _)| key))
    }

    pub(super) fn get_seek_bytes(&self) -> usize {
        self.tables.seek_bytes
    }

    pub(super) fn get_sizes(&self) -> super::space::TableSizes {
        self.tables.sizes
    }

    fn get_value(&self, key: &[u8]) -> Result<Option<Slice>, StorageError> {
        self.tables.get_value(key).map_err(convert_error("read", &self.directory))
    }

    fn decode_row(&self, value: &[u8]) -> Result<Row, StorageError> {
        Row::decode(value).map_err(|error| record_damage(&self.directory, error.to_string()))
    }
}

impl RowReader for View {
    fn get_row(&self, timeline: TimelineId, key: &Key) -> Result<Row, StorageError> {
        let value = self.get_value(&keys::encode_row_key(timeline, key))?;
        value.map_or(Ok(Row::default()), |value| self.decode_row(&value))
    }

    fn visit_rows(
        &self,
        timeline: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: &mut dyn FnMut(Key, Row) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let range = keys::encode_bound(timeline, &range.start)..keys::encode_bound(timeline, &range.end);
        if range.is_empty() {
            return Ok(());
        }
        let (started_at, mut byte_count) = (Instant::now(), 0);
        let mut entries = self.tables.scan_entries(range.clone());
        while let Some(entry) = if is_reverse { entries.next_back() } else { entries.next() } {
            let entry = entry.map_err(convert_error("scan", &self.directory))?;
            byte_count += entry.key.user_key.len() + entry.value.len();
            let row = if entry.is_tombstone() { Row::default() } else { self.decode_row(&entry.value)? };
            if visit(Key::from(keys::decode_key(&entry.key.user_key).1), row).is_break() {
                break;
            }
        }
        if byte_count < DATA_BLOCK_BYTES as usize && started_at.elapsed() >= MIN_SLOW_SCAN_DURATION {
            // The scan is complete. A read that needs a block which fails here reports that itself.
            self.tables.find_spans(&range).ok();
        }
        Ok(())
    }
}

impl StateReader for View {
    fn get_replica_metadata(&self, timeline: TimelineId) -> Result<Option<Bytes>, StorageError> {
        Ok(self.get_value(&keys::encode_replica_key(timeline))?.as_deref().map(Bytes::copy_from_slice))
    }

    fn list_replica_metadata(&self) -> Result<Vec<(TimelineId, Bytes)>, StorageError> {
        let entries = self.tables.scan_range(keys::get_replica_range());
        entries
            .map(|entry| entry.map(|(key, value)| (keys::decode_key(&key).0, Bytes::copy_from_slice(&value))))
            .collect::<Result<_, _>>()
            .map_err(convert_error("scan", &self.directory))
    }

    fn get_node_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        Ok(self.get_value(keys::NODE_METADATA)?.as_deref().map(Bytes::copy_from_slice))
    }

    fn get_log_start(&self) -> Result<LogSequence, StorageError> {
        let Some(value) = self.get_value(keys::LOG_START)? else { return Ok(LogSequence::FIRST) };
        let bytes = (*value).try_into().map_err(|_| record_damage(&self.directory, format!("log_start={value:?}")))?;
        Ok(LogSequence(u64::from_le_bytes(bytes)))
    }
}
