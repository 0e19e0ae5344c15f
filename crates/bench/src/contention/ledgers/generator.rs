//! Draws the calls of each application.

use std::collections::BTreeSet;

use rand::Rng;
use rand_distr::Zipf;
use vatline_client::Value;

use super::{
    LedgerRequest, LedgerWorkload, Receipt, TallyId,
    data_set::{DISTRICT_COUNT, ITEMS_PER_CUSTOMER},
};
use crate::contention::shape::Application;

/// NewOrder and Payment are 45% and 43% of TPC-C.
const ORDER_FRACTION: f64 = 45.0 / 88.0;
const REMOTE_LINE_FRACTION: f64 = 0.01;
const REMOTE_PAYMENT_FRACTION: f64 = 0.15;
/// TPC-C's masks are 8,191 for 100,000 items and 1,023 for 3,000 customers. These keep its skew with fewer rows.
const ITEMS_PER_MASK_VALUE: usize = 12;
const CUSTOMERS_PER_MASK_VALUE: usize = 4;

fn locate_tally(object: usize, table: &'static str, index: usize) -> TallyId {
    TallyId { object, table, index: index as i64 }
}

impl LedgerWorkload<'_> {
    pub(super) fn draw_call(&mut self) -> LedgerRequest {
        self.last_id += 1;
        match self.shape.application {
            Application::Tpcc if self.random.random_bool(ORDER_FRACTION) => self.draw_order(),
            Application::Tpcc => self.draw_payment(),
            Application::Transfers => self.draw_transfer(),
            Application::SeatSale => self.draw_purchase("buySeat", "seats", None),
            Application::ItemSale => self.draw_purchase("buyItem", "items", Some(self.last_id)),
            Application::Shop => unreachable!("the shop has no tallies"),
        }
    }

    fn create_call(
        &self,
        kind: &'static str,
        target: usize,
        method: &'static str,
        arguments: Vec<Value>,
    ) -> LedgerRequest {
        let target = self.data_set.objects[target];
        LedgerRequest { kind, is_query: false, tallies: Vec::new(), receipt: None, target, method, arguments }
    }

    fn draw_transfer(&mut self) -> LedgerRequest {
        let ranks = Zipf::new(self.shape.row_count as f64, self.shape.zipf_exponent).expect("the shape is valid");
        let [sender, recipient] = loop {
            let accounts = [(); 2].map(|()| self.random.sample(ranks) as usize - 1);
            if accounts[0] % self.shape.vat_count != accounts[1] % self.shape.vat_count {
                break accounts;
            }
        };
        let amount: i64 = self.random.random_range(1..100);
        let arguments = vec![self.data_set.objects[recipient].into(), amount.into()];
        LedgerRequest {
            tallies: vec![
                (locate_tally(sender, "balance", 0), -amount),
                (locate_tally(recipient, "balance", 0), amount),
            ],
            ..self.create_call("transfer", sender, "transferAmount", arguments)
        }
    }

    fn draw_purchase(&mut self, method: &'static str, table: &'static str, id: Option<i64>) -> LedgerRequest {
        let buyer = self.random.random_range(1..self.data_set.objects.len());
        let arguments = [self.data_set.objects[0].into()].into_iter().chain(id.map(Value::from)).collect();
        LedgerRequest {
            tallies: vec![(locate_tally(0, "soldCount", 0), 0), (locate_tally(buyer, "balance", 0), -1)],
            receipt: Some(Receipt { tally: locate_tally(0, table, 0), amount: id.unwrap_or(0) }),
            ..self.create_call("purchase", buyer, method, arguments)
        }
    }

    fn draw_order(&mut self) -> LedgerRequest {
        let [home, remote] = self.draw_warehouses();
        let (district, customer) = (self.draw_district(home), self.draw_customer());
        let (quantity, mut item_ids) = (self.random.random_range(1..=10_i64), [BTreeSet::new(), BTreeSet::new()]);
        for _ in 0..self.random.random_range(5..=15) {
            let is_remote = remote != home && self.random.random_bool(REMOTE_LINE_FRACTION * self.shape.remote_scale);
            item_ids[usize::from(is_remote)].insert(self.draw_skewed_index(self.shape.row_count, ITEMS_PER_MASK_VALUE));
        }
        let (kind, supplier) = if item_ids[1].is_empty() { ("order", home) } else { ("remote_order", remote) };
        let mut arguments = vec![self.last_id.into(), customer.into(), quantity.into()];
        arguments.extend(item_ids.iter().map(|ids| Value::from_iter(ids.iter().copied())));
        arguments.push(self.data_set.objects[supplier].into());
        let stock = [home, remote].into_iter().zip(item_ids).flat_map(|(warehouse, ids)| {
            ids.into_iter().map(move |item_id| (locate_tally(warehouse, "stock", item_id), quantity))
        });
        LedgerRequest {
            tallies: [(locate_tally(district, "orderCount", 0), 0)].into_iter().chain(stock).collect(),
            receipt: Some(Receipt { tally: locate_tally(district, "orders", 0), amount: self.last_id }),
            ..self.create_call(kind, district, "createOrder", arguments)
        }
    }

    fn draw_payment(&mut self) -> LedgerRequest {
        let [home, remote] = self.draw_warehouses();
        let (district, customer) = (self.draw_district(home), self.draw_customer());
        let is_remote = remote != home && self.random.random_bool(REMOTE_PAYMENT_FRACTION * self.shape.remote_scale);
        let (kind, customer_district) =
            if is_remote { ("remote_payment", self.draw_district(remote)) } else { ("payment", district) };
        let amount: i64 = self.random.random_range(1..100);
        let arguments =
            vec![self.last_id.into(), self.data_set.objects[customer_district].into(), customer.into(), amount.into()];
        let tallies = [(home, "payments", 0), (district, "payments", 0), (customer_district, "customers", customer)];
        LedgerRequest {
            tallies: tallies.map(|(object, table, index)| (locate_tally(object, table, index), amount)).into(),
            receipt: Some(Receipt { tally: locate_tally(district, "history", self.last_id as usize), amount }),
            ..self.create_call(kind, district, "createPayment", arguments)
        }
    }

    /// They differ, unless there is only one.
    fn draw_warehouses(&mut self) -> [usize; 2] {
        let count = self.shape.vat_count;
        let home = self.random.random_range(0..count);
        [home, (home + self.random.random_range(1..count.max(2))) % count]
    }

    fn draw_district(&mut self, warehouse: usize) -> usize {
        warehouse + self.shape.vat_count * self.random.random_range(1..=DISTRICT_COUNT)
    }

    fn draw_customer(&mut self) -> usize {
        self.draw_skewed_index(self.shape.row_count / ITEMS_PER_CUSTOMER, CUSTOMERS_PER_MASK_VALUE)
    }

    /// TPC-C's non-uniform distribution over `count` rows.
    fn draw_skewed_index(&mut self, count: usize, rows_per_mask_value: usize) -> usize {
        let mask = (count / rows_per_mask_value).next_power_of_two() - 1;
        (self.random.random_range(0..=mask) | self.random.random_range(0..count)) % count
    }
}
