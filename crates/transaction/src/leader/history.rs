//! The recent changes of a timeline, from which queries reconstruct earlier rows.
//!
//! Additions to one counter are applied in the order of their decisions, which need not be that of their timestamps. A
//! change is therefore undone by column: an addition is subtracted, and any other write is reverted.

use std::{collections::VecDeque, time::Duration};

use vatline_model::{
    Key, Row, Timestamp, decode_counter, encode_counter,
    prefetch::{PREFETCH_GROUP_SIZE, prefetch_queue_ends},
};

use super::Leader;
use crate::{Host, shared::Shared, timers::LeaderTimer};

/// How long history is kept on a node that a long query has recently reached.
pub(super) const LONG_RETENTION: Duration = Duration::from_secs(120);
/// Above this size on one node, long queries no longer extend the retention.
const MAX_HISTORY_BYTES: usize = 1 << 30;
/// One trim frees at most this many changes, which takes about 0.1 ms, and continues after [`TRIM_PAUSE`].
const MAX_TRIMMED_COUNT: usize = 1024;
const TRIM_PAUSE: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Change {
    pub key: Key,
    pub before: Row,
    pub after: Row,
    pub added_columns: Box<[Key]>,
    pub logged_at: Timestamp,
    pub committed_at: Timestamp,
}

impl Change {
    /// Returns `row` without this change. Later changes that conflict with it must have been undone.
    pub fn undo(&self, row: &Row) -> Row {
        if *row == self.after {
            return self.before.clone();
        }
        let mut names: Vec<&[u8]> = self.before.columns().chain(self.after.columns()).map(|(name, _)| name).collect();
        names.sort_unstable();
        names.dedup();
        let revert = |name: &[u8]| {
            let (before, after) = (self.before.get_column(name), self.after.get_column(name));
            if before == after {
                None
            } else if self.added_columns.iter().any(|column| **column == *name) {
                let delta = decode_counter(after).wrapping_sub(decode_counter(before));
                Some(Some(encode_counter(decode_counter(row.get_column(name)).wrapping_sub(delta)).to_vec()))
            } else {
                Some(before.map(<[u8]>::to_vec))
            }
        };
        let changes: Vec<_> = names.into_iter().filter_map(|name| Some((name, revert(name)?))).collect();
        row.with_changes(changes.iter().map(|(name, value)| (*name, value.as_deref())))
    }

    fn get_byte_count(&self) -> usize {
        size_of::<Entry>() + self.before.get_byte_count()
    }
}

#[derive(Debug)]
struct Entry {
    change: Change,
    /// The node's clock when the change was applied. It ascends, and is at least `committed_at`.
    clock: Timestamp,
    applied_at: Duration,
}

#[derive(Debug)]
pub(super) struct History {
    entries: VecDeque<Entry>,
    /// The lowest timestamp that can be read.
    floor: Timestamp,
    byte_count: usize,
}

impl History {
    pub fn new(floor: Timestamp) -> Self {
        Self { entries: VecDeque::new(), floor, byte_count: 0 }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn prefetch_ends(&self) {
        prefetch_queue_ends(&self.entries);
    }

    /// Returns the number of bytes freed.
    fn discard_oldest(&mut self, count: usize) -> usize {
        let prefetch_rows = |Entry { change, .. }: &Entry| {
            change.before.prefetch_reference_count();
            change.after.prefetch_reference_count();
        };
        self.entries.iter().take(count.min(PREFETCH_GROUP_SIZE)).for_each(prefetch_rows);
        let mut freed_bytes = 0;
        for remaining_count in (0..count).rev() {
            if remaining_count >= PREFETCH_GROUP_SIZE {
                prefetch_rows(&self.entries[PREFETCH_GROUP_SIZE]);
            }
            let Entry { change, .. } = self.entries.pop_front().expect("count is at most the length");
            self.floor = self.floor.max(change.committed_at);
            freed_bytes += change.get_byte_count();
        }
        self.byte_count -= freed_bytes;
        freed_bytes
    }

    /// Iterates over the changes that committed after `timestamp`, last applied first. `None` if some are discarded.
    pub fn iter_changes_after(&self, timestamp: Timestamp) -> Option<impl Iterator<Item = &Change>> {
        let candidates = self.entries.iter().rev().take_while(move |entry| entry.clock > timestamp);
        let changes = candidates.map(|entry| &entry.change).filter(move |change| change.committed_at > timestamp);
        (timestamp >= self.floor).then_some(changes)
    }
}

impl Leader {
    pub(super) fn record_change(&mut self, shared: &mut Shared, host: &Host, change: Change) {
        if self.history.entries.is_empty() {
            self.schedule(shared, host, shared.settings.history_retention, LeaderTimer::TrimHistory);
        }
        self.history.byte_count += change.get_byte_count();
        shared.history_bytes += change.get_byte_count();
        let entry = Entry { change, clock: shared.clock.get_latest(), applied_at: host.now.monotonic };
        self.history.entries.push_back(entry);
    }

    pub(super) fn trim_history(&mut self, shared: &mut Shared, host: &Host) {
        let now = host.now.monotonic;
        let is_extended = now < shared.long_query_deadline && shared.history_bytes < MAX_HISTORY_BYTES;
        let retention = if is_extended { LONG_RETENTION } else { shared.settings.history_retention };
        let history = &mut self.history;
        let is_expired = |entry: &&Entry| entry.applied_at + retention <= now;
        let expired_count = history.entries.iter().take(MAX_TRIMMED_COUNT).take_while(is_expired).count();
        shared.history_bytes -= history.discard_oldest(expired_count);
        if history.entries.len() <= history.entries.capacity() / 8 {
            history.entries.shrink_to(history.entries.len() * 2);
        }
        if !history.entries.is_empty() {
            let is_unfinished = expired_count == MAX_TRIMMED_COUNT;
            let delay = if is_unfinished { TRIM_PAUSE } else { shared.settings.history_retention / 2 };
            self.schedule(shared, host, delay, LeaderTimer::TrimHistory);
        }
    }
}
