//! Searches the record for the transactions of which a salvage has only a part.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};
use vatline_client::{Client, Destination};
use vatline_model::{
    NodeId, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        record::{PageRequest, RecordPage, RecordRequest, RecordedTurn, TurnCounts, TurnFilter},
    },
};

use crate::{Manifest, latest_map::find_latest_map};

const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(300);
/// A timeline applies a commit this long after one with a later timestamp only if a failure delays the decision.
const MAX_DECISION_DELAY: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_TIMELINES: usize = 16;
const PAGE_TURN_COUNT: usize = 1000;

#[derive(Debug, Serialize)]
pub struct SalvageReport {
    /// Oldest first.
    pub partial_transactions: Vec<PartialTransaction>,
    /// Transactions from before this time were not searched.
    pub searched_since: Timestamp,
    /// The timelines of which some turns could not be read. They can have further partial transactions.
    pub unsearched_timelines: Vec<TimelineId>,
}

#[derive(Debug, Serialize)]
pub struct PartialTransaction {
    /// The participants whose turn the salvage lacks. One that has it prepared may still commit it after the restore.
    pub missing_timelines: BTreeSet<TimelineId>,
    /// Turns that the salvage has. It is not empty.
    pub turns: Vec<RecordedTurn>,
}

/// The cluster of `client` must be the one that `manifest` was salvaged from.
pub async fn find_partial_transactions(client: &Client, manifest: &Manifest) -> SalvageReport {
    let reader = &SurvivorReader::connect(client).await;
    let salvaged: &BTreeSet<_> =
        &manifest.salvaged_timelines.iter().copied().filter(|id| *id != TimelineId::DIRECTORY).collect();
    let count_turns = |timeline: TimelineId| manifest.timelines[timeline.0 as usize].position.turn_count;
    let find_start = |timeline| async move {
        let (last_index, mut timestamp) = (count_turns(timeline), 0);
        let visit = |turn: RecordedTurn| timestamp = turn.timestamp.0;
        reader.visit_turns(timeline, (last_index.max(1), last_index), None, visit).await;
        Timestamp(timestamp.saturating_sub(MAX_DECISION_DELAY.as_nanos() as u64))
    };
    let written = salvaged.iter().copied().filter(|timeline| count_turns(*timeline) > 0);
    let starts = stream::iter(written).map(find_start).buffered(MAX_CONCURRENT_TIMELINES);
    let searched_since = starts.collect::<Vec<_>>().await.into_iter().min().unwrap_or_default();

    let search_timeline = |timeline| async move {
        let mut turns = Vec::new();
        let visit = |turn: RecordedTurn| {
            let is_relevant =
                iter_partners(&turn).any(|other| salvaged.contains(&other) || salvaged.contains(&timeline));
            turns.extend(is_relevant.then_some(turn));
        };
        let is_complete = reader.visit_turns(timeline, (1, count_turns(timeline)), Some(searched_since), visit).await;
        (timeline, is_complete, turns)
    };
    let timelines = (1..manifest.timelines.len() as u32).map(TimelineId).filter(|_| !salvaged.is_empty());
    let mut searches = stream::iter(timelines).map(search_timeline).buffered(MAX_CONCURRENT_TIMELINES);
    let (mut unsearched_timelines, mut transactions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    while let Some((timeline, is_complete, turns)) = searches.next().await {
        unsearched_timelines.extend((!is_complete).then_some(timeline));
        for turn in turns {
            transactions.entry((turn.timestamp, turn.transaction.clone())).or_default().push(turn);
        }
    }
    let find_missing = |turns: Vec<RecordedTurn>| {
        let is_missing =
            |other: &TimelineId| salvaged.contains(other) && turns.iter().all(|turn| turn.timeline != *other);
        let missing_timelines: BTreeSet<_> = turns.iter().flat_map(iter_partners).filter(is_missing).collect();
        (!missing_timelines.is_empty()).then_some(PartialTransaction { missing_timelines, turns })
    };
    let partial_transactions = transactions.into_values().filter_map(find_missing).collect();
    SalvageReport { partial_transactions, searched_since, unsearched_timelines }
}

/// Iterates over the other timelines that `turn` shows to have a turn of its transaction.
fn iter_partners(turn: &RecordedTurn) -> impl Iterator<Item = TimelineId> {
    turn.participants.iter().copied().chain([turn.root]).filter(|other| *other != turn.timeline && turn.error.is_none())
}

/// Reads turns from whichever node has them. Unlike a scan, it needs no leader, and does not wait for lost nodes again.
struct SurvivorReader {
    client: Client,
    /// The nodes that answer, each with its replicas.
    nodes: Vec<(NodeId, BTreeSet<TimelineId>)>,
    deadline: Instant,
}

impl SurvivorReader {
    async fn connect(client: &Client) -> Self {
        let client = client.with_timeout(NODE_TIMEOUT);
        let members = find_latest_map(&client).await.map(|(_, map)| map.members).unwrap_or_default();
        let request = AdminRequest::Record(RecordRequest::CountTurns { timelines: None, includes_pending: false });
        let replies =
            client.send_admin_requests::<TurnCounts>(members.iter().map(|member| (member.id, request.clone()))).await;
        let list_timelines = |reply: TurnCounts| reply.counts.into_iter().map(|(timeline, _)| timeline).collect();
        let nodes = replies.into_iter().filter_map(|(node, reply)| Some((node, list_timelines(reply.ok()?)))).collect();
        Self { client, nodes, deadline: Instant::now() + SEARCH_TIMEOUT }
    }

    /// Returns false if some turns could not be read.
    async fn visit_turns(
        &self,
        timeline: TimelineId,
        (from_index, last_index): (u64, u64),
        since: Option<Timestamp>,
        mut visit: impl FnMut(RecordedTurn),
    ) -> bool {
        let filter = TurnFilter { since, ..TurnFilter::default() };
        let mut request =
            PageRequest { timeline, from_index, limit: PAGE_TURN_COUNT, filter, ..PageRequest::default() };
        let mut is_complete = true;
        while request.from_index <= last_index {
            match timeout_at(self.deadline, self.read_page(&request)).await.unwrap_or(Err(u64::MAX)) {
                Ok(page) => {
                    request.from_index = page.next_index;
                    page.turns.into_iter().filter(|turn| turn.index <= last_index).for_each(&mut visit);
                }
                Err(next_index) => (request.from_index, is_complete) = (next_index, false),
            }
        }
        is_complete
    }

    /// If no node has the first turn, returns the index of the next that one has, or else `u64::MAX`.
    async fn read_page(&self, request: &PageRequest) -> Result<RecordPage, u64> {
        let (hosts, others): (Vec<_>, _) =
            self.nodes.iter().partition(|(_, replicas)| replicas.contains(&request.timeline));
        let (admin_request, mut next_index) = (AdminRequest::Record(RecordRequest::Read(request.clone())), u64::MAX);
        for (node, _) in hosts.into_iter().chain(others) {
            match self.client.send_admin_request::<RecordPage>(Destination::Node(*node), &admin_request).await {
                Ok(page) if page.next_index > request.from_index => return Ok(page),
                Ok(RecordPage { resumes_after: Some(end), .. }) => next_index = next_index.min(end.turn_count + 1),
                _ => {}
            }
        }
        Err(next_index)
    }
}
