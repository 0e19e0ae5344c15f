//! How soon a cluster stops using failed nodes, and that it keeps using healthy ones.

use std::{ops::Range, time::Duration};

use vatline_model::TimelineId;
use vatline_simulator::{
    Simulation,
    cluster::ClusterOptions,
    measure_seeds,
    scenario::{PeakFault, PeakOptions, PeakRun, RequestKind, run_peak_scenario},
};

use crate::{stream_faults::*, streams::*, support::*};

fn create_options(node_count: u32, fault: PeakFault, seconds: u32) -> PeakOptions {
    PeakOptions {
        node_count,
        hot_rate: 150,
        cold_rate: 250,
        single_rate: 400,
        seconds,
        fault: Some(fault),
        has_real_client_timeouts: true,
        ..PeakOptions::default()
    }
}

fn get_purchase_latency(run: &PeakRun, percent: usize, offsets: Range<Duration>) -> Duration {
    run.get_latency(percent, |sample| {
        matches!(sample.kind, RequestKind::HotPurchase | RequestKind::ColdPurchase) && offsets.contains(&sample.offset)
    })
}

/// Returns the purchases' p99 from 3 s after the pause, divided by that before it.
fn measure_paused_zone(seed: u64, node_count: u32, shard_count: u8) -> f64 {
    let options =
        PeakOptions { shard_count: Some(shard_count), ..create_options(node_count, PeakFault::PauseHotZone, 6) };
    let mut run = run_peak_scenario(seed, &options).unwrap();
    println!("{run}");
    let before = get_purchase_latency(&run, 99, SECOND / 2..PeakOptions::FAULT_OFFSET - SECOND / 4);
    let after = get_purchase_latency(&run, 99, PeakOptions::FAULT_OFFSET + 3 * SECOND..Duration::MAX);
    assert!(get_purchase_latency(&run, 100, Duration::ZERO..Duration::MAX) < 2 * SECOND);
    assert!(run.samples.iter().all(|sample| sample.is_successful));
    run.simulation.verify().unwrap();
    after.div_duration_f64(before)
}

const MAX_LATENCY_RATIO: f64 = 1.5;

#[test]
fn purchases_return_to_their_latency_while_a_zone_is_paused() {
    let ratio = measure_paused_zone(0, 90, 1);
    assert!((0.5..MAX_LATENCY_RATIO).contains(&ratio), "ratio={ratio}");
}

/// About half of all seeds miss `MAX_LATENCY_RATIO`, which is the next test's known issue.
#[test]
fn purchases_return_to_their_latency_while_a_zone_with_shards_is_paused() {
    let ratios = measure_seeds(0..8, |seed| measure_paused_zone(seed, 24, 4));
    let passing_count = ratios.iter().filter(|&&ratio| ratio < MAX_LATENCY_RATIO).count();
    assert!(passing_count >= 2 && ratios.iter().all(|ratio| (0.5..2.5).contains(ratio)), "ratios={ratios:?}");
}

#[test]
#[should_panic(expected = "ratio=")]
fn known_issue_purchases_return_to_their_latency_on_any_seed_while_a_zone_with_shards_is_paused() {
    for seed in 0..16 {
        let ratio = measure_paused_zone(seed, 24, 4);
        assert!(ratio < MAX_LATENCY_RATIO, "seed={seed} ratio={ratio}");
    }
}

#[test]
fn purchases_take_less_than_1_s_when_the_hot_leader_is_paused() -> TestResult {
    for seed in 0..3 {
        let mut run = run_peak_scenario(seed, &create_options(24, PeakFault::PauseHotLeader, 4))?;
        let latency = get_purchase_latency(&run, 100, Duration::ZERO..Duration::MAX);
        assert!(latency < SECOND, "seed={seed} latency={latency:?}");
        assert!(run.samples.iter().all(|sample| sample.is_successful));
        run.simulation.verify()?;
    }
    Ok(())
}

/// The node's peer reports it, and the directory's direct pings are lost or their answers are.
#[test]
fn node_with_cut_links_to_a_peer_and_the_directory_is_not_avoided() -> TestResult {
    for (is_output_cut, is_input_cut) in [(true, true), (true, false), (false, true)] {
        println!("is_output_cut={is_output_cut} is_input_cut={is_input_cut}");
        let mut simulation = Simulation::new(1, ClusterOptions::new(11));
        let [root, target] = [1, 2].map(TimelineId);
        simulation.deploy(2)?;
        let directory_nodes = get_replicas(&simulation, DIRECTORY);
        let nodes: Vec<_> = simulation.cluster.list_nodes().filter(|node| !directory_nodes.contains(node)).collect();
        simulation.move_timeline(target, &nodes[..3])?;
        simulation.move_timeline(root, &nodes[3..])?;
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.find_leader(target)?, nodes[0]);
        simulation.find_leader(root)?;
        for peer in [nodes[1], get_first_leader(&simulation, DIRECTORY)] {
            is_output_cut.then(|| simulation.cluster.network.block_link(nodes[0], peer));
            is_input_cut.then(|| simulation.cluster.network.block_link(peer, nodes[0]));
        }
        let tasks = submit_calls(&mut simulation, 300, 20 * MILLISECOND, |index| {
            (root, vec![append(root, index), append(target, index)])
        });
        // That is less than the delay of a probe.
        expect_commits_within(&mut simulation, &tasks, 50 * MILLISECOND)?;
        let report = simulation.cluster.get_report(nodes[1]).unwrap();
        assert!(report.replication.suspicions_total > 0);
        assert_eq!((report.directory.unreachable_node_count, simulation.find_leader(target)?), (0, nodes[0]));
        simulation.verify()?;
    }
    Ok(())
}
