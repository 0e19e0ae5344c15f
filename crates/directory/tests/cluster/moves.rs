//! Moves, and changes of the members.

use rand::{Rng, seq::IndexedRandom};
use vatline_directory::Settings;
use vatline_model::{admin::directory::*, *};

use crate::harness::{Cluster, SECOND, build_member};

fn wait_for_completion(cluster: &mut Cluster, request: DirectoryRequest) {
    cluster.wait_until(60 * SECOND, |cluster| match cluster.ask::<Progress>(request.clone()) {
        Ok(progress) => progress.is_complete,
        Err(Failure { code: ErrorCode::TimelineUnavailable, .. }) => false,
        Err(failure) => panic!("{failure}"),
    });
}

fn choose_other_nodes(cluster: &mut Cluster, timeline: TimelineId) -> Vec<NodeId> {
    let hosts = cluster.get_replicas(timeline);
    cluster.get_running_nodes().into_iter().rev().filter(|node| !hosts.contains(node)).take(3).collect()
}

pub fn add_node(cluster: &mut Cluster, id: u32) {
    wait_for_completion(cluster, DirectoryRequest::AddNode(build_member(id)));
    cluster.start_node(NodeId(id));
    cluster.wait_until(10 * SECOND, |cluster| cluster.get_status().nodes.last().unwrap().state == MemberState::Active);
    cluster.wait_until_healthy(60 * SECOND);
}

#[test]
fn a_vat_and_the_directory_move_to_other_nodes() {
    let mut cluster = Cluster::start(9, 1);
    let vats = cluster.create_vats(NodeId(1), 1, None);
    for timeline in [vats[0], TimelineId::DIRECTORY, vats[0]] {
        let replicas = choose_other_nodes(&mut cluster, timeline);
        wait_for_completion(&mut cluster, DirectoryRequest::MoveTimeline { timeline, replicas: replicas.clone() });
        for node in cluster.get_running_nodes() {
            let request_id = cluster.send_request(node, DirectoryRequest::Locate { timeline });
            assert_eq!(cluster.wait_for_reply::<Location>(request_id).unwrap().replicas, replicas);
        }
        cluster.wait_until(5 * SECOND, |cluster| cluster.locate(timeline).leader == Some(replicas[0]));
    }
    cluster.check_vats(&vats);
}

#[test]
fn founders_with_empty_disks_do_not_found_a_moved_timeline_again() {
    let mut cluster = Cluster::start(9, 7);
    let timeline = TimelineId(1);
    let (founders, replicas) = (cluster.get_replicas(timeline), choose_other_nodes(&mut cluster, timeline));
    wait_for_completion(&mut cluster, DirectoryRequest::MoveTimeline { timeline, replicas });
    for node in founders {
        cluster.crash_node(node);
        cluster.erase_disk(node);
        // Replication works while the node's map stays at the founding version.
        cluster.fault_ratio = 1.0;
        cluster.start_node(node);
        for _ in 0..2000 {
            cluster.run_for(SECOND / 1000);
            assert!(cluster.get_process(node).replicator.get_replica_status(timeline).is_none(), "node={node}");
        }
        cluster.fault_ratio = 0.0;
        cluster.wait_until_healthy(20 * SECOND);
    }
}

#[test]
fn invalid_requests_are_refused_with_their_cause() {
    let mut cluster = Cluster::start(3, 2);
    let move_root = |nodes: &[u32]| DirectoryRequest::MoveTimeline {
        timeline: TimelineId(1),
        replicas: nodes.iter().copied().map(NodeId).collect(),
    };
    for (request, expected) in [
        (move_root(&[1, 2]), "timeline=1 has replica_count=3 and cannot move to node_count=2"),
        (move_root(&[]), "cannot move to node_count=0"),
        (move_root(&[1, 2, 2]), "node=2 appears twice"),
        (move_root(&[1, 2, 9]), "node=9 is not a member"),
        (DirectoryRequest::MoveTimeline { timeline: TimelineId(99), replicas: vec![] }, "timeline=99 does not exist"),
        (DirectoryRequest::DrainNode { node: NodeId(9) }, "node=9 is not a member"),
        (DirectoryRequest::StartDrain { id: 1, nodes: vec![NodeId(3)] }, "would leave active_node_count=2"),
        (DirectoryRequest::AddNode(build_member(0)), "must be between 1 and"),
        (DirectoryRequest::AddNode(Member { id: NodeId(4), ..build_member(1) }), "belongs to node=1"),
        (DirectoryRequest::AddNode(Member { id: NodeId(1), ..build_member(4) }), "node=1 is or was a member"),
    ] {
        let failure = cluster.ask::<Progress>(request).unwrap_err();
        assert!(failure.message.contains(expected), "{failure}");
    }
    cluster.wait_until_healthy(std::time::Duration::ZERO);
}

