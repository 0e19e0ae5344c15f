//! Timelines without a trusted majority, and the operator's acceptance of a rollback.

use vatline_model::admin::replication::{DiskState, StaleReason, UnverifiedReason};

use crate::{harness::Disk, *};

const COPIED: DiskState = DiskState::Unverified(UnverifiedReason::Copied);

pub fn copy_disk(cluster: &mut Cluster, node: NodeId) -> Disk {
    cluster.get_machine(node).disk.duplicate()
}

pub fn get_step_count(cluster: &Cluster) -> u64 {
    cluster.timelines[&TIMELINE].acknowledged_step_count
}

pub fn commit_steps(cluster: &mut Cluster) {
    cluster.step_probability = 0.05;
    cluster.wait_for_commits(ms(5_000));
    cluster.run_for(ms(300));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(2_000));
}

/// Stops `node`, and gives it `old_disk`, or a current copy of its own.
pub fn install_copy(cluster: &mut Cluster, node: NodeId, old_disk: Option<Disk>) {
    cluster.kill_node(node);
    let machine = cluster.get_machine(node);
    machine.disk = old_disk.unwrap_or_else(|| machine.disk.duplicate());
    machine.is_disk_copied = true;
}

#[track_caller]
pub fn assert_leaderless(cluster: &mut Cluster) {
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.find_leader(TIMELINE), None);
}

/// Accepts the rollback, and checks that the next leader has exactly `step_count` steps.
#[track_caller]
pub fn accept_rollback_to(cluster: &mut Cluster, step_count: u64) {
    cluster.timelines.get_mut(&TIMELINE).unwrap().roll_back(step_count);
    cluster.accept_rollback();
    cluster.run_until(ms(5_000), |cluster| cluster.find_leader(TIMELINE).is_some());
    assert_eq!(cluster.describe_replica(cluster.find_leader(TIMELINE).unwrap(), TIMELINE).turn_count, step_count);
}

/// Cuts the power of all nodes, and checks that they recover without an operator.
pub fn verify_after_power_loss(mut cluster: Cluster) {
    cluster.run_for(ms(100));
    Vec::from_iter(cluster.machines.keys().copied()).into_iter().for_each(|node| cluster.crash_node(node));
    cluster.step_probability = 0.05;
    cluster.heal_faults();
    cluster.verify_replicas();
    assert!(cluster.replicators().all(|(_, replicator)| replicator.get_disk_state() == DiskState::Trusted));
}

#[test]
fn two_old_copies_never_vote_beside_a_node_that_has_been_down_since() {
    for is_accepted in [false, true] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        [NODE_3, NODE_2, NODE_1].into_iter().for_each(|node| cluster.kill_node(node));
        let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
        let step_count = get_step_count(&cluster);
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        commit_steps(&mut cluster);
        cluster.kill_node(NODE_1);
        let current_disk = copy_disk(&mut cluster, NODE_1);
        copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
        // The state is first replayed from the log, and then read from a checkpoint.
        for duration in [ms(100), ms(5_000), ms(5_000)] {
            [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
            cluster.heal_faults();
            cluster.run_for(duration);
            assert_eq!(cluster.sum_counter(|report| report.elections_total), 0);
            assert_eq!(cluster.get_replicator(NODE_1).get_disk_state(), COPIED);
            assert!(!cluster.get_machine(NODE_1).is_disk_copied);
        }
        if is_accepted {
            accept_rollback_to(&mut cluster, step_count);
        } else {
            cluster.crash_node(NODE_1);
            cluster.get_machine(NODE_1).disk = current_disk;
        }
        verify_after_power_loss(cluster);
    }
}

/// Returns a cluster on three old copies, and the step count of the most recent one, which node 3 has.
fn start_cluster_on_three_copies() -> (Cluster, u64) {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2, NODE_3].map(|node| {
        commit_steps(&mut cluster);
        (node, copy_disk(&mut cluster, node))
    });
    let step_count = get_step_count(&cluster);
    commit_steps(&mut cluster);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    cluster.heal_faults();
    assert_leaderless(&mut cluster);
    assert!(matches!(cluster.get_replicator(NODE_1).get_disk_state(), DiskState::Stale(StaleReason::Peer(_))));
    (cluster, step_count)
}

