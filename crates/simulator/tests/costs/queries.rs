//! The costs of queries.

use std::time::Duration;

use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};

use crate::marketplace::*;

fn create_query(sale: Sale) -> Request {
    Request::query(sale.right, "auditSale", [sale.buyer.into()])
}

#[test]
fn query_has_bounded_work() {
    let work = Marketplace::new(9, false).measure_work(10 * TRIP_TIME, create_query);
    assert_work_within_bounds(
        work,
        Work {
            allocation_count: 205,
            allocated_bytes: 42_000,
            logged_bytes: 135,
            sent_bytes: 1_330,
            execution_percent: 200,
        },
    );
}

#[test]
fn query_has_bounded_cost() {
    let cost = measure_isolated_cost(create_query);
    assert_within_bounds(cost, Cost { trip_count: 6.0, frame_count: 34.0, entry_count: 0.0 });
}

/// Returns the median and the p99 of the queries' trips, and the p99 of the purchases' trips.
fn measure_hot_query_trips() -> [f64; 3] {
    let Marketplace { mut runner, sales } = Marketplace::new(9, true);
    let is_query = |index: u32| index.is_multiple_of(4);
    let mut requests = (0..3600).zip(sales.iter().cycle()).map(|(index, &sale)| ScheduledRequest {
        send_time: HOT_INTERVAL * index,
        retry_timeout: Duration::ZERO,
        request: if is_query(index) { create_query(sale) } else { create_purchase(sale) },
    });
    let replies = runner.run_schedule(&mut requests).unwrap();
    assert!(replies.iter().all(|reply| reply.result.is_ok()));
    let [[median, p99], [_, purchase_p99]] = [true, false].map(|selects_queries| {
        let selected = (0..).zip(&replies).filter(|(index, _)| is_query(*index) == selects_queries);
        let mut latencies: Vec<_> = selected.map(|(index, reply)| reply.time - HOT_INTERVAL * index).collect();
        latencies.sort_unstable();
        [50, 99].map(|percent| latencies[latencies.len() * percent / 100].div_duration_f64(TRIP_TIME))
    });
    println!("median={median} p99={p99} purchase_p99={purchase_p99}");
    [median, p99, purchase_p99]
}

#[test]
fn query_of_a_hot_row_has_bounded_trips() {
    let [median, p99, purchase_p99] = measure_hot_query_trips();
    assert!(median.round() <= 14.0 && (p99 - purchase_p99).round() <= 4.0);
}

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_query_has_the_cost_of_release_0_2_0() {
    let cost = measure_isolated_cost(create_query);
    assert_within_bounds(cost, Cost { trip_count: 6.0, frame_count: 22.0, entry_count: 0.0 });
}

#[test]
#[should_panic(expected = "too many trips")]
fn known_issue_query_of_a_hot_row_has_the_trips_of_release_0_2_0() {
    let [median, p99, purchase_p99] = measure_hot_query_trips().map(f64::round);
    assert!(median <= 9.0 && p99 <= purchase_p99, "too many trips: median={median} p99={p99}");
}
