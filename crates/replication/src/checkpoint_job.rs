//! The work of the checkpoint thread: it folds entries into rows, and writes them to the state store.

use std::{collections::HashMap, sync::Arc};

use foldhash::fast::FixedState;
use vatline_model::{Key, Row, TimelineId};
use vatline_storage::{Checkpoint, LogHandle, StateStore, StorageError};

use crate::{
    HistoryRun,
    entry::{WriteKind, apply_patch, decode_row, decode_writes},
    entry_log::EntryRun,
    record::{StoredReplica, encode_metadata},
};

/// Work for the checkpoint thread. At most one is outstanding.
pub struct CheckpointJob {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) runs: Vec<(TimelineId, Arc<EntryRun>)>,
    pub(crate) replicas: Vec<(TimelineId, StoredReplica)>,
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

impl CheckpointJob {
    /// Iterates over the entries that a restart will no longer replay, for an archive.
    pub fn history_runs(&self) -> impl Iterator<Item = (TimelineId, HistoryRun)> {
        self.runs.iter().map(|(timeline, run)| (*timeline, HistoryRun(run.clone())))
    }

    /// Writes the state store and truncates the log. Then call [`crate::Replicator::handle_checkpoint_done`].
    pub fn execute(self, store: &dyn StateStore, log: &LogHandle) -> Result<(), StorageError> {
        let Self { mut checkpoint, runs, replicas, hash_seed } = self;
        // For each key, whether it is absent from the store, and its latest row.
        let mut folded = HashMap::<&[u8], (bool, FoldedRow), _>::with_hasher(FixedState::with_seed(hash_seed));
        let mut sorted = Vec::new();
        for (timeline, run) in &runs {
            for (kind, key, value) in run.entries().flat_map(|(_, data)| decode_writes(data)) {
                let row = match kind {
                    WriteKind::Put | WriteKind::Insert => FoldedRow::Encoded(value),
                    WriteKind::Patch => FoldedRow::Patched(match folded.get(key) {
                        Some((_, row)) => apply_patch(&row.to_row(), value),
                        None => apply_patch(&store.get_row(*timeline, &Key::from(key))?, value),
                    }),
                };
                folded.entry(key).or_insert((kind == WriteKind::Insert, FoldedRow::Encoded(&[]))).1 = row;
            }
            let row_count = folded.len();
            // The store sorts all rows, which takes one pass if those of each timeline are in order.
            sorted.extend(folded.drain());
            sorted.sort_unstable_by_key(|(key, _)| *key);
            for (key, (was_absent, row)) in sorted.drain(..) {
                let row = row.to_row();
                if !(was_absent && row.is_empty()) {
                    checkpoint.write_row(*timeline, Key::from(key), row);
                }
            }
            // Draining takes time in proportion to the capacity, which one hot timeline must not set for the rest.
            if row_count > 1024 {
                folded.shrink_to_fit();
            }
        }
        for (timeline, stored) in &replicas {
            checkpoint.set_replica_metadata(*timeline, Some(encode_metadata(stored)));
        }
        let log_start = checkpoint.log_start;
        store.apply_checkpoint(checkpoint)?;
        log.truncate_below(log_start);
        Ok(())
    }
}
