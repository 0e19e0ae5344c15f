//! The parameters of a contended application, drawn from a seed or selected by name.

use std::fmt;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use crate::schedule::LeaderFault;

pub const MAX_HOT_OBJECT_COUNT: usize = 4;
const MAX_TIMELINE_COUNT: usize = 40;
/// Calls per second over at most [`NOMINAL_TIMELINE_COUNT`] timelines. Wider calls are proportionally fewer.
const NOMINAL_RATE: usize = 1200;
const NOMINAL_TIMELINE_COUNT: usize = 4;
const MAX_RATE: f64 = 1e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Application {
    /// Orders of hot products. The other applications ignore the fields from `timeline_count` to `accounts_per_vat`,
    /// apart from `query_rate`.
    Shop,
    Tpcc,
    Transfers,
    SeatSale,
    ItemSale,
}

/// Where a hot object counts its sales.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Storage {
    Field,
    /// Its sales commute, and have no serial number.
    Counter,
    Map,
    List,
}

/// What a call does with the serial numbers of its sales, apart from returning them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SerialUse {
    Returned,
    /// Adds them to a field of each written account.
    Stored,
    /// Uses them as keys in a map of the buyer.
    MapKey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    pub application: Application,
    /// Calls per second.
    pub rate: f64,
    /// Per call. Those that no other field accounts for have one written account each.
    pub timeline_count: usize,
    /// Each is in a timeline of its own.
    pub hot_objects: Vec<Storage>,
    /// Whether a call uses a random subset of the hot objects in a random order, instead of all in one order.
    pub mixes_hot_objects: bool,
    /// Whether half of the calls use the first hot object, and a quarter as many use each next one.
    pub has_skewed_popularity: bool,
    /// Whether the call's target is its first hot object, instead of the buyer.
    pub is_target_hot: bool,
    pub serial_use: SerialUse,
    /// Whether each hot object receives the serial number from the previous one.
    pub forwards_serials: bool,
    /// The random accounts that a call only reads.
    pub read_count: usize,
    /// Writes of what calls read in a random account, per call.
    pub writer_fraction: f64,
    /// Whether every call reads the shared account.
    pub reads_shared_account: bool,
    /// Per second, as are the next three.
    pub shared_write_rate: f64,
    pub reset_rate: f64,
    pub sell_out_rate: f64,
    pub query_rate: f64,
    /// Whether a query reads the shared account, instead of the hot objects of the latest call.
    pub queries_shared_account: bool,
    /// The share of the calls whose buyer is one of 30 accounts.
    pub frequent_caller_fraction: f64,
    /// Whether other objects in other timelines become the hot ones halfway through the steady load.
    pub moves_hot_spot: bool,
    pub accounts_per_vat: usize,
    /// For how long callers repeat a refused request.
    pub retry_seconds: f64,
    /// Calls per second in the burst. The default is 3 times the measured capacity.
    pub burst_rate: Option<f64>,
    /// Whether two nodes without a replica of the first hot timeline are down in the last two thirds of the steady load.
    pub has_outage: bool,
    /// What happens to the leader of the first hot timeline during the burst.
    pub leader_fault: Option<LeaderFault>,
    /// The warehouses of TPC-C, or else the vats of the accounts, and again of the items. The shop ignores it and the next three.
    pub vat_count: usize,
    /// The items of each warehouse, or else the accounts.
    pub row_count: usize,
    /// Multiplies TPC-C's fractions of remote order lines and payments.
    pub remote_scale: f64,
    /// That of the sender and the recipient of a transfer.
    pub zipf_exponent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ShapeName {
    /// One hot field, and a buyer that stores the serial number.
    Plain,
    /// Additions to one counter, which is set to 0 once.
    CounterReset,
    /// One hot field and reads of 10 of 3,000 accounts, which 1% of the calls write.
    StaleReads,
    /// 30 callers make an eighth of 2,000 calls per second.
    SkewedCallers,
    /// Two nodes without a replica of the hot timeline are killed. Only in the simulator.
    NodeOutage,
    /// One hot field and writes of 9 of 3,000 accounts, with a burst from 150 to 600 calls per second.
    RetryBurst,
    /// Queries of one object beside a hot list.
    PopularQuery,
    /// The hot object sells out repeatedly.
    SellOut,
    /// Calls over 16 vats share four hot objects of very different popularity, beside audits and 20 resets per second.
    WidePayments,
    /// NewOrder and Payment of TPC-C, with one vat for each of 16 warehouses.
    Tpcc,
    /// Transfers between two of 100,000 accounts in different vats, which are both Zipf-distributed.
    Transfers,
    /// Each call takes the first entry of the hot object's map.
    SeatSale,
    /// Each call takes the hot object's next free object, which is in another vat.
    ItemSale,
}

impl ShapeName {
    /// Returns the cluster size that the shape is meant for, if it has one.
    pub fn get_node_count(self) -> Option<u32> {
        match self {
            Self::SkewedCallers | Self::RetryBurst | Self::PopularQuery => Some(24),
            Self::NodeOutage | Self::Tpcc | Self::Transfers | Self::SeatSale | Self::ItemSale => Some(5),
            Self::Plain | Self::CounterReset | Self::StaleReads | Self::SellOut | Self::WidePayments => None,
        }
    }
}

