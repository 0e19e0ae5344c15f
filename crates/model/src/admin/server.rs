//! Operator requests that the process around a node answers.

mod combination;

use serde::{Deserialize, Serialize};

pub use self::combination::combine_reports;
use super::stage_times::StageReport;
use crate::{Reference, TimelineId};

/// The command that a node names, and only then, if it refuses an operator because it cannot confirm its secrets.
pub const ALLOW_SALVAGE_COMMAND: &str = "vatline node allow-salvage";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerRequest {
    /// Answered with the node's retained [`ConsoleRecord`]s from `first_sequence` on, oldest first.
    ReadConsole {
        first_sequence: u64,
    },
    /// Starts to upload the spooled turns now. Answered with an `Option` of [`super::backup::ArchiveReport`].
    UploadArchive,
    /// Starts a checkpoint, which passes the committed turns to the record and the spool. Answered at once with `null`.
    RequestCheckpoint,
    /// Answered with the `[archive]` section that the node uses, or `null`.
    GetArchiveConfig,
    /// Answered with a [`SecretsReport`].
    GetSecretsReport,
    /// Installs a version of the secrets that the cluster's authority has signed. Answered with a [`SecretsReport`].
    InstallSecrets {
        update: String,
    },
    ProbeHardware(super::hardware_probe::ProbeRequest),
}

/// How far a node is in the rotation of the cluster's secrets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretsReport {
    pub version: u64,
    /// A hash of the secrets.
    pub fingerprint: String,
    /// `None` from a node of release 0.2.0.
    pub key_fingerprints: Option<KeyFingerprints>,
    /// `None` while the node writes them to its disk.
    pub write_result: Option<Result<(), String>>,
    /// Whether the newest authority has issued the node's certificate.
    pub has_current_certificate: bool,
    /// The connections that a retired authority may have authenticated, and that the node has yet to close.
    pub outdated_connection_count: usize,
    /// The calls with a refused token whose commit began before the refusal, and has not ended.
    #[serde(default)]
    pub replaced_token_commit_count: usize,
    /// Requests since the start of the process with a token that a rotation was about to refuse.
    pub earlier_token_requests_total: u64,
}

/// Hashes that identify a cluster key, and do not prove that one has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFingerprints {
    pub current_secret: String,
    /// It differs whenever the set of valid tokens does.
    pub accepted_keys: String,
}

/// Identifies a token that a rotation has replaced, and does not reveal it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedToken {
    pub reference: Reference,
    pub digest: String,
}

/// One call of a `console` method by application code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsoleRecord {
    /// Increases by 1 per record within a process, and starts at the process's start time in microseconds.
    pub sequence: u64,
    pub wall_time_ms: u64,
    /// `debug`, `info`, `warn` or `error`.
    pub level: String,
    pub timeline: TimelineId,
    /// The object's id in hexadecimal.
    pub object: String,
    pub class_name: String,
    /// See [`crate::ConsoleLine::call_id`].
    pub call_id: Option<String>,
    pub text: String,
}

/// The `server` field of a node report. Fields that end in `_total` count from the start of the process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerReport {
    pub is_ready: bool,
    /// Present exactly while `is_ready` is false.
    #[serde(default)]
    pub unready_reason: Option<String>,
    pub uptime_seconds: f64,
    /// User and system time of all threads.
    pub cpu_seconds_total: f64,
    /// Of the threads of all shards.
    pub protocol_thread_cpu_seconds_total: f64,
    /// The same for each shard.
    pub shard_cpu_seconds: Vec<f64>,
    /// Of the thread that serves the sockets. It is also that of an only shard.
    pub network_thread_cpu_seconds_total: f64,
    /// The time for which the threads of all shards have slept in order to batch their inputs.
    #[serde(default)]
    pub shard_paused_seconds_total: f64,
    /// The time for which they were runnable and had no core. 0 if the operating system does not report it.
    #[serde(default)]
    pub shard_run_queue_seconds_total: f64,
    #[serde(default)]
    pub shard_iterations_total: u64,
    #[serde(default)]
    pub shard_flushes_total: u64,
    #[serde(default)]
    pub network_thread_paused_seconds_total: f64,
    #[serde(default)]
    pub network_thread_run_queue_seconds_total: f64,
    /// The iterations of the protocol thread that took at least 20 ms of CPU time.
    #[serde(default)]
    pub long_steps_total: u64,
    #[serde(default)]
    pub long_step_seconds_total: f64,
    /// 0 if the operating system does not report it.
    pub resident_memory_bytes: u64,
    /// The live heap, which is what counts toward `memory_limit_bytes`.
    #[serde(default)]
    pub memory_used_bytes: u64,
    #[serde(default)]
    pub memory_limit_bytes: u64,
    pub log_syncs_total: u64,
    pub log_sync_seconds_total: f64,
    pub log_written_bytes_total: u64,
    pub log_retained_bytes: u64,
    pub checkpoints_total: u64,
    pub checkpoint_seconds_total: f64,
    pub background_thread_count: u64,
    pub stuck_executions_total: u64,
    pub request_durations: DurationHistogram,
    #[serde(default)]
    pub stages: StageReport,
    #[serde(flatten)]
    pub transport: TransportReport,
}

/// The time from a call's or query's arrival at the node to its answer, for at most one request per millisecond.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DurationHistogram {
    /// Each upper bound in seconds, with the number of samples at or below it.
    pub buckets: Vec<(f64, u64)>,
    pub sample_count: u64,
    pub sum_seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransportReport {
    pub peer_connection_count: u64,
    pub client_connection_count: u64,
    pub peer_frames_sent_total: u64,
    pub peer_frames_received_total: u64,
    pub peer_frames_dropped_total: u64,
    pub client_requests_total: u64,
    pub socket_reads_total: u64,
    pub socket_writes_total: u64,
    #[serde(default)]
    pub udp_data_packets_total: u64,
    #[serde(default)]
    pub udp_control_packets_total: u64,
    #[serde(default)]
    pub udp_repair_packets_total: u64,
    pub received_bytes_total: u64,
    pub sent_bytes_total: u64,
    pub connections_established_total: u64,
    pub connection_errors_total: u64,
    pub loop_iterations_total: u64,
}
