//! The Furlong mix, and the ledger of its answers.

use std::{sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use rand::{Rng, rngs::SmallRng};
use rand_distr::Zipf;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatline_client::{ErrorCode, Token, Value};

use super::{
    data_set::DataSet,
    layout::Layout,
    watchers::{SaleTimes, Subject},
};
use crate::{
    cluster::{parse_integer, parse_list, parse_token},
    driver::{Request, Span, Workload},
    statistics::Kind,
};

const ZIPF_EXPONENT: f64 = 0.99;
const PURCHASE_FRACTION: f64 = 0.08;
/// The fraction of one-timeline writes that set a price. The others record a play.
const SET_PRICE_FRACTION: f64 = 0.2;
const UNFUNDED_BUYER_FRACTION: f64 = 0.02;
/// The rate of queries, and also that of other turns in the hot timeline, relative to the main rate.
const EXTRA_FRACTION: f64 = 0.01;
/// An offered rate can be far above what commits.
const MAX_RESERVED_COUNT: usize = 4 << 20;
const PRICES: std::ops::Range<i64> = 100..1000;

/// The choices that every generator of a run shares.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mix {
    pub is_peer_mix: bool,
    pub uses_counters: bool,
    /// The fraction of purchases that use the hot catalog.
    pub hot_fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub right: usize,
    pub buyer: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    Play {
        right: usize,
    },
    SetPrice {
        right: usize,
        price: i64,
    },
    Purchase {
        order: Order,
        is_hot: bool,
    },
    /// A query of the objects of the latest purchase, which is usually still in progress.
    AuditSale(Order),
    HotTimelinePlay {
        right: usize,
    },
}

/// A committed purchase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sale {
    pub order: Order,
    pub price: i64,
    pub serial: i64,
    /// The right's number of sales, including this one.
    pub sale_count: i64,
    pub license: Token,
}

/// The result of [`Operation::AuditSale`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub order: Order,
    pub sale_count: i64,
    pub serial: i64,
    pub catalog_sales_count: i64,
    pub catalog_revenue: i64,
    /// Of the buyer, then of each payee.
    pub balances: Vec<i64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PriceWrite {
    pub price: i64,
    /// Meaningful only to the worker that recorded it.
    #[serde(skip)]
    pub answer_time: Option<Instant>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub play_counts: FxHashMap<u32, u32>,
    /// The committed price changes of each right, without those that were answered before another was sent.
    pub last_prices: FxHashMap<u32, SmallVec<[PriceWrite; 1]>>,
    pub sales: Vec<Sale>,
    pub audits: Vec<Audit>,
}

impl Ledger {
    pub fn merge(&mut self, other: Self) {
        for (right, count) in other.play_counts {
            *self.play_counts.entry(right).or_default() += count;
        }
        for (right, writes) in other.last_prices {
            self.last_prices.entry(right).or_default().extend(writes);
        }
        self.sales.extend(other.sales);
        self.audits.extend(other.audits);
    }

    pub fn record_price(&mut self, right: usize, price: i64, span: Span) {
        let writes = self.last_prices.entry(right as u32).or_default();
        writes.retain(|write| write.answer_time >= Some(span.send_time));
        writes.push(PriceWrite { price, answer_time: Some(span.answer_time) });
    }
}

/// Draws operations. It needs no tokens.
pub struct Generator {
    layout: Layout,
    mix: Mix,
    zipf: Zipf<f64>,
}

impl Generator {
    pub fn new(layout: Layout, mix: Mix) -> Self {
        let zipf = Zipf::new(layout.right_count as f64, ZIPF_EXPONENT).expect("right_count is positive");
        Self { layout, mix, zipf }
    }

    fn get_extra_fraction(&self) -> f64 {
        if self.mix.is_peer_mix { 0.0 } else { EXTRA_FRACTION }
    }

    pub fn generate_operation(&self, random: &mut SmallRng, last_order: &mut Option<Order>) -> Operation {
        let extra_fraction = self.get_extra_fraction();
        let choice = random.random_range(0.0..1.0 + 2.0 * extra_fraction);
        if choice < PURCHASE_FRACTION {
            let is_hot = random.random_bool(self.mix.hot_fraction);
            Operation::Purchase { order: *last_order.insert(self.generate_order(random, is_hot)), is_hot }
        } else if choice < 1.0 {
            let right = self.layout.get_ranked_right(random.sample(self.zipf) as u64);
            if random.random_bool(SET_PRICE_FRACTION) {
                Operation::SetPrice { right, price: random.random_range(PRICES) }
            } else {
                Operation::Play { right }
            }
        } else if choice < 1.0 + extra_fraction {
            Operation::AuditSale(last_order.unwrap_or_else(|| self.generate_order(random, true)))
        } else {
            Operation::HotTimelinePlay { right: self.layout.choose_right(random, self.layout.get_hot_vat()) }
        }
    }

