//! One session with numbered calls and the Rust client's retry budget. A request has one outstanding copy at most.

use std::{
    collections::BTreeMap,
    mem,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use vatline_bench::schedule::{ANSWER_TIMEOUT, Reply, ScheduledRequest};
use vatline_client::{BudgetKey, Error, RetryBudget};
use vatline_model::{
    Failure, NodeId, SessionId, TimelineId, TransactionId,
    client::{Call, CallKind, Request, RequestBody, Response, ResponseBody},
};
use vatline_value::Value;

use crate::{cluster::Cluster, queue::EventQueue};

const SESSION: SessionId = SessionId([1; 16]);
const QUERY_TIMEOUT_MS: u32 = 10_000;
/// The number of redirects of a request that are followed without a delay.
const IMMEDIATE_REDIRECT_COUNT: u32 = 2;
const RESEND_DELAY: Duration = Duration::from_millis(40);

struct PendingRequest {
    scheduled: ScheduledRequest,
    body: RequestBody,
    retry_count: u32,
    redirect_count: u32,
    /// Whether a copy was interrupted or lost, so that a refusal does not prove that the call has no effect.
    may_be_proposed: bool,
}

/// The state of the session in one timeline.
#[derive(Default)]
struct CallNumbers {
    next_number: u64,
    /// The numbers of refused calls, which are used again.
    released: Vec<u64>,
    unacknowledged: Vec<u64>,
}

pub(super) struct Client {
    /// The replicas of each timeline, with the preferred leader first.
    pub placement: Vec<Vec<NodeId>>,
    pub schedule_start: Duration,
    leaders: BTreeMap<TimelineId, NodeId>,
    numbers: BTreeMap<TimelineId, CallNumbers>,
    /// The next three identify a request by its index here.
    replies: Vec<Option<Reply>>,
    pending: BTreeMap<usize, PendingRequest>,
    send_timers: EventQueue<usize>,
    /// By request id.
    outstanding: BTreeMap<u64, (usize, NodeId)>,
    next_request_id: u64,
    retry_budget: RetryBudget,
    /// Simulated time 0, for `retry_budget`, which uses only differences.
    clock_origin: Instant,
}

impl Client {
    pub fn new() -> Self {
        Self {
            placement: Vec::new(),
            schedule_start: Duration::ZERO,
            leaders: BTreeMap::new(),
            numbers: BTreeMap::new(),
            replies: Vec::new(),
            pending: BTreeMap::new(),
            send_timers: EventQueue::new(),
            outstanding: BTreeMap::new(),
            next_request_id: 0,
            retry_budget: RetryBudget::default(),
            clock_origin: Instant::now(),
        }
    }

    pub fn submit_request(&mut self, scheduled: ScheduledRequest) -> Result<()> {
        let (index, body) = (self.replies.len(), self.create_body(&scheduled)?);
        self.replies.push(None);
        self.send_timers.push(self.schedule_start + scheduled.send_time, index);
        let request = PendingRequest { scheduled, body, retry_count: 0, redirect_count: 0, may_be_proposed: false };
        self.pending.insert(index, request);
        Ok(())
    }

    /// Returns `None` while a request is pending.
    pub fn take_replies(&mut self) -> Option<Vec<Reply>> {
        self.pending.is_empty().then(|| self.replies.drain(..).flatten().collect())
    }

    pub fn get_route(&self, timeline: TimelineId) -> NodeId {
        let get_preferred_leader = || self.placement.get(timeline.0 as usize)?.first();
        self.leaders.get(&timeline).or_else(get_preferred_leader).copied().unwrap_or(NodeId(1))
    }

    pub fn get_next_timer(&self) -> Duration {
        self.send_timers.get_next_time().min(self.get_answer_deadline())
    }

    pub fn handle_timers(&mut self, cluster: &mut Cluster) -> Result<()> {
        let (now, pending_count) = (cluster.time(), self.pending.len());
        ensure!(now < self.get_answer_deadline(), "no answer within {ANSWER_TIMEOUT:?}: pending_count={pending_count}");
        while let Some((_, index)) = self.send_timers.pop_until(now) {
            let (timeline, request) = (self.get_timeline(index), &self.pending[&index]);
            let (node, method) = (self.get_route(timeline), request.scheduled.request.method);
            let key = BudgetKey { timeline, method, may_be_repeat: false, find_leader: &|_| Some(node) };
            if !request.may_be_proposed
                && let Err(Error::Refused(failure)) = self.retry_budget.acquire_token(self.clock_origin + now, &key)
            {
                self.handle_refusal(now, index, failure);
                continue;
            }
            let request_id = self.next_request_id;
            self.next_request_id += 1;
            if cluster.send_request(node, false, Request { request_id, body: self.pending[&index].body.clone() }) {
                self.outstanding.insert(request_id, (index, node));
            } else {
                self.redirect_request(now, index, node, None);
            }
        }
        Ok(())
    }

    pub fn handle_disconnect(&mut self, now: Duration, node: NodeId) {
        let lost_copies: Vec<_> = self.outstanding.extract_if(.., |_, (_, receiver)| *receiver == node).collect();
        for (_, (index, _)) in lost_copies {
            self.get_request(index).may_be_proposed = true;
            self.redirect_request(now, index, node, None);
        }
    }

    pub fn handle_response(&mut self, now: Duration, Response { request_id, body }: Response) -> Result<()> {
        let Some((index, node)) = self.outstanding.remove(&request_id) else { return Ok(()) };
        if let ResponseBody::Committed { is_retained: true, .. } | ResponseBody::Aborted { is_retained: true, .. } =
            body
        {
            self.return_number(index, |numbers| &mut numbers.unacknowledged);
        }
        self.update_retry_budget(now, index, &body);
        let request = self.get_request(index);
        request.may_be_proposed |= matches!(body, ResponseBody::Interrupted { .. });
        match body {
            ResponseBody::NotLeader { leader } | ResponseBody::Interrupted { leader } => {
                self.redirect_request(now, index, node, leader);
            }
            ResponseBody::Committed { result: Some(result), .. } | ResponseBody::QueryResult(result) => {
                self.finish_request(now, index, Ok(Value::decode(&result)?));
            }
            ResponseBody::Refused(_) if request.may_be_proposed => self.send_timers.push(now + RESEND_DELAY, index),
            ResponseBody::Refused(failure) => self.handle_refusal(now, index, failure),
            ResponseBody::Aborted { failure, .. } if self.schedule_retry(now, index, &failure) => {
                // An abort is final for its id, so the retry is a new call.
                let request = self.pending.remove(&index).expect("the request is pending");
                let body = self.create_body(&request.scheduled)?;
                self.pending.insert(index, PendingRequest { body, may_be_proposed: false, ..request });
            }
            ResponseBody::Aborted { failure, .. } => self.finish_request(now, index, Err(failure)),
            body => bail!("method={} got response={body:?}", self.pending[&index].scheduled.request.method),
        }
        Ok(())
    }

    fn update_retry_budget(&self, now: Duration, index: usize, body: &ResponseBody) {
        let request = &self.pending[&index];
        let error = match body {
            ResponseBody::Refused(failure) if !request.may_be_proposed => Some(Error::Refused(failure.clone())),
            ResponseBody::Refused(_) | ResponseBody::NotLeader { .. } | ResponseBody::Interrupted { .. } => return,
            _ => None,
        };
        let (timeline, method) = (self.get_timeline(index), request.scheduled.request.method);
        let node = self.get_route(timeline);
        let key = BudgetKey { timeline, method, may_be_repeat: false, find_leader: &|_| Some(node) };
        self.retry_budget.record_result(self.clock_origin + now, &key, error.as_ref());
    }

    fn handle_refusal(&mut self, now: Duration, index: usize, failure: Failure) {
        if !self.schedule_retry(now, index, &failure) {
            self.return_number(index, |numbers| &mut numbers.released);
            self.return_acknowledgements(index);
            self.finish_request(now, index, Err(failure));
        }
    }

    fn create_body(&mut self, ScheduledRequest { request, .. }: &ScheduledRequest) -> Result<RequestBody> {
        let (target, method, arguments) =
            (request.target, request.method.into(), Value::encode_array(&request.arguments)?);
        if request.is_query {
            return Ok(RequestBody::Query { target, method, arguments, timeout_ms: QUERY_TIMEOUT_MS });
        }
        let CallNumbers { next_number, released, unacknowledged } =
            self.numbers.entry(target.reference.timeline).or_default();
        let number = released.pop().unwrap_or_else(|| mem::replace(next_number, *next_number + 1));
        let (id, acknowledged) = (TransactionId::Numbered { session: SESSION, number }, mem::take(unacknowledged));
        Ok(RequestBody::Call(Call { kind: CallKind::Acknowledging, id, target, method, arguments, acknowledged }))
    }

    /// Adds the number of a call to the list that `select_list` returns.
    fn return_number(&mut self, index: usize, select_list: fn(&mut CallNumbers) -> &mut Vec<u64>) {
        if let RequestBody::Call(Call { id: TransactionId::Numbered { number, .. }, .. }) = self.pending[&index].body {
            select_list(self.numbers.entry(self.get_timeline(index)).or_default()).push(number);
        }
    }

    /// Leaves the acknowledgements of a refused call to the next call.
    fn return_acknowledgements(&mut self, index: usize) {
        if let RequestBody::Call(call) = &self.pending[&index].body {
            self.numbers.entry(call.target.reference.timeline).or_default().unacknowledged.extend(&call.acknowledged);
        }
    }

    /// Sends the request to `leader`, or else to the replica after `node`.
    fn redirect_request(&mut self, now: Duration, index: usize, node: NodeId, leader: Option<NodeId>) {
        let timeline = self.get_timeline(index);
        let replicas = self.placement.get(timeline.0 as usize).map_or(&[][..], Vec::as_slice);
        let next_replica = replicas.iter().skip_while(|&&replica| replica != node).nth(1).or(replicas.first());
        if self.get_route(timeline) == node {
            self.leaders.insert(timeline, leader.or(next_replica.copied()).unwrap_or(node));
        }
        let request = self.get_request(index);
        request.redirect_count += 1;
        let delay = if request.redirect_count <= IMMEDIATE_REDIRECT_COUNT { Duration::ZERO } else { RESEND_DELAY };
        self.send_timers.push(now + delay, index);
    }

    /// Returns false if `failure` is the request's reply.
    fn schedule_retry(&mut self, now: Duration, index: usize, failure: &Failure) -> bool {
        let (start, request) = (self.schedule_start, self.get_request(index));
        let retry_time = request.scheduled.get_retry_time(failure, now - start, request.retry_count);
        request.retry_count += 1;
        retry_time.inspect(|&time| self.send_timers.push(start + time, index)).is_some()
    }

    fn finish_request(&mut self, now: Duration, index: usize, result: Result<Value, Failure>) {
        self.pending.remove(&index);
        self.replies[index] = Some(Reply { time: now - self.schedule_start, result });
    }

    fn get_answer_deadline(&self) -> Duration {
        let oldest = self.pending.first_key_value();
        oldest.map_or(Duration::MAX, |(_, request)| self.schedule_start + request.scheduled.send_time + ANSWER_TIMEOUT)
    }

    fn get_request(&mut self, index: usize) -> &mut PendingRequest {
        self.pending.get_mut(&index).expect("the request is pending")
    }

    fn get_timeline(&self, index: usize) -> TimelineId {
        self.pending[&index].scheduled.request.target.reference.timeline
    }
}
