//! Replicas that disagree on a committed entry, as after an `accept-rollback` of release 0.4.0.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::Urgency;

use crate::{disk_state::*, harness::Disk, random_faults::check_seeds, *};

const NODE_4: NodeId = NodeId(4);
const OTHER_TIMELINE: TimelineId = TimelineId(1);

fn run_steps(cluster: &mut Cluster, timeline: TimelineId, step_count: u64, steps_per_entry: u64) {
    for step_index in 1..=step_count {
        cluster.run_step(cluster.find_leader(timeline).unwrap(), timeline, Urgency::Immediate);
        if step_index % steps_per_entry == 0 {
            cluster.run_for(ms(10));
        }
    }
    cluster.run_for(ms(2_000));
}

/// Returns a cluster in which node 3 is down, and has committed other entries of [`TIMELINE`] than nodes 1 and 2. Its disk is from
/// a second cluster that was equal until then.
fn start_forked_cluster(step_count: u64, steps_per_entry: u64, forked_entry_count: u64) -> Cluster {
    fork_cluster(|| start_idle_cluster(4, 2, |_| {}), step_count, steps_per_entry, forked_entry_count)
}

fn fork_cluster(
    start: impl Fn() -> Cluster,
    step_count: u64,
    steps_per_entry: u64,
    forked_entry_count: u64,
) -> Cluster {
    let [mut cluster, mut fork] = [start(), start()];
    run_steps(&mut fork, TIMELINE, 2 * forked_entry_count, 2);
    cluster.kill_node(NODE_3);
    run_steps(&mut cluster, TIMELINE, step_count, steps_per_entry);
    // Node 3 must not have witnessed more writes of its peers than they have.
    run_steps(&mut cluster, OTHER_TIMELINE, 2 * forked_entry_count + 10, 1);
    cluster.get_machine(NODE_3).disk = copy_disk(&mut fork, NODE_3);
    cluster
}

fn start_after_rollback() -> Cluster {
    let mut cluster = start_idle_cluster(4, 2, |_| {});
    cluster.accept_rollback();
    cluster.run_for(ms(3_000));
    cluster
}

pub fn list_diverged_replicas(cluster: &Cluster) -> Vec<(NodeId, TimelineId)> {
    let sets = cluster.replicators().map(|(node, replicator)| (node, replicator.list_diverged_timelines()));
    sets.flat_map(|(node, timelines)| Vec::from_iter(timelines.iter().map(|timeline| (node, timeline)))).collect()
}

#[track_caller]
fn wait_for_detection(cluster: &mut Cluster) {
    cluster.run_until(ms(5_000), |cluster| list_diverged_replicas(cluster) == [(NODE_3, TIMELINE)]);
}

