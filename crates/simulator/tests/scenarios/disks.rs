//! Power loss, lost disks, snapshots and moves.

use std::time::Duration;

use vatline_model::{
    NodeId,
    admin::{
        AdminRequest,
        directory::{DeployReply, DirectoryRequest},
        rollback::HistoryId,
    },
};
use vatline_simulator::{
    Simulation,
    checker::Violation,
    clients::Route,
    cluster::{ClusterOptions, Crash, DataDirectory},
    get_deploy_request,
    scenario::run_two_old_copies_scenario,
    workload::Step,
};

use crate::support::*;

#[test]
fn power_loss_of_all_nodes_at_any_step_loses_nothing_and_damages_no_log() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.crash_node(node, Crash::PowerLoss);
        }
        simulation.end_faults();
        simulation.wait_for_task(interruption.task, TIMEOUT).map(drop)
    });
}

#[test]
fn snapshot_of_a_move_includes_the_attempt_that_is_prepared() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.network.late_frame_number = Some(simulation.cluster.network.frame_count() + 1);
        let replicas = list_other_nodes(simulation);
        simulation.move_timeline(B, &replicas)?;
        expect_commit(simulation, interruption.task)?;
        assert_eq!(get_length(simulation, B, 0)?, 1);
        Ok(())
    });
}

#[test]
fn move_finishes_after_a_power_loss_of_either_end_at_any_time() -> TestResult {
    for (is_source, delay_ms) in
        [false, true].into_iter().flat_map(|is_source| (0..15).map(move |step| (is_source, step * 3)))
    {
        let mut simulation = start_cluster()?;
        let (_, task) = submit_transfer(&mut simulation);
        expect_commit(&mut simulation, task)?;
        let replicas = list_other_nodes(&simulation);
        let faulty_node = if is_source { simulation.find_leader(B)? } else { replicas[0] };
        let request = DirectoryRequest::MoveTimeline { timeline: B, replicas: replicas.clone() };
        simulation.submit_admin(Route::AnyNode, &AdminRequest::Directory(request));
        simulation.run_for(Duration::from_millis(delay_ms))?;
        simulation.cluster.crash_node(faulty_node, Crash::PowerLoss);
        simulation.cluster.start_node(faulty_node);
        simulation.move_timeline(B, &replicas)?;
        assert_eq!(simulation.locate_timeline(B)?.replicas, replicas);
        simulation.verify()?;
    }
    Ok(())
}

/// A commit is on two of three replicas. One of the two loses its disk while the other is down. The stale replica and
/// the one that lost data must not form a majority, however often the latter restarts.
#[test]
fn replica_with_an_empty_or_copied_disk_does_not_count_toward_a_majority() -> TestResult {
    for is_empty in [false, true] {
        let mut simulation = start_cluster()?;
        let [leader, data_loss_node, stale] = list_replicas_with_leader_first(&mut simulation)?;
        let old_copy = simulation.cluster.get_machine(data_loss_node).data_directory.duplicate(false);
        simulation.cluster.crash_node(stale, Crash::Process);
        let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
        expect_commit(&mut simulation, task)?;

        simulation.cluster.crash_node(leader, Crash::Process);
        simulation.cluster.crash_node(data_loss_node, Crash::Process);
        simulation.cluster.get_machine(data_loss_node).data_directory =
            if is_empty { DataDirectory::new(1) } else { old_copy };
        simulation.cluster.start_node(stale);
        let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
        for _ in 0..3 {
            simulation.cluster.start_node(data_loss_node);
            simulation.run_for(TIMEOUT)?;
            simulation.cluster.crash_node(data_loss_node, Crash::Process);
        }
        assert_eq!(simulation.clients.get_task(task).result, None);
        simulation.verify()?;
        assert_eq!(get_length(&mut simulation, B, 0)?, 2);
    }
    Ok(())
}

#[test]
fn peer_detects_a_disk_that_was_rolled_back_below_the_file_system() -> TestResult {
    let mut simulation = start_cluster()?;
    let [_, faulty_node, _] = list_replicas_with_leader_first(&mut simulation)?;
    let old_copy = simulation.cluster.get_machine(faulty_node).data_directory.duplicate(true);
    let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
    expect_commit(&mut simulation, task)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cluster.crash_node(faulty_node, Crash::PowerLoss);
    simulation.cluster.get_machine(faulty_node).data_directory = old_copy;
    simulation.verify()?;
    assert_eq!(simulation.cluster.get_report(faulty_node).unwrap().replication.old_disk_detections_total, 1);
    Ok(())
}

#[test]
fn failed_sync_at_any_step_stops_only_that_node() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        simulation.cluster.get_machine(interruption.receiver).data_directory.log_disk.fail_next_sync();
        expect_commit(simulation, interruption.task)?;
        let mut others = simulation.cluster.list_nodes().filter(|&node| node != interruption.receiver);
        assert!(others.all(|node| simulation.cluster.get_machine(node).is_running()));
        Ok(())
    });
}

/// Returns three nodes that do not host `B`.
fn list_other_nodes(simulation: &Simulation) -> Vec<NodeId> {
    let replicas = &simulation.clients.placement[B.0 as usize];
    simulation.cluster.list_nodes().filter(|node| !replicas.contains(node)).take(3).collect()
}

