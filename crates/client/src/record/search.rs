//! Finds transactions by object, time or id, and joins their turns.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest},
        record::{CallSearch, PageRequest, RecordRequest, RecordedTurn, TurnFilter, TurnPosition},
    },
};

use super::{FoundPage, MAX_CONCURRENT_NODES, MAX_CONCURRENT_TIMELINES, NODE_TIMEOUT, POLL_INTERVAL};
use crate::{Client, Destination, Error};

const PAGE_TURN_COUNT: usize = 100;
/// A call is answered before its timelines have logged their turns. Without a failure they need less than this.
const COMMIT_DELAY: Duration = Duration::from_secs(2);

/// Reads the selected turns of one timeline, oldest first, up to those that existed at its first page.
pub struct TimelineScan {
    client: Client,
    request: PageRequest,
    /// The node of the last page, and the index of the last turn. `None` before the first page.
    progress: Option<(NodeId, u64)>,
    /// The leader at the first page, until the scan has returned to it.
    leader: Option<NodeId>,
    /// The turns so far that no reachable source has, and that the filter might have selected.
    pub gaps: Vec<RangeInclusive<u64>>,
}

#[derive(Debug, Default)]
pub struct CallMatches {
    /// Root turns, oldest first.
    pub turns: Vec<RecordedTurn>,
    /// A call is missing only if all of its replicas are among these.
    pub unreachable_nodes: Vec<NodeId>,
}

impl TimelineScan {
    /// Returns at least one turn and at most `limit`, or none at the end.
    pub async fn read_turns(&mut self, limit: usize) -> Result<Vec<RecordedTurn>, Error> {
        self.request.limit = limit;
        let mut deadline = None;
        while self.progress.is_none_or(|(_, last_index)| self.request.from_index <= last_index) {
            let (node, last_index) = match self.progress {
                Some(progress) => progress,
                None => {
                    (*self.leader.insert(self.client.list_replica_nodes(self.request.timeline).await?[0]), u64::MAX)
                }
            };
            let FoundPage { node, page, .. } = self.client.read_record_page(node, &self.request).await?;
            let first_end = page.replica.filter(|_| last_index == u64::MAX);
            let last_index = first_end.map_or(last_index, |end| end.turn_count + end.pending_turn_count);
            self.progress = Some((node, last_index));
            if page.next_index > self.request.from_index {
                self.request.from_index = page.next_index;
                if !page.turns.is_empty() {
                    return Ok(page.turns);
                }
            } else if let Some(end) = page.resumes_after {
                self.gaps.push(page.next_index..=end.turn_count);
                self.request.from_index = end.turn_count + 1;
            } else if let Some(leader) = self.leader.take_if(|leader| *leader != node) {
                // A follower that had the earlier turns can lack the last ones.
                self.progress = Some((leader, last_index));
            } else if page.replica.is_some_and(|end| end.pending_turn_count > 0)
                && Instant::now() < *deadline.get_or_insert(Instant::now() + COMMIT_DELAY)
            {
                sleep(POLL_INTERVAL).await;
            } else {
                break;
            }
        }
        Ok(Vec::new())
    }
}

impl Client {
    /// Turns count from 1.
    pub fn scan_timeline(&self, timeline: TimelineId, from_index: u64, filter: TurnFilter) -> TimelineScan {
        let request = PageRequest { timeline, from_index: from_index.max(1), limit: 0, filter, includes_archive: true };
        TimelineScan { client: self.clone(), request, progress: None, leader: None, gaps: Vec::new() }
    }

