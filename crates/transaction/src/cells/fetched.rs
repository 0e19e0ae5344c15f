//! The data that a transaction has obtained from leaders, and the data that it lacks.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatline_model::{Failure, Key, Row, RowAddress, Scan, TimelineId};

use super::{Footprints, RowSource, limits::FetchAccount};

/// A leader reads no further row for a fetch that has reached this cost.
pub(crate) const MAX_FETCH_COST: usize = 2048;

/// The upgrades that a transaction has required and that have aborted, by their arguments.
#[derive(Clone, Debug, Default)]
pub(crate) struct FailedUpgrades(Option<Arc<BTreeMap<Bytes, Failure>>>);

impl FailedUpgrades {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn insert(&mut self, arguments: Bytes, failure: Failure) {
        Arc::make_mut(self.0.get_or_insert_default()).insert(arguments, failure);
    }
}

/// Copies of rows. They may be stale and mutually inconsistent, unless they belong to a query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fetched {
    pub(crate) rows: BTreeMap<RowAddress, Row>,
    pub(crate) scans: BTreeMap<(TimelineId, Scan), Vec<(Key, Row)>>,
    /// Spare vats, each with the replica count that was asked for.
    pub(crate) vats: Vec<(Option<u8>, TimelineId)>,
    #[serde(skip)]
    pub(crate) failed_upgrades: FailedUpgrades,
    /// A job has wrongly assumed that an entry is absent, so later ones assume nothing.
    #[serde(skip)]
    pub(crate) has_disproved_assumption: bool,
    #[serde(skip)]
    pub(crate) account: FetchAccount,
}

impl Fetched {
    /// Moves the contents out, for a background job. They still count toward `account`.
    pub(crate) fn take_contents(&mut self) -> Self {
        let (account, failed_upgrades) = (self.account.clone(), self.failed_upgrades.clone());
        std::mem::replace(self, Self { account, failed_upgrades, ..Self::default() })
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
        if !newer.failed_upgrades.is_empty() {
            self.failed_upgrades = newer.failed_upgrades;
        }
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

    /// Removes the spares that the committed `footprints` change. A failed call has only read the claim of its spare.
    pub(crate) fn remove_claimed_vats(&mut self, footprints: &Footprints) {
        self.vats.retain(|(_, timeline)| {
            footprints.get(timeline).is_none_or(|footprint| footprint.rows.iter().all(|(_, row)| !row.is_changed()))
        });
    }

    /// Discards the rows and keeps the spare vats and the failed upgrades.
    pub(crate) fn invalidate(&mut self) {
        let contents = (std::mem::take(&mut self.rows), std::mem::take(&mut self.scans));
        if contents.0.len() > MAX_FETCH_COST {
            vatline_model::drop_in_background(contents);
        }
        self.account = FetchAccount::default();
    }
}

impl RowSource for Fetched {
    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.failed_upgrades.0.as_ref()?.get(arguments)
    }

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
    /// The arguments of [`vatline_model::Turn::list_upgrade`] since the last fetch.
    pub(crate) upgrades: Vec<Bytes>,
    /// It is one of the results of [`Self::split_rounds`].
    pub(crate) is_partial: bool,
    /// The timeline of the first miss. Later ones can be for queued operations that never run, so their loss fails nothing.
    pub(crate) blocking_timeline: Option<TimelineId>,
    /// The timeline and the size of a scan's result that exceeds [`super::MAX_SCAN_BYTES`]. No fetch can help.
    pub(crate) oversized_scan: Option<(TimelineId, usize)>,
}

impl Needs {
    /// A query or a job also fetches from its root. That is no sign that it will follow references elsewhere.
    pub(crate) fn drop_unlikely_prefetches(&mut self, root: TimelineId) {
        let rows = self.rows.iter().map(|(address, is_needed)| (address.timeline, is_needed));
        let items = rows.chain(self.scans.iter().map(|((timeline, _), is_needed)| (*timeline, is_needed)));
        let mut needed = items.filter(|(_, is_needed)| **is_needed).peekable();
        if !self.is_partial && needed.peek().is_some() && needed.all(|(timeline, _)| timeline == root) {
            self.rows.retain(|address, _| address.timeline == root);
            self.scans.retain(|(timeline, _), _| *timeline == root);
        }
    }

    /// Divides the needs so that no fetch exceeds [`MAX_FETCH_COST`]. The first round still reaches every timeline,
    /// because a query that first meets a node later is more likely to restart.
    pub(crate) fn split_rounds(self) -> Vec<Self> {
        if self.rows.len() + self.scans.len() * super::SCAN_COST <= MAX_FETCH_COST {
            return vec![self];
        }
        let (mut rounds, mut costs) = (BTreeMap::<usize, Self>::new(), BTreeMap::<TimelineId, usize>::new());
        let mut choose_round = |timeline, cost| {
            let total_cost = costs.entry(timeline).or_default();
            std::mem::replace(total_cost, *total_cost + cost) / MAX_FETCH_COST
        };
        for (scan, is_needed) in self.scans {
            rounds.entry(choose_round(scan.0, super::SCAN_COST)).or_default().scans.insert(scan, is_needed);
        }
        for (address, is_needed) in self.rows {
            rounds.entry(choose_round(address.timeline, 1)).or_default().rows.insert(address, is_needed);
        }
        let first_round = rounds.entry(0).or_default();
        (first_round.vats, first_round.upgrades) = (self.vats, self.upgrades);
        rounds
            .into_values()
            .map(|needs| Self { is_partial: true, blocking_timeline: self.blocking_timeline, ..needs })
            .collect()
    }

    /// Leaves the needed rows and scans that did not fit in the replies.
    pub(crate) fn retain_missing(&mut self, fetched: &Fetched) {
        self.rows.retain(|address, is_needed| *is_needed && !fetched.rows.contains_key(address));
        self.scans.retain(|scan, is_needed| *is_needed && !fetched.scans.contains_key(scan));
        self.vats.clear();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.scans.is_empty() && self.vats.is_empty()
    }

    /// Asks for the rows and scans of `fetched` again.
    pub(crate) fn add_contents(&mut self, fetched: &Fetched, is_needed: bool) {
        self.rows.extend(fetched.rows.keys().map(|address| (address.clone(), is_needed)));
        self.scans.extend(fetched.scans.keys().map(|scan| (scan.clone(), is_needed)));
    }
}
