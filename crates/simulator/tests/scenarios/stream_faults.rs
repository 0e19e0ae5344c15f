//! What the failure of mirrors, relays, the witness or the sequencer may cost a stream, in time and in messages.

use std::{ops::Range, time::Duration};

use vatline_model::{
    ErrorCode, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::DirectoryRequest,
        transaction::{NodeDeadLetters, PreparedAttempt, TransactionReport, TransactionRequest},
    },
    client::ResponseBody,
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::{Route, TaskId},
    cluster::{ClusterOptions, Crash},
    workload::{Field, Step},
};

use crate::{
    backup::{restore_backup, take_backup},
    streams::*,
    support::*,
};

pub const DIRECTORY: TimelineId = TimelineId::DIRECTORY;
pub const SECOND: Duration = Duration::from_secs(1);

/// Submits `count` purchases of different objects, one every `interval`.
pub fn submit_purchases(simulation: &mut Simulation, count: u32, interval: Duration) -> Vec<TaskId> {
    (0..count).map(|index| submit_purchase(simulation, (index % 240) as u8, interval * index, Vec::new())).collect()
}

/// Submits `count` calls, one every `interval`. `describe_call` returns the root and the steps of each.
pub fn submit_calls(
    simulation: &mut Simulation,
    count: u32,
    interval: Duration,
    describe_call: impl Fn(u8) -> (TimelineId, Vec<Step>),
) -> Vec<TaskId> {
    let submit_call = |index: u32| {
        let (root, steps) = describe_call(1 + (index % 240) as u8);
        let program = simulation.generator.create_program(steps);
        simulation.clients.submit_call(&simulation.cluster, simulation.time() + interval * index, root, &program)
    };
    (0..count).map(submit_call).collect()
}

#[track_caller]
pub fn expect_commits_within(simulation: &mut Simulation, tasks: &[TaskId], limit: Duration) -> TestResult {
    expect_at_most("latency", measure_max_latency(simulation, tasks)?, limit);
    Ok(())
}

/// Requires that all `tasks` commit.
#[track_caller]
fn measure_max_latency(simulation: &mut Simulation, tasks: &[TaskId]) -> Result<Duration, Violation> {
    let mut max_latency = None;
    for &task in tasks {
        expect_commit(simulation, task)?;
        let task = simulation.clients.get_task(task);
        max_latency = max_latency.max(Some(task.result.as_ref().unwrap().0 - task.submitted_at));
    }
    Ok(max_latency.expect("no call was selected"))
}

#[track_caller]
fn expect_at_most<T: PartialOrd + std::fmt::Debug>(name: &str, actual: T, limit: T) {
    println!("{name}={actual:?}");
    assert!(actual <= limit, "{name}={actual:?} exceeds limit={limit:?}");
}

pub fn verify_purchases(simulation: &mut Simulation) -> TestResult {
    simulation.verify()?;
    expect_whole_purchases(simulation).map(drop)
}

pub fn get_replicas(simulation: &Simulation, timeline: TimelineId) -> Vec<NodeId> {
    simulation.clients.placement[timeline.0 as usize].to_vec()
}

pub fn has_majority_without(simulation: &Simulation, timeline: TimelineId, nodes: &[NodeId]) -> bool {
    let replicas = get_replicas(simulation, timeline);
    2 * replicas.iter().filter(|node| !nodes.contains(node)).count() > replicas.len()
}

/// Returns the nodes whose counter is not 0.
fn list_nodes_with(simulation: &Simulation, get_count: fn(&TransactionReport) -> u64) -> Vec<NodeId> {
    let has_count =
        |&node: &NodeId| simulation.cluster.get_report(node).is_some_and(|report| get_count(&report.transactions) > 0);
    simulation.cluster.list_nodes().filter(has_count).collect()
}

/// Returns the nodes of the mirror of [`start_separated_cluster`], with its leader first.
pub fn list_mirror_nodes(simulation: &Simulation) -> Vec<NodeId> {
    let others =
        [DIRECTORY, HOT, get_buyer(0), get_buyer(1)].map(|timeline| get_replicas(simulation, timeline)).concat();
    let mut nodes = Vec::from_iter(simulation.cluster.list_nodes().filter(|node| !others.contains(node)));
    let timelines = (0..).map(TimelineId).zip(&simulation.clients.placement);
    let mirrors = Vec::from_iter(timelines.filter(|(_, replicas)| **replicas == nodes).map(|(timeline, _)| timeline));
    let [mirror] = mirrors[..] else { panic!("nodes={nodes:?} must have one timeline, and have {mirrors:?}") };
    let is_leader = |&node: &NodeId| {
        let status = simulation.cluster.get_node(node).and_then(|node| node.replicator().get_replica_status(mirror));
        status.is_some_and(|status| status.is_leader)
    };
    let leader_index = nodes.iter().position(is_leader).expect("the mirror has a leader");
    nodes[..=leader_index].rotate_right(1);
    nodes
}

/// Runs purchases, and returns the mirror of their stream.
fn find_mirror(simulation: &mut Simulation) -> Result<TimelineId, Violation> {
    let tasks = submit_purchases(simulation, 48, MILLISECOND);
    wait_for_batch(simulation)?;
    let request = AdminRequest::Transaction(TransactionRequest::ListPrepared { limit: 100 });
    let attempts: Vec<PreparedAttempt> =
        simulation.request_admin(Route::Node(get_first_leader(simulation, HOT)), &request)?;
    tasks.into_iter().try_for_each(|task| expect_commit(simulation, task))?;
    Ok(attempts.iter().find(|attempt| attempt.participants == [HOT]).expect("a batch is pending").acceptors[1])
}

