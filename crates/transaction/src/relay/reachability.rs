//! The side of a relay: it checks its links to the nodes with which its hub has lost messages.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::NodeId;

use super::{Packet, Packets, RENEWAL_INTERVAL};

/// Between the checks of a node that does not answer.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct UnansweredCheck {
    first_sent_at: Duration,
    repeat_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Reachability(BTreeMap<NodeId, UnansweredCheck>);

impl Reachability {
    /// Checks `suspects` and the earlier ones that have not answered. Returns those whose answer is overdue.
    pub fn check_nodes(
        &mut self,
        now: Duration,
        suspects: impl Iterator<Item = NodeId>,
        packets: &mut Packets,
    ) -> Vec<NodeId> {
        for node in suspects {
            self.0.entry(node).or_insert(UnansweredCheck { first_sent_at: now, repeat_at: now });
        }
        for (&node, check) in self.0.iter_mut().filter(|(_, check)| now >= check.repeat_at) {
            check.repeat_at = now + CHECK_INTERVAL;
            packets.push((node, Packet::Check));
        }
        let overdue = self.0.iter().filter(|(_, check)| now >= check.first_sent_at + RENEWAL_INTERVAL / 2);
        overdue.map(|(&node, _)| node).collect()
    }

    pub fn record_answer(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}
