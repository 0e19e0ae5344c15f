//! Compares the engine with a plain in-memory model, on seeded random programs. `PROPTEST_CASES` sets their number.

mod edits;
mod interpreter;
mod program;
mod strand_trees;
mod strands;
mod upgrades;

use std::{cell::RefCell, collections::BTreeMap};

use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed, TestRunner},
};
use serde_json::json;
use vatline_bundle::DeployMode;
use vatline_model::{InvocationKind, Reference};
use vatline_script::memory::FetchMode;
use vatline_value::Value;

use self::{interpreter::*, program::*};
use crate::{backfills::build_application, harness::*};

#[derive(Clone, Debug)]
enum Step {
    Call { object: usize, method_index: usize, state: i64 },
    Dump { object: usize },
    DeliverMessage,
    Deploy(Program),
}

fn generate_step() -> impl Strategy<Value = Step> {
    let call = (0..OBJECT_COUNT, 0..METHODS_PER_LEVEL, 0..MODULUS);
    prop_oneof![
        20 => call.prop_map(|(object, method_index, state)| Step::Call { object, method_index, state }),
        3 => (0..OBJECT_COUNT).prop_map(|object| Step::Dump { object }),
        4 => Just(Step::DeliverMessage),
        1 => generate_program().prop_map(Step::Deploy),
    ]
}

/// Returns the outcome of each transaction.
fn compare_steps(program: &Program, steps: &[Step], fetch_mode: FetchMode) -> Vec<String> {
    let (mut harness, mut model) = (Harness::new(&program.format_source(1)), Model::new(program));
    let peers = harness.call("createPeers", &[]).unwrap();
    let peers: Vec<Reference> = peers.as_array().unwrap().iter().map(|peer| peer.as_reference().unwrap()).collect();
    harness.store.fetch_mode = fetch_mode;
    let (final_dumps, mut outcomes) =
        (Vec::from_iter((0..OBJECT_COUNT).map(|object| Step::Dump { object })), Vec::new());
    for step in steps.iter().chain(&final_dumps) {
        let mut run_in_model = |call| model.run_transaction(|model| model.run_call(call)).map(|state| json!(state));
        let (actual, expected) = match *step {
            Step::Call { object, method_index, state } => (
                harness.call_on(peers[object], &format_method_name(0, method_index), &[Value::Number(state as f64)]),
                run_in_model(ModelCall {
                    target: ModelReference { object, facet: None },
                    level: 0,
                    method_index,
                    state,
                }),
            ),
            Step::Dump { object } => (
                harness.call_on(peers[object], "dump", &[]),
                model.run_transaction(|model| model.dump_object(object)).map(|dump| json!(dump)),
            ),
            Step::DeliverMessage => {
                let Some(call) = model.messages.pop_front() else { continue };
                let (message, _) = harness.store.messages.remove(0);
                let execution =
                    harness.execute_encoded(InvocationKind::Call, message.target, &message.method, message.arguments);
                (
                    decode_execution(execution),
                    model.run_transaction(|model| model.run_call(call)).map(|state| json!(state)),
                )
            }
            Step::Deploy(ref program) => {
                for (index, &peer) in peers.iter().enumerate() {
                    if harness.list_source_objects().contains(&peer) {
                        let expected = model.commit_upgrade(index);
                        assert_eq!(harness.upgrade_object(peer).map_err(|failure| failure.code), expected);
                    }
                }
                // Without an unfinished backfill, a hotfix is an ordinary deploy.
                model.version += usize::from(harness.list_source_objects().is_empty());
                model.program = program;
                let candidate = build_application(&program.format_source(model.version));
                let plan = harness.plan_deploy(&candidate, DeployMode::Hotfix, &[]);
                harness.install_application(plan.unwrap().application);
                continue;
            }
        };
        let comparable = actual.as_ref().map(Value::to_json).map_err(|failure| failure.code);
        assert_eq!(comparable, expected, "step={step:?}, actual={actual:?}");
        assert_eq!(harness.store.messages.len(), model.messages.len());
        outcomes.push(expected.map_or_else(|code| code.to_string(), |_| "committed".into()));
    }
    outcomes
}

#[test]
fn random_programs_match_the_model() {
    let outcome_counts = RefCell::new(BTreeMap::<String, usize>::new());
    let fetch_mode = select(vec![FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating]);
    let config = Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let cases = (generate_program(), vec(generate_step(), 0..40), fetch_mode);
    let result = TestRunner::new(config).run(&cases, |(program, steps, fetch_mode)| {
        for outcome in compare_steps(&program, &steps, fetch_mode) {
            *outcome_counts.borrow_mut().entry(outcome).or_default() += 1;
        }
        Ok(())
    });
    result.unwrap();
    let outcome_counts = outcome_counts.into_inner();
    println!("outcome_counts={outcome_counts:?}");
    assert_eq!(outcome_counts.len(), 7, "the programs must reach each of the model's failures");
    assert!(2 * outcome_counts["committed"] > outcome_counts.values().sum::<usize>(), "most transactions must commit");
}
