//! Runs the background jobs of a node. A job waits for its rows on a thread, which runs only while the test waits for it.

use std::{
    collections::BTreeMap,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use anyhow::Context;
use bytes::Bytes;
use vatline_model::{DeployNumber, Engine, Lane};
use vatline_node::{BackgroundJob, Fetched, JobId, JobResult, Needs};
use vatline_script::{REQUIRED_THREAD_STACK_BYTES, ScriptEngine};

pub(crate) enum JobCommand {
    Start(Box<BackgroundJob>),
    Resume(JobId, Box<Option<Fetched>>),
}

pub(crate) enum JobProgress {
    Fetching(JobId, Box<Needs>),
    Finished(Box<JobResult>),
}

type Deploy = (DeployNumber, Bytes);

/// Dropping it ends the thread.
struct Worker {
    jobs: Sender<(Box<BackgroundJob>, Option<Deploy>)>,
    fetched_rows: Sender<Option<Fetched>>,
    events: Receiver<JobProgress>,
}

#[derive(Default)]
pub(crate) struct Jobs {
    /// The deploy that the node has installed.
    pub deploy: Option<Deploy>,
    idle_workers: Vec<Worker>,
    waiting_workers: BTreeMap<JobId, Worker>,
}

impl Jobs {
    /// Returns when the job has finished or needs rows.
    pub fn run_job(&mut self, command: JobCommand) -> anyhow::Result<JobProgress> {
        // If the thread has panicked, receiving its event fails.
        let worker = match command {
            JobCommand::Start(job) => {
                let worker = self.idle_workers.pop().map_or_else(start_worker, Ok)?;
                worker.jobs.send((job, self.deploy.clone())).ok();
                worker
            }
            JobCommand::Resume(job, fetched) => {
                let worker =
                    self.waiting_workers.remove(&job).with_context(|| format!("job={job:?} is not waiting"))?;
                worker.fetched_rows.send(*fetched).ok();
                worker
            }
        };
        let progress = worker.events.recv().context("a background thread has panicked")?;
        match &progress {
            JobProgress::Fetching(job, _) => drop(self.waiting_workers.insert(*job, worker)),
            JobProgress::Finished(_) => self.idle_workers.push(worker),
        }
        Ok(progress)
    }
}

fn start_worker() -> std::io::Result<Worker> {
    let ((jobs, job_receiver), (fetched_rows, row_receiver), (event_sender, events)) =
        (channel(), channel(), channel());
    let worker = Worker { jobs, fetched_rows, events };
    thread::Builder::new().name("background".into()).stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(move || {
        let mut engine = ScriptEngine::new(Lane::Background);
        // This only enables console lines. The inline engine publishes them.
        engine.set_console_sink(Box::new(drop));
        // The receiver is gone if the node has crashed.
        let report_progress = |progress| event_sender.send(progress).ok();
        for (job, deploy) in job_receiver {
            if let Some((deploy, bundle)) = deploy.filter(|(deploy, _)| *deploy != engine.get_deploy()) {
                engine.install_deploy(deploy, &bundle).expect("the inline engine has loaded this bundle");
            }
            let id = job.id();
            let result = job.run(&mut engine, &mut |needs| {
                report_progress(JobProgress::Fetching(id, Box::new(needs)))?;
                row_receiver.recv().ok()?
            });
            report_progress(JobProgress::Finished(Box::new(result)));
        }
    })?;
    Ok(worker)
}
