//! Nodes that are slow but alive, and links that are cut between running nodes.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{
    Degradation, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, MemberState, Progress},
        replication::ReplicationReport,
    },
    client::ResponseBody,
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    cluster::{ClusterOptions, Host},
    scenario::{PeakFault, PeakOptions, RequestKind, run_peak_scenario},
    workload::Step,
};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const DELAY: Duration = Duration::from_millis(100);
const MAX_PARTITION_LATENCY: Duration = Duration::from_secs(3);
const SLOW_NODE: NodeId = NodeId(2);
const SLOWNESS_CAUSES: [Degradation; 3] = [Degradation::SlowNetwork, Degradation::SlowDisk, Degradation::Stalls];

fn start_nodes(node_count: u32) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(node_count));
    simulation.deploy(3 * node_count)?;
    simulation.clients.are_nodes_pinged = true;
    simulation.run_for(SECOND)?;
    run_purchases(&mut simulation, 1, &[])?;
    Ok(simulation)
}

fn get_report(simulation: &Simulation, node: NodeId) -> ReplicationReport {
    simulation.cluster.get_report(node).expect("the node is running").replication
}

fn sum_counter(simulation: &Simulation, get_count: impl Fn(ReplicationReport) -> u64) -> u64 {
    simulation.cluster.list_nodes().map(|node| get_count(get_report(simulation, node))).sum()
}

fn list_degraded_nodes(simulation: &mut Simulation) -> Result<Vec<(NodeId, Degradation)>, Violation> {
    let status = get_status(simulation, SLOW_NODE)?;
    Ok(status.nodes.iter().filter_map(|node| Some((node.member.id, node.degradation?))).collect())
}

/// Commits 100 purchases per second over 3 random timelines, and returns the highest latency. `stalled_nodes` are paused
/// for 190 of every 200 ms.
fn run_purchases(simulation: &mut Simulation, seconds: u32, stalled_nodes: &[NodeId]) -> Result<Duration, Violation> {
    let (timelines, mut tasks) = (simulation.generator.list_all_timelines(), Vec::new());
    for index in 1..=100 * seconds {
        stalled_nodes.iter().for_each(|&node| simulation.cluster.set_paused(node, index % 20 != 0));
        let chosen: Vec<_> = timelines.choose_multiple(&mut simulation.rng, 3).copied().collect();
        let steps = chosen.iter().map(|&timeline| append(timeline, simulation.rng.random())).collect();
        tasks.push(simulation.submit_call(chosen[0], steps).1);
        simulation.run_for(SECOND / 100)?;
    }
    let mut max_latency = Duration::ZERO;
    for task in tasks {
        let response = simulation.wait_for_task(task, TIMEOUT)?;
        let task = simulation.clients.get_task(task);
        assert!(matches!(response, ResponseBody::Committed { .. }), "response={response:?}");
        max_latency = max_latency.max(task.result.as_ref().unwrap().0 - task.submitted_at);
    }
    Ok(max_latency)
}

/// Like [`run_purchases`], while `nodes` are slow because of `cause`.
fn run_with_slow_nodes(
    simulation: &mut Simulation,
    seconds: u32,
    nodes: &[NodeId],
    cause: Degradation,
) -> Result<Duration, Violation> {
    for node in simulation.cluster.list_nodes() {
        let delay = DELAY * nodes.contains(&node).into();
        if cause == Degradation::SlowNetwork {
            simulation.cluster.packets.get_or_insert_default().delays.insert(Host::Node(node), delay);
        } else if cause == Degradation::SlowDisk {
            simulation.cluster.get_machine(node).sync_delay = delay;
        }
    }
    run_purchases(simulation, seconds, if cause == Degradation::Stalls { nodes } else { &[] })
}

