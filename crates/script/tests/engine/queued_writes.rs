//! A map write that waits behind a concurrent call.

use vatline_model::ErrorCode;

use crate::harness::*;

/// Runs `elements` under `Promise.all`. The result is the entries of the map, and the result of the last element.
fn create_harness(elements: &str) -> Harness {
    Harness::new(&format!(
        "export default class Root extends Persistent {{
           map = new PersistentMap<number, number>(); list = new PersistentList<number>();
           async credit(amount: number) {{ this.map.set(1, (await this.map.get(1) ?? 0) + amount); }}
           async creditAndFail() {{ await this.credit(1); await this.map.get(1); throw new Error(); }}
           async sellBySize(key: number) {{ if (await this.map.getSize() === 0) this.map.set(key, 0); }}
           async sellByScan(key: number) {{ if ((await this.map.scan()).length === 0) this.map.set(key, 0); }}
           async setLater() {{ await null; this.map.set(1, 7); }}
           async swapLater() {{ await this.map.has(2); const old = this.map.get(1); this.map.set(1, 7); return await old; }}
           touch() {{}}
           reset() {{ this.map.set(1, 5); }}
           async resetLater() {{ await this.map.has(2); await getRef(this).reset(); }}
           async run() {{
             const self = getRef(this), results = await Promise.all([{elements}]);
             return [await this.map.scan(), results.at(-1) ?? null];
           }}
         }}"
    ))
}

#[test]
fn an_operation_sees_the_writes_that_precede_it_in_serial_order() {
    for (elements, expected) in [
        ("this.credit(700), self.credit(300)", "[[[1, 1000]], null]"),
        ("this.credit(700), self.credit(300), self.credit(20)", "[[[1, 1020]], null]"),
        ("this.credit(700), self.credit(300), this.credit(20)", "[[[1, 1020]], null]"),
        ("this.credit(700), tryCall(self).creditAndFail(), this.credit(20)", "[[[1, 720]], null]"),
        ("this.resetLater(), this.credit(1)", "[[[1, 5]], null]"),
        ("this.credit(700), self.reset()", "[[[1, 5]], null]"),
        ("this.credit(700), tryCall(self).creditAndFail(), 0", "[[[1, 700]], 0]"),
        ("this.sellBySize(1), self.sellBySize(2)", "[[[1, 0]], null]"),
        ("this.sellByScan(1), self.sellByScan(2)", "[[[1, 0]], null]"),
        ("this.swapLater(), self.credit(1)", "[[[1, 8]], null]"),
        ("this.setLater(), self.credit(1)", "[[[1, 8]], null]"),
        ("this.setLater(), this.map.get(1)", "[[[1, 7]], 7]"),
        ("...[1, 2].map(async (n) => this.map.set(1, n + await (n === 1 ? 5 : this.map.get(1))))", "[[[1, 8]], null]"),
        ("...[this.list.slice(0, 10), this.list.append(1)].reverse()", "[[], []]"),
    ] {
        println!("elements={elements}");
        create_harness(elements).expect_result("run", expected);
    }
}

#[test]
fn a_write_takes_effect_at_once_and_no_earlier_read_of_its_function_sees_it() {
    let format_jobs = |body: &str| format!("Promise.all([900, 10, 5].map(async (n) => {{ {body} }}))");
    for (elements, expected) in [
        (format_jobs("const call = n > 10 && self.touch(); this.map.set(1, n); await call; return 0;"), "[[[1, 5]], [0, 0, 0]]"),
        (format_jobs("const call = n > 10 && self.touch(); n > 10 ? this.map.delete(1) : this.map.set(1, n); await call; return 0;"), "[[[1, 5]], [0, 0, 0]]"),
        (format_jobs("const other = n > 10 && this.map.has(2); this.map.set(1, n); return await other;"), "[[[1, 5]], [false, false, false]]"),
        (format_jobs("const old = n > 5 && this.map.get(1); this.map.set(1, n); return await old ?? null;"), "[[[1, 5]], [null, 900, false]]"),
        (format_jobs("const size = this.map.getSize(); this.map.set(n, 0); return await size;"), "[[[5, 0], [10, 0], [900, 0]], [0, 1, 2]]"),
        (format_jobs("const first = this.map.scan({ limit: 1 }); this.map.delete(900); this.map.set(n, 0); return await first;"), "[[[5, 0], [10, 0]], [[], [[900, 0]], [[10, 0]]]]"),
        (format_jobs("const total = (await this.map.get(1) ?? 0) + n, call = self.touch(); this.map.set(1, total); await call; return total;"), "[[[1, 915]], [900, 910, 915]]"),
        ("(this.map.set(1, 1), 0), Promise.all([this.map.get(1), this.map.has(1), this.map.set(1, 2) ?? 0, this.map.get(1), this.map.delete(1) ?? 0])".into(), "[[], [1, true, 0, 2, 0]]"),
    ] {
        println!("elements={elements}");
        create_harness(&elements).expect_result("run", expected);
    }
}

#[test]
fn a_callback_that_uses_an_entry_which_its_caller_has_set_since_is_a_race() {
    let mut harness = create_harness("self.credit(1), this.map.set(1, 7)");
    harness.expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.map[1]");
}

