//! Payments between random accounts that all read one object, on machines that pay for each frame.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{TimelineId, client::ResponseBody};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::TaskId,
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

fn start_small_machines(seed: u64) -> Result<(Simulation, Vec<TimelineId>), Violation> {
    let (mut simulation, timelines) = start_cluster(seed, 24)?;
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
        let (mut simulation, timelines) = start_small_machines(seed)?;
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
    let (mut simulation, timelines) = start_small_machines(1)?;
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
    assert_eq!((before, after, recovery_count), (600, 600, 0));
    assert!(burst_count >= 4000, "burst_count={burst_count}");
    simulation.verify()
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
