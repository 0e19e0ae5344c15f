//! What a root remembers of the hot rows of other nodes. A hint that is out of date costs one retry.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use vatline_commit::stream::Stream;
use vatline_model::{Key, Now, Row, RowAddress, TimelineId};

use super::{UseRank, Widening};
use crate::{cells::RowFootprint, leader::touches_columns, wire::HotRow};

/// On a large cluster a node sees few transactions of a hot row, and should still remember it for the next.
const HINT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_HINT_COUNT: usize = 1024;

#[derive(Debug)]
struct HotHint {
    columns: Vec<Key>,
    copy: Option<Row>,
    sequencer: TimelineId,
    use_level: u8,
    expires_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct HotHints {
    rows: BTreeMap<RowAddress, HotHint>,
    /// The latest known stream of each sequencer in `rows`.
    streams: BTreeMap<TimelineId, Arc<Stream>>,
    /// For each method that has recently joined a stream, with the expiry.
    widenings: BTreeMap<String, (Widening, Duration)>,
}

impl HotHints {
    pub fn get_copy(&self, now: Now, address: &RowAddress) -> Option<Row> {
        self.get_hint(now, address)?.copy.clone()
    }

    /// Returns the stream of the row at `address`, if `row` uses hot columns of it.
    pub fn find_stream(&self, now: Now, address: &RowAddress, row: &RowFootprint) -> Option<(&Arc<Stream>, UseRank)> {
        let hint = self.get_hint(now, address).filter(|hint| touches_columns(row, &hint.columns))?;
        Some((self.streams.get(&hint.sequencer)?, UseRank { level: hint.use_level, timeline: address.timeline }))
    }

    /// Iterates over the sequencer of each hot row of `timeline` whose key `is_requested`.
    pub fn iter_sequencers(
        &self,
        now: Now,
        timeline: TimelineId,
        is_requested: impl Fn(&Key) -> bool,
    ) -> impl Iterator<Item = TimelineId> {
        let hints = self.rows.range(RowAddress { timeline, key: Key::default() }..);
        hints
            .take_while(move |(address, _)| address.timeline == timeline)
            .filter(move |(address, hint)| now.monotonic < hint.expires_at && is_requested(&address.key))
            .map(|(_, hint)| hint.sequencer)
    }

    /// Returns the latest known stream of the sequencer of `stream`.
    pub fn get_latest_stream<'a>(&'a self, stream: &'a Arc<Stream>) -> &'a Arc<Stream> {
        self.streams.get(&stream.sequencer).filter(|known| known.id > stream.id).unwrap_or(stream)
    }

    /// Records that of `keys` in `timeline`, exactly `hot_rows` are hot.
    pub fn update_rows<'a>(
        &mut self,
        now: Now,
        timeline: TimelineId,
        keys: impl IntoIterator<Item = &'a Key>,
        hot_rows: Vec<HotRow>,
    ) {
        if self.rows.len().max(self.streams.len()) >= MAX_HINT_COUNT {
            *self = Self::default();
        }
        if !self.rows.is_empty() {
            keys.into_iter().for_each(|key| drop(self.rows.remove(&RowAddress { timeline, key: key.clone() })));
        }
        for HotRow { key, columns, row, use_level, stream } in hot_rows {
            let expires_at = now.monotonic + HINT_LIFETIME;
            let hint = HotHint { columns, copy: row, sequencer: stream.sequencer, use_level, expires_at };
            self.rows.insert(RowAddress { timeline, key }, hint);
            self.update_stream(stream);
        }
    }

    pub fn update_stream(&mut self, stream: Arc<Stream>) {
        self.streams.insert(stream.sequencer, self.get_latest_stream(&stream).clone());
    }

    pub fn update_copy(&mut self, address: &RowAddress, row: &Row) {
        if let Some(copy) = self.rows.get_mut(address).and_then(|hint| hint.copy.as_mut()) {
            *copy = row.clone();
        }
    }

    pub fn renew_hint(&mut self, now: Now, address: &RowAddress) {
        self.rows.get_mut(address).into_iter().for_each(|hint| hint.expires_at = now.monotonic + HINT_LIFETIME);
    }

    pub fn remove_hint(&mut self, address: &RowAddress) {
        self.rows.remove(address);
    }

    pub fn record_method(&mut self, now: Now, method: &str) {
        if !self.is_method_streamed(now, method) {
            self.set_widening(now, method, Widening::default());
        }
    }

    pub fn is_method_streamed(&self, now: Now, method: &str) -> bool {
        self.widenings.get(method).is_some_and(|(_, expiry)| now.monotonic < *expiry)
    }

    /// See [`Widening::is_selecting`].
    pub fn is_method_selecting(&self, now: Now, method: &str) -> bool {
        self.widenings.get(method).is_some_and(|(widening, expiry)| now.monotonic < *expiry && widening.is_selecting())
    }

    pub fn get_sequencer(&self, now: Now, address: &RowAddress) -> Option<TimelineId> {
        self.get_hint(now, address).map(|hint| hint.sequencer)
    }

    pub fn get_widening(&self, now: Now, method: &str) -> Widening {
        let entry = self.widenings.get(method).filter(|(_, expiry)| now.monotonic < *expiry);
        entry.map(|(widening, _)| widening.clone()).unwrap_or_default()
    }

    pub fn set_widening(&mut self, now: Now, method: &str, widening: Widening) {
        if let Some(entry) = self.widenings.get_mut(method) {
            *entry = (widening, now.monotonic + HINT_LIFETIME);
            return;
        }
        self.widenings.retain(|_, (_, expiry)| now.monotonic < *expiry);
        self.widenings.insert(method.into(), (widening, now.monotonic + HINT_LIFETIME));
    }

    fn get_hint(&self, now: Now, address: &RowAddress) -> Option<&HotHint> {
        self.rows.get(address).filter(|hint| now.monotonic < hint.expires_at)
    }
}
