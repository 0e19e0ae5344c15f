//! Executions that are too long for the protocol thread. On their own thread they can block for rows, so they run once.

use vatline_model::{
    Candidate, Engine, Execution, Failure, Invocation, InvocationKind, Key, Row, RowAddress, Scan, TimelineId,
    drop_in_background,
};

use super::{Executor, Phase, Transaction};
use crate::{
    Output,
    cells::{Fetched, Footprints, Needs, RowSource, Workspace},
    claim::{Claim, execute_turn},
    context::Context,
    leader::Freshness,
    outcomes::Verdict,
    wire::TaskId,
};

/// A transaction has at most one job at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub(crate) TaskId);

/// The state of a transaction's latest job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JobState {
    NeverStarted,
    Running {
        /// Its thread is blocked until it gets [`Output::ResumeJob`].
        is_waiting: bool,
        /// The rows that it holds must not be used again.
        is_stale: bool,
    },
    Ended,
}

impl JobState {
    pub fn is_running(self) -> bool {
        matches!(self, Self::Running { .. })
    }

    pub fn mark_stale(&mut self) {
        if let Self::Running { is_stale, .. } = self {
            *is_stale = true;
        }
    }

    /// Returns true if the job was waiting, so that the caller must resume it.
    pub fn end_wait(&mut self) -> bool {
        if let Self::Running { is_waiting, .. } = self { std::mem::take(is_waiting) } else { false }
    }

    fn is_stale(self) -> bool {
        matches!(self, Self::Running { is_stale: true, .. })
    }
}

/// The step cost of a workspace omits the keys of its rows, so a result with more than this is large too.
const MAX_SMALL_KEY_BYTES: usize = 256 << 10;

#[derive(Debug)]
pub struct BackgroundJob {
    id: JobId,
    pub(super) invocation: Invocation,
    claim: Option<Claim>,
    root_object: Option<vatline_model::ObjectId>,
    idempotency_key: String,
    max_step_cost: usize,
    /// That of the node's dry run, also in other jobs, so that an engine keeps it only as long as that lasts.
    candidate: Option<Candidate>,
    cache: Fetched,
}

/// A complete execution whose workspace is too large to be converted on the protocol thread.
#[derive(Debug)]
struct LargeResult {
    verdict: Verdict,
    /// Of its writes and keys.
    commit_bytes: usize,
    footprints: Footprints,
}

#[derive(Debug)]
pub struct JobResult {
    id: JobId,
    execution: Execution,
    workspace: Workspace,
    /// Takes the place of `workspace`.
    large_result: Option<LargeResult>,
    cache: Fetched,
}

impl JobResult {
    /// The result of a job whose thread the watchdog gave up on, or with `overloaded`, of one that got no thread.
    pub fn from_failure(job: JobId, failure: Failure) -> Self {
        Self {
            id: job,
            execution: Execution::Failed(failure),
            workspace: Workspace::without_reads(),
            large_result: None,
            cache: Fetched::default(),
        }
    }
}

struct BlockingSource<'a> {
    root: TimelineId,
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

    fn find_upgrade_failure(&self, arguments: &[u8]) -> Option<&Failure> {
        self.cache.find_upgrade_failure(arguments)
    }

    fn get_vats(&self) -> &[(Option<u8>, TimelineId)] {
        &self.cache.vats
    }

    fn allows_assumptions(&self, _: TimelineId) -> bool {
        !self.cache.has_disproved_assumption
    }

    fn fetch(&mut self, needs: &Needs) -> bool {
        let mut needs = needs.clone();
        needs.drop_unlikely_prefetches(self.root);
        for mut round in needs.split_rounds() {
            loop {
                let Some(fetched) = (self.fetch)(round.clone()) else { return false };
                let requested_count = round.rows.len() + round.scans.len();
                round.retain_missing(&fetched);
                self.cache.merge(fetched);
                // No reply has the rows of a lost timeline.
                if round.is_empty() || round.rows.len() + round.scans.len() == requested_count {
                    break;
                }
            }
        }
        true
    }
}

/// Returns `None` if `execution` does not end its turn.
fn get_verdict(execution: &Execution) -> Option<Verdict> {
    match execution {
        Execution::Returned(result) => Some(Ok(result.clone())),
        Execution::Failed(failure) if failure.code != vatline_model::ErrorCode::Overloaded => {
            Some(Err(failure.clone()))
        }
        _ => None,
    }
}

impl BackgroundJob {
    pub fn id(&self) -> JobId {
        self.id
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.invocation.arguments.len() + self.cache.account.get_byte_count()
    }

