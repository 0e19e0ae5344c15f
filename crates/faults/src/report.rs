//! The summary of a run: what the answers were, how long each recovery took, and the verdicts.

use std::collections::BTreeMap;

use vatline_client::ErrorCode;

use crate::{
    checks::Verdict,
    history::{Answer, Fault, HOT_ACCOUNT, History, Operation, Time, sum_increases},
};

const MAX_PRINTED_VIOLATIONS: usize = 5;
/// The target for the first `timeline_unavailable`, and for writes to objects that an interrupted attempt had prepared.
const RESOLUTION_TARGET_MS: u64 = 2000;

/// A write that takes longer is part of a backlog.
const SLOW_WRITE_MICROSECONDS: u64 = 1_000_000;

pub fn format_report(history: &History, verdicts: &[Verdict]) -> String {
    let mut answer_counts = BTreeMap::new();
    for exchange in history.operations.iter().filter_map(|operation| operation.exchanges.first()) {
        let name = match &exchange.answer {
            Answer::Committed(_) => "committed".into(),
            Answer::Aborted(Some(failure)) | Answer::Refused(failure) => failure.code.to_string(),
            Answer::Aborted(None) => "aborted".into(),
            Answer::Unknown | Answer::Invalid(_) => "none".into(),
        };
        *answer_counts.entry(name).or_insert(0) += 1;
    }
    let mut lines = vec![format!("{} operations; first answers: {answer_counts:?}\n", history.operations.len())];
    let mut step_counts = BTreeMap::<_, [usize; 2]>::new();
    for step in history.scenarios.runs.iter().flat_map(|run| &run.steps) {
        step_counts.entry(&step.method).or_default()[usize::from(step.result.is_err())] += 1;
    }
    lines.push(format!(
        "{} followed turns, {} token probes; successes and failures in scenarios: {step_counts:?}\n",
        history.record.as_ref().map_or(0, |record| record.turns.len()),
        history.token_probes.len()
    ));
    if !history.metric_samples.is_empty() {
        let mut totals = BTreeMap::new();
        for ((role, _), increase) in sum_increases(&history.metric_samples) {
            *totals.entry(role).or_insert(0) += increase;
        }
        lines.push(format!(
            "Sequenced calls, mirrored batches, relayed messages and closed streams, by role: {totals:?}\n"
        ));
    }
    if !history.faults.is_empty() && !history.accounts.is_empty() {
        lines.push("Times in ms; * marks a missed target.".into());
        lines.push(format_row(
            [
                "fault",
                "commit gap",
                "hot gap",
                "one timeline",
                "several",
                "backlog",
                "refusal",
                "unavailable",
                "repair",
                "detail",
            ]
            .map(String::from),
        ));
        lines.extend(history.faults.iter().map(|fault| format_row(measure_recovery(history, fault))));
        lines.push(String::new());
    }
    for Verdict { promise, violations } in verdicts {
        lines.push(format!("{promise}: {} violation(s)", violations.len()));
        lines.extend(violations.iter().take(MAX_PRINTED_VIOLATIONS).map(|violation| format!("  {violation}")));
    }
    lines.join("\n")
}

fn format_row(
    [name, gap, hot_gap, single, several, backlog, refusal, unavailable, repair, detail]: [String; 10],
) -> String {
    format!(
        "{name:<22}{gap:>10}{hot_gap:>9}{single:>14}{several:>9}{backlog:>9}{refusal:>9}{unavailable:>13}{repair:>8}  {detail}"
    )
}

