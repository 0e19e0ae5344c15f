//! The allocator of a QuickJS runtime: Rust's global allocator or a [`ResettableHeap`], subject to a [`Budget`].
//!
//! QuickJS carves small objects out of 4 KiB arenas, so these functions see only arenas and larger blocks. Each block
//! starts with a header that holds its size.

use std::{
    alloc::{self, Layout},
    cell::RefCell,
    ffi::c_void,
    io, ptr,
    rc::Rc,
};

use rquickjs_sys as qjs;
use rustc_hash::FxHashSet;

use super::{Budget, snapshot::ResettableHeap};

const HEADER_BYTES: usize = 16;
/// Whatever the limits are, the size with its header must form a [`Layout`].
const MAX_BLOCK_BYTES: usize = isize::MAX as usize / 2;

pub struct Allocator {
    pub budget: Budget,
    pub resettable_heap: Option<Rc<ResettableHeap>>,
    /// The live blocks from the global allocator.
    blocks: RefCell<FxHashSet<*mut c_void>>,
}

impl Allocator {
    pub fn new(budget: Budget, is_resettable: bool) -> io::Result<Self> {
        let resettable_heap = is_resettable.then(ResettableHeap::new).transpose()?;
        Ok(Self { budget, resettable_heap, blocks: RefCell::default() })
    }

    /// Frees every block outside the resettable heap.
    ///
    /// # Safety
    /// None of them may be used again.
    pub unsafe fn free_blocks(&self) {
        for block in self.blocks.take() {
            // SAFETY: the caller's contract. `reallocate` made the block.
            unsafe {
                let size = get_size(block) as usize;
                self.budget.record_resize(size, 0);
                alloc::dealloc(block.byte_sub(HEADER_BYTES).cast(), get_layout(size));
            }
        }
    }
}

impl Drop for Allocator {
    /// QuickJS can leak a block when another allocation is refused.
    fn drop(&mut self) {
        // SAFETY: the allocator outlives the runtime.
        unsafe { self.free_blocks() };
    }
}

/// The opaque pointer of these functions is an [`Allocator`] that outlives the runtime.
pub const FUNCTIONS: qjs::JSMallocFunctions = qjs::JSMallocFunctions {
    js_calloc: Some(allocate_zeroed),
    js_malloc: Some(allocate),
    js_free: Some(free),
    js_realloc: Some(reallocate),
    js_malloc_usable_size: Some(get_size),
};

fn get_layout(size: usize) -> Layout {
    Layout::from_size_align(size + HEADER_BYTES, HEADER_BYTES).expect("size is at most MAX_BLOCK_BYTES")
}

unsafe extern "C" fn allocate(allocator: *mut c_void, size: qjs::size_t) -> *mut c_void {
    // SAFETY: QuickJS passes the runtime's opaque pointer, and a null block is allowed.
    unsafe { reallocate(allocator, ptr::null_mut(), size) }
}

unsafe extern "C" fn allocate_zeroed(allocator: *mut c_void, count: qjs::size_t, size: qjs::size_t) -> *mut c_void {
    let total_size = count.saturating_mul(size);
    // SAFETY: a block that `allocate` returns has `total_size` writable bytes.
    unsafe {
        let block = allocate(allocator, total_size);
        if !block.is_null() {
            block.write_bytes(0, total_size as usize);
        }
        block
    }
}

unsafe extern "C" fn reallocate(allocator: *mut c_void, block: *mut c_void, size: qjs::size_t) -> *mut c_void {
    let size = size as usize;
    // SAFETY: `allocator` is the runtime's opaque pointer. `block` is null, or follows a header that this function wrote
    // at the start of an allocation with `get_layout(old_size)`.
    unsafe {
        let Allocator { budget, resettable_heap, blocks } = &*allocator.cast();
        let old_size = get_size(block) as usize;
        if size > old_size && (!budget.admit_allocation(size, size - old_size) || size > MAX_BLOCK_BYTES) {
            return ptr::null_mut();
        }
        let image = resettable_heap.as_ref().filter(|heap| !heap.has_snapshot());
        let is_global = !block.is_null() && blocks.borrow().contains(&block);
        let header = match image {
            Some(heap) => heap.allocate(get_layout(size)),
            None if is_global => {
                alloc::realloc(block.byte_sub(HEADER_BYTES).cast(), get_layout(old_size), get_layout(size).size())
            }
            None => alloc::alloc(get_layout(size)),
        };
        if header.is_null() {
            return ptr::null_mut();
        }
        header.cast::<usize>().write(size);
        let new_block = header.add(HEADER_BYTES).cast::<c_void>();
        budget.record_resize(if is_global { old_size } else { 0 }, size);
        if is_global {
            blocks.borrow_mut().remove(&block);
        } else if !block.is_null() {
            new_block.cast::<u8>().copy_from_nonoverlapping(block.cast(), old_size.min(size));
            free(allocator, block);
        }
        if image.is_none() {
            blocks.borrow_mut().insert(new_block);
        }
        new_block
    }
}

unsafe extern "C" fn free(allocator: *mut c_void, block: *mut c_void) {
    if block.is_null() {
        return;
    }
    // SAFETY: as in `reallocate`.
    unsafe {
        let size = get_size(block) as usize;
        let Allocator { budget, resettable_heap, blocks } = &*allocator.cast();
        let header = block.byte_sub(HEADER_BYTES).cast();
        if blocks.borrow_mut().remove(&block) {
            alloc::dealloc(header, get_layout(size));
        } else if let Some(heap) = resettable_heap.as_ref().filter(|heap| !heap.has_snapshot()) {
            heap.free(header, get_layout(size));
        } else {
            // A block of the snapshot stays allocated.
            return;
        }
        budget.record_resize(size, 0);
    }
}

unsafe extern "C" fn get_size(block: *const c_void) -> qjs::size_t {
    if block.is_null() {
        return 0;
    }
    // SAFETY: `reallocate` wrote the size into the header before the block.
    unsafe { block.byte_sub(HEADER_BYTES).cast::<usize>().read() as qjs::size_t }
}
