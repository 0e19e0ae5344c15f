//! Deploys the packages that `../libraries` imports. They are installed by `npm ci`.

use std::{collections::BTreeSet, path::Path};

use vatline_bundle::{Bundle, DeployMode, DeployPlan, DeployRequest};
use vatline_model::{DeployNumber, Engine, ErrorCode, InvocationKind, admin::directory::MAX_BUNDLE_BYTES};

use crate::{differential::run_node, harness::*};

fn deploy_libraries() -> Harness {
    let entry_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/libraries/app.ts");
    deploy_bundle(&vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")))
}

/// Deploys a `source` that imports installed packages. Its root class is named `Root`.
pub fn deploy_with_packages(source: &str) -> Harness {
    let directory = create_project_directory();
    let entry_path = directory.path().join("app.ts");
    std::fs::write(&entry_path, source).unwrap();
    deploy_bundle(&vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")))
}

/// Requires a root class that is named `Root`.
pub fn deploy_bundle(bundle: &Bundle) -> Harness {
    let bundle = bundle.encode();
    assert!(bundle.len() < MAX_BUNDLE_BYTES, "bundle_bytes={}", bundle.len());
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.engine.install_deploy(DeployNumber(2), &bundle).unwrap();
    harness.store.rows.clear();
    decode_execution(harness.execute(InvocationKind::CreateRoot, harness.root, "", &[])).unwrap();
    harness
}

pub fn create_project_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let packages = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../node_modules");
    std::os::unix::fs::symlink(packages, directory.path().join("node_modules")).unwrap();
    directory
}

#[test]
fn libraries_give_the_results_of_node() {
    let script = "import { CASES } from './tests/libraries/cases.js';
        for (const name in CASES) console.log(name, JSON.stringify(await CASES[name]()));";
    let output = run_node(&["--input-type=module", "--eval", script]);
    assert_eq!(output.lines().count(), 9);
    // Two engines share the fault handler.
    let mut harnesses = [deploy_libraries(), deploy_libraries()];
    for (index, method) in [(0, "run"), (1, "run"), (0, "run"), (0, "runAfterFailure")] {
        for (name, expected) in output.lines().map(|line| line.split_once(' ').unwrap()) {
            assert_eq!(harnesses[index].call(method, &[name.into()]), Ok(expected.into()), "name={name}");
        }
    }
}

#[test]
fn a_deploy_compares_a_type_that_a_library_infers_by_its_source() {
    let directory = create_project_directory();
    let source = "import { Persistent, PersistentList } from 'vatline'; import { z } from 'zod'; import * as v from 'valibot';
        const Sale = z.object({ sold: z.boolean().default(false) }), Entry = v.object({ sold: v.boolean() });
        const Unrelated = z.object({ count: z.number() });
        export default class Root extends Persistent {
          last?: z.infer<typeof Sale>; first = Sale.parse({}); entries = new PersistentList<v.InferOutput<typeof Entry>>();
        }";
    let compile = |source: &str| {
        std::fs::write(directory.path().join("app.ts"), source).unwrap();
        vatline_compiler::compile_file(&directory.path().join("app.ts")).unwrap().to_application()
    };
    let deployed = compile(source);
    let list_conflicts = |source: &str| {
        let plan = DeployPlan::new(&DeployRequest {
            candidate: &compile(source),
            active: Some(&deployed),
            number: DeployNumber(2),
            mode: DeployMode::Ordinary,
            accepted_changes: &[],
            is_backfill_finished: true,
        })
        .unwrap();
        let conflicts = plan.unreadable_generations.into_iter().flat_map(|generation| generation.conflicts);
        Vec::from_iter(conflicts.map(|conflict| conflict.split_once(" changes").unwrap().0.to_owned()))
    };
    assert_eq!(list_conflicts(&source.replace("count", "total")), [""; 0]);
    assert_eq!(list_conflicts(&source.replace("sold", "isSold")), ["Root.last", "Root.first", "Root.entries"]);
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
