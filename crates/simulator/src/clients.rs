//! Simulated clients. They follow the client protocol, retry until they get a final answer, and record a [`History`].

mod watches;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use vatline_model::{
    ErrorCode, Failure, NodeId, SessionId, TimelineId, TransactionId,
    client::{Call, CallKind, Request, RequestBody, Response, ResponseBody},
};

pub use self::watches::{Watcher, WatcherId};
use crate::{
    checker::{Answer, EventIndex, History, Operation, OperationKind, Promise, Violation, ensure},
    cluster::Cluster,
    draw_duration,
    queue::EventQueue,
    workload::{METHOD, Program, ProgramId, decode_failure, decode_payload, encode_payload, get_target},
};

const SESSION_COUNT: u8 = 3;
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The Rust client suspects a node after this long without an answer, and then searches at the interval below.
const REAL_REQUEST_TIMEOUT: Duration = Duration::from_millis(350);
const REAL_SEARCH_INTERVAL: Duration = Duration::from_millis(40);
const QUERY_TIMEOUT_MS: u32 = 5000;

/// One request, with all its retransmissions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId(usize);

/// Where a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Leader(TimelineId),
    Node(NodeId),
    AnyNode,
}

#[derive(Debug)]
pub struct Task {
    pub submitted_at: Duration,
    /// The time of the first `timeline_unavailable`, whether or not it was final.
    pub unavailable_at: Option<Duration>,
    /// The first final response, with its time.
    pub result: Option<(Duration, ResponseBody)>,
    route: Route,
    body: RequestBody,
    program: Option<ProgramId>,
    /// Such a task can stay unanswered, and does not count as pending.
    watcher: Option<WatcherId>,
    /// The only transmission whose failure causes a retry.
    latest_request_id: Option<u64>,
    /// That transmission did not reach its node, so no later ping on its connection would.
    is_request_lost: bool,
    retry_count: u32,
    /// The nodes that let a transmission time out. The last two are avoided for a few retries.
    silent_nodes: Vec<NodeId>,
}

#[derive(Debug)]
struct CallState {
    call: Call,
    is_result_omitted: bool,
    /// Transmissions that were not answered with "nothing was started".
    effective_transmission_count: u32,
    task_count: u32,
    is_outcome_requested: bool,
    is_acknowledged: bool,
    is_abandoned: bool,
}

pub struct Clients {
    pub history: History,
    /// The replicas of each timeline when the topology was last read.
    pub placement: Vec<Vec<NodeId>>,
    /// Whether stored results can expire during the simulation.
    pub can_results_expire: bool,
    /// Only a test of the limit on the number of vats sets it.
    pub can_reach_vat_limit: bool,
    /// The probability of giving up a call when each of its transmissions has been refused.
    pub abandon_probability: f64,
    /// Give up a query that is refused as `overloaded`.
    pub are_refused_queries_abandoned: bool,
    /// The probability of sending a request to a random replica although a leader is known.
    pub stale_route_probability: f64,
    /// While a timeline's leader is unknown, all requests together are sent once in this time, as the real client does.
    pub leader_search_interval: Duration,
    /// Keep waiting for a slow node that would answer a ping, as the real client does.
    pub are_nodes_pinged: bool,
    /// After a timeout, send a node nothing more until it would answer a ping, as the real client does.
    pub are_silent_nodes_avoided: bool,
    request_timeouts: RangeInclusive<Duration>,
    max_retry_delay: Duration,
    silent_nodes: BTreeSet<NodeId>,
    /// The time from which the next search for each timeline's leader may start.
    next_searches: BTreeMap<TimelineId, Duration>,
    rng: SmallRng,
    tasks: Vec<Task>,
    pending_task_count: usize,
    watchers: Vec<Watcher>,
    /// Indexed by request id.
    transmissions: Vec<(TaskId, NodeId)>,
    /// Each entry transmits a task, unless its latest request id has changed.
    timers: EventQueue<(TaskId, Option<u64>)>,
    calls: BTreeMap<ProgramId, CallState>,
    leaders: BTreeMap<TimelineId, NodeId>,
    next_numbers: BTreeMap<(SessionId, TimelineId), u64>,
    unacknowledged: BTreeMap<(SessionId, TimelineId), Vec<(u64, ProgramId)>>,
    event_index: EventIndex,
}

