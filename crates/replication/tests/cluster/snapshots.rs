//! Snapshots that last for many checkpoints of their timeline.

use crate::*;

const NODE_4: NodeId = NodeId(4);
const MAX_KEPT_BYTES: usize = 80_000;

/// A snapshot of the workload's rows then takes about 10 s, in which the timeline writes several times `MAX_KEPT_BYTES`.
fn use_slow_snapshots(config: &mut Config) {
    use_small_limits(config);
    (config.snapshot_bytes_per_second, config.snapshot_chunk_bytes) = (800, 200);
    config.max_pinned_bytes = MAX_KEPT_BYTES;
}

fn count_installations(cluster: &mut Cluster, node: NodeId) -> u64 {
    cluster.get_replicator(node).get_report().snapshots_installed_total
}

#[test]
fn snapshots_are_throttled() {
    let mut cluster = start_cluster(4, 1, |config| {
        use_small_limits(config);
        config.snapshot_bytes_per_second = 1_000;
    });
    cluster.run_for(ms(5_000));
    cluster.step_probability = 0.0;
    start_move(&mut cluster, 1, &[1, 2, 4]);
    cluster.run_for(ms(2_000));
    assert!(!cluster.is_settled(TIMELINE));
    cluster.wait_until_settled(ms(30_000));
}

#[test]
fn one_snapshot_suffices_for_a_timeline_that_writes_more_than_its_leader_keeps() {
    let mut cluster = start_cluster(4, 1, use_slow_snapshots);
    cluster.step_probability = 0.2;
    cluster.run_for(ms(2_000));
    let get_written_bytes = |cluster: &mut Cluster| cluster.sum_counter(|report| report.entry_bytes_proposed_total);
    let previous_bytes = get_written_bytes(&mut cluster);
    start_move(&mut cluster, 1, &[1, 2, 4]);
    cluster.wait_until_settled(ms(60_000));
    let written_bytes = get_written_bytes(&mut cluster) - previous_bytes;
    assert!(written_bytes > 3 * MAX_KEPT_BYTES as u64, "written_bytes={written_bytes}");
    assert_eq!(count_installations(&mut cluster, NODE_4), 1);
    cluster.verify_replicas();
}

#[test]
fn leader_frees_the_entries_that_a_snapshot_has_passed() {
    let mut cluster = start_cluster(4, 1, |config| {
        use_slow_snapshots(config);
        config.max_pinned_bytes = usize::MAX;
    });
    cluster.step_probability = 0.2;
    cluster.run_for(ms(2_000));
    let initial_bytes = cluster.get_replicator(NODE_1).get_report().entry_bytes_proposed_total;
    start_move(&mut cluster, 1, &[1, 2, 4]);
    let mut max_retained_bytes = 0;
    cluster.run_until(ms(60_000), |cluster| {
        max_retained_bytes = max_retained_bytes.max(cluster.get_replicator(NODE_1).get_report().retained_entry_bytes);
        cluster.is_settled(TIMELINE)
    });
    let written_bytes = cluster.get_replicator(NODE_1).get_report().entry_bytes_proposed_total - initial_bytes;
    assert!(
        max_retained_bytes < written_bytes / 2,
        "max_retained_bytes={max_retained_bytes}, written_bytes={written_bytes}"
    );
}

/// Later steps overwrite the rows of a snapshot, so the load stops as soon as the last chunk has been stored.
#[test]
fn rows_that_change_during_a_snapshot_arrive_right() {
    for seed in 0..420 {
        let mut cluster = Cluster::new(seed, 4, |config| {
            use_small_limits(config);
            config.checkpoint_interval = ms(10 << (seed % 4));
            (config.snapshot_bytes_per_second, config.snapshot_chunk_bytes) = (10_000 << (seed % 5), 200 << (seed % 3));
            config.snapshot_buffer_bytes = 3_000 + 1_000 * (seed as usize % 7);
        });
        cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
        (cluster.step_probability, cluster.is_checkpoint_visible_early) = (0.3, true);
        cluster.run_for(ms(700));
        start_move(&mut cluster, 1, &[1, 2, 4]);
        cluster.run_until(ms(10_000), |cluster| count_installations(cluster, NODE_4) > 0);
        cluster.verify_stored_rows(NODE_4, TIMELINE);
    }
}

