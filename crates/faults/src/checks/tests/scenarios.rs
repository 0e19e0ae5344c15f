use serde_json::{Value as Json, json};
use vatline_client::format_token;

use super::*;

/// Adds a scenario whose steps run one after the other, after those of earlier scenarios.
fn add_scenario(scenarios: &mut Scenarios, plan: Plan, results: &[(&str, Result<Json, ErrorCode>)]) {
    let number = scenarios.runs.len() as i64 + 1;
    let create_step = |(second, (method, result)): (Time, &(&str, Result<Json, ErrorCode>))| Step {
        timeline: 10,
        method: method.to_string(),
        id: (!method.starts_with("read") && !method.starts_with("get")).then(|| second.to_string()),
        start: second * SECOND,
        end: second * SECOND + 1,
        result: result.clone().map_err(create_failure),
    };
    scenarios.runs.push(Scenario {
        number,
        plan,
        steps: (10 * number as Time..).zip(results).map(create_step).collect(),
    });
}

fn create_failure(code: ErrorCode) -> Failure {
    Failure { code, message: String::new() }
}

fn add_effects(scenarios: &mut Scenarios, labels: &[&str]) {
    let ledger = &mut scenarios.ledgers[0];
    labels.iter().for_each(|&label| *ledger.effects.entry(label.into()).or_default() += 1);
    ledger.totals = [ledger.effects.values().sum(); 2];
}

fn remove_effect(scenarios: &mut Scenarios, label: &str) {
    scenarios.ledgers[0].effects.remove(label);
    add_effects(scenarios, &[]);
}

fn create_reference(timeline: u32) -> Json {
    let token = json!({"reference": {"timeline": timeline, "object": vec![0; 12], "class": 0}, "mac": vec![0; 16]});
    json!({"$ref": format_token(&serde_json::from_value(token).unwrap())})
}

fn assert_corruptions_detected(promise: &str, build: fn(&mut Scenarios), corruptions: &[fn(&mut Scenarios)]) {
    for (corruption_index, corrupt) in corruptions.iter().enumerate() {
        println!("corruption_index={corruption_index}");
        assert_detected(promise, |builder, is_corrupted| {
            builder.0.scenarios.ledgers.push(Ledger::default());
            build(&mut builder.0.scenarios);
            is_corrupted.then(|| corrupt(&mut builder.0.scenarios));
        });
    }
}

#[test]
fn detects_commit_on_a_wrong_guess() {
    let build = |scenarios: &mut Scenarios| {
        let pay = |payee| Plan::Payment { payer: 3, payees: vec![4, payee] };
        add_scenario(scenarios, pay(2), &[("pay", Ok(json!([1, 3])))]);
        add_scenario(scenarios, pay(FULL_TALLY), &[("pay", Err(ErrorCode::CounterOutOfBounds))]);
        add_scenario(scenarios, pay(DESTROYED_TALLY), &[("pay", Err(ErrorCode::ObjectDestroyed))]);
        add_scenario(scenarios, pay(5), &[("pay", Err(ErrorCode::TimelineUnavailable))]);
        add_scenario(scenarios, Plan::ReadTotals, &[("readTotals", Ok(json!([3, -4, 1])))]);
        scenarios.totals = [(2, 3), (3, -4), (4, 1)].into();
    };
    assert_corruptions_detected(
        "guessed rows",
        build,
        &[
            |scenarios| scenarios.runs[0].steps[0].result = Ok(json!([1, 1])),
            |scenarios| scenarios.totals = [(2, 1), (3, -2), (4, 1)].into(),
            |scenarios| scenarios.runs[1].steps[0].result = Ok(json!([2, 2])),
            |scenarios| scenarios.runs[2].steps[0].result = Ok(json!([3, 3])),
            |scenarios| scenarios.runs[3].steps[0].result = Err(create_failure(ErrorCode::CounterOutOfBounds)),
            |scenarios| scenarios.runs[4].steps[0].result = Ok(json!([3, -4, 0])),
        ],
    );
}

#[test]
fn detects_tried_call_that_is_not_undone() {
    let build = |scenarios: &mut Scenarios| {
        let plan = Plan::TriedCalls { caller: 0, callees: vec![(0, false), (0, true)] };
        add_scenario(scenarios, plan, &[("tryCallees", Ok(json!([null, "1/1"])))]);
        add_effects(scenarios, &["1/caller", "1/0/call", "1/0/callback", "1/0/message"]);
    };
    assert_corruptions_detected(
        "tried calls",
        build,
        &[
            |scenarios| add_effects(scenarios, &["1/1/message"]),
            |scenarios| remove_effect(scenarios, "1/caller"),
            |scenarios| scenarios.ledgers[0].totals[1] += 1,
            |scenarios| scenarios.runs[0].steps[0].result = Ok(json!([null, null])),
        ],
    );
}

