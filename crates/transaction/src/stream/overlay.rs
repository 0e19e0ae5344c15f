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

use super::write_log::{RowChange, WriteLog};
use crate::cells::{CellFootprint, Footprint, RowBase, Write};

/// The size of the writes above the floor. A vote from before that many bytes is refused.
const MAX_BYTE_COUNT: usize = 32 << 20;
/// About the memory of a row or a cell, apart from its key and value.
const WRITE_OVERHEAD_BYTES: usize = 128;
const TYPICAL_CELL_COUNT: usize = 4;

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
    fn add_change(&mut self, slot: Slot, change: RowChange) {
        self.last_slot = slot;
        match change {
            RowChange::Clear => (self.cleared_at, self.cells) = (Some(slot), Vec::new()),
            RowChange::Put { column, value } => {
                let cell = self.get_or_insert_cell(column);
                cell.last_put = Some((slot, value));
                cell.additions.clear();
            }
            RowChange::Add { column, delta } => {
                let cell = self.get_or_insert_cell(column);
                cell.additions.push_back((slot, cell.sum));
                cell.sum = cell.sum.wrapping_add(delta);
            }
        }
    }

    fn get_or_insert_cell(&mut self, column: Key) -> &mut CellWrites {
        let index = self.cells.binary_search_by(|other| other.column.cmp(&column)).unwrap_or_else(|index| {
            self.cells.reserve_exact(1);
            self.cells.insert(index, CellWrites { column, ..CellWrites::default() });
            index
        });
        &mut self.cells[index]
    }

    fn apply_to_row(&self, mut row: Row, watermark: Slot) -> Row {
        if self.last_slot <= watermark {
            return row;
        }
        if self.cleared_at > Some(watermark) {
            row = Row::default();
        }
        let values: SmallVec<[_; 4]> =
            self.cells.iter().filter_map(|cell| Some((&cell.column, cell.compute_value(&row, watermark)?))).collect();
        row.with_changes(values.iter().map(|(column, value)| (&column[..], value.as_deref())))
    }

    fn has_value(&self) -> bool {
        self.cells.iter().any(|cell| matches!(cell.last_put, Some((_, Some(_)))) || !cell.additions.is_empty())
    }
}

