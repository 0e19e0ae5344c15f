//! What one node believes about the health of the others. All layers add their evidence to it, and read their verdicts from it.
//!
//! | State | Evidence | Effect |
//! |---|---|---|
//! | Suspected | Heartbeats, so only for nodes that share a timeline | Elections, a report to the directory, and no requests |
//! | Silent | The directory's list of unreachable nodes, a reset connection or an unanswered probe | No requests, until its next message |
//! | Degraded | The node's own [`Condition`], in each of its messages | No leaderships, and no role in others' commits |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// What the driver has measured of this node's processor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessorScore {
    /// The runs of a fixed task per second, counting steal time. 0 if it is unknown.
    pub speed: u16,
    /// The time for which the hypervisor withholds the processor, in percent of the time for which it runs.
    pub steal_percent: u16,
    /// The part of the recent seconds for which the protocol thread has run or waited for a core. `None` if it is unknown.
    pub busy_percent: Option<u8>,
}

/// What a node says about itself in every message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub is_degraded: bool,
    /// See [`ProcessorScore::speed`].
    pub processor_speed: u16,
}

#[derive(Debug, Default)]
pub struct FailureDetector {
    /// A lower bound of the duration of a log sync on the median node. It is zero unless most disks are very slow.
    pub slow_sync_time: Duration,
    /// With the start of the suspicion.
    suspected_nodes: BTreeMap<NodeId, Duration>,
    suspicion_ends: BTreeMap<NodeId, Duration>,
    silent_nodes: BTreeSet<NodeId>,
    listed_nodes: BTreeSet<NodeId>,
    conditions: BTreeMap<NodeId, Condition>,
    newly_degraded_nodes: BTreeSet<NodeId>,
}

impl FailureDetector {
    /// Returns true if that is a change.
    pub fn set_suspected(&mut self, now: Duration, node: NodeId, is_suspected: bool) -> bool {
        match (self.is_suspected(node), is_suspected) {
            (false, true) => self.suspected_nodes.insert(node, now),
            (true, false) => {
                self.suspected_nodes.remove(&node);
                self.suspicion_ends.insert(node, now)
            }
            _ => return false,
        };
        true
    }

    pub fn set_silent(&mut self, node: NodeId, is_silent: bool) {
        if is_silent {
            self.silent_nodes.insert(node);
        } else {
            self.silent_nodes.remove(&node);
        }
    }

    /// Takes in the nodes that the directory lists as unreachable. Only a change of the list is evidence, so a message
    /// overrides it permanently: the directory's own links may be at fault.
    pub fn set_listed_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        let previous = std::mem::replace(&mut self.listed_nodes, nodes);
        self.silent_nodes.extend(self.listed_nodes.difference(&previous));
        for node in previous.difference(&self.listed_nodes) {
            self.silent_nodes.remove(node);
        }
    }

    /// Takes in a message of any layer. `sender` can be this node.
    pub fn record_message(&mut self, sender: NodeId, condition: Condition) {
        self.set_silent(sender, false);
        let previous = self.conditions.insert(sender, condition).unwrap_or_default();
        if condition.is_degraded && !previous.is_degraded {
            self.newly_degraded_nodes.insert(sender);
        }
    }

    /// Returns each node once after it has become degraded.
    pub fn poll_degraded_node(&mut self) -> Option<NodeId> {
        self.newly_degraded_nodes.pop_first()
    }

    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.suspected_nodes.contains_key(&node)
    }

    pub fn was_suspected_since(&self, node: NodeId, time: Duration) -> bool {
        self.is_suspected(node) || self.suspicion_ends.get(&node).is_some_and(|&end| end >= time)
    }

    /// Iterates over the suspected nodes, each with the start of its suspicion.
    pub fn suspicions(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        self.suspected_nodes.iter().map(|(&node, &start)| (node, start))
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent_nodes.contains(&node)
    }

    /// Returns false if `node` seems to have failed.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        !self.is_silent(node) && !self.is_suspected(node)
    }

    pub fn is_degraded(&self, node: NodeId) -> bool {
        self.get_condition(node).is_degraded
    }

    pub fn get_condition(&self, node: NodeId) -> Condition {
        self.conditions.get(&node).copied().unwrap_or_default()
    }

    /// Returns a test for being about as fast as the median of `nodes`, or faster. At least half of them pass it.
    pub fn create_speed_filter<'a>(&'a self, nodes: &[NodeId]) -> impl Fn(NodeId) -> bool + use<'a> {
        let get_speed = |node| self.get_condition(node).processor_speed;
        let mut speeds: Vec<u16> = nodes.iter().copied().map(get_speed).collect();
        speeds.sort_unstable();
        let median = speeds.get(speeds.len() / 2).copied().unwrap_or(0);
        move |node| get_speed(node) >= median - median / 32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_ends_a_silence_but_not_a_suspicion() {
        let (mut detector, node, at) = (FailureDetector::default(), NodeId(1), Duration::from_secs);
        detector.set_silent(node, true);
        assert!(!detector.is_reachable(node) && !detector.is_suspected(node));
        assert_eq!([1, 2].map(|second| detector.set_suspected(at(second), node, true)), [true, false]);
        detector.record_message(node, Condition::default());
        assert!(!detector.is_silent(node) && detector.suspicions().eq([(node, at(1))]));
        assert!(detector.set_suspected(at(5), node, false) && detector.is_reachable(node));
        assert_eq!([5, 6].map(|second| detector.was_suspected_since(node, at(second))), [true, false]);
    }

    #[test]
    fn listed_node_is_silent_until_its_next_message_or_its_removal_from_the_list() {
        let (mut detector, nodes) = (FailureDetector::default(), [1, 2, 3].map(NodeId));
        detector.set_listed_nodes(nodes.into());
        assert!(nodes.iter().all(|&node| detector.is_silent(node) && !detector.is_suspected(node)));
        detector.record_message(nodes[0], Condition::default());
        detector.set_listed_nodes([nodes[0], nodes[1]].into());
        assert_eq!(nodes.map(|node| detector.is_reachable(node)), [true, false, true]);
    }

    #[test]
    fn speed_filter_keeps_the_faster_half_and_its_equals() {
        for (speeds, expected) in [([900, 2000, 0, 1500, 1490], vec![1, 3, 4]), ([0; 5], vec![0, 1, 2, 3, 4])] {
            let (mut detector, nodes) = (FailureDetector::default(), [0, 1, 2, 3, 4].map(NodeId));
            for (node, processor_speed) in nodes.into_iter().zip(speeds) {
                detector.record_message(node, Condition { is_degraded: false, processor_speed });
            }
            let is_fast = detector.create_speed_filter(&nodes);
            assert_eq!((0..5).filter(|&index| is_fast(NodeId(index))).collect::<Vec<_>>(), expected);
        }
    }
}
