//! One committed change of a row, in the form that undoes it.
//!
//! Additions to one counter are applied in the order of their decisions, which need not be that of their timestamps. A
//! change is therefore undone by column: an addition is subtracted, and any other write is reverted.

use vatline_model::{CellValue, Key, Row, TimelineId, Timestamp, decode_counter, encode_counter};

use crate::cells::{Footprint, RowFootprint};

/// Rows up to this size are retained whole, which is faster than comparing their columns.
const MAX_RETAINED_ROW_BYTES: usize = 1024;

#[derive(Debug)]
pub(crate) struct Change {
    pub key: Key,
    pub difference: Difference,
    pub logged_at: Timestamp,
    pub committed_at: Timestamp,
    /// Present if a stream has committed the change.
    pub sequencer: Option<TimelineId>,
}

#[derive(Debug)]
pub(crate) enum Difference {
    Rows {
        before: Row,
        after: Row,
        added_columns: Box<[Key]>,
    },
    /// The usual case. It takes no allocation, and lets the old row be freed while it is in the CPU cache.
    Column(ColumnChange),
    Columns(Vec<ColumnChange>),
}

#[derive(Debug)]
pub(crate) struct ColumnChange {
    name: Key,
    before: Option<CellValue>,
    /// The result, if the change is an addition.
    sum: Option<i64>,
}

impl ColumnChange {
    fn new((name, before, after): (&[u8], Option<&[u8]>, Option<&[u8]>), added_columns: &[Key]) -> Self {
        let sum = added_columns.iter().any(|column| **column == *name).then(|| decode_counter(after));
        Self { name: name.into(), before: before.map(CellValue::from), sum }
    }
}

impl Difference {
    pub fn new(before: Row, after: &Row, added_columns: Box<[Key]>) -> Self {
        if let Some((name, old_value, new_value)) = before.find_single_difference(after) {
            Self::Column(ColumnChange::new((name, Some(old_value), Some(new_value)), &added_columns))
        } else if before.get_byte_count().max(after.get_byte_count()) <= MAX_RETAINED_ROW_BYTES {
            Self::Rows { before, after: after.clone(), added_columns }
        } else {
            Self::Columns(compare_columns(&before, after, &added_columns))
        }
    }

    /// Returns the size of what it retains, apart from rows that the next version replaces.
    pub fn get_byte_count(&self) -> usize {
        let get_column_bytes = |column: &ColumnChange| {
            size_of_val(column) + column.name.len() + column.before.as_deref().map_or(0, <[u8]>::len)
        };
        match self {
            Self::Rows { before, after, .. } => before.get_byte_count().max(after.get_byte_count()),
            Self::Column(column) => column.name.len() + column.before.as_deref().map_or(0, <[u8]>::len),
            Self::Columns(columns) => columns.iter().map(get_column_bytes).sum(),
        }
    }
}

impl Change {
    pub fn affects_reads(&self, reads: &Footprint) -> bool {
        reads.get_row(&self.key).is_some_and(|row| self.is_read_by(row))
            || reads.scans.iter().any(|scan| scan.range.contains(&self.key))
    }

    /// Calls `visit` with the name of each column whose value has changed.
    pub fn visit_columns(&self, mut visit: impl FnMut(&[u8])) {
        match &self.difference {
            Difference::Rows { before, after, .. } => before.iter_differences(after).for_each(|(name, ..)| visit(name)),
            Difference::Column(column) => visit(&column.name),
            Difference::Columns(columns) => columns.iter().for_each(|column| visit(&column.name)),
        }
    }

    fn is_read_by(&self, row: &RowFootprint) -> bool {
        let is_read = |column: &[u8]| row.is_read_whole || row.get_cell(column).is_some();
        match &self.difference {
            Difference::Rows { before, after, .. } => before.iter_differences(after).any(|(name, ..)| is_read(name)),
            Difference::Column(column) => is_read(&column.name),
            Difference::Columns(columns) => columns.iter().any(|column| is_read(&column.name)),
        }
    }

    /// Returns `row` without this change. Later changes that conflict with it must have been undone.
    pub fn undo(&self, row: &Row) -> Row {
        match &self.difference {
            Difference::Rows { before, after, .. } if row == after => before.clone(),
            Difference::Rows { before, after, added_columns } => {
                revert_columns(row, &compare_columns(before, after, added_columns))
            }
            Difference::Column(column) => revert_columns(row, std::slice::from_ref(column)),
            Difference::Columns(columns) => revert_columns(row, columns),
        }
    }
}

fn compare_columns(before: &Row, after: &Row, added_columns: &[Key]) -> Vec<ColumnChange> {
    before.iter_differences(after).map(|difference| ColumnChange::new(difference, added_columns)).collect()
}

fn revert_columns(row: &Row, columns: &[ColumnChange]) -> Row {
    let revert = |ColumnChange { name, before, sum }: &ColumnChange| match (*sum, decode_counter(row.get_column(name)))
    {
        (Some(sum), current) if sum != current => {
            let delta = sum.wrapping_sub(decode_counter(before.as_deref()));
            Some(encode_counter(current.wrapping_sub(delta))[..].into())
        }
        _ => before.clone(),
    };
    let values: Vec<Option<CellValue>> = columns.iter().map(revert).collect();
    row.with_changes(columns.iter().zip(&values).map(|(column, value)| (&*column.name, value.as_deref())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_retains_no_large_unchanged_column_and_undoes_out_of_order_additions() {
        for text_bytes in [10, 1 << 20] {
            let text = vec![7; text_bytes];
            let create_row = |count: i64, owner: &[u8]| {
                let count = encode_counter(count);
                let columns: [(&[u8], &[u8]); 3] = [(b"count", &count), (b"owner", owner), (b"text", &text)];
                Row::default().with_changes(columns.map(|(name, value)| (name, Some(value))))
            };
            let added_columns = [Key::from(&b"count"[..])].into();
            let difference = Difference::new(create_row(1, b"a"), &create_row(6, b"b"), added_columns);
            assert!(difference.get_byte_count() < 256);
            let change = Change {
                key: Key::default(),
                difference,
                logged_at: Timestamp(1),
                committed_at: Timestamp(1),
                sequencer: None,
            };
            assert!(change.undo(&create_row(6, b"b")) == create_row(1, b"a"));
            assert!(change.undo(&create_row(106, b"b")) == create_row(101, b"a"));
            let added_columns = [Key::from(&b"count"[..])].into();
            let difference = Difference::new(create_row(1, b"a"), &create_row(6, b"a"), added_columns);
            assert!(Change { difference, ..change }.undo(&create_row(106, b"b")) == create_row(101, b"b"));
        }
    }
}
