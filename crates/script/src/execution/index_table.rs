//! Finds the index of a key in a list that only grows. Most executions have a few, for which hashing costs more than a search.

use std::hash::Hash;

use rustc_hash::FxHashMap;

const MAX_SEARCHED_COUNT: usize = 12;

pub struct IndexTable<K> {
    /// The first entries.
    searched: Vec<(K, usize)>,
    hashed: FxHashMap<K, usize>,
}

impl<K> Default for IndexTable<K> {
    fn default() -> Self {
        Self { searched: Vec::new(), hashed: FxHashMap::default() }
    }
}

impl<K: Eq + Hash> IndexTable<K> {
    #[inline]
    pub fn get(&self, key: &K) -> Option<usize> {
        match self.searched.iter().find(|(other, _)| other == key) {
            Some(&(_, index)) => Some(index),
            None if self.hashed.is_empty() => None,
            None => self.hashed.get(key).copied(),
        }
    }

    /// `key` must be absent.
    #[inline]
    pub fn insert(&mut self, key: K, index: usize) {
        if self.searched.len() < MAX_SEARCHED_COUNT {
            self.searched.push((key, index));
        } else {
            self.hashed.insert(key, index);
        }
    }

    pub fn remove(&mut self, key: &K) {
        self.searched.retain(|(other, _)| other != key);
        self.hashed.remove(key);
    }

    #[inline]
    pub fn clear(&mut self) {
        self.searched.clear();
        self.hashed.clear();
    }
}
