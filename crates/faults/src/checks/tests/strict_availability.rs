//! Each allowance of `availability` is absent from its strict form.

use super::*;
use crate::checks::check_strict_availability;

const STOPPED_NODE: u32 = 1;

/// `run` adds the operation of one second of an outage. `availability` must accept the history with either flag, and the
/// strict form only if the flag is false.
#[track_caller]
fn assert_detected_only_strictly(run: impl Fn(&mut Builder, usize, bool)) {
    for is_corrupted in [false, true] {
        let mut builder = Builder::new();
        builder.add_outage(|builder, second| match second {
            11 => _ = builder.abort(purchase(), ErrorCode::TimelineUnavailable, "timeline=11"),
            _ => run(builder, second, is_corrupted),
        });
        builder.0.faults[0].nodes = vec![STOPPED_NODE];
        let history = builder.finish();
        let verdicts = check_history(&history);
        assert!(verdicts.iter().all(|verdict| verdict.violations.is_empty()), "{verdicts:?}");
        let violations = check_strict_availability(&history).violations;
        assert_eq!(!violations.is_empty(), is_corrupted, "{violations:?}");
    }
}

/// Adds an HTTP call that gets its `answer` after the outage.
fn add_late_http_call(builder: &mut Builder, node: u32, answer: Answer) {
    builder.abandon(transfer(&[(1, 1)], None), answer);
    let exchange = &mut builder.0.operations.last_mut().unwrap().exchanges[0];
    (exchange.is_http, exchange.node, exchange.end) = (true, Some(node), 20 * SECOND);
}

#[test]
fn detects_account_that_a_saturated_cluster_writes_late() {
    assert_detected_only_strictly(|builder, second, is_corrupted| match (second, is_corrupted) {
        (2..5, _) => builder.abandon(transfer(&[(1, 1)], None), create_overload_refusal()),
        (5, false) | (14, true) => _ = builder.commit(transfer(&[(1, 1)], None)),
        _ => {}
    });
}

#[test]
fn detects_account_that_is_shed_in_the_first_two_seconds() {
    assert_detected_only_strictly(|builder, second, is_corrupted| match second {
        0 => builder.abandon(transfer(&[(1, 1)], None), create_overload_refusal()),
        1 if !is_corrupted => _ = builder.commit(transfer(&[(1, 1)], None)),
        _ => {}
    });
}

#[test]
fn detects_late_http_call_to_a_running_node() {
    assert_detected_only_strictly(|builder, second, is_corrupted| {
        (second == 5).then(|| add_late_http_call(builder, STOPPED_NODE + u32::from(is_corrupted), Answer::Unknown));
    });
}

#[test]
fn detects_late_http_call_that_is_shed_for_the_lost_timeline() {
    assert_detected_only_strictly(|builder, second, is_corrupted| {
        let message = if is_corrupted { "the queue in timeline 11 is full" } else { "requests have waited" }.into();
        let refusal = Answer::Refused(Failure { code: ErrorCode::Overloaded, message });
        (second == 5).then(|| add_late_http_call(builder, STOPPED_NODE, refusal));
    });
}
