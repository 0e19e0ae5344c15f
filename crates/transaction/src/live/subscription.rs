//! The requests for one query, which share its executions. It executes only while a request waits.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use smallvec::SmallVec;
use vatline_model::{
    InvocationKind, Reference, TimelineId, Timestamp,
    client::{MAX_WATCH_HOLD_TIME, ResponseBody, ResultDigest},
};
use vatline_value::ClusterKey;

use super::{Answers, ExecutionId, Registration, WatchRequest, build_memory_refusal, messages::SessionId};
use crate::{
    Requester,
    cells::{Digest, Footprints},
    context::Context,
    executor::{Executor, Target},
    wire::Request,
};

/// The shortest time between the starts of two executions.
const MIN_EXECUTION_INTERVAL: Duration = Duration::from_millis(25);
/// That time is at least this much for each answer, so that the watchers of one query take a bounded share of the node.
const INTERVAL_PER_ANSWER: Duration = Duration::from_micros(8);
/// Follows an execution that was refused, unless the refusal has a longer hint.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// With its entries in the node's maps.
const SUBSCRIPTION_BYTES: usize = 512;

/// What an execution carries through the executor.
#[derive(Debug)]
pub(crate) struct LiveExecution {
    pub id: ExecutionId,
    /// The snapshot of its result.
    pub timestamp: Timestamp,
    pub reads: Footprints,
    /// Those of its result.
    pub inputs: AmbientInputs,
    /// It only recomputes the last result for late readers. New inputs would outdate the digests of the others.
    pub is_replay: bool,
}

/// What determines `Date.now()` and `Math.random()` in an execution.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AmbientInputs {
    pub wall_time_ms: u64,
    pub seed: [u8; 16],
}

struct Waiter {
    requester: Requester,
    known_digest: Option<ResultDigest>,
}

pub(super) struct Subscription {
    target: Reference,
    method: String,
    arguments: Bytes,
    timeout: Duration,
    token_key: Arc<ClusterKey>,
    /// It has found no room, so it holds no request and ends with its execution.
    is_polled: bool,
    /// That of the last execution that has started.
    pub execution_number: u64,
    /// Set while that execution runs.
    started_at: Option<Duration>,
    /// Those of the last result.
    inputs: AmbientInputs,
    /// That of the last result.
    digest: Option<ResultDigest>,
    /// Another execution may have a different result.
    is_stale: bool,
    /// The requests that have `digest`. They precede the running execution.
    held: Vec<Requester>,
    /// The other requests that precede the running execution.
    included: Vec<Waiter>,
    /// The requests that only a later execution can answer.
    queued: Vec<Waiter>,
    /// The timelines that have yet to confirm their registrations, in ascending order.
    unconfirmed_timelines: SmallVec<[TimelineId; 4]>,
    registration_deadline: Duration,
    sessions: SmallVec<[SessionId; 1]>,
    next_start_at: Duration,
    expires_at: Duration,
}

impl Subscription {
    /// Without a `lifetime`, it is polled.
    pub fn new(request: &WatchRequest, token_key: Arc<ClusterKey>, now: Duration, lifetime: Option<Duration>) -> Self {
        Self {
            target: request.target,
            method: request.method.clone(),
            arguments: request.arguments.clone(),
            timeout: request.timeout,
            token_key,
            is_polled: lifetime.is_none(),
            execution_number: 0,
            started_at: None,
            inputs: AmbientInputs::default(),
            digest: None,
            is_stale: true,
            held: Vec::new(),
            included: Vec::new(),
            queued: Vec::new(),
            unconfirmed_timelines: SmallVec::new(),
            registration_deadline: now,
            sessions: SmallVec::new(),
            next_start_at: now,
            expires_at: now + lifetime.unwrap_or(MAX_WATCH_HOLD_TIME),
        }
    }

    pub fn add_request(&mut self, now: Duration, requester: Requester, request: &WatchRequest) {
        self.update_start_time(now);
        self.timeout = self.timeout.max(request.timeout);
        if self.started_at.is_none() && self.digest.is_some() && request.known_digest == self.digest {
            self.held.push(requester);
        } else {
            self.queued.push(Waiter { requester, known_digest: request.known_digest });
        }
    }

    pub fn invalidate_result(&mut self, now: Duration) {
        self.update_start_time(now);
        self.is_stale = true;
        self.forget_registrations();
    }

    pub fn confirm_registration(&mut self, execution_number: u64, timeline: TimelineId, session: SessionId) {
        if execution_number == self.execution_number
            && let Ok(index) = self.unconfirmed_timelines.binary_search(&timeline)
        {
            self.unconfirmed_timelines.remove(index);
            if !self.sessions.contains(&session) {
                self.sessions.push(session);
            }
        }
    }

    /// Returns when [`Self::handle_deadline`] is due.
    pub fn get_deadline(&self) -> Duration {
        let start = self.needs_execution().then_some(self.next_start_at);
        let registration = (!self.unconfirmed_timelines.is_empty()).then_some(self.registration_deadline);
        start.into_iter().chain(registration).fold(self.expires_at, Duration::min)
    }

