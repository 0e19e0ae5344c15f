//! The loss of more disks than replication tolerates makes timelines unavailable, and never empty.

use std::{mem, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{
    NodeId, TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest, transaction::TransactionRequest},
};
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::{ClusterOptions, Crash, DataDirectory, WALL_CLOCK_ORIGIN, get_member},
};

use crate::{degradation::get_status, support::*};

/// Restarts `node` on `data_directory`, and returns its previous one.
fn replace_disk(simulation: &mut Simulation, node: NodeId, data_directory: DataDirectory) -> DataDirectory {
    simulation.cluster.crash_node(node, Crash::PowerLoss);
    let previous = mem::replace(&mut simulation.cluster.get_machine(node).data_directory, data_directory);
    simulation.cluster.start_node(node);
    previous
}

/// Commits to `timeline`, and runs `nodes` on a series of empty disks before their own return.
fn lose_disks(
    simulation: &mut Simulation,
    timeline: TimelineId,
    nodes: &[NodeId],
    has_permit: bool,
    rng: &mut SmallRng,
) -> TestResult {
    let (_, task) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
    expect_commit(simulation, task)?;
    let mut disks = Vec::new();
    for &node in nodes {
        simulation.cluster.get_machine(node).has_founding_permit |= has_permit;
        disks.push(replace_disk(simulation, node, DataDirectory::new(rng.random())));
    }
    let (_, task) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
    for _ in 0..4 {
        simulation.run_for(Duration::from_millis(rng.random_range(1..1500)))?;
        let node = nodes[rng.random_range(0..nodes.len())];
        if rng.random() {
            replace_disk(simulation, node, DataDirectory::new(rng.random()));
        } else {
            simulation.cluster.crash_node(node, Crash::PowerLoss);
            simulation.cluster.start_node(node);
        }
    }
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.clients.get_task(task).result, None, "nodes={nodes:?}");
    // An empty cluster has no code, so it would not have answered the call either.
    if nodes.len() == simulation.cluster.list_nodes().count() {
        let reports = nodes.iter().map(|&node| simulation.cluster.get_report(node).unwrap());
        assert_eq!(reports.map(|report| report.replication.replica_count).max(), Some(0));
    }

    nodes.iter().zip(disks).for_each(|(&node, disk)| drop(replace_disk(simulation, node, disk)));
    simulation.verify()?;
    assert_eq!(get_length(simulation, timeline, 0)?, 2);
    Ok(())
}

#[test]
fn nodes_that_have_all_lost_their_disks_do_not_found_the_cluster_again() -> TestResult {
    for (seed, node_count) in (0..20).zip([1, 2, 3, 5, 9].into_iter().cycle()) {
        let mut simulation = Simulation::new(seed, ClusterOptions::new(node_count));
        simulation.deploy(3)?;
        let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
        lose_disks(&mut simulation, A, &nodes, false, &mut SmallRng::seed_from_u64(seed))?;
    }
    Ok(())
}

/// With `has_permit`, the machines were installed again from the first copy of their configuration.
#[test]
fn vat_whose_replicas_have_all_lost_their_disks_is_not_created_again() -> TestResult {
    for (seed, timeline) in (0..12).zip([A, B, C].into_iter().cycle()) {
        let mut simulation = start_cluster()?;
        let (nodes, has_permit) = (simulation.clients.placement[timeline.0 as usize].clone(), seed % 2 == 0);
        lose_disks(&mut simulation, timeline, &nodes, has_permit, &mut SmallRng::seed_from_u64(seed))?;
    }
    Ok(())
}

#[test]
fn founding_completes_after_a_power_loss_of_all_nodes_at_any_time() -> TestResult {
    for (node_count, delay_ms) in [1, 3].into_iter().flat_map(|count| (0..60).map(move |delay_ms| (count, delay_ms))) {
        let mut simulation = Simulation::new(delay_ms, ClusterOptions::new(node_count));
        simulation.run_for(Duration::from_millis(delay_ms))?;
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.crash_node(node, Crash::PowerLoss);
        }
        if node_count == 3 {
            replace_disk(&mut simulation, NodeId(1 + delay_ms as u32 % 3), DataDirectory::new(delay_ms));
        }
        simulation.end_faults();
        simulation.deploy(3)?;
        simulation.verify()?;
    }
    Ok(())
}

/// Two nodes share no timeline, so they compare their clocks only when they connect.
#[test]
fn timer_fires_after_growth_from_one_node_and_a_correction_of_the_clock() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(1));
    simulation.deploy(1)?;
    let handler = simulation.generator.create_program(vec![append(A, 1)]);
    let send = vatline_simulator::workload::Step::Send {
        sender: get_field(A, 10).object,
        destination: A,
        delay_ms: 2_000,
        handler,
    };
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit(&mut simulation, task)?;
    simulation.set_wall_clock_origin(NodeId(1), WALL_CLOCK_ORIGIN - Duration::from_secs(3600));
    let node = simulation.cluster.add_machine();
    simulation.cluster.start_node(node);
    let request = AdminRequest::Directory(DirectoryRequest::AddNode(get_member(node)));
    let _: serde_json::Value = simulation.request_admin(Route::AnyNode, &request)?;
    simulation.run_for(Duration::from_secs(10))?;
    simulation.set_wall_clock_origin(NodeId(1), WALL_CLOCK_ORIGIN);
    simulation.run_for(Duration::from_secs(12))?;
    assert_eq!(get_length(&mut simulation, A, 1)?, 1);
    simulation.verify()
}

#[test]
fn vat_beyond_the_map_is_added_for_a_transaction_but_not_for_an_operator() -> TestResult {
    let mut simulation = start_cluster()?;
    let timeline_count = get_status(&mut simulation, NodeId(1))?.timeline_count;
    let timeline = TimelineId(timeline_count + 1100);
    let request = TransactionRequest::ListDeadLetters { timeline: Some(timeline), limit: 1, after_id: None };
    simulation.submit_admin(Route::AnyNode, &AdminRequest::Transaction(request));
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(get_status(&mut simulation, NodeId(1))?.timeline_count, timeline_count);

    let (_, task) = simulation.submit_call(A, vec![read(timeline, 0), append(A, 0)]);
    expect_commit(&mut simulation, task)?;
    assert_eq!(get_status(&mut simulation, NodeId(1))?.timeline_count, timeline.0 + 1);
    Ok(())
}
