//! Asks leaders where their timelines end. Another replica cannot tell: it may be cut off, and a transaction is acknowledged
//! while its timelines have only prepared it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vatline_model::{
    ErrorCode, Failure, IdleEnds, IdleVats, NodeId, TimelineId, TimelineSet, Timestamp,
    admin::{
        AdminRequest,
        directory::{DirectoryRequest, Location, MemberState},
        record::{EpochEnds, LeaderEnd, LeaderEnds, PageRequest, RecordRequest},
    },
};

pub use super::leader_wait::LeaderWait;
use super::{MAX_CONCURRENT_TIMELINES, NODE_TIMEOUT};
use crate::{Client, Destination, Error};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Covers an ordinary election. [`LeaderWait`] extends it for a slow one.
pub const RETRY_TIME: Duration = Duration::from_secs(3);
/// How long a reader waits for prepared transactions to become turns.
pub const DECISION_TIMEOUT: Duration = Duration::from_secs(10);
/// A silent node loses its leaderships, so it must not hold up the other timelines for long.
pub const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// How many idle vats a reader activates at a time.
pub const MAX_ACTIVATED_VAT_COUNT: usize = 4096;
/// The time between two such pages in a search for the end, in which earlier ones become idle again.
const PAGE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a reader waits for the leaders of the idle vats that it has activated. They stay active for 2.5 s.
pub const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(2);
/// How many vats a reader passes to [`Client::find_current_leaders`], so that it has used them before they are idle again.
pub const LEADER_PAGE_SIZE: usize = 1024;

/// Every transaction that was acknowledged before the search for this end has its turn at or before `last_index`.
#[derive(Clone, Copy)]
pub struct TimelineEnd {
    pub leader: NodeId,
    pub last_index: u64,
}

impl From<&LeaderEnd> for TimelineEnd {
    fn from(end: &LeaderEnd) -> Self {
        Self { leader: end.leader, last_index: end.last_turn.index }
    }
}

/// The combined [`LeaderEnds`] of the nodes that have answered.
pub struct ClusterEnds {
    pub cluster_id: String,
    /// The node with the most recent map of the cluster, which has `timeline_count` timelines.
    pub map_node: NodeId,
    pub timeline_count: u32,
    pub ends: BTreeMap<TimelineId, LeaderEnd>,
    pub idle_reports: IdleReports,
    pub answered_nodes: Vec<NodeId>,
    /// The earliest [`LeaderEnds::earliest_running_time`].
    pub earliest_running_time: Timestamp,
    /// An active member that has not answered. It may lead a vat that is missing in the maps of the others.
    pub active_node_failure: Option<(NodeId, Error)>,
}

/// One item for each node that has answered.
pub struct IdleReports(pub Vec<(IdleVats, Vec<IdleEnds>)>);

impl IdleReports {
    pub fn list_idle_vats(&self) -> TimelineSet {
        IdleVats::find_confirmed(self.0.iter().map(|(idle_vats, _)| idle_vats))
    }
}

/// Waits until one leadership has committed the turns of all transactions that it had in progress at `initial`.
pub struct EndWait {
    initial: LeaderEnd,
    /// The last recorded turn, when no attempt of `initial` was prepared any longer.
    required_index: Option<u64>,
}

impl EndWait {
    pub fn new(initial: LeaderEnd) -> Self {
        Self { initial, required_index: None }
    }

    /// Returns true if the wait has ended.
    pub fn handle_end(&mut self, end: LeaderEnd) -> bool {
        // A later leader can lack the pending turns, and have their attempts prepared.
        if end.term != self.initial.term {
            *self = Self::new(end);
        }
        let ranges = end.prepared_range.zip(self.initial.prepared_range);
        if ranges.is_none_or(|((earliest, _), (_, latest))| earliest > latest) {
            self.required_index.get_or_insert(end.last_turn.index + end.pending_turn_count);
        }
        self.required_index.is_some_and(|index| end.last_turn.index >= index)
    }
}

pub fn build_outage_error(message: String) -> Error {
    Error::Refused(Failure::new(ErrorCode::TimelineUnavailable, message))
}

pub fn describe_unknown_end(timeline: TimelineId, cause: &str) -> Error {
    build_outage_error(format!("timeline={timeline} may have further turns: {cause}"))
}

pub fn describe_missing_leader(timeline: TimelineId) -> Error {
    describe_unknown_end(timeline, "no majority has confirmed a leader")
}

