//! Runs a search or walks, and asserts their results.

use std::ops::Range;

use internment::Intern;
use stateright::{Checker, HasDiscoveries, Model};

use crate::{
    properties::{Condition, FORGOTTEN, INVARIANTS},
    protocol::Protocol,
    topology::Topology,
    walk::Walk,
};

const THREAD_COUNT: usize = 4;
const MAX_BUG_SEED_COUNT: u64 = 50_000;

pub fn check_exhaustively(protocol: Protocol) {
    let checker = protocol.checker().threads(THREAD_COUNT).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

pub fn assert_search_violates(invariant: Condition, protocol: Protocol) {
    let checker = protocol.checker().threads(THREAD_COUNT);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([invariant.name].into())).spawn_bfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_any_discovery(invariant.name);
}

/// Every walk must keep the invariants and end with everything forgotten, and some walk must reach each of `goals`.
pub fn check_walks(topology: Topology, seeds: Range<u64>, goals: &[Condition]) {
    let topology = Intern::new(topology);
    let mut walk_counts = vec![0; goals.len()];
    for seed in seeds {
        let walk = Walk::run(topology, seed);
        let history = walk.get_history();
        for condition in INVARIANTS.iter().chain([&FORGOTTEN]) {
            assert!((condition.holds)(&history), "{}seed={seed} violates: {}", walk.format_trace(), condition.name);
        }
        walk_counts.iter_mut().zip(goals).for_each(|(count, goal)| *count += u32::from((goal.holds)(&history)));
    }
    for (goal, walk_count) in goals.iter().zip(walk_counts) {
        println!("walk_count={walk_count}: {}", goal.name);
        assert!(walk_count > 0, "no walk reaches: {}", goal.name);
    }
}

pub fn assert_walk_violates(condition: Condition, topology: Topology) {
    let topology = Intern::new(topology);
    let seed = (0..MAX_BUG_SEED_COUNT).find(|&seed| !(condition.holds)(&Walk::run(topology, seed).get_history()));
    println!("bug={:?} seed={seed:?}", topology.bug);
    assert!(seed.is_some(), "bug={:?} does not violate: {}", topology.bug, condition.name);
}
