//! The leaderships of nodes whose uploads to the archive stall.

use std::time::Duration;

use vatline_model::{Degradation, UploadProgress};

use crate::*;

/// `stall_starts` has the time from which each node's uploads stall. The others upload all the time.
fn run_uploads(cluster: &mut Cluster, stall_starts: [Option<Duration>; 3], duration: Duration) {
    for _ in 0..duration.as_millis() / 20 {
        for (node, start) in [NODE_1, NODE_2, NODE_3].into_iter().zip(stall_starts) {
            let stall_time = start.and_then(|start| cluster.now.checked_sub(start));
            let upload_age = Some(stall_time.unwrap_or_default());
            cluster.get_replicator(node).set_upload_progress(UploadProgress { upload_age, stall_time });
        }
        cluster.run_for(ms(20));
    }
}

#[test]
fn node_transfers_its_leaderships_only_while_its_peers_upload() {
    let mut cluster = start_cluster(3, 2, |_| {});
    let now = cluster.now;
    run_uploads(&mut cluster, [0, 1_000, 2_000].map(|delay_ms| Some(now + ms(delay_ms))), ms(20_000));
    // The archive is back, and node 1 is the last to notice.
    run_uploads(&mut cluster, [Some(now), None, None], ms(2_000));
    run_uploads(&mut cluster, [None; 3], ms(6_000));
    assert_eq!(cluster.sum_counter(|report| report.degradations_total + report.leadership_transfers_total), 0);

    let start = Some(cluster.now);
    run_uploads(&mut cluster, [start, None, None], ms(10_000));
    assert_eq!(cluster.get_replicator(NODE_1).get_degradation(), Some(Degradation::StalledUploads));
    assert_eq!(cluster.get_replicator(NODE_1).get_report().leader_count, 0);
    let later_start = Some(cluster.now);
    run_uploads(&mut cluster, [start, later_start, later_start], ms(20_000));
    assert_eq!(cluster.sum_counter(|report| report.degraded), 1);
    assert_eq!(cluster.sum_counter(|report| report.leadership_transfers_total), 2);
    run_uploads(&mut cluster, [None; 3], ms(10_000));
    assert_eq!(cluster.sum_counter(|report| report.degraded), 0);
}
