//! Decides whether a link is busy, and therefore uses TCP.
//!
//! That costs less processor time. TCP finds a loss from the next segment, so it repairs as quickly as datagrams only while
//! segments follow each other without waiting for a reply. See `journal/decisions/network/busy-links.md`.

use std::time::Duration;

use crate::TrafficMonitor;

const WINDOW: Duration = Duration::from_millis(100);
/// A link that sends more per window is busy.
const MAX_LINK_BYTES: u64 = 64 << 10;
/// A process that sends more per window serves many requests at once.
const MAX_PROCESS_BYTES: u64 = 192 << 10;
/// A link of such a process is busy from this many writes per window, unless the process has recently lost a datagram.
const MIN_WRITE_COUNT: u64 = 16;

#[derive(Default)]
pub struct RateMeter {
    window_start: Duration,
    /// The total of the process at `window_start`.
    initial_process_bytes: u64,
    byte_count: u64,
    write_count: u64,
    is_busy: bool,
}

impl RateMeter {
    /// Counts a write, and returns true if it belongs on TCP.
    pub fn record_write(&mut self, now: Duration, byte_count: usize, traffic: &TrafficMonitor) -> bool {
        let process_bytes = traffic.record_write(byte_count);
        if now >= self.window_start + WINDOW {
            let window_count = (now - self.window_start).div_duration_f64(WINDOW) as u64;
            let is_process_busy = process_bytes - self.initial_process_bytes > window_count * MAX_PROCESS_BYTES;
            let is_busy = self.byte_count > window_count * MAX_LINK_BYTES
                || (!crate::experiment::Switch::Datagrams.is_enabled()
                    && is_process_busy
                    && self.write_count >= window_count * MIN_WRITE_COUNT
                    && !traffic.has_recent_loss());
            *self = Self { window_start: now, initial_process_bytes: process_bytes, is_busy, ..Self::default() };
        }
        self.byte_count += byte_count as u64;
        self.write_count += u64::from(byte_count > 0);
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_writes_use_tcp_only_if_they_are_frequent_and_their_process_is_busy_without_losses() {
        for (gap_ms, other_bytes_per_ms, has_loss, expected) in
            [(2, 4000, false, true), (20, 4000, false, false), (2, 1000, false, false), (2, 4000, true, false)]
        {
            let (mut meter, traffic) = (RateMeter::default(), TrafficMonitor::default());
            if has_loss {
                traffic.record_loss();
            }
            for time_ms in (0..500).step_by(gap_ms) {
                traffic.record_write(other_bytes_per_ms * gap_ms);
                meter.record_write(Duration::from_millis(time_ms), 100, &traffic);
            }
            assert_eq!(meter.is_busy, expected, "gap_ms={gap_ms}, other_bytes_per_ms={other_bytes_per_ms}");
        }
    }
}
