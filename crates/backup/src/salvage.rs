//! Searches the record for the transactions of which a salvage has only a part, and decides its prepared attempts.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};
use vatline_client::Client;
use vatline_directory::DEFAULT_REPLICA_COUNT;
use vatline_model::{
    Key, NodeId, Row, TimelineId, Timestamp,
    admin::{
        AdminRequest,
        record::{EpochEnds, PageRequest, RecordPage, RecordRequest, RecordedTurn, TurnFilter},
    },
};
use vatline_replication::{HistoryRun, decode_epoch_ends};
use vatline_transaction::{
    CommittedTurns, decide_salvaged_attempts, decode_prepared_turns, remove_branches_after_gaps,
};

use crate::{
    Manifest, TimelineRecord,
    latest_map::list_shards,
    partial::{Classifier, PartialTransaction, format_tag, get_tag, iter_partners},
    unreadable::{UnreadableObjects, list_unreadable_objects},
};

const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(300);
/// Limits the scan of the whole record. It precedes the search, and does not count toward [`SEARCH_TIMEOUT`].
const FULL_SCAN_TIMEOUT: Duration = Duration::from_secs(60);
/// Both timeouts grow by this much for each timeline, since even one without turns costs requests.
const TIMEOUT_PER_TIMELINE: Duration = Duration::from_millis(20);
/// A timeline applies a commit this long after one with a later clock only if a failure delays the decision.
const MAX_DECISION_DELAY: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_TIMELINES: usize = 16;
const PAGE_TURN_COUNT: usize = 1000;

/// Returns the turns of a run that have the given indexes.
pub type DescribeRun = fn(TimelineId, &HistoryRun, RangeInclusive<u64>) -> Vec<RecordedTurn>;

#[derive(Debug, Serialize)]
pub struct SalvageReport {
    /// Those that are partial after a restore, whatever its recovery decides. Oldest first.
    pub partial_transactions: Vec<PartialTransaction>,
    /// Those that may be whole, absent or partial, because their turns are undecided or could not be read.
    pub uncertain_transactions: Vec<PartialTransaction>,
    /// Transactions whose [`RecordedTurn::clock`] is before this time were not searched. Their own time can be set back.
    pub searched_since: Timestamp,
    /// The timelines of which some turns could not be read. They can have further partial transactions. So can the salvaged
    /// vats without turns, which are listed unless the whole record was read.
    pub unsearched_timelines: Vec<TimelineId>,
    /// Only a disk that has missed a rollback had these, so they can have commits that the rollback has abandoned. They also
    /// count as unsearched, because any other timeline can lack its part of such a commit.
    pub abandoned_timelines: Vec<TimelineId>,
    pub unreadable_objects: Vec<UnreadableObjects>,
    /// The timelines that would apply a stream branch without its predecessor, had the salvage not removed it.
    #[serde(skip)]
    pub unchecked_stream_timelines: BTreeSet<TimelineId>,
}

impl SalvageReport {
    /// Returns true if the search was complete, and has found no transaction that can be partial.
    pub fn are_transactions_whole(&self) -> bool {
        self.partial_transactions.is_empty()
            && self.uncertain_transactions.is_empty()
            && self.unsearched_timelines.is_empty()
    }
}

/// The last log entries of each salvaged replica, consecutive and not empty.
pub(crate) type SalvagedRuns = BTreeMap<TimelineId, Vec<HistoryRun>>;

struct SearchResult {
    /// The tag and the clock of each committed turn that was found.
    commits: BTreeSet<(String, Timestamp)>,
    /// For each searched timeline that is not salvaged, the clock after which all its turns were read.
    complete_since: BTreeMap<TimelineId, Timestamp>,
}

impl CommittedTurns for SearchResult {
    fn has_commit(&self, tag: [u8; 8], clock: Timestamp) -> bool {
        self.commits.contains(&(format_tag(tag), clock))
    }

    fn is_complete(&self, timeline: TimelineId, time: Timestamp) -> bool {
        self.complete_since.get(&timeline).is_some_and(|since| *since < time)
    }
}