    /// Runs the job on an engine of the background lane. `fetch` passes its argument to
    /// [`crate::Transactions::handle_job_fetch`] and blocks until the matching [`Output::ResumeJob`]. A driver that cannot
    /// block may instead return `None` at once; the job then ends, and is started again when the rows are there.
    pub fn run(self, engine: &mut dyn Engine, fetch: &mut dyn FnMut(Needs) -> Option<Fetched>) -> JobResult {
        match &self.candidate {
            Some(candidate) if self.invocation.kind == InvocationKind::DryRun => {
                if let Err(failure) = engine.prepare_candidate(candidate) {
                    return JobResult::from_failure(self.id, failure);
                }
            }
            Some(_) => {}
            None => engine.unload_candidate(),
        }
        let mut source = BlockingSource { root: self.invocation.target.timeline, cache: self.cache, fetch };
        let (execution, workspace) =
            execute_turn(engine, &self.invocation, self.claim.as_ref(), self.root_object, &mut source);
        source.cache.has_disproved_assumption |= workspace.assumptions.is_wrong;
        let mut result = JobResult { id: self.id, execution, workspace, large_result: None, cache: source.cache };
        let Some(verdict) = get_verdict(&result.execution) else { return result };
        // This thread frees or converts whatever grows with the execution.
        result.cache = Fetched { vats: result.cache.vats, ..Fetched::default() };
        if self.claim.is_some()
            && result.workspace.compute_step_cost() <= self.max_step_cost
            && result.workspace.get_key_byte_count() <= MAX_SMALL_KEY_BYTES
        {
            return result;
        }
        let mut workspace = std::mem::take(&mut result.workspace);
        result.workspace.console_lines = std::mem::take(&mut workspace.console_lines);
        result.large_result = self.claim.map(|claim| {
            claim.record_verdict(engine, &mut workspace, &self.invocation, &self.idempotency_key, &verdict);
            let written_bytes = if verdict.is_ok() { workspace.get_written_byte_count() } else { 0 };
            let commit_bytes = written_bytes + workspace.get_key_byte_count();
            LargeResult { verdict, commit_bytes, footprints: workspace.into_footprints() }
        });
        result
    }
}

impl Executor {
    pub(super) fn start_job(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        let (root, claim) = (transaction.get_root(), transaction.get_claim());
        if !self.jobs.can_keep_rows(&context.services.settings.memory, transaction.reads.cache.account.get_byte_count())
        {
            transaction.invalidate_reads();
        }
        self.register_long_query(context, &mut transaction);
        let mut cache = transaction.reads.cache.take_contents();
        if let Some(claim @ Claim::Inbox { .. }) = claim {
            let key = claim.get_key();
            cache
                .rows
                .insert(RowAddress { timeline: root, key: key.clone() }, context.host.timelines.read_row(root, &key));
        }
        let job = BackgroundJob {
            id: JobId(transaction.id),
            invocation: transaction.invocation.clone(),
            claim,
            root_object: context.host.placement.get_root_object(),
            idempotency_key: transaction.as_call().map(|call| call.idempotency_key.clone()).unwrap_or_default(),
            max_step_cost: context.services.settings.max_step_cost,
            candidate: context.services.candidate.clone(),
            cache,
        };
        let flow = transaction.get_flow();
        let is_required = transaction.job != JobState::NeverStarted || transaction.is_required_upgrade();
        transaction.job = JobState::Running { is_waiting: false, is_stale: false };
        self.suspend(context, transaction, Phase::InBackground);
        self.queue_job(context, flow, Box::new(job), is_required);
    }

    /// Refuses the owner of a job that has not started.
    pub(super) fn cancel_job(&mut self, context: &mut Context, job: BackgroundJob, failure: Failure) {
        let Some(mut transaction) = self.take_job_owner(job.id) else { return };
        (transaction.job, transaction.reads.cache) = (JobState::Ended, job.cache);
        self.refuse(context, transaction, failure);
    }

    pub fn handle_job_fetch(&mut self, context: &mut Context, job: JobId, needs: Needs) {
        let Some(mut transaction) = self.take_job_owner(job) else {
            return context.services.outputs.push(Output::ResumeJob { job, fetched: None });
        };
        transaction.job = JobState::Running { is_waiting: true, is_stale: transaction.job.is_stale() };
        if transaction.job.is_stale() || transaction.reads.is_inconsistent() {
            return self.suspend(context, transaction, Phase::InBackground);
        }
        self.fetch(context, transaction, needs);
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: JobResult) {
        self.release_thread(context, result.id);
        let Some(mut transaction) = self.take_job_owner(result.id) else { return drop_in_background(result) };
        let JobResult { execution, workspace, large_result, mut cache, .. } = result;
        // Later code may have written the rows that the job has fetched.
        let is_outdated = transaction.is_execution_outdated(context.host);
        let is_stale = transaction.job.is_stale() || transaction.reads.is_inconsistent() || is_outdated;
        transaction.job = JobState::Ended;
        if is_stale {
            cache.invalidate();
        }
        if get_verdict(&execution).is_none() {
            cache.account = std::mem::take(&mut transaction.reads.cache.account);
        }
        cache.merge(std::mem::take(&mut transaction.reads.cache));
        transaction.reads.cache = cache;
        if is_stale {
            drop_in_background((workspace, large_result));
            let is_ready = transaction.forced_failure.is_some() || transaction.reads.is_inconsistent();
            return self.suspend(context, transaction, if is_ready { Phase::Ready } else { Phase::Sleeping });
        } else if let Some(result) = large_result {
            transaction.set_console_lines(context.services, workspace.console_lines);
            return self.submit_large_result(context, transaction, result);
        }
        match execution {
            // This node could not run the job, which says nothing about the turn.
            Execution::Failed(failure) if failure.code == vatline_model::ErrorCode::Overloaded => {
                drop_in_background(workspace);
                self.refuse(context, transaction, failure)
            }
            // Its rows are there.
            Execution::Incomplete if workspace.assumptions.is_wrong => {
                drop_in_background(workspace);
                self.resume(context, transaction)
            }
            execution => self.handle_execution(context, transaction, execution, workspace, Freshness::Unknown),
        }
    }

