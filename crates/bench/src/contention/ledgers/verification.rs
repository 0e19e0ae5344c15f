//! Checks every answer, and that each tally that any request has named is the effect of exactly the committed calls.

use std::collections::BTreeMap;

use anyhow::Result;

use super::{Receipt, TallyId};
use crate::{
    contention::{
        history::{Operation, Record},
        ordering::check_ordering,
        shape::Shape,
        verification::list_commits,
    },
    violations::Violations,
};

/// `read_tallies` returns the final version and amount of each tally.
pub fn verify_records(
    shape: &Shape,
    records: &[Record],
    read_tallies: impl FnOnce(Vec<TallyId>) -> Result<BTreeMap<TallyId, [i64; 2]>>,
) -> Result<Violations> {
    let mut violations = Violations::default();
    check_ordering(shape, &list_commits(records, &mut violations), &mut violations);
    let expected_tallies = compute_tallies(records);
    let actual_tallies = read_tallies(expected_tallies.keys().copied().collect())?;
    for (tally, expected) in &expected_tallies {
        let actual = actual_tallies.get(tally);
        if actual != Some(expected) {
            violations.record("tally", format!("{tally:?}: expected={expected:?}, actual={actual:?}"));
        }
    }
    Ok(violations)
}

fn compute_tallies(records: &[Record]) -> BTreeMap<TallyId, [i64; 2]> {
    let mut tallies = BTreeMap::new();
    let mut add_write = |tally, amount: Option<i64>| {
        let [version, sum]: &mut [i64; 2] = tallies.entry(tally).or_default();
        (*version, *sum) = (*version + i64::from(amount.is_some()), *sum + amount.unwrap_or(0));
    };
    for record in records {
        let Operation::Ledger(request) = &record.operation else { continue };
        let serial = record.get_result().filter(|_| !request.is_query).and_then(|result| result.first().copied());
        request.tallies.iter().for_each(|&(tally, amount)| add_write(tally, serial.and(Some(amount))));
        match (request.receipt, serial) {
            (Some(Receipt { tally, amount }), _) if tally.index != 0 => add_write(tally, serial.and(Some(amount))),
            (Some(Receipt { tally, amount }), Some(index)) => {
                add_write(TallyId { index, ..tally }, Some(amount));
                add_write(TallyId { index: index + 1, ..tally }, None);
            }
            _ => {}
        }
    }
    tallies
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vatline_client::Token;
    use vatline_model::{ClassId, ObjectId, Reference, TimelineId};

    use super::*;
    use crate::contention::{ShapeName, history::Outcome, ledgers::LedgerRequest};

    const SOLD_COUNT: TallyId = TallyId { object: 0, table: "soldCount", index: 0 };
    const ITEMS: TallyId = TallyId { table: "items", ..SOLD_COUNT };

    /// Verifies sequential purchases with the ids 1, 2 and 3, and `outcomes`. Items 1 and 2 belong to the first two.
    fn list_failed_checks(outcomes: [Outcome; 3]) -> Vec<String> {
        let reference =
            Reference { timeline: TimelineId(1), object: ObjectId([0; 12]), class: ClassId(1), facet: None };
        let create_record = |(id, outcome): (u64, Outcome)| {
            let request = LedgerRequest {
                kind: "purchase",
                is_query: false,
                tallies: vec![(SOLD_COUNT, 0)],
                receipt: Some(Receipt { tally: ITEMS, amount: id as i64 }),
                target: Token { reference, mac: [0; 16] },
                method: "buyItem",
                arguments: Vec::new(),
            };
            let [send_time, reply_time] = [2 * id, 2 * id + 1].map(Duration::from_millis);
            Record { operation: Operation::Ledger(request.into()), send_time, reply_time, outcome }
        };
        let records = Vec::from_iter((1..).zip(outcomes).map(create_record));
        let items = [(1, [1, 1]), (2, [1, 2]), (3, [0, 0])].map(|(index, value)| (TallyId { index, ..ITEMS }, value));
        let state = items.into_iter().chain([(SOLD_COUNT, [2, 0])]).collect();
        verify_records(&Shape::from_name(ShapeName::ItemSale), &records, |_| Ok(state)).unwrap().0.into_keys().collect()
    }

    #[test]
    fn only_the_history_that_explains_the_final_tallies_passes() {
        let commit = |serial| Outcome::Committed(vec![serial]);
        assert_eq!(list_failed_checks([commit(1), commit(2), Outcome::Refused]), [""; 0]);
        assert_eq!(list_failed_checks([commit(1), Outcome::Refused, Outcome::Refused]), ["tally"]);
        assert_eq!(list_failed_checks([commit(1), Outcome::Refused, commit(2)]), ["tally"]);
        assert_eq!(list_failed_checks([commit(2), commit(1), Outcome::Refused]), ["serializability", "tally"]);
        assert_eq!(list_failed_checks([commit(1), commit(1), Outcome::Refused]), ["sequence", "tally"]);
    }
}
