//! What the copies of a call may have done. All calls of a client with one key share it, so that none of them is
//! refused while another can commit.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use vatline_model::Reference;

const GENERATION_SIZE: usize = 100_000;
const ABANDONED_BITMAP_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct CallProgress {
    outstanding_count: AtomicU32,
    /// A copy was answered, interrupted, lost, or abandoned while outstanding.
    may_be_proposed: AtomicBool,
    is_answered: AtomicBool,
}

impl CallProgress {
    pub fn may_have_effect(&self) -> bool {
        // `finish_copy` writes in the opposite order.
        self.outstanding_count.load(SeqCst) > 0 || self.may_be_proposed.load(SeqCst)
    }

    pub fn start_copy(&self) {
        self.outstanding_count.fetch_add(1, SeqCst);
    }

    pub fn finish_copy(&self, may_be_proposed: bool) {
        self.may_be_proposed.fetch_or(may_be_proposed, SeqCst);
        self.outstanding_count.fetch_sub(1, SeqCst);
    }

    pub fn mark_proposed(&self) {
        self.may_be_proposed.store(true, SeqCst);
    }

    pub fn mark_answered(&self) {
        self.is_answered.store(true, SeqCst);
    }
}

/// The progress of keyed calls. An answered key is kept for one to two generations, and one without an answer forever.
#[derive(Default)]
pub(crate) struct SentKeys {
    /// Seeded, because the callers of an HTTP gateway choose the keys.
    hasher: RandomState,
    generations: Mutex<Generations>,
}

#[derive(Default)]
struct Generations {
    current: FxHashMap<u64, Arc<CallProgress>>,
    previous: FxHashMap<u64, Arc<CallProgress>>,
    /// Has a bit set for each older key that may commit. A collision turns a refusal into a timeout, which is safe.
    abandoned_bitmap: Vec<u8>,
}

impl SentKeys {
    pub fn get_progress(&self, target: &Reference, key: &str) -> Arc<CallProgress> {
        let hash = self.hasher.hash_one((target.timeline, target.object, key));
        let generations = &mut *self.generations.lock();
        if generations.current.len() == GENERATION_SIZE {
            generations.start_generation();
        }
        let Generations { current, previous, abandoned_bitmap } = generations;
        let create_progress = || {
            let (index, mask) = locate_bit(hash);
            let is_abandoned = abandoned_bitmap.get(index).is_some_and(|byte| byte & mask != 0);
            Arc::new(CallProgress { may_be_proposed: is_abandoned.into(), ..CallProgress::default() })
        };
        current.entry(hash).or_insert_with(|| previous.remove(&hash).unwrap_or_else(create_progress)).clone()
    }
}

impl Generations {
    fn start_generation(&mut self) {
        for (hash, progress) in self.previous.extract_if(|_, progress| Arc::get_mut(progress).is_some()) {
            if progress.may_have_effect() && !progress.is_answered.load(SeqCst) {
                let (index, mask) = locate_bit(hash);
                self.abandoned_bitmap.resize(ABANDONED_BITMAP_BYTES, 0);
                self.abandoned_bitmap[index] |= mask;
            }
        }
        self.previous.extend(self.current.drain());
    }
}

/// Returns the index of a byte of the bitmap, and a mask.
fn locate_bit(hash: u64) -> (usize, u8) {
    ((hash / 8) as usize % ABANDONED_BITMAP_BYTES, 1 << (hash % 8))
}

#[cfg(test)]
mod tests {
    use vatline_model::{ClassId, ObjectId, TimelineId};

    use super::*;

    #[test]
    fn only_an_answered_key_is_forgotten() {
        let target = Reference { timeline: TimelineId(1), object: ObjectId([2; 12]), class: ClassId(3), facet: None };
        for is_answered in [false, true] {
            let keys = SentKeys::default();
            let unsent = keys.get_progress(&target, "unsent");
            keys.get_progress(&target, "sent").mark_proposed();
            if is_answered {
                keys.get_progress(&target, "sent").mark_answered();
            }
            (0..3 * GENERATION_SIZE).for_each(|index| drop(keys.get_progress(&target, &index.to_string())));
            assert_eq!(keys.generations.lock().previous.len(), GENERATION_SIZE + 1);
            assert_eq!(keys.get_progress(&target, "sent").may_have_effect(), !is_answered);
            assert!(Arc::ptr_eq(&unsent, &keys.get_progress(&target, "unsent")));
        }
    }
}
