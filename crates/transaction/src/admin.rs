//! Operator requests and the report.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use serde::Serialize;
use vatline_model::{
    ErrorCode, Failure, InvocationKind, Now, TimelineId, Urgency,
    admin::call_times::NodeCallTimes,
    admin::transaction::{
        DeadLetter, DeadLetterCount, NodeDeadLetters, PreparedRange, TransactionReport, TransactionRequest,
    },
    client::ResponseBody,
};

use crate::{
    Host, Requester, Transactions,
    context::Context,
    executor::{Executor, Target},
    leader::{Gated, JointResponse, Leader, Leaders, list_dead_letters},
    services::Services,
};

const INSPECT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPORTED_CELLS: usize = 10;
const MAX_COUNTED_IDLE_VATS: usize = 100_000;

fn encode_answer(answer: &impl Serialize) -> ResponseBody {
    ResponseBody::Admin(serde_json::to_string(answer).expect("operator answers have only string keys"))
}

pub(crate) fn handle_admin_request(
    executor: &mut Executor,
    context: &mut Context,
    requester: Requester,
    request: TransactionRequest,
) {
    match request {
        TransactionRequest::GetPreparedRange { timeline } => {
            let iter_starts = || {
                let leaders = context.leaders.values().filter(|leader| timeline.is_none_or(|id| id == leader.timeline));
                leaders.flat_map(|leader| leader.iter_unapplied_attempts()).map(|attempt| attempt.start)
            };
            let epoch = timeline.and_then(|timeline| context.leaders.get(&timeline)).map(|leader| leader.epoch);
            let range = PreparedRange { epoch, earliest_start: iter_starts().min(), latest_start: iter_starts().max() };
            context.services.respond(requester, encode_answer(&range));
        }
        TransactionRequest::GetCallTimes => {
            let methods = context.services.call_times.list_methods(context.host.engine, true);
            let times = NodeCallTimes { incarnation: context.services.process.incarnation.into(), methods };
            context.services.respond(requester, encode_answer(&times));
        }
        TransactionRequest::ListPrepared { limit } => {
            let mut attempts: Vec<_> =
                context.leaders.values().flat_map(|leader| leader.list_prepared(context.host.now)).collect();
            attempts.sort_by_key(|attempt| Reverse(attempt.age_ms));
            attempts.truncate(limit as usize);
            context.services.respond(requester, encode_answer(&attempts));
        }
        TransactionRequest::ListDeadLetters { timeline, limit, after_id } => {
            if timeline.is_some_and(|timeline| context.require_leadership(requester, timeline).is_none()) {
                return;
            }
            answer_with_dead_letters(context, requester, timeline, after_id.as_deref(), limit, |letters| letters);
        }
        TransactionRequest::ListNodeDeadLetters { limit, after_id } => {
            let (timelines, mut idle_vats) =
                (context.leaders.keys().copied().collect(), context.host.timelines.list_idle_vats());
            // The client asks the leader of each vat that no answer covers.
            let unlisted_vats = context.host.timelines.list_idle_vats_with_dead_letters();
            idle_vats.0.iter_mut().for_each(|(_, vats)| *vats -= &unlisted_vats);
            answer_with_dead_letters(context, requester, None, after_id.as_deref(), limit, |letters| NodeDeadLetters {
                letters,
                timelines,
                idle_vats,
            });
        }
        TransactionRequest::CountDeadLetters => {
            let idle_count = count_idle_dead_letters(context);
            let counts = context.leaders.values_mut().map(|leader| leader.count_dead_letters(context.host));
            let body = encode_answer(&counts.chain([idle_count]).sum::<DeadLetterCount>());
            let response = JointResponse::new(requester, body);
            // The successor of a deposed leader counts the same letters. A count of 0 adds nothing, and needs no confirmation.
            for leader in context.leaders.values_mut() {
                if leader.count_dead_letters(context.host).count > 0 && !leader.has_uncommitted_dead_letters() {
                    leader.respond_after_confirmation(context.services, context.host, response.clone());
                }
            }
            respond_after_commits(context, response, Leader::has_uncommitted_dead_letters);
        }
        TransactionRequest::ResolveDeadLetter { timeline, id, is_discarded } => {
            if context.require_leadership(requester, timeline).is_none() {
                return;
            }
            let leader = context.leaders.get_mut(&timeline).expect("leadership was just checked");
            let body = if leader.resolve_dead_letter(context.services, context.host, &id, is_discarded) {
                encode_answer(&())
            } else {
                let message = format!("timeline {timeline} has no dead letter with id {id:?}");
                ResponseBody::Refused(Failure::new(ErrorCode::InvalidRequest, message))
            };
            leader.respond_after_commit(context.services, context.host, requester, body, None);
        }
        TransactionRequest::Inspect { target, entries } => {
            let (method, arguments) = entries.map(|page| (page.field, page.start)).unwrap_or_default();
            let target = Target { kind: InvocationKind::Inspect, reference: target, method, arguments };
            executor.start_query(context, requester, target, INSPECT_TIMEOUT);
        }
        TransactionRequest::GetRevision { target } => {
            let (method, arguments) = ("revision".into(), Default::default());
            let target = Target { kind: InvocationKind::Inspect, reference: target, method, arguments };
            executor.start_query(context, requester, target, INSPECT_TIMEOUT);
        }
    }
}

