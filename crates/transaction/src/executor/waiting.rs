//! How a transaction waits, and what its timer does in each [`Phase`].

use super::{Executor, JobId, Phase, Transaction};
use crate::{
    Output,
    context::Context,
    router::Health,
    timers::Timer,
    wire::{Reply, TaskId},
};

impl Phase {
    /// Returns true if the transaction has requests at leaders, or is about to send some.
    fn uses_leaders(&self, context: &Context) -> bool {
        match self {
            Self::Fetching(round) => !round.is_stalled(context.services, context.host),
            phase => matches!(phase, Self::Ready | Self::Loading | Self::Committing { .. } | Self::Streaming(_)),
        }
    }
}

impl Executor {
    /// Tells a job that waits for rows that none will come.
    pub(super) fn abandon_job(&mut self, context: &mut Context, transaction: &mut Transaction) {
        if transaction.job.end_wait() {
            context.services.outputs.push(Output::ResumeJob { job: JobId(transaction.id), fetched: None });
        }
    }

    pub(super) fn suspend(&mut self, context: &mut Context, mut transaction: Box<Transaction>, phase: Phase) {
        if !transaction.can_keep_position(&phase) {
            transaction.release_position(context);
        }
        if !phase.uses_leaders(context) && transaction.reservations.is_empty() {
            self.release_permit(&mut transaction, false);
        }
        if matches!(phase, Phase::Sleeping) {
            transaction.admission.commit_bytes = None;
        }
        if !matches!(phase, Phase::Fetching(_)) {
            self.abandon_job(context, &mut transaction);
        }
        // A transaction with a job continues only when the job has ended.
        let is_blocked_by_job = transaction.job.is_running() && matches!(phase, Phase::Ready | Phase::Sleeping);
        transaction.set_phase(context.host.now.monotonic, if is_blocked_by_job { Phase::InBackground } else { phase });
        match transaction.phase {
            Phase::Ready => self.resumed.push_back(transaction.id),
            Phase::Committing { .. }
            | Phase::InBackground
            | Phase::Loading
            | Phase::Repeating
            | Phase::AwaitingPermit(_) => {}
            _ if transaction.has_timer => {}
            _ => {
                transaction.has_timer = true;
                context.services.schedule(
                    context.host.now,
                    context.services.timeouts().poll_interval,
                    Timer::Task(transaction.id),
                );
            }
        }
        self.register_original(&mut transaction);
        self.waiting.insert(transaction.id, transaction);
    }

    pub(super) fn resume(&mut self, context: &mut Context, transaction: Box<Transaction>) {
        self.suspend(context, transaction, Phase::Ready);
    }

    pub fn handle_reply(&mut self, context: &mut Context, reply: Reply) {
        match reply {
            Reply::Fetched { task, round, timeline, result } => {
                self.handle_fetched(context, task, round, timeline, result)
            }
            Reply::Commit { attempt, report } => self.handle_report(context, attempt, report),
            Reply::PartReceived { attempt, timeline, index } => {
                self.handle_part_receipt(context, attempt, (timeline, index))
            }
            Reply::Concluded { attempt, conclusion } => self.conclude_attempt(context, attempt, conclusion),
            Reply::Refusal { attempt, timeline, refusal, rows } => {
                self.handle_refusal(attempt, timeline, refusal, rows)
            }
            Reply::BranchPrepared { attempt, timeline, reply } => {
                self.handle_branch_vote(context, attempt, timeline, reply)
            }
            Reply::StreamRefusal { attempt, timeline, refusal } => {
                self.handle_stream_refusal(context, attempt, timeline, refusal)
            }
            Reply::Executed { attempt, verdict } => self.handle_sequenced_verdict(attempt, verdict),
            Reply::Learner { attempt, message } => self.handle_learner_message(context, attempt, message),
            Reply::Load { resource, load } => self.record_load(context, resource, load),
            Reply::Contested { attempt } => self.handle_contest(context, attempt),
            Reply::HotRows { timeline, hot_rows } => {
                self.hot_hints.update_rows(context.host.now, timeline, [], hot_rows)
            }
            Reply::CurrentStream(stream) => self.hot_hints.update_stream(stream),
        }
    }

    /// Continues a transaction after [`Output::CheckDeploy`].
    pub fn handle_deploy_check(&mut self, ticket: u64) {
        let transaction = self.waiting.get_mut(&TaskId(ticket));
        if let Some(transaction) = transaction.filter(|transaction| matches!(transaction.phase, Phase::CheckingDeploy))
        {
            transaction.phase = Phase::Ready;
            self.resumed.push_back(transaction.id);
        }
    }

    pub(crate) fn handle_task_timer(&mut self, context: &mut Context, id: TaskId) {
        let Some(mut transaction) = self.waiting.remove(&id) else { return };
        transaction.has_timer = false;
        if matches!(
            transaction.phase,
            Phase::Ready | Phase::Loading | Phase::Committing { .. } | Phase::InBackground | Phase::AwaitingPermit(_)
        ) {
            self.waiting.insert(id, transaction);
            return;
        }
        if transaction.is_query()
            && let Err(failure) = transaction.check_deadline(context.host)
        {
            return self.refuse(context, transaction, failure);
        }
        match std::mem::replace(&mut transaction.phase, Phase::Ready) {
            Phase::Sleeping if self.poll_commit_bytes(context, &mut transaction) => {
                self.end_sleep(context, transaction)
            }
            Phase::AwaitingTimeline(timeline) if context.services.router.get_health(timeline) != Health::Suspected => {
                self.resume(context, transaction)
            }
            Phase::Fetching(round) => self.poll_fetches(context, transaction, round),
            Phase::Streaming(streamed) => self.poll_streamed_attempt(context, transaction, streamed),
            phase => self.suspend(context, transaction, phase),
        }
    }
}
