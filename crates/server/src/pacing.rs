//! Adaptive batching: a busy event loop flushes at a minimum distance.
//!
//! A flush has a fixed cost: a socket write and a wake-up for each peer, and a log sync. A loop that flushes whenever
//! one frame arrives spends most of its time on that, and makes its peers do the same. Reading is cheap in comparison.
//!
//! - While turns are queued, the loop alternates between its inputs and a few turns, so that messages of peers overtake
//!   the queue. It flushes at an interval that grows with the age of the backlog.
//! - Without a backlog it flushes at once, and then pauses for the shortest time that keeps its utilization at the
//!   target. So a node with little load never waits, and only a nearly saturated one takes the longest pauses.

use crate::experiment::Switch;
use std::time::{Duration, Instant};

/// The pause interval grows up to [`BUSY_PAUSE_INTERVAL`] to reach this utilization.
const TARGET_UTILIZATION: f64 = 0.5;
const BUSY_PAUSE_INTERVAL: Duration = Duration::from_micros(500);
/// Every hop of a transaction pays for a longer pause, so that is taken only to stay below this utilization.
const MAX_UTILIZATION: f64 = 0.75;
const MAX_PAUSE_INTERVAL: Duration = Duration::from_millis(2);
/// The pause interval changes by one step after each window.
const PAUSE_INTERVAL_STEP: Duration = Duration::from_micros(100);
const CLIENT_INTERVAL_FACTOR: u32 = 4;
const MAX_CLIENT_INTERVAL: Duration = Duration::from_millis(4);
const WINDOW: Duration = Duration::from_millis(50);

const MIN_BACKLOG_INTERVAL: Duration = Duration::from_millis(1);
const MAX_BACKLOG_INTERVAL: Duration = Duration::from_millis(4);
/// The age of a backlog, divided by its flush interval.
const BACKLOG_AGE_RATIO: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flush {
    Nothing,
    /// Halfway to the next flush, so that the sync usually ends in time for it.
    Log,
    All,
}

