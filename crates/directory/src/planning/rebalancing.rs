//! Plans the moves that follow a change of the members.
//!
//! A plan is written in the same log entry as the change that caused it, so there is no plan in progress to recover.

use std::{cmp::Reverse, collections::BTreeMap};

use rustc_hash::FxHashMap;
use vatline_model::{NodeId, TimelineId, admin::directory::MemberState};

use super::{
    can_move_to,
    copysets::{COPYSET_SIZE, build_copysets, update_copysets},
    dedications::prune_dedications,
    domains::{Domains, label_shared_hosts},
    extend_replicas, get_singletons, limit_replica_count,
};
use crate::map::{Assignment, ClusterMap, Nodes, get_majority, is_same_set, put_first};

/// A node's replica count may differ from the mean by this fraction.
const REPLICA_COUNT_TOLERANCE: f64 = 0.08;
const MAX_LEADER_PASSES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Balancing {
    /// Move only what must move. After a failure, other moves would delay the repair.
    RepairOnly,
    /// Also level the number of replicas and preferred leaders per node.
    Level,
}

/// Sets the goals of timelines so that only active nodes have replicas, as far as there are enough of them. A
/// dedicated node keeps only its own timeline and pinned ones.
pub fn plan_moves(map: &mut ClusterMap, balancing: Balancing) {
    label_shared_hosts(map);
    prune_dedications(map);
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active])).without_dedicated(map);
    // Dead nodes count, so that a failure never lowers a replica count.
    let member_count = map.get_nodes_in(&[MemberState::Active, MemberState::Dead]).len();
    if active.nodes().len() >= COPYSET_SIZE {
        let is_first_layout = map.copysets().iter().all(|copyset| copyset.len() < COPYSET_SIZE);
        let copysets = if is_first_layout { build_copysets(&active) } else { update_copysets(map.copysets(), &active) };
        map.set_copysets(copysets);
    } else if member_count < COPYSET_SIZE && !active.nodes().is_empty() {
        map.set_copysets(get_singletons(&active));
    }
    let mut planner = Planner::new(map, active, member_count);
    for timeline in (0..map.timeline_count()).map(TimelineId) {
        planner.repair_timeline(map, timeline);
    }
    if balancing == Balancing::Level && !planner.copysets.is_empty() {
        planner.balance_replicas(map);
        planner.balance_leaders(map);
    }
    planner.write_goals(map);
}

/// Plans moves only if a timeline has more replicas in one failure domain than the active nodes require.
pub fn plan_domain_moves(map: &mut ClusterMap) {
    label_shared_hosts(map);
    let active = Domains::new(map, map.get_nodes_in(&[MemberState::Active]));
    let has_violation =
        |goal: &[NodeId]| active.contains_all(goal) && active.find_violation(goal, goal.len()).is_some();
    if map.live_assignments().any(|(_, assignment)| has_violation(assignment.without_shards().goal())) {
        plan_moves(map, Balancing::Level);
    }
}

struct Planner {
    active: Domains,
    member_count: usize,
    /// The copysets whose nodes are all active, each with the timelines that balancing may take from it.
    copysets: Vec<(Nodes, Vec<TimelineId>)>,
    copysets_by_node: BTreeMap<NodeId, Vec<usize>>,
    /// Indexed by timeline id.
    goals: Vec<Nodes>,
    replica_counts: FxHashMap<NodeId, i64>,
    leader_counts: FxHashMap<NodeId, i64>,
}

impl Planner {
    fn new(map: &ClusterMap, active: Domains, member_count: usize) -> Self {
        let usable = map.copysets().iter().filter(|copyset| active.contains_all(copyset));
        let copysets: Vec<_> = usable.map(|copyset| (copyset.clone(), Vec::new())).collect();
        let mut copysets_by_node = BTreeMap::<_, Vec<_>>::new();
        for (index, (copyset, _)) in copysets.iter().enumerate() {
            copyset.iter().for_each(|&node| copysets_by_node.entry(node).or_default().push(index));
        }
        let goals: Vec<Nodes> =
            map.assignments().map(|(_, assignment)| NodeId::list_hosts(assignment.goal())).collect();
        let (mut replica_counts, mut leader_counts) = (FxHashMap::default(), FxHashMap::default());
        for goal in &goals {
            add_counts(&mut replica_counts, goal, 1);
            add_counts(&mut leader_counts, &goal[..1], 1);
        }
        Self { active, member_count, copysets, copysets_by_node, goals, replica_counts, leader_counts }
    }

    fn count_replicas<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> i64 {
        nodes.into_iter().filter_map(|node| self.replica_counts.get(node)).sum()
    }

    fn count_leaders(&self, node: NodeId) -> i64 {
        self.leader_counts.get(&node).copied().unwrap_or(0)
    }

