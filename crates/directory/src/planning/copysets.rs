//! Chooses the sets of three nodes on which vats are placed (Cidon et al., "Copysets").
//!
//! In order of priority: a copyset spans failure domains, two copysets share at most one node, and each node is in
//! three copysets, which gives it six peers. Small clusters and skewed domains cannot have all three.
//!
//! Every founding node derives the same first copysets from the member list, so the result of [`build_copysets`] is
//! part of the format. That is why this module has its own hash function in place of a library's random generator.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use vatline_model::NodeId;

use super::{domains::Domains, mix_bits};
use crate::map::Nodes;

pub const COPYSET_SIZE: usize = 3;
/// The number of attempts times the number of nodes. Small clusters have few good layouts, and attempts are cheap.
const SEARCH_BUDGET: usize = 4096;

/// The number of violated rules, with the more important rule first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    unreachable_node_count: usize,
    overfull_domain_count: usize,
    repeated_pair_count: usize,
}

struct Layout<'a> {
    domains: &'a Domains,
    /// The number of copysets that each node should be in.
    target_degree: usize,
    copysets: Vec<Nodes>,
    /// The members of each of a node's copysets, with repetitions. The node itself occurs once per copyset.
    peers: FxHashMap<NodeId, Vec<NodeId>>,
    /// Nodes by degree, and then in an order that depends on `seed` and changes with the degree.
    nodes_by_degree: BTreeSet<(usize, u64, NodeId)>,
    seed: u64,
    cost: Cost,
}

/// Returns copysets for at least [`COPYSET_SIZE`] nodes.
pub fn build_copysets(domains: &Domains) -> Vec<Nodes> {
    let mut best: Option<((Cost, usize), Vec<Nodes>)> = None;
    for seed in 0..(SEARCH_BUDGET / domains.nodes().len()).max(1) as u64 {
        let mut layout = Layout::new(domains, seed);
        layout.add_missing_copysets();
        let deviation = domains.nodes().iter().map(|&node| layout.get_degree(node).abs_diff(layout.target_degree));
        let is_pair_rule_feasible = domains.nodes().len() > 5;
        let repeated_pair_count = if is_pair_rule_feasible { layout.cost.repeated_pair_count } else { 0 };
        let score = (Cost { repeated_pair_count, ..layout.cost }, deviation.sum());
        if best.as_ref().is_none_or(|best| score < best.0) {
            best = Some((score, layout.copysets));
        }
        if score == Default::default() {
            break;
        }
    }
    best.expect("there is at least one attempt").1
}

/// Adapts `previous` to the nodes of `domains`, of which there are at least [`COPYSET_SIZE`], with few changes.
pub fn update_copysets(previous: &[Nodes], domains: &Domains) -> Vec<Nodes> {
    let mut layout = Layout::new(domains, 0);
    for copyset in previous {
        let mut kept_nodes = copyset.iter().copied().filter(|&node| domains.contains(node)).collect();
        domains.remove_violations(&mut kept_nodes, COPYSET_SIZE);
        layout.insert_copyset(kept_nodes);
    }
    while let Some(index) = layout.copysets.iter().position(|copyset| copyset.len() < COPYSET_SIZE) {
        let survivors = layout.remove_copyset(index);
        // Otherwise its timelines move to the other copysets of the survivors.
        let has_unreachable_peer = |node| layout.peers[&node].iter().any(|&peer| !domains.is_reachable(peer));
        if survivors.iter().any(|&node| layout.get_degree(node) < layout.target_degree || has_unreachable_peer(node)) {
            layout.complete_copyset(survivors);
        }
    }
    for &node in domains.nodes().iter().filter(|&&node| domains.is_reachable(node)) {
        let is_new = layout.get_degree(node) == 0;
        if is_new && layout.has_no_excess() {
            layout.split_copysets(node);
        }
        while layout.get_degree(node) < layout.target_degree && layout.replace_busiest_member(node) {}
        while is_new && layout.replace_busier_domain_member(node) {}
    }
    layout.add_missing_copysets();
    layout.copysets
}

