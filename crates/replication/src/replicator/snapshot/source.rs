//! The content of a snapshot: rows in order of key, interleaved with the writes of checkpointed entries.
//!
//! Rows are read from the state store while checkpoints change it, so they belong to different indexes. Writes set
//! absolute values, so replaying them over a row that already has some of them ends with the right row.
//!
//! # Invariants
//! - Every row is read at a checkpoint at or after `index`. So it has the writes that were skipped for its key.
//! - No row is read at a checkpoint after `end`. So the writes up to `end` bring every row to exactly that state.
//! - `index` does not advance between the start of a read and the chunk with its rows.

use std::ops::ControlFlow;

use vatline_model::{Key, KeyRange, TimelineId};
use vatline_storage::{RowReader, StorageError};

use super::get_full_range;
use crate::{
    entry::{WriteKind, decode_writes, encode_write},
    entry_log::{AppliedState, EntryLog, LoggedPayload},
    message::{LogPosition, SnapshotPosition},
};

/// The stored rows for one chunk.
pub(crate) struct ChunkRows {
    writes: Vec<u8>,
    pub byte_count: usize,
    /// `None` if they are the last.
    next_key: Option<Key>,
}

impl ChunkRows {
    /// Reads about `max_bytes` from the start of `range`.
    pub fn read(
        store: &dyn RowReader,
        store_id: TimelineId,
        range: KeyRange,
        max_bytes: usize,
    ) -> Result<Self, StorageError> {
        let mut rows = Self { writes: Vec::new(), byte_count: 0, next_key: None };
        // Deleted rows count too, so that one call takes a bounded time.
        store.visit_rows(store_id, &range, false, &mut |key, row| {
            if !row.is_empty() {
                encode_write(&mut rows.writes, WriteKind::Put, &key, &row.to_bytes());
            }
            rows.byte_count += key.len() + row.get_byte_count();
            if rows.byte_count <= max_bytes {
                return ControlFlow::Continue(());
            }
            rows.next_key = Some(key.get_successor());
            ControlFlow::Break(())
        })?;
        Ok(rows)
    }
}

enum NextRows {
    Unread,
    Reading,
    /// With the latest state that they can belong to.
    Read(ChunkRows, Box<AppliedState>),
}

pub(super) struct SnapshotSource {
    pub position: SnapshotPosition,
    next_rows: NextRows,
    /// The state that the snapshot ends with. It is known once all rows have been taken.
    end: Option<AppliedState>,
}

impl SnapshotSource {
    /// The state store must have `position.newest_entry`.
    pub fn new(position: SnapshotPosition) -> Self {
        Self { position, next_rows: NextRows::Unread, end: None }
    }

    /// Returns the snapshot's state, if nothing is left to read.
    pub fn get_final_state(&self) -> Option<&AppliedState> {
        self.end.as_ref().filter(|end| end.index == self.position.index)
    }

    /// Returns false if `log` has dropped entries that the snapshot needs.
    pub fn is_continued_by(&self, log: &EntryLog) -> bool {
        log.first_index() <= self.position.index + 1
    }

    pub fn has_due_writes(&self, log: &EntryLog) -> bool {
        !self.has_started_read()
            && self.position.index < self.end.as_ref().map_or(log.checkpointed_index, |end| end.index)
    }

    pub fn can_start_read(&self) -> bool {
        !self.has_started_read() && self.end.is_none()
    }

    /// Returns true from [`Self::start_read`] to [`Self::take_rows`].
    pub fn has_started_read(&self) -> bool {
        !matches!(self.next_rows, NextRows::Unread)
    }

    pub fn has_rows(&self) -> bool {
        matches!(self.next_rows, NextRows::Read(..))
    }

    /// Returns the range for [`ChunkRows::read`].
    pub fn start_read(&mut self) -> KeyRange {
        self.next_rows = NextRows::Reading;
        let end = get_full_range().end;
        KeyRange { start: self.position.next_key.clone().unwrap_or_else(|| end.clone()), end }
    }

    pub fn finish_read(&mut self, rows: ChunkRows, log: &EntryLog) {
        // The running checkpoint job can already be visible in the store.
        self.next_rows = NextRows::Read(rows, Box::new(log.open_run().base.clone()));
    }

    /// Returns the rows that were read as writes.
    pub fn take_rows(&mut self) -> Vec<u8> {
        let NextRows::Read(rows, state) = std::mem::replace(&mut self.next_rows, NextRows::Unread) else {
            unreachable!("the caller has checked has_rows");
        };
        self.position.newest_entry = LogPosition { term: state.term, index: state.index };
        self.end = rows.next_key.is_none().then_some(*state);
        self.position.next_key = rows.next_key;
        rows.writes
    }

    /// Takes about `max_bytes` of the due entries, and appends their writes to rows that have been read to `output`.
    pub fn read_writes(&mut self, log: &EntryLog, max_bytes: usize, output: &mut Vec<u8>) {
        let mut byte_count = 0;
        while byte_count < max_bytes && self.has_due_writes(log) {
            let LoggedPayload { last_index, data, .. } = log.get_applied_payload(self.position.index + 1);
            self.position.index = last_index;
            let term = log.get_term(last_index).expect("the log has the entry");
            self.position.newest_entry = self.position.newest_entry.max(LogPosition { term, index: last_index });
            byte_count += data.len();
            let next_key = self.position.next_key.as_deref();
            for (kind, key, value) in decode_writes(data).filter(|(_, key, _)| next_key.is_none_or(|next| *key < next))
            {
                // The recipient can have a newer row where the leader had none.
                encode_write(output, if kind == WriteKind::Insert { WriteKind::Put } else { kind }, key, value);
            }
        }
    }
}
