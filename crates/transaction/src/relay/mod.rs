//! Keeps the packets of a busy node from growing with the size of the cluster.
//!
//! On a large cluster each message comes from another node, in a packet of its own, and packets cost a small machine far
//! more than their content. A node that talks to many more peers than the others becomes a **hub**: it leases a few
//! **relays**, and exchanges its messages with them, several to a packet.
//!
//! Relays cost a trip and a wait, and save nothing if direct packets already carry many messages. So there is no hub at a message
//! rate for which a quarter of all hosts would have to relay, and none in a small cluster unless packets saturate it.
//!
//! A node that gets a message of a hub through a relay sends its own the same way, and a hub answers
//! a direct message with an empty one through a relay. Relays keep no state that safety depends on, and may reorder messages.
//!
//! A probe between a hub and a peer shows that a message may have been lost. The relays then check their links to that peer.

mod detours;
mod hub;
mod leases;
mod reachability;
mod traffic;

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use vatline_commit::{CommitMessage, stream::WitnessMessage};
use vatline_model::{NodeId, TimelineId};

pub(crate) use self::detours::Detours;
use self::{
    detours::{Content, DetouredMessage},
    hub::Hub,
    leases::Leases,
    reachability::Reachability,
    traffic::Traffic,
};
use crate::{
    Host, Settings,
    router::Processes,
    wire::{Body, Reply, Request, SequencerRequest},
};

/// A shorter saturation may be a stall, and the start of relays delays the calls in flight.
const MIN_SATURATION_TIME: Duration = Duration::from_secs(1);
/// Relays end the saturation, so a node of a small cluster tries again without them after this time.
const SATURATION_LIFETIME: Duration = Duration::from_secs(10);
/// After this time a node sends directly again, which lets the hub spread its peers over its current relays.
const PATH_LIFETIME: Duration = Duration::from_secs(10);
/// How often a hub renews its leases, and how long a relay may take to answer a check.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_RELAY_CANDIDATE_COUNT: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Packet {
    Direct(Body),
    Relayed(Vec<RelayedMessage>),
    /// Asks for a lease, or renews it.
    Lease {
        message_rate: u32,
        forwarding_interval: Duration,
        sent_at: Duration,
        /// The nodes whose links the relay should check.
        suspects: Vec<NodeId>,
    },
    Leased {
        sent_at: Duration,
        unreachable: Vec<NodeId>,
    },
    /// Ends a lease.
    Release,
    /// The sender does not relay for `hub`.
    NotLeased {
        hub: NodeId,
    },
    Check,
    Checked,
    Detoured(DetouredMessage),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedMessage {
    source: NodeId,
    destination: NodeId,
    /// The sender is a relay of `source`, and takes messages for it.
    is_return_path: bool,
    body: Option<Body>,
}

/// The packets to send, each with its recipient.
type Packets = Vec<(NodeId, Packet)>;

/// How this node reaches a hub.
#[derive(Debug)]
struct Path {
    relay: NodeId,
    expires_at: Duration,
    /// When an unanswered [`Packet::Check`] ends the path.
    check_deadline: Option<Duration>,
}

pub(crate) struct Relays {
    node: NodeId,
    /// The monotonic time of the last input.
    now: Duration,
    min_hub_peer_count: u32,
    min_host_count: usize,
    /// See [`Self::record_saturation`].
    saturated_until: Duration,
    /// The first and the last report of the current saturation.
    saturation_times: Option<[Duration; 2]>,
    random: SmallRng,
    traffic: Traffic,
    paths: BTreeMap<NodeId, Path>,
    hub: Option<Hub>,
    leases: Leases,
    reachability: Reachability,
    packets: Packets,
}

impl Relays {
    pub fn new(node: NodeId, settings: &Settings, seed: u64) -> Self {
        Self {
            node,
            now: Duration::ZERO,
            min_hub_peer_count: settings.min_hub_peer_count,
            min_host_count: settings.min_relay_host_count,
            saturated_until: Duration::ZERO,
            saturation_times: None,
            random: SmallRng::seed_from_u64(seed),
            traffic: Traffic::default(),
            paths: BTreeMap::new(),
            hub: None,
            leases: Leases::default(),
            reachability: Reachability::default(),
            packets: Vec::new(),
        }
    }