impl<'a> Layout<'a> {
    fn new(domains: &'a Domains, seed: u64) -> Self {
        // Six nodes have no three copysets each without repeated pairs. Four or five have not even two, so for them
        // even load takes priority.
        let target_degree = match domains.nodes().len() {
            3 => 1,
            6 => 2,
            _ => 3,
        };
        let mut layout = Self {
            domains,
            target_degree,
            copysets: Vec::new(),
            peers: domains.nodes().iter().map(|&node| (node, Vec::new())).collect(),
            nodes_by_degree: BTreeSet::new(),
            seed,
            cost: Cost::default(),
        };
        layout.nodes_by_degree = domains.nodes().iter().map(|&node| layout.get_rank(node)).collect();
        layout
    }

    fn get_degree(&self, node: NodeId) -> usize {
        self.count_shared_copysets(node, node)
    }

    fn get_rank(&self, node: NodeId) -> (usize, u64, NodeId) {
        let degree = self.get_degree(node);
        // Taking the lowest degree first yields disjoint copysets, which the layouts of 6 to 8 nodes do not have.
        let is_order_free = (6..=8).contains(&self.domains.nodes().len()) && degree < self.target_degree;
        let order = mix_bits(self.seed << 40 | (degree as u64) << 32 | u64::from(node.0));
        (if is_order_free { 0 } else { degree }, order, node)
    }

    fn edit_peers(&mut self, node: NodeId, edit: impl FnOnce(&mut Vec<NodeId>)) {
        self.nodes_by_degree.remove(&self.get_rank(node));
        edit(self.peers.get_mut(&node).expect("a copyset has only known nodes"));
        self.nodes_by_degree.insert(self.get_rank(node));
    }

    fn insert_copyset(&mut self, mut copyset: Nodes) {
        copyset.sort_unstable();
        for &node in &copyset {
            self.edit_peers(node, |peers| peers.extend(&copyset));
        }
        self.copysets.push(copyset);
    }

    fn remove_copyset(&mut self, index: usize) -> Nodes {
        let copyset = self.copysets.remove(index);
        for &node in &copyset {
            self.edit_peers(node, |peers| {
                for &peer in &copyset {
                    peers.swap_remove(peers.iter().position(|&entry| entry == peer).expect("the entry was inserted"));
                }
            });
        }
        copyset
    }

    fn get_cost(&self, partial: &[NodeId], candidate: NodeId) -> Cost {
        Cost {
            unreachable_node_count: (!self.domains.is_reachable(candidate)).into(),
            overfull_domain_count: self.domains.exceeds_share(partial, candidate, COPYSET_SIZE).into(),
            repeated_pair_count: partial.iter().map(|node| self.count_shared_copysets(*node, candidate)).sum(),
        }
    }

    fn count_shared_copysets(&self, node: NodeId, peer: NodeId) -> usize {
        self.peers[&peer].iter().filter(|&&entry| entry == node).count()
    }

    /// Returns the cheapest node to add to `partial`, and among those the one with the lowest degree.
    fn choose_next_node(&self, partial: &[NodeId]) -> (Cost, NodeId) {
        let mut best = None;
        for &(_, _, candidate) in self.nodes_by_degree.iter().filter(|rank| !partial.contains(&rank.2)) {
            let cost = self.get_cost(partial, candidate);
            if best.is_none_or(|(best_cost, _)| cost < best_cost) {
                best = Some((cost, candidate));
            }
            if cost == Cost::default() {
                break;
            }
        }
        best.expect("the cluster has at least COPYSET_SIZE nodes")
    }

    /// Fills up `copyset` and inserts it. Returns false if the result exists already.
    fn complete_copyset(&mut self, mut copyset: Nodes) -> bool {
        let mut total = self.cost;
        while copyset.len() < COPYSET_SIZE {
            let (cost, next_node) = self.choose_next_node(&copyset);
            total.unreachable_node_count += cost.unreachable_node_count;
            total.overfull_domain_count += cost.overfull_domain_count;
            total.repeated_pair_count += cost.repeated_pair_count;
            copyset.push(next_node);
        }
        copyset.sort_unstable();
        let is_new = total == self.cost || !self.copysets.contains(&copyset);
        if is_new {
            self.cost = total;
            self.insert_copyset(copyset);
        }
        is_new
    }

