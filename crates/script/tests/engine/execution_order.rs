//! Concurrent async functions run once, in the order of Node.js.

use serde_json::json;
use vatline_model::ErrorCode;
use vatline_script::memory::FetchMode;
use vatline_value::Value;

use crate::{
    differential::run_node,
    harness::*,
    libraries::{deploy_bundle, deploy_with_packages},
};

const PROGRAMS: &str = include_str!("../concurrency/programs.js");

#[test]
fn program_has_the_result_and_messages_of_node_or_aborts() {
    let script = format!(
        "{}{PROGRAMS}
         for (const method of Object.getOwnPropertyNames(Root.prototype).filter((name) => /^(abort|commit)/.test(name)))
           console.log(method, method.startsWith('abort') ? 'abort' : JSON.stringify(await runProgram(Root, method)));",
        include_str!("../concurrency/node-runtime.js")
    );
    let output = run_node(&["--input-type=module", "--eval", &script]);
    assert_eq!(output.lines().count(), 37);
    let mut harness = Harness::new(PROGRAMS);
    let rows = harness.store.rows.clone();
    for (method, expected) in output.lines().map(|line| line.split_once(' ').unwrap()) {
        println!("method={method}, expected={expected}");
        for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
            (harness.store.rows, harness.store.fetch_mode) = (rows.clone(), fetch_mode);
            let result = harness.call("run", &[method.into()]);
            let messages = harness.store.messages.drain(..);
            let arguments =
                Vec::from_iter(messages.map(|(message, _)| Value::decode(&message.arguments).unwrap().to_json()));
            match expected {
                "abort" => expect_failure(result, ErrorCode::UnawaitedCall, "race on"),
                _ => assert_eq!(json!([result.unwrap().to_json(), arguments]), parse_json(expected).to_json()),
            }
        }
    }
}

#[test]
fn migration_follows_the_same_rules() {
    let migrate = |step: &str| {
        let format_source = |members: &str| {
            format!(
                "export default class Root extends Persistent {{ static queries = ['getTotal']; total = 0; getTotal() {{ return this.total; }} {members} }}"
            )
        };
        let mut harness = Harness::new(&format_source(""));
        harness.deploy(&format_source(&format!(
            "static migrations = {{ async 2() {{
               let net = 0;
               const pause = async (n) => {{ for (let index = n; index < 4; index++) await null; }};
               await Promise.all([1, 2, 3].map(async (n) => {{ {step} }}));
             }} }};"
        )));
        [harness.query("getTotal"), harness.call("getTotal", &[])]
    };
    for result in migrate("await pause(n); net += n > 1 ? 10 * n : -n; this.total += net;") {
        expect_json(result, "129");
    }
    for result in migrate("const { total } = this; await pause(n); this.total = total + n;") {
        expect_failure(result, ErrorCode::UnawaitedCall, "in Root.migrate race on Root.total");
    }
}

#[test]
fn pools_run_many_jobs_that_update_one_field() {
    let mut harness = deploy_with_packages(
        "import { Persistent, getRef } from 'vatline'; import pMap from 'p-map'; import pLimit from 'p-limit';
         const listJobs = () => Array.from({ length: 20_000 }, (_, index) => index);
         export default class Root extends Persistent {
           total = 0; touch() {}
           async pay(n) { for (let index = 0; index <= n % 3; index++) await getRef(this).touch(); this.total++; }
           async runMap() { await pMap(listJobs(), (n) => this.pay(n), { concurrency: 8 }); return this.total; }
           async runLimit() { const limit = pLimit(8); await Promise.all(listJobs().map((n) => limit(() => this.pay(n)))); return this.total; }
           async runChain() { const jobs = listJobs(), next = () => jobs.length && this.pay(jobs.pop()).then(next); await next(); return this.total; }
         }",
    );
    harness.expect_result("runMap", "20000");
    harness.expect_result("runLimit", "40000");
    harness.expect_result("runChain", "60000");
}

