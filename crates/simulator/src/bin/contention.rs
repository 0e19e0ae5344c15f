//! Runs `vatline bench contention` for a range of seeds on simulated one-core machines.

use std::{num::NonZeroUsize, panic, process::ExitCode};

use anyhow::{Result, anyhow};
use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};
use vatline_bench::contention::{Figure, Options, Report, ShapeName, run_benchmark};
use vatline_simulator::{
    application::ApplicationCluster,
    cluster::{ClusterOptions, ProcessorCosts},
};

const DEFAULT_NODE_COUNT: u32 = 60;

/// Runs the contention benchmark in simulated time. Prints one line per seed, then the median and the worst figures.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is 60, or the cluster size of the named shape.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    nodes: Option<u32>,
    /// Give each node a core of a large machine that is this many times slower, instead of a small machine.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    core_slowdown: Option<u32>,
    /// The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print each seed's whole report as one line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    options: Options,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.map_or(0, NonZeroUsize::get)).build_global()?;
    let seeds = (0..arguments.count).map(|index| arguments.seed.wrapping_add(index)).par_bridge();
    let run_and_print =
        |seed| run_seed(seed, &arguments).inspect_err(|error| eprintln!("seed={seed} failed: {error:#}")).ok();
    let reports: Vec<_> = seeds.filter_map(run_and_print).collect();
    let failure_count = arguments.count - reports.iter().filter(|report| report.violation_count == 0).count() as u64;
    if !arguments.json {
        print_summary(&reports);
        let missing_count = reports.iter().filter(|report| !report.missed_targets.is_empty()).count();
        println!(
            "seed_count={} seeds_with_missed_targets={missing_count} failure_count={failure_count}",
            arguments.count
        );
    }
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run_seed(seed: u64, Arguments { nodes, core_slowdown, json, options, .. }: &Arguments) -> Result<Report> {
    let node_count = nodes.or(options.shape.and_then(ShapeName::get_node_count)).unwrap_or(DEFAULT_NODE_COUNT);
    let costs = core_slowdown.map_or(ProcessorCosts::SMALL_MACHINE, ProcessorCosts::for_large_machine);
    let report = panic::catch_unwind(|| {
        let mut cluster = ApplicationCluster::new(seed, ClusterOptions::new(node_count)).with_processors(costs);
        run_benchmark(&mut cluster, seed, options)
    });
    let report = report.map_err(|_| anyhow!("the simulation panicked"))??;
    if *json {
        println!("{}", serde_json::to_string(&report)?);
    } else if report.violation_count > 0 {
        println!("{report}");
    } else {
        let format_figure = |figure: &Figure| format!("{}={:<4} ", figure.name, figure.format_value());
        let figures: String = report.list_figures().iter().map(format_figure).collect();
        println!("seed={seed:<4} {figures}| {} | missed={}", report.shape, report.missed_targets.join(","));
    }
    Ok(report)
}

fn print_summary(reports: &[Report]) {
    println!("\n{:<54} {:>7} {:>7} {:>10} {:>7}", "figure", "median", "worst", "worst_seed", "misses");
    for index in 0..reports.first().map_or(0, |report| report.list_figures().len()) {
        let mut figures: Vec<_> = reports.iter().map(|report| (report.list_figures()[index], report.seed)).collect();
        figures.sort_by(|first, second| first.0.value.total_cmp(&second.0.value).then(first.1.cmp(&second.1)));
        let (worst, seed) = figures[if figures[0].0.is_higher_better { 0 } else { figures.len() - 1 }];
        let miss_count = figures.iter().filter(|(figure, _)| figure.is_target_missed()).count();
        let misses = worst.target.map(|_| miss_count.to_string()).unwrap_or_default();
        let [median, value] = [figures[figures.len() / 2].0, worst].map(|figure| figure.format_value());
        println!("{:<11} {:<42} {median:>7} {value:>7} {seed:>10} {misses:>7}", worst.name, worst.description);
    }
}
