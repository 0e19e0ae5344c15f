//! The limit on what a restart replays.

use vatline_model::{Key, MemoryBudget, Row, Timelines, Timestamp, Urgency};

use crate::*;

const CHECKPOINT_BYTES: usize = 200_000;
const MAX_UNCHECKPOINTED_BYTES: usize = 3 * CHECKPOINT_BYTES;
const LARGE_LIMIT_BYTES: usize = 5 << 20;
const VAT: TimelineId = TimelineId(1);

/// Node 1 takes a step in each millisecond in which it is not backlogged. A checkpoint takes `checkpoint_ms` on
/// `slow_node`. Returns the most log space that a restart of that node would have replayed after a step.
///
/// Without steps, only the witness records of the two peers may follow, in a frame each.
fn overload_node(cluster: &mut Cluster, slow_node: NodeId, checkpoint_ms: u64) -> u64 {
    let (mut max_bytes, mut initial_count, mut last_step_ms) = (0, 0, 0);
    for elapsed_ms in 0..5 * checkpoint_ms {
        let started_count = cluster.get_replicator(slow_node).get_report().checkpoints_total;
        if elapsed_ms % checkpoint_ms == 0 {
            initial_count = started_count;
        }
        cluster.get_machine(slow_node).is_checkpoint_stalled = started_count > initial_count;
        if !cluster.get_replicator(NODE_1).is_backlogged(TIMELINE) {
            cluster.run_step(NODE_1, TIMELINE, Urgency::Immediate);
            last_step_ms = elapsed_ms;
        }
        cluster.run_for(ms(1));
        let byte_count = cluster.get_replicator(slow_node).get_report().uncheckpointed_bytes;
        if elapsed_ms < last_step_ms + 50 {
            max_bytes = max_bytes.max(byte_count);
        }
        assert!(
            byte_count <= max_bytes + 2 * vatline_storage::MIN_FRAME_BYTES as u64,
            "byte_count={byte_count}, max_bytes={max_bytes}"
        );
    }
    max_bytes
}

fn start_idle_cluster() -> Cluster {
    let mut cluster = start_cluster(3, 1, |config| {
        (config.checkpoint_bytes, config.max_uncheckpointed_bytes) = (CHECKPOINT_BYTES, MAX_UNCHECKPOINTED_BYTES);
    });
    cluster.step_probability = 0.0;
    cluster
}

#[test]
fn limit_on_uncheckpointed_bytes_includes_the_running_checkpoint() {
    // Each of the two checkpoints can exceed its share: by two log frames on the leader, and on a follower by half of
    // `checkpoint_bytes` and one message.
    for (slow_node, excess_bytes) in
        [(NODE_1, 2 * vatline_storage::MIN_FRAME_BYTES), (NODE_2, CHECKPOINT_BYTES / 2 + (256 << 10))]
    {
        let mut cluster = start_idle_cluster();
        let max_bytes = overload_node(&mut cluster, slow_node, 1_000) as usize;
        let expected_range = MAX_UNCHECKPOINTED_BYTES..MAX_UNCHECKPOINTED_BYTES + 2 * excess_bytes;
        assert!(expected_range.contains(&max_bytes), "node={slow_node}, max_bytes={max_bytes}");
    }
}

#[test]
fn overrun_followers_accept_a_few_small_entries_of_a_quiet_timeline() {
    let mut cluster = start_cluster(3, 2, |config| {
        (config.checkpoint_bytes, config.max_uncheckpointed_bytes) = (2 << 20, 4 << 20);
    });
    cluster.step_probability = 0.0;
    cluster.run_for(ms(2_000));
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.get_machine(node).is_checkpoint_stalled = true);
    let mut count_commits = |timeline, byte_count| {
        let is_committed = |&value: &u8| {
            let replicator = cluster.get_replicator(NODE_1);
            replicator.write_row(timeline, Key::from(&[9][..]), Row::from_value(&vec![value; byte_count]));
            let entry = replicator.request_commit(timeline, Timestamp(0), Urgency::Immediate);
            cluster.run_for(ms(20));
            cluster.describe_replica(NODE_1, timeline).applied_index >= entry.0
        };
        (0..100).take_while(is_committed).count()
    };
    assert!(count_commits(TIMELINE, 400_000) < 100);
    let used_bytes = count_commits(TimelineId(1), 100) * vatline_storage::MIN_FRAME_BYTES;
    assert!((150_000..200_000).contains(&used_bytes), "used_bytes={used_bytes}");
}

