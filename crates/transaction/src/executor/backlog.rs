//! Bounds the calls that wait because of conflicts.
//!
//! A waiting call holds reservations, so it makes other calls wait, and each retry costs as much as a new call. A
//! backlog that a short fault has caused would therefore sustain itself. When several calls of one root have been in
//! conflict for `max_contention_delay`, the root ends the newer ones. The oldest continue, so some call always commits,
//! and a call without a conflict is never affected.

use std::{collections::BTreeSet, time::Duration};

use vatline_model::{Failure, TimelineId};

use super::{Executor, Origin, Transaction};
use crate::{admission::AdmissionRule, context::Context, wire::TaskId};

/// The number of calls of each root that may wait for any time.
const RETAINED_CALL_COUNT: usize = 4;

/// The running calls that have had a conflict, by root and by the time of the first.
#[derive(Debug, Default)]
pub(super) struct Backlog(BTreeSet<(TimelineId, Duration, TaskId)>);

impl Backlog {
    pub fn remove_call(&mut self, transaction: &Transaction) {
        if let Some(time) = transaction.admission.first_conflict_at {
            self.0.remove(&(transaction.get_root(), time, transaction.id));
        }
    }
}

impl Executor {
    /// Records that `transaction` must wait because of a conflict, or returns the reason to end it without an outcome.
    pub(super) fn enter_backlog(
        &mut self,
        context: &mut Context,
        transaction: &mut Transaction,
    ) -> Result<(), Failure> {
        if !matches!(transaction.get_origin(), Some(Origin::Client(_))) {
            return Ok(());
        }
        let (root, now, calls) = (transaction.get_root(), context.host.now.monotonic, &mut self.backlog.0);
        let entry = (root, *transaction.admission.first_conflict_at.get_or_insert(now), transaction.id);
        calls.insert(entry);
        let retained = calls.range((root, Duration::ZERO, TaskId(0))..entry).take(RETAINED_CALL_COUNT);
        let (length, delay) = retained.fold((0, Duration::ZERO), |(length, _), &(_, time, _)| (length + 1, now - time));
        AdmissionRule::new(context.services.settings.max_contention_delay, RETAINED_CALL_COUNT)
            .check_delay(delay, length, Duration::ZERO)
            .map_err(|overload| context.describe_delay(&format!("contended objects in timeline {root}"), overload))
    }
}
