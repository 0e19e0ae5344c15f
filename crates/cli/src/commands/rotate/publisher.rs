//! Brings each version of the secrets to the nodes.

use std::{
    collections::BTreeMap,
    fs::File,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use vatline_client::{Client, Error};
use vatline_model::{
    ErrorCode, NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, MemberState, Membership},
        server::{SecretsReport, ServerRequest},
    },
};
use vatline_server::{ClusterDirectory, Rotation, Secrets};

use super::{RotationOptions, coverage::list_uncovered_timelines};
use crate::{
    commands::deploy::write_root_token,
    options::{ClusterOptions, ask_directory, ask_nodes, explain_error},
    output::format_list,
};

/// How long a node may take to store a version and to replace its connections.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns a node that has not stored its secrets or replaced its connections yet.
fn find_busy_node(reports: &BTreeMap<NodeId, SecretsReport>) -> anyhow::Result<Option<NodeId>> {
    for (node, report) in reports {
        if let Some(Err(cause)) = &report.write_result {
            bail!("node={node} cannot store the secrets: {cause}");
        }
    }
    let is_busy = |report: &SecretsReport| report.write_result.is_none() || report.outdated_connection_count > 0;
    Ok(reports.iter().find(|(_, report)| is_busy(report)).map(|(&node, _)| node))
}

async fn wait_for_next_poll(start_time: Instant, busy_node: NodeId) -> anyhow::Result<()> {
    ensure!(start_time.elapsed() < COMPLETION_TIMEOUT, "node={busy_node} is not done after {COMPLETION_TIMEOUT:?}");
    tokio::time::sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    Ok(())
}

/// Fails unless each of `nodes` answers.
pub async fn fetch_secrets_reports(
    client: &Client,
    nodes: &[NodeId],
) -> anyhow::Result<BTreeMap<NodeId, SecretsReport>> {
    let requests = nodes.iter().map(|&node| (node, AdminRequest::Server(ServerRequest::GetSecretsReport)));
    let mut reports = BTreeMap::new();
    for (node, reply) in ask_nodes::<SecretsReport>(client, requests).await {
        let report = reply.map_err(explain_error).with_context(|| format!("node={node} does not answer"))?;
        reports.insert(node, report);
    }
    Ok(reports)
}

/// Returns when each of `nodes` has stored the secrets of the cluster directory, or later ones. Copies of the nodes'
/// directories can have brought earlier ones back.
pub async fn reinstall_secrets(cluster: &ClusterOptions, client: &Client, nodes: &[NodeId]) -> anyhow::Result<()> {
    let Some(rotation) = Rotation::load_stored(&cluster.directory)? else { return Ok(()) };
    let (update, start_time) = (rotation.encode_update()?, Instant::now());
    loop {
        let reports = fetch_secrets_reports(client, nodes).await?;
        let outdated_reports = reports.iter().filter(|(_, report)| report.version < rotation.secrets.version);
        let outdated_nodes: Vec<_> = outdated_reports.map(|(&node, _)| node).collect();
        let build_request =
            |&node| (node, AdminRequest::Server(ServerRequest::InstallSecrets { update: update.clone() }));
        for (node, reply) in ask_nodes::<SecretsReport>(client, outdated_nodes.iter().map(build_request)).await {
            reply.map_err(explain_error).with_context(|| format!("node={node} has not installed the secrets"))?;
        }
        let Some(node) = outdated_nodes.first().copied().or(find_busy_node(&reports)?) else { return Ok(()) };
        wait_for_next_poll(start_time, node).await?;
    }
}

/// Stores a version that the nodes pass on to all `members`, if the last one names any of them as removed.
pub fn readmit_members(cluster: &ClusterOptions, members: &[NodeId]) -> anyhow::Result<()> {
    let is_affected = |rotation: &Rotation| rotation.removed_nodes.iter().any(|node| members.contains(node));
    if !Rotation::load_stored(&cluster.directory)?.as_ref().is_some_and(is_affected) {
        return Ok(());
    }
    let directory = ClusterDirectory::open(&cluster.directory)?;
    let _lock = directory.lock_manifest()?;
    let mut rotation = Rotation::load(&directory)?;
    rotation.removed_nodes.retain(|node| !members.contains(node));
    rotation.store_version(&directory)?;
    rotation.write_node_files(&directory).map(drop)
}