pub fn count_closures(simulation: &Simulation) -> u64 {
    sum_reports(simulation, None, |report| report.closed_streams_total)
}

pub fn cut_power(simulation: &mut Simulation, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| simulation.cluster.crash_node(node, Crash::PowerLoss));
}

/// Runs until the sequencer has formed another batch. Its entry is not committed yet.
pub fn wait_for_batch(simulation: &mut Simulation) -> TestResult {
    let initial_count = count_streamed_commits(simulation);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_streamed_commits(simulation) > initial_count)?);
    Ok(())
}

/// Returns a cluster with an open stream. The directory, `HOT`, the payee of purchase 0, the other buyers and the mirror
/// each have nodes of their own.
pub fn start_separated_cluster() -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(17));
    simulation.deploy(1 + u32::from(BUYER_COUNT))?;
    let directory_nodes = get_replicas(&simulation, DIRECTORY);
    let mut nodes: Vec<_> = simulation.cluster.list_nodes().filter(|node| !directory_nodes.contains(node)).collect();
    simulation.move_timeline(HOT, nodes.drain(..3).as_slice())?;
    // On the directory's nodes, no buyer is chosen as the mirror.
    (0..BUYER_COUNT).try_for_each(|index| simulation.move_timeline(get_buyer(index), &directory_nodes[..3]))?;
    let mirror = find_mirror(&mut simulation)?;
    simulation.move_timeline(mirror, nodes.drain(..3).as_slice())?;
    warm_up_stream(&mut simulation)?;
    for index in 0..BUYER_COUNT {
        simulation.move_timeline(get_buyer(index), if index == 1 { &nodes[..3] } else { &nodes[3..6] })?;
        warm_up_stream(&mut simulation)?;
    }
    let stream_count = sum_reports(&simulation, None, |report| report.opened_streams_total);
    assert_eq!((stream_count, count_prepared(&simulation), count_closures(&simulation)), (1, 0, 0));
    Ok(simulation)
}

fn warm_up_stream(simulation: &mut Simulation) -> TestResult {
    let tasks = submit_purchases(simulation, 24, CALL_INTERVAL);
    tasks.into_iter().try_for_each(|task| expect_commit(simulation, task))?;
    simulation.run_for(20 * MILLISECOND)
}

#[derive(Clone, Copy, Debug)]
enum NodeFault {
    Kill,
    Restart,
    Pause,
    Isolation,
}

impl NodeFault {
    const ALL: [Self; 4] = [Self::Kill, Self::Restart, Self::Pause, Self::Isolation];

    fn inject(self, Simulation { cluster, .. }: &mut Simulation, node: NodeId) {
        match self {
            Self::Kill => cluster.crash_node(node, Crash::Process),
            Self::Restart => {
                cluster.crash_node(node, Crash::Process);
                cluster.start_node(node);
            }
            Self::Pause => cluster.set_paused(node, true),
            Self::Isolation => cluster.isolate_node(node),
        }
    }
}

/// `indexes` selects from [`list_mirror_nodes`]. Every history is verified before `limit` is checked. Returns the longest latency.
fn check_mirror_faults(indexes: Range<usize>, limit: Duration) -> Result<Duration, Violation> {
    let mut max_latency = Duration::ZERO;
    for fault in NodeFault::ALL {
        println!("fault={fault:?} indexes={indexes:?}");
        let mut simulation = start_separated_cluster()?;
        let (initial_count, tasks) =
            (count_streamed_commits(&simulation), submit_purchases(&mut simulation, 600, CALL_INTERVAL));
        simulation.run_for(50 * MILLISECOND)?;
        list_mirror_nodes(&simulation)[indexes.clone()].iter().for_each(|&node| fault.inject(&mut simulation, node));
        max_latency = max_latency.max(measure_max_latency(&mut simulation, &tasks)?);
        assert!(count_streamed_commits(&simulation) >= initial_count + 500);
        verify_purchases(&mut simulation)?;
    }
    expect_at_most("latency", max_latency, limit);
    Ok(max_latency)
}

#[test]
fn failed_follower_of_the_mirror_costs_no_timeout_and_its_leader_or_all_its_nodes_less_than_a_second() -> TestResult {
    vatline_simulator::check_seeds("exceeds limit=50ms", || {
        let [first_latency, second_latency] =
            [1..2, 2..3].map(|indexes| check_mirror_faults(indexes, 100 * MILLISECOND));
        let follower_latency = first_latency?.max(second_latency?);
        [0..1, 0..2, 0..3].into_iter().try_for_each(|indexes| check_mirror_faults(indexes, SECOND).map(drop))?;
        expect_at_most("follower_latency", follower_latency, 50 * MILLISECOND);
        Ok(())
    })
}

#[test]
#[should_panic(expected = "exceeds limit=50ms")]
fn known_issue_failed_mirror_leader_costs_no_timeout() {
    vatline_simulator::repeat_scenario(|| check_mirror_faults(0..1, 50 * MILLISECOND).unwrap());
}

/// With the hot timeline, its calls must go on. Without it, the other cells of those calls must be released.
fn check_loss_of_nodes(node_count: u32, hot_replicas: [NodeId; 3], lost_nodes: Vec<NodeId>) -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(node_count));
    simulation.deploy(3)?;
    simulation.move_timeline(HOT, &hot_replicas)?;
    let has_hot_timeline = has_majority_without(&simulation, HOT, &lost_nodes);
    if !has_hot_timeline && !has_majority_without(&simulation, DIRECTORY, &lost_nodes) {
        return Ok(());
    }
    println!("node_count={node_count} hot_replicas={hot_replicas:?} lost_nodes={lost_nodes:?}");
    let survivors: Vec<_> = simulation.cluster.list_nodes().filter(|node| !lost_nodes.contains(node)).collect();
    simulation.move_timeline(B, &survivors[..3])?;
    simulation.run_for(SECOND)?;
    simulation.find_leader(B)?;
    let purchase = |index| (B, vec![append(B, index), append(HOT, 0)]);
    let mut tasks = submit_calls(&mut simulation, 200, CALL_INTERVAL, purchase);
    simulation.run_for(200 * MILLISECOND)?;
    wait_for_batch(&mut simulation)?;
    cut_power(&mut simulation, &lost_nodes);
    if !has_hot_timeline {
        tasks = submit_calls(&mut simulation, 200, Duration::ZERO, |index| (B, vec![append(B, index)]));
    }
    expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
    simulation.verify()
}

