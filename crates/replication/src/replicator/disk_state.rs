//! Decides the node's [`DiskState`] from the checks of the data directory and of the peers.
//!
//! Any doubt starts a new incarnation. To its peers the node then has an empty disk: no vote or acknowledgement that the
//! disk may have lost can be contradicted, because leaders remove its replicas and add others under new ids. The former
//! replicas are **withheld**. They keep their data, and take part in nothing.
//!
//! The disk is trusted again when none is left, or when the operator accepts a rollback, which hosts them again.
//!
//! # Invariants
//! - A hosted replica belongs to the current incarnation, or to one that the operator has accepted.
//! - A state is durable before any heartbeat reflects it.

mod description;
mod shard_checks;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use description::{MIN_LOG_ENDS_KEY, STOPPED_BOOT_KEY};
use serde::{Deserialize, Serialize};
pub(super) use shard_checks::{PENDING_REFUTATION_KEY, ShardChecks};
use vatline_model::{
    ErrorCode, Failure, Key, NodeId, TimelineId,
    admin::{
        replication::{DiskState, StaleReason, UNTRUSTED_DISK_REMEDY, UnverifiedReason},
        rollback::Acceptance,
    },
};
use vatline_storage::DiskCondition;

use super::{Replicator, ancestry::Ancestry, recovery::can_stay_unloaded};
use crate::{
    GroupMember, Incarnation,
    identity::{BootHistory, Witness},
    record::{Record, ReplicaImage},
    replica::{Replica, UnloadedReplica, idle_index::IdleState},
};

/// Stored as a node value.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredDiskState {
    state: DiskState,
    /// The earlier incarnations that have replicas on this disk. They are accepted if `state` is trusted.
    former_incarnations: Vec<Incarnation>,
    /// The highest serial of each timeline that was removed from `former_incarnations`.
    pub removed_serials: BTreeMap<TimelineId, u32>,
    /// The boots before a local check distrusted the disk, until a peer's witness refutes them.
    former_history: Option<BootHistory>,
    pub ancestry: Ancestry,
    /// See [`crate::peers::Peers::accepting_nodes`].
    pub accepting_nodes: Vec<NodeId>,
    /// The timelines whose replica was hosted again, and has not caught up with a leader since.
    pub reinstated_timelines: BTreeSet<TimelineId>,
    /// How many have left `reinstated_timelines` since it was stored.
    #[serde(skip)]
    unstored_count: usize,
    #[serde(skip)]
    pub has_unreported_revocation: bool,
    /// The id of the last boot that has ended in [`Replicator::record_stop`]. It has its own node value.
    #[serde(skip)]
    pub stopped_boot_id: Option<u64>,
}

impl StoredDiskState {
    /// The node values of the checks in release 0.3.0.
    pub const OBSOLETE_KEYS: [&[u8]; 4] = [b"\x7fcopied", b"\x7fgenerations", b"\x7fmet-disks", b"\x7fverified"];

    pub fn get_key() -> Key {
        Key::from(&b"\x7fdisk-state"[..])
    }

    pub fn accepted_incarnations(&self) -> &[Incarnation] {
        if self.state == DiskState::Trusted { &self.former_incarnations } else { &[] }
    }

    /// Returns true if a peer has witnessed writes that the withheld replicas lack, or has continued in another history.
    fn is_refuted(&self) -> bool {
        self.state != DiskState::Trusted && self.former_history.is_none()
    }

    pub fn has_removed(&self, timeline: TimelineId, serial: u32) -> bool {
        self.removed_serials.get(&timeline).is_some_and(|&removed_serial| serial <= removed_serial)
    }
}

impl Replicator {
    pub fn get_disk_state(&self) -> DiskState {
        self.disk.state
    }

    /// Returns the timelines whose replica is withheld and is not being replaced yet, in ascending order.
    pub fn list_withheld_timelines(&self) -> Vec<TimelineId> {
        self.refuted_replicas.keys().copied().filter(|&timeline| self.is_withheld(timeline)).collect()
    }

