//! The clocks that the sans-IO layers receive as input.

use std::time::{Duration, Instant, SystemTime};

use vatline_model::Now;

const MAX_READING_TIME: Duration = Duration::from_millis(10);

pub fn get_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Produces [`Now`] from a new reading of both clocks, or from an instant that the transport has already read.
pub struct Clock {
    origin: Instant,
    latest: Now,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), latest: Now { monotonic: Duration::ZERO, wall: get_wall_time() } }
    }

    pub fn read_now(&mut self) -> Now {
        // A pause between the readings would shift the wall time of every later `advance_to`.
        loop {
            let (start, wall, monotonic) = (self.origin.elapsed(), get_wall_time(), self.origin.elapsed());
            if monotonic - start <= MAX_READING_TIME {
                self.latest = Now { monotonic, wall };
                return self.latest;
            }
        }
    }

    /// Advances both clocks to `instant`. The monotonic time never decreases.
    pub fn advance_to(&mut self, instant: Instant) -> Now {
        let elapsed = (instant - self.origin).saturating_sub(self.latest.monotonic);
        self.latest = Now { monotonic: self.latest.monotonic + elapsed, wall: self.latest.wall + elapsed };
        self.latest
    }
}
