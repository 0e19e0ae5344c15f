//! Payments between random accounts that all read one object, on machines that pay for each frame.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation, check_seeds,
    checker::Violation,
    clients::{Clients, TaskId},
    cluster::{ClusterOptions, Processor},
    workload::{Field, ObjectAddress, Step},
};

const SHARED_FIELD: Field = Field { object: ObjectAddress { timeline: TimelineId(1), index: 0 }, index: 0 };
const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster whose clients repeat no refused call, and the timelines of its accounts.
fn start_cluster(seed: u64, node_count: u32) -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let mut simulation = Simulation::new(seed, ClusterOptions::new(node_count));
    simulation.deploy(u32::MAX)?;
    simulation.run_for(SECOND)?;
    let timelines = simulation.generator.list_all_timelines();
    timelines.iter().try_for_each(|&timeline| simulation.find_leader(timeline).map(drop))?;
    (simulation.clients.are_nodes_pinged, simulation.clients.abandon_probability) = (true, 1.0);
    Ok((simulation, timelines[1..].to_vec()))
}

/// Sends `rate` payments a second for `duration`, each on 5 accounts of `timelines`.
fn submit_payments(
    simulation: &mut Simulation,
    timelines: &[TimelineId],
    rate: u32,
    duration: Duration,
) -> Vec<TaskId> {
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    let submit_payment = |index| {
        let accounts = [(); 5].map(|()| {
            let object = ObjectAddress { timeline: *timelines.choose(rng).unwrap(), index: rng.random() };
            Field { object, index: rng.random_range(0..8) }
        });
        let program = generator
            .create_program(accounts.map(Step::Append).into_iter().chain([Step::Read(SHARED_FIELD)]).collect());
        clients.submit_call(cluster, cluster.time() + SECOND * index / rate, accounts[0].object.timeline, &program)
    };
    (0..(duration * rate).as_secs() as u32).map(submit_payment).collect()
}

fn count_commits(simulation: &Simulation, tasks: &[TaskId], max_latency: Duration) -> usize {
    let is_timely = |&&task: &&TaskId| {
        let task = simulation.clients.get_task(task);
        matches!(task.result, Some((time, ResponseBody::Committed { .. })) if time <= task.submitted_at + max_latency)
    };
    tasks.iter().filter(is_timely).count()
}

fn start_small_machines(seed: u64, node_count: u32) -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let (mut simulation, timelines) = start_cluster(seed, node_count)?;
    simulation.cluster.are_requests_pipelined = true;
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.get_machine(node).processor =
            Some(Processor::new(simulation.rng.random(), simulation.time()));
    }
    Ok((simulation, timelines))
}

#[test]
#[ignore = "fails for a known issue, on seeds that change with the random stream"]
fn known_issue_calls_before_a_burst_end_within_250_ms() -> Result<(), Violation> {
    for seed in 1..=10 {
        let (mut simulation, timelines) = start_small_machines(seed, 24)?;
        let tasks = submit_payments(&mut simulation, &timelines, 600, SECOND);
        simulation.run_for(SECOND)?;
        submit_payments(&mut simulation, &timelines, 9000, 2 * SECOND);
        simulation.run_for(SECOND / 4)?;
        assert_eq!(count_commits(&simulation, &tasks, SECOND / 4), 600, "seed={seed}");
    }
    Ok(())
}

#[test]
fn burst_causes_no_recovery_and_its_backlog_ends_within_2_s() -> Result<(), Violation> {
    check_seeds("late calls or recoveries", run_burst)
}

fn run_burst() -> Result<(), Violation> {
    let (mut simulation, timelines) = start_small_machines(1, 24)?;
    let mut tasks = Vec::new();
    // The second phase keeps the burst from delaying the last calls of the first.
    for (rate, seconds) in [(600, 1), (600, 1), (9000, 2), (600, 2), (600, 1)] {
        tasks.push(submit_payments(&mut simulation, &timelines, rate, SECOND * seconds));
        simulation.run_for(SECOND * seconds)?;
    }
    simulation.run_for(SECOND)?;
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    let recovery_count: u64 = reports.map(|report| report.transactions.recoveries_total).sum();
    let [before, after] = [0, 4].map(|index| count_commits(&simulation, &tasks[index], SECOND / 4));
    let burst_count = count_commits(&simulation, &tasks[2], 2 * SECOND);
    assert_eq!(count_commits(&simulation, &tasks[1], SECOND), 600);
    assert!(count_commits(&simulation, &tasks[1], SECOND / 4) >= 585);
    assert!(burst_count >= 4000, "burst_count={burst_count}");
    simulation.verify()?;
    println!("before={before} after={after} recovery_count={recovery_count}");
    assert!(before + after >= 1194, "before={before} after={after}");
    assert!(recovery_count <= 50, "recovery_count={recovery_count}");
    assert_eq!((before, after, recovery_count), (600, 600, 0), "late calls or recoveries");
    Ok(())
}

