//! Turns requests and messages into transactions.

use std::{io::Read, time::Duration};

use bytes::Bytes;
use vatline_model::{
    Epoch, ErrorCode, Failure, Invocation, InvocationKind, Lane, LeaderStatus, Message, Reference, SessionId,
    TimelineId, TransactionId, Urgency,
    client::{CallKind, MAX_ACKNOWLEDGED_COUNT, ResponseBody},
};

use super::{Origin, Phase, Transaction};
use crate::{
    ClientRequest, Host, Requester, Transactions,
    cells::Fetched,
    claim::{Claim, Retention},
    outcomes::OutcomeId,
    router::Health,
};

/// What a transaction invokes.
pub(crate) struct Target {
    pub kind: InvocationKind,
    pub reference: Reference,
    pub method: String,
    pub arguments: Bytes,
}

pub(crate) fn describe_unavailable(timeline: TimelineId) -> Failure {
    Failure::new(ErrorCode::TimelineUnavailable, format!("timeline {timeline} has no reachable majority of replicas"))
}

impl Transactions {
    pub(crate) fn handle_request(&mut self, host: &mut Host, requester: Requester, request: ClientRequest) {
        match request {
            ClientRequest::Call { kind, id, target, method, arguments, acknowledged, timeout } => {
                let timeline = target.timeline;
                let Some(epoch) = self.require_leadership(host, requester, timeline) else { return };
                let (retention, session) = match id {
                    TransactionId::Numbered { session, .. } if kind != CallKind::Retained => {
                        (Retention::UntilAcknowledged, Some(session))
                    }
                    _ => (Retention::UntilExpired, None),
                };
                let kind = if kind == CallKind::CreateRoot { InvocationKind::CreateRoot } else { InvocationKind::Call };
                let origin =
                    Origin::Call { requester, claim: Claim::Outcome { id: OutcomeId::new(&id, &target), retention } };
                let target = Target { kind, reference: target, method, arguments };
                let transaction = self.create_transaction(host, epoch, target, origin, timeout);
                if self.admit_transaction(host, transaction)
                    && let Some(session) = session
                {
                    self.acknowledge_results(host, timeline, session, &acknowledged);
                }
            }
            ClientRequest::Query { target, method, arguments, timeout } => {
                let target = Target { kind: InvocationKind::Query, reference: target, method, arguments };
                self.start_query(host, requester, target, timeout);
            }
            ClientRequest::Outcome { target, id } => {
                let Some(epoch) = self.require_leadership(host, requester, target.timeline) else { return };
                let claim = Claim::Outcome { id: OutcomeId::new(&id, &target), retention: Retention::Cancellation };
                let target = Target {
                    kind: InvocationKind::Call,
                    reference: target,
                    method: String::new(),
                    arguments: Bytes::new(),
                };
                let origin = Origin::Outcome { requester, claim };
                let mut transaction = self.create_transaction(host, epoch, target, origin, Duration::MAX);
                transaction.forced_failure =
                    Some(Failure::new(ErrorCode::Cancelled, "an outcome request for this id arrived before the call"));
                // It runs no application code and ends a client's uncertainty, so it neither waits nor is refused.
                self.advance(host, transaction);
            }
            ClientRequest::Acknowledge { timeline, session, numbers } => {
                self.handle_acknowledgement(host, requester, timeline, session, &numbers);
            }
            ClientRequest::Admin(request) => self.handle_admin_request(host, requester, request),
        }
    }

    /// The request has no token, so it must neither start a probe of an invented timeline nor write for an invented
    /// session.
    fn handle_acknowledgement(
        &mut self,
        host: &mut Host,
        requester: Requester,
        timeline: TimelineId,
        session: SessionId,
        numbers: &[u64],
    ) {
        if !self.leaders.contains_key(&timeline) && host.placement.get_replicas(timeline).is_empty() {
            host.placement.request_refresh();
            return self.shared.respond(requester, ResponseBody::NotLeader { leader: None });
        }
        if self.require_leadership(host, requester, timeline).is_none() {
            return;
        }
        if !numbers.is_empty() && self.leaders[&timeline].open_outcomes(host).has_session(session) {
            if host.timelines.is_backlogged(timeline) {
                let failure = self.describe_overload(&format!("replication of timeline {timeline} is behind"));
                return self.shared.respond(requester, ResponseBody::Refused(failure));
            }
            self.acknowledge_results(host, timeline, session, numbers);
        }
        self.shared.respond(requester, ResponseBody::Done);
    }

