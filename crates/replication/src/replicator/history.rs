//! Hands the entries in memory to readers of turns, which run on other threads, and keeps the entries of detached
//! replicas until a checkpoint job has passed them to the record and the archive.

use std::{mem, sync::Arc};

use vatline_model::{
    IdleEnds, Key, TimelineId, TimelineSet, Timelines, Timestamp,
    admin::record::{EpochEnds, IdleTurns, LeaderEnd, PositionCheck, ReplicaProgress, TurnId, Verification},
};

use super::Replicator;
use crate::{
    CheckpointJob, HistoryRun, RecentHistory,
    entry_log::{EntryLog, EntryRun},
    record::ReplicaImage,
    replica::Replica,
};

/// A node value that is only in the log, from [`Replicator::abandon_history`] to the next checkpoint.
const ABANDONED_HISTORY_KEY: &[u8] = b"\x7fabandoned-history";

/// The committed entries of removed and replaced replicas that no finished checkpoint job has had. A snapshot carries no
/// turns, so these can be the only copies.
#[derive(Default)]
pub(super) struct DetachedRuns {
    /// The runs of the outstanding job.
    captured: Vec<(TimelineId, Arc<EntryRun>)>,
    pending: Vec<(TimelineId, Arc<EntryRun>)>,
    /// Those whose replica has been removed or replaced since the last capture for the archive, also without entries.
    pub unreported_timelines: TimelineSet,
}

impl DetachedRuns {
    /// Adds the committed entries of `image`, which a replayed log record has replaced.
    pub fn add_image(&mut self, timeline: TimelineId, image: ReplicaImage) {
        let mut log = EntryLog::new(image.run);
        while log.apply_next_payload(image.hard_state.commit_index).is_some() {}
        self.add_log(timeline, &mut log);
    }

    fn add_log(&mut self, timeline: TimelineId, log: &mut EntryLog) {
        let captured = log.sealed_runs().filter(|run| run.last_index() > log.checkpointed_index);
        self.captured.extend(captured.map(|run| (timeline, run.clone())));
        self.pending.extend(log.seal_applied_entries().map(|run| (timeline, run)));
    }

    /// Returns the runs for a job that truncates the log.
    pub fn capture_runs(&mut self) -> Vec<(TimelineId, Arc<EntryRun>)> {
        self.captured.extend_from_slice(&self.pending);
        mem::take(&mut self.pending)
    }

    pub fn handle_checkpoint_done(&mut self) {
        self.captured = Vec::new();
    }
}

fn count_pending_turns(replica: &Replica) -> u64 {
    match replica.leader.as_ref().filter(|leader| leader.is_serving) {
        Some(leader) => leader.last_turn_index - replica.log().applied.turn_count,
        None => replica.log().count_unapplied_turns(),
    }
}

impl Replicator {
    /// Precedes the log record that removes or replaces the replica of `timeline`.
    pub(super) fn retain_history(&mut self, timeline: TimelineId) {
        let Some(replica) = self.replicas.get_mut(&timeline) else { return };
        self.checkpoints.detached_runs.unreported_timelines.insert(timeline);
        if replica.log().applied.index > replica.log().open_run().base.index {
            // The commit index in the records of entries lags, so a replay would take the last ones for uncommitted.
            replica.log_hard_state(&mut self.context);
        }
        let previous_count = self.checkpoints.detached_runs.pending.len();
        self.checkpoints.detached_runs.add_log(timeline, replica.raft.mut_store());
        if let Some(run) = self.checkpoints.detached_runs.pending.get(previous_count).cloned() {
            self.extend_pins(&[run]);
        }
    }

    /// Precedes the detachment of all replicas of a node that has missed a rollback. Other turns have the indexes of some of its own.
    pub(super) fn abandon_history(&mut self) {
        self.put_node_value(Key::from(ABANDONED_HISTORY_KEY), None);
        self.request_checkpoint();
    }

    /// Adds the detached runs to a `job` that truncates the log.
    pub(super) fn capture_detached_runs(&mut self, job: &mut CheckpointJob) {
        let is_abandoned = self.checkpoints.node_values.remove(&Key::from(ABANDONED_HISTORY_KEY)).is_some();
        job.abandoned_runs = is_abandoned.then(|| mem::take(&mut self.checkpoints.detached_runs).pending);
        job.detached_runs = self.checkpoints.detached_runs.capture_runs();
    }

    /// Iterates over the entries of removed and replaced replicas that the record may not have yet, oldest first.
    pub fn iter_detached_runs(&self) -> impl Iterator<Item = (TimelineId, HistoryRun)> {
        let DetachedRuns { captured, pending, .. } = &self.checkpoints.detached_runs;
        captured.iter().chain(pending).map(|(timeline, run)| (*timeline, HistoryRun(run.clone())))
    }

    /// Like [`Self::iter_detached_runs`], without the runs that a rollback has abandoned.
    pub(super) fn list_archivable_detached_runs(&self) -> Vec<(TimelineId, HistoryRun)> {
        let is_abandoned = self.checkpoints.node_values.contains_key(&Key::from(ABANDONED_HISTORY_KEY));
        self.iter_detached_runs().filter(|_| !is_abandoned).collect()
    }

