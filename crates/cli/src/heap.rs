//! Decides when a node's heap takes memory from the kernel and returns it, so that the protocol thread does neither.
//!
//! - Huge pages halve the cost of a cache miss, and double the size of a small heap. They start at a threshold.
//! - A page fault on a huge page takes up to milliseconds, so a growing heap is faulted in ahead of its use.
//! - A busy node would reuse purged memory within a checkpoint interval, so it purges rarely. It purges only whole huge
//!   pages, because a smaller purge splits one for good.
//!
//! See `journal/efficiency.md`.

#![allow(unsafe_code)]

use std::{
    ffi::{c_int, c_long},
    hint::black_box,
    io, thread,
    time::{Duration, Instant},
};

use vatline_server::{get_process_cpu_seconds, get_resident_memory_bytes};

/// Indexes in `mi_option_e` of mimalloc 3, for which its bindings have no constants.
const PURGE_DELAY_OPTION: c_int = 15;
const MINIMAL_PURGE_SIZE_OPTION: c_int = 44;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The resident size from which new memory uses huge pages.
const MIN_LARGE_HEAP_BYTES: u64 = 128 << 20;
/// The free memory that is made resident while a large heap grows.
const RESERVE_BYTES: usize = 64 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The fraction of a core from which the process counts as busy.
const MIN_BUSY_UTILIZATION: f64 = 0.2;
const IDLE_PURGE_INTERVAL: Duration = Duration::from_secs(15);
const BUSY_PURGE_INTERVAL: Duration = Duration::from_secs(600);

/// Starts the thread that manages the heap. Call it before any other thread starts.
pub fn start_heap_manager() -> io::Result<()> {
    set_huge_pages_enabled(false);
    // SAFETY: the options exist in the pinned release, and no other thread is running.
    unsafe {
        libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, 2 * BUSY_PURGE_INTERVAL.as_millis() as c_long);
        libmimalloc_sys::mi_option_set_default(MINIMAL_PURGE_SIZE_OPTION, (HUGE_PAGE_BYTES >> 10) as c_long);
    }
    thread::Builder::new().name("heap".into()).spawn(manage_heap).map(drop)
}

fn manage_heap() {
    let (mut last_cpu_seconds, mut last_resident_bytes, mut is_large) = (0.0, 0, false);
    let (mut purged_at, mut busy_at) = (Instant::now(), Instant::now());
    loop {
        thread::sleep(POLL_INTERVAL);
        let (cpu_seconds, resident_bytes) = (get_process_cpu_seconds(), get_resident_memory_bytes().unwrap_or(0));
        if !is_large && resident_bytes >= MIN_LARGE_HEAP_BYTES {
            is_large = true;
            set_huge_pages_enabled(true);
        }
        if cpu_seconds - last_cpu_seconds >= MIN_BUSY_UTILIZATION * POLL_INTERVAL.as_secs_f64() {
            busy_at = Instant::now();
            if is_large && resident_bytes >= last_resident_bytes + HUGE_PAGE_BYTES as u64 {
                fault_in_reserve();
            }
        }
        if purged_at.max(busy_at).elapsed() >= IDLE_PURGE_INTERVAL || purged_at.elapsed() >= BUSY_PURGE_INTERVAL {
            // SAFETY: any thread may collect at any time.
            unsafe { libmimalloc_sys::mi_collect(true) };
            purged_at = Instant::now();
        }
        (last_cpu_seconds, last_resident_bytes) = (cpu_seconds, resident_bytes);
    }
}

/// Writes to the memory that mimalloc would hand out next, and frees it again.
fn fault_in_reserve() {
    let touch_block = |_| {
        let mut block = Vec::<u8>::with_capacity(HUGE_PAGE_BYTES);
        block.spare_capacity_mut().iter_mut().step_by(4096).for_each(|byte| _ = byte.write(0));
        black_box(block)
    };
    drop((0..RESERVE_BYTES / HUGE_PAGE_BYTES).map(touch_block).collect::<Vec<_>>());
}

#[cfg(target_os = "linux")]
fn set_huge_pages_enabled(is_enabled: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_enabled) {
        tracing::debug!(%error, is_enabled, "cannot change the use of transparent huge pages");
    }
}

#[cfg(not(target_os = "linux"))]
fn set_huge_pages_enabled(_: bool) {}