    /// Returns the relay through which messages for `node` go.
    pub fn get_relay(&self, node: NodeId) -> Option<NodeId> {
        self.paths.get(&node).map(|path| path.relay)
    }

    /// Returns [`Hub::get_packet_interval`], if this node is a hub.
    pub fn get_packet_interval(&self) -> Option<Duration> {
        self.hub.as_ref().filter(|hub| hub.has_relays()).map(Hub::get_packet_interval)
    }

    /// Returns true if this node is a hub or a relay.
    pub fn has_role(&self) -> bool {
        self.get_packet_interval().is_some() || !self.leases.is_empty()
    }

    pub fn is_hub(&self, node: NodeId) -> bool {
        self.paths.contains_key(&node)
    }

    pub fn record_departure(&mut self, destination: NodeId, body: &Body, is_deferrable: bool) {
        self.record_probe(destination, body);
        if !is_deferrable && body.is_relayable() {
            self.traffic.record_message(self.now, destination, matches!(body, Body::Request(_)));
        }
    }

    /// Returns the packet to send for `body` now, with its recipient, unless it waits for others.
    pub fn route_message(&mut self, destination: NodeId, body: Body, is_deferrable: bool) -> Option<(NodeId, Packet)> {
        if !body.is_relayable() {
            return Some((destination, Packet::Direct(body)));
        }
        let source = self.node;
        let wrap = |body| RelayedMessage { source, destination, is_return_path: false, body: Some(body) };
        if let Some(hub) = self.hub.as_mut().filter(|hub| !is_deferrable && hub.has_relays()) {
            hub.hold_message(wrap(body));
            return None;
        }
        // A participant does not wait for the executor, so a failed relay would go unnoticed.
        Some(match self.get_relay(destination).filter(|_| !matches!(body, Body::Reply(Reply::Commit { .. }))) {
            Some(relay) => (relay, Packet::Relayed(vec![wrap(body)])),
            None => (destination, Packet::Direct(body)),
        })
    }

    /// Passes each message for this node to `deliver`, with its source. Returns the number of messages for other nodes.
    pub fn handle_packet(
        &mut self,
        now: Duration,
        sender: NodeId,
        packet: Packet,
        detours: &mut Detours,
        mut deliver: impl FnMut(NodeId, Body),
    ) -> u64 {
        self.now = now;
        let mut relayed_count = 0;
        match packet {
            Packet::Direct(body) => {
                self.end_outdated_path(sender, &body);
                self.record_arrival(sender, sender, &body);
                deliver(sender, body);
            }
            Packet::Relayed(messages) => {
                for message in messages {
                    if message.destination != self.node {
                        relayed_count += 1;
                        self.leases.forward_message(message, &mut self.packets);
                        continue;
                    }
                    if message.is_return_path {
                        let path = Path { relay: sender, expires_at: now + PATH_LIFETIME, check_deadline: None };
                        self.paths.insert(message.source, path);
                    } else if matches!(message.body, Some(Body::Probe { .. })) {
                        // The messages of one hub for another never renew its path, whose relay may be losing the answers.
                        self.paths.remove(&message.source);
                    }
                    if let Some(body) = message.body {
                        self.record_arrival(message.source, sender, &body);
                        deliver(message.source, body);
                    }
                }
            }
            Packet::Detoured(message) if message.destination != self.node => {
                relayed_count += 1;
                self.packets.push((message.destination, Packet::Detoured(message)));
            }
            Packet::Detoured(message) => {
                let source = message.source;
                if let Some(body) = detours.handle_message(now, sender, message, &mut self.packets) {
                    self.end_outdated_path(source, &body);
                    self.record_arrival(source, sender, &body);
                    deliver(source, body);
                }
            }
            Packet::Lease { message_rate, forwarding_interval, sent_at, suspects } => {
                let own_rate = self.traffic.get_message_rate(now);
                let is_leased = self.leases.grant_lease(now, sender, message_rate, own_rate, forwarding_interval);
                let answer = if is_leased {
                    let suspects = suspects.into_iter().filter(|&node| node != self.node);
                    Packet::Leased {
                        sent_at,
                        unreachable: self.reachability.check_nodes(now, suspects, &mut self.packets),
                    }
                } else {
                    Packet::NotLeased { hub: sender }
                };
                self.packets.push((sender, answer));
            }
            Packet::Leased { sent_at, unreachable } => {
                if let Some(hub) = &mut self.hub {
                    hub.confirm_relay(now, sender, sent_at, unreachable);
                }
            }
            Packet::Release => self.leases.end_lease(sender),
            Packet::NotLeased { hub } if hub == self.node => {
                self.hub.iter_mut().for_each(|hub| hub.remove_relay(sender))
            }
            Packet::NotLeased { hub } => self.paths.retain(|&node, path| (node, path.relay) != (hub, sender)),
            Packet::Check => self.packets.push((sender, Packet::Checked)),
            Packet::Checked => {
                self.reachability.record_answer(sender);
                detours.handle_direct_answer(now, sender);
                self.paths.values_mut().filter(|path| path.relay == sender).for_each(|path| path.check_deadline = None);
            }
        }
        relayed_count
    }

