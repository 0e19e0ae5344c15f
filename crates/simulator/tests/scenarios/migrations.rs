//! Dry runs and backfills on the production script engine. `tests/seeds.rs` combines them with random faults.

use std::time::Duration;

use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        deploy::{DeployMode, DeployOptions, MigrationState},
        directory::DirectoryRequest,
    },
    client::ResponseBody,
    migration::MIGRATION_LEASE_DURATION,
};
use vatline_simulator::{
    Simulation,
    application::{ApplicationCluster, create_script_engine},
    checker::Violation,
    clients::Route,
    cluster::{ClusterOptions, ColdReads, Crash, Processor, ProcessorCosts},
    migration::{Code, ItemState, MigrationSimulation},
};

use crate::{
    backup::{read_catalog, restore_backup_into, take_backup},
    idle_vats::wait_until_idle,
    support::*,
};

type Fault = fn(&mut MigrationSimulation, TimelineId, NodeId) -> TestResult;

/// Each ends the leadership of a node in a vat.
const LEADER_CHANGES: [Fault; 4] = [
    |cluster, _, leader| {
        cluster.simulation.cluster.crash_node(leader, Crash::PowerLoss);
        Ok(())
    },
    |cluster, _, leader| {
        cluster.simulation.cluster.stop_node(leader);
        Ok(())
    },
    |cluster, _, leader| {
        cluster.simulation.cluster.isolate_node(leader);
        Ok(())
    },
    |cluster, vat, leader| {
        let replicas = cluster.simulation.cluster.list_nodes().filter(|&node| node != leader).take(3).collect();
        start_move(cluster, vat, replicas)
    },
];

fn start_move(cluster: &mut MigrationSimulation, timeline: TimelineId, replicas: Vec<NodeId>) -> TestResult {
    let request = AdminRequest::Directory(DirectoryRequest::MoveTimeline { timeline, replicas });
    cluster.simulation.request_admin::<serde_json::Value>(Route::AnyNode, &request).map(drop)
}

fn find_leader(cluster: &mut MigrationSimulation, vat: TimelineId) -> Result<NodeId, Violation> {
    Ok(cluster.simulation.locate_timeline(vat)?.leader.unwrap())
}

fn build_failing_code(failing_id: usize) -> Code {
    Code { version: 2, revision: 1, failing_id: Some(failing_id) }
}

fn build_unchecked_options() -> DeployOptions {
    DeployOptions { check_limit: Some(0), ..Default::default() }
}

fn count_executions(cluster: &MigrationSimulation) -> u64 {
    sum_reports(&cluster.simulation, None, |report| report.executions_total)
}

fn wait_for_executions(cluster: &mut MigrationSimulation, node: NodeId, execution_count: u64) -> TestResult {
    let get_total =
        |simulation: &Simulation| simulation.cluster.get_report(node).unwrap().transactions.executions_total;
    let expected_total = get_total(&cluster.simulation) + execution_count;
    assert!(cluster.simulation.run_until(TIMEOUT, |simulation| get_total(simulation) >= expected_total)?);
    Ok(())
}

fn list_revisions(item: &ItemState) -> Vec<u32> {
    item.steps.iter().map(|step| step.revision).collect()
}

/// Also returns the nodes of the second shard, which host no other objects and not the directory.
fn start_with_separate_shard(item_counts: [usize; 2]) -> Result<(MigrationSimulation, Vec<NodeId>), Violation> {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(9), &item_counts)?;
    let directory = cluster.simulation.clients.placement[0].clone();
    let nodes: Vec<_> =
        cluster.simulation.cluster.list_nodes().filter(|node| !directory.contains(node)).take(3).collect();
    for (object, replicas) in
        [(cluster.ledger, &directory), (cluster.shards[0], &directory), (cluster.shards[1], &nodes)]
    {
        start_move(&mut cluster, object.timeline, replicas[..3].to_vec())?;
        cluster.run_for(Duration::from_secs(1))?;
    }
    cluster.simulation.read_placement()?;
    assert_eq!(cluster.simulation.clients.placement[cluster.shards[1].timeline.0 as usize], nodes);
    Ok((cluster, nodes))
}

