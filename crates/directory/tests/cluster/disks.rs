//! Disks that are absent, replaced for a while, or old.

use vatline_directory::Settings;
use vatline_model::{
    admin::{
        directory::{DirectoryRequest, Progress},
        rollback::HistoryId,
    },
    *,
};

use vatline_storage::DiskCondition;

use crate::harness::{Cluster, DiskImage, SECOND, build_member};

/// Returns a cluster with vats, and `count` nodes that share some of them and are a minority of the directory.
fn start_cluster(count: usize, vat_count: usize) -> (Cluster, Vec<TimelineId>, Vec<NodeId>) {
    let mut cluster = Cluster::start(6, 1);
    let vats = cluster.create_vats(NodeId(1), vat_count, None);
    let nodes = cluster.get_replicas(vats[0])[..count].to_vec();
    let replicas = (1..=6).map(NodeId).filter(|node| !nodes.contains(node)).take(3).collect();
    cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline: TimelineId::DIRECTORY, replicas }).unwrap();
    cluster.wait_until_healthy(30 * SECOND);
    (cluster, vats, nodes)
}

fn crash_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.crash_node(node));
}

/// Returns the original disks.
fn start_on_empty_disks(cluster: &mut Cluster, nodes: &[NodeId]) -> Vec<DiskImage> {
    let disks = nodes.iter().map(|&node| cluster.save_disk(node)).collect();
    for &node in nodes {
        cluster.erase_disk(node);
        cluster.start_node(node);
        cluster.run_for(5 * SECOND);
    }
    cluster.run_for(20 * SECOND);
    assert_ne!(cluster.get_status().lost_timelines, []);
    disks
}

fn return_disks(cluster: &mut Cluster, nodes: &[NodeId], disks: Vec<DiskImage>) {
    crash_nodes(cluster, nodes);
    for (&node, disk) in nodes.iter().zip(disks) {
        cluster.restore_disk(node, disk);
        cluster.start_node(node);
    }
    cluster.run_for(10 * SECOND);
    cluster.wait_until_healthy(60 * SECOND);
}

fn accept_rollback(cluster: &mut Cluster) {
    cluster.run_for(5 * SECOND);
    let history = HistoryId(cluster.now().wall.as_millis() as u64);
    let nodes = cluster.get_running_nodes();
    let disks = Vec::from_iter(nodes.iter().map(|&node| cluster.get_process(node).replicator.describe_disk()));
    let acceptance = vatline_replication::RollbackPlan::new(history, &disks).unwrap().acceptance;
    for &node in &nodes {
        cluster.wait_until(SECOND, |cluster| cluster.get_process(node).replicator.accept_rollback(&acceptance).is_ok());
    }
    cluster.run_for(5 * SECOND);
}

#[test]
fn vats_that_were_created_while_disks_were_missing_survive_their_return() {
    for (count, vat_count) in [(2, 1), (3, 1), (2, 60), (3, 60)] {
        let (mut cluster, mut vats, nodes) = start_cluster(count, vat_count);
        crash_nodes(&mut cluster, &nodes);
        // The directory has not noticed the crash, so it also places spares on these nodes.
        let gateway = *cluster.get_running_nodes().last().unwrap();
        vats.extend(cluster.create_vats(gateway, 2 * (vat_count - 1), None));
        let disks = start_on_empty_disks(&mut cluster, &nodes);
        vats.extend(cluster.create_vats(gateway, 400, None));
        vats.extend(cluster.create_vats(gateway, 20, Some(5)));
        return_disks(&mut cluster, &nodes, disks);
        cluster.check_vats(&vats);

        let later_vats = cluster.create_vats(nodes[0], 1000, None);
        assert!(later_vats.iter().any(|&vat| nodes.iter().all(|node| cluster.get_replicas(vat).contains(node))));
    }
}

