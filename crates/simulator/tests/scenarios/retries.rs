//! A transaction that is repeated under constant load ends, and delays only the transactions that use its cells.

use std::time::Duration;

use vatline_model::{NodeId, TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::TaskId,
    cluster::{ClusterOptions, Crash},
    workload::{Observation, Set, Step, decode_payload},
};

use crate::{stream_faults::SECOND, streams::*, support::*};

fn schedule_call(simulation: &mut Simulation, delay: Duration, root: TimelineId, steps: Vec<Step>) -> TaskId {
    let mut program = simulation.generator.create_program(steps);
    program.is_prefetching = false;
    let time = simulation.time() + delay;
    simulation.clients.submit_call(&simulation.cluster, time, root, &program)
}

/// Returns steps that take `round_count` rounds of about 5 ms in the background lane. A reservation fetches no scan.
fn create_slow_steps(timeline: TimelineId, round_count: u64) -> Vec<Step> {
    let scan = |start| Step::Scan { timeline, start, end: start + 1, limit: 1, is_reverse: false, is_removing: false };
    [Step::ExceedBudget].into_iter().chain((0..round_count).map(scan)).collect()
}

fn create_send(simulation: &mut Simulation, sender_index: u8, delay_ms: u64) -> Step {
    let handler = simulation.generator.create_program(vec![append(C, 0)]);
    Step::Send { sender: get_field(A, sender_index).object, destination: C, delay_ms, handler }
}

#[test]
fn long_call_neither_blocks_the_other_senders_of_its_channel_nor_starves() -> TestResult {
    for timeline in [A, B] {
        let mut simulation = start_cluster()?;
        let mut senders = Vec::new();
        for index in 0..1500 {
            let steps = vec![append(B, 1), create_send(&mut simulation, 1, 0)];
            senders.push(schedule_call(&mut simulation, 3 * MILLISECOND * index, A, steps));
        }
        let steps = [vec![append(timeline, 0), create_send(&mut simulation, 0, 0)], create_slow_steps(A, 100)].concat();
        let long_call = schedule_call(&mut simulation, Duration::ZERO, A, steps);
        schedule_call(&mut simulation, 200 * MILLISECOND, timeline, vec![append(timeline, 0)]);
        senders.into_iter().try_for_each(|task| expect_commit_within(&mut simulation, task, 100 * MILLISECOND))?;
        expect_commit_within(&mut simulation, long_call, MILLISECOND)?;
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn call_that_scans_until_its_time_commits_while_entries_arrive_and_keeps_the_delay_of_its_timer() -> TestResult {
    let mut simulation = start_cluster()?;
    for delay in (0..1500).map(|index| 4 * MILLISECOND * index) {
        // Each entry commits 60 ms after the time in its key.
        let element = (simulation.time() + delay).as_millis() as u64 - 60;
        schedule_call(&mut simulation, delay, B, vec![Step::Insert { set: Set::Rows(B), element }]);
    }
    let steps = [vec![Step::ScanUntilNow(B), create_send(&mut simulation, 0, 2000)], create_slow_steps(C, 40)].concat();
    let task = schedule_call(&mut simulation, 100 * MILLISECOND, A, steps);
    let has_started_third_job =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.background_executions_total) == 3;
    assert!(simulation.run_until(TIMEOUT, has_started_third_job)?);
    let due_at = simulation.time() + 2000 * MILLISECOND;
    expect_commit_within(&mut simulation, task, 1500 * MILLISECOND)?;
    simulation.run_for(due_at - 50 * MILLISECOND - simulation.time())?;
    assert_eq!(get_length(&mut simulation, C, 0)?, 0);
    simulation.verify()
}

#[test]
fn call_that_keeps_conflicting_commits_with_the_time_of_its_last_execution() -> TestResult {
    let mut simulation = start_cluster()?;
    for delay in (0..500).map(|index| 4 * MILLISECOND * index) {
        let element = (simulation.time() + delay).as_millis() as u64 - 60;
        schedule_call(&mut simulation, delay, B, vec![Step::Insert { set: Set::Rows(B), element }]);
    }
    let steps = [vec![Step::ScanUntilNow(B), append(A, 0)], create_slow_steps(C, 40)].concat();
    let task = schedule_call(&mut simulation, 100 * MILLISECOND, A, steps);
    let count_jobs =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.background_executions_total);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_jobs(simulation) == 3)?);
    let start_ms = simulation.time().as_millis() as u64;
    let response = simulation.wait_for_task(task, 1000 * MILLISECOND)?;
    let ResponseBody::Committed { result: Some(result), .. } = response else { panic!("response={response:?}") };
    assert_eq!(count_jobs(&simulation), 3);
    let observations: Vec<Observation> = decode_payload(&result).unwrap();
    let Observation::Scanned { end, .. } = observations[0] else { panic!("observations={observations:?}") };
    assert!(end.abs_diff(start_ms) <= 20, "end={end} start_ms={start_ms}");
    simulation.verify()
}

