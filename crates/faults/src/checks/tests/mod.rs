//! Each check accepts a correct history, and rejects a corrupted one.

mod failures;
mod order;
mod record;
mod scenarios;
mod strict_availability;
mod watches;

use vatline_client::ErrorCode;

use super::check_history;
use crate::history::*;

/// Operation `n` starts at `n` seconds and takes half a second.
const SECOND: Time = 1_000_000;

/// Builds the history of a serial execution on four accounts. Account `n` is in timeline `10 + n / 2`.
struct Builder(History);

impl Builder {
    fn new() -> Self {
        let create_account = |index: u32| Account {
            timeline: 10 + index / 2,
            object: index.to_string(),
            revision: 1,
            ..Account::default()
        };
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
        self.0.accounts[account].log.push(Entry { transaction, balance, revision: 1, serial: None });
    }

    fn add_operation(&mut self, action: Action, request: Request, answer: Answer) -> &mut Operation {
        let number = self.0.operations.len() as Transaction + 1;
        let start = number as Time * SECOND;
        let exchanges = vec![Exchange { request, is_http: false, node: None, start, end: start + SECOND / 2, answer }];
        let id = (request != Request::Query).then(|| number.to_string());
        self.0.operations.push_mut(Operation { number, action, id, exchanges })
    }

    /// Applies the action, but does not deliver its message.
    fn commit(&mut self, action: Action) -> &mut Operation {
        let serial = action.is_sale().then(|| self.observe(HOT_ACCOUNT).version + 1);
        for (account, delta) in action.list_changes() {
            self.append_entry(self.0.operations.len() as Transaction + 1, account, delta);
            self.0.accounts[account].log.last_mut().unwrap().serial = serial;
        }
        let observations = action.list_accounts().into_iter().map(|account| self.observe(account)).collect();
        self.add_operation(action, Request::Call, Answer::Committed(Some(observations)))
    }

    fn move_credit(&mut self, amount: i64) -> &mut Operation {
        let number = self.0.operations.len() as Transaction + 1;
        self.0.accounts[0].credit_log.push((number, -amount));
        self.0.accounts[1].credit_log.push((number, amount));
        let action = Action::MoveCredit { sender: 0, receiver: 1, amount };
        self.add_operation(action, Request::Call, Answer::Committed(Some(Vec::new())))
    }

    fn abort(&mut self, action: Action, code: ErrorCode, message: &str) -> &mut Operation {
        self.add_operation(action, Request::Call, Answer::Aborted(Some(Failure { code, message: message.into() })))
    }

    fn read(&mut self, request: Request, observations: &[Observation]) -> &mut Operation {
        let action = Action::Read { accounts: observations.iter().map(|seen| seen.account).collect() };
        self.add_operation(action, request, Answer::Committed(Some(observations.to_vec())))
    }

    /// Timeline 11 is lost while `run` adds one operation for each second of a 16 s outage. If it adds none, a write to
    /// account 0 commits.
    fn add_outage(&mut self, run: impl Fn(&mut Self, usize)) {
        let start = self.0.operations.len() as Time * SECOND + SECOND / 2;
        for second in 0..16 {
            let operation_count = self.0.operations.len();
            run(self, second);
            (self.0.operations.len() == operation_count).then(|| self.commit(transfer(&[(0, 1)], None)));
        }
        self.0.faults.push(Fault { start, end: start + 16 * SECOND, lost_timelines: vec![11], ..Fault::default() });
        self.commit(transfer(&[(0, -10), (2, 10)], None));
    }

