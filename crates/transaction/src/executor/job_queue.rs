//! Shares the background threads between vats. A job is started only when a thread is free for it.

use std::time::Duration;

use super::{BackgroundJob, JobId};
use crate::{
    Host, Output, Transactions,
    admission::{AdmissionRule, FairQueue, FlowId, Overload},
};

const MAX_JOB_DELAY: Duration = Duration::from_secs(1);
/// One job can take longer than [`MAX_JOB_DELAY`], so this many may wait for any time.
const MIN_JOB_QUEUE_LENGTH: usize = 32;

pub(super) struct JobQueue {
    queued: FairQueue<Box<BackgroundJob>>,
    /// With the time of its start.
    running: Vec<(JobId, FlowId, Duration)>,
}

impl JobQueue {
    pub fn new() -> Self {
        Self { queued: FairQueue::new(AdmissionRule::new(MAX_JOB_DELAY, MIN_JOB_QUEUE_LENGTH)), running: Vec::new() }
    }

    pub fn has_queued_job(&self) -> bool {
        self.queued.len() > 0
    }
}

impl Transactions {
    /// `is_repeated` says that the transaction has had a job before, whose work a refusal would waste.
    pub(super) fn queue_job(&mut self, host: &mut Host, flow: FlowId, job: Box<BackgroundJob>, is_repeated: bool) {
        if flow.is_message || is_repeated {
            self.executor.jobs.queued.push_required(flow, job);
        } else if let Err((job, overload)) = self.executor.jobs.queued.offer(flow, job) {
            self.shed_job(host, *job, overload);
        }
        self.start_queued_jobs(host);
    }

    pub(super) fn review_jobs(&mut self, host: &mut Host) {
        for (job, overload) in self.executor.jobs.queued.begin_pass(host.now.monotonic) {
            self.shed_job(host, *job, overload);
        }
        self.start_queued_jobs(host);
    }

    /// Frees the thread of a job that has ended. The next run starts another.
    pub(super) fn release_thread(&mut self, host: &Host, job: JobId) {
        let JobQueue { queued, running } = &mut self.executor.jobs;
        for (_, flow, started_at) in running.extract_if(.., |(id, ..)| *id == job) {
            let thread_count = self.shared.settings.background_thread_count as u32;
            queued.record_service(flow, (host.now.monotonic - started_at) / thread_count);
        }
    }

    fn start_queued_jobs(&mut self, host: &mut Host) {
        let thread_count = self.shared.settings.background_thread_count;
        while self.executor.jobs.running.len() < thread_count {
            let JobQueue { queued, running } = &mut self.executor.jobs;
            // A job cannot be preempted, so the last thread is kept for a vat that has none.
            let can_start = |flow: FlowId, _: &_| {
                let has_thread = || running.iter().any(|(_, other, _)| other.timeline == flow.timeline);
                (running.len() + 1 < thread_count || !has_thread()) && !host.timelines.is_backlogged(flow.timeline)
            };
            let Some((flow, job)) = queued.pop(can_start) else { return queued.end_backlog() };
            match self.executor.waiting.get(&job.id().0).map(|owner| owner.check_deadline(host)) {
                Some(Ok(())) => {
                    running.push((job.id(), flow, host.now.monotonic));
                    self.shared.counters.background_executions_total += 1;
                    self.shared.outputs.push(Output::StartJob(job));
                }
                Some(Err(failure)) => self.cancel_job(host, *job, failure),
                None => {}
            }
        }
    }

    fn shed_job(&mut self, host: &mut Host, job: BackgroundJob, overload: Overload) {
        let failure = self.describe_delay("a background thread", overload);
        self.cancel_job(host, job, failure);
    }
}
