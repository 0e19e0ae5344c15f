//! Overload, slow disks and distance, on nodes that pay for each execution.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation, check_seeds,
    clients::TaskId,
    cluster::{ClusterOptions, Processor, ProcessorCosts},
    scenario::{PeakOptions, PeakRun, RequestKind, run_peak_scenario},
    workload::{Field, ObjectAddress, Step},
};

const SECOND: Duration = Duration::from_secs(1);

/// Returns `rate` transactions per second in the proportions of Furlong.
fn create_furlong_mix(node_count: u32, core_slowdown: u32, rate: u32) -> PeakOptions {
    PeakOptions {
        node_count,
        hot_rate: rate * 24 / 1000,
        cold_rate: rate * 56 / 1000,
        single_rate: rate * 92 / 100,
        extra_rate: rate / 100,
        seconds: 12,
        core_slowdown: Some(core_slowdown),
        abandon_refused: true,
        ..PeakOptions::default()
    }
}

/// Counts only the second half of the run, when burst allowances have ended.
fn count_successes(run: &PeakRun, kind: RequestKind) -> usize {
    run.samples
        .iter()
        .filter(|sample| sample.kind == kind && sample.is_successful && sample.offset > 6 * SECOND)
        .count()
}

#[test]
fn each_kind_keeps_80_percent_of_its_commits_at_twice_the_capacity() {
    let runs = [7000, 14_000].map(|rate| run_peak_scenario(1, &create_furlong_mix(9, 20, rate)).unwrap());
    for kind in [RequestKind::Single, RequestKind::HotPurchase, RequestKind::ColdPurchase, RequestKind::Query] {
        let [capacity_count, overload_count] = runs.each_ref().map(|run| count_successes(run, kind));
        assert!(
            overload_count * 10 >= capacity_count * 8,
            "kind={kind:?} capacity_count={capacity_count} overload_count={overload_count}"
        );
    }
}

#[test]
fn each_kind_keeps_80_percent_at_five_times_the_capacity_and_its_p99_is_back_within_2_s() {
    // The load before and after the burst is half of the capacity.
    let options =
        PeakOptions { burst_factor: Some(10), burst_seconds: 5, seconds: 11, ..create_furlong_mix(9, 20, 3000) };
    check_seeds("the p99 has not returned", || {
        let run = run_peak_scenario(1, &options)?;
        for kind in [RequestKind::Single, RequestKind::HotPurchase, RequestKind::ColdPurchase, RequestKind::Query] {
            let counts = run.count_successes(kind);
            let (capacity_rate, burst_rate) = (counts[0] + counts[1], counts[3..7].iter().sum::<usize>() / 4);
            assert!(burst_rate * 10 >= capacity_rate * 8, "kind={kind:?} counts={counts:?}");
        }
        let [before, after] = [0, 9].map(|second| {
            let offsets = SECOND * second..SECOND * (second + 2);
            run.get_latency(99, |sample| offsets.contains(&sample.offset))
        });
        assert!(after <= before * 4, "before={before:?} after={after:?}");
        assert!(after <= before * 3 / 2, "the p99 has not returned: before={before:?} after={after:?}");
        Ok(())
    })
    .unwrap();
}

#[test]
#[ignore = "fails for a known issue, after a minute"]
fn known_issue_each_kind_keeps_80_percent_for_20_s_at_five_times_the_capacity() {
    let options =
        PeakOptions { burst_factor: Some(5), burst_seconds: 20, seconds: 22, ..create_furlong_mix(9, 20, 7000) };
    let run = run_peak_scenario(1, &options).unwrap();
    for kind in [RequestKind::Single, RequestKind::HotPurchase, RequestKind::ColdPurchase, RequestKind::Query] {
        let counts = run.count_successes(kind);
        let (capacity_rate, burst_rate) = ((counts[0] + counts[1]) / 2, counts[2..].iter().sum::<usize>() / 20);
        assert!(burst_rate * 10 >= capacity_rate * 8, "kind={kind:?} counts={counts:?}");
    }
}

fn assert_no_refusal(options: PeakOptions) {
    let run = run_peak_scenario(1, &options).unwrap();
    let cluster = &run.simulation.cluster;
    let reports = cluster.list_nodes().filter_map(|node| cluster.get_report(node));
    let refused_count: u64 = reports.map(|report| report.transactions.overloaded_total).sum();
    let failure_count = run.samples.iter().filter(|sample| !sample.is_successful).count();
    assert_eq!((refused_count, failure_count), (0, 0));
}

#[test]
fn nothing_is_refused_below_the_capacity_with_syncs_of_10_ms() {
    assert_no_refusal(PeakOptions { sync_delay_ms: 10, ..create_furlong_mix(3, 1, 5000) });
}

