//! When a restarted node reports that it has caught up.

use std::time::Duration;

use vatline_simulator::{Simulation, cluster::Crash};

use crate::{idle_vats::start_idle_cluster, stream_faults::get_replicas, support::*};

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
            node.is_some_and(|node| node.is_ready() && node.has_caught_up())
        })?);
        assert_eq!(count_turns(&simulation, replicas[2]) == turn_count, has_majority);
    }
    Ok(())
}

#[test]
fn a_node_with_an_empty_disk_catches_up_only_once_it_has_every_idle_vat() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let node_id = get_replicas(&simulation, A)[2];
    let count_replicas =
        |simulation: &Simulation| simulation.cluster.get_node(node_id).unwrap().replicator().count_replicas();
    let expected_count = count_replicas(&simulation);
    simulation.cluster.crash_node(node_id, Crash::Process);
    simulation.cluster.replace_disk(node_id, Vec::new());
    simulation.cluster.start_node(node_id);
    let mut has_seemed_current = false;
    assert!(simulation.run_until(TIMEOUT, |simulation| {
        let Some(node) = simulation.cluster.get_node(node_id).filter(|node| node.is_ready()) else { return false };
        has_seemed_current |= node.replicator().has_caught_up() && count_replicas(simulation) < expected_count;
        node.has_caught_up()
    })?);
    assert_eq!(count_replicas(&simulation), expected_count);
    assert!(has_seemed_current, "the replicas that the node had were never current before it had all");
    Ok(())
}
