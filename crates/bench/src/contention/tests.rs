use std::{collections::BTreeSet, time::Duration};

use super::{
    figures::{compute_commit_rate, compute_latency_ms, find_max_commit_gap, find_recovery_seconds},
    generator::{Generator, Segment},
    history::{AccountState, Operation, Order, Outcome, ProductState, Record, State},
    shape::{SerialUse, Shape, ShapeName, Storage},
    verification::verify_history,
};

// The indexes of the records of `Fixture::new`.
const FIRST_ORDER: usize = 1;
const RESET: usize = 2;
const SET_STOCK: usize = 3;
const SECOND_ORDER: usize = 4;
const QUERY: usize = 5;
const SOLD_OUT_ORDER: usize = 6;

fn create_record(operation: Operation, [send_ms, reply_ms]: [u64; 2], result: &[i64]) -> Record {
    let [send_time, reply_time] = [send_ms, reply_ms].map(Duration::from_millis);
    Record { operation, send_time, reply_time, outcome: Outcome::Committed(result.into()) }
}

fn create_order(id: i64) -> Operation {
    Operation::Order(Order { id, products: vec![0, 1, 2], written_accounts: vec![0], read_accounts: vec![1] })
}

/// A correct history. The query overlaps the second order, and all other operations are sequential.
struct Fixture {
    shape: Shape,
    records: Vec<Record>,
    state: State,
}

impl Fixture {
    fn new() -> Self {
        let shape = Shape {
            hot_objects: vec![Storage::Field, Storage::List, Storage::Counter],
            serial_use: SerialUse::MapKey,
            forwards_serials: true,
            ..Shape::from_name(ShapeName::Plain)
        };
        let query = Operation::Query { account: 0, products: vec![0, 1, 2], read_accounts: Vec::new() };
        let records = vec![
            create_record(Operation::RaisePrice { account: 1 }, [0, 1], &[1]),
            create_record(create_order(101), [2, 3], &[1, 1, 0, 1, 1]),
            create_record(Operation::Reset { product: 2 }, [4, 5], &[1, 0]),
            create_record(Operation::SetStock { product: 0, version: 1, stock: 1 }, [6, 7], &[1, 1]),
            create_record(create_order(102), [8, 11], &[2, 2, 0, 2, 1]),
            create_record(query, [9, 13], &[1, 1, 1, 1]),
            Record { outcome: Outcome::SoldOut, ..create_record(create_order(103), [14, 15], &[]) },
            create_record(Operation::SetStock { product: 0, version: 2, stock: 100 }, [16, 17], &[2, 2]),
        ];
        let product = ProductState { sales_total: 2, forwarded_sum: 3, ..ProductState::default() };
        let receipts = [("0/1", 101), ("0/2", 102), ("1/1", 101), ("1/2", 102)].map(|(key, id)| (key.into(), id));
        let state = State {
            products: vec![
                ProductState { forwarded_sum: 0, ..product.clone() },
                ProductState { order_ids: vec![101, 102], ..product.clone() },
                ProductState { total_at_reset: 1, ..product },
            ],
            accounts: vec![
                AccountState { order_count: 2, receipts: receipts.into(), ..AccountState::default() },
                AccountState { price: 1, ..AccountState::default() },
            ],
        };
        Self { shape, records, state }
    }

    fn set_result(&mut self, record_index: usize, result: &[i64]) {
        self.records[record_index].outcome = Outcome::Committed(result.into());
    }

    fn set_times(&mut self, record_index: usize, times_ms: [u64; 2]) {
        let record = &mut self.records[record_index];
        [record.send_time, record.reply_time] = times_ms.map(Duration::from_millis);
    }
}

fn list_failed_checks(inject_fault: impl FnOnce(&mut Fixture)) -> Vec<String> {
    let mut fixture = Fixture::new();
    inject_fault(&mut fixture);
    verify_history(&fixture.shape, &fixture.records, &fixture.state).0.into_keys().collect()
}

#[test]
fn correct_histories_pass() {
    assert_eq!(list_failed_checks(|_| {}), [""; 0]);
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(QUERY, &[2, 2, 2, 2])), [""; 0]);
}

#[test]
fn wrong_final_states_fail() {
    assert_eq!(list_failed_checks(|fixture| fixture.state.accounts[0].order_count -= 1), ["account"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.accounts[0].serial_sum += 1), ["account"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.accounts[0].receipts[1].0 = "0/3".into()), ["account"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.accounts[1].price = 0), ["account"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.products[2].sales_total += 1), ["product"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.products[1].forwarded_sum -= 1), ["product"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.products[1].order_ids.reverse()), ["list"]);
    assert_eq!(list_failed_checks(|fixture| fixture.state.products[2].total_at_reset = 0), ["reset"]);
}

