mod domains;

use vatline_model::{LeaderStatus, Now, Timelines};

use crate::*;

fn get_voters(cluster: &Cluster) -> Vec<NodeId> {
    let mut voters = cluster.describe_replica(cluster.find_leader(TIMELINE).unwrap(), TIMELINE).voters;
    voters.sort();
    voters
}

#[test]
fn timeline_moves_grows_and_shrinks_under_load() {
    let mut cluster = start_cluster(6, 1, use_small_limits);
    cluster.step_probability = 0.3;
    for (generation, ids) in (1..).zip([&[4, 5, 6][..], &[1, 2, 3, 4, 5], &[2, 6], &[1], &[1, 2, 3]]) {
        start_move(&mut cluster, generation, ids);
        cluster.wait_until_settled(ms(3_000));
        assert_eq!(get_voters(&cluster), get_nodes(ids));
    }
    let pause = cluster.timelines[&TIMELINE].longest_commit_gap;
    assert!(pause < ms(200), "pause={pause:?}");
    cluster.verify_replicas();
    assert_eq!(cluster.get_replicator(NodeId(6)).get_report().peer_count, 0);
}

#[test]
fn no_entry_follows_a_pending_change_to_two_voters() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &get_nodes(&[1, 2]));
    cluster.run_until(ms(20), |cluster| {
        cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).unwrap().membership.version == 1
    });
    cluster.cut_node(NODE_1);
    let last_index = cluster.describe_replica(NODE_1, TIMELINE).last_index;
    cluster.run_for(ms(300));
    assert_eq!(cluster.describe_replica(NODE_1, TIMELINE).last_index, last_index);
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn older_generation_is_ignored() {
    let mut cluster = start_cluster(4, 1, |_| {});
    start_move(&mut cluster, 2, &[1, 2, 4]);
    start_move(&mut cluster, 1, &[1, 2, 3]);
    cluster.wait_until_settled(ms(1_000));
    assert_eq!(get_voters(&cluster), get_nodes(&[1, 2, 4]));
    cluster.get_replicator(NodeId(4)).remove_replica(TIMELINE, 2, &get_nodes(&[1, 2, 3]));
    assert!(cluster.is_settled(TIMELINE));
}

#[test]
fn crash_at_any_step_of_a_move_is_survived() {
    for crashed in [NODE_1, NodeId(4)] {
        for delay in (0..200).step_by(7) {
            let mut cluster = start_cluster(4, 1, use_small_limits);
            start_move(&mut cluster, 1, &[2, 3, 4]);
            cluster.run_for(ms(delay));
            cluster.crash_node(crashed);
            cluster.run_for(ms(delay * 7));
            cluster.heal_faults();
            cluster.verify_replicas();
            assert_eq!(get_voters(&cluster), get_nodes(&[2, 3, 4]));
        }
    }
}

#[test]
fn replica_that_was_removed_while_down_deletes_itself_for_good() {
    let mut cluster = start_cluster(4, 1, use_small_limits);
    cluster.kill_node(NODE_3);
    start_move(&mut cluster, 1, &[1, 2, 4]);
    cluster.wait_until_settled(ms(1_000));
    for _ in 0..2 {
        cluster.start_node(NODE_3);
        cluster.run_for(ms(2_000));
        assert_eq!(cluster.get_replicator(NODE_3).get_leader_status(TIMELINE), LeaderStatus::NotHosted);
        cluster.crash_node(NODE_3);
    }
}

#[test]
fn replica_finds_its_removal_after_all_its_peers_were_removed() {
    let mut cluster = start_cluster(8, 1, use_small_limits);
    cluster.kill_node(NODE_3);
    for (generation, ids) in (1..).zip([[4, 5, 6], [6, 7, 8]]) {
        start_move(&mut cluster, generation, &ids);
        cluster.wait_until_settled(ms(2_000));
    }
    cluster.start_node(NODE_3);
    cluster.wait_until_settled(ms(2_000));
}

#[test]
fn lagging_voter_gets_a_snapshot_when_it_is_needed_for_the_majority() {
    let mut cluster = start_cluster(3, 3, use_small_limits);
    cluster.kill_node(NODE_3);
    cluster.run_for(ms(2_000));
    cluster.kill_node(NODE_2);
    cluster.start_node(NODE_3);
    cluster.wait_for_commits(ms(2_500));
    assert_eq!(cluster.get_replicator(NODE_3).get_report().snapshots_installed_total, 3);
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn deposed_leader_votes_for_a_replica_that_its_successor_added() {
    // Node 1 never suspects its followers, but they see their connections reset.
    let mut cluster = start_cluster(4, 1, |config| config.suspicion_tick_count = 100);
    cluster.step_probability = 0.0;
    cluster.run_for(ms(500));
    cluster.cut_node(NODE_1);
    let now = Now { monotonic: cluster.now, wall: cluster.now };
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.get_replicator(node).handle_disconnect(now, NODE_1));
    let find_successor = |cluster: &mut Cluster| {
        let is_leader = |node: &NodeId| cluster.get_replicator(*node).get_replica_status(TIMELINE).unwrap().is_leader;
        [NODE_2, NODE_3].iter().copied().find(is_leader)
    };
    cluster.run_until(ms(3_000), |cluster| find_successor(cluster).is_some());
    let successor = find_successor(&mut cluster).unwrap();
    cluster.get_replicator(successor).reconfigure(TIMELINE, 1, &get_nodes(&[1, 3, 4]));
    cluster.run_for(ms(1_000));
    assert_eq!(cluster.describe_replica(NodeId(4), TIMELINE).voters, get_nodes(&[1, 3, 4]));

    // Neither of the followers that node 1 knows has a replica, so neither rejects its term.
    cluster.kill_node(NODE_3);
    cluster.get_machine(NODE_3).disk = harness::Disk::new(9);
    cluster.heal_faults();
    cluster.step_probability = 0.05;
    cluster.wait_for_commits(ms(5_000));
    cluster.verify_replicas();
}
