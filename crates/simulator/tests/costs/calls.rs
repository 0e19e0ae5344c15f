//! The costs of calls.

use vatline_bench::schedule::Request;

use crate::marketplace::*;

#[test]
fn one_timeline_call_has_bounded_work() {
    let work =
        Marketplace::new(9, false).measure_work(BUSY_INTERVAL, |sale| Request::call(sale.right, "recordPlay", []));
    assert_work_within_bounds(
        work,
        Work {
            allocation_count: 34,
            allocated_bytes: 20_000,
            logged_bytes: 1_200,
            sent_bytes: 830,
            execution_percent: 100,
        },
    );
}

#[test]
fn ordinary_purchase_has_bounded_work() {
    let work = Marketplace::new(9, false).measure_work(10 * TRIP_TIME, create_purchase);
    assert_work_within_bounds(
        work,
        Work {
            allocation_count: 415,
            allocated_bytes: 160_000,
            logged_bytes: 9_900,
            sent_bytes: 8_900,
            execution_percent: 102,
        },
    );
}

#[test]
fn hot_purchase_has_bounded_work() {
    let work = Marketplace::new(9, true).measure_work(HOT_INTERVAL, create_purchase);
    assert_work_within_bounds(
        work,
        Work {
            allocation_count: 380,
            allocated_bytes: 172_000,
            logged_bytes: 8_500,
            sent_bytes: 8_300,
            execution_percent: 202,
        },
    );
}

#[test]
fn one_timeline_call_has_bounded_cost() {
    let cost = measure_isolated_cost(|sale| Request::call(sale.right, "recordPlay", []));
    assert_within_bounds(cost, Cost { trip_count: 4.0, frame_count: 4.0, entry_count: 1.0 });
}

#[test]
fn ordinary_purchase_has_bounded_cost() {
    let cost = measure_isolated_cost(create_purchase);
    assert_within_bounds(cost, Cost { trip_count: 10.0, frame_count: 74.0, entry_count: 12.5 });
}

#[test]
fn hot_purchase_on_9_nodes_has_bounded_cost() {
    assert_within_bounds(
        measure_hot_purchase_cost(9, 5),
        Cost { trip_count: 12.0, frame_count: 20.0, entry_count: 3.6 },
    );
}

#[test]
fn hot_purchase_on_30_nodes_has_bounded_cost() {
    // One seed's trips have a standard deviation of 0.6, so five seeds cannot tell 20 from 21.
    let cost = measure_hot_purchase_cost(30, 30);
    assert_within_bounds(cost, Cost { trip_count: 20.0, frame_count: 22.0, entry_count: 3.5 });
}

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_ordinary_purchase_has_the_cost_of_release_0_2_0() {
    let cost = measure_isolated_cost(create_purchase);
    assert_within_bounds(cost, Cost { trip_count: 9.0, frame_count: 53.0, entry_count: 9.0 });
}

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_hot_purchase_on_9_nodes_has_the_cost_of_release_0_2_0() {
    assert_within_bounds(
        measure_hot_purchase_cost(9, 5),
        Cost { trip_count: 15.0, frame_count: 18.0, entry_count: 3.4 },
    );
}
