//! Finds the most recent cluster map without the directory's majority. Any one node's cache can be arbitrarily old.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use vatline_client::{Client, Destination, Error, MemberList, Seed};
use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, MapDescription},
    },
};

use crate::pins::NODE_TIMEOUT;

/// Asks the seeds and the members of each newer map. Returns the highest version of the map in the latest history, and a
/// node that has it. That node is random, so that a retry can avoid one that is cut off from its peers.
pub(crate) async fn find_latest_map(client: &Client) -> Result<(NodeId, MapDescription)> {
    let mut nodes = client.list_nodes().await?;
    let (client, request) = (client.with_timeout(NODE_TIMEOUT), AdminRequest::Directory(DirectoryRequest::DescribeMap));
    let (mut requested_addresses, mut replies) = (BTreeSet::new(), Vec::new());
    loop {
        nodes.retain(|node| requested_addresses.insert((node.id, node.address.clone())));
        if nodes.is_empty() {
            let (node, reply): (NodeId, Result<MapDescription, Error>) =
                replies.pop().context("the client has no seed")?;
            return Ok((node, reply.context("no node describes its cluster map")?));
        }
        let requests = nodes.drain(..).map(|node| (node.id, request.clone()));
        replies.extend(client.send_admin_requests::<MapDescription>(requests).await);
        let histories = replies.iter().filter_map(|(_, reply)| reply.as_ref().ok()?.history);
        let rollback_count = histories.map(|history| history.rollback_count).max().unwrap_or_default();
        let get_rank = |map: &MapDescription| {
            (map.history.is_none_or(|history| history.rollback_count == rollback_count), map.version)
        };
        replies.sort_by_cached_key(|(_, reply)| (reply.as_ref().ok().map(get_rank), crate::generate_random_number()));
        if let Some((_, Ok(map))) = replies.last() {
            nodes.extend(
                map.members.iter().map(|member| Seed { id: member.id, address: member.client_address.clone() }),
            );
            client.add_nodes(nodes.clone());
        }
    }
}

/// Returns every shard of the members in the latest map. Each has its own record.
pub(crate) async fn list_shards(client: &Client) -> Result<Vec<NodeId>> {
    let (map_node, _) = find_latest_map(client).await?;
    let request = AdminRequest::Directory(DirectoryRequest::ListMembers);
    let memberships = client.send_admin_request(Destination::Node(map_node), &request).await?;
    Ok(MemberList { memberships, map_node, is_confirmed: false }.list_node_ids())
}
