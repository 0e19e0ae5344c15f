//! Estimates the round-trip time from echoed timestamps, with the smoothing of RFC 6298.

use std::time::Duration;

/// Over a longer time, the drift between the two clocks would distort the sample.
const MAX_ECHO_AGE: Duration = Duration::from_secs(5);

/// A sample counts for at most this much more than twice the average. Otherwise one pause of the other side would lengthen
/// the timeouts of a quiet link for minutes.
const MAX_SAMPLE_EXCESS: Duration = Duration::from_millis(10);

/// The minimum follows a path that has become longer within two such windows.
const MINIMUM_WINDOW: Duration = Duration::from_secs(60);

/// Returns a timestamp, which wraps around.
pub fn get_timestamp_us(now: Duration) -> u32 {
    now.as_micros() as u32
}

pub struct RoundTrip {
    smoothed: Duration,
    deviation: Duration,
    /// The lowest sample of the current window and of the one before.
    minimums: [Duration; 2],
    window_end: Duration,
    /// The other side's latest timestamp that has not been echoed, and when it arrived.
    unechoed: Option<(u32, Duration)>,
}

impl Default for RoundTrip {
    /// A slow local network. The handshake is no better guess, because a busy machine can delay it by seconds.
    fn default() -> Self {
        Self {
            smoothed: Duration::from_millis(2),
            deviation: Duration::from_millis(1),
            minimums: [Duration::MAX; 2],
            window_end: MINIMUM_WINDOW,
            unechoed: None,
        }
    }
}

impl RoundTrip {
    /// Returns a time that few round trips exceed.
    pub fn get_upper_estimate(&self) -> Duration {
        self.smoothed + 4 * self.deviation
    }

    pub fn get_queueing_delay(&self) -> Duration {
        self.smoothed.saturating_sub(self.minimums[0].min(self.minimums[1]))
    }

    /// Returns the other side's timestamp, advanced by the time for which it was held here.
    pub fn take_echo_us(&mut self, now: Duration) -> Option<u32> {
        let (timestamp_us, received_at) = self.unechoed.take()?;
        let age = now.saturating_sub(received_at);
        (age <= MAX_ECHO_AGE).then(|| timestamp_us.wrapping_add(get_timestamp_us(age)))
    }

    /// Returns the round trip that `echo_us` completes.
    pub fn record_timestamps(&mut self, now: Duration, timestamp_us: u32, echo_us: Option<u32>) -> Option<Duration> {
        self.unechoed = Some((timestamp_us, now));
        let sample = Duration::from_micros((get_timestamp_us(now).wrapping_sub(echo_us?) as i32).max(0) as u64);
        if now >= self.window_end {
            (self.minimums, self.window_end) = ([sample, self.minimums[0]], now + MINIMUM_WINDOW);
        }
        self.minimums[0] = self.minimums[0].min(sample);
        let limited_sample = sample.min(2 * self.smoothed + MAX_SAMPLE_EXCESS);
        self.deviation = (3 * self.deviation + self.smoothed.abs_diff(limited_sample)) / 4;
        self.smoothed = (7 * self.smoothed + limited_sample) / 8;
        Some(sample)
    }
}
