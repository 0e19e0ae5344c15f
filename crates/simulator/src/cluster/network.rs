//! Decides when, and how often, a frame arrives.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};
use rustc_hash::{FxHashMap, FxHashSet};
use vatline_model::NodeId;

use crate::draw_duration;

/// Longer than every retention period of the commit protocol, so that a late frame can arrive after cleanup.
const MAX_LATE_DELAY: Duration = Duration::from_secs(30);

/// The probabilities with which a frame deviates from reliable, ordered delivery.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub loss: f64,
    pub duplication: f64,
    pub lateness: f64,
}

pub struct Network {
    pub noise: Noise,
    /// The frame with this number (see [`Self::frame_count`]) arrives as late as any can.
    pub late_frame_number: Option<u64>,
    /// While false, every trip takes exactly the mean latency.
    pub has_jitter: bool,
    frame_count: u64,
    latency: Duration,
    /// Directed, so that a partition can be partial and one-way.
    blocked_links: FxHashSet<(NodeId, NodeId)>,
    last_arrivals: FxHashMap<(NodeId, NodeId), Duration>,
}

impl Network {
    pub(super) fn new(latency: Duration) -> Self {
        Self {
            noise: Noise::default(),
            late_frame_number: None,
            has_jitter: true,
            frame_count: 0,
            latency,
            blocked_links: FxHashSet::default(),
            last_arrivals: FxHashMap::default(),
        }
    }

    /// Drops the frames from `sender` to `receiver`. The other direction is not affected.
    pub fn block_link(&mut self, sender: NodeId, receiver: NodeId) {
        self.blocked_links.insert((sender, receiver));
    }

    pub fn unblock_link(&mut self, sender: NodeId, receiver: NodeId) {
        self.blocked_links.remove(&(sender, receiver));
    }

    /// Returns the number of frames that have been sent, which is also the number of the last one.
    pub fn frame_count(&self) -> u64 {
        self.frame_count
    }

    pub fn heal(&mut self) {
        self.noise = Noise::default();
        self.blocked_links.clear();
    }

    pub(super) fn is_blocked(&self, sender: NodeId, receiver: NodeId) -> bool {
        sender.host() != receiver.host() && self.blocked_links.contains(&(sender.host(), receiver.host()))
    }

    pub(super) fn draw_latency(&self, rng: &mut SmallRng) -> Duration {
        if self.has_jitter { self.latency.mul_f64(rng.random_range(0.5..1.5)) } else { self.latency }
    }

    /// Returns the arrival times of the frame and of its duplicate.
    pub(super) fn draw_arrivals(
        &mut self,
        rng: &mut SmallRng,
        now: Duration,
        sender: NodeId,
        receiver: NodeId,
    ) -> [Option<Duration>; 2] {
        self.frame_count += 1;
        if self.late_frame_number == Some(self.frame_count) {
            return [Some(now + MAX_LATE_DELAY), None];
        }
        if self.is_blocked(sender, receiver) || rng.random_bool(self.noise.loss) {
            return [None, None];
        }
        let draw_late_arrival = |rng: &mut SmallRng| now + draw_duration(rng, self.latency, MAX_LATE_DELAY);
        let duplicate = rng.random_bool(self.noise.duplication).then(|| draw_late_arrival(rng));
        if rng.random_bool(self.noise.lateness) {
            return [Some(draw_late_arrival(rng)), duplicate];
        }
        let arrival = now + self.draw_latency(rng);
        let last_arrival = self.last_arrivals.entry((sender, receiver)).or_default();
        *last_arrival = arrival.max(*last_arrival);
        [Some(*last_arrival), duplicate]
    }
}
