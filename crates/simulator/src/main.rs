//! Runs ranges of seeds on several threads, or one seed with a log.

use std::{
    cell::Cell,
    num::NonZeroUsize,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Instant,
};

use clap::Parser;
use tracing::level_filters::LevelFilter;
use vatline_simulator::scenario::{
    PeakOptions, Statistics, run_domain_scenario, run_effect_scenario, run_live_query_scenario, run_migration_scenario,
    run_peak_scenario, run_scale_scenario, run_seed, run_shard_scenario, run_two_old_copies_scenario,
};

/// Runs Vatline's production protocol code under simulated faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The distance between seeds. With 20, every seed runs the same kind of scenario.
    #[arg(long, default_value_t = 1)]
    stride: u64,
    /// The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// `info` logs faults and elections; `debug` adds requests and responses; `trace` adds peer messages.
    #[arg(long, default_value_t = LevelFilter::OFF)]
    log: LevelFilter,
    /// Run the scale scenario with this many nodes instead.
    #[arg(long, value_name = "NODE_COUNT")]
    scale: Option<u32>,
    /// Run random deploys with dry runs and backfills instead, on the script engine.
    #[arg(long = "migrations", conflicts_with = "scale")]
    has_migrations: bool,
    /// Give every node several shards, and change their number at some restarts.
    #[arg(long = "shards")]
    has_shards: bool,
    /// Move timelines between hosts in failure domains, and check each membership.
    #[arg(long = "domains")]
    has_domains: bool,
    /// Return two nodes to copies of their disks, as the only loss of data.
    #[arg(long = "two-old-copies")]
    has_two_old_copies: bool,
    /// Add live queries to the workload.
    #[arg(long = "live-queries", conflicts_with_all = ["scale", "has_migrations"])]
    has_live_queries: bool,
    /// Run tasks and cancellable timers instead, on the script engine.
    #[arg(long = "effects", conflicts_with_all = ["scale", "has_migrations", "has_live_queries"])]
    has_effects: bool,
    #[command(flatten)]
    peak: Option<PeakOptions>,
}

thread_local!(static CURRENT_SEED: Cell<u64> = const { Cell::new(0) });

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_max_level(arguments.log)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .log_internal_errors(false)
        .init();
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let (location, message) = (panic.location().map(ToString::to_string), panic.payload_as_str());
        println!("seed={} panicked at {}: {}", CURRENT_SEED.get(), location.unwrap_or_default(), message.unwrap_or(""));
        if std::env::var_os("RUST_BACKTRACE").is_some() {
            print_panic(panic);
        }
    }));

    let started_at = Instant::now();
    let (next_index, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let totals = Mutex::new(Statistics::default());
    let run_seeds = || {
        while failure_count.load(Ordering::Relaxed) < arguments.max_failures {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= arguments.count {
                return;
            }
            let seed = arguments.seed.wrapping_add(index.wrapping_mul(arguments.stride));
            CURRENT_SEED.set(seed);
            let result = std::panic::catch_unwind(|| match (arguments.scale, &arguments.peak) {
                (Some(node_count), _) => run_scale_scenario(seed, node_count),
                (None, Some(options)) => run_peak_scenario(seed, options).map(|run| {
                    print!("{run}");
                    Statistics::collect(&run.simulation)
                }),
                (None, None) if arguments.has_shards => run_shard_scenario(seed),
                (None, None) if arguments.has_domains => run_domain_scenario(seed),
                (None, None) if arguments.has_two_old_copies => run_two_old_copies_scenario(seed),
                (None, None) if arguments.has_migrations => run_migration_scenario(seed),
                (None, None) if arguments.has_live_queries => run_live_query_scenario(seed),
                (None, None) if arguments.has_effects => run_effect_scenario(seed),
                (None, None) => run_seed(seed),
            });
            match result {
                Ok(Ok(statistics)) => {
                    totals.lock().expect("no thread panics while it holds the totals").merge(&statistics);
                    continue;
                }
                Ok(Err(violation)) => println!("seed={seed} {violation}"),
                Err(_) => {}
            }
            failure_count.fetch_add(1, Ordering::Relaxed);
        }
    };
    let thread_count = arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));

    print!("{}", totals.into_inner().expect("no thread panics while it holds the totals"));
    let failure_count = failure_count.into_inner();
    println!("failure_count={failure_count} elapsed={:.1?}", started_at.elapsed());
    if failure_count == 0 {
        return ExitCode::SUCCESS;
    }
    println!("reproduce: cargo run --profile simulation -p vatline-simulator -- --seed SEED --log info");
    ExitCode::FAILURE
}
