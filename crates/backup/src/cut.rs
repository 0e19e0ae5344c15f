//! Agrees with the nodes on a cut: of each timeline, the longest prefix of entries with no clock above a timestamp.
//!
//! Every entry and every message between timelines carries a hybrid clock, and what depends on an entry is sent after it
//! commits. So the cut contains the causes of everything in it. It equals a power loss of all nodes, and the restored
//! cluster resolves its prepared attempts and delivers its messages by ordinary recovery. See `journal/backup.md`.
//!
//! # Invariants
//! - The timestamp is at least the clock of every entry on a majority of each timeline, and so of every acknowledged one.
//! - A timeline is read only where it is sealed: an entry above the timestamp is committed, so its prefix is final.
//! - No entry in the cut depends on a timeline that is not in it.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::{Instant, sleep};
use vatline_client::{Client, Destination, Error};
use vatline_model::{
    DeployNumber, NodeId, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        backup::{BackupId, BackupRequest, CutState, PinnedReplica},
        directory::{Catalog, CatalogTimeline, ClusterStatus, DeployedCode, DirectoryRequest, MemberState, Membership},
        transaction::{CutStatus, TransactionRequest},
    },
};

const MAX_CONCURRENT_REQUESTS: usize = 256;
/// A node that does not answer within this time takes no part in the backup.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const SEAL_TIMEOUT: Duration = Duration::from_secs(20);
const SEAL_INTERVAL: Duration = Duration::from_millis(150);
const MAX_CUT_COUNT: u32 = 5;
/// How long the attempts that were running at a cut may take to be decided.
const DECISION_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_LISTED_TIMELINES: usize = 12;

/// What becomes of a timeline that has no majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupMode {
    /// The backup fails.
    Complete,
    /// It is taken from its most recent replica, at the risk of partial transactions.
    Salvage,
    /// Likewise, and it is empty if no replica answers.
    SalvageAndOmit,
}

/// The nodes that have pinned their replicas for one attempt.
pub(crate) struct Pins {
    pub client: Client,
    pub id: BackupId,
    nodes: Vec<NodeId>,
}

pub(crate) struct Cut {
    pub timestamp: Timestamp,
    /// Indexed by timeline id.
    pub timelines: Vec<CutTimeline>,
    pub code: Option<DeployedCode>,
}

pub(crate) struct CutTimeline {
    pub entry: CatalogTimeline,
    pub source: Source,
}

/// Where the rows of a timeline are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Unknown,
    /// No majority has a replica yet, so nothing is committed. Unlike the later variants, this can change.
    Uncreated,
    /// No node that answers has a replica. A salvage accepts that for the directory, since every node has a copy of the
    /// map, for a timeline that a surviving founder has never seen start, and with [`BackupMode::SalvageAndOmit`].
    Lost,
    /// The replica whose log ends at the highest term and index. Only for a timeline without a majority.
    Salvaged {
        term: u64,
        entry_index: u64,
        node: NodeId,
    },
    /// Any replica that is sealed. This is one.
    Sealed(NodeId),
    /// There are no rows.
    Empty,
}

impl Pins {
    pub fn new(client: Client) -> Self {
        Self { client, id: BackupId(crate::generate_random_number() as u32), nodes: Vec::new() }
    }

    pub async fn renew(&self) {
        self.broadcast::<IgnoredAny>(BackupRequest::Renew { id: self.id }).await;
    }

    /// A pin that misses this request expires.
    pub async fn release(&self) {
        self.broadcast::<IgnoredAny>(BackupRequest::End { id: self.id }).await;
    }

    async fn broadcast<Reply: DeserializeOwned>(&self, request: BackupRequest) -> Vec<(NodeId, Result<Reply, Error>)> {
        self.ask_nodes(&AdminRequest::Backup(request)).await
    }

    async fn ask_nodes<Reply: DeserializeOwned>(&self, request: &AdminRequest) -> Vec<(NodeId, Result<Reply, Error>)> {
        let client = &self.client.with_timeout(NODE_TIMEOUT);
        let ask_node = |&node| async move { (node, client.send_admin_request(Destination::Node(node), request).await) };
        stream::iter(&self.nodes).map(ask_node).buffer_unordered(MAX_CONCURRENT_REQUESTS).collect().await
    }

