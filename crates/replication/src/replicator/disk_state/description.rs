//! This node's part in a [`crate::RollbackPlan`]: it describes its logs, and stores which logs it may help to elect.
//!
//! A reinstated replica knows only the members of its own time. The latest log can be on another node, so without that bound
//! old copies could elect each other, and the timeline would have two histories.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use vatline_model::{
    Key, TimelineId,
    admin::{
        replication::DiskState,
        rollback::{Acceptance, LogEnd},
    },
};

use crate::{
    DiskDescription, Membership, Replicator,
    identity::BootHistory,
    message::LogPosition,
    replicator::liveness::MIN_CLOCK_PEER_COUNT,
    rollback_plan::{CopyPoint, LogAttributes},
};

/// The node value that holds [`crate::peers::Peers::min_log_ends`]. Release 0.4.0 ignores it.
pub const MIN_LOG_ENDS_KEY: &[u8] = b"\x7fmin-log-ends";
/// The node value that holds [`super::StoredDiskState::stopped_boot_id`]. Release 0.4.0 ignores it.
pub const STOPPED_BOOT_KEY: &[u8] = b"\x7fstopped-boot";

impl Replicator {
    /// Notes that a copy with this record lacks nothing of the current boot. The driver may only write the log afterwards.
    pub fn record_stop(&mut self) {
        if self.get_disk_state() == DiskState::Trusted {
            self.store_stopped_boot(Some(self.boot_history.get_current_boot().id));
        }
    }

    pub(super) fn store_stopped_boot(&mut self, boot_id: Option<u64>) {
        if std::mem::replace(&mut self.disk.stopped_boot_id, boot_id) != boot_id {
            let encoded = boot_id.map(|id| postcard::to_stdvec(&id).expect("an id is serializable"));
            self.put_node_value(Key::from(STOPPED_BOOT_KEY), encoded.map(Into::into));
        }
    }

    fn get_copy_point(&self) -> CopyPoint {
        match self.disk.former_history.as_ref().and_then(BootHistory::find_previous_boot) {
            _ if self.get_disk_state() == DiskState::Trusted => CopyPoint::Current,
            Some(last) if last.record_count == 0 => CopyPoint::Restore,
            Some(last) if Some(last.boot.id) == self.disk.stopped_boot_id => CopyPoint::Stop,
            _ => CopyPoint::Unknown,
        }
    }

    pub fn describe_disk(&self) -> DiskDescription {
        let mut log_groups = IndexMap::<_, Vec<_>, FxBuildHasher>::default();
        let mut add_log = |timeline, serial, end: LogPosition, committed: &Membership, pending_membership| {
            let attributes = LogAttributes {
                serial,
                history: self.get_log_history(timeline),
                is_abandoned: self.is_abandoned(timeline),
                committed_membership: committed.clone(),
                pending_membership,
            };
            log_groups.entry(attributes).or_default().push((timeline, LogEnd(end.term, end.index)));
        };
        let mut removed_serials = self.disk.removed_serials.clone();
        removed_serials.extend(self.tombstones.iter().map(|(&timeline, tombstone)| (timeline, tombstone.serial)));
        for (&timeline, replica) in &self.replicas {
            let serial = replica.member.id.serial;
            if replica.has_rows() {
                let pending = replica.find_last_pending_membership();
                add_log(timeline, serial, replica.get_last_position(), replica.membership(), pending);
            } else if serial > 0 {
                removed_serials.insert(timeline, serial - 1);
            }
        }
        for (&timeline, replica) in &self.unloaded_replicas {
            let end = LogPosition { term: replica.applied.term, index: replica.applied.index };
            add_log(timeline, replica.member.id.serial, end, &replica.applied.membership, None);
        }
        for timeline in self.list_withheld_timelines() {
            let kept = &self.refuted_replicas[&timeline];
            let (committed, pending) = (kept.get_committed_membership(), kept.find_pending_membership());
            add_log(timeline, kept.member().id.serial, kept.get_last_position(), &committed, pending);
        }
        DiskDescription {
            node: self.context.config.node,
            incarnation: self.get_incarnation(),
            former_incarnations: self.disk.former_incarnations.clone(),
            is_refuted: self.disk.is_refuted(),
            copy_point: self.get_copy_point(),
            has_all_members_as_peers: self.liveness.member_hosts.len() <= 1 + MIN_CLOCK_PEER_COUNT,
            history: self.get_history_id(),
            log_groups: log_groups.into_iter().collect(),
            removed_serials,
            min_log_ends: (self.context.peers.min_log_ends.iter())
                .map(|(&timeline, end)| (timeline, LogEnd(end.term, end.index)))
                .collect(),
        }
    }

    /// Replaces the bounds of earlier acceptances. It precedes the reinstatement. A replica that was always trusted needs no
    /// bound, because it has every entry that it has acknowledged.
    pub(super) fn adopt_min_log_ends(&mut self, acceptance: &Acceptance) {
        let is_bounded = |timeline: &TimelineId| {
            self.get_disk_state() != DiskState::Trusted
                || self.disk.reinstated_timelines.contains(timeline)
                || self.context.peers.min_log_ends.contains_key(timeline)
        };
        let ends = acceptance.min_log_ends.get(&self.context.config.node).into_iter().flatten();
        let ends = ends.map(|&(timeline, LogEnd(term, index))| (timeline, LogPosition { term, index }));
        self.store_min_log_ends(ends.filter(|(timeline, _)| is_bounded(timeline)).collect());
    }

    /// Forgets the bounds of the replicas that have reached them or were removed. The stored copy is deleted with the last.
    pub(super) fn prune_min_log_ends(&mut self) {
        if self.context.peers.min_log_ends.is_empty() {
            return;
        }
        let mut ends = std::mem::take(&mut self.context.peers.min_log_ends);
        ends.retain(|&timeline, end| {
            let applied = self.find_applied_state(timeline);
            !self.tombstones.contains_key(&timeline)
                && applied.is_none_or(|applied| LogPosition { term: applied.term, index: applied.index } < *end)
        });
        if ends.is_empty() {
            self.put_node_value(Key::from(MIN_LOG_ENDS_KEY), None);
        }
        self.context.peers.min_log_ends = ends;
    }

    pub(super) fn store_min_log_ends(&mut self, ends: BTreeMap<TimelineId, LogPosition>) {
        if ends != self.context.peers.min_log_ends {
            let encoded = (!ends.is_empty()).then(|| postcard::to_stdvec(&ends).expect("positions are serializable"));
            self.put_node_value(Key::from(MIN_LOG_ENDS_KEY), encoded.map(Into::into));
            self.context.peers.min_log_ends = ends;
        }
    }
}
