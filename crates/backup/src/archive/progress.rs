//! Derives from the indexes of objects which entries the archive has, and up to which clock it has all of them.
//!
//! A timeline is **complete** up to a clock if the archive has every entry up to that clock that will ever commit. The reports
//! of a majority of its voters prove that in one of two ways:
//!
//! - One is the leader, and none knows a later term. The leader's later writes, and every later leader, exceed their fences.
//! - All are idle in the same term. Nothing commits until one of them votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use vatline_model::{NodeId, TimelineId, Timestamp, admin::rollback::HistoryId};
use vatline_replication::{CaptureHeader, ReplicaReport, ReplicaRole};

use super::format::Index;

#[derive(Default)]
pub struct TimelineProgress {
    reports: Vec<(NodeId, ReplicaReport)>,
    /// The archived entries, as ascending inclusive ranges with gaps between them.
    ranges: Vec<(u64, u64)>,
    pub was_reported: bool,
    pub complete_clock: Timestamp,
    /// The latest proof needs an entry that is not in the archive.
    pub has_gap: bool,
}

impl TimelineProgress {
    pub fn add_entries(&mut self, mut first_index: u64, mut last_index: u64) {
        let start = self.ranges.partition_point(|range| range.1 + 1 < first_index);
        let end = self.ranges.partition_point(|range| range.0 <= last_index + 1);
        for range in self.ranges.drain(start..end) {
            (first_index, last_index) = (first_index.min(range.0), last_index.max(range.1));
        }
        self.ranges.insert(start, (first_index, last_index));
    }

    fn has_entries(&self, first_index: u64, last_index: u64) -> bool {
        last_index < first_index || self.ranges.iter().any(|range| range.0 <= first_index && last_index <= range.1)
    }

    fn find_report(&self, node: NodeId) -> Option<&ReplicaReport> {
        self.reports.iter().find(|(reporter, _)| *reporter == node).map(|(_, report)| report)
    }

    /// Returns a clock, and the index of an entry after which none has content at or below that clock.
    fn find_proof(&self, fences: &BTreeMap<NodeId, Timestamp>) -> Option<(Timestamp, u64)> {
        let prove = |(node, report): &(NodeId, ReplicaReport)| {
            let (entry_index, pending_clock) = match report.role {
                ReplicaRole::Follower => return None,
                ReplicaRole::Leader { entry_index, pending_clock } => (entry_index, pending_clock),
                ReplicaRole::Idle { entry_index } => (entry_index, None),
            };
            let agrees = |other: &ReplicaReport| match report.role {
                ReplicaRole::Idle { .. } => other == report,
                _ => other.term <= report.term,
            };
            let get_fence = |voter| fences.get(&voter).copied().filter(|_| self.find_report(voter).is_some_and(agrees));
            let clock = find_majority_fence(&report.voters, get_fence)?.min(get_fence(*node)?);
            Some((pending_clock.map_or(clock, |pending| clock.min(get_predecessor(pending))), entry_index))
        };
        self.reports.iter().filter_map(prove).max()
    }
}

pub fn get_predecessor(clock: Timestamp) -> Timestamp {
    Timestamp(clock.0.saturating_sub(1))
}

/// Returns the wall time of `clock`, by the offset between the two clocks of `header`.
pub fn convert_to_time(header: &CaptureHeader, clock: Timestamp) -> Timestamp {
    Timestamp(header.time.0.saturating_add_signed(clock.0.wrapping_sub(header.clock.0) as i64))
}

fn find_majority_fence(voters: &[NodeId], get_fence: impl Fn(NodeId) -> Option<Timestamp>) -> Option<Timestamp> {
    let fences = || voters.iter().filter_map(|&voter| get_fence(voter));
    fences().filter(|&fence| 2 * fences().filter(|&other| other >= fence).count() > voters.len()).max()
}

#[derive(Default)]
pub struct Progress {
    /// If set, only the reports of this node's timelines are kept.
    observer: Option<NodeId>,
    /// The objects of any other are ignored. It follows the observer's.
    history: HistoryId,
    /// Of each node whose reports are current.
    fences: BTreeMap<NodeId, Timestamp>,
    pub timelines: BTreeMap<TimelineId, TimelineProgress>,
}

