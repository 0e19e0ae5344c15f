use std::time::Duration;

use vatline_model::{LeaderStatus, Timelines, Urgency};

use crate::{harness::Disk, *};

fn get_serial(cluster: &mut Cluster, node: NodeId) -> u32 {
    let status = cluster.get_replicator(node).get_replica_status(TIMELINE).unwrap();
    status.membership.find_member(node).unwrap().id.serial
}

/// Lets nodes 1 and 2 commit without node 3. Then node 2 returns with `disk`, and node 1 is unreachable, so a vote
/// of node 2 would lose those commits.
fn check_rejoin(mut cluster: Cluster, disk: Disk, is_disk_copied: bool) {
    cluster.cut_node(NODE_3);
    cluster.run_for(ms(1_500));
    cluster.crash_node(NODE_2);
    cluster.cut_links.clear();
    cluster.cut_node(NODE_1);
    (cluster.get_machine(NODE_2).disk, cluster.get_machine(NODE_2).is_disk_copied) = (disk, is_disk_copied);
    for _ in 0..2 {
        cluster.start_node(NODE_2);
        cluster.run_for(ms(4_000));
        assert_eq!(cluster.find_leader(TIMELINE), None);
        cluster.crash_node(NODE_2);
    }
    cluster.heal_faults();
    cluster.verify_replicas();
    assert!(get_serial(&mut cluster, NODE_2) > 0);
}

#[test]
fn empty_disk_does_not_vote_and_rejoins() {
    check_rejoin(start_cluster(3, 3, |_| {}), Disk::new(9), false);
}

#[test]
fn deactivation_before_the_next_flush_does_not_skip_the_repair_of_an_empty_disk() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.crash_node(NODE_3);
    cluster.run_for(ms(2_000));
    cluster.get_machine(NODE_3).disk = Disk::new(9);
    // The test delivers the messages of this link, so that no flush follows the heartbeat that ends the suspicion.
    cluster.cut_links.insert((NODE_3, NODE_1));
    cluster.recorded_messages = Some(Vec::new());
    cluster.start_node(NODE_3);
    cluster.run_until(ms(2_000), |cluster| {
        let (now, messages) = (cluster.get_now(), cluster.recorded_messages.replace(Vec::new()).unwrap());
        let leader = cluster.get_replicator(NODE_1);
        for (_, _, encoded) in messages.iter().filter(|message| (message.0, message.1) == (NODE_3, NODE_1)) {
            leader.handle_message(now, NODE_3, postcard::from_bytes(encoded).unwrap());
        }
        leader.suspected_peers().all(|node| node != NODE_3)
    });
    cluster.get_replicator(NODE_1).deactivate_timeline(TIMELINE, None);
    cluster.heal_faults();
    cluster.run_for(ms(5_000));
    assert!(cluster.get_replicator(NODE_3).get_replica_status(TIMELINE).is_some_and(|status| status.is_voter));

    cluster.get_replicator(NODE_1).deactivate_timeline(TIMELINE, None);
    assert!(cluster.get_replicator(NODE_1).is_idle(TIMELINE));
}

#[test]
fn empty_disk_is_no_first_boot_to_a_node_without_the_replica() {
    let mut cluster = Cluster::new(1, 3, use_small_limits);
    cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
    cluster.run_until(ms(100), |cluster| cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).is_some());
    cluster.cut_node(NODE_3);
    cluster.wait_for_commits(ms(500));
    assert_eq!(cluster.get_replicator(NODE_3).get_leader_status(TIMELINE), LeaderStatus::NotHosted);
    check_rejoin(cluster, Disk::new(9), false);
}

