//! A leader's view of the rows of one timeline: the state store, overlaid with a cache.
//!
//! # Invariants
//! - A cached row is the latest, whether or not its entry is committed. The cache is dropped with the leadership.
//! - A row whose last write is after `checkpointed_index` stays cached. Every other row equals the stored one.
//!
//! Eviction is the CLOCK algorithm. Insertions advance the hand, so there is never a long sweep.

use std::{collections::BTreeSet, hash::BuildHasher, mem};

use foldhash::fast::FixedState;
use indexmap::{
    IndexMap,
    map::{Entry, RawEntryApiV1},
};
use smallvec::SmallVec;
use vatline_model::{Key, Row, Scan, ScanPage, TimelineId, prefetch::prefetch_bytes};
use vatline_storage::{StateStore, StorageError};

use crate::entry::{Batch, WriteKind, apply_patch, decode_row, decode_writes};

/// The memory that a cached row takes beside its key and its columns.
const SLOT_OVERHEAD_BYTES: usize = 160;
/// The hand passes a slot twice before it evicts it, so it must advance more than twice per insertion.
const SWEPT_SLOTS_PER_INSERTION: usize = 3;
/// Consecutive slots share their cache misses.
const INSERTIONS_PER_SWEEP: usize = 8;
/// The ordered index is dropped after this many insertions without a scan. Most key spaces are scanned only by a new
/// leader, and each insertion costs several cache misses.
const MAX_UNSCANNED_KEY_COUNT: usize = 16;
/// A larger cache keeps its index, because the next scan would stall to rebuild it.
const MAX_REINDEXED_SLOT_COUNT: usize = 4096;

/// What the caches of all timelines share.
#[derive(Default)]
pub(crate) struct CacheAccount {
    pub byte_count: usize,
    pub max_bytes: usize,
    /// The rows that writes have pinned since the last checkpoint was started.
    pub pinned_row_count: usize,
    pub hit_count: u64,
    pub miss_count: u64,
}

struct Slot {
    row: Row,
    /// The entry that last wrote the row, or 0 if it was read from the store.
    written_index: u64,
    /// The position of the write in the open batch, if `written_index` is that of the open batch.
    write_position: u32,
    is_referenced: bool,
}

pub(crate) struct RowCache {
    pub checkpointed_index: u64,
    timeline: TimelineId,
    slots: IndexMap<Key, Slot, FixedState>,
    clock_hand: usize,
    /// Since the last sweep.
    insertion_count: usize,
    byte_count: usize,
    /// The first bytes of the keys that scans have covered. Other key spaces do not pay for an ordered index.
    scanned_spaces: SmallVec<[u8; 16]>,
    /// The written keys of `scanned_spaces`.
    ordered_keys: BTreeSet<Key>,
    /// The insertions into `ordered_keys` since the last scan.
    unscanned_key_count: usize,
}

/// A replica cannot answer without its rows, and the failure must not become the result of a turn.
pub(crate) fn expect_readable<T>(result: Result<T, StorageError>) -> T {
    result.unwrap_or_else(|error| panic!("cannot read the state store: {error}"))
}

