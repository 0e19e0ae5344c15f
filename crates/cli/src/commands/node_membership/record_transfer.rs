//! Copies the record of a node that is drained to the nodes that remain.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use vatline_client::{Client, Destination};
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, MemberState, Membership},
        record::{RecordRequest, SegmentName, SegmentPart},
        server::ServerRequest,
    },
};

use crate::options::ask_nodes;

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);
/// The number of nodes to which a segment is offered.
const MAX_ATTEMPT_COUNT: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until the turns of all shards of the host `node`, which has no replicas left, are in their records and spools.
pub async fn wait_for_checkpoint(client: &Client, node: NodeId) -> anyhow::Result<()> {
    let deadline = Instant::now() + CHECKPOINT_TIMEOUT;
    loop {
        let report = ask_nodes::<serde_json::Value>(client, [(node, AdminRequest::GetNodeReport)]).await.remove(0).1?;
        let turn_count =
            report["replication"]["uncheckpointed_turn_count"].as_u64().context("it runs another release")?;
        if turn_count == 0 {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "no checkpoint has stored turn_count={turn_count} within {CHECKPOINT_TIMEOUT:?}"
        );
        let shard_count = report["server"]["shard_cpu_seconds"].as_array().context("it runs another release")?.len();
        let requests = (0..shard_count as u8)
            .map(|shard_index| (node.with_shard(shard_index), AdminRequest::Server(ServerRequest::RequestCheckpoint)));
        ask_nodes::<()>(client, requests).await.into_iter().try_for_each(|(_, reply)| reply)?;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Copies each segment of `node` that none of the active `other_nodes` has to one of them.
pub async fn copy_missing_segments(client: &Client, node: NodeId, other_nodes: &[NodeId]) -> anyhow::Result<()> {
    let segments = list_segments(client, [node]).await.remove(0).1?;
    let replies = list_segments(client, other_nodes.iter().copied()).await.into_iter();
    let mut recipients: Vec<(_, BTreeMap<_, _>)> =
        replies.filter_map(|(other, reply)| Some((other, reply.ok()?.into_iter().collect()))).collect();
    let destination = Destination::Node(recipients.first().context("no other node answers")?.0);
    let active_nodes = list_active_nodes(client, destination).await?;
    recipients.retain(|(other, _)| active_nodes.contains(other));
    for (name, byte_count) in segments {
        let adopted_name = SegmentName { origin: name.origin.or(Some(node)), ..name };
        if recipients.iter().any(|(_, stored)| stored.get(&adopted_name) >= Some(&byte_count)) {
            continue;
        }
        recipients
            .sort_by_cached_key(|(_, stored)| (!stored.contains_key(&adopted_name), stored.values().sum::<u64>()));
        let mut result = Err(anyhow!("no active node answers"));
        for (recipient, stored) in recipients.iter_mut().take(MAX_ATTEMPT_COUNT) {
            result = copy_segment(client, (node, name), (*recipient, adopted_name)).await;
            if result.is_ok() {
                stored.insert(adopted_name, byte_count);
                break;
            }
        }
        result?;
    }
    // The drain of a recipient may have listed its segments before these arrived.
    let active_nodes = list_active_nodes(client, destination).await?;
    if recipients.iter().any(|(other, _)| !active_nodes.contains(other)) {
        return Box::pin(copy_missing_segments(client, node, other_nodes)).await;
    }
    Ok(())
}

async fn list_active_nodes(client: &Client, destination: Destination) -> anyhow::Result<Vec<NodeId>> {
    let members: Vec<Membership> =
        client.send_admin_request(destination, &AdminRequest::Directory(DirectoryRequest::ListMembers)).await?;
    Ok(members.iter().filter(|listed| listed.state == MemberState::Active).map(|listed| listed.member.id).collect())
}

async fn list_segments(
    client: &Client,
    nodes: impl IntoIterator<Item = NodeId>,
) -> Vec<(NodeId, Result<Vec<(SegmentName, u64)>, vatline_client::Error>)> {
    ask_nodes(client, nodes.into_iter().map(|node| (node, AdminRequest::Record(RecordRequest::ListSegments)))).await
}

async fn copy_segment(
    client: &Client,
    (source, name): (NodeId, SegmentName),
    (recipient, adopted_name): (NodeId, SegmentName),
) -> anyhow::Result<()> {
    let mut next_offset = Some(0);
    while let Some(offset) = next_offset {
        let request = AdminRequest::Record(RecordRequest::ReadSegment { name, offset });
        let part: SegmentPart = client.send_admin_request(Destination::Node(source), &request).await?;
        next_offset = (!part.is_last).then_some(offset + part.data.len() as u64);
        let request = AdminRequest::Record(RecordRequest::AdoptSegment(SegmentPart { name: adopted_name, ..part }));
        (client.send_admin_request::<()>(Destination::Node(recipient), &request).await)
            .with_context(|| format!("cannot write to node={recipient}"))?;
    }
    Ok(())
}
