//! Notices which rows transactions conflict on. A row is hot while they keep doing so, and then names a stream.
//!
//! That is the timeline's own stream, unless calls use the row together with a row that is used more. It then **follows**
//! the stream of that row. So a row never moves one that is used more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use vatline_commit::stream::Stream;
use vatline_model::{Key, KeySpace, Now, Row, TimelineId, admin::transaction::ContendedCell};

use super::StreamedCall;
use crate::{
    Settings,
    cells::{Footprint, RowFootprint, SIZE_COLUMN},
    stream::{StreamChoice, UseRank},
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

#[derive(Debug)]
struct FollowedStream {
    stream: Arc<Stream>,
    /// That of the row with which it has last been used.
    rank: UseRank,
    renewed_at: Duration,
}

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
    hot_timeout: Duration,
    /// Its commits in streams. It is halved in each second.
    use_count: u32,
    used_at: Duration,
    /// See [`UseRank::level`].
    use_level: u8,
    followed: Option<FollowedStream>,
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

    fn count_use(&mut self, now: Now) {
        let second_count = now.monotonic.as_secs().saturating_sub(self.used_at.as_secs()).min(31);
        (self.use_count, self.used_at) = ((self.use_count >> second_count).saturating_add(1), now.monotonic);
        self.use_level = self.use_level.max(self.use_count.ilog2() as u8);
    }

    fn get_followed(&self, now: Now, conflict_pause: Duration) -> Option<&FollowedStream> {
        self.followed.as_ref().filter(|followed| {
            // The news of the other row's level can be late.
            let is_outranked = followed.rank.is_far_below(self.use_level);
            let timeout = if is_outranked { CONFLICT_WINDOW } else { ATTRACTION_TIMEOUT };
            now.monotonic < followed.renewed_at + timeout.max(conflict_pause)
        })
    }

    fn is_hot_at(&self, now: Now) -> bool {
        self.is_hot && now.monotonic <= self.updated_at + self.hot_timeout
    }
}

#[derive(Debug)]
pub(crate) struct Contention {
    timeline: TimelineId,
    rows: BTreeMap<Key, RowState>,
    own_stream: Option<Arc<Stream>>,
    /// See [`crate::timeouts::Timeouts::conflict_pause`]. It is a lower bound of the timeouts above.
    pub conflict_pause: Duration,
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
    pub fn new(timeline: TimelineId) -> Self {
        Self { timeline, rows: BTreeMap::new(), own_stream: None, conflict_pause: Duration::ZERO }
    }

    /// Returns true if the row is now hot.
    pub fn record_conflict(&mut self, settings: &Settings, now: Now, key: &Key, mut columns: Vec<Key>) -> bool {
        if key[0] < KeySpace::Object as u8 || columns.is_empty() {
            return self.get_hot_state(now, key).is_some();
        }
        if self.rows.len() >= MAX_TRACKED_ROWS && !self.rows.contains_key(key) {
            let get_value = |state: &RowState| (state.is_hot_at(now).then_some(state.use_level), state.updated_at);
            let least_used = self.rows.iter().min_by_key(|(_, state)| get_value(state)).map(|(key, _)| key.clone());
            self.rows.remove(&least_used.expect("the map is full"));
        }
        let state = self.rows.entry(key.clone()).or_default();
        if now.monotonic > state.updated_at + if state.is_hot { state.hot_timeout } else { CONFLICT_WINDOW } {
            let RowState { total_count, counts_by_second, updated_at, .. } = *state;
            *state = RowState { total_count, counts_by_second, updated_at, ..RowState::default() };
        }
        let column_count = columns.len();
        columns.retain(|column| state.columns.binary_search(column).is_err());
        // One conflict on each of several fields shows no contention.
        let is_recurring = columns.len() < column_count || state.columns.is_empty();
        if !columns.is_empty() {
            state.columns.append(&mut columns);
            state.columns.sort();
            state.columns.dedup();
        }
        state.recent_conflict_count = state.recent_conflict_count.saturating_add(is_recurring.into());
        state.is_hot = state.recent_conflict_count >= settings.hot_conflict_count;
        state.total_count += 1;
        state.counts_by_second = state.get_recent_counts(now);
        state.counts_by_second[0] += 1;
        (state.updated_at, state.hot_timeout) = (now.monotonic, HOT_TIMEOUT.max(self.conflict_pause));
        state.is_hot
    }

    /// Records that `call` asks for a row, and shares the locks of `shared_columns` with another call of its stream.
    pub fn record_request(
        &mut self,
        settings: &Settings,
        now: Now,
        (key, row): (&Key, &RowFootprint),
        call: StreamedCall,
        shared_columns: Option<Vec<Key>>,
    ) {
        let is_newly_hot = shared_columns.is_some_and(|columns| {
            let was_hot = self.get_hot_state(now, key).is_some();
            self.record_conflict(settings, now, key, columns) && !was_hot
        });
        let Some(state) = self.rows.get_mut(key).filter(|state| touches_columns(row, &state.columns)) else { return };
        let (sequencer, own_rank) =
            (call.stream.sequencer, UseRank { level: state.use_level, timeline: self.timeline });
        let current =
            state.get_followed(now, self.conflict_pause).map(|followed| (followed.stream.sequencer, followed.rank));
        let (current_sequencer, current_rank) = current.unwrap_or((self.timeline, own_rank));
        let rank = if sequencer == current_sequencer {
            call.ranks.find_outside(self.timeline).filter(|rank| !rank.is_far_below(own_rank.level))
        } else {
            // Calls that fail on a taken item, which they have wrongly predicted, must not move the row that selects the next.
            let is_attracting = |rank: &UseRank| {
                (rank.level > 0 || row.is_written()) && rank.exceeds(own_rank) && rank.exceeds(current_rank)
            };
            // A row that only the calls of one stream have made hot needs no stream of its own.
            call.ranks.get_highest().filter(is_attracting).or(is_newly_hot.then_some(own_rank))
        };
        let has_failed = state.failed_sequencer.is_some_and(|(id, until)| id == sequencer && now.monotonic < until);
        if let Some(rank) = rank.filter(|_| !has_failed) {
            let known = state.followed.take().map(|followed| followed.stream);
            let stream = known.filter(|known| known.sequencer == sequencer && known.id >= call.stream.id);
            state.followed = (sequencer != self.timeline).then(|| FollowedStream {
                stream: stream.unwrap_or_else(|| call.stream.clone()),
                rank,
                renewed_at: now.monotonic,
            });
        }
    }

