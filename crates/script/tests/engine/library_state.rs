//! Values and closures that a library with module-level state returns or retains.

use vatline_model::{DeployNumber, Engine, ErrorCode};

use crate::harness::*;

const LIBRARY: &str = "const listeners = [];
    export const on = (listener) => listeners.push(listener), emit = () => listeners.forEach((listener) => listener());
    export const parse = (value) => value;
    export const loadTimes = [Date.now(), +new Date()];
    export const withDefault = (value) => () => ({ ...value });
    let precision = 2, memoized;
    export const getMemoized = () => (memoized ??= { tags: [] });
    class Sequence { #count = 0; advance() { this.#count++; } toJSON() { return this.#count; } }
    const createCounter = (count) => ({ advance() { count++; }, toJSON: () => count });
    export const state = {
      settings: { a: 1, b: 2 }, list: [1, 2, 3], map: new Map([[1, 1], [2, 2]]), weakMap: new WeakMap([[parse, 1]]),
      date: new Date(0), bytes: new Uint8Array(2), pattern: /a/g, sequence: new Sequence(), counter: createCounter(0),
      ids: [1, 2].values(), event: Promise.withResolvers(), setPrecision(value) { precision = value; },
    };
    export const dumpState = () => JSON.stringify([
      state, precision, [...state.map], state.weakMap.get(parse), state.weakMap.has(on), state.pattern.lastIndex,
      Object.isFrozen(state.settings), state.settings.inherited, globalThis.added, parse.cache,
    ]);
    export const createStore = () => ({ state: { count: 0 }, increment() { return ++this.state.count; } });";

fn deploy_with_library(source: &str) -> Harness {
    let directory = tempfile::tempdir().unwrap();
    let package = directory.path().join("node_modules/library");
    std::fs::create_dir_all(&package).unwrap();
    std::fs::write(package.join("package.json"), r#"{"type": "module", "main": "index.js"}"#).unwrap();
    std::fs::write(package.join("index.js"), LIBRARY).unwrap();
    std::fs::write(package.join("locales.js"), "export const count = 1;").unwrap();
    let imports = "import { Counter, Persistent, create, getRef, tryCall } from 'vatline';
                   import { createStore, dumpState, emit, getMemoized, on, parse, state, withDefault } from 'library';";
    std::fs::write(directory.path().join("app.ts"), format!("{imports}{source}")).unwrap();
    let bundle =
        vatline_compiler::compile_file(&directory.path().join("app.ts")).unwrap_or_else(|error| panic!("{error}"));
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    let bundle = vatline_script::add_load_time(&bundle, std::time::Duration::from_secs(7));
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    harness
}

#[test]
fn an_object_of_an_undone_call_denotes_no_other_object() {
    for change in ["this.balance += 500", "counter.add(1)"] {
        let mut harness = deploy_with_library(&format!(
            "class Account extends Persistent {{
               balance = 100; counter = new Counter();
               async getTotal() {{ return this.balance + await this.counter.get(); }}
               reserve() {{ const {{ counter }} = this; on(() => {change}); throw new Error(); }}
             }}
             export default class Root extends Persistent {{
               open() {{ return create(Account, []); }}
               async run(account: any, loadsAnother: boolean) {{
                 await tryCall(account).reserve();
                 const other = loadsAnother ? await this.open() : account;
                 emit();
                 return [await account.getTotal(), await other.getTotal()];
               }}
             }}"
        ));
        let account = harness.call("open", &[]).unwrap();
        for loads_another in [true, false] {
            let result = harness.call("run", &[account.clone(), loads_another.into()]);
            expect_json(result, "[100, 100]");
        }
    }
}

#[test]
fn objects_share_no_mutable_constant_that_a_library_returned() {
    for (value, change, code, message) in [
        ("{ tags: [] }", ".tags.push(1)", ErrorCode::ApplicationError, "not extensible"),
        ("{ tags: [] }", " === 0", ErrorCode::InvalidValue, "compared by identity"),
        ("new Map([[1, []]])", ".get(1).push(1)", ErrorCode::ApplicationError, "not extensible"),
        ("new Set()", ".add(1)", ErrorCode::InvalidValue, "module-level constant"),
        ("new Date(0)", ".setTime(1)", ErrorCode::InvalidValue, "module-level constant"),
    ] {
        let mut harness = deploy_with_library(&format!(
            "const SETTINGS = {{ store: createStore(), terms: parse({value}) }};
             class License extends Persistent {{
               terms = SETTINGS.terms;
               change(copy: any) {{ this.terms{change}; return Array.isArray(copy.tags) && copy === SETTINGS.terms; }}
             }}
             export default class Root extends Persistent {{
               async issue() {{ await create(License, []); return SETTINGS.store.increment(); }}
               async run() {{ await this.issue(); await (await create(License, [])).change(SETTINGS.terms); }}
             }}"
        ));
        harness.expect_result("issue", "1");
        harness.expect_failure("run", code, message);
    }
}

#[test]
fn data_beside_a_function_of_the_application_is_frozen() {
    for value in ["Root.tags", "Root.#tags", "Defaults.tags", "SETTINGS.tags", "SETTINGS.tiers[0].tags"] {
        let mut harness = deploy_with_library(&format!(
            "const SETTINGS = {{ tags: parse([]), store: createStore(), tiers: [{{ tags: [], format() {{}} }}], parse }};
             class Defaults {{ static tags = parse([]); }}
             export default class Root extends Persistent {{
               static tags = []; static #tags = [];
               increment() {{ return SETTINGS.store.increment(); }}
               run() {{ this.tags = {value}; this.tags.push(1); }}
             }}"
        ));
        harness.expect_result("increment", "1");
        harness.expect_failure("run", ErrorCode::ApplicationError, "not extensible");
    }
}

