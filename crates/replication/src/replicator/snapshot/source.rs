//! The content of a snapshot: rows in order of key, interleaved with the writes of checkpointed entries.
//!
//! Rows are read from the state store while checkpoints change it, so they belong to different indexes. Writes set
//! absolute values, so replaying them over a row that already has some of them ends with the right row.
//!
//! # Invariants
//! - Every row is read at a checkpoint at or after `index`. So it has the writes that were skipped for its key.
//! - No row is read at a checkpoint after `end`. So the writes up to `end` bring every row to exactly that state.

use std::ops::ControlFlow;

use vatline_model::{Scan, TimelineId};
use vatline_storage::StateReader;

use super::get_full_range;
use crate::{
    entry::{WriteKind, decode_writes, encode_write},
    entry_log::{AppliedState, EntryLog, LoggedPayload},
    row_cache::expect_readable,
};

pub(super) struct SnapshotSource {
    /// The writes of the entries up to here have been read or skipped.
    pub index: u64,
    /// The rows that have not been read.
    scan: Scan,
    /// The state that the snapshot ends with. It is known once all rows have been read.
    end: Option<AppliedState>,
}

impl SnapshotSource {
    pub fn new(log: &EntryLog) -> Self {
        Self { index: log.checkpointed_index, scan: Scan::forward(get_full_range(), u32::MAX), end: None }
    }

    /// Returns the snapshot's state, if nothing is left to read.
    pub fn get_final_state(&self) -> Option<&AppliedState> {
        self.end.as_ref().filter(|end| end.index == self.index)
    }

    /// Returns false if `log` has dropped entries that the snapshot needs.
    pub fn is_continued_by(&self, log: &EntryLog) -> bool {
        log.first_index() <= self.index + 1
    }

    pub fn has_due_writes(&self, log: &EntryLog) -> bool {
        self.index < self.end.as_ref().map_or(log.checkpointed_index, |end| end.index)
    }

    /// Appends about `max_bytes` of rows to `output`, and returns their size.
    pub fn read_rows(
        &mut self,
        (store, timeline): (&dyn StateReader, TimelineId),
        log: &EntryLog,
        max_bytes: usize,
        output: &mut Vec<u8>,
    ) -> usize {
        let (mut byte_count, mut continuation) = (0, None);
        // Deleted rows count too, so that one call takes a bounded time.
        expect_readable(store.visit_rows(timeline, &self.scan.range, false, &mut |key, row| {
            if !row.is_empty() {
                encode_write(output, WriteKind::Put, &key, &row.to_bytes());
            }
            byte_count += key.len() + row.get_byte_count();
            if byte_count <= max_bytes {
                return ControlFlow::Continue(());
            }
            continuation = Some(key);
            ControlFlow::Break(())
        }));
        self.scan.range.start = match continuation {
            Some(last_key) => last_key.get_successor(),
            None => {
                // The running checkpoint job can already be visible in the store.
                self.end = Some(log.open_run().base.clone());
                self.scan.range.end.clone()
            }
        };
        byte_count
    }

    /// Takes about `max_bytes` of the due entries, and appends their writes to rows that have been read to `output`.
    pub fn read_writes(&mut self, log: &EntryLog, max_bytes: usize, output: &mut Vec<u8>) {
        let mut byte_count = 0;
        while byte_count < max_bytes && self.has_due_writes(log) {
            let LoggedPayload { last_index, data, .. } = log.get_applied_payload(self.index + 1);
            self.index = last_index;
            byte_count += data.len();
            for (kind, key, value) in decode_writes(data).filter(|(_, key, _)| *key < &*self.scan.range.start) {
                // The recipient can have a newer row where the leader had none.
                encode_write(output, if kind == WriteKind::Insert { WriteKind::Put } else { kind }, key, value);
            }
        }
    }
}
