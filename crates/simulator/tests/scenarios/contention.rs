//! The latency of steady traffic on a hot cell, while other transactions and faults interfere with it.

mod starvation;

use std::time::Duration;

use rand::Rng;
use vatline_model::{
    TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Crash},
    workload::Step,
};

use crate::support::*;

const HOT: TimelineId = A;
const TIMELINE_COUNT: u32 = 41;
const CALL_INTERVAL: Duration = Duration::from_millis(1);
/// Several commits of a batch, and far below every timeout.
const MAX_LATENCY: Duration = Duration::from_millis(100);

struct Call {
    task: TaskId,
    /// From the start of the traffic.
    offset: Duration,
    timelines: [TimelineId; 2],
}

/// Returns a quiet cluster with one timeline per node, so that the messages of a large batch go through relays.
fn start_large_cluster() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(TIMELINE_COUNT));
    simulation.deploy(TIMELINE_COUNT)?;
    simulation.run_for(Duration::from_millis(600))?;
    (1..=TIMELINE_COUNT).try_for_each(|number| simulation.find_leader(TimelineId(number)).map(drop))?;
    Ok(simulation)
}

/// Submits calls that each append in a root and in a payee's timeline, and run `get_hot_steps`.
fn submit_traffic(
    simulation: &mut Simulation,
    duration: Duration,
    get_hot_steps: impl Fn(u32) -> Vec<Step>,
) -> Vec<Call> {
    let submit_call = |index: u32| {
        let timelines = [index, 7 * index + 1].map(|number| TimelineId(2 + number % (TIMELINE_COUNT - 1)));
        let object_index = (index / (TIMELINE_COUNT - 1) % 100) as u8;
        let mut steps = vec![append(timelines[0], object_index), append(timelines[1], 100 + object_index)];
        steps.extend(get_hot_steps(index));
        let (program, offset) = (simulation.generator.create_program(steps), CALL_INTERVAL * index);
        let task =
            simulation.clients.submit_call(&simulation.cluster, simulation.time() + offset, timelines[0], &program);
        Call { task, offset, timelines }
    };
    (0..duration.div_duration_f64(CALL_INTERVAL) as u32).map(submit_call).collect()
}

fn submit_purchases(simulation: &mut Simulation, duration: Duration) -> Vec<Call> {
    submit_traffic(simulation, duration, |_| vec![append(HOT, 0)])
}

/// Returns the time from the submission of a call to its commit.
fn wait_for_commit(simulation: &mut Simulation, task: TaskId) -> Result<Duration, Violation> {
    expect_commit(simulation, task)?;
    let task = simulation.clients.get_task(task);
    Ok(task.result.as_ref().unwrap().0 - task.submitted_at)
}

#[track_caller]
fn expect_latencies<'a>(
    simulation: &mut Simulation,
    calls: impl IntoIterator<Item = &'a Call>,
    limit: Duration,
) -> TestResult {
    let mut slowest = None;
    for call in calls {
        slowest = slowest.max(Some((wait_for_commit(simulation, call.task)?, call.offset)));
    }
    let (latency, offset) = slowest.expect("no call was selected");
    assert!(latency <= limit, "latency={latency:?} of the call at offset={offset:?} exceeds limit={limit:?}");
    Ok(())
}

fn count_batch_members(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.batch_members_total)
}

#[test]
fn group_commit_turns_on_within_100_ms_and_off_when_conflicts_end() -> TestResult {
    let mut simulation = start_large_cluster()?;
    let calls = submit_purchases(&mut simulation, Duration::from_millis(300));
    simulation.run_for(Duration::from_millis(100))?;
    assert!(count_batch_members(&simulation) >= 50, "member_count={}", count_batch_members(&simulation));
    expect_latencies(&mut simulation, &calls, MAX_LATENCY)?;

    // Each root needs one more reply to learn that the row is no longer hot.
    simulation.run_for(Duration::from_secs(1))?;
    let mut count_batched_calls = || {
        let initial_count = count_batch_members(&simulation);
        for _ in 0..3 {
            let (_, task) = simulation.submit_call(B, vec![append(B, 0), append(HOT, 0)]);
            expect_commit(&mut simulation, task)?;
            simulation.run_for(MAX_LATENCY)?;
        }
        Ok::<_, Violation>(count_batch_members(&simulation) - initial_count)
    };
    assert!(count_batched_calls()? <= 1);
    assert_eq!(count_batched_calls()?, 0);
    simulation.verify()
}

