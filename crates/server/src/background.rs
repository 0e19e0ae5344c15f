//! The threads of the background lane, and their watchdog.
//!
//! Threads start on demand, run at a lower priority than the protocol thread, and end when they have been idle for a
//! while or memory is short. The engine stops almost every execution at its CPU limit. For the rest the watchdog fails the job with
//! `limit_exceeded` and abandons the thread, which cannot be killed, so the node keeps running and the turn has a final
//! outcome that no other replica repeats.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle, ThreadId},
    time::{Duration, Instant},
};

use bytes::Bytes;
use vatline_model::{DeployNumber, Engine, ErrorCode, Failure, Lane, MemoryBudget};
use vatline_node::{BackgroundJob, Fetched, JobId, JobResult};
use vatline_script::{REQUIRED_THREAD_STACK_BYTES, read_other_thread_cpu_time};

use crate::inbox::{Inbox, Input};

const WATCHDOG_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// With this many abandoned threads still running, no thread is started.
const MAX_ABANDONED_THREAD_COUNT: usize = 16;

/// Creates an engine on the calling thread.
pub type CreateEngine = Arc<dyn Fn(Lane) -> Box<dyn Engine> + Send + Sync>;

struct Deploy {
    number: DeployNumber,
    bundle: Bytes,
}

enum Command {
    Run(Box<BackgroundJob>, Option<Arc<Deploy>>),
    Resume(Option<Fetched>),
}

struct Worker {
    commands: mpsc::Sender<Command>,
    thread: JoinHandle<()>,
    /// `None` while the worker is idle.
    job: Option<JobId>,
    is_fetching: bool,
    /// The CPU time of `job` at the last check.
    cpu_time: Duration,
    /// The CPU time of `thread` before `job`.
    initial_cpu_time: Duration,
    idle_since: Instant,
}

impl Worker {
    /// Reads the thread's own clock, so that neither other threads, a pause of the process nor a busy machine make a
    /// job appear stuck. On a system without that clock, each check counts as one interval.
    fn update_cpu_time(&mut self) {
        self.cpu_time = read_other_thread_cpu_time(&self.thread)
            .map_or(self.cpu_time + WATCHDOG_INTERVAL, |time| time.saturating_sub(self.initial_cpu_time));
    }
}

pub struct BackgroundPool {
    max_thread_count: usize,
    /// The CPU time after which a job counts as stuck.
    stuck_timeout: Duration,
    create_engine: CreateEngine,
    inbox: Inbox,
    memory: MemoryBudget,
    deploy: Option<Arc<Deploy>>,
    workers: Vec<Worker>,
    abandoned_threads: Vec<JoinHandle<()>>,
    /// Bounded by `max_running_transactions`.
    queue: VecDeque<Box<BackgroundJob>>,
    /// Results that the pool has produced in place of a thread.
    failures: Vec<JobResult>,
    last_checked_at: Instant,
    stuck_count: u64,
}

impl BackgroundPool {
    pub fn new(
        max_thread_count: usize,
        stuck_timeout: Duration,
        create_engine: CreateEngine,
        inbox: Inbox,
        memory: MemoryBudget,
    ) -> Self {
        Self {
            max_thread_count,
            stuck_timeout,
            create_engine,
            inbox,
            memory,
            deploy: None,
            workers: Vec::new(),
            abandoned_threads: Vec::new(),
            queue: VecDeque::new(),
            failures: Vec::new(),
            last_checked_at: Instant::now(),
            stuck_count: 0,
        }
    }

    pub fn get_thread_count(&self) -> u64 {
        (self.workers.len() + self.abandoned_threads.len()) as u64
    }

    pub fn get_stuck_count(&self) -> u64 {
        self.stuck_count
    }

    pub fn set_deploy(&mut self, number: DeployNumber, bundle: Bytes) {
        self.deploy = Some(Arc::new(Deploy { number, bundle }));
    }

    pub fn start_job(&mut self, job: Box<BackgroundJob>) {
        self.queue.push_back(job);
        self.dispatch_jobs();
    }