#[test]
fn dry_run_checks_and_backfill_upgrades_each_idle_object_once() -> TestResult {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(5), &[700, 1, 299])?;
    let summary = cluster.deploy_code(Code::new(2), DeployOptions::default())?.dry_run.unwrap();
    assert_eq!((summary.checked_count, summary.changed_count, summary.samples.len()), (1000, 1000, 1));
    let sample = &summary.samples[0];
    assert!(sample.before.contains(r#""steps":[]"#) && sample.after.contains(r#""toVersion":2"#), "{sample:?}");

    let limited = DeployOptions { check_limit: Some(10), ..Default::default() };
    assert_eq!(cluster.deploy_code(Code::new(3), limited)?.dry_run.unwrap().checked_count, 21);
    let items = cluster.verify()?;
    assert!(items.iter().all(|item| item.steps.len() == 2));
    cluster.check_generation_count(&items)
}

/// The failing items call another vat, send a message, upgrade a peer and need the background lane.
#[test]
fn failed_dry_run_names_its_object_and_has_no_effect() -> TestResult {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(5), &[100, 100])?;
    for failing_id in [1, 3, 116, 5] {
        let failure = cluster.try_deploy(build_failing_code(failing_id), DeployOptions::default())?.unwrap_err();
        for expected in [cluster.items[failing_id].object.to_string(), format!("cannot convert id={failing_id}")] {
            assert!(failure.message.contains(&expected) && failure.message.contains("failed_count=1,"), "{failure}");
        }
    }
    assert!(cluster.verify()?.iter().all(|item| item.steps.is_empty()));
    Ok(())
}

#[test]
fn leader_change_during_dry_run_omits_no_object() -> TestResult {
    for (seed, change_leader) in (0..).zip(LEADER_CHANGES) {
        let mut cluster = MigrationSimulation::start(seed, ClusterOptions::new(5), &[2000])?;
        let (vat, last_id) =
            (cluster.shards[0].timeline, (0..2000).max_by_key(|&id| cluster.items[id].object).unwrap());
        for execution_count in [1, 500, 1500] {
            let leader = find_leader(&mut cluster, vat)?;
            let deploy = cluster.submit_deploy(build_failing_code(last_id), DeployOptions::default());
            wait_for_executions(&mut cluster, leader, execution_count)?;
            change_leader(&mut cluster, vat, leader)?;
            let failure = cluster.wait_for_deploy(deploy)?.unwrap_err();
            assert!(failure.message.contains(&format!("cannot convert id={last_id}")), "{failure}");
            cluster.simulation.end_faults();
            cluster.run_for(2 * MIGRATION_LEASE_DURATION)?;
        }
        cluster.verify()?;
    }
    Ok(())
}

/// The deposed leader's rows have no item, so it needs no snapshot read that would reveal its successor.
#[test]
fn deposed_leader_does_not_report_its_vat_as_checked() -> TestResult {
    let (mut cluster, nodes) = start_with_separate_shard([0, 0])?;
    let shard = cluster.shards[1];
    let leader = find_leader(&mut cluster, shard.timeline)?;
    let followers: Vec<_> = nodes.into_iter().filter(|&node| node != leader).collect();
    // No other vat may lose its majority with the followers.
    let placement = cluster.simulation.clients.placement.clone();
    for (vat, replicas) in (0..).map(TimelineId).zip(&placement) {
        if vat != shard.timeline && followers.iter().all(|node| replicas.contains(node)) {
            start_move(&mut cluster, vat, placement[0][..3].to_vec())?;
        }
    }
    cluster.run_for(Duration::from_secs(2))?;
    cluster.simulation.cluster.set_paused(leader, true);
    cluster.simulation.cluster.report_disconnect_to_peers(leader);
    let creation = cluster.submit_creation(Duration::ZERO, shard);
    assert!(matches!(cluster.wait_for_task(creation)?, ResponseBody::Committed { .. }));

    followers.iter().for_each(|&node| cluster.simulation.cluster.crash_node(node, Crash::PowerLoss));
    cluster.run_for(Duration::from_millis(10))?;
    cluster.simulation.cluster.discard_network_inputs(leader);
    cluster.simulation.cluster.set_paused(leader, false);
    let options = DeployOptions { progress_timeout_ms: 3000, ..Default::default() };
    let failure = cluster.try_deploy(build_failing_code(0), options)?.unwrap_err();
    assert!(failure.message.contains("unavailable"), "{failure}");
    cluster.verify().map(drop)
}

