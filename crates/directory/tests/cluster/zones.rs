//! The loss, the drain and the return of a whole failure domain.

use std::collections::BTreeSet;

use vatline_directory::Settings;
use vatline_model::{admin::directory::*, *};

use crate::{
    harness::{Cluster, SECOND},
    repair::get_placement,
};

const ZONE: [NodeId; 4] = [NodeId(3), NodeId(6), NodeId(9), NodeId(12)];

fn start_cluster(seed: u64) -> (Cluster, Vec<TimelineId>) {
    let mut cluster = Cluster::start_in_zones(12, seed);
    let vats = cluster.create_vats(NodeId(1), 100, None);
    cluster.wait_until_healthy(5 * SECOND);
    (cluster, vats)
}

/// Checks the tolerated failures of nodes and of domains, in the status and in the metrics of every running node.
#[track_caller]
fn assert_tolerance(cluster: &mut Cluster, node_count: u32, domain_count: u32) {
    let status = cluster.get_status();
    assert_eq!(status.tolerated_failures, FailureTolerance { node_count, domain_count });
    for node in status.nodes.iter().filter(|node| node.is_reachable) {
        let report = cluster.get_process(node.member.id).directory.get_report();
        let counts = [report.tolerated_node_failure_count, report.tolerated_domain_failure_count];
        assert_eq!(counts, [node_count, domain_count].map(u64::from));
        assert_eq!(report.under_replicated_timeline_count, status.under_replicated_timelines.len() as u64);
    }
}

fn list_zone_replicas(cluster: &mut Cluster) -> BTreeSet<(usize, NodeId)> {
    let placement = get_placement(cluster).into_iter().enumerate();
    let replicas = placement.flat_map(|(index, hosts)| hosts.into_iter().map(move |node| (index, node)));
    replicas.filter(|(_, node)| ZONE.contains(node)).collect()
}

fn count_members(cluster: &mut Cluster, state: MemberState) -> usize {
    let members: Vec<Membership> = cluster.ask(DirectoryRequest::ListMembers).unwrap();
    members.iter().filter(|membership| membership.state == state).count()
}

#[test]
fn a_lost_zone_is_repaired_within_five_minutes_and_refilled_evenly_when_it_returns() {
    let (mut cluster, vats) = start_cluster(1);
    assert_tolerance(&mut cluster, 1, 1);
    let (zone_replicas, placement) = (list_zone_replicas(&mut cluster), get_placement(&mut cluster));
    ZONE.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(170 * SECOND);
    assert_eq!(get_placement(&mut cluster), placement);
    assert_tolerance(&mut cluster, 0, 0);

    cluster.wait_until(30 * SECOND, |cluster| count_members(cluster, MemberState::Dead) > 0);
    assert_eq!(count_members(&mut cluster, MemberState::Dead), ZONE.len());
    cluster.wait_until_healthy(60 * SECOND);
    cluster.check_vats(&vats);
    assert_tolerance(&mut cluster, 1, 0);

    for node in ZONE {
        assert_eq!(list_zone_replicas(&mut cluster), BTreeSet::new());
        cluster.start_node(node);
        cluster.run_for(20 * SECOND);
    }
    cluster.wait_until_healthy(60 * SECOND);
    cluster.check_vats(&vats);
    assert_tolerance(&mut cluster, 1, 1);
    let mean_count = (zone_replicas.len() / ZONE.len()) as u32;
    for node in cluster.get_status().nodes {
        assert!(node.replica_count.abs_diff(mean_count) <= mean_count / 5, "mean_count={mean_count}, {node:?}");
    }
}

#[test]
fn a_zone_returns_without_a_node_that_stays_dead() {
    let (mut cluster, vats) = start_cluster(2);
    ZONE.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(200 * SECOND);
    ZONE[1..].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(Settings::default().repair_delay + 10 * SECOND);
    assert_eq!(count_members(&mut cluster, MemberState::Dead), 1);
    cluster.wait_until_healthy(60 * SECOND);
    cluster.check_vats(&vats);
    assert_tolerance(&mut cluster, 1, 1);
}

#[test]
fn a_drain_in_a_lost_zone_avoids_its_other_nodes_until_they_return() {
    let (mut cluster, vats) = start_cluster(3);
    let zone_replicas = list_zone_replicas(&mut cluster);
    ZONE.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(5 * SECOND);
    cluster.wait_until(30 * SECOND, |cluster| {
        let progress = cluster.drain_node(ZONE[0]).unwrap();
        assert!(list_zone_replicas(cluster).is_subset(&zone_replicas));
        progress.is_complete
    });

    ZONE[1..].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(5 * SECOND);
    cluster.wait_until_healthy(60 * SECOND);
    cluster.check_vats(&vats);
    assert_tolerance(&mut cluster, 1, 1);
}

#[test]
fn a_running_zone_is_drained_in_one_plan() {
    let (mut cluster, vats) = start_cluster(4);
    let zone_replicas = list_zone_replicas(&mut cluster);
    let request = DirectoryRequest::StartDrain { id: 1, nodes: (3..=12).map(NodeId).collect() };
    assert!(cluster.ask::<Progress>(request).unwrap_err().message.contains("active_node_count=2"));
    assert_eq!(count_members(&mut cluster, MemberState::Draining), 0);

    cluster.wait_until(30 * SECOND, |cluster| {
        let progress: Progress = cluster.ask(DirectoryRequest::StartDrain { id: 2, nodes: ZONE.into() }).unwrap();
        assert!(list_zone_replicas(cluster).is_subset(&zone_replicas));
        progress.is_complete
    });
    assert_eq!(list_zone_replicas(&mut cluster), BTreeSet::new());
    cluster.check_vats(&vats);
    assert_tolerance(&mut cluster, 1, 0);
}
