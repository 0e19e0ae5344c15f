//! Builds one page of a timeline's turns from runs that may overlap or have gaps.
//!
//! A run can also be from a history that a rollback has discarded. So the page returns or skips a turn only if
//! [`PageRequest::count_common_turns`] shows that the run's history equals the leader's up to there.

use std::{ops::ControlFlow, sync::Arc};

use vatline_backup::archive::ArchivedRuns;
use vatline_model::{
    TimelineId, Timestamp, TurnEffect,
    admin::{
        record::{PageRequest, RecordPage, TextPosition, TurnFilter, TurnId, TurnPosition},
        replication::ChainPosition,
    },
    split_turn_time,
};
use vatline_replication::{HistoryRun, RecentHistory};

use crate::{
    ClassNames, LineCache, RecordStore,
    description::{describe_turn, format_transaction},
    run::{CallSelector, IndexedTurn, TurnRun},
};

/// A page ends with the turn that reaches this much JSON.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// A turn with more JSON is sent in parts of this size. Escaping at most doubles a part, so it fits in a frame.
const MAX_PART_BYTES: usize = vatline_model::client::MAX_FRAME_BYTES / 4;
/// Releases 0.2.0 and 0.3.0 truncated the details of a turn at this size.
const LEGACY_MAX_DETAIL_BYTES: usize = 8 << 20;
/// Bounds the time of a page whose filter selects few turns.
const MAX_SCANNED_BYTES: usize = 16 << 20;

pub struct PageReader<'a> {
    request: &'a PageRequest,
    /// What the id of the filter names, if it has one.
    calls: Option<&'a dyn CallSelector>,
    class_names: &'a ClassNames,
    line_cache: Arc<LineCache>,
    /// The page ends before a turn with an unknown class. A bundle names all classes of earlier ones, so a later one has it.
    lacks_deploy: bool,
    /// The page ends before a turn that needs parts, or has only a part.
    has_found_large_turn: bool,
    /// The history of the node's replica equals the requested one up to this turn.
    replica_common_count: u64,
    page: RecordPage,
    scanned_bytes: usize,
}

/// Returns the root turns in `history` of `calls`.
pub fn find_calls_in_history(
    timeline: TimelineId,
    history: &HistoryRun,
    calls: &dyn CallSelector,
) -> Vec<TurnPosition> {
    TurnRun::split_history(timeline, history).flat_map(|run| run.find_calls(calls)).collect()
}

impl<'a> PageReader<'a> {
    pub fn new(request: &'a PageRequest, calls: Option<&'a dyn CallSelector>, class_names: &'a ClassNames) -> Self {
        let page = RecordPage { next_index: request.from_index.max(1), ..RecordPage::default() };
        Self {
            request,
            calls,
            class_names,
            line_cache: Arc::default(),
            lacks_deploy: false,
            has_found_large_turn: false,
            replica_common_count: 0,
            page,
            scanned_bytes: 0,
        }
    }

    /// The readers of consecutive parts of a turn should share `line_cache`.
    pub fn with_line_cache(self, line_cache: Arc<LineCache>) -> Self {
        Self { line_cache, ..self }
    }

    /// Declares that the node's replica has the last turn of [`PageRequest::epoch_ends`]. Its runs then need no turn to prove that.
    pub fn with_verified_replica(self, last_turn: TurnId) -> Self {
        Self { replica_common_count: last_turn.index, ..self }
    }

    /// `detached_runs` are those of earlier replicas on this node. They and `recent` must have been copied before this call,
    /// so that `store` has whatever left the memory earlier.
    pub fn read_node(&mut self, store: &RecordStore, detached_runs: &[HistoryRun], recent: Option<&RecentHistory>) {
        self.page.replica = recent.map(|recent| recent.progress);
        if let Some(RecentHistory { open_run, .. }) = recent
            && self.advance_to_history(open_run, self.replica_common_count).is_continue()
        {
            return self.read_history(open_run);
        }
        let _ = self.read_store(store);
        detached_runs.iter().for_each(|run| self.read_history(run));
        let runs: Vec<_> =
            recent.iter().flat_map(|recent| recent.sealed_runs.iter().chain([&recent.open_run])).collect();
        for (position, run) in runs.iter().enumerate() {
            if runs.get(position + 1).is_none_or(|next| next.get_start().turn_count >= self.page.next_index)
                && self.advance_to_history(run, self.replica_common_count).is_continue()
            {
                self.read_history(run);
            }
        }
    }

    pub fn read_archived_runs(&mut self, ArchivedRuns { from_index, runs }: &ArchivedRuns) {
        self.page.next_index = self.page.next_index.max(*from_index);
        runs.iter().for_each(|run| self.read_history(run));
    }

    pub fn read_history(&mut self, history: &HistoryRun) {
        if self.advance_to_history(history, 0).is_continue()
            && history.get_start().turn_count + history.count_turns() >= self.page.next_index
        {
            let _ = TurnRun::split_history(self.request.timeline, history).try_for_each(|run| self.read_run(&run));
        }
    }

    /// Returns true if no source so far has the first requested turn, and it may exist.
    pub fn lacks_first_turn(&self) -> bool {
        let RecordPage { next_index, replica, .. } = self.page;
        next_index <= self.request.from_index && replica.is_none_or(|replica| replica.turn_count >= next_index)
    }

    pub fn into_page(mut self) -> anyhow::Result<RecordPage> {
        let index = self.page.next_index;
        anyhow::ensure!(
            !self.lacks_deploy || index > self.request.from_index,
            "the node has not loaded the deploy of turn index={index}"
        );
        self.page.resumes_after.take_if(|start| start.turn_count < index || self.request.is_beyond_epochs(index));
        Ok(self.page)
    }