#[test]
fn diverged_replica_keeps_its_data_and_serves_nothing_until_a_move_replaces_it() {
    let mut cluster = start_forked_cluster(20, 1, 10);
    cluster.start_node(NODE_3);
    commit_steps(&mut cluster);
    wait_for_detection(&mut cluster);
    let digest = cluster.describe_replica(NODE_3, TIMELINE).digest;
    commit_steps(&mut cluster);
    assert!(!cluster.get_replicator(NODE_3).list_working_timelines().contains(TIMELINE));

    // The conflict outlasts a restart, also without the peer that has shown it.
    [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    assert_eq!(list_diverged_replicas(&cluster), [(NODE_3, TIMELINE)]);
    assert_leaderless(&mut cluster);
    assert!(cluster.find_leader(OTHER_TIMELINE).is_some());
    cluster.start_node(NODE_1);
    commit_steps(&mut cluster);
    assert_eq!(cluster.describe_replica(NODE_3, TIMELINE).digest, digest);

    start_move(&mut cluster, 1, &[1, 2, 4]);
    cluster.wait_until_settled(ms(20_000));
    start_move(&mut cluster, 2, &[1, 2, 3]);
    verify_after_power_loss(cluster);
}

#[test]
fn two_replicas_that_disagree_form_no_majority() {
    let mut cluster = start_forked_cluster(20, 1, 10);
    cluster.kill_node(NODE_2);
    cluster.start_node(NODE_3);
    cluster.run_for(ms(2_000));
    assert_leaderless(&mut cluster);
    assert_eq!(list_diverged_replicas(&cluster), [], "two replicas do not show which is the minority");
    cluster.start_node(NODE_2);
    wait_for_detection(&mut cluster);
    commit_steps(&mut cluster);
}

/// The log of node 3 is longer and has fewer turns, like one that a rollback should have continued from.
#[test]
fn snapshot_overwrites_no_commit_that_it_lacks() {
    let mut cluster = start_forked_cluster(60, 20, 10);
    let step_count = get_step_count(&cluster);
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.heal_faults();
    cluster.run_until(ms(20_000), |cluster| cluster.find_leader(TIMELINE).is_some());
    commit_steps(&mut cluster);
    assert!(cluster.describe_replica(NODE_1, TIMELINE).turn_count > step_count);
    wait_for_detection(&mut cluster);
}

/// In the other history node 2 has left and joined again, so node 3 would remove or overwrite its replica, and then have a majority.
#[test]
fn snapshot_for_a_later_replica_overwrites_no_commit_that_it_lacks() {
    let [mut cluster, mut fork] = [(); 2].map(|()| start_idle_cluster(4, 2, |_| {}));
    for (generation, ids) in [(1, [1, 3, 4]), (2, [1, 2, 3])] {
        start_move(&mut fork, generation, &ids);
        fork.run_for(ms(4_000));
    }
    let members = &fork.get_replicator(NODE_3).get_replica_status(TIMELINE).unwrap().membership.members;
    assert!(members.iter().any(|member| member.id.node == NODE_2 && member.id.serial > 0), "{members:?}");
    cluster.kill_node(NODE_3);
    run_steps(&mut cluster, OTHER_TIMELINE, 200, 1);
    // Like every rollback, the restart begins a later term.
    cluster.kill_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.run_for(ms(3_000));
    run_steps(&mut cluster, TIMELINE, 4, 4);
    cluster.get_machine(NODE_3).disk = copy_disk(&mut fork, NODE_3);
    let digest = cluster.describe_replica(NODE_2, TIMELINE).digest;
    [NODE_1, NODE_4].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.start_node(NODE_3);
    assert_leaderless(&mut cluster);
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).digest, digest);
    cluster.start_node(NODE_1);
    cluster.run_until(ms(20_000), |cluster| list_diverged_replicas(cluster) == [(NODE_3, TIMELINE)]);
    commit_steps(&mut cluster);
}

#[test]
fn only_the_minority_diverges_whatever_the_lengths_of_the_logs() {
    check_seeds(|seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cluster = start_forked_cluster(rng.random_range(1..30), 1, rng.random_range(1..30));
        cluster.step_probability = [0.0, 0.05][rng.random_range(0..2)];
        cluster.start_node(NODE_3);
        cluster.run_for(ms(rng.random_range(0..1_000)));
        cluster.run_for(ms(2_000));
        commit_steps(&mut cluster);
        commit_steps(&mut cluster);
        commit_steps(&mut cluster);
        wait_for_detection(&mut cluster);
    });
}

/// Returns a cluster in which node 3 is diverged, and has `serial=6` or `serial=14` from further moves in the other history.
fn start_cluster_with_later_serial(move_count: u64) -> Cluster {
    let [mut cluster, mut fork] = [(); 2].map(|()| start_idle_cluster(4, 2, |_| {}));
    move_away_and_back(&mut fork, 0..move_count + 1);
    run_steps(&mut fork, TIMELINE, 60, 2);
    move_away_and_back(&mut cluster, 0..move_count);
    cluster.kill_node(NODE_3);
    run_steps(&mut cluster, TIMELINE, 40, 1);
    run_steps(&mut cluster, OTHER_TIMELINE, 400, 1);
    cluster.get_machine(NODE_3).disk = copy_disk(&mut fork, NODE_3);
    cluster.start_node(NODE_3);
    wait_for_detection(&mut cluster);
    cluster.run_for(ms(2_000));
    cluster
}

/// Like the directory, it tells node 3 when the timeline has left it.
fn move_away_and_back(cluster: &mut Cluster, rounds: std::ops::Range<u64>) {
    for round in rounds {
        start_move(cluster, 2 * round + 1, &[1, 2, 4]);
        cluster.run_for(ms(4_000));
        cluster.get_replicator(NODE_3).remove_replica(TIMELINE, 2 * round + 1, &get_nodes(&[1, 2, 4]));
        start_move(cluster, 2 * round + 2, &[1, 2, 3]);
        cluster.run_for(ms(4_000));
    }
}

#[track_caller]
fn wait_for_full_replication(cluster: &mut Cluster) {
    cluster.wait_until_settled(ms(20_000));
    commit_steps(cluster);
    assert!(cluster.replicators().all(|(_, replicator)| replicator.list_lagging_timelines().is_empty()));
}

