//! Runs the tasks of a [`crate::scan`]. The scan limits their rate and their number, so they bypass admission.

use std::time::Duration;

use bytes::Bytes;
use vatline_model::{InvocationKind, Lane, Reference, client::ResponseBody};

use super::{Call, Executor, Kind, Origin, Query, Target, Transaction, stages::Completion};
use crate::{claim::Claim, context::Context, leader::Freshness, wire::TaskId};

const TASK_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub(crate) struct ScanTask {
    pub kind: InvocationKind,
    pub object: Reference,
    pub method: String,
    pub arguments: Bytes,
    /// Without one, the task reads a snapshot and stores nothing. With one it commits, and a failure is usually a refusal.
    pub claim: Option<Claim>,
}

impl Executor {
    /// Executes `task` at once. This node must lead the vat of its object.
    pub fn start_scan_task(&mut self, context: &mut Context, task: ScanTask) -> TaskId {
        let ScanTask { kind, object, method, arguments, claim } = task;
        let target = Target { kind, reference: object, method, arguments };
        let kind = claim.map_or(Kind::Query(Query::Scan), |claim| Kind::Call(Call::new(Origin::Scan, claim)));
        let epoch = context.leaders[&object.timeline].epoch;
        let transaction = self.create_transaction(context, epoch, target, kind, TASK_TIMEOUT);
        let id = transaction.id;
        self.advance(context, transaction);
        id
    }

    /// Ends a committing task without an outcome, because a scan can repeat it without end.
    ///
    /// So no commit validates its reads, which can be stale copies of hot rows. Unless they are the root's current rows,
    /// [`Self::fail`] first repeats the execution on a snapshot.
    pub(super) fn fail_scan_task(
        &mut self,
        context: &mut Context,
        transaction: Box<Transaction>,
        Completion { verdict, workspace, freshness }: Completion,
    ) {
        let failure = verdict.expect_err("the task has failed");
        let has_current_reads = freshness == Freshness::Current && workspace.is_confined_to(transaction.get_root());
        if has_current_reads || transaction.forced_failure.is_some() {
            self.refuse(context, transaction, failure)
        } else {
            self.fail(context, transaction, failure)
        }
    }

    /// Prevents further executions of a task. An attempt that it has started can still commit.
    pub fn cancel_scan_task(&mut self, id: TaskId) {
        if let Some(transaction) = self.waiting.get_mut(&id) {
            transaction.deadline = Duration::ZERO;
        }
    }

    pub fn is_in_background_lane(&self, id: TaskId) -> bool {
        self.waiting.get(&id).is_some_and(|transaction| transaction.lane == Lane::Background)
    }

    pub fn has_scan_results(&self) -> bool {
        !self.scan_results.is_empty()
    }

    /// Returns the answers of the tasks that have ended. A commit among them may not be durable yet.
    pub fn take_scan_results(&mut self) -> Vec<(TaskId, ResponseBody)> {
        std::mem::take(&mut self.scan_results)
    }
}
