//! Which requests a node accepts, delays and refuses.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use vatline_model::{
    MemoryBudget, SessionId, TimelineId,
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    workload::{Set, Step},
};

use crate::support::*;

fn create_acknowledgement(timeline: TimelineId) -> RequestBody {
    RequestBody::Acknowledge { timeline, session: SessionId([7; 16]), numbers: (0..1000).collect() }
}

#[test]
fn acknowledgement_of_an_invented_session_writes_nothing() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(A)?;
    simulation.run_for(Duration::from_secs(2))?;
    let count_entries =
        |simulation: &Simulation| simulation.cluster.get_report(leader).unwrap().replication.entries_proposed_total;
    let entry_count = count_entries(&simulation);
    let task = simulation.clients.submit_request(simulation.time(), Route::Node(leader), create_acknowledgement(A));
    assert_eq!(simulation.wait_for_task(task, TIMEOUT)?, ResponseBody::Done);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(count_entries(&simulation), entry_count);
    simulation.verify()
}

/// Returns a cluster and the memory usage of its nodes, as a percentage of the limit.
fn start_cluster_with_memory() -> Result<(Simulation, Arc<AtomicUsize>), Violation> {
    let usage = Arc::new(AtomicUsize::new(0));
    let reader = usage.clone();
    let memory = MemoryBudget::new(1 << 40, move || (reader.load(Ordering::Relaxed) << 40) / 100);
    let simulation = start_cluster_with(|settings| {
        (settings.transaction.memory, settings.replication.memory) = (memory.clone(), memory);
    })?;
    Ok((simulation, usage))
}

fn count_refusals(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.overloaded_total)
}

#[test]
fn short_shortage_of_memory_delays_small_calls_and_refuses_large_ones() -> TestResult {
    let (mut simulation, usage) = start_cluster_with_memory()?;
    usage.store(90, Ordering::Relaxed);
    let (_, small_task) = submit_transfer(&mut simulation);
    simulation.run_for(Duration::from_millis(300))?;
    assert_eq!((count_refusals(&simulation), simulation.clients.pending_task_count()), (0, 1));
    let (_, large_task) = simulation.submit_call(B, vec![Step::ExceedBudget; 10_000]);
    simulation.run_for(Duration::from_millis(20))?;
    assert!(count_refusals(&simulation) > 0);
    usage.store(0, Ordering::Relaxed);
    assert_eq!(wait_for_errors(&mut simulation, &[small_task, large_task])?, [None; 2]);
    simulation.verify()
}

#[test]
fn outcome_requests_and_repeats_are_answered_while_new_calls_are_refused() -> TestResult {
    let (mut simulation, usage) = start_cluster_with_memory()?;
    let (program, task) = submit_transfer(&mut simulation);
    expect_commit(&mut simulation, task)?;
    usage.store(90, Ordering::Relaxed);
    for _ in 0..30 {
        submit_transfer(&mut simulation);
        simulation.run_for(Duration::from_millis(50))?;
    }
    assert!(count_refusals(&simulation) > 0);
    let task = simulation.clients.submit_outcome_request(simulation.time(), program);
    assert_eq!(
        simulation.wait_for_task(task, Duration::from_millis(20))?,
        ResponseBody::Outcome { is_committed: true }
    );
    let task = simulation.clients.submit_repeat(simulation.time(), program);
    expect_commit_within(&mut simulation, task, Duration::from_millis(100))?;
    usage.store(0, Ordering::Relaxed);
    simulation.verify()
}

#[test]
fn waiting_repeats_are_bounded_in_bytes_and_in_number() -> TestResult {
    for (limit_bytes, max_running_count) in [(256 << 10, 1000), (1 << 30, 40)] {
        let mut simulation = start_cluster_with(|settings| {
            settings.transaction.memory = MemoryBudget::new(limit_bytes, || 0);
            settings.transaction.max_running_transactions = max_running_count;
        })?;
        let leader = simulation.find_leader(B)?;
        simulation.cluster.set_paused(leader, true);
        let (program, task) = submit_transfer(&mut simulation);
        let mut tasks = vec![task];
        tasks.extend((0..100).map(|_| simulation.clients.submit_repeat(simulation.time(), program)));
        simulation.run_for(Duration::from_millis(30))?;
        let running_count = sum_reports(&simulation, None, |report| report.running_transaction_count);
        assert!((2..=21).contains(&running_count), "running_count={running_count}");
        simulation.cluster.set_paused(leader, false);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 101]);
        assert_eq!(get_length(&mut simulation, B, 0)?, 1);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn messages_and_timers_wait_for_memory() -> TestResult {
    let (mut simulation, usage) = start_cluster_with_memory()?;
    let create_send = |index: u64| {
        let handler = simulation.generator.create_program(vec![append(B, 1), append(C, 1)]);
        Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: index % 2 * 100, handler }
    };
    let steps = (0..40).map(create_send).collect();
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    usage.store(90, Ordering::Relaxed);
    simulation.run_for(TIMEOUT)?;
    assert!(sum_reports(&simulation, None, |report| report.messages_delivered_total) <= 1);
    usage.store(0, Ordering::Relaxed);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(get_length(&mut simulation, B, 1)?, 40);
    simulation.verify()
}

