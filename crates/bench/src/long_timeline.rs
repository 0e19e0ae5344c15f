//! What a timeline's age costs: restart time, move time, memory and disk use, at a short and at a long history.
//!
//! Every turn is a deposit to one of a fixed set of wallets, so the live state is equal at both ages. Unlike the other
//! benchmarks, the load is closed loop, since only the number of turns matters.
//!
//! Each age has a cluster of its own, so that their restarts and moves can alternate. Other load on the machine then
//! affects both alike.

use std::{
    cell::Cell,
    fmt, thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::{try_join, try_join_all};
use serde::Serialize;
use tokio::{runtime::Runtime, time::sleep};
use vatline_client::{
    CallOptions, Client, ClientConfig, Destination, Error, NodeId, Outcome, TimelineId, Token, TransactionId, Value,
};
use vatline_model::admin::{
    AdminRequest,
    directory::{DirectoryRequest, Progress},
    replication::{ReplicaDescription, ReplicationRequest},
};

use crate::{
    cluster::{Cluster, RETRY_TIMEOUT, create_runtime, retry_request},
    probes::{SOURCES, Shards},
    progress::{finish_phase, start_phase},
    report::format_table,
    violations::Violations,
};

const WALLET_COUNT: usize = 5000;
const THREAD_COUNT: usize = 2;
const CALLS_IN_FLIGHT_PER_THREAD: usize = 512;
/// Memory and disk use are sampled after each step.
const STEP_TURN_COUNT: u64 = 100_000;
/// Their peaks are taken over this many of the last steps, which span several checkpoints.
const SAMPLED_STEP_COUNT: usize = 10;
/// The turns between the last checkpoint and a restart, which the restart replays.
const LOG_TAIL_TURN_COUNT: u64 = 50_000;
const EARLY_CALL_COUNT: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const LOG_INTERVAL_TURN_COUNT: u64 = 10_000_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The number of turns of the long history.
    #[arg(long, default_value_t = 200_000_000)]
    pub turns: u64,
    /// The number of turns of the short history.
    #[arg(long, default_value_t = 2_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub baseline_turns: u64,
    /// The most turns per second [default: no limit]. A leader keeps seconds of row history, so its memory follows the rate.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// The number of restarts and of moves at each age.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=100))]
    pub repetitions: u32,
}

/// The processes and the data directories of the cluster.
pub trait NodeControl {
    fn load_client_config(&self) -> Result<ClientConfig>;
    /// Ends every node without a checkpoint or a handover.
    fn stop_nodes(&self) -> impl Future<Output = Result<()>>;
    fn start_nodes(&self) -> impl Future<Output = Result<()>>;
    fn measure_disk_bytes(&self, node: NodeId) -> Result<u64>;
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Measurement {
    /// As the timeline's leader reports it.
    pub turn_count: u64,
    pub turns_per_second: f64,
    /// From the start of all node processes to the first commit on the timeline.
    pub restart_ms: Vec<f64>,
    /// From the request to replace one replica until the move is complete.
    pub move_ms: Vec<f64>,
    /// The peak of any host of the timeline.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Like `memory_bytes`, over all turns instead of the last.
    pub lifetime_memory_bytes: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub baseline: Measurement,
    pub long: Measurement,
    /// The timeline's first calls, half of them aborted, whose outcomes were asked for at each age.
    pub checked_outcome_count: usize,
    pub violation_count: u64,
    pub violations: Violations,
}

struct Experiment<'a, Control> {
    control: &'a Control,
    cluster: Cluster,
    /// Each has a client of its own.
    generators: Vec<(Runtime, Cluster)>,
    shards: Shards,
    timeline: TimelineId,
    /// The timeline's three hosts, with the leader first, and then the spare node.
    nodes: [NodeId; 4],
    early_calls: Vec<(TransactionId, Outcome)>,
    /// Deposit `n` goes to wallet `n % WALLET_COUNT`.
    deposit_count: u64,
    measurement: Measurement,
}

