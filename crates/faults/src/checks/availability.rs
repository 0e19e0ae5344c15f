//! Progress. The bounds here are generous; the report has the measured times.

use std::collections::BTreeSet;

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{Exchange, Fault, History};

/// Covers a commit that was complete before an outage and whose answer was still on its way.
const OUTAGE_MARGIN_MICROSECONDS: u64 = 100_000;

/// A timeline without a majority refuses work and names itself. Everything else keeps committing.
pub fn check_availability(evidence: &Evidence) -> Vec<String> {
    let outages = evidence.history.faults.iter().filter(|fault| !fault.lost_timelines.is_empty());
    outages.flat_map(|outage| check_outage(evidence.history, outage)).collect()
}

fn check_outage(history: &History, outage: &Fault) -> Vec<String> {
    let (mut violations, lost) = (Vec::new(), &outage.lost_timelines);
    let midpoint = outage.start.midpoint(outage.end);
    let is_lost = |account: usize| lost.contains(&history.accounts[account].timeline);
    let names_lost_timeline = |message: &str| {
        message
            .split(|character: char| !character.is_ascii_digit())
            .any(|word| word.parse().is_ok_and(|id| lost.contains(&id)))
    };
    let (mut written_accounts, mut stalled_accounts, mut has_refusal) = (BTreeSet::new(), BTreeSet::new(), false);
    for operation in &history.operations {
        let (number, start, accounts) = (operation.number, operation.get_start(), operation.action.list_accounts());
        if !(outage.start + OUTAGE_MARGIN_MICROSECONDS..outage.end).contains(&start) {
            continue;
        }
        let needs_lost_timeline = accounts.iter().any(|&account| is_lost(account));
        if operation.find_commit().is_some_and(|commit| commit.end < outage.end) {
            if needs_lost_timeline {
                violations.push(format!("operation={number} committed while timelines={lost:?} had no majority"));
            }
            written_accounts.extend(operation.action.list_changes().into_iter().map(|(account, _)| account));
        }
        let is_served = |decision: &Exchange| {
            decision.end - start < (outage.end - outage.start) / 4
                && !decision.answer.has_code(ErrorCode::TimelineUnavailable)
        };
        if start < midpoint && !needs_lost_timeline && !operation.find_decision().is_some_and(is_served) {
            stalled_accounts.extend(operation.action.list_changes().into_iter().map(|(account, _)| account));
        }
        for exchange in operation.exchanges.iter().filter(|exchange| start >= midpoint && exchange.end < outage.end) {
            let Some(failure) = exchange.answer.get_failure().filter(|f| f.code == ErrorCode::TimelineUnavailable)
            else {
                continue;
            };
            has_refusal = true;
            // With several timelines lost, an attempt can stay in doubt and block others.
            if !names_lost_timeline(&failure.message) || (!needs_lost_timeline && lost.len() == 1) {
                violations.push(format!(
                    "operation={number} on accounts={accounts:?} failed with {failure:?}; lost={lost:?}"
                ));
            }
        }
    }
    if !has_refusal {
        violations.push(format!("timelines={lost:?} had no majority, but nothing failed with timeline_unavailable"));
    }
    // An account without a commit is blocked only if somebody tried to write it.
    let blocked_accounts = stalled_accounts.difference(&written_accounts).filter(|_| lost.len() == 1);
    violations.extend(
        blocked_accounts.map(|index| format!("account={index} had no commit while timelines={lost:?} were lost")),
    );
    violations
}

/// No node crashed, the cluster repaired itself after each fault, and every timeline committed after the last one.
pub fn check_liveness(evidence: &Evidence) -> Vec<String> {
    let history = evidence.history;
    let last_end = history.faults.iter().map(|fault| fault.end).max().unwrap_or_default();
    let mut idle_timelines: BTreeSet<_> = history.accounts.iter().map(|account| account.timeline).collect();
    for operation in history.operations.iter().filter(|operation| operation.get_start() > last_end) {
        if evidence.is_applied(operation.number) {
            history.list_timelines(&operation.action).iter().for_each(|timeline| _ = idle_timelines.remove(timeline));
        }
    }
    let violations = idle_timelines.iter().map(|id| format!("timeline={id} committed nothing after the last fault"));
    history.incidents.iter().cloned().chain(violations).collect()
}
