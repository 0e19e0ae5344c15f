//! The hash table of a row cache. A large one has shards, which grow one at a time: rehashing a million slots at once
//! takes over 100 ms.
//!
//! A lookup loads one bucket and one slot, and the address of each is known before it is loaded. So a group of lookups
//! can prefetch both, which the tables of `std` and `indexmap` do not allow.
//!
//! # Invariants
//! - A shard has no bucket, or a power of two of which at most three quarters are occupied.
//! - No vacant bucket lies between an occupied one and the home bucket of its hash (linear probing).

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::FixedState;
use smallvec::{SmallVec, smallvec};
use vatline_model::{Key, prefetch::prefetch_value};

const MAX_UNSHARDED_SLOT_COUNT: usize = 16_384;
const SHARD_COUNT: usize = 128;
const MIN_BUCKET_COUNT: usize = 8;

/// The indexes of a shard and of a slot in it.
pub(crate) type SlotPosition = (usize, usize);

/// The low half selects the bucket, and the high half the shard.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash(u64);

#[derive(Clone, Copy)]
struct Bucket {
    low_hash: u32,
    slot_index: u32,
}

impl Bucket {
    const VACANT: Self = Self { low_hash: 0, slot_index: u32::MAX };

    fn is_vacant(self) -> bool {
        self.slot_index == u32::MAX
    }
}

struct Shard<Slot> {
    buckets: Box<[Bucket]>,
    slots: Vec<(Key, Slot)>,
}

impl<Slot> Shard<Slot> {
    fn new() -> Self {
        Self { buckets: Box::default(), slots: Vec::new() }
    }

    /// Returns the index of the first bucket with `low_hash` whose slot `is_match` selects.
    #[inline]
    fn find_bucket(&self, low_hash: u32, is_match: impl Fn(usize) -> bool) -> Option<usize> {
        let mask = self.buckets.len().wrapping_sub(1);
        let mut index = low_hash as usize & mask;
        loop {
            let bucket = self.buckets.get(index).filter(|bucket| !bucket.is_vacant())?;
            if bucket.low_hash == low_hash && is_match(bucket.slot_index as usize) {
                return Some(index);
            }
            index = (index + 1) & mask;
        }
    }

    fn insert_bucket(&mut self, bucket: Bucket) {
        let mask = self.buckets.len() - 1;
        let mut index = bucket.low_hash as usize & mask;
        while !self.buckets[index].is_vacant() {
            index = (index + 1) & mask;
        }
        self.buckets[index] = bucket;
    }

    /// Shifts the later buckets of the probe sequence back, so that no tombstone remains.
    fn remove_bucket(&mut self, mut vacant_index: usize) {
        let mask = self.buckets.len() - 1;
        let mut index = (vacant_index + 1) & mask;
        while !self.buckets[index].is_vacant() {
            let home_distance = index.wrapping_sub(self.buckets[index].low_hash as usize) & mask;
            if home_distance >= index.wrapping_sub(vacant_index) & mask {
                self.buckets[vacant_index] = self.buckets[index];
                vacant_index = index;
            }
            index = (index + 1) & mask;
        }
        self.buckets[vacant_index] = Bucket::VACANT;
    }

    fn resize_buckets(&mut self, slot_count: usize) {
        let bucket_count = (slot_count * 4).div_ceil(3).next_power_of_two().max(MIN_BUCKET_COUNT);
        let old_buckets = std::mem::replace(&mut self.buckets, vec![Bucket::VACANT; bucket_count].into());
        old_buckets.iter().filter(|bucket| !bucket.is_vacant()).for_each(|&bucket| self.insert_bucket(bucket));
    }
}

pub(super) struct SlotTable<Slot> {
    /// One, or [`SHARD_COUNT`].
    shards: SmallVec<[Shard<Slot>; 1]>,
    hasher: FixedState,
}

impl<Slot> SlotTable<Slot> {
    pub fn new(hash_seed: u64) -> Self {
        Self { shards: smallvec![Shard::new()], hasher: FixedState::with_seed(hash_seed) }
    }

    /// Returns `usize::MAX` for a table that has ever been large.
    pub fn get_unsharded_len(&self) -> usize {
        if let [shard] = &self.shards[..] { shard.slots.len() } else { usize::MAX }
    }

