//! Placement on hosts with several shards.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DeployReply, DirectoryRequest, Progress},
    },
};
use vatline_node::select_shard_index;
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::{ClusterOptions, Crash, DataDirectory},
    get_deploy_request,
    workload::Step,
};

use crate::support::*;

fn start_hosts(host_count: u32, shard_count: u8) -> Simulation {
    let mut options = ClusterOptions { shard_count, ..ClusterOptions::new(host_count) };
    options.settings.directory.repair_delay = Duration::from_secs(3);
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(30).unwrap();
    simulation
}

/// Waits for the end of all moves, and returns the replicas of each timeline.
fn wait_for_placement(simulation: &mut Simulation) -> Vec<Vec<NodeId>> {
    simulation.run_for(Duration::from_secs(8)).unwrap();
    simulation.retry_check(Simulation::check_fully_replicated).unwrap();
    simulation.read_placement().unwrap();
    let mut placement = simulation.clients.placement.clone();
    for replicas in &mut placement {
        assert_eq!(NodeId::list_hosts::<Vec<_>>(replicas).len(), replicas.len(), "replicas={replicas:?}");
        replicas.sort_by_key(|shard| shard.host());
    }
    placement
}

#[test]
fn change_of_the_count_moves_replicas_only_within_its_host() {
    for host_count in [1, 5] {
        let (mut simulation, host) = (start_hosts(host_count, 3), NodeId(1));
        let initial = wait_for_placement(&mut simulation);
        assert!(
            initial
                .iter()
                .all(|replicas| replicas.iter().all(|shard| shard.shard_index() == replicas[0].shard_index()))
        );
        for shard_count in [4, 1, 2] {
            simulation.cluster.crash_node(host, Crash::Process);
            simulation.cluster.set_shard_count(host, shard_count);
            simulation.cluster.start_node(host);
            let placement = wait_for_placement(&mut simulation);
            for (before, after) in initial.iter().flatten().zip(placement.iter().flatten()) {
                assert!(
                    before == after || (before.host(), after.host()) == (host, host),
                    "before={before} after={after}"
                );
            }
            for shard in simulation.cluster.list_shards(host) {
                let replica_count = simulation.cluster.get_report(shard).unwrap().replication.replica_count;
                let on_host = (0..).zip(&placement).filter(|(_, replicas)| replicas[0].host() == host);
                let expected =
                    on_host.filter(|(id, _)| select_shard_index(TimelineId(*id), shard_count) == shard.shard_index());
                assert_eq!(replica_count, expected.count() as u64, "shard={shard}");
            }
        }
        simulation.verify().unwrap();
    }
}

/// The map keeps the registration of a deleted shard, and a new vat would name that disk as a founder.
#[test]
fn recreated_shard_gets_no_vat_before_its_new_disk_is_registered() {
    let (mut simulation, host) = (start_hosts(3, 2), NodeId(1));
    let get_active_count = |simulation: &mut Simulation| {
        let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
        simulation.request_admin::<ClusterStatus>(Route::Node(NodeId(2)), &request).unwrap().nodes[0].active_shard_count
    };
    simulation.cluster.crash_node(host, Crash::Process);
    simulation.cluster.set_shard_count(host, 1);
    simulation.cluster.start_node(host);
    wait_for_placement(&mut simulation);

    simulation.cluster.crash_node(host, Crash::Process);
    simulation.cluster.set_shard_count(host, 2);
    let shard = simulation.cluster.get_machine(host.with_shard(1));
    (shard.data_directory, shard.sync_delay) = (DataDirectory::new(1), Duration::from_secs(10));
    simulation.cluster.start_node(host);
    simulation.run_for(Duration::from_secs(2)).unwrap();
    assert_eq!(get_active_count(&mut simulation), 1);

    simulation.cluster.get_machine(host.with_shard(1)).sync_delay = Duration::ZERO;
    simulation.run_for(Duration::from_secs(10)).unwrap();
    assert!(wait_for_placement(&mut simulation).iter().flatten().any(|&shard| shard == host.with_shard(1)));
    assert_eq!(get_active_count(&mut simulation), 2);
    simulation.verify().unwrap();
}

/// As four failures, its shards would be a mass failure, which is repaired only after 30 s.
#[test]
fn lost_host_is_one_failure_and_a_drain_empties_every_shard() {
    let (mut simulation, [lost_host, drained_host]) = (start_hosts(7, 4), [2, 3].map(NodeId));
    let has_replica = |placement: &[Vec<NodeId>], host| placement.iter().flatten().any(|shard| shard.host() == host);
    wait_for_placement(&mut simulation);
    simulation.cluster.crash_node(lost_host, Crash::PowerLoss);
    let crash_time = simulation.time();
    assert!(!has_replica(&wait_for_placement(&mut simulation), lost_host));
    assert!(simulation.time() < crash_time + Duration::from_secs(12));

    simulation.cluster.start_node(lost_host);
    let request = DirectoryRequest::StartDrain { id: 1, nodes: vec![drained_host] };
    simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request));
    let placement = wait_for_placement(&mut simulation);
    let request = AdminRequest::Directory(DirectoryRequest::DrainNode { node: drained_host });
    assert!(simulation.request_admin::<Progress>(Route::Node(lost_host), &request).unwrap().is_complete);
    assert!(has_replica(&placement, lost_host) && !has_replica(&placement, drained_host));
    simulation.verify().unwrap();
}

