//! The stages of a transaction, and where one continues after a wait.
//!
//! | Stage | Input | Next | File |
//! |---|---|---|---|
//! | Admit | A request or a message | Deduplicate, or Execute for a query | `requests`, `scheduling` |
//! | Deduplicate | A call | Execute, or Answer with the recorded outcome | `deduplication` |
//! | Execute | Local, fetched and guessed rows | Fetch or Commit | `execution`; `queries` |
//! | Fetch | [`crate::Needs`] | Execute | `fetching` |
//! | Commit | A [`Completion`] | Answer, or Deduplicate after a refusal | `commits`, `attempts`, `streaming` |
//! | Answer | A verdict or a refusal | | `answers` |
//!
//! Each stage owns the transaction, and passes it to the next or to [`Executor::suspend`].

use vatline_model::{ErrorCode, Failure};

use super::{Executor, Kind, Transaction};
use crate::{cells::Workspace, context::Context, leader::Freshness, outcomes::Verdict};

/// The stage at which a call continues.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// It is new, or anything can have happened to its id.
    #[default]
    Deduplicate,
    /// It has only waited for rows. Its commit looks at its id again.
    Execute,
}

/// The end of an execution that needs nothing further.
pub(super) struct Completion {
    pub verdict: Verdict,
    pub workspace: Workspace,
    pub freshness: Freshness,
}

impl Completion {
    /// For a verdict that depends on no read, or on reads that have been validated.
    pub fn without_reads(verdict: Verdict) -> Self {
        Self { verdict, workspace: Workspace::default(), freshness: Freshness::Current }
    }

    pub fn is_unavailable(&self) -> bool {
        self.verdict.as_ref().is_err_and(|failure| failure.code == ErrorCode::TimelineUnavailable)
    }
}

impl Executor {
    /// Runs a new or resumed transaction until it waits or ends.
    pub(super) fn advance(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        let Kind::Call(call) = &mut transaction.kind else { return self.advance_query(context, transaction) };
        let (stage, claim) = (std::mem::take(&mut call.next_stage), call.claim);
        call.is_deduplicated = stage == Stage::Deduplicate;
        if context.host.timelines.is_store_cold() && transaction.probe_claim(context) {
            return self.wait_for_rows(context, transaction);
        }
        if context.leaders.get(&transaction.get_root()).is_none_or(|leader| leader.epoch != transaction.epoch) {
            return self.interrupt(context, transaction);
        }
        match stage {
            Stage::Deduplicate => self.deduplicate_call(context, transaction, claim),
            Stage::Execute if transaction.has_replaced_token(&context.services.token_keys) => {
                self.interrupt(context, transaction)
            }
            Stage::Execute => self.execute_call(context, transaction, claim),
        }
    }

    /// Continues what takes the place of an execution: the proof of a snapshot's order, or a forced failure. Returns the
    /// transaction if it must execute.
    pub(super) fn continue_pending_work(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
    ) -> Option<Box<Transaction>> {
        if transaction.has_replaced_token(&context.services.token_keys) {
            self.interrupt(context, transaction);
            return None;
        }
        let transaction = self.continue_ordering(context, transaction)?;
        let Some(failure) = transaction.forced_failure.clone() else { return Some(transaction) };
        self.submit_forced_failure(context, transaction, failure);
        None
    }

    fn submit_forced_failure(&mut self, context: &mut Context, mut transaction: Box<Transaction>, failure: Failure) {
        if !transaction.reads.listed_upgrades.is_empty() {
            transaction.forced_failure = None;
            let arguments = std::mem::take(&mut transaction.reads.listed_upgrades);
            return self.commit_upgrades(context, transaction, &Workspace::default(), arguments);
        }
        // Only an exceeded limit is the verdict of an execution, and that one has read a snapshot.
        if failure.code != ErrorCode::LimitExceeded {
            transaction.console_lines.clear();
        }
        self.submit(context, transaction, Completion::without_reads(Err(failure)));
    }

    /// Commits the completion of a call, or answers that of a query.
    pub(super) fn submit(&mut self, context: &mut Context, transaction: Box<Transaction>, completion: Completion) {
        if transaction.has_replaced_token(&context.services.token_keys) {
            return self.interrupt(context, transaction);
        }
        match transaction.kind {
            Kind::Call(_) => self.commit_call(context, transaction, completion),
            Kind::Query(_) => self.answer_query(context, transaction, completion),
        }
    }
}
