//! Limits scans to a share of the protocol thread, in steps so short that a call hardly waits for one.
//!
//! The core cannot read a clock within a step. So the cost of one is the engine's busy time, plus estimates for the rest.

use std::time::Duration;

use vatline_model::ScanPage;

use crate::{Host, context::Context};

const MAX_STEP_COST: Duration = Duration::from_micros(250);
/// For the commit or the snapshot read of a task, and for its replication.
const TASK_COST: Duration = Duration::from_micros(15);
/// For a read of a vat's class counts.
const VAT_COST: Duration = Duration::from_micros(4);
const ROW_COST: Duration = Duration::from_nanos(500);
const KIB_COST: Duration = Duration::from_micros(1);
/// A step starts this many times its predecessor's cost after it, if no turn is queued. Even that idle time is not free:
/// a server batches its outputs for longer as its utilization rises. See `journal/decisions/deploys/class-scan.md`.
const MIN_INTERVAL_FACTOR: u32 = 7;
/// After this many times that cost, it starts even before queued turns.
const MAX_INTERVAL_FACTOR: u32 = 32;
/// A step that starts up to this late does not delay the next, because timers have about this granularity.
const MAX_LATENESS: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Pacer {
    last_step_at: Duration,
    last_step_cost: Duration,
}

impl Pacer {
    pub fn get_earliest_step_time(&self) -> Duration {
        self.last_step_at + self.last_step_cost * MIN_INTERVAL_FACTOR
    }

    /// Returns `None` if it is too early for a step.
    pub fn begin_step(&mut self, context: &Context, has_queued_turns: bool) -> Option<StepBudget> {
        let factor = if has_queued_turns { MAX_INTERVAL_FACTOR } else { MIN_INTERVAL_FACTOR };
        let due_at = self.last_step_at + self.last_step_cost * factor;
        let lateness = context.host.now.monotonic.checked_sub(due_at)?;
        self.last_step_at = due_at + lateness.saturating_sub(MAX_LATENESS);
        let initial_busy_time =
            (!context.services.settings.is_time_virtual).then(|| context.host.engine.get_busy_time());
        Some(StepBudget { initial_busy_time, estimated_cost: Duration::ZERO, is_next_step_requested: false })
    }

    /// Returns true if the step has left work that the next can do without further input.
    pub fn end_step(&mut self, host: &Host, budget: StepBudget) -> bool {
        self.last_step_cost = budget.compute_cost(host);
        budget.is_next_step_requested || budget.is_exhausted(host)
    }
}

pub(crate) struct StepBudget {
    /// `None` if time is virtual.
    initial_busy_time: Option<Duration>,
    estimated_cost: Duration,
    is_next_step_requested: bool,
}

impl StepBudget {
    pub fn is_exhausted(&self, host: &Host) -> bool {
        self.compute_cost(host) >= MAX_STEP_COST
    }

    pub fn is_half_spent(&self, host: &Host) -> bool {
        self.compute_cost(host) >= MAX_STEP_COST / 2
    }

    pub fn charge_task(&mut self) {
        self.estimated_cost += TASK_COST;
    }

    pub fn charge_vat(&mut self) {
        self.estimated_cost += VAT_COST;
    }

    pub fn charge_page(&mut self, page: &ScanPage) {
        self.estimated_cost += ROW_COST * page.rows.len() as u32 + KIB_COST * (page.byte_count >> 10) as u32;
    }

    pub fn request_next_step(&mut self) {
        self.is_next_step_requested = true;
    }

    fn compute_cost(&self, host: &Host) -> Duration {
        let busy_time = self.initial_busy_time.map_or(Duration::ZERO, |initial| host.engine.get_busy_time() - initial);
        // More than the budget of one execution is a stall of the process.
        self.estimated_cost + busy_time.min(MAX_STEP_COST + vatline_model::Lane::INLINE_CPU_BUDGET)
    }
}
