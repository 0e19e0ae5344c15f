//! Dry runs, backfills, and the deploys that meet them.

use std::time::Duration;

use rand::Rng;
use vatline_model::{
    admin::{deploy::*, directory::*},
    migration::ObjectFailure,
    *,
};

use crate::{
    deploys::{build_sender_application, count_retirements, deactivate_vat, set_class_count, write_class_count},
    harness::{Cluster, SECOND},
};

type Response = DeployResponse<DeployReply>;

const VAT: TimelineId = TimelineId(2);

/// Returns a deploy that gives `version` to the only class.
fn build_request(cluster: &mut Cluster, version: u32, options: DeployOptions) -> DirectoryRequest {
    let mut application = build_sender_application("pay");
    application.classes[0].version = version;
    DirectoryRequest::Deploy { id: cluster.rng.random(), previous: None, application, options }
}

fn continue_deploy(cluster: &mut Cluster, pending: &PendingDeploy) -> Result<Response, Failure> {
    let request = DirectoryRequest::ContinueDeploy { operation_id: pending.operation_id };
    let request_id = cluster.send_request(pending.node, request);
    cluster.wait_for_reply(request_id)
}

fn finish_deploy(cluster: &mut Cluster, mut response: Response) -> Result<DeployReply, Failure> {
    loop {
        match response {
            DeployResponse::Pending(pending) => response = continue_deploy(cluster, &pending)?,
            DeployResponse::Done(reply) => return Ok(reply),
        }
    }
}

fn start_deploy(cluster: &mut Cluster, version: u32, options: DeployOptions) -> Result<Response, Failure> {
    let request = build_request(cluster, version, options);
    cluster.ask(request)
}

fn deploy(cluster: &mut Cluster, version: u32, mode: DeployMode) -> Result<DeployReply, Failure> {
    let response = start_deploy(cluster, version, DeployOptions { mode, ..DeployOptions::default() })?;
    finish_deploy(cluster, response)
}

#[track_caller]
fn expect_pending(response: Result<Response, Failure>) -> PendingDeploy {
    let Ok(DeployResponse::Pending(pending)) = response else { panic!("the deploy has ended: {response:?}") };
    pending
}

fn get_status(cluster: &mut Cluster) -> MigrationStatus {
    cluster.ask(DirectoryRequest::GetMigrationStatus).unwrap()
}

fn set_pause(cluster: &mut Cluster, id: u64, is_paused: bool) -> MigrationState {
    cluster.ask::<MigrationStatus>(DirectoryRequest::SetBackfillPause { id, is_paused }).unwrap().state
}

#[track_caller]
fn wait_until_stable(cluster: &mut Cluster) {
    cluster.wait_until(10 * SECOND, |cluster| get_status(cluster).state == MigrationState::Stable);
}

#[track_caller]
fn assert_running_backfill(cluster: &mut Cluster, expected: Option<u32>) {
    for node in cluster.get_running_nodes() {
        let now = cluster.time;
        assert_eq!(
            cluster.get_process(node).leaders.get_running_backfill(now),
            expected.map(DeployNumber),
            "node={node}"
        );
    }
}

fn set_dry_run_blocked(cluster: &mut Cluster, is_blocked: bool) {
    for node in cluster.get_running_nodes() {
        cluster.get_process(node).leaders.is_dry_run_blocked = is_blocked;
    }
}

fn restart_nodes(cluster: &mut Cluster) {
    let nodes = cluster.get_running_nodes();
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    nodes.iter().for_each(|&node| cluster.start_node(node));
    cluster.wait_until_healthy(10 * SECOND);
    cluster.run_for(2 * SECOND);
}

/// Returns the stopped nodes.
fn stop_vat_majority(cluster: &mut Cluster) -> Vec<NodeId> {
    let nodes = cluster.get_replicas(VAT)[..2].to_vec();
    nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.run_for(3 * SECOND);
    nodes
}

/// Returns a cluster with 100 objects of version 1.
fn start_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(7, seed);
    deploy(&mut cluster, 1, DeployMode::Ordinary).unwrap();
    set_class_count(&mut cluster, VAT, "Root", 100);
    cluster
}

fn start_backfill(seed: u64) -> Cluster {
    let mut cluster = start_cluster(seed);
    assert_eq!(deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap().migration_state, MigrationState::Backfilling);
    cluster.run_for(SECOND);
    cluster
}