impl RowCache {
    pub fn new(timeline: TimelineId, checkpointed_index: u64, hash_seed: u64) -> Self {
        Self {
            checkpointed_index,
            timeline,
            slots: IndexMap::with_hasher(FixedState::with_seed(hash_seed)),
            clock_hand: 0,
            insertion_count: 0,
            byte_count: 0,
            scanned_spaces: SmallVec::new(),
            ordered_keys: BTreeSet::new(),
            unscanned_key_count: 0,
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn hash_key(&self, key: &Key) -> u64 {
        self.slots.hasher().hash_one(key)
    }

    /// Starts to load the slot that probably has the key of `hash`, and returns its index.
    #[inline]
    pub fn prefetch_slot(&self, hash: u64) -> Option<usize> {
        self.slots.raw_entry_v1().index_from_hash(hash, |key| {
            prefetch_bytes(std::ptr::from_ref(key).cast(), size_of::<(Key, Slot)>());
            true
        })
    }

    #[inline]
    pub fn prefetch_row(&self, slot_index: usize) {
        self.slots[slot_index].row.prefetch();
    }

    pub fn read_row(&mut self, store: &dyn StateStore, account: &mut CacheAccount, key: &Key) -> Row {
        if let Some(slot) = self.slots.get_mut(key) {
            account.hit_count += 1;
            slot.is_referenced = true;
            return slot.row.clone();
        }
        account.miss_count += 1;
        let row = expect_readable(store.get_row(self.timeline, key));
        self.record_insertion(account);
        self.adjust_byte_count(account, 0, get_slot_bytes(key, &row));
        self.slots
            .insert(key.clone(), Slot { row: row.clone(), written_index: 0, write_position: 0, is_referenced: true });
        row
    }

    /// Writes `row` here and to `batch`, which will be the entry at `index`. A repeated key replaces its earlier write.
    pub fn write_row(
        &mut self,
        account: &mut CacheAccount,
        (index, batch): (u64, &mut Batch),
        key: Key,
        row: Row,
        is_known_absent: bool,
    ) {
        let batch_row = row.clone();
        let old_index = self.put_slot(account, index, &key, row, |old_slot| match old_slot {
            Some(slot) if slot.written_index == index => {
                batch.replace_write(slot.write_position as usize, batch_row);
                slot.write_position
            }
            _ => {
                let old_row = old_slot.map(|slot| mem::take(&mut slot.row)).or(is_known_absent.then(Row::default));
                batch.push_write(key.clone(), batch_row, old_row) as u32
            }
        });
        account.pinned_row_count += usize::from(old_index <= self.checkpointed_index);
    }

    /// Overlays the writes of the entry at `index`, for a new leader.
    pub fn replay_entry(&mut self, store: &dyn StateStore, account: &mut CacheAccount, index: u64, data: &[u8]) {
        for (kind, key, value) in decode_writes(data) {
            let key = Key::from(key);
            let row = match kind {
                WriteKind::Patch => apply_patch(&self.read_row(store, account, &key), value),
                WriteKind::Put | WriteKind::Insert => decode_row(value),
            };
            self.put_slot(account, index, &key, row, |_| 0);
        }
    }

    /// Returns the previous `written_index`.
    fn put_slot(
        &mut self,
        account: &mut CacheAccount,
        written_index: u64,
        key: &Key,
        row: Row,
        get_write_position: impl FnOnce(Option<&mut Slot>) -> u32,
    ) -> u64 {
        let new_bytes = get_slot_bytes(key, &row);
        let mut slot = Slot { is_referenced: !row.is_empty(), row, written_index, write_position: 0 };
        let (old_bytes, old_index) = match self.slots.entry(key.clone()) {
            Entry::Occupied(entry) => {
                let old_slot = entry.into_mut();
                let old = (get_slot_bytes(key, &old_slot.row), old_slot.written_index);
                slot.write_position = get_write_position(Some(old_slot));
                *old_slot = slot;
                old
            }
            Entry::Vacant(entry) => {
                slot.write_position = get_write_position(None);
                entry.insert(slot);
                self.record_insertion(account);
                (0, 0)
            }
        };
        self.adjust_byte_count(account, old_bytes, new_bytes);
        if old_index == 0 && self.scanned_spaces.contains(&get_space(key)) {
            self.index_key(key);
        }
        old_index
    }

    fn index_key(&mut self, key: &Key) {
        self.unscanned_key_count += 1;
        if self.unscanned_key_count > MAX_UNSCANNED_KEY_COUNT && self.slots.len() <= MAX_REINDEXED_SLOT_COUNT {
            self.scanned_spaces.clear();
            self.ordered_keys.clear();
        } else {
            self.ordered_keys.insert(key.clone());
        }
    }

    fn adjust_byte_count(&mut self, account: &mut CacheAccount, old_bytes: usize, new_bytes: usize) {
        self.byte_count = self.byte_count + new_bytes - old_bytes;
        account.byte_count = account.byte_count + new_bytes - old_bytes;
    }

    fn record_insertion(&mut self, account: &mut CacheAccount) {
        self.insertion_count += 1;
        if self.insertion_count == INSERTIONS_PER_SWEEP {
            self.insertion_count = 0;
            self.sweep_slots(account, INSERTIONS_PER_SWEEP * SWEPT_SLOTS_PER_INSERTION);
        }
    }

    /// Advances the hand. It evicts absent rows always, and other rows while the node's caches exceed their size.
    pub fn sweep_slots(&mut self, account: &mut CacheAccount, slot_count: usize) {
        for _ in 0..slot_count.min(self.slots.len()) {
            if self.clock_hand >= self.slots.len() {
                self.clock_hand = 0;
            }
            let slot = &mut self.slots[self.clock_hand];
            let is_evictable = slot.written_index <= self.checkpointed_index
                && (slot.row.is_empty() || account.byte_count > account.max_bytes);
            if is_evictable && !mem::take(&mut slot.is_referenced) {
                let (key, slot) = self.slots.swap_remove_index(self.clock_hand).expect("the hand is at a slot");
                self.adjust_byte_count(account, get_slot_bytes(&key, &slot.row), 0);
                if self.scanned_spaces.contains(&get_space(&key)) {
                    self.ordered_keys.remove(&key);
                }
            }
            self.clock_hand += 1;
        }
    }

    pub fn scan_page(&mut self, store: &dyn StateStore, scan: &Scan, max_bytes: usize) -> ScanPage {
        if scan.range.is_empty() || scan.limit == 0 {
            return ScanPage::default();
        }
        self.index_spaces(scan);
        let keys = self.ordered_keys.range::<Key, _>(&scan.range.start..&scan.range.end);
        let get_cached = |key: &Key| (key.clone(), self.slots[key].row.clone());
        let stored = self.scan_store(store, scan, max_bytes);
        if scan.is_reverse {
            ScanPage::collect(merge_rows(keys.rev().map(get_cached), stored, true), scan.limit, max_bytes)
        } else {
            ScanPage::collect(merge_rows(keys.map(get_cached), stored, false), scan.limit, max_bytes)
        }
    }

    fn index_spaces(&mut self, scan: &Scan) {
        self.unscanned_key_count = 0;
        let last_space = get_space(&scan.range.end) - u8::from(scan.range.end.len() == 1 && scan.range.end[0] > 0);
        let indexed_count = self.scanned_spaces.len();
        for space in get_space(&scan.range.start)..=last_space {
            if !self.scanned_spaces.contains(&space) {
                self.scanned_spaces.push(space);
            }
        }
        let new_spaces = &self.scanned_spaces[indexed_count..];
        if !new_spaces.is_empty() {
            let written = self.slots.iter().filter(|(_, slot)| slot.written_index > 0).map(|(key, _)| key);
            self.ordered_keys.extend(written.filter(|key| new_spaces.contains(&get_space(key))).cloned());
        }
    }

    /// Iterates over all stored rows of the range, in pages that double from `scan.limit`. A checkpoint between two
    /// pages changes only rows that are cached.
    fn scan_store(&self, store: &dyn StateStore, scan: &Scan, max_bytes: usize) -> impl Iterator<Item = (Key, Row)> {
        let mut next_scan = Some(scan.clone());
        std::iter::from_fn(move || {
            let mut scan = next_scan.take()?;
            let page = expect_readable(store.scan_page(self.timeline, &scan, max_bytes));
            if let Some(last_key) = page.get_continuation() {
                if scan.is_reverse {
                    scan.range.end = last_key.clone();
                } else {
                    scan.range.start = last_key.get_successor();
                }
                scan.limit = scan.limit.saturating_mul(2);
                next_scan = Some(scan).filter(|scan| !scan.range.is_empty());
            }
            Some(page.rows)
        })
        .flatten()
    }
}

/// Merges two sequences that are in the same order of keys. A cached row hides the stored one.
pub(crate) fn merge_rows(
    cached: impl Iterator<Item = (Key, Row)>,
    stored: impl Iterator<Item = (Key, Row)>,
    is_reverse: bool,
) -> impl Iterator<Item = (Key, Row)> {
    let (mut cached, mut stored) = (cached.peekable(), stored.peekable());
    let merged = std::iter::from_fn(move || {
        let Some((cached_key, _)) = cached.peek() else { return stored.next() };
        stored.next_if(|(key, _)| key != cached_key && (key > cached_key) == is_reverse).or_else(|| {
            let (cached_key, row) = cached.next()?;
            stored.next_if(|(key, _)| *key == cached_key);
            Some((cached_key, row))
        })
    });
    merged.filter(|(_, row)| !row.is_empty())
}

fn get_space(key: &Key) -> u8 {
    key.first().copied().unwrap_or(0)
}

fn get_slot_bytes(key: &Key, row: &Row) -> usize {
    SLOT_OVERHEAD_BYTES + key.len() + row.get_byte_count()
}
