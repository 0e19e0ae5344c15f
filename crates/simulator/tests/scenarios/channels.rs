//! The pace of channels: acknowledgements, and backpressure on senders.

use std::time::Duration;

use vatline_model::TimelineId;
use vatline_simulator::{Simulation, cluster::Crash, workload::Step};

use crate::support::*;

/// Returns a send from `A` to `B`, whose handler also writes in `other_timeline`.
fn create_cross_timeline_send(simulation: &mut Simulation, other_timeline: TimelineId) -> Step {
    let handler = simulation.generator.create_program(vec![append(B, 1), append(other_timeline, 1)]);
    Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler }
}

fn count_undelivered(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.undelivered_message_count)
}

#[test]
fn cross_timeline_handler_is_acknowledged_without_a_second_shipment() -> TestResult {
    let mut simulation = start_cluster()?;
    for expected_length in 1..=6 {
        let send = create_cross_timeline_send(&mut simulation, C);
        let (_, task) = simulation.submit_call(A, vec![send]);
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_millis(50))?;
        assert_eq!(count_undelivered(&simulation), 0);
        assert_eq!(get_length(&mut simulation, C, 1)?, expected_length);
    }
    simulation.verify()
}

#[test]
fn cross_timeline_handlers_run_once_and_in_order_after_a_crash_at_any_step() {
    let submit = |simulation: &mut Simulation| {
        let steps = (0..3).map(|_| create_cross_timeline_send(simulation, C)).collect();
        simulation.submit_call(A, steps)
    };
    sweep_frames(submit, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.sender, Crash::Process);
        expect_commit(simulation, interruption.task)?;
        simulation.run_for(TIMEOUT)?;
        assert_eq!([get_length(simulation, B, 1)?, get_length(simulation, C, 1)?], [3, 3]);
        Ok(())
    });
}

#[test]
fn sender_is_refused_while_its_handlers_are_behind() -> TestResult {
    let mut simulation = start_cluster()?;
    let submit_sends = |simulation: &mut Simulation, message_count| {
        let steps = (0..message_count).map(|_| create_cross_timeline_send(simulation, C)).collect();
        simulation.submit_call(A, steps).1
    };
    let task = submit_sends(&mut simulation, 2000);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_millis(300))?;
    let tasks: Vec<_> = (0..20).map(|_| submit_sends(&mut simulation, 50)).collect();
    let (_, unrelated) = submit_transfer(&mut simulation);
    expect_commit_within(&mut simulation, unrelated, Duration::from_millis(50))?;
    assert!(sum_reports(&simulation, None, |report| report.overloaded_total) >= 15);
    assert!(count_undelivered(&simulation) <= 2050);
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 20]);
    simulation.verify()
}

#[test]
fn handler_that_waits_for_a_lost_timeline_leaves_its_room_to_other_channels() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_inbox_bytes = 1000)?;
    let lost_nodes = simulation.move_to_exclusive_majority(C)?;
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
    let steps = (0..50).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    simulation.submit_call(A, steps);
    simulation.run_for(Duration::from_secs(5))?;
    let handler = simulation.generator.create_program(vec![append(B, 2)]);
    simulation
        .submit_call(B, vec![Step::Send { sender: get_field(B, 0).object, destination: B, delay_ms: 0, handler }]);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!((get_length(&mut simulation, B, 2)?, count_undelivered(&simulation)), (1, 50));
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, C, 1)?, 50);
    Ok(())
}
