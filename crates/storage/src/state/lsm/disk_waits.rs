//! Decides whether the store is cold.
//!
//! A read from the page cache takes less time than passing it to another thread, but nothing tells in advance whether it
//! will be one. So each read that has waited for the disk makes the store cold for [`COLD_TIME_FACTOR`] times its duration.
//! A thread that reads files only while the store is not cold therefore waits for about a thousandth of its time.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

const COLD_TIME_FACTOR: u32 = 1000;
const MAX_COLD_TIME: Duration = Duration::from_secs(30);
/// No disk answers sooner.
const MIN_WAIT_TIME: Duration = Duration::from_micros(20);
/// A network file system counts no blocks, so a read that sleeps and takes this long has also waited. Waits for locks are shorter.
const MIN_REMOTE_WAIT_TIME: Duration = Duration::from_micros(500);

pub(super) struct DiskWaits {
    origin: Instant,
    /// In microseconds since `origin`, or 0 once that time has passed.
    cold_until: AtomicU64,
}

impl DiskWaits {
    pub fn new() -> Self {
        Self { origin: Instant::now(), cold_until: AtomicU64::new(0) }
    }

    pub fn is_cold(&self) -> bool {
        let cold_until = self.cold_until.load(Ordering::Relaxed);
        cold_until != 0
            && (self.origin.elapsed() < Duration::from_micros(cold_until)
                || self.cold_until.compare_exchange(cold_until, 0, Ordering::Relaxed, Ordering::Relaxed).is_err())
    }

    pub fn measure_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let (usage, started_at) = (ThreadUsage::read(), Instant::now());
        let result = read();
        let duration = started_at.elapsed();
        let has_waited = |earlier| ThreadUsage::read().is_some_and(|usage| usage.has_waited_since(earlier, duration));
        if duration >= MIN_WAIT_TIME && usage.is_none_or(has_waited) {
            let cold_until = self.origin.elapsed() + (duration * COLD_TIME_FACTOR).min(MAX_COLD_TIME);
            self.cold_until.fetch_max(cold_until.as_micros() as u64, Ordering::Relaxed);
        }
        result
    }
}

/// What the calling thread has done since its start.
#[derive(Clone, Copy, Default)]
struct ThreadUsage {
    block_read_count: std::ffi::c_long,
    sleep_count: std::ffi::c_long,
}

impl ThreadUsage {
    #[cfg(target_os = "linux")]
    fn read() -> Option<Self> {
        use nix::sys::resource::{UsageWho, getrusage};
        let usage = getrusage(UsageWho::RUSAGE_THREAD).ok()?;
        Some(Self { block_read_count: usage.block_reads(), sleep_count: usage.voluntary_context_switches() })
    }

    #[cfg(not(target_os = "linux"))]
    fn read() -> Option<Self> {
        None
    }

    /// Tells a wait for the disk from a long scan, a preemption and a wait for a lock.
    fn has_waited_since(self, earlier: Self, duration: Duration) -> bool {
        self.block_read_count != earlier.block_read_count
            || (self.sleep_count != earlier.sleep_count && duration >= MIN_REMOTE_WAIT_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_sleep_is_a_wait_for_the_disk_only_with_a_block_read() {
        let has_waited = |(block_read_count, sleep_count, duration_us)| {
            ThreadUsage { block_read_count, sleep_count }
                .has_waited_since(ThreadUsage::default(), Duration::from_micros(duration_us))
        };
        assert_eq!([(0, 1, 50), (8, 1, 50), (0, 1, 1000), (0, 0, 1000)].map(has_waited), [false, true, true, false]);
    }

    #[test]
    fn store_is_cold_for_a_limited_time_after_a_read_has_slept() {
        let mut waits = DiskWaits::new();
        assert!(!waits.is_cold());
        waits.measure_read(|| std::thread::sleep(Duration::from_millis(30)));
        assert!(waits.is_cold());
        waits.origin -= MAX_COLD_TIME;
        assert!(!waits.is_cold());
    }
}
