//! The pace of channels: acknowledgements, and backpressure on senders.

use std::time::Duration;

use vatline_model::{ErrorCode, NodeId, TimelineId};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    cluster::{ClusterOptions, Crash},
    workload::Step,
};

use crate::support::*;

/// Returns a send from `A` to `B`, whose handler also writes in `other_timeline`.
fn create_cross_timeline_send(simulation: &mut Simulation, other_timeline: TimelineId) -> Step {
    let handler = simulation.generator.create_program(vec![append(B, 1), append(other_timeline, 1)]);
    Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler }
}

fn count_undelivered(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.undelivered_message_count)
}

#[test]
fn cross_timeline_handler_is_acknowledged_without_a_second_shipment() -> TestResult {
    let mut simulation = start_cluster()?;
    for expected_length in 1..=6 {
        let send = create_cross_timeline_send(&mut simulation, C);
        let (_, task) = simulation.submit_call(A, vec![send]);
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_millis(50))?;
        assert_eq!(count_undelivered(&simulation), 0);
        assert_eq!(get_length(&mut simulation, C, 1)?, expected_length);
    }
    simulation.verify()
}

#[test]
fn cross_timeline_handlers_run_once_and_in_order_after_a_crash_at_any_step() {
    let submit = |simulation: &mut Simulation| {
        let steps = (0..3).map(|_| create_cross_timeline_send(simulation, C)).collect();
        simulation.submit_call(A, steps)
    };
    sweep_frames(submit, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.sender, Crash::Process);
        expect_commit(simulation, interruption.task)?;
        simulation.run_for(TIMEOUT)?;
        assert_eq!([get_length(simulation, B, 1)?, get_length(simulation, C, 1)?], [3, 3]);
        Ok(())
    });
}

#[test]
fn sender_is_refused_while_its_handlers_are_behind() -> TestResult {
    let mut simulation = start_cluster()?;
    let submit_sends = |simulation: &mut Simulation, message_count| {
        let steps = (0..message_count).map(|_| create_cross_timeline_send(simulation, C)).collect();
        simulation.submit_call(A, steps).1
    };
    let task = submit_sends(&mut simulation, 2000);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_millis(300))?;
    let tasks: Vec<_> = (0..20).map(|_| submit_sends(&mut simulation, 50)).collect();
    let (_, unrelated) = submit_transfer(&mut simulation);
    expect_commit_within(&mut simulation, unrelated, Duration::from_millis(50))?;
    assert!(sum_reports(&simulation, None, |report| report.overloaded_total) >= 15);
    assert!(count_undelivered(&simulation) <= 2050);
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 20]);
    simulation.verify()
}

#[test]
fn handler_that_waits_for_a_lost_timeline_leaves_its_room_to_other_channels() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_inbox_bytes = 1000)?;
    crash_majority(&mut simulation, C)?;
    let steps = (0..50).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    simulation.submit_call(A, steps);
    simulation.run_for(Duration::from_secs(5))?;
    let handler = simulation.generator.create_program(vec![append(B, 2)]);
    simulation
        .submit_call(B, vec![Step::Send { sender: get_field(B, 0).object, destination: B, delay_ms: 0, handler }]);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!((get_length(&mut simulation, B, 2)?, count_undelivered(&simulation)), (1, 50));
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, C, 1)?, 50);
    Ok(())
}

/// Ends the majority of `timeline`, and that of no other.
fn crash_majority(simulation: &mut Simulation, timeline: TimelineId) -> TestResult {
    let lost_nodes = simulation.move_to_exclusive_majority(timeline)?;
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
    Ok(())
}

#[test]
fn handler_that_waits_for_a_lost_timeline_holds_no_running_slot() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_running_transactions = 1)?;
    crash_majority(&mut simulation, C)?;
    let send = create_cross_timeline_send(&mut simulation, C);
    simulation.submit_call(A, vec![send]);
    simulation.run_for(TIMEOUT)?;
    let (_, task) = simulation.submit_call(B, vec![append(B, 2)]);
    expect_commit_within(&mut simulation, task, Duration::from_secs(2))?;
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, C, 1)?, 1);
    Ok(())
}

