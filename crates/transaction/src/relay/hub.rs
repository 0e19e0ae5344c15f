//! The side of a busy node: it chooses and checks its relays, and hands them its messages.
//!
//! It replaces a relay that it cannot reach, and so needs no detours. It must therefore search for its cut links, or a partition
//! could spread until it takes the mirror or the majority, without degrading the node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{Rng, seq::IteratorRandom};
use vatline_model::NodeId;

use super::{Packet, Packets, RENEWAL_INTERVAL, RelayedMessage};

/// The messages per second for which a hub leases one relay. A small machine spends about a quarter of its core on them.
const MESSAGE_RATE_PER_RELAY: u32 = 1000;
const MIN_RELAY_COUNT: usize = 3;
const MIN_PEERS_PER_RELAY: usize = 4;
/// A relay writes its packets one after another, so a burst for more nodes is shared between relays.
const MAX_DESTINATIONS_PER_PACKET: usize = 16;
/// A longer round trip is a stall, or a distant node.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(8);
/// A relay has failed after this many renewals without any answer. A stall of the hub counts as only one.
const MAX_UNANSWERED_RENEWAL_COUNT: u32 = 5;
/// The nodes that a renewal has checked. All nodes probe a saturated hub, and its relays cannot afford to check them all.
const MAX_SUSPECT_COUNT: usize = 4;
/// The links that a renewal tests if it finds more cut links than the previous one.
const SAMPLED_LINK_COUNT: usize = 24;

#[derive(Clone, Debug)]
struct LeaseState {
    is_confirmed: bool,
    /// When the latest answered request was sent, or else the first.
    requested_at: Duration,
    /// The renewals since the latest answer.
    unanswered_count: u32,
    /// The nodes that have not answered the relay's checks.
    unreachable: Vec<NodeId>,
}

impl LeaseState {
    fn new(is_confirmed: bool, requested_at: Duration) -> Self {
        Self { is_confirmed, requested_at, unanswered_count: 0, unreachable: Vec::new() }
    }
}

#[derive(Debug, Default)]
pub(super) struct Hub {
    relays: BTreeMap<NodeId, LeaseState>,
    /// The nodes with which probes were exchanged since the latest renewal.
    suspects: BTreeSet<NodeId>,
    /// The relays that were dropped for their silence, and whose links have not been tested.
    failed_relays: Vec<NodeId>,
    cut_link_count: u32,
    latest_renewal: Duration,
    previous_renewal: Duration,
    measured_renewal: Duration,
    /// The moving average over the renewals. It grows as this node saturates.
    round_trip: Option<Duration>,
    held_messages: Vec<RelayedMessage>,
    /// Each waits for its relay to be confirmed.
    announcements: Packets,
    send_time: Duration,
    sent_packet_count: usize,
}

impl Hub {
    /// Returns the messages per second that the relays of one hub can carry.
    pub fn compute_max_message_rate(host_count: usize) -> usize {
        (host_count / MIN_PEERS_PER_RELAY).max(MIN_RELAY_COUNT) * MESSAGE_RATE_PER_RELAY as usize
    }

    pub fn has_relays(&self) -> bool {
        self.iter_relays().next().is_some()
    }

    pub fn is_relay(&self, node: NodeId) -> bool {
        self.relays.contains_key(&node)
    }

    pub fn hold_message(&mut self, message: RelayedMessage) {
        self.held_messages.push(message);
    }

    pub fn add_suspect(&mut self, node: NodeId) {
        self.suspects.insert(node);
    }

    /// A relay has failed if another has answered two renewals more. So short a timeout would drop all when this node is slow.
    pub fn confirm_relay(&mut self, now: Duration, node: NodeId, sent_at: Duration, unreachable: Vec<NodeId>) {
        self.relays
            .entry(node)
            .and_modify(|state| *state = LeaseState { unreachable, ..LeaseState::new(true, sent_at) });
        let previous_renewal = self.previous_renewal;
        self.drop_failed_relays(|state| {
            sent_at >= state.requested_at + 2 * RENEWAL_INTERVAL && state.requested_at < previous_renewal
        });
        // Only the first answer to each renewal counts. The others also measure how busy their relays are.
        if sent_at > self.measured_renewal {
            let sample = now.saturating_sub(sent_at).min(MAX_ROUND_TRIP);
            (self.round_trip, self.measured_renewal) =
                (Some((self.round_trip.unwrap_or(sample / 2) * 3 + sample) / 4), sent_at);
        }
    }

    fn drop_failed_relays(&mut self, has_failed: impl Fn(&LeaseState) -> bool) {
        self.failed_relays.extend(self.relays.extract_if(.., |_, state| has_failed(state)).map(|(node, _)| node));
    }

    /// Returns the nodes whose links may be cut, each with a relay through which to test that.
    pub fn take_link_trials(
        &mut self,
        cut_link_count: u32,
        peers: &[NodeId],
        random: &mut impl Rng,
    ) -> Vec<(NodeId, NodeId)> {
        let mut nodes = std::mem::take(&mut self.failed_relays);
        if cut_link_count > std::mem::replace(&mut self.cut_link_count, cut_link_count) {
            nodes
                .extend(peers.iter().filter(|&&node| !self.is_relay(node)).choose_multiple(random, SAMPLED_LINK_COUNT));
        }
        nodes.into_iter().zip(Vec::from_iter(self.iter_relays()).into_iter().cycle()).collect()
    }

    pub fn remove_relay(&mut self, node: NodeId) {
        self.relays.remove(&node);
    }

    pub fn is_renewal_due(&self, now: Duration) -> bool {
        now >= self.latest_renewal + RENEWAL_INTERVAL
    }

