//! A copy of a disk beside a voter that has lost the disk which could have refuted it.

use crate::{harness::Disk, *};

fn replace_disk(cluster: &mut Cluster, node: NodeId, disk: Disk, is_disk_copied: bool) -> Disk {
    cluster.crash_node(node);
    cluster.get_machine(node).is_disk_copied = is_disk_copied;
    std::mem::replace(&mut cluster.get_machine(node).disk, disk)
}

/// Checks that nothing commits until node 1 returns on `current_disk`, and that nothing is lost then.
fn check_outage_and_recovery(mut cluster: Cluster, current_disk: Disk) {
    // This drops the last heartbeats of the replaced disks.
    cluster.run_for(ms(100));
    let last_commit_time = cluster.timelines[&TIMELINE].last_commit_time;
    for _ in 0..2 {
        cluster.heal_faults();
        cluster.run_for(ms(5_000));
        assert_eq!(cluster.timelines[&TIMELINE].last_commit_time, last_commit_time);
        assert_eq!(cluster.get_replicator(NODE_2).list_withheld_timelines(), [TIMELINE]);
        cluster.crash_node(NODE_2);
    }
    replace_disk(&mut cluster, NODE_1, current_disk, false);
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn empty_disk_does_not_confirm_an_old_copy() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.crash_node(NODE_3);
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    cluster.run_for(ms(2_000));
    let current_disk = replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
    replace_disk(&mut cluster, NODE_2, old_disk, true);
    check_outage_and_recovery(cluster, current_disk);
}

#[test]
fn empty_disk_does_not_let_an_old_copy_follow_a_deposed_leader() {
    for is_empty_disk_running in [true, false] {
        let mut cluster = start_cluster(3, 1, |_| {});
        _ = cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_3);
        cluster.run_for(ms(500));
        assert_eq!(cluster.find_leader(TIMELINE), Some(NODE_3));
        cluster.cut_node(NODE_3);
        cluster.run_for(ms(50));
        cluster.get_machine(NODE_3).is_paused = true;
        let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
        cluster.run_for(ms(3_000));
        cluster.wait_for_commits(ms(5_000));

        let current_disk = replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
        replace_disk(&mut cluster, NODE_2, old_disk, true);
        cluster.run_for(ms(100));
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        cluster.run_for(ms(2_000));
        if !is_empty_disk_running {
            // The next process of the copy does not learn that node 1 has lost its disk.
            [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
            cluster.start_node(NODE_2);
            cluster.run_for(ms(2_000));
        }
        let last_commit_time = cluster.timelines[&TIMELINE].last_commit_time;
        cluster.get_machine(NODE_3).is_paused = false;
        // This drops the heartbeats that the original sent during the pause, with which node 3 would refute the copy.
        cluster.run_for(ms(5));
        cluster.cut_links.clear();
        cluster.run_for(ms(5_000));
        assert_eq!(cluster.timelines[&TIMELINE].last_commit_time, last_commit_time);
        check_outage_and_recovery(cluster, current_disk);
    }
}

#[test]
fn empty_disk_does_not_confirm_a_copy_from_before_its_replica() {
    let mut cluster = Cluster::new(1, 3, |_| {});
    cluster.run_for(ms(100));
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    let founders = get_nodes(&[1, 2, 3]);
    let disks: Vec<_> = founders.iter().map(|&node| cluster.get_replicator(node).get_incarnation()).collect();
    let start_nodes = |cluster: &mut Cluster, nodes: &[NodeId]| {
        // The harness would create the timeline without its founding disks.
        let history = cluster.timelines.remove(&TIMELINE).unwrap_or_default();
        for &node in nodes {
            cluster.start_node(node);
            cluster.get_replicator(node).create_replica_on_disks(TIMELINE, &founders, Some(disks.clone()));
        }
        cluster.timelines.insert(TIMELINE, history);
    };
    founders.iter().for_each(|&node| cluster.crash_node(node));
    start_nodes(&mut cluster, &[NODE_1, NODE_2]);
    cluster.wait_for_commits(ms(5_000));

    let current_disk = replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
    replace_disk(&mut cluster, NODE_2, old_disk, true);
    cluster.run_for(ms(100));
    start_nodes(&mut cluster, &founders);
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.find_leader(TIMELINE), None);
    assert!(!cluster.get_replicator(NODE_2).is_uncreated(TIMELINE));

    replace_disk(&mut cluster, NODE_1, current_disk, false);
    start_nodes(&mut cluster, &[NODE_1]);
    cluster.verify_replicas();
}

#[test]
fn copy_that_later_proves_old_does_not_confirm_another() {
    let mut cluster = start_cluster(3, 1, |_| {});
    let old_disks = [NODE_1, NODE_2].map(|node| {
        cluster.crash_node(node);
        (node, cluster.get_machine(node).disk.duplicate())
    });
    // Node 3 witnesses a later boot of node 1, and none of node 2.
    cluster.start_node(NODE_1);
    cluster.run_for(ms(3_000));
    cluster.crash_node(NODE_3);
    cluster.start_node(NODE_2);
    cluster.run_for(ms(3_000));
    cluster.wait_for_commits(ms(5_000));

    old_disks.into_iter().for_each(|(node, disk)| drop(replace_disk(&mut cluster, node, disk, true)));
    cluster.run_for(ms(100));
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(ms(200));
    cluster.start_node(NODE_3);
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.sum_counter(|report| report.old_disk_detections_total), 1);
    assert_eq!(cluster.find_leader(TIMELINE), None);
}

