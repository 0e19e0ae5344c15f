//! Copies into the map what only this node's configuration can say.
//!
//! The profile is announced once per start, because the founding map of an empty disk may differ from the cluster's, and
//! again whenever the map contradicts it, because a late announcement of an earlier process can overwrite it.

use serde::{Deserialize, Serialize};
use vatline_model::{NodeId, admin::directory::MemberState};
use vatline_replication::Replicator;

use crate::{
    context::{BUSY_TICK, Context},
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

    pub fn tick(
        &mut self,
        context: &mut Context,
        exchanges: &mut Exchanges,
        replicator: &mut Replicator,
        is_map_verified: bool,
    ) {
        self.is_confirmed |= exchanges.poll_call(context, &mut self.call).is_some_and(|result| result.is_ok());
        let Some(stored) = read_profile(&context.map, context.node_id).filter(|_| self.call.is_none()) else { return };
        // A shard gets timelines only after its registration, so that its disk covers them.
        // The map keeps the disk of a deleted shard, so the registration must be that of the running one.
        let (ShardCounts { active, running }, counts) = (stored.shard_counts, self.profile.shard_counts);
        let (host, mut is_registered) = (context.node_id, true);
        for shard in (active..counts.active).chain(running..counts.running).map(|index| host.with_shard(index)) {
            let Some(disks) = context.map.get_disks(shard) else {
                is_registered = false;
                continue;
            };
            if replicator.get_peer_incarnation(shard).is_none_or(|incarnation| !disks.is_current(incarnation)) {
                is_registered = false;
                replicator.start_handshake(shard);
                context.wake_after(BUSY_TICK);
            }
        }
        // The founding map of an empty disk has one shard per node, and announcing that count would move the replicas.
        if !is_registered && !is_map_verified {
            return;
        }
        let shard_counts = if is_registered { self.profile.shard_counts } else { stored.shard_counts };
        let profile = NodeProfile { shard_counts, ..self.profile.clone() };
        if !self.is_confirmed || stored != profile {
            self.call = Some(exchanges.start_call(context, Command::SetProfile(profile), CALL_TIMEOUT));
        }
    }
}
