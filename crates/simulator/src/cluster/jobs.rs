//! Runs background jobs. A blocking job gets a thread, which runs only while the simulation waits for it.

use std::{
    collections::BTreeMap,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use bytes::Bytes;
use vatline_model::{DeployNumber, Lane};
use vatline_node::{BackgroundJob, Fetched, JobId, JobResult, Needs};

use super::EngineFactory;

pub(super) enum JobProgress {
    Fetching(JobId, Needs),
    Finished(Box<JobResult>),
}

pub(super) struct Jobs {
    /// The installed deploy and its bundle.
    pub deploy: Option<(DeployNumber, Bytes)>,
    create_engine: EngineFactory,
    /// Dropping the channels ends a job's thread.
    blocked: BTreeMap<JobId, (Sender<Option<Fetched>>, Receiver<JobProgress>)>,
}

impl Jobs {
    pub fn new(create_engine: EngineFactory) -> Self {
        Self { deploy: None, create_engine, blocked: BTreeMap::new() }
    }

    pub fn start(&mut self, job: BackgroundJob, is_blocking: bool) -> JobProgress {
        let (deploy, create_engine) = (self.deploy.clone(), self.create_engine);
        let load_engine = move || {
            let mut engine = create_engine(Lane::Background);
            if let Some((deploy, bundle)) = deploy {
                engine.install_deploy(deploy, &bundle).expect("the inline engine has loaded this bundle");
            }
            engine
        };
        if !is_blocking {
            return JobProgress::Finished(Box::new(job.run(&mut *load_engine(), &mut |_| None)));
        }
        let id = job.id();
        let ((fetched_sender, fetched_receiver), (progress_sender, progress_receiver)) = (channel(), channel());
        thread::spawn(move || {
            let result = job.run(&mut *load_engine(), &mut |needs| {
                progress_sender.send(JobProgress::Fetching(id, needs)).ok()?;
                fetched_receiver.recv().ok()?
            });
            // The receiver is gone if the node has crashed.
            progress_sender.send(JobProgress::Finished(Box::new(result))).ok();
        });
        self.blocked.insert(id, (fetched_sender, progress_receiver));
        self.wait_for_progress(id)
    }

    pub fn resume(&mut self, job: JobId, fetched: Option<Fetched>) -> JobProgress {
        let (sender, _) = self.blocked.get(&job).unwrap_or_else(|| panic!("resumed job={job:?} is not blocked"));
        sender.send(fetched).expect("a blocked job waits for its fetch");
        self.wait_for_progress(job)
    }

    pub fn blocked_count(&self) -> usize {
        self.blocked.len()
    }

    fn wait_for_progress(&mut self, job: JobId) -> JobProgress {
        let progress = self.blocked[&job].1.recv().expect("the job's thread has not panicked");
        if matches!(progress, JobProgress::Finished(_)) {
            self.blocked.remove(&job);
        }
        progress
    }
}
