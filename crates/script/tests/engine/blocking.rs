//! Compares each application with a build of it that has no blocking variants.

use std::{cell::RefCell, fmt::Write, rc::Rc};

use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use vatline_model::{DeployNumber, Engine, ErrorCode, Execution, Failure, InvocationKind};
use vatline_script::memory::{FetchMode, Trace};

use crate::harness::*;

/// The compiler generates no variants in a module that has such a name.
const WITHOUT_VARIANTS: &str = "\nconst __blocking_disabled = true;";
const LEVEL_COUNT: usize = 3;

/// `NEXT` stands for the method of the next level, so that calls nest and re-enter.
const STATEMENTS: &[&str] = &[
    "log(await this.left.NEXT());",
    "log(await this.right.NEXT());",
    "log(await getRef(this).NEXT());",
    "log(await this.left.add(await this.right.add(1)));",
    "log(await this.missing?.add(1), await this.left?.NEXT());",
    "log(await Promise.all([this.left.NEXT(), this.right.NEXT(), this.left.add(2)]));",
    "log(await Promise.all([this.right, this.left].map((peer, index) => peer.add(index))));",
    "log(await Promise.all([this.left, this.right].map((peer) => peer.NEXT())));",
    "log(await Promise.all([this.left, LOCAL, this.right].map((peer: any) => peer.add(3))));",
    "log(await Promise.all([this.left, , this.right].map((peer: any) => peer.add(4))));",
    "log(await Promise.all([].map((peer: any) => peer.add(5))));",
    "log(await Promise.all(observeMapping([this.left]).map((peer: any) => peer.add(6))));",
    "log(await LOCAL.add(1), await HELPERS.countTicks(3));",
    "log(await HELPERS.forwardCall(this.right));",
    "try { await HELPERS.rejectLater(); } catch (error) { log(error); } finally { log('finally'); }",
    "log(await HELPERS.createThenable());",
    "countTicks(4);",
    "countTicks(3); log(await LOCAL.add(1)); log(await this.counter.get());",
    "pending.push(this.right.NEXT().then(log));",
    "pending.push(this.left.add(8).then(() => countTicks(2)));",
    "log(await HELPERS.joinAll(pending));",
    "this.counter.add(1); log(await this.counter.get());",
    "this.entries.set('key', this.total); log(await this.entries.get('key'), await this.entries.scan());",
    "const narrow = await facet(this.left, ['add']); log(await narrow.add(9)); await revoke(narrow);",
    "log(await (await create(Peer, [])).add(1));",
    "send(this.left).add(this.total); await send(this.right).add(1);",
    "pending.push(enterGate(this).then(log)); log(await getRef(this).openGate());",
    "pending.push(this.left.add(1).then(() => this.openGate())); log(await HELPERS.enterGate(this));",
    "if (this.total % 3 === 1) return this.right.NEXT();",
    "if (this.total % 3 === 0) return createThenable();",
];

const FAILING_STATEMENTS: &[&str] = &[
    "try { await this.left.fail(); } catch { this.total = -1; } finally { log('unreachable'); }",
    "countTicks(2); throw new Error('thrown');",
    "await HELPERS.rejectLater();",
    "rejectLater();",
    "try { await Promise.all([this.left, null].map((peer: any) => peer.add(7))); } catch (error) { log(`${error}`); }",
    "await HELPERS.enterGate(this);",
    "const own = getRef(this); log(await Promise.all([own.awaitGate(), own.openGate()]));",
    "await this.left.add('text' as any);",
    "await this.left.add((() => 1) as any);",
    "await (this.left as any).unknown();",
    "await (this.missing as any).add(1);",
    "await (this.counter as any).unknown();",
];