#[test]
fn five_voters_tolerate_an_empty_disk_with_one_old_copy_but_not_with_two() {
    for copied_ids in [&[2][..], &[2, 3]] {
        let mut cluster = start_cluster(5, 1, |_| {});
        start_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
        cluster.wait_until_settled(ms(5_000));
        get_nodes(&[4, 5]).into_iter().for_each(|node| cluster.crash_node(node));
        let old_disks: Vec<_> =
            get_nodes(copied_ids).into_iter().map(|node| (node, cluster.get_machine(node).disk.duplicate())).collect();
        cluster.run_for(ms(2_000));
        replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
        old_disks.into_iter().for_each(|(node, disk)| drop(replace_disk(&mut cluster, node, disk, true)));
        cluster.run_for(ms(100));
        cluster.heal_faults();
        cluster.run_for(ms(5_000));
        if copied_ids.len() == 1 {
            cluster.verify_replicas();
        } else {
            assert_eq!(cluster.find_leader(TIMELINE), None);
        }
    }
}

#[test]
fn copy_that_has_caught_up_replaces_an_empty_disk_after_a_restart() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    cluster.crash_node(NODE_2);
    cluster.get_machine(NODE_2).is_disk_copied = true;
    cluster.start_node(NODE_2);
    cluster.run_for(ms(2_000));
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
    cluster.step_probability = 0.05;
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn current_copy_votes_once_the_missing_disk_returns() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.crash_node(NODE_2);
    cluster.get_machine(NODE_2).is_disk_copied = true;
    let current_disk = replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
    check_outage_and_recovery(cluster, current_disk);
}

#[test]
fn former_copies_of_all_disks_are_replaced_one_at_a_time() {
    let mut cluster = start_cluster(3, 3, |_| {});
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.crash_node(node);
        cluster.get_machine(node).is_disk_copied = true;
    }
    cluster.heal_faults();
    cluster.accept_rollback();
    cluster.verify_replicas();
    for replaced_node in get_nodes(&[1, 1, 2, 3]) {
        [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
        replace_disk(&mut cluster, replaced_node, Disk::new(9), false);
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

#[test]
fn idle_copies_of_all_disks_catch_up_and_then_replace_any_disk() {
    for replaced_node in [NODE_1, NODE_2, NODE_3] {
        let mut cluster = start_idle_cluster(3, 30, |_| {});
        for node in [NODE_1, NODE_2, NODE_3] {
            cluster.crash_node(node);
            cluster.get_machine(node).is_disk_copied = true;
        }
        cluster.heal_faults();
        cluster.accept_rollback();
        cluster.run_for(ms(2_000));
        [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
        replace_disk(&mut cluster, replaced_node, Disk::new(9), false);
        cluster.step_probability = 0.05;
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

/// Restarts `node` on a current copy of its disk, and lets it catch up.
fn move_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.get_machine(node).is_disk_copied = true;
    cluster.start_node(node);
    cluster.run_for(ms(3_000));
}

#[test]
fn former_copy_needs_no_disk_that_became_a_voter_after_its_verification() {
    for mut cluster in [start_cluster(3, 1, |_| {}), start_idle_cluster(3, 1, |_| {})] {
        move_disk(&mut cluster, NODE_1);
        cluster.crash_node(NODE_1);
        replace_disk(&mut cluster, NODE_3, Disk::new(9), false);
        cluster.start_node(NODE_3);
        cluster.run_for(ms(1_000));
        let discarded_incarnation = cluster.get_replicator(NODE_3).get_incarnation();
        replace_disk(&mut cluster, NODE_3, Disk::new(10), false);
        cluster.run_for(ms(100));
        cluster.start_node(NODE_1);
        cluster.run_for(ms(3_000));
        // Only node 2 knows the discarded disk.
        _ = cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2);
        cluster.run_for(ms(1_000));
        let status = cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).unwrap();
        assert_eq!(status.membership.find_member(NODE_3).unwrap().incarnation, discarded_incarnation);
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
        [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        cluster.step_probability = 0.05;
        cluster.wait_for_commits(ms(5_000));
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

#[test]
fn copy_of_a_verified_copy_is_unverified() {
    let mut cluster = start_cluster(3, 1, |_| {});
    move_disk(&mut cluster, NODE_2);
    cluster.crash_node(NODE_3);
    let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
    cluster.run_for(ms(2_000));
    let current_disk = replace_disk(&mut cluster, NODE_1, Disk::new(9), false);
    replace_disk(&mut cluster, NODE_2, old_disk, true);
    check_outage_and_recovery(cluster, current_disk);
}
