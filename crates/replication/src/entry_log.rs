//! The entries that one replica holds in memory, and the state that applying them yields.
//!
//! Entries are packed into runs, so that they need no allocation of their own and a checkpoint can take all applied
//! entries of a replica in constant time.
//!
//! # Invariants
//! - Runs are consecutive. Sealed runs hold only applied entries, and are in the state store or in the running job.
//! - `first_index - 1 <= checkpointed_index <= open.base.index <= applied.index <= last_index`.
//! - `applied.index` is at the end of a payload, so all fragments of a batch are in one run.

use std::{collections::VecDeque, mem, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{
    Timestamp,
    admin::replication::{ChainPosition, TurnDescription},
    prefetch::{prefetch_bytes, prefetch_fields},
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Membership,
    entry::{Payload, count_turns, decode_extent, is_batch},
};

const TYPICAL_ENTRY_BYTES: usize = 224;
/// A sealed run that is mostly unused gives up its capacity beyond this.
const MAX_SPARE_BYTES: usize = 64 << 10;
const MIN_EXTRAPOLATED_RUN_BYTES: usize = 4 << 20;
const MAX_PREFETCHED_RUN_BYTES: usize = 128 << 10;
/// The number of entries between those at which a reader can start.
const SEEK_INTERVAL: u64 = 64;

/// Everything except the rows that the entries up to `index` determine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub index: u64,
    pub term: u64,
    pub turn_count: u64,
    /// A chain of XXH3-128 hashes over the non-empty batches. It detects divergence, not forgery.
    pub digest: u128,
    pub clock: Timestamp,
    pub membership: Arc<Membership>,
}

impl AppliedState {
    pub fn new(membership: Arc<Membership>) -> Self {
        Self { index: 0, term: 0, turn_count: 0, digest: 0, clock: Timestamp(0), membership }
    }

    pub fn get_position(&self) -> ChainPosition {
        ChainPosition { entry_index: self.index, turn_count: self.turn_count, digest: self.digest }
    }

    /// Returns true if the payload changed the membership.
    pub fn apply_payload(&mut self, LoggedPayload { last_index, term, data }: LoggedPayload) -> bool {
        let payload = Payload::decode(data);
        self.apply_summary(EntrySummary::new(term, &payload));
        self.index = last_index;
        let Payload::Membership(membership) = payload else { return false };
        self.membership = Arc::new(membership);
        true
    }

    fn apply_summary(&mut self, summary: EntrySummary) {
        self.index += 1;
        self.term = summary.term;
        self.clock = self.clock.max(summary.clock);
        self.turn_count += summary.turn_count;
        self.digest = summary.content_hash.map_or(self.digest, |hash| chain_digest(self.digest, hash));
    }
}

/// The effect of an entry on an [`AppliedState`], apart from the membership.
#[derive(Clone, Copy)]
struct EntrySummary {
    term: u64,
    clock: Timestamp,
    turn_count: u64,
    /// `None` unless the entry is a batch with content.
    content_hash: Option<u128>,
}

impl EntrySummary {
    fn new(term: u64, payload: &Payload) -> Self {
        let Payload::Batch(batch) = payload else {
            return Self { term, clock: Timestamp(0), turn_count: 0, content_hash: None };
        };
        let content_hash = (!batch.is_empty()).then(|| xxh3_128(batch.content));
        Self { term, clock: batch.clock, turn_count: batch.get_turn_count(), content_hash }
    }
}

fn summarize_batch(term: u64, data: &[u8]) -> Option<EntrySummary> {
    is_batch(data).then(|| EntrySummary::new(term, &Payload::decode(data)))
}

pub(crate) fn chain_digest(digest: u128, value: u128) -> u128 {
    xxh3_128([digest.to_le_bytes(), value.to_le_bytes()].as_flattened())
}

