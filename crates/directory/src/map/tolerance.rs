//! Counts the further failures that timelines survive.

use std::{cmp::Reverse, collections::BTreeSet};

use vatline_model::{NodeId, admin::directory::FailureTolerance};

use super::{ClusterMap, get_majority};

impl ClusterMap {
    /// Returns how many of `nodes` each of their failure domains has, in descending order.
    pub fn count_by_domain(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<usize> {
        let members = nodes.into_iter().filter_map(|node| self.get_member(node));
        let mut labels: Vec<&str> = members.map(|membership| &*membership.member.failure_domain).collect();
        labels.sort_unstable();
        let domains = labels.chunk_by(|left, right| left == right && !left.is_empty());
        let mut counts: Vec<usize> = domains.map(<[_]>::len).collect();
        counts.sort_unstable_by_key(|&count| Reverse(count));
        counts
    }

    /// Returns the tolerance of one timeline with `replicas`.
    pub fn compute_tolerance(&self, replicas: &[NodeId], is_working: impl Fn(NodeId) -> bool) -> FailureTolerance {
        let counts = self.count_by_domain(replicas.iter().copied().filter(|&node| is_working(node)));
        let spare_count = counts.iter().sum::<usize>().saturating_sub(get_majority(replicas.len()));
        let domain_count = (1..counts.len()).take_while(|&end| counts[..end].iter().sum::<usize>() <= spare_count);
        FailureTolerance { node_count: spare_count as u32, domain_count: domain_count.count() as u32 }
    }

    /// Like [`Self::compute_tolerance`], if the pairs in `cut_links` do not reach each other. Returns `None` without a majority.
    pub fn compute_tolerance_with_cuts(
        &self,
        replicas: &[NodeId],
        is_working: impl Fn(NodeId) -> bool,
        cut_links: &BTreeSet<(NodeId, NodeId)>,
    ) -> Option<FailureTolerance> {
        let is_linked = |first: NodeId, second: NodeId| !cut_links.contains(&(first.min(second), first.max(second)));
        // Only a leader needs a link to each node of its majority.
        let can_elect = |nodes: &[NodeId]| {
            let count_voters = |leader| nodes.iter().filter(|&&node| is_linked(leader, node)).count();
            nodes.iter().any(|&leader| count_voters(leader) >= get_majority(replicas.len()))
        };
        let working_nodes: Vec<NodeId> = replicas.iter().copied().filter(|&node| is_working(node)).collect();
        let mut tolerance = self.compute_tolerance(replicas, is_working);
        for failure_mask in (1..1u32 << working_nodes.len()).take_while(|_| !cut_links.is_empty()) {
            let select_nodes = |bit: u32| {
                let nodes = (0..).zip(&working_nodes).filter(move |(index, _)| failure_mask >> index & 1 == bit);
                nodes.map(|(_, &node)| node)
            };
            if !can_elect(&select_nodes(0).collect::<Vec<_>>()) {
                let domain_count = self.count_by_domain(select_nodes(1)).len().saturating_sub(1) as u32;
                tolerance =
                    tolerance.intersect(FailureTolerance { node_count: failure_mask.count_ones() - 1, domain_count });
            }
        }
        can_elect(&working_nodes).then_some(tolerance)
    }

    fn is_working(&self, node: NodeId) -> bool {
        self.is_reachable(node) && !self.is_recovering(node)
    }

    /// Counts the timelines with a replica on a node that is unreachable, or that has not caught up after the loss of its disk.
    pub fn count_under_replicated_timelines(&self) -> u64 {
        let assignments = self.assignment_counts.iter().filter(|(assignment, _)| {
            !assignment.is_abandoned && !assignment.replicas().iter().all(|&node| self.is_working(node))
        });
        assignments.map(|(_, &count)| u64::from(count)).sum()
    }

    /// Returns the tolerance of the cluster, as far as the map shows it: a move counts once it has finished.
    pub fn compute_cluster_tolerance(&self) -> FailureTolerance {
        let is_working = |node| self.is_working(node);
        let assignments = self.assignment_counts.keys().filter(|assignment| !assignment.is_abandoned);
        let tolerances = assignments.map(|assignment| self.compute_tolerance(assignment.replicas(), is_working));
        tolerances.reduce(FailureTolerance::intersect).unwrap_or_default()
    }
}