#[test]
fn a_move_survives_a_crash_of_any_party_at_any_step() {
    for seed in 0..120 {
        let mut cluster = Cluster::start(7, seed);
        let vats = cluster.create_vats(NodeId(1), 1, None);
        let (timeline, replicas) = (vats[0], choose_other_nodes(&mut cluster, vats[0]));
        let parties = [cluster.find_leader(timeline), Some(replicas[0]), cluster.find_leader(TimelineId::DIRECTORY)];
        let faulty_node = parties[seed as usize % 3].unwrap();
        let request = DirectoryRequest::MoveTimeline { timeline, replicas: replicas.clone() };
        cluster.send_request(NodeId(1), request.clone());
        cluster.run_for(SECOND / 1000 * (seed as u32 / 3) * 3);
        cluster.crash_node(faulty_node);
        cluster.run_for(2 * SECOND);
        cluster.start_node(faulty_node);
        wait_for_completion(&mut cluster, request);
        assert_eq!(cluster.locate(timeline).replicas, replicas, "seed={seed}");
        cluster.check_vats(&vats);
    }
}

#[test]
fn a_move_to_a_node_that_stays_dead_is_undone() {
    let mut cluster = Cluster::start(9, 3);
    let vats = cluster.create_vats(NodeId(1), 1, None);
    let (timeline, origin) = (vats[0], cluster.get_replicas(vats[0]));
    let replicas = choose_other_nodes(&mut cluster, timeline);
    cluster.crash_node(replicas[0]);
    let request = DirectoryRequest::MoveTimeline { timeline, replicas };
    assert!(!cluster.ask::<Progress>(request.clone()).unwrap().is_complete);
    cluster.wait_until_healthy(120 * SECOND);
    assert_eq!(cluster.locate(timeline).replicas, origin);
    assert!(cluster.ask::<Progress>(request).unwrap_err().message.ends_with("is dead"));
    cluster.check_vats(&vats);
}

fn start_with_short_repair_delay(node_count: u32) -> Cluster {
    Cluster::start_with(node_count, 1, Settings { repair_delay: 3 * SECOND, ..Settings::default() })
}

fn wait_until_dead(cluster: &mut Cluster, id: u32) {
    cluster.wait_until(60 * SECOND, |cluster| {
        cluster.get_status().nodes.iter().any(|node| node.member.id.0 == id && node.state == MemberState::Dead)
    });
}

fn build_move(timeline: TimelineId, ids: &[u32]) -> DirectoryRequest {
    DirectoryRequest::MoveTimeline { timeline, replicas: ids.iter().copied().map(NodeId).collect() }
}

#[test]
fn a_drain_ends_while_other_nodes_are_dead() {
    for (dead_ids, drained_id) in [(&[6][..], 1), (&[5, 6], 6)] {
        let mut cluster = start_with_short_repair_delay(6);
        let vats = cluster.create_vats(NodeId(1), 12, None);
        for &id in dead_ids {
            cluster.crash_node(NodeId(id));
            wait_until_dead(&mut cluster, id);
            cluster.run_for(5 * SECOND);
        }
        let request = DirectoryRequest::StartDrain { id: 1, nodes: vec![NodeId(drained_id)] };
        let request_id = cluster.send_request(NodeId(2), request);
        cluster.wait_for_reply::<Progress>(request_id).unwrap();
        cluster.wait_until(60 * SECOND, |cluster| {
            let request_id = cluster.send_request(NodeId(2), DirectoryRequest::DrainNode { node: NodeId(drained_id) });
            cluster.wait_for_reply::<Progress>(request_id).unwrap().is_complete
        });
        cluster.partition(&[NodeId(drained_id)]);
        assert_eq!(cluster.get_replicas(TimelineId::DIRECTORY).len(), 3);
        cluster.check_vats(&vats);
    }
}