#[test]
fn restarted_node_takes_work_before_its_first_checkpoint_has_finished() {
    let mut cluster = start_idle_cluster();
    overload_node(&mut cluster, NODE_1, 1_000);
    assert!(cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.run_for(ms(10));
    assert!(!cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
}

/// Restarts `stalled_nodes` 20 times while their checkpoints stall, and writes to a vat until its leader is backlogged
/// or an entry does not commit. Returns the cluster, whose checkpoints still stall.
fn fill_log_across_restarts(stalled_nodes: &[NodeId]) -> Cluster {
    let mut cluster = start_cluster(3, 2, |config| {
        (config.checkpoint_bytes, config.max_uncheckpointed_bytes) = (2 << 20, LARGE_LIMIT_BYTES);
    });
    cluster.step_probability = 0.0;
    for _ in 0..20 {
        for &node in stalled_nodes {
            cluster.get_machine(node).is_checkpoint_stalled = true;
            cluster.crash_node(node);
            cluster.start_node(node);
        }
        cluster.run_until(ms(10_000), |cluster| cluster.find_leader(VAT).is_some());
        for _ in 0..100 {
            let Some(leader) = cluster.find_leader(VAT) else { break };
            if cluster.get_replicator(leader).is_backlogged(VAT) || !try_commit_row(&mut cluster, VAT, 50_000) {
                break;
            }
        }
    }
    cluster
}

/// Writes a row of `byte_count` and deletes it, because the workload's model lacks it. Returns whether both committed.
fn try_commit_row(cluster: &mut Cluster, timeline: TimelineId, byte_count: usize) -> bool {
    let leader = cluster.find_leader(timeline).expect("the timeline has a leader");
    [Row::from_value(&vec![1; byte_count]), Row::default()].into_iter().all(|row| {
        let replicator = cluster.get_replicator(leader);
        replicator.write_row(timeline, Key::from(&[9][..]), row);
        let entry = replicator.request_commit(timeline, Timestamp(0), Urgency::Immediate);
        cluster.run_for(ms(20));
        cluster.describe_replica(leader, timeline).applied_index >= entry.0
    })
}

#[test]
fn restarts_of_all_nodes_admit_a_bounded_log_while_checkpoints_stall() {
    let nodes = [NODE_1, NODE_2, NODE_3];
    let mut cluster = fill_log_across_restarts(&nodes);
    for node in nodes {
        let byte_count = cluster.get_replicator(node).get_report().uncheckpointed_bytes as usize;
        assert!((2 * LARGE_LIMIT_BYTES..3 * LARGE_LIMIT_BYTES).contains(&byte_count), "byte_count={byte_count}");
    }
    cluster.run_until(ms(10_000), |cluster| cluster.find_leader(TimelineId::DIRECTORY).is_some());
    assert!(try_commit_row(&mut cluster, TimelineId::DIRECTORY, 100));
    nodes.into_iter().for_each(|node| cluster.get_machine(node).is_checkpoint_stalled = false);
    cluster.run_until(ms(1_000), |cluster| nodes.iter().all(|&node| !cluster.get_replicator(node).is_backlogged(VAT)));
    assert!(try_commit_row(&mut cluster, VAT, 50_000));
}

#[test]
fn restarts_of_a_follower_admit_a_bounded_log_while_its_checkpoints_stall() {
    let mut cluster = fill_log_across_restarts(&[NODE_3]);
    let byte_count = cluster.get_replicator(NODE_3).get_report().uncheckpointed_bytes as usize;
    let min_bytes = 3 * LARGE_LIMIT_BYTES;
    assert!((min_bytes..min_bytes + (1 << 20)).contains(&byte_count), "byte_count={byte_count}");
    // The follower still completes a majority for the directory.
    cluster.kill_node(NODE_2);
    cluster.run_for(ms(5_000));
    assert!(try_commit_row(&mut cluster, TimelineId::DIRECTORY, 100));
    cluster.get_machine(NODE_3).is_checkpoint_stalled = false;
    cluster.run_for(ms(20_000));
    assert!(try_commit_row(&mut cluster, VAT, 50_000));
}

/// Crashes all nodes while only the leader has a large entry, and starts them with a quarter of the limits on the log.
fn restart_with_overrun_logs(memory: MemoryBudget) -> Cluster {
    let nodes = [NODE_1, NODE_2, NODE_3];
    let mut cluster = fill_log_across_restarts(&nodes);
    let leader = cluster.find_leader(VAT).expect("the timeline has a leader");
    cluster.cut_node(leader);
    assert!(!try_commit_row(&mut cluster, VAT, 100_000));
    request_row_deletion(&mut cluster, leader);
    cluster.run_for(ms(20));
    nodes.into_iter().for_each(|node| cluster.crash_node(node));
    cluster.config.checkpoint_bytes /= 4;
    cluster.config.max_uncheckpointed_bytes /= 4;
    cluster.config.memory = memory;
    cluster.heal_faults();
    cluster
}

/// Deletes the row of [`try_commit_row`] in `VAT`, and returns the index of the entry.
fn request_row_deletion(cluster: &mut Cluster, leader: NodeId) -> u64 {
    let replicator = cluster.get_replicator(leader);
    replicator.write_row(VAT, Key::from(&[9][..]), Row::default());
    replicator.request_commit(VAT, Timestamp(0), Urgency::Immediate).0
}

/// Waits for a leader of `VAT`, and then for the commit of a small entry.
fn wait_for_small_commit(cluster: &mut Cluster) {
    cluster.run_until(ms(10_000), |cluster| cluster.find_leader(VAT).is_some());
    let leader = cluster.find_leader(VAT).unwrap();
    let index = request_row_deletion(cluster, leader);
    cluster.run_until(ms(1_000), |cluster| cluster.describe_replica(leader, VAT).applied_index >= index);
}

#[test]
fn timeline_serves_while_the_logs_of_all_nodes_are_overrun() {
    let mut cluster = restart_with_overrun_logs(MemoryBudget::default());
    wait_for_small_commit(&mut cluster);
    // A rolling restart leaves each replica behind, and then requires it for the majority.
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.kill_node(node);
        cluster.run_for(ms(2_000));
        wait_for_small_commit(&mut cluster);
        cluster.start_node(node);
        cluster.run_for(ms(2_000));
        let byte_count = cluster.get_replicator(node).get_report().uncheckpointed_bytes as usize;
        assert!(byte_count > 3 * cluster.config.max_uncheckpointed_bytes, "byte_count={byte_count}");
    }
}

#[test]
fn required_followers_with_overrun_logs_drop_entries_while_memory_is_exhausted() {
    let mut cluster = restart_with_overrun_logs(MemoryBudget::new(1 << 30, || 1 << 30));
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.find_leader(VAT), None);
}

