//! Keeps the line of JSON in which a part of a large turn has ended, so that the next part does not convert it again.

use std::sync::{Mutex, MutexGuard};

/// A line is dropped at this many calls of [`LineCache::expire_line`] without a use.
const MAX_IDLE_TICK_COUNT: u32 = 30;

/// A turn's digest, and the index of one of its lines.
pub(crate) type LineKey = (String, usize);

/// Has at most one line. Without it, a read gives the same result.
#[derive(Default)]
pub struct LineCache(Mutex<Option<CachedLine>>);

struct CachedLine {
    key: LineKey,
    text: String,
    idle_tick_count: u32,
}

impl LineCache {
    /// Call it once a second. It frees the line of a reader that has stopped.
    pub fn expire_line(&self) {
        self.lock_line().take_if(|line| {
            line.idle_tick_count += 1;
            line.idle_tick_count >= MAX_IDLE_TICK_COUNT
        });
    }

    pub(crate) fn take_line(&self, key: &LineKey) -> Option<String> {
        self.lock_line().take_if(|line| line.key == *key).map(|line| line.text)
    }

    pub(crate) fn store_line(&self, key: LineKey, text: String) {
        *self.lock_line() = Some(CachedLine { key, text, idle_tick_count: 0 });
    }

    fn lock_line(&self) -> MutexGuard<'_, Option<CachedLine>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
