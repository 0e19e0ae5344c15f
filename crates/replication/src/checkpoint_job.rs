//! The work of the checkpoint thread: it folds entries and snapshot chunks into rows, and writes them to the state store.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use foldhash::fast::FixedState;
use vatline_model::{Key, RowUpdate, TimelineId};
use vatline_storage::{Checkpoint, LogHandle, LogSequence, StateStore, StorageError};

use crate::{
    HistoryEntry, HistoryRun,
    entry::{WriteKind, decode_writes, fold_write, split_writes},
    entry_log::EntryRun,
    record::{StoredReplica, encode_metadata},
    replicator::Pin,
};

/// Work for the checkpoint thread. At most one is outstanding.
pub struct CheckpointJob {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) runs: Vec<(TimelineId, Arc<EntryRun>)>,
    /// The id of the rows of each of `runs` in the state store.
    pub(crate) run_store_ids: Vec<TimelineId>,
    /// The entries of removed and replaced replicas. Their writes do not go to the state store.
    pub(crate) detached_runs: Vec<(TimelineId, Arc<EntryRun>)>,
    pub(crate) abandoned_runs: Option<Vec<(TimelineId, Arc<EntryRun>)>>,
    /// The chunks of incoming snapshots, by their id in the state store.
    pub(crate) snapshot_writes: Vec<(TimelineId, Vec<Bytes>)>,
    pub(crate) replicas: Vec<(TimelineId, StoredReplica)>,
    pub(crate) released_pins: Vec<Pin>,
    pub(crate) hash_seed: u64,
}

enum FoldedRow<'a> {
    Encoded(&'a [u8]),
    Patched(RowUpdate),
}

impl FoldedRow<'_> {
    fn into_update(self) -> RowUpdate {
        match self {
            Self::Encoded(value) => fold_write(|| None, WriteKind::Put, value),
            Self::Patched(update) => update,
        }
    }
}

/// Reduces the writes of one timeline after another to one row per key.
struct WriteAccumulator<'a> {
    /// For each key, whether it is absent from the store, and its latest row.
    rows: HashMap<&'a [u8], (bool, FoldedRow<'a>), FixedState>,
    sorted: Vec<(&'a [u8], (bool, FoldedRow<'a>))>,
}

impl<'a> WriteAccumulator<'a> {
    fn new(hash_seed: u64) -> Self {
        Self { rows: HashMap::with_hasher(FixedState::with_seed(hash_seed)), sorted: Vec::new() }
    }

    fn fold_writes(
        &mut self,
        timeline: TimelineId,
        writes: impl Iterator<Item = (WriteKind, &'a [u8], &'a [u8])>,
        checkpoint: &mut Checkpoint,
    ) {
        let Self { rows, sorted } = self;
        for (kind, key, value) in writes {
            if kind == WriteKind::Patch {
                let (was_absent, earlier) = rows.remove(key).unzip();
                let update = fold_write(|| earlier.map(FoldedRow::into_update), kind, value);
                rows.insert(key, (was_absent == Some(true), FoldedRow::Patched(update)));
            } else {
                let (_, row) = rows.entry(key).or_insert((kind == WriteKind::Insert, FoldedRow::Encoded(&[])));
                *row = FoldedRow::Encoded(value);
            }
        }
        let row_count = rows.len();
        // The store sorts all rows, which takes one pass if those of each timeline are in order.
        sorted.extend(rows.drain());
        sorted.sort_unstable_by_key(|(key, _)| *key);
        for (key, (was_absent, row)) in sorted.drain(..) {
            let update = row.into_update();
            if !(was_absent && update.is_deletion()) {
                checkpoint.rows.push((timeline, Key::from(key), update));
            }
        }
        // Draining takes time in proportion to the capacity, which one hot timeline must not set for the rest.
        if row_count > 1024 {
            rows.shrink_to_fit();
        }
    }
}

/// Returns the effect of consecutive `entries` on the rows that precede the first, in order of key.
pub fn fold_entries<'a>(entries: impl IntoIterator<Item = HistoryEntry<'a>>, hash_seed: u64) -> Vec<(Key, RowUpdate)> {
    let mut checkpoint = Checkpoint::new(LogSequence::FIRST);
    let writes = entries.into_iter().flat_map(|entry| decode_writes(entry.data));
    WriteAccumulator::new(hash_seed).fold_writes(TimelineId::default(), writes, &mut checkpoint);
    checkpoint.rows.into_iter().map(|(_, key, update)| (key, update)).collect()
}

impl CheckpointJob {
    /// Returns `Some` in the first job after a missed rollback. These runs, and those of all earlier jobs, must no longer be served.
    pub fn abandoned_runs(&self) -> Option<impl Iterator<Item = (TimelineId, HistoryRun)>> {
        Some(self.abandoned_runs.as_ref()?.iter().map(|(timeline, run)| (*timeline, HistoryRun(run.clone()))))
    }

    /// Iterates over the entries that a restart will no longer replay, for an archive.
    pub fn history_runs(&self) -> impl Iterator<Item = (TimelineId, HistoryRun)> {
        self.detached_runs.iter().chain(&self.runs).map(|(timeline, run)| (*timeline, HistoryRun(run.clone())))
    }

    /// Writes the state store and truncates the log. Then call [`crate::Replicator::handle_checkpoint_done`].
    pub fn execute(self, store: &dyn StateStore, log: &LogHandle) -> Result<(), StorageError> {
        let Self { mut checkpoint, runs, run_store_ids, snapshot_writes, replicas, released_pins, hash_seed, .. } =
            self;
        drop(released_pins);
        let mut accumulator = WriteAccumulator::new(hash_seed);
        for ((_, run), store_id) in runs.iter().zip(run_store_ids) {
            let writes = run.payloads().flat_map(|payload| decode_writes(payload.data));
            accumulator.fold_writes(store_id, writes, &mut checkpoint);
        }
        for (timeline, chunks) in &snapshot_writes {
            accumulator.fold_writes(*timeline, chunks.iter().flat_map(|chunk| split_writes(chunk)), &mut checkpoint);
        }
        drop(accumulator);
        drop(snapshot_writes);
        for (timeline, stored) in replicas {
            checkpoint.set_replica_metadata(timeline, Some(encode_metadata(&stored)));
        }
        let log_start = checkpoint.log_start;
        store.apply_checkpoint(checkpoint)?;
        log.truncate_below(log_start);
        Ok(())
    }
}
