//! The data that a transaction has obtained from leaders, and the data that it lacks.

use std::collections::{BTreeMap, BTreeSet};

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
    pub(crate) scans: BTreeSet<(TimelineId, Scan)>,
    /// The replica count of each missing vat.
    pub(crate) vats: Vec<Option<u8>>,
}
