//! Resource limits of one execution. `docs/api.md` documents the defaults.

use std::time::Duration;

use vatline_model::Lane;

/// The stack that a thread needs for the default limits, in bytes. On a smaller one, the stack limit is lower.
pub const REQUIRED_THREAD_STACK_BYTES: usize = 9 << 20;

/// The encoded size of a field, a collection entry, a message's arguments or a call's result.
pub(crate) const MAX_STORED_VALUE_BYTES: usize = 4 << 20;
/// The size of a map key or a field name.
pub(crate) const MAX_KEY_BYTES: usize = 4000;
/// The keys, values and messages that one execution writes.
pub(crate) const MAX_WRITTEN_BYTES: usize = 24 << 20;
/// The map keys, scan bounds and undeclared field names that one execution reads. They are logged with its prepares.
pub(crate) const MAX_READ_KEY_BYTES: usize = 64 << 20;
/// The nesting of calls through references.
pub(crate) const MAX_CALL_DEPTH: u32 = 1000;
/// The number of times that a facet can be narrowed.
pub(crate) const MAX_FACET_DEPTH: usize = 256;
/// 100 years.
pub(crate) const MAX_DELAY_MS: f64 = 100.0 * 365.25 * 86_400_000.0;
/// Longer error messages and console lines are truncated.
pub(crate) const MAX_TEXT_BYTES: usize = 4096;
/// The encoded `data` of a thrown error.
pub(crate) const MAX_ERROR_DATA_BYTES: usize = 16 << 10;
/// Further console lines of one execution are dropped.
pub(crate) const MAX_CONSOLE_LINE_COUNT: usize = 1000;

/// The limits that depend on the lane. Exceeding one ends an execution with `OverBudget` in [`Lane::Inline`], and with
/// `limit_exceeded` in [`Lane::Background`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// CPU time of the executing thread.
    pub cpu_time: Duration,
    /// Added to `cpu_time` for each object that is loaded, so that an endless loop ends early and an audit does not.
    pub cpu_time_per_object: Duration,
    /// The most that loaded objects can add to `cpu_time`.
    pub max_added_cpu_time: Duration,
    /// Growth of the JavaScript heap plus the engine's own buffers, in bytes.
    pub heap_bytes: usize,
    /// The size of one string, array or buffer, in bytes. It bounds the built-in functions that take linear time.
    pub block_bytes: usize,
    /// Replaces `block_bytes` in an execution that can compute with `bigint`, whose operators take quadratic time and
    /// cannot be interrupted. In every execution it bounds one `bigint` and the text of one URL.
    pub bigint_block_bytes: usize,
    /// The JavaScript stack, in bytes. It is reduced to what the thread has left, less 512 KiB.
    pub stack_bytes: usize,
}

impl Limits {
    /// Returns the CPU time above which an execution is stuck, however many objects it has loaded.
    pub fn get_max_cpu_time(&self) -> Duration {
        self.cpu_time.saturating_add(self.max_added_cpu_time)
    }

    /// Returns the defaults of `lane`.
    pub fn for_lane(lane: Lane) -> Self {
        match lane {
            Lane::Inline => Self {
                cpu_time: Lane::INLINE_CPU_BUDGET,
                cpu_time_per_object: Duration::ZERO,
                max_added_cpu_time: Duration::ZERO,
                heap_bytes: 4 << 20,
                block_bytes: 512 << 10,
                bigint_block_bytes: 20 << 10,
                stack_bytes: 256 << 10,
            },
            Lane::Background => Self {
                cpu_time: Duration::from_secs(3),
                cpu_time_per_object: Duration::from_micros(100),
                max_added_cpu_time: Duration::from_secs(17),
                heap_bytes: 512 << 20,
                block_bytes: 128 << 20,
                bigint_block_bytes: 128 << 20,
                stack_bytes: 8 << 20,
            },
        }
    }
}
