//! Rows that are only on disk are read by other threads.

use std::time::Duration;

use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::{ClusterOptions, ColdReads, Crash},
};

use crate::support::*;

/// Returns a cluster whose caches are empty, and which has two objects in each of `A` and `B`.
fn start_cold_cluster(node_count: u32) -> Result<Simulation, Violation> {
    let mut options = ClusterOptions::new(node_count);
    options.cold_reads = Some(ColdReads { max_read_time: Duration::from_millis(10), cached_read_count: 1000 });
    options.settings.replication.checkpoint_interval = Duration::from_millis(100);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(3)?;
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(A, 1), append(B, 0), append(B, 1)]);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(3))?;
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.start_node(node));
    simulation.run_for(Duration::from_secs(3))?;
    Ok(simulation)
}

/// Returns the numbers of background reads and of blocking reads.
fn count_reads(simulation: &Simulation) -> (u64, u64) {
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    reports.fold((0, 0), |(background_count, blocking_count), report| {
        (
            background_count + report.replication.background_reads_total,
            blocking_count + report.replication.blocking_reads_total,
        )
    })
}

#[test]
fn calls_and_queries_read_no_file_on_the_protocol_thread() -> TestResult {
    for (node_count, is_query) in [(1, false), (1, true), (9, false), (9, true)] {
        let mut simulation = start_cold_cluster(node_count)?;
        let (background_count, blocking_count) = count_reads(&simulation);
        if is_query {
            simulation.run_query(A, vec![read(A, 0), read(A, 1), read(B, 0), read(B, 1)])?;
        } else {
            let (_, task) = simulation.submit_call(A, vec![append(A, 0), read(A, 1), append(B, 0), read(B, 1)]);
            expect_commit(&mut simulation, task)?;
        }
        let counts = count_reads(&simulation);
        assert!(counts.0 >= background_count + 4, "node_count={node_count}, is_query={is_query}");
        assert_eq!(counts.1, blocking_count, "node_count={node_count}, is_query={is_query}");
        simulation.verify()?;
    }
    Ok(())
}
