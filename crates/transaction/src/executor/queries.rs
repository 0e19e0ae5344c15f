//! The stages of a query. It has no id to deduplicate and nothing to commit, and proves the order of its snapshot instead.

use vatline_model::{Lane, client::ResponseBody};

use super::{Executor, Transaction, answers::Durability, stages::Completion};
use crate::{Requester, context::Context, live::LiveExecution};

/// A transaction that reads a snapshot and logs nothing, by who gets its answer.
#[derive(Debug)]
pub(super) enum Query {
    Client(Requester),
    /// A [`super::ScanTask`].
    Scan,
    Subscription(Box<LiveExecution>),
}

impl Executor {
    pub(super) fn advance_query(&mut self, context: &mut Context, query: Box<Transaction>) {
        let Some(query) = self.continue_pending_work(context, query) else { return };
        // It hears from a majority before it answers, so it needs no lease on the deploy.
        let Some(query) = self.check_execution(context, query, true) else { return };
        let Some(query) = self.start_execution(context, query) else { return };
        if query.lane == Lane::Background {
            return self.start_job(context, query);
        }
        self.execute_on_snapshot(context, query);
    }

    pub(super) fn answer_query(&mut self, context: &mut Context, mut query: Box<Transaction>, completion: Completion) {
        if query.needs_order_proof(&completion) {
            return self.start_validation(context, query, completion);
        }
        if query.lacks_confirmation(context.host) {
            return self.await_confirmations(context, query, completion.verdict);
        }
        query.end_snapshot_reads();
        context.services.counters.queries_total += 1;
        query.publish_console_lines(context.host);
        let is_unavailable = completion.is_unavailable();
        let body = match completion.verdict {
            Ok(result) => ResponseBody::QueryResult(result),
            Err(failure) if is_unavailable => ResponseBody::Refused(failure),
            Err(failure) => ResponseBody::Aborted { failure, is_retained: false },
        };
        self.finish(context, query, body, Durability::Durable);
    }
}
