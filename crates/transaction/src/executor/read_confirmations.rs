//! Holds back the verdict of a query until the leaders that have sent its rows are confirmed.
//!
//! A leader that needs a confirmation for a snapshot read can send the rows first, and [`FetchResult::Confirmed`] later.
//! The query meanwhile executes, fetches and validates. Those rows may be stale or torn, so no result or failure leaves earlier.
//!
//! [`FetchResult::Confirmed`]: crate::wire::FetchResult::Confirmed

use std::collections::BTreeMap;

use vatline_model::{Epoch, TimelineId, Timestamp};

use super::{
    Executor, Transaction,
    round::{Round, fetch_lock_set},
    snapshot_reads::SnapshotStep,
};
use crate::{Host, cells::Footprint, context::Context, outcomes::Verdict, wire::FetchMode};

#[derive(Debug, Default)]
struct Fences {
    required: Timestamp,
    /// It can arrive before the rows.
    confirmed: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct ReadConfirmations(BTreeMap<(TimelineId, Epoch), Fences>);

impl ReadConfirmations {
    pub fn require_fence(&mut self, timeline: TimelineId, epoch: Epoch, fence: Timestamp) {
        let fences = self.0.entry((timeline, epoch)).or_default();
        fences.required = fences.required.max(fence);
    }

    pub fn record_confirmation(&mut self, timeline: TimelineId, epoch: Epoch, fence: Timestamp) {
        let fences = self.0.entry((timeline, epoch)).or_default();
        fences.confirmed = fences.confirmed.max(fence);
    }

    pub fn is_confirmed(&self, timeline: TimelineId) -> bool {
        let mut epochs = self.0.range((timeline, Epoch(0))..=(timeline, Epoch(u64::MAX)));
        epochs.all(|(_, fences)| fences.required <= fences.confirmed)
    }

    fn iter_unconfirmed_timelines(&self) -> impl Iterator<Item = TimelineId> {
        self.0.iter().filter(|(_, fences)| fences.confirmed < fences.required).map(|(&(timeline, _), _)| timeline)
    }
}

impl Transaction {
    /// Returns true if it has read unconfirmed rows and may not answer with them, or not yet.
    pub(super) fn lacks_confirmation(&self, host: &Host) -> bool {
        let confirmations = self.reads.snapshot_read.as_ref().map(|read| &read.confirmations);
        // A confirmation can be the first news of a deploy that has returned before the query began.
        confirmations.filter(|confirmations| !confirmations.0.is_empty()).is_some_and(|confirmations| {
            confirmations.iter_unconfirmed_timelines().next().is_some() || self.is_execution_outdated(host)
        })
    }
}

impl Executor {
    /// Starts a round that sends its requests only if the confirmations are late.
    pub(super) fn await_confirmations(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        verdict: Verdict,
    ) {
        transaction.reads.round += 1;
        let read = transaction.reads.snapshot_read.as_mut().expect("only a snapshot is confirmed");
        read.step = SnapshotStep::Confirming(verdict);
        let mut round = Round::new(context.host, &self.fetch_window, 0);
        for timeline in read.confirmations.iter_unconfirmed_timelines() {
            let fetch =
                fetch_lock_set(transaction.id, transaction.reads.round, &Footprint::default(), FetchMode::Confirm);
            round.await_reply(timeline, fetch);
        }
        self.continue_round(context, transaction, round);
    }
}
