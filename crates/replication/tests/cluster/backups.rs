//! What a backup costs a node. The simulator checks that its cut is consistent.

use bytes::Bytes;
use vatline_model::{
    TimelineSet, Timestamp,
    admin::backup::{BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, CutState, PinnedReplica, RowPage},
};
use vatline_replication::BackupReply;

use crate::*;

const ID: BackupId = BackupId(1);
const CUT: Timestamp = Timestamp(1_000_000);

fn send_request(cluster: &mut Cluster, node: NodeId, request: BackupRequest) -> BackupReply {
    let (now, clock) = (cluster.get_now(), Timestamp(CUT.0 + u64::from(matches!(request, BackupRequest::Seal { .. }))));
    cluster.get_replicator(node).handle_backup_request(now, clock, request, |_, _| None).unwrap()
}

/// Returns true if all replicas of `node` are sealed.
fn request_seal(cluster: &mut Cluster, node: NodeId) -> bool {
    let BackupReply::Document(document) = send_request(
        cluster,
        node,
        BackupRequest::Seal { id: ID, timelines: TimelineSet::from_range(0..4096), lost_timelines: Vec::new() },
    ) else {
        panic!("a seal is answered with a document");
    };
    let replicas: Vec<PinnedReplica> = serde_json::from_str(&document).unwrap();
    replicas.iter().all(|replica| matches!(replica.state, CutState::Sealed | CutState::Empty))
}

fn read_page(cluster: &mut Cluster, node: NodeId) -> RowPage {
    let request = BackupRequest::ReadRows {
        id: ID,
        timeline: TimelineId(1),
        start: Bytes::new(),
        is_salvage: false,
        includes_mirror: false,
        idle_index: None,
        offset: 0,
    };
    let BackupReply::Export(job) = send_request(cluster, node, request) else { panic!("rows are read by a job") };
    job.execute()
}

fn begin_backup(timeline_count: u32) -> Cluster {
    let mut cluster = start_cluster(3, timeline_count, |config| config.checkpoint_interval = ms(600_000));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_000));
    [NODE_1, NODE_2].into_iter().for_each(|node| pin_node(&mut cluster, node));
    cluster
}

fn pin_node(cluster: &mut Cluster, node: NodeId) {
    for request in [
        BackupRequest::Begin { id: ID, protocol_version: BACKUP_PROTOCOL_VERSION },
        BackupRequest::Hold { id: ID, nodes: vec![NODE_1, NODE_2], timeout_ms: 500 },
        BackupRequest::SetCut { id: ID, cut: CUT },
        BackupRequest::Release { id: ID },
    ] {
        send_request(cluster, node, request);
    }
}

#[test]
fn timelines_are_sealed_in_portions_and_with_one_checkpoint() {
    let mut cluster = begin_backup(300);
    let (initial_report, mut entry_counts) = (cluster.get_replicator(NODE_1).get_report(), Vec::new());
    while !request_seal(&mut cluster, NODE_1) {
        cluster.run_for(ms(150));
        let report = cluster.get_replicator(NODE_1).get_report();
        entry_counts.push(report.entries_proposed_total - initial_report.entries_proposed_total);
        assert!(entry_counts.len() < 10, "entry_counts={entry_counts:?}");
    }
    assert_eq!(entry_counts, [128, 256, 300, 300]);
    assert_eq!(cluster.get_replicator(NODE_1).get_report().checkpoints_total, initial_report.checkpoints_total + 1);
}

#[test]
fn follower_without_a_checkpoint_has_the_same_rows_at_the_cut() {
    let mut cluster = begin_backup(2);
    request_seal(&mut cluster, NODE_2);
    while !request_seal(&mut cluster, NODE_1) {
        cluster.run_for(ms(600));
    }
    cluster.step_probability = 0.05;
    cluster.run_for(ms(500));
    let expected = read_page(&mut cluster, NODE_1);
    assert!(expected.position.turn_count > 0);
    assert_eq!([(); 2].map(|()| read_page(&mut cluster, NODE_2)), [expected.clone(), expected]);
}

#[test]
fn cut_below_a_fence_that_was_logged_during_the_hold_is_refused() {
    let mut cluster = start_idle_cluster(4, 1, |_| {});
    send_request(&mut cluster, NODE_1, BackupRequest::Begin { id: ID, protocol_version: BACKUP_PROTOCOL_VERSION });
    send_request(&mut cluster, NODE_1, BackupRequest::Hold { id: ID, nodes: vec![NODE_1], timeout_ms: 500 });
    assert!(cluster.request_confirmation(NODE_1, TIMELINE) > CUT);
    start_move(&mut cluster, 1, &[1, 2, 4]);
    let (now, request) = (cluster.get_now(), BackupRequest::SetCut { id: ID, cut: CUT });
    assert!(cluster.get_replicator(NODE_1).handle_backup_request(now, CUT, request, |_, _| None).is_err());
}

