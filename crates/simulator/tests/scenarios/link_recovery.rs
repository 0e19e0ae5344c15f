//! What a fault may cost linked members and aggregators, in time and in messages. Each test guards one rule, and fails
//! without it; `journal/simulator-bugs.md` has the figures.

use std::time::Duration;

use vatline_model::{
    NodeId, TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest, transaction::TransactionReport},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::Crash,
};

use crate::{linking::*, support::*};

/// Submits `count` purchases of different objects, one every `interval`.
fn submit_purchases(simulation: &mut Simulation, count: u32, interval: Duration) -> Vec<TaskId> {
    (0..count).map(|index| submit_purchase(simulation, (index % 240) as u8, interval * index, Vec::new())).collect()
}

/// Submits 500 calls a second on different objects of `HOT`, which then has aggregators and no hot row.
fn submit_cold_calls(simulation: &mut Simulation, count: u32) -> Vec<TaskId> {
    let submit_call = |index: u32| {
        let (object_index, time) = (1 + (index % 240) as u8, simulation.time() + CALL_INTERVAL * index);
        let root = get_buyer(object_index);
        let program = simulation.generator.create_program(vec![append(root, object_index), append(HOT, object_index)]);
        simulation.clients.submit_call(&simulation.cluster, time, root, &program)
    };
    (0..count).map(submit_call).collect()
}

/// Waits until all of `tasks` have committed, and returns the highest latency.
fn measure_max_latency(simulation: &mut Simulation, tasks: &[TaskId]) -> Result<Duration, Violation> {
    let mut max_latency = Duration::ZERO;
    for &task in tasks {
        expect_commit(simulation, task)?;
        let task = simulation.clients.get_task(task);
        max_latency = max_latency.max(task.result.as_ref().unwrap().0 - task.submitted_at);
    }
    Ok(max_latency)
}

fn sum_counter(simulation: &Simulation, get_count: impl Fn(&TransactionReport) -> u64) -> u64 {
    sum_reports(simulation, None, get_count)
}

fn count_accepted_batches(simulation: &Simulation) -> u64 {
    sum_counter(simulation, |report| report.accepted_batches_total)
}

fn count_aggregated_requests(simulation: &Simulation) -> u64 {
    sum_counter(simulation, |report| report.aggregated_requests_total)
}

fn get_replicas(simulation: &Simulation, timeline: TimelineId) -> Vec<NodeId> {
    simulation.clients.placement[timeline.0 as usize].to_vec()
}

fn set_hot_disks_stalled(simulation: &mut Simulation, is_stalled: bool) {
    get_replicas(simulation, HOT).into_iter().for_each(|node| simulation.cluster.set_disk_stalled(node, is_stalled));
}

/// Returns the nodes that lead neither a buyer nor `HOT`, and have no replica of `HOT`.
fn list_uninvolved_nodes(simulation: &Simulation) -> Vec<NodeId> {
    let mut involved = get_replicas(simulation, HOT);
    involved.extend((0..BUYER_COUNT).map(|index| get_first_leader(simulation, get_buyer(index))));
    simulation.cluster.list_nodes().filter(|node| !involved.contains(node)).collect()
}

fn move_timeline(simulation: &mut Simulation, timeline: TimelineId, replicas: Vec<NodeId>) {
    let request = DirectoryRequest::MoveTimeline { timeline, replicas };
    simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request));
}

#[track_caller]
fn expect_at_most<T: PartialOrd + std::fmt::Debug>(name: &str, actual: T, limit: T) {
    assert!(actual <= limit, "{name}={actual:?} exceeds limit={limit:?}");
}

#[test]
fn no_acceptor_hears_of_a_batch_whose_vote_is_not_committed() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    let (replicas, linked_count) = (get_replicas(&simulation, HOT), count_linked_members(&simulation));
    let accepted_count = count_accepted_batches(&simulation);
    replicas[1..].iter().for_each(|&follower| simulation.cluster.network.block_link(replicas[0], follower));
    let tasks = submit_purchases(&mut simulation, 6, Duration::ZERO);
    // The batch times out and its recovery begins, but no successor is elected yet.
    simulation.run_for(600 * MILLISECOND)?;
    assert!(count_linked_members(&simulation) > linked_count);
    expect_at_most("accepted_count", count_accepted_batches(&simulation) - accepted_count, 0);
    measure_max_latency(&mut simulation, &tasks)?;
    simulation.verify()?;
    expect_whole_purchases(&mut simulation).map(drop)
}

