//! Checks each committed membership against the failure domains.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{NodeId, TimelineId};

use super::{Promise, Violation, ensure};

/// The worst effect that the loss of one failure domain has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DomainRisk {
    None,
    Outage,
    LostCommits,
}

impl DomainRisk {
    /// `is_majority` returns true if the nodes for which its argument does can commit.
    pub fn assess(domains: &[Vec<NodeId>], is_majority: impl Fn(&dyn Fn(NodeId) -> bool) -> bool) -> Self {
        let assess_loss = |hosts: &Vec<NodeId>| {
            if is_majority(&|node| hosts.contains(&node.host())) {
                Self::LostCommits
            } else if is_majority(&|node| !hosts.contains(&node.host())) {
                Self::None
            } else {
                Self::Outage
            }
        };
        domains.iter().map(assess_loss).max().unwrap_or(Self::None)
    }
}

#[derive(Clone, Debug)]
pub struct CommittedMembership {
    pub voters: Vec<NodeId>,
    pub target: Vec<NodeId>,
    pub is_joint: bool,
    pub risk: DomainRisk,
    pub target_risk: DomainRisk,
}

#[derive(Default)]
pub struct MembershipHistory {
    /// By timeline and version.
    pub memberships: BTreeMap<(TimelineId, u32), CommittedMembership>,
    /// The incarnations on which each shard has run.
    pub disks: BTreeMap<NodeId, BTreeSet<u64>>,
}

/// No change has a higher risk than the membership before it and its target, unless it removes a lost disk.
pub fn check_failure_domains(history: &MembershipHistory) -> Result<(), Violation> {
    for (&(timeline, version), next) in &history.memberships {
        let previous = version.checked_sub(1).and_then(|version| history.memberships.get(&(timeline, version)));
        let Some(previous) = previous else { continue };
        let mut removed = previous.voters.iter().filter(|node| !next.voters.contains(node));
        let has_lost_disk = removed.any(|node| history.disks.get(node).is_some_and(|disks| disks.len() > 1));
        ensure!(
            has_lost_disk || next.risk <= previous.risk.max(next.target_risk),
            Promise::FaultIsolation,
            "timeline={timeline} has committed version={version} {next:?} after {previous:?}"
        );
    }
    Ok(())
}