/// A successor could have stored items. The leader's own rows have none, so no snapshot read confirms its leadership.
#[test]
fn unconfirmed_leader_does_not_report_its_vat_as_checked() -> TestResult {
    let (mut cluster, nodes) = start_with_separate_shard([0, 0])?;
    // No other vat may lose its majority.
    let placement = cluster.simulation.clients.placement.clone();
    for (vat, replicas) in (0..).map(TimelineId).zip(&placement) {
        if vat != cluster.shards[1].timeline && replicas.iter().filter(|node| nodes.contains(node)).count() > 1 {
            start_move(&mut cluster, vat, placement[0][..3].to_vec())?;
        }
    }
    cluster.run_for(Duration::from_secs(2))?;
    for &sender in &nodes {
        nodes.iter().for_each(|&receiver| cluster.simulation.cluster.network.block_link(sender, receiver));
    }
    let options = DeployOptions { progress_timeout_ms: 3000, ..Default::default() };
    let failure = cluster.try_deploy(Code::new(2), options)?.unwrap_err();
    assert!(failure.message.contains("unavailable"), "{failure}");
    cluster.verify().map(drop)
}

#[test]
fn new_leader_continues_the_backfill() -> TestResult {
    for (seed, change_leader) in (0..).zip(LEADER_CHANGES) {
        let mut cluster = MigrationSimulation::start(seed, ClusterOptions::new(5), &[20, 1000])?;
        let vat = cluster.shards[1].timeline;
        for (version, execution_count) in [(2, 1), (3, 300), (4, 900)] {
            let leader = find_leader(&mut cluster, vat)?;
            let deploy = cluster.submit_deploy(Code::new(version), build_unchecked_options());
            wait_for_executions(&mut cluster, leader, execution_count)?;
            change_leader(&mut cluster, vat, leader)?;
            cluster.wait_for_deploy(deploy)?.unwrap();
            cluster.wait_for_status(|status| status.state == MigrationState::Stable)?;
            cluster.simulation.end_faults();
            cluster.run_for(Duration::from_secs(3))?;
        }
        let items = cluster.verify()?;
        cluster.check_generation_count(&items)?;
    }
    Ok(())
}

/// The first backfill leaves copies of the hot ledger on the shards' nodes, with which the next migration throws.
#[test]
fn stale_copy_of_a_hot_row_fails_no_upgrade() -> TestResult {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(5), &[600; 4])?;
    for version in 2..=4 {
        cluster.deploy_code(Code::new(version), build_unchecked_options())?;
        let status =
            cluster.wait_for_status(|status| status.state == MigrationState::Stable || status.failed_count > 0)?;
        assert_eq!(status.failures, []);
    }
    cluster.verify().map(drop)
}

#[test]
fn full_outbox_fails_no_upgrade() -> TestResult {
    let mut options = ClusterOptions::new(3);
    options.settings.transaction.max_outbox_messages = 1;
    let mut cluster = MigrationSimulation::start(1, options, &[600])?;
    cluster.deploy_code(Code::new(2), build_unchecked_options())?;
    let status = cluster.wait_for_status(|status| status.state == MigrationState::Stable || status.failed_count > 0)?;
    assert_eq!(status.failures, []);
    cluster.verify().map(drop)
}

#[test]
fn failed_object_is_reported_and_retried_with_backoff_until_a_hotfix() -> TestResult {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(3), &[300])?;
    cluster.deploy_code(build_failing_code(16), build_unchecked_options())?;
    let status = cluster.wait_for_status(|status| status.count_remaining_objects() == 1 && status.failed_count == 1)?;
    assert_eq!((status.state, status.failures[0].object), (MigrationState::Backfilling, cluster.items[16].object));
    assert!(status.failures[0].failure.message.contains("cannot convert id=16"));

    let execution_count = count_executions(&cluster);
    let failure = cluster.try_deploy(Code::new(3), DeployOptions::default())?.unwrap_err();
    assert!(failure.message.contains("cannot convert id=16"), "{failure}");
    cluster.run_for(Duration::from_secs(40))?;
    let retry_count = count_executions(&cluster) - execution_count;
    assert!((5..=8).contains(&retry_count), "retry_count={retry_count}");
    assert_eq!(sum_reports(&cluster.simulation, None, |report| report.aborts_total), 0, "a retry stores nothing");

    cluster.deploy_code(Code::new(2), DeployOptions { mode: DeployMode::Hotfix, ..Default::default() })?;
    cluster.run_for(Duration::from_secs(2))?;
    assert_eq!(cluster.fetch_status()?.state, MigrationState::Stable);
    assert!(cluster.verify()?.iter().all(|item| list_revisions(item) == [u32::from(item.id != 16)]));
    Ok(())
}