#[test]
fn next_leader_resumes_a_snapshot_whose_rows_change() {
    let mut resumed_count = 0;
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed, 4, |config| {
            use_small_limits(config);
            (config.checkpoint_interval, config.history_bytes) = (ms(10 << (seed % 6)), 1 << 20);
            (config.snapshot_bytes_per_second, config.snapshot_chunk_bytes) = (10_000, 200);
            config.snapshot_buffer_bytes = 3_000 + 1_000 * (seed as usize % 7);
        });
        cluster.create_timelines(1, &get_nodes(&[1, 2, 3]));
        (cluster.step_probability, cluster.is_checkpoint_visible_early) = (0.3, true);
        cluster.run_for(ms(700));
        start_move(&mut cluster, 1, &[2, 3, 4]);
        cluster.run_for(ms(60 + 3 * seed));
        let leader = cluster.find_leader(TIMELINE).unwrap();
        cluster.kill_node(leader);
        cluster.run_until(ms(10_000), |cluster| count_installations(cluster, NODE_4) > 0);
        cluster.verify_stored_rows(NODE_4, TIMELINE);
        resumed_count += cluster.sum_counter(|report| report.snapshots_resumed_total);
    }
    assert!(resumed_count >= 50, "resumed_count={resumed_count}");
}

#[test]
fn snapshots_that_wait_long_for_the_throttle_all_finish() {
    let mut cluster = start_cluster(4, 12, |config| {
        use_small_limits(config);
        config.snapshot_bytes_per_second = 1_000;
    });
    cluster.run_for(ms(3_000));
    cluster.step_probability = 0.0;
    for timeline in (0..12).map(TimelineId) {
        cluster.get_replicator(NODE_1).reconfigure(timeline, 1, &get_nodes(&[1, 2, 4]));
    }
    cluster.run_until(ms(200_000), |cluster| count_installations(cluster, NODE_4) == 12);
}

#[test]
fn one_checkpoint_job_stores_the_snapshots_of_many_small_timelines() {
    const TIMELINE_COUNT: u32 = 300;
    let mut cluster = Cluster::new(1, 4, |config| {
        (config.checkpoint_interval, config.history_bytes, config.catch_up_bytes) = (ms(300), 0, 0);
    });
    cluster.step_probability = 0.0;
    cluster.create_timelines(TIMELINE_COUNT, &get_nodes(&[1, 2, 3]));
    cluster.run_for(ms(2_000));
    cluster.get_machine(NODE_4).is_checkpoint_stalled = true;
    for timeline in (0..TIMELINE_COUNT).map(TimelineId) {
        cluster.get_replicator(NODE_1).reconfigure(timeline, 1, &get_nodes(&[1, 2, 4]));
    }
    cluster.run_for(ms(2_000));
    cluster.get_machine(NODE_4).is_checkpoint_stalled = false;
    let mut installation_counts = std::collections::BTreeSet::new();
    cluster.run_until(ms(10_000), |cluster| {
        installation_counts.insert(count_installations(cluster, NODE_4));
        installation_counts.contains(&TIMELINE_COUNT.into())
    });
    // None, those of the stalled job, and all.
    assert!(installation_counts.len() <= 3, "installation_counts={installation_counts:?}");
}

