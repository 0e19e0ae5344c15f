//! Keeps the frames at a hot leader from growing with the size of the cluster.
//!
//! On a large cluster each member comes from another node, in a frame of its own, and each root first fetches the hot
//! row. A small machine cannot receive that many frames. So when members arrive quickly, the leader announces the row to
//! all nodes, and roots send their members through a few other nodes, which pass them on several to a frame.

use std::time::Duration;

use vatline_model::{NodeId, RowAddress, TimelineId};

use super::queue::Queue;
use crate::{
    Host, Transactions,
    timers::Timer,
    wire::{Body, HotRow, Reply, Routed},
};

const AGGREGATOR_COUNT: u32 = 3;
/// The least time between two frames of an aggregator. It is a fraction of the time that a batch takes.
const FORWARDING_INTERVAL: Duration = Duration::from_millis(12);
const RATE_WINDOW: Duration = Duration::from_millis(100);
/// Well within the lifetime of a hint.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(4);

/// The rate at which members reach a queue.
#[derive(Debug, Default)]
pub(super) struct Arrivals {
    count: u32,
    counted_since: Duration,
    announced_at: Option<Duration>,
}

/// The members that this node holds as an aggregator.
#[derive(Debug, Default)]
pub(super) struct Aggregator {
    requests: Vec<Routed>,
    forwarded_at: Duration,
}

impl Transactions {
    pub(super) fn record_arrival(&mut self, host: &mut Host, queue: &mut Queue) {
        let (now, arrivals, settings) = (host.now.monotonic, &mut queue.arrivals, &self.shared.settings);
        if now > arrivals.counted_since + RATE_WINDOW {
            (arrivals.count, arrivals.counted_since) = (0, now);
        }
        arrivals.count += 1;
        if arrivals.count != settings.min_aggregation_arrivals {
            return;
        }
        let nodes = host.placement.list_nodes();
        let RowAddress { timeline, ref key } = queue.address;
        let Some(leader) = self.leaders.get_mut(&timeline).filter(|_| nodes.len() >= settings.min_aggregation_nodes)
        else {
            return;
        };
        leader.contention.require_aggregation(host.now, key);
        if arrivals.announced_at.is_none_or(|time| now > time + ANNOUNCEMENT_INTERVAL)
            && let Some(hot_row) = self.describe_hot_row(host, &queue.address)
        {
            arrivals.announced_at = Some(now);
            nodes
                .into_iter()
                .for_each(|node| self.shared.reply(node, Reply::HotRow { timeline, hot_row: hot_row.clone() }));
            self.shared.is_relaying = true;
        }
    }

    pub(crate) fn handle_hot_row(&mut self, host: &Host, timeline: TimelineId, hot_row: HotRow) {
        self.executor.hot_hints.update(host.now, timeline, &[], [hot_row]);
    }

    /// All nodes derive the same aggregators for `timeline`. A later `round` of a transaction takes another.
    pub(super) fn choose_aggregator(&self, host: &Host, timeline: TimelineId, round: u32) -> Option<NodeId> {
        let index = (self.shared.node.0 % AGGREGATOR_COUNT + round % AGGREGATOR_COUNT) % AGGREGATOR_COUNT;
        let founding_vat =
            TimelineId(1 + timeline.0.wrapping_add(index).checked_rem(host.placement.get_witness_count())?);
        let replicas = host.placement.get_replicas(timeline);
        let candidates = host.placement.get_replicas(founding_vat).iter().copied();
        candidates.filter(|node| !replicas.contains(node)).find(|&node| !self.shared.router.is_silent(node))
    }

    pub(crate) fn aggregate_request(&mut self, host: &mut Host, routed: Routed) {
        let aggregator = &mut self.executor.aggregator;
        aggregator.requests.push(routed);
        if aggregator.requests.len() == 1 {
            match (aggregator.forwarded_at + FORWARDING_INTERVAL).checked_sub(host.now.monotonic) {
                Some(delay) => self.shared.schedule(host.now, delay, Timer::ForwardAggregate),
                None => self.forward_aggregate(host),
            }
        }
    }

    pub(crate) fn forward_aggregate(&mut self, host: &mut Host) {
        self.executor.aggregator.forwarded_at = host.now.monotonic;
        for routed in std::mem::take(&mut self.executor.aggregator.requests) {
            // No answer comes back this way, so only a probe shows that the leader has changed.
            self.shared.probe_timeline(host, routed.timeline);
            match self.shared.router.choose_node(host, routed.timeline) {
                Some(leader) => self.shared.send(leader, Body::Request(routed), false),
                None => self.shared.send(routed.origin, Body::Bounce(routed), false),
            }
        }
    }
}
