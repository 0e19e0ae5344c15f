//! A transaction is applied once and in full, or not at all, and nobody sees a state that never existed.

use std::collections::BTreeMap;

use super::Evidence;
use crate::history::{
    Action, Answer, CONDITIONAL_SALE_STRIDE, HOT_ACCOUNT, INITIAL_BALANCE, INITIAL_CREDIT, Observation, Operation,
};

pub fn check_atomicity(evidence: &Evidence) -> Vec<String> {
    let mut violations = check_final_state(evidence);
    for operation in &evidence.history.operations {
        let violation = find_impossible_observation(evidence, operation);
        violations.extend(violation.map(|violation| format!("operation={}: {violation}", operation.number)));
    }
    violations
}

pub(super) fn check_final_state(evidence: &Evidence) -> Vec<String> {
    let mut violations = Vec::new();
    for (&transaction, writes) in &evidence.writes {
        let expected = evidence.list_expected_writes(transaction);
        if *writes != expected {
            violations.push(format!("transaction={transaction} has writes={writes:?}, expected={expected:?}"));
        }
    }
    for (index, account) in evidence.history.accounts.iter().enumerate() {
        let credit = INITIAL_CREDIT + account.credit_log.iter().map(|&(_, delta)| delta).sum::<i64>();
        let balance = account.log.last().map_or(INITIAL_BALANCE, |entry| entry.balance);
        let expected = Observation { account: index, version: account.log.len(), balance, credit: Some(credit) };
        let expected = (expected, [account.log.len(), account.credit_log.len()]);
        let actual = (account.observation, account.sizes);
        if actual != expected || credit < 0 || account.log.iter().any(|entry| entry.balance < 0) {
            violations.push(format!("account={index} is overdrawn or ends as {actual:?}, expected={expected:?}"));
        }
    }
    violations
}

/// Every entry of a sale, and of the handler of its message, has the version that the sale produced at the hot account.
/// An executor that began with an old copy of that account must not commit what it computed from the copy.
pub fn check_serial_numbers(evidence: &Evidence) -> Vec<String> {
    let mut violations = Vec::new();
    for (index, account) in evidence.history.accounts.iter().enumerate() {
        for entry in &account.log {
            let number = entry.transaction.abs();
            let is_sale = evidence.operations.get(&number).is_some_and(|operation| operation.action.is_sale());
            let expected = evidence.versions.get(&(number, HOT_ACCOUNT)).copied().filter(|_| is_sale);
            if entry.serial != expected {
                violations.push(format!("account={index} has {entry:?}, expected serial={expected:?}"));
            } else if number % CONDITIONAL_SALE_STRIDE == 0 && expected.is_some_and(|serial| serial % 2 == 0) {
                violations
                    .push(format!("account={index} has {entry:?}, although the condition of that sale was false"));
            }
        }
    }
    violations
}

fn find_impossible_observation(evidence: &Evidence, operation: &Operation) -> Option<String> {
    let (exchange, observations) = operation.find_observations()?;
    for observation @ &Observation { account, version, balance, credit } in &observations {
        let log = &evidence.history.accounts.get(account)?.log;
        let expected = version.checked_sub(1).map_or(Some(INITIAL_BALANCE), |index| Some(log.get(index)?.balance));
        if expected != Some(balance) || credit.is_some_and(|credit| credit < 0) {
            return Some(format!("saw {observation:?}, but that version has balance={expected:?}"));
        }
    }
    if matches!(exchange.answer, Answer::Aborted(_)) {
        let seen @ Observation { account, version, balance, .. } = observations[0];
        let lacks_funds =
            operation.action.list_changes().iter().any(|&(index, delta)| index == account && balance + delta < 0);
        let is_conditional = operation.action.is_sale() && operation.number % CONDITIONAL_SALE_STRIDE == 0;
        let is_rejected = is_conditional && account == HOT_ACCOUNT && version % 2 == 1;
        return (!lacks_funds && !is_rejected).then(|| format!("failed, although {seen:?} is no reason"));
    }

    let seen_versions: BTreeMap<_, _> = observations.iter().map(|seen| (seen.account, seen.version)).collect();
    let mut expected_accounts = operation.action.list_accounts();
    expected_accounts.sort_unstable();
    if !matches!(operation.action, Action::MoveCredit { .. }) && !seen_versions.keys().eq(&expected_accounts) {
        return Some(format!("returned {observations:?}, expected accounts={expected_accounts:?}"));
    }
    // A fractured read shows in the newest transaction of some account, or else as a cycle in the order checks.
    for writer in seen_versions.iter().filter_map(|(&account, &version)| evidence.find_writer(account, version)) {
        for (&(_, account), &version) in evidence.versions.range((writer, 0)..(writer + 1, 0)) {
            if seen_versions.get(&account).is_some_and(|&seen_version| seen_version < version) {
                return Some(format!("saw transaction={writer}, but not its write to account={account}"));
            }
        }
    }
    let total_credit: i64 = observations.iter().filter_map(|seen| seen.credit).sum();
    let expected_credit = INITIAL_CREDIT * evidence.history.accounts.len() as i64;
    let is_complete = observations.len() == evidence.history.accounts.len();
    (matches!(operation.action, Action::Audit { .. }) && is_complete && total_credit != expected_credit)
        .then(|| format!("saw total_credit={total_credit}, expected={expected_credit}"))
}
