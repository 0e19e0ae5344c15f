//! Suspends a call that misses stored rows of this node. A query fetches them instead, like those of other nodes.

use vatline_model::{Execution, Key, Lane, Now};

use super::{Executor, Phase, Transaction};
use crate::{cells::Workspace, context::Context, store_reads::ReadWaiter, wire::TaskId};

const MAX_INLINE_LOAD_COUNT: u32 = 16;

impl Transaction {
    /// Returns true if it misses rows that decide whether it executes.
    pub(super) fn probe_claim(&mut self, context: &mut Context) -> bool {
        let Some((claim, leader)) = self.get_claim().zip(context.leaders.get(&self.get_root())) else { return false };
        leader.probe_claim(context.host, &claim, &mut self.reads.loads);
        if self.reads.load_count == 0 && self.forced_failure.is_none() {
            leader.probe_key(context.host, &Key::from_object(self.invocation.target.object), &mut self.reads.loads);
        }
        self.reads.loads.has_missed()
    }

    /// Returns true if `execution` must be discarded, because it or its commit misses rows.
    pub(super) fn probe_execution(
        &mut self,
        context: &mut Context,
        execution: &Execution,
        workspace: &Workspace,
    ) -> bool {
        if matches!(execution, Execution::Returned(_))
            && self.reads.snapshot_read.is_none()
            && context.host.timelines.is_store_cold()
        {
            for (address, row) in workspace.iter_row_footprints().filter(|(_, row)| row.is_changed()) {
                if let Some(leader) = context.leaders.get(&address.timeline) {
                    leader.probe_row(context.host, &address.key, row, &mut self.reads.loads);
                }
            }
        }
        self.reads.loads.has_missed()
    }
}

impl Executor {
    pub(super) fn wait_for_rows(&mut self, context: &mut Context, mut transaction: Box<Transaction>) {
        transaction.reads.load_count += 1;
        // Repeating the execution after each round costs the square of the number of rounds.
        if transaction.reads.load_count > MAX_INLINE_LOAD_COUNT {
            transaction.lane = Lane::Background;
        }
        let waiter = ReadWaiter::Transaction(transaction.id);
        context.services.read_waiters.start_loads(context.host.timelines, &mut transaction.reads.loads, waiter);
        self.suspend(context, transaction, Phase::Loading);
    }

    pub(crate) fn handle_loaded_rows(&mut self, now: Now, task: TaskId) {
        if let Some(transaction) = self.waiting.get_mut(&task).filter(|waiting| matches!(waiting.phase, Phase::Loading))
        {
            transaction.set_phase(now.monotonic, Phase::Ready);
            self.resumed.push_back(task);
        }
    }
}
