//! Notices which rows transactions conflict on. A row is hot while they keep doing so.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_model::{Key, KeySpace, Now, Row, RowAddress, TimelineId, admin::transaction::ContendedCell};

use crate::{
    Settings,
    cells::RowWork,
    wire::{Advice, HotRow},
};

/// Conflicts count towards `hot_conflict_count` if each follows the last within this time.
const CONFLICT_WINDOW: Duration = Duration::from_millis(100);
/// A row stops being hot after this time without a conflict.
const HOT_TIMEOUT: Duration = Duration::from_millis(500);
const REPORTED_TIME: Duration = Duration::from_secs(60);
const MAX_TRACKED_ROWS: usize = 64;
const MAX_COPIED_ROW_BYTES: usize = 2048;

#[derive(Debug, Default)]
struct RowState {
    columns: Vec<Key>,
    /// The number of conflicts since the last pause.
    recent_conflict_count: u32,
    is_hot: bool,
    total_count: u64,
    updated_at: Duration,
    reserving_until: Duration,

    /// See [`Advice::queue`], with its expiry.
    queue: Option<(RowAddress, Duration)>,
}

impl RowState {
    fn is_hot_at(&self, now: Now) -> bool {
        self.is_hot && now.monotonic <= self.updated_at + HOT_TIMEOUT
    }
    fn get_advice(&self, now: Now) -> Advice {
        let queue = self.queue.as_ref().filter(|(_, expiry)| now.monotonic < *expiry).map(|(queue, _)| queue.clone());
        Advice { is_reserving: now.monotonic < self.reserving_until, queue }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Contention {
    rows: BTreeMap<Key, RowState>,
}

/// Returns true if `row` uses any of `columns`.
pub(crate) fn touches_columns(row: &RowWork, columns: &[Key]) -> bool {
    row.is_read_whole || columns.iter().any(|column| row.get_cell(column).is_some())
}

/// A counter's column is its field's name and the byte 0xff. The lock of a channel starts with that byte.
fn describe_column(column: &[u8]) -> String {
    match column {
        [0xff, 0xff, ..] => "(messages)".into(),
        _ => String::from_utf8_lossy(column.strip_suffix(&[0xff]).unwrap_or(column)).into_owned(),
    }
}

impl Contention {
    /// Returns true if the row is now hot.
    pub fn record_conflict(&mut self, settings: &Settings, now: Now, key: &Key, columns: Vec<Key>) -> bool {
        if key[0] < KeySpace::Object as u8 || columns.is_empty() {
            return self.get_hot_state(now, key).is_some();
        }
        if self.rows.len() >= MAX_TRACKED_ROWS && !self.rows.contains_key(key) {
            let oldest = self.rows.iter().min_by_key(|(_, state)| state.updated_at).map(|(key, _)| key.clone());
            self.rows.remove(&oldest.expect("the map is full"));
        }
        let state = self.rows.entry(key.clone()).or_default();
        if now.monotonic > state.updated_at + if state.is_hot { HOT_TIMEOUT } else { CONFLICT_WINDOW } {
            *state = RowState { total_count: state.total_count, ..RowState::default() };
        }
        for column in columns {
            if !state.columns.contains(&column) {
                state.columns.push(column);
            }
        }
        state.recent_conflict_count = state.recent_conflict_count.saturating_add(1);
        state.is_hot = state.recent_conflict_count >= settings.hot_conflict_count;
        state.total_count += 1;
        state.updated_at = now.monotonic;
        state.is_hot
    }

    /// Records that transactions on `key` met in a queue, which would have been a conflict without it. `lower_queue` is
    /// that queue if it belongs to a lower row.
    pub fn record_queueing(&mut self, now: Now, key: &Key, lower_queue: Option<&RowAddress>) {
        if let Some(state) = self.rows.get_mut(key) {
            state.total_count += 1;
            state.updated_at = now.monotonic;
            if let Some(queue) =
                lower_queue.filter(|&queue| state.get_advice(now).queue.is_none_or(|current| *queue <= current))
            {
                state.queue = Some((queue.clone(), now.monotonic + HOT_TIMEOUT));
            }
        }
    }

    /// Asks members to reserve their other cells for the next second.
    pub fn require_reservations(&mut self, now: Now, key: &Key) {
        if let Some(state) = self.rows.get_mut(key) {
            state.reserving_until = now.monotonic + Duration::from_secs(1);
        }
    }

    pub fn has_hot_rows(&self, now: Now) -> bool {
        self.rows.values().any(|state| state.is_hot_at(now))
    }

    /// Returns `None` unless `row` uses hot columns of `key`.
    pub fn find_hot(&self, now: Now, key: &Key, row: &RowWork) -> Option<Advice> {
        let state = self.get_hot_state(now, key).filter(|state| touches_columns(row, &state.columns))?;
        Some(state.get_advice(now))
    }

    /// Returns `None` unless `key` is hot.
    pub fn get_advice(&self, now: Now, key: &Key) -> Option<Advice> {
        self.get_hot_state(now, key).map(|state| state.get_advice(now))
    }

    pub fn describe_hot_row(&self, now: Now, key: &Key, row: &Row) -> Option<HotRow> {
        self.get_hot_state(now, key).map(|state| HotRow {
            key: key.clone(),
            columns: state.columns.clone(),
            row: (row.get_byte_count() <= MAX_COPIED_ROW_BYTES).then(|| row.clone()),
            advice: state.get_advice(now),
        })
    }

    /// Lists each field of an object once, with the sum over its rows, such as the entries of a collection.
    pub fn list_cells(&self, now: Now, timeline: TimelineId) -> impl Iterator<Item = ContendedCell> {
        let mut counts: BTreeMap<(String, String), u64> = BTreeMap::new();
        for (key, state) in self.rows.iter().filter(|(_, state)| now.monotonic < state.updated_at + REPORTED_TIME) {
            let object: String = key.iter().skip(1).take(12).map(|byte| format!("{byte:02x}")).collect();
            for field in state.columns.iter().map(|column| describe_column(column)).collect::<BTreeSet<_>>() {
                *counts.entry((object.clone(), field)).or_default() += state.total_count;
            }
        }
        counts.into_iter().map(move |((object, field), transaction_count)| ContendedCell {
            timeline,
            object,
            field,
            transaction_count,
        })
    }

    fn get_hot_state(&self, now: Now, key: &Key) -> Option<&RowState> {
        self.rows.get(key).filter(|state| state.is_hot_at(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_and_columns_with_the_same_description_are_one_cell() {
        let (mut contention, now) = (Contention::default(), Now { monotonic: Duration::ZERO, wall: Duration::ZERO });
        let object = Key::new(KeySpace::Object).with_suffix(&[1; 12]);
        for entry in [b"a", b"b"] {
            contention.record_conflict(
                &Settings::default(),
                now,
                &object.clone().with_suffix(entry),
                vec![Key::default()],
            );
        }
        let channels = [1, 2].map(|destination| Key::from(&[0xff, 0xff, destination][..]));
        contention.record_conflict(&Settings::default(), now, &object, channels.into());
        let cells: Vec<_> =
            contention.list_cells(now, TimelineId(1)).map(|cell| (cell.field, cell.transaction_count)).collect();
        assert_eq!(cells, [(String::new(), 2), ("(messages)".into(), 1)]);
    }
}
