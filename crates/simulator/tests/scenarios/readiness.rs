//! When a started node reports that another one can be stopped.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rayon::prelude::*;
use vatline_model::{NodeId, TimelineId};
use vatline_simulator::{
    Simulation,
    cluster::{ClusterOptions, Crash},
};

use crate::{idle_vats::start_idle_cluster, stream_faults::get_replicas, support::*};

const SECOND: Duration = Duration::from_secs(1);

fn find_unready_reason(simulation: &Simulation, shard: NodeId) -> Option<String> {
    let Some(node) = simulation.cluster.get_node(shard) else { return Some("stopped".to_owned()) };
    node.directory().find_unready_reason(node.replicator())
}

fn is_ready(simulation: &Simulation, node: NodeId) -> bool {
    simulation.cluster.list_shards(node).all(|shard| find_unready_reason(simulation, shard).is_none())
}

/// Probes after every event.
#[track_caller]
fn wait_until_ready(simulation: &mut Simulation, node: NodeId) -> TestResult {
    let has_become_ready = simulation.run_until(6 * TIMEOUT, |simulation| is_ready(simulation, node))?;
    assert!(has_become_ready, "node={node} reason={:?}", find_unready_reason(simulation, node));
    Ok(())
}

/// Returns `None` unless `shard` runs, and is a voter with rows.
fn count_turns(simulation: &Simulation, shard: NodeId, timeline: TimelineId) -> Option<u64> {
    let status = simulation.cluster.get_node(shard)?.replicator().get_replica_status(timeline)?;
    status.is_voter.then_some(status.turn_count)
}

#[test]
fn a_restarted_node_catches_up_only_on_the_timelines_that_have_a_majority() -> TestResult {
    for has_majority in [true, false] {
        let mut simulation = start_cluster()?;
        let replicas = get_replicas(&simulation, A);
        simulation.cluster.crash_node(replicas[2], Crash::Process);
        for _ in 0..20 {
            let (_, task) = submit_transfer(&mut simulation);
            expect_commit(&mut simulation, task)?;
        }
        simulation.run_for(SECOND)?;
        let turn_count = count_turns(&simulation, replicas[0], A);
        if !has_majority {
            replicas[..2].iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::Process));
        }
        simulation.cluster.start_node(replicas[2]);
        wait_until_ready(&mut simulation, replicas[2])?;
        assert_eq!(count_turns(&simulation, replicas[2], A) == turn_count, has_majority);

        // The exemption ends with the outage.
        simulation.cluster.start_node(replicas[0]);
        assert_eq!(simulation.run_until(SECOND, |simulation| !is_ready(simulation, replicas[2]))?, !has_majority);
        wait_until_ready(&mut simulation, replicas[2])?;
        assert!(count_turns(&simulation, replicas[2], A) >= turn_count);
    }
    Ok(())
}

#[test]
fn an_isolated_node_is_not_ready_even_if_all_its_vats_are_idle() -> TestResult {
    let (mut simulation, node) = (start_idle_cluster()?, NodeId(3));
    simulation.cluster.crash_node(node, Crash::Process);
    simulation.cluster.isolate_node(node);
    simulation.cluster.start_node(node);
    assert!(!simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, node))?);
    assert!(find_unready_reason(&simulation, node).unwrap().contains("majority of the directory"));
    simulation.cluster.network.heal();
    wait_until_ready(&mut simulation, node)?;
    let report = simulation.cluster.get_report(node).unwrap().replication;
    assert_eq!(report.idle_replica_count + 1, report.replica_count, "readiness must activate no vat");
    Ok(())
}

#[test]
fn a_node_that_reaches_the_directory_is_not_ready_while_it_is_cut_off_from_a_working_vat() -> TestResult {
    let mut simulation = start_cluster()?;
    let replicas = get_replicas(&simulation, A);
    simulation.cluster.crash_node(replicas[2], Crash::Process);
    for &peer in &replicas[..2] {
        simulation.cluster.network.block_link(peer, replicas[2]);
        simulation.cluster.network.block_link(replicas[2], peer);
    }
    simulation.cluster.start_node(replicas[2]);
    assert!(!simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, replicas[2]))?);
    assert!(find_unready_reason(&simulation, replicas[2]).unwrap().contains("has not caught up"));
    simulation.cluster.network.heal();
    wait_until_ready(&mut simulation, replicas[2])
}

