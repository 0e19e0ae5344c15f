//! A copied disk cannot know which replicas its original received after the copy was taken.
//!
//! So the absence of a replica from it is no evidence that its incarnation has never voted in that timeline. Before it
//! hosts a voter anew, every other voter must have had the chance to object since the copy was detected.

use std::collections::BTreeSet;

use vatline_model::{Key, NodeId, TimelineId};

use super::Replicator;
use crate::{GroupMember, Membership};

/// Returns the key of the node value that holds [`crate::peers::Peers::nodes_met_since_copy`].
pub(super) fn get_met_nodes_key() -> Key {
    Key::from(&b"\x7fcopied"[..])
}

impl Replicator {
    /// Returns true if the original of this disk may have voted as `member`, unnoticed by the peers that it has met.
    pub(super) fn may_have_lost_voter(
        &self,
        timeline: TimelineId,
        member: &GroupMember,
        membership: &Membership,
    ) -> bool {
        member.is_voter
            && self.replicas.get(&timeline).is_none_or(|replica| replica.member.id != member.id)
            && membership.voters().any(|node| self.context.peers.can_refute_copy(node))
    }

    /// Follows a heartbeat in which `node` has not objected to this disk.
    pub(super) fn record_met_node(&mut self, node: NodeId) {
        if self.context.peers.nodes_met_since_copy.as_mut().is_some_and(|nodes| nodes.insert(node)) {
            self.store_met_nodes();
        }
    }

    pub(super) fn reset_met_nodes(&mut self, is_disk_copied: bool) {
        self.context.peers.nodes_met_since_copy = is_disk_copied.then(BTreeSet::new);
        self.store_met_nodes();
    }

    fn store_met_nodes(&mut self) {
        let nodes = self.context.peers.nodes_met_since_copy.as_ref();
        let encoded = nodes.map(|nodes| postcard::to_stdvec(nodes).expect("ids are serializable").into());
        self.put_node_value(get_met_nodes_key(), encoded);
    }
}
