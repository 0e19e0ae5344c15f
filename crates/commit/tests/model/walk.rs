//! Seeded random walks, for topologies and numbers of faults that are too large to enumerate.
//!
//! A walk has phases. As in swarm testing, each draws its own frequency for each kind of event. It also draws the classes
//! of messages that it delays until a later phase, because the bugs of this protocol need one timeline to miss one
//! attempt for a long time. After the last phase, the timers alone must decide and forget every attempt.

use std::{collections::VecDeque, hash::BuildHasher, mem};

use internment::Intern;
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use rustc_hash::FxBuildHasher;
use vatline_commit::Report;
use vatline_model::TimelineId;

use crate::{
    leader::{Input, Leader},
    network::{Network, Packet},
    properties::{FORGOTTEN, History},
    topology::Topology,
};

const PHASE_COUNT: usize = 4;
/// A ballot can be rejected once for each member that another participant recovers, and inquiries follow the decisions.
const MAX_TIMER_ROUND_COUNT: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Event {
    Prepare,
    Refuse,
    Deliver,
    /// Delivers any message that was ever sent.
    Redeliver,
    StartRecovery,
    Inquire,
    RaiseHorizon,
    ChangeLeader,
    /// An executor gives up on ballot 0.
    TimeOut,
}

#[derive(Clone, Copy, Default)]
struct MessageFaults {
    loss_percent: u32,
    /// Selects the delayed classes.
    salt: u64,
    /// Of the classes of messages that have one receiver and one attempt.
    delayed_attempt_percent: u32,
    /// Of the classes that also have one kind.
    delayed_kind_percent: u32,
}

impl MessageFaults {
    fn is_delayed(&self, packet: &Packet) -> bool {
        let Packet::Message(receiver, message) = packet else { return false };
        let is_selected = |kind, percent| {
            let class = FxBuildHasher.hash_one((self.salt, receiver, packet.get_attempt(), kind));
            SmallRng::seed_from_u64(class).random_ratio(percent, 100)
        };
        is_selected(None, self.delayed_attempt_percent)
            || is_selected(Some(mem::discriminant(message)), self.delayed_kind_percent)
    }
}

pub struct Walk {
    topology: Intern<Topology>,
    random: SmallRng,
    /// The current leader of timeline `n` is at index `n - 1`. The deposed leaders follow.
    leaders: Vec<Leader>,
    network: Network,
    /// Every message in the order of sending, and those that are still to be delivered.
    sent: Vec<Intern<Packet>>,
    in_flight: VecDeque<Intern<Packet>>,
    /// Until the end of the phase.
    delayed: Vec<Intern<Packet>>,
    faults: MessageFaults,
    /// The index of the leader of each step, and its input or `None` for its replacement.
    trace: Vec<(usize, Option<Input>)>,
}

impl Walk {
    /// Returns the state at the end of the walk. A violation of an invariant lasts until then.
    pub fn run(topology: Intern<Topology>, seed: u64) -> Self {
        let mut walk = Self {
            topology,
            random: SmallRng::seed_from_u64(seed),
            leaders: topology.iter_timelines().map(|timeline| Leader::new(timeline, topology)).collect(),
            network: Network::default(),
            sent: Vec::new(),
            in_flight: VecDeque::new(),
            delayed: Vec::new(),
            faults: MessageFaults::default(),
            trace: Vec::new(),
        };
        (0..PHASE_COUNT).for_each(|_| walk.run_phase());
        walk.set_faults(MessageFaults::default());
        for _ in 0..MAX_TIMER_ROUND_COUNT {
            walk.fire_timers(topology.iter_timelines().count());
            if (FORGOTTEN.holds)(&walk.get_history()) {
                break;
            }
        }
        walk
    }

