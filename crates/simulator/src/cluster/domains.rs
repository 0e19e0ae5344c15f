//! The failure domains of the hosts, and the memberships that are committed on them.

use vatline_model::NodeId;

use super::Cluster;
use crate::checker::{CommittedMembership, DomainRisk};

/// The founders take turns in `domain_count` domains. With 0, each is a domain of its own.
pub(super) fn get_domain_label(founder: NodeId, domain_count: u32) -> String {
    (founder.0 - 1).checked_rem(domain_count).map(|index| format!("domain-{index}")).unwrap_or_default()
}

impl Cluster {
    /// Returns the hosts of each failure domain. One that was added later is a domain of its own.
    pub fn list_failure_domains(&self) -> Vec<Vec<NodeId>> {
        let get_label = |host: &NodeId| {
            let founder = self.initial_members.iter().find(|member| member.id == *host);
            founder.map(|member| &member.failure_domain).filter(|label| !label.is_empty())
        };
        let mut hosts: Vec<_> = self.list_nodes().collect();
        hosts.sort_by_key(get_label);
        let domains = hosts.chunk_by(|left, right| get_label(left).is_some() && get_label(left) == get_label(right));
        domains.map(<[_]>::to_vec).collect()
    }

    /// Follows each iteration of `shard`. A leader commits at most one membership of a timeline in it.
    pub(super) fn record_memberships(&mut self, shard: NodeId) {
        let Some(mut history) = self.membership_history.take() else { return };
        let replicator = self.get_node(shard).expect("the shard has just run").replicator();
        history.disks.entry(shard).or_default().insert(replicator.get_incarnation().0);
        for replica in replicator.replicas() {
            let membership = replica.membership;
            history.memberships.entry((replica.timeline, membership.version)).or_insert_with(|| {
                let (domains, target) = (self.list_failure_domains(), membership.target.to_vec());
                CommittedMembership {
                    voters: membership.voters().collect(),
                    is_joint: membership.has_joint_roles(),
                    risk: DomainRisk::assess(&domains, |is_included| {
                        membership.is_majority(|member| is_included(member.id.node))
                    }),
                    target_risk: DomainRisk::assess(&domains, |is_included| {
                        2 * target.iter().filter(|&&node| is_included(node)).count() > target.len()
                    }),
                    target,
                }
            });
        }
        self.membership_history = Some(history);
    }
}