    async fn ask_directory<Reply: DeserializeOwned>(&self, request: DirectoryRequest) -> Result<Reply> {
        Ok(self.client.send_admin_request(Destination::AnyNode, &AdminRequest::Directory(request)).await?)
    }

    /// A restore commits each attempt whose votes are all in the cut, but this cluster can abort it after a failure. Such a
    /// cut is replaced. It is still consistent and fresh, so the last one is kept, and lasting faults prevent no backup.
    pub async fn choose_cut(&mut self, mode: BackupMode) -> Result<Cut> {
        for _ in 1..MAX_CUT_COUNT {
            let cut = self.establish_cut(mode).await?;
            if mode != BackupMode::Complete || self.wait_for_decisions(cut.timestamp).await == CutStatus::Decided {
                return Ok(cut);
            }
            self.release().await;
            *self = Self::new(self.client.clone());
        }
        self.establish_cut(mode).await
    }

    async fn wait_for_decisions(&self, cut: Timestamp) -> CutStatus {
        let request = AdminRequest::Transaction(TransactionRequest::CheckCut { cut });
        let read_status = async || {
            let replies = self.ask_nodes(&request).await.into_iter();
            replies.filter_map(|(_, reply)| reply.ok()).max().unwrap_or(CutStatus::Undecided)
        };
        let deadline = Instant::now() + DECISION_TIMEOUT;
        while read_status().await == CutStatus::Undecided && Instant::now() < deadline {
            sleep(SEAL_INTERVAL).await;
        }
        // An acceptor may have answered just before the abort that let the last participant answer `Decided`.
        tokio::join!(read_status(), self.renew()).0
    }

    async fn establish_cut(&mut self, mode: BackupMode) -> Result<Cut> {
        let (is_salvage, mut lost_timelines) = (mode != BackupMode::Complete, BTreeSet::new());
        if is_salvage {
            let status: ClusterStatus = self.ask_directory(DirectoryRequest::GetStatus).await?;
            lost_timelines.extend(status.unavailable_timelines);
        }
        let is_cached = lost_timelines.contains(&TimelineId::DIRECTORY);
        let mut cut = Cut { timestamp: Timestamp::default(), timelines: Vec::new(), code: None };
        self.extend_catalog(&mut cut, is_cached).await?;
        let refusal;
        (cut.timestamp, refusal) = self.pin_nodes().await?;
        let deadline = Instant::now() + SEAL_TIMEOUT;
        loop {
            let has_new_rows = self.seal_timelines(&mut cut, &lost_timelines).await;
            self.check_majorities(&cut, &lost_timelines, refusal.as_ref())?;
            // An entry in the cut can depend only on timelines that had started when its own was sealed.
            if has_new_rows {
                self.extend_catalog(&mut cut, is_cached).await?;
            }
            let unsealed = cut.find_timelines(|_, timeline| timeline.source == Source::Unknown);
            if !unsealed.is_empty() {
                // A timeline can have a majority of replicas and still no leader, if one of them is a copy.
                if Instant::now() >= deadline {
                    let description = describe_timelines(&unsealed);
                    ensure!(is_salvage, "no replica was sealed within timeout={SEAL_TIMEOUT:?} for {description}");
                    if unsealed.iter().all(|id| lost_timelines.contains(id)) {
                        ensure!(
                            mode == BackupMode::SalvageAndOmit,
                            "no replica answers for {description}; start a node that has one, or give up their data with \
                             --omit-missing-timelines"
                        );
                        unsealed.iter().for_each(|id| cut.timelines[id.0 as usize].source = Source::Lost);
                    }
                    lost_timelines.extend(&unsealed);
                }
                sleep(SEAL_INTERVAL).await;
            } else if !has_new_rows {
                return Ok(cut);
            }
        }
    }

