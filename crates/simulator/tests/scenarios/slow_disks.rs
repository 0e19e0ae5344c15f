//! A cluster whose disks are all slow commits slowly.

use std::time::Duration;

use vatline_model::{
    NodeId, SessionId, TimelineId,
    admin::{AdminRequest, directory::DirectoryRequest},
    client::{RequestBody, ResponseBody},
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    cluster::{ClusterOptions, Crash},
    workload::Step,
};

use crate::{
    idle_vats::{start_idle_cluster, wait_until_idle},
    large_commits::create_large_send,
    support::*,
};

const SYNC_DELAYS_MS: [u64; 4] = [800, 1150, 1600, 4000];
/// The clients report `timeline_unavailable` when no replica has answered a probe with `Done` for this long.
const CLIENT_OUTAGE_DELAY: Duration = Duration::from_millis(1500);

fn start_slow_cluster(sync_delay: Duration) -> Result<Simulation, Violation> {
    slow_down_disks(start_cluster()?, sync_delay, &[A, B])
}

fn slow_down_disks(
    mut simulation: Simulation,
    sync_delay: Duration,
    active_timelines: &[TimelineId],
) -> Result<Simulation, Violation> {
    for node in simulation.cluster.list_nodes() {
        simulation.cluster.get_machine(node).sync_delay = sync_delay;
    }
    // The first slow sync of a node can pass for a stall.
    for _ in 0..20 {
        for &timeline in active_timelines {
            simulation.submit_call(timeline, vec![append(timeline, 1)]);
        }
        simulation.run_for(sync_delay)?;
    }
    Ok(simulation)
}

fn verify_stable_leaders(mut simulation: Simulation, sync_delay: Duration) -> TestResult {
    let count_elections = |simulation: &Simulation| -> u64 {
        let reports = simulation.cluster.list_nodes().filter_map(|node| simulation.cluster.get_report(node));
        reports.map(|report| report.replication.elections_total).sum()
    };
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.start_node(node));
    simulation.run_for(60 * sync_delay)?;
    let election_count = count_elections(&simulation);
    simulation.run_for(20 * sync_delay)?;
    assert_eq!(count_elections(&simulation), election_count, "sync_delay={sync_delay:?}");
    // The queries of the checkers have a timeout of 5 s.
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.get_machine(node).sync_delay = Duration::ZERO);
    simulation.verify()
}

#[test]
fn calls_over_two_vats_commit_within_a_few_syncs() -> TestResult {
    for sync_delay in SYNC_DELAYS_MS.map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        for object_index in 2..7 {
            let (_, task) = simulation.submit_call(A, vec![append(A, object_index), append(B, object_index)]);
            expect_commit_within(&mut simulation, task, 8 * sync_delay)?;
        }
        verify_stable_leaders(simulation, sync_delay)?;
    }
    Ok(())
}

#[test]
fn failover_takes_a_few_syncs() -> TestResult {
    for sync_delay in SYNC_DELAYS_MS.map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        let leader = simulation.find_leader(A)?;
        simulation.cluster.crash_node(leader, Crash::PowerLoss);
        simulation.run_for(12 * sync_delay)?;
        let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
        expect_commit_within(&mut simulation, task, 4 * sync_delay)?;
        verify_stable_leaders(simulation, sync_delay)?;
    }
    Ok(())
}

#[test]
fn election_of_an_idle_vat_only_delays_a_call() -> TestResult {
    for sync_delay in [400, 800, 1600].map(Duration::from_millis) {
        let mut simulation = slow_down_disks(start_idle_cluster()?, sync_delay, &[A])?;
        simulation.clients.use_real_timeouts();
        let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0), append(C, 0)]);
        expect_commit_within(&mut simulation, task, 30 * sync_delay)?;
    }
    Ok(())
}

