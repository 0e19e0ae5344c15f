//! The resources of this process.

use rustix::{
    process::{Resource, getrlimit, setrlimit},
    time::{ClockId, clock_gettime},
};

/// A node has a connection to every peer, and the usual soft limit is 1,024.
pub fn raise_file_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    // macOS reports no hard limit, and refuses a soft limit above `OPEN_MAX`.
    limit.current = limit.maximum.or(limit.current.max(Some(10_240)));
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, ?limit, "cannot raise the file descriptor limit");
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

fn read_clock_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Returns `None` on a system without `/proc`.
pub fn get_resident_memory_bytes() -> Option<u64> {
    let page_count: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}
