//! Copies into the map what only this node's configuration can say.
//!
//! The profile is announced once per start, because the founding map of an empty disk may differ from the cluster's, and
//! again whenever the map contradicts it, because a late announcement of an earlier process can overwrite it.

use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, admin::directory::MemberState};

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    map::{ClusterMap, ShardCounts},
    message::{Command, ExchangeId},
    planning::{Balancing, get_host, get_host_label, plan_domain_moves, plan_moves},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProfile {
    /// `host:port` for peers and binary clients.
    pub address: String,
    /// The node's own settings of the turn archive, which only the server interprets.
    pub archive: Option<String>,
    pub shard_counts: ShardCounts,
}

/// Returns `None` for a node that is not a member.
fn read_profile(map: &ClusterMap, node: NodeId) -> Option<NodeProfile> {
    let membership = map.get_member(node).filter(|membership| membership.state != MemberState::Removed)?;
    Some(NodeProfile {
        address: membership.member.peer_address.clone(),
        archive: map.archives().get(&node).cloned(),
        shard_counts: map.get_shard_counts(node),
    })
}

/// Returns `requested` if `map` has the disk of each shard that it adds, and otherwise the stored counts. A shard gets
/// timelines only after its registration, so that its disk covers them.
fn select_shard_counts(map: &ClusterMap, node: NodeId, requested: ShardCounts) -> ShardCounts {
    let stored = map.get_shard_counts(node);
    let is_registered =
        (stored.running..requested.running).all(|index| map.get_disks(node.with_shard(index)).is_some());
    if is_registered { requested } else { stored }
}

/// Edits the leader's `map`. Another member may still be listed at the address, since two nodes can swap theirs.
pub fn write_profile(map: &mut ClusterMap, node: NodeId, NodeProfile { address, archive, shard_counts }: NodeProfile) {
    let Some(stored) = read_profile(map, node) else { return };
    if stored.address != address {
        tracing::info!(%node, old_address = stored.address, address, "a node has changed its address");
        let mut membership = map.get_member(node).expect("the node has a profile").clone();
        let (old_host, new_host) = (get_host(&stored.address), get_host(&address));
        if membership.member.failure_domain == old_host && old_host != new_host {
            membership.member.failure_domain = get_host_label(map, new_host);
        }
        (membership.member.peer_address, membership.member.client_address) = (address.clone(), address);
        map.set_member(membership);
        plan_domain_moves(map);
    }
    if stored.archive != archive {
        map.set_archive(node, archive);
    }
    let shard_counts = select_shard_counts(map, node, shard_counts);
    if stored.shard_counts != shard_counts {
        tracing::info!(%node, ?shard_counts, "a node has changed its number of shards");
        map.set_shard_counts(node, shard_counts);
        plan_moves(map, Balancing::RepairOnly);
    }
}

pub struct ProfileAnnouncer {
    profile: NodeProfile,
    is_confirmed: bool,
    call: Option<ExchangeId>,
}

impl ProfileAnnouncer {
    pub fn new(profile: NodeProfile) -> Self {
        Self { profile, is_confirmed: false, call: None }
    }

    pub fn tick(&mut self, context: &Context, exchanges: &mut Exchanges) {
        self.is_confirmed |= exchanges.poll_call(context, &mut self.call).is_some_and(|result| result.is_ok());
        let Some(stored) = read_profile(&context.map, context.node_id).filter(|_| self.call.is_none()) else { return };
        // The leader selects the counts again, because this map can be the founding one, which has one shard per node.
        let shard_counts = select_shard_counts(&context.map, context.node_id, self.profile.shard_counts);
        if !self.is_confirmed || stored != (NodeProfile { shard_counts, ..self.profile.clone() }) {
            self.call = Some(exchanges.start_call(context, Command::SetProfile(self.profile.clone()), CALL_TIMEOUT));
        }
    }
}
