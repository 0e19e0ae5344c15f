//! A thread that computes the replies to operator requests that read the disk. It starts with the first job.
//!
//! Connections are served round-robin. A sheddable job is refused instead of running late, so the thread does at most
//! [`MAX_QUEUE_TIME`] of work for clients that have timed out or disconnected.

use std::{
    collections::VecDeque,
    io, mem,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use vatline_model::{
    ConnectionId, ErrorCode, Failure,
    client::{Response, ResponseBody},
};

use crate::inbox::{Inbox, Input};

/// Like a checkpoint, a job yields to the protocol thread.
const NICENESS: i32 = 5;
/// Small jobs share a pause, and a wake-up of the protocol thread.
const MIN_WORK_TIME: Duration = Duration::from_micros(500);
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// Each can hold a copy of a megabyte of entries.
const MAX_SHEDDABLE_JOB_COUNT: usize = 64;

type Job = Box<dyn FnOnce() -> ResponseBody + Send>;

struct Task {
    connection: ConnectionId,
    request_id: u64,
    /// `None` unless the job is sheddable.
    start_deadline: Option<Instant>,
    job: Job,
}

impl Task {
    fn build_reply(self, is_shed: bool) -> Input {
        let body = if is_shed {
            ResponseBody::Refused(Failure::new(ErrorCode::Overloaded, "the node has too many queued reads; retry"))
        } else {
            (self.job)()
        };
        Input::Respond(self.connection, Box::new(Response { request_id: self.request_id, body }))
    }
}

/// One queue for each connection that has tasks, in the order in which they are served.
#[derive(Default)]
struct TaskQueues(VecDeque<VecDeque<Task>>);

impl TaskQueues {
    /// Above [`MAX_SHEDDABLE_JOB_COUNT`], removes and returns the last sheddable task of the connection that has the most.
    fn push_task(&mut self, task: Task) -> Option<Task> {
        match self.0.iter_mut().find(|queue| queue[0].connection == task.connection) {
            Some(queue) => queue.push_back(task),
            None => self.0.push_back([task].into()),
        }
        let is_sheddable = |task: &Task| task.start_deadline.is_some();
        let count_sheddable = |queue: &VecDeque<Task>| queue.iter().filter(|task| is_sheddable(task)).count();
        if self.0.iter().map(count_sheddable).sum::<usize>() <= MAX_SHEDDABLE_JOB_COUNT {
            return None;
        }
        let queue = self.0.iter_mut().max_by_key(|queue| count_sheddable(queue))?;
        let shed_task = queue.remove(queue.iter().rposition(is_sheddable)?);
        self.0.retain(|queue| !queue.is_empty());
        shed_task
    }

    fn pop_task(&mut self) -> Option<Task> {
        let mut queue = self.0.pop_front()?;
        let task = queue.pop_front();
        self.0.extend((!queue.is_empty()).then_some(queue));
        task
    }
}

fn lock_queues(queues: &Mutex<TaskQueues>) -> MutexGuard<'_, TaskQueues> {
    queues.lock().expect("no job runs under the lock")
}