#[test]
fn nothing_is_refused_below_the_capacity_with_syncs_of_60_ms() {
    assert_no_refusal(PeakOptions { sync_delay_ms: 60, ..create_furlong_mix(3, 1, 5000) });
}

#[test]
fn nothing_is_refused_below_the_capacity_with_round_trips_of_70_ms() {
    // The clients repeat a request whose leader has moved.
    let mix = create_furlong_mix(9, 1, 20_000);
    assert_no_refusal(PeakOptions { round_trip_ms: Some(70), seconds: 4, abandon_refused: false, ..mix });
}

/// For one second, sends `rate` payments to 10 to 20 accounts. Hot account `n` is in one of `2^n` payments, and one request
/// in 20 is followed by a withdrawal from a hot account and by an audit of all of them.
fn submit_wide_payments(simulation: &mut Simulation, timelines: &[TimelineId], rate: u32) -> Vec<TaskId> {
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    let get_account = |timeline, index| Field { object: ObjectAddress { timeline, index }, index: 0 };
    let hot_accounts = Vec::from_iter(timelines[..8].iter().map(|&timeline| get_account(timeline, 0)));
    let submit_payment = |index| {
        let (time, width) = (cluster.time() + SECOND * index / rate, rng.random_range(10..=20));
        let mut accounts =
            Vec::from_iter((0..width).map(|_| get_account(*timelines.choose(rng).unwrap(), rng.random_range(1..=255))));
        accounts.extend((0..8).filter(|rank| rng.random_ratio(1, 2 << rank)).map(|rank| hot_accounts[rank]));
        if index % 20 == 0 {
            let account = *hot_accounts.choose(rng).unwrap();
            let withdrawal = generator.create_program(vec![Step::Append(account)]);
            clients.submit_call(cluster, time, account.object.timeline, &withdrawal);
            let audit = generator.create_program(hot_accounts.iter().copied().map(Step::Read).collect());
            clients.submit_call(cluster, time, account.object.timeline, &audit);
        }
        let payment = generator.create_program(accounts.iter().copied().map(Step::Append).collect());
        clients.submit_call(cluster, time, accounts[0].object.timeline, &payment)
    };
    (0..rate).map(submit_payment).collect()
}

#[test]
fn wide_payments_keep_80_percent_of_their_commits_in_a_burst_of_retrying_callers() {
    let mut simulation = Simulation::new(1, ClusterOptions::new(9));
    simulation.deploy(u32::MAX).unwrap();
    simulation.run_for(SECOND).unwrap();
    let timelines = simulation.generator.list_all_timelines();
    timelines.iter().for_each(|&timeline| _ = simulation.find_leader(timeline).unwrap());
    (simulation.clients.are_nodes_pinged, simulation.cluster.are_requests_pipelined) = (true, true);
    let start = simulation.time();
    for node in simulation.cluster.list_nodes() {
        let processor = Processor::new(simulation.rng.random(), start);
        simulation.cluster.get_machine(node).processor.insert(processor).costs = ProcessorCosts::for_large_machine(10);
    }
    let rates = [400, 400, 800, 800, 800, 800, 400, 400];
    let mut tasks = Vec::new();
    for rate in rates {
        tasks.extend(submit_wide_payments(&mut simulation, &timelines, rate));
        simulation.run_for(SECOND).unwrap();
    }
    let mut commit_counts = rates.map(|_| 0);
    for task in tasks {
        if let Some((time, ResponseBody::Committed { .. })) = simulation.clients.get_task(task).result {
            commit_counts[(time - start).as_secs() as usize] += 1;
        }
    }
    assert!(commit_counts[1] >= 380, "the first rate exceeds the capacity: commit_count={}", commit_counts[1]);
    assert!(commit_counts[2..].iter().all(|&count| count >= 320), "commit_counts={commit_counts:?}");
}

#[test]
#[should_panic(expected = "the p99 has not returned")]
fn known_issue_p99_is_back_within_2_s_on_every_seed() {
    let options =
        PeakOptions { burst_factor: Some(10), burst_seconds: 5, seconds: 11, ..create_furlong_mix(9, 20, 3000) };
    vatline_simulator::repeat_scenario(|| {
        let run = run_peak_scenario(1, &options).unwrap();
        let [before, after] = [0, 9].map(|second| {
            let offsets = SECOND * second..SECOND * (second + 2);
            run.get_latency(99, |sample| offsets.contains(&sample.offset))
        });
        assert!(after <= before * 3 / 2, "the p99 has not returned: before={before:?} after={after:?}");
    });
}