fn add_failed_object(cluster: &mut Cluster) {
    let failure = Failure::new(ErrorCode::ApplicationError, "no price");
    let failure = ObjectFailure { timeline: VAT, object: ObjectId([1; 12]), class_name: "Root".into(), failure };
    cluster.get_process(cluster.find_leader(VAT).unwrap()).leaders.failures.push(failure);
}

#[test]
fn a_backfill_ends_only_when_no_source_object_is_stored_or_prepared() {
    let mut cluster = start_backfill(1);
    assert_running_backfill(&mut cluster, Some(2));
    assert_eq!((count_retirements(&mut cluster, "Root"), count_retirements(&mut cluster, "Root@2")), (7, 0));
    assert_eq!(get_status(&mut cluster).count_remaining_objects(), 100);

    let prepared_key = Key::new(KeySpace::Prepared).with_suffix(b"attempt");
    assert!(cluster.write_row(VAT, prepared_key.clone(), Row::from_value(b"creates a source object")));
    write_class_count(&mut cluster, VAT, "Root@2", 100);
    cluster.run_for(10 * SECOND);
    let status = get_status(&mut cluster);
    assert_eq!((status.state, status.count_current_objects()), (MigrationState::Backfilling, 100));
    assert!(cluster.write_row(VAT, prepared_key, Row::default()));
    wait_until_stable(&mut cluster);

    restart_nodes(&mut cluster);
    cluster.run_for(90 * SECOND);
    assert_eq!((get_status(&mut cluster).state, count_retirements(&mut cluster, "Root")), (MigrationState::Stable, 7));
    stop_vat_majority(&mut cluster);
    assert_eq!(deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap().migration_state, MigrationState::Stable);
}

#[test]
fn a_backfill_ends_while_vats_are_created() {
    let mut cluster = start_backfill(1);
    // The surveys of an old backfill are rarer.
    cluster.run_for(10 * SECOND);
    set_class_count(&mut cluster, VAT, "Root@2", 100);
    let (node, deadline) = (cluster.get_gateway(), cluster.time + 10 * SECOND);
    while get_status(&mut cluster).state != MigrationState::Stable {
        assert!(cluster.time < deadline, "the backfill has not ended");
        cluster.create_vats(node, 4, None);
    }
    assert_eq!(count_retirements(&mut cluster, "Root"), 7);
}

#[test]
fn the_status_lists_objects_that_return_after_their_backfill() {
    let mut cluster = start_backfill(1);
    assert_eq!(get_status(&mut cluster).unconverted_counts, [].into());
    set_class_count(&mut cluster, VAT, "Root@2", 100);
    wait_until_stable(&mut cluster);
    assert_eq!(get_status(&mut cluster).unconverted_counts, [].into());

    // An accepted rollback of the vat has this effect.
    set_class_count(&mut cluster, VAT, "Root", 100);
    assert_eq!(get_status(&mut cluster).unconverted_counts, [("Root".into(), 100)].into());
    deploy(&mut cluster, 3, DeployMode::Ordinary).unwrap();
    assert_eq!(get_status(&mut cluster).unconverted_counts, [("Root".into(), 100)].into());
}

#[test]
fn the_status_counts_the_objects_of_idle_vats_without_activating_them() {
    let mut cluster = Cluster::start(3, 1);
    deploy(&mut cluster, 1, DeployMode::Ordinary).unwrap();
    deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap();
    wait_until_stable(&mut cluster);
    // They need more than one page.
    let vats = cluster.create_vats(NodeId(1), 3200, None);
    vats.iter().for_each(|&vat| write_class_count(&mut cluster, vat, "Root", 2));
    cluster.run_for(SECOND);
    for &vat in &vats[1..] {
        cluster.get_process(cluster.find_leader(vat).unwrap()).replicator.deactivate_timeline(vat, None);
    }
    cluster.run_for(SECOND);
    let check_status = |cluster: &mut Cluster| {
        let status = get_status(cluster);
        assert_eq!((status.unconverted_counts, status.idle_vat_count), ([("Root".into(), 6400)].into(), 0));
        assert!(vats[1..].iter().all(|&vat| cluster.find_leader(vat).is_none()));
    };
    check_status(&mut cluster);
    cluster.crash_node(NodeId(1));
    cluster.run_for(5 * SECOND);
    check_status(&mut cluster);
}

