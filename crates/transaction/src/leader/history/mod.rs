//! The recent changes of a timeline, from which queries reconstruct earlier rows.

mod change;
mod index;

use std::{cell::RefCell, collections::VecDeque, time::Duration};

use vatline_model::{Key, MemoryPressure, Now, Timestamp, prefetch::prefetch_queue_ends};

pub(crate) use self::change::Change;
pub(super) use self::{change::Difference, index::Selection};
use super::Leader;
use crate::{Host, cells::Footprint, services::Services, timers::LeaderTimer};

/// What the histories of a node's timelines have in common.
#[derive(Debug, Default)]
pub(crate) struct HistoryAccount {
    pub byte_count: usize,
    /// Until when row history is kept for long queries.
    long_query_deadline: Duration,
}

impl HistoryAccount {
    pub const LONG_QUERY_EXTENSION: Duration = Duration::from_secs(10);

    pub fn extend_retention(&mut self, now: Now) {
        self.long_query_deadline = now.monotonic + Self::LONG_QUERY_EXTENSION;
    }
}

/// How long history is kept on a node that a long query has recently reached.
pub(super) const LONG_RETENTION: Duration = Duration::from_secs(120);
/// Above this size on one node, long queries no longer extend the retention, whatever the memory budget.
const MAX_EXTENDED_BYTES: usize = 1 << 30;
/// One trim frees at most this many changes, which takes about 0.1 ms, and continues after [`TRIM_PAUSE`].
const MAX_TRIMMED_COUNT: usize = 1024;
const TRIM_PAUSE: Duration = Duration::from_millis(1);

fn get_entry_bytes(change: &Change) -> usize {
    size_of::<Entry>() + change.difference.get_byte_count()
}

/// Returns the size of the node's histories above which they discard changes early, so that queries may have to restart.
fn get_max_history_bytes(services: &Services) -> usize {
    let memory = &services.settings.memory;
    memory.get_shard_bytes() / if memory.get_pressure() == MemoryPressure::Exhausted { 32 } else { 8 }
}

#[derive(Debug)]
struct Entry {
    change: Change,
    /// The node's clock when the change was applied. It ascends, and is at least `committed_at`.
    clock: Timestamp,
    applied_at: Duration,
    preceding_commits: MaxCommits,
}

/// The highest commit timestamps of the turns so far. Turns are in the order of their decisions, not of their timestamps.
#[derive(Clone, Copy, Debug, Default)]
struct MaxCommits {
    of_all: Timestamp,
    /// Of the footprints that are applied in parts, whose changes can follow those of later turns.
    of_large: Timestamp,
}

#[derive(Debug)]
pub(super) struct History {
    entries: VecDeque<Entry>,
    /// The lowest timestamp that can be read.
    floor: Timestamp,
    /// The `clock` of the last entry that was discarded.
    discarded_clock: Option<Timestamp>,
    max_commits: MaxCommits,
    /// The `clock` of the last entry whose commit timestamp is below that of an earlier turn.
    last_inversion_clock: Timestamp,
    /// The number of the first of `entries`.
    discarded_count: usize,
    index: RefCell<index::KeyIndex>,
    byte_count: usize,
}

impl History {
    pub fn new(floor: Timestamp) -> Self {
        Self {
            entries: VecDeque::new(),
            floor,
            discarded_clock: None,
            max_commits: MaxCommits::default(),
            last_inversion_clock: Timestamp::default(),
            discarded_count: 0,
            index: RefCell::default(),
            byte_count: 0,
        }
    }

    /// Takes in that a footprint will be applied in parts. Its turn may precede that of every later change.
    pub fn record_large_commit(&mut self, committed_at: Timestamp) {
        let MaxCommits { of_all, of_large } = self.max_commits;
        self.max_commits = MaxCommits { of_all: of_all.max(committed_at), of_large: of_large.max(committed_at) };
    }

    pub fn get_floor(&self) -> Timestamp {
        self.floor
    }

