//! Range reads over rows of which some are changed.

use std::collections::BTreeMap;

use vatline_model::{Key, Row, Scan};

/// Returns the result of `scan` when each row is replaced by `view(key, row)`, which changes only `changed_keys`.
///
/// `base` must be the result of the same scan with its limit raised by the number of `changed_keys`. Then enough
/// unchanged rows precede the end of `base` that no row beyond it is returned.
pub(crate) fn overlay_scan(
    scan: &Scan,
    base: &[(Key, Row)],
    changed_keys: Vec<Key>,
    mut view: impl FnMut(&Key, Row) -> Row,
) -> Vec<(Key, Row)> {
    if changed_keys.is_empty() {
        return base.to_vec();
    }
    let mut rows: BTreeMap<Key, Row> = base.iter().cloned().collect();
    for key in changed_keys {
        let row = view(&key, rows.remove(&key).unwrap_or_default());
        if !row.is_empty() {
            rows.insert(key, row);
        }
    }
    let limit = scan.limit as usize;
    if scan.is_reverse { rows.into_iter().rev().take(limit).collect() } else { rows.into_iter().take(limit).collect() }
}
