//! Saves the fetch round: a call executes on the row of another object of the same class.
//!
//! Reads are validated by content, so a guess is as safe as a stale copy. It pays if the call reads only what the objects of
//! a class have in common, such as the header and the bounds of a counter. In a stream it also pays if the call reads other
//! numbers, because the votes bring the true rows. Without a stream, only those objects are fetched.
//! Any other execution is discarded, and repeated with fetches.

use rustc_hash::FxHashMap;
use vatline_model::{ClassId, Key, Row, RowAddress};

use crate::cells::{Fetched, Workspace};

const MAX_SAMPLE_BYTES: usize = 1024;
/// The size of an encoded number. A longer value can be a reference or a collection, and lead to unrelated rows.
const MAX_SCALAR_BYTES: usize = 9;
/// The size limit of an object is checked against the guessed row.
const MAX_WRITTEN_BYTES: usize = 16 << 10;
/// A column that has differed counts as common again after this many equal samples, as after a deploy.
const MIN_EQUAL_SAMPLE_COUNT: u32 = 64;
const MAX_BACKOFF_EXPONENT: u32 = 8;

/// Whether a transaction executes on guesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Guessing {
    Allowed,
    /// Its current attempt depends on one.
    Used,
    Ended,
}

#[derive(Debug)]
struct ClassSample {
    row: Row,
    sample_count: u32,
    /// The columns that have differed between samples, each with the `sample_count` from which it is common.
    varying_columns: Vec<(Key, u32)>,
}

impl ClassSample {
    fn add_row(&mut self, row: &Row) {
        self.sample_count = self.sample_count.saturating_add(1);
        self.varying_columns.retain(|(_, end)| self.sample_count < *end);
        let names = self.row.columns().chain(row.columns()).map(|(name, _)| name);
        for name in names.filter(|name| self.row.get_column(name) != row.get_column(name)) {
            self.varying_columns.retain(|(column, _)| **column != *name);
            self.varying_columns.push((name.into(), self.sample_count.saturating_add(MIN_EQUAL_SAMPLE_COUNT)));
        }
        self.row = row.clone();
    }

    fn is_common(&self, column: &Key) -> bool {
        self.sample_count > 1 && self.varying_columns.iter().all(|(other, _)| other != column)
    }
}

#[derive(Debug, Default)]
struct Backoff {
    failure_count: u32,
    /// The number of further calls that do not guess.
    skip_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct Guesses {
    samples: FxHashMap<ClassId, ClassSample>,
    /// The methods whose latest guess has failed.
    backoffs: FxHashMap<String, Backoff>,
}

impl Guesses {
    pub fn guess_row(&self, method: &str, class: ClassId) -> Option<Row> {
        let is_skipped = self.backoffs.get(method).is_some_and(|backoff| backoff.skip_count > 0);
        self.samples.get(&class).filter(|_| !is_skipped).map(|sample| sample.row.clone())
    }

    /// Follows a complete execution of `method` without guesses.
    pub fn record_fetches(&mut self, method: &str) {
        self.backoffs
            .get_mut(method)
            .into_iter()
            .for_each(|backoff| backoff.skip_count = backoff.skip_count.saturating_sub(1));
    }

    /// Learns from a successful execution on `fetched` rows.
    pub fn record_samples(&mut self, workspace: &Workspace, fetched: &Fetched) {
        for (address, class) in &workspace.remote_objects {
            if let Some(row) =
                fetched.rows.get(address).filter(|row| (1..=MAX_SAMPLE_BYTES).contains(&row.get_byte_count()))
            {
                let create_sample = || ClassSample { row: row.clone(), sample_count: 0, varying_columns: Vec::new() };
                self.samples.entry(*class).or_insert_with(create_sample).add_row(row);
            }
        }
    }

    /// Returns `None` if the execution must be discarded, and otherwise the guessed objects of which it has read a
    /// number that varies.
    pub fn list_uncertain_objects(&self, workspace: &Workspace) -> Option<Vec<RowAddress>> {
        let mut addresses = Vec::new();
        for (address, class) in &workspace.guessed_objects {
            let (sample, row) =
                (&self.samples[class], workspace.get_row_footprint(address).filter(|row| !row.is_read_whole)?);
            for cell in row.cells.iter().filter(|cell| cell.is_read && !sample.is_common(&cell.column)) {
                sample.row.get_column(&cell.column).is_none_or(|value| value.len() <= MAX_SCALAR_BYTES).then_some(())?;
                addresses.push(address.clone());
            }
        }
        (workspace.get_written_byte_count() <= MAX_WRITTEN_BYTES).then_some(addresses)
    }

    /// Returns true if the execution has read a fetched cell that a guess would not have had.
    pub fn has_read_varying_cell(&self, workspace: &Workspace) -> bool {
        workspace.remote_objects.iter().any(|(address, class)| {
            let is_varying = |column| self.samples.get(class).is_none_or(|sample| !sample.is_common(column));
            let mut cells = workspace.get_row_footprint(address).into_iter().flat_map(|row| &row.cells);
            cells.any(|cell| cell.is_read && is_varying(&cell.column))
        })
    }

    pub fn record_success(&mut self, method: &str) {
        if !self.backoffs.is_empty() {
            self.backoffs.remove(method);
        }
    }

    pub fn record_failure(&mut self, method: &str) {
        let backoff = self.backoffs.entry(method.into()).or_default();
        backoff.skip_count = (1 << backoff.failure_count) - 1;
        backoff.failure_count = MAX_BACKOFF_EXPONENT.min(backoff.failure_count + 1);
    }
}
