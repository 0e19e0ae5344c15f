//! Concurrent async functions within one call.

use vatline_model::ErrorCode;
use vatline_script::memory::FetchMode;

use crate::{differential::run_node, harness::*};

/// Each way to run `this.step` for 1, 2 and 3.
const SCHEDULES: [&str; 8] = [
    "await Promise.all([this.step(1), this.step(2), this.step(3)]);",
    "await Promise.all([1, 2, 3].map(async (n) => { await this.step(n); }));",
    "await Promise.allSettled([1, 2, 3].map((n) => Promise.resolve(n).then((n) => this.step(n))));",
    "const started = [this.step(1), this.step(2)]; await this.step(3); await Promise.all(started);",
    "await Promise.all([getRef(this).step(1), this.step(2), this.step(3)]);",
    "const helper = { run: (n) => this.step(n) }; await Promise.all([1, 2, 3].map((n) => helper.run(n)));",
    "await Promise.all([1, 2, 3].map((n) => this.generateStep(n).next()));",
    "const started = this.step(1), other = this.generateStep(2).next(); for await (const _ of this.generateStep(3)); await started; await other;",
];
/// The schedules with a callback, a generator or a call that is awaited at once, which must keep call order.
const ORDERED_SCHEDULE_INDEXES: [usize; 4] = [2, 3, 6, 7];
/// The replacements of `WAIT`. With the last two, the steps end in reverse order.
const WAITS: [&str; 4] = [
    "await this.peer.touch()",
    "await null; await this.peer.touch()",
    "for (let i = n; i < 4; i++) await this.peer.touch()",
    "await this.peer.touch(); await this.pause(n)",
];

fn format_source(step: &str) -> String {
    let schedules = SCHEDULES.iter().enumerate().map(|(index, body)| format!("async run{index}() {{ {body} }}\n"));
    format!(
        "enum State {{ Open, Pending, Sold }}
         class Peer extends Persistent {{
           balance = 1; isSold = false; log = new PersistentList<number>();
           touch() {{}} getBalance() {{ return this.balance; }} setBalance(n) {{ this.balance = n; }}
           check() {{ if (this.isSold) throw new Error('sold'); }} sell() {{ this.isSold = true; }}
           async add(n) {{ const old = this.balance; await this.log.append(0); this.balance = old + n; return this.balance; }}
           callBack(root) {{ return root.step(0); }}
           withdraw(n) {{ this.balance -= n; if (this.balance < -100) throw new Error('overdrawn'); }}
           close() {{ destroy(this); }}
         }}
         export default class Root extends Persistent {{
           peer; voucher; total = 0; #other = 0; isSold = false; nested = {{ inner: {{ count: 0 }}, byKey: {{}} }};
           items = [0, 1, 2, 3].map(() => ({{ isSold: false }})); numbers = [0, 0, 0, 0]; map = new Map([[0, 0]]); set = new Set();
           date = new Date(0); bytes = new Uint8Array(1);
           counter = new Counter(); entries = new PersistentMap<any, any>(); list = new PersistentList<number>();
           async link() {{ this.peer = await create(Peer, [], {{ newVat: true }}); this.voucher = await facet(this.peer, []); }}
           async pause(n) {{ for (let i = n; i < 3; i++) await this.entries.has('absent'); }}
           async load(key) {{ return await this.entries.get(key) ?? 0; }}
           async step(n) {{ {step} }}
           private async *generateStep(n) {{ {step} }}
           async runInSequence() {{ for (const n of [1, 2, 3]) await this.step(n); }}
           async runThroughReference() {{ await Promise.all([1, 2, 3].map((n) => getRef(this).step(n))); }}
           async dump() {{
             const {{ peer, voucher, counter, entries, list, ...values }} = this;
             return [values, await peer.getBalance(), await counter.get(), await entries.scan(), await list.slice()];
           }}
           {} }}",
        String::from_iter(schedules)
    )
}

/// Returns an application whose `run` and `dump` start from the same state each time.
fn create_runner(step: &str) -> impl FnMut(&str) -> Result<vatline_value::Value, vatline_model::Failure> + use<> {
    let mut harness = Harness::new(&format_source(step));
    harness.expect_success("link");
    harness.store.fetch_mode = FetchMode::Blocking;
    let rows = harness.store.rows.clone();
    move |method| {
        harness.store.rows = rows.clone();
        harness.call(method, &[]).and_then(|_| harness.call("dump", &[]))
    }
}

