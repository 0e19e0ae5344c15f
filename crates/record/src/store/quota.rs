//! Divides the size limit of a node's record among its shards.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// A store may use its equal share, and also what the others leave unused. So a further shard expires no turn while the node's
/// record fits.
#[derive(Clone)]
pub struct RecordQuota {
    max_bytes: u64,
    /// The size of each store.
    stored_bytes: Arc<[AtomicU64]>,
    index: usize,
}

impl From<u64> for RecordQuota {
    fn from(max_bytes: u64) -> Self {
        Self::divide(max_bytes, 1).remove(0)
    }
}

impl RecordQuota {
    pub fn divide(max_bytes: u64, store_count: usize) -> Vec<Self> {
        let stored_bytes: Arc<[_]> = (0..store_count).map(|_| AtomicU64::new(0)).collect();
        (0..store_count).map(|index| Self { max_bytes, stored_bytes: stored_bytes.clone(), index }).collect()
    }

    pub(super) fn get_share_bytes(&self) -> u64 {
        self.max_bytes / self.stored_bytes.len() as u64
    }

    /// Takes the size of this store, and returns the size to which it must shrink if it is larger.
    pub(super) fn update_limit(&self, byte_count: u64) -> u64 {
        let others = self.stored_bytes.iter().enumerate().filter(|(index, _)| *index != self.index);
        let other_bytes: u64 = others.map(|(_, bytes)| bytes.load(Ordering::Relaxed)).sum();
        let limit_bytes = self.get_share_bytes().max(self.max_bytes.saturating_sub(other_bytes));
        self.stored_bytes[self.index].store(byte_count.min(limit_bytes), Ordering::Relaxed);
        limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_store_gives_way_only_as_far_as_another_grows() {
        let quotas = RecordQuota::divide(100, 2);
        let limits =
            [(0, 100), (1, 20), (0, 100), (1, 90), (0, 80)].map(|(index, bytes)| quotas[index].update_limit(bytes));
        assert_eq!(limits, [100, 50, 80, 50, 50]);
    }
}
