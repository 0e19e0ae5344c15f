//! Decides when a node's heap takes memory from the kernel and returns it, so that the protocol thread does neither.
//!
//! - Huge pages halve the cost of a cache miss, and double the size of a small heap. They start at a threshold,
//!   and then replace the small pages too, which hold the oldest and most used state.
//! - With one core, the time of this thread would be that of the protocol thread, so the heap keeps its small pages.
//! - A page fault on a huge page takes up to milliseconds, so a busy heap is faulted in ahead of its use.
//! - A busy node would reuse purged memory within a checkpoint interval, so it purges rarely. It purges only whole huge
//!   pages, because a smaller purge splits one. An idle node with a small live heap goes back to small pages.
//! - Free pages count toward the machine's limit but not toward the memory budget. So from half of that limit on, the
//!   heap has no reserve, and beyond two thirds it returns memory as soon as it is freed.
//!
//! See `journal/decisions/performance/efficiency.md`.

#![allow(unsafe_code, reason = "mimalloc's options and `madvise` have no safe interface")]

use std::{
    ffi::{c_int, c_long},
    io, thread,
    time::{Duration, Instant},
};

use vatline_model::MemoryBudget;
use vatline_server::{get_process_cpu_seconds, get_resident_memory_bytes};

use crate::allocator::{get_allocated_bytes, limit_stacks, request_trim};

/// Indexes in `mi_option_e` of mimalloc 3, for which its bindings have no constants.
const PURGE_DELAY_OPTION: c_int = 15;
const MINIMAL_PURGE_SIZE_OPTION: c_int = 44;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The resident size from which new memory uses huge pages.
const MIN_LARGE_HEAP_BYTES: u64 = 128 << 20;
/// A large heap of a busy process keeps free memory resident: this part of its resident size, and at least the minimum.
/// That covers a doubling of the load.
const RESERVE_DIVISOR: usize = 5;
const MIN_RESERVE_BYTES: usize = 64 << 20;
/// Above the rate at which a node has been seen to fault in memory.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 2e9;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The fraction of a core from which the process counts as busy.
const MIN_BUSY_UTILIZATION: f64 = 0.2;
/// Moving a heap to huge pages blocks the page faults of other threads, of which a recovery has many.
const MIN_HUGE_PAGE_UPTIME: Duration = Duration::from_secs(5);
const IDLE_PURGE_INTERVAL: Duration = Duration::from_secs(15);
const BUSY_PURGE_INTERVAL: Duration = Duration::from_secs(600);

/// Starts the thread that manages the heap, and returns its budget. Call it before any other thread starts.
pub fn start_heap_manager(limit_bytes: usize) -> io::Result<MemoryBudget> {
    limit_stacks(limit_bytes);
    set_huge_pages_enabled(false);
    // SAFETY: the options exist in the pinned release, and no other thread is running.
    unsafe {
        libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, 2 * BUSY_PURGE_INTERVAL.as_millis() as c_long);
        libmimalloc_sys::mi_option_set_default(MINIMAL_PURGE_SIZE_OPTION, (HUGE_PAGE_BYTES >> 10) as c_long);
    }
    thread::Builder::new().name("heap".into()).spawn(move || manage_heap(limit_bytes as u64))?;
    Ok(MemoryBudget::new(limit_bytes, get_allocated_bytes))
}

/// Sleeps for [`POLL_INTERVAL`], and meanwhile shrinks the heap whenever the resident size is above `max_bytes`. Returns
/// true if it was.
fn limit_resident_size(max_bytes: u64) -> bool {
    let (deadline, mut has_shrunk) = (Instant::now() + POLL_INTERVAL, false);
    while let Some(remaining_time) = deadline.checked_duration_since(Instant::now()) {
        let headroom_bytes = max_bytes.saturating_sub(get_resident_memory_bytes().unwrap_or(0));
        if headroom_bytes == 0 {
            shrink_heap();
            has_shrunk = true;
        }
        let safe_time = Duration::from_secs_f64(headroom_bytes as f64 / MAX_GROWTH_BYTES_PER_SECOND);
        thread::sleep(safe_time.max(MIN_POLL_INTERVAL).min(remaining_time));
    }
    has_shrunk
}

/// Returns all free memory to the kernel, and goes back to small pages.
fn shrink_heap() {
    set_huge_pages_enabled(false);
    // SAFETY: any thread may collect at any time. Only a purge reads the option, and no other thread purges, because
    // this one always does before the purge delay has passed.
    unsafe {
        libmimalloc_sys::mi_option_set(MINIMAL_PURGE_SIZE_OPTION, 1);
        libmimalloc_sys::mi_collect(true);
        libmimalloc_sys::mi_option_set(MINIMAL_PURGE_SIZE_OPTION, (HUGE_PAGE_BYTES >> 10) as c_long);
    }
}

