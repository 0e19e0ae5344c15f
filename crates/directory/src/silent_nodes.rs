//! Notices the nodes that leave this layer's messages unanswered, since the link to them may be cut.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::NodeId;

use crate::message::Body;

/// It is no longer than any interval at which a call or a survey is repeated.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct SilentNodes {
    deadlines: BTreeMap<NodeId, Duration>,
    overdue_nodes: Vec<NodeId>,
}

impl SilentNodes {
    pub fn record_departure(&mut self, now: Duration, recipient: NodeId, body: &Body) {
        if let Body::Command { .. } | Body::Question { .. } | Body::Ping | Body::CheckClaims(..) = body {
            self.deadlines.entry(recipient).or_insert(now + ANSWER_TIMEOUT);
        }
    }

    /// Only an answer counts, because a link can be cut in one direction.
    pub fn record_arrival(&mut self, sender: NodeId, body: &Body) {
        if let Body::Reply { .. } | Body::NotLeader { .. } | Body::Answer { .. } | Body::Pong | Body::Claims(..) = body
        {
            self.deadlines.remove(&sender);
        }
    }

    pub fn tick(&mut self, now: Duration) {
        let overdue = self.deadlines.extract_if(.., |_, deadline| *deadline <= now);
        self.overdue_nodes = overdue.map(|(node, _)| node).collect();
    }

    pub fn poll_node(&mut self) -> Option<NodeId> {
        self.overdue_nodes.pop()
    }
}
