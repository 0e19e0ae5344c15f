//! Races that no cycle between single async calls shows: jobs of several calls, prototypes, and the bounds of counters.

use vatline_model::{ErrorCode, Failure};
use vatline_value::Value;

use crate::{harness::*, libraries::deploy_with_packages};

fn deploy_body(body: &str) -> Harness {
    deploy_with_packages(&format!(
        "import {{ Counter, Persistent, PersistentMap, getRef, tryCall }} from 'vatline'; import pLimit from 'p-limit';
         export default class Root extends Persistent {{
           stock = 1; total = 0; isClosed = false; settings = {{ limit: 100, length: 100, toFixed: 0 }}; numbers = [100];
           accounts = new PersistentMap(); cash = new Counter(0, {{ min: 0 }}); goods = new Counter(0, {{ min: 0, max: 5 }});
           touch() {{}}
           addAndFail(delta) {{ this.cash.add(delta); throw new Error('refused'); }}
           async pause(count) {{ for (let index = 0; index < count; index++) await getRef(this).touch(); }}
           async canBuy() {{ return this.stock > 0 && (await this.pause(1), true); }}
           async requireStock() {{ if (!await this.canBuy()) throw new Error('sold'); }}
           async sell() {{ await this.pause(1); this.stock--; }}
           async sellIf(check) {{ if (await check) await this.sell(); }}
           async sellAtOnce() {{ await this.pause(1); if (this.stock > 0) this.stock--; }}
           async run() {{ const runAll = (...jobs) => Promise.all(jobs.map((job) => job())); {body} }}
           addCash(delta) {{ this.cash.add(delta); }}
         }}"
    ))
}

fn run_body(body: &str) -> Result<Value, Failure> {
    println!("body={body}");
    deploy_body(body).call("run", &[])
}

#[test]
fn check_and_sale_in_separate_calls_are_one_job() {
    for job in [
        "this.sellIf(this.canBuy())",
        "this.canBuy().then((canBuy) => canBuy && this.sell())",
        "this.requireStock().then(() => this.sell())",
        "this.canBuy().catch(() => false).then((canBuy) => !canBuy).then((isSold) => isSold || this.sell())",
        "this.sellIf(this.canBuy().then(Boolean))",
        "Promise.all([this.canBuy(), this.pause(1)]).then(([canBuy]) => canBuy && this.sell())",
        "this.sellIf(Promise.all([this.canBuy(), this.canBuy()]))",
        "this.sellIf(Promise.race([this.canBuy()]))",
        "this.sellIf(new Promise((resolve) => resolve(this.canBuy())))",
        "this.sellIf(limit(() => this.canBuy()))",
        "(async (check) => { await ready; await this.sellIf(check); })(this.canBuy())",
        "((check) => Promise.all([check, check.catch(() => {}), this.sellIf(check)]))(this.canBuy())",
    ] {
        for jobs in ["Promise.all([job(), job()])", "Promise.all([this.sellAtOnce(), job()])"] {
            for suffix in ["", ".then(() => { this.isClosed = true; })"] {
                let body = format!(
                    "const limit = pLimit(9), ready = this.pause(1), job = () => {job}; await {jobs}{suffix}; await ready;"
                );
                expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "race on Root.stock");
            }
        }
    }
    let body = "await Promise.all([1, 2].map(() => this.sellIf(this.canBuy()))).then(() => this.stock);";
    expect_failure(run_body(body), ErrorCode::UnawaitedCall, "race on Root.stock");
}

#[test]
fn functions_that_wait_for_each_other_without_a_race_commit() {
    for (body, expected) in [
        // One queue for each key.
        (
            "const tails = [];
             const add = async (previous, n) => { await previous; await this.pause(1); if (!this.isClosed) this.total += n; };
             await Promise.all([0, 0, 0, 1, 1, 1].map((key) => tails[key] = add(tails[key], 1))); return this.total;",
            "6",
        ),
        // A shared result.
        (
            "const opened = [], open = async (key) => { await this.accounts.has(key); };
             await Promise.all([0, 0, 1, 1].map(async (key, index) => {
               await (opened[key] ??= open(key)); await this.pause(index % 2); this.accounts.set(key, 1); this.total++;
             }));
             return this.total;",
            "4",
        ),
        // Each function could have been awaited where it is called.
        (
            "const before = (async () => this.stock)(), sale = this.sell();
             const report = async () => { const stock = await before; await this.pause(3); return stock - this.stock; };
             return (await Promise.all([sale, report()]))[1];",
            "1",
        ),
        // Only the second call of each job uses the shared field.
        (
            "const getPrice = async (n) => { await this.pause(4 - n); return n * this.stock; };
             const add = async (price) => { const n = await price; this.total += n; };
             await Promise.all([1, 2, 3].map((n) => add(getPrice(n)))); return this.total;",
            "6",
        ),
        // A semaphore.
        (
            "const waiters = []; let freeCount = 2;
             await Promise.all([3, 1, 1, 2, 1, 1].map(async (n, index) => {
               if (freeCount-- <= 0) await new Promise((resolve) => waiters.push(resolve));
               await this.pause(n); if (index < 2) this.total; else this.total++;
               waiters.shift()?.();
             }));
             return this.total;",
            "4",
        ),
        ("await this.canBuy().then((canBuy) => canBuy && this.sell()).then(() => this.total = this.stock + 7); return this.total;", "7"),
    ] {
        expect_json(run_body(body), expected);
    }
}

