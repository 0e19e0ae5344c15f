//! Decides where timelines belong. Every function here only edits a [`ClusterMap`]; leaders carry the edits out.
//!
//! A node here is a host. A plan names shards only when it writes an assignment, through [`ClusterMap::select_shards`].

mod copysets;
mod dedications;
mod domains;
mod rebalancing;
mod redirection;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use copysets::{COPYSET_SIZE, build_copysets};
pub use dedications::can_dedicate_node;
use domains::Domains;
pub use domains::{get_host, get_host_label};
pub use rebalancing::{Balancing, can_have_majority, plan_domain_moves, plan_moves};
pub use redirection::redirect_blocked_repairs;
use vatline_model::{
    NodeId, TimelineId,
    admin::directory::{Member, MemberState, Membership},
};

use crate::map::{Assignment, ClusterMap, Nodes, get_majority, put_first};

pub const DEFAULT_REPLICA_COUNT: u8 = 3;
pub const MAX_REPLICA_COUNT: u8 = 5;
pub const ROOT_TIMELINE: TimelineId = TimelineId::ROOT;

/// Returns version 1 of the map, which is a function of the set of `members`.
pub fn build_founding_map(members: &[Member]) -> ClusterMap {
    let mut map = ClusterMap::default();
    for member in members {
        map.set_member(Membership { member: member.clone(), state: MemberState::Active });
    }
    let domains = Domains::new(&map, map.get_nodes());
    map.set_copysets(if members.len() < COPYSET_SIZE { get_singletons(&domains) } else { build_copysets(&domains) });
    add_timelines(&mut map, 1, MAX_REPLICA_COUNT, |_| true);
    add_timelines(&mut map, count_founding_vats(members.len()), DEFAULT_REPLICA_COUNT, |_| true);
    map.seal_edits();
    map
}

/// Transactions choose their witnesses among the founding vats, which must therefore cover the cluster.
pub fn count_founding_vats(member_count: usize) -> usize {
    (3 * member_count).clamp(4, member_count.max(32))
}

/// Adds `count` timelines. Consecutive ids take turns over the leaders and, for each leader, over its copysets.
/// Copysets with a node that is not `is_reachable` are used only if there are no others. It adds fewer timelines
/// if the others would have a [recovering majority](ClusterMap::has_recovering_majority).
pub fn add_timelines(
    map: &mut ClusterMap,
    count: usize,
    requested_replica_count: u8,
    is_reachable: impl Fn(NodeId) -> bool,
) -> Vec<TimelineId> {
    let mut healthy_nodes = map.get_nodes_in(&[MemberState::Active]);
    healthy_nodes.retain(|&node| is_reachable(node));
    let healthy = Domains::new(map, healthy_nodes).without_dedicated(map);
    let all = Domains::new(map, map.get_nodes_in(&[MemberState::Active, MemberState::Dead]));
    let replica_count = limit_replica_count(requested_replica_count, all.nodes().len());
    let candidates = if healthy.nodes().len() >= replica_count { &healthy } else { &all };

    let count_unhealthy = |copyset: &Nodes| copyset.iter().filter(|&&node| !healthy.contains(node)).count();
    let usable_copysets = map.copysets().iter().filter(|copyset| !map.has_recovering_majority(copyset));
    let min_unhealthy_count = usable_copysets.clone().map(count_unhealthy).min();
    let mut copysets_by_leader = BTreeMap::<NodeId, Vec<Nodes>>::new();
    for copyset in usable_copysets.filter(|copyset| Some(count_unhealthy(copyset)) == min_unhealthy_count) {
        let has_healthy_node = count_unhealthy(copyset) < copyset.len();
        for &leader in copyset.iter().filter(|&&node| healthy.contains(node) || !has_healthy_node) {
            copysets_by_leader.entry(leader).or_default().push(copyset.clone());
        }
    }
    let leaders: Vec<_> = copysets_by_leader.into_iter().collect();
    let first_position = map.timeline_count() as usize;
    let add_timeline = |position: usize| {
        let (round, leader_index) = (position.checked_div(leaders.len())?, position % leaders.len());
        let (leader, copysets) = &leaders[leader_index];
        let mut replicas = copysets[(round + leader_index) % copysets.len()].clone();
        extend_replicas(&mut replicas, replica_count, map, candidates);
        let goal = map.select_shards(TimelineId(map.timeline_count()), &put_first(&replicas, *leader));
        if map.has_recovering_majority(&goal) {
            return None;
        }
        // Unless their disks are registered, all founding nodes must be up, so the others join through a move.
        let has_registered_disks = map.find_founding_disks(TimelineId(map.timeline_count()), &goal).is_some();
        let mut founders: Nodes = goal.iter().copied().filter(|&node| healthy.contains(node.host())).collect();
        if has_registered_disks || founders.len() < get_majority(goal.len()) {
            founders.clone_from(&goal);
        }
        Some(map.add_timeline(Assignment::new(founders, requested_replica_count).with_goal(&goal)))
    };
    (first_position..first_position + count).filter_map(add_timeline).collect()
}

