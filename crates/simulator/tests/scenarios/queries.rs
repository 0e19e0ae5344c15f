//! Queries without log entries. `cells.rs` has those on clock skew and on a deposed leader.

use std::time::Duration;

use vatline_model::client::ResponseBody;
use vatline_simulator::{
    Simulation,
    cluster::{Crash, WALL_CLOCK_ORIGIN},
    workload::{Field, Program, Step},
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

/// Calls on `A` alone take later timestamps and earlier turns than the calls over `A` and `B` that are prepared meanwhile.
#[test]
fn query_shows_no_turn_without_an_earlier_one() -> TestResult {
    let sale = get_field(A, 0);
    for (view, is_prefetching) in
        [(Field { index: 1, ..sale }, true), (get_field(A, 1), true), (get_field(A, 1), false)]
    {
        let mut simulation = start_cluster()?;
        for index in 0..400 {
            let time = simulation.time() + MILLISECOND * index / 2;
            let steps = if index % 20 == 0 { vec![Step::Append(sale), append(B, 0)] } else { vec![Step::Append(view)] };
            let call = simulation.generator.create_program(steps);
            simulation.clients.submit_call(&simulation.cluster, time, A, &call);
            let fields = if index % 4 < 2 { [sale, view] } else { [view, sale] };
            let query = simulation.generator.create_program(fields.map(Step::Read).into());
            let root = [A, C][index as usize % 2];
            simulation.clients.submit_query(&simulation.cluster, time, root, &Program { is_prefetching, ..query });
        }
        simulation.run_for(200 * MILLISECOND)?;
        simulation.verify()?;
        let turn_count = simulation.clients.history.turn_indexes.len();
        assert!(turn_count >= 420, "the checker knows only turn_count={turn_count}");
    }
    Ok(())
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

/// A batch is chosen before its sequencer has committed its turns, and the next leader can commit other turns first.
#[test]
fn query_shows_no_streamed_turn_that_a_failover_can_reorder() -> TestResult {
    for delay_ms in 0..12 {
        let mut simulation = start_streaming_cluster(1)?;
        let leader = simulation.find_leader(HOT)?;
        for index in 0..20 {
            submit_purchase(&mut simulation, index, MILLISECOND * index.into(), Vec::new());
        }
        for index in 0..200 {
            let query = simulation.generator.create_program(vec![read(HOT, 0), read(HOT, 1)]);
            simulation.clients.submit_query(
                &simulation.cluster,
                simulation.time() + MILLISECOND * index / 10,
                HOT,
                &query,
            );
        }
        simulation.run_for(MILLISECOND * (5 + delay_ms))?;
        simulation.cluster.crash_node(leader, Crash::PowerLoss);
        simulation.cluster.report_disconnect_to_peers(leader);
        for index in 0..100 {
            let call = simulation.generator.create_program(vec![append(HOT, 1)]);
            simulation.clients.submit_call(&simulation.cluster, simulation.time() + MILLISECOND * index, HOT, &call);
        }
        simulation.run_for(Duration::from_secs(1))?;
        simulation.verify()?;
    }
    Ok(())
}

/// The turn of a large transaction precedes those that are applied between its parts.
#[test]
fn query_shows_no_turn_without_an_earlier_large_one() -> TestResult {
    for (part_count, delay_ms) in (1..12).flat_map(|part_count| (1..6).map(move |delay_ms| (part_count, delay_ms))) {
        let mut simulation = start_cluster_with(|settings| settings.transaction.max_step_cost = 32)?;
        let (leader, root_leader) = (simulation.find_leader(A)?, simulation.find_leader(C)?);
        simulation.submit_call(C, vec![append(A, 100), append(B, 0)]);
        assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) == 3)?);
        simulation.run_for(MILLISECOND * delay_ms)?;
        simulation.cluster.set_paused(root_leader, true);
        simulation.run_for(3 * MILLISECOND)?;
        simulation.submit_query(A, vec![read(A, 100), read(A, 47)]);
        simulation.run_for(2 * MILLISECOND)?;
        simulation
            .submit_call(A, [Step::ExceedBudget].into_iter().chain((0..48).map(|index| append(A, index))).collect());
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            sum_reports(simulation, None, |report| report.footprint_parts_total) >= part_count
        })?);
        simulation.cluster.set_paused(leader, true);
        simulation.cluster.set_paused(root_leader, false);
        simulation.run_for(10 * MILLISECOND)?;
        simulation.cluster.set_paused(leader, false);
        simulation.verify()?;
    }
    Ok(())
}

/// Additions do not conflict, so their turns are constantly out of the order of their timestamps.
#[test]
fn query_of_a_counter_that_several_timelines_change_constantly_ends_while_they_do() -> TestResult {
    let mut simulation = start_cluster()?;
    let (counter, start) = (get_field(A, 0), simulation.time());
    for (index, root) in (0..4000).zip([B, B, C, C].into_iter().cycle()) {
        let [from, to] = if index % 2 == 0 { [counter, get_field(B, 0)] } else { [get_field(B, 0), counter] };
        let call = simulation.generator.create_program(vec![Step::TransferCounters { from, to, amount: 1 }]);
        simulation.clients.submit_call(&simulation.cluster, start + MILLISECOND * index / 5, root, &call);
    }
    simulation.run_for(50 * MILLISECOND)?;
    for _ in 0..10 {
        let query = simulation.submit_query(A, vec![simulation.generator.get_audit_step()]);
        assert!(matches!(simulation.wait_for_task(query, 70 * MILLISECOND)?, ResponseBody::QueryResult(_)));
    }
    simulation.verify()
}
