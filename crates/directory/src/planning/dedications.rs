//! Limits the **dedicated** shards. Such a shard leads one hot timeline, and receives no other replica.
//!
//! The other shards of its host take those replicas. A host that has no other shard is in no copyset instead, which only a large
//! cluster can afford.

use std::collections::BTreeSet;

use vatline_model::{NodeId, TimelineId, admin::directory::MemberState};

use super::{MAX_REPLICA_COUNT, domains::Domains};
use crate::map::{ClusterMap, select_shard_index};

/// The number of active hosts that a cluster needs for each new dedication of a whole host, and to keep each one.
const MIN_NODES_PER_NEW_DEDICATION: usize = 20;
const MIN_NODES_PER_DEDICATION: usize = 10;

pub fn can_dedicate_node(map: &ClusterMap, node: NodeId, timeline: TimelineId) -> bool {
    let mut nodes: Vec<NodeId> = map.dedications().keys().copied().collect();
    nodes.push(node);
    !map.dedications().contains_key(&node)
        && is_preferred_leader(map, node, timeline)
        && can_spare_nodes(map, &nodes, MIN_NODES_PER_NEW_DEDICATION)
}

/// Ends the dedications whose nodes have failed or lost their timelines, and those that the cluster cannot afford.
pub(super) fn prune_dedications(map: &mut ClusterMap) {
    let mut kept_nodes = Vec::new();
    for (node, timeline) in map.dedications().clone() {
        kept_nodes.push(node);
        if !is_preferred_leader(map, node, timeline) || !can_spare_nodes(map, &kept_nodes, MIN_NODES_PER_DEDICATION) {
            kept_nodes.pop();
            map.set_dedication(node, None);
        }
    }
}

fn is_preferred_leader(map: &ClusterMap, node: NodeId, timeline: TimelineId) -> bool {
    map.get_state(node) == Some(MemberState::Active)
        && select_shard_index(timeline, map.get_shard_counts(node).active) == node.shard_index()
        && map.get_assignment(timeline).is_some_and(|assignment| assignment.goal()[0] == node)
}

/// Returns true if the hosts of `shards` differ, those without another shard are few enough, and no timeline needs them to span
/// the failure domains.
fn can_spare_nodes(map: &ClusterMap, shards: &[NodeId], min_nodes_per_dedication: usize) -> bool {
    let hosts: Vec<_> = shards.iter().copied().filter(|&shard| map.get_shard_counts(shard).active == 1).collect();
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active]));
    let others = Domains::new(map, active.nodes().iter().copied().filter(|node| !hosts.contains(node)).collect());
    BTreeSet::from_iter(shards.iter().map(|shard| shard.host())).len() == shards.len()
        && hosts.len() * min_nodes_per_dedication <= active.nodes().len()
        && others.domain_count() >= active.domain_count().min(MAX_REPLICA_COUNT.into())
}
