//! The main job: the Furlong mix on the application in `examples/furlong`.

mod checks;
mod data_set;
mod documents;
mod layout;
mod phases;
mod shared_run;
#[cfg(test)]
mod tests;
mod verification;
mod watchers;
mod workload;

use std::{sync::Arc, time::Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::runtime::Runtime;
use vatline_client::{ClientConfig, Value};

use self::{
    data_set::DataSet,
    layout::{HOT_FRACTION, Layout},
    shared_run::{Settings, SharedRun},
    verification::verify_run,
    watchers::{WatchOptions, Watchers},
    workload::{Furlong, Ledger, Mix},
};
use crate::{
    LoadOptions, Report,
    audit::Auditor,
    cluster::{Cluster, create_runtime},
    driver::{Burst, LoadGenerator, Plan, Workload},
    metrics::observe_run,
    options::{parse_fraction, parse_positive},
    report::Measurement,
    search::measure_rates,
    statistics::Statistics,
    time_table::{TimeTable, probe_hardware},
    violations::Violations,
};

const MAX_SCALE: f64 = 100.0;
pub const SOURCES: &[(&str, &str)] = &[
    ("app.ts", include_str!("../../applications/furlong/app.ts")),
    ("account.ts", include_str!("../../applications/furlong/account.ts")),
    ("catalog.ts", include_str!("../../applications/furlong/catalog.ts")),
    ("label.ts", include_str!("../../applications/furlong/label.ts")),
    ("right.ts", include_str!("../../applications/furlong/right.ts")),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CatalogKind {
    /// Plain fields, a sales limit and serial numbers.
    Plain,
    /// `Counter` fields, whose additions commute.
    Counter,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub load: LoadOptions,
    /// The size of the data set. 1 is 12,000 vats, 2,000,000 rights and 200,000 accounts. A data set with the same
    /// scale and seed is reused.
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive)]
    pub scale: f64,
    /// How catalogs record a sale.
    #[arg(long, value_enum, default_value_t = CatalogKind::Plain)]
    pub catalog: CatalogKind,
    /// Leave out queries, messages, extra turns in the hot timeline and purchases without funds.
    #[arg(long)]
    pub peer_mix: bool,
    /// The fraction of purchases that use the hot catalog.
    #[arg(long, default_value_t = HOT_FRACTION, value_parser = parse_fraction)]
    pub hot_fraction: f64,
    /// Sum all balances in one query, repeatedly, beside the load.
    #[arg(long)]
    pub audit: bool,
    #[command(flatten)]
    pub watches: WatchOptions,
    /// The number of generator processes that share the run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..), requires = "run_id")]
    pub generator_count: u32,
    /// This process among the generators. Generator 0 decides every setting but --threads, verifies and reports.
    #[arg(long, default_value_t = 0, requires = "run_id")]
    pub generator_index: u32,
    /// A name that the generators of one run share, and that no earlier run on the cluster has used.
    #[arg(long)]
    pub run_id: Option<String>,
}

/// Runs the benchmark. Returns `None` in every generator but the first.
pub fn run(config: &ClientConfig, options: &Options) -> Result<Option<Report>> {
    let &Options { generator_index, generator_count, scale, .. } = options;
    ensure!(scale <= MAX_SCALE, "scale={scale} exceeds max_scale={MAX_SCALE}");
    ensure!(
        generator_index < generator_count,
        "generator_index={generator_index} must be less than generator_count={generator_count}"
    );
    let runtime = create_runtime()?;
    let cluster = runtime.block_on(Cluster::deploy(config, SOURCES))?;
    let run_id = options.run_id.as_deref().unwrap_or_default();
    let shared_run = SharedRun { cluster: &cluster, run_id, generator_index, generator_count };
    runtime.block_on(shared_run.check_unused())?;
    let report = match generator_index {
        0 => Some(coordinate_run(&runtime, config, options, &shared_run)?),
        _ => join_run(&runtime, config, options, &shared_run).map(|()| None)?,
    };
    runtime.block_on(cluster.client.close());
    Ok(report)
}

