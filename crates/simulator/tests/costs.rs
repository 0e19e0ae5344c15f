//! Bounds the trips, frames, log entries, allocations and bytes of each kind of transaction in `examples/furlong`.
//!
//! A trip is a one-way network hop on the critical path, including the request and the answer. Every hop takes exactly
//! `TRIP_TIME` and all else takes almost no time, so the median latency gives the trips, whatever the messages are.
//! A wait for a timer or for another transaction counts as the trips that would fit in it. Frames are those between
//! nodes, including those after the answer, less those of an idle cluster. `--no-capture` prints the costs.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_bench::{
    furlong::SOURCES,
    schedule::{Request, ScheduleRunner, ScheduledRequest},
};
use vatline_model::Token;
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions};
use vatline_value::Value;

const TRIP_TIME: Duration = Duration::from_millis(2);
const LABEL_COUNT: usize = 60;
const RIGHTS_PER_LABEL: usize = 10;
/// Transactions at this interval share no frame or entry.
const ISOLATED_INTERVAL: Duration = Duration::from_millis(200);
/// 1,200 per second.
const HOT_INTERVAL: Duration = Duration::from_micros(833);
/// 10,000 per second, so that transactions share frames and syncs, as on a busy node.
const BUSY_INTERVAL: Duration = Duration::from_micros(100);
/// Long enough for the cleanup that follows an answer.
const CLEANUP_TIME: Duration = Duration::from_secs(3);
/// Long enough for the directory to drop the unused spare vats and balance the rest.
const SETUP_CLEANUP_TIME: Duration = Duration::from_secs(150);
/// To the leaders that a query has read, to their followers, and back.
const VALIDATION_TRIP_COUNT: f64 = 4.0;

#[derive(Debug)]
struct Cost {
    trip_count: f64,
    frame_count: f64,
    entry_count: f64,
}

/// Per transaction, over all replicas. The allocations are those of the protocol threads, and one for each frame.
#[derive(Debug)]
struct Work {
    allocation_count: u64,
    allocated_bytes: u64,
    logged_bytes: u64,
    sent_bytes: u64,
}

struct Label {
    label: Token,
    catalog: Token,
    account: Token,
}

/// A right, its payee, its catalog and the buyer are in four timelines, which have four leaders.
#[derive(Clone, Copy)]
struct Sale {
    right: Token,
    buyer: Token,
}

struct Marketplace {
    runner: ApplicationCluster,
    sales: Vec<Sale>,
}

impl Marketplace {
    fn new(node_count: u32, has_hot_catalog: bool) -> Self {
        let mut options = ClusterOptions {
            network_latency: TRIP_TIME,
            max_sync_time: Duration::from_micros(8),
            max_loop_time: Duration::from_micros(20),
            ..ClusterOptions::new(node_count)
        };
        // A frame replaces a heartbeat, so subtracting the heartbeats of an idle cluster would hide it.
        options.settings.replication.tick_interval = Duration::from_secs(3600);
        let (mut runner, mut rng) = (ApplicationCluster::new(1, options), SmallRng::seed_from_u64(1));
        let labels = create_labels(&mut runner);
        let (mut requests, mut buyers) = (Vec::new(), Vec::new());
        while requests.len() < LABEL_COUNT * RIGHTS_PER_LABEL {
            let [seller, payee, buyer, catalog] = [(); 4].map(|()| labels.choose(&mut rng).unwrap());
            let catalog = if has_hot_catalog { &labels[0] } else { catalog };
            let leaders =
                [seller, payee, buyer, catalog].map(|label| runner.get_leader(label.label.reference.timeline));
            if BTreeSet::from(leaders).len() == leaders.len() {
                let listing: Vec<Value> = vec![1.into(), vec![payee.account].into(), catalog.catalog.into()];
                requests.push(Request::call(seller.label, "publishRights", [vec![listing].into()]));
                buyers.push(buyer.account);
            }
        }
        let sales = runner.run_requests(requests).unwrap().into_iter().zip(buyers);
        let sales = sales.map(|(rights, buyer)| Sale { right: rights[0].as_token().unwrap(), buyer }).collect();
        runner.run_for(SETUP_CLEANUP_TIME);
        runner.cluster.network.has_jitter = false;
        Self { runner, sales }
    }