#[test]
fn most_recent_copy_wins_although_nodes_restart_during_the_acceptance() {
    for stopped_nodes in [&[NODE_1, NODE_2][..], &[NODE_3], &[NODE_1, NODE_2, NODE_3]] {
        let (mut cluster, step_count) = start_cluster_on_three_copies();
        cluster.timelines.get_mut(&TIMELINE).unwrap().roll_back(step_count);
        let acceptance = cluster.plan_acceptance();
        cluster.send_acceptance(&acceptance, &[NODE_1, NODE_2]);
        cluster.run_for(ms(100));
        stopped_nodes.iter().for_each(|&node| cluster.kill_node(node));
        for &node in stopped_nodes {
            assert_leaderless(&mut cluster);
            cluster.start_node(node);
        }
        assert_leaderless(&mut cluster);
        assert_eq!(cluster.get_replicator(NODE_1).list_interrupted_timelines(), [TIMELINE]);
        accept_rollback_to(&mut cluster, step_count);
        verify_after_power_loss(cluster);
    }
}

#[test]
fn acceptance_loads_few_replicas_at_a_time_and_the_most_recent_copy_of_each_wins() {
    const TIMELINE_COUNT: u32 = 20;
    // The reinstatement is replayed from the log after the first delay, and read from a checkpoint after the second.
    for restart_delay in [None, Some(ms(100)), Some(ms(2_000))] {
        let mut cluster = start_idle_cluster(3, TIMELINE_COUNT, |config| {
            (config.max_active_replica_count, config.max_campaign_count) = (4, 24);
        });
        let copies = [NODE_1, NODE_2, NODE_3].map(|node| {
            commit_steps(&mut cluster);
            (node, copy_disk(&mut cluster, node))
        });
        let step_counts = Vec::from_iter(cluster.timelines.values().map(|history| history.acknowledged_step_count));
        commit_steps(&mut cluster);
        copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
        cluster.heal_faults();
        assert_leaderless(&mut cluster);
        cluster.timelines.values_mut().zip(&step_counts).for_each(|(history, &count)| history.roll_back(count));
        cluster.accept_rollback();
        if let Some(delay) = restart_delay {
            cluster.run_for(delay);
            [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
            cluster.heal_faults();
        }
        let idle_count = cluster.sum_counter(|report| report.idle_replica_count);
        assert!(idle_count >= 3 * 5, "idle_count={idle_count} restart_delay={restart_delay:?}");
        cluster.wait_until_settled(ms(60_000));
        for (timeline, step_count) in (0..).map(TimelineId).zip(step_counts) {
            assert_eq!(
                cluster.describe_replica(cluster.find_leader(timeline).unwrap(), timeline).turn_count,
                step_count
            );
        }
        cluster.step_probability = 0.05;
        cluster.verify_replicas();
    }
}

#[test]
fn reinstated_timeline_yields_its_slot_without_the_delay_of_a_deactivation() {
    const TIMELINE_COUNT: u32 = 200;
    let mut cluster = start_idle_cluster(3, TIMELINE_COUNT, |config| {
        (config.min_active_replica_count, config.max_active_replica_count) = (0, 4);
    });
    cluster.config.max_campaign_count = 24;
    [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| install_copy(&mut cluster, node, None));
    cluster.heal_faults();
    assert_leaderless(&mut cluster);
    cluster.accept_rollback();
    let mut leaderless_timelines = Vec::from_iter((0..TIMELINE_COUNT).map(TimelineId));
    let start_time = cluster.now;
    cluster.run_until(ms(120_000), |cluster| {
        leaderless_timelines.retain(|&timeline| cluster.find_leader(timeline).is_none());
        for node in [NODE_1, NODE_2, NODE_3] {
            while let Some(timeline) = cluster.get_replicator(node).poll_unused_timeline() {
                cluster.get_replicator(node).deactivate_timeline(timeline, None);
            }
        }
        leaderless_timelines.is_empty()
    });
    // It takes over 20 rounds of activations, and the shortest delay of a deactivation is 1.875 s.
    let duration = cluster.now - start_time;
    assert!(duration < ms(35_000), "duration={duration:?}");
}

#[test]
fn node_that_crashes_during_the_acceptance_is_awaited_until_the_operator_omits_it() {
    for is_omitted in [false, true] {
        let (mut cluster, step_count) = start_cluster_on_three_copies();
        cluster.timelines.get_mut(&TIMELINE).unwrap().roll_back(step_count);
        let acceptance = cluster.plan_acceptance();
        cluster.send_acceptance(&acceptance, &[NODE_3]);
        cluster.run_for(ms(100));
        cluster.kill_node(NODE_3);
        cluster.send_acceptance(&acceptance, &[NODE_1, NODE_2]);
        assert_leaderless(&mut cluster);
        assert_eq!(cluster.get_replicator(NODE_1).list_interrupted_timelines(), [TIMELINE]);
        if is_omitted {
            let step_count = cluster.describe_replica(NODE_2, TIMELINE).turn_count;
            accept_rollback_to(&mut cluster, step_count);
        }
        verify_after_power_loss(cluster);
    }
}

#[test]
fn any_majority_recovers_from_a_power_loss_after_a_completed_acceptance() {
    let nodes = [NODE_1, NODE_2, NODE_3];
    for absent_node in nodes {
        let (mut cluster, step_count) = start_cluster_on_three_copies();
        accept_rollback_to(&mut cluster, step_count);
        commit_steps(&mut cluster);
        nodes.into_iter().for_each(|node| cluster.crash_node(node));
        nodes.into_iter().filter(|&node| node != absent_node).for_each(|node| cluster.start_node(node));
        commit_steps(&mut cluster);
        verify_after_power_loss(cluster);
    }
}

#[test]
fn most_recent_of_three_copies_wins_even_if_it_is_accepted_last() {
    let (mut cluster, step_count) = start_cluster_on_three_copies();
    let acceptance = cluster.plan_acceptance();
    cluster.send_acceptance(&acceptance, &[NODE_1, NODE_2]);
    assert_leaderless(&mut cluster);
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

#[test]
fn accepted_copies_follow_a_running_replica_and_supersede_an_absent_one() {
    for is_absent in [false, true] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
        let old_step_count = get_step_count(&cluster);
        commit_steps(&mut cluster);
        copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
        cluster.heal_faults();
        if is_absent {
            cluster.kill_node(NODE_3);
        }
        assert_leaderless(&mut cluster);
        let step_count = if is_absent { old_step_count } else { get_step_count(&cluster) };
        accept_rollback_to(&mut cluster, step_count);
        if is_absent {
            cluster.start_node(NODE_3);
            let expected = DiskState::Stale(StaleReason::MissedRollback);
            cluster.run_until(ms(100), |cluster| cluster.get_replicator(NODE_3).get_disk_state() == expected);
        }
        verify_after_power_loss(cluster);
    }
}

#[test]
fn original_of_an_accepted_copy_is_stale() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2, NODE_3].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    commit_steps(&mut cluster);
    let abandoned_disk = copy_disk(&mut cluster, NODE_1);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    cluster.heal_faults();
    accept_rollback_to(&mut cluster, step_count);
    cluster.run_for(ms(1_000));
    cluster.kill_node(NODE_1);
    cluster.get_machine(NODE_1).disk = abandoned_disk;
    cluster.start_node(NODE_1);
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.describe_replica(NODE_1, TIMELINE).turn_count, step_count);
    verify_after_power_loss(cluster);
}

