//! Bounds the results that feeds hold for watches that have not taken them yet.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A result up to this size is not counted, since its watch occupies as much.
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;

/// The bytes that all feeds with this budget share. It always admits one result.
pub struct ResultBudget {
    bytes: Arc<Semaphore>,
    max_bytes: u32,
    waiter_count: AtomicUsize,
}

struct Waiter<'a>(&'a AtomicUsize);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ResultBudget {
    pub fn new(max_bytes: usize) -> Self {
        let max_bytes = u32::try_from(max_bytes.min(Semaphore::MAX_PERMITS)).unwrap_or(u32::MAX);
        Self { bytes: Semaphore::new(max_bytes as usize).into(), max_bytes, waiter_count: AtomicUsize::new(0) }
    }

    /// Returns `None` without room. `reserved` also admits a result that has up to doubled since it was reserved.
    pub(super) fn try_reserve(
        &self,
        byte_count: usize,
        reserved: Option<OwnedSemaphorePermit>,
    ) -> Option<OwnedSemaphorePermit> {
        let permit_count = self.count_permits(byte_count);
        let reserved = reserved.filter(|permit| 2 * permit.num_permits() >= permit_count as usize);
        reserved.or_else(|| self.bytes.clone().try_acquire_many_owned(permit_count).ok())
    }

    /// Waiters get their bytes in the order of their arrival.
    pub(super) async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _waiter = Waiter(&self.waiter_count);
        self.bytes.clone().acquire_many_owned(self.count_permits(byte_count)).await.expect("nothing closes it")
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        if byte_count <= MAX_UNCOUNTED_BYTES { 0 } else { byte_count.min(self.max_bytes as usize) as u32 }
    }
}
