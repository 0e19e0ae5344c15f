//! A heap that can be reset to a snapshot, at a cost proportional to the pages that have been written.
//!
//! Until the snapshot is taken, blocks come from one mapping, the image. The image is then write-protected. The first
//! write to a page faults, and the handler saves the page and unprotects it. A reset copies the saved pages back, and the
//! allocator frees all later blocks. The pages stay writable, so a steady workload causes no faults and no system calls.
//! `journal/decisions/runtime/libraries.md` has the alternatives.

use std::{
    alloc::Layout,
    cell::{Cell, RefCell},
    ffi::{c_int, c_void},
    io, ptr,
    rc::Rc,
    sync::{
        OnceLock,
        atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst},
    },
};

use rustc_hash::FxHashMap;

/// Address space, not memory. It is twice the heap limit of loading.
const MAX_IMAGE_BYTES: usize = 1 << 30;
/// The image and its saved pages become writable in steps of this size, a multiple of every page size. Only writable
/// pages count against `RLIMIT_DATA` and the kernel's commit limit.
const GROWTH_STEP_BYTES: usize = 1 << 20;
/// A larger image has larger pages. Each writable page can split the mapping, and the kernel limits their number.
const MAX_PAGE_COUNT: usize = 8192;
/// The image, then the saved pages at the same offsets.
const MAPPING_BYTES: usize = 2 * MAX_IMAGE_BYTES;
/// All pages are protected again after this many resets, so that a rare method does not slow the others for good.
const RESETS_PER_PROTECTION: usize = 1024;
/// A node has one heap per engine, and a second one during a deploy.
const MAX_HEAP_COUNT: usize = 4096;
/// macOS reports a write to a protected page as `SIGBUS`.
const FAULT_SIGNALS: [c_int; 2] = [libc::SIGSEGV, libc::SIGBUS];

static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; 2]> = OnceLock::new();
/// The address of each image with its heap, or 0 in a free slot. A signal handler can take no lock.
static REGISTRY: [(AtomicUsize, AtomicPtr<ResettableHeap>); MAX_HEAP_COUNT] =
    [const { (AtomicUsize::new(0), AtomicPtr::new(ptr::null_mut())) }; MAX_HEAP_COUNT];

pub struct ResettableHeap {
    registry_index: usize,
    mapping: *mut u8,
    /// The unit of protection, a multiple of the page size of the system.
    page_bytes: Cell<usize>,
    image_bytes: Cell<usize>,
    /// The size to which the image can grow without a system call.
    capacity_bytes: Cell<usize>,
    /// The freed blocks of the image, by size class.
    free_blocks: RefCell<FxHashMap<usize, Vec<*mut u8>>>,
    has_snapshot: Cell<bool>,
    saved_page_count: AtomicUsize,
    /// The offsets of the saved pages.
    saved_offsets: Box<[AtomicUsize]>,
    reset_count: Cell<usize>,
}

impl ResettableHeap {
    pub fn new() -> io::Result<Rc<Self>> {
        install_fault_handler();
        let (access, flags) = (libc::PROT_NONE, libc::MAP_PRIVATE | libc::MAP_ANON | libc::MAP_NORESERVE);
        // SAFETY: a new anonymous mapping aliases nothing, and `sysconf` has no precondition.
        let (mapping, page_bytes) = unsafe {
            (libc::mmap(ptr::null_mut(), MAPPING_BYTES, access, flags, -1, 0), libc::sysconf(libc::_SC_PAGESIZE))
        };
        if mapping == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let registry_index = REGISTRY
            .iter()
            .position(|(image, _)| image.compare_exchange(0, mapping.addr(), SeqCst, SeqCst).is_ok())
            .expect("a process has fewer than MAX_HEAP_COUNT engines");
        let heap = Rc::new(Self {
            registry_index,
            mapping: mapping.cast(),
            page_bytes: Cell::new(page_bytes as usize),
            image_bytes: Cell::new(0),
            capacity_bytes: Cell::new(0),
            free_blocks: RefCell::default(),
            has_snapshot: Cell::new(false),
            saved_page_count: AtomicUsize::new(0),
            saved_offsets: (0..MAX_PAGE_COUNT).map(|_| AtomicUsize::new(0)).collect(),
            reset_count: Cell::new(0),
        });
        REGISTRY[registry_index].1.store(Rc::as_ptr(&heap).cast_mut(), SeqCst);
        heap.reserve_capacity(GROWTH_STEP_BYTES)?;
        Ok(heap)
    }