pub fn replace_disk(cluster: &mut Cluster, node: NodeId, seed: u64) {
    cluster.kill_node(node);
    cluster.get_machine(node).disk = Disk::new(seed);
    cluster.heal_faults();
    commit_steps(cluster);
    cluster.wait_until_settled(ms(5_000));
}

#[test]
fn abandoned_disk_is_stale_although_the_accepted_copies_have_never_met_it() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    // The second disk has followed the first rollback, and misses only the second.
    for seed in [9, 10] {
        replace_disk(&mut cluster, NODE_3, seed);
        cluster.kill_node(NODE_3);
        copies.iter().for_each(|(node, disk)| install_copy(&mut cluster, *node, Some(disk.duplicate())));
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        accept_rollback_to(&mut cluster, step_count);
        cluster.start_node(NODE_3);
        let expected = DiskState::Stale(StaleReason::MissedRollback);
        cluster.run_until(ms(100), |cluster| cluster.get_replicator(NODE_3).get_disk_state() == expected);
        cluster.wait_until_settled(ms(5_000));
    }
    verify_after_power_loss(cluster);
}

#[test]
fn accepted_copy_replaces_an_empty_disk_however_often_it_was_copied() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    for seed in [9, 10] {
        cluster.kill_node(NODE_3);
        cluster.get_machine(NODE_3).disk = Disk::new(seed);
        commit_steps(&mut cluster);
        for _ in 0..2 {
            install_copy(&mut cluster, NODE_2, None);
            cluster.heal_faults();
            assert_leaderless(&mut cluster);
        }
        let step_count = get_step_count(&cluster);
        accept_rollback_to(&mut cluster, step_count);
        cluster.wait_until_settled(ms(5_000));
    }
    verify_after_power_loss(cluster);
}