#[test]
fn leadership_stays_with_the_sender_of_a_snapshot() {
    let mut cluster = start_cluster(4, 1, use_slow_snapshots);
    cluster.run_for(ms(2_000));
    start_move(&mut cluster, 1, &[2, 1, 4]);
    cluster.run_for(ms(1_000));
    assert!(!cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
    cluster.wait_until_settled(ms(60_000));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
}

#[test]
fn leader_does_not_serve_while_its_majority_needs_a_snapshot() {
    let mut cluster = start_cluster(3, 1, use_slow_snapshots);
    cluster.confirmation_probability = 0.05;
    cluster.kill_node(NODE_3);
    cluster.run_for(ms(8_000));
    cluster.start_node(NODE_3);
    cluster.run_for(ms(1_000));
    cluster.kill_node(NODE_2);
    cluster.run_until(ms(1_100), |cluster| cluster.find_leader(TIMELINE).is_none());
    cluster.run_until(ms(30_000), |cluster| cluster.find_leader(TIMELINE).is_some());
    assert_eq!((count_installations(&mut cluster, NODE_3), cluster.describe_replica(NODE_1, TIMELINE).term), (1, 1));
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn writers_wait_for_a_recipient_that_stores_less_than_they_write_unless_it_stalls() {
    for is_stalled in [false, true] {
        let mut cluster = start_cluster(4, 1, |config| {
            use_slow_snapshots(config);
            config.max_pinned_bytes = 5 * MAX_KEPT_BYTES;
        });
        cluster.run_for(ms(2_000));
        start_move(&mut cluster, 1, &[1, 2, 4]);
        let mut backlog_time = ms(0);
        cluster.run_until(ms(300_000), |cluster| {
            let is_slow = !is_stalled && count_installations(cluster, NODE_4) == 0;
            cluster.get_machine(NODE_4).is_paused = is_slow && cluster.now.as_millis() % 500 >= 100;
            cluster.get_machine(NODE_4).is_checkpoint_stalled = is_stalled;
            let is_backlogged = vatline_model::Timelines::is_backlogged(cluster.get_replicator(NODE_1), TIMELINE);
            backlog_time += ms(is_backlogged.into());
            cluster.step_probability = if is_backlogged { 0.0 } else { 0.3 };
            if is_stalled { cluster.now > ms(30_000) } else { cluster.is_settled(TIMELINE) }
        });
        assert_eq!(backlog_time < ms(3_000), is_stalled, "backlog_time={backlog_time:?}");
    }
}

fn set_free_bytes(cluster: &mut Cluster, node: NodeId, free_bytes: u64) {
    let space =
        vatline_storage::StoreSpace { total_bytes: 100 << 30, free_bytes, stored_bytes: 90 << 30, compaction_bytes: 0 };
    cluster.get_machine(node).disk.store.set_space(Some(space));
}

#[test]
fn snapshot_ends_when_the_disk_fills_and_starts_again_when_it_has_room() {
    let mut cluster = start_cluster(4, 2, use_slow_snapshots);
    cluster.run_for(ms(2_000));
    // The directory is exempt.
    cluster.get_replicator(NODE_1).reconfigure(vatline_model::TimelineId(1), 1, &get_nodes(&[1, 2, 4]));
    cluster.run_for(ms(1_000));
    set_free_bytes(&mut cluster, NODE_4, 3 << 30);
    cluster.run_for(ms(30_000));
    assert_eq!(count_installations(&mut cluster, NODE_4), 0);
    set_free_bytes(&mut cluster, NODE_4, 20 << 30);
    cluster.wait_until_settled(ms(60_000));
    cluster.verify_replicas();
}

#[test]
fn one_full_disk_stops_no_write_and_two_refuse_growth() {
    let (mut cluster, replicas) = (start_cluster(3, 2, use_small_limits), get_nodes(&[1, 2, 3]));
    let check_space = |cluster: &mut Cluster, pressure| {
        vatline_model::Timelines::check_disk_space(cluster.get_replicator(NODE_2), &replicas, pressure)
    };
    let (full, exhausted) = (vatline_model::DiskPressure::Full, vatline_model::DiskPressure::Exhausted);
    set_free_bytes(&mut cluster, NODE_3, 0);
    cluster.run_for(ms(1_000));
    let last_index = cluster.describe_replica(NODE_3, vatline_model::TimelineId(1)).last_index;
    cluster.wait_for_commits(ms(500));
    assert_eq!(cluster.describe_replica(NODE_3, vatline_model::TimelineId(1)).last_index, last_index);
    assert_eq!(check_space(&mut cluster, full), Ok(()));

    set_free_bytes(&mut cluster, NODE_1, 1 << 30);
    cluster.run_for(ms(1_000));
    assert!(check_space(&mut cluster, full).unwrap_err().message.contains("nearly full"));
    assert_eq!(check_space(&mut cluster, exhausted), Ok(()), "a majority still stores deletions");
    set_free_bytes(&mut cluster, NODE_1, 0);
    cluster.run_for(ms(1_000));
    assert!(check_space(&mut cluster, exhausted).unwrap_err().message.contains("no call is served"));
    [NODE_1, NODE_3].into_iter().for_each(|node| set_free_bytes(&mut cluster, node, 20 << 30));
    cluster.verify_replicas();
    assert_eq!(check_space(&mut cluster, full), Ok(()));
}