#[test]
fn wrong_answers_fail() {
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(QUERY, &[1])), ["result"]);
    let unexpected = Outcome::Unexpected("limit_exceeded".into());
    assert_eq!(list_failed_checks(|fixture| fixture.records[QUERY].outcome = unexpected), ["result"]);
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(SECOND_ORDER, &[3, 2, 0, 2, 1]))[2], "sequence");
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(SECOND_ORDER, &[2, 2, 0, 1, 1]))[0], "sequence");
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(SECOND_ORDER, &[2, 2, 0, 2, 2])), ["sequence"]);
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(QUERY, &[1, 1, 3, 1])), ["counter"]);
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(QUERY, &[1, 1, 0, 1]))[0], "counter");
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(RESET, &[1, 1])), ["reset"]);
}

#[test]
fn a_refused_order_with_an_effect_fails() {
    let failed_checks = list_failed_checks(|fixture| fixture.records[SECOND_ORDER].outcome = Outcome::Refused);
    assert_eq!(failed_checks, ["account", "product", "sequence"]);
}

#[test]
fn histories_without_a_serial_order_fail() {
    let read_torn_snapshot = |fixture: &mut Fixture| fixture.set_result(QUERY, &[2, 2, 2, 1]);
    let read_stale_snapshot = |fixture: &mut Fixture| fixture.set_times(QUERY, [12, 13]);
    let read_stale_price = |fixture: &mut Fixture| fixture.set_result(FIRST_ORDER, &[1, 1, 0, 1, 0]);
    assert_eq!(list_failed_checks(read_torn_snapshot), ["serializability"]);
    assert_eq!(list_failed_checks(read_stale_snapshot), ["counter", "serializability"]);
    assert_eq!(list_failed_checks(read_stale_price), ["serializability"]);
}

#[test]
fn overselling_and_false_sell_outs_fail() {
    for (stock, expected) in [(0, "stock"), (2, "sold_out")] {
        let operation = Operation::SetStock { product: 0, version: 1, stock };
        assert_eq!(list_failed_checks(|fixture| fixture.records[SET_STOCK].operation = operation), [expected]);
    }
    assert_eq!(list_failed_checks(|fixture| fixture.set_result(SET_STOCK, &[1, 0])), ["sold_out", "stock"]);
    for times_ms in [[4, 5], [18, 19]] {
        assert_eq!(list_failed_checks(|fixture| fixture.set_times(SOLD_OUT_ORDER, times_ms)), ["sold_out"]);
    }
}

#[test]
fn every_order_has_the_timeline_count_of_its_shape() {
    let mut timeline_counts = BTreeSet::new();
    for seed in 0..1000 {
        let shape = Shape::from_seed(seed).apply_assignments(&[]).unwrap();
        let segment = Segment {
            period: Duration::ZERO..Duration::from_millis(50),
            rate: 400.0,
            products: 0..shape.hot_objects.len(),
            sell_out_rate: 0.0,
        };
        for (_, operation) in Generator::new(&shape, seed).draw_operations(&segment) {
            let Operation::Order(order) = operation else { continue };
            let accounts = order.written_accounts.iter().chain(&order.read_accounts);
            let vats: BTreeSet<_> =
                accounts.map(|account| account / shape.accounts_per_vat).chain(order.products).collect();
            assert_eq!(vats.len(), shape.timeline_count, "seed={seed}");
            timeline_counts.insert(vats.len());
        }
    }
    assert_eq!(timeline_counts, (2..=40).collect());
}

#[test]
fn invalid_assignments_name_their_cause() {
    let assign_field = |assignment: &str| Shape::from_name(ShapeName::Plain).apply_assignments(&[assignment.into()]);
    assert_eq!(assign_field("serial_use=map_key").unwrap().serial_use, SerialUse::MapKey);
    for (assignment, expected) in [
        ("rate", "FIELD=VALUE"),
        ("speed=1", "unknown field `speed`"),
        ("read_count=1", "read_count must be from 0 to 0"),
    ] {
        let message = format!("{:#}", assign_field(assignment).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn figures_count_refusals_and_a_backlog() {
    // One order every 10 ms for 5 s. Those before 1 s are refused, those before 1.5 s take 500 ms, and the rest 5 ms.
    let records: Vec<_> = (0..5000)
        .step_by(10)
        .map(|time| {
            let record = create_record(create_order(0), [time, time + if time < 1500 { 500 } else { 5 }], &[]);
            if time < 1000 { Record { outcome: Outcome::Refused, ..record } } else { record }
        })
        .collect();
    let period = Duration::ZERO..Duration::from_secs(5);
    assert_eq!([50, 75, 99].map(|percent| compute_latency_ms(records.iter(), percent)), [5.0, 500.0, f64::INFINITY]);
    assert_eq!(compute_commit_rate(&records, &period), 80.0);
    assert_eq!(find_max_commit_gap(&records, &period), Duration::from_millis(1500));
    assert_eq!([5.0, 3.0].map(|p99_ms| find_recovery_seconds(&records, &period, p99_ms)), [1.5, f64::INFINITY]);
}
