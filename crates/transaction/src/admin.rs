//! Operator requests and the report.

use std::{cmp::Reverse, time::Duration};

use serde::Serialize;
use vatline_model::{
    ErrorCode, Failure, InvocationKind, Now,
    admin::transaction::{DeadLetterCount, PreparedRange, TransactionReport, TransactionRequest},
    client::ResponseBody,
};

use crate::{
    Requester,
    context::Context,
    executor::{Executor, Target},
    leader::{Leaders, list_dead_letters},
    services::Services,
};

const INSPECT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPORTED_CELLS: usize = 10;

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
            let leaders = context.leaders.values().filter(|leader| timeline.is_none_or(|id| id == leader.timeline));
            let body = match list_dead_letters(leaders.map(Box::as_ref), context.host, after_id.as_deref(), limit) {
                Some(letters) => encode_answer(&letters),
                None => ResponseBody::Refused(Failure::new(
                    ErrorCode::InvalidRequest,
                    "the id of a dead letter is 32 hexadecimal digits",
                )),
            };
            // A letter that is not committed can be lost in a failover, after which its handler runs again.
            match timeline.and_then(|timeline| context.leaders.get_mut(&timeline)) {
                Some(leader) => leader.respond_after_commit(context.services, context.host, requester, body),
                None => context.services.respond(requester, body),
            }
        }
        TransactionRequest::CountDeadLetters => {
            let counts = context.leaders.values_mut().map(|leader| leader.count_dead_letters(context.host));
            context.services.respond(requester, encode_answer(&counts.sum::<DeadLetterCount>()));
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
            leader.respond_after_commit(context.services, context.host, requester, body);
        }
        TransactionRequest::Inspect { target, entries } => {
            let (method, arguments) = entries.map(|page| (page.field, page.start)).unwrap_or_default();
            let target = Target { kind: InvocationKind::Inspect, reference: target, method, arguments };
            executor.start_query(context, requester, target, INSPECT_TIMEOUT);
        }
    }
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
    report.contended_cells.sort_by_key(|cell| Reverse(cell.transaction_count));
    report.contended_cells.truncate(MAX_REPORTED_CELLS);
    report
}
