//! Finds transactions by object, time or id, and joins their turns.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    pin::pin,
    sync::Mutex,
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use vatline_model::{
    NodeId, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        directory::{ClusterStatus, DirectoryRequest},
        record::{CallSearch, PageRequest, RecordRequest, RecordedTurn, TurnFilter, TurnPosition},
    },
};

use super::{
    FoundPage, MAX_CONCURRENT_NODES, MAX_CONCURRENT_TIMELINES, build_outage_error,
    end::{LEADER_PAGE_SIZE, RETRY_TIME, TimelineEnd, describe_missing_leader, describe_unknown_end},
};
use crate::{Client, Destination, Error};

const PAGE_TURN_COUNT: usize = 100;
/// How long a search without `since` looks for further calls in the archive, if the nodes have some.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads the selected turns of one timeline, oldest first, up to at least those of the calls that were answered before it.
pub struct TimelineScan {
    client: Client,
    request: PageRequest,
    /// The node of the last page.
    node: Option<NodeId>,
    /// The turn count of the first replica that answered. The scan looks for `end` when it has read that many.
    known_turn_count: Option<u64>,
    end: Option<TimelineEnd>,
    /// If false, the scan ends at `known_turn_count`.
    confirms_end: bool,
    /// If false, the scan does not ask the leader for epochs, and returns [unverified](RecordedTurn::is_unverified) turns.
    verifies_turns: bool,
    /// Why `verifies_turns` has become false. The scan ends with this error.
    verification_error: Option<Error>,
    /// The turns so far that no reachable source has, and that the filter might have selected.
    pub gaps: Vec<RangeInclusive<u64>>,
    /// Set if a node that does not answer may have turns of `gaps`, or if no leader has verified the turns.
    pub outage: Option<Error>,
}

#[derive(Debug, Default)]
pub struct CallMatches {
    /// Root turns, oldest first.
    pub turns: Vec<RecordedTurn>,
    /// A call is missing if all nodes that committed it are among these.
    pub unreachable_nodes: Vec<NodeId>,
    /// Set if further calls may have the id, because the search has not reached the end of a timeline, has not read
    /// the archive, lacks turns that may be after `since`, or has found none while a node is unreachable. It is also set if
    /// one of `turns` is unverified.
    pub outage: Option<Error>,
}

#[derive(Default)]
struct IndexSearch {
    /// The matches that the filter selects.
    turns: Vec<RecordedTurn>,
    answered_nodes: BTreeSet<NodeId>,
    unreachable_nodes: Vec<NodeId>,
    has_archive: bool,
    /// Those of the searched timelines that have turns. `None` if they are not confirmed.
    ends: Option<BTreeMap<TimelineId, TimelineEnd>>,
}

impl TimelineScan {
    /// For a timeline that is known to have no leader. The scan then returns unverified turns without waiting for one.
    pub fn skip_verification(&mut self) {
        self.verifies_turns = false;
        self.verification_error = Some(describe_missing_leader(self.request.timeline));
    }