/// Returns a vat and its hosts. Its shard on the first of those shares no timeline with a fourth host.
fn find_vat_without_other_witnesses(simulation: &Simulation) -> (TimelineId, [NodeId; 3]) {
    let placement = &simulation.clients.placement;
    let list_hosts = |shards: &[NodeId]| BTreeSet::from_iter(shards.iter().map(|shard| shard.host()));
    let mut vats = (0..).map(TimelineId).zip(placement).skip(1);
    let found = vats.find_map(|(vat, replicas)| {
        let mut shared = placement.iter().filter(|others| others.contains(&replicas[0]));
        let hosts = [0, 1, 2].map(|index| replicas[index].host());
        shared.all(|others| list_hosts(others) == list_hosts(replicas)).then_some((vat, hosts))
    });
    found.expect("a vat is alone on a shard")
}

/// The witnesses are either reachable at the start, or only after the host has become ready.
#[test]
fn refutation_of_one_shard_withholds_the_votes_of_all() -> TestResult {
    for is_refutation_late in [false, true] {
        // With the default delay, no repair gives the vat a replica on a fourth host.
        let mut simulation = Simulation::new(1, ClusterOptions { shard_count: 8, ..ClusterOptions::new(5) });
        simulation.deploy(30)?;
        wait_for_placement(&mut simulation);
        let (vat, hosts @ [restored, lagging, current]) = find_vat_without_other_witnesses(&simulation);
        let witnesses = Vec::from_iter(simulation.cluster.list_nodes().filter(|host| !hosts.contains(host)));
        simulation.cluster.crash_node(lagging, Crash::Process);
        simulation.run_for(Duration::from_millis(500))?;
        let snapshot = simulation.cluster.duplicate_disk(restored, true);
        let (_, task) = simulation.submit_call(vat, vec![append(vat, 0)]);
        expect_commit(&mut simulation, task)?;
        simulation.request_admin::<DeployReply>(Route::Node(current), &get_deploy_request(1))?;
        simulation.run_for(Duration::from_millis(500))?;

        [restored, current].into_iter().for_each(|host| simulation.cluster.crash_node(host, Crash::Process));
        simulation.cluster.replace_disk(restored, snapshot);
        if is_refutation_late {
            witnesses.iter().for_each(|&host| simulation.cluster.set_paused(host, true));
            simulation.cluster.start_node(restored);
            simulation.run_for(Duration::from_secs(5))?;
            witnesses.iter().for_each(|&host| simulation.cluster.set_paused(host, false));
            simulation.run_for(Duration::from_secs(2))?;
        }
        [restored, lagging].into_iter().for_each(|host| simulation.cluster.start_node(host));
        let (_, task) = simulation.submit_call(vat, vec![append(vat, 0)]);
        simulation.run_for(Duration::from_secs(5))?;
        assert_eq!(simulation.clients.get_task(task).result, None, "is_refutation_late={is_refutation_late}");
        simulation.verify()?;
        assert_eq!(get_length(&mut simulation, vat, 0)?, 2);

        // The refutation is not applied again.
        simulation.cluster.crash_node(restored, Crash::Process);
        simulation.verify()?;
        for shard in simulation.cluster.list_shards(restored) {
            assert_eq!(simulation.cluster.get_report(shard).unwrap().replication.old_disk_detections_total, 0);
        }
    }
    Ok(())
}

#[test]
fn no_shard_is_ready_while_another_waits_for_its_peers() -> TestResult {
    let (mut simulation, host) = (start_hosts(3, 2), NodeId(1));
    wait_for_placement(&mut simulation);
    let is_ready = |simulation: &Simulation| simulation.cluster.get_node(host).unwrap().replicator().is_ready();
    simulation.cluster.crash_node(host, Crash::Process);
    // The shard's first heartbeat waits for its boot record.
    simulation.cluster.get_machine(host.with_shard(1)).sync_delay = Duration::from_millis(400);
    simulation.cluster.start_node(host);
    simulation.run_for(Duration::from_millis(200))?;
    assert!(!is_ready(&simulation));
    simulation.cluster.get_machine(host.with_shard(1)).sync_delay = Duration::ZERO;
    simulation.run_for(Duration::from_secs(1))?;
    assert!(is_ready(&simulation));
    simulation.verify()
}

#[test]
fn hot_timeline_gets_a_shard_of_its_own_while_every_call_commits() -> TestResult {
    const CALLS_PER_SECOND: u32 = 300;
    let mut options = ClusterOptions { shard_count: 3, ..ClusterOptions::new(4) };
    options.settings.directory.min_shedding_load = 10;
    let mut simulation = Simulation::new(1, options);
    simulation.deploy(u32::MAX)?;
    let others = Vec::from_iter(simulation.generator.list_all_timelines().into_iter().filter(|&other| other != A));
    let get_counts = |simulation: &mut Simulation| {
        let leader = simulation.find_leader(A).unwrap();
        let report = simulation.cluster.get_report(leader).unwrap().replication;
        (report.leader_count, report.replica_count)
    };
    for _ in 0..60 {
        let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }]);
        expect_commit(&mut simulation, task)?;
    }
    wait_for_placement(&mut simulation);
    let initial_counts = get_counts(&mut simulation);
    assert!(initial_counts.1 >= 5, "initial_counts={initial_counts:?}");
    let (mut tasks, mut other_timelines) = (Vec::new(), others.iter().cycle());
    for second in 0..30 {
        // Each pair conflicts in `A`, and each second has other objects, whose lists are still short.
        for _ in 0..CALLS_PER_SECOND / 2 {
            for &root in other_timelines.by_ref().take(2) {
                tasks.push(simulation.submit_call(root, vec![append(root, second), append(A, second)]).1);
            }
            simulation.run_for(Duration::from_secs(2) / CALLS_PER_SECOND)?;
        }
    }
    assert_eq!(get_counts(&mut simulation), (1, 1));
    tasks.into_iter().try_for_each(|task| expect_commit(&mut simulation, task))?;
    simulation.verify()
}
