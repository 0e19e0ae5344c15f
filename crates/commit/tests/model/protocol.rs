//! The global state for an exhaustive search, and its transitions.
//!
//! Delivery removes nothing from the network and is never forced, which covers loss, duplication, reordering and any delay.
//!
//! A step is silent if it sends nothing new, and neither prepares nor applies a decision. Nobody else can tell whether it
//! has happened, and it stays possible because messages are never consumed. So a state holds, for each leader, the set
//! of all memories and logs that silent steps can lead to, and a transition is one step that is not silent.

use std::cell::RefCell;

use internment::Intern;
use rustc_hash::FxHashMap;
use stateright::{Model, Property};
use vatline_commit::{Ballot, CommitMessage, Report};

use crate::{
    bugs::Bug,
    leader::{Input, Leader, Log},
    network::{Network, Packet},
    properties::*,
    set::InternSet,
    topology::Topology,
};

#[derive(Clone, Debug)]
pub struct Protocol {
    pub topology: Intern<Topology>,
    /// A recovery that starts again under the name of a batch counts once.
    pub max_recovery_count: u8,
    pub max_leader_change_count: u8,
    /// If false, a deposed leader stops at once, which leaves far fewer states.
    pub do_leaders_linger: bool,
}

/// The possible states of one leader. They differ only in memory, acceptor records and the log's clock.
type LeaderStates = InternSet<Leader>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The current leader of timeline `n` is at index `n - 1`. The deposed leaders follow.
    leaders: Vec<LeaderStates>,
    network: Network,
    recovery_count: u8,
    leader_change_count: u8,
}

#[derive(Clone, PartialEq)]
pub enum Action {
    Step { leader_index: usize, effect: VisibleEffect, results: LeaderStates },
    ChangeLeader { leader_index: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VisibleEffect {
    /// The visible part of the log, if it has changed.
    log: Option<Intern<Log>>,
    sent: Vec<Intern<Packet>>,
    starts_recovery: bool,
}

#[derive(PartialEq, Eq, Hash)]
struct Step {
    leader: Intern<Leader>,
    effect: VisibleEffect,
}

/// Omits the leader's memory, so that a counterexample is readable.
impl std::fmt::Debug for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Step { leader_index, effect, .. } => write!(formatter, "leader {leader_index}: {effect:?}"),
            Self::ChangeLeader { leader_index } => write!(formatter, "leader {leader_index} is deposed"),
        }
    }
}

impl Protocol {
    pub fn new(topology: Topology, max_recovery_count: u8, max_leader_change_count: u8) -> Self {
        Self { topology: Intern::new(topology), max_recovery_count, max_leader_change_count, do_leaders_linger: true }
    }

    pub fn without_lingering_leaders(self) -> Self {
        Self { do_leaders_linger: false, ..self }
    }

    fn get_history<'a>(&'a self, state: &'a State) -> History<'a> {
        // No invariant reads the records, and the fewest show whether an attempt can be forgotten.
        let get_log = |states: &LeaderStates| {
            states.iter().filter_map(|leader| leader.as_ref().log.as_ref()).min_by_key(|log| log.records.len())
        };
        let logs = state.leaders.iter().filter_map(get_log).collect();
        History { topology: &self.topology, logs, network: &state.network }
    }

    /// Leaves out [`Input::Inquire`], because the first state has every inquiry.
    fn list_inputs(&self, state: &State, leader_index: usize) -> Vec<Input> {
        let timeline = get_any_state(&state.leaders[leader_index]).timeline;
        let is_addressed = |packet: &Intern<Packet>| matches!(**packet, Packet::Message(id, _) if id == timeline);
        let mut inputs = state.network.list_requests(&self.topology, timeline);
        inputs.extend(state.network.iter().filter(is_addressed).map(Input::Deliver));
        for descriptor in &self.topology.attempts {
            inputs.extend([Input::StartRecovery(descriptor.id), Input::RaiseHorizon(descriptor.id.start)]);
        }
        inputs
    }

    /// `Finished` and `Forget` go to every acceptor. That adds behaviors, and merges the states that would differ in
    /// which acceptors they were sent to.
    fn send_packet(&self, state: &mut State, packet: Intern<Packet>) {
        if let Packet::Message(_, message @ (CommitMessage::Finished { .. } | CommitMessage::Forget { .. })) = &*packet
        {
            for acceptor in self.topology.acceptors {
                state.network.send(Intern::new(Packet::Message(acceptor, message.clone())), &self.topology);
            }
        } else {
            state.network.send(packet, &self.topology);
        }
    }

