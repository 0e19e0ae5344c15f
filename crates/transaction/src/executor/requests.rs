//! Turns requests and messages into transactions.

use std::{io::Read, time::Duration};

use bytes::Bytes;
use vatline_model::{
    Epoch, ErrorCode, Failure, Invocation, InvocationKind, Lane, LeaderStatus, Message, Reference, SessionId,
    TimelineId, TransactionId, Urgency,
    client::{CallKind, ResponseBody},
};

use super::{Call, Executor, Kind, Origin, Phase, Query, Transaction, background::JobState, reads::Reads};
use crate::{
    ClientRequest, Requester,
    claim::{Claim, Retention},
    context::Context,
    outcomes::{Outcome, OutcomeId, find_committed_outcome},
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

impl Executor {
    pub(crate) fn handle_request(&mut self, context: &mut Context, requester: Requester, request: ClientRequest) {
        match request {
            ClientRequest::Call { kind, id, target, method, arguments, acknowledged, timeout } => {
                let timeline = target.timeline;
                let Some(epoch) = context.require_leadership(requester, timeline) else { return };
                let (retention, acknowledged_numbers) = match id {
                    TransactionId::Numbered { .. } if kind != CallKind::Retained => {
                        (Retention::UntilAcknowledged, acknowledged)
                    }
                    _ => (Retention::UntilExpired, Vec::new()),
                };
                let kind = match kind {
                    CallKind::Acknowledging | CallKind::Retained => InvocationKind::Call,
                    CallKind::CreateRoot => InvocationKind::CreateRoot,
                    CallKind::StartJob => InvocationKind::StartJob,
                    CallKind::ReplaceReference { revokes_facets } => {
                        InvocationKind::ReplaceReference { revokes_facets }
                    }
                };
                let claim = Claim::Outcome { id: OutcomeId::new(&id, &target), retention };
                let call = Call { acknowledged_numbers, ..Call::new(Origin::Client(requester), claim).with_id(id) };
                let target = Target { kind, reference: target, method, arguments };
                let transaction = self.create_transaction(context, epoch, target, Kind::Call(call), timeout);
                self.admit_call(context, transaction);
            }
            ClientRequest::Query { target, method, arguments, timeout } => {
                let target = Target { kind: InvocationKind::Query, reference: target, method, arguments };
                self.start_query(context, requester, target, timeout);
            }
            ClientRequest::Outcome { target, id } => {
                let (timelines, timeline) = (&*context.host.timelines, target.timeline);
                if timelines.get_leader_status(timeline) == LeaderStatus::NoQuorum
                    && context.services.router.get_health(timeline) == Health::Unavailable
                    && let Some(Outcome { is_committed, .. }) =
                        find_committed_outcome(timelines, timeline, &OutcomeId::new(&id, &target))
                {
                    return context.services.respond(requester, ResponseBody::Outcome { is_committed });
                }
                let Some(epoch) = context.require_leadership(requester, target.timeline) else { return };
                let claim = Claim::Outcome { id: OutcomeId::new(&id, &target), retention: Retention::Cancellation };
                let target = Target {
                    kind: InvocationKind::Call,
                    reference: target,
                    method: String::new(),
                    arguments: Bytes::new(),
                };
                let call = Call::new(Origin::Outcome(requester), claim).with_id(id);
                let mut transaction = self.create_transaction(context, epoch, target, Kind::Call(call), Duration::MAX);
                transaction.forced_failure =
                    Some(Failure::new(ErrorCode::Cancelled, "an outcome request for this id arrived before the call"));
                // It runs no application code and ends a client's uncertainty, so it neither waits nor is refused.
                self.advance(context, transaction);
            }
            ClientRequest::Acknowledge { timeline, session, numbers } => {
                self.handle_acknowledgement(context, requester, timeline, session, &numbers);
            }
            ClientRequest::Watch(_) => unreachable!("the live queries take their own requests"),
            ClientRequest::Admin(request) => crate::admin::handle_admin_request(self, context, requester, request),
        }
    }

    /// The request has no token, so it must not activate a vat, keep one active, start a probe or write for an invented
    /// session.
    fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        requester: Requester,
        timeline: TimelineId,
        session: SessionId,
        numbers: &[u64],
    ) {
        if !context.leaders.contains_key(&timeline) {
            if context.host.placement.get_replicas(timeline).is_empty() {
                context.host.placement.request_refresh();
            }
            let timelines = &*context.host.timelines;
            // A client that searches for the leader then sends its request here, whose token activates the vat. The results
            // that `numbers` name expire instead.
            let body = if timelines.is_idle(timeline) && timelines.get_leader_status(timeline) == LeaderStatus::Electing
            {
                ResponseBody::Done
            } else {
                ResponseBody::NotLeader { leader: context.find_other_leader(timeline) }
            };
            return context.services.respond(requester, body);
        }
        if !numbers.is_empty() && context.leaders[&timeline].open_outcomes(context.host).has_session(session) {
            if context.host.timelines.is_backlogged(timeline) {
                let failure = context.describe_overload(&format!("replication of timeline {timeline} is behind"));
                return context.services.respond(requester, ResponseBody::Refused(failure));
            }
            self.acknowledge_results(context, timeline, session, numbers);
        }
        context.services.respond(requester, ResponseBody::Done);
    }

    pub(crate) fn start_query(
        &mut self,
        context: &mut Context,
        requester: Requester,
        target: Target,
        timeout: Duration,
    ) {
        let Some(epoch) = context.require_leadership(requester, target.reference.timeline) else { return };
        let transaction =
            self.create_transaction(context, epoch, target, Kind::Query(Query::Client(requester)), timeout);
        self.admit_transaction(context, transaction);
    }

    /// Messages are never refused: each channel has only one running.
    pub(crate) fn start_delivery(&mut self, context: &mut Context, epoch: Epoch, (claim, message): (Claim, Message)) {
        let Message { target: reference, method, arguments, .. } = message;
        let target = Target { kind: InvocationKind::Call, reference, method, arguments };
        let call = Call::new(Origin::Delivery, claim);
        let transaction = self.create_transaction(context, epoch, target, Kind::Call(call), Duration::MAX);
        self.admit_transaction(context, transaction);
    }

    pub(super) fn acknowledge_results(
        &mut self,
        context: &mut Context,
        timeline: TimelineId,
        session: SessionId,
        numbers: &[u64],
    ) {
        let Some(leader) = context.leaders.get_mut(&timeline).filter(|_| !numbers.is_empty()) else { return };
        leader.open_outcomes(context.host).acknowledge_results(session, numbers);
        leader.request_commit(context.services, context.host, Urgency::Deferred);
    }

    pub(super) fn create_transaction(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        target: Target,
        kind: Kind,
        timeout: Duration,
    ) -> Box<Transaction> {
        let Target { kind: invocation_kind, reference, method, arguments } = target;
        let mut seed = [0; 16];
        self.seeds.read_exact(&mut seed).expect("the output of BLAKE3 is endless");
        let wall_time_ms = context.host.timelines.get_wall_time(context.host.now).as_millis() as u64;
        Box::new(Transaction {
            id: self.create_task_id(),
            priority: context.services.create_attempt_id(context.host.now),
            epoch,
            invocation: Invocation { kind: invocation_kind, target: reference, method, arguments, wall_time_ms, seed },
            started_at: context.host.now.monotonic,
            // The last instant within `timeout`, so that a request without any time left is not executed.
            deadline: context.host.now.monotonic.saturating_add(timeout).saturating_sub(Duration::from_nanos(1)),
            phase_timer: kind.create_phase_timer(context.host.now.monotonic),
            reads: Reads::new(!matches!(kind, Kind::Call(_))),
            kind,
            phase: Phase::Ready,
            lane: Lane::Inline,
            job: JobState::NeverStarted,
            reservations: Default::default(),
            admission: Default::default(),
            forced_failure: None,
            console_lines: Vec::new(),
            deploy: None,
            has_checked_deploy: false,
            has_timer: false,
        })
    }
}
