//! The state that the leaders and the executor of one node have in common.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_commit::AttemptId;
use vatline_model::{NodeId, Now, admin::transaction::TransactionReport, client::ResponseBody};

use crate::{
    Output, Requester, Settings,
    admission::Backpressure,
    aggregation::Aggregation,
    clock::Clock,
    gathering::GatheredVotes,
    router::Router,
    timers::{Timer, Timers},
    wire::{Body, PeerMessage, Reply},
};

/// With the default `probe_delay`, all nodes together repeat themselves to one node 500 times a second.
const NODES_PER_PROBE_DELAY: u32 = 50;

pub(crate) struct Shared {
    pub node: NodeId,
    incarnation: u32,
    pub settings: Settings,
    pub clock: Clock,
    pub router: Router,
    pub timers: Timers,
    /// For jitter and load spreading only.
    pub random: SmallRng,
    pub outputs: Vec<Output>,
    /// Messages that must not be relayed again, such as those that this node passes on.
    pub relayed_outputs: Vec<Output>,
    /// Messages from this node to itself. Queueing them keeps every handler from being re-entered.
    pub loopback: VecDeque<Body>,
    /// The pending outputs include the messages of a batch.
    pub is_relaying: bool,
    pub counters: TransactionReport,
    /// Until when row history is kept for long queries.
    pub long_query_deadline: Duration,
    pub history_bytes: usize,
    pub node_count: usize,
    pub backpressure: Backpressure,
    pub aggregation: Aggregation,
    pub gathered_votes: GatheredVotes,
    /// The batches that an acceptor here has recently named to a member, with the time.
    named_batches: BTreeMap<AttemptId, Duration>,
}

impl Shared {
    pub fn new(node: NodeId, settings: Settings, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            node,
            incarnation: random.random(),
            settings,
            clock: Clock::default(),
            router: Router::default(),
            timers: Timers::default(),
            random,
            outputs: Vec::new(),
            relayed_outputs: Vec::new(),
            loopback: VecDeque::new(),
            is_relaying: false,
            counters: TransactionReport::default(),
            long_query_deadline: Duration::ZERO,
            history_bytes: 0,
            node_count: 0,
            backpressure: Backpressure::default(),
            aggregation: Aggregation::default(),
            gathered_votes: GatheredVotes::default(),
            named_batches: BTreeMap::new(),
        }
    }

    pub fn create_attempt_id(&mut self, now: Now) -> AttemptId {
        AttemptId { start: self.clock.tick(now), executor: self.node, incarnation: self.incarnation }
    }

    pub fn send(&mut self, node: NodeId, body: Body, is_deferrable: bool) {
        if node == self.node {
            self.loopback.push_back(body);
        } else {
            let message = PeerMessage { clock: self.clock.get_latest(), body };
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

    /// Returns true at most once in the time that a recovery of `batch` should take.
    pub fn admit_batch_recovery(&mut self, now: Now, batch: AttemptId) -> bool {
        self.named_batches.retain(|_, time| now.monotonic < *time + self.settings.probe_delay);
        let is_new = !self.named_batches.contains_key(&batch);
        self.named_batches.entry(batch).or_insert(now.monotonic);
        is_new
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
