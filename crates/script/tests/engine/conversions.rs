//! An upgrade commits only if the removed fields are gone, and the new and changed ones match their declarations.

use vatline_bundle::DeployMode;
use vatline_model::{ErrorCode, InvocationKind, KeySpace};

use crate::{backfills::build_application, cluster::*, harness::*};

#[test]
fn a_removed_field_must_lose_its_value() {
    for (declaration, member) in [
        ("sold = true;", ".sold"),
        ("sold = null;", ".sold"),
        ("sold = new Counter(3);", ".sold"),
        ("sold = new PersistentMap<number, number>(); constructor() { super(); this.sold.set(1, 1); }", ".sold"),
        ("#sold = true;", r##"["#Item.sold"]"##),
    ] {
        let deletion = format!("delete (this as any){member}");
        for removal in [&deletion, "this.sold = undefined"].into_iter().take(if member == ".sold" { 2 } else { 1 }) {
            let (mut cluster, item) = store_item(declaration);
            let copy = format!("this.isSold = (this as any){member} !== undefined;");
            for steps in ["", &copy, &format!("if (Item.version === 3) {{ {copy} {removal} }}")] {
                cluster.deploy_hotfix(&format_version(2, "isSold = false;", steps));
                cluster.expect_invalid_upgrade(
                    item,
                    &format!("sold, which still has a value after the migration; add `{deletion}`"),
                );
            }
            cluster.deploy_hotfix(&format_version(2, "isSold = false;", &format!("{copy} {removal}")));
            cluster.harness.finish_backfill().unwrap();
            let stored = decode_execution(cluster.harness.execute(InvocationKind::Inspect, item, "", &[])).unwrap();
            assert_eq!(stored.to_json()["fields"], serde_json::json!({"isSold": true}));
            assert_eq!(cluster.harness.count_rows(KeySpace::Entry), 0);
        }
    }
}

#[test]
fn a_field_that_returns_has_no_stale_value() {
    for (declaration, step) in [("total = 5;", "delete this.total;"), ("total?: number = undefined;", "")] {
        let (mut cluster, item) = store_item(declaration);
        cluster.deploy(&format_version(2, "", step));
        cluster.accepted_changes = vec!["Item.total".into()];
        cluster.deploy(&format_version(2, "total = 0;", ""));
        cluster.expect_fields(item, r#"{"total": 0}"#);
    }
}

#[test]
fn an_undeclared_field_keeps_its_value_under_a_new_initializer_only_by_an_assignment() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent { fill() { this.map = new PersistentMap(); this.map.set(1, 2); } }",
    );
    harness.expect_success("fill");
    let format_source = |step: &str| {
        format!(
            "export default class Root extends Persistent {{
               map = new PersistentMap(); static migrations = {{ 2() {{ {step} }} }}; read() {{ return this.map.get(1); }}
             }}"
        )
    };
    harness.deploy(&format_source(""));
    harness.expect_failure("read", ErrorCode::InvalidValue, "Root.map is new, but the object has a stored value");
    let hotfix = build_application(&format_source("this.map = this.map;"));
    harness.install_application(harness.plan_deploy(&hotfix, DeployMode::Hotfix, &[]).unwrap().application);
    harness.finish_backfill().unwrap();
    harness.expect_result("read", "2");
}

#[test]
fn a_changed_field_must_match_its_declaration() {
    for (stored, declared, wrong_step, mismatch, step) in [
        ("= 5", "= ''", "", "Item.value: expected string", "$ = String($);"),
        ("= 5", "= ''", "delete $;", "Item.value: expected string", "$ = '';"),
        (
            "= [{ a: 1 }]",
            "= [{ a: 1, b: 2 }]",
            "$.push({ a: 1, b: 2 });",
            "Item.value[0].b: expected number",
            "$[0].b = 2;",
        ),
        (": { a?: 1 } = { a: 1 }", ": { b?: 1 } = {}", "$.b = $.a;", "Item.value.a is not declared", "$ = { b: $.a };"),
        (": number | null = null", "= new Counter(0)", "", "got a plain value", "$ = new Counter($ ?? 0);"),
        ("= 5", ": { a: 1; [key: string]: any } = { a: 1 }", "", "Item.value: expected", "$ = { a: 1, b: 2 };"),
        ("= new Counter(5)", "= 0", "", "got a Counter", "$ = await $.get();"),
        (
            "= new Counter(5)",
            "= new Counter(0, { min: 0 })",
            "$.add(1);",
            "got other bounds",
            "$ = new Counter(5, { min: 0 });",
        ),
        (
            "= new PersistentList<1>()",
            "= new PersistentMap<1, 1>()",
            "",
            "got a PersistentList",
            "$ = new PersistentMap();",
        ),
    ] {
        let (mut cluster, item) = store_item(&format!("value {stored};"));
        let format_source = |steps: &str| {
            let members = format!("value {declared}; async convertAndFail() {{ {step} throw new Error(); }}");
            format_version(2, &members, steps).replace('$', "this.value")
        };
        cluster.deploy(&format_source(wrong_step));
        cluster.expect_invalid_upgrade(item, mismatch);
        cluster.deploy_hotfix(&format_source("await tryCall(getRef(this)).convertAndFail();"));
        cluster.expect_invalid_upgrade(item, "Item.value does not have the type");
        cluster.deploy_hotfix(&format_source(step));
        cluster.harness.finish_backfill().unwrap();
    }
}

#[test]
fn a_new_field_must_match_its_declaration() {
    let (mut cluster, item) = store_item("");
    cluster.deploy(&format_version(2, "fee = 0;", "this.fee = this.missing;"));
    cluster.expect_invalid_upgrade(item, "Item.fee: expected number");
}