pub(crate) fn format_digest(digest: u128) -> String {
    format!("{digest:032x}")
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct EntryHeader {
    term: u64,
    end_offset: usize,
}

/// The content of one entry, or of all fragments of a batch.
#[derive(Clone, Copy)]
pub(crate) struct LoggedPayload<'a> {
    pub last_index: u64,
    /// That of the entry at `last_index`.
    pub term: u64,
    pub data: &'a [u8],
}

/// Consecutive entries, and the state before the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EntryRun {
    pub base: AppliedState,
    headers: Vec<EntryHeader>,
    #[serde(with = "serde_bytes")]
    data: Vec<u8>,
}

impl EntryRun {
    pub fn new(base: AppliedState) -> Self {
        Self { base, headers: Vec::new(), data: Vec::new() }
    }

    pub fn last_index(&self) -> u64 {
        self.base.index + self.headers.len() as u64
    }

    pub fn get_data_bytes(&self) -> usize {
        self.data.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.data.capacity() + self.headers.capacity() * size_of::<EntryHeader>()
    }

    /// Starts to load the first entries, for a pass over all. The hardware detects such a pass only after many misses.
    pub fn prefetch_entries(&self) {
        prefetch_bytes(self.headers.as_ptr().cast(), size_of_val(&self.headers[..]).min(MAX_PREFETCHED_RUN_BYTES));
        prefetch_bytes(self.data.as_ptr(), self.data.len().min(MAX_PREFETCHED_RUN_BYTES));
    }

    /// Returns the offset at which the entry after `index` starts.
    fn get_end_offset(&self, index: u64) -> usize {
        ((index - self.base.index) as usize).checked_sub(1).map_or(0, |position| self.headers[position].end_offset)
    }

    #[inline]
    fn get_entry(&self, index: u64) -> (u64, &[u8]) {
        let header = self.headers[(index - self.base.index - 1) as usize];
        (header.term, &self.data[self.get_end_offset(index - 1)..header.end_offset])
    }

    /// Returns the payload that starts at `index`, unless the run ends before it does. The fragments of an unfinished
    /// batch count as part of the empty entry that begins the next term.
    #[inline]
    fn get_payload(&self, index: u64) -> Option<LoggedPayload<'_>> {
        let (term, data) = (index <= self.last_index()).then(|| self.get_entry(index))?;
        let (entry_count, offset) = decode_extent(data);
        let last_index = index + entry_count - 1;
        for later_index in index + 1..=last_index {
            let later_term = self.headers.get((later_index - self.base.index - 1) as usize)?.term;
            if later_term != term {
                return Some(LoggedPayload { last_index: later_index, term: later_term, data: &[] });
            }
        }
        let data = &self.data[self.get_end_offset(index - 1) + offset..self.get_end_offset(last_index)];
        Some(LoggedPayload { last_index, term, data })
    }

    fn payloads_after(&self, index: u64) -> impl Iterator<Item = LoggedPayload<'_>> {
        std::iter::successors(self.get_payload(index + 1), |payload| self.get_payload(payload.last_index + 1))
    }

    pub fn payloads(&self) -> impl Iterator<Item = LoggedPayload<'_>> {
        self.payloads_after(self.base.index)
    }

    /// Stores the entry at `index`, and discards any entries that were at or after it.
    pub fn put_entry(&mut self, index: u64, term: u64, data: &[u8]) {
        let (base_index, last_index) = (self.base.index, self.last_index());
        assert!(
            base_index < index && index <= last_index + 1,
            "index={index} does not continue the log from base_index={base_index} to last_index={last_index}"
        );
        if index <= last_index {
            self.truncate_after(index - 1);
        }
        self.data.extend_from_slice(data);
        self.headers.push(EntryHeader { term, end_offset: self.data.len() });
    }

    /// Makes room for an entry of `byte_count` bytes. A large run grows at once by `growth_factor`, to its expected final
    /// size, because each doubling would copy it and fault in its pages again. At most `remaining_bytes` can follow.
    pub fn reserve_entry(&mut self, byte_count: usize, growth_factor: f64, remaining_bytes: usize) {
        let required_bytes = self.data.len() + byte_count;
        if required_bytes > self.data.capacity().max(MIN_EXTRAPOLATED_RUN_BYTES) {
            let expected_bytes = ((required_bytes as f64 * growth_factor) as usize)
                .clamp(required_bytes, required_bytes + remaining_bytes);
            self.data.reserve(expected_bytes - self.data.len());
        }
    }

    fn truncate_after(&mut self, index: u64) {
        self.data.truncate(self.get_end_offset(index));
        self.headers.truncate((index - self.base.index) as usize);
    }

    /// Returns the position after the entry at `index`, which can be the base's.
    pub fn compute_position(&self, index: u64) -> ChainPosition {
        let mut state = self.base.clone();
        for payload in self.payloads().take_while(|payload| payload.last_index <= index) {
            state.apply_payload(payload);
        }
        state.get_position()
    }

    /// Iterates over the turns of the entries up to `last_index`, starting with the turn `from_turn_index`.
    pub fn turns(&self, from_turn_index: u64, last_index: u64) -> impl Iterator<Item = TurnDescription> {
        let mut state = self.base.clone();
        let payloads = self.payloads().take_while(move |payload| payload.last_index <= last_index);
        let batches = payloads.filter_map(move |payload| {
            let first_turn_index = state.turn_count + 1;
            state.apply_payload(payload);
            match Payload::decode(payload.data) {
                Payload::Batch(batch) if state.turn_count >= from_turn_index => {
                    Some((first_turn_index, state.digest, batch))
                }
                _ => None,
            }
        });
        batches.flat_map(move |(first_turn_index, digest, batch)| {
            let turns = (first_turn_index..).zip(batch.turns()).filter(move |turn| turn.0 >= from_turn_index);
            turns.map(move |(index, turn)| TurnDescription {
                index,
                digest: crate::compute_turn_digest(digest, index),
                timestamp: turn.timestamp,
                root: turn.root,
                object: turn.object.to_string(),
                method: String::from_utf8_lossy(turn.method).into_owned(),
                error: turn.get_error(),
            })
        })
    }
}