#[test]
fn vats_that_were_created_beside_an_unverifiable_copy_survive_the_return_of_the_missing_disk() {
    for is_copy_old in [true, false] {
        let (mut cluster, mut vats, nodes) = start_cluster(2, 1);
        let (empty_node, copied_node) = (nodes[0], nodes[1]);
        let other_nodes: Vec<_> = (1..=6).map(NodeId).filter(|node| !nodes.contains(node)).collect();
        crash_nodes(&mut cluster, &other_nodes);
        cluster.crash_node(copied_node);
        if is_copy_old {
            // Only `empty_node` witnesses this run.
            let old_disk = cluster.save_disk(copied_node);
            cluster.start_node(copied_node);
            cluster.run_for(3 * SECOND);
            cluster.crash_node(copied_node);
            cluster.restore_disk(copied_node, old_disk);
        }
        cluster.crash_node(empty_node);
        cluster.run_for(SECOND);
        other_nodes.iter().for_each(|&node| cluster.start_node(node));
        cluster.start_node_on_copy(copied_node);
        let disks = start_on_empty_disks(&mut cluster, &[empty_node]);
        let first_new_vat = TimelineId(cluster.get_status().timeline_count);
        vats.extend(cluster.create_vats(other_nodes[0], 400, None));
        assert!(vats.iter().any(|&vat| vat >= first_new_vat));
        return_disks(&mut cluster, &[empty_node], disks);
        cluster.check_vats(&vats);
        let report = cluster.get_process(copied_node).replicator.get_report();
        assert_eq!(report.old_disk_detections_total, u64::from(is_copy_old));

        let later_vats = cluster.create_vats(empty_node, 1000, None);
        assert!(later_vats.iter().any(|&vat| nodes.iter().all(|node| cluster.get_replicas(vat).contains(node))));
    }
}

#[test]
fn balancing_moves_no_majority_to_disks_that_replace_missing_ones() {
    let (mut cluster, vats, nodes) = start_cluster(2, 60);
    crash_nodes(&mut cluster, &nodes);
    cluster.run_for(90 * SECOND);
    let disks = start_on_empty_disks(&mut cluster, &nodes);
    return_disks(&mut cluster, &nodes, disks);
    cluster.check_vats(&vats);
}

#[test]
fn vat_that_was_created_without_one_node_survives_the_loss_of_another() {
    for (node_count, absent_ids, lost_ids) in [(3, &[3][..], &[1][..]), (5, &[4, 5], &[1, 2])] {
        let mut cluster = Cluster::start(node_count, 2);
        absent_ids.iter().for_each(|&id| cluster.crash_node(NodeId(id)));
        cluster.run_for(5 * SECOND);
        let vats = cluster.create_vats(NodeId(1), 30, Some(node_count as u8));
        lost_ids.iter().for_each(|&id| cluster.crash_node(NodeId(id)));
        absent_ids.iter().for_each(|&id| cluster.start_node(NodeId(id)));
        for vat in vats {
            assert_eq!(cluster.read_row(vat, &Key::new(KeySpace::VatClaim)), Row::from_value(&vat.0.to_le_bytes()));
        }
    }
}

#[test]
fn disk_from_before_the_cluster_grew_never_leads() {
    for are_peers_reachable in [true, false] {
        let mut cluster = Cluster::start(1, 3);
        let old_disk = cluster.save_disk(NodeId(1));
        for id in 2..=4 {
            cluster.ask::<Progress>(DirectoryRequest::AddNode(build_member(id))).unwrap();
            cluster.start_node(NodeId(id));
        }
        cluster.run_for(10 * SECOND);
        let vats = cluster.create_vats(NodeId(1), 10, None);
        let old_incarnation = cluster.get_process(NodeId(1)).replicator.get_incarnation();
        cluster.crash_node(NodeId(1));
        cluster.run_for(90 * SECOND);

        cluster.restore_disk(NodeId(1), old_disk);
        cluster.start_node(NodeId(1));
        cluster.partition(if are_peers_reachable { &[] } else { &[NodeId(1)] });
        for _ in 0..5000 {
            cluster.run_for(SECOND / 1000);
            let replicator = &cluster.get_process(NodeId(1)).replicator;
            let is_leader = replicator.replicas().any(|status| status.is_leader);
            assert!(!is_leader || replicator.get_incarnation() != old_incarnation);
        }
        cluster.partition(&[]);
        cluster.run_for(10 * SECOND);
        cluster.wait_until_healthy(30 * SECOND);
        cluster.check_vats(&vats);
    }
}

