//! Deploys that declare a name which stored objects had without a declaration, or before a removal.

use vatline_model::{ErrorCode, Reference};

use crate::{cluster::*, harness::*};

#[track_caller]
fn expect_failed_check(cluster: &mut Cluster, classes: &str, expected: &str) {
    let result = cluster.check_deploy(classes);
    assert!(result.as_ref().is_err_and(|failure| failure.message.contains(expected)), "{classes}\ngave {result:?}");
}

fn store_value(members: &str, statements: &str) -> (Cluster, Reference) {
    let (mut cluster, item) = store_item(&format!("{members} store() {{ {statements} }}"));
    cluster.harness.call_on(item, "store", &[]).unwrap();
    (cluster, item)
}

#[test]
fn a_new_optional_property_does_not_get_a_value_that_a_caller_has_stored() {
    for (field, statements, deletion) in [
        ("a?: Profile;", "this.a = VALUE;", "delete this.a.isVerified;"),
        (
            "a: { all: (Profile | { id: number; isVerified: boolean })[] } = { all: [] };",
            "this.a.all.push(VALUE);",
            "delete this.a.all[0].isVerified;",
        ),
        (
            "a = new PersistentMap<number, Profile>();",
            "[{ name: '' }, VALUE, { name: '' }].forEach((value, key) => this.a.set(key, value));",
            "this.a.set(1, { name: '', isVerified: false });",
        ),
    ] {
        let [old, new] =
            ["", "isVerified?: boolean"].map(|added| field.replace("Profile", &format!("{{ name: string; {added} }}")));
        let (mut cluster, _) = store_value(&old, &statements.replace("VALUE", "{ name: 'a', other: 1 }"));
        cluster.check_deploy(&format_item(&new)).unwrap();

        let (mut cluster, _) = store_value(&old, &statements.replace("VALUE", "{ name: 'a', isVerified: true }"));
        expect_failed_check(&mut cluster, &format_item(&new), "`--accept-change Item.a`");
        expect_failed_check(&mut cluster, &format_version(2, &new, ""), "Item.a gains a property");
        cluster.check_deploy(&format_version(2, &new, deletion)).unwrap();
        cluster.accepted_changes = vec!["Item.a".into()];
        cluster.check_deploy(&format_item(&new)).unwrap();
        expect_failed_check(
            &mut cluster,
            &format_item(&new.replace("isVerified?: boolean", "isVerified?: number")),
            "Item.a",
        );
    }
}