fn list_replicas_with_leader_first(simulation: &mut Simulation) -> Result<[NodeId; 3], Violation> {
    let leader = simulation.find_leader(B)?;
    let mut replicas = simulation.clients.placement[B.0 as usize].clone();
    replicas.sort_by_key(|&node| node != leader);
    Ok(replicas.try_into().expect("a vat has three replicas"))
}

#[test]
fn vat_that_was_founded_on_two_nodes_survives_the_loss_of_one_disk() -> TestResult {
    let mut simulation = Simulation::new(1, ClusterOptions::new(3));
    simulation.deploy(3)?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cluster.crash_node(NodeId(3), Crash::Process);
    // More vats than the cluster was founded with.
    let (_, task) = simulation.submit_call(A, vec![Step::CreateVat { replica_count: None }; 20]);
    expect_commit(&mut simulation, task)?;
    simulation.cluster.crash_node(NodeId(2), Crash::PowerLoss);
    simulation.cluster.get_machine(NodeId(2)).data_directory = DataDirectory::new(1);
    simulation.verify()
}

/// The leader counts its own sync before any peer has heard of it, so no witness can refute its old disk.
#[test]
fn leader_whose_copied_disk_lacks_its_last_commit_does_not_elect_a_stale_replica() -> TestResult {
    let mut simulation = start_cluster()?;
    let [leader, follower, stale] = list_replicas_with_leader_first(&mut simulation)?;
    simulation.run_for(Duration::from_millis(1100))?;
    let old_copy = simulation.cluster.get_machine(leader).data_directory.duplicate(false);
    simulation.cluster.network.block_link(leader, stale);
    let (_, task) = simulation.submit_call(B, vec![append(B, 0)]);
    expect_commit(&mut simulation, task)?;

    simulation.cluster.crash_node(leader, Crash::PowerLoss);
    simulation.cluster.get_machine(leader).data_directory = old_copy;
    simulation.cluster.network.heal();
    simulation.cluster.network.block_link(follower, stale);
    simulation.cluster.start_node(leader);
    simulation.run_for(TIMEOUT)?;
    simulation.verify()
}

/// `VATLINE_SEED_COUNT` sets the number of seeds.
#[test]
fn two_old_copies_keep_every_promise_under_random_faults() {
    let seed_count = std::env::var("VATLINE_SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    let run_seed = |seed| run_two_old_copies_scenario(seed).err().map(|violation| format!("seed={seed} {violation}"));
    let failures: Vec<_> = (0..seed_count).filter_map(run_seed).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn current_copies_of_all_disks_lose_nothing_at_any_step_once_they_are_accepted() {
    sweep_frames(submit_transfer, |simulation, interruption| {
        for node in simulation.cluster.list_nodes() {
            simulation.cluster.crash_node(node, Crash::PowerLoss);
            let machine = simulation.cluster.get_machine(node);
            machine.data_directory = machine.data_directory.duplicate(false);
        }
        simulation.end_faults();
        simulation.run_for(Duration::from_secs(2))?;
        let mut disks = Vec::new();
        for node in simulation.cluster.list_nodes() {
            disks.push(simulation.request_admin(Route::Node(node), &AdminRequest::DescribeDisk)?);
        }
        let plan = vatline_replication::RollbackPlan::new(HistoryId(1), &disks).unwrap();
        assert_eq!((plan.leaderless_timelines.len(), plan.incomplete_timelines.len()), (0, 0));
        let request = AdminRequest::AcceptRollback(plan.acceptance);
        for node in simulation.cluster.list_nodes() {
            assert_eq!(simulation.cluster.get_report(node).unwrap().replication.elections_total, 0);
            simulation.request_admin::<()>(Route::Node(node), &request)?;
        }
        simulation.wait_for_task(interruption.task, TIMEOUT).map(drop)
    });
}

#[test]
fn node_that_has_missed_a_rollback_to_before_the_first_deploy_makes_no_node_unready() -> TestResult {
    let (mut simulation, nodes) = (Simulation::new(1, ClusterOptions::new(3)), [1, 2].map(NodeId));
    simulation.run_for(Duration::from_secs(3))?;
    let copies = nodes.map(|node| (node, simulation.cluster.duplicate_disk(node, false)));
    simulation.request_admin::<DeployReply>(Route::AnyNode, &get_deploy_request(0))?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.cluster.list_nodes().for_each(|node| simulation.cluster.crash_node(node, Crash::Process));
    for (node, copy) in copies {
        simulation.cluster.replace_disk(node, copy);
        simulation.cluster.start_node(node);
    }
    simulation.run_for(Duration::from_secs(3))?;
    let disks = nodes.map(|node| simulation.request_admin(Route::Node(node), &AdminRequest::DescribeDisk).unwrap());
    let plan = vatline_replication::RollbackPlan::new(HistoryId(1), &disks).unwrap();
    let request = AdminRequest::AcceptRollback(plan.acceptance);
    nodes.into_iter().try_for_each(|node| simulation.request_admin::<()>(Route::Node(node), &request))?;
    simulation.cluster.start_node(NodeId(3));
    simulation.run_for(TIMEOUT)?;
    for node in simulation.cluster.list_nodes() {
        assert!(simulation.cluster.get_report(node).unwrap().is_ready, "node={node}");
    }
    Ok(())
}
