//! Each object passes each migration once, on the values that it has stored.

use vatline_model::{ErrorCode, InvocationKind};

use crate::{cluster::*, harness::*};

const TO_CENTS: &str = "this.price *= 100;";

fn format_step(version: u32, statements: &str) -> String {
    format!("static migrations = {{ {version}() {{ {statements} }} }};")
}

fn format_hierarchy(base_members: &str, item_members: &str) -> String {
    format!(
        "class Base extends Persistent {{ price = 5; read() {{ return {{ ...this }}; }} {base_members} }}
         class Item extends Base {{ {item_members} }}"
    )
}

#[test]
fn each_class_of_a_hierarchy_migrates_from_its_own_version_and_the_base_class_first() {
    let mut cluster = Cluster::new(&format_hierarchy("", "static version = 4;"));
    let item = cluster.create_item();
    let derived = format_step(5, "this.price += 4;");
    cluster.deploy(&format_hierarchy(&format_step(2, TO_CENTS), &derived));
    cluster.expect_fields(item, r#"{"price": 504}"#);
    cluster.deploy(&format_hierarchy(&format_step(3, "this.price *= 2;"), &derived));
    cluster.expect_fields(item, r#"{"price": 1008}"#);
}

#[test]
fn a_class_that_stops_declaring_its_version_keeps_it() {
    let (version, both) = ("static version = 2;", &format_step(2, TO_CENTS));
    let mut cluster = Cluster::new(&format_hierarchy("", both));
    let item = cluster.create_item();
    cluster.deploy(&format_hierarchy(version, ""));
    let format_source = |item_version| format_hierarchy(version, &format_step(item_version, "this.price++;"));
    cluster.expect_refusal(&format_source(2), "has a new function for version 2");
    cluster.deploy(&format_source(3));
    cluster.expect_fields(item, r#"{"price": 6}"#);
}

#[test]
fn a_migration_sees_the_stored_field_that_a_member_replaces() {
    let accessors = "get balance() { return this.#cents; } set balance(value: number) { this.#cents = value; }";
    for (member, read, migration) in [
        (accessors, "this.balance", "this.#cents = this.balance; delete this.balance;"),
        (accessors, "this.balance", "const old = this.balance; delete this.balance; this.balance += old;"),
        ("balance() { return this.#cents; }", "this.balance()", "this.#cents = this.balance; delete this.balance;"),
    ] {
        let format_source =
            |migration| format_version(2, &format!("#cents = 0; {member} get() {{ return {read}; }}"), migration);
        let (mut cluster, item) = store_item("balance = 500;");
        for ambiguous in ["this.#cents = this.balance;", "this.balance = this.balance;"] {
            cluster.deploy_hotfix(&format_source(ambiguous));
            expect_failure(
                cluster.harness.call_on(item, "get", &[]),
                ErrorCode::InvalidValue,
                "`delete (this as any).balance`",
            );
        }
        cluster.deploy_hotfix(&format_source(migration));
        expect_json(cluster.harness.call_on(item, "get", &[]), "500");
        expect_json(cluster.harness.call_on(item, "get", &[]), "500");
    }
}

#[test]
fn an_upgrade_initializes_only_the_fields_that_the_object_never_had() {
    let (mut cluster, item) = store_item("credit?: number = 100; limit?: number; redeem() { delete this.credit; }");
    cluster.harness.call_on(item, "redeem", &[]).unwrap();
    let get = "get() { return ['credit' in this, this.limit ?? null, this.label]; }";
    for members in ["label = 'new';", "label = ''; rank = 1; static migrations = { 2() {} };"] {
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
            "rates = [100]; total = 0; read() {{ return this.total; }} getRate() {{ {rate} }}
             static migrations = {{ async 2() {{ this.total = this.rates.length * await this.account!.read(); }} }};"
        ),
        &format!(
            "static queries = ['read']; {cents}
             static migrations = {{ async 2() {{ {}; delete this.dollars; }} }};",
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
    let other = cluster.create_item();
    let format_source = |deletion| {
        format_item(&format!(
            "status = ''; isSold() {{}}
             static migrations = {{ 2() {{ this.status = this.isSold ? 'sold' : 'free'; {deletion} }} }};"
        ))
    };
    cluster.deploy(&format_source(""));
    cluster.expect_fields(other, r#"{"status": "free"}"#);
    cluster.deploy_hotfix(&format_source("delete this.isSold; this.isSold();"));
    cluster.expect_fields(item, r#"{"status": "free"}"#);
}
