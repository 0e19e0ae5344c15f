//! The heartbeats' evidence for the [`FailureDetector`]: one state per peer, however many timelines it shares with this node.
//!
//! A peer is suspected if its connection was reset, if it is silent, or if its heartbeats report that it cannot hear
//! this node or that its disk is stalled. One-way partitions are therefore seen from both ends. Silence is counted in
//! ticks, not in time, so that a pause of this node does not make it suspect everyone.
//!
//! A node that is alive can still be degraded; see [`crate::degradation`].

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use vatline_model::{FailureDetector, NodeId, TimelineId, admin::rollback::HistoryId};

use crate::{
    GroupMember, Incarnation, Membership,
    degradation::{DegradationDetector, HealthReport},
    identity::{Boot, Witness},
    message::{Heartbeat, LogPosition},
    record::StoredPeer,
};

const MAX_WITNESSED_INCARNATION_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct Peer {
    pub stored: StoredPeer,
    /// `stored` has changed since it was last logged.
    pub needs_record: bool,
    /// The boot that has answered this process's challenge.
    pub boot: Option<Boot>,
    /// See [`Heartbeat::accepted_incarnations`].
    pub accepted_incarnations: Vec<Incarnation>,
    /// The peer's history if it is not this node's, and whether its disk took part in the rollback that started it.
    pub other_history: Option<(HistoryId, bool)>,
    pub challenge: u64,
    /// The peer's latest challenge.
    pub echo: u64,
    pub is_watched: bool,
    pub is_stopping: bool,
    /// Those of its latest [`Heartbeat`].
    pub has_missing_entries: bool,
    pub is_catching_up: bool,
    pub disk_space: vatline_model::DiskSpace,
    /// The connection was reset, or pings went unanswered.
    pub is_disconnected: bool,
    pub silent_tick_count: u32,
    /// For how many more ticks the peer gets heartbeats because it watches this node.
    pub watcher_tick_count: u32,
    pub last_sent_at: Duration,
    /// The heartbeat of the last tick, and the deferred messages, wait for the next other message or the next tick.
    pub is_heartbeat_deferred: bool,
    pub round_trip: Option<Duration>,
    /// The peer required no deploy that this node lacks until this monotonic time, or a later one.
    pub deploy_lease_start: Option<Duration>,
    /// Its current frame announces a deploy that this node has not stored.
    pub has_later_deploy: bool,
    pub health: HealthReport,
    /// When the peer last uploaded to the archive, on this node's monotonic clock.
    pub last_upload_at: Option<Duration>,
    is_starting: bool,
    reports_unhealthy: bool,
    heartbeat_number: u64,
}

impl Peer {
    /// Takes in a heartbeat of the accepted boot, or of a new one that has answered the challenge.
    pub fn accept_heartbeat(&mut self, now: Duration, heartbeat: &Heartbeat, rng: &mut SmallRng) {
        if self.boot != Some(heartbeat.boot) {
            self.boot = Some(heartbeat.boot);
            self.challenge = rng.random();
            let witnesses = &mut self.stored.witnesses;
            witnesses.retain(|witness| witness.boot.incarnation != heartbeat.boot.incarnation);
            witnesses.truncate(MAX_WITNESSED_INCARNATION_COUNT - 1);
            witnesses.insert(0, Witness { boot: heartbeat.boot, record_count: 0 });
            self.needs_record = true;
        } else if heartbeat.number <= self.heartbeat_number {
            return;
        }
        self.accepted_incarnations.clone_from(&heartbeat.accepted_incarnations);
        self.other_history = None;
        self.heartbeat_number = heartbeat.number;
        self.echo = heartbeat.challenge;
        self.round_trip = heartbeat.clock.compute_round_trip(now);
        if !self.has_later_deploy {
            // The bound is after `now` if the peer's clock runs faster.
            let start = heartbeat.clock.get_recipient_time().map(|time| time.min(now));
            self.deploy_lease_start = self.deploy_lease_start.max(start);
        }
        (self.health, self.disk_space) = (heartbeat.health, heartbeat.disk_space);
        self.reports_unhealthy = !heartbeat.is_healthy;
        self.is_starting = heartbeat.is_starting;
        self.is_stopping = heartbeat.is_stopping;
        (self.has_missing_entries, self.is_catching_up) = (heartbeat.has_missing_entries, heartbeat.is_catching_up);
        self.is_disconnected = false;
        self.silent_tick_count = 0;
        self.witness_record_count(heartbeat.boot.id, heartbeat.record_count);
    }

    /// Ignores the peer until it has answered a later heartbeat.
    pub fn reset_handshake(&mut self, rng: &mut SmallRng) {
        (self.boot, self.other_history, self.challenge) = (None, None, rng.random());
    }

    pub fn witness_record_count(&mut self, boot_id: u64, record_count: u64) {
        if let Some(witness) = self.stored.witnesses.first_mut()
            && witness.boot.id == boot_id
            && witness.record_count < record_count
        {
            witness.record_count = record_count;
            self.needs_record = true;
        }
    }
}

