//! Counts the bytes that the entries of a queue or of a window hold.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use vatline_model::MemoryBudget;

/// A queue that holds less is no cause of a shortage.
const MIN_DRAINED_BYTES: usize = 1 << 20;

/// A part of a total. It leaves the total when it is dropped, however its owner ends. The default starts a new total.
#[derive(Debug, Default)]
pub(crate) struct ByteShare {
    total_bytes: Arc<AtomicUsize>,
    byte_count: usize,
}

impl ByteShare {
    /// Returns another part of the same total.
    pub fn create_share(&self, byte_count: usize) -> Self {
        self.total_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self { total_bytes: self.total_bytes.clone(), byte_count }
    }

    pub fn get_total_bytes(&self) -> usize {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// Returns true if the queue holds memory that it waits for, so that one of its entries must run in spite of the pressure.
    pub fn must_drain(&self, memory: &MemoryBudget) -> bool {
        self.get_total_bytes() >= MIN_DRAINED_BYTES && memory.is_exhausted()
    }

    pub fn count_shares(&self) -> usize {
        Arc::strong_count(&self.total_bytes)
    }
}

impl Drop for ByteShare {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}
