//! Reads of more documents than memory holds, beside calls to vats that stay in memory. Every run creates new vats.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rand::{Rng, rngs::SmallRng};
use serde::Serialize;
use serde_json::json;
use vatline_client::{ClientConfig, Token, Value};

use crate::{
    LoadOptions, Report,
    cluster::{Cluster, create_runtime, parse_integer, parse_token, run_phase},
    driver::{LoadGenerator, Request, Span, Workload},
    metrics::observe_run,
    options::parse_non_negative,
    report::Measurement,
    search::measure_rates,
    statistics::Kind,
};

const SOURCES: [(&str, &str); 1] = [("app.ts", include_str!("../applications/documents/app.ts"))];
const DOCUMENT_WORD_COUNT: u32 = 250;
const DOCUMENTS_PER_BATCH: u32 = 500;
const CREATION_CONCURRENCY: usize = 8;
const UNRELATED_FRACTION: f64 = 0.1;
/// A prime above any number of documents, so that multiplying by it permutes the keys.
const KEY_MULTIPLIER: u64 = 2_654_435_761;

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Options {
    #[command(flatten)]
    #[serde(skip)]
    pub load: LoadOptions,
    /// The number of documents, of 1,000 bytes each. A hundredth of them gets a tenth of the reads.
    #[arg(long, default_value_t = 3_000_000, value_parser = clap::value_parser!(u32).range(1..=2_000_000_000))]
    pub documents: u32,
    /// The number of vats with documents. As many others get the unrelated calls.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    pub vats: u16,
    /// Seconds between the creation and the load, in which checkpoints and compactions end.
    #[arg(long, default_value_t = 30.0, value_parser = parse_non_negative)]
    pub pause: f64,
}

#[derive(Clone, Copy)]
enum ReadKind {
    Query,
    Call,
    UnrelatedCall,
}

#[derive(Clone, Copy)]
struct Read {
    kind: ReadKind,
    store: Token,
    key: u32,
}

struct Reads {
    document_count: u32,
    /// The batches of documents go to each in turn.
    stores: Vec<Token>,
    /// Each has only the document 0.
    unrelated_stores: Vec<Token>,
}

impl Reads {
    fn get_store(&self, key: u32) -> Token {
        self.stores[(key / DOCUMENTS_PER_BATCH) as usize % self.stores.len()]
    }
}

fn compute_checksum(key: u32) -> i64 {
    let compute_word =
        |step_count| (0..step_count).fold(key, |seed, _| seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223));
    [compute_word(1), compute_word(DOCUMENT_WORD_COUNT), DOCUMENT_WORD_COUNT].into_iter().map(i64::from).sum()
}

impl Workload for Reads {
    type Operation = Read;
    type GeneratorState = ();
    type Ledger = ();

    const KINDS: &[Kind] = &[Kind::new("query", true), Kind::new("call", true), Kind::new("unrelated_call", false)];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0 / (1.0 - UNRELATED_FRACTION)
    }

    fn generate_operation(&self, random: &mut SmallRng, _: &mut ()) -> Read {
        if random.random_bool(UNRELATED_FRACTION) {
            let store = self.unrelated_stores[random.random_range(0..self.unrelated_stores.len())];
            return Read { kind: ReadKind::UnrelatedCall, store, key: 0 };
        }
        let rank = (random.random::<f64>().powi(2) * f64::from(self.document_count)) as u64;
        let key = (rank * KEY_MULTIPLIER % u64::from(self.document_count)) as u32;
        Read { kind: if random.random() { ReadKind::Query } else { ReadKind::Call }, store: self.get_store(key), key }
    }

    fn get_kind(&self, read: &Read) -> usize {
        read.kind as usize
    }

    fn create_request(&self, read: &Read) -> Request {
        let arguments = [Value::from(read.key as usize)];
        match read.kind {
            ReadKind::Query => Request::query(read.store, "getChecksum", arguments),
            ReadKind::Call | ReadKind::UnrelatedCall => Request::call(read.store, "readInTransaction", arguments),
        }
    }

    fn record_result(&self, _: &mut (), &Read { key, .. }: &Read, result: &Value, _: Span) -> Result<()> {
        let (checksum, expected) = (parse_integer(result)?, compute_checksum(key));
        ensure!(checksum == expected, "the document with key={key} has checksum={checksum}, but expected={expected}");
        Ok(())
    }
}

pub fn run(config: &ClientConfig, options: &Options) -> Result<Report> {
    let runtime = create_runtime()?;
    let cluster = runtime.block_on(Cluster::deploy(config, &SOURCES))?;
    let workload = Arc::new(runtime.block_on(create_documents(&cluster, options))?);
    let thread_count = options.load.choose_thread_count(options.load.get_peak_rate());
    let mut generator = LoadGenerator::connect(config, workload, thread_count)?;
    let (measurement, trials) = measure_rates(&options.load, |rate| {
        let plan = options.load.create_plan(rate, options.load.seed ^ rate.to_bits());
        let (statistics, samples) =
            generator.run(&plan, |observation| runtime.block_on(observe_run(&cluster.client, "Reads", observation)));
        Ok(Measurement::new(&plan, Reads::KINDS, &statistics, &samples))
    })?;
    let (_, violations) = generator.finish();
    runtime.block_on(cluster.client.close());
    Ok(Report::new(measurement, trials, json!({"options": options}), violations))
}

async fn create_documents(cluster: &Cluster, options: &Options) -> Result<Reads> {
    let vat_count = usize::from(options.vats);
    let create_store = async |_| parse_token(&cluster.call(cluster.root, "createStore", &[]).await?);
    let mut stores = run_phase("Creating vats", 2 * vat_count, CREATION_CONCURRENCY, create_store).await?;
    let reads = Reads { document_count: options.documents, unrelated_stores: stores.split_off(vat_count), stores };
    let first_keys = (0..options.documents).step_by(DOCUMENTS_PER_BATCH as usize);
    let batches = first_keys.map(|key| (reads.get_store(key), key, DOCUMENTS_PER_BATCH.min(options.documents - key)));
    let batches = Vec::from_iter(batches.chain(reads.unrelated_stores.iter().map(|&store| (store, 0, 1))));
    let add_batch = async |index: usize| {
        let (store, first_key, count) = batches[index];
        let arguments = [first_key, count, DOCUMENT_WORD_COUNT].map(|number| Value::from(number as usize));
        cluster.call(store, "addDocuments", &arguments).await
    };
    run_phase("Creating documents", batches.len(), CREATION_CONCURRENCY, add_batch).await?;
    tokio::time::sleep(std::time::Duration::from_secs_f64(options.pause)).await;
    Ok(reads)
}
