//! Bundles, guards and diagnostics of small applications.

use std::fs;

use vatline_bundle::{Guard, Position, compute_class_id};
use vatline_compiler::{Bundle, compile_file, compile_sources};

const HEADER: &str = "import { Persistent, Counter, PersistentMap, create, getRef, type Ref } from \"vatline\";\n";

/// Compiles `declarations` on line 2 and a root class with `members` on line 3.
fn compile_root(declarations: &str, members: &str) -> Result<Bundle, vatline_compiler::CompileError> {
    let source = format!("{HEADER}{declarations}\nexport default class Root extends Persistent {{ {members} }}\n");
    compile_sources(&[("app.ts", &source)])
}

fn describe_parameters(bundle: &Bundle, method_name: &str) -> String {
    let method = bundle.get_class(bundle.root_class).unwrap().get_method(method_name).unwrap();
    let guards = method.parameters.iter().chain(&method.rest).map(|parameter| bundle.describe_guard(parameter.guard));
    guards.collect::<Vec<_>>().join(", ").replace("; [key: string]: unknown", "")
}

#[track_caller]
fn check_guard(declarations: &str, parameters: &str, expected: &str) {
    let bundle =
        compile_root(declarations, &format!("run({parameters}) {{}}")).unwrap_or_else(|error| panic!("{error}"));
    assert_eq!(describe_parameters(&bundle, "run"), expected);
    assert_eq!(Bundle::decode(&bundle.encode()).unwrap(), bundle);
}

#[track_caller]
fn check_refusal(declarations: &str, members: &str, expected_line: usize, expected_message: &str) {
    let error = compile_root(declarations, members).expect_err(&format!("{declarations} {members}"));
    let diagnostic = &error.diagnostics[0];
    assert!(diagnostic.message.contains(expected_message), "{error}");
    assert_eq!((diagnostic.file.as_str(), diagnostic.line), ("app.ts", Some(expected_line)), "{error}");
}

#[test]
fn types_of_node_modules_can_be_imported_but_guard_no_argument() {
    for import in ["import type { Stats } from 'node:fs';", "import { type Stats } from 'node:fs';"] {
        check_guard(&format!("{import} export type Report = Stats[];"), "a: number", "number");
        check_refusal(import, "run(a: Stats) {}", 3, "Stats");
    }
}

#[test]
fn guards_follow_annotations() {
    check_guard(
        "",
        "a: number, b?: string, c = 5, ...d: bigint[]",
        "number, string | undefined, number | undefined, Array<bigint>",
    );
    check_guard("", "a: 'x' | -1 | true | null, b, c: (() => void)", "\"x\" | -1 | true | null, unknown, never");
    check_guard("", "a: [id: number, name?: string, ...rest: Date[]]", "[number, string | undefined, ...Array<Date>]");
    check_guard("", "a: Map<string, Set<Uint8Array>>", "Map<string, Set<Uint8Array>>");
    check_guard("", "a: Record<string, number>, b: Record<'x', Date>", "{ [key: string]: number }, { x: Date }");
    check_guard(
        "enum E { A, B = 5, C } enum S { X = 'x' }",
        "a: E, b: S.X, c = E.A",
        "0 | 5 | 6, \"x\", 0 | 5 | 6 | undefined",
    );
    check_guard("type Email = string & { __brand: 'email' };", "a: Email", "string");
    check_guard("type Box<T, U = T[]> = { one: T; all: U };", "a: Box<number>", "{ one: number; all: Array<number> }");
    check_guard(
        "interface A { a: number } interface B extends A { b?: string }",
        "a: B",
        "{ b: string | undefined; a: number }",
    );
    check_guard("interface A { a: number } interface A { b: Date }", "a: A", "{ a: number; b: Date }");
}

#[test]
fn data_types_of_the_runtime_have_guards() {
    let import = "import * as api from 'vatline'; import type { CallOutcome, ScanOptions, Sender } from 'vatline';";
    check_guard(import, "a: Pick<ScanOptions<string>, 'start'>", "{ start: string | undefined }");
    check_guard(import, "a: api.KeyPrefix<[string, number]>", "[string | undefined, number | undefined]");
    check_guard(import, "a: Extract<CallOutcome<Date>, { ok: true }>", "{ ok: true; value: Date }");
    check_guard(import, "a: Extract<api.CallFailure['code'], 'timeout' | 'other'>", "\"timeout\"");
    check_guard(import, "a: Extract<api.Placement, { near: Ref }>", "{ near: Ref }");
    check_guard(import, "a: Sender<Root>, b: Counter, c: Ref<api.Job>", "never, never, Ref");
}

