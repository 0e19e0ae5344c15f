//! Which losses of nodes and timelines leave no call of a hot object undecided.

use std::time::Duration;

use vatline_model::{
    NodeId, TimelineId, TimelineSet,
    admin::{
        AdminRequest,
        backup::{BACKUP_PROTOCOL_VERSION, BackupId, BackupRequest, CutStatus, PinnedReplica},
    },
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::ClusterOptions,
    workload::Step,
};

use crate::{stream_faults::*, streams::*, support::*};

/// Asserts that `timelines` accept writes of the cells of the first `purchase_count` purchases within `limit`.
#[track_caller]
fn expect_no_locks(
    simulation: &mut Simulation,
    timelines: &[TimelineId],
    purchase_count: u8,
    limit: Duration,
) -> TestResult {
    let submit_write = |&timeline: &TimelineId| {
        let steps =
            (0..purchase_count).map(|index| if timeline == HOT { read(HOT, index) } else { append(timeline, index) });
        simulation.submit_call(timeline, steps.chain([append(timeline, 249)]).collect()).1
    };
    let tasks: Vec<_> = timelines.iter().map(submit_write).collect();
    expect_commits_within(simulation, &tasks, limit)
}

/// Returns the timelines of the purchases that have a majority without `lost_nodes`.
fn list_survivors(simulation: &Simulation, lost_nodes: &[NodeId]) -> Vec<TimelineId> {
    let timelines = (0..BUYER_COUNT).map(get_buyer).chain([HOT]);
    timelines.filter(|&timeline| has_majority_without(simulation, timeline, lost_nodes)).collect()
}

/// Returns a separated cluster that has purchases at every stage of their commit.
fn start_purchases() -> Result<(Simulation, Vec<TaskId>), Violation> {
    let mut simulation = start_separated_cluster()?;
    let tasks = submit_purchases(&mut simulation, 60, MILLISECOND / 2);
    simulation.run_for(25 * MILLISECOND)?;
    wait_for_batch(&mut simulation)?;
    Ok((simulation, tasks))
}

fn restart_without(simulation: &mut Simulation, lost_nodes: &[NodeId]) {
    let nodes: Vec<_> = simulation.cluster.list_nodes().collect();
    cut_power(simulation, &nodes);
    nodes.into_iter().filter(|node| !lost_nodes.contains(node)).for_each(|node| simulation.cluster.start_node(node));
}

#[test]
fn restart_of_all_nodes_without_any_one_timeline_leaves_no_lock() -> TestResult {
    let [root, payee] = get_parties(0);
    for lost_timeline in [Some(HOT), Some(DIRECTORY), Some(root), Some(payee), None] {
        println!("lost_timeline={lost_timeline:?}");
        let (mut simulation, _) = start_purchases()?;
        let lost_nodes =
            lost_timeline.map_or_else(|| list_mirror_nodes(&simulation), |id| get_replicas(&simulation, id));
        restart_without(&mut simulation, &lost_nodes);
        simulation.run_for(3 * SECOND)?;
        assert_eq!(count_prepared(&simulation), 0);
        let survivors = list_survivors(&simulation, &lost_nodes);
        expect_no_locks(&mut simulation, &survivors, 60, 2 * SECOND)?;
        verify_purchases(&mut simulation)?;
    }
    Ok(())
}

/// Two nodes can take several timelines of one purchase, or one of them and the mirror.
#[test]
fn any_two_nodes_leave_no_lock_with_the_default_placement() -> TestResult {
    for node_count in [5, 6, 9] {
        for pair in (1..=node_count).flat_map(|second| (1..second).map(move |first| [first, second].map(NodeId))) {
            println!("node_count={node_count} pair={pair:?}");
            let mut simulation = Simulation::new(1, ClusterOptions::new(node_count));
            simulation.deploy(1 + u32::from(BUYER_COUNT))?;
            simulation.run_for(SECOND)?;
            submit_purchases(&mut simulation, 60, CALL_INTERVAL);
            simulation.run_for(100 * MILLISECOND)?;
            wait_for_batch(&mut simulation)?;
            cut_power(&mut simulation, &pair);
            simulation.run_for(3 * SECOND)?;
            assert_eq!(count_prepared(&simulation), 0);
            let survivors = list_survivors(&simulation, &pair);
            expect_no_locks(&mut simulation, &survivors, 60, 2 * SECOND)?;
            verify_purchases(&mut simulation)?;
        }
    }
    Ok(())
}

