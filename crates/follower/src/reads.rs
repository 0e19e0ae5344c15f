//! Reads turns from any node or from the archive, and has their leaders verify them.
//!
//! The verification follows the read, and also covers the last turn that the leader had reported before it. So no rollback
//! before or during a read goes unnoticed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use vatline_client::{
    Client, Error, FoundPage,
    record_ends::{
        ACTIVATION_TIMEOUT, DECISION_TIMEOUT, LEADER_PAGE_SIZE, POLL_INTERVAL, RETRY_TIME, describe_missing_leader,
        describe_unknown_end,
    },
};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    admin::{
        AdminRequest,
        record::{
            EpochEnds, PageRequest, PositionCheck, RecordRequest, RecordedTurn, TurnFilter, TurnId, Verification,
        },
    },
};

use crate::{
    Follower,
    assembler::{MAX_READ_COUNT, Search},
    page::PageBuilder,
    polls::refuse_request,
};

/// The bounds of the turns that one read requests.
const READ_TURN_COUNTS: RangeInclusive<u64> = 2..=1000;
/// A page with a lower limit still reads this many, since the next page usually needs them.
const MIN_READ_AHEAD_COUNT: usize = 100;
/// The least that a turn counts for when half of the buffer is divided among the backlogs.
const MIN_TURN_BYTES: usize = 1500;

/// The next turns of a timeline, before their verification.
struct Chunk {
    node: NodeId,
    turns: Vec<RecordedTurn>,
    epoch_ends: EpochEnds,
}

/// The turns that a filter has selected, up to the end of their timeline or to the limit.
pub struct Scan {
    /// They have no changes.
    pub turns: Vec<RecordedTurn>,
    pub epoch_ends: EpochEnds,
    /// The last turns that no source has and that the filter might have selected.
    pub gap: Option<Gap>,
}

pub struct Gap {
    pub indexes: RangeInclusive<u64>,
    /// Set if a node that does not answer may have them.
    pub outage: Option<Error>,
}

impl Gap {
    pub fn into_error(self, timeline: TimelineId, remedy: &str) -> Error {
        let (from_index, last_index) = self.indexes.into_inner();
        let message = format!(
            "the cursor is older than the record: the turns from index={from_index} to last_missing_index={last_index} of \
             timeline={timeline} are gone; {remedy}"
        );
        self.outage.unwrap_or(Error::Refused(Failure::new(ErrorCode::RecordExpired, message)))
    }
}

pub const SKIP_REMEDY: &str = "to continue without them, set its position to last_missing_index";

pub fn build_rollback_error(timeline: TimelineId) -> Error {
    refuse_request(format!(
        "timeline={timeline} has returned to older data than the cursor has seen, so its position can cover other turns; \
         start from the end without the cursor, and rebuild"
    ))
}

/// Reads `request.timeline` from `request.from_index` until it has `request.limit` turns, and continues after gaps.
pub async fn scan_timeline(client: &Client, leader: NodeId, mut request: PageRequest) -> Result<Scan, Error> {
    let timeline = request.timeline;
    let epoch_ends =
        client.list_epoch_ends(leader, timeline, 1).await.map_err(|_| describe_missing_leader(timeline))?;
    (request.epoch_ends, request.classes) = (Some(epoch_ends.clone()), Some(BTreeSet::new()));
    request.includes_archive = true;
    let (mut scan, mut source_node) = (Scan { turns: Vec::new(), epoch_ends, gap: None }, leader);
    while request.from_index <= scan.epoch_ends.get_last_turn().index && scan.turns.len() < request.limit {
        let FoundPage { node, page, outage } = client.read_record_page(source_node, &request).await?;
        request.from_index = match page.resumes_after {
            _ if page.next_index > request.from_index => page.next_index,
            Some(end) => {
                scan.gap = Some(Gap { indexes: request.from_index..=end.turn_count, outage });
                end.turn_count + 1
            }
            None if source_node != leader => request.from_index,
            None => return Err(describe_unread_turn(timeline, request.from_index)),
        };
        // A follower that had the earlier turns can lack the last ones.
        source_node = if page.turns.is_empty() { leader } else { node };
        scan.turns.extend(page.turns.into_iter().map(|turn| RecordedTurn { arguments: None, result: None, ..turn }));
    }
    Ok(scan)
}