#[test]
fn query_that_follows_constantly_changing_references_has_a_bounded_execution_count() -> TestResult {
    for seed in 1..=10 {
        let mut simulation = start_streaming_cluster(seed)?;
        // A client that repeats the query would start jobs of a second one.
        simulation.clients.are_nodes_pinged = true;
        let feeds = [0, 2, 4].map(|index| {
            let candidates: Vec<_> = (0..200).map(|object| get_field(get_buyer(index + 1), object)).collect();
            (get_field(get_buyer(index), 0), candidates)
        });
        for (index, (source, candidates)) in (0..600).zip(feeds.iter().cloned().cycle()) {
            let (delay, serial) = (MILLISECOND * index / 2, index as usize / 3);
            let steps: Vec<_> =
                candidates[serial.saturating_sub(8)..=serial].iter().copied().map(Step::Append).collect();
            for offset in (0..3).map(|index| MILLISECOND * index / 2) {
                schedule_call(&mut simulation, delay + offset, candidates[0].object.timeline, steps.clone());
            }
            schedule_call(&mut simulation, delay, source.object.timeline, vec![Step::Append(source)]);
        }
        simulation.run_for(20 * MILLISECOND)?;
        let reads = feeds.map(|(source, candidates)| Step::ReadSerial { source, candidates });
        let prefetched_reads: Vec<_> = (0..BUYER_COUNT).map(|index| read(get_buyer(index), 240)).collect();
        let query = simulation.submit_query(HOT, [prefetched_reads, create_slow_steps(HOT, 4), reads.into()].concat());
        assert!(matches!(simulation.wait_for_task(query, TIMEOUT)?, ResponseBody::QueryResult(_)));
        let job_count = sum_reports(&simulation, None, |report| report.background_executions_total);
        // The first, two after brief reservations, and two while they are held: one for each level of references.
        assert!((2..=5).contains(&job_count), "seed={seed} job_count={job_count}");
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn call_that_outlasts_a_reservation_commits_while_others_write_its_cell() -> TestResult {
    let mut simulation = start_cluster()?;
    for index in 0..40 {
        schedule_call(&mut simulation, 1500 * MILLISECOND * index, A, vec![append(A, 0)]);
    }
    let steps = [vec![append(A, 0)], create_slow_steps(B, 3000)].concat();
    let (started_at, long_call) = (simulation.time(), schedule_call(&mut simulation, Duration::ZERO, A, steps));
    expect_commit_within(&mut simulation, long_call, Duration::from_secs(50))?;
    assert!(simulation.time() - started_at > Duration::from_secs(24), "each execution must outlast a reservation");
    assert_eq!(sum_reports(&simulation, None, |report| report.background_executions_total), 2);
    simulation.verify()
}

#[test]
fn reservation_of_a_long_call_ends_within_2_s_of_its_leader() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(A)?;
    assert_ne!(simulation.find_leader(C)?, leader);
    schedule_call(&mut simulation, Duration::ZERO, A, [vec![append(C, 0)], create_slow_steps(B, 3000)].concat());
    schedule_call(&mut simulation, 1500 * MILLISECOND, C, vec![append(C, 0)]);
    let count_executions =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.background_executions_total);
    assert!(simulation.run_until(Duration::from_secs(50), |simulation| count_executions(simulation) == 2)?);
    let (_, task) = simulation.submit_call(C, vec![append(C, 0)]);
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(get_length(&mut simulation, C, 0)?, 1, "the reservation must block the call");
    simulation.cluster.crash_node(leader, Crash::Process);
    let crashed_at = simulation.time();
    expect_commit(&mut simulation, task)?;
    let lock_time = simulation.time() - crashed_at;
    assert!(lock_time < 2100 * MILLISECOND, "lock_time={lock_time:?}");
    simulation.verify()
}

