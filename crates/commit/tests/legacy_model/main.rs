//! Runs the production [`vatline_commit::legacy::ResourceManager`] on one attempt that release 0.2.0 left prepared.
//!
//! Every applied decision must agree with the others, and with what that release may have chosen or told a client.
//! Once the faults end, every timeline must decide and forget the attempt.

mod origins;
mod state;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rustc_hash::FxHashSet;
use vatline_commit::legacy::{Message, polling::RecordState};

use crate::{
    origins::{Origin, list_origins},
    state::{Action, Bug, Model, State, Violation},
};

/// The participant count and the acceptors.
const TOPOLOGIES: [(usize, [u32; 3]); 4] = [(2, [0, 1, 2]), (2, [0, 2, 3]), (3, [0, 1, 2]), (3, [0, 3, 4])];
const WALK_STEP_COUNT: usize = 400;
const MAX_RECOVERY_ROUND_COUNT: usize = 10;

fn run_walk(origin: &Origin, bug: Option<Bug>, rng: &mut SmallRng) -> Result<(), Violation> {
    let mut model = Model::new(origin, bug);
    let mut state = model.create_initial_state();
    let change_percentage = rng.random_range(0..5);
    for _ in 0..rng.random_range(0..WALK_STEP_COUNT) {
        let (timeline, is_deposed) = (rng.random_range(0..state.get_timeline_count()), rng.random_bool(0.1));
        let action = match (rng.random_range(0..100), state.network.choose(rng)) {
            (draw, _) if draw < change_percentage => Action::ChangeLeader { timeline, keeps_writes: rng.random() },
            (..35, _) => Action::CommitLog(timeline),
            (..40, _) | (_, None) => Action::RepeatRequests { timeline, is_deposed },
            (_, Some(&message_index)) => {
                // Otherwise most steps would deliver duplicates.
                if rng.random_bool(0.8) {
                    state.network.retain(|&other| other != message_index);
                }
                Action::Deliver { message_index, is_deposed }
            }
        };
        model.apply_action(&mut state, action)?;
    }
    check_progress(&mut model, state)
}

/// Applies `action`, and commits its writes at once.
fn apply_durably(model: &mut Model, state: &mut State, action: Action) -> Result<(), Violation> {
    let timeline = match action {
        Action::Deliver { message_index, .. } => model.messages[message_index].0.0 as usize,
        Action::RepeatRequests { timeline, .. }
        | Action::ChangeLeader { timeline, .. }
        | Action::CommitLog(timeline) => timeline,
    };
    model.apply_action(state, action)?;
    model.apply_action(state, Action::CommitLog(timeline))
}

/// Loses the messages in flight, and then runs without faults.
fn check_progress(model: &mut Model, mut state: State) -> Result<(), Violation> {
    state.network.clear();
    let timeline_count = state.get_timeline_count();
    for timeline in (0..timeline_count).cycle().take(MAX_RECOVERY_ROUND_COUNT * timeline_count) {
        apply_durably(model, &mut state, Action::RepeatRequests { timeline, is_deposed: false })?;
        while let Some(message_index) = state.network.pop() {
            apply_durably(model, &mut state, Action::Deliver { message_index, is_deposed: false })?;
        }
        if state.is_forgotten() {
            return Ok(());
        }
    }
    Err(format!("the attempt remains in {state:?}"))
}

/// An origin that allows both decisions gets 20 times `walk_count`, since only there can ballots disagree.
fn run_walks(bug: Option<Bug>, walk_count: usize) -> Result<(), Violation> {
    let rng = &mut SmallRng::seed_from_u64(0);
    for (participant_count, acceptors) in TOPOLOGIES {
        let origins = list_origins(participant_count, acceptors);
        println!("origin_count={}", origins.len());
        for origin in &origins {
            for _ in 0..walk_count * if origin.expected.is_none() { 20 } else { 1 } {
                run_walk(origin, bug, rng).map_err(|violation| format!("{violation}, from {origin:?}"))?;
            }
        }
    }
    Ok(())
}

/// Enumerates the polls and the ballots up to `max_round`, without leader changes or inquiries. A reply arrives at once or
/// never. Returns the number of states.
fn search_states(origin: &Origin, bug: Option<Bug>, max_round: u32) -> Result<usize, Violation> {
    let mut model = Model::new(origin, bug);
    let (mut pending, mut visited) = (vec![model.create_initial_state()], FxHashSet::default());
    while let Some(state) = pending.pop() {
        let deliveries =
            state.network.iter().map(|&message_index| Action::Deliver { message_index, is_deposed: false });
        let repeats =
            (0..origin.is_prepared.len()).map(|timeline| Action::RepeatRequests { timeline, is_deposed: false });
        for action in deliveries.chain(repeats) {
            let mut next = state.clone();
            apply_durably(&mut model, &mut next, action)?;
            next.network.retain(|&index| !matches!(model.messages[index].1, Message::Inquire { .. }));
            let is_over_bound = |&index: &usize| matches!(model.messages[index].1, Message::Propose { ref proposal, .. } if proposal.ballot.round > max_round);
            let is_reply =
                |index: &mut usize| matches!(model.messages[*index].1, Message::Answer { .. } | Message::Polled { .. });
            if next.network.iter().any(is_over_bound) {
                continue;
            }
            let reply = next.network.extract_if(.., is_reply).next();
            let mut successors = vec![next.clone()];
            if let Some(message_index) = reply {
                apply_durably(&mut model, &mut next, Action::Deliver { message_index, is_deposed: false })?;
                successors.push(next);
            }
            successors.retain(|next| visited.insert(BuildHasherDefault::<DefaultHasher>::new().hash_one(next)));
            pending.extend(successors);
        }
    }
    Ok(visited.len())
}

/// Searches from the origins of two participants without a ballot, and from those whose first ballot leaves the decision open.
fn search_origins(bug: Option<Bug>) -> Result<usize, Violation> {
    let is_later =
        |record: &RecordState| matches!(record, RecordState::Accepting(acceptor) if acceptor.promised.round > 1);
    let mut origins = list_origins(2, [0, 1, 2]);
    origins.retain(|origin| !origin.records.iter().flatten().any(is_later));
    origins.retain(|origin| origin.expected.is_none() || origin.records == [None, None, None]);
    origins
        .iter()
        .map(|origin| search_states(origin, bug, 1).map_err(|violation| format!("{violation}, from {origin:?}")))
        .sum()
}

#[test]
fn competing_ballots_agree_in_every_state() {
    println!("state_count={}", search_origins(None).unwrap());
}

#[test]
fn walks_with_leader_changes_agree_and_finish() {
    run_walks(None, std::env::var("WALK_SEED_COUNT").map_or(10, |text| text.parse().unwrap())).unwrap();
}

#[test]
fn each_injected_bug_gives_a_counterexample() {
    use Bug::*;
    for bug in
        [AnswerBeforeDurable, PromiseOmitsValue, RecordNotStored, FinishedWhilePrepared, PollOmitsVote, DecisionNotSent]
    {
        assert!(run_walks(Some(bug), 10).is_err(), "bug={bug:?}");
    }
    assert!(search_origins(Some(PromiseOmitsValue)).is_err());
}