#[test]
fn accepted_copies_do_not_revive_a_timeline_that_has_moved() {
    let mut cluster = start_idle_cluster(6, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    start_move(&mut cluster, 1, &[4, 5, 6]);
    cluster.wait_until_settled(ms(10_000));
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    cluster.heal_faults();
    cluster.accept_rollback();
    cluster.run_for(ms(5_000));
    for node in [NODE_1, NODE_2] {
        let report = cluster.get_replicator(node).get_report();
        assert_eq!((report.elections_total, report.replica_count), (0, 0));
    }
    verify_after_power_loss(cluster);
}

/// New hosts can get the configuration that `cluster init` wrote, with its permits, and copies of the data directories.
#[test]
fn founding_permits_beside_copies_do_not_found_the_directory_again() {
    let (mut cluster, nodes) = (start_idle_cluster(3, 1, |_| {}), [NODE_1, NODE_2, NODE_3]);
    commit_steps(&mut cluster);
    nodes.into_iter().for_each(|node| install_copy(&mut cluster, node, None));
    cluster.heal_faults();
    nodes.into_iter().for_each(|node| cluster.get_replicator(node).cover_directory());
    assert_leaderless(&mut cluster);
    assert!(cluster.replicators().all(|(_, replicator)| replicator.has_stored_replica()));
    let step_count = get_step_count(&cluster);
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

#[test]
fn copy_that_an_earlier_release_has_not_finished_checking_is_unverified() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.kill_node(node));
    // The encoding of `Record::DiskCopied(true)`.
    cluster.get_machine(NODE_2).disk.append_record(&[6, 1]);
    cluster.start_node(NODE_2);
    assert_leaderless(&mut cluster);
    assert_eq!(cluster.get_replicator(NODE_2).get_disk_state(), COPIED);
    verify_after_power_loss(cluster);
}

/// A limit of the fault model: node 1 is down and node 2 has lost synced writes, so two of three replicas are faulty.
/// Nodes 2 and 3 have the same bytes as if those writes had never happened, and must then serve.
#[test]
#[should_panic(expected = "lost steps")]
fn undetectable_rollback_loses_commits_while_its_only_witness_is_down() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.kill_node(NODE_3);
    let snapshot = copy_disk(&mut cluster, NODE_2);
    commit_steps(&mut cluster);
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.get_machine(NODE_2).disk = snapshot;
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(ms(5_000));
}

