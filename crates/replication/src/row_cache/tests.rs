use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

/// A store that never discards a deleted row, and counts the rows that are read.
#[derive(Default)]
struct CountingStore {
    rows: BTreeMap<Key, Row>,
    read_count: AtomicUsize,
}

impl RowReader for CountingStore {
    fn get_row(&self, _: TimelineId, key: &Key) -> Result<Row, StorageError> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.rows.get(key).cloned().unwrap_or_default())
    }

    fn visit_rows(
        &self,
        _: TimelineId,
        range: &KeyRange,
        is_reverse: bool,
        visit: RowVisitor,
    ) -> Result<(), StorageError> {
        let mut rows = self.rows.range(&range.start..&range.end);
        let _ = std::iter::from_fn(|| if is_reverse { rows.next_back() } else { rows.next() }).try_for_each(
            |(key, row)| {
                self.read_count.fetch_add(1, Ordering::Relaxed);
                visit(key.clone(), row.clone())
            },
        );
        Ok(())
    }
}

struct Fixture {
    cache: RowCache,
    account: CacheAccount,
    store: CountingStore,
    /// Includes the deleted rows.
    expected_rows: BTreeMap<Key, Row>,
    last_index: u64,
}

fn create_key(number: u32) -> Key {
    Key::new(KeySpace::Entry).with_suffix(&number.to_be_bytes())
}

impl Fixture {
    fn new() -> Self {
        let (account, store, expected_rows) = Default::default();
        Self { cache: RowCache::new(TimelineId(1), 0, 0), account, store, expected_rows, last_index: 0 }
    }

    fn write_row(&mut self, number: u32, is_live: bool) {
        self.last_index += 1;
        let row = if is_live { Row::from_value(&self.last_index.to_le_bytes()) } else { Row::default() };
        self.expected_rows.insert(create_key(number), row.clone());
        let batch = (self.last_index, &mut WriteBatch::default());
        self.cache.write_row(&self.store, &mut self.account, batch, create_key(number), row, false);
    }

    /// Checkpoints the write at once, so that the store counts every row that a scan passes.
    fn write_stored_row(&mut self, number: u32, is_live: bool) {
        self.write_row(number, is_live);
        self.store.rows.insert(create_key(number), self.expected_rows[&create_key(number)].clone());
        self.cache.checkpointed_index = self.last_index;
    }

    /// Checks the result of a scan, and returns the number of stored rows that it read.
    fn check_scan(&mut self, start: u32, end: u32, limit: u32, is_reverse: bool) -> usize {
        let scan = Scan { range: KeyRange { start: create_key(start), end: create_key(end) }, limit, is_reverse };
        let rows = self.expected_rows.range(&scan.range.start..&scan.range.end).filter(|(_, row)| !row.is_empty());
        let mut expected: Vec<_> = rows.map(|(key, row)| (key.clone(), row.clone())).collect();
        if is_reverse {
            expected.reverse();
        }
        expected.truncate(limit as usize);
        self.store.read_count.store(0, Ordering::Relaxed);
        assert_eq!(self.cache.scan_page(&self.store, &scan, usize::MAX).unwrap().rows, expected, "scan={scan:?}");
        self.store.read_count.load(Ordering::Relaxed)
    }
}

#[test]
fn scans_match_an_ordered_map() {
    for seed in 0..60 {
        let (mut fixture, mut rng) = (Fixture::new(), SmallRng::seed_from_u64(seed));
        for _ in 0..400 {
            let start = rng.random_range(0..600);
            let end = start + rng.random_range(1..400);
            match rng.random_range(0..20) {
                0 => {
                    fixture.store.rows = fixture.expected_rows.clone();
                    fixture.cache.checkpointed_index = fixture.last_index;
                }
                1 => (start..end).for_each(|number| fixture.write_row(number, true)),
                2..5 => (start..end).for_each(|number| fixture.write_row(number, false)),
                5..11 => fixture.write_row(start, rng.random()),
                _ => _ = fixture.check_scan(start, end, 1 << rng.random_range(0..8), rng.random()),
            }
        }
    }
}

#[test]
fn a_scan_reads_a_bounded_number_of_deleted_rows() {
    const ROW_COUNT: u32 = 20_000;
    for (is_deletion_reversed, is_reverse) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new();
        (0..ROW_COUNT).for_each(|number| fixture.write_stored_row(number, true));
        for number in 0..ROW_COUNT {
            fixture.write_stored_row(if is_deletion_reversed { ROW_COUNT - 1 - number } else { number }, false);
        }
        assert!(fixture.check_scan(0, u32::MAX, 1, is_reverse) <= DELETIONS_PER_GAP_SEARCH as usize);
        // A queue after the deleted rows, and then one that reuses their keys.
        for number in (ROW_COUNT..ROW_COUNT + 300).chain(0..300) {
            for is_live in [true, false] {
                fixture.write_stored_row(number, is_live);
                let read_count = fixture.check_scan(0, u32::MAX, 2, is_reverse);
                assert!(read_count <= 128, "number={number}, read_count={read_count}");
            }
        }
    }
}

