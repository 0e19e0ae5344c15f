//! One check per promise. Each takes a history and returns the violations in it.

mod atomicity;
mod availability;
mod backups;
mod counters;
mod coverage;
mod messages;
mod objects;
mod order;
mod outcomes;
mod record;
mod scenarios;
#[cfg(test)]
mod tests;
mod watches;

use std::collections::BTreeMap;

use crate::history::{AccountIndex, Action, History, Observation, Operation, Time, Transaction};

type Check = fn(&Evidence) -> Vec<String>;

const CHECKS: [(&str, Check); 27] = [
    ("durability", outcomes::check_durability),
    ("atomicity", atomicity::check_atomicity),
    ("serial numbers", atomicity::check_serial_numbers),
    ("counters", counters::check_counters),
    ("strict serializability", order::check_strict_serializability),
    ("query snapshots", order::check_query_snapshots),
    ("live queries", watches::check_live_queries),
    ("turn order", order::check_turn_order),
    ("messages", messages::check_messages),
    ("timers", messages::check_timers),
    ("tasks and cancellations", |evidence| evidence.history.effect_failure.iter().cloned().collect()),
    ("outcomes", outcomes::check_outcomes),
    ("availability", availability::check_availability),
    ("planned operations", availability::check_planned_operations),
    ("revocation", objects::check_revocation),
    ("migration", objects::check_migration),
    ("backups", backups::check_backups),
    ("record", record::check_record),
    ("guessed rows", scenarios::check_guessed_rows),
    ("tried calls", scenarios::check_tried_calls),
    ("lifecycles", scenarios::check_lifecycles),
    ("dead letters", scenarios::check_dead_letters),
    ("large transactions", scenarios::check_large_transactions),
    ("failures", scenarios::check_failures),
    ("rotation", objects::check_rotation),
    ("liveness", availability::check_liveness),
    ("coverage", coverage::check_coverage),
];

#[derive(Debug)]
pub struct Verdict {
    pub promise: &'static str,
    pub violations: Vec<String>,
}

pub fn check_history(history: &History) -> Vec<Verdict> {
    if history.accounts.is_empty() {
        let violations = history.incidents.iter().cloned().chain(["the history has no final state".into()]).collect();
        return vec![Verdict { promise: "liveness", violations }];
    }
    let evidence = Evidence::new(history);
    CHECKS.iter().map(|&(promise, check)| Verdict { promise, violations: check(&evidence) }).collect()
}

/// Judges `availability` without its allowances for saturated CPUs.
pub fn check_strict_availability(history: &History) -> Verdict {
    let violations = if history.accounts.is_empty() {
        vec!["the history has no final state".into()]
    } else {
        availability::check_outages(history, true)
    };
    Verdict { promise: "strict availability", violations }
}

/// What one transaction has written to one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Write {
    Balance { account: AccountIndex, delta: i64 },
    Credit { account: AccountIndex, delta: i64 },
}

/// A history with an index of its final state.
struct Evidence<'a> {
    history: &'a History,
    operations: BTreeMap<Transaction, &'a Operation>,
    /// Sorted.
    writes: BTreeMap<Transaction, Vec<Write>>,
    /// The version that a transaction produced at an account.
    versions: BTreeMap<(Transaction, AccountIndex), usize>,
    /// For each account and version, the latest start of the operations that caused that version or an earlier one.
    latest_starts: Vec<Vec<Time>>,
}

impl<'a> Evidence<'a> {
    fn new(history: &'a History) -> Self {
        let (mut writes, mut versions) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (account, state) in history.accounts.iter().enumerate() {
            let mut balance = crate::history::INITIAL_BALANCE;
            for (version, entry) in (1..).zip(&state.log) {
                let delta = entry.balance - std::mem::replace(&mut balance, entry.balance);
                writes.entry(entry.transaction).or_default().push(Write::Balance { account, delta });
                versions.insert((entry.transaction, account), version);
            }
            for &(transaction, delta) in &state.credit_log {
                writes.entry(transaction).or_default().push(Write::Credit { account, delta });
            }
        }
        writes.values_mut().for_each(|writes| writes.sort());
        let operations: BTreeMap<_, _> =
            history.operations.iter().map(|operation| (operation.number, operation)).collect();
        let mut latest_starts = vec![vec![0]; history.accounts.len()];
        for (account, starts) in history.accounts.iter().zip(&mut latest_starts) {
            for (index, entry) in account.log.iter().enumerate() {
                let start = operations.get(&entry.transaction.abs()).map_or(0, |operation| operation.get_start());
                starts.push(start.max(starts[index]));
            }
        }
        Self { history, operations, writes, versions, latest_starts }
    }

    /// Returns the latest start of `query` and of the operations whose effects its `observations` include.
    fn find_latest_start(&self, query: &Operation, observations: &[Observation]) -> Time {
        let starts = observations.iter().filter_map(|seen| self.latest_starts.get(seen.account)?.get(seen.version));
        starts.copied().fold(query.get_start(), Time::max)
    }

    fn get_writes(&self, transaction: Transaction) -> &[Write] {
        self.writes.get(&transaction).map_or(&[], Vec::as_slice)
    }

    fn is_applied(&self, transaction: Transaction) -> bool {
        self.writes.contains_key(&transaction)
    }

    /// Returns the sorted writes of `transaction` if it commits, or none if no client asked for it.
    fn list_expected_writes(&self, transaction: Transaction) -> Vec<Write> {
        let mut writes: Vec<_> = match self.operations.get(&transaction.abs()).map(|operation| &operation.action) {
            None => Vec::new(),
            Some(action) if transaction < 0 => {
                let message = action.get_message().filter(|message| !message.is_failing);
                let accounts =
                    message.into_iter().flat_map(|message| message.relay.into_iter().chain([message.receiver]));
                accounts.map(|account| Write::Balance { account, delta: 0 }).collect()
            }
            Some(&Action::MoveCredit { sender, receiver, amount }) => {
                vec![
                    Write::Credit { account: sender, delta: -amount },
                    Write::Credit { account: receiver, delta: amount },
                ]
            }
            Some(action) => {
                action.list_changes().into_iter().map(|(account, delta)| Write::Balance { account, delta }).collect()
            }
        };
        writes.sort();
        writes
    }

    /// Returns the transaction that produced `version` of `account`.
    fn find_writer(&self, account: AccountIndex, version: usize) -> Option<Transaction> {
        Some(self.history.accounts.get(account)?.log.get(version.checked_sub(1)?)?.transaction)
    }
}