#[test]
fn query_that_reaches_busy_nodes_after_their_history_has_expired_restarts_only_once() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.history_retention = 200 * MILLISECOND)?;
    simulation.clients.are_nodes_pinged = true;
    for (index, timeline) in (0..100).flat_map(|index| [(index, B), (index, C)]) {
        schedule_call(&mut simulation, 50 * MILLISECOND * index, timeline, vec![append(timeline, 1)]);
    }
    let steps = [create_slow_steps(A, 150), vec![read(B, 0), read(C, 0)]].concat();
    let (time, mut program) = (simulation.time(), simulation.generator.create_program(steps));
    program.is_prefetching = false;
    let task = simulation.clients.submit_query(&simulation.cluster, time, A, &program);
    let body = simulation.wait_for_task(task, TIMEOUT)?;
    assert!(matches!(body, ResponseBody::QueryResult(_)), "response={body:?}");
    assert_eq!(sum_reports(&simulation, None, |report| report.background_executions_total), 2);
    simulation.verify()
}

/// Returns how long a call on `A` and `B` takes, while each of its two cells is locked again and again by calls that wait for a
/// slow disk, in turns.
fn measure_call_between_slow_calls(
    lease: Duration,
    sync_delay: Duration,
    start_delay: Duration,
) -> Result<Duration, Violation> {
    const D: TimelineId = TimelineId(4);
    let mut options = ClusterOptions::new(18);
    options.settings.transaction.reservation_timeout = lease;
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(4)?;
    simulation.run_for(SECOND)?;
    for (timeline, first_id) in [(A, 1), (B, 4), (C, 7), (D, 10)] {
        simulation.move_timeline(timeline, &[0, 1, 2].map(|offset| NodeId(first_id + offset)))?;
    }
    simulation.run_for(2 * SECOND)?;
    (7..=12).for_each(|id| simulation.cluster.get_machine(NodeId(id)).sync_delay = sync_delay);
    let submit_slow_call = |simulation: &mut Simulation, client_index: usize, delay| {
        let (root, slow_timeline) = [(A, C), (B, D)][client_index % 2];
        schedule_call(simulation, delay, root, vec![append(root, 0), Step::CopyRecord(slow_timeline)])
    };
    let mut slow_tasks = [0, 1, 2, 3].map(|index| submit_slow_call(&mut simulation, index, sync_delay * index as u32));
    let task = schedule_call(&mut simulation, start_delay, A, vec![append(A, 0), append(B, 0)]);
    let start_time = simulation.time() + start_delay;
    while simulation.clients.get_task(task).result.is_none() && simulation.time() < start_time + 3 * TIMEOUT {
        simulation.run_for(5 * MILLISECOND)?;
        for (client_index, slow_task) in slow_tasks.iter_mut().enumerate() {
            if simulation.clients.get_task(*slow_task).result.is_some() {
                *slow_task = submit_slow_call(&mut simulation, client_index, Duration::ZERO);
            }
        }
    }
    let duration = simulation.time() - start_time;
    (7..=12).for_each(|id| simulation.cluster.get_machine(NodeId(id)).sync_delay = Duration::ZERO);
    expect_commit(&mut simulation, task)?;
    simulation.verify()?;
    Ok(duration)
}

/// The reservation of one cell must outlast the wait for the other.
#[test]
fn call_commits_while_slow_calls_lock_its_two_cells_in_turns() -> TestResult {
    for (lease_ms, sync_ms) in [(500, 300), (50, 300), (50, 400)] {
        for start_ms in [3000, 3300, 3600] {
            let [lease, sync_delay, start_delay] = [lease_ms, sync_ms, start_ms].map(Duration::from_millis);
            let duration = measure_call_between_slow_calls(lease, sync_delay, start_delay)?;
            assert!(duration < TIMEOUT, "lease={lease:?} sync_delay={sync_delay:?} duration={duration:?}");
        }
    }
    Ok(())
}
