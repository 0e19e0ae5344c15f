//! Requests the rows that an execution is likely to need, just before it waits for one that it does need.
//!
//! Nothing here influences the result. It only reduces the number of fetch rounds.

use vatline_model::{NotFetched, Reference, Row, RowAddress};
use vatline_value::{split_annotation, visit_references};

use super::{
    Runner,
    jobs::JobOperation,
    scheduler::{Frame, Operation},
};
use crate::{
    layout::{self, HEADER_COLUMN, VALUE_COLUMN},
    quickjs::JsResult,
};

/// The number of rows that one round requests, for queued tasks, again by speculation, and again as hints.
pub const MAX_ROUND_ROW_COUNT: usize = 4096;
/// The number of hints in a round is twice the number of loaded objects, and at least this. So a loop over a long list
/// needs a logarithmic number of rounds, and a single call on an object that holds a long list wastes little.
const MIN_HINT_COUNT: usize = 64;
/// The number of references that are examined for each hint that may be given.
const VISITS_PER_HINT: usize = 4;
/// Larger fields are searched for references only once the application reads them.
const MAX_SEARCHED_FIELD_BYTES: usize = 1024;

impl Runner<'_> {
    pub(super) fn request_likely_rows(&self, blocked: &Operation) -> JsResult<()> {
        let _ = self.probe_operation(blocked);
        let current_frame = self.current_frame.borrow().clone();
        if let Some(frame) = current_frame {
            self.probe_tasks(&frame);
            self.speculate_calls(&frame)?;
        }
        self.prefetch_references(match blocked {
            Operation::Call { target, .. } | Operation::Facet { target, .. } | Operation::GetStatus { target } => {
                Some(target)
            }
            _ => None,
        });
        Ok(())
    }

    fn probe_tasks(&self, current_frame: &Frame) {
        let mut request_count = 0;
        for frame in current_frame.iter_stack() {
            while let Some(operation) = frame.queue.borrow_mut().take_unprobed() {
                request_count += usize::from(self.probe_operation(operation).is_err());
                if request_count == MAX_ROUND_ROW_COUNT {
                    return;
                }
            }
        }
    }

    /// Requests the rows that `operation` reads first.
    pub(super) fn probe_operation(&self, operation: &Operation) -> Result<(), NotFetched> {
        let probe_facet = |target: &Reference| {
            let row = target.get_facet().map(|facet| layout::get_facet_row(target, facet));
            row.map_or(Ok(()), |row| self.turn().read_cell(&row, VALUE_COLUMN).map(drop))
        };
        match operation {
            Operation::Call { target, .. } | Operation::Facet { target, .. } | Operation::GetStatus { target } => {
                let row = layout::get_object_row(target);
                self.turn().declare_object(&row, target.class);
                let header = self.turn().read_cell(&row, HEADER_COLUMN);
                probe_facet(target).and(header.map(drop))
            }
            Operation::Revoke { facet } if !facet.facet.is_some_and(layout::is_created_by_target) => probe_facet(facet),
            Operation::Collection { collection, operation } => self.probe_collection(collection, operation),
            Operation::Job(JobOperation::CountObjects { vat, .. }) => self.read_class_counts(*vat).map(drop),
            Operation::Revoke { .. }
            | Operation::Job(_)
            | Operation::CancelTimer { .. }
            | Operation::Create { .. }
            | Operation::Inspect { .. }
            | Operation::ReplaceReference { .. }
            | Operation::Upgrade { .. } => Ok(()),
        }
    }

    /// Adds the references in the fields of the loaded objects to the candidates.
    fn search_loaded_objects(&self) {
        let instances = self.tables.instances.borrow();
        for instance in &instances[self.tables.searched_instance_count.replace(instances.len())..] {
            if let Some(row) = self.turn().peek_row(&instance.row).filter(|_| !instance.is_undone.get()) {
                self.search_row(&row, &instance.reference);
            }
        }
    }

    fn search_row(&self, row: &Row, holder: &Reference) {
        let is_searched =
            |(column, cell): &(&[u8], &[u8])| layout::is_field_column(column) && cell.len() <= MAX_SEARCHED_FIELD_BYTES;
        for (_, cell) in row.columns().filter(is_searched) {
            // A descriptor is not a value, and has no references. An object seldom calls a facet of itself.
            let _ = visit_references(split_annotation(cell).1, |reference| {
                if reference.object != holder.object {
                    self.tables.intern_reference(reference);
                }
            });
        }
    }

    /// Gives hints for the candidates from `origin` on, where a loop continues, and then for those before it.
    pub(super) fn prefetch_references(&self, origin: Option<&Reference>) {
        self.search_loaded_objects();
        let origin = match origin {
            Some(origin) => self.tables.intern_reference(*origin),
            None => self.tables.references.borrow().len(),
        };
        let max_hint_count = (2 * self.tables.instances.borrow().len()).clamp(MIN_HINT_COUNT, MAX_ROUND_ROW_COUNT);
        let mut references = self.tables.references.borrow_mut();
        let mut hint_count = 0;
        for index in (origin..references.len()).chain((0..origin).rev()).take(max_hint_count * VISITS_PER_HINT) {
            let candidate = &mut references[index];
            if std::mem::replace(&mut candidate.is_prefetched, true) {
                continue;
            }
            let target = &candidate.reference;
            hint_count += usize::from(self.prefetch_row(&layout::get_object_row(target)));
            if let Some(facet) = target.get_facet() {
                self.prefetch_row(&layout::get_facet_row(target, facet));
            }
            if hint_count == max_hint_count {
                break;
            }
        }
    }

    /// Returns whether the row is missing.
    fn prefetch_row(&self, row: &RowAddress) -> bool {
        let mut turn = self.turn();
        let is_missing = turn.peek_row(row).is_none();
        if is_missing {
            turn.prefetch_row(row);
        }
        is_missing
    }
}
