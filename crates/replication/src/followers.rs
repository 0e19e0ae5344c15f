//! Chooses the followers for whose replies a leader waits, and notices when one of them is late.
//!
//! Asking only as many followers as a majority needs saves two packets for each other follower. The fastest are chosen. A
//! follower that has not been asked for [`crate::Config::follower_sample_interval`] is asked in addition, so at low load
//! all are asked and the fastest reply wins, and at high load the extra packets are few and keep the estimates current.
//!
//! Nothing here affects safety. The state is per peer, because a node is slow for all of its replicas at once.

use std::{collections::VecDeque, time::Duration};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_model::{NodeId, TimelineId};
use vatline_storage::LogSequence;

use crate::{Config, ReplicaId, message::Delivery};

/// A request is hedged, which repeats it to the other followers, at this many times the mean latency of its recipient.
const HEDGE_FACTOR: u32 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1);
/// A sample has the inverse of this weight in the mean.
const SMOOTHING_DIVISOR: u32 = 8;

/// Followers from the fastest to the slowest, each with the number of its request if it was chosen.
pub(crate) type Choice = SmallVec<[(ReplicaId, Delivery); 4]>;

struct Request {
    timeline: TimelineId,
    sent_at: Duration,
    is_answered: bool,
}

#[derive(Default)]
struct Follower {
    mean_latency: Option<Duration>,
    last_sent_at: Duration,
    /// For the leader's own disk, the latency of the follower that it runs in parallel with.
    parallel_latency: Duration,
    /// From the oldest unanswered one.
    requests: VecDeque<Request>,
    first_number: u16,
    /// The index in `requests` of the first that is neither answered nor hedged.
    hedge_index: usize,
    /// The sum and the number of the latencies since [`Followers::take_mean_latency`].
    latency_total: (Duration, u32),
}

impl Follower {
    fn get_hedge_deadline(&self) -> Option<Duration> {
        let request = self.requests.get(self.hedge_index)?;
        Some(request.sent_at + MIN_HEDGE_DELAY.max(self.mean_latency?.max(self.parallel_latency) * HEDGE_FACTOR))
    }

    /// Returns the cost of a request at `now`. It is lower if the request shares its packets with another.
    fn estimate_cost(&self, now: Duration) -> Duration {
        let silence = self.requests.front().map_or(Duration::ZERO, |oldest| now - oldest.sent_at);
        let latency = self.mean_latency.unwrap_or(Duration::MAX).max(silence);
        if self.last_sent_at == now { latency / 2 } else { latency }
    }

    /// Returns the number of the request.
    fn push_request(&mut self, now: Duration, timeline: TimelineId) -> u16 {
        let number = self.first_number.wrapping_add(self.requests.len() as u16);
        self.requests.push_back(Request { timeline, sent_at: now, is_answered: false });
        self.last_sent_at = now;
        number
    }

    fn finish_request(&mut self, now: Duration, index: usize) {
        let Some(request) = self.requests.get_mut(index).filter(|request| !request.is_answered) else { return };
        request.is_answered = true;
        let (sample, mean) = (now - request.sent_at, self.mean_latency.unwrap_or(now - request.sent_at));
        self.latency_total = (self.latency_total.0 + sample, self.latency_total.1 + 1);
        self.mean_latency = Some((mean * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR);
        self.skip_answered_requests();
    }

    fn skip_answered_requests(&mut self) {
        while self.requests.get(self.hedge_index).is_some_and(|request| request.is_answered) {
            self.hedge_index += 1;
        }
        while self.requests.pop_front_if(|request| request.is_answered).is_some() {
            (self.first_number, self.hedge_index) = (self.first_number.wrapping_add(1), self.hedge_index - 1);
        }
    }
}

#[derive(Default)]
pub(crate) struct Followers {
    nodes: FxHashMap<NodeId, Follower>,
    /// The record and the number of each request to this node.
    own_syncs: VecDeque<(LogSequence, u16)>,
}

impl Followers {
    /// Registers a request of `timeline` with at least `required_count` of `candidates`.
    pub fn choose_recipients(
        &mut self,
        config: &Config,
        now: Duration,
        timeline: TimelineId,
        candidates: impl Iterator<Item = ReplicaId>,
        required_count: usize,
    ) -> Choice {
        let mut ranked: SmallVec<[_; 4]> =
            candidates.map(|id| (self.nodes.entry(id.node).or_default().estimate_cost(now), id)).collect();
        ranked.sort_by_key(|(cost, _)| *cost);
        let register_request = |(rank, (_, id)): (usize, (Duration, ReplicaId))| {
            let follower = self.nodes.get_mut(&id.node).expect("each candidate was just inserted");
            let is_sample_due =
                follower.mean_latency.is_none() || now - follower.last_sent_at >= config.follower_sample_interval;
            if rank >= required_count && !is_sample_due {
                return (id, Delivery::Deferrable);
            }
            (id, Delivery::Awaited { number: follower.push_request(now, timeline) })
        };
        ranked.into_iter().enumerate().map(register_request).collect()
    }