impl Clients {
    pub fn new(rng: SmallRng) -> Self {
        Self {
            history: History::default(),
            placement: Vec::new(),
            can_results_expire: false,
            can_reach_vat_limit: false,
            abandon_probability: 0.0,
            are_refused_queries_abandoned: false,
            stale_route_probability: 0.0,
            leader_search_interval: Duration::ZERO,
            are_nodes_pinged: false,
            are_silent_nodes_avoided: false,
            request_timeouts: MIN_REQUEST_TIMEOUT..=MAX_REQUEST_TIMEOUT,
            max_retry_delay: Duration::MAX,
            silent_nodes: BTreeSet::new(),
            next_searches: BTreeMap::new(),
            rng,
            tasks: Vec::new(),
            pending_task_count: 0,
            watchers: Vec::new(),
            transmissions: Vec::new(),
            timers: EventQueue::new(),
            calls: BTreeMap::new(),
            leaders: BTreeMap::new(),
            next_numbers: BTreeMap::new(),
            unacknowledged: BTreeMap::new(),
            event_index: EventIndex(0),
        }
    }

    /// Replaces the random timeouts, which explore more interleavings, with those of the Rust client.
    pub fn use_real_timeouts(&mut self) {
        (self.are_nodes_pinged, self.are_silent_nodes_avoided) = (true, true);
        self.request_timeouts = REAL_REQUEST_TIMEOUT..=REAL_REQUEST_TIMEOUT;
        // A retry asks one replica, where a search asks all three.
        self.max_retry_delay = REAL_SEARCH_INTERVAL / 3;
        self.leader_search_interval = self.leader_search_interval.min(self.max_retry_delay);
    }

    pub fn get_task(&self, task: TaskId) -> &Task {
        &self.tasks[task.0]
    }

    pub fn pending_task_count(&self) -> usize {
        self.pending_task_count
    }

    pub fn describe_pending_tasks(&self) -> String {
        let describe = |task: &Task| format!("{:?} to {:?} since {:?}", task.program, task.route, task.submitted_at);
        self.tasks.iter().filter(|task| task.result.is_none()).take(5).map(describe).collect::<Vec<_>>().join("; ")
    }

    /// Returns the node that last answered for `timeline`, or was named as its leader.
    pub fn get_leader_hint(&self, timeline: TimelineId) -> Option<NodeId> {
        self.leaders.get(&timeline).copied()
    }

    pub fn set_leader_hint(&mut self, timeline: TimelineId, node: NodeId) {
        self.leaders.insert(timeline, node);
    }

    pub fn take_event_index(&mut self) -> EventIndex {
        self.event_index.0 += 1;
        self.event_index
    }

    /// Submits a call with a keyed or a numbered id, to be sent at `time`.
    pub fn submit_call(&mut self, cluster: &Cluster, time: Duration, root: TimelineId, program: &Program) -> TaskId {
        let mut acknowledged = Vec::new();
        let (kind, id) = if self.rng.random_bool(0.25) {
            (CallKind::Retained, TransactionId::Keyed(format!("key-{}", program.id.0)))
        } else {
            let session = SessionId([self.rng.random_range(0..SESSION_COUNT); 16]);
            let next_number = self.next_numbers.entry((session, root)).or_default();
            let number = std::mem::replace(next_number, *next_number + 1);
            for (number, program) in self.unacknowledged.remove(&(session, root)).unwrap_or_default() {
                acknowledged.push(number);
                self.get_call(program).is_acknowledged = true;
            }
            let kind = if session.0[0] == 0 { CallKind::Retained } else { CallKind::Acknowledging };
            (kind, TransactionId::Numbered { session, number })
        };
        let target = cluster.key.issue_token(get_target(root));
        let call = Call { kind, id, target, method: METHOD.into(), arguments: encode_payload(program), acknowledged };
        let state = CallState {
            call,
            is_result_omitted: program.is_result_omitted,
            effective_transmission_count: 0,
            task_count: 0,
            is_outcome_requested: false,
            is_acknowledged: false,
            is_abandoned: false,
        };
        self.calls.insert(program.id, state);
        self.add_operation(
            program,
            if program.is_writing() { OperationKind::WritingCall } else { OperationKind::Call },
        );
        self.submit_repeat(time, program.id)
    }

    /// Sends another copy of a call at `time`.
    pub fn submit_repeat(&mut self, time: Duration, program: ProgramId) -> TaskId {
        let state = self.get_call(program);
        state.task_count += 1;
        let (root, body) = (state.call.target.reference.timeline, RequestBody::Call(state.call.clone()));
        self.add_task(time, Route::Leader(root), body, Some(program))
    }