    /// Returns the latencies in ascending order.
    fn run_requests(
        &mut self,
        request_count: u32,
        interval: Duration,
        create_request: fn(Sale) -> Request,
    ) -> Vec<Duration> {
        let Self { runner, sales } = self;
        let mut requests = (0..request_count).zip(sales.iter().cycle()).map(|(index, &sale)| ScheduledRequest {
            send_time: interval * index,
            retry_timeout: Duration::ZERO,
            request: create_request(sale),
        });
        let replies = (0..).zip(runner.run_schedule(&mut requests).unwrap());
        let mut latencies: Vec<_> =
            replies.map(|(index, reply)| reply.result.map(|_| reply.time - interval * index).unwrap()).collect();
        latencies.sort_unstable();
        latencies
    }

    fn measure_work(&mut self, interval: Duration, create_request: fn(Sale) -> Request) -> Work {
        thread_local! {
            static ALLOCATION_TOTALS: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
        }
        self.runner.cluster.measure_iteration = |run_iteration| {
            let (allocations, [count, bytes]) = (allocation_counter::measure(run_iteration), ALLOCATION_TOTALS.get());
            ALLOCATION_TOTALS.set([count + allocations.count_total, bytes + allocations.bytes_total]);
        };
        let request_count = 1200;
        // The first load fills the caches and grows the tables.
        let [initial, loaded] = [(); 2].map(|()| {
            self.run_requests(request_count, interval, create_request);
            self.runner.run_for(CLEANUP_TIME);
            let [count, bytes] = ALLOCATION_TOTALS.get();
            [count, bytes, self.runner.cluster.logged_bytes, self.runner.cluster.sent_bytes]
        });
        let [allocation_count, allocated_bytes, logged_bytes, sent_bytes] =
            std::array::from_fn(|index| (loaded[index] - initial[index]) / u64::from(request_count));
        Work { allocation_count, allocated_bytes, logged_bytes, sent_bytes }
    }

    fn measure_cost(&mut self, request_count: u32, interval: Duration, create_request: fn(Sale) -> Request) -> Cost {
        let (start, initial) = (self.runner.cluster.time(), self.runner.count_traffic().unwrap());
        let latencies = self.run_requests(request_count, interval, create_request);
        let runner = &mut self.runner;
        // Each node gossips once a second, so the idle traffic of two periods is equal only if they are whole seconds.
        let subsecond_time = Duration::from_nanos((runner.cluster.time() - start).subsec_nanos().into());
        runner.run_for(CLEANUP_TIME + Duration::from_secs(1) - subsecond_time);
        let loaded = runner.count_traffic().unwrap();
        runner.run_for(runner.cluster.time() - start);
        let totals = [initial, loaded, runner.count_traffic().unwrap()];
        let subtract_idle = |[initial, loaded, idle]: [u64; 3]| {
            ((loaded - initial) as f64 - (idle - loaded) as f64) / f64::from(request_count)
        };
        Cost {
            trip_count: latencies[latencies.len() / 2].div_duration_f64(TRIP_TIME).round(),
            frame_count: subtract_idle(totals.map(|traffic| traffic.frame_count)),
            entry_count: subtract_idle(totals.map(|traffic| traffic.entry_count)),
        }
    }
}