#[derive(Debug, Default)]
pub(super) struct Overlay {
    /// All writes of each row that has been read while its snapshot lacked one. From the first scan on, it has every row.
    rows: FxHashMap<RowAddress, RowWrites>,
    /// The writes of the other rows.
    log: WriteLog,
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
            let changes = row.cells.into_iter().filter_map(|CellFootprint { column, write, .. }| {
                let column_bytes = column.len() + WRITE_OVERHEAD_BYTES;
                let (value_bytes, change) = match write {
                    Write::None | Write::Lock => return None,
                    Write::Put(value) => (value.as_deref().map_or(0, <[u8]>::len), RowChange::Put { column, value }),
                    Write::Add(addition) => (0, RowChange::Add { column, delta: addition.delta }),
                };
                byte_count += column_bytes + value_bytes;
                Some(change)
            });
            let changes = (row.base != RowBase::Existing).then_some(RowChange::Clear).into_iter().chain(changes);
            let address = RowAddress { timeline, key };
            if self.scan_index.is_some() || self.rows.contains_key(&address) {
                self.index_changes(address, changes.map(|change| (slot, change)));
            } else {
                self.log.append_changes(&address, slot, changes);
            }
        }
        self.sizes.push_back((slot.timestamp, byte_count));
        self.byte_count += byte_count;
    }

    /// Adds `changes`, which are in stream order, to `rows`.
    fn index_changes(&mut self, address: RowAddress, changes: impl IntoIterator<Item = (Slot, RowChange)>) {
        let mut changes = changes.into_iter().peekable();
        let Some(&(first_slot, _)) = changes.peek() else { return };
        let indexed_address = self.scan_index.is_some().then(|| address.clone());
        let writes = self.rows.entry(address).or_insert_with_key(|address| {
            self.expiry_queue.push_back((first_slot.timestamp, address.clone()));
            RowWrites::default()
        });
        changes.for_each(|(slot, change)| writes.add_change(slot, change));
        if let Some((index, address)) = self.scan_index.as_mut().zip(indexed_address) {
            if writes.has_value() {
                index.insert(address)
            } else {
                index.remove(&address)
            };
        }
    }

    /// Returns `row` after the writes above `watermark`.
    pub fn apply_writes(&mut self, address: &RowAddress, row: Row, watermark: Slot) -> Row {
        if let Some(writes) = self.rows.get(address) {
            return writes.apply_to_row(row, watermark);
        }
        if self.log.iter_row_records(address, watermark).next().is_none() {
            return row;
        }
        let records = self.log.iter_row_records(address, Slot::default());
        let changes: SmallVec<[_; 4]> = records.map(|record| (record.slot, record.change.clone())).collect();
        self.index_changes(address.clone(), changes.into_iter().rev());
        self.rows[address].apply_to_row(row, watermark)
    }

    fn build_scan_index(&mut self) {
        let mut records = std::mem::take(&mut self.log).into_records();
        records.retain(|record| !self.rows.contains_key(&record.address));
        records.into_iter().for_each(|record| self.index_changes(record.address, [(record.slot, record.change)]));
        let present = self.rows.iter().filter(|(_, writes)| writes.has_value());
        self.scan_index = Some(present.map(|(address, _)| address.clone()).collect());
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
        if self.scan_index.is_none() {
            self.build_scan_index();
        }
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
            let row = match self.rows.get(&address) {
                Some(writes) => writes.apply_to_row(row, watermark),
                None => row,
            };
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
        self.log.trim(floor, max_row_count.saturating_mul(TYPICAL_CELL_COUNT));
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
        assert_eq!(overlay.floor, Timestamp(400 - 127));
        assert_eq!(overlay.log.into_records().len(), 127);
    }

    #[test]
    fn row_that_stays_hot_drops_its_old_cells() {
        let mut overlay = Overlay::default();
        for index in 1..=1000 {
            record_put(&mut overlay, index, 0, index, b"value");
            let key = Key::new(KeySpace::Object).with_suffix(&0_u64.to_be_bytes());
            overlay.apply_writes(&RowAddress { timeline: TimelineId(1), key }, Row::default(), Slot::default());
            overlay.trim(Timestamp(index.saturating_sub(10)), 16);
        }
        assert!((10..=20).contains(&overlay.rows.values().next().unwrap().cells.len()));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn every_snapshot_with_its_later_writes_gives_the_latest_row(
            writes in vec((0..8_u8, 0..3_u8, -5..5_i64), 1..30),
            floor in 0..20_u64,
            [read_index, scan_index] in proptest::array::uniform2(0..45_usize),
        ) {
            let address = RowAddress { timeline: TimelineId(1), key: Key::new(KeySpace::Object) };
            let get_slot = |index: usize| Slot { timestamp: Timestamp(1 + index as u64 / 2), index: index as u32 % 2 };
            let (mut overlay, mut snapshots) = (Overlay::default(), vec![Row::default()]);
            let scan = Scan::forward(vatline_model::KeyRange::from_space(KeySpace::Object), 1);
            for (index, (kind, column, amount)) in writes.into_iter().enumerate() {
                if index == read_index {
                    overlay.apply_writes(&address, Row::default(), get_slot(index / 2));
                }
                if index == scan_index {
                    overlay.scan_rows(address.timeline, &scan, &[], Slot::default());
                }
                let base = if kind == 0 { RowBase::Cleared } else { RowBase::Existing };
                let mut row = RowFootprint { base, ..RowFootprint::default() };
                row.get_or_insert_cell(&[column]).write = match kind {
                    0..=2 => Write::Put(Some(encode_counter(amount)[..].into())),
                    3 => Write::Put(None),
                    _ => Write::Add(Addition::new(amount, None)),
                };
                snapshots.push(row.apply(snapshots.last().unwrap()));
                let footprint = Footprint { rows: vec![(address.key.clone(), row)], ..Footprint::default() };
                // Some of these timelines share the chain of `address` in the log.
                overlay.record_writes(TimelineId(2 + index as u32), footprint.clone(), get_slot(index + 1));
                overlay.record_writes(address.timeline, footprint, get_slot(index + 1));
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