fn manage_heap(limit_bytes: u64) {
    let has_spare_core = thread::available_parallelism().is_ok_and(|count| count.get() > 1);
    let (mut last_cpu_seconds, mut is_large) = (0.0, false);
    let started_at = Instant::now();
    let (mut purged_at, mut busy_at) = (started_at, started_at);
    loop {
        is_large &= !limit_resident_size(limit_bytes / 3 * 2);
        let (cpu_seconds, resident_bytes) = (get_process_cpu_seconds(), get_resident_memory_bytes().unwrap_or(0));
        let is_sparse =
            (get_allocated_bytes() as u64) < MIN_LARGE_HEAP_BYTES / 2 && busy_at.elapsed() >= IDLE_PURGE_INTERVAL;
        if has_spare_core
            && !is_large
            && !is_sparse
            && started_at.elapsed() >= MIN_HUGE_PAGE_UPTIME
            && (MIN_LARGE_HEAP_BYTES..limit_bytes / 4).contains(&resident_bytes)
        {
            is_large = true;
            set_huge_pages_enabled(true);
            if let Err(error) = collapse_small_pages() {
                tracing::debug!(%error, "cannot move the heap to huge pages");
            }
        }
        if cpu_seconds - last_cpu_seconds >= MIN_BUSY_UTILIZATION * POLL_INTERVAL.as_secs_f64() {
            busy_at = Instant::now();
            if is_large && resident_bytes < limit_bytes / 2 {
                fault_in_reserve(MIN_RESERVE_BYTES.max(resident_bytes as usize / RESERVE_DIVISOR));
            }
        }
        if purged_at.max(busy_at).elapsed() >= IDLE_PURGE_INTERVAL || purged_at.elapsed() >= BUSY_PURGE_INTERVAL {
            if is_sparse {
                request_trim();
                thread::sleep(POLL_INTERVAL);
                shrink_heap();
                is_large = false;
            } else {
                // SAFETY: any thread may collect at any time.
                unsafe { libmimalloc_sys::mi_collect(true) };
            }
            purged_at = Instant::now();
        }
        last_cpu_seconds = cpu_seconds;
    }
}

/// Makes the memory resident that mimalloc would hand out next. The blocks that locate it are freed first, because
/// while they are held the other threads take memory beyond them, and fault.
#[cfg(target_os = "linux")]
fn fault_in_reserve(byte_count: usize) {
    /// mimalloc dedicates each aligned chunk of this size to one range of block sizes.
    const CHUNK_BYTES: usize = 32 << 20;
    /// Two fill a chunk. Smaller blocks would fit into gaps, and miss the unused chunks that other sizes take next.
    const BLOCK_BYTES: usize = 12 << 20;

    // SAFETY: any size is valid. The global allocator would give each block a mapping of its own.
    let allocate_block = |_| unsafe { libmimalloc_sys::mi_malloc(BLOCK_BYTES) };
    let blocks: Vec<_> = (0..2 * byte_count / CHUNK_BYTES).map(allocate_block).collect();
    let chunk_indexes: std::collections::BTreeSet<_> = blocks.iter().map(|block| block.addr() / CHUNK_BYTES).collect();
    // SAFETY: each block is null or from `mi_malloc`, and is freed once.
    blocks.into_iter().for_each(|block| unsafe { libmimalloc_sys::mi_free(block) });
    let list_pages = |index| (index * CHUNK_BYTES..(index + 1) * CHUNK_BYTES).step_by(HUGE_PAGE_BYTES);
    for address in chunk_indexes.into_iter().flat_map(list_pages) {
        let page = std::ptr::without_provenance_mut(address);
        // SAFETY: the advice changes no contents, whoever owns them. It fails where nothing writable is mapped, and
        // before Linux 5.14.
        unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
    }
}

#[cfg(not(target_os = "linux"))]
fn fault_in_reserve(_: usize) {}

#[cfg(target_os = "linux")]
fn set_huge_pages_enabled(is_enabled: bool) {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_enabled) {
        tracing::debug!(%error, is_enabled, "cannot change the use of transparent huge pages");
    }
}

#[cfg(not(target_os = "linux"))]
fn set_huge_pages_enabled(_: bool) {}

/// Moves the resident memory of the mappings for which mimalloc has requested huge pages to such pages.
#[cfg(target_os = "linux")]
fn collapse_small_pages() -> io::Result<()> {
    /// Since Linux 6.1. The `libc` crate has it only for glibc.
    const MADV_COLLAPSE: c_int = 25;

    let parse_address = |text| usize::from_str_radix(text, 16).ok();
    let mut addresses = 0..0;
    for line in std::fs::read_to_string("/proc/self/smaps")?.lines() {
        let mut words = line.split_whitespace();
        let first_word = words.next().unwrap_or_default();
        if let Some((start, end)) = first_word.split_once('-') {
            addresses = parse_address(start).zip(parse_address(end)).map_or(0..0, |(start, end)| start..end);
        } else if first_word == "VmFlags:" && words.any(|flag| flag == "hg") {
            for page_index in addresses.start.div_ceil(HUGE_PAGE_BYTES)..addresses.end / HUGE_PAGE_BYTES {
                let address = std::ptr::without_provenance_mut(page_index * HUGE_PAGE_BYTES);
                // SAFETY: the advice changes no contents. It fails without effect where nothing is resident or mapped.
                unsafe { libc::madvise(address, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
            }
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn collapse_small_pages() -> io::Result<()> {
    Ok(())
}