fn describe_unread_turn(timeline: TimelineId, index: u64) -> Error {
    describe_unknown_end(timeline, &format!("no node has returned turn index={index}"))
}

impl Follower {
    /// Adds the next turns of `vats` to the assembler. One that is unavailable does not hold up the others.
    pub(crate) async fn read_turns(
        &mut self,
        page: &mut PageBuilder,
        vats: &BTreeSet<TimelineId>,
    ) -> Result<(), Error> {
        let results = join_all(vats.iter().map(|vat| self.read_chunk(*vat, page.limit))).await;
        let (mut chunks, mut failures) = (BTreeMap::new(), Vec::new());
        for (&vat, result) in vats.iter().zip(results) {
            match result {
                Ok(chunk) => _ = chunks.insert(vat, chunk),
                Err(error) if error.code() == ErrorCode::RecordExpired => {
                    // After a rollback, the sources report the discarded turns as a gap too.
                    match self.verify_cursor(vec![vat]).await {
                        Err(outage) if outage.is_retryable() => failures.push((vat, outage)),
                        result => return result.and(Err(error)),
                    }
                }
                Err(error) => failures.push((vat, error)),
            }
        }
        let last_indexes = chunks.iter().map(|(vat, chunk)| (*vat, chunk.turns.last().map_or(0, |turn| turn.index)));
        let verified_turns = self.verify_positions(last_indexes).await?;
        for (vat, Chunk { node, turns, epoch_ends }) in chunks {
            if verified_turns.contains_key(&vat) {
                self.ends.by_vat.entry(vat).and_modify(|end| end.source_node = node);
                self.with_context(page, |assembler, context, _| assembler.add_turns(context, turns, &epoch_ends));
            } else {
                failures.push((vat, describe_missing_leader(vat)));
            }
        }
        self.handle_failures(failures).await
    }

    /// A vat that was polled long ago gets another attempt with its current leader, since it may have become idle.
    async fn handle_failures(&mut self, failures: Vec<(TimelineId, Error)>) -> Result<(), Error> {
        let is_outdated =
            |vat: &_| self.ends.by_vat.get(vat).is_some_and(|end| end.poll_time.elapsed() >= ACTIVATION_TIMEOUT);
        let mut outdated_vats = BTreeMap::new();
        for (vat, error) in failures {
            if !error.is_retryable() {
                return Err(error);
            }
            let failures = if is_outdated(&vat) { &mut outdated_vats } else { &mut self.failures };
            failures.insert(vat, error);
        }
        if !outdated_vats.is_empty() {
            let next_vats = self.backlogs.iter().map(|backlog| backlog.timeline).filter(is_outdated);
            let vats = outdated_vats.keys().copied().chain(next_vats.filter(|vat| self.available_vats.contains(*vat)));
            let vats = Vec::from_iter(BTreeSet::from_iter(vats.take(LEADER_PAGE_SIZE)));
            let changed_vats = self.refresh_leaders(&vats).await?;
            self.failures.extend(outdated_vats.into_iter().filter(|(vat, _)| !changed_vats.contains(vat)));
        }
        Ok(())
    }

    /// Activates `vats`, and returns those that have a leader in a later term. One that finds none keeps its former leader.
    async fn refresh_leaders(&mut self, vats: &[TimelineId]) -> Result<BTreeSet<TimelineId>, Error> {
        let (reports, mut changed_vats) = (self.client.find_current_ends(vats).await?, BTreeSet::new());
        for vat in vats {
            let Some(end) = self.ends.by_vat.get_mut(vat) else { continue };
            end.poll_time = Instant::now();
            if let Some(report) = reports.get(vat).filter(|report| report.term != end.report.term) {
                // The last turn stays, so that the verification reveals a rollback since its poll.
                (end.report.leader, end.report.term) = (report.leader, report.term);
                changed_vats.insert(*vat);
            }
        }
        Ok(changed_vats)
    }

