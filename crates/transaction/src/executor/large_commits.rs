//! Bounds the memory of the large commits that a root has in progress.
//!
//! A call starts before its size is known, so many large ones can reach their commits together. Those without room are
//! refused, except for the oldest. That one sleeps, and younger ones leave room for it, or else it could starve beside smaller ones.

use vatline_model::{Failure, MemoryBudget, MemoryPressure};

use super::{Executor, Phase, Transaction};
use crate::{
    admission::{ByteShare, Overload},
    context::Context,
    wire::{Priority, TaskId},
};

const MAX_SMALL_COMMIT_BYTES: usize = 256 << 10;
/// A commit copies its writes to rows, to log entries and to the log's buffer, for the vote, the decision and the record.
const COMMIT_COPY_COUNT: usize = 9;

struct WaitingCommit {
    task: TaskId,
    priority: Priority,
    written_bytes: usize,
}

#[derive(Default)]
pub(super) struct LargeCommits {
    /// The writes of the large transactions that may still be committing.
    bytes: ByteShare,
    /// It is outdated if its transaction does not sleep.
    waiting_commit: Option<WaitingCommit>,
}

impl LargeCommits {
    pub fn is_waiting(&self, task: TaskId) -> bool {
        self.waiting_commit.as_ref().is_some_and(|commit| commit.task == task)
    }

    /// Returns a share if `memory` has room for `written_bytes` beside the others and `reserved_bytes`. One is always admitted.
    fn create_share(&self, memory: &MemoryBudget, reserved_bytes: usize, written_bytes: usize) -> Option<ByteShare> {
        let other_bytes = self.bytes.get_total_bytes() + reserved_bytes;
        let pressure = memory.predict_pressure(COMMIT_COPY_COUNT * (other_bytes + written_bytes));
        (other_bytes == 0 || pressure < MemoryPressure::Exhausted).then(|| self.bytes.create_share(written_bytes))
    }
}

impl Executor {
    /// Fails without room for a commit of `written_bytes`. [`Self::refuse`] then lets the oldest such transaction sleep.
    pub(super) fn acquire_commit_bytes(
        &mut self,
        memory: &MemoryBudget,
        transaction: &mut Transaction,
        written_bytes: usize,
    ) -> Result<(), Failure> {
        transaction.admission.commit_bytes = None;
        if written_bytes <= MAX_SMALL_COMMIT_BYTES {
            return Ok(());
        }
        let (commits, task, priority) = (&mut self.large_commits, transaction.id, transaction.priority);
        let is_sleeping = |task| self.waiting.get(&task).is_some_and(|other| matches!(other.phase, Phase::Sleeping));
        commits.waiting_commit.take_if(|commit| !is_sleeping(commit.task));
        let older_commit = commits.waiting_commit.as_ref().filter(|commit| commit.priority < priority);
        let reserved_bytes = older_commit.map(|commit| commit.written_bytes);
        transaction.admission.commit_bytes = commits.create_share(memory, reserved_bytes.unwrap_or(0), written_bytes);
        if transaction.admission.commit_bytes.is_some() {
            return Ok(());
        } else if reserved_bytes.is_none() {
            commits.waiting_commit = Some(WaitingCommit { task, priority, written_bytes });
        }
        // Its repeat keeps its age.
        transaction.admission.has_conflicted = true;
        Err(memory.describe_shortage().with_retry_delay(Overload::default().get_retry_delay()))
    }

    /// Returns false if the sleeping `transaction` still waits for room. It keeps the room that it gets through its next execution.
    pub(super) fn poll_commit_bytes(&mut self, context: &Context, transaction: &mut Transaction) -> bool {
        let commits = &mut self.large_commits;
        let Some(commit) = commits.waiting_commit.take_if(|commit| commit.task == transaction.id) else { return true };
        let share = commits.create_share(&context.services.settings.memory, 0, commit.written_bytes);
        let is_waiting = share.is_none() && transaction.check_deadline(context.host).is_ok();
        (transaction.admission.commit_bytes, commits.waiting_commit) = (share, is_waiting.then_some(commit));
        !is_waiting
    }
}
