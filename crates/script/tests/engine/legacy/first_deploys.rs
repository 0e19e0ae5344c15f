//! Renamings that the types of format 1 cannot show.

use super::*;

#[test]
fn the_first_deploy_over_format_1_needs_a_confirmation_for_an_undeclared_property() {
    for (column, json, source, path) in [
        (
            "state",
            r#"{"kind": "open", "sales": [], "note": "a"}"#,
            EARLIER_SOURCE.replace("note?", "remark?"),
            "Item.state",
        ),
        ("rebate", "5", EARLIER_SOURCE.replace("  start() {", "declare discount?: number; start() {"), "Item.discount"),
    ] {
        let (mut harness, item) = store_earlier_item(EARLIER_BUNDLES[0]);
        harness.store.messages.clear();
        let (row, cell) =
            (harness.store.rows.get_mut(&get_object_row(&item)).unwrap(), parse_json(json).encode().unwrap());
        *row = row.with_changes([(column.as_bytes(), Some(&cell[..]))]);
        harness.perform_dry_run(&plan_first_deploy(&harness, EARLIER_SOURCE).unwrap()).unwrap();
        let failure = harness.perform_dry_run(&plan_first_deploy(&harness, &source).unwrap()).unwrap_err();
        assert!(failure.message.contains(&format!("`--accept-change {path}`")), "{failure:?}");
        assert!(failure.message.contains("delete it in the migration of a higher version"), "{failure:?}");
        let migration = "static migrations = { 2() { delete this.state.note; delete this.rebate; } }; read() {";
        harness.perform_dry_run(&plan_first_deploy(&harness, &source.replace("read() {", migration)).unwrap()).unwrap();

        let candidate = compile_earlier_source(&source);
        let plan = harness.plan_deploy(&candidate, DeployMode::Ordinary, &["Action", "Use", path].map(String::from));
        harness.perform_dry_run(&plan.unwrap()).unwrap();
    }
}