pub fn run<Control: NodeControl>(baseline: &Control, long: &Control, options: &Options) -> Result<Report> {
    let Options { turns, baseline_turns, rate, repetitions } = *options;
    ensure!(turns > baseline_turns, "--turns {turns} must exceed --baseline-turns {baseline_turns}");
    let runtime = create_runtime()?;
    let (mut baseline, mut long) = (Experiment::create(&runtime, baseline)?, Experiment::create(&runtime, long)?);
    long.commit_turns(&runtime, turns, rate)?;
    baseline.commit_turns(&runtime, baseline_turns, rate)?;

    let bar = start_phase("Restarts and moves", repetitions as usize);
    for repetition in 0..repetitions {
        let mut experiments = [&mut baseline, &mut long];
        experiments.rotate_left(repetition as usize % 2);
        runtime.block_on(try_join_all(experiments.iter().map(|experiment| experiment.wait_for_checkpoints())))?;
        experiments.iter_mut().try_for_each(|experiment| experiment.measure_restart(&runtime))?;
        runtime.block_on(try_join_all(experiments.iter().map(|experiment| experiment.wait_for_checkpoints())))?;
        experiments.iter_mut().try_for_each(|experiment| experiment.measure_move(&runtime))?;
        bar.inc(1);
    }
    finish_phase(&bar);

    let mut violations = Violations::default();
    runtime.block_on(baseline.check_state(&mut violations))?;
    runtime.block_on(long.check_state(&mut violations))?;
    Ok(Report {
        checked_outcome_count: long.early_calls.len(),
        baseline: baseline.measurement,
        long: long.measurement,
        violation_count: violations.count(),
        violations,
    })
}

impl<'a, Control: NodeControl> Experiment<'a, Control> {
    fn create(runtime: &Runtime, control: &'a Control) -> Result<Self> {
        let config = control.load_client_config()?;
        let nodes: Vec<_> = config.seeds.iter().map(|seed| seed.id).collect();
        let nodes = *nodes.first_chunk().with_context(|| format!("node_count={} must be at least 4", nodes.len()))?;
        let cluster = runtime.block_on(Cluster::deploy(&config, &SOURCES))?;
        let shards = runtime.block_on(Shards::create(&cluster, 1, WALLET_COUNT))?;
        let create_generator = |_| {
            let client = Client::new(config.clone())?;
            anyhow::Ok((create_runtime()?, Cluster { client, root: cluster.root }))
        };
        let mut experiment = Self {
            control,
            generators: (0..THREAD_COUNT).map(create_generator).collect::<Result<_>>()?,
            cluster,
            timeline: shards.shards[0].reference.timeline,
            shards,
            nodes,
            early_calls: Vec::new(),
            deposit_count: 0,
            measurement: Measurement::default(),
        };
        runtime.block_on(experiment.time_move())?;
        experiment.make_early_calls()?;
        Ok(experiment)
    }

    /// Uses a session that goes on to send a part of all turns. An argument of the wrong type aborts a call.
    fn make_early_calls(&mut self) -> Result<()> {
        let (runtime, generator) = &self.generators[0];
        for index in 0..EARLY_CALL_COUNT {
            let amount = if index % 2 == 0 { Value::from(0) } else { Value::from("0") };
            let mut call =
                generator.client.prepare_call(self.shards.wallets[0], "deposit", &[amount], CallOptions::default())?;
            let outcome = match runtime.block_on(call.send()) {
                Ok(_) => Outcome::Committed,
                Err(Error::Aborted(_)) => Outcome::Aborted,
                Err(error) => return Err(error.into()),
            };
            self.early_calls.push((call.id().clone(), outcome));
        }
        Ok(())
    }

