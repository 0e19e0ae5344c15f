//! The global state for an exhaustive search, and its transitions.
//!
//! Delivery removes nothing from the network and is never forced, which covers loss, duplication, reordering and any delay.
//!
//! A step is silent if it sends nothing new, and neither prepares nor applies a decision. Nobody else can tell whether it
//! has happened, and it stays possible because messages are never consumed. So a state holds, for each actor, the set
//! of all memories and logs that silent steps can lead to, and a transition is one step that is not silent.

use std::cell::RefCell;

use internment::Intern;
use rustc_hash::FxHashMap;
use stateright::{Checker, HasDiscoveries, Model, Property};
use vatline_commit::{CommitMessage, Outgoing, Proposal, Report};
use vatline_model::Epoch;

use crate::{
    actor::{Actor, Input, Log, Outcome},
    bugs::Bug,
    progress::{list_deciding_sets, recover_among},
    properties::*,
    set::InternSet,
    topology::{ATTEMPT, Network, ROOT, Topology, WITNESS},
};

const THREAD_COUNT: usize = 8;

#[derive(Clone, Debug)]
struct Search {
    topology: Intern<Topology>,
    max_ballot_count: u8,
    max_leader_change_count: u8,
}

/// The possible states of one actor, which have the same [`Outcome`].
type ActorStates = InternSet<Actor>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    actors: Vec<ActorStates>,
    network: Network,
    ballot_count: u8,
    leader_change_count: u8,
}

#[derive(Clone, PartialEq)]
enum Action {
    Step { actor_index: usize, effect: VisibleEffect, results: ActorStates },
    ChangeLeader { actor_index: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct VisibleEffect {
    /// `None` if it has not changed.
    outcome: Option<Intern<Outcome>>,
    sent: Vec<Intern<Outgoing>>,
}

#[derive(PartialEq, Eq, Hash)]
struct Step {
    actor: Intern<Actor>,
    effect: VisibleEffect,
}

/// Omits the actor's memory, so that a counterexample is readable.
impl std::fmt::Debug for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Step { actor_index, effect, .. } => write!(formatter, "actor {actor_index}: {effect:?}"),
            Self::ChangeLeader { actor_index } => write!(formatter, "actor {actor_index} is deposed"),
        }
    }
}

impl VisibleEffect {
    fn starts_ballot(&self) -> bool {
        self.sent.iter().any(|packet| {
            let Outgoing::Timeline(_, message) = &**packet else { return false };
            matches!(
                message,
                CommitMessage::Propose { proposal: Proposal { decision: None, .. }, .. }
                    | CommitMessage::PromiseWitness { .. }
            )
        })
    }
}

impl State {
    fn get_actor(&self, actor_index: usize) -> Intern<Actor> {
        self.actors[actor_index].iter().next().expect("an actor has a state")
    }

    fn list_inputs(&self, actor_index: usize) -> Vec<Input> {
        let actor = self.get_actor(actor_index);
        let prepares = [true, false].map(|is_valid| Input::Prepare { is_valid });
        let timers =
            [Input::ContinueRecovery, Input::AskWitness, Input::Inquire, Input::RaiseHorizon, Input::ExpireAttempt];
        let packets = self.network.iter().filter(|packet| actor.is_recipient(packet));
        packets.map(Input::Deliver).chain(prepares).chain(timers).collect()
    }

    /// Returns true for an answer to a proposer that has applied a decision.
    fn is_obsolete(&self, packet: &Outgoing) -> bool {
        let Outgoing::Timeline(_, CommitMessage::Answer { ballot, .. }) = packet else { return false };
        let actor = self.get_actor(ballot.timeline.0 as usize);
        matches!(&*actor, Actor::Leader(leader) if leader.epoch == ballot.epoch)
            && actor.get_log().is_some_and(|log| !log.outcome.decisions.is_empty())
    }

    fn is_new(&self, packet: Intern<Outgoing>) -> bool {
        !self.network.contains(packet) && !self.is_obsolete(&packet)
    }

    fn is_silent(&self, step: &Step) -> bool {
        step.effect.outcome.is_none() && !step.effect.sent.iter().any(|&packet| self.is_new(packet))
    }
}

impl Search {
    fn new(participant_count: u32, max_ballot_count: u8, max_leader_change_count: u8) -> Self {
        Self { topology: Topology::new(participant_count, None), max_ballot_count, max_leader_change_count }
    }

    fn get_history<'a>(&'a self, state: &'a State) -> History<'a> {
        // No invariant reads the record, and its absence shows that the attempt can be forgotten.
        let get_log = |states: &ActorStates| {
            states.iter().filter_map(|actor| actor.as_ref().get_log()).min_by_key(|log| log.record.is_some())
        };
        let logs = state.actors.iter().filter_map(get_log).collect();
        History { topology: &self.topology, logs, network: &state.network }
    }

