//! A deploy that relies on a migration is refused, or its objects abort, unless the migration does that work.

use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*};

#[test]
fn a_step_whose_condition_excludes_the_object_aborts_until_it_is_corrected() {
    let step = "{ this.isSold = this.sold; delete this.sold; }";
    let format_source = |body: &str| {
        let members = format!("static version = 3; isSold = false; migrate(from: number) {{ {body} }}");
        format!("const SECOND = 2; {}", format_item(&members.replace('$', step)))
    };
    for (stored_version, body) in [
        (1, "if (from === 2) $"),
        (1, "switch (from) { case 1: break; case 2: $ }"),
        (1, "if (from < 2) return; $"),
        (1, "if (from < 2) {} else $"),
        (2, "if (from >= 2) return; $"),
        (2, "if (from < 2 && 'sold' in this) $"),
        (2, "if (from < SECOND) $"),
        (2, "((version) => { if (version < 2) $ })(from);"),
    ] {
        let (mut cluster, item) = store_item(&format!("static version = {stored_version}; sold = true;"));
        cluster.deploy(&format_source(body));
        expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::InvalidValue, "has not used Item.sold");
        cluster.deploy(&format_source("if (from !== 3) $"));
        cluster.expect_fields(item, r#"{"isSold": true}"#);
    }
}

#[test]
fn a_step_can_depend_on_the_stored_values() {
    let (mut cluster, item) = store_item("price = 5; note = '';");
    cluster.deploy(&format_item(
        "static version = 2; price = 5; fee = 0; migrate(from: number) { if (from < 2) { if (this.price > 9) this.fee = 1; } }",
    ));
    cluster.expect_fields(item, r#"{"price": 5, "fee": 0, "note": ""}"#);
}

#[test]
fn a_rename_is_recognized_across_versions() {
    let (mut cluster, item) = store_item("sold = true;");
    cluster.deploy(&format_item("static version = 2; migrate() {}"));
    cluster.expect_fields(item, r#"{"sold": true}"#);
    let renamed = format_item("static version = 2; isSold = false; migrate() {}");
    cluster.expect_refusal(&renamed, "removes Item.sold and adds Item.isSold");
    let converted = "static version = 3; isSold = false; migrate() { this.isSold = this.sold; }";
    cluster.deploy(&format_item(converted));
    cluster.expect_fields(item, r#"{"isSold": true, "sold": true}"#);
    cluster.deploy(&format_item(&format!("{converted} fee = 0;")));
}

#[test]
fn a_property_that_moves_to_another_path_needs_a_migration() {
    let layouts = [
        "a: { title?: string; sold?: true; b: {} } = { b: {} }; c: { title?: string } = {};",
        "a: { title?: string; b: {} } = { b: {} }; c: { title?: string } = {}; sold = false;",
        "a: { title?: string; b: {} } = { b: {} }; c: { title?: string; sold?: true } = {};",
        "a: { title?: string; b: { n?: 1; sold?: true } } = { b: {} }; c: { title?: string } = {};",
    ]
    .map(|layout| layout.replacen("b: {} } =", "b: { n?: 1 } } =", 1));
    for old_members in &layouts {
        for new_members in layouts.iter().filter(|other| *other != old_members) {
            let mut cluster = store_item(old_members).0;
            cluster.expect_refusal(&format_item(new_members), "sold, which loses a renamed value");
            cluster.deploy(&format_item(&format!(
                "static version = 2; {new_members} migrate() {{ this.c.sold = this.a.sold; }}"
            )));
        }
    }
}

#[test]
fn an_entry_that_no_migration_has_converted_is_not_read() {
    for (old_field, write, new_field, union_field, read) in [
        ("Map<string, string>", "set('a', '1')", "Map<string, number>", "Map<string, string | number>", "get('a')"),
        ("Map<string, 1>", "set('1', 1)", "Map<number, 1>", "Map<string | number, 1>", "has(1)"),
        ("List<string>", "append('1')", "List<number>", "List<string | number>", "slice()"),
    ] {
        let (mut cluster, item) = store_item(&format!(
            "entries = new Persistent{old_field}(); async fill() {{ await this.entries.{write}; }}"
        ));
        cluster.harness.call_on(item, "fill", &[]).unwrap();
        let format_source = |field| {
            format_item(&format!(
                "static version = 2; entries = new Persistent{field}(); migrate() {{ this.entries; }}
                 get() {{ return this.entries.{read}; }}"
            ))
        };
        cluster.deploy(&format_source(new_field));
        expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "declare a union");
        cluster.deploy(&format_source(union_field));
        cluster.harness.call_on(item, "get", &[]).unwrap();
    }
}

#[test]
fn converted_entries_are_read() {
    let (mut cluster, item) = store_item("m = new PersistentMap<string, string>(); fill() { this.m.set('1', '5'); }");
    cluster.harness.call_on(item, "fill", &[]).unwrap();
    cluster.deploy(&format_item(
        "static version = 2; m = new PersistentMap<number, number>(); get() { return this.m.scan(); }
         async migrate() { for (const [key, value] of await this.m.scan()) { this.m.delete(key); this.m.set(+key, +value); } }",
    ));
    expect_json(cluster.harness.call_on(item, "get", &[]), "[[1, 5]]");
}
