//! The promises that the scenarios test. Any step may fail with `timeline_unavailable`, and then has no effect.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::{Value as Json, json};
use vatline_client::{ErrorCode, parse_token};

use super::Evidence;
use crate::history::{DESTROYED_TALLY, FULL_TALLY, Plan, Scenario, Step, TABLE_ROW_COUNT, get_multiplier};

fn check_step(run: &Scenario, step: &Step, expected: Result<Json, ErrorCode>) -> Option<String> {
    let actual = step.result.clone().map_err(|failure| failure.code);
    (actual != expected && actual != Err(ErrorCode::TimelineUnavailable))
        .then(|| format!("scenario={} with {:?} has {step:?}, expected={expected:?}", run.number, run.plan))
}

/// A payment uses the true fields, bounds and existence of each payee, whatever other objects of the class have.
pub fn check_guessed_rows(evidence: &Evidence) -> Vec<String> {
    let (scenarios, mut violations) = (&evidence.history.scenarios, Vec::new());
    let mut differences = scenarios.totals.clone();
    for run in &scenarios.runs {
        let step = &run.steps[0];
        match &run.plan {
            Plan::Payment { payer, payees } => {
                let shares: Vec<_> = payees.iter().map(|&payee| run.number * get_multiplier(payee)).collect();
                let expected = match payees.last() {
                    Some(&DESTROYED_TALLY) => Err(ErrorCode::ObjectDestroyed),
                    Some(&FULL_TALLY) => Err(ErrorCode::CounterOutOfBounds),
                    _ => Ok(json!(shares)),
                };
                violations.extend(check_step(run, step, expected));
                for (&payee, share) in payees.iter().zip(shares).filter(|_| step.result.is_ok()) {
                    *differences.entry(payee).or_default() -= share;
                    *differences.entry(*payer).or_default() += share;
                }
            }
            Plan::ReadTotals => {
                let sum_totals =
                    |totals: Json| json!(Vec::<i64>::deserialize(totals).ok().map(|totals| totals.iter().sum::<i64>()));
                violations.extend(check_step(
                    run,
                    &Step { result: step.result.clone().map(sum_totals), ..step.clone() },
                    Ok(json!(0)),
                ));
            }
            _ => {}
        }
    }
    differences.retain(|_, difference| *difference != 0);
    violations.extend(differences.iter().map(|(tally, excess)| format!("tally={tally} has excess={excess}")));
    violations
}

/// A call or a query fails only for a cause in a committed state. No comparison has one.
pub fn check_failures(evidence: &Evidence) -> Vec<String> {
    let runs = evidence.history.scenarios.runs.iter().filter(|run| matches!(run.plan, Plan::Comparison { .. }));
    runs.flat_map(|run| run.steps.iter().filter_map(|step| check_step(run, step, Ok(json!(true))))).collect()
}

/// A tried call that fails leaves no write, callback or message, and the transaction continues.
pub fn check_tried_calls(evidence: &Evidence) -> Vec<String> {
    let mut violations = check_effects(evidence, |plan| matches!(plan, Plan::TriedCalls { .. }));
    for run in &evidence.history.scenarios.runs {
        if let Plan::TriedCalls { callees, .. } = &run.plan {
            let get_message =
                |(index, &(_, is_failing)): (_, &(_, bool))| is_failing.then(|| format!("{}/{index}", run.number));
            violations.extend(check_step(
                run,
                &run.steps[0],
                Ok(callees.iter().enumerate().map(get_message).collect()),
            ));
        }
    }
    for (index, ledger) in evidence.history.scenarios.ledgers.iter().enumerate() {
        let expected: usize = ledger.effects.values().sum();
        if ledger.totals != [expected; 2] {
            violations.push(format!("ledger={index} has totals={:?}, expected={expected}", ledger.totals));
        }
    }
    violations
}

/// A dead letter takes effect once however often it is retried, and never if it is discarded.
pub fn check_dead_letters(evidence: &Evidence) -> Vec<String> {
    let is_selected = |plan: &Plan| matches!(plan, Plan::DeadLetter { .. });
    let runs =
        evidence.history.scenarios.runs.iter().filter(|run| is_selected(&run.plan) && run.steps[0].result.is_err());
    runs.filter_map(|run| check_step(run, &run.steps[0], Ok(Json::Null)))
        .chain(check_effects(evidence, is_selected))
        .collect()
}

