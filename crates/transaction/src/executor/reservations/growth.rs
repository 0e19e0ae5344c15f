//! Lets a call commit although each execution uses other keys, as one does that derives them from its time.
//!
//! A retry reserves what the last execution used, which does not protect such a call. So its job also reserves each further
//! row and range as it fetches them. Those fetches wait for no other reservation, whose owner may need the job's thread.

use std::sync::Arc;

use vatline_model::{KeyRange, KeySpace, Lane, TimelineId};

use super::{Reservations, Transaction};
use crate::{
    cells::{Digest, Footprint, Footprints, Needs, RowBase, RowFootprint, ScanRead, get_channel_lock_key},
    context::Context,
    wire::{Fetch, FetchMode},
};

/// An inline execution reads local rows without a fetch. After this many rounds of reservations, its call needs a job.
const MAX_INLINE_RESERVATION_COUNT: u32 = 8;

fn covers_range(lock_set: &Footprint, range: &KeyRange) -> bool {
    lock_set.scans.iter().any(|scan| scan.range.start <= range.start && range.end <= scan.range.end)
}

fn has_new_keys(lock_set: &Footprint, previous: &Footprint) -> bool {
    let mut rows = lock_set.rows.iter().filter(|(key, row)| row.base != RowBase::New && *key > get_channel_lock_key());
    rows.any(|(key, _)| previous.get_row(key).is_none())
        || lock_set.scans.iter().map(|scan| &scan.range).ne(previous.scans.iter().map(|scan| &scan.range))
}

impl Reservations {
    /// Removes the prefetches that would lock what the execution may never use.
    pub fn drop_unreserved_prefetches(&self, needs: &mut Needs) {
        let get_lock_set = |timeline| self.lock_sets.get(&timeline);
        needs.rows.retain(|row, is_needed| {
            *is_needed || get_lock_set(row.timeline).is_some_and(|lock_set| lock_set.get_row(&row.key).is_some())
        });
        needs.scans.retain(|(timeline, scan), is_needed| {
            *is_needed || get_lock_set(*timeline).is_some_and(|lock_set| covers_range(lock_set, &scan.range))
        });
    }
}

impl Transaction {
    /// Must follow each round of reservations.
    pub(super) fn record_lock_sets(&mut self, lock_sets: Footprints) {
        let has_changed = || {
            lock_sets.iter().any(|(timeline, lock_set)| {
                self.reservations.lock_sets.get(timeline).is_none_or(|previous| has_new_keys(lock_set, previous))
            })
        };
        let max_count = if self.lane == Lane::Inline { MAX_INLINE_RESERVATION_COUNT } else { 1 };
        self.reservations.has_changing_keys = self.reservations.round_count > max_count
            && !self.is_query()
            && (self.reservations.has_changing_keys || has_changed());
        if self.reservations.has_changing_keys {
            self.lane = Lane::Background;
        }
        self.reservations.lock_sets = lock_sets;
    }

    pub fn reserves_fetches(&self) -> bool {
        self.reservations.has_changing_keys && !self.reservations.is_empty() && self.reads.snapshot_read.is_none()
    }

    /// Makes `fetch` add its rows and ranges to the reservation in `timeline`. Any of the rows may be written.
    pub fn reserve_fetch(&mut self, context: &mut Context, timeline: TimelineId, fetch: &mut Fetch) {
        let (lock_set, mut has_grown) = (self.reservations.lock_sets.entry(timeline).or_default(), false);
        for key in fetch.keys.iter().filter(|key| key[0] >= KeySpace::Object as u8) {
            if let Err(index) = lock_set.rows.binary_search_by(|(other, _)| other.cmp(key)) {
                let row = RowFootprint { base: RowBase::Cleared, ..RowFootprint::default() };
                Arc::make_mut(lock_set).rows.insert(index, (key.clone(), row));
                has_grown = true;
            }
        }
        for scan in &fetch.scans {
            if !covers_range(lock_set, &scan.range) {
                let read = ScanRead { range: scan.range.clone(), row_count: 0, version: Digest([0; 16]) };
                Arc::make_mut(lock_set).scans.push(read);
                has_grown = true;
            }
        }
        if !has_grown {
            return;
        }
        fetch.mode = FetchMode::Reserve {
            priority: self.priority,
            lock_set: lock_set.clone(),
            duration_ms: self.extend_reservations(context).as_millis() as u32,
            is_alone: true,
            is_holding_thread: true,
            stream: None,
        };
        if let Err(index) = self.reservations.timelines.binary_search(&timeline) {
            self.reservations.timelines.insert(index, timeline);
        }
    }
}
