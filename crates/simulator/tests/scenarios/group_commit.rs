//! Transactions that contend for hot cells.

use std::time::Duration;

use vatline_model::ErrorCode;
use vatline_simulator::{Simulation, checker::Violation, clients::TaskId, cluster::Crash, workload::Step};

use crate::support::*;

const CALL_COUNT: u8 = 200;

/// Submits one call every 500 µs, which is several times what a lock that is held across a commit allows.
fn submit_burst(simulation: &mut Simulation, get_steps: impl Fn(u8) -> Vec<Step>) -> Vec<TaskId> {
    let submit_call = |index: u8| {
        let time = simulation.time() + Duration::from_micros(500) * index.into();
        let program = simulation.generator.create_program(get_steps(index));
        simulation.clients.submit_call(&simulation.cluster, time, [A, B][usize::from(index % 2)], &program)
    };
    (0..CALL_COUNT).map(submit_call).collect()
}

/// Returns the cluster after a burst in which every call committed, or threw on purpose, and some shared a batch.
fn run_burst(get_steps: impl Fn(u8) -> Vec<Step>) -> Result<Simulation, Violation> {
    let mut simulation = start_cluster()?;
    let tasks = submit_burst(&mut simulation, &get_steps);
    let expected =
        (0..CALL_COUNT).map(|index| get_steps(index).contains(&Step::Throw).then_some(ErrorCode::ApplicationError));
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, expected.collect::<Vec<_>>());
    let batch_count = sum_reports(&simulation, None, |report| report.batches_total);
    assert!(sum_reports(&simulation, None, |report| report.batch_members_total) > batch_count);
    simulation.verify()?;
    Ok(simulation)
}

#[test]
fn member_that_throws_leaves_no_gap_in_the_serial_numbers() -> TestResult {
    let mut simulation = run_burst(|index| {
        [append(C, 0), append(B, index)].into_iter().chain((index % 5 == 0).then_some(Step::Throw)).collect()
    })?;
    assert_eq!(get_length(&mut simulation, C, 0)?, u32::from(CALL_COUNT) / 5 * 4);
    Ok(())
}

#[test]
fn two_hot_cells_in_either_order_neither_deadlock_nor_go_stale() -> TestResult {
    let mut simulation =
        run_burst(
            |index| if index % 3 == 0 { vec![append(B, 0), append(C, 0)] } else { vec![append(C, 0), append(B, 0)] },
        )?;
    assert_eq!([get_length(&mut simulation, B, 0)?, get_length(&mut simulation, C, 0)?], [u32::from(CALL_COUNT); 2]);
    Ok(())
}

#[test]
fn member_whose_keys_depend_on_the_hot_value_does_not_starve() -> TestResult {
    let candidates: Vec<_> = (0..100).map(|object_index| get_field(B, object_index)).collect();
    let mut simulation = run_burst(|index| match index % 10 {
        0 => vec![Step::TakeSerial { source: get_field(C, 0), candidates: candidates.clone() }],
        _ => vec![append(C, 0)],
    })?;
    assert_eq!(get_length(&mut simulation, C, 0)?, u32::from(CALL_COUNT));
    Ok(())
}

