//! Which losses leave no lock in a healthy timeline, and how soon the cluster returns to its rate.

use std::time::Duration;

use rand::seq::IndexedRandom;
use vatline_model::{ErrorCode, NodeId, TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::TaskId,
    cluster::{ClusterOptions, Crash},
    workload::{Set, Step},
};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const DIRECTORY: TimelineId = TimelineId::DIRECTORY;

/// Calls `interrupt` at each step of a call on `A` that writes `participants`, with the majority of `lost_timeline`.
fn sweep_attempt(
    participants: &[TimelineId],
    lost_timeline: TimelineId,
    mut interrupt: impl FnMut(&mut Simulation, [NodeId; 2]) -> TestResult,
) -> TestResult {
    for delay_us in (1000..9000).step_by(700) {
        let mut simulation = start_cluster()?;
        let lost_nodes = simulation.move_to_exclusive_majority(lost_timeline)?;
        let steps: Vec<_> = participants.iter().map(|&timeline| append(timeline, 0)).collect();
        // The first call corrects the routes that the move has outdated.
        let (_, task) = simulation.submit_call(A, steps.clone());
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_millis(500))?;
        simulation.submit_call(A, steps);
        simulation.run_for(Duration::from_micros(delay_us))?;
        interrupt(&mut simulation, lost_nodes)?;
        simulation.verify()?;
    }
    Ok(())
}

fn cut_power(simulation: &mut Simulation, lost_nodes: [NodeId; 2], restarted_nodes: &[NodeId]) {
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    for &node in restarted_nodes.iter().filter(|node| !lost_nodes.contains(node)) {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.start_node(node);
    }
}

fn write_object(simulation: &mut Simulation, timeline: TimelineId) -> Result<Option<ErrorCode>, Violation> {
    let (_, task) = simulation.submit_call(timeline, vec![append(timeline, 0)]);
    Ok(wait_for_errors(simulation, &[task])?[0])
}

