//! A map by attempt id, in one allocation.
//!
//! Attempts arrive and end in about the order of their ids, so insertions and removals are near the ends of a sorted queue. Most
//! timelines have one attempt or none, for which a tree would allocate a node of eleven.

use std::collections::VecDeque;

use crate::AttemptId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct AttemptMap<V>(VecDeque<(AttemptId, V)>);

impl<V> Default for AttemptMap<V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<V> AttemptMap<V> {
    fn search(&self, id: AttemptId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&id, |(other, _)| *other)
    }

    pub fn contains(&self, id: AttemptId) -> bool {
        self.search(id).is_ok()
    }

    pub fn get(&self, id: AttemptId) -> Option<&V> {
        self.search(id).ok().map(|index| &self.0[index].1)
    }

    pub fn get_mut(&mut self, id: AttemptId) -> Option<&mut V> {
        self.search(id).ok().map(|index| &mut self.0[index].1)
    }

    pub fn first(&self) -> Option<&(AttemptId, V)> {
        self.0.front()
    }

    pub fn insert(&mut self, id: AttemptId, value: V) {
        match self.search(id) {
            Ok(index) => self.0[index].1 = value,
            Err(index) => {
                if self.0.is_empty() {
                    self.0.reserve_exact(1);
                }
                self.0.insert(index, (id, value))
            }
        }
    }

    pub fn remove(&mut self, id: AttemptId) -> Option<V> {
        let (_, value) = self.0.remove(self.search(id).ok()?)?;
        self.release_capacity();
        Some(value)
    }

    /// Removes the first entries, up to one for which `is_removed` is false.
    pub fn remove_while(&mut self, is_removed: impl Fn(AttemptId) -> bool) {
        self.0.drain(..self.0.partition_point(|(id, _)| is_removed(*id)));
        self.release_capacity();
    }

    /// A node leads thousands of timelines, and the capacity of a burst would stay with each.
    fn release_capacity(&mut self) {
        if self.0.len() <= self.0.capacity() / 8 {
            self.0.shrink_to(2 * self.0.len());
        }
    }
}

impl<V> FromIterator<(AttemptId, V)> for AttemptMap<V> {
    fn from_iter<I: IntoIterator<Item = (AttemptId, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(id, value)| map.insert(id, value));
        map
    }
}