#[test]
fn many_readers_do_not_starve_a_writer() -> TestResult {
    let mut simulation = start_large_cluster()?;
    let readers = submit_traffic(&mut simulation, Duration::from_secs(1), |_| vec![read(HOT, 0)]);
    for root in [HOT, B, C] {
        simulation.run_for(Duration::from_millis(200))?;
        let (_, writer) = simulation.submit_call(root, vec![append(root, 250), append(HOT, 0)]);
        expect_commit_within(&mut simulation, writer, MAX_LATENCY)?;
    }
    expect_latencies(&mut simulation, &readers, MAX_LATENCY)?;
    simulation.verify()
}

#[test]
fn small_transactions_do_not_starve_one_on_40_timelines() -> TestResult {
    let mut simulation = start_large_cluster()?;
    let timelines = || (1..=40).map(TimelineId);
    let start_time = simulation.time();
    let mut calls = Vec::new();
    // Every cell of the wide transaction is written every 20 ms.
    for index in 0..1000 {
        let timelines = [index, index + 20].map(|number| TimelineId(1 + number % 40));
        let program = simulation.generator.create_program(timelines.map(|timeline| append(timeline, 0)).into());
        let offset = CALL_INTERVAL * index;
        let task = simulation.clients.submit_call(&simulation.cluster, start_time + offset, timelines[0], &program);
        calls.push(Call { task, offset, timelines });
    }
    for _ in 0..3 {
        simulation.run_for(Duration::from_millis(150))?;
        let (_, task) = simulation.submit_call(A, timelines().map(|timeline| append(timeline, 0)).collect());
        expect_commit_within(&mut simulation, task, 2 * MAX_LATENCY)?;
    }
    expect_latencies(&mut simulation, &calls, 2 * MAX_LATENCY)?;
    simulation.verify()
}