fn sweep_timeline_and_process(participants: &[TimelineId]) -> TestResult {
    for (&lost_timeline, node_index) in participants.iter().flat_map(|id| (0..9).map(move |index| (id, index))) {
        sweep_attempt(participants, lost_timeline, |simulation, lost_nodes| {
            let restarted_node = simulation.cluster.list_nodes().nth(node_index).unwrap();
            cut_power(simulation, lost_nodes, &[restarted_node]);
            simulation.run_for(Duration::from_secs(2))?;
            assert_eq!(sum_reports(simulation, None, |report| report.prepared_count), 0);
            for &timeline in participants.iter().filter(|&&timeline| timeline != lost_timeline) {
                assert_eq!(write_object(simulation, timeline)?, None);
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn two_participants_unlock_within_2_s_after_the_loss_of_any_timeline_and_any_process() -> TestResult {
    sweep_timeline_and_process(&[A, B])
}

#[test]
fn three_participants_unlock_within_2_s_after_the_loss_of_any_timeline_and_any_process() -> TestResult {
    sweep_timeline_and_process(&[A, B, C])
}

/// The votes and the acceptances each take 85 ms. Their sum exceeds the timeout of 100 ms with its greatest jitter.
#[test]
fn attempt_is_not_recovered_while_each_phase_ends_within_the_recovery_timeout() -> TestResult {
    let mut simulation =
        start_cluster_with(|settings| settings.transaction.recovery_timeout = Duration::from_millis(100))?;
    let slow_nodes = simulation.move_to_exclusive_majority(B)?;
    let count_recoveries = |simulation: &Simulation| sum_reports(simulation, None, |report| report.recoveries_total);
    // The first call corrects the routes that the move has outdated.
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
    expect_commit(&mut simulation, task)?;
    // A vote that waits for the sync of another record takes twice as long.
    let mut logged_bytes = 0;
    while std::mem::replace(&mut logged_bytes, simulation.cluster.logged_bytes) < logged_bytes {
        simulation.run_for(SECOND)?;
    }
    let (initial_count, started_at) = (count_recoveries(&simulation), simulation.time());
    slow_nodes.into_iter().for_each(|node| simulation.cluster.get_machine(node).sync_delay = Duration::from_millis(85));
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
    expect_commit(&mut simulation, task)?;
    let latency = simulation.clients.get_task(task).result.as_ref().unwrap().0 - started_at;
    assert!(latency > Duration::from_millis(170), "latency={latency:?}");
    simulation.run_for(SECOND)?;
    assert_eq!(count_recoveries(&simulation), initial_count);
    simulation.verify()
}

#[test]
fn call_commits_although_each_vote_outlasts_the_recovery_timeout() -> TestResult {
    let mut simulation =
        start_cluster_with(|settings| settings.transaction.recovery_timeout = Duration::from_millis(100))?;
    for node in simulation.move_to_exclusive_majority(B)? {
        simulation.cluster.get_machine(node).sync_delay = Duration::from_millis(140);
    }
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
    expect_commit_within(&mut simulation, task, 3 * SECOND)?;
    assert!(sum_reports(&simulation, None, |report| report.recoveries_total) > 0);
    simulation.verify()
}

fn count_prepared(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.prepared_count)
}

fn has_majority(simulation: &Simulation, timeline: TimelineId, lost_nodes: &[NodeId]) -> bool {
    let replicas = &simulation.clients.placement[timeline.0 as usize];
    2 * replicas.iter().filter(|node| !lost_nodes.contains(node)).count() > replicas.len()
}

/// All nodes lose power, and all but `lost_nodes` restart.
fn restart_without(simulation: &mut Simulation, lost_nodes: &[NodeId]) {
    let nodes = Vec::from_iter(simulation.cluster.list_nodes());
    nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    nodes.iter().filter(|node| !lost_nodes.contains(node)).for_each(|&node| simulation.cluster.start_node(node));
}

/// Returns the number of recovery steps that unlocked `timelines`.
fn expect_unlocked_within_3_s(simulation: &mut Simulation, timelines: &[TimelineId]) -> Result<u64, Violation> {
    simulation.run_for(3 * SECOND)?;
    assert_eq!(count_prepared(simulation), 0);
    for &timeline in timelines {
        assert_eq!(write_object(simulation, timeline)?, None);
    }
    Ok(sum_reports(simulation, None, |report| report.recoveries_total))
}

#[test]
fn loss_of_any_one_participant_leaves_no_lock_although_all_other_nodes_restart() -> TestResult {
    for (lost_timeline, others) in [(A, [B, C]), (B, [A, C])] {
        let mut recovery_count = 0;
        sweep_attempt(&[A, B, C], lost_timeline, |simulation, lost_nodes| {
            restart_without(simulation, &lost_nodes);
            recovery_count += expect_unlocked_within_3_s(simulation, &others)?;
            Ok(())
        })?;
        assert!(recovery_count > 0);
    }
    Ok(())
}

#[test]
fn participants_with_a_majority_decide_whatever_else_is_lost() -> TestResult {
    let mut recovery_count = 0;
    sweep_attempt(&[A, B, C], B, |simulation, _| {
        let create_set = |mask: u32| Vec::from_iter((1..=9).filter(|id| mask >> (id - 1) & 1 == 1).map(NodeId));
        let is_suitable = |nodes: &Vec<_>| {
            [A, B, C, DIRECTORY].map(|timeline| has_majority(simulation, timeline, nodes)) == [true, true, true, false]
        };
        let lost_nodes = (0..512).map(create_set).filter(is_suitable).max_by_key(Vec::len).unwrap();
        restart_without(simulation, &lost_nodes);
        recovery_count += expect_unlocked_within_3_s(simulation, &[A, B, C])?;
        Ok(())
    })?;
    assert!(recovery_count > 0);
    Ok(())
}

#[test]
fn loss_of_a_participant_and_of_the_directory_fails_calls_until_the_directory_returns() -> TestResult {
    for (lost_timeline, other_timeline) in [(A, B), (B, A), (B, C)] {
        let mut errors = Vec::new();
        sweep_attempt(&[A, B, C], lost_timeline, |simulation, pair| {
            let mut lost_nodes = pair.to_vec();
            for node in simulation.clients.placement[0].clone() {
                let is_dispensable = has_majority(simulation, other_timeline, &[&lost_nodes[..], &[node]].concat());
                lost_nodes.extend((is_dispensable && !pair.contains(&node)).then_some(node));
            }
            assert!(!has_majority(simulation, DIRECTORY, &lost_nodes));
            restart_without(simulation, &lost_nodes);
            errors.extend(write_object(simulation, other_timeline)?);
            lost_nodes[2..].iter().for_each(|&node| simulation.cluster.start_node(node));
            expect_unlocked_within_3_s(simulation, &[other_timeline]).map(drop)
        })?;
        errors.dedup();
        assert_eq!(errors, [ErrorCode::TimelineUnavailable], "lost_timeline={lost_timeline}");
    }
    Ok(())
}

#[test]
fn replica_without_a_majority_answers_only_the_outcomes_that_it_has() -> TestResult {
    // The longer delay includes a checkpoint.
    for delay in [SECOND, 15 * SECOND] {
        let mut simulation = start_cluster_with(|settings| settings.transaction.max_outcome_runs = 2)?;
        let mut outcomes = Vec::new();
        for is_committed in [true, false].repeat(10) {
            let (program, task) =
                simulation.submit_call(A, vec![if is_committed { append(B, 0) } else { Step::Throw }]);
            simulation.wait_for_task(task, TIMEOUT)?;
            outcomes.push((program, Some(ResponseBody::Outcome { is_committed })));
        }
        simulation.run_for(delay)?;
        let [first, second, survivor] = simulation.clients.placement[A.0 as usize][..] else { panic!() };
        simulation.cluster.isolate_node(survivor);
        let (missed_program, task) = submit_transfer(&mut simulation);
        expect_commit(&mut simulation, task)?;
        outcomes.push((missed_program, None));
        cut_power(&mut simulation, [first, second], &[]);
        simulation.run_for(3 * SECOND)?;
        let time = simulation.time();
        let tasks = Vec::from_iter(
            outcomes.iter().map(|&(program, _)| simulation.clients.submit_outcome_request(time, program)),
        );
        simulation.run_for(TIMEOUT)?;
        for (task, (_, expected)) in tasks.into_iter().zip(outcomes) {
            assert_eq!(
                simulation.clients.get_task(task).result.clone().map(|(_, body)| body),
                expected,
                "delay={delay:?}"
            );
        }
        simulation.verify()?;
    }
    Ok(())
}

fn start_default_cluster(node_count: u32) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(node_count));
    simulation.deploy(u32::MAX)?;
    simulation.run_for(SECOND)?;
    simulation.generator.timelines.clone().into_iter().try_for_each(|id| simulation.find_leader(id).map(drop))?;
    Ok(simulation)
}

/// Sends `count` calls, one in each `interval`. Each writes three timelines, and few conflict.
fn submit_payments(simulation: &mut Simulation, count: u32, interval: Duration) -> Vec<TaskId> {
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    let submit_payment = |index| {
        let timelines = Vec::from_iter(generator.timelines.choose_multiple(rng, 3).copied());
        let program = generator.create_program(timelines.iter().map(|&id| append(id, index as u8)).collect());
        clients.submit_call(cluster, cluster.time() + interval * index, timelines[0], &program)
    };
    (0..count).map(submit_payment).collect()
}

#[test]
fn loss_of_any_two_nodes_leaves_no_lock_in_a_healthy_timeline() -> TestResult {
    for node_count in [5, 6] {
        let pairs = (1..=node_count).flat_map(|second| (1..second).map(move |first| [first, second].map(NodeId)));
        for (lost_nodes, crash) in pairs.zip([Crash::Process, Crash::PowerLoss].into_iter().cycle()) {
            let mut simulation = start_default_cluster(node_count)?;
            submit_payments(&mut simulation, 150, Duration::from_micros(100));
            simulation.run_for(Duration::from_millis(15))?;
            lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, crash));
            assert!(count_prepared(&simulation) > 20);
            simulation.run_for(3 * SECOND)?;
            assert_eq!(count_prepared(&simulation), 0, "node_count={node_count} lost_nodes={lost_nodes:?}");
            simulation.verify()?;
        }
    }
    Ok(())
}