#[test]
fn device_snapshots_of_two_former_hosts_do_not_lead_a_vat_that_has_moved() {
    let (mut cluster, vats, nodes) = start_cluster(3, 1);
    let disks: Vec<_> = nodes[..2].iter().map(|&node| cluster.save_disk(node)).collect();
    let replicas = cluster.get_replicas(TimelineId::DIRECTORY);
    cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline: vats[0], replicas }).unwrap();
    cluster.wait_until_healthy(30 * SECOND);
    crash_nodes(&mut cluster, &nodes);
    cluster.run_for(5 * SECOND);
    for (&node, disk) in nodes.iter().zip(disks) {
        cluster.restore_disk(node, disk);
        cluster.start_node(node);
    }
    cluster.run_for(10 * SECOND);
    for &node in &nodes[..2] {
        let replicator = &cluster.get_process(node).replicator;
        assert!(replicator.get_replica_status(vats[0]).is_none());
        assert_eq!(replicator.get_report().old_disk_detections_total, 1);
    }
    cluster.check_vats(&vats);
}

#[test]
fn drain_during_the_loss_of_a_timeline_ends_when_the_disks_return() {
    let (mut cluster, vats, nodes) = start_cluster(2, 30);
    crash_nodes(&mut cluster, &nodes);
    let disks = start_on_empty_disks(&mut cluster, &nodes);
    let node = cluster.get_replicas(TimelineId::DIRECTORY)[2];
    cluster.drain_node(node).unwrap();
    cluster.run_for(30 * SECOND);
    let status = cluster.get_status();
    for timeline in (0..status.timeline_count).map(TimelineId).filter(|id| !status.lost_timelines.contains(id)) {
        assert!(!cluster.get_replicas(timeline).contains(&node), "timeline={timeline}");
    }
    return_disks(&mut cluster, &nodes, disks);
    cluster.wait_until(60 * SECOND, |cluster| {
        cluster.get_status().nodes.iter().all(|status| status.member.id != node || status.replica_count == 0)
    });
    cluster.check_vats(&vats);
}

#[test]
fn drain_fails_while_every_destination_has_a_recovering_majority() {
    let mut cluster = Cluster::start(4, 1);
    let move_timeline = |cluster: &mut Cluster, timeline, ids: [u32; 3]| {
        let replicas = ids.map(NodeId).to_vec();
        cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline, replicas }).unwrap();
        cluster.wait_until_healthy(30 * SECOND);
    };
    let drain_node = |cluster: &mut Cluster, id| cluster.drain_node(NodeId(id));
    let vats = cluster.create_vats(NodeId(1), 1, None);
    move_timeline(&mut cluster, TimelineId::DIRECTORY, [1, 2, 3]);
    move_timeline(&mut cluster, vats[0], [1, 3, 4]);
    let nodes = [3, 4].map(NodeId);
    crash_nodes(&mut cluster, &nodes);
    let disks = start_on_empty_disks(&mut cluster, &nodes);

    cluster.wait_until(60 * SECOND, |cluster| {
        drain_node(cluster, 2).is_err_and(|failure| failure.message.contains("replaced disks"))
    });
    return_disks(&mut cluster, &nodes, disks);
    cluster.wait_until(60 * SECOND, |cluster| drain_node(cluster, 2).is_ok_and(|progress| progress.is_complete));
    cluster.check_vats(&vats);
}

#[test]
fn former_copy_votes_in_a_later_vat_whose_founder_it_has_never_met() {
    let mut cluster = Cluster::start(3, 1);
    cluster.crash_node(NodeId(3));
    cluster.start_node_on_copy(NodeId(3));
    cluster.run_for(5 * SECOND);
    cluster.crash_node(NodeId(3));
    cluster.ask::<Progress>(DirectoryRequest::AddNode(build_member(4))).unwrap();
    cluster.start_node(NodeId(4));
    cluster.run_for(5 * SECOND);
    cluster.drain_node(NodeId(2)).unwrap();
    cluster.run_for(5 * SECOND);
    let vats = cluster.create_vats(NodeId(1), 20, None);

    cluster.crash_node(NodeId(4));
    cluster.start_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    for vat in vats {
        assert_eq!(cluster.read_row(vat, &Key::new(KeySpace::VatClaim)), Row::from_value(&vat.0.to_le_bytes()));
    }
}

fn move_timeline(cluster: &mut Cluster, timeline: TimelineId, nodes: [u32; 3]) {
    cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline, replicas: nodes.map(NodeId).into() }).unwrap();
    cluster.run_for(5 * SECOND);
}

