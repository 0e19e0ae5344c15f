//! Derives from the indexes of objects which entries the archive has, and up to which clock it has all of them.
//!
//! A timeline is **complete** up to a clock if the archive has every entry up to that clock that will ever commit. The reports
//! of a majority of its voters prove that in one of two ways:
//!
//! - One is the leader, and none knows a later term. The leader's later writes, and every later leader, exceed their fences.
//! - All are idle in the same term. Nothing commits until one of them votes.
//!
//! The same reports show that the archive has every entry that was committed before their wall times.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{NodeId, TimelineId, Timestamp, admin::rollback::HistoryId};
use vatline_replication::{ReplicaReport, ReplicaRole};

use super::{
    format::{BlockRecord, Index, Span},
    rollback::INCARNATION_KEY,
};

/// The archive has every entry up to `clock`, and every entry that was committed by the wall time `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub clock: Timestamp,
    pub time: Timestamp,
}

impl Point {
    pub const MAX: Self = Self { clock: Timestamp(u64::MAX), time: Timestamp(u64::MAX) };

    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self { clock: self.clock.min(other.clock), time: self.time.min(other.time) }
    }

    #[must_use]
    pub fn unite(self, other: Self) -> Self {
        Self { clock: self.clock.max(other.clock), time: self.time.max(other.time) }
    }
}

/// No entry after `entry_index` has content within `point`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Proof {
    pub entry_index: u64,
    point: Point,
    /// `entry_index` was committed by this wall time.
    report_time: Timestamp,
}

/// Of a node whose reports are current.
#[derive(Clone, Copy)]
struct NodeProgress {
    /// The fence and the time of its last header.
    point: Point,
    /// Another disk of the node may have had a replica of an earlier vat.
    first_covered_vat: u64,
}

#[derive(Default)]
pub struct TimelineProgress {
    reports: Vec<(NodeId, ReplicaReport)>,
    /// The archived entries, as ascending inclusive ranges with gaps between them.
    ranges: Vec<(u64, u64)>,
    pub was_reported: bool,
    pub complete: Point,
    /// The last one that has counted.
    pub proof: Proof,
    /// The latest proof needs an entry that is not in the archive.
    pub has_gap: bool,
    /// A majority has lost committed entries, so its later reports are of another history.
    pub is_rolled_back: bool,
    /// The latest proof has fewer entries than the backup. It precedes the backup's end, or is of another history.
    pub precedes_backup: bool,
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

    pub fn has_entries(&self, first_index: u64, last_index: u64) -> bool {
        last_index < first_index || self.ranges.iter().any(|range| range.0 <= first_index && last_index <= range.1)
    }

    fn find_report(&self, node: NodeId) -> Option<&ReplicaReport> {
        self.reports.iter().find(|(reporter, _)| *reporter == node).map(|(_, report)| report)
    }

    fn find_proof(&self, nodes: &BTreeMap<NodeId, NodeProgress>) -> Option<Proof> {
        let prove = |(node, report): &(NodeId, ReplicaReport)| {
            let has_moved = |(_, other): &(_, ReplicaReport)| other.term > report.term && other.voters != report.voters;
            let (entry_index, pending_clock) = match report.role {
                ReplicaRole::Follower => return None,
                ReplicaRole::Leader { entry_index, pending_clock } => (entry_index, pending_clock),
                // Release 0.4.0 did not always withdraw the report of a replica that had moved.
                ReplicaRole::Idle { .. } if self.reports.iter().any(has_moved) => return None,
                ReplicaRole::Idle { entry_index } => (entry_index, None),
            };
            let agrees = |other: &ReplicaReport| match report.role {
                ReplicaRole::Idle { .. } => other == report,
                _ => other.term <= report.term,
            };
            let get_point =
                |voter| Some(nodes.get(&voter).filter(|_| self.find_report(voter).is_some_and(agrees))?.point);
            let own_point = get_point(*node)?;
            let mut point = find_majority_point(&report.voters, get_point)?.intersect(own_point);
            point.clock = pending_clock.map_or(point.clock, |pending| point.clock.min(get_predecessor(pending)));
            Some(Proof { entry_index, point, report_time: own_point.time })
        };
        self.reports.iter().filter_map(prove).max()
    }