#[test]
fn the_status_of_a_paused_backfill_counts_the_objects_of_idle_vats() {
    let mut cluster = start_backfill(1);
    set_pause(&mut cluster, 1, true);
    cluster.run_for(SECOND);
    deactivate_vat(&mut cluster, VAT);
    assert_eq!(get_status(&mut cluster).count_remaining_objects(), 100);
}

#[test]
fn a_backfill_does_not_end_on_an_uncommitted_count() {
    let mut cluster = start_backfill(2);
    // The directory's leader must still hear the vat's leader after the cut.
    let directory_leader = cluster.find_leader(TimelineId::DIRECTORY).unwrap();
    let replicas = (1..=7).map(NodeId).filter(|&node| node != directory_leader).take(3).collect();
    cluster.ask::<Progress>(DirectoryRequest::MoveTimeline { timeline: VAT, replicas }).unwrap();
    cluster.wait_until_healthy(10 * SECOND);
    let leader = cluster.find_leader(VAT).unwrap();
    let followers = cluster.get_replicas(VAT).into_iter().filter(|&node| node != leader);
    followers.for_each(|node| cluster.cut_link(leader, node));
    write_class_count(&mut cluster, VAT, "Root", 0);
    cluster.run_for(10 * SECOND);
    cluster.restore_links();
    cluster.wait_until_healthy(10 * SECOND);
    let status = get_status(&mut cluster);
    assert_eq!((status.state, status.count_remaining_objects()), (MigrationState::Backfilling, 100));
}

#[test]
fn a_failed_dry_run_names_its_objects_and_changes_nothing() {
    let mut cluster = start_cluster(3);
    add_failed_object(&mut cluster);
    let message = deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap_err().message;
    assert!(message.contains(&format!("Root(2/{})", ObjectId([1; 12]))) && message.contains("no price"), "{message}");
    let status = get_status(&mut cluster);
    assert_eq!(
        (status.deploy.0, status.state, count_retirements(&mut cluster, "Root")),
        (1, MigrationState::Stable, 0)
    );
}

#[test]
fn a_dry_run_times_out_only_without_progress() {
    let mut cluster = start_cluster(4);
    set_dry_run_blocked(&mut cluster, true);
    let options = DeployOptions { progress_timeout_ms: 3000, ..DeployOptions::default() };
    let mut pending = expect_pending(start_deploy(&mut cluster, 2, options));
    assert_eq!(get_status(&mut cluster).state, MigrationState::Checking);
    for _ in 0..60 {
        cluster.get_process(NodeId(3)).leaders.checked_count += 1;
        pending = expect_pending(continue_deploy(&mut cluster, &pending));
    }
    assert!(matches!(pending.progress, DeployProgress::Checking { checked_count: 57..=60, object_count: 100 }));
    let failure = finish_deploy(&mut cluster, DeployResponse::Pending(pending)).unwrap_err();
    assert!(failure.message.contains("no progress for timeout=3s"), "{failure}");
}

#[test]
fn a_deploy_waits_while_the_backfill_makes_progress() {
    let mut cluster = start_backfill(5);
    let options = DeployOptions { progress_timeout_ms: 3000, ..DeployOptions::default() };
    let mut pending = expect_pending(start_deploy(&mut cluster, 3, options));
    for object_count in (1..100).rev() {
        write_class_count(&mut cluster, VAT, "Root", object_count);
        pending = expect_pending(continue_deploy(&mut cluster, &pending));
    }
    write_class_count(&mut cluster, VAT, "Root", 0);
    assert_eq!(finish_deploy(&mut cluster, DeployResponse::Pending(pending)).unwrap().version, DeployNumber(3));
}

#[test]
fn a_code_edit_waits_too_and_names_the_failed_objects() {
    let mut cluster = start_backfill(6);
    add_failed_object(&mut cluster);
    let message = deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap_err().message;
    assert!(["remaining_count=100", "--hotfix", "no price"].iter().all(|part| message.contains(part)), "{message}");
    assert_eq!(get_status(&mut cluster).deploy, DeployNumber(2));
}

