//! No timeline that should have three replicas depends on both of two voters.

use crate::{harness::Disk, *};

/// Returns a cluster of 3 nodes, in which node 1 leads one timeline on `ids` and knows all disks.
fn start_timeline(seed: u64, ids: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, use_small_limits);
    cluster.create_timelines(1, &get_nodes(ids));
    cluster.run_for(ms(1_000));
    for node in [NODE_2, NODE_3] {
        let incarnation = cluster.get_replicator(node).get_incarnation();
        cluster.get_replicator(NODE_1).set_registered_disk(node, incarnation);
    }
    cluster.confirmation_probability = 0.05;
    cluster
}

#[track_caller]
fn assert_available(mut cluster: Cluster) {
    cluster.wait_for_commits(ms(30_000));
    cluster.heal_faults();
    cluster.run_until(ms(30_000), |cluster| {
        cluster.replicators().all(|(_, node)| node.list_lagging_timelines().is_empty())
    });
    cluster.verify_replicas();
}

#[test]
fn node_that_was_down_during_the_growth_completes_a_majority() {
    for (ids, absent, failed) in [(&[1][..], NODE_2, NODE_3), (&[1], NODE_2, NODE_1), (&[1, 2], NODE_3, NODE_1)] {
        let mut cluster = start_timeline(1, ids);
        cluster.kill_node(absent);
        start_move(&mut cluster, 1, &[1, 2, 3]);
        cluster.run_for(ms(3_000));
        cluster.kill_node(failed);
        cluster.start_node(absent);
        assert_available(cluster);
    }
}

#[test]
fn sole_voter_survives_the_loss_of_a_new_node_at_any_step_of_the_growth() {
    for delay in 0..80 {
        let mut cluster = start_timeline(delay, &[1]);
        cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &get_nodes(&[1, 2, 3]));
        cluster.run_for(ms(delay));
        cluster.kill_node(NODE_2);
        cluster.run_for(ms(100));
        assert_available(cluster);
    }
}

#[test]
fn sole_voter_that_restarts_without_the_commit_of_its_growth_does_not_lead_alone() {
    for seed in 0..20 {
        let mut cluster = start_timeline(seed, &[1]);
        cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &get_nodes(&[1, 2, 3]));
        cluster.run_until(ms(1_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).voters.len() == 3);
        cluster.get_machine(NODE_1).is_disk_stalled = true;
        cluster.run_for(ms(500));
        cluster.kill_node(NODE_1);
        cluster.cut_node(NODE_1);
        cluster.get_machine(NODE_1).is_disk_stalled = false;
        cluster.start_node(NODE_1);
        cluster.run_for(ms(3_000));
        assert_eq!(cluster.get_replicator(NODE_1).get_report().elections_total, 0);
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

/// Node 3 returns with an old copy of its disk if `is_disk_copied`, and otherwise with an empty disk.
fn check_leader_failure_during_repair(is_disk_copied: bool) {
    let mut cluster = start_cluster(3, 1, |config| {
        use_small_limits(config);
        config.snapshot_bytes_per_second = 1_000;
    });
    let disk = if is_disk_copied { cluster.get_machine(NODE_3).disk.duplicate() } else { Disk::new(9) };
    cluster.run_for(ms(5_000));
    cluster.kill_node(NODE_3);
    (cluster.get_machine(NODE_3).disk, cluster.get_machine(NODE_3).is_disk_copied) = (disk, is_disk_copied);
    cluster.start_node(NODE_3);
    cluster.run_for(ms(500));
    assert_eq!(cluster.get_replicator(NODE_3).get_report().snapshots_installed_total, 0);
    assert!(!cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).unwrap().is_settled);
    cluster.kill_node(NODE_1);
    cluster.run_until(ms(30_000), |cluster| cluster.get_replicator(NODE_3).get_report().snapshots_installed_total == 1);
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 0, "node 3 voted without a snapshot");
    assert_available(cluster);
}

#[test]
fn leader_can_fail_while_it_replaces_an_empty_disk() {
    check_leader_failure_during_repair(false);
}

#[test]
fn leader_can_fail_while_it_replaces_an_old_copy() {
    check_leader_failure_during_repair(true);
}
