//! Seeded random executions, without a bound on ballots or leader changes.

use std::{collections::VecDeque, ops::Range};

use internment::Intern;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatline_commit::{CommitMessage, HolderMessage, Outgoing, Process};
use vatline_model::TimelineId;

use crate::{
    actor::{Actor, Input},
    properties::*,
    topology::{Network, Topology},
};

const MAX_STEP_COUNT: usize = 400;
const STEPS_PER_DELAY: usize = 100;
const CLASS_COUNT: usize = 12;
const RECOVERY_ROUND_COUNT: usize = 4;

/// The timelines other than `lost_timeline` are available, and no holder but `surviving_holder` is.
#[derive(Clone, Copy, Debug)]
pub struct FaultSet {
    pub lost_timeline: Option<TimelineId>,
    pub surviving_holder: Option<Process>,
}

impl FaultSet {
    fn is_available(self, actor: &Actor) -> bool {
        match actor {
            Actor::Leader(leader) => actor.get_log().is_some() && Some(leader.timeline) != self.lost_timeline,
            Actor::Holder(process, _) => Some(*process) == self.surviving_holder,
        }
    }
}

#[derive(Clone, Copy)]
enum Step {
    DeliverPending,
    DeliverAgain,
    ChangeLeader,
    Input(Input),
}

#[derive(Clone)]
pub struct Walk {
    topology: Intern<Topology>,
    actors: Vec<Actor>,
    network: Network,
    /// The packets of `network`, in an order that does not depend on their addresses.
    sent: Vec<Intern<Outgoing>>,
    /// The holders that have not dropped their tally.
    intact_holders: Vec<Process>,
}

impl Walk {
    pub fn run(topology: Intern<Topology>, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut walk = Self {
            topology,
            actors: Actor::create_all(&topology),
            network: Network::default(),
            sent: Vec::new(),
            intact_holders: topology.iter_processes().collect(),
        };
        // Each walk has its own mix, so that some get far without a given fault.
        let mut draw_weight = |max_weight| max_weight * *[0, 0, 1, 3].choose(&mut rng).unwrap();
        let steps = [
            (Step::DeliverPending, 100),
            (Step::Input(Input::Prepare { is_valid: true }), 10 + draw_weight(20)),
            (Step::Input(Input::ContinueRecovery), 1 + draw_weight(6)),
            (Step::DeliverAgain, draw_weight(15)),
            (Step::ChangeLeader, draw_weight(2)),
            (Step::Input(Input::Prepare { is_valid: false }), draw_weight(1)),
            (Step::Input(Input::Inquire), draw_weight(3)),
            (Step::Input(Input::RaiseHorizon), draw_weight(1)),
            (Step::Input(Input::RestartHolder), draw_weight(3)),
        ];
        let (delay_probability, delivery_probability) = (rng.random_range(0.0..0.4), rng.random_range(0.7..1.0));
        let (mut pending, mut is_delayed) = (Vec::<Intern<Outgoing>>::new(), [false; CLASS_COUNT]);
        for step_index in 0..rng.random_range(0..MAX_STEP_COUNT) {
            if step_index % STEPS_PER_DELAY == 0 {
                is_delayed.fill_with(|| rng.random_bool(delay_probability));
            }
            let actor_index = rng.random_range(0..walk.actors.len());
            let packet = match steps.choose_weighted(&mut rng, |&(_, weight)| weight).unwrap().0 {
                Step::DeliverPending => {
                    let is_due = |&index: &usize| !list_classes(&pending[index]).iter().any(|&class| is_delayed[class]);
                    (0..pending.len()).filter(is_due).choose(&mut rng).map(|index| pending.swap_remove(index))
                }
                Step::DeliverAgain => walk.sent.choose(&mut rng).copied(),
                Step::ChangeLeader => {
                    if let Some((successor, deposed)) = walk.actors[actor_index].change_leader(&topology) {
                        walk.actors[actor_index] = successor;
                        walk.actors.push(deposed);
                    }
                    None
                }
                Step::Input(input) => {
                    pending.extend(walk.apply_input(actor_index, input));
                    None
                }
            };
            for index in 0..walk.actors.len() {
                if let Some(packet) = packet.filter(|packet| walk.actors[index].is_recipient(packet))
                    && rng.random_bool(delivery_probability)
                {
                    pending.extend(walk.apply_input(index, Input::Deliver(packet)));
                }
            }
        }
        walk
    }

