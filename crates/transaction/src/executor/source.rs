//! The rows that an execution on the protocol thread can read without waiting.

use std::collections::BTreeMap;

use vatline_model::{Key, Now, Row, RowAddress, Scan, TimelineId, Timelines};

use crate::{
    cells::{Fetched, RowSource},
    leader::{Leaders, MAX_SCAN_BYTES},
    stream::HotHints,
};

/// The latest rows of the timelines that this node serves, and copies of the others.
pub(super) struct LocalSource<'a> {
    pub leaders: &'a Leaders,
    pub timelines: &'a mut dyn Timelines,
    /// They take precedence.
    pub sequenced_rows: &'a BTreeMap<RowAddress, Row>,
    pub fetched: &'a mut Fetched,
    pub hot_hints: &'a HotHints,
    pub now: Now,
}

impl RowSource for LocalSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        if let Some(row) = self.sequenced_rows.get(address) {
            return Some(row.clone());
        }
        if self.leaders.contains_key(&address.timeline) {
            return Some(self.timelines.read_row(address.timeline, &address.key));
        }
        self.fetched.get_row(address).or_else(|| self.hot_hints.get_copy(self.now, address))
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        if self.leaders.contains_key(&timeline) {
            // A page that is too large is fetched, and the fetch fails the transaction.
            let page = self.timelines.scan_page(timeline, scan, MAX_SCAN_BYTES);
            return (page.byte_count <= MAX_SCAN_BYTES).then_some(page.rows);
        }
        self.fetched.get_scan(timeline, scan)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.fetched.vats
    }
}