#[test]
fn late_messages_do_not_recreate_a_replica_on_an_empty_disk() {
    let mut cluster = Cluster::new(1, 4, use_small_limits);
    cluster.recorded_messages = Some(Vec::new());
    // Node 2 gets one replica from an `InitialMembership`, and one from a snapshot.
    cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
    cluster.create_timelines(1, &get_nodes(&[1, 3, 4]));
    cluster.wait_for_commits(ms(500));
    cluster.get_replicator(NODE_1).reconfigure(TimelineId(1), 1, &get_nodes(&[1, 2, 3]));
    cluster.run_for(ms(1_000));
    assert_eq!(cluster.get_replicator(NODE_2).replicas().count(), 2);

    // Without node 3, no leader can add node 2 again.
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.get_machine(NODE_2).disk = Disk::new(9);
    cluster.start_node(NODE_2);
    cluster.run_for(ms(2_000));
    cluster.replay_messages();
    cluster.run_for(ms(2_000));
    assert_eq!(cluster.get_replicator(NODE_2).replicas().count(), 0);
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn nothing_commits_before_a_majority_has_synced() {
    for stalled in [[NODE_2, NODE_3], [NODE_1, NODE_2]] {
        let mut cluster = start_cluster(3, 1, |_| {});
        cluster.step_probability = 0.0;
        cluster.run_for(ms(200));
        let step_count = cluster.timelines[&TIMELINE].acknowledged_step_count;
        stalled.into_iter().for_each(|node| cluster.get_machine(node).is_disk_stalled = true);
        cluster.run_step(NODE_1, TIMELINE, Urgency::Immediate);
        cluster.run_for(ms(800));
        assert_eq!(cluster.timelines[&TIMELINE].acknowledged_step_count, step_count);
        cluster.get_machine(NODE_2).is_disk_stalled = false;
        cluster.run_until(ms(20), |cluster| cluster.timelines[&TIMELINE].acknowledged_step_count > step_count);
    }
}

#[test]
fn old_disk_is_caught_by_any_witness() {
    let mut cluster = start_cluster(3, 3, |_| {});
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    cluster.run_for(ms(600));
    check_rejoin(cluster, old_disk, false);
}

#[test]
fn copied_disk_waits_for_every_witness() {
    let mut cluster = start_cluster(3, 3, |_| {});
    cluster.cut_node(NODE_3);
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    check_rejoin(cluster, old_disk, true);
}

#[test]
fn leader_that_lost_its_last_sync_does_not_elect_a_shorter_log() {
    for is_disk_copied in [false, true] {
        let mut cluster = start_cluster(3, 1, |_| {});
        cluster.step_probability = 0.0;
        cluster.run_for(ms(1_100));
        let old_disk = cluster.get_machine(NODE_1).disk.duplicate();
        // Node 3 misses the step, and no message of node 1 after its sync arrives.
        cluster.cut_links.insert((NODE_1, NODE_3));
        let step_count = cluster.timelines[&TIMELINE].acknowledged_step_count;
        cluster.run_step(NODE_1, TIMELINE, Urgency::Immediate);
        cluster.run_for(ms(2));
        cluster.cut_links.insert((NODE_1, NODE_2));
        cluster.run_until(ms(20), |cluster| cluster.timelines[&TIMELINE].acknowledged_step_count > step_count);

        // Only node 2 has the step, and it does not campaign.
        cluster.get_replicator(NODE_2).begin_shutdown();
        cluster.crash_node(NODE_1);
        (cluster.get_machine(NODE_1).disk, cluster.get_machine(NODE_1).is_disk_copied) = (old_disk, is_disk_copied);
        cluster.run_for(ms(2));
        cluster.heal_faults();
        cluster.run_for(ms(3_000));
        cluster.crash_node(NODE_2);
        if is_disk_copied {
            cluster.crash_node(NODE_1);
            cluster.start_node(NODE_1);
            cluster.run_for(ms(3_000));
        }
        assert_eq!(
            (cluster.find_leader(TIMELINE), cluster.sum_counter(|report| report.old_disk_detections_total)),
            (None, 0)
        );
        cluster.heal_faults();
        cluster.step_probability = 0.05;
        cluster.verify_replicas();
    }
}

#[test]
fn old_disk_does_not_pass_by_restarting_in_isolation() {
    let mut cluster = start_cluster(3, 1, |_| {});
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    cluster.run_for(ms(100));
    cluster.cut_node(NODE_2);
    cluster.crash_node(NODE_2);
    cluster.get_machine(NODE_2).disk = old_disk;
    for _ in 0..30 {
        cluster.start_node(NODE_2);
        cluster.run_for(ms(20));
        cluster.crash_node(NODE_2);
    }
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.get_replicator(NODE_2).get_report().old_disk_detections_total, 1);
}

