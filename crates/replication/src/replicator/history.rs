//! Hands the entries in memory to readers of turns, which run on other threads.

use vatline_model::{TimelineId, Timestamp, admin::record::ReplicaProgress};

use super::Replicator;
use crate::{HistoryRun, RecentHistory};

impl Replicator {
    /// Iterates over the hosted vats that have turns, with the number of committed ones, in no particular order.
    pub fn iter_turn_counts(&self) -> impl Iterator<Item = (TimelineId, u64)> {
        let counts = self.replicas.iter().map(|(timeline, replica)| (*timeline, replica.log().applied.turn_count));
        counts.filter(|(_, turn_count)| *turn_count > 0)
    }

    /// Returns `None` unless the node hosts `timeline`. It copies about `max_bytes`, and omits entries that have only
    /// turns before `from_turn_index` or before `since`.
    pub fn copy_recent_history(
        &self,
        timeline: TimelineId,
        from_turn_index: u64,
        since: Timestamp,
        max_bytes: usize,
    ) -> Option<RecentHistory> {
        let replica = self.replicas.get(&timeline)?;
        let log = replica.log();
        let pending_turn_count = match replica.leader.as_ref().filter(|leader| leader.is_serving) {
            Some(leader) => leader.last_turn_index - log.applied.turn_count,
            None => log.count_unapplied_turns(),
        };
        let sealed = log.sealed_runs().rev().scan(log.open_run().base.turn_count, |last_turn_index, run| {
            (std::mem::replace(last_turn_index, run.base.turn_count) >= from_turn_index).then_some(run)
        });
        let mut sealed_runs: Vec<_> = sealed.map(|run| HistoryRun(run.clone())).collect();
        sealed_runs.reverse();
        Some(RecentHistory {
            progress: ReplicaProgress { turn_count: log.applied.turn_count, pending_turn_count },
            checkpointed_index: log.checkpointed_index,
            sealed_runs,
            open_run: HistoryRun(log.copy_open_entries(from_turn_index, since, max_bytes).into()),
        })
    }
}
