//! A copy of a disk beside a paused leader that its original has helped to depose.

use vatline_model::NodeId;

use crate::*;

const NODE_4: NodeId = NodeId(4);

/// Returns a cluster whose voters are nodes 1, 4 and 3. Node 3 has been down since before node 4 joined.
fn start_cluster_with_later_voter() -> Cluster {
    let mut cluster = start_cluster(5, 1, |_| {});
    cluster.crash_node(NODE_3);
    start_move(&mut cluster, 1, &[1, 4, 3]);
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.find_leader(TIMELINE), Some(NODE_1));
    cluster
}

fn check_copy_ignores_deposed_leader(step_probability: f64, confirmation_probability: f64) {
    let mut cluster = start_cluster_with_later_voter();
    let old_disk = cluster.get_machine(NODE_3).disk.duplicate();
    cluster.crash_node(NODE_2);
    cluster.cut_node(NODE_1);
    cluster.run_for(ms(50));
    cluster.get_machine(NODE_1).is_paused = true;
    cluster.start_node(NODE_3);
    cluster.run_for(ms(3_000));
    cluster.wait_for_commits(ms(5_000));

    [NODE_3, NODE_4].into_iter().for_each(|node| cluster.crash_node(node));
    (cluster.get_machine(NODE_3).disk, cluster.get_machine(NODE_3).is_disk_copied) = (old_disk, true);
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(ms(2_000));
    (cluster.step_probability, cluster.confirmation_probability) = (step_probability, confirmation_probability);
    let last_commit_time = cluster.timelines[&TIMELINE].last_commit_time;
    cluster.get_machine(NODE_1).is_paused = false;
    // This drops the messages that arrived during the pause.
    cluster.run_for(ms(5));
    cluster.cut_links.clear();
    cluster.run_for(ms(5_000));
    assert_eq!(cluster.timelines[&TIMELINE].last_commit_time, last_commit_time);

    cluster.step_probability = 0.05;
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.get_replicator(NODE_3).get_report().old_disk_detections_total, 1);
}

#[test]
fn copy_acknowledges_no_entry_of_a_deposed_leader() {
    check_copy_ignores_deposed_leader(0.05, 0.0);
}

#[test]
fn copy_accepts_no_fence_of_a_deposed_leader() {
    check_copy_ignores_deposed_leader(0.0, 0.05);
}

#[test]
fn current_copy_follows_the_leader_once_a_later_voter_is_met_or_replaced() {
    for is_replaced in [false, true] {
        let mut cluster = start_cluster_with_later_voter();
        if is_replaced {
            start_move(&mut cluster, 2, &[1, 2, 3, 4, 5]);
            cluster.run_for(ms(5_000));
            cluster.crash_node(NodeId(5));
        }
        cluster.get_machine(NODE_3).is_disk_copied = true;
        cluster.start_node(NODE_3);
        cluster.run_for(ms(3_000));
        start_move(&mut cluster, 3, &[1, 4, 3]);
        cluster.verify_replicas();
        cluster.crash_node(NODE_4);
        cluster.wait_for_commits(ms(3_000));
        assert_eq!(cluster.get_replicator(NODE_3).get_report().old_disk_detections_total, 0);
    }
}
