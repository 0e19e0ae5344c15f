//! Gives the shards of a host one verdict on their disk.
//!
//! A snapshot of the machine returns all of them together, but a peer witnesses only the shards that it exchanges
//! heartbeats with. These messages never leave the process, so they do not depend on the cluster version.
//!
//! # Invariants
//! - No shard is ready before the peers of every shard have had the chance to object.
//! - When another host refutes one shard, all distrust their disk. The refutation is stored until all have done so durably.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::{
    Key, NodeId,
    admin::replication::{DiskState, StaleReason},
};
use vatline_storage::LogSequence;

use crate::{
    Replicator,
    message::{NodeMessage, Refutation, ShardCheck},
};

/// The node value that holds [`ShardChecks::pending_peer`]. Release 0.4.0 ignores it.
pub const PENDING_REFUTATION_KEY: &[u8] = b"\x7fpending-refutation";

#[derive(Default)]
pub struct ShardChecks {
    other_shards: Vec<NodeId>,
    /// Identifies the requests of this process.
    request_id: u64,
    /// The latest refutation that this shard has applied in this process.
    refutation: Option<Refutation>,
    /// The last log record of `refutation`.
    refutation_sequence: LogSequence,
    /// The host that has refuted the disk, while another shard may not have stored that.
    pub pending_peer: Option<NodeId>,
    /// The shards that have not answered with `refutation`.
    unconfirmed_shards: BTreeSet<NodeId>,
    /// The id of each shard's request that waits for this shard's peers.
    waiting_requests: BTreeMap<NodeId, u64>,
}

impl ShardChecks {
    pub fn count_shards(&self) -> usize {
        self.other_shards.len() + 1
    }
}

impl Replicator {
    /// Names the number of shards that this process runs. Call it before the first input.
    pub fn set_shard_count(&mut self, shard_count: u8) {
        let (own_node, checks) = (self.context.config.node, &mut self.liveness.shard_checks);
        let shards = (0..shard_count).map(|shard_index| own_node.with_shard(shard_index));
        checks.other_shards = shards.filter(|&shard| shard != own_node).collect();
        checks.request_id = self.boot_history.get_current_boot().id;
        checks.unconfirmed_shards = checks.other_shards.iter().copied().collect();
        match checks.pending_peer {
            Some(peer) => self.distrust_disk(DiskState::Stale(StaleReason::Peer(peer))),
            None => self.send_shard_requests(),
        }
        self.clear_confirmed_refutation();
    }

    pub(in crate::replicator) fn are_other_shards_checked(&self) -> bool {
        self.liveness.shard_checks.unconfirmed_shards.is_empty()
    }

    /// Follows the records by which this shard distrusts its disk because of `peer`.
    pub(super) fn spread_refutation(&mut self, peer: NodeId) {
        let checks = &mut self.liveness.shard_checks;
        if checks.other_shards.is_empty() || peer.host() == self.context.config.node.host() {
            return;
        }
        let number = checks.refutation.map_or(1, |previous| previous.number + 1);
        (checks.refutation, checks.pending_peer) = (Some(Refutation { number, peer }), Some(peer));
        checks.unconfirmed_shards = checks.other_shards.iter().copied().collect();
        let encoded = postcard::to_stdvec(&peer).expect("an id is serializable");
        self.put_node_value(Key::from(PENDING_REFUTATION_KEY), Some(encoded.into()));
        self.liveness.shard_checks.refutation_sequence = self.node_value_sequence;
        self.send_shard_requests();
    }

    pub(in crate::replicator) fn send_shard_requests(&mut self) {
        let ShardChecks { request_id, refutation, ref unconfirmed_shards, .. } = self.liveness.shard_checks;
        for &shard in unconfirmed_shards {
            let request = ShardCheck { request_id, is_reply: false, refutation };
            self.context.outbox.send_message(shard, NodeMessage::ShardCheck(request));
        }
    }

    pub(in crate::replicator) fn handle_shard_check(&mut self, sender: NodeId, check: ShardCheck) {
        let checks = &self.liveness.shard_checks;
        if !checks.other_shards.contains(&sender) || (check.is_reply && check.request_id != checks.request_id) {
            return;
        }
        let get_number = |refutation: Option<Refutation>| refutation.map_or(0, |refutation| refutation.number);
        let own_number = get_number(checks.refutation);
        if let Some(refutation) = check.refutation.filter(|refutation| refutation.number > own_number) {
            self.distrust_disk(DiskState::Stale(StaleReason::Peer(refutation.peer)));
            self.liveness.shard_checks.refutation = Some(refutation);
        }
        let checks = &mut self.liveness.shard_checks;
        if !check.is_reply {
            checks.waiting_requests.insert(sender, check.request_id);
        } else if get_number(check.refutation) >= own_number {
            checks.unconfirmed_shards.remove(&sender);
            self.clear_confirmed_refutation();
        }
        self.update_own_health();
    }

    /// Call it when the peers of this shard have had the chance to object.
    pub(in crate::replicator) fn send_shard_replies(&mut self) {
        let checks = &mut self.liveness.shard_checks;
        for (shard, request_id) in std::mem::take(&mut checks.waiting_requests) {
            let reply = ShardCheck { request_id, is_reply: true, refutation: checks.refutation };
            self.context.outbox.send_message_after(checks.refutation_sequence, shard, NodeMessage::ShardCheck(reply));
        }
    }

    fn clear_confirmed_refutation(&mut self) {
        if self.are_other_shards_checked() && self.liveness.shard_checks.pending_peer.take().is_some() {
            self.put_node_value(Key::from(PENDING_REFUTATION_KEY), None);
        }
    }
}