    /// Returns at least one turn and at most `limit`, or none at the end. After the turns that it can read, it fails unless
    /// the timeline's leader confirms that there are no more.
    pub async fn read_turns(&mut self, limit: usize) -> Result<Vec<RecordedTurn>, Error> {
        self.request.limit = limit;
        let timeline = self.request.timeline;
        loop {
            let from_index = self.request.from_index;
            if self.end.is_none() && self.known_turn_count.is_some_and(|turn_count| from_index > turn_count) {
                if !self.confirms_end {
                    return Ok(Vec::new());
                }
                self.node = Some(self.end.insert(self.client.find_timeline_end(timeline).await?).leader);
            }
            if self.end.is_some_and(|end| from_index > end.last_index) {
                return self.verification_error.take().map_or(Ok(Vec::new()), Err);
            }
            if self.verifies_turns && (self.request.epoch_ends.is_none() || self.request.is_beyond_epochs(from_index)) {
                match self.client.update_epoch_ends(&mut self.request, self.end.map(|end| end.leader)).await {
                    Ok(()) => {}
                    Err(error) if !error.is_retryable() => return Err(error),
                    Err(error) => {
                        (self.request.epoch_ends, self.verifies_turns) = (None, false);
                        self.verification_error = Some(error);
                        self.outage.get_or_insert_with(|| describe_missing_leader(timeline));
                    }
                }
            }
            let asked_node = match self.node {
                Some(node) => node,
                None => self.client.list_replica_nodes(timeline).await?[0],
            };
            let FoundPage { node, page, outage } = self.client.read_record_page(asked_node, &self.request).await?;
            self.node = Some(node);
            self.known_turn_count = self.known_turn_count.or(page.replica.map(|replica| replica.turn_count));
            if page.next_index > from_index {
                self.request.from_index = page.next_index;
                if !page.turns.is_empty() {
                    return Ok(page.turns);
                }
            } else if let Some(end) = page.resumes_after {
                self.gaps.push(page.next_index..=end.turn_count);
                self.outage = self.outage.take().or(outage);
                self.request.from_index = end.turn_count + 1;
            } else {
                match self.end {
                    None => self.known_turn_count = Some(from_index - 1),
                    // A follower that had the earlier turns can lack the last ones.
                    Some(end) if end.leader != asked_node => self.node = Some(end.leader),
                    Some(_) => return Err(describe_unreadable_turn(TurnPosition { timeline, index: from_index })),
                }
            }
        }
    }
}

