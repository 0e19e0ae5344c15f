//! The rows on which the sequencer executes a submission.

use std::collections::BTreeMap;

use bytes::Bytes;
use vatline_commit::stream::StreamId;
use vatline_model::{Failure, Key, Row, RowAddress, Scan, TimelineId, Timelines};

use crate::{
    cells::{RowFootprint, RowSource, overlay_scan},
    leader::Leader,
    stream::{PreparedBranch, Submission, overlay::Overlay},
};

/// The sequencer's own timeline, as the stream's pending batches and the forming one leave it.
pub(super) struct PredictedRows {
    stream: StreamId,
    /// The rows that the forming batch has read, after its writes.
    rows: BTreeMap<Key, Row>,
    /// The merged reads and writes of the forming batch.
    pub footprints: BTreeMap<Key, RowFootprint>,
}

impl PredictedRows {
    pub fn new(stream: StreamId) -> Self {
        Self { stream, rows: BTreeMap::new(), footprints: BTreeMap::new() }
    }

    pub fn read_row(&mut self, leader: &Leader, timelines: &mut dyn Timelines, key: &Key) -> Row {
        self.rows.get(key).cloned().unwrap_or_else(|| {
            let row = self.predict_row(leader, key, timelines.read_row(leader.timeline, key));
            self.rows.insert(key.clone(), row.clone());
            row
        })
    }

    pub fn add_footprint(&mut self, key: Key, footprint: RowFootprint) {
        self.rows.get_mut(&key).into_iter().for_each(|row| *row = footprint.apply(row));
        self.footprints.entry(key).or_default().append(footprint);
    }

    fn predict_row(&self, leader: &Leader, key: &Key, applied: Row) -> Row {
        let footprints = leader.iter_pending_footprints(self.stream, key).chain(self.footprints.get(key));
        footprints.fold(applied, |row, footprint| footprint.apply(&row))
    }

    fn scan_rows(&self, leader: &Leader, timelines: &mut dyn Timelines, scan: &Scan) -> Vec<(Key, Row)> {
        let forming = self.footprints.range(scan.range.start.clone()..scan.range.end.clone()).map(|(key, _)| key);
        let mut keys: Vec<Key> = leader.iter_locked_keys(&scan.range).chain(forming).cloned().collect();
        keys.sort_unstable();
        keys.dedup();
        overlay_scan(timelines, leader.timeline, scan, keys, |key, row| self.predict_row(leader, key, row)).rows
    }
}

/// What it returns outside the locks of a branch may be wrong. [`PreparedBranch::covers`] rejects such an execution.
pub(super) struct SubmissionSource<'a> {
    pub submission: &'a Submission,
    pub leader: &'a Leader,
    pub timelines: &'a mut dyn Timelines,
    pub predicted: &'a mut PredictedRows,
    pub overlay: &'a Overlay,
    pub failed_upgrades: &'a BTreeMap<Bytes, Failure>,
}

impl SubmissionSource<'_> {
    fn get_branch(&self, timeline: TimelineId) -> Option<&PreparedBranch> {
        let branches = &self.submission.branches;
        branches.binary_search_by_key(&timeline, |branch| branch.timeline).ok().map(|index| &branches[index])
    }
}

impl RowSource for SubmissionSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        if address.timeline == self.leader.timeline {
            return Some(self.predicted.read_row(self.leader, self.timelines, &address.key));
        }
        let branch = self.get_branch(address.timeline)?;
        let row = match branch.snapshot.rows.binary_search_by(|(key, _)| key.cmp(&address.key)) {
            Ok(index) => branch.snapshot.rows[index].1.clone(),
            Err(_) => branch.iter_ranges().any(|range| range.contains(&address.key)).then(Row::default)?,
        };
        Some(self.overlay.apply_writes(address, row, branch.snapshot.watermark))
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        if timeline == self.leader.timeline {
            return Some(self.predicted.scan_rows(self.leader, self.timelines, scan));
        }
        let snapshot = &self.get_branch(timeline)?.snapshot;
        let known = snapshot.rows.iter().filter(|(key, _)| scan.range.contains(key));
        let mut rows: BTreeMap<Key, Row> = known.cloned().collect();
        for key in self.overlay.list_keys(timeline, &scan.range, snapshot.watermark) {
            let address = RowAddress { timeline, key };
            let row = rows.remove(&address.key).unwrap_or_default();
            let row = self.overlay.apply_writes(&address, row, snapshot.watermark);
            rows.insert(address.key, row);
        }
        let (rows, limit) = (rows.into_iter().filter(|(_, row)| !row.is_empty()), scan.limit as usize);
        Some(if scan.is_reverse { rows.rev().take(limit).collect() } else { rows.take(limit).collect() })
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.failed_upgrades.get(arguments)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.submission.vats
    }
}