    pub fn get_history(&self) -> History<'_> {
        let logs = self.actors.iter().filter_map(Actor::get_log).collect();
        History { topology: &self.topology, logs, network: &self.network }
    }

    /// Fires the timers of the available actors in turn, on a reliable network. Returns true if none stays prepared.
    pub fn recover_under_faults(&mut self, faults: FaultSet) -> bool {
        let indexes: Vec<_> =
            (0..self.actors.len()).filter(|&index| faults.is_available(&self.actors[index])).collect();
        for timer in [Input::ContinueRecovery; RECOVERY_ROUND_COUNT].into_iter().chain([Input::Inquire]) {
            for &index in &indexes {
                let mut pending = VecDeque::from(self.apply_input(index, timer));
                while let Some(packet) = pending.pop_front() {
                    if let Some(&index) = indexes.iter().find(|&&index| self.actors[index].is_recipient(&packet)) {
                        pending.extend(self.apply_input(index, Input::Deliver(packet)));
                    }
                }
            }
        }
        indexes.iter().filter_map(|&index| self.actors[index].get_log()).all(|log| log.vote.is_none())
    }

    /// Returns the packets for other actors.
    fn apply_input(&mut self, actor_index: usize, input: Input) -> Vec<Intern<Outgoing>> {
        if let (Actor::Holder(process, _), Input::RaiseHorizon | Input::RestartHolder) =
            (&self.actors[actor_index], input)
        {
            self.intact_holders.retain(|other| other != process);
        }
        let packets = self.actors[actor_index].handle_input(&self.topology, input);
        let mut packets: Vec<_> = packets.into_iter().map(Intern::new).collect();
        packets.retain(|&packet| {
            let is_for_actor = !matches!(*packet, Outgoing::Executor(..));
            if self.network.insert(packet) && is_for_actor {
                self.sent.push(packet);
            }
            is_for_actor
        });
        packets
    }

    /// Returns the fault sets under which the attempt must be decided: any one timeline with all holders but one, or
    /// everything but the participants.
    fn list_tolerated_faults(&self) -> Vec<FaultSet> {
        let witness = self.topology.iter_timelines().nth(self.topology.iter_participants().count());
        let mut sets = vec![FaultSet { lost_timeline: witness, surviving_holder: None }];
        for lost_timeline in self.topology.iter_timelines().map(Some) {
            let holders = self.intact_holders.iter().copied().map(Some);
            sets.extend(holders.map(|surviving_holder| FaultSet { lost_timeline, surviving_holder }));
        }
        sets
    }
}

/// Returns a class for the kind of `packet`, and one for its recipient. Delaying whole classes reaches the orders that rare
/// bugs need far sooner than delaying single packets.
fn list_classes(packet: &Outgoing) -> [usize; 2] {
    let kind = match packet {
        Outgoing::Holder(_, HolderMessage::Vote { .. }) => 0,
        Outgoing::Holder(_, HolderMessage::Fence { .. }) => 1,
        Outgoing::Timeline(_, CommitMessage::Decide { .. }) => 2,
        Outgoing::Timeline(_, CommitMessage::Permit { .. }) => 3,
        Outgoing::Timeline(_, CommitMessage::RequestDecision { .. } | CommitMessage::Recover { .. }) => 4,
        Outgoing::Timeline(_, CommitMessage::Poll { .. }) => 5,
        _ => CLASS_COUNT,
    };
    let recipient = if let Outgoing::Timeline(timeline, _) = packet { 5 + timeline.0 as usize } else { kind };
    [kind.min(recipient), recipient]
}

fn check_walks(seeds: Range<u64>) {
    for (participant_count, holder_count) in [(2, 0), (2, 2), (3, 2), (4, 3)] {
        let topology = Topology::new(participant_count, holder_count, None);
        let mut goals = vec![BALLOT_0_COMMITS, REFUSAL_ABORTS, RECOVERY_COMMITS, RECOVERY_ABORTS];
        for seed in seeds.clone() {
            let walk = Walk::run(topology, seed);
            for faults in walk.list_tolerated_faults() {
                let mut walk = walk.clone();
                assert!(walk.recover_under_faults(faults), "seed={seed} of {topology:?} is blocked by {faults:?}");
                walk.recover_under_faults(FaultSet { lost_timeline: None, surviving_holder: None });
                let history = walk.get_history();
                for Condition { name, holds } in INVARIANTS.into_iter().chain([FORGOTTEN]) {
                    assert!(holds(&history), "seed={seed} of {topology:?} with {faults:?} violates: {name}");
                }
                goals.retain(|goal| !(goal.holds)(&history));
            }
        }
        assert_eq!(goals.first().map(|goal| goal.name), None, "a goal is not reached with {topology:?}");
    }
}

#[test]
fn walks_are_safe_and_end_under_every_tolerated_fault_set() {
    check_walks(0..5000);
}

#[test]
#[ignore = "takes minutes"]
fn many_walks_are_safe_and_end_under_every_tolerated_fault_set() {
    check_walks(5000..500_000);
}
