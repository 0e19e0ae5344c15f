//! The configurations, and the property that each injected bug must violate.

use vatline_model::TimelineId;

use crate::{
    progress::*,
    safety::*,
    search::*,
    topology::{
        Bug,
        Fault::{self, *},
        Role, Topology,
    },
};

const PARTICIPANT: Role = Role::Participant(TimelineId(1));
const ONE_BRANCH: &[(usize, &[u32])] = &[(0, &[1])];
const TWO_BRANCHES: &[(usize, &[u32])] = &[(0, &[1, 2])];
const TWO_ATTEMPTS: &[(usize, &[u32])] = &[(0, &[1]), (0, &[1])];
const THREE_ATTEMPTS: &[(usize, &[u32])] = &[(0, &[1]), (0, &[1]), (0, &[1])];
const DISJOINT_ATTEMPTS: &[(usize, &[u32])] = &[(0, &[1]), (0, &[2])];
const TWO_STREAMS: &[(usize, &[u32])] = &[(0, &[1]), (1, &[])];

/// The faults that start a ballot.
const BALLOT_FAULTS: &[(Role, Fault)] = &[
    (Role::Sequencer, Suspicion),
    (Role::Sequencer, Timeout),
    (Role::Sequencer, Restart),
    (PARTICIPANT, Suspicion),
    (Role::Participant(TimelineId(2)), Suspicion),
];

#[test]
fn ballots_of_one_branch_agree() {
    check_exhaustively(Topology::new(ONE_BRANCH).with_faults(2, BALLOT_FAULTS));
}

#[test]
#[ignore = "takes minutes"]
fn ballots_of_two_branches_agree() {
    check_exhaustively(Topology::new(TWO_BRANCHES).with_faults(2, BALLOT_FAULTS));
}

#[test]
fn stream_of_the_previous_release_is_decided_by_the_witness() {
    check_invariants(Topology::new(ONE_BRANCH).without_mirror().with_faults(2, BALLOT_FAULTS));
}

#[test]
fn one_branch_survives_any_fault() {
    check_exhaustively(Topology::new(ONE_BRANCH).with_any_faults(1));
}

#[test]
#[ignore = "takes a minute"]
fn one_branch_survives_any_two_faults() {
    check_exhaustively(Topology::new(ONE_BRANCH).with_any_faults(2));
}

#[test]
fn two_branches_survive_any_fault() {
    check_exhaustively(Topology::new(TWO_BRANCHES).with_any_faults(1));
}

#[test]
fn two_attempts_apply_in_order() {
    check_exhaustively(Topology::new(TWO_ATTEMPTS));
}

#[test]
fn two_attempts_reach_a_withheld_confirmation() {
    assert_search_violates(NO_WITHHELD_CONFIRMATION, Topology::new(TWO_ATTEMPTS));
}

#[test]
fn three_attempts_name_their_predecessors_when_a_vote_overtakes_a_branch() {
    check_walks(Topology { clock_steps: vec![1, 5], ..Topology::new(THREE_ATTEMPTS) }, 0..1000);
}

#[test]
fn mirror_catches_up_on_batches_that_were_chosen_without_it() {
    check_walks(Topology::new(DISJOINT_ATTEMPTS).with_faults(1, &[(Role::Sequencer, Suspicion)]), 0..1000);
}

#[test]
fn two_streams_are_released_in_order() {
    check_exhaustively(Topology::new(TWO_STREAMS));
}

#[test]
fn two_streams_survive_most_faults() {
    let expensive_faults = [(Role::Sequencer, Deposal), (Role::Sequencer, Suspicion), (Role::Mirror, Timeout)];
    let mut topology = Topology::new(TWO_STREAMS).with_any_faults(1);
    topology.faults.retain(|fault| !expensive_faults.contains(fault));
    check_exhaustively(topology);
}

#[test]
#[ignore = "has never finished: it exceeds 14 GB"]
fn two_attempts_survive_any_fault() {
    check_exhaustively(Topology::new(TWO_ATTEMPTS).with_any_faults(1));
}

#[test]
#[ignore = "has never run to its end"]
fn two_streams_survive_any_fault() {
    check_exhaustively(Topology::new(TWO_STREAMS).with_any_faults(1));
}