#[test]
fn purchases_commit_with_nothing_but_their_own_timelines() -> TestResult {
    for is_restarted in [false, true] {
        println!("is_restarted={is_restarted}");
        let (mut simulation, tasks) = start_purchases()?;
        let lost_nodes = [get_replicas(&simulation, DIRECTORY), list_mirror_nodes(&simulation)].concat();
        if is_restarted {
            restart_without(&mut simulation, &lost_nodes);
            simulation.run_for(3 * SECOND)?;
            assert_eq!((count_prepared(&simulation), simulation.clients.pending_task_count()), (0, 0));
        } else {
            cut_power(&mut simulation, &lost_nodes);
            expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
        }
        let initial_count = count_streamed_commits(&simulation);
        let tasks = submit_purchases(&mut simulation, 1200, SECOND / 1200);
        expect_commits_within(&mut simulation, &tasks[600..], 100 * MILLISECOND)?;
        assert!(count_streamed_commits(&simulation) >= initial_count + 1100);
        verify_purchases(&mut simulation)?;
    }
    Ok(())
}

/// The directory and the mirror return with a shorter copy than the participants have accepted.
#[test]
fn witness_completes_a_recovery_that_the_sequencer_began_with_the_participants() -> TestResult {
    let start_recovery = || {
        let (mut simulation, _) = start_purchases()?;
        let absent_nodes = [get_replicas(&simulation, DIRECTORY), list_mirror_nodes(&simulation)].concat();
        cut_power(&mut simulation, &absent_nodes);
        simulation.run_for(100 * MILLISECOND)?;
        Ok::<_, Violation>((simulation, absent_nodes))
    };
    let count_chosen = |simulation: &Simulation| sum_reports(simulation, None, |report| report.accepted_batches_total);
    let (mut reference, _) = start_recovery()?;
    let (start_time, initial_count) = (reference.time(), count_chosen(&reference));
    assert!(reference.run_until(TIMEOUT, |simulation| count_chosen(simulation) > initial_count)?);
    for offset_ms in 0..16 {
        println!("offset_ms={offset_ms}");
        let (mut simulation, absent_nodes) = start_recovery()?;
        simulation.run_for(reference.time() - start_time - 10 * MILLISECOND + MILLISECOND * offset_ms)?;
        let hot_nodes = get_replicas(&simulation, HOT);
        cut_power(&mut simulation, &hot_nodes);
        absent_nodes.into_iter().for_each(|node| simulation.cluster.start_node(node));
        simulation.run_for(4 * SECOND)?;
        assert_eq!(count_prepared(&simulation), 0);
        verify_purchases(&mut simulation)?;
    }
    Ok(())
}

/// The participants have aborted a batch with the witness, which is lost when the sequencer returns.
#[test]
fn sequencer_learns_an_abort_from_its_participants() -> TestResult {
    let (mut simulation, _) = start_purchases()?;
    let (hot_nodes, mirror_nodes) = (get_replicas(&simulation, HOT), list_mirror_nodes(&simulation));
    cut_power(&mut simulation, &mirror_nodes);
    simulation.run_for(20 * MILLISECOND)?;
    cut_power(&mut simulation, &hot_nodes);
    mirror_nodes.iter().for_each(|&node| simulation.cluster.start_node(node));
    simulation.run_for(4 * SECOND)?;
    assert_eq!((count_prepared(&simulation), count_closures(&simulation)), (0, 1));
    let directory_nodes = get_replicas(&simulation, DIRECTORY);
    cut_power(&mut simulation, &directory_nodes);
    hot_nodes.iter().for_each(|&node| simulation.cluster.start_node(node));
    simulation.run_for(4 * SECOND)?;
    assert_eq!(count_prepared(&simulation), 0);
    assert!(sum_reports(&simulation, None, |report| report.refused_batches_total) > 0);
    verify_purchases(&mut simulation)
}

/// The sequencer fails after it has applied what its participants accepted, and before that entry is committed.
#[test]
fn query_waits_for_the_entry_that_chooses_a_batch_with_its_participants() -> TestResult {
    let (mut simulation, _) = start_purchases()?;
    let (hot_nodes, leader) = (get_replicas(&simulation, HOT), get_first_leader(&simulation, HOT));
    let absent_nodes = [get_replicas(&simulation, DIRECTORY), list_mirror_nodes(&simulation)].concat();
    cut_power(&mut simulation, &absent_nodes);
    simulation.run_for(100 * MILLISECOND)?;
    let query = simulation.submit_query(HOT, vec![read(HOT, 0)]);
    // The participants can accept the pending batches in several steps.
    let is_applied =
        |simulation: &Simulation| simulation.cluster.get_report(leader).unwrap().transactions.prepared_count == 0;
    assert!(simulation.run_until(TIMEOUT, is_applied)?);
    hot_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, true));
    simulation.run_for(50 * MILLISECOND)?;
    let report = simulation.cluster.get_report(leader).unwrap();
    assert_eq!(report.transactions.prepared_count, 0, "a pending batch still blocks the query");
    assert!(simulation.clients.get_task(query).result.is_none(), "the query was answered before the commit");

    // The directory closes the idle stream with the mirror's copy, and then aborts the rest with the next leader.
    let buyer_nodes = [0, 1].map(|index| get_replicas(&simulation, get_buyer(index))).concat();
    restart_without(&mut simulation, &[&hot_nodes[..], &buyer_nodes].concat());
    assert!(simulation.run_until(30 * SECOND, |simulation| count_closures(simulation) > 0)?);
    for &node in &hot_nodes {
        simulation.cluster.set_disk_stalled(node, false);
        simulation.cluster.start_node(node);
    }
    simulation.run_for(4 * SECOND)?;
    assert!(sum_reports(&simulation, None, |report| report.refused_batches_total) > 0);
    verify_purchases(&mut simulation)
}

