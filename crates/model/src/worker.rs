//! Passes long computations to a thread that the driver supplies.

use std::sync::{OnceLock, mpsc::Sender};

/// Like the allocator, it belongs to the process, and has no effect on any result.
static WORKER: OnceLock<Sender<Box<dyn FnOnce() + Send>>> = OnceLock::new();

/// From now on, [`run_in_background`] passes its tasks to `worker`. Only the first call has an effect.
pub fn set_background_worker(worker: Sender<Box<dyn FnOnce() + Send>>) {
    let _ = WORKER.set(worker);
}

/// Runs a long computation outside the protocol thread, or at once if the process has no worker.
pub fn run_in_background(task: impl FnOnce() + Send + 'static) {
    match WORKER.get() {
        Some(worker) => worker.send(Box::new(task)).expect("the worker thread panicked"),
        None => task(),
    }
}

pub fn drop_in_background(value: impl Send + 'static) {
    run_in_background(move || drop(value));
}
