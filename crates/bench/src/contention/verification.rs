//! Checks every answer of a run, and that the final state is the effect of exactly the committed operations.

use super::{
    history::{AccountState, Operation, Order, Outcome, ProductState, Record, State},
    ordering::{check_ordering, list_accesses},
    shape::{SerialUse, Shape, Storage},
};
use crate::violations::Violations;

pub fn verify_history(shape: &Shape, records: &[Record], state: &State) -> Violations {
    let mut violations = Violations::default();
    let commits = list_commits(records, &mut violations);
    check_ordering(shape, &commits, &mut violations);
    check_state(shape, &commits, state, &mut violations);
    check_resets(&commits, state, &mut violations);
    check_stock(records, &commits, state, &mut violations);
    violations
}

/// Returns the committed records with their results. An answer that no operation can have is a violation.
pub fn list_commits<'a>(records: &'a [Record], violations: &mut Violations) -> Vec<(&'a Record, &'a [i64])> {
    let mut commits = Vec::new();
    for record in records {
        match &record.outcome {
            Outcome::Committed(result) if result.len() == get_result_length(&record.operation) => {
                commits.push((record, &result[..]));
            }
            Outcome::Committed(_) | Outcome::Unexpected(_) => violations.record("result", format!("{record:?}")),
            Outcome::SoldOut | Outcome::Refused => {}
        }
    }
    commits
}

fn get_result_length(operation: &Operation) -> usize {
    match operation {
        Operation::Reset { .. } | Operation::SetStock { .. } => 2,
        _ => list_accesses(operation).len(),
    }
}

fn check_state(shape: &Shape, commits: &[(&Record, &[i64])], actual: &State, violations: &mut Violations) {
    let mut expected = State {
        products: vec![ProductState::default(); actual.products.len()],
        accounts: vec![AccountState::default(); actual.accounts.len()],
    };
    for &(record, result) in commits {
        match record.operation {
            Operation::Order(ref order) => {
                apply_order(shape, order, &result[..order.products.len()], &mut expected);
                check_list_elements(shape, order, result, actual, violations);
            }
            Operation::Turn { account, .. } => expected.accounts[account].order_count += 1,
            Operation::RaisePrice { account } => expected.accounts[account].price += 1,
            Operation::Query { .. } | Operation::Reset { .. } | Operation::SetStock { .. } | Operation::Ledger(_) => {}
        }
    }
    for (index, (expected, actual)) in expected.accounts.iter_mut().zip(&actual.accounts).enumerate() {
        expected.receipts.sort_unstable();
        violations.check_equal("account", ("account", index), &*expected, actual);
    }
    for (index, (expected, actual)) in expected.products.iter().zip(&actual.products).enumerate() {
        let [expected, actual] = [expected, actual].map(|product| (product.sales_total, product.forwarded_sum));
        violations.check_equal("product", ("product", index), expected, actual);
    }
}

fn apply_order(shape: &Shape, order: &Order, serials: &[i64], state: &mut State) {
    let mut forwarded_serial = 0;
    for (&product, &serial) in order.products.iter().zip(serials) {
        state.products[product].sales_total += 1;
        state.products[product].forwarded_sum += forwarded_serial;
        if shape.forwards_serials {
            forwarded_serial = serial;
        }
        if shape.serial_use == SerialUse::MapKey && serial > 0 {
            state.accounts[order.written_accounts[0]].receipts.push((format!("{product}/{serial}"), order.id));
        }
    }
    for &account in &order.written_accounts {
        state.accounts[account].order_count += 1;
        if shape.serial_use == SerialUse::Stored {
            state.accounts[account].serial_sum += serials.iter().sum::<i64>();
        }
    }
}

fn check_list_elements(shape: &Shape, order: &Order, serials: &[i64], state: &State, violations: &mut Violations) {
    for (&product, &serial) in order.products.iter().zip(serials) {
        if shape.get_storage(product) == Storage::List {
            let element =
                usize::try_from(serial - 1).ok().and_then(|index| state.products[product].order_ids.get(index));
            violations.check_equal("list", ("product", product), Some(&order.id), element);
        }
    }
}

/// Each reset must have seen the total that the previous one stored.
fn check_resets(commits: &[(&Record, &[i64])], state: &State, violations: &mut Violations) {
    for (product, state) in state.products.iter().enumerate() {
        let resets = commits.iter().filter(|(record, _)| record.operation == Operation::Reset { product });
        let mut totals: Vec<_> = resets.map(|(_, result)| (result[0], result[1])).collect();
        totals.sort_unstable();
        let mut expected = 0;
        for (total, previous_total) in totals {
            violations.check_equal("reset", ("product", product), expected, previous_total);
            expected = total;
        }
        violations.check_equal("reset", ("product", product), expected, state.total_at_reset);
    }
}

/// No product may exceed a sales limit, and an order may fail only while one of its products can be at its limit.
fn check_stock(records: &[Record], commits: &[(&Record, &[i64])], state: &State, violations: &mut Violations) {
    let (mut changes, mut ignored_changes) = (std::collections::BTreeMap::new(), Vec::new());
    for &(record, result) in commits {
        if let Operation::SetStock { product, version, stock } = record.operation {
            if result[1] == version {
                changes.insert((product, version), (record, result[0], stock));
            } else {
                ignored_changes.push((record, product, version, result[1]));
            }
        }
    }
    for (record, product, version, stored_version) in ignored_changes {
        if stored_version < version || !changes.contains_key(&(product, stored_version)) {
            violations.record("stock", format!("no higher version explains {record:?}"));
        }
    }
    let mut sold_out_periods = Vec::new();
    for (&(product, version), &(record, total, stock)) in &changes {
        let next_change = changes.range((product, version + 1)..(product + 1, 0)).next().map(|(_, change)| change);
        let end_total = next_change.map_or(state.products[product].sales_total, |&(_, total, _)| total);
        if end_total > total + stock {
            violations.record("stock", format!("sales_total={end_total} exceeds the limit of {record:?}"));
        }
        if end_total >= total + stock {
            sold_out_periods.push((product, record.send_time, next_change.map(|(record, ..)| record.reply_time)));
        }
    }
    for record in records.iter().filter(|record| record.outcome == Outcome::SoldOut) {
        let is_justified = sold_out_periods.iter().any(|(product, start, end)| {
            matches!(&record.operation, Operation::Order(order) if order.products.contains(product))
                && *start <= record.reply_time
                && end.is_none_or(|end| record.send_time <= end)
        });
        if !is_justified {
            violations.record("sold_out", format!("every product had stock during {record:?}"));
        }
    }
}
