//! The ranges of the sequencer's timeline that its pending deletions have emptied.
//!
//! Calls that each take the first entry of a collection would otherwise pass over the deletions of all calls in flight, once in
//! their scans and again in the check of their locks. A backlog would then lower the rate.
//!
//! # Invariants
//! - No gap has a row, as the pending batches and the forming one leave the timeline.
//! - A scan of a pending or of the forming batch locks each gap, so only the stream can insert into it.

use vatline_model::{Key, KeyRange, Row, Scan};

use crate::cells::ScanRead;

/// One for each end of a collection that calls consume.
const MAX_GAP_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Gaps(Vec<KeyRange>);

fn contains_range(outer: &KeyRange, inner: &KeyRange) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `range` without the gaps at its ends.
    pub fn clip_range(&self, range: &KeyRange) -> KeyRange {
        let mut range = range.clone();
        for gap in &self.0 {
            if gap.contains(&range.start) {
                range.start = gap.end.clone().min(range.end.clone());
            } else if gap.start < range.end && range.end <= gap.end {
                range.end = gap.start.clone().max(range.start.clone());
            }
        }
        range
    }

    /// Returns the range that `scan` has passed before the first of its result `rows`.
    pub fn find_gap(scan: &Scan, rows: &[(Key, Row)]) -> KeyRange {
        let KeyRange { start, end } = scan.range.clone();
        match rows.first() {
            None => KeyRange { start, end },
            Some((key, _)) if scan.is_reverse => KeyRange { start: key.get_successor(), end },
            Some((key, _)) => KeyRange { start, end: key.clone() },
        }
    }

    /// Adds `gap` if one of `scans`, which join the forming batch, locks it.
    pub fn insert_gap(&mut self, gap: KeyRange, scans: &[ScanRead]) {
        if gap.is_empty() || !scans.iter().any(|scan| contains_range(&scan.range, &gap)) {
            return;
        }
        self.0.retain(|other| !contains_range(&gap, other));
        if self.0.len() == MAX_GAP_COUNT {
            self.0.remove(0);
        }
        self.0.push(gap);
    }

    /// Must follow each write that may leave a row at `key`.
    pub fn record_insertion(&mut self, key: &Key) {
        self.0.retain(|gap| !gap.contains(key));
    }

    /// Keeps the gaps that `scans` lock.
    pub fn retain_locked(&mut self, scans: &[ScanRead]) {
        self.0.retain(|gap| scans.iter().rev().any(|scan| contains_range(&scan.range, gap)));
    }
}

/// Appends the lock of `scan` to those of a batch, whose scans are never validated.
pub(super) fn append_scan(scans: &mut Vec<ScanRead>, scan: ScanRead) {
    scans.pop_if(|last| contains_range(&scan.range, &last.range));
    scans.push(scan);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;
    use crate::cells::Digest;

    fn get_key(number: u8) -> Key {
        Key::from(&[number][..])
    }

    fn run_scan(keys: &BTreeSet<Key>, range: &KeyRange, is_reverse: bool) -> Vec<(Key, Row)> {
        let mut keys = keys.iter().filter(|key| range.contains(key));
        Vec::from_iter(if is_reverse { keys.next_back() } else { keys.next() }.map(|key| (key.clone(), Row::default())))
    }

    /// Scans `range` for one key, like a member of a batch, and returns the range that it had to read.
    fn take_key(gaps: &mut Gaps, keys: &mut BTreeSet<Key>, range: KeyRange, is_reverse: bool) -> KeyRange {
        let (clipped, rows) = (gaps.clip_range(&range), run_scan(keys, &range, is_reverse));
        assert_eq!(run_scan(keys, &clipped, is_reverse), rows);
        let lock = ScanRead { range: range.clone(), row_count: 0, version: Digest([0; 16]) };
        gaps.insert_gap(Gaps::find_gap(&Scan { range, limit: 1, is_reverse }, &rows), &[lock]);
        rows.iter().for_each(|(key, _)| _ = keys.remove(key));
        clipped
    }

    #[test]
    fn scan_passes_only_the_latest_deletion() {
        let (mut gaps, mut keys) = (Gaps::default(), (1..200).map(get_key).collect());
        for number in 0..100 {
            let clipped = take_key(&mut gaps, &mut keys, KeyRange { start: get_key(0), end: get_key(255) }, false);
            assert_eq!(clipped.start, get_key(number));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn clipped_scan_has_the_same_result(operations in vec((0..4_u8, 0..20_u8, 0..20_u8), 0..80)) {
            let (mut gaps, mut keys) = (Gaps::default(), BTreeSet::from_iter((0..20).map(get_key)));
            for (kind, first, second) in operations {
                if kind < 2 {
                    let range = KeyRange { start: get_key(first.min(second)), end: get_key(first.max(second)) };
                    take_key(&mut gaps, &mut keys, range, kind == 1);
                } else {
                    keys.insert(get_key(first));
                    gaps.record_insertion(&get_key(first));
                }
            }
        }
    }
}
