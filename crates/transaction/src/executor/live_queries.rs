//! Runs the executions of [`crate::live`] as ordinary queries, and notes what they have read.

use std::time::Duration;

use super::{Executor, Kind, Query, Target, Transaction};
use crate::{
    cells::{MAX_FETCH_COST, Workspace},
    context::Context,
    live::{AmbientInputs, ExecutionId, LiveExecution},
};

impl Executor {
    /// The answer goes to [`crate::services::Services::live_results`]. This node must lead the vat of `target`.
    pub(crate) fn start_live_query(
        &mut self,
        context: &mut Context,
        id: ExecutionId,
        target: Target,
        timeout: Duration,
        replayed_inputs: Option<AmbientInputs>,
    ) {
        let epoch = context.leaders[&target.reference.timeline].epoch;
        let (timestamp, reads, inputs) = Default::default();
        let execution = LiveExecution { id, timestamp, reads, inputs, is_replay: replayed_inputs.is_some() };
        let mut transaction = self.create_transaction(
            context,
            epoch,
            target,
            Kind::Query(Query::Subscription(execution.into())),
            timeout,
        );
        if let Some(AmbientInputs { wall_time_ms, seed }) = replayed_inputs {
            (transaction.invocation.wall_time_ms, transaction.invocation.seed) = (wall_time_ms, seed);
        }
        self.admit_transaction(context, transaction);
    }
}

impl Transaction {
    /// See [`LiveExecution::is_replay`].
    pub(super) fn is_live_replay(&self) -> bool {
        matches!(&self.kind, Kind::Query(Query::Subscription(execution)) if execution.is_replay)
    }

    /// `workspace` is that of an execution that has returned. If its cells are unknown or too many, all fetched ranges count.
    pub(super) fn record_live_reads(&mut self, workspace: &Workspace) {
        let (Kind::Query(Query::Subscription(execution)), Some(read)) = (&mut self.kind, &self.reads.snapshot_read)
        else {
            return;
        };
        execution.inputs = AmbientInputs { wall_time_ms: self.invocation.wall_time_ms, seed: self.invocation.seed };
        execution.timestamp = read.snapshot.get_timestamp();
        execution.reads = if (1..=MAX_FETCH_COST).contains(&workspace.compute_step_cost()) {
            workspace.copy_reads()
        } else {
            read.order.create_range_reads()
        };
    }
}
