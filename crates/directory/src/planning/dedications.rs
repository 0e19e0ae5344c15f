//! Limits the **dedicated** nodes. Such a node leads one hot timeline, is in no copyset, and receives no other replica.
//!
//! A host with several shards is never dedicated, because one timeline can use only one of them.

use vatline_model::{NodeId, TimelineId, admin::directory::MemberState};

use super::{MAX_REPLICA_COUNT, domains::Domains};
use crate::map::ClusterMap;

/// The number of active nodes that a cluster needs for each new dedication, and to keep each one.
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
        && map.get_assignment(timeline).is_some_and(|assignment| assignment.goal()[0] == node)
}

/// Returns true if `nodes` are few enough, and no timeline needs them to span the failure domains.
fn can_spare_nodes(map: &ClusterMap, nodes: &[NodeId], min_nodes_per_dedication: usize) -> bool {
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active]));
    let others = Domains::new(map, active.nodes().iter().copied().filter(|node| !nodes.contains(node)).collect());
    nodes.len() * min_nodes_per_dedication <= active.nodes().len()
        && nodes.iter().all(|&node| map.get_shard_counts(node).active == 1)
        && others.domain_count() >= active.domain_count().min(MAX_REPLICA_COUNT.into())
}