    /// Adds a call that gets an `answer` that is not final, and turns out to be aborted after the run.
    fn abandon(&mut self, action: Action, answer: Answer) {
        let operation = self.add_operation(action, Request::Call, answer);
        add_answer(operation, Request::Outcome, Answer::Aborted(None));
        (operation.exchanges[1].start, operation.exchanges[1].end) = (100 * SECOND, 100 * SECOND);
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
    let message = receiver.map(|receiver| Message { receiver, relay: None, delay_ms: None, is_failing: false });
    Action::Transfer { changes: changes.to_vec(), message }
}

fn purchase() -> Action {
    Action::Purchase { changes: vec![(1, 0), (2, -5), (3, 5)], message: None }
}

fn sale() -> Action {
    transfer(&[(1, 0), (HOT_ACCOUNT, 0)], None)
}

fn create_overload_refusal() -> Answer {
    Answer::Refused(Failure { code: ErrorCode::Overloaded, message: String::new() })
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
fn detects_query_that_sees_the_second_of_two_sequential_calls_without_the_first() {
    assert_detected("query snapshots", |builder, is_corrupted| {
        let old = builder.observe(1);
        let start = builder.commit(transfer(&[(1, 5)], None)).exchanges[0].start;
        builder.commit(transfer(&[(3, 5)], None));
        builder.read(Request::Query, &[builder.observe(3), if is_corrupted { old } else { builder.observe(1) }]);
        builder.0.operations.last_mut().unwrap().exchanges[0].start = start;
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
    let refusal = create_overload_refusal();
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
fn detects_wrong_answers_during_outage() {
    for defect in [
        "commit without majority",
        "unnamed timeline",
        "no refusal",
        "few refusals",
        "unrelated failure",
        "early unrelated failure",
    ] {
        assert_detected("availability", |builder, is_corrupted| {
            let (has_defect, code) = (|name| is_corrupted && name == defect, ErrorCode::TimelineUnavailable);
            builder.add_outage(|builder, second| match second {
                1 if has_defect("early unrelated failure") => {
                    _ = builder.abort(transfer(&[(0, 1)], None), code, "timeline 11 has no majority")
                }
                9 | 10 if has_defect("few refusals") => builder.abandon(purchase(), Answer::Unknown),
                11 if has_defect("unnamed timeline") => _ = builder.abort(purchase(), code, "timeline=10; node=11"),
                11 if !has_defect("no refusal") => _ = builder.abort(purchase(), code, "timeline=11"),
                12 if has_defect("commit without majority") => _ = builder.commit(purchase()),
                13 if has_defect("unrelated failure") => {
                    _ = builder.abort(transfer(&[(1, 1)], None), code, "timeline=11")
                }
                _ => {}
            });
        });
    }
}

#[test]
fn detects_blocked_account_during_outage() {
    // The seconds of a write to account 1 that times out, of a commit that excuses it, and of one that does not.
    for (stall, excusing_commit, other_commit) in [(1, 7, 14), (5, 7, 2), (10, 13, 3)] {
        assert_detected("availability", |builder, is_corrupted| {
            builder.add_outage(|builder, second| {
                if second == stall {
                    builder.abandon(transfer(&[(1, 1)], None), Answer::Unknown);
                } else if second == if is_corrupted { other_commit } else { excusing_commit } {
                    builder.commit(transfer(&[(1, 1)], None));
                } else if second == 11 {
                    builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11");
                }
            });
        });
    }
}

#[test]
fn detects_account_that_a_saturated_cluster_never_writes_during_outage() {
    assert_detected("availability", |builder, is_corrupted| {
        builder.add_outage(|builder, second| match second {
            1..4 => builder.abandon(transfer(&[(0, 1)], None), create_overload_refusal()),
            4 => builder.abandon(transfer(&[(1, 1)], None), Answer::Unknown),
            11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
            14 if !is_corrupted => _ = builder.commit(transfer(&[(1, 1)], None)),
            _ => {}
        });
    });
}

#[test]
fn detects_hot_object_that_is_shed_after_one_commit_during_outage() {
    assert_detected("availability", |builder, is_corrupted| {
        builder.commit(sale());
        builder.add_outage(|builder, second| match second {
            1 => _ = builder.commit(sale()),
            2..11 if is_corrupted => builder.abandon(sale(), create_overload_refusal()),
            11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
            _ => {}
        });
    });
}

#[test]
fn detects_account_that_is_still_shed_after_two_seconds_of_an_outage() {
    assert_detected("availability", |builder, is_corrupted| {
        builder.add_outage(|builder, second| match (second, is_corrupted) {
            (0, false) | (2, true) => builder.abandon(transfer(&[(1, 1)], None), create_overload_refusal()),
            (11, _) => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
            _ => {}
        });
    });
}

#[test]
fn detects_blocked_counter_and_blocked_reads_during_outage() {
    for action in [Action::MoveCredit { sender: 0, receiver: 1, amount: 1 }, Action::Read { accounts: vec![0] }] {
        assert_detected("availability", |builder, is_corrupted| {
            builder.add_outage(|builder, second| match second {
                3 if is_corrupted => builder.abandon(action.clone(), Answer::Unknown),
                11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
                _ => {}
            });
        });
    }
}

#[test]
fn detects_failure_during_planned_operation() {
    assert_detected("planned operations", |builder, is_corrupted| {
        builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11");
        let fault = Fault { start: SECOND, end: 3 * SECOND - 1, ..Fault::default() };
        builder.0.faults.extend((!is_corrupted).then(|| fault.clone()));
        builder.0.faults.push(Fault { is_planned: true, ..fault });
        builder.commit(purchase());
    });
}

#[test]
fn detects_missing_and_repeated_dead_letters() {
    for corrupted_letters in [&[][..], &[2, 2], &[1, 2]] {
        assert_detected("messages", |builder, is_corrupted| {
            let message = Some(Message { receiver: 3, relay: None, delay_ms: None, is_failing: true });
            builder.commit(Action::Transfer { changes: vec![(0, 1)], message });
            builder.0.dead_letters = if is_corrupted { corrupted_letters.to_vec() } else { vec![2] };
        });
    }
}

#[test]
fn detects_early_timer() {
    assert_detected("timers", |builder, is_corrupted| {
        let delay_ms = Some(if is_corrupted { 2000 } else { 1500 });
        let message = Some(Message { receiver: 3, relay: None, delay_ms, is_failing: false });
        builder.commit(Action::Transfer { changes: vec![(0, 1)], message });
        builder.append_entry(-2, 3, 0);
        builder.commit(transfer(&[(3, 1)], None));
    });
}

#[test]
fn detects_defective_backup() {
    for defect in ["partial transaction", "gap", "stale", "lost message", "false outcome"] {
        assert_detected("backups", |builder, is_corrupted| {
            let (mut restored, has_defect) = (Builder::new(), |name| is_corrupted && name == defect);
            for builder in [&mut *builder, &mut restored] {
                builder.commit(transfer(&[(1, 0)], None));
                builder.commit(transfer(&[(0, 0), (1, 0)], Some(3)));
                builder.append_entry(-3, 3, 0);
            }
            builder.commit(purchase());
            let accounts = &mut restored.0.accounts;
            accounts[0].log.pop_if(|_| has_defect("partial transaction"));
            accounts[1].log.retain(|entry| entry.transaction != 2 || !has_defect("gap"));
            accounts[3].log.pop_if(|_| has_defect("lost message"));
            builder.0.backups.push(Backup {
                start: if has_defect("stale") { 5 * SECOND } else { 2 * SECOND },
                accounts: restored.finish().accounts,
                outcomes: vec![(3, true), (4, has_defect("false outcome"))],
                ..Backup::default()
            });
        });
    }
}

/// The recovery has operations 1 to 3, and its requested time is between 3 and 4.
#[test]
fn detects_defective_recovery() {
    for defect in ["early cut", "late cut", "aborted call"] {
        assert_detected("backups", |builder, is_corrupted| {
            let (mut restored, has_defect) = (Builder::new(), |name| is_corrupted && name == defect);
            builder.commit(transfer(&[(1, 0)], None));
            if has_defect("aborted call") {
                builder.abandon(transfer(&[(3, 0)], None), Answer::Unknown);
            } else {
                builder.commit(transfer(&[(3, 0)], None));
            }
            builder.commit(transfer(&[(1, 0)], None));
            restored.commit(transfer(&[(1, 0)], None));
            restored.commit(transfer(&[(3, 0)], None));
            let start = match () {
                _ if has_defect("early cut") => 4 * SECOND + SECOND / 2 + 1,
                _ if has_defect("late cut") => 3 * SECOND - SECOND / 5,
                _ => 4 * SECOND - 1,
            };
            let accounts = restored.finish().accounts;
            builder.0.backups.push(Backup { start, is_recovery: true, accounts, ..Backup::default() });
        });
    }
}

/// Operation 1 is in progress at the requested time, and the recovery has operation 4, which begins 0.8 s or 1.8 s after it.
#[test]
fn detects_recovery_that_a_slow_request_does_not_excuse() {
    for defect in ["late cut", "late cut near a fault", "earlier acknowledgement"] {
        assert_detected("backups", |builder, is_corrupted| {
            let mut restored = Builder::new();
            for builder in [&mut *builder, &mut restored] {
                (1..=3).for_each(|account| _ = builder.commit(transfer(&[(account, 0)], None)));
            }
            // Both timelines must commit after the fault.
            (4..=6).for_each(|_| _ = builder.commit(transfer(&[(1, 0), (3, 0)], None)));
            let exchanges = &mut builder.0.operations[0].exchanges;
            if is_corrupted && defect == "earlier acknowledgement" {
                exchanges.push(exchanges[0].clone());
            }
            exchanges.last_mut().unwrap().end = 4 * SECOND;
            let fault = Fault { name: "kill-all".into(), start: SECOND, end: 2 * SECOND, ..Fault::default() };
            builder.0.faults.extend((defect == "late cut near a fault").then_some(fault));
            let start =
                SECOND / 5 + if is_corrupted && defect.starts_with("late cut") { 2 * SECOND } else { 3 * SECOND };
            let accounts = restored.finish().accounts;
            builder.0.backups.push(Backup { start, is_recovery: true, accounts, ..Backup::default() });
        });
    }
}

#[test]
fn detects_backup_with_only_the_later_of_two_calls() {
    assert_detected("backups", |builder, is_corrupted| {
        let mut restored = Builder::new();
        builder.commit(transfer(&[(1, 0)], None));
        if is_corrupted {
            restored.abandon(transfer(&[(1, 0)], None), Answer::Unknown);
        } else {
            restored.commit(transfer(&[(1, 0)], None));
        }
        for builder in [&mut *builder, &mut restored] {
            builder.commit(transfer(&[(2, 0)], None));
        }
        builder.0.backups.push(Backup { accounts: restored.finish().accounts, ..Backup::default() });
    });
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
fn detects_defective_upgrade() {
    for defect in
        ["repeated migration", "missing migration", "skipped version", "older code", "two revisions", "lost deploy"]
    {
        assert_detected("migration", |builder, is_corrupted| {
            let has_defect = |name| is_corrupted && name == defect;
            builder.commit(transfer(&[(0, 1), (1, 1)], None));
            builder.commit(transfer(&[(0, 1)], None));
            builder.0.deployed_revision = if has_defect("lost deploy") { 4 } else { 3 };
            let accounts = &mut builder.0.accounts;
            accounts.iter_mut().for_each(|account| (account.revision, account.migrated_versions) = (3, vec![1, 2]));
            accounts[0].log[1].revision = 2;
            accounts[1].log[0].revision = if has_defect("two revisions") { 1 } else { 2 };
            accounts[0].log[2].revision = if has_defect("older code") { 1 } else { 2 };
            accounts[0].migrated_versions.pop_if(|_| has_defect("missing migration"));
            accounts[2].migrated_versions.pop_if(|_| has_defect("skipped version"));
            accounts[0].migrated_versions.extend(has_defect("repeated migration").then_some(2));
        });
    }
}

#[test]
fn detects_serial_number_of_an_old_copy() {
    for transaction in [2, -2] {
        assert_detected("serial numbers", |builder, is_corrupted| {
            builder.commit(transfer(&[(1, 0), (HOT_ACCOUNT, 0)], Some(1)));
            builder.append_entry(-2, 1, 0);
            for entry in &mut builder.0.accounts[1].log {
                entry.serial = Some(if is_corrupted && entry.transaction == transaction { 1 } else { 2 });
            }
        });
    }
}

#[test]
fn detects_repeated_and_skipped_serial_numbers() {
    for corrupted_serial in [2, 4] {
        assert_detected("serial numbers", |builder, is_corrupted| {
            (0..2).for_each(|_| _ = builder.commit(sale()));
            let accounts = &mut builder.0.accounts;
            accounts[1].log[1].serial = Some(if is_corrupted { corrupted_serial } else { 3 });
        });
    }
}

#[test]
fn detects_conditional_sale_that_was_decided_on_an_old_copy() {
    for (promise, is_committed) in [("serial numbers", true), ("atomicity", false)] {
        assert_detected(promise, |builder, is_corrupted| {
            // The hot account is at version 1, and this makes its version even.
            (is_committed != is_corrupted).then(|| builder.commit(sale()));
            while builder.0.operations.len() + 1 < CONDITIONAL_SALE_STRIDE as usize {
                builder.commit(transfer(&[(1, 0)], None));
            }
            let message = serde_json::to_string(&builder.observe(HOT_ACCOUNT)).unwrap();
            _ = if is_committed {
                builder.commit(sale())
            } else {
                builder.abort(sale(), ErrorCode::ApplicationError, &message)
            };
        });
    }
}

#[test]
fn detects_counter_that_was_overdrawn_for_a_time() {
    assert_detected("counters", |builder, is_corrupted| {
        builder.move_credit(INITIAL_CREDIT + i64::from(is_corrupted));
        builder.move_credit(-1).action = Action::MoveCredit { sender: 1, receiver: 0, amount: 1 };
    });
}

#[test]
fn detects_false_counter_out_of_bounds() {
    // Without the flag, the other debit overlaps the call.
    assert_detected("counters", |builder, is_corrupted| {
        let action = Action::MoveCredit { sender: 0, receiver: 1, amount: INITIAL_CREDIT };
        builder.abort(action, ErrorCode::CounterOutOfBounds, "").exchanges[0].end +=
            if is_corrupted { 0 } else { SECOND };
        builder.move_credit(1);
    });
}

#[test]
fn detects_stale_counter() {
    assert_detected("counters", |builder, is_corrupted| {
        let old = builder.observe(1);
        builder.move_credit(1).exchanges[0].end += if is_corrupted { 0 } else { SECOND };
        builder.read(Request::Query, &[old]);
    });
}

#[test]
fn detects_accepted_reuse_of_a_key() {
    assert_detected("outcomes", |builder, is_corrupted| {
        let operation = builder.commit(purchase());
        let refusal = Answer::Refused(Failure { code: ErrorCode::IdReused, message: String::new() });
        let answer = if is_corrupted { operation.exchanges[0].answer.clone() } else { refusal };
        add_answer(operation, Request::KeyReuse, answer);
    });
}

#[test]
fn detects_false_answer_to_call_without_id() {
    for corrupted_answer in [create_overload_refusal(), Answer::Committed(None)] {
        assert_detected("outcomes", |builder, is_corrupted| {
            let operation = builder.commit(purchase());
            operation.id = None;
            operation.exchanges[0].answer = if is_corrupted { corrupted_answer.clone() } else { Answer::Unknown };
        });
    }
}

#[test]
fn detects_run_that_missed_a_role() {
    for defect in ["no mirror", "no witness", "other node"] {
        assert_detected("coverage", |builder, is_corrupted| {
            let has_defect = |name| is_corrupted && name == defect;
            // Node 1 has every role. The fault stops one of the nodes from 5 s to 9 s.
            let stopped_node = if has_defect("other node") { 2 } else { 1 };
            for (second, node) in (0..10).flat_map(|second| [(second, 1), (second, 2)]) {
                let total = if node == 1 { second } else { 0 };
                let [mirrored, closed] =
                    ["no mirror", "no witness"].map(|name| if has_defect(name) { 0 } else { total });
                let totals = [(Role::Sequencer, total), (Role::Mirror, mirrored), (Role::Witness, closed)];
                let sample = MetricSample { time: second * SECOND, node, totals: totals.into() };
                builder.0.metric_samples.extend((node != stopped_node || !(5..9).contains(&second)).then_some(sample));
            }
            let role = Some(Role::Sequencer);
            builder.0.faults.push(Fault { start: 5 * SECOND, end: 9 * SECOND, role, ..Fault::default() });
            (0..10).for_each(|_| _ = builder.commit(transfer(&[(0, 1), (2, 1)], None)));
        });
    }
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

#[test]
fn detects_unrelated_call_that_is_shed_for_the_queue_of_a_lost_timeline() {
    assert_detected("availability", |builder, is_corrupted| {
        builder.add_outage(|builder, second| match second {
            5 => {
                let message = if is_corrupted { "the queue in timeline 11 is full" } else { "requests have waited" };
                builder.abandon(
                    transfer(&[(1, 1)], None),
                    Answer::Refused(Failure { code: ErrorCode::Overloaded, message: message.into() }),
                );
            }
            6 => _ = builder.commit(transfer(&[(1, 1)], None)),
            11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
            _ => {}
        });
    });
}

#[test]
fn detects_node_that_missed_a_rotation() {
    for is_current in [false, true] {
        assert_detected("rotation", |builder, is_corrupted| {
            builder.0.token_probes.push(TokenProbe { node: 1, is_current, is_accepted: is_current != is_corrupted });
        });
    }
}

#[test]
fn accepts_overload_of_a_recovered_timeline_only_from_a_paused_gateway() {
    let during_outage = SECOND / 2;
    let after_outage = 12 * SECOND;
    let (paused_node, running_node) = (Some(1), Some(2));
    for corrupted_exchange in [(paused_node, during_outage), (None, after_outage), (running_node, after_outage)] {
        assert_detected("availability", |builder, is_corrupted| {
            builder.add_outage(|builder, second| match second {
                5 => {
                    let message = "the queue in timeline 11 is full".into();
                    let refusal = Answer::Refused(Failure { code: ErrorCode::Overloaded, message });
                    builder.abandon(transfer(&[(1, 1)], None), refusal);
                    let (node, duration) = if is_corrupted { corrupted_exchange } else { (paused_node, after_outage) };
                    let exchange = &mut builder.0.operations.last_mut().unwrap().exchanges[0];
                    (exchange.is_http, exchange.node, exchange.end) = (node.is_some(), node, exchange.start + duration);
                }
                6 => _ = builder.commit(transfer(&[(1, 1)], None)),
                11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
                _ => {}
            });
            builder.0.faults[0].nodes.extend(paused_node);
        });
    }
}