    /// A [`JobId`] would not do: the job of an abandoned thread runs again with the same one.
    fn find_worker(&mut self, thread: ThreadId) -> Option<&mut Worker> {
        self.workers.iter_mut().find(|worker| worker.thread.thread().id() == thread)
    }

    /// Returns false if the watchdog has abandoned `thread`.
    pub fn record_fetch(&mut self, thread: ThreadId) -> bool {
        self.find_worker(thread).map(|worker| worker.is_fetching = true).is_some()
    }

    pub fn resume_job(&mut self, job: JobId, fetched: Option<Fetched>) {
        if let Some(worker) = self.workers.iter_mut().find(|worker| worker.job == Some(job) && worker.is_fetching) {
            worker.is_fetching = false;
            worker.commands.send(Command::Resume(fetched)).expect("a background thread panicked");
        }
    }

    /// Returns false if the watchdog has abandoned `thread`.
    pub fn record_result(&mut self, thread: ThreadId) -> bool {
        let Some(worker) = self.find_worker(thread) else { return false };
        worker.job = None;
        worker.idle_since = Instant::now();
        self.dispatch_jobs();
        true
    }

    fn dispatch_jobs(&mut self) {
        while !self.queue.is_empty() {
            let index = match self.workers.iter().position(|worker| worker.job.is_none()) {
                Some(index) => index,
                None if self.workers.len() >= self.max_thread_count => return,
                None => match self.spawn_worker() {
                    Ok(()) => self.workers.len() - 1,
                    Err(_) if !self.workers.is_empty() => return,
                    Err(error) => {
                        let failure = Failure::new(ErrorCode::Overloaded, format!("cannot start a thread: {error}"));
                        let fail_job = |job: Box<BackgroundJob>| JobResult::from_failure(job.id(), failure.clone());
                        return self.failures.extend(self.queue.drain(..).map(fail_job));
                    }
                },
            };
            let job = self.queue.pop_front().expect("the queue is not empty");
            let worker = &mut self.workers[index];
            worker.job = Some(job.id());
            worker.cpu_time = Duration::ZERO;
            worker.initial_cpu_time = read_other_thread_cpu_time(&worker.thread).unwrap_or_default();
            worker.commands.send(Command::Run(job, self.deploy.clone())).expect("a background thread panicked");
        }
    }

    fn spawn_worker(&mut self) -> io::Result<()> {
        self.abandoned_threads.retain(|thread| !thread.is_finished());
        if self.abandoned_threads.len() >= MAX_ABANDONED_THREAD_COUNT {
            return Err(io::Error::other(format!("{MAX_ABANDONED_THREAD_COUNT} threads are stuck; restart the node")));
        }
        let (commands, receiver) = mpsc::channel();
        let (create_engine, inbox) = (self.create_engine.clone(), self.inbox.clone());
        let thread = thread::Builder::new().name("background".into()).stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(
            move || {
                vatline_storage::lower_thread_priority(5);
                run_worker(&mut *create_engine(Lane::Background), &receiver, &inbox);
            },
        )?;
        let idle_since = Instant::now();
        self.workers.push(Worker {
            commands,
            thread,
            job: None,
            is_fetching: false,
            cpu_time: Duration::ZERO,
            initial_cpu_time: Duration::ZERO,
            idle_since,
        });
        Ok(())
    }

    /// Runs the watchdog if it is due, and returns the results of the jobs that the pool has failed.
    pub fn poll_failures(&mut self) -> std::vec::Drain<'_, JobResult> {
        if !self.workers.is_empty() && self.last_checked_at.elapsed() >= WATCHDOG_INTERVAL {
            self.check_workers();
        }
        self.failures.drain(..)
    }

    fn check_workers(&mut self) {
        self.last_checked_at = Instant::now();
        let is_running = |worker: &Worker| worker.job.is_some() && !worker.is_fetching;
        self.workers.iter_mut().filter(|worker| is_running(worker)).for_each(Worker::update_cpu_time);

        // Each thread has its own copy of the application.
        let idle_timeout = if self.memory.is_exhausted() { Duration::ZERO } else { IDLE_TIMEOUT };
        self.workers.retain(|worker| worker.job.is_some() || worker.idle_since.elapsed() < idle_timeout);
        let timeout = self.stuck_timeout;
        for worker in self.workers.extract_if(.., |worker| is_running(worker) && worker.cpu_time >= timeout) {
            tracing::error!(?timeout, "abandoning a thread whose execution ignores its CPU limit");
            let message = format!("the execution was still running after cpu_time={timeout:?}");
            let job = worker.job.expect("a running worker has a job");
            self.failures.push(JobResult::from_failure(job, Failure::new(ErrorCode::LimitExceeded, message)));
            self.abandoned_threads.push(worker.thread);
            self.stuck_count += 1;
        }
        self.dispatch_jobs();
    }
}

