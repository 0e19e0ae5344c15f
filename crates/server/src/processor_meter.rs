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
}

impl ProcessorMeter {
    /// Returns a new score once per second.
    pub fn poll_score(&mut self, now: Instant) -> Option<ProcessorScore> {
        (self.next_sample_at <= Some(now)).then(|| {
            self.next_sample_at = Some(now + SAMPLE_INTERVAL);
            self.record_sample(time_fixed_task(), read_tick_counts())
        })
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
        ProcessorScore { speed: speed.round() as u16, steal_percent: (100.0 * steal_ratio).round() as u16 }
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
            assert_eq!(score, ProcessorScore { speed, steal_percent });
        }
        assert_eq!(parse_tick_counts("cpu 1 2 3 4"), None);
    }

    #[test]
    fn measures_this_machine_once_per_interval() {
        let (mut meter, now) = (ProcessorMeter::default(), Instant::now());
        assert!(meter.poll_score(now).unwrap().speed > 0);
        assert_eq!(meter.poll_score(now + SAMPLE_INTERVAL / 2), None);
        assert_eq!(meter.total_ticks.is_some(), cfg!(target_os = "linux"));
    }
}
