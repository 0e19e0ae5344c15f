//! Notices which rows transactions conflict on. A row is hot while they keep doing so.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{Key, KeySpace, Now, Row, RowAddress, TimelineId, admin::transaction::ContendedCell};

use crate::{
    Settings,
    cells::RowWork,
    wire::{Advice, HotRow},
};

/// Conflicts count towards heat if each follows the last within this time.
const CONFLICT_WINDOW: Duration = Duration::from_millis(100);
/// A hot row cools after this time without a conflict.
const COOLING_TIME: Duration = Duration::from_millis(500);
const REPORTED_TIME: Duration = Duration::from_secs(60);
const MAX_TRACKED_ROWS: usize = 64;
const MAX_COPIED_ROW_BYTES: usize = 2048;

#[derive(Debug, Default)]
struct Heat {
    columns: Vec<Key>,
    /// The number of conflicts since the last pause.
    streak: u32,
    is_hot: bool,
    total_count: u64,
    updated_at: Duration,
    reserving_until: Duration,
    /// See [`Advice::queue`], with its expiry.
    queue: Option<(RowAddress, Duration)>,
}

impl Heat {
    fn is_hot_at(&self, now: Now) -> bool {
        self.is_hot && now.monotonic <= self.updated_at + COOLING_TIME
    }
    fn get_advice(&self, now: Now) -> Advice {
        let queue = self.queue.as_ref().filter(|(_, expiry)| now.monotonic < *expiry).map(|(queue, _)| queue.clone());
        Advice { is_reserving: now.monotonic < self.reserving_until, queue }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Contention {
    rows: BTreeMap<Key, Heat>,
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
            return self.get_heat(now, key).is_some();
        }
        if self.rows.len() >= MAX_TRACKED_ROWS && !self.rows.contains_key(key) {
            let coldest = self.rows.iter().min_by_key(|(_, heat)| heat.updated_at).map(|(key, _)| key.clone());
            self.rows.remove(&coldest.expect("the map is full"));
        }
        let heat = self.rows.entry(key.clone()).or_default();
        if now.monotonic > heat.updated_at + if heat.is_hot { COOLING_TIME } else { CONFLICT_WINDOW } {
            *heat = Heat { total_count: heat.total_count, ..Heat::default() };
        }
        for column in columns {
            if !heat.columns.contains(&column) {
                heat.columns.push(column);
            }
        }
        heat.streak = heat.streak.saturating_add(1);
        heat.is_hot = heat.streak >= settings.hot_conflict_count;
        heat.total_count += 1;
        heat.updated_at = now.monotonic;
        heat.is_hot
    }

    /// Records that transactions on `key` met in a queue, which would have been a conflict without it. `lower_queue` is
    /// that queue if it belongs to a lower row.
    pub fn record_queueing(&mut self, now: Now, key: &Key, lower_queue: Option<&RowAddress>) {
        if let Some(heat) = self.rows.get_mut(key) {
            heat.total_count += 1;
            heat.updated_at = now.monotonic;
            if let Some(queue) =
                lower_queue.filter(|&queue| heat.get_advice(now).queue.is_none_or(|current| *queue <= current))
            {
                heat.queue = Some((queue.clone(), now.monotonic + COOLING_TIME));
            }
        }
    }

    /// Asks members to reserve their other cells for the next second.
    pub fn require_reservations(&mut self, now: Now, key: &Key) {
        if let Some(heat) = self.rows.get_mut(key) {
            heat.reserving_until = now.monotonic + Duration::from_secs(1);
        }
    }

    pub fn has_hot_rows(&self, now: Now) -> bool {
        self.rows.values().any(|heat| heat.is_hot_at(now))
    }

    /// Returns `None` unless `row` uses hot columns of `key`.
    pub fn find_hot(&self, now: Now, key: &Key, row: &RowWork) -> Option<Advice> {
        let heat = self.get_heat(now, key).filter(|heat| touches_columns(row, &heat.columns))?;
        Some(heat.get_advice(now))
    }

    pub fn describe_hot_row(&self, now: Now, key: &Key, row: &Row) -> Option<HotRow> {
        self.get_heat(now, key).map(|heat| HotRow {
            key: key.clone(),
            columns: heat.columns.clone(),
            row: (row.as_bytes().len() <= MAX_COPIED_ROW_BYTES).then(|| row.clone()),
            advice: heat.get_advice(now),
        })
    }

    pub fn list_cells(&self, now: Now, timeline: TimelineId) -> impl Iterator<Item = ContendedCell> {
        let recent = self.rows.iter().filter(move |(_, heat)| now.monotonic < heat.updated_at + REPORTED_TIME);
        recent.flat_map(move |(key, heat)| {
            let object: String = key.iter().skip(1).take(12).map(|byte| format!("{byte:02x}")).collect();
            heat.columns.iter().map(move |column| ContendedCell {
                timeline,
                object: object.clone(),
                field: describe_column(column),
                transaction_count: heat.total_count,
            })
        })
    }

    fn get_heat(&self, now: Now, key: &Key) -> Option<&Heat> {
        self.rows.get(key).filter(|heat| heat.is_hot_at(now))
    }
}