#[test]
fn the_replaced_disks_of_a_lost_timeline_stay_unready() -> TestResult {
    let mut simulation = start_cluster()?;
    let replicas = get_replicas(&simulation, A);
    for &node in &replicas[..2] {
        simulation.cluster.crash_node(node, Crash::Process);
        simulation.cluster.replace_disk(node, Vec::new());
        simulation.cluster.start_node(node);
    }
    assert!(!simulation.run_until(TIMEOUT, |simulation| is_ready(simulation, replicas[0]))?);
    assert!(find_unready_reason(&simulation, replicas[0]).unwrap().contains("lost"));
    Ok(())
}

/// Returns true if a move of `timeline` to other hosts has ended on a replica with at least `min_turn_count` turns.
fn has_moved_off(simulation: &Simulation, shard: NodeId, timeline: TimelineId, min_turn_count: Option<u64>) -> bool {
    let cluster = &simulation.cluster;
    let nodes =
        cluster.list_nodes().flat_map(|host| cluster.list_shards(host)).filter_map(|other| cluster.get_node(other));
    nodes
        .filter_map(|node| node.replicator().get_replica_status(timeline))
        .filter(|status| status.is_voter && Some(status.turn_count) >= min_turn_count)
        .any(|status| status.is_settled && status.membership.voters().all(|voter| voter.host() != shard.host()))
}

/// Stops the next node in the event in which the previous one becomes ready.
fn run_rollout(seed: u64) -> TestResult {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut options = ClusterOptions::new(rng.random_range(3..=5));
    options.shard_count = rng.random_range(1..=2);
    let config = &mut options.settings.replication;
    (config.snapshot_chunk_bytes, config.snapshot_bytes_per_second) = (500, 100_000);
    (config.history_bytes, config.catch_up_bytes, config.checkpoint_interval) = (0, 0, SECOND / 5);
    if rng.random() {
        (config.min_active_replica_count, config.deactivation_delay) = (0, SECOND / 10);
    }
    let mut simulation = Simulation::new(seed, options);
    simulation.deploy(4)?;
    let mut nodes: Vec<_> = simulation.cluster.list_nodes().collect();
    nodes.iter().try_for_each(|&node| wait_until_ready(&mut simulation, node))?;
    nodes.shuffle(&mut rng);
    for node in nodes {
        simulation.cluster.crash_node(node, Crash::Process);
        for _ in 0..rng.random_range(1..20) {
            simulation.submit_random_program(simulation.time());
        }
        let is_answered = simulation.run_until(TIMEOUT, |simulation| simulation.clients.pending_task_count() == 0)?;
        assert!(is_answered, "a timeline has stopped without node={node}");
        simulation.run_for(SECOND.mul_f64(rng.random_range(0.0..2.0)))?;
        simulation.read_placement()?;
        let mut expected_counts = Vec::new();
        for (timeline, replicas) in (0..).map(TimelineId).zip(&simulation.clients.placement) {
            let turn_count = replicas.iter().filter_map(|&shard| count_turns(&simulation, shard, timeline)).max();
            let own_shard = replicas.iter().find(|shard| shard.host() == node);
            expected_counts.extend(own_shard.map(|&shard| (shard, timeline, turn_count)));
        }
        if rng.random() {
            simulation.cluster.replace_disk(node, Vec::new());
        }
        simulation.cluster.start_node(node);
        if rng.random() {
            simulation.cluster.isolate_node(node);
            assert!(!simulation.run_until(3 * SECOND, |simulation| is_ready(simulation, node))?, "node={node}");
            simulation.cluster.network.heal();
        }
        wait_until_ready(&mut simulation, node)?;
        for (shard, timeline, expected_count) in expected_counts {
            let turn_count = count_turns(&simulation, shard, timeline);
            assert!(
                turn_count >= expected_count || has_moved_off(&simulation, shard, timeline, expected_count),
                "shard={shard} timeline={timeline} {turn_count:?}"
            );
        }
    }
    simulation.verify()
}

#[test]
fn a_rollout_that_follows_readiness_loses_nothing_and_stops_no_vat() {
    (0..60).into_par_iter().for_each(|seed| {
        let result = std::panic::catch_unwind(|| run_rollout(seed)).unwrap_or_else(|_| panic!("seed={seed} panicked"));
        result.unwrap_or_else(|violation| panic!("seed={seed} {violation}"));
    });
}