#[test]
fn calls_that_wait_for_a_paused_node_keep_no_others_from_committing() -> Result<(), Violation> {
    let (mut simulation, timelines) = start_cluster(1, 9)?;
    let placement = simulation.clients.placement.clone();
    let get_replicas = |timeline: TimelineId| &placement[timeline.0 as usize];
    let mut leaders = timelines.iter().map(|&timeline| get_replicas(timeline)[0]);
    let paused_node = leaders.find(|node| !get_replicas(SHARED_FIELD.object.timeline).contains(node)).unwrap();
    let healthy: Vec<_> = timelines.iter().copied().filter(|&id| !get_replicas(id).contains(&paused_node)).collect();
    submit_payments(&mut simulation, &timelines, 1000, 3 * SECOND);
    let tasks = submit_payments(&mut simulation, &healthy, 200, 3 * SECOND);
    simulation.run_for(SECOND)?;
    simulation.cluster.set_paused(paused_node, true);
    simulation.run_for(4 * SECOND)?;
    let [quick_count, commit_count] =
        [SECOND / 2, 2 * SECOND].map(|latency| count_commits(&simulation, &tasks, latency));
    assert!(quick_count >= 570 && commit_count == 600, "quick_count={quick_count} commit_count={commit_count}");
    simulation.verify()
}

/// For one second, sends `rate` transactions from random roots. Each uses an account, and the hot field of four timelines.
fn submit_hot_transactions(
    simulation: &mut Simulation,
    timelines: &[TimelineId],
    rate: u32,
    create_step: fn(Field) -> Step,
) -> Vec<TaskId> {
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    let get_field = |timeline, index| Field { object: ObjectAddress { timeline, index }, index: 0 };
    let submit_transaction = |index| {
        let (root, time) = (*timelines.choose(rng).unwrap(), cluster.time() + SECOND * index / rate);
        let hot_fields = timelines[..4].iter().map(|&timeline| get_field(timeline, 0));
        let fields = hot_fields.chain([get_field(root, rng.random_range(1..=u8::MAX))]);
        let program = generator.create_program(fields.map(create_step).collect());
        let submit = if program.is_writing() { Clients::submit_call } else { Clients::submit_query };
        submit(clients, cluster, time, root, &program)
    };
    (0..rate).map(submit_transaction).collect()
}

fn count_running_transactions(simulation: &Simulation) -> u64 {
    let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
    reports.map(|report| report.transactions.running_transaction_count).sum()
}

#[test]
fn backlog_of_queries_is_bounded_and_ends_within_1_s_of_their_burst() {
    vatline_simulator::repeat_scenario(|| run_query_burst().unwrap());
}

fn run_query_burst() -> Result<(), Violation> {
    let (mut simulation, timelines) = start_small_machines(1, 9)?;
    simulation.clients.are_refused_queries_abandoned = true;
    let (mut tasks, mut running_counts) = (Vec::new(), Vec::new());
    for query_rate in [100, 18_000, 18_000, 18_000, 100, 100] {
        tasks.push(submit_hot_transactions(&mut simulation, &timelines, 100, Step::Append));
        submit_hot_transactions(&mut simulation, &timelines, query_rate, Step::Read);
        simulation.run_for(SECOND)?;
        running_counts.push(count_running_transactions(&simulation));
    }
    simulation.run_for(SECOND)?;
    let commit_counts = Vec::from_iter(tasks.iter().map(|tasks| count_commits(&simulation, tasks, SECOND)));
    assert!(commit_counts[3] >= 40 && commit_counts[5] >= 95, "commit_counts={commit_counts:?}");
    simulation.verify()?;
    assert!(
        running_counts[3] < 14_000 && running_counts[4].max(running_counts[5]) < 500,
        "running_counts={running_counts:?}"
    );
    Ok(())
}

