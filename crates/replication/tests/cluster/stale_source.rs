//! A copy of a disk that takes its log from a stale replica, whose voters have not seen the original.

use vatline_model::NodeId;

use crate::{harness::Disk, *};

const NODE_4: NodeId = NodeId(4);

fn run_move(cluster: &mut Cluster, generation: u64, ids: &[u32]) {
    start_move(cluster, generation, ids);
    cluster.run_for(ms(5_000));
}

fn crash_nodes(cluster: &mut Cluster, ids: &[u32]) {
    get_nodes(ids).into_iter().for_each(|node| cluster.crash_node(node));
}

/// Starts `node`, and lets it commit with `later_ids` while `earlier_ids` are down. Then `earlier_ids` return, with `node` on
/// a copy from before that start, and `later_ids` are down.
fn roll_back_commits(cluster: &mut Cluster, node: NodeId, earlier_ids: &[u32], later_ids: &[u32]) {
    let old_disk = cluster.get_machine(node).disk.duplicate();
    crash_nodes(cluster, earlier_ids);
    cluster.start_node(node);
    cluster.run_for(ms(3_000));
    cluster.wait_for_commits(ms(5_000));
    crash_nodes(cluster, later_ids);
    cluster.crash_node(node);
    (cluster.get_machine(node).disk, cluster.get_machine(node).is_disk_copied) = (old_disk, true);
    cluster.start_node(node);
    cluster.run_for(ms(2_000));
    get_nodes(earlier_ids).into_iter().for_each(|other| cluster.start_node(other));
}

fn check_no_commit_until_refutation(mut cluster: Cluster, node: NodeId) {
    let last_commit_time = cluster.timelines[&TIMELINE].last_commit_time;
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.timelines[&TIMELINE].last_commit_time, last_commit_time);
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.get_replicator(node).get_report().old_disk_detections_total, 1);
}

#[test]
fn copy_checks_a_candidate_after_a_snapshot_from_a_stale_replica() {
    let mut cluster = start_cluster(7, 1, |_| {});
    // Node 1 thereby learns the incarnation of node 4.
    run_move(&mut cluster, 1, &[1, 2, 4]);
    run_move(&mut cluster, 2, &[1, 2, 3]);
    cluster.crash_node(NODE_4);
    run_move(&mut cluster, 3, &[1, 2, 4]);
    // The loss of a voter makes node 4 the third one.
    cluster.crash_node(NODE_3);
    cluster.get_machine(NODE_3).disk = Disk::new(0);
    cluster.start_node(NODE_3);
    cluster.run_for(ms(3_000));
    run_move(&mut cluster, 4, &[1, 2, 3, 4, 5]);
    cluster.crash_node(NODE_2);
    run_move(&mut cluster, 5, &[1, 2, 4, 6, 7]);
    roll_back_commits(&mut cluster, NODE_4, &[1, 2, 3, 5], &[6, 7]);
    check_no_commit_until_refutation(cluster, NODE_4);
}

/// Returns a cluster in which node 3 is an old copy that reaches a deposed leader. Only node 6, which is down, can refute it.
fn start_copy_beside_deposed_leader() -> Cluster {
    let mut cluster = start_cluster(6, 1, |_| {});
    run_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
    cluster.crash_node(NODE_3);
    cluster.cut_node(NODE_1);
    cluster.run_for(ms(50));
    cluster.get_machine(NODE_1).is_paused = true;
    cluster.run_for(ms(3_000));
    for node in get_nodes(&[2, 4, 5]) {
        cluster.get_replicator(node).reconfigure(TIMELINE, 2, &get_nodes(&[2, 3, 6]));
    }
    cluster.run_for(ms(5_000));
    roll_back_commits(&mut cluster, NODE_3, &[2, 4, 5], &[6]);
    cluster.run_for(ms(2_000));
    cluster.get_machine(NODE_1).is_paused = false;
    cluster.cut_links.retain(|&(sender, recipient)| sender != NODE_3 && recipient != NODE_3);
    cluster
}

#[test]
fn copy_checks_a_candidate_after_catching_up_with_a_deposed_leader() {
    check_no_commit_until_refutation(start_copy_beside_deposed_leader(), NODE_3);
}

#[test]
fn deposed_leader_and_empty_disk_do_not_verify_a_copy() {
    let mut cluster = start_copy_beside_deposed_leader();
    let last_commit_time = cluster.timelines[&TIMELINE].last_commit_time;
    cluster.run_for(ms(3_000));
    cluster.get_machine(NodeId(6)).disk = Disk::new(9);
    cluster.start_node(NodeId(6));
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.timelines[&TIMELINE].last_commit_time, last_commit_time);
}

#[test]
fn former_copy_needs_no_voter_that_a_later_move_has_added() {
    for has_leader in [false, true] {
        let mut cluster = start_cluster(5, 1, |_| {});
        cluster.crash_node(NODE_3);
        cluster.get_machine(NODE_3).is_disk_copied = true;
        cluster.start_node(NODE_3);
        cluster.run_for(ms(3_000));
        cluster.crash_node(NODE_3);
        cluster.get_machine(NODE_3).is_disk_copied = false;
        run_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
        crash_nodes(&mut cluster, if has_leader { &[5] } else { &[4, 5] });
        cluster.run_for(ms(3_000));
        cluster.start_node(NODE_3);
        cluster.run_for(ms(3_000));
        assert_eq!(
            cluster.get_replicator(NODE_3).list_lagging_timelines(),
            Default::default(),
            "has_leader={has_leader}"
        );
        cluster.crash_node(NODE_4);
        cluster.run_for(ms(2_000));
        cluster.wait_for_commits(ms(3_000));
        assert_eq!(cluster.get_replicator(NODE_3).get_report().old_disk_detections_total, 0);
    }
}
