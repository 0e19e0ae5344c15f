//! The rows that an execution on the protocol thread can read without waiting.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vatline_model::{Key, KeySpace, Row, RowAddress, Scan, TimelineId, Timelines};

use crate::{
    cells::{Fetched, RowSource},
    leader::{Leader, MAX_SCAN_BYTES},
};

/// The latest rows of the timelines that this node serves, and copies of the others.
pub(super) struct LocalSource<'a> {
    pub leaders: &'a FxHashMap<TimelineId, Box<Leader>>,
    pub timelines: &'a mut dyn Timelines,
    /// Rows as an undecided attempt would leave them. They take precedence.
    pub predicted_rows: Option<&'a BTreeMap<RowAddress, Row>>,
    pub fetched: &'a mut Fetched,
    /// Returns a copy that the node has, given the fetched one.
    pub choose_copy: &'a dyn Fn(&RowAddress, Option<Row>) -> Option<Row>,
    /// See [`Member::may_assume_absence`](crate::wire::Member::may_assume_absence).
    pub may_assume_absence: bool,
}

impl LocalSource<'_> {
    /// Returns true if `address` is a collection entry, and the previous execution used another in its timeline.
    ///
    /// A key that is derived from a contended value, such as the next index of a log, changes with every execution, so
    /// no fetch can bring its row in advance. Such a key is usually new. A wrong assumption fails validation like any
    /// stale copy.
    fn is_likely_absent(&self, address: &RowAddress) -> bool {
        let is_entry = |other: &RowAddress| other.timeline == address.timeline && other.key.is_in(KeySpace::Entry);
        is_entry(address) && self.fetched.rows.keys().any(is_entry)
    }
}

impl RowSource for LocalSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        if let Some(row) = self.predicted_rows.and_then(|rows| rows.get(address)) {
            return Some(row.clone());
        }
        if self.leaders.contains_key(&address.timeline) {
            return Some(self.timelines.read_row(address.timeline, &address.key));
        }
        (self.choose_copy)(address, self.fetched.get_row(address))
            .or_else(|| (self.may_assume_absence && self.is_likely_absent(address)).then(Row::default))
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

/// The rows of a linked member: the hot timeline as its batch leaves it, and the others as its prepares have validated them.
pub(super) struct LinkedSource<'a> {
    pub hot: TimelineId,
    pub batch: &'a mut dyn RowSource,
    pub inputs: &'a mut Fetched,
}

impl RowSource for LinkedSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        if address.timeline == self.hot { self.batch.get_row(address) } else { self.inputs.get_row(address) }
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        if timeline == self.hot { self.batch.get_scan(timeline, scan) } else { self.inputs.get_scan(timeline, scan) }
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.inputs.vats
    }
}
