//! The recent writes of a stream to other timelines.
//!
//! A branch's snapshot includes the stream's commits up to its watermark. From its vote on, only the stream can change the
//! cells that it has read. So the snapshot plus the later commits is the state at the branch's turn.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_commit::stream::Slot;
use vatline_model::{
    CellValue, Key, KeySpace, Row, RowAddress, Scan, TimelineId, Timestamp, decode_counter, encode_counter,
};

use crate::cells::{Footprint, RowBase, Write};

/// The size of the writes above the floor. A vote from before that many bytes is refused.
const MAX_BYTE_COUNT: usize = 32 << 20;
/// About the memory of a row or a cell, apart from its key and value.
const WRITE_OVERHEAD_BYTES: usize = 128;

/// The writes of one cell, in a form whose reading does not get slower with their number.
#[derive(Debug, Default)]
struct CellWrites {
    column: Key,
    last_put: Option<(Slot, Option<CellValue>)>,
    /// Each addition since `last_put`, with what `sum` was before it.
    additions: VecDeque<(Slot, i64)>,
    sum: i64,
}

impl CellWrites {
    /// Returns the value after the writes above `watermark`, or `None` if there are none.
    fn compute_value(&self, row: &Row, watermark: Slot) -> Option<Option<CellValue>> {
        let put = self.last_put.as_ref().filter(|(slot, _)| *slot > watermark).map(|(_, value)| value);
        let first_index = self.additions.partition_point(|(slot, _)| *slot <= watermark);
        let Some((_, earlier_sum)) = self.additions.get(first_index) else { return put.cloned() };
        let base = decode_counter(put.map_or_else(|| row.get_column(&self.column), Option::as_deref));
        Some(Some(encode_counter(base.wrapping_add(self.sum.wrapping_sub(*earlier_sum)))[..].into()))
    }
}

#[derive(Debug, Default)]
struct RowWrites {
    last_slot: Slot,
    cleared_at: Option<Slot>,
    /// Those since `cleared_at`, sorted by column.
    cells: Vec<CellWrites>,
}

impl RowWrites {
    fn has_value(&self) -> bool {
        self.cells.iter().any(|cell| matches!(cell.last_put, Some((_, Some(_)))) || !cell.additions.is_empty())
    }
}

#[derive(Debug, Default)]
pub(super) struct Overlay {
    rows: FxHashMap<RowAddress, RowWrites>,
    /// Those of `rows` that a snapshot may lack. It has no deleted row, so scans do not pass over them. `None` until the first scan.
    scan_index: Option<BTreeSet<RowAddress>>,
    /// Each of `rows` once, with a time that is not after its oldest write that is not yet checked for expiry.
    expiry_queue: VecDeque<(Timestamp, RowAddress)>,
    /// Writes up to this timestamp may have been dropped.
    floor: Timestamp,
    /// The timestamp and the size of each recorded footprint above `floor`, in order.
    sizes: VecDeque<(Timestamp, usize)>,
    byte_count: usize,
}

impl Overlay {
    /// Returns true if every write above `watermark` is here.
    pub fn is_complete(&self, watermark: Slot) -> bool {
        watermark.timestamp > self.floor
    }

    pub fn record_writes(&mut self, timeline: TimelineId, footprint: Footprint, slot: Slot) {
        let mut byte_count = 0;
        for (key, row) in footprint.rows {
            // Branches do not share the other rows.
            if key[0] < KeySpace::Object as u8 || !row.is_changed() {
                continue;
            }
            byte_count += key.len() + WRITE_OVERHEAD_BYTES;
            let indexed_address = self.scan_index.is_some().then(|| RowAddress { timeline, key: key.clone() });
            let writes = self.rows.entry(RowAddress { timeline, key }).or_insert_with_key(|address| {
                self.expiry_queue.push_back((slot.timestamp, address.clone()));
                RowWrites::default()
            });
            writes.last_slot = slot;
            if row.base != RowBase::Existing {
                (writes.cleared_at, writes.cells) = (Some(slot), Vec::new());
            }
            for cell in row.cells.into_iter().filter(|cell| cell.is_changed()) {
                byte_count += cell.column.len() + WRITE_OVERHEAD_BYTES;
                let index =
                    writes.cells.binary_search_by(|other| other.column.cmp(&cell.column)).unwrap_or_else(|index| {
                        writes.cells.reserve_exact(1);
                        writes.cells.insert(index, CellWrites { column: cell.column, ..CellWrites::default() });
                        index
                    });
                let written = &mut writes.cells[index];
                if let Write::Put(value) = cell.write {
                    byte_count += value.as_ref().map_or(0, |value| value.len());
                    written.last_put = Some((slot, value));
                    written.additions.clear();
                } else if let Write::Add(addition) = cell.write {
                    written.additions.push_back((slot, written.sum));
                    written.sum = written.sum.wrapping_add(addition.delta);
                }
            }
            if let Some((index, address)) = self.scan_index.as_mut().zip(indexed_address) {
                if writes.has_value() {
                    index.insert(address)
                } else {
                    index.remove(&address)
                };
            }
        }
        self.sizes.push_back((slot.timestamp, byte_count));
        self.byte_count += byte_count;
    }