/// Returns the nodes that share no timeline with `node`.
fn list_unrelated_nodes(simulation: &Simulation, node: NodeId) -> Vec<NodeId> {
    let hosted = || simulation.clients.placement.iter().filter(|replicas| replicas.contains(&node));
    simulation.cluster.list_nodes().filter(|other| !hosted().any(|replicas| replicas.contains(other))).collect()
}

#[test]
fn slow_node_loses_its_leaderships_once_and_gets_them_back() -> TestResult {
    for (node_count, cause) in [3, 9].into_iter().flat_map(|count| SLOWNESS_CAUSES.map(|cause| (count, cause))) {
        println!("node_count={node_count} cause={cause:?}");
        let mut simulation = start_nodes(node_count)?;
        let leader_count = get_report(&simulation, SLOW_NODE).leader_count;
        let transfer_count = sum_counter(&simulation, |report| report.leadership_transfers_total);
        run_with_slow_nodes(&mut simulation, 8, &[SLOW_NODE], cause)?;
        assert_eq!(get_report(&simulation, SLOW_NODE).leader_count, 0);
        let max_latency = run_with_slow_nodes(&mut simulation, 8, &[SLOW_NODE], cause)?;
        assert!(max_latency < DELAY, "max_latency={max_latency:?}");
        assert_eq!(list_degraded_nodes(&mut simulation)?, [(SLOW_NODE, cause)]);

        run_with_slow_nodes(&mut simulation, 0, &[], cause)?;
        simulation.run_for(10 * SECOND)?;
        assert_eq!(list_degraded_nodes(&mut simulation)?, []);
        assert!(leader_count > 0 && get_report(&simulation, SLOW_NODE).leader_count == leader_count);
        let expected_count = transfer_count + 2 * leader_count;
        assert_eq!(sum_counter(&simulation, |report| report.leadership_transfers_total), expected_count);
        assert_eq!(sum_counter(&simulation, |report| report.degradations_total), 1);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn slowness_that_is_brief_or_on_all_nodes_moves_no_leadership() -> TestResult {
    for cause in SLOWNESS_CAUSES {
        let mut simulation = start_nodes(9)?;
        let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
        let count_changes = |report: ReplicationReport| report.degradations_total + report.elections_total;
        let change_count = sum_counter(&simulation, count_changes);
        for (seconds, slow_nodes) in [(1, &[SLOW_NODE][..]), (5, &[]), (8, &nodes), (4, &[])] {
            run_with_slow_nodes(&mut simulation, seconds, slow_nodes, cause)?;
        }
        assert_eq!(sum_counter(&simulation, count_changes), change_count, "cause={cause:?}");
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn saturated_hot_leader_is_not_degraded() -> TestResult {
    // The second rate is so far above the capacity that the leader falls silent.
    for extra_rate in [3000, 4500] {
        let options = PeakOptions { node_count: 12, hot_rate: 100, extra_rate, seconds: 6, ..PeakOptions::default() };
        let run = run_peak_scenario(0, &options)?;
        println!("{run}");
        assert!(run.get_latency(50, |sample| sample.kind == RequestKind::HotTimelineTurn) > DELAY / 2);
        assert_eq!(sum_counter(&run.simulation, |report| report.degradations_total), 0);
    }
    Ok(())
}

#[test]
fn hot_leader_whose_packets_are_delayed_is_replaced() -> TestResult {
    let slow_node_delay_ms = Some(100);
    let options = PeakOptions {
        node_count: 8,
        hot_rate: 200,
        extra_rate: 500,
        seconds: 9,
        slow_node_delay_ms,
        ..PeakOptions::default()
    };
    let mut run = run_peak_scenario(0, &options)?;
    assert!(run.get_latency(50, |sample| sample.offset < SECOND) > DELAY, "{run}");
    assert!(run.get_latency(99, |sample| sample.offset >= 8 * SECOND) < DELAY, "{run}");
    assert_eq!(sum_counter(&run.simulation, |report| report.degradations_total), 1);
    run.simulation.verify()
}

#[test]
fn p99_of_purchases_recovers_from_a_node_whose_packets_are_delayed() -> TestResult {
    let mut latencies = Vec::new();
    for delay_ms in [0, 100] {
        let options = PeakOptions {
            node_count: 24,
            hot_rate: 120,
            cold_rate: 280,
            seconds: 10,
            slow_node_delay_ms: Some(delay_ms),
            ..PeakOptions::default()
        };
        let mut run = run_peak_scenario(0, &options)?;
        latencies.push(run.get_latency(99, |sample| sample.offset >= 6 * SECOND));
        run.simulation.verify()?;
    }
    println!("latencies={latencies:?}");
    assert!(latencies[1] <= latencies[0] * 5 / 4);
    Ok(())
}

#[test]
fn purchases_avoid_a_cut_link_between_nodes_that_share_no_timeline() -> TestResult {
    for is_one_way in [false, true] {
        let mut simulation = start_nodes(12)?;
        let other = list_unrelated_nodes(&simulation, SLOW_NODE)[0];
        simulation.cluster.network.block_link(SLOW_NODE, other);
        if !is_one_way {
            simulation.cluster.network.block_link(other, SLOW_NODE);
        }
        let latencies = [run_purchases(&mut simulation, 4, &[])?, run_purchases(&mut simulation, 6, &[])?];
        println!("latencies={latencies:?}");
        assert!((DELAY..MAX_PARTITION_LATENCY).contains(&latencies[0]) && latencies[1] < DELAY);
        assert_eq!(sum_counter(&simulation, |report| report.cut_link_count), 2);

        simulation.cluster.network.heal();
        run_purchases(&mut simulation, 2, &[])?;
        let relayed_count = sum_reports(&simulation, None, |report| report.aggregated_requests_total);
        run_purchases(&mut simulation, 2, &[])?;
        assert_eq!(sum_reports(&simulation, None, |report| report.aggregated_requests_total), relayed_count);
        assert_eq!(sum_counter(&simulation, |report| report.cut_link_count + report.degradations_total), 0);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn node_that_reaches_only_its_followers_loses_its_leaderships() -> TestResult {
    let mut simulation = start_nodes(18)?;
    for other in list_unrelated_nodes(&simulation, SLOW_NODE) {
        simulation.cluster.network.block_link(SLOW_NODE, other);
        simulation.cluster.network.block_link(other, SLOW_NODE);
    }
    let max_latency = run_purchases(&mut simulation, 10, &[])?;
    println!("max_latency={max_latency:?}");
    assert!(max_latency < MAX_PARTITION_LATENCY);
    assert_eq!(list_degraded_nodes(&mut simulation)?, [(SLOW_NODE, Degradation::CutLinks)]);
    assert_eq!(get_report(&simulation, SLOW_NODE).leader_count, 0);
    simulation.cluster.network.heal();
    simulation.run_for(10 * SECOND)?;
    assert!(get_report(&simulation, SLOW_NODE).leader_count > 0);
    assert_eq!(sum_counter(&simulation, |report| report.degradations_total), 1);
    simulation.verify()
}

#[test]
fn purchases_take_at_most_three_seconds_while_links_fail_one_by_one() -> TestResult {
    let options = PeakOptions {
        node_count: 60,
        hot_rate: 360,
        cold_rate: 840,
        seconds: 8,
        fault: Some(PeakFault::PartitionHotLeader),
        spread_seconds: 4,
        ..PeakOptions::default()
    };
    let mut run = run_peak_scenario(0, &options)?;
    assert!(run.get_latency(100, |_| true) < MAX_PARTITION_LATENCY, "{run}");
    run.simulation.verify()
}

pub fn get_status(simulation: &mut Simulation, node: NodeId) -> Result<ClusterStatus, Violation> {
    simulation.request_admin(Route::Node(node), &AdminRequest::Directory(DirectoryRequest::GetStatus))
}

#[test]
fn cut_link_to_the_directory_leader_stops_no_creation_and_gets_no_node_declared_dead() -> TestResult {
    for (node_count, blocked_directions) in [(3, 0..2), (6, 0..2), (6, 0..1), (6, 1..2), (18, 0..2)] {
        let mut options = ClusterOptions::new(node_count);
        options.settings.directory.repair_delay = 4 * SECOND;
        let mut simulation = Simulation::new(1, options);
        simulation.deploy(3)?;
        simulation.run_for(SECOND)?;
        let directory_leader = simulation.locate_timeline(TimelineId::DIRECTORY)?.leader.unwrap();
        let root = if simulation.find_leader(A)? == directory_leader { B } else { A };
        let root_leader = simulation.find_leader(root)?;
        for &(sender, receiver) in
            &[(directory_leader, root_leader), (root_leader, directory_leader)][blocked_directions]
        {
            simulation.cluster.network.block_link(sender, receiver);
        }
        for _ in 0..15 {
            simulation.run_for(SECOND)?;
            let (_, task) = simulation.submit_call(root, vec![Step::CreateVat { replica_count: None }]);
            expect_commit_within(&mut simulation, task, 3 * SECOND)?;
            let status = get_status(&mut simulation, directory_leader)?;
            assert!(status.nodes.iter().all(|node| node.state == MemberState::Active), "node_count={node_count}");
        }
        assert!(get_status(&mut simulation, root_leader)?.nodes.iter().all(|node| node.is_reachable));
        simulation.cluster.network.heal();
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn move_ends_although_the_link_from_the_leader_to_a_destination_is_cut() -> TestResult {
    for (destination_ids, blocked_directions) in
        [([1, 3, 2], 0..2), ([1, 3, 2], 0..1), ([1, 3, 2], 1..2), ([2, 3, 4], 0..2), ([2, 5, 6], 0..2)]
    {
        let mut simulation = Simulation::new(1, ClusterOptions::new(6));
        simulation.deploy(3)?;
        simulation.move_timeline(A, &[1, 3, 4].map(NodeId))?;
        simulation.run_for(5 * SECOND)?;
        assert_eq!(simulation.find_leader(A)?, NodeId(1));
        for &(sender, receiver) in &[(1, 2), (2, 1)][blocked_directions] {
            simulation.cluster.network.block_link(NodeId(sender), NodeId(receiver));
        }
        simulation.run_for(4 * SECOND)?;
        simulation.move_timeline(A, &destination_ids.map(NodeId))?;
        simulation.cluster.network.heal();
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn status_names_a_destination_that_no_replica_reaches() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(7));
    simulation.deploy(3)?;
    simulation.move_timeline(TimelineId::DIRECTORY, &[1, 2, 3].map(NodeId))?;
    let (voters, destination) = ([4, 5, 6].map(NodeId), NodeId(7));
    simulation.move_timeline(A, &voters)?;
    for voter in voters {
        simulation.cluster.network.block_link(voter, destination);
        simulation.cluster.network.block_link(destination, voter);
    }
    let request = DirectoryRequest::MoveTimeline { timeline: A, replicas: [4, 5, 7].map(NodeId).into() };
    simulation.request_admin::<Progress>(Route::AnyNode, &AdminRequest::Directory(request))?;
    let list_blocked_moves = |simulation: &mut Simulation, node| {
        let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
        simulation.request_admin(Route::Node(NodeId(node)), &request).map(|status: ClusterStatus| status.blocked_moves)
    };
    for node in 1..=7 {
        simulation.run_for(5 * SECOND)?;
        assert_eq!(list_blocked_moves(&mut simulation, node)?, [(A, destination)], "node={node}");
    }
    simulation.move_timeline(A, &[4, 5, 1].map(NodeId))?;
    assert_eq!(list_blocked_moves(&mut simulation, 1)?, []);
    simulation.cluster.network.heal();
    simulation.verify()
}
