//! Chooses the next change of a timeline's voters.
//!
//! No step gives a failure domain a larger [`DomainShare`] than it has in the present voters or in the target. Four voters
//! in three domains always put two in one, so a change of one voter cannot always do that. A joint configuration then
//! replaces a voter, or adds or removes two. It survives the loss of a domain if both of its halves do.

use smallvec::{SmallVec, smallvec};
use vatline_model::NodeId;

use super::Replica;
use crate::{
    GroupMember, Membership, ReplicaId,
    context::Context,
    membership::{DomainShare, JointRole},
};

type Members = SmallVec<[GroupMember; 2]>;

struct VoterChange {
    promoted: Members,
    removed: Members,
}

impl VoterChange {
    fn is_joint(&self) -> bool {
        self.promoted.len() + self.removed.len() > 1
    }

    fn compute_share(&self, context: &Context, membership: &Membership) -> DomainShare {
        let voters = membership.members.iter().filter(|member| member.is_voter && !self.removed.contains(member));
        context.compute_domain_share(voters.chain(&self.promoted).map(|member| member.id.node))
    }

    fn apply(&self, membership: &Membership) -> Membership {
        membership.with_change(|next| {
            next.members.retain(|member| self.is_joint() || !self.removed.contains(member));
            for member in &mut next.members {
                if self.promoted.contains(member) {
                    member.is_voter = true;
                    member.joint_role = self.is_joint().then_some(JointRole::Incoming);
                } else if self.removed.contains(member) {
                    member.joint_role = Some(JointRole::Outgoing);
                }
            }
        })
    }
}

fn compute_max_share(context: &Context, membership: &Membership) -> DomainShare {
    context
        .compute_domain_share(membership.voters())
        .max(context.compute_domain_share(membership.target.iter().copied()))
}

fn list_pairs(members: &[GroupMember]) -> impl Iterator<Item = Members> {
    (0..members.len())
        .flat_map(move |index| members[index + 1..].iter().map(move |other| smallvec![members[index], *other]))
}

impl Replica {
    /// Returns `None` if no change is possible now, or if only the next leader can make it.
    pub(super) fn plan_voter_change(&self, context: &Context, membership: &Membership) -> Option<Membership> {
        // A new leader's map can lack a node that has just joined.
        let is_unknown = |member: &GroupMember| !context.is_domain_known(member.id.node);
        let mut available = membership.members.iter().filter(|member| self.is_available(context, member));
        if membership.voters().count() > 1 && available.any(is_unknown) {
            return None;
        }
        let is_current = |member: &GroupMember| {
            member.id == self.member.id || (self.is_caught_up(context, member) && !self.may_lack_copy(member))
        };
        let changes = self.list_voter_changes(context, membership);
        let best_share = changes.iter().map(|change| change.compute_share(context, membership)).min()?;
        let mut max_share = compute_max_share(context, membership);
        if membership.target.iter().all(|&node| membership.find_member(node).is_some_and(is_current)) {
            // Waiting would bring no better choice.
            max_share = max_share.max(best_share);
        }
        // The leader's successor would start these snapshots again.
        let is_copying = membership
            .members
            .iter()
            .any(|member| self.is_available(context, member) && !is_current(member) && !member.is_voter);
        let is_possible = |change: &&VoterChange| {
            change.compute_share(context, membership) <= max_share
                && (change.removed.iter().all(|member| member.id != self.member.id)
                    || (change.is_joint() && !is_copying))
        };
        let change = changes.iter().find(is_possible)?;
        let next = change.apply(membership);
        Some(if change.removed.is_empty() { add_third_voter(context, next.clone()).unwrap_or(next) } else { next })
    }