#[test]
fn a_drain_fails_when_its_only_destination_dies_and_resumes_when_that_returns() {
    let mut cluster = start_with_short_repair_delay(4);
    cluster.crash_node(NodeId(3));
    let request = DirectoryRequest::DrainNode { node: NodeId(4) };
    assert!(!cluster.drain_node(NodeId(4)).unwrap().is_complete);
    wait_until_dead(&mut cluster, 3);
    assert!(cluster.ask::<Progress>(request.clone()).unwrap_err().message.contains("active_node_count=2"));
    cluster.start_node(NodeId(3));
    cluster.run_for(5 * SECOND);
    wait_for_completion(&mut cluster, request);
}

#[test]
fn a_move_changes_the_replica_count_only_if_it_finishes() {
    for (node_count, origin, destination) in [
        (5, &[1, 2, 3][..], &[1, 2, 3, 4, 5][..]),
        (9, &[1, 2, 3], &[1, 2, 3, 4, 9]),
        (9, &[1, 2, 3, 4, 5], &[1, 2, 9]),
    ] {
        let mut cluster = start_with_short_repair_delay(node_count);
        let vats = cluster.create_vats(NodeId(1), 1, None);
        wait_for_completion(&mut cluster, build_move(vats[0], origin));
        let expected = cluster.get_replicas(vats[0]);
        cluster.crash_node(NodeId(node_count));
        assert!(!cluster.ask::<Progress>(build_move(vats[0], destination)).unwrap().is_complete);
        wait_until_dead(&mut cluster, node_count);
        cluster.wait_until(20 * SECOND, |cluster| cluster.get_replicas(vats[0]) == expected);
        cluster.start_node(NodeId(node_count));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.get_replicas(vats[0]), expected);
        cluster.check_vats(&vats);
    }
}

#[test]
fn a_check_of_a_replaced_move_fails_and_does_not_restart_it() {
    let (mut cluster, timeline) = (Cluster::start(5, 1), TimelineId(1));
    let build_check = |ids: [u32; 3]| DirectoryRequest::CheckMove { timeline, replicas: ids.map(NodeId).into() };
    wait_for_completion(&mut cluster, build_move(timeline, &[1, 2, 3]));
    cluster.crash_node(NodeId(4));
    for request in [build_move(timeline, &[1, 2, 4]), build_check([1, 2, 4]), build_move(timeline, &[1, 2, 5])] {
        assert!(!cluster.ask::<Progress>(request).unwrap().is_complete);
    }
    for _ in 0..2 {
        let failure = cluster.ask::<Progress>(build_check([1, 2, 4])).unwrap_err();
        assert!(failure.message.ends_with("replaced by a later move to nodes=[1, 2, 5]"), "{failure}");
        wait_for_completion(&mut cluster, build_check([1, 2, 5]));
    }
}

#[test]
fn a_cluster_grows_from_one_node_and_outlives_its_founder() {
    let mut cluster = Cluster::start(1, 4);
    let mut vats = cluster.create_vats(NodeId(1), 200, None);
    (2..=6).for_each(|id| add_node(&mut cluster, id));
    let status = cluster.get_status();
    let mean_count = 3 * status.timeline_count / 6;
    assert!(status.nodes.iter().all(|node| node.replica_count.abs_diff(mean_count) < mean_count / 5), "{status:?}");
    assert_eq!(cluster.get_replicas(TimelineId::DIRECTORY).len(), 5);

    // The founder alone could found the cluster a second time.
    cluster.crash_node(NodeId(1));
    cluster.erase_disk(NodeId(1));
    cluster.start_node(NodeId(1));
    cluster.partition(&[NodeId(1)]);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_process(NodeId(1)).replicator.replicas().count(), 0);
    cluster.partition(&[]);
    cluster.wait_until_healthy(20 * SECOND);
    cluster.check_vats(&vats);

    cluster.crash_node(NodeId(1));
    for node in [1, 6].map(NodeId) {
        wait_for_completion(&mut cluster, DirectoryRequest::StartDrain { id: 1, nodes: vec![node] });
        wait_for_completion(&mut cluster, DirectoryRequest::DrainNode { node });
    }
    add_node(&mut cluster, 7);
    vats.extend(cluster.create_vats(NodeId(7), 20, None));
    assert_eq!(cluster.get_status().nodes.iter().map(|node| node.member.id.0).collect::<Vec<_>>(), [2, 3, 4, 5, 7]);
    cluster.check_vats(&vats);
}

