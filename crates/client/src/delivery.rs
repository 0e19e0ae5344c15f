//! Repeats a request until a node answers it.
//!
//! A copy that was sent to a node is awaited even after another node has taken over, and is never sent to that node
//! again on the same path while it is outstanding. So suspecting a node that is merely slow does not add to its load.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use smallvec::SmallVec;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vatline_model::{
    ErrorCode, Failure, NodeId, TimelineId,
    client::{RequestBody, ResponseBody},
};

use crate::{
    Error,
    connection::{Connection, ConnectionError, PendingResponse},
    error::is_transient,
    progress::CallProgress,
    router::{Router, Search, describe_failure},
};

/// A leader that has not answered for this long may have been replaced without knowing it.
const SLOW_RESPONSE_DELAY: Duration = Duration::from_millis(250);
/// The interval at which a slow request checks its route. It grows with the age of the request, so that a backlog is cheap.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(80);
/// The interval of searches on behalf of a slow request whose leader commits other calls.
const BUSY_LEADER_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// The number of copies that follow hints without a delay.
const IMMEDIATE_COPY_COUNT: u32 = 3;
const RESEND_DELAY: Duration = Duration::from_millis(40);
/// A call that may have been proposed cannot report `overloaded`. It is resent after half its age, up to this delay.
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// The time that a request for any node waits for one handshake before it tries the next node.
const HANDSHAKE_WAIT: Duration = Duration::from_millis(250);
/// A request for a node, or for any node, is refused when no connection could be made for this long.
const UNREACHABLE_DELAY: Duration = Duration::from_millis(1500);
/// A request for any node fails when this many have refused it as unavailable.
const MAX_REFUSING_NODE_COUNT: usize = 3;
/// A larger request stays with a suspected node. The ping may be waiting behind it, and a second copy would share the uplink.
const MAX_HEDGED_REQUEST_BYTES: usize = 8 << 10;

/// The progress of one request to the leader of `timeline`.
pub(crate) struct Delivery<'a> {
    router: &'a Arc<Router>,
    timeline: TimelineId,
    request: &'a RequestBody,
    progress: &'a CallProgress,
    start_time: Instant,
    /// Each with whether its node had a detour.
    outstanding: SmallVec<[(Arc<Connection>, PendingResponse, bool); 1]>,
    copy_count: u32,
    /// See [`crate::PreparedCall::end_at_refusal`].
    pub is_token_refusal_final: bool,
    resend_time: Instant,
    /// When the last copy was sent or the last search for a slow leader's successor was joined.
    action_time: Instant,
    /// When an outstanding copy is next checked for slowness.
    check_time: Instant,
    search: Option<Search>,
    /// A `timeline_unavailable` that is reported unless the current search finds another leader.
    unconfirmed_refusal: Option<(NodeId, Failure)>,
}

impl<'a> Delivery<'a> {
    pub fn new(
        router: &'a Arc<Router>,
        timeline: TimelineId,
        request: &'a RequestBody,
        progress: &'a CallProgress,
    ) -> Self {
        let now = Instant::now();
        Self {
            router,
            timeline,
            request,
            progress,
            start_time: now,
            outstanding: SmallVec::new(),
            copy_count: 0,
            is_token_refusal_final: false,
            resend_time: now,
            action_time: now,
            check_time: now,
            search: None,
            unconfirmed_refusal: None,
        }
    }

    /// Returns the leader's answer, [`Error::Refused`], or an [`Error::Timeout`] without an id.
    pub async fn run(&mut self, timeout: Duration) -> Result<ResponseBody, Error> {
        let deadline = compute_deadline(self.start_time, timeout);
        let mut now = self.start_time;
        loop {
            let wake_time = self.advance(now, deadline)?.map_or(deadline, |time| time.min(deadline));
            if let Some((connection, response)) = self.wait_for_event(wake_time).await
                && let Some(answer) = self.handle_response(connection, response)
            {
                return answer;
            }
            now = Instant::now();
            if now >= deadline {
                return Err(Error::Timeout { id: None, timeout });
            }
        }
    }

    /// Only a call has an effect that a refusal would deny.
    fn can_refuse(&self) -> bool {
        self.request.get_call().is_none() || !self.progress.may_have_effect()
    }

