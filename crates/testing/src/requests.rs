//! Repeats requests until a leader answers them, as a client does.

use std::{collections::BTreeMap, time::Duration};

use rand::seq::IndexedRandom;
use vatline_model::{
    ErrorCode, Failure, NodeId,
    client::{Request, RequestBody, Response, ResponseBody},
};

use crate::cluster::Cluster;

/// Both are in virtual time.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const RESEND_DELAY: Duration = Duration::from_millis(20);

pub(crate) type RequestId = u64;

enum RequestState {
    Sent(NodeId),
    Waiting { resend_time: Duration, leader: Option<NodeId> },
}

struct PendingRequest {
    body: RequestBody,
    progress: RequestState,
    deadline: Duration,
    /// What is reported at the deadline: the last refusal, unless a copy may have been proposed.
    refusal: Option<Failure>,
    may_be_proposed: bool,
}

pub(crate) struct Requests {
    pub cluster: Cluster,
    /// The final responses that have not been taken. One that has timed out is `Refused`.
    pub responses: BTreeMap<RequestId, ResponseBody>,
    pending: BTreeMap<RequestId, PendingRequest>,
    next_request_id: RequestId,
}

impl Requests {
    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, responses: BTreeMap::new(), pending: BTreeMap::new(), next_request_id: 0 }
    }

    /// `leader` is the node that gets the first copy.
    pub fn start_request(&mut self, leader: Option<NodeId>, body: RequestBody) -> RequestId {
        let now = self.cluster.now.monotonic;
        let progress = RequestState::Waiting { resend_time: now, leader };
        let request =
            PendingRequest { body, progress, deadline: now + REQUEST_TIMEOUT, refusal: None, may_be_proposed: false };
        self.next_request_id += 1;
        self.pending.insert(self.next_request_id, request);
        self.next_request_id
    }

    /// Runs the cluster until `body` has a final response.
    pub fn perform_request(&mut self, leader: Option<NodeId>, body: RequestBody) -> anyhow::Result<ResponseBody> {
        let id = self.start_request(leader, body);
        loop {
            if let Some(response) = self.responses.remove(&id) {
                return Ok(response);
            }
            self.step(Duration::MAX)?;
        }
    }

    pub fn run_for(&mut self, duration: Duration) -> anyhow::Result<()> {
        let limit = self.cluster.now.monotonic + duration;
        while self.cluster.now.monotonic < limit {
            self.step(limit)?;
        }
        Ok(())
    }

    /// Crashes `node`, and repeats the requests that it has not answered.
    pub fn crash_node(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.cluster.crash_node(node)?;
        for request in self.pending.values_mut() {
            if matches!(request.progress, RequestState::Sent(receiver) if receiver == node) {
                request.may_be_proposed = true;
                request.progress = RequestState::Waiting { resend_time: self.cluster.now.monotonic, leader: None };
            }
        }
        Ok(())
    }

    /// Sends the requests that are due, and runs one step of the cluster that ends by `limit`.
    pub fn step(&mut self, mut limit: Duration) -> anyhow::Result<()> {
        let (now, running_nodes) = (self.cluster.now.monotonic, self.cluster.list_running_nodes());
        for (id, request) in self.pending.extract_if(.., |_, request| now >= request.deadline) {
            let message = format!("no answer within timeout={REQUEST_TIMEOUT:?} of virtual time");
            let is_effect_possible = request.may_be_proposed && matches!(request.body, RequestBody::Call(_));
            let is_held =
                matches!((request.body, request.progress), (RequestBody::Watch { .. }, RequestState::Sent(_)));
            let refusal = request.refusal.filter(|_| !is_effect_possible && !is_held);
            self.responses
                .insert(id, ResponseBody::Refused(refusal.unwrap_or(Failure::new(ErrorCode::Timeout, message))));
            limit = now;
        }
        for (&request_id, request) in &mut self.pending {
            limit = limit.min(request.deadline);
            let leader = match request.progress {
                RequestState::Sent(_) => continue,
                RequestState::Waiting { resend_time, .. } if now < resend_time => {
                    limit = limit.min(resend_time);
                    continue;
                }
                RequestState::Waiting { leader, .. } => leader.filter(|leader| running_nodes.contains(leader)),
            };
            // The first node is asked first, so that requests which are started together keep their order.
            let is_first_copy = request.refusal.is_none();
            let fallback =
                if is_first_copy { running_nodes.first() } else { running_nodes.choose(&mut self.cluster.rng) };
            if let Some(node) = leader.or(fallback.copied()) {
                self.cluster.send_request(node, Request { request_id, body: request.body.clone() });
                request.progress = RequestState::Sent(node);
            }
        }
        self.cluster.step(limit)?.into_iter().for_each(|response| self.handle_response(response));
        Ok(())
    }

    fn handle_response(&mut self, Response { request_id, body }: Response) {
        let Some(request) = self.pending.get_mut(&request_id) else { return };
        request.may_be_proposed |= matches!(body, ResponseBody::Interrupted { .. });
        let (leader, refusal) = match body {
            ResponseBody::NotLeader { leader } | ResponseBody::Interrupted { leader } => {
                (leader, Failure::new(ErrorCode::TimelineUnavailable, "the target's timeline has no leader"))
            }
            ResponseBody::Refused(failure)
                if matches!(
                    failure.code,
                    ErrorCode::TimelineUnavailable | ErrorCode::Overloaded | ErrorCode::Timeout
                ) =>
            {
                (None, failure)
            }
            ResponseBody::Done if matches!(request.body, RequestBody::Watch { .. }) => {
                request.refusal = None;
                request.progress = RequestState::Waiting { resend_time: self.cluster.now.monotonic, leader: None };
                return;
            }
            _ => {
                self.pending.remove(&request_id);
                self.responses.insert(request_id, body);
                return;
            }
        };
        let is_first_hint = request.refusal.replace(refusal).is_none() && leader.is_some();
        let resend_time = self.cluster.now.monotonic + if is_first_hint { Duration::ZERO } else { RESEND_DELAY };
        request.progress = RequestState::Waiting { resend_time, leader };
    }
}
