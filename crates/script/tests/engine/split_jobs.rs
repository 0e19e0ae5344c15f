//! Races that no cycle between single async calls shows: jobs of several calls, prototypes, and the bounds of counters.

use vatline_model::{ErrorCode, Failure};
use vatline_value::Value;

use crate::{harness::*, libraries::deploy_with_packages};

fn deploy_body(body: &str) -> Harness {
    deploy_with_packages(&format!(
        "import {{ Counter, Persistent, PersistentMap, getRef, tryCall }} from 'vatline'; import pLimit from 'p-limit';
         import pMap from 'p-map';
         export default class Root extends Persistent {{
           stock = 1; total = 0; isClosed = false; settings = {{ limit: 100, length: 100, toFixed: 0 }}; numbers = [100];
           accounts = new PersistentMap(); cash = new Counter(0, {{ min: 0 }}); goods = new Counter(0, {{ min: 0, max: 5 }});
           savings = new Counter(100, {{ min: 0, max: 1000 }});
           getBalances() {{ return Promise.all([this.cash.get(), this.savings.get()]); }}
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
        "(async (check) => { if (await check === false) return; await this.sell(); })(this.canBuy())",
        "this.canBuy().catch(() => false).then((canBuy) => !canBuy).then((isSold) => isSold || this.sell())",
        "this.sellIf(this.canBuy().then(Boolean))",
        "this.sellIf(this.canBuy().then().finally(() => {}))",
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
fn a_job_races_although_its_check_and_its_change_use_different_fields() {
    for other_job in [
        "(async () => { await this.pause(1); this.stock = 0; return this.total; })()",
        "(async () => { await this.pause(1); this.stock = 0; this.total = 0; })()",
        "(async (check) => { if (await check) this.stock = 0; })((async () => this.total === 0)())",
    ] {
        let body = format!(
            "const add = async (check) => {{ if (await check) {{ await this.pause(2); this.total++; }} }};
             await Promise.all([add(this.canBuy()), {other_job}]);"
        );
        expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "race on Root.");
    }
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
               await this.pause(n); this.total += index < 2 ? 0 : 1;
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
fn queues_abort_after_a_job_that_only_reads() {
    for wait in [
        "await previous",
        "if (previous) await previous",
        "await previous?.catch(() => {})",
        "await previous?.finally(() => {})",
        "try { await previous; } catch {}",
        "await Promise.allSettled([previous])",
        "await previous?.then(() => 1, () => 2)",
    ] {
        for result in ["", "return this.total;"] {
            let body = format!(
                "this.total = 100; const tails = [];
                 const order = async (previous, n) => {{
                   {wait}; await this.pause(1); if (n <= this.total) this.total -= n; {result}
                 }};
                 await Promise.all([[0, 500], [0, 5], [1, 3]].map(([key, n]) => tails[key] = order(tails[key], n)));
                 return this.total;"
            );
            expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "one only reads it");
            let writing_body =
                body.replace("if (n <= this.total) this.total -= n", "this.total -= n <= this.total ? n : 0");
            expect_json(run_body(&writing_body), "92");
        }
    }
    let rejecting_body = "this.total = 100; const tails = [];
        const order = async (previous, n) => {
          await previous?.catch((error) => error); await this.pause(1);
          if (n > this.total) throw new Error('sold'); else this.total -= n;
        };
        await Promise.allSettled([[0, 500], [0, 5], [1, 3]].map(([key, n]) => tails[key] = order(tails[key], n)));
        return this.total;";
    expect_failure(run_body(rejecting_body), ErrorCode::UnawaitedCall, "one only reads it");
}

#[test]
fn summaries_commit_unless_a_concurrent_function_reads_the_initial_value() {
    for summary in [
        "Promise.all(startBids()).then(() => this.total)",
        "Promise.all(startBids()).then((results) => this.total)",
        "Promise.allSettled(startBids()).then((results) => this.total)",
        "Promise.all(startBids().map((bid) => bid.then(Boolean))).then((results) => this.total)",
        "Promise.all(startBids()).finally(() => { this.stock = this.total; }).then(() => this.stock)",
        "Promise.all(startBids()).then((results) => { const total = this.total; this.total = 0; return total; })",
        "(async (bids) => { const results = await Promise.all(bids); return this.total; })(startBids())",
        "(async (bids) => { const results = []; for (const bid of bids) results.push(await bid); return this.total; })(startBids())",
        "Promise.all([getTotal(), ...startBids()]).then(([before]) => this.total - before)",
        "(async (before, bids) => { const old = await before; await Promise.all(bids); return this.total - old; })(getTotal(), startBids())",
        "Promise.all([getTotal(), new Promise((resolve) => Promise.all(startBids()).then(() => resolve()))])
           .then(([before]) => this.stock = this.total - before)",
        "pMap([getTotal(), ...startBids()], async (result) => result).then(([before]) => this.total -= before)",
        "(async (results) => { const [before] = await results; return this.total -= before; })(pMap([getTotal, ...[[90, 3], [50, 1]]
           .map((values) => () => bid(...values))], (job) => job()))",
        "Promise.all([new Promise((resolve) => getTotal().then((total) => resolve(total))),
           new Promise((resolve) => Promise.all(startBids()).then(() => resolve()))]).then(([before]) => this.total -= before)",
        "(before = getTotal(), ((limit) => Promise.all([limit(async () => await Promise.all(startBids())),
           limit(async () => { const old = await before; return this.total -= old; })]))(pLimit(1))).then(([, total]) => total)",
        "(before = getTotal(), await Promise.all(startBids()), before.then((old) => this.total -= old))",
        "(before = this.total, Promise.all(startBids()).then(() => this.total -= before))",
    ] {
        let body = format!(
            "let before; const getTotal = async () => this.total;
             const bid = async (n, count) => {{ await this.pause(count); this.total = Math.max(this.total, n); }};
             const startBids = () => [bid(90, 3), bid(50, 1), bid(30, 2)];
             return await {summary};"
        );
        match summary.contains("getTotal") {
            true => expect_failure(run_body(&body), ErrorCode::UnawaitedCall, "race on Root.total"),
            false => expect_json(run_body(&body), "90"),
        }
    }
}

#[test]
fn opposite_transfers_far_from_the_bounds_read_no_counter() {
    let mut harness = deploy_body(
        "const transfer = async (payer, payee, n) => { payer.add(-n); await this.pause(1); payee.add(n); };
         await Promise.all([transfer(this.cash, this.savings, 5), transfer(this.savings, this.cash, 7)]);",
    );
    harness.call("addCash", &[parse_json("100")]).unwrap();
    harness.expect_success("run");
    let (reads, additions) = (&harness.trace.reads, &harness.trace.additions);
    assert!(!additions.is_empty());
    for (row, column) in additions {
        assert!(!reads.contains(&(row.clone(), Some(column.clone()))), "column={}", column.escape_ascii());
    }
    harness.expect_result("getBalances", "[102,98]");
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

#[test]
fn a_check_that_only_throws_aborts() {
    let format_body = |other_job: &str| {
        format!(
            "const job = () => this.requireStock().then(() => this.sell()); await Promise.all([{other_job}, job()]); return this.stock;"
        )
    };
    expect_failure(run_body(&format_body("job()")), ErrorCode::UnawaitedCall, "race on Root.stock");
    expect_failure(run_body(&format_body("this.sellAtOnce()")), ErrorCode::UnawaitedCall, "race on Root.stock");
}
