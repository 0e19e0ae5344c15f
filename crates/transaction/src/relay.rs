//! Messages through a third node: the fan-out of a large batch, and the route around a failed link.
//!
//! A batch of n transactions has about 2.5 n participants, and on a large cluster each is on another node. A frame
//! costs a small machine about 100 µs, so the hot leader would spend most of its time writing sockets. Instead it
//! writes to about the square root of the destinations, each of which passes on the messages of its group. A busy
//! leader uses its aggregators for that, because it knows that their links work. The messages to one node keep their order
//! within one call, but may overtake earlier ones.

use std::collections::BTreeMap;

use rand::seq::{IteratorRandom, SliceRandom};
use vatline_commit::CommitMessage;
use vatline_model::{NodeId, TimelineId};

use crate::{
    Host, Output,
    shared::Shared,
    wire::{Body, FetchResult, PeerMessage, Relayed, Reply, Request},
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

const MAX_RELAYED_ROW_BYTES: usize = 64 << 10;

/// The messages for each destination, in order.
type Queues = BTreeMap<NodeId, Vec<Relayed>>;

/// Returns true if a hot row waits for `message` while nothing has failed.
fn is_urgent(message: &Relayed) -> bool {
    let Relayed::Request(routed) = message else { return false };
    !matches!(routed.request, Request::Commit(CommitMessage::Phase1a { .. } | CommitMessage::Phase2a { .. }))
}

/// Returns true if `reply` would delay the other messages of a relay.
fn is_large(reply: &Reply) -> bool {
    let Reply::Fetched { result: FetchResult::Rows { rows, scans, .. }, .. } = reply else { return false };
    let scanned = scans.iter().flatten().map(|(_, row)| row);
    rows.iter().chain(scanned).map(|row| row.get_byte_count()).sum::<usize>() > MAX_RELAYED_ROW_BYTES
}

impl Shared {
    /// Regroups the pending outputs if they go to many nodes, or if this node is a busy leader.
    pub fn relay_outputs(&mut self, host: &Host) {
        let mut queues = Queues::new();
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Send {
                    node,
                    message: PeerMessage { body: Body::Request(routed), .. },
                    is_deferrable: false,
                } => {
                    queues.entry(node).or_default().push(Relayed::Request(routed));
                }
                Output::Send { node, message: PeerMessage { body: Body::Reply(reply), .. }, is_deferrable: false }
                    if !is_large(&reply) =>
                {
                    queues.entry(node).or_default().push(Relayed::Reply(reply));
                }
                other => self.outputs.push(other),
            }
        }
        self.distribute_messages(host, queues);
    }

    /// Sends `reply` to the other `nodes`.
    pub fn broadcast(&mut self, host: &Host, nodes: Vec<NodeId>, reply: &Reply) {
        let others = nodes.into_iter().filter(|&node| node != self.node);
        let queues = others.map(|node| (node, vec![Relayed::Reply(reply.clone())])).collect();
        self.send_as_relayed(|this| this.distribute_messages(host, queues));
    }

    /// Passes on the messages of a [`Body::Relay`]. A further relay gets fewer destinations, so there is no cycle.
    pub fn pass_on_messages(&mut self, host: &Host, messages: Vec<(NodeId, Relayed)>) {
        let mut queues = Queues::new();
        messages.into_iter().for_each(|(node, message)| queues.entry(node).or_default().push(message));
        self.send_directly(queues.remove_entry(&self.node));
        self.send_as_relayed(|this| {
            if queues.len() < 3 * this.settings.min_relay_destinations {
                this.send_directly(queues);
            } else {
                this.send_through_destinations(host, queues);
            }
        });
    }

    /// Keeps what `send` outputs from being regrouped again.
    fn send_as_relayed(&mut self, send: impl FnOnce(&mut Self)) {
        let own_count = self.outputs.len();
        send(self);
        self.relayed_outputs.extend(self.outputs.drain(own_count..));
    }

    fn distribute_messages(&mut self, host: &Host, mut queues: Queues) {
        let is_small = queues.len() < self.settings.min_relay_destinations;
        let mut aggregators = self.aggregation.list_responsive_aggregators();
        if aggregators.is_empty() {
            return if is_small { self.send_directly(queues) } else { self.send_through_destinations(host, queues) };
        }
        let is_direct = |_: &NodeId, messages: &mut Vec<Relayed>| is_small && messages.iter().any(is_urgent);
        self.send_directly(queues.extract_if(.., is_direct).collect::<Queues>());
        // An aggregator that has failed unnoticed must not take the messages of the same nodes each time.
        aggregators.shuffle(&mut self.random);
        let group_size = queues.len().div_ceil(aggregators.len()).max(self.settings.min_relay_destinations);
        let mut queues = queues.into_iter();
        aggregators.into_iter().for_each(|relay| self.send_through_relay(relay, queues.by_ref().take(group_size)));
    }

    /// Uses about the square root of the destinations as relays for the others.
    fn send_through_destinations(&mut self, host: &Host, queues: Queues) {
        let group_size = queues.len().isqrt();
        // A relay that has failed unnoticed must not take the messages of the same nodes each time.
        let mut queues: Vec<_> = queues.into_iter().collect();
        queues.shuffle(&mut self.random);
        // Relays come from the front. After a stall, many replies are for nodes whose failure has caused it.
        queues.sort_by_cached_key(|&(node, _)| (self.router.is_silent(node), !self.has_recent_arrival(host, node)));
        let mut queues = queues.into_iter();
        while let Some((relay, own_messages)) = queues.next() {
            if !self.router.is_silent(relay) {
                self.send_through_relay(relay, queues.by_ref().rev().take(group_size));
            }
            self.send_directly([(relay, own_messages)]);
        }
    }

    fn send_through_relay(&mut self, relay: NodeId, queues: impl Iterator<Item = (NodeId, Vec<Relayed>)>) {
        let address =
            |(node, messages): (NodeId, Vec<Relayed>)| messages.into_iter().map(move |message| (node, message));
        let messages: Vec<_> = queues.flat_map(address).collect();
        if !messages.is_empty() {
            self.send(relay, Body::Relay(messages), false);
        }
    }

    fn send_directly(&mut self, queues: impl IntoIterator<Item = (NodeId, Vec<Relayed>)>) {
        for (node, messages) in queues {
            messages.into_iter().for_each(|message| self.send(node, message.into(), false));
        }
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
}