pub struct Publisher {
    cluster: ClusterOptions,
    is_forced: bool,
    pub directory: ClusterDirectory,
    /// Excludes other rotations, and changes of the nodes.
    _lock: File,
    rotation: Rotation,
    pub client: Client,
    node_count: usize,
    /// The nodes that have confirmed every version so far.
    confirming_nodes: Vec<NodeId>,
    pub unreachable_nodes: Vec<NodeId>,
    /// With `--force`, the reason why some timelines may still use the old secrets.
    pub coverage_error: Option<anyhow::Error>,
    /// The same command has stored a version before, and has not succeeded.
    pub is_resumed: bool,
}

impl Publisher {
    /// Checks that the directory has the cluster's latest secrets, and completes the step of an interrupted rotation.
    /// `command` is equal for the commands that repeat each other.
    pub async fn open(options: &RotationOptions, command: String) -> anyhow::Result<Self> {
        let RotationOptions { cluster, is_forced } = options;
        let directory = ClusterDirectory::open(&cluster.directory)?;
        let _lock = directory.lock_manifest()?;
        let (mut rotation, client) = (Rotation::load(&directory)?, cluster.create_operator_client()?);
        let (listed_nodes, mut nodes) = (directory.read_manifest()?.nodes, Vec::new());
        let members: Vec<Membership> = ask_directory(&client, DirectoryRequest::ListMembers).await?;
        rotation.removed_nodes.clear();
        for Membership { member, state } in members.iter().filter(|listed| listed.member.id.shard_index() == 0) {
            let node = member.id;
            match state {
                MemberState::Removed => rotation.removed_nodes.push(node),
                _ if listed_nodes.iter().any(|listed| listed.id == node) => nodes.push(node),
                // A `node add` that timed out can take effect later. Such a node has never run, and has no replica.
                MemberState::Joining => eprintln!(
                    "warning: cluster.json lacks node={node}, which has never run; repeat its `vatline node add` with \
                     --id {node}, or drain it"
                ),
                _ => bail!(
                    "cluster.json lacks node={node}: use the cluster directory in which that node was added. \
                     If a rollback has undone its drain, run `vatline node drain {node}` again"
                ),
            }
        }
        let node_count = nodes.len();
        // `node add` writes a node's secrets before it announces the node, and the map that was read can be stale.
        let listed_ids = listed_nodes.iter().map(|listed| listed.id);
        nodes.extend(listed_ids.filter(|node| members.iter().all(|known| known.member.id != *node)));
        let mut publisher = Self {
            cluster: cluster.clone(),
            is_forced: *is_forced,
            coverage_error: None,
            is_resumed: rotation.running_command.as_ref() == Some(&command),
            directory,
            _lock,
            rotation,
            client,
            node_count,
            confirming_nodes: nodes,
            unreachable_nodes: Vec::new(),
        };
        let (version, fingerprint) = (publisher.secrets().version, publisher.secrets().compute_fingerprint());
        for (node, report) in publisher.fetch_reports(|_| ServerRequest::GetSecretsReport).await? {
            ensure!(
                report.version < version || report.fingerprint == fingerprint,
                "node={node} has other secrets (version={}) than {} (version={version}): use the cluster directory in \
                 which the last rotation ran",
                report.version,
                cluster.directory.display()
            );
        }
        if version > 0 {
            publisher.publish_version().await?;
        } else {
            publisher.check_coverage().await?;
        }
        // A restored cluster can have staged keys in version 0.
        publisher.change_secrets(|rotation| rotation.secrets.key_ring.activate_staged_keys()).await?;
        publisher.rotation.running_command = Some(command);
        Ok(publisher)
    }

    /// After this, the same command starts another rotation.
    pub fn finish_command(mut self) -> anyhow::Result<()> {
        self.rotation.finish_command(&self.directory)
    }

    pub fn secrets(&self) -> &Secrets {
        &self.rotation.secrets
    }

    pub async fn change_secrets(&mut self, change: impl FnOnce(&mut Rotation)) -> anyhow::Result<()> {
        self.try_change_secrets(|rotation| {
            change(rotation);
            Ok(())
        })
        .await
    }

