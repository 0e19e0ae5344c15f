//! Enforces the limits on CPU time, heap and stack of one execution.
//!
//! The limits are checked when QuickJS polls for interrupts, which it does at calls, at jumps and in the loops of
//! built-in functions, and when it allocates.
//!
//! Once a budget is interrupted, every poll throws, so code that swallows the interrupt (a promise executor does)
//! cannot continue, and pending jobs end at their first call. The poll ends the execution, not the allocation that
//! exceeds a limit: QuickJS's paths for a refused allocation are rarely used, so refusal is the last resort.

use std::{
    cell::{Cell, RefCell},
    ffi::c_int,
    ptr::NonNull,
    time::{Duration, Instant},
};

use super::{cpu_clock::read_thread_cpu_time, heap_account::HeapAccount};
use crate::Limits;

/// The number of calls and jumps between two polls. With QuickJS's own 10,000, a loop around a built-in function that
/// takes a millisecond would run for seconds.
const POLL_INTERVAL: c_int = 32;
/// Reading the thread's CPU clock is a system call, so an execution that is shorter than this never does it.
const UNMETERED_TIME: Duration = Duration::from_millis(1);
/// The heap may grow by this much after an interrupt, so that the current operation reaches its next poll.
const OVERDRAFT_BYTES: usize = 4 << 20;
/// Blocks up to this size are granted beyond the overdraft, up to `UNWINDING_HEAP_BYTES` between two polls.
pub(super) const SMALL_BLOCK_BYTES: usize = 4096 + 64;
const UNWINDING_HEAP_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    CpuTime,
    Heap,
    Stack,
}

pub struct Budget {
    /// `None` if the execution does not draw on a memory budget.
    pub heap_account: RefCell<Option<HeapAccount>>,
    limits: Cell<Limits>,
    /// `JSContext::interrupt_counter`, while the context exists.
    interrupt_counter: Cell<Option<NonNull<c_int>>>,
    is_running: Cell<bool>,
    is_interrupted: Cell<bool>,
    exhausted: Cell<Option<Resource>>,
    allocated_bytes: Cell<usize>,
    /// The value of `allocated_bytes` above which the heap is exhausted or, after an interrupt, small blocks are refused.
    heap_ceiling: Cell<usize>,
    /// The value of `allocated_bytes` above which large blocks are refused after an interrupt.
    overdraft_ceiling: Cell<usize>,
    /// The heap headroom before the current interrupt.
    interrupted_headroom: Cell<usize>,
    max_block_bytes: Cell<usize>,
    stack_floor: Cell<usize>,
    next_clock_check: Cell<Instant>,
    /// The thread's CPU time at the first reading in this execution.
    first_cpu_time: Cell<Option<Duration>>,
    loaded_object_count: Cell<u32>,
    credited_time: Cell<Duration>,
}

impl Budget {
    pub(super) fn new(limits: Limits) -> Self {
        Self {
            heap_account: RefCell::new(None),
            limits: Cell::new(limits),
            interrupt_counter: Cell::new(None),
            is_running: Cell::new(false),
            is_interrupted: Cell::new(false),
            exhausted: Cell::new(None),
            allocated_bytes: Cell::new(0),
            heap_ceiling: Cell::new(0),
            overdraft_ceiling: Cell::new(0),
            interrupted_headroom: Cell::new(0),
            max_block_bytes: Cell::new(0),
            stack_floor: Cell::new(0),
            next_clock_check: Cell::new(Instant::now()),
            first_cpu_time: Cell::new(None),
            loaded_object_count: Cell::new(0),
            credited_time: Cell::default(),
        }
    }

    /// # Safety
    /// `counter` must stay valid for writes until it is replaced.
    pub(super) unsafe fn set_interrupt_counter(&self, counter: Option<NonNull<c_int>>) {
        self.interrupt_counter.set(counter);
    }

    pub(super) fn start(&self, limits: &Limits, start: Instant) {
        self.limits.set(*limits);
        self.is_running.set(true);
        self.exhausted.set(None);
        self.heap_ceiling.set(self.allocated_bytes.get().saturating_add(limits.heap_bytes));
        self.max_block_bytes.set(limits.block_bytes);
        self.stack_floor.set(get_stack_address().saturating_sub(limits.stack_bytes));
        self.next_clock_check.set(start + UNMETERED_TIME);
        self.first_cpu_time.set(None);
        self.loaded_object_count.set(0);
        self.credited_time.take();
        self.schedule_poll(POLL_INTERVAL);
    }

