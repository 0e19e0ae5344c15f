//! The order of initializers in an upgrade, among themselves and relative to the steps.

use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*};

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
fn a_new_initializer_can_read_a_field_that_no_step_changes() {
    let (mut cluster, item) = store_item("price = 7;");
    let steps = "this.price = this.price; this.tax = this.price + 1;";
    cluster.deploy(&format_version(2, "price = 0; tax = 0; fee = this.price * 2;", steps));
    cluster.expect_fields(item, r#"{"price": 7, "tax": 8, "fee": 14}"#);
}

#[test]
fn an_overridden_initializer_runs_however_its_field_is_read() {
    let helpers = "enum Key { Rate = 'rate' } const RATE_KEY = 'rate';
        function getRate(plan: { rate: number }): number { let rate: number; ({ rate } = plan); return rate; }
        class Pricing { constructor(private plan: any) {} getRate(): number { return this.plan.rate; } }";
    for rate in ["this[RATE_KEY]", "this[Key.Rate]", "getRate(this)", "new Pricing(this).getRate()"] {
        let mut cluster = Cluster::new(&format_hierarchy("", ""));
        let item = cluster.create_item();
        let hierarchy = format_hierarchy(&format!("rate = 2; fee: number = {rate} * 10;"), "override rate = 5;");
        cluster.deploy(&format!("{helpers} {hierarchy}"));
        cluster.expect_fields(item, r#"{"rate": 5, "fee": 20}"#);
    }
}

#[test]
fn an_overridden_initializer_that_throws_on_stored_state_names_its_field() {
    let mut cluster = Cluster::new(&format_hierarchy("owners: string[] = [];", ""));
    cluster.create_item();
    let source = format_hierarchy("owners = ['Ann']; label: string = this.owners[0].trim();", "label = 'shared';");
    let failure = cluster.check_deploy(&source).unwrap_err();
    assert!(failure.message.contains("assign the field in the constructor"), "{failure:?}");
    expect_failure(Err(failure), ErrorCode::ApplicationError, "an initializer of Item.label failed on a stored object");
}

#[test]
fn an_initializer_cannot_read_a_field_that_the_migration_changes() {
    let fields = "price = 7; terms = { days: 1 };";
    for (initializer, step, input) in [
        ("this.price", "this.price *= 100;", "price"),
        ("this.price", "this.price *= 100; this.deposit += 0;", "price"),
        ("Object.values(this)[0]", "this.price *= 100;", "price"),
        ("this.price", "await getRef(this).convert();", "price"),
        ("this.terms.days", "this.terms.days++;", "terms"),
        ("this.rate ?? 1", "this.rate = 2;", "rate"),
        ("(this as any).tier", "", "tier"),
        ("Reflect.ownKeys(this).length", "", "tier"),
    ] {
        let (mut cluster, item) = store_item(&format!("{fields} tier = 1;"));
        let members = format!("{fields} rate?: number; deposit: number = {initializer}; convert() {{ this.price++; }}");
        cluster.deploy(&format_version(2, &members, &format!("{step} delete this.tier;")));
        cluster.expect_invalid_upgrade(item, &format!("the initializer of Item.deposit read Item.{input} before"));

        let members =
            format!("{fields} rate?: number; deposit: number; constructor() {{ super(); this.deposit = 0; }}");
        cluster.deploy_hotfix(&format_version(
            2,
            &members,
            "this.deposit = 2 * (this.price *= 100); delete this.tier;",
        ));
        assert_eq!(cluster.harness.call_on(item, "read", &[]).unwrap().to_json()["deposit"], 1400);
    }
}

#[test]
fn a_new_parameter_property_needs_an_assignment() {
    for parameter in ["public limit = 10", "public limit: any = 10"] {
        let (mut cluster, item) = store_item("");
        let members = format!("constructor({parameter}) {{ super(); }}");
        cluster.expect_refusal(&format_item(&members), "Item.limit is new");
        cluster.deploy(&format_version(2, &members, ""));
        cluster.expect_invalid_upgrade(item, "Item.limit is new, and no constructor runs");
        cluster.deploy_hotfix(&format_version(2, &members, "this.limit = 9;"));
        cluster.deploy(&format_version(2, &members.replace("10", "20"), ""));
        cluster.expect_fields(item, r#"{"limit": 9}"#);
    }
}
