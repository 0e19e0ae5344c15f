//! One follower's progress through the record: the loop that polls, reads and assembles until it has a page.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use chrono::{DateTime, SecondsFormat};
use tokio::time::{Instant, sleep};
use vatline_client::{
    Client, Error, RecordBatch, RecordCursor,
    record_ends::{
        DECISION_TIMEOUT, LEADER_PAGE_SIZE, LeaderWait, POLL_INTERVAL, POLL_TIMEOUT, RETRY_TIME, build_outage_error,
        describe_missing_leader, describe_unknown_end,
    },
};
use vatline_model::{ErrorCode, TimelineId, TimelineSet, Timestamp};

use crate::{
    assembler::{Assembler, Backlog, Context, Needs},
    ends::Ends,
    page::PageBuilder,
    polls::refuse_request,
    positions::Positions,
    unlisted::Restoration,
};

/// A page on which the cursor has advanced ends after this time, however few turns its filter has selected.
const MAX_STEP_TIME: Duration = Duration::from_secs(5);
/// A group of transactions that must share a page is read up to this multiple of `max_buffer_bytes`.
const GROUP_BUFFER_FACTOR: usize = 4;

/// The options of a request that determine which turns it gets.
#[derive(Clone, Debug, PartialEq)]
pub struct Selection {
    /// `None` stands for all vats, including future ones.
    pub timelines: Option<BTreeSet<TimelineId>>,
    pub classes: Option<BTreeSet<String>>,
    /// If false, each turn is returned by itself.
    pub has_whole_transactions: bool,
    /// If false, the turns of a whole transaction are adjacent, and can pass those of an independent one.
    pub has_index_order: bool,
}

impl Selection {
    pub(crate) fn follows(&self, vat: TimelineId) -> bool {
        self.timelines.as_ref().is_none_or(|listed| listed.contains(&vat))
    }

    pub(crate) fn select_followed(&self, vats: &[TimelineId]) -> Vec<TimelineId> {
        vats.iter().copied().filter(|vat| self.follows(*vat)).collect()
    }

    pub(crate) fn joins_turns(&self) -> bool {
        self.has_whole_transactions && self.timelines.as_ref().is_none_or(|listed| listed.len() > 1)
    }

    pub(crate) fn list_timelines(&self) -> Option<Vec<TimelineId>> {
        self.timelines.as_ref().map(|listed| listed.iter().copied().collect())
    }
}

pub struct Follower {
    pub(crate) client: Client,
    pub(crate) selection: Selection,
    pub(crate) positions: Positions,
    pub(crate) restoration: Restoration,
    pub(crate) ends: Ends,
    pub(crate) assembler: Assembler,
    /// For the turns that are read and not yet returned. One transaction can exceed it.
    pub(crate) max_buffer_bytes: usize,
    /// Those of the last poll of all followed vats. The next poll follows when none of them can advance.
    pub(crate) backlogs: Vec<Backlog>,
    /// The turns of `backlogs` at that poll.
    pub(crate) backlog_turn_count: u64,
    is_poll_due: bool,
    /// The vats that had a leader in that poll, or were idle.
    pub(crate) available_vats: TimelineSet,
    /// Why a vat is not read again before the next poll.
    pub(crate) failures: BTreeMap<TimelineId, Error>,
    /// A followed vat that the watermark lacks.
    pub(crate) uncovered_vat: Option<TimelineId>,
    /// The earliest time for a confirmed poll that no answer depends on. That also needs `has_advanced`.
    next_confirmation_time: Instant,
    /// Whether the follower is new, or its cursor has advanced since the last confirmed poll.
    has_advanced: bool,
    pub(crate) next_compaction_time: Instant,
    pub(crate) are_classes_checked: bool,
    complete_until: Option<Timestamp>,
}

impl Follower {
    pub fn new(client: Client, cursor: RecordCursor, selection: Selection, max_buffer_bytes: usize) -> Self {
        let now = Instant::now();
        Self {
            client,
            selection,
            positions: Positions::new(cursor),
            restoration: Restoration::default(),
            ends: Ends::default(),
            assembler: Assembler::default(),
            max_buffer_bytes,
            backlogs: Vec::new(),
            backlog_turn_count: 0,
            is_poll_due: true,
            available_vats: TimelineSet::default(),
            failures: BTreeMap::new(),
            uncovered_vat: None,
            next_confirmation_time: now,
            has_advanced: true,
            next_compaction_time: now,
            are_classes_checked: false,
            complete_until: None,
        }
    }

