//! The order of initializers in an upgrade, among themselves and relative to the steps.

use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*, idle_objects::*};

pub fn format_hierarchy(base_members: &str, members: &str) -> String {
    format!(
        "class Base extends Persistent {{ {base_members} }} {}",
        format_item(members).replacen("Persistent", "Base", 1)
    )
}

#[test]
fn overridden_and_overriding_initializers_run_in_declaration_order() {
    for (base_members, members, expected) in [
        ("fee = 0;", "rate = 2; fee = this.price * this.rate;", r#"{"price": 5, "fee": 10, "rate": 2}"#),
        ("rate = 1; fee = this.rate * 10;", "rate = 2;", r#"{"price": 5, "rate": 2, "fee": 10}"#),
        ("fees = [1];", "fees: number[] = [...this.fees, 2];", r#"{"price": 5, "fees": [1, 2]}"#),
        ("fee: any = new PersistentMap();", "fee: any = 3;", r#"{"price": 5, "fee": 3}"#),
    ] {
        let mut cluster = Cluster::new(&format_hierarchy("price = 5;", ""));
        let stored = cluster.create_item();
        cluster.deploy(&format_hierarchy(&format!("price = 5; {base_members}"), members));
        [stored, cluster.create_item()].into_iter().for_each(|item| cluster.expect_fields(item, expected));
    }
}

#[test]
fn an_overridden_initializer_is_kept_for_idle_objects_if_another_one_reads_it() {
    let format_source = |base_members: &str| format_hierarchy(base_members, "rate = 2;");
    let (mut cluster, items) = store_twins("", &[format_source("rate = 1; fee = this.rate * 10;")]);
    cluster.expect_refusal(&format_source("rate = 3; fee = this.rate * 10;"), "older than Item.rate");
    cluster.deploy(&format_source("rate = 1; fee = this.rate * 10; constructor() { super(); this.fee = 30; }"));
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"rate": 2, "fee": 10}"#));

    let sources = ["rate = 1;", "rate = 3;", "rate = 3; fee = this.rate * 10;"].map(format_source);
    let (mut cluster, items) = store_twins("", &sources);
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"rate": 2, "fee": 20}"#));
}

#[test]
fn a_new_initializer_that_reads_a_field_of_a_new_step_needs_an_assignment() {
    for (stored_members, members, step, assignment, expected) in [
        (
            "price = 7;",
            "price = { cents: 0 }; fee = this.price.cents * 2;",
            "this.price = { cents: this.price * 100 };",
            "this.fee = this.price.cents * 2;",
            r#"{"price": {"cents": 700}, "fee": 1400}"#,
        ),
        (
            "price = 7;",
            "cost = 0; fee = this.cost * 2;",
            "this.cost = this.price; delete this.price;",
            "this.fee = this.cost * 2;",
            r#"{"cost": 7, "fee": 14}"#,
        ),
        (
            "price = 7; fee?: number;",
            "price = 0; fee: number = this.price;",
            "this.price *= 100;",
            "this.fee = this.fee;",
            r#"{"price": 700, "fee": 7}"#,
        ),
        (
            "price = 7;",
            "price = 0; fee = [this.price];",
            "this.price *= 100; this.fee.push(1);",
            "this.fee = [this.price, 1];",
            r#"{"price": 700, "fee": [700, 1]}"#,
        ),
    ] {
        let (mut cluster, item) = store_item(stored_members);
        cluster.expect_refusal(&format_version(2, members, step), "the initializer of Item.fee reads Item.");
        cluster.deploy(&format_version(2, members, &format!("{step} {assignment}")));
        cluster.expect_fields(item, expected);
    }
}

#[test]
fn a_new_initializer_can_read_a_field_that_no_step_changes() {
    let (mut cluster, item) = store_item("price = 7;");
    let steps = "this.price = this.price; this.tax = this.price + 1;";
    cluster.deploy(&format_version(2, "price = 0; tax = 0; fee = this.price * 2;", steps));
    cluster.expect_fields(item, r#"{"price": 7, "tax": 8, "fee": 14}"#);
}

#[test]
fn an_initializer_that_would_precede_an_older_step_is_refused() {
    for (stored_members, members, step, expected) in [
        ("plan?: string;", "plan?: string;", "this.plan ??= 'unlimited';", "unlimited"),
        ("", "plan?: string;", "if (!this.plan) this.plan = 'unlimited';", "unlimited"),
        ("", "plan: string;", "this.plan ??= 'unlimited';", "unlimited"),
        ("plan = 'free';", "plan?: string;", "delete this.plan;", "trial"),
        ("plan = 'free';", "", "delete this.plan;", "trial"),
    ] {
        let step = format!("if (from < 2) {{ {step} }}");
        let (mut cluster, items) = store_twins(stored_members, &[format_version(2, members, &step)]);
        for version in [2, 3] {
            let source = format_version(version, "plan: string = 'trial';", &step);
            cluster.expect_refusal(&source, "Item.plan gains an initializer");
        }
        let members = "plan: string; constructor() { super(); this.plan = 'trial'; }";
        cluster.deploy(&format_version(3, members, &format!("{step} if (from < 3) this.plan ??= 'trial';")));
        items.into_iter().for_each(|item| cluster.expect_fields(item, &format!(r#"{{"plan": "{expected}"}}"#)));
    }
}

#[test]
fn a_self_assignment_lets_an_initializer_precede_an_older_step() {
    let step = "if (from < 2) this.count = (this.count ?? 0) + 1;";
    for version in [2, 3] {
        let (mut cluster, items) = store_twins("", &[format_version(2, "count?: number;", step)]);
        cluster.expect_refusal(&format_version(version, "count = 0;", step), "`this.count = this.count`");
        let steps = format!("{step} if (from < 2) this.count = this.count;");
        cluster.deploy(&format_version(version, "count = 0;", &steps));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"count": 1}"#));
    }
}

#[test]
fn an_initializer_that_would_precede_an_older_initializer_is_refused() {
    let fee = "fee: number = this.rate ?? 3;";
    for (members, step, expected) in [
        ("rate: number; constructor() { super(); this.rate = 8; }", "this.rate ??= 8;", r#"{"rate": 8, "fee": 3}"#),
        ("rate: number = 3;", "if (from < 2) this.rate = this.rate;", r#"{"rate": 3, "fee": 3}"#),
    ] {
        let (mut cluster, items) = store_twins("rate?: number;", &[format_item(&format!("rate?: number; {fee}"))]);
        cluster.expect_refusal(&format_item(&format!("rate = 8; {fee}")), "before the initializer of Item.fee");
        cluster.deploy(&format_version(2, &format!("{members} {fee}"), step));
        items.into_iter().for_each(|item| cluster.expect_fields(item, expected));
    }
}

#[test]
fn an_optional_field_that_gains_an_initializer_stays_undefined_in_idle_objects() {
    let step = "if (from < 2) this.plan ??= 'unlimited';";
    let later_step = "if (from < 3) this.plan ??= 'unlimited';";
    for versions in [
        &[(2, "plan?: string;", step), (2, "plan?: string = 'trial';", step)][..],
        &[(2, "plan?: string;", ""), (2, "plan?: string = 'trial';", ""), (3, "plan = 'trial';", later_step)],
    ] {
        let sources = versions.iter().map(|&(version, members, steps)| format_version(version, members, steps));
        let (mut cluster, items) = store_twins("", &Vec::from_iter(sources));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"plan": "unlimited"}"#));
        let created = cluster.create_item();
        cluster.expect_fields(created, r#"{"plan": "trial"}"#);
    }
}

#[test]
fn an_older_step_can_overwrite_a_later_initializer_except_with_undefined() {
    let step = "if (from < 2) this.plan = this.tier;";
    let (mut cluster, without_tier) = store_item("tier?: string; setTier() { this.tier = 'paid'; }");
    let with_tier = cluster.create_item();
    cluster.harness.call_on(with_tier, "setTier", &[]).unwrap();
    cluster.deploy(&format_version(2, "tier?: string; plan?: string;", step));
    let source = format_version(2, "tier?: string; plan = 'trial'; getPlan() { return this.plan; }", step);
    cluster.deploy(&source);
    cluster.deploy(&source);
    expect_json(cluster.harness.call_on(with_tier, "getPlan", &[]), r#""paid""#);
    expect_failure(cluster.harness.call_on(without_tier, "getPlan", &[]), ErrorCode::InvalidValue, "Item.plan");
    cluster.deploy(&source.replace("this.tier;", "this.tier ?? 'trial';"));
    expect_json(cluster.harness.call_on(without_tier, "getPlan", &[]), r#""trial""#);
}

#[test]
fn a_new_parameter_property_gets_the_constant_that_a_subclass_passes() {
    for (middle_members, members, limit) in [
        ("", "", 5),
        ("", "constructor() { super(); }", 5),
        ("", "constructor() { super(undefined); }", 5),
        ("", "constructor() { super(9); }", 9),
        ("", "constructor() { super(2 * LIMIT); }", 8),
        ("", "constructor(LIMIT = 7) { super(LIMIT); }", 7),
        ("", "constructor(limit?: number) { super(limit); }", 5),
        ("constructor() { super(9); }", "", 9),
        ("constructor(name: string) { super(); }", "constructor() { super('a'); }", 5),
        ("constructor(name: string, limit: number) { super(limit); }", "constructor() { super('a', 9); }", 9),
        ("constructor(name: string, ...rest: any[]) { super(...rest); }", "constructor() { super('a', 9); }", 9),
    ] {
        let format_source = |base_members, middle_members, members| {
            let item = format_item(members).replacen("Persistent", "Middle", 1);
            format!(
                "const LIMIT = 4; class Base extends Persistent {{ {base_members} }}
                 class Middle extends Base {{ {middle_members} }} {item}"
            )
        };
        let base_members = "constructor(public limit = 5) { super(); }";
        let mut cluster = Cluster::new(&format_source("", "", ""));
        let [idle, called] = [cluster.create_item(), cluster.create_item()];
        cluster.deploy(&format_source(base_members, middle_members, members));
        let expected = format!(r#"{{"limit": {limit}}}"#);
        [called, cluster.create_item()].into_iter().for_each(|item| cluster.expect_fields(item, &expected));
        cluster.deploy(&format_source(base_members, "", "constructor() { super(1); }"));
        cluster.expect_fields(idle, &expected);
    }
}

#[test]
fn a_new_parameter_property_with_a_computed_argument_needs_an_assignment() {
    for constructor in [
        "constructor(size = 3) { super(size * 3); }",
        "constructor(limit: number) { super(limit); }",
        "constructor(limit = 3) { limit *= 3; super(limit); }",
        "constructor(limit = Math.abs(9)) { super(limit); }",
        "constructor() { super(...[9]); }",
        "constructor(isSmall = false) { if (isSmall) super(); else super(9); }",
    ] {
        let format_source = |members: &str| format_hierarchy("constructor(public limit = 5) { super(); }", members);
        let (mut cluster, item) = store_item("");
        cluster.expect_refusal(&format_source(constructor), "Item.limit gets an argument of `super`");
        cluster.deploy(&format_source(&format!("{constructor} static version = 2; migrate() {{ this.limit = 9; }}")));
        cluster.expect_fields(item, r#"{"limit": 9}"#);
    }
}

#[test]
fn an_upgrade_omits_an_overridden_initializer_that_no_other_one_reads() {
    let mut cluster = Cluster::new(&format_hierarchy("owners: string[] = [];", ""));
    let item = cluster.create_item();
    let base_members = "owners = ['Ann']; label: string = this.owners[0].trim(); count: number = this.owners.length;";
    cluster.deploy(&format_hierarchy(base_members, "label = 'shared'; title = this.label;"));
    cluster.expect_fields(item, r#"{"owners": [], "label": "shared", "count": 0, "title": "shared"}"#);
}

#[test]
fn an_overwritten_field_keeps_its_initializer_while_a_pending_one_reads_it() {
    let members = "price = 1; fee: number = this.price + 1; total = this.fee + 100;";
    let (mut cluster, items) = store_twins("price = 1;", &[format_item(members)]);
    let source = format_version(2, members, "if (from < 2) this.fee = 7;");
    cluster.expect_refusal(&source.replace("this.price + 1", "7"), "older than Item.fee");
    cluster.deploy(&source);
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 1, "fee": 7, "total": 102}"#));
}

#[test]
fn a_field_that_becomes_optional_again_gets_the_intermediate_initializer() {
    let required = format_item("limit: number = 7;");
    for members in ["limit?: number = 7;", "limit?: number = 8;", "static version = 2; limit?: number;"] {
        let (mut cluster, items) = store_twins("limit?: number;", &[required.clone(), format_item(members)]);
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"limit": 7}"#));
    }
    let (mut cluster, _) = store_twins("limit?: number;", &[required]);
    cluster.expect_refusal(&format_item("limit?: number;"), "loses its initializer");
    store_item("limit: number = 7;").0.deploy(&format_item("limit?: number;"));
}

#[test]
fn an_overridden_initializer_runs_for_a_reader_in_a_helper_class() {
    let helper =
        "class Pricing { constructor(private plan: any) {} computeFee(): number { return this.plan.rate * 10; } }";
    let mut cluster = Cluster::new(&format_hierarchy("", ""));
    let item = cluster.create_item();
    let hierarchy = format_hierarchy("rate = 2; fee: number = new Pricing(this).computeFee();", "rate = 5;");
    cluster.deploy(&format!("{helper} {hierarchy}"));
    cluster.expect_fields(item, r#"{"rate": 5, "fee": 20}"#);
}