/// A restore would commit the pending batches, and a later leader can still abort them.
#[test]
fn cut_is_undecided_until_the_entry_that_chooses_its_batches_is_committed() -> TestResult {
    let (mut simulation, _) = start_purchases()?;
    let (hot_nodes, leader) = (get_replicas(&simulation, HOT), get_first_leader(&simulation, HOT));
    let absent_nodes = [get_replicas(&simulation, DIRECTORY), list_mirror_nodes(&simulation)].concat();
    cut_power(&mut simulation, &absent_nodes);
    simulation.run_for(100 * MILLISECOND)?;

    let id = BackupId(1);
    let ask_leader = |simulation: &mut Simulation, request| {
        simulation.request_admin::<serde_json::Value>(Route::Node(leader), &AdminRequest::Backup(request))
    };
    let read_status = |simulation: &mut Simulation| {
        let reply = ask_leader(
            simulation,
            BackupRequest::Seal { id, timelines: TimelineSet::from_range(0..4096), lost_timelines: Vec::new() },
        )?;
        let replicas: Vec<PinnedReplica> = serde_json::from_value(reply).unwrap();
        Ok::<_, Violation>(replicas.iter().find(|replica| replica.timeline == HOT).unwrap().status)
    };
    ask_leader(&mut simulation, BackupRequest::Begin { id, protocol_version: BACKUP_PROTOCOL_VERSION })?;
    let clock = ask_leader(&mut simulation, BackupRequest::Hold { id, nodes: vec![leader], timeout_ms: 400 })?;
    ask_leader(&mut simulation, BackupRequest::SetCut { id, cut: serde_json::from_value(clock).unwrap() })?;
    ask_leader(&mut simulation, BackupRequest::Release { id })?;
    assert_eq!(read_status(&mut simulation)?, Some(CutStatus::Undecided));

    let is_applied =
        |simulation: &Simulation| simulation.cluster.get_report(leader).unwrap().transactions.prepared_count == 0;
    assert!(simulation.run_until(TIMEOUT, is_applied)?);
    hot_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, true));
    assert_eq!(read_status(&mut simulation)?, Some(CutStatus::Undecided));
    hot_nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, false));
    simulation.run_for(SECOND)?;
    assert_eq!(read_status(&mut simulation)?, Some(CutStatus::Decided));
    Ok(())
}

#[test]
fn timer_waits_for_a_message_behind_an_undecided_branch_unless_that_is_overdue() -> TestResult {
    for is_decidable in [true, false] {
        let mut simulation = start_separated_cluster()?;
        let [source, destination] = get_parties(2);
        let [undecided_send, message, timer] = [(0, 10), (0, 11), (1, 12)].map(|(delay_ms, index)| {
            let handler = simulation.generator.create_program(vec![append(destination, index)]);
            Step::Send { sender: get_field(source, index).object, destination, delay_ms, handler }
        });
        submit_purchase(&mut simulation, 1, Duration::ZERO, vec![undecided_send]);
        assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) == 2)?);
        let root_nodes = get_replicas(&simulation, get_buyer(1));
        cut_power(&mut simulation, &root_nodes);
        let task = submit_purchase(&mut simulation, 2, Duration::ZERO, vec![message, timer]);
        expect_commit(&mut simulation, task)?;
        simulation.run_for(100 * MILLISECOND)?;
        let read_lengths = |simulation: &mut Simulation| {
            Ok::<_, Violation>([get_length(simulation, destination, 11)?, get_length(simulation, destination, 12)?])
        };
        assert_eq!(read_lengths(&mut simulation)?, [0, 0]);
        if !is_decidable {
            let lost_nodes = [HOT, DIRECTORY].map(|timeline| get_replicas(&simulation, timeline)).concat();
            cut_power(&mut simulation, &lost_nodes);
        }
        simulation.run_for(5 * SECOND)?;
        assert_eq!(read_lengths(&mut simulation)?, [is_decidable.into(), 1]);
        simulation.verify()?;
    }
    Ok(())
}
