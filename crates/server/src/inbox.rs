//! The queue from other threads to an event loop.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use vatline_model::{ConnectionId, admin::stage_times::StageTime, client::Response};
use vatline_node::{JobId, JobResult, Needs, ReadResult};
use vatline_storage::LogSequence;

/// What the threads of a shard send to its event loop.
pub enum Input {
    LogSynced {
        durable_sequence: LogSequence,
        duration: Duration,
        byte_count: usize,
        /// The wait of its records for the log's thread.
        queue_time: StageTime,
        synced_at: Instant,
    },
    CheckpointApplied {
        duration: Duration,
    },
    StoreRead(ReadResult),
    JobFetch(std::thread::ThreadId, JobId, Needs),
    JobFinished(std::thread::ThreadId, Box<JobResult>),
    Respond(ConnectionId, Box<Response>),
    /// Stops the node with this error.
    Fail(anyhow::Error),
}

struct State<T> {
    inputs: Vec<T>,
    /// True while the event loop may be blocked. Otherwise a sender saves the system call that wakes it.
    is_waiting: bool,
    is_closed: bool,
}

pub struct Inbox<T = Input> {
    state: Arc<Mutex<State<T>>>,
    wake_loop: Arc<dyn Fn() + Send + Sync>,
}

impl<T> Clone for Inbox<T> {
    fn clone(&self) -> Self {
        Self { state: self.state.clone(), wake_loop: self.wake_loop.clone() }
    }
}

impl<T> Inbox<T> {
    pub fn new(wake_loop: impl Fn() + Send + Sync + 'static) -> Self {
        let state = State { inputs: Vec::new(), is_waiting: false, is_closed: false };
        Self { state: Arc::new(state.into()), wake_loop: Arc::new(wake_loop) }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Drops `input` if the event loop has ended.
    pub fn send_input(&self, input: T) {
        let mut state = self.lock_state();
        if !state.is_closed {
            state.inputs.push(input);
        }
        let is_waiting = mem::take(&mut state.is_waiting);
        drop(state);
        if is_waiting {
            (self.wake_loop)();
        }
    }

    /// Returns true if the inbox is empty, in which case the next input wakes the event loop.
    pub fn prepare_to_wait(&self) -> bool {
        let mut state = self.lock_state();
        state.is_waiting = state.inputs.is_empty();
        state.is_waiting
    }

    pub fn has_inputs(&self) -> bool {
        !self.lock_state().inputs.is_empty()
    }

    pub fn take_inputs(&self, inputs: &mut Vec<T>) {
        let mut state = self.lock_state();
        state.is_waiting = false;
        inputs.append(&mut state.inputs);
    }

    pub fn close(&self) {
        *self.lock_state() = State { inputs: Vec::new(), is_waiting: false, is_closed: true };
    }
}
