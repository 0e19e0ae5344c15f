//! The memory budget of a node.
//!
//! Usage is measured and not declared: the driver supplies a counter of the live heap bytes, so every buffer of every
//! layer draws on the budget. The layers only read the resulting [`MemoryPressure`]. See `journal/memory-budget.md`.

use std::{fmt, sync::Arc};

use crate::{ErrorCode, Failure};

const MAX_EXECUTION_BYTES: usize = 512 << 20;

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
}

impl MemoryBudget {
    /// `read_used_bytes` is called for every transaction, so it should be one atomic load.
    pub fn new(limit_bytes: usize, read_used_bytes: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        let read_used_bytes = Box::new(read_used_bytes);
        Self(Arc::new(SharedBudget { limit_bytes, read_used_bytes }))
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

    /// Returns the limit on the heap of one execution, and on the rows that it fetches.
    pub fn get_max_execution_bytes(&self) -> usize {
        MAX_EXECUTION_BYTES.min(self.0.limit_bytes / 2)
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
