//! Measures the CPU time of Furlong's turns in the engine and the transaction layer, on one thread.
//!
//! `cargo run --release -p vatline-script --example measure_turns -- [WORKLOAD [RIGHTS_PER_VAT [CALL_COUNT]]]`
//!
//! There are 1,200 vats with 167 rights each, a tenth of the full data set. Rights are drawn uniformly, so that their
//! rows miss the CPU cache. The times include an in-memory row store, and exclude replication, framing and tokens.

#[path = "../../../cli/src/allocator/mod.rs"]
#[expect(dead_code, reason = "the measurement has no memory budget")]
mod allocator;
mod cluster;

use std::{path::Path, time::Instant};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{ObjectId, Reference, TimelineId, client::CallKind};
use vatline_value::Value;

use crate::cluster::{Cluster, STEP_TIME};

/// The allocator of the `vatline` binary.
#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

const VAT_COUNT: usize = 1200;
const SAMPLE_COUNT: usize = 9;

struct Workload {
    name: &'static str,
    /// Calls per second of virtual time, which decides the size of batches.
    rate: f64,
    purchase_fraction: f64,
    /// The fraction of purchases that use the hot catalog.
    hot_fraction: f64,
}

const WORKLOADS: [Workload; 4] = [
    Workload { name: "single", rate: 60_000.0, purchase_fraction: 0.0, hot_fraction: 0.0 },
    Workload { name: "purchase", rate: 4000.0, purchase_fraction: 1.0, hot_fraction: 0.0 },
    Workload { name: "hot", rate: 12_000.0, purchase_fraction: 1.0, hot_fraction: 1.0 },
    Workload { name: "mix", rate: 60_000.0, purchase_fraction: 0.08, hot_fraction: 0.3 },
];

struct Marketplace {
    cluster: Cluster,
    random: SmallRng,
    accounts: Vec<Value>,
    /// The rights of ordinary catalogs, and those of the hot one.
    rights: [Vec<Reference>; 2],
}

fn get_elements(value: &Value) -> &[Value] {
    value.as_array().expect("an array")
}

fn get_reference(value: &Value) -> Reference {
    value.as_reference().expect("a reference")
}

impl Marketplace {
    fn create(rights_per_vat: usize) -> Self {
        let accounts_per_vat = rights_per_vat.div_ceil(10).max(3);
        let entry_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/furlong/app.ts");
        let bundle = vatline_compiler::compile_file(&entry_path).expect("the application compiles");
        let mut cluster = Cluster::new(&bundle.encode(), VAT_COUNT as u32 + 1);
        let root =
            Reference { timeline: TimelineId(1), object: ObjectId([0; 12]), class: bundle.root_class, facet: None };
        cluster.run_call(CallKind::CreateRoot, root, "", &[]);
        let mut call =
            |target, method, arguments: &[_]| cluster.run_call(CallKind::Acknowledging, target, method, arguments);

        let labels: Vec<_> = (0..VAT_COUNT).map(|_| get_reference(&call(root, "createLabel", &[]))).collect();
        let (mut catalogs, mut accounts) = (Vec::new(), Vec::new());
        for &label in &labels {
            let objects = call(label, "open", &[Value::Array(vec![1_000_000_000.into(); accounts_per_vat])]);
            catalogs.push(objects["catalog"].clone());
            accounts.extend_from_slice(get_elements(&objects["accounts"]));
        }
        let (mut random, mut rights) = (SmallRng::seed_from_u64(1), [Vec::new(), Vec::new()]);
        let get_catalog_kind = |right_index: usize| usize::from(right_index.is_multiple_of(3));
        for &label in &labels {
            let create_listing = |index| {
                let payee_count = random.random_range(1..=3);
                // Neighboring accounts mostly share a vat, so a purchase touches 4 or 5 timelines.
                let first_payee = random.random_range(0..=accounts.len() - payee_count);
                let catalog = [random.random_range(1..VAT_COUNT), 0][get_catalog_kind(index)];
                let payees = Value::Array(accounts[first_payee..][..payee_count].to_vec());
                Value::Array(vec![500.into(), payees, catalogs[catalog].clone()])
            };
            let listings = Value::Array((0..rights_per_vat).map(create_listing).collect());
            for (index, right) in get_elements(&call(label, "publishRights", &[listings])).iter().enumerate() {
                rights[get_catalog_kind(index)].push(get_reference(right));
            }
        }
        Self { cluster, random, accounts, rights }
    }

    fn submit_call(&mut self, workload: &Workload) {
        let Self { cluster, random, accounts, rights } = self;
        let rights = &rights[usize::from(random.random_bool(workload.hot_fraction))];
        let right = rights[random.random_range(0..rights.len())];
        if random.random_bool(workload.purchase_fraction) {
            let buyer = accounts[random.random_range(0..accounts.len())].clone();
            cluster.submit_call(CallKind::Acknowledging, right, "purchase", &[buyer, false.into()]);
        } else if random.random_bool(0.8) {
            cluster.submit_call(CallKind::Acknowledging, right, "recordPlay", &[]);
        } else {
            cluster.submit_call(CallKind::Acknowledging, right, "setPrice", &[random.random_range(1..1000).into()]);
        }
    }

    /// Returns the elapsed time per call and the engine's part of it, in microseconds.
    #[inline(never)]
    fn measure_calls(&mut self, workload: &Workload, call_count: usize) -> (f64, f64) {
        let calls_per_step = (workload.rate * STEP_TIME.as_secs_f64()) as usize;
        let (start, engine_start) = (Instant::now(), self.cluster.get_engine_time());
        for index in 1..=call_count {
            self.submit_call(workload);
            if index % calls_per_step == 0 {
                self.cluster.run_step();
            }
        }
        self.cluster.finish_calls();
        let times = [start.elapsed(), self.cluster.get_engine_time() - engine_start];
        times.map(|time| time.as_secs_f64() * 1e6 / call_count as f64).into()
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let parse_count = |index: usize| arguments.get(index).map(|text| text.parse::<usize>().expect("a count"));
    let mut marketplace = Marketplace::create(parse_count(1).unwrap_or(167));
    let selected = arguments.first().filter(|name| *name != "all");
    for workload in WORKLOADS.iter().filter(|workload| selected.is_none_or(|name| name == workload.name)) {
        let call_count = parse_count(2).unwrap_or(workload.rate as usize / 2);
        let mut samples = [(); SAMPLE_COUNT].map(|()| marketplace.measure_calls(workload, call_count));
        samples.sort_by(|first, second| first.0.total_cmp(&second.0));
        let (median_us, engine_us) = samples[SAMPLE_COUNT / 2];
        let (name, best_us) = (workload.name, samples[0].0);
        println!("{name:<9} median_us={median_us:<7.2} engine_us={engine_us:<7.2} best_us={best_us:.2}");
    }
}