    /// An execution that it starts gets `id`. Returns false if the subscription has ended.
    pub fn handle_deadline(
        &mut self,
        executor: &mut Executor,
        context: &mut Context,
        id: ExecutionId,
        answers: &mut Answers,
    ) -> bool {
        let now = context.host.now.monotonic;
        if now >= self.expires_at {
            answers.extend(self.held.drain(..).map(|requester| (requester, ResponseBody::Done)));
            if self.get_request_count() == 0 {
                return false;
            }
            self.expires_at = now + MAX_WATCH_HOLD_TIME;
            self.invalidate_result(now);
        }
        if now >= self.registration_deadline && !self.unconfirmed_timelines.is_empty() {
            self.invalidate_result(now);
        }
        if now >= self.next_start_at && self.needs_execution() {
            let has_value = |waiter: &Waiter| waiter.known_digest.is_some_and(|known| known != ResultDigest::UNKNOWN);
            let replayed_inputs = (!self.is_stale && self.queued.iter().all(has_value)).then_some(self.inputs);
            (self.execution_number, self.started_at, self.is_stale) = (id.number, Some(now), false);
            self.included = mem::take(&mut self.queued);
            self.forget_registrations();
            let (method, arguments) = (self.method.clone(), self.arguments.clone());
            let target = Target { kind: InvocationKind::Query, reference: self.target, method, arguments };
            executor.start_live_query(context, id, target, self.timeout, replayed_inputs);
        }
        true
    }

    pub fn finish_execution(
        &mut self,
        context: &mut Context,
        execution: LiveExecution,
        body: ResponseBody,
        answers: &mut Answers,
    ) {
        let Some(started_at) = self.started_at.take_if(|_| execution.id.number == self.execution_number) else {
            return;
        };
        let (now, earlier_answer_count) = (context.host.now.monotonic, answers.len());
        let mut retry_delay = Duration::ZERO;
        let body = match body {
            ResponseBody::QueryResult(result) => self.token_key.export_value(result).map_or_else(
                |error| ResponseBody::Aborted { failure: error.into(), is_retained: false },
                ResponseBody::QueryResult,
            ),
            body => body,
        };
        let digest = match &body {
            ResponseBody::QueryResult(result) => Some(ResultDigest(Digest::compute([Some(&result[..])]).0)),
            _ => None,
        };
        if execution.is_replay && digest != self.digest {
            // The report of a change may be on its way, and a changed result needs the current time.
            self.queued.append(&mut self.included);
            self.is_stale = true;
        } else if let (Some(digest), ResponseBody::QueryResult(result)) = (digest, &body) {
            self.inputs = execution.inputs;
            self.publish_result(digest, result, answers);
            if !self.is_polled {
                self.register_reads(context, execution);
            }
        } else {
            self.is_stale = true;
            answers.extend(self.included.drain(..).map(|waiter| (waiter.requester, body.clone())));
            match &body {
                ResponseBody::Aborted { .. } => {
                    answers.extend(self.held.drain(..).map(|requester| (requester, body.clone())))
                }
                ResponseBody::Refused(failure) => {
                    retry_delay = RETRY_DELAY.max(failure.get_retry_delay().unwrap_or_default())
                }
                _ => retry_delay = RETRY_DELAY,
            }
        }
        let interval = MIN_EXECUTION_INTERVAL.max(INTERVAL_PER_ANSWER * (answers.len() - earlier_answer_count) as u32);
        self.next_start_at = (started_at + interval).max(now + retry_delay);
        if self.is_polled {
            answers.extend(self.held.drain(..).map(|requester| (requester, build_memory_refusal(context))));
            self.expires_at = started_at + interval;
        }
    }

    pub fn iter_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().copied()
    }

    pub fn into_requesters(self) -> impl Iterator<Item = Requester> {
        self.included.into_iter().chain(self.queued).map(|waiter| waiter.requester).chain(self.held)
    }

    /// Returns the answers that make the clients send their requests again. Only a held request accepts `Done`.
    pub fn into_repeat_answers(self) -> impl Iterator<Item = (Requester, ResponseBody)> {
        let waiters = self.included.into_iter().chain(self.queued);
        let interruptions = waiters.map(|waiter| (waiter.requester, ResponseBody::Interrupted { leader: None }));
        interruptions.chain(self.held.into_iter().map(|requester| (requester, ResponseBody::Done)))
    }

    pub fn get_request_count(&self) -> usize {
        self.held.len() + self.included.len() + self.queued.len()
    }

    pub fn get_byte_count(&self) -> usize {
        SUBSCRIPTION_BYTES + self.method.len() + self.arguments.len() + self.get_request_count() * size_of::<Waiter>()
    }

    fn needs_execution(&self) -> bool {
        self.started_at.is_none() && (!self.queued.is_empty() || (self.is_stale && !self.held.is_empty()))
    }

    /// Precedes whatever can require an execution, so that subscriptions start in the order in which they became due.
    fn update_start_time(&mut self, now: Duration) {
        if !self.needs_execution() {
            self.next_start_at = self.next_start_at.max(now);
        }
    }

    fn forget_registrations(&mut self) {
        self.unconfirmed_timelines.clear();
        self.sessions.clear();
    }

    fn publish_result(&mut self, digest: ResultDigest, result: &Bytes, answers: &mut Answers) {
        let create_answer = |requester| (requester, ResponseBody::WatchResult { digest, result: result.clone() });
        if self.digest.replace(digest) != Some(digest) {
            answers.extend(self.held.drain(..).map(create_answer));
        }
        for waiters in [&mut self.included, &mut self.queued] {
            let current = waiters.extract_if(.., |waiter| waiter.known_digest == Some(digest));
            self.held.extend(current.map(|waiter| waiter.requester));
        }
        answers.extend(mem::take(&mut self.included).into_iter().map(|waiter| create_answer(waiter.requester)));
    }

    fn register_reads(&mut self, context: &mut Context, LiveExecution { id, timestamp, reads, .. }: LiveExecution) {
        self.registration_deadline = context.host.now.monotonic + context.services.timeouts().recovery;
        for (timeline, reads) in reads {
            self.unconfirmed_timelines.push(timeline);
            let registration = Registration { subscriber: context.services.process, execution: id, timestamp, reads };
            context.services.router.send_request(context.host, timeline, Request::Watch(registration.into()), false);
        }
    }
}
