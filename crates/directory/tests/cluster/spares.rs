//! Spare vats.

use std::collections::BTreeSet;

use vatline_directory::Settings;
use vatline_model::{admin::directory::*, *};

use crate::harness::{Cluster, SECOND};

#[test]
fn one_node_creates_12000_vats_in_seconds_and_spreads_them() {
    let mut cluster = Cluster::start(9, 1);
    let start = cluster.time;
    let vats = cluster.create_vats(NodeId(2), 12_000, None);
    assert!(cluster.time - start < 3 * SECOND, "elapsed={:?}", cluster.time - start);
    assert_eq!(vats.iter().collect::<BTreeSet<_>>().len(), 12_000);
    assert!(!vats.contains(&TimelineId(1)), "the root's vat is no spare");
    cluster.wait_until_healthy(SECOND);
    let status = cluster.get_status();
    assert!(status.timeline_count < 13_600, "timeline_count={}", status.timeline_count);
    for node in status.nodes {
        assert!(node.leader_count.unwrap().abs_diff(status.timeline_count / 9) < 10, "{node:?}");
    }
}

#[test]
fn a_vat_can_have_five_replicas() {
    for (node_count, expected_count) in [(1, 1), (4, 3), (9, 5)] {
        let mut cluster = Cluster::start(node_count, 2);
        let vats = cluster.create_vats(NodeId(1), 10, Some(5));
        assert!(vats.iter().all(|&vat| cluster.get_replicas(vat).len() == expected_count));
        cluster.check_vats(&vats);
    }
}

#[test]
fn unclaimed_spares_are_granted_again_after_a_directory_failover() {
    let mut cluster = Cluster::start(5, 3);
    let mut vats = cluster.create_vats(NodeId(1), 50, None);
    // These stand for transactions that were interrupted.
    let mut lost_count = 0;
    while lost_count < 200 {
        lost_count += cluster.get_process(NodeId(1)).directory.take_spare_vat(None).iter().count();
        cluster.run_for(SECOND / 1000);
    }
    cluster.run_for(SECOND);
    let leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    cluster.crash_node(leader);
    cluster.run_for(3 * SECOND);
    cluster.start_node(leader);
    cluster.run_for(75 * SECOND);

    let timeline_count = cluster.get_status().timeline_count;
    vats.extend(cluster.create_vats(NodeId(3), 60, None));
    assert_eq!(cluster.get_status().timeline_count, timeline_count);
    cluster.check_vats(&vats);
}

#[test]
fn vats_are_created_while_one_of_three_nodes_is_down() {
    let mut cluster = Cluster::start(3, 4);
    cluster.crash_node(NodeId(3));
    let vats = cluster.create_vats(NodeId(1), 50, None);
    cluster.run_for(90 * SECOND);
    assert!(vats.iter().all(|vat| cluster.get_status().under_replicated_timelines.contains(vat)));
    cluster.start_node(NodeId(3));
    cluster.wait_until_healthy(30 * SECOND);
    assert!(vats.iter().all(|&vat| cluster.get_replicas(vat).len() == 3));
    cluster.check_vats(&vats);
}

#[test]
fn a_node_that_dies_during_creation_leaves_no_unavailable_timeline() {
    let mut cluster = Cluster::start(9, 5);
    let mut vats = cluster.create_vats(NodeId(1), 100, None);
    cluster.crash_node(NodeId(5));
    vats.extend(cluster.create_vats(NodeId(1), 200, None));
    cluster.wait_until_healthy(120 * SECOND);
    cluster.check_vats(&vats);
    cluster.start_node(NodeId(5));
    cluster.run_for(5 * SECOND);
    cluster.wait_until_healthy(30 * SECOND);
    cluster.check_vats(&vats);
}

#[test]
fn a_new_vat_with_two_dead_nodes_and_an_empty_disk_is_unavailable_and_not_abandoned() {
    let mut cluster = Cluster::start_with(9, 6, Settings { repair_delay: 5 * SECOND, ..Settings::default() });
    let vats = cluster.create_vats(NodeId(1), 1, None);
    let (vat, nodes) = (vats[0], cluster.get_replicas(vats[0]));
    let replicas = cluster.get_running_nodes().into_iter().filter(|node| !nodes.contains(node)).take(3).collect();
    cluster.send_request(NodeId(1), DirectoryRequest::MoveTimeline { timeline: TimelineId::DIRECTORY, replicas });
    cluster.run_for(3 * SECOND);
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.erase_disk(nodes[2]);
    cluster.start_node(nodes[2]);
    cluster.run_for(100 * SECOND);

    let status = cluster.get_status();
    assert_eq!(status.nodes[nodes[0].0 as usize - 1].state, MemberState::Dead);
    assert!(status.unavailable_timelines.contains(&vat));
    nodes[..2].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(5 * SECOND);
    cluster.wait_until_healthy(60 * SECOND);
    cluster.check_vats(&vats);
}

#[test]
fn expired_spares_are_used_while_the_directory_has_no_majority() {
    let mut cluster = Cluster::start(9, 1);
    let lost_nodes = cluster.get_replicas(TimelineId::DIRECTORY)[2..].to_vec();
    let node = cluster.get_running_nodes().into_iter().find(|node| !lost_nodes.contains(node)).unwrap();
    cluster.create_vats(node, 1, None);
    lost_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(40 * SECOND);
    let vats = cluster.create_vats(node, 1, None);
    lost_nodes.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(90 * SECOND);
    assert!(!cluster.create_vats(node, 40, None).contains(&vats[0]));
    cluster.check_vats(&vats);
}
