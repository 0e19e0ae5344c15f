//! Requests with fixed send times, and the interface through which a real or a simulated cluster runs them.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use vatline_client::{ErrorCode, Failure, TimelineId, Token, Value};

use crate::{
    cluster::RETRY_TIMEOUT,
    driver::{MAX_RETRY_DELAY, MIN_RETRY_DELAY},
};
pub use crate::{cluster::compile_application, driver::Request};

/// A request that has neither an outcome nor a refusal this long after its send time fails the run.
pub const ANSWER_TIMEOUT: Duration = RETRY_TIMEOUT;
const SETUP_REQUEST_INTERVAL: Duration = Duration::from_millis(2);

pub struct ScheduledRequest {
    /// From the start of the schedule.
    pub send_time: Duration,
    /// For how long after `send_time` a transient failure is retried.
    pub retry_timeout: Duration,
    pub request: Request,
}

impl ScheduledRequest {
    /// Returns when to send the request again after `failure` at `now`, or `None` if the failure is its reply.
    pub fn get_retry_time(&self, failure: &Failure, now: Duration, retry_count: u32) -> Option<Duration> {
        let retry_time = now + MIN_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(retry_count)).min(MAX_RETRY_DELAY);
        (is_transient(failure.code) && retry_time <= self.send_time + self.retry_timeout).then_some(retry_time)
    }
}

/// Returns true for an error that says nothing about the application's state.
pub fn is_transient(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::TimelineUnavailable | ErrorCode::Overloaded | ErrorCode::Timeout)
}

pub struct Reply {
    /// From the start of the schedule.
    pub time: Duration,
    /// A request that failed had no effect.
    pub result: Result<Value, Failure>,
}

/// Totals over all nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    /// Frames between nodes.
    pub frame_count: u64,
    /// Proposed log entries.
    pub entry_count: u64,
    pub attempt_count: u64,
    pub execution_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaderFault {
    Kill,
    Pause,
}

/// A fault, relative to one timeline.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Two nodes without a replica of it are down.
    Outage,
    Leader(LeaderFault),
}

pub trait ScheduleRunner {
    /// Deploys `sources`, which are pairs of a path and TypeScript with the entry module first. Returns the root object.
    fn deploy_sources(&mut self, sources: &[(&str, &str)]) -> Result<Token>;

    /// Sends `requests`, which are ordered by send time, in an open loop. Returns their replies in the same order.
    fn run_schedule(&mut self, requests: &mut dyn Iterator<Item = ScheduledRequest>) -> Result<Vec<Reply>>;

    fn count_traffic(&mut self) -> Result<Traffic>;

    /// Injects `fault` for `period` of the next schedule.
    fn schedule_fault(&mut self, fault: Fault, timeline: TimelineId, period: Range<Duration>) -> Result<()>;

    /// Returns the results of requests that are not measured and must succeed.
    fn run_requests(&mut self, requests: Vec<Request>) -> Result<Vec<Value>> {
        let methods: Vec<_> = requests.iter().map(|request| request.method).collect();
        let mut schedule = (0..).zip(requests).map(|(index, request)| ScheduledRequest {
            send_time: SETUP_REQUEST_INTERVAL * index,
            retry_timeout: ANSWER_TIMEOUT,
            request,
        });
        let replies = self.run_schedule(&mut schedule)?.into_iter().zip(methods);
        replies.map(|(reply, method)| reply.result.with_context(|| format!("method={method} failed"))).collect()
    }
}
