//! The heartbeats' evidence for the [`FailureDetector`]: one state per peer, however many timelines it shares with this node.
//!
//! A peer is suspected if its connection was reset, if it is silent, or if its heartbeats report that it cannot hear
//! this node or that its disk is stalled. One-way partitions are therefore seen from both ends. Silence is counted in
//! ticks, not in time, so that a pause of this node does not make it suspect everyone.
//!
//! A node that is alive can still be degraded; see [`crate::degradation`].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vatline_model::{FailureDetector, NodeId, TimelineId};

use crate::{
    GroupMember, Incarnation, Membership,
    degradation::{DegradationDetector, HealthReport},
    identity::{Boot, Witness},
    membership::DiskId,
    message::Heartbeat,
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
    pub challenge: u64,
    /// The peer's latest challenge.
    pub echo: u64,
    pub is_watched: bool,
    pub is_stopping: bool,
    pub is_disconnected: bool,
    pub silent_tick_count: u32,
    /// For how many more ticks the peer gets heartbeats because it watches this node.
    pub watcher_tick_count: u32,
    pub last_sent_at: Duration,
    /// The heartbeat of the last tick, and the deferred messages, wait for the next other message or the next tick.
    pub is_heartbeat_deferred: bool,
    pub round_trip: Option<Duration>,
    pub health: HealthReport,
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
        self.heartbeat_number = heartbeat.number;
        self.echo = heartbeat.challenge;
        self.round_trip = heartbeat.clock.compute_round_trip(now);
        self.health = heartbeat.health;
        self.reports_unhealthy = !heartbeat.is_healthy;
        self.is_starting = heartbeat.is_starting;
        self.is_stopping = heartbeat.is_stopping;
        self.is_disconnected = false;
        self.silent_tick_count = 0;
        self.witness_record_count(heartbeat.boot.id, heartbeat.record_count);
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

/// What a disk has learned since it was found to be a copy.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CopyCheck {
    /// The nodes that have had the chance to object.
    pub met_nodes: BTreeSet<NodeId>,
    /// The disks on which `met_nodes` had that chance. It is stored apart.
    #[serde(skip)]
    pub met_disks: Vec<DiskId>,
    /// The timelines with the proof in `replica/copy_verification.rs`. It is stored apart.
    #[serde(skip)]
    pub verified_timelines: BTreeSet<TimelineId>,
    /// See [`crate::Replicator::set_generations_at_copy`].
    pub first_later_vat: Option<TimelineId>,
    /// Indexed by timeline id, and empty without `first_later_vat`. It is stored apart, because `met_nodes` changes often.
    #[serde(skip)]
    pub generations: Vec<u64>,
}

impl CopyCheck {
    /// Returns true if `generation` of `timeline` began after the copy was detected, when the original no longer ran.
    fn is_later_generation(&self, timeline: TimelineId, generation: u64) -> bool {
        self.first_later_vat.is_some_and(|first_vat| timeline >= first_vat)
            || self.generations.get(timeline.0 as usize).is_some_and(|&at_copy| generation > at_copy)
    }
}

pub(crate) struct Peers {
    own_node: NodeId,
    suspicion_tick_count: u32,
    peers: FxHashMap<NodeId, Peer>,
    awaited_count: usize,
    /// `None` unless this incarnation has ever been found to be a copy. See `replicator/copied_disk.rs`.
    pub copy_check: Option<CopyCheck>,
    /// See [`crate::Replicator::set_registered_disk`].
    pub registered_disks: FxHashMap<NodeId, Incarnation>,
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
            awaited_count: stored.values().filter(|stored| stored.is_awaited).count(),
            peers: stored.into_iter().map(|(node, stored)| (node, Peer { stored, ..Peer::default() })).collect(),
            copy_check: None,
            registered_disks: FxHashMap::default(),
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
        self.get(member.id.node).and_then(|peer| peer.boot).is_some_and(|boot| boot.incarnation != member.incarnation)
    }

    /// Returns true if this node's disk is a copy, its original can have known `timeline`, and `node` has not had the
    /// chance to object to it.
    pub fn can_refute_copy(&self, node: NodeId, timeline: TimelineId) -> bool {
        self.find_copy_check(node, timeline).is_some_and(|check| !check.met_nodes.contains(&node))
    }

    /// Like [`Self::can_refute_copy`], for the `disk` of a voter. Another disk of its node has not witnessed what the
    /// original of this disk has sent to that voter.
    pub fn can_disk_refute_copy(&self, disk: DiskId, timeline: TimelineId) -> bool {
        if !self.is_copy_unverified(timeline) {
            return self.can_refute_copy(disk.0, timeline);
        }
        self.find_copy_check(disk.0, timeline).is_some_and(|check| !check.met_disks.contains(&disk))
    }

    /// Returns true if this node's disk is a copy, and `timeline` is not in [`CopyCheck::verified_timelines`].
    pub fn is_copy_unverified(&self, timeline: TimelineId) -> bool {
        self.copy_check.as_ref().is_some_and(|check| !check.verified_timelines.contains(&timeline))
    }

    fn find_copy_check(&self, node: NodeId, timeline: TimelineId) -> Option<&CopyCheck> {
        let check = self.copy_check.as_ref().filter(|_| node != self.own_node);
        check.filter(|check| check.first_later_vat.is_none_or(|first_vat| timeline < first_vat))
    }

    /// Returns true if this node's disk is a copy, and its original can have run during `generation` of `timeline`.
    pub fn can_original_know(&self, timeline: TimelineId, generation: u64) -> bool {
        self.copy_check.as_ref().is_some_and(|check| !check.is_later_generation(timeline, generation))
    }

    /// Starts a handshake with each of `voters` that may know that the original of this disk has acted as `member`.
    /// Returns true if there is one.
    pub fn await_unmet_voters(&mut self, timeline: TimelineId, member: &GroupMember, voters: &[NodeId]) -> bool {
        if !self.can_original_know(timeline, member.generation) {
            return false;
        }
        let unmet_nodes: Vec<_> = voters.iter().copied().filter(|&node| self.can_refute_copy(node, timeline)).collect();
        unmet_nodes.iter().for_each(|&node| self.start_handshake(node));
        !unmet_nodes.is_empty()
    }

    /// Like [`Self::await_unmet_voters`], but each voter must have been met on its own disk. It guards votes and
    /// acknowledgements.
    pub fn await_unmet_disks(&mut self, timeline: TimelineId, voters: impl IntoIterator<Item = DiskId>) -> bool {
        let unmet_disks: Vec<_> =
            voters.into_iter().filter(|&disk| self.can_disk_refute_copy(disk, timeline)).collect();
        unmet_disks.iter().for_each(|&(node, _)| self.start_handshake(node));
        !unmet_disks.is_empty()
    }

    pub fn set_awaited(&mut self, node: NodeId, is_awaited: bool) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.stored.is_awaited != is_awaited) {
            peer.stored.is_awaited = is_awaited;
            peer.needs_record = true;
            self.awaited_count = if is_awaited { self.awaited_count + 1 } else { self.awaited_count - 1 };
        }
    }

    /// Returns true if this node's disk is a copy to which a member of `membership` could still object.
    pub fn is_any_awaited(&self, membership: &Membership) -> bool {
        let is_awaited = |member: &GroupMember| self.get(member.id.node).is_some_and(|peer| peer.stored.is_awaited);
        self.awaited_count > 0 && membership.members.iter().any(is_awaited)
    }
}
