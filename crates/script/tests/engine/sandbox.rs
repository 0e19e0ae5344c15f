use std::{cell::RefCell, rc::Rc};

use vatline_model::{DeployNumber, Engine, ErrorCode, Lane, Token};
use vatline_script::{ConsoleLevel, ScriptEngine};

use crate::harness::*;

fn wrap_method(body: &str) -> String {
    format!("export default class Root extends Persistent {{ async run() {{ {body} }} }}")
}

#[test]
fn everything_reachable_is_frozen() {
    let mut harness = Harness::new(
        "const TABLE = { list: [1] };
         function helper() {}
         class Plain { static settings = { depth: 1 }; method() {} }
         export default class Root extends Persistent {
           counter = new Counter(0);
           async listUnfrozen() {
             const self: any = getRef(this);
             const instances = [this, self, send(self), this.counter, new PersistentMap(), new PersistentList(), [].keys(), new Map().keys(),
               new Set().keys(), ''[Symbol.iterator](), 'a'.matchAll(/a/g), (function* () {}).prototype, (async function* () {}).prototype,
               async () => {}, function* () {}, async function* () {}, [].keys().take(1), new Date(0), new AggregateError([]), new Uint8Array(0)];
             const objects = new Map<any, string>(instances.map((instance, index) => [Object.getPrototypeOf(instance), `prototype ${index}`]));
             const roots = { global: Reflect.get({ globalThis }, 'globalThis'), TABLE, helper, Plain, create, method: self.listUnfrozen,
               toString: ({}).toString, errorToString: new Error().toString };
             for (const [name, root] of Object.entries(roots)) objects.set(root, name);
             for (const [object, path] of objects) {
               const add = (value: unknown, step: string) => { if (Object(value) === value && !objects.has(value)) objects.set(value, path + step); };
               add(Object.getPrototypeOf(object), '.__proto__');
               for (const key of Reflect.ownKeys(object))
                 for (const value of Object.values(Object.getOwnPropertyDescriptor(object, key)!)) add(value, `.${String(key)}`);
             }
             return [objects.size > 500, [...objects].filter(([object]) => !Object.isFrozen(object)).map(([, path]) => path)];
           }
         }",
    );
    harness.expect_result("listUnfrozen", "[true, []]");
}

#[test]
fn inherited_properties_can_be_overridden() {
    let mut harness = Harness::new(
        "class Refusal extends Error { constructor() { super(); this.name = 'Refusal'; this.message = 'no'; } }
         export default class Root extends Persistent {
           run() { const counts: any = {}; counts.constructor = 1; counts.toString = 2; return [counts, `${new Refusal()}`]; }
         }",
    );
    harness.expect_result("run", r#"[{"constructor": 1, "toString": 2}, "Refusal: no"]"#);
}

#[test]
fn code_cannot_be_compiled_at_run_time() {
    let mut harness = Harness::new(&wrap_method("return (async () => {}).constructor('return 1');"));
    harness.expect_failure("run", ErrorCode::ApplicationError, "cannot be compiled");
}

#[test]
fn jobs_of_a_failed_execution_do_not_run_in_the_next() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           count = 0;
           fail() { const repeat = () => { this.count++; Promise.resolve().then(repeat); }; repeat(); throw new Error('failed'); }
           async read() { await null; return this.count; }
         }",
    );
    harness.expect_failure("fail", ErrorCode::ApplicationError, "failed");
    harness.expect_result("read", "0");
}

#[test]
fn time_and_randomness_come_from_the_invocation() {
    let mut harness = Harness::new(&wrap_method(
        "return [[Date.now(), new Date().getTime(), new Date(2020, 0, 2, 3).toISOString(), new Date('2020-01-02T03:00').getHours(),
                  Date.parse('Jan 2 2020'), Date.parse('2020-01-02T01:00+01:00'), `${new Date(0)}`], Math.random(), Math.random()];",
    ));
    let first = harness.call("run", &[]).unwrap();
    let times = format!(
        r#"[{WALL_TIME_MS}, {WALL_TIME_MS}, "2020-01-02T03:00:00.000Z", 3, 1577923200000, 1577923200000,
            "Thu Jan 01 1970 00:00:00 GMT+0000"]"#
    );
    assert_eq!(first[0], parse_json(&times));
    assert_ne!(first[1], first[2]);
    harness.transaction_count -= 1;
    assert_eq!(harness.call("run", &[]).unwrap(), first);
    assert_ne!(harness.call("run", &[]).unwrap()[1], first[1]);
}

