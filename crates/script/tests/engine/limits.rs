use std::time::Duration;

use vatline_model::{DeployNumber, Engine, ErrorCode, Execution, InvocationKind, Lane};
use vatline_script::{Limits, REQUIRED_THREAD_STACK_BYTES, ScriptEngine};

use crate::harness::*;

const RUNAWAY_SOURCES: [&str; 2] =
    [include_str!("../../examples/runaway.ts"), include_str!("../../examples/runaway_bigint.ts")];

/// Runs each runaway method, and checks that the engine still works afterwards.
fn run_runaway_methods(lane: Lane, limits: Limits, is_expected: fn(&Execution) -> bool) {
    for source in RUNAWAY_SOURCES {
        let bundle = vatline_compiler::compile_sources(&[("app.ts", source)]).unwrap();
        let (_imports, classes) = source.split_once("from \"vatline\";").unwrap();
        let mut harness = Harness::with_engine(ScriptEngine::with_limits(lane, limits), classes);
        let initial_heap_bytes = harness.engine.get_heap_bytes();
        for method in bundle.classes[0].methods.iter().map(|method| &method.name).filter(|name| *name != "ping") {
            let execution = harness.execute(InvocationKind::Call, harness.root, method, &[]);
            assert!(is_expected(&execution), "method={method}, execution={execution:?}");
            harness.expect_result("ping", "1");
            assert!(harness.engine.get_heap_bytes() < initial_heap_bytes + (5 << 20), "method={method}");
        }
    }
}

fn is_limit_exceeded(execution: &Execution) -> bool {
    matches!(execution, Execution::Failed(failure) if failure.code == ErrorCode::LimitExceeded)
}

#[test]
fn runaway_code_leaves_the_inline_lane() {
    let is_expected = |execution: &Execution| *execution == Execution::OverBudget || is_limit_exceeded(execution);
    run_runaway_methods(Lane::Inline, Limits::for_lane(Lane::Inline), is_expected);
}

#[test]
fn runaway_code_fails_in_the_background_lane() {
    let limits = Limits { cpu_time: Duration::from_millis(100), ..Limits::for_lane(Lane::Background) };
    run_runaway_methods(Lane::Background, limits, is_limit_exceeded);
}

#[test]
fn limits_of_the_inline_lane_are_never_reported_as_failures() {
    let source = "function recurse(depth: number): number { return depth === 0 ? 0 : recurse(depth - 1) + 1; }
        export default class Root extends Persistent {
          allocate() { try { return new Uint8Array(8 << 20).length; } catch { return -1; } }
          descend() { try { return recurse(1500); } catch { return -1; } }
          join() { try { return new Array(1e6).join('-').length; } catch { return -1; } }
          doubleRope() { let text = 'a'.repeat(1000); while (text.length < 1e6) text += text; return text.length; }
          parseUrl() { return new URL('http://a/' + 'b'.repeat(30_000)).pathname.length; }
        }";
    let limits = Limits { cpu_time: Duration::from_secs(60), ..Limits::for_lane(Lane::Inline) };
    let mut inline = Harness::with_engine(ScriptEngine::with_limits(Lane::Inline, limits), source);
    let mut background = Harness::new(source);
    for (method, expected) in [
        ("allocate", "8388608"),
        ("descend", "1500"),
        ("join", "999999"),
        ("doubleRope", "1024000"),
        ("parseUrl", "30001"),
    ] {
        assert_eq!(
            inline.execute(InvocationKind::Call, inline.root, method, &[]),
            Execution::OverBudget,
            "method={method}"
        );
        background.expect_result(method, expected);
    }
}

#[test]
fn exhaustion_at_any_point_ends_the_execution_and_nothing_else() {
    let source = "export default class Root extends Persistent {
          map = new PersistentMap<number, unknown>();
          async work(index: number) {
            const kept: unknown[] = [];
            try {
              this.map.set(index, { list: JSON.parse(`[${'[[]],'.repeat(40 * index)}0]`), set: new Set([new Date(0), 1n]) });
              kept.push(await this.map.get(index), await facet(this, []), new Error('x').stack!.split(''));
              await new Promise((resolve) => resolve(kept.push(...'ab'.repeat(200).matchAll(/(a)(b)/g))));
              kept.push(Object.entries(new Uint8Array(200 * index)));
            } finally { await null; }
            return kept.length;
          }
          async run() { return (await Promise.all([1, 5, 20].map((index) => getRef(this).work(index)))).join(); }
        }";
    let mut harness = Harness::new(source);
    let bundle = compile_source(source).encode();
    let (base_limits, mut returned_count) = (Limits { cpu_time: Duration::MAX, ..Limits::for_lane(Lane::Inline) }, 0);
    for step in 0..150 {
        let limits = match step % 3 {
            0 => Limits { heap_bytes: step * 20_000, bigint_block_bytes: 1 << 20, ..base_limits },
            1 => Limits { bigint_block_bytes: step * 700, ..base_limits },
            _ => Limits { stack_bytes: step * 100, bigint_block_bytes: 1 << 20, ..base_limits },
        };
        harness.engine = ScriptEngine::with_limits(Lane::Inline, limits);
        harness.engine.install_deploy(DeployNumber(1), &bundle).unwrap();
        for _ in 0..2 {
            let execution = harness.execute(InvocationKind::Call, harness.root, "run", &[]);
            if execution != Execution::OverBudget {
                expect_json(decode_execution(execution), r#""204,204,204""#);
                returned_count += 1;
            }
        }
    }
    assert!((1..300).contains(&returned_count), "returned_count={returned_count}");
}