#[test]
fn timer_that_needs_a_lost_timeline_delays_nothing_else_of_its_channel() -> TestResult {
    for source in [A, B] {
        let mut simulation = start_cluster()?;
        crash_majority(&mut simulation, C)?;
        let mut submit_send = |delay_ms, steps| {
            let (sender, handler) = (get_field(source, 0).object, simulation.generator.create_program(steps));
            let (_, task) =
                simulation.submit_call(source, vec![Step::Send { sender, destination: B, delay_ms, handler }]);
            expect_commit(&mut simulation, task)?;
            simulation.run_for(Duration::from_secs(5))
        };
        submit_send(100, vec![append(B, 1), append(C, 1)])?;
        submit_send(100, vec![append(B, 2)])?;
        submit_send(0, vec![append(B, 2)])?;
        assert_eq!([get_length(&mut simulation, B, 1)?, get_length(&mut simulation, B, 2)?], [0, 2]);
        simulation.cluster.list_nodes().for_each(|node| simulation.cluster.crash_node(node, Crash::PowerLoss));
        simulation.verify()?;
        assert_eq!([get_length(&mut simulation, B, 1)?, get_length(&mut simulation, C, 1)?], [1, 1]);
    }
    Ok(())
}

#[test]
fn retries_of_many_stalled_timers_leave_their_channel_free() -> TestResult {
    let mut simulation = start_cluster()?;
    crash_majority(&mut simulation, C)?;
    let create_timer = |_| {
        let mut handler = simulation.generator.create_program(vec![append(A, 1), append(C, 1)]);
        handler.is_prefetching = false;
        Step::Send { sender: get_field(B, 0).object, destination: B, delay_ms: 100, handler }
    };
    let steps = (0..2000).map(create_timer).collect();
    let (_, task) = simulation.submit_call(B, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(30))?;
    for _ in 0..100 {
        simulation.run_for(Duration::from_millis(100))?;
        let undelivered_count = count_undelivered(&simulation);
        assert!(undelivered_count <= 50, "undelivered_count={undelivered_count}");
    }
    simulation.cluster.list_nodes().for_each(|node| {
        simulation.cluster.crash_node(node, Crash::Process);
        simulation.cluster.start_node(node);
    });
    simulation.run_for(Duration::from_secs(60))?;
    assert_eq!(get_length(&mut simulation, C, 1)?, 2000);
    simulation.verify()
}

#[test]
fn sender_is_not_refused_for_the_backlog_of_a_lost_vat() -> TestResult {
    let mut simulation = start_cluster()?;
    let lost_nodes = simulation.move_to_exclusive_majority(B)?;
    let steps = (0..2000).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    simulation.submit_call(A, steps);
    simulation.run_for(Duration::from_millis(500))?;
    let steps = (0..200).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    assert!(!lost_nodes.contains(&simulation.find_leader(A)?));
    lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
    let (_, task) = submit_transfer(&mut simulation);
    assert_eq!(wait_for_errors(&mut simulation, &[task])?, [Some(ErrorCode::TimelineUnavailable)]);
    let send = create_cross_timeline_send(&mut simulation, C);
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit_within(&mut simulation, task, Duration::from_millis(100))?;
    simulation.verify()
}

#[test]
fn messages_of_handlers_use_none_of_the_credit_of_calls() -> TestResult {
    let mut simulation = start_cluster()?;
    let mut create_chain = |length| {
        let create_link = |next: Option<Step>, _| {
            let handler = simulation.generator.create_program([append(C, 1)].into_iter().chain(next).collect());
            Some(Step::Send { sender: get_field(B, 0).object, destination: B, delay_ms: 0, handler })
        };
        (0..length).fold(None, create_link).unwrap()
    };
    let (chains, send) = ((0..600).map(|_| create_chain(4)).collect(), create_chain(1));
    simulation.submit_call(B, chains);
    simulation.run_for(Duration::from_secs(3))?;
    let (_, task) = simulation.submit_call(B, vec![send]);
    expect_commit_within(&mut simulation, task, Duration::from_millis(200))?;
    assert!(count_undelivered(&simulation) >= 600);
    simulation.verify()
}

/// Returns a send from `source` to `B`.
fn create_send(simulation: &mut Simulation, source: TimelineId, delay_ms: u64, steps: Vec<Step>) -> Step {
    let handler = simulation.generator.create_program(steps);
    Step::Send { sender: get_field(source, 0).object, destination: B, delay_ms, handler }
}

