//! Draws cluster sizes, latencies and settings. Extreme values make rare paths frequent.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_node::Settings;

use crate::{
    cluster::{ClusterOptions, ColdReads},
    draw_duration,
};

pub(super) fn draw_options(rng: &mut SmallRng) -> ClusterOptions {
    ClusterOptions {
        node_count: *[1, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 6, 7, 9].choose(rng).expect("the list is not empty"),
        shard_count: 1,
        domain_count: 0,
        network_latency: draw_duration(rng, Duration::from_micros(100), Duration::from_millis(5)),
        max_sync_time: draw_duration(rng, Duration::from_micros(200), Duration::from_millis(10)),
        max_loop_time: draw_duration(rng, Duration::from_micros(30), Duration::from_millis(2)),
        are_jobs_blocking: rng.random(),
        settings: draw_settings(rng),
        cold_reads: draw_cold_reads(&mut SmallRng::from_rng(&mut rng.clone())),
    }
}

fn draw_cold_reads(rng: &mut SmallRng) -> Option<ColdReads> {
    rng.random::<bool>().then(|| ColdReads {
        max_read_time: draw_duration(rng, Duration::from_micros(100), Duration::from_millis(10)),
        cached_read_count: *[0, 4, 32, 256].choose(rng).expect("the list is not empty"),
    })
}

/// Timeouts stay above several round trips, because progress depends on that. Safety does not.
fn draw_settings(rng: &mut SmallRng) -> Settings {
    let mut settings = Settings::default();
    let probability = [0.0, 0.2, 0.5, 0.8][rng.random_range(0..4)];
    macro_rules! vary {
        ($setting:expr, $values:expr) => {
            if rng.random_bool(probability) {
                $setting = *$values.choose(rng).expect("the list is not empty");
            }
        };
    }
    let to_durations = |milliseconds: [u64; 2]| milliseconds.map(Duration::from_millis);

    let replication = &mut settings.replication;
    vary!(replication.tick_interval, to_durations([100, 400]));
    vary!(replication.suspicion_tick_count, [3, 6]);
    vary!(replication.election_delay, to_durations([20, 300]));
    vary!(replication.disk_stall_timeout, to_durations([200, 5000]));
    vary!(replication.deferred_batch_delay, to_durations([1, 500]));
    vary!(replication.transfer_timeout, to_durations([60, 1000]));
    vary!(replication.checkpoint_bytes, [500, 5000]);
    vary!(replication.checkpoint_interval, to_durations([20, 1000]));
    vary!(replication.cache_bytes, [0, 2000]);
    vary!(replication.history_bytes, [0, 0, 2000]);
    vary!(replication.catch_up_bytes, [0, 0, 2000]);
    vary!(replication.max_uncommitted_bytes, [1000, 10_000]);
    vary!(replication.max_unsynced_bytes, [2000, 20_000]);
    vary!(replication.snapshot_chunk_bytes, [200, 2000]);
    vary!(replication.snapshot_bytes_per_second, [200_000, 2_000_000]);

    vary!(settings.directory.repair_delay, to_durations([1000, 4000]));
    vary!(settings.directory.spare_lifetime, to_durations([2000, 5000]));
    vary!(settings.directory.max_concurrent_moves, [2, 8]);
    vary!(settings.directory.min_shedding_load, [1, 20]);

    let transaction = &mut settings.transaction;
    vary!(transaction.probe_delay, to_durations([10, 300]));
    vary!(transaction.suspicion_timeout, to_durations([80, 500]));
    vary!(transaction.unavailability_timeout, to_durations([600, 4000]));
    vary!(transaction.recovery_timeout, to_durations([100, 2000]));
    vary!(transaction.inquiry_timeout, to_durations([200, 2000]));
    vary!(transaction.horizon_lag, to_durations([100, 500]));
    vary!(transaction.reservation_timeout, to_durations([50, 2000]));
    vary!(transaction.history_retention, to_durations([100, 500]));
    vary!(transaction.max_queue_delay, to_durations([5, 1000]));
    vary!(transaction.max_running_transactions, [4, 16]);
    vary!(transaction.hot_conflict_count, [1, 2, u32::MAX]);
    vary!(transaction.max_batch_length, [1, 2, 4]);
    vary!(transaction.max_contention_delay, to_durations([5, 50]));
    vary!(transaction.min_hub_peer_count, [0, 1]);
    transaction.min_relay_host_count = 0;
    vary!(transaction.result_retention, to_durations([1000, 3_600_000]));
    vary!(transaction.max_inline_rounds, [1, 2]);
    vary!(transaction.max_outbox_messages, [4, 16]);
    vary!(transaction.max_delivery_messages, [1, 2]);
    vary!(transaction.max_outcome_runs, [2, 4]);
    vary!(settings.replication.fragment_bytes, [64, 500]);
    vary!(settings.replication.max_replayed_write_count, [16, 200]);
    vary!(settings.transaction.max_step_cost, [4, 12]);
    vary!(settings.transaction.max_shipped_bytes, [100, 1000]);
    vary!(settings.transaction.max_inbox_bytes, [200, 1000]);
    vary!(settings.replication.max_campaign_count, [4, 16]);
    if rng.random() {
        settings.replication.min_active_replica_count = 0;
        settings.replication.deactivation_delay = Duration::from_millis(100);
        settings.replication.max_active_replica_count = *[0, 4, 64].choose(rng).expect("the list is not empty");
    }
    settings
}
