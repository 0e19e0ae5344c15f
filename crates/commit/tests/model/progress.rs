//! The faults under which an attempt must be decided.

use std::collections::VecDeque;

use internment::Intern;
use vatline_commit::Outgoing;
use vatline_model::TimelineId;

use crate::{
    actor::{Actor, Input},
    topology::{Topology, WITNESS},
};

const RECOVERY_ROUND_COUNT: usize = 4;

/// Returns the sets of timelines that must leave no lock among themselves when all else is lost: all participants, and the
/// witness with any of them. The loss of any one timeline leaves such a set, and so does any loss that spares the witness.
pub fn list_deciding_sets(topology: &Topology) -> Vec<Vec<TimelineId>> {
    let participants: Vec<_> = topology.iter_participants().collect();
    let create_set = |mask: u32| {
        participants.iter().copied().filter(|timeline| mask >> (timeline.0 - 1) & 1 == 1).chain([WITNESS]).collect()
    };
    (1..1 << participants.len()).map(create_set).chain([participants.clone()]).collect()
}

/// Fires the timers of the current leaders of `timelines` in turn, on a reliable network among only them. Returns true if
/// none of them stays prepared, and appends their packets to `sent`.
pub fn recover_among(
    topology: &Topology,
    actors: &mut [Actor],
    timelines: &[TimelineId],
    sent: &mut Vec<Outgoing>,
) -> bool {
    let is_available = |actor: &&mut Actor| {
        actor.get_log().is_some() && matches!(actor, Actor::Leader(leader) if timelines.contains(&leader.timeline))
    };
    let mut actors: Vec<_> = actors.iter_mut().filter(is_available).collect();
    let mut pending = VecDeque::new();
    for round_index in 0..RECOVERY_ROUND_COUNT {
        // A leader stops asking a lost witness once it has noticed the loss.
        let asks_witness = round_index == 0 || timelines.contains(&WITNESS);
        let timers = [Input::AskWitness, Input::ContinueRecovery, Input::Inquire];
        for index in 0..actors.len() {
            for &timer in &timers[usize::from(!asks_witness)..] {
                pending.extend(actors[index].handle_input(topology, timer));
            }
            while let Some(packet) = pending.pop_front() {
                if let Some(actor) = actors.iter_mut().find(|actor| actor.is_recipient(&packet)) {
                    pending.extend(actor.handle_input(topology, Input::Deliver(Intern::new(packet.clone()))));
                }
                sent.push(packet);
            }
        }
    }
    actors.iter().filter_map(|actor| actor.get_log()).all(|log| log.vote.is_none())
}