    /// `leader` is preferred if it is one of `nodes`, and otherwise the node that leads least.
    fn set_goal(&mut self, timeline: TimelineId, nodes: &[NodeId], leader: NodeId) {
        let leader = nodes.iter().min_by_key(|&&node| (node != leader, self.count_leaders(node)));
        let goal = put_first(nodes, *leader.expect("a goal is not empty"));
        let previous = std::mem::replace(&mut self.goals[timeline.0 as usize], goal.clone());
        for (nodes, delta) in [(previous, -1), (goal, 1)] {
            add_counts(&mut self.replica_counts, &nodes, delta);
            add_counts(&mut self.leader_counts, &nodes[..1], delta);
        }
    }

    fn repair_timeline(&mut self, map: &ClusterMap, timeline: TimelineId) {
        let assignment = &map.get_assignment(timeline).expect("the timeline exists").without_shards();
        let goal = assignment.goal();
        if assignment.is_abandoned || !can_have_majority(map, assignment) {
            return;
        }
        let replica_count = self.choose_replica_count(map, timeline, assignment);
        let is_on_copyset = self.copysets.first().is_some_and(|(copyset, _)| copyset.len() == replica_count);
        let can_stay = |&node: &NodeId| match map.get_host_dedication(node) {
            Some(dedicated_timeline) => dedicated_timeline == timeline || assignment.is_pinned,
            None => self.active.contains(node),
        };
        // Its replica count becomes the requested one only when it has finished.
        let is_manual_move = assignment.is_pinned && assignment.destination().is_some();
        if is_on_copyset && !is_exempt_from_balancing(map, timeline, assignment) {
            let index = self.find_nearest_copyset(map, assignment);
            self.copysets[index].1.push(timeline);
            if !is_same_set(&self.copysets[index].0, goal) {
                self.set_goal(timeline, &self.copysets[index].0.clone(), goal[0]);
            }
        } else if (goal.len() != replica_count && !is_manual_move)
            || !goal.iter().all(can_stay)
            || self.active.find_violation(goal, goal.len()).is_some()
        {
            // A move whose destination failed is undone, as far as the settled replicas allow.
            let mut replicas: Nodes = assignment.replicas().iter().copied().filter(can_stay).collect();
            while replicas.len() > replica_count {
                let index =
                    (1..replicas.len()).max_by_key(|&index| self.active.count_in_domain(&replicas, replicas[index]));
                replicas.remove(index.expect("replica_count is at least 1"));
            }
            self.active.remove_violations(&mut replicas, replica_count);
            extend_replicas(&mut replicas, replica_count, map, &self.active);
            if replicas.len() == replica_count {
                self.set_goal(timeline, &replicas, assignment.replicas()[0]);
            }
        }
    }

    /// A count rises only as far as the active nodes allow. No failure lowers it, and a drain only that of the directory.
    fn choose_replica_count(&self, map: &ClusterMap, timeline: TimelineId, assignment: &Assignment) -> usize {
        let is_draining = |&node: &NodeId| map.get_state(node) == Some(MemberState::Draining);
        let can_shrink = timeline == TimelineId::DIRECTORY && assignment.hosts().iter().any(is_draining);
        let settled_count = if can_shrink { 0 } else { assignment.replicas().len() | 1 };
        let node_count = self.active.nodes().len().max(settled_count).max(COPYSET_SIZE).min(self.member_count);
        limit_replica_count(assignment.requested_replica_count, node_count)
    }

    /// Among the copysets that add the fewest unreachable nodes, returns the one that has most of the goal and then of the
    /// settled replicas, and among those the emptiest.
    /// It has a recovering majority only if the timeline may move there, or if all have one.
    fn find_nearest_copyset(&self, map: &ClusterMap, assignment: &Assignment) -> usize {
        let get_distance = |&index: &usize| {
            let copyset = &self.copysets[index].0;
            let count_shared = |nodes: &[NodeId]| Reverse(copyset.iter().filter(|node| nodes.contains(node)).count());
            let is_added = |node: &&NodeId| !assignment.goal().contains(node) && !assignment.replicas().contains(node);
            let unreachable_count = copyset.iter().filter(is_added).filter(|&&node| !map.is_reachable(node)).count();
            (
                unreachable_count,
                count_shared(assignment.goal()),
                count_shared(assignment.replicas()),
                self.count_replicas(copyset),
            )
        };
        let nearby = assignment.hosts().iter().filter_map(|node| self.copysets_by_node.get(node)).flatten().copied();
        let is_allowed = |&index: &usize| can_move_to(map, assignment, &self.copysets[index].0);
        let find_any = || (0..self.copysets.len()).min_by_key(|index| (!is_allowed(index), get_distance(index)));
        let nearest = nearby.filter(is_allowed).min_by_key(get_distance).or_else(find_any);
        nearest.expect("there is a copyset")
    }