#[test]
fn any_two_nodes_of_a_small_cluster_block_only_the_timelines_that_lose_their_majority() -> TestResult {
    for (node_count, hot_replicas) in [(5, [3, 4, 5]), (6, [4, 5, 6]), (7, [4, 5, 6])] {
        for pair in (1..=node_count).flat_map(|second| (1..second).map(move |first| [first, second])) {
            check_loss_of_nodes(node_count, hot_replicas.map(NodeId), pair.map(NodeId).into())?;
        }
    }
    Ok(())
}

/// Returns the directory's nodes, and three for the hot timeline that include as few of them as possible.
fn plan_small_cluster(node_count: u32) -> Result<(Vec<NodeId>, [NodeId; 3]), Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(node_count));
    simulation.deploy(1)?;
    let directory_nodes = get_replicas(&simulation, DIRECTORY);
    let mut nodes: Vec<_> = simulation.cluster.list_nodes().collect();
    nodes.sort_by_key(|node| directory_nodes.contains(node));
    Ok((directory_nodes, [nodes[0], nodes[1], nodes[2]]))
}

fn list_triples(nodes: &[NodeId]) -> Vec<Vec<NodeId>> {
    let select =
        |mask: u32| (0..nodes.len()).filter(|index| mask >> index & 1 == 1).map(|index| nodes[index]).collect();
    (0..1_u32 << nodes.len()).filter(|mask| mask.count_ones() == 3).map(select).collect()
}

fn check_losses_of_the_directory(node_count: u32) -> TestResult {
    let (directory_nodes, hot_replicas) = plan_small_cluster(node_count)?;
    list_triples(&directory_nodes).into_iter().try_for_each(|lost| check_loss_of_nodes(node_count, hot_replicas, lost))
}

#[test]
fn hot_object_of_a_small_cluster_outlives_any_majority_of_the_directory() -> TestResult {
    [6, 7, 8, 9].into_iter().try_for_each(check_losses_of_the_directory)
}

#[test]
fn any_three_nodes_that_take_the_hot_timeline_leave_no_lock_elsewhere() -> TestResult {
    for node_count in [6, 7, 8] {
        let (_, hot_replicas) = plan_small_cluster(node_count)?;
        let mut triples = list_triples(&(1..=node_count).map(NodeId).collect::<Vec<_>>());
        triples.retain(|lost| lost.iter().filter(|node| hot_replicas.contains(node)).count() >= 2);
        triples.into_iter().try_for_each(|lost| check_loss_of_nodes(node_count, hot_replicas, lost))?;
    }
    Ok(())
}

#[test]
fn new_leader_lets_no_message_overtake_those_of_a_pending_batch() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let [first, second] = [1, 2].map(|sender_index| {
        let handler = simulation.generator.create_program(vec![append(B, 200)]);
        Step::Send { sender: get_field(HOT, sender_index).object, destination: B, delay_ms: 0, handler }
    });
    list_mirror_nodes(&simulation).into_iter().for_each(|mirror| simulation.cluster.set_paused(mirror, true));
    submit_purchase(&mut simulation, 0, Duration::ZERO, vec![first]);
    wait_for_batch(&mut simulation)?;
    let (_, task) = simulation.submit_call(HOT, vec![second]);
    expect_commit(&mut simulation, task)?;
    simulation.cluster.crash_node(get_first_leader(&simulation, HOT), Crash::Process);
    simulation.run_for(2 * SECOND)?;
    assert_eq!(get_length(&mut simulation, B, 200)?, 2);
    simulation.verify()
}

/// A retry takes no lock of its channel, so it is in the outbox while the batch is pending. If the new leader shipped it
/// before it has restored the batch, the receiver would skip the batch's message.
#[test]
fn new_leader_lets_no_retried_dead_letter_overtake_the_messages_of_a_pending_batch() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let leader = get_first_leader(&simulation, HOT);
    let [failing_send, send] = [Step::Throw, append(HOT, 200)].map(|step| {
        let handler = simulation.generator.create_program(vec![step]);
        Step::Send { sender: get_field(HOT, 1).object, destination: HOT, delay_ms: 0, handler }
    });
    let count_dead_letters =
        |simulation: &Simulation| sum_reports(simulation, None, |report| report.dead_letters_total);
    simulation.submit_call(HOT, vec![failing_send]);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_dead_letters(simulation) == 1)?);
    warm_up_stream(&mut simulation)?;
    let list = AdminRequest::Transaction(TransactionRequest::ListNodeDeadLetters { limit: 1, after_id: None });
    let id = simulation.request_admin::<NodeDeadLetters>(Route::Node(leader), &list)?.letters.remove(0).id;

    list_mirror_nodes(&simulation).into_iter().for_each(|mirror| simulation.cluster.set_paused(mirror, true));
    let task = submit_purchase(&mut simulation, 0, Duration::ZERO, vec![send]);
    wait_for_batch(&mut simulation)?;
    let retry = TransactionRequest::ResolveDeadLetter { timeline: HOT, id, is_discarded: false };
    let retry_task = simulation.submit_admin(Route::Node(leader), &AdminRequest::Transaction(retry));
    assert!(matches!(simulation.wait_for_task(retry_task, TIMEOUT)?, ResponseBody::Admin(_)));
    assert!(simulation.clients.get_task(task).result.is_none(), "the batch is no longer pending");
    simulation.cluster.crash_node(leader, Crash::Process);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(TIMEOUT)?;
    // The first dead letter was counted by the crashed node.
    assert_eq!((get_length(&mut simulation, HOT, 200)?, count_dead_letters(&simulation)), (1, 1));
    Ok(())
}