    /// Sends a copy or joins a search, and returns when to be called again if nothing else happens.
    fn advance(&mut self, now: Instant, deadline: Instant) -> Result<Option<Instant>, Error> {
        if self.search.is_some() {
            return Ok(None);
        }
        let leader = self.router.get_leader(self.timeline);
        if let Some((node, failure)) = self.unconfirmed_refusal.take()
            && leader.as_ref().is_none_or(|leader| leader.node == node)
            && self.can_refuse()
        {
            return Err(Error::Refused(failure));
        }
        if let Some(leader) = leader {
            let has_detour = leader.has_detour();
            // A detour shows that the direct link is cut, and that a copy on it may not arrive.
            if self
                .outstanding
                .iter()
                .any(|(connection, _, had_detour)| connection.node == leader.node && (*had_detour || !has_detour))
            {
                if leader.is_ready() {
                    return Ok(Some(self.check_slow_leader(&leader, now)));
                }
            } else if now < self.resend_time {
                return Ok(Some(self.resend_time));
            } else if let Some(response) = self.send_copy(&leader, now, deadline) {
                self.outstanding.push((leader, response, has_detour));
                self.copy_count += 1;
                self.action_time = now;
                self.check_time = now + SLOW_RESPONSE_DELAY;
                return Ok(Some(self.check_time));
            }
        }
        self.search = Some(self.router.join_search(self.timeline));
        if self.can_refuse() && self.router.is_unavailable(self.timeline, self.start_time) {
            self.router.monitor_outage(self.timeline);
            return Err(Error::Refused(self.router.describe_outage(self.timeline)));
        }
        Ok(None)
    }

    fn send_copy(&self, leader: &Connection, now: Instant, deadline: Instant) -> Option<PendingResponse> {
        self.progress.start_copy();
        let response = match self.request.get_call() {
            Some(call) => leader.send_call(call.clone(), now, deadline),
            None => leader.send_request(self.request),
        };
        if response.is_none() {
            self.progress.finish_copy(false);
        }
        response
    }

    /// Searches often if the leader commits nothing, as when it is cut off from its followers, and rarely if it is
    /// only overloaded or the request runs for long.
    fn check_slow_leader(&mut self, leader: &Connection, now: Instant) -> Instant {
        if now < self.check_time {
            return self.check_time;
        }
        let is_search_due = now >= self.action_time + BUSY_LEADER_SEARCH_INTERVAL;
        if is_search_due || !leader.has_committed_within(SLOW_RESPONSE_DELAY) {
            self.action_time = now;
            self.search = Some(self.router.join_search(self.timeline));
        }
        self.check_time = now + ROUTE_CHECK_INTERVAL.max((now - self.start_time) / 8).min(BUSY_LEADER_SEARCH_INTERVAL);
        self.check_time
    }

    /// Waits for a response, the end of the search or `wake_time`. The response is `None` if the connection was lost.
    async fn wait_for_event(&mut self, wake_time: Instant) -> Option<(Arc<Connection>, Option<ResponseBody>)> {
        let mut timer = pin!(sleep_until(wake_time));
        let (outstanding, search) = (&mut self.outstanding, &mut self.search);
        let receive_response = poll_fn(|context| {
            for index in 0..outstanding.len() {
                if let Poll::Ready(response) = Pin::new(&mut outstanding[index].1).poll(context) {
                    return Poll::Ready(Some((outstanding.swap_remove(index).0, response.ok())));
                }
            }
            timer.as_mut().poll(context).map(|()| None)
        });
        let Some(receiver) = search else { return receive_response.await };
        tokio::select! {
            biased;
            event = receive_response => event,
            _ = receiver.changed() => {
                *search = None;
                None
            }
        }
    }

    fn delay_resend(&mut self, refusal: &Failure) {
        let now = Instant::now();
        let backoff = ((now - self.start_time) / 2).clamp(RESEND_DELAY, MAX_OVERLOAD_DELAY);
        self.resend_time = now + backoff.max(refusal.get_retry_delay().unwrap_or_default());
    }

    /// Returns the final answer, if `response` is one.
    fn handle_response(
        &mut self,
        connection: Arc<Connection>,
        response: Option<ResponseBody>,
    ) -> Option<Result<ResponseBody, Error>> {
        let is_resend_delayed = self.copy_count >= IMMEDIATE_COPY_COUNT;
        self.progress.finish_copy(!matches!(response, Some(ResponseBody::NotLeader { .. } | ResponseBody::Refused(_))));
        match response {
            None => {}
            Some(ResponseBody::Interrupted { leader }) => {
                self.router.redirect_route(self.timeline, connection.node, leader);
            }
            Some(ResponseBody::NotLeader { leader }) => {
                self.router.redirect_route(self.timeline, connection.node, leader);
                if is_resend_delayed {
                    // Hints can form a cycle. A search breaks it, or finds that the timeline is unavailable.
                    self.router.clear_leader(self.timeline);
                }
            }
            Some(ResponseBody::Refused(failure)) if failure.code == ErrorCode::TimelineUnavailable => {
                // The node may be on the minority side of a partition.
                self.unconfirmed_refusal = Some((connection.node, failure));
                self.search = Some(self.router.search_after_refusal(self.timeline, connection.node));
            }
            // The estimate of the node's clock may be too low, so only this client's clock ends a call.
            Some(ResponseBody::Refused(failure))
                if failure.code == ErrorCode::Timeout && self.request.get_call().is_some() =>
            {
                self.delay_resend(&failure);
                return None;
            }
            Some(ResponseBody::Refused(failure))
                if failure.code == ErrorCode::InvalidReference
                    && self.is_token_refusal_final
                    && self.outstanding.is_empty() =>
            {
                return Some(Err(Error::Unresolved(failure)));
            }
            // The token may have been replaced since an earlier copy was accepted.
            Some(ResponseBody::Refused(failure))
                if (is_transient(&failure) || failure.code == ErrorCode::InvalidReference) && !self.can_refuse() =>
            {
                self.delay_resend(&failure);
                return None;
            }
            Some(ResponseBody::Refused(failure)) => {
                self.router.forget_unknown_route(self.timeline);
                return Some(Err(Error::Refused(failure)));
            }
            Some(answer) => {
                if self.copy_count > 1 {
                    self.router.confirm_leader(self.timeline, connection);
                } else {
                    self.router.end_outage(self.timeline);
                }
                return Some(Ok(answer));
            }
        }
        if is_resend_delayed {
            self.resend_time = Instant::now() + RESEND_DELAY;
        }
        None
    }
}

