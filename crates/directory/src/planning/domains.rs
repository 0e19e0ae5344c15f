//! Failure domains.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use vatline_model::{
    NodeId,
    admin::directory::{MemberState, Membership},
};

use super::copysets::COPYSET_SIZE;
use crate::map::{ClusterMap, Nodes};

/// The nodes that can have replicas, and their failure domains.
#[derive(Clone)]
pub struct Domains {
    nodes: Vec<NodeId>,
    /// Each domain is named by its lowest node.
    domain_of_node: FxHashMap<NodeId, NodeId>,
    domain_count: usize,
    /// They keep their replicas, and receive further ones only if no other node can.
    unreachable_nodes: BTreeSet<NodeId>,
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
        Self { nodes, domain_of_node, domain_count, unreachable_nodes: map.list_unreachable_hosts() }
    }

    /// Takes the dedicated nodes of `map` out of the set. Their domains stay known, since they keep some replicas.
    #[must_use]
    pub fn without_dedicated(self, map: &ClusterMap) -> Self {
        self.without_nodes(|node| map.get_host_dedication(node).is_some())
    }

    #[must_use]
    pub fn without_nodes(mut self, is_excluded: impl Fn(NodeId) -> bool) -> Self {
        self.nodes.retain(|&node| !is_excluded(node));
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

    pub fn is_reachable(&self, node: NodeId) -> bool {
        !self.unreachable_nodes.contains(&node)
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

    /// Returns the index of the first of `nodes` that exceeds its domain's share of a set of `replica_count` nodes, if
    /// another domain has a reachable node to replace it.
    pub fn find_violation(&self, nodes: &[NodeId], replica_count: usize) -> Option<usize> {
        let index = (0..nodes.len()).find(|&index| self.exceeds_share(&nodes[..index], nodes[index], replica_count))?;
        let is_alternative = |node: &NodeId| !nodes.contains(node) && !self.exceeds_share(nodes, *node, replica_count);
        self.nodes.iter().filter(|&&node| self.is_reachable(node)).any(is_alternative).then_some(index)
    }

    /// Removes from `nodes` each result of [`Self::find_violation`].
    pub fn remove_violations(&self, nodes: &mut Nodes, replica_count: usize) {
        while let Some(index) = self.find_violation(nodes, replica_count) {
            nodes.remove(index);
        }
    }
}

/// Returns the host of a `host:port`, without the brackets of an IPv6 address.
pub fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// Once the cluster has a host for each replica of a vat, puts the unlabelled nodes of each host into one domain.
pub fn label_shared_hosts(map: &mut ClusterMap) {
    let mut members_by_host = BTreeMap::<&str, Vec<&Membership>>::new();
    for membership in map.members().filter(|other| ![MemberState::Joining, MemberState::Removed].contains(&other.state))
    {
        members_by_host.entry(get_host(&membership.member.peer_address)).or_default().push(membership);
    }
    if members_by_host.len() < COPYSET_SIZE {
        return;
    }
    let sharing = members_by_host.into_values().filter(|members| members.len() > 1).flatten();
    let unlabelled: Vec<_> = sharing.filter(|other| other.member.failure_domain.is_empty()).cloned().collect();
    for mut membership in unlabelled {
        membership.member.failure_domain = get_host_label(map, get_host(&membership.member.peer_address));
        map.set_member(membership);
    }
}

/// Returns the label of the members on `host`, or else its name.
pub fn get_host_label(map: &ClusterMap, host: &str) -> String {
    let mut members = map.members().filter(|other| other.state != MemberState::Removed).map(|other| &other.member);
    let labelled = members.find(|member| get_host(&member.peer_address) == host && !member.failure_domain.is_empty());
    labelled.map_or(host, |member| &member.failure_domain).to_owned()
}
