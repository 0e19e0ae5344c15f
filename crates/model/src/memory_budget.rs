//! The memory budget of a node.
//!
//! Usage is measured and not declared: the driver supplies a counter of the live heap bytes, so every buffer of every
//! layer draws on the budget. The layers only read the resulting [`MemoryPressure`].
//! See `journal/decisions/memory/memory-budget.md`.

use std::{
    fmt,
    sync::{
        Arc, Mutex, MutexGuard, Weak,
        atomic::{AtomicUsize, Ordering},
    },
};

use crate::{ErrorCode, Failure};

const MAX_EXECUTION_BYTES: usize = 512 << 20;
/// Pressure never ends an execution up to this size. The admission of new work bounds their sum.
const MAX_SMALL_EXECUTION_BYTES: usize = 16 << 20;

/// The seed of an invocation, which all parts of its execution know.
type ExecutionId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    Low,
    /// Half of the limit is used. Caches and histories shrink, and at most one large execution continues.
    High,
    /// Two thirds of the limit are used, and no execution may start. The rest is for work that has been accepted, the
    /// allocator's free space, code and stacks.
    Exhausted,
}

/// A handle that all threads of a node share. The default has no limit.
#[derive(Clone)]
pub struct MemoryBudget {
    shared: Arc<SharedBudget>,
    shard_bytes: usize,
}

struct SharedBudget {
    limit_bytes: usize,
    read_used_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    large_executions: Mutex<LargeExecutions>,
}

