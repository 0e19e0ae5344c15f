//! The map behind a workspace. Most hold a few entries for one execution, and consecutive lookups repeat a key.
//!
//! A `BTreeMap` would allocate a node for 11 entries and shift them at each insertion. Here entries stay where they
//! were appended, and an ordered index is built only when the table grows or a range is read.

use std::{collections::BTreeMap, ops::Range, vec};

/// The number of entries that are searched linearly before the index is built.
const MAX_UNINDEXED_COUNT: usize = 12;
const INITIAL_CAPACITY: usize = 8;

#[derive(Debug)]
pub(super) struct Table<K, V> {
    /// In the order of insertion.
    entries: Vec<(K, V)>,
    /// Either empty, or the position of every entry.
    index: BTreeMap<K, usize>,
    /// The position that `get_or_insert` returned last.
    recent_position: usize,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { entries: Vec::new(), index: BTreeMap::new(), recent_position: 0 }
    }
}

impl<K: Clone + Ord, V: Default> Table<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        let position = if self.index.is_empty() { self.search_entries(key) } else { self.index.get(key).copied() };
        position.map(|position| &self.entries[position].1)
    }

    #[inline]
    pub fn get_or_insert(&mut self, key: &K) -> &mut V {
        if self.entries.get(self.recent_position).is_none_or(|(recent, _)| recent != key) {
            self.recent_position = self.find_or_append(key);
        }
        &mut self.entries[self.recent_position].1
    }

    fn find_or_append(&mut self, key: &K) -> usize {
        let end = self.entries.len();
        if end >= MAX_UNINDEXED_COUNT {
            self.build_index();
        }
        let position = if self.index.is_empty() {
            self.search_entries(key).unwrap_or(end)
        } else {
            *self.index.entry(key.clone()).or_insert(end)
        };
        if position == end {
            if end == 0 {
                self.entries = Vec::with_capacity(INITIAL_CAPACITY);
            }
            self.entries.push((key.clone(), V::default()));
        }
        position
    }

    fn search_entries(&self, key: &K) -> Option<usize> {
        self.entries.iter().position(|(other, _)| other == key)
    }

    fn build_index(&mut self) {
        if self.index.is_empty() {
            self.index = self.entries.iter().enumerate().map(|(position, (key, _))| (key.clone(), position)).collect();
        }
    }

    /// Iterates in the order of insertion.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.entries.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    /// Iterates in ascending order.
    pub fn iter_range(&mut self, range: Range<K>) -> impl Iterator<Item = &(K, V)> {
        self.build_index();
        self.index.range(range).map(|(_, &position)| &self.entries[position])
    }

    /// Moves the entries whose key `is_selected` to a new table.
    pub fn extract_entries(&mut self, is_selected: impl Fn(&K) -> bool) -> Self {
        self.index.clear();
        Self { entries: self.entries.extract_if(.., |(key, _)| is_selected(key)).collect(), ..Self::default() }
    }

    pub fn into_sorted(mut self) -> Vec<(K, V)> {
        self.entries.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        self.entries
    }
}

/// Iterates in the order of insertion.
impl<K, V> IntoIterator for Table<K, V> {
    type Item = (K, V);
    type IntoIter = vec::IntoIter<(K, V)>;

    fn into_iter(self) -> Self::IntoIter {
        self.entries.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn table_matches_an_ordered_map(operations in vec((0..30u8, 0..20u8), 0..60)) {
            let (mut table, mut expected) = (Table::<u8, u32>::default(), BTreeMap::<u8, u32>::new());
            for (key, selector) in operations {
                prop_assert_eq!(table.get(&key), expected.get(&key));
                if selector == 0 {
                    let range = expected.range(key..key + 9).map(|(&key, &value)| (key, value));
                    prop_assert!(table.iter_range(key..key + 9).copied().eq(range));
                } else if selector == 1 {
                    let extracted = table.extract_entries(|other| other % 7 == key % 7).into_sorted();
                    let selected = expected.extract_if(.., |other, _| other % 7 == key % 7);
                    prop_assert_eq!(extracted, Vec::from_iter(selected));
                } else {
                    *table.get_or_insert(&key) += u32::from(selector);
                    *expected.entry(key).or_default() += u32::from(selector);
                }
            }
            prop_assert_eq!(table.into_sorted(), Vec::from_iter(expected));
        }
    }
}
