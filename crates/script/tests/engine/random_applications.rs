//! Runs the random applications of `../applications`. Each call has the result and the messages of Node.js, or is a race.
//!
//! `VATLINE_DIFFERENTIAL_SEEDS=100..200` selects other seeds.

use serde_json::{Value as Json, json};
use vatline_model::ErrorCode;
use vatline_script::memory::FetchMode;
use vatline_value::Value;

use crate::{
    differential::{get_seeds, run_node},
    libraries::deploy_bundle,
};

const MODEL_PATH: &str = "tests/applications/model.js";
const CALL_COUNT: u32 = 160;

#[test]
fn random_applications_have_the_results_of_node() {
    let (mut commit_count, mut race_count) = (0, 0);
    for seed in get_seeds() {
        let source = run_node(&[MODEL_PATH, &seed.to_string()]);
        let mut harness = deploy_bundle(&vatline_compiler::compile_sources(&[("app.ts", &source)]).unwrap());
        let group = harness.call_for_reference("createGroup", &[]);
        harness.store.fetch_mode = [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating][seed as usize % 3];
        let (mut calls, mut outcomes) = (Vec::new(), Vec::new());
        for index in 0..CALL_COUNT {
            let method = if index % 5 == 4 { "dump".into() } else { format!("m0_{}", (index - index / 5) % 40) };
            let arguments = json!([index / 3 % 4, method, (index + seed) * 7919 % 1000]);
            match harness.call_on(group, "runMethod", Value::from_json(&arguments).unwrap().as_array().unwrap()) {
                Ok(result) => {
                    let messages = harness.store.messages.drain(..).filter(|(_, delay_ms)| *delay_ms == 0);
                    let notes = messages.map(|(message, _)| Value::decode(&message.arguments).unwrap().to_json());
                    outcomes.push(json!([result.to_json(), Vec::from_iter(notes)]));
                    calls.push(arguments);
                }
                result => {
                    // An exception can also skip the `await` of a call.
                    assert_eq!(result.map_err(|failure| failure.code), Err(ErrorCode::UnawaitedCall), "seed={seed}");
                    race_count += 1;
                }
            }
        }
        let output = run_node(&[MODEL_PATH, &seed.to_string(), &json!(calls).to_string()]);
        let expected_outcomes: Vec<Json> = serde_json::from_str(&output).unwrap();
        assert_eq!(outcomes.len(), expected_outcomes.len());
        for ((call, actual), expected) in calls.iter().zip(outcomes).zip(expected_outcomes) {
            assert_eq!(actual, expected, "seed={seed}, call={call}");
        }
        commit_count += calls.len();
    }
    println!("commit_count={commit_count}, race_count={race_count}");
    assert!(commit_count > race_count && race_count > 0, "most calls must commit, and some must race");
}
