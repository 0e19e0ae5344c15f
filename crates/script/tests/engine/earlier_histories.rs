//! Deploys over the code of releases 0.1.0 and 0.2.0, which described neither statements nor initializers.

use std::time::Duration;

use vatline_bundle::{Bundle, DeployPlan, Module};
use vatline_model::{DeployNumber, ErrorCode, Reference};

use crate::{
    cluster::*,
    harness::{compile_source, expect_failure},
    idle_objects::format_version,
};

/// Deploys `sources` without the parts of format 3, and with a history only if `has_history`, as 0.2.0 did. Returns an
/// object of the first source, and one that has also been called under the second.
fn store_earlier_items(sources: [&str; 2], has_history: bool) -> (Cluster, [Reference; 2]) {
    let mut cluster = Cluster::without_history(sources[0]);
    let items = [cluster.create_item(), cluster.create_item()];
    let mut application = cluster.plan_deploy(sources[1]).unwrap().application;
    let mut bundle = Bundle::decode(&application.bundle).unwrap();
    let schema = &mut bundle.schema;
    (schema.has_earlier_format, schema.initializers, schema.members) = (true, [].into(), [].into());
    schema.histories.retain(|_| has_history);
    let generations = schema.histories.iter_mut().flat_map(|history| &mut history.generations);
    let migrations = generations.flat_map(|generation| &mut generation.shapes).flat_map(|shape| &mut shape.migrations);
    (schema.declarations.iter_mut().flat_map(|declaration| &mut declaration.migration))
        .chain(migrations.map(|(_, migration)| migration))
        .for_each(|migration| migration.flow = None);
    application.bundle = bundle.encode();
    cluster.install_application(application);
    cluster.accepts_changed_source = true;
    cluster.harness.call_on(items[1], "read", &[]).unwrap();
    (cluster, items)
}

#[test]
fn the_first_deploy_needs_the_unchanged_source() {
    let members =
        "price = 5; fee: number = computeFee(this.price); pay([price, fee]: number[]) { return price - fee; }";
    let source = format!("function computeFee(price: number) {{ return price * 2; }} {}", format_item(members));
    for has_history in [true, false] {
        let (mut cluster, items) = store_earlier_items([&format_item("price = 5;"), &source], has_history);
        cluster.accepts_changed_source = false;
        for (old_text, new_text, expected) in [
            ("* 2", "* 3", "changes `function computeFee(price)`, but"),
            ("[price, fee]", "[fee, price]", "changes `pay([fee, price])` in Item"),
            ("price = 5;", "price = 5; check() {}", "changes `check() {}` in Item"),
            ("pay([price, fee]: number[]) { return price - fee; }", "", "changes `pay([price, fee])` in Item"),
        ] {
            cluster.expect_refusal(&source.replace(old_text, new_text), expected);
        }
        cluster.deploy(&source.replace("price = 5;", "/** In cents. */\n price: number = 5;"));
        cluster.deploy(&source.replace("price = 5;", "price = 5; check() {}"));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 5, "fee": 10}"#));
    }
}

#[test]
fn the_first_deploy_needs_the_unchanged_packages() {
    let [mut earlier, unchanged, updated] = [1, 1, 2].map(|rate| {
        let mut bundle = compile_source("export default class Root extends Persistent {}");
        let (name, code) = ("node_modules/tariffs/index.js".into(), format!("export const RATE = {rate};"));
        bundle.modules.push(Module { name, code, source_map: Default::default() });
        bundle
    });
    earlier.schema.has_earlier_format = true;
    let plan_deploy =
        |bundle: Bundle| DeployPlan::new(&bundle.to_application(), Some(&earlier.to_application()), DeployNumber(2));
    plan_deploy(unchanged).unwrap();
    let message = plan_deploy(updated).err().unwrap().to_string();
    assert!(message.contains("`export const RATE = 2` of node_modules/tariffs/index.js"), "{message}");
}

#[test]
fn the_load_time_of_libraries_is_no_change_of_the_source() {
    let mut bundle =
        Bundle { has_library_state: true, ..compile_source("export default class Root extends Persistent {}") };
    let application = vatline_script::add_load_time(&bundle, Duration::from_secs(1)).to_application();
    bundle.schema.has_earlier_format = true;
    DeployPlan::new(&application, Some(&bundle.to_application()), DeployNumber(2)).unwrap();
}

#[test]
fn an_idle_object_misses_no_step() {
    let (first_step, second_step) = ("if (from < 2) this.price *= 10;", "if (from < 3) this.price *= 100;");
    let [first, second] = [format_item("price = 5;"), format_version(2, "price = 5;", first_step)];
    let format_third = |prefix: &str| format_version(3, "price = 5;", &format!("{prefix} {second_step}"));
    for has_history in [true, false] {
        let (mut cluster, items) = store_earlier_items([&first, &second], has_history);
        for prefix in [&format!("{first_step} else"), ""] {
            cluster.expect_refusal(&format_third(prefix), "objects of version 1 would miss a step");
        }
        cluster.deploy(&format_third("if (from < 2) { this.price *= 1000; this.price = this.price; } else"));
        cluster.deploy(&format_third(first_step));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 5000}"#));
    }
}

#[test]
fn an_idle_object_misses_no_initializer() {
    // The types of format 1 are unchecked.
    let format_source = |fee, members: &str| {
        let item = format_item(&format!("note: any = 0; {members}"));
        format!("const FEE = {fee}; export const FEES = {{ sync: FEE }}; enum Fee {{ Sync = {fee} }} {item}")
    };
    let step = "static version = 2; migrate() { this.fee *= 100; }";
    for (initializer, has_history) in
        ["FEE", "FEES.sync * 1", "Fee.Sync"].into_iter().flat_map(|text| [(text, true), (text, false)])
    {
        let field = format!("fee: any = {initializer};");
        let (mut cluster, items) =
            store_earlier_items([&format_source(25, ""), &format_source(25, &field)], has_history);
        cluster.deploy(&format_source(2500, &format!("{field} {step}")));
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"note": 0, "fee": 2500}"#));
    }
    let field = "fee = Math.abs(FEE);";
    let (mut cluster, items) = store_earlier_items([&format_source(25, ""), &format_source(25, field)], true);
    cluster.expect_refusal(&format_source(2500, field), "its earlier initializer, which is no constant");
    cluster.deploy(&format_source(25, field));
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"note": 0, "fee": 25}"#));
}

#[test]
fn an_object_of_format_1_that_has_missed_a_computed_initializer_aborts() {
    let [first, second] = ["price: any = 5;", "price: any = 5; fee: any = this.price * 2;"].map(format_item);
    let (mut cluster, items @ [idle, called]) = store_earlier_items([&first, &second], false);
    cluster.deploy(&second);
    cluster.deploy(&second.replace("* 2", "* 3"));
    expect_failure(cluster.harness.call_on(idle, "read", &[]), ErrorCode::InvalidValue, "restore that initializer");
    cluster.expect_fields(called, r#"{"price": 5, "fee": 10}"#);
    cluster.deploy(&second);
    items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"price": 5, "fee": 10}"#));
}