#[test]
fn a_new_leader_reads_a_patched_row_only_when_it_is_used() {
    let (mut fixture, key) = (Fixture::new(), create_key(1));
    let old_row = Row::from_value(&[7; 100_000]);
    let new_row = old_row.with_changes([(&b"count"[..], Some(&b"1"[..]))]);
    let (mut batch, mut entry) = (WriteBatch::default(), Vec::new());
    batch.push_write(key.clone(), new_row.clone(), Some(old_row.clone()));
    batch.encode_and_clear(&mut entry);
    fixture.store.rows.insert(key.clone(), old_row);
    fixture.expected_rows.insert(key.clone(), new_row.clone());

    for (kind, key, value) in crate::entry::decode_writes(&entry) {
        fixture.cache.replay_write(&mut fixture.account, 1, kind, key, value);
    }
    assert!(entry.len() < 100 && fixture.account.byte_count < 1000);
    assert_eq!(fixture.store.read_count.load(Ordering::Relaxed), 0);
    fixture.check_scan(0, 2, 1, false);
    assert_eq!(fixture.cache.read_row(|| &fixture.store, &mut fixture.account, &key), Some(new_row));
}

#[test]
fn commit_rows_match_the_logged_writes_and_take_no_slots() {
    let spaces = [KeySpace::TurnEpoch, KeySpace::Prepared, KeySpace::Acceptor, KeySpace::Channel];
    for seed in 0..60 {
        let (mut fixture, mut rng) = (Fixture::new(), SmallRng::seed_from_u64(seed));
        let draw_key =
            |rng: &mut SmallRng| Key::new(spaces[rng.random_range(0..4)]).with_suffix(&[rng.random_range(0..6)]);
        let (mut batch, mut entries, mut slot_count) = (WriteBatch::default(), Vec::new(), None);
        let Fixture { cache, account, store, expected_rows, last_index } = &mut fixture;
        for step in 0..600_u32 {
            if step == 200 {
                let range = KeyRange { start: Key::new(KeySpace::Prepared), end: Key::new(KeySpace::Timer) };
                cache.scan_page(store, &Scan::forward(range, u32::MAX), usize::MAX).unwrap();
            }
            let key = draw_key(&mut rng);
            match rng.random_range(0..20) {
                0..3 => {
                    let mut entry = Vec::new();
                    batch.encode_and_clear(&mut entry);
                    entries.push(entry);
                    *last_index += 1;
                }
                3 => {
                    let writes = entries.iter().flat_map(|entry| crate::entry::decode_writes(entry));
                    for (key, row) in crate::folding::RowAccumulator::new(seed).fold_writes(writes) {
                        let row = row.into_update().into_row(|| store.get_row(TimelineId(1), &key.into()));
                        store.rows.insert(key.into(), row.unwrap());
                    }
                    (cache.checkpointed_index, entries) = (*last_index, Vec::new());
                    if batch.get_write_count() == 0 {
                        let is_live = |(_, row): &(&Key, &Row)| !row.is_empty();
                        assert!(
                            store.rows.iter().filter(is_live).eq(expected_rows.iter().filter(is_live)),
                            "seed={seed}"
                        );
                    }
                }
                4..7 => {
                    let (end, limit) = (draw_key(&mut rng), 1 << rng.random_range(0..6));
                    let scan = Scan { range: KeyRange { start: key, end }, limit, is_reverse: rng.random() };
                    let rows = expected_rows.iter().filter(|(key, row)| scan.range.contains(key) && !row.is_empty());
                    let mut expected = Vec::from_iter(rows.map(|(key, row)| (key.clone(), row.clone())));
                    if scan.is_reverse {
                        expected.reverse();
                    }
                    expected.truncate(limit as usize);
                    assert_eq!(cache.scan_page(store, &scan, usize::MAX).unwrap().rows, expected, "seed={seed}");
                }
                7..10 => {
                    let expected = expected_rows.get(&key).cloned().unwrap_or_default();
                    assert_eq!(cache.read_row(|| store, account, &key), Some(expected), "seed={seed}");
                }
                _ => {
                    let row = if rng.random() { Row::from_value(&step.to_le_bytes()) } else { Row::default() };
                    expected_rows.insert(key.clone(), row.clone());
                    cache.write_row(store, account, (*last_index + 1, &mut batch), key, row, false);
                }
            }
            if cache.commit_rows.is_some() {
                let new_count = cache.slots.iter().filter(|(key, _)| CommitRows::covers_key(key)).count();
                assert!(slot_count.replace(new_count).is_none_or(|old_count| new_count <= old_count));
            }
        }
        assert!(slot_count.is_some(), "no scan of seed={seed} has covered the commit rows");
    }
}
