//! Deploys that change a type which no plain annotation shows, or which was unchecked.

pub mod complete_types;
mod earlier_names;
mod random_edits;
mod remaining_gaps;

use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*};

#[test]
fn a_rename_is_found_however_the_type_is_written() {
    let declarations = "interface Sale { sold?: boolean } const SALES: { all: Sale[] } = { all: [] };
        const FLAGS = { sold: false }; function createFlags() { return { sold: false }; }
        type Element<T> = T extends (infer E)[] ? E : never; type Table<T> = PersistentMap<string, T>;
        class Registry<T> extends Persistent { entries = new PersistentMap<string, T>(); last: unknown; }";
    let fields = [
        "state = { all: [] as Sale[] };",
        "state = SALES;",
        "declare state: Sale;",
        "state = { all: new Map<string, Sale>() };",
        "state = { ...FLAGS };",
        "state = createFlags();",
        "state?: ReturnType<typeof createFlags>;",
        "state?: { last: Partial<Element<Sale[]>> };",
        "state: Table<Sale> = new PersistentMap();",
        "state; constructor(sale?: Sale) { super(); this.state = sale; }",
    ];
    let classes = [
        "class Item extends Registry<Sale> {}",
        "interface Item { state?: Sale } class Item extends Persistent {}",
        "interface Item { state?: Table<Sale> } class Item extends Persistent {}",
        "interface State { state: Sale } interface Item extends State {} class Item extends Persistent {}",
        "class Item<T = Sale> extends Registry<T> {}",
        "class Item extends Registry<number> { declare last: Sale | undefined; }",
    ];
    for class in fields.map(format_item).into_iter().chain(classes.map(String::from)) {
        let source = format!("{declarations} {class}");
        let mut cluster = Cluster::new(&source);
        cluster.create_item();
        cluster.deploy(&source.replace("{ ", "{ /* comment */\n"));
        cluster.expect_refusal(&source.replace("sold", "isSold"), "changes from");
    }
}

#[test]
fn a_changed_opaque_type_needs_a_migration() {
    let format_source = |properties, members| {
        let item = format_item(&format!("sale: Element<{{ {properties} }}[]> = {{ cents: 5 }}; {members}"));
        format!("type Element<T> = T extends (infer E)[] ? E : never; {item}")
    };
    let mut cluster = Cluster::new(&format_source("cents: number", ""));
    let item = cluster.create_item();
    cluster.expect_refusal(&format_source("mills: number", ""), "add version 2 to Item.migrations, and convert it");
    let migration = "static migrations = { 2() { this.sale = { mills: this.sale.cents * 10 }; } };";
    cluster.deploy(&format_source("mills: number", migration));
    cluster.expect_refusal(&format_source("micros: number", migration), "add version 3 to Item.migrations");
    cluster.expect_fields(item, r#"{"sale": {"mills": 50}}"#);
}

#[test]
fn a_value_that_was_stored_without_a_type_is_checked_by_its_upgrade() {
    let entries = "constructor() { super(); this.a.set(0, '100'); }";
    for (old, new) in [
        ("a: any = '100';", "a = 0;"),
        ("a: { b: unknown } = { b: { sold: true } };", "a = { b: { isSold: false } };"),
        ("a = null;", "a = 0;"),
        ("a: any = 5;", "a = new Counter();"),
        ("a?: any;", "a: number; constructor() { super(); this.a = 1; }"),
        ("a: Ref = getRef(this);", "a!: Ref<Root>;"),
        ("a: any = ['100']; b: any = this.a;", "a = [0]; b: any;"),
        (
            &format!("a = new PersistentMap<number, any>(); {entries}"),
            &format!("a = new PersistentMap<number, number>(); {entries}"),
        ),
    ] {
        let format_members =
            |members| format!("get() {{ return this.a instanceof PersistentMap ? this.a.get(0) : this.a; }} {members}");
        let (mut cluster, item) = store_item(&format_members(old));
        let expected = cluster.harness.call_on(item, "get", &[]).unwrap();
        cluster.expect_refusal(&format_item(&format_members(new)), "add version 2 to Item.migrations");
        cluster.deploy(&format_version(2, &format_members(new), ""));
        expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "migration");
        cluster.deploy_revert(&format_version(3, &format_members(old), ""));
        assert_eq!(cluster.harness.call_on(item, "get", &[]), Ok(expected), "{old}");
    }
}

#[test]
fn an_untyped_value_is_readable_if_it_has_the_new_type_or_is_converted() {
    for (old, new, expected) in [
        ("a: any = 100;", "static version = 2; a = 0;", "100"),
        ("a: any = '100';", "a = 0; static migrations = { 2() { this.a = Number(this.a); } };", "100"),
        ("a: any = { usd: 1 };", "static version = 2; a = {} as Record<'usd' | 'eur', number>;", r#"{"usd": 1}"#),
    ] {
        let (mut cluster, item) = store_item(old);
        cluster.deploy(&format_item(new));
        cluster.expect_fields(item, &format!(r#"{{"a": {expected}}}"#));
    }
}

#[test]
fn a_merged_interface_needs_evident_properties() {
    let declarations = "type Element<T> = T extends (infer E)[] ? E : never; type State = Element<{ a: number }[]>;";
    let source = |class| format!("import {{ Persistent }} from 'vatline'; {declarations} {class} export default Item;");
    let compile =
        |class| vatline_compiler::compile_sources(&[("app.ts", &source(class))]).map_err(|error| error.to_string());
    let error = compile("interface Item extends State {} class Item extends Persistent {}").unwrap_err();
    assert!(error.contains("cannot work out the fields of this interface"), "{error}");
    compile("class Item extends Persistent { declare a: State['a']; }").unwrap();
}
