//! The harness counts a step as acknowledged when a follower releases its attachment, and checks each new leader against that.

use vatline_model::Urgency;

use crate::*;

/// Runs a step on node 1, which hears no follower, and returns true if its attachment is released within 50 ms.
fn is_attachment_released(cluster: &mut Cluster) -> bool {
    cluster.is_attaching = true;
    cluster.cut_links.extend(cluster.machines.keys().map(|&node| (node, NODE_1)));
    let step_count = cluster.timelines[&TIMELINE].acknowledged_step_count;
    cluster.run_step(NODE_1, TIMELINE, Urgency::Immediate);
    cluster.run_for(ms(50));
    cluster.timelines[&TIMELINE].acknowledged_step_count > step_count
}

#[test]
fn released_step_survives_a_leader_that_never_learns_of_its_commit() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    assert!(is_attachment_released(&mut cluster));
    [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_until(ms(10_000), |cluster| cluster.find_leader(TIMELINE).is_some());
}

#[test]
fn attachment_waits_for_the_sync_of_the_leader() {
    check_attachment_waits_for_syncs(&[NODE_1]);
}

#[test]
fn attachment_waits_for_the_sync_of_the_follower() {
    check_attachment_waits_for_syncs(&[NODE_2, NODE_3]);
}

fn check_attachment_waits_for_syncs(nodes: &[NodeId]) {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    nodes.iter().for_each(|&node| cluster.get_machine(node).is_disk_stalled = true);
    assert!(!is_attachment_released(&mut cluster));
    let step_count = cluster.timelines[&TIMELINE].acknowledged_step_count;
    nodes.iter().for_each(|&node| cluster.get_machine(node).is_disk_stalled = false);
    cluster.run_until(ms(50), |cluster| cluster.timelines[&TIMELINE].acknowledged_step_count > step_count);
}

#[test]
fn no_follower_of_five_voters_releases_an_attachment() {
    let mut cluster = start_idle_cluster(5, 1, |_| {});
    start_move(&mut cluster, 1, &[1, 2, 3, 4, 5]);
    cluster.run_until(ms(10_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).voters.len() == 5);
    cluster.run_for(ms(2_000));
    assert!(!is_attachment_released(&mut cluster));
}
