//! Sequences of deploys, each compared with the stored objects as the directory does it.

use vatline_model::{DeployNumber, Engine, ErrorCode};

use crate::{cluster::*, harness::*};

#[test]
fn a_change_that_would_misread_objects_is_refused_only_if_there_are_objects() {
    for (old_members, new_members, expected) in [
        ("sold = false;", "isSold = false;", "removes Item.sold"),
        ("sold = false;", "#sold = false;", "removes Item.sold"),
        ("", "fee: number; constructor() { super(); this.fee = 1; }", "Item.fee is new and has no initializer"),
        ("", "constructor() { super(); this.fee = 1; }", "Item.fee is new"),
        ("", "constructor(public fee: number) { super(); }", "add version 2 to Item.migrations, and assign it"),
        ("n = new Counter();", "n = new Counter(0, { min: 0 });", "from Counter to Counter with { min: 0 }"),
        ("n = new Counter(0, { max: 2 * 5 });", "n = new Counter(0, { max: 20 });", "{ max: 10 } to"),
        (
            "n = new Counter();",
            "n: Counter; constructor(max = 1) { super(); this.n = new Counter(0, { max }); }",
            "computed",
        ),
        ("n = 0;", "n = new Counter();", "from number to Counter"),
        ("n = 0;", "n = 0n;", "Item.n changes from number to bigint"),
        ("n = Date.now();", "n = new Date();", "from number to Date"),
        ("n?: number;", "n: number; constructor() { super(); this.n = 1; }", "from number | undefined to number"),
        ("state: 'a' | 'b' = 'a';", "state: 'a' | 'c' = 'a';", "Item.state changes"),
        ("terms = { rate: 1 };", "terms = { rate: 1, cap: 2 };", "Item.terms changes"),
        ("terms: { sold?: true }[] = [];", "terms: { isSold?: true }[] = [];", "Item.terms changes"),
        ("pair: [number] = [1];", "pair: [number, number] = [1, 2];", "Item.pair changes"),
        ("owner?: Ref<Item>;", "owner?: Ref<Root>;", "Item.owner changes"),
        ("m = new Map<string, number>();", "m = new Map<number, number>();", "Item.m changes"),
        ("m = new PersistentMap<string, number>();", "m = new PersistentMap<string, bigint>();", "convert its entries"),
        ("m = new PersistentList<number>();", "m = new PersistentMap<number, number>();", "Item.m changes"),
        (
            "static version = 2; a = 1;",
            "a = 1; static migrations = { 2() { this.a *= 2; } };",
            "has a new function for version 2",
        ),
        ("a = 1; b = 2;", "a = 1;", "removes Item.b"),
        ("list = [];", "list: string[] = [];", "Item.list changes"),
    ] {
        store_item(old_members).0.expect_refusal(&format_item(new_members), expected);
        Cluster::new(&format_item(old_members)).deploy(&format_item(new_members));
    }
}

#[test]
fn a_change_that_reads_objects_correctly_is_accepted() {
    let tree = "type Tree = { children: Tree[] };";
    let convert = "function convert(item: any) { item.n = BigInt(item.n); }";
    for (old_members, new_members) in [
        ("a = 1;", "a = 2; b = 2; c?: string; d!: number; constructor(public f?: number) { super(); }"),
        ("n = 0;", "n: number | string | null = null;"),
        ("n?: number;", "n = 0;"),
        ("state: 'a' | 'b' = 'a';", "state: string = 'a';"),
        ("terms = { rate: 1 };", "terms: { rate: number; cap?: number } = { rate: 1 };"),
        ("tree?: Tree;", "tree?: { children: Tree[]; label?: string };"),
        ("n = new Counter(0, { min: -1000 });", "n: Counter = new Counter(5, { min: -1e3, max: Infinity });"),
        ("n = 0;", "n = 0n; static migrations = { 2() { this.#convert(); } }; #convert() { convert(this); }"),
    ] {
        let mut cluster = Cluster::new(&format!("{tree} {}", format_item(old_members)));
        cluster.create_item();
        cluster.deploy(&format!("{tree} {convert} {}", format_item(new_members)));
    }
}

#[test]
fn a_stored_enum_member_keeps_its_value() {
    for field in ["state = State.Sold;", "states = new PersistentMap<string, { state: State }>();"] {
        let format_source = |members| format!("enum State {{ {members} }} {}", format_item(field));
        let mut cluster = Cluster::new(&format_source("Open, Sold"));
        cluster.create_item();
        cluster.expect_refusal(&format_source("Open, Reserved, Sold"), "changes the value of State.Sold");
        cluster.deploy(&format_source("Open, Sold, Reserved"));
    }
}

