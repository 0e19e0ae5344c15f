//! Executes a call without effect, on the rows that the sequencer expects after all [`Positions`].

use std::{cell::RefCell, collections::BTreeMap};

use vatline_commit::stream::Slot;
use vatline_model::{ClassId, Execution, Key, KeySpace, MAX_SCAN_BYTES, Row, RowAddress, Scan, TimelineId};

use super::{
    positions::Positions,
    source::{PredictedRows, SubmissionSource},
};
use crate::{
    Host,
    cells::{Footprint, OverlaidScan, RowBase, RowSource},
    claim::execute_turn,
    leader::Leader,
    stream::{MAX_STREAMED_BYTES, Prediction, Submission, overlay::Overlay},
};

pub(super) struct PredictedCall {
    pub footprints: BTreeMap<TimelineId, Footprint>,
    /// All rows that it has read, including guesses.
    pub inputs: Vec<(RowAddress, Row)>,
    /// The objects that it has guessed or lacked.
    pub unknown_objects: Vec<(RowAddress, ClassId)>,
    /// The branches of the submission have all locks that it needs.
    pub is_covered: bool,
    /// What its root must know to make the same prediction.
    pub prediction: Prediction,
}

/// An unknown object is guessed to equal the sample of its class, and any other unknown row to be absent.
struct PredictionSource<'a> {
    source: SubmissionSource<'a>,
    positions: &'a Positions,
    prediction: Prediction,
    read_bytes: usize,
    /// It has needed a row that is only on disk.
    has_missed: bool,
    last_unknown_row: Option<RowAddress>,
    unknown_objects: RefCell<Vec<(RowAddress, ClassId)>>,
}

impl PredictionSource<'_> {
    /// No execution at the root has bounded the reads of a mere request, so it must not wait for the disk.
    fn avoids_disk(&self, timeline: TimelineId) -> bool {
        timeline == self.source.leader.timeline && self.source.submission.copies.is_some()
    }

    fn apply_writes(&self, address: &RowAddress, row: Row) -> Row {
        self.positions.get_writes(address).map_or(row.clone(), |writes| writes.apply(&row))
    }
}

impl RowSource for PredictionSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        self.has_missed |= self.avoids_disk(address.timeline)
            && self.source.timelines.try_read_row(address.timeline, &address.key).is_err();
        (!self.is_over_budget()).then_some(())?;
        let copy =
            self.source.submission.copies.iter().flatten().find(|(other, _)| other == address).map(|(_, row)| row);
        let known = self.source.get_row(address);
        let is_copy = known.is_none();
        let known = known.or_else(|| Some(self.source.overlay.apply_writes(address, copy?.clone(), Slot::default())));
        let is_replaced = || self.positions.get_writes(address).is_some_and(|writes| writes.base != RowBase::Existing);
        let known = known.or_else(|| is_replaced().then(Row::default));
        let Some(row) = known.map(|row| self.apply_writes(address, row)) else {
            self.last_unknown_row = Some(address.clone());
            return (!address.key.is_in(KeySpace::Object)).then(|| self.apply_writes(address, Row::default()));
        };
        self.read_bytes += address.key.len() + row.get_byte_count();
        if !is_copy || copy != Some(&row) {
            self.prediction.rows.push((address.clone(), row.clone()));
        }
        Some(row)
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        let mut overlaid = OverlaidScan::new(scan, self.positions.list_written_keys(timeline, &scan.range));
        while let Some(base_scan) = overlaid.get_base_scan() {
            self.has_missed |= self.avoids_disk(timeline)
                && self.source.timelines.try_scan_page(timeline, &base_scan, MAX_SCAN_BYTES).is_err();
            (!self.is_over_budget()).then_some(())?;
            let base = self.source.get_scan(timeline, &base_scan).unwrap_or_default();
            let view = |key: &Key, row| self.apply_writes(&RowAddress { timeline, key: key.clone() }, row);
            overlaid.add_base_page(&base_scan, &base, view);
        }
        self.read_bytes += overlaid.result.byte_count;
        // It knows only the locked ranges of another timeline.
        if timeline == self.source.leader.timeline {
            self.prediction.scans.push((scan.clone(), overlaid.result.rows.clone()));
        }
        Some(overlaid.result.rows)
    }

    fn is_local(&self, timeline: TimelineId) -> bool {
        timeline == self.source.leader.timeline
    }

    fn guess_row(&self, class: ClassId) -> Option<Row> {
        let address = self.last_unknown_row.as_ref()?;
        self.unknown_objects.borrow_mut().push((address.clone(), class));
        Some(self.apply_writes(address, self.positions.get_sample(class)?.clone()))
    }

    fn is_over_budget(&self) -> bool {
        self.has_missed || self.read_bytes > MAX_STREAMED_BYTES
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        self.source.get_vats()
    }
}

/// Returns `None` if the call needs upgrades, other code, rows from the disk, or more than a batch allows.
pub(super) fn predict_call(
    leader: &Leader,
    host: &mut Host,
    (predicted, overlay): (&mut PredictedRows, &mut Overlay),
    positions: &Positions,
    submission: &Submission,
) -> Option<PredictedCall> {
    let (timelines, failed_upgrades) = (&mut *host.timelines, &BTreeMap::new());
    let mut source = PredictionSource {
        source: SubmissionSource { submission, leader, timelines, predicted, overlay, failed_upgrades },
        positions,
        prediction: Prediction::default(),
        read_bytes: 0,
        has_missed: false,
        last_unknown_row: None,
        unknown_objects: RefCell::default(),
    };
    let (root_object, claim) = (host.placement.get_root_object(), Some(&submission.claim));
    let (execution, mut workspace) = execute_turn(host.engine, &submission.invocation, claim, root_object, &mut source);
    match execution {
        Execution::Returned(_) => {}
        Execution::Failed(_) if !workspace.has_lost_reads => workspace.discard_writes(),
        // Its writes so far are the best guess.
        Execution::Incomplete if workspace.needs.upgrades.is_empty() => {}
        _ => return None,
    }
    let inputs = workspace.list_inputs();
    let mut footprints: BTreeMap<_, _> = workspace.into_unversioned_footprints().collect();
    let is_covered = execution != Execution::Incomplete
        && footprints.iter_mut().filter(|(timeline, _)| **timeline != leader.timeline).all(|(timeline, footprint)| {
            submission.branches.iter().find(|branch| branch.timeline == *timeline).is_some_and(|branch| {
                branch.resolve_additions(footprint, &inputs);
                branch.covers(footprint)
            })
        });
    let PredictionSource { prediction, unknown_objects, .. } = source;
    Some(PredictedCall { footprints, inputs, unknown_objects: unknown_objects.into_inner(), is_covered, prediction })
}