/// The fields up to `last_term` are those that each entry uses; see [`Self::prefetch_hot_fields`].
#[derive(Clone)]
#[repr(C)]
pub(crate) struct EntryLog {
    pub applied: AppliedState,
    open: EntryRun,
    /// Of the entry after `applied.index`, if that is a batch and was summarized while it was in the CPU cache.
    next_summary: Option<EntrySummary>,
    /// The entry count and byte count to reserve for the open run, from those of the last sealed run. Most of the bytes
    /// are reserved later than the entries, at a time that differs between timelines.
    capacity_hint: (usize, usize),
    last_term: u64,
    /// The state store holds the writes of all entries up to here.
    pub checkpointed_index: u64,
    first_index: u64,
    sealed: VecDeque<Arc<EntryRun>>,
    /// The states after some applied entries of `open`, so that a reader need not hash it from its start.
    seek_points: Vec<AppliedState>,
}

impl EntryLog {
    /// `run` starts where the rows in the state store end.
    pub fn new(run: EntryRun) -> Self {
        Self {
            applied: run.base.clone(),
            checkpointed_index: run.base.index,
            first_index: run.base.index + 1,
            last_term: run.headers.last().map_or(run.base.term, |header| header.term),
            next_summary: None,
            seek_points: Vec::new(),
            open: run,
            sealed: VecDeque::new(),
            capacity_hint: (0, 0),
        }
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn last_index(&self) -> u64 {
        self.open.last_index()
    }

    pub fn last_term(&self) -> u64 {
        self.last_term
    }

    /// The entries that no checkpoint has taken.
    pub fn open_run(&self) -> &EntryRun {
        &self.open
    }

    #[inline]
    pub fn prefetch_hot_fields(&self) {
        prefetch_fields(&self.applied, &self.last_term);
    }

    /// Starts to load the memory that the next entry is written to.
    pub fn prefetch_tail(&self) {
        prefetch_bytes(self.open.headers.as_ptr_range().end.cast(), size_of::<EntryHeader>());
        prefetch_bytes(self.open.data.as_ptr_range().end, TYPICAL_ENTRY_BYTES);
    }

    pub fn get_unapplied_bytes(&self) -> usize {
        if self.applied.index == self.last_index() {
            return 0;
        }
        self.get_bytes_after(self.applied.index)
    }

    /// `index` must be at least `applied.index`.
    pub fn get_bytes_after(&self, index: u64) -> usize {
        self.open.data.len() - self.open.get_end_offset(index)
    }

    /// Returns `None` if the entry is compacted or does not exist.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        if index > self.last_index() || index + 1 < self.first_index {
            None
        } else if index == self.last_index() || (index >= self.applied.index && self.last_term == self.applied.term) {
            Some(self.last_term)
        } else {
            let run = self.find_run(index + 1);
            Some(if index == run.base.index { run.base.term } else { run.get_entry(index).0 })
        }
    }

    /// Iterates over `(term, data)` of retained entries.
    fn entries(&self, indexes: RangeInclusive<u64>) -> impl Iterator<Item = (u64, &[u8])> {
        indexes.map(|index| self.find_run(index).get_entry(index))
    }

    /// Returns the payload that starts at the retained entry `index`.
    pub fn get_applied_payload(&self, index: u64) -> LoggedPayload<'_> {
        self.find_run(index).get_payload(index).expect("an applied payload is complete")
    }

    pub fn unapplied_payloads(&self) -> impl Iterator<Item = LoggedPayload<'_>> {
        self.open.payloads_after(self.applied.index)
    }

    fn find_run(&self, index: u64) -> &EntryRun {
        if index > self.open.base.index {
            &self.open
        } else {
            &self.sealed[self.sealed.partition_point(|run| run.last_index() < index)]
        }
    }

    pub fn put_entry(&mut self, index: u64, term: u64, data: &[u8]) {
        assert!(index > self.applied.index, "index={index} overwrites applied_index={}", self.applied.index);
        let (open, (entry_count, byte_count)) = (&mut self.open, self.capacity_hint);
        if entry_count > 0 {
            open.headers.reserve(entry_count);
            // One small entry after a few large ones must not reserve their size.
            let byte_count = byte_count.min(entry_count * 4 * data.len().max(TYPICAL_ENTRY_BYTES));
            // All runs are sealed together. If all reserved their whole size now, the page faults would stall the shard.
            open.data.reserve(byte_count * (1 + open.base.digest as usize % 8) / 64);
            self.capacity_hint = (0, byte_count);
        } else if byte_count > 0 && open.data.len() + data.len() > open.data.capacity() {
            open.data.reserve(byte_count.saturating_sub(open.data.len()));
            self.capacity_hint = (0, 0);
        }
        self.open.put_entry(index, term, data);
        self.last_term = term;
        if index == self.applied.index + 1 {
            self.next_summary = summarize_batch(term, data);
        }
    }

    /// Applies the next payload if it ends at or before `commit_index`, and returns whether it changed the membership.
    pub fn apply_next_payload(&mut self, commit_index: u64) -> Option<bool> {
        let mut has_new_membership = false;
        if self.applied.index >= commit_index {
            return None;
        } else if let Some(summary) = self.next_summary.take() {
            self.applied.apply_summary(summary);
        } else {
            let payload = self.open.get_payload(self.applied.index + 1);
            has_new_membership =
                self.applied.apply_payload(payload.filter(|payload| payload.last_index <= commit_index)?);
        }
        if (self.applied.index - self.open.base.index).is_multiple_of(SEEK_INTERVAL) {
            self.seek_points.push(self.applied.clone());
        }
        // A follower learns of a commit with the next entry, which it has then just stored.
        if self.applied.index + 1 == self.last_index() {
            let (term, data) = self.open.get_entry(self.last_index());
            self.next_summary = summarize_batch(term, data);
        }
        Some(has_new_membership)
    }

    /// Moves the applied entries of the open run to a sealed one, for a checkpoint.
    pub fn seal_applied_entries(&mut self) -> Option<Arc<EntryRun>> {
        if self.applied.index == self.open.base.index {
            return None;
        }
        let mut unapplied = EntryRun::new(self.applied.clone());
        for (term, data) in self.entries(self.applied.index + 1..=self.last_index()) {
            unapplied.put_entry(unapplied.last_index() + 1, term, data);
        }
        let mut run = mem::replace(&mut self.open, unapplied);
        run.truncate_after(self.applied.index);
        self.seek_points = Vec::new();
        if run.data.capacity() - run.data.len() > MAX_SPARE_BYTES.max(run.data.len()) {
            run.data.shrink_to_fit();
        }
        self.capacity_hint = (run.headers.len() * 5 / 4, run.data.len() * 5 / 4);
        let run = Arc::new(run);
        self.sealed.push_back(run.clone());
        Some(run)
    }

    /// Records that the state store holds all sealed runs.
    pub fn mark_checkpointed(&mut self) {
        self.checkpointed_index = self.open.base.index;
    }

    /// Drops the checkpointed runs that end at or before `index`.
    pub fn compact_through(&mut self, index: u64) {
        while let Some(run) = self.sealed.pop_front_if(|run| run.last_index() <= index.min(self.checkpointed_index)) {
            self.first_index = run.last_index() + 1;
        }
    }

    /// Iterates over the retained runs that checkpoints have taken, oldest first.
    pub fn sealed_runs(&self) -> impl DoubleEndedIterator<Item = &Arc<EntryRun>> {
        self.sealed.iter()
    }

    pub fn get_checkpointed_state(&self) -> &AppliedState {
        &self.find_run(self.checkpointed_index + 1).base
    }

    /// Copies the applied entries after `start`, or after the last checkpoint if `start` is no later state of this log.
    pub fn copy_applied_entries(&self, start: &AppliedState) -> EntryRun {
        let is_in_log = (self.checkpointed_index + 1..=self.applied.index).contains(&start.index)
            && self.get_term(start.index) == Some(start.term);
        let mut run = EntryRun::new(if is_in_log { start } else { self.get_checkpointed_state() }.clone());
        let indexes = run.base.index + 1..=self.applied.index;
        run.data.reserve_exact(self.entries(indexes.clone()).map(|(_, data)| data.len()).sum());
        self.entries(indexes).for_each(|(term, data)| run.put_entry(run.last_index() + 1, term, data));
        run
    }

    pub fn count_unapplied_turns(&self) -> u64 {
        self.unapplied_payloads().map(|payload| count_turns(payload.data)).sum()
    }

    /// Copies applied entries of the open run until they have `max_bytes` and a turn. It omits the first entries if all
    /// their turns are before `from_turn_index` or before `since`.
    pub fn copy_open_entries(&self, from_turn_index: u64, since: Timestamp, max_bytes: usize) -> EntryRun {
        let is_omitted = |state: &AppliedState| state.turn_count < from_turn_index || state.clock < since;
        if is_omitted(&self.applied) {
            return EntryRun::new(self.applied.clone());
        }
        let earlier_points = &self.seek_points[..self.seek_points.partition_point(is_omitted)];
        let mut run = EntryRun::new(earlier_points.last().unwrap_or(&self.open.base).clone());
        let mut state = run.base.clone();
        for payload in
            self.open.payloads_after(state.index).take_while(|payload| payload.last_index <= self.applied.index)
        {
            state.apply_payload(payload);
            if is_omitted(&state) {
                run.base = state.clone();
                continue;
            }
            for (term, data) in self.entries(run.last_index() + 1..=state.index) {
                run.put_entry(run.last_index() + 1, term, data);
            }
            if run.data.len() >= max_bytes && state.turn_count > run.base.turn_count {
                break;
            }
        }
        run
    }

    /// Returns the state after the last payload that ends at or before `index`, if later entries are applied and retained. It adds
    /// the size of the entries that it hashes to `hashed_bytes`.
    pub fn compute_earlier_state(&self, index: u64, hashed_bytes: &mut usize) -> Option<AppliedState> {
        let run = (self.first_index - 1..self.applied.index).contains(&index).then(|| self.find_run(index + 1))?;
        let earlier_points = &self.seek_points[..self.seek_points.partition_point(|state| state.index <= index)];
        let mut state = earlier_points.last().unwrap_or(&run.base).clone();
        *hashed_bytes += run.get_end_offset(index) - run.get_end_offset(state.index);
        for payload in run.payloads_after(state.index).take_while(|payload| payload.last_index <= index) {
            state.apply_payload(payload);
        }
        Some(state)
    }

    /// Returns the position before the first retained entry.
    pub fn get_retained_start(&self) -> ChainPosition {
        self.find_run(self.first_index).base.get_position()
    }

    /// Iterates over the retained, applied turns from `from_turn_index` on.
    pub fn turns(&self, from_turn_index: u64) -> impl Iterator<Item = TurnDescription> {
        let runs = || self.sealed.iter().map(|run| &**run).chain([&self.open]);
        let end_states = runs().skip(1).map(|next_run| &next_run.base).chain([&self.applied]);
        let runs = runs().zip(end_states).filter(move |(_, end)| end.turn_count >= from_turn_index);
        runs.flat_map(move |(run, end)| run.turns(from_turn_index, end.index))
    }
}