    /// Appends the timelines that `cut` lacks. The deploy must not change, or the code might not fit the rows.
    async fn extend_catalog(&self, cut: &mut Cut, is_cached: bool) -> Result<()> {
        loop {
            let first_timeline = TimelineId(cut.timelines.len() as u32);
            let request = DirectoryRequest::ReadCatalog { first_timeline, is_cached };
            let catalog: Catalog = self.ask_directory(request).await.context("cannot read the directory")?;
            cut.code = cut.code.take().or(catalog.code);
            let deploy_number = cut.code.as_ref().map_or(DeployNumber(0), |code| code.number);
            ensure!(catalog.deploy_number == deploy_number, "deploy={} arrived meanwhile", catalog.deploy_number);
            cut.timelines
                .extend(catalog.timelines.into_iter().map(|entry| CutTimeline { entry, source: Source::Unknown }));
            ensure!(!cut.timelines.is_empty(), "the node has no cluster map yet");
            if cut.timelines.len() >= catalog.timeline_count as usize {
                return Ok(());
            }
        }
    }

    /// Returns the highest clock of the nodes that answered, and the error of one that did not.
    async fn pin_nodes(&mut self) -> Result<(Timestamp, Option<Error>)> {
        let members: Vec<Membership> = self.ask_directory(DirectoryRequest::ListMembers).await?;
        let members = members.iter().filter(|membership| membership.state != MemberState::Removed);
        self.nodes = members.map(|membership| membership.member.id).collect();
        let (mut timestamp, mut refusal) = (Timestamp::default(), None);
        for (node, reply) in self.broadcast(BackupRequest::Begin { id: self.id }).await {
            match reply {
                Ok(clock) => timestamp = timestamp.max(clock),
                Err(error) => {
                    self.nodes.retain(|other| *other != node);
                    refusal = Some(error);
                }
            }
        }
        Ok((timestamp, refusal))
    }

    fn check_majorities(
        &self,
        cut: &Cut,
        lost_timelines: &BTreeSet<TimelineId>,
        refusal: Option<&Error>,
    ) -> Result<()> {
        let has_majority = |nodes: &[NodeId]| {
            nodes.is_empty() || 2 * nodes.iter().filter(|node| self.nodes.contains(node)).count() > nodes.len()
        };
        let timelines = cut.find_timelines(|id, CutTimeline { entry, source }| {
            let is_exempt = *source == Source::Uncreated || lost_timelines.contains(&id);
            !(is_exempt || (has_majority(&entry.replicas) && has_majority(&entry.destination)))
        });
        let cause = refusal.map(|refusal| format!(" ({refusal})")).unwrap_or_default();
        ensure!(timelines.is_empty(), "no majority answers for {}{cause}", describe_timelines(&timelines));
        Ok(())
    }

    /// Asks each node once. Returns true if a timeline with rows has found its source.
    async fn seal_timelines(&self, cut: &mut Cut, lost_timelines: &BTreeSet<TimelineId>) -> bool {
        let replies = self.broadcast(BackupRequest::Seal { id: self.id, cut: cut.timestamp }).await;
        cut.update_sources(replies.into_iter().map(|(node, reply)| (node, reply.ok())).collect(), lost_timelines)
    }
}

impl Source {
    pub fn has_rows(self) -> bool {
        matches!(self, Self::Salvaged { .. } | Self::Sealed(_))
    }
}

impl Cut {
    /// Takes each node's answer to a `Seal`, if any. Returns true if a timeline with rows has found its source.
    fn update_sources(
        &mut self,
        replies: Vec<(NodeId, Option<Vec<PinnedReplica>>)>,
        lost_timelines: &BTreeSet<TimelineId>,
    ) -> bool {
        let count_sources = |cut: &Cut| cut.timelines.iter().filter(|timeline| timeline.source.has_rows()).count();
        let previous_count = count_sources(self);
        let mut states = vec![Vec::new(); self.timelines.len()];
        let has_all_replies = replies.iter().all(|(_, reply)| reply.is_some());
        for (node, reply) in replies {
            for PinnedReplica { timeline, state } in reply.unwrap_or_default() {
                states.get_mut(timeline.0 as usize).into_iter().for_each(|states| states.push((node, state)));
            }
        }
        for ((id, timeline), states) in (0..).map(TimelineId).zip(&mut self.timelines).zip(states) {
            let is_lost = lost_timelines.contains(&id);
            timeline.update_source(&states, is_lost);
            let is_unstarted = timeline.source == Source::Unknown
                && has_all_replies
                && states.iter().any(|(_, state)| *state == CutState::Uncreated);
            if is_lost && (id == TimelineId::DIRECTORY || is_unstarted) {
                timeline.source = timeline.source.max(Source::Lost);
            }
        }
        count_sources(self) > previous_count
    }

