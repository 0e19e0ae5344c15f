//! The clock in which clients state the deadlines of their calls, so that the time in transit counts.

use std::time::{Duration, Instant};

use vatline_model::{
    ConnectionId, ErrorCode, Failure,
    client::{Request, RequestBody, Response, ResponseBody},
};

use super::{Handler, Transport};
use crate::{clock::get_wall_time, credential::CredentialDigest};

/// Monotonic. It starts at the wall time, so that a deadline for an earlier process of this node also passes.
pub(super) struct DeadlineClock {
    started_at: Instant,
    initial_time: Duration,
}

impl DeadlineClock {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, initial_time: get_wall_time() }
    }

    pub fn get_time_ms(&self, now: Instant) -> u64 {
        (self.initial_time + (now - self.started_at)).as_millis() as u64
    }
}

impl Transport {
    /// Answers a clock request or an expired call. Passes any other request to `handler`, with a timeout in place of a deadline.
    pub(super) fn dispatch_request(
        &mut self,
        connection: ConnectionId,
        operator: Option<CredentialDigest>,
        Request { request_id, body }: Request,
        handler: &mut impl Handler,
    ) {
        let time_ms = self.deadline_clock.get_time_ms(self.now);
        let body = match body {
            RequestBody::ReadClock => {
                // `self.now` can precede the arrival of the request.
                let body = ResponseBody::Clock(self.deadline_clock.get_time_ms(Instant::now()));
                return self.send_response(connection, &Response { request_id, body });
            }
            RequestBody::DeadlineCall { deadline_ms, .. } if time_ms > deadline_ms => {
                let message = format!("the call arrived delay_ms={} after its timeout", time_ms - deadline_ms);
                let body = ResponseBody::Refused(Failure::new(ErrorCode::Timeout, message));
                return self.send_response(connection, &Response { request_id, body });
            }
            RequestBody::DeadlineCall { call, deadline_ms } => {
                let timeout_ms = u32::try_from(deadline_ms - time_ms).unwrap_or(u32::MAX).max(1);
                RequestBody::TimedCall { call, timeout_ms }
            }
            body => body,
        };
        handler.handle_request(self.now, connection, operator, Request { request_id, body });
    }
}
