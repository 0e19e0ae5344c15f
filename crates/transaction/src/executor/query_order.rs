//! Obtains the proof of a [`crate::read_order`] before a verdict leaves that no commit validates.
//!
//! Without a proof, the transaction validates its reads, and if that fails, starts again on a new snapshot. Cells that change
//! constantly on several nodes would fail every validation. So it then reserves its ranges first, and releases them as soon as it
//! has all, together with its new contacts. The reservations only let the proof succeed, and are no part of it.
//!
//! Those cells can lead it to other rows in each snapshot, which it has not reserved. So in the end it holds its reservations
//! until it has validated, as a call does.

use std::{sync::Arc, time::Duration};

use vatline_model::Lane;

use super::{
    Executor, Transaction,
    queries::{Query, QueryStep},
    round::{Round, fetch_lock_set},
};
use crate::{
    cells::{Footprint, Footprints, MAX_FETCH_COST, Needs, Workspace},
    context::Context,
    leader::Freshness,
    outcomes::Verdict,
    read_order::ValidationRequest,
    timeouts::Timeouts,
    wire::FetchMode,
};

/// The restarts of an inline execution that take no reservation.
const MAX_OPTIMISTIC_RESTART_COUNT: u32 = 2;
/// The restarts that release their reservations before they execute.
const MAX_RELEASING_RESTART_COUNT: u32 = 2;

impl Query {
    pub fn is_holding_reservations(&self) -> bool {
        self.reserving_restart_count > MAX_RELEASING_RESTART_COUNT
    }

    pub fn is_ordered(&self) -> bool {
        self.order.is_proven(self.snapshot.get_timestamp())
    }

    pub fn is_reserving(&self) -> bool {
        matches!(self.step, QueryStep::Restarting(_))
    }

    /// Returns how long it may keep writers out of some timelines while it waits for the locks of another.
    pub fn get_reservation_timeout(&self, timeouts: &Timeouts) -> Duration {
        timeouts.poll_interval * self.restart_count
    }
}

impl Executor {
    /// `workspace` is empty if the cells that led to `verdict` are unknown.
    pub(super) fn start_validation(
        &mut self,
        context: &mut Context,
        mut transaction: Box<Transaction>,
        workspace: Workspace,
        verdict: Verdict,
    ) {
        transaction.round += 1;
        let query = transaction.query.as_mut().expect("only a snapshot is validated");
        let mut footprints: Footprints = if (1..=MAX_FETCH_COST).contains(&workspace.compute_step_cost()) {
            workspace.into_unversioned_footprints().map(|(timeline, reads)| (timeline, Arc::new(reads))).collect()
        } else {
            query.order.create_range_reads()
        };
        query.order.retain_timelines(|timeline| footprints.contains_key(timeline));
        // Any other timeline can only show that its changes were to unread cells, and is usually a busy one.
        if query.restart_count < MAX_OPTIMISTIC_RESTART_COUNT {
            let early_contacts = query.order.list_early_contacts();
            footprints.retain(|timeline, _| early_contacts.contains(timeline));
        }
        query.step = QueryStep::Validating(verdict);
        let mut round = Round::new(context.host, &self.fetch_window, footprints.len());
        for (timeline, reads) in footprints {
            let known_clock = query.order.get_known_clock(context.services.router.choose_node(context.host, timeline));
            let request = ValidationRequest { timestamp: query.snapshot.get_timestamp(), known_clock, reads };
            let mode = FetchMode::Validate(Box::new(request));
            let fetch = fetch_lock_set(transaction.id, transaction.round, &Footprint::default(), mode);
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
        let has_reserved_once = !transaction.reserved.is_empty() && transaction.reservation_count == 1;
        let Some(query) = transaction.get_active_query() else { return Some(transaction) };
        match std::mem::take(&mut query.step) {
            QueryStep::Validating(verdict) if query.is_ordered() => {
                self.submit(context, transaction, Workspace::default(), verdict, Freshness::Current)
            }
            step @ QueryStep::Validating(_) => {
                // A query that waits for a window continues here.
                query.step = step;
                let timelines = query.order.create_range_reads().into_keys();
                let transaction = self.enter_attempt_windows(context, transaction, timelines)?;
                self.restart_query(context, transaction);
            }
            // One timeline can answer before it applies a commit for which another has waited. A second round gets later clock readings.
            step @ QueryStep::Restarting(_) if has_reserved_once => {
                query.step = step;
                let footprints = query.order.create_range_reads();
                self.reserve(context, transaction, &footprints);
            }
            QueryStep::Restarting(needs) => {
                if !query.is_holding_reservations() {
                    self.release_reservations(context, &mut transaction);
                }
                self.fetch(context, transaction, needs);
            }
            QueryStep::Reading | QueryStep::Submitted => return Some(transaction),
        }
        None
    }

    fn restart_query(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        context.services.counters.query_restarts_total += 1;
        let mut needs = Needs { is_partial: true, ..Needs::default() };
        needs.add_contents(&transaction.cache.remove_timelines(|_| true), false);
        transaction.invalidate_cache();
        transaction.forced_failure = None;
        let query = transaction.query.as_mut().expect("only a snapshot is validated");
        query.snapshot = Default::default();
        query.uncontacted_timelines = query.order.remove_contacts();
        query.step = QueryStep::Restarting(needs);
        query.has_deferred_hot_rows = true;
        query.restart_count += 1;
        if transaction.lane == Lane::Inline && query.restart_count <= MAX_OPTIMISTIC_RESTART_COUNT {
            return self.resume(context, transaction);
        }
        query.reserving_restart_count += 1;
        let footprints = query.order.create_range_reads();
        self.reserve(context, transaction, &footprints);
    }
}