    /// Returns the latest turn of `vat` that a leader has verified.
    fn get_known_turn(&self, vat: TimelineId) -> TurnId {
        let verified_turn = self.positions.get_verified_turn(vat);
        self.assembler
            .get_last_queued_turn(vat)
            .filter(|turn| turn.index > verified_turn.index)
            .unwrap_or(verified_turn)
    }

    async fn read_chunk(&self, timeline: TimelineId, page_limit: usize) -> Result<Chunk, Error> {
        let (end, known_turn) = (&self.ends.by_vat[&timeline], self.get_known_turn(timeline));
        let (last_turn, from_index) =
            (end.report.last_turn, self.assembler.get_read_index(&self.positions, timeline) + 1);
        let epoch_ends = if known_turn.index < from_index && known_turn.epoch == last_turn.epoch {
            EpochEnds(vec![last_turn])
        } else {
            let reply = self.client.list_epoch_ends(end.report.leader, timeline, from_index).await;
            reply.map_err(|_| describe_missing_leader(timeline))?
        };
        // Transactions link the timelines, so all backlogs can be in memory at once. Each gets its share.
        let unread_count = last_turn.index + 1 - from_index;
        let capacity = self.max_buffer_bytes / 2 / self.assembler.typical_turn_bytes.max(MIN_TURN_BYTES);
        let share = (capacity as u64).saturating_mul(unread_count) / self.backlog_turn_count.max(unread_count);
        let count = share.clamp(*READ_TURN_COUNTS.start(), *READ_TURN_COUNTS.end()).min(unread_count);
        let request = PageRequest {
            timeline,
            from_index,
            limit: page_limit.max(MIN_READ_AHEAD_COUNT).min(count as usize),
            includes_archive: true,
            epoch_ends: Some(epoch_ends.clone()),
            classes: self.selection.classes.clone(),
            ..PageRequest::default()
        };
        let FoundPage { node, page, outage } = self.client.read_record_page(end.source_node, &request).await?;
        match page.resumes_after {
            _ if !page.turns.is_empty() => Ok(Chunk { node, turns: page.turns, epoch_ends }),
            Some(end) => Err(Gap { indexes: from_index..=end.turn_count, outage }.into_error(timeline, SKIP_REMEDY)),
            None => Err(describe_unread_turn(timeline, from_index)),
        }
    }

    /// Tells the assembler whether `vats` have the turns that it waits for.
    pub(crate) async fn search_turns(
        &mut self,
        page: &mut PageBuilder,
        vats: &BTreeSet<TimelineId>,
    ) -> Result<(), Error> {
        if vats.is_empty() {
            return Ok(());
        }
        let searches = self.with_context(page, |assembler, context, _| assembler.list_searches(context, vats));
        // A followed vat has been read beyond the period of its searches. Another can have many turns in that period.
        let groups = Vec::from_iter(searches.iter().flat_map(|(&vat, searches)| {
            let size = if self.selection.follows(vat) { searches.len() } else { 1 };
            searches.chunks(size).take(MAX_READ_COUNT.div_ceil(vats.len())).map(move |group| (vat, group))
        }));
        let scans = join_all(groups.iter().map(|(vat, group)| self.scan_period(*vat, group))).await;
        let mut failures = Vec::new();
        for ((vat, group), scan) in groups.into_iter().zip(scans) {
            let Scan { turns, epoch_ends, gap } = match scan {
                Ok(Scan { turns, gap: Some(gap), .. }) if turns.is_empty() && !self.selection.follows(vat) => {
                    let remedy = "one of them names the other participants of a followed turn; to continue without that, \
                                  set whole_transactions to false";
                    failures.push((vat, gap.into_error(vat, remedy)));
                    continue;
                }
                Ok(scan) => scan,
                Err(error) => {
                    failures.push((vat, error));
                    continue;
                }
            };
            let found = BTreeMap::from_iter(turns.iter().map(|turn| (&turn.transaction, &turn.participants[..])));
            for Search { number, name, .. } in group {
                // The turn can be in the gap, which the reads of the vat then report.
                let result = found.get(name).copied().or(gap.as_ref().map(|_| &[][..]));
                self.assembler.finish_search(
                    &self.selection,
                    vat,
                    *number,
                    result.ok_or(epoch_ends.get_last_turn().index),
                );
            }
        }
        self.handle_failures(failures).await
    }

