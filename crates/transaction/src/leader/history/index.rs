//! Finds the changes of some keys without passing over all others.
//!
//! Commits do not maintain the index. A read that would be slow without it adds the entries that it lacks.

use std::{collections::BTreeSet, ops::Range};

use vatline_model::{Key, KeyRange, Timestamp, drop_in_background};

use super::{Change, Entry, History};

/// Up to this many comparisons, a read passes over all entries.
const MAX_UNINDEXED_COST: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct KeyIndex {
    /// The key and the number of each entry in `numbers`.
    entries: BTreeSet<(Key, usize)>,
    numbers: Range<usize>,
}

impl KeyIndex {
    /// `number` is that of the oldest entry of the history.
    pub fn discard_entry(&mut self, key: Key, number: usize) {
        if self.numbers.contains(&number) {
            self.entries.remove(&(key, number));
            self.numbers.start += 1;
        }
    }
}

/// A subset of a history that has at least the changes of the selected keys.
pub(crate) struct Selection<'a> {
    history: &'a History,
    /// It has all of the oldest entries, up to this count.
    older_count: usize,
    /// The indexes of its other entries, in ascending order.
    indexes: Vec<usize>,
}

impl<'a> Selection<'a> {
    /// Iterates over the changes, last applied first, each with the node's clock at that time.
    pub fn iter_entries(&self) -> impl Iterator<Item = (Timestamp, &'a Change)> {
        self.iter_selected().map(|Entry { clock, change, .. }| (*clock, change))
    }

    fn iter_selected(&self) -> impl Iterator<Item = &'a Entry> {
        let indexes = (0..self.older_count).chain(self.indexes.iter().copied()).rev();
        indexes.map(|index| &self.history.entries[index])
    }

    /// Like [`Self::skips_read_turn`], if any other change may be read too.
    pub fn may_skip_turn_with_other_reads(&self, timestamp: Timestamp, is_read: impl Fn(&Change) -> bool) -> bool {
        self.iter_selected().take_while(|entry| entry.clock > timestamp).any(|entry| {
            let is_out_of_order = match entry.change.committed_at <= timestamp {
                true => entry.preceding_commits.of_all > timestamp,
                false => entry.clock <= self.history.last_inversion_clock,
            };
            is_out_of_order && is_read(&entry.change)
        })
    }

    /// Returns true if a snapshot at `timestamp` includes a change that `is_read` selects, and omits an earlier turn that
    /// has such a change or is large.
    pub fn skips_read_turn(&self, timestamp: Timestamp, is_read: impl Fn(&Change) -> bool) -> bool {
        let entries = self.iter_selected().take_while(|entry| entry.clock > timestamp);
        let is_omitted = |entry: &Entry| entry.change.committed_at > timestamp;
        let mut from_last_included =
            entries.filter(|entry| is_read(&entry.change)).skip_while(|entry| is_omitted(entry));
        from_last_included.any(|entry| is_omitted(entry) || entry.preceding_commits.of_large > timestamp)
    }

    /// Iterates over the changes that committed after `timestamp`, last applied first. It must be at least the floor.
    pub fn iter_changes_after(&self, timestamp: Timestamp) -> impl Iterator<Item = &'a Change> {
        assert!(timestamp >= self.history.floor, "timestamp={timestamp:?} is below floor={:?}", self.history.floor);
        let candidates = self.iter_entries().take_while(move |(clock, _)| *clock > timestamp);
        candidates.map(|(_, change)| change).filter(move |change| change.committed_at > timestamp)
    }
}

impl History {
    /// Selects `keys` and `ranges` for a read at `timestamp` or later.
    pub fn select_changes<'a>(
        &self,
        timestamp: Timestamp,
        keys: impl ExactSizeIterator<Item = &'a Key>,
        ranges: impl ExactSizeIterator<Item = &'a KeyRange>,
    ) -> Selection<'_> {
        let entry_count = self.entries.len();
        let max_unindexed_count = MAX_UNINDEXED_COST.max(keys.len()) / (1 + ranges.len());
        if self.entries.iter().nth_back(max_unindexed_count).is_none_or(|entry| entry.clock <= timestamp) {
            return Selection { history: self, older_count: entry_count, indexes: Vec::new() };
        }
        let older_count = self.entries.partition_point(|entry| entry.clock <= timestamp);
        let (start, end) = (self.discarded_count + older_count, self.discarded_count + entry_count);
        let mut index = self.index.borrow_mut();
        if index.numbers.end <= start {
            drop_in_background(std::mem::replace(
                &mut *index,
                KeyIndex { entries: BTreeSet::new(), numbers: start..start },
            ));
        }
        for number in (start..index.numbers.start).chain(index.numbers.end..end) {
            index.entries.insert((self.entries[number - self.discarded_count].change.key.clone(), number));
        }
        index.numbers = start.min(index.numbers.start)..end;

        let key_bounds = keys.map(|key| (key.clone(), start)..(key.clone(), end));
        let range_bounds =
            ranges.filter(|range| !range.is_empty()).map(|range| (range.start.clone(), 0)..(range.end.clone(), 0));
        let numbers =
            key_bounds.chain(range_bounds).flat_map(|bounds| index.entries.range(bounds)).map(|(_, number)| *number);
        let numbers: BTreeSet<_> = numbers.filter(|&number| number >= start).collect();
        let indexes = numbers.into_iter().map(|number| number - self.discarded_count).collect();
        Selection { history: self, older_count, indexes }
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::leader::history::Difference;

    fn get_key(number: u64) -> Key {
        Key::from(&(number * 7919 % 1000).to_be_bytes()[..])
    }

    #[test]
    fn selection_has_every_change_of_its_keys_and_few_others() {
        let mut history = History::new(Timestamp(0));
        for round in 0..20 {
            for clock in (round * 5000..(round + 1) * 5000).map(Timestamp) {
                let (key, difference) = (get_key(clock.0), Difference::Columns(Vec::new()));
                let change = Change { key, difference, logged_at: clock, committed_at: clock, sequencer: None };
                history.byte_count += super::super::get_entry_bytes(&change);
                let (applied_at, preceding_commits) = Default::default();
                history.entries.push_back(Entry { change, clock, applied_at, preceding_commits });
            }
            history.discard_oldest(if round == 12 { 30_000 } else { 2000 });
            for age in [2500, 9000, 4000].into_iter().filter(|_| round % 5 != 3) {
                let timestamp = Timestamp(((round + 1) * 5000).saturating_sub(age)).max(history.floor);
                let key = get_key(round + age);
                let [start, end] = [round * 40, round * 40 + 3].map(|bound| Key::from(&bound.to_be_bytes()[..]));
                let range = KeyRange { start, end };
                let is_expected = |change: &&Change| {
                    change.committed_at > timestamp && (change.key == key || range.contains(&change.key))
                };
                let expected = history.entries.iter().rev().map(|entry| &entry.change).filter(is_expected);
                let selection = history.select_changes(timestamp, [&key].into_iter(), [&range, &range].into_iter());
                let get_time = |change: &Change| change.committed_at;
                assert!(selection.iter_changes_after(timestamp).map(get_time).eq(expected.map(get_time)));
                assert!(!selection.indexes.is_empty());
            }
        }
        history.discard_oldest(history.entries.len());
        assert!(history.index.borrow().entries.is_empty());
    }
}