    /// Ages the timeline to `turn_count` deposits, and samples memory and disk use.
    fn commit_turns(&mut self, runtime: &Runtime, turn_count: u64, rate: Option<u32>) -> Result<()> {
        let start_time = Instant::now();
        let step_count = turn_count.div_ceil(STEP_TURN_COUNT) as usize;
        let bar = start_phase(&format!("{turn_count} turns"), step_count);
        for step in 0..step_count {
            let (step_start_time, count) = (Instant::now(), STEP_TURN_COUNT.min(turn_count - self.deposit_count));
            self.make_deposits(count)?;
            runtime.block_on(self.sample_resources(step + SAMPLED_STEP_COUNT >= step_count))?;
            let min_duration = rate.map_or(Duration::ZERO, |rate| Duration::from_secs(count) / rate);
            thread::sleep(min_duration.saturating_sub(step_start_time.elapsed()));
            bar.inc(1);
            if bar.is_hidden() && self.deposit_count.is_multiple_of(LOG_INTERVAL_TURN_COUNT) {
                eprintln!("turn_count={} after {:.0?}", self.deposit_count, start_time.elapsed());
            }
        }
        finish_phase(&bar);
        self.measurement.turns_per_second = turn_count as f64 / start_time.elapsed().as_secs_f64();
        let request = AdminRequest::Replication(ReplicationRequest::DescribeReplica { timeline: self.timeline });
        let describe_replica = || self.cluster.client.send_admin_request(Destination::Node(self.nodes[0]), &request);
        let description: ReplicaDescription = runtime.block_on(retry_request(describe_replica))?;
        self.measurement.turn_count = description.turn_count;
        Ok(())
    }

    fn measure_restart(&mut self, runtime: &Runtime) -> Result<()> {
        self.make_deposits(LOG_TAIL_TURN_COUNT)?;
        self.measurement.restart_ms.push(runtime.block_on(self.time_restart())?);
        Ok(())
    }

    fn measure_move(&mut self, runtime: &Runtime) -> Result<()> {
        self.nodes.swap(2, 3);
        self.measurement.move_ms.push(runtime.block_on(self.time_move())?);
        Ok(())
    }

    fn make_deposits(&mut self, count: u64) -> Result<()> {
        let (wallets, numbers) = (&self.shards.wallets, self.deposit_count..self.deposit_count + count);
        thread::scope(|scope| {
            let threads: Vec<_> = (self.generators.iter().enumerate())
                .map(|(index, (runtime, cluster))| {
                    let (first, end) = (numbers.start + index as u64, numbers.end);
                    scope.spawn(move || runtime.block_on(send_deposits(cluster, wallets, first, end)))
                })
                .collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a generator does not panic"))
        })?;
        self.deposit_count = numbers.end;
        Ok(())
    }

    async fn read_gauge(&self, node: NodeId, layer: &str, name: &str) -> Result<u64> {
        let read_report =
            || self.cluster.client.send_admin_request(Destination::Node(node), &AdminRequest::GetNodeReport);
        let report: serde_json::Value = retry_request(read_report).await?;
        report[layer][name].as_u64().with_context(|| format!("node={node} does not report {layer}.{name}"))
    }

    async fn sample_resources(&mut self, is_final_age: bool) -> Result<()> {
        for &node in &self.nodes[..3] {
            let memory_bytes = self.read_gauge(node, "server", "resident_memory_bytes").await?;
            let measurement = &mut self.measurement;
            measurement.lifetime_memory_bytes = measurement.lifetime_memory_bytes.max(memory_bytes);
            if is_final_age {
                measurement.memory_bytes = measurement.memory_bytes.max(memory_bytes);
                measurement.disk_bytes = measurement.disk_bytes.max(self.control.measure_disk_bytes(node)?);
            }
        }
        Ok(())
    }

