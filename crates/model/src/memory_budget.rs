//! The memory budget of a node.
//!
//! Usage is measured and not declared: the driver supplies a counter of the live heap bytes, so every buffer of every
//! layer draws on the budget. The layers only read the resulting [`MemoryPressure`]. See `journal/memory-budget.md`.

use std::{
    fmt,
    sync::{Arc, Mutex, Weak},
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
pub struct MemoryBudget(Arc<SharedBudget>);

struct SharedBudget {
    limit_bytes: usize,
    read_used_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    /// The large execution that continues under high pressure.
    exempt_execution: Mutex<Weak<ExecutionId>>,
}

/// See [`MemoryBudget::admit_growth`]. It is dropped together with the execution's memory.
#[derive(Clone, Debug, Default)]
pub struct Exemption(Option<Arc<ExecutionId>>);

impl MemoryBudget {
    /// `read_used_bytes` is called for every transaction, so it should be one atomic load.
    pub fn new(limit_bytes: usize, read_used_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        let read_used_bytes = Box::new(read_used_bytes);
        Self(Arc::new(SharedBudget { limit_bytes, read_used_bytes, exempt_execution: Mutex::default() }))
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.0.limit_bytes
    }

    pub fn get_used_bytes(&self) -> usize {
        (self.0.read_used_bytes)()
    }

    pub fn get_pressure(&self) -> MemoryPressure {
        self.predict_pressure(0)
    }

    /// Returns the pressure after an allocation of `added_bytes`.
    pub fn predict_pressure(&self, added_bytes: usize) -> MemoryPressure {
        match self.get_used_bytes().saturating_add(added_bytes) {
            used_bytes if used_bytes < self.0.limit_bytes / 2 => MemoryPressure::Low,
            used_bytes if used_bytes < self.0.limit_bytes / 3 * 2 => MemoryPressure::High,
            _ => MemoryPressure::Exhausted,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.get_pressure() == MemoryPressure::Exhausted
    }

    /// Returns true if three quarters of the limit are used. A follower then takes large entries one at a time.
    pub fn is_overdrawn(&self) -> bool {
        self.get_used_bytes() >= self.0.limit_bytes / 4 * 3
    }

    /// Returns the limit on the heap of one execution, and on the rows that it fetches. It leaves a quarter of the budget
    /// below exhaustion, so that an execution reaches it instead of being refused forever.
    pub fn get_max_execution_bytes(&self) -> usize {
        MAX_EXECUTION_BYTES.min(self.0.limit_bytes / 8 * 3)
    }

    /// Returns false if `execution`, which grows to `byte_count` by allocating `added_bytes`, must end with
    /// [`Self::describe_shortage`].
    ///
    /// Large executions end before the budget is exhausted, so that they keep no small one from starting. The first to
    /// meet high pressure is exempt for as long as `exemption` exists, so that they do not all end together.
    pub fn admit_growth(
        &self,
        execution: ExecutionId,
        byte_count: usize,
        added_bytes: usize,
        exemption: &mut Exemption,
    ) -> bool {
        if byte_count <= MAX_SMALL_EXECUTION_BYTES || self.predict_pressure(added_bytes) == MemoryPressure::Low {
            return true;
        }
        if exemption.0.is_none() {
            let mut exempt_execution = self.0.exempt_execution.lock().expect("no holder of the lock panics");
            let holder = exempt_execution.upgrade().unwrap_or_else(|| Arc::new(execution));
            *exempt_execution = Arc::downgrade(&holder);
            exemption.0 = Some(holder).filter(|holder| **holder == execution);
        }
        exemption.0.is_some()
            && self.predict_pressure(added_bytes + self.0.limit_bytes / 32) < MemoryPressure::Exhausted
    }

    /// Returns the retryable failure of work that the budget has no room for.
    pub fn describe_shortage(&self) -> Failure {
        let (used_bytes, limit_bytes) = (self.get_used_bytes(), self.0.limit_bytes);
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
        formatter.debug_struct("MemoryBudget").field("limit_bytes", &self.0.limit_bytes).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_BYTES: usize = MAX_SMALL_EXECUTION_BYTES + 1;

    #[test]
    fn one_large_execution_continues_under_high_pressure() {
        let budget = MemoryBudget::new(3200, || 1600);
        let [mut first, mut second] = [Exemption::default(), Exemption::default()];
        assert!(budget.admit_growth([1; 16], LARGE_BYTES, 0, &mut first));
        assert!(budget.admit_growth([1; 16], LARGE_BYTES, 0, &mut Exemption::default()));
        assert!(budget.admit_growth([2; 16], LARGE_BYTES - 1, 0, &mut second));
        assert!(!budget.admit_growth([2; 16], LARGE_BYTES, 0, &mut second));
        drop(first);
        assert!(budget.admit_growth([2; 16], LARGE_BYTES, 0, &mut second));
    }

    #[test]
    fn a_large_execution_ends_before_the_budget_is_exhausted() {
        let budget = MemoryBudget::new(3200, || 2100);
        assert!(!budget.is_exhausted());
        assert!(!budget.admit_growth([1; 16], LARGE_BYTES, 0, &mut Exemption::default()));
    }
}
