//! What a client learns of a `Counter` is true of some moment of its operation.
//!
//! Additions commute, so they have no order to compare with. But a moment of an operation has every addition that was
//! acknowledged before the operation began, and none that began after its answer. That bounds the value from both sides.

use std::ops::RangeInclusive;

use vatline_client::ErrorCode;

use super::Evidence;
use crate::history::{Account, Action, INITIAL_CREDIT, Operation, Time};

pub fn check_counters(evidence: &Evidence) -> Vec<String> {
    let counters: Vec<_> = evidence.history.accounts.iter().map(|account| Counter::new(evidence, account)).collect();
    let describe = |operation: &Operation| {
        Some(format!("operation={}: {}", operation.number, find_impossible_answer(evidence, &counters, operation)?))
    };
    evidence.history.operations.iter().filter_map(describe).collect()
}

fn find_impossible_answer(evidence: &Evidence, counters: &[Counter], operation: &Operation) -> Option<String> {
    let start = operation.get_start();
    if let Action::MoveCredit { sender, amount, .. } = operation.action {
        let rejection = operation.exchanges.iter().find(|e| e.answer.has_code(ErrorCode::CounterOutOfBounds));
        let bounds = counters[sender].get_bounds(start, rejection.or(operation.find_commit())?.end);
        let is_possible = if rejection.is_some() { *bounds.start() < amount } else { *bounds.end() >= amount };
        let verb = if rejection.is_some() { "was denied" } else { "took" };
        return (!is_possible).then(|| format!("{verb} amount={amount} from account={sender} with credit={bounds:?}"));
    }
    let (exchange, observations) = operation.find_observations()?;
    let start = if operation.is_query() { evidence.find_latest_start(operation, &observations) } else { start };
    observations.into_iter().find_map(|seen| {
        let (credit, bounds) = (seen.credit?, counters.get(seen.account)?.get_bounds(start, exchange.end));
        (!bounds.contains(&credit)).then(|| format!("saw {seen:?}, expected credit={bounds:?}"))
    })
}

/// The lowest and the highest value change when an addition begins or is acknowledged, depending on its sign.
struct Counter {
    begun_debits: RunningSum,
    begun_credits: RunningSum,
    acknowledged_debits: RunningSum,
    acknowledged_credits: RunningSum,
}

impl Counter {
    fn new(evidence: &Evidence, account: &Account) -> Self {
        let sum_additions = |sign: i64, get_time: fn(&Operation) -> Option<Time>| {
            let additions = account.credit_log.iter().filter(|(_, delta)| delta.signum() == sign);
            let add_time = |&(number, delta)| Some((get_time(evidence.operations.get(&number)?)?, delta));
            RunningSum::new(additions.filter_map(add_time).collect())
        };
        let get_start = |operation: &Operation| Some(operation.get_start());
        let get_end = |operation: &Operation| Some(operation.find_commit()?.end);
        Self {
            begun_debits: sum_additions(-1, get_start),
            begun_credits: sum_additions(1, get_start),
            acknowledged_debits: sum_additions(-1, get_end),
            acknowledged_credits: sum_additions(1, get_end),
        }
    }

    /// Returns the values that the counter can have had between `start` and `end`.
    fn get_bounds(&self, start: Time, end: Time) -> RangeInclusive<i64> {
        let lowest = self.acknowledged_credits.sum_before(start) + self.begun_debits.sum_before(end + 1);
        let highest = self.acknowledged_debits.sum_before(start) + self.begun_credits.sum_before(end + 1);
        INITIAL_CREDIT + lowest..=INITIAL_CREDIT + highest
    }
}

/// Times in ascending order, each with the sum of the deltas up to it.
struct RunningSum(Vec<(Time, i64)>);

impl RunningSum {
    fn new(mut deltas: Vec<(Time, i64)>) -> Self {
        deltas.sort_unstable();
        (1..deltas.len()).for_each(|index| deltas[index].1 += deltas[index - 1].1);
        Self(deltas)
    }

    fn sum_before(&self, time: Time) -> i64 {
        self.0[..self.0.partition_point(|&(other, _)| other < time)].last().map_or(0, |&(_, sum)| sum)
    }
}