    /// Draws a right uniformly among those outside the hot vat whose catalog is, or is not, the hot one.
    fn generate_order(&self, random: &mut SmallRng, is_hot: bool) -> Order {
        let layout = &self.layout;
        loop {
            let right = random.random_range(0..layout.right_count);
            let listing = layout.get_listing(right);
            if right % layout.vat_count == layout.get_hot_vat()
                || (listing.catalog_vat == layout.get_hot_vat()) != is_hot
            {
                continue;
            }
            if !self.mix.is_peer_mix && random.random_bool(UNFUNDED_BUYER_FRACTION) {
                return Order { right, buyer: listing.buyer_vat };
            }
            return Order { right, buyer: layout.choose_account(random, listing.buyer_vat, &listing.payees) };
        }
    }
}

pub struct Furlong {
    pub data_set: DataSet,
    /// Present if the run has watchers.
    pub sale_times: Option<Arc<SaleTimes>>,
    generator: Generator,
}

impl Furlong {
    pub fn new(data_set: DataSet, mix: Mix) -> Self {
        Self { generator: Generator::new(data_set.layout, mix), data_set, sale_times: None }
    }
}

impl Workload for Furlong {
    type Operation = Operation;
    type GeneratorState = Option<Order>;
    type Ledger = Ledger;

    const KINDS: &[Kind] = &[
        Kind::new("single", true),
        Kind::new("purchase", true),
        Kind { name: "hot_purchase", is_rated: true, superset: Some(1) },
        Kind::new("query", false),
        Kind::new("hot_timeline_single", false),
    ];

    fn get_requests_per_transaction(&self) -> f64 {
        1.0 + 2.0 * self.generator.get_extra_fraction()
    }

    fn generate_operation(&self, random: &mut SmallRng, last_order: &mut Option<Order>) -> Operation {
        self.generator.generate_operation(random, last_order)
    }

    fn get_kind(&self, operation: &Operation) -> usize {
        match operation {
            Operation::Play { .. } | Operation::SetPrice { .. } => 0,
            Operation::Purchase { is_hot: false, .. } => 1,
            Operation::Purchase { is_hot: true, .. } => 2,
            Operation::AuditSale(_) => 3,
            Operation::HotTimelinePlay { .. } => 4,
        }
    }

    fn create_request(&self, operation: &Operation) -> Request {
        let DataSet { rights, accounts, .. } = &self.data_set;
        match *operation {
            Operation::Play { right } | Operation::HotTimelinePlay { right } => {
                Request::call(rights[right], "recordPlay", [])
            }
            Operation::SetPrice { right, price } => Request::call(rights[right], "setPrice", [price.into()]),
            Operation::Purchase { order: Order { right, buyer }, .. } => {
                let sends_statement = !self.generator.mix.is_peer_mix;
                Request::call(rights[right], "purchase", [accounts[buyer].into(), sends_statement.into()])
            }
            Operation::AuditSale(Order { right, buyer }) => {
                Request::query(rights[right], "auditSale", [accounts[buyer].into()])
            }
        }
    }

    fn record_result(&self, ledger: &mut Ledger, operation: &Operation, result: &Value, span: Span) -> Result<()> {
        match *operation {
            Operation::Play { right } | Operation::HotTimelinePlay { right } => {
                *ledger.play_counts.entry(right as u32).or_default() += 1;
            }
            Operation::SetPrice { right, price } => ledger.record_price(right, price, span),
            Operation::Purchase { order, is_hot } => {
                let price = parse_integer(&result["price"])?;
                ensure!(
                    PRICES.contains(&price),
                    "right={} was sold at price={price}, which was never set",
                    order.right
                );
                let sale = ledger.sales.push_mut(Sale {
                    order,
                    price,
                    serial: parse_integer(&result["serial"])?,
                    sale_count: parse_integer(&result["saleCount"])?,
                    license: parse_token(&result["license"])?,
                });
                if let Some(times) = &self.sale_times {
                    let sales = is_hot.then_some((Subject::HotCatalog, sale.serial)).into_iter();
                    let sales = sales.chain([(Subject::Right(order.right), sale.sale_count)]);
                    times.lock().extend(sales.map(|sale| (sale, span.answer_time)));
                }
            }
            Operation::AuditSale(order) => ledger.audits.push(Audit {
                order,
                sale_count: parse_integer(&result["saleCount"])?,
                serial: parse_integer(&result["serial"])?,
                catalog_sales_count: parse_integer(&result["catalogSalesCount"])?,
                catalog_revenue: parse_integer(&result["catalogRevenue"])?,
                balances: parse_list(&result["balances"], parse_integer)?,
            }),
        }
        Ok(())
    }

    fn reserve_ledger(&self, ledger: &mut Ledger, transaction_count: f64) {
        let estimate_count = |fraction: f64| ((transaction_count * fraction) as usize).min(MAX_RESERVED_COUNT);
        let right_count = self.data_set.rights.len();
        // Under the Zipf distribution, fewer than half of the writes are the first of their right.
        ledger.play_counts.reserve(estimate_count(0.5).min(right_count - ledger.play_counts.len()));
        ledger
            .last_prices
            .reserve(estimate_count(0.5 * SET_PRICE_FRACTION).min(right_count - ledger.last_prices.len()));
        ledger.sales.reserve(estimate_count(1.1 * PURCHASE_FRACTION));
    }

    fn get_expected_error(&self, operation: &Operation) -> Option<ErrorCode> {
        let Operation::Purchase { order, .. } = operation else { return None };
        (!self.data_set.layout.is_funded(order.buyer)).then_some(ErrorCode::CounterOutOfBounds)
    }
}
