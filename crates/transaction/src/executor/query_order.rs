//! Obtains the proof of a [`crate::read_order`] before a verdict leaves that no commit validates.
//!
//! Without a proof, the transaction validates its reads, and if that fails, starts again on a new snapshot. Cells that change
//! constantly on several nodes would fail every validation. So it then reserves its ranges first, and releases them as soon as it
//! has all, together with its new contacts. The reservations only let the proof succeed, and are no part of it.
//!
//! Those cells can lead it to other rows in each snapshot, which it has not reserved. So in the end it holds its reservations
//! until it has validated, as a call does.

use std::{sync::Arc, time::Duration};

use vatline_model::{Lane, TimelineId};

use super::{
    Executor, Transaction,
    round::{PendingFetch, Round, fetch_lock_set},
    snapshot_reads::{SnapshotRead, SnapshotStep},
    stages::Completion,
};
use crate::{
    cells::{Footprint, Footprints, MAX_FETCH_COST, Needs},
    context::Context,
    read_order::ValidationRequest,
    timeouts::Timeouts,
    wire::FetchMode,
};

/// The restarts of an inline execution that take no reservation.
const MAX_OPTIMISTIC_RESTART_COUNT: u32 = 2;
/// The restarts that release their reservations before they execute.
const MAX_RELEASING_RESTART_COUNT: u32 = 2;

impl SnapshotRead {
    pub fn is_holding_reservations(&self) -> bool {
        self.reserving_restart_count > MAX_RELEASING_RESTART_COUNT
    }

    pub fn is_ordered(&self) -> bool {
        self.order.is_proven(self.snapshot.get_timestamp())
    }

    pub fn is_reserving(&self) -> bool {
        matches!(self.step, SnapshotStep::Restarting(_))
    }

    /// Returns how long it may keep writers out of some timelines while it waits for the locks of another.
    pub fn get_reservation_timeout(&self, timeouts: &Timeouts) -> Duration {
        timeouts.poll_interval * self.restart_count
    }
}

impl Transaction {
    /// Takes in the validation of `pending`, or returns `pending` to `round` if it needs another answer.
    pub(super) fn review_validation(&mut self, round: &mut Round, timeline: TimelineId, mut pending: PendingFetch) {
        match pending.follower_check.take_validation().zip(self.reads.snapshot_read.as_mut()) {
            Some((validation, read)) => read.order.record_validation(timeline, *validation),
            None => round.restore_pending(timeline, pending),
        }
    }

    /// Returns true if `completion`, which no commit validates, comes from a snapshot whose order is not proven.
    pub(super) fn needs_order_proof(&self, completion: &Completion) -> bool {
        // Reservations for each call that needs a lost timeline would delay the calls that do not.
        !completion.is_unavailable() && self.reads.snapshot_read.as_ref().is_some_and(|read| !read.is_ordered())
    }
}

impl Executor {
    /// `workspace` is empty if the cells that led to `verdict` are unknown.
    pub(super) fn start_validation(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        Completion { verdict, workspace, .. }: Completion,
    ) {
        transaction.reads.round += 1;
        let read = transaction.reads.snapshot_read.as_mut().expect("only a snapshot is validated");
        let mut footprints: Footprints = if (1..=MAX_FETCH_COST).contains(&workspace.compute_step_cost()) {
            workspace.into_unversioned_footprints().map(|(timeline, reads)| (timeline, Arc::new(reads))).collect()
        } else {
            read.order.create_range_reads()
        };
        read.order.retain_timelines(|timeline| footprints.contains_key(timeline));
        // Any other timeline can only show that its changes were to unread cells, and is usually a busy one.
        if read.restart_count < MAX_OPTIMISTIC_RESTART_COUNT {
            let early_contacts = read.order.list_early_contacts();
            footprints.retain(|timeline, _| early_contacts.contains(timeline));
        }
        read.step = SnapshotStep::Validating(verdict);
        let mut round = Round::new(context.host, &self.fetch_window, footprints.len());
        for (timeline, reads) in footprints {
            let known_clock = read.order.get_known_clock(context.services.router.choose_node(context.host, timeline));
            // The way through a hub's relay is no shorter than that through the leader.
            let follower = read.order.get_follower(timeline).filter(|follower| {
                transaction.lane == Lane::Inline && !context.services.router.relays.is_hub(follower.node)
            });
            let request = ValidationRequest { timestamp: read.snapshot.get_timestamp(), known_clock, reads, follower };
            let mode = FetchMode::Validate(Box::new(request));
            let fetch = fetch_lock_set(transaction.id, transaction.reads.round, &Footprint::default(), mode);
            round.send(context.services, context.host, timeline, fetch, false);
        }
        self.continue_round(context, transaction, round);
    }

    /// Continues after a round of validations or reservations. Returns the transaction if its last round was neither.
    pub(super) fn continue_ordering(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
    ) -> Option<Box<Transaction>> {
        let lacks_confirmation = transaction.lacks_confirmation(context.host);
        let has_reserved_once = transaction.reservations.get_round_count() == 1;
        let Some(read) = transaction.reads.get_active_snapshot() else { return Some(transaction) };
        match std::mem::take(&mut read.step) {
            SnapshotStep::Validating(verdict) if read.is_ordered() => {
                self.submit(context, transaction, Completion::without_reads(verdict))
            }
            SnapshotStep::Validating(_) => self.restart_query(context, transaction),
            SnapshotStep::Confirming(verdict) if !lacks_confirmation => {
                self.submit(context, transaction, Completion::without_reads(verdict))
            }
            SnapshotStep::Confirming(_) => {
                read.has_failed_confirmation = true;
                self.restart_query(context, transaction)
            }
            // One timeline can answer before it applies a commit for which another has waited. A second round gets later clock readings.
            step @ SnapshotStep::Restarting(_) if has_reserved_once => {
                read.step = step;
                let footprints = read.order.create_range_reads();
                self.reserve(context, transaction, &footprints);
            }
            SnapshotStep::Restarting(needs) => {
                if !read.is_holding_reservations() {
                    self.release_reservations(context, &mut transaction);
                }
                self.fetch(context, transaction, needs);
            }
            SnapshotStep::Reading | SnapshotStep::Submitted => return Some(transaction),
        }
        None
    }

    fn restart_query(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        context.services.counters.query_restarts_total += 1;
        let mut needs = Needs { is_partial: true, ..Needs::default() };
        needs.add_contents(&transaction.reads.cache.remove_timelines(|_| true), false);
        transaction.invalidate_reads();
        transaction.forced_failure = None;
        let read = transaction.reads.snapshot_read.as_mut().expect("only a snapshot is validated");
        (read.snapshot, read.confirmations) = Default::default();
        read.uncontacted_timelines = read.order.remove_contacts();
        read.step = SnapshotStep::Restarting(needs);
        read.has_deferred_hot_rows = true;
        read.restart_count += 1;
        if transaction.lane == Lane::Inline && read.restart_count <= MAX_OPTIMISTIC_RESTART_COUNT {
            return self.resume(context, transaction);
        }
        read.reserving_restart_count += 1;
        let footprints = read.order.create_range_reads();
        self.reserve(context, transaction, &footprints);
    }
}