/// Stops the second shard early in a failing backfill, and runs `change_backfill` while that shard is
/// down. Its nodes then run on their outdated maps, before they reach the others.
fn change_backfill_without_shard(
    change_backfill: impl FnOnce(&mut MigrationSimulation) -> TestResult,
) -> Result<MigrationSimulation, Violation> {
    let (mut cluster, nodes) = start_with_separate_shard([100, 2000])?;
    let deploy = cluster.submit_deploy(build_failing_code(16), build_unchecked_options());
    wait_for_executions(&mut cluster, nodes[0], 150)?;
    nodes.iter().for_each(|&node| cluster.simulation.cluster.crash_node(node, Crash::Process));
    cluster.wait_for_deploy(deploy)?.unwrap();
    let status = cluster.wait_for_status(|status| status.count_remaining_objects() == 1)?;
    assert!(status.unavailable_vats.contains(&cluster.shards[1].timeline));

    change_backfill(&mut cluster)?;
    cluster.run_for(Duration::from_secs(3))?;
    assert!(cluster.fetch_status()?.state.has_backfill());
    for &node in &nodes {
        for other in cluster.simulation.cluster.list_nodes().filter(|other| !nodes.contains(other)) {
            cluster.simulation.cluster.network.block_link(other, node);
        }
        cluster.simulation.cluster.start_node(node);
    }
    cluster.run_for(TIMEOUT)?;
    cluster.simulation.cluster.network.heal();
    cluster.wait_for_status(|status| status.unavailable_vats.is_empty())?;
    Ok(cluster)
}

/// Counts the items of the second shard that have the steps of `revisions`.
fn count_returned_items(items: &[ItemState], revisions: &[u32]) -> usize {
    items[100..].iter().filter(|item| list_revisions(item) == revisions).count()
}

#[test]
fn vat_that_returns_after_a_hotfix_runs_the_hotfix() -> TestResult {
    let options = DeployOptions { mode: DeployMode::Hotfix, ..Default::default() };
    let items =
        change_backfill_without_shard(|cluster| cluster.deploy_code(Code::new(2), options).map(drop))?.verify()?;
    assert!(count_returned_items(&items, &[0]) >= 1800);
    Ok(())
}

#[test]
fn vat_that_returns_after_a_revert_converts_only_its_migrated_objects() -> TestResult {
    let options = DeployOptions { mode: DeployMode::Revert, ..Default::default() };
    let items =
        change_backfill_without_shard(|cluster| cluster.deploy_code(Code::new(3), options).map(drop))?.verify()?;
    assert!(count_returned_items(&items, &[]) >= 1800 && count_returned_items(&items, &[1, 0]) > 0);
    assert!(items[..100].iter().all(|item| item.steps.len() == if item.id == 16 { 0 } else { 2 }));
    Ok(())
}

#[test]
fn vat_that_returns_after_a_pause_upgrades_only_on_access() -> TestResult {
    let mut cluster = change_backfill_without_shard(|cluster| cluster.set_pause(true))?;
    cluster.run_for(2 * MIGRATION_LEASE_DURATION)?;
    let status = cluster.fetch_status()?;
    assert!(status.state == MigrationState::Paused && status.count_remaining_objects() >= 1800, "{status:?}");

    let last_id = (112..2100).step_by(16).max_by_key(|&id| cluster.items[id].object).unwrap();
    let call = cluster.submit_item_call(Duration::ZERO, last_id);
    cluster.wait_for_task(call)?;
    assert_eq!(cluster.fetch_status()?.count_remaining_objects(), status.count_remaining_objects() - 1);
    cluster.set_pause(false)?;
    cluster.wait_for_status(|status| status.count_remaining_objects() == 1)?;
    cluster.deploy_code(Code::new(2), DeployOptions { mode: DeployMode::Hotfix, ..Default::default() })?;
    cluster.verify().map(drop)
}

