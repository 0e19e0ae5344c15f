//! Locks, validation, counters and queries.

use std::time::Duration;

use vatline_model::{ErrorCode, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    cluster::{Crash, WALL_CLOCK_ORIGIN},
    workload::{BALANCE_LIMIT, Observation, Set, Step},
};

use crate::support::*;

#[test]
fn copy_of_a_call_at_any_step_commits_once() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        let task = simulation.clients.submit_repeat(simulation.time(), interruption.program);
        expect_commit(simulation, task)?;
        assert_eq!(get_length(simulation, B, 0)?, 1);
        Ok(())
    });
}

#[test]
fn prepared_attempt_stalls_neither_its_session_nor_other_cells() {
    sweep_frames(submit_transfer, |simulation, _| {
        simulation.cluster.network.late_frame_number = Some(simulation.cluster.network.frame_count() + 1);
        // Ten calls use every session.
        let tasks: Vec<_> =
            (1..=10).map(|object_index| simulation.submit_call(A, vec![append(A, object_index)]).1).collect();
        tasks.into_iter().try_for_each(|task| expect_commit_within(simulation, task, Duration::from_millis(50)))
    });
}

#[test]
fn concurrent_call_at_any_step_does_not_overwrite_the_sale() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        let competitors = [B, C].map(|root| simulation.submit_call(root, vec![append(B, 0)]).1);
        assert_eq!(wait_for_errors(simulation, &[interruption.task, competitors[0], competitors[1]])?, [None; 3]);
        assert_eq!(get_length(simulation, B, 0)?, 3);
        Ok(())
    });
}

#[test]
fn scans_and_inserts_into_each_others_gaps_see_no_phantom() {
    let submit = |simulation: &mut Simulation, scanned, written| {
        let scan = Step::Scan { timeline: scanned, start: 0, end: 10, limit: 5, is_reverse: false, is_removing: false };
        simulation.submit_call(written, vec![scan, Step::Insert { set: Set::Rows(written), element: 3 }])
    };
    sweep_frames(
        |simulation| submit(simulation, A, B),
        |simulation, _| {
            let (_, task) = submit(simulation, B, A);
            expect_commit(simulation, task)
        },
    );
}

/// The second call has released its locks when the first prepares, so only the validation of the range shows its row.
#[test]
fn insert_that_commits_between_a_scan_and_its_prepare_is_no_phantom() {
    let create_steps = |scanned, written| {
        let scan = Step::Scan { timeline: scanned, start: 0, end: 10, limit: 5, is_reverse: false, is_removing: false };
        vec![scan, Step::Insert { set: Set::Rows(written), element: 3 }]
    };
    sweep_frames(
        |simulation| simulation.submit_call(C, create_steps(A, B)),
        |simulation, _| {
            let executor = simulation.clients.get_leader_hint(C).unwrap();
            simulation.cluster.set_paused(executor, true);
            simulation.submit_call(A, create_steps(B, A));
            simulation.run_for(Duration::from_millis(50))?;
            simulation.cluster.set_paused(executor, false);
            Ok(())
        },
    );
}

#[test]
fn escrow_admits_exactly_the_withdrawals_that_the_balance_covers() -> TestResult {
    let mut simulation = start_cluster()?;
    let withdrawal = Step::TransferCounters { from: get_field(A, 0), to: get_field(B, 0), amount: 3 };
    let tasks: Vec<_> =
        (0..30).map(|index| simulation.submit_call([A, B, C][index % 3], vec![withdrawal.clone()]).1).collect();
    let errors = wait_for_errors(&mut simulation, &tasks)?;
    let commit_count = BALANCE_LIMIT / 3;
    assert_eq!(errors.iter().filter(|error| error.is_none()).count() as i64, commit_count);
    assert!(errors.iter().flatten().all(|&code| code == ErrorCode::CounterOutOfBounds), "errors={errors:?}");
    assert_eq!(get_counter_balances(&mut simulation)?, [-3 * commit_count, 3 * commit_count]);
    simulation.verify()
}

#[test]
fn one_timeline_turn_at_any_step_respects_the_escrow_of_a_prepared_withdrawal() {
    let withdraw_to = |to| vec![Step::TransferCounters { from: get_field(B, 0), to, amount: BALANCE_LIMIT - 1 }];
    sweep_frames(
        |simulation| simulation.submit_call(A, withdraw_to(get_field(A, 0))),
        |simulation, interruption| {
            let (_, task) = simulation.submit_call(B, withdraw_to(get_field(B, 1)));
            let errors = wait_for_errors(simulation, &[interruption.task, task])?;
            assert_eq!(errors.into_iter().flatten().collect::<Vec<_>>(), [ErrorCode::CounterOutOfBounds]);
            Ok(())
        },
    );
}

