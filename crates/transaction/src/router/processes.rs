//! The current process of each node that this one has heard from.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use vatline_commit::Process;
use vatline_model::NodeId;

use super::Router;
use crate::Host;

/// A node asks others for their processes until it knows this many. Every message tells it of one more.
const MIN_KNOWN_PROCESS_COUNT: usize = 16;
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Peer {
    incarnation: u32,
    heard_at: Duration,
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
        if self.peers.insert(node, Peer { incarnation, heard_at: now }).is_none() {
            self.nodes.push(node);
        }
    }

    pub fn remove_node(&mut self, node: NodeId) {
        if self.peers.remove(&node).is_some() {
            self.nodes.retain(|&other| other != node);
        }
    }

    /// Returns true if the latest message of the node of `process` came from another process.
    pub fn has_restarted(&self, process: Process) -> bool {
        self.peers.get(&process.node).is_some_and(|peer| peer.incarnation != process.incarnation)
    }

    /// Returns the known nodes, with the one that was heard last first.
    pub fn list_nodes_by_recency(&self) -> Vec<NodeId> {
        let mut nodes = self.nodes.clone();
        nodes.sort_by_key(|node| std::cmp::Reverse(self.peers[node].heard_at));
        nodes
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
}
