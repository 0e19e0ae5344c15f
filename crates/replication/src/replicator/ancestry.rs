//! Keeps the histories of a cluster apart. Each accepted rollback starts one.
//!
//! # Invariants
//! - Only nodes with the same history complete a handshake, so no entry or vote crosses between histories.
//! - A disk that enters a history without having taken part in its rollbacks **abandons** its replicas and its map.
//! - An abandoned replica is reinstated only if no other history has changed a log of its timeline.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vatline_model::{
    NodeId, TimelineId,
    admin::{
        replication::{DiskState, StaleReason},
        rollback::{Acceptance, DiskDescription, HistoryId, Rollback},
    },
};

use super::Replicator;
use crate::{
    GroupMember,
    message::{Heartbeat, LogPosition},
};

/// Stored with the disk state.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Ancestry {
    /// The rollbacks that lead to the disk's history, the oldest first.
    pub rollbacks: Vec<Rollback>,
    /// The disk takes part in the last of `rollbacks`, and has learned that only from a peer.
    pub is_acceptance_pending: bool,
    /// The logs that the disk's history has not changed, each with its end and the history that has last changed it.
    inherited_logs: BTreeMap<TimelineId, (LogPosition, HistoryId)>,
    /// Each with the history that has last changed its log.
    abandoned_replicas: BTreeMap<TimelineId, (GroupMember, HistoryId)>,
}

impl Replicator {
    pub fn get_history_id(&self) -> HistoryId {
        self.disk.ancestry.rollbacks.last().map(|rollback| rollback.history).unwrap_or_default()
    }

    pub fn describe_disk(&self) -> DiskDescription {
        let hosted = self.replicas.values().filter(|replica| replica.has_rows()).map(|replica| replica.timeline);
        let timelines = hosted.chain(self.unloaded_replicas.keys().copied()).chain(self.list_withheld_timelines());
        DiskDescription {
            node: self.context.config.node,
            incarnation: self.get_incarnation().0,
            history: self.get_history_id(),
            logs: timelines.map(|timeline| (timeline, self.get_log_history(timeline))).collect(),
        }
    }

    /// Returns true if the kept replica of `timeline` can have committed entries that a rollback has abandoned.
    pub(super) fn is_abandoned(&self, timeline: TimelineId) -> bool {
        let member = self.disk.ancestry.abandoned_replicas.get(&timeline).map(|(member, _)| member);
        self.refuted_replicas.get(&timeline).is_some_and(|kept| Some(kept.member()) == member)
    }

    /// Stops withholding each abandoned replica that is not `is_assigned` to this node in the current history, since no leader
    /// would ever replace it. Only a salvage can read it from then on.
    pub fn release_abandoned_replicas(&mut self, is_assigned: impl Fn(TimelineId) -> bool) {
        let abandoned = self.disk.ancestry.abandoned_replicas.iter();
        let released: Vec<_> = abandoned
            .filter(|&(&timeline, _)| {
                !is_assigned(timeline) && self.is_abandoned(timeline) && self.is_withheld(timeline)
            })
            .map(|(&timeline, (member, _))| (timeline, member.id.serial))
            .collect();
        if !released.is_empty() {
            self.disk.removed_serials.extend(released);
            self.set_disk_state(self.get_disk_state());
        }
    }

    fn get_log_end(&self, timeline: TimelineId) -> Option<LogPosition> {
        let kept_end = self.refuted_replicas.get(&timeline).map(|kept| kept.get_last_position());
        kept_end.or_else(|| self.find_last_position(timeline))
    }

    fn get_log_history(&self, timeline: TimelineId) -> HistoryId {
        match self.disk.ancestry.inherited_logs.get(&timeline) {
            _ if self.is_abandoned(timeline) => self.disk.ancestry.abandoned_replicas[&timeline].1,
            Some(&(end, history)) if self.get_log_end(timeline) == Some(end) => history,
            _ => self.get_history_id(),
        }
    }

    /// Enters the history of `heartbeat` if it supersedes the disk's. Returns true if the two are then the same.
    pub(super) fn reconcile_histories(&mut self, sender: NodeId, heartbeat: &Heartbeat) -> bool {
        if heartbeat.history == self.get_history_id() {
            return true;
        }
        let peer = self.context.peers.get_or_insert(sender, &mut self.context.rng);
        (peer.boot, peer.echo) = (None, heartbeat.challenge);
        // A late heartbeat can come from a disk that the sender no longer has.
        let Some(rollbacks) = heartbeat.rollbacks.as_ref().filter(|_| heartbeat.echo == peer.challenge) else {
            self.send_heartbeat(sender, None);
            return false;
        };
        let has_taken_part =
            rollbacks.last().is_some_and(|last| last.incarnations.contains(&heartbeat.boot.incarnation.0));
        let claim = (heartbeat.history, has_taken_part);
        let is_new_claim = peer.other_history.replace(claim) != Some(claim);
        if rollbacks.starts_with(&self.disk.ancestry.rollbacks) || self.has_majority_accepted(heartbeat.history) {
            self.enter_history(rollbacks.clone());
            return true;
        }
        if is_new_claim {
            if !self.disk.ancestry.rollbacks.starts_with(rollbacks) {
                tracing::error!(
                    "this node and node={sender} follow different accepted rollbacks, so they ignore each other. Start all \
                     nodes. If this persists, empty the data directories that follow the abandoned rollback"
                );
            }
            self.send_heartbeat(sender, None);
        }
        false
    }

