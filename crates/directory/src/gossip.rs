//! Spreads the cluster map.
//!
//! The directory's leader pushes each new version down a tree, which costs one message per node. Nodes that miss it
//! catch up by comparing versions with one peer per second, or at once when they see a sign of a newer map.

use std::time::Duration;

use rand::{Rng, seq::IndexedRandom};
use vatline_model::{NodeId, admin::directory::MemberState};

use crate::{
    context::Context,
    map::{Delta, Version},
    message::Body,
    planning::list_peer_shards,
};

const GOSSIP_INTERVAL: Duration = Duration::from_secs(1);
/// The minimum interval between fetches.
const FETCH_INTERVAL: Duration = Duration::from_millis(50);
/// How long a starting node tries to compare its map before it reports that it is ready anyway.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
const TREE_FANOUT: usize = 12;

pub struct Gossip {
    /// Nodes that are known from outside the map, and that it lacks.
    seeds: Vec<NodeId>,
    peers: Vec<NodeId>,
    /// The dead member that was last sent the version.
    last_dead_recipient: Option<NodeId>,
    next_gossip: Duration,
    next_fetch: Duration,
    is_fetch_requested: bool,
    /// `None` once the node has compared its map with another, or has timed out.
    startup_deadline: Option<Duration>,
}

impl Gossip {
    pub fn new(now: Duration, seeds: Vec<NodeId>) -> Self {
        Self {
            seeds,
            peers: Vec::new(),
            last_dead_recipient: None,
            next_gossip: now + GOSSIP_INTERVAL,
            next_fetch: now,
            is_fetch_requested: false,
            startup_deadline: Some(now + STARTUP_TIMEOUT),
        }
    }

    pub fn peers(&self) -> &[NodeId] {
        &self.peers
    }

    pub fn has_started(&self) -> bool {
        self.startup_deadline.is_none()
    }

    pub fn handle_members_changed(&mut self, context: &Context) {
        self.peers = list_peer_shards(&context.map, context.node_id, &[context.node_id.host()]);
        self.seeds.retain(|&node| context.map.get_member(node).is_none());
    }

    pub fn request_fetch(&mut self, context: &mut Context) {
        self.is_fetch_requested = true;
        context.wake_at(self.next_fetch);
    }

    /// Handles the news that `sender` has `version`.
    pub fn observe_version(&mut self, context: &mut Context, sender: NodeId, version: Version) {
        if version <= context.map.version() {
            return;
        }
        if context.poll_timer(&mut self.next_fetch, FETCH_INTERVAL) {
            context.send(sender, Body::Fetch(context.map.version()));
        } else {
            self.request_fetch(context);
        }
    }

    pub fn handle_gossip(&mut self, context: &mut Context, sender: NodeId, version: Version) {
        send_missing_records(context, sender, version);
        self.observe_version(context, sender, version);
    }

    /// Returns true if `delta` applies to this node's map and is no older.
    pub fn handle_update(&mut self, context: &mut Context, sender: NodeId, delta: &Delta) -> bool {
        if delta.base > context.map.version() {
            self.observe_version(context, sender, delta.version);
            return false;
        }
        self.startup_deadline = None;
        delta.version >= context.map.version().max(Version(1))
    }

    pub fn tick(&mut self, context: &mut Context, is_map_verified: bool, is_suspected: impl Fn(NodeId) -> bool) {
        self.startup_deadline.take_if(|deadline| context.now >= *deadline);
        let version = context.map.version();
        if self.is_fetch_requested || !self.has_started() {
            if context.poll_timer(&mut self.next_fetch, FETCH_INTERVAL) {
                self.is_fetch_requested = false;
                match self.choose_peer(context, &is_suspected) {
                    Some(peer) => context.send(peer, Body::Fetch(version)),
                    None => self.startup_deadline = None,
                }
            }
            context.wake_at(self.next_fetch);
        }
        if context.poll_timer(&mut self.next_gossip, GOSSIP_INTERVAL) {
            if let Some(peer) = self.choose_peer(context, &is_suspected) {
                context.send(peer, if is_map_verified { Body::Gossip(version) } else { Body::Fetch(version) });
            }
            self.notify_dead_member(context);
        }
    }

    /// Sends the version to the dead members in rotation. One that returns may know no node that is still running.
    fn notify_dead_member(&mut self, context: &mut Context) {
        let mut nodes = context.map.get_nodes_in(&[MemberState::Dead]);
        nodes.retain(|&node| node != context.node_id);
        let next_node = nodes.iter().find(|&&node| Some(node) > self.last_dead_recipient);
        self.last_dead_recipient = next_node.or(nodes.first()).copied();
        if let Some(node) = self.last_dead_recipient {
            context.send(node, Body::Gossip(context.map.version()));
        }
    }

    /// Usually returns a peer. Sometimes it is any node, so that a group of peers cannot stay behind together.
    fn choose_peer(&self, context: &mut Context, is_suspected: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let mut candidates: Vec<NodeId> = self.peers.iter().copied().filter(|&node| !is_suspected(node)).collect();
        if candidates.is_empty() || context.rng.random_ratio(1, 16) {
            candidates = context.map.get_nodes_in(&[MemberState::Active, MemberState::Draining]);
        }
        candidates.extend(&self.seeds);
        candidates.retain(|&node| node != context.node_id);
        candidates.choose(&mut context.rng).copied()
    }
}

pub fn send_update(context: &mut Context, recipient: NodeId, base: Version) {
    let delta = context.map.get_delta(base);
    context.send(recipient, Body::Update { delta, subtree: Vec::new() });
}

/// Brings `recipient` up to date if `version`, which is its version, is older than this node's.
pub fn send_missing_records(context: &mut Context, recipient: NodeId, version: Version) {
    if version < context.map.version() {
        send_update(context, recipient, version);
    }
}

/// Sends `delta` to `recipients` through a tree. Suspected and dedicated nodes are not asked to forward it.
pub fn broadcast_delta(
    context: &mut Context,
    delta: &Delta,
    recipients: &[NodeId],
    is_suspected: impl Fn(NodeId) -> bool,
) {
    for branch in recipients.chunks(recipients.len().div_ceil(TREE_FANOUT).max(1)) {
        let mut subtree = branch.to_vec();
        let can_forward = |&node: &NodeId| !is_suspected(node) && !context.map.dedications().contains_key(&node);
        let child = subtree.remove(branch.iter().position(can_forward).unwrap_or(0));
        context.send(child, Body::Update { delta: delta.clone(), subtree });
    }
}
