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
        let (sleep_count, started_at) = (count_thread_sleeps(), Instant::now());
        let result = read();
        let duration = started_at.elapsed();
        if duration >= MIN_WAIT_TIME && (sleep_count.is_none() || count_thread_sleeps() != sleep_count) {
            let cold_until = self.origin.elapsed() + (duration * COLD_TIME_FACTOR).min(MAX_COLD_TIME);
            self.cold_until.fetch_max(cold_until.as_micros() as u64, Ordering::Relaxed);
        }
        result
    }
}

/// Tells a wait from a long scan and from a preemption.
#[cfg(target_os = "linux")]
fn count_thread_sleeps() -> Option<std::ffi::c_long> {
    use nix::sys::resource::{UsageWho, getrusage};
    getrusage(UsageWho::RUSAGE_THREAD).ok().map(|usage| usage.voluntary_context_switches())
}

#[cfg(not(target_os = "linux"))]
fn count_thread_sleeps() -> Option<std::ffi::c_long> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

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
