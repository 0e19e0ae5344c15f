//! Cross-timeline commits through one plain object, with unrelated turns beside it.
//!
//! A sale checks a limit and increments the release's count and revenue, and writes the resulting serial number to a
//! buyer in another vat. Every run creates new objects.

use std::sync::Arc;

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};
use serde::Serialize;
use serde_json::json;
use vatline_client::{ClientConfig, Token, Value};

use crate::{
    LoadOptions, Report,
    cluster::{Cluster, create_runtime, parse_integer, parse_integers, parse_token},
    driver::{LoadGenerator, Request, Span, Workload},
    metrics::observe_run,
    options::parse_fraction,
    probes::{SOURCES, Shards},
    report::Measurement,
    search::measure_rates,
    statistics::Kind,
    violations::Violations,
};

const WALLETS_PER_VAT: usize = 16;
// The first wallets of the first vats have special roles. The wallets of the other vats are the buyers.
const HOT_VAT_WALLET: usize = 0;
const ARTIST_WALLET: usize = WALLETS_PER_VAT;
const QUIET_VAT_WALLET: usize = 2 * WALLETS_PER_VAT;
const RESERVED_VAT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// The call goes to the buyer, which calls the hot object.
    Buyer,
    /// The call goes to the hot object, which calls the buyer.
    Hot,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Options {
    #[command(flatten)]
    #[serde(skip)]
    pub load: LoadOptions,
    /// The number of vats with buyers.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub vats: u32,
    /// The object that receives the call.
    #[arg(long, value_enum, default_value_t = Target::Buyer)]
    pub target: Target,
    /// Each sale also credits an artist's account: a plain field in another timeline.
    #[arg(long)]
    pub second_hot_object: bool,
    /// Half of the sales take the two hot objects in the opposite order.
    #[arg(long, requires = "second_hot_object")]
    pub opposite_orders: bool,
    /// The rate, relative to that of sales, of each kind of unrelated turn: on another field of the hot object, on
    /// another object of its timeline, and in a quiet timeline.
    #[arg(long, default_value_t = 0.05, value_parser = parse_fraction)]
    pub side_fraction: f64,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Sale { buyer: usize, price: i64, pays_artist_first: bool },
    View,
    Deposit { wallet: usize },
}

#[derive(Default)]
struct Ledger {
    /// Each committed operation, with its serial number if it is a sale.
    commits: Vec<(Operation, i64)>,
}

struct HotObject {
    options: Options,
    release: Token,
    shards: Shards,
}

impl Workload for HotObject {
    type Operation = Operation;
    type GeneratorState = ();
    type Ledger = Ledger;

    const KINDS: &[Kind] = &[
        Kind::new("sale", true),
        Kind::new("other_field", false),
        Kind::new("other_object", false),
        Kind::new("quiet_timeline", false),
    ];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0 + 3.0 * self.options.side_fraction
    }

    fn generate_operation(&self, random: &mut SmallRng, _: &mut ()) -> Operation {
        if random.random_bool(1.0 / self.get_requests_per_transaction()) {
            return Operation::Sale {
                buyer: random.random_range(RESERVED_VAT_COUNT * WALLETS_PER_VAT..self.shards.wallets.len()),
                price: random.random_range(100..1000),
                pays_artist_first: self.options.opposite_orders && random.random(),
            };
        }
        let deposit = |wallet| Operation::Deposit { wallet };
        [Operation::View, deposit(HOT_VAT_WALLET), deposit(QUIET_VAT_WALLET)][random.random_range(0..3)]
    }

    fn get_kind(&self, operation: &Operation) -> usize {
        match operation {
            Operation::Sale { .. } => 0,
            Operation::View => 1,
            Operation::Deposit { wallet: HOT_VAT_WALLET } => 2,
            Operation::Deposit { .. } => 3,
        }
    }

    fn create_request(&self, operation: &Operation) -> Request {
        let wallets = &self.shards.wallets;
        match *operation {
            Operation::Sale { buyer, price, pays_artist_first } => {
                let (target, method, callee) = match self.options.target {
                    Target::Buyer => (wallets[buyer], "buy", self.release),
                    Target::Hot => (self.release, "sell", wallets[buyer]),
                };
                let artist = self.options.second_hot_object.then_some(wallets[ARTIST_WALLET]);
                Request::call(target, method, [callee.into(), price.into(), artist.into(), pays_artist_first.into()])
            }
            Operation::View => Request::call(self.release, "recordView", []),
            Operation::Deposit { wallet } => Request::call(wallets[wallet], "deposit", [1.into()]),
        }
    }

    fn record_result(&self, ledger: &mut Ledger, operation: &Operation, result: &Value, _: Span) -> Result<()> {
        let serial = if matches!(operation, Operation::Sale { .. }) { parse_integer(result)? } else { 0 };
        ledger.commits.push((*operation, serial));
        Ok(())
    }
}

