//! Measures the [`DiskSpace`] of this node at each tick, and tells which timelines have no room. Heartbeats carry it.

use vatline_model::{DiskPressure, DiskSpace, ErrorCode, Failure, NodeId};

use super::Replicator;

impl Replicator {
    pub(super) fn measure_disk_space(&mut self) {
        let context = &mut self.context;
        let Some(store) = context.store.measure_space() else { return };
        // The shards share the file system, and have about equal parts. They take turns with their compactions.
        let shard_count = self.liveness.shard_checks.count_shards() as u64;
        // A checkpoint's rows raise the reserve for their compaction too, unless they are a small part of a large store.
        let pending_bytes = context.outbox.get_uncheckpointed_bytes() + self.snapshots.incoming.get_unstored_bytes();
        let required_bytes = store.compaction_bytes + pending_bytes as u64 * (shard_count + 1);
        let previous = context.disk_space.pressure;
        let space = DiskSpace::new(
            store.total_bytes,
            store.free_bytes,
            store.stored_bytes * shard_count,
            required_bytes,
            previous,
        );
        let DiskSpace { pressure, free_bytes, reserved_bytes, .. } = space;
        if pressure > previous {
            tracing::warn!(?pressure, free_bytes, reserved_bytes, "the disk is filling; enlarge it, or add nodes");
        } else if pressure < previous {
            tracing::info!(?pressure, free_bytes, reserved_bytes, "the disk has more room again");
        }
        context.disk_space = space;
        context.peers.own_health.is_disk_full = pressure >= DiskPressure::Full;
    }

    pub(super) fn update_full_disks(&mut self) {
        let peers = self.context.peers.iter().map(|(node, _)| node);
        let mut nodes = peers.chain([self.context.config.node]);
        self.context.has_full_disks = nodes.any(|node| self.get_disk_space(node).pressure >= DiskPressure::Full);
    }

    /// Returns the default unless `node` is this one, or a peer whose heartbeats arrive.
    pub fn get_disk_space(&self, node: NodeId) -> DiskSpace {
        if node == self.context.config.node {
            return self.context.disk_space;
        }
        let peer =
            self.context.peers.get(node).filter(|peer| peer.is_watched && !self.context.peers.is_suspected(node));
        peer.map(|peer| peer.disk_space).unwrap_or_default()
    }

    /// See [`vatline_model::Timelines::check_disk_space`].
    pub(super) fn check_majority_space(&self, replicas: &[NodeId], pressure: DiskPressure) -> Result<(), Failure> {
        let is_full = |&node: &NodeId| self.get_disk_space(node).pressure >= pressure;
        let usable_count =
            replicas.iter().filter(|node| !is_full(node) && !self.context.peers.is_suspected(**node)).count();
        let Some(&node) = replicas.iter().find(|node| is_full(node)).filter(|_| 2 * usable_count <= replicas.len())
        else {
            return Ok(());
        };
        let (node_id, DiskSpace { free_bytes, reserved_bytes, .. }) = (node.host(), self.get_disk_space(node));
        let is_exhausted = self.get_disk_space(node).pressure == DiskPressure::Exhausted;
        let served =
            if is_exhausted { "no call is served" } else { "only queries and calls that delete data are served" };
        let message = format!(
            "the disk of node {node_id} is nearly full: free_bytes={free_bytes}, reserved_bytes={reserved_bytes}. Until it is \
             enlarged or nodes are added, {served}"
        );
        Err(Failure::new(ErrorCode::Overloaded, message))
    }
}