    /// Returns the next page, which is empty if nothing is new within `wait_time`. It retries for that long. After a
    /// retryable error the follower has returned no further turn. After another error, or a cancellation, it must be dropped.
    pub async fn read_page(&mut self, limit: usize, wait_time: Duration) -> Result<RecordBatch, Error> {
        let mut page = PageBuilder::new(limit, self.selection.classes.is_some());
        if self.selection.timelines.as_ref().is_some_and(BTreeSet::is_empty) {
            sleep(wait_time).await;
            return Ok(self.finish_page(page));
        }
        if self.assembler.byte_count > self.max_buffer_bytes {
            self.assembler = Assembler::default();
        }
        let deadline = Instant::now() + wait_time;
        loop {
            let step_time = Instant::now();
            let result = self.run_step(&mut page, false).await;
            let is_expired = Instant::now() >= deadline;
            match result {
                Err(error) if !error.is_retryable() => return Err(error),
                _ if !page.turns.is_empty() || (page.has_advanced && is_expired) => break,
                Err(error) if is_expired => return Err(error),
                _ if is_expired => {
                    self.confirm_empty_page(&mut page, deadline).await?;
                    break;
                }
                _ if page.is_full => page.is_full = false,
                // A large cluster takes longer to ask, and is asked less often.
                _ => sleep(step_time.elapsed().clamp(POLL_INTERVAL, POLL_TIMEOUT)).await,
            }
        }
        Ok(self.finish_page(page))
    }