impl CallMatches {
    /// Adds the turns of `scans`. A gap that may be after `since` is an outage, and ends the reading unless `has_archive`.
    async fn read_scans(&mut self, scans: Vec<TimelineScan>, has_archive: bool) -> Result<(), Error> {
        let pages = stream::iter(scans).chunks(LEADER_PAGE_SIZE).then(refresh_leaders);
        let reads = pages.flat_map(stream::iter).map(|mut scan| async move {
            let mut turns = Vec::new();
            while let Some(page) = Some(scan.read_turns(PAGE_TURN_COUNT).await?).filter(|page| !page.is_empty()) {
                turns.extend(page);
            }
            Ok::<_, Error>((scan, turns))
        });
        let mut results = pin!(reads.buffer_unordered(MAX_CONCURRENT_TIMELINES));
        while let Some((TimelineScan { request, gaps, .. }, turns)) = results.try_next().await? {
            self.turns.extend(turns);
            if let Some(gap) = gaps.first().filter(|_| request.filter.since.is_some()) {
                let (first, last, timeline) = (gap.start(), gap.end(), request.timeline);
                let message =
                    format!("no reachable node or archive has the turns {first} to {last} of timeline={timeline}");
                self.outage.get_or_insert(build_outage_error(message));
                if !has_archive {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Activates the vats of `scans` together, since each scan would otherwise wait for an election of its own.
async fn refresh_leaders(mut scans: Vec<TimelineScan>) -> Vec<TimelineScan> {
    let vats = Vec::from_iter(scans.iter().filter(|scan| scan.end.is_some()).map(|scan| scan.request.timeline));
    if vats.len() > MAX_CONCURRENT_TIMELINES
        && let Ok(leaders) = scans[0].client.find_current_leaders(&vats).await
    {
        for TimelineScan { request, end, .. } in &mut scans {
            if let Some((end, leader)) = end.as_mut().zip(leaders.get(&request.timeline)) {
                end.leader = *leader;
            }
        }
    }
    scans
}

/// An id is unique only for its target.
fn has_call_of_target(turns: &[RecordedTurn], filter: &TurnFilter) -> bool {
    filter.object.is_some_and(|object| turns.iter().any(|turn| turn.object == object.to_string()))
}

fn describe_unreadable_turn(TurnPosition { timeline, index }: TurnPosition) -> Error {
    build_outage_error(format!("no reachable node has turn index={index} of timeline={timeline}"))
}

impl Client {
    /// Turns count from 1.
    pub fn scan_timeline(&self, timeline: TimelineId, from_index: u64, filter: TurnFilter) -> TimelineScan {
        let request = PageRequest {
            timeline,
            from_index: from_index.max(1),
            limit: 0,
            filter,
            includes_archive: true,
            ..PageRequest::default()
        };
        TimelineScan {
            client: self.clone(),
            request,
            node: None,
            known_turn_count: None,
            end: None,
            confirms_end: true,
            verifies_turns: true,
            verification_error: None,
            gaps: Vec::new(),
            outage: None,
        }
    }

    /// Finds the calls with `id` that meet `filter`, in `timeline` or else anywhere. Nodes have an index of ids. Unless one
    /// has the call of `filter.object`, this also reads the archive, which takes long unless `timeline` or a period limits it.
    pub async fn find_calls(
        &self,
        id: &str,
        timeline: Option<TimelineId>,
        filter: TurnFilter,
    ) -> Result<CallMatches, Error> {
        vatline_value::parse_recorded_id(id)?;
        let filter = TurnFilter { id: Some(id.into()), ..filter };
        let (search, outage) = match timeline {
            Some(timeline) => self.search_timeline(id, &filter, timeline).await?,
            None => self.search_all_vats(id, &filter).await?,
        };
        let needs_scan = (search.has_archive || (filter.since.is_some() && outage.is_none()))
            && !has_call_of_target(&search.turns, &filter);
        let IndexSearch { turns, unreachable_nodes, has_archive, ends, .. } = search;
        let mut matches = CallMatches { turns, unreachable_nodes, outage };
        if needs_scan {
            // An archive grows without bound, and must not hold back the calls that are already known.
            let max_duration =
                if filter.since.is_some() || matches.turns.is_empty() { Duration::MAX } else { ARCHIVE_TIMEOUT };
            // Without an archive it looks only for gaps. An empty period lets a node skip its turns unread.
            let filter = if has_archive { filter } else { TurnFilter { until: Some(Timestamp(0)), ..filter } };
            let scan_turns = async {
                let scans = self.create_scans(timeline, ends, &filter).await?;
                matches.read_scans(scans, has_archive).await
            };
            let result = timeout(max_duration, scan_turns).await.unwrap_or_else(|_| {
                Err(build_outage_error(format!(
                    "the archive may have further calls with this id, and was not read within timeout={ARCHIVE_TIMEOUT:?}; \
                     name the target, or give the earliest time to search from"
                )))
            });
            matches.outage = matches.outage.or(result.err());
        }
        // A move copies no turns, so any node can have the only copy.
        if let ([], [node, ..]) = (&matches.turns[..], &matches.unreachable_nodes[..]) {
            matches.outage.get_or_insert_with(|| build_outage_error(format!("node={node} may have the call")));
        }
        matches.turns.sort_by_key(|turn| (turn.timeline, turn.index, turn.is_unverified));
        matches.turns.dedup_by_key(|turn| (turn.timeline, turn.index));
        matches.turns.sort_by_key(|turn| (turn.timestamp, turn.clock));
        if let Some(turn) = matches.turns.iter().find(|turn| turn.is_unverified) {
            matches.outage.get_or_insert_with(|| describe_missing_leader(turn.timeline));
        }
        Ok(matches)
    }

    /// Also returns [`CallMatches::outage`].
    async fn search_timeline(
        &self,
        id: &str,
        filter: &TurnFilter,
        timeline: TimelineId,
    ) -> Result<(IndexSearch, Option<Error>), Error> {
        let search = self.search_nodes(id, filter, Some(timeline), None).await?;
        if has_call_of_target(&search.turns, filter) {
            return Ok((search, None));
        }
        // The call may have been answered before its turn was committed, or be on nodes that a stale map lacks.
        let end = match self.find_timeline_end(timeline).await {
            Ok(end) => end,
            Err(error) => return Ok((search, Some(error))),
        };
        let mut search = self.search_nodes(id, filter, Some(timeline), Some(end.leader)).await?;
        search.ends = Some([(timeline, end)].into());
        let is_complete = search.answered_nodes.contains(&end.leader);
        Ok((search, (!is_complete).then(|| describe_unknown_end(timeline, "its leader has not answered"))))
    }

    /// Also returns [`CallMatches::outage`].
    async fn search_all_vats(&self, id: &str, filter: &TurnFilter) -> Result<(IndexSearch, Option<Error>), Error> {
        let mut end = match self.find_record_end(None, RETRY_TIME).await {
            Ok(end) => end,
            Err(error) => return Ok((self.search_nodes(id, filter, None, None).await?, Some(error))),
        };
        end.ends.retain(|_, end| end.last_turn.index > 0);
        let mut search = self.search_nodes(id, filter, None, Some(end.map_node)).await?;
        search.ends = Some(end.ends.iter().map(|(timeline, end)| (*timeline, end.into())).collect());
        let missed = end.ends.values().find(|end| !search.answered_nodes.contains(&end.leader));
        Ok((search, missed.map(|end| describe_unknown_end(end.timeline, "its leader has not answered"))))
    }

    /// Looks up `id` in the index of every node in the map of `map_node`, or else of any node.
    async fn search_nodes(
        &self,
        id: &str,
        filter: &TurnFilter,
        timeline: Option<TimelineId>,
        map_node: Option<NodeId>,
    ) -> Result<IndexSearch, Error> {
        let nodes = self.list_record_nodes(map_node).await?;
        let replies = stream::iter(nodes).map(|(node, _)| async move { (node, self.search_node(node, id).await) });
        let (mut search, mut positions) = (IndexSearch::default(), BTreeMap::new());
        for (node, reply) in replies.buffered(MAX_CONCURRENT_NODES).collect::<Vec<_>>().await {
            let Ok(CallSearch { mut matches, has_archive, .. }) = reply else {
                search.unreachable_nodes.push(node);
                continue;
            };
            matches.retain(|position| timeline.is_none_or(|timeline| timeline == position.timeline));
            positions.extend(matches.into_iter().map(|position| (position, node)));
            search.answered_nodes.insert(node);
            search.has_archive |= has_archive;
        }
        let reads = stream::iter(positions).map(|(position, node)| self.read_match(node, position, filter));
        let turns: Vec<_> = reads.buffered(MAX_CONCURRENT_TIMELINES).try_collect().await?;
        search.turns.extend(turns.into_iter().flatten());
        Ok(search)
    }

    /// Reads the turn that `node` has reported at `position`. Returns `None` if `filter` does not select it, or if a
    /// rollback has discarded it.
    async fn read_match(
        &self,
        node: NodeId,
        position @ TurnPosition { timeline, index }: TurnPosition,
        filter: &TurnFilter,
    ) -> Result<Option<RecordedTurn>, Error> {
        let request = PageRequest {
            timeline,
            from_index: index,
            limit: 1,
            filter: filter.clone(),
            includes_archive: true,
            epoch_ends: self.find_epoch_ends(timeline, index, None).await.ok(),
            ..PageRequest::default()
        };
        if request.is_beyond_epochs(index) {
            return Ok(None);
        }
        let mut page = self.read_record_page(node, &request).await?.page;
        if page.next_index <= index {
            return Err(describe_unreadable_turn(position));
        }
        Ok(page.turns.pop_if(|turn| turn.index == index))
    }

    /// Returns the whole transaction of each turn: the turn of its root, with the changes of all participants.
    pub async fn complete_transactions(&self, turns: Vec<RecordedTurn>) -> Vec<RecordedTurn> {
        let leaderless_timelines = Mutex::default();
        stream::iter(turns)
            .map(|turn| self.complete_transaction(turn, &leaderless_timelines))
            .buffered(MAX_CONCURRENT_TIMELINES)
            .collect()
            .await
    }

    async fn complete_transaction(
        &self,
        known: RecordedTurn,
        leaderless_timelines: &Mutex<BTreeSet<TimelineId>>,
    ) -> RecordedTurn {
        // Release 0.1.0 wrote no tag that links a participant's turn to that of its root.
        if known.timeline != known.root && known.transaction.ends_with(&format!("-{}-{}", known.timeline, known.index))
        {
            return known;
        }
        let Some(mut transaction) = self.find_turn(known.root, &known, leaderless_timelines).await else {
            return RecordedTurn { missing_timelines: vec![known.root], ..known };
        };
        let (mut others, known) = (transaction.participants.clone(), &known);
        others.retain(|timeline| *timeline != known.root);
        let turns = stream::iter(others)
            .map(|timeline| async move { (timeline, self.find_turn(timeline, known, leaderless_timelines).await) });
        for (timeline, turn) in turns.buffered(MAX_CONCURRENT_TIMELINES).collect::<Vec<_>>().await {
            match turn {
                Some(turn) => {
                    transaction.changes.extend(turn.changes);
                    transaction.is_truncated |= turn.is_truncated;
                    transaction.is_unverified |= turn.is_unverified;
                }
                None => transaction.missing_timelines.push(timeline),
            }
        }
        transaction
    }

    /// Returns the turn in `timeline` of the transaction of `known`. It waits for no leader of `leaderless_timelines`, and adds to them.
    async fn find_turn(
        &self,
        timeline: TimelineId,
        known: &RecordedTurn,
        leaderless_timelines: &Mutex<BTreeSet<TimelineId>>,
    ) -> Option<RecordedTurn> {
        if timeline == known.timeline {
            return Some(known.clone());
        }
        let (time, transaction) = (Some(known.timestamp), Some(known.transaction.clone()));
        let filter = TurnFilter { since: time, until: time, transaction, ..TurnFilter::default() };
        let lock_timelines = || leaderless_timelines.lock().expect("no holder of the lock panics");
        let verifies_turns = !lock_timelines().contains(&timeline);
        let mut scan = TimelineScan { verifies_turns, ..self.scan_timeline(timeline, 1, filter) };
        let turns = scan.read_turns(1).await;
        lock_timelines().extend((!scan.verifies_turns).then_some(timeline));
        turns.ok()?.pop()
    }

    async fn search_node(&self, node: NodeId, id: &str) -> Result<CallSearch, Error> {
        let (mut matches, mut start) = (Vec::new(), None);
        loop {
            let mut search: CallSearch = self.ask_node(node, RecordRequest::FindCall { id: id.into(), start }).await?;
            matches.append(&mut search.matches);
            start = search.next;
            if start.is_none() {
                return Ok(CallSearch { matches, ..search });
            }
        }
    }

    /// Without `ends`, the scans depend on the first nodes that answer, which may be stale.
    async fn create_scans(
        &self,
        timeline: Option<TimelineId>,
        ends: Option<BTreeMap<TimelineId, TimelineEnd>>,
        filter: &TurnFilter,
    ) -> Result<Vec<TimelineScan>, Error> {
        let create_scan = |id, end: Option<TimelineEnd>| TimelineScan {
            node: end.map(|end| end.leader),
            end,
            confirms_end: false,
            verifies_turns: end.is_some(),
            ..self.scan_timeline(id, 1, filter.clone())
        };
        Ok(match (ends, timeline) {
            (Some(ends), _) => ends.into_iter().map(|(id, end)| create_scan(id, Some(end))).collect(),
            (None, Some(id)) => vec![create_scan(id, None)],
            (None, None) => {
                let request = AdminRequest::Directory(DirectoryRequest::GetStatus);
                let status: ClusterStatus = self.send_admin_request(Destination::AnyNode, &request).await?;
                (1..status.timeline_count).map(|id| create_scan(TimelineId(id), None)).collect()
            }
        })
    }
}