#[test]
fn new_leader_of_a_participant_leaves_its_members_to_their_batch() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    let hot_replicas = get_replicas(&simulation, HOT);
    let get_payee_leader = |index| get_first_leader(&simulation, get_parties(index)[1]);
    let is_independent =
        |&index: &u8| get_replicas(&simulation, get_parties(index)[1]).iter().all(|node| !hot_replicas.contains(node));
    let index = (0..BUYER_COUNT).find(is_independent).expect("a payee shares no node with the hot timeline");
    let (payee_leader, linked_count) = (get_payee_leader(index), count_linked_members(&simulation));
    // The batch waits for its vote, while the payee gets a new leader.
    set_hot_disks_stalled(&mut simulation, true);
    let task = submit_purchase(&mut simulation, index, Duration::ZERO, Vec::new());
    assert!(simulation.run_until(TIMEOUT, |simulation| count_linked_members(simulation) > linked_count)?);
    simulation.cluster.crash_node(payee_leader, Crash::Process);
    simulation.run_for(100 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    expect_commit(&mut simulation, task)?;
    expect_at_most("link_count", count_linked_members(&simulation) - linked_count, 1);
    simulation.verify()
}

#[test]
fn members_of_an_orphaned_batch_do_not_all_recover_it() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    // The members queue behind a first batch, so the second has nearly all of them.
    set_hot_disks_stalled(&mut simulation, true);
    let linked_count = count_linked_members(&simulation);
    submit_purchases(&mut simulation, 100, Duration::ZERO);
    simulation.run_for(100 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_linked_members(simulation) > linked_count + 80)?);
    let accepted_count = count_accepted_batches(&simulation);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_accepted_batches(simulation) >= accepted_count + 2)?);
    for node in get_replicas(&simulation, HOT).into_iter().take(2) {
        simulation.cluster.crash_node(node, Crash::PowerLoss);
    }
    simulation.cluster.captured_frames = Some(Vec::new());
    assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) == 0)?);
    let byte_count: usize = simulation.cluster.captured_frames.take().unwrap().iter().map(|f| f.bytes.len()).sum();
    expect_at_most("byte_count", byte_count, 2_000_000);
    simulation.verify()
}

#[test]
fn slow_batch_is_not_given_up() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    // The first acceptor is slow for 350 ms.
    let acceptors = run_reference_burst(1)?.acceptors;
    let nodes = get_replicas(&simulation, acceptors[0]);
    let accepted_count = count_accepted_batches(&simulation);
    nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, true));
    let has_majority = |party| get_replicas(&simulation, party).iter().filter(|node| nodes.contains(node)).count() < 2;
    let index = (0..BUYER_COUNT).find(|&index| get_parties(index).into_iter().all(has_majority));
    let task = submit_purchase(
        &mut simulation,
        index.expect("a purchase needs none of those disks"),
        Duration::ZERO,
        Vec::new(),
    );
    simulation.run_for(350 * MILLISECOND)?;
    nodes.iter().for_each(|&node| simulation.cluster.set_disk_stalled(node, false));
    expect_commit(&mut simulation, task)?;
    simulation.run_for(100 * MILLISECOND)?;
    // Only a recovery reaches the third acceptor.
    expect_at_most("accepted_count", count_accepted_batches(&simulation) - accepted_count, 2);
    simulation.verify()
}

#[test]
fn member_is_not_repeated_merely_for_being_late() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    set_hot_disks_stalled(&mut simulation, true);
    let tasks = submit_purchases(&mut simulation, 60, Duration::ZERO);
    simulation.run_for(200 * MILLISECOND)?;
    let request_count = count_aggregated_requests(&simulation);
    simulation.run_for(300 * MILLISECOND)?;
    expect_at_most("request_count", count_aggregated_requests(&simulation) - request_count, 10);
    set_hot_disks_stalled(&mut simulation, false);
    measure_max_latency(&mut simulation, &tasks)?;
    simulation.verify()
}

#[test]
fn root_prepares_no_member_while_the_hot_leader_is_silent() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    simulation.cluster.set_paused(get_first_leader(&simulation, HOT), true);
    simulation.run_for(560 * MILLISECOND)?;
    let tasks = submit_purchases(&mut simulation, 6, Duration::ZERO);
    simulation.run_for(50 * MILLISECOND)?;
    expect_at_most("prepared_count", count_prepared(&simulation), 0);
    measure_max_latency(&mut simulation, &tasks)?;
    simulation.verify()
}

#[test]
fn batch_is_recovered_at_once_when_its_vote_went_to_a_crashed_leader() -> TestResult {
    let acceptor = run_reference_burst(1)?.acceptors[0];
    let mut simulation = start_linking_cluster(1)?;
    let (leader, linked_count) = (get_first_leader(&simulation, acceptor), count_linked_members(&simulation));
    let is_independent =
        |&index: &u8| get_parties(index).iter().all(|&party| get_first_leader(&simulation, party) != leader);
    let index = (0..BUYER_COUNT).find(is_independent).expect("a purchase needs no timeline of that leader");
    let task = submit_purchase(&mut simulation, index, Duration::ZERO, Vec::new());
    assert!(simulation.run_until(TIMEOUT, |simulation| count_linked_members(simulation) > linked_count)?);
    // The vote arrives during the pause, and is lost with the process.
    simulation.cluster.set_paused(leader, true);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.crash_node(leader, Crash::Process);
    expect_at_most("latency", measure_max_latency(&mut simulation, &[task])?, 300 * MILLISECOND);
    simulation.verify()
}

