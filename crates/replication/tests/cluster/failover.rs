use std::time::Duration;

use vatline_model::{LeaderStatus, Timelines};

use crate::*;

/// Injects a fault at several phases of the tick, and checks the longest pause of commits on 20 timelines.
#[track_caller]
fn check_failover(max_pause: Duration, inject_fault: impl Fn(&mut Cluster)) {
    for phase in [0, 90, 180, 249] {
        let mut cluster = start_cluster(3, 20, |_| {});
        cluster.run_for(ms(phase));
        inject_fault(&mut cluster);
        cluster.run_for(ms(2_500));
        cluster.wait_for_commits(ms(400));
        let pause = cluster.timelines.values().map(|history| history.longest_commit_gap).max().unwrap();
        assert!(pause <= max_pause, "pause={pause:?}, phase={phase}");
        cluster.heal_faults();
        cluster.verify_replicas();
        assert!(cluster.sum_counter(|report| report.elections_total) <= 40);
        assert_eq!(cluster.sum_counter(|report| report.snapshots_sent_total), 0);
    }
}

#[test]
fn commits_resume_after_a_kill() {
    check_failover(ms(500), |cluster| cluster.kill_node(NODE_1));
}

#[test]
fn commits_resume_after_a_pause() {
    check_failover(ms(1_500), |cluster| cluster.get_machine(NODE_1).is_paused = true);
}

#[test]
fn commits_resume_after_a_disk_stall() {
    check_failover(ms(500), |cluster| cluster.get_machine(NODE_1).is_disk_stalled = true);
}

#[test]
fn commits_resume_when_the_leader_cannot_send() {
    check_failover(ms(1_500), |cluster| cluster.cut_links.extend([(NODE_1, NODE_2), (NODE_1, NODE_3)]));
}

#[test]
fn commits_resume_when_the_leader_cannot_receive() {
    check_failover(ms(1_500), |cluster| cluster.cut_links.extend([(NODE_2, NODE_1), (NODE_3, NODE_1)]));
}

#[test]
fn partial_partition_keeps_the_leader() {
    let mut cluster = start_cluster(3, 5, |_| {});
    cluster.cut_links.extend([(NODE_1, NODE_2), (NODE_2, NODE_1)]);
    cluster.run_for(ms(8_000));
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 5);
}

#[test]
fn pause_of_all_nodes_causes_no_election() {
    let mut cluster = start_cluster(3, 5, |_| {});
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_000));
    cluster.now += ms(30_000);
    cluster.run_for(ms(2_000));
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 5);
}

#[test]
fn leader_without_a_majority_steps_down() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.cut_node(NODE_1);
    cluster.run_until(ms(1_010), |cluster| {
        cluster.get_replicator(NODE_1).get_leader_status(TIMELINE) == LeaderStatus::NoQuorum
    });
    assert!(!cluster.get_replicator(NODE_1).get_replica_status(TIMELINE).unwrap().is_leader);
    assert_eq!(cluster.get_replicator(NODE_1).suspected_peers().count(), 2);
}

#[test]
fn quick_restart_of_the_leader_is_noticed_without_a_reset() {
    let mut cluster = start_cluster(3, 5, |_| {});
    cluster.crash_node(NODE_1);
    cluster.start_node(NODE_1);
    cluster.wait_for_commits(ms(500));
    cluster.verify_replicas();
}

#[test]
fn new_leader_has_the_entries_that_a_restarted_follower_lacks() {
    let mut cluster = start_cluster(3, 5, |config| (config.checkpoint_interval, config.history_bytes) = (ms(200), 0));
    cluster.crash_node(NODE_3);
    cluster.run_for(ms(6_000));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
    cluster.run_for(ms(1_000));
    cluster.heal_faults();
    cluster.verify_replicas();
    assert_eq!(cluster.sum_counter(|report| report.snapshots_sent_total), 0);
    cluster.step_probability = 0.0;
    cluster.run_until(ms(4_000), |cluster| cluster.sum_counter(|report| report.retained_entry_bytes) == 0);
}

#[test]
fn slow_protocol_thread_is_no_disk_stall() {
    let mut cluster = start_cluster(3, 5, |_| {});
    for _ in 0..20 {
        cluster.machines.values_mut().for_each(|machine| machine.is_disk_stalled = true);
        cluster.run_for(ms(20));
        cluster.now += ms(2_000);
        cluster.run_for(ms(1));
        cluster.heal_faults();
        cluster.run_for(ms(20));
    }
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 5);
}

#[test]
fn majority_restarts_without_the_third_node() {
    let mut cluster = start_cluster(3, 5, use_small_limits);
    [NODE_1, NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.start_node(node));
    cluster.wait_for_commits(ms(1_500));
    cluster.heal_faults();
    cluster.verify_replicas();
}

#[test]
fn lost_messages_of_an_idle_timeline_are_retransmitted() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.cut_node(NODE_1);
    cluster.run_for(ms(200));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(110));
    cluster.heal_faults();
    cluster.wait_for_commits(ms(520));
    assert_eq!(cluster.sum_counter(|report| report.elections_total), 1);
}

