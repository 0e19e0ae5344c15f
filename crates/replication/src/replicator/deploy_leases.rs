//! Lets a leader know, without a round trip for each call, that no deploy has returned without it.
//!
//! A heartbeat bounds when it was created, on its recipient's clock. If the recipient has stored the deploy that its frame
//! announces, it grants a lease from that time: the sender confirms no later deploy before the lease has ended, unless the
//! recipient has announced that one. A heartbeat that has waited for a paused node therefore grants nothing.
//!
//! The leases of a majority include one from a node that has confirmed the deploy, unless the deploy has missed that majority.

use std::time::Duration;

use vatline_model::NodeId;

use super::Replicator;

impl Replicator {
    /// Call it for each announcement of a deploy, before the rest of its frame.
    pub fn set_peer_deploy_stored(&mut self, node: NodeId, is_stored: bool) {
        if is_stored {
            self.context.peers.get_mut(node).into_iter().for_each(|peer| peer.has_later_deploy = false);
        } else {
            self.context.peers.get_or_insert(node, &mut self.context.rng).has_later_deploy = true;
        }
    }

    /// Returns the nodes that can have a lease from this one, and the time within which those leases end. That allows for
    /// clocks whose rates differ by an eighth.
    pub fn list_deploy_lease_holders(&self) -> (Vec<NodeId>, Duration) {
        let holders = self.context.peers.iter().filter(|(_, peer)| peer.is_watched).map(|(node, _)| node);
        (holders.collect(), self.context.config.get_deploy_lease_duration() * 8 / 7)
    }
}