#[test]
fn race_aborts_and_names_its_location() {
    for (step, location) in [
        ("if (this.isSold) return; WAIT; this.isSold = true;", "Root.isSold"),
        ("this.total += await (async () => { WAIT; return n; })();", "Root.total"),
        ("if (this.total >= 1) return; WAIT; this.total++;", "Root.total"),
        ("if (n === 1 ? this.#other : this.total) return; WAIT; n === 1 ? this.total++ : this.#other++;", "Root."),
        ("const { inner } = this.nested, old = inner.count; WAIT; inner.count = old + n;", "\"count\" in Root.nested"),
        ("if ('k' in this.nested.byKey) return; WAIT; this.nested.byKey.k = n;", "\"k\" in Root.nested"),
        ("if (Object.keys(this.nested.byKey).length) return; WAIT; this.nested.byKey[n] = n;", "of Root.nested"),
        ("const item = this.items.find((item) => !item.isSold); WAIT; item.isSold = true;", "\"isSold\" in Root.items"),
        (
            "if (this.nested.isSold) return; this.nested = { ...this.nested }; WAIT; this.nested = { ...this.nested, isSold: true };",
            "Root.nested",
        ),
        (
            "const item = this.items[0]; if (item.state === 'sold') return; item.state = 'held'; WAIT; item.state &&= 'sold';",
            "Root.items",
        ),
        (
            "if (this.total === State.Sold) return; this.total = State.Pending; WAIT; this.total &&= State.Sold;",
            "Root.total",
        ),
        ("if (this.#other === 2) return; this.total += n; this.#other = 1; WAIT; this.#other &&= 2;", "Root.#other"),
        (
            "const { inner } = this.nested, move = (state) => { if (inner.count !== State.Sold) inner.count = state; };
             move(State.Pending); WAIT; move(State.Sold);",
            "\"count\" in Root.nested",
        ),
        (
            "for (const state of [State.Pending, State.Sold]) { if (this.numbers[n - n] < 2) this.numbers[n - n] = state; WAIT; }",
            "\"0\" in Root.numbers",
        ),
        (
            "if (this.map.get(0) === 2) return; this.map.set(0, 1); WAIT; if (this.map.get(0)) this.map.set(0, State.Sold);",
            "\"0\" in Root.map",
        ),
        ("const old = this.numbers[0]; WAIT; this.numbers[0] = old + n;", "\"0\" in Root.numbers"),
        ("if (this.numbers.includes(9)) return; WAIT; this.numbers.push(9);", "Root.numbers"),
        ("if (this.numbers.indexOf(9) >= 0) return; WAIT; this.numbers.fill(9);", "Root.numbers"),
        ("const [next] = this.items; WAIT; this.items.shift();", "Root.items"),
        ("const last = this.items.at(-1); WAIT; this.items.pop();", "Root.items"),
        ("const copy = [...this.numbers]; WAIT; this.numbers = [...copy, n];", "Root.numbers"),
        ("const old = this.map.get(0); WAIT; this.map.set(0, old + n);", "\"0\" in Root.map"),
        ("if (!this.map.size) return; WAIT; this.map.clear();", "of Root.map"),
        ("if (this.set.has(this.peer)) return; WAIT; this.set.add(this.peer);", "Root.set"),
        ("const time = this.date.getTime(); WAIT; this.date.setTime(time + n);", "Root.date"),
        ("if (this.bytes[0]) return; WAIT; this.bytes[0] = 1;", "Root.bytes"),
        (
            "if (this.numbers[0] === undefined) return; WAIT; this.numbers.length = 0; this.counter.add(n);",
            "Root.numbers",
        ),
        (
            "if (this.numbers[3] === undefined) return; WAIT; this.numbers.splice(3); this.counter.add(n);",
            "Root.numbers",
        ),
        ("if (!this.map.has(0)) return; WAIT; this.map.clear(); this.counter.add(n);", "Root.map"),
        ("if (Object.keys(this).includes('owner')) return; WAIT; this.owner = n;", "Root"),
        ("const old = await this.counter.get(); WAIT; await this.counter.set(old + n);", "Root.counter"),
        ("if (await this.counter.get()) return; WAIT; this.counter.add(1);", "Root.counter"),
        ("const old = await this.load('k'); WAIT; this.entries.set('k', old + n);", "Root.entries[\"k\"]"),
        ("const id = await this.entries.getSize(); WAIT; this.entries.set(id, n);", "Root.entries"),
        ("const all = await this.entries.scan(); WAIT; this.entries.set(all.length, n);", "Root.entries"),
        ("const id = await this.list.getLength(); WAIT; await this.list.append(id);", "Root.list"),
        ("const old = await this.peer.getBalance(); WAIT; await this.peer.setBalance(old + n);", "Peer.balance"),
        ("if (n > 1) { await this.peer.check(); WAIT; return this.peer.sell(); }", "Peer.isSold"),
        (
            "if (n > 1 && await getRefStatus(this.voucher) === 'active') { WAIT; await revoke(this.voucher); }",
            "of Peer",
        ),
    ] {
        for wait in WAITS {
            let mut run = create_runner(&step.replace("WAIT", wait));
            for (index, schedule) in SCHEDULES.iter().enumerate() {
                let result = run(&format!("run{index}"));
                let is_race = |message: &str| message.contains("race on") && message.contains(location);
                assert!(
                    result
                        .as_ref()
                        .is_err_and(|error| error.code == ErrorCode::UnawaitedCall && is_race(&error.message)),
                    "step={step}, wait={wait}, schedule={schedule}, result={result:?}"
                );
            }
        }
    }
}

