//! `vatline node accept-rollback`.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use vatline_backup::{SalvageReport, search_partial_transactions};
use vatline_client::Client;
use vatline_model::{
    DeployNumber, ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{CLOSED_CLUSTER_MESSAGE, ClusterStatus, DirectoryRequest, MapDescription},
        rollback::{Acceptance, HistoryId},
    },
};
use vatline_replication::{DiskDescription, RollbackPlan};
use vatline_server::{ClusterDirectory, Rotation};

use crate::{
    commands::{
        backup::{describe_run, warn_of_partial_transactions},
        rotate::{fetch_secrets_reports, readmit_members, reinstall_secrets},
        status::format_withheld_votes,
    },
    options::{ClusterOptions, ask_directory, ask_nodes, explain_error},
    output::{format_list, print_json, print_line},
    revocations::may_have_revocations,
};

const STEP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a node may take to get the latest secrets from its peers.
const SECRETS_TIMEOUT: Duration = Duration::from_secs(5);
const SECRETS_FILE_REMEDY: &str = "stop it, replace its secrets-ID.json with a copy of a member's, and start it. In the copy, \
     set \"identity\" to its value in the replaced file, or to null if the node had no such file";
const SALVAGE_REMEDY: &str = "put the latest directories back, or run `vatline backup --salvage` and restore it";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Let copied or rolled-back data directories vote again, when timelines have no trusted majority.
///
/// Each timeline continues from the most recent replica on the running nodes. Acknowledged commits that none of them has
/// are lost for good. Nothing is lost if the data directories are the latest ones, as after a move or a change of owner.
/// It changes nothing unless each waiting timeline can get a leader. If the lost commits can include revocations, it closes the
/// cluster until `vatline cluster open`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Proceed without these unreachable nodes. Commits that only they have are lost, and they catch up when they return.
    #[arg(long = "without", value_name = "NODES", value_delimiter = ',')]
    omitted_node_ids: Vec<u32>,
    /// Proceed although copies from different times leave transactions across vats partial, or may do so.
    #[arg(long = "accept-partial")]
    accepts_partial: bool,
    /// Proceed although a node that has missed an earlier rollback has objects of a deploy which that rollback has abandoned.
    #[arg(long = "accept-abandoned-deploy")]
    accepts_abandoned_deploy: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { omitted_node_ids, accepts_partial, accepts_abandoned_deploy, cluster } = arguments;
    let client = cluster.create_operator_client()?;
    let status = wait_for_common_map(&client).await?;
    let timelines = list_blocked_timelines(&status);
    // Every disk that takes no part becomes stale.
    let absent_nodes: Vec<_> = (status.nodes.iter())
        .filter(|node| !node.is_reachable && !timelines.is_empty())
        .map(|node| node.member.id)
        .collect();
    ensure!(
        absent_nodes.iter().all(|node| omitted_node_ids.contains(&node.0)),
        "nodes={0} are unreachable, and may have acknowledged commits that the running nodes lack. Start them, or add \
         `--without {0}` to abandon any such commits",
        absent_nodes.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",")
    );
    let (mut search_report, mut is_closed) = (None, false);
    if !timelines.is_empty() {
        eprint!("{}", format_withheld_votes(&status));
        let mut plan = plan_rollback(&client, &status, &timelines).await?;
        wait_for_common_secrets(&cluster, &client, &status).await?;
        if !accepts_abandoned_deploy {
            check_abandoned_deploys(&client, &status, &(&timelines - &plan.acceptance.diverged_timelines)).await?;
        }
        // Only vats take part in transactions, and only after a deploy.
        let mut vats = timelines.iter().copied().filter(|timeline| *timeline != TimelineId::DIRECTORY);
        let is_mixed = vats.clone().any(|vat| plan.incomplete_timelines.contains(&vat));
        if (is_mixed || (!plan.is_single_point_in_time && vats.next().is_some())) && status.deploy != DeployNumber(0) {
            search_report = check_partial_transactions(&client, &timelines, is_mixed, accepts_partial).await?;
            // The search can take minutes.
            plan = plan_rollback(&client, &status, &timelines).await?;
        }
        (reinstall_secrets(&cluster, &client, &list_reachable_hosts(&status)).await)
            .context("the rollback is not accepted, because it could undo a rotation; repeat the command")?;
        let (closing_id, nodes) = (plan.acceptance.rollback.history.0, plan.acceptance.nodes.clone());
        is_closed = !plan.is_unused_restore && may_have_revocations(&client, &cluster.directory).await?;
        if is_closed {
            request_closing(&client, closing_id, &nodes).await?;
            eprintln!("warning: {CLOSED_CLUSTER_MESSAGE}");
        }
        eprintln!(
            "Accepting these disks for timelines {}. Any acknowledged commit that no running node has is lost.",
            format_timelines(&timelines)
        );
        send_acceptance(&client, plan.acceptance).await?;
        wait_for_leaders(&client, &timelines).await?;
        if is_closed {
            wait_for_closing(&client, closing_id, &nodes).await?;
        }
    }
    (readmit_drained_nodes(&cluster, &client).await)
        .context("a node whose drain the rollback has undone may get no secrets; repeat the command")?;
    // An interrupted run of this command may have closed it.
    is_closed |= status.is_closed;
    match timelines.len() {
        _ if cluster.is_json => print_json(
            &json!({"timelines": timelines, "absent_nodes": absent_nodes, "search": search_report, "is_closed": is_closed}),
        ),
        0 if is_closed => {
            print_line("No timeline waits for an untrusted disk. The cluster is closed until `vatline cluster open`.")
        }
        0 => print_line("No timeline waits for an untrusted disk, so nothing was changed."),
        count if is_closed => print_line(format_args!(
            "The rollback is accepted for {count} timeline(s), and the cluster is closed until `vatline cluster open`."
        )),
        count => print_line(format_args!("The rollback is accepted, and {count} timeline(s) are available again.")),
    }
}

