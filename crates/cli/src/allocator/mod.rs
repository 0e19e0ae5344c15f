//! The global allocator: mimalloc, behind a per-thread stack of recently freed blocks.
//!
//! A transaction makes about a hundred short-lived allocations. mimalloc hands out every free block of a page before it
//! reuses one, so most of them would miss the CPU cache. The stack returns the block that was freed last. See
//! `journal/decisions/performance/efficiency.md`.
//!
//! It also counts the bytes that mimalloc has handed out, for the memory budget.

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

#[cfg(target_os = "linux")]
mod mappings;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
    sync::atomic::{AtomicIsize, AtomicU32, AtomicUsize, Ordering},
};

#[cfg(target_os = "linux")]
use mappings::MappingAllocator as BaseAllocator;
#[cfg(not(target_os = "linux"))]
use mimalloc::MiMalloc as BaseAllocator;
use vatline_model::prefetch::prefetch_bytes;

/// The distance between size classes, and the alignment of their blocks.
const CLASS_BYTES: usize = 16;
/// The classes reach the arenas of QuickJS, which have 4 KiB and a header.
const SMALL_CLASS_COUNT: usize = 264;
/// Larger classes hold TLS records, frames and log batches. Like mimalloc's, there are four from each power of two to the next.
const LARGE_CLASS_BASE_BYTES: usize = 4 << 10;
const MAX_BLOCK_BYTES: usize = 128 << 10;
const CLASS_COUNT: usize = SMALL_CLASS_COUNT + 4 * (MAX_BLOCK_BYTES / LARGE_CLASS_BASE_BYTES).ilog2() as usize;
/// A large class keeps at most this many times the limit of a small one, with no further block.
const LARGE_LIMIT_FACTOR: usize = 4;
/// The most that one thread keeps in one class.
const MAX_CLASS_BYTES: usize = 64 << 10;
/// A class also keeps at most the memory budget divided by this, and one block. That is about 1/200 of it for each thread.
const BUDGET_DIVISOR: usize = 64 << 10;

/// A thread publishes its allocations when they add up to this much.
const MAX_UNPUBLISHED_BYTES: usize = 64 << 10;

static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);
static TRIM_COUNT: AtomicU32 = AtomicU32::new(0);
static CLASS_LIMIT_BYTES: AtomicUsize = AtomicUsize::new(MAX_CLASS_BYTES);

pub struct CachingAllocator;

/// Bounds the stacks by the memory budget, toward which they count. A thread that frees the blocks of others fills its
/// stacks, and keeps them while it is idle.
pub fn limit_stacks(budget_bytes: usize) {
    CLASS_LIMIT_BYTES.store(MAX_CLASS_BYTES.min(budget_bytes / BUDGET_DIVISOR), Ordering::Relaxed);
}

/// Makes each thread give up its stacks and its free pages at its next deallocation. A few megabytes of scattered blocks
/// can keep tens of megabytes resident.
pub fn request_trim() {
    TRIM_COUNT.fetch_add(1, Ordering::Relaxed);
}

#[cold]
fn trim_thread() {
    unsafe extern "C" {
        fn mi_collect(is_forced: bool);
    }
    SEEN_TRIM_COUNT.set(TRIM_COUNT.load(Ordering::Relaxed));
    if CACHE.try_with(ThreadCache::free_blocks).is_ok() {
        // SAFETY: any thread may collect at any time.
        unsafe { mi_collect(false) };
    }
}

/// Returns the size of the live blocks and of those in the stacks.
pub fn get_allocated_bytes() -> usize {
    ALLOCATED_BYTES.load(Ordering::Relaxed).max(0) as usize
}

#[inline]
fn record_resize(old_bytes: usize, new_bytes: usize) {
    let mut unpublished_bytes = UNPUBLISHED_BYTES.get().wrapping_add(new_bytes as isize - old_bytes as isize);
    if unpublished_bytes.unsigned_abs() >= MAX_UNPUBLISHED_BYTES {
        ALLOCATED_BYTES.fetch_add(std::mem::take(&mut unpublished_bytes), Ordering::Relaxed);
    }
    UNPUBLISHED_BYTES.set(unpublished_bytes);
}

