//! Dates the calls that were in progress at the target time, and whose entries another node than their leader has uploaded.
//!
//! Such an entry was committed by then only if its term had begun, and its clock does not exceed that of its leader at the time.
//! The leader's headers bound that clock. If it has failed before its next upload, the time that it has stored in the entry does.

use std::collections::BTreeMap;

use vatline_model::{NodeId, TimelineId, Timestamp};
use vatline_replication::{ReplicaReport, ReplicaRole};

use super::{clock_steps::NodeHeaders, progress::Progress};

/// The cut that an entry requires.
#[derive(Clone, Copy, Default)]
pub struct EntryClock {
    pub clock: Timestamp,
    /// At most the leader's clock at the time, by the entry's own offset. A delayed message can have left that offset behind those of the
    /// call's other leaders, so the headers take precedence.
    pub without_headers: Timestamp,
}

#[derive(Default)]
pub struct FormerLeaders {
    /// The highest clock of such an entry, by its timeline and term.
    entry_clocks: BTreeMap<(TimelineId, u64), EntryClock>,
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

    pub fn add_entry(&mut self, timeline: TimelineId, term: u64, entry: EntryClock) {
        let highest = self.entry_clocks.entry((timeline, term)).or_default();
        highest.clock = highest.clock.max(entry.clock);
        highest.without_headers = highest.without_headers.max(entry.without_headers);
    }

    /// Returns the cut that has all of the entries.
    pub fn find_max_clock(&self) -> Option<Timestamp> {
        self.entry_clocks.values().map(|entry| entry.clock).max()
    }

    /// Lowers the clock of each entry to the bound that the reports and the headers of `nodes` give.
    pub fn limit_clocks(&mut self, nodes: &BTreeMap<NodeId, NodeHeaders>, time: Timestamp) {
        let find_node_clocks = |may_span_series| {
            let clocks = nodes.iter().map(|(id, node)| Some((*id, node.find_max_clock(time, may_span_series)?)));
            BTreeMap::from_iter(clocks.flatten())
        };
        let (series_clocks, spanning_clocks) = (find_node_clocks(false), find_node_clocks(true));
        for (&(timeline, term), EntryClock { clock, without_headers }) in &mut self.entry_clocks {
            let Some(reports) = self.reports.get(&timeline) else {
                *clock = *without_headers;
                continue;
            };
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
            let bound = match leader {
                _ if is_later_term => Some(&Timestamp(0)),
                // A term that continues after the time shows that the node has not restarted.
                Some((node, true, _)) => spanning_clocks.get(node),
                Some((node, false, _)) => series_clocks.get(node),
                None => series_clocks.values().max().filter(|_| voters.all(|voter| series_clocks.contains_key(voter))),
            };
            *clock = bound.map_or(*without_headers, |bound| *bound.min(clock));
        }
    }
}
