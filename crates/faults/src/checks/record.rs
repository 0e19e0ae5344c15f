//! A follower of the record gets exactly the committed transactions, once and in order.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use serde_json::json;
use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{Observation, Operation, Record, Turn};

/// Their first argument is the number of the transaction.
const WRITE_METHODS: [&str; 6] = ["transfer", "purchase", "moveCredit", "download", "record", "receive"];

pub fn check_record(evidence: &Evidence) -> Vec<String> {
    let Some(record) = &evidence.history.record else { return Vec::new() };
    [check_indexes(record), check_participants(record), check_changes(evidence, record), check_calls(evidence, record)]
        .concat()
}

/// Indexes have no gaps or repeats, and each turn is still the same after the faults.
fn check_indexes(record: &Record) -> Vec<String> {
    let (mut violations, mut positions) = (Vec::new(), BTreeMap::new());
    for &Turn { timeline, index, .. } in &record.turns {
        let previous_index = positions.insert(timeline, index).unwrap_or(0);
        if index != previous_index + 1 {
            violations.push(format!("timeline={timeline} has index={index} after previous_index={previous_index}"));
        }
    }
    let followed: BTreeSet<_> = record.turns.iter().map(Turn::get_summary).collect();
    let reread: BTreeSet<_> = record.reread_turns.iter().copied().collect();
    violations.extend(followed.difference(&reread).map(|turn| format!("{turn:?} was read only during the faults")));
    violations.extend(reread.difference(&followed).map(|turn| format!("{turn:?} was read only after the faults")));
    violations
}

/// A transaction has one turn in each participant that its root lists, and no other.
fn check_participants(record: &Record) -> Vec<String> {
    let mut transactions = BTreeMap::<_, (Vec<u32>, Vec<u32>)>::new();
    for turn in &record.turns {
        let (actual, expected) = transactions.entry(&turn.transaction).or_default();
        actual.push(turn.timeline);
        expected.extend(&turn.participants);
    }
    let describe = |(transaction, (mut actual, mut expected)): (_, (Vec<u32>, Vec<u32>))| {
        actual.sort_unstable();
        expected.sort_unstable();
        (actual != expected)
            .then(|| format!("transaction={transaction} has turns in {actual:?}, participants={expected:?}"))
    };
    transactions.into_iter().filter_map(describe).collect()
}

/// The recorded changes rebuild both logs of every account.
fn check_changes(evidence: &Evidence, record: &Record) -> Vec<String> {
    let (mut violations, mut changes) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for change in record.turns.iter().flat_map(|turn| &turn.changes) {
        changes.entry((&*change.object, &*change.field)).or_default().push((&change.key, &change.value));
    }
    for (index, account) in evidence.history.accounts.iter().enumerate() {
        let [log, mut credit_log] =
            ["log", "creditLog"].map(|field| changes.remove(&(&*account.object, field)).unwrap_or_default());
        credit_log.sort_by_key(|(key, _)| key.as_i64());
        let expected_log: Vec<_> = (1..).zip(&account.log).collect();
        if json!([log, credit_log]) != json!([expected_log, account.credit_log]) {
            let sizes = [log.len(), credit_log.len()];
            violations.push(format!(
                "the changes of account={index} differ from its logs: sizes={sizes:?}, expected={:?}",
                account.sizes
            ));
        }
    }
    violations
}

/// Each committed call has one root turn with its id and result, and no other call has one without an error.
fn check_calls(evidence: &Evidence, record: &Record) -> Vec<String> {
    let mut commits: BTreeMap<_, _> = evidence.writes.keys().map(|&number| (number, Vec::new())).collect();
    let (mut violations, mut turns_by_id) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for turn in &record.turns {
        turn.id.iter().for_each(|id| turns_by_id.entry(id).or_default().push(turn));
        if let Some(number) =
            turn.first_argument.filter(|_| turn.error.is_none() && WRITE_METHODS.contains(&&*turn.method))
        {
            commits.entry(number).or_default().push(turn);
        }
    }
    for (number, turns) in commits {
        let operation = evidence.operations.get(&number);
        if turns.len() != usize::from(evidence.is_applied(number))
            || operation.is_some_and(|call| !has_same_result(call, turns[0]))
        {
            violations.push(format!(
                "transaction={number} has writes={:?}, but turns={turns:?}",
                evidence.get_writes(number)
            ));
        }
    }
    let iter_turns = |id| turns_by_id.get(id).into_iter().flatten().copied();
    for operation in evidence.history.operations.iter().filter(|operation| !operation.has_assigned_id()) {
        let Some(id) = &operation.id else { continue };
        let object = &evidence.history.accounts[operation.action.list_accounts()[0]].object;
        let turns: Vec<_> = iter_turns(id).filter(|turn| turn.object == *object).collect();
        let is_committed = operation.find_commit().is_some();
        let has_thrown =
            operation.exchanges.iter().any(|exchange| exchange.answer.has_code(ErrorCode::ApplicationError));
        let is_correct = match turns[..] {
            [] => !is_committed && !has_thrown,
            [turn @ Turn { error: None, .. }] => is_committed && has_same_result(operation, turn),
            [turn] => !is_committed && (!has_thrown || turn.error == Some(ErrorCode::ApplicationError)),
            _ => false,
        };
        violations.extend((!is_correct).then(|| format!("{operation:?} has turns={turns:?}")));
    }
    for step in evidence.history.scenarios.runs.iter().flat_map(|run| &run.steps) {
        let Some(id) = &step.id else { continue };
        let commit_count = iter_turns(id)
            .filter(|turn| turn.error.is_none() && turn.method == step.method && turn.timeline == step.timeline)
            .count();
        if commit_count != usize::from(step.result.is_ok()) {
            violations.push(format!("{step:?} has commit_count={commit_count}"));
        }
    }
    violations
}

fn has_same_result(operation: &Operation, turn: &Turn) -> bool {
    let recorded = Vec::<Observation>::deserialize(&turn.result["observations"]).ok();
    operation.find_observations().is_none_or(|(_, observations)| recorded == Some(observations))
}
