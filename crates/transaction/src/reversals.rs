//! The recent aborts of transactions that a restore would commit: attempts that may have had every vote, and logged batches.
//!
//! A backup asks for them, so that it can avoid a cut from which a restore reaches a state that this cluster never had.

use std::collections::VecDeque;

use vatline_model::Timestamp;

const MAX_INTERVAL_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Reversals {
    /// When the attempt or batch started and when it was aborted, in order of the latter.
    intervals: VecDeque<(Timestamp, Timestamp)>,
}

impl Reversals {
    pub fn record_abort(&mut self, start: Timestamp, aborted_at: Timestamp) {
        if self.intervals.len() == MAX_INTERVAL_COUNT
            && let Some((oldest_start, _)) = self.intervals.pop_front()
        {
            self.intervals[0].0 = self.intervals[0].0.min(oldest_start);
        }
        self.intervals.push_back((start, aborted_at));
    }

    pub fn is_spanning(&self, cut: Timestamp) -> bool {
        self.intervals.iter().any(|&(start, aborted_at)| (start..=aborted_at).contains(&cut))
    }
}