    /// Counts the committed turns that no finished checkpoint job has had. It scans the replicas. A detached run without
    /// a turn counts as one, since the archive needs its entries too.
    pub(super) fn count_uncheckpointed_turns(&self) -> u64 {
        let count_hosted = |log: &EntryLog| {
            let captured = log.sealed_runs().next_back().filter(|run| run.last_index() > log.checkpointed_index);
            log.applied.turn_count - captured.map_or(log.open_run(), Arc::as_ref).base.turn_count
        };
        let hosted_counts = self.replicas.values().map(|replica| count_hosted(replica.log()));
        hosted_counts.chain(self.iter_detached_runs().map(|(_, run)| run.count_turns().max(1))).sum()
    }

    /// Returns `None` unless the node serves `timeline` as its leader. The result has no `prepared_range`.
    pub fn find_leader_end(&mut self, timeline: TimelineId) -> Option<LeaderEnd> {
        let replica = self.replicas.get_mut(&timeline)?;
        let (term, turn_count) = (replica.raft.term, replica.log().applied.turn_count);
        let (clock, pending_turn_count) = (replica.log().applied.clock, count_pending_turns(replica));
        let leader = replica.leader.as_deref_mut().filter(|leader| leader.is_serving)?;
        let (last_turn, leader) = (leader.find_turn_id(&mut self.context, turn_count)?, self.context.config.node);
        Some(LeaderEnd { timeline, leader, term, last_turn, clock, pending_turn_count, prepared_range: None })
    }

    /// The result holds only once a majority has confirmed the leadership.
    pub fn verify_position(&mut self, check: PositionCheck) -> Verification {
        self.keep_active(check.timeline);
        let Some(end) = self.find_leader_end(check.timeline) else { return Verification::Unknown };
        self.with_leader(check.timeline, |leader, context| {
            let mut has_turn = |id: TurnId| leader.find_turn_id(context, id.index) == Some(id);
            if !has_turn(check.verified_turn) {
                return Verification::Diverged;
            } else if !has_turn(check.last_turn) {
                return Verification::Unknown;
            }
            match leader.find_turn_id(context, check.index) {
                None => Verification::Diverged,
                Some(id) if id.index <= end.last_turn.index => Verification::Valid(id),
                Some(_) => Verification::Unknown,
            }
        })
    }

    /// Returns `None` unless the node leads `timeline`. The result holds only once a majority has confirmed that.
    pub fn list_epoch_ends(&mut self, timeline: TimelineId, from_index: u64) -> Option<EpochEnds> {
        self.keep_active(timeline);
        let last_index = self.find_leader_end(timeline)?.last_turn.index;
        Some(self.with_leader(timeline, |leader, context| leader.list_epoch_ends(context, from_index, last_index)))
    }

    /// Declares that the confirmation just requested is no use of `timeline`, so that the polls of a reader let it become idle.
    pub fn mark_confirmation_passive(&mut self, timeline: TimelineId) {
        if let Some(replica) = self.replicas.get_mut(&timeline) {
            replica.mark_confirmation_passive();
        }
    }

    /// Iterates over the hosted vats that have turns, with the number of committed ones, in no particular order.
    pub fn iter_turn_counts(&self) -> impl Iterator<Item = (TimelineId, u64)> {
        let counts = self.replicas().map(|status| (status.timeline, status.turn_count));
        counts.filter(|(_, turn_count)| *turn_count > 0)
    }

    pub fn list_idle_turns(&self, vats: &TimelineSet) -> IdleTurns {
        let idle_vats = self.list_idle_vats();
        let find_turn = |vat| {
            let (applied, state) = match self.replicas.get(&vat) {
                Some(replica) => (&replica.log().applied, replica.idle_state?),
                None => self.unloaded_replicas.get(&vat).map(|replica| (&replica.applied, replica.idle_state))?,
            };
            Some((vat, TurnId { index: applied.turn_count, epoch: state.last_epoch }, applied.clock))
        };
        let turns = idle_vats.0.iter().flat_map(|(_, idle)| Vec::from_iter((idle & vats).iter())).filter_map(find_turn);
        IdleTurns { turns: turns.collect(), idle_vats }
    }

    /// Groups the idle replicas by their number of turns.
    pub fn list_idle_ends(&self) -> Vec<IdleEnds> {
        self.context.idle.ends.values().cloned().collect()
    }

    /// Iterates over the hosted timelines that can have turns that no finished checkpoint covers, in no particular order.
    pub fn iter_uncheckpointed_timelines(&self) -> impl Iterator<Item = TimelineId> {
        let has_turns = |log: &EntryLog| log.applied.turn_count > 0 && log.applied.index > log.checkpointed_index;
        self.replicas.values().filter(move |replica| has_turns(replica.log())).map(|replica| replica.timeline)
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
        let (log, _) = self.find_log(timeline)?;
        let sealed = log.sealed_runs().rev().scan(log.open_run().base.turn_count, |last_turn_index, run| {
            (std::mem::replace(last_turn_index, run.base.turn_count) >= from_turn_index).then_some(run)
        });
        let mut sealed_runs: Vec<_> = sealed.map(|run| HistoryRun(run.clone())).collect();
        sealed_runs.reverse();
        Some(RecentHistory {
            progress: ReplicaProgress {
                turn_count: log.applied.turn_count,
                pending_turn_count: self.replicas.get(&timeline).map_or(0, |replica| count_pending_turns(replica)),
            },
            checkpointed_index: log.checkpointed_index,
            sealed_runs,
            open_run: HistoryRun(log.copy_open_entries(from_turn_index, since, max_bytes).into()),
        })
    }
}
