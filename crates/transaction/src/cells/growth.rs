//! Keeps an object within [`MAX_OBJECT_BYTES`], although writers of different fields do not conflict.
//!
//! A footprint that relies on an estimate of a row's size has a read of [`SIZE_COLUMN`]. Its leader accepts it only if the true
//! row has room for its growth and that of all prepared footprints. Near the limit, an execution reads the whole row instead.

use vatline_model::{MAX_OBJECT_BYTES, Row};

use super::{CellFootprint, RowFootprint, Write};

/// It is never stored. No UTF-8 name starts with 0xff.
pub(crate) const SIZE_COLUMN: &[u8] = &[0xff, 0xfe];
/// The two lengths in the encoding of a column.
const MAX_COLUMN_OVERHEAD_BYTES: usize = 10;
/// An amendment may put twice as much as was prepared, and this much more.
const AMENDMENT_MARGIN_BYTES: usize = 1024;

impl RowFootprint {
    /// Returns an upper bound of the bytes that it adds to its row, or 0 if it does not rely on an estimate of the size.
    pub fn compute_max_growth(&self, is_amendable: bool) -> usize {
        if self.get_cell(SIZE_COLUMN).is_none() {
            return 0;
        }
        let get_put_bytes = |cell: &CellFootprint| match &cell.write {
            Write::Put(Some(value)) => cell.column.len() + value.len() + MAX_COLUMN_OVERHEAD_BYTES,
            _ => 0,
        };
        let put_bytes = self.cells.iter().map(get_put_bytes).sum();
        if is_amendable { 2 * put_bytes + AMENDMENT_MARGIN_BYTES } else { put_bytes }
    }
}

pub(crate) fn can_grow(row: &Row, added_bytes: usize) -> bool {
    added_bytes == 0 || row.get_byte_count() + added_bytes <= MAX_OBJECT_BYTES
}
