//! The ranges that a branch locks when hot values decide which entries of a collection it uses.

use vatline_model::{Key, KeyRange, Scan};

use super::Leader;
use crate::{
    Host,
    cells::Footprint,
    stream::{MAX_STREAMED_BYTES, RangeRequest},
};

/// A branch locks ranges after at most this many of its keys.
const MAX_WIDENED_KEY_COUNT: usize = 8;

impl Leader {
    /// Returns a range around each entry that `footprint` uses in the requested collections, and the end of each of those,
    /// where serial numbers and list indexes go.
    pub(super) fn find_ranges(&self, host: &mut Host, footprint: &Footprint, request: &RangeRequest) -> Vec<KeyRange> {
        let RangeRequest { collections, row_count } = request;
        let mut find_key = |start: &Key, end: &Key, limit, is_reverse| {
            let scan = Scan { range: KeyRange { start: start.clone(), end: end.clone() }, limit, is_reverse };
            let page =
                (!scan.range.is_empty()).then(|| host.timelines.scan_page(self.timeline, &scan, MAX_STREAMED_BYTES))?;
            page.get_continuation().cloned()
        };
        let keys =
            footprint.scans.iter().map(|scan| &scan.range.start).chain(footprint.rows.iter().map(|(key, _)| key));
        let entries = keys.filter_map(|key| Some((key, key.get_collection_range()?)));
        let entries = entries.filter(|(_, range)| collections.contains(&range.start));
        let mut ranges: Vec<KeyRange> = Vec::new();
        for (key, KeyRange { start, end }) in entries.take(MAX_WIDENED_KEY_COUNT) {
            let start = find_key(&start, key, row_count + 1, true).map_or(start, |previous| previous.get_successor());
            let next = find_key(&key.get_successor(), &end, row_count + 1, false);
            let last = next.as_ref().and_then(|next| find_key(next, &end, 1, true));
            ranges.push(KeyRange { start, end: next.unwrap_or(end.clone()) });
            ranges.extend(last.map(|last| KeyRange { start: last.get_successor(), end }));
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_joined = next.start <= previous.end;
            if is_joined && next.end > previous.end {
                previous.end = next.end.clone();
            }
            is_joined
        });
        ranges
    }
}
