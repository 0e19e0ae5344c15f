//! Transactions that are sent, validated and applied in parts.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{MemoryBudget, TimelineId, Timestamp, TurnEffect, TurnView, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    cluster::{ClusterOptions, Crash},
    workload::{Set, Step},
};

use crate::support::*;

/// Returns a timer of 200 KB in `timeline`.
pub fn create_large_send(simulation: &mut Simulation, timeline: TimelineId) -> Step {
    let handler = simulation.generator.create_program(vec![Step::Throw; 200_000]);
    simulation.generator.throwing_handlers.push(handler.id);
    Step::Send { sender: get_field(timeline, 0).object, destination: timeline, delay_ms: 3000, handler }
}

#[test]
fn a_large_attempt_has_bounded_frames_and_outlasts_the_recovery_timeout() -> TestResult {
    let mut simulation =
        start_cluster_with(|settings| settings.transaction.recovery_timeout = Duration::from_millis(5))?;
    let count_recoveries =
        |simulation: &mut Simulation| sum_reports(simulation, None, |report| report.recoveries_total);
    let initial_count = count_recoveries(&mut simulation);
    let steps = (0..80).map(|_| create_large_send(&mut simulation, B)).collect();
    let (_, task) = simulation.submit_call(A, steps);
    simulation.cluster.captured_frames = Some(Vec::new());
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    let max_frame_bytes =
        simulation.cluster.captured_frames.take().unwrap().iter().map(|frame| frame.bytes.len()).max();
    assert!(max_frame_bytes < Some(2 << 20), "max_frame_bytes={max_frame_bytes:?}");
    assert_eq!(count_recoveries(&mut simulation), initial_count);
    simulation.verify()
}

/// With the smaller budget, each upload alone exceeds the bound.
#[test]
fn concurrent_uploads_above_the_bound_of_their_receiver_commit_in_turn() -> TestResult {
    for (limit_bytes, is_retry_expected) in [(1 << 30, false), (64 << 20, true)] {
        let mut simulation =
            start_cluster_with(|settings| settings.transaction.memory = MemoryBudget::new(limit_bytes, || 0))?;
        let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
        let initial_count = count_attempts(&simulation);
        let tasks = [(A, 0..8000), (C, 8000..16_000)].map(|(root, elements)| {
            let steps = elements.map(|element| Step::Insert { set: Set::Rows(B), element });
            simulation.submit_call(root, steps.collect()).1
        });
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 2]);
        assert_eq!(count_attempts(&simulation) - initial_count > 2, is_retry_expected);
    }
    Ok(())
}

/// The budget has room for ten commits of 400 KB, and the call of 6 MB fits beside none.
#[test]
fn large_call_commits_while_smaller_ones_keep_overlapping() -> TestResult {
    let mut simulation =
        start_cluster_with(|settings| settings.transaction.memory = MemoryBudget::new(64 << 20, || 0))?;
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.get_machine(node).sync_delay = Duration::from_millis(50);
    }
    let submit_call = |simulation: &mut Simulation, send_count| {
        let steps = (0..send_count).map(|_| create_large_send(simulation, B)).collect();
        simulation.submit_call(A, steps).1
    };
    let mut large_task = None;
    for step in 0..30 {
        submit_call(&mut simulation, 2);
        simulation.run_for(Duration::from_millis(100))?;
        large_task = large_task.or_else(|| (step == 2).then(|| submit_call(&mut simulation, 30)));
    }
    expect_commit_within(&mut simulation, large_task.unwrap(), Duration::from_millis(1))
}

