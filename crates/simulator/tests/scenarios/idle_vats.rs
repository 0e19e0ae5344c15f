//! Everything that must reach a vat although it has no leader and no request.

mod bounds;

use std::time::Duration;

use vatline_model::{
    ErrorCode, IdleVats, NodeId, TimelineId, TransactionId,
    admin::{
        AdminRequest,
        replication::{ReplicaDescription, ReplicationReport, ReplicationRequest},
        transaction::{DeadLetterCount, NodeDeadLetters, TransactionRequest},
    },
    client::{Call, CallKind, RequestBody},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    cluster::{ClusterOptions, Crash, DataDirectory},
    workload::{METHOD, Step, encode_payload, get_target},
};

use crate::support::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const SECOND: Duration = Duration::from_secs(1);

fn sum_counts(simulation: &Simulation, get_count: impl Fn(&ReplicationReport) -> u64) -> u64 {
    NODES
        .iter()
        .filter_map(|&node| simulation.cluster.get_report(node))
        .map(|report| get_count(&report.replication))
        .sum()
}

/// Also waits for the checkpoints that unload the replicas.
pub fn wait_until_idle(simulation: &mut Simulation) -> TestResult {
    let count_active_vats =
        |report: &ReplicationReport| report.replica_count.saturating_sub(report.idle_replica_count + 1);
    simulation.run_for(SECOND)?;
    assert!(simulation.run_until(TIMEOUT, |simulation| sum_counts(simulation, count_active_vats) == 0)?);
    simulation.run_for(SECOND)
}

/// Returns a cluster in which one transfer has committed, and all vats are idle.
pub fn start_idle_cluster() -> Result<Simulation, Violation> {
    let mut options = ClusterOptions::new(3);
    let config = &mut options.settings.replication;
    (config.min_active_replica_count, config.max_active_replica_count, config.deactivation_delay) = (0, 0, SECOND);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(3)?;
    commit_transfer(&mut simulation, TIMEOUT)?;
    wait_until_idle(&mut simulation)?;
    Ok(simulation)
}

fn commit_transfer(simulation: &mut Simulation, timeout: Duration) -> TestResult {
    let (_, task) = submit_transfer(simulation);
    expect_commit_within(simulation, task, timeout)
}

fn restart_all_nodes(simulation: &mut Simulation) {
    NODES.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    NODES.iter().for_each(|&node| simulation.cluster.start_node(node));
}

/// It activates no vat.
fn count_turns(simulation: &mut Simulation, node: NodeId, timeline: TimelineId) -> Result<u64, Violation> {
    let request = AdminRequest::Replication(ReplicationRequest::DescribeReplica { timeline });
    Ok(simulation.request_admin::<ReplicaDescription>(Route::Node(node), &request)?.turn_count)
}

#[test]
fn restart_elects_only_the_directory_and_the_called_vats() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    restart_all_nodes(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    simulation.check_fully_replicated()?;
    assert_eq!(sum_counts(&simulation, |report| report.elections_total), 1);
    // This is less than the delay of a voter that campaigns second, and than any backoff.
    commit_transfer(&mut simulation, Duration::from_millis(100))?;
    assert_eq!(sum_counts(&simulation, |report| report.elections_total), 3);
    simulation.verify()
}

#[test]
fn timer_of_an_idle_vat_fires_on_time_after_a_restart() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let (handler, due_time) =
        (simulation.generator.create_program(vec![append(B, 1)]), simulation.time() + 20 * SECOND);
    simulation
        .submit_call(A, vec![Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 20_000, handler }]);
    wait_until_idle(&mut simulation)?;
    restart_all_nodes(&mut simulation);
    let is_delivered =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.messages_delivered_total) > 0;
    assert!(simulation.run_until(30 * SECOND, is_delivered)?);
    assert!((due_time..due_time + SECOND / 4).contains(&simulation.time()), "time={:?}", simulation.time());
    simulation.verify()
}

#[test]
fn node_that_missed_a_whole_activation_catches_up_without_a_request() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let turn_count = count_turns(&mut simulation, NODES[2], B)?;
    simulation.cluster.crash_node(NODES[2], Crash::Process);
    commit_transfer(&mut simulation, TIMEOUT)?;
    wait_until_idle(&mut simulation)?;
    simulation.cluster.start_node(NODES[2]);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(count_turns(&mut simulation, NODES[2], B)?, turn_count + 1);
    simulation.verify()
}