#[test]
fn call_on_the_hot_object_executes_three_times_unless_its_keys_depend_on_the_hot_value() -> TestResult {
    let candidates: Vec<_> = (0..100).map(|object_index| get_field(A, object_index)).collect();
    for has_dependent_keys in [false, true] {
        let mut simulation = start_cluster()?;
        let submit_call = |index: u8| {
            let source = get_field(C, 0);
            let is_dependent = has_dependent_keys && index.is_multiple_of(10);
            let step = if is_dependent {
                Step::TakeSerial { source, candidates: candidates.clone() }
            } else {
                Step::Append(source)
            };
            let program = simulation.generator.create_program(vec![step, append(B, index)]);
            let time = simulation.time() + Duration::from_micros(500) * index.into();
            simulation.clients.submit_call(&simulation.cluster, time, C, &program)
        };
        let tasks: Vec<_> = (0..CALL_COUNT).map(submit_call).collect();
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; CALL_COUNT as usize]);
        // The calls that find the row hot execute more often.
        let execution_count = sum_reports(&simulation, None, |report| report.executions_total);
        assert!(
            has_dependent_keys || execution_count < u64::from(CALL_COUNT) * 7 / 2,
            "execution_count={execution_count}"
        );
        assert_eq!(get_length(&mut simulation, C, 0)?, u32::from(CALL_COUNT));
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn members_of_an_interrupted_batch_execute_again() -> TestResult {
    for (timeline, delay_ms) in
        [A, C].into_iter().flat_map(|timeline| (40..50).map(move |delay_ms| (timeline, delay_ms)))
    {
        let mut simulation = start_cluster()?;
        let leader = simulation.find_leader(timeline)?;
        let tasks = submit_burst(&mut simulation, |index| vec![append(C, 0), append(B, index)]);
        simulation.run_for(Duration::from_millis(delay_ms))?;
        simulation.cluster.crash_node(leader, Crash::Process);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; CALL_COUNT as usize]);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn lost_timeline_fails_only_the_members_that_use_it() -> TestResult {
    let mut simulation = start_cluster()?;
    let lost_nodes = simulation.move_to_exclusive_majority(B)?;
    // Calls with an even index have the root A.
    let tasks =
        submit_burst(&mut simulation, |index| vec![append(C, 0), append([A, A, B, B][usize::from(index % 4)], index)]);
    simulation.run_for(Duration::from_millis(50))?;
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    tasks.into_iter().step_by(4).try_for_each(|task| expect_commit(&mut simulation, task))?;
    simulation.verify()
}

#[test]
fn queue_that_outgrows_the_timeout_of_its_members_drains() -> TestResult {
    let mut simulation = start_cluster_with(|settings| {
        settings.transaction.max_batch_length = 1;
        settings.transaction.recovery_timeout = Duration::from_millis(20);
    })?;
    let tasks = submit_burst(&mut simulation, |index| vec![append(C, 0), append(B, index)]);
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; CALL_COUNT as usize]);
    // Batches of copies that their roots have abandoned would keep the queue too long for every later member.
    let batch_count = sum_reports(&simulation, None, |report| report.batches_total);
    assert!(batch_count <= CALL_COUNT.into(), "batch_count={batch_count}");
    simulation.verify()
}

/// The older call reserves a row at its root. Its frame to the queue is late, and the queue begins to wait for that row.
#[test]
fn queue_does_not_wait_for_the_reservation_of_an_older_member() -> TestResult {
    for late_frame_index in 0..6 {
        let mut simulation = start_cluster_with(|settings| settings.transaction.hot_conflict_count = 1)?;
        let submit = |root| simulation.submit_call(root, vec![append(B, 0), append(root, 1)]).1;
        let tasks = [A, C, A, C].map(submit);
        wait_for_errors(&mut simulation, &tasks)?;
        simulation.run_for(Duration::from_millis(10))?;

        let steps = vec![append(B, 0), append(C, 0)];
        simulation.cluster.captured_frames = Some(Vec::new());
        simulation.cluster.network.late_frame_number =
            Some(simulation.cluster.network.frame_count() + 1 + late_frame_index);
        let (_, older) = simulation.submit_call(C, steps.clone());
        simulation.run_for(Duration::from_millis(5))?;
        let (_, younger) = simulation.submit_call(A, steps);
        simulation.run_for(Duration::from_millis(30))?;
        let late_frame = simulation.cluster.captured_frames.take().unwrap().swap_remove(late_frame_index as usize);
        simulation.cluster.inject_frame(Duration::ZERO, late_frame);
        for task in [older, younger] {
            expect_commit_within(&mut simulation, task, Duration::from_millis(100))?;
        }
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn backlog_of_conflicts_refuses_only_calls_with_a_conflict() -> TestResult {
    let mut simulation = start_cluster_with(|settings| {
        settings.transaction.max_contention_delay = Duration::from_millis(20);
    })?;
    let count_refusals = |simulation: &Simulation| sum_reports(simulation, None, |report| report.overloaded_total);
    // These are too long for a stream.
    let tasks = submit_burst(&mut simulation, |_| vec![Step::ExceedBudget, append(A, 0), append(B, 0), append(C, 0)]);
    simulation.run_for(Duration::from_millis(80))?;
    assert!(count_refusals(&simulation) > 0);
    let (_, unrelated) = simulation.submit_call(A, vec![append(A, 1), append(B, 1)]);
    expect_commit_within(&mut simulation, unrelated, Duration::from_millis(20))?;
    assert_eq!(wait_for_errors(&mut simulation, &tasks[..1])?, [None]);
    simulation.verify()
}