#[test]
fn orphaned_prepare_of_a_large_attempt_ends_within_1500_ms() -> TestResult {
    for is_restarted in [false, true] {
        let mut simulation = start_cluster()?;
        let leader = simulation.find_leader(B)?;
        let steps: Vec<_> = (0..80).map(|_| create_large_send(&mut simulation, B)).collect();
        simulation.submit_call(B, [steps, vec![append(A, 0)]].concat());
        let count_prepared =
            |simulation: &Simulation| sum_reports(simulation, Some(leader), |report| report.prepared_count);
        assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) == 1)?);
        simulation.cluster.crash_node(leader, Crash::Process);
        if is_restarted {
            simulation.cluster.start_node(leader);
        }
        let start = simulation.time();
        assert!(
            simulation.run_until(TIMEOUT, |simulation| sum_reports(simulation, None, |report| report
                .oldest_prepare_age_ms)
                + 100
                < (simulation.time() - start).as_millis() as u64)?
        );
        let lock_time = simulation.time() - start;
        assert!(lock_time < Duration::from_millis(1500), "lock_time={lock_time:?}");
    }
    Ok(())
}

/// A conflicting call arrives, and the leader that applies the parts fails, after each frame in turn.
#[test]
fn a_footprint_in_parts_commits_atomically() -> TestResult {
    for (timeline, frame_count) in [A, B].into_iter().flat_map(|timeline| (0..60).map(move |count| (timeline, count))) {
        let mut simulation = start_cluster_with(|settings| {
            (settings.transaction.max_step_cost, settings.replication.fragment_bytes) = (4, 100);
        })?;
        let (leader, last_count) =
            (simulation.find_leader(timeline)?, simulation.cluster.network.frame_count() + frame_count);
        let appends = (0..8).map(|index| append(timeline, index));
        let (_, task) = simulation.submit_call(A, [Step::ExceedBudget].into_iter().chain(appends).collect());
        simulation.run_until(TIMEOUT, |simulation| simulation.cluster.network.frame_count() >= last_count)?;
        simulation.submit_call(timeline, vec![append(timeline, 0), read(timeline, 7)]);
        simulation.cluster.crash_node(leader, Crash::Process);
        expect_commit(&mut simulation, task)?;
        for index in 1..8 {
            assert_eq!(get_length(&mut simulation, timeline, index)?, 1, "frame_count={frame_count}");
        }
        simulation.verify()?;
    }
    Ok(())
}

/// Returns the number of additions in the record of `timeline`. Each must start at its counter's last recorded total.
fn check_recorded_additions(simulation: &mut Simulation, timeline: TimelineId) -> usize {
    let leader = simulation.find_leader(timeline).unwrap();
    let replicator = simulation.cluster.get_machine(leader).get_node().unwrap().replicator();
    let history = replicator.copy_recent_history(timeline, 0, Timestamp(0), usize::MAX).unwrap();
    let batches = history.sealed_runs.iter().chain([&history.open_run]).flat_map(|run| run.turn_batches());
    let (mut totals, mut owner, mut addition_count) = (BTreeMap::new(), None, 0);
    for effect in batches.flat_map(|batch| TurnView::decode_all(batch.turns)).flat_map(|turn| turn.decode_details().1) {
        match effect {
            TurnEffect::Object { object, .. } => owner = Some(object),
            TurnEffect::Addition { previous, delta, .. } => {
                assert_eq!(totals.insert(owner, previous + delta).unwrap_or(0), previous, "object={owner:?}");
                addition_count += 1;
            }
            _ => {}
        }
    }
    addition_count
}

