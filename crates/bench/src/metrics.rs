//! What the nodes spend on a run, from their reports at its start and its end.

use std::{
    collections::BTreeMap,
    sync::atomic::Ordering,
    time::{Duration, Instant, SystemTime},
};

use futures_util::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value as Json;
use tokio::time::{sleep, sleep_until};
use vatline_client::{Client, Destination, NodeId};
use vatline_model::admin::{
    AdminRequest,
    call_times::MethodTimes,
    stage_times::{StageReport, StageTime},
    transaction::TransactionRequest,
};

use crate::{
    driver::Observation,
    phase_times::subtract_samples,
    progress::{finish_phase, start_phase},
    schedule::Traffic,
};

pub const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const UPTIME: &str = "/server/uptime_seconds";

type NodeReports = BTreeMap<NodeId, Json>;

/// The reports of the nodes that answered.
pub struct Samples {
    pub start_unix_ms: u64,
    /// The CPU use of this process.
    pub generator_cpu_cores: f64,
    /// Those of the calls that the nodes have answered during the measurement.
    pub method_times: Vec<MethodTimes>,
    /// The stages of this process's requests, at both ends of the measurement.
    client_stages: [Vec<StageReport>; 2],
    node_count: usize,
    first: NodeReports,
    last: NodeReports,
}

/// Each figure is summed over all replicas, and is `None` if no node reported it.
#[derive(Clone, Debug, Serialize)]
pub struct ServerFigures {
    pub node_count: usize,
    /// The nodes that answered at the end. The others are missing from every figure.
    pub reporting_node_count: usize,
    pub cpu_cores: Option<f64>,
    /// The share of a core that the busiest protocol thread used.
    pub max_protocol_thread_cpu_cores: Option<f64>,
    pub cpu_us_per_transaction: Option<f64>,
    pub protocol_thread_cpu_us_per_transaction: Option<f64>,
    pub syncs_per_transaction: Option<f64>,
    pub log_bytes_per_transaction: Option<f64>,
    /// Frames between nodes.
    pub frames_per_transaction: Option<f64>,
    /// Writes to peers and to clients.
    pub socket_writes_per_transaction: Option<f64>,
    pub executions_per_transaction: Option<f64>,
    /// Paxos Commit attempts per cross-timeline commit.
    pub attempts_per_commit: Option<f64>,
    pub members_per_batch: Option<f64>,
    pub election_count: Option<f64>,
    pub memory_bytes: Option<f64>,
    pub max_node_memory_bytes: Option<f64>,
    /// Frames that the leader of the hot timeline sent and received, for any purpose, per commit of the hot object.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hot_leader_frames_per_hot_commit: Option<f64>,
}

/// Shows the progress of a run, and samples the nodes at both ends of its measurement.
pub async fn observe_run(client: &Client, name: &str, observation: &Observation) -> Samples {
    let client = &client.with_timeout(REPORT_TIMEOUT);
    let Observation { measurement_start, measurement_end, commit_count, .. } = observation;
    let duration = *measurement_end - *measurement_start;
    let start_time = SystemTime::now() + measurement_start.saturating_duration_since(Instant::now());
    let sample_nodes = async {
        let nodes: Vec<_> = client.list_nodes().await.unwrap_or_default().iter().map(|node| node.id).collect();
        let shards = client.list_node_ids().await.unwrap_or_else(|_| nodes.clone());
        sleep_until((*measurement_start).into()).await;
        let first_cpu_seconds = get_process_cpu_seconds();
        let list_client_stages = || observation.clients.iter().map(Client::get_stage_times).collect();
        let first_stages = list_client_stages();
        let wait_for_end = async {
            sleep_until((*measurement_end).into()).await;
            ((get_process_cpu_seconds() - first_cpu_seconds) / duration.as_secs_f64(), list_client_stages())
        };
        let request = AdminRequest::Transaction(TransactionRequest::GetCallTimes);
        let fetch_samples =
            async || tokio::join!(fetch_reports(client, &nodes), fetch_answers(client, &shards, &request));
        let ((first, first_times), (generator_cpu_cores, last_stages)) = tokio::join!(fetch_samples(), wait_for_end);
        let (last, last_times) = fetch_samples().await;
        let start_unix_ms = start_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Samples {
            start_unix_ms,
            generator_cpu_cores,
            client_stages: [first_stages, last_stages],
            node_count: nodes.len(),
            first,
            last,
            method_times: subtract_samples(&first_times, last_times),
        }
    };
    let show_progress = async {
        sleep_until((*measurement_start).into()).await;
        eprintln!("{name}: measuring for {:.1} s", duration.as_secs_f64());
        let bar = start_phase(name, duration.as_secs() as usize);
        for _ in 0..duration.as_secs() {
            let previous_count = commit_count.load(Ordering::Relaxed);
            sleep(Duration::from_secs(1).min(measurement_end.saturating_duration_since(Instant::now()))).await;
            bar.set_message(format!("{} answers/s", commit_count.load(Ordering::Relaxed) - previous_count));
            bar.inc(1);
        }
        finish_phase(&bar);
    };
    tokio::join!(sample_nodes, show_progress).0
}

/// Returns the totals of the nodes that answer.
pub async fn fetch_traffic(client: &Client) -> anyhow::Result<Traffic> {
    let nodes: Vec<_> = client.list_nodes().await?.iter().map(|node| node.id).collect();
    let reports = fetch_reports(&client.with_timeout(REPORT_TIMEOUT), &nodes).await;
    let sum_counter = |pointer| reports.values().filter_map(|report| report.pointer(pointer)?.as_u64()).sum();
    Ok(Traffic {
        frame_count: sum_counter("/server/peer_frames_sent_total"),
        entry_count: sum_counter("/replication/entries_proposed_total"),
        attempt_count: sum_counter("/transactions/attempts_total"),
        execution_count: sum_counter("/transactions/executions_total"),
    })
}