/// Changes `commit_rows` with [`decide_salvaged_attempts`] and [`remove_branches_after_gaps`], and reports what a restore of
/// those leaves partial. The cluster of `client` must be the one that `manifest` was salvaged from.
///
/// Without the directory, turns and prepared rows can name vats that the catalog lacks. Those are appended to `manifest` and
/// `commit_rows` as salvaged and empty.
pub(crate) async fn resolve_transactions(
    client: &Client,
    manifest: &mut Manifest,
    salvaged_runs: &SalvagedRuns,
    abandoned_timelines: Vec<TimelineId>,
    commit_rows: &mut Vec<Vec<(Key, Row)>>,
    describe_run: DescribeRun,
) -> SalvageReport {
    let epoch_ends = commit_rows
        .iter()
        .zip(&manifest.timelines)
        .map(|(rows, record)| decode_epoch_ends(rows, record.position.turn_count))
        .collect();
    let extra_time = TIMEOUT_PER_TIMELINE * manifest.timelines.len() as u32;
    let reader =
        SurvivorReader::connect(client, salvaged_runs, epoch_ends, describe_run, FULL_SCAN_TIMEOUT + extra_time).await;
    let salvaged: &BTreeSet<_> =
        &manifest.salvaged_timelines.iter().copied().filter(|id| *id != TimelineId::DIRECTORY).collect();
    let turn_counts = &Vec::from_iter(manifest.timelines.iter().map(|record| record.position.turn_count));
    let count_turns = |timeline: TimelineId| turn_counts[timeline.0 as usize];
    let empty_vats = salvaged.iter().copied().filter(|timeline| count_turns(*timeline) == 0).collect();
    let (first_use, is_scan_complete) = reader.find_first_use(manifest, &empty_vats).await;
    let reader = &SurvivorReader { deadline: Instant::now() + SEARCH_TIMEOUT + extra_time, ..reader };
    let find_start = |timeline| async move {
        reader.read_turn(timeline, count_turns(timeline)).await.map_or(Timestamp::default(), |turn| turn.timestamp)
    };
    let written = salvaged.iter().copied().filter(|timeline| count_turns(*timeline) > 0);
    let starts = stream::iter(written).map(find_start).buffered(MAX_CONCURRENT_TIMELINES);
    let start = starts.collect::<Vec<_>>().await.into_iter().min();
    let start = start
        .or((!salvaged.is_empty()).then(Timestamp::default))
        .into_iter()
        .chain(first_use)
        // The other timelines can have returned to any earlier time.
        .chain((!abandoned_timelines.is_empty()).then(Timestamp::default))
        .min()
        .unwrap_or_default();
    let searched_since = Timestamp(start.0.saturating_sub(MAX_DECISION_DELAY.as_nanos() as u64));

    let create_classifier = |manifest: &Manifest, commit_rows: &[Vec<(Key, Row)>]| {
        let prepared_turns: Vec<_> = commit_rows.iter().map(|rows| decode_prepared_turns(rows)).collect();
        Classifier::new(&manifest.salvaged_timelines, &prepared_turns).with_abandoned_timelines(&abandoned_timelines)
    };
    let classifier = &create_classifier(manifest, commit_rows);
    let search_timeline = |timeline| async move {
        let (mut turns, mut clock) = (Vec::new(), Timestamp::default());
        let visit = |turn: RecordedTurn| {
            clock = clock.max(turn.clock);
            let has_unmapped_partner = iter_partners(&turn).any(|other| other.0 as usize >= turn_counts.len());
            turns.extend((has_unmapped_partner || classifier.needs_turn(&turn)).then_some(turn));
        };
        let unread_index = reader.visit_turns(timeline, (1, count_turns(timeline)), Some(searched_since), visit).await;
        let Some(unread_index) = unread_index else { return (timeline, None, turns, clock) };
        let next_turn = if unread_index < count_turns(timeline) {
            reader.read_turn(timeline, unread_index + 1).await
        } else {
            None
        };
        let unread_until = next_turn.map_or(u64::MAX, |next| next.clock.0 + MAX_DECISION_DELAY.as_nanos() as u64);
        (timeline, Some(Timestamp(unread_until)), turns, clock)
    };
    let timelines =
        (1..manifest.timelines.len() as u32).map(TimelineId).filter(|_| !salvaged.is_empty() || first_use.is_some());
    let mut searches = stream::iter(timelines).map(search_timeline).buffered(MAX_CONCURRENT_TIMELINES);
    // For each timeline with unread turns, a clock that none of them exceeds.
    let (mut unread_bounds, mut transactions) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut result = SearchResult { commits: BTreeSet::new(), complete_since: BTreeMap::new() };
    let mut salvaged_clocks = BTreeMap::new();
    while let Some((timeline, unread_until, turns, clock)) = searches.next().await {
        unread_bounds.extend(unread_until.map(|bound| (timeline, bound)));
        if salvaged.contains(&timeline) {
            salvaged_clocks.insert(timeline, clock);
        } else {
            result.complete_since.insert(timeline, unread_until.unwrap_or_default().max(searched_since));
        }
        for turn in turns {
            result.commits.insert((get_tag(&turn).to_owned(), turn.clock));
            transactions.entry((turn.timestamp, turn.transaction.clone())).or_default().push(turn);
        }
    }
    append_unmapped_vats(manifest, commit_rows, transactions.values().flatten());
    decide_salvaged_attempts(commit_rows, &result);
    let unchecked_stream_timelines = remove_branches_after_gaps(commit_rows, &salvaged_clocks);
    let [partial_transactions, uncertain_transactions] =
        create_classifier(manifest, commit_rows).classify_transactions(transactions.into_values(), &unread_bounds);
    let unsearched = unread_bounds.into_keys().chain(empty_vats.into_iter().filter(|_| !is_scan_complete));
    let unsearched_timelines =
        BTreeSet::from_iter(unsearched.chain(abandoned_timelines.iter().copied())).into_iter().collect();
    let unreadable_objects = list_unreadable_objects(manifest, commit_rows);
    SalvageReport {
        partial_transactions,
        uncertain_transactions,
        searched_since,
        unsearched_timelines,
        abandoned_timelines,
        unreadable_objects,
        unchecked_stream_timelines,
    }
}

