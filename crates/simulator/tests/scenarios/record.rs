//! The times and the epochs of recorded turns.

use std::time::Duration;

use vatline_model::{
    Caller, Key, KeyRange, KeySpace, NodeId, Row, SessionId, TimelineId, Timelines, Timestamp, TransactionId, TurnView,
    client::{Call, CallKind, RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::{ClusterOptions, Crash, WALL_CLOCK_ORIGIN},
    workload::{METHOD, encode_payload, get_target},
};

use crate::support::*;

fn read_last_turn<T>(simulation: &mut Simulation, timeline: TimelineId, read: impl Fn(&TurnView) -> T) -> T {
    let leader = simulation.find_leader(timeline).unwrap();
    let replicator = simulation.cluster.get_machine(leader).get_node().unwrap().replicator();
    let history = replicator.copy_recent_history(timeline, 0, Timestamp(0), usize::MAX).unwrap();
    let batches = history.sealed_runs.iter().chain([&history.open_run]).flat_map(|run| run.turn_batches());
    read(&batches.flat_map(|batch| TurnView::decode_all(batch.turns)).last().unwrap())
}

fn get_last_turn_time(simulation: &mut Simulation, timeline: TimelineId) -> Duration {
    Duration::from_nanos(read_last_turn(simulation, timeline, |turn| turn.get_time().0))
}

/// Returns the epoch that starts at each of the first turns of [`A`], according to its leader.
fn list_epoch_rows(simulation: &mut Simulation) -> Vec<(u64, Row)> {
    let leader = simulation.find_leader(A).unwrap();
    let replicator = simulation.cluster.get_machine(leader).get_node().unwrap().replicator();
    let find_row = |index: u64| {
        let range = KeyRange::from_prefix(&Key::new(KeySpace::TurnEpoch).with_suffix(&index.to_be_bytes()));
        Some((index, replicator.find_committed_row(A, &range)?))
    };
    (0..100).filter_map(find_row).collect()
}

#[test]
fn only_the_first_turn_of_a_leader_writes_an_epoch() -> TestResult {
    let mut simulation = start_cluster()?;
    let mut expected = list_epoch_rows(&mut simulation);
    for call_count in [2, 0, 0, 3, 1] {
        let leader = simulation.find_leader(A)?;
        simulation.cluster.crash_node(leader, Crash::PowerLoss);
        simulation.run_for(Duration::from_secs(3))?;
        simulation.cluster.start_node(leader);
        simulation.run_for(Duration::from_secs(60))?;
        assert_eq!(list_epoch_rows(&mut simulation), expected);
        for _ in 0..call_count {
            let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
            expect_commit(&mut simulation, task)?;
        }
        let rows = list_epoch_rows(&mut simulation);
        assert_eq!(rows.len(), expected.len() + call_count.min(1));
        assert!(rows[expected.len()..].iter().all(|(_, epoch)| expected.iter().all(|(_, other)| other != epoch)));
        expected = rows;
    }
    Ok(())
}

#[test]
fn turns_have_the_agreed_time_during_and_after_a_clock_error() -> TestResult {
    let (mut simulation, error) = (start_cluster()?, Duration::from_secs(600));
    let leader = simulation.find_leader(A)?;
    let mut check_call = |leader_origin, origin| -> TestResult {
        for node in simulation.cluster.list_nodes() {
            simulation.set_wall_clock_origin(node, if node == leader { leader_origin } else { origin });
        }
        simulation.run_for(Duration::from_secs(2))?;
        let expected = origin + simulation.time();
        let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
        expect_commit(&mut simulation, task)?;
        let time = get_last_turn_time(&mut simulation, A);
        assert!(time.abs_diff(expected) < Duration::from_millis(100), "time={time:?} expected={expected:?}");
        Ok(())
    };
    let origin = WALL_CLOCK_ORIGIN + error;
    [origin - error, origin + error, origin].into_iter().try_for_each(|leader_origin| check_call(leader_origin, origin))
}

#[test]
fn entries_with_turns_have_the_agreed_time() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(3));
    simulation.deploy(3)?;
    let leader = simulation.find_leader(A)?;
    simulation.set_wall_clock_origin(leader, WALL_CLOCK_ORIGIN + Duration::from_secs(600));
    simulation.run_for(Duration::from_secs(2))?;
    let start_time = WALL_CLOCK_ORIGIN + simulation.time();
    let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
    expect_commit(&mut simulation, task)?;
    let expected = start_time - Duration::from_millis(100)..WALL_CLOCK_ORIGIN + simulation.time();
    simulation.run_for(Duration::from_secs(1))?;
    for node in simulation.cluster.list_nodes() {
        let replicator = simulation.cluster.get_machine(node).get_node().unwrap().replicator();
        let history = replicator.copy_recent_history(A, 0, Timestamp(0), usize::MAX).unwrap();
        let entries = history.sealed_runs.iter().chain([&history.open_run]).flat_map(|run| run.entries());
        let time = entries.filter(|entry| entry.turns().next().is_some()).last().unwrap().get_time();
        let is_expected = time.map(|time| expected.contains(&Duration::from_nanos(time.0)));
        assert_eq!(is_expected, Some(true), "time={time:?} of node={node}");
    }
    Ok(())
}