#[derive(Default)]
struct LargeExecutions {
    /// The one that continues under high pressure.
    exempt: Weak<ExecutionId>,
    /// The size of each large part of an execution.
    parts: Vec<(ExecutionId, PartKind, Weak<AtomicUsize>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum PartKind {
    #[default]
    Rows,
    Heap,
    /// An estimate of the tables that index the fetched rows and record their reads.
    RowOverhead,
}

impl LargeExecutions {
    /// It replaces the same part of an earlier execution of the invocation, which another thread may still be freeing.
    fn register_part(&mut self, execution: ExecutionId, kind: PartKind, byte_count: usize) -> Arc<AtomicUsize> {
        let size = Arc::new(AtomicUsize::new(byte_count));
        self.parts.retain(|(id, other, size)| size.strong_count() > 0 && (*id, *other) != (execution, kind));
        self.parts.push((execution, kind, Arc::downgrade(&size)));
        size
    }

    fn sum_parts(&self, execution: ExecutionId) -> usize {
        let parts = self.parts.iter().filter(|(id, ..)| *id == execution);
        parts.filter_map(|(.., size)| size.upgrade()).map(|size| size.load(Ordering::Relaxed)).sum()
    }

    fn request_exemption(&mut self, execution: ExecutionId) -> Option<Arc<ExecutionId>> {
        let holder = self.exempt.upgrade().unwrap_or_else(|| Arc::new(execution));
        self.exempt = Arc::downgrade(&holder);
        Some(holder).filter(|holder| **holder == execution)
    }
}

/// The state of an execution's heap or rows in [`MemoryBudget::admit_growth`]. It is dropped together with that memory.
#[derive(Clone, Debug, Default)]
pub struct Exemption {
    holder: Option<Arc<ExecutionId>>,
    size: Option<Arc<AtomicUsize>>,
    kind: PartKind,
}

impl Exemption {
    /// The default is for fetched rows.
    pub fn for_heap() -> Self {
        Self { kind: PartKind::Heap, ..Self::default() }
    }

    pub fn for_row_overhead() -> Self {
        Self { kind: PartKind::RowOverhead, ..Self::default() }
    }
}

impl MemoryBudget {
    /// `read_used_bytes` is called for every transaction, so it should be one atomic load.
    pub fn new(limit_bytes: usize, read_used_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        let read_used_bytes = Box::new(read_used_bytes);
        let shared = Arc::new(SharedBudget { limit_bytes, read_used_bytes, large_executions: Mutex::default() });
        Self { shared, shard_bytes: limit_bytes }
    }

    /// Returns the handle for each of `shard_count` shards. The limit and the pressure stay those of the process.
    #[must_use]
    pub fn divide(&self, shard_count: usize) -> Self {
        Self { shared: self.shared.clone(), shard_bytes: self.shared.limit_bytes / shard_count }
    }

    /// Returns one shard's part of the limit. The maximum of a buffer that every shard has is a fraction of this.
    pub fn get_shard_bytes(&self) -> usize {
        self.shard_bytes
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.shared.limit_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        (self.shared.read_used_bytes)()
    }

    pub fn get_pressure(&self) -> MemoryPressure {
        self.predict_pressure(0)
    }

    /// Returns the pressure after an allocation of `added_bytes`.
    pub fn predict_pressure(&self, added_bytes: usize) -> MemoryPressure {
        match self.get_used_bytes().saturating_add(added_bytes) {
            used_bytes if used_bytes < self.shared.limit_bytes / 2 => MemoryPressure::Low,
            used_bytes if used_bytes < self.shared.limit_bytes / 3 * 2 => MemoryPressure::High,
            _ => MemoryPressure::Exhausted,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.get_pressure() == MemoryPressure::Exhausted
    }

    /// Returns true if three quarters of the limit are used. A follower then takes large entries one at a time.
    pub fn is_overdrawn(&self) -> bool {
        self.get_used_bytes() >= self.shared.limit_bytes / 4 * 3
    }

    /// Returns the limit on the heap of one execution, and on the rows that it fetches.
    pub fn get_max_execution_bytes(&self) -> usize {
        MAX_EXECUTION_BYTES.min(self.shared.limit_bytes / 8 * 3)
    }

    /// Records that `part` of `execution` now takes `byte_count`.
    fn record_size(&self, execution: ExecutionId, byte_count: usize, part: &mut Exemption) {
        if let Some(size) = &part.size {
            size.store(byte_count, Ordering::Relaxed);
        } else if byte_count > MAX_SMALL_EXECUTION_BYTES {
            part.size = Some(self.lock_executions().register_part(execution, part.kind, byte_count));
        }
    }

    /// Decides on `execution`, whose `part` grows to `byte_count` by allocating `added_bytes`.
    ///
    /// The first large execution to meet high pressure is exempt for as long as its parts exist, so that they do not all
    /// end together. It may exhaust the budget: that stops new work, which would otherwise end each of its repeats. It fits
    /// while all other usage is below 3/8 of the limit.
    ///
    /// The result is `limit_exceeded` only for the execution's own size, and `overloaded` whenever other usage matters.
    pub fn admit_growth(
        &self,
        execution: ExecutionId,
        byte_count: usize,
        added_bytes: usize,
        part: &mut Exemption,
    ) -> Result<(), Failure> {
        let previous_bytes = part.size.as_ref().map_or(0, |size| size.load(Ordering::Relaxed));
        self.record_size(execution, byte_count, part);
        if byte_count <= MAX_SMALL_EXECUTION_BYTES {
            return Ok(());
        }
        let max_bytes = self.shared.limit_bytes / 2;
        // The first condition spares most allocations the lock. A smaller part is checked once per MiB.
        if (byte_count + self.get_max_execution_bytes() > max_bytes || byte_count >> 20 != previous_bytes >> 20)
            && let total_bytes = self.lock_executions().sum_parts(execution)
            && total_bytes > max_bytes
        {
            let message = format!(
                "heap_and_fetched_bytes={total_bytes} exceeds max_heap_and_fetched_bytes={max_bytes}, half of memory_limit_bytes"
            );
            return Err(Failure::new(ErrorCode::LimitExceeded, message));
        }
        if self.predict_pressure(added_bytes) == MemoryPressure::Low {
            return Ok(());
        }
        part.holder = part.holder.take().or_else(|| self.lock_executions().request_exemption(execution));
        part.holder.as_ref().ok_or_else(|| self.describe_shortage())?;
        let used_bytes = self.get_used_bytes().saturating_add(added_bytes);
        let has_room = used_bytes < self.shared.limit_bytes / 4 * 3
            || used_bytes.saturating_sub(self.lock_executions().sum_parts(execution)) < self.shared.limit_bytes / 8 * 3;
        if has_room { Ok(()) } else { Err(self.describe_shortage()) }
    }

    fn lock_executions(&self) -> MutexGuard<'_, LargeExecutions> {
        self.shared.large_executions.lock().expect("no holder of the lock panics")
    }

    /// Returns the retryable failure of work that the budget has no room for.
    pub fn describe_shortage(&self) -> Failure {
        let (used_bytes, limit_bytes) = (self.get_used_bytes(), self.shared.limit_bytes);
        let message = format!("the node is short of memory: used_bytes={used_bytes}, limit_bytes={limit_bytes}");
        Failure::new(ErrorCode::Overloaded, message)
    }
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(usize::MAX, || 0)
    }
}

impl fmt::Debug for MemoryBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MemoryBudget").field("limit_bytes", &self.shared.limit_bytes).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_BYTES: usize = MAX_SMALL_EXECUTION_BYTES + 1;
    const LIMIT_BYTES: usize = 512 << 20;