/// Each new vat goes to one transaction. An object keeps every use until it is destroyed, and has none afterwards.
pub fn check_lifecycles(evidence: &Evidence) -> Vec<String> {
    let mut violations = check_effects(evidence, |plan| matches!(plan, Plan::Lifecycle { .. }));
    let mut timelines: BTreeSet<_> = evidence.history.accounts.iter().map(|account| account.timeline).collect();
    for run in &evidence.history.scenarios.runs {
        let Plan::Lifecycle { is_new_vat, is_failing, .. } = run.plan else { continue };
        let creation = &run.steps[0];
        let child = creation.result.as_ref().ok().and_then(|child| parse_token(child["$ref"].as_str()?).ok());
        let Some(timeline) = child.filter(|_| !is_failing).map(|child| child.reference.timeline.0) else {
            let expected = if is_failing { Err(ErrorCode::ApplicationError) } else { Ok("a reference".into()) };
            violations.extend(check_step(run, creation, expected));
            continue;
        };
        if if is_new_vat { !timelines.insert(timeline) } else { timeline != creation.timeline } {
            violations.push(format!("scenario={} with is_new_vat={is_new_vat} got timeline={timeline}", run.number));
        }
        violations.extend((!is_lifecycle_serializable(run)).then(|| format!("no serial order explains {run:?}")));
    }
    violations
}

fn is_lifecycle_serializable(run: &Scenario) -> bool {
    let mut use_counts: Vec<_> = run.iter_results("useChild").map(|(_, count)| count.as_u64()).collect();
    use_counts.sort_unstable();
    let (total, destruction) = (use_counts.len() as u64, run.iter_results("destroyChild").next());
    let is_explained = |step: &Step| match (&*step.method, step.get_error_code()) {
        (_, Some(ErrorCode::ObjectDestroyed)) => {
            destruction.is_some_and(|(destruction, _)| destruction.start <= step.end)
        }
        ("getUseCount", _) => destruction.is_none() && step.result == Ok(total.into()),
        (_, code) => code.is_none_or(|code| code == ErrorCode::TimelineUnavailable),
    };
    use_counts.into_iter().eq((1..=total).map(Some))
        && destruction.is_none_or(|(_, count)| *count == total)
        && run.steps.iter().all(is_explained)
}

/// Large writes commit once each and in real-time order. A query sees all rows of one of them, and of no outdated one.
pub fn check_large_transactions(evidence: &Evidence) -> Vec<String> {
    let (mut violations, mut groups) = (Vec::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for run in &evidence.history.scenarios.runs {
        let Plan::LargeWrite { group } = run.plan else { continue };
        let (writes, reads) = groups.entry(group).or_default();
        writes
            .extend(run.iter_results("writeTables").map(|(step, generation)| (generation.as_u64().unwrap_or(0), step)));
        reads.extend(run.iter_results("readTables"));
        let failed_steps = run.steps.iter().filter(|step| step.result.is_err());
        violations.extend(failed_steps.filter_map(|step| check_step(run, step, Ok("a generation".into()))));
    }
    for (group, (mut writes, reads)) in groups {
        writes.sort_by_key(|&(generation, _)| generation);
        let is_possible = |generation: u64, step: &Step| {
            generation <= writes.len() as u64
                && writes.iter().all(|&(other, write)| {
                    if other <= generation { write.start <= step.end } else { step.start <= write.end }
                })
        };
        for (expected, &(generation, step)) in (1..).zip(&writes) {
            if generation != expected || !is_possible(generation, step) {
                violations.push(format!("group={group} has {step:?} as the write with index={expected}"));
            }
        }
        for (step, result) in reads {
            let is_correct = <(u64, Vec<u64>)>::deserialize(result).is_ok_and(|(generation, row_counts)| {
                is_possible(generation, step)
                    && row_counts.iter().all(|&count| count == generation.min(1) * TABLE_ROW_COUNT)
            });
            violations.extend(
                (!is_correct).then(|| format!("group={group} has a partial, stale or uncommitted read: {step:?}")),
            );
        }
    }
    violations
}

/// Compares the ledgers with the answers of the scenarios whose plan `is_selected`.
fn check_effects(evidence: &Evidence, is_selected: impl Fn(&Plan) -> bool) -> Vec<String> {
    let (scenarios, mut counts) = (&evidence.history.scenarios, BTreeMap::<_, (usize, usize)>::new());
    for run in scenarios.runs.iter().filter(|run| is_selected(&run.plan)) {
        run.list_expected_effects().into_iter().for_each(|effect| counts.entry(effect).or_default().1 += 1);
        let prefix = format!("{}/", run.number);
        for (index, ledger) in scenarios.ledgers.iter().enumerate() {
            for (label, &count) in
                ledger.effects.range(prefix.clone()..).take_while(|(label, _)| label.starts_with(&prefix))
            {
                counts.entry((index, label.clone())).or_default().0 = count;
            }
        }
    }
    let mismatches = counts.into_iter().filter(|(_, (actual, expected))| actual != expected);
    let describe = |((ledger, label), (actual, expected))| {
        format!("ledger={ledger} has label={label} with count={actual}, expected={expected}")
    };
    mismatches.map(describe).collect()
}