#[test]
fn node_with_a_diverged_replica_is_refilled_after_its_disk_is_emptied() {
    for move_count in [0, 1] {
        let mut cluster = start_cluster_with_later_serial(move_count);
        // The third replacement has the serial of the diverged replica.
        for seed in 0..3 {
            cluster.kill_node(NODE_3);
            cluster.get_machine(NODE_3).disk = Disk::new(seed);
            cluster.start_node(NODE_3);
            cluster.run_for(ms(2_000));
            wait_for_full_replication(&mut cluster);
        }
    }
}

#[test]
fn timeline_returns_to_the_node_of_a_discarded_replica_with_a_later_serial() {
    let mut cluster = start_cluster_with_later_serial(0);
    move_away_and_back(&mut cluster, 5..6);
    wait_for_full_replication(&mut cluster);
    verify_after_power_loss(cluster);
}

#[test]
fn majority_moves_between_shards_beside_a_diverged_replica() {
    for (move_count, host) in [(0, NODE_1), (0, NODE_2), (1, NODE_1), (1, NODE_2)] {
        let mut cluster = start_cluster_with_later_serial(move_count);
        cluster.add_node(host.with_shard(1));
        let target = [NODE_1, NODE_2, NODE_3].map(|node| node.with_shard((node == host).into()));
        let leader = cluster.find_leader(TIMELINE).unwrap();
        cluster.get_replicator(leader).reconfigure(TIMELINE, 10, &target);
        cluster.run_until(ms(20_000), |cluster| cluster.get_replicator(host).get_replica_status(TIMELINE).is_none());
        commit_steps(&mut cluster);
        assert_eq!(list_diverged_replicas(&cluster), [(NODE_3, TIMELINE)]);
    }
}

/// The log of node 4 continues that of nodes 1 and 2, so no conflict is known when they add node 4 under another serial.
/// With the first `moves` its own serial is the lower one, and with the second the higher one.
#[test]
fn replica_of_another_history_without_a_known_conflict_removes_no_new_voter() {
    for (moves, generation) in [(&[[1, 2, 4]][..], 1), (&[[2, 1, 3], [1, 2, 3], [1, 2, 4]], 4)] {
        let [mut cluster, mut fork] = [(); 2].map(|()| start_idle_cluster(4, 1, |_| {}));
        for (generation, ids) in (1..).zip(moves) {
            start_move(&mut fork, generation, ids);
            fork.run_for(ms(4_000));
        }
        [NODE_3, NODE_4].into_iter().for_each(|node| cluster.kill_node(node));
        cluster.get_machine(NODE_4).disk = copy_disk(&mut fork, NODE_4);
        let shard = NODE_1.with_shard(1);
        cluster.add_node(shard);
        cluster.start_node(NODE_4);
        // The shard then joins before node 4.
        cluster.get_replicator(NODE_1).start_handshake(shard);
        cluster.run_for(ms(3_000));
        let has_replica =
            |cluster: &mut Cluster, node| cluster.get_replicator(node).get_replica_status(TIMELINE).is_some();
        // Node 4 does not learn from these two that their history has removed its serial.
        cluster.cut_links.extend([(NODE_4, NODE_1), (NODE_4, NODE_2)]);
        cluster.get_replicator(NODE_1).reconfigure(TIMELINE, generation, &[shard, NODE_2, NODE_4]);
        cluster.run_until(ms(5_000), |cluster| {
            let status = cluster.get_replicator(NODE_2).get_replica_status(TIMELINE).unwrap();
            status.membership.find_member(NODE_4).is_some()
        });
        assert!(has_replica(&mut cluster, NODE_4), "moves={moves:?}");
        cluster.run_for(ms(5_000));
        assert!(has_replica(&mut cluster, shard), "moves={moves:?}");
        cluster.cut_links.clear();
        commit_steps(&mut cluster);
    }
}