pub struct Pacer {
    pause_interval: Duration,
    iteration_start: Instant,
    window_start: Instant,
    /// The total duration of the iterations in the window.
    busy_time: Duration,
    backlog_start: Option<Instant>,
    /// The first input after the last flush.
    interval_start: Option<Instant>,
    has_flushed_log: bool,
    paused_time: Duration,
    pub is_network: bool,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            pause_interval: Duration::ZERO,
            iteration_start: now,
            window_start: now,
            busy_time: Duration::ZERO,
            backlog_start: None,
            interval_start: None,
            has_flushed_log: false,
            paused_time: Duration::ZERO,
            is_network: false,
        }
    }

    pub fn begin_iteration(&mut self, now: Instant) {
        self.iteration_start = now;
    }

    pub fn get_iteration_time(&self, now: Instant) -> Duration {
        now - self.iteration_start
    }

    /// `has_backlog` says that turns are still queued.
    pub fn choose_flush(&mut self, now: Instant, has_backlog: bool) -> Flush {
        self.backlog_start = has_backlog.then(|| self.backlog_start.unwrap_or(self.iteration_start));
        let elapsed = now - *self.interval_start.get_or_insert(self.iteration_start);
        let interval = self.backlog_start.map_or(Duration::ZERO, |start| {
            if let Some(interval) = Switch::FlushUs.get_duration() {
                return interval;
            }
            ((now - start) / BACKLOG_AGE_RATIO)
                .max(self.pause_interval)
                .clamp(MIN_BACKLOG_INTERVAL, MAX_BACKLOG_INTERVAL)
        });
        if elapsed >= interval {
            (self.interval_start, self.has_flushed_log) = (None, false);
            Flush::All
        } else if !Switch::NoHalfLog.is_enabled()
            && elapsed >= interval / 2
            && !std::mem::replace(&mut self.has_flushed_log, true)
        {
            Flush::Log
        } else {
            Flush::Nothing
        }
    }

    /// Ends the iteration, and sleeps if the loop is busy.
    pub fn pause_thread(&mut self, sleep: impl FnOnce(Duration)) {
        let now = Instant::now();
        let pause = self.end_iteration(now);
        if !pause.is_zero() {
            sleep(pause);
            self.paused_time += now.elapsed();
        }
    }

    /// Returns the total time in [`Self::pause_thread`].
    pub fn get_paused_time(&self) -> Duration {
        self.paused_time
    }

    /// Returns the time for which the loop should not look at its inputs.
    fn end_iteration(&mut self, now: Instant) -> Duration {
        let (duration, window) = (now - self.iteration_start, now - self.window_start);
        self.busy_time += duration;
        if window >= WINDOW {
            let max_interval = match self.busy_time.div_duration_f64(window) {
                MAX_UTILIZATION.. => MAX_PAUSE_INTERVAL,
                TARGET_UTILIZATION.. => BUSY_PAUSE_INTERVAL,
                _ => Duration::ZERO,
            };
            let decrease = PAUSE_INTERVAL_STEP.mul_f64(window.div_duration_f64(WINDOW).floor());
            self.pause_interval = max_interval
                .clamp(self.pause_interval.saturating_sub(decrease), self.pause_interval + PAUSE_INTERVAL_STEP);
            (self.window_start, self.busy_time) = (now, Duration::ZERO);
        }
        if let Some(pause) = (if self.is_network { Switch::NetPauseUs } else { Switch::ShardPauseUs }).get_duration() {
            self.pause_interval = pause;
        }
        if self.backlog_start.is_some() { Duration::ZERO } else { self.pause_interval.saturating_sub(duration) }
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog_start.is_some()
    }

    /// Returns true if a short pause does not bring the utilization down to the target.
    pub fn is_busy(&self) -> bool {
        self.pause_interval >= BUSY_PAUSE_INTERVAL
    }

    /// Returns the minimum time between two writes to a client. Unlike a peer's, a client's wait is paid only once per
    /// transaction.
    pub fn get_client_interval(&self) -> Duration {
        if let Some(interval) = Switch::ClientIntervalUs.get_duration() {
            return interval;
        }
        MAX_CLIENT_INTERVAL.min(self.pause_interval * CLIENT_INTERVAL_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates 2 s of iterations that each take `duration`, with an input every `input_gap`. Returns the last pause.
    fn simulate_load(pacer: &mut Pacer, now: &mut Instant, duration: Duration, input_gap: Duration) -> Duration {
        let (end, mut pause) = (*now + Duration::from_secs(2), Duration::ZERO);
        while *now < end {
            pacer.begin_iteration(*now);
            pause = pacer.end_iteration(*now + duration);
            *now += (duration + pause).max(input_gap);
        }
        pause
    }

    #[test]
    fn only_a_busy_loop_with_short_iterations_pauses() {
        let (mut now, micros) = (Instant::now(), Duration::from_micros);
        let pacer = &mut Pacer::new(now);
        assert_eq!(simulate_load(pacer, &mut now, micros(200), micros(1000)), Duration::ZERO);
        assert!((micros(100)..=micros(300)).contains(&simulate_load(pacer, &mut now, micros(200), micros(10))));
        assert_eq!(simulate_load(pacer, &mut now, micros(700), micros(1000)), Duration::ZERO);
        assert!((micros(300)..=micros(500)).contains(&simulate_load(pacer, &mut now, micros(1200), micros(10))));
        assert_eq!(simulate_load(pacer, &mut now, MAX_PAUSE_INTERVAL, micros(10)), Duration::ZERO);
        assert_eq!(simulate_load(pacer, &mut now, micros(20), micros(500_000)), Duration::ZERO);
        assert_eq!(pacer.get_client_interval(), Duration::ZERO);
    }

    #[test]
    fn flush_interval_grows_with_a_backlog_and_ends_with_it() {
        let (mut now, step) = (Instant::now(), Duration::from_micros(500));
        let mut pacer = Pacer::new(now);
        let mut run_iteration = |has_backlog| {
            pacer.begin_iteration(now);
            now += step;
            let flush = pacer.choose_flush(now, has_backlog);
            assert!(pacer.end_iteration(now).is_zero());
            flush
        };
        assert_eq!([false, true, true].map(&mut run_iteration), [Flush::All, Flush::Log, Flush::All]);
        let flushes: Vec<_> = (0..200).map(|_| run_iteration(true)).skip(120).collect();
        let count_flushes = |kind| flushes.iter().filter(|flush| **flush == kind).count();
        assert_eq!([Flush::All, Flush::Log].map(count_flushes), [10, 10]);
        assert_eq!([false, true, true].map(&mut run_iteration), [Flush::All, Flush::Log, Flush::All]);
    }
}
