//! How a root finds the locks of a call whose hot values select its rows. The sequencer predicts the rows on which the call
//! will run, and can give it a position in the stream that makes them come true.
//!
//! # Invariants
//! - Later calls depend on a position, so its call neither waits for a permit nor expires.
//! - A call that does anything but prepare its prediction releases its position.

use std::{collections::BTreeMap, sync::Arc};

use vatline_commit::{AttemptId, stream::Stream};
use vatline_model::{Execution, Lane, Row, RowAddress, TimelineId};

use super::{Executor, Phase, Transaction};
use crate::{
    cells::{Footprints, Workspace},
    context::Context,
    router::Health,
    stream::{PositionNeed, Prediction, StreamChoice, Widening},
    wire::{Request, SequencerRequest},
};

/// The position that a sequencer has given to an attempt.
#[derive(Debug)]
pub(super) struct HeldPosition {
    pub stream: Arc<Stream>,
    pub attempt: AttemptId,
}

impl Transaction {
    pub(super) fn get_position(&self) -> Option<&HeldPosition> {
        self.as_call()?.stream_history.position.as_deref()
    }

    pub(super) fn release_position(&mut self, context: &mut Context) {
        if let Some(position) = self.as_call_mut().and_then(|call| call.stream_history.position.take()) {
            let request = SequencerRequest::ReleasePosition { priority: self.priority, attempt: position.attempt };
            context.services.router.send_request(
                context.host,
                position.stream.sequencer,
                Request::Sequencer(request),
                false,
            );
        }
    }

    /// Returns true if it still prepares its prediction in `phase`.
    pub(super) fn can_keep_position(&self, phase: &Phase) -> bool {
        self.reads.is_uncovered
            && self.lane == Lane::Inline
            && matches!(phase, Phase::Ready | Phase::Loading | Phase::Fetching(_) | Phase::Streaming(_))
    }
}

impl Executor {
    /// Asks the sequencer for a prediction if the root's own, in `workspace`, is of no use. Otherwise it returns the call.
    ///
    /// That is so if its method selects objects by hot values. It is also so after several fetches from the sequencer,
    /// because a search from an outdated copy of a hot row, such as that for a free item, never catches up with the stream.
    pub(super) fn request_prediction(
        &mut self,
        context: &mut Context,
        mut call: Box<Transaction>,
        execution: &Execution,
        workspace: &Workspace,
    ) -> Option<Box<Transaction>> {
        let is_selecting = self.hot_hints.is_method_selecting(context.host.now, &call.invocation.method);
        let is_searching = *execution == Execution::Incomplete
            && 2 * call.reads.incomplete_count >= context.services.settings.max_inline_rounds;
        if !(is_selecting || is_searching)
            || !matches!(execution, Execution::Returned(_) | Execution::Failed(_) | Execution::Incomplete)
            || !call.can_join_stream()
            || call.reads.is_uncovered
            || call.expect_call().stream_history.is_unpredictable
        {
            return Some(call);
        }
        let mut choice = StreamChoice::default();
        let rows = workspace.iter_row_footprints();
        rows.filter_map(|(address, row)| self.find_row_stream(context, address, row))
            .for_each(|row| choice.add_row(row));
        let Some((stream, ranks)) = choice.stream.cloned().zip(Some(choice.ranks)) else { return Some(call) };
        if !(is_selecting || workspace.needs.blocking_timeline == Some(stream.sequencer))
            || context.services.router.check_health(context.host, stream.sequencer) != Health::Healthy
        {
            return Some(call);
        }
        let mut call = self.acquire_leaders(context, call, [stream.sequencer].into_iter())?;
        let mut copies = workspace.list_inputs();
        let is_guessed = |address: &RowAddress| workspace.guessed_objects.iter().any(|(other, _)| other == address);
        copies.retain(|(address, _)| address.timeline != stream.sequencer && !is_guessed(address));
        if is_selecting {
            let used = workspace.iter_row_footprints().filter(|(_, row)| !row.is_empty()).map(|(address, _)| address);
            let needed = workspace.needs.rows.iter().filter(|(_, is_needed)| **is_needed).map(|(address, _)| address);
            call.expect_call().stream_history.unordered_rows = used.chain(needed).cloned().collect();
        }
        let position_need = if is_selecting { PositionNeed::Always } else { PositionNeed::AfterOthers };
        self.submit_copies(context, call, (stream, ranks), copies, position_need);
        None
    }

