//! Deploys that change a field or a parameter through code outside its declaration.

use crate::cluster::*;

const ENUMS: &str =
    "enum Payment { Pending, Done } enum Status { Done, Pending, Failed } enum Stage { Pending, Done, Late }";

fn store_item_of_source(source: &str) -> Cluster {
    let mut cluster = Cluster::new(source);
    cluster.create_item();
    cluster
}

#[test]
fn a_new_field_that_a_constructor_sets_indirectly_needs_a_migration() {
    for members in [
        "limit!: number; constructor() { super(); this.reset(); } reset() { this.limit = 1; }",
        "limit!: number; constructor() { super(); ({ limit: this.limit } = { limit: 1 }); }",
        "limit!: number; constructor(options?: unknown) { super(); Object.assign(this, options); }",
        "limit!: number; isReady = this.reset(); reset(): boolean { this.limit = 1; return true; }",
        "declare limit: number; constructor() { super(); Object.assign(this, { limit: 1 }); }",
    ] {
        let (mut cluster, item) = store_item("");
        cluster.expect_refusal(&format_item(members), "Item.limit is new and has no initializer");
        cluster.deploy(&format_item(&format!(
            "{members} static migrations = {{ 2() {{ this.limit = 1; }} }}; getLimit() {{ return this.limit; }}"
        )));
        crate::harness::expect_json(cluster.harness.call_on(item, "getLimit", &[]), "1");
        store_item("").0.deploy(&format_item(&members.replace("limit!", "limit?").replace("declare limit", "limit?")));
    }
    let counter = "total: Counter; constructor() { super(); this.reset(); } reset() { this.total = new Counter(); }";
    store_item("").0.expect_refusal(&format_item(counter), "Item.total is new and has no initializer");
}

#[test]
fn a_new_field_that_only_another_method_sets_needs_no_migration() {
    let members = "spent = 0; limit!: number; constructor() { super(); this.reset(); }
        reset() { this.spent = 1; } setLimit() { this.limit = 1; }";
    store_item("spent = 0;").0.deploy(&format_item(members));
}

#[test]
fn an_edit_of_a_computed_bound_needs_a_migration() {
    for (definitions, members) in [
        ("function convert(dollars: number) { return dollars * 100; }", "n = new Counter(0, { max: convert(77) });"),
        ("enum Limit { Cents = 77 }", "n = new Counter(0, { max: Limit.Cents });"),
        ("const LIMIT = { max: 77 };", "n = new Counter(0, { min: 0, ...LIMIT });"),
        ("const { max } = { max: 77 };", "n = new Counter(0, { max });"),
        ("function build(max: number) { return new Counter(0, { max }); }", "n = build(77);"),
        ("", "n: Counter = this.build(); private build() { return new Counter(0, { max: 77 }); }"),
        ("", "n: Counter; constructor() { super(); const a = 77, max = a; this.n = new Counter(0, { max }); }"),
    ] {
        let format_source = |migration| format!("{definitions} {}", format_item(&format!("{members} {migration}")));
        let mut cluster = store_item_of_source(&format_source(""));
        cluster.accepted_changes = vec!["Limit".into()];
        cluster.deploy(&format_source("getName() { return 'a'; }"));
        cluster.expect_refusal(&format_source("").replace("77", "7"), "assign it a new Counter");
        let migration = "static migrations = { 2() { this.n = new Counter(0, { max: 7 }); } };";
        cluster.deploy(&format_source(migration).replace("77", "7"));
    }
}

#[test]
fn a_bound_that_each_object_chooses_can_be_renamed() {
    let members = "n: Counter; constructor(limit = 1) { super(); this.n = new Counter(0, { max: limit }); }";
    store_item(members).0.deploy(&format_item(&members.replace("limit", "capacity")));
}

#[test]
fn a_part_of_a_field_changes_only_to_an_enum_with_the_same_values() {
    for pattern in ["T", "T[]", "[string, T]", "T | { note: string }", "Map<T, string>", "Partial<Record<T, string>>"] {
        let format_source = |name| {
            let field = format!("order?: {{ payment: {}; refund: Status; stage: Stage }};", pattern.replace('T', name));
            format!("{ENUMS} {}", format_item(&field))
        };
        let mut cluster = store_item_of_source(&format_source("Payment"));
        cluster.expect_refusal(&format_source("Status"), "changes the meaning of Payment.");
        cluster.deploy(&format_source("Stage"));
    }
}

#[test]
fn a_migration_converts_a_property_to_a_sibling_enum() {
    let format_source = |name, migration| {
        let field = format!("order = {{ payment: {name}.Pending, refund: Status.Done }}; {migration}");
        format!("{ENUMS} {}", format_item(&field))
    };
    let mut cluster = Cluster::new(&format_source("Payment", ""));
    let item = cluster.create_item();
    cluster.expect_refusal(&format_source("Status", ""), "changes the meaning of Payment.");
    let migration = "static migrations = { 2() { this.order.payment = 1 - this.order.payment; } };";
    cluster.accepted_changes = vec!["Payment".into()];
    cluster.deploy(&format_source("Status", migration));
    cluster.expect_fields(item, r#"{"order": {"payment": 1, "refund": 0}}"#);
}

#[test]
fn pending_arguments_reach_only_parameters_with_their_meaning() {
    for (old, new, expected_refusal) in [
        ("id: number, ...amounts: number[]", "...amounts: number[]", Some("renames the parameter")),
        ("...amounts: number[]", "id?: number, ...amounts: number[]", Some("renames the parameter")),
        ("id: number, ...amounts: number[]", "...cents: number[]", Some("renames the parameter")),
        ("id: number, amount: number", "id: number, fee: number, cents?: number", Some("renames the parameter")),
        ("payment: Payment, refund: Status", "payment: Status, refund: Status", Some("the value of Payment.")),
        ("id: number, ...amounts: number[]", "id: number, ...cents: number[]", Some("`--accept-change Item.pay`")),
        ("id: number, amount: number", "id: number, amount: number, ...others: number[]", None),
        ("id: number, amount: number", "id: number, amount: number, note?: string", None),
        ("payment: Payment, stage: Stage", "payment: Stage, stage: Stage", None),
    ] {
        let format_source = |parameters| {
            let members = format!("pay({parameters}) {{}} start() {{ send(getRef(this)).pay(0, 1); }}");
            format!("{ENUMS} {}", format_item(&members))
        };
        let mut cluster = Cluster::new(&format_source(old));
        let item = cluster.create_item();
        cluster.harness.call_on(item, "start", &[]).unwrap();
        match expected_refusal {
            Some(expected) => cluster.expect_refusal(&format_source(new), expected),
            None => cluster.deploy(&format_source(new)),
        }
    }
}
