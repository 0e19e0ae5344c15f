//! What the directory offers to the transaction layer. Every answer comes from the node's cache and may be stale.

use crate::{NodeId, ObjectId, TimelineId};

pub trait Placement {
    /// Returns the nodes that host `timeline`, with the preferred leader first. Empty if the timeline is unknown.
    fn get_replicas(&self, timeline: TimelineId) -> &[NodeId];

    /// The timelines from 1 to this number, at least 3 once the cluster is known, can be witnesses. They were founded
    /// with the cluster. A later one may be a spare that has never started, because one of its nodes was down.
    fn get_witness_count(&self) -> u32;

    /// Returns the members of the cluster.
    fn list_nodes(&self) -> Vec<NodeId>;

    /// Returns the number of members in constant time. It may include removed ones.
    fn get_node_count(&self) -> usize;

    /// Like [`Self::get_node_count`], but the shards of a host count once.
    fn get_host_count(&self) -> usize {
        self.get_node_count()
    }

    /// Reports that the cache seems stale: a timeline is unknown or not hosted where expected, or code is missing.
    /// The directory limits the rate of the resulting requests.
    fn request_refresh(&mut self);

    /// Reports that a transaction or an outbox waits for `timeline`. If that is newer than the backup from which the
    /// cluster was restored, the directory adds it as an empty spare. Never call it with an id that a request chose freely.
    fn require_timeline(&mut self, _timeline: TimelineId) {}

    /// Returns up to `limit` vats from `first_vat` on, in ascending order. It omits none that existed at the first call for
    /// `job`. Returns `None` until the directory has answered; the caller polls.
    fn poll_vats(&mut self, _job: ObjectId, _first_vat: TimelineId, _limit: usize) -> Option<Vec<TimelineId>> {
        None
    }

    /// Returns the id of the application's root, or `None` before the first deploy.
    fn get_root_object(&self) -> Option<ObjectId> {
        None
    }

    /// Returns whether the cluster was restored and awaits `vatline cluster open`, or `None` if this node cannot tell yet.
    /// `Some(false)` is final.
    fn is_cluster_closed(&self) -> Option<bool> {
        Some(false)
    }

    /// Reports work of the leader of `timeline` that its row writes do not show, as a number of writes of equal cost.
    fn record_load(&mut self, timeline: TimelineId, write_count: u64);

    /// Returns true if a deploy is dropping the class with this name, so that no object of it may be created.
    fn is_class_retired(&self, class_name: &[u8]) -> bool;

    /// Returns true if a deploy is removing or changing the method of `message`, so that it must not be sent.
    fn is_message_retired(&self, message: &crate::Message) -> bool;

    /// Takes a running timeline that is probably unclaimed, with `replica_count` replicas (`None` is the cluster's
    /// default). Returns `None`, and asks the directory for more, if this node has no spare; the caller polls.
    fn take_spare_vat(&mut self, replica_count: Option<u8>) -> Option<TimelineId>;

    /// Returns the limit for which the directory has just refused further spares, if this node has none left.
    fn get_spare_refusal(&self, _replica_count: Option<u8>) -> Option<&crate::Failure> {
        None
    }

    /// Gives back a timeline from [`Self::take_spare_vat`] that was not claimed.
    fn return_spare_vat(&mut self, timeline: TimelineId);
}
