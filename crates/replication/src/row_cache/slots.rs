//! The hash table of a row cache. A large one has shards, which grow one at a time: rehashing a million slots at once
//! takes over 100 ms.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use smallvec::{SmallVec, smallvec};
use vatline_model::Key;

const MAX_UNSHARDED_SLOT_COUNT: usize = 16_384;
const SHARD_COUNT: usize = 128;

pub(super) type Shard<Slot> = IndexMap<Key, Slot, FixedState>;

pub(super) struct SlotTable<Slot> {
    /// One, or [`SHARD_COUNT`].
    pub shards: SmallVec<[Shard<Slot>; 1]>,
}

impl<Slot> SlotTable<Slot> {
    pub fn new(hash_seed: u64) -> Self {
        Self { shards: smallvec![IndexMap::with_hasher(FixedState::with_seed(hash_seed))] }
    }

    /// Returns `usize::MAX` for a table that has ever been large.
    pub fn get_unsharded_len(&self) -> usize {
        if let [shard] = &self.shards[..] { shard.len() } else { usize::MAX }
    }

    #[inline]
    pub fn hash_key(&self, key: &Key) -> u64 {
        self.shards[0].hasher().hash_one(key)
    }

    /// A shard itself uses the lowest and the highest bits of `hash`.
    #[inline]
    pub fn get_shard_index(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.shards.len() - 1)
    }

    #[inline]
    fn find_shard_index(&self, key: &Key) -> usize {
        if self.shards.len() == 1 { 0 } else { self.get_shard_index(self.hash_key(key)) }
    }

    #[inline]
    pub fn get_shard(&self, key: &Key) -> &Shard<Slot> {
        &self.shards[self.find_shard_index(key)]
    }

    #[inline]
    pub fn get_shard_mut(&mut self, key: &Key) -> &mut Shard<Slot> {
        let index = self.find_shard_index(key);
        &mut self.shards[index]
    }

    pub fn split_if_large(&mut self) {
        let [shard] = &mut self.shards[..] else { return };
        if shard.len() > MAX_UNSHARDED_SLOT_COUNT {
            let (hasher, slots) = (shard.hasher().clone(), std::mem::take(shard));
            self.shards = (0..SHARD_COUNT).map(|_| IndexMap::with_hasher(hasher.clone())).collect();
            for (key, slot) in slots {
                self.get_shard_mut(&key).insert(key, slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_table_keeps_every_slot_in_small_shards() {
        let (mut table, get_key) = (SlotTable::new(1), |number: u32| Key::from(&number.to_be_bytes()[..]));
        for number in 0..100_000 {
            table.get_shard_mut(&get_key(number)).insert(get_key(number), number);
            table.split_if_large();
        }
        assert!((0..100_000).all(|number| table.get_shard(&get_key(number))[&get_key(number)] == number));
        assert!(table.shards.iter().all(|shard| shard.len() < 2 * 100_000 / SHARD_COUNT));
    }
}
