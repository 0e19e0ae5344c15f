//! Visits the result rows of every timeline that this node serves, a page at a time, and deletes the old ones.
//!
//! It stays in a timeline only while it finds old ones, so no timeline can delay the others by growing.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{Key, KeyRange, KeySpace, Now, Scan, TimelineId};

use crate::{
    Host,
    leader::{Leader, Leaders},
    services::Services,
    store_reads::{LeaderStep, ReadWaiter, RowLoads},
    timers::Timer,
};

/// The pause after a page with expired results. It allows 50,000 deletions a second.
const BUSY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// A step passes this many timelines that have less than a page of results, none of them expired.
const STEP_TIMELINE_COUNT: usize = 8;

/// An upper bound of the time, so that a wall clock that steps forwards expires no result early.
///
/// It accepts a step that has lasted for a retention period, since all results from before it are then old enough. Both
/// times are as of `monotonic`.
#[derive(Debug)]
struct TimeLimit {
    monotonic: Duration,
    limit: Duration,
    /// The time according to the slowest reading since `period_start`.
    next_limit: Duration,
    period_start: Duration,
}

impl TimeLimit {
    fn new(Now { monotonic, wall }: Now) -> Self {
        Self { monotonic, limit: wall, next_limit: wall, period_start: monotonic }
    }

    fn advance_to(&mut self, now: Now, retention: Duration) -> Duration {
        let elapsed = now.monotonic - std::mem::replace(&mut self.monotonic, now.monotonic);
        (self.limit, self.next_limit) = (self.limit + elapsed, now.wall.min(self.next_limit + elapsed));
        if now.monotonic - self.period_start >= retention {
            *self = Self { limit: self.limit.max(self.next_limit), ..Self::new(now) };
        }
        self.limit
    }
}

#[derive(Debug)]
pub(crate) struct Expiry {
    time_limit: TimeLimit,
    timeline: TimelineId,
    /// The start of the next page of each timeline that is partly visited.
    cursors: BTreeMap<TimelineId, Key>,
    /// Those of the current page.
    loads: RowLoads,
    /// The timelines that the current step has visited before it missed a page.
    visit_count: usize,
}

impl Expiry {
    pub fn new(now: Now) -> Self {
        Self {
            time_limit: TimeLimit::new(now),
            timeline: TimelineId(0),
            cursors: BTreeMap::new(),
            loads: RowLoads::default(),
            visit_count: 0,
        }
    }

    /// Results from before the returned time are expired.
    fn compute_cutoff_ms(&mut self, retention: Duration, host: &Host) -> u64 {
        let wall = host.timelines.get_wall_time(host.now);
        let own_limit = self.time_limit.advance_to(Now { wall, ..host.now }, retention);
        // This node may have started with its clock behind.
        let limit = own_limit.max(host.timelines.get_steady_wall_time(host.now).unwrap_or_default());
        host.timelines.get_reached_time(host.now).min(limit).saturating_sub(retention).as_millis() as u64
    }

    /// Visits one page of a vat that is about to become idle. If it has results, returns the time at which all have expired.
    pub fn expire_before_idleness(
        &mut self,
        leader: &mut Leader,
        services: &mut Services,
        host: &mut Host,
    ) -> Option<Duration> {
        host.timelines.scan_rows(leader.timeline, &Scan::forward(KeyRange::from_space(KeySpace::Result), 1)).first()?;
        let retention = services.settings.result_retention;
        leader.expire_results(services, host, Key::default(), self.compute_cutoff_ms(retention, host));
        Some(host.timelines.get_wall_time(host.now).saturating_add(retention))
    }

    pub fn expire_results(&mut self, leaders: &mut Leaders, services: &mut Services, host: &mut Host) {
        let retention = services.settings.result_retention;
        let cutoff_ms = self.compute_cutoff_ms(retention, host);
        self.cursors.retain(|timeline, _| leaders.contains_key(timeline));
        let mut interval = (retention / 4).clamp(BUSY_INTERVAL, MAX_IDLE_INTERVAL);
        for visit_count in std::mem::take(&mut self.visit_count)..STEP_TIMELINE_COUNT.min(leaders.len()) {
            if let Some(leader) = leaders.get(&self.timeline).filter(|_| host.timelines.is_store_cold()) {
                leader.probe_results(
                    host,
                    self.cursors.get(&self.timeline).cloned().unwrap_or_default(),
                    &mut self.loads,
                );
                if self.loads.has_missed() {
                    self.visit_count = visit_count;
                    let waiter = ReadWaiter::Step(LeaderStep::Timer(Timer::ExpireResults));
                    return services.read_waiters.start_loads(host.timelines, &mut self.loads, waiter);
                }
            }
            self.loads = RowLoads::default();
            let start = self.cursors.remove(&self.timeline).unwrap_or_default();
            let leader = leaders.get_mut(&self.timeline);
            let (has_expired, next_start) =
                leader.map(|leader| leader.expire_results(services, host, start, cutoff_ms)).unwrap_or_default();
            let has_next_page = next_start.is_some();
            self.cursors.extend(next_start.map(|start| (self.timeline, start)));
            if !has_expired || !has_next_page {
                let next = leaders.keys().min_by_key(|timeline| timeline.0.wrapping_sub(self.timeline.0 + 1));
                self.timeline = next.copied().unwrap_or_default();
            }
            if has_expired {
                interval = BUSY_INTERVAL;
            }
            if has_expired || has_next_page {
                break;
            }
        }
        services.schedule(host.now, interval, Timer::ExpireResults);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_step_counts_only_after_it_has_lasted_for_a_retention_period() {
        let (hour, step) = (Duration::from_secs(3600), Duration::from_secs(1_800_000_000));
        let mut time_limit = TimeLimit::new(Now::default());
        for hour_count in 1..100 {
            let monotonic = hour * hour_count;
            let wall = if hour_count == 30 { monotonic } else { monotonic + step };
            let expected = if hour_count < 72 { monotonic } else { wall };
            assert_eq!(time_limit.advance_to(Now { monotonic, wall }, 24 * hour), expected, "hour_count={hour_count}");
        }
    }
}