#[test]
fn reordered_rejections_remove_no_member() {
    let mut cluster = start_cluster(3, 10, |_| {});
    cluster.message_fault_probability = 0.2;
    cluster.run_for(ms(15_000));
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.sum_counter(|report| report.membership_changes_total), 0);
}

#[test]
fn current_copies_of_all_disks_need_an_acceptance_and_no_snapshot() {
    let mut cluster = start_cluster(3, 3, |_| {});
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.crash_node(node);
        cluster.get_machine(node).is_disk_copied = true;
    }
    cluster.heal_faults();
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.find_leader(TIMELINE), None);
    cluster.accept_rollback();
    cluster.verify_replicas();
    assert_eq!(cluster.sum_counter(|report| report.membership_changes_total), 0);
}

#[test]
fn copied_disk_catches_up_while_a_minority_of_the_other_voters_is_down() {
    let mut cluster = start_cluster(6, 1, use_small_limits);
    start_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
    cluster.wait_until_settled(ms(5_000));
    cluster.crash_node(NodeId(5));
    cluster.crash_node(NODE_2);
    cluster.get_machine(NODE_2).is_disk_copied = true;
    cluster.start_node(NODE_2);
    cluster.run_for(ms(3_000));
    assert!(get_serial(&mut cluster, NODE_2) > 0);

    start_move(&mut cluster, 2, &[1, 2, 3, 4, 6]);
    cluster.wait_until_settled(ms(5_000));
    cluster.run_for(ms(1_000));
    [NODE_1, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.wait_for_commits(ms(3_000));
}

/// `handle_return` follows the start of node 1 on its old disk.
fn check_return_of_two_old_disks(clock_lag: Duration, handle_return: fn(&mut Cluster)) {
    for are_copies in [false, true] {
        return_two_old_disks(are_copies, clock_lag, handle_return);
    }
}

/// Unless the old disks `are_copies`, they pass every local check.
fn return_two_old_disks(are_copies: bool, clock_lag: Duration, handle_return: fn(&mut Cluster)) {
    let mut cluster = start_cluster(3, 3, |_| {});
    let old_disks = [NODE_1, NODE_2].map(|node| {
        let disk = cluster.get_machine(node).disk.duplicate();
        cluster.crash_node(node);
        cluster.start_node(node);
        cluster.run_for(ms(2_000));
        (node, disk)
    });
    // After the empty disks, only the old disk of node 2 can object to that of node 1.
    let empty_disks = [NODE_1, NODE_2, NODE_3].map(|node| (node, Disk::new(9)));
    for (index, (node, disk)) in empty_disks.into_iter().chain(old_disks).enumerate() {
        let is_return = index == 3;
        cluster.crash_node(node);
        (cluster.get_machine(node).disk, cluster.get_machine(node).is_disk_copied) = (disk, are_copies && index >= 3);
        cluster.get_machine(node).start_clock_lag = if is_return { clock_lag } else { Duration::ZERO };
        cluster.start_node(node);
        if is_return {
            handle_return(&mut cluster);
        }
        cluster.run_for(ms(3_000));
        cluster.verify_replicas();
    }
}

#[test]
fn old_disk_does_not_refute_a_node_whose_replicas_are_all_newer() {
    check_return_of_two_old_disks(Duration::ZERO, |_| {});
}

#[test]
fn old_disk_does_not_refute_a_node_whose_clock_is_behind() {
    check_return_of_two_old_disks(ms(600_000), |_| {});
}

#[test]
fn old_disk_does_not_refute_a_node_that_restarted_before_it_had_caught_up() {
    check_return_of_two_old_disks(Duration::ZERO, |cluster| {
        cluster.run_until(ms(100), |cluster| cluster.get_replicator(NODE_1).is_ready());
        cluster.run_for(ms(5));
        cluster.crash_node(NODE_1);
        cluster.run_for(ms(10));
        cluster.start_node(NODE_1);
    });
}

#[test]
fn copy_of_a_sole_replica_waits_for_the_operator() {
    let mut cluster = Cluster::new(1, 2, |_| {});
    cluster.create_timelines(1, &[NODE_1]);
    cluster.wait_for_commits(ms(500));
    cluster.crash_node(NODE_2);
    for is_disk_copied in [false, true] {
        cluster.crash_node(NODE_1);
        cluster.get_machine(NODE_1).is_disk_copied = is_disk_copied;
        cluster.start_node(NODE_1);
        cluster.get_replicator(NODE_1).set_members(&[NODE_1, NODE_2], &[]);
        cluster.run_for(ms(5_000));
        assert_eq!(cluster.find_leader(TIMELINE).is_none(), is_disk_copied);
    }
    cluster.start_node(NODE_2);
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.find_leader(TIMELINE), None);
    cluster.accept_rollback();
    cluster.wait_for_commits(ms(1_000));
}