    /// Returns the timelines whose reinstated replica waits for a node that has not finished the acceptance, in ascending order.
    pub fn list_interrupted_timelines(&self) -> Vec<TimelineId> {
        let replicas = self.disk.reinstated_timelines.iter().filter_map(|timeline| self.replicas.get(timeline));
        replicas
            .filter(|replica| replica.is_rollback_interrupted(&self.context))
            .map(|replica| replica.timeline)
            .collect()
    }

    /// Returns true once after the node has learned that it missed an accepted rollback. Whatever the caller has stored
    /// from the timelines can then be part of an abandoned history.
    pub fn take_revocation(&mut self) -> bool {
        std::mem::take(&mut self.disk.has_unreported_revocation)
    }

    /// Compares this node's history with that of `node`, even if the two share no timeline.
    pub fn start_handshake(&mut self, node: NodeId) {
        self.context.peers.start_handshake(node);
    }

    pub(super) fn is_withheld(&self, timeline: TimelineId) -> bool {
        !self.replicas.contains_key(&timeline) && self.has_former_replica(timeline)
    }

    fn has_former_replica(&self, timeline: TimelineId) -> bool {
        self.refuted_replicas.get(&timeline).is_some_and(|kept| {
            self.disk.state != DiskState::Trusted
                && self.disk.former_incarnations.contains(&kept.member().incarnation)
                && !self.disk.has_removed(timeline, kept.member().id.serial)
                && !self.tombstones.contains_key(&timeline)
        })
    }

    pub(super) fn is_own_incarnation(&self, incarnation: Incarnation) -> bool {
        incarnation == self.get_incarnation() || self.disk.accepted_incarnations().contains(&incarnation)
    }

    /// Returns true if this disk may act as `member`.
    pub(super) fn is_trusted_as(&self, timeline: TimelineId, member: &GroupMember) -> bool {
        member.incarnation == self.get_incarnation()
            || (self.is_own_incarnation(member.incarnation) && !self.disk.has_removed(timeline, member.id.serial))
    }

    /// Takes the result of the local checks at the start.
    pub(super) fn check_disk_condition(&mut self, condition: DiskCondition) {
        let reason = match condition {
            DiskCondition::Fresh | DiskCondition::Intact | DiskCondition::Damaged => return,
            DiskCondition::RolledBack => return self.distrust_disk(DiskState::Stale(StaleReason::LogWitness)),
            DiskCondition::Copied => UnverifiedReason::Copied,
            DiskCondition::AttributesChanged => UnverifiedReason::AttributesChanged,
            DiskCondition::CorruptTail => UnverifiedReason::CorruptTail,
        };
        self.distrust_disk(DiskState::Unverified(reason));
    }

    /// Takes what `peer` has witnessed of this node.
    pub(super) fn check_witnesses(&mut self, peer: NodeId, witnesses: &[Witness]) {
        let is_refuted = |history: &BootHistory| witnesses.iter().any(|witness| history.is_refuted_by(witness));
        if witnesses.iter().any(|witness| self.is_refuted_by(witness)) {
            self.distrust_disk(DiskState::Stale(StaleReason::Peer(peer)));
        } else if self.disk.former_history.as_ref().is_some_and(is_refuted) {
            self.disk.former_history = None;
            self.context.counters.old_disk_detections_total +=
                u64::from(!matches!(self.disk.state, DiskState::Stale(_)));
            let is_unverified = matches!(self.disk.state, DiskState::Unverified(_));
            self.set_disk_state(if is_unverified {
                DiskState::Stale(StaleReason::Peer(peer))
            } else {
                self.disk.state
            });
        } else {
            return self.detect_return(witnesses);
        }
        self.end_consultation();
    }

