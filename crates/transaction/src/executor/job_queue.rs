//! Shares the background threads between vats. A job is started only when a thread is free for it.

use std::time::Duration;

use vatline_model::MemoryBudget;

use super::{BackgroundJob, Executor, JobId};
use crate::{
    Output,
    admission::{AdmissionRule, ByteShare, FairQueue, FlowId, Overload},
    context::Context,
};

const MAX_JOB_DELAY: Duration = Duration::from_secs(1);
/// One job can take longer than [`MAX_JOB_DELAY`], so this many may wait for any time.
const MIN_JOB_QUEUE_LENGTH: usize = 32;

pub(super) struct JobQueue {
    /// Each with its part of `queued_bytes`.
    queued: FairQueue<(Box<BackgroundJob>, ByteShare)>,
    /// The arguments and the rows that the queued jobs hold.
    queued_bytes: ByteShare,
    /// With the time of its start.
    running: Vec<(JobId, FlowId, Duration)>,
}

impl JobQueue {
    pub fn new() -> Self {
        Self {
            queued: FairQueue::new(AdmissionRule::new(MAX_JOB_DELAY, MIN_JOB_QUEUE_LENGTH)),
            queued_bytes: ByteShare::default(),
            running: Vec::new(),
        }
    }

    /// Returns true if a job may wait with `byte_count` of fetched rows. Otherwise it must fetch them again when it runs.
    pub fn can_keep_rows(&self, memory: &MemoryBudget, byte_count: usize) -> bool {
        let held_bytes = self.queued_bytes.get_total_bytes();
        held_bytes == 0 || byte_count == 0 || held_bytes + byte_count <= memory.get_shard_bytes() / 32
    }

    pub fn has_queued_job(&self) -> bool {
        self.queued.len() > 0
    }
}

impl Executor {
    /// `is_required` says that a refusal would waste work: an earlier job of the transaction, or that of an upgrade's requester.
    pub(super) fn queue_job(
        &mut self,
        context: &mut Context,
        flow: FlowId,
        job: Box<BackgroundJob>,
        is_required: bool,
    ) {
        let share = self.jobs.queued_bytes.create_share(job.get_byte_count());
        if is_required {
            self.jobs.queued.push_required(flow, (job, share));
        } else if let Err(((job, _), overload)) = self.jobs.queued.offer(flow, (job, share)) {
            self.refuse_job(context, *job, overload);
        }
        self.start_queued_jobs(context);
    }

    pub(super) fn review_jobs(&mut self, context: &mut Context) {
        for ((job, _), overload) in self.jobs.queued.begin_review(context.host.now.monotonic) {
            self.refuse_job(context, *job, overload);
        }
        self.start_queued_jobs(context);
    }

    /// Frees the thread of a job that has ended. The next run starts another.
    pub(super) fn release_thread(&mut self, context: &mut Context, job: JobId) {
        let JobQueue { queued, running, .. } = &mut self.jobs;
        for (_, flow, started_at) in running.extract_if(.., |(id, ..)| *id == job) {
            let thread_count = context.services.settings.background_thread_count as u32;
            queued.record_service(flow, (context.host.now.monotonic - started_at) / thread_count);
        }
    }

    fn start_queued_jobs(&mut self, context: &mut Context) {
        let thread_count = context.services.settings.background_thread_count;
        if !self.jobs.has_queued_job() && self.jobs.running.len() < thread_count {
            return self.jobs.queued.end_backlog();
        }
        while self.jobs.running.len() < thread_count {
            let JobQueue { queued, queued_bytes, running } = &mut self.jobs;
            let can_drain = running.is_empty() && queued_bytes.must_drain(&context.services.settings.memory);
            // A job cannot be preempted, so the last thread is kept for a vat that has none.
            let can_start = |flow: FlowId, job: &BackgroundJob| {
                // An expired job needs no thread, and would count as work ahead of later ones.
                if self.waiting.get(&job.id().0).is_none_or(|owner| owner.check_deadline(context.host).is_err()) {
                    return true;
                }
                let has_thread = || running.iter().any(|(_, other, _)| other.timeline == flow.timeline);
                let timelines = &context.host.timelines;
                let is_paused = if can_drain {
                    timelines.is_log_backlogged(flow.timeline)
                } else {
                    timelines.is_backlogged(flow.timeline)
                };
                (running.len() + 1 < thread_count || !has_thread()) && !is_paused
            };
            let Some((flow, (mut job, _))) = queued.pop(|flow, (job, _)| can_start(flow, job)) else {
                return queued.end_backlog();
            };
            match self.waiting.get_mut(&job.id().0).map(|owner| owner.check_deadline(context.host).map(|()| owner)) {
                Some(Ok(owner)) => {
                    owner.begin_execution(context.host);
                    job.invocation.wall_time_ms = owner.invocation.wall_time_ms;
                    running.push((job.id(), flow, context.host.now.monotonic));
                    context.services.counters.background_executions_total += 1;
                    context.services.outputs.push(Output::StartJob(job));
                }
                Some(Err(failure)) => self.cancel_job(context, *job, failure),
                None => {}
            }
        }
    }

    fn refuse_job(&mut self, context: &mut Context, job: BackgroundJob, overload: Overload) {
        let failure = context.describe_delay("a background thread", overload);
        self.cancel_job(context, job, failure);
    }
}
