//! An exhaustive search of Raft on three voters with the two shortcuts that involve a third node: a follower releases the attachments
//! of an entry (`replica/attachments.rs`), and a query asks the leader and one follower directly (`replica/confirmation.rs`).
//!
//! Every append and attachment that was ever sent can arrive at any later time, or never. A crash loses what is not synced,
//! also the outputs that wait for the sync. A deposed leader runs until it learns of a later term.

mod state;

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use state::{Bounds, Bug, State};

/// Returns the number of reachable states, or the first that violates a property.
fn search_states(bounds: Bounds, bug: Option<Bug>) -> Result<usize, (&'static str, State)> {
    let initial = State::after_first_election();
    let (mut visited, mut queue) = (FxHashSet::from_iter([initial]), VecDeque::from([initial]));
    while let Some(state) = queue.pop_front() {
        state.check_properties().map_err(|property| (property, state))?;
        queue.extend(state.list_successors(bounds, bug).into_iter().filter(|successor| visited.insert(*successor)));
    }
    Ok(visited.len())
}

const FOUR_TERMS: Bounds = Bounds { max_term: 4, max_entry_count: 1, has_query: false };
const TWO_ENTRIES: Bounds = Bounds { max_term: 2, max_entry_count: 2, has_query: false };
const WITH_QUERY: Bounds = Bounds { max_term: 3, max_entry_count: 1, has_query: true };

#[test]
fn later_leaders_and_validated_queries_have_every_released_entry() {
    for bounds in [FOUR_TERMS, TWO_ENTRIES, WITH_QUERY] {
        println!("bounds={bounds:?} state_count={}", search_states(bounds, None).unwrap());
    }
}

#[test]
fn each_omitted_rule_has_a_counterexample() {
    for (bounds, bug) in [
        (TWO_ENTRIES, Bug::LeaderSkipsSync),
        (TWO_ENTRIES, Bug::FollowerSkipsSync),
        (TWO_ENTRIES, Bug::FollowerIgnoresLog),
        (FOUR_TERMS, Bug::FollowerIgnoresTerm),
        (WITH_QUERY, Bug::QueryIgnoresTerm),
        (WITH_QUERY, Bug::QueryAsksFollowerEarly),
        (WITH_QUERY, Bug::HorizonOmitsAttachments),
    ] {
        assert!(search_states(bounds, Some(bug)).is_err(), "bug={bug:?} violates no property");
    }
}
