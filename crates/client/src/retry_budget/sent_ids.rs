//! The caller-chosen ids that this client has sent recently. A call with one of them is a repeat, which no budget limits.

use std::{hash::BuildHasher, mem};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use vatline_model::TransactionId;

const GENERATION_SIZE: usize = 100_000;

/// The hashes of the current and of the previous generation.
#[derive(Default)]
pub(crate) struct SentIds(Mutex<[FxHashSet<u64>; 2]>);

impl SentIds {
    pub fn contains(&self, id: &TransactionId) -> bool {
        let hash = FxBuildHasher.hash_one(id);
        self.0.lock().iter().any(|generation| generation.contains(&hash))
    }

    pub fn insert(&self, id: &TransactionId) {
        let [current, previous] = &mut *self.0.lock();
        if current.len() == GENERATION_SIZE {
            mem::swap(current, previous);
            current.clear();
        }
        current.insert(FxBuildHasher.hash_one(id));
    }

    pub fn remove(&self, id: &TransactionId) {
        self.0.lock()[0].remove(&FxBuildHasher.hash_one(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_is_kept_for_one_to_two_generations() {
        let (ids, create_id) = (SentIds::default(), |index: usize| TransactionId::Keyed(index.to_string()));
        (0..=2 * GENERATION_SIZE).for_each(|index| ids.insert(&create_id(index)));
        assert_eq!([GENERATION_SIZE - 1, GENERATION_SIZE].map(|index| ids.contains(&create_id(index))), [false, true]);
    }
}