/// Returns a cluster with a vat on nodes 1, 5 and 2. Node 3 has run on a copy, and has been down since before node 5 joined.
fn start_cluster_with_former_copy(seed: u64) -> (Cluster, TimelineId) {
    let mut cluster = Cluster::start_with(4, seed, Settings { repair_delay: 3600 * SECOND, ..Settings::default() });
    let vat = cluster.create_vats(NodeId(1), 1, None)[0];
    for timeline in [TimelineId::DIRECTORY, vat] {
        move_timeline(&mut cluster, timeline, [1, 2, 4]);
    }
    cluster.crash_node(NodeId(3));
    cluster.start_node_on_copy(NodeId(3));
    cluster.run_for(10 * SECOND);
    cluster.crash_node(NodeId(3));
    cluster.ask::<Progress>(DirectoryRequest::AddNode(build_member(5))).unwrap();
    cluster.start_node(NodeId(5));
    cluster.run_for(5 * SECOND);
    move_timeline(&mut cluster, vat, [1, 5, 2]);
    (cluster, vat)
}

#[test]
fn former_copy_votes_as_a_member_that_a_later_move_has_added() {
    for seed in 0..4 {
        let (mut cluster, vat) = start_cluster_with_former_copy(seed);
        move_timeline(&mut cluster, vat, [1, 5, 3]);
        // The loss of a voter makes node 3 the third one.
        cluster.crash_node(NodeId(2));
        cluster.erase_disk(NodeId(2));
        cluster.start_node(NodeId(2));
        cluster.run_for(5 * SECOND);
        let (key, row) = (Key::new(KeySpace::Object), Row::from_value(b"committed"));
        assert!(cluster.write_row(vat, key.clone(), row.clone()));
        // This includes a checkpoint.
        cluster.run_for(15 * SECOND);

        crash_nodes(&mut cluster, &[NodeId(1), NodeId(5)]);
        cluster.start_node(NodeId(1));
        cluster.start_node(NodeId(3));
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.read_row(vat, &key), row, "seed={seed}");
    }
}

#[test]
fn copy_does_not_vote_as_a_member_that_its_original_has_hosted() {
    for seed in 0..4 {
        let (mut cluster, vat) = start_cluster_with_former_copy(seed);
        let old_disk = cluster.save_disk(NodeId(3));
        // Only node 5 sees the original run again, so no other node can refute the copy.
        [1, 2, 4].into_iter().for_each(|node| cluster.cut_link(NodeId(3), NodeId(node)));
        move_timeline(&mut cluster, vat, [5, 1, 2]);
        cluster.start_node(NodeId(3));
        move_timeline(&mut cluster, vat, [5, 1, 3]);
        cluster.wait_until(30 * SECOND, |cluster| cluster.get_replicas(vat).contains(&NodeId(3)));
        cluster.crash_node(NodeId(1));
        let (key, row) = (Key::new(KeySpace::Object), Row::from_value(b"committed"));
        assert!(cluster.write_row(vat, key.clone(), row.clone()));
        cluster.run_for(SECOND);

        crash_nodes(&mut cluster, &[NodeId(3), NodeId(5)]);
        cluster.restore_disk(NodeId(3), old_disk);
        cluster.restore_links();
        cluster.start_node(NodeId(1));
        cluster.start_node_on_copy(NodeId(3));
        cluster.run_for(20 * SECOND);
        assert!(cluster.get_process(NodeId(3)).replicator.get_replica_status(vat).is_none(), "seed={seed}");
        assert_eq!(cluster.find_leader(vat), None, "seed={seed}");
        cluster.start_node(NodeId(5));
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.read_row(vat, &key), row, "seed={seed}");
    }
}

#[test]
fn empty_disk_does_not_confirm_a_copy_with_unreplicated_vats() {
    for [copied_node, other_node] in [[1, 2], [2, 1]].map(|ids| ids.map(NodeId)) {
        let mut cluster = Cluster::start(2, 1);
        let vats = cluster.create_vats(NodeId(1), 4, None);
        cluster.run_for(5 * SECOND);
        cluster.crash_node(other_node);
        let disk = cluster.save_disk(other_node);
        cluster.erase_disk(other_node);
        cluster.start_node(other_node);
        for _ in 0..2 {
            cluster.crash_node(copied_node);
            cluster.start_node_on_copy(copied_node);
            cluster.run_for(10 * SECOND);
            assert!(!cluster.get_process(copied_node).replicator.replicas().any(|status| status.is_leader));
        }
        cluster.crash_node(other_node);
        cluster.restore_disk(other_node, disk);
        cluster.start_node(other_node);
        accept_rollback(&mut cluster);
        cluster.wait_until_healthy(60 * SECOND);
        cluster.check_vats(&vats);
    }
}

