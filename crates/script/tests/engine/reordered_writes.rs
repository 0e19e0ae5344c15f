//! Concurrent async functions whose writes run out of serial order.

use std::time::Duration;

use vatline_model::{DeployNumber, Engine, ErrorCode, Lane};
use vatline_script::{Limits, ScriptEngine, memory::FetchMode};
use vatline_value::Value;

use crate::harness::*;

/// `runAll` runs a function for 1, 2 and 3. `finishInReverse` makes a call in each of them, and `delayFirst` only in one.
fn create_harness(body: &str, is_sequential: bool) -> Harness {
    let mut harness = Harness::new(&format!(
        "class Peer extends Persistent {{
           advance = 4; ledger = []; stock = new Counter(1, {{ min: 0 }}); entries = new PersistentMap<any, any>();
           touch() {{}} echo(value) {{ return value; }} takeStock() {{ this.stock.add(-1); }}
           notify(value) {{ send(getRef(this)).echo(value); }} addStock(count) {{ this.stock.add(count); }}
           requireRecouped() {{ if (this.advance) throw new Error('unrecouped'); }}
           recoup(n) {{ const part = Math.min(n, this.advance); this.advance -= part; this.ledger.push([n, this.advance]); return part; }}
         }}
         export default class Root extends Persistent {{
           peer; total = 0; owner = ''; log = []; byKey = {{}}; set = new Set();
           entries = new PersistentMap<any, any>(); list = new PersistentList<any>(); counter = new Counter();
           async link() {{ this.peer = await create(Peer, [], {{ newVat: true }}); }}
           add(n) {{ this.total += n; }}
           async run() {{
             const {{ peer }} = this;
             const runAll = async (step) => {{
               if (!{is_sequential}) return await Promise.all([1, 2, 3].map((n) => step(n)));
               return [await step(1), await step(2), await step(3)];
             }};
             const finishInReverse = async (n) => {{ for (let index = n; index < 4; index++) await peer.touch(); }};
             const delayFirst = async (n) => {{ if (n === 1) await peer.touch(); }};
             {body}
           }}
         }}"
    ));
    harness.expect_success("link");
    harness
}

/// Returns the result and the arguments of the messages.
fn run_body(body: &str, is_sequential: bool, fetch_mode: FetchMode) -> (Value, Vec<Value>) {
    let mut harness = create_harness(body, is_sequential);
    harness.store.fetch_mode = fetch_mode;
    let result = harness.call("run", &[]).unwrap_or_else(|failure| panic!("body={body}, failure={failure:?}"));
    (result, harness.store.messages.iter().map(|(message, _)| Value::decode(&message.arguments).unwrap()).collect())
}

fn assert_sequential_result(body: &str) {
    let expected = run_body(body, true, FetchMode::Local);
    for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
        assert_eq!(run_body(body, false, fetch_mode), expected, "body={body}");
    }
}

#[test]
fn elements_ids_and_messages_have_the_sequential_order() {
    for (step, result) in [
        ("WAIT; this.log.push(n);", "this.log"),
        ("this.log.push(`start ${n}`); WAIT; this.log.unshift(`end ${n}`);", "this.log"),
        ("WAIT; this.byKey[`k${n}`] = n; this.set.add(n);", "[Object.keys(this.byKey), [...this.set]]"),
        ("WAIT; await this.list.append({ n });", "await this.list.slice()"),
        ("WAIT; this.entries.set(this.total++, n);", "await this.entries.scan()"),
        ("WAIT; return { n, id: `invoice-${this.total++}` };", "this.total"),
        ("WAIT; send(peer).echo(n);", "0"),
        ("WAIT; await peer.notify([n, this.total++]);", "0"),
        ("const call = peer.notify(n); send(peer).echo(-n); await call; WAIT;", "0"),
        ("WAIT; return (await tryCall(peer).takeStock()).ok;", "0"),
        (
            "const id = crypto.randomUUID(); this.log.push({ n, id }); WAIT;
             this.log.push({ n, id, event: crypto.randomUUID(), peer: await create(Peer, []) });",
            "this.log.map(({ n }) => n)",
        ),
    ] {
        for wait in ["await finishInReverse(n)", "await delayFirst(n)"] {
            let step = step.replace("WAIT", wait);
            assert_sequential_result(&format!("return [await runAll(async (n) => {{ {step} }}), {result}];"));
        }
    }
}

/// Steps whose values, and not only their locations, depend on the order.
const ORDER_DEPENDENT_STEPS: [(&str, &str); 7] = [
    ("this.owner = `owner ${n}`;", "this.owner"),
    ("this.owner += n;", "this.owner"),
    ("this.total = this.total * 10 + n;", "this.total"),
    ("this.total += n * (this.rate = (this.rate ?? 1) * 10);", "this.total"),
    ("await this.counter.set(n);", "await this.counter.get()"),
    ("this.log.push({ n, balance: this.total += n });", "this.log"),
    ("send(peer).echo(this.total++ < 1 ? n : 0);", "0"),
];