    /// Returns the expected latency of a request to `node`, as [`Self::choose_recipients`] ranks it.
    pub fn estimate_cost(&self, now: Duration, node: NodeId) -> Duration {
        self.nodes.get(&node).map_or(Duration::MAX, |follower| follower.estimate_cost(now))
    }

    /// Registers the leader's own sync as a request to its node, if the followers of `choice` are no majority without it.
    pub fn await_own_sync(
        &mut self,
        config: &Config,
        now: Duration,
        timeline: TimelineId,
        choice: &Choice,
        sequence: LogSequence,
    ) {
        if choice.iter().all(|(_, delivery)| *delivery != Delivery::Deferrable) {
            return;
        }
        let parallel_latency = self.nodes[&choice[0].0.node].mean_latency.unwrap_or_default();
        let disk = self.nodes.entry(config.node).or_default();
        disk.parallel_latency = parallel_latency;
        self.own_syncs.push_back((sequence, disk.push_request(now, timeline)));
    }

    pub fn record_own_sync(&mut self, config: &Config, now: Duration, durable_sequence: LogSequence) {
        while let Some((_, number)) = self.own_syncs.pop_front_if(|(sequence, _)| *sequence <= durable_sequence) {
            self.record_reply(now, config.node, number);
        }
    }

    pub fn record_reply(&mut self, now: Duration, node: NodeId, number: u16) {
        if let Some(follower) = self.nodes.get_mut(&node) {
            follower.finish_request(now, number.wrapping_sub(follower.first_number).into());
        }
    }

    /// Returns the mean latency of the requests that were answered since the last call.
    pub fn take_mean_latency(&mut self) -> Option<Duration> {
        let totals = self.nodes.values_mut().map(|follower| std::mem::take(&mut follower.latency_total));
        let (sum, count) = totals.fold((Duration::ZERO, 0), |total, (sum, count)| (total.0 + sum, total.1 + count));
        sum.checked_div(count)
    }

    pub fn get_hedge_deadline(&self) -> Option<Duration> {
        self.nodes.values().filter_map(Follower::get_hedge_deadline).min()
    }

    /// Returns the timeline and the recipient of each request that has become late.
    pub fn take_late_requests(&mut self, now: Duration) -> Vec<(TimelineId, NodeId)> {
        let mut late_requests = Vec::new();
        for (&node, follower) in &mut self.nodes {
            while follower.get_hedge_deadline().is_some_and(|deadline| deadline <= now) {
                late_requests.push((follower.requests[follower.hedge_index].timeline, node));
                follower.hedge_index += 1;
                follower.skip_answered_requests();
            }
        }
        late_requests
    }

    /// Counts the requests that are older than `timeout` as answered now, and forgets followers that are idle for as long.
    pub fn expire_requests(&mut self, now: Duration, timeout: Duration) {
        self.nodes.retain(|_, follower| {
            while follower.requests.front().is_some_and(|oldest| oldest.sent_at + timeout <= now) {
                follower.finish_request(now, 0);
            }
            now < follower.last_sent_at + timeout
        });
    }
}