/// Returns a program of the background lane that runs `step`, and whose encoding has at least `byte_count` bytes.
fn pad_step(step: Step, byte_count: usize) -> Vec<Step> {
    std::iter::repeat_n(Step::ExceedBudget, byte_count).chain([step]).collect()
}

#[test]
fn queued_jobs_run_at_any_pressure_since_they_hold_memory() -> TestResult {
    let (mut simulation, usage) = start_cluster_with_memory()?;
    let tasks: Vec<_> = (0..30).map(|index| simulation.submit_call(A, pad_step(append(A, index), 200_000)).1).collect();
    let count_executions = |simulation: &Simulation| sum_reports(simulation, None, |report| report.executions_total);
    let expected_count = count_executions(&simulation) + 30;
    assert!(simulation.run_until(TIMEOUT, |simulation| count_executions(simulation) >= expected_count)?);
    assert!(sum_reports(&simulation, None, |report| report.background_executions_total) < 20);
    usage.store(90, Ordering::Relaxed);
    assert!(simulation.run_until(TIMEOUT, |simulation| simulation.clients.pending_task_count() <= 5)?);
    usage.store(0, Ordering::Relaxed);
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    simulation.verify()
}

#[test]
fn handler_of_a_large_message_runs_at_any_pressure_since_it_holds_memory() -> TestResult {
    let (mut simulation, usage) = start_cluster_with_memory()?;
    let steps = pad_step(append(B, 1), 1_100_000);
    let handler = simulation.generator.create_program(steps);
    let send = Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler };
    let receiver = simulation.find_leader(B)?;
    simulation.cluster.set_paused(receiver, true);
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit(&mut simulation, task)?;
    usage.store(90, Ordering::Relaxed);
    simulation.cluster.set_paused(receiver, false);
    let is_delivered =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.messages_delivered_total) == 1;
    assert!(simulation.run_until(TIMEOUT, is_delivered)?);
    usage.store(0, Ordering::Relaxed);
    simulation.verify()
}

#[test]
fn backlog_of_the_log_pauses_a_vat_only_after_a_few_small_turns() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.replication.max_unsynced_bytes = 1)?;
    let leader = simulation.find_leader(A)?;
    simulation.cluster.set_disk_stalled(leader, true);
    let mut count_commits = |call_count, steps: Vec<Step>| -> Result<u64, Violation> {
        let initial_count = sum_reports(&simulation, None, |report| report.single_timeline_commits_total);
        (0..call_count).for_each(|_| _ = simulation.submit_call(A, steps.clone()));
        simulation.run_for(Duration::from_millis(20))?;
        Ok(sum_reports(&simulation, None, |report| report.single_timeline_commits_total) - initial_count)
    };
    assert_eq!([count_commits(1, vec![append(A, 0)])?, count_commits(1, vec![append(A, 0)])?], [1, 1]);
    assert_eq!(count_commits(1, (0..5000).map(|element| Step::Insert { set: Set::Rows(A), element }).collect())?, 0);
    // Turns that move to the background lane take nothing. A vat alone gets a third of 4 MiB, and a turn takes over 1 KiB.
    assert_eq!(count_commits(300, vec![Step::ExceedBudget])?, 0);
    let commit_count = count_commits(1400, vec![read(A, 1)])?;
    assert!((1200..1366).contains(&commit_count), "commit_count={commit_count}");
    simulation.cluster.set_disk_stalled(leader, false);
    simulation.verify()
}

#[test]
fn reserve_for_a_backlog_of_the_log_shrinks_with_the_memory_budget() -> TestResult {
    let mut simulation = start_cluster_with(|settings| {
        settings.replication.max_unsynced_bytes = 1;
        settings.transaction.memory = MemoryBudget::new(256 << 20, || 0);
    })?;
    let leader = simulation.find_leader(A)?;
    simulation.cluster.set_disk_stalled(leader, true);
    let count_commits =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.single_timeline_commits_total);
    simulation.submit_call(A, vec![append(A, 0)]);
    simulation.run_for(Duration::from_millis(20))?;
    let initial_count = count_commits(&simulation);
    (0..400).for_each(|_| _ = simulation.submit_call(A, vec![read(A, 1)]));
    simulation.run_for(Duration::from_millis(20))?;
    // A vat alone gets a third of 512 KiB, and a turn takes over 1 KiB.
    let commit_count = count_commits(&simulation) - initial_count;
    assert!((150..171).contains(&commit_count), "commit_count={commit_count}");
    simulation.cluster.set_disk_stalled(leader, false);
    simulation.verify()
}
