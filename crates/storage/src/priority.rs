//! The scheduling priority of threads for which no request waits.

/// Lets the protocol thread preempt the calling thread. Only Linux has a priority per thread.
pub fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}
