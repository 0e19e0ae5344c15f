//! Dates the calls that were in progress at the target time, and whose entries another node than their leader has uploaded.
//!
//! Such an entry was committed by then only if its term had begun, and its clock does not exceed that of its leader at the time.
//! The leader's headers bound that clock. If it has failed before its next upload, the time that it has stored in the entry does.
//!
//! The turn of a call on several vats can be logged long after the acknowledgement, in a later term and at a lower offset. So the entries
//! that prepare such a call count themselves, in any term. Those that accept its commit name no call, and count up to the highest offset
//! that the headers before the time, or those prepares, allow.

use std::collections::BTreeMap;

use vatline_model::{NodeId, TimelineId, Timestamp};
use vatline_replication::{ReplicaReport, ReplicaRole};

use super::{
    clock_steps::NodeHeaders,
    progress::Progress,
    wall_time::{add_offset, compute_offset, get_offset},
};

/// The cut that an entry requires.
#[derive(Clone, Copy, Default)]
pub struct EntryClock {
    pub clock: Timestamp,
    /// At most the leader's clock at the time, by the entry's own offset. A delayed message can have left that offset behind those of the
    /// call's other leaders, so the headers take precedence.
    pub without_headers: Timestamp,
}

/// An entry that the headers of its uploader do not date.
pub enum UndatedEntry {
    /// It has turns that arrived by the time.
    FormerTurn(EntryClock),
    /// It has no turn, or prepares calls. The last of those arrived at `arrival_time`.
    Undecided { clock: Timestamp, arrival_time: Option<Timestamp> },
}

#[derive(Default)]
struct TermEntries {
    /// The highest of [`UndatedEntry::FormerTurn`].
    turns: EntryClock,
    /// The clock and the arrival time of each [`UndatedEntry::Undecided`].
    undecided: Vec<(Timestamp, Option<Timestamp>)>,
}

#[derive(Default)]
pub struct FormerLeaders {
    /// By their timeline and term.
    entries: BTreeMap<(TimelineId, u64), TermEntries>,
    max_clock: Option<Timestamp>,
    /// The reports of each node's last object before the time, and of its first after it, for which the flag is set.
    reports: BTreeMap<TimelineId, Vec<(NodeId, bool, ReplicaReport)>>,
}

impl FormerLeaders {
    pub fn add_reports(&mut self, progress: &Progress, node: NodeId, is_after_time: bool) {
        for (id, timeline) in progress.timelines.iter().filter(|_| progress.has_current_reports(node)) {
            if let Some(report) = timeline.find_report(node) {
                self.reports.entry(*id).or_default().push((node, is_after_time, report.clone()));
            }
        }
    }

    pub fn add_entry(&mut self, timeline: TimelineId, term: u64, entry: UndatedEntry) {
        let TermEntries { turns, undecided } = self.entries.entry((timeline, term)).or_default();
        let clock = match entry {
            UndatedEntry::FormerTurn(entry) => {
                turns.clock = turns.clock.max(entry.clock);
                turns.without_headers = turns.without_headers.max(entry.without_headers);
                entry.clock
            }
            UndatedEntry::Undecided { clock, arrival_time } => {
                undecided.push((clock, arrival_time));
                clock
            }
        };
        self.max_clock = self.max_clock.max(Some(clock));
    }

    /// Returns the cut that has all of the entries.
    pub fn find_max_clock(&self) -> Option<Timestamp> {
        self.max_clock
    }

    /// Lowers the clock of each entry to the bound that the reports and the headers of `nodes` give.
    pub fn limit_clocks(&mut self, nodes: &BTreeMap<NodeId, NodeHeaders>, time: Timestamp) {
        let find_node_clocks = |may_span_series| {
            let clocks = nodes.iter().map(|(id, node)| Some((*id, node.find_max_clock(time, may_span_series)?)));
            BTreeMap::from_iter(clocks.flatten())
        };
        let (series_clocks, spanning_clocks) = (find_node_clocks(false), find_node_clocks(true));
        let find_bound = |timeline: TimelineId, term: u64| {
            let reports = self.reports.get(&timeline)?;
            let has_reported_after_time =
                |voter: &&NodeId| reports.iter().any(|(node, is_after, _)| node == *voter && *is_after);
            let is_later_term = reports.iter().all(|(.., report)| {
                report.term < term
                    && 2 * report.voters.iter().filter(has_reported_after_time).count() > report.voters.len()
            });
            let leader = reports
                .iter()
                .rfind(|(.., report)| report.term == term && matches!(report.role, ReplicaRole::Leader { .. }));
            let mut voters = reports.iter().flat_map(|(.., report)| &report.voters);
            match leader {
                _ if is_later_term => Some(&Timestamp(0)),
                // A term that continues after the time shows that the node has not restarted.
                Some((node, true, _)) => spanning_clocks.get(node),
                Some((node, false, _)) => series_clocks.get(node),
                None => series_clocks.values().max().filter(|_| voters.all(|voter| series_clocks.contains_key(voter))),
            }
            .copied()
        };
        let (mut turn_clock, mut undecided) = (None, Vec::new());
        for (&(timeline, term), TermEntries { turns, undecided: entries }) in &self.entries {
            let bound = find_bound(timeline, term);
            turn_clock = turn_clock.max(Some(bound.map_or(turns.without_headers, |bound| bound.min(turns.clock))));
            undecided.extend(entries.iter().copied().filter(|(clock, _)| bound.is_none_or(|bound| *clock <= bound)));
        }
        let last_headers =
            nodes.values().filter_map(|node| node.headers.iter().rfind(|(_, header)| header.time <= time));
        let steady_clock = last_headers.map(|(_, header)| add_offset(time, get_offset(header))).max().unwrap_or(time);
        // A prepare above `steady_clock` was committed by the time only if the clock has jumped after the last headers.
        let jumped_clocks = undecided
            .iter()
            .filter(|(clock, _)| *clock > steady_clock)
            .filter_map(|&(clock, arrival_time)| Some(add_offset(time, compute_offset(clock, arrival_time?))));
        let clock_at_time = jumped_clocks.fold(steady_clock, Ord::max);
        let undecided_clock = undecided.iter().map(|(clock, _)| *clock).filter(|clock| *clock <= clock_at_time).max();
        self.max_clock = turn_clock.max(undecided_clock);
    }
}
