use vatline_model::ErrorCode;

use super::*;

/// Node 0 leads the even timelines, and node 1 the odd ones.
fn create_key(timeline: u32, method: &str) -> BudgetKey<'_> {
    let find_leader = &|timeline: TimelineId| Some(NodeId((timeline.0 % 2) as _));
    BudgetKey { timeline: TimelineId(timeline), method, may_be_repeat: false, find_leader }
}

fn create_refusal(scope: OverloadScope) -> Error {
    let refusal = Failure::new(ErrorCode::Overloaded, "busy").with_retry_delay(Duration::from_millis(50));
    Error::Refused(refusal.with_scope(scope))
}

/// Returns a budget in which `buy` of timeline 0 has just been refused.
fn create_budget(scope: OverloadScope) -> (RetryBudget, Instant) {
    let (budget, now) = (RetryBudget::default(), Instant::now());
    budget.record_result(now, &create_key(0, "buy"), Some(&create_refusal(scope)));
    (budget, now)
}

fn count_tokens(budget: &RetryBudget, now: Instant, key: &BudgetKey) -> usize {
    (0..100).filter(|_| budget.acquire_token(now, key).is_ok()).count()
}

#[test]
fn refusal_limits_exactly_its_scope() {
    let expected_counts = [[8, 100, 100, 100], [8, 8, 100, 100], [8, 8, 8, 100]];
    for (scope, expected) in OverloadScope::ALL.into_iter().zip(expected_counts) {
        let counts = [(0, "buy"), (0, "play"), (2, "buy"), (1, "buy")].map(|(timeline, method)| {
            let (budget, now) = create_budget(scope);
            count_tokens(&budget, now, &create_key(timeline, method))
        });
        assert_eq!(counts, expected, "scope={scope:?}");
    }
}

#[test]
fn requests_without_a_token_back_off_until_the_limit_ends() {
    let ((budget, now), key) = (create_budget(OverloadScope::Vat), create_key(0, "play"));
    let count_after = |delay_ms| count_tokens(&budget, now + Duration::from_millis(delay_ms), &key);
    assert_eq!([0, 49, 50, 149, 150].map(count_after), [8, 0, 1, 0, 1]);
    (0..8).for_each(|_| budget.record_result(now, &key, None));
    assert_eq!([151, 550].map(count_after), [9, 100]);
}

#[test]
fn refusals_of_one_scope_cost_no_token_of_another() {
    let ((budget, now), key) = (create_budget(OverloadScope::Node), create_key(0, "buy"));
    for _ in 0..100 {
        if budget.acquire_token(now, &key).is_ok() {
            budget.record_result(now, &key, Some(&create_refusal(OverloadScope::Method)));
        }
    }
    assert_eq!(count_tokens(&budget, now, &create_key(2, "buy")), 8);
}

#[test]
fn overloaded_node_is_kept_busy_refuses_little_and_serves_a_quiet_vat() {
    const CAPACITY: usize = 1000;
    for vat_count in [100, 10_000] {
        let ((budget, now), refusal) = (create_budget(OverloadScope::Node), create_refusal(OverloadScope::Node));
        let mut keys = (1..=vat_count).cycle().map(|index| create_key(2 * index, "play"));
        for round in 0..300 {
            let sent: Vec<_> =
                keys.by_ref().take(10 * CAPACITY).filter(|key| budget.acquire_token(now, key).is_ok()).collect();
            if round >= 50 {
                assert!((CAPACITY..=CAPACITY * 9 / 8 + 2).contains(&sent.len()), "sent_count={}", sent.len());
            }
            if round % 50 == 5 {
                assert_eq!(budget.acquire_token(now, &create_key(0, "play")), Ok(()), "vat_count={vat_count}");
            }
            for (index, key) in sent.iter().enumerate() {
                budget.record_result(now, key, (index >= CAPACITY).then_some(&refusal));
            }
        }
    }
}

#[test]
fn new_budget_of_a_node_refuses_no_quiet_vat_and_bounds_the_requests_of_busy_ones() {
    let (budget, start_time) = create_budget(OverloadScope::Node);
    let sent_counts: [_; 16] = std::array::from_fn(|round| {
        let now = start_time + Duration::from_millis(20 * round as u64);
        let is_sent = |index: &u32| budget.acquire_token(now, &create_key(2 * index, "play")).is_ok();
        let sent_count = (0..1000).filter(is_sent).count();
        assert!([1000 + round as u32; 2].iter().all(is_sent), "round={round}");
        sent_count
    });
    assert_eq!(sent_counts[..3], [1000; 3]);
    assert_eq!(sent_counts[3..].iter().sum::<usize>(), 2);
}

#[test]
fn warmup_ends_for_a_client_that_repeats_no_vat() {
    let (budget, start_time) = create_budget(OverloadScope::Node);
    let now = start_time + Duration::from_millis(250);
    let is_sent = |index: &u32| budget.acquire_token(now, &create_key(2 * index, "play")).is_ok();
    assert_eq!((0..100_000).filter(is_sent).count(), 8 + 8192 + 1);
}

#[test]
fn quiet_vat_is_not_refused_by_a_slow_client_or_before_the_first_answer() {
    let ((budget, start_time), refusal) = (create_budget(OverloadScope::Node), create_refusal(OverloadScope::Node));
    for index in 0..100_000 {
        let (now, busy) =
            (start_time + Duration::from_millis(index.into()), create_key(2 + 2 * (index % 1000), "play"));
        if budget.acquire_token(now, &busy).is_ok() {
            budget.record_result(now, &busy, Some(&refusal));
        }
        if index % 10_000 == 500 {
            assert_eq!(budget.acquire_token(now, &create_key(0, "play")), Ok(()), "index={index}");
        }
    }
}