#[test]
fn deep_recursion_fits_the_required_stack() {
    let run = || {
        let source = "function recurse(depth: number): number { return depth === 0 ? 0 : recurse(depth - 1) + 1; }
            export default class Root extends Persistent { descend() { return recurse(10000); } }";
        Harness::new(source).expect_result("descend", "10000");
    };
    std::thread::Builder::new().stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(run).unwrap().join().unwrap();
}

#[test]
fn size_limits_name_their_parameter() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           first: unknown; second: unknown; third: unknown; map = new PersistentMap<number, unknown>();
           storeLargeValue() { this.first = new Uint8Array(5 << 20); }
           storeTwoFields() { this.first = this.second = new Uint8Array(3 << 20); }
           storeThirdField() { this.third = new Uint8Array(3 << 20); }
           storeDeepValue() { this.first = []; for (let depth = 0; depth < 100; depth++) this.first = [this.first]; }
           storeLargeInteger() { this.first = 1n << 40000n; }
           writeTooMuch() { for (let key = 0; key < 25; key++) this.map.set(key, new Uint8Array(1 << 20)); }
         }",
    );
    harness.expect_success("storeTwoFields");
    for (method, message) in [
        ("storeLargeValue", "Root.first: the encoded value exceeds max_value_bytes=4194304"),
        ("storeThirdField", "max_object_bytes=8388608"),
        ("storeDeepValue", "max_depth=100"),
        ("storeLargeInteger", "max_bigint_bytes"),
        ("writeTooMuch", "max_written_bytes"),
    ] {
        harness.expect_failure(method, ErrorCode::LimitExceeded, message);
    }
}

#[test]
fn wide_turns_are_within_the_limits() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           map = new PersistentMap<number, number>();
           receive(_index: number) {}
           async run() {
             for (let index = 0; index < 20000; index++) { send(getRef(this)).receive(index); this.map.set(index, index); }
             return (await Promise.all(Array.from({ length: 10000 }, () => create(Root, [])))).length;
           }
         }",
    );
    harness.expect_result("run", "10000");
    assert_eq!(harness.store.messages.len(), 20_000);
}

#[test]
fn the_read_set_is_bounded() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           map = new PersistentMap<string, number>();
           async lookUp() { for (let index = 0; index < 20000; index++) await this.map.has('k'.repeat(3900) + index); }
           async scan() { for (let index = 0; index < 20000; index++) await this.map.scan({ start: 'k'.repeat(3900) }); }
         }",
    );
    for method in ["lookUp", "scan"] {
        harness.expect_failure(method, ErrorCode::LimitExceeded, "max_read_key_bytes");
    }
}

/// The getter would make the argument cyclic after it was encoded, and its guard would then recurse without end.
#[test]
fn an_array_element_with_a_getter_is_refused() {
    let mut harness = Harness::new(
        "type Tree = Tree[];
         export default class Root extends Persistent {
           receive(_tree: Tree) {}
           run() {
             const first: Tree = [];
             const get = () => { first.push(first); return []; };
             send(getRef(this)).receive(Object.defineProperty([first], 1, { get, enumerable: true }));
           }
         }",
    );
    harness.expect_failure("run", ErrorCode::InvalidValue, "arguments[0][1]: an accessor");
}

#[test]
fn native_recursion_and_wrapped_built_ins_give_one_result_in_both_lanes() {
    let source = "export default class Root extends Persistent {
          parse() { try { return JSON.parse('['.repeat(5000) + ']'.repeat(5000)).length; } catch { return -1; } }
          combine() {
            const [first, second]: any[] = [new Set([1, 2]), new Map([[2, 0], [3, 0]])];
            const iterator = first.union(second).values().map((value: number) => value * 2);
            return [iterator.join('-'), first.isSupersetOf(new Set([2])), (Math as any).sumPrecise(first)];
          }
        }";
    let run = move || {
        for lane in [Lane::Inline, Lane::Background] {
            let limits = Limits { cpu_time: Duration::from_secs(60), ..Limits::for_lane(lane) };
            let mut harness = Harness::with_engine(ScriptEngine::with_limits(lane, limits), source);
            harness.expect_result("parse", "1");
            harness.expect_result("combine", r#"["2-4-6", true, 3]"#);
        }
    };
    std::thread::Builder::new().stack_size(REQUIRED_THREAD_STACK_BYTES).spawn(run).unwrap().join().unwrap();
}