#[test]
fn lost_timeline_is_reported_as_uncreated_without_a_pending_creation() {
    let (mut cluster, lost_timelines) = (begin_backup(2), vec![TimelineId(1), TimelineId(2)]);
    let BackupReply::Document(document) = send_request(
        &mut cluster,
        NODE_1,
        BackupRequest::Seal { id: ID, timelines: TimelineSet::from_range(0..4096), lost_timelines },
    ) else {
        panic!("a seal is answered with a document");
    };
    let mut replicas: Vec<PinnedReplica> = serde_json::from_str(&document).unwrap();
    replicas.retain(|replica| replica.state == CutState::Uncreated);
    assert_eq!(
        replicas,
        [PinnedReplica {
            timeline: TimelineId(2),
            state: CutState::Uncreated,
            status: None,
            origin: Default::default()
        }]
    );
}

/// Returns the turn count and the rows that a salvage reads of timeline 1 from `node`.
fn salvage_rows(cluster: &mut Cluster, node: NodeId) -> (u64, Bytes) {
    pin_node(cluster, node);
    let request = BackupRequest::ReadRows {
        id: ID,
        timeline: TimelineId(1),
        start: Bytes::new(),
        is_salvage: true,
        includes_mirror: false,
        idle_index: None,
        offset: 0,
    };
    let BackupReply::Export(job) = send_request(cluster, node, request) else { panic!("rows are read by a job") };
    let page = job.execute();
    (page.position.turn_count, page.rows)
}

#[test]
fn refuted_replica_is_kept_across_restarts_and_checkpoints() {
    let mut cluster = start_cluster(3, 2, |config| config.checkpoint_interval = ms(3_000));
    cluster.run_for(ms(4_000));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(200));
    let (expected, old_disk) = (salvage_rows(&mut cluster, NODE_2), cluster.get_machine(NODE_2).disk.duplicate());
    assert!(expected.0 > 0);
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.run_for(ms(1_000));

    // Without node 3, no leader can replace the replica of node 2.
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.get_machine(NODE_2).disk = old_disk;
    for (duration, detection_count) in [(ms(1_000), 1), (ms(5_000), 0), (ms(1_000), 0)] {
        cluster.start_node(NODE_2);
        cluster.run_for(duration);
        assert_eq!(cluster.get_replicator(NODE_2).get_report().old_disk_detections_total, detection_count);
        assert_eq!(cluster.get_replicator(NODE_2).replicas().count(), 0);
        assert_eq!(salvage_rows(&mut cluster, NODE_2), expected);
        cluster.crash_node(NODE_2);
    }
    cluster.heal_faults();
    cluster.step_probability = 0.05;
    cluster.verify_replicas();
}

#[test]
fn removed_replica_is_kept_until_a_successor_confirms_its_copy() {
    let mut cluster = start_cluster(6, 2, |config| config.checkpoint_interval = ms(3_000));
    cluster.run_for(ms(4_000));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(200));
    let (expected, successors) = (salvage_rows(&mut cluster, NODE_2), get_nodes(&[4, 5, 6]));
    cluster.crash_node(NODE_2);
    cluster.get_replicator(NODE_1).reconfigure(TimelineId(1), 1, &successors);
    cluster.run_for(ms(8_000));
    successors.iter().for_each(|node| cluster.crash_node(*node));

    // The tombstones of nodes 1 and 3 tell node 2 of its removal.
    for duration in [ms(1_500), ms(5_000), ms(1_000)] {
        cluster.start_node(NODE_2);
        cluster.run_for(duration);
        assert!(cluster.get_replicator(NODE_2).get_replica_status(TimelineId(1)).is_none());
        assert_eq!(salvage_rows(&mut cluster, NODE_2), expected);
        cluster.crash_node(NODE_2);
    }
    [NODE_2, successors[0]].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(ms(3_000));
    pin_node(&mut cluster, NODE_2);
    let request = BackupRequest::ReadRows {
        id: ID,
        timeline: TimelineId(1),
        start: Bytes::new(),
        is_salvage: true,
        includes_mirror: false,
        idle_index: None,
        offset: 0,
    };
    let now = cluster.get_now();
    assert!(cluster.get_replicator(NODE_2).handle_backup_request(now, CUT, request, |_, _| None).is_err());
}

