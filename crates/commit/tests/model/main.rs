//! An exhaustive model of one attempt: commit, recovery and forgetting, on the production `Site` and `Learner`.
//!
//! Messages are lost, duplicated, reordered and arbitrarily late. Prepare requests arrive at any time, also again, and
//! validation passes or fails. The horizon rises and recoveries start at any time. A leader change loses the leader's
//! memory, and the deposed leader keeps running.
//!
//! An entry of the current leader commits at once, and an entry of a deposed leader never does. That covers a lagging
//! log: a later commit only delays messages, and a leader whose last entries are lost behaves like one that was deposed
//! before the first of them.

mod leader;
mod network;
mod properties;
mod protocol;
mod set;

use stateright::{Checker, HasDiscoveries, Model};

use crate::{
    leader::CallerBug,
    properties::{AGREEMENT, AT_MOST_ONCE, TRUE_CONCLUSION, VALIDITY},
    protocol::Protocol,
};

const THREAD_COUNT: usize = 4;
/// The participants are the timelines from 1, and 3 is a witness unless there are three participants.
const PARTICIPANTS_FIRST: [u32; 3] = [1, 2, 3];
const WITNESS_FIRST: [u32; 3] = [3, 1, 2];

fn create_protocol(
    participant_count: u32,
    acceptors: [u32; 3],
    recovery_count: u8,
    leader_change_count: u8,
) -> Protocol {
    Protocol {
        max_recovery_count: recovery_count,
        max_leader_change_count: leader_change_count,
        ..Protocol::new(participant_count, acceptors)
    }
}

fn check_exhaustively(protocol: Protocol) {
    let checker = protocol.checker().threads(THREAD_COUNT).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_bug_violates(bug: CallerBug, property: &'static str, protocol: Protocol) {
    let checker = Protocol { bug: Some(bug), ..protocol }.checker().threads(THREAD_COUNT);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("unique_state_count={}", checker.unique_state_count());
    checker.assert_any_discovery(property);
}

#[test]
fn ballot_0_is_safe_through_leader_changes() {
    check_exhaustively(create_protocol(2, PARTICIPANTS_FIRST, 0, 3));
    check_exhaustively(create_protocol(2, WITNESS_FIRST, 0, 3));
    check_exhaustively(create_protocol(3, PARTICIPANTS_FIRST, 0, 1));
}

#[test]
fn recovery_is_safe() {
    check_exhaustively(create_protocol(2, PARTICIPANTS_FIRST, 1, 0));
    check_exhaustively(create_protocol(2, WITNESS_FIRST, 1, 0));
}

#[test]
fn recovery_is_safe_through_a_crash() {
    check_exhaustively(Protocol { do_leaders_linger: false, ..create_protocol(2, PARTICIPANTS_FIRST, 1, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn recovery_is_safe_with_a_deposed_leader() {
    check_exhaustively(create_protocol(2, PARTICIPANTS_FIRST, 1, 1));
}

#[test]
#[ignore = "takes minutes"]
fn competing_recoveries_are_safe() {
    check_exhaustively(create_protocol(2, PARTICIPANTS_FIRST, 2, 0));
}

#[test]
#[ignore = "takes minutes"]
fn competing_recoveries_are_safe_through_a_crash() {
    check_exhaustively(Protocol { do_leaders_linger: false, ..create_protocol(2, PARTICIPANTS_FIRST, 2, 1) });
}

#[test]
fn ignoring_gates_commits_without_a_vote() {
    assert_bug_violates(CallerBug::IgnoresGates, VALIDITY, create_protocol(2, PARTICIPANTS_FIRST, 0, 1));
}

#[test]
fn omitting_the_clock_prepares_twice() {
    assert_bug_violates(CallerBug::OmitsClock, AT_MOST_ONCE, create_protocol(2, PARTICIPANTS_FIRST, 0, 1));
}

#[test]
fn skipping_empty_entries_misleads_the_learner() {
    assert_bug_violates(CallerBug::SkipsEmptyEntries, TRUE_CONCLUSION, create_protocol(2, PARTICIPANTS_FIRST, 0, 1));
}

#[test]
fn dropping_acceptor_records_splits_the_decision() {
    let protocol = Protocol { do_leaders_linger: false, ..create_protocol(2, PARTICIPANTS_FIRST, 1, 1) };
    assert_bug_violates(CallerBug::DropsAcceptorRecords, AGREEMENT, protocol);
}
