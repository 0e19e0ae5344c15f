//! Messages and timers.

use std::time::Duration;

use vatline_model::{
    TimelineId,
    admin::{
        AdminRequest,
        transaction::{DeadLetterCount, NodeDeadLetters, TransactionRequest},
    },
    client::ResponseBody,
};
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::{Crash, WALL_CLOCK_ORIGIN},
    workload::Step,
};

use crate::{streams::*, support::*};

/// Returns a send from `A`. The handler appends to object 1 of `destination`, and then runs `steps`.
fn create_send(simulation: &mut Simulation, destination: TimelineId, delay_ms: u64, steps: &[Step]) -> Step {
    let handler = simulation.generator.create_program([&[append(destination, 1)], steps].concat());
    Step::Send { sender: get_field(A, 0).object, destination, delay_ms, handler }
}

#[test]
fn messages_arrive_once_and_in_order_after_a_crash_at_any_step() {
    let submit = |simulation: &mut Simulation| {
        let mut steps: Vec<_> = (0..3).map(|_| create_send(simulation, B, 0, &[])).collect();
        steps.push(append(C, 0));
        simulation.submit_call(A, steps)
    };
    sweep_frames(submit, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.sender, Crash::Process);
        let (_, task) = submit(simulation);
        assert_eq!(wait_for_errors(simulation, &[interruption.task, task])?, [None; 2]);
        simulation.run_for(TIMEOUT)?;
        assert_eq!(get_length(simulation, B, 1)?, 6);
        Ok(())
    });
}

#[test]
fn query_at_any_step_never_sees_a_handler_without_its_sender() {
    let submit = |simulation: &mut Simulation| {
        let send = create_send(simulation, B, 0, &[]);
        simulation.submit_call(A, vec![append(A, 0), send])
    };
    sweep_frames(submit, |simulation, interruption| {
        for root in [A, B, C] {
            simulation.submit_query(root, vec![read(A, 0), read(B, 1)]);
        }
        expect_commit(simulation, interruption.task)
    });
}

#[test]
fn outage_stalls_only_the_channel_whose_handler_needs_it_and_leaves_no_dead_letter() -> TestResult {
    let mut simulation = start_cluster()?;
    for node in simulation.move_to_exclusive_majority(C)? {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    let steps = vec![
        create_send(&mut simulation, B, 0, &[append(C, 0)]),
        create_send(&mut simulation, B, 0, &[]),
        create_send(&mut simulation, C, 0, &[]),
        create_send(&mut simulation, A, 0, &[]),
    ];
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!([get_length(&mut simulation, A, 1)?, get_length(&mut simulation, B, 1)?], [1, 0]);
    simulation.verify()?;
    assert_eq!(get_length(&mut simulation, B, 1)?, 2);
    Ok(())
}

#[test]
fn timer_survives_a_power_loss_and_fires_no_earlier_than_its_delay() -> TestResult {
    let mut simulation = start_cluster()?;
    let send = create_send(&mut simulation, B, 20_000, &[]);
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit(&mut simulation, task)?;
    let due_time = simulation.time() + Duration::from_secs(20);
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
        simulation.cluster.start_node(node);
    }
    simulation.find_leader(B)?;
    for (time, expected) in [(due_time - Duration::from_millis(200), 0), (due_time + Duration::from_secs(1), 1)] {
        simulation.run_for(time - simulation.time())?;
        assert_eq!(get_length(&mut simulation, B, 1)?, expected);
    }
    simulation.verify()
}

#[test]
fn handlers_that_send_to_a_full_outbox_do_not_block_their_own_channel() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.transaction.max_outbox_messages = 2)?;
    let create_relay = |_| {
        let send = create_send(&mut simulation, A, 0, &[]);
        create_send(&mut simulation, A, 0, &[send])
    };
    let steps = (0..3).map(create_relay).collect();
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(get_length(&mut simulation, A, 1)?, 6);
    simulation.verify()
}

#[test]
fn receiver_acknowledges_to_the_new_leader_of_a_timeline_that_it_does_not_host() -> TestResult {
    // The receiver's failure detector watches only some nodes, so each takes its turn as the leader that fails.
    for rotation in 0..6 {
        let mut simulation = start_cluster()?;
        let receiver_replicas = simulation.clients.placement[B.0 as usize].clone();
        let mut nodes: Vec<_> =
            simulation.cluster.list_nodes().filter(|node| !receiver_replicas.contains(node)).collect();
        nodes.rotate_left(rotation);
        simulation.move_timeline(A, &nodes[..3])?;
        simulation.run_for(Duration::from_secs(5))?;
        simulation.cluster.crash_node(nodes[0], Crash::PowerLoss);
        let send = create_send(&mut simulation, B, 0, &[]);
        let (_, task) = simulation.submit_call(A, vec![send]);
        expect_commit(&mut simulation, task)?;
        simulation.run_for(Duration::from_secs(1))?;
        assert_eq!(sum_reports(&simulation, None, |report| report.undelivered_message_count), 0);
        simulation.verify()?;
    }
    Ok(())
}

