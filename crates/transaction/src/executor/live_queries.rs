//! Runs the executions of [`crate::live`] as ordinary queries, and notes what they have read.

use std::time::Duration;

use super::{Executor, Kind, Target, Transaction};
use crate::{
    cells::{MAX_FETCH_COST, Workspace},
    context::Context,
    live::{ExecutionId, LiveExecution},
};

impl Executor {
    /// The answer goes to [`crate::services::Services::live_results`]. This node must lead the vat of `target`.
    pub(crate) fn start_live_query(
        &mut self,
        context: &mut Context,
        id: ExecutionId,
        target: Target,
        timeout: Duration,
    ) {
        let epoch = context.leaders[&target.reference.timeline].epoch;
        let execution = LiveExecution { id, timestamp: Default::default(), reads: Default::default() };
        let transaction = self.create_transaction(context, epoch, target, Kind::LiveQuery(execution.into()), timeout);
        self.admit_transaction(context, transaction);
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