/// Returns `block`, and counts it unless it is null.
#[inline]
fn record_allocation(block: *mut u8, old_bytes: usize, new_bytes: usize) -> *mut u8 {
    if !block.is_null() {
        record_resize(old_bytes, new_bytes);
    }
    block
}

/// It is not inlined, so that the path through the stacks is small enough to be.
///
/// # Safety
/// As for [`GlobalAlloc::alloc`].
#[inline(never)]
unsafe fn allocate_uncached_block(layout: Layout) -> *mut u8 {
    // SAFETY: the caller guarantees that the size is not zero.
    record_allocation(unsafe { BaseAllocator.alloc(layout) }, 0, layout.size())
}

/// # Safety
/// [`BaseAllocator`] must have allocated `block` with `layout`.
#[inline(never)]
unsafe fn free_uncached_block(block: *mut u8, layout: Layout) {
    // SAFETY: the caller guarantees the layout.
    unsafe { BaseAllocator.dealloc(block, layout) };
    record_resize(layout.size(), 0);
}

/// Free blocks of one class. The first word of each points to the next.
struct BlockStack {
    top: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

struct ThreadCache([BlockStack; CLASS_COUNT]);

thread_local! {
    static SEEN_TRIM_COUNT: Cell<u32> = const { Cell::new(0) };
    static UNPUBLISHED_BYTES: Cell<isize> = const { Cell::new(0) };
    static CACHE: ThreadCache = const {
        ThreadCache([const { BlockStack { top: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) } }; CLASS_COUNT])
    };
}

impl BlockStack {
    #[inline]
    fn pop_block(&self, block_bytes: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|block| !block.is_null())?;
        // SAFETY: the stack owns the block, and `push_block` wrote its first word.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        // The next block can be one that a long-lived value has freed, which is not in the CPU cache.
        prefetch_bytes(self.top.get(), 1);
        self.byte_count.set(self.byte_count.get() - block_bytes);
        Some(block)
    }

    /// Takes ownership of `block` and returns true, unless the stack is full.
    ///
    /// # Safety
    /// `block` must be an unused allocation of this stack's class.
    #[inline]
    unsafe fn push_block(&self, block: *mut u8, block_bytes: usize) -> bool {
        let limit_bytes = CLASS_LIMIT_BYTES.load(Ordering::Relaxed);
        let has_space = if block_bytes <= SMALL_CLASS_COUNT * CLASS_BYTES {
            self.byte_count.get() < limit_bytes
        } else {
            self.byte_count.get() + block_bytes <= LARGE_LIMIT_FACTOR * limit_bytes
                && !vatline_server::experiment::Switch::NoLargeReuse.is_enabled()
        };
        if has_space {
            // SAFETY: every class has the size and the alignment of a pointer.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.byte_count.set(self.byte_count.get() + block_bytes);
        }
        has_space
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.free_blocks();
    }
}

impl ThreadCache {
    fn free_blocks(&self) {
        for (class, stack) in self.0.iter().enumerate() {
            let layout = get_class_layout(class);
            while let Some(block) = stack.pop_block(layout.size()) {
                // SAFETY: mimalloc allocated the block with the layout of its class.
                unsafe { free_uncached_block(block, layout) };
            }
        }
        ALLOCATED_BYTES.fetch_add(UNPUBLISHED_BYTES.take(), Ordering::Relaxed);
    }
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let last_offset = layout.size().wrapping_sub(1);
    let class = if last_offset < SMALL_CLASS_COUNT * CLASS_BYTES {
        last_offset / CLASS_BYTES
    } else {
        let exponent = (last_offset / LARGE_CLASS_BASE_BYTES).ilog2() as usize;
        SMALL_CLASS_COUNT + 4 * exponent + (last_offset >> exponent) / (LARGE_CLASS_BASE_BYTES / 4) - 4
    };
    (class < CLASS_COUNT && layout.align() <= CLASS_BYTES).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    let byte_count = match class.checked_sub(SMALL_CLASS_COUNT) {
        None => (class + 1) * CLASS_BYTES,
        Some(index) => ((5 + index % 4) * (LARGE_CLASS_BASE_BYTES / 4)) << (index / 4),
    };
    Layout::from_size_align(byte_count, CLASS_BYTES).expect("a class is small")
}

