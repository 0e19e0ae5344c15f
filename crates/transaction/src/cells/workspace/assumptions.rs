//! Lets an execution write entries of a map that it has not fetched, so that a loop of such writes takes one round of fetches.
//!
//! A write reads its entry only to maintain the size of the map. The execution assumes that the entry is absent, and continues. The
//! assumptions are verified with its next fetch or at its end, and an execution with a wrong one is repeated.

use vatline_model::{Key, RowAddress};

use super::WorkspaceTurn;

#[derive(Debug, Default)]
pub(crate) struct Assumptions {
    pub is_allowed: bool,
    /// The cells that count as absent, and whose rows are not fetched.
    unverified_cells: Vec<(RowAddress, Key)>,
    /// A cell was present, or its row could not be fetched.
    pub is_wrong: bool,
}

impl Assumptions {
    /// Returns true if the execution has seen only true values.
    pub fn are_verified(&self) -> bool {
        self.unverified_cells.is_empty() && !self.is_wrong
    }
}

impl WorkspaceTurn<'_> {
    pub(super) fn add_assumption(&mut self, row: &RowAddress, column: &[u8]) -> bool {
        let is_allowed = self.workspace.assumptions.is_allowed && self.source.allows_assumptions(row.timeline);
        if is_allowed {
            self.workspace.get_state(row).mark_read(column);
            self.workspace.assumptions.unverified_cells.push((row.clone(), column.into()));
        }
        is_allowed
    }

    /// Must precede each fetch. An open savepoint hides the requests that the assumed reads have made.
    pub(super) fn request_assumed_rows(&mut self) {
        for (row, _) in &self.workspace.assumptions.unverified_cells {
            self.workspace.needs.rows.insert(row.clone(), true);
            self.workspace.needs.blocking_timeline.get_or_insert(row.timeline);
        }
    }

    /// Must follow each fetch.
    pub(super) fn verify_assumptions(&mut self) {
        for (address, column) in std::mem::take(&mut self.workspace.assumptions.unverified_cells) {
            let state = self.workspace.rows.get_or_insert(&address);
            state.original = state.original.take().or_else(|| self.source.get_row(&address));
            self.workspace.assumptions.is_wrong |=
                state.original.as_ref().is_none_or(|row| row.get_column(&column).is_some());
        }
    }
}
