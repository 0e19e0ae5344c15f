//! Followers that have missed entries while the others formed a majority.

use crate::*;

const TIMELINE_COUNT: u32 = 200;

/// Returns a cluster in which node 3 has just returned, and lacks many entries of each timeline.
fn start_with_returning_node(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, |config| config.snapshot_bytes_per_second = 4 << 20);
    cluster.create_timelines(TIMELINE_COUNT, &get_nodes(&[1, 2, 3]));
    cluster.wait_for_commits(ms(5_000));
    cluster.cut_node(NODE_3);
    cluster.run_for(ms(8_000));
    cluster.step_probability = 0.01;
    cluster.heal_faults();
    cluster.run_until(ms(1_000), |cluster| cluster.sum_counter(|report| report.catch_up_bytes_total) > 0);
    cluster
}

#[test]
fn returning_node_gets_its_entries_at_a_bounded_rate_and_says_when_it_has_caught_up() {
    let mut cluster = start_with_returning_node(1);
    // Node 2 leads nothing, and learns it from the heartbeats of the first 500 ms.
    let mut byte_counts = vec![0];
    while cluster.get_replicator(NODE_2).is_peer_catching_up(NODE_3) || byte_counts.len() <= 5 {
        cluster.run_for(ms(100));
        byte_counts.push(cluster.sum_counter(|report| report.catch_up_bytes_total));
        assert!(byte_counts.len() < 80, "the catch-up took longer than the absence: byte_counts={byte_counts:?}");
    }
    let total_bytes = byte_counts[byte_counts.len() - 1];
    assert!(byte_counts.windows(2).all(|pair| pair[1] - pair[0] < total_bytes / 3), "byte_counts={byte_counts:?}");
    for timeline in (0..TIMELINE_COUNT).map(TimelineId) {
        let [expected, actual] = [NODE_1, NODE_3].map(|node| cluster.describe_replica(node, timeline).last_index);
        assert!(actual + 10 >= expected, "timeline={timeline} has last_index={actual}, expected={expected}");
    }
    assert_eq!(cluster.sum_counter(|report| report.snapshots_sent_total), 0);
    cluster.verify_replicas();
}

#[test]
fn lagging_follower_does_not_wait_once_the_majority_needs_it() {
    for failed_node in [NODE_1, NODE_2] {
        let mut cluster = start_with_returning_node(2);
        cluster.kill_node(failed_node);
        cluster.step_probability = 0.05;
        cluster.wait_for_commits(ms(400));
        cluster.heal_faults();
        cluster.verify_replicas();
    }
}

#[test]
fn catch_up_ends_although_messages_are_lost() {
    let mut cluster = start_with_returning_node(3);
    cluster.message_fault_probability = 0.02;
    cluster.run_for(ms(3_000));
    cluster.heal_faults();
    cluster.verify_replicas();
}
