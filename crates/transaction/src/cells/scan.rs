//! Range reads over rows of which some are changed.

use std::collections::BTreeMap;

use vatline_model::{Key, KeyRange, MAX_SCAN_BYTES, Row, Scan, ScanPage, TimelineId, Timelines};

/// Rounding the margin of a base scan lets a loop that writes and scans reuse one fetch.
const MIN_MARGIN: usize = 16;

/// Builds the result of a scan from pages of the **base**, the rows without the changes.
pub(crate) struct OverlaidScan {
    /// Its range is the part that has not been read.
    scan: Scan,
    changed_keys: Vec<Key>,
    pub result: ScanPage,
}

impl OverlaidScan {
    pub fn new(scan: &Scan, changed_keys: Vec<Key>) -> Self {
        Self { scan: scan.clone(), changed_keys, result: ScanPage { is_full: scan.limit == 0, ..ScanPage::default() } }
    }

    /// Returns the scan of the next base page, or `None` if the result is complete. One page is enough unless its size ends it.
    pub fn get_base_scan(&self) -> Option<Scan> {
        let changed_count = self.changed_keys.len();
        let margin = if changed_count == 0 { 0 } else { changed_count.next_power_of_two().max(MIN_MARGIN) };
        let limit = (self.scan.limit - self.result.rows.len() as u32).saturating_add(margin as u32);
        (!self.result.is_full && !self.scan.range.is_empty()).then(|| Scan { limit, ..self.scan.clone() })
    }

    /// Adds the rows of `base_scan`, each replaced by `view(key, row)` if its key is changed. Returns the range on which the
    /// added part of the result depends.
    pub fn add_base_page(
        &mut self,
        base_scan: &Scan,
        base: &[(Key, Row)],
        mut view: impl FnMut(&Key, Row) -> Row,
    ) -> KeyRange {
        let byte_count: usize = base.iter().map(|(key, row)| key.len() + row.get_byte_count()).sum();
        let is_base_full = base.len() == base_scan.limit as usize || byte_count > MAX_SCAN_BYTES;
        let (base_range, remaining_range) = self.split_range(base.last().filter(|_| is_base_full));

        let mut rows = base.to_vec();
        if !self.changed_keys.is_empty() {
            let mut merged = BTreeMap::from_iter(rows);
            for key in self.changed_keys.iter().filter(|key| base_range.contains(key)) {
                let row = merged.entry(key.clone()).or_default();
                *row = view(key, std::mem::take(row));
            }
            rows = if self.scan.is_reverse { merged.into_iter().rev().collect() } else { merged.into_iter().collect() };
        }
        let _ =
            rows.into_iter().try_for_each(|(key, row)| self.result.push_row(key, row, self.scan.limit, MAX_SCAN_BYTES));

        let read_range = if self.result.is_full { self.split_range(self.result.rows.last()).0 } else { base_range };
        self.scan.range = remaining_range;
        read_range
    }

    /// Returns the unread range up to and including `last`, in the direction of the scan, and the rest. `None` is its end.
    fn split_range(&self, last: Option<&(Key, Row)>) -> (KeyRange, KeyRange) {
        let KeyRange { start, end } = self.scan.range.clone();
        if self.scan.is_reverse {
            let middle = last.map_or(start.clone(), |(key, _)| key.clone());
            (KeyRange { start: middle.clone(), end }, KeyRange { start, end: middle })
        } else {
            let middle = last.map_or(end.clone(), |(key, _)| key.get_successor());
            (KeyRange { start, end: middle.clone() }, KeyRange { start: middle, end })
        }
    }
}

/// Returns the first page of `scan` in `timeline` when the row of each of `changed_keys` is replaced by `view(key, row)`.
pub(crate) fn overlay_scan(
    timelines: &mut dyn Timelines,
    timeline: TimelineId,
    scan: &Scan,
    changed_keys: Vec<Key>,
    mut view: impl FnMut(&Key, Row) -> Row,
) -> ScanPage {
    let mut overlaid = OverlaidScan::new(scan, changed_keys);
    while let Some(base_scan) = overlaid.get_base_scan() {
        overlaid.add_base_page(&base_scan, &timelines.scan_page(timeline, &base_scan, MAX_SCAN_BYTES).rows, &mut view);
    }
    overlaid.result
}