fn list_majority(simulation: &Simulation, timeline: TimelineId) -> Vec<NodeId> {
    let replicas = get_replicas(simulation, timeline);
    replicas[..=replicas.len() / 2].to_vec()
}

#[test]
fn hot_object_commits_after_any_idle_time_while_the_directory_is_lost() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let directory_nodes = list_majority(&simulation, DIRECTORY);
    cut_power(&mut simulation, &directory_nodes);
    for idle_seconds in [30, 1, 4, 8, 12, 16, 30] {
        simulation.run_for(SECOND * idle_seconds)?;
        let initial_count = count_streamed_commits(&simulation);
        let tasks = submit_purchases(&mut simulation, 150, CALL_INTERVAL);
        expect_commits_within(&mut simulation, &tasks, 300 * MILLISECOND)?;
        assert!(count_streamed_commits(&simulation) >= initial_count + 100);
    }
    verify_purchases(&mut simulation)
}

/// The directory's leader outlives its majority for a moment, and is asked about the silent sequencer. If it fenced the
/// mirrors then, it could store no closure, and the sequencer's next leader could not use them.
#[test]
fn hot_object_fails_over_while_the_directory_loses_its_followers() -> TestResult {
    for delay_ms in [0, 100, 300, 500] {
        println!("delay_ms={delay_ms}");
        let mut simulation = start_separated_cluster()?;
        let tasks = submit_purchases(&mut simulation, 100, CALL_INTERVAL);
        simulation.run_for(50 * MILLISECOND)?;
        simulation.cluster.set_paused(get_first_leader(&simulation, HOT), true);
        simulation.run_for(MILLISECOND * delay_ms)?;
        let followers = &get_replicas(&simulation, DIRECTORY)[1..=3];
        followers.iter().for_each(|&node| simulation.cluster.set_paused(node, true));
        expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
        verify_purchases(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn second_hot_object_resumes_within_2_s_whichever_hot_timeline_is_lost() -> TestResult {
    for (lost, surviving) in [(HOT, B), (B, HOT)] {
        for (seed, fault_offset_ms) in [(1, 400), (1, 403), (1, 406), (2, 400), (3, 400), (4, 400)] {
            println!("lost={lost} seed={seed} fault_offset_ms={fault_offset_ms}");
            let mut simulation = start_streaming_cluster(seed)?;
            let lost_nodes = simulation.move_to_exclusive_majority(lost)?;
            simulation.find_leader(lost)?;
            let roots: Vec<_> = (1..BUYER_COUNT)
                .map(get_buyer)
                .filter(|&id| !lost_nodes.contains(&get_first_leader(&simulation, id)))
                .collect();
            let mut submit = |hot_timelines: &[TimelineId]| {
                submit_calls(&mut simulation, 750, 2 * CALL_INTERVAL, |index| {
                    let root = roots[usize::from(index) % roots.len()];
                    let index = index.wrapping_add(100 * hot_timelines.len() as u8);
                    (root, hot_timelines.iter().map(|&id| append(id, 0)).chain([append(root, index)]).collect())
                })
            };
            let (_, tasks) = (submit(&[HOT, B]), submit(&[surviving]));
            simulation.run_for(MILLISECOND * fault_offset_ms)?;
            cut_power(&mut simulation, &lost_nodes);
            expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
            expect_commits_within(&mut simulation, &tasks[625..], 100 * MILLISECOND)?;
            simulation.verify()?;
        }
    }
    Ok(())
}

#[test]
fn call_with_an_outdated_hint_does_not_wait_for_the_window_of_a_lost_sequencer() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let lost_nodes = get_replicas(&simulation, HOT);
    let is_unaffected = |&id: &TimelineId| get_replicas(&simulation, id).iter().all(|node| !lost_nodes.contains(node));
    let mut buyers = (0..BUYER_COUNT).map(get_buyer).filter(is_unaffected);
    let [root, second, payee] = [(); 3].map(|()| buyers.next().unwrap());
    submit_calls(&mut simulation, 200, CALL_INTERVAL, |index| (root, vec![append(HOT, 0), append(root, index)]));
    simulation.run_for(200 * MILLISECOND)?;
    let tasks = submit_calls(&mut simulation, 200, CALL_INTERVAL, |_| (root, vec![append(HOT, 0), append(second, 0)]));
    expect_commits_within(&mut simulation, &tasks, SECOND)?;
    simulation.run_for(20 * MILLISECOND)?;
    cut_power(&mut simulation, &lost_nodes);
    submit_calls(&mut simulation, 200, Duration::ZERO, |index| (root, vec![append(HOT, 0), append(root, index)]));
    simulation.run_for(1250 * MILLISECOND)?;
    let (_, task) = simulation.submit_call(root, vec![append(second, 0), append(payee, 250)]);
    expect_commits_within(&mut simulation, &[task], 150 * MILLISECOND)?;
    simulation.verify()
}

#[test]
fn calls_that_wait_for_a_lost_timeline_leave_the_window_of_their_stream() -> TestResult {
    vatline_simulator::check_seeds("exceeds limit=100ms", || {
        let ([root, payee], mut late_latency) = (get_parties(0), Duration::ZERO);
        for (lost_timeline, step) in
            [(DIRECTORY, Step::CreateVat { replica_count: None }), (payee, Step::ListRecords(payee))]
        {
            println!("lost_timeline={lost_timeline}");
            let mut simulation = start_separated_cluster()?;
            let tasks = submit_calls(&mut simulation, 1500, CALL_INTERVAL, |index| {
                (root, vec![append(HOT, 0), append(root, index)])
            });
            simulation.run_for(100 * MILLISECOND)?;
            get_replicas(&simulation, lost_timeline).into_iter().for_each(|node| simulation.cluster.isolate_node(node));
            submit_calls(&mut simulation, 300, MILLISECOND / 10, |_| (root, vec![append(HOT, 0), step.clone()]));
            expect_commits_within(&mut simulation, &tasks, SECOND)?;
            late_latency = late_latency.max(measure_max_latency(&mut simulation, &tasks[500..])?);
            simulation.verify()?;
        }
        expect_at_most("late_latency", late_latency, 200 * MILLISECOND);
        expect_at_most("late_latency", late_latency, 100 * MILLISECOND);
        Ok(())
    })
}

/// The paused leader opens its stream after its successor has, so the roots prefer it.
#[test]
fn stream_of_a_deposed_leader_does_not_displace_that_of_its_successor() -> TestResult {
    let count_streams = |simulation: &Simulation| sum_reports(simulation, None, |report| report.opened_streams_total);
    let start_purchases = || {
        let mut simulation = start_separated_cluster()?;
        simulation.run_for(6 * SECOND)?;
        let tasks = submit_purchases(&mut simulation, 2000, CALL_INTERVAL);
        Ok::<_, Violation>((simulation, tasks))
    };
    let (mut reference, _) = start_purchases()?;
    assert!(reference.run_until(TIMEOUT, |simulation| count_streams(simulation) == 2)?);

    let (mut simulation, tasks) = start_purchases()?;
    let replicas = get_replicas(&simulation, HOT);
    simulation.run_for(reference.time() - simulation.time() - MILLISECOND / 10)?;
    for &follower in &replicas[1..] {
        simulation.cluster.network.block_link(follower, replicas[0]);
    }
    simulation.cluster.set_paused(replicas[0], true);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_streams(simulation) == 2)?);
    simulation.run_for(100 * MILLISECOND)?;
    simulation.cluster.set_paused(replicas[0], false);
    assert!(simulation.run_until(100 * MILLISECOND, |simulation| count_streams(simulation) == 3)?);
    expect_commits_within(&mut simulation, &tasks[1500..], 100 * MILLISECOND)?;
    verify_purchases(&mut simulation)
}