    pub(super) fn stop(&self) {
        self.is_running.set(false);
        self.is_interrupted.set(false);
    }

    /// Makes all JavaScript unwind, and grants it the memory for that.
    pub fn interrupt(&self) {
        self.interrupted_headroom.set(self.get_heap_headroom());
        if !self.is_interrupted.replace(true) {
            self.overdraft_ceiling.set(self.allocated_bytes.get() + OVERDRAFT_BYTES);
        }
        self.heap_ceiling.set(self.allocated_bytes.get().max(self.overdraft_ceiling.get()) + UNWINDING_HEAP_BYTES);
        self.schedule_poll(0);
    }

    /// Returns the number of bytes by which the heap may grow, without the memory for unwinding.
    pub fn get_heap_headroom(&self) -> usize {
        if self.is_interrupted() {
            return self.interrupted_headroom.get();
        }
        self.heap_ceiling.get().saturating_sub(self.allocated_bytes.get())
    }

    /// Ends an interrupt.
    pub(super) fn resume(&self, heap_headroom: usize) {
        self.is_interrupted.set(false);
        self.exhausted.set(None);
        self.heap_ceiling.set(self.allocated_bytes.get().saturating_add(heap_headroom));
        self.schedule_poll(POLL_INTERVAL);
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.get()
    }

    /// Interrupts the execution because of `resource`, unless it is already interrupted.
    #[cold]
    pub fn exhaust(&self, resource: Resource) {
        if !self.is_interrupted() {
            self.exhausted.set(Some(resource));
            self.interrupt();
        }
    }

    pub fn get_exhausted(&self) -> Option<Resource> {
        self.exhausted.get()
    }

