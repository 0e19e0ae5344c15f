//! Decides when a dead node that is running again becomes active. It runs when each of its shards does.
//!
//! A failure domain without an active node returns as one event, because its first active node is given a replica of
//! every vat. Its nodes wait until all of them run, or until no further one has returned for `repair_delay`.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{NodeId, admin::directory::MemberState};

use super::health::OBSERVATION_LIFETIME;
use crate::{context::Context, map::ClusterMap};

struct Request {
    first_time: Duration,
    last_time: Duration,
}

#[derive(Default)]
pub struct Activations {
    /// A node repeats its request until it is active.
    requests: BTreeMap<NodeId, Request>,
}

impl Activations {
    /// Handles a request of `node`, a shard of a dead host, and returns the hosts to activate.
    pub fn handle_request(&mut self, context: &Context, map: &ClusterMap, node: NodeId) -> Vec<NodeId> {
        let now = context.now;
        self.requests.retain(|_, request| now < request.last_time + OBSERVATION_LIFETIME);
        self.requests.entry(node).or_insert(Request { first_time: now, last_time: now }).last_time = now;
        let find_request = |host: NodeId| {
            self.requests.get(&host).filter(|_| map.iter_shards(host).all(|shard| self.requests.contains_key(&shard)))
        };
        if find_request(node.host()).is_none() {
            return Vec::new();
        }
        let label = &map.get_member(node).expect("a dead node is a member").member.failure_domain;
        let domain = map.members().filter(|other| other.member.failure_domain == *label);
        let (mut returned_nodes, mut is_complete, mut last_return_time) = (Vec::new(), true, Duration::ZERO);
        for other in domain {
            match (other.state, find_request(other.member.id)) {
                (state, _) if state == MemberState::Active || label.is_empty() => return vec![node.host()],
                (MemberState::Dead, Some(request)) => {
                    returned_nodes.push(other.member.id);
                    last_return_time = last_return_time.max(request.first_time);
                }
                (state, _) => is_complete &= state != MemberState::Dead,
            }
        }
        if is_complete || now >= last_return_time + context.settings.repair_delay { returned_nodes } else { Vec::new() }
    }
}
