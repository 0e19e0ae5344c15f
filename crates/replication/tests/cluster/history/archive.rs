//! The reports that a node captures for the archive.

use vatline_model::Timestamp;
use vatline_replication::{ArchiveCursor, ReplicaReport, ReplicaRole};

use crate::*;

const VAT: TimelineId = TimelineId(1);

/// Returns the change of the report of [`VAT`], if it has changed.
fn capture_report(cluster: &mut Cluster, cursor: &mut ArchiveCursor, node: NodeId) -> Option<Option<ReplicaReport>> {
    let now = cluster.get_now();
    let capture = cluster.get_replicator(node).capture_archive(now, cursor, false, |clock| Timestamp(clock.0 + 1));
    capture.reports.into_iter().find(|(timeline, _)| *timeline == VAT).map(|(_, report)| report)
}

#[test]
fn an_idle_replica_that_moves_between_two_captures_withdraws_its_report() {
    let mut cluster = start_idle_cluster(6, 2, |_| {});
    cluster.get_replicator(NODE_1).deactivate_timeline(VAT, None);
    cluster.run_for(ms(5_000));
    let mut cursors = [NODE_1, NODE_2, NODE_3].map(|node| (node, ArchiveCursor::default()));
    for (node, cursor) in &mut cursors {
        let report = capture_report(&mut cluster, cursor, *node).flatten();
        assert!(matches!(report, Some(ReplicaReport { role: ReplicaRole::Idle { .. }, .. })), "{report:?}");
    }
    cursors.iter().for_each(|(node, _)| cluster.get_replicator(*node).keep_active(VAT));
    cluster.run_for(ms(1_000));
    let leader = cluster.find_leader(VAT).unwrap();
    cluster.get_replicator(leader).reconfigure(VAT, 1, &get_nodes(&[4, 5, 6]));
    cluster.run_for(ms(10));
    cluster.wait_until_settled(ms(5_000));
    cluster.run_for(ms(500));
    for (node, cursor) in &mut cursors {
        assert_eq!(capture_report(&mut cluster, cursor, *node), Some(None), "node={node}");
    }
}

#[test]
fn a_capture_reports_each_change_of_the_vats_that_its_disk_covers() {
    let (mut cluster, mut cursor) = (start_idle_cluster(3, 1, |_| {}), ArchiveCursor::default());
    for (first_vat, expected) in [(None, Some(u64::MAX)), (Some(5), Some(5)), (Some(5), None)] {
        let (now, replicator) = (cluster.get_now(), cluster.get_replicator(NODE_1));
        replicator.set_covered_vats(first_vat.map(|vat| TimelineId(vat)..TimelineId(9)));
        let reports = replicator.capture_archive(now, &mut cursor, false, |clock| Timestamp(clock.0 + 1)).reports;
        let coverage = reports.into_iter().find(|(key, _)| *key == ReplicaReport::COVERAGE_KEY);
        assert_eq!(coverage.and_then(|(_, report)| report).map(|report| report.term), expected);
    }
}