/// As one log entry, enough of them would exceed the limit of a peer frame, and the timeline would never commit again.
#[test]
fn large_timers_that_are_due_together_fire_in_bounded_entries() -> TestResult {
    let mut simulation = start_cluster()?;
    let steps = (0..30).map(|_| create_send(&mut simulation, B, 3000, &vec![Step::Throw; 200_000])).collect();
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cluster.captured_frames = Some(Vec::new());
    simulation.run_for(TIMEOUT)?;
    assert_eq!(sum_reports(&simulation, None, |report| report.messages_delivered_total), 30);
    let max_frame_bytes = simulation.cluster.captured_frames.iter().flatten().map(|frame| frame.bytes.len()).max();
    assert!(max_frame_bytes < Some(3 << 20), "max_frame_bytes={max_frame_bytes:?}");
    Ok(())
}

#[test]
fn distant_timer_fires_soon_after_a_clock_step_makes_it_due() -> TestResult {
    let mut simulation = start_cluster()?;
    let send = create_send(&mut simulation, B, 3_600_000, &[]);
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(get_length(&mut simulation, B, 1)?, 0);
    for node in simulation.cluster.list_nodes() {
        simulation.set_wall_clock_origin(node, WALL_CLOCK_ORIGIN + Duration::from_secs(3600));
    }
    simulation.run_for(Duration::from_secs(12))?;
    assert_eq!(get_length(&mut simulation, B, 1)?, 1);
    simulation.verify()
}

#[test]
fn wrong_clock_of_the_leader_makes_a_timer_neither_early_nor_late() -> TestResult {
    let error = Duration::from_secs(2 * 86_400);
    for wrong_origin in [WALL_CLOCK_ORIGIN - error, WALL_CLOCK_ORIGIN + error] {
        for [origin_at_send, later_origin] in [[wrong_origin, WALL_CLOCK_ORIGIN], [WALL_CLOCK_ORIGIN, wrong_origin]] {
            let mut simulation = start_cluster()?;
            let leader = simulation.find_leader(A)?;
            simulation.set_wall_clock_origin(leader, origin_at_send);
            let send = create_send(&mut simulation, B, 30_000, &[]);
            let (_, task) = simulation.submit_call(A, vec![send]);
            expect_commit(&mut simulation, task)?;
            simulation.set_wall_clock_origin(leader, later_origin);
            for (duration_s, expected) in [(29, 0), (2, 1)] {
                simulation.run_for(Duration::from_secs(duration_s))?;
                assert_eq!(get_length(&mut simulation, B, 1)?, expected);
            }
            simulation.verify()?;
        }
    }
    Ok(())
}

#[test]
fn messages_of_two_objects_follow_the_serial_order_of_a_streamed_and_an_unstreamed_sender() -> TestResult {
    for delay_ms in 0..8 {
        let mut simulation = start_streaming_cluster(1)?;
        let (source, destination) = (get_buyer(0), get_buyer(3));
        let [first_send, second_send] = [10, 11].map(|object_index| {
            let handler = simulation.generator.create_program(vec![append(destination, 1)]);
            Step::Send { sender: get_field(source, object_index).object, destination, delay_ms: 0, handler }
        });
        // The purchase votes in `source`, and is sequenced only when its payee has voted too.
        let payee_leader = get_first_leader(&simulation, get_buyer(1));
        let purchase = submit_purchase(&mut simulation, 0, Duration::ZERO, vec![read(HOT, 5), first_send]);
        simulation.run_for(MILLISECOND * delay_ms)?;
        simulation.cluster.set_paused(payee_leader, true);
        let (_, write) = simulation.submit_call(source, vec![append(HOT, 5), second_send]);
        simulation.run_for(30 * MILLISECOND)?;
        simulation.cluster.set_paused(payee_leader, false);
        assert_eq!(wait_for_errors(&mut simulation, &[purchase, write])?, [None; 2]);
        simulation.verify()?;
    }
    Ok(())
}

