//! The promises of live queries.

use super::{Evidence, order::check_query_snapshots};
use crate::history::{Answer, History, Operation, Transaction};

/// Each value is a snapshot like that of a query, none is older than the one before, and the last is the final state.
pub(super) fn check_live_queries(&Evidence { history, .. }: &Evidence) -> Vec<String> {
    if history.watches.is_empty() {
        return Vec::new();
    }
    let (mut violations, mut operations) = (Vec::new(), history.operations.clone());
    for (index, watch) in history.watches.iter().enumerate() {
        let mut previous = &Vec::new();
        // Until its first value, a watch can fail like a query.
        for exchange in watch.exchanges.iter().skip_while(|exchange| !exchange.answer.is_final()) {
            let Answer::Committed(Some(value)) = &exchange.answer else {
                violations.push(format!("watcher={index} got answer={:?}", exchange.answer));
                continue;
            };
            if value == previous || previous.iter().zip(value).any(|(earlier, later)| later.version < earlier.version) {
                violations.push(format!("watcher={index} got value={value:?} after value={previous:?}"));
            }
            previous = value;
            let (number, action) = (operations.len() as Transaction + 1, watch.action.clone());
            operations.push(Operation { number, action, id: None, exchanges: vec![exchange.clone()] });
        }
        violations.extend((!history.has_final_value(watch)).then(|| format!("watcher={index} lacks the final state")));
    }
    let history = History { operations, accounts: history.accounts.clone(), ..History::default() };
    violations.extend(check_query_snapshots(&Evidence::new(&history)));
    violations
}
