//! The union of many key ranges.

use vatline_model::KeyRange;

/// Its ranges ascend and are disjoint.
#[derive(Debug)]
pub(super) struct RangeSet(Vec<KeyRange>);

impl RangeSet {
    pub fn new(mut ranges: Vec<KeyRange>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable();
        ranges.dedup_by(|next, merged| {
            let is_merged = next.start <= merged.end;
            if is_merged && next.end > merged.end {
                std::mem::swap(&mut next.end, &mut merged.end);
            }
            is_merged
        });
        Self(ranges)
    }

    /// Returns the first range that has `key` or a higher one.
    pub fn find_range_from(&self, key: &[u8]) -> Option<&KeyRange> {
        self.0.get(self.0.partition_point(|range| range.end[..] <= *key))
    }
}