    #[inline]
    pub fn hash_key(&self, key: &Key) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        // Linear probing needs better low bits than the last step of a byte string gives.
        hasher.write_usize(key.len());
        KeyHash(hasher.finish())
    }

    #[inline]
    fn get_shard_index(&self, hash: KeyHash) -> usize {
        (hash.0 >> 32) as usize & (self.shards.len() - 1)
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        let buckets = &self.shards[self.get_shard_index(hash)].buckets;
        buckets.get(hash.0 as u32 as usize & buckets.len().wrapping_sub(1)).inspect(|bucket| prefetch_value(*bucket));
    }

    /// Starts to load the slot that probably has the key of `hash`, and returns its position.
    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) -> Option<SlotPosition> {
        let shard_index = self.get_shard_index(hash);
        let shard = &self.shards[shard_index];
        let slot_index = shard.buckets[shard.find_bucket(hash.0 as u32, |_| true)?].slot_index as usize;
        prefetch_value(&shard.slots[slot_index]);
        Some((shard_index, slot_index))
    }

    #[inline]
    pub fn find_slot(&self, hash: KeyHash, key: &Key) -> Option<SlotPosition> {
        let shard_index = self.get_shard_index(hash);
        let shard = &self.shards[shard_index];
        let bucket_index = shard.find_bucket(hash.0 as u32, |slot_index| shard.slots[slot_index].0 == *key)?;
        Some((shard_index, shard.buckets[bucket_index].slot_index as usize))
    }

    pub fn get(&self, key: &Key) -> Option<&Slot> {
        self.find_slot(self.hash_key(key), key).map(|position| self.get_slot(position))
    }

    #[inline]
    pub fn get_slot(&self, (shard_index, slot_index): SlotPosition) -> &Slot {
        &self.shards[shard_index].slots[slot_index].1
    }

    #[inline]
    pub fn get_slot_mut(&mut self, (shard_index, slot_index): SlotPosition) -> &mut Slot {
        &mut self.shards[shard_index].slots[slot_index].1
    }

    /// Returns `None` after the last slot of a shard.
    #[inline]
    pub fn get_entry_mut(&mut self, (shard_index, slot_index): SlotPosition) -> Option<(&Key, &mut Slot)> {
        self.shards[shard_index].slots.get_mut(slot_index).map(|(key, slot)| (&*key, slot))
    }

    pub fn get_next_shard_start(&self, (shard_index, _): SlotPosition) -> SlotPosition {
        ((shard_index + 1) % self.shards.len(), 0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Key, Slot)> {
        self.shards.iter().flat_map(|shard| &shard.slots)
    }

    /// `key` must be absent, and have `hash`.
    #[inline]
    pub fn insert_slot(&mut self, hash: KeyHash, key: Key, slot: Slot) {
        let shard_index = self.get_shard_index(hash);
        let shard = &mut self.shards[shard_index];
        let slot_index = shard.slots.len();
        if (slot_index + 1) * 4 > shard.buckets.len() * 3 {
            shard.resize_buckets(slot_index + 1);
        }
        shard.insert_bucket(Bucket { low_hash: hash.0 as u32, slot_index: slot_index as u32 });
        shard.slots.push((key, slot));
    }

    /// The last slot of the shard takes the position of the removed one.
    pub fn remove_slot(&mut self, (shard_index, slot_index): SlotPosition) -> (Key, Slot) {
        let last_index = self.shards[shard_index].slots.len() - 1;
        let [hash, last_hash] =
            [slot_index, last_index].map(|index| self.hash_key(&self.shards[shard_index].slots[index].0));
        let shard = &mut self.shards[shard_index];
        let [bucket_index, last_bucket_index] =
            [(hash, slot_index), (last_hash, last_index)].map(|(hash, expected)| {
                shard.find_bucket(hash.0 as u32, |index| index == expected).expect("each slot has a bucket")
            });
        shard.buckets[last_bucket_index].slot_index = slot_index as u32;
        shard.remove_bucket(bucket_index);
        shard.slots.swap_remove(slot_index)
    }

    /// Frees the capacity of a shard that uses less than a quarter of it.
    pub fn shrink_shard(&mut self, shard_index: usize) {
        let shard = &mut self.shards[shard_index];
        let slot_count = shard.slots.len();
        if slot_count < shard.slots.capacity() / 4 {
            shard.slots.shrink_to(2 * slot_count);
            shard.resize_buckets(2 * slot_count);
        }
    }

    pub fn split_if_large(&mut self) {
        let [shard] = &mut self.shards[..] else { return };
        if shard.slots.len() > MAX_UNSHARDED_SLOT_COUNT {
            let slots = std::mem::take(&mut shard.slots);
            self.shards = (0..SHARD_COUNT).map(|_| Shard::new()).collect();
            for (key, slot) in slots {
                self.insert_slot(self.hash_key(&key), key, slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn create_key(number: u32) -> Key {
        Key::from(&number.to_be_bytes()[..])
    }

    #[test]
    fn a_large_table_keeps_every_slot_in_small_shards() {
        let mut table = SlotTable::new(1);
        for number in 0..100_000 {
            table.insert_slot(table.hash_key(&create_key(number)), create_key(number), number);
            table.split_if_large();
        }
        assert!((0..100_000).all(|number| table.get(&create_key(number)) == Some(&number)));
        assert!(table.shards.iter().all(|shard| shard.slots.len() < 2 * 100_000 / SHARD_COUNT));
    }

    #[test]
    fn insertions_and_removals_match_an_ordered_map() {
        for seed in 0..40 {
            let (mut table, mut expected, mut rng) =
                (SlotTable::new(seed), BTreeMap::new(), SmallRng::seed_from_u64(seed));
            let key_count = 4 << (seed % 7);
            for step in 0..3000 {
                let key = create_key(rng.random_range(0..key_count));
                let (hash, is_growing) = (table.hash_key(&key), step / 500 % 2 == 0);
                match table.find_slot(hash, &key) {
                    Some(position) => assert_eq!(Some(table.remove_slot(position)), expected.remove_entry(&key)),
                    None if is_growing => {
                        assert_eq!(expected.insert(key.clone(), step), None);
                        table.insert_slot(hash, key, step);
                    }
                    None => table.shrink_shard(0),
                }
                assert_eq!(table.get_unsharded_len(), expected.len());
            }
            assert!(expected.iter().all(|(key, step)| table.get(key) == Some(step)));
        }
    }
}
