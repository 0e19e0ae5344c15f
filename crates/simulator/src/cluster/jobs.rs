//! Runs background jobs. A blocking job gets a thread, which runs only while the simulation waits for it.
//!
//! As in the server, an engine serves one job after another. Loading a bundle takes far longer than most jobs.

use std::{
    collections::BTreeMap,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use bytes::Bytes;
use vatline_model::{DeployNumber, Engine, Lane};
use vatline_node::{BackgroundJob, Fetched, JobId, JobResult, Needs};

use super::EngineFactory;

type Deploy = Option<(DeployNumber, Bytes)>;

pub(super) enum JobProgress {
    Fetching(JobId, Needs),
    Finished(Box<JobResult>),
}

/// Dropping it ends its thread.
struct Worker {
    jobs: Sender<(BackgroundJob, Deploy)>,
    fetched: Sender<Option<Fetched>>,
    progress: Receiver<JobProgress>,
}

impl Worker {
    fn spawn(create_engine: EngineFactory) -> Self {
        let (jobs, job_receiver) = channel::<(BackgroundJob, Deploy)>();
        let ((fetched, fetched_receiver), (progress_sender, progress)) = (channel(), channel());
        thread::spawn(move || {
            let mut engine = create_engine(Lane::Background);
            for (job, deploy) in job_receiver {
                install_deploy(&mut *engine, &deploy);
                let id = job.id();
                let result = job.run(&mut *engine, &mut |needs| {
                    progress_sender.send(JobProgress::Fetching(id, needs)).ok()?;
                    fetched_receiver.recv().ok()?
                });
                // The receiver is gone if the node has crashed.
                progress_sender.send(JobProgress::Finished(Box::new(result))).ok();
            }
        });
        Self { jobs, fetched, progress }
    }
}

fn install_deploy(engine: &mut dyn Engine, deploy: &Deploy) {
    if let Some((deploy, bundle)) = deploy.as_ref().filter(|(deploy, _)| *deploy != engine.get_deploy()) {
        engine.install_deploy(*deploy, bundle).expect("the inline engine has loaded this bundle");
    }
}

pub(super) struct Jobs {
    /// The installed deploy and its bundle.
    pub deploy: Deploy,
    create_engine: EngineFactory,
    /// Runs the jobs that do not block.
    engine: Option<Box<dyn Engine>>,
    idle_workers: Vec<Worker>,
    blocked: BTreeMap<JobId, Worker>,
}

impl Jobs {
    pub fn new(create_engine: EngineFactory) -> Self {
        Self { deploy: None, create_engine, engine: None, idle_workers: Vec::new(), blocked: BTreeMap::new() }
    }

    pub fn start(&mut self, job: BackgroundJob, is_blocking: bool) -> JobProgress {
        if !is_blocking {
            let engine = self.engine.get_or_insert_with(|| (self.create_engine)(Lane::Background));
            install_deploy(&mut **engine, &self.deploy);
            return JobProgress::Finished(Box::new(job.run(&mut **engine, &mut |_| None)));
        }
        let (id, worker) = (job.id(), self.idle_workers.pop().unwrap_or_else(|| Worker::spawn(self.create_engine)));
        worker.jobs.send((job, self.deploy.clone())).expect("an idle worker waits for a job");
        self.blocked.insert(id, worker);
        self.wait_for_progress(id)
    }

    pub fn resume(&mut self, job: JobId, fetched: Option<Fetched>) -> JobProgress {
        let worker = self.blocked.get(&job).unwrap_or_else(|| panic!("resumed job={job:?} is not blocked"));
        worker.fetched.send(fetched).expect("a blocked job waits for its fetch");
        self.wait_for_progress(job)
    }

    pub fn blocked_count(&self) -> usize {
        self.blocked.len()
    }

    fn wait_for_progress(&mut self, job: JobId) -> JobProgress {
        let progress = self.blocked[&job].progress.recv().expect("the job's thread has not panicked");
        if matches!(progress, JobProgress::Finished(_)) {
            self.idle_workers.extend(self.blocked.remove(&job));
        }
        progress
    }
}