#[test]
fn random_moves_under_faults_lose_no_vat() {
    for seed in 0..12 {
        let settings = Settings { repair_delay: 3 * SECOND, spare_lifetime: 2 * SECOND, ..Settings::default() };
        let mut cluster = Cluster::start_with(7, seed, settings);
        let vats = cluster.create_vats(NodeId(1), 12, None);
        let nodes = cluster.get_running_nodes();
        cluster.fault_ratio = 0.1;
        for _ in 0..25 {
            let timeline = TimelineId(cluster.rng.random_range(0..6));
            let replicas = nodes.choose_multiple(&mut cluster.rng, 3).copied().collect();
            cluster.send_request(cluster.get_gateway(), DirectoryRequest::MoveTimeline { timeline, replicas });
            let delay = SECOND / 1000 * cluster.rng.random_range(0..60);
            cluster.run_for(delay);
            let faulty_node = *nodes.choose(&mut cluster.rng).unwrap();
            let outage = SECOND / 100 * cluster.rng.random_range(0..800);
            if cluster.rng.random() {
                cluster.crash_node(faulty_node);
                cluster.run_for(outage);
                cluster.start_node(faulty_node);
            } else {
                cluster.partition(&[faulty_node]);
                cluster.run_for(outage);
                cluster.partition(&[]);
            }
        }
        cluster.fault_ratio = 0.0;
        cluster.run_for(10 * SECOND);
        cluster.wait_until_healthy(60 * SECOND);
        cluster.check_vats(&vats);
    }
}

#[test]
fn a_late_copy_of_a_move_does_not_replace_a_later_move() {
    let (mut cluster, timeline) = (Cluster::start(5, 1), TimelineId(1));
    let build_request =
        |id, node_count| DirectoryRequest::StartMove { id, timeline, replicas: (1..=node_count).map(NodeId).collect() };
    wait_for_completion(&mut cluster, build_request(1, 3));
    wait_for_completion(&mut cluster, build_request(2, 5));
    let leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    cluster.crash_node(leader);
    cluster.start_node(leader);
    cluster.wait_until_healthy(20 * SECOND);
    let failure = cluster.ask::<Progress>(build_request(1, 3)).unwrap_err();
    assert!(failure.message.contains("replaced by a later move"), "{failure}");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_replicas(timeline).len(), 5);
}

/// The command of release 0.2.0 sends `MoveTimeline`.
#[test]
#[should_panic(expected = "the late copy has taken effect")]
fn known_issue_a_late_move_without_an_id_does_not_replace_a_later_move() {
    let (mut cluster, timeline) = (Cluster::start(5, 1), TimelineId(1));
    let request = DirectoryRequest::MoveTimeline { timeline, replicas: (1..=3).map(NodeId).collect() };
    wait_for_completion(&mut cluster, request.clone());
    wait_for_completion(
        &mut cluster,
        DirectoryRequest::StartMove { id: 1, timeline, replicas: (1..=5).map(NodeId).collect() },
    );
    _ = cluster.ask::<Progress>(request);
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.get_replicas(timeline).len(), 5, "the late copy has taken effect");
}

#[test]
fn a_started_drain_removes_its_node_only_on_request() {
    let (mut cluster, node) = (Cluster::start(4, 1), NodeId(4));
    wait_for_completion(&mut cluster, DirectoryRequest::StartDrain { id: 1, nodes: vec![node] });
    wait_for_completion(&mut cluster, DirectoryRequest::StartDrain { id: 1, nodes: vec![node] });
    cluster.run_for(10 * SECOND);
    let status = cluster.get_status().nodes.pop().unwrap();
    assert_eq!((status.member.id, status.state, status.replica_count), (node, MemberState::Draining, 0));
    wait_for_completion(&mut cluster, DirectoryRequest::DrainNode { node });
    assert_eq!(cluster.get_status().nodes.len(), 3);
}

/// Release 0.2.0 sends only `DrainNode`, and copies no record.
#[test]
fn a_drain_that_was_not_started_is_refused_and_changes_nothing() {
    let (mut cluster, node) = (Cluster::start(4, 1), NodeId(4));
    let failure = cluster.ask::<Progress>(DirectoryRequest::DrainNode { node }).unwrap_err();
    assert!(failure.message.contains("with the same binary as the nodes"), "{failure}");
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status().nodes.pop().unwrap().state, MemberState::Active);
    cluster.wait_until(60 * SECOND, |cluster| cluster.drain_node(node).unwrap().is_complete);
    assert!(cluster.ask::<Progress>(DirectoryRequest::DrainNode { node }).unwrap().is_complete);
    assert_eq!(cluster.get_status().nodes.len(), 3);
}