const DEFINITIONS: &str = "
const log = (...values: unknown[]) => console.log(...values);
const LOCAL = { add: (amount: number) => amount };
async function countTicks(count: number) { for (let tick = 0; tick < count; tick++) log('tick', await tick); }
async function rejectLater() { await null; throw 'rejected'; }
const createThenable = () => ({ then(resolve: any) { log('then'); resolve('thenable'); } });
const joinAll = (promises: unknown[]) => Promise.all(promises);
const enterGate = (peer: any) => new Promise((resolve) => { peer.gates.push(resolve); });
function forwardCall(peer: any) { const promise = peer.add(1); promise.then(log); return promise; }
function observeMapping(list: any): any {
  list.map = (callback: any) => { const result = callback(list[0]); log(result instanceof Promise); return [result]; };
  return list;
}
const HELPERS = { countTicks, createThenable, enterGate, forwardCall, joinAll, rejectLater };
export default class Root extends Persistent {
  first: any;
  async link() {
    const peers = await Promise.all([0, 1, 2].map(() => create(Peer, [], { newVat: true })));
    for (const index of [0, 1, 2]) await peers[index].link(peers[(index + 1) % 3], peers[(index + 2) % 3]);
    return this.first = peers[0];
  }
  forward() { return this.first.level0(); }
}
class Peer extends Persistent {
  left!: Ref<Peer>; right!: Ref<Peer>; missing?: Ref<Peer>; total = 0; gates: any[] = [];
  counter = new Counter(0); entries = new PersistentMap<string, number>();
  link(left: Ref<Peer>, right: Ref<Peer>) { this.left = left; this.right = right; }
  add(amount: number) { log('add', amount); return this.total = (this.total * 2 + amount) % 1000; }
  fail() { throw new Error('refused'); }
  async awaitGate() { log('gate', await HELPERS.enterGate(this)); return await this.left.add(1); }
  openGate() { for (const resolve of this.gates.splice(0)) resolve(this.total); countTicks(2); }
  async level3() { return [this.total]; }
";

fn format_source(levels: &[Vec<&str>]) -> String {
    let mut source = DEFINITIONS.to_owned();
    for (level, statements) in levels.iter().enumerate() {
        writeln!(source, "async level{level}(): Promise<any> {{ const pending: unknown[] = [];").unwrap();
        for statement in statements {
            writeln!(source, "{{ {} }}", statement.replace("NEXT", &format!("level{}", level + 1))).unwrap();
        }
        source.push_str("if (pending.length > 0) await HELPERS.joinAll(pending); return { total: this.total }; }\n");
    }
    source + "}"
}

/// A stack trace can point to another token of the same expression.
fn remove_columns(mut execution: Execution) -> Execution {
    if let Execution::Failed(failure) | Execution::MethodMissing(failure) = &mut execution
        && let Failure { stack: Some(stack), .. } = failure
    {
        *stack = stack.lines().map(|line| line.rsplit_once(':').map_or(line, |(prefix, _)| prefix)).collect();
    }
    execution
}

/// Returns everything that can be observed of a direct and of a forwarded call.
fn observe_calls(source: &str, fetch_mode: FetchMode) -> (Vec<(Execution, Trace)>, Vec<String>, String) {
    let mut harness = Harness::new(source);
    let first = harness.call_for_reference("link", &[]);
    let lines = Rc::new(RefCell::new(Vec::new()));
    let sink_lines = lines.clone();
    harness.engine.set_console_sink(Box::new(move |line| {
        sink_lines.borrow_mut().push(format!("{}: {}", line.timeline, line.text));
    }));
    harness.store.fetch_mode = fetch_mode;
    let results = [(first, "level0"), (harness.root, "forward")].map(|(target, method)| {
        (remove_columns(harness.execute(InvocationKind::Call, target, method, &[])), harness.trace.clone())
    });
    (results.into(), lines.take(), format!("{:?}", harness.store))
}

#[track_caller]
fn compare_builds(levels: &[Vec<&str>], fetch_mode: FetchMode) {
    let source = format_source(levels);
    let original_source = format!("{source}{WITHOUT_VARIANTS}");
    let count_variants = |source| compile_source(source).modules[0].code.matches("#blocking level").count();
    assert_eq!((count_variants(&source), count_variants(&original_source)), (LEVEL_COUNT + 1, 0), "{levels:#?}");
    let (actual, expected) = (observe_calls(&source, fetch_mode), observe_calls(&original_source, fetch_mode));
    assert_eq!(actual.1, expected.1, "{levels:#?}");
    assert_eq!(actual, expected, "{levels:#?}");
}

#[test]
fn each_statement_behaves_as_in_the_original() {
    for &statement in STATEMENTS.iter().chain(FAILING_STATEMENTS) {
        compare_builds(&[vec![statement], vec![], vec![]], FetchMode::Repeating);
    }
    for &statement in FAILING_STATEMENTS {
        compare_builds(&[vec![STATEMENTS[0]], vec![statement], vec![]], FetchMode::Local);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn random_programs_behave_as_their_originals(
        levels in vec(vec(prop_oneof![30 => select(STATEMENTS), 1 => select(FAILING_STATEMENTS)], 0..7), LEVEL_COUNT),
        fetch_mode in select(&[FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating][..]),
    ) {
        compare_builds(&levels, fetch_mode);
    }
}

#[test]
fn methods_that_await_other_things_have_no_variant() {
    let has_variant = |body: &str| {
        let source = format!(
            "async function helper() {{}} export default class Root extends Persistent {{ async run(peer: any) {{ {body} }} }}"
        );
        compile_source(&source).modules[0].code.contains("#blocking run")
    };
    assert!(has_variant("await peer.get(async () => await helper());"));
    for body in [
        "await helper();",
        "await peer;",
        "await this.run(peer);",
        "await peer?.next.get();",
        "await Promise.race([peer.get()]);",
        "await Promise.all([peer.get(), peer.get(await peer.get())]);",
        "await Promise.all(peer.map(async (other: any) => other.get()));",
        "for await (const other of peer) await other.get();",
        "const Promise = peer; await Promise.all([peer.get()]);",
    ] {
        assert!(!has_variant(body), "body={body}");
    }
}

#[test]
fn variants_follow_inheritance_and_stay_hidden() {
    let mut harness = Harness::new(
        "class Base extends Persistent {
           async inherited() { return 'base'; }
           async overridden() { return 'base'; }
           async extended() { return 'base'; }
         }
         export default class Root extends Base {
           #suffix = '!';
           overridden(): any { return 'root'; }
           async extended() { const name = super.overridden.name; return await getRef(this).inherited() + name + this.#suffix; }
           listKeys() { return Object.getOwnPropertyNames(Base.prototype); }
         }",
    );
    harness.expect_result("inherited", r#""base""#);
    harness.expect_result("overridden", r#""root""#);
    harness.expect_result("extended", r#""baseoverridden!""#);
    harness.expect_result("listKeys", r#"["constructor", "inherited", "overridden", "extended"]"#);
}

#[test]
fn misused_intrinsics_fail_only_their_execution() {
    let mut bundle = compile_source("export default class Root extends Persistent { async run(name: string) { } }");
    let misuse = "const result = host[name](name === 'awaitAll' ? [] : {}); host.resume(1); return typeof result;";
    let code = &mut bundle.modules[0].code;
    *code = code.replace("async run(name) {}", &format!("run(name) {{ {misuse} }}")).replace("#blocking run", "unused");
    code.push_str("import { host } from 'vatline:host';");
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    for name in ["awaitAll", "awaitCall", "awaitValue", "runScheduler", "submitCall"] {
        expect_failure(harness.call("run", &[name.into()]), ErrorCode::ApplicationError, "");
    }
    expect_json(harness.call("run", &["resume".into()]), r#""undefined""#);
}
