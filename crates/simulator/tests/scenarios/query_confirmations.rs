//! Queries of a leader that does not know what has committed: it has been deposed, or hears no follower.

use std::time::Duration;

use vatline_model::{NodeId, TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::{ClusterOptions, WALL_CLOCK_ORIGIN},
};

use crate::{streams::MILLISECOND, support::*};

/// Returns three timelines that share no node.
fn start_disjoint_timelines() -> Result<(Simulation, [TimelineId; 3]), Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(24));
    simulation.deploy(24)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.read_placement()?;
    let (mut timelines, mut nodes) = (Vec::new(), Vec::<NodeId>::new());
    for timeline in simulation.generator.list_all_timelines() {
        let replicas = &simulation.clients.placement[timeline.0 as usize];
        if !replicas.iter().any(|node| nodes.contains(node)) {
            timelines.push(timeline);
            nodes.extend(replicas);
        }
    }
    simulation.run_query(timelines[0], vec![read(timelines[1], 0), read(timelines[2], 0)])?;
    Ok((simulation, [timelines[0], timelines[1], timelines[2]]))
}

/// Pauses `root` and the leader of `timelines[0]`, which loses its followers, while a call commits in each of `timelines`.
fn commit_without_leader(simulation: &mut Simulation, root: NodeId, timelines: &[TimelineId]) -> TestResult {
    let leader = simulation.find_leader(timelines[0])?;
    for follower in simulation.clients.placement[timelines[0].0 as usize].clone() {
        simulation.cluster.network.block_link(follower, leader);
        // The election ends before the followers of `root` suspect it. No other node learns of the failure.
        if follower != leader {
            simulation.cluster.report_disconnect(follower, leader);
        }
    }
    [root, leader].into_iter().for_each(|node| simulation.cluster.set_paused(node, true));
    simulation.run_for(100 * MILLISECOND)?;
    for &timeline in timelines {
        let replicas = &simulation.clients.placement[timeline.0 as usize];
        let running_node = *replicas.iter().find(|&&node| node != leader).expect("a timeline has followers");
        simulation.clients.set_leader_hint(timeline, running_node);
        let (_, call) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
        expect_commit_within(simulation, call, 50 * MILLISECOND)?;
    }
    for node in [root, leader] {
        simulation.cluster.discard_network_inputs(node);
        simulation.cluster.set_paused(node, false);
    }
    Ok(())
}

#[test]
fn query_does_not_answer_with_the_unconfirmed_rows_of_a_deposed_leader() -> TestResult {
    let (mut simulation, [root_timeline, timeline, _]) = start_disjoint_timelines()?;
    let root = simulation.find_leader(root_timeline)?;
    commit_without_leader(&mut simulation, root, &[timeline])?;
    // Only the other timeline has a deposed leader after this.
    simulation.run_for(5 * MILLISECOND)?;
    simulation.run_query(root_timeline, vec![read(root_timeline, 0), read(timeline, 0)])?;
    simulation.verify()
}

#[test]
fn leader_that_was_deposed_after_its_read_validates_no_query() -> TestResult {
    let (mut simulation, [root_timeline, first, second]) = start_disjoint_timelines()?;
    let [root, second_leader] = [simulation.find_leader(root_timeline)?, simulation.find_leader(second)?];

    // The second call commits below the query's timestamp, before the query reaches its timeline.
    simulation.set_wall_clock_origin(root, WALL_CLOCK_ORIGIN + Duration::from_secs(60));
    simulation.cluster.network.block_link(root, second_leader);
    let query = simulation.submit_query(root_timeline, vec![read(first, 0), read(second, 0)]);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.clients.postpone_retry(query, simulation.cluster.time() + TIMEOUT);
    commit_without_leader(&mut simulation, root, &[first, second])?;
    assert!(simulation.clients.get_task(query).result.is_none());
    simulation.cluster.network.unblock_link(root, second_leader);
    assert!(matches!(simulation.wait_for_task(query, TIMEOUT)?, ResponseBody::QueryResult(_)));
    simulation.verify()
}

#[test]
fn query_sees_a_transaction_that_followers_have_acknowledged_for_their_leader() -> TestResult {
    let (mut simulation, [query_timeline, root_timeline, timeline]) = start_disjoint_timelines()?;
    let leader = simulation.find_leader(timeline)?;
    let followers = simulation.clients.placement[timeline.0 as usize].clone();

    // The call commits above the query's timestamp.
    simulation.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_secs(60));
    followers.iter().for_each(|&follower| simulation.cluster.network.block_link(follower, leader));
    let (_, call) = simulation.submit_call(root_timeline, vec![append(root_timeline, 0), append(timeline, 0)]);
    expect_commit_within(&mut simulation, call, 30 * MILLISECOND)?;
    let query = simulation.submit_query(query_timeline, vec![read(timeline, 0)]);
    simulation.run_for(10 * MILLISECOND)?;
    followers.iter().for_each(|&follower| simulation.cluster.network.unblock_link(follower, leader));
    assert!(matches!(simulation.wait_for_task(query, TIMEOUT)?, ResponseBody::QueryResult(_)));
    simulation.verify()
}
