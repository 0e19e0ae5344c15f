//! Merges the requests for a saturated node into fewer packets.
//!
//! A packet costs a small machine more than the calls in it. The sign of saturation is the time that packets wait at the node,
//! which the link measures. Writes are limited to one per multiple of that time, so a node without a queue delays nothing.

use std::time::{Duration, Instant};

/// The interval between writes, divided by the queueing delay.
const INTERVAL_FACTOR: u32 = 3;
const MAX_INTERVAL: Duration = Duration::from_millis(16);
/// After a pause, this many writes more may follow each other at once. On a quiet connection, waiting would merge nothing.
const BURST_WRITE_COUNT: u32 = 4;

/// A token bucket.
#[derive(Default)]
pub(super) struct WritePacer {
    /// When the bucket is full again.
    full_at: Option<Instant>,
    interval: Duration,
}

impl WritePacer {
    /// Returns the time of the next write, if that is after `now`.
    pub fn get_write_time(&self, now: Instant) -> Option<Instant> {
        let delay = self.full_at?.checked_duration_since(now + self.interval * BURST_WRITE_COUNT)?;
        (!delay.is_zero()).then(|| now + delay)
    }

    pub fn record_write(&mut self, now: Instant, queueing_delay: Duration) {
        self.interval = MAX_INTERVAL.min(queueing_delay * INTERVAL_FACTOR);
        if vatline_link::experiment::Switch::SoftPacing.is_enabled() {
            let excess = queueing_delay.saturating_sub(Duration::from_millis(4));
            self.interval = MAX_INTERVAL.min((queueing_delay / 2).max(excess * 4));
        }
        let start = self.full_at.unwrap_or(now).clamp(now, now + self.interval * BURST_WRITE_COUNT);
        self.full_at = Some(start + self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 attempts to write, `gap_ms` apart, may do so at once.
    fn count_writes(gap_ms: u64, queueing_delay_ms: u64) -> usize {
        let (mut pacer, start) = (WritePacer::default(), Instant::now());
        let try_write = |&index: &u64| {
            let now = start + Duration::from_millis(index * gap_ms);
            match pacer.get_write_time(now) {
                Some(write_time) => {
                    assert!(write_time <= now + MAX_INTERVAL);
                    false
                }
                None => {
                    pacer.record_write(now, Duration::from_millis(queueing_delay_ms));
                    true
                }
            }
        };
        (0..1000).filter(try_write).count()
    }

    #[test]
    fn only_frequent_writes_to_a_node_with_a_queue_wait() {
        assert_eq!([count_writes(1, 0), count_writes(16, 500)], [1000, 1000]);
        assert_eq!([count_writes(1, 2), count_writes(1, 500)], [171, 67]);
    }
}
