//! What can still be decided from a state if all messages in flight, all executors and some timelines are lost for good.
//!
//! Each condition holds both if the other leaders keep running, and if all of them restart.

use std::cell::RefCell;

use rustc_hash::FxHashMap;

use crate::{
    node::{Input, apply_input},
    safety::Condition,
    state::{Nodes, State},
    topology::{Fault, MIRROR_ID, Role},
};

const MAX_ROUND_COUNT: usize = 20;

pub const PROGRESS: [Condition; 5] = [FORGOTTEN, WITHOUT_MIRROR, WITHOUT_SEQUENCER, WITHOUT_WITNESS, OWN_TIMELINES];

pub const FORGOTTEN: Condition = Condition {
    name: "with all roles, everything is decided, and only one released record remains",
    holds: |state| get_verdicts(state).is_forgotten,
};

pub const WITHOUT_MIRROR: Condition = Condition {
    name: "the sequencer and the witness decide every batch, and the branches of any one participant",
    holds: |state| get_verdicts(state).survives_mirror,
};

pub const WITHOUT_SEQUENCER: Condition = Condition {
    name: "the witness and a mirror that was not restored decide the branches of any one participant",
    holds: |state| get_verdicts(state).survives_sequencer,
};

pub const WITHOUT_WITNESS: Condition = Condition {
    name: "the sequencer and a mirror that has refused no stream decide every batch, and the branches of any one participant",
    holds: |state| get_verdicts(state).survives_witness,
};

pub const OWN_TIMELINES: Condition = Condition {
    name: "the sequencer and the participants decide everything",
    holds: |state| get_verdicts(state).survives_mirror_and_witness,
};

#[derive(Clone, Copy)]
struct Verdicts {
    is_forgotten: bool,
    survives_mirror: bool,
    survives_sequencer: bool,
    survives_witness: bool,
    survives_mirror_and_witness: bool,
}

thread_local! {
    static VERDICTS: RefCell<FxHashMap<Nodes, Verdicts>> = RefCell::default();
}

fn get_verdicts(state: &State) -> Verdicts {
    let nodes = Nodes(state.nodes.iter_current().copied().collect());
    VERDICTS.with_borrow_mut(|verdicts| *verdicts.entry(nodes).or_insert_with_key(Nodes::compute_verdicts))
}

impl Nodes {
    fn compute_verdicts(&self) -> Verdicts {
        let restarted = Self(self.0.iter().map(|&node| apply_input(node, Input::Fault(Fault::Restart)).0).collect());
        let check_both = |check: &dyn Fn(&Self) -> bool| check(self) && check(&restarted);
        let is_legacy = self.get_topology().streams[0].mirror.is_none();
        let has_mirror = !is_legacy && self.get_mirror().mirror.get_id() == MIRROR_ID;
        Verdicts {
            is_forgotten: check_both(&|nodes| nodes.run_without(&[]).is_forgotten()),
            survives_mirror: check_both(&|nodes| nodes.can_each_participant_decide(Role::Mirror)),
            survives_sequencer: !has_mirror || check_both(&|nodes| nodes.can_each_participant_decide(Role::Sequencer)),
            survives_witness: !has_mirror
                || check_both(&|nodes| {
                    !nodes.can_mirror_catch_up() || nodes.can_each_participant_decide(Role::Witness)
                }),
            survives_mirror_and_witness: is_legacy
                || check_both(&|nodes| nodes.can_decide_without(&[Role::Mirror, Role::Witness])),
        }
    }

    /// A mirror accepts no batch of a stream that it has refused.
    fn can_mirror_catch_up(&self) -> bool {
        let (batches, mirror) = (&self.get_sequencer().batches, self.get_mirror());
        batches.iter().all(|((id, _), &(_, is_pending))| !is_pending || !mirror.refused_streams.contains(id))
    }

    /// Tries the loss of `lost_role` together with all participants but one.
    fn can_each_participant_decide(&self, lost_role: Role) -> bool {
        let participants: Vec<_> = self.iter_participants().map(|node| Role::Participant(node.timeline)).collect();
        participants.iter().all(|survivor| {
            let others = participants.iter().filter(|role| *role != survivor);
            self.can_decide_without(&others.copied().chain([lost_role]).collect::<Vec<_>>())
        })
    }

    fn can_decide_without(&self, lost_roles: &[Role]) -> bool {
        let end = self.run_without(lost_roles);
        let has_pending_batch = end.get_sequencer().batches.values().any(|&(_, is_pending)| is_pending);
        !end.has_prepared_branch(lost_roles) && (lost_roles.contains(&Role::Sequencer) || !has_pending_batch)
    }

    fn has_prepared_branch(&self, lost_roles: &[Role]) -> bool {
        let survivors = self.iter_participants().filter(|node| !lost_roles.contains(&Role::Participant(node.timeline)));
        survivors.flat_map(|node| &node.votes).any(|vote| vote.is_prepared)
    }

    fn is_forgotten(&self) -> bool {
        let (sequencer, witness, mirror) = (self.get_sequencer(), self.get_witness(), self.get_mirror());
        !self.has_prepared_branch(&[])
            && self
                .iter_participants()
                .all(|node| node.promises.is_empty() && node.exclusions.is_empty() && node.last_commits.is_empty())
            && sequencer.batches.is_empty()
            && sequencer.sequencer.is_empty()
            && witness.witness.is_idle()
            && witness.aborts.is_empty()
            && witness.records.len() <= 1
            && witness.records.values().all(|record| record.is_released && record.closure.batches.is_empty())
            && mirror.mirror.iter_streams().next().is_none()
            && mirror.records.is_empty()
            && mirror.batches.is_empty()
    }

    /// Runs rounds until one changes nothing.
    fn run_without(&self, lost_roles: &[Role]) -> Self {
        let mut nodes = self.clone();
        for _ in 0..MAX_ROUND_COUNT {
            let previous = nodes.clone();
            nodes.run_round(lost_roles);
            if nodes == previous {
                return nodes;
            }
        }
        panic!("no fixed point within round_count={MAX_ROUND_COUNT} with lost_roles={lost_roles:?}");
    }

    /// Fires every timer, and delivers each distinct packet that follows once.
    fn run_round(&mut self, lost_roles: &[Role]) {
        let get_timer = |role| match role {
            // A mirror's timeout is much longer than the others, and is only needed for forgetting.
            Role::Mirror if !lost_roles.is_empty() => Input::Timer,
            Role::Sequencer if lost_roles.contains(&Role::Witness) => Input::Fault(Fault::Suspicion),
            Role::Participant(_) if lost_roles.contains(&Role::Sequencer) => Input::Fault(Fault::Suspicion),
            _ => Input::Fault(Fault::Timeout),
        };
        let mut inputs: Vec<_> = self.0.iter().map(|node| (node.role, get_timer(node.role))).collect();
        let mut next_index = 0;
        while let Some(&(role, input)) = inputs.get(next_index) {
            next_index += 1;
            if let Some(node) = self.0.iter_mut().find(|node| node.role == role && !lost_roles.contains(&role)) {
                let packets;
                (*node, packets) = apply_input(*node, input);
                for &packet in packets.iter() {
                    let delivery = packet.get_recipient().map(|role| (role, Input::Packet(packet)));
                    inputs.extend(delivery.filter(|delivery| !inputs.contains(delivery)));
                }
            }
        }
    }
}
