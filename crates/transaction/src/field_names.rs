//! Keeps users' text out of reports. An application can name a field by an argument, and metrics need no credential.

use vatline_model::admin::transaction::ContendedCell;

/// The descriptions of the cells that are no fields.
const INTERNAL_NAMES: [&str; 3] = ["", "(messages)", "(size)"];
const UNDECLARED_NAME: &str = "(undeclared)";

/// Combines the cells of each object whose field is not declared, at the position of the first.
pub(crate) fn hide_undeclared_fields(cells: &mut Vec<ContendedCell>, is_declared: impl Fn(&[u8]) -> bool) {
    for mut cell in std::mem::take(cells) {
        if !INTERNAL_NAMES.contains(&cell.field.as_str()) && !is_declared(cell.field.as_bytes()) {
            cell.field = UNDECLARED_NAME.into();
        }
        let is_same = |other: &&mut ContendedCell| {
            (other.timeline, &other.object, &other.field) == (cell.timeline, &cell.object, &cell.field)
        };
        if let Some(other) = cells.iter_mut().find(is_same) {
            other.transaction_count += cell.transaction_count;
            other.transactions_per_second += cell.transactions_per_second;
        } else {
            cells.push(cell);
        }
    }
}