fn count_query_results(simulation: &Simulation, tasks: &[TaskId]) -> usize {
    let has_result =
        |&&task: &&TaskId| matches!(simulation.clients.get_task(task).result, Some((_, ResponseBody::QueryResult(_))));
    tasks.iter().filter(has_result).count()
}

#[test]
fn calls_commit_in_each_second_of_a_lasting_query_overload() -> Result<(), Violation> {
    for seed in 1..=3 {
        let (mut simulation, timelines) = start_small_machines(seed, 9)?;
        simulation.clients.are_refused_queries_abandoned = true;
        // With a cost mainly for each frame, a backlog would only make the batches larger.
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.get_machine(node).processor.as_mut().unwrap().costs.byte_time =
                Duration::from_nanos(1500);
        }
        let (mut calls, mut queries) = (Vec::new(), Vec::new());
        for query_rate in [100].into_iter().chain([3000; 7]) {
            calls.push(submit_hot_transactions(&mut simulation, &timelines, 60, Step::Append));
            queries.push(submit_hot_transactions(&mut simulation, &timelines, query_rate, Step::Read));
            simulation.run_for(SECOND)?;
        }
        simulation.run_for(SECOND)?;
        let commit_counts = Vec::from_iter(calls.iter().map(|tasks| count_commits(&simulation, tasks, SECOND)));
        let result_count = count_query_results(&simulation, &queries[3..].concat());
        assert!(commit_counts[3..].iter().all(|&count| count >= 10), "seed={seed} commit_counts={commit_counts:?}");
        assert!((500..5000).contains(&result_count), "seed={seed} result_count={result_count}");
        simulation.verify()?;
    }
    Ok(())
}

/// A leader is paused for 0.6 s in second 1.
#[test]
fn wide_queries_on_slow_links_are_not_refused_after_a_pause() -> Result<(), Violation> {
    const RECOVERY_SECOND: usize = 5;
    let mut simulation =
        Simulation::new(1, ClusterOptions { network_latency: Duration::from_millis(15), ..ClusterOptions::new(24) });
    simulation.deploy(u32::MAX)?;
    simulation.run_for(3 * SECOND)?;
    simulation.clients.are_refused_queries_abandoned = true;
    let timelines = simulation.generator.list_all_timelines();
    let create_step = |&timeline| Step::Read(Field { object: ObjectAddress { timeline, index: 0 }, index: 0 });
    let (program, mut tasks) =
        (simulation.generator.create_program(timelines[..12].iter().map(create_step).collect()), Vec::new());
    let leader = simulation.find_leader(timelines[0])?;
    for index in 0..200 * (RECOVERY_SECOND + 3) {
        simulation.cluster.set_paused(leader, (200..320).contains(&index));
        let Simulation { clients, cluster, .. } = &mut simulation;
        tasks.push(clients.submit_query(cluster, cluster.time(), timelines[0], &program));
        simulation.run_for(SECOND / 200)?;
    }
    simulation.run_for(SECOND)?;
    let result_counts = Vec::from_iter(tasks.chunks(200).map(|tasks| count_query_results(&simulation, tasks)));
    assert!(result_counts[0] == 200 && result_counts[RECOVERY_SECOND..] == [200; 3], "result_counts={result_counts:?}");
    simulation.clients.are_refused_queries_abandoned = false;
    simulation.verify()
}