impl Transactions {
    /// Responds when a majority has confirmed each leadership that this node now has among `timelines`. It writes no entry.
    pub fn respond_after_confirmations(
        &mut self,
        host: &mut Host,
        requester: Requester,
        timelines: impl Iterator<Item = TimelineId>,
        answer: &impl Serialize,
    ) {
        let response = JointResponse::new(requester, encode_answer(answer));
        for timeline in timelines {
            if let Some(leader) = self.leaders.get_mut(&timeline) {
                leader.respond_after_confirmation(&mut self.services, host, response.clone());
            }
        }
        response.release(&mut self.services);
    }
}

/// Counts one letter for each idle vat that has any, and whose first reachable replica is on this node.
fn count_idle_dead_letters(context: &Context) -> DeadLetterCount {
    let (vats, detector) =
        (context.host.timelines.list_idle_vats_with_dead_letters(), context.host.timelines.get_failure_detector());
    let is_counted_here = |vat: &TimelineId| {
        let mut nodes = context.host.placement.get_replicas(*vat).iter();
        nodes.find(|&&node| !detector.is_suspected(node)) == Some(&context.services.node)
    };
    let count = vats.iter().take(MAX_COUNTED_IDLE_VATS).filter(is_counted_here).count();
    DeadLetterCount { count, is_partial: !vats.is_empty() }
}

fn answer_with_dead_letters<Answer: Serialize>(
    context: &mut Context,
    requester: Requester,
    timeline: Option<TimelineId>,
    after_id: Option<&str>,
    limit: u32,
    create_answer: impl FnOnce(Vec<DeadLetter>) -> Answer,
) {
    let leaders = context.leaders.values().filter(|leader| timeline.is_none_or(|id| id == leader.timeline));
    let Some(letters) = list_dead_letters(leaders.map(Box::as_ref), context.host, after_id, limit) else {
        let failure = Failure::new(ErrorCode::InvalidRequest, "the id of a dead letter is 32 hexadecimal digits");
        return context.services.respond(requester, ResponseBody::Refused(failure));
    };
    // A letter that is not committed can be lost in a failover, after which its handler runs again.
    let is_awaited =
        |leader: &Leader| timeline.map_or(leader.has_uncommitted_dead_letters(), |id| id == leader.timeline);
    let response = JointResponse::new(requester, encode_answer(&create_answer(letters)));
    // A deposed leader lacks the letters of its successor. An awaited commit confirms the leadership too.
    for leader in context.leaders.values_mut().filter(|leader| timeline.is_none() && !is_awaited(leader)) {
        leader.respond_after_confirmation(context.services, context.host, response.clone());
    }
    respond_after_commits(context, response, is_awaited);
}

/// Responds when each leader that `is_awaited` has committed what it has written so far.
fn respond_after_commits(context: &mut Context, response: Arc<JointResponse>, is_awaited: impl Fn(&Leader) -> bool) {
    for leader in context.leaders.values_mut().filter(|leader| is_awaited(leader)) {
        leader.after_commit(
            context.services,
            context.host,
            Urgency::Immediate,
            Gated::RespondJointly(response.clone()),
        );
    }
    response.release(context.services);
}

pub(crate) fn create_report(
    services: &Services,
    leaders: &Leaders,
    executor: &Executor,
    now: Now,
) -> TransactionReport {
    let mut report = services.counters.clone();
    report.running_transaction_count = executor.get_running_count() as u64;
    for leader in leaders.values() {
        for attempt in leader.list_prepared(now) {
            report.prepared_count += 1;
            report.oldest_prepare_age_ms = report.oldest_prepare_age_ms.max(attempt.age_ms);
        }
        report.acceptor_record_count += leader.get_acceptor_record_count() as u64;
        report.undelivered_message_count += leader.get_undelivered_count();
        report.next_timer_due_ms = report.next_timer_due_ms.into_iter().chain(leader.next_timer_ms).min();
        report.contended_cells.extend(leader.contention.list_cells(now, leader.timeline));
    }
    report.contended_cells.sort_by_key(|cell| Reverse((cell.transactions_per_second, cell.transaction_count)));
    report.contended_cells.truncate(MAX_REPORTED_CELLS);
    report
}
