//! Draws the operations of a shape, with their send times.

use std::{ops::Range, time::Duration};

use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{SliceRandom, index},
};
use rand_distr::Exp1;

use super::{
    history::{Operation, Order},
    shape::{MAX_HOT_OBJECT_COUNT, Shape},
};

// The vats before `SHARED_VAT` hold the product with the same index.
const SHARED_VAT: usize = 2 * MAX_HOT_OBJECT_COUNT;
const QUIET_VATS: Range<usize> = SHARED_VAT + 1..SHARED_VAT + 9;
const ACCOUNT_VATS: Range<usize> = QUIET_VATS.end..QUIET_VATS.end + 300;
pub const VAT_COUNT: usize = ACCOUNT_VATS.end;

const FREQUENT_CALLER_COUNT: usize = 30;
/// Turns per second on other objects of the hot timelines, and again in the quiet timelines.
const TURN_RATE: f64 = 200.0;
/// A sell-out leaves this stock, and ends after `SELL_OUT_DURATION` with `FULL_STOCK`.
const SELL_OUT_STOCK: i64 = 5;
const SELL_OUT_DURATION: Duration = Duration::from_millis(300);
const FULL_STOCK: i64 = 1_000_000_000_000;

/// A period with a constant rate of orders.
#[derive(Clone)]
pub struct Segment {
    pub period: Range<Duration>,
    pub rate: f64,
    /// The products that are hot. Without any, there are only orders.
    pub products: Range<usize>,
    /// Sell-outs per second.
    pub sell_out_rate: f64,
}

pub struct Generator<'a> {
    shape: &'a Shape,
    random: SmallRng,
    /// The last order id or stock version.
    last_id: i64,
}

impl<'a> Generator<'a> {
    pub fn new(shape: &'a Shape, seed: u64) -> Self {
        // The complement gives a sequence that is independent of the one that drew the shape.
        Self { shape, random: SmallRng::seed_from_u64(!seed), last_id: 0 }
    }

    /// Returns the operations of `segment`, in no particular order.
    pub fn draw_operations(&mut self, segment: &Segment) -> Vec<(Duration, Operation)> {
        let (shape, Segment { period, rate, products, .. }) = (self.shape, segment);
        let orders: Vec<_> = draw_arrivals(&mut self.random, period, *rate)
            .into_iter()
            .map(|time| (time, self.draw_order(products)))
            .collect();
        let mut operations = Vec::new();
        if !products.is_empty() {
            for time in draw_arrivals(&mut self.random, period, shape.query_rate) {
                let earlier_orders = &orders[..orders.partition_point(|(send_time, _)| *send_time <= time)];
                operations.extend(earlier_orders.last().map(|(_, order)| (time, self.create_query(order))));
            }
            for (vats, is_timeline_hot) in [(products, true), (&QUIET_VATS, false)] {
                for time in draw_arrivals(&mut self.random, period, TURN_RATE) {
                    operations.push((time, Operation::Turn { account: self.draw_account(vats), is_timeline_hot }));
                }
            }
            self.add_rare_writes(segment, &mut operations);
        }
        operations.extend(orders.into_iter().map(|(time, order)| (time, Operation::Order(order))));
        operations
    }

    fn add_rare_writes(&mut self, segment: &Segment, operations: &mut Vec<(Duration, Operation)>) {
        let (shape, Segment { period, rate, products, sell_out_rate }) = (self.shape, segment);
        for time in draw_arrivals(&mut self.random, period, rate * shape.writer_fraction) {
            operations.push((time, Operation::RaisePrice { account: self.draw_account(&ACCOUNT_VATS) }));
        }
        for time in list_periodic_times(period, shape.shared_write_rate) {
            operations.push((time, Operation::RaisePrice { account: self.get_shared_account() }));
        }
        for time in list_periodic_times(period, shape.reset_rate) {
            operations.push((time, Operation::Reset { product: self.random.random_range(products.clone()) }));
        }
        for start in list_periodic_times(period, *sell_out_rate) {
            let product = self.random.random_range(products.clone());
            for (time, stock) in [(start, SELL_OUT_STOCK), (start + SELL_OUT_DURATION, FULL_STOCK)] {
                operations.push((time, Operation::SetStock { product, version: self.allocate_id(), stock }));
            }
        }
    }

