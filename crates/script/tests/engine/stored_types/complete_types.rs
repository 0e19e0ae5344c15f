//! Changes in the parts of a declaration that release 0.4.0 did not compare.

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
        cluster.expect_refusal(&format_item(new), "set `static version = 2` in Item");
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
        let step = "static version = 2; migrate() { this.a = new Counter(0, { min: -100 }); }";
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
        ("Omit<Account, 'describe'>", [false, true]),
        ("{ target: Ref<Account>; method: keyof Account }", [false, true]),
        ("Data<Account>", [false, true]),
        ("Link<Account>", [false, true]),
        ("Parameters<Account['describe']>", [false, false]),
        ("Ref<InstanceType<typeof Account>>", [false, false]),
        ("Link<Ref<Account | Other>>", [false, false]),
        ("Parameters<Ref<InstanceType<typeof Account>>['describe']>", [false, true]),
        ("ReturnType<Account['describe']>", [true, false]),
        ("ReturnType<Ref<InstanceType<typeof Account>>['describe']>", [true, true]),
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
