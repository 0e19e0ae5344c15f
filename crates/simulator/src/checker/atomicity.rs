//! Promise 2: no reader sees part of a transaction. Transfers conserve the total, and balances stay within bounds.

use std::collections::BTreeMap;

use super::{History, Promise, Violation, ensure};
use crate::workload::{BALANCE_LIMIT, Field, Observation};

const PROMISE: Promise = Promise::Atomicity;

pub fn check_atomicity(history: &History) -> Result<(), Violation> {
    let mut final_balances = BTreeMap::<Field, i64>::new();
    let mut vat_creators = BTreeMap::new();
    for record in history.records.values() {
        for observation in &record.observations {
            match *observation {
                Observation::Added { field, delta } => *final_balances.entry(field).or_default() += delta,
                Observation::VatCreated(timeline) => {
                    let rival = vat_creators.insert(timeline, record.program);
                    ensure!(
                        rival.is_none(),
                        PROMISE,
                        "{:?} and {rival:?} both claimed timeline={timeline}",
                        record.program
                    );
                }
                _ => {}
            }
        }
    }

    for transaction in history.list_transactions() {
        let (id, is_final) = (transaction.id, transaction.invoked_at > history.records_listed_at);
        for observation in transaction.observations {
            match observation {
                Observation::Audited { registers, counters } => {
                    let totals = (registers.iter().sum::<i64>(), counters.iter().map(|counter| counter.1).sum::<i64>());
                    ensure!(totals == (0, 0), PROMISE, "{id:?} found totals={totals:?} in {observation:?}");
                    for &(field, balance) in counters {
                        let expected = final_balances.get(&field).copied().unwrap_or(0);
                        ensure!(balance.abs() <= BALANCE_LIMIT, PROMISE, "{id:?} found balance={balance} in {field:?}");
                        ensure!(
                            !is_final || balance == expected,
                            PROMISE,
                            "{field:?} ends with balance={balance}, but the committed additions give {expected}"
                        );
                    }
                }
                Observation::VatRead { timeline, creators } if is_final => {
                    let expected = vat_creators.get(timeline);
                    ensure!(
                        creators.iter().eq(expected),
                        PROMISE,
                        "timeline={timeline} holds objects of creators={creators:?}, but was claimed by {expected:?}"
                    );
                }
                _ => {}
            }
        }
    }
    Ok(())
}