#[test]
fn test_within_an_update_gives_the_sequential_result_or_aborts() {
    for step in [
        "if (this.total >= 2) return; this.total++; WAIT; this.total++;",
        "this.total -= 1; if (this.total < -9) return; WAIT; this.total -= 90;",
        "if (this.total >= 4) throw new Error('sold'); this.total++; WAIT; this.total += 9;",
        "const isFree = this.total++ < 3; WAIT; this.total += 2; if (isFree) this.counter.add(1);",
        "const price = this.total++ < 2 ? 100 : 1; WAIT; this.total++; this.counter.add(price);",
        "for (const _ of [1, 2]) { this.numbers[n] += this.total++ < 2 ? 10 : 5; WAIT; }",
        "if (this.numbers.length > 5) return; this.numbers.push(0); WAIT; this.numbers.push(0);",
        "if (this.set.size > 1) return; this.set.add(n); WAIT; this.set.add(-n);",
        "if (this.bytes[0] > 1) return; this.bytes[0]++; WAIT; this.bytes[0]++;",
        "if (+this.date > 1) return; this.date.setTime(1); WAIT; this.date.setTime(2); this.counter.add(1);",
    ] {
        for wait in WAITS {
            let mut run = create_runner(&step.replace("WAIT", wait));
            let expected = run("runInSequence");
            for index in 0..SCHEDULES.len() {
                match run(&format!("run{index}")) {
                    Err(failure) if failure.message.contains("race on") => {}
                    result => {
                        assert_ne!(index, 0, "step={step}, wait={wait}");
                        assert_eq!(result.ok(), expected.clone().ok(), "step={step}, wait={wait}, index={index}");
                    }
                }
            }
        }
    }
}

#[test]
fn crossed_updates_of_two_locations_abort() {
    let run = |first: &str, second: &str| {
        create_runner(&format!("if (n === 1) {{ {first} }} if (n === 2) {{ {second} }}"))("run0")
    };
    let first = "this.total += 5; await this.peer.touch(); this.#other += 5;";
    let result = run(first, "this.#other++; await this.peer.touch(); this.total++;");
    for message_part in ["race on Root.total and Root.#other", "for...of", "getRef(this)", "Counter"] {
        expect_failure(result.clone(), ErrorCode::UnawaitedCall, message_part);
    }
    for (first, second) in [
        (first, "const old = this.#other; this.#other -= old; await this.peer.touch(); this.total += old;"),
        ("if (this.isSold) return; await this.peer.touch(); this.total += 5;", "this.isSold = true; this.total *= 0;"),
    ] {
        expect_failure(run(first, second), ErrorCode::UnawaitedCall, "race on");
    }
}