impl Progress {
    pub fn for_history(history: HistoryId) -> Self {
        Self { history, ..Self::default() }
    }

    pub fn for_node(node: NodeId) -> Self {
        Self { observer: Some(node), ..Self::default() }
    }

    /// Ignores the reports of `node` until its next full ones, because some of their changes are missing.
    pub fn invalidate_reports(&mut self, node: NodeId) {
        self.fences.remove(&node);
    }

    /// Takes the objects of each `node` in order. Returns false for one of another history.
    pub fn add_index(&mut self, node: NodeId, index @ Index { header, reports, blocks, .. }: &Index) -> bool {
        if header.history != self.history {
            if self.observer != Some(node) {
                self.invalidate_reports(node);
                return false;
            }
            *self = Self { history: header.history, ..Self::for_node(node) };
        }
        if header.is_full {
            self.timelines.values_mut().for_each(|timeline| timeline.reports.retain(|(reporter, _)| *reporter != node));
        }
        if header.is_full || self.fences.contains_key(&node) {
            self.fences.insert(node, header.fence);
        }
        for (id, report) in reports {
            let is_observed = |report: &&ReplicaReport| self.observer.is_none_or(|node| report.voters.contains(&node));
            if let Some(timeline) = self.timelines.get_mut(id) {
                timeline.reports.retain(|(reporter, _)| *reporter != node);
            }
            if let Some(report) = report.as_ref().filter(is_observed) {
                let timeline = self.timelines.entry(*id).or_default();
                timeline.reports.reserve_exact(1);
                timeline.reports.push((node, report.clone()));
                timeline.was_reported = true;
            }
        }
        for block in blocks.iter().filter(|block| index.is_current(block)) {
            if self.observer.is_none() || self.timelines.contains_key(&block.timeline) {
                let first_index =
                    if block.is_first && self.observer.is_none() { 1 } else { block.span.first_entry_index };
                self.timelines.entry(block.timeline).or_default().add_entries(first_index, block.span.last_entry_index);
            }
        }
        true
    }

    pub fn has_entries(&self, timeline: TimelineId, history: Option<HistoryId>, indexes: RangeInclusive<u64>) -> bool {
        let timeline = self.timelines.get(&timeline).filter(|_| history == Some(self.history));
        timeline.is_some_and(|timeline| timeline.has_entries(*indexes.start(), *indexes.end()))
    }

    /// Raises each `complete_clock`. A proof counts if the archive has its entries after `get_base_index`.
    pub fn update_clocks(&mut self, get_base_index: impl Fn(TimelineId) -> u64) {
        for (&id, timeline) in &mut self.timelines {
            if let Some((clock, entry_index)) = timeline.find_proof(&self.fences) {
                timeline.has_gap = !timeline.has_entries(get_base_index(id).saturating_add(1), entry_index);
                if !timeline.has_gap {
                    timeline.complete_clock = timeline.complete_clock.max(clock);
                }
            }
        }
    }

    /// Returns the clock up to which a timeline on `founders` has not started, given that no node has reported it.
    pub fn find_unstarted_clock(&self, founders: &[NodeId]) -> Timestamp {
        find_majority_fence(founders, |node| self.fences.get(&node).copied()).unwrap_or_default()
    }

    /// Iterates over the timelines in which `node` votes.
    pub fn iter_hosted(&mut self, node: NodeId) -> impl Iterator<Item = (TimelineId, &mut TimelineProgress)> {
        let timelines = self.timelines.iter_mut().filter(move |(_, timeline)| timeline.find_report(node).is_some());
        timelines.map(|(id, timeline)| (*id, timeline))
    }

    /// Returns the other voters of the timelines of `node`.
    pub fn list_peers(&self, node: NodeId) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::new();
        self.timelines
            .values()
            .filter_map(|timeline| timeline.find_report(node))
            .for_each(|report| peers.extend(&report.voters));
        peers.remove(&node);
        peers
    }
}