#[test]
fn capped_builtins_keep_their_behavior() {
    let mut harness = Harness::new(&wrap_method(
        "return [[10, 9, 1].sort(), [3, 1, 2].toSorted((a, b) => b - a), [1, [2, [3]]].flat(), [1, [2, [3]]].flat(Infinity),
                 [1, 2].flatMap((x) => [x, [x]]), [1].concat([2], 3), [1, 2, 3].splice(1), Array.prototype.slice.call({ length: 1, 0: 'a' }),
                 'a,b'.split(','), 'a1b'.split(/\\d/), 'aXa'.replaceAll('a', '$&$&'), 'abab'.lastIndexOf('a'), 'ab'.indexOf('a', 1),
                 String.raw`a${1}\\n`, JSON.stringify({ a: 1, b: 2 }, ['b']), 'e\\u0301'.normalize().length, new Uint8Array([10, 9]).sort().join()];",
    ));
    harness.expect_result(
        "run",
        r#"[[1, 10, 9], [3, 2, 1], [1, 2, [3]], [1, 2, 3], [1, [1], 2, [2]], [1, 2, 3], [2, 3], ["a"], ["a", "b"], ["a", "b"],
            "aaXaa", 2, -1, "a1\\n", "{\"b\":2}", 1, "9,10"]"#,
    );
}

#[test]
fn console_lines_reach_the_sink() {
    let mut harness =
        Harness::new(&wrap_method("console.warn('text', { list: [1n, 'a'], map: new Map([[1, getRef(this)]]) });"));
    let lines = Rc::new(RefCell::new(Vec::new()));
    let sink_lines = lines.clone();
    harness
        .engine
        .set_console_sink(Box::new(move |line| sink_lines.borrow_mut().push((line.level, line.class_name, line.text))));
    harness.expect_success("run");
    let text = r#"text { list: [1n, "a"], map: Map { 1 => Root(1/000000000000000000000000) } }"#;
    assert_eq!(*lines.borrow(), [(ConsoleLevel::Warn, "Root".into(), text.into())]);
}

#[test]
fn token_passed_as_a_string_stays_out_of_errors() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent { fail(text: string) { throw new Error(`(${text})`); } }",
    );
    let token = vatline_value::format_token(&Token { reference: harness.root, mac: [0xfb; 16] });
    assert_eq!(harness.call("fail", &[token.as_str().into()]).unwrap_err().message, "([token])");
    expect_failure(harness.call(&token, &[]), ErrorCode::MethodNotAllowed, "method \"[token]\"");
}

#[test]
fn bundle_that_does_not_load_leaves_the_previous_deploy() {
    let mut engine = ScriptEngine::new(Lane::Inline);
    install_source(&mut engine, &wrap_method(""));
    let source = "import { Persistent } from 'vatline'; export default class Root extends Persistent {}";
    let mut bundle = vatline_compiler::compile_sources(&[("app.ts", source)]).unwrap();
    bundle.modules[0].code.push_str("\nDate.now();");
    let failure = engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap_err();
    assert!(failure.message.contains("only in methods"), "{failure:?}");
    assert_eq!(engine.install_deploy(DeployNumber(2), &"text".into()).unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(engine.get_deploy(), DeployNumber(1));
}

#[test]
fn state_that_an_implicit_call_hides_at_load_does_not_outlast_a_transaction() {
    for (module_code, expression) in [
        (
            "const HOLDER: any = { valueOf() { let count = 0; this.next = () => ++count; } }, ZERO = +HOLDER;",
            "HOLDER.next()",
        ),
        ("const [next]: any = { *[Symbol.iterator]() { let count = 0; yield () => ++count; } };", "next()"),
        ("const [next]: any = { *[Symbol.iterator]() { const list = []; yield () => list.push(0); } };", "next()"),
        ("const [next]: any = { *[Symbol.iterator]() { yield [].push.bind([], 0); } };", "next()"),
        ("const [ids]: any = { *[Symbol.iterator]() { yield [1, 2].values(); } };", "ids.next().value"),
    ] {
        let mut harness = Harness::new(&format!(
            "{module_code} export default class Root extends Persistent {{ run() {{ return {expression}; }} }}"
        ));
        (0..2).for_each(|_| harness.expect_result("run", "1"));
    }
}

#[test]
fn a_field_cannot_be_defined_with_other_attributes() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           price = 0;
           define(name: string, descriptor: any) { return Object.defineProperty(this, name, descriptor)[name]; }
         }",
    );
    let mut define = |name: &str, descriptor| harness.call("define", &[name.into(), parse_json(descriptor)]);
    for (name, descriptor) in [("price", r#"{"value": 1, "writable": false}"#), ("secret", r#"{"value": 1}"#)] {
        expect_failure(define(name, descriptor), ErrorCode::ApplicationError, "writable, enumerable and configurable");
    }
    expect_json(define("price", r#"{"value": 1}"#), "1");
    expect_json(define("other", r#"{"value": 1, "writable": true, "enumerable": true, "configurable": true}"#), "1");
}
