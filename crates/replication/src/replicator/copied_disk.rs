//! A copied disk cannot know which replicas its original received after the copy was taken.
//!
//! So the absence of a replica from it is no evidence that its incarnation has never voted in that timeline. Before it
//! hosts a voter anew, every other voter must have had the chance to object since the copy was detected. Vats that were
//! added after that are exempt, because the original no longer ran.

use vatline_model::{Key, NodeId, TimelineId};

use super::Replicator;
use crate::{GroupMember, Membership};

/// Returns the key of the node value that holds [`crate::peers::Peers::copy_check`].
pub(super) fn get_met_nodes_key() -> Key {
    Key::from(&b"\x7fcopied"[..])
}

impl Replicator {
    /// Returns true from the detection of a copy until [`Self::set_first_vat_after_copy`].
    pub fn needs_first_vat_after_copy(&self) -> bool {
        self.context.peers.copy_check.as_ref().is_some_and(|check| check.first_later_vat.is_none())
    }

    /// Declares that no vat from `first_vat` on existed when this process started.
    pub fn set_first_vat_after_copy(&mut self, first_vat: TimelineId) {
        if let Some(check) = &mut self.context.peers.copy_check {
            check.first_later_vat = Some(first_vat);
            self.store_met_nodes();
        }
    }

    /// Returns true if the original of this disk may have voted as `member`, unnoticed by the peers that it has met.
    pub(super) fn may_have_lost_voter(
        &self,
        timeline: TimelineId,
        member: &GroupMember,
        membership: &Membership,
    ) -> bool {
        member.is_voter
            && self.replicas.get(&timeline).is_none_or(|replica| replica.member.id != member.id)
            && membership.voters().any(|node| self.context.peers.can_refute_copy(node, timeline))
    }

    /// Follows a heartbeat in which `node` has not objected to this disk.
    pub(super) fn record_met_node(&mut self, node: NodeId) {
        if self.context.peers.copy_check.as_mut().is_some_and(|check| check.met_nodes.insert(node)) {
            self.store_met_nodes();
        }
    }

    pub(super) fn reset_met_nodes(&mut self, is_disk_copied: bool) {
        self.context.peers.copy_check = is_disk_copied.then(Default::default);
        self.store_met_nodes();
    }

    fn store_met_nodes(&mut self) {
        let check = self.context.peers.copy_check.as_ref();
        let encoded = check.map(|check| postcard::to_stdvec(check).expect("ids are serializable").into());
        self.put_node_value(get_met_nodes_key(), encoded);
    }
}
