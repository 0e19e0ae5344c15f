//! How a transaction waits, and what its timer does in each [`Phase`].

use super::{JobId, Origin, Phase, Transaction};
use crate::{Host, Output, Transactions, timers::Timer, wire::TaskId};

impl Transactions {
    /// Tells a job that waits for rows that none will come.
    pub(super) fn abandon_job(&mut self, transaction: &mut Transaction) {
        if let Some(job) = transaction.job.as_mut().filter(|job| job.is_waiting) {
            job.is_waiting = false;
            self.shared.outputs.push(Output::ResumeJob { job: JobId(transaction.id), fetched: None });
        }
    }

    pub(super) fn suspend(&mut self, host: &Host, mut transaction: Box<Transaction>, phase: Phase) {
        // A retry keeps its share of the window, or timeouts would admit more work. Only a message can sleep without end.
        if matches!(phase, Phase::InBackground)
            || matches!((&phase, &transaction.origin), (Phase::Sleeping, Origin::Delivery { .. }))
        {
            self.leave_window(host, &mut transaction, false);
        }
        if !matches!(phase, Phase::Fetching(_)) {
            self.abandon_job(&mut transaction);
        }
        // A transaction with a job continues only when the job has ended.
        let is_blocked_by_job = transaction.job.is_some() && matches!(phase, Phase::Ready | Phase::Sleeping);
        transaction.phase = if is_blocked_by_job { Phase::InBackground } else { phase };
        match transaction.phase {
            Phase::Ready => self.executor.resumed.push_back(transaction.id),
            Phase::Committing { .. } | Phase::InBackground | Phase::Repeating | Phase::AwaitingWindow => {}
            _ if transaction.has_timer => {}
            _ => {
                transaction.has_timer = true;
                self.shared.schedule(host.now, self.shared.settings.probe_delay / 2, Timer::Task(transaction.id));
            }
        }
        self.executor.register_original(&mut transaction);
        self.executor.waiting.insert(transaction.id, transaction);
    }

    pub(super) fn resume(&mut self, host: &Host, transaction: Box<Transaction>) {
        self.suspend(host, transaction, Phase::Ready);
    }

    /// Continues a transaction after [`Output::CheckDeploy`].
    pub fn handle_deploy_check(&mut self, ticket: u64) {
        let transaction = self.executor.waiting.get_mut(&TaskId(ticket));
        if let Some(transaction) = transaction.filter(|transaction| matches!(transaction.phase, Phase::CheckingDeploy))
        {
            transaction.phase = Phase::Ready;
            self.executor.resumed.push_back(transaction.id);
        }
    }

    pub(crate) fn handle_task_timer(&mut self, host: &mut Host, id: TaskId) {
        let Some(mut transaction) = self.executor.waiting.remove(&id) else { return };
        transaction.has_timer = false;
        if matches!(transaction.phase, Phase::Ready | Phase::Committing { .. } | Phase::InBackground) {
            self.executor.waiting.insert(id, transaction);
            return;
        }
        if matches!(transaction.origin, Origin::Query { .. })
            && let Err(failure) = transaction.check_deadline(host)
        {
            return self.refuse(host, transaction, failure);
        }
        match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Sleeping => self.resume(host, transaction),
            Phase::Fetching(round) => self.poll_fetches(host, transaction, round),
            Phase::Streaming(streamed) => self.poll_streamed_attempt(host, transaction, streamed),
            phase => self.suspend(host, transaction, phase),
        }
    }
}
