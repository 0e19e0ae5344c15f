//! The time that leaders spend on validating and applying footprints.
//!
//! The unit is one row that is read, about a microsecond. See `journal/decisions/performance/bounded-steps.md`.

use std::time::Duration;

use vatline_model::Key;

use super::{CellFootprint, Footprint, Footprints, RowFootprint, ScanRead, Sending, Write};
use crate::timeouts::Timeouts;

/// Bounds the time for which a commit holds its locks and delays its own vats.
pub(super) const MAX_COMMIT_COST: usize = 500_000;
const WRITE_COST: usize = 4;
pub(crate) const SCAN_COST: usize = 32;
/// A prepare, with its log entry and its vote.
pub(crate) const PARTICIPANT_COST: usize = 64;
const BYTES_PER_COST: usize = 256;
/// A log replicates a large entry in rounds of 1 MiB.
const FRAGMENT_COST: u32 = (1 << 20) / BYTES_PER_COST as u32;
/// Leaves room for a busy node and a slow link.
const TIMEOUT_PER_COST: Duration = Duration::from_micros(20);

/// Unlike the commit cost, it also counts bytes.
pub(crate) trait StepCost {
    fn get_step_cost(&self) -> usize;
}

impl StepCost for RowFootprint {
    fn get_step_cost(&self) -> usize {
        let name_bytes: usize = self.cells.iter().map(|cell| cell.column.len()).sum();
        let written_bytes: usize = self.cells.iter().map(CellFootprint::get_written_bytes).sum();
        self.get_commit_cost() + name_bytes / BYTES_PER_COST + written_bytes / BYTES_PER_COST
    }
}

impl StepCost for (Key, RowFootprint) {
    fn get_step_cost(&self) -> usize {
        self.1.get_keyed_step_cost(&self.0)
    }
}

impl StepCost for ScanRead {
    fn get_step_cost(&self) -> usize {
        SCAN_COST + self.row_count as usize
    }
}

impl StepCost for Sending {
    fn get_step_cost(&self) -> usize {
        WRITE_COST + self.message.arguments.len() / BYTES_PER_COST
    }
}

impl<T: StepCost> StepCost for [T] {
    fn get_step_cost(&self) -> usize {
        self.iter().map(T::get_step_cost).sum()
    }
}

impl StepCost for Footprint {
    fn get_step_cost(&self) -> usize {
        self.rows.get_step_cost() + self.scans.get_step_cost() + self.sends.get_step_cost()
    }
}

impl StepCost for Footprints {
    fn get_step_cost(&self) -> usize {
        self.values().map(|footprint| PARTICIPANT_COST + footprint.get_step_cost()).sum()
    }
}

/// Returns the time that the timeouts of an attempt allow for its `cost`.
pub(crate) fn compute_timeout_extension(timeouts: &Timeouts, cost: usize) -> Duration {
    (TIMEOUT_PER_COST + timeouts.fragment / FRAGMENT_COST) * cost as u32
}

impl CellFootprint {
    pub fn get_written_bytes(&self) -> usize {
        if let Write::Put(Some(value)) = &self.write { value.len() } else { 0 }
    }
}

impl RowFootprint {
    pub(super) fn get_keyed_step_cost(&self, key: &Key) -> usize {
        key.len() / BYTES_PER_COST + self.get_step_cost()
    }

    pub(super) fn get_commit_cost(&self) -> usize {
        if self.is_changed() { WRITE_COST } else { usize::from(!self.is_empty()) }
    }
}

impl Footprint {
    pub(crate) fn estimate_heap_bytes(&self) -> usize {
        self.get_step_cost() * BYTES_PER_COST
    }

    pub fn compute_commit_cost(&self) -> usize {
        let row_costs = self.rows.iter().map(|(_, row)| row.get_commit_cost());
        row_costs.sum::<usize>() + self.scans.get_step_cost() + self.sends.len() * WRITE_COST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn column_names_count_toward_the_step_cost_and_not_the_commit_cost() {
        let cell =
            CellFootprint { column: Key::from(&[b'x'; 100 * BYTES_PER_COST][..]), is_read: true, write: Write::None };
        let row = RowFootprint { cells: vec![cell], ..RowFootprint::default() };
        assert_eq!((row.get_commit_cost(), row.get_step_cost()), (1, 101));
    }
}
