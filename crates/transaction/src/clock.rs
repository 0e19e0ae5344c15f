//! The node's hybrid logical clock. It orders transactions, and is no date: it can be ahead by any amount.

use vatline_model::{Now, Timestamp};

/// It follows the wall clock and the clocks of peers forwards, never backwards. Once pushed ahead it keeps advancing at
/// the monotonic rate, so that a horizon still passes the attempts that started after a jump.
#[derive(Debug, Default)]
pub(crate) struct Clock {
    latest: u64,
    /// The clock minus the monotonic time.
    offset: u64,
}

impl Clock {
    /// Returns a timestamp above all that were returned or observed.
    pub fn tick(&mut self, now: Now) -> Timestamp {
        self.follow_wall_time(now);
        self.latest = (self.latest + 1).max(now.monotonic.as_nanos() as u64 + self.offset);
        Timestamp(self.latest)
    }

    /// Makes every later tick at least `now.wall`.
    pub fn follow_wall_time(&mut self, now: Now) {
        self.offset = self.offset.max((now.wall.as_nanos() as u64).saturating_sub(now.monotonic.as_nanos() as u64));
    }

    pub fn observe(&mut self, now: Now, timestamp: Timestamp) {
        self.offset = self.offset.max(timestamp.0.saturating_sub(now.monotonic.as_nanos() as u64));
        self.latest = self.latest.max(timestamp.0);
    }

    pub fn get_latest(&self) -> Timestamp {
        Timestamp(self.latest)
    }
}
