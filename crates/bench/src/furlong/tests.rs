//! The shape of the workload, and a fault for every check. A sequential model stands in for the cluster.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use rand::{SeedableRng, rngs::SmallRng};
use vatline_client::{Error, ErrorCode, Failure, TimelineId, Token, Value};
use vatline_model::{ClassId, FacetId, ObjectId, Reference};

use super::{
    SOURCES,
    checks::Checker,
    data_set::{AccountState, CatalogState, RightState, State},
    layout::{HOT_FRACTION, INITIAL_BALANCE, INITIAL_PRICE, Layout},
    verification::check_revocation,
    workload::{Audit, Generator, Ledger, Mix, Operation, Order, Sale},
};
use crate::{cluster::compile_application, driver::Span, violations::Violations};

const MIX: Mix = Mix { is_peer_mix: false, uses_counters: false, hot_fraction: HOT_FRACTION };

fn generate_operations(layout: Layout, mix: Mix, count: usize) -> Vec<Operation> {
    let (generator, mut random, mut last_order) = (Generator::new(layout, mix), SmallRng::seed_from_u64(7), None);
    (0..count).map(|_| generator.generate_operation(&mut random, &mut last_order)).collect()
}

fn create_license(number: usize) -> Token {
    let facet = FacetId::from_bits(number as u128 + 1);
    let reference = Reference { timeline: TimelineId(1), object: ObjectId([0; 12]), class: ClassId(0), facet };
    Token { reference, mac: [0; 16] }
}

struct Model {
    layout: Layout,
    mix: Mix,
    initial: State,
    state: State,
    ledger: Ledger,
}

impl Model {
    fn run(mix: Mix) -> Self {
        let layout = Layout::new(3, 0.001);
        let create_account = |account| AccountState {
            balance: if layout.is_funded(account) { INITIAL_BALANCE } else { 0 },
            ..AccountState::default()
        };
        let create_right = |right| RightState {
            price: INITIAL_PRICE,
            play_count: 4,
            sale_count: 2,
            serial: 1,
            license: create_license(right),
        };
        let initial = State {
            catalogs: vec![CatalogState { sales_count: 9, revenue: 4500 }; layout.vat_count],
            accounts: (0..layout.account_count).map(create_account).collect(),
            rights: (0..layout.right_count).map(create_right).collect(),
        };
        let mut model = Self { layout, mix, state: initial.clone(), initial, ledger: Ledger::default() };
        let start_time = Instant::now();
        for (index, operation) in generate_operations(layout, mix, 20_000).into_iter().enumerate() {
            model.apply_operation(operation, start_time + Duration::from_millis(index as u64));
        }
        model
    }

    fn apply_operation(&mut self, operation: Operation, time: Instant) {
        match operation {
            Operation::Play { right } | Operation::HotTimelinePlay { right } => {
                self.state.rights[right].play_count += 1;
                *self.ledger.play_counts.entry(right as u32).or_default() += 1;
            }
            Operation::SetPrice { right, price } => {
                self.state.rights[right].price = price;
                self.ledger.record_price(right, price, Span { send_time: time, answer_time: time });
            }
            Operation::Purchase { order, .. } if self.layout.is_funded(order.buyer) => self.apply_purchase(order),
            Operation::Purchase { .. } => {}
            Operation::AuditSale(order) => {
                let (listing, right) = (self.layout.get_listing(order.right), self.state.rights[order.right]);
                let accounts = [order.buyer].into_iter().chain(listing.payees);
                self.ledger.audits.push(Audit {
                    order,
                    sale_count: right.sale_count,
                    serial: right.serial,
                    catalog_sales_count: self.state.catalogs[listing.catalog_vat].sales_count,
                    catalog_revenue: self.state.catalogs[listing.catalog_vat].revenue,
                    balances: accounts.map(|account| self.state.accounts[account].balance).collect(),
                });
            }
        }
    }

    fn apply_purchase(&mut self, order: Order) {
        let State { catalogs, accounts, rights } = &mut self.state;
        let (listing, right) = (self.layout.get_listing(order.right), &mut rights[order.right]);
        let (catalog, price) = (&mut catalogs[listing.catalog_vat], right.price);
        accounts[order.buyer].balance -= price;
        let shares: Vec<_> = listing.split_royalty(price).collect();
        assert_eq!(shares.iter().map(|(_, share)| share).sum::<i64>(), price);
        shares.iter().for_each(|&(payee, share)| accounts[payee].balance += share);
        if !self.mix.is_peer_mix {
            accounts[shares[0].0].statement_count += 1;
            accounts[shares[0].0].statement_total += shares[0].1;
        }
        catalog.sales_count += 1;
        catalog.revenue += price;
        right.sale_count += 1;
        right.serial = if self.mix.uses_counters { 0 } else { catalog.sales_count };
        right.license = create_license(self.layout.right_count + self.ledger.sales.len());
        let RightState { serial, sale_count, license, .. } = *right;
        self.ledger.sales.push(Sale { order, price, serial, sale_count, license });
    }

    fn list_failed_checks(&self) -> Vec<String> {
        Checker::new(self.layout, self.mix, &self.initial, &self.ledger)
            .check_state(&self.state)
            .0
            .into_keys()
            .collect()
    }