    /// Returns `row` after the writes above `watermark`.
    pub fn apply_writes(&self, address: &RowAddress, mut row: Row, watermark: Slot) -> Row {
        let Some(writes) = self.rows.get(address).filter(|writes| writes.last_slot > watermark) else { return row };
        if writes.cleared_at > Some(watermark) {
            row = Row::default();
        }
        let values: SmallVec<[_; 4]> =
            writes.cells.iter().filter_map(|cell| Some((&cell.column, cell.compute_value(&row, watermark)?))).collect();
        row.with_changes(values.iter().map(|(column, value)| (&column[..], value.as_deref())))
    }

    /// Returns the result of `scan` on the sorted rows of `snapshot`, after the writes above `watermark`.
    pub fn scan_rows(
        &mut self,
        timeline: TimelineId,
        scan: &Scan,
        snapshot: &[(Key, Row)],
        watermark: Slot,
    ) -> Vec<(Key, Row)> {
        let Scan { range, limit, is_reverse } = scan;
        if range.is_empty() {
            return Vec::new();
        }
        self.scan_index.get_or_insert_with(|| {
            self.rows.iter().filter(|(_, writes)| writes.has_value()).map(|(address, _)| address.clone()).collect()
        });
        let locate = |key: &Key| RowAddress { timeline, key: key.clone() };
        let mut written =
            self.scan_index.iter().flat_map(|index| index.range(locate(&range.start)..locate(&range.end)));
        let [start, end] = [&range.start, &range.end].map(|bound| snapshot.partition_point(|(key, _)| key < bound));
        let mut known = snapshot[start..end].iter();
        let mut written =
            std::iter::from_fn(|| if *is_reverse { written.next_back() } else { written.next() }).peekable();
        let mut known = std::iter::from_fn(|| if *is_reverse { known.next_back() } else { known.next() }).peekable();
        let merged = std::iter::from_fn(|| {
            let keys = known.peek().map(|(key, _)| key).into_iter().chain(written.peek().map(|address| &address.key));
            let address = locate(if *is_reverse { keys.max() } else { keys.min() }?);
            written.next_if(|other| other.key == address.key);
            let row = known.next_if(|(key, _)| *key == address.key).map(|(_, row)| row.clone()).unwrap_or_default();
            let row = self.apply_writes(&address, row, watermark);
            Some((address.key, row))
        });
        merged.filter(|(_, row)| !row.is_empty()).take(*limit as usize).collect()
    }