#[test]
fn detects_dead_letter_that_is_lost_repeated_or_not_discarded() {
    let build = |scenarios: &mut Scenarios| {
        for is_discarded in [false, true] {
            add_scenario(
                scenarios,
                Plan::DeadLetter { sender: 0, receiver: 0, is_discarded },
                &[("sendLetter", Ok(Json::Null))],
            );
        }
        add_effects(scenarios, &["1/letter"]);
    };
    assert_corruptions_detected(
        "dead letters",
        build,
        &[
            |scenarios| remove_effect(scenarios, "1/letter"),
            |scenarios| add_effects(scenarios, &["1/letter"]),
            |scenarios| add_effects(scenarios, &["2/letter"]),
        ],
    );
}

#[test]
fn detects_shared_vat_and_use_after_destroy() {
    let build = |scenarios: &mut Scenarios| {
        let plan = |is_failing, is_destroyed| Plan::Lifecycle { parent: 0, is_new_vat: true, is_failing, is_destroyed };
        let (creation, first_use) =
            (|timeline| ("createChild", Ok(create_reference(timeline))), ("useChild", Ok(json!(1))));
        let ending = [("destroyChild", Ok(json!(1))), ("getUseCount", Err(ErrorCode::ObjectDestroyed))];
        add_scenario(scenarios, plan(false, true), &[[creation(20), first_use.clone()], ending].concat());
        add_scenario(scenarios, plan(false, false), &[creation(21), first_use, ("getUseCount", Ok(json!(1)))]);
        add_scenario(scenarios, plan(true, false), &[("createChild", Err(ErrorCode::ApplicationError))]);
        add_effects(scenarios, &["1/createChild", "1/useChild", "1/destroyChild", "2/createChild", "2/useChild"]);
    };
    assert_corruptions_detected(
        "lifecycles",
        build,
        &[
            |scenarios| scenarios.runs[1].steps[0].result = Ok(create_reference(20)),
            |scenarios| scenarios.runs[1].steps[0].result = Ok(create_reference(11)),
            |scenarios| scenarios.runs[0].steps[2].result = Ok(json!(0)),
            |scenarios| scenarios.runs[0].steps[3].result = Ok(json!(1)),
            |scenarios| scenarios.runs[1].steps[2].result = Ok(json!(0)),
            |scenarios| scenarios.runs[1].steps[2].result = Err(create_failure(ErrorCode::ObjectDestroyed)),
            |scenarios| add_effects(scenarios, &["3/createChild"]),
        ],
    );
}

#[test]
fn detects_partial_stale_or_repeated_large_write() {
    let build = |scenarios: &mut Scenarios| {
        for generation in 1..=2 {
            let read = json!([generation, [TABLE_ROW_COUNT, TABLE_ROW_COUNT]]);
            add_scenario(
                scenarios,
                Plan::LargeWrite { group: 0 },
                &[("writeTables", Ok(json!(generation))), ("readTables", Ok(read))],
            );
        }
    };
    assert_corruptions_detected(
        "large transactions",
        build,
        &[
            |scenarios| scenarios.runs[0].steps[1].result = Ok(json!([1, [TABLE_ROW_COUNT, 1000]])),
            |scenarios| scenarios.runs[1].steps[1].result = scenarios.runs[0].steps[1].result.clone(),
            |scenarios| scenarios.runs[0].steps[1].result = scenarios.runs[1].steps[1].result.clone(),
            |scenarios| scenarios.runs[1].steps[0].result = Ok(json!(3)),
            |scenarios| scenarios.runs[1].steps[0].result = Err(create_failure(ErrorCode::TimelineUnavailable)),
        ],
    );
}

#[test]
fn detects_failure_from_part_of_a_transaction() {
    let build = |scenarios: &mut Scenarios| {
        let plan = Plan::Comparison { pair: 0, root: 0, failure: FailureKind::VatLimit };
        add_scenario(
            scenarios,
            plan,
            &[("advancePair", Ok(json!(true))), ("comparePair", Err(ErrorCode::TimelineUnavailable))],
        );
    };
    assert_corruptions_detected(
        "failures",
        build,
        &[
            |scenarios| scenarios.runs[0].steps[1].result = Err(create_failure(ErrorCode::LimitExceeded)),
            |scenarios| scenarios.runs[0].steps[1].result = Err(create_failure(ErrorCode::ApplicationError)),
            |scenarios| scenarios.runs[0].steps[1].result = Ok(json!(false)),
        ],
    );
}
