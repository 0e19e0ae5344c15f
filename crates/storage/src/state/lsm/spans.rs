//! Spares a scan the block of a large row that follows its range.
//!
//! A table finds the end of a range by loading the block with the next key. A block holds whole rows, and one with a large row
//! does not fit the block cache, so each scan of the keys before that row would read megabytes.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Mutex,
};

use lsm_tree::{InternalValue, Slice};

use super::{DATA_BLOCK_BYTES, NOT_POISONED};

pub(super) const MIN_LARGE_ROW_BYTES: usize = 256 << 10;

/// The keys of a run between one of its entries and a large row in the same or the next block.
struct Span {
    /// Excluded. It is empty if the run has no earlier entry.
    previous_key: Slice,
    /// Copies, because an entry keeps its whole block in memory.
    entries: Vec<InternalValue>,
}

/// The spans of one immutable run that slow scans have found, by the key of their large row.
#[derive(Default)]
pub(super) struct Spans(Mutex<BTreeMap<Slice, Span>>);

fn copy_entry(entry: &InternalValue) -> InternalValue {
    let InternalValue { key, value } = entry;
    InternalValue::from_components(Slice::new(&key.user_key), Slice::new(value), key.seqno, key.value_type)
}

impl Spans {
    /// Returns the entries of the run within `range`, if a span contains it.
    pub(super) fn find_entries(&self, range: &Range<Slice>) -> Option<Vec<InternalValue>> {
        let spans = self.0.lock().expect(NOT_POISONED);
        let (_, span) = spans.range::<Slice, _>((Bound::Included(&range.end), Bound::Unbounded)).next()?;
        let entries = span.entries.iter().filter(|entry| range.contains(&entry.key.user_key));
        (span.previous_key < range.start).then(|| entries.cloned().collect())
    }

    /// Adds the span around a key, if it has one. `later_entries` ascend from that key, and `earlier_entries` ascend to it.
    pub(super) fn add_span(
        &self,
        mut earlier_entries: impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>>,
        later_entries: impl Iterator<Item = lsm_tree::Result<InternalValue>>,
    ) -> lsm_tree::Result<()> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for entry in later_entries {
            let entry = entry?;
            if entry.value.len() >= MIN_LARGE_ROW_BYTES {
                let previous = earlier_entries.next_back().transpose()?;
                let previous_key = previous.map_or_else(Slice::empty, |previous| Slice::new(&previous.key.user_key));
                let span = Span { previous_key, entries };
                self.0.lock().expect(NOT_POISONED).insert(Slice::new(&entry.key.user_key), span);
                break;
            }
            byte_count += entry.key.user_key.len() + entry.value.len();
            if byte_count >= DATA_BLOCK_BYTES as usize {
                break;
            }
            entries.push(copy_entry(&entry));
        }
        Ok(())
    }
}