#[test]
fn rolled_back_directory_continues_from_the_latest_map() {
    let mut cluster = Cluster::start(2, 1);
    cluster.run_for(5 * SECOND);
    let node = cluster.get_replicas(TimelineId::DIRECTORY)[0];
    let old_disk = cluster.save_disk(node);
    let mut vats = cluster.create_vats(node, 60, None);
    vats.retain(|&vat| cluster.get_replicas(vat) != [node]);
    cluster.run_for(SECOND);
    cluster.crash_node(node);
    cluster.restore_disk(node, old_disk);
    cluster.start_node_on_copy(node);
    accept_rollback(&mut cluster);
    cluster.wait_until_healthy(60 * SECOND);
    vats.extend(cluster.create_vats(node, 60, None));
    cluster.check_vats(&vats);
}

#[test]
fn emptied_disk_gets_a_vat_whose_move_to_it_was_rolled_back() {
    let (mut cluster, vats, nodes) = start_cluster(3, 1);
    let (vat, copied_nodes, added_node) = (vats[0], &nodes[..2], cluster.get_replicas(TimelineId::DIRECTORY)[2]);
    cluster.run_for(5 * SECOND);
    let old_disks = Vec::from_iter(copied_nodes.iter().map(|&node| (node, cluster.save_disk(node))));
    cluster.crash_node(nodes[2]);
    let replicas = [copied_nodes, &[added_node]].concat();
    let request = DirectoryRequest::MoveTimeline { timeline: vat, replicas };
    cluster.wait_until(30 * SECOND, |cluster| cluster.ask::<Progress>(request.clone()).unwrap().is_complete);

    crash_nodes(&mut cluster, &[copied_nodes, &[added_node]].concat());
    cluster.erase_disk(added_node);
    cluster.start_node(added_node);
    for (node, disk) in old_disks {
        cluster.restore_disk(node, disk);
        cluster.start_node_on_copy(node);
    }
    accept_rollback(&mut cluster);
    cluster.wait_until(30 * SECOND, |cluster| !cluster.get_status().under_replicated_timelines.contains(&vat));
    cluster.crash_node(copied_nodes[0]);
    assert_eq!(cluster.read_row(vat, &Key::new(KeySpace::VatClaim)), Row::from_value(&vat.0.to_le_bytes()));
}

#[test]
fn node_is_closed_before_the_directory_has_a_leader_and_does_not_close_an_opened_cluster_again() {
    let (mut cluster, nodes) = (Cluster::start(3, 1), [1, 2, 3].map(NodeId));
    let is_closed = |cluster: &mut Cluster, node| {
        vatline_model::Placement::is_cluster_closed(&cluster.get_process(node).directory) == Some(true)
    };
    cluster.wait_until_healthy(30 * SECOND);
    crash_nodes(&mut cluster, &nodes);
    for node in [nodes[0], nodes[2]] {
        cluster.start_node(node);
        let request_id = cluster.send_request(node, DirectoryRequest::CloseCluster { id: 7 });
        assert!(!cluster.wait_for_reply::<bool>(request_id).unwrap());
        cluster.run_for(SECOND);
        cluster.crash_node(node);
    }
    cluster.start_node(nodes[0]);
    assert!(is_closed(&mut cluster, nodes[0]));
    cluster.start_node(nodes[1]);
    cluster.wait_until(30 * SECOND, |cluster| is_closed(cluster, nodes[1]));
    cluster.ask::<serde_json::Value>(DirectoryRequest::OpenCluster).unwrap();
    cluster.start_node(nodes[2]);
    assert!(is_closed(&mut cluster, nodes[2]));
    cluster.wait_until(30 * SECOND, |cluster| nodes.iter().all(|&node| !is_closed(cluster, node)));
    assert!(!cluster.get_status().is_closed);
}

