//! The rows on which a transaction executes, and how it obtains further ones.

use std::collections::BTreeMap;

use bytes::Bytes;
use vatline_model::{Row, RowAddress};

use super::{
    guesses::Guessing,
    snapshot_reads::{SnapshotRead, SnapshotStep},
};
use crate::{cells::Fetched, store_reads::RowLoads};

#[derive(Debug)]
pub(super) struct Reads {
    pub cache: Fetched,
    /// Present if the latest execution, or the next, reads a snapshot.
    pub snapshot_read: Option<Box<SnapshotRead>>,
    /// Executions prefer these to newer rows: the hot rows that an incomplete execution has read, and the rows on which a
    /// sequencer has found the locks insufficient.
    pub pinned_rows: BTreeMap<RowAddress, Row>,
    /// `pinned_rows` are from a sequencer, which has found the locks of the last submission insufficient.
    pub is_uncovered: bool,
    pub guessing: Guessing,
    /// Its first execution follows the fetch of its [plan](super::fetch_plans).
    pub has_planned_fetch: bool,
    /// Distinguishes the replies to successive requests.
    pub round: u32,
    /// The number of incomplete executions since the last conflict.
    pub incomplete_count: u32,
    pub is_prefetching: bool,
    pub loads: RowLoads,
    /// How often it has waited for this node's disk.
    pub load_count: u32,
    /// A wait for spare vats has timed out, so the execution that confirms the failure does not wait again.
    pub has_vat_timeout: bool,
    /// The upgrades that the latest execution has listed before its last fetch. They take the place of a failure to fetch,
    /// because the execution on upgraded objects may not need those rows.
    pub listed_upgrades: Vec<Bytes>,
}

impl Reads {
    pub fn new(is_snapshot: bool) -> Self {
        Self {
            cache: Fetched::default(),
            snapshot_read: is_snapshot.then(Box::default),
            pinned_rows: BTreeMap::new(),
            is_uncovered: false,
            guessing: Guessing::Allowed,
            has_planned_fetch: false,
            round: 0,
            incomplete_count: 0,
            is_prefetching: true,
            loads: RowLoads::default(),
            load_count: 0,
            has_vat_timeout: false,
            listed_upgrades: Vec::new(),
        }
    }

    /// Returns `None` unless the transaction fetches from a snapshot.
    pub fn get_active_snapshot(&mut self) -> Option<&mut SnapshotRead> {
        self.snapshot_read.as_deref_mut().filter(|read| !matches!(read.step, SnapshotStep::Submitted))
    }

    /// Returns true if the rows must form a snapshot, and do not.
    pub fn is_inconsistent(&self) -> bool {
        self.snapshot_read.as_ref().is_some_and(|read| read.is_inconsistent)
    }

    /// Returns true if the next execution completes or corrects the last one.
    pub fn is_continuation(&self) -> bool {
        self.incomplete_count > 0 || self.is_uncovered
    }

    pub fn begin_execution(&mut self) {
        self.listed_upgrades.clear();
        match self.get_active_snapshot() {
            Some(read) => read.has_guessed = false,
            None => self.snapshot_read = None,
        }
    }

    pub fn invalidate(&mut self) {
        self.cache.invalidate();
        if let Some(read) = &mut self.snapshot_read {
            read.clear_reads();
        }
        self.pinned_rows.clear();
        (self.is_uncovered, self.has_planned_fetch) = (false, false);
        self.guessing = Guessing::Ended;
        self.incomplete_count = 0;
    }
}