#[test]
fn graceful_stop_hands_over_all_leaderships() {
    let mut cluster = start_cluster(3, 20, |_| {});
    cluster.get_replicator(NODE_1).begin_shutdown();
    assert!(!cluster.get_replicator(NODE_1).is_handover_complete());
    cluster.run_until(ms(20), |cluster| cluster.get_replicator(NODE_1).is_handover_complete());
    cluster.run_for(ms(2));
    cluster.kill_node(NODE_1);
    cluster.run_until(ms(30), |cluster| cluster.sum_counter(|report| report.leader_count) == 20);
}

#[test]
fn transfer_to_an_unreachable_node_is_abandoned() {
    let mut cluster = start_cluster(3, 1, |_| {});
    cluster.cut_node(NODE_2);
    cluster.run_for(ms(150));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
    cluster.wait_for_commits(ms(170));
    cluster.run_for(ms(1_000));
    assert!(!cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_2));
    assert!(cluster.get_replicator(NODE_1).transfer_leadership(TIMELINE, NODE_3));
    cluster.run_until(ms(30), |cluster| cluster.find_leader(TIMELINE) == Some(NODE_3));
}

#[test]
fn clock_step_is_outvoted_by_the_other_of_two_nodes_that_share_no_timeline() {
    let mut cluster = Cluster::new(1, 2, |_| {});
    for node in [NODE_1, NODE_2] {
        cluster.get_replicator(node).set_members(&[NODE_1, NODE_2], &[]);
        cluster.create_timelines(1, &[node]);
    }
    cluster.run_for(ms(3_000));
    let now = cluster.get_now();
    let stepped = vatline_model::Now { wall: now.wall + ms(86_400_000), ..now };
    let wall_time = vatline_model::Timelines::get_wall_time(cluster.get_replicator(NODE_1), stepped);
    assert!(wall_time.abs_diff(now.wall) < ms(100), "wall_time={wall_time:?}");
}

#[test]
fn clock_step_is_outvoted_on_a_node_that_has_only_unreplicated_timelines() {
    let mut cluster = Cluster::new(1, 3, |_| {});
    for node in [NODE_1, NODE_2, NODE_3] {
        cluster.get_replicator(node).set_members(&[NODE_1, NODE_2, NODE_3], &[]);
    }
    cluster.create_timelines(1, &[NODE_3]);
    cluster.run_for(ms(3_000));
    let now = cluster.get_now();
    let stepped = vatline_model::Now { wall: now.wall + ms(86_400_000), ..now };
    let wall_time = vatline_model::Timelines::get_wall_time(cluster.get_replicator(NODE_3), stepped);
    assert!(wall_time.abs_diff(now.wall) < ms(100), "wall_time={wall_time:?}");
}

#[test]
fn elections_are_bounded_and_begin_with_the_requested_timeline() {
    let mut cluster = start_cluster(3, 60, |config| config.max_campaign_count = 4);
    cluster.step_probability = 0.0;
    cluster.run_for(ms(1_000));
    let (timeline, campaign_count) = (TimelineId(59), cluster.get_replicator(NODE_2).get_report().campaigns_total);
    cluster.kill_node(NODE_1);
    cluster
        .run_until(ms(2_000), |cluster| cluster.get_replicator(NODE_2).get_report().campaigns_total > campaign_count);
    [NODE_2, NODE_3].into_iter().for_each(|node| cluster.get_replicator(node).activate_timeline(timeline));
    cluster.run_until(ms(2_000), |cluster| cluster.find_leader(timeline).is_some());
    assert!(cluster.get_replicator(NODE_2).get_report().campaigns_total < campaign_count + 20);
    cluster.run_until(ms(10_000), |cluster| cluster.sum_counter(|report| report.leader_count) == 60);
}

#[test]
fn pings_cause_no_suspicion_of_a_leader_that_stalls_for_400_ms() {
    for step_probability in [0.0, 0.1] {
        let mut cluster = start_cluster(3, 5, |_| {});
        cluster.step_probability = step_probability;
        let suspicion_count = cluster.sum_counter(|report| report.suspicions_total);
        for phase in (0..500).step_by(30) {
            for (is_paused, duration_ms) in [(false, 600 + phase), (true, 400)] {
                cluster.get_machine(NODE_1).is_paused = is_paused;
                for _ in 0..duration_ms / 10 {
                    for follower in [NODE_2, NODE_3] {
                        cluster.get_replicator(follower).ping_leader(TIMELINE);
                    }
                    cluster.run_for(ms(10));
                }
            }
        }
        assert_eq!(cluster.sum_counter(|report| report.suspicions_total), suspicion_count);
        assert_eq!(cluster.sum_counter(|report| report.elections_total), 5);
    }
}

#[test]
fn paused_leader_is_replaced_half_a_second_after_both_followers_have_begun_to_ping_it() {
    for followers in [[NODE_2, NODE_3], [NODE_3, NODE_2]] {
        let mut cluster = start_cluster(3, 6, |_| {});
        cluster.step_probability = 0.0;
        cluster.run_for(ms(1_000));
        cluster.get_machine(NODE_1).is_paused = true;
        for (follower, delay) in followers.into_iter().zip([ms(20), ms(140)]) {
            cluster.run_for(delay);
            cluster.get_replicator(follower).ping_leader(TIMELINE);
        }
        cluster.run_until(ms(520), |cluster| cluster.get_replicator(followers[1]).suspected_peers().count() == 1);
        cluster.run_until(ms(60), |cluster| cluster.sum_counter(|report| report.elections_total) == 12);
    }
}
