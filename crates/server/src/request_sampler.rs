//! Samples the durations of calls and queries, at a cost that does not grow with the request rate.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use vatline_model::{
    ConnectionId,
    admin::server::DurationHistogram,
    client::{Request, RequestBody, Response, ResponseBody},
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_OPEN_SAMPLES: usize = 16_384;
const BUCKET_BOUNDS_SECONDS: [f64; 14] =
    [0.0005, 0.001, 0.002, 0.004, 0.008, 0.015, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

pub struct RequestSampler {
    /// The arrival times of the sampled requests, by connection and request id.
    open_samples: FxHashMap<(ConnectionId, u64), Instant>,
    next_sample_at: Instant,
    histogram: DurationHistogram,
}

impl RequestSampler {
    pub fn new() -> Self {
        let buckets = BUCKET_BOUNDS_SECONDS.map(|bound| (bound, 0)).to_vec();
        let histogram = DurationHistogram { buckets, ..DurationHistogram::default() };
        Self { open_samples: FxHashMap::default(), next_sample_at: Instant::now(), histogram }
    }

    pub fn record_request(&mut self, now: Instant, connection: ConnectionId, request: &Request) {
        if now >= self.next_sample_at
            && matches!(request.body, RequestBody::Call(_) | RequestBody::TimedCall { .. } | RequestBody::Query { .. })
            && self.open_samples.len() < MAX_OPEN_SAMPLES
        {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            self.open_samples.insert((connection, request.request_id), now);
        }
    }

    /// Counts only requests that were executed, so that redirects and refusals do not hide slow commits.
    pub fn record_response(&mut self, connection: ConnectionId, response: &Response) {
        use ResponseBody::{Aborted, Committed, QueryResult};
        if let Some(arrived_at) = self.open_samples.remove(&(connection, response.request_id))
            && matches!(response.body, Committed { .. } | Aborted { .. } | QueryResult(_))
        {
            let seconds = arrived_at.elapsed().as_secs_f64();
            self.histogram.sample_count += 1;
            self.histogram.sum_seconds += seconds;
            self.histogram.buckets.iter_mut().for_each(|(bound, count)| *count += u64::from(seconds <= *bound));
        }
    }

    pub fn get_histogram(&self) -> &DurationHistogram {
        &self.histogram
    }
}