#[test]
fn copy_from_before_a_creation_does_not_found_the_timeline_again() {
    // The copy has no replica, or one whose peers have witnessed nothing since.
    for earlier_timeline_count in [0, 1] {
        let (mut cluster, founders) = (Cluster::new(1, 4, |_| {}), get_nodes(&[1, 2, 3]));
        cluster.step_probability = 0.0;
        cluster.create_timelines(earlier_timeline_count, &get_nodes(&[2, 3, 4]));
        cluster.run_for(ms(1_000));
        let disks: Vec<_> = founders.iter().map(|&node| cluster.get_replicator(node).get_incarnation()).collect();
        let vat = vatline_model::TimelineId(1);
        let create_vat = |cluster: &mut Cluster, node| {
            cluster.get_replicator(node).create_replica_on_disks(vat, &founders, Some(disks.clone()));
        };
        [NODE_3, NodeId(4)].into_iter().for_each(|node| cluster.crash_node(node));
        let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
        cluster.timelines.insert(vat, Default::default());
        [NODE_1, NODE_2].into_iter().for_each(|node| create_vat(&mut cluster, node));
        cluster.step_probability = 0.05;
        cluster.run_until(ms(5_000), |cluster| cluster.timelines[&vat].acknowledged_step_count > 0);

        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
        (cluster.get_machine(NODE_2).disk, cluster.get_machine(NODE_2).is_disk_copied) = (old_disk, true);
        // The harness would create the vat without its founding disks.
        let start_node = |cluster: &mut Cluster, node| {
            let history = cluster.timelines.remove(&vat).unwrap();
            cluster.start_node(node);
            cluster.timelines.insert(vat, history);
        };
        [NODE_2, NODE_3, NodeId(4)].into_iter().for_each(|node| start_node(&mut cluster, node));
        cluster.run_for(ms(3_000));
        cluster.crash_node(NODE_2);
        start_node(&mut cluster, NODE_2);
        [NODE_2, NODE_3].into_iter().for_each(|node| create_vat(&mut cluster, node));
        cluster.run_for(ms(5_000));
        assert_eq!(cluster.find_leader(vat), None);
        assert!(!cluster.get_replicator(NODE_2).is_uncreated(vat));

        start_node(&mut cluster, NODE_1);
        cluster.wait_for_commits(ms(10_000));
        assert_eq!(cluster.get_replicator(NODE_2).get_report().old_disk_detections_total, 1);
    }
}

