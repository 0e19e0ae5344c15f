//! The limits of one transaction that the engine cannot enforce. `docs/api.md` documents them.

use vatline_model::{ErrorCode, Exemption, Failure, Invocation, Key, MemoryBudget, MemoryPressure};

/// The vats that a call reads or writes. Each takes part in its commit.
pub(crate) const MAX_PARTICIPANT_COUNT: usize = 4096;
pub(crate) const MAX_NEW_VAT_COUNT: usize = 2048;
/// An execution that reads more from this node's timelines moves to the background lane, where its rows are accounted.
pub(crate) const MAX_INLINE_READ_BYTES: usize = 16 << 20;
/// Under memory pressure, only an execution that has a background thread keeps more fetched rows than this.
const MAX_SMALL_FETCHED_BYTES: usize = 64 << 10;
/// What the cache and the workspace allocate for a row beside its key and its value. It errs low, because an excess
/// would attribute the usage of other work to the execution.
const ROW_OVERHEAD_BYTES: usize = 384;
/// The same for a row of a scan, which the workspace does not list.
const SCANNED_ROW_OVERHEAD_BYTES: usize = 128;
/// Spares ordinary executions an allocation.
const MAX_UNRECORDED_OVERHEAD_BYTES: usize = 1 << 20;

/// The rows that leaders have sent for one execution.
#[derive(Clone, Debug, Default)]
pub(crate) struct FetchAccount {
    byte_count: usize,
    exemption: Exemption,
    overhead_bytes: usize,
    overhead: Option<Box<Exemption>>,
}

impl FetchAccount {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns true if memory is too short for any number of executions to wait with this many rows.
    pub fn needs_thread(&self, memory: &MemoryBudget) -> bool {
        self.byte_count > MAX_SMALL_FETCHED_BYTES
            && memory.predict_pressure(memory.get_limit_bytes() / 16) == MemoryPressure::Exhausted
    }

    /// The overhead shrinks in the same proportion.
    pub fn remove_bytes(&mut self, removed_bytes: usize) {
        let removed_fraction = (removed_bytes as f64 / self.byte_count.max(1) as f64).min(1.0);
        self.overhead_bytes = (self.overhead_bytes as f64 * (1.0 - removed_fraction)) as usize;
        self.byte_count = self.byte_count.saturating_sub(removed_bytes);
    }

    /// Counts the overhead of one row, which exceeds a small value many times. The next [`Self::add_bytes`] reports it.
    pub fn add_overhead(&mut self, key: &Key, is_scanned: bool) {
        self.overhead_bytes += key.len() + if is_scanned { SCANNED_ROW_OVERHEAD_BYTES } else { ROW_OVERHEAD_BYTES };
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
        if self.overhead.is_some() || self.overhead_bytes > MAX_UNRECORDED_OVERHEAD_BYTES {
            let overhead = self.overhead.get_or_insert_with(|| Box::new(Exemption::for_row_overhead()));
            memory.admit_growth(invocation.seed, self.overhead_bytes, 0, overhead)?;
        }
        memory.admit_growth(invocation.seed, self.byte_count, 0, &mut self.exemption)
    }
}

pub(crate) fn check_limit(name: &str, value: usize, max_value: usize) -> Result<(), Failure> {
    if value <= max_value {
        return Ok(());
    }
    Err(Failure::new(ErrorCode::LimitExceeded, format!("{name}={value} exceeds max_{name}={max_value}")))
}
