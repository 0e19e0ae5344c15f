//! The admission rule of one queue.

use std::time::Duration;

/// See [`AdmissionRule::with_burst_allowance`].
pub(crate) const BURST_ALLOWANCE: Duration = Duration::from_secs(1);
/// The service rate is averaged over about this time.
const RATE_WINDOW: Duration = Duration::from_millis(200);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A longer queue has no burst allowance. Cheap requests arrive faster than a node can read them, so clients must hear
/// of the overload before they wait in its sockets.
const MAX_BURST_LENGTH: usize = 10_000;

/// The reason for a refusal: the work would wait for `delay`, which exceeds `limit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Overload {
    pub delay: Duration,
    pub limit: Duration,
}

impl Overload {
    /// Returns the time after which the queue should have room, if nothing else arrives.
    pub fn get_retry_delay(self) -> Duration {
        self.delay.saturating_sub(self.limit).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
    }
}

/// Measures how fast a queue drains, and refuses the work that would wait too long. The owner chooses the unit of work.
#[derive(Clone, Debug)]
pub(crate) struct AdmissionRule {
    max_delay: Duration,
    min_length: usize,
    burst_allowance: Duration,
    service_time: Duration,
    served_work: f64,
}

impl AdmissionRule {
    /// Work with fewer than `min_length` entries ahead of it is never refused.
    pub fn new(max_delay: Duration, min_length: usize) -> Self {
        Self { max_delay, min_length, burst_allowance: Duration::ZERO, service_time: Duration::ZERO, served_work: 0.0 }
    }

    pub fn admit_all() -> Self {
        Self::new(Duration::MAX, usize::MAX)
    }

    /// Also admits the work that starts within `burst_allowance` of when the queue was last empty. A burst or a stall
    /// is thus absorbed, and only a standing queue is held to `max_delay`.
    pub fn with_burst_allowance(self, burst_allowance: Duration) -> Self {
        Self { burst_allowance, ..self }
    }

    /// Records that the queue served `work` in `time`, during which it was not empty.
    pub fn record_service(&mut self, time: Duration, work: f64) {
        self.service_time += time;
        self.served_work += work;
        if work > 0.0 && self.service_time > RATE_WINDOW {
            self.service_time /= 2;
            self.served_work /= 2.0;
        }
    }

    pub fn reset_rate(&mut self) {
        (self.service_time, self.served_work) = (Duration::ZERO, 0.0);
    }

    /// Returns the time that serving `work` takes, or zero before any service.
    pub fn estimate_delay(&self, work: f64) -> Duration {
        Duration::try_from_secs_f64(self.service_time.as_secs_f64() * work / self.served_work).unwrap_or_default()
    }

    /// Returns the longest delay for work that arrived `backlog_age` after the queue was last empty.
    pub fn get_limit(&self, backlog_age: Duration) -> Duration {
        self.max_delay.max(self.burst_allowance.saturating_sub(backlog_age))
    }

    /// Decides on work that waits for `delay` in a queue with `length` other entries.
    pub fn check_delay(&self, delay: Duration, length: usize, backlog_age: Duration) -> Result<(), Overload> {
        let limit = if length < MAX_BURST_LENGTH { self.get_limit(backlog_age) } else { self.max_delay };
        if delay <= limit || length < self.min_length { Ok(()) } else { Err(Overload { delay, limit }) }
    }
}
