//! The failure of a saturated hot leader, on machines that pay for each frame.
//!
//! Each test has the smallest of 60, 100 and 125 nodes at which its backlog never drains without relays.

use std::{ops::Range, time::Duration};

use vatline_simulator::scenario::{PeakFault, PeakOptions, RequestKind, run_peak_scenario};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

/// Asserts that hot purchases are about as fast `recovery_seconds` after `fault` as before it.
fn check_recovery(node_count: u32, fault: PeakFault, recovery_seconds: u32) -> TestResult {
    let fault_offset = PeakOptions::FAULT_OFFSET;
    let seconds = fault_offset.as_secs() as u32 + recovery_seconds + 1;
    let options = PeakOptions {
        node_count,
        hot_rate: 1200,
        cold_rate: 0,
        extra_rate: 500,
        seconds,
        fault: Some(fault),
        fault_seconds: None,
        spread_seconds: 0,
        ..PeakOptions::default()
    };
    let mut run = run_peak_scenario(0, &options)?;
    println!("{run}");
    let get_latency = |percent, offsets: Range<Duration>| {
        run.get_latency(percent, |sample| sample.kind == RequestKind::HotPurchase && offsets.contains(&sample.offset))
    };
    for percent in [50, 99] {
        let before = get_latency(percent, fault_offset - SECOND..fault_offset - SECOND / 4);
        let after = get_latency(percent, fault_offset + SECOND * recovery_seconds..Duration::MAX);
        assert!((Duration::from_millis(1)..SECOND / 5).contains(&before), "percent={percent} before={before:?}");
        assert!((before / 2..before * 3 / 2).contains(&after), "percent={percent} before={before:?} after={after:?}");
    }
    assert!(run.samples.iter().all(|sample| sample.is_successful));
    run.simulation.verify()
}

#[test]
fn hot_purchases_return_to_their_latency_after_the_hot_leader_is_killed() -> TestResult {
    check_recovery(125, PeakFault::KillHotLeader, 1)
}

#[test]
fn hot_purchases_return_to_their_latency_after_a_partition_that_spreads() -> TestResult {
    check_spreading_partition(0)
}

#[test]
fn hot_purchases_recover_from_a_spreading_partition_on_a_second_seed() -> TestResult {
    check_spreading_partition(4)
}

#[test]
#[ignore = "the random stream decides which seeds fail"]
#[should_panic(expected = "before=")]
fn known_issue_hot_purchases_recover_from_a_spreading_partition_on_any_seed() {
    (1..=36).for_each(|seed| check_spreading_partition(seed).unwrap());
}

fn check_spreading_partition(seed: u64) -> TestResult {
    let options = PeakOptions {
        node_count: 200,
        hot_rate: 1200,
        cold_rate: 0,
        extra_rate: 500,
        seconds: 9,
        fault: Some(PeakFault::PartitionHotLeader),
        fault_seconds: Some(6),
        spread_seconds: 4,
        ..PeakOptions::default()
    };
    let mut run = run_peak_scenario(seed, &options)?;
    println!("{run}");
    let get_median = |offsets: Range<Duration>| {
        run.get_latency(50, |sample| sample.kind == RequestKind::HotPurchase && offsets.contains(&sample.offset))
    };
    let (before, after) = (get_median(SECOND..2 * SECOND), get_median(7 * SECOND..8 * SECOND));
    assert!((before / 2..before * 3 / 2).contains(&after), "before={before:?} after={after:?}");
    assert!(run.samples.iter().all(|sample| sample.latency < Duration::MAX));
    run.simulation.verify()
}

#[test]
fn hot_purchases_return_to_their_latency_while_the_hot_leader_is_paused() -> TestResult {
    check_recovery(60, PeakFault::PauseHotLeader, 3)
}

/// Acknowledgements and probes multiply the packets of every peer that reaches a saturated node directly.
#[test]
fn hot_leader_and_its_successor_survive_the_packets_of_600_nodes() -> TestResult {
    let options = PeakOptions {
        node_count: 600,
        hot_rate: 1200,
        extra_rate: 500,
        seconds: 6,
        fault: Some(PeakFault::PauseHotLeader),
        packet_loss_percent: Some(0.0),
        ..PeakOptions::default()
    };
    let mut run = run_peak_scenario(0, &options)?;
    println!("{run}");
    assert!(run.get_latency(100, |sample| sample.offset < SECOND) < SECOND);
    assert!(run.get_latency(100, |_| true) < 3 * SECOND);
    assert!(run.get_latency(99, |sample| sample.offset >= 5 * SECOND) < SECOND / 5);
    run.simulation.verify()
}

#[test]
fn small_cluster_relays_nothing_and_batches_the_submissions_of_one_round_trip() -> TestResult {
    let defaults = PeakOptions { core_slowdown: Some(1), round_trip_ms: Some(4), ..PeakOptions::default() };
    let run = run_peak_scenario(0, &PeakOptions { node_count: 12, hot_rate: 4000, seconds: 1, ..defaults })?;
    let cluster = &run.simulation.cluster;
    let reports = Vec::from_iter(cluster.list_nodes().map(|node| cluster.get_report(node).unwrap().transactions));
    assert!(reports.iter().all(|report| report.aggregated_requests_total == 0));
    let report = reports.iter().max_by_key(|report| report.batches_total).unwrap();
    let (member_count, batch_count) = (report.batch_members_total, report.batches_total);
    assert!(member_count >= (10 * batch_count).max(3500), "member_count={member_count} batch_count={batch_count}");
    Ok(())
}

#[test]
fn one_percent_of_lost_packets_at_most_doubles_the_p99() -> TestResult {
    let mut latencies = Vec::new();
    for (loss_percent, max_transport_percent) in [(0.0, 20), (1.0, 25)] {
        let (packet_loss_percent, defaults) = (Some(loss_percent), PeakOptions::default());
        let options = PeakOptions {
            node_count: 24,
            hot_rate: 50,
            cold_rate: 110,
            single_rate: 1840,
            seconds: 4,
            packet_loss_percent,
            ..defaults
        };
        let mut run = run_peak_scenario(0, &options)?;
        latencies.push(run.get_latency(99, |sample| sample.kind != RequestKind::Single));
        let packets = run.simulation.cluster.packets.as_ref().unwrap();
        let transport_percent = 100 * packets.transport_packet_count / packets.data_packet_count;
        assert!(transport_percent <= max_transport_percent, "transport_percent={transport_percent}");
        run.simulation.verify()?;
    }
    assert!(latencies[1] <= 2 * latencies[0], "latencies={latencies:?}");
    Ok(())
}