    fn draw_order(&mut self, hot_products: &Range<usize>) -> Order {
        let shape = self.shape;
        let mut products: Vec<_> = hot_products.clone().collect();
        if shape.has_skewed_popularity {
            products.retain(|product| self.random.random_ratio(1, 2 << (2 * (product - hot_products.start))));
        }
        if shape.mixes_hot_objects {
            products.shuffle(&mut self.random);
            products.truncate(self.random.random_range(1..=shape.hot_objects.len()));
        }
        let buyer = if self.random.random_bool(shape.frequent_caller_fraction) {
            (ACCOUNT_VATS.start + self.random.random_range(0..FREQUENT_CALLER_COUNT)) * shape.accounts_per_vat
        } else {
            self.draw_account(&ACCOUNT_VATS)
        };
        let account_count = shape.timeline_count - products.len() - usize::from(shape.reads_shared_account);
        let other_vats = index::sample(&mut self.random, ACCOUNT_VATS.len(), account_count)
            .into_iter()
            .map(|index| ACCOUNT_VATS.start + index)
            .filter(|&vat| vat != buyer / shape.accounts_per_vat);
        let other_accounts = other_vats.map(|vat| self.draw_account(&(vat..vat + 1)));
        let mut written_accounts: Vec<_> = [buyer].into_iter().chain(other_accounts).take(account_count).collect();
        let mut read_accounts = written_accounts.split_off(account_count - shape.read_count);
        read_accounts.extend(shape.reads_shared_account.then(|| self.get_shared_account()));
        Order { id: self.allocate_id(), products, written_accounts, read_accounts }
    }

    /// `latest_order` is usually in progress, so a query that is not isolated from it would see a part of it.
    fn create_query(&self, latest_order: &Order) -> Operation {
        let account = latest_order.written_accounts[0];
        if self.shape.queries_shared_account {
            Operation::Query { account, products: Vec::new(), read_accounts: vec![self.get_shared_account()] }
        } else {
            Operation::Query { account, products: latest_order.products.clone(), read_accounts: Vec::new() }
        }
    }

    fn draw_account(&mut self, vats: &Range<usize>) -> usize {
        self.random.random_range(vats.start * self.shape.accounts_per_vat..vats.end * self.shape.accounts_per_vat)
    }

    fn get_shared_account(&self) -> usize {
        SHARED_VAT * self.shape.accounts_per_vat
    }

    fn allocate_id(&mut self) -> i64 {
        self.last_id += 1;
        self.last_id
    }
}

/// Returns the times of a Poisson process with `rate` arrivals per second.
pub fn draw_arrivals(random: &mut SmallRng, period: &Range<Duration>, rate: f64) -> Vec<Duration> {
    let mut seconds = 0.0;
    let offsets = std::iter::repeat_with(|| {
        seconds += random.sample::<f64, _>(Exp1) / rate;
        seconds
    });
    list_times_within(period, offsets)
}

/// Rare events are periodic, so that every run of a shape has them.
fn list_periodic_times(period: &Range<Duration>, rate: f64) -> Vec<Duration> {
    list_times_within(period, (0..).map(|index| (f64::from(index) + 0.5) / rate))
}

/// `offsets` are ascending seconds from the start of `period`.
fn list_times_within(period: &Range<Duration>, offsets: impl Iterator<Item = f64>) -> Vec<Duration> {
    let offsets = offsets.take_while(|seconds| (0.0..(period.end - period.start).as_secs_f64()).contains(seconds));
    offsets.map(|seconds| period.start + Duration::from_secs_f64(seconds)).collect()
}