#[test]
fn orphaned_prepares_end_within_2_s_and_the_rate_returns_within_4_s_of_a_fault() -> TestResult {
    type InjectFault = fn(&mut Simulation, NodeId);
    let faults: [InjectFault; 5] = [
        |simulation, node| simulation.cluster.crash_node(node, Crash::Process),
        |simulation, node| simulation.cluster.crash_node(node, Crash::PowerLoss),
        |simulation, node| simulation.cluster.set_paused(node, true),
        |simulation, node| simulation.cluster.isolate_node(node),
        |simulation, _| restart_without(simulation, &[]),
    ];
    let mut delayed_count = 0;
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        let mut simulation = start_default_cluster(9)?;
        // It leads vats too, so the recoveries begin without a witness.
        let node = simulation.locate_timeline(DIRECTORY)?.leader.unwrap();
        let tasks = submit_payments(&mut simulation, 2400, SECOND / 400);
        simulation.run_for(SECOND)?;
        assert!(simulation.run_until(SECOND, |simulation| {
            count_prepared(simulation) > sum_reports(simulation, Some(node), |report| report.prepared_count)
        })?);
        inject_fault(&mut simulation, node);
        for _ in 0..60 {
            simulation.run_for(SECOND / 10)?;
            let others = simulation.cluster.list_nodes().filter(|&other| other != node);
            let reports = others.filter_map(|other| simulation.cluster.get_report(other));
            let age_ms = reports.map(|report| report.transactions.oldest_prepare_age_ms).max();
            assert!(age_ms < Some(2000), "fault_index={fault_index} age_ms={age_ms:?}");
        }
        let is_quick = |&&task: &&TaskId| {
            let task = simulation.clients.get_task(task);
            matches!(task.result, Some((time, ResponseBody::Committed { .. })) if time < task.submitted_at + SECOND / 20)
        };
        let quick_counts = Vec::from_iter(tasks.chunks(400).map(|second| second.iter().filter(is_quick).count()));
        assert_eq!(quick_counts[5], 400, "fault_index={fault_index} quick_counts={quick_counts:?}");
        delayed_count += 400 - quick_counts[1];
        simulation.verify()?;
    }
    assert!(delayed_count > 0);
    Ok(())
}