    /// Checks the relay of `node`, which is late. Bypassing it at once would send every node to a hub that is only slow.
    pub fn check_path(&mut self, node: NodeId) {
        if let Some(path) = self.paths.get_mut(&node).filter(|path| path.check_deadline.is_none()) {
            path.check_deadline = Some(self.now + RENEWAL_INTERVAL);
            self.packets.push((path.relay, Packet::Check));
        }
    }

    /// Makes `node` send a packet directly to this one.
    pub fn send_check(&mut self, node: NodeId) {
        self.packets.push((node, Packet::Check));
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.leases.end_lease(node);
        self.paths.retain(|&hub, path| hub != node && path.relay != node);
        self.hub.iter_mut().for_each(|hub| hub.remove_relay(node));
    }

    /// Expires paths.
    pub fn advance_time(&mut self, host: &mut Host, detours: &mut Detours) {
        let now = host.now.monotonic;
        self.now = now;
        detours.send_checks(now, self.node, &mut self.packets);
        for (_, path) in self.paths.extract_if(.., |_, path| now >= path.check_deadline.unwrap_or(path.expires_at)) {
            if path.check_deadline.is_some() {
                host.timelines.get_failure_detector_mut().set_silent(path.relay, true);
            }
        }
    }

    /// Records that the requests for one vat make this node's steps long, although they are few.
    pub fn record_saturation(&mut self, now: Duration) {
        let current = self.saturation_times.filter(|[_, last]| now <= *last + MIN_SATURATION_TIME / 2);
        let first = current.map_or(now, |[first, _]| first);
        self.saturation_times = Some([first, now]);
        if now >= first + MIN_SATURATION_TIME {
            self.saturated_until = now + SATURATION_LIFETIME;
        }
    }

    /// A hub keeps its relays up to twice the message rate at which it would lease none.
    fn needs_relays(&mut self, now: Duration, host_count: usize) -> bool {
        let is_hub = self.hub.is_some();
        let is_busy = self.traffic.is_busy(now, self.min_hub_peer_count, is_hub);
        if host_count < self.min_host_count {
            return is_busy && now < self.saturated_until;
        }
        is_busy
            && self.traffic.get_mean_message_rate() as usize
                <= Hub::compute_max_message_rate(host_count) << u32::from(is_hub)
    }

