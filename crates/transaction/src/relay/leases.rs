//! The side of a relay: it merges the messages for its hubs, and passes on all others at once.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::NodeId;

use super::{Packet, Packets, RelayedMessage};

/// Longer than the longest step of a saturated hub, after which its peers would all reach it directly.
const LEASE_TIME: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
struct Lease {
    expires_at: Duration,
    forwarding_interval: Duration,
    send_time: Duration,
    held_messages: Vec<RelayedMessage>,
}

#[derive(Debug, Default)]
pub(super) struct Leases(BTreeMap<NodeId, Lease>);

impl Leases {
    /// A relay only moves packets from one node to another, and adds some. So it serves one hub, and only a much busier one.
    pub fn grant_lease(
        &mut self,
        now: Duration,
        hub: NodeId,
        hub_rate: u32,
        own_rate: u32,
        forwarding_interval: Duration,
    ) -> bool {
        let is_granted =
            if self.0.contains_key(&hub) { hub_rate > own_rate } else { hub_rate / 2 > own_rate && self.0.is_empty() };
        if is_granted {
            let lease = self.0.entry(hub).or_default();
            (lease.expires_at, lease.forwarding_interval) = (now + LEASE_TIME, forwarding_interval);
        } else {
            self.end_lease(hub);
        }
        is_granted
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn end_lease(&mut self, hub: NodeId) {
        self.0.entry(hub).and_modify(|lease| lease.expires_at = Duration::ZERO);
    }

    pub fn forward_message(&mut self, mut message: RelayedMessage, packets: &mut Packets) {
        message.is_return_path = self.0.contains_key(&message.source);
        if let Some(lease) = self.0.get_mut(&message.destination) {
            return lease.held_messages.push(message);
        }
        if !message.is_return_path {
            if message.body.is_none() {
                return;
            }
            packets.push((message.source, Packet::NotLeased { hub: message.destination }));
        }
        packets.push((message.destination, Packet::Relayed(vec![message])));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.0.values().filter(|lease| !lease.held_messages.is_empty()).map(|lease| lease.send_time).min()
    }

    pub fn send_held_messages(&mut self, now: Duration, packets: &mut Packets) {
        self.0.retain(|&hub, lease| {
            if now >= lease.send_time && !lease.held_messages.is_empty() {
                lease.send_time = now + lease.forwarding_interval;
                packets.push((hub, Packet::Relayed(std::mem::take(&mut lease.held_messages))));
            }
            now < lease.expires_at || !lease.held_messages.is_empty()
        });
    }
}
