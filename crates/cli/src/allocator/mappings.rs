//! Gives each very large block a mapping of its own, which grows without a copy. A vector that doubled at 64 MiB would
//! otherwise stall its thread for about 100 ms.

use std::{
    alloc::{GlobalAlloc, Layout},
    ptr,
};

use mimalloc::MiMalloc;

/// A larger block would fragment the heap, and stay resident for a while after another thread has freed it. See
/// `journal/bugs/memory/freed-results-stay-resident.md`.
const MAX_HEAP_BLOCK_BYTES: usize = 8 << 20;
const MIN_PAGE_BYTES: usize = 4096;

/// Passes the other blocks to mimalloc.
pub struct MappingAllocator;

fn is_mapped(size: usize, align: usize) -> bool {
    size > MAX_HEAP_BLOCK_BYTES && align <= MIN_PAGE_BYTES
}

fn convert_mapping(address: *mut libc::c_void) -> *mut u8 {
    if address == libc::MAP_FAILED { ptr::null_mut() } else { address.cast() }
}

fn map_zeroed_block(size: usize) -> *mut u8 {
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new anonymous mapping overlaps nothing. The advice changes no contents, and fails for an invalid address.
    unsafe {
        let address = libc::mmap(ptr::null_mut(), size, protection, flags, -1, 0);
        libc::madvise(address, size, libc::MADV_HUGEPAGE);
        convert_mapping(address)
    }
}

// SAFETY: `is_mapped` depends only on the layout, so each block is resized and freed in the way that it was allocated.
unsafe impl GlobalAlloc for MappingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if is_mapped(layout.size(), layout.align()) {
            return map_zeroed_block(layout.size());
        }
        // SAFETY: the caller guarantees that the size is not zero.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if is_mapped(layout.size(), layout.align()) {
            return map_zeroed_block(layout.size());
        }
        // SAFETY: the caller guarantees that the size is not zero.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up a block that has `layout`.
        unsafe {
            if is_mapped(layout.size(), layout.align()) {
                libc::munmap(block.cast(), layout.size());
            } else {
                MiMalloc.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` forms a valid layout, and that `block` has `layout`.
        unsafe {
            match [layout.size(), new_size].map(|size| is_mapped(size, layout.align())) {
                [false, false] => MiMalloc.realloc(block, layout, new_size),
                [true, true] => {
                    convert_mapping(libc::mremap(block.cast(), layout.size(), new_size, libc::MREMAP_MAYMOVE))
                }
                _ => super::move_block(self, block, layout, new_size),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contents_survive_resizing_into_within_and_out_of_a_mapping() {
        let mut buffer = vec![0_u8; MAX_HEAP_BLOCK_BYTES + 1];
        for size in [4 * MAX_HEAP_BLOCK_BYTES, MAX_HEAP_BLOCK_BYTES + 5, MAX_HEAP_BLOCK_BYTES, 2 * MAX_HEAP_BLOCK_BYTES]
        {
            let index = size.min(buffer.len()) - 1;
            buffer[index] = 7;
            buffer.resize(size, 0);
            buffer.shrink_to_fit();
            assert_eq!((buffer[0], std::mem::take(&mut buffer[index])), (0, 7), "size={size}");
        }
    }
}
