//! A final failure is true of committed state, also if its cause is a limit or a lost timeline.

use std::time::Duration;

use vatline_model::ErrorCode;
use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::Crash,
    workload::{Field, Set, Step},
};

use crate::{streams::*, support::*};

/// Inserts rows into `A`, and returns scans of them that together exceed the commit cost. Equal or nested scans would count once.
fn create_excessive_scans(simulation: &mut Simulation) -> Result<Vec<Step>, Violation> {
    let insertions = (1000..5000).map(|element| Step::Insert { set: Set::Rows(A), element });
    let (_, task) = simulation.submit_call(A, insertions.collect());
    expect_commit(simulation, task)?;
    let create_scan = |start| Step::Scan {
        timeline: A,
        start,
        end: start + 5000,
        limit: 5000,
        is_reverse: false,
        is_removing: false,
    };
    Ok((0..130).map(create_scan).collect())
}

/// Each transfer appends to both registers that the comparisons read, so no committed state runs `guarded_steps`.
fn compare_beside_transfers(mut simulation: Simulation, guarded_steps: Vec<Step>) -> TestResult {
    let comparison = Step::IfUnequal { fields: [get_field(A, 0), get_field(B, 0)], steps: guarded_steps };
    for delay_us in (0..6000).step_by(500) {
        let (_, transfer) = submit_transfer(&mut simulation);
        simulation.run_for(Duration::from_micros(delay_us))?;
        let mut tasks = vec![transfer];
        for root in [A, B] {
            tasks.push(simulation.submit_call(root, vec![comparison.clone()]).1);
            tasks.push(simulation.submit_call(root, vec![Step::ExceedBudget, comparison.clone()]).1);
            tasks.push(simulation.submit_query(root, vec![comparison.clone()]));
        }
        expect_commit(&mut simulation, transfer)?;
        let (_, later_call) = simulation.submit_call(A, vec![comparison.clone()]);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, vec![None; tasks.len()], "delay_us={delay_us}");
        expect_commit(&mut simulation, later_call)?;
    }
    simulation.verify()
}

#[test]
fn excessive_scans_give_a_failure_that_the_checker_rejects() -> TestResult {
    let mut simulation = start_cluster()?;
    let steps = create_excessive_scans(&mut simulation)?;
    let (_, task) = simulation.submit_call(A, steps);
    let violation = wait_for_errors(&mut simulation, &[task]).unwrap_err();
    assert!(violation.to_string().contains("commit_cost"), "{violation}");
    Ok(())
}

#[test]
fn execution_that_saw_half_a_transaction_gives_no_limit_exceeded() -> TestResult {
    let mut simulation = start_cluster()?;
    let steps = create_excessive_scans(&mut simulation)?;
    compare_beside_transfers(simulation, steps)
}

#[test]
fn execution_that_saw_half_a_transaction_gives_no_timeline_unavailable() -> TestResult {
    let mut simulation = start_cluster()?;
    for node in simulation.move_to_exclusive_majority(C)? {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    simulation.run_for(Duration::from_secs(3))?;
    compare_beside_transfers(simulation, vec![read(C, 0)])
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
