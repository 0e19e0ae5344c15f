//! Holds the captured runs of followers in memory, without encoding them, while the log still has their entries.
//!
//! Usually their leaders upload the same entries meanwhile, and they are dropped. The rest goes to the spool before a
//! checkpoint, after a timeout, or with the first report of their timeline that relies on them.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use vatline_model::{TimelineId, admin::rollback::HistoryId};
use vatline_replication::{ArchiveCapture, CaptureHeader, HistoryRun, ReplicaReport};

use super::progress::Progress;

#[derive(Default)]
pub struct FollowerRuns {
    /// That of the last capture. All runs are of its history.
    header: CaptureHeader,
    /// Each with the time at which it is overdue, the oldest first.
    runs: Vec<(Instant, TimelineId, HistoryRun)>,
}

impl FollowerRuns {
    pub fn get_history(&self) -> HistoryId {
        self.header.history
    }

    /// Takes the `follower_runs` of `capture`, and adds the earlier runs that are due to its `runs`. Returns true if any of
    /// those has waited for `timeout`.
    pub fn exchange_runs(&mut self, capture: &mut ArchiveCapture, now: Instant, timeout: Duration) -> bool {
        let is_overdue = self.runs.first().is_some_and(|(due_time, ..)| *due_time <= now);
        let reports =
            capture.reports.iter().filter(|(_, report)| report.as_ref().is_some_and(ReplicaReport::has_entry_index));
        let reported_timelines: BTreeSet<_> = reports.map(|(timeline, _)| *timeline).collect();
        let due_runs = self
            .runs
            .extract_if(.., |(due_time, timeline, _)| *due_time <= now || reported_timelines.contains(timeline));
        capture.runs.splice(..0, due_runs.map(|(_, timeline, run)| (timeline, run)));
        self.runs.extend(capture.follower_runs.drain(..).map(|(timeline, run)| (now + timeout, timeline, run)));
        self.header = capture.header;
        is_overdue
    }

    /// Returns `None` if there are none. The capture changes no report.
    pub fn take_all_runs(&mut self) -> Option<ArchiveCapture> {
        (!self.runs.is_empty()).then(|| ArchiveCapture {
            header: CaptureHeader { is_full: false, ..self.header },
            runs: self.runs.drain(..).map(|(_, timeline, run)| (timeline, run)).collect(),
            ..ArchiveCapture::default()
        })
    }

    pub fn drop_archived_runs(&mut self, progress: &Progress) {
        self.runs.retain(|(_, timeline, run)| {
            let indexes = run.get_start().entry_index + 1..=run.get_last_entry_index();
            !progress.has_entries(*timeline, Some(self.header.history), indexes)
        });
    }
}