    /// `proof` counts if the archive has its entries after `base_index`, and it includes those before. Without that index it always counts.
    fn add_proof(&mut self, proof: Proof, base_index: Option<u64>) {
        if proof.entry_index < self.proof.entry_index {
            self.is_rolled_back |= proof.point.time > self.proof.report_time;
        } else if !self.is_rolled_back {
            self.has_gap = base_index.is_some_and(|base_index| !self.has_entries(base_index + 1, proof.entry_index));
            self.precedes_backup = Some(proof.entry_index) < base_index;
            if !self.has_gap && !self.precedes_backup {
                (self.complete, self.proof) = (self.complete.unite(proof.point), proof);
            }
        }
    }
}

pub fn get_predecessor(clock: Timestamp) -> Timestamp {
    Timestamp(clock.0.saturating_sub(1))
}

/// Returns the highest clock, and the highest time, that a majority of `voters` has reached.
fn find_majority_point(voters: &[NodeId], get_point: impl Fn(NodeId) -> Option<Point>) -> Option<Point> {
    let find_majority_value = |get_value: fn(Point) -> Timestamp| {
        let values = || voters.iter().filter_map(|&voter| get_point(voter).map(get_value));
        values().filter(|&value| 2 * values().filter(|&other| other >= value).count() > voters.len()).max()
    };
    Some(Point { clock: find_majority_value(|point| point.clock)?, time: find_majority_value(|point| point.time)? })
}

#[derive(Default)]
pub struct Progress {
    /// If set, only the reports of this node's timelines are kept.
    observer: Option<NodeId>,
    /// The objects of any other are ignored. It follows the observer's.
    history: HistoryId,
    nodes: BTreeMap<NodeId, NodeProgress>,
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
        self.nodes.remove(&node);
    }

    pub fn has_current_reports(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    /// Takes the objects of each `node` in order. Returns false for one of another history.
    pub fn add_index(&mut self, node: NodeId, index: &Index) -> bool {
        let is_added = self.add_reports(node, index);
        index.blocks.iter().filter(|block| is_added && index.is_current(block)).for_each(|block| self.add_block(block));
        is_added
    }

    /// Like [`Self::add_index`], without the blocks.
    pub fn add_reports(&mut self, node: NodeId, Index { header, reports, .. }: &Index) -> bool {
        if header.history != self.history {
            if self.observer != Some(node) {
                self.invalidate_reports(node);
                return false;
            }
            *self = Self { history: header.history, ..Self::for_node(node) };
        }
        if header.is_full {
            self.timelines.values_mut().for_each(|timeline| timeline.reports.retain(|(reporter, _)| *reporter != node));
            self.nodes.insert(node, NodeProgress { point: Point::default(), first_covered_vat: 0 });
        }
        if let Some(progress) = self.nodes.get_mut(&node) {
            progress.point = Point { clock: header.fence, time: header.time };
            if let Some((_, coverage)) = reports.iter().rfind(|(id, _)| *id == ReplicaReport::COVERAGE_KEY) {
                progress.first_covered_vat = coverage.as_ref().map_or(0, |coverage| coverage.term);
            }
        }
        for (id, report) in
            reports.iter().filter(|(id, _)| ![ReplicaReport::COVERAGE_KEY, INCARNATION_KEY].contains(id))
        {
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
        true
    }

    pub fn add_block(&mut self, block: &BlockRecord) {
        if self.observer.is_none() || self.timelines.contains_key(&block.timeline) {
            let first_index = if block.is_first && self.observer.is_none() { 1 } else { block.span.first_entry_index };
            self.timelines.entry(block.timeline).or_default().add_entries(first_index, block.span.last_entry_index);
        }
    }

    pub fn has_entries(&self, timeline: TimelineId, span: &Span) -> bool {
        let timeline = self.timelines.get(&timeline).filter(|_| span.history == Some(self.history));
        timeline.is_some_and(|timeline| timeline.has_entries(span.first_entry_index, span.last_entry_index))
    }

    /// Raises the `complete` point of each timeline. A proof counts if the archive has its entries after `get_base_index`.
    pub fn update_clocks(&mut self, get_base_index: impl Fn(TimelineId) -> Option<u64>) {
        for (&id, timeline) in &mut self.timelines {
            if let Some(proof) = timeline.find_proof(&self.nodes) {
                timeline.add_proof(proof, get_base_index(id));
            }
        }
    }

    /// Returns the point up to which `timeline` has not started on its `founders`, given that no node has reported it.
    pub fn find_unstarted_point(&self, timeline: TimelineId, founders: &[NodeId]) -> Point {
        // An object without a fence omits reports.
        let is_witness =
            |node: &&NodeProgress| node.point.clock > Timestamp(0) && node.first_covered_vat <= timeline.0.into();
        find_majority_point(founders, |node| Some(self.nodes.get(&node).filter(is_witness)?.point)).unwrap_or_default()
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