    pub fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes.get()
    }

    /// Counts memory that the host holds until the execution ends.
    #[inline]
    pub fn charge_heap(&self, byte_count: usize) {
        self.heap_ceiling.set(self.heap_ceiling.get().saturating_sub(byte_count));
        if self.allocated_bytes.get() > self.heap_ceiling.get() || !self.admit_growth(0) {
            self.exhaust(Resource::Heap);
        }
    }

    /// Reverses [`Self::charge_heap`] for memory that the host has freed.
    pub fn release_heap(&self, byte_count: usize) {
        if !self.is_interrupted() {
            self.heap_ceiling.update(|ceiling| ceiling.saturating_add(byte_count));
        }
    }

    /// Applies [`Limits::bigint_block_bytes`] for the rest of the execution.
    pub fn expect_bigints(&self) {
        self.max_block_bytes.set(self.limits.get().bigint_block_bytes);
    }

    /// Applies [`Limits::bigint_block_bytes`] to the input of an operation that takes quadratic time and cannot poll.
    pub fn check_quadratic_input(&self, byte_count: usize) {
        if byte_count > self.limits.get().bigint_block_bytes {
            self.exhaust(Resource::Heap);
        }
    }

    /// Extends the CPU limit by [`Limits::cpu_time_per_object`].
    pub fn credit_object(&self) {
        self.loaded_object_count.set(self.loaded_object_count.get() + 1);
    }

    /// Extends the CPU limit by `time`, which the application did not cause.
    pub fn credit_time(&self, time: Duration) {
        self.credited_time.update(|total_time| total_time + time);
    }

    pub fn get_credited_time(&self) -> Duration {
        self.credited_time.get()
    }

    pub fn get_cpu_limit(&self) -> Duration {
        let limits = self.limits.get();
        let added_time = limits.cpu_time_per_object.saturating_mul(self.loaded_object_count.get());
        limits
            .cpu_time
            .saturating_add(added_time)
            .saturating_add(self.credited_time.get())
            .min(limits.get_max_cpu_time())
    }

    pub fn check_clock(&self) {
        let now = Instant::now();
        if now < self.next_clock_check.get() {
            return;
        }
        let cpu_time = read_thread_cpu_time();
        let first_cpu_time = self.first_cpu_time.get().unwrap_or(cpu_time);
        self.first_cpu_time.set(Some(first_cpu_time));
        match self.get_cpu_limit().checked_sub(UNMETERED_TIME + cpu_time.saturating_sub(first_cpu_time)) {
            Some(remaining_time) => self.next_clock_check.set(now + remaining_time.min(Duration::from_secs(1))),
            None => self.exhaust(Resource::CpuTime),
        }
    }

    /// Returns whether QuickJS must throw.
    pub(super) fn poll(&self) -> bool {
        if !self.is_running.get() {
            return false;
        }
        if get_stack_address() < self.stack_floor.get() {
            self.exhaust(Resource::Stack);
        }
        self.schedule_poll(POLL_INTERVAL);
        self.check_limits(0, 0)
    }

    /// Like [`Self::poll`], but ignores the stack, and checks the size of a rope or a bigint that is being created.
    pub(super) fn check_limits(&self, rope_bytes: usize, bigint_bytes: usize) -> bool {
        if !self.is_running.get() {
            return false;
        }
        if rope_bytes > self.limits.get().block_bytes {
            self.exhaust(Resource::Heap);
        }
        self.check_quadratic_input(bigint_bytes);
        self.check_clock();
        if self.is_interrupted() {
            // QuickJS aborts the process if it cannot allocate the interrupt's error inside an async function.
            self.interrupt();
        }
        self.is_interrupted()
    }

    /// Returns whether a block may grow by `added_bytes` to `block_bytes`.
    pub(super) fn admit_allocation(&self, block_bytes: usize, added_bytes: usize) -> bool {
        if !self.is_running.get() {
            return true;
        }
        let total_bytes = self.allocated_bytes.get().saturating_add(added_bytes);
        if block_bytes > self.max_block_bytes.get()
            || total_bytes > self.heap_ceiling.get()
            || !self.admit_growth(added_bytes)
        {
            self.exhaust(Resource::Heap);
        }
        self.check_clock();
        let ceiling = if block_bytes <= SMALL_BLOCK_BYTES { &self.heap_ceiling } else { &self.overdraft_ceiling };
        !self.is_interrupted() || total_bytes <= ceiling.get()
    }

    /// Asks the node's memory budget, unless the execution is unwinding.
    #[inline]
    fn admit_growth(&self, added_bytes: usize) -> bool {
        self.heap_account.borrow().is_none() || self.charge_account(added_bytes)
    }

    #[inline(never)]
    fn charge_account(&self, added_bytes: usize) -> bool {
        self.heap_account.borrow_mut().as_mut().filter(|_| !self.is_interrupted()).is_none_or(|account| {
            let remaining_bytes = self.heap_ceiling.get().saturating_sub(self.allocated_bytes.get() + added_bytes);
            account.admit_growth(self.limits.get().heap_bytes.saturating_sub(remaining_bytes), added_bytes)
        })
    }

    pub(super) fn record_resize(&self, old_bytes: usize, new_bytes: usize) {
        self.allocated_bytes.set(self.allocated_bytes.get() - old_bytes + new_bytes);
    }

    fn schedule_poll(&self, tick_count: c_int) {
        if let Some(counter) = self.interrupt_counter.get() {
            // SAFETY: the contract of `set_interrupt_counter`. QuickJS reloads the counter after every call it makes.
            unsafe { counter.write(tick_count) };
        }
    }
}

#[inline(always)]
fn get_stack_address() -> usize {
    let marker = 0u8;
    std::ptr::from_ref(std::hint::black_box(&marker)).addr()
}

#[cfg(test)]
mod tests {
    use vatline_model::Lane;

    use super::*;

    #[test]
    fn exceeding_a_limit_interrupts_without_refusing_the_allocation() {
        let limits = Limits { cpu_time: Duration::MAX, ..Limits::for_lane(Lane::Inline) };
        for (allocated_bytes, block_bytes) in [(limits.heap_bytes, limits.block_bytes), (0, 2 * limits.block_bytes)] {
            let budget = Budget::new(limits);
            budget.start(&limits, Instant::now());
            budget.record_resize(0, allocated_bytes);
            assert!(budget.admit_allocation(block_bytes, block_bytes));
            assert_eq!(budget.get_exhausted(), Some(Resource::Heap));
            assert!(budget.poll() && budget.admit_allocation(block_bytes, block_bytes));
            assert!(!budget.admit_allocation(64 << 20, 64 << 20));
        }
    }
}
