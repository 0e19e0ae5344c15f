//! Failure domains.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatline_model::NodeId;

use crate::map::ClusterMap;

/// The nodes that can receive replicas, and their failure domains.
pub struct Domains {
    nodes: Vec<NodeId>,
    /// Each domain is named by its lowest node.
    domain_of_node: FxHashMap<NodeId, NodeId>,
    domain_count: usize,
}

impl Domains {
    /// `nodes` are members of `map`, in ascending order.
    pub fn new(map: &ClusterMap, nodes: Vec<NodeId>) -> Self {
        let mut domain_of_label = BTreeMap::new();
        let mut domain_of_node = FxHashMap::default();
        for &node in &nodes {
            let label = map.get_member(node).map_or("", |membership| &membership.member.failure_domain);
            let domain = if label.is_empty() { node } else { *domain_of_label.entry(label).or_insert(node) };
            domain_of_node.insert(node, domain);
        }
        let domain_count = domain_of_node.iter().filter(|(node, domain)| node == domain).count();
        Self { nodes, domain_of_node, domain_count }
    }

    /// Takes the dedicated nodes of `map` out of the set. Their domains stay known, since they keep some replicas.
    #[must_use]
    pub fn without_dedicated(mut self, map: &ClusterMap) -> Self {
        self.nodes.retain(|node| !map.dedications().contains_key(node));
        self
    }

    pub fn domain_count(&self) -> usize {
        self.domain_count
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    pub fn contains_all(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|&node| self.contains(node))
    }

    /// Returns the number of `nodes` in the domain of `candidate`.
    pub fn count_in_domain(&self, nodes: &[NodeId], candidate: NodeId) -> usize {
        let domain = self.domain_of_node.get(&candidate);
        nodes.iter().filter(|node| self.domain_of_node.get(node) == domain).count()
    }

    /// Returns true if `candidate` would give its domain more than an even share of a set of `replica_count` nodes.
    pub fn exceeds_share(&self, nodes: &[NodeId], candidate: NodeId, replica_count: usize) -> bool {
        self.count_in_domain(nodes, candidate) >= replica_count.div_ceil(self.domain_count.max(1))
    }
}
