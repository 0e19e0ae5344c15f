//! Messages and timers arrive exactly once if their transaction commits. Messages arrive in send order.

use std::collections::BTreeMap;

use super::Evidence;
use crate::history::{Time, Transaction};

pub fn check_messages(evidence: &Evidence) -> Vec<String> {
    let mut violations = Vec::new();
    let accounts = &evidence.history.accounts;
    for operation in evidence.history.operations.iter().filter(|operation| operation.action.get_message().is_some()) {
        let number = operation.number;
        let expected = if evidence.is_applied(number) { evidence.list_expected_writes(-number) } else { Vec::new() };
        let actual = evidence.get_writes(-number);
        if actual != expected {
            violations.push(format!("the message of operation={number} has writes={actual:?}, expected={expected:?}"));
        }
    }

    // Two messages of one channel have a known order if one account sent both, or if the first was acknowledged before
    // the second began. Their deliveries have a known order if they changed the same account.
    for account in accounts {
        let mut latest_versions = BTreeMap::<_, (usize, Transaction)>::new();
        let mut latest_starts = BTreeMap::<_, (Time, Transaction)>::new();
        for number in account.log.iter().map(|entry| -entry.transaction) {
            let Some(operation) = evidence.operations.get(&number) else { continue };
            let Some(message) = operation.action.get_message().filter(|message| message.delay_ms.is_none()) else {
                continue;
            };
            let sender = operation.action.list_accounts()[0];
            let Some(&version) = evidence.versions.get(&(number, sender)) else { continue };
            let destination = accounts[message.receiver].timeline;

            let by_version = latest_versions.entry((sender, destination)).or_default();
            let by_start = latest_starts.entry((accounts[sender].timeline, destination)).or_default();
            let is_earlier_in_time = operation.find_commit().is_some_and(|commit| commit.end < by_start.0);
            if let Some(later) =
                (version < by_version.0).then_some(by_version.1).or(is_earlier_in_time.then_some(by_start.1))
            {
                violations.push(format!("the message of operation={later} overtook that of operation={number}"));
            }
            *by_version = (version, number).max(*by_version);
            *by_start = (operation.get_start(), number).max(*by_start);
        }
    }
    violations
}