    /// Starts, renews or ends this node's leases.
    pub fn update_hub(&mut self, host: &Host, detours: &mut Detours, processes: &Processes) {
        let now = host.now.monotonic;
        if !self.needs_relays(now, host.placement.get_host_count()) {
            return self.hub.take().into_iter().for_each(|hub| hub.stop(&mut self.packets));
        }
        // A node that is busy with its own requests tells its peers by sending them.
        let is_announcing = self.hub.is_none() && self.traffic.is_serving();
        let detector = host.timelines.get_failure_detector();
        let is_candidate =
            |&node: &NodeId| node != self.node && detours.is_usable(host, node) && !self.paths.contains_key(&node);
        let hub = self.hub.get_or_insert_with(|| {
            let recent = processes.list_nodes_by_recency().into_iter().filter(is_candidate);
            let nodes: Vec<_> = recent.take(FIRST_RELAY_CANDIDATE_COUNT).collect();
            let is_fast = detector.create_speed_filter(&nodes);
            Hub::new(now, nodes.into_iter().filter(|&node| is_fast(node)), &mut self.random)
        });
        if hub.is_renewal_due(now) {
            let mut peers = host.placement.list_nodes();
            peers.iter().filter(|&&node| !detours.is_usable(host, node)).for_each(|&node| hub.remove_relay(node));
            peers.retain(is_candidate);
            let (message_rate, is_fast) = (self.traffic.get_message_rate(now), detector.create_speed_filter(&peers));
            hub.renew_leases(now, message_rate, &peers, is_fast, &mut self.random, &mut self.packets);
            if is_announcing {
                hub.announce_relays(self.node, &peers, &mut self.packets);
            }
            let mut trials = hub.take_link_trials(detours.count_cut_links(), &peers, &mut self.random);
            trials.retain(|_| !detector.is_degraded(self.node));
            for (node, relay) in trials {
                self.send_check(node);
                detours.start_trial(now, node, relay);
            }
        }
    }

    /// Returns the packets that are due.
    pub fn drain_packets(&mut self) -> std::vec::Drain<'_, (NodeId, Packet)> {
        if let Some(hub) = &mut self.hub {
            hub.send_held_messages(self.now, |node| self.paths.get(&node).map(|path| path.relay), &mut self.packets);
        }
        self.leases.send_held_messages(self.now, &mut self.packets);
        self.packets.drain(..)
    }

    /// Returns when held messages are next due.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.hub.as_ref().and_then(Hub::get_deadline).into_iter().chain(self.leases.get_deadline()).min()
    }

    /// Sends `packet` through a third node if `node` has a detour, or is suspected, because only the link may have failed.
    pub fn detour_packet(&mut self, host: &Host, detours: &Detours, node: &mut NodeId, packet: &mut Packet) {
        if !matches!(packet, Packet::Direct(_)) {
            return;
        }
        let detector = host.timelines.get_failure_detector();
        let mut relay = detours.get_relay(*node);
        if relay.is_none() && detector.is_suspected(*node) {
            let candidates = host.placement.get_replicas(TimelineId::DIRECTORY).iter().copied();
            relay =
                candidates.filter(|&relay| relay != self.node && detector.is_reachable(relay)).choose(&mut self.random);
        }
        if let Some(relay) = relay
            && let Packet::Direct(body) = std::mem::replace(packet, Packet::Check)
        {
            let (destination, content) = (std::mem::replace(node, relay), Content::Body(Box::new(body)));
            *packet = Packet::Detoured(DetouredMessage { source: self.node, destination, content });
        }
    }

    /// Ends the path to `source` if it would have relayed `body` as a hub. Nothing watches the relays of a former hub.
    fn end_outdated_path(&mut self, source: NodeId, body: &Body) {
        if self.is_hub(source) && body.is_relayable() && !is_deferrable(body) {
            self.paths.remove(&source);
        }
    }

    fn record_probe(&mut self, peer: NodeId, body: &Body) {
        if let (Body::Probe { .. }, Some(hub)) = (body, &mut self.hub) {
            hub.add_suspect(peer);
        }
    }

    fn record_arrival(&mut self, source: NodeId, sender: NodeId, body: &Body) {
        self.record_probe(source, body);
        if !body.is_relayable() {
            return;
        }
        let is_new_contact = self.traffic.record_message(self.now, source, false);
        if let Some(hub) = self.hub.as_mut().filter(|hub| is_new_contact && hub.has_relays() && !hub.is_relay(sender)) {
            hub.hold_message(RelayedMessage {
                source: self.node,
                destination: source,
                is_return_path: false,
                body: None,
            });
        }
    }
}

/// Returns true if `body` is of a kind that may wait for another frame, and that a hub therefore sends directly too.
fn is_deferrable(body: &Body) -> bool {
    let Body::Request(routed) = body else { return false };
    matches!(
        routed.request,
        Request::Commit(CommitMessage::Finished { .. })
            | Request::Sequencer(SequencerRequest::Applied { .. })
            | Request::Witness(WitnessMessage::Released(_))
    )
}
