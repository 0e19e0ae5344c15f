//! The times of recorded turns.

use std::time::Duration;

use vatline_model::{TimelineId, Timestamp, TurnView};
use vatline_simulator::{Simulation, cluster::WALL_CLOCK_ORIGIN};

use crate::support::*;

fn get_last_turn_time(simulation: &mut Simulation, timeline: TimelineId) -> Duration {
    let leader = simulation.find_leader(timeline).unwrap();
    let replicator = simulation.cluster.get_machine(leader).get_node().unwrap().replicator();
    let history = replicator.copy_recent_history(timeline, 0, Timestamp(0), usize::MAX).unwrap();
    let batches = history.sealed_runs.iter().chain([&history.open_run]).flat_map(|run| run.turn_batches());
    Duration::from_nanos(batches.flat_map(|batch| TurnView::decode_all(batch.turns)).last().unwrap().get_time().0)
}

#[test]
fn turns_have_the_agreed_time_during_and_after_a_clock_error() -> TestResult {
    let (mut simulation, error) = (start_cluster()?, Duration::from_secs(600));
    let leader = simulation.find_leader(A)?;
    let mut check_call = |leader_origin, origin| -> TestResult {
        for node in simulation.cluster.list_nodes() {
            simulation.set_wall_clock_origin(node, if node == leader { leader_origin } else { origin });
        }
        simulation.run_for(Duration::from_secs(2))?;
        let expected = origin + simulation.time();
        let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
        expect_commit(&mut simulation, task)?;
        let time = get_last_turn_time(&mut simulation, A);
        assert!(time.abs_diff(expected) < Duration::from_millis(100), "time={time:?} expected={expected:?}");
        Ok(())
    };
    let origin = WALL_CLOCK_ORIGIN + error;
    [origin - error, origin + error, origin].into_iter().try_for_each(|leader_origin| check_call(leader_origin, origin))
}
