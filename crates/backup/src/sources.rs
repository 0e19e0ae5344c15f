//! What the nodes' answers say about each timeline of a cut.

use std::collections::{BTreeMap, BTreeSet};

use vatline_directory::DEFAULT_REPLICA_COUNT;
use vatline_model::{
    NodeId, TimelineId, TimelineSet, Timestamp,
    admin::{
        backup::{CutState, CutStatus, IdleReplica, LogOrigin, PinnedReplica},
        directory::{CatalogTimeline, DeployedCode},
    },
};

use crate::BackupMode;

/// A node's answer to a `Seal`, if it gave one.
pub(crate) type SealReply = (NodeId, Option<Vec<PinnedReplica>>);

pub(crate) struct Cut {
    pub timestamp: Timestamp,
    /// Indexed by timeline id.
    pub timelines: Vec<CutTimeline>,
    pub code: Option<DeployedCode>,
}

pub(crate) struct CutTimeline {
    pub entry: CatalogTimeline,
    pub source: Source,
    /// Every replica that answers is [`CutState::Late`].
    pub is_late: bool,
    /// Whether the command can read a pinned replica. `None` until it can for the first time.
    pub has_readable_replica: Option<bool>,
    /// The final answer of a leader, or else the latest one.
    pub status: Option<CutStatus>,
    /// A pinned node has led it since the cut, and has committed an entry above that. So it had every acknowledged entry
    /// at the cut, whichever configuration of a move was in force.
    pub has_sealed_leader: bool,
    /// The source is a replica that a rollback has abandoned.
    pub is_source_abandoned: bool,
    /// The candidates for [`Source::Salvaged`] in all answers so far.
    open_logs: Vec<(Source, LogOrigin)>,
}

/// Where the rows of a timeline are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Unknown,
    /// No majority has a replica yet, so nothing is committed. Unlike the later variants, this can change.
    Uncreated,
    /// No node that answers has a replica. A salvage accepts that for the directory, since every node has a copy of the
    /// map, for a timeline that a surviving founder has never seen start, and with [`crate::BackupMode::SalvageAndOmit`].
    Lost,
    /// The replica whose log ends at the highest term and index, of those in the latest history. Only for a timeline without
    /// a majority.
    Salvaged {
        term: u64,
        entry_index: u64,
        /// The command reaches `node` without a relay, which carries no rows.
        is_readable: bool,
        node: NodeId,
    },
    /// Any replica that is sealed. This is one.
    Sealed(NodeId),
    /// A majority has been idle at `entry_index` since before the cut, and `node` is part of it.
    Idle {
        entry_index: u64,
        node: NodeId,
    },
    /// There are no rows.
    Empty,
}

impl Source {
    pub fn has_rows(self) -> bool {
        matches!(self, Self::Salvaged { .. } | Self::Sealed(_) | Self::Idle { .. })
    }
}

impl Cut {
    /// Takes the answers of all nodes to one `ListIdle`.
    pub fn add_idle_sources(&mut self, mut replicas: Vec<(IdleReplica, NodeId)>) {
        replicas.sort_unstable();
        for group in replicas.chunk_by(|left, right| left.0 == right.0) {
            let IdleReplica { timeline: id, entry_index, voter_count } = group[0].0;
            if let Some(timeline) =
                self.timelines.get_mut(id.0 as usize).filter(|_| 2 * group.len() > usize::from(voter_count))
            {
                timeline.source = Source::Idle { entry_index, node: group[id.0 as usize % group.len()].1 };
                timeline.status = Some(CutStatus::Decided);
            }
        }
    }

    /// `replies` answer a `Seal` of `page`.
    pub fn update_statuses(&mut self, page: &TimelineSet, replies: &[SealReply]) {
        for id in page.iter() {
            self.timelines[id.0 as usize].status.take_if(|status| *status == CutStatus::Undecided);
        }
        for replica in replies.iter().flat_map(|(_, reply)| reply).flatten() {
            if let Some(timeline) = self.timelines.get_mut(replica.timeline.0 as usize) {
                timeline.status = timeline.status.or(replica.status);
            }
        }
    }