fn coordinate_run(
    runtime: &Runtime,
    config: &ClientConfig,
    options: &Options,
    shared_run: &SharedRun,
) -> Result<Report> {
    let &SharedRun { cluster, generator_count, .. } = shared_run;
    let layout = Layout::new(options.load.seed, options.scale);
    let uses_counters = options.catalog == CatalogKind::Counter;
    let mix = Mix { is_peer_mix: options.peer_mix, uses_counters, hot_fraction: options.hot_fraction };
    let rate_per_generator = options.load.get_peak_rate() / f64::from(generator_count);

    let (data_set, load_seconds) = runtime.block_on(prepare_data_set(cluster, layout, mix))?;
    runtime.block_on(shared_run.publish_settings(&Settings { layout, mix, generator_count, rate_per_generator }))?;
    let initial = runtime.block_on(data_set.read_state(cluster))?;
    let watchers = Watchers::start(config, &data_set, options.watches)?;
    let mut workload = Furlong::new(data_set, mix);
    workload.sale_times = watchers.as_ref().map(|watchers| watchers.sale_times.clone());
    let workload = Arc::new(workload);
    let data_set = &workload.data_set;
    let hot_timeline = data_set.catalogs[layout.get_hot_vat()].reference.timeline;
    eprintln!("Hot timeline: {hot_timeline}");
    let thread_count = options.load.choose_thread_count(rate_per_generator);
    let mut generator = LoadGenerator::connect(config, workload.clone(), thread_count)?;
    runtime.block_on(shared_run.collect::<()>("ready"))?;

    let balance_total = initial.accounts.iter().map(|account| account.balance).sum();
    let labels = || Value::from_iter(data_set.labels.iter().copied());
    let mut auditor = options.audit.then(|| Auditor::new(cluster, labels(), balance_total));
    // A run on reused data draws other requests than the runs before it.
    let first_seed =
        initial.rights.iter().fold(layout.seed << 32, |seed, right| seed.wrapping_add(right.play_count as u64));
    let mut step = 0;
    let (measurement, trials) = measure_rates(&options.load, |rate| {
        let plan = options.load.create_plan(rate, first_seed.wrapping_add((step as u64) << 48));
        let burst = plan.burst.map(|burst| Burst { rate: burst.rate / f64::from(generator_count), ..burst });
        let share = Plan { rate: rate / f64::from(generator_count), burst, ..plan };
        runtime.block_on(shared_run.publish_plan(step, Some(share)))?;
        let (mut statistics, (samples, probes, ())) = generator.run(&share, |observation| {
            let audit = async {
                if let Some(auditor) = &mut auditor {
                    auditor.audit_repeatedly(observation).await;
                }
            };
            runtime.block_on(async {
                tokio::join!(
                    observe_run(&cluster.client, "Furlong", observation),
                    probe_hardware(&cluster.client, observation),
                    audit
                )
            })
        });
        for other in runtime.block_on(shared_run.collect::<Statistics>(&format!("statistics/{step}")))? {
            statistics.merge(&other);
        }
        step += 1;
        let mut measurement = Measurement::new(&plan, Furlong::KINDS, &statistics, &samples);
        measurement.add_hot_leader_frames(
            &samples,
            runtime.block_on(cluster.find_leader(hot_timeline)),
            "hot_purchase",
        );
        measurement.phase_ms = phases::compute_phase_figures(&statistics, &samples.method_times);
        measurement.time_table = Some(TimeTable::new(&probes, &samples, &measurement.latency_ms));
        Ok(measurement)
    })?;
    runtime.block_on(shared_run.publish_plan(step, None))?;

    let (mut ledger, mut violations) = finish_generator(generator);
    for (other_ledger, other_violations) in runtime.block_on(shared_run.collect("ledger"))? {
        ledger.merge(other_ledger);
        violations.merge(other_violations);
    }
    if let Err(error) =
        violations.check_ledger(|| runtime.block_on(verify_run(cluster, data_set, mix, &initial, &ledger)))
    {
        violations.record("unreadable_state", format!("{error:#}"));
    }
    let audit_latency_ms = auditor.map(|auditor| auditor.finish(&mut violations));
    let details = json!({
        "data_set": layout,
        "mix": mix,
        "generator_count": generator_count,
        "hot_timeline": hot_timeline,
        "load_seconds": load_seconds,
        "verified_purchase_count": ledger.sales.len(),
        "verified_query_count": ledger.audits.len(),
        "audit_latency_ms": audit_latency_ms,
        "update_latency_ms": watchers.map(|watchers| watchers.finish(&mut violations)),
    });
    Ok(Report::new(measurement, trials, details, violations))
}

/// Returns the data set, and the time that its creation took unless it existed.
async fn prepare_data_set(cluster: &Cluster, layout: Layout, mix: Mix) -> Result<(DataSet, Option<f64>)> {
    let start_time = Instant::now();
    let (data_set, load_seconds) = match DataSet::find(cluster, layout).await? {
        Some(data_set) => (data_set, None),
        None => (DataSet::create(cluster, layout).await?, Some(start_time.elapsed().as_secs_f64())),
    };
    data_set.set_uses_counters(cluster, mix.uses_counters).await?;
    Ok((data_set, load_seconds))
}

fn join_run(runtime: &Runtime, config: &ClientConfig, options: &Options, shared_run: &SharedRun) -> Result<()> {
    eprintln!("Waiting for generator 0: settings");
    let settings = runtime.block_on(shared_run.wait_for_settings())?;
    ensure!(
        settings.generator_count == shared_run.generator_count,
        "generator_count={} differs from generator 0's {}",
        shared_run.generator_count,
        settings.generator_count
    );
    let data_set = runtime.block_on(DataSet::find(shared_run.cluster, settings.layout))?;
    let workload = Furlong::new(data_set.context("generator 0 has not loaded the data set")?, settings.mix);
    let thread_count = options.load.choose_thread_count(settings.rate_per_generator);
    let mut generator = LoadGenerator::connect(config, Arc::new(workload), thread_count)?;
    runtime.block_on(shared_run.submit("ready", &()))?;
    for step in 0.. {
        let Some(plan) = runtime.block_on(shared_run.wait_for_plan(step))? else { break };
        eprintln!("Sending {:.0} transactions/s", plan.rate);
        let seed = plan.seed ^ u64::from(shared_run.generator_index).reverse_bits();
        let (statistics, ()) = generator.run(&Plan { seed, ..plan }, |_| ());
        runtime.block_on(shared_run.submit(&format!("statistics/{step}"), &statistics))?;
    }
    runtime.block_on(shared_run.submit("ledger", &finish_generator(generator)))
}

fn finish_generator(generator: LoadGenerator<Furlong>) -> (Ledger, Violations) {
    let (ledgers, violations) = generator.finish();
    let mut total = Ledger::default();
    ledgers.into_iter().for_each(|ledger| total.merge(ledger));
    (total, violations)
}
