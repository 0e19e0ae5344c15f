//! The work of the checkpoint thread: it folds entries and snapshot chunks into rows, and writes them to the state store.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use foldhash::fast::FixedState;
use vatline_model::{Key, Row, TimelineId};
use vatline_storage::{Checkpoint, LogHandle, StateStore, StorageError};

use crate::{
    HistoryRun,
    entry::{WriteKind, apply_patch, decode_row, decode_writes, split_writes},
    entry_log::EntryRun,
    record::{StoredReplica, encode_metadata},
    replicator::Pin,
};

/// Work for the checkpoint thread. At most one is outstanding.
pub struct CheckpointJob {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) runs: Vec<(TimelineId, Arc<EntryRun>)>,
    /// The chunks of incoming snapshots.
    pub(crate) snapshot_writes: Vec<(TimelineId, Vec<Bytes>)>,
    pub(crate) replicas: Vec<(TimelineId, StoredReplica)>,
    pub(crate) released_pins: Vec<Pin>,
    pub(crate) hash_seed: u64,
}

enum FoldedRow<'a> {
    Encoded(&'a [u8]),
    Patched(Row),
}

impl FoldedRow<'_> {
    fn to_row(&self) -> Row {
        match self {
            Self::Encoded(value) => decode_row(value),
            Self::Patched(row) => row.clone(),
        }
    }
}

/// Reduces the writes of one timeline after another to one row per key.
struct WriteFolder<'a> {
    store: &'a dyn StateStore,
    /// For each key, whether it is absent from the store, and its latest row.
    rows: HashMap<&'a [u8], (bool, FoldedRow<'a>), FixedState>,
    sorted: Vec<(&'a [u8], (bool, FoldedRow<'a>))>,
}

impl<'a> WriteFolder<'a> {
    fn fold_writes(
        &mut self,
        timeline: TimelineId,
        writes: impl Iterator<Item = (WriteKind, &'a [u8], &'a [u8])>,
        checkpoint: &mut Checkpoint,
    ) -> Result<(), StorageError> {
        let Self { store, rows, sorted } = self;
        for (kind, key, value) in writes {
            let row = match kind {
                WriteKind::Put | WriteKind::Insert => FoldedRow::Encoded(value),
                WriteKind::Patch => FoldedRow::Patched(match rows.get(key) {
                    Some((_, row)) => apply_patch(&row.to_row(), value),
                    None => apply_patch(&store.get_row(timeline, &Key::from(key))?, value),
                }),
            };
            rows.entry(key).or_insert((kind == WriteKind::Insert, FoldedRow::Encoded(&[]))).1 = row;
        }
        let row_count = rows.len();
        // The store sorts all rows, which takes one pass if those of each timeline are in order.
        sorted.extend(rows.drain());
        sorted.sort_unstable_by_key(|(key, _)| *key);
        for (key, (was_absent, row)) in sorted.drain(..) {
            let row = row.to_row();
            if !(was_absent && row.is_empty()) {
                checkpoint.write_row(timeline, Key::from(key), row);
            }
        }
        // Draining takes time in proportion to the capacity, which one hot timeline must not set for the rest.
        if row_count > 1024 {
            rows.shrink_to_fit();
        }
        Ok(())
    }
}

impl CheckpointJob {
    /// Iterates over the entries that a restart will no longer replay, for an archive.
    pub fn history_runs(&self) -> impl Iterator<Item = (TimelineId, HistoryRun)> {
        self.runs.iter().map(|(timeline, run)| (*timeline, HistoryRun(run.clone())))
    }

    /// Writes the state store and truncates the log. Then call [`crate::Replicator::handle_checkpoint_done`].
    pub fn execute(self, store: &dyn StateStore, log: &LogHandle) -> Result<(), StorageError> {
        let Self { mut checkpoint, runs, snapshot_writes, replicas, released_pins, hash_seed } = self;
        drop(released_pins);
        let mut folder =
            WriteFolder { store, rows: HashMap::with_hasher(FixedState::with_seed(hash_seed)), sorted: Vec::new() };
        for (timeline, run) in &runs {
            folder.fold_writes(*timeline, run.entries().flat_map(|(_, data)| decode_writes(data)), &mut checkpoint)?;
        }
        for (timeline, chunks) in &snapshot_writes {
            folder.fold_writes(*timeline, chunks.iter().flat_map(|chunk| split_writes(chunk)), &mut checkpoint)?;
        }
        drop(folder);
        drop(snapshot_writes);
        for (timeline, stored) in &replicas {
            checkpoint.set_replica_metadata(*timeline, Some(encode_metadata(stored)));
        }
        let log_start = checkpoint.log_start;
        store.apply_checkpoint(checkpoint)?;
        log.truncate_below(log_start);
        Ok(())
    }
}
