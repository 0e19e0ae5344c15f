//! Replaces the destination of a repair or drain that answers the directory, but none of the timeline's replicas, or that
//! has no room.

use std::time::Duration;

use vatline_model::{NodeId, admin::directory::MemberState};

use super::{can_have_majority, can_move_to, domains::Domains, extend_replicas};
use crate::map::{Assignment, ClusterMap, Nodes};

/// `get_cut_duration(source, destination)` returns how long that link has been cut, if it is. `get_pressure_duration`
/// returns the same for a node that accepts no replica.
pub fn redirect_blocked_repairs(
    map: &mut ClusterMap,
    repair_delay: Duration,
    get_cut_duration: impl Fn(NodeId, NodeId) -> Option<Duration>,
    get_pressure_duration: impl Fn(NodeId) -> Option<Duration>,
) {
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active])).without_dedicated(map);
    for timeline in map.moving_timelines().clone() {
        let assignment = map.get_assignment(timeline).expect("a moving timeline is in the map");
        let is_active = |&node: &NodeId| map.get_state(node) == Some(MemberState::Active);
        let sources: Nodes = assignment.replicas().iter().copied().filter(is_active).collect();
        let get_blocked_duration = |node: NodeId| {
            let is_added = assignment.replicas().iter().all(|replica| replica.host() != node.host());
            let cut_duration = sources.iter().map(|&source| get_cut_duration(source, node)).min().flatten();
            cut_duration.max(get_pressure_duration(node).filter(|_| is_added))
        };
        let is_overdue = |&node: &NodeId| get_blocked_duration(node) >= Some(repair_delay);
        if sources.len() < assignment.replicas().len()
            && assignment.goal().iter().any(is_overdue)
            && can_have_majority(map, assignment)
            && let Some(goal) =
                find_other_goal(map, &active, &assignment.without_shards(), |node| get_blocked_duration(node).is_some())
        {
            tracing::warn!(%timeline, ?goal, "replacing a destination that no replica reaches, or that has no room");
            map.set_assignment(timeline, assignment.with_goal(&map.select_shards(timeline, &goal)));
        }
    }
}

/// Earlier destinations of the move are the last choice, because the replicas may have stopped reporting them.
fn find_other_goal(
    map: &ClusterMap,
    active: &Domains,
    assignment: &Assignment,
    is_blocked: impl Fn(NodeId) -> bool,
) -> Option<Nodes> {
    let replica_count = assignment.goal().len();
    [assignment.hosts(), &[]].into_iter().find_map(|avoided_nodes| {
        let candidates = active.clone().without_nodes(|node| is_blocked(node) || avoided_nodes.contains(&node));
        let mut goal: Nodes = assignment.goal().iter().copied().filter(|&node| !is_blocked(node)).collect();
        extend_replicas(&mut goal, replica_count, map, &candidates);
        let is_allowed = active.find_violation(&goal, replica_count).is_none() && can_move_to(map, assignment, &goal);
        (goal.len() == replica_count && is_allowed).then_some(goal)
    })
}
