//! Enumerates the states of a topology, or samples them with seeded walks.

use std::ops::Range;

use internment::Intern;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    node::Input,
    progress::PROGRESS,
    safety::{Condition, GOALS, SAFETY},
    state::{Action, State},
    topology::Topology,
};

const THREAD_COUNT: usize = 4;
const ALL_INVARIANTS: &str = "every invariant holds";

pub struct Protocol {
    topology: Intern<Topology>,
    invariants: Vec<Condition>,
}

fn find_violation(state: &State) -> Option<&'static str> {
    SAFETY.iter().chain(&PROGRESS).find(|condition| !(condition.holds)(state)).map(|condition| condition.name)
}

fn create_goal<const INDEX: usize>() -> Property<Protocol> {
    Property::sometimes(GOALS[INDEX].name, |_, state| (GOALS[INDEX].holds)(state))
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.topology)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        *actions = state.list_actions(&state.network.iter().collect::<Vec<_>>());
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        state.apply_action(action, &mut Vec::new())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let goals: [_; GOALS.len()] = [create_goal::<0>(), create_goal::<1>(), create_goal::<2>(), create_goal::<3>()];
        let invariants = Property::always(ALL_INVARIANTS, |model: &Self, state| {
            model.invariants.iter().all(|invariant| (invariant.holds)(state))
        });
        goals.into_iter().chain([invariants]).collect()
    }
}

fn format_trace(actions: &[Action]) -> String {
    actions.iter().map(|action| format!("{action:?}\n")).collect()
}

fn search_states(topology: Topology, invariants: Vec<Condition>) -> impl Checker<Protocol> {
    let checker = Protocol { topology: Intern::new(topology), invariants }.checker().threads(THREAD_COUNT);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("bug={:?} unique_state_count={}", checker.model().topology.bug, checker.unique_state_count());
    checker
}

pub fn assert_search_violates(invariant: Condition, topology: Topology) {
    search_states(topology, vec![invariant]).assert_any_discovery(ALL_INVARIANTS);
}

pub fn check_exhaustively(topology: Topology) {
    check_invariants(topology).assert_properties();
}

/// Like [`check_exhaustively`], without requiring the goals.
pub fn check_invariants(topology: Topology) -> impl Checker<Protocol> {
    let checker = search_states(topology, [&SAFETY[..], &PROGRESS].concat());
    if let Some(path) = checker.discovery(ALL_INVARIANTS) {
        let name = find_violation(path.last_state()).unwrap();
        panic!("{}violates: {name}", format_trace(&path.into_actions()));
    }
    checker
}

/// Takes random actions until none changes the state, or until `is_finished`. Returns the actions and the last state.
///
/// Each action keeps a random weight for the whole walk, so that some messages are much later than others.
fn run_walk(
    topology: Intern<Topology>,
    seed: u64,
    mut is_finished: impl FnMut(&State) -> bool,
) -> (Vec<Action>, State) {
    let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), State::new(topology));
    let (mut packets, mut trace, mut weights) = (Vec::new(), Vec::new(), FxHashMap::default());
    let disruption_weight = 0.1_f64.powf(rng.random_range(0.0..4.0));
    while !is_finished(&state) {
        let draw_delay = |action: Action| {
            let weight = *weights.entry(action).or_insert_with(|| {
                let scale = if action.input.is_disruptive() { disruption_weight } else { 1.0 };
                scale * if rng.random_bool(0.2) { 0.1_f64.powf(rng.random_range(0.0..6.0)) } else { 1.0 }
            });
            (-rng.random::<f64>().ln() / weight, action)
        };
        let mut actions: Vec<_> = state.list_actions(&packets).into_iter().map(draw_delay).collect();
        actions.sort_by(|(first, _), (second, _)| first.total_cmp(second));
        let apply_action = |(_, action)| Some((action, state.apply_action(action, &mut packets)?));
        let Some((action, next)) = actions.into_iter().find_map(apply_action) else { break };
        // A fault would otherwise tend to repeat itself.
        if matches!(action.input, Input::Fault(_)) {
            weights.remove(&action);
        }
        trace.push(action);
        state = next;
    }
    (trace, state)
}

/// Every state of every walk must keep the invariants, and some walk must reach each goal.
pub fn check_walks(topology: Topology, seeds: Range<u64>) {
    let (topology, mut walk_counts) = (Intern::new(topology), [0; GOALS.len()]);
    for seed in seeds {
        let mut reached = [false; GOALS.len()];
        let (trace, state) = run_walk(topology, seed, |state| {
            reached.iter_mut().zip(GOALS).for_each(|(is_reached, goal)| *is_reached |= (goal.holds)(state));
            find_violation(state).is_some()
        });
        assert_eq!(find_violation(&state), None, "seed={seed}\n{}", format_trace(&trace));
        walk_counts.iter_mut().zip(reached).for_each(|(count, is_reached)| *count += u32::from(is_reached));
    }
    for (goal, walk_count) in GOALS.iter().zip(walk_counts) {
        println!("walk_count={walk_count}: {}", goal.name);
        assert_ne!(walk_count, 0);
    }
}