fn allocate_id(cluster: &mut Cluster) -> u64 {
    cluster.ask(DirectoryRequest::AllocateRequestId).unwrap()
}

#[test]
fn a_move_that_first_arrives_after_a_later_one_does_not_replace_it() {
    let (mut cluster, timeline) = (Cluster::start(5, 1), TimelineId(1));
    let [refused, earlier, later] = [4, 3, 5].map(|node_count| {
        let replicas = (1..=node_count).map(NodeId).collect();
        DirectoryRequest::StartMove { id: allocate_id(&mut cluster), timeline, replicas }
    });
    for _ in 0..2 {
        let failure = cluster.ask::<Progress>(refused.clone()).unwrap_err();
        assert!(failure.message.contains("cannot move to node_count=4"), "{failure}");
    }
    wait_for_completion(&mut cluster, later);
    let failure = cluster.ask::<Progress>(earlier).unwrap_err();
    assert!(failure.message.contains("replaced by a later move"), "{failure}");
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_replicas(timeline).len(), 5);
}

#[test]
fn a_late_copy_of_a_refused_drain_is_refused() {
    let (mut cluster, node) = (Cluster::start(3, 1), NodeId(3));
    let request = DirectoryRequest::StartDrain { id: allocate_id(&mut cluster), nodes: vec![node] };
    let refusal = cluster.ask::<Progress>(request.clone()).unwrap_err();
    add_node(&mut cluster, 4);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.ask::<Progress>(request).unwrap_err(), refusal);
    assert!(cluster.get_status().nodes.iter().all(|status| status.state == MemberState::Active));
    let id = allocate_id(&mut cluster);
    wait_for_completion(&mut cluster, DirectoryRequest::StartDrain { id, nodes: vec![node] });
}

#[test]
fn an_announcement_that_arrives_after_the_drain_of_its_node_is_refused() {
    let (mut cluster, member) = (Cluster::start(3, 1), build_member(4));
    let [early_id, drain_id, late_id] = [(); 3].map(|()| allocate_id(&mut cluster));
    let build_request = |id| DirectoryRequest::AnnounceNode { id, member: member.clone() };
    cluster.ask::<Progress>(DirectoryRequest::StartDrain { id: drain_id, nodes: vec![member.id] }).unwrap_err();
    assert_eq!(cluster.ask::<Progress>(build_request(early_id)).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(cluster.get_status().nodes.len(), 3);
    wait_for_completion(&mut cluster, build_request(late_id));
    assert_eq!(cluster.get_status().nodes.len(), 4);
}

#[test]
fn a_cancelled_drain_leaves_the_node_its_share_and_refuses_late_copies() {
    let (mut cluster, node) = (Cluster::start(5, 3), NodeId(4));
    let vats = cluster.create_vats(NodeId(1), 600, None);
    let replica_count = cluster.get_status().nodes[3].replica_count;
    let [drain_id, cancellation_id, later_id] =
        [(); 3].map(|()| cluster.ask(DirectoryRequest::AllocateRequestId).unwrap());
    let drain = DirectoryRequest::StartDrain { id: drain_id, nodes: vec![node] };
    let cancellation = DirectoryRequest::CancelDrain { id: cancellation_id, nodes: vec![node] };
    assert!(!cluster.ask::<Progress>(drain.clone()).unwrap().is_complete);
    cluster.wait_until(10 * SECOND, |cluster| {
        cluster.get_process(node).replicator.get_report().replica_count < u64::from(replica_count)
    });
    cluster.ask::<Progress>(cancellation.clone()).unwrap();
    for request in [drain, DirectoryRequest::DrainNode { node }] {
        assert!(cluster.ask::<Progress>(request).unwrap_err().message.contains("was cancelled"));
    }
    cluster.wait_until_healthy(60 * SECOND);
    let status = cluster.get_status().nodes.swap_remove(3);
    assert!(status.state == MemberState::Active && status.replica_count > replica_count * 4 / 5, "{status:?}");
    cluster.check_vats(&vats);

    cluster.ask::<Progress>(DirectoryRequest::StartDrain { id: later_id, nodes: vec![node] }).unwrap();
    cluster.ask::<Progress>(cancellation).unwrap();
    assert_eq!(cluster.get_status().nodes[3].state, MemberState::Draining);
}
