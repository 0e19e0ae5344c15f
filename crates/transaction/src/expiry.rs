//! Visits the result rows of every timeline that this node serves, one page at a time, and deletes the old ones.

use std::time::Duration;

use vatline_model::{Key, Now, TimelineId};

use crate::{Host, leader::Leaders, services::Services, timers::Timer};

/// The pause after a page with expired results. It allows 50,000 deletions a second.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Expiry {
    started: Now,
    timeline: TimelineId,
    start: Key,
}

impl Expiry {
    pub fn new(now: Now) -> Self {
        Self { started: now, timeline: TimelineId(0), start: Key::default() }
    }

    pub fn expire_results(&mut self, leaders: &mut Leaders, services: &mut Services, host: &mut Host) {
        let retention = services.settings.result_retention;
        // A wall clock that steps forwards must not expire results early.
        let wall = host
            .timelines
            .get_wall_time(host.now)
            .min(self.started.wall + (host.now.monotonic - self.started.monotonic));
        let cutoff_ms = wall.saturating_sub(retention).as_millis() as u64;
        let start = std::mem::take(&mut self.start);
        let leader = leaders.get_mut(&self.timeline);
        let (has_expired, next_start) =
            leader.map(|leader| leader.expire_results(services, host, start, cutoff_ms)).unwrap_or_default();
        match next_start {
            Some(start) => self.start = start,
            None => {
                let next = leaders.keys().min_by_key(|timeline| timeline.0.wrapping_sub(self.timeline.0 + 1));
                self.timeline = next.copied().unwrap_or_default();
            }
        }
        let interval =
            if has_expired { BUSY_INTERVAL } else { (retention / 4).clamp(BUSY_INTERVAL, MAX_IDLE_INTERVAL) };
        services.schedule(host.now, interval, Timer::ExpireResults);
    }
}
