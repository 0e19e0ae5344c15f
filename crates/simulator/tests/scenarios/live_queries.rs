//! Live queries. Every timeout here is far below the interval at which they are repeated anyway.

use std::time::Duration;

use vatline_model::admin::directory::DeployReply;
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, WatcherId},
    cluster::Crash,
    get_deploy_request,
    scenario::run_live_query_scenario,
};

use crate::support::*;

const PROMPT_TIMEOUT: Duration = Duration::from_millis(100);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);

fn start_watchers(simulation: &mut Simulation, watcher_count: usize) -> Result<Vec<WatcherId>, Violation> {
    simulation.clients.are_nodes_pinged = true;
    let watchers = simulation.start_watchers(A, vec![read(A, 0), read(B, 0)], watcher_count);
    simulation.run_for(Duration::from_millis(200))?;
    assert!(watchers.iter().all(|&watcher| simulation.clients.get_watcher(watcher).values.len() == 1));
    Ok(watchers)
}

fn count_queries(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.queries_total)
}

fn write_object(simulation: &mut Simulation, object_index: u8) -> TestResult {
    let (_, task) = simulation.submit_call(B, vec![append(B, object_index)]);
    expect_commit(simulation, task)
}

#[test]
fn equal_watches_share_one_execution_for_each_change_of_their_reads() -> TestResult {
    let mut simulation = start_cluster()?;
    let watchers = start_watchers(&mut simulation, 300)?;
    let query_count = count_queries(&simulation);
    for (object_index, expected_count) in [(1, 0), (0, 1), (1, 1), (0, 2)] {
        write_object(&mut simulation, object_index)?;
        simulation.run_for(PROMPT_TIMEOUT)?;
        assert_eq!(count_queries(&simulation) - query_count, expected_count);
        let count_values = |watcher| simulation.clients.get_watcher(watcher).values.len() as u64;
        assert!(watchers.iter().all(|&watcher| count_values(watcher) == 1 + expected_count));
    }
    simulation.verify()
}

#[test]
fn change_between_the_read_and_its_registration_arrives() -> TestResult {
    let mut simulation = start_cluster()?;
    for offset_us in (0..4000).step_by(100) {
        let (_, task) = simulation.submit_call(C, vec![append(C, 0), append(B, 0)]);
        simulation.run_for(Duration::from_micros(offset_us))?;
        let watcher = simulation.start_watchers(A, vec![read(A, 0), read(B, 0)], 1)[0];
        simulation.run_for(Duration::from_micros(offset_us))?;
        write_object(&mut simulation, 0)?;
        expect_commit(&mut simulation, task)?;
        simulation.expect_latest_value(watcher, PROMPT_TIMEOUT)?;
        simulation.clients.stop_watcher(simulation.time(), watcher);
    }
    simulation.verify()
}

#[test]
fn lost_report_is_repeated() -> TestResult {
    let mut simulation = start_cluster()?;
    let (subscriber, source) = (simulation.find_leader(A)?, simulation.find_leader(B)?);
    let watcher = start_watchers(&mut simulation, 1)?[0];
    simulation.cluster.network.block_link(source, subscriber);
    let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
    simulation.run_for(Duration::from_millis(5))?;
    simulation.cluster.network.heal();
    assert_eq!(simulation.clients.get_watcher(watcher).values.len(), 1);
    expect_commit(&mut simulation, task)?;
    simulation.expect_latest_value(watcher, Duration::from_millis(700))?;
    simulation.verify()
}

#[test]
fn latest_value_arrives_after_the_loss_of_either_leader() -> TestResult {
    for (timeline, is_crash) in [(A, true), (A, false), (B, true), (B, false)] {
        let mut simulation = start_cluster()?;
        let (leader, watcher) = (simulation.find_leader(timeline)?, start_watchers(&mut simulation, 1)?[0]);
        if is_crash {
            simulation.cluster.crash_node(leader, Crash::PowerLoss);
        } else {
            simulation.cluster.isolate_node(leader);
        }
        simulation.clients.are_nodes_pinged = false;
        write_object(&mut simulation, 0)?;
        simulation.expect_latest_value(watcher, FAILOVER_TIMEOUT)?;
        assert_eq!(simulation.clients.get_watcher(watcher).values.len(), 2);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn deploy_repeats_the_query_and_an_equal_result_is_not_sent() -> TestResult {
    let mut simulation = start_cluster()?;
    let watcher = start_watchers(&mut simulation, 1)?[0];
    let query_count = count_queries(&simulation);
    let _: DeployReply = simulation.request_admin(Route::AnyNode, &get_deploy_request(1))?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(
        (count_queries(&simulation) - query_count, simulation.clients.get_watcher(watcher).values.len()),
        (1, 1)
    );
    simulation.verify()
}

#[test]
fn watch_outlasts_its_leases_and_leaves_nothing_after_its_end() -> TestResult {
    let mut simulation = start_cluster()?;
    let watcher = start_watchers(&mut simulation, 1)?[0];
    let count_state = |simulation: &Simulation| {
        sum_reports(simulation, None, |report| {
            report.live_query_count + report.watch_request_count + report.watched_read_count
        })
    };
    for _ in 0..2 {
        simulation.run_for(Duration::from_secs(47))?;
        write_object(&mut simulation, 0)?;
        simulation.expect_latest_value(watcher, PROMPT_TIMEOUT)?;
    }
    simulation.run_for(PROMPT_TIMEOUT)?;
    assert_eq!(count_state(&simulation), 4);
    simulation.clients.stop_watcher(simulation.time(), watcher);
    simulation.run_for(Duration::from_secs(40))?;
    assert_eq!(count_state(&simulation), 0);
    simulation.verify()
}

#[test]
fn watchers_under_random_faults_get_ordered_snapshots_and_the_latest_value() {
    for seed in 0..40 {
        run_live_query_scenario(seed).unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
    }
}