fn create_labels(runner: &mut ApplicationCluster) -> Vec<Label> {
    let root = runner.deploy_sources(SOURCES).unwrap();
    let labels = runner.run_requests((0..LABEL_COUNT).map(|_| Request::call(root, "createLabel", [])).collect());
    let labels: Vec<_> = labels.unwrap().iter().map(|label| label.as_token().unwrap()).collect();
    let requests = labels.iter().map(|&label| Request::call(label, "open", [vec![1_000_000].into()]));
    let objects = runner.run_requests(requests.collect()).unwrap();
    let create_label = |(label, objects): (Token, Value)| Label {
        label,
        catalog: objects["catalog"].as_token().unwrap(),
        account: objects["accounts"][0].as_token().unwrap(),
    };
    labels.into_iter().zip(objects).map(create_label).collect()
}

fn measure_isolated_cost(create_request: fn(Sale) -> Request) -> Cost {
    Marketplace::new(30, false).measure_cost(30, ISOLATED_INTERVAL, create_request)
}

fn measure_hot_purchase_cost(node_count: u32) -> Cost {
    Marketplace::new(node_count, true).measure_cost(3600, HOT_INTERVAL, create_purchase)
}

fn create_purchase(sale: Sale) -> Request {
    Request::call(sale.right, "purchase", [sale.buyer.into(), false.into()])
}

fn create_query(sale: Sale) -> Request {
    Request::query(sale.right, "auditSale", [sale.buyer.into()])
}

/// A cost far below its bound fails too: either the measurement is broken, or the bound no longer protects a gain.
#[track_caller]
fn assert_within_bounds(actual: Cost, max: Cost) {
    println!("{actual:?}");
    let [counts, max_counts] = [&actual, &max].map(|cost| [cost.trip_count, cost.frame_count, cost.entry_count]);
    let is_within_bounds = counts.iter().zip(max_counts).all(|(count, max)| (0.75 * max..=max).contains(count));
    assert!(is_within_bounds, "actual={actual:?} must be from 75 to 100% of max={max:?}");
}

#[track_caller]
fn assert_work_within_bounds(actual: Work, max: Work) {
    println!("{actual:?}");
    let [counts, max_counts] =
        [&actual, &max].map(|work| [work.allocation_count, work.allocated_bytes, work.logged_bytes, work.sent_bytes]);
    let is_within_bounds = counts.iter().zip(max_counts).all(|(count, max)| (max * 3 / 4..=max).contains(count));
    assert!(is_within_bounds, "actual={actual:?} must be from 75 to 100% of max={max:?}");
}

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
fn ordinary_purchase_has_bounded_cost() {
    let cost = measure_isolated_cost(create_purchase);
    assert_within_bounds(cost, Cost { trip_count: 12.0, frame_count: 65.0, entry_count: 12.5 });
}

#[test]
fn query_has_bounded_cost() {
    let cost = measure_isolated_cost(create_query);
    assert_within_bounds(cost, Cost { trip_count: 10.0, frame_count: 37.0, entry_count: 0.0 });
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
fn hot_purchase_on_9_nodes_has_bounded_cost() {
    assert_within_bounds(measure_hot_purchase_cost(9), Cost { trip_count: 15.0, frame_count: 18.0, entry_count: 3.9 });
}

#[test]
fn hot_purchase_on_30_nodes_has_bounded_cost() {
    assert_within_bounds(measure_hot_purchase_cost(30), Cost { trip_count: 20.0, frame_count: 22.0, entry_count: 3.5 });
}

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_ordinary_purchase_has_the_cost_of_release_0_2_0() {
    let cost = measure_isolated_cost(create_purchase);
    assert_within_bounds(cost, Cost { trip_count: 9.0, frame_count: 53.0, entry_count: 9.0 });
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

#[test]
#[should_panic(expected = "must be from 75 to 100% of max")]
fn known_issue_hot_purchase_on_9_nodes_has_the_cost_of_release_0_2_0() {
    assert_within_bounds(measure_hot_purchase_cost(9), Cost { trip_count: 15.0, frame_count: 18.0, entry_count: 3.4 });
}
