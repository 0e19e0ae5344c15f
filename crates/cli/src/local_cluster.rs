//! The node processes of a cluster on this machine.
//!
//! A node's standard input is its `node.lock`, which is locked before the process starts. The lock therefore lasts
//! exactly as long as the process, so a process id in `cluster.json` that the system has reused is never signalled.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions, TryLockError},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{net::TcpStream, time::sleep};
use vatline_client::{Client, ClientConfig, ErrorCode, OPERATOR_CREDENTIAL_FILE};
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest},
        server::ServerReport,
    },
};
use vatline_server::{ClusterDirectory, ManifestNode, NodePlan, check_listen_address, config::Config};
use vatline_value::KeyRing;

use crate::{
    commands::status::describe_lost_timelines,
    options::{ask_directory, ask_nodes},
    output::format_list,
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// After this time `stop` sends SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// A process that is exiting releases its lock a moment before its ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_millis(500);

/// Writes a cluster of `node_count` nodes on loopback, unless one of their ports is in use.
pub fn create_directory(
    path: &Path,
    node_count: u16,
    base_port: u16,
    key_ring: Option<KeyRing>,
) -> anyhow::Result<ClusterDirectory> {
    let mut nodes = Vec::new();
    for index in 0..u32::from(node_count) {
        let node = NodePlan::new(NodeId(index + 1), "127.0.0.1", u32::from(base_port) + 2 * index, "")?;
        for address in [&node.member.address, &node.http_address] {
            check_listen_address(address.get_default_listen_address())
                .with_context(|| format!("cannot use --base-port {base_port}"))?;
        }
        nodes.push(node);
    }
    ClusterDirectory::create(path, &nodes, key_ring)
}

pub struct LocalCluster {
    directory: ClusterDirectory,
    /// The processes that this command has started.
    children: BTreeMap<NodeId, Child>,
}

impl LocalCluster {
    pub fn new(directory: ClusterDirectory) -> Self {
        Self { directory, children: BTreeMap::new() }
    }

    fn select_nodes(&self, only_node: Option<NodeId>) -> anyhow::Result<Vec<ManifestNode>> {
        let mut nodes = self.directory.read_manifest()?.nodes;
        let ids: Vec<_> = nodes.iter().map(|node| node.id).collect();
        if let Some(id) = only_node {
            ensure!(ids.contains(&id), "cluster.json has no node_id={id}; its nodes are {}", format_list(&ids, 12));
            nodes.retain(|node| node.id == id);
        }
        Ok(nodes)
    }

    /// Returns the locked file, or `None` if the node's process exists.
    fn try_lock_node(&self, node: NodeId) -> anyhow::Result<Option<File>> {
        let path = self.directory.get_node_directory(node).join("node.lock");
        let file = (OpenOptions::new().read(true).append(true).create(true).open(&path))
            .with_context(|| format!("cannot open {}", path.display()))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
        }
    }

    /// Starts the stopped nodes. Returns when `only_node` listens, or without one, when the whole cluster serves.
    pub async fn start_nodes(&mut self, only_node: Option<NodeId>) -> anyhow::Result<()> {
        let client = Client::new(ClientConfig::load(self.directory.path())?)?;
        let deadline = Instant::now() + START_TIMEOUT;
        let nodes = self.select_nodes(only_node)?;
        let mut waiting_nodes = nodes.clone();
        loop {
            // This is repeated, because a node that seemed to run may have been exiting.
            self.spawn_stopped_nodes(&waiting_nodes).await?;
            self.check_children()?;
            waiting_nodes = find_silent_nodes(&client, waiting_nodes).await?;
            let cause = match (waiting_nodes.is_empty(), only_node) {
                (true, Some(_)) => return Ok(()),
                (true, None) => match find_startup_delay(&client, &nodes).await? {
                    None => return Ok(()),
                    Some(cause) => cause,
                },
                (false, _) => {
                    let ids: Vec<_> = waiting_nodes.iter().map(|node| node.id).collect();
                    format!("these nodes do not answer: {}", format_list(&ids, 12))
                }
            };
            ensure!(
                Instant::now() < deadline,
                "the nodes are running, but not serving after timeout={START_TIMEOUT:?}: {cause}\nSee {}",
                self.directory.path().join("nodes/*/node.log").display()
            );
            sleep(POLL_INTERVAL.max(Duration::from_millis(nodes.len() as u64))).await;
        }
    }

    /// Returns when the timelines of a new cluster, which its first shards have founded, are spread over all shards.
    pub async fn wait_for_shards(&mut self) -> anyhow::Result<()> {
        let client = Client::new(ClientConfig::load(self.directory.path())?)?;
        let (deadline, nodes) = (Instant::now() + START_TIMEOUT, self.select_nodes(None)?);
        while let Err(error) = check_shards(&client, &nodes).await {
            self.check_children()?;
            ensure!(Instant::now() < deadline, "not all shards serve after timeout={START_TIMEOUT:?}: {error}");
            sleep(POLL_INTERVAL.max(Duration::from_millis(nodes.len() as u64))).await;
        }
        Ok(())
    }

    async fn spawn_stopped_nodes(&mut self, nodes: &[ManifestNode]) -> anyhow::Result<()> {
        let _manifest_lock = self.directory.lock_manifest()?;
        let mut stopped_nodes = Vec::new();
        for node in nodes.iter().filter(|node| !self.children.contains_key(&node.id)) {
            if let Some(lock) = self.try_lock_node(node.id)? {
                self.check_ports(node.id).await.with_context(|| format!("cannot start node {}", node.id))?;
                stopped_nodes.push((node.id, lock));
            }
        }
        if stopped_nodes.is_empty() {
            return Ok(());
        }
        let mut manifest = self.directory.read_manifest()?;
        #[cfg(target_os = "linux")]
        let is_reserving_core = crate::affinity::has_core_per_node(manifest.nodes.len());
        #[cfg(not(target_os = "linux"))]
        let is_reserving_core = false;
        let result = stopped_nodes.into_iter().try_for_each(|(id, lock)| {
            let child =
                self.spawn_node(id, lock, is_reserving_core).with_context(|| format!("cannot start node {id}"))?;
            manifest.nodes.iter_mut().filter(|node| node.id == id).for_each(|node| node.pid = Some(child.id()));
            self.children.insert(id, child);
            Ok(())
        });
        self.directory.write_manifest(&manifest).and(result)
    }

    async fn check_ports(&self, node: NodeId) -> anyhow::Result<()> {
        let config = Config::load(&self.directory.get_config_path(node))?;
        ensure!(
            config.address.get_default_listen_address().ip().is_loopback(),
            "address={} is not a loopback address: run `vatline node` on that host",
            config.address
        );
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        loop {
            match [config.get_listen_address(), config.http.get_listen_address()]
                .into_iter()
                .try_for_each(check_listen_address)
            {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    fn spawn_node(&self, node: NodeId, lock: File, is_reserving_core: bool) -> std::io::Result<Child> {
        let node_directory = self.directory.get_node_directory(node);
        let log = OpenOptions::new().append(true).create(true).open(node_directory.join("node.log"))?;
        Command::new(std::env::current_exe()?)
            .args(["node", "--config"])
            .arg(self.directory.get_config_path(node))
            .args(is_reserving_core.then_some("--reserve-core"))
            .current_dir(node_directory)
            .stdin(lock)
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C in the terminal must not reach the node.
            .process_group(0)
            .spawn()
    }

    fn check_children(&mut self) -> anyhow::Result<()> {
        for (node, child) in &mut self.children {
            if let Some(status) = child.try_wait()? {
                let path = self.directory.get_node_directory(*node).join("node.log");
                let log = fs::read_to_string(&path).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(5)..].join("\n");
                bail!("node {node} ended ({status}); any others keep running. {} ends with:\n{tail}", path.display());
            }
        }
        Ok(())
    }

    /// Stops `only_node` gracefully, or all nodes at once. Returns the nodes that were running.
    pub async fn stop_nodes(&self, only_node: Option<NodeId>) -> anyhow::Result<Vec<NodeId>> {
        let _manifest_lock = self.directory.lock_manifest()?;
        let mut nodes = self.select_nodes(only_node)?;
        // A second signal skips the handover, which no node could accept. SIGCONT wakes a paused node.
        let signals: &[_] = if only_node.is_some() {
            &[Signal::TERM, Signal::CONT]
        } else {
            &[Signal::TERM, Signal::INT, Signal::CONT]
        };
        nodes = self.signal_running_nodes(nodes, signals)?;
        let stopped_nodes = nodes.iter().map(|node| node.id).collect();

        let started_at = Instant::now();
        while let Some(node) = nodes.first() {
            ensure!(started_at.elapsed() < 2 * STOP_TIMEOUT, "node {} does not end after SIGKILL", node.id);
            sleep(POLL_INTERVAL).await;
            let signals: &[_] = if started_at.elapsed() >= STOP_TIMEOUT { &[Signal::KILL] } else { &[] };
            nodes = self.signal_running_nodes(nodes, signals)?;
        }
        Ok(stopped_nodes)
    }

    /// Returns those of `nodes` that are running.
    fn signal_running_nodes(&self, nodes: Vec<ManifestNode>, signals: &[Signal]) -> anyhow::Result<Vec<ManifestNode>> {
        let mut running_nodes = Vec::new();
        for node in nodes {
            if self.try_lock_node(node.id)?.is_some() {
                continue;
            }
            let pid = node.pid.and_then(|pid| Pid::from_raw(pid.try_into().ok()?));
            let pid = pid.with_context(|| format!("node {} is running, but cluster.json lacks its pid", node.id))?;
            for &signal in signals {
                match kill_process(pid, signal) {
                    Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                    Err(error) => bail!("cannot signal node {} with pid={}: {error}", node.id, pid.as_raw_nonzero()),
                }
            }
            running_nodes.push(node);
        }
        Ok(running_nodes)
    }
}

/// Returns those of `nodes` that do not both accept an HTTP connection and answer a request. The connection alone is no
/// proof, since a killed process keeps its sockets while its memory is being freed.
async fn find_silent_nodes(client: &Client, mut nodes: Vec<ManifestNode>) -> anyhow::Result<Vec<ManifestNode>> {
    let mut requests = Vec::new();
    for node in &nodes {
        if TcpStream::connect(node.http_address.get_default_listen_address()).await.is_ok() {
            requests.push((node.id, AdminRequest::GetNodeReport));
        }
    }
    let replies = ask_nodes::<serde::de::IgnoredAny>(client, requests).await;
    for (node, reply) in &replies {
        let is_denied = reply.as_ref().is_err_and(|error| error.code() == ErrorCode::PermissionDenied);
        ensure!(!is_denied, "node {node} is running, but refuses the credential in {OPERATOR_CREDENTIAL_FILE}");
    }
    nodes.retain(|node| !replies.iter().any(|(id, reply)| *id == node.id && reply.is_ok()));
    Ok(nodes)
}

/// Returns why the cluster does not serve yet, if it does not. It fails if waiting cannot help.
async fn find_startup_delay(client: &Client, nodes: &[ManifestNode]) -> anyhow::Result<Option<String>> {
    let status = ask_directory::<ClusterStatus>(client, DirectoryRequest::GetStatus).await;
    if let Some(description) = status.as_ref().ok().and_then(describe_lost_timelines) {
        bail!("the nodes are running, but there are {description}");
    }
    Ok(status.and_then(|status| check_status(&status, nodes)).err().map(|error| error.to_string()))
}

/// Succeeds if the directory lists every shard of `nodes`, each is ready, and no timeline moves.
async fn check_shards(client: &Client, nodes: &[ManifestNode]) -> anyhow::Result<()> {
    #[derive(serde::Deserialize)]
    struct NodeReport {
        server: ServerReport,
    }
    let status: ClusterStatus = ask_directory(client, DirectoryRequest::GetStatus).await?;
    let requests = nodes.iter().map(|node| (node.id, AdminRequest::GetNodeReport));
    for (id, report) in ask_nodes::<NodeReport>(client, requests).await {
        let ServerReport { shard_cpu_seconds, is_ready, .. } = report?.server;
        let shard_count = shard_cpu_seconds.len();
        let is_listed =
            status.nodes.iter().any(|node| node.member.id == id && usize::from(node.shard_count) == shard_count);
        ensure!(is_listed && is_ready, "node {id} with shard_count={shard_count} is not ready");
    }
    ensure!(status.moving_timeline_count == 0, "{} timeline(s) are moving", status.moving_timeline_count);
    check_status(&status, nodes)
}

/// Succeeds if `nodes` reach each other and every timeline has a leader.
fn check_status(status: &ClusterStatus, nodes: &[ManifestNode]) -> anyhow::Result<()> {
    for node in status.nodes.iter().filter(|node| !node.is_reachable) {
        ensure!(nodes.iter().all(|listed| listed.id != node.member.id), "node {} is unreachable", node.member.id);
    }
    ensure!(status.leaderless_timeline_count == 0, "{} timeline(s) have no leader", status.leaderless_timeline_count);
    Ok(())
}