/// Numbers cannot be compared instead, because deploys use them again after an accepted rollback.
fn update_engine(
    engine: &mut dyn Engine,
    installed: &mut Option<Arc<Deploy>>,
    deploy: Arc<Deploy>,
) -> Result<(), Failure> {
    if installed.as_ref().is_none_or(|installed| !Arc::ptr_eq(installed, &deploy)) {
        engine.install_deploy(deploy.number, &deploy.bundle)?;
        *installed = Some(deploy);
    }
    Ok(())
}

fn run_worker(engine: &mut dyn Engine, commands: &mpsc::Receiver<Command>, inbox: &Inbox) {
    let mut installed = None;
    while let Ok(Command::Run(job, deploy)) = commands.recv() {
        let (id, thread) = (job.id(), thread::current().id());
        let result = match deploy.map_or(Ok(()), |deploy| update_engine(engine, &mut installed, deploy)) {
            Ok(()) => job.run(engine, &mut |needs| {
                inbox.send_input(Input::JobFetch(thread, id, needs));
                match commands.recv() {
                    Ok(Command::Resume(fetched)) => fetched,
                    Ok(Command::Run(..)) => unreachable!("a worker has one job at a time"),
                    Err(mpsc::RecvError) => None,
                }
            }),
            // The protocol thread has loaded the same bundle, so the failure is no outcome of the turn.
            Err(failure) => {
                let message = format!("a background thread cannot load the deploy: {}", failure.message);
                JobResult::from_failure(id, Failure::new(ErrorCode::Overloaded, message))
            }
        };
        inbox.send_input(Input::JobFinished(thread, Box::new(result)));
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{Execution, Invocation, Turn};

    use super::*;

    #[derive(Default)]
    struct RecordingEngine(Vec<(DeployNumber, Bytes)>);

    impl Engine for RecordingEngine {
        fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
            self.0.push((deploy, bundle.clone()));
            Ok(())
        }

        fn get_deploy(&self) -> DeployNumber {
            self.0.last().map_or(DeployNumber(0), |(deploy, _)| *deploy)
        }

        fn execute(&mut self, _: &Invocation, _: &mut dyn Turn) -> Execution {
            unreachable!("the test runs no job")
        }
    }

    #[test]
    fn idle_workers_end_when_memory_is_exhausted() {
        for (used_bytes, expected_count) in [(0, 1), (90, 0)] {
            let create_engine: CreateEngine = Arc::new(|_| Box::new(RecordingEngine::default()));
            let memory = MemoryBudget::new(100, move || used_bytes);
            let mut pool = BackgroundPool::new(1, IDLE_TIMEOUT, create_engine, Inbox::new(|| {}), memory);
            pool.spawn_worker().unwrap();
            pool.check_workers();
            assert_eq!(pool.get_thread_count(), expected_count, "used_bytes={used_bytes}");
        }
    }

    #[test]
    fn a_worker_installs_each_deploy_once_even_if_its_number_is_used_again() {
        let (mut engine, mut installed, number) = (RecordingEngine::default(), None, DeployNumber(2));
        let bundles = ["abandoned", "current"].map(Bytes::from);
        for deploy in bundles.clone().map(|bundle| Arc::new(Deploy { number, bundle })) {
            (0..2).for_each(|_| update_engine(&mut engine, &mut installed, deploy.clone()).unwrap());
        }
        assert_eq!(engine.0, bundles.map(|bundle| (number, bundle)));
    }
}