#[test]
fn restored_cluster_continues_the_backfill() -> TestResult {
    for seed in 0..6 {
        let mut cluster = MigrationSimulation::start(seed, ClusterOptions::new(3 + seed as u32 % 3), &[400; 12])?;
        cluster.deploy_code(Code::new(2), build_unchecked_options())?;
        let catalog = read_catalog(&mut cluster.simulation)?;
        cluster.run_for(Duration::from_millis(10 * seed))?;
        let backup = take_backup(&mut cluster.simulation, catalog)?;
        let empty = Simulation::with_engine(seed, ClusterOptions::new(1 + seed as u32), create_script_engine);
        cluster.simulation = restore_backup_into(empty, seed, backup)?;
        cluster.wait_for_status(|status| status.state == MigrationState::Stable)?;
        let commit_count = sum_reports(&cluster.simulation, None, |report| report.single_timeline_commits_total);
        assert!(commit_count > 100, "the backfill had ended before the backup: commit_count={commit_count}");
        cluster.verify()?;
    }
    Ok(())
}

#[test]
fn node_with_many_vats_runs_a_bounded_number_of_tasks() -> TestResult {
    let results = vatline_simulator::repeat_scenario(|| {
        let mut options = ClusterOptions::new(3);
        options.network_latency = Duration::from_millis(20);
        let mut cluster = MigrationSimulation::start(1, options, &[20; 150])?;
        // Like the real client. A random timeout before the first progress report would repeat the deploy.
        cluster.simulation.clients.are_nodes_pinged = true;
        let deploy = cluster.submit_deploy(Code::new(2), DeployOptions::default());
        let mut max_task_count = 0;
        cluster.simulation.run_until(Duration::from_millis(500), |simulation| {
            let task_count = simulation.cluster.get_report(NodeId(1)).unwrap().transactions.running_transaction_count;
            max_task_count = task_count.max(max_task_count);
            false
        })?;
        assert_eq!(max_task_count, 128);
        assert_eq!(cluster.wait_for_deploy(deploy)?.unwrap().dry_run.unwrap().checked_count, 3000);
        cluster.verify().map(drop)
    });
    results.into_iter().collect()
}

#[test]
fn answer_to_a_repeated_deploy_has_its_dry_run() {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(3), &[20; 3]).unwrap();
    cluster.simulation.clients.are_nodes_pinged = true;
    let deploy = cluster.submit_deploy(Code::new(2), DeployOptions::default());
    let first_answer = cluster.wait_for_deploy(deploy.clone()).unwrap().unwrap();
    assert_eq!(first_answer.dry_run.unwrap().checked_count, 60);
    let repeated_deploy = cluster.repeat_deploy(deploy);
    let repeated_answer = cluster.wait_for_deploy(repeated_deploy).unwrap().unwrap();
    assert_eq!(repeated_answer.version, first_answer.version);
    cluster.verify().unwrap();
    assert_eq!(repeated_answer.dry_run.expect("the repeated answer has no dry_run").checked_count, 60);
}

#[test]
fn backfill_yields_to_calls_without_starving() -> TestResult {
    let mut cluster = MigrationSimulation::start(1, ClusterOptions::new(1), &[3000])?;
    let mut processor = Processor::new(1, cluster.simulation.time());
    processor.costs =
        ProcessorCosts { execution_time: Duration::from_millis(1), ..ProcessorCosts::for_large_machine(1) };
    cluster.simulation.cluster.get_machine(NodeId(1)).processor = Some(processor);
    cluster.deploy_code(Code::new(2), build_unchecked_options())?;
    let count_upgrades = |cluster: &mut MigrationSimulation| {
        let remaining_count = cluster.fetch_status()?.count_remaining_objects();
        cluster.run_for(Duration::from_secs(2))?;
        Ok::<_, Violation>(remaining_count - cluster.fetch_status()?.count_remaining_objects())
    };
    let idle_count = count_upgrades(&mut cluster)?;
    for index in 0..4000 {
        cluster.submit_item_call(Duration::from_micros(600 * index), 0);
    }
    let overloaded_count = count_upgrades(&mut cluster)?;
    // The node has time for about 2,000 executions.
    assert!((200..=370).contains(&idle_count), "idle_count={idle_count}");
    assert!((30..=100).contains(&overloaded_count), "overloaded_count={overloaded_count}");
    cluster.verify().map(drop)
}

fn run_request(cluster: &mut ApplicationCluster, request: Request) -> anyhow::Result<()> {
    let request = ScheduledRequest { send_time: Duration::ZERO, retry_timeout: TIMEOUT, request };
    cluster.run_schedule(&mut [request].into_iter())?.remove(0).result?;
    Ok(())
}

