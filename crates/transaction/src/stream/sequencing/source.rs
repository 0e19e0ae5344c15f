//! The rows on which the sequencer executes a submission.

use std::collections::BTreeMap;

use bytes::Bytes;
use vatline_commit::stream::StreamId;
use vatline_model::{Failure, Key, KeyRange, Row, RowAddress, Scan, TimelineId, Timelines};

use super::gaps::Gaps;
use crate::{
    cells::{RowFootprint, RowSource, ScanRead, overlay_scan},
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
    pub gaps: Gaps,
    /// Those that the current execution has passed. They are not locked yet.
    pub found_gaps: Vec<KeyRange>,
}

impl PredictedRows {
    pub fn new(stream: StreamId, gaps: Gaps) -> Self {
        Self { stream, rows: BTreeMap::new(), footprints: BTreeMap::new(), gaps, found_gaps: Vec::new() }
    }

    pub fn read_row(&mut self, leader: &Leader, timelines: &mut dyn Timelines, key: &Key) -> Row {
        self.rows.get(key).cloned().unwrap_or_else(|| {
            let row = self.predict_row(leader, key, timelines.read_row(leader.timeline, key));
            self.rows.insert(key.clone(), row.clone());
            row
        })
    }

    /// Must precede the [`Self::add_footprint`] of the execution that has made `scans`.
    pub fn add_scans(&mut self, scans: &[ScanRead]) {
        self.found_gaps.drain(..).for_each(|gap| self.gaps.insert_gap(gap, scans));
    }

    pub fn add_footprint(&mut self, key: Key, footprint: RowFootprint) {
        if !self.gaps.is_empty() && !footprint.apply(&Row::default()).is_empty() {
            self.gaps.record_insertion(&key);
        }
        self.rows.get_mut(&key).into_iter().for_each(|row| *row = footprint.apply(row));
        self.footprints.entry(key).or_default().append(footprint);
    }

    fn predict_row(&self, leader: &Leader, key: &Key, applied: Row) -> Row {
        let footprints = leader.iter_pending_footprints(self.stream, key).chain(self.footprints.get(key));
        footprints.fold(applied, |row, footprint| footprint.apply(&row))
    }

    fn scan_rows(&mut self, leader: &Leader, timelines: &mut dyn Timelines, scan: &Scan) -> Vec<(Key, Row)> {
        let clipped = Scan { range: self.gaps.clip_range(&scan.range), ..*scan };
        if clipped.range.is_empty() {
            return Vec::new();
        }
        let forming = self.footprints.range(&clipped.range.start..&clipped.range.end).map(|(key, _)| key);
        let mut keys: Vec<Key> = leader.iter_locked_keys(&clipped.range).chain(forming).cloned().collect();
        keys.sort_unstable();
        keys.dedup();
        let rows =
            overlay_scan(timelines, leader.timeline, &clipped, keys, |key, row| self.predict_row(leader, key, row))
                .rows;
        self.found_gaps.push(Gaps::find_gap(scan, &rows));
        rows
    }
}

/// What it returns outside the locks of a branch may be wrong. [`PreparedBranch::covers`] rejects such an execution.
pub(super) struct SubmissionSource<'a> {
    pub submission: &'a Submission,
    pub leader: &'a Leader,
    pub timelines: &'a mut dyn Timelines,
    pub predicted: &'a mut PredictedRows,
    pub overlay: &'a mut Overlay,
    pub failed_upgrades: &'a BTreeMap<Bytes, Failure>,
}

impl<'a> SubmissionSource<'a> {
    fn get_branch(&self, timeline: TimelineId) -> Option<&'a PreparedBranch> {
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
        Some(self.overlay.scan_rows(timeline, scan, &snapshot.rows, snapshot.watermark))
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.failed_upgrades.get(arguments)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.submission.vats
    }
}