    fn reserve_capacity(&self, image_bytes: usize) -> io::Result<()> {
        if image_bytes <= self.capacity_bytes.get() {
            return Ok(());
        }
        let (capacity_bytes, access) =
            (image_bytes.next_multiple_of(GROWTH_STEP_BYTES), libc::PROT_READ | libc::PROT_WRITE);
        for offset in [0, MAX_IMAGE_BYTES] {
            // SAFETY: `image_bytes` is at most `MAX_IMAGE_BYTES`, so the range is in the mapping.
            if unsafe { libc::mprotect(self.mapping.add(offset).cast(), capacity_bytes, access) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        self.capacity_bytes.set(capacity_bytes);
        Ok(())
    }

    pub fn has_snapshot(&self) -> bool {
        self.has_snapshot.get()
    }

    /// Returns null if the image cannot grow. Requires that there is no snapshot, and an alignment of at most 16.
    pub fn allocate(&self, layout: Layout) -> *mut u8 {
        assert!(!self.has_snapshot() && layout.align() <= 16, "layout={layout:?}");
        let (offset, size_class) = (self.image_bytes.get(), get_size_class(layout));
        if let Some(block) = self.free_blocks.borrow_mut().get_mut(&size_class).and_then(Vec::pop) {
            return block;
        }
        if size_class > MAX_IMAGE_BYTES - offset || self.reserve_capacity(offset + size_class).is_err() {
            return ptr::null_mut();
        }
        self.image_bytes.set(offset + size_class);
        self.mapping.wrapping_add(offset)
    }

    /// # Safety
    /// `block` must be a live result of [`Self::allocate`] for `layout`.
    pub unsafe fn free(&self, block: *mut u8, layout: Layout) {
        self.free_blocks.borrow_mut().entry(get_size_class(layout)).or_default().push(block);
    }

    pub fn take_snapshot(&self) {
        assert!(!self.has_snapshot.replace(true), "the heap already has a snapshot");
        self.free_blocks.take();
        self.page_bytes.update(|bytes| bytes.max(self.image_bytes.get().next_power_of_two() / MAX_PAGE_COUNT));
        self.protect_image();
    }

    /// # Safety
    /// Nothing outside the heap may depend on a change since the snapshot.
    pub unsafe fn reset(&self) {
        // SAFETY: the caller's contract. `save_page` has listed these offsets, and saved their pages.
        unsafe {
            for index in 0..self.saved_page_count.load(SeqCst) {
                let page = self.mapping.add(self.saved_offsets[index].load(SeqCst));
                page.copy_from_nonoverlapping(page.add(MAX_IMAGE_BYTES), self.page_bytes.get());
            }
        }
        self.reset_count.update(|count| (count + 1) % RESETS_PER_PROTECTION);
        if self.reset_count.get() == 0 {
            self.protect_image();
        }
    }

    fn protect_image(&self) {
        self.saved_page_count.store(0, SeqCst);
        // SAFETY: the range is in the mapping. The fault handler makes a page writable again.
        let status = unsafe { libc::mprotect(self.mapping.cast(), self.image_bytes.get(), libc::PROT_READ) };
        assert_eq!(status, 0, "cannot protect a JavaScript heap: {}", io::Error::last_os_error());
    }

    /// Handles a write to the image at `offset`. Returns whether the page is now writable.
    fn save_page(&self, offset: usize) -> bool {
        let page_bytes = self.page_bytes.get();
        let offset = offset / page_bytes * page_bytes;
        // SAFETY: the page is in the image. It faults once per protection, so the list has room for its offset.
        unsafe {
            let page = self.mapping.add(offset);
            page.copy_to_nonoverlapping(page.add(MAX_IMAGE_BYTES), page_bytes);
            self.saved_offsets[self.saved_page_count.fetch_add(1, SeqCst)].store(offset, SeqCst);
            libc::mprotect(page.cast(), page_bytes, libc::PROT_READ | libc::PROT_WRITE) == 0
        }
    }
}

impl Drop for ResettableHeap {
    fn drop(&mut self) {
        // SAFETY: no block is used any more.
        unsafe {
            REGISTRY[self.registry_index].0.store(0, SeqCst);
            libc::munmap(self.mapping.cast(), MAPPING_BYTES);
        }
    }
}

/// Rounds the size up by at most an eighth, to a multiple of 16.
fn get_size_class(layout: Layout) -> usize {
    layout.size().next_multiple_of((layout.size().next_power_of_two() / 16).max(16))
}

fn install_fault_handler() {
    // SAFETY: all zeros are a valid `sigaction`, and the handler has the signature of `SA_SIGINFO`.
    let install_action = |signal| unsafe {
        let [mut action, mut previous_action]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        assert_eq!(libc::sigaction(signal, &action, &mut previous_action), 0, "cannot handle signal={signal}");
        previous_action
    };
    PREVIOUS_ACTIONS.get_or_init(|| FAULT_SIGNALS.map(install_action));
}

unsafe extern "C" fn handle_fault(_signal: c_int, information: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes valid information. A thread that writes to an image owns its heap, which is live.
    unsafe {
        let address = (*information).si_addr().addr();
        for (image, heap) in &REGISTRY {
            let image_address = image.load(SeqCst);
            let offset = address.wrapping_sub(image_address);
            if image_address != 0 && offset < MAX_IMAGE_BYTES && (*heap.load(SeqCst)).save_page(offset) {
                return;
            }
        }
        // The instruction faults again, and the previous handler reports it and ends the process.
        for (signal, action) in FAULT_SIGNALS.into_iter().zip(PREVIOUS_ACTIONS.get().into_iter().flatten()) {
            libc::sigaction(signal, action, ptr::null_mut());
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns the bytes of the heap's mapping that count against `RLIMIT_DATA`.
    fn count_writable_bytes(heap: &ResettableHeap) -> usize {
        let mappings = std::fs::read_to_string("/proc/self/maps").unwrap();
        let parse_address = |text| {
            usize::from_str_radix(text, 16).unwrap().clamp(heap.mapping.addr(), heap.mapping.addr() + MAPPING_BYTES)
        };
        let ranges = mappings.lines().filter_map(|line| line.split_once(" rw-p ")?.0.split_once('-'));
        ranges.map(|(start, end)| parse_address(end) - parse_address(start)).sum()
    }

    #[test]
    fn only_the_image_and_its_saved_pages_are_writable() {
        let (heap, block_bytes) = (ResettableHeap::new().unwrap(), (5 << 20) + 1);
        let block = heap.allocate(Layout::from_size_align(block_bytes, 16).unwrap());
        let writable_bytes = count_writable_bytes(&heap);
        assert!((2 * block_bytes..3 * block_bytes).contains(&writable_bytes), "writable_bytes={writable_bytes}");
        // SAFETY: the block is live, and nothing else refers to the heap.
        unsafe {
            block.write_bytes(1, block_bytes);
            heap.take_snapshot();
            block.write_bytes(2, block_bytes);
            heap.reset();
            assert!(std::slice::from_raw_parts(block, block_bytes).iter().all(|byte| *byte == 1));
        }
    }
}