    /// Keeps the client of `task` from sending it again before `time`.
    pub fn postpone_retry(&mut self, task: TaskId, time: Duration) {
        self.tasks[task.0].latest_request_id = None;
        self.timers.push(time, (task, None));
    }

    pub fn submit_outcome_request(&mut self, time: Duration, program: ProgramId) -> TaskId {
        let state = self.get_call(program);
        state.is_outcome_requested = true;
        let (target, id) = (state.call.target, state.call.id.clone());
        self.add_task(
            time,
            Route::Leader(target.reference.timeline),
            RequestBody::Outcome { target, id },
            Some(program),
        )
    }

    pub fn submit_query(&mut self, cluster: &Cluster, time: Duration, root: TimelineId, program: &Program) -> TaskId {
        let (target, arguments) = (cluster.key.issue_token(get_target(root)), encode_payload(program));
        let body = RequestBody::Query { target, method: METHOD.into(), arguments, timeout_ms: QUERY_TIMEOUT_MS };
        self.add_operation(program, OperationKind::Query);
        self.add_task(time, Route::Leader(root), body, Some(program.id))
    }

    /// Submits a request that is not part of the history, with the operator's credential.
    pub fn submit_request(&mut self, time: Duration, route: Route, body: RequestBody) -> TaskId {
        self.add_task(time, route, body, None)
    }

    pub(crate) fn get_next_timeout(&self) -> Duration {
        self.timers.get_next_time()
    }

    pub(crate) fn handle_timeouts(&mut self, cluster: &mut Cluster) {
        while let Some((_, (task, request_id))) = self.timers.pop_until(cluster.time()) {
            if self.tasks[task.0].result.is_none() && self.tasks[task.0].latest_request_id == request_id {
                if self.are_nodes_pinged
                    && !self.tasks[task.0].is_request_lost
                    && request_id
                        .is_some_and(|id| cluster.get_machine(self.transmissions[id as usize].1).is_responsive())
                {
                    self.timers.push(cluster.time() + MIN_REQUEST_TIMEOUT, (task, request_id));
                    continue;
                }
                if let (Some(request_id), Route::Leader(timeline)) = (request_id, self.tasks[task.0].route) {
                    self.leaders.remove(&timeline);
                    let node = self.transmissions[request_id as usize].1;
                    self.tasks[task.0].silent_nodes.push(node);
                    self.silent_nodes.extend(self.are_silent_nodes_avoided.then_some(node));
                }
                self.transmit(cluster, task);
            }
        }
    }

    pub(crate) fn handle_response(&mut self, time: Duration, response: Response) -> Result<(), Violation> {
        let (task_id, node) = self.transmissions[response.request_id as usize];
        let task = &mut self.tasks[task_id.0];
        tracing::debug!(?time, %node, program = ?task.program, body = ?response.body, "response");
        let code = match &response.body {
            ResponseBody::Refused(failure) | ResponseBody::Aborted { failure, .. } => Some(failure.code),
            _ => None,
        };
        if code == Some(ErrorCode::TimelineUnavailable) {
            task.unavailable_at.get_or_insert(time);
        }
        let is_transient =
            matches!(code, Some(ErrorCode::TimelineUnavailable | ErrorCode::Overloaded | ErrorCode::Timeout));
        let (is_retryable, leader) = match response.body {
            ResponseBody::NotLeader { leader } | ResponseBody::Interrupted { leader } => (true, leader),
            ResponseBody::Refused(_) => (is_transient, None),
            ResponseBody::Aborted { .. } => (is_transient && !matches!(task.body, RequestBody::Call(_)), Some(node)),
            _ => (false, Some(node)),
        };
        if let Route::Leader(timeline) = task.route {
            match leader {
                Some(leader) => self.leaders.insert(timeline, leader),
                None => self.leaders.remove(&timeline),
            };
        }
        if is_retryable {
            self.handle_retryable_response(time, task_id, response);
            return Ok(());
        }
        if let Some(watcher) = task.watcher {
            return self.handle_watch_response(time, watcher, task_id, response.body);
        }
        if let Some(program) = task.program {
            self.record_answer(task_id, program, &response.body)?;
        }
        self.finish_task(time, task_id, response.body);
        Ok(())
    }

