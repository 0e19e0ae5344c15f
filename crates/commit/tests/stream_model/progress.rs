//! What can still be decided from a state if all messages in flight, all executors and some roles are lost for good.

use std::cell::RefCell;

use rustc_hash::FxHashMap;
use vatline_commit::stream::Stream;

use crate::{
    node::{Input, MirrorNode, apply_input},
    safety::Condition,
    state::{Nodes, State},
    topology::{Fault, Role},
};

const MAX_ROUND_COUNT: usize = 20;

pub const PROGRESS: [Condition; 4] = [FORGOTTEN, WITHOUT_MIRRORS, WITHOUT_SEQUENCER, WITHOUT_WITNESS];

pub const FORGOTTEN: Condition = Condition {
    name: "with all roles, everything is decided, and only one released record remains",
    holds: |state| get_verdicts(state).is_forgotten,
};

pub const WITHOUT_MIRRORS: Condition = Condition {
    name: "the sequencer and the witness decide everything",
    holds: |state| get_verdicts(state).survives_mirrors,
};

pub const WITHOUT_SEQUENCER: Condition = Condition {
    name: "the witness and any majority of mirrors that have not restarted decide every branch",
    holds: |state| get_verdicts(state).survives_sequencer,
};

pub const WITHOUT_WITNESS: Condition = Condition {
    name: "the sequencer and any half of the mirrors that can accept its batches decide everything",
    holds: |state| get_verdicts(state).survives_witness,
};

#[derive(Clone, Copy)]
struct Verdicts {
    is_forgotten: bool,
    survives_mirrors: bool,
    survives_sequencer: bool,
    survives_witness: bool,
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
        let mirrors: Vec<_> = self.get_topology().iter_mirrors().collect();
        Verdicts {
            is_forgotten: self.run_without(&[]).is_forgotten(),
            survives_mirrors: self.can_decide_without(&mirrors),
            survives_sequencer: self.can_decide_with_any_quorum(Role::Sequencer, |_, _| true),
            survives_witness: self
                .can_decide_with_any_quorum(Role::Witness, |mirror, stream| self.can_catch_up(mirror, stream)),
        }
    }

    /// A mirror that lacks a batch that the sequencer has forgotten accepts no later one.
    fn can_catch_up(&self, mirror: &MirrorNode, stream: &Stream) -> bool {
        let batches = &self.get_sequencer().batches;
        let last_pending = batches.iter().rfind(|((id, _), (_, is_pending))| *id == stream.id && *is_pending);
        last_pending.is_none_or(|(&(id, last_number), _)| {
            let mut missing = mirror.get_batch_count(id).unwrap_or(0)..last_number;
            !mirror.refused_streams.contains(&id) && missing.all(|number| batches.contains_key(&(id, number)))
        })
    }

    /// Tries each smallest quorum among the mirrors that have not restarted and that `is_usable` selects.
    fn can_decide_with_any_quorum(&self, lost_role: Role, is_usable: impl Fn(&MirrorNode, &Stream) -> bool) -> bool {
        let (streams, mirror_count) = (&self.get_topology().streams, self.iter_mirrors().count() as u32);
        let lost_count = if lost_role == Role::Witness { mirror_count / 2 } else { (mirror_count - 1) / 2 };
        (0..1_u32 << mirror_count).filter(|lost_mask| lost_mask.count_ones() == lost_count).all(|lost_mask| {
            let mut lost_roles = vec![lost_role];
            for (index, mirror) in self.iter_mirrors().enumerate() {
                if lost_mask >> index & 1 == 1 {
                    lost_roles.push(Role::Mirror(mirror.process.node));
                } else if !streams
                    .iter()
                    .all(|stream| stream.mirrors.contains(&mirror.process) && is_usable(mirror, stream))
                {
                    return true;
                }
            }
            self.can_decide_without(&lost_roles)
        })
    }

    fn can_decide_without(&self, lost_roles: &[Role]) -> bool {
        let end = self.run_without(lost_roles);
        let has_pending_batch = end.get_sequencer().batches.values().any(|&(_, is_pending)| is_pending);
        !end.has_prepared_branch() && (lost_roles.contains(&Role::Sequencer) || !has_pending_batch)
    }

    fn has_prepared_branch(&self) -> bool {
        self.iter_participants().flat_map(|node| &node.votes).any(|vote| vote.is_prepared)
    }

    fn is_forgotten(&self) -> bool {
        let (sequencer, witness) = (self.get_sequencer(), self.get_witness());
        !self.has_prepared_branch()
            && sequencer.batches.is_empty()
            && sequencer.sequencer.is_empty()
            && witness.witness.is_idle()
            && witness.records.len() <= 1
            && witness.records.values().all(|record| record.is_released && record.closure.batches.is_empty())
            && self.iter_mirrors().all(|node| node.mirror.iter_streams().next().is_none())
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
            Role::Mirror(_) if !lost_roles.is_empty() => Input::Timer,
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