    /// Finds the calls with `id` that meet `filter`, in `timeline` or else anywhere. Nodes have an index of ids. If none
    /// has the call, this reads the archive, which takes long unless `timeline` or a period limits it.
    pub async fn find_calls(
        &self,
        id: &str,
        timeline: Option<TimelineId>,
        filter: TurnFilter,
    ) -> Result<CallMatches, Error> {
        vatline_value::parse_transaction_id(id)?;
        let nodes: Vec<_> = self.list_record_nodes().await?.into_iter().map(|(node, _)| node).collect();
        let (mut matches, mut positions, mut has_archive) = (CallMatches::default(), BTreeSet::new(), false);
        for delay in [Duration::ZERO, COMMIT_DELAY / 4, COMMIT_DELAY / 2] {
            sleep(delay).await;
            matches.unreachable_nodes.clear();
            let searches =
                stream::iter(nodes.clone()).map(|node| async move { (node, self.search_node(node, id).await) });
            for (node, result) in searches.buffered(MAX_CONCURRENT_NODES).collect::<Vec<_>>().await {
                matches.unreachable_nodes.extend(result.is_err().then_some(node));
                has_archive |= result.as_ref().is_ok_and(|search| search.has_archive);
                positions.extend(result.into_iter().flat_map(|search| search.matches));
            }
            positions.retain(|position| timeline.is_none_or(|timeline| timeline == position.timeline));
            if !positions.is_empty() {
                break;
            }
        }
        let filter = TurnFilter { id: Some(id.into()), ..filter };
        let read_turn = |TurnPosition { timeline, index }| {
            let mut scan = self.scan_timeline(timeline, index, filter.clone());
            async move { scan.read_turns(1).await.map(|mut turns| turns.pop_if(|turn| turn.index == index)) }
        };
        let turns: Vec<_> =
            stream::iter(positions).map(read_turn).buffered(MAX_CONCURRENT_TIMELINES).try_collect().await?;
        matches.turns.extend(turns.into_iter().flatten());
        if matches.turns.is_empty() && has_archive {
            matches.turns = self.scan_timelines(timeline, &filter).await?;
        }
        matches.turns.sort_by_key(|turn| turn.timestamp);
        Ok(matches)
    }

    /// Returns the whole transaction of each turn: the turn of its root, with the changes of all participants.
    pub async fn complete_transactions(&self, turns: Vec<RecordedTurn>) -> Vec<RecordedTurn> {
        stream::iter(turns)
            .map(|turn| self.complete_transaction(turn))
            .buffered(MAX_CONCURRENT_TIMELINES)
            .collect()
            .await
    }

    async fn complete_transaction(&self, known: RecordedTurn) -> RecordedTurn {
        let Some(mut transaction) = self.find_turn(known.root, &known).await else {
            return RecordedTurn { missing_timelines: vec![known.root], ..known };
        };
        let (mut others, known) = (transaction.participants.clone(), &known);
        others.retain(|timeline| *timeline != known.root);
        let turns =
            stream::iter(others).map(|timeline| async move { (timeline, self.find_turn(timeline, known).await) });
        for (timeline, turn) in turns.buffered(MAX_CONCURRENT_TIMELINES).collect::<Vec<_>>().await {
            match turn {
                Some(turn) => {
                    transaction.changes.extend(turn.changes);
                    transaction.is_truncated |= turn.is_truncated;
                }
                None => transaction.missing_timelines.push(timeline),
            }
        }
        transaction
    }

    /// Returns the turn in `timeline` of the transaction of `known`.
    async fn find_turn(&self, timeline: TimelineId, known: &RecordedTurn) -> Option<RecordedTurn> {
        if timeline == known.timeline {
            return Some(known.clone());
        }
        let (time, transaction) = (Some(known.timestamp), Some(known.transaction.clone()));
        let filter = TurnFilter { since: time, until: time, transaction, ..TurnFilter::default() };
        let (mut scan, start_time) = (self.scan_timeline(timeline, 1, filter), Instant::now());
        loop {
            let turn = scan.read_turns(1).await.ok()?.pop();
            if turn.is_some() || !scan.gaps.is_empty() || start_time.elapsed() >= COMMIT_DELAY {
                return turn;
            }
            scan.progress = None;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn search_node(&self, node: NodeId, id: &str) -> Result<CallSearch, Error> {
        let (client, mut matches, mut start) = (self.with_timeout(NODE_TIMEOUT), Vec::new(), None);
        loop {
            let request = AdminRequest::Record(RecordRequest::FindCall { id: id.into(), start });
            let mut search: CallSearch = client.send_admin_request(Destination::Node(node), &request).await?;
            matches.append(&mut search.matches);
            start = search.next;
            if start.is_none() {
                return Ok(CallSearch { matches, ..search });
            }
        }
    }

    async fn scan_timelines(
        &self,
        timeline: Option<TimelineId>,
        filter: &TurnFilter,
    ) -> Result<Vec<RecordedTurn>, Error> {
        let ids = match timeline {
            Some(TimelineId(id)) => id..=id,
            None => {
                let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
                1..=self.send_admin_request::<ClusterStatus>(Destination::AnyNode, &request).await?.timeline_count - 1
            }
        };
        let mut turns = Vec::new();
        for id in ids {
            let mut scan = self.scan_timeline(TimelineId(id), 1, filter.clone());
            while let Some(page) = Some(scan.read_turns(PAGE_TURN_COUNT).await?).filter(|page| !page.is_empty()) {
                turns.extend(page);
            }
        }
        Ok(turns)
    }
}
