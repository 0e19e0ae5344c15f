//! Cases in which QuickJS, oxc or the sandbox once differed from the language.

use vatline_model::ErrorCode;

use crate::harness::*;

/// Each case is the body of an async function, and its result as JSON.
#[track_caller]
fn expect_results(cases: &[(&str, &str)]) {
    let methods = cases.iter().enumerate().map(|(index, (body, _))| format!("async run{index}() {{ {body} }}\n"));
    let mut harness = Harness::new(&format!(
        "function getErrorName(action) {{ try {{ action(); }} catch (error) {{ return error.name; }} }}
         export default class Root extends Persistent {{ {} }}",
        methods.collect::<String>()
    ));
    for (index, (body, expected)) in cases.iter().enumerate() {
        let actual = harness.call(&format!("run{index}"), &[]).map(|value| value.to_json());
        assert_eq!(actual, Ok(parse_json(expected).to_json()), "body={body}");
    }
}

#[test]
fn operators_and_statements_follow_the_specification() {
    expect_results(&[
        ("return [-1000n < -100.5, -100.5 > -1000n, -1n < -5e9, -900000000000000n < -5e9];", "[true, true, false, true]"),
        ("const body = 'x'.repeat(513); return ['v1:', body].join('') == `v1:` + body;", "true"),
        (
            "const list = []; for (let i = 0; i < 3; i++) { list.push(() => i); continue; }
             outer: for (let i = 0; i < 2; ) { i++; list.push(() => i); for (;;) try { continue outer; } finally {} }
             return list.map((get) => get());",
            "[0, 1, 2, 1, 2]",
        ),
        (
            "const list = []; for (const x of [1, 2]) try { const y = x; list.push(() => y); throw 0; } catch {}
             return list.map((get) => get());",
            "[1, 2]",
        ),
        (
            "const log = []; async function* generate() { try { yield 1; } finally { await null; await null; log.push(1); } }
             try { for await (const x of generate()) throw x; } catch { log.push(2); }
             const iterator = generate();
             return [log, (await Promise.all([1, 2, 3, 4].map(() => iterator.next()))).length];",
            "[[1, 2, 1], 4]",
        ),
        ("return `${2 ** 378}`;", r#""6.156563468186638e+113""#),
        ("let text = 'late'; return { [{ toString() { text = 'early'; return 'key'; } }]: text };", r#"{"key": "early"}"#),
        ("return String.raw`</script>${1}</SCRIPT><\\/script>`;", r#""</script>1</SCRIPT><\\/script>""#),
        (
            "const Currency = { Euro: 'EUR', Code: 7 }; enum E { Euro = Currency.Euro, Pound = 'GBP', Code = Currency.Code }
             return Object.values(E);",
            r#"["Code", "EUR", "GBP", 7]"#,
        ),
    ]);
}

#[test]
fn built_ins_follow_the_specification() {
    expect_results(&[
        ("return ['a'.replace({ [Symbol.replace]: () => 1 }, ''), 'a'.split({ [Symbol.split]: () => 2 })];", "[1, 2]"),
        (
            "const log = []; const key = { toString() { log.push('key'); return 'k'; } };
             for (const type of [Object, Map]) type.groupBy([1], function () { log.push(typeof this); return key; });
             return log;",
            r#"["undefined", "key", "undefined"]"#,
        ),
        (
            "let count = 0; function* generate() { try { yield 1; } finally { count++; } }
             for (const type of [Object, Map]) getErrorName(() => type.groupBy(generate(), () => null.x));
             getErrorName(() => generate().flatMap(() => 1).next());
             getErrorName(() => generate().flatMap(() => ({ next: () => null.x })).next());
             const iterator = generate().flatMap(generate); iterator.next(); iterator.return();
             return count;",
            "6",
        ),
        (
            "let count = 0; const inner = { next: () => ({ done: true }), return: () => ({ value: count++ }) };
             return [[1].values().flatMap(() => inner).toArray(), count];",
            "[[], 0]",
        ),
        (
            "let count = 0; const create = (done) => ({ [Symbol.asyncIterator]: () => ({ next: () => ({ done }),
               async return() { for (let i = 0; i < 9; i++) await null; return { value: count++ }; } }) });
             await Array.fromAsync(create(true)); await Array.fromAsync(create(false), () => null.x).catch(() => {});
             return [count, await Array.fromAsync([Promise.resolve(1)], async (x) => x + 1), await Array.fromAsync({ length: 1, 0: 3 })];",
            "[1, [2], [3]]",
        ),
        ("const list = Object.seal([1]); return [Reflect.defineProperty(list, 5, { value: 1 }), list.length];", "[false, 1]"),
        (
            "const buffer = new ArrayBuffer(24, { maxByteLength: 24 });
             return new Float64Array(buffer).with(0, { valueOf() { buffer.resize(8); return 9; } }).join();",
            r#""9,NaN,NaN""#,
        ),
        ("return Array.prototype.join.call({ get length() { return 2; }, 0: 'a', 1: 'b' });", r#""a,b""#),
        ("class List extends Array {} return List.of([1]).flat() instanceof List;", "true"),
    ]);
}

