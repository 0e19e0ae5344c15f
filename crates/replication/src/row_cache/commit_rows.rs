//! All live rows of [`KeySpace::Prepared`] and [`KeySpace::Acceptor`] of one timeline.
//!
//! Each transaction over several timelines inserts such rows, and deletes them a few milliseconds later. A hash table that
//! overlays the state store would keep each deletion until a checkpoint. This list is complete, so it forgets them at once,
//! and no read needs the store.

use std::{cmp::Ordering, collections::VecDeque};

use vatline_model::{Key, KeyRange, KeySpace, Row, prefetch::prefetch_queue_ends};

use crate::entry::WriteBatch;

/// An empty list frees a larger capacity.
const MAX_SPARE_ROW_COUNT: usize = 8;

struct CommitRow {
    key: Key,
    row: Row,
    /// See [`super::Slot`].
    written_index: u64,
    write_position: usize,
}

/// In the order of [`compare_keys`].
pub(super) struct CommitRows(VecDeque<CommitRow>);

/// An attempt's start time follows the key space, so in this order rows enter near the back and leave near the front.
fn compare_keys(left: &Key, right: &Key) -> Ordering {
    (&left[1..], left[0]).cmp(&(&right[1..], right[0]))
}

impl CommitRows {
    #[inline]
    pub fn covers_key(key: &Key) -> bool {
        key.is_in(KeySpace::Prepared) || key.is_in(KeySpace::Acceptor)
    }

    pub fn get_key_range() -> KeyRange {
        KeyRange { start: Key::new(KeySpace::Prepared), end: KeyRange::from_space(KeySpace::Acceptor).end }
    }

    /// `rows` include every live row of [`Self::get_key_range`].
    pub fn new(rows: &[(Key, Row)]) -> Self {
        let rows = rows.iter().filter(|(key, _)| Self::covers_key(key)).cloned();
        let mut rows =
            Vec::from_iter(rows.map(|(key, row)| CommitRow { key, row, written_index: 0, write_position: 0 }));
        rows.sort_unstable_by(|left, right| compare_keys(&left.key, &right.key));
        Self(rows.into())
    }

    pub fn prefetch_ends(&self) {
        prefetch_queue_ends(&self.0);
    }

    fn find_row(&self, key: &Key) -> Result<usize, usize> {
        self.0.binary_search_by(|other| compare_keys(&other.key, key))
    }

    pub fn read_row(&self, key: &Key) -> Row {
        self.find_row(key).map(|position| self.0[position].row.clone()).unwrap_or_default()
    }

    /// Like [`super::RowCache::write_row`].
    pub fn write_row(&mut self, (index, batch): (u64, &mut WriteBatch), key: Key, row: Row) {
        match self.find_row(&key) {
            Ok(position) => {
                let (old, is_deletion) = (&mut self.0[position], row.is_empty());
                let old_row = std::mem::replace(&mut old.row, row.clone());
                if old.written_index == index {
                    batch.replace_write(old.write_position, row);
                } else {
                    (old.written_index, old.write_position) = (index, batch.push_write(key, row, Some(old_row)));
                }
                if is_deletion {
                    self.0.remove(position);
                }
                if self.0.is_empty() {
                    self.0.shrink_to(MAX_SPARE_ROW_COUNT);
                }
            }
            Err(_) if row.is_empty() => {}
            Err(position) => {
                let write_position = batch.push_write(key.clone(), row.clone(), Some(Row::default()));
                self.0.insert(position, CommitRow { key, row, written_index: index, write_position });
            }
        }
    }

    /// Returns the rows of `range` in ascending order.
    pub fn list_rows(&self, range: &KeyRange) -> Vec<(Key, Row)> {
        let select_space = |space| self.0.iter().filter(move |row| row.key.is_in(space) && range.contains(&row.key));
        let rows = select_space(KeySpace::Prepared).chain(select_space(KeySpace::Acceptor));
        rows.map(|row| (row.key.clone(), row.row.clone())).collect()
    }
}
