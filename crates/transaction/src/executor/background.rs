//! Executions that are too long for the protocol thread. On their own thread they can block for rows, so they run once.

use vatline_model::{Engine, Execution, Failure, Invocation, Key, Row, RowAddress, Scan, TimelineId};

use super::{Executor, Job, Phase, Transaction};
use crate::{
    Output,
    cells::{Fetched, Needs, RowSource, Workspace},
    claim::{Claim, execute_turn, get_inbox_key},
    context::Context,
    leader::Freshness,
    wire::TaskId,
};

/// A transaction has at most one job at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub(crate) TaskId);

#[derive(Debug)]
pub struct BackgroundJob {
    id: JobId,
    invocation: Invocation,
    claim: Option<Claim>,
    cache: Fetched,
}

#[derive(Debug)]
pub struct JobResult {
    id: JobId,
    execution: Execution,
    workspace: Workspace,
    cache: Fetched,
}

impl JobResult {
    /// The result of a job whose thread the watchdog gave up on, or with `overloaded`, of one that got no thread.
    pub fn from_failure(job: JobId, failure: Failure) -> Self {
        Self {
            id: job,
            execution: Execution::Failed(failure),
            workspace: Workspace::default(),
            cache: Fetched::default(),
        }
    }
}

struct BlockingSource<'a> {
    cache: Fetched,
    fetch: &'a mut dyn FnMut(Needs) -> Option<Fetched>,
}

impl RowSource for BlockingSource<'_> {
    fn get_row(&mut self, address: &RowAddress) -> Option<Row> {
        self.cache.get_row(address)
    }

    fn get_scan(&mut self, timeline: TimelineId, scan: &Scan) -> Option<Vec<(Key, Row)>> {
        self.cache.get_scan(timeline, scan)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.cache.vats
    }

    fn fetch(&mut self, needs: &Needs) -> bool {
        (self.fetch)(needs.clone()).map(|fetched| self.cache.merge(fetched)).is_some()
    }
}

impl BackgroundJob {
    pub fn id(&self) -> JobId {
        self.id
    }

    /// Runs the job on an engine of the background lane. `fetch` passes its argument to
    /// [`crate::Transactions::handle_job_fetch`] and blocks until the matching [`Output::ResumeJob`]. A driver that cannot
    /// block may instead return `None` at once; the job then ends, and is started again when the rows are there.
    pub fn run(self, engine: &mut dyn Engine, fetch: &mut dyn FnMut(Needs) -> Option<Fetched>) -> JobResult {
        let mut source = BlockingSource { cache: self.cache, fetch };
        let (execution, workspace) = execute_turn(engine, &self.invocation, self.claim.as_ref(), &mut source);
        JobResult { id: self.id, execution, workspace, cache: source.cache }
    }
}

impl Executor {
    pub(super) fn start_job(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        let (root, claim) = (transaction.get_root(), transaction.get_claim());
        let mut cache = transaction.cache.take_contents();
        if let Some(Claim::Inbox { source, .. }) = claim {
            let key = get_inbox_key(source);
            cache
                .rows
                .insert(RowAddress { timeline: root, key: key.clone() }, context.host.timelines.read_row(root, &key));
        }
        let job = BackgroundJob { id: JobId(transaction.id), invocation: transaction.invocation.clone(), claim, cache };
        let (flow, is_repeated) = (transaction.get_flow(), std::mem::replace(&mut transaction.has_had_job, true));
        transaction.job = Some(Job { is_waiting: false, is_stale: false });
        self.suspend(context, transaction, Phase::InBackground);
        self.queue_job(context, flow, Box::new(job), is_repeated);
    }

    /// Refuses the owner of a job that has not started.
    pub(super) fn cancel_job(&mut self, context: &mut Context, job: BackgroundJob, failure: Failure) {
        let Some(mut transaction) = self.take_job_owner(job.id) else { return };
        (transaction.job, transaction.cache) = (None, job.cache);
        self.refuse(context, transaction, failure);
    }

    pub fn handle_job_fetch(&mut self, context: &mut Context, job: JobId, needs: Needs) {
        let Some(mut transaction) = self.take_job_owner(job) else {
            return context.services.outputs.push(Output::ResumeJob { job, fetched: None });
        };
        let state = transaction.job.as_mut().expect("the owner has a job");
        state.is_waiting = true;
        if state.is_stale || transaction.is_restarting {
            return self.suspend(context, transaction, Phase::InBackground);
        }
        self.fetch(context, transaction, needs);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: JobResult) {
        let JobResult { id, execution, workspace, mut cache } = result;
        self.release_thread(context, id);
        let Some(mut transaction) = self.take_job_owner(id) else { return };
        let is_stale = transaction.job.take().is_some_and(|job| job.is_stale) || transaction.is_restarting;
        if is_stale {
            cache.invalidate();
        }
        cache.account = std::mem::take(&mut transaction.cache.account);
        cache.merge(std::mem::take(&mut transaction.cache));
        transaction.cache = cache;
        if is_stale && transaction.forced_failure.is_none() && !transaction.is_restarting {
            return self.suspend(context, transaction, Phase::Sleeping);
        } else if is_stale {
            return self.resume(context, transaction);
        }
        match execution {
            // This node could not run the job, which says nothing about the turn.
            Execution::Failed(failure) if failure.code == vatline_model::ErrorCode::Overloaded => {
                self.refuse(context, transaction, failure)
            }
            // A job that the driver failed has not read the inbox position, which must be checked before it is written.
            Execution::Failed(failure)
                if transaction.get_flow().is_message && workspace.list_timelines().is_empty() =>
            {
                self.fail(context, transaction, failure)
            }
            execution => self.handle_execution(context, transaction, execution, workspace, Freshness::Unknown),
        }
    }

    fn take_job_owner(&mut self, job: JobId) -> Option<Box<Transaction>> {
        self.waiting.get(&job.0)?.job?;
        self.waiting.remove(&job.0)
    }
}