    /// Drops the writes up to `floor` and those beyond [`MAX_BYTE_COUNT`], in at most `max_row_count` rows.
    pub fn trim(&mut self, floor: Timestamp, max_row_count: usize) {
        self.floor = self.floor.max(floor);
        while let Some((timestamp, byte_count)) =
            self.sizes.pop_front_if(|(timestamp, _)| *timestamp <= self.floor || self.byte_count > MAX_BYTE_COUNT)
        {
            (self.floor, self.byte_count) = (self.floor.max(timestamp), self.byte_count - byte_count);
        }
        let floor = self.floor;
        for _ in 0..max_row_count {
            let Some((_, address)) = self.expiry_queue.pop_front_if(|(timestamp, _)| *timestamp <= floor) else {
                break;
            };
            let writes = self.rows.get_mut(&address).expect("a queued row has writes");
            if writes.last_slot.timestamp <= floor {
                self.rows.remove(&address);
                self.scan_index.iter_mut().for_each(|index| _ = index.remove(&address));
                continue;
            }
            writes.cells.retain_mut(|cell| {
                cell.additions.drain(..cell.additions.partition_point(|(slot, _)| slot.timestamp <= floor));
                cell.last_put.take_if(|(slot, _)| slot.timestamp <= floor);
                cell.last_put.is_some() || !cell.additions.is_empty()
            });
            self.expiry_queue.push_back((writes.last_slot.timestamp, address));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;
    use crate::cells::{Addition, RowFootprint};

    /// Puts `value` into the cell `column` of the row `key_suffix`, at the timestamp `index`.
    fn record_put(overlay: &mut Overlay, index: u64, key_suffix: u64, column: u64, value: &[u8]) {
        let mut row = RowFootprint::default();
        row.get_or_insert_cell(&column.to_be_bytes()).write = Write::Put(Some(value.into()));
        let rows = vec![(Key::new(KeySpace::Object).with_suffix(&key_suffix.to_be_bytes()), row)];
        let slot = Slot { timestamp: Timestamp(index), index: 0 };
        overlay.record_writes(TimelineId(1), Footprint { rows, ..Footprint::default() }, slot);
    }

    #[test]
    fn large_writes_raise_the_floor() {
        let mut overlay = Overlay::default();
        for index in 1..=400 {
            record_put(&mut overlay, index, index, 0, &vec![0; 256 << 10]);
            overlay.trim(Timestamp(0), 16);
        }
        assert_eq!(overlay.rows.len(), 127);
        assert_eq!(overlay.floor, Timestamp(400 - 127));
    }

    #[test]
    fn row_that_stays_hot_drops_its_old_cells() {
        let mut overlay = Overlay::default();
        for index in 1..=1000 {
            record_put(&mut overlay, index, 0, index, b"value");
            overlay.trim(Timestamp(index.saturating_sub(10)), 16);
        }
        assert!(overlay.rows.values().all(|writes| (10..=20).contains(&writes.cells.len())));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn every_snapshot_with_its_later_writes_gives_the_latest_row(
            writes in vec((0..8_u8, 0..3_u8, -5..5_i64), 1..30),
            floor in 0..20_u64,
        ) {
            let address = RowAddress { timeline: TimelineId(1), key: Key::new(KeySpace::Object) };
            let get_slot = |index: usize| Slot { timestamp: Timestamp(1 + index as u64 / 2), index: index as u32 % 2 };
            let (mut overlay, mut snapshots) = (Overlay::default(), vec![Row::default()]);
            let scan = Scan::forward(vatline_model::KeyRange::from_space(KeySpace::Object), 1);
            if floor % 2 == 0 {
                overlay.scan_rows(address.timeline, &scan, &[], Slot::default());
            }
            for (kind, column, amount) in writes {
                let base = if kind == 0 { RowBase::Cleared } else { RowBase::Existing };
                let mut row = RowFootprint { base, ..RowFootprint::default() };
                row.get_or_insert_cell(&[column]).write = match kind {
                    0..=2 => Write::Put(Some(encode_counter(amount)[..].into())),
                    3 => Write::Put(None),
                    _ => Write::Add(Addition::new(amount, None)),
                };
                snapshots.push(row.apply(snapshots.last().unwrap()));
                let footprint = Footprint { rows: vec![(address.key.clone(), row)], ..Footprint::default() };
                overlay.record_writes(address.timeline, footprint, get_slot(snapshots.len() - 1));
            }
            overlay.trim(Timestamp(floor), 10);
            for (index, snapshot) in snapshots.iter().enumerate() {
                prop_assert_eq!(overlay.is_complete(get_slot(index)), index as u64 / 2 >= floor);
                if overlay.is_complete(get_slot(index)) {
                    let row = overlay.apply_writes(&address, snapshot.clone(), get_slot(index));
                    prop_assert_eq!(&row, snapshots.last().unwrap());
                    let list_rows = |row: &Row| Vec::from_iter((!row.is_empty()).then(|| (address.key.clone(), row.clone())));
                    let rows = overlay.scan_rows(address.timeline, &scan, &list_rows(snapshot), get_slot(index));
                    prop_assert_eq!(rows, list_rows(&row));
                }
            }
        }
    }
}