#[test]
fn a_migration_can_be_removed_once_no_object_needs_it() {
    let (mut cluster, item) = store_item("price = 5;");
    cluster.deploy(&format_item("price = 0; static migrations = { 2() { this.price *= 10; } };"));
    let without_migration = format_item("static version = 2; price = 0;");
    let without_step = format_item("price = 0; fee = 0; static migrations = { 3() { this.fee = 1; } };");
    for source in [&without_migration, &without_step] {
        assert!(cluster.plan_deploy(source).is_err_and(|refusal| refusal.contains("is unfinished")));
    }
    cluster.expect_fields(item, r#"{"price": 50}"#);
    cluster.deploy(&without_migration);
    cluster.deploy(&without_step);
    cluster.expect_fields(item, r#"{"price": 50, "fee": 1}"#);
}

#[test]
fn a_migration_returns_with_a_higher_version_after_it_was_converted_back() {
    let format_sum = |version| format_version(version, "total = 0;", "this.total += this.bonus; delete this.bonus;");
    let (mut cluster, item) = store_item("total = 5; bonus = 2;");
    cluster.deploy(&format_sum(2));
    cluster.expect_fields(item, r#"{"total": 7}"#);
    cluster.deploy(&format_item("total = 5; bonus = 2; static migrations = { 3() { this.total -= this.bonus; } };"));
    cluster.expect_fields(item, r#"{"total": 5, "bonus": 2}"#);
    cluster.deploy(&format_sum(4));
    cluster.expect_fields(item, r#"{"total": 7}"#);
}

fn format_hierarchy(base_members: &str, item_members: &str) -> String {
    format!(
        "class Base extends Persistent {{ steps: string[] = []; static queries = ['read']; read() {{ return this.steps; }} {base_members} }}
         class Item extends Base {{ {item_members} }}"
    )
}

#[test]
fn each_class_of_a_hierarchy_migrates_once_with_its_own_version() {
    let format_step = |name: &str, version: u32| {
        format!(
            "static migrations = {{ async {version}() {{ await getRef(this).read(); this.steps.push('{name} {}'); }} }};",
            version - 1
        )
    };
    let (base, item) = (|version| format_step("Base", version), |version| format_step("Item", version));
    let mut cluster = Cluster::new(&format_hierarchy("", &item(2)));
    let [eager, lazy] = [(); 2].map(|()| cluster.create_item());
    cluster.deploy(&format_hierarchy(&base(2), &item(2)));
    cluster.expect_fields(eager, r#"["Base 1"]"#);
    cluster.deploy(&format_hierarchy(&base(2), &item(3)));
    cluster.expect_fields(eager, r#"["Base 1", "Item 2"]"#);
    cluster.expect_fields(lazy, r#"["Base 1", "Item 2"]"#);
}

#[test]
fn a_subclass_with_or_without_a_version_runs_the_function_of_its_base_class_once() {
    let base_members = "static migrations = { 2() { this.steps.push('from 1'); } };";
    for item_members in ["", "static version = 2;", "static migrations = { 2() {} };"] {
        let mut cluster = Cluster::new(&format_hierarchy("", ""));
        let item = cluster.create_item();
        cluster.deploy(&format_hierarchy(base_members, item_members));
        cluster.expect_fields(item, r#"["from 1"]"#);
    }
}

#[test]
fn a_new_base_class_with_a_migration_needs_a_migration_of_the_subclass() {
    let (mut cluster, item) = store_item("");
    let base = "static migrations = { 2() { throw new Error('the object never had version 1 of Base'); } };";
    cluster.expect_refusal(&format_hierarchy(base, ""), "Item has the new base class Base");
    let source = format_hierarchy(base, "static migrations = { 2() { this.steps.push('Item'); } };");
    cluster.expect_refusal(&source, "move it to the next version of Item.migrations");
    cluster.accepted_changes.push("Base".into());
    cluster.deploy(&source);
    cluster.expect_fields(item, r#"["Item"]"#);
}

#[test]
fn a_migration_that_does_not_convert_its_field_aborts_until_it_is_corrected() {
    for (old_field, new_field, correction) in [
        ("n = new Counter();", "n = new Counter(0, { min: 0 });", "new Counter(await this.n.get(), { min: 0 })"),
        ("n = [1];", "n = [1n];", "this.n.map(BigInt)"),
        ("", "n: number; constructor() { super(); this.n = 1; }", "1"),
    ] {
        let format_source = |value| {
            format_item(&format!(
                "{new_field} static migrations = {{ async 2() {{ this.n = {value}; }} }}; touch() {{}}"
            ))
        };
        let (mut cluster, item) = store_item(old_field);
        cluster.deploy(&format_source("this.n"));
        expect_failure(
            cluster.harness.call_on(item, "touch", &[]),
            ErrorCode::InvalidValue,
            "Item.n does not have the type",
        );
        cluster.deploy_hotfix(&format_source(correction));
        cluster.harness.call_on(item, "touch", &[]).unwrap();
    }
}

#[test]
fn an_object_that_escaped_the_search_is_not_misread() {
    let mut cluster = Cluster::new(&format_item("sold = true;"));
    let plan = cluster.plan_deploy(&format_item("isSold = false;")).unwrap();
    let item = cluster.create_item();
    cluster.install_plan(plan);
    expect_failure(
        cluster.harness.call_on(item, "read", &[]),
        ErrorCode::MethodNotAllowed,
        "--convert 'Item=EARLIER.ts'",
    );
}

#[test]
fn a_deploy_leaves_a_destroyed_root_destroyed() {
    let mut harness = Harness::new("export default class Root extends Persistent { reset() { destroy(this); } }");
    harness.expect_success("reset");
    decode_execution(harness.execute(vatline_model::InvocationKind::CreateRoot, harness.root, "", &[])).unwrap();
    harness.expect_failure("reset", ErrorCode::ObjectDestroyed, "destroyed");
}

#[test]
fn a_deploy_leaves_a_root_destroyed_that_an_earlier_release_has_destroyed() {
    let mut harness = Harness::new("export default class Root extends Persistent { reset() { destroy(this); } }");
    harness.expect_success("reset");
    // Releases 0.1.0 and 0.2.0 left only the count of 0.
    let mut rows = harness.store.rows.iter_mut();
    let (_, counts) = rows.find(|(address, _)| address.key.is_in(vatline_model::KeySpace::ClassCount)).unwrap();
    *counts = vatline_model::Row::default().with_changes([(&b"Root"[..], Some(&vatline_model::encode_counter(0)[..]))]);
    decode_execution(harness.execute(vatline_model::InvocationKind::CreateRoot, harness.root, "", &[])).unwrap();
    harness.expect_failure("reset", ErrorCode::ObjectDestroyed, "destroyed");
}

#[test]
fn previous_code_runs_until_a_prepared_deploy_is_installed() {
    let format_source =
        |value| format!("export default class Root extends Persistent {{ get() {{ return {value}; }} }}");
    let mut harness = Harness::new(&format_source(1));
    let get_value = |harness: &mut Harness| {
        decode_execution(harness.execute(vatline_model::InvocationKind::Call, harness.root, "get", &[]))
            .unwrap()
            .as_i64()
    };
    let valid = vatline_compiler::compile_sources(&[(
        "app.ts",
        &format!("import {{ Persistent }} from 'vatline';{}", format_source(2)),
    )]);
    for (number, bundle, expected) in [(2, "invalid".into(), 1), (3, valid.unwrap().to_application().bundle, 2)] {
        while !harness.engine.prepare_deploy(DeployNumber(number), &bundle) {
            assert_eq!(get_value(&mut harness), Some(1));
        }
        assert_eq!(get_value(&mut harness), Some(1));
        assert_eq!(harness.engine.install_deploy(DeployNumber(number), &bundle).is_ok(), expected == 2);
        assert_eq!(get_value(&mut harness), Some(expected));
    }
}

#[test]
fn a_prepared_deploy_is_not_installed_for_another_bundle_with_its_number() {
    let format_source =
        |value| format!("export default class Root extends Persistent {{ get() {{ return {value}; }} }}");
    let mut harness = Harness::new(&format_source(1));
    let [abandoned, current] = [2, 3].map(|value| {
        let source = format!("import {{ Persistent }} from 'vatline';{}", format_source(value));
        vatline_compiler::compile_sources(&[("app.ts", &source)]).unwrap().to_application().bundle
    });
    harness.engine.prepare_deploy(DeployNumber(2), &abandoned);
    harness.engine.install_deploy(DeployNumber(2), &current).unwrap();
    let execution = harness.execute(vatline_model::InvocationKind::Call, harness.root, "get", &[]);
    assert_eq!(decode_execution(execution).unwrap().as_i64(), Some(3));
}