fn commit_call_over_idle_vats(max_campaign_count: usize) -> TestResult {
    const VAT_COUNT: u32 = 120;
    let sync_delay = Duration::from_millis(200);
    let mut options = ClusterOptions::new(3);
    let config = &mut options.settings.replication;
    (config.min_active_replica_count, config.max_active_replica_count) = (0, 0);
    (config.deactivation_delay, config.max_campaign_count) = (Duration::from_secs(1), max_campaign_count);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(VAT_COUNT)?;
    wait_until_idle(&mut simulation)?;
    let mut simulation = slow_down_disks(simulation, sync_delay, &[A])?;
    simulation.clients.use_real_timeouts();
    let (_, task) = simulation.submit_call(A, (1..=VAT_COUNT).map(|vat| append(TimelineId(vat), 0)).collect());
    expect_commit_within(&mut simulation, task, 500 * sync_delay)
}

/// The elections take longer than a new leader stays active without a request.
#[test]
#[should_panic(expected = "no answer within timeout")]
fn known_issue_call_commits_after_a_long_queue_of_elections() {
    [1, 2, 4].into_iter().try_for_each(commit_call_over_idle_vats).unwrap();
}

#[test]
fn large_call_commits_in_its_first_attempt() -> TestResult {
    let sync_delay = Duration::from_millis(500);
    let mut simulation = start_slow_cluster(sync_delay)?;
    let count_attempts = |simulation: &Simulation| sum_reports(simulation, None, |report| report.attempts_total);
    let initial_count = count_attempts(&simulation);
    let mut steps = Vec::from_iter((0..60).map(|_| create_large_send(&mut simulation, B)));
    steps.push(append(A, 2));
    let (_, task) = simulation.submit_call(A, steps);
    expect_commit_within(&mut simulation, task, 150 * sync_delay)?;
    assert_eq!(count_attempts(&simulation) - initial_count, 1);
    Ok(())
}

/// Sends the probe of a client's leader search to each of `nodes`. The simulated client repeats it until it gets `Done`.
fn has_probe_answer_within(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    timeout: Duration,
) -> Result<bool, Violation> {
    let (probe, now) =
        (RequestBody::Acknowledge { timeline: A, session: SessionId([9; 16]), numbers: Vec::new() }, simulation.time());
    let tasks = Vec::from_iter(
        nodes.iter().map(|&node| simulation.clients.submit_request(now, Route::Node(node), probe.clone())),
    );
    simulation.run_until(timeout, |simulation| {
        tasks.iter().any(|&task| matches!(simulation.clients.get_task(task).result, Some((_, ResponseBody::Done))))
    })
}

/// Kills the leader of `A`, and returns the other replicas.
fn kill_leader(simulation: &mut Simulation) -> Result<Vec<NodeId>, Violation> {
    let location = simulation.locate_timeline(A)?;
    let leader = location.leader.expect("the vat is active");
    simulation.clients.use_real_timeouts();
    simulation.cluster.crash_node(leader, Crash::PowerLoss);
    // The failure detector needs at most this long.
    simulation.run_for(Duration::from_secs(1))?;
    Ok(location.replicas.into_iter().filter(|&node| node != leader).collect())
}

#[test]
fn leader_search_of_a_client_finds_no_outage_during_a_slow_election() -> TestResult {
    for sync_delay in [400, 800, 1600].map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        let survivors = kill_leader(&mut simulation)?;
        let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
        while simulation.clients.get_task(task).result.is_none() {
            let has_answer = has_probe_answer_within(&mut simulation, &survivors, CLIENT_OUTAGE_DELAY / 2)?;
            assert!(has_answer, "sync_delay={sync_delay:?}");
            simulation.run_for(Duration::from_millis(100))?;
        }
        expect_commit(&mut simulation, task)?;
        assert_eq!(simulation.clients.get_task(task).unavailable_at, None, "sync_delay={sync_delay:?}");
    }
    Ok(())
}

#[test]
fn loss_of_the_majority_during_a_slow_election_is_reported_within_2_s() -> TestResult {
    let mut simulation = start_slow_cluster(Duration::from_millis(1600))?;
    let survivors = kill_leader(&mut simulation)?;
    simulation.clients.set_leader_hint(A, survivors[0]);
    let (_, task) = simulation.submit_call(A, vec![append(A, 0)]);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cluster.crash_node(survivors[1], Crash::PowerLoss);
    simulation.run_for(Duration::from_secs(2))?;
    assert!(simulation.clients.get_task(task).unavailable_at.is_some());
    assert!(!has_probe_answer_within(&mut simulation, &survivors[..1], 2 * CLIENT_OUTAGE_DELAY)?);
    Ok(())
}

