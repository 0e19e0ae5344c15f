//! When a restarted node reports that it has caught up.

use std::time::Duration;

use vatline_simulator::{Simulation, cluster::Crash};

use crate::{stream_faults::get_replicas, support::*};

#[test]
fn a_restarted_node_catches_up_only_on_the_timelines_that_have_a_majority() -> TestResult {
    for has_majority in [true, false] {
        let mut simulation = start_cluster()?;
        let replicas = get_replicas(&simulation, A);
        let count_turns = |simulation: &Simulation, node| {
            simulation.cluster.get_node(node).unwrap().replicator().get_replica_status(A).unwrap().turn_count
        };
        simulation.cluster.crash_node(replicas[2], Crash::Process);
        for _ in 0..20 {
            let (_, task) = submit_transfer(&mut simulation);
            expect_commit(&mut simulation, task)?;
        }
        simulation.run_for(Duration::from_secs(1))?;
        let turn_count = count_turns(&simulation, replicas[0]);
        if !has_majority {
            replicas[..2].iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::Process));
        }
        simulation.cluster.start_node(replicas[2]);
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            let node = simulation.cluster.get_node(replicas[2]);
            node.is_some_and(|node| node.is_ready() && node.replicator().has_caught_up())
        })?);
        assert_eq!(count_turns(&simulation, replicas[2]) == turn_count, has_majority);
    }
    Ok(())
}