pub(crate) struct Peers {
    own_node: NodeId,
    suspicion_tick_count: u32,
    peers: FxHashMap<NodeId, Peer>,
    /// See [`crate::Replicator::set_registered_disk`].
    pub registered_disks: FxHashMap<NodeId, Incarnation>,
    /// The nodes to which the operator has sent the latest acceptance of a rollback.
    pub accepting_nodes: Vec<NodeId>,
    /// This node's part of [`vatline_model::admin::rollback::Acceptance::min_log_ends`], until each replica has caught up.
    pub min_log_ends: BTreeMap<TimelineId, LogPosition>,
    pub detector: FailureDetector,
    pub own_health: DegradationDetector,
    /// Peers that have just become watched, and have not been sent a heartbeat.
    pub newly_watched: Vec<NodeId>,
    /// A membership has changed, so some watched peers may no longer share a timeline.
    pub is_watch_set_stale: bool,
}

impl Peers {
    pub fn new(own_node: NodeId, suspicion_tick_count: u32, stored: BTreeMap<NodeId, StoredPeer>) -> Self {
        Self {
            own_node,
            suspicion_tick_count,
            peers: stored.into_iter().map(|(node, stored)| (node, Peer { stored, ..Peer::default() })).collect(),
            registered_disks: FxHashMap::default(),
            accepting_nodes: Vec::new(),
            min_log_ends: BTreeMap::new(),
            detector: FailureDetector::default(),
            own_health: DegradationDetector::default(),
            newly_watched: Vec::new(),
            is_watch_set_stale: false,
        }
    }

    pub fn get(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node)
    }

    pub fn get_mut(&mut self, node: NodeId) -> Option<&mut Peer> {
        self.peers.get_mut(&node)
    }

    pub fn get_or_insert(&mut self, node: NodeId, rng: &mut SmallRng) -> &mut Peer {
        let peer = self.peers.entry(node).or_default();
        if peer.challenge == 0 {
            peer.challenge = rng.random();
        }
        peer
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.peers.iter().map(|(node, peer)| (*node, peer))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Peer)> {
        self.peers.iter_mut().map(|(node, peer)| (*node, peer))
    }

    pub fn watch_nodes(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes.into_iter().filter(|node| *node != self.own_node) {
            let peer = self.peers.entry(node).or_default();
            if !peer.is_watched {
                peer.is_watched = true;
                peer.silent_tick_count = 0;
                self.newly_watched.push(node);
            }
        }
    }

    pub fn unwatch_nodes(&mut self, now: Duration, is_selected: impl Fn(NodeId) -> bool) {
        for (&node, peer) in self.peers.iter_mut().filter(|(node, _)| is_selected(**node)) {
            (peer.is_watched, peer.is_disconnected) = (false, false);
            self.detector.set_suspected(now, node, false);
        }
    }

    pub fn watch_membership(&mut self, membership: &Membership) {
        self.watch_nodes(membership.nodes());
    }

    /// Starts a handshake with `node`, if there has been none, and watches it until the next tick.
    pub fn start_handshake(&mut self, node: NodeId) {
        self.is_watch_set_stale |= self.get(node).is_none_or(|peer| !peer.is_watched);
        self.watch_nodes([node]);
    }

    pub fn is_heard(&self, peer: &Peer) -> bool {
        !peer.is_disconnected && peer.silent_tick_count < self.suspicion_tick_count
    }

    /// Recomputes whether `node` is suspected, and returns true if that has changed.
    pub fn update_suspicion(&mut self, now: Duration, node: NodeId) -> bool {
        let Some(peer) = self.peers.get(&node) else { return false };
        let is_suspected = peer.is_watched && (!self.is_heard(peer) || peer.reports_unhealthy);
        self.detector.set_suspected(now, node, is_suspected)
    }

    /// Unlike the detector, it never suspects this node.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        node != self.own_node && self.detector.is_suspected(node)
    }

    /// `node` can be this one.
    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.detector.is_degraded(node) && (node == self.own_node || self.get(node).is_some_and(|peer| peer.is_watched))
    }

    /// Returns true if `node` is running, and will take part as soon as it has checked its disk.
    pub fn is_starting(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|peer| peer.is_starting && self.is_heard(peer))
    }

    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|peer| peer.is_stopping)
    }

    /// Returns the incarnation of `node`, if it has completed the handshake and is not suspected.
    pub fn get_healthy_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        Some(self.get(node).filter(|_| !self.is_suspected(node))?.boot?.incarnation)
    }

    /// Returns the last known incarnation of `node`, which need not be running.
    pub fn get_known_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        let current = self.get(node).and_then(|peer| peer.boot).map(|boot| boot.incarnation);
        let witnessed = self.get(node).and_then(|peer| peer.stored.witnesses.first());
        current.or(self.registered_disks.get(&node).copied()).or(witnessed.map(|witness| witness.boot.incarnation))
    }

    /// Returns true if the node of `member` is known to run on another disk than the one that holds the replica.
    pub fn is_lost(&self, member: &GroupMember) -> bool {
        self.get(member.id.node).is_some_and(|peer| {
            peer.boot.is_some_and(|boot| boot.incarnation != member.incarnation)
                && !peer.accepted_incarnations.contains(&member.incarnation)
        })
    }
}
