//! Agrees with the nodes on a cut: of each timeline, the longest prefix of entries with no clock above a timestamp.
//!
//! Every entry and every message between timelines carries a hybrid clock, and what depends on an entry is sent after it
//! commits. So the cut contains the causes of everything in it. It equals a power loss of all nodes, and the restored
//! cluster resolves its prepared attempts and delivers its messages by ordinary recovery.
//! See `journal/decisions/backup/backup.md`.
//!
//! # Invariants
//! - The timestamp is at least the clock of every entry on a majority of each timeline, and so of every acknowledged one.
//!   During a move, a leader that commits after the cut stands in for the majority of either configuration.
//! - A timeline is read only where it is sealed: an entry above the timestamp is committed, so its prefix is final.
//!   One that is idle on a majority needs no seal, because its next entry commits after the hold.
//! - No entry in the cut depends on a timeline that is not in it.
//! - Nothing above the cut is acknowledged before every entry in it has been written, whatever the clocks say. The nodes
//!   hold their answers until all their clocks have passed it, and report the entries of other nodes that came later.
//! - A restore commits each attempt whose votes are all in the cut, so the cluster must be known not to have aborted one.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use vatline_client::{Destination, Error};
use vatline_model::{
    DeployNumber, Key, KeySpace, NodeId, Row, TimelineId, TimelineSet, Timestamp,
    admin::{
        backup::{BackupRequest, CutStatus, IDLE_PAGE_SIZE},
        directory::{Catalog, CatalogTimeline, ClusterStatus, DirectoryRequest, MapDescription},
    },
};

use crate::{
    latest_map::find_latest_map,
    pins::{NODE_TIMEOUT, Pins},
    sources::{Cut, CutTimeline, SealReply, Source},
};

/// One `Seal` names this many timelines for each node that takes part.
const SEALED_TIMELINES_PER_NODE: usize = 2048;
/// How long sealing can make no progress.
const SEAL_TIMEOUT: Duration = Duration::from_secs(20);
const SEAL_INTERVAL: Duration = Duration::from_millis(150);
const MAX_CUT_COUNT: u16 = 5;
/// For how long a node that fails during the hold delays all answers. Each further cut adds as much, for slow links.
const HOLD_TIMEOUT_MS: u16 = 400;
/// A hold has three requests, so that of the last cut suffices for the slowest node that can take part.
const LAST_HOLD_TIMEOUT_MS: u16 = 3 * NODE_TIMEOUT.as_millis() as u16;
/// How long the attempts that were running at a cut may take to be decided.
const DECISION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_READS: usize = 64;
const MAX_LISTED_TIMELINES: usize = 12;

/// A cut, or the reason why another one is needed.
type Candidate = Result<Cut>;

/// What becomes of a timeline that has no majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupMode {
    /// The backup fails.
    Complete,
    /// It is taken from its most recent replica, at the risk of partial transactions.
    Salvage,
    /// Likewise, and it is empty if no replica answers.
    SalvageAndOmit,
    /// Likewise, with the replicas that a [`vatline_replication::RollbackPlan`] would reinstate.
    RollbackPreview,
}

impl Pins {
    pub async fn choose_cut(&mut self, mode: BackupMode) -> Result<Cut> {
        for cut_number in 1..MAX_CUT_COUNT {
            if let Ok(cut) = self.establish_cut(mode, cut_number).await? {
                return Ok(cut);
            }
            self.release().await;
            *self = Self::new(self.client.clone());
        }
        let candidate = self.establish_cut(mode, MAX_CUT_COUNT).await?;
        candidate
            .with_context(|| format!("failures in the cluster invalidated snapshot_count={MAX_CUT_COUNT} in a row"))
    }

