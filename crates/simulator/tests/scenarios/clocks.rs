//! One wrong clock fires no timer, whichever nodes its own node can reach.

use std::time::Duration;

use vatline_model::{NodeId, TimelineId, Timelines};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::{ClusterOptions, Crash, WALL_CLOCK_ORIGIN},
    workload::Step,
};

use crate::support::*;

const TIMER_DELAY: Duration = Duration::from_secs(1800);
const CLOCK_ERROR: Duration = Duration::from_secs(3600);
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(100);

fn start_hosts(host_count: u32, shard_count: u8, timeline_count: u32) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions { shard_count, ..ClusterOptions::new(host_count) });
    simulation.deploy(timeline_count)?;
    simulation.run_for(Duration::from_secs(5))?;
    Ok(simulation)
}

/// The handler appends to object 1 of `timeline`.
fn set_timer(simulation: &mut Simulation, timeline: TimelineId, delay: Duration) -> TestResult {
    let handler = simulation.generator.create_program(vec![append(timeline, 1)]);
    let (sender, delay_ms) = (get_field(timeline, 0).object, delay.as_millis() as u64);
    let (_, task) =
        simulation.submit_call(timeline, vec![Step::Send { sender, destination: timeline, delay_ms, handler }]);
    expect_commit(simulation, task)
}

fn restart_with_clock(simulation: &mut Simulation, host: NodeId, origin: Duration) {
    simulation.cluster.crash_node(host, Crash::Process);
    simulation.set_wall_clock_origin(host, origin);
    simulation.cluster.start_node(host);
}

/// Checks that the timer of `timeline` has not fired, and that its leader uses the true time.
fn check_timeline(simulation: &mut Simulation, timeline: TimelineId) -> TestResult {
    assert_eq!(get_length(simulation, timeline, 1)?, 0, "the timer of timeline={timeline} has fired");
    let leader = simulation.find_leader(timeline)?;
    assert_true_time(simulation, leader);
    Ok(())
}

fn assert_true_time(simulation: &mut Simulation, shard: NodeId) {
    let time = simulation.time();
    let now = simulation.cluster.get_machine(shard).read_clocks(time);
    let replicator = simulation.cluster.get_node(shard).unwrap().replicator();
    let error = replicator.get_wall_time(now).abs_diff(WALL_CLOCK_ORIGIN + time);
    assert!(error <= MAX_CLOCK_ERROR, "the time of shard={shard} has error={error:?}");
}

#[test]
fn node_that_starts_with_a_wrong_clock_and_a_cut_link_takes_the_time_of_its_peer() -> TestResult {
    for origin in [WALL_CLOCK_ORIGIN + CLOCK_ERROR, WALL_CLOCK_ORIGIN - CLOCK_ERROR] {
        let mut simulation = start_hosts(3, 1, 1)?;
        set_timer(&mut simulation, A, TIMER_DELAY)?;
        let leader = simulation.find_leader(A)?;
        let other = simulation.cluster.list_nodes().find(|&node| node != leader).unwrap();
        simulation.cluster.network.block_link(leader, other);
        simulation.cluster.network.block_link(other, leader);
        restart_with_clock(&mut simulation, leader, origin);
        simulation.run_for(Duration::from_secs(20))?;
        assert_true_time(&mut simulation, leader);
        check_timeline(&mut simulation, A)?;
    }
    Ok(())
}

#[test]
fn every_shard_takes_the_agreed_time_while_another_node_is_down() -> TestResult {
    let (wrong_host, origin) = (NodeId(1), WALL_CLOCK_ORIGIN + CLOCK_ERROR);
    for down_host in (2..=5).map(NodeId) {
        let mut simulation = start_hosts(5, 16, 20)?;
        let timelines = simulation.generator.list_all_timelines();
        timelines.iter().try_for_each(|&timeline| set_timer(&mut simulation, timeline, TIMER_DELAY))?;
        simulation.cluster.crash_node(down_host, Crash::Process);
        restart_with_clock(&mut simulation, wrong_host, origin);
        simulation.run_for(Duration::from_secs(8))?;
        timelines.iter().try_for_each(|&timeline| check_timeline(&mut simulation, timeline))?;
    }
    Ok(())
}

#[test]
fn two_clocks_that_differ_from_their_start_fire_a_timer_when_both_have_reached_it() -> TestResult {
    for wrong_host in [1, 2].map(NodeId) {
        let mut simulation = start_hosts(3, 1, 3)?;
        for timeline in [A, B, C] {
            set_timer(&mut simulation, timeline, Duration::from_secs(20))?;
        }
        simulation.cluster.list_nodes().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
        simulation.set_wall_clock_origin(wrong_host, WALL_CLOCK_ORIGIN + CLOCK_ERROR);
        [1, 2].into_iter().for_each(|id| simulation.cluster.start_node(NodeId(id)));
        for (seconds, expected_count) in [(15, 0), (7, 1)] {
            simulation.run_for(Duration::from_secs(seconds))?;
            for timeline in [A, B, C] {
                assert_eq!(get_length(&mut simulation, timeline, 1)?, expected_count, "timeline={timeline}");
            }
        }
    }
    Ok(())
}

#[test]
fn clock_that_runs_fast_fires_no_timer_early_while_another_node_is_down() -> TestResult {
    for wrong_host in [1, 2].map(NodeId) {
        let mut simulation = start_hosts(3, 1, 3)?;
        let due_time = simulation.time() + Duration::from_secs(40);
        [A, B, C].into_iter().try_for_each(|timeline| set_timer(&mut simulation, timeline, Duration::from_secs(40)))?;
        simulation.cluster.crash_node(NodeId(3), Crash::Process);
        simulation.run_for(Duration::from_secs(3))?;
        let mut origin = WALL_CLOCK_ORIGIN;
        while simulation.time() + Duration::from_millis(300) < due_time {
            origin += Duration::from_millis(8);
            simulation.set_wall_clock_origin(wrong_host, origin);
            simulation.run_for(Duration::from_millis(100))?;
        }
        [A, B, C].into_iter().try_for_each(|timeline| check_timeline(&mut simulation, timeline))?;
        simulation.run_for(Duration::from_secs(1))?;
        for timeline in [A, B, C] {
            assert_eq!(get_length(&mut simulation, timeline, 1)?, 1, "timeline={timeline}");
        }
    }
    Ok(())
}

#[test]
fn step_of_the_only_peers_clock_delays_no_timer() -> TestResult {
    let mut simulation = start_hosts(3, 1, 1)?;
    let leader = simulation.find_leader(A)?;
    let others = Vec::from_iter(simulation.cluster.list_nodes().filter(|&node| node != leader));
    simulation.cluster.crash_node(others[0], Crash::Process);
    set_timer(&mut simulation, A, Duration::from_secs(10))?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.set_wall_clock_origin(others[1], WALL_CLOCK_ORIGIN - CLOCK_ERROR);
    simulation.run_for(Duration::from_millis(5200))?;
    assert_eq!(get_length(&mut simulation, A, 1)?, 1);
    Ok(())
}
