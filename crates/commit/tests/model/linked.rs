//! Members and their batches.

use crate::{bugs::Bug, checks::*, properties::*, protocol::Protocol, topology::Topology};

const ACCEPTORS: [u32; 3] = [1, 2, 3];
/// Every subset of two members, and a second batch of both, as after a refusal or a change of the linker's leader.
const ALL_BATCHES: &[&[usize]] = &[&[0], &[1], &[0, 1], &[0, 1]];
const GOALS: [Condition; 6] =
    [BALLOT_0_COMMITS, REFUSAL_ABORTS, RECOVERY_COMMITS, RECOVERY_ABORTS, LATE_RECOVERY_ABORTS, MEMBER_RECOVERS_BATCH];

/// The acceptors are witnesses, as on a large cluster.
fn create_disjoint_pair() -> Topology {
    Topology::new_linked(4, ACCEPTORS, &[&[5], &[6]], ALL_BATCHES)
}

fn list_walked_topologies() -> [Topology; 4] {
    [
        create_disjoint_pair(),
        // The linker and the participants are the acceptors, and timeline 3 takes part in both members.
        Topology::new_linked(1, ACCEPTORS, &[&[2, 3], &[3]], ALL_BATCHES),
        Topology::new_linked(3, ACCEPTORS, &[&[1], &[1, 4]], ALL_BATCHES),
        Topology::new_linked(2, ACCEPTORS, &[&[4], &[4, 5], &[1]], &[&[0, 1], &[1, 2], &[0], &[2], &[0, 1, 2]]),
    ]
}

/// One member, in a topology whose linker and participant are also the acceptors of ballot 0 if `is_colocated`.
fn create_single(is_colocated: bool, batches: &[&[usize]]) -> Topology {
    let (linker, participant) = if is_colocated { (1, 2) } else { (4, 5) };
    Topology::new_linked(linker, ACCEPTORS, &[&[participant]], batches)
}

#[test]
fn ballot_0_is_safe_for_every_subset_of_members() {
    check_exhaustively(Protocol::new(Topology::new_linked(4, ACCEPTORS, &[&[5], &[6]], &ALL_BATCHES[..3]), 0, 0));
}

#[test]
fn ballot_0_is_safe_through_leader_changes() {
    check_exhaustively(Protocol::new(create_single(false, &[&[0], &[0]]), 0, 2).without_lingering_leaders());
}

#[test]
fn recovery_is_safe() {
    check_exhaustively(Protocol::new(create_single(false, &[&[0]]), 1, 0));
    check_exhaustively(Protocol::new(create_single(true, &[&[0]]), 1, 0));
}

#[test]
#[ignore = "takes up to half a minute"]
fn recovery_is_safe_for_a_batch_of_two() {
    check_exhaustively(Protocol::new(Topology::new_linked(4, ACCEPTORS, &[&[5], &[6]], &[&[0, 1]]), 1, 0));
}

#[test]
#[ignore = "takes a minute"]
fn recovery_is_safe_when_a_timeline_is_in_both_members() {
    check_exhaustively(Protocol::new(Topology::new_linked(1, ACCEPTORS, &[&[2], &[2]], &[&[0, 1]]), 1, 0));
}

#[test]
#[ignore = "takes a minute"]
fn competing_recoveries_are_safe() {
    check_exhaustively(Protocol::new(create_single(false, &[&[0]]), 2, 0));
}

#[test]
#[ignore = "takes minutes"]
fn recovery_is_safe_through_a_crash() {
    check_exhaustively(Protocol::new(create_single(false, &[&[0], &[0]]), 1, 1).without_lingering_leaders());
}

#[test]
fn walks_are_safe_and_end_forgotten() {
    list_walked_topologies().into_iter().for_each(|topology| check_walks(topology, 0..5_000, &GOALS));
}

#[test]
#[ignore = "takes minutes"]
fn many_walks_are_safe_and_end_forgotten() {
    list_walked_topologies().into_iter().for_each(|topology| check_walks(topology, 5_000..100_000, &GOALS));
}

#[test]
fn linking_twice_splits_the_decision() {
    assert_walk_violates(ONE_BATCH, create_disjoint_pair().with_bug(Bug::LinksTwice));
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::LinksTwice));
}

#[test]
fn recovering_an_undurable_batch_splits_the_decision() {
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::RecoversUndurableBatch));
}

#[test]
fn accepting_ballots_of_a_linked_member_splits_the_decision() {
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::AcceptsMemberBallots));
}

#[test]
fn ignoring_the_records_of_members_splits_the_decision() {
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::IgnoresMembersInBallot0));
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::IgnoresMembersInRecovery));
}

#[test]
fn accepting_ballot_0_after_forgetting_a_member_misleads_the_learner() {
    let topology = create_single(false, &[&[0]]).with_bug(Bug::IgnoresForgottenMembers);
    assert_walk_violates(TRUE_CONCLUSION, topology.clone());
    assert_search_violates(TRUE_CONCLUSION, Protocol::new(topology, 1, 0));
}

#[test]
fn finishing_with_a_member_before_its_batch_splits_the_decision() {
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::FinishesLinkedMember));
    assert_walk_violates(AGREEMENT, create_disjoint_pair().with_bug(Bug::AbortsBatchWithMember));
}

#[test]
fn dropping_amendments_is_detected() {
    assert_walk_violates(AMENDMENT, create_disjoint_pair().with_bug(Bug::DropsAmendments));
}

#[test]
fn never_finishing_with_a_member_leaks_its_records() {
    assert_walk_violates(FORGOTTEN, create_disjoint_pair().with_bug(Bug::NeverFinishesMember));
}
