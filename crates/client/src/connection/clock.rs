//! Estimates a node's clock, in which each copy of a call states its deadline.
//!
//! The estimate is a lower bound while both clocks advance equally. One that is too low costs only time: the node refuses the
//! copy, and the client reads the clock and sends the call again.

use std::time::Duration;

use tokio::time::Instant;
use vatline_model::{
    ErrorCode,
    client::{Call, RequestBody, ResponseBody},
};

use super::{Connection, PendingResponse, State, Status};
use crate::client::encode_timeout;

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct NodeClock {
    origin: Instant,
    /// The node's time at `origin`.
    offset_ms: f64,
    refresh_time: Instant,
    /// The id and the send time of the outstanding [`RequestBody::ReadClock`].
    request: Option<(u64, Instant)>,
}

impl NodeClock {
    pub fn new(time_ms: u64, now: Instant) -> Self {
        Self { origin: now, offset_ms: time_ms as f64, refresh_time: now + REFRESH_INTERVAL, request: None }
    }

    /// The node has read `time_ms` between `send_time` and `now`. So a delayed response does not move the estimate.
    pub fn record_reading(&mut self, time_ms: u64, send_time: Instant, now: Instant) {
        let [min_offset_ms, max_offset_ms] = [now, send_time].map(|time| time_ms as f64 - self.get_elapsed_ms(time));
        self.offset_ms = self.offset_ms.min(max_offset_ms + 1.0).max(min_offset_ms);
        self.refresh_time = now + REFRESH_INTERVAL;
    }

    pub fn observe_response(&mut self, request_id: u64, body: &ResponseBody) {
        match body {
            ResponseBody::Clock(time_ms) => {
                if let Some((_, send_time)) = self.request.take_if(|(id, _)| *id == request_id) {
                    self.record_reading(*time_ms, send_time, Instant::now());
                }
            }
            ResponseBody::Refused(failure) if failure.code == ErrorCode::Timeout => self.refresh_time = self.origin,
            _ => {}
        }
    }

    fn convert_time(&self, time: Instant) -> u64 {
        (self.offset_ms + self.get_elapsed_ms(time)).ceil() as u64
    }

    /// Negative for a `time` before `origin`.
    fn get_elapsed_ms(&self, time: Instant) -> f64 {
        ((time - self.origin).as_secs_f64() - (self.origin - time).as_secs_f64()) * 1000.0
    }
}

impl Connection {
    /// Like [`Self::send_request`], for a call that must not start after `deadline`.
    pub fn send_call(&self, call: Call, now: Instant, deadline: Instant) -> Option<PendingResponse> {
        let mut state = self.state.lock();
        self.refresh_clock(&mut state, now);
        let body = match &state.clock {
            Some(clock) => RequestBody::DeadlineCall { call, deadline_ms: clock.convert_time(deadline) },
            None => RequestBody::TimedCall { call, timeout_ms: encode_timeout(deadline - now) },
        };
        drop(state);
        self.send_request(&body)
    }

    /// Asks for the node's clock if a reading is due.
    pub(super) fn refresh_clock(&self, state: &mut State, now: Instant) {
        let is_due = |clock: &mut NodeClock| now >= clock.refresh_time && clock.request.is_none();
        if state.status == Status::Ready
            && let Some(clock) = state.clock.take_if(is_due)
        {
            drop(self.queue_request(state, &RequestBody::ReadClock));
            state.clock = Some(NodeClock { request: Some((state.next_request_id, now)), ..clock });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_a_delayed_reading_and_follows_a_pause_of_either_clock() {
        let origin = Instant::now();
        let get_time = |time_ms| origin + Duration::from_millis(time_ms);
        let mut clock = NodeClock::new(50_000, origin);
        for (time_ms, send_ms, receive_ms, expected_ms) in
            [(51_000, 1000, 4000, 60_000), (95_000, 5000, 5000, 100_000), (70_000, 6000, 6000, 74_001)]
        {
            clock.record_reading(time_ms, get_time(send_ms), get_time(receive_ms));
            assert_eq!(clock.convert_time(get_time(10_000)), expected_ms);
        }
    }
}
