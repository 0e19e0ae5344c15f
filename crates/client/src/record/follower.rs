//! Follows the record from a cursor. A turn's index is the same on every replica, so the cursor survives any failure.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::MemberState,
        record::{PageRequest, RecordPage, RecordRequest, RecordedTurn, TurnCounts},
    },
};

use super::{FoundPage, MAX_CONCURRENT_TIMELINES, POLL_INTERVAL, build_outage_error, end::RETRY_TIME};
use crate::{Client, Error};

/// Another replica reports the same turns, so a silent node must not hold up the follower for long.
const COUNT_TIMEOUT: Duration = Duration::from_secs(1);
/// A read requests no further page after this much JSON.
const MAX_READ_BYTES: usize = 4 << 20;

/// How far a follower has read. The default is the start of every timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecordCursor {
    /// A restored cluster has another id, and gives the indexes after its backup to other turns.
    pub cluster_id: Option<String>,
    /// The index of the last turn that was read in each timeline.
    pub positions: BTreeMap<TimelineId, u64>,
}

/// A timeline with unread turns, and the node that has reported the most.
#[derive(Clone, Copy)]
struct Backlog {
    timeline: TimelineId,
    node: NodeId,
    turn_count: u64,
}

/// Who has answered a request for turn counts.
struct CountCoverage {
    answered_nodes: BTreeSet<NodeId>,
    /// Every node that can have a followed timeline has answered.
    is_complete: bool,
    /// A node that was asked and has not answered.
    failure: Option<(NodeId, Error)>,
}

pub struct RecordFollower {
    client: Client,
    cursor: RecordCursor,
    timelines: Option<Vec<TimelineId>>,
    backlogs: VecDeque<Backlog>,
}

impl Client {
    /// Returns a follower of the turns after `cursor`, in `timelines` or else in all vats, including future ones.
    pub fn follow_record(&self, cursor: RecordCursor, timelines: Option<Vec<TimelineId>>) -> RecordFollower {
        RecordFollower { client: self.clone(), cursor, timelines, backlogs: VecDeque::new() }
    }
}

impl RecordFollower {
    /// Covers exactly the turns that have been returned. Store it atomically with their effects.
    pub fn cursor(&self) -> &RecordCursor {
        &self.cursor
    }

