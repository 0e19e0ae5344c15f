//! `vatline node accept-rollback`.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use vatline_client::Client;
use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, MapDescription},
        rollback::{Acceptance, DiskDescription, HistoryId},
    },
};

use crate::{
    commands::status::format_withheld_votes,
    options::{ClusterOptions, ask_directory, ask_nodes, explain_error},
    output::{format_list, print_json, print_line},
};

const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Let copied or rolled-back data directories vote again, when timelines have no trusted majority.
///
/// Each timeline continues from the most recent replica on the running nodes. Acknowledged commits that none of them has
/// are lost for good, and a transaction across vats can then be incomplete. Nothing is lost if the data directories are
/// the latest ones, as after a move or a change of owner.
#[derive(clap::Args)]
pub struct Arguments {
    /// Proceed without these unreachable nodes. Commits that only they have are lost, and they catch up when they return.
    #[arg(long = "without", value_name = "NODES", value_delimiter = ',')]
    omitted_node_ids: Vec<u32>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(Arguments { omitted_node_ids, cluster }: Arguments) -> anyhow::Result<()> {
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
    if !timelines.is_empty() {
        eprintln!(
            "{}Accepting these disks for timelines {}. Any acknowledged commit that no running node has is lost, and \
             a transaction across vats can then be incomplete.",
            format_withheld_votes(&status),
            format_list(&Vec::from_iter(&timelines), 12)
        );
        send_acceptance(&client, plan_acceptance(&client, list_reachable_shards(&status)).await?).await?;
        wait_for_leaders(&client, &timelines).await?;
    }
    match timelines.len() {
        _ if cluster.is_json => print_json(&json!({"timelines": timelines, "absent_nodes": absent_nodes})),
        0 => print_line("No timeline waits for an untrusted disk, so nothing was changed."),
        count => print_line(format_args!("The rollback is accepted, and {count} timeline(s) are available again.")),
    }
}

/// Returns the unavailable timelines in which some node withholds its vote.
fn list_blocked_timelines(status: &ClusterStatus) -> BTreeSet<TimelineId> {
    let withheld = status.nodes.iter().flat_map(|node| &node.withheld_timelines);
    withheld.copied().filter(|timeline| status.unavailable_timelines.binary_search(timeline).is_ok()).collect()
}

fn list_reachable_shards(status: &ClusterStatus) -> Vec<NodeId> {
    status.nodes.iter().filter(|node| node.is_reachable).flat_map(|node| node.iter_shards()).collect()
}

/// The directory continues from its leader's map, which must therefore be the latest of any running node.
async fn wait_for_common_map(client: &Client) -> anyhow::Result<ClusterStatus> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        let nodes = list_reachable_shards(&ask_directory(client, DirectoryRequest::GetStatus).await?);
        let requests = nodes.into_iter().map(|node| (node, AdminRequest::Directory(DirectoryRequest::DescribeMap)));
        let replies = ask_nodes::<MapDescription>(client, requests).await;
        let versions: BTreeSet<_> = replies.into_iter().map(|(_, reply)| reply.ok().map(|map| map.version)).collect();
        if versions.len() == 1 {
            return ask_directory(client, DirectoryRequest::GetStatus).await;
        }
        ensure!(
            Instant::now() < deadline,
            "the nodes have map_versions={versions:?}; check that they reach each other"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn plan_acceptance(client: &Client, nodes: Vec<NodeId>) -> anyhow::Result<Acceptance> {
    let requests = nodes.into_iter().map(|node| (node, AdminRequest::DescribeDisk));
    let mut disks = Vec::new();
    for (node, reply) in client.send_admin_requests::<DiskDescription>(requests).await {
        let reply = reply.map_err(explain_error);
        disks.push(reply.with_context(|| format!("node={node} has not described its disk; repeat the command"))?);
    }
    Acceptance::new(HistoryId(RandomState::new().hash_one(())), &disks)
        .context("the nodes follow different rollbacks; check that they reach each other, and repeat the command")
}

async fn send_acceptance(client: &Client, acceptance: Acceptance) -> anyhow::Result<()> {
    let deadline = Instant::now() + STEP_TIMEOUT;
    let mut nodes = acceptance.nodes.clone();
    let request = AdminRequest::AcceptRollback(acceptance);
    while !nodes.is_empty() {
        let requests = std::mem::take(&mut nodes).into_iter().map(|node| (node, request.clone()));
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
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        let mut status: ClusterStatus = ask_directory(client, DirectoryRequest::GetStatus).await?;
        let is_electing = status.leaderless_timeline_count as usize > status.unavailable_timelines.len();
        status.unavailable_timelines.retain(|timeline| timelines.contains(timeline));
        if status.unavailable_timelines.is_empty() && !is_electing {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the rollback is accepted, but {} timeline(s) still have no leader; see `vatline status`. If most replicas \
             of one are on empty disks, or on copies from before their last catch-up, put the latest directories back, or run \
             `vatline backup --salvage` and restore it",
            status.leaderless_timeline_count
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
