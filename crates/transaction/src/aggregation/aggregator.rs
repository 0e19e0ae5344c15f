//! Collects the requests for a busy leader, and passes them on together.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::NodeId;

use super::MAX_FORWARDING_INTERVAL;
use crate::{
    Host,
    shared::Shared,
    timers::Timer,
    wire::{Body, Routed},
};

#[derive(Debug, Default)]
pub(super) struct HeldRequests {
    by_leader: BTreeMap<NodeId, Vec<Routed>>,
    forwarded_at: Duration,
}

impl Shared {
    pub fn aggregate_request(&mut self, host: &Host, leader: NodeId, routed: Routed) {
        self.counters.aggregated_requests_total += 1;
        let announcement = self.aggregation.get_announcement(host, routed.timeline);
        let interval = announcement.map_or(MAX_FORWARDING_INTERVAL, |latest| latest.forwarding_interval);
        let held = &mut self.aggregation.held_requests;
        let is_scheduled = !held.by_leader.is_empty();
        held.by_leader.entry(leader).or_default().push(routed);
        if !is_scheduled {
            match (held.forwarded_at + interval).checked_sub(host.now.monotonic) {
                Some(delay) => self.schedule(host.now, delay, Timer::ForwardAggregates),
                None => self.forward_aggregates(host),
            }
        }
    }

    pub fn forward_aggregates(&mut self, host: &Host) {
        let held = &mut self.aggregation.held_requests;
        held.forwarded_at = host.now.monotonic;
        for (leader, requests) in std::mem::take(&mut held.by_leader) {
            self.send(leader, Body::Aggregated { aggregator: self.node, requests }, false);
        }
    }

    pub fn answer_aggregator_check(&mut self, leader: NodeId) {
        self.send(leader, Body::Aggregated { aggregator: self.node, requests: Vec::new() }, false);
    }
}