/// Returns a stopped cluster as after an `accept-rollback` of release 0.4.0. Node 4 has a history with later terms, in which
/// the timeline has made `moves`. Nodes 1 and 2 have since acknowledged `step_count` steps, and have stopped at the last.
fn start_cluster_with_later_member(moves: &[[u32; 3]], step_count: u64, forked_step_count: u64) -> Cluster {
    let [mut cluster, mut fork] = [(); 2].map(|()| start_after_rollback());
    for (generation, ids) in (1..).zip(moves) {
        start_move(&mut fork, generation, ids);
        fork.run_for(ms(4_000));
    }
    for successor in [NODE_4, NODE_1, NODE_4] {
        let leader = fork.find_leader(TIMELINE).unwrap();
        assert!(fork.get_replicator(leader).transfer_leadership(TIMELINE, successor));
        fork.run_for(ms(1_000));
    }
    run_steps(&mut fork, TIMELINE, forked_step_count, 1);
    [NODE_3, NODE_4].into_iter().for_each(|node| cluster.kill_node(node));
    run_steps(&mut cluster, OTHER_TIMELINE, 300, 1);
    let expected_count = get_step_count(&cluster) + step_count;
    run_steps(&mut cluster, TIMELINE, step_count - 1, 1);
    cluster.run_step(NODE_1, TIMELINE, Urgency::Immediate);
    cluster.run_until(ms(1_000), |cluster| get_step_count(cluster) == expected_count);
    [NODE_1, NODE_2].into_iter().for_each(|node| cluster.crash_node(node));
    cluster.get_machine(NODE_4).disk = copy_disk(&mut fork, NODE_4);
    cluster
}

/// Neither node knows after its restart that the only step is committed. With the second `moves`, node 2 has left and joined again.
#[test]
fn later_member_of_another_history_overwrites_no_acknowledged_entry() {
    for moves in [&[[1, 2, 4]][..], &[[1, 3, 4], [1, 2, 4]]] {
        let mut cluster = start_cluster_with_later_member(moves, 1, 5);
        let step_count = get_step_count(&cluster);
        [NODE_4, NODE_1, NODE_2].into_iter().for_each(|node| cluster.start_node(node));
        // Node 4 campaigns first.
        cluster.cut_links.extend([(NODE_1, NODE_2), (NODE_2, NODE_1)]);
        cluster.run_for(ms(400));
        cluster.cut_links.clear();
        cluster.run_for(ms(10_000));
        for node in [NODE_1, NODE_2] {
            assert_eq!(cluster.describe_replica(node, TIMELINE).turn_count, step_count, "moves={moves:?}");
        }
        commit_steps(&mut cluster);
        cluster.run_until(ms(10_000), |cluster| list_diverged_replicas(cluster) == [(NODE_4, TIMELINE)]);
    }
}

/// Node 2 alone cannot prove that the membership is unchanged, and node 4 has fewer steps in a log with later terms.
#[test]
fn later_member_that_disagrees_gets_no_vote() {
    let mut cluster = start_cluster_with_later_member(&[[1, 2, 4]], 30, 5);
    [NODE_2, NODE_4].into_iter().for_each(|node| cluster.start_node(node));
    let term = cluster.describe_replica(NODE_2, TIMELINE).term;
    assert_leaderless(&mut cluster);
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).term, term);
    assert_eq!(Vec::from_iter(cluster.get_replicator(NODE_4).list_isolated_timelines().iter()), [TIMELINE]);
    cluster.start_node(NODE_1);
    commit_steps(&mut cluster);
    assert_eq!(list_diverged_replicas(&cluster), [(NODE_4, TIMELINE)]);
}

/// Node 2 has missed the whole move, and is needed for a majority, whether or not the removed node 3 still runs.
#[test]
fn later_member_of_the_same_history_gets_the_vote_of_a_replica_that_is_behind() {
    for is_node_3_running in [false, true] {
        let mut cluster = start_idle_cluster(4, 1, |_| {});
        cluster.accept_rollback();
        cluster.run_for(ms(3_000));
        cluster.kill_node(NODE_2);
        start_move(&mut cluster, 1, &[1, 2, 4]);
        cluster.run_for(ms(4_000));
        commit_steps(&mut cluster);
        [NODE_1, NODE_3, NODE_4].into_iter().for_each(|node| cluster.kill_node(node));
        for node in [NODE_3, NODE_4].into_iter().filter(|&node| node == NODE_4 || is_node_3_running) {
            cluster.start_node(node);
        }
        cluster.start_node(NODE_2);
        commit_steps(&mut cluster);
    }
}

/// After its restart, node 2 has applied nothing that contradicts node 4, and node 1 is down.
#[test]
fn known_issue_later_member_overwrites_an_acknowledged_entry_of_the_only_running_node() {
    let mut cluster = start_cluster_with_later_member(&[[1, 2, 4]], 1, 5);
    let step_count = get_step_count(&cluster);
    [NODE_2, NODE_4].into_iter().for_each(|node| cluster.start_node(node));
    cluster.run_for(ms(10_000));
    // The acknowledged step is replaced with the 5 steps of the other history.
    let [own, other] = [NODE_2, NODE_4].map(|node| cluster.describe_replica(node, TIMELINE));
    assert_eq!((own.turn_count, own.digest), (step_count - 1 + 5, other.digest));
}
