//! Deletes rows that nothing can reach any more, in bounded steps: the collections of destroyed objects, and results
//! that were never acknowledged.

use std::time::Duration;

use vatline_model::{Key, KeyRange, KeySpace, Row, Scan, Urgency};

use super::{
    Leader,
    history::{Change, Difference},
};
use crate::{
    Host,
    codec::decode_row,
    outcomes::{StoredResult, get_last_session_key},
    services::Services,
    store_reads::RowLoads,
    timers::LeaderTimer,
};

const STEP_ROWS: u32 = 512;
const STEP_BYTES: usize = 1 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the keys that the purge with the row `purge_key` has yet to delete, given [`Leader::purge_cursor`].
fn get_remaining_range(purge_key: &Key, (continued_key, start): &(Key, Key)) -> KeyRange {
    let range = KeyRange::from_prefix(&Key::from(&purge_key[1..]));
    if purge_key == continued_key { KeyRange { start: start.clone(), ..range } } else { range }
}

fn get_result_scan(start: Key) -> Scan {
    let space = KeyRange::from_space(KeySpace::Result);
    Scan::forward(KeyRange { start: start.max(space.start), end: space.end }, STEP_ROWS)
}

impl Leader {
    /// Covers the first collection of the next step.
    pub(super) fn probe_purge(&self, host: &mut Host, loads: &mut RowLoads) {
        let mut scan_page =
            |range, limit| loads.scan_page(host.timelines, self.timeline, &Scan::forward(range, limit), STEP_BYTES);
        let purge = scan_page(KeyRange::from_space(KeySpace::Purge), 1).and_then(|mut page| page.rows.pop());
        if let Some(((purge_key, _), cursor)) = purge.zip(self.purge_cursor.as_ref()) {
            scan_page(get_remaining_range(&purge_key, cursor), STEP_ROWS);
        }
    }

    pub fn probe_results(&self, host: &mut Host, start: Key, loads: &mut RowLoads) {
        loads.scan_page(host.timelines, self.timeline, &get_result_scan(start), STEP_BYTES);
    }

    pub(super) fn schedule_purge(&mut self, services: &mut Services, host: &Host) {
        if self.purge_cursor.is_none() {
            self.purge_cursor = Some(Default::default());
            self.schedule(services, host, STEP_INTERVAL, LeaderTimer::Purge);
        }
    }

    pub(super) fn purge_rows(&mut self, services: &mut Services, host: &mut Host) {
        let cursor = self.purge_cursor.take().unwrap_or_default();
        // A later part can still write rows that an earlier one has marked for the purge.
        if self.large_footprints.as_ref().is_some_and(|large| large.is_applying()) {
            return self.schedule_purge(services, host);
        }
        let scan = Scan::forward(KeyRange::from_space(KeySpace::Purge), STEP_ROWS);
        let (mut remaining_count, mut remaining_bytes) = (STEP_ROWS, STEP_BYTES);
        for (purge_key, _) in host.timelines.scan_rows(self.timeline, &scan) {
            let range = get_remaining_range(&purge_key, &cursor);
            let timestamp = services.clock.tick(host.now);
            let page = host.timelines.scan_page(self.timeline, &Scan::forward(range, remaining_count), remaining_bytes);
            let next_cursor = page.get_continuation().map(Key::get_successor);
            remaining_count = remaining_count.saturating_sub(page.rows.len() as u32 + 1);
            remaining_bytes = remaining_bytes.saturating_sub(page.byte_count);
            for (key, before) in page.rows {
                host.timelines.write_row(self.timeline, key.clone(), Row::default());
                let difference = Difference::new(before, &Row::default(), Box::default());
                self.record_change(
                    services,
                    host,
                    Change { key, difference, logged_at: timestamp, committed_at: timestamp, sequencer: None },
                );
            }
            if next_cursor.is_none() {
                host.timelines.write_row(self.timeline, purge_key.clone(), Row::default());
            }
            self.request_commit(services, host, Urgency::Deferred);
            if next_cursor.is_some() || remaining_count == 0 {
                self.purge_cursor = Some(next_cursor.map(|cursor| (purge_key, cursor)).unwrap_or_default());
                return self.schedule(services, host, STEP_INTERVAL, LeaderTimer::Purge);
            }
        }
    }

    /// Deletes the results from before `cutoff_ms` in one page that starts at `start`. Returns whether there were any,
    /// and the start of the next page.
    pub fn expire_results(
        &mut self,
        services: &mut Services,
        host: &mut Host,
        start: Key,
        cutoff_ms: u64,
    ) -> (bool, Option<Key>) {
        let page = host.timelines.scan_page(self.timeline, &get_result_scan(start), STEP_BYTES);
        let last_key = page.get_continuation().cloned();
        let (mut has_expired, mut next_start) = (false, last_key.as_ref().map(Key::get_successor));
        for (key, row) in page.rows {
            if decode_row::<StoredResult>(&row).is_some_and(|result| result.wall_time_ms < cutoff_ms) {
                self.open_outcomes(host).expire_result(key);
                has_expired = true;
            } else if last_key.as_ref() == Some(&key) {
                // The session's later results are more recent, and can arrive faster than they are visited.
                next_start = Some(get_last_session_key(key).get_successor());
            }
        }
        if has_expired {
            self.request_commit(services, host, Urgency::Deferred);
        }
        (has_expired, next_start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_of_an_object_does_not_start_at_the_cursor_of_its_collection() {
        let get_key = |suffix: &[u8]| Key::new(KeySpace::Entry).with_suffix(b"object").with_suffix(suffix);
        let [object, collection] =
            [&b""[..], b"b"].map(|suffix| Key::new(KeySpace::Purge).with_suffix(&get_key(suffix)));
        let cursor = (collection.clone(), get_key(b"b5"));
        let list_covered = |purge_key| {
            [b"a1", b"b4", b"b5", b"c1"]
                .map(|suffix| get_remaining_range(purge_key, &cursor).contains(&get_key(suffix)))
        };
        assert_eq!(list_covered(&object), [true; 4]);
        assert_eq!(list_covered(&collection), [false, false, true, false]);
    }
}