    /// Starts a new incarnation, and withholds every replica.
    pub(super) fn distrust_disk(&mut self, state: DiskState) {
        // These replicas are later than the stop of `former_history`.
        if self.disk.state != DiskState::Trusted && self.count_replicas() > 0 {
            self.store_stopped_boot(None);
        }
        let removed = self.tombstones.iter().map(|(&timeline, tombstone)| (timeline, tombstone.serial));
        let replaced = self.replicas.values().filter(|replica| !replica.has_rows() && replica.member.id.serial > 0);
        self.disk.removed_serials.retain(|timeline, _| {
            !self.replicas.contains_key(timeline) && !self.unloaded_replicas.contains_key(timeline)
        });
        self.disk
            .removed_serials
            .extend(removed.chain(replaced.map(|replica| (replica.timeline, replica.member.id.serial - 1))));
        self.refute_unloaded_replicas();
        let timelines: Vec<_> = self.replicas.keys().chain(self.tombstones.keys()).copied().collect();
        for timeline in timelines {
            self.keep_for_salvage(timeline);
            self.detach_replica(timeline);
            self.context.queues.dirty_replicas.push(timeline);
        }
        self.disk.reinstated_timelines.clear();
        self.store_min_log_ends(BTreeMap::new());
        self.tombstones.clear();
        self.successors.clear();
        self.creations.restart_probes();

        let next_history = BootHistory::new(&mut self.context.rng, self.context.outbox.record_count);
        let history = std::mem::replace(&mut self.boot_history, next_history);
        let kept_replicas = &self.refuted_replicas;
        self.disk
            .former_incarnations
            .retain(|&incarnation| kept_replicas.values().any(|kept| kept.member().incarnation == incarnation));
        self.disk.former_incarnations.push(history.get_current_boot().incarnation);
        let is_stale = matches!(state, DiskState::Stale(_));
        if self.disk.state == DiskState::Trusted {
            let is_refuted = is_stale && state != DiskState::Stale(StaleReason::LogWitness);
            self.disk.former_history = (!is_refuted).then_some(history);
        }
        self.context.counters.old_disk_detections_total += u64::from(is_stale);
        // A copy of a stale disk is stale too.
        self.set_disk_state(if matches!(self.disk.state, DiskState::Stale(_)) { self.disk.state } else { state });
        self.reset_returned_disk();
        self.log_boot();
        if let DiskState::Stale(StaleReason::Peer(peer)) = state {
            self.spread_refutation(peer);
        }
        self.broadcast_heartbeat();
    }

    /// Trusts the disk once each former replica is replaced or removed, and stores which reinstated replicas have caught up.
    pub(super) fn review_disk_state(&mut self) {
        let has_caught_up = |timeline: &_| {
            !self.context.idle.unexamined.contains(*timeline)
                && self.replicas.get(timeline).is_none_or(|replica| !replica.has_rollback_survey())
        };
        let caught_up_count = self.disk.reinstated_timelines.extract_if(.., has_caught_up).count();
        self.disk.unstored_count += caught_up_count;
        // Each write has the whole list. A replica that is still listed after a restart only repeats its survey.
        let is_write_due = self.disk.unstored_count > 0
            && (caught_up_count == 0 || self.disk.unstored_count > self.disk.reinstated_timelines.len() / 16);
        self.prune_min_log_ends();
        if self.prune_ancestry() || is_write_due {
            self.set_disk_state(self.disk.state);
        }
        if self.disk.state != DiskState::Trusted
            && !self.refuted_replicas.keys().any(|&timeline| self.has_former_replica(timeline))
        {
            self.disk.former_incarnations.clear();
            self.disk.removed_serials.clear();
            self.set_disk_state(DiskState::Trusted);
        }
    }

