//! The resources of this process.

use rustix::{
    process::{Resource, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};

/// Holds the default numbers of clients and HTTP connections and 1,000 peers. It takes 256 KiB in the kernel.
const DESCRIPTOR_TABLE_SIZE: u64 = 32_768;

/// A node has a connection to every peer, and the usual soft limit is 1,024.
pub fn raise_file_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    // macOS reports no hard limit, and refuses a soft limit above `OPEN_MAX`.
    limit.current = limit.maximum.or(limit.current.max(Some(10_240)));
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, ?limit, "cannot raise the file descriptor limit");
    }
    // Linux doubles the table on demand, and with several threads each doubling waits for an RCU grace period. That
    // would be in `accept` or `connect` on the protocol thread. The table never shrinks.
    let table_size = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(DESCRIPTOR_TABLE_SIZE);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), table_size as i32 - 1) {
        tracing::debug!(%error, table_size, "cannot grow the file descriptor table");
    }
}

/// Returns a quarter of the file descriptor limit. Binary clients, peers with handshakes, and HTTP may each use that
/// many, so that no number of connections keeps the node from opening a file, which would stop it.
pub fn get_connection_quota() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4).min(1 << 22) as usize
}

pub fn get_process_cpu_seconds() -> f64 {
    read_clock_seconds(ClockId::ProcessCPUTime)
}

pub fn get_thread_cpu_seconds() -> f64 {
    read_clock_seconds(ClockId::ThreadCPUTime)
}

/// Returns the time for which the calling thread was runnable and had no core, or 0 on a system without `/proc`.
pub fn get_thread_run_queue_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    statistics.split(' ').nth(1).and_then(|time_ns| time_ns.parse().ok()).unwrap_or(0.0) * 1e-9
}

fn read_clock_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Returns `None` on a system without `/proc`.
pub fn get_resident_memory_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_descriptor_table_is_grown_in_advance() {
        raise_file_descriptor_limit();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let table_size: u64 =
            status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse().ok()).unwrap();
        assert!(table_size >= DESCRIPTOR_TABLE_SIZE.min(get_connection_quota() as u64 * 4), "table_size={table_size}");
    }
}

/// Makes a failed read of the state store end the process with status 1, like any other disk error, and not as a crash.
pub fn exit_on_read_errors() {
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload().is::<vatline_storage::StorageError>() {
        true => std::process::exit(1),
        false => previous_hook(panic),
    }));
}