    /// Returns true for what can have no more effect: a reply to a proposer that has applied a decision, and a
    /// rejection once no further recovery may start.
    fn is_obsolete(&self, state: &State, packet: &Packet) -> bool {
        let is_proposer_prepared = |ballot: &Ballot| {
            let mut proposers = state.leaders.iter().filter(|states| get_any_state(states).owns_ballot(ballot));
            proposers.any(|states| states.iter().any(|leader| leader.is_prepared()))
        };
        let Packet::Message(_, message) = packet else { return false };
        match message {
            CommitMessage::Phase1b { ballot, .. }
            | CommitMessage::Phase2b { ballot, .. }
            | CommitMessage::Linked { ballot, .. } => !is_proposer_prepared(ballot),
            CommitMessage::Rejected { .. } => state.recovery_count == self.max_recovery_count,
            _ => false,
        }
    }

    /// A request for promises always counts as new, so that every recovery counts toward the bound.
    fn is_new(&self, state: &State, packet: Intern<Packet>) -> bool {
        is_phase_1a(&packet) || !(state.network.contains(packet) || self.is_obsolete(state, &packet))
    }

    fn is_silent(&self, state: &State, step: &Step) -> bool {
        step.effect.log.is_none() && !step.effect.sent.iter().any(|&packet| self.is_new(state, packet))
    }

    fn take_silent_steps(&self, state: &mut State, leader_index: usize) {
        let inputs = self.list_inputs(state, leader_index);
        let mut pending: Vec<_> = state.leaders[leader_index].iter().collect();
        while let Some(leader) = pending.pop() {
            for &input in &inputs {
                let step = apply_input(leader, input);
                if step.leader != leader
                    && self.is_silent(state, &step)
                    && state.leaders[leader_index].insert(step.leader)
                {
                    pending.push(step.leader);
                }
            }
        }
    }

    /// A deposed leader that has started no ballot is replaced with one that has an empty memory. Silent steps lead from
    /// there to every memory that it can have had, so states that differ only in the time of the change are merged.
    fn depose_leader(&self, state: &State, states: &LeaderStates) -> LeaderStates {
        let leader = get_any_state(states);
        let has_ballot = state
            .network
            .iter_messages()
            .any(|(_, message)| matches!(message, CommitMessage::Phase1a { ballot, .. } if leader.owns_ballot(ballot)));
        if has_ballot || self.topology.bug == Some(Bug::IgnoresGates) {
            states.iter().map(|leader| Intern::new(leader.depose())).collect()
        } else {
            InternSet::from_iter([Intern::new(Leader { site: leader.create_empty_site(), ..leader.depose() })])
        }
    }

