//! Which members get the chance to object to this node's disk before it becomes ready.
//!
//! Normally those are the peers of its replicas. But the disk itself names them, and an old one can name too few: a
//! replica that was the only voter names none, and would elect itself or confirm outdated secrets.

use vatline_model::NodeId;

use super::{Replicator, liveness::MIN_CLOCK_PEER_COUNT};

const WARNING_INTERVAL_TICK_COUNT: u32 = 20;

#[derive(Default)]
pub(super) struct Consultation {
    /// Each must have answered or be suspected.
    pub consulted_nodes: Vec<NodeId>,
    /// Each must have answered.
    pub required_nodes: Vec<NodeId>,
    tick_count: u32,
}

impl Replicator {
    /// Names the members of this node's map, and those that it knows only from outside its data directory. Call it
    /// before the first input, and whenever they change.
    pub fn set_members(&mut self, mapped_nodes: &[NodeId], unmapped_nodes: &[NodeId]) {
        self.liveness.member_hosts = mapped_nodes.iter().chain(unmapped_nodes).map(|node| node.host()).collect();
        let is_other_host = |node: &NodeId| node.shard_index() == 0 && *node != self.context.config.node.host();
        let mut other_hosts: Vec<_> = mapped_nodes.iter().copied().filter(is_other_host).collect();
        other_hosts.sort_unstable_by_key(|&host| (host < self.context.config.node.host(), host));
        self.liveness.next_hosts = other_hosts.into_iter().take(MIN_CLOCK_PEER_COUNT).collect();
        if self.context.is_ready {
            return;
        }
        let withheld = self.list_withheld_timelines();
        let hosted = self.iter_memberships().cloned();
        let kept = withheld.iter().map(|timeline| self.refuted_replicas[timeline].get_committed_membership());
        let memberships: Vec<_> = hosted.chain(kept).collect();
        if memberships.is_empty() {
            return;
        }
        let (own_node, check) = (self.context.config.node, &mut self.liveness.consultation);
        check.consulted_nodes.extend(unmapped_nodes);
        if memberships.iter().any(|membership| membership.voters().eq([own_node])) {
            check.consulted_nodes.extend(mapped_nodes);
            // A member that the map lacks is a sign of an old disk, so silence does not clear it.
            let mapped_nodes = mapped_nodes.iter().filter(|_| !withheld.is_empty());
            // This host can have deleted a surplus shard that its map still has.
            let is_on_other_host = |node: &NodeId| node.host() != own_node.host();
            check.required_nodes =
                unmapped_nodes.iter().chain(mapped_nodes).copied().filter(is_on_other_host).collect();
        }
        self.context.peers.watch_nodes(check.consulted_nodes.iter().copied());
    }

    /// Returns true if every peer that could object to the disk has had the chance, and the fences on it are in the past.
    pub(super) fn is_disk_checked(&self) -> bool {
        let peers = &self.context.peers;
        peers.iter().all(|(node, peer)| !peer.is_watched || peer.boot.is_some() || peers.is_suspected(node))
            && self.list_unanswered_required_nodes().is_empty()
            && self.context.fence_ceiling.has_elapsed(self.liveness.clock.now, self.context.started_at)
    }

    pub(super) fn end_consultation(&mut self) {
        let check = std::mem::take(&mut self.liveness.consultation);
        self.context.peers.is_watch_set_stale |= !check.consulted_nodes.is_empty();
    }

    pub(super) fn tick_consultation(&mut self) {
        let Some(&node_id) = self.list_unanswered_required_nodes().first() else { return };
        self.liveness.consultation.tick_count += 1;
        if self.liveness.consultation.tick_count.is_multiple_of(WARNING_INTERVAL_TICK_COUNT) {
            tracing::warn!(
                "the data directory is a copy or predates a known member, so this node serves nothing until \
                 node_id={node_id} has checked it; start that node"
            );
        }
    }

    fn list_unanswered_required_nodes(&self) -> Vec<NodeId> {
        let is_unanswered = |node: &NodeId| self.context.peers.get(*node).is_none_or(|peer| peer.boot.is_none());
        self.liveness.consultation.required_nodes.iter().copied().filter(is_unanswered).collect()
    }
}
