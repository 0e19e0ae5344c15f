//! Whether an execution on voted rows stays within the locks of the prepared footprint.

use std::sync::Arc;

use vatline_model::{Key, KeySpace, Row, decode_counter};

use super::{Addition, CellFootprint, Footprint, RowBase, RowFootprint, Schedule, Sending, Write};

impl Footprint {
    /// Returns true if these locks, and the validation of these scans, are enough for `executed`.
    pub fn covers(&self, executed: &Self) -> bool {
        executed.rows.iter().all(|(key, row)| self.covers_row(key, row))
            && executed.scans.iter().all(|scan| self.scans.contains(scan))
            && executed.sends.iter().all(|sending| self.covers_sending(sending))
    }

    pub fn covers_row(&self, key: &Key, executed: &RowFootprint) -> bool {
        // The lock on its channel protects a dead letter.
        self.get_row(key).is_some_and(|locked| locked.covers(key, executed)) || key.is_in(KeySpace::DeadLetter)
    }

    /// A prepare holds up the channel of each message, and checks that no deploy has retired a message or a timer.
    pub fn covers_sending(&self, executed: &Sending) -> bool {
        let get_key = |Sending { message, schedule, .. }: &Sending| {
            (
                message.target.class,
                message.deploy,
                (*schedule == Schedule::Immediate).then_some(message.target.timeline),
            )
        };
        let is_match =
            |other: &Sending| get_key(other) == get_key(executed) && other.message.method == executed.message.method;
        self.sends.iter().any(is_match)
    }

    /// Turns the additions of `executed` to exclusively locked counters into puts of their sums. `get_input` returns a row
    /// as it was read.
    ///
    /// Such a counter may be shared with a branch that relies on escrow, and whose snapshot lacks additions from outside
    /// the stream. A put replaces that snapshot, so the branch's execution checks its bounds against the true value.
    pub fn resolve_additions<'a>(&self, executed: &mut Self, get_input: impl Fn(&Key) -> Option<&'a Row>) {
        for (key, row) in &mut executed.rows {
            for cell in &mut row.cells {
                if let Write::Add(addition @ Addition { bounds: Some(_), .. }) = cell.write
                    && let Some(locked) = self.get_row(key).and_then(|row| row.get_cell(&cell.column))
                    && (locked.is_exclusive() && locked.is_read)
                    && let Some(input) = get_input(key)
                {
                    // An undone addition remains with `delta` 0, and must not create the cell of an untouched counter.
                    let sum = addition.apply(input.get_column(&cell.column));
                    cell.write = if addition.delta == 0 { Write::None } else { Write::Put(Some(sum)) };
                }
            }
        }
    }

    /// Locks the counters of each row exactly whose value refuses an addition. The vote then returns that row, so the next
    /// execution can throw, and the same attempt can commit the failure.
    pub fn lock_exhausted_counters(this: &mut Arc<Self>, mut get_row: impl FnMut(&Key) -> Option<Row>) {
        for index in 0..this.rows.len() {
            let (key, row) = &this.rows[index];
            let Some(current) = row.has_bounded_addition().then(|| get_row(key)).flatten() else { continue };
            let is_refused = |(column, addition): (&Key, &Addition)| {
                let value = decode_counter(current.get_column(column));
                !addition.fits(value, value)
            };
            if row.iter_additions().any(is_refused) {
                Arc::make_mut(this).rows[index].1.lock_counters(|_| true);
            }
        }
    }

    /// Repeats the participant's call of [`Self::lock_exhausted_counters`] on the `rows` of its vote.
    pub fn adopt_voted_locks(this: &mut Arc<Self>, rows: &[(Key, Row)]) {
        let find_row = |key: &Key| rows.iter().find(|(other, _)| other == key).map(|(_, row)| row.clone());
        Self::lock_exhausted_counters(this, find_row);
    }
}

impl RowFootprint {
    fn covers(&self, key: &Key, executed: &Self) -> bool {
        let is_exclusive_row = self.base != RowBase::Existing;
        let covers_cell = |cell: &CellFootprint| {
            let locked = self.get_cell(&cell.column);
            let is_known = self.is_read_whole || locked.is_some_and(|locked| locked.is_read);
            let is_exclusive = is_exclusive_row || locked.is_some_and(CellFootprint::is_exclusive);
            let is_writable = match (&cell.write, locked.map(|locked| &locked.write)) {
                (Write::None, _) => true,
                (Write::Add(addition), Some(Write::Add(escrow))) => covers_addition(key, escrow, addition),
                (Write::Add(addition), _) => is_exclusive && addition.bounds.is_none(),
                (Write::Lock | Write::Put(_), _) => is_exclusive,
            };
            is_writable && (is_known || !cell.is_read)
        };
        (self.is_read_whole || !executed.is_read_whole)
            && (is_exclusive_row || executed.base == RowBase::Existing)
            && executed.cells.iter().all(covers_cell)
            && executed.compute_max_growth(false) <= self.compute_max_growth(true)
    }

    /// Returns the columns of `row` that are locked.
    pub fn project(&self, row: &Row) -> Row {
        if self.is_read_whole {
            return row.clone();
        }
        row.with_changes(row.columns().filter(|(name, _)| self.get_cell(name).is_none()).map(|(name, _)| (name, None)))
    }

    /// Locks the bounded counters that `is_selected` against other additions, so that any amount can be added.
    pub fn lock_counters(&mut self, is_selected: impl Fn(&Key) -> bool) {
        for cell in self.cells.iter_mut().filter(|cell| cell.write.is_bounded() && is_selected(&cell.column)) {
            (cell.is_read, cell.write, self.version) = (true, Write::Lock, None);
        }
    }
}

fn covers_addition(key: &Key, escrow: &Addition, addition: &Addition) -> bool {
    // A prepare checks the bounds of a counter, and that a class whose count it raises is not being dropped.
    escrow.bounds == addition.bounds
        && (addition.bounds.is_none() || (escrow.lowest <= addition.lowest && addition.highest <= escrow.highest))
        && (!key.is_in(KeySpace::ClassCount) || addition.delta <= 0 || escrow.delta > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_branch_that_raises_a_class_count_covers_a_new_object() {
        let (key, [creation, destruction]) =
            (Key::new(KeySpace::ClassCount), [1, -1].map(|delta| Addition::new(delta, None)));
        assert!(!covers_addition(&key, &creation.followed_by(destruction), &creation));
        assert!(covers_addition(&key, &creation, &creation.followed_by(creation)));
        assert!(covers_addition(&key, &creation, &destruction));
    }
}