    /// Returns true if most members run on disks that took part in the rollback that started `history`.
    fn has_majority_accepted(&self, history: HistoryId) -> bool {
        let peers = self.context.peers.iter().filter(|(_, peer)| peer.other_history == Some((history, true)));
        let hosts: BTreeSet<_> = peers.map(|(node, _)| node.host()).collect();
        // A node without a map knows only its peers.
        let watched_nodes = self.context.peers.iter().filter(|(_, peer)| peer.is_watched).map(|(node, _)| node);
        let mut members = self.liveness.member_hosts.clone();
        members.extend(watched_nodes.chain([self.context.config.node]).map(NodeId::host));
        2 * members.intersection(&hosts).count() > members.len()
    }

    fn enter_history(&mut self, rollbacks: Vec<Rollback>) {
        let incarnation = self.get_incarnation().0;
        let has_taken_part = (rollbacks.strip_prefix(&self.disk.ancestry.rollbacks[..]))
            .is_some_and(|later| later.iter().all(|rollback| rollback.incarnations.contains(&incarnation)));
        if has_taken_part {
            self.inherit_logs();
        } else {
            self.abandon_replicas();
        }
        self.disk.ancestry.rollbacks = rollbacks;
        self.disk.ancestry.is_acceptance_pending = has_taken_part;
        self.set_disk_state(self.get_disk_state());
        self.boot_sequence = self.node_value_sequence;
        self.inbox.clear();
        self.context.peers.iter_mut().for_each(|(_, peer)| peer.reset_handshake(&mut self.context.rng));
        self.broadcast_heartbeat();
    }

    /// A log with a running leader counts as changed by the next history, which keeps the stored list short.
    fn inherit_logs(&mut self) {
        let leaderless = self.replicas.values().filter(|replica| {
            replica.get_known_leader().is_none_or(|leader| self.context.peers.is_suspected(leader.node))
        });
        let timelines = leaderless
            .map(|replica| replica.timeline)
            .chain(self.unloaded_replicas.keys().copied())
            .chain(self.list_withheld_timelines());
        self.disk.ancestry.inherited_logs = timelines
            .filter(|&timeline| !self.is_abandoned(timeline))
            .filter_map(|timeline| Some((timeline, (self.get_log_end(timeline)?, self.get_log_history(timeline)))))
            .collect();
    }

    fn abandon_replicas(&mut self) {
        self.disk.has_unreported_revocation = true;
        if self.count_replicas() == 0 && self.refuted_replicas.is_empty() && self.tombstones.is_empty() {
            return;
        }
        self.abandon_history();
        self.distrust_disk(DiskState::Stale(StaleReason::MissedRollback));
        self.disk.ancestry.abandoned_replicas = (self.refuted_replicas.iter())
            .map(|(&timeline, kept)| (timeline, (*kept.member(), self.get_log_history(timeline))))
            .collect();
        self.disk.ancestry.inherited_logs.clear();
    }

    /// Enters the history of `acceptance`, in which only the replicas of its diverged timelines stay abandoned. Returns
    /// false, without an effect, if it is for another disk or history.
    pub(super) fn enter_accepted_history(&mut self, acceptance: &Acceptance) -> bool {
        let Acceptance { rollback, parent_history, diverged_timelines, .. } = acceptance;
        if !rollback.incarnations.contains(&self.get_incarnation().0) {
            return false;
        }
        if self.get_history_id() == *parent_history {
            self.enter_history(self.disk.ancestry.rollbacks.iter().chain([rollback]).cloned().collect());
        } else if self.get_history_id() != rollback.history {
            return false;
        }
        for timeline in self.list_withheld_timelines() {
            if self.is_abandoned(timeline) && !diverged_timelines.contains(&timeline) {
                let log = (self.refuted_replicas[&timeline].get_last_position(), self.get_log_history(timeline));
                self.disk.ancestry.inherited_logs.insert(timeline, log);
                self.disk.ancestry.abandoned_replicas.remove(&timeline);
            }
        }
        self.disk.ancestry.is_acceptance_pending = false;
        true
    }

    /// Forgets the logs that have changed or are gone, and returns true if there were any.
    pub(super) fn prune_ancestry(&mut self) -> bool {
        let mut logs = std::mem::take(&mut self.disk.ancestry.inherited_logs);
        let log_count = logs.extract_if(.., |&timeline, (end, _)| self.get_log_end(timeline) != Some(*end)).count();
        self.disk.ancestry.inherited_logs = logs;
        let replaced = self.disk.ancestry.abandoned_replicas.extract_if(.., |timeline, (member, _)| {
            self.refuted_replicas.get(timeline).is_none_or(|kept| kept.member() != member)
        });
        log_count + replaced.count() > 0
    }
}
