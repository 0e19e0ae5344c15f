//! Tells a stalled log from a slow one.
//!
//! It counts ticks. Unlike durations, they do not blame the disk for a slow or paused protocol thread.

use std::time::Duration;

use crate::Config;

/// A sync is stalled only after this multiple of the recent ones.
const STALL_FACTOR: u32 = 3;

#[derive(Default)]
pub(crate) struct SyncProgress {
    /// The ticks at which a batch was waiting, since the last sync.
    waiting_tick_count: u32,
    /// A lower bound of the duration of the last sync. It is zero for any that is shorter than a tick.
    pub last_duration: Duration,
    /// A decaying maximum of `last_duration`.
    recent_duration: Duration,
}

impl SyncProgress {
    pub fn record_waiting_tick(&mut self) {
        self.waiting_tick_count += 1;
    }

    pub fn record_sync(&mut self, config: &Config) {
        // One long stall must not hide the next, so the timeout grows by at most `STALL_FACTOR` per sync.
        self.last_duration = self.get_waiting_time(config).min(self.get_stall_timeout(config));
        self.recent_duration = self.last_duration.max(self.recent_duration / 8 * 7);
        self.waiting_tick_count = 0;
    }

    pub fn is_stalled(&self, config: &Config) -> bool {
        self.get_waiting_time(config) >= self.get_stall_timeout(config)
    }

    fn get_waiting_time(&self, config: &Config) -> Duration {
        config.tick_interval * self.waiting_tick_count.saturating_sub(1)
    }

    fn get_stall_timeout(&self, config: &Config) -> Duration {
        config.disk_stall_timeout.max(self.recent_duration * STALL_FACTOR)
    }
}
