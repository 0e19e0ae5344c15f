//! Deterministic tests of several replicators. All durations are simulated time.

mod attachments;
mod backups;
mod catch_up;
mod checkpoints;
mod confirmations;
mod conflicts;
mod deposed_leader;
mod disk_state;
mod disks;
mod failover;
mod followers;
mod harness;
mod history;
mod inferred_coverage;
mod large_batches;
mod lost_witness;
mod membership;
mod memory;
mod random_faults;
mod rollback_plan;
mod shards;
mod snapshots;
mod stale_source;
mod stalled_changes;
mod stalled_uploads;
mod steady_state;
mod third_voter;
mod workload;

use harness::{Cluster, get_nodes, ms};
use vatline_model::{NodeId, TimelineId};
use vatline_replication::Config;

const TIMELINE: TimelineId = TimelineId(0);
const NODE_1: NodeId = NodeId(1);
const NODE_2: NodeId = NodeId(2);
const NODE_3: NodeId = NodeId(3);

/// Frequent checkpoints, no retained entries, almost no cache, and snapshots of several chunks and jobs.
fn use_small_limits(config: &mut Config) {
    (config.checkpoint_bytes, config.checkpoint_interval) = (40_000, ms(300));
    (config.history_bytes, config.catch_up_bytes, config.cache_bytes) = (0, 0, 2_000);
    (config.snapshot_chunk_bytes, config.snapshot_buffer_bytes) = (1_000, 3_000);
}

/// Returns a cluster in which node 1 leads `timeline_count` timelines, with replicas on nodes 1 to 3.
fn start_cluster(node_count: u32, timeline_count: u32, configure: impl FnOnce(&mut Config)) -> Cluster {
    let mut cluster = Cluster::new(1, node_count, |config| {
        config.checkpoint_interval = ms(1_000);
        configure(config);
    });
    cluster.create_timelines(timeline_count, &get_nodes(&[1, 2, 3]));
    cluster.wait_for_commits(ms(500));
    cluster.run_for(ms(500));
    assert!(cluster.timelines.keys().all(|timeline| cluster.find_leader(*timeline) == Some(NODE_1)));
    cluster.timelines.values_mut().for_each(|history| history.longest_commit_gap = ms(0));
    cluster
}

/// Like [`start_cluster`], without a workload, and with every entry committed everywhere.
fn start_idle_cluster(node_count: u32, timeline_count: u32, configure: impl FnOnce(&mut Config)) -> Cluster {
    let mut cluster = start_cluster(node_count, timeline_count, configure);
    cluster.step_probability = 0.0;
    cluster.run_for(ms(2_000));
    cluster
}

fn start_move(cluster: &mut Cluster, generation: u64, ids: &[u32]) {
    let leader = cluster.find_leader(TIMELINE).unwrap();
    cluster.get_replicator(leader).reconfigure(TIMELINE, generation, &get_nodes(ids));
    cluster.run_for(ms(10));
}
