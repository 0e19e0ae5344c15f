use serde_json::json;

use super::*;

/// The turns are: 0 and 1 of a transfer between timelines, 2 of a deposit, 3 of a read, and 4 of a call that threw.
fn build_record(builder: &mut Builder) -> Record {
    builder.commit(transfer(&[(0, 5)], None));
    builder.read(Request::Call, &[builder.observe(0)]);
    builder.abort(transfer(&[(0, -999)], None), ErrorCode::ApplicationError, &json!(builder.observe(0)).to_string());
    let list_changes = |account: usize, key: usize| {
        let value = json!(builder.0.accounts[account].log[key - 1]);
        vec![Change { object: account.to_string(), action: "set".into(), field: "log".into(), key: key.into(), value }]
    };
    let create_turn = |number: usize, method: &str| Turn {
        timeline: 10,
        index: number as u64,
        transaction: number.to_string(),
        object: "0".into(),
        method: method.into(),
        id: Some(number.to_string()),
        result: json!({"observations": builder.0.operations[number - 1].find_observations().unwrap().1}),
        participants: vec![10],
        first_argument: Some(number as i64),
        ..Turn::default()
    };
    let turns = vec![
        Turn { changes: list_changes(0, 1), participants: vec![10, 11], ..create_turn(1, "transfer") },
        Turn { changes: list_changes(2, 1), timeline: 11, index: 1, transaction: "1".into(), ..Turn::default() },
        Turn { changes: list_changes(0, 2), ..create_turn(2, "transfer") },
        create_turn(3, "read"),
        Turn { error: Some(ErrorCode::ApplicationError), ..create_turn(4, "transfer") },
    ];
    Record { reread_turns: turns.iter().map(Turn::get_summary).collect(), turns }
}

#[track_caller]
fn assert_corruption_detected(corrupt: fn(&mut Record)) {
    assert_detected("record", |builder, is_corrupted| {
        let mut record = build_record(builder);
        is_corrupted.then(|| corrupt(&mut record));
        builder.0.record = Some(record);
    });
}

fn remove_turn(record: &mut Record, index: usize) {
    record.turns.remove(index);
    record.reread_turns.remove(index);
}

#[test]
fn detects_missing_turn() {
    assert_corruption_detected(|record| remove_turn(record, 1));
    assert_corruption_detected(|record| remove_turn(record, 4));
    assert_corruption_detected(|record| record.turns[3].id = None);
    assert_corruption_detected(|record| record.turns[2].participants.push(11));
}

#[test]
fn detects_repeated_or_reordered_turn() {
    assert_corruption_detected(|record| record.turns.push(record.turns[4].clone()));
    assert_corruption_detected(|record| record.turns.swap(3, 4));
}

#[test]
fn detects_turn_with_wrong_content() {
    assert_corruption_detected(|record| record.turns[1].changes[0].value["balance"] = 0.into());
    assert_corruption_detected(|record| record.turns[2].result["observations"][0]["version"] = 9.into());
    assert_corruption_detected(|record| record.turns[2].first_argument = Some(1));
    assert_corruption_detected(|record| record.turns[4].error = None);
}

#[test]
fn detects_turn_that_changed_or_vanished_after_it_was_read() {
    assert_corruption_detected(|record| record.reread_turns[0].content_hash += 1);
    assert_corruption_detected(|record| record.reread_turns.truncate(4));
}
