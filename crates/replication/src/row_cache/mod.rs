//! A leader's view of the rows of one timeline: the state store, overlaid with a cache.
//!
//! # Invariants
//! - A cached row is the latest, whether or not its entry is committed. The cache is dropped with the leadership.
//! - A row whose last write is after `checkpointed_index` stays cached. Every other row equals the stored one.
//! - Once there are [`CommitRows`], they alone have the rows of their key spaces. Slots with such keys are outdated.
//! - The row of [`KeySpace::ClassCount`] stays cached once it has been read, because surveys read it for all vats in one step.
//!
//! Eviction is the CLOCK algorithm. Insertions advance the hand, so there is never a long sweep.

mod commit_rows;
mod gaps;
mod overlay;
mod slots;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, mem, ops::ControlFlow};

use smallvec::SmallVec;
use vatline_model::{Key, KeyRange, KeySpace, Row, RowUpdate, Scan, ScanPage, TimelineId};
use vatline_storage::{RowReader, StorageError};

pub(crate) use self::overlay::visit_overlaid_rows;
use self::{
    commit_rows::CommitRows,
    gaps::{Gaps, RowVisitor},
    slots::{KeyHash, SlotPosition},
};
use crate::entry::{WriteBatch, WriteKind, fold_write};

/// The memory that a cached row takes beside its key and its columns.
const SLOT_OVERHEAD_BYTES: usize = 160;
/// A larger row is not admitted to full caches. Eviction counts slots and not bytes, so it would fall behind.
const MAX_SMALL_ROW_BYTES: usize = 16 << 10;
/// The hand passes a slot twice before it evicts it, so it must advance more than twice per insertion.
const SWEPT_SLOTS_PER_INSERTION: usize = 3;
/// Consecutive slots share their cache misses.
const INSERTIONS_PER_SWEEP: usize = 8;
/// The ordered index is dropped after this many insertions without a scan, plus a quarter of its size. Most key spaces
/// are scanned only by a new leader, and each insertion costs several cache misses.
const MAX_UNSCANNED_KEY_COUNT: usize = 16;
/// A larger cache keeps its index, because the next scan would stall to rebuild it.
const MAX_REINDEXED_SLOT_COUNT: usize = 4096;

/// The key spaces that are scanned while a timeline is in use.
const SCANNED_SPACES: [KeySpace; 3] = [KeySpace::Entry, KeySpace::Outbox, KeySpace::Timer];
/// A batch of this many writes starts the index of those spaces, so that the first scan after a bulk load need not.
const BULK_WRITE_COUNT: usize = 512;
/// After this many deletions in a key space that is scanned, the deleted rows around the last are recorded as a gap.
const DELETIONS_PER_GAP_SEARCH: u32 = 256;
const MAX_GAP_SEARCH_ROW_COUNT: usize = 4 * DELETIONS_PER_GAP_SEARCH as usize;

/// What the caches of all timelines share.
#[derive(Default)]
pub(crate) struct CacheAccount {
    pub byte_count: usize,
    pub max_bytes: usize,
    /// The rows that writes have pinned since the last checkpoint was started.
    pub pinned_row_count: usize,
    pub pinned_bytes: usize,
    pub hit_count: u64,
    pub miss_count: u64,
}

struct Slot {
    /// A patch only if a new leader has replayed it, and the row has not been used since.
    content: RowUpdate,
    /// The entry that last wrote the row, or 0 if it was read from the store.
    written_index: u64,
    /// The position of the write in the open batch, if `written_index` is that of the open batch.
    write_position: u32,
    is_referenced: bool,
}

pub(crate) struct RowCache {
    pub checkpointed_index: u64,
    /// See [`crate::record::RowSlot::get_store_id`].
    pub store_id: TimelineId,
    slots: slots::SlotTable<Slot>,
    /// Present from the first scan that has returned all of them, with which the upper layers start a leadership.
    commit_rows: Option<CommitRows>,
    clock_hand: SlotPosition,
    /// Since the last sweep.
    insertion_count: usize,
    byte_count: usize,
    /// The first bytes of the keys that scans have covered. Other key spaces do not pay for an ordered index.
    scanned_spaces: SmallVec<[u8; 16]>,
    /// The written keys of `scanned_spaces`.
    ordered_keys: BTreeSet<Key>,
    /// The insertions into `ordered_keys` since the last scan.
    unscanned_key_count: usize,
    gaps: Gaps,
    /// Since the last search for a gap.
    deletion_count: u32,
}

/// A replica cannot answer without its rows, and the failure must not become the result of a turn. The payload of
/// the panic is the [`StorageError`].
pub(crate) fn expect_readable<T>(result: Result<T, StorageError>) -> T {
    result.unwrap_or_else(|error| {
        tracing::error!(%error, "cannot read the state store");
        std::panic::panic_any(error)
    })
}