    /// Executes the transaction on the rows that `sequencer` has predicted, after an attempt with `footprints`.
    pub(super) fn predict_again(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        footprints: &Footprints,
        sequencer: TimelineId,
        Prediction { rows, scans, .. }: Prediction,
    ) {
        if rows.is_empty() {
            transaction.expect_call().stream_history.is_unpredictable = true;
            return self.resume(context, transaction);
        }
        let mut pinned_rows = BTreeMap::new();
        for (address, row) in rows {
            let locked = footprints.get(&address.timeline).and_then(|footprint| footprint.get_row(&address.key));
            let row = match locked.filter(|locked| address.timeline != sequencer && !locked.is_read_whole) {
                None => row,
                // The sequencer has only the locked columns.
                Some(locked) => {
                    let local = context
                        .leaders
                        .contains_key(&address.timeline)
                        .then(|| context.host.timelines.read_row(address.timeline, &address.key));
                    let copy = local.or_else(|| transaction.reads.cache.rows.get(&address).cloned());
                    let Some(copy) = copy.or_else(|| self.hot_hints.get_copy(context.host.now, &address)) else {
                        continue;
                    };
                    copy.with_changes(locked.cells.iter().map(|cell| (&cell.column[..], row.get_column(&cell.column))))
                }
            };
            self.hot_hints.update_copy(&address, &row);
            pinned_rows.insert(address, row);
        }
        transaction.invalidate_reads();
        (transaction.reads.pinned_rows, transaction.reads.is_uncovered) = (pinned_rows, true);
        scans.into_iter().for_each(|(scan, rows)| transaction.reads.cache.insert_scan(sequencer, scan, rows));
        self.resume(context, transaction);
    }

    /// Learns from the difference between `footprints` and the call's earlier prediction what the hot values of its
    /// method decide. Applies that to `footprints`, which were predicted on `inputs`.
    pub(super) fn widen_locks(
        &mut self,
        context: &Context,
        transaction: &mut Transaction,
        footprints: &mut Footprints,
        inputs: &[(RowAddress, Row)],
    ) -> Widening {
        let (hints, now, is_corrected) = (&mut self.hot_hints, context.host.now, transaction.reads.is_uncovered);
        let mut widening = hints.get_widening(now, &transaction.invocation.method);
        let history = &mut transaction.expect_call().stream_history;
        let unordered_rows = std::mem::take(&mut history.unordered_rows);
        let previous = history.last_submission.as_ref().filter(|_| is_corrected);
        if let Some(previous) = previous {
            widening.compare_locks(footprints, inputs, previous, history.range_row_count);
            if !unordered_rows.is_empty() {
                let is_used = |RowAddress { timeline, key }: &RowAddress| {
                    footprints.get(timeline).is_some_and(|footprint| footprint.get_row(key).is_some())
                };
                widening.record_selection(!unordered_rows.iter().all(is_used));
            }
        }
        let has_learned = previous.is_some();
        history.range_row_count = widening.range_row_count;
        if has_learned {
            hints.set_widening(now, &transaction.invocation.method, widening.clone());
        }
        if !widening.counter_columns.is_empty() || transaction.reservations.has_exact_rows() {
            for (&timeline, footprint) in footprints {
                for (key, row) in &mut Arc::make_mut(footprint).rows {
                    let is_exact = transaction.reservations.is_exact(&RowAddress { timeline, key: key.clone() });
                    row.lock_counters(|column| is_exact || widening.counter_columns.contains(column));
                }
            }
        }
        widening
    }
}
