//! Seeded random executions, without a bound on ballots or leader changes.

use std::ops::Range;

use internment::Intern;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom},
};
use vatline_commit::{CommitMessage, Outgoing};
use vatline_model::TimelineId;

use crate::{
    actor::{Actor, Input},
    progress::{list_deciding_sets, recover_among},
    properties::*,
    topology::{Network, Topology},
};

const MAX_STEP_COUNT: usize = 400;
const STEPS_PER_DELAY: usize = 100;
const CLASS_COUNT: usize = 12;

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
}

impl Walk {
    pub fn run(topology: Intern<Topology>, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut walk =
            Self { topology, actors: Actor::create_all(&topology), network: Network::default(), sent: Vec::new() };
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
            (Step::Input(Input::ExpireAttempt), draw_weight(1)),
            (Step::Input(Input::AskWitness), draw_weight(6)),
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

    /// Returns true if `timelines` leave no lock among themselves.
    pub fn recover_among(&mut self, timelines: &[TimelineId]) -> bool {
        let mut sent = Vec::new();
        let is_decided = recover_among(&self.topology, &mut self.actors, timelines, &mut sent);
        sent.into_iter().for_each(|packet| _ = self.network.insert(Intern::new(packet)));
        is_decided
    }

    /// Returns the packets that leave.
    fn apply_input(&mut self, actor_index: usize, input: Input) -> Vec<Intern<Outgoing>> {
        let packets = self.actors[actor_index].handle_input(&self.topology, input);
        let packets: Vec<_> = packets.into_iter().map(Intern::new).collect();
        self.sent.extend(packets.iter().filter(|&&packet| self.network.insert(packet)));
        packets
    }
}

/// Returns a class for the kind of `packet`, and one for its recipient. Delaying whole classes reaches the orders that rare
/// bugs need far sooner than delaying single packets.
fn list_classes(packet: &Outgoing) -> [usize; 2] {
    let kind = match packet {
        Outgoing::Executor(..) => 0,
        Outgoing::Timeline(_, CommitMessage::Accept { .. } | CommitMessage::AcceptAmended { .. }) => 1,
        Outgoing::Timeline(_, CommitMessage::Decide { .. }) => 2,
        Outgoing::Timeline(_, CommitMessage::Witnessed { .. }) => 3,
        Outgoing::Timeline(_, CommitMessage::RequestDecision { .. } | CommitMessage::Recover { .. }) => 4,
        Outgoing::Timeline(_, CommitMessage::Propose { .. }) => 5,
        _ => CLASS_COUNT,
    };
    let recipient = if let Outgoing::Timeline(timeline, _) = packet { 6 + timeline.0 as usize } else { kind };
    [kind.min(recipient), recipient]
}

fn check_walks(seeds: Range<u64>) {
    let topologies = (2..=4).map(|participant_count| Topology::new(participant_count, None));
    for topology in topologies.flat_map(|topology| [topology, topology.without_correction()]) {
        let mut goals = vec![BALLOT_0_COMMITS, REFUSAL_ABORTS, RECOVERY_COMMITS, RECOVERY_ABORTS];
        for seed in seeds.clone() {
            let walk = Walk::run(topology, seed);
            for timelines in list_deciding_sets(&topology) {
                let mut walk = walk.clone();
                assert!(walk.recover_among(&timelines), "seed={seed} of {topology:?} blocks timelines={timelines:?}");
                walk.recover_among(&Vec::from_iter(topology.iter_timelines()));
                let history = walk.get_history();
                for Condition { name, holds } in INVARIANTS.into_iter().chain([FORGOTTEN]) {
                    assert!(
                        holds(&history),
                        "seed={seed} of {topology:?} with timelines={timelines:?} violates: {name}"
                    );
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
