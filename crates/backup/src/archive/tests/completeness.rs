//! Which reports prove a timeline complete.

use vatline_replication::{ReplicaReport, ReplicaRole, ReplicaRole::*};

use super::*;
use crate::archive::{format::Index, progress::Progress};

const LEADER: ReplicaRole = Leader { entry_index: 5, pending_clock: None };
const IDLE: ReplicaRole = Idle { entry_index: 5 };

/// Each report has a node, its fence, a term and a role. The archive has the entries up to 5.
fn find_complete_clock(reports: &[(u32, u64, u64, ReplicaRole)]) -> u64 {
    let mut progress = Progress::default();
    for &(node, fence, term, role) in reports {
        let report = ReplicaReport { term, role, voters: (1..=3).map(NodeId).collect() };
        let header = CaptureHeader { fence: Timestamp(fence), is_full: true, ..CaptureHeader::default() };
        progress
            .add_index(NodeId(node), &Index { header, reports: vec![(TIMELINE, Some(report))], ..Index::default() });
        progress.update_clocks(|_| Some(5));
    }
    progress.timelines[&TIMELINE].complete.clock.0
}

#[test]
fn a_leader_needs_a_majority_without_a_later_term() {
    assert_eq!(find_complete_clock(&[(1, 20, 1, LEADER)]), 0);
    assert_eq!(find_complete_clock(&[(2, 20, 1, Follower), (3, 20, 1, Follower)]), 0);
    assert_eq!(find_complete_clock(&[(1, 20, 1, LEADER), (2, 10, 1, Follower)]), 10);
    assert_eq!(find_complete_clock(&[(1, 20, 1, LEADER), (2, 30, 1, Follower), (3, 30, 1, Follower)]), 20);
    // The deposed leader still reaches the archive, and its successor on node 3 does not.
    assert_eq!(
        find_complete_clock(&[(1, 10, 1, LEADER), (2, 10, 1, Follower), (2, 30, 2, Follower), (1, 30, 1, LEADER)]),
        10
    );
}

#[test]
fn uncommitted_writes_and_missing_entries_limit_the_proof() {
    let follower = (2, 20, 1, Follower);
    assert_eq!(
        find_complete_clock(&[follower, (1, 20, 1, Leader { entry_index: 5, pending_clock: Some(Timestamp(8)) })]),
        7
    );
    assert_eq!(find_complete_clock(&[follower, (1, 20, 1, Leader { entry_index: 6, pending_clock: None })]), 0);
}

#[test]
fn an_idle_majority_needs_no_leader() {
    assert_eq!(find_complete_clock(&[(1, 20, 1, IDLE), (2, 30, 1, IDLE)]), 20);
    assert_eq!(find_complete_clock(&[(1, 20, 1, IDLE), (2, 30, 2, Follower)]), 0);
}

#[test]
fn only_disks_that_cover_a_vat_prove_that_it_has_not_started() {
    let founders = [1, 2, 3].map(NodeId);
    for (first_covered_vat, fence, expected) in [(7, 20, 20), (8, 20, 0), (u64::MAX, 20, 0), (7, 0, 0)] {
        let mut progress = Progress::default();
        let coverage = ReplicaReport { term: first_covered_vat, role: Follower, voters: Default::default() };
        let (fence, time) = (Timestamp(fence), Timestamp(20));
        let header = CaptureHeader { fence, time, is_full: true, ..CaptureHeader::default() };
        let index = Index { header, reports: vec![(ReplicaReport::COVERAGE_KEY, Some(coverage))], ..Index::default() };
        founders.iter().for_each(|&node| _ = progress.add_index(node, &index));
        let point = progress.find_unstarted_point(TIMELINE, &founders);
        assert_eq!([point.clock.0, point.time.0], [expected; 2], "first_covered_vat={first_covered_vat}");
    }
}
