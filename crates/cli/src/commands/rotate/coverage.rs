//! Finds the timelines that could commit without a version of the secrets.
//!
//! A timeline's leader alone checks the tokens of its calls. If a majority of the replicas has a version, every leader that
//! can commit is connected to one of them, and gets the version from it.

use anyhow::anyhow;
use vatline_client::{Client, Destination};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{Catalog, DirectoryRequest},
    },
};

use crate::options::explain_error;

const MAX_CATALOG_NODE_COUNT: usize = 3;

/// Returns the timelines in which `nodes`, which must be sorted, are no majority.
pub async fn list_uncovered_timelines(client: &Client, nodes: &[NodeId]) -> anyhow::Result<Vec<TimelineId>> {
    let (mut uncovered_timelines, mut next_timeline) = (Vec::new(), TimelineId::DIRECTORY);
    loop {
        let catalog = read_catalog(client, nodes, next_timeline).await?;
        for entry in catalog.timelines {
            if !entry.is_abandoned && !is_covered(&entry.replicas, &entry.destination, nodes) {
                uncovered_timelines.push(next_timeline);
            }
            next_timeline.0 += 1;
        }
        if next_timeline.0 >= catalog.timeline_count {
            return Ok(uncovered_timelines);
        }
    }
}

/// A node that answers the operator may be cut off from the directory, so a few are tried.
async fn read_catalog(client: &Client, nodes: &[NodeId], first_timeline: TimelineId) -> anyhow::Result<Catalog> {
    let request = AdminRequest::Directory(DirectoryRequest::ReadCatalog { first_timeline, is_cached: false });
    let mut result = Err(anyhow!("no node answers"));
    for &node in nodes.iter().step_by(nodes.len().div_ceil(MAX_CATALOG_NODE_COUNT).max(1)) {
        result = client.send_admin_request(Destination::Node(node), &request).await.map_err(explain_error);
        if result.is_ok() {
            break;
        }
    }
    result
}

/// During a move either configuration can be in force, and a node confirms its secrets with the hosts of both together.
fn is_covered(replicas: &[NodeId], destination: &[NodeId], nodes: &[NodeId]) -> bool {
    [replicas, destination, &[replicas, destination].concat()].map(NodeId::list_hosts::<Vec<_>>).iter().all(|members| {
        members.is_empty()
            || 2 * members.iter().filter(|node| nodes.binary_search(node).is_ok()).count() > members.len()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_covers_the_replicas_of_all_its_shards() {
        let [replicas, destination] = [1, 2].map(|shard_index| [1, 2, 3].map(|id| NodeId(id).with_shard(shard_index)));
        assert!(is_covered(&replicas, &destination, &[1, 3].map(NodeId)));
        assert!(!is_covered(&replicas, &destination, &[NodeId(1)]));
    }

    #[test]
    fn a_moving_timeline_needs_a_majority_of_each_configuration() {
        let convert_ids = |ids: &[u32]| ids.iter().copied().map(NodeId).collect::<Vec<_>>();
        for (destination, nodes, expected) in [
            (&[][..], &[1, 3][..], true),
            (&[], &[3, 4, 5, 6], false),
            (&[3, 4, 5], &[1, 2, 3], false),
            (&[3, 4, 5], &[3, 4, 5], false),
            (&[3, 4, 5], &[2, 3, 4], true),
        ] {
            assert_eq!(is_covered(&convert_ids(&[1, 2, 3]), &convert_ids(destination), &convert_ids(nodes)), expected);
        }
    }
}