#[test]
fn stalled_message_delays_later_messages_but_no_timer() -> TestResult {
    for source in [A, B] {
        let mut simulation = start_cluster()?;
        crash_majority(&mut simulation, C)?;
        let stalled_send = create_send(&mut simulation, source, 0, vec![append(B, 1), append(C, 1)]);
        let (_, task) = simulation.submit_call(source, vec![stalled_send]);
        expect_commit(&mut simulation, task)?;
        for expected_length in 1..=3 {
            let steps = [(0, 1), (100, 2)]
                .map(|(delay_ms, index)| create_send(&mut simulation, source, delay_ms, vec![append(B, index)]));
            let (_, task) = simulation.submit_call(source, steps.into());
            expect_commit(&mut simulation, task)?;
            simulation.run_for(Duration::from_secs(5))?;
            assert_eq!([get_length(&mut simulation, B, 1)?, get_length(&mut simulation, B, 2)?], [0, expected_length]);
            let leader = simulation.find_leader(source)?;
            simulation.cluster.crash_node(leader, Crash::PowerLoss);
            simulation.cluster.start_node(leader);
        }
        simulation.verify()?;
        assert_eq!([get_length(&mut simulation, B, 1)?, get_length(&mut simulation, B, 2)?], [4, 3]);
    }
    Ok(())
}

#[test]
fn timer_waits_for_earlier_messages_that_make_progress() -> TestResult {
    let mut simulation = start_cluster()?;
    let mut steps: Vec<_> = (0..1000).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    steps.push(create_send(&mut simulation, A, 1, vec![append(B, 2)]));
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_millis(300))?;
    assert_eq!(get_length(&mut simulation, B, 2)?, 0);
    assert!(count_undelivered(&simulation) > 1);
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, B, 2)?, 1);
    Ok(())
}

#[test]
fn stalled_channel_counts_toward_the_backlog_of_no_sender() -> TestResult {
    let (mut simulation, _) = start_cluster_with_lost_vats()?;
    let replicas = [2, 1, 3].map(NodeId);
    simulation.move_timeline(A, &replicas)?;
    let steps = (0..500).map(|_| create_cross_timeline_send(&mut simulation, C)).collect();
    simulation.submit_call(A, steps);
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.find_leader(A)?, simulation.find_leader(B)?);
    // Backpressure starts with an acknowledgement that takes over 100 ms.
    for _ in 0..10 {
        replicas[1..].iter().for_each(|&node| simulation.cluster.set_paused(node, true));
        for (source, object_index) in [(B, 2), (A, 1), (A, 1)] {
            let send = create_send(&mut simulation, source, 0, vec![append(B, object_index)]);
            simulation.submit_call(source, vec![send]);
        }
        simulation.run_for(Duration::from_millis(150))?;
        replicas[1..].iter().for_each(|&node| simulation.cluster.set_paused(node, false));
        for _ in 0..20 {
            let send = create_send(&mut simulation, A, 0, vec![append(B, 1)]);
            simulation.submit_call(A, vec![send]);
            simulation.run_for(Duration::from_millis(20))?;
        }
    }
    assert_eq!(sum_reports(&simulation, None, |report| report.overloaded_total), 0);
    assert_eq!(get_length(&mut simulation, B, 2)?, 10);
    simulation.verify()
}

/// Returns a cluster of 5 nodes in which `A` and `B` have a majority, and 10 vats that have none. Each node has one background thread.
fn start_cluster_with_lost_vats() -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let mut options = ClusterOptions::new(5);
    options.settings.transaction.background_thread_count = 1;
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(12)?;
    let lost_vats: Vec<_> = (3..=12).map(TimelineId).collect();
    for (timeline, nodes) in lost_vats.iter().map(|&vat| (vat, [4, 5, 3])).chain([(A, [1, 2, 3]), (B, [2, 1, 4])]) {
        simulation.move_timeline(timeline, &nodes.map(NodeId))?;
    }
    [4, 5].into_iter().for_each(|node| simulation.cluster.crash_node(NodeId(node), Crash::Process));
    simulation.run_for(Duration::from_secs(3))?;
    Ok((simulation, lost_vats))
}