    fn handle_retryable_response(&mut self, time: Duration, task_id: TaskId, response: Response) {
        let task = &mut self.tasks[task_id.0];
        if let (RequestBody::Call(_), Some(program)) = (&task.body, task.program) {
            let state = self.calls.get_mut(&program).expect("a call task has a state");
            if !matches!(response.body, ResponseBody::Interrupted { .. }) {
                state.effective_transmission_count -= 1;
            }
            // The refusals claim that nothing was started, so the checker expects the call to have no effect.
            let is_unstarted = state.effective_transmission_count == 0 && state.task_count == 1;
            if is_unstarted && !state.is_outcome_requested && self.rng.random_bool(self.abandon_probability) {
                state.is_abandoned = true;
                let answer = Answer { received_at: self.take_event_index(), is_committed: false, observations: None };
                self.history.operations.get_mut(&program).expect("a call has an operation").answers.push(answer);
                return self.finish_task(time, task_id, response.body);
            }
        }
        if self.are_refused_queries_abandoned
            && matches!(task.body, RequestBody::Query { .. })
            && matches!(response.body, ResponseBody::Refused(Failure { code: ErrorCode::Overloaded, .. }))
        {
            return self.finish_task(time, task_id, response.body);
        }
        if task.latest_request_id == Some(response.request_id) {
            self.schedule_retry(time, task_id);
        }
    }

    fn schedule_retry(&mut self, time: Duration, task_id: TaskId) {
        let task = &mut self.tasks[task_id.0];
        task.latest_request_id = None;
        task.retry_count += 1;
        if task.retry_count.is_multiple_of(6) {
            task.silent_nodes.clear();
        }
        let max_delay = Duration::from_millis(1 << task.retry_count.min(8)).min(self.max_retry_delay);
        self.timers.push(time + draw_duration(&mut self.rng, max_delay / 4, max_delay), (task_id, None));
    }

    fn record_answer(&mut self, task: TaskId, program: ProgramId, body: &ResponseBody) -> Result<(), Violation> {
        let is_program_error = |failure: &Failure| {
            matches!(
                failure.code,
                ErrorCode::ApplicationError | ErrorCode::CounterOutOfBounds | ErrorCode::MethodNotAllowed
            )
        };
        let (is_committed, observations, is_retained) = match (&self.tasks[task.0].body, body) {
            (RequestBody::Outcome { .. }, &ResponseBody::Outcome { is_committed }) => (is_committed, None, false),
            (RequestBody::Query { .. }, ResponseBody::QueryResult(result)) => (true, decode_payload(result), false),
            (RequestBody::Call(_), ResponseBody::Committed { result, is_retained }) => {
                let (state, observations) = (&self.calls[&program], result.as_deref().and_then(decode_payload));
                let may_be_absent = state.is_result_omitted || state.is_acknowledged || self.can_results_expire;
                ensure!(
                    observations.is_some() || may_be_absent,
                    Promise::Outcome,
                    "{program:?} lost its result: {body:?}"
                );
                (true, observations, *is_retained)
            }
            (RequestBody::Call(_), ResponseBody::Aborted { failure, is_retained }) => {
                let state = &self.calls[&program];
                let is_expected = match failure.code {
                    ErrorCode::Cancelled => state.is_outcome_requested,
                    ErrorCode::ErrorExpired => {
                        state.is_acknowledged || state.is_outcome_requested || self.can_results_expire
                    }
                    ErrorCode::TimelineUnavailable | ErrorCode::Overloaded => true,
                    ErrorCode::LimitExceeded if self.can_reach_vat_limit => {
                        failure.message.contains("raise memory_limit_bytes")
                    }
                    _ => is_program_error(failure),
                };
                ensure!(is_expected, Promise::Protocol, "{program:?} aborted with {failure}");
                (false, decode_failure(failure), *is_retained)
            }
            (request, _) => {
                let description = format!("{program:?} got response={body:?} to request={request:?}");
                return Err(Violation::new(Promise::Protocol, description));
            }
        };
        if let Some(Call {
            kind: CallKind::Acknowledging,
            id: TransactionId::Numbered { session, number },
            target,
            ..
        }) = self.calls.get(&program).map(|state| &state.call).filter(|_| is_retained)
        {
            self.unacknowledged.entry((*session, target.reference.timeline)).or_default().push((*number, program));
        }
        let answer = Answer { received_at: self.take_event_index(), is_committed, observations };
        self.history.operations.get_mut(&program).expect("a task's program has an operation").answers.push(answer);
        Ok(())
    }

