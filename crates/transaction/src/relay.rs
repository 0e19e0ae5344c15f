//! Messages through a third node: the fan-out of a large batch, and the route around a failed link.
//!
//! A batch of n transactions has about 2.5 n participants, and on a large cluster each is on another node. A frame
//! costs a small machine about 100 µs, so the hot leader would spend most of its time writing sockets. Instead it
//! writes to about the square root of the destinations, each of which passes on the messages of its group.

use std::collections::BTreeMap;

use rand::seq::{IteratorRandom, SliceRandom};
use vatline_model::{NodeId, TimelineId};

use crate::{
    Host, Output,
    shared::Shared,
    wire::{Body, PeerMessage, Relayed, Reply},
};

impl From<Relayed> for Body {
    fn from(relayed: Relayed) -> Self {
        match relayed {
            Relayed::Request(routed) => Self::Request(routed),
            Relayed::Reply(reply) => Self::Reply(reply),
            Relayed::Probe { timeline, origin } => Self::Probe { timeline, origin },
        }
    }
}

impl Shared {
    /// Regroups the pending outputs if they go to many nodes. The messages to one node keep their order.
    /// `is_busy` says that this node leads a timeline with aggregators.
    pub fn relay_outputs(&mut self, host: &Host, is_busy: bool) {
        let mut queues: BTreeMap<NodeId, Vec<Relayed>> = BTreeMap::new();
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Send {
                    node,
                    message: PeerMessage { body: Body::Request(routed), .. },
                    is_deferrable: false,
                } => {
                    queues.entry(node).or_default().push(Relayed::Request(routed));
                }
                Output::Send { node, message: PeerMessage { body: Body::Reply(reply), .. }, is_deferrable: false } => {
                    queues.entry(node).or_default().push(Relayed::Reply(reply));
                }
                other => self.outputs.push(other),
            }
        }
        let mut group_size = queues.len().isqrt() + 1;
        if queues.len() < self.settings.min_relay_destinations {
            // Few frames are worth a further trip only to a busy leader, and not for a request that its hot row waits for.
            let is_direct = |_: &NodeId, messages: &mut Vec<Relayed>| {
                !is_busy || messages.iter().any(|message| matches!(message, Relayed::Request(_)))
            };
            for (node, messages) in queues.extract_if(.., is_direct) {
                messages.into_iter().for_each(|message| self.send(node, message.into(), false));
            }
            group_size = queues.len();
        } else if is_busy {
            group_size = group_size.max(self.settings.min_relay_destinations);
        }
        // A relay that has failed unnoticed must not take the messages of the same nodes each time.
        let mut queues: Vec<_> = queues.into_iter().collect();
        queues.shuffle(&mut self.random);
        // Relays come from the front. After a stall, many replies are for nodes whose failure has caused it.
        queues.sort_by_cached_key(|&(node, _)| (self.router.is_silent(node), !self.has_recent_arrival(host, node)));
        let mut queues = queues.into_iter();
        while let Some((relay, own_messages)) = queues.next() {
            let group_size = if self.router.is_silent(relay) { 1 } else { group_size };
            let address =
                |(node, messages): (NodeId, Vec<Relayed>)| messages.into_iter().map(move |message| (node, message));
            let passed_on: Vec<_> = queues.by_ref().rev().take(group_size - 1).flat_map(address).collect();
            if !passed_on.is_empty() {
                self.send(relay, Body::Relay(passed_on), false);
            }
            own_messages.into_iter().for_each(|message| self.send(relay, message.into(), false));
        }
    }

    /// Sends `reply` to the other `nodes` through relays of its own, because any of those may have failed long ago.
    pub fn broadcast(&mut self, host: &Host, nodes: Vec<NodeId>, reply: &Reply) {
        let (own_outputs, sender) = (std::mem::take(&mut self.outputs), self.node);
        nodes.into_iter().filter(|&node| node != sender).for_each(|node| self.reply(node, reply.clone()));
        self.relay_outputs(host, false);
        self.relayed_outputs.append(&mut std::mem::replace(&mut self.outputs, own_outputs));
    }

    /// Sends the pending messages for suspected nodes through a third node, because only the link may have failed.
    pub fn detour_outputs(&mut self, host: &Host) {
        let is_suspected = |node: NodeId| host.timelines.is_suspected(node);
        for output in &mut self.outputs {
            let Output::Send { node, message, is_deferrable: false } = output else { continue };
            if !is_suspected(*node) {
                continue;
            }
            let relayed = match &message.body {
                Body::Request(routed) => Relayed::Request(routed.clone()),
                Body::Reply(reply) => Relayed::Reply(reply.clone()),
                &Body::Probe { timeline, origin } => Relayed::Probe { timeline, origin },
                _ => continue,
            };
            let candidates = host.placement.get_replicas(TimelineId::DIRECTORY).iter().copied();
            let is_usable =
                |&relay: &NodeId| relay != self.node && !is_suspected(relay) && !self.router.is_silent(relay);
            if let Some(relay) = candidates.filter(is_usable).choose(&mut self.random) {
                message.body = Body::Relay(vec![(std::mem::replace(node, relay), relayed)]);
            }
        }
    }

    /// Passes on the messages of a [`Body::Relay`]. They are not relayed again, which could form a cycle.
    pub fn pass_on_messages(&mut self, messages: Vec<(NodeId, Relayed)>) {
        let own_count = self.outputs.len();
        messages.into_iter().for_each(|(node, message)| self.send(node, message.into(), false));
        self.relayed_outputs.extend(self.outputs.drain(own_count..));
    }
}