    /// Returns the changes toward the target that leave a working majority, in order of preference.
    fn list_voter_changes(&self, context: &Context, membership: &Membership) -> Vec<VoterChange> {
        let is_in_target = |member: &GroupMember| membership.target.contains(&member.id.node);
        let has_all_copies = !self.other_members().any(|member| is_in_target(member) && self.may_lack_copy(member));
        let mut surplus: Vec<_> = membership.members.iter().copied().filter(|member| !is_in_target(member)).collect();
        surplus.retain(|member| member.is_voter && (has_all_copies || !self.is_available(context, member)));
        surplus.sort_by_key(|member| (self.is_available(context, member), member.id == self.member.id));
        let mut learners: Vec<_> = membership.members.iter().copied().filter(|member| !member.is_voter).collect();
        learners.retain(|member| self.is_caught_up(context, member));

        let (voter_count, target_count) = (membership.voters().count(), membership.target.len());
        let remove = |removed| VoterChange { promoted: Members::new(), removed };
        let promote = |promoted| VoterChange { promoted, removed: Members::new() };
        let mut changes = Vec::new();
        if voter_count > target_count {
            changes.extend(surplus.iter().map(|&member| remove(smallvec![member])));
        }
        changes.extend(learners.iter().map(|&member| promote(smallvec![member])));
        // The recovery in `survivor` knows no joint configuration, so each half has at least three voters.
        if voter_count >= 3 {
            learners.retain(|member| membership.voters().all(|voter| voter.host() != member.id.node.host()));
            for &old in &surplus {
                changes.extend(
                    learners.iter().map(|&new| VoterChange { promoted: smallvec![new], removed: smallvec![old] }),
                );
            }
            if voter_count + 2 <= target_count {
                changes.extend(list_pairs(&learners).map(promote));
            }
            if voter_count >= target_count.max(3) + 2 {
                changes.extend(list_pairs(&surplus).map(remove));
            }
        }
        changes.retain(|change| {
            change.removed.is_empty()
                || change.apply(membership).is_majority(|member| self.is_available(context, member))
        });
        changes
    }

    /// Ends a joint configuration with one of its halves. Returns `None` if only the next leader can do that.
    pub(super) fn plan_joint_end(&self, context: &Context, membership: &Membership) -> Option<Membership> {
        let select = |role| membership.members.iter().filter(move |member| member.joint_role == Some(role));
        let is_needed =
            |member: &GroupMember| membership.target.contains(&member.id.node) && !context.peers.is_lost(member);
        let has_leader = |role| select(role).any(|member| member.id == self.member.id);
        // The target can have changed, or a disk can have been lost, since the joint configuration began.
        let is_reverted = match [JointRole::Outgoing, JointRole::Incoming].map(|role| select(role).any(is_needed)) {
            [true, true] => !has_leader(JointRole::Incoming),
            [true, false] => true,
            [false, true] => false,
            [false, false] => select(JointRole::Incoming).any(|member| !self.is_available(context, member)),
        };
        let removed_role = if is_reverted { JointRole::Incoming } else { JointRole::Outgoing };
        (!has_leader(removed_role)).then(|| {
            membership.with_change(|next| {
                next.members.retain(|member| member.joint_role != Some(removed_role));
                next.members.iter_mut().for_each(|member| member.joint_role = None);
            })
        })
    }
}

/// Returns `None` unless `next` has two voters and should have more, and the disk of a suitable target node is known.
pub(super) fn add_third_voter(context: &Context, mut next: Membership) -> Option<Membership> {
    if next.voters().count() != 2 || next.target.len() <= 2 || next.find_colocated_voters().is_some() {
        return None;
    }
    let get_candidate = |&node: &NodeId| match next.find_member(node) {
        Some(member) => Some(*member).filter(|member| !member.is_voter),
        None => {
            let id = ReplicaId { node, serial: next.version };
            Some(GroupMember::new_learner(id, context.peers.get_known_incarnation(node)?, next.generation))
        }
    };
    let get_rank =
        |member: &GroupMember| (context.peers.get_healthy_incarnation(member.id.node).is_none(), member.id.serial);
    let compute_share = |node: NodeId| context.compute_domain_share(next.voters().chain([node]));
    let nodes = next.target.iter().filter(|node| next.voters().all(|voter| voter.host() != node.host()));
    let best_share = nodes.clone().map(|&node| compute_share(node)).min()?;
    let best_nodes = nodes.filter(|&&node| compute_share(node) == best_share);
    let member = best_nodes.filter_map(get_candidate).min_by_key(get_rank)?;
    next.members.retain(|other| *other != member);
    next.members.push(GroupMember { is_voter: true, ..member });
    Some(next)
}