    /// Sends a fact to every timeline that could use it. That adds behaviors, and merges the states that would differ in
    /// who has asked for it.
    fn broadcast_packet(&self, packet: Outgoing) -> Vec<Outgoing> {
        let Outgoing::Timeline(recipient, message) = &packet else { return vec![packet] };
        let recipients: Vec<_> = match message {
            CommitMessage::Finished { .. } => self.topology.iter_timelines().collect(),
            _ => vec![*recipient],
        };
        recipients.into_iter().map(|timeline| Outgoing::Timeline(timeline, message.clone())).collect()
    }

    /// Returns every request that must be harmless at any time. Sending them first adds behaviors, and merges the states
    /// that would differ in whether they were sent. As `Finished` is broadcast, one inquirer stands for all.
    fn list_requests(&self) -> Vec<Outgoing> {
        let (attempt, mut requests) = (ATTEMPT, Vec::new());
        requests.push(Outgoing::Executor(attempt, Report::Interrupted));
        for participant in self.topology.iter_participants() {
            requests.push(Outgoing::Timeline(participant, CommitMessage::Recover { attempt }));
            requests.push(Outgoing::Timeline(participant, CommitMessage::Inquire { attempt, acceptor: WITNESS }));
            let request = Outgoing::Timeline(ROOT, CommitMessage::RequestDecision { attempt, participant });
            requests.extend((participant != ROOT).then_some(request));
        }
        requests
    }

    /// Memoized, because the same few actor states recur in millions of global states.
    fn apply_input(&self, actor: Intern<Actor>, input: Input) -> Intern<Step> {
        type Steps = FxHashMap<(Intern<Topology>, Intern<Actor>, Input), Intern<Step>>;
        thread_local!(static STEPS: RefCell<Steps> = RefCell::default());
        let compute_step = || {
            let mut next = Actor::clone(&actor);
            let sent = next.handle_input(&self.topology, input).into_iter().filter(|packet| !is_request(packet));
            let sent: Network = sent.flat_map(|packet| self.broadcast_packet(packet)).map(Intern::new).collect();
            let get_outcome = |actor: &Actor| actor.get_log().map(|log| Intern::new(log.outcome.clone()));
            let outcome = get_outcome(&next).filter(|&outcome| Some(outcome) != get_outcome(&actor));
            Intern::new(Step {
                actor: Intern::new(next),
                effect: VisibleEffect { outcome, sent: sent.iter().collect() },
            })
        };
        STEPS.with_borrow_mut(|steps| *steps.entry((self.topology, actor, input)).or_insert_with(compute_step))
    }

    fn take_silent_steps(&self, state: &mut State, actor_index: usize) {
        let inputs = state.list_inputs(actor_index);
        let mut pending: Vec<_> = state.actors[actor_index].iter().collect();
        while let Some(actor) = pending.pop() {
            for step in inputs.iter().map(|&input| self.apply_input(actor, input)) {
                if step.actor != actor && state.is_silent(&step) && state.actors[actor_index].insert(step.actor) {
                    pending.push(step.actor);
                }
            }
        }
    }

    /// Returns true if every set of [`list_deciding_sets`] decides after a restart of all processes, from each combination of
    /// possible logs that starts with `logs`.
    fn can_recover(&self, state: &State, logs: Vec<Intern<Log>>) -> bool {
        thread_local!(static RESULTS: RefCell<FxHashMap<Vec<Intern<Log>>, bool>> = RefCell::default());
        if logs.len() < self.topology.iter_timelines().count() {
            let actors = state.actors[logs.len()].iter();
            let choices: InternSet<Log> =
                actors.filter_map(|actor| actor.get_log().cloned().map(Intern::new)).collect();
            return choices.iter().all(|log| self.can_recover(state, [&logs[..], &[log]].concat()));
        }
        let check_logs = |logs: &Vec<Intern<Log>>| {
            let start_leader =
                |(timeline, log): (_, &Intern<Log>)| Actor::start_leader(timeline, Epoch(9), Log::clone(log));
            let actors: Vec<_> = self.topology.iter_timelines().zip(logs).map(start_leader).collect();
            let is_deciding = |set: &Vec<_>| recover_among(&self.topology, &mut actors.clone(), set, &mut Vec::new());
            list_deciding_sets(&self.topology).iter().all(is_deciding)
        };
        RESULTS.with_borrow_mut(|results| *results.entry(logs).or_insert_with_key(check_logs))
    }

