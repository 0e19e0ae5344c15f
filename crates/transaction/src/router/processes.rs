//! The current process of each node that this one has heard from. An attempt names its holders by process.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use vatline_commit::Process;
use vatline_model::NodeId;

use super::Router;
use crate::Host;

/// A node asks others for their processes until it knows this many. Every message tells it of one more.
pub(crate) const MIN_KNOWN_PROCESS_COUNT: usize = 16;
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Peer {
    incarnation: u32,
    heard_at: Duration,
    /// When a check was sent, unless a message has arrived since.
    checked_at: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct Processes {
    peers: FxHashMap<NodeId, Peer>,
    /// The keys of `peers`.
    nodes: Vec<NodeId>,
    next_discovery_at: Duration,
}

impl Processes {
    pub fn record_message(&mut self, now: Duration, Process { node, incarnation }: Process) {
        if self.peers.insert(node, Peer { incarnation, heard_at: now, checked_at: None }).is_none() {
            self.nodes.push(node);
        }
    }

    pub fn remove_node(&mut self, node: NodeId) {
        if self.peers.remove(&node).is_some() {
            self.nodes.retain(|&other| other != node);
        }
    }

    pub fn get_process(&self, node: NodeId) -> Option<Process> {
        self.peers.get(&node).map(|peer| Process { node, incarnation: peer.incarnation })
    }

    pub fn was_heard_since(&self, node: NodeId, time: Duration) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.heard_at >= time)
    }

    /// Returns the known nodes, with the one that was heard last first.
    pub fn list_nodes_by_recency(&self) -> Vec<NodeId> {
        let mut nodes = self.nodes.clone();
        nodes.sort_by_key(|node| std::cmp::Reverse(self.peers[node].heard_at));
        nodes
    }

    pub fn get_nodes(&self) -> &[NodeId] {
        &self.nodes
    }
}

impl Router {
    pub(super) fn discover_processes(&mut self, host: &Host) {
        let known_count = self.processes.nodes.len();
        let missing_count =
            MIN_KNOWN_PROCESS_COUNT.min(host.placement.get_node_count().saturating_sub(1)).saturating_sub(known_count);
        if missing_count == 0 || host.now.monotonic < self.processes.next_discovery_at {
            return;
        }
        self.processes.next_discovery_at = host.now.monotonic + DISCOVERY_INTERVAL;
        let unknown = host.placement.list_nodes().into_iter().filter(|&node| {
            node != self.node
                && !self.processes.peers.contains_key(&node)
                && !host.timelines.get_failure_detector().is_suspected(node)
        });
        for node in unknown.choose_multiple(&mut self.random, missing_count) {
            self.relays.send_check(node);
        }
    }

    /// Checks `process` unless it was heard recently. Returns false if it has ended, or has not answered in time.
    pub fn check_process(&mut self, host: &Host, process: Process) -> bool {
        let (now, validity) = (host.now.monotonic, self.timeouts.repeat_interval);
        let peer = self.processes.peers.get_mut(&process.node);
        let Some(peer) = peer.filter(|peer| peer.incarnation == process.incarnation) else { return false };
        if peer.checked_at.is_some_and(|time| now >= time + self.timeouts.suspicion) {
            self.processes.remove_node(process.node);
            return false;
        }
        if peer.checked_at.is_none() && now >= peer.heard_at + validity {
            peer.checked_at = Some(now);
            self.relays.send_check(process.node);
        }
        true
    }
}