#[test]
fn clocks_of_sequential_calls_ascend_after_a_quick_restart() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(3));
    simulation.deploy(3)?;
    let mut previous = Timestamp::default();
    for node in [1, 2, 3, 1, 2, 3].map(NodeId) {
        simulation.run_for(Duration::from_secs(5))?;
        // A query makes the replicas log a ceiling of their fences, which is ahead of the clock.
        [A, B, C].into_iter().try_for_each(|vat| get_length(&mut simulation, vat, 0).map(drop))?;
        simulation.cluster.crash_node(node, Crash::Process);
        simulation.cluster.start_node(node);
        let end_time = simulation.time() + Duration::from_secs(2);
        for vat in [A, B, C].into_iter().cycle() {
            let (_, task) = simulation.submit_call(vat, vec![append(vat, 0)]);
            expect_commit(&mut simulation, task)?;
            let clock = read_last_turn(&mut simulation, vat, |turn| turn.timestamp);
            assert!(clock > previous, "clock={clock:?} follows previous={previous:?} after the restart of node={node}");
            let lead = Duration::from_nanos(clock.0).saturating_sub(WALL_CLOCK_ORIGIN + simulation.time());
            assert_eq!(lead, Duration::ZERO, "the restart of node={node} has moved a clock ahead");
            previous = clock;
            if simulation.time() > end_time {
                break;
            }
        }
    }
    Ok(())
}

#[test]
fn known_issue_clocks_of_sequential_calls_without_a_common_node_are_reversed() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(9));
    simulation.deploy(9)?;
    let placement = simulation.clients.placement.clone();
    let first_nodes = &placement[B.0 as usize];
    let is_disjoint = |vat: &TimelineId| placement[vat.0 as usize].iter().all(|node| !first_nodes.contains(node));
    let second_vat = (3..=9).map(TimelineId).find(is_disjoint).expect("a vat shares no node with B");
    for vat in [B, second_vat] {
        let leader = simulation.find_leader(vat)?;
        simulation.clients.set_leader_hint(vat, leader);
    }
    simulation.run_for(Duration::from_secs(2))?;
    // The nodes tolerate a difference of 100 ms.
    for &node in first_nodes {
        simulation.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN + Duration::from_millis(80));
    }
    for vat in [B, second_vat] {
        let (_, task) = simulation.submit_call(vat, vec![append(vat, 0)]);
        expect_commit(&mut simulation, task)?;
    }
    let clocks = [B, second_vat].map(|vat| read_last_turn(&mut simulation, vat, |turn| turn.timestamp));
    assert!(clocks[1] < clocks[0], "clocks={clocks:?} ascend, so this is no known issue");
    Ok(())
}

/// An outcome request aborts an unused id durably, and the record shows the whole session of a client library.
#[test]
fn known_issue_the_recorded_id_of_a_call_can_abort_the_next_call_of_its_session() -> TestResult {
    let mut simulation = start_cluster()?;
    let (target, route) = (simulation.cluster.key.issue_token(get_target(A)), Route::Node(simulation.find_leader(A)?));
    let send_request = |simulation: &mut Simulation, body| {
        let time = simulation.time();
        let task = simulation.clients.submit_request(time, route, body);
        simulation.wait_for_task(task, TIMEOUT)
    };
    let send_call = |simulation: &mut Simulation, number| {
        let id = TransactionId::Numbered { session: SessionId([9; 16]), number };
        let arguments = encode_payload(&simulation.generator.create_program(vec![append(A, 0)]));
        let call =
            Call { kind: CallKind::Retained, id, target, method: METHOD.into(), arguments, acknowledged: Vec::new() };
        send_request(simulation, RequestBody::Call(call))
    };
    assert!(matches!(send_call(&mut simulation, 0)?, ResponseBody::Committed { .. }));
    let id = read_last_turn(&mut simulation, A, |turn| match turn.decode_details().0.call.unwrap().caller {
        Caller::Numbered { session, number } => {
            TransactionId::Numbered { session: session.clear_secret(), number: number + 1 }
        }
        _ => panic!("the last turn has no numbered id"),
    });
    send_request(&mut simulation, RequestBody::Outcome { target, id })?;
    let response = send_call(&mut simulation, 1)?;
    assert!(matches!(response, ResponseBody::Aborted { .. }), "response={response:?}");
    Ok(())
}
