//! Edits of steps and of types that the deploy checks miss.

use crate::harness::*;

const OLD_STEP: &str = "if (from < 2) console.log('second');";
const NEW_STEP: &str = "if (from < 3) console.log('third');";

#[test]
fn known_issue_a_finished_step_whose_condition_rises_runs_again() {
    for steps in ["if (from < LIMIT) console.log(1); ADDITION", "if (from < NUMBER) console.log(1);"] {
        let [old, new] = [(2, ""), (3, NEW_STEP)].map(|(version, addition)| {
            let steps = steps.replace("NUMBER", &version.to_string()).replace("ADDITION", addition);
            let members = format!("static version = {version}; migrate(from: number) {{ {steps} }}");
            format!("const LIMIT = {version}; {}", format_item(&members))
        });
        assert!(Deploy::new(&old).deploy_source(&new, &[]).has_backfill());
    }
}

/// The version stays, so the new step runs on no stored object.
#[test]
fn known_issue_a_new_step_in_a_reexported_function_or_without_a_numeric_condition_is_accepted() {
    for (imported_path, steps) in [
        ("./index", [OLD_STEP, NEW_STEP]),
        ("./steps", ["if ([1].includes(from)) console.log(1);", "if ([2].includes(from)) console.log(2);"]),
    ] {
        let compile_steps = |steps: &[&str]| {
            let item = format_item("static version = 2; migrate(from: number) { convert(from); }");
            compile_files(&[
                ("app.ts", &format_module(&format!("import {{ convert }} from '{imported_path}'; {item}"))),
                ("index.ts", "export { convert } from './steps';"),
                ("steps.ts", &format!("export function convert(from: number) {{ {} }}", steps.concat())),
            ])
        };
        let active = Deploy::from_application(compile_steps(&steps[..1]), 1);
        let has_backfill = active.plan_application(&compile_steps(&steps), &[]).map(|deploy| deploy.has_backfill());
        assert_eq!(has_backfill, Ok(false), "imported_path={imported_path}");
    }
}

#[test]
fn known_issue_a_change_in_a_declaration_file_that_nothing_imports_is_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let entry_path = directory.path().join("app.ts");
    std::fs::write(&entry_path, format_module(&format_item("sale?: Sale;"))).unwrap();
    let [old, new] = ["interface Sale { price: number }", "interface Sale { price: string }"].map(|declaration| {
        std::fs::write(directory.path().join("globals.d.ts"), declaration).unwrap();
        load_application(vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")).encode())
    });
    assert!(!Deploy::from_application(old, 1).plan_application(&new, &[]).unwrap().has_backfill());
}