// SAFETY: a layout with a class is always backed by a mimalloc block of that class's layout, and any other layout by a
// block of its own. A block is in at most one stack, and only between its `dealloc` and its next `alloc`.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        let layout = class.map_or(layout, get_class_layout);
        let cached = class.and_then(|class| CACHE.try_with(|cache| cache.0[class].pop_block(layout.size())).ok()?);
        // SAFETY: the size is not zero.
        cached.unwrap_or_else(|| unsafe { allocate_uncached_block(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = find_class(layout).map_or(layout, get_class_layout);
        // SAFETY: the size is not zero.
        record_allocation(unsafe { BaseAllocator.alloc_zeroed(layout) }, 0, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if SEEN_TRIM_COUNT.get() != TRIM_COUNT.load(Ordering::Relaxed) {
            trim_thread();
        }
        let class = find_class(layout);
        let layout = class.map_or(layout, get_class_layout);
        // SAFETY: the caller gives up a block that `alloc` returned for the same layout.
        unsafe {
            let push_block = |class: usize| CACHE.try_with(|cache| cache.0[class].push_block(block, layout.size()));
            if class.map(push_block) != Some(Ok(true)) {
                free_uncached_block(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` forms a valid layout, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => {
                    record_allocation(BaseAllocator.realloc(block, layout, new_size), layout.size(), new_size)
                }
                (class, new_class) if class == new_class => block,
                _ => move_block(self, block, layout, new_size),
            }
        }
    }
}

/// Resizes `block` by copying it.
///
/// # Safety
/// As for [`GlobalAlloc::realloc`].
#[inline]
unsafe fn move_block(allocator: &impl GlobalAlloc, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
    // SAFETY: the caller guarantees that `new_size` forms a valid layout, and that `block` has `layout`.
    unsafe {
        let new_block = allocator.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
        if !new_block.is_null() {
            ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
            allocator.dealloc(block, layout);
        }
        new_block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_freed_block_is_reused_first() {
        let blocks = [vec![1_u8; 100], vec![2_u8; 100]];
        let expected_address = blocks[1].as_ptr();
        drop(blocks);
        let reused = Vec::<u8>::with_capacity(112);
        assert_eq!(reused.as_ptr(), expected_address);
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let find_size_class = |size| find_class(Layout::array::<u8>(size).unwrap());
        for size in 1..=MAX_BLOCK_BYTES {
            let class = find_size_class(size).unwrap();
            assert!(get_class_layout(class).size() >= size, "size={size}");
            assert!(class == 0 || get_class_layout(class - 1).size() < size, "size={size}");
        }
        assert_eq!([MAX_BLOCK_BYTES + 1, isize::MAX as usize].map(find_size_class), [None; 2]);
    }

    #[test]
    fn stacks_of_a_thread_take_a_small_part_of_the_budget() {
        const BUDGET_BYTES: usize = 256 << 20;
        limit_stacks(BUDGET_BYTES);
        for class in 0..CLASS_COUNT {
            drop(std::hint::black_box(vec![vec![1_u8; get_class_layout(class).size()]; 100]));
        }
        let stack_bytes: usize = CACHE.with(|cache| cache.0.iter().map(|stack| stack.byte_count.get()).sum());
        assert!((1..BUDGET_BYTES / 128).contains(&stack_bytes), "stack_bytes={stack_bytes}");
    }

    #[test]
    fn contents_survive_resizing_across_classes_and_threads() {
        let sizes = (1..2 * SMALL_CLASS_COUNT * CLASS_BYTES).step_by(7).chain((1..2 * MAX_BLOCK_BYTES).step_by(4093));
        let create_buffer = |size: usize| {
            let mut buffer = vec![size as u8; size];
            buffer.reserve_exact(size % 5000);
            buffer.resize(buffer.capacity(), 0xff);
            buffer.truncate(size.div_ceil(2));
            buffer.shrink_to_fit();
            (size, buffer)
        };
        let buffers: Vec<_> = std::thread::spawn(move || sizes.map(create_buffer).collect()).join().unwrap();
        for (size, buffer) in buffers {
            assert_eq!(buffer, vec![size as u8; size.div_ceil(2)]);
            drop(buffer);
            assert!(vec![0_u8; size.div_ceil(2)].iter().all(|&byte| byte == 0), "size={size}");
        }
    }
}
