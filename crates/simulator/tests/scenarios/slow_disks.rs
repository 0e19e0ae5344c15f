//! A cluster whose disks are all slow commits slowly.

use std::time::Duration;

use vatline_model::TimelineId;
use vatline_simulator::{Simulation, checker::Violation, cluster::Crash};

use crate::{idle_vats::start_idle_cluster, large_commits::create_large_send, support::*};

const SYNC_DELAYS_MS: [u64; 4] = [800, 1150, 1600, 4000];

fn start_slow_cluster(sync_delay: Duration) -> Result<Simulation, Violation> {
    slow_down_disks(start_cluster()?, sync_delay, &[A, B])
}

fn slow_down_disks(
    mut simulation: Simulation,
    sync_delay: Duration,
    active_timelines: &[TimelineId],
) -> Result<Simulation, Violation> {
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.get_machine(node).sync_delay = sync_delay;
    }
    // The first slow sync of a node can pass for a stall.
    for _ in 0..20 {
        for &timeline in active_timelines {
            simulation.submit_call(timeline, vec![append(timeline, 1)]);
        }
        simulation.run_for(sync_delay)?;
    }
    Ok(simulation)
}

fn verify_stable_leaders(mut simulation: Simulation, sync_delay: Duration) -> TestResult {
    let count_elections = |simulation: &Simulation| -> u64 {
        let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
        reports.map(|report| report.replication.elections_total).sum()
    };
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.start_node(node));
    simulation.run_for(60 * sync_delay)?;
    let election_count = count_elections(&simulation);
    simulation.run_for(20 * sync_delay)?;
    assert_eq!(count_elections(&simulation), election_count, "sync_delay={sync_delay:?}");
    // The queries of the checkers have a timeout of 5 s.
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.get_machine(node).sync_delay = Duration::ZERO);
    simulation.verify()
}

#[test]
fn calls_over_two_vats_commit_within_a_few_syncs() -> TestResult {
    for sync_delay in SYNC_DELAYS_MS.map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        for object_index in 2..7 {
            let (_, task) = simulation.submit_call(A, vec![append(A, object_index), append(B, object_index)]);
            expect_commit_within(&mut simulation, task, 8 * sync_delay)?;
        }
        verify_stable_leaders(simulation, sync_delay)?;
    }
    Ok(())
}

#[test]
fn failover_takes_a_few_syncs() -> TestResult {
    for sync_delay in SYNC_DELAYS_MS.map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        let leader = simulation.find_leader(A)?;
        simulation.cluster.crash_node(leader, Crash::PowerLoss);
        simulation.run_for(12 * sync_delay)?;
        let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
        expect_commit_within(&mut simulation, task, 4 * sync_delay)?;
        verify_stable_leaders(simulation, sync_delay)?;
    }
    Ok(())
}

#[test]
fn election_of_an_idle_vat_only_delays_a_call() -> TestResult {
    for sync_delay in [400, 800, 1600].map(Duration::from_millis) {
        let mut simulation = slow_down_disks(start_idle_cluster()?, sync_delay, &[A])?;
        simulation.clients.use_real_timeouts();
        let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0), append(C, 0)]);
        expect_commit_within(&mut simulation, task, 30 * sync_delay)?;
    }
    Ok(())
}

#[test]
fn large_call_commits_in_its_first_attempt() -> TestResult {
    let sync_delay = Duration::from_millis(500);
    let mut simulation = start_slow_cluster(sync_delay)?;
    let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
    let initial_count = count_attempts(&simulation);
    let mut steps = Vec::from_iter((0..60).map(|_| create_large_send(&mut simulation, B)));
    steps.push(append(A, 2));
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit_within(&mut simulation, task, 150 * sync_delay)?;
    assert_eq!(count_attempts(&simulation) - initial_count, 1);
    Ok(())
}