/// Also runs when the caller drops the request's future.
impl Drop for Delivery<'_> {
    fn drop(&mut self) {
        self.outstanding.iter().for_each(|_| self.progress.finish_copy(true));
    }
}

/// Sends a request that is safe to repeat to `target`, or to any node. Returns the node that answered, and its answer.
///
/// A node that answers `timeline_unavailable` may be cut off, so a request for any node then moves on to another.
pub(crate) async fn send_to_node(
    router: &Router,
    target: Option<&Arc<Connection>>,
    request: &RequestBody,
    request_timeout: Duration,
) -> Result<(Arc<Connection>, ResponseBody), Error> {
    let (mut was_sent, mut refusal, mut refusing_nodes) = (false, None, Vec::new());
    let describe_unreachable = || match target {
        Some(target) => describe_failure(format!("node={} is unreachable", target.node), std::slice::from_ref(target)),
        None => describe_failure("no node is reachable".into(), &router.list_connections()),
    };
    let is_large = matches!(request, RequestBody::Admin(json) if json.len() > MAX_HEDGED_REQUEST_BYTES);
    let send_copies = async {
        let mut start_time = Instant::now();
        while refusing_nodes.len() < MAX_REFUSING_NODE_COUNT
            && let Some(connection) = target.cloned().or_else(|| router.choose_other_connection(&refusing_nodes))
        {
            // If the handshake takes longer, it continues, and `choose_connection` returns the node once it is ready.
            let _ = timeout(HANDSHAKE_WAIT, connection.connect()).await;
            if target.is_some()
                && !connection.is_ready()
                && let Some(relay) = router.choose_other_connection(&[connection.node])
            {
                let _ = timeout(RESEND_DELAY, relay.connect()).await;
                connection.start_detour(relay);
            }
            if let Some(response) = connection.send_request(request) {
                was_sent = true;
                match wait_for_response(&connection, response, target.is_none() && !is_large).await {
                    None | Some(ResponseBody::NotLeader { .. } | ResponseBody::Interrupted { .. }) => {
                        sleep(RESEND_DELAY).await;
                    }
                    Some(answer @ ResponseBody::Refused(Failure { code: ErrorCode::TimelineUnavailable, .. })) => {
                        router.avoid_node(connection.node);
                        refusing_nodes.push(connection.node);
                        (refusal, was_sent, start_time) = (Some((connection, answer)), false, Instant::now());
                        if target.is_some() {
                            break;
                        }
                    }
                    Some(answer) => return Some((connection, answer)),
                }
            } else if let Some(error) = connection.get_error()
                && (matches!(error, ConnectionError::Rejected(_))
                    || (!was_sent && start_time.elapsed() > UNREACHABLE_DELAY))
            {
                break;
            } else {
                // A detour whose relay is lost has no error, and only another task closes it.
                sleep(RESEND_DELAY / 4).await;
            }
        }
        None
    };
    match timeout(request_timeout, send_copies).await {
        Ok(Some(answer)) => Ok(answer),
        Err(_) if was_sent && refusal.is_none() => Err(Error::Timeout { id: None, timeout: request_timeout }),
        _ => refusal.ok_or_else(|| Error::Refused(describe_unreachable())),
    }
}

/// Returns `None` if the connection is lost, or if the node is suspected and another can answer instead.
async fn wait_for_response(
    connection: &Connection,
    mut response: PendingResponse,
    has_alternatives: bool,
) -> Option<ResponseBody> {
    loop {
        match timeout(ROUTE_CHECK_INTERVAL, &mut response).await {
            Ok(result) => return result.ok(),
            Err(_) if has_alternatives && !connection.is_ready() => return None,
            Err(_) => {}
        }
    }
}

/// Caps `timeout` at a year, so that `Duration::MAX` does not overflow.
fn compute_deadline(start_time: Instant, timeout: Duration) -> Instant {
    start_time + timeout.min(Duration::from_secs(365 * 86_400))
}