#[test]
fn values_after_a_call_are_the_sequential_ones() {
    let queued_steps =
        [("return await peer.recoup(n);", "0"), ("this.entries.set('k', n);", "await this.entries.get('k')")];
    for (step, result) in ORDER_DEPENDENT_STEPS.into_iter().chain(queued_steps) {
        assert_sequential_result(&format!(
            "return [await runAll(async (n) => {{ await finishInReverse(n); {step} }}), {result}];"
        ));
    }
}

#[test]
fn sequential_values_that_javascript_cannot_give_abort() {
    let bodies =
        ORDER_DEPENDENT_STEPS.map(|(step, _)| format!("await runAll(async (n) => {{ await delayFirst(n); {step} }});"));
    let invoices = "this.log = await runAll(async () => { const cents = this.total++ < 2 ? 100 : 0; await peer.touch(); this.total++; return { cents }; });";
    for body in bodies.iter().map(String::as_str).chain([invoices]) {
        create_harness(body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.");
        create_harness(body, true).expect_success("run");
    }
}

#[test]
fn serial_execution_sees_variables_that_are_assigned_after_its_functions_start() {
    for (before, after) in [
        ("", "const fee = 5;"),
        ("", "const fee = await peer.echo(5);"),
        ("let fee = 0;", "fee = 5;"),
        ("let fee = 0;", "fee = await peer.echo(5);"),
    ] {
        let body = format!(
            "{before}
             const payments = [1, 2, 3].map(async (n) => {{
               this.total += n; await peer.touch(); await finishInReverse(n); this.total += fee; this.log.push([n, fee]);
             }});
             {after} await Promise.all(payments); return [this.total, this.log];"
        );
        create_harness(&body, false).expect_result("run", "[21, [[1, 5], [2, 5], [3, 5]]]");
    }
}

#[test]
fn functions_that_share_variables_keep_the_values_of_javascript() {
    let share = |first_step: &str| {
        let body = format!(
            "let count = 0;
             await runAll(async (n) => {{ count++; {first_step} await finishInReverse(n); this.log.push([n, 6 / count]); }});
             return this.log;"
        );
        create_harness(&body, false)
    };
    share("").expect_result("run", "[[1, 2], [2, 2], [3, 2]]");
    share("this.log.push(n);").expect_failure("run", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn function_that_waits_for_a_later_one_follows_it() {
    let body = "const gate = Promise.withResolvers();
        await runAll(async (n) => { await (n === 1 ? gate.promise : finishInReverse(n)); this.log.push(n); if (n === 3) gate.resolve(); });
        return this.log;";
    create_harness(body, false).expect_result("run", "[2, 3, 1]");
}

#[test]
fn worker_pools_and_locks_have_the_order_of_their_jobs() {
    for body in [
        "const jobs = [1, 2, 3]; await Promise.all([0, 1].map(async () => { while (jobs.length) await step(jobs.shift()); }));",
        "const jobs = [1, 2, 3], next = () => jobs.length && (async (n) => { await step(n); await next(); })(jobs.shift());
         await Promise.all([next(), next()]);",
        "const running = new Map();
         for (const n of [1, 2, 3]) running.set(n, step(n).then(() => running.delete(n)));
         while (running.size) await Promise.race(running.values());",
        "const gate = Promise.withResolvers(), all = runAll(async (n) => { await gate.promise; await step(n); });
         await peer.touch(); gate.resolve(); await all;",
        "let tail = Promise.resolve(); await runAll(async (n) => { await finishInReverse(n); await (tail = tail.then(() => step(n))); });",
    ] {
        let body = format!(
            "const step = async (n) => {{ await finishInReverse(n); this.log.push(n); }}; {body} return this.log;"
        );
        create_harness(&body, false).expect_result("run", "[1, 2, 3]");
    }
}

#[test]
fn worker_pool_with_a_running_balance_commits_whole_workers() {
    let body = "const jobs = [1, 2, 3];
        await Promise.all([0, 1].map(async () => {
          for (let n; n = jobs.shift();) { await finishInReverse(n); this.log.push(this.total += n); }
        }));
        return this.log;";
    create_harness(body, false).expect_result("run", "[1, 4, 6]");
}

#[test]
fn order_dependent_values_with_a_late_variable_abort() {
    let body = "let fee = 0;
        const all = runAll(async (n) => { await peer.touch(); await finishInReverse(n); this.log.push(this.total += n + fee); });
        fee = await peer.echo(5); await all;";
    create_harness(body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn sum_that_overtakes_a_reentrant_call_commits() {
    let body = "const call = getRef(this).add(1); this.total += 2; await call; return this.total;";
    create_harness(body, false).expect_result("run", "3");
}

#[test]
fn serial_execution_that_exchanges_values_of_local_variables_does_not_commit() {
    for (body, expected) in [
        (
            "const shares = [50, 30, 15, 5];
             const all = runAll(async (n) => { const share = shares.shift(); WAIT; this.log.push([n, share * rate]); });
             const rate = 1; this.total = shares.shift(); await all;",
            "[[1, 50], [2, 30], [3, 15]]",
        ),
        (
            "const shares = [15, 30, 50], all = runAll(async (n) => { WAIT; this.log.push([n, shares[n - 1]]); });
             shares.reverse(); await all;",
            "[[1, 50], [2, 30], [3, 15]]",
        ),
        (
            "const shares = [50, 30, 15, 5];
             const all = runAll(async (n) => { const share = shares.shift(); WAIT; this.total += rate; return share; });
             const rate = 1, fee = shares.shift(); this.log = [...await all, fee];",
            "[50, 30, 15, 5]",
        ),
        (
            "let highest = 0;
             await runAll(async (n) => { highest = Math.max(highest, n % 3); WAIT; this.log.push([n, n === highest]); });",
            "[[1, false], [2, true], [3, false]]",
        ),
    ] {
        let body = format!("if (this.log.length) return this.log; {body}");
        let mut harness = create_harness(&body.replace("WAIT", "await finishInReverse(n)"), false);
        harness.expect_success("run");
        harness.expect_result("run", expected);
        let body = body.replace("WAIT", "send(peer).echo(0); await finishInReverse(n); send(peer).echo(0)");
        // No execution of JavaScript has these messages in sequential order.
        let mut harness = create_harness(&body, false);
        match harness.call("run", &[]) {
            Ok(_) => harness.expect_result("run", expected),
            Err(failure) => assert_eq!(failure.code, ErrorCode::UnawaitedCall),
        }
    }
}

#[test]
fn caller_can_change_a_variable_that_its_functions_have_read() {
    let body = "let next = 1;
        const all = [], pay = async () => { const n = next; await finishInReverse(n); this.log.push(this.total += n); };
        for (; next < 4; next++) all.push(pay());
        await Promise.all(all); return this.log;";
    create_harness(body, false).expect_result("run", "[1, 3, 6]");
}

#[test]
fn running_balance_does_not_miss_a_late_fee() {
    let create_payer = |declaration: &str, assignment: &str| {
        let body = format!(
            "{declaration}
             const touch = () => peer.touch();
             const all = [1, 2].map((n) =>
               (n === 1 ? touch().then(touch) : touch()).then(touch).then(() => this.log.push(this.total += n + fee)));
             {assignment} = await peer.echo(5); await Promise.all(all); return this.log;"
        );
        create_harness(&body, false)
    };
    create_payer("let fee = 0;", "fee").expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    create_payer("", "const fee").expect_result("run", "[6, 13]");
}

#[test]
fn functions_draw_random_numbers_in_sequential_order() {
    for step in [
        "await delayFirst(n); send(peer).echo(`${n}-${crypto.randomUUID()}`); this.log.push(n + Math.random());",
        "this.set.add(n + Math.random()); await finishInReverse(n); this.log.push(n + Math.random()); this.set.add(this.total += n);",
        "await delayFirst(n); await runAll(async (m) => { await delayFirst(m); this.set.add(n + m * Math.random()); }); this.log.push(n + Math.random());",
    ] {
        let body = format!(
            "await runAll(async (n) => {{ {step} }});
             return [this.log.map(Math.floor), new Set(this.log.map((number) => (number % 1).toFixed(12))).size];"
        );
        create_harness(&body, false).expect_result("run", "[[1, 2, 3], 3]");
    }
}

/// Returns a body that runs `body` in a tried call, and returns the message of its failure.
fn wrap_in_tried_call(body: &str) -> String {
    format!(
        "if (!this.owner) {{ this.owner = 'caller'; return (await tryCall(getRef(this)).run()).error?.message; }} {body}"
    )
}

#[test]
fn tried_call_has_its_sequential_outcome() {
    for step in [
        "await delayFirst(n); if (n === 1) await peer.recoup(4); else await peer.requireRecouped();",
        "await finishInReverse(n); if (n === 1) this.total++; else if (!this.total) throw new Error('declined');",
        "await finishInReverse(n); throw new Error(`declined ${n}`);",
        "await finishInReverse(n); this.log.push(n); await peer.takeStock();",
        "await delayFirst(n); this.log.push(n); if (n === 2) throw new Error('invalid');",
        "await peer.touch(); if (n === 1) throw new Error('invalid'); await peer.requireRecouped();",
    ] {
        assert_sequential_result(&wrap_in_tried_call(&format!("await runAll(async (n) => {{ {step} }});")));
    }
}

#[test]
fn tried_call_that_fails_because_of_a_race_aborts() {
    for step in [
        "await delayFirst(n); if (n > 1 && !this.total) throw new Error('declined'); this.total += n;",
        "const { total } = this; await peer.touch(); this.total = total + n;",
    ] {
        let body =
            format!("await runAll(async (n) => {{ {step} }}); if (this.total < 6) throw new Error('underpaid');");
        create_harness(&wrap_in_tried_call(&body), false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    }
    let body = "const refill = peer.touch().then(() => this.total++); if (!this.total) throw new Error('declined'); await refill;";
    create_harness(&wrap_in_tried_call(body), false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn bounded_counter_is_not_refilled_by_a_later_function() {
    assert_sequential_result(
        "await peer.takeStock();
         return await runAll(async (n) => { await delayFirst(n); return (await tryCall(peer).addStock(n === 1 ? -1 : 1)).ok; });",
    );
}

#[test]
fn read_between_two_joins_races_with_the_second_function() {
    let body = "const pay = async (n) => { await peer.touch(); this.total += n; }, first = pay(1), second = pay(2);
        await first; const { total } = this; await second; return total;";
    create_harness(body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.total");
}

#[test]
fn access_after_a_join_does_not_hide_an_overtaken_read() {
    for access in ["this.total", "this.total = 9"] {
        let body = format!(
            "const step = async (n) => {{ await delayFirst(n); return n === 1 ? this.total : this.total = n; }};
             return await Promise.all([(async () => [await runAll(step), {access}])()]);"
        );
        create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.total");
    }
}

/// A declaration, a change, and a read that the change affects.
const LOCAL_CHANGES: [(&str, &str, &str); 12] = [
    ("let fee = 0;", "fee = 5", "fee"),
    ("var fee = 0;", "fee += 5", "fee"),
    ("const fees = { card: 0 };", "fees.card = 5", "fees.card"),
    ("let fees = { card: 0 };", "fees = { card: 5 }", "fees.card"),
    ("const fees = new Map();", "fees.set('card', 5)", "fees.get('card') ?? 0"),
    ("const fees = [];", "fees.push(1)", "5 * fees.length"),
    ("const fees = [0, 5];", "fees.reverse()", "fees[0]"),
    ("const fees = [0, 5];", "fees.shift()", "Math.min(...fees)"),
    ("const fees = new Uint8Array(1);", "fees.fill(5)", "fees[0]"),
    ("const date = new Date(0);", "date.setTime(5)", "date.getTime()"),
    (
        "const fees = new (class { #fee = 0; get() { return this.#fee; } set() { this.#fee = 5; } })();",
        "fees.set()",
        "fees.get()",
    ),
    ("const fees = [];", "fees.push(5, 5, 5)", "fees.pop() ?? 0"),
];

/// Runs `step` with the `value` of each read. Another function makes the change: a later one that ends first, so that
/// JavaScript gives 5, or an earlier one that ends last, so that it gives 0. The sequential order gives the other number.
fn iter_local_races(step: &str) -> impl Iterator<Item = (String, u32)> {
    LOCAL_CHANGES.into_iter().flat_map(move |(declaration, change, read)| {
        [("[pay(), load(1)]", 5), ("[load(9), pay()]", 0)].map(|(calls, expected_value)| {
            let body = format!(
                "{declaration}
                 const load = async (count) => {{ while (count--) await peer.touch(); {change}; }};
                 const pay = () => runAll(async (n) => {{ await peer.touch(); await finishInReverse(n); const value = {read}; {step} }});
                 await Promise.all({calls}); return [this.total, this.log];"
            );
            (body, expected_value)
        })
    })
}

#[test]
fn sum_has_the_local_values_of_javascript() {
    for (body, expected_value) in iter_local_races("this.total += value;") {
        create_harness(&body, false).expect_result("run", &format!("[{}, []]", 3 * expected_value));
    }
}

#[test]
fn log_of_a_local_value_that_depends_on_the_schedule_aborts() {
    for (body, _) in iter_local_races("this.log.push(this.total += n + value);") {
        create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "await each function");
        let remedy = body.replace("[pay(), load(1)]", "[load(9), pay()]").replace("load(9)", "await load(9)");
        create_harness(&remedy, false).expect_result("run", "[21, [6, 13, 21]]");
    }
}

#[test]
fn results_follow_a_local_array_that_is_reordered() {
    let create_payer = |step: &str, reversal: &str| {
        let body = format!(
            "const shares = [15, 30, 50], all = runAll(async (n) => {{ await peer.touch(); await finishInReverse(n); {step} return shares[n - 1]; }});
             {reversal}; return await all;"
        );
        create_harness(&body, false)
    };
    for step in ["this.total += n;", "this.log.push(n);", "send(peer).echo(n);"] {
        create_payer(step, "shares.reverse()").expect_result("run", "[50, 30, 15]");
    }
    let reversal = "await Promise.all([(async () => { await peer.touch(); shares.reverse(); })()])";
    create_payer("this.log.push(n);", reversal).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn running_balance_commits_next_to_a_local_sum_cache_or_pool() {
    for body in [
        "let sum = 0; await runAll(async (n) => { await step(n); sum += n; });",
        "let cached; await runAll(async (n) => { await finishInReverse(n); await (cached ??= peer.echo(1)); await step(n); });",
        "const running = new Set();
         for (const n of [1, 2, 3]) {
           const promise = step(n).then(() => { running.delete(promise); });
           if (running.add(promise).size > 1) await Promise.race(running);
         }
         await Promise.all(running);",
    ] {
        let body = format!(
            "const step = async (n) => {{ await finishInReverse(n); this.log.push(this.total += n); }}; {body} return this.log;"
        );
        create_harness(&body, false).expect_result("run", "[1, 3, 6]");
    }
}

/// Returns a body whose functions wait for each other between `first_step` and `second_step`.
fn wrap_in_barrier(first_step: &str, second_step: &str) -> String {
    format!(
        "const barrier = Promise.withResolvers(), key = 'sum'; this.byKey.sum = 0;
         await runAll(async (n) => {{ {first_step}; await peer.touch(); if (n === 3) barrier.resolve(); await barrier.promise; {second_step}; }});
         return this.total + this.byKey.sum;"
    )
}

#[test]
fn sums_without_a_sequential_order_commit() {
    for (first_step, second_step) in [
        ("this.total += n", "this.total += 5"),
        ("this.total = n + this.total + 6", "this.total--"),
        ("this.byKey.sum -= n > 1 ? Math.min(-n, 0) : -1", "this.byKey[key] += 4; ++this.byKey[key]"),
        ("this.byKey[key]++", "this.total += 6; this.log.push(n)"),
    ] {
        create_harness(&wrap_in_barrier(first_step, second_step), false).expect_result("run", "21");
    }
    let body = "const all = [1, 2, 3].map((n) => { this.total += n; return peer.touch().then(() => { this.total += fee; }); });
        const fee = 5; await Promise.all(all); return this.total;";
    create_harness(body, false).expect_result("run", "21");
}

#[test]
fn updates_without_a_sequential_order_abort_if_their_values_are_used() {
    for first_step in [
        "if (this.total < 4) this.total += n; else this.total += 0",
        "if (this.total++ < 2) this.counter.add(1)",
        "if ((this.total += n) < 4) this.counter.add(1)",
        "this.total += n; if (this.total < 4) this.counter.add(1)",
        "this.total += this.total",
        "this.total = n - this.total",
        "this.total = 2 * this.total + n",
        "this.total = (this.total || 7) + n",
        "this.total = n + n",
        "this.byKey.sum += this.total; this.total += n",
        "let old; this.total = (old = this.total) + n; this.counter.add(old)",
    ] {
        let body = wrap_in_barrier(first_step, "this.total += 5");
        create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    }
    let body = wrap_in_barrier("this.owner += n", "this.owner += n");
    create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn library_state_counts_unless_only_its_own_async_functions_write_it() {
    let library = "export const mapAll = (jobs, run) => new Promise((resolve) => {
          const finished = {};
          jobs.forEach(async (job) => { await run(job); finished[job] = true; await 0; if (jobs.every((job) => finished[job])) resolve(); });
        });
        export function createCell() { let value = 0; return { get: () => value, set(next) { value = next; } }; }";
    let source = "import { Persistent, getRef } from 'vatline'; import { mapAll, createCell } from './node_modules/pool/index.js';
        export default class Root extends Persistent {
          total = 0; log: number[] = [];
          touch() {}
          async run(lastFee: number = 0) {
            const fee = createCell();
            await mapAll([1, 2, 3], async (n) => {
              for (let index = n; index < 4; index++) await getRef(this).touch();
              if (lastFee && n === 3) fee.set(lastFee); else this.log.push(this.total += n + fee.get());
            });
            return this.log;
          }
        }";
    let bundle =
        vatline_compiler::compile_sources(&[("app.ts", source), ("node_modules/pool/index.js", library)]).unwrap();
    let mut harness = Harness::new("export default class Root extends Persistent { total = 0; log: number[] = []; }");
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    harness.expect_result("run", "[1, 3, 6]");
    expect_failure(harness.call("run", &[parse_json("5")]), ErrorCode::UnawaitedCall, "race on");
}

/// Returns a harness whose functions execute `step` out of order, and whose traced executions exceed the heap limit.
fn create_untraceable_harness(step: &str) -> Harness {
    let limits = Limits {
        heap_bytes: 16 << 20,
        cpu_time: Duration::from_secs(60),
        label_timeout: Duration::MAX,
        ..Limits::for_lane(Lane::Background)
    };
    create_limited_harness(step, limits)
}

fn create_limited_harness(step: &str, limits: Limits) -> Harness {
    let source = "export default class Root extends Persistent {
          total = 0; log = []; touch() {}
          async run() {
            let fee = 0;
            await Promise.all([1, 2, 3].map(async (n) => {
              const numbers = [];
              for (let index = n; index < 4; index++) await getRef(this).touch();
              while (numbers.length < 60000) numbers.push(n);
              STEP;
            }));
            return this.log;
          }
        }";
    Harness::with_engine(ScriptEngine::with_limits(Lane::Background, limits), &source.replace("STEP", step))
}

#[test]
fn log_commits_although_its_trace_exceeds_the_heap_limit() {
    create_untraceable_harness("this.log.push(n)").expect_result("run", "[1, 2, 3]");
}

#[test]
fn ids_and_balances_commit_although_their_trace_exceeds_the_heap_limit() {
    create_untraceable_harness("this.log.push({ n, id: this.total++ })")
        .expect_result("run", r#"[{"n": 1, "id": 0}, {"n": 2, "id": 1}, {"n": 3, "id": 2}]"#);
    create_untraceable_harness("this.log.push(this.total += n)").expect_result("run", "[1, 3, 6]");
}

/// A declaration, a conditional update, and an expression that is then 3.
const CONDITIONAL_UPDATES: [(&str, &str, &str); 8] = [
    ("let rate;", "rate ??= await peer.echo(3);", "rate"),
    (
        "const rates = {};",
        "rates.euro ??= await peer.echo(3); await peer.touch(); console.log(rates.euro);",
        "rates.euro",
    ),
    ("const rates = new Map();", "if (!rates.has(1)) rates.set(1, await peer.echo(3));", "rates.get(1)"),
    (
        "const rates = new Map();",
        "let rate = rates.get('euro'); if (rate === undefined) { rate = await peer.echo(3); rates.set('euro', rate); }",
        "rates.get('euro')",
    ),
    (
        "const rates = new Map();",
        "if (!rates.has(peer)) await peer.echo(3).then((rate) => { rates.set(peer, rate); });",
        "rates.get(peer)",
    ),
    ("let maximum = 0;", "if (n > maximum) maximum = n;", "maximum"),
    ("let best;", "if (!best || n > best.n) best = { n };", "best.n"),
    ("let hasLarge = false;", "hasLarge ||= n === 3;", "3 * hasLarge"),
];

#[test]
fn ids_and_balances_commit_next_to_conditional_updates_of_local_state() {
    for (declaration, update, result) in CONDITIONAL_UPDATES {
        for (entry, expected_values) in
            [("{ n, value: ++this.total }", "1, 2, 3"), ("{ value: this.total += n }", "1, 3, 6")]
        {
            let body = format!(
                "{declaration} await runAll(async (n) => {{ await finishInReverse(n); {update} this.log.push({entry}); }});
                 return [{result}, ...this.log.map((entry) => entry.value)];"
            );
            create_harness(&body, false).expect_result("run", &format!("[3, {expected_values}]"));
        }
    }
}

#[test]
fn large_numbers_are_separate_keys_of_a_local_map() {
    let body = "const amounts = new Map();
        await runAll(async (n) => {
          await finishInReverse(n); amounts.set(1e12 + n, n); await peer.touch(); this.log.push(this.total += amounts.get(1e12 + n));
        });
        return this.log;";
    create_harness(body, false).expect_result("run", "[1, 3, 6]");
}

#[test]
fn local_read_that_guards_no_write_aborts() {
    for (step, loader) in [
        ("this.log.push(n + fee); if (n === 3) fee = 5;", ""),
        ("const old = fee; await peer.touch(); await peer.touch(); fee = old + n; this.log.push(n);", ""),
        ("this.log.push(fee ? n : -n);", "if (!fee) fee = await peer.echo(5);"),
    ] {
        let body = format!(
            "let fee = 0; const load = async () => {{ {loader} }};
             await Promise.all([runAll(async (n) => {{ await finishInReverse(n); {step} }}), load()]); return fee;"
        );
        create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    }
}

/// Steps that commit `value`, next to values that depend on the order of persistent writes.
const VALUE_STEPS: [&str; 18] = [
    "const date = new Date(100 * n + value); date.setUTCDate(this.total += n); return date.toISOString();",
    "return Array.from({ length: this.total += n }, () => 100 * n + value);",
    "return Math.max.apply(null, [0, Math.abs.bind(null)(this.total += 100 * n + value)]);",
    "this.entries.set(n, this.total += 100 * n + value); return await this.entries.get(n);",
    "const entry = { n, value, id: this.total++ }; this.log.push(entry); return JSON.stringify(entry);",
    "const entry = { n, value }; this.log.push(entry); entry.id = this.total++; return JSON.stringify([entry]);",
    "this.log.push(100 * n + value);",
    "return this.total += 100 * n + value;",
    "this.log.push(JSON.stringify({ n, value, id: this.log.length, key: crypto.randomUUID() }));",
    "this.log.push(this.byKey.sum = (this.byKey.sum ?? 0) + 100 * n + value);",
    "await this.list.append([100 * n + value, this.total += n]);",
    "this.entries.set(this.total += n, 100 * n + value);",
    "this.log.push(`${this.total++ < 1 ? 'seat' : 'wait'} ${n} ${value}`);",
    "this.total += n; if (this.total < 4) this.log.push(100 * n + value); else this.log.push(-100 * n - value);",
    "return (await tryCall(peer).takeStock()).ok ? 100 * n + value : -100 * n - value;",
    "return await peer.echo({ amount: 100 * n + value, part: await peer.recoup(n) });",
    "send(peer).echo(`${Math.round(this.total += 100 * n + value) / 7}`);",
    "this.owner = `owner ${n}`; this.log.unshift(100 * n + value);",
];

/// `update` defines `value`. The body returns `result`.
fn iter_value_bodies((declaration, update, result): (&str, &str, &str)) -> impl Iterator<Item = String> {
    VALUE_STEPS.into_iter().map(move |step| {
        format!(
            "{declaration}
             const results = await runAll(async (n) => {{ await finishInReverse(n); let value = 0; {update} {step} }});
             this.copies = [results, this.log.map((entry, index) => [entry, index]), await this.list.slice(), await this.entries.scan()];
             return [results, {result}];"
        )
    })
}

fn assert_race_with_each_step(local_code: (&str, &str, &str)) {
    for body in iter_value_bodies(local_code) {
        let result = create_harness(&body, false).call("run", &[]);
        assert_eq!(result.map_err(|failure| failure.code), Err(ErrorCode::UnawaitedCall), "body={body}");
        run_body(&body, true, FetchMode::Local);
    }
}

#[test]
fn read_that_the_writer_shares_aborts_if_it_changes_a_value() {
    for (read, target) in [
        ("getFee()", "fee"),
        ("pricing.getFee()", "pricing.fee"),
        ("fee > 0 ? 5 : 0", "fee"),
        ("getFee.fee", "getFee.fee"),
    ] {
        assert_race_with_each_step((
            "let fee = 0; const getFee = () => fee, pricing = { fee, getFee() { return this.fee; } }; getFee.fee = 0;",
            &format!("value = {read}; if (n === 3) {target} = 5;"),
            "0",
        ));
    }
}

#[test]
fn first_or_last_local_value_aborts_if_it_is_committed() {
    for local_code in [
        ("let last;", "last = n;", "last"),
        ("let last;", "last = { n };", "last"),
        ("let first;", "first ??= n;", "first"),
        ("const order = [];", "order.push(n);", "order[0]"),
        ("const first = Promise.withResolvers();", "first.resolve(n);", "await first.promise"),
    ] {
        assert_race_with_each_step(local_code);
    }
}

#[test]
fn local_race_that_changes_no_value_commits() {
    for local_code in [
        ("let net = 0;", "if (n > 1) net += n; else net -= n;", "net"),
        ("let count = 0;", "count++; await peer.touch(); console.log(count);", "count"),
        ("let rate;", "value = rate ??= await peer.echo(3);", "rate"),
        ("let last;", "last = n;", "last > 0"),
        ("let maximum = 0;", "if (n > maximum) maximum = n;", "maximum"),
        ("const seen = new Set();", "seen.add(n);", "[...seen].join()"),
    ] {
        iter_value_bodies(local_code).for_each(|body| assert_sequential_result(&body));
    }
}

#[test]
fn state_of_an_async_library_aborts_if_it_changes_a_value() {
    let library = "const settings = { fee: 0 };
        export const sharedStore = { async get() { return settings.fee; }, async set(next) { settings.fee = next; } };
        export const createStore = (value) => ({ async get() { return value; }, async set(next) { value = next; } });";
    for store in ["createStore(0)", "sharedStore"] {
        let source = format!(
            "import {{ Persistent, getRef }} from 'vatline'; import {{ createStore, sharedStore }} from './node_modules/store/index.js';
             export default class Root extends Persistent {{
               total = 0;
               touch() {{}}
               async run(lastFee: number = 0) {{
                 const store = {store};
                 return await Promise.all([1, 2, 3].map(async (n) => {{
                   for (let index = n; index < 4; index++) await getRef(this).touch();
                   const fee = await store.get();
                   if (n === 3) await store.set(lastFee);
                   return this.total += n + fee;
                 }}));
               }}
             }}"
        );
        let bundle =
            vatline_compiler::compile_sources(&[("app.ts", &source), ("node_modules/store/index.js", library)])
                .unwrap();
        let mut harness = Harness::new("export default class Root extends Persistent { total = 0; }");
        harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
        harness.expect_result("run", "[1, 3, 6]");
        expect_failure(harness.call("run", &[parse_json("5")]), ErrorCode::UnawaitedCall, "race on");
    }
}

#[test]
fn local_race_aborts_although_its_trace_exceeds_the_heap_limit() {
    create_untraceable_harness("this.log.push(this.total += n + fee); if (n === 3) fee = 5").expect_failure(
        "run",
        ErrorCode::UnawaitedCall,
        "race on",
    );
}

const UPDATE_NET: &str = "if (n > 1) net += 10 * n; else net -= n;";

#[test]
fn racing_value_that_a_label_omits_aborts() {
    for fee in [
        "Math.round((1e9 + this.log.push(0)) * (net * 1e-9))",
        "Number(`${this.log.push(0)}:FEE`.replace(/\\w+/g, (word) => word === 'FEE' ? String(net) : 'id').slice(3))",
        "Array(300).fill(net).at(this.log.push(0))",
        "this.log.push(0) < net ? 5 : 1",
    ] {
        let body = format!(
            "let net = 0; return await runAll(async (n) => {{
               await finishInReverse(n); {UPDATE_NET} const fee = {fee}; return this.total += fee;
             }});"
        );
        let result = create_harness(&body, false).call("run", &[]);
        assert_eq!(result.map_err(|failure| failure.code), Err(ErrorCode::UnawaitedCall), "fee={fee}");
    }
}

/// The next call starts a migration whose functions run `step` in reverse order.
fn create_migrating_harness(step: &str) -> Harness {
    let members = "total = 0; balances = []; touch() {} getBalances() { return this.balances; }";
    let mut harness = Harness::new(&format!("export default class Root extends Persistent {{ {members} }}"));
    harness.expect_success("touch");
    let source = format!(
        "import {{ Persistent, create }} from 'vatline';
         export class Peer extends Persistent {{ touch() {{}} }}
         export default class Root extends Persistent {{
           static version = 2; {members}
           async migrate() {{
             const peer = await create(Peer, []);
             let net = 0, hasChanged = false;
             this.balances = await Promise.all([1, 2, 3].map(async (n) => {{
               for (let index = n; index < 4; index++) await peer.touch();
               {step}
             }}));
           }}
         }}"
    );
    let bundle = vatline_compiler::compile_sources(&[("app.ts", &source)]).unwrap();
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    harness
}

#[test]
fn racing_local_value_aborts_a_migration() {
    let mut harness = create_migrating_harness(&format!("{UPDATE_NET} return this.total += net;"));
    harness.expect_failure("touch", ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn harmless_local_race_in_a_migration_commits() {
    create_migrating_harness("hasChanged = n > 0; return this.total += n;").expect_result("getBalances", "[1, 3, 6]");
}

#[test]
fn result_that_loses_its_label_commits() {
    const ADD_ROW: &str = "rows.push({ n, balance: this.total += n });";
    const ADD_ENTRY: &str = "doneCount++; this.log.push({ n, balance: this.total += n });";
    for (step, result) in [
        (ADD_ROW, "await peer.echo({ rows })"),
        (ADD_ROW, "rows.map((row, index) => [index, row.balance])"),
        (ADD_ROW, "(() => { let text = ''; for (const row of rows) text += `${row.balance};`; return text; })()"),
        (ADD_ENTRY, "this.log.sort((first, second) => first.n - second.n)"),
        ("sum += n; return [n, this.total += n];", "results.sort((first, second) => first[1] - second[1])"),
        ("sum += n; return [n, 3 - (this.total += n)];", "results.filter((result) => result[1])"),
        ("const balance = this.total += n; return 'at #'.replace(/#/g, () => balance);", "results"),
        ("hasChanged = true; send(peer, { delayMs: 1000 * ++this.total }).echo(n);", "hasChanged"),
        ("--doneCount; send(peer, { delayMs: 1000 * ++this.total }).echo(n);", "doneCount"),
    ] {
        assert_sequential_result(&format!(
            "let doneCount = 0, sum = 0, hasChanged = false;
             const rows = [], results = await runAll(async (n) => {{ await finishInReverse(n); {step} }});
             return {result};"
        ));
    }
}

#[test]
fn counter_or_flag_aborts_if_its_order_changes_a_value() {
    for step in [
        "value = count++;",
        "value = ++count;",
        "count++; value = count;",
        "value = count; count++;",
        "if (n === 3) count = 5; else count++;",
        "value = Number(flag); flag = true;",
        "if (n === 3) flag = false; else flag = true;",
    ] {
        for keyword in ["let", "var"] {
            let body = format!(
                "{keyword} count = 0, flag = false;
                 await runAll(async (n) => {{ await finishInReverse(n); let value = 0; {step} this.log.push(this.total += 100 * n + value); }});
                 return [count, flag];"
            );
            let result = create_harness(&body, false).call("run", &[]);
            assert_eq!(result.map_err(|failure| failure.code), Err(ErrorCode::UnawaitedCall), "body={body}");
        }
    }
}

#[test]
fn only_counts_decide_after_label_timeout() {
    let (step, limits) =
        ("if (n > 1) fee += n; else fee -= n; this.log.push(this.total += n)", Limits::for_lane(Lane::Background));
    let limits = Limits { cpu_time: Duration::from_secs(60), label_timeout: Duration::from_secs(600), ..limits };
    create_limited_harness(step, limits).expect_result("run", "[1, 3, 6]");
    let limits = Limits { label_timeout: Duration::ZERO, ..limits };
    create_limited_harness(step, limits).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    create_limited_harness("if (n > fee) fee = n; this.log.push(this.total += n)", limits)
        .expect_result("run", "[1, 3, 6]");
}

#[test]
fn map_in_a_field_or_loop_over_keys_hides_no_race() {
    for (step, result) in [
        ("this.log[0].set(n, this.total += sum);", "0"),
        ("this.log.push(this.total += sum);", "Object.keys({ n: 1 }).map(String)"),
    ] {
        let body = format!(
            "let sum = 0; this.log = [new Map()];
             await runAll(async (n) => {{ await finishInReverse(n); sum += n; {step} }}); return {result};"
        );
        create_harness(&body, false).expect_failure("run", ErrorCode::UnawaitedCall, "race on");
    }
}
