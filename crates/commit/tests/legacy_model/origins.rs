//! The durable states in which release 0.2.0 can leave one attempt.

use vatline_commit::{Acceptor, Ballot, Decision, QUORUM_SIZE, legacy::polling::RecordState};
use vatline_model::{Epoch, TimelineId, Timestamp};

/// Timelines are numbered from 0, the root. The participants come first.
#[derive(Clone, Debug, PartialEq)]
pub struct Origin {
    /// By participant.
    pub is_prepared: Vec<bool>,
    pub acceptors: [TimelineId; 3],
    /// By index in `acceptors`.
    pub records: [Option<RecordState>; 3],
    /// `None` if either decision is correct.
    pub expected: Option<Decision>,
}

pub fn get_vote_timestamp(participant_index: usize) -> Timestamp {
    Timestamp(20 + participant_index as u64)
}

pub fn get_commit(participant_count: usize) -> Decision {
    Decision::Commit(get_vote_timestamp(participant_count - 1))
}

/// Returns the states of the acceptors after up to two ballots. The ballot of round `index + 1` proposes `decisions[index]`.
fn list_acceptor_states(decisions: [&Decision; 2]) -> Vec<[Option<Acceptor>; 3]> {
    let mut choices = vec![None];
    for (round, decision) in (1..).zip(decisions) {
        let promised = Ballot { round, timeline: TimelineId(round - 1), epoch: Epoch(1) };
        choices
            .extend([None, Some((promised, decision.clone()))].map(|accepted| Some(Acceptor { promised, accepted })));
    }
    let count = choices.len();
    let states = (0..count.pow(3))
        .map(|number| [1, count, count * count].map(|divisor| choices[number / divisor % count].clone()));
    let is_reachable = |states: &[Option<Acceptor>; 3]| {
        let count_promises = |ballot| states.iter().flatten().filter(|state| state.promised >= ballot).count();
        states
            .iter()
            .flatten()
            .filter_map(|state| state.accepted.clone())
            .all(|(ballot, _)| count_promises(ballot) >= QUORUM_SIZE)
    };
    states.filter(is_reachable).collect()
}

pub fn list_origins(participant_count: usize, acceptors: [u32; 3]) -> Vec<Origin> {
    let (commit, abort, mut origins) = (&get_commit(participant_count), &Decision::Abort, Vec::new());
    for states in
        [[commit, commit], [commit, abort], [abort, commit], [abort, abort]].into_iter().flat_map(list_acceptor_states)
    {
        let accepted = Vec::from_iter(states.iter().flatten().filter_map(|state| state.accepted.clone()));
        let is_accepted = |decision: &Decision| accepted.iter().any(|(_, other)| other == decision);
        let chosen =
            accepted.iter().find(|&value| accepted.iter().filter(|&other| other == value).count() >= QUORUM_SIZE);
        for mask in 1..1 << participant_count {
            let is_prepared = Vec::from_iter((0..participant_count).map(|index| mask >> index & 1 == 1));
            let expected = match (chosen, is_prepared.contains(&false)) {
                (Some((_, decision)), _) => Some(decision),
                // A commit is proposed only after every vote.
                (None, true) if is_accepted(commit) => continue,
                (None, true) => Some(abort),
                // An abort is proposed only if ballot 0 has failed. Otherwise the client may have its answer.
                (None, false) => (!is_accepted(abort)).then_some(commit),
            };
            let records = states.clone().map(|state| state.map(RecordState::Accepting));
            let origin =
                Origin { is_prepared, acceptors: acceptors.map(TimelineId), records, expected: expected.cloned() };
            let mut variants = vec![origin.clone()];
            if !origin.is_prepared[0] && (expected == Some(commit) || !is_accepted(abort)) {
                let mut committed = Origin { expected: Some(commit.clone()), ..origin };
                committed.records[0] = commit.get_timestamp().map(RecordState::Committed);
                variants.push(committed);
            }
            variants.retain(|variant| !origins.contains(variant));
            origins.extend(variants);
        }
    }
    origins
}
