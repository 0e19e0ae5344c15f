//! Deletes rows that nothing can reach any more, in bounded steps: the collections of destroyed objects, and results
//! that were never acknowledged.

use std::time::Duration;

use vatline_model::{Key, KeyRange, KeySpace, Row, Scan, Urgency};

use super::{Leader, history::Change};
use crate::{Host, codec::decode_row, outcomes::StoredResult, shared::Shared, timers::LeaderTimer};

const STEP_ROWS: u32 = 512;
const STEP_INTERVAL: Duration = Duration::from_millis(10);

impl Leader {
    pub(super) fn schedule_purge(&mut self, shared: &mut Shared, host: &Host) {
        if self.purge_cursor.is_none() {
            self.purge_cursor = Some(Key::default());
            self.schedule(shared, host, STEP_INTERVAL, LeaderTimer::Purge);
        }
    }

    pub(super) fn purge_rows(&mut self, shared: &mut Shared, host: &mut Host) {
        let cursor = self.purge_cursor.take().unwrap_or_default();
        let scan = Scan::forward(KeyRange::from_space(KeySpace::Purge), STEP_ROWS);
        let mut remaining_count = STEP_ROWS;
        let mut next_cursor = Key::default();
        for (purge_key, _) in host.timelines.scan_rows(self.timeline, &scan) {
            let mut range = KeyRange::from_prefix(&Key::from(&purge_key[1..]));
            if range.contains(&cursor) {
                range.start = cursor.clone();
            }
            let timestamp = shared.clock.tick(host.now);
            for (key, before) in host.timelines.scan_rows(self.timeline, &Scan::forward(range, remaining_count)) {
                remaining_count -= 1;
                next_cursor = key.get_successor();
                host.timelines.write_row(self.timeline, key.clone(), Row::default());
                let (after, added_columns) = (Row::default(), Box::default());
                self.record_change(
                    shared,
                    host,
                    Change { key, before, after, added_columns, logged_at: timestamp, committed_at: timestamp },
                );
            }
            if remaining_count > 0 {
                remaining_count -= 1;
                host.timelines.write_row(self.timeline, purge_key, Row::default());
            }
            self.request_commit(shared, host, Urgency::Deferred);
            if remaining_count == 0 {
                self.purge_cursor = Some(next_cursor);
                return self.schedule(shared, host, STEP_INTERVAL, LeaderTimer::Purge);
            }
        }
    }

    /// Deletes the results from before `cutoff_ms` in one page that starts at `start`. Returns whether there were any,
    /// and the start of the next page.
    pub fn expire_results(
        &mut self,
        shared: &mut Shared,
        host: &mut Host,
        start: Key,
        cutoff_ms: u64,
    ) -> (bool, Option<Key>) {
        let space = KeyRange::from_space(KeySpace::Result);
        let scan = Scan::forward(KeyRange { start: start.max(space.start), end: space.end }, STEP_ROWS);
        let rows = host.timelines.scan_rows(self.timeline, &scan);
        let next_start = rows.get(STEP_ROWS as usize - 1).map(|(key, _)| key.get_successor());
        let mut has_expired = false;
        for (key, row) in rows {
            if decode_row::<StoredResult>(&row).is_some_and(|result| result.wall_time_ms < cutoff_ms) {
                self.open_outcomes(host).expire_result(key);
                has_expired = true;
            }
        }
        if has_expired {
            self.request_commit(shared, host, Urgency::Deferred);
        }
        (has_expired, next_start)
    }
}
