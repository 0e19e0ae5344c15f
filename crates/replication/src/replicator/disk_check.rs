//! Which members get the chance to object to this node's disk before it becomes ready.
//!
//! Normally those are the peers of its replicas. But the disk itself names them, and an old one can name too few: a
//! replica that was the only voter names none, and would elect itself.

use vatline_model::NodeId;

use super::Replicator;
use crate::Incarnation;

const WARNING_INTERVAL_TICK_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct DiskCheck {
    /// Each must have answered or be suspected.
    pub consulted_nodes: Vec<NodeId>,
    /// Each must have answered.
    required_nodes: Vec<NodeId>,
    tick_count: u32,
}

impl Replicator {
    /// Names the members of this node's map, and those that it knows only from outside its data directory. Call it
    /// before the first input, and whenever they change.
    pub fn set_members(&mut self, mapped_nodes: &[NodeId], unmapped_nodes: &[NodeId]) {
        let mut other_nodes = mapped_nodes.iter().copied().filter(|&node| node != self.context.config.node);
        self.liveness.clock_peer = other_nodes.next().filter(|_| other_nodes.next().is_none());
        if self.context.is_ready || self.replicas.is_empty() {
            return;
        }
        let (own_node, check) = (self.context.config.node, &mut self.liveness.disk_check);
        check.consulted_nodes.extend(unmapped_nodes);
        if self.replicas.values().any(|replica| replica.membership().voters().eq([own_node])) {
            check.consulted_nodes.extend(mapped_nodes);
            // A member that the map lacks, like a copy, is a sign of an old disk, so silence does not clear it.
            let copy_witnesses = mapped_nodes.iter().filter(|_| self.context.config.is_disk_copied);
            check.required_nodes =
                unmapped_nodes.iter().chain(copy_witnesses).copied().filter(|node| *node != own_node).collect();
        }
        self.context.peers.watch_nodes(check.consulted_nodes.iter().copied());
    }

    /// Names the members' current disks in this node's map. The copy of an unreplicated vat must have met each, because
    /// another disk has not witnessed its original. Call it before the first input, and whenever they change.
    pub fn set_member_disks(&mut self, disks: impl Iterator<Item = (NodeId, Incarnation)>) {
        if self.context.is_disk_copied {
            self.context.member_disks = disks.collect();
        }
    }

    /// Returns true if every peer that could object to the disk has had the chance.
    pub(super) fn is_disk_checked(&self) -> bool {
        let peers = &self.context.peers;
        peers.iter().all(|(node, peer)| !peer.is_watched || peer.boot.is_some() || peers.is_suspected(node))
            && self.list_unanswered_required_nodes().is_empty()
    }

    pub(super) fn end_disk_check(&mut self) {
        let check = std::mem::take(&mut self.liveness.disk_check);
        self.context.peers.is_watch_set_stale |= !check.consulted_nodes.is_empty();
    }

    pub(super) fn tick_disk_check(&mut self) {
        let Some(&node_id) = self.list_unanswered_required_nodes().first() else { return };
        self.liveness.disk_check.tick_count += 1;
        if self.liveness.disk_check.tick_count.is_multiple_of(WARNING_INTERVAL_TICK_COUNT) {
            tracing::warn!(
                "the data directory is a copy or predates a known member, so this node serves nothing until \
                 node_id={node_id} has checked it; start that node"
            );
        }
    }

    fn list_unanswered_required_nodes(&self) -> Vec<NodeId> {
        let is_unanswered = |node: &NodeId| self.context.peers.get(*node).is_none_or(|peer| peer.boot.is_none());
        self.liveness.disk_check.required_nodes.iter().copied().filter(is_unanswered).collect()
    }
}
