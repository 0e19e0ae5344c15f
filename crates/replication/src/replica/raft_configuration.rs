//! Expresses a [`Membership`] as a configuration of `raft`.
//!
//! Two voters on one host are a joint configuration. The first is only in its outgoing half and the second only in its
//! incoming half. Leaving it makes the first a learner, so that `raft` keeps the progress of both.

use raft::{
    Changer,
    eraftpb::{ConfChangeSingle, ConfChangeType, ConfState},
};

use super::Replica;
use crate::{Membership, ReplicaId};

pub(crate) fn build_conf_state(membership: &Membership) -> ConfState {
    let mut state = ConfState::default();
    for member in &membership.members {
        if member.is_voter { &mut state.voters } else { &mut state.learners }.push(member.id.to_raft_id());
    }
    if let Some([first, second]) = membership.find_colocated_voters().map(|ids| ids.map(ReplicaId::to_raft_id)) {
        state.voters_outgoing = state.voters.iter().copied().filter(|&id| id != second).collect();
        state.voters.retain(|&id| id != first);
        state.learners_next.push(first);
    }
    state
}

enum Step {
    LeaveJoint,
    Simple(ConfChangeSingle),
    EnterJoint([ReplicaId; 2]),
}

fn build_change(change_type: ConfChangeType, id: ReplicaId) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id: id.to_raft_id(), ..Default::default() }
}

impl Replica {
    pub(super) fn has_joint_configuration(&self) -> bool {
        !self.raft.prs().conf().learners_next().is_empty()
    }

    /// Makes `membership` the configuration of `raft`, which commits nothing in the steps between. Returns the member
    /// that this has removed.
    pub(super) fn configure_raft(&mut self, membership: &Membership) -> Option<ReplicaId> {
        let colocated_voters = membership.find_colocated_voters();
        let mut is_changed = self.has_joint_configuration();
        if is_changed {
            self.apply_step(Step::LeaveJoint);
        }
        let (tracker, mut steps) = (self.raft.prs(), Vec::new());
        for member in &membership.members {
            let raft_id = member.id.to_raft_id();
            let is_voter = member.is_voter && colocated_voters.is_none_or(|[_, second]| second != member.id);
            match (tracker.get(raft_id).is_some() && tracker.conf().voters().contains(raft_id) == is_voter, is_voter) {
                (true, _) => {}
                // Every step must leave a voter.
                (false, true) => steps.insert(0, Step::Simple(build_change(ConfChangeType::AddNode, member.id))),
                (false, false) => steps.push(Step::Simple(build_change(ConfChangeType::AddLearnerNode, member.id))),
            }
        }
        let removed = tracker.iter().map(|(id, _)| ReplicaId::from_raft_id(*id)).find(|id| membership.has_removed(*id));
        steps.extend(removed.map(|id| Step::Simple(build_change(ConfChangeType::RemoveNode, id))));
        steps.extend(colocated_voters.map(Step::EnterJoint));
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
            Step::EnterJoint([first, second]) => changer.enter_joint(
                false,
                &[build_change(ConfChangeType::AddNode, second), build_change(ConfChangeType::AddLearnerNode, first)],
            ),
        };
        let (configuration, changes) = result.expect("each step leads to a valid configuration");
        let next_index = self.raft.raft_log.last_index();
        self.raft.mut_prs().apply_conf(configuration, changes, next_index);
    }
}