    /// Returns an audit that saw a sale of the run as the latest of its catalog.
    fn find_audit(&mut self) -> &mut Audit {
        self.ledger
            .audits
            .iter_mut()
            .find(|audit| audit.sale_count > 2 && audit.serial == audit.catalog_sales_count)
            .unwrap()
    }
}

#[test]
fn applications_compile() {
    assert_eq!(compile_application(SOURCES).unwrap().root_class, "Marketplace");
    assert_eq!(compile_application(&crate::probes::SOURCES).unwrap().root_class, "Probes");
}

#[test]
fn correct_histories_pass() {
    for mix in [MIX, Mix { uses_counters: true, ..MIX }, Mix { is_peer_mix: true, ..MIX }] {
        assert_eq!(Model::run(mix).list_failed_checks(), [""; 0], "{mix:?}");
    }
}

#[test]
fn each_check_fails_on_its_fault() {
    type Fault = fn(&mut Model);
    let faults: [(&str, Fault); 14] = [
        ("play_count", |model| model.state.rights[5].play_count += 1),
        ("price", |model| model.state.rights[model.layout.get_ranked_right(1)].price = INITIAL_PRICE),
        ("sale_count", |model| model.state.rights[5].sale_count += 1),
        ("sale_order", |model| model.ledger.sales[0].sale_count += 1),
        ("sale_price", |model| model.ledger.last_prices.clear()),
        ("license", |model| {
            let right = model.ledger.sales[0].order.right;
            model.state.rights[right].license = model.initial.rights[right].license;
        }),
        ("catalog", |model| model.state.catalogs[model.layout.get_hot_vat()].revenue -= 1),
        ("serial", |model| model.ledger.sales[0].serial += 1),
        ("balance", |model| model.state.accounts[model.ledger.sales[0].order.buyer].balance += 1),
        ("balance", |model| model.ledger.sales.truncate(model.ledger.sales.len() - 1)),
        ("statement", |model| model.state.accounts[20].statement_count += 1),
        ("query_snapshot", |model| model.find_audit().catalog_sales_count -= 1),
        ("query_snapshot", |model| model.find_audit().sale_count -= 1),
        ("query_balance", |model| model.find_audit().balances[0] = -1),
    ];
    for (check, inject_fault) in faults {
        let mut model = Model::run(MIX);
        inject_fault(&mut model);
        let failed_checks = model.list_failed_checks();
        assert!(failed_checks.iter().any(|failed| failed == check), "expected={check}, actual={failed_checks:?}");
    }
}

#[test]
fn every_replaced_license_must_be_revoked() {
    let model = Model::run(MIX);
    let revoked = Checker::new(model.layout, MIX, &model.initial, &model.ledger).list_revoked_licenses();
    assert_eq!(revoked.iter().map(|(_, license)| license).collect::<BTreeSet<_>>().len(), model.ledger.sales.len());
    assert!(revoked.iter().all(|&(right, license)| model.state.rights[right].license != license));

    let mut violations = Violations::default();
    check_revocation(0, Err(Error::Aborted(Failure::new(ErrorCode::ReferenceRevoked, ""))), &mut violations);
    assert_eq!(violations.count(), 0);
    check_revocation(0, Ok(Value::from(1)), &mut violations);
    assert_eq!(violations.count(), 1);
}

#[test]
fn mix_has_the_specified_shares() {
    let layout = Layout::new(1, 1.0);
    assert_eq!((layout.vat_count, layout.right_count, layout.account_count), (12_000, 2_000_000, 200_000));
    let operations = generate_operations(layout, MIX, 1_020_000);
    let assert_count = |expected: f64, predicate: &dyn Fn(&Operation) -> bool| {
        let actual = operations.iter().filter(|operation| predicate(operation)).count() as f64;
        assert!((actual - expected).abs() < 4.0 * expected.sqrt(), "expected={expected}, actual={actual}");
    };
    assert_count(736_000.0, &|operation| matches!(operation, Operation::Play { .. }));
    assert_count(184_000.0, &|operation| matches!(operation, Operation::SetPrice { .. }));
    assert_count(10_000.0, &|operation| matches!(operation, Operation::AuditSale(_)));
    assert_count(10_000.0, &|operation| matches!(operation, Operation::HotTimelinePlay { .. }));
    let assert_order_count = |expected, predicate: &dyn Fn(&Order) -> bool| {
        assert_count(expected, &|operation| matches!(operation, Operation::Purchase { order, .. } if predicate(order)));
    };
    assert_order_count(24_000.0, &|order| layout.get_listing(order.right).catalog_vat == layout.get_hot_vat());
    assert_order_count(1600.0, &|order| !layout.is_funded(order.buyer));
    for timeline_count in 2..=5 {
        assert_order_count(20_000.0, &|order| {
            let listing = layout.get_listing(order.right);
            let objects = listing.payees.into_iter().chain([order.right, order.buyer, listing.catalog_vat]);
            objects.map(|index| index % layout.vat_count).collect::<BTreeSet<_>>().len() == timeline_count
        });
    }
    // The first rank of Zipf(0.99) over 2,000,000 elements has a probability of 6.18%.
    let top_right = layout.get_ranked_right(1);
    assert_count(45_480.0, &|operation| matches!(*operation, Operation::Play { right } if right == top_right));
}
