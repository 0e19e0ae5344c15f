//! The command-line options of open-loop benchmarks.

use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

use crate::driver::{Burst, Plan};

/// The rate that one thread sustains with ample headroom.
const RATE_PER_THREAD: f64 = 15_000.0;
const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Transactions per second over all generators. With --find-max, the first rate that is tried.
    #[arg(long, default_value_t = 5000.0, value_parser = parse_positive)]
    pub rate: f64,
    /// The rate in the middle third of the run. Refused requests are then not sent again.
    #[arg(long, value_parser = parse_positive, conflicts_with = "find_max")]
    pub burst_rate: Option<f64>,
    /// Seconds of measurement. With --find-max, per rate.
    #[arg(long, default_value_t = 10.0, value_parser = parse_positive)]
    pub duration: f64,
    /// Seconds of load before the measurement. Its requests are verified too.
    #[arg(long, default_value_t = 2.0, value_parser = parse_non_negative)]
    pub warmup: f64,
    /// Search for the highest rate at which every kind of request has a p99 of at most 100 ms.
    #[arg(long)]
    pub find_max: bool,
    /// Selects the data and the requests.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Seconds after which a request without a final answer has infinite latency.
    #[arg(long, default_value_t = 10.0, value_parser = parse_positive)]
    pub timeout: f64,
    /// The number of client threads. The default depends on the rate and on the number of cores.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Requests that are due are sent at most this often. The wait counts as latency.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    pub tick_us: u64,
    /// The resolution of the latency timeline.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(10..))]
    pub interval_ms: u64,
    /// The SVG file for the plot of latency over time. The default is in the cluster directory.
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
}

impl LoadOptions {
    pub(crate) fn create_plan(&self, rate: f64, seed: u64) -> Plan {
        let third = Duration::from_secs_f64(self.duration / 3.0);
        Plan {
            rate,
            burst: self.burst_rate.map(|rate| Burst { start: third, duration: third, rate }),
            seed,
            warmup: Duration::from_secs_f64(self.warmup),
            duration: Duration::from_secs_f64(self.duration),
            timeout: Duration::from_secs_f64(self.timeout),
            tick: Duration::from_micros(self.tick_us),
            interval: Duration::from_millis(self.interval_ms),
        }
    }

    pub(crate) fn get_peak_rate(&self) -> f64 {
        self.rate.max(self.burst_rate.unwrap_or_default())
    }

    pub(crate) fn choose_thread_count(&self, max_rate: f64) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let needed_count = if self.find_max { usize::MAX } else { (max_rate / RATE_PER_THREAD).ceil() as usize };
        self.threads.map_or(needed_count.min(core_count).clamp(1, MAX_DEFAULT_THREAD_COUNT), usize::from)
    }
}

pub(crate) fn parse_non_negative(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (0.0..=1e8).contains(number)).ok_or("expected a number from 0 to 1e8")
}

pub(crate) fn parse_positive(text: &str) -> Result<f64, &'static str> {
    parse_non_negative(text).ok().filter(|&number| number > 0.0).ok_or("expected a number above 0, at most 1e8")
}

pub(crate) fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    parse_non_negative(text).ok().filter(|&number| number <= 1.0).ok_or("expected a number from 0 to 1")
}
