//! Adaptive batching: a busy event loop starts its iterations at a minimum distance.
//!
//! An iteration has a fixed cost: a socket write and a wake-up for each peer, and a log sync. A loop that runs whenever
//! one frame arrives spends most of its time on that, and makes its peers do the same. The interval is the smallest
//! that keeps the thread's utilization at the target, so a node with little load never waits.

use std::time::{Duration, Instant};

const TARGET_UTILIZATION: f64 = 0.5;
const MAX_INTERVAL: Duration = Duration::from_micros(500);
/// The interval changes by one step after each window.
const INTERVAL_STEP: Duration = Duration::from_micros(100);
const WINDOW: Duration = Duration::from_millis(50);

pub struct Pacer {
    interval: Duration,
    iteration_start: Instant,
    window_start: Instant,
    /// The total duration of the iterations in the window.
    busy_time: Duration,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { interval: Duration::ZERO, iteration_start: now, window_start: now, busy_time: Duration::ZERO }
    }

    pub fn begin_iteration(&mut self, now: Instant) {
        self.iteration_start = now;
    }

    /// Returns the time for which the loop should not look at its inputs.
    pub fn end_iteration(&mut self, now: Instant) -> Duration {
        let (duration, window) = (now - self.iteration_start, now - self.window_start);
        self.busy_time += duration;
        if window >= WINDOW {
            self.interval = if self.busy_time > window.mul_f64(TARGET_UTILIZATION) {
                (self.interval + INTERVAL_STEP).min(MAX_INTERVAL)
            } else {
                self.interval.saturating_sub(INTERVAL_STEP.mul_f64(window.div_duration_f64(WINDOW).floor()))
            };
            (self.window_start, self.busy_time) = (now, Duration::ZERO);
        }
        self.interval.saturating_sub(duration)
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
        assert_eq!(simulate_load(pacer, &mut now, MAX_INTERVAL, micros(10)), Duration::ZERO);
        assert_eq!(simulate_load(pacer, &mut now, micros(20), micros(500_000)), Duration::ZERO);
    }
}