    /// Starts with some of `nodes` as its relays, without waiting for their answers. Those would wait behind the
    /// packets that the relays are to merge, so `nodes` are those that were last heard directly.
    pub fn new(now: Duration, nodes: impl Iterator<Item = NodeId>, random: &mut impl Rng) -> Self {
        let state = LeaseState::new(true, now);
        let relays =
            nodes.choose_multiple(random, MIN_RELAY_COUNT).into_iter().map(|node| (node, state.clone())).collect();
        Self { relays, ..Self::default() }
    }

    /// Drops the relays that have stopped answering, and asks further `peers` as `message_rate` requires.
    pub fn renew_leases(
        &mut self,
        now: Duration,
        message_rate: u32,
        peers: &[NodeId],
        is_fast: impl Fn(NodeId) -> bool,
        random: &mut impl Rng,
        packets: &mut Packets,
    ) {
        self.previous_renewal = std::mem::replace(&mut self.latest_renewal, now);
        self.drop_failed_relays(|state| state.unanswered_count >= MAX_UNANSWERED_RENEWAL_COUNT);
        let relay_count =
            (message_rate.div_ceil(MESSAGE_RATE_PER_RELAY) as usize).min(peers.len() / MIN_PEERS_PER_RELAY);
        let relay_count = relay_count.max(MIN_RELAY_COUNT);
        while self.relays.len() > relay_count * 3 / 2 {
            packets.extend(self.relays.pop_last().map(|(node, _)| (node, Packet::Release)));
        }
        let missing_count = relay_count.saturating_sub(self.relays.len());
        let candidates =
            peers.iter().filter(|&&node| is_fast(node) && !self.is_relay(node)).choose_multiple(random, missing_count);
        self.relays.extend(candidates.into_iter().map(|&node| (node, LeaseState::new(false, now))));
        self.relays.values_mut().for_each(|state| state.unanswered_count += 1);
        // With more relays, the wait and this node's packets both grow by the square root.
        let forwarding_interval = self.get_packet_interval() * (MIN_RELAY_COUNT * self.relays.len()).isqrt() as u32;
        let suspects = std::mem::take(&mut self.suspects).into_iter().choose_multiple(random, MAX_SUSPECT_COUNT);
        let request = Packet::Lease { message_rate, forwarding_interval, sent_at: now, suspects };
        packets.extend(self.relays.keys().map(|&node| (node, request.clone())));
    }

    /// Has each requested relay tell its share of `peers` as soon as it has answered. One that cannot reach this node would
    /// lose their messages.
    pub fn announce_relays(&mut self, source: NodeId, peers: &[NodeId], packets: &mut Packets) {
        for (index, &relay) in self.relays.keys().enumerate() {
            let create_message =
                |&destination| RelayedMessage { source, destination, is_return_path: false, body: None };
            self.announcements.push((
                relay,
                Packet::Relayed(peers.iter().skip(index).step_by(self.relays.len()).map(create_message).collect()),
            ));
        }
        self.send_announcements(packets);
    }

    fn send_announcements(&mut self, packets: &mut Packets) {
        let is_confirmed = |relay: &NodeId| self.relays.get(relay).is_some_and(|state| state.is_confirmed);
        packets.extend(self.announcements.extract_if(.., |(relay, _)| is_confirmed(relay)));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.held_messages.is_empty()).then_some(self.send_time)
    }

    /// `get_relay` returns the relay of a destination that is a hub too.
    pub fn send_held_messages(
        &mut self,
        now: Duration,
        get_relay: impl Fn(NodeId) -> Option<NodeId>,
        packets: &mut Packets,
    ) {
        self.send_announcements(packets);
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        let relays: Vec<NodeId> = self.iter_relays().collect();
        let mut by_destination: BTreeMap<NodeId, Vec<RelayedMessage>> = BTreeMap::new();
        self.held_messages.drain(..).for_each(|held| by_destination.entry(held.destination).or_default().push(held));
        let mut by_recipient: BTreeMap<NodeId, Vec<RelayedMessage>> = BTreeMap::new();
        for (index, (destination, messages)) in by_destination.into_iter().enumerate() {
            let first_index = self.sent_packet_count + index / MAX_DESTINATIONS_PER_PACKET;
            let mut own_relays = (0..relays.len()).map(|offset| relays[(first_index + offset) % relays.len()]);
            let own_relay = own_relays.find(|relay| !self.relays[relay].unreachable.contains(&destination));
            let recipient = get_relay(destination).or(own_relay).unwrap_or(destination);
            by_recipient.entry(recipient).or_default().extend(messages);
        }
        self.sent_packet_count += by_recipient.len();
        self.send_time = now + self.get_packet_interval() * by_recipient.len().min(relays.len()) as u32;
        packets.extend(by_recipient.into_iter().map(|(node, messages)| (node, Packet::Relayed(messages))));
    }

    /// Sends the held messages directly, and ends the leases.
    pub fn stop(self, packets: &mut Packets) {
        packets.extend(self.relays.keys().map(|&node| (node, Packet::Release)));
        let messages = self.held_messages.into_iter();
        packets.extend(messages.filter_map(|message| Some((message.destination, Packet::Direct(message.body?)))));
    }

    fn iter_relays(&self) -> impl Iterator<Item = NodeId> {
        self.relays.iter().filter(|(_, state)| state.is_confirmed).map(|(&node, _)| node)
    }

    /// Returns the mean time between the packets of all relays, in each direction. It follows the round trip, so that
    /// waiting adds about as much latency on a fast network as on a slow one.
    pub fn get_packet_interval(&self) -> Duration {
        self.round_trip.unwrap_or(MAX_ROUND_TRIP / 2) / 2
    }
}
