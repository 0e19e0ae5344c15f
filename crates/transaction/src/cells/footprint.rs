//! The reads and writes of a transaction in one timeline. The same value defines its locks.
//!
//! Reads are validated by content. If the cells that a transaction read hold the same values while it has their locks,
//! then executing it at that moment would give the same result, whatever happened to them in between.

use std::{borrow::Cow, cmp::Ordering, collections::BTreeMap, ops::Deref, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{
    Bounds, CellValue, Key, KeyRange, Message, Row, TimelineId, TurnRecord, decode_counter, encode_counter,
};

use crate::outcomes::OutcomeWrite;

pub(crate) type Footprints = BTreeMap<TimelineId, Arc<Footprint>>;

/// An object's header and three fields.
const INITIAL_CELL_CAPACITY: usize = 4;

/// A collision-resistant hash of a sequence of byte strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Digest(pub [u8; 16]);

impl Digest {
    pub fn compute(parts: impl IntoIterator<Item = Option<impl Deref<Target = [u8]>>>) -> Self {
        let mut input = Vec::with_capacity(256);
        for part in parts {
            let part = part.as_deref();
            input.extend_from_slice(&part.map_or(u32::MAX, |bytes| bytes.len() as u32).to_le_bytes());
            input.extend_from_slice(part.unwrap_or_default());
        }
        Self(*blake3::hash(&input).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn from_rows<'a>(rows: impl IntoIterator<Item = &'a (Key, Row)>) -> Self {
        Self::compute(rows.into_iter().flat_map(|(key, row)| [Some(Cow::Borrowed(&**key)), Some(row.to_bytes())]))
    }
}

/// A sequence of additions to a counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Addition {
    pub delta: i64,
    /// The extremes of the running sum, which starts at 0.
    pub lowest: i64,
    pub highest: i64,
    pub bounds: Option<Bounds>,
}

impl Addition {
    pub fn new(delta: i64, bounds: Option<Bounds>) -> Self {
        Self { delta, lowest: delta.min(0), highest: delta.max(0), bounds }
    }

    /// The result has bounds only if both have the same, because the bounds of one say nothing of the other's sums.
    pub fn followed_by(self, next: Self) -> Self {
        Self {
            delta: self.delta.wrapping_add(next.delta),
            lowest: self.lowest.min(self.delta.saturating_add(next.lowest)),
            highest: self.highest.max(self.delta.saturating_add(next.highest)),
            bounds: self.bounds.filter(|_| self.bounds == next.bounds),
        }
    }

    /// Returns true if no running sum leaves the bounds, for any start between `lowest_value` and `highest_value`. A
    /// sum that only moves towards the bounds is allowed.
    pub fn fits(&self, lowest_value: i64, highest_value: i64) -> bool {
        self.bounds.is_none_or(|bounds| {
            (self.lowest == 0 || lowest_value.saturating_add(self.lowest) >= bounds.min)
                && (self.highest == 0 || highest_value.saturating_add(self.highest) <= bounds.max)
        })
    }

    pub fn apply(&self, cell: Option<&[u8]>) -> CellValue {
        CellValue::copy_from_slice(&self.compute_sum(cell))
    }

    fn compute_sum(&self, cell: Option<&[u8]>) -> [u8; 8] {
        encode_counter(decode_counter(cell).wrapping_add(self.delta))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Write {
    #[default]
    None,
    /// Takes the exclusive lock and changes nothing.
    Lock,
    Put(Option<CellValue>),
    Add(Addition),
}

impl Write {
    pub fn is_bounded(&self) -> bool {
        matches!(self, Self::Add(addition) if addition.bounds.is_some())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CellFootprint {
    pub column: Key,
    pub is_read: bool,
    pub write: Write,
}

impl CellFootprint {
    fn is_written(&self) -> bool {
        !matches!(self.write, Write::None)
    }

    pub fn is_changed(&self) -> bool {
        matches!(self.write, Write::Put(_) | Write::Add(_))
    }

    pub fn is_exclusive(&self) -> bool {
        matches!(self.write, Write::Lock | Write::Put(_))
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let blocks = |a: &Self, b: &Self| a.is_exclusive() || (a.is_written() && b.is_read);
        blocks(self, other) || blocks(other, self)
    }

    /// Returns true if another transaction that does the same conflicts with this one.
    pub fn is_self_conflicting(&self) -> bool {
        self.conflicts_with(self)
    }
}

/// Most names differ in their first byte.
#[inline]
fn compare_columns(first: &[u8], second: &[u8]) -> Ordering {
    first.first().cmp(&second.first()).then_with(|| first.cmp(second))
}

/// What the writes of a row's cells apply to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RowBase {
    #[default]
    Existing,
    Cleared,
    /// The key has never been used.
    New,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowFootprint {
    /// Sorted by column.
    pub cells: Vec<CellFootprint>,
    pub base: RowBase,
    pub is_read_whole: bool,
    /// The digest of what was read. `None` if there is nothing to validate.
    pub version: Option<Digest>,
}

impl RowFootprint {
    pub fn get_cell(&self, column: &[u8]) -> Option<&CellFootprint> {
        self.search_cell(column).ok().map(|index| &self.cells[index])
    }

    pub fn get_or_insert_cell(&mut self, column: &[u8]) -> &mut CellFootprint {
        let index = self.search_cell(column).unwrap_or_else(|index| {
            if self.cells.capacity() == 0 {
                self.cells = Vec::with_capacity(INITIAL_CELL_CAPACITY);
            }
            self.cells.insert(index, CellFootprint { column: column.into(), is_read: false, write: Write::None });
            index
        });
        &mut self.cells[index]
    }

    #[inline]
    fn search_cell(&self, column: &[u8]) -> Result<usize, usize> {
        // Unlike `binary_search_by`, it stops at a match, which is the only comparison that usually needs `memcmp`.
        let (mut start, mut end) = (0, self.cells.len());
        while start < end {
            let middle = start.midpoint(end);
            match compare_columns(&self.cells[middle].column, column) {
                Ordering::Less => start = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => end = middle,
            }
        }
        Err(start)
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.base == RowBase::Existing && !self.is_read_whole
    }

    /// Returns true if the row is locked against readers, even if its content does not change.
    pub fn is_written(&self) -> bool {
        self.base != RowBase::Existing || self.cells.iter().any(CellFootprint::is_written)
    }

    pub fn is_changed(&self) -> bool {
        self.base == RowBase::Cleared || self.cells.iter().any(CellFootprint::is_changed)
    }

    pub fn iter_additions(&self) -> impl Iterator<Item = (&Key, &Addition)> {
        self.cells.iter().filter_map(|cell| match &cell.write {
            Write::Add(addition) => Some((&cell.column, addition)),
            _ => None,
        })
    }

    pub fn compute_version(&self, row: &Row) -> Option<Digest> {
        if self.is_read_whole {
            return Some(Digest::compute([Some(row.to_bytes())]));
        }
        let mut read_cells = self.cells.iter().filter(|cell| cell.is_read).peekable();
        read_cells.peek()?;
        // Both are sorted, so one pass over the row finds every cell.
        let mut columns = row.columns();
        let mut column = columns.next();
        Some(Digest::compute(read_cells.map(|cell| {
            loop {
                let (name, value) = column?;
                match compare_columns(name, &cell.column) {
                    Ordering::Less => column = columns.next(),
                    Ordering::Equal => return Some(value),
                    Ordering::Greater => return None,
                }
            }
        })))
    }

    pub fn apply(&self, row: &Row) -> Row {
        let empty_row = Row::default();
        let row = if self.base == RowBase::Existing { row } else { &empty_row };
        if !self.cells.iter().any(CellFootprint::is_changed) {
            return row.clone();
        }
        let mut sums = SmallVec::<[[u8; 8]; 4]>::new();
        for (column, addition) in self.iter_additions() {
            sums.push(addition.compute_sum(row.get_column(column)));
        }
        let mut sums = sums.iter();
        row.with_changes(self.cells.iter().filter_map(|cell| match &cell.write {
            Write::None | Write::Lock => None,
            Write::Put(value) => Some((&*cell.column, value.as_deref())),
            Write::Add(_) => Some((&*cell.column, sums.next().map(|sum| &sum[..]))),
        }))
    }

    /// Returns the columns on which the locks conflict. It is empty, and not `None`, for a conflict of whole rows.
    pub fn find_conflict(&self, other: &Self) -> Option<Vec<Key>> {
        let blocks = |a: &Self, b: &Self| a.base != RowBase::Existing || (a.is_read_whole && b.is_written());
        let mut columns = Vec::new();
        let (mut left, mut right) = (self.cells.iter().peekable(), other.cells.iter().peekable());
        while let (Some(a), Some(b)) = (left.peek(), right.peek()) {
            let order = a.column.cmp(&b.column);
            if order == Ordering::Equal && a.conflicts_with(b) {
                columns.push(a.column.clone());
            }
            if order == Ordering::Less {
                left.next()
            } else {
                right.next()
            };
        }
        (!columns.is_empty() || blocks(self, other) || blocks(other, self)).then_some(columns)
    }

    pub fn is_read(&self) -> bool {
        self.is_read_whole || self.cells.iter().any(|cell| cell.is_read)
    }

    /// When an addition loses its bounds, by an overwrite or by an addition with other bounds, its success still depends
    /// on the cell, which therefore counts as read.
    pub fn write_cell(&mut self, column: &[u8], write: Write) {
        let is_detached = self.base != RowBase::Existing;
        let cell = self.get_or_insert_cell(column);
        cell.write = match (std::mem::take(&mut cell.write), write) {
            (earlier, Write::None) | (earlier @ Write::Put(_), Write::Lock) => earlier,
            (Write::Add(earlier), Write::Add(later)) => {
                cell.is_read |= earlier.bounds != later.bounds;
                Write::Add(earlier.followed_by(later))
            }
            (Write::Put(value), Write::Add(addition)) => Write::Put(Some(addition.apply(value.as_deref()))),
            (_, Write::Add(addition)) if is_detached => Write::Put(Some(addition.apply(None))),
            (earlier, later) => {
                cell.is_read |= earlier.is_bounded();
                later
            }
        };
    }

    pub fn clear_cells(&mut self) {
        for cell in &mut self.cells {
            cell.is_read |= std::mem::take(&mut cell.write).is_bounded();
        }
        self.cells.retain(|cell| cell.is_read);
        if self.base == RowBase::Existing {
            self.base = RowBase::Cleared;
        }
    }

    /// Adds the locks and the writes of a transaction that has executed on the result of these.
    pub fn append(&mut self, later: Self) {
        if self.is_empty() {
            *self = later;
            return;
        }
        self.is_read_whole |= later.is_read_whole;
        if later.base != RowBase::Existing {
            self.clear_cells();
        }
        for CellFootprint { column, is_read, write } in later.cells {
            self.get_or_insert_cell(&column).is_read |= is_read;
            self.write_cell(&column, write);
        }
    }

    /// Returns the same locks without the values. If `is_exact`, counters and the row's size are also locked against other additions.
    pub fn to_lock_set(&self, is_exact: bool) -> Self {
        let strip = |cell: &CellFootprint| {
            let write = match cell.write {
                Write::None if is_exact && *cell.column == *super::SIZE_COLUMN => Write::Lock,
                Write::None => Write::None,
                Write::Add(_) if !is_exact => Write::Add(Addition::default()),
                _ => Write::Lock,
            };
            CellFootprint { column: cell.column.clone(), is_read: cell.is_read, write }
        };
        Self { cells: self.cells.iter().map(strip).collect(), version: None, ..*self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ScanRead {
    /// The part of the requested range that the result depends on, gaps included.
    pub range: KeyRange,
    pub row_count: u32,
    /// The digest of the rows in ascending order.
    pub version: Digest,
}

/// `due_ms` is a wall time. The first two variants have the layout of the `Option<u64>` that earlier releases stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Schedule {
    Immediate,
    Timer { due_ms: u64 },
    CancellableTimer { due_ms: u64, handle: Box<Key> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sending {
    pub message: Message,
    pub schedule: Schedule,
    /// A full outbox refuses only calls. Two handlers that were refused would each block the other's channel forever.
    pub is_from_call: bool,
    /// Implies `is_from_call`. It is neither sent nor stored, so a participant on another node sees the message of a call.
    #[serde(skip)]
    pub is_from_backfill: bool,
}

impl Sending {
    /// [`crate::claim::Claim::record_verdict`] sets the origin.
    pub fn new(message: Message, schedule: Schedule) -> Self {
        Self { message, schedule, is_from_call: false, is_from_backfill: false }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    /// Sorted by key.
    pub rows: Vec<(Key, RowFootprint)>,
    pub scans: Vec<ScanRead>,
    pub sends: Vec<Sending>,
    /// Each requires that the id has no outcome. Its lock is a row in `rows`.
    pub outcomes: SmallVec<[OutcomeWrite; 1]>,
    /// Their timestamps are set at commit.
    pub turns: SmallVec<[TurnRecord; 1]>,
}

impl Footprint {
    pub fn get_row(&self, key: &Key) -> Option<&RowFootprint> {
        self.rows.binary_search_by(|(other, _)| other.cmp(key)).ok().map(|index| &self.rows[index].1)
    }

    /// Iterates over the destination of each message that is not a timer.
    pub fn iter_destinations(&self) -> impl Iterator<Item = TimelineId> {
        self.sends
            .iter()
            .filter(|sending| sending.schedule == Schedule::Immediate)
            .map(|sending| sending.message.target.timeline)
    }

    pub fn to_lock_set(&self, is_exact: impl Fn(&Key) -> bool) -> Self {
        let rows = self.rows.iter().map(|(key, row)| (key.clone(), row.to_lock_set(is_exact(key)))).collect();
        Self { rows, scans: self.scans.clone(), ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};
    use vatline_model::{KeySpace, RowAddress, SavepointEnd, Turn};

    use super::*;
    use crate::cells::{Fetched, Workspace, WorkspaceTurn};

    /// A delta, the `max` of the counter if it is bounded, and whether a savepoint undoes the addition.
    type Operation = (i64, Option<i64>, bool);

    /// Returns the footprint of `operations` on a cell with `count`, and which of them succeeded.
    fn execute_additions(operations: &[Operation], count: i64) -> (RowFootprint, Vec<bool>) {
        let address = RowAddress { timeline: TimelineId(1), key: Key::new(KeySpace::Entry) };
        let (mut workspace, mut source) = (Workspace::default(), Fetched::default());
        source.rows.insert(address.clone(), Row::from_value(&encode_counter(count)));
        let mut turn = WorkspaceTurn {
            workspace: &mut workspace,
            source: &mut source,
            wall_time_ms: 0,
            root_object: None,
            is_message: false,
        };
        let add_delta = |&(delta, max, is_undone): &Operation| {
            turn.create_savepoint();
            let result = turn.add_to_cell(&address, b"", delta, max.map(|max| Bounds { min: 0, max }));
            turn.end_savepoint(if is_undone { SavepointEnd::RollBack } else { SavepointEnd::Release });
            result.is_ok()
        };
        let results = operations.iter().map(add_delta).collect();
        let footprints = workspace.into_footprints();
        let row = footprints.get(&address.timeline).and_then(|footprint| footprint.get_row(&address.key));
        (row.cloned().unwrap_or_default(), results)
    }

    fn passes_validation(footprint: &RowFootprint, count: i64) -> bool {
        footprint.version == footprint.compute_version(&Row::from_value(&encode_counter(count)))
            && footprint.iter_additions().all(|(_, addition)| addition.fits(count, count))
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(4000) })]

        #[test]
        fn additions_with_different_bounds_pass_validation_on_the_count_that_they_ran_on(
            operations in vec((-4..9i64, proptest::sample::select(&[None, Some(5), Some(12)][..]), any::<bool>()), 1..5),
            [count, other_count] in proptest::array::uniform2(0..6i64),
        ) {
            let (footprint, results) = execute_additions(&operations, count);
            prop_assert!(passes_validation(&footprint, count), "footprint={footprint:?}");
            prop_assert!(!passes_validation(&footprint, other_count) || execute_additions(&operations, other_count).1 == results);
        }
    }
}
