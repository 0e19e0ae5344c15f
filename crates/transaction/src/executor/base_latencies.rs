//! Tells the latency of a link from that of a queue: the lowest recent latency includes the least queueing.

use std::time::Duration;

use rustc_hash::FxHashMap;
use vatline_model::TimelineId;

/// An older minimum is replaced, because the timeline's leader may have moved.
const MAX_REPLY_SAMPLE_AGE: Duration = Duration::from_secs(5);
const MAX_ROUND_TRIP_SAMPLE_AGE: Duration = Duration::from_secs(60);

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
pub(super) struct BaseLatencies {
    replies: FxHashMap<TimelineId, MinLatency>,
    round_trip: MinLatency,
    next_sweep_at: Duration,
}

impl BaseLatencies {
    pub fn record_reply(&mut self, now: Duration, timeline: TimelineId, latency: Duration) {
        self.replies.entry(timeline).or_default().record_sample(now, latency, MAX_REPLY_SAMPLE_AGE);
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + MAX_REPLY_SAMPLE_AGE;
            self.replies.retain(|_, minimum| now < minimum.expires_at + MAX_REPLY_SAMPLE_AGE);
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

    /// Returns a latency that a round on `timelines` rarely exceeds without a queue.
    pub fn estimate_round_latency(&self, timelines: &[TimelineId]) -> Duration {
        // A round takes up to three round trips, and waits for the slowest reply. The factors also cover jitter.
        let replies = timelines.iter().filter_map(|timeline| self.replies.get(timeline));
        replies.map(|minimum| minimum.latency * 5 / 4).fold(self.round_trip.latency * 6, Duration::max)
    }
}