/// Returns the columns of one fault. `docs/guarantees.md` defines them.
fn measure_recovery(history: &History, fault: &Fault) -> [String; 10] {
    let window_end = fault.repair.unwrap_or(fault.end);
    let is_affected = |operation: &&Operation| {
        let end = operation.find_decision().map_or(Time::MAX, |decision| decision.end);
        operation.get_start() <= window_end && end >= fault.start
    };
    let needs_lost_timeline = |operation: &Operation| {
        history.list_timelines(&operation.action).iter().any(|timeline| fault.lost_timelines.contains(timeline))
    };
    // An HTTP request can go to the faulty node itself, and an abandoned call is decided only at the end of the run.
    let is_timed = |operation: &&Operation| {
        operation.action.is_write()
            && operation.exchanges.iter().take_while(|exchange| !exchange.answer.is_final()).all(|e| !e.is_http)
            && operation.find_decision().is_some_and(|decision| !decision.is_http)
            && !operation.exchanges.iter().any(|exchange| matches!(exchange.answer, Answer::Refused(_)))
            && !needs_lost_timeline(operation)
    };
    let find_slowest = |is_single: bool| {
        let operations = history.operations.iter().filter(is_affected).filter(is_timed);
        let operations =
            operations.filter(|operation| (history.list_timelines(&operation.action).len() == 1) == is_single);
        operations.filter_map(|operation| Some(operation.find_decision()?.end - operation.get_start())).max()
    };
    // The end of a fault can start a backlog too, so this looks as far as the next one.
    let later_faults = history.faults.iter().filter(|other| !other.is_planned && other.start > fault.end);
    let period = fault.start..later_faults.map(|other| other.start).min().unwrap_or(Time::MAX);
    let is_slow = |operation: &&Operation| {
        let is_late = |end| end - operation.get_start() > SLOW_WRITE_MICROSECONDS && period.contains(&end);
        operation.find_decision().is_some_and(|decision| is_late(decision.end))
    };
    let slow_writes = history.operations.iter().filter(is_slow).filter(is_timed);
    let backlog = slow_writes.filter_map(|operation| Some(operation.find_decision()?.end - fault.start)).max();
    let mut hit_roles: Vec<_> = history.list_hit_roles(fault).into_iter().map(|(role, _)| role).collect();
    hit_roles.dedup();
    let exchanges = history.operations.iter().flat_map(|operation| operation.exchanges.first().map(|e| (operation, e)));
    let (lost_refusals, other_refusals): (Vec<_>, Vec<_>) = exchanges
        .filter(|(_, e)| {
            e.answer.has_code(ErrorCode::TimelineUnavailable) && (fault.start..window_end).contains(&e.end)
        })
        .partition(|(operation, _)| needs_lost_timeline(operation));
    let first_refusal = lost_refusals.iter().map(|(_, exchange)| exchange.end - fault.start).min();
    let resolution_target = fault.target_ms.map(|_| RESOLUTION_TARGET_MS);
    [
        fault.name.clone(),
        format_duration(measure_commit_gap(history, fault, window_end, |_| true), fault.target_ms),
        format_duration(measure_commit_gap(history, fault, window_end, |index| index == HOT_ACCOUNT), fault.target_ms),
        format_duration(find_slowest(true), resolution_target),
        format_duration(find_slowest(false), None),
        format_duration(backlog.filter(|_| !fault.is_planned), None),
        format_duration(first_refusal, resolution_target),
        other_refusals.len().to_string(),
        format_duration(fault.repair.map(|repair| repair - fault.end), None),
        if hit_roles.is_empty() { fault.detail.clone() } else { format!("hit={hit_roles:?} {}", fault.detail) },
    ]
}

/// Returns the longest time without an acknowledged write to the included accounts of any one timeline that was not lost.
fn measure_commit_gap(
    history: &History,
    fault: &Fault,
    window_end: Time,
    is_included: fn(usize) -> bool,
) -> Option<u64> {
    let mut commit_times = BTreeMap::<_, Vec<_>>::new();
    for operation in history.operations.iter().filter(|operation| operation.action.is_write()) {
        let Some(commit) = operation.find_commit().filter(|commit| commit.end >= fault.start) else { continue };
        for index in operation.action.list_accounts().into_iter().filter(|&index| is_included(index)) {
            let timeline = history.accounts[index].timeline;
            commit_times.entry(timeline).or_insert_with(|| vec![fault.start]).push(commit.end);
        }
    }
    commit_times.retain(|timeline, _| !fault.lost_timelines.contains(timeline));
    commit_times.values_mut().for_each(|times| times.sort_unstable());
    let gaps = commit_times.values().flat_map(|times| times.windows(2).take_while(|pair| pair[0] <= window_end));
    gaps.map(|pair| pair[1] - pair[0]).max()
}

fn format_duration(microseconds: Option<u64>, target_ms: Option<u64>) -> String {
    match microseconds.map(|microseconds| microseconds / 1000) {
        Some(milliseconds) if target_ms.is_some_and(|target| milliseconds > target) => format!("*{milliseconds}"),
        Some(milliseconds) => milliseconds.to_string(),
        None => "-".into(),
    }
}