/// A retry takes no lock of its channel, like the attempts of release 0.2.0. Only the outbox's barrier keeps the receiver from
/// passing the position of the undecided message, which would then be lost.
#[test]
fn retried_dead_letter_waits_for_an_undecided_sender() -> TestResult {
    let mut simulation = start_cluster()?;
    let (sender, participant) = (simulation.find_leader(A)?, simulation.find_leader(C)?);
    let get_report = |simulation: &Simulation| simulation.cluster.get_report(sender).unwrap().transactions;
    let failing_send = create_send(&mut simulation, A, 0, &[Step::Throw]);
    simulation.submit_call(A, vec![failing_send]);
    simulation.run_for(Duration::from_secs(1))?;
    let list = AdminRequest::Transaction(TransactionRequest::ListNodeDeadLetters { limit: 1, after_id: None });
    let id = simulation.request_admin::<NodeDeadLetters>(Route::Node(sender), &list)?.letters.remove(0).id;

    let send = create_send(&mut simulation, A, 0, &[]);
    let (_, task) = simulation.submit_call(A, vec![send, append(C, 0)]);
    assert!(simulation.run_until(TIMEOUT, |simulation| get_report(simulation).prepared_count > 0)?);
    simulation.cluster.set_paused(participant, true);
    let retry = TransactionRequest::ResolveDeadLetter { timeline: A, id, is_discarded: false };
    let retry_task = simulation.submit_admin(Route::Node(sender), &AdminRequest::Transaction(retry));
    simulation.wait_for_task(retry_task, TIMEOUT)?;
    simulation.run_for(20 * MILLISECOND)?;
    let undecided_report = get_report(&simulation);
    assert_eq!(undecided_report.prepared_count, 1);

    simulation.cluster.set_paused(participant, false);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(TIMEOUT)?;
    assert_eq!(get_length(&mut simulation, A, 1)?, 1);
    assert_eq!([undecided_report.dead_letters_total, get_report(&simulation).dead_letters_total], [1, 2]);
    Ok(())
}

#[test]
fn timer_of_a_handler_that_waited_for_a_timeline_has_its_whole_delay() -> TestResult {
    let mut simulation = start_cluster()?;
    for node in simulation.move_to_exclusive_majority(C)? {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    let timer = create_send(&mut simulation, A, 10_000, &[]);
    let send = create_send(&mut simulation, B, 0, &[append(C, 0), timer]);
    let (_, task) = simulation.submit_call(A, vec![send]);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(12))?;
    simulation.end_faults();
    for (duration_s, expected) in [(9, 0), (6, 1)] {
        simulation.run_for(Duration::from_secs(duration_s))?;
        assert_eq!(get_length(&mut simulation, A, 1)?, expected);
    }
    simulation.verify()
}

#[test]
fn node_covers_a_timeline_in_its_list_of_dead_letters_only_if_a_majority_confirms_its_leadership() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(B)?;
    let request = AdminRequest::Transaction(TransactionRequest::ListNodeDeadLetters { limit: 10, after_id: None });
    assert!(simulation.request_admin::<NodeDeadLetters>(Route::Node(leader), &request)?.timelines.contains(&B));
    simulation.cluster.isolate_node(leader);
    assert!(!simulation.request_admin::<NodeDeadLetters>(Route::Node(leader), &request)?.timelines.contains(&B));
    simulation.cluster.heal_node(leader);
    simulation.verify()
}

#[test]
fn node_neither_lists_nor_counts_a_dead_letter_before_it_is_committed() -> TestResult {
    let mut simulation = start_cluster()?;
    let leader = simulation.find_leader(B)?;
    let handler = simulation.generator.create_program(vec![Step::Throw]);
    simulation.generator.throwing_handlers.push(handler.id);
    let followers = simulation.clients.placement[B.0 as usize].clone().into_iter().filter(|&node| node != leader);
    followers.for_each(|follower| simulation.cluster.network.block_link(leader, follower));
    simulation
        .submit_call(A, vec![Step::Send { sender: get_field(A, 0).object, destination: B, delay_ms: 0, handler }]);
    assert!(
        simulation
            .run_until(TIMEOUT, |simulation| sum_reports(simulation, None, |report| report.dead_letters_total) > 0)?
    );

    let list = TransactionRequest::ListDeadLetters { timeline: None, limit: 10, after_id: None };
    let requests = [list, TransactionRequest::CountDeadLetters].map(AdminRequest::Transaction);
    let tasks = requests.each_ref().map(|request| simulation.submit_admin(Route::Node(leader), request));
    simulation.run_for(20 * MILLISECOND)?;
    assert_eq!(tasks.map(|task| simulation.clients.get_task(task).result.is_some()), [false; 2]);
    simulation.cluster.network.heal();
    for task in tasks {
        assert!(matches!(simulation.wait_for_task(task, TIMEOUT)?, ResponseBody::Admin(_)));
    }
    assert_eq!(simulation.request_admin::<DeadLetterCount>(Route::Node(leader), &requests[1])?.count, 1);
    simulation.verify()
}

#[test]
fn tasks_and_cancellable_timers_end_exactly_once_under_random_faults() {
    for seed in 0..4 {
        vatline_simulator::scenario::run_effect_scenario(seed)
            .unwrap_or_else(|violation| panic!("seed={seed}: {violation}"));
    }
}
