//! Halves the time in which a silent leader is suspected, if a node that waits for it has probed its follower.
//!
//! Heartbeats are up to 1.5 ticks apart, so a shorter silence is evidence only if the peer has been asked to answer. Any
//! message from the peer ends its pings. They are counted like ticks, so a pause of this node makes it suspect nobody.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{NodeId, TimelineId};

use super::Replicator;
use crate::{Config, ReplicaId, message::NodeMessage};

/// A node is suspected after this many ping intervals without a message.
const MAX_SILENT_INTERVAL_COUNT: u32 = 10;

#[derive(Default)]
pub(super) struct Pings {
    /// The pinged nodes, each with the time of its next ping and the number of silent intervals at that time.
    nodes: BTreeMap<NodeId, (Duration, u32)>,
}

impl Pings {
    pub fn record_message(&mut self, sender: NodeId) {
        self.nodes.remove(&sender);
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.nodes.values().map(|&(next_time, _)| next_time).min()
    }
}

fn get_ping_interval(config: &Config) -> Duration {
    config.tick_interval * config.suspicion_tick_count / (2 * MAX_SILENT_INTERVAL_COUNT)
}

impl Replicator {
    /// Starts to ping the node that leads `timeline`, if the other voters could replace it. The first ping waits for one
    /// interval, so a busy leader gets none.
    pub(super) fn start_leader_pings(&mut self, timeline: TimelineId) {
        let (context, Some(replica)) = (&self.context, self.replicas.get(&timeline)) else { return };
        let is_replaceable = |leader: &ReplicaId| {
            leader.node != context.config.node
                && replica.membership().is_majority(|member| member.id != *leader && context.is_available(member))
        };
        if let Some(leader) = replica.get_live_leader(context).filter(is_replaceable) {
            self.pings.nodes.entry(leader.node).or_insert((context.now + get_ping_interval(&context.config), 1));
        }
    }

    pub(super) fn flush_pings(&mut self) {
        let (context, mut silent_nodes) = (&mut self.context, Vec::new());
        for (&node, (next_time, interval_count)) in &mut self.pings.nodes {
            if context.now < *next_time {
                continue;
            }
            if *interval_count == MAX_SILENT_INTERVAL_COUNT {
                silent_nodes.push(node);
            } else {
                (*next_time, *interval_count) = (context.now + get_ping_interval(&context.config), *interval_count + 1);
                context.outbox.send_message(node, NodeMessage::Ping);
            }
        }
        for node in silent_nodes {
            self.pings.nodes.remove(&node);
            self.suspect_peer(node);
        }
    }
}