impl Shape {
    pub fn from_name(name: ShapeName) -> Self {
        let plain = Self {
            application: Application::Shop,
            rate: NOMINAL_RATE as f64,
            timeline_count: 2,
            hot_objects: vec![Storage::Field],
            mixes_hot_objects: false,
            has_skewed_popularity: false,
            is_target_hot: false,
            serial_use: SerialUse::Returned,
            forwards_serials: false,
            read_count: 0,
            writer_fraction: 0.0,
            reads_shared_account: false,
            shared_write_rate: 0.0,
            reset_rate: 0.0,
            sell_out_rate: 0.0,
            query_rate: 50.0,
            queries_shared_account: false,
            frequent_caller_fraction: 0.0,
            moves_hot_spot: false,
            accounts_per_vat: 10,
            retry_seconds: 1.0,
            burst_rate: None,
            has_outage: false,
            leader_fault: None,
            vat_count: 32,
            row_count: 100_000,
            remote_scale: 1.0,
            zipf_exponent: 0.99,
        };
        match name {
            ShapeName::Plain => Self { serial_use: SerialUse::Stored, accounts_per_vat: 100, ..plain },
            ShapeName::CounterReset => {
                Self { rate: 1800.0, hot_objects: vec![Storage::Counter], reset_rate: 0.25, ..plain }
            }
            ShapeName::StaleReads => {
                Self { rate: 400.0, timeline_count: 12, read_count: 10, writer_fraction: 0.01, ..plain }
            }
            ShapeName::SkewedCallers => {
                Self { rate: 2000.0, frequent_caller_fraction: 0.125, accounts_per_vat: 100, ..plain }
            }
            ShapeName::NodeOutage => Self { rate: 400.0, has_outage: true, ..plain },
            ShapeName::RetryBurst => {
                Self { rate: 150.0, timeline_count: 10, burst_rate: Some(600.0), retry_seconds: 10.0, ..plain }
            }
            ShapeName::PopularQuery => Self {
                rate: 600.0,
                hot_objects: vec![Storage::List],
                query_rate: 1500.0,
                queries_shared_account: true,
                ..plain
            },
            ShapeName::SellOut => Self { timeline_count: 4, sell_out_rate: 0.4, accounts_per_vat: 100, ..plain },
            ShapeName::WidePayments => Self {
                rate: 200.0,
                timeline_count: 16,
                hot_objects: vec![Storage::Field; MAX_HOT_OBJECT_COUNT],
                has_skewed_popularity: true,
                reset_rate: 20.0,
                accounts_per_vat: 30,
                ..plain
            },
            ShapeName::Tpcc => Self { application: Application::Tpcc, vat_count: 16, row_count: 20_000, ..plain },
            ShapeName::Transfers => Self { application: Application::Transfers, ..plain },
            ShapeName::SeatSale => Self { application: Application::SeatSale, ..plain },
            ShapeName::ItemSale => Self { application: Application::ItemSale, ..plain },
        }
    }

    pub fn from_seed(seed: u64) -> Self {
        let random = &mut SmallRng::seed_from_u64(seed);
        let storages = [Storage::Field, Storage::Field, Storage::Counter, Storage::Map, Storage::List];
        let hot_objects: Vec<_> =
            (0..random.random_range(1..=MAX_HOT_OBJECT_COUNT)).map(|_| choose_value(random, storages)).collect();
        let (min_count, max_count) = choose_value(random, [(2, 4), (4, 6), (7, 15), (16, MAX_TIMELINE_COUNT)]);
        let timeline_count = random.random_range(min_count..=max_count).max(hot_objects.len() + 1);
        let optional_count = timeline_count - hot_objects.len() - 1;
        let reads_shared_account = optional_count > 0 && random.random_bool(0.3);
        let max_read_count = optional_count - usize::from(reads_shared_account);
        let read_count = if random.random() { random.random_range(0..=max_read_count) } else { 0 };
        Self {
            rate: (NOMINAL_RATE * NOMINAL_TIMELINE_COUNT / timeline_count.max(NOMINAL_TIMELINE_COUNT)) as f64,
            timeline_count,
            mixes_hot_objects: hot_objects.len() > 1 && random.random(),
            is_target_hot: random.random_bool(0.3),
            serial_use: choose_value(random, [SerialUse::Returned, SerialUse::Stored, SerialUse::MapKey]),
            forwards_serials: hot_objects.len() > 1 && random.random_bool(0.4),
            hot_objects,
            read_count,
            writer_fraction: if read_count > 0 { 0.01 } else { 0.0 },
            reads_shared_account,
            shared_write_rate: if reads_shared_account { choose_value(random, [0.5, 2.0]) } else { 0.0 },
            reset_rate: choose_value(random, [0.0, 0.0, 0.3, 1.0]),
            sell_out_rate: choose_value(random, [0.0, 0.0, 0.4]),
            query_rate: choose_value(random, [50.0, 200.0, 500.0]),
            frequent_caller_fraction: choose_value(random, [0.0, 0.0, 0.125, 0.25]),
            moves_hot_spot: random.random(),
            ..Self::from_name(ShapeName::Plain)
        }
    }

