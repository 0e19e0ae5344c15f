//! The global state of one attempt, and its transitions.
//!
//! A step is silent if it changes only a leader's memory: no log changes, and nothing new is sent. Nobody else can tell
//! whether it has happened, and it stays possible because messages are never consumed. So a state holds, for each
//! leader, the set of all memories that silent steps can lead to, and a transition is one step that is not silent.

use internment::Intern;
use stateright::{Model, Property};
use vatline_commit::{AttemptId, Ballot, CommitMessage, Descriptor, Participants, Report, Role};
use vatline_model::{NodeId, TimelineId, Timestamp};

use crate::{
    leader::{CallerBug, Input, Leader, Log, Step, apply_input},
    network::{Network, Packet},
    properties,
    set::InternSet,
};

#[derive(Clone, Debug)]
pub struct Protocol {
    pub descriptor: Descriptor,
    pub participants: Vec<TimelineId>,
    pub max_recovery_count: u8,
    pub max_leader_change_count: u8,
    /// If false, a deposed leader stops at once, which leaves far fewer states.
    pub do_leaders_linger: bool,
    pub bug: Option<CallerBug>,
}

/// The possible states of one leader. They differ only in memory.
type LeaderStates = InternSet<Leader>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The current leader of timeline `n` is at index `n - 1`. The deposed leaders follow.
    leaders: Vec<LeaderStates>,
    pub network: Network,
    recovery_count: u8,
    leader_change_count: u8,
}

#[derive(Clone, PartialEq)]
pub enum Action {
    Step { leader_index: usize, log: Option<Intern<Log>>, sent: Vec<Intern<Packet>>, results: LeaderStates },
    ChangeLeader { leader_index: usize },
}

/// Omits the leader's memory, so that a counterexample is readable.
impl std::fmt::Debug for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Step { leader_index, log, sent, .. } => write!(formatter, "leader {leader_index}: {log:?}, {sent:?}"),
            Self::ChangeLeader { leader_index } => write!(formatter, "leader {leader_index} is deposed"),
        }
    }
}

impl State {
    pub fn iter_logs(&self) -> impl Iterator<Item = &Log> {
        self.leaders.iter().filter_map(|states| get_any_state(states).log.map(Intern::as_ref))
    }

    fn list_inputs(&self, leader_index: usize) -> Vec<Input> {
        let timeline = get_any_state(&self.leaders[leader_index]).timeline;
        let is_addressed = |packet: &Intern<Packet>| matches!(**packet, Packet::Message(id, _) if id == timeline);
        let deliveries = self.network.iter().filter(is_addressed).map(Input::Deliver);
        let prepares = [true, false].map(|is_valid| Input::Prepare { is_valid });
        deliveries.chain(prepares).chain([Input::StartRecovery, Input::Inquire, Input::RaiseHorizon]).collect()
    }
}

impl Protocol {
    /// The participants are the timelines `1..=participant_count`. Any higher acceptor is a witness.
    pub fn new(participant_count: u32, acceptors: [u32; 3]) -> Self {
        let participants: Vec<_> = (1..=participant_count).map(TimelineId).collect();
        let descriptor = Descriptor {
            id: AttemptId { start: Timestamp(100), executor: NodeId(1), incarnation: 0 },
            participants: Participants::new(participants.clone()),
            acceptors: acceptors.map(TimelineId),
            role: Role::Independent,
        };
        Self {
            descriptor,
            participants,
            max_recovery_count: 0,
            max_leader_change_count: 0,
            do_leaders_linger: true,
            bug: None,
        }
    }

    /// Returns true for what can have no more effect: a reply to a proposer that has applied a decision, and a
    /// rejection once no further ballot may start.
    fn is_obsolete(&self, state: &State, packet: &Packet) -> bool {
        let is_proposer_prepared = |ballot: &Ballot| {
            let mut proposers = state.leaders.iter().filter(|states| get_any_state(states).owns_ballot(ballot));
            proposers.any(|states| states.iter().any(|leader| leader.is_prepared()))
        };
        match packet {
            Packet::Message(_, CommitMessage::Phase1b { ballot, .. } | CommitMessage::Phase2b { ballot, .. }) => {
                !is_proposer_prepared(ballot)
            }
            Packet::Message(_, CommitMessage::Rejected { .. }) => state.recovery_count == self.max_recovery_count,
            _ => false,
        }
    }