#[test]
fn purchases_commit_whole_through_a_power_loss_of_all_nodes_at_any_millisecond() -> TestResult {
    for delay_ms in 0..20 {
        println!("delay_ms={delay_ms}");
        let mut simulation = start_streaming_cluster(1)?;
        let (nodes, tasks): (Vec<_>, _) =
            (simulation.cluster.list_nodes().collect(), submit_purchases(&mut simulation, 12, MILLISECOND));
        simulation.run_for(MILLISECOND * delay_ms)?;
        cut_power(&mut simulation, &nodes);
        nodes.into_iter().for_each(|node| simulation.cluster.start_node(node));
        tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
        verify_purchases(&mut simulation)?;
    }
    Ok(())
}

/// The batch is in the sequencer's log, and its branches have aborted. Only the closure says that it must not commit.
#[test]
fn restored_sequencer_discards_a_batch_that_a_closure_has_aborted() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let request = DirectoryRequest::ReadCatalog { first_timeline: DIRECTORY, is_cached: false };
    let catalog = simulation.request_admin(Route::AnyNode, &AdminRequest::Directory(request))?;
    let (length, hot_replicas) = (get_length(&mut simulation, HOT, 0)?, get_replicas(&simulation, HOT));
    submit_purchase(&mut simulation, 0, Duration::ZERO, Vec::new());
    wait_for_batch(&mut simulation)?;
    for other in simulation.cluster.list_nodes().filter(|node| !hot_replicas.contains(node)) {
        for &replica in &hot_replicas {
            simulation.cluster.network.block_link(replica, other);
            simulation.cluster.network.block_link(other, replica);
        }
    }
    simulation.run_for(2 * SECOND)?;
    assert_eq!((count_closures(&simulation), count_prepared(&simulation)), (1, 1));

    let mut restored = restore_backup(2, take_backup(&mut simulation, catalog)?)?;
    restored.run_for(TIMEOUT)?;
    assert_eq!((count_prepared(&restored), expect_whole_purchases(&mut restored)?), (0, length));
    Ok(())
}

#[test]
fn participant_that_returns_after_a_long_partition_does_not_revive_an_aborted_batch() -> TestResult {
    let [_, payee] = get_parties(0);
    let mut simulation = start_separated_cluster()?;
    let (mirror_nodes, length) = (list_mirror_nodes(&simulation), get_length(&mut simulation, payee, 0)?);
    let (absent_nodes, hot_nodes) = (list_majority(&simulation, payee), list_majority(&simulation, HOT));

    // The batch is logged and does not reach the mirror. The witness closes the stream without it, and the root aborts.
    mirror_nodes.iter().for_each(|&node| simulation.cluster.network.block_link(hot_nodes[0], node));
    submit_purchase(&mut simulation, 0, Duration::ZERO, Vec::new());
    wait_for_batch(&mut simulation)?;
    simulation.run_for(20 * MILLISECOND)?;
    cut_power(&mut simulation, &hot_nodes);
    absent_nodes.iter().for_each(|&node| simulation.cluster.isolate_node(node));
    simulation.run_for(3 * SECOND)?;
    assert_eq!(count_closures(&simulation), 1);

    // The sequencer discards the batch and releases the stream. The payee then has only the witness to ask.
    hot_nodes.iter().for_each(|&node| simulation.cluster.start_node(node));
    simulation.run_for(400 * SECOND)?;
    assert_eq!(sum_reports(&simulation, None, |report| report.refused_batches_total), 1);
    cut_power(&mut simulation, &hot_nodes);
    simulation.cluster.network.heal();
    simulation.run_for(TIMEOUT)?;
    assert_eq!((count_prepared(&simulation), get_length(&mut simulation, payee, 0)?), (0, length));
    verify_purchases(&mut simulation)
}

