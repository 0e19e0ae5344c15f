//! Notices which rows transactions conflict on. A row is hot while they keep doing so, and then names a stream.
//!
//! That is the timeline's own stream, unless the row is used together with the hot rows of an older one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use vatline_commit::stream::Stream;
use vatline_model::{Key, KeySpace, Now, Row, TimelineId, admin::transaction::ContendedCell};

use crate::{
    Settings,
    cells::{Footprint, RowFootprint, SIZE_COLUMN},
    stream::is_preferred,
    wire::HotRow,
};

/// Conflicts count towards `hot_conflict_count` if each follows the last within this time.
const CONFLICT_WINDOW: Duration = Duration::from_millis(100);
/// A row stops being hot after this time without a conflict.
const HOT_TIMEOUT: Duration = Duration::from_millis(500);
/// A row returns to its own timeline's stream after this time without a transaction that needs the other. That also
/// bounds how long it names a lost sequencer.
const ATTRACTION_TIMEOUT: Duration = Duration::from_secs(1);
const REPORTED_TIME: Duration = Duration::from_secs(60);
const MAX_TRACKED_ROWS: usize = 64;
const MAX_COPIED_ROW_BYTES: usize = 2048;

#[derive(Debug, Default)]
struct RowState {
    /// Sorted. The lock of a channel has one for each destination.
    columns: Vec<Key>,
    /// The number of conflicts since the last pause.
    recent_conflict_count: u32,
    is_hot: bool,
    total_count: u64,
    /// The conflicts in the second of `updated_at`, and in the second before.
    counts_by_second: [u64; 2],
    updated_at: Duration,
    /// The stream of another timeline that it has joined, with the time at which it leaves.
    foreign_stream: Option<(Arc<Stream>, Duration)>,
    /// The failed sequencer that it has left, with the time until which late branches must not attract it again.
    failed_sequencer: Option<(TimelineId, Duration)>,
}

impl RowState {
    /// Like `counts_by_second`, for the second of `now`.
    fn get_recent_counts(&self, now: Now) -> [u64; 2] {
        match now.monotonic.as_secs().saturating_sub(self.updated_at.as_secs()) {
            0 => self.counts_by_second,
            1 => [0, self.counts_by_second[0]],
            _ => [0, 0],
        }
    }

    fn is_hot_at(&self, now: Now) -> bool {
        self.is_hot && now.monotonic <= self.updated_at + HOT_TIMEOUT
    }
}

#[derive(Debug, Default)]
pub(crate) struct Contention {
    rows: BTreeMap<Key, RowState>,
    own_stream: Option<Arc<Stream>>,
}

/// Returns true if `row` uses any of `columns`.
pub(crate) fn touches_columns(row: &RowFootprint, columns: &[Key]) -> bool {
    row.is_read_whole || columns.iter().any(|column| row.get_cell(column).is_some())
}

/// A counter's column is its field's name and the byte 0xff. The lock of a channel starts with that byte.
fn describe_column(column: &[u8]) -> String {
    match column {
        [0xff, 0xff, ..] => "(messages)".into(),
        SIZE_COLUMN => "(size)".into(),
        _ => String::from_utf8_lossy(column.strip_suffix(&[0xff]).unwrap_or(column)).into_owned(),
    }
}

impl Contention {
    /// Returns true if the row is now hot.
    pub fn record_conflict(&mut self, settings: &Settings, now: Now, key: &Key, mut columns: Vec<Key>) -> bool {
        if key[0] < KeySpace::Object as u8 || columns.is_empty() {
            return self.get_hot_state(now, key).is_some();
        }
        if self.rows.len() >= MAX_TRACKED_ROWS && !self.rows.contains_key(key) {
            let oldest = self.rows.iter().min_by_key(|(_, state)| state.updated_at).map(|(key, _)| key.clone());
            self.rows.remove(&oldest.expect("the map is full"));
        }
        let state = self.rows.entry(key.clone()).or_default();
        if now.monotonic > state.updated_at + if state.is_hot { HOT_TIMEOUT } else { CONFLICT_WINDOW } {
            let RowState { total_count, counts_by_second, updated_at, .. } = *state;
            *state = RowState { total_count, counts_by_second, updated_at, ..RowState::default() };
        }
        columns.retain(|column| state.columns.binary_search(column).is_err());
        if !columns.is_empty() {
            state.columns.append(&mut columns);
            state.columns.sort();
            state.columns.dedup();
        }
        state.recent_conflict_count = state.recent_conflict_count.saturating_add(1);
        state.is_hot = state.recent_conflict_count >= settings.hot_conflict_count;
        state.total_count += 1;
        state.counts_by_second = state.get_recent_counts(now);
        state.counts_by_second[0] += 1;
        state.updated_at = now.monotonic;
        state.is_hot
    }

    /// Records that a branch of `stream` uses `key`, and shares the locks of `columns` with another.
    pub fn record_branch(
        &mut self,
        settings: &Settings,
        now: Now,
        key: &Key,
        columns: Option<Vec<Key>>,
        stream: &Arc<Stream>,
        is_joint: bool,
    ) {
        let was_hot = self.get_hot_state(now, key).is_some();
        if !columns.map_or(was_hot, |columns| self.record_conflict(settings, now, key, columns)) {
            return;
        }
        let is_kept = self.get_stream(now, &self.rows[key]).is_some_and(|current| is_preferred(current, stream));
        let state = self.rows.get_mut(key).expect("a hot row is tracked");
        let has_failed =
            state.failed_sequencer.is_some_and(|(id, until)| id == stream.sequencer && now.monotonic < until);
        if !is_kept && !has_failed && (is_joint || !was_hot) {
            state.foreign_stream = Some((stream.clone(), now.monotonic + ATTRACTION_TIMEOUT));
        }
    }