#[test]
fn burst_of_vat_creations_is_only_delayed() -> TestResult {
    for (sync_delay_ms, call_count) in [(200, 300), (800, 60)] {
        let sync_delay = Duration::from_millis(sync_delay_ms);
        let mut simulation = start_slow_cluster(sync_delay)?;
        simulation.clients.use_real_timeouts();
        let create_vat = |_| simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }]).1;
        for task in Vec::from_iter((0..call_count).map(create_vat)) {
            expect_commit_within(&mut simulation, task, 100 * sync_delay)?;
        }
    }
    Ok(())
}

/// The founding spares are used up first, so each of the later ones needs a grant and an election.
#[test]
fn steady_vat_creations_take_a_few_syncs() -> TestResult {
    for sync_delay in [400, 500, 800].map(Duration::from_millis) {
        let mut simulation = start_slow_cluster(sync_delay)?;
        simulation.clients.use_real_timeouts();
        for _ in 0..40 {
            let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }]);
            expect_commit_within(&mut simulation, task, 20 * sync_delay)?;
        }
    }
    Ok(())
}

#[test]
fn known_issue_operator_request_reports_an_outage_of_a_slow_directory() -> TestResult {
    let mut simulation = start_slow_cluster(Duration::from_millis(2500))?;
    let request = AdminRequest::Directory(DirectoryRequest::AllocateRequestId);
    let task = simulation.submit_admin(Route::Node(NodeId(9)), &request);
    let has_outage =
        simulation.run_until(2 * TIMEOUT, |simulation| simulation.clients.get_task(task).unavailable_at.is_some())?;
    assert!(has_outage, "the request did not get `timeline_unavailable`, so this is no known issue");
    Ok(())
}

#[test]
fn known_issue_failover_on_slow_disks_takes_over_20_s() -> TestResult {
    let sync_delay = Duration::from_secs(4);
    let mut simulation = start_slow_cluster(sync_delay)?;
    let leader = simulation.find_leader(A)?;
    simulation.cluster.crash_node(leader, Crash::PowerLoss);
    let ((_, task), start) = (simulation.submit_call(A, vec![append(A, 0)]), simulation.time());
    expect_commit_within(&mut simulation, task, 20 * sync_delay)?;
    // The call's own entry takes one sync.
    let failover_time = simulation.time() - start - sync_delay;
    assert!(failover_time > Duration::from_secs(20), "failover_time={failover_time:?}, so this is no known issue");
    Ok(())
}

/// The leader's own sync is quick, so only a follower that sends a vote or an acceptance before its sync could make the call quick.
#[test]
fn call_waits_for_the_syncs_of_a_follower_that_sends_its_replies() -> TestResult {
    let (mut simulation, sync_delay) = (start_cluster()?, Duration::from_millis(50));
    let root_replicas = simulation.clients.placement[A.0 as usize].clone();
    let replicas = Vec::from_iter(simulation.cluster.list_nodes().filter(|node| !root_replicas.contains(node)).take(3));
    simulation.move_timeline(B, &replicas)?;
    simulation.run_for(Duration::from_secs(5))?;
    let (_, task) = simulation.submit_call(A, vec![append(A, 0), append(B, 0)]);
    expect_commit(&mut simulation, task)?;
    let leader = simulation.find_leader(B)?;
    for &node in replicas.iter().filter(|&&node| node != leader) {
        simulation.cluster.get_machine(node).sync_delay = sync_delay;
    }
    let started_at = simulation.time();
    let (_, task) = simulation.submit_call(A, vec![append(A, 1), append(B, 1)]);
    expect_commit(&mut simulation, task)?;
    let latency = simulation.time() - started_at;
    assert!(latency >= 2 * sync_delay, "latency={latency:?}");
    simulation.verify()
}
