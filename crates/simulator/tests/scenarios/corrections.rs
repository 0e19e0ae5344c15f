//! Calls whose votes correct their guessed rows.

use std::time::Duration;

use vatline_model::{
    ErrorCode,
    admin::{
        AdminRequest,
        call_times::{CallPath, CallPhase, NodeCallTimes},
        transaction::TransactionRequest,
    },
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::Crash,
    workload::{BALANCE_LIMIT, ProgramId, Step},
};

use crate::support::*;

pub fn submit_guessing_call(simulation: &mut Simulation, steps: Vec<Step>) -> (ProgramId, TaskId) {
    simulation.submit_call(A, [steps, vec![Step::GuessRows]].concat())
}

/// Returns a cluster in which the leader of `A` guesses a register of length 1. Object 0 of each timeline is empty.
pub fn start_guessing_cluster() -> Result<Simulation, Violation> {
    let mut simulation = start_cluster()?;
    for _ in 0..2 {
        let (_, task) = submit_guessing_call(&mut simulation, vec![append(B, 9)]);
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_millis(200))?;
    }
    Ok(simulation)
}

/// Returns the numbers of all, of the amended and of the uncovered attempts of a call, which must end with `expected_error`.
fn count_attempts(
    simulation: &mut Simulation,
    steps: Vec<Step>,
    expected_error: Option<ErrorCode>,
) -> Result<[u64; 3], Violation> {
    let initial_count = sum_reports(simulation, None, |report| report.attempts_total);
    let (_, task) = submit_guessing_call(simulation, steps);
    assert_eq!(wait_for_errors(simulation, &[task])?, [expected_error]);
    Ok([
        sum_reports(simulation, None, |report| report.attempts_total) - initial_count,
        sum_reports(simulation, None, |report| report.amended_attempts_total),
        sum_reports(simulation, None, |report| report.uncovered_attempts_total),
    ])
}

fn submit_amended_call(simulation: &mut Simulation) -> (ProgramId, TaskId) {
    submit_guessing_call(simulation, vec![append(A, 0), append(B, 0), Step::CopyRecord(C)])
}

#[test]
fn wrong_guess_commits_in_one_attempt() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    assert_eq!(count_attempts(&mut simulation, vec![append(B, 0), append(C, 0)], None)?, [1, 1, 0]);
    assert_eq!([get_length(&mut simulation, B, 0)?, get_length(&mut simulation, C, 0)?], [1, 1]);
    simulation.verify()
}

#[test]
fn addition_out_of_bounds_fails_in_one_attempt() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    let transfer = vec![Step::TransferCounters { from: get_field(B, 0), to: get_field(A, 0), amount: BALANCE_LIMIT }];
    let (_, task) = simulation.submit_call(B, transfer);
    expect_commit(&mut simulation, task)?;
    let overdraft = Step::TransferCounters { from: get_field(B, 0), to: get_field(A, 1), amount: 1 };
    let counts = count_attempts(&mut simulation, vec![overdraft, append(C, 0)], Some(ErrorCode::CounterOutOfBounds))?;
    assert_eq!(counts, [1, 1, 0]);
    assert_eq!(get_counter_balances(&mut simulation)?, [BALANCE_LIMIT, -BALANCE_LIMIT]);
    assert_eq!(get_length(&mut simulation, C, 0)?, 0);
    simulation.verify()
}

#[test]
fn true_row_that_leads_to_an_unlocked_one_aborts_the_attempt() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    let step = Step::TakeSerial { source: get_field(B, 0), candidates: vec![get_field(A, 0), get_field(A, 1)] };
    assert_eq!(count_attempts(&mut simulation, vec![step], None)?, [2, 0, 1]);
    assert_eq!([get_length(&mut simulation, A, 0)?, get_length(&mut simulation, A, 1)?], [0, 1]);
    simulation.verify()
}

#[test]
fn true_row_that_leads_to_another_scan_aborts_the_attempt() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    let create_scan =
        |start| Step::Scan { timeline: A, start, end: start + 5, limit: 5, is_reverse: false, is_removing: false };
    let step = Step::Select { source: get_field(B, 0), alternatives: [0, 10].map(create_scan).into() };
    assert_eq!(count_attempts(&mut simulation, vec![step], None)?, [2, 0, 1]);
    simulation.verify()
}

#[test]
fn call_with_large_amendments_fetches_its_rows() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    let steps = (10..160).map(|index| append(B, index)).chain([B, C].map(Step::CopyRecord));
    assert_eq!(count_attempts(&mut simulation, steps.collect(), None)?, [2, 0, 1]);
    assert_eq!(get_length(&mut simulation, B, 159)?, 1);
    simulation.verify()
}

#[test]
fn guess_of_a_hot_row_joins_its_stream_without_a_reservation() -> TestResult {
    let mut simulation = start_guessing_cluster()?;
    for index in 0..100 {
        let program = simulation.generator.create_program(vec![append(C, index), append(B, 0)]);
        let time = simulation.time() + Duration::from_millis(2) * index.into();
        simulation.clients.submit_call(&simulation.cluster, time, C, &program);
    }
    simulation.run_for(Duration::from_millis(150))?;
    let (_, task) = submit_guessing_call(&mut simulation, vec![append(B, 0)]);
    expect_commit(&mut simulation, task)?;
    let (route, request) = (Route::Node(simulation.find_leader(A)?), TransactionRequest::GetCallTimes);
    let times: NodeCallTimes = simulation.request_admin(route, &AdminRequest::Transaction(request))?;
    let totals = times.methods.iter().find(|method| method.path == CallPath::HotObject).unwrap().totals;
    assert_eq!((totals.call_count, totals.phase_ns[CallPhase::Locks as usize]), (1, 0));
    simulation.verify()
}

#[test]
fn amendments_survive_a_power_loss_at_any_step() {
    sweep_frames_from(start_guessing_cluster, submit_amended_call, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.sender, Crash::PowerLoss);
        expect_commit(simulation, interruption.task)?;
        assert_eq!(get_length(simulation, B, 0)?, 1);
        Ok(())
    });
}