/// Extends the salvage to the highest vat that `turns` or a prepared row names.
fn append_unmapped_vats<'a>(
    manifest: &mut Manifest,
    commit_rows: &mut Vec<Vec<(Key, Row)>>,
    turns: impl Iterator<Item = &'a RecordedTurn>,
) {
    let prepared_turns = commit_rows.iter().flat_map(|rows| decode_prepared_turns(rows));
    let prepared_vats = prepared_turns.flat_map(|turn| turn.known_participants.into_iter().chain(turn.sequencer));
    let Some(last_vat) = turns.flat_map(iter_partners).chain(prepared_vats).max() else { return };
    for id in manifest.timelines.len() as u32..=last_vat.0 {
        let record = TimelineRecord { requested_replica_count: DEFAULT_REPLICA_COUNT, ..TimelineRecord::default() };
        manifest.timelines.push(record);
        manifest.salvaged_timelines.push(TimelineId(id));
        commit_rows.push(Vec::new());
    }
}

/// Reads turns from whichever node has them. Unlike a scan, it needs no leader, and does not wait for lost nodes again.
struct SurvivorReader<'a> {
    salvaged_runs: &'a SalvagedRuns,
    /// Those of each timeline in the backup. A surviving node can have turns of another history.
    epoch_ends: Vec<EpochEnds>,
    describe_run: DescribeRun,
    client: Client,
    /// The shards that answer, each with its replicas.
    nodes: Vec<(NodeId, BTreeSet<TimelineId>)>,
    deadline: Instant,
}

impl<'a> SurvivorReader<'a> {
    async fn connect(
        client: &Client,
        salvaged_runs: &'a SalvagedRuns,
        epoch_ends: Vec<EpochEnds>,
        describe_run: DescribeRun,
        timeout: Duration,
    ) -> Self {
        let client = client.with_timeout(NODE_TIMEOUT);
        let shards = list_shards(&client).await.unwrap_or_default();
        let request = AdminRequest::Record(RecordRequest::ListTimelines);
        let replies = client.send_admin_requests(shards.into_iter().map(|shard| (shard, request.clone()))).await;
        let nodes = replies.into_iter().filter_map(|(node, reply)| Some((node, reply.ok()?))).collect();
        Self { salvaged_runs, epoch_ends, describe_run, client, nodes, deadline: Instant::now() + timeout }
    }

