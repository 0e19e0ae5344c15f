//! Resource limits of one execution. `docs/api.md` documents the defaults.

use std::time::Duration;

use vatline_model::Lane;

/// The stack that a thread needs in order to run an engine with the default limits, in bytes.
pub const REQUIRED_THREAD_STACK_BYTES: usize = 2 << 20;

/// The limits that depend on the lane. Exceeding one ends an execution with `OverBudget` in [`Lane::Inline`], and with
/// `limit_exceeded` in [`Lane::Background`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// CPU time of the executing thread.
    pub cpu_time: Duration,
    /// Growth of the JavaScript heap plus the engine's own buffers, in bytes.
    pub heap_bytes: usize,
    /// The JavaScript stack, in bytes. The thread needs 512 KiB more.
    pub stack_bytes: usize,
    /// The number of elements or characters that one call of a built-in function may visit.
    pub builtin_step_count: u64,
}

impl Limits {
    /// Returns the defaults of `lane`.
    pub fn for_lane(lane: Lane) -> Self {
        match lane {
            Lane::Inline => Self {
                cpu_time: Lane::INLINE_CPU_BUDGET,
                heap_bytes: 4 << 20,
                stack_bytes: 256 << 10,
                builtin_step_count: 1 << 16,
            },
            Lane::Background => Self {
                cpu_time: Duration::from_secs(10),
                heap_bytes: 512 << 20,
                stack_bytes: 1536 << 10,
                builtin_step_count: 1 << 24,
            },
        }
    }
}