/// An addition fetches nothing, like a call on a guessed row. On 5 nodes, any two hold the majority of several timelines.
#[test]
fn calls_that_start_after_a_loss_are_refused_and_lock_nothing() -> TestResult {
    let pairs = (1..=5).flat_map(|second| (1..second).map(move |first| [first, second].map(NodeId)));
    for (lost_nodes, crash) in pairs.zip([Crash::Process, Crash::PowerLoss].into_iter().cycle()) {
        let mut simulation = Simulation::new(1, ClusterOptions::new(5));
        simulation.deploy(u32::MAX)?;
        simulation.run_for(Duration::from_secs(1))?;
        let placement = simulation.clients.placement.clone();
        let is_lost =
            |timeline: &TimelineId| lost_nodes.iter().all(|node| placement[timeline.0 as usize].contains(node));
        let (lost, healthy): (Vec<_>, Vec<_>) = simulation.generator.timelines.iter().copied().partition(is_lost);
        assert!(!lost.is_empty() && !healthy.is_empty(), "lost={lost:?} healthy={healthy:?}");
        lost_nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, crash));
        simulation.run_for(Duration::from_secs(5))?;
        healthy.iter().try_for_each(|&root| simulation.find_leader(root).map(drop))?;
        let mut tasks = Vec::new();
        for (index, &root) in (0..60).zip(healthy.iter().cycle()) {
            let payees = lost.iter().skip(usize::from(index) % lost.len());
            let additions = payees.map(|&payee| Step::Insert { set: Set::Bits(get_field(payee, index)), element: 0 });
            let mut program = simulation.generator.create_program(additions.chain([append(root, index)]).collect());
            program.is_prefetching = false;
            tasks.push(simulation.clients.submit_call(&simulation.cluster, simulation.time(), root, &program));
        }
        simulation.run_for(Duration::from_secs(2))?;
        assert_eq!(sum_reports(&simulation, None, |report| report.prepared_count), 0, "lost_nodes={lost_nodes:?}");
        assert_eq!(simulation.clients.pending_task_count(), 0);
        assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [Some(ErrorCode::TimelineUnavailable); 60]);
        simulation.verify()?;
    }
    Ok(())
}
