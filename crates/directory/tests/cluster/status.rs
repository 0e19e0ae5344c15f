//! Bootstrap, `status`, `locate` and the cost of an idle cluster.

use vatline_model::{
    admin::{directory::*, transaction::ContendedCell},
    *,
};

use crate::harness::{Cluster, SECOND};

const ROOT: TimelineId = TimelineId(1);

#[test]
fn clusters_of_every_small_size_start() {
    for node_count in 1..=10 {
        let mut cluster = Cluster::start(node_count, node_count.into());
        let status = cluster.get_status();
        assert_eq!(status.nodes.iter().filter(|node| node.is_reachable).count(), node_count as usize);
        for timeline in (0..status.timeline_count).map(TimelineId) {
            let location = cluster.locate(timeline);
            assert_eq!(location.leader, Some(location.replicas[0]), "node_count={node_count}, timeline={timeline}");
        }
        let directory = &cluster.get_process(NodeId(node_count)).directory;
        let topology = directory.get_topology(ROOT, u32::MAX);
        assert!(directory.is_ready());
        assert_eq!(
            (topology.nodes.len() as u32, topology.replicas.len() as u32 + 1),
            (node_count, status.timeline_count)
        );
    }
}

#[test]
fn locate_refuses_an_unknown_timeline() {
    let failure = Cluster::start(3, 1).ask::<Location>(DirectoryRequest::Locate { timeline: TimelineId(999) });
    assert_eq!(failure.unwrap_err().message, "timeline=999 does not exist");
}

#[test]
fn isolated_node_confirms_neither_an_absence_nor_the_members() {
    let (mut cluster, node) = (Cluster::start(3, 1), NodeId(3));
    cluster.partition(&[node]);
    let timeline = cluster.create_vats(NodeId(1), 200, None).into_iter().max().unwrap();
    assert!(!cluster.get_process(node).directory.has_timeline(timeline));
    for request in [DirectoryRequest::Locate { timeline }, DirectoryRequest::ConfirmMembers] {
        for (node, expected) in [(node, Some(ErrorCode::TimelineUnavailable)), (NodeId(2), None)] {
            let request_id = cluster.send_request(node, request.clone());
            let reply = cluster.wait_for_reply::<serde_json::Value>(request_id);
            assert_eq!(reply.err().map(|failure| failure.code), expected, "request={request:?}");
        }
    }
}

#[test]
fn locate_never_names_a_paused_leader() {
    let mut cluster = Cluster::start(5, 2);
    let old_leader = cluster.locate(ROOT).leader.unwrap();
    cluster.get_process(old_leader).is_paused = true;
    cluster.wait_until(3 * SECOND, |cluster| {
        let leader = cluster.locate(ROOT).leader;
        assert_ne!(leader, Some(old_leader));
        leader.is_some()
    });
}

#[test]
fn status_is_exact_at_once_and_without_the_directory() {
    let mut cluster = Cluster::start(9, 3);
    cluster.create_vats(NodeId(1), 100, None);
    let failed_nodes = cluster.get_replicas(TimelineId::DIRECTORY)[..3].to_vec();
    cluster.get_process(failed_nodes[0]).is_paused = true;
    failed_nodes[1..].iter().for_each(|&node| cluster.crash_node(node));

    for _ in 0..2 {
        let status = cluster.get_status();
        let (mut unavailable, mut under_replicated) = (Vec::new(), Vec::new());
        for timeline in (0..status.timeline_count).map(TimelineId) {
            let replicas = cluster.get_replicas(timeline);
            let failed_count = replicas.iter().filter(|node| failed_nodes.contains(node)).count();
            under_replicated.extend((failed_count > 0).then_some(timeline));
            unavailable.extend((2 * failed_count > replicas.len()).then_some(timeline));
        }
        assert_eq!(status.unavailable_timelines, unavailable);
        assert_eq!(status.under_replicated_timelines, under_replicated);
        assert!(status.nodes.iter().all(|node| node.is_reachable != failed_nodes.contains(&node.member.id)));
        assert_eq!(cluster.locate(TimelineId::DIRECTORY).leader, None);
        cluster.run_for(5 * SECOND);
    }
}

