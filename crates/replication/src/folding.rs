//! Reduces consecutive writes of a timeline to one row per key.

use std::collections::{HashMap, hash_map::Entry};

use foldhash::fast::FixedState;
use vatline_storage::FoldedRow;

use crate::entry::{WriteKind, fold_write};

/// Clearing takes time in proportion to the capacity, which one hot timeline must not set for the rest.
const MAX_RETAINED_KEY_COUNT: usize = 4096;

struct LatestWrite<'a> {
    key: &'a [u8],
    /// The key is absent from the store.
    was_absent: bool,
    row: FoldedRow<'a>,
}

/// Its buffers serve one timeline after another.
pub(crate) struct RowAccumulator<'a> {
    /// The index in `writes` of each key.
    indexes: HashMap<&'a [u8], u32, FixedState>,
    writes: Vec<LatestWrite<'a>>,
    /// The start of a key as an integer, which decides most comparisons, and its index in `writes`.
    order: Vec<(u64, u32)>,
}

fn to_sort_prefix(key: &[u8]) -> u64 {
    u64::from_be_bytes(
        key.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|index| *key.get(index).unwrap_or(&0))),
    )
}

impl<'a> RowAccumulator<'a> {
    pub fn new(hash_seed: u64) -> Self {
        Self { indexes: HashMap::with_hasher(FixedState::with_seed(hash_seed)), writes: Vec::new(), order: Vec::new() }
    }

    /// Returns the effect of `writes` in ascending order of key. It omits a row that they insert and delete.
    pub fn fold_writes(
        &mut self,
        writes: impl Iterator<Item = (WriteKind, &'a [u8], &'a [u8])>,
    ) -> Vec<(&'a [u8], FoldedRow<'a>)> {
        writes.for_each(|(kind, key, value)| self.add_write(kind, key, value));
        let Self { indexes, writes, order } = self;
        let effective = (0..).zip(&*writes).filter(|(_, write)| !(write.was_absent && write.row.is_deletion()));
        order.extend(effective.map(|(index, write)| (to_sort_prefix(write.key), index)));
        let get_key = |index: u32| writes[index as usize].key;
        order.sort_unstable_by(|left, right| left.0.cmp(&right.0).then_with(|| get_key(left.1).cmp(get_key(right.1))));
        let take_row = |(_, index): (u64, u32)| {
            let write = &mut writes[index as usize];
            (write.key, std::mem::take(&mut write.row))
        };
        let rows = order.drain(..).map(take_row).collect();
        writes.clear();
        indexes.clear();
        indexes.shrink_to(MAX_RETAINED_KEY_COUNT);
        rows
    }

    #[inline]
    fn add_write(&mut self, kind: WriteKind, key: &'a [u8], value: &'a [u8]) {
        let create_row = |earlier: Option<FoldedRow>| match kind {
            WriteKind::Patch => FoldedRow::Decoded(fold_write(|| earlier.map(FoldedRow::into_update), kind, value)),
            WriteKind::Put | WriteKind::Insert => FoldedRow::Encoded(value),
        };
        match self.indexes.entry(key) {
            Entry::Occupied(entry) => {
                let row = &mut self.writes[*entry.get() as usize].row;
                *row = create_row(Some(std::mem::take(row)));
            }
            Entry::Vacant(entry) => {
                entry.insert(self.writes.len() as u32);
                self.writes.push(LatestWrite { key, was_absent: kind == WriteKind::Insert, row: create_row(None) });
            }
        }
    }
}
