//! Each check accepts a correct history, and rejects a corrupted one.

use vatline_client::ErrorCode;

use super::check_history;
use crate::history::*;

/// Operation `n` starts at `n` seconds and takes half a second.
const SECOND: Time = 1_000_000;

/// Builds the history of a serial execution on four accounts. Account `n` is in timeline `10 + n / 2`.
struct Builder(History);

impl Builder {
    fn new() -> Self {
        let create_account = |index: u32| Account { timeline: 10 + index / 2, ..Account::default() };
        let create_sample = |(timeline, node)| TurnSample { timeline, node, digests: vec![(1, "a".into())] };
        let turn_samples = [(10, 1), (10, 2), (11, 1), (11, 2)].map(create_sample).to_vec();
        let mut builder =
            Self(History { accounts: (0..4).map(create_account).collect(), turn_samples, ..History::default() });
        builder.commit(transfer(&[(0, -10), (2, 10)], None));
        builder
    }

    fn observe(&self, account: AccountIndex) -> Observation {
        let Account { log, credit_log, .. } = &self.0.accounts[account];
        let credit = Some(INITIAL_CREDIT + credit_log.iter().map(|&(_, delta)| delta).sum::<i64>());
        Observation {
            account,
            version: log.len(),
            balance: log.last().map_or(INITIAL_BALANCE, |entry| entry.balance),
            credit,
        }
    }

    fn append_entry(&mut self, transaction: Transaction, account: AccountIndex, delta: i64) {
        let balance = self.observe(account).balance + delta;
        self.0.accounts[account].log.push(Entry { transaction, balance });
    }

    fn add_operation(&mut self, action: Action, request: Request, answer: Answer) -> &mut Operation {
        let number = self.0.operations.len() as Transaction + 1;
        let start = number as Time * SECOND;
        let exchanges = vec![Exchange { request, is_http: false, start, end: start + SECOND / 2, answer }];
        let id = (request != Request::Query).then(|| number.to_string());
        self.0.operations.push_mut(Operation { number, action, id, exchanges })
    }

    /// Applies the action, but does not deliver its message.
    fn commit(&mut self, action: Action) -> &mut Operation {
        for (account, delta) in action.list_changes() {
            self.append_entry(self.0.operations.len() as Transaction + 1, account, delta);
        }
        let observations = action.list_accounts().into_iter().map(|account| self.observe(account)).collect();
        self.add_operation(action, Request::Call, Answer::Committed(Some(observations)))
    }

    fn abort(&mut self, action: Action, code: ErrorCode, message: &str) -> &mut Operation {
        self.add_operation(action, Request::Call, Answer::Aborted(Some(Failure { code, message: message.into() })))
    }

    fn read(&mut self, request: Request, observations: &[Observation]) -> &mut Operation {
        let action = Action::Read { accounts: observations.iter().map(|seen| seen.account).collect() };
        self.add_operation(action, request, Answer::Committed(Some(observations.to_vec())))
    }

    /// Timeline 11 is lost while `run` adds operations, all of which are in the second half of the outage. A write to
    /// account 1 fails in the first half.
    fn add_outage(&mut self, run: impl FnOnce(&mut Self)) {
        let start = self.0.operations.len() as Time * SECOND + SECOND / 2;
        self.abort(transfer(&[(1, 1)], None), ErrorCode::TimelineUnavailable, "timeline=11");
        (0..9).for_each(|_| _ = self.commit(transfer(&[(0, 1)], None)));
        run(self);
        let end = (self.0.operations.len() as Time + 1) * SECOND - 1;
        self.0.faults.push(Fault { start, end, lost_timelines: vec![11], ..Fault::default() });
        self.commit(transfer(&[(0, -10), (2, 10)], None));
    }

    fn finish(mut self) -> History {
        for index in 0..self.0.accounts.len() {
            let observation = self.observe(index);
            let account = &mut self.0.accounts[index];
            (account.observation, account.sizes) = (observation, [account.log.len(), account.credit_log.len()]);
        }
        self.0
    }
}

fn transfer(changes: &[(AccountIndex, i64)], receiver: Option<AccountIndex>) -> Action {
    let message = receiver.map(|receiver| Message { receiver, relay: None, delay_ms: None });
    Action::Transfer { changes: changes.to_vec(), message }
}

fn purchase() -> Action {
    Action::Purchase { changes: vec![(1, 0), (2, -5), (3, 5)], message: None }
}

fn add_answer(operation: &mut Operation, request: Request, answer: Answer) {
    operation.exchanges.push(Exchange { request, answer, ..operation.exchanges[0].clone() });
}

/// `build` must give a correct history if its flag is false, and one that breaks `promise` if it is true.
#[track_caller]
fn assert_detected(promise: &str, build: impl Fn(&mut Builder, bool)) {
    let list_failures = |is_corrupted| {
        let mut builder = Builder::new();
        build(&mut builder, is_corrupted);
        let mut verdicts = check_history(&builder.finish());
        verdicts.retain(|verdict| !verdict.violations.is_empty());
        verdicts
    };
    let failures = list_failures(false);
    assert!(failures.is_empty(), "the correct history has {failures:?}");
    let failures = list_failures(true);
    assert!(failures.iter().any(|verdict| verdict.promise == promise), "the corrupted history has only {failures:?}");
}