/// Returns false if a move to `goal` would make a timeline depend on recovering disks, which it does not yet.
pub fn can_move_to(map: &ClusterMap, assignment: &Assignment, goal: &[NodeId]) -> bool {
    !map.has_recovering_majority(goal) || map.has_recovering_majority(assignment.replicas())
}

/// Returns the highest odd count up to `requested_replica_count` that `node_count` nodes allow.
pub fn limit_replica_count(requested_replica_count: u8, node_count: usize) -> usize {
    usize::from(requested_replica_count).min(node_count.saturating_sub(1) | 1)
}

/// Returns the nodes that share a copyset with one of `nodes`, including those nodes themselves.
pub fn get_copyset_peers(map: &ClusterMap, nodes: &[NodeId]) -> BTreeSet<NodeId> {
    map.copysets().iter().filter(|copyset| copyset.iter().any(|node| nodes.contains(node))).flatten().copied().collect()
}

/// Returns the shards on other hosts with which `shard` can share the timelines of the copysets of `hosts`.
pub fn list_peer_shards(map: &ClusterMap, shard: NodeId, hosts: &[NodeId]) -> Vec<NodeId> {
    let other_hosts = get_copyset_peers(map, hosts).into_iter().filter(|&host| host != shard.host());
    other_hosts.flat_map(|host| map.iter_peer_shards(shard, host)).collect()
}

/// Returns the first of `replicas` that gives its failure domain more than its share, if the active nodes allow better.
pub fn find_domain_violation(map: &ClusterMap, replicas: &[NodeId]) -> Option<NodeId> {
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active]));
    active.find_violation(replicas, replicas.len()).map(|index| replicas[index])
}

fn get_singletons(domains: &Domains) -> Vec<Nodes> {
    domains.nodes().iter().map(|&node| Nodes::from_slice(&[node])).collect()
}

/// Adds candidates to `replicas`, up to `replica_count`: from the least used domains, and preferably existing peers.
/// Unreachable nodes are last, and within a domain, recovering ones.
/// The choice depends only on `replicas`, so timelines that share nodes keep sharing them.
fn extend_replicas(replicas: &mut Nodes, replica_count: usize, map: &ClusterMap, candidates: &Domains) {
    while replicas.len() < replica_count {
        let peers = get_copyset_peers(map, replicas);
        let salt = replicas.iter().map(|node| u64::from(node.0)).sum::<u64>() << 32;
        let best = candidates.nodes().iter().filter(|node| !replicas.contains(node)).min_by_key(|&&node| {
            (
                !candidates.is_reachable(node),
                candidates.count_in_domain(replicas, node),
                map.is_recovering(node),
                !peers.contains(&node),
                mix_bits(salt | u64::from(node.0)),
            )
        });
        let Some(&node) = best else { return };
        replicas.push(node);
    }
}

/// The output function of SplitMix64.
pub fn mix_bits(input: u64) -> u64 {
    let mut bits = input.wrapping_add(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