#[test]
fn large_log_extends_the_checkpoint_interval() {
    for (row_count, expected_range) in [(1, ms(1_500)..ms(2_100)), (200, ms(4_500)..ms(6_100))] {
        let mut cluster = start_cluster(3, 1, |config| config.checkpoint_interval = ms(2_000));
        cluster.step_probability = 0.0;
        cluster.run_for(ms(5_000));
        let get_checkpoint_count =
            |cluster: &mut Cluster| cluster.get_replicator(NODE_1).get_report().checkpoints_total;
        let (initial_count, mut elapsed_ms) = (get_checkpoint_count(&mut cluster), 0);
        while get_checkpoint_count(&mut cluster) == initial_count && elapsed_ms < 10_000 {
            if elapsed_ms < row_count {
                let (key, row) = (Key::from(&[9, elapsed_ms as u8][..]), Row::from_value(&[7; 100_000]));
                let replicator = cluster.get_replicator(NODE_1);
                replicator.write_row(TIMELINE, key, row);
                replicator.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
            }
            cluster.run_for(ms(1));
            elapsed_ms += 1;
        }
        assert!(expected_range.contains(&ms(elapsed_ms)), "row_count={row_count} elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn many_small_rows_start_a_checkpoint_and_then_a_backlog() {
    let mut cluster = start_cluster(3, 1, |config| config.checkpoint_row_count = 100);
    cluster.step_probability = 0.0;
    cluster.run_for(ms(2_000));
    cluster.get_machine(NODE_1).is_checkpoint_stalled = true;
    let mut row_count = 0;
    while !cluster.get_replicator(NODE_1).is_backlogged(TIMELINE) && row_count < 255 {
        let replicator = cluster.get_replicator(NODE_1);
        // A repeated write pins no further row.
        (0..2).for_each(|_| replicator.write_row(TIMELINE, Key::from(&[9, row_count][..]), Row::from_value(b"v")));
        replicator.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
        row_count += 1;
        cluster.run_for(ms(1));
    }
    assert_eq!(row_count, 200);
    cluster.get_machine(NODE_1).is_checkpoint_stalled = false;
    cluster.run_until(ms(200), |cluster| !cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
}

#[test]
fn node_with_a_stalled_checkpoint_hands_over_its_leadership_unless_all_have_one() {
    for stalled_nodes in [&[NODE_1][..], &[NODE_1, NODE_2, NODE_3]] {
        let mut cluster = start_idle_cluster();
        stalled_nodes.iter().for_each(|node| cluster.get_machine(*node).is_checkpoint_stalled = true);
        cluster.step_probability = 0.05;
        cluster.run_until(ms(10_000), |cluster| cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
        cluster.run_for(ms(1_000));
        cluster.step_probability = 0.0;
        cluster.run_for(ms(6_000));
        let is_alone = stalled_nodes.len() == 1;
        assert_eq!(cluster.get_replicator(NODE_1).get_degradation().is_some(), is_alone);
        assert_eq!(cluster.find_leader(TIMELINE), Some(if is_alone { NODE_2 } else { NODE_1 }));
    }
}

fn start_cluster_with_large_row() -> Cluster {
    let mut cluster = start_cluster(3, 60, |_| {});
    cluster.step_probability = 0.0;
    // The workload's model lacks this row, so it is deleted again. The store's estimate remains.
    for row in [Row::from_value(&vec![1; 4_000_000]), Row::default()] {
        let replicator = cluster.get_replicator(NODE_1);
        replicator.write_row(TIMELINE, Key::from(&[9][..]), row);
        replicator.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
        cluster.run_for(ms(4_000));
    }
    cluster
}

#[test]
fn few_transfers_start_in_one_tick_if_the_stored_rows_are_large() {
    let mut cluster = start_cluster_with_large_row();
    for _ in 0..2 {
        let replicator = cluster.get_replicator(NODE_1);
        assert_eq!((0..60).filter(|&id| replicator.transfer_leadership(TimelineId(id), NODE_2)).count(), 9);
        cluster.run_for(ms(300));
    }
}

#[test]
fn few_leaders_begin_to_serve_in_one_flush_if_the_stored_rows_are_large() {
    let mut cluster = start_cluster_with_large_row();
    cluster.kill_node(NODE_1);
    let mut previous_count = 0;
    cluster.run_until(ms(5_000), |cluster| {
        let leader_count = (0..60).filter_map(|id| cluster.find_leader(TimelineId(id))).count();
        assert!(
            leader_count <= std::mem::replace(&mut previous_count, leader_count) + 20,
            "leader_count={leader_count}"
        );
        leader_count == 60
    });
}
