//! This leader's aborts of transactions that a restore could commit: as a participant, of attempts that a recovery has
//! decided, and as their sequencer, of logged batches.
//!
//! A backup needs a leader to rule those out for each timeline that has prepared rows in its cut. So the loss of this
//! memory makes it take another cut.

use std::collections::VecDeque;

use vatline_model::{LogEntryNumber, Now, Timestamp, Urgency, admin::backup::CutStatus};

use super::Leader;
use crate::{Host, services::Services};

const MAX_INTERVAL_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Reversals {
    /// The entry of the latest abort, until it is committed, and the earliest start among the aborts that wait for it.
    uncommitted: Option<(LogEntryNumber, Timestamp)>,
    /// When the attempt or batch started, and a clock above that of the entry with its abort, in order of the latter.
    intervals: VecDeque<(Timestamp, Timestamp)>,
    /// When a batch of an ended stream was last decided. A later leader can reverse that until its entry is committed.
    pub recovered_batch_clock: Option<Timestamp>,
}

impl Reversals {
    /// The clock of an entry rises until it is proposed, so the time of the abort itself would not bound it.
    pub fn handle_commit(&mut self, services: &mut Services, now: Now, entry: LogEntryNumber) {
        let Some((_, start)) = self.uncommitted.take_if(|(required, _)| *required <= entry) else { return };
        if self.intervals.len() == MAX_INTERVAL_COUNT
            && let Some((oldest_start, _)) = self.intervals.pop_front()
        {
            self.intervals[0].0 = self.intervals[0].0.min(oldest_start);
        }
        self.intervals.push_back((start, services.clock.tick(now)));
    }

    fn is_spanning(&self, cut: Timestamp) -> bool {
        self.uncommitted.is_some_and(|(_, start)| start <= cut)
            || self.intervals.iter().any(|&(start, end)| (start..=end).contains(&cut))
    }
}

impl Leader {
    /// Follows the writes that abort an attempt or a batch from `start`.
    pub fn record_reversal(&mut self, services: &mut Services, host: &mut Host, start: Timestamp) {
        let entry = self.request_commit(services, host, Urgency::Deferred);
        let uncommitted = &mut self.reversals.get_or_insert_default().uncommitted;
        *uncommitted = Some((entry, uncommitted.map_or(start, |(_, earliest)| start.min(earliest))));
    }

    /// Returns `None` if an earlier leader may have logged an entry above `cut`.
    pub fn check_cut(&self, now: Now, cut: Timestamp) -> Option<CutStatus> {
        let recovered_batch_clock = self.reversals.as_ref().and_then(|reversals| reversals.recovered_batch_clock);
        let has_tentative_batch = recovered_batch_clock.is_some_and(|clock| !self.has_committed_writes(clock));
        (self.election_clock <= cut).then(|| {
            if self.reversals.as_ref().is_some_and(|reversals| reversals.is_spanning(cut)) {
                CutStatus::Reverted
            } else if has_tentative_batch || self.list_prepared(now).any(|attempt| attempt.start <= cut) {
                CutStatus::Undecided
            } else {
                CutStatus::Decided
            }
        })
    }
}