    /// Moves the cursor past the turns that exist now. It fails if a node does not answer, because a timeline that no other
    /// node reports would keep its position.
    pub async fn skip_to_end(&mut self) -> Result<(), Error> {
        // After a restart, no replica may know yet that its last turns are committed.
        let (logged_counts, start_time) = (self.count_all_turns(true).await?, Instant::now());
        loop {
            let counts = self.count_all_turns(false).await?;
            let Some((timeline, _)) = logged_counts.iter().find(|(timeline, count)| counts.get(timeline) < Some(count))
            else {
                self.cursor.positions.extend(counts);
                return Ok(());
            };
            if start_time.elapsed() >= RETRY_TIME {
                return Err(build_outage_error(format!(
                    "timeline={timeline} has turns that are not known to be committed"
                )));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the turn count of each timeline that has unread turns.
    async fn count_all_turns(&mut self, includes_pending: bool) -> Result<BTreeMap<TimelineId, u64>, Error> {
        let coverage = self.find_backlogs(includes_pending).await?;
        let counts = self.backlogs.drain(..).map(|backlog| (backlog.timeline, backlog.turn_count)).collect();
        if let Some((node, error)) = coverage.failure {
            return Err(build_outage_error(format!("cannot count the turns of node={node}: {error}")));
        }
        self.check_coverage(coverage).await?;
        Ok(counts)
    }

    /// Returns at most `limit` further turns, in order per timeline, or none if there is none within `wait_time`. It
    /// retries for that long. An error or a cancellation leaves the positions as they were.
    pub async fn read_turns(&mut self, limit: usize, wait_time: Duration) -> Result<Vec<RecordedTurn>, Error> {
        let start_time = Instant::now();
        loop {
            let attempt_time = Instant::now();
            let result = self.read_available_turns(limit).await;
            if !result.as_ref().map_or_else(Error::is_retryable, Vec::is_empty) || start_time.elapsed() >= wait_time {
                return result;
            }
            // A large cluster takes longer to ask, and is asked less often.
            sleep(attempt_time.elapsed().clamp(POLL_INTERVAL, COUNT_TIMEOUT)).await;
        }
    }

    /// Fails if a followed timeline can have turns that no answering node has.
    async fn check_coverage(&self, coverage: CountCoverage) -> Result<(), Error> {
        if coverage.is_complete {
            return Ok(());
        }
        self.client.require_majorities(coverage.answered_nodes, self.timelines.as_deref()).await
    }

    fn get_position(&self, timeline: TimelineId) -> u64 {
        self.cursor.positions.get(&timeline).copied().unwrap_or(0)
    }

    /// Reads at most one page of each timeline. One that is unavailable does not hold up the others.
    async fn read_available_turns(&mut self, limit: usize) -> Result<Vec<RecordedTurn>, Error> {
        if self.backlogs.is_empty() {
            let coverage = self.find_backlogs(false).await?;
            if self.backlogs.is_empty() {
                self.check_coverage(coverage).await?;
            }
        }
        let (mut turns, mut byte_count, mut unfinished, mut last_error) = (Vec::new(), 0, Vec::new(), None);
        while !self.backlogs.is_empty() && turns.len() < limit && byte_count < MAX_READ_BYTES {
            let (mut requests, mut remaining_count) = (Vec::new(), limit - turns.len());
            while remaining_count > 0
                && requests.len() < MAX_CONCURRENT_TIMELINES
                && let Some(backlog) = self.backlogs.pop_front()
            {
                let count = remaining_count.min((backlog.turn_count - self.get_position(backlog.timeline)) as usize);
                remaining_count -= count;
                requests.push((backlog, count));
            }
            for result in join_all(requests.into_iter().map(|(backlog, count)| self.read_page(backlog, count))).await {
                match result {
                    Ok((backlog, page)) => {
                        unfinished.extend(
                            (!page.turns.is_empty() && page.next_index <= backlog.turn_count).then_some(backlog),
                        );
                        byte_count += page.byte_count;
                        turns.extend(page.turns);
                    }
                    Err(error) if error.is_retryable() => last_error = Some(error),
                    Err(error) => return Err(error),
                }
            }
        }
        self.backlogs.extend(unfinished);
        self.cursor.positions.extend(turns.iter().map(|turn| (turn.timeline, turn.index)));
        last_error.filter(|_| turns.is_empty()).map_or(Ok(turns), Err)
    }

    async fn read_page(&self, backlog: Backlog, limit: usize) -> Result<(Backlog, RecordPage), Error> {
        let (timeline, from_index) = (backlog.timeline, self.get_position(backlog.timeline) + 1);
        let request = PageRequest { timeline, from_index, limit, includes_archive: true, ..PageRequest::default() };
        let FoundPage { node, page, outage } = self.client.read_record_page(backlog.node, &request).await?;
        if let Some(end) = page.resumes_after.filter(|_| page.turns.is_empty()) {
            let message = format!(
                "the cursor is older than the record: the turns from index={from_index} to last_missing_index={} of \
                 timeline={timeline} are gone; to continue without them, set its position to last_missing_index",
                end.turn_count
            );
            return Err(outage.unwrap_or(Error::Refused(Failure::new(ErrorCode::RecordExpired, message))));
        }
        Ok((Backlog { node, ..backlog }, page))
    }

    /// Returns the nodes to ask, and whether that omits dead ones.
    async fn list_nodes(&self) -> Result<(BTreeSet<NodeId>, bool), Error> {
        if let Some(timelines) = self.timelines.as_ref().filter(|listed| listed.len() <= MAX_CONCURRENT_TIMELINES) {
            let lists: Vec<_> = timelines.iter().map(|timeline| self.client.list_replica_nodes(*timeline)).collect();
            return Ok((try_join_all(lists).await?.into_iter().flatten().collect(), false));
        }
        let members = self.client.list_record_nodes().await?;
        let nodes: BTreeSet<_> =
            members.iter().filter(|(_, state)| *state != MemberState::Dead).map(|(node, _)| *node).collect();
        let has_dead_nodes = nodes.len() < members.len();
        Ok((nodes, has_dead_nodes))
    }

    async fn find_backlogs(&mut self, includes_pending: bool) -> Result<CountCoverage, Error> {
        let request =
            AdminRequest::Record(RecordRequest::CountTurns { timelines: self.timelines.clone(), includes_pending });
        let (mut answered_nodes, has_dead_nodes) = self.list_nodes().await?;
        let requests: Vec<_> = answered_nodes.iter().map(|node| (*node, request.clone())).collect();
        let mut replies = self.client.with_timeout(COUNT_TIMEOUT).send_admin_requests::<TurnCounts>(requests).await;
        if replies.iter().all(|(_, reply)| reply.is_err())
            && let Some((_, Err(error))) = replies.pop()
        {
            return Err(error);
        }
        let (mut backlogs, mut failure) = (Vec::new(), None);
        for (node, reply) in replies {
            let Ok(TurnCounts { cluster_id, counts }) = reply else {
                failure = reply.err().map(|error| (node, error));
                answered_nodes.remove(&node);
                continue;
            };
            let expected = self.cursor.cluster_id.get_or_insert_with(|| cluster_id.clone());
            if *expected != cluster_id {
                let message =
                    format!("the cursor belongs to cluster_id={expected:.64}, and this is cluster_id={cluster_id}");
                return Err(Error::Refused(Failure::new(ErrorCode::InvalidRequest, message)));
            }
            let unread = counts.into_iter().filter(|&(timeline, turn_count)| turn_count > self.get_position(timeline));
            backlogs.extend(unread.map(|(timeline, turn_count)| Backlog { timeline, node, turn_count }));
        }
        // The last part of the key spreads the reads over the replicas.
        backlogs.sort_by_key(|&Backlog { timeline, node, turn_count }| {
            (timeline, Reverse(turn_count), node.0 ^ timeline.0)
        });
        backlogs.dedup_by_key(|backlog| backlog.timeline);
        // Each HTTP request has a new follower, so an order by id would starve the last timelines.
        backlogs.sort_by_key(|backlog| Reverse(backlog.turn_count - self.get_position(backlog.timeline)));
        self.backlogs = backlogs.into();
        Ok(CountCoverage { answered_nodes, is_complete: failure.is_none() && !has_dead_nodes, failure })
    }
}