    pub(crate) fn start_query(&mut self, host: &mut Host, requester: Requester, target: Target, timeout: Duration) {
        let Some(epoch) = self.require_leadership(host, requester, target.reference.timeline) else { return };
        let query = self.create_query(host);
        let transaction = self.create_transaction(host, epoch, target, Origin::Query { requester, query }, timeout);
        self.admit_transaction(host, transaction);
    }

    /// Messages are never refused: each channel has only one running.
    pub(crate) fn start_delivery(&mut self, host: &mut Host, epoch: Epoch, (claim, message): (Claim, Message)) {
        let Message { target: reference, method, arguments, .. } = message;
        let target = Target { kind: InvocationKind::Call, reference, method, arguments };
        let transaction = self.create_transaction(host, epoch, target, Origin::Delivery { claim }, Duration::MAX);
        self.admit_transaction(host, transaction);
    }

    /// Returns the epoch if this node serves `timeline`, and otherwise answers the request.
    pub(crate) fn require_leadership(
        &mut self,
        host: &mut Host,
        requester: Requester,
        timeline: TimelineId,
    ) -> Option<Epoch> {
        if let Some(leader) = self.leaders.get(&timeline) {
            return Some(leader.epoch);
        }
        let leader = self.find_other_leader(host, timeline);
        let is_vat = timeline != TimelineId::DIRECTORY;
        let body = if leader.is_none() && is_vat && self.shared.probe_timeline(host, timeline) == Health::Unavailable {
            ResponseBody::Refused(describe_unavailable(timeline))
        } else {
            ResponseBody::NotLeader { leader }
        };
        self.shared.respond(requester, body);
        None
    }

    pub(crate) fn find_other_leader(&self, host: &Host, timeline: TimelineId) -> Option<vatline_model::NodeId> {
        match host.timelines.get_leader_status(timeline) {
            LeaderStatus::Known(leader) => Some(leader).filter(|&leader| leader != self.shared.node),
            LeaderStatus::NotHosted | LeaderStatus::Electing | LeaderStatus::NoQuorum => None,
        }
    }

    fn acknowledge_results(&mut self, host: &mut Host, timeline: TimelineId, session: SessionId, numbers: &[u64]) {
        let Some(leader) = self.leaders.get_mut(&timeline).filter(|_| !numbers.is_empty()) else { return };
        for &number in numbers.iter().take(MAX_ACKNOWLEDGED_COUNT) {
            leader.open_outcomes(host).acknowledge_result(&OutcomeId::Numbered { session, number });
        }
        leader.request_commit(&mut self.shared, host, Urgency::Deferred);
    }

    pub(super) fn create_transaction(
        &mut self,
        host: &mut Host,
        epoch: Epoch,
        target: Target,
        origin: Origin,
        timeout: Duration,
    ) -> Box<Transaction> {
        let Target { kind, reference, method, arguments } = target;
        let mut seed = [0; 16];
        self.executor.seeds.read_exact(&mut seed).expect("the output of BLAKE3 is endless");
        let wall_time_ms = host.timelines.get_wall_time(host.now).as_millis() as u64;
        Box::new(Transaction {
            id: self.executor.create_task_id(),
            priority: self.shared.create_attempt_id(host.now),
            epoch,
            invocation: Invocation { kind, target: reference, method, arguments, wall_time_ms, seed },
            origin,
            phase: Phase::Ready,
            cache: Fetched::default(),
            forced_failure: None,
            lane: Lane::Inline,
            job: None,
            round: 0,
            incomplete_count: 0,
            guessing: super::Guessing::Allowed,
            refusal_score: 0,
            window: None,
            sequenced_rows: Default::default(),
            last_submission: None,
            reserved: Vec::new(),
            exact_rows: Vec::new(),
            started_at: host.now.monotonic,
            deadline: host.now.monotonic.saturating_add(timeout),
            has_had_job: false,
            first_conflict_at: None,
            is_in_doubt: false,
            is_restarting: false,
            is_prefetching: true,
            has_checked_deploy: false,
            has_timer: false,
            is_original: false,
            repeats: Vec::new(),
        })
    }
}