#[test]
fn query_at_any_step_sees_all_of_a_transfer_or_none_under_clock_skew() {
    let (from, to) = (get_field(A, 0), get_field(B, 0));
    let steps = vec![Step::Transfer { from, to, amount: 1 }, Step::TransferCounters { from, to, amount: 1 }];
    sweep_frames(
        |simulation| simulation.submit_call(A, steps.clone()),
        |simulation, interruption| {
            simulation.set_wall_clock_origin(interruption.receiver, WALL_CLOCK_ORIGIN + Duration::from_secs(5));
            for root in [A, B, C] {
                simulation.submit_query(root, vec![Step::Audit(vec![from, to])]);
            }
            expect_commit(simulation, interruption.task)?;
            assert_eq!(get_counter_balances(simulation)?, [-1, 1]);
            Ok(())
        },
    );
}

#[test]
fn deposed_leader_answers_no_query_from_its_stale_state() -> TestResult {
    let mut simulation = start_cluster()?;
    let old_leader = simulation.find_leader(A)?;
    simulation.cluster.set_paused(old_leader, true);
    let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
    expect_commit(&mut simulation, task)?;

    // The query is the first input after the pause, and the node does not hear of the new leader.
    simulation.cluster.isolate_node(old_leader);
    simulation.cluster.discard_network_inputs(old_leader);
    simulation.clients.set_leader_hint(A, old_leader);
    let task = simulation.submit_query(A, vec![read(A, 0)]);
    simulation.run_for(Duration::from_millis(5))?;
    simulation.cluster.set_paused(old_leader, false);
    assert!(matches!(simulation.wait_for_task(task, TIMEOUT)?, ResponseBody::QueryResult(_)));
    assert_ne!(simulation.clients.get_leader_hint(A), Some(old_leader));
    simulation.verify()
}

#[test]
fn outcome_of_an_unseen_id_stays_aborted_after_a_power_loss() -> TestResult {
    let mut simulation = start_cluster()?;
    let program = simulation.generator.create_program(vec![append(A, 0)]);
    let call = simulation.clients.submit_call(&simulation.cluster, simulation.time() + TIMEOUT / 2, A, &program);
    let outcome = simulation.clients.submit_outcome_request(simulation.time(), program.id);
    assert_eq!(simulation.wait_for_task(outcome, TIMEOUT)?, ResponseBody::Outcome { is_committed: false });
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.start_node(node);
    }
    assert!(wait_for_errors(&mut simulation, &[call])?[0].is_some());
    assert_eq!(get_length(&mut simulation, A, 0)?, 0);
    simulation.verify()
}

#[test]
fn opposite_lock_orders_and_lock_upgrades_finish_without_a_timeout() -> TestResult {
    let mut simulation = start_cluster()?;
    let submit_call = |index: usize| {
        let (first, second) = if index.is_multiple_of(2) { (A, B) } else { (B, A) };
        let steps = vec![read(first, 0), read(second, 0), append(first, 0), append(second, 0)];
        simulation.submit_call([A, B, C][index % 3], steps).1
    };
    let tasks: Vec<_> = (0..6).map(submit_call).collect();
    simulation.run_for(Duration::from_millis(300))?;
    tasks.into_iter().try_for_each(|task| expect_commit_within(&mut simulation, task, Duration::ZERO))?;
    simulation.verify()
}

/// A reservation in commuting mode would be granted at once, and escrow would refuse the addition again.
#[test]
fn addition_that_cannot_join_a_batch_waits_for_the_escrow_of_a_hot_counter() -> TestResult {
    let mut simulation = start_cluster_with(|settings| {
        settings.transaction.hot_conflict_count = 1;
        settings.transaction.recovery_timeout = Duration::from_secs(5);
    })?;
    simulation.generator.accounts.push(get_field(C, 0));
    let stalled_nodes = simulation.move_to_exclusive_majority(C)?;
    simulation.run_for(Duration::from_secs(3))?;
    stalled_nodes.into_iter().for_each(|node| simulation.cluster.set_disk_stalled(node, true));
    let withdraw = |to| Step::TransferCounters { from: get_field(B, 0), to, amount: 15 };
    let (_, prepared) = simulation.submit_call(B, vec![withdraw(get_field(C, 0))]);
    simulation.run_for(Duration::from_millis(20))?;
    // A background execution cannot join a batch.
    let (_, waiting) = simulation.submit_call(B, vec![Step::ExceedBudget, withdraw(get_field(B, 1))]);
    simulation.run_for(Duration::from_millis(300))?;
    let count_executions =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.background_executions_total);
    let execution_count = count_executions(&simulation);
    simulation.run_for(Duration::from_millis(400))?;
    assert_eq!(
        (simulation.clients.get_task(waiting).result.clone(), count_executions(&simulation)),
        (None, execution_count)
    );
    simulation.end_faults();
    assert_eq!(wait_for_errors(&mut simulation, &[prepared, waiting])?, [None, Some(ErrorCode::CounterOutOfBounds)]);
    simulation.verify()
}

#[test]
fn query_sees_an_acknowledged_write_of_a_leader_whose_clock_is_ahead() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(B)?;
    for length in 1..=3 {
        simulation.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_millis(50) * length);
        let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
        expect_commit(&mut simulation, task)?;
        let observations = simulation.run_query(A, vec![read(B, 0)])?;
        assert!(
            matches!(observations[..], [Observation::Read { value, .. }] if value.length == length),
            "{observations:?}"
        );
    }
    simulation.verify()
}
