//! A contended application whose shape is drawn from a seed. It runs on any [`ScheduleRunner`], so a real cluster and
//! the simulator share the shapes, the TypeScript code, the verification and the figures.
//!
//! A run has phases, each of which starts on an idle cluster: the steady load, trials that find the capacity, and the
//! burst. The verification covers all of them.

mod data_set;
mod figures;
mod generator;
mod history;
mod ledgers;
mod ordering;
mod phases;
mod report;
mod shape;
mod shop;
#[cfg(test)]
mod tests;
mod verification;

use std::{num::NonZeroUsize, time::Duration};

use anyhow::Result;
use vatline_client::ClientConfig;

pub use self::{
    report::{Figure, Report},
    shape::{Shape, ShapeName},
};
use crate::{client_runner::ClientRunner, schedule::ScheduleRunner};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Run this shape instead of the one that the seed draws.
    #[arg(long, value_enum)]
    pub shape: Option<ShapeName>,
    /// Change a field of the shape, such as rate=4000. The JSON report lists the fields.
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    pub assignments: Vec<String>,
    /// Seconds of steady load.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(3..=600))]
    pub duration: u64,
    /// Omit the search for the capacity and the burst, which take most of the time.
    #[arg(long)]
    pub no_burst: bool,
}

/// The options of a run on a real cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    /// Selects the shape and the requests.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of client threads.
    #[arg(long, default_value = "4")]
    pub threads: NonZeroUsize,
    #[command(flatten)]
    pub benchmark: Options,
}

pub fn run_on_cluster(config: &ClientConfig, options: &ClientOptions) -> Result<Report> {
    let mut runner = ClientRunner::connect(config, options.threads.get())?;
    let report = run_benchmark(&mut runner, options.seed, &options.benchmark)?;
    runner.close_clients();
    Ok(report)
}

pub fn run_benchmark(runner: &mut dyn ScheduleRunner, seed: u64, options: &Options) -> Result<Report> {
    let shape = options.shape.map_or_else(|| Shape::from_seed(seed), Shape::from_name);
    let shape = shape.apply_assignments(&options.assignments)?;
    let mut run = phases::Run::start(runner, &shape, seed)?;
    let steady = run.measure_steady_load(Duration::from_secs(options.duration))?;
    let has_burst = !options.no_burst && !shape.has_outage;
    let burst = has_burst.then(|| run.measure_burst(steady.committed_per_second)).transpose()?;
    let (verified_request_count, violations) = run.verify_history()?;
    let (violation_count, missed_targets) = (violations.count(), Vec::new());
    let mut report =
        Report { seed, shape, steady, burst, missed_targets, verified_request_count, violation_count, violations };
    report.missed_targets =
        report.list_figures().into_iter().filter(Figure::is_target_missed).map(|figure| figure.name).collect();
    Ok(report)
}
