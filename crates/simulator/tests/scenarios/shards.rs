//! Placement on hosts with several shards.

use std::time::Duration;

use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest, Progress},
    },
};
use vatline_node::select_shard_index;
use vatline_simulator::{
    Simulation,
    clients::Route,
    cluster::{ClusterOptions, Crash, DataDirectory},
};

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
