//! The CPU clocks of the threads that run executions.

use std::{thread::JoinHandle, time::Duration};

pub fn read_thread_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID).expect("clock_gettime(CLOCK_THREAD_CPUTIME_ID) failed")
}

/// Returns `None` if `thread` has ended, or if the system is not Linux.
#[cfg(target_os = "linux")]
pub fn read_other_thread_cpu_time(thread: &JoinHandle<()>) -> Option<Duration> {
    use std::os::unix::thread::JoinHandleExt;

    let mut clock = 0;
    // SAFETY: the handle's thread is neither joined nor detached, so its id is valid. `clock` is valid for writes.
    let status = unsafe { libc::pthread_getcpuclockid(thread.as_pthread_t() as libc::pthread_t, &raw mut clock) };
    if status == 0 { read_clock(clock) } else { None }
}

#[cfg(not(target_os = "linux"))]
pub fn read_other_thread_cpu_time(_thread: &JoinHandle<()>) -> Option<Duration> {
    None
}

/// Returns how often the calling thread has blocked, or `None` if the system is not Linux.
#[cfg(target_os = "linux")]
pub(super) fn count_voluntary_switches() -> Option<u64> {
    let mut usage = std::mem::MaybeUninit::uninit();
    // SAFETY: `usage` is valid for writes.
    let status = unsafe { libc::getrusage(libc::RUSAGE_THREAD, usage.as_mut_ptr()) };
    // SAFETY: a successful call has initialized the field.
    (status == 0).then(|| unsafe { (*usage.as_ptr()).ru_nvcsw } as u64)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn count_voluntary_switches() -> Option<u64> {
    None
}

fn read_clock(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writes.
    let status = unsafe { libc::clock_gettime(clock, &raw mut time) };
    (status == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}