#[test]
fn no_mirror_hears_of_a_batch_whose_entry_is_not_committed() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let count_copies = |simulation: &Simulation| sum_reports(simulation, None, |report| report.mirrored_batches_total);
    let (replicas, copy_count) = (get_replicas(&simulation, HOT), count_copies(&simulation));
    replicas[1..].iter().for_each(|&follower| simulation.cluster.network.block_link(replicas[0], follower));
    let tasks = submit_purchases(&mut simulation, 6, Duration::ZERO);
    wait_for_batch(&mut simulation)?;
    // The sequencer repeats the batch and replaces its stream, but no successor is elected yet.
    simulation.run_for(590 * MILLISECOND)?;
    assert_eq!((count_copies(&simulation), count_closures(&simulation)), (copy_count, 0));
    expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
    verify_purchases(&mut simulation)
}

pub fn set_hot_disks_stalled(simulation: &mut Simulation, is_stalled: bool) {
    get_replicas(simulation, HOT).into_iter().for_each(|node| simulation.cluster.set_disk_stalled(node, is_stalled));
}

#[test]
fn new_leader_of_a_participant_leaves_its_branch_to_the_pending_batch() -> TestResult {
    let [_, payee] = get_parties(0);
    let mut simulation = start_separated_cluster()?;
    set_hot_disks_stalled(&mut simulation, true);
    let task = submit_purchase(&mut simulation, 0, Duration::ZERO, Vec::new());
    wait_for_batch(&mut simulation)?;
    let streamed_count = count_streamed_commits(&simulation);
    simulation.cluster.crash_node(get_first_leader(&simulation, payee), Crash::Process);
    simulation.run_for(100 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    expect_commits_within(&mut simulation, &[task], 150 * MILLISECOND)?;
    assert_eq!((count_streamed_commits(&simulation), count_closures(&simulation)), (streamed_count, 0));
    verify_purchases(&mut simulation)
}

#[test]
fn slow_batch_is_neither_given_up_nor_executed_again() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
    let attempt_count = count_attempts(&simulation);
    set_hot_disks_stalled(&mut simulation, true);
    let tasks = submit_purchases(&mut simulation, 60, Duration::ZERO);
    simulation.run_for(500 * MILLISECOND)?;
    set_hot_disks_stalled(&mut simulation, false);
    expect_commits_within(&mut simulation, &tasks, 550 * MILLISECOND)?;
    expect_at_most("attempt_count", count_attempts(&simulation) - attempt_count, 60);
    verify_purchases(&mut simulation)
}

#[test]
fn branches_of_orphaned_batches_share_one_closure() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let initial_count = count_streamed_commits(&simulation);
    submit_purchases(&mut simulation, 100, Duration::ZERO);
    assert!(simulation.run_until(TIMEOUT, |simulation| count_streamed_commits(simulation) > initial_count + 80)?);
    let hot_nodes = list_majority(&simulation, HOT);
    cut_power(&mut simulation, &hot_nodes);
    simulation.cluster.captured_frames = Some(Vec::new());
    assert!(simulation.run_until(2 * SECOND, |simulation| count_prepared(simulation) == 0)?);
    let frames = simulation.cluster.captured_frames.take().unwrap();
    expect_at_most("byte_count", frames.iter().map(|frame| frame.bytes.len()).sum::<usize>(), 500_000);
    assert_eq!(count_closures(&simulation), 1);
    verify_purchases(&mut simulation)
}

#[test]
fn calls_that_commit_alone_do_not_drive_the_others_out_of_the_stream() -> TestResult {
    let mut simulation = start_streaming_cluster(1)?;
    let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
    let (attempt_count, streamed_count) = (count_attempts(&simulation), count_streamed_commits(&simulation));
    let tasks = submit_purchases(&mut simulation, 1000, CALL_INTERVAL);
    simulation.run_for(100 * MILLISECOND)?;
    submit_calls(&mut simulation, 20, Duration::ZERO, |index| {
        (get_buyer(index), vec![Step::ExceedBudget, append(HOT, 0)])
    });
    simulation.run_for(3 * SECOND)?;
    expect_commits_within(&mut simulation, &tasks, SECOND)?;
    expect_commits_within(&mut simulation, &tasks[500..], 50 * MILLISECOND)?;
    expect_at_most("unstreamed_count", streamed_count + 1000 - count_streamed_commits(&simulation), 10);
    expect_at_most("attempt_count", count_attempts(&simulation) - attempt_count, 1500);
    simulation.verify()
}

