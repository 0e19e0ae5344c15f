//! Commit, recovery and forgetting.

use std::time::Duration;

use vatline_model::{NodeId, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    cluster::{Crash, WALL_CLOCK_ORIGIN},
    workload::{Set, Step},
};

use crate::support::*;

/// Whoever fails, at whichever step, nothing stays prepared on the other nodes for more than 2 s after failover.
#[track_caller]
fn sweep_node_failure(fail_node: impl Fn(&mut Simulation, NodeId)) {
    sweep_frames(submit_transfer, |simulation, interruption| {
        fail_node(simulation, interruption.sender);
        simulation.run_for(Duration::from_millis(3500))?;
        assert_eq!(sum_reports(simulation, Some(interruption.sender), |report| report.oldest_prepare_age_ms / 100), 0);
        let (_, task) = submit_transfer(simulation);
        expect_commit(simulation, task)
    });
}

#[test]
fn orphaned_prepare_resolves_after_a_crash_at_any_step() {
    sweep_node_failure(|simulation, node| simulation.cluster.crash_node(node, Crash::Process));
}

#[test]
fn paused_leader_that_resumes_does_not_contradict_the_recovery() {
    sweep_node_failure(|simulation, node| simulation.cluster.set_paused(node, true));
}

#[test]
fn isolated_leader_does_not_believe_its_recovery_of_a_forgotten_attempt() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.isolate_node(interruption.sender);
        simulation.run_for(Duration::from_secs(30))?;
        assert_eq!(sum_reports(simulation, Some(interruption.sender), |report| report.acceptor_record_count), 0);
        Ok(())
    });
}

#[test]
fn retry_that_races_the_recovery_gets_the_true_outcome() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.sender, Crash::Process);
        for delay_ms in [0, 5, 50, 150, 300, 700] {
            simulation.clients.submit_repeat(simulation.time() + Duration::from_millis(delay_ms), interruption.program);
        }
        expect_commit(simulation, interruption.task)
    });
}

#[test]
fn outcome_request_at_any_step_agrees_with_the_call() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.crash_node(interruption.receiver, Crash::Process);
        let task = simulation.clients.submit_outcome_request(simulation.time(), interruption.program);
        let is_committed =
            matches!(simulation.wait_for_task(interruption.task, TIMEOUT)?, ResponseBody::Committed { .. });
        assert_eq!(simulation.wait_for_task(task, TIMEOUT)?, ResponseBody::Outcome { is_committed });
        Ok(())
    });
}

#[test]
fn outcome_request_during_a_fetch_cancels_the_call() -> TestResult {
    for is_background in [false, true] {
        let mut simulation = start_cluster()?;
        let scan =
            |start| Step::Scan { timeline: B, start, end: start + 1, limit: 1, is_reverse: false, is_removing: false };
        let steps =
            is_background.then_some(Step::ExceedBudget).into_iter().chain((0..4).map(scan)).chain([append(A, 0)]);
        let count_executions =
            |simulation: &Simulation| sum_reports(simulation, None, |report| report.executions_total);
        let initial_count = count_executions(&simulation);
        let (program, call) = simulation.submit_call(A, steps.collect());
        assert!(simulation.run_until(TIMEOUT, |simulation| count_executions(simulation) > initial_count)?);
        let request = simulation.clients.submit_outcome_request(simulation.time(), program);
        assert_eq!(simulation.wait_for_task(request, TIMEOUT)?, ResponseBody::Outcome { is_committed: false });
        assert!(matches!(simulation.wait_for_task(call, TIMEOUT)?, ResponseBody::Aborted { .. }));
        assert_eq!(get_length(&mut simulation, A, 0)?, 0);
        simulation.verify()?;
    }
    Ok(())
}

/// Covers a prepare, a vote and a lock request that an abort, a recovery or an inquiry has overtaken.
#[test]
fn any_frame_can_arrive_after_the_attempt_is_forgotten() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.network.late_frame_number = Some(simulation.cluster.network.frame_count() + 1);
        expect_commit(simulation, interruption.task)
    });
}

