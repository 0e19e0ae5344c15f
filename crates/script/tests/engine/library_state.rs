//! Values and closures that a library with module-level state returns or retains.

use vatline_model::{DeployNumber, Engine, ErrorCode};

use crate::harness::*;

const LIBRARY: &str = "const listeners = [];
    export const on = (listener) => listeners.push(listener), emit = () => listeners.forEach((listener) => listener());
    export const parse = (value) => value;
    export const createStore = () => ({ state: { count: 0 }, increment() { return ++this.state.count; } });";

fn deploy_with_library(source: &str) -> Harness {
    let directory = tempfile::tempdir().unwrap();
    let package = directory.path().join("node_modules/library");
    std::fs::create_dir_all(&package).unwrap();
    std::fs::write(package.join("package.json"), r#"{"type": "module", "main": "index.js"}"#).unwrap();
    std::fs::write(package.join("index.js"), LIBRARY).unwrap();
    std::fs::write(package.join("locales.js"), "export const count = 1;").unwrap();
    let imports = "import { Counter, Persistent, create, tryCall } from 'vatline';
                   import { createStore, emit, on, parse } from 'library';";
    std::fs::write(directory.path().join("app.ts"), format!("{imports}{source}")).unwrap();
    let bundle =
        vatline_compiler::compile_file(&directory.path().join("app.ts")).unwrap_or_else(|error| panic!("{error}"));
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    harness
}

#[test]
fn an_object_of_an_undone_call_denotes_no_other_object() {
    for change in ["this.balance += 500", "counter.add(1)"] {
        let mut harness = deploy_with_library(&format!(
            "class Account extends Persistent {{
               balance = 100; counter = new Counter();
               reserve() {{ const {{ counter }} = this; on(() => {change}); throw new Error(); }}
             }}
             export default class Root extends Persistent {{
               open() {{ return create(Account, []); }}
               async run(account: any, loadsAnother: boolean) {{
                 await tryCall(account).reserve();
                 if (loadsAnother) await this.open();
                 emit();
               }}
             }}"
        ));
        let account = harness.call("open", &[]).unwrap();
        for loads_another in [true, false] {
            let result = harness.call("run", &[account.clone(), loads_another.into()]);
            expect_failure(result, ErrorCode::InvalidValue, "has been undone");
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
