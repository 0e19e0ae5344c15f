//! Live queries: requests that are held until the result of their query differs from the one that the client has.
//!
//! The leader of the target keeps one `subscription` for all equal requests. After each execution it registers the reads in
//! the `registry` of each timeline's leader, which reports the first change. It renews its `sessions` with those nodes, so that
//! it notices a lost report or a lost leader. Everything is in memory, and the client's next request rebuilds it.
//!
//! # Invariants
//! - A result comes from an ordinary query that began after its request arrived. So it is never older than one that the client
//!   had before, whichever node sent that. Registrations only decide when to execute.
//! - A digest covers the result as the client gets it, with tokens.
//! - Memory never stops a watch that has had a value. Without room for its subscription, its requests are not held, so it polls.

mod messages;
mod registry;
mod sessions;
mod subscription;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatline_model::{
    DeployNumber, NodeId, Reference, TimelineId,
    admin::transaction::TransactionReport,
    client::{MAX_WATCH_HOLD_TIME, ResponseBody, ResultDigest},
};
use vatline_value::ClusterKey;

use self::{messages::SessionId, sessions::Sessions, subscription::Subscription};
pub(crate) use self::{
    messages::{ExecutionId, LiveMessage, QueryKey, Registration},
    registry::ReadRegistry,
    subscription::{AmbientInputs, LiveExecution},
};
use crate::{Requester, context::Context, executor::Executor, services::Services, wire::Body};

/// These bound one step, so that a deploy or a change with many watchers does not delay calls.
const MAX_STEP_SUBSCRIPTION_COUNT: usize = 16;
const MAX_STEP_ANSWER_COUNT: usize = 256;
const MEMORY_RETRY_DELAY: Duration = Duration::from_secs(1);

/// See [`vatline_model::client::RequestBody::Watch`].
#[derive(Clone, Debug)]
pub struct WatchRequest {
    pub target: Reference,
    pub method: String,
    pub arguments: Bytes,
    pub timeout: Duration,
    pub known_digest: Option<ResultDigest>,
}

type Answers = VecDeque<(Requester, ResponseBody)>;

/// Returns the memory that the subscriptions of a shard can use. Its registry can use as much.
fn get_max_bytes(services: &Services) -> usize {
    services.settings.memory.get_shard_bytes() / 8
}

fn build_memory_refusal(context: &mut Context) -> ResponseBody {
    let reason = format!("its live queries have reached max_bytes={}", get_max_bytes(context.services));
    ResponseBody::Refused(context.describe_overload(&reason).with_retry_delay(MEMORY_RETRY_DELAY))
}

#[derive(Default)]
pub(crate) struct LiveQueries {
    /// By [`Requester::key_id`].
    token_keys: BTreeMap<u32, Arc<ClusterKey>>,
    subscriptions: BTreeMap<QueryKey, Box<Subscription>>,
    /// Has [`Subscription::get_deadline`] of each.
    deadlines: BTreeSet<(Duration, QueryKey)>,
    sessions: Sessions,
    answers: Answers,
    execution_count: u64,
    /// The code that has computed every result that is not stale.
    deploy: DeployNumber,
    request_count: usize,
    byte_count: usize,
}

impl LiveQueries {
    pub fn handle_request(&mut self, context: &mut Context, requester: Requester, request: WatchRequest) {
        if context.require_leadership(requester, request.target.timeline).is_none() {
            return;
        }
        let Some(token_key) = self.token_keys.get(&requester.key_id).cloned() else {
            return context.services.respond(requester, ResponseBody::Interrupted { leader: None });
        };
        let (key, now) = (QueryKey::new(&request, requester.key_id), context.host.now.monotonic);
        let max_bytes = get_max_bytes(context.services);
        let has_room = self.byte_count + request.arguments.len() < max_bytes;
        // Only waiting requests and polled subscriptions, which end with their execution, can use this reserve.
        let reserve_bytes = match request.known_digest {
            Some(_) => max_bytes / 4,
            None if self.subscriptions.is_empty() || self.subscriptions.contains_key(&key) => max_bytes / 8,
            None => 0,
        };
        if !has_room && (reserve_bytes == 0 || self.byte_count >= max_bytes + reserve_bytes) {
            let body = build_memory_refusal(context);
            return context.services.respond(requester, body);
        }
        let mut subscription = self.remove_subscription(key).unwrap_or_else(|| {
            // The jitter spreads the renewals of the watches that a failover has restarted together.
            let lifetime = context.services.add_jitter(MAX_WATCH_HOLD_TIME * 2 / 3);
            Box::new(Subscription::new(&request, token_key, now, has_room.then_some(lifetime)))
        });
        subscription.add_request(now, requester, &request);
        self.insert_subscription(key, subscription);
    }

    /// A change of the keys can invalidate the tokens of any request and of any result, so the clients repeat all requests.
    pub fn set_token_keys(&mut self, keys: BTreeMap<u32, Arc<ClusterKey>>) {
        if std::mem::replace(&mut self.token_keys, keys) != self.token_keys {
            for key in Vec::from_iter(self.subscriptions.keys().copied()) {
                let subscription = self.remove_subscription(key).expect("the key was listed");
                self.answers.extend(subscription.into_repeat_answers());
            }
        }
    }