#[test]
fn link_acceptor_is_not_replaced_by_a_timeline_on_the_same_failed_nodes() -> TestResult {
    let acceptors = run_reference_burst(1)?.acceptors;
    let mut simulation = start_linking_cluster(1)?;
    // Half of the witnesses share the acceptor's nodes. Their leader survives, and answers probes for a second.
    let nodes = list_uninvolved_nodes(&simulation);
    let is_exclusive = |pair: &[NodeId]| {
        let mut used = (1..=u32::from(BUYER_COUNT) + 1).map(TimelineId).chain(acceptors[1..].iter().copied());
        let is_independent = |timeline| {
            let replicas = get_replicas(&simulation, timeline);
            !pair.contains(&replicas[0]) && !pair.iter().all(|node| replicas.contains(node))
        };
        used.all(is_independent)
    };
    let replicas = nodes.windows(3).find(|nodes| is_exclusive(&nodes[1..])).expect("such nodes exist").to_vec();
    let tasks = submit_purchases(&mut simulation, 2000, CALL_INTERVAL);
    let others = (16..32).map(TimelineId).filter(|timeline| !acceptors.contains(timeline));
    others.chain([acceptors[0]]).for_each(|timeline| move_timeline(&mut simulation, timeline, replicas.clone()));
    simulation.run_for(Duration::from_secs(2))?;
    replicas[1..].iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
    expect_at_most("latency", measure_max_latency(&mut simulation, &tasks)?, 1300 * MILLISECOND);
    simulation.verify()
}

#[test]
fn silent_aggregator_is_replaced() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    let tasks = submit_cold_calls(&mut simulation, 1000);
    simulation.run_for(200 * MILLISECOND)?;
    let is_aggregator = |&node: &NodeId| {
        simulation.cluster.get_report(node).is_some_and(|report| report.transactions.aggregated_requests_total > 0)
    };
    let aggregator = list_uninvolved_nodes(&simulation).into_iter().find(is_aggregator).expect("an aggregator exists");
    simulation.cluster.set_paused(aggregator, true);
    expect_at_most("latency", measure_max_latency(&mut simulation, &tasks)?, 1500 * MILLISECOND);
    simulation.verify()
}

#[test]
fn aggregator_is_announced_only_after_it_has_answered() -> TestResult {
    let mut simulation = start_linking_cluster(1)?;
    // The announcement of the warm-up expires.
    simulation.run_for(Duration::from_secs(5))?;
    let (leader, request_count) = (get_first_leader(&simulation, HOT), count_aggregated_requests(&simulation));
    for node in list_uninvolved_nodes(&simulation) {
        simulation.cluster.network.block_link(node, leader);
    }
    // Several rounds of candidates, since all four of a round can be among the blocked nodes.
    let tasks = submit_cold_calls(&mut simulation, 600);
    expect_at_most("latency", measure_max_latency(&mut simulation, &tasks)?, 200 * MILLISECOND);
    assert!(count_aggregated_requests(&simulation) > request_count, "no request went through an aggregator");
    simulation.verify()
}

#[test]
fn queue_does_not_wait_for_a_row_that_its_own_linked_member_has_locked() -> TestResult {
    let owner = get_buyer(0);
    let mut simulation = start_linking_cluster(1)?;
    let shared_step = || append(owner, 245);
    // A first batch holds up the queue, in which a linked member then waits with a lock on the shared row.
    set_hot_disks_stalled(&mut simulation, true);
    let mut tasks = vec![submit_purchase(&mut simulation, 0, Duration::ZERO, Vec::new())];
    simulation.run_for(15 * MILLISECOND)?;
    // This call has no link, so the next batch is an ordinary one, which the linked member cannot join.
    tasks.push(simulation.submit_call(HOT, vec![append(HOT, 0), append(owner, 246)]).1);
    tasks.push(submit_purchase(&mut simulation, 1, 5 * MILLISECOND, vec![shared_step()]));
    simulation.run_for(25 * MILLISECOND)?;
    // These conflict with that lock, which makes the row hot.
    (0..8).for_each(|_| _ = simulation.submit_call(owner, vec![shared_step()]));
    simulation.run_for(10 * MILLISECOND)?;
    // This one therefore joins the queue without a link, and the queue reserves the row for it.
    tasks.push(submit_purchase(&mut simulation, 3, Duration::ZERO, vec![shared_step()]));
    simulation.run_for(30 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    expect_at_most("latency", measure_max_latency(&mut simulation, &tasks)?, 170 * MILLISECOND);
    simulation.verify()
}
