//! What a vote tells the execution that follows it: the true values of the locked cells.

use vatline_model::{Key, Row};

use super::Leader;
use crate::{
    Host,
    cells::Footprint,
    wire::{Correction, Prepare, PrepareKind},
};

/// A participant with more changed bytes refuses the attempt, whose retry then fetches them.
const MAX_CORRECTION_BYTES: usize = 16 << 10;

impl Leader {
    /// Returns the locked cells of the rows that differ from what `footprint` has read.
    pub(super) fn list_changed_rows(&self, host: &mut Host, footprint: &Footprint) -> Vec<(Key, Row)> {
        let mut rows = Vec::new();
        for (key, row) in footprint.rows.iter().filter(|(_, row)| row.is_read()) {
            let current = host.timelines.read_row(self.timeline, key);
            if row.version != row.compute_version(&current) {
                rows.push((key.clone(), row.project(&current)));
            }
        }
        rows
    }

    /// Returns `None`, and leaves `prepare` unchanged, unless it is amendable within [`MAX_CORRECTION_BYTES`].
    pub(super) fn compute_correction(&self, host: &mut Host, prepare: &mut Prepare) -> Option<Correction> {
        let mut locked = (prepare.kind == PrepareKind::Amendable).then(|| prepare.footprint.clone())?;
        Footprint::lock_exhausted_counters(&mut locked, |key| Some(host.timelines.read_row(self.timeline, key)));
        let rows = self.list_changed_rows(host, &locked);
        let byte_count: usize = rows.iter().map(|(key, row)| key.len() + row.get_byte_count()).sum();
        (byte_count <= MAX_CORRECTION_BYTES).then(|| {
            prepare.footprint = locked;
            rows
        })
    }
}
