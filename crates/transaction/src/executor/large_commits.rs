//! Admits large commits against the memory budget. A call starts before its size is known, and continues at any pressure
//! after it has waited for rows, vats or a thread. So many large ones can reach their commits together.

use vatline_model::{MemoryBudget, MemoryPressure};

use crate::wire::TaskId;

const MAX_SMALL_COMMIT_BYTES: usize = 256 << 10;
/// A commit copies its writes to rows, to log entries and to the log's buffer, for the vote, the decision and the record.
const COMMIT_COPY_COUNT: usize = 9;

/// The written bytes of each large transaction that may still be committing.
#[derive(Debug, Default)]
pub(crate) struct LargeCommits(Vec<(TaskId, usize)>);

impl LargeCommits {
    /// Returns whether `memory` has room for the commit of `task` beside those in progress. One is always admitted.
    pub fn admit_commit(
        &mut self,
        memory: &MemoryBudget,
        task: TaskId,
        written_bytes: usize,
        is_running: impl Fn(&TaskId) -> bool,
    ) -> bool {
        if written_bytes <= MAX_SMALL_COMMIT_BYTES {
            return true;
        }
        self.0.retain(|(other, _)| *other != task && is_running(other));
        let total_bytes = written_bytes + self.0.iter().map(|(_, byte_count)| byte_count).sum::<usize>();
        let is_admitted =
            self.0.is_empty() || memory.predict_pressure(COMMIT_COPY_COUNT * total_bytes) < MemoryPressure::Exhausted;
        self.0.extend(is_admitted.then_some((task, written_bytes)));
        is_admitted
    }
}
