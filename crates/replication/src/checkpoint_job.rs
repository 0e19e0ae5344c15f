//! The work of the checkpoint thread: it folds entries and snapshot chunks into rows, and writes them to the state store.

use std::sync::Arc;

use bytes::Bytes;
use vatline_model::{Key, RowUpdate, TimelineId};
use vatline_storage::{Checkpoint, LogHandle, StateStore, StorageError};

use crate::{
    HistoryEntry, HistoryRun,
    entry::{decode_writes, split_writes},
    entry_log::EntryRun,
    folding::RowAccumulator,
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

/// Returns the effect of consecutive `entries` on the rows that precede the first, in order of key.
pub fn fold_entries<'a>(entries: impl IntoIterator<Item = HistoryEntry<'a>>, hash_seed: u64) -> Vec<(Key, RowUpdate)> {
    let writes = entries.into_iter().flat_map(|entry| decode_writes(entry.data));
    let rows = RowAccumulator::new(hash_seed).fold_writes(writes);
    rows.into_iter().map(|(key, row)| (key.into(), row.into_update())).collect()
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
        for (timeline, stored) in replicas {
            checkpoint.set_replica_metadata(timeline, Some(encode_metadata(&stored)));
        }
        let log_start = checkpoint.log_start;
        let runs = run_store_ids.into_iter().zip(&runs).map(|(store_id, (_, run))| (store_id, Some(run), &[][..]));
        let mut sources =
            Vec::from_iter(runs.chain(snapshot_writes.iter().map(|(store_id, chunks)| (*store_id, None, &chunks[..]))));
        sources.sort_by_key(|(store_id, ..)| *store_id);
        assert!(sources.is_sorted_by(|left, right| left.0 < right.0), "a replica has both entries and a snapshot");
        // The store takes the rows of each source while the CPU cache still has them, and none is copied before that.
        let mut accumulator = RowAccumulator::new(hash_seed);
        let mut rows = sources.iter().flat_map(|&(store_id, run, chunks)| {
            let rows = match run {
                Some(run) => {
                    run.prefetch_entries();
                    accumulator.fold_writes(run.payloads().flat_map(|payload| decode_writes(payload.data)))
                }
                None => accumulator.fold_writes(chunks.iter().flat_map(|chunk| split_writes(chunk))),
            };
            rows.into_iter().map(move |(key, row)| (store_id, key, row))
        });
        store.apply_checkpoint_after_rows(&mut rows, checkpoint)?;
        log.truncate_below(log_start);
        Ok(())
    }
}