impl raft::Storage for EntryLog {
    /// Only the membership. The caller of `Raft::new` loads the term, the vote and the commit index.
    fn initial_state(&self) -> raft::Result<raft::RaftState> {
        Ok(raft::RaftState::new(Default::default(), crate::replica::build_conf_state(&self.applied.membership)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: raft::GetEntriesContext,
    ) -> raft::Result<Vec<raft::eraftpb::Entry>> {
        let mut remaining_bytes = max_size.into().unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        for (index, (term, data)) in (low..).zip(self.entries(low..=high - 1)) {
            let byte_count = (data.len() + size_of::<EntryHeader>()) as u64;
            if byte_count > remaining_bytes && !entries.is_empty() {
                break;
            }
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            entries.push(raft::eraftpb::Entry {
                index,
                term,
                data: Bytes::copy_from_slice(data),
                ..Default::default()
            });
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.get_term(index).ok_or_else(|| raft::StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.first_index)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.open.last_index())
    }

    /// Snapshots are streamed outside `raft`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<raft::eraftpb::Snapshot> {
        Err(raft::StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_run() -> EntryRun {
        let membership =
            Membership { version: 0, term: 0, members: Default::default(), target: Default::default(), generation: 0 };
        EntryRun::new(AppliedState::new(Arc::new(membership)))
    }

    #[test]
    fn a_run_from_a_checkpoint_grows_by_no_more_than_the_remaining_log() {
        let mut run = create_run();
        run.put_entry(1, 1, &vec![0; 2 * MIN_EXTRAPOLATED_RUN_BYTES]);
        run.reserve_entry(40, 5e6, 1000);
        assert!((2 * MIN_EXTRAPOLATED_RUN_BYTES + 40..=4 * MIN_EXTRAPOLATED_RUN_BYTES).contains(&run.data.capacity()));
    }

    #[test]
    fn entries_exceed_max_size_only_if_there_is_one() {
        let mut log = EntryLog::new(create_run());
        for (index, byte_count) in (1..).zip([100, 100, 5000, 100]) {
            log.put_entry(index, 1, &vec![0; byte_count]);
        }
        let count_entries =
            |low| raft::Storage::entries(&log, low, 5, 1000, raft::GetEntriesContext::empty(false)).unwrap().len();
        assert_eq!([1, 2, 3].map(count_entries), [2, 1, 1]);
    }
}
