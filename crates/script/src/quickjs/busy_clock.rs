//! Measures the time for which executions occupy their thread. That includes a wait for the disk, and no preemption.

use std::time::{Duration, Instant};

use super::cpu_clock::{count_voluntary_switches, read_thread_cpu_time};

/// A [`Reading`] takes two system calls, so executions share one for this time.
const MAX_READING_AGE: Duration = Duration::from_millis(1);
/// A shorter execution is not checked for a preemption.
const MIN_CHECKED_TIME: Duration = Duration::from_micros(200);

struct Reading {
    voluntary_switch_count: Option<u64>,
    cpu_time: Duration,
    taken_at: Instant,
}

impl Reading {
    fn new() -> Self {
        let (voluntary_switch_count, cpu_time) = (count_voluntary_switches(), read_thread_cpu_time());
        Self { voluntary_switch_count, cpu_time, taken_at: Instant::now() }
    }
}

/// It must stay on one thread.
pub struct BusyClock {
    reading: Reading,
    total_time: Duration,
}

impl BusyClock {
    pub fn new() -> Self {
        Self { reading: Reading::new(), total_time: Duration::ZERO }
    }

    pub fn get_total_time(&self) -> Duration {
        self.total_time
    }

    /// Returns the `start` for [`Self::end_execution`].
    pub fn start_execution(&mut self) -> Instant {
        let now = Instant::now();
        if now > self.reading.taken_at + MAX_READING_AGE {
            self.reading = Reading::new();
        }
        now.max(self.reading.taken_at)
    }

    pub fn end_execution(&mut self, start: Instant) {
        let end = Instant::now();
        let mut preempted_time = Duration::ZERO;
        if end >= start + MIN_CHECKED_TIME {
            let earlier = std::mem::replace(&mut self.reading, Reading::new());
            if earlier.voluntary_switch_count.is_some_and(|count| self.reading.voluntary_switch_count == Some(count)) {
                let cpu_time = self.reading.cpu_time.saturating_sub(earlier.cpu_time);
                preempted_time = (end - earlier.taken_at).saturating_sub(cpu_time);
            }
        }
        self.total_time += (end - start).saturating_sub(preempted_time);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering},
        thread,
    };

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    const EXECUTION_TIME: Duration = Duration::from_millis(20);

    fn measure_execution(execute: impl Fn()) -> Duration {
        let mut clock = BusyClock::new();
        let start = clock.start_execution();
        execute();
        clock.end_execution(start);
        clock.get_total_time()
    }

    #[test]
    fn blocked_time_is_busy_time() {
        assert!(measure_execution(|| thread::sleep(EXECUTION_TIME)) >= EXECUTION_TIME);
    }

    #[test]
    fn preempted_time_is_no_busy_time() {
        let (mut cores, is_finished) = (CpuSet::new(), AtomicBool::new(false));
        cores.set(sched_getcpu());
        sched_setaffinity(None, &cores).unwrap();
        let use_cpu = || {
            let end = read_thread_cpu_time() + EXECUTION_TIME;
            while read_thread_cpu_time() < end {}
        };
        let busy_time = thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    while !is_finished.load(Ordering::Relaxed) {
                        std::hint::spin_loop()
                    }
                });
            }
            // A page fault can block one of them.
            let busy_time = (0..3).map(|_| measure_execution(use_cpu)).min().unwrap();
            is_finished.store(true, Ordering::Relaxed);
            busy_time
        });
        assert!((EXECUTION_TIME / 2..EXECUTION_TIME * 2).contains(&busy_time), "busy_time={busy_time:?}");
    }
}