#[test]
fn duplicates_of_all_frames_have_no_effect_before_or_after_cleanup_and_failover() -> TestResult {
    for (delay_ms, is_restarting) in [(1, false), (1000, false), (30_000, false), (1000, true), (30_000, true)] {
        let mut simulation = start_cluster()?;
        // Additions are not validated, so only the commit protocol can refuse their second prepare.
        let transfer = Step::TransferCounters { from: get_field(A, 0), to: get_field(B, 0), amount: 1 };
        let frames = capture_frames(&mut simulation, |simulation| simulation.submit_call(A, vec![transfer.clone()]))?;
        if is_restarting {
            for node in simulation.cluster.list_nodes() {
                simulation.cluster.crash_node(node, Crash::PowerLoss);
                simulation.cluster.start_node(node);
            }
        }
        frames.into_iter().for_each(|frame| simulation.cluster.inject_frame(Duration::from_millis(delay_ms), frame));
        simulation.run_for(Duration::from_secs(45))?;
        assert_eq!(get_counter_balances(&mut simulation)?, [-1, 1]);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn clock_that_jumps_a_year_blocks_neither_commits_nor_forgetting() -> TestResult {
    let year = Duration::from_secs(365 * 24 * 3600);
    for origin in [WALL_CLOCK_ORIGIN + year, WALL_CLOCK_ORIGIN - year] {
        let mut simulation = start_cluster()?;
        let node = simulation.find_leader(B)?;
        for origin in [origin, WALL_CLOCK_ORIGIN] {
            simulation.set_wall_clock_origin(node, origin);
            for root in [A, B, C] {
                let (_, task) = simulation.submit_call(root, vec![append(A, 0), append(B, 0), append(C, 0)]);
                expect_commit_within(&mut simulation, task, Duration::from_secs(1))?;
            }
        }
        simulation.run_for(Duration::from_secs(30))?;
        assert_eq!(sum_reports(&simulation, None, |report| report.acceptor_record_count), 0);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn cells_that_an_attempt_with_a_lost_timeline_prepared_become_writable() -> TestResult {
    for delay_us in (0..10_000).step_by(500) {
        let mut simulation = start_cluster()?;
        let lost_nodes = simulation.move_to_exclusive_majority(B)?;
        simulation.find_leader(B)?;
        submit_transfer(&mut simulation);
        simulation.run_for(Duration::from_micros(delay_us))?;
        lost_nodes.into_iter().for_each(|node| simulation.cluster.crash_node(node, Crash::PowerLoss));
        simulation.run_for(Duration::from_secs(2))?;
        simulation.find_leader(A)?;
        for _ in 0..5 {
            submit_transfer(&mut simulation);
            let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
            expect_commit_within(&mut simulation, task, Duration::from_secs(1))?;
        }
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn commits_resume_quickly_after_a_leader_fails() -> TestResult {
    type InjectFault = fn(&mut Simulation, NodeId);
    let faults: [(u64, InjectFault); 5] = [
        (1000, |simulation, node| simulation.cluster.crash_node(node, Crash::Process)),
        (1500, |simulation, node| simulation.cluster.crash_node(node, Crash::PowerLoss)),
        (1500, |simulation, node| simulation.cluster.set_paused(node, true)),
        (1500, |simulation, node| simulation.cluster.isolate_node(node)),
        (1500, |simulation, node| simulation.cluster.set_disk_stalled(node, true)),
    ];
    for (timeout_ms, inject_fault) in faults {
        let mut simulation = start_cluster()?;
        let leader = simulation.find_leader(B)?;
        inject_fault(&mut simulation, leader);
        // The root's leader is healthy, so the time does not include a client's search for the new leader.
        let (_, task) = submit_transfer(&mut simulation);
        expect_commit_within(&mut simulation, task, Duration::from_millis(timeout_ms))?;
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn failed_call_returns_its_spare_vat() -> TestResult {
    let mut simulation = start_cluster()?;
    let mut timeline_counts = Vec::new();
    for call_count in [1, 100] {
        for _ in 0..call_count {
            let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }, Step::Throw]);
            assert_eq!(wait_for_errors(&mut simulation, &[task])?, [Some(vatline_model::ErrorCode::ApplicationError)]);
            // The pool of spares grows with the rate of demand.
            simulation.run_for(Duration::from_millis(300))?;
        }
        simulation.read_placement()?;
        timeline_counts.push(simulation.clients.placement.len());
    }
    assert!(timeline_counts[1] < timeline_counts[0] + 50, "timeline_counts={timeline_counts:?}");
    let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }]);
    expect_commit(&mut simulation, task)?;
    simulation.verify()
}

#[test]
fn spare_vat_that_never_started_is_not_chosen_as_a_witness() -> TestResult {
    let mut simulation = start_cluster()?;
    let lost_nodes = simulation.move_to_exclusive_majority(B)?;
    let leader = simulation.find_leader(B)?;
    // Spares that are placed on a node before it is suspected cannot start.
    let (last_nodes, first_nodes): (Vec<_>, Vec<_>) = lost_nodes.into_iter().partition(|&node| node == leader);
    simulation.cluster.crash_node(first_nodes[0], Crash::PowerLoss);
    for _ in 0..20 {
        simulation.submit_call(C, vec![Step::CreateVat { replica_count: None }; 10]);
    }
    simulation.run_for(Duration::from_millis(300))?;

    let object_indexes = 0..50;
    for object_index in object_indexes.clone() {
        let insertion = Step::Insert { set: Set::Rows(B), element: object_index.into() };
        simulation.submit_call(A, vec![append(A, object_index), insertion]);
    }
    last_nodes.iter().chain(&first_nodes).for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    simulation.run_for(Duration::from_secs(4))?;
    let (_, task) = simulation.submit_call(A, object_indexes.map(|object_index| append(A, object_index)).collect());
    expect_commit(&mut simulation, task)?;
    simulation.verify()
}

#[test]
fn transaction_commits_while_the_link_between_its_leaders_is_cut() -> TestResult {
    let mut simulation = start_cluster()?;
    let leaders = [simulation.find_leader(A)?, simulation.find_leader(B)?];
    assert_ne!(leaders[0], leaders[1]);
    simulation.cluster.network.block_link(leaders[0], leaders[1]);
    simulation.cluster.network.block_link(leaders[1], leaders[0]);
    simulation.run_for(Duration::from_secs(2))?;
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
    expect_commit_within(&mut simulation, task, Duration::from_secs(1))?;
    assert_eq!([simulation.find_leader(A)?, simulation.find_leader(B)?], leaders);
    simulation.cluster.network.heal();
    simulation.verify()
}

/// As one log entry, enough of them would exceed the limit of a peer frame, and the timeline would never commit again.
#[test]
fn large_transactions_that_arrive_together_are_logged_in_bounded_entries() -> TestResult {
    let mut simulation = start_cluster_with(|settings| settings.replication.max_uncommitted_bytes = 800_000)?;
    let leader = simulation.find_leader(B)?;
    // The pause makes the leader handle all prepares in one flush. Their decisions share a deferred batch.
    simulation.cluster.set_paused(leader, true);
    let submit = |index| {
        let handler = simulation.generator.create_program(vec![Step::Throw; 200_000]);
        simulation.generator.throwing_handlers.push(handler.id);
        let send = Step::Send { sender: get_field(B, index).object, destination: B, delay_ms: 3000, handler };
        simulation.submit_call(A, vec![send]).1
    };
    let tasks: Vec<_> = (0..11).map(submit).collect();
    simulation.run_for(Duration::from_millis(20))?;
    simulation.cluster.captured_frames = Some(Vec::new());
    simulation.cluster.set_paused(leader, false);
    assert_eq!(wait_for_errors(&mut simulation, &tasks)?, [None; 11]);
    simulation.run_for(Duration::from_secs(1))?;
    let frames = simulation.cluster.captured_frames.take().unwrap();
    let max_frame_bytes = frames.iter().filter(|frame| frame.sender == leader).map(|frame| frame.bytes.len()).max();
    // A frame takes no further message once it has 1 MiB.
    assert!(max_frame_bytes < Some(3 << 19), "max_frame_bytes={max_frame_bytes:?}");
    simulation.verify()
}