#[test]
fn detects_lost_commit() {
    assert_detected("durability", |builder, is_corrupted| {
        builder.commit(transfer(&[(1, 5)], None));
        builder.0.accounts[1].log.pop_if(|_| is_corrupted);
    });
}

#[test]
fn detects_royalty_paid_in_part() {
    assert_detected("atomicity", |builder, is_corrupted| {
        builder.commit(purchase()).exchanges[0].answer = Answer::Committed(None);
        builder.0.accounts[3].log.pop_if(|_| is_corrupted);
    });
}

#[test]
fn detects_call_applied_twice() {
    assert_detected("atomicity", |builder, is_corrupted| {
        builder.commit(transfer(&[(1, 5)], None));
        is_corrupted.then(|| builder.append_entry(2, 1, 5));
    });
}

#[test]
fn detects_fractured_read() {
    assert_detected("atomicity", |builder, is_corrupted| {
        let old = builder.observe(3);
        builder.commit(purchase()).exchanges[0].end = 9 * SECOND;
        builder.read(Request::Query, &[builder.observe(2), if is_corrupted { old } else { builder.observe(3) }]);
    });
}

#[test]
fn detects_dirty_read() {
    assert_detected("atomicity", |builder, is_corrupted| {
        let seen = builder.observe(1);
        builder.read(Request::Query, &[Observation { version: usize::from(is_corrupted), ..seen }]);
    });
}

#[test]
fn detects_unbalanced_audit() {
    assert_detected("atomicity", |builder, is_corrupted| {
        let mut observations = [0, 1, 2, 3].map(|account| builder.observe(account));
        observations[0].credit = Some(INITIAL_CREDIT + i64::from(is_corrupted));
        builder.read(Request::Query, &observations).action = Action::Audit { accounts: vec![0, 1, 2, 3] };
    });
}

#[test]
fn detects_false_lack_of_funds() {
    assert_detected("atomicity", |builder, is_corrupted| {
        let message = serde_json::to_string(&builder.observe(1)).unwrap();
        let delta = -INITIAL_BALANCE - i64::from(!is_corrupted);
        builder.abort(transfer(&[(1, delta)], None), ErrorCode::ApplicationError, &message);
    });
}

#[test]
fn detects_opposite_write_orders() {
    assert_detected("strict serializability", |builder, is_corrupted| {
        for _ in 0..2 {
            let exchange = &mut builder.commit(transfer(&[(1, 0), (3, 0)], None)).exchanges[0];
            (exchange.end, exchange.answer) = (9 * SECOND, Answer::Committed(None));
        }
        is_corrupted.then(|| builder.0.accounts[3].log.swap(0, 1));
    });
}

#[test]
fn detects_stale_reads() {
    for (promise, request) in [("strict serializability", Request::Call), ("query snapshots", Request::Query)] {
        // Without the flag, the read overlaps the write.
        assert_detected(promise, |builder, is_corrupted| {
            let old = builder.observe(1);
            builder.commit(transfer(&[(1, 5)], None)).exchanges[0].end += if is_corrupted { 0 } else { SECOND };
            builder.read(request, &[old]);
        });
    }
}

#[test]
fn detects_query_that_misses_what_another_saw() {
    assert_detected("query snapshots", |builder, is_corrupted| {
        let old = builder.observe(3);
        builder.commit(purchase()).exchanges[0].end = 9 * SECOND;
        builder.read(Request::Query, &[builder.observe(2)]);
        builder.read(Request::Query, &[if is_corrupted { old } else { builder.observe(3) }]);
    });
}

#[test]
fn detects_query_that_sees_delivery_before_send() {
    assert_detected("query snapshots", |builder, is_corrupted| {
        let old = builder.observe(1);
        builder.commit(transfer(&[(1, 5)], Some(3))).exchanges[0].end = 9 * SECOND;
        builder.append_entry(-2, 3, 0);
        builder.read(Request::Query, &[builder.observe(3), if is_corrupted { old } else { builder.observe(1) }]);
    });
}

#[test]
fn detects_diverged_or_uncompared_replicas() {
    assert_detected("turn order", |builder, is_corrupted| {
        is_corrupted.then(|| builder.0.turn_samples[1].digests[0].1 = "b".into());
    });
    assert_detected("turn order", |builder, is_corrupted| _ = builder.0.turn_samples.pop_if(|_| is_corrupted));
}

#[test]
fn detects_lost_duplicated_and_reordered_messages() {
    // Operations 2 and 3 overlap and have one sender. Operation 4 follows both, from another object of the timeline.
    for corrupted_order in [&[2_i64, 3][..], &[2, 3, 3, 4], &[3, 2, 4], &[2, 4, 3]] {
        assert_detected("messages", |builder, is_corrupted| {
            builder.commit(transfer(&[(0, 1)], Some(3))).exchanges[0].end += SECOND;
            builder.commit(transfer(&[(0, 1)], Some(3)));
            builder.commit(transfer(&[(1, 1)], Some(3)));
            let order = if is_corrupted { corrupted_order } else { &[2, 3, 4] };
            order.iter().for_each(|number| builder.append_entry(-number, 3, 0));
        });
    }
}