    async fn scan_period(&self, timeline: TimelineId, searches: &[Search]) -> Result<Scan, Error> {
        let (times, report) = (searches.iter().map(|search| search.time), self.ends.by_vat[&timeline].report);
        let transaction = (searches.len() == 1).then(|| searches[0].name.clone());
        let limit = if transaction.is_some() { 1 } else { usize::MAX };
        let filter =
            TurnFilter { since: times.clone().min(), until: times.max(), transaction, ..TurnFilter::default() };
        let from_index = searches.iter().map(|search| search.from_index).min().unwrap_or(1);
        let request = PageRequest { timeline, from_index, limit, filter, ..PageRequest::default() };
        let scan = scan_timeline(&self.client, report.leader, request).await?;
        // A rollback has removed the end of the poll.
        if scan.epoch_ends.count_common_turns(report.last_turn) < report.last_turn.index {
            return Err(describe_missing_leader(timeline));
        }
        Ok(scan)
    }

    /// Has leaders verify the cursor in `vats`, which may have become idle.
    pub(crate) async fn verify_cursor(&mut self, mut vats: Vec<TimelineId>) -> Result<(), Error> {
        let start_time = Instant::now();
        loop {
            self.refresh_leaders(&vats).await?;
            let verified_turns = self.verify_positions(vats.iter().map(|vat| (*vat, 0))).await?;
            vats.retain(|vat| !verified_turns.contains_key(vat));
            match vats.first() {
                None => return Ok(()),
                Some(&vat) if start_time.elapsed() >= DECISION_TIMEOUT => return Err(describe_missing_leader(vat)),
                Some(_) => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Takes vats with an index each. Returns the id of that turn or of the last returned one, whichever is later, except
    /// where no leader has verified it.
    pub(crate) async fn verify_positions(
        &self,
        indexes: impl Iterator<Item = (TimelineId, u64)>,
    ) -> Result<BTreeMap<TimelineId, TurnId>, Error> {
        let mut checks_by_node = BTreeMap::<_, Vec<_>>::new();
        for (timeline, index) in indexes {
            let (report, verified_turn) = (self.ends.by_vat[&timeline].report, self.get_known_turn(timeline));
            let index = index.max(self.positions.get_last_returned_index(timeline));
            let check = PositionCheck { timeline, verified_turn, last_turn: report.last_turn, index };
            checks_by_node.entry(report.leader).or_default().push(check);
        }
        let build_request =
            |checks: &Vec<_>| AdminRequest::Record(RecordRequest::VerifyPositions { checks: checks.clone() });
        let requests: Vec<_> = checks_by_node.iter().map(|(node, checks)| (*node, build_request(checks))).collect();
        let mut verified_turns = BTreeMap::new();
        for (node, reply) in self.client.with_timeout(RETRY_TIME).send_admin_requests::<Vec<_>>(requests).await {
            for (check, verification) in checks_by_node[&node].iter().zip(reply.unwrap_or_default()) {
                match verification {
                    Verification::Valid(turn) => _ = verified_turns.insert(check.timeline, turn),
                    Verification::Diverged => return Err(build_rollback_error(check.timeline)),
                    Verification::Unknown => {}
                }
            }
        }
        Ok(verified_turns)
    }
}