    fn get_refusal(budget: &MemoryBudget, id: u8, byte_count: usize, part: &mut Exemption) -> Option<ErrorCode> {
        budget.admit_growth([id; 16], byte_count, 0, part).err().map(|failure| failure.code)
    }

    #[test]
    fn one_large_execution_continues_under_high_pressure() {
        let budget = MemoryBudget::new(LIMIT_BYTES, || LIMIT_BYTES / 2);
        let [mut first, mut second] = [Exemption::default(), Exemption::default()];
        assert_eq!(get_refusal(&budget, 1, LARGE_BYTES, &mut first), None);
        assert_eq!(get_refusal(&budget, 1, LARGE_BYTES, &mut Exemption::default()), None);
        assert_eq!(get_refusal(&budget, 2, LARGE_BYTES - 1, &mut second), None);
        assert_eq!(get_refusal(&budget, 2, LARGE_BYTES, &mut second), Some(ErrorCode::Overloaded));
        drop(first);
        assert_eq!(get_refusal(&budget, 2, LARGE_BYTES, &mut second), None);
    }

    #[test]
    fn the_exempt_execution_reaches_its_limit_unless_the_budget_is_overdrawn() {
        for (used_bytes, expected) in [(LIMIT_BYTES / 10 * 7, None), (LIMIT_BYTES / 4 * 3, Some(ErrorCode::Overloaded))]
        {
            let budget = MemoryBudget::new(LIMIT_BYTES, move || used_bytes);
            assert_eq!(get_refusal(&budget, 1, budget.get_max_execution_bytes(), &mut Exemption::default()), expected);
        }
    }

    #[test]
    fn only_the_size_of_an_execution_decides_whether_its_failure_is_final() {
        for other_bytes in (0..=16).map(|index| LIMIT_BYTES / 32 * index) {
            let budget = MemoryBudget::new(LIMIT_BYTES, move || LIMIT_BYTES / 2 + other_bytes);
            let (mut rows, mut heap) = (Exemption::default(), Exemption::for_heap());
            assert_ne!(get_refusal(&budget, 1, LIMIT_BYTES / 4, &mut rows), Some(ErrorCode::LimitExceeded));
            let expected = (other_bytes >= LIMIT_BYTES / 8 * 3).then_some(ErrorCode::Overloaded);
            assert_eq!(get_refusal(&budget, 1, LIMIT_BYTES / 4, &mut heap), expected);
            assert_eq!(get_refusal(&budget, 1, LIMIT_BYTES / 4 + 1, &mut heap), Some(ErrorCode::LimitExceeded));
            drop(rows);
            assert_ne!(get_refusal(&budget, 1, LIMIT_BYTES / 4 + 1, &mut heap), Some(ErrorCode::LimitExceeded));
        }
    }

    #[test]
    fn row_overhead_is_not_the_usage_of_other_work() {
        for (overhead_eighths, other_eighths, expected) in [
            (2, 0, None),
            (2, 2, None),
            (2, 3, Some(ErrorCode::Overloaded)),
            (3, 0, Some(ErrorCode::LimitExceeded)),
            (3, 1, Some(ErrorCode::LimitExceeded)),
            (3, 3, Some(ErrorCode::LimitExceeded)),
        ] {
            let budget =
                MemoryBudget::new(LIMIT_BYTES, move || LIMIT_BYTES / 8 * (2 + overhead_eighths + other_eighths));
            let mut overhead = Exemption::for_row_overhead();
            budget.record_size([1; 16], LIMIT_BYTES / 8 * overhead_eighths, &mut overhead);
            assert_eq!(get_refusal(&budget, 1, LIMIT_BYTES / 4, &mut Exemption::for_heap()), expected);
        }
    }

    #[test]
    fn a_small_part_counts_toward_the_limit_beside_a_large_row_overhead() {
        let (budget, mut overhead) = (MemoryBudget::new(LIMIT_BYTES, || 0), Exemption::for_row_overhead());
        budget.record_size([1; 16], LIMIT_BYTES / 2, &mut overhead);
        for mut part in [Exemption::default(), Exemption::for_heap()] {
            assert_eq!(get_refusal(&budget, 1, LARGE_BYTES, &mut part), Some(ErrorCode::LimitExceeded));
        }
    }

    #[test]
    fn the_rows_of_an_earlier_execution_do_not_count_toward_the_limit() {
        let budget = MemoryBudget::new(LIMIT_BYTES, || LIMIT_BYTES / 10 * 7);
        for rows in &mut [Exemption::default(), Exemption::default()] {
            assert_eq!(get_refusal(&budget, 1, LIMIT_BYTES / 3, rows), None);
        }
    }
}