#[test]
fn status_combines_the_transaction_reports() {
    let mut cluster = Cluster::start(3, 4);
    for id in 1..=3 {
        let report = &mut cluster.get_process(NodeId(id)).report;
        (report.prepared_count, report.oldest_prepare_age_ms) = (id.into(), 10 * u64::from(id));
        let (object, field) = (String::new(), format!("field{id}"));
        report.contended_cells.push(ContendedCell {
            timeline: ROOT,
            object,
            field,
            transaction_count: id.into(),
            transactions_per_second: 0,
        });
    }
    let status = cluster.get_status();
    assert_eq!((status.prepared_count, status.oldest_prepare_age_ms), (6, 30));
    assert_eq!(status.contended_cells[0].field, "field3");
}

#[test]
fn no_node_of_an_idle_cluster_hears_from_everybody() {
    let mut cluster = Cluster::start(60, 5);
    cluster.create_vats(NodeId(1), 300, None);
    cluster.run_for(70 * SECOND);
    cluster.received_counts.clear();
    cluster.run_for(30 * SECOND);
    let max_count = cluster.received_counts.values().max().unwrap();
    assert!(*max_count <= 2 * 30, "a node received message_count={max_count} in 30 s");
}

/// Run with `cargo test --release -p vatline-directory -- --ignored --nocapture`.
#[test]
#[ignore = "takes minutes and several gigabytes"]
fn a_cluster_of_1000_nodes_and_120000_timelines_works() {
    let mut cluster = Cluster::start(1000, 6);
    let measure = |cluster: &mut Cluster, name: &str, action: &dyn Fn(&mut Cluster)| {
        cluster.received_counts.clear();
        let start = cluster.time;
        action(cluster);
        let (total, max) = (cluster.received_counts.values().sum::<u64>(), cluster.received_counts.values().max());
        println!("{name}: simulated_time={:?}, message_count={total}, max_per_node={max:?}", cluster.time - start);
    };
    measure(&mut cluster, "create", &|cluster| drop(cluster.create_vats(NodeId(500), 120_000, None)));
    measure(&mut cluster, "status", &|cluster| assert_eq!(cluster.get_status().under_replicated_timelines, []));
    measure(&mut cluster, "reclaim", &|cluster| cluster.run_for(130 * SECOND));
    measure(&mut cluster, "idle", &|cluster| cluster.run_for(10 * SECOND));
    measure(&mut cluster, "repair", &|cluster| {
        cluster.crash_node(NodeId(700));
        cluster.run_for(65 * SECOND);
    });
    assert_eq!(cluster.get_status().under_replicated_timelines, []);
}

#[test]
fn timeline_is_under_replicated_until_a_restarted_replica_has_caught_up() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.find_leader(ROOT).unwrap();
    let follower = NodeId(leader.0 % 3 + 1);
    cluster.crash_node(follower);
    for index in 0..200 {
        assert!(cluster.write_row(
            ROOT,
            Key::new(KeySpace::Object).with_suffix(&[index]),
            Row::from_value(&[index; 300_000])
        ));
    }
    cluster.start_node(follower);
    cluster.wait_until(30 * SECOND, |cluster| cluster.get_status().under_replicated_timelines.is_empty());
    let [expected, actual] = [leader, follower].map(|node| {
        let request = admin::replication::ReplicationRequest::DescribeReplica { timeline: ROOT };
        cluster.get_process(node).replicator.handle_request(&request).unwrap()["last_index"].as_u64().unwrap()
    });
    assert_eq!(actual, expected);
}

/// A node that a rollback has omitted announces the version of the abandoned history, and its peers store that for good.
#[test]
fn the_status_has_the_active_version_although_the_map_has_an_earlier_one() {
    let settings = vatline_directory::Settings::default();
    let version = settings.supported_versions.newest;
    let next_version = ClusterVersion(version.0 + 1);
    let mut cluster = Cluster::start_with(3, 1, settings);
    assert_eq!(cluster.get_status().cluster_version, version);
    for node in cluster.get_running_nodes() {
        cluster.get_process(node).directory.set_active_version(next_version);
    }
    assert_eq!(cluster.get_status().cluster_version, next_version);
}
