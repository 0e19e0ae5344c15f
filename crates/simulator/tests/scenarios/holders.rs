//! The faults that destroy the votes in the memory of holders, or take the acceptors of a recovery.

use std::time::Duration;

use vatline_model::{ErrorCode, NodeId, TimelineId};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::{ClusterOptions, Crash},
    workload::{Set, Step},
};

use crate::support::*;

/// Calls `interrupt` at each step of a call on `A` that writes `participants`, with the majority of `lost_timeline`.
fn sweep_attempt(
    participants: &[TimelineId],
    lost_timeline: TimelineId,
    mut interrupt: impl FnMut(&mut Simulation, [NodeId; 2]) -> TestResult,
) -> TestResult {
    for delay_us in (1000..8000).step_by(700) {
        let mut simulation = start_cluster()?;
        let lost_nodes = simulation.move_to_exclusive_majority(lost_timeline)?;
        let steps: Vec<_> = participants.iter().map(|&timeline| append(timeline, 0)).collect();
        // The first call corrects the routes that the move has outdated.
        let (_, task) = simulation.submit_call(A, steps.clone());
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_millis(500))?;
        simulation.submit_call(A, steps);
        simulation.run_for(Duration::from_micros(delay_us))?;
        interrupt(&mut simulation, lost_nodes)?;
        simulation.verify()?;
    }
    Ok(())
}

fn cut_power(simulation: &mut Simulation, lost_nodes: [NodeId; 2], restarted_nodes: &[NodeId]) {
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    for &node in restarted_nodes.iter().filter(|node| !lost_nodes.contains(node)) {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.start_node(node);
    }
}

fn write_object(simulation: &mut Simulation, timeline: TimelineId) -> Result<Option<ErrorCode>, Violation> {
    let (_, task) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
    Ok(wait_for_errors(simulation, &[task])?[0])
}

fn sweep_timeline_and_process(participants: &[TimelineId]) -> TestResult {
    for (&lost_timeline, node_index) in participants.iter().flat_map(|id| (0..9).map(move |index| (id, index))) {
        sweep_attempt(participants, lost_timeline, |simulation, lost_nodes| {
            let restarted_node = simulation.cluster.list_nodes().nth(node_index).unwrap();
            cut_power(simulation, lost_nodes, &[restarted_node]);
            simulation.run_for(Duration::from_secs(2))?;
            assert_eq!(sum_reports(simulation, None, |report| report.prepared_count), 0);
            for &timeline in participants.iter().filter(|&&timeline| timeline != lost_timeline) {
                assert_eq!(write_object(simulation, timeline)?, None);
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn two_participants_unlock_within_2_s_after_the_loss_of_any_timeline_and_any_process() -> TestResult {
    sweep_timeline_and_process(&[A, B])
}

#[test]
fn three_participants_unlock_within_2_s_after_the_loss_of_any_timeline_and_any_process() -> TestResult {
    sweep_timeline_and_process(&[A, B, C])
}

#[test]
fn loss_of_a_participant_and_of_all_holders_fails_calls_until_the_participant_returns() -> TestResult {
    for (lost_timeline, other_timeline) in [(A, B), (B, A), (B, C)] {
        let mut errors = Vec::new();
        sweep_attempt(&[A, B, C], lost_timeline, |simulation, lost_nodes| {
            let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
            cut_power(simulation, lost_nodes, &nodes);
            errors.extend(write_object(simulation, other_timeline)?);
            Ok(())
        })?;
        errors.dedup();
        assert_eq!(errors, [ErrorCode::TimelineUnavailable], "lost_timeline={lost_timeline}");
    }
    Ok(())
}

/// An addition fetches nothing, like a call on a guessed row. On 5 nodes, any two hold the majority of several timelines.
#[test]
fn calls_that_start_after_a_loss_are_refused_and_lock_nothing() -> TestResult {
    let pairs = (1..=5).flat_map(|second| (1..second).map(move |first| [first, second].map(NodeId)));
    for (lost_nodes, crash) in pairs.zip([Crash::Process, Crash::PowerLoss].into_iter().cycle()) {
        let mut simulation = Simulation::new(1, ClusterOptions::new(5));
        simulation.deploy(u32::MAX)?;
        simulation.run_for(Duration::from_secs(1))?;
        let placement = simulation.clients.placement.clone();
        let is_lost =
            |timeline: &TimelineId| lost_nodes.iter().all(|node| placement[timeline.0 as usize].contains(node));
        let (lost, healthy): (Vec<_>, Vec<_>) = simulation.generator.timelines.iter().copied().partition(is_lost);
        assert!(!lost.is_empty() && !healthy.is_empty(), "lost={lost:?} healthy={healthy:?}");
        lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, crash));
        simulation.run_for(Duration::from_secs(5))?;
        healthy.iter().try_for_each(|&root| simulation.find_leader(root).map(drop))?;
        let mut tasks = Vec::new();
        for (index, &root) in (0..60).zip(healthy.iter().cycle()) {
            let payees = lost.iter().skip(usize::from(index) % lost.len());
            let additions = payees.map(|&payee| Step::Insert { set: Set::Bits(get_field(payee, index)), element: 0 });
            let mut program = simulation.generator.create_program(additions.chain([append(root, index)]).collect());
            program.is_prefetching = false;
            tasks.push(simulation.clients.submit_call(&simulation.cluster, simulation.time(), root, &program));
        }
        simulation.run_for(Duration::from_secs(2))?;
        assert_eq!(sum_reports(&simulation, None, |report| report.prepared_count), 0, "lost_nodes={lost_nodes:?}");
        assert_eq!(simulation.clients.pending_task_count(), 0);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [Some(ErrorCode::TimelineUnavailable); 60]);
        simulation.verify()?;
    }
    Ok(())
}