/// Additions do not conflict, so small calls add to counters of both the applied and the unapplied parts.
#[test]
fn recorded_counter_totals_are_consecutive_around_a_footprint_in_parts() -> TestResult {
    for step_count in 1..12 {
        let mut simulation = start_cluster_with(|settings| settings.transaction.max_step_cost = 32)?;
        let leader = simulation.find_leader(A)?;
        let set_bit = |object_index, element| Step::Insert { set: Set::Bits(get_field(A, object_index)), element };
        let steps = [Step::ExceedBudget].into_iter().chain((0..48).map(|index| set_bit(index, 0)));
        let mut tasks = vec![simulation.submit_call(A, steps.collect()).1];
        assert!(simulation.run_until(TIMEOUT, |simulation| {
            sum_reports(simulation, None, |report| report.footprint_parts_total) >= step_count
        })?);
        simulation.cluster.set_paused(leader, true);
        tasks.extend([1, 2].map(|bit| simulation.submit_call(A, vec![set_bit(0, bit), set_bit(47, bit)]).1));
        simulation.run_for(Duration::from_millis(5))?;
        simulation.cluster.set_paused(leader, false);
        tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
        assert_eq!(check_recorded_additions(&mut simulation, A), 48 + 4);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn a_large_attempt_sends_few_parts_ahead_of_their_receiver() -> TestResult {
    let mut simulation = start_cluster()?;
    let receiver = simulation.find_leader(B)?;
    let steps = (0..80).map(|_| create_large_send(&mut simulation, B)).collect();
    let (_, task) = simulation.submit_call(A, steps);
    simulation.cluster.set_paused(receiver, true);
    simulation.cluster.captured_frames = Some(Vec::new());
    simulation.run_for(Duration::from_millis(50))?;
    let frames = simulation.cluster.captured_frames.take().unwrap();
    let sent_bytes: usize =
        frames.iter().filter(|frame| frame.receiver == receiver).map(|frame| frame.bytes.len()).sum();
    assert!((1 << 20..3 << 20).contains(&sent_bytes), "sent_bytes={sent_bytes}");
    simulation.cluster.set_paused(receiver, false);
    expect_commit(&mut simulation, task)?;
    simulation.verify()
}

/// The call of 6 MB leaves no room for another large commit, and the bounds of 8,000 scans make one large.
#[test]
fn inline_call_with_many_keys_is_admitted_as_a_large_commit() -> TestResult {
    for (scan_count, is_large) in [(10, false), (8000, true)] {
        let mut simulation = start_cluster_with(|settings| {
            settings.transaction.memory = MemoryBudget::new(64 << 20, || 0);
            settings.transaction.max_step_cost = 1 << 20;
        })?;
        let receiver = simulation.find_leader(B)?;
        let sends = (0..30).map(|_| create_large_send(&mut simulation, B)).collect();
        simulation.cluster.set_paused(receiver, true);
        let (_, large_task) = simulation.submit_call(A, sends);
        simulation.run_for(Duration::from_millis(20))?;
        let create_scan =
            |start| Step::Scan { timeline: A, start, end: start + 1, limit: 1, is_reverse: false, is_removing: false };
        let scans = (0..scan_count).map(|index| create_scan(2 * index));
        let (_, task) = simulation.submit_call(A, scans.chain([append(A, 1)]).collect());
        simulation.run_for(Duration::from_millis(20))?;
        assert_eq!(simulation.clients.pending_task_count(), 1 + usize::from(is_large), "scan_count={scan_count}");
        simulation.cluster.set_paused(receiver, false);
        assert_eq!(wait_for_errors(&mut simulation, &[large_task, task])?, [None; 2]);
    }
    Ok(())
}

/// A round trip of 400 ms carries one window of parts, which is about 1,000 rows. So the uploads take 8 s and 39 s.
#[test]
fn known_issue_call_whose_upload_takes_over_20_s_does_not_commit() -> TestResult {
    for (row_count, is_commit_expected) in [(20_000, true), (100_000, false)] {
        let options = ClusterOptions { network_latency: Duration::from_millis(200), ..ClusterOptions::new(3) };
        let mut simulation = Simulation::new(1, options);
        simulation.cluster.network.has_jitter = false;
        simulation.deploy(2)?;
        simulation.run_for(Duration::from_secs(5))?;
        let steps = (0..row_count).map(|element| Step::Insert { set: Set::Rows(B), element });
        let (_, task) = simulation.submit_call(A, steps.collect());
        simulation
            .run_until(Duration::from_secs(300), |simulation| simulation.clients.get_task(task).result.is_some())?;
        let is_committed =
            matches!(simulation.clients.get_task(task).result, Some((_, ResponseBody::Committed { .. })));
        assert_eq!(is_committed, is_commit_expected, "row_count={row_count}");
    }
    Ok(())
}
