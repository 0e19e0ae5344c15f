//! The workloads of the application in `applications/ledgers`: TPC-C, Zipf transfers and two sales.
//!
//! All their state is **tallies**: fields and entries with a version, which counts their writes, and an amount.

mod data_set;
mod generator;
mod verification;

use std::time::Duration;

use anyhow::Result;
use rand::{SeedableRng, rngs::SmallRng};
use vatline_client::{TimelineId, Token, Value};

use self::data_set::DataSet;
use super::{
    generator::{Segment, draw_arrivals},
    history::{Operation, Record},
    phases::Workload,
    shape::Shape,
};
use crate::{
    schedule::{Request, ScheduleRunner},
    violations::Violations,
};

/// The arguments of `getTally`. `object` is an index into the data set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TallyId {
    object: usize,
    table: &'static str,
    index: i64,
}

/// An entry that only one call writes.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Receipt {
    /// With `index` 0, the index is the first number of the call's result.
    tally: TallyId,
    amount: i64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LedgerRequest {
    pub kind: &'static str,
    pub is_query: bool,
    /// The result has the version of each. A call adds the amounts.
    pub tallies: Vec<(TallyId, i64)>,
    receipt: Option<Receipt>,
    target: Token,
    method: &'static str,
    arguments: Vec<Value>,
}

pub struct LedgerWorkload<'a> {
    shape: &'a Shape,
    data_set: DataSet,
    random: SmallRng,
    last_id: i64,
}

impl<'a> LedgerWorkload<'a> {
    pub fn create(runner: &mut dyn ScheduleRunner, shape: &'a Shape, seed: u64) -> Result<Self> {
        Ok(Self { shape, data_set: DataSet::create(runner, shape)?, random: SmallRng::seed_from_u64(seed), last_id: 0 })
    }

    /// `latest_call` is usually in progress, so a query that is not isolated from it would see a part of it.
    fn create_query(&self, latest_call: &LedgerRequest) -> LedgerRequest {
        let tallies = latest_call.tallies.clone();
        let (target, argument) = self.data_set.address_tallies(tallies.iter().map(|(tally, _)| tally));
        let (method, arguments) = ("readVersions", vec![argument]);
        LedgerRequest { kind: "query", is_query: true, tallies, receipt: None, target, method, arguments }
    }
}

impl Workload for LedgerWorkload<'_> {
    fn draw_operations(&mut self, segment: &Segment) -> Vec<(Duration, Operation)> {
        if segment.products.is_empty() {
            return Vec::new();
        }
        let times = draw_arrivals(&mut self.random, &segment.period, segment.rate);
        let calls: Vec<_> = times.into_iter().map(|time| (time, self.draw_call())).collect();
        let query_times = draw_arrivals(&mut self.random, &segment.period, self.shape.query_rate);
        let create_query = |time| {
            let (_, latest_call) = calls[..calls.partition_point(|(send_time, _)| *send_time <= time)].last()?;
            Some((time, self.create_query(latest_call)))
        };
        let queries: Vec<_> = query_times.into_iter().filter_map(create_query).collect();
        calls.into_iter().chain(queries).map(|(time, request)| (time, Operation::Ledger(request.into()))).collect()
    }

    fn prepare_phase(&mut self, runner: &mut dyn ScheduleRunner, max_sale_count: usize) -> Result<()> {
        self.data_set.extend_stock(runner, self.shape, max_sale_count + 1)
    }

    fn create_request(&self, operation: &Operation) -> Request {
        let Operation::Ledger(request) = operation else { unreachable!("operation={operation:?} is of the shop") };
        Request {
            is_query: request.is_query,
            ..Request::call(request.target, request.method, request.arguments.clone())
        }
    }

    fn get_hot_timeline(&self) -> TimelineId {
        self.data_set.objects[0].reference.timeline
    }

    fn verify_records(&self, runner: &mut dyn ScheduleRunner, records: &[Record]) -> Result<Violations> {
        verification::verify_records(self.shape, records, |tallies| self.data_set.read_tallies(runner, tallies))
    }
}