fn format_timelines(timelines: &BTreeSet<TimelineId>) -> String {
    format_list(&Vec::from_iter(timelines), 12)
}

/// Returns the unavailable timelines in which some node withholds its vote.
fn list_blocked_timelines(status: &ClusterStatus) -> BTreeSet<TimelineId> {
    let withheld = status.nodes.iter().flat_map(|node| &node.withheld_timelines);
    withheld.copied().filter(|timeline| status.unavailable_timelines.binary_search(timeline).is_ok()).collect()
}

/// A rollback can undo the drain of a node, which the cluster directory no longer lists, and from which the secrets of a later
/// rotation are withheld.
async fn readmit_drained_nodes(cluster: &ClusterOptions, client: &Client) -> anyhow::Result<()> {
    if !ClusterDirectory::exists(&cluster.directory) {
        return Ok(());
    }
    let status = wait_for_common_map(client).await?;
    // The map could be older than the drain.
    if status.unavailable_timelines.contains(&TimelineId::DIRECTORY) {
        return Ok(());
    }
    let members = Vec::from_iter(status.nodes.iter().map(|node| node.member.clone()));
    ClusterDirectory::open(&cluster.directory)?.relist_nodes(&members)?;
    if Rotation::load_stored(&cluster.directory)?.is_none() {
        return Ok(());
    }
    readmit_members(cluster, &Vec::from_iter(members.iter().map(|member| member.id)))?;
    reinstall_secrets(cluster, client, &list_reachable_hosts(&status)).await
}

/// Returns true if the map of each of `nodes` has had the change.
async fn request_closing(client: &Client, id: u64, nodes: &[NodeId]) -> anyhow::Result<bool> {
    let requests = nodes.iter().map(|&node| (node, AdminRequest::Directory(DirectoryRequest::CloseCluster { id })));
    let mut is_finished = true;
    for (node, reply) in client.send_admin_requests::<bool>(requests).await {
        is_finished &= (reply.map_err(explain_error))
            .with_context(|| format!("node={node} has not closed the cluster; repeat the command"))?;
    }
    Ok(is_finished)
}