    pub fn get_history(&self) -> History<'_> {
        let logs = self.leaders.iter().filter_map(|leader| leader.log.as_ref()).collect();
        History { topology: &self.topology, logs, network: &self.network }
    }

    pub fn format_trace(&self) -> String {
        let format_step = |(leader_index, input): &(usize, Option<Input>)| match input {
            Some(input) => format!("leader {leader_index}: {input:?}\n"),
            None => format!("leader {leader_index} is deposed\n"),
        };
        self.trace.iter().map(format_step).collect()
    }

    fn run_phase(&mut self) {
        let salt = self.random.random();
        let mut draw_one = |values: &[u32]| *values.choose(&mut self.random).expect("there are values");
        let events = [
            (Event::Deliver, draw_one(&[64, 128])),
            (Event::Prepare, draw_one(&[16, 64])),
            (Event::Redeliver, draw_one(&[0, 0, 16])),
            (Event::Refuse, draw_one(&[0, 0, 0, 2])),
            (Event::StartRecovery, draw_one(&[0, 4, 16])),
            (Event::Inquire, draw_one(&[0, 8, 32])),
            (Event::RaiseHorizon, draw_one(&[0, 0, 0, 4])),
            (Event::ChangeLeader, draw_one(&[0, 0, 2, 8])),
            (Event::TimeOut, draw_one(&[0, 0, 2])),
        ];
        let (event_count, timer_round_count) = (draw_one(&[20, 60, 120]), draw_one(&[0, 0, 2]));
        let faults = MessageFaults {
            loss_percent: draw_one(&[0, 0, 20]),
            salt,
            delayed_attempt_percent: draw_one(&[0, 20, 30]),
            delayed_kind_percent: draw_one(&[0, 10, 25]),
        };
        // Faults that last for several phases let an attempt run from its prepare to its forgetting.
        if self.trace.is_empty() || self.random.random_bool(0.5) {
            self.set_faults(faults);
        }
        for _ in 0..event_count {
            let (event, _) = *events.choose_weighted(&mut self.random, |event| event.1).expect("a weight is positive");
            self.apply_event(event);
        }
        (0..timer_round_count).for_each(|_| self.fire_timers(self.leaders.len()));
    }

    fn set_faults(&mut self, faults: MessageFaults) {
        self.faults = faults;
        self.delayed.shuffle(&mut self.random);
        mem::take(&mut self.delayed).into_iter().for_each(|message| self.transmit_message(message));
    }

    /// Returns `None` if the event is not possible.
    fn apply_event(&mut self, event: Event) -> Option<()> {
        let topology = self.topology;
        let descriptor = topology.attempts.choose(&mut self.random)?;
        let attempt = descriptor.id;
        let participant = *descriptor.participants.to_vec().choose(&mut self.random)?;
        let any_timeline = topology.iter_timelines().choose(&mut self.random)?;
        let (timeline, input) = match event {
            Event::Prepare | Event::Refuse => {
                let is_chosen = |request: &Input| {
                    matches!(request, Input::Prepare { is_valid: true, .. }) == matches!(event, Event::Prepare)
                };
                let requests = self.network.list_requests(&topology, participant);
                (participant, requests.into_iter().filter(is_chosen).choose(&mut self.random)?)
            }
            Event::Deliver => {
                let index = (0..self.in_flight.len()).choose(&mut self.random)?;
                address_delivery(self.in_flight.swap_remove_back(index)?)
            }
            Event::Redeliver => address_delivery(
                *self.sent.choose(&mut self.random).filter(|message| !self.faults.is_delayed(message))?,
            ),
            Event::StartRecovery => (participant, Input::StartRecovery(attempt)),
            Event::Inquire => (*topology.acceptors.choose(&mut self.random)?, Input::Inquire(attempt)),
            Event::RaiseHorizon => (any_timeline, Input::RaiseHorizon(attempt.start)),
            Event::ChangeLeader => {
                let index = get_current_index(any_timeline);
                self.leaders.push(self.leaders[index].depose());
                self.leaders[index] = self.leaders[index].elect_successor();
                self.trace.push((index, None));
                return Some(());
            }
            Event::TimeOut => {
                self.send_packet(Intern::new(Packet::Report(attempt, Report::Closed)));
                return Some(());
            }
        };
        let indexes = (0..self.leaders.len()).filter(|&index| self.leaders[index].timeline == timeline);
        let any_index = indexes.choose(&mut self.random)?;
        let index = if self.random.random_bool(0.3) { get_current_index(timeline) } else { any_index };
        self.apply_input(index, input);
        Some(())
    }

    /// Fires each timer of the first `leader_count` leaders, and after each delivers all messages to those leaders.
    fn fire_timers(&mut self, leader_count: usize) {
        let topology = self.topology;
        for leader_index in 0..leader_count {
            let attempts = topology.attempts.iter().map(|descriptor| descriptor.id);
            for timer in attempts.flat_map(|attempt| [Input::StartRecovery(attempt), Input::Inquire(attempt)]) {
                self.apply_input(leader_index, timer);
                while let Some((receiver, input)) = self.in_flight.pop_front().map(address_delivery) {
                    for index in 0..leader_count {
                        if self.leaders[index].timeline == receiver {
                            self.apply_input(index, input);
                        }
                    }
                }
            }
        }
    }

    fn apply_input(&mut self, leader_index: usize, input: Input) {
        self.trace.push((leader_index, Some(input)));
        self.leaders[leader_index].handle_input(input).into_iter().for_each(|packet| self.send_packet(packet));
    }

    fn send_packet(&mut self, packet: Intern<Packet>) {
        let responses = self.network.send(packet, &self.topology);
        for message in responses.into_iter().chain([packet]).filter(|packet| matches!(**packet, Packet::Message(..))) {
            self.sent.push(message);
            self.transmit_message(message);
        }
    }

    fn transmit_message(&mut self, message: Intern<Packet>) {
        if self.faults.is_delayed(&message) {
            self.delayed.push(message);
        } else if !self.random.random_ratio(self.faults.loss_percent, 100) {
            self.in_flight.push_back(message);
        }
    }
}

fn get_current_index(timeline: TimelineId) -> usize {
    timeline.0 as usize - 1
}

fn address_delivery(packet: Intern<Packet>) -> (TimelineId, Input) {
    let Packet::Message(receiver, _) = *packet else { unreachable!("packet={packet:?} is not a message") };
    (receiver, Input::Deliver(packet))
}