#[test]
fn read_through_a_prototype_is_checked() {
    for (read, write) in [
        ("view.limit", "this.settings.limit"),
        ("view['li' + 'mit'.repeat(1)]", "this.settings.limit"),
        ("view.length", "this.settings.length"),
        ("(() => { try { view.toFixed(); } catch { return 1; } })()", "this.settings.toFixed"),
        ("Object.create(view).limit", "this.settings.limit"),
        ("Reflect.get(view, 'limit')", "this.settings.limit"),
        ("+('added' in view)", "this.settings.added"),
        ("(() => { let count = 0; for (const key in view) count++; return count; })()", "this.settings[n]"),
        ("elements[0]", "this.numbers[0]"),
    ] {
        let body = format!(
            "const view = Object.create(this.settings), elements = Object.create(this.numbers);
             await Promise.all([1, 2].map(async (n) => {{ const old = {read}; await this.pause(1); {write} = old + n; }}));"
        );
        expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "race on");
    }
    let shadowed = "const view = Object.create(this.settings); view.limit = 1;
        await Promise.all([1, 2].map(async (n) => { const old = view.limit; await this.pause(1); this.settings.limit = old + n; }));
        return this.settings.limit;";
    expect_json(run_body(shadowed), "3");
}

#[test]
fn additions_that_violate_a_bound_in_every_order_of_jobs_abort() {
    let format_job = |steps: &[&str]| format!("async () => {{ {} }}", steps.join("; await this.pause(1); "));
    let format_body = |jobs: [&[&str]; 2]| format!("await runAll({});", jobs.map(format_job).join(", "));
    let swap = format_body([&["this.cash.add(1)", "this.goods.add(-1)"], &["this.goods.add(1)", "this.cash.add(-1)"]]);
    for body in [
        swap.clone(),
        format!("await runAll(async () => {{ {swap} }});"),
        format_body([
            &["this.cash.add(1)", "this.cash.add(-2)", "this.cash.add(1)"],
            &["this.cash.add(1)", "", "this.cash.add(-1)"],
        ]),
        format_body([
            &["this.goods.add(5); this.goods.add(-1)", "this.goods.add(2)", "this.goods.add(-5)"],
            &["", "", "", "this.goods.add(0)"],
        ])
        .replace(
            "await runAll(",
            "await runAll(async () => { await null; this.goods.add(-1); await this.pause(2); this.goods.add(1); }, ",
        ),
    ] {
        expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "race on Root.");
    }
    for body in [
        format!("this.cash.add(1); {swap}"),
        format!("{swap} this.cash.set(0);").replace("await runAll", "this.cash.set(1); await runAll"),
        format_body([&["this.cash.add(10)", "this.cash.add(-1)"], &["this.cash.add(1)", "this.cash.add(-5)"]]),
        format_body([&["", "this.cash.add(-5)"], &["this.cash.add(10)", "", "this.cash.add(10)"]]),
        format_body([&["this.cash.add(5)", "this.cash.add(-5)"], &["this.cash.add(5)", "this.cash.add(-5)"]]),
        format_body([
            &["this.cash.add(5)", "await tryCall(getRef(this)).addAndFail(-9)"],
            &["this.cash.add(5)", "", "", "this.cash.add(-5)"],
        ]),
    ] {
        run_body(&body).unwrap();
    }

    // The stored value decides, so the same call commits once it suffices.
    let mut harness = deploy_body(&swap);
    harness.call("addCash", &[parse_json("1")]).unwrap();
    harness.expect_success("run");
}
