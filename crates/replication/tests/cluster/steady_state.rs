use bytes::Bytes;
use vatline_model::{admin::replication::*, *};

use crate::*;

#[test]
fn replicas_agree_with_a_cache_smaller_than_the_state() {
    let mut cluster = start_cluster(3, 4, use_small_limits);
    cluster.run_for(ms(3_000));
    cluster.verify_replicas();
    let report = cluster.get_replicator(NODE_1).get_report();
    assert!(report.cache_bytes <= 2_000 && report.cache_misses_total > 200, "{report:?}");
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 4);
}

#[test]
fn single_replica_commits_and_recovers() {
    let mut cluster = Cluster::new(1, 1, use_small_limits);
    cluster.create_timelines(2, &[NODE_1]);
    cluster.run_for(ms(1_000));
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.verify_replicas();
}

#[test]
fn idle_timelines_cost_only_heartbeats() {
    let mut cluster = Cluster::new(1, 3, |_| {});
    cluster.step_probability = 0.0;
    cluster.create_timelines(2_000, &get_nodes(&[1, 2, 3]));
    cluster.run_until(ms(100), |cluster| cluster.sum_counter(|report| report.leader_count) == 2_000);
    cluster.run_for(ms(2_000));
    (cluster.frame_count, cluster.sent_bytes) = (0, 0);
    cluster.run_for(ms(10_000));
    // 6 links, 4 times a second.
    assert_eq!(cluster.frame_count, 240);
    assert!(cluster.sent_bytes < 240 * 200, "sent_bytes={}", cluster.sent_bytes);
}

#[test]
fn writes_between_flushes_form_one_entry() {
    let mut cluster = start_cluster(3, 1, |config| config.deferred_batch_delay = ms(100));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(200));
    let before = cluster.get_replicator(NODE_1).get_report();
    let (key, large_row) = (Key::from(&[0xfe][..]), Row::from_value(&[1; 10_000]));
    let mut write_rows = |rows: &[Row], urgency, duration| {
        let leader = cluster.get_replicator(NODE_1);
        rows.iter().for_each(|row| leader.write_row(TIMELINE, key.clone(), row.clone()));
        leader.request_commit(TIMELINE, Timestamp(0), urgency);
        cluster.run_for(duration);
        let after = cluster.get_replicator(NODE_1).get_report();
        (
            after.entries_proposed_total - before.entries_proposed_total,
            after.entry_bytes_proposed_total - before.entry_bytes_proposed_total,
        )
    };
    assert_eq!(write_rows(&[large_row.clone(), large_row.clone()], Urgency::Immediate, ms(1)), (1, 10_019));
    // A small change to a large row is a patch, and a deferred batch stays open.
    let changed_row = large_row.with_changes([(&b"a"[..], Some(&b"b"[..]))]);
    assert_eq!(write_rows(&[changed_row], Urgency::Deferred, ms(90)), (1, 10_019));
    assert_eq!(write_rows(&[], Urgency::Deferred, ms(10)), (2, 10_039));
}

#[test]
fn every_replica_returns_the_same_turns() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.run_for(ms(3_000));
    cluster.verify_replicas();
    let mut read_turns = |node, from_index, limit| -> TurnPage {
        let request = ReplicationRequest::ReadTurns { timeline: TIMELINE, from_index, limit };
        serde_json::from_value(cluster.get_replicator(node).handle_request(&request).unwrap()).unwrap()
    };
    let all = read_turns(NODE_1, None, u32::MAX);
    assert!(all.turn_count > 100 && all.turns.iter().map(|turn| turn.index).eq(1..=all.turn_count));
    assert!(all.turns.iter().all(|turn| turn.timestamp == Timestamp(turn.index) && turn.method == "step"));
    assert!(all.turns.windows(2).all(|pair| pair[0].digest != pair[1].digest));
    for (position, expected) in all.turns.chunks(7).enumerate() {
        assert_eq!(read_turns(NodeId(2 + position as u32 % 2), Some(expected[0].index), 7).turns, expected);
    }
}

#[test]
fn reading_compacted_turns_names_the_first_retained() {
    let mut cluster = start_cluster(3, 1, use_small_limits);
    let request = ReplicationRequest::ReadTurns { timeline: TIMELINE, from_index: Some(1), limit: 1 };
    let failure = cluster.get_replicator(NODE_2).handle_request(&request).unwrap_err();
    assert!(failure.message.contains("first_retained_index="), "{failure}");
}

#[test]
fn node_values_survive_restarts_and_checkpoints() {
    let mut cluster = start_cluster(3, 1, |_| {});
    let [first, second, third] = [b"a", b"b", b"c"].map(|name| Key::from(&name[..]));
    cluster.get_replicator(NODE_1).put_node_value(first.clone(), Some(Bytes::from("1")));
    cluster.get_replicator(NODE_1).put_node_value(second.clone(), Some(Bytes::new()));
    cluster.run_for(ms(1_500));
    cluster.get_replicator(NODE_1).put_node_value(first, None);
    cluster.get_replicator(NODE_1).put_node_value(third.clone(), Some(Bytes::from("3")));
    for _ in 0..2 {
        cluster.run_for(ms(20));
        cluster.crash_node(NODE_1);
        cluster.start_node(NODE_1);
        let expected = [(second.clone(), Bytes::new()), (third.clone(), Bytes::from("3"))];
        assert_eq!(cluster.get_replicator(NODE_1).take_recovered_node_values(), expected);
        cluster.run_for(ms(1_500));
    }
}

#[test]
fn open_batch_causes_a_backlog() {
    let mut cluster = start_cluster(3, 1, |config| config.max_uncommitted_bytes = 10_000);
    let leader = cluster.get_replicator(NODE_1);
    for (row_bytes, is_backlogged) in [(10_001, true), (1, false)] {
        leader.write_row(TIMELINE, Key::from(&[0xfe][..]), Row::from_value(&vec![0; row_bytes]));
        assert_eq!(leader.is_backlogged(TIMELINE), is_backlogged);
    }
}

#[test]
fn full_batch_is_closed_only_after_its_commit_was_requested() {
    let mut cluster = start_cluster(3, 1, |config| config.max_uncommitted_bytes = 8_000);
    let leader = cluster.get_replicator(NODE_1);
    let request_commit =
        |leader: &mut dyn Timelines| leader.request_commit(TIMELINE, Default::default(), Urgency::Deferred).0;
    let index = request_commit(leader);
    leader.write_row(TIMELINE, Key::from(&[0xfe][..]), Row::from_value(&[0; 1_001]));
    for expected_index in [index, index + 1, index + 1] {
        leader.close_full_entry(TIMELINE);
        assert_eq!(request_commit(leader), expected_index);
    }
    cluster.step_probability = 0.0;
    cluster.run_for(ms(20));
    assert_eq!(cluster.describe_replica(NODE_2, TIMELINE).last_index, index + 1);
}

#[test]
fn uncommitted_entries_cause_a_backlog() {
    let mut cluster = start_cluster(3, 1, |config| config.max_uncommitted_bytes = 1_000);
    cluster.cut_node(NODE_1);
    cluster.run_until(ms(700), |cluster| cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
    cluster.heal_faults();
    cluster.run_until(ms(700), |cluster| !cluster.get_replicator(NODE_1).is_backlogged(TIMELINE));
}
