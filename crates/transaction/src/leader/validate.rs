//! Decides whether work can take effect now: its locks are free, its reads still hold, and its bounds are safe.

use vatline_model::{Key, Scan, decode_counter};

use super::{Leader, locks::Owner};
use crate::{
    Host,
    cells::{Addition, Digest, RowWork, Work, Write},
    shared::Shared,
    wire::{Priority, Refusal},
};

/// Whether the reads of some work can be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// It was executed on this leader's rows, and nothing has run since.
    Current,
    Unknown,
}

impl Leader {
    pub fn check_work(
        &mut self,
        shared: &Shared,
        host: &mut Host,
        work: &Work,
        priority: Priority,
        freshness: Freshness,
    ) -> Result<(), Refusal> {
        let refusable = work.sends.iter().filter(|sending| sending.is_from_call);
        let mut destinations = refusable.map(|sending| sending.message.target.timeline);
        if let Some(destination) = destinations.find(|&destination| self.is_outbox_full(shared, host, destination)) {
            return Err(Refusal::OutboxFull { destination });
        }
        // The class counts have the highest key.
        if let Some((_, counts)) = work.rows.last().filter(|(key, _)| key.is_in(vatline_model::KeySpace::ClassCount))
            && counts
                .iter_additions()
                .any(|(class, addition)| addition.delta > 0 && host.placement.is_class_retired(class))
        {
            return Err(Refusal::ClassRetired);
        }
        if freshness == Freshness::Current && self.locks.is_empty() {
            return Ok(());
        }
        let mut is_range_refused = false;
        let mut refused_rows: Vec<(Key, Vec<Key>)> = Vec::new();
        for conflict in self.locks.iter_conflicts(work, priority) {
            match conflict.row {
                Some((key, columns)) => refused_rows.push((key.clone(), columns)),
                None => is_range_refused = true,
            }
        }
        for (key, row) in &work.rows {
            let columns = self.find_invalid_columns(host, key, row, freshness);
            refused_rows.extend(columns.map(|columns| (key.clone(), columns)));
        }
        if freshness == Freshness::Unknown {
            for write in &work.outcomes {
                if self.open_outcomes(host).find_outcome(&write.id).is_some() {
                    refused_rows.push((write.id.get_result_key(), Vec::new()));
                }
            }
            is_range_refused |= work.scans.iter().any(|read| {
                let scan = Scan::forward(read.range.clone(), read.row_count + 1);
                Digest::from_rows(&host.timelines.scan_page(self.timeline, &scan, super::MAX_SCAN_BYTES).rows)
                    != read.version
            });
        }
        if refused_rows.is_empty() && !is_range_refused {
            return Ok(());
        }
        refused_rows.sort_by(|left, right| left.0.cmp(&right.0));
        refused_rows.dedup_by(|next, previous| next.0 == previous.0);
        let record = |(key, columns): (Key, Vec<Key>)| {
            let is_hot = self.contention.record_conflict(&shared.settings, host.now, &key, columns);
            (key, is_hot)
        };
        Err(Refusal::Conflict(refused_rows.into_iter().map(record).collect()))
    }

    /// Returns true if a prepared attempt has locked `key`.
    pub fn is_prepared(&self, key: &Key) -> bool {
        self.locks.iter_row(key).any(|(owner, _)| matches!(owner, Owner::Prepared(_)))
    }

    /// Returns `None` if the row is valid, and otherwise the columns that are likely to be contended.
    fn find_invalid_columns(
        &self,
        host: &mut Host,
        key: &Key,
        row: &RowWork,
        freshness: Freshness,
    ) -> Option<Vec<Key>> {
        let mut bounded = row.iter_additions().filter(|(_, addition)| addition.bounds.is_some()).peekable();
        let version = row.version.filter(|_| freshness == Freshness::Unknown);
        if version.is_none() && bounded.peek().is_none() {
            return None;
        }
        let current = host.timelines.read_row(self.timeline, key);
        if version.is_some() && version != row.compute_version(&current) {
            let cells = row.cells.iter().filter(|cell| cell.is_self_conflicting());
            return Some(cells.map(|cell| cell.column.clone()).collect());
        }
        let is_unsafe = |(column, addition): &(&Key, &Addition)| {
            !self.has_escrow(key, column, addition, decode_counter(current.get_column(column)))
        };
        bounded.find(is_unsafe).map(|(column, _)| vec![column.clone()])
    }

    /// Returns true if `addition` stays within its bounds, whichever prepared additions commit and in whatever order.
    /// Each of those is counted at its extreme, which also keeps it within its own bounds.
    fn has_escrow(&self, key: &Key, column: &Key, addition: &Addition, value: i64) -> bool {
        let (mut lowest, mut highest) = (value, value);
        for (owner, row) in self.locks.iter_row(key) {
            if let (Owner::Prepared(_), Some(Write::Add(other))) = (owner, row.get_cell(column).map(|cell| &cell.write))
            {
                lowest = lowest.saturating_add(other.lowest);
                highest = highest.saturating_add(other.highest);
            }
        }
        addition.fits(lowest, highest)
    }
}