    /// Returns the node's clock when the last discarded change was applied.
    pub fn get_discarded_clock(&self) -> Timestamp {
        self.discarded_clock.unwrap_or_default()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn prefetch_ends(&self) {
        prefetch_queue_ends(&self.entries);
    }

    /// Returns the number of bytes freed.
    fn discard_oldest(&mut self, count: usize) -> usize {
        let mut freed_bytes = 0;
        for _ in 0..count {
            let Entry { change, clock, .. } = self.entries.pop_front().expect("count is at most the length");
            self.discarded_clock = Some(clock);
            self.floor = self.floor.max(change.committed_at);
            freed_bytes += get_entry_bytes(&change);
            self.index.get_mut().discard_entry(change.key, self.discarded_count);
            self.discarded_count += 1;
        }
        self.byte_count -= freed_bytes;
        freed_bytes
    }

    /// Returns the clock of the last change that may have a requested key and can still be lost. The log has committed all
    /// that were applied before `committed_clock`.
    pub fn find_uncommitted_change(
        &self,
        committed_clock: Timestamp,
        is_requested: impl Fn(&Key) -> bool,
    ) -> Option<Timestamp> {
        let mut candidates = self.entries.iter().rev().take_while(|entry| entry.clock >= committed_clock);
        let entry = candidates.find(|entry| is_requested(&entry.change.key));
        entry.map(|entry| entry.clock).or(self.discarded_clock.filter(|&clock| clock >= committed_clock))
    }
}

impl Leader {
    /// Returns false if this leader knows that it has applied no change of `reads` above `timestamp`.
    pub fn may_have_changed(&self, reads: &Footprint, timestamp: Timestamp) -> bool {
        let (keys, ranges) = (reads.rows.iter().map(|(key, _)| key), reads.scans.iter().map(|scan| &scan.range));
        timestamp < self.history.floor
            || (self.history.select_changes(timestamp, keys, ranges).iter_changes_after(timestamp))
                .any(|change| change.affects_reads(reads))
    }

    pub(super) fn record_change(&mut self, services: &mut Services, host: &Host, change: Change) {
        services.read_registry.report_change(&mut services.router, self.timeline, &change);
        if self.history.entries.is_empty() {
            self.schedule(services, host, services.settings.history_retention, LeaderTimer::TrimHistory);
        }
        let added_bytes = get_entry_bytes(&change);
        // The larger a history is, the earlier it yields, so that one timeline does not restart the queries of others.
        let max_bytes = get_max_history_bytes(services);
        for _ in 0..self.history.entries.len().min(MAX_TRIMMED_COUNT) {
            if services.history.byte_count + self.history.byte_count <= 2 * max_bytes {
                break;
            }
            services.history.byte_count -= self.history.discard_oldest(1);
        }
        self.history.byte_count += added_bytes;
        services.history.byte_count += added_bytes;
        let preceding_commits = self.history.max_commits;
        self.history.max_commits.of_all = preceding_commits.of_all.max(change.committed_at);
        let (clock, applied_at) = (services.clock.get_latest(), host.now.monotonic);
        if change.committed_at < preceding_commits.of_all {
            self.history.last_inversion_clock = clock;
        }
        let entry = Entry { change, clock, applied_at, preceding_commits };
        self.history.entries.push_back(entry);
    }

    pub(super) fn trim_history(&mut self, services: &mut Services, host: &Host) {
        let now = host.now.monotonic;
        let is_extended = now < services.history.long_query_deadline
            && services.history.byte_count < get_max_history_bytes(services).min(MAX_EXTENDED_BYTES);
        let retention = if is_extended { LONG_RETENTION } else { services.settings.history_retention };
        let history = &mut self.history;
        let is_expired = |entry: &&Entry| entry.applied_at + retention <= now;
        let expired_count = history.entries.iter().take(MAX_TRIMMED_COUNT).take_while(is_expired).count();
        services.history.byte_count -= history.discard_oldest(expired_count);
        if history.entries.len() <= history.entries.capacity() / 8 {
            history.entries.shrink_to(history.entries.len() * 2);
        }
        if !history.entries.is_empty() {
            let is_unfinished = expired_count == MAX_TRIMMED_COUNT;
            let delay = if is_unfinished { TRIM_PAUSE } else { services.settings.history_retention / 2 };
            self.schedule(services, host, delay, LeaderTimer::TrimHistory);
        }
    }
}
