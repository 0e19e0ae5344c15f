//! Cache prefetching.
//!
//! With thousands of timelines, nearly every input finds its state outside the CPU cache, and the misses cost more
//! than the work. Batches therefore request the memory of several inputs before they use the first.

use std::collections::VecDeque;

/// The number of inputs whose misses overlap.
pub const PREFETCH_GROUP_SIZE: usize = 16;
const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the `byte_count` bytes at `address`, which need not be initialized.
#[inline]
pub fn prefetch_bytes(address: *const u8, byte_count: usize) {
    let misalignment = address.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[inline]
pub fn prefetch_value<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// Starts to load the fields of one `repr(C)` struct from `first` through `last`.
#[inline]
pub fn prefetch_fields<First, Last>(first: &First, last: &Last) {
    let start = std::ptr::from_ref(first).cast::<u8>();
    prefetch_bytes(start, std::ptr::from_ref(last).addr() + size_of::<Last>() - start.addr());
}

/// Starts to load the first item of `queue`, and the memory after its last, where the next is usually stored.
#[inline]
pub fn prefetch_queue_ends<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch_line(front.as_ptr().cast());
    prefetch_bytes(if back.is_empty() { front } else { back }.as_ptr_range().end.cast(), size_of::<T>());
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "stable Rust has no safe prefetch")]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes memory, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
