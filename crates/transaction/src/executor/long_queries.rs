//! Has every node keep its row history while a long query is executed again. Nobody knows which nodes it will reach, or when.

use std::collections::BTreeSet;

use super::{Executor, Transaction, background::JobState};
use crate::{
    context::Context,
    leader::HistoryAccount,
    timers::Timer,
    wire::{Body, TaskId},
};

/// Any item can be stale. A timer is pending unless it is empty.
pub(super) type LongQueries = BTreeSet<TaskId>;

impl Executor {
    /// Precedes each job of `transaction`.
    pub(super) fn register_long_query(&mut self, context: &mut Context, transaction: &mut Transaction) {
        let age = context.host.now.monotonic.saturating_sub(transaction.started_at);
        if transaction.job != JobState::NeverStarted
            && age > context.services.settings.history_retention
            && transaction.reads.get_active_snapshot().is_some()
            && self.long_queries.insert(transaction.id)
            && self.long_queries.len() == 1
        {
            request_retention(context);
        }
    }

    pub(crate) fn renew_history_retention(&mut self, context: &mut Context) {
        self.long_queries.retain(|task| self.waiting.contains_key(task));
        if !self.long_queries.is_empty() {
            request_retention(context);
        }
    }
}

fn request_retention(context: &mut Context) {
    for node in context.host.placement.list_nodes() {
        context.services.router.send(node, Body::RetainHistory, false);
    }
    context.services.schedule(context.host.now, HistoryAccount::LONG_QUERY_EXTENSION / 3, Timer::RetainHistory);
}
