//! Changes in the parts of a declaration that release 0.4.0 did not compare.

use vatline_bundle::DeployMode;
use vatline_model::ErrorCode;

use crate::{cluster::*, harness::*};

const DECLARATIONS: &str = "interface Sale { sold?: boolean } type Reason = 'fraud' | 'sold';
    class Flags { sold = false; format() { return ''; } } interface Tables { sales: PersistentList<Sale> }
    class Account extends Persistent { sale: Sale = {}; describe(): Sale { return {}; } infer() { return this.sale; } other() {} }";

#[test]
fn a_rename_is_found_in_each_part_of_a_type() {
    for field in [
        "a: number[] | PersistentList<Sale> = [];",
        "a: PersistentList<number> | Sale[] = [];",
        "a?: PersistentList<number> | PersistentMap<string, Sale>;",
        "a; constructor(isLarge = true) { super(); this.a = isLarge ? new PersistentMap<string, Sale>() : undefined; }",
        "a: Tables['sales'] = new PersistentList();",
        "a: NonNullable<PersistentList<Sale> | null> = new PersistentList();",
        "a?: ReturnType<Account['describe']>;",
        "a?: Awaited<ReturnType<Ref<Account>['infer']>>;",
        "a?: Account['sale'];",
        "a?: Pick<Account, 'sale'>;",
        "a?: ReturnType<typeof Account.prototype.describe>;",
        "a?: Omit<Flags, 'format'>;",
        "a?: Awaited<Promise<Sale>>;",
        "a: 'open' | `frozen:${Reason}` = 'open';",
        "a?: `${Reason}-${number}`;",
        "a?: Uppercase<Reason>;",
        "a = new Array(3).fill({ sold: false });",
        "a = Array(3).fill({ sold: false });",
    ] {
        let source = format!("{DECLARATIONS} {}", format_item(field));
        let mut cluster = Cluster::new(&source);
        cluster.create_item();
        let unrelated_edit =
            source.replace("other() {}", "other(a: number) { return a; }").replace("return ''", "return 'a'");
        assert!(cluster.plan_deploy(&unrelated_edit).unwrap().backfills.is_empty(), "{field}");
        cluster.expect_refusal(&source.replace("sold", "isSold"), "Item.a changes from");
    }
}

#[test]
fn a_narrowed_union_needs_a_migration_that_converts_the_lost_member() {
    for (old, new, step) in [
        (
            "a: PersistentMap<string, number> | null = null;",
            "a = new PersistentMap<string, number>();",
            "this.a = new PersistentMap();",
        ),
        (
            "a: Counter | null = new Counter(); set() { this.a = null; }",
            "a = new Counter();",
            "this.a = new Counter();",
        ),
        ("a: number | Counter = 5; set() { this.a = new Counter(5); }", "a = 5;", "this.a = 5;"),
        ("a: number | string = 5;", "a: string | Counter = '';", "this.a = new Counter();"),
        ("a: PersistentList<number> | number[] = [];", "a: PersistentList<number> | null = null;", "this.a = null;"),
        ("a: `is:${'a' | 'b'}` = 'is:a';", "a: `is:${'b' | 'c'}` = 'is:b';", "this.a = 'is:c';"),
        ("a = new Array(3).fill('0');", "a = new Array(3).fill(0);", "this.a = this.a.map(Number);"),
    ] {
        let (mut cluster, item) = store_item(old);
        if old.contains("set()") {
            cluster.harness.call_on(item, "set", &[]).unwrap();
        }
        cluster.expect_refusal(&format_item(new), "add version 2 to Item.migrations");
        expect_failure(
            cluster.check_deploy(&format_version(2, new, "")).map(|_| 0.into()),
            ErrorCode::InvalidValue,
            "Item.a",
        );
        cluster.check_deploy(&format_version(2, new, step)).unwrap();
    }
}

#[test]
fn a_widened_union_needs_nothing() {
    for (old, new) in [
        ("a = new Counter();", "a: Counter | null = new Counter();"),
        ("a = 5;", "a: number | Counter = 5;"),
        ("a?: PersistentList<number>;", "a?: PersistentList<number | string> | null;"),
        ("a?: `is:${'a'}`;", "a?: `is:${'a' | 'b'}`;"),
        ("a?: `id-${number}`;", "a?: string;"),
        ("a = new Array(3).fill(0);", "a = new Array(4).fill(1);"),
        ("a = new Array(3).fill(0);", "a: any[] = [];"),
    ] {
        let (cluster, _) = store_item(old);
        assert!(cluster.plan_deploy(&format_item(new)).unwrap().backfills.is_empty(), "{new}");
    }
}