    pub fn handle_message(&mut self, services: &mut Services, now: Duration, message: LiveMessage) {
        match message {
            LiveMessage::Renew { subscriber, session, received_count } => {
                let reply = services.read_registry.renew_session(now, subscriber, session, received_count);
                services.router.send(subscriber.node, Body::Live(Box::new(reply)), false);
            }
            LiveMessage::Registered { execution, timeline, session } => {
                self.sessions.record_registration(now, session);
                self.update_subscription(execution.key, |subscription, _| {
                    subscription.confirm_registration(execution.number, timeline, session);
                });
            }
            LiveMessage::Changed(execution) => self.invalidate_execution(now, execution),
            LiveMessage::Renewed { session, changed, changed_count } => {
                self.sessions.record_renewal(session, changed_count);
                changed.into_iter().for_each(|execution| self.invalidate_execution(now, execution));
            }
            LiveMessage::Expired(session) => self.end_sessions(now, |other| other == session),
        }
    }

    pub fn handle_disconnect(&mut self, now: Duration, node: NodeId) {
        self.end_sessions(now, |session| session.node == node);
    }

    pub fn handle_leadership_loss(&mut self, services: &mut Services, timeline: TimelineId, successor: Option<NodeId>) {
        services.read_registry.report_timeline(&mut services.router, timeline);
        let keys = self.subscriptions.range(QueryKey::get_first(timeline)..).map(|(key, _)| *key);
        for key in Vec::from_iter(keys.take_while(|key| key.root == timeline)) {
            let requesters = self.remove_subscription(key).into_iter().flat_map(|removed| removed.into_requesters());
            self.answers.extend(requesters.map(|requester| (requester, ResponseBody::NotLeader { leader: successor })));
        }
    }

    /// Returns true if a subscription depends on this node's leadership of `timeline`.
    pub fn has_work(&self, services: &Services, timeline: TimelineId) -> bool {
        services.read_registry.has_timeline(timeline)
            || self
                .subscriptions
                .range(QueryKey::get_first(timeline)..)
                .next()
                .is_some_and(|(key, _)| key.root == timeline)
    }

    /// Takes the executions that have ended, starts some that are due, and sends some answers.
    pub fn run_step(&mut self, executor: &mut Executor, context: &mut Context) {
        if self.get_deadline(context.services) == Duration::MAX {
            return;
        }
        let (now, deploy) = (context.host.now.monotonic, context.host.engine.get_deploy());
        if std::mem::replace(&mut self.deploy, deploy) != deploy {
            self.invalidate_subscriptions(now, |_| true);
        }
        for (execution, body) in std::mem::take(&mut context.services.live_results) {
            self.update_subscription(execution.id.key, |subscription, answers| {
                subscription.finish_execution(context, *execution, body, answers);
            });
        }
        for session in self.sessions.renew_sessions(context.services, now) {
            self.end_sessions(now, |other| other == session);
        }
        context.services.read_registry.remove_expired(now);
        for _ in 0..MAX_STEP_SUBSCRIPTION_COUNT {
            let Some(&(_, key)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= now) else { break };
            self.execution_count += 1;
            let id = ExecutionId { key, number: self.execution_count };
            let mut subscription = self.remove_subscription(key).expect("each deadline has a subscription");
            if subscription.handle_deadline(executor, context, id, &mut self.answers) {
                self.insert_subscription(key, subscription);
            }
        }
        for (requester, body) in self.answers.drain(..self.answers.len().min(MAX_STEP_ANSWER_COUNT)) {
            context.services.respond(requester, body);
        }
    }

    pub fn get_deadline(&self, services: &Services) -> Duration {
        if !self.answers.is_empty() || !services.live_results.is_empty() {
            return Duration::ZERO;
        }
        let deadline = self.deadlines.first().map_or(Duration::MAX, |(deadline, _)| *deadline);
        deadline.min(self.sessions.get_deadline()).min(services.read_registry.get_deadline())
    }

    pub fn extend_report(&self, services: &Services, report: &mut TransactionReport) {
        report.live_query_count = self.subscriptions.len() as u64;
        report.watch_request_count = self.request_count as u64;
        report.watched_read_count = services.read_registry.get_registration_count() as u64;
    }

    fn end_sessions(&mut self, now: Duration, is_ended: impl Fn(SessionId) -> bool) {
        if self.sessions.remove_sessions(&is_ended) {
            self.invalidate_subscriptions(now, |subscription| subscription.iter_sessions().any(&is_ended));
        }
    }

    fn invalidate_execution(&mut self, now: Duration, ExecutionId { key, number }: ExecutionId) {
        if self.subscriptions.get(&key).is_some_and(|subscription| subscription.execution_number == number) {
            self.update_subscription(key, |subscription, _| subscription.invalidate_result(now));
        }
    }

    fn invalidate_subscriptions(&mut self, now: Duration, is_affected: impl Fn(&Subscription) -> bool) {
        let affected = self.subscriptions.iter().filter(|(_, subscription)| is_affected(subscription));
        for key in Vec::from_iter(affected.map(|(key, _)| *key)) {
            self.update_subscription(key, |subscription, _| subscription.invalidate_result(now));
        }
    }

    fn update_subscription(&mut self, key: QueryKey, update: impl FnOnce(&mut Subscription, &mut Answers)) {
        if let Some(mut subscription) = self.remove_subscription(key) {
            update(&mut subscription, &mut self.answers);
            self.insert_subscription(key, subscription);
        }
    }

    fn remove_subscription(&mut self, key: QueryKey) -> Option<Box<Subscription>> {
        let subscription = self.subscriptions.remove(&key)?;
        self.deadlines.remove(&(subscription.get_deadline(), key));
        self.request_count -= subscription.get_request_count();
        self.byte_count -= subscription.get_byte_count();
        Some(subscription)
    }

    fn insert_subscription(&mut self, key: QueryKey, subscription: Box<Subscription>) {
        self.deadlines.insert((subscription.get_deadline(), key));
        self.request_count += subscription.get_request_count();
        self.byte_count += subscription.get_byte_count();
        self.subscriptions.insert(key, subscription);
    }
}
