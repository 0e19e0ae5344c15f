//! Counts the bytes that an execution writes to the block of a large string.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ptr, slice,
    time::Duration,
};

use vatline_model::{Execution, InvocationKind, Lane};
use vatline_script::{Limits, ScriptEngine};

use crate::harness::*;

const STRING_BYTES: usize = 4_000_000;

thread_local! {
    static IS_AWAITING_BLOCK: Cell<bool> = const { Cell::new(false) };
    static TRACKED_BLOCK: Cell<*mut u8> = const { Cell::new(ptr::null_mut()) };
    /// The number of nonzero bytes that the tracked block had when it was freed or resized.
    static FILLED_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Zeroes and tracks the first block of at least `STRING_BYTES` after its thread has set `IS_AWAITING_BLOCK`.
struct TrackingAllocator;

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

/// # Safety
/// `block` must be allocated with `layout`.
unsafe fn end_tracking(block: *mut u8, layout: Layout) {
    if block == TRACKED_BLOCK.get() {
        TRACKED_BLOCK.set(ptr::null_mut());
        // SAFETY: the caller's contract. The tracked block was initialized with zeros.
        let bytes = unsafe { slice::from_raw_parts(block, layout.size()) };
        FILLED_BYTES.set(Some(bytes.iter().filter(|&&byte| byte != 0).count()));
    }
}

// SAFETY: every block comes from `System` and returns to it.
unsafe impl GlobalAlloc for TrackingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= STRING_BYTES && IS_AWAITING_BLOCK.take() {
            // SAFETY: the caller's contract.
            TRACKED_BLOCK.set(unsafe { System.alloc_zeroed(layout) });
            return TRACKED_BLOCK.get();
        }
        // SAFETY: the caller's contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller's contract.
        unsafe {
            end_tracking(block, layout);
            System.realloc(block, layout, new_size)
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract.
        unsafe {
            end_tracking(block, layout);
            System.dealloc(block, layout);
        }
    }
}

#[test]
fn inline_lane_does_not_fill_a_string_above_its_limit() {
    let source = format!(
        "export default class Root extends Persistent {{
          repeatCharacter() {{ return 'a'.repeat({STRING_BYTES}).length; }}
          repeatPair() {{ return 'ab'.repeat({STRING_BYTES} / 2).length; }}
          padWithPair() {{ return ''.padEnd({STRING_BYTES}, 'ab').length; }}
        }}"
    );
    // A loop checks the limits after at most 4,096 iterations, which write up to two bytes each.
    for (lane, expected_range) in [(Lane::Background, STRING_BYTES..STRING_BYTES + 100), (Lane::Inline, 0..8_300)] {
        let limits = Limits { cpu_time: Duration::MAX, ..Limits::for_lane(lane) };
        let mut harness = Harness::with_engine(ScriptEngine::with_limits(lane, limits), &source);
        let filled_bytes = ["repeatCharacter", "repeatPair", "padWithPair"].map(|method| {
            IS_AWAITING_BLOCK.set(true);
            let execution = harness.execute(InvocationKind::Call, harness.root, method, &[]);
            assert_eq!(execution == Execution::OverBudget, lane == Lane::Inline, "method={method}");
            FILLED_BYTES.take().expect("the execution allocates and frees the string")
        });
        assert!(filled_bytes.iter().all(|count| expected_range.contains(count)), "filled_bytes={filled_bytes:?}");
    }
}