    /// Accepts `cut` if each timeline has no prepared row in it, or a leader that vouches for their decisions. A salvage
    /// cannot expect that, and avoids only the aborts that a leader knows of.
    async fn check_decisions(&self, mut cut: Cut) -> Result<Candidate> {
        let is_complete = cut.list_salvaged_timelines().is_empty();
        let is_undecided =
            |timeline: &CutTimeline| timeline.source.has_rows() && timeline.status == Some(CutStatus::Undecided);
        let deadline = Instant::now() + DECISION_TIMEOUT;
        while is_complete && cut.timelines.iter().any(is_undecided) && Instant::now() < deadline {
            sleep(SEAL_INTERVAL).await;
            let page = self.select_page(cut.find_timelines(|_, timeline| is_undecided(timeline)));
            cut.update_statuses(&page, &self.request_seals(&page, Vec::new()).await);
        }
        let suspects = cut.find_timelines(|_, timeline| match timeline.status {
            Some(CutStatus::Decided) => false,
            Some(CutStatus::Reverted) => timeline.source.has_rows(),
            Some(CutStatus::Undecided) | None => timeline.source.has_rows() && is_complete,
        });
        let find_prepared = async |id: TimelineId| {
            let page = self.read_page(id, &cut.timelines[id.0 as usize], &Key::new(KeySpace::Prepared), false).await?;
            let rows: Vec<(Key, Row)> = postcard::from_bytes(&page.rows)?;
            anyhow::Ok(rows.first().is_some_and(|(key, _)| key.is_in(KeySpace::Prepared)).then_some(id))
        };
        let reads = stream::iter(suspects).map(&find_prepared).buffered(MAX_CONCURRENT_READS);
        let prepared: Vec<_> = reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(if prepared.is_empty() {
            Ok(cut)
        } else {
            Err(anyhow!(
                "the cluster may have aborted transactions of the snapshot in {}",
                describe_timelines(&prepared)
            ))
        })
    }