#[test]
fn second_acceptance_reinstates_no_abandoned_log() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    (0..3).for_each(|_| commit_steps(&mut cluster));
    cluster.kill_node(NODE_3);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
    accept_rollback_to(&mut cluster, step_count);
    verify_second_acceptance(cluster);
}

#[test]
fn second_acceptance_reinstates_the_only_replica_of_a_timeline_on_the_omitted_node() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.create_timelines(1, &[NODE_3]);
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    (0..3).for_each(|_| commit_steps(&mut cluster));
    cluster.kill_node(NODE_3);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
    accept_rollback_to(&mut cluster, step_count);
    cluster.run_for(ms(2_000));
    install_copy(&mut cluster, NODE_2, None);
    for _ in 0..2 {
        cluster.heal_faults();
        assert_leaderless(&mut cluster);
        assert_eq!(cluster.find_leader(TimelineId(1)), None);
        install_copy(&mut cluster, NODE_3, None);
    }
    cluster.heal_faults();
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

#[test]
fn second_acceptance_reinstates_no_abandoned_move_to_omitted_nodes() {
    let mut cluster = start_idle_cluster(5, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    start_move(&mut cluster, 1, &[3, 4, 5]);
    cluster.wait_until_settled(ms(10_000));
    (0..3).for_each(|_| commit_steps(&mut cluster));
    [3, 4, 5].into_iter().for_each(|id| cluster.kill_node(NodeId(id)));
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
    accept_rollback_to(&mut cluster, step_count);
    verify_second_acceptance(cluster);
}

#[test]
fn second_acceptance_reinstates_no_original_of_an_accepted_copy() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2, NODE_3].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    (0..3).for_each(|_| commit_steps(&mut cluster));
    let original = copy_disk(&mut cluster, NODE_3);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    cluster.heal_faults();
    accept_rollback_to(&mut cluster, step_count);
    cluster.run_for(ms(1_000));
    cluster.kill_node(NODE_3);
    cluster.get_machine(NODE_3).disk = original;
    verify_second_acceptance(cluster);
}

/// Commits on nodes 1 and 2, and checks that this survives an acceptance in which all other nodes take part.
fn verify_second_acceptance(mut cluster: Cluster) {
    commit_steps(&mut cluster);
    install_copy(&mut cluster, NODE_2, None);
    cluster.heal_faults();
    assert_leaderless(&mut cluster);
    let step_count = get_step_count(&cluster);
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

#[test]
fn second_acceptance_reinstates_the_omitted_majority_of_a_timeline() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copy = copy_disk(&mut cluster, NODE_1);
    commit_steps(&mut cluster);
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.kill_node(node));
    install_copy(&mut cluster, NODE_1, Some(copy));
    cluster.start_node(NODE_1);
    cluster.accept_rollback();
    cluster.heal_faults();
    assert_leaderless(&mut cluster);
    let step_count = get_step_count(&cluster);
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

#[test]
fn disk_of_another_rollback_to_the_same_copies_neither_votes_nor_makes_a_peer_stale() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2, NODE_3].map(|node| (node, copy_disk(&mut cluster, node)));
    let step_count = get_step_count(&cluster);
    for copies in [&copies[..], &copies[..2]] {
        cluster.kill_node(NODE_3);
        copies.iter().for_each(|(node, disk)| install_copy(&mut cluster, *node, Some(disk.duplicate())));
        copies.iter().for_each(|(node, _)| cluster.start_node(*node));
        accept_rollback_to(&mut cluster, step_count);
        copies.iter().for_each(|_| commit_steps(&mut cluster));
    }
    cluster.kill_node(NODE_2);
    cluster.start_node(NODE_3);
    assert_leaderless(&mut cluster);
    assert_eq!(cluster.get_replicator(NODE_1).get_disk_state(), DiskState::Trusted);
    verify_after_power_loss(cluster);
}