/// Starts `node`, and lets it commit with `later_nodes` while all others are down. Then those return, with `node` on a copy
/// from before that start, and `later_nodes` are down. So a vote of `node` would lose the commits.
fn check_copy_waits_for_later_voters(mut cluster: Cluster, node: NodeId, later_nodes: &[NodeId]) {
    let old_disk = cluster.get_machine(node).disk.duplicate();
    let earlier_nodes: Vec<_> =
        cluster.replicators().map(|(other, _)| other).filter(|other| !later_nodes.contains(other)).collect();
    earlier_nodes.iter().for_each(|&other| cluster.crash_node(other));
    cluster.start_node(node);
    cluster.run_for(ms(3_000));
    cluster.wait_for_commits(ms(5_000));

    later_nodes.iter().chain([&node]).for_each(|&other| cluster.crash_node(other));
    (cluster.get_machine(node).disk, cluster.get_machine(node).is_disk_copied) = (old_disk, true);
    earlier_nodes.iter().chain([&node]).for_each(|&other| cluster.start_node(other));
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.find_leader(TIMELINE), None);

    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.get_replicator(node).get_report().old_disk_detections_total, 1);
}

#[test]
fn copied_replica_waits_for_voters_that_joined_after_it_was_copied() {
    let mut cluster = start_cluster(5, 1, |_| {});
    cluster.crash_node(NODE_3);
    start_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
    cluster.run_for(ms(5_000));
    check_copy_waits_for_later_voters(cluster, NODE_3, &get_nodes(&[4, 5]));
}

/// Returns a cluster without checkpoints, whose voters are nodes 1, 4 and `second_voter`. Node 4 is down and has no replica.
fn start_cluster_with_absent_voter(second_voter: u32) -> Cluster {
    let mut cluster = start_cluster(6, 1, |config| config.checkpoint_interval = ms(120_000));
    // Node 1 thereby learns the incarnation of node 4.
    for (generation, nodes) in [(1, [1, 2, 4]), (2, [1, 2, 3])] {
        start_move(&mut cluster, generation, &nodes);
        cluster.wait_until_settled(ms(5_000));
    }
    cluster.run_for(ms(3_000));
    cluster.crash_node(NodeId(4));
    for (generation, nodes) in [(3, [1, second_voter, 3]), (4, [1, second_voter, 4])] {
        start_move(&mut cluster, generation, &nodes);
        cluster.run_for(ms(3_000));
    }
    cluster.crash_node(NODE_3);
    cluster.get_machine(NODE_3).disk = Disk::new(0);
    cluster.start_node(NODE_3);
    cluster.run_for(ms(3_000));
    cluster
}

#[test]
fn copy_without_a_replica_waits_for_voters_that_its_snapshot_predates() {
    check_copy_waits_for_later_voters(start_cluster_with_absent_voter(5), NodeId(4), &[NodeId(5)]);
}

#[test]
fn copy_waits_for_later_voters_also_if_its_snapshot_names_it_as_a_voter() {
    let mut cluster = start_cluster_with_absent_voter(2);
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.get_replicator(node).request_checkpoint());
    cluster.run_for(ms(1_000));
    start_move(&mut cluster, 5, &[1, 2, 4, 5, 6]);
    cluster.run_for(ms(5_000));
    check_copy_waits_for_later_voters(cluster, NodeId(4), &get_nodes(&[5, 6]));
}

#[test]
fn copy_is_refuted_after_any_number_of_restarts() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    cluster.start_node(NODE_2);
    cluster.run_for(ms(3_000));

    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
    (cluster.get_machine(NODE_2).disk, cluster.get_machine(NODE_2).is_disk_copied) = (old_disk, true);
    for _ in 0..200 {
        cluster.start_node(NODE_2);
        cluster.run_for(ms(50));
        cluster.crash_node(NODE_2);
        cluster.get_machine(NODE_2).is_disk_copied = false;
    }
    cluster.heal_faults();
    cluster.run_for(ms(3_000));
    assert_eq!(cluster.get_replicator(NODE_2).get_report().old_disk_detections_total, 1);
}
