//! Requests that would cost a node more than their sender may ask for.

use std::time::Duration;

use vatline_model::{
    SessionId, TimelineId,
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{Simulation, clients::Route, workload::Step};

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

#[test]
fn running_arguments_are_bounded_and_released() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_argument_bytes = 1)?;
    let submit = |index| simulation.submit_call(A, vec![Step::ExceedBudget, append(A, index), append(B, index)]).1;
    let tasks: Vec<_> = (0..4).map(submit).collect();
    wait_for_errors(&mut simulation, &tasks)?;
    assert!(sum_reports(&simulation, None, |report| report.overloaded_total) > 0);
    let (_, task) = submit_transfer(&mut simulation);
    expect_commit(&mut simulation, task)?;
    simulation.verify()
}