    async fn establish_cut(&mut self, mode: BackupMode, cut_number: u16) -> Result<Candidate> {
        let (is_salvage, mut lost_timelines) = (mode != BackupMode::Complete, BTreeSet::new());
        let mut latest_map = None;
        if is_salvage {
            let (node, map) = find_latest_map(&self.client).await?;
            (self.directory_destination, latest_map) = (Destination::Node(node), Some(map));
            let status: ClusterStatus = self.ask_directory(DirectoryRequest::GetStatus).await?;
            lost_timelines.extend(status.unavailable_timelines);
        }
        let is_cached = lost_timelines.contains(&TimelineId::DIRECTORY);
        let mut cut = Cut { timestamp: Timestamp::default(), timelines: Vec::new(), code: None };
        self.extend_catalog(&mut cut, is_cached).await?;
        let refusal = self.pin_nodes(is_salvage).await?;
        if let Err(error) = self.check_maps(latest_map.as_ref(), is_cached).await {
            return Ok(Err(error));
        }
        let hold_timeout_ms =
            if cut_number < MAX_CUT_COUNT { cut_number * HOLD_TIMEOUT_MS } else { LAST_HOLD_TIMEOUT_MS };
        cut.timestamp = match self.agree_on_timestamp(hold_timeout_ms).await {
            Ok(timestamp) => timestamp,
            Err(error) => return Ok(Err(error)),
        };
        let mapped_count = cut.timelines.len() as u32;
        if is_cached && let Some(last_vat) = self.find_last_written_vat().await {
            for id in mapped_count..=last_vat.0 {
                cut.timelines.push(CutTimeline::new_unmapped());
                lost_timelines.insert(TimelineId(id));
            }
        }
        self.find_idle_sources(&mut cut).await;
        let mut unsealed = cut.find_timelines(|_, timeline| timeline.source == Source::Unknown);
        let (mut deadline, mut unasked) =
            (Instant::now() + SEAL_TIMEOUT, TimelineSet::from_iter(unsealed.iter().copied()));
        let (mut min_unsealed_count, mut is_catalog_outdated) = (unsealed.len(), unsealed.len() < cut.timelines.len());
        loop {
            // A stalled page gives way to the timelines that no page has named.
            let is_stalled = Instant::now() >= deadline && !unasked.is_empty();
            let tentative = cut.find_timelines(|_, timeline| {
                matches!(timeline.source, Source::Uncreated | Source::Lost | Source::Salvaged { .. })
            });
            let mut page = if is_stalled {
                self.select_page(unasked.iter())
            } else {
                self.select_page(unsealed.into_iter().chain(tentative))
            };
            page.extend(cut.find_timelines(|_, timeline| timeline.source == Source::Uncreated));
            unasked -= &page;
            if is_salvage {
                lost_timelines.extend(cut.find_timelines(|_, CutTimeline { entry, .. }| {
                    !entry.destination.is_empty() && !self.has_any_majority(entry)
                }));
            }
            let missing = cut.find_timelines(|id, timeline| {
                timeline.source <= Source::Uncreated && lost_timelines.contains(&id) && page.contains(id)
            });
            let has_new_rows =
                cut.update_sources(&page, &self.request_seals(&page, missing).await, &lost_timelines, mode, |node| {
                    self.is_relayed(node)
                });
            self.check_majorities(&cut, |id| lost_timelines.contains(&id) || unasked.contains(id), refusal.as_ref())?;
            let late = cut.find_timelines(|_, timeline| timeline.is_late);
            if !late.is_empty() {
                return Ok(Err(anyhow!("a node that takes no part wrote to {}", describe_timelines(&late))));
            }
            // An entry in the cut can depend only on timelines that had started when its own was sealed.
            let has_new_rows = std::mem::take(&mut is_catalog_outdated) || has_new_rows;
            if has_new_rows {
                let known_count = cut.timelines.len() as u32;
                self.extend_catalog(&mut cut, is_cached).await?;
                unasked |= &TimelineSet::from_range(known_count..cut.timelines.len() as u32);
            }
            // The map does not say which configuration of a move is in force.
            let needs_leader = |id, timeline: &CutTimeline| {
                !(matches!(timeline.source, Source::Uncreated | Source::Idle { .. })
                    || timeline.has_sealed_leader
                    || lost_timelines.contains(&id)
                    || self.has_majorities(&timeline.entry))
            };
            let leaderless = cut.find_timelines(|id, timeline| {
                needs_leader(id, timeline) && timeline.source != Source::Unknown && timeline.status.is_none()
            });
            if !leaderless.is_empty() {
                return Ok(Err(anyhow!("the leader changed during the move of {}", describe_timelines(&leaderless))));
            }
            // A replica that arrives by a snapshot is in no pin, so waiting would not help.
            let departed = cut.find_timelines(|id, CutTimeline { entry, source, has_readable_replica, .. }| {
                *source == Source::Unknown
                    && !lost_timelines.contains(&id)
                    && !has_readable_replica.unwrap_or(entry.destination.is_empty())
            });
            if !departed.is_empty() && cut_number < MAX_CUT_COUNT {
                return Ok(Err(anyhow!("all pinned replicas have moved for {}", describe_timelines(&departed))));
            }
            unsealed = cut.find_timelines(|id, timeline| {
                matches!(timeline.source, Source::Unknown | Source::Salvaged { is_readable: false, .. })
                    || needs_leader(id, timeline)
            });
            if unsealed.len() < min_unsealed_count {
                (min_unsealed_count, deadline) = (unsealed.len(), Instant::now() + SEAL_TIMEOUT);
            }
            if !unsealed.is_empty() {
                // A timeline can have a majority of replicas and still no leader, if one of them is a copy.
                if Instant::now() >= deadline && (unasked.is_empty() || has_new_rows && !is_salvage) {
                    let description = describe_timelines(&unsealed);
                    ensure!(is_salvage, "no replica was sealed within timeout={SEAL_TIMEOUT:?} for {description}");
                    if unsealed.iter().all(|id| lost_timelines.contains(id)) {
                        for id in &unsealed {
                            if let Source::Salvaged { node, .. } = cut.timelines[id.0 as usize].source {
                                bail!(
                                    "node={node} has the most recent replica of timeline={id}; run the command on a host \
                                     that reaches that node"
                                );
                            }
                        }
                        ensure!(
                            matches!(mode, BackupMode::SalvageAndOmit | BackupMode::RollbackPreview),
                            "no replica answers for {description}; start a node that has one, or give up their data with \
                             --omit-missing-timelines"
                        );
                        unsealed.iter().for_each(|id| cut.timelines[id.0 as usize].source = Source::Lost);
                    }
                    lost_timelines.extend(&unsealed);
                }
                sleep(SEAL_INTERVAL).await;
            } else if !has_new_rows {
                // A node stores a deploy before the entries of its code, and those can have arrived since the first check.
                if let Err(error) = self.check_maps(latest_map.as_ref(), is_cached).await {
                    return Ok(Err(error));
                }
                return self.check_decisions(cut).await;
            }
        }
    }

