//! The queue from the other threads to the protocol thread.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use mio::Waker;
use tokio::sync::oneshot;
use vatline_model::{ConnectionId, client::Response};
use vatline_node::{JobId, JobResult, Needs};
use vatline_storage::LogSequence;

pub enum Input {
    LogSynced {
        durable_sequence: LogSequence,
        duration: Duration,
        byte_count: usize,
    },
    CheckpointApplied {
        duration: Duration,
    },
    JobFetch(std::thread::ThreadId, JobId, Needs),
    JobFinished(std::thread::ThreadId, Box<JobResult>),
    Respond(ConnectionId, Box<Response>),
    GetReport(oneshot::Sender<serde_json::Value>),
    /// Asks whether the node has every rotation that has succeeded so far. It fetches those that it has missed.
    ConfirmSecrets(oneshot::Sender<bool>),
    BeginShutdown,
    /// The HTTP server has answered its last request.
    HttpStopped,
    Stop,
    /// Stops the node with this error.
    Fail(anyhow::Error),
}

#[derive(Default)]
struct State {
    inputs: Vec<Input>,
    /// True while the protocol thread may be blocked. Otherwise a sender saves the system call that wakes it.
    is_waiting: bool,
    is_closed: bool,
}

#[derive(Clone)]
pub struct Inbox {
    state: Arc<Mutex<State>>,
    waker: Arc<Waker>,
}

impl Inbox {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { state: Arc::default(), waker }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Drops `input` if the protocol thread has ended.
    pub fn send_input(&self, input: Input) {
        let mut state = self.lock_state();
        if !state.is_closed {
            state.inputs.push(input);
        }
        let is_waiting = mem::take(&mut state.is_waiting);
        drop(state);
        if is_waiting {
            self.waker.wake().expect("the event loop can be woken");
        }
    }

    /// Returns true if the inbox is empty, in which case the next input wakes the event loop.
    pub fn prepare_to_wait(&self) -> bool {
        let mut state = self.lock_state();
        state.is_waiting = state.inputs.is_empty();
        state.is_waiting
    }

    pub fn take_inputs(&self, inputs: &mut Vec<Input>) {
        let mut state = self.lock_state();
        state.is_waiting = false;
        inputs.append(&mut state.inputs);
    }

    pub fn close(&self) {
        *self.lock_state() = State { is_closed: true, ..State::default() };
    }
}