fn check_large_walks(attempts: &[(usize, &[u32])]) {
    let seed_count = std::env::var("WALK_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    for topology in [Topology::new(attempts).with_any_faults(6), Topology::new(attempts).with_faults(8, BALLOT_FAULTS)]
    {
        check_walks(Topology { clock_steps: vec![1, 5], ..topology }, 0..seed_count);
    }
}

#[test]
fn walks_with_a_long_stream_keep_every_invariant() {
    check_large_walks(&[(0, &[1, 2]), (0, &[1]), (0, &[]), (0, &[2]), (0, &[1, 2])]);
}

#[test]
fn walks_with_two_streams_keep_every_invariant() {
    check_large_walks(&[(0, &[1, 2]), (0, &[1]), (1, &[1, 2]), (1, &[2])]);
}

fn check_bug(bug: Bug, invariant: Condition, topology: Topology, faults: &[(Role, Fault)]) {
    assert_search_violates(
        invariant,
        Topology { bug: Some(bug), clock_steps: vec![1, 3], ..topology.with_faults(faults.len() as u8, faults) },
    );
}

#[test]
fn every_gate_is_necessary() {
    for (role, invariant) in [
        (Role::Sequencer, VALIDITY),
        (PARTICIPANT, VALIDITY),
        (Role::Witness, AGREEMENT),
        (Role::Mirror, TRUE_RESOLUTION),
    ] {
        check_bug(Bug::IgnoresGates(role), invariant, Topology::new(ONE_BRANCH), &[(role, Deposal)]);
    }
}

#[test]
fn every_rule_of_the_mirror_is_necessary() {
    for (bug, fault) in
        [(Bug::AppendsAfterFence, Timeout), (Bug::OmitsClock, Restart), (Bug::ReusesIncarnation, Restore)]
    {
        check_bug(bug, TRUE_RESOLUTION, Topology::new(ONE_BRANCH), &[(Role::Mirror, fault)]);
    }
}

#[test]
fn every_rule_of_the_ballots_is_necessary() {
    let [proposal, inquiry] = [Role::Sequencer, PARTICIPANT].map(|role| (role, Suspicion));
    for (bug, faults) in [
        (Bug::HidesExclusions, &[proposal][..]),
        (Bug::HidesProposal, &[proposal, inquiry]),
        (Bug::DropsPromises, &[proposal, (PARTICIPANT, Restart)]),
        (Bug::ReusesBallots, &[proposal, (Role::Sequencer, Restart), inquiry]),
        (Bug::DropsAborts, &[proposal, (Role::Sequencer, Timeout), (Role::Witness, Restart), inquiry]),
    ] {
        check_bug(bug, AGREEMENT, Topology::new(ONE_BRANCH), faults);
    }
}

#[test]
fn every_rule_of_forgetting_is_necessary() {
    for bug in [Bug::DropsRecords, Bug::ExpiresReleasedRecords, Bug::ForgetsUnappliedBatch] {
        check_bug(bug, AGREEMENT, Topology::new(ONE_BRANCH), &[(Role::Witness, Restart)]);
    }
    check_bug(Bug::ReleasesOutOfOrder, AGREEMENT, Topology::new(TWO_STREAMS), &[(Role::Mirror, Timeout)]);
    check_bug(Bug::ForgetsRefusal, AGREEMENT, Topology::new(ONE_BRANCH), &[]);
}

#[test]
fn every_rule_of_the_participant_is_necessary() {
    for (bug, invariant) in [
        (Bug::IgnoresPredecessor, PREFIX_ORDER),
        (Bug::OverstatesWatermark, EXACT_WATERMARK),
        (Bug::IgnoresCommitTimestamp, EXACT_WATERMARK),
        (Bug::OmitsClock, AT_MOST_ONCE),
    ] {
        check_bug(bug, invariant, Topology::new(TWO_ATTEMPTS), &[(PARTICIPANT, Restart)]);
    }
}

#[test]
fn every_repeated_request_is_necessary() {
    for (bug, invariant) in [
        (Bug::NeverOffersLog, WITHOUT_MIRROR),
        (Bug::NeverProposes, OWN_TIMELINES),
        (Bug::NeverRepeatsAppend, WITHOUT_WITNESS),
        (Bug::NeverFences, WITHOUT_SEQUENCER),
        (Bug::NeverConfirms, FORGOTTEN),
    ] {
        check_bug(bug, invariant, Topology::new(TWO_BRANCHES), &[]);
    }
}