fn get_process_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

async fn fetch_reports(client: &Client, nodes: &[NodeId]) -> NodeReports {
    fetch_answers(client, nodes, &AdminRequest::GetNodeReport).await
}

async fn fetch_answers<Answer: DeserializeOwned>(
    client: &Client,
    nodes: &[NodeId],
    request: &AdminRequest,
) -> BTreeMap<NodeId, Answer> {
    let fetch_answer =
        async |&node: &NodeId| Some((node, client.send_admin_request(Destination::Node(node), request).await.ok()?));
    join_all(nodes.iter().map(fetch_answer)).await.into_iter().flatten().collect()
}

impl Samples {
    pub fn compute_figures(&self, committed_per_second: f64) -> ServerFigures {
        let divide = |dividend: Option<f64>, divisor: Option<f64>| Some(dividend? / divisor.filter(|&x| x > 0.0)?);
        let per_transaction = |pointer| divide(self.sum_rates(pointer), Some(committed_per_second));
        let compute_ratio = |dividend, divisor| divide(self.sum_rates(dividend), self.sum_rates(divisor));
        let list_memory =
            || self.last.values().filter_map(|report| get_number(report, "/server/resident_memory_bytes"));
        let (cpu, protocol_cpu) = ("/server/cpu_seconds_total", "/server/protocol_thread_cpu_seconds_total");
        let elections = self.last.keys().filter_map(|&node| self.get_increase(node, "/replication/elections_total"));
        ServerFigures {
            node_count: self.node_count,
            reporting_node_count: self.last.len(),
            cpu_cores: self.sum_rates(cpu),
            max_protocol_thread_cpu_cores: self.list_busiest_shard_cores().reduce(f64::max),
            cpu_us_per_transaction: per_transaction(cpu).map(|seconds| seconds * 1e6),
            protocol_thread_cpu_us_per_transaction: per_transaction(protocol_cpu).map(|seconds| seconds * 1e6),
            syncs_per_transaction: per_transaction("/server/log_syncs_total"),
            log_bytes_per_transaction: per_transaction("/server/log_written_bytes_total"),
            frames_per_transaction: per_transaction("/server/peer_frames_sent_total"),
            socket_writes_per_transaction: per_transaction("/server/socket_writes_total"),
            executions_per_transaction: per_transaction("/transactions/executions_total"),
            attempts_per_commit: compute_ratio(
                "/transactions/attempts_total",
                "/transactions/cross_timeline_commits_total",
            ),
            members_per_batch: compute_ratio("/transactions/batch_members_total", "/transactions/batches_total"),
            election_count: elections.reduce(|sum, count| sum + count),
            memory_bytes: list_memory().reduce(|sum, bytes| sum + bytes),
            max_node_memory_bytes: list_memory().reduce(f64::max),
            hot_leader_frames_per_hot_commit: None,
        }
    }

    pub fn get_frames_per_second(&self, node: NodeId) -> Option<f64> {
        let sent = self.get_rate(node, "/server/peer_frames_sent_total")?;
        Some(sent + self.get_rate(node, "/server/peer_frames_received_total")?)
    }

    /// Returns one figure for each node.
    pub fn list_busiest_shard_cores(&self) -> impl Iterator<Item = f64> {
        self.last.keys().filter_map(|&node| {
            let get_cores = |index| self.get_rate(node, &format!("/server/shard_cpu_seconds/{index}"));
            (0..NodeId::MAX_SHARD_COUNT).map_while(get_cores).reduce(f64::max)
        })
    }

    pub fn sum_stage_time(&self, stage_name: &str) -> StageTime {
        let [seconds, item_count] = ["seconds", "item_count"].map(|field| {
            let pointer = format!("/server/stages/{stage_name}/{field}");
            self.last.keys().filter_map(|&node| self.get_increase(node, &pointer)).sum::<f64>()
        });
        let mut total = StageTime { seconds, item_count: item_count as u64 };
        let [first_reports, last_reports] = &self.client_stages;
        for (first, last) in first_reports.iter().zip(last_reports) {
            let [first, last] = [first, last].map(|report| report.get(stage_name).copied().unwrap_or_default());
            // A closed connection takes its totals along.
            if let Some(item_count) = last.item_count.checked_sub(first.item_count) {
                total += StageTime { seconds: last.seconds - first.seconds, item_count };
            }
        }
        total
    }

    fn sum_rates(&self, pointer: &str) -> Option<f64> {
        self.list_rates(pointer).reduce(|sum, rate| sum + rate)
    }

    pub fn list_rates(&self, pointer: &str) -> impl Iterator<Item = f64> {
        self.last.keys().filter_map(move |&node| self.get_rate(node, pointer))
    }

    fn get_rate(&self, node: NodeId, pointer: &str) -> Option<f64> {
        Some(self.get_increase(node, pointer)? / self.get_increase(node, UPTIME).filter(|&seconds| seconds > 0.0)?)
    }

    /// A node that restarted, or did not answer at the start, counts from the start of its process.
    fn get_increase(&self, node: NodeId, pointer: &str) -> Option<f64> {
        let last = self.last.get(&node)?;
        let is_same_process = |first: &&Json| {
            [UPTIME, "/server/loop_iterations_total", pointer]
                .iter()
                .all(|pointer| get_number(first, pointer) <= get_number(last, pointer))
        };
        let first = self.first.get(&node).filter(is_same_process).and_then(|first| get_number(first, pointer));
        Some(get_number(last, pointer)? - first.unwrap_or(0.0))
    }
}

fn get_number(report: &Json, pointer: &str) -> Option<f64> {
    report.pointer(pointer)?.as_f64()
}