#[test]
fn updates_keep_the_order_of_execution_and_interleaved_sums_abort() {
    for (body, expected) in [
        ("await Promise.all([1, 2].map(async (n) => { await self.touch(); await (n === 1 && self.touch()); this.total = this.total * 10 + n; }));", Some("21")),
        (
            "const add = (sum, n) => sum + n, addLast = async (n) => { await self.touch(); await self.touch(); this.total = add(this.total, n); };
             await Promise.all([addLast(1), this.addTwice(2), this.addTwice(3)]);",
            None,
        ),
        (
            "await Promise.all([1, 2].map(async (n) => { await self.touch(); await (n === 1 && self.touch()); this.total += n * (this.rate = (this.rate ?? 1) * 10); }));",
            Some("120"),
        ),
        (
            "await Promise.all(Array.from({ length: 4000 }, (_, index) => this.addTwice(index < 2000 ? 0.1 : 0.7)));
             this.sum = (this.sum ?? 0) + this.total; this.total = Math.round(this.sum);",
            None,
        ),
        ("await Promise.all([1, 2].map(() => { this.total++; return self.touch().then(() => this.total++); }));", None),
        (
            "const running = new Set();
             for (const n of [1, 2, 3]) {
               const promise = this.addTwice(n).then(() => running.delete(promise));
               if (running.add(promise).size > 1) await Promise.race(running);
             }
             await Promise.all(running);",
            None,
        ),
        (
            "const jobs = [1, 2, 3]; await Promise.all([1, 2].map(async () => { while (jobs.length) await this.addTwice(jobs.pop()); }));",
            None,
        ),
        (
            "await Promise.all([0.1, 0.2, 0.7, -1].map((n) => this.addTwice(n))); this.total = Math.round(this.total + 1);",
            None,
        ),
    ] {
        let source = format!(
            "export default class Root extends Persistent {{
               total = 0; touch() {{}}
               async addTwice(n) {{ this.total += n; await getRef(this).touch(); this.total += n; }}
               async run() {{ const self = getRef(this); {body} return this.total; }}
             }}"
        );
        match expected {
 Some(expected) => Harness::new(&source).expect_result("run", expected),
 None => Harness::new(&source).expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.total"),
}
    }
}