#[test]
fn guards_evaluate_type_operators() {
    let shape = "interface A { a: number; b?: string }";
    check_guard(
        shape,
        "a: Partial<Pick<A, 'a'>>, b: Required<Omit<A, 'a'>>",
        "{ a: number | undefined }, { b: string }",
    );
    check_guard(
        shape,
        "a: keyof A, b: NonNullable<A['b']>, c: A & { c: null }",
        "\"a\" | \"b\", string, { a: number; b: string | undefined; c: null }",
    );
    check_guard(shape, "a: { [K in keyof A]: boolean }", "{ a: boolean; b: boolean | undefined }");
    check_guard("const SIDES = ['buy', 'sell'] as const;", "a: (typeof SIDES)[number]", "\"buy\" | \"sell\"");
    check_guard(
        "const FEES = { usd: 1, eur: 2 };",
        "a: keyof typeof FEES, b: typeof FEES.usd",
        "\"usd\" | \"eur\", number",
    );
    check_guard(
        "type U = { k: 'a' } | { k: 'b' };",
        "a: Extract<U, { k: 'b' }>, b: Exclude<U['k'], 'b'>",
        "{ k: \"b\" }, \"a\"",
    );
}

#[test]
fn guards_follow_inferred_types() {
    for (declarations, parameters, expected) in [
        ("const A = ['a'] as const, B = [...A, 'b'] as const;", "a: (typeof B)[number]", r#""a" | "b""#),
        ("const Use = { Stream: 1 << 0 } as const;", "a: (typeof Use)[keyof typeof Use]", "number"),
        ("const ORDER = { prices: [] as number[] };", "a: typeof ORDER", "{ prices: Array<number> }"),
        ("const TABLE = { a: Object.entries({}), b() {} };", "a: keyof typeof TABLE", r#""a" | "b""#),
        ("const DEFAULTS: { cap?: number } = {};", "a = DEFAULTS", "{ cap: number | undefined } | undefined"),
        ("function make(n = 1) { const m = n * 2; return { m }; }", "a: ReturnType<typeof make>", "{ m: number }"),
        ("interface Payer { pay(): void }", "a: Ref<Root & Payer>", "Ref<Root>"),
        ("", "{ cents = 1 } = {}", "{ cents: number | undefined } | undefined"),
        ("", "a: 1n | -0x10n, b: Exclude<boolean, true>, c = Date.now()", "1n | -16n, false, number | undefined"),
    ] {
        check_guard(declarations, parameters, expected);
    }
}

#[test]
fn a_type_that_is_not_evident_needs_an_annotation() {
    let table = "const TABLE = { rates: Object.fromEntries([['a', 1]]) };";
    check_refusal(table, "run(a: typeof TABLE) {}", 2, "cannot check arguments");
    check_refusal("", "run(a = Object.entries({})) {}", 3, "cannot work out the type of a parameter");
    check_refusal("", "state = { rates: Object.entries({}) };", 3, "cannot work out the type of a field");
    check_refusal("type Classes = { root: Root };", "run(a: Ref<Classes['root']>) {}", 3, "target of a Ref");
    compile_root(table, "state: { rates: Record<string, number> } = TABLE; other: unknown = TABLE;").unwrap();
}

#[test]
fn fields_have_the_types_of_their_initializers() {
    let declarations = "const LIMITS = { count: 1, names: ['a'] } as const; enum State { Open, Sold } \
        const makeMap = <T,>() => new PersistentMap<string, T>(); function find(a: boolean) { if (a) return null; return 1; }";
    for (members, expected) in [
        ("a = -LIMITS.count + LIMITS.names.length * Infinity;", "number"),
        ("a = 'id' + Math.random().toString(36).slice(2);", "string"),
        ("a = structuredClone([...LIMITS.names]);", "Array<string>"),
        ("a = Array.from({ length: 2 }, (_, index) => [index]);", "Array<Array<number>>"),
        ("a = LIMITS.names.map((name) => name.length);", "Array<number>"),
        ("a = new Map([['a', new Set([State.Open])]]);", "Map<string, Set<0 | 1>>"),
        ("a = makeMap<Date>();", "PersistentMap<string, Date>"),
        ("a = find(true);", "null | number"),
        ("a = this.#make(); b = 1n; #make() { return this.b; }", "bigint"),
        // Deployed bundles have this hash, so a new release of the code generator must not change it.
        ("a!: Parameters<typeof find>;", "(a type whose source has hash 1d16b4a16acbeaa9)"),
        ("a; constructor(b: Date) { super(); if (!b) this.a = null; else this.a = b; }", "null | Date"),
        ("a = getRef(this);", "Ref<Root>"),
        ("a; constructor(terms: { fee?: number }) { super(); this.a = terms.fee ?? 0; }", "number"),
    ] {
        let bundle = compile_root(declarations, members).unwrap_or_else(|error| panic!("{error}"));
        assert_eq!(bundle.schema.declarations[0].fields[0].content.to_string(), expected, "{members}");
    }
}

#[test]
fn guards_have_the_type_arguments_of_a_class() {
    let source = format!(
        "{HEADER}class Registry<Entry, Payer, Note = string> extends Persistent {{ put(a: Entry, b: Ref<Payer>, c: Note) {{}} }}
         class Lists<Element> extends Registry<Element[], Root> {{}}
         export default class Root<Price = number> extends Lists<Price> {{}}"
    );
    let bundle = compile_sources(&[("app.ts", &source)]).unwrap();
    assert_eq!(describe_parameters(&bundle, "put"), "Array<number>, Ref<Root>, string");
}

#[test]
fn recursive_types_have_finite_guards() {
    let declarations = "type Json = number | Json[] | { [key: string]: Json }; type Tree<T> = { value: T; children: Tree<T>[] }; \
        interface Base { items: Derived[] } interface Derived extends Base { next?: Partial<Derived> }";
    let bundle = compile_root(declarations, "run(a: Json, b: Tree<string>, c: Base) {}").unwrap();
    assert!(bundle.guards.len() < 40, "guard_count={}", bundle.guards.len());
    for guard in &bundle.guards {
        if let Guard::Union(members) = guard {
            assert!(members.iter().all(|member| !matches!(bundle.get_guard(*member), Guard::Union(_) | Guard::Any)));
        }
    }
    check_refusal("type Nested<T> = { inner?: Nested<T[]> };", "run(a: Nested<1>) {}", 2, "expansion does not end");
}

#[test]
fn reference_guards_include_subclasses_across_modules() {
    let accounts = format!(
        "{HEADER}export class Account extends Persistent {{}} export class Savings extends Account {{}} \
         export interface Payee {{ account: Ref<Account> }} export type Handle<T> = Ref<T>;"
    );
    let entry = format!(
        "{HEADER}import type {{ Payee, Handle }} from './lib/index.js'; import * as lib from './lib'; import './lib';
         export default class Root extends Persistent {{
           pay(payees: Payee[], savings: Handle<lib.Savings>, root: Ref<this>, any: Ref<Persistent>) {{}} }}"
    );
    let index = "export * from './accounts'; export { Payee as Renamed } from './accounts';";
    let bundle =
        compile_sources(&[("app.ts", &entry), ("lib/index.ts", index), ("lib/accounts.ts", &accounts)]).unwrap();
    assert_eq!(describe_parameters(&bundle, "pay"), "Array<{ account: Ref<Account> }>, Ref<Savings>, Ref<Root>, Ref");
    let classes = vec![compute_class_id("Account"), compute_class_id("Savings")];
    assert!(bundle.guards.contains(&Guard::Reference { class_name: "Account".into(), classes }));
    assert_eq!(bundle.get_class(compute_class_id("Savings")).unwrap().parent, Some(compute_class_id("Account")));
    assert!(bundle.modules[0].code.contains("import \"lib/accounts.ts\";"));
    assert!(!bundle.get_module("lib/index.ts").unwrap().code.contains("Renamed"));
}

#[test]
fn class_metadata_lists_callable_methods_and_fields() {
    let source = format!(
        "{HEADER}abstract class Base extends Persistent {{ #secret = 1; inherited() {{ return this.#secret; }} hidden() {{}} }}
         export default class Root extends Base {{
           declare ambient: number; license?: Ref<Root>; #secret = this?.#get(); tags = ['a'];
           constructor(public name: string, readonly rating = 0, other = 1) {{ super(); }}
           open() {{ return #secret in this; }} private hidden() {{}} protected guarded() {{}} _internal() {{}} #get() {{}}
           static migrations = {{ 2() {{}} }}; get size() {{ return 1; }} static build() {{}} overloaded(a: 1): void; overloaded(a: number) {{}} }}"
    );
    let bundle = compile_sources(&[("app.ts", &source)]).unwrap();
    let root = bundle.get_class(bundle.root_class).unwrap();
    assert_eq!(root.methods.iter().map(|method| &method.name).collect::<Vec<_>>(), ["inherited", "open", "overloaded"]);
    let fields: Vec<_> = root.fields.iter().map(|field| (field.name.as_str(), field.initializer.is_some())).collect();
    let expected = [
        ("#Base.secret", true),
        ("name", false),
        ("rating", false),
        ("license", false),
        ("#Root.secret", true),
        ("tags", true),
    ];
    assert_eq!(fields, expected);
    let code = &bundle.modules[0].code;
    for expected in ["#read #Base.secret", "#secret in this", "this?.#get()", "Root as __class_Root"] {
        assert!(code.contains(expected), "expected={expected}, code={code}");
    }
    for initializer in root.fields.iter().flat_map(|field| &field.initializer) {
        assert!(code.contains(&format!("{initializer:?}()")), "initializer={initializer}, code={code}");
    }
}

#[test]
fn constants_and_helpers_are_allowed_and_hardened() {
    let declarations = "const A = 2 ** 10, { B = 1 } = { B: A }; const TABLE = Object.freeze({ a: [1, `${A}`], f: (x: number) => x }); \
        const enum E { X = 1 << 2 } const NAMES = ['a', 'b'].map((name) => name.toString); const PATTERN = /^a$/i; \
        function percent(x: number) { return Math.round(x * 100); } const FEE = percent(0.05); declare const ambient: 1; \
        const INDEX = Object.fromEntries(Object.keys(TABLE).map((key, index) => [key, index])); \
        class Failure extends Error { static code = 5; } function sum(values: number[]) { let total = 0; values.sort(); return total; }";
    let bundle = compile_root(declarations, "").unwrap_or_else(|error| panic!("{error}"));
    let code = &bundle.modules[0].code;
    for name in ["A", "B", "TABLE", "E", "NAMES", "percent", "Failure", "INDEX"] {
        assert!(code.contains(&format!("__harden({name});")), "name={name}, code={code}");
    }
    assert!(code.contains("E = ") && !code.contains("ambient"), "{code}");
}

#[test]
fn module_state_is_refused() {
    for declarations in [
        "let count = 0;",
        "export var count = 0;",
        "const cache = new Map();",
        "const state = { dates: [new Date()] };",
        "const next = (() => { let count = 0; return () => count++; })();",
        "function make() { let count = 0; return () => count++; } const next = make();",
        "const counters = [0].map((count) => () => count++);",
        "const fake = { map() { let count = 0; return () => count++; } }; const next = fake.map();",
        "function* generate() { yield 1; } const ids = generate();",
        "const seed = Math.random();",
        "const start = Date.now();",
        "const pattern = /a/g;",
        "class Pool { static #items = new Set(); }",
        "class Pool { static { } }",
        "class Pool { static count = 0; static add() { this.count++; } }",
        "const table = { get next() { return 1; } };",
        "Error.prepareStackTrace = () => 1;",
        "await 1;",
        "function helper() { helper = () => {}; }",
    ] {
        check_refusal(declarations, "", 2, "state");
    }
    for members in [
        "run() { state.count++; }",
        "run() { state.items.push(1); }",
        "run() { (state as any)['x'] = 1; }",
        "run() { [state.count] = [1]; }",
        "run() { delete state.count; }",
        "run() { Object.assign(state, {}); }",
        "run() { globalThis.count = 1; }",
        "static all = []; run() { Root.all.push(1); }",
    ] {
        check_refusal("const state = { count: 0, items: [] };", members, 3, "module-level state");
    }
}

#[test]
fn fields_that_cannot_persist_are_refused() {
    let declarations = "class Point {} class Account extends Persistent {} interface Hooks { onSale(): void }";
    for (members, expected_message) in [
        ("handler = () => 1;", "field Root.handler cannot persist, because it holds a function"),
        ("hooks?: Hooks[];", "a function"),
        ("pending?: Promise<number>;", "an instance of Promise"),
        ("#origin = new Point();", "Root.#origin cannot persist, because it holds an instance of class Point"),
        ("constructor(private owner: Account) { super(); }", "instead of a Ref<Account>"),
        ("totals = { sales: new Counter(0) };", "a Counter inside another value"),
        ("totals = new PersistentMap<string, Counter>();", "a Counter inside another value"),
        ("run() { this.account = create(Account, []); }", "without `await`"),
        ("run() { return new Account(); }", "`new` cannot create"),
        ("run() { class Inner extends Account {} }", "top level"),
        ("run(account: Account) {}", "write Ref<Account>"),
        ("run(value: Acount) {}", "Acount is neither declared"),
        ("run() { setTimeout(() => {}, 1); }", "`setTimeout` is not available"),
        ("run() { return import('./other'); }", "`import()` is not available"),
    ] {
        check_refusal(declarations, members, 3, expected_message);
    }
}

#[test]
fn module_errors_name_the_cause() {
    check_refusal("import { readFile } from 'node:fs';", "", 2, "cannot resolve the import \"node:fs\"");
    check_refusal("import { missing } from './app';", "", 2, "no export named \"missing\"");
    check_refusal("import { spawn } from 'vatline';", "run() { spawn(); }", 2, "no export named \"spawn\"");
    let error = compile_sources(&[("app.ts", "export const x = 1;")]).unwrap_err();
    assert!(error.to_string().starts_with("app.ts:1: the default export"), "{error}");

    let other = format!("{HEADER}\nexport class Root extends Persistent {{}}");
    let entry = format!("{HEADER}import './other'; export default class Root extends Persistent {{}}");
    let error = compile_sources(&[("app.ts", &entry), ("other.ts", &other)]).unwrap_err();
    assert!(
        error.to_string().starts_with("other.ts:3: class Root has the same name as class Root at app.ts:2"),
        "{error}"
    );
}

#[test]
fn diagnostics_show_the_source() {
    let error = compile_root("let count = 0;", "").unwrap_err().to_string();
    assert!(error.starts_with("app.ts:2: module-level variable `count` is mutable state"), "{error}");
    assert!(
        error.contains("[app.ts:2:5]") && error.contains("2 | let count = 0;") && error.contains("help:"),
        "{error}"
    );
    check_refusal("const = 1;", "", 2, "Unexpected token");
}

#[test]
fn source_map_locates_a_throw() {
    let bundle = compile_root("interface Erased {\n}", "run(): void {\n\n      throw new Error('é'); }").unwrap();
    let module = &bundle.modules[0];
    let (line_index, line) = module.code.lines().enumerate().find(|line| line.1.contains("throw")).unwrap();
    let generated = Position { line: line_index as u32 + 1, column: line.find("new").unwrap() as u32 + 1 };
    assert_eq!(module.source_map.find_source_position(generated), Some(Position { line: 6, column: 13 }));
}

#[test]
fn files_saved_on_windows_give_the_same_bundle() {
    let entry = format!(
        "{HEADER}import {{ GREETING }} from './données à part/texte.js';\nimport fees from './fees.json' with {{ type: 'json' }};\n\
         export default class Marché extends Persistent {{\n  greet() {{ return GREETING + fees.usd; }}\n}}\n"
    );
    let files = [
        ("mon marché.ts", entry.as_str()),
        ("données à part/texte.ts", "export const GREETING = `ça\nva`;\n"),
        ("fees.json", "{\n  \"usd\": 1\n}\n"),
    ];
    let directory = tempfile::Builder::new().prefix("projet d'été ").tempdir().unwrap();
    fs::create_dir(directory.path().join("données à part")).unwrap();
    for (name, text) in files {
        fs::write(directory.path().join(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }
    assert_eq!(compile_file(&directory.path().join(files[0].0)).unwrap(), compile_sources(&files).unwrap());
    let error = compile_file(&directory.path().join("absent.ts")).unwrap_err();
    assert!(error.to_string().contains("absent.ts: cannot read the file"), "{error}");
}

#[test]
fn packages_supply_code_and_types_from_separate_files() {
    let entry = format!(
        "{HEADER}import {{ round, type Money }} from 'money'; import type {{ Id }} from 'stateful';
         export default class Root extends Persistent {{ run(price: Money, id: Id) {{ return round(price); }} }}"
    );
    let bundle = compile_project(&[
        ("app.ts", entry.as_str()),
        ("node_modules/money/package.json", r#"{"exports": {"types": "./types.d.ts", "import": "./code.js"}}"#),
        ("node_modules/money/code.js", "export const round = (money) => money;"),
        ("node_modules/money/types.d.ts", "import 'node:fs'; export interface Money { cents: number }"),
        ("node_modules/stateful/index.js", "let count = 0;"),
        ("node_modules/stateful/index.d.ts", "export type Id = string;"),
    ])
    .unwrap_or_else(|error| panic!("{error}"));
    assert_eq!(describe_parameters(&bundle, "run"), "{ cents: number }, string");
    let names: Vec<_> = bundle.modules.iter().map(|module| module.name.as_str()).collect();
    assert_eq!(names, ["app.ts", "node_modules/money/code.js"]);
}

#[test]
fn linked_workspace_package_is_a_library() {
    let directory = tempfile::tempdir().unwrap();
    let entry = format!(
        "{HEADER}import {{ Status }} from 'shared';
         export default class Root extends Persistent {{ run(status: Status) {{ return status === Status.Paid; }} }}"
    );
    ["shared", "node_modules"].iter().for_each(|name| fs::create_dir(directory.path().join(name)).unwrap());
    std::os::unix::fs::symlink("../shared", directory.path().join("node_modules/shared")).unwrap();
    for (name, text) in [
        ("app.ts", entry.as_str()),
        ("shared/index.d.ts", "export declare enum Status { Open = 0, Paid = 1 }"),
        ("shared/index.js", "export * from './status.js';"),
        ("shared/status.js", "export var Status; (function (Status) { Status.Paid = 1; })(Status || (Status = {}));"),
    ] {
        fs::write(directory.path().join(name), text).unwrap();
    }
    let bundle = compile_file(&directory.path().join("app.ts")).unwrap_or_else(|error| panic!("{error}"));
    assert_eq!(describe_parameters(&bundle, "run"), "0 | 1");
}

#[test]
fn migrations_are_methods_under_literal_versions() {
    let class = "class Item extends Persistent { static version = 3; protected async migrate(from: number) {} }";
    let error = compile_root(class, "").unwrap_err().to_string();
    assert!(error.contains("Migrations<Item> = { 3() { ... } };"), "{error}");
    for (members, expected) in [
        ("static version = 3; migrate() {}", "Item.migrate is no longer supported"),
        ("static migrations = [];", "Item.migrations must be an object literal"),
        ("static migrations = { 2() {}, 2() {} };", "has version 2 twice"),
        (
            "static version = 3; static migrations = { 2() {} };",
            "its version is the highest key of `migrations`, which is 2",
        ),
    ] {
        check_refusal(&format!("class Item extends Persistent {{ {members} }}"), "", 2, expected);
    }
    for entry in ["1() {}", "2.5() {}", "[2]() {}", "'2'() {}", "2: () => {}", "2(item) {}", "*2() {}", "...{}"] {
        let class = format!("class Item extends Persistent {{ static migrations = {{ {entry} }}; }}");
        check_refusal(&class, "", 2, "each entry of Item.migrations must be a method without parameters");
    }
}

fn compile_project(files: &[(&str, &str)]) -> Result<Bundle, vatline_compiler::CompileError> {
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
    }
    compile_file(&directory.path().join("app.ts"))
}

#[test]
fn types_resolve_as_in_tsc_and_add_no_code() {
    let entry = format!(
        "{HEADER}import type {{ A }} from './server'; import {{ type B }} from 'sibling'; import {{ C }} from 'sibling/parts/c';
         import type {{ D }} from '@scope/untyped'; import type {{ E }} from 'conditional.js'; import type {{ F }} from '#own';
         export default class Root extends Persistent {{ run(a: A, b: B, c: C, d: D, e: E, f: F) {{}} }}"
    );
    let bundle = compile_project(&[
        ("app.ts", &entry),
        ("package.json", r##"{"imports": {"#own": "./own.js"}}"##),
        ("own.ts", "export type F = 6;"),
        ("server.ts", "import { open } from 'node:fs'; import './style.css'; let file = open(); export type A = 1;"),
        ("style.css", ""),
        ("node_modules/sibling/package.json", r#"{"exports": {".": "./out/b.js", "./parts/*": "./out/*.mjs"}}"#),
        ("node_modules/sibling/out/b.js", "let count;"),
        ("node_modules/sibling/out/b.d.ts", "export type B = 2;"),
        ("node_modules/sibling/out/c.mjs", "let count;"),
        ("node_modules/sibling/out/c.d.mts", "export type C = 3;"),
        ("node_modules/@scope/untyped/index.js", ""),
        ("node_modules/@types/scope__untyped/index.d.ts", "export type D = 4;"),
        ("node_modules/conditional.js/package.json", r#"{"exports": {"node": {"types": "./index.d.cts"}}}"#),
        ("node_modules/conditional.js/index.d.cts", "export * from './e.cjs';"),
        ("node_modules/conditional.js/e.d.cts", "export type E = 5;"),
    ]);
    let bundle = bundle.unwrap_or_else(|error| panic!("{error}"));
    assert_eq!((describe_parameters(&bundle, "run").as_str(), bundle.modules.len()), ("1, 2, 3, 4, 5, 6", 1));
}

#[test]
fn only_libraries_may_have_module_level_state() {
    let compile = |library: &str, declarations: &str| {
        let entry = format!(
            "{HEADER}import {{ next }} from 'library'; {declarations}
             export default class Root extends Persistent {{ run() {{ return next(); }} }}"
        );
        compile_project(&[("app.ts", &entry), ("node_modules/library/index.js", library)])
    };
    assert!(!compile("export const next = () => 1;", "const FIRST = next();").unwrap().has_library_state);
    let stateful = "let count = 0; export const next = () => count++;";
    assert!(compile(stateful, "const FIRST = next(); next();").unwrap().has_library_state);
    for declarations in [
        "let count = next();",
        "const CACHE = new Set([next()]);",
        "const OWN = { a: next() }; function f() { OWN.a++; }",
    ] {
        let error = compile(stateful, declarations).unwrap_err();
        assert!(error.to_string().contains("state"), "{error}");
    }
}

#[test]
fn query_list_has_only_literal_names_of_public_methods() {
    for list in
        ["static queries = NAMES;", "static queries = [...NAMES];", "static queries: string[];", "static queries() {}"]
    {
        check_refusal(
            "const NAMES = ['read'];",
            &format!("{list} read() {{}}"),
            3,
            "must be an array of string literals",
        );
    }
    for method in ["", "private read() {}", "get read() { return 1; }", "static read() {}"] {
        check_refusal("", &format!("static queries = ['read']; {method}"), 3, "no public method");
    }
}

#[test]
fn application_without_query_lists_allows_only_the_queries_of_built_in_classes() {
    let bundle =
        compile_root("import { Index } from 'vatline/indexes';", "index?: Ref<Index>; read() { return Index.name; }")
            .unwrap();
    let methods = bundle.classes.iter().flat_map(|class| &class.methods);
    let queries = methods.filter(|method| method.query_refusal.is_none()).map(|method| &method.name);
    assert_eq!(Vec::from_iter(queries), ["getEntryCount", "listPage"]);
    assert!(Bundle::decode(&bundle.encode()).unwrap().schema.lacks_query_list);
    assert!(!compile_root("", "static queries = [];").unwrap().schema.lacks_query_list);
}

#[test]
fn class_in_javascript_exposes_only_the_methods_that_it_lists() {
    let compile_wallet = |members: &str| {
        let wallet = format!("import {{ Base }} from './base.ts'; export class Wallet extends Base {{ {members} }}");
        compile_sources(&[
            ("app.ts", "import { Wallet } from './wallet.js'; export default class Root extends Wallet { reset() {} }"),
            ("wallet.js", &wallet),
            (
                "base.ts",
                &format!("{HEADER} export class Base extends Persistent {{ read() {{}} protected log() {{}} }}"),
            ),
        ])
    };
    let list_methods = |members: &str, class_name| {
        let bundle = compile_wallet(members).unwrap_or_else(|error| panic!("{error}"));
        let methods = &bundle.get_class(compute_class_id(class_name)).unwrap().methods;
        Vec::from_iter(methods.iter().map(|method| method.name.clone()))
    };
    let members = "read() {} log() {} deposit() {} setBalance() {} _round() {} get balance() { return 0; }";
    let error = compile_wallet(members).expect_err("Wallet.setBalance would be callable").to_string();
    assert!(error.contains("class Wallet is JavaScript, so its private methods are unknown"), "{error}");
    let offered_list = r#"static publicMethods = ["deposit", "log", "setBalance"];"#;
    assert!(error.contains(offered_list), "{error}");
    assert_eq!(list_methods(&format!("{offered_list} {members}"), "Wallet"), ["deposit", "log", "read", "setBalance"]);

    let listed = format!("static publicMethods = ['deposit']; {members}");
    assert_eq!(list_methods(&listed, "Wallet"), ["deposit", "read"]);
    assert_eq!(list_methods(&listed, "Root"), ["deposit", "read", "reset"]);
    assert_eq!(list_methods("read() {} _round() {} #check() {}", "Wallet"), ["read"]);
    let error = compile_wallet(&format!("static queries = ['setBalance']; {listed}")).unwrap_err().to_string();
    assert!(error.contains("Wallet implements no public method"), "{error}");
}

#[test]
fn list_of_public_methods_has_the_same_effect_in_typescript() {
    let bundle = compile_root("", "static publicMethods = ['add']; add() {} reset() {}").unwrap();
    assert!(bundle.get_class(bundle.root_class).unwrap().get_method("reset").is_none());
    check_refusal("", "static publicMethods = ['reset']; private reset() {}", 3, "no public method");
}

#[test]
fn compiled_persistent_class_is_refused_and_its_source_is_accepted() {
    let directory = tempfile::tempdir().unwrap();
    let package_directory = directory.path().join("node_modules/model");
    fs::create_dir_all(&package_directory).unwrap();
    let format_class = |members| {
        format!("import {{ Persistent }} from 'vatline'; export class Account extends Persistent {{ {members} }}")
    };
    for (name, text) in [
        ("source.ts", format_class("add(amount: number) {} private reset() {}")),
        ("chunk.js", format_class("add(amount) {} reset() {}")),
        ("main.js", "export * from './chunk.js';".into()),
        ("types.d.ts", format_class("add(amount: number): void; private reset;")),
        ("sibling.js", format_class("add(amount) {} reset() {}")),
        ("sibling.d.ts", format_class("add(amount: number): void; private reset;")),
    ] {
        fs::write(package_directory.join(name), text).unwrap();
    }
    let entry_path = directory.path().join("app.ts");
    fs::write(&entry_path, "import { Account } from 'model'; export default class Root extends Account {}").unwrap();
    let compile_with_fields = |fields: &str| {
        fs::write(package_directory.join("package.json"), format!(r#"{{"type": "module", {fields}}}"#)).unwrap();
        compile_file(&entry_path)
    };
    for fields in [
        r#""exports": {"types": "./types.d.ts", "import": "./main.js"}"#,
        r#""exports": {"import": "./main.js", "types": "./types.d.ts"}"#,
        r#""exports": {"node": {"types": "./types.d.ts", "import": "./main.js"}}"#,
        r#""exports": {"types": "./source.ts", "import": "./chunk.js"}"#,
        r#""exports": "./sibling.js""#,
        r#""module": "sibling.js""#,
        r#""main": "main.js", "typesVersions": {"*": {"*": ["types.d.ts"]}}"#,
    ] {
        let error = compile_with_fields(fields).expect_err(fields).to_string();
        assert!(error.contains("class Account is compiled JavaScript") && error.contains(".ts file"), "{error}");
    }
    let bundle = compile_with_fields(r#""exports": "./source.ts""#).unwrap();
    assert_eq!(describe_parameters(&bundle, "add"), "number");
    assert!(bundle.get_class(bundle.root_class).unwrap().get_method("reset").is_none());
    let error =
        compile_with_fields(r#""exports": "./main.js""#).expect_err("Account.reset would be callable").to_string();
    assert!(error.contains("class Account is JavaScript, so its private methods are unknown"), "{error}");
}

#[test]
fn compiled_entry_module_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let format_class = |members| {
        format!("import {{ Persistent }} from 'vatline'; export default class Root extends Persistent {{ {members} }}")
    };
    let entry_path = directory.path().join("app.js");
    fs::write(&entry_path, format_class("static publicMethods = ['reset']; reset() {}")).unwrap();
    compile_file(&entry_path).unwrap();
    fs::write(directory.path().join("app.d.ts"), format_class("private reset;")).unwrap();
    let error = compile_file(&entry_path).expect_err("Root.reset would be callable").to_string();
    assert!(error.contains("class Root is compiled JavaScript, with its types in app.d.ts"), "{error}");
}
