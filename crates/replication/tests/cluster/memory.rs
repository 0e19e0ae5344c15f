//! What replication holds under a memory budget.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use vatline_model::{Key, MemoryBudget, Row, Timelines, Timestamp, Urgency};

use crate::*;

const LIMIT_BYTES: usize = 256 << 20;

#[test]
fn caches_shrink_only_under_pressure() {
    for (used_bytes, duration_ms) in [(LIMIT_BYTES / 2, 1_000), (LIMIT_BYTES, 1_000), (0, 15_000)] {
        let counter = Arc::new(AtomicUsize::new(0));
        let shared_counter = counter.clone();
        let memory = MemoryBudget::new(LIMIT_BYTES, move || shared_counter.load(Ordering::Relaxed));
        let mut cluster = start_cluster(3, 1, |config| config.set_memory_budget(&memory));
        cluster.step_probability = 0.0;
        for index in 0..100 {
            let replicator = cluster.get_replicator(NODE_1);
            replicator.write_row(TIMELINE, Key::from(&[9, index][..]), Row::from_value(&[0; 100_000]));
            replicator.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
            cluster.run_for(ms(1));
        }
        let run_and_measure = |cluster: &mut Cluster, duration_ms| {
            cluster.run_for(ms(duration_ms));
            let report = cluster.get_replicator(NODE_1).get_report();
            [report.cache_bytes, report.retained_entry_bytes]
        };
        assert!(run_and_measure(&mut cluster, 5_000).iter().all(|&byte_count| byte_count > 10_000_000));
        counter.store(used_bytes, Ordering::Relaxed);
        let sizes = run_and_measure(&mut cluster, duration_ms);
        let is_expected =
            |&byte_count: &u64| if used_bytes == 0 { byte_count > 10_000_000 } else { byte_count <= 4 << 20 };
        assert!(sizes.iter().all(is_expected), "used_bytes={used_bytes}, sizes={sizes:?}");
        assert_eq!(cluster.get_replicator(NODE_1).is_backlogged(TIMELINE), used_bytes == LIMIT_BYTES);
    }
}

#[test]
fn large_entries_commit_while_every_node_is_overdrawn() {
    let memory = MemoryBudget::new(LIMIT_BYTES, || LIMIT_BYTES);
    let mut cluster = start_cluster(3, 1, |config| config.set_memory_budget(&memory));
    cluster.step_probability = 0.0;
    cluster.run_for(ms(100));
    let initial_index = cluster.describe_replica(NODE_1, TIMELINE).last_index;
    for index in 0..5 {
        let replicator = cluster.get_replicator(NODE_1);
        replicator.write_row(TIMELINE, Key::from(&[9, index][..]), Row::from_value(&vec![0; 1 << 20]));
        replicator.request_commit(TIMELINE, Timestamp(0), Urgency::Immediate);
        cluster.run_for(ms(1));
    }
    let last_index = cluster.describe_replica(NODE_1, TIMELINE).last_index;
    assert!(last_index > initial_index + 1);
    cluster.run_until(ms(5_000), |cluster| cluster.describe_replica(NODE_1, TIMELINE).applied_index >= last_index);
}
