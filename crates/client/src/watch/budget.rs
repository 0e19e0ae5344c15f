//! Bounds the results that feeds hold for watches that have not taken them yet.
//!
//! A result that finds no room is dropped. Only a watch that is being read has it fetched again, with a reservation from a separate
//! half of the budget, so that the results of slow readers do not delay it.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A result up to this size is not counted, since its watch occupies as much.
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;

/// A number of bytes that always admits one result.
pub struct BytePool {
    bytes: Arc<Semaphore>,
    max_bytes: u32,
}

impl BytePool {
    pub fn new(max_bytes: usize) -> Self {
        let max_bytes = u32::try_from(max_bytes.min(Semaphore::MAX_PERMITS)).unwrap_or(u32::MAX);
        Self { bytes: Semaphore::new(max_bytes as usize).into(), max_bytes }
    }

    /// Waiters get their bytes in the order of their arrival.
    pub(super) async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.bytes.clone().acquire_many_owned(self.count_permits(byte_count)).await.expect("nothing closes it")
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        if byte_count <= MAX_UNCOUNTED_BYTES { 0 } else { byte_count.min(self.max_bytes as usize) as u32 }
    }
}

/// The bytes that all feeds with this budget share.
pub struct ResultBudget {
    unreserved: BytePool,
    refetched: BytePool,
    waiter_count: AtomicUsize,
    drop_count: AtomicUsize,
}

struct Waiter<'a>(&'a AtomicUsize);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ResultBudget {
    pub fn new(max_bytes: usize) -> Self {
        let (waiter_count, drop_count) = Default::default();
        let [unreserved, refetched] = [max_bytes / 2; 2].map(BytePool::new);
        Self { unreserved, refetched, waiter_count, drop_count }
    }

    /// Returns `None` without room. `reserved` also admits a result that has up to doubled since it was reserved.
    pub(super) fn try_reserve(
        &self,
        byte_count: usize,
        reserved: Option<OwnedSemaphorePermit>,
    ) -> Option<OwnedSemaphorePermit> {
        let permit_count = self.unreserved.count_permits(byte_count);
        let reserved = reserved.filter(|permit| 2 * permit.num_permits() >= permit_count as usize);
        let permit = reserved.or_else(|| self.unreserved.bytes.clone().try_acquire_many_owned(permit_count).ok());
        self.drop_count.fetch_add(usize::from(permit.is_none()), Ordering::Relaxed);
        permit
    }

    /// Reserves room for a result that is fetched again.
    pub(super) async fn reserve_bytes(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _waiter = Waiter(&self.waiter_count);
        self.refetched.reserve_bytes(byte_count).await
    }

    pub(super) fn get_drop_count(&self) -> usize {
        self.drop_count.load(Ordering::Relaxed)
    }

    /// Returns true if a feed waits for room, or a result was dropped since [`Self::get_drop_count`] returned `drop_count`.
    pub(super) fn is_contended(&self, drop_count: usize) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0 || self.get_drop_count() != drop_count
    }
}
