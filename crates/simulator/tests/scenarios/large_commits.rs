//! Transactions that are sent, validated and applied in parts.

use std::time::Duration;

use vatline_model::TimelineId;
use vatline_simulator::{Simulation, cluster::Crash, workload::Step};

use crate::support::*;

/// Returns a timer of 200 KB in `timeline`.
fn create_large_send(simulation: &mut Simulation, timeline: TimelineId) -> Step {
    let handler = simulation.generator.create_program(vec![Step::Throw; 200_000]);
    simulation.generator.throwing_handlers.push(handler.id);
    Step::Send { sender: get_field(timeline, 0).object, destination: timeline, delay_ms: 3000, handler }
}

#[test]
fn a_large_attempt_has_bounded_frames_and_outlasts_the_recovery_timeout() -> TestResult {
    let mut simulation =
        start_cluster_with(|settings| settings.transaction.recovery_timeout = Duration::from_millis(5))?;
    let count_recoveries =
        |simulation: &mut Simulation| sum_reports(simulation, None, |report| report.recoveries_total);
    let initial_count = count_recoveries(&mut simulation);
    let steps = (0..80).map(|_| create_large_send(&mut simulation, B)).collect();
    let (_, task) = simulation.submit_call(A, steps);
    simulation.cluster.captured_frames = Some(Vec::new());
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    let max_frame_bytes =
        simulation.cluster.captured_frames.take().unwrap().iter().map(|frame| frame.bytes.len()).max();
    assert!(max_frame_bytes < Some(2 << 20), "max_frame_bytes={max_frame_bytes:?}");
    assert_eq!(count_recoveries(&mut simulation), initial_count);
    simulation.verify()
}

/// A conflicting call arrives, and the leader that applies the parts fails, after each frame in turn.
#[test]
fn a_footprint_in_parts_commits_atomically() -> TestResult {
    for (timeline, frame_count) in [A, B].into_iter().flat_map(|timeline| (0..60).map(move |count| (timeline, count))) {
        let mut simulation = start_cluster_with(|settings| {
            (settings.transaction.max_step_cost, settings.replication.fragment_bytes) = (4, 100);
        })?;
        let (leader, last_count) =
            (simulation.find_leader(timeline)?, simulation.cluster.network.frame_count() + frame_count);
        let appends = (0..8).map(|index| append(timeline, index));
        let (_, task) = simulation.submit_call(A, [Step::ExceedBudget].into_iter().chain(appends).collect());
        simulation.run_until(TIMEOUT, |simulation| simulation.cluster.network.frame_count() >= last_count)?;
        simulation.submit_call(timeline, vec![append(timeline, 0), read(timeline, 7)]);
        simulation.cluster.crash_node(leader, Crash::Process);
        expect_commit(&mut simulation, task)?;
        for index in 1..8 {
            assert_eq!(get_length(&mut simulation, timeline, index)?, 1, "frame_count={frame_count}");
        }
        simulation.verify()?;
    }
    Ok(())
}