#[test]
fn dates_ignore_the_host_and_locales_are_refused() {
    expect_results(&[
        ("return [new Date('2024-01-02 10:00:00-05:00').getHours(), new Date('2038/12/32').toJSON()];", "[15, null]"),
        ("return new Date('1/2/2024 10:00:00 AM -05:00').toISOString();", r#""2024-01-02T15:00:00.000Z""#),
        ("return new Date({ [Symbol.toPrimitive]: () => '2024-01-02T10:00' }).toISOString();", r#""2024-01-02T10:00:00.000Z""#),
        ("return `${new Date(NaN).getTimezoneOffset()} ${new Date(0).getTimezoneOffset()}`;", r#""NaN 0""#),
        (
            "return [...new Set([() => (5).toLocaleString('en-US', { style: 'currency', currency: 'USD' }), () => 5n.toLocaleString('de'),
               () => new Date(0).toLocaleDateString(undefined, { timeZone: 'Asia/Tokyo' }), () => [5].toLocaleString('de'),
               () => 'a'.localeCompare('A', undefined, { sensitivity: 'base' }), () => 'i'.toLocaleUpperCase('tr')].map(getErrorName))];",
            r#"["RangeError"]"#,
        ),
    ]);
}

#[test]
fn a_date_can_have_an_offset_without_a_time_and_any_number_of_fractional_digits() {
    expect_results(&[(
        "return ['Jan 5 2024 GMT+0100', '2024/01/05 GMT-0500', '5 Mar 24 UTC+05:30', 'Jan 5 2024 +0100', 'Jan 5 2024 GMT+2500',
           '2024-01-05T00:00:00.123456789012Z', new Date('-000100-01-05T00:00Z').toString()].map((text) => new Date(text).toJSON());",
        r#"["2024-01-04T23:00:00.000Z", "2024-01-05T05:00:00.000Z", "2024-03-04T18:30:00.000Z", null, null,
            "2024-01-05T00:00:00.123Z", "-000100-01-05T00:00:00.000Z"]"#,
    )]);
}

#[test]
fn an_assignment_to_a_parenthesized_variable_names_no_function() {
    expect_results(&[(
        "let first, second, third, fourth; (first) = function () {}; (second) ??= () => {}; (third) = class {}; fourth = (() => {});
         return [first.name, second.name, third.name, fourth.name];",
        r#"["", "", "", "fourth"]"#,
    )]);
}

#[test]
fn regexp_escape_keeps_letters_and_surrogate_pairs() {
    expect_results(&[(r"return RegExp.escape('é😀\u00a0\ud800.\udc00');", r#""é😀\\xa0\\ud800\\.\\udc00""#)]);
}

#[test]
fn long_chains_do_not_overflow_the_native_stack() {
    expect_results(&[
        (
            "const map = new WeakMap(); const first = Symbol(); let key = first;
             for (let index = 0; index < 200_000; index++) map.set(key, key = Symbol());
             return map.has(first);",
            "true",
        ),
        (
            "let bound = function () {}; const { bind } = bound;
             for (let index = 0; index < 300_000; index++) { bound = Object.setPrototypeOf(bind.call(bound), null); delete bound.name; }
             getErrorName(() => ({}) instanceof bound); return true;",
            "true",
        ),
    ]);
}

#[test]
fn private_members_are_unreachable_by_string_keys() {
    let mut harness = Harness::new(
        "const withRate = (Base, rate) => class extends Base { #rate = rate; getRates() { return [...super.getRates(), this.#rate]; } };
         class Helper { #secret = 1; visible = 2; getRates() { return []; } }
         export default class Root extends Persistent {
           #reserve = 5; #list = [1]; #alias = this.#list;
           get #double() { return this.#add(this.#reserve); }
           #add(amount) { return this.#reserve + amount; }
           assign(key: string) { Object.assign(this, { [key]: 1000 }); }
           raise() { this.#reserve++; this.#alias.push(2); }
           read() { return [this.#double, this.#list, '#Root.reserve' in this, #reserve in this, #add in getRef(this), Object.keys(this)]; }
           useHelpers() { return [new (withRate(withRate(Helper, 1), 2))().getRates(), JSON.stringify(new Helper())]; }
           readReference() { return getRef(this).#reserve; }
         }",
    );
    for key in ["#Root.reserve", "#Root.future"] {
        expect_failure(harness.call("assign", &[key.into()]), ErrorCode::InvalidValue, key);
    }
    harness.call("assign", &["#tag".into()]).unwrap();
    harness.expect_success("raise");
    harness.expect_result("read", r##"[12, [1, 2], false, true, false, ["#tag"]]"##);
    harness.expect_result("useHelpers", r#"[[1, 2], "{\"visible\":2}"]"#);
    harness.expect_failure("readReference", ErrorCode::ApplicationError, "#reserve");
}

#[test]
fn private_members_hold_no_module_level_state() {
    let mut harness = Harness::new(
        "class Helper {
           static #count = 0; static #list = []; #method() {}
           static change(index, type) { [() => type.#count++, () => type.#list.push(1), () => new type().#method.count = 1][index](); }
         }
         export default class Root extends Persistent { change(index: number) { Helper.change(index, Helper); } }",
    );
    for (index, message) in [(0.0, "read-only"), (1.0, "not extensible"), (2.0, "not extensible")] {
        expect_failure(harness.call("change", &[index.into()]), ErrorCode::ApplicationError, message);
    }
}
