//! Returns a workspace to an earlier state. A savepoint copies the work on a row when the row is first used after it.

use std::{collections::BTreeMap, mem};

use vatline_model::{RowAddress, SavepointEnd, TimelineId};

use super::Workspace;
use crate::cells::{Addition, Needs, RowWork, Work, Write};

#[derive(Debug, Default)]
pub(super) struct Savepoint {
    rows: BTreeMap<RowAddress, RowWork>,
    /// `None` for a timeline that had no [`Work`].
    works: BTreeMap<TimelineId, Option<WorkLengths>>,
    needs: Needs,
}

#[derive(Clone, Copy, Debug, Default)]
struct WorkLengths {
    scan_count: usize,
    send_count: usize,
}

impl Savepoint {
    #[cold]
    pub fn record_work(&mut self, timeline: TimelineId, work: Option<&Work>) {
        let lengths = work.map(|work| WorkLengths { scan_count: work.scans.len(), send_count: work.sends.len() });
        self.works.entry(timeline).or_insert(lengths);
    }

    #[cold]
    fn record_row(&mut self, address: &RowAddress, work: &RowWork) {
        if !self.rows.contains_key(address) {
            self.rows.insert(address.clone(), work.clone());
        }
    }
}

impl Workspace {
    pub(super) fn create_savepoint(&mut self) {
        self.savepoints.push(Savepoint { needs: mem::take(&mut self.needs), ..Savepoint::default() });
    }

    /// Must precede each change of the work on a row.
    #[inline]
    pub(super) fn record_row(&mut self, address: &RowAddress) {
        if let Some(savepoint) = self.savepoints.last_mut() {
            savepoint.record_row(address, &self.rows.get_or_insert(address).work);
        }
    }

    pub(super) fn end_savepoint(&mut self, end: SavepointEnd) {
        let Savepoint { rows, works, needs } =
            self.savepoints.pop().expect("the engine ends only the savepoints that it created");
        let later_needs = mem::replace(&mut self.needs, needs);
        for (address, is_needed) in later_needs.rows {
            *self.needs.rows.entry(address).or_default() |= is_needed && end != SavepointEnd::Forget;
        }
        self.needs.scans.extend(later_needs.scans);
        self.needs.vats.extend(later_needs.vats);

        for (address, earlier) in rows {
            if let Some(outer) = self.savepoints.last_mut() {
                outer.record_row(&address, &earlier);
            }
            if end != SavepointEnd::Release {
                let work = &mut self.rows.get_or_insert(&address).work;
                let undone = mem::replace(work, earlier);
                if end == SavepointEnd::RollBack {
                    copy_dependencies(&undone, work);
                }
            }
        }
        for (timeline, lengths) in works {
            if let Some(outer) = self.savepoints.last_mut() {
                outer.works.entry(timeline).or_insert(lengths);
            }
            if end != SavepointEnd::Release {
                let work = self.works.get_or_insert(&timeline);
                work.sends.truncate(lengths.unwrap_or_default().send_count);
                if end == SavepointEnd::Forget {
                    work.scans.truncate(lengths.unwrap_or_default().scan_count);
                }
                if lengths.is_none() && work.scans.is_empty() {
                    self.works.extract_entries(|&other| other == timeline);
                }
            }
        }
    }
}

/// Adds to `work` what an execution learned through `undone`: its reads, and that its additions stayed within bounds.
fn copy_dependencies(undone: &RowWork, work: &mut RowWork) {
    work.is_read_whole |= undone.is_read_whole;
    for undone_cell in &undone.cells {
        if undone_cell.is_read {
            work.get_or_insert_cell(&undone_cell.column).is_read = true;
        }
        if let Write::Add(addition @ Addition { bounds: Some(_), .. }) = undone_cell.write {
            let cell = work.get_or_insert_cell(&undone_cell.column);
            let delta = if let Write::Add(earlier) = cell.write { earlier.delta } else { 0 };
            cell.write = Write::Add(Addition { delta, ..addition });
        }
    }
}