    /// Moves timelines between copysets. Each move lowers the sum of the squared replica counts, so the loop ends.
    fn balance_replicas(&mut self, map: &ClusterMap) {
        let mut nodes: Vec<NodeId> = self.copysets_by_node.keys().copied().collect();
        let mean = self.count_replicas(&nodes) as f64 / nodes.len() as f64;
        let can_receive = |copyset: &[NodeId]| {
            !map.has_recovering_majority(copyset) && copyset.iter().all(|&node| map.is_reachable(node))
        };
        let is_target: Vec<_> = self.copysets.iter().map(|(copyset, _)| can_receive(copyset)).collect();
        let tolerance = (mean * REPLICA_COUNT_TOLERANCE).max(2.0);
        let get_excess = |planner: &Self, node: &NodeId| planner.count_replicas([node]) as f64 - mean;
        while let Some(&node) = nodes.iter().max_by_key(|node| get_excess(self, node).abs() as u64)
            && get_excess(self, &node).abs() > tolerance
        {
            let is_overloaded = get_excess(self, &node) > 0.0;
            let pairs = self.copysets_by_node[&node].iter().flat_map(|&own| {
                let others = (0..self.copysets.len()).filter(|&other| !self.copysets[other].0.contains(&node));
                others.map(move |other| if is_overloaded { (own, other) } else { (other, own) })
            });
            let pairs = pairs.filter(|&(_, target)| is_target[target]);
            let moves = pairs.filter_map(|(source, target)| Some((self.get_gain(source, target)?, source, target)));
            let Some((_, source, target)) = moves.max() else {
                nodes.retain(|&other| other != node);
                continue;
            };
            // The newest timelines go first, because the root and the directory have the lowest ids.
            let timeline = self.copysets[source].1.pop().expect("a gain implies a timeline");
            let leader = map.get_hosts(timeline)[0].host();
            self.set_goal(timeline, &self.copysets[target].0.clone(), leader);
            self.copysets[target].1.push(timeline);
        }
    }

    /// Returns how much a move from `source` to `target` evens out the counts per copied replica, if it does.
    fn get_gain(&self, source: usize, target: usize) -> Option<i64> {
        let ((source, timelines), (target, _)) = (&self.copysets[source], &self.copysets[target]);
        let copied_count = target.iter().filter(|node| !source.contains(node)).count() as i64;
        let difference = self.count_replicas(source) - self.count_replicas(target);
        (!timelines.is_empty() && difference > copied_count).then(|| difference / copied_count)
    }

    fn balance_leaders(&mut self, map: &ClusterMap) {
        for _ in 0..MAX_LEADER_PASSES {
            let mut is_changed = false;
            for (timeline, _) in map.assignments().filter(|entry| !is_exempt_from_balancing(map, entry.0, entry.1)) {
                let goal = self.goals[timeline.0 as usize].clone();
                let candidates = goal.iter().filter(|&&node| self.active.contains(node));
                if let Some(&leader) = candidates.min_by_key(|&&node| self.count_leaders(node))
                    && self.count_leaders(leader) + 1 < self.count_leaders(goal[0])
                {
                    self.set_goal(timeline, &goal, leader);
                    is_changed = true;
                }
            }
            if !is_changed {
                return;
            }
        }
    }

    fn write_goals(self, map: &mut ClusterMap) {
        for (timeline, goal) in (0..).map(TimelineId).zip(self.goals) {
            let assignment = map.get_assignment(timeline).expect("the timeline exists");
            let goal = [&goal[..], assignment.goal()].into_iter().find(|goal| can_move_to(map, assignment, goal));
            let goal = map.select_shards(timeline, goal.unwrap_or(assignment.replicas()));
            map.set_assignment(timeline, assignment.with_goal(&goal));
        }
    }
}

fn is_exempt_from_balancing(map: &ClusterMap, timeline: TimelineId, assignment: &Assignment) -> bool {
    assignment.is_pinned || map.dedications().values().any(|&dedicated| dedicated == timeline)
}

/// Without a majority a timeline cannot move, so it is planned for when a node returns.
pub fn can_have_majority(map: &ClusterMap, assignment: &Assignment) -> bool {
    [assignment.replicas(), assignment.goal()].iter().any(|nodes| {
        let live_count = nodes.iter().filter(|&&node| map.get_state(node) != Some(MemberState::Dead)).count();
        live_count >= get_majority(nodes.len())
    })
}

fn add_counts(counts: &mut FxHashMap<NodeId, i64>, nodes: &[NodeId], delta: i64) {
    nodes.iter().for_each(|&node| *counts.entry(node).or_default() += delta);
}
