//! The `vatline` commands that a run uses.

use std::{
    fs::{self, OpenOptions},
    path::PathBuf,
    process::Stdio,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep, timeout},
};
use vatline_client::{Token, format_token, parse_token};
use vatline_model::admin::deploy::{MigrationState, MigrationStatus};

use crate::history::{Failure, TurnSample};

/// Bounds every wait for progress. It is far above any recovery target, so that a busy machine does not fail a run.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(120);
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A digest covers all earlier turns, so a sample keeps only every so many, and the last.
const DIGEST_STRIDE: u64 = 32;

#[derive(Debug)]
pub struct Operator {
    /// See [`crate::LocalOptions::shard_counts`].
    shard_counts: Vec<u8>,
    start_count: AtomicU32,
    pub binary: PathBuf,
    pub cluster_directory: PathBuf,
    /// Of the last deploy that succeeded.
    deployed_revision: AtomicU32,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Location {
    pub timeline: u32,
    pub replicas: Vec<u32>,
    pub leader: Option<u32>,
}

#[derive(Debug, Deserialize)]
pub struct DeadLetter {
    pub id: String,
    pub method: String,
    pub failure: Failure,
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub timeline_count: u32,
    pub unavailable_timelines: Vec<u32>,
    pub under_replicated_timelines: Vec<u32>,
    pub leaderless_timeline_count: u32,
    pub moving_timeline_count: u32,
    pub prepared_count: u64,
}

#[derive(Debug, Deserialize)]
pub struct NodeStatus {
    pub id: u32,
    pub is_reachable: bool,
    pub replica_count: u32,
    /// `None` for an unreachable node.
    pub leader_count: Option<u32>,
}

impl Status {
    pub fn is_healthy(&self) -> bool {
        self.nodes.iter().all(|node| node.is_reachable)
            && self.unavailable_timelines.is_empty()
            && self.under_replicated_timelines.is_empty()
            && self.leaderless_timeline_count + self.moving_timeline_count == 0
    }
}

/// Repeats `attempt` until it succeeds, or returns its last error after [`LIVENESS_TIMEOUT`].
pub async fn retry_until_timeout<T>(attempt: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    retry_until(Instant::now() + LIVENESS_TIMEOUT, attempt).await
}

/// Repeats `attempt` until it succeeds, or returns its last error after `deadline`. It makes at least one attempt.
pub async fn retry_until<T>(
    deadline: Instant,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result.context("no success before the deadline"),
        }
    }
}

impl Operator {
    pub fn new(binary: PathBuf, cluster_directory: PathBuf) -> Self {
        Self {
            binary,
            cluster_directory,
            deployed_revision: AtomicU32::new(0),
            shard_counts: Vec::new(),
            start_count: AtomicU32::new(0),
        }
    }

    pub fn with_shard_counts(self, shard_counts: Vec<u8>) -> Self {
        Self { shard_counts, ..self }
    }

    /// Returns the standard output of a command that succeeds.
    pub async fn run_command(&self, arguments: &[&str]) -> anyhow::Result<String> {
        self.run_command_with_input(arguments, Stdio::null()).await
    }