#[test]
fn package_that_imports_the_runtime_is_application_code() {
    let run = |import: &str| {
        let application = "import { Persistent } from 'vatline'; import { runJobs } from './node_modules/@scope/pool/index.js';
            export default class Root extends Persistent {
              log = [];
              async run() { await runJobs([1, 2, 3, 4], async (n) => { await null; this.log.push(n); }); return this.log; }
            }";
        let pool = "import './lib/other.js';
            export const runJobs = (jobs, run) => Promise.all([0, 1].map(async () => { while (jobs.length) await run(jobs.shift()); }));";
        let sources = [
            ("app.ts", application),
            ("node_modules/@scope/pool/index.js", pool),
            ("node_modules/@scope/pool/lib/other.js", import),
        ];
        deploy_bundle(&vatline_compiler::compile_sources(&sources).unwrap()).call("run", &[])
    };
    expect_json(run("export {};"), "[1, 2, 3, 4]");
    expect_failure(run("export { getRef } from 'vatline';"), ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn async_function_that_another_package_calls_is_a_job() {
    let application = "import { Persistent } from 'vatline';
        import { runJobs } from './node_modules/pool/index.js'; import { pipe } from './node_modules/pipe/index.js';
        export default class Root extends Persistent {
          saleCount = 0;
          async sell() { await runJobs([1, 2, 3, 4], pipe(() => this.saleCount, (count) => count || this.saleCount++)); }
          async count() { await runJobs([1, 2, 3, 4], pipe(async (n) => n, (n) => this.saleCount += n)); return this.saleCount; }
        }";
    let pool = "export const runJobs = (jobs, run) => Promise.all([0, 1].map(async () => { while (jobs.length) await run(jobs.shift()); }));";
    let pipe =
        "export const pipe = (...steps) => async (value) => { for (const step of steps) value = await step(value); };";
    let sources = [("app.ts", application), ("node_modules/pool/index.js", pool), ("node_modules/pipe/index.js", pipe)];
    let mut harness = deploy_bundle(&vatline_compiler::compile_sources(&sources).unwrap());
    expect_failure(harness.call("sell", &[]), ErrorCode::UnawaitedCall, "race on Root.saleCount");
    harness.expect_result("count", "10");
}

#[test]
fn iterable_pool_runs_jobs_and_detects_their_race() {
    let mut harness = deploy_with_packages(
        "import { Persistent, getRef } from 'vatline'; import { pMapIterable } from 'p-map';
         const runJobs = (job) => Array.fromAsync(pMapIterable([1, 2, 3, 4], job, { concurrency: 2 }));
         export default class Root extends Persistent {
           total = 0; echo(n) { return n; }
           add() { return runJobs(async (n) => { await getRef(this).echo(n); return this.total += n; }); }
           loseUpdates() { return runJobs(async (n) => this.total += await getRef(this).echo(n)); }
         }",
    );
    harness.expect_result("add", "[1, 3, 6, 10]");
    expect_failure(harness.call("loseUpdates", &[]), ErrorCode::UnawaitedCall, "race on Root.total");
}

#[test]
fn generators_whose_steps_a_package_interleaves_abort() {
    let mut harness = deploy_with_packages(
        "import { Persistent } from 'vatline'; import pMap from 'p-map';
         export default class Root extends Persistent {
           saleCount = 0;
           private async *buy(buyer) { if (this.saleCount) return; yield buyer; this.saleCount++; }
           private runSteps(buyer) { return pMap(this.buy(buyer), async () => {}, { concurrency: 1 }); }
           sellInAsyncFunctions() { return Promise.all([1, 2, 3, 4].map(async (buyer) => this.runSteps(buyer))); }
           private async *claim(buyer) { yield buyer; if (!this.saleCount) this.saleCount++; yield buyer; }
           async sellInOneStep() {
             await Promise.all([1, 2, 3, 4].map((buyer) => pMap(this.claim(buyer), async () => {})));
             return this.saleCount;
           }
           async sell() {
             await Promise.all([1, 2, 3, 4].map((buyer) => this.runSteps(buyer)));
             return this.saleCount;
           }
         }",
    );
    harness.expect_failure("sellInAsyncFunctions", ErrorCode::UnawaitedCall, "race on Root.saleCount");
    harness.expect_failure("sell", ErrorCode::UnawaitedCall, "race on Root.saleCount");
    harness.expect_result("sellInOneStep", "1");
}

#[test]
fn generator_that_reads_the_writes_of_its_consumer_needs_a_loop_instead_of_a_package() {
    let mut harness = deploy_with_packages(
        "import { Persistent } from 'vatline'; import pMap from 'p-map';
         export default class Root extends Persistent {
           budget = 3;
           private async *generateCosts() { while (this.budget > 0) yield 1; }
           spend() { return pMap(this.generateCosts(), async (cost) => this.budget -= cost, { concurrency: 1 }); }
           async spendInLoop() { for await (const cost of this.generateCosts()) this.budget -= cost; return this.budget; }
         }",
    );
    harness.expect_failure("spend", ErrorCode::UnawaitedCall, "race on Root.budget");
    harness.expect_result("spendInLoop", "0");
}

#[test]
fn jobs_of_concurrent_pools_can_each_update_one_field() {
    let mut harness = deploy_with_packages(
        "import { Persistent } from 'vatline'; import pMap from 'p-map';
         export default class Root extends Persistent {
           total = 0;
           add() {
             const addAmount = async (amount) => { await null; return this.total += amount; };
             return Promise.all([[1, 2], [10, 20]].map((amounts) => pMap(amounts, addAmount, { concurrency: 1 })));
           }
         }",
    );
    harness.expect_result("add", "[[1, 13], [11, 33]]");
}

#[test]
fn reading_the_own_reference_conflicts_with_its_replacement() {
    let mut harness = Harness::new(
        "import { replaceRef } from 'vatline';
         export default class Root extends Persistent {
           async run() {
             const old = getRef(this);
             await Promise.all([1, 2].map(async () => { if (getRef(this) === old) { await null; replaceRef(this); } }));
           }
         }",
    );
    expect_failure(harness.call("run", &[]), ErrorCode::UnawaitedCall, "race on the own reference of Root");
}

#[test]
fn read_of_a_failed_call_conflicts_although_its_object_is_unloaded() {
    let format_source = |members: &str, read: &str, write: &str| {
        format!(
            "export class Right extends Persistent {{
               item = {{ sale: {{ count: 0 }} }}; shared = {{ count: 0 }}; index = [this.shared]; keys = new Set([this.shared]);
               bytes = new Uint8Array(1); map = new PersistentMap(); list = new PersistentList(); sum = new Counter(0, {{ min: 0 }});
               async requireSold() {{ if (!({read})) throw new Error('unsold'); }}
               async sell() {{ {write}; }}
               {members}
             }}
             export default class Root extends Persistent {{
               right: any;
               async open() {{ this.right = await create(Right, []); }}
               async isSold() {{ return (await tryCall(this.right).requireSold()).ok; }}
               async race() {{ await Promise.all([1, 2].map(async () => await this.isSold() || await this.right.sell())); }}
               read() {{ return Promise.all([1, 2].map(async () => await this.isSold() || await this.isSold())); }}
             }}"
        )
    };
    for (read, write, location) in [
        ("this.item.sale.count", "this.item.sale.count++", "\"count\" in Right.item"),
        ("this.index[0].count", "this.shared.count++", "\"count\" in Right."),
        ("!this.keys.has(this.shared)", "this.keys.delete(this.shared)", "the contents of Right.keys"),
        ("this.bytes[0]", "this.bytes[0]++", "Right.bytes"),
        ("await this.map.has(1)", "this.map.set(1, 1)", "Right.map[1]"),
        ("await this.list.getLength()", "await this.list.append(1)", "Right.list"),
        ("this.sum.add(-1), true", "this.sum.add(1)", "Right.sum"),
    ] {
        let mut harness = Harness::new(&format_source("", read, write));
        harness.call("open", &[]).unwrap();
        for members in [
            "",
            "static migrations = { 2() { this.item = structuredClone(this.item); this.map = new PersistentMap(); } };",
        ] {
            println!("read={read}, members={members}");
            harness.deploy(&format_source(members, read, write));
            expect_failure(harness.call("race", &[]), ErrorCode::UnawaitedCall, location);
            harness.expect_result("read", "[false, false]");
        }
    }
}