    /// Returns the time of the earliest turn that has a partner in `vats` or beyond the catalog, and whether all turns could
    /// be read.
    async fn find_first_use(&self, manifest: &Manifest, vats: &BTreeSet<TimelineId>) -> (Option<Timestamp>, bool) {
        let is_empty = |vat: TimelineId| vats.contains(&vat) || vat.0 as usize >= manifest.timelines.len();
        let needs_scan = !vats.is_empty() || manifest.salvaged_timelines.contains(&TimelineId::DIRECTORY);
        let scan_timeline = |timeline: TimelineId| async move {
            let mut first_use = None;
            let visit = |turn: RecordedTurn| {
                let timestamp = iter_partners(&turn).any(is_empty).then_some(turn.timestamp);
                first_use = first_use.into_iter().chain(timestamp).min();
            };
            let indexes = (1, manifest.timelines[timeline.0 as usize].position.turn_count);
            let is_complete = self.visit_turns(timeline, indexes, None, visit).await.is_none();
            (first_use, is_complete)
        };
        let timelines = (1..manifest.timelines.len() as u32).map(TimelineId).filter(|_| needs_scan);
        let scans: Vec<_> =
            stream::iter(timelines).map(scan_timeline).buffer_unordered(MAX_CONCURRENT_TIMELINES).collect().await;
        (scans.iter().filter_map(|(first_use, _)| *first_use).min(), scans.iter().all(|(_, is_complete)| *is_complete))
    }

    async fn read_turn(&self, timeline: TimelineId, index: u64) -> Option<RecordedTurn> {
        let mut found = None;
        self.visit_turns(timeline, (index, index), None, |turn| found = Some(turn)).await;
        found
    }

    /// Returns the index of the last turn that could not be read. `since` bounds the clock.
    async fn visit_turns(
        &self,
        timeline: TimelineId,
        (from_index, last_index): (u64, u64),
        since: Option<Timestamp>,
        mut visit: impl FnMut(RecordedTurn),
    ) -> Option<u64> {
        let filter = TurnFilter { since, is_since_clock: true, ..TurnFilter::default() };
        let epoch_ends = Some(self.epoch_ends[timeline.0 as usize].clone());
        let mut request =
            PageRequest { timeline, from_index, limit: PAGE_TURN_COUNT, filter, epoch_ends, ..PageRequest::default() };
        let runs = self.salvaged_runs.get(&timeline).map_or(&[][..], Vec::as_slice);
        let last_stored_index = runs.first().map_or(last_index, |run| run.get_start().turn_count);
        let mut unread_index = None;
        while request.from_index <= last_index {
            match timeout_at(self.deadline, self.read_page(&request)).await.unwrap_or(Err(u64::MAX)) {
                Ok(page) => {
                    request.from_index = page.next_index;
                    page.turns.into_iter().filter(|turn| turn.index <= last_index).for_each(&mut visit);
                }
                Err(next_index) => {
                    let (first, last) = (request.from_index, last_index.min(next_index - 1));
                    let turns = runs.iter().flat_map(|run| (self.describe_run)(timeline, run, first..=last));
                    turns.filter(|turn| Some(turn.clock) >= since).for_each(&mut visit);
                    if first <= last_stored_index {
                        unread_index = Some(last.min(last_stored_index));
                    }
                    request.from_index = next_index;
                }
            }
        }
        unread_index
    }

    /// If no node has the first turn, returns the index of the next that one has, or else `u64::MAX`.
    async fn read_page(&self, request: &PageRequest) -> Result<RecordPage, u64> {
        let (hosts, others): (Vec<_>, _) =
            self.nodes.iter().partition(|(_, replicas)| replicas.contains(&request.timeline));
        let mut next_index = u64::MAX;
        for (node, _) in hosts.into_iter().chain(others) {
            match self.client.read_node_page(*node, RecordRequest::Read, request).await {
                Ok(page) if page.next_index > request.from_index => return Ok(page),
                Ok(RecordPage { resumes_after: Some(end), .. }) => next_index = next_index.min(end.turn_count + 1),
                _ => {}
            }
        }
        Err(next_index)
    }
}