#[test]
fn node_that_missed_a_rollback_discards_its_later_map() {
    for seed in 0..4 {
        let (mut cluster, nodes) = (Cluster::start(3, seed), [1, 2, 3].map(NodeId));
        let mut vats = cluster.create_vats(nodes[0], 5, None);
        cluster.run_for(5 * SECOND);
        let (old_disks, timeline_count) =
            (nodes.map(|node| cluster.save_disk(node)), cluster.get_status().timeline_count);
        (0..20).for_each(|_| drop(cluster.create_vats(nodes[0], 20, None)));
        crash_nodes(&mut cluster, &nodes);
        for (&node, disk) in nodes[..2].iter().zip(old_disks) {
            cluster.restore_disk(node, disk);
            cluster.start_node_on_copy(node);
        }
        accept_rollback(&mut cluster);
        cluster.start_node(nodes[2]);
        cluster.run_for(5 * SECOND);
        cluster.wait_until_healthy(60 * SECOND);
        for node in nodes {
            assert_eq!(cluster.get_process(node).directory.get_report().timeline_count, u64::from(timeline_count));
        }
        // No leader replaces its replicas of the vats that only the abandoned history has.
        assert_eq!(cluster.get_process(nodes[2]).replicator.get_disk_state(), admin::replication::DiskState::Trusted);
        vats.extend(cluster.create_vats(nodes[2], 60, None));
        cluster.wait_until_healthy(60 * SECOND);
        cluster.crash_node(nodes[0]);
        cluster.run_for(5 * SECOND);
        for vat in vats {
            assert_eq!(cluster.read_row(vat, &Key::new(KeySpace::VatClaim)), Row::from_value(&vat.0.to_le_bytes()));
        }
    }
}

#[test]
fn abandoned_map_reaches_no_node_that_has_never_witnessed_the_omitted_node() {
    check_return_of_omitted_node(false);
}

#[test]
fn abandoned_map_reaches_no_node_whose_disk_was_replaced_after_the_rollback() {
    check_return_of_omitted_node(true);
}

fn check_return_of_omitted_node(has_replaced_disk: bool) {
    let mut cluster = Cluster::start_with(12, 1, Settings { repair_delay: 3600 * SECOND, ..Settings::default() });
    cluster.run_for(5 * SECOND);
    let (mut nodes, directory_nodes) = (cluster.get_running_nodes(), cluster.get_replicas(TimelineId::DIRECTORY));
    let omitted_node = nodes.remove(nodes.iter().position(|node| !directory_nodes.contains(node)).unwrap());
    let old_disks = Vec::from_iter(nodes.iter().map(|&node| (node, cluster.save_disk(node))));
    let timeline_count = u64::from(cluster.get_status().timeline_count);
    (0..20).for_each(|_| drop(cluster.create_vats(omitted_node, 20, None)));
    let mut peers = cluster.get_process(omitted_node).directory.get_peers().to_vec();
    assert!(peers.len() < nodes.len());
    crash_nodes(&mut cluster, &[&nodes[..], &[omitted_node]].concat());
    for (node, disk) in old_disks {
        cluster.restore_disk(node, disk);
        cluster.start_node_on_copy(node);
    }
    accept_rollback(&mut cluster);
    let replaced_node = has_replaced_disk.then_some(peers[0]);
    if let Some(node) = replaced_node {
        cluster.crash_node(node);
        cluster.erase_disk(node);
        cluster.start_node(node);
        cluster.run_for(5 * SECOND);
        peers = nodes.into_iter().filter(|&other| other != node).collect();
    }
    peers.into_iter().for_each(|peer| cluster.cut_link(omitted_node, peer));
    cluster.start_node(omitted_node);
    cluster.run_for(30 * SECOND);
    for node in cluster.get_running_nodes() {
        assert_eq!(
            cluster.get_process(node).directory.get_report().timeline_count,
            timeline_count,
            "node={node} has the abandoned map"
        );
    }
    cluster.restore_links();
    if let Some(node) = replaced_node {
        // A timeline on both nodes has lost two of its three replicas.
        cluster.run_for(60 * SECOND);
        for timeline in cluster.get_status().under_replicated_timelines {
            let replicas = cluster.get_replicas(timeline);
            assert!(replicas.contains(&node) && replicas.contains(&omitted_node), "timeline={timeline}");
        }
    } else {
        cluster.wait_until_healthy(60 * SECOND);
    }
}

