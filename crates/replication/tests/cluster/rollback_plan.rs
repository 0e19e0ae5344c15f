//! Rollbacks to copies from before a change of membership.

use rand::{Rng, seq::SliceRandom};

use crate::{disk_state::*, random_faults::check_seeds, *};

const NODE_4: NodeId = NodeId(4);

/// Returns a cluster in which node 4 has replaced node 3, and nodes 1 and 2 run on earlier copies. Also returns their step count.
fn start_on_copies_from_before_a_move() -> (Cluster, u64) {
    let mut cluster = start_idle_cluster(4, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    let old_step_count = get_step_count(&cluster);
    start_move(&mut cluster, 1, &[1, 2, 4]);
    cluster.wait_until_settled(ms(10_000));
    commit_steps(&mut cluster);
    cluster.kill_node(NODE_3);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
    assert_leaderless(&mut cluster);
    (cluster, old_step_count)
}

#[test]
fn copies_wait_for_a_later_replica_that_they_do_not_know_until_the_operator_omits_it() {
    for is_omitted in [false, true] {
        let (mut cluster, old_step_count) = start_on_copies_from_before_a_move();
        let plan = cluster.plan_rollback();
        assert_eq!((plan.leaderless_timelines, plan.incomplete_timelines), ([].into(), [TIMELINE].into()));
        cluster.kill_node(NODE_4);
        cluster.send_acceptance(&plan.acceptance, &[NODE_1, NODE_2]);
        // The bound is first in memory, and then read from the disk.
        for _ in 0..2 {
            assert_leaderless(&mut cluster);
            assert_eq!(cluster.get_replicator(NODE_1).list_interrupted_timelines(), [TIMELINE]);
            [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
            [NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        }
        if is_omitted {
            assert_eq!(cluster.plan_rollback().incomplete_timelines, [TIMELINE].into());
            accept_rollback_to(&mut cluster, old_step_count);
        } else {
            cluster.start_node(NODE_4);
            cluster.run_until(ms(5_000), |cluster| cluster.find_leader(TIMELINE).is_some());
            assert_eq!(cluster.describe_replica(NODE_4, TIMELINE).turn_count, get_step_count(&cluster));
            verify_after_power_loss(cluster);
        }
    }
}

#[test]
fn copies_of_replaced_replicas_are_no_majority_for_the_latest_replica() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let copies = [NODE_1, NODE_2].map(|node| (node, copy_disk(&mut cluster, node)));
    [(NODE_1, 9), (NODE_2, 10)].into_iter().for_each(|(node, seed)| replace_disk(&mut cluster, node, seed));
    let latest_disk = copy_disk(&mut cluster, NODE_1);
    copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
    cluster.heal_faults();
    assert_eq!(cluster.plan_rollback().leaderless_timelines, [TIMELINE].into());

    install_copy(&mut cluster, NODE_1, Some(latest_disk));
    cluster.heal_faults();
    assert_eq!(cluster.plan_rollback().leaderless_timelines, [].into());
    let step_count = get_step_count(&cluster);
    accept_rollback_to(&mut cluster, step_count);
    verify_after_power_loss(cluster);
}

/// Each node returns to a copy from a random time, or is omitted, after random moves and replacements of disks.
fn run_seed(seed: u64) {
    let mut cluster = Cluster::new(seed, 5, |config| config.checkpoint_interval = ms(1_000));
    cluster.create_timelines(1, &[NODE_1, NODE_2, NODE_3]);
    commit_steps(&mut cluster);
    let (mut nodes, mut copies) = (get_nodes(&[1, 2, 3, 4, 5]), Vec::new());
    for generation in 1..=3 {
        nodes.shuffle(&mut cluster.rng);
        match cluster.rng.random_range(0..4) {
            _ if generation == 1 => {}
            0 => replace_disk(&mut cluster, nodes[0], seed + generation),
            1 => {}
            _ => start_move(&mut cluster, generation, &[nodes[0].0, nodes[1].0, nodes[2].0]),
        }
        cluster.wait_until_settled(ms(10_000));
        commit_steps(&mut cluster);
        let voters = cluster.describe_replica(cluster.find_leader(TIMELINE).unwrap(), TIMELINE).voters;
        for &node in &nodes {
            let step_count = voters.contains(&node).then(|| get_step_count(&cluster));
            copies.push((node, step_count, copy_disk(&mut cluster, node)));
        }
    }
    copies.shuffle(&mut cluster.rng);
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    nodes.truncate(cluster.rng.random_range(3..=5));
    let mut step_counts = Vec::new();
    for &node in &nodes {
        let (_, step_count, disk) = copies.remove(copies.iter().position(|copy| copy.0 == node).unwrap());
        step_counts.extend(step_count.map(|step_count| (step_count, node)));
        install_copy(&mut cluster, node, Some(disk));
        cluster.start_node(node);
    }
    cluster.run_for(ms(3_000));
    let Some(&(step_count, latest_node)) = step_counts.iter().max() else { return };
    cluster.timelines.get_mut(&TIMELINE).unwrap().roll_back(step_count);
    let plan = cluster.plan_rollback();
    cluster.send_acceptance(&plan.acceptance, &plan.acceptance.nodes);
    cluster.run_for(ms(20));
    cluster.get_machine(latest_node).is_paused = true;
    cluster.run_for(ms(3_000));
    cluster.get_machine(latest_node).is_paused = false;
    cluster.run_for(ms(10_000));
    let turn_count = cluster.find_leader(TIMELINE).map(|leader| cluster.describe_replica(leader, TIMELINE).turn_count);
    assert_eq!(turn_count, plan.leaderless_timelines.is_empty().then_some(step_count));
}

#[test]
fn latest_running_replica_is_elected_exactly_if_the_plan_says_so() {
    check_seeds(run_seed);
}

/// Returns a copy of the disk of each node, which stays down.
fn copy_after_exit(cluster: &mut Cluster, ids: &[u32], is_stop_recorded: bool) -> Vec<(NodeId, harness::Disk)> {
    let nodes = get_nodes(ids);
    if is_stop_recorded {
        nodes.iter().for_each(|&node| cluster.get_replicator(node).record_stop());
        cluster.run_for(ms(300));
    }
    nodes.iter().for_each(|&node| cluster.kill_node(node));
    nodes.into_iter().map(|node| (node, copy_disk(cluster, node))).collect()
}

fn is_single_point_in_time(cluster: &mut Cluster, copies: Vec<(NodeId, harness::Disk)>) -> bool {
    copies.into_iter().for_each(|(node, disk)| install_copy(cluster, node, Some(disk)));
    cluster.heal_faults();
    cluster.run_for(ms(2_000));
    cluster.plan_rollback().is_single_point_in_time
}

#[test]
fn only_copies_from_one_orderly_stop_are_a_single_point_in_time() {
    for (is_stop_recorded, has_second_stop) in [(true, false), (true, true), (false, false)] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        let mut copies = copy_after_exit(&mut cluster, &[1, 2, 3], is_stop_recorded);
        if has_second_stop {
            cluster.heal_faults();
            commit_steps(&mut cluster);
            copies.splice(2.., copy_after_exit(&mut cluster, &[3], true));
        }
        assert_eq!(is_single_point_in_time(&mut cluster, copies), is_stop_recorded && !has_second_stop);
    }
}

#[test]
fn a_recorded_stop_does_not_cover_the_next_boot() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    copy_after_exit(&mut cluster, &[1, 2, 3], true);
    cluster.heal_faults();
    commit_steps(&mut cluster);
    let copies = copy_after_exit(&mut cluster, &[1, 2, 3], false);
    assert!(!is_single_point_in_time(&mut cluster, copies));
}

#[test]
fn stops_of_hosts_that_no_witness_connects_are_no_single_point_in_time() {
    for (other_ids, expected) in [([3, 4, 5], true), ([4, 5, 6], false)] {
        let mut cluster = Cluster::new(1, 6, |_| {});
        cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
        cluster.create_timelines(1, &get_nodes(&other_ids));
        cluster.run_for(ms(2_000));
        let ids = [1, 2, 3, 4, 5, 6];
        let copies = copy_after_exit(&mut cluster, &ids, true);
        copies.into_iter().for_each(|(node, disk)| install_copy(&mut cluster, node, Some(disk)));
        for node in get_nodes(&ids) {
            cluster.start_node(node);
            cluster.get_replicator(node).set_members(&get_nodes(&ids), &[]);
        }
        assert_eq!(is_single_point_in_time(&mut cluster, Vec::new()), expected);
    }
}