    /// Checks the attempt with a correction and without one.
    fn check_properties(self) {
        for topology in [self.topology, self.topology.without_correction()] {
            let search = Self { topology, ..self };
            let checker = search.clone().checker().threads(THREAD_COUNT).finish_when(HasDiscoveries::AnyFailures);
            let checker = checker.spawn_dfs().join();
            println!("unique_state_count={} {search:?}", checker.unique_state_count());
            checker.assert_properties();
        }
    }
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let actors =
            Actor::create_all(&self.topology).into_iter().map(|actor| InternSet::from_iter([Intern::new(actor)]));
        let network = self.list_requests().into_iter().map(Intern::new).collect();
        let mut state = State { actors: actors.collect(), network, ballot_count: 0, leader_change_count: 0 };
        (0..state.actors.len()).for_each(|actor_index| self.take_silent_steps(&mut state, actor_index));
        vec![state]
    }

    /// Appends one action for each visible effect that a step of an actor can have.
    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (actor_index, states) in state.actors.iter().enumerate() {
            let inputs = &state.list_inputs(actor_index);
            let steps = states.iter().flat_map(|actor| inputs.iter().map(move |&input| self.apply_input(actor, input)));
            let mut effects: Vec<(VisibleEffect, ActorStates)> = Vec::new();
            for step in steps.filter(|step| !state.is_silent(step)) {
                let mut effect = step.effect.clone();
                effect.sent.retain(|&packet| state.is_new(packet));
                match effects.iter_mut().find(|(other, _)| *other == effect) {
                    Some((_, results)) => _ = results.insert(step.actor),
                    None if effect.starts_ballot() && state.ballot_count == self.max_ballot_count => {}
                    None => effects.push((effect, InternSet::from_iter([step.actor]))),
                }
            }
            actions.extend(effects.into_iter().map(|(effect, results)| Action::Step { actor_index, effect, results }));
            let is_current_leader = state.get_actor(actor_index).get_log().is_some();
            if is_current_leader && state.leader_change_count < self.max_leader_change_count {
                actions.push(Action::ChangeLeader { actor_index });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let changed_indexes: Vec<_> = match action {
            Action::Step { actor_index, effect, results } => {
                state.actors[actor_index] = results;
                state.ballot_count += u8::from(effect.starts_ballot());
                let packets = previous.network.iter().chain(effect.sent.iter().copied());
                state.network = packets.filter(|packet| !state.is_obsolete(packet)).collect();
                let is_recipient = |index| effect.sent.iter().any(|packet| state.get_actor(index).is_recipient(packet));
                (0..state.actors.len()).filter(|&index| index == actor_index || is_recipient(index)).collect()
            }
            Action::ChangeLeader { actor_index } => {
                let changes =
                    previous.actors[actor_index].iter().filter_map(|actor| actor.change_leader(&self.topology));
                let (successors, deposed): (Vec<_>, Vec<_>) = changes.unzip();
                state.actors[actor_index] = successors.into_iter().map(Intern::new).collect();
                state.actors.push(deposed.into_iter().map(Intern::new).collect());
                state.leader_change_count += 1;
                vec![actor_index, previous.actors.len()]
            }
        };
        changed_indexes.into_iter().for_each(|actor_index| self.take_silent_steps(&mut state, actor_index));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        // A property of stateright is a function pointer, which cannot capture its condition.
        macro_rules! create_properties {
            ($kind:ident: $($condition:expr),*) => {
                [$(Property::<Self>::$kind($condition.name, |model, state| ($condition.holds)(&model.get_history(state)))),*]
            };
        }
        let mut properties = Vec::from(create_properties!(always: AGREEMENT, TRUE_CONCLUSION, AT_MOST_ONCE, VALIDITY));
        let name = "each tolerated fault set leaves no lock, although all other processes restart";
        properties.push(Property::<Self>::always(name, |model, state| model.can_recover(state, Vec::new())));
        properties.extend(create_properties!(sometimes: BALLOT_0_COMMITS, REFUSAL_ABORTS));
        if self.max_ballot_count > 0 {
            properties.extend(create_properties!(sometimes: RECOVERY_COMMITS, RECOVERY_ABORTS));
        }
        properties
    }
}

/// Returns true if another packet of [`Search::list_requests`] stands for `packet`.
fn is_request(packet: &Outgoing) -> bool {
    matches!(packet, Outgoing::Timeline(_, CommitMessage::Inquire { .. }))
}

#[test]
fn ballot_0_is_safe() {
    Search::new(2, 0, 3).check_properties();
    Search::new(3, 0, 1).check_properties();
}

#[test]
fn one_recovery_is_safe_with_a_deposed_leader() {
    Search::new(2, 1, 2).check_properties();
    Search::new(3, 1, 1).check_properties();
}

#[test]
fn two_ballots_are_safe_with_a_deposed_leader() {
    Search::new(2, 2, 1).check_properties();
}

#[test]
fn search_finds_a_bug() {
    let search = Search { topology: Topology::new(2, Some(Bug::RecoveryLeavesNoRecord)), ..Search::new(2, 1, 0) };
    let checker = search.checker().finish_when(HasDiscoveries::AnyOf([AGREEMENT.name].into())).spawn_dfs().join();
    checker.assert_any_discovery(AGREEMENT.name);
}

#[test]
fn three_ballots_are_safe() {
    Search::new(2, 3, 0).check_properties();
}

#[test]
fn two_ballots_of_three_participants_are_safe() {
    Search::new(3, 2, 0).check_properties();
}

#[test]
#[ignore = "takes minutes"]
fn more_ballots_are_safe_with_a_deposed_leader() {
    Search::new(2, 3, 1).check_properties();
    Search::new(3, 2, 1).check_properties();
}
