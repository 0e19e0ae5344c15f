//! Edits of types that the deploy checks miss.

use crate::harness::*;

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