#[test]
fn a_new_field_can_have_any_value_that_a_constructor_gives_it() {
    for declaration in [
        "totals = {} as { sum: number };",
        "entries: PersistentMap<string, number> | null = null;",
        "terms: { days: number } = JSON.parse('{\"days\": 1, \"undeclared\": 2}');",
        "count: any = new Counter(0);",
        "note?: string = undefined;",
    ] {
        let (mut cluster, _) = store_item("");
        assert_eq!(cluster.check_deploy(&format_item(declaration)).unwrap().len(), 1, "{declaration}");
    }
}

#[test]
fn a_migration_can_destroy_an_object_that_it_cannot_convert() {
    let (mut cluster, item) = store_item("price = 5; note = '';");
    cluster.deploy(&format_version(2, "price = '';", "destroy(this);"));
    cluster.harness.finish_backfill().unwrap();
    assert!(cluster.harness.list_source_objects().is_empty());
    expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::ObjectDestroyed, "");
}

#[test]
fn a_collection_that_starts_or_ends_with_an_unconverted_entry_is_not_upgraded() {
    for (stored_type, fill, declared_type, union_type) in [
        ("Map<string, string>", "$.set('a', '1')", "Map<string, number>", "Map<string, string | number>"),
        ("Map<string | number, 1>", "$.set(1, 1); $.set('2', 1)", "Map<number, 1>", "Map<string | number, 1>"),
        ("List<string>", "await $.append('1')", "List<number>", "List<string | number>"),
    ] {
        let members = format!("entries = new Persistent{stored_type}(); async fill() {{ {fill}; }}");
        let (mut cluster, item) = store_item(&members.replace('$', "this.entries"));
        cluster.harness.call_on(item, "fill", &[]).unwrap();
        let format_source =
            |collection_type| format_version(2, &format!("entries = new Persistent{collection_type}();"), "");
        cluster.deploy(&format_source(declared_type));
        cluster.expect_invalid_upgrade(item, "declare a union");
        cluster.deploy_hotfix(&format_source(union_type));
        cluster.harness.finish_backfill().unwrap();
    }
}

#[test]
fn an_unconverted_entry_is_never_read_even_after_later_deploys() {
    for (name, step) in [("prices", ""), ("costs", "this.costs = this.prices; delete this.prices;")] {
        let (mut cluster, item) = store_item(
            "prices = new PersistentMap<number, number | string>();
             constructor() { super(); [5, '6', 7].forEach((price, key) => this.prices.set(key, price)); }",
        );
        let members = format!(
            "{name} = new PersistentMap<number, number>(); get(key: number) {{ return this.{name}.get(key); }}"
        );
        for source in [format_version(2, &members, step), format_version(3, &members, "")] {
            cluster.deploy(&source);
            expect_json(cluster.harness.call_on(item, "get", &[0.0.into()]), "5");
            let result = cluster.harness.call_on(item, "get", &[1.0.into()]);
            expect_failure(result, ErrorCode::InvalidValue, &format!("Item.{name}[1] is no entry"));
        }
    }
}

#[test]
fn a_removed_collection_is_not_read_as_the_unchanged_field_that_it_replaces() {
    let members = "grants = new PersistentMap<number, number>(); get() { return this.grants.get(1); }";
    let (mut cluster, item) = store_item(&format!(
        "{members} notes = new PersistentMap<number, string>(); constructor() {{ super(); this.notes.set(1, ''); }}"
    ));
    cluster.deploy(&format_version(2, members, "const { notes } = this; delete this.notes; this.grants = notes;"));
    expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "declare a union");
}

#[test]
fn a_property_that_moves_to_another_path_must_lose_its_value() {
    let layouts = [
        "a: { sold?: true; b: { n?: 1 } } = { sold: true, b: {} }; c: { n?: 1 } = {};",
        "a: { b: { n?: 1 } } = { b: {} }; c: { n?: 1 } = {}; sold = true;",
        "a: { b: { n?: 1 } } = { b: {} }; c: { n?: 1; sold?: true } = { sold: true };",
        "a: { b: { n?: 1; sold?: true } } = { b: { sold: true } }; c: { n?: 1 } = {};",
    ];
    for old_members in layouts {
        for new_members in layouts.into_iter().filter(|&other| other != old_members) {
            let (mut cluster, item) = store_item(old_members);
            cluster.expect_refusal(&format_item(new_members), "add version 2 to Item.migrations");
            cluster.deploy(&format_version(2, new_members, ""));
            cluster.expect_invalid_upgrade(item, "sold");
        }
    }
}

#[test]
fn a_deleted_field_stays_deleted_while_its_class_declares_it() {
    let members = "credit?: number = 100; redeem() { delete this.credit; } get() { return this.credit ?? 0; }";
    let (mut cluster, item) = store_item(members);
    cluster.harness.call_on(item, "redeem", &[]).unwrap();
    for (version, members) in (2..).zip([members, &members.replace(" = 100", ""), members]) {
        cluster.deploy(&format_version(version, members, ""));
        expect_json(cluster.harness.call_on(item, "get", &[]), "0");
    }
}

#[test]
fn converted_entries_are_read() {
    let (mut cluster, item) = store_item("m = new PersistentMap<string, string>(); fill() { this.m.set('1', '5'); }");
    cluster.harness.call_on(item, "fill", &[]).unwrap();
    cluster.deploy(&format_item(
        "m = new PersistentMap<number, number>(); get() { return this.m.scan(); }
         static migrations = { async 2() { for (const [key, value] of await this.m.scan()) { this.m.delete(key); this.m.set(+key, +value); } } };",
    ));
    expect_json(cluster.harness.call_on(item, "get", &[]), "[[1, 5]]");
}
