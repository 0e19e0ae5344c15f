//! Node processes that are children of this one, each behind a proxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::Ipv4Addr,
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    net::{TcpListener, UdpSocket},
    process::Child,
    task::JoinSet,
    time::timeout,
};

use super::{FaultKind, proxy::Network};
use crate::{
    operator::{LIVENESS_TIMEOUT, Operator, retry_until_timeout},
    ports::reserve_ports,
};

/// The proxy, HTTP, and the node itself.
const PORTS_PER_NODE: u16 = 3;
/// Checkpoints and repairs happen within a short run. The repair delay is still longer than any other fault.
const SETTINGS: &str = "[storage]\ncheckpoint_interval = \"2s\"\n[placement]\nrepair_delay = \"15s\"\n";

/// Dropping it kills the nodes.
pub struct LocalCluster {
    pub network: Arc<Network>,
    pub nodes: Vec<u32>,
    /// A node may exit when it reads damage that its start did not see.
    pub damaged_nodes: BTreeSet<u32>,
    /// The nodes that start as the test release.
    pub upgraded_nodes: BTreeSet<u32>,
    /// Describes each exit that nobody asked for.
    pub crashes: Vec<String>,
    operator: Arc<Operator>,
    /// For a node that is added later.
    spare_port: u16,
    processes: BTreeMap<u32, Child>,
    _proxies: JoinSet<()>,
}

impl LocalCluster {
    /// Creates a cluster on the ports from `base_port`, or on free ones, and waits until it is healthy.
    pub async fn start(
        operator: Arc<Operator>,
        node_count: u16,
        base_port: Option<u16>,
        faults: &[FaultKind],
    ) -> anyhow::Result<Self> {
        let base_port = base_port.unwrap_or_else(|| reserve_ports((node_count + 1) * PORTS_PER_NODE));
        let proxy_ports: Vec<_> = (0..node_count).map(|index| base_port + index * PORTS_PER_NODE).collect();
        let hosts: Vec<_> = proxy_ports.iter().map(|port| format!("127.0.0.1:{port}")).collect();
        operator.run_command(&["cluster", "init", "--hosts", &hosts.join(",")]).await?;

        let has_archive = faults.contains(&FaultKind::Recover);
        let mut settings = SETTINGS.to_owned();
        settings.extend(has_archive.then_some("[archive]\nlocation = '../../archive'\n"));
        let has_idle_vats = faults.iter().any(|kind| kind.needs_idle_vats());
        settings.extend(has_idle_vats.then_some("[replication]\nmax_active_replica_count = 0\n"));
        let (network, mut proxies) = (Arc::new(Network::default()), JoinSet::new());
        for (node, proxy_port) in (1..).zip(proxy_ports) {
            let node_port = proxy_port + 2;
            let path = operator.get_node_directory(node).join("node.toml");
            let config = fs::read_to_string(&path)?;
            fs::write(&path, format!("listen_address = \"127.0.0.1:{node_port}\"\n{config}\n{settings}"))?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, proxy_port)).await;
            let listener = listener.with_context(|| format!("cannot listen on port={proxy_port}"))?;
            proxies.spawn(network.clone().run_proxy(listener, node, node_port));
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, proxy_port)).await;
            let socket = socket.with_context(|| format!("cannot bind UDP port={proxy_port}"))?;
            network.node_ports.lock().insert(node_port, node);
            proxies.spawn(network.clone().run_udp_proxy(socket, node_port));
        }
        let mut cluster = Self {
            network,
            nodes: (1..=u32::from(node_count)).collect(),
            damaged_nodes: BTreeSet::new(),
            upgraded_nodes: BTreeSet::new(),
            crashes: Vec::new(),
            operator,
            spare_port: base_port + node_count * PORTS_PER_NODE,
            processes: BTreeMap::new(),
            _proxies: proxies,
        };
        cluster.wait_until_healthy().await?;
        if has_archive {
            cluster.operator.run_command(&["archive", "init"]).await?;
        }
        Ok(cluster)
    }

    pub fn get_data_directory(&self, node: u32) -> PathBuf {
        self.operator.get_node_directory(node).join("data")
    }

    pub fn start_node(&mut self, node: u32) -> anyhow::Result<()> {
        if self.processes.contains_key(&node) {
            return Ok(());
        }
        let process = self.operator.spawn_node(node, self.upgraded_nodes.contains(&node))?;
        self.network.socket_owners.process_ids.lock().extend(process.id().map(|process_id| (node, process_id)));
        self.processes.insert(node, process);
        Ok(())
    }

    /// Announces and starts a node that has no proxy and is not one of `nodes`.
    pub async fn add_node(&mut self) -> anyhow::Result<u32> {
        let node = self.operator.add_node(self.spare_port).await?;
        self.upgraded_nodes.extend((!self.upgraded_nodes.is_empty()).then_some(node));
        self.start_node(node).map(|()| node)
    }

    pub fn signal_node(&self, node: u32, signal: Signal) -> anyhow::Result<()> {
        let process_id = self.processes.get(&node).and_then(Child::id).and_then(|id| Pid::from_raw(id as i32));
        Ok(process_id.map_or(Ok(()), |process_id| kill_process(process_id, signal))?)
    }

    /// Sends `signal` to all of `nodes`, and then waits until they have ended.
    pub async fn stop_nodes(&mut self, nodes: &[u32], signal: Signal) -> anyhow::Result<()> {
        self.collect_exits()?;
        nodes.iter().try_for_each(|&node| self.signal_node(node, signal))?;
        for node in nodes {
            if let Some(mut process) = self.processes.remove(node) {
                let status = timeout(LIVENESS_TIMEOUT, process.wait()).await.context("a node does not end")??;
                ensure!(signal == Signal::KILL || status.success(), "node={node} ended with {status} after {signal:?}");
            }
        }
        Ok(())
    }

    /// Heals the network, and resumes or starts every node.
    pub fn undo_faults(&mut self) -> anyhow::Result<()> {
        self.network.cut_links([]);
        self.collect_exits()?;
        for node in self.nodes.clone() {
            self.signal_node(node, Signal::CONT)?;
            self.start_node(node)?;
        }
        Ok(())
    }

    pub async fn is_healthy(&self) -> bool {
        self.operator.check_health().await.is_ok()
    }

    /// Fails at once if a node has crashed, because it may crash at every start.
    pub async fn wait_until_healthy(&mut self) -> anyhow::Result<()> {
        retry_until_timeout(async || {
            self.undo_faults()?;
            if self.crashes.is_empty() { self.operator.check_health().await.map(drop) } else { Ok(()) }
        })
        .await?;
        ensure!(self.crashes.is_empty(), "a node has crashed");
        Ok(())
    }

    fn collect_exits(&mut self) -> anyhow::Result<()> {
        for node in self.nodes.clone() {
            let Some(status) = self.processes.get_mut(&node).map(Child::try_wait).transpose()?.flatten() else {
                continue;
            };
            self.processes.remove(&node);
            if !(status.code() == Some(1) && self.damaged_nodes.remove(&node)) {
                let log = fs::read_to_string(self.operator.get_node_directory(node).join("node.log"))?;
                let lines: Vec<_> = log.lines().collect();
                self.crashes
                    .push(format!("node={node} ended with {status}: {:?}", &lines[lines.len().saturating_sub(3)..]));
            }
        }
        Ok(())
    }
}