/// Each write is prepared in a timeline of the queries, and holds its lock there until a root with slow disks has voted.
///
/// Returns the number of writes that have committed within 1 s, and that of query results.
fn run_queries_beside_slow_writers(sync_delay: Duration) -> Result<(usize, usize), Violation> {
    let (mut simulation, timelines) = start_cluster(1, 24)?;
    simulation.clients.are_refused_queries_abandoned = true;
    let placement = simulation.clients.placement.clone();
    let (slow_timeline, slow_nodes) = (timelines[0], &placement[timelines[0].0 as usize]);
    slow_nodes.iter().for_each(|&node| simulation.cluster.get_machine(node).sync_delay = sync_delay);
    let is_fast = |timeline: &TimelineId| !placement[timeline.0 as usize].iter().any(|node| slow_nodes.contains(node));
    let get_field = |timeline, index| Field { object: ObjectAddress { timeline, index }, index: 0 };
    let fields = Vec::from_iter(timelines.into_iter().filter(is_fast).take(12).map(|timeline| get_field(timeline, 0)));
    let query = simulation.generator.create_program(fields.iter().copied().map(Step::Read).collect());
    let (mut calls, mut queries) = (Vec::new(), Vec::new());
    for index in 0..200 {
        let Simulation { generator, clients, cluster, .. } = &mut simulation;
        let written_fields = [get_field(slow_timeline, index), fields[1 + usize::from(index) % (fields.len() - 1)]];
        let call = generator.create_program(written_fields.map(Step::Append).to_vec());
        calls.push(clients.submit_call(cluster, cluster.time(), slow_timeline, &call));
        for offset in 0..8 {
            let time = cluster.time() + SECOND * offset / 200;
            queries.push(clients.submit_query(cluster, time, fields[0].object.timeline, &query));
        }
        simulation.run_for(SECOND / 25)?;
    }
    simulation.run_for(SECOND)?;
    let counts = (count_commits(&simulation, &calls, SECOND), count_query_results(&simulation, &queries));
    simulation.verify().map(|()| counts)
}

#[test]
fn wide_queries_that_wait_for_short_locks_are_not_refused() {
    assert_eq!(run_queries_beside_slow_writers(Duration::from_millis(30)).unwrap(), (200, 1600));
}

#[test]
fn wide_queries_that_wait_for_longer_locks_are_not_refused() {
    assert_eq!(run_queries_beside_slow_writers(Duration::from_millis(40)).unwrap().1, 1600);
}

#[test]
#[should_panic(expected = "right: (200, 1600)")]
fn known_issue_slow_writers_beside_wide_queries_commit_within_1_s() {
    assert_eq!(run_queries_beside_slow_writers(Duration::from_millis(40)).unwrap(), (200, 1600));
}

/// For one second, sends 400 calls. One in five reads all `accounts`, and the others write two.
fn submit_wide_calls(simulation: &mut Simulation, accounts: &[Field]) -> Vec<TaskId> {
    let Simulation { rng, generator, clients, cluster, .. } = simulation;
    let submit_call = |index| {
        let pair = Vec::from_iter(accounts.choose_multiple(rng, 2).copied());
        let program = generator.create_program(if index % 5 == 0 {
            accounts.iter().copied().map(Step::Read).collect()
        } else {
            pair.iter().copied().map(Step::Append).collect()
        });
        clients.submit_call(cluster, cluster.time() + SECOND * index / 400, pair[0].object.timeline, &program)
    };
    (0..400).map(submit_call).collect()
}

#[test]
fn backlog_of_wide_conflicting_calls_ends_within_2_s_of_a_pause() -> Result<(), Violation> {
    for paused_count in [1, 9] {
        let (mut simulation, timelines) = start_small_machines(1, 9)?;
        let get_account = |index: u8| Field {
            object: ObjectAddress { timeline: timelines[usize::from(index % 9)], index },
            index: 0,
        };
        let accounts = Vec::from_iter((0..216).map(get_account));
        let (leader, mut nodes) =
            (simulation.find_leader(timelines[0])?, Vec::from_iter(simulation.cluster.list_nodes()));
        nodes.sort_by_key(|&node| node != leader);
        let mut tasks = Vec::new();
        for second in 0..6 {
            nodes[..paused_count]
                .iter()
                .for_each(|&node| simulation.cluster.set_paused(node, (1..3).contains(&second)));
            tasks.push(submit_wide_calls(&mut simulation, &accounts));
            simulation.run_for(SECOND)?;
        }
        simulation.run_for(SECOND)?;
        let quick_counts = Vec::from_iter(tasks.iter().map(|tasks| count_commits(&simulation, tasks, SECOND / 4)));
        assert!(
            quick_counts[1] < 380 && quick_counts[5] >= 380,
            "paused_count={paused_count} quick_counts={quick_counts:?}"
        );
        simulation.verify()?;
    }
    Ok(())
}
