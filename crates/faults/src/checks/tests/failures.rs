//! Failures that no committed state explains.

use serde_json::json;

use super::*;

#[test]
fn detects_failure_for_a_balance_that_never_committed() {
    assert_detected("atomicity", |builder, is_corrupted| {
        let debit = transfer(&[(1, -INITIAL_BALANCE)], None);
        _ = if is_corrupted { builder.abort(debit, ErrorCode::TimelineUnavailable, "") } else { builder.commit(debit) };
        let message = json!(Observation { account: 1, version: 1, balance: 0, credit: None }).to_string();
        builder.abort(transfer(&[(1, -1)], None), ErrorCode::ApplicationError, &message);
    });
}

#[test]
fn detects_failure_for_a_stale_balance() {
    // Without the flag, the call overlaps the deposit.
    assert_detected("strict serializability", |builder, is_corrupted| {
        let message = json!(builder.observe(1)).to_string();
        builder.commit(transfer(&[(1, 1)], None)).exchanges[0].end += if is_corrupted { 0 } else { SECOND };
        builder.abort(transfer(&[(1, -INITIAL_BALANCE - 1)], None), ErrorCode::ApplicationError, &message);
    });
}

#[test]
fn detects_failure_that_no_state_causes() {
    for code in [ErrorCode::LimitExceeded, ErrorCode::ApplicationError, ErrorCode::CounterOutOfBounds] {
        for request in [Request::Call, Request::Query] {
            assert_detected("outcomes", |builder, is_corrupted| {
                let exchange = &mut builder.read(request, &[builder.observe(0), builder.observe(2)]).exchanges[0];
                is_corrupted
                    .then(|| exchange.answer = Answer::Aborted(Some(Failure { code, message: "error".into() })));
            });
        }
    }
}

#[test]
fn detects_failure_for_a_revocation_that_had_not_committed() {
    // Without the flag, the read overlaps the failed call.
    for request in [Request::Call, Request::Query] {
        assert_detected("revocation", |builder, is_corrupted| {
            builder.commit(purchase());
            let old = builder.observe(1);
            builder.commit(purchase()).exchanges[0].end = 9 * SECOND;
            let download = builder.abort(Action::Download { account: 1, license: 2 }, ErrorCode::ReferenceRevoked, "");
            download.exchanges[0].end += if is_corrupted { 0 } else { SECOND };
            builder.read(request, &[old]);
        });
    }
}
