//! Deploys over the code of releases 0.1.0 and 0.2.0, which described neither statements nor initializers.

use std::time::Duration;

use vatline_bundle::{Bound, Bundle, Content, DeployPlan, Module};
use vatline_model::{DeployNumber, ErrorCode, Reference};

use crate::{
    cluster::*,
    harness::{compile_source, expect_failure},
    idle_objects::format_version,
    initializers::format_hierarchy,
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

fn plan_first_deploy(mut earlier: Bundle, later: &Bundle) -> Result<(), String> {
    earlier.schema.has_earlier_format = true;
    let plan = DeployPlan::new(&later.to_application(), Some(&earlier.to_application()), DeployNumber(2));
    plan.map(drop).map_err(|error| error.to_string())
}

#[test]
fn the_first_deploy_needs_the_unchanged_imports_and_exports() {
    let compile_edited = |old_text, new_text| {
        let files = [
            (
                "app.ts",
                "import { Persistent } from 'vatline'; import { rate } from './index.ts'; export default class Root extends Persistent { getRate() { return rate; } }",
            ),
            ("index.ts", "export { rate, fee } from './europe.ts'; export { rate as other } from './asia.ts';"),
            ("europe.ts", "const low = 1, high = 2; export { low as rate, high as fee };"),
            ("asia.ts", "export const rate = 3, fee = 4;"),
        ];
        let files = files.map(|file| <[_; 2]>::from(file).map(|text| text.replace(old_text, new_text)));
        vatline_compiler::compile_sources(&files.each_ref().map(|[name, text]| (&**name, &**text))).unwrap()
    };
    for (old_text, new_text) in [
        ("import { rate }", "import { fee as rate }"),
        ("low as rate, high as fee", "high as rate, low as fee"),
        ("europe.ts'; export { rate as other } from './asia", "asia.ts'; export { rate as other } from './europe"),
    ] {
        let message = plan_first_deploy(compile_edited("", ""), &compile_edited(old_text, new_text)).unwrap_err();
        assert!(message.contains("port of `"), "{message}");
    }
    plan_first_deploy(compile_edited("", ""), &compile_edited("europe.ts", "renamed.ts")).unwrap();
}

#[test]
fn the_first_deploy_needs_the_order_of_definitions_and_the_sources_of_star_exports() {
    let compile_edited = |old_text, new_text| {
        let files = [
            (
                "app.ts",
                "import { Persistent } from 'vatline'; import { rate } from './home.ts'; import './abroad.ts'; import './item.ts';
                 export default class Root extends Persistent { ids = [1, 2]; a: any = this.ids.pop(); b: any = this.ids.pop(); c = rate; }",
            ),
            ("home.ts", "export * from './europe.ts'; export * from './types.ts';"),
            ("abroad.ts", "export * from './asia.ts'; import './europe.ts';"),
            ("europe.ts", "export const rate = 1; export const fee = 2;"),
            ("asia.ts", "export const rate = 3;"),
            ("types.ts", "export type Rate = number;"),
            ("item.ts", "import { Persistent } from 'vatline'; export class Item extends Persistent { x = 1; y = 2; }"),
        ];
        let files = files.map(|file| <[_; 2]>::from(file).map(|text| text.replace(old_text, new_text)));
        vatline_compiler::compile_sources(&files.each_ref().map(|[name, text]| (&**name, &**text))).unwrap()
    };
    for (old_text, new_text, expected) in [
        ("a: any = this.ids.pop(); b", "b: any = this.ids.pop(); a", "of the definitions in app.ts"),
        ("rate = 1; export const fee = 2", "fee = 2; export const rate = 1", "of the definitions in europe.ts"),
        ("x = 1; y = 2;", "y = 2; x = 1;", "the module of `class Item"),
        ("* from './europe.ts'", "* from './asia.ts'", "the export of `*` in home.ts"),
        ("home.ts'; import './abroad", "abroad.ts'; import './home", "the export of `*` in abroad.ts"),
    ] {
        let message = plan_first_deploy(compile_edited("", ""), &compile_edited(old_text, new_text)).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    for (old_text, new_text) in [("", ""), ("item.ts", "renamed.ts"), ("* from './types", "type * from './types")] {
        plan_first_deploy(compile_edited("", ""), &compile_edited(old_text, new_text)).unwrap();
    }
}

#[test]
fn the_first_deploy_can_omit_a_module_that_only_supplies_types() {
    let compile_with_import = |import: &str| {
        let root = format!(
            "import {{ Persistent }} from 'vatline'; {import} export default class Root extends Persistent {{}}"
        );
        let item = "import { Persistent } from 'vatline'; export class Item extends Persistent {}";
        let files = [("app.ts", &*root), ("types.ts", "export enum State { Free, Sold }"), ("item.ts", item)];
        vatline_compiler::compile_sources(&files).unwrap()
    };
    let later = compile_with_import("import type { State } from './types.ts';");
    // The entry module of format 1 imports every module, also one that only supplies types.
    plan_first_deploy(compile_with_import("import './types.ts';"), &later).unwrap();
    for (import, expected) in
        [("export { State } from './types.ts';", "State"), ("import type { Item } from './item.ts';", "Item")]
    {
        let message = plan_first_deploy(compile_with_import(import), &later).unwrap_err();
        assert!(message.contains("the deploy changes") && message.contains(expected), "{message}");
    }
}

/// Compiles a root with `members`, whose type `State` is in the module `types`.
fn compile_with_state(import: &str, members: &str, types: &str) -> Bundle {
    let root = format!(
        "import {{ Persistent }} from 'vatline'; import type {{ State }} from './types.ts'; {import}
         export default class Root extends Persistent {{ {members} }}"
    );
    vatline_compiler::compile_sources(&[("app.ts", &root), ("types.ts", types)]).unwrap()
}

fn format_constant_object(properties: &str) -> String {
    format!(
        "export const States = {{ {properties} }} as const; export type State = (typeof States)[keyof typeof States];"
    )
}

#[test]
fn the_first_deploy_needs_the_unchanged_literals_of_a_type_only_module() {
    for members in ["state?: State;", "setStates(states: State[]) {}"] {
        for [unchanged, edited] in [
            ["Free: 0, Sold: 1", "Free: 1, Sold: 0"].map(format_constant_object),
            ["Free: 'a', Sold: 'b'", "Free: 'b', Sold: 'a'"].map(format_constant_object),
            ["Free, Sold", "Free, Reserved, Sold"].map(|names| format!("export enum State {{ {names} }}")),
        ] {
            let [unchanged, edited] = [unchanged, edited].map(|types| compile_with_state("", members, &types));
            let mut earlier = unchanged.clone();
            earlier.schema.members.clear();
            for field in &mut earlier.schema.declarations[0].fields {
                let Content::Value(value_type) = &mut field.content else { continue };
                value_type.enum_members.clear();
            }
            plan_first_deploy(earlier.clone(), &unchanged).unwrap();
            let message = plan_first_deploy(earlier, &edited).unwrap_err();
            assert!(message.contains("changes the literals in the type of Root."), "{message}");
        }
    }
}

#[test]
fn the_first_deploy_over_format_1_needs_the_unchanged_values_of_a_type_only_module() {
    for [unchanged, edited] in [
        ["Free: 0, Sold: 1", "Sold: 0, Free: 1"].map(format_constant_object),
        ["Free: 'a', Sold: 'b'", "Sold: 'a', Free: 'b'"].map(format_constant_object),
        ["export enum State { Free, Sold }", "enum Sale { Sold, Free } export type State = Sale;"].map(String::from),
    ] {
        let mut earlier = compile_with_state("import './types.ts';", "state?: unknown;", &unchanged);
        earlier.schema.members.clear();
        let [unchanged, edited] = [unchanged, edited].map(|types| compile_with_state("", "state?: State;", &types));
        plan_first_deploy(earlier.clone(), &unchanged).unwrap();
        let message = plan_first_deploy(earlier, &edited).unwrap_err();
        assert!(message.contains("changes the value of") && message.contains(".Free"), "{message}");
    }
}

#[test]
fn the_first_deploy_compares_the_further_declarations_of_an_enum_with_the_earlier_code() {
    const IMPORT: &str = "import './types.ts';";
    let unchanged = "export enum State { Free, Sold } export enum State { Lost = 2 }";
    let plan_deploy = |[earlier_import, later_import]: [&str; 2], has_history: bool, types: &str| {
        // Earlier compilers derived the guard from the first declaration.
        let mut earlier = compile_with_state(earlier_import, "setStates(states: (0 | 1)[]) {}", unchanged);
        if has_history {
            let plan = DeployPlan::new(&earlier.to_application(), None, DeployNumber(1)).unwrap();
            earlier = Bundle::decode(&plan.application.bundle).unwrap();
        }
        earlier.schema.members.clear();
        plan_first_deploy(earlier, &compile_with_state(later_import, "setStates(states: State[]) {}", types))
    };
    for (imports, has_history) in [([IMPORT; 2], true), ([IMPORT; 2], false), ([IMPORT, ""], false)] {
        plan_deploy(imports, has_history, unchanged).unwrap();
        for (old_text, new_text) in
            [("Sold", "Sold = 3"), ("Free, Sold", "Free = 1, Sold = 0"), ("Lost = 2", "Held = 2, Lost")]
        {
            let message = plan_deploy(imports, has_history, &unchanged.replace(old_text, new_text)).unwrap_err();
            assert!(message.contains("an earlier release deployed"), "{message}");
        }
    }
    let message = plan_deploy([""; 2], true, &unchanged.replace("Lost = 2", "Held = 2, Lost")).unwrap_err();
    assert!(message.contains("changes the literals in the type of Root.setStates"), "{message}");
}

#[test]
fn the_first_deploy_over_format_1_distinguishes_an_ambient_enum_from_an_object() {
    let ranks = "const RANKS = { Free: 1, Sold: 0 };";
    let [ambient, plain, exchanged] = [
        "export declare const enum State { Free = 0, Sold = 1 }",
        "export enum State { Free, Sold }",
        "enum Sale { Sold, Free } export type State = Sale;",
    ];
    let plan_deploy = |earlier_types, later_types| {
        let mut earlier =
            compile_with_state(&format!("import './types.ts'; {ranks}"), "state?: unknown;", earlier_types);
        earlier.schema.members.clear();
        plan_first_deploy(earlier, &compile_with_state(ranks, "state?: State;", later_types))
    };
    plan_deploy(ambient, ambient).unwrap();
    for (earlier_types, later_types) in [(exchanged, ambient), ("export type State = 0 | 1;", plain)] {
        let message = plan_deploy(earlier_types, later_types).unwrap_err();
        assert!(message.contains("changes the value of State.Free"), "{message}");
    }
}

#[test]
fn the_rewrites_of_a_later_compiler_are_no_change_of_the_source() {
    let source = "const CENTS = 100; enum Price { Unknown = -1, Album = Math.max(CENTS, 1) }
        const Tariff = class { #rate = 1; getRate() { return this.#rate; } };
        function createGetter() { let getter; (getter as any) = () => String.raw`</script>`; return getter; }
        export class Base extends Persistent { static version = 2; migrate(from: number) {} }
        export default class Root extends Base {
          static version = 3; async migrate(from: number) { await super.migrate(Math.min(from, 2)); }
        }";
    let call = "super.migrate(Math.min(from, 2))";
    let guarded_call = format!("(this[{:?}] ? {call} : void 0)", vatline_bundle::BASE_MIGRATION_PROPERTY);
    let compile_earlier = |later_code: &str, earlier_code| {
        let mut bundle = compile_source(source);
        let code = &mut bundle.modules[0].code;
        assert!(code.contains(later_code), "later_code={later_code} code={code}");
        *code = code.replace(later_code, earlier_code);
        bundle
    };
    for (later_code, earlier_code) in [
        (&*guarded_call, call),
        (&guarded_call, "void 0"),
        (
            r#"typeof (Price["Unknown"] = -1) === "string" || (Price[Price["Unknown"]] = "Unknown")"#,
            r#"Price[Price["Unknown"] = -1] = "Unknown""#,
        ),
        ("this.#rate", r##"this["#anonymous.rate"]"##),
        ("(0, () => String.raw`</script>`)", r"() => String.raw`<\/script>`"),
    ] {
        plan_first_deploy(compile_earlier(later_code, earlier_code), &compile_source(source)).unwrap();
    }
    let edited = compile_source(&source.replace("from, 2", "from, 1"));
    let message = plan_first_deploy(compile_earlier(&guarded_call, call), &edited).unwrap_err();
    assert!(message.contains("changes `async migrate(from)` in Root"), "{message}");
}

#[test]
fn the_first_deploy_accepts_counter_bounds_that_format_2_moved_into_a_function() {
    let (mut cluster, _) = store_item("stock = new Counter(1, { min: 0, max: 5 });");
    let format_source =
        |members| format!("const getBounds = (max: number) => ({{ min: 0, max }}); {}", format_item(members));
    let source = format_source("stock = new Counter(1, getBounds(5));");
    let mut application = cluster.plan_deploy(&source).unwrap().application;
    let mut bundle = Bundle::decode(&application.bundle).unwrap();
    let generations = bundle.schema.histories.iter_mut().flat_map(|history| &mut history.generations);
    for generation in generations {
        generation.state = vatline_bundle::GenerationState::Open;
        for field in generation.shapes.iter_mut().flat_map(|shape| &mut shape.fields) {
            if matches!(field.content, Content::Counter { max: Bound::Source(_), .. }) {
                field.content = Content::Counter { min: Bound::Unknown, max: Bound::Unknown };
            }
        }
    }
    bundle.schema.has_earlier_format = true;
    application.bundle = bundle.encode();
    cluster.install_application(application);
    cluster.deploy(&source);
    cluster.expect_refusal(&source.replace("(5)", "(3)"), "assign it a new Counter");
}

#[test]
fn an_earlier_bundle_omits_an_overridden_initializer_that_only_constants_follow() {
    let first = format_hierarchy("owners: string[] = [];", "");
    let second = format_hierarchy("owners = ['Ann']; label: string = this.owners[0].trim();", "label = 'shared';");
    for has_history in [true, false] {
        let (mut cluster, items) = store_earlier_items([&first, &second], has_history);
        items.into_iter().for_each(|item| cluster.expect_fields(item, r#"{"owners": [], "label": "shared"}"#));
    }
}

#[test]
fn a_large_earlier_bundle_with_many_overridden_initializers_loads() {
    let fields: String = (0..1000).map(|index| format!("setting{index} = 1;")).collect();
    let format_function = |index| format!("export function check{index}(size: number) {{ return size > {index}; }}");
    let functions: String = (0..5000).map(format_function).collect();
    let source = format_hierarchy(&fields, &format!("{fields} get() {{ return 7; }}")) + &functions;
    let (mut cluster, items) = store_earlier_items([&format_hierarchy("", ""), &source], true);
    crate::harness::expect_json(cluster.harness.call_on(items[0], "get", &[]), "7");
}