#[test]
fn a_constant_can_hold_a_module_namespace() {
    let source = "import * as locales from 'library/locales.js'; const LOCALES = locales;
                  export default class Root extends Persistent { run() { return parse(LOCALES.count); } }";
    deploy_with_library(source).expect_result("run", "1");
}

#[test]
fn a_failed_tried_call_leaves_no_change_in_a_library() {
    let deploy = |change: &str| {
        deploy_with_library(&format!(
            "export default class Root extends Persistent {{
               change(fails: boolean) {{ {change}; if (fails) throw new Error(); }}
               async changeAndFail() {{ await tryCall(getRef(this)).change(false); throw new Error(); }}
               async run() {{
                 state.recent = {{ count: 0 }};
                 const self = tryCall(getRef(this)), expected = dumpState(), results = [];
                 for (const call of [() => self.change(true), () => self.changeAndFail(), () => self.change(false)]) {{
                   results.push((await call()).ok, dumpState() === expected);
                 }}
                 return results;
               }}
             }}"
        ))
    };
    for change in [
        "state.setPrecision(9)",
        "state.settings.a = 9",
        "state.recent.count++",
        "delete state.settings.a; state.settings.a = 1",
        "Object.freeze(state.settings)",
        "Reflect.defineProperty(state.settings, 'a', { get: () => 9 })",
        "Reflect.setPrototypeOf(state.settings, { inherited: 1 })",
        "state.list.push(4)",
        "state.list.pop()",
        "state.list.reverse()",
        "state.list.copyWithin(0, 1)",
        "state.list[9] = 1",
        "state.list.length = 0",
        "state.map.delete(1); state.map.set(1, 1)",
        "state.map.clear()",
        "state.weakMap.delete(parse); state.weakMap.set(on, 1)",
        "state.date.setTime(1)",
        "state.bytes[0] = 1",
        "state.bytes.offset = 1",
        "new DataView(state.bytes.buffer).setUint8(1, 1)",
        "state.pattern.test('a')",
        "state.sequence.advance()",
        "state.counter.advance()",
        "Reflect.set(globalThis, 'added', 1)",
        "parse.cache = 1",
    ] {
        let actual = deploy(change).call("run", &[]).map(|value| value.to_json());
        assert_eq!(actual, Ok(serde_json::json!([false, true, false, true, true, false])), "change={change}");
    }
    for change in [
        "state.ids.next()",
        "for (const _ of state.ids);",
        "state.event.resolve()",
        "state.event.promise.then(emit)",
        "state.bytes.buffer.transfer()",
    ] {
        deploy(change).expect_failure("run", ErrorCode::InvalidValue, "cannot be undone");
    }
}

#[test]
fn objects_share_no_changed_value_that_a_library_retains() {
    for terms in ["getDefault()", "getMemoized()"] {
        let deploy = |terms: &str| {
            deploy_with_library(&format!(
                "const getDefault = withDefault({{ tags: [] }});
                 class Item extends Persistent {{
                   terms: any = {terms};
                   addTag(fails: boolean) {{ this.terms.tags.push('US'); if (fails) throw new Error(); }}
                   getTags() {{ return this.terms.tags; }}
                 }}
                 export default class Root extends Persistent {{
                   async run(itemCount: number, fails: boolean) {{
                     const items = await Promise.all(Array.from({{ length: itemCount }}, () => create(Item, [])));
                     await tryCall(items[0]).addTag(fails);
                     return await items.at(-1).getTags();
                   }}
                 }}"
            ))
        };
        let mut harness = deploy(terms);
        expect_failure(
            harness.call("run", &[2.into(), false.into()]),
            ErrorCode::ApplicationError,
            "Item.terms shares",
        );
        expect_json(harness.call("run", &[2.into(), true.into()]), "[]");
        expect_json(harness.call("run", &[1.into(), false.into()]), r#"["US"]"#);
        expect_json(deploy(&format!("structuredClone({terms})")).call("run", &[2.into(), false.into()]), "[]");
    }
}

#[test]
fn freezing_a_shared_value_is_no_change() {
    let deploy = |change: &str| {
        deploy_with_library(&format!(
            "export default class Root extends Persistent {{
               terms: any = getMemoized();
               change() {{ {change}; }}
               async run() {{ await create(Root, []); return (await tryCall(await create(Root, [])).change()).ok; }}
             }}"
        ))
    };
    deploy("Object.freeze(this.terms)").expect_result("run", "true");
    deploy("Object.seal(this.terms).tags = [1]").expect_failure("run", ErrorCode::ApplicationError, "terms shares");
}

#[test]
fn a_tried_call_retains_one_copy_of_what_its_tried_calls_change() {
    // One copy per inner call would exceed the heap's 512 MiB.
    let source = "export default class Root extends Persistent {
        change() { state.bytes[0]++; }
        async changeAndFail() { for (let i = 0; i < 70; i++) await tryCall(getRef(this)).change(); throw new Error(); }
        async run() {
          state.bytes = new Uint8Array(8 << 20);
          return [(await tryCall(getRef(this)).changeAndFail()).ok, state.bytes[0]];
        }
      }";
    deploy_with_library(source).expect_result("run", "[false, 0]");
}

#[test]
fn a_library_loads_at_the_time_of_its_deploy() {
    let source = "import { loadTimes } from 'library';
                  export default class Root extends Persistent { run() { return loadTimes; } }";
    deploy_with_library(source).expect_result("run", "[7000, 7000]");
}
