//! Entries go at once to only as many followers as a majority needs.

use std::time::Duration;

use vatline_model::{Timelines, Timestamp, Urgency};

use crate::*;

/// Commits `step_count` steps one after the other, and returns the longest time that one took.
fn commit_steps(cluster: &mut Cluster, step_count: u32) -> Duration {
    let commit_step = |index| {
        let (timeline, start) = (TimelineId(index % cluster.timelines.len() as u32), cluster.now);
        cluster.run_step(NODE_1, timeline, Urgency::Immediate);
        cluster.run_until(ms(1_000), |cluster| cluster.timelines[&timeline].last_commit_time > start);
        cluster.now - start
    };
    (0..step_count).map(commit_step).max().unwrap()
}

/// Returns the frames of `action` and of the following second, less the heartbeats of six links.
fn count_frames(cluster: &mut Cluster, action: impl FnOnce(&mut Cluster)) -> u64 {
    let (start, initial_count) = (cluster.now, cluster.frame_count);
    action(cluster);
    let second_count = (cluster.now - start).as_secs() + 2;
    cluster.run_for(start + Duration::from_secs(second_count) - cluster.now);
    cluster.frame_count - initial_count - 24 * second_count
}

#[test]
fn entry_takes_two_frames_under_load_and_four_alone() {
    let mut cluster = start_idle_cluster(3, 50, |_| {});
    // An entry in the second half of a tick would replace the next heartbeats.
    let initial_count = cluster.frame_count;
    cluster.run_until(ms(300), |cluster| cluster.frame_count >= initial_count + 6);
    cluster.run_for(ms(20));
    assert_eq!(count_frames(&mut cluster, |cluster| _ = commit_steps(cluster, 1)), 4);
    let frame_count = count_frames(&mut cluster, |cluster| _ = commit_steps(cluster, 1_000));
    assert!((1_950..2_150).contains(&frame_count), "frame_count={frame_count}");
}

#[test]
fn heartbeats_share_the_frames_of_entries() {
    let mut cluster = start_idle_cluster(3, 50, |config| config.follower_sample_interval = Duration::ZERO);
    let mut count_step_frames = |step_count| {
        let initial_count = cluster.frame_count;
        for _ in 0..step_count {
            commit_steps(&mut cluster, 1);
            cluster.run_for(ms(100));
        }
        cluster.frame_count - initial_count
    };
    count_step_frames(1);
    // Only the two followers exchange bare heartbeats, at 42 ticks.
    assert_eq!(count_step_frames(100), 4 * 100 + 2 * 42);
}

#[test]
fn deferred_batch_commits_without_frames_of_its_own() {
    let mut cluster = start_idle_cluster(3, 1, |_| {});
    let step_count = cluster.timelines[&TIMELINE].acknowledged_step_count;
    assert_eq!(count_frames(&mut cluster, |cluster| cluster.run_step(NODE_1, TIMELINE, Urgency::Deferred)), 0);
    assert_eq!(cluster.describe_replica(NODE_3, TIMELINE).turn_count, step_count + 1);
}

#[test]
fn deferred_batch_can_be_expedited_before_and_after_its_proposal() {
    for delay in [ms(1), ms(405)] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        cluster.run_step(NODE_1, TIMELINE, Urgency::Deferred);
        let batch = cluster.get_replicator(NODE_1).request_commit(TIMELINE, Timestamp(0), Urgency::Deferred);
        cluster.run_for(delay);
        let start = cluster.now;
        cluster.get_replicator(NODE_1).expedite_commit(TIMELINE, batch);
        cluster.run_until(ms(10), |cluster| cluster.timelines[&TIMELINE].last_commit_time > start);
        assert_eq!(cluster.describe_replica(NODE_1, TIMELINE).last_index, batch.0);
    }
}

#[test]
fn stalled_disk_of_any_replica_delays_a_commit_by_a_few_round_trips() {
    for node in [NODE_1, NODE_2, NODE_3] {
        let mut cluster = start_idle_cluster(3, 50, |_| {});
        commit_steps(&mut cluster, 50);
        cluster.get_machine(node).is_disk_stalled = true;
        let longest_time = commit_steps(&mut cluster, 50);
        assert!(longest_time <= ms(20), "node={node} longest_time={longest_time:?}");
    }
}

#[test]
fn transfer_does_not_wait_for_deferred_entries() {
    for successor in [NODE_2, NODE_3] {
        let mut cluster = start_idle_cluster(3, 1, |_| {});
        commit_steps(&mut cluster, 5);
        assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, successor));
        cluster.run_until(ms(30), |cluster| cluster.find_leader(TIMELINE) == Some(successor));
    }
}
