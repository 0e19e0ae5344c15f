//! Nodes whose disks are nearly full.

use vatline_model::*;

use crate::{
    harness::{Cluster, SECOND},
    repair::get_placement,
};

const FULL_NODE: NodeId = NodeId(5);

fn count_replicas(cluster: &mut Cluster, node: NodeId) -> u64 {
    cluster.get_process(node).replicator.get_report().replica_count
}

#[test]
fn repair_waits_for_room_in_the_only_node_of_its_zone() {
    let mut cluster = Cluster::start_in_zones(6, 1);
    let vats = cluster.create_vats(NodeId(1), 40, None);
    let nodes = cluster.get_status().nodes;
    let domain = &nodes[FULL_NODE.0 as usize - 1].member.failure_domain;
    let lost = nodes.iter().find(|node| node.member.failure_domain == *domain && node.member.id != FULL_NODE).unwrap();
    cluster.set_free_gibibytes(FULL_NODE, 8);
    let replica_count = count_replicas(&mut cluster, FULL_NODE);
    cluster.crash_node(lost.member.id);
    cluster.run_for(150 * SECOND);
    let status = cluster.get_status();
    assert_eq!(status.nodes[FULL_NODE.0 as usize - 1].disk_space.unwrap().pressure, DiskPressure::High);
    assert!(status.unavailable_timelines.is_empty() && !status.blocked_moves.is_empty());
    assert!(status.blocked_moves.iter().all(|&(_, node)| node == FULL_NODE));
    // The directory is exempt.
    assert!(count_replicas(&mut cluster, FULL_NODE) <= replica_count + 1);

    cluster.set_free_gibibytes(FULL_NODE, 60);
    cluster.wait_until_healthy(30 * SECOND);
    cluster.check_vats(&vats);
}

#[test]
fn repairs_and_new_vats_avoid_a_node_without_room() {
    let mut cluster = Cluster::start(9, 2);
    let mut vats = cluster.create_vats(NodeId(1), 100, None);
    cluster.set_free_gibibytes(FULL_NODE, 8);
    cluster.run_for(70 * SECOND);
    let count_vats =
        |cluster: &mut Cluster| get_placement(cluster)[1..].iter().filter(|nodes| nodes.contains(&FULL_NODE)).count();
    let vat_count = count_vats(&mut cluster);
    vats.extend(cluster.create_vats(NodeId(1), 100, None));
    let lost_node = cluster
        .get_process(FULL_NODE)
        .directory
        .get_peers()
        .iter()
        .copied()
        .find(|&node| node.0 > 1 && node != FULL_NODE);
    cluster.crash_node(lost_node.unwrap());
    cluster.run_for(50 * SECOND);
    cluster.wait_until_healthy(60 * SECOND);
    assert!(count_vats(&mut cluster) <= vat_count);
    cluster.check_vats(&vats);
}