#[test]
fn amount_that_depends_on_the_hot_value_cannot_exceed_its_escrow() -> TestResult {
    let mut simulation = start_separated_cluster()?;
    let (source, payer) = (Field { index: 1, ..get_field(HOT, 0) }, get_buyer(1));
    let (from, to) = (get_field(payer, 250), get_field(payer, 251));
    simulation.generator.accounts = vec![from, to];
    let withdraw = |amount| Step::TransferCounters { from, to, amount };
    let select = Step::Select { source, alternatives: vec![withdraw(8), withdraw(1)] };
    let tasks =
        [1, 1 + BUYER_COUNT].map(|index| submit_purchase(&mut simulation, index, Duration::ZERO, vec![select.clone()]));
    // Both prepare the amount 1. A call outside the stream then leaves too little for the amount 8.
    assert!(simulation.run_until(TIMEOUT, |simulation| count_prepared(simulation) >= 4)?);
    let hot_leader = get_first_leader(&simulation, HOT);
    simulation.cluster.set_paused(hot_leader, true);
    let (_, withdrawal) = simulation.submit_call(payer, vec![withdraw(15)]);
    expect_commit_within(&mut simulation, withdrawal, 100 * MILLISECOND)?;
    simulation.cluster.set_paused(hot_leader, false);
    let errors: Vec<_> = wait_for_errors(&mut simulation, &tasks)?.into_iter().flatten().collect();
    assert_eq!(errors, [ErrorCode::CounterOutOfBounds]);
    simulation.verify()
}

const RELAY_NODE_COUNT: u32 = 40;
const RELAY_ROOT_COUNT: u8 = 24;

/// Returns a quiet cluster, and its nodes that have no part in [`submit_relayed_calls`] but as followers.
fn start_relay_cluster() -> Result<(Simulation, Vec<NodeId>), Violation> {
    let mut simulation = Simulation::new(1, ClusterOptions::new(RELAY_NODE_COUNT));
    let timelines = (1..=1 + u32::from(RELAY_ROOT_COUNT)).map(TimelineId);
    simulation.deploy(1 + u32::from(RELAY_ROOT_COUNT))?;
    simulation.run_for(SECOND)?;
    let mut involved = timelines.map(|timeline| simulation.find_leader(timeline)).collect::<Result<Vec<_>, _>>()?;
    involved.extend(get_replicas(&simulation, HOT).into_iter().chain(get_replicas(&simulation, DIRECTORY)));
    let uninvolved = simulation.cluster.list_nodes().filter(|node| !involved.contains(node)).collect();
    Ok((simulation, uninvolved))
}

/// Submits 1,000 calls a second from many roots, on one object of `HOT` or on different ones.
fn submit_relayed_calls(simulation: &mut Simulation, count: u32, is_contended: bool) -> Vec<TaskId> {
    submit_calls(simulation, count, MILLISECOND, |index| {
        let root = TimelineId(2 + u32::from(index % RELAY_ROOT_COUNT));
        (root, vec![append(root, index), append(HOT, if is_contended { 0 } else { index })])
    })
}

/// The relay can also lead a root, and each request to it costs a timeout unless the client avoids it.
#[test]
fn failed_relay_is_replaced() -> TestResult {
    check_relay_faults(true, 1500 * MILLISECOND, 100 * MILLISECOND)
}

#[test]
#[should_panic(expected = "exceeds limit=1.5s")]
fn known_issue_failed_relay_is_replaced_for_a_client_that_avoids_no_silent_node() {
    vatline_simulator::repeat_scenario(|| check_relay_faults(false, 1500 * MILLISECOND, 2 * SECOND).unwrap());
}

/// Bounds that issue, and verifies the histories that its expected failure does not reach.
#[test]
fn failed_relay_delays_a_client_that_avoids_no_silent_node_by_at_most_2_s() -> TestResult {
    check_relay_faults(false, 2 * SECOND, 2 * SECOND)
}

/// `late_limit` applies to the calls that begin 1.5 s after the fault.
fn check_relay_faults(are_silent_nodes_avoided: bool, limit: Duration, late_limit: Duration) -> TestResult {
    for (fault, is_contended) in
        NodeFault::ALL.map(|fault| (fault, true)).into_iter().chain([(NodeFault::Pause, false)])
    {
        println!("fault={fault:?} is_contended={is_contended}");
        let (mut simulation, _) = start_relay_cluster()?;
        simulation.clients.are_silent_nodes_avoided = are_silent_nodes_avoided;
        let tasks = submit_relayed_calls(&mut simulation, 2000, is_contended);
        simulation.run_for(300 * MILLISECOND)?;
        let relays = list_nodes_with(&simulation, |report| report.aggregated_requests_total);
        let relay = *relays.first().expect("a message was relayed");
        fault.inject(&mut simulation, relay);
        expect_commits_within(&mut simulation, &tasks, limit)?;
        expect_commits_within(&mut simulation, &tasks[1800..], late_limit)?;
        simulation.verify()?;
    }
    Ok(())
}

/// Returns the nodes that relay a message in the next 100 ms.
fn find_active_relays(simulation: &mut Simulation) -> Result<Vec<NodeId>, Violation> {
    let count_relayed = |simulation: &Simulation, node| {
        simulation.cluster.get_report(node).unwrap().transactions.aggregated_requests_total
    };
    let mut counts: Vec<_> =
        simulation.cluster.list_nodes().map(|node| (node, count_relayed(simulation, node))).collect();
    simulation.run_for(100 * MILLISECOND)?;
    counts.retain(|&(node, count)| count_relayed(simulation, node) > count);
    assert!(!counts.is_empty(), "no message was relayed");
    Ok(counts.into_iter().map(|(node, _)| node).collect())
}

/// Returns the roots of [`submit_relayed_calls`] that have no replica on `nodes`.
fn list_roots_without(simulation: &Simulation, nodes: &[NodeId]) -> Vec<TimelineId> {
    let roots = (2..2 + u32::from(RELAY_ROOT_COUNT)).map(TimelineId);
    roots.filter(|&root| get_replicas(simulation, root).iter().all(|node| !nodes.contains(node))).collect()
}

