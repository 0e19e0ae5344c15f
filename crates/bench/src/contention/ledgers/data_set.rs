//! The objects of one run.

use std::collections::BTreeMap;

use anyhow::Result;
use vatline_client::{TimelineId, Token, Value};

use super::TallyId;
use crate::{
    cluster::{parse_integers, parse_list, parse_token},
    contention::shape::{Application, Shape},
    schedule::{Request, ScheduleRunner},
};

const SOURCES: [(&str, &str); 4] = [
    ("app.ts", include_str!("../../../applications/ledgers/app.ts")),
    ("sales.ts", include_str!("../../../applications/ledgers/sales.ts")),
    ("tally.ts", include_str!("../../../applications/ledgers/tally.ts")),
    ("tpcc.ts", include_str!("../../../applications/ledgers/tpcc.ts")),
];
pub const DISTRICT_COUNT: usize = 10;
/// The items of a warehouse for each customer of a district.
pub const ITEMS_PER_CUSTOMER: usize = 20;
/// The objects or entries that one request creates or reads.
const PAGE_LENGTH: usize = 250;
/// The pages that are in flight together, so that no queue of a slow cluster grows with the data.
const PAGES_PER_SCHEDULE: usize = 16;

pub struct DataSet {
    partitions: BTreeMap<TimelineId, Token>,
    item_partitions: Vec<Token>,
    /// The warehouses and then their districts; or a sale, if there is one, and then the accounts.
    pub objects: Vec<Token>,
    /// The seats or items that the sale has got.
    stock_count: usize,
}

fn run_pages(runner: &mut dyn ScheduleRunner, requests: impl Iterator<Item = Request>) -> Result<Value> {
    let (mut requests, mut results) = (requests.peekable(), Vec::new());
    while requests.peek().is_some() {
        results.extend(runner.run_requests(requests.by_ref().take(PAGES_PER_SCHEDULE).collect())?);
    }
    Ok(results.into())
}

fn create_objects(runner: &mut dyn ScheduleRunner, requests: impl Iterator<Item = Request>) -> Result<Vec<Token>> {
    parse_list(&run_pages(runner, requests)?, parse_token)
}

/// Iterates over the start and the length of each page of `count` elements.
fn iter_pages(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).step_by(PAGE_LENGTH).map(move |start| (start, PAGE_LENGTH.min(count - start)))
}

/// Creates at least `count` objects with `method`. Consecutive ones are in consecutive `partitions`.
fn spread_objects(
    runner: &mut dyn ScheduleRunner,
    partitions: &[Token],
    method: &'static str,
    count: usize,
) -> Result<Vec<Token>> {
    let requests = iter_pages(count.div_ceil(partitions.len())).flat_map(|(_, length)| {
        partitions.iter().map(move |&partition| Request::call(partition, method, [length.into()]))
    });
    let pages = parse_list(&run_pages(runner, requests)?, |page| parse_list(page, parse_token))?;
    let interleave_pages = |pages: &[Vec<Token>]| {
        Vec::from_iter((0..pages[0].len()).flat_map(|index| pages.iter().map(move |page| page[index])))
    };
    Ok(pages.chunks(partitions.len()).flat_map(interleave_pages).collect())
}

impl DataSet {
    pub fn create(runner: &mut dyn ScheduleRunner, shape: &Shape) -> Result<Self> {
        let root = runner.deploy_sources(&SOURCES)?;
        let mut all_partitions = Vec::new();
        let mut create_partitions = |runner: &mut dyn ScheduleRunner, count| {
            let requests = (0..count).map(|_| Request::call(root, "createPartition", []));
            create_objects(runner, requests).inspect(|partitions| all_partitions.extend_from_slice(partitions))
        };
        let partitions = create_partitions(runner, shape.vat_count)?;
        let (mut objects, mut item_partitions) = (Vec::new(), Vec::new());
        if shape.application == Application::Tpcc {
            let requests = partitions.iter().map(|&partition| Request::call(partition, "createWarehouse", []));
            let warehouses = create_objects(runner, requests)?;
            let requests = iter_pages(shape.row_count).flat_map(|(start, length)| {
                warehouses.iter().map(move |&target| Request::call(target, "addStock", [start.into(), length.into()]))
            });
            run_pages(runner, requests)?;
            let customer_count = shape.row_count / ITEMS_PER_CUSTOMER;
            let targets = warehouses.iter().cycle().take(DISTRICT_COUNT * warehouses.len());
            let requests = targets.map(|&target| Request::call(target, "createDistrict", [customer_count.into()]));
            let districts = create_objects(runner, requests)?;
            objects = [warehouses, districts].concat();
        } else {
            // The sale's vat is the last, so that no rule can select it by its id.
            if shape.application == Application::ItemSale {
                item_partitions = create_partitions(runner, shape.vat_count)?;
            }
            if shape.application != Application::Transfers {
                let request = Request::call(create_partitions(runner, 1)?[0], "createSale", []);
                objects = create_objects(runner, [request].into_iter())?;
            }
            objects.extend(spread_objects(runner, &partitions, "createAccounts", shape.row_count)?);
        }
        let partitions = all_partitions.into_iter().map(|token| (token.reference.timeline, token)).collect();
        Ok(Self { partitions, item_partitions, objects, stock_count: 0 })
    }

    /// Gives a sale at least `min_count` seats or items, including those that it has sold.
    pub fn extend_stock(&mut self, runner: &mut dyn ScheduleRunner, shape: &Shape, min_count: usize) -> Result<()> {
        let (sale, count) = (self.objects[0], min_count.saturating_sub(self.stock_count));
        let first_number = self.stock_count + 1;
        if shape.application == Application::SeatSale {
            let create_request = |(start, length): (usize, usize)| {
                Request::call(sale, "addSeats", [(first_number + start).into(), length.into()])
            };
            run_pages(runner, iter_pages(count).map(create_request))?;
            self.stock_count += count;
        } else if shape.application == Application::ItemSale {
            let items = spread_objects(runner, &self.item_partitions, "createItems", count)?;
            let create_request = |(start, length): (usize, usize)| {
                let page = items[start..start + length].iter().copied().collect();
                Request::call(sale, "addItems", [(first_number + start).into(), page])
            };
            run_pages(runner, iter_pages(items.len()).map(create_request))?;
            self.stock_count += items.len();
        }
        Ok(())
    }

    /// Returns the partition of the last of `tallies`, and the argument of its queries for all of them.
    pub fn address_tallies<'a>(&self, tallies: impl Iterator<Item = &'a TallyId> + Clone) -> (Token, Value) {
        let last_object = self.objects[tallies.clone().last().expect("a request has a tally").object];
        let addresses =
            tallies.map(|tally| vec![self.objects[tally.object].into(), tally.table.into(), Value::from(tally.index)]);
        (self.partitions[&last_object.reference.timeline], addresses.collect())
    }

    /// Returns the version and the amount of each of `tallies`.
    pub fn read_tallies(
        &self,
        runner: &mut dyn ScheduleRunner,
        mut tallies: Vec<TallyId>,
    ) -> Result<BTreeMap<TallyId, [i64; 2]>> {
        tallies.sort_by_key(|tally| self.objects[tally.object].reference.timeline);
        let requests = tallies.chunks(PAGE_LENGTH).map(|page| {
            let (target, argument) = self.address_tallies(page.iter());
            Request::query(target, "readTallies", [argument])
        });
        let pages = parse_list(&run_pages(runner, requests)?, |page| parse_list(page, parse_integers))?;
        Ok(tallies.into_iter().zip(pages.concat()).collect())
    }
}
