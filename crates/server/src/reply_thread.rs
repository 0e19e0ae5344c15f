//! A thread that computes the replies to operator requests that read the disk. It starts with the first job.

use std::{
    io, mem,
    sync::mpsc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use vatline_model::{
    ConnectionId,
    client::{Response, ResponseBody},
};

use crate::inbox::{Inbox, Input};

/// Like a checkpoint, a job yields to the protocol thread.
const NICENESS: i32 = 5;
/// Small jobs share a pause, and a wake-up of the protocol thread.
const MIN_WORK_TIME: Duration = Duration::from_micros(500);

type Task = (ConnectionId, u64, Box<dyn FnOnce() -> ResponseBody + Send>);

pub struct ReplyThread {
    name: &'static str,
    running: Option<(mpsc::Sender<Task>, JoinHandle<()>)>,
}

impl ReplyThread {
    pub fn new(name: &'static str) -> Self {
        Self { name, running: None }
    }

    /// The response arrives in `inbox`. The queue is short, because each client has few requests outstanding.
    pub fn start_job(
        &mut self,
        inbox: &Inbox,
        connection: ConnectionId,
        request_id: u64,
        job: impl FnOnce() -> ResponseBody + Send + 'static,
    ) {
        let name = self.name;
        if self.running.is_none() {
            let result = spawn_thread(name, inbox.clone());
            self.running = result.inspect_err(|error| tracing::error!(name, %error, "cannot start a thread")).ok();
        }
        if let Some((sender, _)) = &self.running {
            sender.send((connection, request_id, Box::new(job))).expect("the thread ends after its sender");
        }
    }

    /// Returns when no job uses the data directory.
    pub fn join(self) {
        if let Some((sender, thread)) = self.running {
            drop(sender);
            thread.join().expect("a job panicked");
        }
    }
}

fn spawn_thread(name: &str, inbox: Inbox) -> io::Result<(mpsc::Sender<Task>, JoinHandle<()>)> {
    let (sender, tasks) = mpsc::channel::<Task>();
    let thread = thread::Builder::new().name(name.into()).spawn(move || {
        vatline_storage::lower_thread_priority(NICENESS);
        let mut work_time = Duration::ZERO;
        for (connection, request_id, job) in tasks {
            let started_at = Instant::now();
            inbox.send_input(Input::Respond(connection, Box::new(Response { request_id, body: job() })));
            work_time += started_at.elapsed();
            if work_time >= MIN_WORK_TIME {
                vatline_storage::pause_after_work(mem::take(&mut work_time));
            }
        }
    })?;
    Ok((sender, thread))
}