#[test]
fn hub_avoids_a_relay_that_cannot_reach_the_destination() -> TestResult {
    for (is_output_cut, is_input_cut) in [(true, true), (true, false), (false, true)] {
        println!("is_output_cut={is_output_cut} is_input_cut={is_input_cut}");
        let (mut simulation, _) = start_relay_cluster()?;
        let tasks = submit_relayed_calls(&mut simulation, 4500, true);
        simulation.run_for(300 * MILLISECOND)?;
        let relays = find_active_relays(&mut simulation)?;
        let payee = list_roots_without(&simulation, &[&relays[..], &get_replicas(&simulation, HOT)].concat())[0];
        let leader = get_first_leader(&simulation, payee);
        let payments =
            submit_calls(&mut simulation, 200, 20 * MILLISECOND, |_| (HOT, vec![append(HOT, 0), append(payee, 250)]));
        is_output_cut.then(|| simulation.cluster.network.block_link(relays[0], leader));
        is_input_cut.then(|| simulation.cluster.network.block_link(leader, relays[0]));
        expect_commits_within(&mut simulation, &[&tasks[3000..], &payments[130..]].concat(), 100 * MILLISECOND)?;
        simulation.verify()?;
    }
    Ok(())
}

/// The hub's own requests and probes keep it a hub.
#[test]
fn hub_stays_reachable_when_all_its_relays_pause() -> TestResult {
    let (mut simulation, _) = start_relay_cluster()?;
    let submit_queries = |simulation: &mut Simulation, count: u32, excluded_nodes: &[NodeId]| -> Vec<_> {
        let roots = list_roots_without(simulation, excluded_nodes);
        let submit_query = |index| {
            let program = simulation.generator.create_program(roots[..12].iter().map(|&root| read(root, 0)).collect());
            let time = simulation.time() + 10 * MILLISECOND * index;
            simulation.clients.submit_query(&simulation.cluster, time, HOT, &program)
        };
        (0..count).map(submit_query).collect()
    };
    submit_queries(&mut simulation, 100, &[]);
    simulation.run_for(900 * MILLISECOND)?;
    let relays = find_active_relays(&mut simulation)?;
    assert!(has_majority_without(&simulation, HOT, &relays), "relays={relays:?}");
    relays.iter().for_each(|&relay| simulation.cluster.set_paused(relay, true));
    let tasks = submit_queries(&mut simulation, 300, &relays);
    simulation.run_for(1500 * MILLISECOND)?;
    for &task in &tasks[..140] {
        let result = &simulation.clients.get_task(task).result;
        assert!(matches!(result, Some((_, ResponseBody::QueryResult(_)))), "result={result:?}");
    }
    simulation.verify()
}

#[test]
fn former_hub_gets_its_answers_when_a_former_relay_pauses() -> TestResult {
    let (mut simulation, _) = start_relay_cluster()?;
    submit_relayed_calls(&mut simulation, 600, true);
    simulation.run_for(500 * MILLISECOND)?;
    let relay = find_active_relays(&mut simulation)?[0];
    simulation.run_for(3 * SECOND)?;
    simulation.cluster.set_paused(relay, true);
    for root in list_roots_without(&simulation, &[relay]) {
        let task = simulation.submit_query(HOT, vec![read(root, 0)]);
        let response = simulation.wait_for_task(task, 50 * MILLISECOND)?;
        assert!(matches!(response, ResponseBody::QueryResult(_)), "response={response:?}");
        simulation.run_for(50 * MILLISECOND)?;
    }
    simulation.verify()
}

#[test]
fn degraded_relay_or_mirror_is_replaced() -> TestResult {
    let counters: [fn(&TransactionReport) -> u64; 2] =
        [|report| report.aggregated_requests_total, |report| report.mirrored_batches_total];
    for get_count in counters {
        let (mut simulation, _) = start_relay_cluster()?;
        let tasks = submit_relayed_calls(&mut simulation, 6500, true);
        simulation.run_for(300 * MILLISECOND)?;
        let node = list_nodes_with(&simulation, get_count)[0];
        let read_count =
            |simulation: &Simulation| get_count(&simulation.cluster.get_report(node).unwrap().transactions);
        // Neither role uses the disk, so only the failure detector can end it.
        simulation.cluster.get_machine(node).sync_delay = 40 * MILLISECOND;
        let is_degraded =
            |simulation: &Simulation| simulation.cluster.get_report(node).unwrap().replication.degraded == 1;
        // A change of the map makes every node write to its log.
        let mut replicas = get_replicas(&simulation, B);
        replicas.swap(1, 2);
        simulation.move_timeline(B, &replicas)?;
        simulation.run_for(5 * SECOND)?;
        assert!(is_degraded(&simulation) && simulation.clients.pending_task_count() > 500);
        let expected_count = read_count(&simulation);
        expect_commits_within(&mut simulation, &tasks, 2 * SECOND)?;
        assert_eq!(read_count(&simulation), expected_count);
        simulation.verify()?;
    }
    Ok(())
}

#[test]
fn relays_and_mirrors_are_used_only_after_they_have_answered() -> TestResult {
    for is_contended in [false, true] {
        let (mut simulation, uninvolved) = start_relay_cluster()?;
        let leader = get_first_leader(&simulation, HOT);
        uninvolved.into_iter().for_each(|node| simulation.cluster.network.block_link(node, leader));
        let tasks = submit_relayed_calls(&mut simulation, 1200, is_contended);
        expect_commits_within(&mut simulation, &tasks, 200 * MILLISECOND)?;
        assert!(
            sum_reports(&simulation, None, |report| report.aggregated_requests_total) > 0,
            "no message was relayed"
        );
        simulation.verify()?;
    }
    Ok(())
}
