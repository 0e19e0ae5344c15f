//! A disk that returns after its node has run on another one.
//!
//! It can be old although no peer remembers that. Once the replicas that it returned with have all been removed, that no
//! longer matters, and a late objection would only discard those that it has received since. So the return starts a
//! lineage of boots, and from then on only witnesses of that lineage count.

use serde::{Deserialize, Serialize};
use vatline_model::{Key, TimelineId};

use super::Replicator;
use crate::{ReplicaId, identity::Witness};

/// Stored as a node value.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReturnedDisk {
    /// No replica depends on a boot before this one.
    first_relevant_boot_number: u64,
    /// The boot of the latest return, and the replicas from before it, while any may remain.
    pending_return: Option<(u64, Vec<(TimelineId, ReplicaId)>)>,
}

impl ReturnedDisk {
    pub fn get_key() -> Key {
        Key::from(&b"\x7freturned"[..])
    }
}

impl Replicator {
    pub(super) fn is_refuted_by(&self, witness: &Witness) -> bool {
        let first_number = self.returned_disk.first_relevant_boot_number;
        self.boot_history.is_refuted_by(witness) && !self.boot_history.is_outside_lineage(witness.boot, first_number)
    }

    /// Takes what a peer has witnessed of this node, the latest incarnation first.
    pub(super) fn detect_return(&mut self, witnesses: &[Witness]) {
        let boot = self.boot_history.get_current_boot();
        self.creations.coverage.has_other_disk |=
            witnesses.iter().any(|witness| witness.boot.incarnation != boot.incarnation);
        let is_known = self.returned_disk.pending_return.as_ref().is_some_and(|pending| pending.0 == boot.number);
        if self.context.is_ready
            || is_known
            || self.boot_history.is_first_boot()
            || witnesses.first().is_none_or(|latest| latest.boot.incarnation == boot.incarnation)
        {
            return;
        }
        self.boot_history.start_lineage(&mut self.context.rng, self.context.outbox.record_count);
        let replicas =
            self.replicas().filter_map(|status| Some((status.timeline, self.find_replica_id(status.timeline)?)));
        self.returned_disk.pending_return = Some((self.boot_history.get_current_boot().number, replicas.collect()));
        // Heartbeats wait for the boot's record, so no peer forgets the other disk before the return is durable.
        self.store_returned_disk();
        self.log_boot();
        self.broadcast_heartbeat();
    }

    pub(super) fn review_pending_return(&mut self) {
        let is_hosted = |(timeline, id): &(TimelineId, ReplicaId)| self.find_replica_id(*timeline) == Some(*id);
        let is_pending = self.returned_disk.pending_return.iter().flat_map(|(_, replicas)| replicas).any(is_hosted);
        if let Some((boot_number, _)) = self.returned_disk.pending_return.take_if(|_| !is_pending) {
            self.returned_disk.first_relevant_boot_number = boot_number;
            self.store_returned_disk();
        }
    }

    /// Precedes the first boot record of a new incarnation.
    pub(super) fn reset_returned_disk(&mut self) {
        self.returned_disk = ReturnedDisk::default();
        self.put_node_value(ReturnedDisk::get_key(), None);
    }

    fn store_returned_disk(&mut self) {
        let encoded = postcard::to_stdvec(&self.returned_disk).expect("ids are serializable");
        self.put_node_value(ReturnedDisk::get_key(), Some(encoded.into()));
    }
}
