//! What clients were told about a call is true, and stays true.

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{Action, Answer, Exchange, Failure, Operation, Request};

/// Every acknowledged commit is in the final state, at the versions that the client was told.
pub fn check_durability(evidence: &Evidence) -> Vec<String> {
    let mut violations = Vec::new();
    let writes = evidence.history.operations.iter().filter(|operation| operation.action.is_write());
    for operation @ &Operation { number, .. } in writes.filter(|operation| operation.find_commit().is_some()) {
        let actual = evidence.get_writes(number);
        let observations = operation.find_observations().map(|found| found.1).unwrap_or_default();
        if !evidence.list_expected_writes(number).iter().all(|write| actual.contains(write)) {
            violations.push(format!("operation={number} was acknowledged, but has only writes={actual:?}"));
        } else if observations.iter().any(|seen| evidence.find_writer(seen.account, seen.version) != Some(number)) {
            violations.push(format!("operation={number} is not at the acknowledged versions: {observations:?}"));
        }
    }
    violations
}

/// Every call has one outcome, which matches its effect. Every error is one that the interface allows.
pub fn check_outcomes(evidence: &Evidence) -> Vec<String> {
    let describe = |operation: &Operation| {
        let violation = find_false_answer(evidence, operation)?;
        Some(format!("operation={}: {violation}: {:?}", operation.number, operation.exchanges))
    };
    evidence.history.operations.iter().filter_map(describe).collect()
}

fn find_false_answer(evidence: &Evidence, operation: &Operation) -> Option<&'static str> {
    let exchanges = &operation.exchanges;
    if !exchanges.iter().all(|exchange| is_allowed(operation, exchange)) {
        return Some("an answer is not allowed");
    }
    if operation.is_query() {
        return None;
    }
    let is_committed = operation.find_commit().is_some();
    let is_aborted = exchanges.iter().any(|exchange| matches!(exchange.answer, Answer::Aborted(_)));
    let mut calls = exchanges.iter().filter(|exchange| exchange.request == Request::Call);
    let call_answers: Vec<_> = calls.clone().map(|call| &call.answer).filter(|answer| answer.is_final()).collect();
    let are_equivalent = |pair: &[&Answer]| match (pair[0].get_failure(), pair[1].get_failure()) {
        (Some(first), Some(second)) => first.code == second.code,
        _ => pair[0] == pair[1],
    };
    if operation.id.is_none() {
        // A final answer has an id, and without one the outcome cannot be requested.
        let is_refused = calls.all(|call| matches!(call.answer, Answer::Refused(_)));
        let is_false = is_committed || is_aborted || (is_refused && evidence.is_applied(operation.number));
        is_false.then_some("a call without an id was answered or, after its refusal, took effect")
    } else if is_committed == is_aborted {
        Some(if is_committed { "the outcome changed" } else { "the outcome is unknown" })
    } else if is_aborted && evidence.is_applied(operation.number) {
        Some("an aborted call took effect")
    } else if is_committed && calls.all(|call| matches!(call.answer, Answer::Refused(_))) {
        Some("a refused call committed")
    } else if !call_answers.windows(2).all(are_equivalent) {
        Some("a repeat had another answer")
    } else {
        None
    }
}

fn is_allowed(operation: &Operation, exchange: &Exchange) -> bool {
    match &exchange.answer {
        Answer::Invalid(_) => false,
        Answer::Refused(Failure { code: ErrorCode::IdReused, .. }) => exchange.request == Request::KeyReuse,
        Answer::Committed(_) | Answer::Aborted(_) if exchange.request == Request::KeyReuse => false,
        Answer::Refused(Failure { code, .. }) => matches!(code, ErrorCode::Overloaded | ErrorCode::TimelineUnavailable),
        Answer::Aborted(Some(Failure { code, .. })) => match (code, &operation.action) {
            (ErrorCode::TimelineUnavailable, _) => true,
            (ErrorCode::Cancelled, _) => {
                operation.exchanges.iter().any(|other| other.request == Request::Outcome && other.start <= exchange.end)
            }
            (ErrorCode::ApplicationError, _) => operation.find_observations().is_some(),
            (ErrorCode::CounterOutOfBounds, Action::MoveCredit { .. })
            | (ErrorCode::ReferenceRevoked, Action::Download { .. } | Action::Preview { .. })
            | (ErrorCode::ReferenceRevoked | ErrorCode::MethodNotAllowed, Action::CallOutsideFacet { .. }) => true,
            _ => false,
        },
        Answer::Committed(_) | Answer::Aborted(None) | Answer::Unknown => true,
    }
}