    fn submit_large_result(&mut self, context: &mut Context, mut transaction: Box<Transaction>, result: LargeResult) {
        transaction.end_snapshot_reads();
        let LargeResult { verdict, commit_bytes, footprints } = result;
        let rows =
            footprints.iter().flat_map(|(timeline, footprint)| footprint.rows.iter().map(|(_, row)| (*timeline, row)));
        if context.leaders.get(&transaction.get_root()).is_none_or(|leader| leader.epoch != transaction.epoch) {
            self.interrupt(context, transaction);
        } else if let Err(failure) = self.admit_commit(context, &mut transaction, rows, commit_bytes) {
            self.refuse(context, transaction, failure);
        } else {
            self.submit_footprints(context, transaction, verdict, footprints.clone(), Vec::new(), Freshness::Unknown);
        }
        drop_in_background(footprints);
    }

    fn take_job_owner(&mut self, job: JobId) -> Option<Box<Transaction>> {
        self.waiting.get(&job.0)?.job.is_running().then_some(())?;
        self.waiting.remove(&job.0)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use vatline_model::{ClassId, DeployNumber, Key, KeySpace, ObjectId, Reference, Turn};

    use super::*;

    const KEY_COUNT: usize = 1000;
    const KEY_BYTES: usize = 3000;

    fn get_address(index: usize) -> RowAddress {
        let key = Key::new(KeySpace::Entry).with_suffix(format!("{index:KEY_BYTES$}").as_bytes());
        RowAddress { timeline: TimelineId(2), key }
    }

    /// Looks up long keys, writes nothing, and ends with its field.
    struct LookupEngine(Execution);

    impl Engine for LookupEngine {
        fn install_deploy(&mut self, _: DeployNumber, _: &Bytes) -> Result<(), Failure> {
            Ok(())
        }

        fn get_deploy(&self) -> DeployNumber {
            DeployNumber(1)
        }

        fn execute(&mut self, _: &Invocation, turn: &mut dyn Turn) -> Execution {
            (0..KEY_COUNT).for_each(|index| assert_eq!(turn.read_cell(&get_address(index), &[]), Ok(None)));
            std::mem::replace(&mut self.0, Execution::Incomplete)
        }
    }

    #[test]
    fn the_keys_of_reads_count_toward_the_size_of_a_commit() {
        let failure = Failure::new(vatline_model::ErrorCode::ApplicationError, "refused");
        for execution in [Execution::Returned(Bytes::new()), Execution::Failed(failure)] {
            let mut cache = Fetched::default();
            for index in 0..KEY_COUNT {
                cache.rows.insert(get_address(index), Row::default());
            }
            let invocation = Invocation {
                kind: InvocationKind::Call,
                target: Reference {
                    timeline: TimelineId(1),
                    object: ObjectId([0; 12]),
                    class: ClassId(1),
                    facet: None,
                },
                method: "lookUpKeys".into(),
                arguments: Bytes::new(),
                wall_time_ms: 0,
                seed: [0; 16],
            };
            let (previous, position) = Default::default();
            let claim = Claim::Inbox { source: TimelineId(1), previous, position, deploy: DeployNumber(1) };
            cache.rows.insert(RowAddress { timeline: TimelineId(1), key: claim.get_key() }, Row::default());
            let job = BackgroundJob {
                id: JobId(TaskId(1)),
                invocation,
                claim: Some(claim),
                root_object: None,
                idempotency_key: String::new(),
                max_step_cost: 4096,
                candidate: None,
                cache,
            };
            let commit_bytes = job.run(&mut LookupEngine(execution), &mut |_| None).large_result.unwrap().commit_bytes;
            assert!(commit_bytes >= KEY_COUNT * KEY_BYTES, "commit_bytes={commit_bytes}");
        }
    }
}