/// Afterwards `vatline cluster open` opens every node, unless the directory has no majority.
async fn wait_for_closing(client: &Client, id: u64, nodes: &[NodeId]) -> anyhow::Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    while !request_closing(client, id, nodes).await? {
        let status: ClusterStatus = ask_directory(client, DirectoryRequest::GetStatus).await?;
        if status.unavailable_timelines.contains(&TimelineId::DIRECTORY) {
            break;
        }
        ensure!(
            Instant::now() < deadline,
            "the rollback is accepted, but the directory has not stored that the cluster is closed; run `vatline cluster open` \
             only when `vatline status` says that it is closed"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn list_reachable_hosts(status: &ClusterStatus) -> Vec<NodeId> {
    status.nodes.iter().filter(|node| node.is_reachable).map(|node| node.member.id).collect()
}

fn list_reachable_shards(status: &ClusterStatus) -> Vec<NodeId> {
    status.nodes.iter().filter(|node| node.is_reachable).flat_map(|node| node.iter_shards()).collect()
}

/// The directory continues from its leader's map, which must therefore be the latest of any running node.
async fn wait_for_common_map(client: &Client) -> anyhow::Result<ClusterStatus> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        let nodes = list_reachable_shards(&ask_directory(client, DirectoryRequest::GetStatus).await?);
        // A node that was added after the copies is missing from the status until its map has reached the others.
        let seeds = client.list_nodes().await.map_err(explain_error)?.into_iter().map(|seed| seed.id);
        let requests = BTreeSet::from_iter(seeds.chain(nodes.iter().copied()))
            .into_iter()
            .map(|node| (node, AdminRequest::Directory(DirectoryRequest::DescribeMap)));
        let replies = ask_nodes::<MapDescription>(client, requests).await;
        let node_versions: Vec<_> =
            replies.iter().map(|(node, reply)| (*node, reply.as_ref().ok().map(|map| map.version))).collect();
        let latest_version = node_versions.iter().map(|&(_, version)| version).max().flatten();
        let listed_versions = node_versions.iter().filter(|(node, _)| nodes.contains(node));
        let versions: BTreeSet<_> = listed_versions.map(|&(_, version)| version).chain([latest_version]).collect();
        if versions.len() == 1 {
            return ask_directory(client, DirectoryRequest::GetStatus).await;
        }
        if Instant::now() >= deadline {
            let mut errors = replies.into_iter().filter_map(|(node, reply)| Some((node, reply.err()?)));
            match errors.find(|(node, _)| nodes.contains(node)) {
                Some((node, error)) => bail!(
                    "node={} reaches its peers, but has not described its map: {}\nUse the cluster directory in which the last \
                     rotation ran. A node that was drained before `vatline rotate operator-credential` does not know the \
                     credential. For each such node: {SECRETS_FILE_REMEDY}. Then repeat the command.",
                    node.host(),
                    explain_error(error)
                ),
                None => bail!("the nodes have map_versions={versions:?}; check that they reach each other"),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails unless all reachable nodes will have one version of the secrets after [`reinstall_secrets`]. A drained node gets no
/// later version from its peers, so it would refuse the acceptance, or become a member that accepts replaced tokens.
async fn wait_for_common_secrets(
    cluster: &ClusterOptions,
    client: &Client,
    status: &ClusterStatus,
) -> anyhow::Result<()> {
    let stored_version = Rotation::load_stored(&cluster.directory)?.map_or(0, |rotation| rotation.secrets.version);
    let (nodes, deadline) = (list_reachable_hosts(status), Instant::now() + SECRETS_TIMEOUT);
    loop {
        let reports = fetch_secrets_reports(client, &nodes).await?;
        let latest_version = reports.values().map(|report| report.version).max().unwrap_or(0);
        if latest_version <= stored_version {
            return Ok(());
        }
        let outdated_reports = reports.iter().filter(|(_, report)| report.version < latest_version);
        let outdated_nodes: Vec<_> = outdated_reports.map(|(&node, _)| node).collect();
        if outdated_nodes.is_empty() {
            if nodes.len() < status.nodes.len() {
                eprintln!(
                    "warning: {} lacks the secrets with version={latest_version}. If the rollback undoes the drain of an \
                     unreachable node, that node accepts replaced tokens. Before you start it, repeat the command with the \
                     cluster directory in which the last rotation ran.",
                    cluster.directory.display()
                );
            }
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "nothing was changed, because nodes={} and {} lack the secrets with version={latest_version}, which a drained \
             node does not get from its peers. Repeat the command with the cluster directory in which the last rotation ran. \
             If that is lost, then for each such node: {SECRETS_FILE_REMEDY}",
            format_list(&outdated_nodes, 20),
            cluster.directory.display()
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails unless each of `timelines` can get a leader.
async fn plan_rollback(
    client: &Client,
    status: &ClusterStatus,
    timelines: &BTreeSet<TimelineId>,
) -> anyhow::Result<RollbackPlan> {
    let requests = list_reachable_shards(status).into_iter().map(|node| (node, AdminRequest::DescribeDisk));
    let mut disks = Vec::new();
    for (node, reply) in client.send_admin_requests::<DiskDescription>(requests).await {
        let reply = reply.map_err(explain_error);
        disks.push(reply.with_context(|| {
            format!("node={node} has not described its disk; check that it runs this release, and repeat the command")
        })?);
    }
    let plan = RollbackPlan::new(HistoryId(RandomState::new().hash_one(())), &disks)
        .context("the nodes follow different rollbacks; check that they reach each other, and repeat the command")?;
    let leaderless_timelines = &plan.leaderless_timelines & timelines;
    ensure!(
        leaderless_timelines.is_empty(),
        "nothing was changed, because timelines {} would get no leader: most members that their most recent replica names \
         are down, empty, or on copies from before they last caught up. Start those nodes, {SALVAGE_REMEDY}",
        format_timelines(&leaderless_timelines)
    );
    Ok(plan)
}

/// Fails if a vat of `timelines` can have objects that the code of another history has written.
async fn check_abandoned_deploys(
    client: &Client,
    status: &ClusterStatus,
    timelines: &BTreeSet<TimelineId>,
) -> anyhow::Result<()> {
    for node in &status.nodes {
        let mut vats = &BTreeSet::from_iter(node.withheld_timelines.iter().copied()) & timelines;
        vats.remove(&TimelineId::DIRECTORY);
        let shards = node.iter_shards().filter(|_| !vats.is_empty());
        let requests = shards.map(|shard| (shard, AdminRequest::Directory(DirectoryRequest::DescribeMap)));
        for (shard, reply) in ask_nodes::<MapDescription>(client, requests).await {
            let map =
                reply.map_err(explain_error).with_context(|| format!("node={shard} has not described its map"))?;
            if let Some(deploy) = map.abandoned_deploy {
                bail!(
                    "nothing was changed, because node={} ran deploy={deploy}, which an earlier rollback may have abandoned, on \
                     timelines {}. The cluster's code takes their objects for its own wherever a class has the same version. If \
                     both mean the same by each version, or you will repair those objects, add `--accept-abandoned-deploy`",
                    node.member.id,
                    format_timelines(&vats)
                );
            }
        }
    }
    Ok(())
}

/// Lists the transactions that the rollback leaves partial, and fails if there can be any, unless `accepts_partial`.
/// `is_mixed` is whether the disks are known to be from different times. Returns `None` if the search has failed.
async fn check_partial_transactions(
    client: &Client,
    timelines: &BTreeSet<TimelineId>,
    is_mixed: bool,
    accepts_partial: bool,
) -> anyhow::Result<Option<SalvageReport>> {
    eprintln!(
        "The data directories {} from different times, so timelines {} can lack commits that others have. Searching the \
         record for partial transactions.",
        if is_mixed { "are" } else { "are not known to be from one orderly stop, and may be" },
        format_timelines(timelines)
    );
    let report = match search_partial_transactions(client, describe_run).await {
        Ok(None) => return Ok(None),
        Ok(report) => report,
        Err(error) => {
            eprintln!("warning: the search has failed: {error:#}");
            None
        }
    };
    if let Some(report) = &report {
        for uncertain in &report.uncertain_transactions {
            eprintln!("warning: the transaction with tag={} may be partial", uncertain.tag);
        }
        warn_of_partial_transactions(report);
        ensure!(
            report.unchecked_stream_timelines.is_empty() || !is_mixed,
            "nothing was changed, because timelines {} would apply calls on hot objects without their predecessors, which \
             release 0.3.0 did not record; {SALVAGE_REMEDY}",
            format_timelines(&report.unchecked_stream_timelines)
        );
    }
    ensure!(
        accepts_partial || report.as_ref().is_some_and(SalvageReport::are_transactions_whole),
        "nothing was changed, because the rollback can leave transactions partial. Add `--accept-partial` and repair them \
         afterwards, {SALVAGE_REMEDY}{}",
        if is_mixed { "" } else { ". If these directories are the latest ones, `--accept-partial` loses nothing" }
    );
    Ok(report)
}

async fn send_acceptance(client: &Client, acceptance: Acceptance) -> anyhow::Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    let mut nodes = acceptance.nodes.clone();
    let build_request = |node| (node, AdminRequest::AcceptRollback(acceptance.select_for_node(node)));
    while !nodes.is_empty() {
        let requests = std::mem::take(&mut nodes).into_iter().map(build_request);
        for (node, reply) in client.send_admin_requests::<Value>(requests).await {
            match reply {
                Err(error) if error.code() == ErrorCode::Overloaded && Instant::now() < deadline => nodes.push(node),
                reply => drop(
                    (reply.map_err(explain_error))
                        .with_context(|| format!("node={node} has not accepted the rollback; repeat the command"))?,
                ),
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_for_leaders(client: &Client, timelines: &BTreeSet<TimelineId>) -> anyhow::Result<()> {
    let (mut deadline, mut min_leaderless_count) = (Instant::now() + STEP_TIMEOUT, u32::MAX);
    loop {
        let mut status: ClusterStatus = ask_directory(client, DirectoryRequest::GetStatus).await?;
        let is_electing = status.leaderless_timeline_count as usize > status.unavailable_timelines.len();
        status.unavailable_timelines.retain(|timeline| timelines.contains(timeline));
        if status.unavailable_timelines.is_empty() && !is_electing {
            return Ok(());
        }
        if status.leaderless_timeline_count < min_leaderless_count {
            (deadline, min_leaderless_count) = (Instant::now() + STEP_TIMEOUT, status.leaderless_timeline_count);
        }
        ensure!(
            Instant::now() < deadline,
            "the rollback is accepted, but {} timeline(s) still have no leader; see `vatline status`, and repeat the command \
             if a node has stopped",
            status.leaderless_timeline_count
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
