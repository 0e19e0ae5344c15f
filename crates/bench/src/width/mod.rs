//! Operations other than the main job, each at small and large sizes. Every result is checked.

mod audit_load;
mod http;
mod operations;

use std::{
    fmt,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;
use vatline_client::ClientConfig;

use crate::{
    cluster::{Cluster, create_runtime},
    options::parse_positive,
    probes::SOURCES,
    report::format_table,
    statistics::{Latencies, Percentiles},
    violations::Violations,
};

const MIN_REPETITION_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Group {
    Http,
    Queries,
    Messages,
    Values,
    Transactions,
    Creation,
    Deploys,
    Audit,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The groups to run. The default is all.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub only: Vec<Group>,
    /// Seconds for which each case is repeated. It runs at least 3 times.
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive)]
    pub duration: f64,
    /// The number of accounts in the audit, 17 to a vat.
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(2..=20_000_000))]
    pub audit_accounts: u32,
    /// Transfers per second during the audit.
    #[arg(long, default_value_t = 5000.0, value_parser = parse_positive)]
    pub audit_rate: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Case {
    pub name: String,
    pub latency_ms: Percentiles,
    /// Of the unit in `name`.
    pub units_per_second: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub cases: Vec<Case>,
    /// The groups that could not run to their end count as violations.
    pub violation_count: u64,
    pub violations: Violations,
}

/// Times cases and collects their results.
struct Recorder {
    duration: Duration,
    report: Report,
}

impl Recorder {
    /// Repeats `operation`, which handles `unit_count` units, and returns the number of repetitions.
    async fn time_case(
        &mut self,
        name: String,
        unit_count: usize,
        mut operation: impl AsyncFnMut() -> Result<()>,
    ) -> Result<usize> {
        let (mut latencies, start_time, mut count) = (Latencies::default(), Instant::now(), 0);
        while count < MIN_REPETITION_COUNT || start_time.elapsed() < self.duration {
            let operation_start = Instant::now();
            operation().await.map_err(|error| error.context(name.clone()))?;
            latencies.record(Some(operation_start.elapsed()));
            count += 1;
        }
        self.add_case(
            name,
            latencies.compute_percentiles(),
            (count * unit_count) as f64 / start_time.elapsed().as_secs_f64(),
        );
        Ok(count)
    }

    fn add_case(&mut self, name: String, latency_ms: Percentiles, units_per_second: f64) {
        eprintln!("{name}: done");
        self.report.cases.push(Case { name, latency_ms, units_per_second });
    }
}

/// `http_addresses` has the `host:port` of each node's HTTP API.
pub fn run(config: &ClientConfig, http_addresses: &[String], options: &Options) -> Result<Report> {
    let runtime = create_runtime()?;
    let cluster = &runtime.block_on(Cluster::deploy(config, &SOURCES))?;
    let mut recorder = Recorder { duration: Duration::from_secs_f64(options.duration), report: Report::default() };
    for group in Group::value_variants().iter().filter(|group| options.only.is_empty() || options.only.contains(group))
    {
        let recorder = &mut recorder;
        let result = match group {
            Group::Http => runtime.block_on(http::time_calls(cluster, http_addresses, recorder)),
            Group::Queries => runtime.block_on(operations::time_queries(cluster, recorder)),
            Group::Messages => runtime.block_on(operations::time_messages(cluster, recorder)),
            Group::Values => runtime.block_on(operations::time_values(cluster, recorder)),
            Group::Transactions => runtime.block_on(operations::time_transactions(cluster, recorder)),
            Group::Creation => runtime.block_on(operations::time_creation(cluster, recorder)),
            Group::Deploys => runtime.block_on(operations::time_deploys(cluster, recorder)),
            Group::Audit => audit_load::time_audit(&runtime, config, cluster, options, recorder),
        };
        if let Err(error) = result {
            recorder.report.violations.record(&format!("{group:?}").to_lowercase(), format!("{error:#}"));
        }
    }
    runtime.block_on(cluster.client.clone().close());
    Ok(Report { violation_count: recorder.report.violations.count(), ..recorder.report })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.cases.iter().map(|Case { name, latency_ms, units_per_second }| {
            let count = Some(latency_ms.count as f64);
            (name.clone(), vec![count, latency_ms.p50, latency_ms.p99, latency_ms.max, Some(*units_per_second)])
        });
        let table = format_table(&["Case", "count", "p50 ms", "p99 ms", "max ms", "units/s"], rows);
        write!(formatter, "{table}\n\n{}", self.violations)
    }
}
