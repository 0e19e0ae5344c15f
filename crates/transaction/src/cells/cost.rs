//! The time that leaders spend on validating and applying footprints, which they do in one step of the protocol thread.
//!
//! The unit is one row that is read, about a microsecond. See `journal/bounded-steps.md`.

use super::{Footprint, RowFootprint};

/// Keeps the longest step below the time after which peers suspect a node.
pub(super) const MAX_COMMIT_COST: usize = 500_000;
const WRITE_COST: usize = 4;
const SCAN_COST: usize = 32;

impl RowFootprint {
    pub(super) fn get_commit_cost(&self) -> usize {
        if self.is_changed() { WRITE_COST } else { usize::from(!self.is_empty()) }
    }
}

impl Footprint {
    pub fn compute_commit_cost(&self) -> usize {
        let row_costs = self.rows.iter().map(|(_, row)| row.get_commit_cost());
        let scan_costs = self.scans.iter().map(|scan| SCAN_COST + scan.row_count as usize);
        row_costs.chain(scan_costs).sum::<usize>() + self.sends.len() * WRITE_COST
    }
}
