//! The limits of one transaction that the engine cannot enforce. `docs/api.md` documents them.

use vatline_model::{ErrorCode, Exemption, Failure, Invocation, MemoryBudget};

/// The vats that a call reads or writes. Each takes part in its commit.
pub(crate) const MAX_PARTICIPANT_COUNT: usize = 4096;
pub(crate) const MAX_NEW_VAT_COUNT: usize = 2048;
/// An execution that reads more from this node's timelines moves to the background lane, where its rows are accounted.
pub(crate) const MAX_INLINE_READ_BYTES: usize = 16 << 20;

/// The rows that leaders have sent for one execution.
#[derive(Clone, Debug, Default)]
pub(crate) struct FetchAccount {
    byte_count: usize,
    exemption: Exemption,
}

impl FetchAccount {
    pub fn remove_bytes(&mut self, removed_bytes: usize) {
        self.byte_count = self.byte_count.saturating_sub(removed_bytes);
    }

    /// Fails with `limit_exceeded` above the limit, and with `overloaded` if other work holds too much memory.
    pub fn add_bytes(
        &mut self,
        memory: &MemoryBudget,
        invocation: &Invocation,
        added_bytes: usize,
    ) -> Result<(), Failure> {
        self.byte_count += added_bytes;
        check_limit("fetched_bytes", self.byte_count, memory.get_max_execution_bytes())?;
        let is_admitted = memory.admit_growth(invocation.seed, self.byte_count, 0, &mut self.exemption);
        if is_admitted { Ok(()) } else { Err(memory.describe_shortage()) }
    }
}

pub(crate) fn check_limit(name: &str, value: usize, max_value: usize) -> Result<(), Failure> {
    if value <= max_value {
        return Ok(());
    }
    Err(Failure::new(ErrorCode::LimitExceeded, format!("{name}={value} exceeds max_{name}={max_value}")))
}
