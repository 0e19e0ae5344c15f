//! The state that the leaders and the executor of one node have in common.

use std::{collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_commit::{
    AttemptId,
    stream::{Envelope, Process},
};
use vatline_model::{NodeId, Now, Timestamp, admin::transaction::TransactionReport, client::ResponseBody};

use crate::{
    Host, Output, Requester, Settings,
    admission::Backpressure,
    clock::Clock,
    large_commits::LargeCommits,
    leader::Gated,
    processes::Processes,
    relay::Relays,
    reversals::Reversals,
    router::Router,
    timers::{Timer, Timers},
    wire::{Body, PeerMessage, Reply},
};

/// With the default `probe_delay`, all nodes together repeat themselves to one node 500 times a second.
const NODES_PER_PROBE_DELAY: u32 = 50;

pub(crate) struct Shared {
    pub node: NodeId,
    pub process: Process,
    pub processes: Processes,
    pub relays: Relays,
    pub settings: Settings,
    pub clock: Clock,
    pub reversals: Reversals,
    pub router: Router,
    pub timers: Timers,
    /// For jitter and load spreading only.
    pub random: SmallRng,
    pub outputs: Vec<Output>,
    /// Messages from this node to itself. Queueing them keeps every handler from being re-entered.
    pub loopback: VecDeque<Body>,
    pub counters: TransactionReport,
    pub large_commits: LargeCommits,
    /// Until when row history is kept for long queries.
    pub long_query_deadline: Duration,
    pub history_bytes: usize,
    pub node_count: usize,
    pub is_degraded: bool,
    pub backpressure: Backpressure,
}

impl Shared {
    pub fn new(node: NodeId, settings: Settings, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            node,
            process: Process { node, incarnation: random.random() },
            processes: Processes::default(),
            relays: Relays::new(node, settings.min_hub_peer_count, random.random()),
            settings,
            clock: Clock::default(),
            reversals: Reversals::default(),
            router: Router::default(),
            timers: Timers::default(),
            random,
            outputs: Vec::new(),
            loopback: VecDeque::new(),
            counters: TransactionReport::default(),
            large_commits: LargeCommits::default(),
            long_query_deadline: Duration::ZERO,
            history_bytes: 0,
            node_count: 0,
            is_degraded: false,
            backpressure: Backpressure::default(),
        }
    }

    pub fn create_attempt_id(&mut self, now: Now) -> AttemptId {
        AttemptId { start: self.clock.tick(now), executor: self.node, incarnation: self.process.incarnation }
    }

    pub fn send(&mut self, node: NodeId, body: Body, is_deferrable: bool) {
        if node == self.node {
            self.loopback.push_back(body);
        } else if let Some((node, packet)) = self.relays.route_message(node, body, is_deferrable) {
            let message = PeerMessage {
                clock: self.clock.get_latest(),
                incarnation: self.process.incarnation,
                is_degraded: self.is_degraded,
                packet,
            };
            self.outputs.push(Output::Send { node, message, is_deferrable });
        }
    }

    pub fn reply(&mut self, node: NodeId, reply: Reply) {
        self.send(node, Body::Reply(reply), false);
    }

    pub fn respond(&mut self, requester: Requester, body: ResponseBody) {
        self.outputs.push(Output::Respond { requester, body });
    }

    pub fn schedule(&mut self, now: Now, delay: Duration, timer: Timer) {
        self.timers.schedule(now.monotonic, delay, timer);
    }

    /// Returns the start of the oldest attempts that may still be prepared or sequenced.
    pub fn compute_horizon(&mut self, now: Now) -> Timestamp {
        Timestamp(self.clock.tick(now).0.saturating_sub(self.settings.horizon_lag.as_nanos() as u64))
    }

    pub fn send_envelope(&mut self, host: &mut Host, envelope: Envelope) {
        Gated::from(envelope).release(self, host);
    }

    /// Adds the packets of the relays that are due to the outputs.
    pub fn flush_relays(&mut self) {
        let (clock, incarnation) = (self.clock.get_latest(), self.process.incarnation);
        let create_output = |(node, packet)| Output::Send {
            node,
            message: PeerMessage { clock, incarnation, is_degraded: self.is_degraded, packet },
            is_deferrable: false,
        };
        self.outputs.extend(self.relays.drain_packets().map(create_output));
    }

    /// Sends the pending messages whose links may be cut through a third node.
    pub fn detour_outputs(&mut self, host: &Host) {
        for output in &mut self.outputs {
            if let Output::Send { node, message, .. } = output {
                self.relays.detour_packet(host, &self.router, node, &mut message.packet);
            }
        }
    }

    /// Returns `interval`, or on a large cluster a longer one, so that a node survives hearing from all others that often.
    pub fn scale_interval(&self, interval: Duration) -> Duration {
        interval.max(self.settings.probe_delay * self.node_count as u32 / NODES_PER_PROBE_DELAY)
    }

    /// Returns a duration between `base` and 1.5 times `base`.
    pub fn add_jitter(&mut self, base: Duration) -> Duration {
        base + base * self.random.random_range(0..128) / 256
    }
}
