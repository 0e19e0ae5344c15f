//! The turns of a replica reach its node's record, also if the replica is removed or replaced first.

mod archive;

use crate::*;

/// Returns a cluster without a checkpoint, and the number of turns that nodes 1 to 3 have applied.
fn start_cluster_with_turns() -> (Cluster, u64) {
    let cluster = start_idle_cluster(6, 1, |config| config.checkpoint_interval = ms(20_000));
    let turn_count = cluster.describe_replica(NODE_2, TIMELINE).turn_count;
    assert!(turn_count > 0);
    (cluster, turn_count)
}

/// Counts the turns up to the first gap.
fn count_recorded_turns(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.machines[&node].recorded_runs.iter().fold(0, |turn_count, (_, run)| {
        let start = run.get_start().turn_count;
        if start <= turn_count { turn_count.max(start + run.count_turns()) } else { turn_count }
    })
}

#[test]
fn removed_replicas_record_their_turns_also_after_a_crash() {
    for is_crashed in [false, true] {
        let ((mut cluster, turn_count), old_nodes) = (start_cluster_with_turns(), [NODE_1, NODE_2, NODE_3]);
        old_nodes.into_iter().for_each(|node| cluster.get_machine(node).is_checkpoint_stalled = true);
        start_move(&mut cluster, 1, &[4, 5, 6]);
        cluster.wait_until_settled(ms(3_000));
        cluster.run_for(ms(100));
        for node in old_nodes {
            if is_crashed {
                cluster.crash_node(node);
                cluster.start_node(node);
            }
            assert_eq!(cluster.get_replicator(node).get_report().uncheckpointed_turn_count, turn_count);
            cluster.get_machine(node).is_checkpoint_stalled = false;
            cluster.run_for(ms(21_000));
            assert_eq!(count_recorded_turns(&cluster, node), turn_count, "node={node}, is_crashed={is_crashed}");
            assert_eq!(cluster.get_replicator(node).iter_detached_runs().count(), 0);
        }
    }
}

#[test]
fn replica_that_a_snapshot_replaces_records_its_turns() {
    let mut cluster = start_cluster(3, 1, |config| {
        use_small_limits(config);
        (config.checkpoint_bytes, config.checkpoint_interval) = (400_000, ms(20_000));
    });
    cluster.cut_node(NODE_3);
    cluster.step_probability = 0.5;
    cluster.run_for(ms(5_000));
    let turn_count = cluster.describe_replica(NODE_3, TIMELINE).turn_count;
    assert!(count_recorded_turns(&cluster, NODE_3) < turn_count);
    cluster.heal_faults();
    cluster.verify_replicas();
    assert!(cluster.get_replicator(NODE_3).get_report().snapshots_installed_total > 0);
    assert!(count_recorded_turns(&cluster, NODE_3) >= turn_count);
}

#[test]
fn refuted_replica_records_its_turns_also_after_a_crash() {
    for is_crashed in [false, true] {
        let (mut cluster, turn_count) = start_cluster_with_turns();
        // A later entry logs the commit index of those turns.
        cluster.run_step(NODE_1, TIMELINE, vatline_model::Urgency::Immediate);
        cluster.run_for(ms(500));
        let old_disk = cluster.get_machine(NODE_2).disk.duplicate();
        cluster.run_step(NODE_1, TIMELINE, vatline_model::Urgency::Immediate);
        cluster.run_for(ms(1_000));
        // Without node 3, no leader can send the entries again.
        [NODE_2, NODE_3].into_iter().for_each(|node| cluster.crash_node(node));
        let machine = cluster.get_machine(NODE_2);
        (machine.disk, machine.is_checkpoint_stalled) = (old_disk, true);
        cluster.start_node(NODE_2);
        cluster.run_for(ms(500));
        assert_eq!(cluster.get_replicator(NODE_2).get_report().old_disk_detections_total, 1);
        if is_crashed {
            cluster.crash_node(NODE_2);
            cluster.start_node(NODE_2);
        }
        cluster.get_machine(NODE_2).is_checkpoint_stalled = false;
        cluster.run_for(ms(21_000));
        assert!(count_recorded_turns(&cluster, NODE_2) >= turn_count, "is_crashed={is_crashed}");
    }
}