    fn get_since(&self) -> Timestamp {
        self.request.filter.get_since()
    }

    fn check_limits(&self) -> ControlFlow<()> {
        let is_full = self.lacks_deploy
            || self.has_found_large_turn
            || self.page.turns.len() >= self.request.limit.max(1)
            || self.page.byte_count >= MAX_PAGE_BYTES
            || self.scanned_bytes >= MAX_SCANNED_BYTES;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Skips the turns up to `last_index` of a history that equals the requested one up to `common_count`.
    fn skip_turns(&mut self, last_index: u64, common_count: u64) {
        let last_index = if self.request.epoch_ends.is_some() { last_index.min(common_count) } else { last_index };
        self.page.next_index = self.page.next_index.max(last_index + 1);
    }

    fn advance_to_history(&mut self, history: &HistoryRun, known_common_count: u64) -> ControlFlow<()> {
        let common_count = self.request.count_common_turns(history.iter_entry_ends().next().unwrap_or_default());
        self.advance_to(history.get_start(), history.get_start_clock(), common_count.max(known_common_count))
    }

    /// Breaks unless the page can continue with a run that begins at `start`.
    fn advance_to(&mut self, start: ChainPosition, start_clock: Timestamp, common_count: u64) -> ControlFlow<()> {
        self.check_limits()?;
        if start_clock < self.get_since() {
            self.skip_turns(start.turn_count, common_count);
        }
        let RecordPage { next_index, resumes_after, .. } = &mut self.page;
        if start.turn_count < *next_index {
            return ControlFlow::Continue(());
        }
        if resumes_after.is_none_or(|known| !(*next_index..=start.turn_count).contains(&known.turn_count)) {
            *resumes_after = Some(start);
        }
        ControlFlow::Break(())
    }

    fn read_store(&mut self, store: &RecordStore) -> ControlFlow<()> {
        let (request, extents) = (self.request, store.list_extents(self.request));
        for (_, extent) in extents.iter().filter(|(_, extent)| extent.start_clock < request.filter.get_since()) {
            self.skip_turns(extent.first_index - 1, request.count_common_turns(extent.get_last_turn()));
        }
        for (segment, extent) in extents {
            self.check_limits()?;
            if extent.first_index <= self.page.next_index
                && !request.filter.overlaps_period(extent.earliest, extent.latest)
            {
                self.skip_turns(extent.last_index, request.count_common_turns(extent.get_last_turn()));
            }
            if extent.last_index >= self.page.next_index
                && let Some(run) = store.read_run(segment, &extent)
            {
                self.read_run(&run)?;
                // The whole block was decompressed.
                self.scanned_bytes += crate::run::RUN_BYTES;
            }
        }
        ControlFlow::Continue(())
    }

    fn read_run(&mut self, run: &TurnRun) -> ControlFlow<()> {
        let first_turn = run.iter_turns().next().map(|turn| turn.get_id()).unwrap_or_default();
        self.advance_to(run.get_start(), run.start_clock, self.request.count_common_turns(first_turn))?;
        let (first_index, request) = (self.page.next_index, self.request);
        let is_committed = |turn: &IndexedTurn| request.allows_turn(turn.get_id());
        for turn in run.iter_turns().filter(|turn| turn.index >= first_index).take_while(is_committed) {
            self.check_limits()?;
            if self.is_selected(&turn) {
                self.lacks_deploy = !self.class_names.has_all_classes(&turn);
                self.check_limits()?;
                self.add_turn(&turn)?;
            }
            self.page.next_index = turn.index + 1;
            self.scanned_bytes += size_of::<IndexedTurn>() + turn.view.get_details().len();
        }
        ControlFlow::Continue(())
    }

    /// Breaks if `turn` is left to the next page.
    fn add_turn(&mut self, turn: &IndexedTurn) -> ControlFlow<()> {
        let mut builder = describe_turn(turn, self.class_names);
        self.request.classes.iter().for_each(|classes| builder.retain_classes(classes));
        if self.request.part_start == TextPosition::default()
            && let Some((description, byte_count)) = builder.build_turn(MAX_PART_BYTES)
        {
            self.page.turns.push(description);
            self.page.byte_count += byte_count;
            return ControlFlow::Continue(());
        }
        self.has_found_large_turn = true;
        if !self.page.turns.is_empty() {
            return ControlFlow::Break(());
        }
        self.page.turn_part = Some(builder.build_part(self.request.part_start, MAX_PART_BYTES, &self.line_cache));
        ControlFlow::Continue(())
    }

    fn is_selected(&self, turn: &IndexedTurn) -> bool {
        let (filter @ TurnFilter { object, transaction, .. }, view) = (&self.request.filter, turn.view);
        let concerns_object = |expected| {
            let is_change = |effect| matches!(effect, TurnEffect::Object { object, .. } if object == expected);
            // Release 0.1.0 named no changed objects, and 0.2.0, which wrote no time, no further ones in a full turn.
            let details = view.get_details();
            let may_lack_objects = (details.is_empty() && view.get_error().is_none())
                || (details.len() > LEGACY_MAX_DETAIL_BYTES && split_turn_time(details).0.is_none());
            (view.root == turn.timeline && view.object == expected)
                || may_lack_objects
                || view.decode_details().1.any(is_change)
        };
        filter.overlaps_period(view.get_time(), view.get_time())
            && (!filter.is_since_clock || filter.get_since() <= view.timestamp)
            && object.is_none_or(concerns_object)
            && self.calls.is_none_or(|calls| turn.is_root_of(calls))
            && transaction.as_ref().is_none_or(|expected| *expected == format_transaction(turn))
    }
}