    /// Succeeds if the cursor advances, or if a majority of each followed vat shows after `deadline` that nothing is new.
    async fn confirm_empty_page(&mut self, page: &mut PageBuilder, deadline: Instant) -> Result<(), Error> {
        self.ends.watermark.take_if(|watermark| watermark.start_time < deadline);
        let (start_time, mut leader_wait) = (Instant::now(), LeaderWait::new(RETRY_TIME));
        if self.ends.watermark.as_ref().is_some_and(|watermark| watermark.is_covered)
            && self.backlogs.is_empty()
            && self.failures.is_empty()
        {
            return Ok(());
        }
        loop {
            let needs = match self.run_step(page, true).await {
                Err(error) if !error.is_retryable() || !page.has_advanced => return Err(error),
                Ok(needs) if !page.has_advanced => needs,
                _ => return Ok(()),
            };
            if let Some((_, error)) = self.failures.pop_first() {
                return Err(error);
            } else if let Some(vat) =
                needs.unavailable_vat.or(self.positions.unknown_vats.first()).or(self.uncovered_vat)
            {
                if self.positions.unknown_vats.contains(vat) {
                    return Err(describe_unknown_position(vat));
                } else if leader_wait.is_unavailable(&self.client, vat).await? {
                    return Err(describe_missing_leader(vat));
                }
            } else if self.backlogs.is_empty() {
                return Ok(());
            } else if start_time.elapsed() >= RETRY_TIME {
                let timeline = self.backlogs[0].timeline;
                let cause = format!("it has not applied a committed transaction, for which timeline={timeline} waits");
                return Err(describe_unknown_end(needs.ends.first().copied().unwrap_or(timeline), &cause));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn finish_page(&mut self, page: PageBuilder) -> RecordBatch {
        self.update_completeness();
        let complete_until = self
            .complete_until
            .map(|time| DateTime::from_timestamp_nanos(time.0 as i64).to_rfc3339_opts(SecondsFormat::Nanos, true));
        RecordBatch { turns: page.turns, cursor: self.positions.to_cursor(), complete_until, has_more: page.is_full }
    }

    /// Returns true if it has ended a watermark.
    fn update_completeness(&mut self) -> bool {
        let time = self.ends.take_complete_time(&self.positions);
        self.complete_until = self.complete_until.max(time);
        time.is_some()
    }

    /// Polls if that is due, and then returns transactions until the page is full or all backlogs wait. It returns what they
    /// wait for.
    async fn run_step(&mut self, page: &mut PageBuilder, needs_confirmation: bool) -> Result<Needs, Error> {
        if self.is_poll_due || needs_confirmation {
            let start_time = Instant::now();
            let is_confirmed = needs_confirmation || (self.has_advanced && self.next_confirmation_time <= start_time);
            if !needs_confirmation {
                self.update_completeness();
            }
            self.poll_all_vats(is_confirmed).await?;
            if is_confirmed {
                // A confirmation costs each active vat a round of messages.
                self.next_confirmation_time = Instant::now() + POLL_TIMEOUT + 3 * start_time.elapsed();
                self.has_advanced = false;
            }
        }
        self.is_poll_due = true;
        let (start_time, mut has_read_turns, mut has_settled) = (Instant::now(), true, false);
        loop {
            let reads_ahead = self.assembler.byte_count < self.max_buffer_bytes / 2;
            let needs = self.with_context(page, |assembler, context, backlogs| {
                assembler.assemble_page(context, backlogs, reads_ahead)
            });
            if let Some(vat) = needs.oversized_group_vat {
                return Err(describe_oversized_group(vat, GROUP_BUFFER_FACTOR * self.max_buffer_bytes));
            } else if page.has_advanced {
                self.has_advanced = true;
                page.is_full |=
                    start_time.elapsed() >= MAX_STEP_TIME || self.assembler.byte_count > self.max_buffer_bytes;
            }
            if page.is_full {
                self.is_poll_due = false;
                return Ok(needs);
            } else if !needs.reads.is_empty() || !needs.searches.is_empty() {
                self.read_turns(page, &needs.reads).await?;
                self.search_turns(page, &needs.searches).await?;
                has_read_turns = true;
            } else if std::mem::take(&mut has_read_turns) && !needs.ends.is_empty() {
                self.poll_needed_ends(&needs.ends).await?;
            } else if !std::mem::replace(&mut has_settled, true) {
                self.settle_watermark().await;
            } else {
                return Ok(needs);
            }
        }
    }

    pub(crate) fn with_context<T>(
        &mut self,
        page: &mut PageBuilder,
        call: impl FnOnce(&mut Assembler, &mut Context, &mut Vec<Backlog>) -> T,
    ) -> T {
        let max_group_bytes = GROUP_BUFFER_FACTOR * self.max_buffer_bytes;
        let Self { selection, positions, ends, available_vats, failures, assembler, backlogs, .. } = self;
        let is_available =
            &|vat| !failures.contains_key(&vat) && (available_vats.contains(vat) || !selection.follows(vat));
        call(assembler, &mut Context { selection, positions, ends, page, is_available, max_group_bytes }, backlogs)
    }

    /// Moves the cursor past every transaction that has been acknowledged. It fails unless each followed timeline has a
    /// leader. A follower of all vats also needs each active node. After an error the follower must be dropped.
    pub async fn skip_to_end(&mut self) -> Result<RecordBatch, Error> {
        if self.selection.timelines.as_ref().is_none_or(|listed| !listed.is_empty()) {
            self.check_classes().await?;
            self.skip_to_leader_ends().await?;
            if self.selection.joins_turns() {
                let classes = self.selection.classes.replace(BTreeSet::new());
                self.skip_split_transactions().await?;
                self.selection.classes = classes;
            }
        }
        // Their turns lack the changes.
        self.assembler = Assembler::default();
        Ok(self.finish_page(PageBuilder::new(0, false)))
    }

    async fn skip_to_leader_ends(&mut self) -> Result<(), Error> {
        let timelines = self.selection.list_timelines();
        match self.restore_positions(None).await {
            Err(error) if error.code() == ErrorCode::RecordExpired && timelines.is_none() => {
                self.positions.discard_unlisted_vats();
            }
            result => result?,
        }
        let found = self.client.find_record_end(timelines.as_deref(), DECISION_TIMEOUT).await?;
        self.check_cluster(&found).await?;
        if let Some((node, error)) = found.active_node_failure.filter(|_| timelines.is_none()) {
            return Err(build_outage_error(format!("cannot count the turns of node={node}: {error}")));
        }
        if let Some(&vat) = found.ends.keys().find(|vat| self.positions.unknown_vats.contains(**vat)) {
            return Err(describe_unknown_position(vat));
        }
        let mut ends = Vec::from_iter(found.ends.into_values());
        ends.retain(|end| self.positions.get_exact_turn(end.timeline) != Some(end.last_turn));
        ends.iter().for_each(|end| self.ends.record_end(*end, false));
        let started =
            ends.iter().map(|end| end.timeline).filter(|vat| self.positions.get_last_returned_index(*vat) > 0);
        for vats in Vec::from_iter(started).chunks(LEADER_PAGE_SIZE) {
            self.verify_cursor(vats.into()).await?;
        }
        ends.iter().for_each(|end| self.positions.skip_turns(end.timeline, end.last_turn));
        (self.assembler, self.ends) = Default::default();
        Ok(())
    }

    /// The leaders have answered at different times, so their ends split the transactions of those times. A later watermark
    /// covers all of those.
    async fn skip_split_transactions(&mut self) -> Result<(), Error> {
        let mut progress_time = Instant::now();
        self.is_poll_due = true;
        loop {
            let mut page = PageBuilder::new(usize::MAX, true);
            let needs = self.run_step(&mut page, self.is_poll_due).await?;
            if self.update_completeness() {
                return Ok(());
            } else if page.is_full {
                progress_time = Instant::now();
                continue;
            } else if progress_time.elapsed() >= DECISION_TIMEOUT {
                let unsettled_vat = self.ends.watermark.as_ref().and_then(|watermark| watermark.unsettled_vats.first());
                let vat = unsettled_vat.or(needs.unavailable_vat).or(needs.ends.first().copied()).unwrap_or_default();
                let cause = format!("its transactions have not finished within timeout={DECISION_TIMEOUT:?}");
                let error =
                    self.uncovered_vat.map_or_else(|| describe_unknown_end(vat, &cause), describe_missing_leader);
                return Err(self.failures.pop_first().map_or(error, |(_, failure)| failure));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe_oversized_group(vat: TimelineId, max_group_bytes: usize) -> Error {
    refuse_request(format!(
        "timeline={vat} and others have applied transactions in opposite orders, and the turns that must share a page \
         exceed max_group_bytes={max_group_bytes}; continue from the same cursor with whole_transactions or index_order \
         set to false"
    ))
}

fn describe_unknown_position(vat: TimelineId) -> Error {
    describe_unknown_end(
        vat,
        "the cursor does not list it, and its position needs a leader and the nodes with its turns",
    )
}
