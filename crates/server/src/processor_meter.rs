//! Measures the [`ProcessorScore`] of this machine.
//!
//! The speed of a virtual processor changes with its host's other guests, so one measurement at the start says little.

use std::{
    collections::BTreeMap,
    fs::File,
    hint::black_box,
    io::{BufRead, BufReader},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::ProcessorScore;

use crate::process::get_thread_cpu_seconds;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The weights of a sample in the averages.
const TASK_WEIGHT: f64 = 0.1;
const TICK_WEIGHT: f64 = 0.4;
/// An idle machine has too few busy ticks for a ratio. Linux counts 100 per second and core.
const MIN_BUSY_TICK_COUNT: f64 = 10.0;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct TickCounts {
    busy: f64,
    stolen: f64,
}

#[derive(Default)]
pub struct ProcessorMeter {
    next_sample_at: Option<Instant>,
    sample_count: f64,
    mean_task_seconds: f64,
    total_ticks: Option<TickCounts>,
    mean_ticks: TickCounts,
    previous_times: Option<(Instant, ThreadTimes)>,
    mean_busy_fraction: f64,
}

/// The totals of the calling thread, in seconds.
#[derive(Clone, Copy)]
struct ThreadTimes {
    running: f64,
    /// In the kernel's run queue.
    waiting: f64,
}

impl ProcessorMeter {
    /// Returns a new score once per second.
    pub fn poll_score(&mut self, now: Instant) -> Option<ProcessorScore> {
        (self.next_sample_at <= Some(now)).then(|| {
            self.next_sample_at = Some(now + SAMPLE_INTERVAL);
            let score = self.record_sample(time_fixed_task(), read_tick_counts());
            let times = ThreadTimes { running: get_thread_cpu_seconds(), waiting: read_run_queue_seconds() };
            ProcessorScore { busy_percent: Some(self.record_thread_times(now, times, score.steal_percent)), ..score }
        })
    }

    /// Returns [`ProcessorScore::busy_percent`]. A thread's CPU time omits steal time.
    fn record_thread_times(&mut self, now: Instant, times: ThreadTimes, steal_percent: u16) -> u8 {
        if let Some((previous_time, previous)) = self.previous_times.replace((now, times)) {
            let running = (times.running - previous.running) * (1.0 + f64::from(steal_percent) / 100.0);
            let fraction = (running + times.waiting - previous.waiting) / (now - previous_time).as_secs_f64();
            self.mean_busy_fraction += (fraction.clamp(0.0, 1.0) - self.mean_busy_fraction) * TICK_WEIGHT;
        }
        (100.0 * self.mean_busy_fraction).round() as u8
    }

    fn record_sample(&mut self, task_seconds: f64, total_ticks: Option<TickCounts>) -> ProcessorScore {
        self.sample_count += 1.0;
        self.mean_task_seconds += (task_seconds - self.mean_task_seconds) * TASK_WEIGHT.max(1.0 / self.sample_count);
        let mean = &mut self.mean_ticks;
        if let Some((previous, total)) = std::mem::replace(&mut self.total_ticks, total_ticks).zip(total_ticks) {
            mean.busy += ((total.busy - previous.busy).max(0.0) - mean.busy) * TICK_WEIGHT;
            mean.stolen += ((total.stolen - previous.stolen).max(0.0) - mean.stolen) * TICK_WEIGHT;
        }
        let steal_ratio = mean.stolen / mean.busy.max(MIN_BUSY_TICK_COUNT);
        let speed = 1.0 / (self.mean_task_seconds * (1.0 + steal_ratio));
        let steal_percent = (100.0 * steal_ratio).round() as u16;
        ProcessorScore { speed: speed.round() as u16, steal_percent, busy_percent: None }
    }
}

/// Returns the CPU seconds, about 0.0002, of work that like a node's consists of branches, allocations and system calls.
fn time_fixed_task() -> f64 {
    let (start, mut tree, mut random) = (get_thread_cpu_seconds(), BTreeMap::new(), SmallRng::seed_from_u64(0));
    for _ in 0..50 {
        tree.extend((0..20).map(|length| (random.random::<u16>(), vec![1_u8; length])));
        black_box(get_thread_cpu_seconds());
    }
    drop(black_box(tree));
    get_thread_cpu_seconds() - start
}

/// Returns zero on a system without scheduler statistics.
fn read_run_queue_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    statistics.split_whitespace().nth(1).and_then(|field| field.parse::<f64>().ok()).unwrap_or(0.0) / 1e9
}

/// Returns `None` on a system without `/proc`.
fn read_tick_counts() -> Option<TickCounts> {
    parse_tick_counts(&BufReader::new(File::open("/proc/stat").ok()?).lines().next()?.ok()?)
}

fn parse_tick_counts(line: &str) -> Option<TickCounts> {
    let counts: Vec<f64> = line.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
    let &[user, nice, system, _idle, _io_wait, interrupts, soft_interrupts, stolen] = counts.first_chunk()?;
    Some(TickCounts { busy: user + nice + system + interrupts + soft_interrupts, stolen })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_time_lowers_the_speed_unless_the_machine_is_idle() {
        for (busy, stolen, speed, steal_percent) in [(30, 0, 5000, 0), (20, 60, 1250, 300), (0, 1, 4545, 10)] {
            let mut meter = ProcessorMeter::default();
            let mut score = ProcessorScore::default();
            for second in 1000..1030 {
                let line = format!("cpu  {} 1 2 {} 4 5 6 {} 0 0", busy * second, 7 * second, stolen * second);
                score = meter.record_sample(0.0002, parse_tick_counts(&line));
            }
            assert_eq!(score, ProcessorScore { speed, steal_percent, busy_percent: None });
        }
        assert_eq!(parse_tick_counts("cpu 1 2 3 4"), None);
    }

    #[test]
    fn busy_time_includes_steal_time_and_the_run_queue() {
        for (running, waiting, steal_percent, expected) in
            [(0.3, 0.0, 0, 30), (0.3, 0.1, 100, 70), (0.6, 0.0, 200, 100)]
        {
            let (mut meter, start) = (ProcessorMeter::default(), Instant::now());
            let record_second = |second: u32| {
                let times = ThreadTimes { running: running * f64::from(second), waiting: waiting * f64::from(second) };
                meter.record_thread_times(start + SAMPLE_INTERVAL * second, times, steal_percent)
            };
            assert_eq!(Vec::from_iter((0..20).map(record_second)).pop(), Some(expected));
        }
    }

    #[test]
    fn measures_this_machine_once_per_interval() {
        let (mut meter, now) = (ProcessorMeter::default(), Instant::now());
        assert!(meter.poll_score(now).unwrap().speed > 0);
        assert_eq!(meter.poll_score(now + SAMPLE_INTERVAL / 2), None);
        assert_eq!(meter.total_ticks.is_some(), cfg!(target_os = "linux"));
    }
}