#[test]
fn successor_with_an_older_copy_does_not_release_a_removed_replica() {
    let mut cluster = start_cluster(6, 2, |_| {});
    cluster.get_replicator(NODE_1).reconfigure(TimelineId(1), 1, &get_nodes(&[1, 2, 3, 4, 5]));
    cluster.run_for(ms(2_000));
    cluster.crash_node(NODE_3);
    cluster.run_for(ms(1_500));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_000));
    let expected = salvage_rows(&mut cluster, NODE_2);
    cluster.crash_node(NODE_2);
    let successors = get_nodes(&[1, 3, 4, 5, 6]);
    cluster.get_replicator(NODE_1).reconfigure(TimelineId(1), 2, &successors);
    cluster.run_for(ms(3_000));
    get_nodes(&[1, 4, 5, 6]).into_iter().for_each(|node| cluster.crash_node(node));

    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.get_replicator(NODE_2).remove_replica(TimelineId(1), 2, &successors);
    cluster.run_for(ms(4_000));
    assert_eq!(salvage_rows(&mut cluster, NODE_2), expected);
}

#[test]
fn replica_is_kept_until_the_snapshot_that_replaces_it_is_complete() {
    let mut cluster = start_cluster(3, 2, |config| {
        use_small_limits(config);
        (config.snapshot_bytes_per_second, config.snapshot_chunk_bytes, config.snapshot_buffer_bytes) =
            (2_000, 200, 400);
    });
    // Each snapshot goes to the other slot.
    for is_disk_old in [false, false, true] {
        cluster.run_for(ms(4_000));
        cluster.step_probability = 0.0;
        cluster.run_for(ms(1_000));
        let (expected, old_disk) = (salvage_rows(&mut cluster, NODE_2), cluster.get_machine(NODE_2).disk.duplicate());
        cluster.step_probability = 0.05;
        cluster.run_for(ms(if is_disk_old { 1_000 } else { 0 }));
        cluster.crash_node(NODE_2);
        cluster.get_machine(NODE_2).disk = old_disk;
        cluster.run_for(ms(5_000));
        cluster.start_node(NODE_2);
        cluster.run_for(ms(1_500));
        assert_eq!(cluster.get_replicator(NODE_2).get_report().snapshots_installed_total, 0);
        assert!(cluster.describe_replica(NODE_2, TimelineId(1)).turn_count > expected.0, "no snapshot has begun");

        [NODE_1, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
        for duration in [ms(10), ms(2_000), ms(10)] {
            assert_eq!(salvage_rows(&mut cluster, NODE_2), expected);
            cluster.crash_node(NODE_2);
            cluster.start_node(NODE_2);
            cluster.run_for(duration);
        }
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

#[test]
fn replica_that_is_removed_above_the_cut_stays_sealed() {
    let mut cluster = begin_backup(2);
    // Only the leader is asked, so node 2 takes no checkpoint.
    request_seal(&mut cluster, NODE_1);
    cluster.run_for(ms(200));
    cluster.get_replicator(NODE_1).reconfigure(TimelineId(1), 1, &[NODE_1]);
    cluster.run_for(ms(5_000));
    assert!(cluster.get_replicator(NODE_2).get_replica_status(TimelineId(1)).is_none());
    assert_eq!(read_page(&mut cluster, NODE_2), read_page(&mut cluster, NODE_1));
}

#[test]
fn refuted_replica_is_not_replaced_by_an_older_snapshot() {
    let mut cluster = start_cluster(3, 2, |config| config.checkpoint_interval = ms(20_000));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_000));
    let (expected, old_disk) = (salvage_rows(&mut cluster, NODE_2), cluster.get_machine(NODE_2).disk.duplicate());
    assert!(expected.0 > 0);
    cluster.crash_node(NODE_2);
    cluster.start_node(NODE_2);
    cluster.run_for(ms(1_000));
    cluster.crash_node(NODE_2);
    cluster.get_machine(NODE_2).disk = old_disk;
    cluster.start_node(NODE_2);

    cluster.run_until(ms(5_000), |cluster| cluster.get_replicator(NODE_2).get_report().snapshots_installed_total == 2);
    [NODE_1, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.run_for(ms(1_000));
    assert_eq!(salvage_rows(&mut cluster, NODE_2).0, expected.0);
    assert_eq!(salvage_rows(&mut cluster, NODE_2), expected);
}
