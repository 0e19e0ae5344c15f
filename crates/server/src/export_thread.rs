//! The thread that reads rows for backups. It starts with the first job.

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
use vatline_node::ExportJob;

use crate::inbox::{Inbox, Input};

/// Like a checkpoint, a backup yields to the protocol thread.
const BACKUP_NICENESS: i32 = 5;
/// Small pages share a pause, and a wake-up of the protocol thread.
const MIN_WORK_TIME: Duration = Duration::from_micros(500);

type Task = (ConnectionId, u64, ExportJob);

#[derive(Default)]
pub struct ExportThread(Option<(mpsc::Sender<Task>, JoinHandle<()>)>);

impl ExportThread {
    /// The response arrives in `inbox`. A queued job holds no rows, and a backup has few requests outstanding.
    pub fn start_job(&mut self, inbox: &Inbox, task: Task) {
        if self.0.is_none() {
            let result = spawn_thread(inbox.clone());
            self.0 = result.inspect_err(|error| tracing::error!(%error, "cannot start the backup thread")).ok();
        }
        if let Some((sender, _)) = &self.0 {
            sender.send(task).expect("the thread ends after its sender");
        }
    }

    /// Returns when no job holds a view of the state store.
    pub fn join(self) {
        if let Some((sender, thread)) = self.0 {
            drop(sender);
            thread.join().expect("the backup thread panicked");
        }
    }
}

fn spawn_thread(inbox: Inbox) -> io::Result<(mpsc::Sender<Task>, JoinHandle<()>)> {
    let (sender, tasks) = mpsc::channel::<Task>();
    let thread = thread::Builder::new().name("backup".into()).spawn(move || {
        vatline_storage::lower_thread_priority(BACKUP_NICENESS);
        let mut work_time = Duration::ZERO;
        for (connection, request_id, job) in tasks {
            let started_at = Instant::now();
            let body = ResponseBody::Admin(serde_json::to_string(&job.execute()).expect("a page is serializable"));
            inbox.send_input(Input::Respond(connection, Box::new(Response { request_id, body })));
            work_time += started_at.elapsed();
            if work_time >= MIN_WORK_TIME {
                vatline_storage::pause_after_work(mem::take(&mut work_time));
            }
        }
    })?;
    Ok((sender, thread))
}