/// Returns the refusal of `members` as version 2 of a class with a map of `listing_count` entries, of which a late one has a text price.
fn refuse_catalog_deploy(listing_count: u32, members: &str) -> anyhow::Result<String> {
    let format_source = |members: &str| {
        format!(
            r#"import {{ Persistent, PersistentMap }} from "vatline";
            export default class Catalog extends Persistent {{ {members} getName() {{ return "catalog"; }} }}"#
        )
    };
    let mut cluster = ApplicationCluster::new(1, ClusterOptions::new(1));
    let first_members = r#"listings = new PersistentMap<number, { price: number | string }>();
        addListings(start: number, end: number) {
          for (let id = start; id < start + 10_000; id++) this.listings.set(id, { price: id === end - 2000 ? "free" : 5 });
        }"#;
    let root = cluster.deploy_sources(&[("app.ts", &format_source(first_members))])?;
    for start in (0..listing_count).step_by(10_000) {
        let arguments = [start, listing_count].map(|number| f64::from(number).into());
        run_request(&mut cluster, Request::call(root, "addListings", arguments))?;
    }
    let source = format_source(members);
    let refusal = cluster.deploy_sources(&[("app.ts", &source)]).unwrap_err().to_string();
    run_request(&mut cluster, Request::call(root, "getName", []))?;
    Ok(refusal)
}

#[test]
fn dry_run_refuses_a_migration_that_is_too_large_to_commit() -> anyhow::Result<()> {
    let members = r#"listings = new PersistentMap<number, { price: number | string; currency: string }>();
        static migrations = { async 2() {
          for (const [id, listing] of await this.listings.scan()) this.listings.set(id, { ...listing, currency: "USD" });
        } };"#;
    let refusal = refuse_catalog_deploy(130_000, members)?;
    assert!(refusal.contains("dry run") && refusal.contains("max_commit_cost"), "{refusal}");
    Ok(())
}

#[test]
fn dry_run_checks_every_page_of_a_retyped_collection() -> anyhow::Result<()> {
    let refusal = refuse_catalog_deploy(
        30_000,
        "static version = 2; listings = new PersistentMap<number, { price: number }>();",
    )?;
    assert!(refusal.contains("dry run") && refusal.contains("28000"), "{refusal}");
    Ok(())
}

#[test]
fn deploy_reaches_an_idle_vat_behind_two_cut_links() -> TestResult {
    let mut options = ClusterOptions::new(5);
    let config = &mut options.settings.replication;
    (config.min_active_replica_count, config.max_active_replica_count) = (0, 0);
    let mut cluster = MigrationSimulation::start(1, options, &[1])?;
    for (timeline, nodes) in [(TimelineId::DIRECTORY, [1, 2, 3]), (cluster.shards[0].timeline, [3, 4, 5])] {
        cluster.simulation.move_timeline(timeline, &nodes.map(NodeId))?;
    }
    wait_until_idle(&mut cluster.simulation)?;
    let leader = find_leader(&mut cluster, TimelineId::DIRECTORY)?;
    for node in [4, 5].map(NodeId) {
        cluster.simulation.cluster.network.block_link(leader, node);
        cluster.simulation.cluster.network.block_link(node, leader);
    }
    cluster.run_for(Duration::from_secs(5))?;
    cluster.deploy_code(Code::new(2), build_unchecked_options())?;
    cluster.run_for(Duration::from_secs(10))?;
    assert_eq!(find_leader(&mut cluster, TimelineId::DIRECTORY)?, leader);
    assert_eq!(cluster.fetch_status()?.state, MigrationState::Stable);
    Ok(())
}

#[test]
fn status_reads_no_file_for_the_counts_of_led_vats() -> TestResult {
    let mut options = ClusterOptions::new(1);
    options.cold_reads = Some(ColdReads { max_read_time: Duration::from_millis(2), cached_read_count: 8 });
    (options.settings.replication.checkpoint_interval, options.settings.replication.cache_bytes) =
        (Duration::from_millis(100), 0);
    let mut cluster = MigrationSimulation::start(1, options, &[1; 40])?;
    let count_blocking_reads = |cluster: &MigrationSimulation| {
        cluster.simulation.cluster.get_report(NodeId(1)).unwrap().replication.blocking_reads_total
    };
    cluster.run_for(Duration::from_secs(3))?;
    let read_count = count_blocking_reads(&cluster);
    assert_eq!(cluster.fetch_status()?.unavailable_vats, []);
    assert_eq!(count_blocking_reads(&cluster), read_count);
    Ok(())
}
