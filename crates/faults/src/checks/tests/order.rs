//! Send order across the objects of a timeline, and real-time order within a query or a backup.

use serde_json::json;

use super::*;

/// Adds the turns of the first transfer, and one for each of `writes`.
fn add_record(builder: &mut Builder, writes: &[(Transaction, AccountIndex)]) {
    let mut turns: Vec<Turn> = Vec::new();
    for &(number, account) in [(1, 0), (1, 2)].iter().chain(writes) {
        let Account { timeline, object, log, .. } = builder.0.accounts[account].clone();
        let (key, entry) = (1..).zip(log).find(|(_, entry)| entry.transaction == number).unwrap();
        let change = Change {
            object: object.clone(),
            action: "set".into(),
            field: "log".into(),
            key: json!(key),
            value: json!(entry),
        };
        let index = turns.iter().filter(|turn| turn.timeline == timeline).count() as u64 + 1;
        let mut turn =
            Turn { timeline, index, transaction: number.to_string(), changes: vec![change], ..Turn::default() };
        if (number, account) != (1, 2) {
            let operation = builder.0.operations.iter().find(|operation| operation.number == number);
            turn = Turn {
                object,
                method: if number > 0 { "transfer" } else { "receive" }.into(),
                id: operation.and_then(|operation| operation.id.clone()),
                result: json!({"observations": operation.map(|operation| operation.find_observations().unwrap().1)}),
                participants: if number == 1 { vec![10, 11] } else { vec![timeline] },
                first_argument: Some(number),
                ..turn
            };
        }
        turns.push(turn);
    }
    builder.0.record = Some(Record { reread_turns: turns.iter().map(Turn::get_summary).collect(), turns });
}

#[test]
fn detects_reordered_messages_of_concurrent_calls_on_two_objects() {
    for second_receiver in [2, 3] {
        assert_detected("messages", |builder, is_corrupted| {
            builder.commit(transfer(&[(0, 1)], Some(3))).exchanges[0].end = 9 * SECOND;
            builder.commit(transfer(&[(1, 1)], Some(second_receiver)));
            let mut deliveries = [(-2, 3), (-3, second_receiver)];
            is_corrupted.then(|| deliveries.reverse());
            deliveries.iter().for_each(|&(number, account)| builder.append_entry(number, account, 0));
            add_record(builder, &[[(2, 0), (3, 1)], deliveries].concat());
        });
    }
}

#[test]
fn accepts_message_that_overtakes_only_a_timer() {
    assert_detected("messages", |builder, is_corrupted| {
        let message = Message { receiver: 3, relay: None, delay_ms: (!is_corrupted).then_some(1), is_failing: false };
        builder.commit(Action::Transfer { changes: vec![(0, 1)], message: Some(message) });
        builder.commit(transfer(&[(1, 1)], Some(2)));
        builder.append_entry(-3, 2, 0);
        builder.append_entry(-2, 3, 0);
        add_record(builder, &[(2, 0), (3, 1), (-3, 2), (-2, 3)]);
    });
}

#[test]
fn detects_query_with_only_the_later_call_beneath_another_write() {
    assert_detected("query snapshots", |builder, is_corrupted| {
        let old = builder.observe(1);
        builder.commit(transfer(&[(1, 5)], None));
        builder.commit(transfer(&[(3, 5)], None));
        builder.commit(transfer(&[(3, 5)], None)).exchanges[0].start = 2 * SECOND;
        let observations = [builder.observe(3), if is_corrupted { old } else { builder.observe(1) }];
        builder.read(Request::Query, &observations).exchanges[0].start = 2 * SECOND;
    });
}

#[test]
fn detects_query_with_only_the_message_of_the_later_call() {
    assert_detected("query snapshots", |builder, is_corrupted| {
        let old = builder.observe(1);
        builder.commit(transfer(&[(1, 5)], None));
        builder.commit(transfer(&[(2, 5)], Some(3)));
        builder.append_entry(-3, 3, 0);
        let observations = [builder.observe(3), if is_corrupted { old } else { builder.observe(1) }];
        builder.read(Request::Query, &observations).exchanges[0].start = 2 * SECOND;
    });
}

#[test]
fn detects_query_with_a_later_call_but_without_an_earlier_addition() {
    assert_detected("counters", |builder, is_corrupted| {
        let old = builder.observe(1);
        builder.move_credit(1);
        builder.commit(transfer(&[(3, 5)], None));
        let observations = [builder.observe(3), if is_corrupted { old } else { builder.observe(1) }];
        builder.read(Request::Query, &observations).exchanges[0].start = 2 * SECOND;
    });
}