/// Returns a cluster that has returned to copies of nodes 1 and 2, and its timeline count. Node 4 is down, with a later map.
fn roll_back_without_node_4(has_joined_later: bool) -> (Cluster, u64) {
    let (mut cluster, nodes) = (Cluster::start(if has_joined_later { 3 } else { 4 }, 1), [1, 2, 3, 4].map(NodeId));
    cluster.run_for(5 * SECOND);
    move_timeline(&mut cluster, TimelineId::DIRECTORY, [1, 2, 3]);
    let old_disks = Vec::from_iter(nodes[..2].iter().map(|&node| (node, cluster.save_disk(node))));
    let timeline_count = u64::from(cluster.get_status().timeline_count);
    cluster.crash_node(nodes[2]);
    cluster.run_for(5 * SECOND);
    if has_joined_later {
        cluster.ask::<Progress>(DirectoryRequest::AddNode(build_member(4))).unwrap();
        cluster.start_node(nodes[3]);
        cluster.run_for(5 * SECOND);
    }
    (0..20).for_each(|_| drop(cluster.create_vats(nodes[3], 20, None)));
    crash_nodes(&mut cluster, &[nodes[0], nodes[1], nodes[3]]);
    cluster.run_for(SECOND);
    cluster.start_node(nodes[2]);
    for (node, disk) in old_disks {
        cluster.restore_disk(node, disk);
        cluster.start_node_on_copy(node);
    }
    accept_rollback(&mut cluster);
    (cluster, timeline_count)
}

#[track_caller]
fn assert_timeline_counts(cluster: &mut Cluster, expected: u64) {
    cluster.run_for(30 * SECOND);
    for node in cluster.get_running_nodes() {
        assert_eq!(cluster.get_process(node).directory.get_report().timeline_count, expected, "node={node}");
    }
}

#[test]
fn node_that_joined_after_the_accepted_copies_abandons_its_map_and_replicas() {
    let (mut cluster, timeline_count) = roll_back_without_node_4(true);
    cluster.start_node(NodeId(4));
    assert_timeline_counts(&mut cluster, timeline_count);
    assert_eq!(cluster.get_process(NodeId(4)).replicator.replicas().count(), 0);
}

#[test]
fn empty_disk_that_first_meets_an_omitted_node_spreads_no_abandoned_map() {
    let (mut cluster, timeline_count) = roll_back_without_node_4(false);
    let nodes = [3, 4].map(NodeId);
    cluster.crash_node(nodes[0]);
    cluster.erase_disk(nodes[0]);
    cluster.run_for(SECOND);
    nodes.into_iter().for_each(|node| cluster.start_node(node));
    cluster.partition(&nodes);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_process(nodes[0]).directory.get_report().timeline_count > timeline_count);
    cluster.partition(&[]);
    assert_timeline_counts(&mut cluster, timeline_count);
}

#[test]
fn known_issue_change_of_owner_beside_a_node_that_is_down_stops_their_vats() {
    for (condition, has_leader) in [(DiskCondition::Intact, true), (DiskCondition::AttributesChanged, false)] {
        let (mut cluster, vats, nodes) = start_cluster(2, 1);
        crash_nodes(&mut cluster, &nodes);
        cluster.start_process(nodes[0], condition);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.find_leader(vats[0]).is_some(), has_leader, "condition={condition:?}");
    }
}

/// As after a rollback of release 0.4.0, the disks of the vat's nodes lack a move that the map and the added node have. The
/// other disks are from a second cluster that was equal until that move.
#[test]
fn known_issue_vat_stays_under_replicated_after_an_undone_move_to_a_node_that_keeps_its_disk() {
    let [(mut cluster, vats, nodes), (mut fork, ..)] = [(); 2].map(|()| start_cluster(3, 1));
    let (vat, kept_nodes, added_node) = (vats[0], &nodes[..2], cluster.get_replicas(TimelineId::DIRECTORY)[2]);
    let other_nodes = cluster.get_replicas(TimelineId::DIRECTORY);
    cluster.crash_node(nodes[2]);
    let request = DirectoryRequest::MoveTimeline { timeline: vat, replicas: [kept_nodes, &[added_node]].concat() };
    cluster.wait_until(30 * SECOND, |cluster| cluster.ask::<Progress>(request.clone()).unwrap().is_complete);

    // No node may have witnessed more writes of these disks than they have.
    crash_nodes(&mut fork, &other_nodes);
    for value in 0..500_u32 {
        fork.write_row(vat, Key::new(KeySpace::Object), Row::from_value(&value.to_le_bytes()));
        fork.run_for(SECOND / 100);
    }
    crash_nodes(&mut cluster, kept_nodes);
    for &node in kept_nodes {
        cluster.restore_disk(node, fork.save_disk(node));
        cluster.start_node(node);
    }
    cluster.run_for(200 * SECOND);
    assert!(cluster.find_leader(vat).is_some());
    assert!(
        cluster.get_status().under_replicated_timelines.contains(&vat),
        "the vat is repaired, so this is no known issue"
    );
}