#[test]
fn detects_message_of_aborted_transaction() {
    assert_detected("messages", |builder, is_corrupted| {
        builder.abort(transfer(&[(0, 1)], Some(3)), ErrorCode::TimelineUnavailable, "");
        is_corrupted.then(|| builder.append_entry(-2, 3, 0));
    });
}

#[test]
fn detects_changed_outcome() {
    assert_detected("outcomes", |builder, is_corrupted| {
        let answer = if is_corrupted { Answer::Aborted(None) } else { Answer::Committed(None) };
        add_answer(builder.commit(purchase()), Request::Outcome, answer);
    });
}

#[test]
fn detects_unknown_outcome_and_refused_commit() {
    let refusal = Answer::Refused(Failure { code: ErrorCode::Overloaded, message: String::new() });
    for (call_answer, outcome) in [(Answer::Unknown, Answer::Unknown), (refusal, Answer::Committed(None))] {
        assert_detected("outcomes", |builder, is_corrupted| {
            let operation = builder.commit(purchase());
            operation.exchanges[0].answer = if is_corrupted { call_answer.clone() } else { Answer::Unknown };
            add_answer(
                operation,
                Request::Outcome,
                if is_corrupted { outcome.clone() } else { Answer::Committed(None) },
            );
        });
    }
}

#[test]
fn detects_effect_of_aborted_call() {
    assert_detected("outcomes", |builder, is_corrupted| {
        builder.abort(transfer(&[(1, 5)], None), ErrorCode::TimelineUnavailable, "");
        is_corrupted.then(|| builder.append_entry(2, 1, 5));
    });
}

#[test]
fn detects_repeat_with_another_result() {
    assert_detected("outcomes", |builder, is_corrupted| {
        let operation = builder.commit(purchase());
        let answer =
            if is_corrupted { Answer::Committed(Some(Vec::new())) } else { operation.exchanges[0].answer.clone() };
        add_answer(operation, Request::Call, answer);
    });
}

#[test]
fn detects_cancellation_that_nobody_requested() {
    assert_detected("outcomes", |builder, is_corrupted| {
        let operation = builder.abort(purchase(), ErrorCode::Cancelled, "");
        (!is_corrupted).then(|| add_answer(operation, Request::Outcome, Answer::Aborted(None)));
    });
}

#[test]
fn detects_wrong_behavior_during_outage() {
    for defect in ["commit without majority", "blocked account", "unnamed timeline", "no refusal", "unrelated failure"]
    {
        assert_detected("availability", |builder, is_corrupted| {
            let has_defect = |name| is_corrupted && name == defect;
            builder.add_outage(|builder| {
                let message = if has_defect("unnamed timeline") { "unavailable" } else { "timeline=11" };
                let code = ErrorCode::TimelineUnavailable;
                (!has_defect("no refusal")).then(|| builder.abort(purchase(), code, message));
                (!has_defect("blocked account")).then(|| builder.commit(transfer(&[(1, 1)], None)));
                has_defect("commit without majority").then(|| builder.commit(purchase()));
                has_defect("unrelated failure").then(|| builder.abort(transfer(&[(1, 1)], None), code, message));
            });
        });
    }
}

#[test]
fn detects_misuse_of_licenses() {
    assert_detected("revocation", |builder, is_corrupted| {
        builder.commit(purchase());
        builder.commit(purchase());
        builder.commit(Action::Download { account: 1, license: if is_corrupted { 2 } else { 3 } });
    });
    assert_detected("revocation", |builder, is_corrupted| {
        builder.commit(purchase());
        (!is_corrupted).then(|| builder.commit(purchase()));
        builder.abort(Action::Download { account: 1, license: 2 }, ErrorCode::ReferenceRevoked, "");
    });
    assert_detected("revocation", |builder, is_corrupted| {
        builder.commit(purchase());
        is_corrupted.then(|| builder.commit(Action::CallOutsideFacet { account: 1, license: 2 }));
    });
}

#[test]
fn detects_repeated_migration() {
    assert_detected("migration", |builder, is_corrupted| {
        builder.0.accounts[0].migrated_versions = vec![1, if is_corrupted { 1 } else { 2 }];
    });
}

#[test]
fn detects_crash_and_lasting_outage() {
    assert_detected("liveness", |builder, is_corrupted| {
        builder.0.incidents.extend(is_corrupted.then(|| "crash".into()))
    });
    assert_detected("liveness", |builder, is_corrupted| {
        builder.0.faults.push(Fault { end: 2 * SECOND - 1, ..Fault::default() });
        builder.commit(transfer(&[(0, 1), (if is_corrupted { 1 } else { 2 }, 1)], None));
    });
}
