//! Deploys the packages that `../libraries` imports. They are installed by `npm ci`.

use std::{collections::BTreeSet, path::Path};

use vatline_model::{DeployNumber, Engine, ErrorCode, admin::directory::MAX_BUNDLE_BYTES};

use crate::{differential::run_node, harness::*};

fn deploy_libraries() -> Harness {
    let entry_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/libraries/app.ts");
    let bundle = vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")).encode();
    assert!(bundle.len() < MAX_BUNDLE_BYTES, "bundle_bytes={}", bundle.len());
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.engine.install_deploy(DeployNumber(2), &bundle).unwrap();
    harness
}

#[test]
fn libraries_give_the_results_of_node() {
    let script = "import { CASES } from './tests/libraries/cases.js';
        for (const name in CASES) console.log(name, JSON.stringify(await CASES[name]()));";
    let output = run_node(&["--input-type=module", "--eval", script]);
    assert_eq!(output.lines().count(), 9);
    // Two engines share the fault handler.
    let mut harnesses = [deploy_libraries(), deploy_libraries()];
    for index in [0, 1, 0] {
        for (name, expected) in output.lines().map(|line| line.split_once(' ').unwrap()) {
            assert_eq!(harnesses[index].call("run", &[name.into()]), Ok(expected.into()), "name={name}");
        }
    }
}

#[test]
fn hidden_methods_of_a_result_are_left_out() {
    assert_eq!(deploy_libraries().call("describeSchema", &[]).unwrap().to_json()["type"], "number");
}

#[test]
fn only_fields_survive_a_transaction() {
    let mut harness = deploy_libraries();
    let heap_bytes = harness.engine.get_heap_bytes();
    let expected = harness.call("run", &["state".into()]).unwrap();
    harness.call("replacePrice", &[parse_json(r#"{"cents": 5}"#)]).unwrap();
    expect_failure(harness.call("replacePrice", &["5".into()]), ErrorCode::ApplicationError, "expected object");
    harness.expect_failure("exhaustMemory", ErrorCode::LimitExceeded, "block_bytes");
    harness.expect_failure("changeConstant", ErrorCode::ApplicationError, "read-only");
    // The heap is protected again within this many executions.
    let ids: BTreeSet<_> = (0..1100).map(|_| harness.call("generateId", &[]).unwrap().to_json().to_string()).collect();
    assert_eq!(ids.len(), 1100);
    for _ in 0..2 {
        assert_eq!(harness.call("run", &["state".into()]).unwrap(), expected);
    }
    expect_json(harness.call("replacePrice", &[parse_json(r#"{"cents": 6}"#)]), r#"{"cents": 5}"#);
    assert_eq!(harness.engine.get_heap_bytes(), heap_bytes);
}
