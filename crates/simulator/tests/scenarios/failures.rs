//! A final failure is true of committed state, also if its cause is a limit or a lost timeline.

use std::time::Duration;

use vatline_model::ErrorCode;
use vatline_simulator::{
    cluster::Crash,
    workload::{Field, Step},
};

use crate::{streams::*, support::*};

#[test]
fn execution_that_saw_half_a_transaction_gives_no_limit_exceeded() -> TestResult {
    let mut simulation = start_cluster()?;
    let scan = Step::Scan { timeline: A, start: 0, end: 1, limit: 1, is_reverse: false, is_removing: false };
    let check = Step::IfUnequal { fields: [get_field(A, 0), get_field(B, 0)], steps: vec![scan; 16_000] };
    for _ in 0..10 {
        let (_, transfer) = submit_transfer(&mut simulation);
        expect_commit(&mut simulation, transfer)?;
        let (_, task) = simulation.submit_call(A, vec![check.clone()]);
        expect_commit(&mut simulation, task)?;
    }
    simulation.verify()
}

#[test]
fn stale_copy_of_a_hot_row_aborts_no_call_for_a_timeline_that_it_does_not_use() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let (root, lost) = (get_buyer(0), get_buyer(3));
    // The root's copy has the purchases so far, and lacks the appends that make the two registers equal.
    let fields = [get_field(HOT, 0), Field { index: 1, ..get_field(HOT, 0) }];
    let length = get_length(&mut simulation, HOT, 0)?;
    let steps = vec![Step::Append(fields[1])];
    let tasks: Vec<_> = (0..length).map(|_| simulation.submit_call(HOT, steps.clone()).1).collect();
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    for node in simulation.move_to_exclusive_majority(lost)? {
        assert_ne!(node, get_first_leader(&simulation, root));
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    simulation.run_for(Duration::from_secs(3))?;
    let check = Step::IfUnequal { fields, steps: vec![append(lost, 0)] };
    for (step, expected) in [(append(lost, 0), Some(ErrorCode::TimelineUnavailable)), (check, None)] {
        let (_, task) = simulation.submit_call(root, vec![step]);
        assert_eq!(wait_for_errors(&mut simulation, &[task])?, [expected]);
    }
    simulation.verify()
}

#[test]
fn queued_operation_that_never_runs_aborts_no_call_for_its_timeline() -> TestResult {
    for first_steps in [vec![], vec![Step::ExceedBudget]] {
        let mut simulation = start_cluster()?;
        for node in simulation.move_to_exclusive_majority(C)? {
            simulation.cluster.crash_node(node, Crash::PowerLoss);
        }
        let steps = [first_steps, vec![Step::Probe { field: get_field(B, 0), queued: get_field(C, 0) }]].concat();
        // The root learns of the loss during the first call.
        for _ in 0..2 {
            let (_, task) = simulation.submit_call(A, steps.clone());
            expect_commit(&mut simulation, task)?;
        }
        simulation.verify()?;
    }
    Ok(())
}
