//! The harness checks each confirmation, and the clock of each new leader. These tests set up the cases.

use vatline_model::Timelines;

use crate::*;

/// Node 1 has confirmed a fence with node 2 alone, and has no entry with such a clock.
fn confirm_without_node_3(node_count: u32) -> Cluster {
    let mut cluster = start_idle_cluster(node_count, 1, |_| {});
    cluster.cut_links.insert((NODE_1, NODE_3));
    cluster.wait_for_confirmation(NODE_1, TIMELINE, ms(20));
    cluster.heal_faults();
    cluster
}

#[test]
fn confirmations_need_two_frames_and_no_entry_or_sync() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.wait_for_confirmation(NODE_1, TIMELINE, ms(20));
    cluster.run_for(ms(20));
    let entry_count = cluster.sum_counter(|report| report.entries_proposed_total);
    cluster.machines.values_mut().for_each(|machine| machine.is_disk_stalled = true);
    cluster.frame_count = 0;
    (0..50).for_each(|_| cluster.wait_for_confirmation(NODE_1, TIMELINE, ms(3)));
    // Six frames can be heartbeats.
    assert!((100..=106).contains(&cluster.frame_count), "frame_count={}", cluster.frame_count);
    assert_eq!(cluster.sum_counter(|report| report.entries_proposed_total), entry_count);
}

#[test]
fn silent_follower_delays_a_confirmation_by_a_few_round_trips() {
    for follower in [NODE_2, NODE_3] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        (0..10).for_each(|_| cluster.wait_for_confirmation(NODE_1, TIMELINE, ms(20)));
        cluster.get_machine(follower).is_paused = true;
        (0..10).for_each(|_| cluster.wait_for_confirmation(NODE_1, TIMELINE, ms(12)));
    }
}

#[test]
fn next_leader_learns_the_fence_from_a_voter_that_has_restarted() {
    // The longer time includes a checkpoint.
    for uptime in [ms(0), ms(3_000)] {
        let mut cluster = confirm_without_node_3(3);
        cluster.run_for(uptime);
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
        cluster.start_node(NODE_2);
        cluster.run_until(ms(5_000), |cluster| cluster.find_leader(TIMELINE).is_some());
    }
}

#[test]
fn successor_learns_the_fence_from_its_voters() {
    let mut cluster = confirm_without_node_3(3);
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_3));
    cluster.run_until(ms(100), |cluster| cluster.find_leader(TIMELINE) == Some(NODE_3));
}

#[test]
fn fence_outlives_the_voters_that_accepted_it() {
    let mut cluster = confirm_without_node_3(4);
    start_move(&mut cluster, 1, &[1, 3, 4]);
    cluster.wait_until_settled(ms(5_000));
    cluster.kill_node(NODE_1);
    cluster.run_until(ms(1_000), |cluster| cluster.find_leader(TIMELINE).is_some());
}

#[test]
fn deposed_leader_is_not_confirmed() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.get_machine(NODE_1).is_paused = true;
    cluster.run_for(ms(3_000));
    // It loses the messages of the election, and still leads.
    cluster.cut_node(NODE_1);
    cluster.get_machine(NODE_1).is_paused = false;
    cluster.run_for(ms(3));
    cluster.heal_faults();
    let fence = cluster.request_confirmation(NODE_1, TIMELINE);
    cluster.run_until(ms(5), |cluster| cluster.find_leader(TIMELINE) != Some(NODE_1));
    assert!(cluster.timelines[&TIMELINE].confirmed_fence < fence);
}

#[test]
fn leader_and_one_follower_are_no_majority_of_four_voters() {
    let mut cluster = start_idle_cluster(4, 1, |_| {});
    let follower = cluster.get_replicator(NODE_1).choose_quorum_follower(TIMELINE).unwrap();
    cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &[NODE_1, follower.node, NodeId(4)]);
    cluster.run_until(ms(3_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).voters.len() == 4);
    assert!(!cluster.get_replicator(NODE_1).has_majority_with(TIMELINE, follower));
}

#[test]
fn leader_and_one_of_two_voters_of_a_host_are_no_majority() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let follower = cluster.get_replicator(NODE_1).choose_quorum_follower(TIMELINE).unwrap();
    cluster.add_node(follower.node.with_shard(1));
    let target = [NODE_1, NODE_2, NODE_3].map(|node| node.with_shard((node == follower.node).into()));
    cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &target);
    cluster.run_until(ms(3_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).voters.len() == 4);
    assert!(!cluster.get_replicator(NODE_1).has_majority_with(TIMELINE, follower));
}

#[test]
fn restarted_follower_confirms_no_leader_that_has_not_checked_its_disk() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let follower = cluster.get_replicator(NODE_1).choose_quorum_follower(TIMELINE).unwrap();
    assert!(cluster.get_replicator(follower.node).is_following(TIMELINE, follower));
    cluster.crash_node(follower.node);
    cluster.cut_node(follower.node);
    cluster.start_node(follower.node);
    cluster.run_until(ms(10_000), |cluster| cluster.get_replicator(follower.node).is_ready());
    assert!(!cluster.get_replicator(follower.node).is_following(TIMELINE, follower));
}

#[test]
fn idle_timeline_has_no_leadership_to_confirm() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let follower = cluster.get_replicator(NODE_1).choose_quorum_follower(TIMELINE).unwrap();
    cluster.get_replicator(NODE_1).deactivate_timeline(TIMELINE, None);
    assert!(!cluster.get_replicator(NODE_1).has_majority_with(TIMELINE, follower));
}
