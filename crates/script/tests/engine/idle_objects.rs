//! An object that is idle during some deploys ends with the values of one that was called after each.

use vatline_model::{ErrorCode, Reference};

use crate::{cluster::*, harness::*};

const ROLLBACK_STEP: &str = "if (from === 2) this.price /= 10; else this.price = this.price;";

pub fn format_version(version: u32, members: &str, steps: &str) -> String {
    format_item(&format!("static version = {version}; {members} async migrate(from: number) {{ {steps} }}"))
}

/// Deploys `sources` over an `Item` with `members`. Returns an idle object, and one that was called after each.
pub fn store_twins(members: &str, sources: &[String]) -> (Cluster, [Reference; 2]) {
    let (mut cluster, idle) = store_item(members);
    let called = cluster.create_item();
    for source in sources {
        cluster.deploy(&source.replace("read() {", "touch() {} read() {"));
        cluster.harness.call_on(called, "touch", &[]).unwrap();
    }
    (cluster, [idle, called])
}

#[test]
fn an_object_gets_the_first_initializer_that_it_has_missed() {
    let constants = "const RATE = 5; enum Tier { Free, Paid }";
    for (initializer, expression, expected) in [
        ("50 * RATE", "this.old", "250"),
        ("Tier.Paid", "this.old", "1"),
        (r#"{ names: ["é\x001\""], limit: -Infinity }"#, "this.old.names", r#"["é\u00001\""]"#),
        ("new Counter(RATE, { min: 0 })", "await this.old.get()", "5"),
        ("new PersistentMap<string, number>()", "await this.old.getSize()", "0"),
        ("new Set<bigint>()", "this.old.size", "0"),
    ] {
        for member in ["", "old() {}"] {
            let step = format!("this.value = {expression}; delete this.old;");
            let intermediate = format!("{constants} {}", format_item(&format!("old = {initializer};")));
            let (mut cluster, items) =
                store_twins("", &[intermediate, format_version(2, &format!("value: any; {member}"), &step)]);
            items.into_iter().for_each(|item| cluster.expect_fields(item, &format!(r#"{{"value": {expected}}}"#)));
        }
    }
}

#[test]
fn a_deploy_that_would_give_an_idle_object_other_values_is_refused_with_a_remedy() {
    let first_step = "if (from < 2) this.price *= 10;";
    let converting = format_version(2, "price = 5;", first_step);
    let format_third = |members: &str, steps: &str| {
        format_version(3, &format!("price = 5; {members}"), &steps.replace('$', first_step))
    };
    let computed = "price = 5; fee = Math.abs(2);";
    for (intermediate, refused, message, corrected, expected) in [
        (
            converting.clone(),
            format_third("", "$ else this.price++;"),
            "would miss a step that changes Item.price",
            format_third("", "$ this.price++;"),
            r#"{"price": 51}"#,
        ),
        (
            converting.clone(),
            format_third("", "if (from < 3) this.price *= 10;"),
            "would miss a step",
            format_third("", "if (from < 2) this.price *= 100; else this.price *= 10;"),
            r#"{"price": 500}"#,
        ),
        (
            converting.clone(),
            format_third("", "$ if (from === 2) this.price = Math.abs(this.price);"),
            "`this.price = this.price` for their version only",
            format_third("", "$ if (from === 2) this.price = Math.abs(this.price); else this.price = this.price;"),
            r#"{"price": 50}"#,
        ),
        (
            converting.clone(),
            format_third("", "this.price++; $"),
            "in another order",
            format_third("", "$ this.price++;"),
            r#"{"price": 51}"#,
        ),
        (
            converting,
            format_third("fee: number = this.price;", "$"),
            "the initializer of Item.fee reads Item.price",
            format_third("fee: number = this.price;", "$ this.fee = this.price;"),
            r#"{"price": 50, "fee": 50}"#,
        ),
        (
            format_version(2, "price = 5; log: number[] = [];", "this.log.push(this.price);"),
            format_third("log: number[] = [];", ""),
            "would miss a step that changes Item.log",
            format_third("log: number[] = [];", "if (from < 2) this.log.push(this.price);"),
            r#"{"price": 5, "log": [5]}"#,
        ),
        (
            format_item(computed),
            format_item("price = 5; fee = 3;"),
            "its earlier initializer, which is no constant",
            format_item(&format!("{computed} constructor() {{ super(); this.fee = 3; }}")),
            r#"{"price": 5, "fee": 2}"#,
        ),
        (
            format_item("price = 5; fee?: number = 2;"),
            format_item("price = 5; fee?: number;"),
            "Item.fee loses its initializer",
            format_item("static version = 2; price = 5; fee?: number;"),
            r#"{"price": 5, "fee": 2}"#,
        ),
    ] {
        let (mut cluster, items) = store_twins("price = 5;", &[intermediate]);
        cluster.expect_refusal(&refused, message);
        cluster.deploy(&corrected);
        items.into_iter().for_each(|item| cluster.expect_fields(item, expected));
    }
}

#[test]
fn an_idle_object_can_take_a_shorter_path() {
    for (versions, expected) in [
        (&[("", "if (from === 1) this.price *= 10;"), ("", ROLLBACK_STEP)][..], r#"{"price": 5}"#),
        (
            &[("", "this.price *= 10;"), ("", ROLLBACK_STEP), ("", "if (from !== 2) this.price *= 10;")],
            r#"{"price": 50}"#,
        ),
        (
            &[
                ("fee = 2;", ""),
                ("fee = 20;", "if (from === 2) this.fee *= 10;"),
                ("fee = 20;", "if (from === 2) this.fee *= 10; this.fee++;"),
            ],
            r#"{"price": 5, "fee": 21}"#,
        ),
        (
            &[
                ("fee = 0;", "this.fee = this.price;"),
                ("fee = 0;", "if (from < 3) this.price++; this.fee = this.price;"),
            ],
            r#"{"price": 6, "fee": 6}"#,
        ),
        (&[("fee = 0;", "this.fee = this.price;"), ("", "delete this.fee;")], r#"{"price": 5}"#),
    ] {
        let sources: Vec<_> = (2..)
            .zip(versions)
            .map(|(version, (members, steps))| format_version(version, &format!("price = 5; {members}"), steps))
            .collect();
        let (mut cluster, items) = store_twins("price = 5;", &sources);
        cluster.deploy(sources.last().unwrap());
        items.into_iter().for_each(|item| cluster.expect_fields(item, expected));
    }
}

#[test]
fn a_step_that_an_unevaluated_condition_skips_aborts() {
    let format_source = |condition| {
        format_version(3, "price = 5; fee = 0;", &format!("if (Number(from) {condition}) this.fee = this.price;"))
    };
    let (mut cluster, [idle, _]) =
        store_twins("price = 5;", &[format_version(2, "price = 5;", ""), format_source("=== 2")]);
    expect_failure(cluster.harness.call_on(idle, "read", &[]), ErrorCode::InvalidValue, "has not used Item.fee");
    cluster.deploy(&format_source("< 3"));
    cluster.expect_fields(idle, r#"{"price": 5, "fee": 5}"#);
}

#[test]
fn a_step_that_only_seems_to_assign_a_stale_field_aborts() {
    let (mut cluster, [item, _]) = store_twins("total = 5;", &[format_item("")]);
    cluster.deploy(&format_version(2, "total = 0;", "const copy = { total: 0 }; copy.total = this.total;"));
    expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::InvalidValue, "`this.total = this.total`");
    cluster.deploy(&format_version(2, "total = 0;", "this.total = this.total;"));
    cluster.expect_fields(item, r#"{"total": 5}"#);
}

#[test]
fn a_nested_property_that_methods_maintain_is_stale_after_a_rollback() {
    let newer = "sales: { count: number; total?: number } = { count: 1, total: 5 };";
    let (mut cluster, item) = store_item(newer);
    cluster.deploy(&format_item("sales = { count: 1 }; sell() { this.sales.count++; }"));
    cluster.harness.call_on(item, "sell", &[]).unwrap();
    cluster.expect_refusal(&format_item(newer), "Item.sales.total may be stale");
    cluster.deploy(&format_version(2, newer, "this.sales.total = 5 * this.sales.count;"));
    cluster.expect_refusal(&format_version(2, newer, "this.sales.count++;"), "Item.sales.total may be stale");
    cluster.expect_fields(item, r#"{"sales": {"count": 2, "total": 10}}"#);
}

#[test]
fn a_migration_reads_a_getter_that_replaced_a_field_without_a_value() {
    let members = "summary = { label: '' }; get label() { return 'new'; }";
    let sources = [format_item(members), format_version(2, members, "this.summary.label = this.label;")];
    let (mut cluster, items) = store_twins("summary = { label: '' }; label?: string;", &sources);
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"summary": {"label": "new"}}"#));
}

#[test]
fn a_step_that_resembles_a_rollback_needs_a_statement_for_the_older_objects() {
    for (members, intermediate, first_step, second_step, expected) in [
        ("a = 5;", "a = 5;", "this.a *= 10;", "this.a /= 10;", "5"),
        ("a = 5;", "a = '';", "this.a = String(this.a);", "this.a = Number(this.a);", "5"),
        ("a = 5;", "b = 5;", "this.b = this.a; delete this.a;", "this.a = this.b; delete this.b;", "5"),
        ("a = [5];", "a = [5];", "this.a.push(1);", "this.a.pop();", "[5]"),
        ("a = new Counter(5);", "a = new Counter(5);", "this.a.add(1);", "this.a.add(-1);", "5"),
        (
            "a = new PersistentMap();",
            "a = new PersistentMap();",
            "await this.a.set(0, 1);",
            "await this.a.delete(0);",
            "0",
        ),
    ] {
        let members = format!(
            "{members} getValue(a: any = this.a) {{
               return a instanceof Counter ? a.get() : a instanceof PersistentMap ? a.getSize() : a;
             }}"
        );
        let (mut cluster, items) = store_twins(&members, &[format_version(2, intermediate, first_step)]);
        let steps = format!("if (from === 2) {{ {second_step} }}");
        cluster.expect_refusal(&format_version(3, &members, &steps), "`this.a = this.a` for their version only");
        cluster.deploy(&format_version(3, &members, &format!("{steps} else this.a = this.a;")));
        items.into_iter().for_each(|item| expect_json(cluster.harness.call_on(item, "getValue", &[]), expected));
    }
}

#[test]
fn an_older_step_keeps_the_methods_that_it_calls() {
    for step in ["this.total = 2 * this.getDollars();", "if (this.getDollars() > 1) this.total = 10;"] {
        let (fields, first_step) = ("price = 5; total = 0;", format!("if (from < 2) {{ {step} }}"));
        let second = format_version(2, &format!("{fields} getDollars() {{ return this.price; }}"), &first_step);
        let (mut cluster, items) = store_twins("price = 5;", &[second]);
        let third = format_version(
            3,
            &format!("{fields} getDollars() {{ return this.price / 100; }} getOldDollars() {{ return this.price; }}"),
            &format!("{first_step} if (from < 3) this.price *= 100;"),
        );
        cluster.expect_refusal(&third, "a method, function or constant that has changed");
        cluster.deploy(&third.replace(
            "if (from < 3)",
            "if (from < 2) { this.total = this.total; this.price = this.price; } if (from < 3)",
        ));
        cluster.deploy(&third.replace("this.getDollars", "this.getOldDollars"));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 500, "total": 10}"#));
    }
}

#[test]
fn a_computed_initializer_keeps_the_constants_that_it_uses() {
    let format_source = |rate, members: &str| {
        format!("const RATE = {rate}; {}", format_item(&format!("price = 5; fee = this.price * RATE; {members}")))
    };
    for (remedy, idle_fee) in [
        (format_source(2, "constructor() { super(); this.fee = this.price * 3; }"), 10),
        (format_source(3, "static version = 2; migrate() { this.fee = this.fee; }"), 15),
    ] {
        let (mut cluster, [idle, called]) = store_twins("price = 5;", &[format_source(2, "")]);
        cluster.expect_refusal(&format_source(3, ""), "its earlier initializer, which is no constant");
        cluster.deploy(&remedy);
        cluster.expect_fields(idle, &format!(r#"{{"price": 5, "fee": {idle_fee}}}"#));
        cluster.expect_fields(called, r#"{"price": 5, "fee": 10}"#);
    }
}

#[test]
fn initializers_and_older_steps_keep_their_static_fields_enums_and_classes() {
    for (declarations, members, rate) in [
        ("", "static rate = RATE; static other = OTHER;", "Item.rate"),
        ("", "static #rate = RATE; static other = OTHER;", "Item.#rate"),
        ("", "static rate = RATE; static other = OTHER;", "(this.constructor as any).rate"),
        ("enum Rate { Base = RATE, Other = OTHER }", "", "Rate.Base"),
        ("enum Rate { Lowest = RATE - 1, Base, Other = OTHER }", "", "Rate.Base"),
        ("enum Rate { Base = RATE } const name = 'Base';", "", "Rate[name]"),
        ("const rates = { rate: RATE }, { rate } = rates, [other] = [OTHER];", "", "rate"),
        ("class Tariff { rate = RATE; getOther() { return OTHER; } }", "", "new Tariff().rate"),
        ("class Base { getRate() { return RATE; } } class Tariff extends Base {}", "", "new Tariff().getRate()"),
        ("class Tariff { static rate = RATE; static getRate() { return this.rate; } }", "", "Tariff.getRate()"),
    ] {
        let initializer = format_item(&format!("{members} price = 5; fee: number = this.price * {rate};"));
        let step = format!("if (from < 2) this.fee = this.price * {rate};");
        let steps = [2, 3].map(|version| format_version(version, &format!("{members} price = 5; fee = 0;"), &step));
        for [second, third] in [[initializer.clone(), initializer], steps] {
            let format_source = |class: &str, rate, other| {
                format!("{declarations} {class}").replace("RATE", rate).replace("OTHER", other)
            };
            let (mut cluster, items) = store_twins("price = 5;", &[format_source(&second, "2", "8")]);
            cluster.expect_refusal(&format_source(&third, "3", "8"), "`this.fee = this.fee`");
            cluster.deploy(&format_source(&third, "2", "9"));
            items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 5, "fee": 10}"#));
        }
    }
}

#[test]
fn a_renumbered_member_of_a_merged_enum_needs_a_migration() {
    let item = format_item("state: State = State.Free;");
    let cluster = &mut Cluster::new(&format!("enum State {{ Free }} enum State {{ Sold = 1 }} {item}"));
    cluster.create_item();
    cluster.expect_refusal(&format!("enum State {{ Free }} enum State {{ Reserved = 1, Sold }} {item}"), "State.Sold");
}
