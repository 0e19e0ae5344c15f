//! Times a sample of the requests of one connection.

use std::time::Instant;

use rustc_hash::FxHashMap;
use vatline_model::admin::stage_times::{Stage, StageTimes};

const SAMPLE_PERIOD: u64 = 16;

#[derive(Default)]
pub(super) struct RequestSampler {
    pub stage_times: StageTimes,
    unsent_queue_times: Vec<Instant>,
    /// By request id.
    unanswered_queue_times: FxHashMap<u64, Instant>,
}

impl RequestSampler {
    pub fn record_request(&mut self, request_id: u64) {
        if request_id.is_multiple_of(SAMPLE_PERIOD) {
            let now = Instant::now();
            self.unsent_queue_times.push(now);
            self.unanswered_queue_times.insert(request_id, now);
        }
    }

    pub fn record_write(&mut self, now: Instant) {
        for queued_at in self.unsent_queue_times.drain(..) {
            self.stage_times[Stage::ClientQueue].record_items(1, now - queued_at);
        }
    }

    /// Only the response to a call or a query `is_counted`, because other requests can be held for long.
    pub fn record_response(&mut self, request_id: u64, is_counted: bool) {
        if request_id.is_multiple_of(SAMPLE_PERIOD)
            && let Some(queued_at) = self.unanswered_queue_times.remove(&request_id).filter(|_| is_counted)
        {
            let totals = &vatline_link::experiment::ROUND_TRIPS;
            totals[0].fetch_add(queued_at.elapsed().as_micros() as u64, std::sync::atomic::Ordering::Relaxed);
            totals[1].fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            self.stage_times[Stage::ClientRoundTrip].record_items(1, queued_at.elapsed());
        }
    }

    pub fn discard_requests(&mut self) {
        (self.unsent_queue_times, self.unanswered_queue_times) = Default::default();
    }
}
