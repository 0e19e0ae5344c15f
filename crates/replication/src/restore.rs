//! The metadata with which the nodes of a restored cluster start as if they had been stopped.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rand::{SeedableRng, rngs::SmallRng};
use vatline_model::{Key, NodeId, Row, TimelineId, Timestamp, admin::replication::ChainPosition};
use vatline_storage::Checkpoint;

use crate::{
    GroupMember, Incarnation, Membership, ReplicaId,
    entry_log::{AppliedState, EntryRun},
    identity::BootHistory,
    record::{HardState, NODE_VALUE_TIMELINE, ReplicaImage, RowSlot, StoredNode, StoredReplica, encode_metadata},
};

/// Restored rows hold ballots with old epochs, which are entry indexes, and new epochs must exceed them. A sealed cut
/// includes every such entry, but a salvaged replica may not.
const ENTRY_INDEX_GAP: u64 = 1 << 32;

/// Fixes the incarnations of all disks, which every membership names.
pub struct RestoredReplicas {
    histories: BTreeMap<NodeId, BootHistory>,
    cut: Timestamp,
}

impl RestoredReplicas {
    /// Every timeline's clock starts at `cut`. `seed` must be random.
    pub fn new(nodes: impl IntoIterator<Item = NodeId>, cut: Timestamp, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self { histories: nodes.into_iter().map(|node| (node, BootHistory::new(&mut rng, 0))).collect(), cut }
    }

    pub fn get_incarnation(&self, node: NodeId) -> Incarnation {
        self.histories[&node].get_current_boot().incarnation
    }

    /// Writes the replica on `node`, one of `nodes`. Its turns and its digest chain continue from `position`.
    pub fn write_replica(
        &self,
        checkpoint: &mut Checkpoint,
        (node, timeline): (NodeId, TimelineId),
        nodes: &[NodeId],
        position: ChainPosition,
    ) {
        let get_member = |node: NodeId| {
            let incarnation = self.get_incarnation(node);
            GroupMember {
                id: ReplicaId { node, serial: 0 },
                incarnation,
                is_voter: true,
                joint_role: None,
                generation: 0,
            }
        };
        let members = nodes.iter().copied().map(get_member).collect();
        // At version 0, a missing replica would be created empty.
        let membership = Arc::new(Membership { version: 1, term: 0, members, target: nodes.into(), generation: 0 });
        let ChainPosition { entry_index, turn_count, digest } = position;
        let (index, term) = (entry_index + ENTRY_INDEX_GAP, 1);
        let image = ReplicaImage {
            member: get_member(node),
            hard_state: HardState { term, vote: raft::INVALID_ID, commit_index: index },
            row_slot: RowSlot::First,
            run: EntryRun::new(AppliedState { index, term, turn_count, digest, clock: self.cut, membership }),
        };
        checkpoint.set_replica_metadata(timeline, Some(encode_metadata(&StoredReplica::Hosted(Box::new(image)))));
    }

    /// `values` become the node's [`crate::Replicator::take_recovered_node_values`].
    pub fn write_node(&self, checkpoint: &mut Checkpoint, node: NodeId, values: &[(Key, Bytes)]) {
        for (key, value) in values {
            checkpoint.write_row(NODE_VALUE_TIMELINE, key.clone(), Row::from_value(value));
        }
        let history = self.histories[&node].clone();
        let stored = StoredNode { history, record_count: 0, peers: BTreeMap::new(), is_disk_copied: false };
        checkpoint.set_node_metadata(encode_metadata(&stored));
    }
}