#[test]
fn purchases_resume_within_2_s_when_a_participant_loses_its_majority() -> TestResult {
    for (fault_offset_ms, crash) in [(300, Crash::PowerLoss), (303, Crash::PowerLoss), (306, Crash::Process)] {
        let mut simulation = start_large_cluster()?;
        let lost_nodes = simulation.move_to_exclusive_majority(B)?;
        simulation.find_leader(B)?;
        let mut calls = submit_purchases(&mut simulation, Duration::from_secs(3));
        let fault_offset = Duration::from_millis(fault_offset_ms);
        simulation.run_for(fault_offset)?;
        lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, crash));
        let placement = simulation.clients.placement.clone();
        // A call on a crashed root's leader would also measure the client's search for the next.
        calls.retain(|call| {
            !call.timelines.contains(&B) && !lost_nodes.contains(&placement[call.timelines[0].0 as usize][0])
        });
        let recovered = calls.iter().filter(|call| call.offset >= fault_offset + Duration::from_secs(2));
        expect_latencies(&mut simulation, recovered, MAX_LATENCY)?;
        expect_latencies(&mut simulation, &calls, Duration::from_secs(2))?;
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn cells_of_a_batch_are_writable_within_2_s_when_the_hot_timeline_loses_its_majority() -> TestResult {
    for (fault_offset_ms, crash) in [(300, Crash::PowerLoss), (303, Crash::PowerLoss), (306, Crash::Process)] {
        let mut simulation = start_large_cluster()?;
        let lost_nodes = simulation.move_to_exclusive_majority(HOT)?;
        simulation.find_leader(HOT)?;
        submit_purchases(&mut simulation, Duration::from_secs(3));
        simulation.run_for(Duration::from_millis(fault_offset_ms))?;
        lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, crash));
        simulation.run_for(Duration::from_secs(2))?;
        // These use the same cells as the purchases that were in progress.
        let mut calls = submit_traffic(&mut simulation, Duration::from_millis(400), |_| Vec::new());
        let placement = &simulation.clients.placement;
        calls.retain(|call| !lost_nodes.contains(&placement[call.timelines[0].0 as usize][0]));
        expect_latencies(&mut simulation, &calls, Duration::from_millis(500))?;
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn leadership_transfers_of_participants_cost_no_batch_its_timeout() -> TestResult {
    let mut simulation = start_large_cluster()?;
    let calls = submit_purchases(&mut simulation, Duration::from_secs(3));
    for timeline in (2..=TIMELINE_COUNT).map(TimelineId) {
        let mut replicas = simulation.clients.placement[timeline.0 as usize].to_vec();
        replicas.rotate_left(1);
        let request = DirectoryRequest::MoveTimeline { timeline, replicas };
        simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request));
        simulation.run_for(Duration::from_millis(17))?;
    }
    expect_latencies(&mut simulation, &calls, 2 * MAX_LATENCY)?;
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    let transfer_count: u64 = reports.map(|report| report.replication.leadership_transfers_total).sum();
    assert!(transfer_count >= 30, "transfer_count={transfer_count}");
    simulation.verify()
}

#[test]
fn purchases_are_streamed_again_after_a_lower_row_was_hot_for_a_time() -> TestResult {
    let mut simulation = start_large_cluster()?;
    // A lower row becomes hot by itself. Then purchases use both rows, so its queue attracts the other.
    let list_steps = |index: u32| match index {
        300..500 => vec![append(HOT, (index % 2) as u8)],
        500..700 => vec![append(HOT, 0), append(HOT, 1)],
        _ => vec![append(HOT, 1)],
    };
    let calls = submit_traffic(&mut simulation, Duration::from_secs(3), list_steps);
    simulation.run_for(Duration::from_millis(2500))?;
    let count_streamed_commits =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.batch_members_total);
    let initial_count = count_streamed_commits(&simulation);
    expect_latencies(&mut simulation, &calls, Duration::from_secs(1))?;
    let streamed_count = count_streamed_commits(&simulation) - initial_count;
    assert!(streamed_count >= 450, "streamed_count={streamed_count} of the last 500 purchases");
    simulation.verify()
}

/// The queues of many rows send reservations through relays, and a release that overtook one left it to its timeout.
#[test]
fn no_call_waits_for_a_reservation_to_expire_when_all_rows_are_contended() -> TestResult {
    let mut simulation = Simulation::new(0, ClusterOptions::new(23));
    simulation.deploy(23)?;
    simulation.run_for(Duration::from_secs(1))?;
    (1..=23).try_for_each(|number| simulation.find_leader(TimelineId(number)).map(drop))?;
    let submit_call = |index: u32| {
        let timelines = [(); 4].map(|()| TimelineId(simulation.rng.random_range(2..=23)));
        let mut steps = timelines.map(|timeline| append(timeline, simulation.rng.random_range(0..32))).to_vec();
        steps.extend(index.is_multiple_of(2).then(|| append(HOT, 0)));
        let (program, offset) = (simulation.generator.create_program(steps), CALL_INTERVAL * index / 2);
        let task =
            simulation.clients.submit_call(&simulation.cluster, simulation.time() + offset, timelines[0], &program);
        Call { task, offset, timelines: [timelines[0], timelines[1]] }
    };
    let calls: Vec<_> = (0..4000).map(submit_call).collect();
    expect_latencies(&mut simulation, &calls, Duration::from_millis(500))?;
    simulation.verify()
}
