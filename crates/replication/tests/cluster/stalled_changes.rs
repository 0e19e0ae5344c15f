//! Membership changes that a fault interrupts, after which the remaining replicas disagree on the voters.

use vatline_model::{LeaderStatus, Now, Timelines};

use crate::{harness::Disk, *};

const NODE_4: NodeId = NodeId(4);
const NODE_5: NodeId = NodeId(5);

/// Returns an idle cluster of 5 nodes, in which node 1 leads one timeline on `ids`.
fn start_idle_timeline(ids: &[u32]) -> Cluster {
    let mut cluster = Cluster::new(1, 5, |config| config.checkpoint_interval = ms(1_000));
    cluster.create_timelines(1, &get_nodes(ids));
    cluster.wait_for_commits(ms(500));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_500));
    assert_eq!(cluster.find_leader(TIMELINE), Some(NODE_1));
    cluster
}

fn set_target(cluster: &mut Cluster, generation: u64, ids: &[u32]) {
    cluster.get_replicator(NODE_1).reconfigure(TIMELINE, generation, &get_nodes(ids));
}

/// Runs until `node` has applied a membership of `voter_count` voters. Its messages about that are still in flight.
#[track_caller]
fn wait_for_voter_count(cluster: &mut Cluster, node: NodeId, voter_count: usize) {
    cluster.run_until(ms(3_000), |cluster| cluster.describe_replica(node, TIMELINE).voters.len() == voter_count);
}

fn erase_disk(cluster: &mut Cluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.get_machine(node).disk = Disk::new(9);
}

#[track_caller]
fn assert_recovery(mut cluster: Cluster) {
    cluster.step_probability = 0.05;
    cluster.wait_for_commits(ms(5_000));
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn survivor_of_two_voters_commits_a_pending_promotion() {
    let mut cluster = start_idle_timeline(&[1, 2]);
    set_target(&mut cluster, 1, &[1, 2, 3]);
    wait_for_voter_count(&mut cluster, NODE_1, 3);
    cluster.cut_node(NODE_1);
    cluster.run_for(ms(5));
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).voters.len(), 2);
    erase_disk(&mut cluster, NODE_1);
    cluster.heal_faults();
    assert_recovery(cluster);
}

#[test]
fn learner_tells_the_voters_that_a_removal_is_committed() {
    let mut cluster = start_idle_timeline(&[1, 2, 3, 4]);
    cluster.kill_node(NODE_4);
    set_target(&mut cluster, 1, &[1, 2, 3, 4, 5]);
    cluster.run_until(ms(1_000), |cluster| cluster.get_replicator(NODE_1).get_report().snapshots_sent_total == 1);
    // The removal of node 4 precedes the promotion of node 5.
    set_target(&mut cluster, 2, &[1, 2, 5]);
    wait_for_voter_count(&mut cluster, NODE_1, 3);
    cluster.cut_links.extend([(NODE_1, NODE_2), (NODE_1, NODE_3)]);
    wait_for_voter_count(&mut cluster, NODE_5, 3);
    cluster.crash_node(NODE_1);
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).voters.len(), 4);
    assert_recovery(cluster);
}

#[test]
fn tombstone_tells_a_voter_that_a_removal_is_committed() {
    let mut cluster = start_idle_timeline(&[1, 2, 3, 4]);
    cluster.kill_node(NODE_3);
    set_target(&mut cluster, 1, &[1, 2, 3]);
    wait_for_voter_count(&mut cluster, NODE_1, 3);
    cluster.cut_node(NODE_2);
    cluster.run_until(ms(5_000), |cluster| {
        cluster.get_replicator(NODE_4).get_leader_status(TIMELINE) == LeaderStatus::NotHosted
    });
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).voters.len(), 4);
    erase_disk(&mut cluster, NODE_1);
    cluster.heal_faults();
    assert_recovery(cluster);
}

#[test]
fn founder_without_a_replica_votes_after_the_membership_has_changed() {
    let mut cluster = Cluster::new(1, 3, use_small_limits);
    cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
    cluster.run_until(ms(100), |cluster| cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).is_some());
    cluster.cut_node(NODE_3);
    cluster.wait_for_commits(ms(500));
    set_target(&mut cluster, 1, &[1, 3, 2]);
    cluster.run_for(ms(100));
    erase_disk(&mut cluster, NODE_2);
    cluster.run_for(ms(2_000));
    assert_eq!(cluster.get_replicator(NODE_3).get_leader_status(TIMELINE), LeaderStatus::NotHosted);
    cluster.heal_faults();
    assert_recovery(cluster);
}

#[test]
fn followers_replace_a_leader_that_committed_its_own_removal() {
    let mut cluster = start_idle_timeline(&[1, 2, 3, 4]);
    set_target(&mut cluster, 1, &[1, 3, 4]);
    cluster.run_until(ms(20), |cluster| {
        cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).unwrap().membership.version == 1
    });
    // Only node 2 receives the entry that removes it, so only node 2 can be elected.
    cluster.cut_links.extend([(NODE_1, NODE_3), (NODE_1, NODE_4)]);
    cluster.run_for(ms(5));
    cluster.kill_node(NODE_1);
    wait_for_voter_count(&mut cluster, NODE_3, 3);
    cluster.crash_node(NODE_2);
    assert_recovery(cluster);
}

/// Only a follower that has left the probe state is promoted, or becomes a successor.
#[test]
fn idle_leader_repeats_a_lost_probe_of_a_follower_that_has_every_entry() {
    let mut cluster = start_idle_timeline(&[1, 2, 3]);
    let now = Now { monotonic: cluster.now, wall: cluster.now };
    cluster.get_replicator(NODE_1).handle_disconnect(now, NODE_2);
    cluster.cut_links.insert((NODE_1, NODE_2));
    cluster.run_until(ms(500), |cluster| !cluster.get_replicator(NODE_1).get_failure_detector().is_suspected(NODE_2));
    cluster.run_for(ms(5));
    cluster.heal_faults();
    cluster.run_for(ms(1_000));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
}