pub struct ReplyThread {
    name: &'static str,
    queues: Arc<Mutex<TaskQueues>>,
    /// The channel has one message for each queued task.
    running: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl ReplyThread {
    pub fn new(name: &'static str) -> Self {
        Self { name, queues: Arc::default(), running: None }
    }

    /// The response arrives in `inbox`. It is for requests of which each client has few outstanding.
    pub fn start_job(
        &mut self,
        inbox: &Inbox,
        connection: ConnectionId,
        request_id: u64,
        job: impl FnOnce() -> ResponseBody + Send + 'static,
    ) {
        self.queue_task(inbox, Task { connection, request_id, start_deadline: None, job: Box::new(job) });
    }

    /// Like [`Self::start_job`], except that the response is `overloaded` if the job cannot start soon.
    pub fn start_sheddable_job(
        &mut self,
        inbox: &Inbox,
        connection: ConnectionId,
        request_id: u64,
        job: impl FnOnce() -> ResponseBody + Send + 'static,
    ) {
        let start_deadline = Some(Instant::now() + MAX_QUEUE_TIME);
        self.queue_task(inbox, Task { connection, request_id, start_deadline, job: Box::new(job) });
    }

    fn queue_task(&mut self, inbox: &Inbox, task: Task) {
        let name = self.name;
        if self.running.is_none() {
            let result = spawn_thread(name, self.queues.clone(), inbox.clone());
            self.running = result.inspect_err(|error| tracing::error!(name, %error, "cannot start a thread")).ok();
        }
        let Some((sender, _)) = &self.running else { return };
        let shed_task = lock_queues(&self.queues).push_task(task);
        match shed_task {
            Some(task) => inbox.send_input(task.build_reply(true)),
            None => sender.send(()).expect("the thread ends after its sender"),
        }
    }

    /// Discards the queued jobs, and returns when no job uses the data directory.
    pub fn join(self) {
        lock_queues(&self.queues).0.clear();
        if let Some((sender, thread)) = self.running {
            drop(sender);
            thread.join().expect("a job panicked");
        }
    }
}

fn spawn_thread(
    name: &str,
    queues: Arc<Mutex<TaskQueues>>,
    inbox: Inbox,
) -> io::Result<(mpsc::Sender<()>, JoinHandle<()>)> {
    let (sender, receiver) = mpsc::channel();
    let thread = thread::Builder::new().name(name.into()).spawn(move || {
        vatline_storage::lower_thread_priority(NICENESS);
        let mut work_time = Duration::ZERO;
        for task in receiver.into_iter().filter_map(|()| lock_queues(&queues).pop_task()) {
            let started_at = Instant::now();
            let is_shed = task.start_deadline.is_some_and(|deadline| started_at > deadline);
            inbox.send_input(task.build_reply(is_shed));
            work_time += started_at.elapsed();
            if work_time >= MIN_WORK_TIME {
                vatline_storage::pause_after_work(mem::take(&mut work_time));
            }
        }
    })?;
    Ok((sender, thread))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues a sheddable job for each of `connections` behind a job that ends `delay` later. Returns the connection of each
    /// that has run, in order. All others have been refused.
    fn run_jobs(connections: &[u64], delay: Duration) -> Vec<u64> {
        let inbox = Inbox::new(|| {});
        let (mut reply_thread, (sender, receiver)) = (ReplyThread::new("test"), mpsc::channel());
        reply_thread.start_job(&inbox, ConnectionId(0), 0, move || receiver.recv().unwrap());
        for connection in connections {
            reply_thread.start_sheddable_job(&inbox, ConnectionId(*connection), 0, || ResponseBody::Done);
        }
        thread::sleep(delay);
        sender.send(ResponseBody::Admin("null".into())).unwrap();
        let mut inputs = Vec::new();
        while inputs.len() <= connections.len() {
            thread::sleep(Duration::from_millis(1));
            inbox.take_inputs(&mut inputs);
        }
        reply_thread.join();
        let get_served_connection = |input| match input {
            Input::Respond(connection, response) if response.body == ResponseBody::Done => Some(connection.0),
            _ => None,
        };
        inputs.into_iter().filter_map(get_served_connection).collect()
    }

    #[test]
    fn late_jobs_are_refused_without_running() {
        assert_eq!(run_jobs(&[1, 1, 2], MAX_QUEUE_TIME), [0; 0]);
    }

    #[test]
    fn a_connection_with_many_jobs_neither_delays_nor_displaces_another() {
        let mut queues = TaskQueues::default();
        let mut push_task = |connection| {
            let (connection, job) = (ConnectionId(connection), Box::new(|| ResponseBody::Done));
            let task = Task { connection, request_id: 0, start_deadline: Some(Instant::now()), job };
            queues.push_task(task).map(|shed_task| shed_task.connection.0)
        };
        assert!((0..MAX_SHEDDABLE_JOB_COUNT).all(|_| push_task(1).is_none()));
        assert_eq!([push_task(1), push_task(2)], [Some(1); 2]);
        let order: Vec<_> = std::iter::from_fn(|| queues.pop_task()).map(|task| task.connection.0).collect();
        assert_eq!((&order[..3], order.len()), (&[1, 2, 1][..], MAX_SHEDDABLE_JOB_COUNT));
    }
}
