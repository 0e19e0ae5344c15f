//! Sets of interned values, which compare and hash by address.

use std::ptr;

use internment::Intern;

/// Sorted by address, so that equal sets are equal vectors.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct InternSet<T: Eq + std::hash::Hash + Send + Sync + 'static>(Vec<Intern<T>>);

impl<T: Eq + std::hash::Hash + Send + Sync> InternSet<T> {
    pub fn iter(&self) -> impl Iterator<Item = Intern<T>> {
        self.0.iter().copied()
    }

    pub fn contains(&self, value: Intern<T>) -> bool {
        self.find_index(value).is_ok()
    }

    /// Returns true if `value` is new.
    pub fn insert(&mut self, value: Intern<T>) -> bool {
        self.find_index(value).map_err(|index| self.0.insert(index, value)).is_err()
    }

    fn find_index(&self, value: Intern<T>) -> Result<usize, usize> {
        self.0.binary_search_by_key(&ptr::from_ref(value.as_ref()), |other| ptr::from_ref(other.as_ref()))
    }
}

impl<T: Eq + std::hash::Hash + Send + Sync> Default for InternSet<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Eq + std::hash::Hash + Send + Sync> FromIterator<Intern<T>> for InternSet<T> {
    fn from_iter<I: IntoIterator<Item = Intern<T>>>(values: I) -> Self {
        let mut set = Self::default();
        values.into_iter().for_each(|value| _ = set.insert(value));
        set
    }
}