#[test]
fn concurrent_updates_of_one_entry_have_the_result_of_some_order_or_abort() {
    let mut harness = Harness::new(
        "class Item extends Persistent {
           map = new PersistentMap<number, number>();
           async credit(n: number) { this.map.set(1, (await this.map.get(1) ?? 0) + n); }
           async creditAfterJob(n: number) { await null; await this.credit(n); }
           async creditAfterLookup(n: number) { await this.map.has(2); await this.credit(n); }
           async creditByCall(n: number) { await this.map.has(2); await getRef(this).credit(n); }
           async creditByScan(n: number) { this.map.set(1, ((await this.map.scan())[0]?.[1] ?? 0) + n); }
           async insert(n: number) { if (!await this.map.has(1)) this.map.set(1, n); }
           async insertBySize(n: number) { if (!await this.map.getSize()) this.map.set(1, n); }
           async replace(n: number) { this.map.set(1, n); }
           async replaceAfterJob(n: number) { await null; this.map.set(1, n); }
           async fail(method: string, n: number) { await this[method](n); throw new Error(); }
           async run(steps: any) {
             const self = getRef(this);
             await Promise.all(steps.map(([style, method, n]) =>
               style === 'undone' ? tryCall(self).fail(method, n) : (style === 'direct' ? this : self)[method](n)));
             return await this.map.get(1) ?? 0;
           }
         }
         export default class Root extends Persistent {
           async run(steps: any) { return await (await create(Item, [])).run(steps); }
         }",
    );
    let methods = "credit creditAfterJob creditAfterLookup creditByCall creditByScan insert insertBySize replace \
                   replaceAfterJob";
    let list_styles = |method| ["direct", "call", "undone"].map(|style| (style, method));
    let choices: Vec<_> = methods.split(' ').flat_map(list_styles).collect();
    let (mut mismatches, mut commit_count, case_count) = (Vec::new(), 0, choices.len().pow(3));
    for case in 0..case_count {
        let steps = [0, 1, 2].map(|index| (choices[case / choices.len().pow(index) % choices.len()], 10u32.pow(index)));
        let apply_step = |total, index: usize| match steps[index] {
            (("undone", _), _) => total,
            ((_, method), amount) if method.starts_with("credit") => total + amount,
            ((_, method), _) if method.starts_with("insert") && total > 0 => total,
            (_, amount) => amount,
        };
        let expected = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]]
            .map(|order| parse_json(&order.into_iter().fold(0, apply_step).to_string()));
        let json = steps.map(|((style, method), amount)| format!("[{style:?}, {method:?}, {amount}]")).join(", ");
        match harness.call("run", &[parse_json(&format!("[{json}]"))]) {
            Ok(total) if expected.contains(&total) => commit_count += 1,
            Err(failure) if failure.code == ErrorCode::UnawaitedCall => {}
            result => mismatches.push(format!("{json} gave {result:?}")),
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
    assert!(commit_count > case_count / 2, "commit_count={commit_count} of case_count={case_count}");
}

#[test]
fn a_pending_read_has_its_result_in_call_order_or_aborts() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           map = new PersistentMap<number, number>();
           async write(key: number, value: number) { this.map.set(key, value); }
           async runSteps(steps: any, isSequential: boolean) {
             const { map } = this, self = getRef(this), results = [];
             for (const [value, [name, key]] of steps.entries()) {
               if (name === 'set') map.set(key, value);
               else if (name === 'delete') map.delete(key);
               else if (name === 'awaitedHelper') await this.write(key, value);
               else {
                 const promise = name === 'helper' ? this.write(key, value) : name === 'call' ? self.write(key, value)
                   : name === 'scan' ? map.scan() : map[name](key);
                 results.push(isSequential ? await promise : promise);
               }
             }
             return [await Promise.all(results), await map.scan()];
           }
           reset() { this.map.set(1, -1); this.map.delete(2); }
           async run(steps: any, mode: string) {
             if (mode === 'job') return (await Promise.all([this.runSteps(steps, false)]))[0];
             return await this.runSteps(steps, mode === 'sequential');
           }
         }",
    );
    let choices = [
        ("get", 1),
        ("has", 2),
        ("getSize", 0),
        ("scan", 0),
        ("set", 1),
        ("set", 2),
        ("delete", 1),
        ("awaitedHelper", 1),
        ("awaitedHelper", 2),
        ("helper", 2),
        ("call", 2),
    ];
    let (mut mismatches, mut commit_count, case_count) = (Vec::new(), 0, choices.len().pow(4));
    for case in 0..case_count {
        let steps = [0, 1, 2, 3].map(|index| choices[case / choices.len().pow(index) % choices.len()]);
        let json = format!("[{}]", steps.map(|(name, key)| format!("[{name:?}, {key}]")).join(", "));
        let [expected, results @ ..] = ["sequential", "method", "job"].map(|mode| {
            harness.expect_success("reset");
            (mode, harness.call("run", &[parse_json(&json), mode.into()]))
        });
        for (mode, result) in results {
            match result {
                Ok(_) if result == expected.1 => commit_count += 1,
                Err(failure) if failure.code == ErrorCode::UnawaitedCall => {}
                _ => mismatches.push(format!("mode={mode}, steps={json}, result={result:?}")),
            }
        }
    }
    println!("commit_count={commit_count}, mismatch_count={}", mismatches.len());
    assert!(mismatches.is_empty(), "{:#?}", &mismatches[..mismatches.len().min(10)]);
    assert!(commit_count > case_count, "commit_count={commit_count} of 2 * case_count={case_count}");
}