    /// A request for promises always counts as new, so that every recovery counts toward the bound.
    fn is_new(&self, state: &State, packet: Intern<Packet>) -> bool {
        is_phase_1a(&packet) || !(state.network.contains(packet) || self.is_obsolete(state, &packet))
    }

    fn is_silent(&self, state: &State, leader: &Leader, step: &Step) -> bool {
        step.leader.log == leader.log && !step.sent.iter().any(|&packet| self.is_new(state, packet))
    }

    fn take_silent_steps(&self, state: &mut State, leader_index: usize) {
        let inputs = state.list_inputs(leader_index);
        let mut pending: Vec<_> = state.leaders[leader_index].iter().collect();
        while let Some(leader) = pending.pop() {
            for &input in &inputs {
                let step = apply_input(leader, input);
                if step.leader != leader
                    && self.is_silent(state, &leader, &step)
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
        if has_ballot || self.bug == Some(CallerBug::IgnoresGates) {
            states.iter().map(|leader| leader.depose()).collect()
        } else {
            InternSet::from_iter([leader.clear_memory().depose()])
        }
    }

    /// Appends one action for each visible effect that a step of the leader can have.
    fn list_steps(&self, state: &State, leader_index: usize, actions: &mut Vec<Action>) {
        let inputs = state.list_inputs(leader_index);
        let mut effects: Vec<(_, Vec<_>, LeaderStates)> = Vec::new();
        for leader in state.leaders[leader_index].iter() {
            for step in inputs.iter().map(|&input| apply_input(leader, input)) {
                let is_over_bound =
                    state.recovery_count == self.max_recovery_count && step.sent.iter().any(is_phase_1a);
                if is_over_bound || self.is_silent(state, &leader, &step) {
                    continue;
                }
                let sent: Vec<_> = step.sent.iter().copied().filter(|&packet| self.is_new(state, packet)).collect();
                match effects.iter_mut().find(|effect| effect.0 == step.leader.log && effect.1 == sent) {
                    Some((_, _, results)) => _ = results.insert(step.leader),
                    None => effects.push((step.leader.log, sent, InternSet::from_iter([step.leader]))),
                }
            }
        }
        actions.extend(effects.into_iter().map(|(log, sent, results)| Action::Step {
            leader_index,
            log,
            sent,
            results,
        }));
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let last_timeline = self.participants.iter().chain(&self.descriptor.acceptors).max().expect("three acceptors");
        let create_leader = |id| Intern::new(Leader::new(TimelineId(id), self.descriptor.clone(), self.bug));
        let leaders = (1..=last_timeline.0).map(|id| InternSet::from_iter([create_leader(id)])).collect();
        let mut state = State { leaders, network: Network::default(), recovery_count: 0, leader_change_count: 0 };
        // These must be harmless at any time. Sending them first adds behaviors, and merges the states that would
        // differ in whether they were sent.
        state.network.send(Intern::new(Packet::Report(Report::Closed)), &self.descriptor);
        for &participant in &self.participants {
            for acceptor in self.descriptor.acceptors {
                let message = CommitMessage::Inquire { attempt: self.descriptor.id, acceptor };
                state.network.send(Intern::new(Packet::Message(participant, message)), &self.descriptor);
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
            Action::Step { leader_index, sent, results, .. } => {
                state.leaders[leader_index] = results;
                state.recovery_count += u8::from(sent.iter().any(is_phase_1a));
                sent.into_iter().for_each(|packet| state.network.send(packet, &self.descriptor));
            }
            Action::ChangeLeader { leader_index } => {
                let states = &previous.leaders[leader_index];
                state.leaders[leader_index] = InternSet::from_iter([get_any_state(states).elect_successor()]);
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
        properties::list_properties(self)
    }
}

fn get_any_state(states: &LeaderStates) -> Intern<Leader> {
    states.iter().next().expect("a leader has a state")
}

fn is_phase_1a(packet: &Intern<Packet>) -> bool {
    matches!(**packet, Packet::Message(_, CommitMessage::Phase1a { .. }))
}