    pub fn find_timelines(&self, is_match: impl Fn(TimelineId, &CutTimeline) -> bool) -> Vec<TimelineId> {
        let timelines = (0..).map(TimelineId).zip(&self.timelines);
        timelines.filter(|(id, timeline)| is_match(*id, timeline)).map(|(id, _)| id).collect()
    }
}

impl CutTimeline {
    fn update_source(&mut self, states: &[(NodeId, CutState)], is_lost: bool) {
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
                // Preferred leaders are spread evenly over the nodes.
                CutState::Sealed if founders.first() == Some(&node) => Source::Sealed(node),
                CutState::Sealed if !matches!(self.source, Source::Sealed(_)) => Source::Sealed(node),
                CutState::Empty => Source::Empty,
                CutState::Open { term, entry_index } if is_lost => {
                    self.source.max(Source::Salvaged { term, entry_index, node })
                }
                _ => self.source,
            };
        }
    }

    /// Returns the nodes to read from, in order of preference.
    pub fn list_source_nodes(&self) -> Vec<NodeId> {
        match self.source {
            Source::Unknown | Source::Uncreated | Source::Lost | Source::Empty => Vec::new(),
            Source::Salvaged { node, .. } => vec![node],
            Source::Sealed(node) => {
                let hosts = self.entry.replicas.iter().chain(&self.entry.destination).copied();
                std::iter::once(node).chain(hosts.filter(|host| *host != node)).collect()
            }
        }
    }
}

fn describe_timelines(timelines: &[TimelineId]) -> String {
    let listed: Vec<_> = timelines.iter().take(MAX_LISTED_TIMELINES).map(|timeline| timeline.0).collect();
    format!("timeline_count={}, such as {listed:?}", timelines.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPARE: TimelineId = TimelineId(1);

    /// The founders are nodes 1 to 3, and `replies` are those of the first ones.
    fn find_source(replies: &[Option<&[CutState]>], is_lost: bool) -> Source {
        let replicas = (1..=3).map(NodeId).collect();
        let entry =
            CatalogTimeline { replicas, destination: Vec::new(), requested_replica_count: 3, is_abandoned: false };
        let timelines = (0..=SPARE.0).map(|_| CutTimeline { entry: entry.clone(), source: Source::Unknown }).collect();
        let mut cut = Cut { timestamp: Timestamp(1), timelines, code: None };
        let describe =
            |states: &[CutState]| states.iter().map(|&state| PinnedReplica { timeline: SPARE, state }).collect();
        let replies = (1..).map(NodeId).zip(replies.iter().map(|reply| reply.map(describe))).collect();
        cut.update_sources(replies, &is_lost.then_some(SPARE).into_iter().collect());
        cut.timelines[SPARE.0 as usize].source
    }

    #[test]
    fn only_a_salvage_accepts_one_founder_as_evidence_that_a_spare_has_not_started() {
        let uncreated = Some(&[CutState::Uncreated][..]);
        assert_eq!(find_source(&[uncreated, uncreated], false), Source::Uncreated);
        assert_eq!(find_source(&[uncreated], false), Source::Unknown);
        assert_eq!(find_source(&[uncreated], true), Source::Lost);
        // A silent node may have a replica, and an empty disk knows nothing.
        assert_eq!(find_source(&[uncreated, None], true), Source::Unknown);
        assert_eq!(find_source(&[Some(&[])], true), Source::Unknown);
        assert!(find_source(&[uncreated, Some(&[CutState::Open { term: 1, entry_index: 1 }])], true).has_rows());
    }
}