#[test]
fn each_bound_that_a_construction_assigns_is_compared() {
    let (bounded, plain) = ("this.a = new Counter(0, { min: -5000 });", "this.a = new Counter(0, { min: 0 });");
    let format_constructor = |body: &str| format!("constructor(isPremium = true) {{ super(); {body} }}");
    for (base_members, members) in [
        ("", format!("a: Counter; {}", format_constructor(&format!("if (isPremium) {bounded} else {plain}")))),
        ("a = new Counter(0, { min: 0 });", format_constructor(bounded)),
        ("", format!("a!: Counter; {} open() {{ {bounded} }}", format_constructor("this.open();"))),
        ("", format!("a!: Counter; {}", format_constructor("open(this, -5000);"))),
    ] {
        let format_source = |members: &str| {
            let open = "function open(item: Item, min: number) { item.a = new Counter(0, { min }); }";
            format!(
                "{open} {}",
                crate::initializers::format_hierarchy(
                    base_members,
                    &format!("{members} take() {{ this.a.add(-4000); }}")
                )
            )
        };
        let mut cluster = Cluster::new(&format_source(&members));
        let (item, members) = (cluster.create_item(), members.replace("5000", "100"));
        cluster.expect_refusal(&format_source(&members), "assign it a new Counter");
        let step = "static migrations = { 2() { this.a = new Counter(0, { min: -100 }); } };";
        cluster.deploy(&format_source(&format!("{members} {step}")));
        cluster.harness.finish_backfill().unwrap();
        assert!(cluster.harness.call_on(item, "take", &[]).is_err(), "{members}");
    }
}

