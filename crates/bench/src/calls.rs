//! One-timeline calls of a chosen cost, spread evenly over some vats, with occasional calls to other vats beside them.
//!
//! With a burst, it shows how a node treats the vats that overload it and those that do not. Every run creates new objects.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};
use serde::Serialize;
use serde_json::json;
use vatline_client::{ClientConfig, Value};

use crate::{
    LoadOptions, Report,
    cluster::{Cluster, create_runtime},
    driver::{LoadGenerator, Request, Span, Workload},
    metrics::observe_run,
    options::parse_fraction,
    probes::{SOURCES, Shards},
    report::Measurement,
    search::measure_rates,
    statistics::Kind,
    violations::Violations,
};

/// The first vats are the quiet ones.
const QUIET_VAT_COUNT: usize = 32;

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Options {
    #[command(flatten)]
    #[serde(skip)]
    pub load: LoadOptions,
    /// The number of vats that receive the load.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub vats: u32,
    /// The length of a loop that each call runs.
    #[arg(long, default_value_t = 0)]
    pub iterations: u32,
    /// The rate, relative to the load, of calls without that loop to 32 other vats.
    #[arg(long, default_value_t = 0.001, value_parser = parse_fraction)]
    pub side_fraction: f64,
}

/// The number of committed calls of each vat.
type Ledger = BTreeMap<usize, i64>;

struct Calls {
    options: Options,
    shards: Shards,
}

impl Workload for Calls {
    /// The index of the vat.
    type Operation = usize;
    type GeneratorState = ();
    type Ledger = Ledger;

    const KINDS: &[Kind] = &[Kind::new("call", true), Kind::new("quiet_timeline", false)];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0 + self.options.side_fraction
    }

    fn generate_operation(&self, random: &mut SmallRng, _: &mut ()) -> usize {
        if random.random_bool(1.0 / self.get_requests_per_transaction()) {
            QUIET_VAT_COUNT + random.random_range(0..self.options.vats as usize)
        } else {
            random.random_range(0..QUIET_VAT_COUNT)
        }
    }

    fn get_kind(&self, &vat: &usize) -> usize {
        usize::from(vat < QUIET_VAT_COUNT)
    }

    fn create_request(&self, &vat: &usize) -> Request {
        let iteration_count = if vat < QUIET_VAT_COUNT { 0 } else { self.options.iterations };
        Request::call(self.shards.wallets[vat], "depositAfterLoop", [i64::from(iteration_count).into()])
    }

    fn record_result(&self, ledger: &mut Ledger, &vat: &usize, _: &Value, _: Span) -> Result<()> {
        *ledger.entry(vat).or_default() += 1;
        Ok(())
    }
}

pub fn run(config: &ClientConfig, options: &Options) -> Result<Report> {
    let runtime = create_runtime()?;
    let cluster = runtime.block_on(Cluster::deploy(config, &SOURCES))?;
    let shards = runtime.block_on(Shards::create(&cluster, QUIET_VAT_COUNT + options.vats as usize, 1))?;
    let workload = Arc::new(Calls { options: options.clone(), shards });
    let thread_count = options.load.choose_thread_count(options.load.get_peak_rate());
    let mut generator = LoadGenerator::connect(config, workload.clone(), thread_count)?;
    let (measurement, trials) = measure_rates(&options.load, |rate| {
        let plan = options.load.create_plan(rate, options.load.seed ^ rate.to_bits());
        let (statistics, samples) =
            generator.run(&plan, |observation| runtime.block_on(observe_run(&cluster.client, "Calls", observation)));
        Ok(Measurement::new(&plan, Calls::KINDS, &statistics, &samples))
    })?;
    let (ledgers, mut violations) = generator.finish();
    violations
        .check_ledger(|| Ok(check_balances(&ledgers, &runtime.block_on(workload.shards.read_wallets(&cluster))?)))?;
    runtime.block_on(cluster.client.close());
    Ok(Report::new(measurement, trials, json!({"options": options}), violations))
}

fn check_balances(ledgers: &[Ledger], wallets: &[[i64; 2]]) -> Violations {
    let mut violations = Violations::default();
    for (vat, &[balance, _]) in wallets.iter().enumerate() {
        let commit_count = ledgers.iter().filter_map(|ledger| ledger.get(&vat)).sum();
        violations.check_equal("balance", ("vat", vat), commit_count, balance);
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_commit_and_effect_of_a_refused_call_are_violations() {
        let ledgers = [Ledger::from([(0, 2)]), Ledger::from([(0, 1)])];
        let count_violations = |(first, second)| check_balances(&ledgers, &[[first, 0], [second, 0]]).count();
        assert_eq!([(3, 0), (2, 0), (3, 1)].map(count_violations), [0, 1, 1]);
    }
}