#[test]
fn a_deploy_whose_client_has_exited_is_not_stored() {
    for (mut cluster, version) in [(start_cluster(7), 2), (start_backfill(7), 3)] {
        set_dry_run_blocked(&mut cluster, true);
        let pending = expect_pending(start_deploy(&mut cluster, version, DeployOptions::default()));
        set_dry_run_blocked(&mut cluster, false);
        write_class_count(&mut cluster, VAT, "Root", 0);
        cluster.run_for(20 * SECOND);
        assert_eq!(continue_deploy(&mut cluster, &pending).unwrap_err().code, ErrorCode::Overloaded);
        let status = get_status(&mut cluster);
        assert_eq!((status.deploy.0, status.state), (version - 1, MigrationState::Stable));
    }
}

#[test]
fn a_repeat_on_another_node_continues_the_dry_run() {
    let mut cluster = start_cluster(8);
    set_dry_run_blocked(&mut cluster, true);
    let request = build_request(&mut cluster, 2, DeployOptions::default());
    let pending = expect_pending(cluster.ask(request.clone()));
    let dry_run_id = cluster.get_process(NodeId(7)).leaders.dry_run_id.take();
    cluster.crash_node(pending.node);
    cluster.run_for(2 * SECOND);
    let pending = expect_pending(cluster.ask(request));
    let pending = expect_pending(continue_deploy(&mut cluster, &pending));
    assert!(dry_run_id.is_some() && cluster.get_process(NodeId(7)).leaders.dry_run_id == dry_run_id);
    set_dry_run_blocked(&mut cluster, false);
    assert_eq!(finish_deploy(&mut cluster, DeployResponse::Pending(pending)).unwrap().version, DeployNumber(2));
}

#[test]
fn an_unavailable_vat_fails_a_dry_run_unless_that_is_omitted() {
    let mut cluster = start_cluster(9);
    stop_vat_majority(&mut cluster);
    let message = deploy(&mut cluster, 2, DeployMode::Ordinary).unwrap_err().message;
    assert!(message.contains("are unavailable") && message.contains("--check-limit 0"), "{message}");
    let response = start_deploy(&mut cluster, 2, DeployOptions { check_limit: Some(0), ..DeployOptions::default() });
    finish_deploy(&mut cluster, response.unwrap()).unwrap();
    cluster.run_for(10 * SECOND);
    let status = get_status(&mut cluster);
    assert!(status.state == MigrationState::Backfilling && status.unavailable_vats.contains(&VAT), "{status:?}");
}

#[test]
fn a_vat_returns_after_a_hotfix_or_a_revert() {
    for (mode, version, source, target) in
        [(DeployMode::Hotfix, 2, "Root", "Root@2"), (DeployMode::Revert, 3, "Root@2", "Root")]
    {
        let mut cluster = start_backfill(10);
        let count = encode_counter(50);
        let row = Row::default().with_changes([(&b"Root"[..], Some(&count[..])), (b"Root@2", Some(&count))]);
        assert!(cluster.write_row(VAT, Key::new(KeySpace::ClassCount), row));
        cluster.run_for(SECOND);
        let stopped_nodes = stop_vat_majority(&mut cluster);
        assert!(deploy(&mut cluster, version, mode).unwrap().dry_run.unwrap().unchecked_vats.contains(&VAT));
        cluster.run_for(10 * SECOND);
        assert_eq!(get_status(&mut cluster).state, MigrationState::Backfilling);

        stopped_nodes.iter().for_each(|&node| cluster.start_node(node));
        for _ in 0..500 {
            cluster.run_for(SECOND / 100);
            let now = cluster.time;
            assert_ne!(cluster.get_process(stopped_nodes[0]).leaders.get_running_backfill(now), Some(DeployNumber(2)));
        }
        assert_running_backfill(&mut cluster, Some(3));
        assert_eq!((count_retirements(&mut cluster, source), count_retirements(&mut cluster, target)), (7, 0));
        assert_eq!(get_status(&mut cluster).count_remaining_objects(), 50);
        set_class_count(&mut cluster, VAT, target, 100);
        wait_until_stable(&mut cluster);
    }
}

