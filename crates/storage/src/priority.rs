//! Keeps the threads for which no request waits out of the way of the others.

use std::{thread, time::Duration};

const PAUSE_RATIO: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// Sleeps for long enough that the calling thread works a quarter of the time. A lower priority alone still lets it fill
/// every idle moment of a core, and the scheduler then makes a waking thread wait for the end of its time slice.
pub fn pause_after_work(work_time: Duration) {
    thread::sleep((work_time * PAUSE_RATIO).min(MAX_PAUSE));
}

/// Lets the protocol thread preempt the calling thread. Only Linux has a priority per thread.
pub fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}
