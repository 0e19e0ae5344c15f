//! What this node knows of the health of the others, including those that the failure detector does not watch.

use rustc_hash::FxHashSet;
use vatline_model::NodeId;

use crate::{Host, relay::Detours};

#[derive(Debug, Default)]
pub(crate) struct PeerHealth {
    /// Nodes that disconnected or ignored a probe, and have sent nothing since.
    silent_nodes: FxHashSet<NodeId>,
    /// Nodes whose latest message said that they are degraded.
    degraded_nodes: FxHashSet<NodeId>,
    pub detours: Detours,
}

impl PeerHealth {
    pub fn set_silent(&mut self, node: NodeId, is_silent: bool) {
        if is_silent {
            self.silent_nodes.insert(node);
        } else if !self.silent_nodes.is_empty() {
            self.silent_nodes.remove(&node);
        }
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent_nodes.contains(&node)
    }

    /// Returns true if `node` has just become degraded.
    pub fn set_degraded(&mut self, node: NodeId, is_degraded: bool) -> bool {
        if !is_degraded {
            self.degraded_nodes.remove(&node);
        }
        is_degraded && self.degraded_nodes.insert(node)
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.degraded_nodes.contains(&node)
    }

    /// Returns true if `node` may serve this one as a relay, a mirror or a holder.
    pub fn is_usable(&self, host: &Host, node: NodeId) -> bool {
        self.is_reachable(host, node) && !self.is_degraded(node) && !self.detours.is_link_cut(node)
    }

    /// Returns false if `node` seems to have failed.
    pub fn is_reachable(&self, host: &Host, node: NodeId) -> bool {
        !self.is_silent(node) && !host.timelines.is_suspected(node)
    }
}