impl Client {
    /// Fails unless a leader that a majority follows confirms the end.
    pub async fn find_timeline_end(&self, timeline: TimelineId) -> Result<TimelineEnd, Error> {
        if timeline == TimelineId::DIRECTORY {
            return Ok(TimelineEnd { leader: self.find_confirmed_leader(timeline).await?, last_index: 0 });
        }
        let found = self.find_record_end(Some(&[timeline]), RETRY_TIME).await?;
        found.ends.get(&timeline).map(TimelineEnd::from).ok_or_else(|| describe_missing_leader(timeline))
    }

    /// Returns the epochs of the turns that `timeline` has committed from `from_index` on. It asks `likely_leader` first,
    /// and waits for an election.
    pub(crate) async fn find_epoch_ends(
        &self,
        timeline: TimelineId,
        from_index: u64,
        mut likely_leader: Option<NodeId>,
    ) -> Result<EpochEnds, Error> {
        if timeline == TimelineId::DIRECTORY {
            return Ok(EpochEnds::default());
        }
        let ask_leaders = async {
            loop {
                let leader = match likely_leader.take() {
                    Some(leader) => Ok(leader),
                    None => self.find_confirmed_leader(timeline).await,
                };
                match async { self.list_epoch_ends(leader?, timeline, from_index).await }.await {
                    Err(error) if error.is_retryable() => sleep(POLL_INTERVAL).await,
                    result => return result,
                }
            }
        };
        timeout(NODE_TIMEOUT, ask_leaders).await.unwrap_or_else(|_| Err(describe_missing_leader(timeline)))
    }

    /// Replaces the epochs of `request` with the current ones. It fails, and leaves them, if a rollback has discarded a turn that
    /// they cover, since earlier pages may have had it.
    pub async fn update_epoch_ends(
        &self,
        request: &mut PageRequest,
        likely_leader: Option<NodeId>,
    ) -> Result<(), Error> {
        let (timeline, known) = (request.timeline, request.epoch_ends.as_ref().and_then(|ends| ends.0.last().copied()));
        let from_index = known.map_or(request.from_index, |known| known.index.min(request.from_index));
        let ends = self.find_epoch_ends(timeline, from_index, likely_leader).await?;
        if known.is_some_and(|known| ends.count_common_turns(known) < known.index) {
            let message = format!("timeline={timeline} has returned to older data during the read; start again");
            return Err(Error::Refused(Failure::new(ErrorCode::InvalidRequest, message)));
        }
        request.epoch_ends = Some(ends);
        Ok(())
    }

    #[doc(hidden)]
    pub async fn list_epoch_ends(
        &self,
        leader: NodeId,
        timeline: TimelineId,
        from_index: u64,
    ) -> Result<EpochEnds, Error> {
        let request = AdminRequest::Record(RecordRequest::ListEpochs { timeline, from_index });
        let ends: Option<_> =
            self.with_timeout(RETRY_TIME).send_admin_request(Destination::Node(leader), &request).await?;
        ends.ok_or_else(|| describe_missing_leader(timeline))
    }

