//! Runs the executions of [`crate::live`] as ordinary queries, and notes what they have read.

use std::time::Duration;

use super::{Executor, Kind, Target, Transaction};
use crate::{
    cells::{MAX_FETCH_COST, Workspace},
    context::Context,
    live::{AmbientInputs, ExecutionId, LiveExecution},
};

impl Executor {
    /// The answer goes to [`crate::services::Services::live_results`]. This node must lead the vat of `target`.
    /// Returns the execution's inputs, which are new ones without `replayed_inputs`.
    pub(crate) fn start_live_query(
        &mut self,
        context: &mut Context,
        id: ExecutionId,
        target: Target,
        timeout: Duration,
        replayed_inputs: Option<AmbientInputs>,
    ) -> AmbientInputs {
        let epoch = context.leaders[&target.reference.timeline].epoch;
        let execution = LiveExecution { id, timestamp: Default::default(), reads: Default::default() };
        let mut transaction =
            self.create_transaction(context, epoch, target, Kind::LiveQuery(execution.into()), timeout);
        let invocation = &mut transaction.invocation;
        let inputs =
            replayed_inputs.unwrap_or(AmbientInputs { wall_time_ms: invocation.wall_time_ms, seed: invocation.seed });
        (invocation.wall_time_ms, invocation.seed) = (inputs.wall_time_ms, inputs.seed);
        self.admit_transaction(context, transaction);
        inputs
    }
}

impl Transaction {
    /// `workspace` is that of an execution that has returned. If its cells are unknown or too many, all fetched ranges count.
    pub(super) fn record_live_reads(&mut self, workspace: &Workspace) {
        let (Kind::LiveQuery(execution), Some(read)) = (&mut self.kind, &self.reads.snapshot_read) else { return };
        execution.timestamp = read.snapshot.get_timestamp();
        execution.reads = if (1..=MAX_FETCH_COST).contains(&workspace.compute_step_cost()) {
            workspace.copy_reads()
        } else {
            read.order.create_range_reads()
        };
    }
}