    /// Applies assignments of the form `FIELD=VALUE`. A value is JSON, or a string without quotes.
    pub fn apply_assignments(self, assignments: &[String]) -> Result<Self> {
        let mut fields = serde_json::to_value(self)?;
        for assignment in assignments {
            let (name, value) =
                assignment.split_once('=').with_context(|| format!("--set expects FIELD=VALUE, got {assignment:?}"))?;
            fields[name] = serde_json::from_str(value).unwrap_or_else(|_| value.into());
        }
        let shape: Self = serde_json::from_value(fields).with_context(|| format!("invalid --set {assignments:?}"))?;
        shape.validate_fields().map(|()| shape)
    }

    fn validate_fields(&self) -> Result<()> {
        let min_timeline_count = (self.hot_objects.len() + usize::from(self.reads_shared_account) + 1) as f64;
        let min_vat_count = if self.application == Application::Transfers { 2.0 } else { 1.0 };
        for (name, value, min, max) in [
            ("the length of hot_objects", self.hot_objects.len() as f64, 1.0, MAX_HOT_OBJECT_COUNT as f64),
            ("timeline_count", self.timeline_count as f64, min_timeline_count, MAX_TIMELINE_COUNT as f64),
            ("read_count", self.read_count as f64, 0.0, self.timeline_count as f64 - min_timeline_count),
            ("accounts_per_vat", self.accounts_per_vat as f64, 1.0, 1000.0),
            ("rate", self.rate, 10.0, MAX_RATE),
            ("burst_rate", self.burst_rate.unwrap_or(self.rate), self.rate, MAX_RATE),
            ("query_rate", self.query_rate, 0.0, MAX_RATE),
            ("shared_write_rate", self.shared_write_rate, 0.0, MAX_RATE),
            ("reset_rate", self.reset_rate, 0.0, MAX_RATE),
            ("sell_out_rate", self.sell_out_rate, 0.0, 2.0),
            ("writer_fraction", self.writer_fraction, 0.0, 1.0),
            ("frequent_caller_fraction", self.frequent_caller_fraction, 0.0, 1.0),
            ("vat_count", self.vat_count as f64, min_vat_count, 1000.0),
            ("row_count", self.row_count as f64, 100.0, 1e7),
            ("remote_scale", self.remote_scale, 0.0, 6.0),
            ("zipf_exponent", self.zipf_exponent, 0.0, 4.0),
            ("retry_seconds", self.retry_seconds, 0.0, 60.0),
        ] {
            ensure!((min..=max).contains(&value), "{name} must be from {min} to {max}, got {value}");
        }
        Ok(())
    }

    /// The products are the hot objects, followed by those to which the hot spot moves.
    pub(super) fn count_products(&self) -> usize {
        self.hot_objects.len() * (1 + usize::from(self.moves_hot_spot))
    }

    pub(super) fn get_storage(&self, product: usize) -> Storage {
        self.hot_objects[product % self.hot_objects.len()]
    }
}

fn choose_value<T: Copy, const COUNT: usize>(random: &mut SmallRng, values: [T; COUNT]) -> T {
    values[random.random_range(0..COUNT)]
}

/// Returns the name that an enum's variant has in JSON and in the application.
pub(super) fn get_variant_name(variant: impl Serialize) -> String {
    let Ok(Json::String(name)) = serde_json::to_value(variant) else { unreachable!("the variant has no fields") };
    name
}

impl fmt::Display for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(fault) = self.leader_fault {
            write!(formatter, "fault={} ", get_variant_name(fault))?;
        }
        if self.application != Application::Shop {
            let (name, Self { rate, vat_count, row_count, query_rate, .. }) =
                (get_variant_name(self.application), self);
            return write!(formatter, "{rate}/s {name} vats={vat_count} rows={row_count} queries={query_rate}/s");
        }
        let storages: Vec<_> = self.hot_objects.iter().map(get_variant_name).collect();
        write!(formatter, "{}/s timelines={} hot={}", self.rate, self.timeline_count, storages.join("+"))?;
        let features = [
            (self.read_count > 0, &*format!("reads={}", self.read_count)),
            (self.is_target_hot, "target"),
            (self.mixes_hot_objects, "mixed"),
            (self.has_skewed_popularity, "popularity"),
            (self.serial_use != SerialUse::Returned, &get_variant_name(self.serial_use)),
            (self.forwards_serials, "forwarded"),
            (self.reads_shared_account, "shared"),
            (self.reset_rate > 0.0, "resets"),
            (self.sell_out_rate > 0.0, "sell-outs"),
            (self.frequent_caller_fraction > 0.0, "skewed"),
            (self.moves_hot_spot, "moves"),
            (self.has_outage, "outage"),
            (self.query_rate > 0.0, &format!("queries={}/s", self.query_rate)),
        ];
        features.iter().filter(|(is_present, _)| *is_present).try_for_each(|(_, name)| write!(formatter, " {name}"))
    }
}
