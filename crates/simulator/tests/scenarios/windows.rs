//! No call is refused for a congestion window that the calls of a lost timeline have filled.

use vatline_model::TimelineId;
use vatline_simulator::{
    Simulation,
    workload::{Field, Step},
};

use crate::{stream_faults::*, streams::*, support::*};

/// The hot rows of `HOT` and `B` share the stream of `HOT`. A surviving leader answers probes for another second.
fn check_loss_of_majority(lost: TimelineId, is_leader_lost: bool) -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let (root, leader) = (get_buyer(1), simulation.find_leader(lost)?);
    let mut replicas = get_replicas(&simulation, lost);
    replicas.sort_by_key(|&node| (node == leader) != is_leader_lost);
    simulation.clients.are_nodes_pinged = true;
    let submit_sales = |simulation: &mut Simulation, hot_timelines: &[TimelineId]| {
        submit_calls(simulation, 500, 5 * MILLISECOND, |index| {
            let payment = Step::Append(Field { index: hot_timelines.len() as u8, ..get_field(root, index) });
            (root, hot_timelines.iter().map(|&id| append(id, 0)).chain([payment]).collect())
        })
    };
    submit_sales(&mut simulation, &[HOT, B]);
    let tasks = submit_sales(&mut simulation, &[if lost == HOT { B } else { HOT }]);
    simulation.run_for(400 * MILLISECOND)?;
    cut_power(&mut simulation, &replicas[..2]);
    expect_commits_within(&mut simulation, &tasks, if is_leader_lost { 1100 * MILLISECOND } else { 2 * SECOND })?;
    assert_eq!(sum_reports(&simulation, None, |report| report.overloaded_total), 0);
    simulation.verify()
}

#[test]
fn no_call_is_refused_for_the_window_of_a_lost_sequencer() -> TestResult {
    [false, true].into_iter().try_for_each(|is_leader_lost| check_loss_of_majority(HOT, is_leader_lost))
}

#[test]
fn no_call_is_refused_for_a_window_that_the_calls_of_a_lost_branch_have_filled() -> TestResult {
    [false, true].into_iter().try_for_each(|is_leader_lost| check_loss_of_majority(B, is_leader_lost))
}

#[test]
fn handler_waits_for_the_window_of_a_stream_without_a_refusal() -> TestResult {
    let (mut simulation, root) = (start_separated_cluster()?, get_buyer(1));
    simulation.clients.are_nodes_pinged = true;
    set_hot_disks_stalled(&mut simulation, true);
    let tasks =
        submit_calls(&mut simulation, 150, MILLISECOND / 10, |index| (root, vec![append(HOT, 0), append(root, index)]));
    simulation.run_for(700 * MILLISECOND)?;
    let handler = simulation.generator.create_program(vec![append(HOT, 0), append(root, 251)]);
    simulation
        .submit_call(B, vec![Step::Send { sender: get_field(B, 251).object, destination: root, delay_ms: 0, handler }]);
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(sum_reports(&simulation, None, |report| report.overloaded_total), 0);
    set_hot_disks_stalled(&mut simulation, false);
    expect_commits_within(&mut simulation, &tasks, 3 * SECOND)?;
    simulation.verify()
}

#[test]
fn call_does_not_wait_for_the_window_of_a_vat_that_it_only_prefetches() -> TestResult {
    let (mut simulation, root) = (start_separated_cluster()?, get_buyer(2));
    let steps = vec![Step::Prefetch(get_field(HOT, 251)), append(get_buyer(1), 251)];
    let (_, task) = simulation.submit_call(root, steps.clone());
    expect_commit(&mut simulation, task)?;
    set_hot_disks_stalled(&mut simulation, true);
    // `B` has the same leader as `root`.
    submit_calls(&mut simulation, 200, MILLISECOND / 10, |index| (B, vec![append(HOT, index)]));
    simulation.run_for(50 * MILLISECOND)?;
    let (_, task) = simulation.submit_call(root, steps);
    expect_commit_within(&mut simulation, task, 200 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    simulation.verify()
}
