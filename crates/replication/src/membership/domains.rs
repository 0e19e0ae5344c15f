//! How much a set of voters depends on one failure domain. A host without a label is a domain of its own.

use std::cmp::Ordering;

use smallvec::SmallVec;
use vatline_model::NodeId;

use crate::context::Context;

/// The share of the voters that their largest failure domain has. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DomainShare {
    /// The timeline survives the loss of any domain.
    Minority,
    /// The loss of that domain stops the timeline, and loses no commit.
    Half,
    Majority,
}

impl Context {
    /// Returns false if there is a directory, and it has not named the host of `node`.
    pub fn is_domain_known(&self, node: NodeId) -> bool {
        self.failure_domains.as_ref().is_none_or(|labels| labels.contains_key(&node.host()))
    }

    /// The shards of one host count as one voter.
    pub fn compute_domain_share(&self, voters: impl Iterator<Item = NodeId>) -> DomainShare {
        let hosts: SmallVec<[_; 6]> = NodeId::list_hosts(&SmallVec::<[_; 6]>::from_iter(voters));
        let get_label = |host: &NodeId| self.failure_domains.as_ref()?.get(host).filter(|label| !label.is_empty());
        let count_in_domain = |label| hosts.iter().filter(|host| get_label(host) == Some(label)).count();
        let max_count = hosts.iter().filter_map(get_label).map(count_in_domain).max().unwrap_or(1);
        match (2 * max_count).cmp(&hosts.len()) {
            Ordering::Less => DomainShare::Minority,
            Ordering::Equal => DomainShare::Half,
            Ordering::Greater => DomainShare::Majority,
        }
    }
}
