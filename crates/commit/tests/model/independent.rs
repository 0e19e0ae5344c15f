//! One attempt that is neither a member nor a batch.

use crate::{bugs::Bug, checks::*, properties::*, protocol::Protocol, topology::Topology};

/// The participants are the timelines from 1, and 3 is a witness unless there are three participants.
const PARTICIPANTS_FIRST: [u32; 3] = [1, 2, 3];
const WITNESS_FIRST: [u32; 3] = [3, 1, 2];

fn create_pair(acceptors: [u32; 3]) -> Topology {
    Topology::new_independent(2, acceptors)
}

fn inject_bug(bug: Bug, recovery_count: u8) -> Protocol {
    Protocol::new(create_pair(PARTICIPANTS_FIRST).with_bug(bug), recovery_count, 1)
}

#[test]
fn ballot_0_is_safe_through_leader_changes() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 0, 3));
    check_exhaustively(Protocol::new(create_pair(WITNESS_FIRST), 0, 3));
    check_exhaustively(Protocol::new(Topology::new_independent(3, PARTICIPANTS_FIRST), 0, 1));
}

#[test]
fn recovery_is_safe() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 1, 0));
    check_exhaustively(Protocol::new(create_pair(WITNESS_FIRST), 1, 0));
}

#[test]
fn recovery_is_safe_through_a_crash() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 1, 1).without_lingering_leaders());
}

#[test]
fn recovery_is_safe_with_a_deposed_leader() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 1, 1));
}

#[test]
#[ignore = "takes 10 s"]
fn competing_recoveries_are_safe() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 2, 0));
}

#[test]
#[ignore = "takes minutes"]
fn competing_recoveries_are_safe_through_a_crash() {
    check_exhaustively(Protocol::new(create_pair(PARTICIPANTS_FIRST), 2, 1).without_lingering_leaders());
}

#[test]
fn walks_are_safe_and_end_forgotten() {
    let goals = [BALLOT_0_COMMITS, REFUSAL_ABORTS, RECOVERY_COMMITS, RECOVERY_ABORTS, LATE_RECOVERY_ABORTS];
    check_walks(Topology::new_independent(3, [4, 1, 2]), 0..5_000, &goals);
}

#[test]
fn ignoring_gates_commits_without_a_vote() {
    assert_search_violates(VALIDITY, inject_bug(Bug::IgnoresGates, 0));
}

#[test]
fn omitting_the_clock_prepares_twice() {
    assert_search_violates(AT_MOST_ONCE, inject_bug(Bug::OmitsClock, 0));
}

#[test]
fn skipping_empty_entries_misleads_the_learner() {
    assert_search_violates(TRUE_CONCLUSION, inject_bug(Bug::SkipsEmptyEntries, 0));
}

#[test]
fn dropping_acceptor_records_splits_the_decision() {
    assert_search_violates(AGREEMENT, inject_bug(Bug::DropsAcceptorRecords, 1).without_lingering_leaders());
}