    fn finish_task(&mut self, time: Duration, task: TaskId, body: ResponseBody) {
        if self.tasks[task.0].result.is_none() {
            self.tasks[task.0].result = Some((time, body));
            self.pending_task_count -= 1;
        }
    }

    fn get_call(&mut self, program: ProgramId) -> &mut CallState {
        self.calls.get_mut(&program).expect("the call was submitted")
    }

    fn add_operation(&mut self, program: &Program, kind: OperationKind) {
        tracing::debug!(?kind, ?program, "submit");
        self.history.operations.insert(program.id, Operation { kind, invoked_at: EventIndex(0), answers: Vec::new() });
    }

    fn add_task(&mut self, time: Duration, route: Route, body: RequestBody, program: Option<ProgramId>) -> TaskId {
        let task = TaskId(self.tasks.len());
        self.tasks.push(Task {
            submitted_at: time,
            unavailable_at: None,
            result: None,
            route,
            body,
            program,
            watcher: None,
            latest_request_id: None,
            is_request_lost: false,
            retry_count: 0,
            silent_nodes: Vec::new(),
        });
        self.pending_task_count += 1;
        self.timers.push(time, (task, None));
        task
    }

    fn transmit(&mut self, cluster: &mut Cluster, task_id: TaskId) {
        if let Route::Leader(timeline) = self.tasks[task_id.0].route
            && !self.leaders.contains_key(&timeline)
        {
            let next_search = self.next_searches.entry(timeline).or_default();
            if cluster.time() < *next_search {
                self.tasks[task_id.0].latest_request_id = None;
                return self.timers.push(*next_search, (task_id, None));
            }
            *next_search = cluster.time() + self.leader_search_interval;
        }
        let (time, event_index) = (cluster.time(), self.take_event_index());
        let mut node = self.choose_node(cluster, self.tasks[task_id.0].route);
        for _ in 0..8 {
            if self.tasks[task_id.0].silent_nodes.iter().rev().take(2).any(|&silent_node| silent_node == node) {
                node = self.choose_node(cluster, self.tasks[task_id.0].route);
            }
        }
        self.silent_nodes.retain(|&silent_node| !cluster.get_machine(silent_node).is_responsive());
        if let Route::Leader(timeline) = self.tasks[task_id.0].route
            && self.silent_nodes.contains(&node)
        {
            self.leaders.remove(&timeline);
            return self.schedule_retry(time, task_id);
        }
        let task = &mut self.tasks[task_id.0];
        let request = Request { request_id: self.transmissions.len() as u64, body: task.body.clone() };
        task.latest_request_id = Some(request.request_id);
        task.is_request_lost = cluster.get_machine(node).is_unreachable_by_clients;
        self.transmissions.push((task_id, node));
        tracing::debug!(?time, %node, program = ?task.program, route = ?task.route, "request");
        if let Some(operation) = task.program.and_then(|program| self.history.operations.get_mut(&program))
            && operation.invoked_at == EventIndex(0)
        {
            operation.invoked_at = event_index;
        }
        if !cluster.send_request(node, task.program.is_none(), request) {
            if let Route::Leader(timeline) = task.route {
                self.leaders.remove(&timeline);
            }
            return self.schedule_retry(time, task_id);
        }
        if let (RequestBody::Call(_), Some(program)) = (&task.body, task.program) {
            let state = self.calls.get_mut(&program).expect("a call task has a state");
            assert!(!state.is_abandoned, "{program:?} was sent after it was abandoned");
            state.effective_transmission_count += 1;
        }
        let timeout = draw_duration(&mut self.rng, *self.request_timeouts.start(), *self.request_timeouts.end());
        self.timers.push(time + timeout, (task_id, task.latest_request_id));
    }

    fn choose_node(&mut self, cluster: &Cluster, route: Route) -> NodeId {
        let random_node = NodeId(self.rng.random_range(1..=cluster.list_nodes().count() as u32));
        match route {
            Route::Node(node) => node,
            Route::AnyNode => random_node,
            Route::Leader(timeline) => {
                let replica = self.placement.get(timeline.0 as usize).and_then(|nodes| nodes.choose(&mut self.rng));
                let replica = replica.copied().filter(|_| self.rng.random_bool(0.8));
                // Some clients have not heard of the latest leader.
                let hint =
                    self.get_leader_hint(timeline).filter(|_| !self.rng.random_bool(self.stale_route_probability));
                cluster.route_request(hint.or(replica).unwrap_or(random_node), timeline)
            }
        }
    }
}