    /// Returns when the hosts have no turns left to replay.
    async fn wait_for_checkpoints(&self) -> Result<()> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        for &node in &self.nodes[..3] {
            while self.read_gauge(node, "replication", "uncheckpointed_bytes").await? > 256 << 10 {
                ensure!(Instant::now() < deadline, "node={node} made no checkpoint in timeout={RETRY_TIMEOUT:?}");
                sleep(20 * POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    async fn time_restart(&self) -> Result<f64> {
        self.control.stop_nodes().await?;
        let start_time = Instant::now();
        let commit_call = async {
            self.cluster.call(self.shards.wallets[0], "deposit", &[0.into()]).await?;
            Ok(start_time.elapsed())
        };
        let ((), duration) = try_join(self.control.start_nodes(), commit_call).await?;
        Ok(duration.as_secs_f64() * 1000.0)
    }

    /// Moves the timeline to the first three of `nodes`.
    async fn time_move(&self) -> Result<f64> {
        let request = DirectoryRequest::MoveTimeline { timeline: self.timeline, replicas: self.nodes[..3].to_vec() };
        let (request, start_time) = (AdminRequest::Directory(request), Instant::now());
        let send_request = || self.cluster.client.send_admin_request::<Progress>(Destination::AnyNode, &request);
        while !retry_request(send_request).await?.is_complete {
            ensure!(start_time.elapsed() < RETRY_TIMEOUT, "the move did not finish in timeout={RETRY_TIMEOUT:?}");
            sleep(POLL_INTERVAL).await;
        }
        Ok(start_time.elapsed().as_secs_f64() * 1000.0)
    }

    async fn check_state(&self, violations: &mut Violations) -> Result<()> {
        for (index, (id, expected)) in self.early_calls.iter().enumerate() {
            let actual = retry_request(|| self.cluster.client.get_outcome(self.shards.wallets[0], id)).await?;
            violations.check_equal("outcome", ("call", index), *expected, actual);
        }
        for (index, [balance, _]) in self.shards.read_wallets(&self.cluster).await?.into_iter().enumerate() {
            let expected = self.deposit_count.saturating_sub(index as u64).div_ceil(WALLET_COUNT as u64);
            violations.check_equal("balance", ("wallet", index), expected as i64, balance);
        }
        Ok(())
    }
}

/// Commits every [`THREAD_COUNT`]th deposit from number `first` to `end` (exclusive).
async fn send_deposits(cluster: &Cluster, wallets: &[Token], first: u64, end: u64) -> Result<()> {
    let next_number = &Cell::new(first);
    let send_serially = |_| async move {
        while next_number.get() < end {
            let number = next_number.replace(next_number.get() + THREAD_COUNT as u64);
            cluster.call(wallets[number as usize % WALLET_COUNT], "deposit", &[1.into()]).await?;
        }
        anyhow::Ok(())
    };
    try_join_all((0..CALLS_IN_FLIGHT_PER_THREAD).map(send_serially)).await.map(drop)
}

/// Returns the minimum, the median, the mean and the maximum. Retry delays and elections put the times into a few
/// clusters, between which a median jumps.
fn summarize_samples(samples: &[f64]) -> [f64; 4] {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    [sorted[0], sorted[sorted.len() / 2], sorted.iter().sum::<f64>() / sorted.len() as f64, sorted[sorted.len() - 1]]
}

impl Measurement {
    fn list_figures(&self) -> [(&'static str, f64); 13] {
        let (restart_ms, move_ms) = (summarize_samples(&self.restart_ms), summarize_samples(&self.move_ms));
        [
            ("Turns, millions", self.turn_count as f64 / 1e6),
            ("Turns per second", self.turns_per_second),
            ("Restart, minimum ms", restart_ms[0]),
            ("Restart, median ms", restart_ms[1]),
            ("Restart, mean ms", restart_ms[2]),
            ("Restart, maximum ms", restart_ms[3]),
            ("Move, minimum ms", move_ms[0]),
            ("Move, median ms", move_ms[1]),
            ("Move, mean ms", move_ms[2]),
            ("Move, maximum ms", move_ms[3]),
            ("Memory, MiB", self.memory_bytes as f64 / f64::from(1 << 20)),
            ("Memory at any age, MiB", self.lifetime_memory_bytes as f64 / f64::from(1 << 20)),
            ("Disk, MiB", self.disk_bytes as f64 / f64::from(1 << 20)),
        ]
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = self.baseline.list_figures().into_iter().zip(self.long.list_figures());
        let rows = figures.map(|((name, baseline), (_, long))| {
            (name.to_owned(), vec![Some(baseline), Some(long), Some(long / baseline)])
        });
        let table = format_table(&["", "baseline", "long", "ratio"], rows);
        let Self { checked_outcome_count, violations, .. } = self;
        write!(formatter, "{table}\n\nAsked for the outcomes of the first {checked_outcome_count} calls.\n{violations}")
    }
}