    /// Returns when every reachable node has stored the effect of `change`, refuses what it removes, and has ended
    /// the commits that needed it.
    pub async fn try_change_secrets(
        &mut self,
        change: impl FnOnce(&mut Rotation) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let previous = self.secrets().clone();
        change(&mut self.rotation)?;
        if *self.secrets() == previous {
            return Ok(());
        }
        self.rotation.store_version(&self.directory)?;
        self.publish_version().await.context("the rotation is incomplete, and repeating the command continues it")
    }

    async fn publish_version(&mut self) -> anyhow::Result<()> {
        let updates = self.rotation.write_node_files(&self.directory)?;
        let start_time = Instant::now();
        loop {
            // Each poll repeats the update, because a node loses it if it restarts before its write has ended.
            let build_request = |node| ServerRequest::InstallSecrets { update: updates[&node].clone() };
            let reports = self.fetch_reports(build_request).await?;
            let committing_node = reports.iter().find(|(_, report)| report.replaced_token_commit_count > 0);
            match (find_busy_node(&reports)?, committing_node) {
                (Some(node), _) => wait_for_next_poll(start_time, node).await?,
                (None, Some((&node, _))) => {
                    if let Err(error) = wait_for_next_poll(start_time, node).await {
                        let error = error.context("a call with an old token waits for a timeline without a majority");
                        ensure!(self.is_forced, "{error:#}\nRepeat the command when that is back, or with --force.");
                        self.coverage_error.get_or_insert(error);
                        break;
                    }
                }
                (None, None) => break,
            }
        }
        self.check_coverage().await?;

        let client_config = self.cluster.load_client_config()?;
        self.rotation.write_operator_files(&self.directory)?;
        if let Ok(root) = self.cluster.resolve_target("root") {
            write_root_token(self.directory.path(), &self.secrets().key_ring.current().issue_token(root.reference))?;
        }
        if self.cluster.load_client_config()? != client_config {
            self.client = self.cluster.create_operator_client()?;
        }
        Ok(())
    }

    /// Without `--force`, fails unless the confirming nodes are a majority of every timeline.
    async fn check_coverage(&mut self) -> anyhow::Result<()> {
        if self.unreachable_nodes.is_empty() || self.coverage_error.is_some() {
            return Ok(());
        }
        let error = match list_uncovered_timelines(&self.client, &self.confirming_nodes).await {
            Ok(timelines) if timelines.is_empty() => return Ok(()),
            Ok(timelines) => anyhow!("the other nodes are no majority of timelines={}", format_list(&timelines, 20)),
            Err(error) => error.context("cannot read which timelines they host"),
        };
        let nodes = format_list(&self.unreachable_nodes, 20);
        let error = error.context(format!("these nodes do not answer: {nodes}"));
        ensure!(
            self.is_forced,
            "a rotation needs a majority of every timeline, and {error:#}\nRepeat the command when they are back. If they \
             have stopped for good, use --force."
        );
        self.coverage_error = Some(error);
        Ok(())
    }

    /// Fails unless most nodes answer, so that a cluster which restarts without the others still has the version.
    async fn fetch_reports(
        &mut self,
        mut build_request: impl FnMut(NodeId) -> ServerRequest,
    ) -> anyhow::Result<BTreeMap<NodeId, SecretsReport>> {
        let requests = self.confirming_nodes.iter().map(|&node| (node, AdminRequest::Server(build_request(node))));
        let mut reports = BTreeMap::new();
        for (node, reply) in ask_nodes(&self.client, requests).await {
            match reply {
                Ok(report) => drop(reports.insert(node, report)),
                Err(Error::Refused(failure)) if failure.code == ErrorCode::InvalidRequest => {
                    bail!("node={node} refuses the rotation: {}", failure.message)
                }
                Err(_) => self.unreachable_nodes.push(node),
            }
        }
        self.confirming_nodes = reports.keys().copied().collect();
        ensure!(
            2 * reports.len() > self.node_count,
            "a rotation needs most of the nodes, and these do not answer: {}",
            format_list(&self.unreachable_nodes, 20)
        );
        Ok(reports)
    }
}
