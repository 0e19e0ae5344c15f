//! The data that a transaction has obtained from leaders, and the data that it lacks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatline_model::{Key, Row, RowAddress, Scan, TimelineId};

use super::{RowSource, limits::FetchAccount};

/// Copies of rows. They may be stale and mutually inconsistent, unless they belong to a query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fetched {
    pub(crate) rows: BTreeMap<RowAddress, Row>,
    pub(crate) scans: BTreeMap<(TimelineId, Scan), Vec<(Key, Row)>>,
    /// Spare vats, each with the replica count that was asked for.
    pub(crate) vats: Vec<(Option<u8>, TimelineId)>,
    #[serde(skip)]
    pub(crate) account: FetchAccount,
}

impl Fetched {
    /// Moves the contents out, for a background job. They still count toward `account`.
    pub(crate) fn take_contents(&mut self) -> Self {
        std::mem::replace(self, Self { account: self.account.clone(), ..Self::default() })
    }

    pub(crate) fn insert_scan(&mut self, timeline: TimelineId, scan: Scan, rows: Vec<(Key, Row)>) {
        for (key, row) in &rows {
            self.rows.entry(RowAddress { timeline, key: key.clone() }).or_insert_with(|| row.clone());
        }
        self.scans.insert((timeline, scan), rows);
    }

    pub(crate) fn merge(&mut self, newer: Self) {
        self.rows.extend(newer.rows);
        self.scans.extend(newer.scans);
        self.vats.extend(newer.vats);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.scans.is_empty()
    }

    /// Returns true if it has every row and scan of `other`, with the same contents.
    pub(crate) fn contains_all(&self, other: &Self) -> bool {
        other.rows.iter().all(|(address, row)| self.rows.get(address) == Some(row))
            && other.scans.iter().all(|(scan, rows)| self.scans.get(scan) == Some(rows))
    }

    /// Moves out the scans of the selected timelines, and their rows that are not part of a scan.
    pub(crate) fn remove_timelines(&mut self, is_selected: impl Fn(TimelineId) -> bool) -> Self {
        let scans: BTreeMap<_, _> = self.scans.extract_if(.., |(timeline, _), _| is_selected(*timeline)).collect();
        let mut rows: BTreeMap<_, _> = self.rows.extract_if(.., |address, _| is_selected(address.timeline)).collect();
        for (&(timeline, _), scanned) in &scans {
            scanned.iter().for_each(|(key, _)| _ = rows.remove(&RowAddress { timeline, key: key.clone() }));
        }
        let scanned_rows = scans.values().flatten().map(|(_, row)| row);
        self.account.remove_bytes(rows.values().chain(scanned_rows).map(Row::get_byte_count).sum());
        Self { rows, scans, ..Self::default() }
    }

    /// Discards the rows and keeps the spare vats.
    pub(crate) fn invalidate(&mut self) {
        self.rows.clear();
        self.scans.clear();
        self.account = FetchAccount::default();
    }
}

impl RowSource for Fetched {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        self.rows.get(address).cloned()
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        self.scans.get(&(timeline, scan.clone())).cloned()
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.vats
    }
}

/// What an execution asked for and did not get.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    /// The value is false for a row that is only prefetched.
    pub(crate) rows: BTreeMap<RowAddress, bool>,
    /// The value is false for a scan of a speculation.
    pub(crate) scans: BTreeMap<(TimelineId, Scan), bool>,
    /// The replica count of each missing vat.
    pub(crate) vats: Vec<Option<u8>>,
}

impl Needs {
    /// Asks for the rows and scans of `fetched` again.
    pub(crate) fn add_contents(&mut self, fetched: &Fetched, is_needed: bool) {
        self.rows.extend(fetched.rows.keys().map(|address| (address.clone(), is_needed)));
        self.scans.extend(fetched.scans.keys().map(|scan| (scan.clone(), is_needed)));
    }
}
