//! Repair after failures, and restraint when repair would be wrong.

use vatline_directory::Settings;
use vatline_model::{admin::directory::*, *};

use crate::harness::{Cluster, SECOND};

pub fn get_placement(cluster: &mut Cluster) -> Vec<Vec<NodeId>> {
    cluster.get_process(cluster.get_gateway()).directory.get_topology(TimelineId(0), u32::MAX).replicas
}

fn wait_for_preferred_leaders(cluster: &mut Cluster) {
    cluster.wait_until(15 * SECOND, |cluster| {
        (0..).map(TimelineId).zip(get_placement(cluster)).all(|(id, hosts)| cluster.find_leader(id) == Some(hosts[0]))
    });
}

#[test]
fn a_dead_node_is_rebuilt_within_two_minutes_and_refilled_when_it_returns() {
    let mut cluster = Cluster::start(9, 1);
    let vats = cluster.create_vats(NodeId(1), 600, None);
    let faulty_node = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    let get_node_status = |cluster: &mut Cluster| cluster.get_status().nodes.swap_remove(faulty_node.0 as usize - 1);
    let replica_count = get_node_status(&mut cluster).replica_count;
    cluster.crash_node(faulty_node);
    // A second failover of the directory must not restart the delay.
    cluster.run_for(Settings::default().repair_delay - 10 * SECOND);
    let next_leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    cluster.crash_node(next_leader);
    cluster.run_for(3 * SECOND);
    cluster.start_node(next_leader);
    cluster.wait_until_healthy(30 * SECOND);
    let status = get_node_status(&mut cluster);
    assert_eq!((status.state, status.replica_count), (MemberState::Dead, 0));
    cluster.check_vats(&vats);

    cluster.start_node(faulty_node);
    cluster.wait_until(10 * SECOND, |cluster| get_node_status(cluster).state == MemberState::Active);
    cluster.wait_until_healthy(30 * SECOND);
    assert!(get_node_status(&mut cluster).replica_count > replica_count * 4 / 5);
    cluster.check_vats(&vats);
    wait_for_preferred_leaders(&mut cluster);
}

#[test]
fn leaders_return_after_a_restart_also_with_an_empty_disk() {
    let mut cluster = Cluster::start(5, 2);
    let vats = cluster.create_vats(NodeId(1), 300, None);
    let placement = get_placement(&mut cluster);
    for is_erased in [false, true] {
        cluster.crash_node(NodeId(2));
        if is_erased {
            cluster.erase_disk(NodeId(2));
        }
        cluster.run_for(10 * SECOND);
        cluster.start_node(NodeId(2));
        wait_for_preferred_leaders(&mut cluster);
        assert_eq!(get_placement(&mut cluster), placement);
        cluster.check_vats(&vats);
    }
}

#[test]
fn a_slow_restart_of_all_nodes_moves_nothing() {
    let mut cluster = Cluster::start(12, 3);
    cluster.create_vats(NodeId(1), 100, None);
    let placement = get_placement(&mut cluster);
    let mut nodes = cluster.get_running_nodes();
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    nodes.sort_by_key(|node| !placement[0].contains(node));
    for node in nodes {
        cluster.start_node(node);
        cluster.run_for(20 * SECOND);
    }
    cluster.wait_until_healthy(SECOND);
    assert_eq!(get_placement(&mut cluster), placement);
}

#[test]
fn a_partition_moves_nothing_for_minutes_and_is_repaired_if_it_lasts() {
    let mut cluster = Cluster::start(12, 4);
    cluster.create_vats(NodeId(1), 100, None);
    let placement = get_placement(&mut cluster);
    let minority: Vec<_> =
        cluster.get_running_nodes().into_iter().filter(|node| !placement[0].contains(node)).take(4).collect();
    cluster.partition(&minority);
    cluster.run_for(9 * Settings::default().repair_delay);
    assert_eq!(get_placement(&mut cluster), placement);

    cluster.run_for(4 * Settings::default().repair_delay);
    let status = cluster.get_status();
    assert_eq!(status.under_replicated_timelines, status.unavailable_timelines);
    cluster.partition(&[]);
    cluster.run_for(10 * SECOND);
    cluster.wait_until_healthy(60 * SECOND);
    assert!(cluster.get_status().nodes.iter().all(|node| node.state == MemberState::Active));
}

#[test]
fn cut_links_between_other_nodes_do_not_delay_the_repair_of_a_dead_node() {
    let mut cluster = Cluster::start(9, 5);
    cluster.create_vats(NodeId(1), 300, None);
    let directory_nodes = cluster.get_replicas(TimelineId::DIRECTORY);
    let nodes: Vec<_> =
        cluster.get_running_nodes().into_iter().filter(|node| !directory_nodes.contains(node)).collect();
    for &first in &nodes[1..3] {
        nodes[3..].iter().for_each(|&second| cluster.cut_link(first, second));
    }
    cluster.crash_node(nodes[0]);
    cluster.run_for(2 * Settings::default().repair_delay);
    for (node, status) in (1..).map(NodeId).zip(cluster.get_status().nodes) {
        assert_eq!(status.state, if node == nodes[0] { MemberState::Dead } else { MemberState::Active }, "{node:?}");
    }
}

#[test]
fn a_repair_replaces_each_destination_that_no_replica_reaches() {
    for seed in 0..4 {
        let mut cluster = Cluster::start(9, seed);
        let vats = cluster.create_vats(NodeId(1), 30, None);
        let replicas = cluster.get_replicas(vats[0]);
        let others = cluster.get_running_nodes().into_iter().filter(|node| !replicas.contains(node));
        let mut moves = vec![(TimelineId::DIRECTORY, others.take(5).collect())];
        // This pins the vat, so that it is planned without the copysets.
        moves.extend((seed % 2 == 1).then(|| (vats[0], replicas.clone())));
        for (timeline, replicas) in moves {
            cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline, replicas }).unwrap();
        }
        cluster.wait_until_healthy(60 * SECOND);
        wait_for_preferred_leaders(&mut cluster);

        let directory_leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
        let mut expected = vec![replicas[0], replicas[1], directory_leader];
        cluster.crash_node(replicas[2]);
        for node in cluster.get_running_nodes().into_iter().filter(|node| !expected.contains(node)) {
            replicas[..2].iter().for_each(|&source| cluster.cut_link(source, node));
        }
        // The failure and each of the 5 blocked destinations can take one delay.
        cluster.run_for(7 * Settings::default().repair_delay);
        let mut hosts = cluster.get_process(directory_leader).directory.get_topology(vats[0], 1).replicas.remove(0);
        hosts.sort();
        expected.sort();
        assert_eq!(hosts, expected, "seed={seed}");
        cluster.check_vats(&vats[..1]);
    }
}

#[test]
fn a_cut_link_is_named_and_counts_against_the_tolerated_failures() {
    let mut cluster = Cluster::start(3, 1);
    cluster.create_vats(NodeId(1), 5, None);
    cluster.wait_until_healthy(5 * SECOND);
    cluster.cut_link(NodeId(2), NodeId(3));
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status();
    assert_eq!((status.tolerated_failures, status.unavailable_timelines), (FailureTolerance::default(), Vec::new()));
    assert_eq!(status.cut_links, [(NodeId(2), NodeId(3))]);

    cluster.restore_links();
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status();
    assert_eq!((status.tolerated_failures.node_count, status.cut_links), (1, Vec::new()));
}