    /// Returns ends that cover every transaction of `timelines`, or else of any vat, that was acknowledged before. It takes a
    /// few requests for each node, however many vats there are.
    #[doc(hidden)]
    pub async fn find_record_end(
        &self,
        timelines: Option<&[TimelineId]>,
        leader_timeout: Duration,
    ) -> Result<ClusterEnds, Error> {
        let (mut ends, mut waits, mut map_node, mut progress_time) =
            (BTreeMap::new(), BTreeMap::new(), None, Instant::now());
        let (mut idle_count, mut leader_wait) = (0, LeaderWait::new(leader_timeout));
        // It is set once the idle vats have exceeded one page.
        let mut next_page_time = None;
        loop {
            let mut current = self.poll_ends(timelines, next_page_time.is_none(), map_node).await?;
            map_node = Some(current.map_node);
            if next_page_time.is_some() {
                // A confirmation is a use, which would keep the finished vats active.
                let pending = mem::take(&mut current.ends).into_keys().filter(|vat| !ends.contains_key(vat));
                let pending = Vec::from_iter(pending);
                if !pending.is_empty() {
                    current.ends = self.poll_ends(Some(&pending), true, map_node).await?.ends;
                }
            }
            let uncovered_vats: TimelineSet =
                current.idle_reports.list_idle_vats().iter().filter(|vat| !ends.contains_key(vat)).collect();
            if uncovered_vats.len() < mem::replace(&mut idle_count, uncovered_vats.len()) {
                (progress_time, leader_wait) = (Instant::now(), LeaderWait::new(leader_timeout));
            }
            if next_page_time.is_none_or(|time| time <= Instant::now()) {
                self.activate_vats(&uncovered_vats, current.map_node).await?;
                if uncovered_vats.len() > MAX_ACTIVATED_VAT_COUNT {
                    next_page_time = Some(Instant::now() + PAGE_INTERVAL);
                }
            }
            for (&timeline, &end) in &current.ends {
                if waits.entry(timeline).or_insert_with(|| EndWait::new(end)).handle_end(end) {
                    ends.insert(timeline, end);
                }
            }
            let Some(timeline) = self.find_uncovered_vat(&current, timelines, |id| ends.contains_key(id)).await? else {
                return Ok(ClusterEnds { ends, ..current });
            };
            if !current.ends.contains_key(&timeline) {
                if leader_wait.is_unavailable(self, timeline).await? {
                    return Err(describe_missing_leader(timeline));
                }
                // The first leader of a vat can decide its transactions only now.
                progress_time = if waits.contains_key(&timeline) { progress_time } else { Instant::now() };
            } else if progress_time.elapsed() >= DECISION_TIMEOUT {
                let cause = format!("its transactions have not finished within timeout={DECISION_TIMEOUT:?}");
                return Err(describe_unknown_end(timeline, &cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks the nodes that can lead `timelines`, or else any vat. `map_node` is that of the previous poll, if that lacked a
    /// timeline. It fails if no node answers, or if one of `timelines` does not exist.
    #[doc(hidden)]
    pub async fn poll_ends(
        &self,
        timelines: Option<&[TimelineId]>,
        is_confirmed: bool,
        map_node: Option<NodeId>,
    ) -> Result<ClusterEnds, Error> {
        let nodes = self.list_polled_nodes(timelines, map_node).await?;
        let request =
            AdminRequest::Record(RecordRequest::FindEnds { timelines: timelines.map(Vec::from), is_confirmed });
        let requests: Vec<_> = nodes.keys().map(|node| (*node, request.clone())).collect();
        let (mut replies, mut active_node_failure) = (Vec::new(), None);
        for (node, reply) in self.with_timeout(POLL_TIMEOUT).send_admin_requests::<LeaderEnds>(requests).await {
            match reply {
                Ok(reply) => replies.push(reply),
                Err(error) if nodes[&node] == MemberState::Active => active_node_failure = Some((node, error)),
                Err(_) => {}
            }
        }
        let take_report = |reply: &mut LeaderEnds| (mem::take(&mut reply.idle_vats), mem::take(&mut reply.idle_ends));
        let idle_reports = IdleReports(replies.iter_mut().map(take_report).collect());
        let answered_nodes = replies.iter().map(|reply| reply.node).collect();
        let earliest_running_time = replies.iter().map(|reply| reply.earliest_running_time).min().unwrap_or_default();
        // A leader that has not yet noticed its successor reports the timeline too.
        let mut ends: Vec<_> = replies.iter_mut().flat_map(|reply| reply.ends.drain(..)).collect();
        ends.sort_by_key(|end| end.term);
        let ends = ends.into_iter().map(|end| (end.timeline, end)).collect();
        let LeaderEnds { cluster_id, node: map_node, timeline_count, .. } =
            match replies.into_iter().max_by_key(|reply| reply.map_version) {
                Some(newest) => newest,
                None => self.describe_cluster().await?,
            };
        if let Some(&highest) = timelines.into_iter().flatten().max() {
            self.require_timeline(highest, timeline_count).await?;
        }
        Ok(ClusterEnds {
            cluster_id,
            map_node,
            timeline_count,
            ends,
            idle_reports,
            answered_nodes,
            earliest_running_time,
            active_node_failure,
        })
    }

    /// Gets the first of `vats` a leader, whose end a later poll reports.
    #[doc(hidden)]
    pub async fn activate_vats(&self, vats: &TimelineSet, map_node: NodeId) -> Result<(), Error> {
        let vats = Vec::from_iter(vats.iter().take(MAX_ACTIVATED_VAT_COUNT));
        if !vats.is_empty() {
            self.poll_ends(Some(&vats), false, Some(map_node)).await?;
        }
        Ok(())
    }

    /// Activates `vats`, which may have become idle since a poll, and returns the leaders that they have within
    /// [`ACTIVATION_TIMEOUT`], or after their slow elections. Consecutive calls activate vats no faster than a search for the end.
    #[doc(hidden)]
    pub async fn find_current_leaders(&self, vats: &[TimelineId]) -> Result<BTreeMap<TimelineId, NodeId>, Error> {
        Ok(self.find_current_ends(vats).await?.into_iter().map(|(vat, end)| (vat, end.leader)).collect())
    }

    /// Like [`Self::find_current_leaders`]. No majority has confirmed the ends.
    #[doc(hidden)]
    pub async fn find_current_ends(&self, vats: &[TimelineId]) -> Result<BTreeMap<TimelineId, LeaderEnd>, Error> {
        let start_time = Instant::now();
        let mut leader_wait = LeaderWait::new(ACTIVATION_TIMEOUT);
        let mut found = self.poll_ends(Some(vats), false, None).await?;
        let idle_count = vats.len().saturating_sub(found.ends.len());
        sleep_until(start_time + PAGE_INTERVAL * idle_count as u32 / MAX_ACTIVATED_VAT_COUNT as u32).await;
        // After a timeout, the caller continues with the other vats.
        while let Some(&vat) = vats.iter().filter(|vat| !found.ends.contains_key(vat)).min()
            && matches!(leader_wait.is_unavailable(self, vat).await, Ok(false))
        {
            sleep(POLL_INTERVAL).await;
            found = self.poll_ends(Some(vats), false, Some(found.map_node)).await?;
        }
        Ok(found.ends)
    }

    /// Returns the reply of any node, without ends.
    pub(crate) async fn describe_cluster(&self) -> Result<LeaderEnds, Error> {
        let request =
            AdminRequest::Record(RecordRequest::FindEnds { timelines: Some(Vec::new()), is_confirmed: false });
        self.send_admin_request(Destination::AnyNode, &request).await
    }

    /// A map with `timeline_count` timelines can be stale, so it fails only if the directory confirms the absence.
    #[doc(hidden)]
    pub async fn require_timeline(&self, timeline: TimelineId, timeline_count: u32) -> Result<(), Error> {
        if timeline.0 >= timeline_count
            && let Err(error) = self.list_replica_nodes(timeline).await
            && !error.is_retryable()
        {
            return Err(error);
        }
        Ok(())
    }

    /// A first poll of few timelines asks only their likely leaders, which count as active.
    async fn list_polled_nodes(
        &self,
        timelines: Option<&[TimelineId]>,
        map_node: Option<NodeId>,
    ) -> Result<BTreeMap<NodeId, MemberState>, Error> {
        if let Some(listed) = timelines.filter(|listed| listed.len() <= MAX_CONCURRENT_TIMELINES && map_node.is_none())
        {
            let lists: Vec<_> = listed.iter().map(|timeline| self.list_replica_nodes(*timeline)).collect();
            let leaders = try_join_all(lists).await?.into_iter().filter_map(|nodes| nodes.first().copied());
            return Ok(leaders.map(|node| (node, MemberState::Active)).collect());
        }
        let members = match self.list_record_nodes(map_node).await {
            Err(_) if map_node.is_some() => self.list_record_nodes(None).await?,
            result => result?,
        };
        Ok(members.into_iter().filter(|(_, state)| *state != MemberState::Dead).collect())
    }

    /// Returns one of `timelines`, or else any vat, that is in use and fails `is_covered`.
    #[doc(hidden)]
    pub async fn find_uncovered_vat(
        &self,
        &ClusterEnds { map_node, timeline_count, .. }: &ClusterEnds,
        timelines: Option<&[TimelineId]>,
        is_covered: impl Fn(&TimelineId) -> bool,
    ) -> Result<Option<TimelineId>, Error> {
        let mut uncovered: BTreeSet<_> = match timelines {
            Some(listed) => listed.iter().copied().collect(),
            None => (1..timeline_count).map(TimelineId).collect(),
        };
        uncovered.retain(|timeline| !is_covered(timeline));
        if uncovered.is_empty() && timeline_count > 0 {
            return Ok(None);
        } else if let Some(unknown) = uncovered.last().filter(|timeline| timeline.0 >= timeline_count) {
            return Ok(Some(*unknown));
        }
        let request = AdminRequest::Directory(DirectoryRequest::FindVatWithoutMajority {
            nodes: BTreeSet::new(),
            timelines: Some(uncovered),
        });
        self.with_timeout(NODE_TIMEOUT).send_admin_request(Destination::Node(map_node), &request).await
    }

    /// Returns the leader that a majority follows. The first node that it asks may be cut off, so it then asks each replica.
    pub async fn find_confirmed_leader(&self, timeline: TimelineId) -> Result<NodeId, Error> {
        let request = AdminRequest::Directory(DirectoryRequest::Locate { timeline });
        let Location { replicas, leader, moving_to, .. } =
            self.send_admin_request(Destination::AnyNode, &request).await?;
        if let Some(leader) = leader {
            return Ok(leader);
        }
        let nodes = replicas.into_iter().chain(moving_to.unwrap_or_default());
        let requests: Vec<_> = nodes.map(|node| (node, request.clone())).collect();
        let replies = self.with_timeout(RETRY_TIME).send_admin_requests::<Location>(requests).await;
        let leader = replies.into_iter().find_map(|(_, reply)| reply.ok()?.leader);
        leader.ok_or_else(|| build_outage_error("no majority has confirmed a leader".into()))
    }
}