/// Returns `None` if the rows are not cached.
fn expect_readable_if_cached<T>(result: Result<T, StorageError>) -> Option<T> {
    (!matches!(result, Err(StorageError::NotCached))).then(|| expect_readable(result))
}

impl RowCache {
    pub fn new(store_id: TimelineId, checkpointed_index: u64, hash_seed: u64) -> Self {
        Self {
            checkpointed_index,
            store_id,
            slots: slots::SlotTable::new(hash_seed),
            commit_rows: None,
            clock_hand: (0, 0),
            insertion_count: 0,
            byte_count: 0,
            scanned_spaces: SmallVec::new(),
            ordered_keys: BTreeSet::new(),
            unscanned_key_count: 0,
            gaps: Gaps::default(),
            deletion_count: 0,
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// The first of three steps that load a row into the CPU cache. Returns `None` if no further step is needed.
    #[inline]
    pub fn prefetch_bucket(&self, key: &Key) -> Option<KeyHash> {
        if let Some(commit_rows) = self.commit_rows.as_ref().filter(|_| CommitRows::covers_key(key)) {
            commit_rows.prefetch_ends();
            return None;
        }
        let hash = self.slots.hash_key(key);
        self.slots.prefetch_bucket(hash);
        Some(hash)
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) -> Option<SlotPosition> {
        self.slots.prefetch_slot(hash)
    }

    #[inline]
    pub fn prefetch_row(&self, position: SlotPosition) {
        if let RowUpdate::Put(row) = &self.slots.get_slot(position).content {
            row.prefetch();
        }
    }

    /// Returns `None` if the store has not cached the row.
    #[inline]
    pub fn read_row<'a>(
        &mut self,
        get_store: impl FnOnce() -> &'a dyn RowReader,
        account: &mut CacheAccount,
        key: &Key,
    ) -> Option<Row> {
        if let Some(commit_rows) = self.commit_rows.as_ref().filter(|_| CommitRows::covers_key(key)) {
            account.hit_count += 1;
            return Some(commit_rows.read_row(key));
        }
        let hash = self.slots.hash_key(key);
        if let Some(position) = self.slots.find_slot(hash, key) {
            let slot = self.slots.get_slot_mut(position);
            account.hit_count += 1;
            slot.is_referenced = true;
            let old_bytes = match &slot.content {
                RowUpdate::Put(row) => return Some(row.clone()),
                patch => patch.get_byte_count(),
            };
            let row =
                expect_readable_if_cached(slot.content.clone().into_row(|| get_store().get_row(self.store_id, key)))?;
            slot.content = RowUpdate::Put(row.clone());
            account.pinned_bytes += row.get_byte_count();
            self.adjust_byte_count(account, old_bytes, row.get_byte_count());
            return Some(row);
        }
        let row = expect_readable_if_cached(get_store().get_row(self.store_id, key))?;
        account.miss_count += 1;
        if row.get_byte_count() > MAX_SMALL_ROW_BYTES
            && account.byte_count > account.max_bytes
            && !key.is_in(KeySpace::ClassCount)
        {
            return Some(row);
        }
        self.record_insertion(account);
        let content = RowUpdate::Put(row.clone());
        self.adjust_byte_count(account, 0, get_slot_bytes(key, &content));
        self.slots.insert_slot(
            hash,
            key.clone(),
            Slot { content, written_index: 0, write_position: 0, is_referenced: true },
        );
        Some(row)
    }

    /// Writes `row` here and to `batch`, which will be the entry at `index`. A repeated key replaces its earlier write.
    pub fn write_row(
        &mut self,
        store: &dyn RowReader,
        account: &mut CacheAccount,
        (index, batch): (u64, &mut WriteBatch),
        key: Key,
        row: Row,
        is_known_absent: bool,
    ) {
        if let Some(commit_rows) = self.commit_rows.as_mut().filter(|_| CommitRows::covers_key(&key)) {
            return commit_rows.write_row((index, batch), key, row);
        }
        let (batch_row, byte_count) = (row.clone(), row.get_byte_count());
        let old_index = self.put_slot(account, index, &key, RowUpdate::Put(row), |old_slot| match old_slot {
            Some(slot) if slot.written_index == index => {
                batch.replace_write(slot.write_position as usize, batch_row);
                slot.write_position
            }
            Some(Slot { content: RowUpdate::Put(old_row), .. }) => {
                batch.push_write(key.clone(), batch_row, Some(mem::take(old_row))) as u32
            }
            _ => batch.push_write(key.clone(), batch_row, is_known_absent.then(Row::default)) as u32,
        });
        if batch.get_write_count().is_multiple_of(BULK_WRITE_COUNT)
            && self.slots.get_unsharded_len() > MAX_REINDEXED_SLOT_COUNT
        {
            SCANNED_SPACES.into_iter().for_each(|space| self.index_spaces(&KeyRange::from_space(space)));
        }
        if old_index <= self.checkpointed_index {
            account.pinned_bytes += SLOT_OVERHEAD_BYTES + byte_count;
            account.pinned_row_count += 1;
        }
        if byte_count == 0 && SCANNED_SPACES.iter().any(|&space| key.is_in(space)) {
            self.record_deletion(store, key);
        }
    }

    /// Spreads the search for gaps over the deletions, so that it does not fall on the next scan.
    fn record_deletion(&mut self, store: &dyn RowReader, key: Key) {
        self.deletion_count = (self.deletion_count + 1) % DELETIONS_PER_GAP_SEARCH;
        if self.deletion_count == 0 {
            let space = KeyRange::from_prefix(&Key::from(&key[..1]));
            let below = KeyRange { start: space.start, end: key.get_successor() };
            for (range, is_reverse) in [(below, true), (KeyRange { start: key, end: space.end }, false)] {
                let scan = Scan { range, limit: 1, is_reverse };
                _ = self.visit_rows(store, &scan, MAX_GAP_SEARCH_ROW_COUNT, &mut |_, _| ControlFlow::Break(()));
            }
        }
    }

    /// Overlays a write of the entry at `index`, for a new leader. It reads no stored row.
    pub fn replay_write(&mut self, account: &mut CacheAccount, index: u64, kind: WriteKind, key: &[u8], value: &[u8]) {
        let key = Key::from(key);
        let content = fold_write(|| self.slots.get(&key).map(|slot| slot.content.clone()), kind, value);
        self.put_slot(account, index, &key, content, |_| 0);
    }

    /// Returns the previous `written_index`.
    fn put_slot(
        &mut self,
        account: &mut CacheAccount,
        written_index: u64,
        key: &Key,
        content: RowUpdate,
        get_write_position: impl FnOnce(Option<&mut Slot>) -> u32,
    ) -> u64 {
        let (new_bytes, is_live) = (get_slot_bytes(key, &content), !content.is_deletion());
        if is_live {
            self.gaps.record_write(key);
        }
        let mut slot = Slot { is_referenced: is_live, content, written_index, write_position: 0 };
        let hash = self.slots.hash_key(key);
        let (old_bytes, old_index) = match self.slots.find_slot(hash, key) {
            Some(position) => {
                let old_slot = self.slots.get_slot_mut(position);
                let old = (get_slot_bytes(key, &old_slot.content), old_slot.written_index);
                slot.write_position = get_write_position(Some(old_slot));
                *old_slot = slot;
                old
            }
            None => {
                slot.write_position = get_write_position(None);
                self.slots.insert_slot(hash, key.clone(), slot);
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
        if self.unscanned_key_count > MAX_UNSCANNED_KEY_COUNT + self.ordered_keys.len() / 4
            && self.slots.get_unsharded_len() <= MAX_REINDEXED_SLOT_COUNT
        {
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
        self.slots.split_if_large();
        let mut remaining_count = slot_count.min(self.slots.get_unsharded_len());
        // The second bound ends the sweep of an empty table.
        for _ in 0..2 * remaining_count {
            let Some((key, slot)) = self.slots.get_entry_mut(self.clock_hand) else {
                if account.byte_count > account.max_bytes {
                    self.slots.shrink_shard(self.clock_hand.0);
                }
                self.clock_hand = self.slots.get_next_shard_start(self.clock_hand);
                continue;
            };
            if remaining_count == 0 {
                return;
            }
            remaining_count -= 1;
            let is_evictable = slot.written_index <= self.checkpointed_index
                && (slot.content.is_deletion() || account.byte_count > account.max_bytes)
                && !key.is_in(KeySpace::ClassCount);
            if is_evictable && !mem::take(&mut slot.is_referenced) {
                let (key, slot) = self.slots.remove_slot(self.clock_hand);
                self.adjust_byte_count(account, get_slot_bytes(&key, &slot.content), 0);
                if self.scanned_spaces.contains(&get_space(&key)) {
                    self.ordered_keys.remove(&key);
                }
            }
            self.clock_hand.1 += 1;
        }
    }

    /// Fails with the part of `scan` from the first row that `store` has not cached.
    pub fn scan_page(&mut self, store: &dyn RowReader, scan: &Scan, max_bytes: usize) -> Result<ScanPage, Box<Scan>> {
        let mut page = ScanPage::default();
        if scan.range.is_empty() || scan.limit == 0 {
            return Ok(page);
        }
        let commit_range = CommitRows::get_key_range();
        let mut push_row = |key, row| page.push_row(key, row, scan.limit, max_bytes);
        let remaining_range = match &self.commit_rows {
            Some(commit_rows) if scan.range.start < commit_range.end && commit_range.start < scan.range.end => {
                let rows = commit_rows.list_rows(&scan.range);
                self.visit_around_commit_rows(store, scan, rows, &mut push_row)
            }
            _ => self.visit_rows(store, scan, usize::MAX, &mut push_row),
        };
        if let Some(range) = remaining_range {
            return Err(Box::new(Scan { range, limit: scan.limit - page.rows.len() as u32, ..*scan }));
        }
        if !page.is_full && scan.range.start <= commit_range.start && commit_range.end <= scan.range.end {
            self.commit_rows.get_or_insert_with(|| CommitRows::new(&page.rows));
        }
        Ok(page)
    }

    /// Like [`Self::visit_rows`], with the ascending `commit_rows` instead of the slots and stored rows of their key spaces.
    fn visit_around_commit_rows(
        &mut self,
        store: &dyn RowReader,
        scan: &Scan,
        mut commit_rows: Vec<(Key, Row)>,
        visit: RowVisitor,
    ) -> Option<KeyRange> {
        let (commit_range, KeyRange { start, end }) = (CommitRows::get_key_range(), scan.range.clone());
        let mut ranges = [KeyRange { start, end: commit_range.start }, KeyRange { start: commit_range.end, end }];
        if scan.is_reverse {
            ranges.reverse();
            commit_rows.reverse();
        }
        for range in ranges {
            let mut flow = ControlFlow::Continue(());
            let mut visit_row = |key, row| {
                flow = visit(key, row);
                flow
            };
            if !range.is_empty()
                && let Some(remaining) = self.visit_rows(store, &Scan { range, ..*scan }, usize::MAX, &mut visit_row)
            {
                return Some(match scan.is_reverse {
                    true => KeyRange { start: scan.range.start.clone(), ..remaining },
                    false => KeyRange { end: scan.range.end.clone(), ..remaining },
                });
            }
            if flow.is_break() || commit_rows.drain(..).try_for_each(|(key, row)| visit(key, row)).is_break() {
                break;
            }
        }
        None
    }

    /// Passes the live rows of the range of `scan` to `visit`. It stops after `max_row_count` rows, live or deleted. It also
    /// stops at rows that `store` has not cached, and then returns the rest of the range.
    fn visit_rows(
        &mut self,
        store: &dyn RowReader,
        scan: &Scan,
        mut max_row_count: usize,
        visit: RowVisitor,
    ) -> Option<KeyRange> {
        self.index_spaces(&scan.range);
        let mut remaining_range = None;
        let visit_source = |range: &KeyRange, visit: RowVisitor| {
            if remaining_range.is_some() {
                return ControlFlow::Break(());
            }
            let mut keys = self.ordered_keys.range::<Key, _>(&range.start..&range.end);
            let keys = std::iter::from_fn(|| if scan.is_reverse { keys.next_back() } else { keys.next() });
            let updates = keys.map(|key| (key, &self.slots.get(key).expect("an indexed key has a slot").content));
            let mut last_key = None;
            let result = visit_overlaid_rows((store, self.store_id), range, scan.is_reverse, updates, |key, row| {
                (max_row_count, last_key) = (max_row_count.saturating_sub(1), Some(key.clone()));
                if max_row_count == 0 { ControlFlow::Break(()) } else { visit(key, row) }
            });
            expect_readable_if_cached(result).unwrap_or_else(|| {
                let remaining = remaining_range.insert(scan.range.clone());
                match scan.is_reverse {
                    true => remaining.end = last_key.unwrap_or_else(|| range.end.clone()),
                    false => remaining.start = last_key.unwrap_or_else(|| range.start.clone()),
                }
                ControlFlow::Break(())
            })
        };
        self.gaps.visit_live_rows(scan.range.clone(), scan.is_reverse, visit_source, visit);
        remaining_range
    }

    fn index_spaces(&mut self, range: &KeyRange) {
        self.unscanned_key_count = 0;
        let last_space = get_space(&range.end) - u8::from(range.end.len() == 1 && range.end[0] > 0);
        let indexed_count = self.scanned_spaces.len();
        for space in get_space(&range.start)..=last_space {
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
}

fn get_space(key: &Key) -> u8 {
    key.first().copied().unwrap_or(0)
}

fn get_slot_bytes(key: &Key, content: &RowUpdate) -> usize {
    SLOT_OVERHEAD_BYTES + key.len() + content.get_byte_count()
}
