//! The in-memory locks that a transaction takes after a conflict, so that its next attempt succeeds.

mod growth;
mod renewals;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use vatline_model::{Lane, RowAddress, TimelineId};

use super::{
    Executor, Transaction,
    round::{Round, fetch_lock_set},
};
use crate::{
    cells::{Footprint, Footprints, MAX_FETCH_COST, get_channel_lock_key},
    context::Context,
    wire::{FetchMode, Request},
};

#[derive(Debug, Default)]
pub(super) struct Reservations {
    /// The timelines where the transaction may hold one. Sorted.
    timelines: Vec<TimelineId>,
    /// The number of consecutive rounds, with no release between them.
    round_count: u32,
    /// Those of the latest round.
    lock_sets: Footprints,
    /// Rows whose counters are reserved exclusively, because an addition was refused.
    exact_rows: BTreeSet<RowAddress>,
    /// See [`growth`].
    has_changing_keys: bool,
    has_renewal_timer: bool,
    /// Until then, they are renewed also while the transaction waits.
    extension_end: Duration,
    /// See [`Executor::renew_expired_round`].
    has_expired: bool,
}

impl Reservations {
    pub fn is_empty(&self) -> bool {
        self.timelines.is_empty()
    }

    /// Returns the number of rounds since the last release.
    pub fn get_round_count(&self) -> u32 {
        if self.is_empty() { 0 } else { self.round_count }
    }

    pub fn add_exact_rows(&mut self, addresses: impl Iterator<Item = RowAddress>) {
        self.exact_rows.extend(addresses);
    }

    pub fn has_exact_rows(&self) -> bool {
        !self.exact_rows.is_empty()
    }

    pub fn is_exact(&self, address: &RowAddress) -> bool {
        self.exact_rows.contains(address)
    }

    /// Forgets the reservations that need no release, because a commit has ended them.
    pub fn retain_timelines(&mut self, is_held: impl FnMut(&TimelineId) -> bool) {
        self.timelines.retain(is_held);
    }

    fn create_lock_set(&self, timeline: TimelineId, footprint: &Footprint) -> Footprint {
        // The whole lock set of a large footprint is built in one step, so its first retry locks only the refused rows.
        if self.is_empty() && footprint.rows.len() > MAX_FETCH_COST {
            let refused = self.exact_rows.iter().filter(|address| address.timeline == timeline);
            let lock_row =
                |RowAddress { key, .. }: &RowAddress| Some((key.clone(), footprint.get_row(key)?.to_lock_set(true)));
            Footprint { rows: refused.filter_map(lock_row).collect(), ..Footprint::default() }
        } else {
            footprint.to_lock_set(|key| self.is_exact(&RowAddress { timeline, key: key.clone() }))
        }
    }
}

impl Executor {
    /// Fetches the rows of `footprints` again, and holds their locks until the next attempt.
    pub(super) fn reserve(&mut self, context: &mut Context, transaction: Box<Transaction>, footprints: &Footprints) {
        let Some(mut transaction) = self.acquire_locks(context, transaction, footprints) else { return };
        transaction.reads.round += 1;
        transaction.reservations.round_count = transaction.reservations.get_round_count() + 1;
        // A pending commit outlasts its rows, because its next attempt validates them.
        transaction.reads.invalidate();
        transaction.job.mark_stale();
        let is_background = transaction.lane == Lane::Background;
        let needs_extension = is_background || transaction.reservations.has_expired;
        let is_long =
            transaction.reads.get_active_snapshot().map_or(needs_extension, |read| read.is_holding_reservations());
        let extension = if is_long { transaction.extend_reservations(context) } else { Duration::ZERO };
        let (call, can_join_stream) = (transaction.as_call(), transaction.can_join_stream());
        // Unrelated objects share a channel, and must not wait for a long execution. See `retry_commit`.
        let omits_channels = is_background && call.is_none_or(|call| call.pending_commit.is_none());
        let last_submission = call.and_then(|call| call.stream_history.last_submission.as_ref());
        let stream = last_submission.map(|last| &last.stream).or_else(|| self.get_blocking_stream(&transaction));
        let stream = stream.filter(|_| can_join_stream);
        let mut round = Round::new(context.host, &self.fetch_window, footprints.len());
        let mut lock_sets = Footprints::new();
        for (&timeline, footprint) in footprints {
            let mut lock_set = transaction.reservations.create_lock_set(timeline, footprint);
            if omits_channels {
                lock_set.rows.retain(|(key, _)| *key != get_channel_lock_key());
            }
            let lock_set = Arc::new(lock_set);
            lock_sets.insert(timeline, lock_set.clone());
            let mode = FetchMode::Reserve {
                priority: transaction.priority,
                lock_set: lock_set.clone(),
                duration_ms: extension.as_millis() as u32,
                is_alone: !can_join_stream,
                is_holding_thread: false,
                stream: stream.cloned(),
            };
            let fetch = fetch_lock_set(transaction.id, transaction.reads.round, &lock_set, mode);
            round.send(context.services, context.host, timeline, fetch, false);
        }
        transaction.record_lock_sets(lock_sets);
        let timelines = &mut transaction.reservations.timelines;
        timelines.extend(footprints.keys());
        timelines.sort_unstable();
        timelines.dedup();
        self.continue_round(context, transaction, round);
    }

    pub(super) fn release_reservations(&mut self, context: &mut Context, transaction: &mut Transaction) {
        transaction.release_position(context);
        for timeline in transaction.reservations.timelines.drain(..) {
            let request = Request::Release { priority: transaction.priority, round: transaction.reads.round };
            context.services.router.send_request(context.host, timeline, request, false);
        }
    }
}