    pub fn set_own_stream(&mut self, stream: Option<&Arc<Stream>>) {
        self.own_stream = stream.cloned();
    }

    /// Takes all rows out of the stream of a sequencer that has failed.
    pub fn forget_sequencer(&mut self, sequencer: TimelineId) {
        for state in self.rows.values_mut() {
            if state.foreign_stream.take_if(|(stream, _)| stream.sequencer == sequencer).is_some() {
                state.failed_sequencer = Some((sequencer, state.updated_at + ATTRACTION_TIMEOUT));
            }
        }
    }

    pub fn get_foreign_sequencer(&self, key: &Key) -> Option<TimelineId> {
        Some(self.rows.get(key)?.foreign_stream.as_ref()?.0.sequencer)
    }

    pub fn iter_hot_keys(&self, now: Now) -> impl Iterator<Item = &Key> {
        self.rows.iter().filter(move |(_, state)| state.is_hot_at(now)).map(|(key, _)| key)
    }

    pub fn lacks_stream(&self, now: Now, key: &Key) -> bool {
        self.get_hot_state(now, key).is_some_and(|state| self.get_stream(now, state).is_none())
    }

    /// Returns true if a row of `footprint` belongs to an older stream than `stream`, of another sequencer.
    pub fn is_attracted_elsewhere(&self, now: Now, footprint: &Footprint, stream: &Stream) -> bool {
        let mut streams = footprint.rows.iter().filter_map(|(key, row)| self.find_stream(now, key, row));
        streams.any(|other| other.sequencer != stream.sequencer && is_preferred(other, stream))
    }

    /// Returns `None` unless `row` uses hot columns of `key`.
    pub fn find_stream(&self, now: Now, key: &Key, row: &RowFootprint) -> Option<&Arc<Stream>> {
        self.get_stream(now, self.get_hot_state(now, key).filter(|state| touches_columns(row, &state.columns))?)
    }

    fn get_stream<'a>(&'a self, now: Now, state: &'a RowState) -> Option<&'a Arc<Stream>> {
        let foreign = state.foreign_stream.as_ref().filter(|(_, expiry)| now.monotonic < *expiry);
        foreign.map(|(stream, _)| stream).or(self.own_stream.as_ref())
    }

    pub fn describe_hot_row(&self, now: Now, key: &Key, row: &Row) -> Option<HotRow> {
        let state = self.get_hot_state(now, key)?;
        Some(HotRow {
            key: key.clone(),
            columns: state.columns.clone(),
            row: (row.get_byte_count() <= MAX_COPIED_ROW_BYTES).then(|| row.clone()),
            stream: self.get_stream(now, state)?.clone(),
        })
    }

    /// Lists each field of an object once, with the sum over its rows, such as the entries of a collection.
    pub fn list_cells(&self, now: Now, timeline: TimelineId) -> impl Iterator<Item = ContendedCell> {
        let mut counts: BTreeMap<(String, String), (u64, u64)> = BTreeMap::new();
        for (key, state) in self.rows.iter().filter(|(_, state)| now.monotonic < state.updated_at + REPORTED_TIME) {
            let object: String = key.iter().skip(1).take(12).map(|byte| format!("{byte:02x}")).collect();
            for field in state.columns.iter().map(|column| describe_column(column)).collect::<BTreeSet<_>>() {
                let (total_count, rate) = counts.entry((object.clone(), field)).or_default();
                *total_count += state.total_count;
                *rate += state.get_recent_counts(now)[1];
            }
        }
        counts.into_iter().map(move |((object, field), (transaction_count, transactions_per_second))| ContendedCell {
            timeline,
            object,
            field,
            transaction_count,
            transactions_per_second,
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
    fn conflicts_on_many_channels_record_each_column_once_and_in_order() {
        let (mut contention, now) = (Contention::default(), Now { monotonic: Duration::ZERO, wall: Duration::ZERO });
        let key = Key::new(KeySpace::Object);
        let columns: Vec<_> = (0..20_000_u32).map(|destination| Key::from(&destination.to_be_bytes()[..])).collect();
        for range in [10_000..20_000, 0..15_000] {
            contention.record_conflict(&Settings::default(), now, &key, columns[range].to_vec());
        }
        assert!(contention.rows[&key].columns == columns);
    }

    #[test]
    fn the_rate_of_a_cell_is_that_of_the_last_whole_second() {
        let (mut contention, key) = (Contention::default(), Key::new(KeySpace::Object).with_suffix(&[1; 12]));
        let create_time = |time_ms| Now { monotonic: Duration::from_millis(time_ms), wall: Duration::ZERO };
        for time_ms in [900, 1100, 1200, 1900, 2100] {
            contention.record_conflict(&Settings::default(), create_time(time_ms), &key, vec![Key::default()]);
        }
        let get_rate = |time_ms| {
            contention.list_cells(create_time(time_ms), TimelineId(1)).next().unwrap().transactions_per_second
        };
        assert_eq!([2500, 3500, 4500].map(get_rate), [3, 1, 0]);
    }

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