#[test]
fn a_migration_can_assign_a_new_optional_property_beside_a_value_of_another_type() {
    let (mut cluster, item) = store_value("a = { b: 1 };", "this.a.b = 'cast';");
    cluster.deploy(&format_version(2, "a: { b: number; c?: number } = { b: 1 };", "this.a.c = 2;"));
    cluster.expect_fields(item, r#"{"a": {"b": "cast", "c": 2}}"#);
}

#[test]
fn a_converted_value_does_not_keep_what_a_caller_has_stored_under_a_new_name() {
    let (mut cluster, _) = store_value("a = { cents: 1 };", "this.a = { cents: 1, isVerified: true };");
    let (members, step) =
        ("a: { cents: bigint; isVerified?: boolean } = { cents: 1n };", "this.a.cents = BigInt(this.a.cents);");
    expect_failed_check(&mut cluster, &format_version(2, members, step), "Item.a gains a property");
    cluster.check_deploy(&format_version(2, members, &format!("{step} delete this.a.isVerified;"))).unwrap();
    cluster.accepted_changes = vec!["Item.a".into()];
    cluster.check_deploy(&format_version(2, members, step)).unwrap();
}

#[test]
fn an_unrelated_step_does_not_confirm_a_returning_property() {
    let members = "a: { b: number; credit?: number } = { b: 1 }; c = 0;";
    let (mut cluster, _) = store_item(members);
    cluster.deploy(&format_version(2, "a = { b: 1 }; c = 0;", ""));
    cluster.harness.finish_backfill().unwrap();
    expect_failed_check(&mut cluster, &format_version(3, members, "this.c++;"), "`--accept-change Item.a`");
    cluster.check_deploy(&format_version(3, members, "this.a.credit = 0;")).unwrap();
}

#[test]
fn a_new_optional_field_does_not_get_an_undeclared_value() {
    let (mut cluster, item) = store_value("", "Object.assign(this, { credit: 99 });");
    expect_failed_check(
        &mut cluster,
        &format_item("credit?: number;"),
        "Item.credit is new, but the object has a stored value",
    );
    cluster.deploy(&format_version(2, "credit?: number;", "this.credit = this.credit;"));
    cluster.expect_fields(item, r#"{"credit": 99}"#);
}

#[test]
fn an_undeclared_field_precedes_a_newer_member_until_it_is_deleted() {
    let (mut cluster, item) = store_value("", "Object.assign(this, { limit: 5, check: 6 });");
    let other_item = cluster.create_item();
    let members =
        "get limit() { return 1000; } check() {} get() { return [this.limit, typeof this.check, this.limit]; }";
    for _ in 0..2 {
        cluster.deploy(&format_item(members));
        expect_json(cluster.harness.call_on(item, "get", &[]), r#"[5, "number", 5]"#);
        expect_json(cluster.harness.call_on(other_item, "get", &[]), r#"[1000, "function", 1000]"#);
        cluster.expect_fields(item, r#"{"check": 6, "limit": 5}"#);
        cluster.expect_fields(other_item, "{}");
    }
    cluster.deploy(&format_version(2, members, "delete this.limit; delete this.check;"));
    expect_json(cluster.harness.call_on(item, "get", &[]), r#"[1000, "function", 1000]"#);
}

#[test]
fn an_undeclared_field_that_is_undefined_hides_no_member() {
    let (mut cluster, item) = store_value("", "Object.assign(this, { limit: undefined, check: undefined, note: 5 });");
    cluster.deploy(&format_item(
        "get limit() { return 1000; } check() { return 2; } note() {}
         get() { return [this.limit, this.check(), Object.keys(this)]; }
         clear() { Object.assign(this, { note: undefined }); return typeof this.note; }
         getType() { return typeof this.note; }",
    ));
    expect_json(cluster.harness.call_on(item, "get", &[]), r#"[1000, 2, ["note"]]"#);
    for method in ["clear", "getType"] {
        expect_json(cluster.harness.call_on(item, method, &[]), r#""function""#);
    }
}

#[test]
fn a_removed_field_or_property_returns_only_with_a_confirmation() {
    for (members, reduced_members, step, path) in [
        ("credit = { sum: 100 };", "", "delete this.credit;", "Item.credit"),
        ("a: { b: number; credit?: number } = { b: 1 };", "a = { b: 1 };", "", "Item.a.credit"),
    ] {
        let (mut cluster, _) = store_item(members);
        cluster.deploy(&format_version(2, reduced_members, step));
        cluster.deploy(&format_version(2, reduced_members, ""));
        cluster.expect_refusal(&format_version(2, members, ""), &format!("`--accept-change {path}`"));
        cluster.accepted_changes = vec![path.into()];
        cluster.deploy(&format_version(2, members, ""));
        cluster.accepted_changes.clear();
        cluster.deploy(&format_version(2, members, ""));
    }
}

#[test]
fn a_removal_is_forgotten_without_objects_and_undone_by_a_revert() {
    let mut cluster = Cluster::new(&format_item("credit = 100;"));
    cluster.deploy(&format_item(""));
    cluster.deploy(&format_item("credit = 100;"));
    cluster.create_item();
    cluster.deploy(&format_version(2, "", "delete this.credit;"));
    cluster.deploy_revert(&format_version(3, "credit = 100;", "this.credit = 0;"));
}

#[test]
fn a_migration_must_restore_a_returning_field_or_be_confirmed() {
    for is_revert in [false, true] {
        let (mut cluster, item) = store_item("credit = 100;");
        cluster.create_item();
        cluster.deploy(&format_version(2, "", "delete this.credit;"));
        cluster.expect_fields(item, "{}");
        let source = format_version(3, "credit = 100;", "");
        if is_revert {
            cluster.deploy_revert(&source)
        } else {
            cluster.deploy(&source)
        }
        cluster.expect_invalid_upgrade(item, "`--accept-change Item.credit`");
        cluster.deploy_hotfix(&source);
        cluster.expect_invalid_upgrade(item, "`--accept-change Item.credit`");
        if is_revert {
            cluster.deploy_hotfix(&format_version(3, "credit = 100;", "this.credit = 100;"));
        } else {
            cluster.accepted_changes = vec!["Item.credit".into()];
            cluster.deploy_hotfix(&source);
        }
        cluster.expect_fields(item, r#"{"credit": 100}"#);
    }
}

#[test]
fn the_value_of_a_removed_enum_member_is_reused_only_with_a_confirmation() {
    let format_source = |declaration: &str| format!("{declaration} {}", format_item("flags = 2;"));
    for (reduced, reusing, name) in [
        ("enum Flag { Read = 1 }", "enum Flag { Read = 1, Admin = 2 }", "Flag"),
        ("enum Right { Read = 1 }", "enum Right { Read = 1, Admin }", "Right"),
        ("", "enum Flag { Read = 1, Admin = 2 }", "Flag"),
    ] {
        let mut cluster = Cluster::new(&format_source("enum Flag { Read = 1, Comment = 2 }"));
        (0..2).for_each(|_| cluster.deploy(&format_source(reduced)));
        cluster.plan_deploy(&format_source(&reusing.replace("Admin", "Comment"))).unwrap();
        cluster.plan_deploy(&format_source(&format!("{reduced} enum Other {{ A = 2 }}"))).unwrap();
        cluster.expect_refusal(&format_source(reusing), &format!("`--accept-change {name}`"));
        cluster.accepted_changes = vec![name.into()];
        cluster.deploy(&format_source(reusing));
        cluster.accepted_changes.clear();
        cluster.deploy(&format_source(reusing));
    }
}

#[test]
fn a_constant_counts_as_an_enum_in_the_members_that_a_type_names() {
    let format_source =
        |values| format!("const S = {{ {values} }} as const; {}", format_item("a?: typeof S.A | typeof S.B;"));
    let mut cluster = Cluster::new(&format_source("A: 0, B: 1, limit: 5"));
    cluster.deploy(&format_source("A: 0, B: 1, limit: 6"));
    cluster.expect_refusal(&format_source("A: 1, B: 0, limit: 6"), "`--accept-change S`");
}

#[test]
fn a_retyped_collection_refuses_to_read_and_to_write_an_entry_with_a_removed_property() {
    let members = "a = new PersistentMap<number, { price: number; rebate?: number }>(); get() { return this.a.get(1); }
        set(name: string) { this.a.set(1, { price: 1, [name]: 2 }); }";
    let (mut cluster, item) =
        store_value(members, "[{}, { rebate: 4 }, {}].forEach((line, key) => this.a.set(key, { price: 9, ...line }));");
    (0..2).for_each(|_| cluster.deploy(&format_version(2, &members.replace("rebate", "discount"), "")));
    expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "value.rebate is not declared");
    expect_failure(cluster.harness.call_on(item, "set", &["rebate".into()]), ErrorCode::InvalidValue, "value.rebate");
    cluster.harness.call_on(item, "set", &["other".into()]).unwrap();
    expect_json(cluster.harness.call_on(item, "get", &[]), r#"{"price": 1, "other": 2}"#);
}

#[test]
fn a_retyped_collection_reads_each_entry_that_it_has_stored() {
    let (mut cluster, item) = store_item("a = new PersistentList<boolean>();");
    let format_source = |classes: &str, creation: &str| {
        let members = format!(
            "a = new PersistentList<Flag | Ref<Part>>(); flags: Flag = Flag.Read | Flag.Write; add(flags: number) {{ this.a.append(flags); }}
             async count() {{ return (await this.a.slice()).length; }} async link() {{ {creation} }}"
        );
        format!(
            "enum Flag {{ Read = 1, Write = 2 }} class Part extends Persistent {{ end() {{ destroy(this); }} }} {classes} {}",
            format_version(2, &members, "")
        )
    };
    cluster.deploy(&format_source(
        "class Wheel extends Part {}",
        "const part = await create(Wheel, []); this.a.append(part); await part.end();",
    ));
    cluster.harness.call_on(item, "add", &[3.into()]).unwrap();
    expect_failure(cluster.harness.call_on(item, "add", &[4.into()]), ErrorCode::InvalidValue, "is no entry of");
    expect_failure(cluster.harness.call_on(item, "add", &[4.into()]), ErrorCode::InvalidValue, "store only");
    cluster.harness.call_on(item, "link", &[]).unwrap();
    cluster.deploy(&format_source("", ""));
    expect_json(cluster.harness.call_on(item, "count", &[]), "2");
}

#[test]
fn a_removed_property_is_refused_only_in_the_object_types_that_lost_it() {
    // `NAME` is renamed. The first value has it where it was declared, and the second elsewhere.
    for (entry, stale_value, valid_value) in [
        ("{ NAME?: string; author: { id: 1 } }", "{ name: '', author: { id: 1 } }", "{ author: { id: 1, name: '' } }"),
        ("{ tags: { id: 1; NAME?: string }[] }", "{ tags: [{ id: 1, name: '' }] }", "{ tags: [{ id: 1 }], name: '' }"),
        (
            "Record<string, { id: 1; NAME?: string }> | { key: 1 }[]",
            "{ a: { id: 1, name: '' } }",
            "{ name: { id: 1 } }",
        ),
        ("{ kind: 'a'; NAME?: string } | { kind: 'b' }", "{ kind: 'a', name: '' }", "{ kind: 'b', name: '' }"),
        ("{ id: 1; NAME?: string } | { id: 1 } | { key: 1 }[]", "{ id: 1, name: '' }", "{ id: 1, other: '' }"),
        ("{ id: 1; NAME?: string } | { key: 1 }", "{ id: 1, name: '' }", "{ key: 1, id: 2, name: '' }"),
        ("Tree", "{ next: { next: { name: '' } } }", "{ next: { owner: { id: 1, name: '' } } }"),
    ] {
        let format_source = |version, name, added| {
            let members = format!(
                "a = new PersistentList<{entry}>(); addStale() {{ this.a.append({stale_value}); }}
                 addValid() {{ this.a.append({valid_value}); }}"
            );
            let tree = "interface Tree { NAME?: string; next?: Tree; owner?: { id: 1 } }";
            let source = format!("{tree} {}", format_version(version, &members, ""));
            source.replace("NAME", &format!("{added} {name}"))
        };
        let mut cluster = Cluster::new(&format_source(2, "name", ""));
        let item = cluster.create_item();
        for added in ["", "", "note?: string;"] {
            cluster.deploy(&format_source(3, "title", added));
            expect_failure(cluster.harness.call_on(item, "addStale", &[]), ErrorCode::InvalidValue, "is no entry of");
            assert_eq!(cluster.harness.call_on(item, "addValid", &[]).err(), None, "{entry}");
        }
    }
}

#[test]
fn combined_enum_flags_do_not_hide_an_undeclared_property() {
    let format_source = |added| {
        let members = format!(
            "a: {{ flags: Flag; {added} }} | null = null; store() {{ this.a = {{ flags: Flag.Read | Flag.Write, quota: 'all' }}; }}"
        );
        format!("enum Flag {{ Read = 1, Write = 2 }} {}", format_item(&members))
    };
    let mut cluster = Cluster::new(&format_source(""));
    let item = cluster.create_item();
    cluster.harness.call_on(item, "store", &[]).unwrap();
    cluster.check_deploy(&format_source("limit?: number")).unwrap();
    expect_failed_check(&mut cluster, &format_source("quota?: number"), "Item.a gains a property");
}

#[test]
fn a_new_optional_property_of_a_task_input_does_not_get_an_undeclared_value() {
    let format_source = |added| {
        let members = format!(
            "async store() {{ await (await create(TaskQueue<{{ a: number; {added} }}, string>, [])).enqueueTask({{ a: 5, d: 'x' }}); }}"
        );
        format!("import {{ TaskQueue }} from 'vatline/tasks'; {}", format_item(&members))
    };
    let mut cluster = Cluster::new(&format_source(""));
    let item = cluster.create_item();
    cluster.harness.call_on(item, "store", &[]).unwrap();
    cluster.check_deploy(&format_source("e?: number")).unwrap();
    expect_failed_check(&mut cluster, &format_source("d?: number"), "`--accept-change TaskQueue.tasks`");
    cluster.accepted_changes = vec!["TaskQueue.tasks".into()];
    cluster.check_deploy(&format_source("d?: string")).unwrap();
    expect_failed_check(&mut cluster, &format_source("d?: number"), "is no entry of");
}

#[test]
fn a_removed_name_can_be_declared_in_another_property() {
    let format_source = |address: &str, employer: &str| {
        let members =
            format!("user?: {{ address: {{ id: number; {address} }}; employer: {{ id: number; {employer} }} }};");
        format_version(if address.is_empty() || !employer.is_empty() { 2 } else { 1 }, &members, "")
    };
    let mut cluster = Cluster::new(&format_source("city?: string", ""));
    cluster.create_item();
    cluster.deploy(&format_source("", ""));
    cluster.deploy(&format_source("", "city?: string"));
    let source = format_source("city?: string", "city?: string");
    cluster.expect_refusal(&source, "`--accept-change Item.user.address.city`");
    cluster.accepted_changes = vec!["Item.user.address.city".into()];
    cluster.deploy(&source);
}
