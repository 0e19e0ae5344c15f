//! The order of initializers in an upgrade, among themselves and relative to the steps.

use crate::{cluster::*, idle_objects::*};

fn format_hierarchy(base_members: &str, members: &str) -> String {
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