    /// See [`vatline_model::admin::AdminRequest::AcceptRollback`].
    pub fn accept_rollback(&mut self, acceptance: &Acceptance) -> Result<(), Failure> {
        let node = self.context.config.node;
        if !self.enter_accepted_history(acceptance) {
            let message = format!("the disk of node={node} has changed since the command has read its description");
            return Err(Failure::new(ErrorCode::InvalidRequest, message));
        }
        self.liveness.consultation.required_nodes.retain(|node| acceptance.nodes.contains(node));
        self.disk.accepting_nodes.clone_from(&acceptance.nodes);
        self.context.peers.accepting_nodes.clone_from(&acceptance.nodes);
        self.adopt_min_log_ends(acceptance);
        self.set_disk_state(self.disk.state);
        let (abandoned_timelines, timelines): (Vec<_>, Vec<_>) =
            self.list_withheld_timelines().into_iter().partition(|&timeline| self.is_abandoned(timeline));
        // The running checkpoint can have rows of the withheld replicas.
        if !self.context.is_ready || (self.checkpoints.is_busy() && !timelines.is_empty()) {
            return Err(Failure::new(
                ErrorCode::Overloaded,
                format!("node={node} is starting or writing a checkpoint"),
            ));
        }
        // Peers accept a whole incarnation, and would then never replace its abandoned replicas.
        if let Some(timeline) = abandoned_timelines.first().filter(|_| !timelines.is_empty()) {
            let message = format!(
                "node={node} has missed an earlier rollback, and a leader must first replace its replica of \
                 timeline={timeline}. If that timeline gets no leader, run `vatline backup --salvage` and restore it"
            );
            return Err(Failure::new(ErrorCode::Overloaded, message));
        }
        if self.disk.state == DiskState::Trusted {
            return Ok(());
        }
        if !abandoned_timelines.is_empty() {
            // Only a salvage can read these replicas from now on.
            self.disk.former_incarnations.clear();
        }
        self.disk.reinstated_timelines.extend(&timelines);
        tracing::warn!(replica_count = timelines.len(), nodes = ?acceptance.nodes, "the operator has accepted a rollback");
        for timeline in timelines {
            let kept = self.refuted_replicas.remove(&timeline).expect("a withheld replica is kept");
            let sequence = self.context.outbox.append_record(&Record::Reinstated { timeline });
            self.creations.cancel(timeline);
            self.host_reinstated_replica(timeline, kept.to_image());
            self.with_replica(timeline, |replica, _| replica.last_sequence = sequence);
        }
        self.disk.former_history = None;
        self.log.abandon_other_copies();
        self.set_disk_state(DiskState::Trusted);
        self.boot_sequence = self.node_value_sequence;
        self.broadcast_heartbeat();
        self.notify_replicas(self.context.config.node, false);
        Ok(())
    }

    /// Beyond `max_active_replica_count` the replica stays unloaded, until its turn in the queue of activations.
    pub(super) fn host_reinstated_replica(&mut self, timeline: TimelineId, image: ReplicaImage) {
        let context = &mut self.context;
        let is_surplus = self.replicas.len() > context.config.max_active_replica_count;
        if is_surplus && timeline != TimelineId::DIRECTORY && can_stay_unloaded(&image) {
            context.peers.watch_membership(&image.run.base.membership);
            context.queues.dirty_replicas.push(timeline);
            let unloaded = UnloadedReplica::new(&mut context.idle, timeline, image, IdleState::UNKNOWN);
            self.unloaded_replicas.insert(timeline, unloaded);
        } else {
            let mut replica = Replica::new(context, timeline, image);
            replica.mark_dirty(context);
            replica.begin_rollback_survey();
            self.replicas.insert(timeline, replica);
        }
    }

    pub(super) fn set_disk_state(&mut self, state: DiskState) {
        let has_changed = std::mem::replace(&mut self.disk.state, state) != state;
        self.disk.unstored_count = 0;
        let encoded = postcard::to_stdvec(&self.disk).expect("the disk state is serializable");
        self.put_node_value(StoredDiskState::get_key(), Some(encoded.into()));
        if has_changed {
            self.log_disk_state();
        }
    }

    pub(super) fn log_disk_state(&self) {
        match self.disk.state {
            DiskState::Trusted => tracing::info!("the disk is trusted again"),
            state => tracing::warn!("the disk is {state}. {UNTRUSTED_DISK_REMEDY}"),
        }
    }
}