#[test]
fn idle_vats_survive_the_loss_of_each_disk_in_turn() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    for node in NODES {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.get_machine(node).data_directory = DataDirectory::new(node.0.into());
        simulation.cluster.start_node(node);
        simulation.run_for(TIMEOUT)?;
        simulation.check_fully_replicated()?;
        wait_until_idle(&mut simulation)?;
    }
    assert_eq!(get_length(&mut simulation, B, 0)?, 1);
    simulation.verify()
}

#[test]
fn vat_with_a_dead_letter_becomes_idle_and_is_still_counted_and_never_reported_as_empty() -> TestResult {
    let mut simulation = start_idle_cluster()?;
    let handler = simulation.generator.create_program(vec![Step::Throw]);
    simulation.generator.throwing_handlers.push(handler.id);
    simulation
        .submit_call(A, vec![Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler }]);
    wait_until_idle(&mut simulation)?;
    restart_all_nodes(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    let (mut counts, mut idle_reports) = (Vec::new(), Vec::new());
    for route in NODES.map(Route::Node) {
        let [count, list] = [
            TransactionRequest::CountDeadLetters,
            TransactionRequest::ListNodeDeadLetters { limit: 1, after_id: None },
        ]
        .map(AdminRequest::Transaction);
        counts.push(simulation.request_admin::<DeadLetterCount>(route, &count)?);
        idle_reports.push(simulation.request_admin::<NodeDeadLetters>(route, &list)?.idle_vats);
    }
    assert_eq!(counts.into_iter().sum::<DeadLetterCount>(), DeadLetterCount { count: 1, is_partial: true });
    let empty_vats = IdleVats::find_confirmed(&idle_reports);
    assert!(empty_vats.contains(A) && !empty_vats.contains(B), "empty_vats={empty_vats:?}");
    assert_eq!(sum_counts(&simulation, |report| report.leader_count), 1);
    simulation.verify()
}

#[test]
fn new_vats_are_refused_at_the_replica_limit_while_other_calls_commit() -> TestResult {
    let mut options = ClusterOptions::new(3);
    options.settings.directory.max_replica_count = 40;
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(3)?;
    simulation.clients.can_reach_vat_limit = true;
    let mut errors = Vec::new();
    for _ in 0..40 {
        let (_, task) = simulation.submit_call(A, vec![append(B, 1), Step::CreateVat { replica_count: None }]);
        errors.extend(wait_for_errors(&mut simulation, &[task])?);
    }
    let created_count = errors.iter().filter(|error| error.is_none()).count();
    errors.dedup();
    assert_eq!(errors, [None, Some(ErrorCode::LimitExceeded)]);
    assert_eq!(get_length(&mut simulation, B, 1)? as usize, created_count);
    simulation.read_placement()?;
    assert_eq!(simulation.clients.placement.len(), 40);
    commit_transfer(&mut simulation, TIMEOUT)?;
    simulation.verify()
}

#[test]
fn call_that_expires_during_the_election_of_its_vat_is_not_executed() -> TestResult {
    for (timeout_ms, expected_count) in [(200, 1), (20, 0)] {
        let mut simulation = start_idle_cluster()?;
        let node = simulation.clients.placement[A.0 as usize][0];
        let count_executions =
            |simulation: &Simulation| simulation.cluster.get_report(node).unwrap().transactions.executions_total;
        let previous_count = count_executions(&simulation);
        let arguments = encode_payload(&simulation.generator.create_program(vec![append(A, 0)]));
        let (id, target) = (TransactionId::Keyed("expired".into()), simulation.cluster.key.issue_token(get_target(A)));
        let call =
            Call { kind: CallKind::Retained, id, target, method: METHOD.into(), arguments, acknowledged: Vec::new() };
        simulation.cluster.set_disk_stalled(node, true);
        simulation.clients.submit_request(
            simulation.time(),
            Route::Node(node),
            RequestBody::TimedCall { call, timeout_ms },
        );
        simulation.run_for(Duration::from_millis(5))?;
        // A repeat would have a new timeout.
        simulation.cluster.get_machine(node).is_unreachable_by_clients = true;
        simulation.run_for(Duration::from_millis(45))?;
        simulation.cluster.set_disk_stalled(node, false);
        simulation.run_for(SECOND)?;
        assert_eq!(count_executions(&simulation) - previous_count, expected_count, "timeout_ms={timeout_ms}");
    }
    Ok(())
}
