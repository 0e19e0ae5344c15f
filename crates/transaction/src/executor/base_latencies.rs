//! Tells the latency of a link from that of a queue: the lowest recent latency includes the least queueing.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

/// An older minimum is replaced, because the timeline's leader may have moved.
const MAX_REPLY_SAMPLE_AGE: Duration = Duration::from_secs(5);
const MAX_ROUND_TRIP_SAMPLE_AGE: Duration = Duration::from_secs(60);
/// A reply is delayed if it takes this much longer than its link needs.
const MIN_REPLY_DELAY: Duration = Duration::from_millis(25);
/// A timeline is congested if all of its replies are delayed for this long. Those that wait for one lock arrive together.
const MIN_STANDING_QUEUE_AGE: Duration = Duration::from_millis(200);
/// Smaller windows drain the queue although the overload lasts, so the timeline stays congested for this long.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct MinLatency {
    latency: Duration,
    expires_at: Duration,
}

impl MinLatency {
    fn record_sample(&mut self, now: Duration, latency: Duration, max_age: Duration) {
        if latency < self.latency || now >= self.expires_at {
            *self = Self { latency, expires_at: now + max_age };
        }
    }
}

#[derive(Debug, Default)]
struct ReplyHistory {
    minimum: MinLatency,
    /// The arrival of the first reply in the current series of delayed ones.
    delayed_since: Option<Duration>,
    congested_until: Duration,
}

impl ReplyHistory {
    fn estimate_link_latency(&self) -> Duration {
        self.minimum.latency * 5 / 4
    }

    fn record_reply(&mut self, now: Duration, latency: Duration) {
        self.minimum.record_sample(now, latency, MAX_REPLY_SAMPLE_AGE);
        if latency < self.estimate_link_latency() + MIN_REPLY_DELAY {
            self.delayed_since = None;
        } else if now >= *self.delayed_since.get_or_insert(now) + MIN_STANDING_QUEUE_AGE {
            self.congested_until = now + CONGESTION_TIMEOUT;
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct BaseLatencies {
    replies: FxHashMap<TimelineId, ReplyHistory>,
    round_trip: MinLatency,
    next_sweep_at: Duration,
}

impl BaseLatencies {
    pub fn record_reply(&mut self, now: Duration, timeline: TimelineId, latency: Duration) {
        self.replies.entry(timeline).or_default().record_reply(now, latency);
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + MAX_REPLY_SAMPLE_AGE;
            self.replies.retain(|_, history| now < history.minimum.expires_at + MAX_REPLY_SAMPLE_AGE);
        }
    }

    /// `round_trip` is the typical one of the cluster, or zero if it is not measured yet.
    pub fn record_round_trip(&mut self, now: Duration, round_trip: Duration) {
        if !round_trip.is_zero() {
            self.round_trip.record_sample(now, round_trip, MAX_ROUND_TRIP_SAMPLE_AGE);
        }
    }

    pub fn has_sample(&self, timeline: TimelineId) -> bool {
        self.replies.contains_key(&timeline)
    }

    /// Returns true if one of `timelines` has recently had a standing queue.
    pub fn has_congestion(&self, now: Duration, timelines: &[TimelineId]) -> bool {
        timelines.iter().filter_map(|timeline| self.replies.get(timeline)).any(|history| now < history.congested_until)
    }

    /// Returns a latency that a round on `timelines` rarely exceeds without a queue.
    pub fn estimate_round_latency(&self, timelines: &[TimelineId]) -> Duration {
        // A round takes up to three round trips, and waits for the slowest reply. The factors also cover jitter.
        let replies = timelines.iter().filter_map(|timeline| self.replies.get(timeline));
        replies.map(ReplyHistory::estimate_link_latency).fold(self.round_trip.latency * 6, Duration::max)
    }
}