    /// Returns true if a timeline with rows has found its source.
    pub fn update_sources(
        &mut self,
        page: &TimelineSet,
        replies: &[SealReply],
        lost_timelines: &BTreeSet<TimelineId>,
        mode: BackupMode,
        is_relayed: impl Fn(NodeId) -> bool,
    ) -> bool {
        self.update_statuses(page, replies);
        let count_sources = |cut: &Cut| page.iter().filter(|id| cut.timelines[id.0 as usize].source.has_rows()).count();
        let previous_count = count_sources(self);
        let mut states = BTreeMap::from_iter(page.iter().map(|id| (id, Vec::new())));
        let has_all_replies = replies.iter().all(|(_, reply)| reply.is_some());
        for (node, reply) in replies {
            for &PinnedReplica { timeline, state, status, origin } in reply.iter().flatten() {
                let is_lost = lost_timelines.contains(&timeline);
                if let Some(timeline) = self.timelines.get_mut(timeline.0 as usize) {
                    if is_lost {
                        timeline.add_open_log(*node, state, origin, !is_relayed(*node));
                    }
                    timeline.has_sealed_leader |=
                        status.is_some() && matches!(state, CutState::Sealed | CutState::Empty);
                }
                states.get_mut(&timeline).into_iter().for_each(|states| states.push((*node, state)));
            }
        }
        for (id, mut states) in states {
            let timeline = &mut self.timelines[id.0 as usize];
            states.retain(|(node, state)| *state != CutState::Uncreated || timeline.entry.replicas.contains(node));
            let is_lost = lost_timelines.contains(&id);
            timeline.update_source(&states, mode, &is_relayed);
            let is_unstarted = timeline.source == Source::Unknown
                && has_all_replies
                && states.iter().any(|(_, state)| *state == CutState::Uncreated);
            if is_lost && (id == TimelineId::DIRECTORY || is_unstarted || timeline.entry.replicas.is_empty()) {
                timeline.source = timeline.source.max(Source::Lost);
            }
        }
        count_sources(self) > previous_count
    }

    pub fn list_salvaged_timelines(&self) -> Vec<TimelineId> {
        self.find_timelines(|_, timeline| matches!(timeline.source, Source::Lost | Source::Salvaged { .. }))
    }

    pub fn find_timelines(&self, is_match: impl Fn(TimelineId, &CutTimeline) -> bool) -> Vec<TimelineId> {
        let timelines = (0..).map(TimelineId).zip(&self.timelines);
        timelines.filter(|(id, timeline)| is_match(*id, timeline)).map(|(id, _)| id).collect()
    }
}

impl CutTimeline {
    pub fn new(entry: CatalogTimeline) -> Self {
        Self {
            entry,
            source: Source::Unknown,
            is_late: false,
            has_readable_replica: None,
            status: None,
            has_sealed_leader: false,
            is_source_abandoned: false,
            open_logs: Vec::new(),
        }
    }

    /// Returns a vat that was added after the latest surviving cluster map.
    pub fn new_unmapped() -> Self {
        Self::new(CatalogTimeline {
            replicas: Vec::new(),
            destination: Vec::new(),
            requested_replica_count: DEFAULT_REPLICA_COUNT,
            is_abandoned: false,
        })
    }

    fn add_open_log(&mut self, node: NodeId, state: CutState, origin: LogOrigin, is_readable: bool) {
        let (term, entry_index) = match state {
            CutState::Open { term, entry_index } => (term, entry_index),
            // Another replica must be sealed, and none that is open may take the place of this one.
            CutState::Sealed if !is_readable => (u64::MAX, u64::MAX),
            _ => return,
        };
        let log = (Source::Salvaged { term, entry_index, is_readable, node }, origin);
        if !self.open_logs.contains(&log) {
            self.open_logs.push(log);
        }
    }

    /// Returns the best of the open logs, and whether it is abandoned. Such a log counts only if no node knows the timeline in
    /// the current history, in which it may also be `is_uncreated`, or if a rollback would reinstate it.
    fn select_open_log(&self, mode: BackupMode, is_uncreated: bool) -> Option<(Source, bool)> {
        let is_reinstated = mode == BackupMode::RollbackPreview
            && self.open_logs.iter().all(|(_, origin)| origin.history.id == self.open_logs[0].1.history.id);
        let (abandoned, current): (Vec<_>, Vec<_>) =
            self.open_logs.iter().copied().partition(|(_, origin)| origin.is_abandoned && !is_reinstated);
        let latest_abandoned =
            abandoned.into_iter().max_by_key(|(source, origin)| (origin.history.rollback_count, *source));
        let fallback = latest_abandoned.filter(|_| !is_uncreated).map(|(source, _)| (source, true));
        current.into_iter().map(|(source, origin)| (source, origin.is_abandoned)).max().or(fallback)
    }

