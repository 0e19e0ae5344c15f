//! The costs of queries.

use std::time::Duration;

use vatline_bench::schedule::{Request, ScheduleRunner, ScheduledRequest};

use crate::marketplace::*;

/// To the leaders that a query has read and to one follower of each, and back.
const VALIDATION_TRIP_COUNT: f64 = 2.0;

fn create_query(sale: Sale) -> Request {
    Request::query(sale.right, "auditSale", [sale.buyer.into()])
}

#[test]
fn query_has_bounded_cost() {
    let cost = measure_isolated_cost(create_query);
    assert_within_bounds(cost, Cost { trip_count: 6.0, frame_count: 37.0, entry_count: 0.0 });
}

/// Sends each query 0 to 15 trips after a purchase of its right. Returns the mean trips and restarts of a query.
fn measure_queries_of_running_purchases(node_count: u32, has_hot_catalog: bool) -> [f64; 2] {
    const DELAY_COUNT: u32 = 16;
    let Marketplace { mut runner, sales } = Marketplace::new(node_count, has_hot_catalog);
    let (interval, query_period, warmup_count) =
        if has_hot_catalog { (HOT_INTERVAL, 11, 1100) } else { (50 * TRIP_TIME, 1, 0) };
    let (query_count, mut schedule) = (10 * DELAY_COUNT, Vec::new());
    for (index, &sale) in (0..warmup_count + query_count * query_period).zip(sales.iter().cycle()) {
        schedule.push((interval * index, None, sale));
        if index >= warmup_count && index.is_multiple_of(query_period) {
            let delay = index / query_period % DELAY_COUNT;
            schedule.push((interval * index + TRIP_TIME * delay + TRIP_TIME / 2, Some(delay), sale));
        }
    }
    schedule.sort_by_key(|(send_time, ..)| *send_time);
    let mut requests = schedule.iter().map(|&(send_time, delay, sale)| ScheduledRequest {
        send_time,
        retry_timeout: Duration::ZERO,
        request: if delay.is_some() { create_query(sale) } else { create_purchase(sale) },
    });
    let mut trips_by_delay = [0.0; DELAY_COUNT as usize];
    for ((send_time, delay, _), reply) in schedule.iter().zip(runner.run_schedule(&mut requests).unwrap()) {
        reply.result.unwrap();
        if let Some(delay) = delay {
            trips_by_delay[*delay as usize] += (reply.time - *send_time).div_duration_f64(TRIP_TIME) / 10.0;
        }
    }
    let reports = runner.cluster.list_nodes().filter_map(|node| runner.cluster.get_report(node));
    let restart_count: u64 = reports.map(|report| report.transactions.query_restarts_total).sum();
    let means =
        [trips_by_delay.iter().sum::<f64>() / f64::from(DELAY_COUNT), restart_count as f64 / f64::from(query_count)];
    println!("trips_by_delay={trips_by_delay:.1?} means={means:.2?}");
    means
}

#[test]
fn query_of_a_running_purchase_has_bounded_trips_and_restarts() {
    let [trip_count, restart_count] = measure_queries_of_running_purchases(30, false);
    assert!(trip_count <= 9.5 && restart_count <= 0.1, "trip_count={trip_count} restart_count={restart_count}");
}

#[test]
#[should_panic(expected = "too many restarts")]
fn known_issue_query_of_a_running_hot_purchase_rarely_restarts() {
    let [_, restart_count] = measure_queries_of_running_purchases(30, true);
    assert!(restart_count <= 0.1, "too many restarts: restart_count={restart_count}");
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
    assert!(median.round() <= 11.0 + VALIDATION_TRIP_COUNT && (p99 - purchase_p99).round() <= VALIDATION_TRIP_COUNT);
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