pub fn run(config: &ClientConfig, options: &Options) -> Result<Report> {
    let runtime = create_runtime()?;
    let cluster = runtime.block_on(Cluster::deploy(config, &SOURCES))?;
    let vat_count = RESERVED_VAT_COUNT + options.vats as usize;
    let shards = runtime.block_on(Shards::create(&cluster, vat_count, WALLETS_PER_VAT))?;
    let release = parse_token(&runtime.block_on(cluster.call(shards.shards[0], "createRelease", &[]))?)?;
    let hot_timeline = release.reference.timeline;
    eprintln!("Hot timeline: {hot_timeline}");
    let workload = Arc::new(HotObject { options: options.clone(), release, shards });
    let thread_count = options.load.choose_thread_count(options.load.get_peak_rate());
    let mut generator = LoadGenerator::connect(config, workload.clone(), thread_count)?;

    let (measurement, trials) = measure_rates(&options.load, |rate| {
        let plan = options.load.create_plan(rate, options.load.seed ^ rate.to_bits());
        let (statistics, samples) = generator
            .run(&plan, |observation| runtime.block_on(observe_run(&cluster.client, "Hot object", observation)));
        let mut measurement = Measurement::new(&plan, HotObject::KINDS, &statistics, &samples);
        measurement.add_hot_leader_frames(&samples, runtime.block_on(cluster.find_leader(hot_timeline)), "sale");
        Ok(measurement)
    })?;

    let (ledgers, mut violations) = generator.finish();
    let commits: Vec<_> = ledgers.into_iter().flat_map(|ledger| ledger.commits).collect();
    let release_state = parse_integers(&runtime.block_on(cluster.query(release, "getState", &[]))?)?;
    let wallet_states = runtime.block_on(workload.shards.read_wallets(&cluster))?;
    violations.check_ledger(|| Ok(check_state(&commits, options.second_hot_object, release_state, &wallet_states)))?;
    runtime.block_on(cluster.client.close());
    Ok(Report::new(measurement, trials, json!({"options": options, "hot_timeline": hot_timeline}), violations))
}

/// `release` is its sales count, revenue and view count. A wallet is its balance and serial total.
fn check_state(commits: &[(Operation, i64)], has_artist: bool, release: [i64; 3], wallets: &[[i64; 2]]) -> Violations {
    let mut serials = Vec::new();
    let (mut revenue, mut view_count) = (0, 0);
    let mut expected_wallets = vec![[0; 2]; wallets.len()];
    for &(operation, serial) in commits {
        match operation {
            Operation::Sale { buyer, price, .. } => {
                serials.push(serial);
                revenue += price;
                let [balance, serial_total] = expected_wallets[buyer];
                expected_wallets[buyer] = [balance - price, serial_total + serial];
            }
            Operation::View => view_count += 1,
            Operation::Deposit { wallet } => expected_wallets[wallet][0] += 1,
        }
    }
    if has_artist {
        expected_wallets[ARTIST_WALLET][0] = revenue;
    }
    let mut violations = Violations::default();
    violations.check_equal("release", ("vat", 0), [serials.len() as i64, revenue, view_count], release);
    for (index, (expected, actual)) in expected_wallets.iter().zip(wallets).enumerate() {
        violations.check_equal("wallet", ("wallet", index), expected, actual);
    }
    serials.sort_unstable();
    if let Some((expected, actual)) = (1..).zip(serials).find(|(expected, actual)| expected != actual) {
        violations.check_equal("serial", ("vat", 0), expected, actual);
    }
    violations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_check_fails_on_its_fault() {
        let list_failures = |second_serial, release, artist_balance| {
            let sale = Operation::Sale { buyer: 48, price: 100, pays_artist_first: false };
            let mut wallets = vec![[0; 2]; 64];
            wallets[48] = [-200, 1 + second_serial];
            wallets[ARTIST_WALLET] = [artist_balance, 0];
            let commits = [(sale, 1), (Operation::View, 0), (sale, second_serial)];
            check_state(&commits, true, release, &wallets).0.into_keys().collect::<Vec<_>>()
        };
        assert!(list_failures(2, [2, 200, 1], 200).is_empty());
        assert_eq!(list_failures(1, [2, 200, 1], 200), ["serial"]);
        assert_eq!(list_failures(2, [2, 200, 0], 200), ["release"]);
        assert_eq!(list_failures(2, [2, 200, 1], 100), ["wallet"]);
    }
}