    /// Counts the uses of a streamed call that has committed or joined a batch. Those of a refused one would make a wrongly
    /// predicted row seem as popular as the row that selects it.
    pub fn count_uses(&mut self, now: Now, footprint: &Footprint) {
        for (key, row) in &footprint.rows {
            let state = self.rows.get_mut(key).filter(|state| touches_columns(row, &state.columns));
            state.into_iter().for_each(|state| state.count_use(now));
        }
    }

    pub fn set_own_stream(&mut self, stream: Option<&Arc<Stream>>) {
        self.own_stream = stream.cloned();
    }

    pub fn get_own_stream(&self) -> Option<&Arc<Stream>> {
        self.own_stream.as_ref()
    }

    /// Takes all rows out of the stream of a sequencer that has failed.
    pub fn forget_sequencer(&mut self, sequencer: TimelineId) {
        for state in self.rows.values_mut() {
            if state.followed.take_if(|followed| followed.stream.sequencer == sequencer).is_some() {
                state.failed_sequencer = Some((sequencer, state.updated_at + ATTRACTION_TIMEOUT));
            }
        }
    }

    pub fn get_foreign_sequencer(&self, key: &Key) -> Option<TimelineId> {
        Some(self.rows.get(key)?.followed.as_ref()?.stream.sequencer)
    }

    pub fn lacks_stream(&self, now: Now, key: &Key) -> bool {
        self.get_hot_state(now, key).is_some_and(|state| self.get_stream(now, state).is_none())
    }

    /// Returns true if `call` would have chosen another sequencer, had its root known the hot rows of `footprint`.
    pub fn is_misdirected(&self, now: Now, footprint: &Footprint, call: StreamedCall) -> bool {
        let StreamChoice { stream, ranks } = self.choose_stream(now, footprint);
        stream.zip(ranks.get_highest()).is_some_and(|(stream, rank)| {
            let other = call.ranks.get_highest().filter(|other| other.timeline != self.timeline);
            stream.sequencer != call.stream.sequencer && other.is_none_or(|other| rank.exceeds(other))
        })
    }

    pub fn choose_stream(&self, now: Now, footprint: &Footprint) -> StreamChoice<'_> {
        let mut choice = StreamChoice::default();
        footprint
            .rows
            .iter()
            .filter_map(|(key, row)| self.find_stream(now, key, row))
            .for_each(|row| choice.add_row(row));
        choice
    }

    /// Returns `None` unless `row` uses hot columns of `key`.
    pub fn find_stream(&self, now: Now, key: &Key, row: &RowFootprint) -> Option<(&Arc<Stream>, UseRank)> {
        let state = self.get_hot_state(now, key).filter(|state| touches_columns(row, &state.columns))?;
        Some((self.get_stream(now, state)?, UseRank { level: state.use_level, timeline: self.timeline }))
    }

    fn get_stream<'a>(&'a self, now: Now, state: &'a RowState) -> Option<&'a Arc<Stream>> {
        state.get_followed(now, self.conflict_pause).map(|followed| &followed.stream).or(self.own_stream.as_ref())
    }

    pub fn describe_hot_row(&self, now: Now, key: &Key, read_row: impl FnOnce() -> Row) -> Option<HotRow> {
        let state = self.get_hot_state(now, key)?;
        Some(HotRow {
            key: key.clone(),
            columns: state.columns.clone(),
            row: Some(read_row()).filter(|row| row.get_byte_count() <= MAX_COPIED_ROW_BYTES),
            use_level: state.use_level,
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
        let (mut contention, now) =
            (Contention::new(TimelineId(1)), Now { monotonic: Duration::ZERO, wall: Duration::ZERO });
        let key = Key::new(KeySpace::Object);
        let columns: Vec<_> = (0..20_000_u32).map(|destination| Key::from(&destination.to_be_bytes()[..])).collect();
        for range in [10_000..20_000, 0..15_000] {
            contention.record_conflict(&Settings::default(), now, &key, columns[range].to_vec());
        }
        assert!(contention.rows[&key].columns == columns);
    }

    #[test]
    fn the_rate_of_a_cell_is_that_of_the_last_whole_second() {
        let (mut contention, key) = (Contention::new(TimelineId(1)), Key::new(KeySpace::Object).with_suffix(&[1; 12]));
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
        let (mut contention, now) =
            (Contention::new(TimelineId(1)), Now { monotonic: Duration::ZERO, wall: Duration::ZERO });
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
