//! The rows that an execution on the protocol thread can read without waiting.

use std::collections::BTreeMap;

use vatline_model::{ClassId, Failure, Key, Now, ObjectId, Placement, Row, RowAddress, Scan, TimelineId, Timelines};

use super::guesses::Guesses;
use crate::{
    cells::{Fetched, RowSource, limits::MAX_INLINE_READ_BYTES},
    leader::{Leaders, MAX_SCAN_BYTES},
    store_reads::RowLoads,
    stream::HotHints,
};

/// The latest rows of the timelines that this node serves, and copies of the others.
pub(super) struct LocalSource<'a> {
    pub leaders: &'a Leaders,
    pub timelines: &'a mut dyn Timelines,
    pub placement: &'a mut dyn Placement,
    /// They take precedence.
    pub pinned_rows: &'a BTreeMap<RowAddress, Row>,
    pub fetched: &'a mut Fetched,
    pub loads: &'a mut RowLoads,
    pub read_bytes: usize,
    pub hot_hints: &'a HotHints,
    /// That of a hot row of another node that the execution has asked for.
    pub sequencer: &'a mut Option<TimelineId>,
    pub now: Now,
    /// With the invoked method. `None` if the execution must not guess.
    pub guesses: Option<(&'a Guesses, &'a str)>,
}

impl RowSource for LocalSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        if let Some(row) = self.pinned_rows.get(address) {
            return Some(row.clone());
        }
        if self.leaders.contains_key(&address.timeline) {
            let row = (!self.is_over_budget())
                .then(|| self.loads.read_row(self.timelines, address.timeline, &address.key))?;
            return row.inspect(|row| self.read_bytes += row.get_byte_count());
        }
        *self.sequencer = self.sequencer.or_else(|| self.hot_hints.get_sequencer(self.now, address));
        self.fetched.get_row(address).or_else(|| self.hot_hints.get_copy(self.now, address))
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        // A sequencer's prediction also has scans.
        if let Some(rows) = (!self.pinned_rows.is_empty()).then(|| self.fetched.get_scan(timeline, scan)).flatten() {
            return Some(rows);
        }
        if self.leaders.contains_key(&timeline) {
            return Some(self.loads.scan_page(self.timelines, timeline, scan, MAX_SCAN_BYTES)?.rows);
        }
        self.fetched.get_scan(timeline, scan)
    }

    fn is_local(&self, timeline: TimelineId) -> bool {
        self.leaders.contains_key(&timeline)
    }

    fn allows_assumptions(&self, timeline: TimelineId) -> bool {
        !self.is_local(timeline)
    }

    fn guess_row(&self, class: ClassId) -> Option<Row> {
        self.guesses.and_then(|(guesses, method)| guesses.guess_row(method, class))
    }

    fn is_over_budget(&self) -> bool {
        self.read_bytes > MAX_INLINE_READ_BYTES
    }

    fn poll_vats(&mut self, job: ObjectId, first_vat: TimelineId, limit: usize) -> Option<Vec<TimelineId>> {
        self.placement.poll_vats(job, first_vat, limit)
    }

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.fetched.find_upgrade_failure(arguments)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.fetched.vats
    }
}
