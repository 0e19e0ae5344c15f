//! The costs of calls.

use std::time::Duration;

use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};

use crate::marketplace::*;

#[test]
fn one_timeline_call_has_bounded_work() {
    let work =
        Marketplace::new(9, false).measure_work(BUSY_INTERVAL, |sale| Request::call(sale.right, "recordPlay", []));
    assert_work_within_bounds(
        work,
        Work { allocation_count: 36, allocated_bytes: 16_500, logged_bytes: 1_100, sent_bytes: 770 },
    );
}

#[test]
fn ordinary_purchase_has_bounded_work() {
    let work = Marketplace::new(9, false).measure_work(10 * TRIP_TIME, create_purchase);
    assert_work_within_bounds(
        work,
        Work { allocation_count: 470, allocated_bytes: 187_000, logged_bytes: 10_000, sent_bytes: 8_500 },
    );
}

#[test]
fn hot_purchase_has_bounded_work() {
    let work = Marketplace::new(9, true).measure_work(HOT_INTERVAL, create_purchase);
    assert_work_within_bounds(
        work,
        Work { allocation_count: 440, allocated_bytes: 195_000, logged_bytes: 9_300, sent_bytes: 8_800 },
    );
}

#[test]
fn one_timeline_call_has_bounded_cost() {
    let cost = measure_isolated_cost(|sale| Request::call(sale.right, "recordPlay", []));
    assert_within_bounds(cost, Cost { trip_count: 4.0, frame_count: 4.0, entry_count: 1.0 });
}

#[test]
fn first_purchase_of_a_node_has_bounded_cost() {
    let cost = measure_isolated_cost(create_purchase);
    assert_within_bounds(cost, Cost { trip_count: 12.0, frame_count: 65.0, entry_count: 12.5 });
}

#[test]
fn ordinary_purchase_has_bounded_cost() {
    let cost = measure_guessed_purchase_cost();
    assert_within_bounds(cost, Cost { trip_count: 10.0, frame_count: 63.0, entry_count: 12.5 });
}

#[test]
fn unfunded_purchase_has_the_trips_of_a_funded_one() {
    for (has_hot_catalog, interval, max_trip_count) in [(false, 20 * TRIP_TIME, 10.0), (true, HOT_INTERVAL, 14.0)] {
        let Marketplace { mut runner, sales } = Marketplace::new(9, has_hot_catalog);
        let unfunded_buyer = sales[0].buyer;
        // Its own sales would fund it again.
        let expensive_sales = sales.iter().filter(|sale| sale.buyer == unfunded_buyer);
        let requests = expensive_sales.map(|sale| Request::call(sale.right, "setPrice", [10_000.into()]));
        runner
            .run_requests(requests.chain([Request::call(unfunded_buyer, "withdraw", [1_000_000.into()])]).collect())
            .unwrap();
        let mut requests = (0..1200).zip(sales.iter().cycle()).map(|(index, &sale)| ScheduledRequest {
            send_time: interval * index,
            retry_timeout: Duration::ZERO,
            request: create_purchase(sale),
        });
        let replies = (0..).zip(runner.run_schedule(&mut requests).unwrap());
        let failures = replies.filter(|(_, reply)| reply.result.is_err());
        let mut latencies: Vec<_> = failures.map(|(index, reply)| reply.time - interval * index).collect();
        latencies.sort_unstable();
        let trip_count = latencies[latencies.len() / 2].div_duration_f64(TRIP_TIME).round();
        println!("has_hot_catalog={has_hot_catalog} failure_count={} trip_count={trip_count}", latencies.len());
        assert!(latencies.len() >= 10 && trip_count <= max_trip_count);
    }
}

#[test]
fn hot_purchase_on_9_nodes_has_bounded_cost() {
    assert_within_bounds(measure_hot_purchase_cost(9), Cost { trip_count: 15.0, frame_count: 18.0, entry_count: 3.9 });
}

#[test]
fn hot_purchase_on_30_nodes_has_bounded_cost() {
    assert_within_bounds(measure_hot_purchase_cost(30), Cost { trip_count: 20.0, frame_count: 22.0, entry_count: 3.5 });
}

/// Each participant logs an acceptance after its vote, which costs a trip, and more frames and entries.
#[test]
#[should_panic(expected = "actual=Cost { trip_count: 10.0,")]
fn known_issue_ordinary_purchase_has_the_cost_of_release_0_2_0() {
    let cost = measure_guessed_purchase_cost();
    assert_within_bounds(cost, Cost { trip_count: 9.0, frame_count: 53.0, entry_count: 9.0 });
}

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_hot_purchase_on_9_nodes_has_the_cost_of_release_0_2_0() {
    assert_within_bounds(measure_hot_purchase_cost(9), Cost { trip_count: 15.0, frame_count: 18.0, entry_count: 3.4 });
}