    /// Appends one action for each visible effect that a step of the leader can have.
    fn list_steps(&self, state: &State, leader_index: usize, actions: &mut Vec<Action>) {
        let inputs = self.list_inputs(state, leader_index);
        let mut effects: Vec<(VisibleEffect, LeaderStates)> = Vec::new();
        for leader in state.leaders[leader_index].iter() {
            for step in inputs.iter().map(|&input| apply_input(leader, input)) {
                let is_over_bound = step.effect.starts_recovery && state.recovery_count == self.max_recovery_count;
                if is_over_bound || self.is_silent(state, &step) {
                    continue;
                }
                let mut effect = step.effect.clone();
                effect.sent.retain(|&packet| self.is_new(state, packet));
                match effects.iter_mut().find(|(other, _)| *other == effect) {
                    Some((_, results)) => _ = results.insert(step.leader),
                    None => effects.push((effect, InternSet::from_iter([step.leader]))),
                }
            }
        }
        actions.extend(effects.into_iter().map(|(effect, results)| Action::Step { leader_index, effect, results }));
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_leader = |timeline| InternSet::from_iter([Intern::new(Leader::new(timeline, self.topology))]);
        let leaders = self.topology.iter_timelines().map(create_leader).collect();
        let mut state = State { leaders, network: Network::default(), recovery_count: 0, leader_change_count: 0 };
        // These must be harmless at any time. Sending them first adds behaviors, and merges the states that would
        // differ in whether they were sent.
        for descriptor in &self.topology.attempts {
            self.send_packet(&mut state, Intern::new(Packet::Report(descriptor.id, Report::Closed)));
            for participant in descriptor.participants.to_vec() {
                let message = CommitMessage::Inquire { attempt: descriptor.id, acceptor: descriptor.acceptors[0] };
                self.send_packet(&mut state, Intern::new(Packet::Message(participant, message)));
            }
        }
        (0..state.leaders.len()).for_each(|leader_index| self.take_silent_steps(&mut state, leader_index));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (leader_index, states) in state.leaders.iter().enumerate() {
            self.list_steps(state, leader_index, actions);
            if get_any_state(states).log.is_some() && state.leader_change_count < self.max_leader_change_count {
                actions.push(Action::ChangeLeader { leader_index });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Step { leader_index, effect, results } => {
                state.leaders[leader_index] = results;
                state.recovery_count += u8::from(effect.starts_recovery);
                effect.sent.into_iter().for_each(|packet| self.send_packet(&mut state, packet));
            }
            Action::ChangeLeader { leader_index } => {
                let states = &previous.leaders[leader_index];
                state.leaders[leader_index] =
                    states.iter().map(|leader| Intern::new(leader.elect_successor())).collect();
                state.leaders.extend(self.do_leaders_linger.then(|| self.depose_leader(previous, states)));
                state.leader_change_count += 1;
            }
        }
        (0..state.leaders.len()).for_each(|leader_index| self.take_silent_steps(&mut state, leader_index));
        let mut network = std::mem::take(&mut state.network);
        network.retain(|packet| !self.is_obsolete(&state, packet));
        Some(State { network, ..state })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // A property of stateright is a function pointer, which cannot capture its condition.
        macro_rules! create_properties {
            ($kind:ident: $($condition:expr),*) => {
                [$(Property::<Self>::$kind($condition.name, |model, state| ($condition.holds)(&model.get_history(state)))),*]
            };
        }
        let mut properties = Vec::new();
        properties.extend(
            create_properties!(always: AGREEMENT, TRUE_CONCLUSION, AT_MOST_ONCE, VALIDITY, ONE_BATCH, AMENDMENT),
        );
        properties.extend(create_properties!(sometimes: BALLOT_0_COMMITS, REFUSAL_ABORTS, COMMIT_IS_FORGOTTEN));
        if self.max_recovery_count > 0 {
            properties.extend(create_properties!(sometimes: RECOVERY_COMMITS, RECOVERY_ABORTS));
            if self.topology.iter_batches().next().is_some() {
                properties.extend(create_properties!(sometimes: MEMBER_RECOVERS_BATCH));
            }
            if self.max_leader_change_count > 0 && self.do_leaders_linger {
                properties.extend(create_properties!(sometimes: LATE_RECOVERY_ABORTS));
            }
        }
        properties
    }
}

/// Memoized, because the same few leader states recur in millions of global states.
fn apply_input(leader: Intern<Leader>, input: Input) -> Intern<Step> {
    type Steps = FxHashMap<(Intern<Leader>, Input), Intern<Step>>;
    thread_local!(static STEPS: RefCell<Steps> = RefCell::default());
    let compute_step = || {
        let mut next = Leader::clone(&leader);
        let sent = next.handle_input(input);
        let is_linked = |packet: &Packet| matches!(packet, Packet::Message(_, CommitMessage::Linked { .. }));
        let is_restart = matches!(input, Input::Deliver(packet) if is_linked(&packet));
        let starts_recovery = !is_restart && sent.iter().any(is_phase_1a);
        let log = next.log.as_ref().map(Log::get_visible_part);
        let log =
            log.filter(|log| Some(log) != leader.log.as_ref().map(Log::get_visible_part).as_ref()).map(Intern::new);
        Intern::new(Step { leader: Intern::new(next), effect: VisibleEffect { log, sent, starts_recovery } })
    };
    STEPS.with_borrow_mut(|steps| *steps.entry((leader, input)).or_insert_with(compute_step))
}

fn get_any_state(states: &LeaderStates) -> Intern<Leader> {
    states.iter().next().expect("a leader has a state")
}

fn is_phase_1a(packet: &Intern<Packet>) -> bool {
    matches!(**packet, Packet::Message(_, CommitMessage::Phase1a { .. }))
}