    async fn run_command_with_input(&self, arguments: &[&str], input: Stdio) -> anyhow::Result<String> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).env("VATLINE_CLUSTER", &self.cluster_directory).stdin(input).kill_on_drop(true);
        let output = timeout(LIVENESS_TIMEOUT, command.output())
            .await
            .with_context(|| format!("{arguments:?} did not end within timeout={LIVENESS_TIMEOUT:?}"))?
            .with_context(|| format!("cannot run {}", self.binary.display()))?;
        ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn get_node_directory(&self, node: u32) -> PathBuf {
        self.cluster_directory.join(format!("nodes/{node}"))
    }

    /// Starts `node` as a child process, which is killed when it is dropped.
    pub fn spawn_node(&self, node: u32, is_test_release: bool) -> anyhow::Result<Child> {
        let directory = self.get_node_directory(node);
        let log = OpenOptions::new().append(true).create(true).open(directory.join("node.log"))?;
        let mut command = Command::new(&self.binary);
        command.args(["node", "--config"]).arg(directory.join("node.toml"));
        command.envs(is_test_release.then_some(("VATLINE_TEST_RELEASE", "1")));
        let start_index = self.start_count.fetch_add(1, Ordering::Relaxed) as usize;
        command.args(self.shard_counts.iter().cycle().nth(start_index).map(|count| format!("--shards={count}")));
        Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true).spawn()?)
    }

    async fn run_json_command<T: DeserializeOwned>(&self, arguments: &[&str]) -> anyhow::Result<T> {
        Ok(serde_json::from_str(&self.run_command(&[arguments, &["--json"]].concat()).await?)?)
    }

    /// Deploys the application with the class version that follows that of the last successful call.
    pub async fn deploy_next_revision(&self) -> anyhow::Result<Token> {
        #[derive(Deserialize)]
        struct Deploy {
            root: String,
        }
        let directory = tempfile::tempdir()?;
        let revision = self.get_deployed_revision() + 1;
        let path = directory.path().join("app.ts");
        let source = include_str!("../application/app.ts");
        let source = match revision {
            1 => source.replace("static migrations", "static unusedMigrations"),
            _ => source.replace("    2() {", &format!("    {revision}() {{")),
        };
        fs::write(&path, source)?;
        fs::write(directory.path().join("effects.ts"), include_str!("../application/effects.ts"))?;
        fs::write(directory.path().join("groups.ts"), include_str!("../application/groups.ts"))?;
        fs::write(directory.path().join("scenarios.ts"), include_str!("../application/scenarios.ts"))?;
        fs::write(directory.path().join("revision.ts"), format!("export const REVISION = {revision};"))?;
        let timeout_option = format!("--timeout={}", LIVENESS_TIMEOUT.as_secs());
        let deploy: Deploy = self.run_json_command(&["deploy", &timeout_option, &path.to_string_lossy()]).await?;
        self.deployed_revision.store(revision, Ordering::Relaxed);
        Ok(parse_token(&deploy.root)?)
    }

    pub fn get_deployed_revision(&self) -> u32 {
        self.deployed_revision.load(Ordering::Relaxed)
    }

    pub async fn get_migration_status(&self) -> anyhow::Result<MigrationStatus> {
        self.run_json_command(&["migration", "status"]).await
    }

    /// It waits through a failover of the directory.
    pub async fn set_backfill_pause(&self, is_paused: bool) -> anyhow::Result<MigrationStatus> {
        let arguments = ["migration", if is_paused { "pause" } else { "resume" }];
        retry_until_timeout(async || self.run_json_command(&arguments).await).await
    }

    pub async fn wait_for_backfill(&self) -> anyhow::Result<()> {
        retry_until_timeout(async || {
            let status = self.get_migration_status().await?;
            ensure!(status.state == MigrationState::Stable, "the backfill is unfinished: {status:?}");
            Ok(())
        })
        .await
    }

    pub async fn get_status(&self) -> anyhow::Result<Status> {
        self.run_json_command(&["status"]).await
    }

    /// Succeeds if every node is reachable and every timeline has a leader and all its replicas.
    pub async fn check_health(&self) -> anyhow::Result<Status> {
        let status = self.get_status().await?;
        ensure!(status.is_healthy(), "the cluster is not healthy: {status:?}");
        Ok(status)
    }

    pub async fn locate_timeline(&self, timeline: u32) -> anyhow::Result<Location> {
        self.run_json_command(&["locate", &timeline.to_string()]).await
    }

    pub async fn move_timeline(&self, timeline: u32, nodes: &[u32]) -> anyhow::Result<()> {
        let nodes: Vec<_> = nodes.iter().map(u32::to_string).collect();
        self.run_command(&["timeline", "move", &timeline.to_string(), "--to", &nodes.join(",")]).await.map(drop)
    }

    /// Announces a node on loopback without starting it, and returns its id.
    pub async fn add_node(&self, port: u16) -> anyhow::Result<u32> {
        #[derive(Deserialize)]
        struct Node {
            id: u32,
        }
        let node: Node = self.run_json_command(&["node", "add", "--no-start", "--port", &port.to_string()]).await?;
        Ok(node.id)
    }

    pub async fn list_dead_letters(&self, timeline: u32) -> anyhow::Result<Vec<DeadLetter>> {
        let (timeline, limit) = (timeline.to_string(), u32::MAX.to_string());
        self.run_json_command(&["dead-letters", "list", "--timeline", &timeline, "--limit", &limit]).await
    }

    /// Returns the tokens of the current cluster key.
    pub async fn convert_tokens(&self, tokens: &[Token]) -> anyhow::Result<Vec<Token>> {
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, tokens.iter().map(format_token).collect::<Vec<_>>().join("\n"))?;
        let output = self.run_command_with_input(&["rotate", "convert-tokens"], file.reopen()?.into()).await?;
        Ok(output.lines().map(parse_token).collect::<Result<_, _>>()?)
    }

    pub async fn sample_turns(&self, timeline: u32, node: u32) -> anyhow::Result<TurnSample> {
        #[derive(Deserialize)]
        struct Turn {
            index: u64,
            digest: String,
        }
        let output =
            self.run_command(&["timeline", "turns", &timeline.to_string(), "--node", &node.to_string()]).await?;
        let turns: Vec<Turn> = output.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        let last_index = turns.last().map(|turn| turn.index);
        let kept_turns =
            turns.into_iter().filter(|turn| turn.index % DIGEST_STRIDE == 0 || Some(turn.index) == last_index);
        Ok(TurnSample { timeline, node, digests: kept_turns.map(|turn| (turn.index, turn.digest)).collect() })
    }
}
