//! A vat for each user, of whom a small and changing fraction is active. Every run creates new vats.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use serde::Serialize;
use serde_json::json;
use vatline_client::{ClientConfig, Token, Value};

use crate::{
    LoadOptions, Report,
    cluster::{Cluster, create_runtime, parse_integer, parse_list, parse_token, run_phase},
    driver::{LoadGenerator, Request, Span, Workload},
    metrics::observe_run,
    options::{parse_fraction, parse_non_negative, parse_positive},
    report::Measurement,
    search::measure_rates,
    statistics::Kind,
    violations::Violations,
};

const SOURCES: [(&str, &str); 1] = [("app.ts", include_str!("../applications/users/app.ts"))];
const VATS_PER_CREATION: usize = 100;
const CREATION_CONCURRENCY: usize = 8;
const READ_CONCURRENCY: usize = 256;
/// The verification reads every vat that was called, and about this many others.
const SAMPLED_VAT_COUNT: usize = 10_000;

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Options {
    #[command(flatten)]
    #[serde(skip)]
    pub load: LoadOptions,
    /// The number of vats.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub vats: u32,
    /// The size of each vat's object.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(0..=10_000))]
    pub vat_bytes: u32,
    /// The fraction of the vats that receives calls at one time. A hundredth of those gets a fifth of the calls.
    #[arg(long, default_value_t = 0.01, value_parser = parse_fraction)]
    pub active_fraction: f64,
    /// Seconds in which all active vats are replaced, one after another.
    #[arg(long, default_value_t = 60.0, value_parser = parse_positive)]
    pub rotation_period: f64,
    /// Seconds between the creation and the load, in which the vats become idle.
    #[arg(long, default_value_t = 45.0, value_parser = parse_non_negative)]
    pub pause: f64,
}

#[derive(Clone, Copy)]
struct Visit {
    vat: usize,
    is_first: bool,
}

/// The vat and the result of each committed call.
type Ledger = Vec<(usize, i64)>;

struct Visits {
    options: Options,
    /// In random order, each with whether it has been called.
    users: Vec<(Token, AtomicBool)>,
    start_time: Instant,
}

impl Workload for Visits {
    type Operation = Visit;
    type GeneratorState = ();
    type Ledger = Ledger;

    const KINDS: &[Kind] = &[Kind::new("later_call", true), Kind::new("first_call", true)];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0
    }

    fn generate_operation(&self, random: &mut SmallRng, _: &mut ()) -> Visit {
        let active_count = (self.users.len() as f64 * self.options.active_fraction).ceil().max(1.0);
        let rank = (random.random::<f64>().powi(3) * active_count).floor();
        let period =
            (self.start_time.elapsed().as_secs_f64() / self.options.rotation_period + rank / active_count).floor();
        let vat = (period * active_count + rank) as usize % self.users.len();
        Visit { vat, is_first: !self.users[vat].1.swap(true, Ordering::Relaxed) }
    }

    fn get_kind(&self, visit: &Visit) -> usize {
        visit.is_first.into()
    }

    fn create_request(&self, visit: &Visit) -> Request {
        Request::call(self.users[visit.vat].0, "recordVisit", [])
    }

    fn record_result(&self, ledger: &mut Ledger, visit: &Visit, result: &Value, _: Span) -> Result<()> {
        ledger.push((visit.vat, parse_integer(result)?));
        Ok(())
    }

    fn reserve_ledger(&self, ledger: &mut Ledger, transaction_count: f64) {
        ledger.reserve(transaction_count as usize);
    }
}

pub fn run(config: &ClientConfig, options: &Options) -> Result<Report> {
    let runtime = create_runtime()?;
    let cluster = runtime.block_on(Cluster::deploy(config, &SOURCES))?;
    let users =
        runtime.block_on(create_users(&cluster, options))?.into_iter().map(|user| (user, false.into())).collect();
    let workload = Arc::new(Visits { options: options.clone(), users, start_time: Instant::now() });
    let thread_count = options.load.choose_thread_count(options.load.get_peak_rate());
    let mut generator = LoadGenerator::connect(config, workload.clone(), thread_count)?;
    let (measurement, trials) = measure_rates(&options.load, |rate| {
        let plan = options.load.create_plan(rate, options.load.seed ^ rate.to_bits());
        let (statistics, samples) =
            generator.run(&plan, |observation| runtime.block_on(observe_run(&cluster.client, "Visits", observation)));
        Ok(Measurement::new(&plan, Visits::KINDS, &statistics, &samples))
    })?;
    let (ledgers, mut violations) = generator.finish();
    violations.check_ledger(|| {
        Ok(check_visit_counts(ledgers.concat(), &runtime.block_on(read_visit_counts(&cluster, &workload))?))
    })?;
    runtime.block_on(cluster.client.close());
    Ok(Report::new(measurement, trials, json!({"options": options}), violations))
}

async fn create_users(cluster: &Cluster, options: &Options) -> Result<Vec<Token>> {
    let vat_count = options.vats as usize;
    let create_batch = async |batch_index: usize| {
        let first_index = batch_index * VATS_PER_CREATION;
        let arguments = [first_index, VATS_PER_CREATION.min(vat_count - first_index), options.vat_bytes as usize];
        parse_list(&cluster.call(cluster.root, "createUsers", &arguments.map(Value::from)).await?, parse_token)
    };
    let batch_count = vat_count.div_ceil(VATS_PER_CREATION);
    let mut users = run_phase("Creating vats", batch_count, CREATION_CONCURRENCY, create_batch).await?.concat();
    users.shuffle(&mut SmallRng::seed_from_u64(options.load.seed));
    tokio::time::sleep(Duration::from_secs_f64(options.pause)).await;
    Ok(users)
}

async fn read_visit_counts(cluster: &Cluster, Visits { users, .. }: &Visits) -> Result<Vec<(usize, i64)>> {
    let stride = users.len().div_ceil(SAMPLED_VAT_COUNT);
    let vats =
        Vec::from_iter((0..users.len()).filter(|&vat| vat % stride == 0 || users[vat].1.load(Ordering::Relaxed)));
    let read_vat = async |index: usize| {
        Ok((vats[index], parse_integer(&cluster.query(users[vats[index]].0, "getVisitCount", &[]).await?)?))
    };
    run_phase("Reading vats", vats.len(), READ_CONCURRENCY, read_vat).await
}

/// The results of each vat must be exactly the numbers from 1 to its final count.
fn check_visit_counts(mut ledger: Ledger, final_counts: &[(usize, i64)]) -> Violations {
    let (mut violations, mut commit_counts) = (Violations::default(), BTreeMap::<usize, i64>::new());
    ledger.sort_unstable();
    for (vat, result) in ledger {
        let commit_count = commit_counts.entry(vat).or_default();
        *commit_count += 1;
        violations.check_equal("result", ("vat", vat), *commit_count, result);
    }
    for &(vat, count) in final_counts {
        violations.check_equal("visit count", ("vat", vat), commit_counts.get(&vat).copied().unwrap_or(0), count);
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_result_lost_commit_and_stray_effect_are_violations() {
        let count_violations = |(result, first_count, second_count)| {
            check_visit_counts(vec![(0, result), (0, 1)], &[(0, first_count), (1, second_count)]).count()
        };
        assert_eq!([(2, 2, 0), (1, 2, 0), (2, 1, 0), (2, 2, 1)].map(count_violations), [0, 1, 1, 1]);
    }
}
