//! Upgrades objects in memory with the code of a candidate. Each upgrade reads a snapshot, as a query does, so it stores
//! and sends nothing, and a failure is one that the stored state really causes.

use std::collections::BTreeSet;

use vatline_model::{
    Candidate, ClassId, DryRunRequest, DryRunResult, EntryCursor, Execution, InvocationKind, KeySpace, Reference,
    RowAddress, TimelineId, UpgradeSample,
    client::ResponseBody,
    migration::{DryRunReport, MAX_REPORTED_FAILURE_COUNT, ObjectSample},
};

use super::describe_failure;
use crate::{
    Host,
    cells::{RowBase, RowFootprint, Workspace},
    context::Context,
    executor::ScanTask,
    scan::{Continuation, ScanJob, Selection},
};

pub(super) struct DryRun {
    candidate: Candidate,
    /// Its `checked_vats` is empty.
    report: DryRunReport,
    checked_vats: BTreeSet<TimelineId>,
    sampled_classes: BTreeSet<ClassId>,
}

impl DryRun {
    pub fn new(candidate: Candidate) -> Self {
        let report = DryRunReport::default();
        Self { candidate, report, checked_vats: BTreeSet::new(), sampled_classes: BTreeSet::new() }
    }

    pub fn get_id(&self) -> u64 {
        self.candidate.id
    }

    /// Returns true once tasks can run in both lanes.
    pub fn load_candidate(&mut self, context: &mut Context) -> bool {
        if self.report.load_failure.is_some() {
            return false;
        }
        context.services.candidate = Some(self.candidate.clone());
        context.host.engine.prepare_candidate(&self.candidate).unwrap_or_else(|failure| {
            self.report.load_failure = Some(failure);
            false
        })
    }

    pub fn create_report(&self) -> DryRunReport {
        DryRunReport { checked_vats: self.checked_vats.iter().copied().collect(), ..self.report.clone() }
    }

    fn build_task(&self, object: Reference, cursor: Option<EntryCursor>) -> ScanTask {
        let has_sample = cursor.is_none() && !self.sampled_classes.contains(&object.class);
        let arguments = DryRunRequest { candidate: self.candidate.id, has_sample, cursor }.encode();
        ScanTask { kind: InvocationKind::DryRun, object, method: "migrate".into(), arguments, claim: None }
    }
}

impl ScanJob for DryRun {
    type PassState = ();

    const NEEDS_SYNCHRONIZATION: bool = true;

    fn start_pass(&mut self, _: &mut Host, _: &Selection, vat: TimelineId) -> Option<()> {
        (!self.checked_vats.contains(&vat)).then_some(())
    }

    fn record_page(&mut self, _: TimelineId, row_count: u64) {
        self.report.scanned_row_count += row_count;
    }

    fn create_task(&mut self, _: &mut (), object: Reference) -> ScanTask {
        self.build_task(object, None)
    }

    fn handle_answer(
        &mut self,
        _: &mut (),
        selection: &Selection,
        task: &ScanTask,
        answer: ResponseBody,
    ) -> Continuation {
        let Reference { timeline, object, class, .. } = task.object;
        match answer {
            ResponseBody::QueryResult(result) => {
                let (&has_changes, result) = result.split_first().expect("discard_upgrade has added a byte");
                let is_first_task =
                    DryRunRequest::decode(&task.arguments).is_some_and(|request| request.cursor.is_none());
                self.report.changed_count += u64::from(has_changes == 1 && is_first_task);
                self.report.scanned_row_count += u64::from(!is_first_task);
                let DryRunResult { sample, next_cursor } =
                    DryRunResult::decode(result).expect("the engine returns a DryRunResult");
                if let Some(UpgradeSample { before, after }) = sample
                    && self.sampled_classes.insert(class)
                {
                    let class_name = selection.get_class_name(&task.object).to_owned();
                    self.report.samples.push(ObjectSample { timeline, object, class_name, before, after });
                }
                if next_cursor.is_some() {
                    return Continuation::Next(self.build_task(task.object, next_cursor));
                }
            }
            ResponseBody::Aborted { failure, .. } => {
                self.report.failed_count += 1;
                if self.report.failures.len() < MAX_REPORTED_FAILURE_COUNT {
                    self.report.failures.push(describe_failure(selection, &task.object, failure));
                }
            }
            // An overload, a timeout or an unavailable vat says nothing about the object.
            _ => return Continuation::Retry,
        }
        self.report.checked_count += 1;
        Continuation::Done
    }

    fn finish_pass(&mut self, _: std::time::Duration, vat: TimelineId, (): ()) {
        self.checked_vats.insert(vat);
    }
}

/// Leaves only the reads of an execution, as a query has. A result gets a first byte that is 1 if the upgrade counts for
/// [`DryRunReport::changed_count`].
pub(crate) fn discard_upgrade(execution: &mut Execution, workspace: &mut Workspace) {
    if let Execution::Returned(result) = execution {
        let is_changed = |(RowAddress { key, .. }, row): (&RowAddress, &RowFootprint)| {
            if key.is_in(KeySpace::Object) && row.base == RowBase::Existing {
                // The header has the empty column.
                row.cells.iter().any(|cell| cell.is_changed() && !cell.column.is_empty())
            } else {
                row.is_changed() && !key.is_in(KeySpace::ClassCount)
            }
        };
        let has_changes = workspace.has_messages() || workspace.iter_row_footprints().any(is_changed);
        *result = [&[u8::from(has_changes)], &result[..]].concat().into();
    }
    workspace.discard_writes();
}