    fn update_source(&mut self, states: &[(NodeId, CutState)], mode: BackupMode, is_relayed: impl Fn(NodeId) -> bool) {
        let founders = &self.entry.replicas;
        let is_waiting = |node: &&NodeId| states.contains(&(**node, CutState::Uncreated));
        // The directory abandons a spare on the same evidence, which it may have had from nodes that are gone by now.
        let is_uncreated = 2 * founders.iter().filter(is_waiting).count() >= founders.len()
            || (self.entry.is_abandoned && states.iter().all(|(_, state)| *state == CutState::Uncreated));
        if self.source <= Source::Uncreated {
            self.source = if is_uncreated { Source::Uncreated } else { Source::Unknown };
        }
        for &(node, state) in states {
            self.source = match state {
                CutState::Sealed if is_relayed(node) => self.source,
                // Preferred leaders are spread evenly over the nodes.
                CutState::Sealed if founders.first() == Some(&node) => Source::Sealed(node),
                CutState::Sealed if !matches!(self.source, Source::Sealed(_)) => Source::Sealed(node),
                CutState::Empty => Source::Empty,
                _ => self.source,
            };
        }
        if matches!(self.source, Source::Sealed(_) | Source::Idle { .. } | Source::Empty) {
            self.is_source_abandoned = false;
        } else if let Some(log) = self.select_open_log(mode, founders.iter().any(|node| is_waiting(&node))) {
            (self.source, self.is_source_abandoned) = log;
        }
        let is_readable = states.iter().any(|&(node, state)| state != CutState::Uncreated && !is_relayed(node));
        self.has_readable_replica = (is_readable || self.has_readable_replica.is_some()).then_some(is_readable);
        // A follower that lagged during the hold takes an entry for late that another replica had by then.
        self.is_late = !matches!(self.source, Source::Sealed(_))
            && !states.is_empty()
            && states.iter().all(|(_, state)| *state == CutState::Late);
    }

    /// Returns the nodes to read from, in order of preference.
    pub fn list_source_nodes(&self) -> Vec<NodeId> {
        match self.source {
            Source::Unknown | Source::Uncreated | Source::Lost | Source::Empty => Vec::new(),
            Source::Salvaged { node, .. } => vec![node],
            Source::Sealed(node) | Source::Idle { node, .. } => {
                let hosts = self.entry.replicas.iter().chain(&self.entry.destination).copied();
                std::iter::once(node).chain(hosts.filter(|host| *host != node)).collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPARE: TimelineId = TimelineId(1);
    const RELAYED_NODE: NodeId = NodeId(3);

    /// The founders are nodes 1 to 3, and `replies` are those of nodes 1, 2 and so on.
    fn find_source(replies: &[Option<&[CutState]>], is_lost: bool) -> Source {
        let replicas = (1..=3).map(NodeId).collect();
        let entry =
            CatalogTimeline { replicas, destination: Vec::new(), requested_replica_count: 3, is_abandoned: false };
        let timelines = (0..=SPARE.0).map(|_| CutTimeline::new(entry.clone())).collect();
        let mut cut = Cut { timestamp: Timestamp(1), timelines, code: None };
        let describe = |states: &[CutState]| {
            states
                .iter()
                .map(|&state| PinnedReplica { timeline: SPARE, state, status: None, origin: LogOrigin::default() })
                .collect()
        };
        let replies: Vec<_> = (1..).map(NodeId).zip(replies.iter().map(|reply| reply.map(describe))).collect();
        cut.update_sources(
            &TimelineSet::from_range(0..cut.timelines.len() as u32),
            &replies,
            &is_lost.then_some(SPARE).into_iter().collect(),
            BackupMode::Salvage,
            |node| node == RELAYED_NODE,
        );
        cut.timelines[SPARE.0 as usize].source
    }

    #[test]
    fn only_a_salvage_accepts_one_founder_as_evidence_that_a_spare_has_not_started() {
        let uncreated = Some(&[CutState::Uncreated][..]);
        assert_eq!(find_source(&[uncreated, uncreated], false), Source::Uncreated);
        assert_eq!(find_source(&[uncreated], false), Source::Unknown);
        assert_eq!(find_source(&[uncreated], true), Source::Lost);
        assert_eq!(find_source(&[Some(&[]), Some(&[]), Some(&[]), uncreated], true), Source::Unknown);
        // A silent node may have a replica, and an empty disk knows nothing.
        assert_eq!(find_source(&[uncreated, None], true), Source::Unknown);
        assert_eq!(find_source(&[Some(&[])], true), Source::Unknown);
        assert!(find_source(&[uncreated, Some(&[CutState::Open { term: 1, entry_index: 1 }])], true).has_rows());
    }

    #[test]
    fn a_salvage_prefers_a_readable_replica_but_never_an_older_one() {
        let open = |entry_index| CutState::Open { term: 1, entry_index };
        for (relayed_state, expected_node) in [(open(4), 1), (open(5), 1), (open(6), 3), (CutState::Sealed, 3)] {
            let source = find_source(&[Some(&[open(5)]), None, Some(&[relayed_state])], true);
            assert!(matches!(source, Source::Salvaged { node, .. } if node.0 == expected_node), "{source:?}");
        }
    }
}