    /// Fails if a pinned node is in another history than the `latest_map` of a salvage, or has a newer map than one that
    /// `is_cached`.
    async fn check_maps(&self, latest_map: Option<&MapDescription>, is_cached: bool) -> Result<()> {
        let Some(&MapDescription { version, history, .. }) = latest_map else { return Ok(()) };
        let maps = self.describe_maps().await;
        let history = history
            .or_else(|| maps.iter().filter_map(|(_, map)| map.history).max_by_key(|history| history.rollback_count));
        for (node, map) in maps {
            ensure!(
                map.history.is_none() || map.history == history,
                "node={node} does not follow the latest accepted rollback; let it reach the other nodes, or stop it"
            );
            ensure!(
                !is_cached || map.version <= version,
                "node={node} has a cluster map that is newer than map_version={version}"
            );
        }
        Ok(())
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
            cut.timelines.extend(catalog.timelines.into_iter().map(CutTimeline::new));
            ensure!(!cut.timelines.is_empty(), "the node has no cluster map yet");
            if cut.timelines.len() >= catalog.timeline_count as usize {
                return Ok(());
            }
        }
    }

    /// Returns true if a majority of the replicas of `entry` is pinned, and during a move also one of its destination.
    fn has_majorities(&self, entry: &CatalogTimeline) -> bool {
        [&entry.replicas, &entry.destination].into_iter().all(|nodes| nodes.is_empty() || self.has_majority(nodes))
    }

    fn has_any_majority(&self, entry: &CatalogTimeline) -> bool {
        self.has_majorities(entry) || self.has_majority(&entry.replicas) || self.has_majority(&entry.destination)
    }

    fn has_majority(&self, nodes: &[NodeId]) -> bool {
        2 * nodes.iter().filter(|node| self.nodes.contains(node)).count() > nodes.len()
    }

    fn check_majorities(
        &self,
        cut: &Cut,
        is_skipped: impl Fn(TimelineId) -> bool,
        refusal: Option<&Error>,
    ) -> Result<()> {
        let timelines = cut.find_timelines(|id, CutTimeline { entry, source, .. }| {
            let is_exempt = matches!(source, Source::Uncreated | Source::Idle { .. }) || is_skipped(id);
            !(is_exempt || self.has_any_majority(entry))
        });
        let cause = refusal.map(|refusal| format!(" ({refusal})")).unwrap_or_default();
        ensure!(timelines.is_empty(), "no majority answers for {}{cause}", describe_timelines(&timelines));
        Ok(())
    }

    async fn find_idle_sources(&self, cut: &mut Cut) {
        for first_timeline in (0..cut.timelines.len() as u32).step_by(IDLE_PAGE_SIZE as usize).map(TimelineId) {
            let mut replicas = Vec::new();
            for (node, reply) in self.broadcast::<Vec<_>>(BackupRequest::ListIdle { id: self.id, first_timeline }).await
            {
                let readable = reply.ok().filter(|_| !self.is_relayed(node));
                replicas.extend(readable.into_iter().flatten().map(|replica| (replica, node)));
            }
            cut.add_idle_sources(replicas);
        }
    }

    fn select_page(&self, timelines: impl IntoIterator<Item = TimelineId>) -> TimelineSet {
        timelines.into_iter().take(SEALED_TIMELINES_PER_NODE * self.nodes.len().max(1)).collect()
    }

    async fn request_seals(&self, page: &TimelineSet, lost_timelines: Vec<TimelineId>) -> Vec<SealReply> {
        let replies =
            self.broadcast(BackupRequest::Seal { id: self.id, timelines: page.clone(), lost_timelines }).await;
        replies.into_iter().map(|(node, reply)| (node, reply.ok())).collect()
    }
}

fn describe_timelines(timelines: &[TimelineId]) -> String {
    let listed: Vec<_> = timelines.iter().take(MAX_LISTED_TIMELINES).map(|timeline| timeline.0).collect();
    format!("timeline_count={}, such as {listed:?}", timelines.len())
}
