//! Each object passes each migration once, on the values that it has stored.

use vatline_bundle::Bundle;
use vatline_model::{ErrorCode, InvocationKind};

use crate::{cluster::*, harness::*};

const TO_CENTS: &str = "migrate(from: number) { if (from < 2) this.price *= 100; }";
const TO_MILLS: &str = "migrate(from: number) { if (from < 2) this.price *= 100; if (from < 3) this.price *= 10; }";

fn format_version(version: u32, members: &str) -> String {
    format!("static version = {version}; {members}")
}

fn format_hierarchy(base_members: &str, item_members: &str) -> String {
    format!(
        "class Base extends Persistent {{ price = 5; read() {{ return {{ ...this }}; }} {base_members} }}
         class Item extends Base {{ {item_members} }}"
    )
}

fn format_merged_item(version: u32, migrate: &str) -> String {
    format_item(&format_version(version, &format!("price = 5; {migrate}")))
}

#[test]
fn a_raised_version_is_no_rollback() {
    let (mut cluster, old_item) = store_item("price = 5;");
    cluster.deploy(&format_merged_item(2, "unit = ''; migrate() { this.price *= 100; this.unit = 'cent'; }"));
    let third = format_merged_item(3, "double() { this.price *= 2; }");
    cluster.expect_refusal(&third, "removes the migration of Item to version 2");
    cluster.expect_fields(old_item, r#"{"price": 500, "unit": "cent"}"#);
    cluster.deploy(&third);
    cluster.harness.call_on(old_item, "double", &[]).unwrap();
    let new_item = cluster.create_item();
    cluster.deploy(&format_merged_item(4, &TO_MILLS.replace("< 3", "< 4")));
    cluster.expect_fields(new_item, r#"{"price": 50}"#);
}

#[test]
fn a_migration_that_moves_within_a_hierarchy_runs_once() {
    let (version, both) = (&format_version(2, ""), &format_version(2, TO_CENTS));
    let delegating = &format_version(2, "migrate(from: number) { super.migrate(from); }");
    for (migrating, refactored) in [
        (format_hierarchy(both, ""), format_merged_item(2, TO_CENTS)),
        (format_hierarchy(both, ""), format_hierarchy(version, TO_CENTS)),
        (format_hierarchy(both, ""), format_hierarchy(version, both)),
        (format_hierarchy(TO_CENTS, version), format_hierarchy(both, version)),
        (format_hierarchy(TO_CENTS, delegating), format_hierarchy(both, delegating)),
        (format_hierarchy("", both), format_hierarchy(both, "")),
    ] {
        let mut cluster = Cluster::new(&format_hierarchy("", ""));
        let items = [(); 3].map(|()| cluster.create_item());
        cluster.deploy(&migrating);
        cluster.expect_fields(items[0], r#"{"price": 500}"#);
        cluster.deploy(&refactored);
        items[..2].iter().for_each(|&item| cluster.expect_fields(item, r#"{"price": 500}"#));
        cluster.deploy(&refactored.replace(TO_CENTS, TO_MILLS).replace("version = 2", "version = 3"));
        items.iter().for_each(|&item| cluster.expect_fields(item, r#"{"price": 5000}"#));
    }
}

#[test]
fn a_migration_that_moves_in_two_deploys_runs_once() {
    let (version, both) = (&format_version(2, ""), &format_version(2, TO_CENTS));
    for (without_migration, moved, expected) in [
        (format_merged_item(2, ""), format_merged_item(3, TO_MILLS), r#"{"price": 50}"#),
        (format_hierarchy(version, ""), format_hierarchy(version, &format_version(3, TO_CENTS)), r#"{"price": 5}"#),
    ] {
        let mut cluster = Cluster::new(&format_hierarchy(both, ""));
        let item = cluster.create_item();
        cluster.deploy(&without_migration);
        cluster.expect_refusal(&moved.replace("version = 3", "version = 2"), "set `static version = 3` in Item");
        cluster.deploy(&moved);
        cluster.expect_fields(item, expected);
    }
}

#[test]
fn a_removed_step_that_returns_in_another_class_with_other_text_runs_once() {
    let mut cluster = Cluster::new(&format_hierarchy("", ""));
    let item = cluster.create_item();
    cluster.deploy(&format_hierarchy(&format_version(2, TO_CENTS), ""));
    cluster.expect_fields(item, r#"{"price": 500}"#);
    let (base, step) =
        (format_version(2, ""), "migrate(from: number) { if (from < 2) this.price = 100 * this.price; }");
    cluster.deploy(&format_hierarchy(&base, ""));
    cluster.expect_refusal(&format_hierarchy(&base, &format_version(2, step)), "set `static version = 3` in Item");
    cluster.deploy(&format_hierarchy(&base, &format_version(3, step)));
    cluster.expect_fields(item, r#"{"price": 500}"#);
}

#[test]
fn a_migration_that_changes_as_it_moves_needs_a_higher_version() {
    let mut cluster = Cluster::new(&format_hierarchy(&format_version(2, TO_CENTS), ""));
    let item = cluster.create_item();
    cluster
        .expect_refusal(&format_merged_item(2, "migrate() { this.price *= 10; }"), "set `static version = 3` in Item");
    cluster.deploy(&format_merged_item(3, TO_MILLS));
    cluster.expect_fields(item, r#"{"price": 50}"#);
}

#[test]
fn a_step_cannot_move_to_a_class_with_versions_of_its_own() {
    let mut cluster = Cluster::new(&format_hierarchy(&format_version(3, TO_MILLS), &format_version(2, "")));
    let item = cluster.create_item();
    let base = format_version(3, "");
    cluster.expect_refusal(&format_hierarchy(&base, &format_version(3, TO_MILLS)), "in a deploy of its own");
    cluster.deploy(&format_hierarchy(&base, &format_version(2, "")));
    cluster.deploy(&format_hierarchy(&base, &format_version(3, "migrate() { this.price += 1; }")));
    cluster.expect_fields(item, r#"{"price": 6}"#);
}

#[test]
fn a_step_that_only_the_version_of_a_subclass_would_run_is_refused() {
    let mut cluster = Cluster::new(&format_hierarchy(&format_version(2, TO_CENTS), ""));
    let item = cluster.create_item();
    let source = format_hierarchy(&format_version(2, TO_MILLS), &format_version(3, ""));
    cluster.expect_refusal(&source, "set `static version = 3` in Base");
    cluster.deploy(&source.replace("version = 2", "version = 3"));
    cluster.expect_fields(item, r#"{"price": 50}"#);
}

#[test]
fn a_class_that_stops_declaring_its_version_keeps_it() {
    let (version, both) = (&format_version(2, ""), &format_version(2, TO_CENTS));
    let mut cluster = Cluster::new(&format_hierarchy("", both));
    let item = cluster.create_item();
    cluster.deploy(&format_hierarchy(version, ""));
    let format_source =
        |item_version| format_hierarchy(version, &format_version(item_version, "migrate() { this.price++; }"));
    cluster.expect_refusal(&format_source(2), "Item.migrate is new");
    cluster.deploy(&format_source(3));
    cluster.expect_fields(item, r#"{"price": 6}"#);
}

const DELEGATING: &str = "static version = 3; async migrate(from: number) { if (from < 3) await super.migrate(1); }";

#[test]
fn a_pending_migration_of_format_1_runs_as_in_that_format() {
    let (base, raise) = (&format_version(2, TO_CENTS), "migrate() { this.price += 1; }");
    for (first, second, expected) in [
        (format_hierarchy("", &format_version(2, "")), format_hierarchy(base, DELEGATING), 500),
        (format_hierarchy(base, &format_version(1, "")), format_hierarchy(base, &format_version(2, raise)), 6),
        (format_hierarchy(base, ""), format_hierarchy(&format_version(2, TO_MILLS), &format_version(3, "")), 50),
        (format_hierarchy("", ""), format_hierarchy(base, raise), 6),
    ] {
        let expected = format!(r#"{{"price": {expected}}}"#);
        let mut cluster = Cluster::without_history(&first);
        let items = [(); 2].map(|()| cluster.create_item());
        cluster.deploy_without_history(&second);
        cluster.expect_fields(items[0], &expected);
        cluster.deploy(&second);
        items.iter().for_each(|&item| cluster.expect_fields(item, &expected));
    }
}

#[test]
fn a_deploy_keeps_the_pending_migrations_of_format_1() {
    let mut cluster = Cluster::without_history(&format_hierarchy("", &format_version(2, "")));
    let item = cluster.create_item();
    let source = format_hierarchy(&format_version(2, TO_CENTS), DELEGATING);
    cluster.deploy_without_history(&source);
    let raised_base = format_hierarchy(&format_version(3, TO_MILLS), DELEGATING);
    for changed in [&source.replace("await super.migrate(1)", ""), &raised_base] {
        cluster.expect_refusal(changed, "release 0.1.0");
    }

    // The compiler of release 0.2.0 removed the call.
    let mut application = cluster.plan_deploy(&source).unwrap().application;
    let mut bundle = Bundle::decode(&application.bundle).unwrap();
    bundle.modules[0].code = bundle.modules[0].code.replace("this[\"#migrates base classes\"]", "false");
    application.bundle = bundle.encode();
    cluster.install_application(application);
    expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::MethodNotAllowed, "deploy the source again");

    cluster.deploy(&source);
    cluster.expect_fields(item, r#"{"price": 500}"#);
    cluster.deploy(&raised_base);
    cluster.expect_fields(item, r#"{"price": 5000}"#);
}

#[test]
fn a_migration_sees_the_stored_field_that_a_member_replaces() {
    let accessors = "get balance() { return this.#cents; } set balance(value: number) { this.#cents = value; }";
    for (member, read, migration) in [
        (accessors, "this.balance", "this.#cents = this.balance; delete this.balance;"),
        (accessors, "this.balance", "const old = this.balance; delete this.balance; this.balance += old;"),
        ("balance() { return this.#cents; }", "this.balance()", "this.#cents = this.balance; delete this.balance;"),
    ] {
        let format_source = |migration| {
            format_item(&format_version(
                2,
                &format!("#cents = 0; {member} get() {{ return {read}; }} migrate() {{ {migration} }}"),
            ))
        };
        let (mut cluster, item) = store_item("balance = 500;");
        for ambiguous in ["this.#cents = this.balance;", "this.balance = this.balance;"] {
            cluster.deploy(&format_source(ambiguous));
            expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "delete the field in");
        }
        cluster.deploy(&format_source(migration));
        expect_json(cluster.harness.call_on(item, "get", &[]), "500");
        expect_json(cluster.harness.call_on(item, "get", &[]), "500");
    }
}

#[test]
fn an_upgrade_initializes_only_the_fields_that_the_object_never_had() {
    let (mut cluster, item) = store_item("credit?: number = 100; limit?: number; redeem() { delete this.credit; }");
    cluster.harness.call_on(item, "redeem", &[]).unwrap();
    let get = "get() { return ['credit' in this, this.limit ?? null, this.label]; }";
    for members in ["label = 'new';", "static version = 2; label = ''; rank = 1; migrate() {}"] {
        cluster.deploy(&format_item(&format!("credit?: number = 100; limit?: number = 10; {members} {get}")));
        expect_json(cluster.harness.call_on(item, "get", &[]), r#"[false, null, "new"]"#);
    }
}

/// `Item` has an `Account`, and the migration of each calls the other. `rate` is the body of the method that `Account` calls.
fn store_cycle(cents: &str, conversion: &str, rate: &str) -> (Cluster, [vatline_model::Reference; 2]) {
    let format_source = |item_members: &str, account_members: &str| {
        format!(
            "class Item extends Persistent {{ account?: Ref<Account>; {item_members}
               async open() {{ return (this.account = await create(Account, [getRef(this)])); }} }}
             class Account extends Persistent {{ constructor(private item: Ref<Item>) {{ super(); }} {account_members} }}"
        )
    };
    let mut cluster = Cluster::new(&format_source("rates = [100];", "dollars = 7;"));
    let item = cluster.create_item();
    let account = cluster.harness.call_on(item, "open", &[]).unwrap().as_reference().unwrap();
    cluster.deploy(&format_source(
        &format!(
            "static version = 2; rates = [100]; total = 0; read() {{ return this.total; }} getRate() {{ {rate} }}
             async migrate() {{ this.total = this.rates.length * await this.account!.read(); }}"
        ),
        &format!(
            "static version = 2; {cents}
             async migrate() {{ {}; delete this.dollars; }}",
            conversion.replace('$', "this.dollars * await this.item.getRate()")
        ),
    ));
    (cluster, [item, account])
}

#[test]
fn migrations_that_call_each_other_run_in_an_order_that_shows_final_values() {
    for (cents, conversion) in [
        ("cents = 0; read() { return this.cents; }", "this.cents = $"),
        ("cents = [0]; read() { return this.cents[0]; }", "this.cents[0] = $"),
        ("cents = new Counter(); read() { return this.cents.get(); }", "this.cents.add($)"),
    ] {
        for (first_index, kind) in [(0, InvocationKind::Call), (1, InvocationKind::Call), (1, InvocationKind::Query)] {
            let (mut cluster, objects) = store_cycle(cents, conversion, "return this.rates[0];");
            expect_json(decode_execution(cluster.harness.execute(kind, objects[first_index], "read", &[])), "700");
            objects.iter().for_each(|&object| cluster.expect_fields(object, "700"));
        }
    }
}

#[test]
fn migrations_that_need_the_results_of_each_other_abort() {
    let (mut cluster, objects) =
        store_cycle("cents = 1; read() { return this.cents; }", "this.cents = $", "return 100 + this.total;");
    for object in objects {
        expect_failure(cluster.harness.call_on(object, "read", &[]), ErrorCode::InvalidValue, "before its migration");
    }
}

#[test]
fn a_migration_sees_an_undefined_field_that_a_member_replaces() {
    let (mut cluster, item) = store_item("isSold?: boolean;");
    let format_source = |deletion| {
        format_item(&format!(
            "static version = 2; status = ''; isSold() {{}}
             migrate() {{ this.status = this.isSold ? 'sold' : 'free'; {deletion} }}"
        ))
    };
    cluster.deploy(&format_source(""));
    expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::InvalidValue, "delete the field");
    cluster.deploy(&format_source("delete this.isSold; this.isSold();"));
    cluster.expect_fields(item, r#"{"status": "free"}"#);
}

#[test]
fn a_deleted_field_stays_deleted_through_a_rollback() {
    let (mut cluster, item) = store_item("credit?: number = 100; redeem() { delete this.credit; }");
    cluster.harness.call_on(item, "redeem", &[]).unwrap();
    cluster.deploy(&format_item(""));
    cluster.expect_fields(item, "{}");
    let created = cluster.create_item();
    cluster.deploy(&format_item(&format_version(2, "credit?: number = 100; migrate() { this.credit ??= 0; }")));
    cluster.expect_fields(item, r#"{"credit": 0}"#);
    cluster.expect_fields(created, r#"{"credit": 100}"#);
}