#[test]
fn a_new_initializer_replaces_an_undefined_parameter_property() {
    let (mut cluster, item) =
        store_item("constructor(public a: number | undefined = 50) { super(); } clear() { this.a = undefined; }");
    cluster.harness.call_on(item, "clear", &[]).unwrap();
    let kept_item = cluster.create_item();
    cluster.deploy(&format_item("a: number = 100;"));
    cluster.expect_fields(item, r#"{"a": 100}"#);
    cluster.expect_fields(kept_item, r#"{"a": 50}"#);
}

#[test]
fn an_initializer_cannot_keep_the_initial_value_of_a_new_field_that_the_migration_changes() {
    let (mut cluster, item) = store_item("stock = 5;");
    let (members, step) =
        ("count = 0; free = this.count; total = this.count;", "this.count = this.stock; delete this.stock;");
    cluster.deploy(&format_version(2, members, step));
    cluster.expect_invalid_upgrade(item, "the initializer of Item.free read Item.count before");
    cluster.deploy_hotfix(&format_version(2, members, &format!("{step} this.free = 0;")));
    cluster.expect_invalid_upgrade(item, "the initializer of Item.total read Item.count before");
    cluster.deploy_hotfix(&format_version(2, members, &format!("{step} this.free = 0; this.total = 5;")));
    cluster.expect_fields(item, r#"{"count": 5, "free": 0, "total": 5}"#);
}

#[test]
fn the_body_of_a_method_counts_only_if_the_type_can_use_its_result() {
    let declarations = "class Account extends Persistent { balance = 0; describe() { return { rate: 1.5 }; } }
        class Other extends Persistent {} type Link<T> = T extends Persistent ? Ref<T> : T;
        type Data<T> = { [K in keyof T as T[K] extends (...all: any[]) => any ? never : K]: T[K] };
        type Result<T> = T extends () => infer R ? R : never; type Summary<T> = T extends { describe(): infer R } ? R : never;
        class Report extends Persistent { get summary() { return this.describe(); } describe() { return { rate: 1.5 }; } }";
    let edits = [("rate: 1.5", "percent: 150"), ("balance = 0;", "balance = 0; open(): void {}")];
    for (field_type, expected_refusals) in [
        ("Omit<Account, 'describe'>", [false, false]),
        ("{ target: Ref<Account>; method: keyof Account }", [false, false]),
        ("Data<Account>", [false, true]),
        ("Link<Account>", [false, true]),
        ("Parameters<Account['describe']>", [false, false]),
        ("Ref<InstanceType<typeof Account>>", [false, false]),
        ("Link<Ref<Account | Other>>", [false, false]),
        ("Parameters<Ref<InstanceType<typeof Account>>['describe']>", [false, false]),
        ("ReturnType<Account['describe']>", [true, false]),
        ("ReturnType<Ref<InstanceType<typeof Account>>['describe']>", [true, false]),
        ("Result<Account['describe']>", [true, false]),
        ("Summary<Account>", [true, true]),
        ("Report['summary']", [true, false]),
        ("Omit<Report, 'describe'>", [true, false]),
    ] {
        let source = format!("{declarations} {}", format_item(&format!("a?: {field_type};")));
        let mut cluster = Cluster::new(&source);
        cluster.create_item();
        let refusals = edits.map(|(old, new)| cluster.plan_deploy(&source.replace(old, new)).is_err());
        assert_eq!(refusals, expected_refusals, "{field_type}");
    }
}

/// The declarations and the type of each field that has a property `cents` only through a derivation.
pub const DERIVED_TYPES: &[(&str, &str)] = &[
    ("", "Awaited<ReturnType<Shop['createReceipt']>>"),
    ("async function load(stall: Ref<Stall>) { return stall.getQuote(); }", "Awaited<ReturnType<typeof load>>"),
    ("type StallRef = Ref<Stall>;", "Awaited<ReturnType<StallRef['getQuote']>>"),
    ("async function load() { return Stall.createQuote(); }", "Awaited<ReturnType<typeof load>>"),
    ("function load(stall: Stall) { const quote = stall.getQuote(); return quote; }", "ReturnType<typeof load>"),
    ("function load(stall: Stall) { const { quote } = stall; return quote; }", "ReturnType<typeof load>"),
    ("type Results<T> = { [K in keyof T]: Awaited<ReturnType<T[K]>> }[keyof T];", "Results<Ref<Stall>>"),
    ("type Quote<T> = T extends { getQuote(): Promise<infer R> } ? R : never;", "Quote<Ref<Stall>>"),
    ("interface Quote {} interface Quote { cents: number } type Stored<T> = T extends {} ? T : 0;", "Stored<Quote>"),
    ("declare global { interface Quote extends Price {} interface Price { cents: number } }", "Quote"),
    ("declare namespace Prices { export interface Quote { cents: number } }", "Prices.Quote"),
    ("class Box<T> extends Persistent { value!: T } class Tin extends Box<{ cents: number }> {}", "Tin['value']"),
    ("class Tin extends Persistent { value; constructor() { super(); this.value = { cents: 5 }; } }", "Tin['value']"),
    ("class Tin extends Persistent { #a = { cents: 5 }; get value() { return this.#a; } }", "Tin['value']"),
    ("class Tin extends Persistent { private a = { cents: 5 }; value = this.a; }", "Tin['value']"),
    ("class Tin extends Persistent { add(...all: { cents: number }[]) {} }", "Parameters<Tin['add']>[0]"),
    ("class Tin extends Persistent { add<T extends { cents: number }>(one: T) {} }", "Parameters<Tin['add']>[0]"),
    ("class Tin<T = { cents: number }> extends Persistent { value!: T }", "Tin['value']"),
    (
        "class Tin extends Persistent { getSelf() { return getRef(this); } getQuote() { return { cents: 5 }; } }",
        "Awaited<ReturnType<ReturnType<Tin['getSelf']>['getQuote']>>",
    ),
];

/// The classes that [`DERIVED_TYPES`] use.
pub const DERIVATION_CLASSES: &str = "class Stall extends Persistent {
        quote = { cents: 5 }; static createQuote() { return { cents: 5 }; } getQuote() { return { cents: 5 }; } }
    class Shop extends Persistent {
        async createReceipt(stall: Ref<Stall>) { return stall.getQuote(); } getRate() { return 1.5; } }";

#[test]
fn a_rename_is_found_through_each_derivation() {
    let own_types = ["ReturnType<this['sample']>", "ReturnType<typeof this.sample>", "this['price']"];
    let mut accepted_types = Vec::new();
    for (declarations, entry_type) in DERIVED_TYPES.iter().copied().chain(own_types.map(|own_type| ("", own_type))) {
        let members = format!("a = new PersistentList<{entry_type}>(); sample() {{ return {{ cents: 5 }}; }}");
        let members = format!("{members} get price() {{ return this.sample(); }}");
        let source = format!("{DERIVATION_CLASSES} {declarations} {}", format_item(&members));
        let mut cluster = Cluster::new(&source);
        cluster.create_item();
        assert!(cluster.plan_deploy(&source.replace("1.5", "2.5")).unwrap().backfills.is_empty(), "{entry_type}");
        let result = cluster.plan_deploy(&source.replace("cents", "mills"));
        if !result.is_err_and(|refusal| refusal.contains("Item.a changes from")) {
            accepted_types.push((declarations, entry_type));
        }
    }
    assert_eq!(accepted_types, []);
}

#[test]
fn an_edit_that_keeps_a_derived_type_needs_nothing() {
    let mut refused_members = Vec::new();
    for members in [
        "fee = 100; a = new PersistentList<Partial<Pick<Item, 'fee'>>>();",
        "limits = { max: 100 }; a: Item['limits'][] = [];",
        "fee = 100; a?: Item['fee'] extends number ? number : never;",
        "a?: ReturnType<Item['describe']>; describe() { return { item: getRef(this) }; } getFee() { return 100; }",
        "a?: keyof Item; open100() {} open1() {} /* Addition. */",
        "size = 5; fee = 0; a!: Counter; constructor() { super(); this.open(100); }
         open(fee: number) { this.fee = fee; this.a = new Counter(0, { max: this.size }); }",
        "fee = 0; a!: Counter; constructor() { super(); this.open(100, 5); }
         open(fee: number, size: number) { this.fee = fee; this.a = new Counter(0, { max: size * 2 }); }",
    ] {
        let edited = members.replace(" 100", " 150").replace("(100", "(150").replace("/* Addition. */", "close() {}");
        if !store_item(members).0.plan_deploy(&format_item(&edited)).is_ok_and(|plan| plan.backfills.is_empty()) {
            refused_members.push(members);
        }
    }
    assert_eq!(refused_members, [""; 0]);
    let members = "a?: keyof Item; open() {}";
    store_item(members).0.expect_refusal(&format_item(&members.replace("open", "start")), "Item.a changes from");
}

#[test]
fn a_bound_changes_with_the_variables_of_a_method_that_the_constructor_calls() {
    for body in [
        "const max = 100; this.a = new Counter(0, { max });",
        "const max = size * 2; this.a = new Counter(0, { max });",
        "this.assign(0, size); } assign(fee: number, max: number) { this.a = new Counter(0, { max });",
    ] {
        let argument = if body.contains("100") { 5 } else { 100 };
        let members =
            format!("a!: Counter; constructor() {{ super(); this.open({argument}); }} open(size: number) {{ {body} }}");
        store_item(&members).0.expect_refusal(&format_item(&members.replace("100", "150")), "assign it a new Counter");
    }
}

#[test]
fn a_confirmation_accepts_an_edited_source_of_a_type_or_a_bound_also_in_a_hotfix() {
    for members in [
        "a = new PersistentList<ReturnType<Item['getRate']>>(); getRate() { return 100; }",
        "a: Counter; constructor(size = 5) { super(); this.a = new Counter(0, { max: Math.min(size, 100) }); }",
    ] {
        for mode in [DeployMode::Ordinary, DeployMode::Hotfix, DeployMode::Revert] {
            let (mut cluster, item) = store_item(members);
            cluster.deploy(&format_version(2, members, "console.log();"));
            let (version, step) = if mode == DeployMode::Revert { (3, "") } else { (2, "console.log();") };
            let source = format_version(version, &members.replace("100", "150"), step);
            if mode == DeployMode::Ordinary {
                cluster.harness.finish_backfill().unwrap();
            }
            let refusal = cluster.plan_in_mode(&source, mode).err().unwrap();
            assert!(refusal.contains("confirm that with `--accept-change Item.a`"), "{refusal}");
            cluster.accepted_changes = vec!["Item.a".into()];
            let other_kind = source.replace("PersistentList<", "PersistentMap<string, ").replace("max:", "min:");
            assert!(cluster.plan_in_mode(&other_kind, mode).is_err(), "{other_kind}");
            cluster.install_plan(cluster.plan_in_mode(&source, mode).unwrap());
            cluster.accepted_changes.clear();
            cluster.harness.finish_backfill().unwrap();
            cluster.harness.upgrade_object(item).unwrap();
            assert!(cluster.plan_deploy(&source).unwrap().backfills.is_empty(), "{source}");
        }
    }
}
