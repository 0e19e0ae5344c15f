//! Messages and timers arrive exactly once if their transaction commits, or leave one dead letter. Messages arrive in
//! send order, and timers not before their time.

use std::collections::BTreeMap;

use super::Evidence;
use crate::history::{Operation, Time, Transaction, Turn};

/// Covers the difference between the clocks of the nodes and that of the load.
const CLOCK_MARGIN_MICROSECONDS: u64 = 200_000;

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

    let mut letter_counts = BTreeMap::<Transaction, (usize, usize)>::new();
    for &number in &evidence.history.dead_letters {
        letter_counts.entry(number).or_default().0 += 1;
    }
    for operation in evidence.history.operations.iter().filter(|operation| evidence.is_applied(operation.number)) {
        if operation.action.get_message().is_some_and(|message| message.is_failing) {
            letter_counts.entry(operation.number).or_default().1 += 1;
        }
    }
    for (number, (actual, expected)) in letter_counts.into_iter().filter(|(_, counts)| counts.0 != counts.1) {
        violations.push(format!("operation={number} has dead_letter_count={actual}, expected={expected}"));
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
    violations.extend(evidence.history.record.iter().flat_map(|record| check_send_order(evidence, &record.turns)));
    violations
}

/// A timeline handles the messages of another in the order of the sending turns, also if concurrent calls on different
/// objects have sent them to different objects. The `turns` of each timeline are in the order of their indexes.
fn check_send_order(evidence: &Evidence, turns: &[Turn]) -> Vec<String> {
    let iter_commits = |methods: &'static [&str]| {
        let commits = turns.iter().filter(|turn| turn.error.is_none() && methods.contains(&&*turn.method));
        commits.filter_map(|turn| {
            let number = turn.first_argument?.abs();
            evidence.operations.get(&number)?.action.get_message()?.delay_ms.is_none().then_some((number, turn))
        })
    };
    let sending_turns: BTreeMap<_, _> = iter_commits(&["transfer", "purchase"]).collect();
    let (mut violations, mut latest_sends) = (Vec::new(), BTreeMap::<_, (u64, Transaction)>::new());
    for (number, delivery) in iter_commits(&["receive"]) {
        let Some(&&Turn { timeline, index, .. }) = sending_turns.get(&number) else { continue };
        let (latest_index, latest_number) = latest_sends.entry((timeline, delivery.timeline)).or_default();
        if index < *latest_index {
            violations.push(format!(
                "the message of operation={latest_number} overtook that of operation={number}, although they have \
                 indexes {latest_index} and {index} in timeline={timeline}"
            ));
        } else {
            (*latest_index, *latest_number) = (index, number);
        }
    }
    violations
}

/// No client sees the effect of a timer before its delay has passed since the start of the call that set it.
pub fn check_timers(evidence: &Evidence) -> Vec<String> {
    let history = evidence.history;
    // For each account and version, when a client first saw that version or a later one.
    let mut seen_times: Vec<_> =
        history.accounts.iter().map(|account| vec![Time::MAX; account.log.len() + 1]).collect();
    for (exchange, observations) in history.operations.iter().filter_map(Operation::find_observations) {
        for seen in observations {
            if let Some(time) = seen_times.get_mut(seen.account).and_then(|times| times.get_mut(seen.version)) {
                *time = exchange.end.min(*time);
            }
        }
    }
    for times in &mut seen_times {
        (1..times.len()).rev().for_each(|version| times[version - 1] = times[version - 1].min(times[version]));
    }
    let find_violation = |operation: &Operation| {
        let message = operation.action.get_message()?;
        let due_time = operation.get_start() + message.delay_ms? * 1000;
        let version = *evidence.versions.get(&(-operation.number, message.receiver))?;
        let advance = due_time.saturating_sub(seen_times[message.receiver][version]);
        let mut clock_steps = history.faults.iter().filter(|fault| fault.is_clock_step);
        let is_excused = clock_steps.any(|step| step.start <= due_time && operation.get_start() <= step.end);
        (advance > CLOCK_MARGIN_MICROSECONDS && !is_excused)
            .then(|| format!("the timer of operation={} was seen {advance} µs before its time", operation.number))
    };
    history.operations.iter().filter_map(find_violation).collect()
}
