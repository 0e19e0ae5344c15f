//! Counts the further failures that timelines survive.

use std::cmp::Reverse;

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

    pub fn is_working(&self, node: NodeId) -> bool {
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