    fn add_missing_copysets(&mut self) {
        let mut saturated_nodes = BTreeSet::new();
        while let Some(&(_, _, node)) = self.nodes_by_degree.iter().find(|rank| !saturated_nodes.contains(&rank.2))
            && self.get_degree(node) < self.target_degree
        {
            if !self.domains.is_reachable(node) || !self.complete_copyset(Nodes::from_slice(&[node])) {
                saturated_nodes.insert(node);
            }
        }
    }

    /// Returns true if too few nodes are in too many copysets for a new node to take their positions.
    fn has_no_excess(&self) -> bool {
        let excesses =
            self.domains.nodes().iter().map(|&node| self.get_degree(node).saturating_sub(self.target_degree));
        excesses.sum::<usize>() < self.target_degree
    }

    /// Turns copysets {x, a, b} and {y, c, d} into {node, a, b}, {node, c, d} and {node, x, y}, if no rule forbids it.
    /// That leaves every other degree as it is.
    fn split_copysets(&mut self, node: NodeId) {
        let mut positions: Vec<_> = self.get_free_positions(node).collect();
        positions.sort_by_key(|&(index, member)| {
            mix_bits((index as u64) << 44 ^ u64::from(node.0) << 22 ^ u64::from(member.0))
        });
        let pairs = positions.iter().flat_map(|&first| positions.iter().map(move |&second| (first, second)));
        let is_allowed = |&((first, x), (second, y)): &((usize, NodeId), (usize, NodeId))| {
            self.copysets[first].iter().all(|member| !self.copysets[second].contains(member))
                && self.get_cost(&[node], x) == Cost::default()
                && self.get_cost(&[node, x], y) == Cost::default()
        };
        let Some(((first, x), (second, y))) = pairs.into_iter().find(is_allowed) else { return };
        let mut replacements = [(first, x), (second, y)];
        replacements.sort_unstable();
        for (index, member) in replacements.into_iter().rev() {
            self.replace_member(index, member, node);
        }
        self.insert_copyset(Nodes::from_slice(&[node, x, y]));
    }

    /// Returns each copyset's index with each member that `node` could replace without breaking a rule.
    fn get_free_positions(&self, node: NodeId) -> impl Iterator<Item = (usize, NodeId)> {
        let copysets = self.copysets.iter().enumerate().filter(move |(_, copyset)| !copyset.contains(&node));
        let positions = copysets.flat_map(|(index, copyset)| copyset.iter().map(move |&member| (index, member)));
        positions.filter(move |&(index, member)| {
            let others: Nodes = self.copysets[index].iter().copied().filter(|&other| other != member).collect();
            self.get_cost(&others, node) == Cost::default()
        })
    }

    fn replace_member(&mut self, index: usize, member: NodeId, node: NodeId) {
        let copyset = self.remove_copyset(index);
        self.insert_copyset(copyset.iter().map(|&other| if other == member { node } else { other }).collect());
    }

    /// Puts `node` in the position of a member that is in too many copysets, if no rule forbids it.
    fn replace_busiest_member(&mut self, node: NodeId) -> bool {
        let positions =
            self.get_free_positions(node).filter(|&(_, member)| self.get_degree(member) > self.target_degree);
        let best = positions.max_by_key(|&(_, member)| self.get_degree(member));
        best.inspect(|&(index, member)| self.replace_member(index, member, node)).is_some()
    }

    /// Puts `node` in the position of a busier node of its domain, if that repeats no more pairs. The nodes of a small
    /// domain all exceed `target_degree`.
    fn replace_busier_domain_member(&mut self, node: NodeId) -> bool {
        let max_degree = self.target_degree.max(self.get_degree(node) + 1);
        let candidates = self.copysets.iter().enumerate().filter(|(_, copyset)| !copyset.contains(&node));
        let positions = candidates.filter_map(|(index, copyset)| {
            let member = copyset.iter().copied().find(|&member| {
                self.domains.count_in_domain(&[member], node) > 0 && self.get_degree(member) > max_degree
            })?;
            let others: Nodes = copyset.iter().copied().filter(|&other| other != member).collect();
            let [removed_count, added_count] = [member, node].map(|id| self.get_cost(&others, id).repeated_pair_count);
            let pair_gain = removed_count.checked_sub(others.len() + added_count)?;
            Some((self.get_degree(member), pair_gain, index, member))
        });
        positions.max().inspect(|&(_, _, index, member)| self.replace_member(index, member, node)).is_some()
    }
}
