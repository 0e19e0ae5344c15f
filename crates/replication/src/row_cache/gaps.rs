//! The key ranges of a timeline that hold many deleted rows and no live one, so that scans can skip them.
//!
//! A deleted row stays in the row cache until a checkpoint, and in the state store until a compaction. A scan that
//! passes a run of them records it as a gap. See `journal/decisions/disks/deleted-rows.md`.
//!
//! # Invariants
//! - Gaps are disjoint.
//! - Every live row in a gap is within its `written` range.

use std::{collections::BTreeMap, ops::ControlFlow};

use vatline_model::{Key, KeyRange, Row};

/// Skipping a gap costs a seek in the state store, which takes as long as passing this many deleted rows.
const MIN_GAP_ROW_COUNT: usize = 32;
/// Bounds the memory of one timeline's gaps to about 3 MiB.
const MAX_GAP_COUNT: usize = 16_384;

pub(super) type RowVisitor<'a> = &'a mut dyn FnMut(Key, Row) -> ControlFlow<()>;

struct Gap {
    end: Key,
    /// Covers the keys that have been written since the gap was recorded.
    written: Option<KeyRange>,
}

/// By start key.
#[derive(Default)]
pub(super) struct Gaps(BTreeMap<Key, Gap>);

/// Finds the runs of consecutive deleted rows and gaps that are worth recording.
#[derive(Default)]
struct RunFinder {
    current_run: Option<KeyRange>,
    /// What passing `current_run` has cost, in rows.
    cost: usize,
    found_runs: Vec<KeyRange>,
}

impl RunFinder {
    fn extend_run(&mut self, range: KeyRange, cost: usize) {
        extend_range(&mut self.current_run, range);
        self.cost += cost;
    }

    fn end_run(&mut self) {
        let cost = std::mem::take(&mut self.cost);
        self.found_runs.extend(self.current_run.take().filter(|_| cost >= MIN_GAP_ROW_COUNT));
    }
}

impl Gaps {
    /// Must be called for each write that is not a deletion.
    #[inline]
    pub fn record_write(&mut self, key: &Key) {
        if !self.0.is_empty()
            && let Some((_, gap)) = self.0.range_mut(..=key).next_back()
            && *key < gap.end
        {
            extend_range(&mut gap.written, to_single_key_range(key.clone()));
        }
    }

    /// Passes the live rows of `range` to `visit`. `visit_source` passes the rows of a range, including deleted ones, to
    /// a visitor in the direction of `is_reverse`.
    pub fn visit_live_rows(
        &mut self,
        mut range: KeyRange,
        is_reverse: bool,
        mut visit_source: impl FnMut(&KeyRange, RowVisitor) -> ControlFlow<()>,
        visit: RowVisitor,
    ) {
        let mut finder = RunFinder::default();
        while !range.is_empty() {
            let gap = self.find_first_gap(&range, is_reverse);
            if let Some((gap, Some(written))) = gap {
                self.split_gap(gap, written, &mut visit_source);
                continue;
            }
            let mut segment = range.clone();
            match &gap {
                Some((gap, _)) if is_reverse => (segment.start, range.end) = (gap.end.clone(), gap.start.clone()),
                Some((gap, _)) => (segment.end, range.start) = (gap.start.clone(), gap.end.clone()),
                None => {}
            }
            let mut visit_row = |key, row: Row| {
                if row.is_empty() {
                    finder.extend_run(to_single_key_range(key), 1);
                    return ControlFlow::Continue(());
                }
                finder.end_run();
                visit(key, row)
            };
            let is_stopped = !segment.is_empty() && visit_source(&segment, &mut visit_row).is_break();
            let Some((gap, _)) = gap.filter(|_| !is_stopped) else { break };
            finder.extend_run(gap, MIN_GAP_ROW_COUNT / 2);
        }
        finder.end_run();
        finder.found_runs.into_iter().for_each(|run| self.insert_gap(run));
    }

    /// Returns the range and the written range of the first gap that a scan of `range` meets.
    fn find_first_gap(&self, range: &KeyRange, is_reverse: bool) -> Option<(KeyRange, Option<KeyRange>)> {
        let bound = if is_reverse { &range.end } else { &range.start };
        let previous = self.0.range(..bound).next_back().filter(|(_, gap)| gap.end > range.start);
        let (start, gap) = previous.or_else(|| self.0.range(bound..&range.end).next())?;
        Some((KeyRange { start: start.clone(), end: gap.end.clone() }, gap.written.clone()))
    }

    /// Replaces `gap` with its parts on both sides of `written`, if they still hold enough deleted rows.
    fn split_gap(
        &mut self,
        gap: KeyRange,
        written: KeyRange,
        visit_source: &mut impl FnMut(&KeyRange, RowVisitor) -> ControlFlow<()>,
    ) {
        self.0.remove(&gap.start);
        for part in [KeyRange { start: gap.start, end: written.start }, KeyRange { start: written.end, end: gap.end }] {
            let mut row_count = 0;
            let mut count_row = |_, _| {
                row_count += 1;
                if row_count < MIN_GAP_ROW_COUNT { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            };
            if !part.is_empty() && visit_source(&part, &mut count_row).is_break() {
                self.insert_gap(part);
            }
        }
    }

    /// `range` must contain every gap that it overlaps.
    fn insert_gap(&mut self, range: KeyRange) {
        self.0.extract_if(range.start.clone()..range.end.clone(), |_, _| true).for_each(drop);
        if self.0.len() >= MAX_GAP_COUNT {
            self.0.clear();
        }
        self.0.insert(range.start, Gap { end: range.end, written: None });
    }
}

fn to_single_key_range(key: Key) -> KeyRange {
    KeyRange { end: key.get_successor(), start: key }
}

/// Makes `range` cover `added`.
fn extend_range(range: &mut Option<KeyRange>, added: KeyRange) {
    *range = Some(match range.take() {
        Some(KeyRange { start, end }) => KeyRange { start: start.min(added.start), end: end.max(added.end) },
        None => added,
    });
}
