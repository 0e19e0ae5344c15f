//! Cache prefetching.
//!
//! With thousands of timelines, nearly every message finds its replica outside the CPU cache, and the misses cost more
//! than the work. Batches therefore request the memory of several replicas before they use the first.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the `byte_count` bytes at `address`, which need not be initialized.
#[inline]
pub(crate) fn prefetch_bytes(address: *const u8, byte_count: usize) {
    let misalignment = address.addr() % CACHE_LINE_BYTES;
    for offset in (0..misalignment + byte_count).step_by(CACHE_LINE_BYTES) {
        prefetch_line(address.wrapping_sub(misalignment).wrapping_add(offset));
    }
}

#[inline]
pub(crate) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of::<T>());
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
#[inline]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes memory, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