#[test]
fn timers_that_need_different_lost_vats_delay_no_other_timer() -> TestResult {
    let (mut simulation, lost_vats) = start_cluster_with_lost_vats()?;
    let handlers = lost_vats.iter().map(|&vat| vec![append(A, 1), append(vat, 1)]).chain([vec![append(B, 2)]]);
    let steps = handlers.map(|steps| create_send(&mut simulation, B, 100, steps)).collect();
    let (_, task) = simulation.submit_call(B, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!([get_length(&mut simulation, A, 1)?, get_length(&mut simulation, B, 2)?], [0, 1]);
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, A, 1)?, 10);
    Ok(())
}

#[test]
fn handlers_do_not_wait_for_prefetches_from_lost_vats() -> TestResult {
    let (mut simulation, lost_vats) = start_cluster_with_lost_vats()?;
    let create_message = |&vat: &TimelineId| {
        let prefetch = Step::Prefetch(get_field(vat, 1));
        let mut handler = simulation.generator.create_program(vec![Step::ListRecords(A), append(B, 2), prefetch]);
        handler.is_prefetching = true;
        Step::Send { sender: get_field(B, 0).object, destination: B, delay_ms: 0, handler }
    };
    let steps = lost_vats.iter().map(create_message).collect();
    let (_, task) = simulation.submit_call(B, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(get_length(&mut simulation, B, 2)?, 10);
    simulation.verify()
}

#[test]
fn calls_wait_for_different_lost_vats_without_a_background_thread() -> TestResult {
    let (mut simulation, lost_vats) = start_cluster_with_lost_vats()?;
    let submit_call = |&vat: &TimelineId| simulation.submit_call(B, vec![Step::ExceedBudget, append(vat, 1)]).1;
    let tasks: Vec<_> = lost_vats.iter().map(submit_call).collect();
    simulation.run_for(Duration::from_millis(100))?;
    let (_, task) = simulation.submit_call(B, vec![Step::ExceedBudget, append(B, 1)]);
    expect_commit_within(&mut simulation, task, Duration::from_secs(1))?;
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [Some(ErrorCode::TimelineUnavailable); 10]);
    simulation.verify()
}

/// Returns a cluster of 5 nodes whose directory has no majority. Node 1 leads `A` and `B`, and has one background thread.
fn start_cluster_without_directory() -> Result<Simulation, Violation> {
    let mut options = ClusterOptions::new(5);
    options.settings.transaction.background_thread_count = 1;
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(2)?;
    [A, B].into_iter().try_for_each(|timeline| simulation.move_timeline(timeline, &[1, 2, 3].map(NodeId)))?;
    [3, 4, 5].into_iter().for_each(|node| simulation.cluster.crash_node(NodeId(node), Crash::Process));
    simulation.run_for(Duration::from_secs(3))?;
    Ok(simulation)
}

/// No node has a spare of this kind.
const CREATE_VAT: Step = Step::CreateVat { replica_count: Some(5) };

#[test]
fn timer_that_waits_for_a_new_vat_delays_no_other_timer() -> TestResult {
    let mut simulation = start_cluster_without_directory()?;
    let handlers = [vec![CREATE_VAT, append(B, 1)], vec![append(B, 2)]];
    let steps = handlers.map(|steps| create_send(&mut simulation, B, 100, steps));
    let (_, task) = simulation.submit_call(B, steps.into());
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!([get_length(&mut simulation, B, 1)?, get_length(&mut simulation, B, 2)?], [0, 1]);
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, B, 1)?, 1);
    Ok(())
}

#[test]
fn call_waits_for_a_new_vat_without_a_background_thread() -> TestResult {
    let mut simulation = start_cluster_without_directory()?;
    let submit_creation =
        |simulation: &mut Simulation| simulation.submit_call(A, vec![Step::ExceedBudget, CREATE_VAT]).1;
    let creation = submit_creation(&mut simulation);
    simulation.run_for(Duration::from_secs(1))?;
    let (_, task) = simulation.submit_call(B, vec![Step::ExceedBudget, append(B, 1)]);
    expect_commit_within(&mut simulation, task, Duration::from_secs(1))?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(wait_for_errors(&mut simulation, &[creation])?, [Some(ErrorCode::TimelineUnavailable)]);

    let creation = submit_creation(&mut simulation);
    simulation.run_for(Duration::from_secs(2))?;
    simulation.cluster.start_node(NodeId(3));
    expect_commit(&mut simulation, creation)?;
    simulation.verify()
}