/// Compares each built-in function on two values, to learn whether it reads or writes its operand.
#[test]
fn every_builtin_function_reports_what_it_reads_and_writes() {
    let mut harness = Harness::new(include_str!("builtin_accesses.js"));
    let (rows, cases) = (harness.store.rows.clone(), harness.call("listCases", &[]).unwrap().to_json());
    let cases = cases.as_array().unwrap();
    assert!(cases.len() > 400, "case_count={}", cases.len());
    let missed_cases = cases.iter().filter(|case| {
        harness.store.rows = rows.clone();
        !harness
            .call("race", &[parse_json(&case.to_string())])
            .is_err_and(|failure| failure.message.contains("race on"))
    });
    assert_eq!(missed_cases.map(ToString::to_string).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn independent_functions_give_the_sequential_result() {
    for step in [
        "if (this.isSold) return; this.isSold = true; WAIT; this.total++;",
        "const item = this.items[n]; if (item.isSold) return; WAIT; item.isSold = true;",
        "const old = this.numbers[n]; WAIT; this.numbers[n] = old + n;",
        "if (this.nested.byKey[n]) return; WAIT; this.nested.byKey[n] = n;",
        "const old = await this.load(n); WAIT; this.entries.set(n, old + n);",
        "const key = [0, 1, '1', 1n][n]; if (this.map.has(key)) return; WAIT; this.map.delete(key);",
    ] {
        for wait in WAITS {
            let mut run = create_runner(&step.replace("WAIT", wait));
            let expected = run("runInSequence").unwrap();
            // In the excluded schedule, the first step starts after the others have read `isSold`.
            for index in (0..SCHEDULES.len()).filter(|&index| index != 4 || !step.starts_with("if (this.isSold)")) {
                assert_eq!(
                    run(&format!("run{index}")).as_ref(),
                    Ok(&expected),
                    "step={step}, wait={wait}, index={index}"
                );
            }
        }
    }
}

#[test]
fn single_updates_commit_in_any_order_of_async_calls_and_otherwise_in_call_order() {
    for step in [
        "WAIT; this.total += n;",
        "WAIT; this.nested = { ...this.nested, sum: n + (this.nested.sum ?? 0) };",
        "WAIT; this.isSold = true; this.date = new Date();",
        "WAIT; this.numbers.push(7); this.map.set(0, this.map.get(0) + n); this.set.add(1);",
        "this.counter.add(n); WAIT; this.counter.add(n); await this.list.append(0);",
        "WAIT; this.entries.set('k', await this.load('k') + n);",
    ] {
        for (wait_index, wait) in WAITS.into_iter().enumerate() {
            let mut run = create_runner(&step.replace("WAIT", wait));
            let expected = run("runInSequence").unwrap();
            for index in 0..SCHEDULES.len() {
                let result = run(&format!("run{index}"));
                if wait_index >= 2 && ORDERED_SCHEDULE_INDEXES.contains(&index) {
                    expect_failure(result, ErrorCode::UnawaitedCall, "race on");
                } else {
                    assert_eq!(result.as_ref(), Ok(&expected), "step={step}, wait={wait}, index={index}");
                }
            }
        }
    }
}

#[test]
fn two_updates_around_an_await_abort_unless_called_through_a_reference() {
    for step in [
        "const store = (sum) => { this.total = sum; }; for (const amount of [n, 0]) { WAIT; store(this.total + amount); }",
        "for (const amount of [n, 0]) { WAIT; this.total = Math.round(this.total + amount); this.#other -= amount; }",
        "for (const amount of [n, 0]) { WAIT; let sum = this.numbers[0]; sum += amount; this.numbers[0] = sum; }",
        "for (const amount of [n, 0]) { WAIT; this.entries.set('k', await this.load('k') + amount); this.bytes[0]++; }",
        "for (const amount of [n, 10]) { WAIT; this.total += amount; this.nested.inner.count++; }",
        "for (const amount of [n, 10]) { await this.peer.add(amount); WAIT; }",
        "const left = await this.peer.add(1); WAIT; await this.peer.add(left > 9 ? 0 : 90);",
        "if (this.total < -100) return; this.total -= 10; WAIT; if (n === 2) this.total += 10; else this.total--;",
        "for (const amount of [n, 10]) { WAIT; await this.peer.withdraw(amount); await tryCall(this.peer).withdraw(999); }",
        "this.numbers.push(7); WAIT; this.numbers.splice(-1);",
        "this.numbers.push(7); WAIT; this.numbers.shift();",
        "for (const _ of [1, 2]) { WAIT; this.numbers.push(0); send(this.peer).touch(); }",
        "for (const _ of [1, 2]) { const id = this.total++; WAIT; await create(Peer, [], { newVat: true }); this.entries.set(id, 0); }",
    ] {
        for wait in WAITS {
            let mut run = create_runner(&step.replace("WAIT", wait));
            for index in 0..SCHEDULES.len() {
                expect_failure(run(&format!("run{index}")), ErrorCode::UnawaitedCall, "race on");
            }
            assert_eq!(run("runThroughReference").unwrap(), run("runInSequence").unwrap(), "step={step}, wait={wait}");
        }
    }
}

#[test]
fn awaited_function_is_one_unit_beside_a_concurrent_one() {
    let mut run = create_runner(
        "const check = async () => this.isSold, sell = async () => { this.isSold = true; };
         await this.pause(n); if ((await Promise.all([check()]))[0]) return;
         if (n === 3) await this.pause(0);
         await Promise.all([sell()]);",
    );
    expect_failure(run("run3"), ErrorCode::UnawaitedCall, "race on Root.isSold");
}

#[test]
fn race_without_a_call_or_an_async_function_aborts() {
    for body in [
        "await Promise.all([1, 2].map(async (n) => { this.total += await n; }));",
        "await Promise.all([1, 2].map(() => this.isSold || this.peer.touch().then(() => { this.isSold = true; })));",
        "await Promise.all([1, 2].map(() => this.isSold || this.peer.touch().finally(() => { this.isSold = true; })));",
        "const { inner } = this.nested; await Promise.all([1, 2].map(async (n) => { const { count } = inner; inner.count = await n + count; }));",
        "await Promise.all([this.pause(3)]); const item = { count: 0 }; this.items.push(item);
         await Promise.all([1, 2].map(async (n) => { const { count } = item; item.count = await n + count; }));",
        "await Promise.all([1, 2].map(() => this.isSold || new Promise((end) => queueMicrotask(() => end(this.isSold = true)))));",
        "await Promise.all([1, 2].map(() => this.isSold || Promise.resolve({ then: (end) => end(this.isSold = true) })));",
        "const copy = Promise.resolve(this.numbers).then(JSON.stringify); this.numbers[0]++; await copy;",
        "await Promise.all([1, 2].map(() => Promise.resolve().then(() => this.total < 2 && ++this.total).then((n) => n && this.total++)));",
        "const move = async () => { this.total--; await null; this.#other++; };
         await Promise.all([move(), (async () => this.total + this.#other)()]);",
    ] {
        expect_failure(create_runner(body)("runInSequence"), ErrorCode::UnawaitedCall, "race on");
    }
}

#[test]
fn read_that_overtakes_a_reentrant_call_aborts() {
    for (write, read) in [
        ("this.total++", "this.total"),
        ("this.numbers.push(1)", "this.numbers.length"),
        ("this.counter.add(1)", "this.counter.get()"),
        ("this.list.append(1)", "this.list.getLength()"),
    ] {
        let run = |body: &str| {
            let body = body.replace("CALL", "this.peer.callBack(getRef(this))").replace("READ", read);
            let step = format!("if (n === 0) return {write}; if (n === 1) {{ {body} }}");
            // Only a call through a reference runs the blocking variant.
            ["this", "getRef(this)"].map(|receiver| {
                create_runner(&format!("if (n > 0) return n === 1 && await {receiver}.step(-1); n = -n; {step}"))(
                    "runInSequence",
                )
            })
        };
        for body in [
            "const promise = CALL, value = READ; await promise; await value;",
            "await Promise.all([CALL, READ]);",
            "const promises = [this.peer.touch(), CALL]; await promises[0]; await READ; await promises[1];",
        ] {
            run(body).into_iter().for_each(|result| expect_failure(result, ErrorCode::UnawaitedCall, "race on"));
        }
        for body in [
            "await Promise.all([READ, CALL]); await READ;",
            "const promise = CALL; this.isSold; await promise; await READ;",
            "await Promise.all([this.peer.touch(), READ]); await CALL;",
        ] {
            assert_eq!(
                run(body).map(Result::unwrap),
                run("await CALL;").map(Result::unwrap),
                "body={body}, read={read}"
            );
        }
    }
    let through_variable = "const { numbers } = this; if (n === 0) return numbers.push(1);
        const promise = this.peer.callBack(getRef(this)), { length } = numbers; await promise;";
    expect_failure(create_runner(through_variable)("runInSequence"), ErrorCode::UnawaitedCall, "Root.numbers");
    for caller in ["this", "getRef(this)"] {
        for (write, body) in [
            ("numbers.push(1)", "await Promise.all([peer.callBack(self), peer.setBalance(numbers.length)]);"),
            ("numbers.push(1)", "const promise = peer.callBack(self); numbers.push(2); await promise;"),
            ("this.total = 1", "const promise = peer.callBack(self); this.total = 2; await promise;"),
        ] {
            let step = format!(
                "if (n > 0) return await {caller}.step(-1); const {{ numbers, peer }} = this, self = getRef(this);
                 if (n === 0) return {write}; {body}"
            );
            expect_failure(create_runner(&step)("runInSequence"), ErrorCode::UnawaitedCall, "race on");
        }
    }
    let queued_read = "if (n === 0) return this.entries.set(await this.entries.getSize(), 0);
        if ((await Promise.all([this.peer.callBack(getRef(this)), this.entries.getSize()]))[1] !== n) throw new Error();";
    create_runner(queued_read)("runInSequence").unwrap();
}

#[test]
fn race_on_a_local_variable_gives_the_result_of_node() {
    let body = "let isSold = false; const buyers = [];
        await Promise.all([1, 2].map(async (n) => { if (isSold) return; await peer.touch(); isSold = true; buyers.push(n); }));";
    let script = format!("const peer = {{ async touch() {{}} }}; {body} console.log(JSON.stringify(buyers));");
    let source = format!(
        "export default class Root extends Persistent {{
           touch() {{}} async run() {{ const peer = await create(Root, []); {body} return buyers; }}
         }}"
    );
    Harness::new(&source).expect_result("run", &run_node(&["--input-type=module", "--eval", &script]));
}

#[test]
fn upgrade_and_failed_tried_call_are_not_races() {
    let source = format_source(
        "if (n > 3 + this.numbers[0]) { await Promise.all([this.pause(1), Promise.reject(new Error())]); }
         await this.pause(n); await tryCall(getRef(this)).step(4); await this.peer.getBalance();",
    );
    let mut harness = Harness::new(&source);
    harness.expect_success("link");
    harness.deploy(&source.replace("touch() {}", "static migrations = { 2() { this.balance *= 10; } };"));
    harness.expect_success("run0");
}

#[test]
fn key_at_the_address_of_a_freed_key_is_another_location() {
    let mut run = create_runner(
        "await this.pause(n);
         for (let id = 0; id < 100; id++) {
           const key = { n, id };
           if (n === 1) this.set.has(key); else { this.set.add(key); this.set.delete(key); }
         }",
    );
    assert_eq!(run("run0").unwrap(), run("runInSequence").unwrap());
}
