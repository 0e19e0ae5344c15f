//! Queries without log entries. `cells.rs` has those on clock skew and on a deposed leader.

use std::time::Duration;

use vatline_model::client::ResponseBody;
use vatline_simulator::{
    Simulation,
    cluster::{Crash, WALL_CLOCK_ORIGIN},
    workload::Step,
};

use crate::{streams::*, support::*};

fn count_entries(simulation: &Simulation) -> u64 {
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    reports.map(|report| report.replication.entries_proposed_total).sum()
}

#[test]
fn query_of_idle_timelines_writes_no_entry() -> TestResult {
    let mut simulation = start_cluster()?;
    simulation.run_for(Duration::from_secs(20))?;
    let entry_count = count_entries(&simulation);
    for _ in 0..5 {
        simulation.run_query(A, vec![read(A, 0), read(B, 0), read(C, 0)])?;
        simulation.run_for(Duration::from_secs(1))?;
    }
    assert_eq!(count_entries(&simulation), entry_count);
    simulation.verify()
}

#[test]
fn query_of_its_root_alone_executes_once() -> TestResult {
    let mut simulation = start_cluster()?;
    let count_executions = |simulation: &Simulation| sum_reports(simulation, None, |report| report.executions_total);
    let execution_count = count_executions(&simulation);
    simulation.run_query(A, vec![read(A, 0), read(A, 1)])?;
    assert_eq!(count_executions(&simulation), execution_count + 1);
    simulation.verify()
}

#[test]
fn query_does_not_show_a_write_whose_entry_was_lost_on_the_way() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(A)?;
    assert_eq!(get_length(&mut simulation, A, 0)?, 0);
    simulation.cluster.isolate_node(leader);
    let (_, call) = simulation.submit_call(A, vec![append(A, 0)]);
    simulation.run_for(20 * MILLISECOND)?;
    simulation.cluster.network.heal();

    let length = get_length(&mut simulation, A, 0)?;
    simulation.run_for(2 * MILLISECOND)?;
    assert!(length == 0 || simulation.clients.get_task(call).result.is_some(), "the query saw an uncommitted write");
    simulation.verify()
}

#[test]
fn next_leader_commits_above_a_timestamp_that_only_a_query_has_carried() -> TestResult {
    let mut simulation = start_cluster()?;
    let (from, to) = (get_field(A, 0), get_field(B, 0));
    let [first, second, root] = [A, B, C].map(|timeline| simulation.find_leader(timeline).unwrap());
    simulation.run_query(C, vec![Step::Audit(vec![from, to])])?;

    // The query reads `A` far in the future, and both nodes that have such a clock fall silent before it reaches `B`.
    simulation.set_wall_clock_origin(root, WALL_CLOCK_ORIGIN + Duration::from_secs(60));
    simulation.cluster.network.block_link(root, second);
    let query = simulation.submit_query(C, vec![Step::Audit(vec![from, to])]);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.isolate_node(root);
    simulation.cluster.crash_node(first, Crash::PowerLoss);
    simulation.cluster.report_disconnect_to_peers(first);
    let (_, transfer) = simulation.submit_call(B, vec![Step::Transfer { from, to, amount: 1 }]);
    expect_commit(&mut simulation, transfer)?;
    assert!(simulation.clients.get_task(query).result.is_none());

    simulation.cluster.network.heal();
    assert!(matches!(simulation.wait_for_task(query, TIMEOUT)?, ResponseBody::QueryResult(_)));
    simulation.verify()
}

#[test]
fn queries_of_two_hot_rows_rarely_read_twice() -> TestResult {
    const QUERY_COUNT: u8 = 90;
    let mut simulation = start_streaming_cluster(1)?;
    let second = get_buyer(0);
    let mut tasks = Vec::new();
    for index in 0..QUERY_COUNT {
        let delay = MILLISECOND * index.into();
        for offset in [Duration::ZERO, MILLISECOND * QUERY_COUNT.into()] {
            tasks.push(submit_purchase(&mut simulation, index, delay + offset, vec![append(second, 200)]));
        }
        let query = simulation.generator.create_program(vec![read(second, 200), read(HOT, 0)]);
        let time = simulation.time() + delay + MILLISECOND * QUERY_COUNT.into();
        tasks.push(simulation.clients.submit_query(&simulation.cluster, time, get_buyer(index), &query));
    }
    tasks.into_iter().try_for_each(|task| simulation.wait_for_task(task, TIMEOUT).map(drop))?;
    let restart_count = sum_reports(&simulation, None, |report| report.query_restarts_total);
    assert!(restart_count <= u64::from(QUERY_COUNT) / 10, "restart_count={restart_count}");
    simulation.verify()
}

#[test]
fn query_does_not_see_the_second_of_two_sequential_calls_without_the_first() -> TestResult {
    let mut simulation = start_cluster()?;
    let [root, other] = [A, B].map(|timeline| simulation.find_leader(timeline).unwrap());
    simulation.run_query(A, vec![read(B, 0)])?;

    // The first call commits above the query's timestamp. The second commits below it, before the query reaches `B`.
    simulation.set_wall_clock_origin(root, WALL_CLOCK_ORIGIN + 80 * MILLISECOND);
    simulation.cluster.network.block_link(root, other);
    let query = simulation.submit_query(A, vec![read(A, 0), read(B, 0)]);
    simulation.run_for(5 * MILLISECOND)?;
    for timeline in [A, B] {
        let (_, call) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
        expect_commit(&mut simulation, call)?;
    }
    assert!(simulation.clients.get_task(query).result.is_none());
    simulation.cluster.network.heal();
    assert!(matches!(simulation.wait_for_task(query, TIMEOUT)?, ResponseBody::QueryResult(_)));
    simulation.verify()
}

#[test]
fn query_of_rows_that_change_constantly_in_three_timelines_ends_while_they_change() -> TestResult {
    for first_steps in [vec![], vec![Step::ExceedBudget]] {
        let mut simulation = start_cluster()?;
        for (index, timeline) in (0..3000).zip([A, B, C].into_iter().cycle()) {
            let program = simulation.generator.create_program(vec![append(timeline, 0)]);
            let time = simulation.time() + MILLISECOND * index / 10;
            simulation.clients.submit_call(&simulation.cluster, time, timeline, &program);
        }
        simulation.run_for(50 * MILLISECOND)?;
        let query = simulation.submit_query(A, [first_steps, vec![read(A, 0), read(B, 0), read(C, 0)]].concat());
        assert!(matches!(simulation.wait_for_task(query, 200 * MILLISECOND)?, ResponseBody::QueryResult(_)));
        simulation.verify()?;
    }
    Ok(())
}