#[test]
fn a_pause_survives_restarts_and_a_hotfix_and_ignores_late_requests() {
    let mut cluster = start_backfill(11);
    assert_eq!(set_pause(&mut cluster, 2, true), MigrationState::Paused);
    assert_running_backfill(&mut cluster, None);
    assert_eq!(deploy(&mut cluster, 2, DeployMode::Hotfix).unwrap().migration_state, MigrationState::Paused);
    restart_nodes(&mut cluster);
    assert_eq!(set_pause(&mut cluster, 1, false), MigrationState::Paused);
    assert_running_backfill(&mut cluster, None);
    let failure = deploy(&mut cluster, 3, DeployMode::Ordinary).unwrap_err();
    assert!(failure.message.contains("vatline migration resume"), "{failure}");

    assert_eq!(set_pause(&mut cluster, 3, false), MigrationState::Backfilling);
    cluster.crash_node(cluster.find_leader(TimelineId::DIRECTORY).unwrap());
    cluster.run_for(10 * SECOND);
    assert_eq!(set_pause(&mut cluster, 2, true), MigrationState::Backfilling);
    assert_running_backfill(&mut cluster, Some(3));
}

#[test]
fn concurrent_and_late_deploys_store_no_third_generation() {
    for seed in 0..12 {
        let mut cluster = start_cluster(seed);
        cluster.fault_ratio = 0.1;
        let options =
            DeployOptions { accepted_changes: vec!["Root".into()], check_limit: Some(0), ..DeployOptions::default() };
        for version in 2..=4 {
            let request = build_request(&mut cluster, version, options.clone());
            [version, version + 3].into_iter().for_each(|id| _ = cluster.send_request(NodeId(id), request.clone()));
        }
        cluster.run_for(Duration::from_millis(seed));
        cluster.get_process(NodeId(7)).is_paused = true;
        cluster.run_for(3 * SECOND);
        cluster.get_process(NodeId(7)).is_paused = false;
        cluster.run_for(40 * SECOND);
        let status = get_status(&mut cluster);
        assert_eq!((status.deploy.0, status.state), (2, MigrationState::Backfilling), "seed={seed}");
    }
}

#[test]
fn a_backfill_reaches_an_idle_vat_after_a_page_of_vats_that_do_not_finish() {
    let mut cluster = Cluster::start(1, 1);
    deploy(&mut cluster, 1, DeployMode::Ordinary).unwrap();
    let mut vats = Vec::from_iter((0..42).flat_map(|_| cluster.create_vats(NodeId(1), 100, None)));
    vats.iter().for_each(|&vat| write_class_count(&mut cluster, vat, "Root", 1));
    vats.sort_unstable();
    let last_vat = vats.pop().unwrap();
    deactivate_vat(&mut cluster, last_vat);
    let response = start_deploy(&mut cluster, 2, DeployOptions { check_limit: Some(0), ..DeployOptions::default() });
    finish_deploy(&mut cluster, response.unwrap()).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.find_leader(last_vat), None);
    cluster.wait_until(15 * SECOND, |cluster| cluster.find_leader(last_vat).is_some());
}

/// The upgrade fails in every vat, and each leader reports the failures of its active vats.
#[test]
fn known_issue_the_status_omits_the_failures_of_idle_vats_beyond_a_page() {
    let mut cluster = Cluster::start(1, 1);
    deploy(&mut cluster, 1, DeployMode::Ordinary).unwrap();
    let mut vats = Vec::from_iter((0..41).flat_map(|_| cluster.create_vats(NodeId(1), 100, None)));
    vats.iter().for_each(|&vat| write_class_count(&mut cluster, vat, "Root", 1));
    vats.sort_unstable();
    let response = start_deploy(&mut cluster, 2, DeployOptions { check_limit: Some(0), ..DeployOptions::default() });
    finish_deploy(&mut cluster, response.unwrap()).unwrap();
    cluster.run_for(16 * SECOND);
    // The directory has deferred the first page, whose last vats now yield to the 4 others.
    deactivate_vat(&mut cluster, vats[4095]);
    cluster.run_for(5 * SECOND);
    let failure = Failure::new(ErrorCode::ApplicationError, "no price");
    let create_failure = |timeline| ObjectFailure {
        timeline,
        object: ObjectId([1; 12]),
        class_name: "Root".into(),
        failure: failure.clone(),
    };
    let failures = vats.iter().copied().filter(|&vat| cluster.find_leader(vat).is_some()).map(create_failure).collect();
    cluster.get_process(NodeId(1)).leaders.failures = failures;
    cluster.run_for(SECOND);
    let status = get_status(&mut cluster);
    assert_eq!((status.classes[0].remaining_count, status.failed_count), (4100, 4099));
}
