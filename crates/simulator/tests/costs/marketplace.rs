use std::{cell::Cell, collections::BTreeSet, time::Duration};

use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatline_bench::{
    furlong::SOURCES,
    schedule::{Request, ScheduleRunner, ScheduledRequest},
};
use vatline_model::Token;
use vatline_simulator::{application::ApplicationCluster, cluster::ClusterOptions, measure_seeds};
use vatline_value::Value;

pub const TRIP_TIME: Duration = Duration::from_millis(2);
const LABEL_COUNT: usize = 60;
const RIGHTS_PER_LABEL: usize = 10;
/// Transactions at this interval share no frame or entry.
const ISOLATED_INTERVAL: Duration = Duration::from_millis(200);
/// 1,200 per second.
pub const HOT_INTERVAL: Duration = Duration::from_micros(833);
/// 10,000 per second, so that transactions share frames and syncs, as on a busy node.
pub const BUSY_INTERVAL: Duration = Duration::from_micros(100);
/// Long enough for the cleanup that follows an answer.
const CLEANUP_TIME: Duration = Duration::from_secs(3);
/// Long enough for the directory to drop the unused spare vats and balance the rest.
const SETUP_CLEANUP_TIME: Duration = Duration::from_secs(150);
/// The fraction by which a cost on one seed may differ from the median.
const MAX_SEED_DEVIATION: f64 = 0.125;
const CONCURRENT_SEED_COUNT: u64 = 5;

#[derive(Debug)]
pub struct Cost {
    pub trip_count: f64,
    pub frame_count: f64,
    pub entry_count: f64,
}

/// Per transaction, over all replicas. The allocations are those of the protocol threads, and one for each frame.
#[derive(Debug)]
pub struct Work {
    pub allocation_count: u64,
    pub allocated_bytes: u64,
    pub logged_bytes: u64,
    pub sent_bytes: u64,
    /// At the root and at a sequencer, for 100 transactions.
    pub execution_percent: u64,
}

struct Label {
    label: Token,
    catalog: Token,
    account: Token,
}

/// A right, its payee, its catalog and the buyer are in four timelines, which have four leaders.
#[derive(Clone, Copy)]
pub struct Sale {
    pub right: Token,
    pub buyer: Token,
}

pub struct Marketplace {
    pub runner: ApplicationCluster,
    pub sales: Vec<Sale>,
}

impl Marketplace {
    pub fn new(node_count: u32, has_hot_catalog: bool) -> Self {
        Self::with_seed(1, node_count, has_hot_catalog)
    }

    pub fn with_seed(seed: u64, node_count: u32, has_hot_catalog: bool) -> Self {
        let mut options = ClusterOptions {
            network_latency: TRIP_TIME,
            max_sync_time: Duration::from_micros(8),
            max_loop_time: Duration::from_micros(20),
            ..ClusterOptions::new(node_count)
        };
        // A frame replaces a heartbeat, so subtracting the heartbeats of an idle cluster would hide it.
        options.settings.replication.tick_interval = Duration::from_secs(3600);
        // The larger cluster stands for one with relays.
        options.settings.transaction.min_relay_host_count = 30;
        let (mut runner, mut rng) = (ApplicationCluster::new(seed, options), SmallRng::seed_from_u64(1));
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

    pub fn measure_work(&mut self, interval: Duration, create_request: fn(Sale) -> Request) -> Work {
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
            let execution_count = self.runner.count_traffic().unwrap().execution_count;
            [count, bytes, self.runner.cluster.logged_bytes, self.runner.cluster.sent_bytes, 100 * execution_count]
        });
        let [allocation_count, allocated_bytes, logged_bytes, sent_bytes, execution_percent] =
            std::array::from_fn(|index| (loaded[index] - initial[index]) / u64::from(request_count));
        Work { allocation_count, allocated_bytes, logged_bytes, sent_bytes, execution_percent }
    }

    pub fn measure_cost(
        &mut self,
        request_count: u32,
        interval: Duration,
        create_request: fn(Sale) -> Request,
    ) -> Cost {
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
            trip_count: latencies[latencies.len() / 2].div_duration_f64(TRIP_TIME),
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

pub fn measure_isolated_cost(create_request: fn(Sale) -> Request) -> Cost {
    Marketplace::new(30, false).measure_cost(30, ISOLATED_INTERVAL, create_request)
}

/// Returns the mean trips, and the median frames and entries, of the seeds from 1 to `seed_count`, because the costs
/// depend on the nodes of the mirror and the relays. Each seed must be near the medians, so the bounds limit it too.
pub fn measure_hot_purchase_cost(node_count: u32, seed_count: u64) -> Cost {
    let measure_seed =
        |seed| Marketplace::with_seed(seed, node_count, true).measure_cost(3600, HOT_INTERVAL, create_purchase);
    let first_seeds = (1..=seed_count).step_by(CONCURRENT_SEED_COUNT as usize);
    let seed_ranges = first_seeds.map(|first| first..(first + CONCURRENT_SEED_COUNT).min(seed_count + 1));
    let costs = Vec::from_iter(seed_ranges.flat_map(|seeds| measure_seeds(seeds, measure_seed)));
    println!("{costs:?}");
    let get_checked_median = |get_count: fn(&Cost) -> f64| {
        let mut counts = Vec::from_iter(costs.iter().map(get_count));
        counts.sort_by(f64::total_cmp);
        let median = counts[counts.len() / 2];
        let is_near_median = |count: &f64| (count - median).abs() <= MAX_SEED_DEVIATION * median;
        assert!(counts.iter().all(is_near_median), "counts={counts:?} exceed max_deviation={MAX_SEED_DEVIATION}");
        median
    };
    // Only its check is needed. The mean of the trips varies less between sets of seeds.
    get_checked_median(|cost| cost.trip_count.round());
    Cost {
        trip_count: costs.iter().map(|cost| cost.trip_count).sum::<f64>() / seed_count as f64,
        frame_count: get_checked_median(|cost| cost.frame_count),
        entry_count: get_checked_median(|cost| cost.entry_count),
    }
}

pub fn create_purchase(sale: Sale) -> Request {
    Request::call(sale.right, "purchase", [sale.buyer.into(), false.into()])
}

/// A cost far below its bound fails too: either the measurement is broken, or the bound no longer protects a gain.
#[track_caller]
pub fn assert_within_bounds(actual: Cost, max: Cost) {
    println!("{actual:?}");
    let [counts, max_counts] =
        [&actual, &max].map(|cost| [cost.trip_count.round(), cost.frame_count, cost.entry_count]);
    let is_within_bounds = counts.iter().zip(max_counts).all(|(count, max)| (0.75 * max..=max).contains(count));
    assert!(is_within_bounds, "actual={actual:?} must be from 75 to 100% of max={max:?}");
}

#[track_caller]
pub fn assert_work_within_bounds(actual: Work, max: Work) {
    println!("{actual:?}");
    let [counts, max_counts] = [&actual, &max].map(|work| {
        [work.allocation_count, work.allocated_bytes, work.logged_bytes, work.sent_bytes, work.execution_percent]
    });
    let is_within_bounds = counts.iter().zip(max_counts).all(|(count, max)| (max * 3 / 4..=max).contains(count));
    assert!(is_within_bounds, "actual={actual:?} must be from 75 to 100% of max={max:?}");
}
