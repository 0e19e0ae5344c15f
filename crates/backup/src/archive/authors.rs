//! Verifies that each entry around a wall time was written by a node whose clocks agree with the cut of that time.
//!
//! The **author** of an entry is the leader of its term. If no upload after the time names that leader, it can be any voter.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{NodeId, TimelineId, Timestamp};
use vatline_replication::{CaptureHeader, HistoryRun, ReplicaRole};

use super::{clock_readings::ClockReadings, format::Index, progress::TimelineProgress};

pub(super) struct EntryAuthors {
    pub readings: ClockReadings,
    /// Every node that a report has named as a voter.
    voters: BTreeMap<TimelineId, BTreeSet<NodeId>>,
    /// By timeline and term.
    leaders: BTreeMap<(TimelineId, u64), NodeId>,
    /// By timeline and term, the highest clock of the entries that may be on the wrong side of the cut.
    entry_clocks: BTreeMap<(TimelineId, u64), Timestamp>,
}

impl EntryAuthors {
    pub fn new(readings: ClockReadings) -> Self {
        Self { readings, voters: BTreeMap::new(), leaders: BTreeMap::new(), entry_clocks: BTreeMap::new() }
    }

    /// Returns true if all entries of the object precede both the time and the cut.
    fn is_earlier(&self, header: &CaptureHeader) -> bool {
        header.time <= self.readings.time && header.clock <= self.readings.cut
    }

    pub fn add_reports(&mut self, node: NodeId, index: &Index) {
        for (timeline, report) in index.reports.iter().filter_map(|(id, report)| Some((*id, report.as_ref()?))) {
            self.voters.entry(timeline).or_default().extend(&report.voters);
            if matches!(report.role, ReplicaRole::Leader { .. }) && !self.is_earlier(&index.header) {
                self.leaders.insert((timeline, report.term), node);
            }
        }
    }

    /// Returns true if the object with `header` can add an entry to `progress` that was committed by the time or is within the cut.
    pub fn needs_run(&self, header: &CaptureHeader, progress: &TimelineProgress) -> bool {
        !self.is_earlier(header)
            && (progress.complete.time < self.readings.time || progress.complete.clock < self.readings.cut)
    }

    /// `progress` does not have `run` yet. The backup has the entries up to `base_index`.
    pub fn add_run(&mut self, timeline: TimelineId, run: &HistoryRun, progress: &TimelineProgress, base_index: u64) {
        for entry in run.entries() {
            let entry_index = entry.end.entry_index;
            let is_new = entry_index > base_index && !progress.has_entries(entry_index, entry_index);
            if let Some(clock) = entry.clock.filter(|&clock| is_new && clock > Timestamp(0))
                && (progress.complete.time < self.readings.time || clock <= self.readings.cut)
            {
                let highest_clock = self.entry_clocks.entry((timeline, entry.term)).or_default();
                *highest_clock = clock.max(*highest_clock);
            }
        }
    }

    /// Returns the highest clock of an entry with a possible author whose clocks do not agree, and that node.
    pub fn find_undated_entry(&self) -> Option<(Timestamp, NodeId)> {
        let find_author = |(key @ (timeline, _), clock): (&(TimelineId, u64), &Timestamp)| {
            let mut authors = match self.leaders.get(key) {
                Some(leader) => vec![*leader],
                None => Vec::from_iter(self.voters.get(timeline).into_iter().flatten().copied()),
            };
            authors.retain(|&node| !self.readings.has_agreeing_clocks(node));
            Some((*clock, *authors.first()?))
        };
        self.entry_clocks.iter().filter_map(find_author).max()
    }
}
