//! Copies the newly committed entries of all replicas for the archive, with the reports from which a reader of the archive
//! can tell up to which clock it is complete. See `journal/decisions/backup/point-in-time-recovery.md`.
//!
//! # Invariants
//! - The driver takes a capture before it executes each checkpoint job, so no entry leaves the log uncaptured.
//! - A leader that a replica of this node elects after a capture, also after a restart, starts above its `fence`.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_model::{
    NodeId, Now, TimelineId, TimelineSet, Timelines, Timestamp, admin::replication::DiskState,
    admin::rollback::HistoryId,
};

use super::Replicator;
use crate::{HistoryRun, entry::get_content_clock, entry_log::AppliedState, replica::Replica};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Follower,
    /// `pending_clock` is at most the clock of any write that it has yet to commit.
    Leader {
        entry_index: u64,
        pending_clock: Option<Timestamp>,
    },
    /// The leader of the term has stepped down after it committed `entry_index`.
    Idle {
        entry_index: u64,
    },
}

/// The state of a voter. An `entry_index` is 0 while no entry has content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub term: u64,
    pub role: ReplicaRole,
    pub voters: SmallVec<[NodeId; 4]>,
}

impl ReplicaReport {
    /// Returns true if it names an entry up to which the archive must have the timeline.
    pub fn has_entry_index(&self) -> bool {
        self.role != ReplicaRole::Follower
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureHeader {
    /// A reading of the node's hybrid clock, above that of every captured entry.
    pub clock: Timestamp,
    /// The wall time of that reading.
    pub time: Timestamp,
    /// A durable lower bound of the clocks of this node's later writes, and of the leaders for which it votes. It is 0 if the
    /// reports omit replicas.
    pub fence: Timestamp,
    pub history: HistoryId,
    /// Whether the reports replace all earlier ones.
    pub is_full: bool,
}

#[derive(Default)]
pub struct ArchiveCapture {
    pub header: CaptureHeader,
    /// The changes since the previous capture. `None` withdraws a report.
    pub reports: Vec<(TimelineId, Option<ReplicaReport>)>,
    pub runs: Vec<(TimelineId, HistoryRun)>,
    /// The further runs, which another node is expected to upload.
    pub follower_runs: Vec<(TimelineId, HistoryRun)>,
    pub incarnation: u64,
    /// A bound of all fences that this disk had reported before the start. Only the first capture of a trusted disk has it.
    pub inherited_ceiling: Option<Timestamp>,
}

/// What the previous captures have had.
#[derive(Default)]
pub struct ArchiveCursor {
    was_trusted: bool,
    unexamined: TimelineSet,
    replicas: FxHashMap<TimelineId, (AppliedState, Option<ReplicaReport>)>,
    /// Each with its last entry index.
    detached_runs: BTreeSet<(TimelineId, u64)>,
}

fn get_reported_index(applied: &AppliedState) -> u64 {
    if applied.digest == 0 { 0 } else { applied.index }
}

fn find_pending_clock(replica: &Replica) -> Option<Timestamp> {
    let log = replica.log();
    log.unapplied_payloads().find_map(|payload| get_content_clock(payload.data)).or_else(|| {
        let unproposed_bytes = replica.get_uncommitted_bytes() - log.get_unapplied_bytes();
        let sole_batch =
            replica.leader.as_ref()?.batch.as_ref().filter(|batch| batch.get_byte_count() == unproposed_bytes);
        (unproposed_bytes > 0).then(|| sole_batch.map_or(Timestamp(0), |batch| batch.clock))
    })
}

/// An `unexamined` replica was active before a restart.
fn get_idle_role(timeline: TimelineId, applied: &AppliedState, unexamined: &TimelineSet) -> ReplicaRole {
    if unexamined.contains(timeline) {
        ReplicaRole::Follower
    } else {
        ReplicaRole::Idle { entry_index: get_reported_index(applied) }
    }
}

/// Returns `None` for a learner, and for a timeline that has not started.
fn describe_replica(replica: &Replica, unexamined: &TimelineSet) -> Option<ReplicaReport> {
    let role = match &replica.leader {
        Some(leader) if leader.is_serving => ReplicaRole::Leader {
            entry_index: get_reported_index(&replica.log().applied),
            pending_clock: find_pending_clock(replica),
        },
        _ if replica.is_idle() => get_idle_role(replica.timeline, &replica.log().applied, unexamined),
        _ => ReplicaRole::Follower,
    };
    let has_started = replica.log().last_index() > 0 || replica.raft.vote != raft::INVALID_ID;
    (has_started && replica.get_status().is_voter).then(|| ReplicaReport {
        term: replica.raft.term,
        role,
        voters: replica.membership().voters().collect(),
    })
}

impl Replicator {
    /// Scans the loaded replicas. `advance_clock` returns a reading of the node's hybrid clock above its argument.
    pub fn capture_archive(
        &mut self,
        now: Now,
        cursor: &mut ArchiveCursor,
        is_full: bool,
        advance_clock: impl FnOnce(Timestamp) -> Timestamp,
    ) -> ArchiveCapture {
        let (mut runs, mut follower_runs, mut reports) = (self.list_archivable_detached_runs(), Vec::new(), Vec::new());
        let get_end = |(timeline, run): &(TimelineId, HistoryRun)| (*timeline, run.get_last_entry_index());
        let captured_ends = std::mem::replace(&mut cursor.detached_runs, runs.iter().map(get_end).collect());
        runs.retain(|run| !captured_ends.contains(&get_end(run)));

        let detached_clocks = runs.iter().flat_map(|(_, run)| run.entries().filter_map(|entry| entry.clock));
        let applied_clocks = self.replicas.values().map(|replica| replica.log().applied.clock);
        let clock = advance_clock(applied_clocks.chain(detached_clocks).max().unwrap_or_default());
        let is_trusted = self.is_ready() && self.get_disk_state() == DiskState::Trusted;
        let context = &mut self.context;
        context.fence_ceiling.cover_fence(&mut context.outbox, clock);
        let fence = context.fence_ceiling.durable.min(Timestamp(clock.0 - 1));
        context.archive_fence = fence;
        let is_full = std::mem::replace(&mut cursor.was_trusted, is_trusted) != is_trusted || is_full;
        let unexamined = &context.idle.unexamined;

        for (&timeline, replica) in &mut self.replicas {
            replica.raise_fence(fence);
            let (log, report) = (replica.log(), describe_replica(replica, unexamined).filter(|_| is_trusted));
            let (start, last_report) =
                cursor.replicas.entry(timeline).or_insert_with(|| (log.get_checkpointed_state().clone(), None));
            if start.get_position() != log.applied.get_position() {
                let run = log.copy_applied_entries(&std::mem::replace(start, log.applied.clone()));
                let is_uploader = report.as_ref().is_some_and(ReplicaReport::has_entry_index);
                let runs = if is_uploader { &mut runs } else { &mut follower_runs };
                runs.extend((run.last_index() > run.base.index).then(|| (timeline, HistoryRun(run.into()))));
            }
            if is_full || *last_report != report {
                last_report.clone_from(&report);
                reports.push((timeline, report));
            }
        }
        let mut changed = std::mem::replace(&mut cursor.unexamined, unexamined.clone());
        changed -= unexamined;
        let departed = cursor.replicas.extract_if(|timeline, _| !self.replicas.contains_key(timeline));
        let unloaded = self.unloaded_replicas.keys().copied().take_while(|_| is_full);
        for timeline in departed.map(|(timeline, _)| timeline).chain(unloaded) {
            changed.insert(timeline);
        }
        for timeline in changed.iter().filter(|timeline| !self.replicas.contains_key(timeline)) {
            let report = self.unloaded_replicas.get(&timeline).filter(|_| is_trusted).map(|replica| ReplicaReport {
                term: replica.term,
                role: get_idle_role(timeline, &replica.applied, unexamined),
                voters: replica.applied.membership.voters().collect(),
            });
            reports.push((timeline, report));
        }

        let header = CaptureHeader {
            clock,
            time: Timestamp(self.get_wall_time(now).as_nanos() as u64),
            // Beside a fence, a missing report would prove that the timeline has not started here.
            fence: if is_trusted { fence } else { Timestamp(0) },
            history: self.get_history_id(),
            is_full,
        };
        let inherited_ceiling = self.context.fence_ceiling.inherited.take_if(|_| is_trusted);
        ArchiveCapture {
            header,
            reports,
            runs,
            follower_runs,
            incarnation: self.get_incarnation().0,
            inherited_ceiling,
        }
    }
}
