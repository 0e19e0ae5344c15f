//! Batches that take several entries, and leaders that have many writes to replay.

use vatline_model::*;

use crate::*;

const ROW_BYTES: usize = 100_000;
const ROW_COUNT: u8 = 100;

fn get_key(index: u8) -> Key {
    Key::from(&[0xf1, index][..])
}

/// Returns a quiet cluster whose leader has just requested the commit of a batch of 10 MB.
fn start_large_batch() -> Cluster {
    let mut cluster = start_cluster(3, 1, |config| config.checkpoint_interval = ms(60_000));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(500));
    let leader = cluster.get_replicator(NODE_1);
    (0..ROW_COUNT).for_each(|index| leader.write_row(TIMELINE, get_key(index), Row::from_value(&[index; ROW_BYTES])));
    leader.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
    cluster
}

/// Returns the number of the batch's rows that the leader after node 1 has.
fn count_rows_after_failover(cluster: &mut Cluster) -> usize {
    cluster.kill_node(NODE_1);
    cluster.run_until(ms(2_000), |cluster| cluster.find_leader(TIMELINE).is_some());
    let leader = cluster.get_replicator(cluster.find_leader(TIMELINE).unwrap());
    let is_stored = |&index: &u8| leader.read_row(TIMELINE, &get_key(index)) == Row::from_value(&[index; ROW_BYTES]);
    (0..ROW_COUNT).filter(is_stored).count()
}

#[test]
fn no_flush_sends_more_than_a_window_of_a_large_batch() {
    let mut cluster = start_large_batch();
    let initial_index = cluster.describe_replica(NODE_1, TIMELINE).applied_index;
    let mut sent_bytes = cluster.sent_bytes;
    cluster.run_until(ms(200), |cluster| {
        let flushed_bytes = cluster.sent_bytes - std::mem::replace(&mut sent_bytes, cluster.sent_bytes);
        assert!(flushed_bytes < 2 * 1_100_000, "flushed_bytes={flushed_bytes}");
        cluster.describe_replica(NODE_1, TIMELINE).applied_index > initial_index
    });
    assert_eq!(count_rows_after_failover(&mut cluster), usize::from(ROW_COUNT));
}

#[test]
fn a_turn_is_pending_until_its_last_fragment_is_applied() {
    let mut cluster = start_large_batch();
    let leader = cluster.get_replicator(NODE_1);
    let (timestamp, object, method) = (Timestamp(0), ObjectId([7; 12]), b"fill"[..].into());
    let turn = TurnRecord { timestamp, root: TIMELINE, object, method, error: None, details: Default::default() };
    let turn_index = leader.copy_recent_history(TIMELINE, 1, timestamp, 0).unwrap().progress.turn_count + 1;
    leader.record_turn(TIMELINE, turn);
    leader.request_commit(TIMELINE, timestamp, Urgency::Immediate);
    cluster.run_until(ms(200), |cluster| {
        let progress = cluster.get_replicator(NODE_1).copy_recent_history(TIMELINE, 1, timestamp, 0).unwrap().progress;
        assert_eq!(progress.turn_count + progress.pending_turn_count, turn_index);
        progress.turn_count == turn_index
    });
}

#[test]
fn the_large_batches_of_many_timelines_take_turns() {
    let mut cluster = start_cluster(3, 20, |_| {});
    cluster.step_probability = 0.0;
    cluster.run_for(ms(500));
    let leader = cluster.get_replicator(NODE_1);
    let write_batch = |timeline| {
        leader.write_row(timeline, get_key(0), Row::from_value(&vec![0; 15 * ROW_BYTES]));
        (timeline, leader.request_commit(timeline, Timestamp(0), Urgency::Immediate))
    };
    let entries: Vec<_> = (0..20).map(TimelineId).map(write_batch).collect();
    let mut sent_bytes = cluster.sent_bytes;
    cluster.run_until(ms(200), |cluster| {
        let flushed_bytes = cluster.sent_bytes - std::mem::replace(&mut sent_bytes, cluster.sent_bytes);
        assert!(flushed_bytes < 8 * 1_100_000, "flushed_bytes={flushed_bytes}");
        entries.iter().all(|&(timeline, entry)| cluster.describe_replica(NODE_1, timeline).applied_index > entry.0)
    });
}

#[test]
fn small_fragments_are_not_deferred() {
    let mut cluster = start_cluster(3, 1, |config| config.fragment_bytes = 1_000);
    cluster.step_probability = 0.0;
    cluster.run_for(ms(500));
    for index in 0..5 {
        let leader = cluster.get_replicator(NODE_1);
        leader.write_row(TIMELINE, get_key(index), Row::from_value(&[0; 1_100]));
        let entry = leader.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
        cluster.run_until(ms(20), |cluster| cluster.describe_replica(NODE_1, TIMELINE).applied_index > entry.0);
    }
}

#[test]
fn a_batch_whose_leader_fails_between_its_fragments_has_no_effect() {
    let mut cluster = start_large_batch();
    let initial_index = cluster.describe_replica(NODE_1, TIMELINE).last_index;
    cluster.run_until(ms(200), |cluster| cluster.describe_replica(NODE_2, TIMELINE).last_index > initial_index + 8);
    assert_eq!(count_rows_after_failover(&mut cluster), 0);
    cluster.step_probability = 0.05;
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn a_new_leader_replays_a_bounded_size_in_each_flush() {
    let mut cluster = start_large_batch();
    cluster.run_for(ms(200));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
    let mut cache_bytes = 0;
    cluster.run_until(ms(200), |cluster| {
        let old_bytes = std::mem::replace(&mut cache_bytes, cluster.get_replicator(NODE_2).get_report().cache_bytes);
        assert!(cache_bytes < old_bytes + 3_000_000, "cache_bytes={cache_bytes} old_bytes={old_bytes}");
        cluster.find_leader(TIMELINE) == Some(NODE_2)
    });
    assert!(cache_bytes > 10_000_000);
}

#[test]
fn a_held_batch_is_not_proposed_even_for_a_change_of_members() {
    let mut cluster = start_large_batch();
    let initial_index = cluster.describe_replica(NODE_1, TIMELINE).last_index;
    cluster.get_replicator(NODE_1).set_entry_held(TIMELINE, true);
    cluster.get_replicator(NODE_1).reconfigure(TIMELINE, 1, &get_nodes(&[1, 3, 2]));
    cluster.run_for(ms(1_000));
    assert_eq!(cluster.describe_replica(NODE_1, TIMELINE).last_index, initial_index);
    cluster.get_replicator(NODE_1).set_entry_held(TIMELINE, false);
    cluster.run_for(ms(200));
    assert_eq!(cluster.get_replicator(NODE_2).get_replica_status(TIMELINE).unwrap().membership.generation, 1);
    assert_eq!(count_rows_after_failover(&mut cluster), usize::from(ROW_COUNT));
}
