//! Expresses a [`Membership`] as a configuration of `raft`.
//!
//! Leaving a joint configuration makes the voters of only its outgoing half learners, so that `raft` keeps the progress of all.

use raft::{
    Changer,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfState},
};

use smallvec::SmallVec;

use super::Replica;
use crate::{Membership, ReplicaId, membership::JointRole};

fn list_raft_ids(membership: &Membership, half: JointRole) -> Vec<u64> {
    membership.iter_half(half).map(|member| member.id.to_raft_id()).collect()
}

pub(crate) fn build_conf_state(membership: &Membership) -> ConfState {
    let learners = membership.members.iter().filter(|member| !member.is_voter);
    let mut state = ConfState {
        voters: list_raft_ids(membership, JointRole::Incoming),
        learners: learners.map(|member| member.id.to_raft_id()).collect(),
        ..ConfState::default()
    };
    if membership.is_joint() {
        state.voters_outgoing = list_raft_ids(membership, JointRole::Outgoing);
        state.learners_next = state.voters_outgoing.iter().copied().filter(|id| !state.voters.contains(id)).collect();
    }
    state
}

enum Step {
    LeaveJoint,
    Simple(ConfChangeSingle),
    EnterJoint(Vec<ConfChangeSingle>),
}

fn build_change(change_type: ConfChangeType, id: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: id.to_raft_id(), ..Default::default() }
}

impl Replica {
    /// Makes `membership` the configuration of `raft`, which commits nothing in the steps between. Returns the members
    /// that this has removed.
    pub(super) fn configure_raft(&mut self, membership: &Membership) -> SmallVec<[ReplicaId; 2]> {
        let [outgoing, incoming] =
            [JointRole::Outgoing, JointRole::Incoming].map(|half| list_raft_ids(membership, half));
        let mut is_changed = !self.raft.prs().conf().to_conf_state().voters_outgoing.is_empty();
        if is_changed {
            self.apply_step(Step::LeaveJoint);
        }
        let (tracker, mut steps, mut joint_changes) = (self.raft.prs(), Vec::new(), Vec::new());
        for member in &membership.members {
            let raft_id = member.id.to_raft_id();
            let is_voter = outgoing.contains(&raft_id);
            if is_voter != incoming.contains(&raft_id) {
                let change_type = if is_voter { ConfChangeType::AddLearnerNode } else { ConfChangeType::AddNode };
                joint_changes.push(build_change(change_type, member.id));
            }
            match (tracker.get(raft_id).is_some() && tracker.conf().voters().contains(raft_id) == is_voter, is_voter) {
                (true, _) => {}
                // Every step must leave a voter.
                (false, true) => steps.insert(0, Step::Simple(build_change(ConfChangeType::AddNode, member.id))),
                (false, false) => steps.push(Step::Simple(build_change(ConfChangeType::AddLearnerNode, member.id))),
            }
        }
        let mut removed: SmallVec<[ReplicaId; 2]> =
            tracker.iter().map(|(id, _)| ReplicaId::from_raft_id(*id)).collect();
        removed.retain(|id| membership.has_removed(*id));
        removed.sort_by_key(|id| id.to_raft_id());
        steps.extend(removed.iter().map(|&id| Step::Simple(build_change(ConfChangeType::RemoveNode, id))));
        if !joint_changes.is_empty() {
            // Every change must leave a voter.
            joint_changes.sort_by_key(|change| change.change_type != ConfChangeType::AddNode);
            steps.push(Step::EnterJoint(joint_changes));
        }
        is_changed |= !steps.is_empty();
        steps.into_iter().for_each(|step| self.apply_step(step));
        if is_changed {
            self.raft.post_conf_change();
        }
        removed
    }

    fn apply_step(&mut self, step: Step) {
        let mut changer = Changer::new(self.raft.prs());
        let result = match step {
            Step::LeaveJoint => changer.leave_joint(),
            Step::Simple(change) => changer.simple(&[change]),
            Step::EnterJoint(changes) => changer.enter_joint(false, &changes),
        };
        let (configuration, changes) = result.expect("each step leads to a valid configuration");
        let next_index = self.raft.raft_log.last_index();
        self.raft.mut_prs().apply_conf(configuration, changes, next_index);
    }
}
