//! A check whose result reaches its sale in another function, and the complete updates that have the same accesses.

use proptest::{
    collection::vec,
    prelude::*,
    strategy::ValueTree,
    test_runner::{Config, RngSeed, TestRunner},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::{ErrorCode, Failure};
use vatline_value::Value;

use crate::{
    harness::*,
    libraries::{create_project_directory, deploy_bundle, deploy_with_packages},
};

const CASE_COUNT: usize = 150;
const STALE_READ: &str = "one only reads it and another changes it afterwards";
/// The ways in which the result of `check()` reaches `sell()`.
const RELAYS: &[&str] = &[
    "sellIf(check().then())",
    "sellIf(new Promise((resolve, reject) => check().then((isOk) => resolve(isOk), reject)))",
    "sellIf(new Promise((resolve) => check().then((isOk) => resolve(isOk ? 'yes' : ''))))",
    "sellIf(new Promise(async (resolve) => { const isOk = await check(); await null; resolve(+isOk); }))",
    "sellIf(((promise) => new Promise((resolve) => promise.then((isOk) => resolve(isOk))))(check()))",
    "sellIf(defer((resolve) => check().then((isOk) => resolve(isOk))))",
    "sellIf(defer(async (resolve) => resolve(await check())))",
    "sellIf(defer((resolve) => check().then((isOk) => resolve(isOk ? 'yes' : ''))))",
    "sellIf(defer(async (resolve) => resolve(this.stock >= count)))",
    "sellIf(pMap([1], check).then((answers) => answers.every(Boolean)))",
    "sellIf(pMap([check, async () => true], (rule) => rule(), { concurrency: 1 }).then(([isOk]) => isOk))",
    "sellIf(pMap([1, 2], check).then((answers) => answers.every(Boolean)))",
    "pMap([check()], async (isOk) => { if (isOk) await sell(); })",
    "pMap([check()], (isOk) => isOk && sell())",
    "pMap([limit(check)], async (isOk) => { if (isOk) await sell(); })",
    "sellIf(pMap([check()], (isOk) => isOk).then((answers) => answers.every(Boolean)))",
    "limit(sellIf, check())",
    "mutex(sellIf, check())",
    "((promise) => limit(() => sellIf(promise)))(check())",
    "limit(sellIf, limit(check))",
    "sellIf(mutex(check))",
    "Array.fromAsync(pMapIterable([check().catch(() => false)], async (isOk) => { if (isOk) await sell(); }))",
    "Array.fromAsync(pMapIterable([Promise.race([check()])], async (isOk) => { if (isOk) await sell(); }))",
    "(async (promise) => { await pMap([promise], async (isOk) => { if (isOk) await sell(); }); })(check().finally(() => {}))",
    "limit(sellIf, getRef(this).has(count))",
    "pMap([getRef(this).has(count)], async (isOk) => { if (isOk) await sell(); })",
    "pMap([check()], (isOk) => { if (isOk) this.stock -= count; })",
    "pMap([check()], (isOk) => limit(async (isOk) => { if (isOk) await sell(); }, isOk))",
    "(async (promise) => { try { await promise; } catch { return; } await sell(); })(check().then((isOk) => isOk || null.fail))",
    "((state) => sellIf((async () => { state.isOk = await check(); })().then(() => state.isOk)))({})",
];
/// The ways to run `order()` after the earlier orders of `key`. Each order is one complete update.
const LOCKS: &[&str] = &[
    "(locks[key] ??= pLimit(1))(order)",
    "(locks[key] ??= pLimit(1))(() => order().then((result) => result))",
    "locks[key] = (async (previous) => { await previous; return await order(); })(locks[key])",
    "locks[key] = new Promise(async (resolve) => { await locks[key]; resolve(await order()); })",
    "(async () => { await acquire(key); try { return await order(); } finally { release(key); } })()",
    "(async () => { const slot = await acquire(key), result = await order(); release(key, slot); return result; })()",
    "(async () => { const slot = await (async () => acquire(key))(); update(); release(key, slot); })()",
    "(async () => { const slot = await acquire(key); await order().then((count) => release(key, slot)); })()",
    "(async () => { const isHeld = await acquire(key); if (isHeld !== null) await order(); release(key, true); })()",
    "(async () => acquire(key).then((slot) => order().finally(() => release(key, slot))))()",
    "(async () => { const rate = await (locks[key] ??= (async () => (await pause(1), 1))()); return await order(rate); })()",
    "(async () => order(await (locks[key] ??= new Promise((resolve) => pause(1).then(() => resolve(1))))))()",
    "(async () => order(...await (locks[key] ??= pMap([1], async (rate) => (await pause(1), rate)))))()",
    "pMap([pause(key).then(() => 1)], (rate) => order(rate))",
];

/// Returns a root whose method `run(index, jobs)` runs `forms[index]` for each job under `Promise.all`.
fn deploy_forms(forms: &[&str]) -> Harness {
    deploy_with_packages(&format_forms(forms))
}

fn format_forms(forms: &[&str]) -> String {
    format!(
        "import {{ Persistent, getRef }} from 'vatline'; import pLimit from 'p-limit';
         import pMap, {{ pMapIterable }} from 'p-map';
         const defer = (start) => {{ const {{ promise, resolve }} = Promise.withResolvers(); start(resolve); return promise; }};
         export default class Root extends Persistent {{
           stock = 0; soldCount = 0; touch() {{}} has(count) {{ return this.stock >= count; }} take(count) {{ this.stock -= count; }}
           async run(index, jobs) {{
             this.stock = 3; this.soldCount -= this.soldCount;
             const limit = pLimit(9), mutex = pLimit(1), locks = [];
             const pause = async (count) => {{ while (count-- > 0) await getRef(this).touch(); }};
             const acquire = (key) => new Promise((resolve) => locks[key] ? locks[key].push(resolve) : (locks[key] = [], resolve(0)));
             const release = (key, value) => locks[key].length ? locks[key].shift()(value) : locks[key] = null;
             await Promise.all(jobs.map(([key, count, firstPause, secondPause]) => {{
               const check = async () => {{ const isOk = this.stock >= count; await pause(firstPause); return isOk; }};
               const sell = async () => {{ await pause(secondPause); this.stock -= count; }};
               const sellIf = async (promise) => {{ if (await promise) await sell(); }};
               const update = () => this.stock >= count ? (this.stock -= count, count) : 0;
               const order = async () => {{ await pause(firstPause + secondPause); return update(); }};
               const addSales = async (promise) => {{ for (const count of [await promise].flat()) this.soldCount += count; }};
               const orderAfter = async (length) => {{ await pause(length); return update(); }};
               return [{}][index]();
             }}));
             return this.stock;
           }}
         }}",
        String::from_iter(forms.iter().map(|form| format!("() => {form},\n")))
    )
}

/// Each job has a key, a count of items, and the lengths of two pauses.
fn generate_cases() -> Vec<Vec<[usize; 4]>> {
    let mut runner = TestRunner::new(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() });
    let strategy = vec([0..2_usize, 1..6, 0..3, 0..3], 2..5);
    let mut cases = Vec::from_iter((0..CASE_COUNT).map(|_| strategy.new_tree(&mut runner).unwrap().current()));
    // The first job is refused, and the last one changes the stock before the second one, which shares the first key.
    cases.extend([1, 2, 3].map(|pause| vec![[0, 5, 0, 0], [0, 1, 3, 3], [1, 1, 0, pause]]));
    cases
}

fn run_jobs(harness: &mut Harness, form_index: usize, jobs: &[[usize; 4]]) -> Result<Value, Failure> {
    harness.call("run", &[parse_json(&form_index.to_string()), parse_json(&format!("{jobs:?}"))])
}

#[test]
fn a_relayed_check_never_oversells() {
    let (mut harness, mut errors) = (deploy_forms(RELAYS), Vec::new());
    for (index, form) in RELAYS.iter().enumerate() {
        let mut abort_count = 0;
        let oversold_jobs = generate_cases().into_iter().find(|jobs| match run_jobs(&mut harness, index, jobs) {
            Ok(stock) => stock.to_json().as_f64().unwrap() < 0.0,
            result => {
                expect_failure(result, ErrorCode::UnawaitedCall, "race on Root.stock");
                abort_count += 1;
                false
            }
        });
        if oversold_jobs.is_some() || abort_count == 0 {
            errors.push(format!("form={form}, oversold_jobs={oversold_jobs:?}, abort_count={abort_count}"));
        }
    }
    assert!(errors.is_empty(), "{errors:#?}");
}

/// Returns each combination of a way to start `first` and a way to pass its result to `second`.
fn generate_relays() -> Vec<String> {
    let sources = [
        "first()",
        "limit(first)",
        "mutex(first)",
        "(locks[key] ??= pLimit(1))(first)",
        "limit(first).catch(() => false)",
        "pMap([1], first).then(([value]) => value)",
        "pMap([1], () => limit(first)).then(([value]) => value)",
        "new Promise((resolve, reject) => limit(first).then((value) => resolve(value), reject))",
    ];
    let receivers = [
        "receive(SOURCE)",
        "SOURCE.then(second)",
        "limit(receive, SOURCE)",
        "pMap([SOURCE], second)",
        "pMap([SOURCE], (value) => second(value))",
        "pMap([SOURCE], (value) => limit(second, value))",
        "receive(pMap([SOURCE], async (value) => value).then(([value]) => value))",
        "receive(pMap([SOURCE], (value) => value).then(([value]) => value))",
        "Array.fromAsync(pMapIterable([SOURCE], second))",
    ];
    receivers.iter().flat_map(|receiver| sources.map(|source| receiver.replace("SOURCE", source))).collect()
}

#[test]
fn no_generated_form_oversells() {
    let cases = generate_cases();
    for second in [
        "async (isOk) => { if (isOk) await sell(); }",
        "async (isOk) => { if (isOk) await pause(secondPause), this.stock >= 1 && (this.stock -= count); }",
        "(isOk) => { if (isOk) this.stock -= count; }",
    ] {
        let forms = Vec::from_iter(generate_relays().iter().map(|relay| {
            format!("{{ const first = check, second = {second}, receive = async (promise) => await second(await promise); return {relay}; }}")
        }));
        let mut harness = deploy_forms(&Vec::from_iter(forms.iter().map(String::as_str)));
        for (index, form) in forms.iter().enumerate() {
            for jobs in cases.iter().skip(index % 5).step_by(5) {
                match run_jobs(&mut harness, index, jobs) {
                    Ok(stock) => assert!(stock.to_json().as_f64() >= Some(0.0), "form={form}, jobs={jobs:?}"),
                    result => expect_failure(result, ErrorCode::UnawaitedCall, "race on Root.stock"),
                }
            }
        }
    }
}

/// Each job pauses, and then reads or updates two fields in one step, so there is no cycle and only a stale read can abort.
#[test]
fn random_jobs_abort_exactly_if_the_oracle_finds_a_stale_read() {
    let mut harness = deploy_with_packages(
        "import { Persistent, getRef } from 'vatline'; import pLimit from 'p-limit'; import pMap from 'p-map';
         export default class Root extends Persistent {
           field0 = 0; field1 = 0; touch() {}
           async run(joinIndex, phases, isNested, isTraced) {
             const state = isTraced ? { field0: 0, field1: 0 } : this, orders = [];
             const runPhases = async () => {
               for (const jobs of phases) {
                 const order = [], limit = pLimit(2);
                 const runJob = async ([pauseCount, ...accesses], index) => {
                   while (pauseCount-- > 0) await getRef(this).touch();
                   order.push(index);
                   accesses.forEach((access, field) => access === 1 ? state[`field${field}`] : access === 2 && state[`field${field}`]++);
                 };
                 state.field0;
                 await [
                   () => Promise.all(jobs.map(runJob)),
                   () => pMap(jobs, runJob, { concurrency: 2 }),
                   () => Promise.all(jobs.map((job, index) => limit(runJob, job, index))),
                 ][joinIndex]();
                 state.field1++;
                 orders.push(order);
               }
             };
             await (isNested ? pMap([0], runPhases) : runPhases());
             return orders;
           }
         }",
    );
    let (mut rng, mut abort_count) = (SmallRng::seed_from_u64(1), 0);
    const READ: usize = 1;
    const UPDATE: usize = 2;
    for _ in 0..1000 {
        let (join_index, is_nested) = (rng.random_range(0..3), rng.random::<bool>());
        let phases: [Vec<[usize; 3]>; 2] = std::array::from_fn(|_| {
            (0..rng.random_range(1..4)).map(|_| std::array::from_fn(|_| rng.random_range(0..3))).collect()
        });
        let mut run = |is_traced: bool| {
            let arguments =
                [join_index.to_string(), format!("{phases:?}"), is_nested.to_string(), is_traced.to_string()];
            harness.call("run", &arguments.map(|json| parse_json(&json)))
        };
        let orders = run(true).unwrap().to_json();
        let is_race = phases.iter().zip(orders.as_array().unwrap()).any(|(jobs, order)| {
            let order = Vec::from_iter(order.as_array().unwrap().iter().map(|index| index.as_f64().unwrap() as usize));
            let (mut has_stale_read, mut is_unordered) = (false, join_index > 0);
            for (rank, &earlier) in order.iter().enumerate() {
                for (&later, field) in order[rank + 1..].iter().flat_map(|later| [(later, 1), (later, 2)]) {
                    let accesses = [jobs[earlier][field], jobs[later][field]];
                    has_stale_read |= accesses == [READ, UPDATE];
                    is_unordered |= later < earlier && accesses.contains(&UPDATE) && !accesses.contains(&0);
                }
            }
            has_stale_read && is_unordered
        });
        let result = run(false);
        assert_eq!(result.is_err(), is_race, "join_index={join_index}, is_nested={is_nested}, phases={phases:?}");
        if is_race {
            abort_count += 1;
            expect_failure(result, ErrorCode::UnawaitedCall, STALE_READ);
        }
    }
    assert!((100..900).contains(&abort_count), "abort_count={abort_count}");
}

/// A refused order has the accesses of a check, and a complete one has those of a sale.
#[test]
fn an_order_after_a_refused_one_aborts_and_each_remedy_commits() {
    for (body, is_aborted) in [
        ("await Promise.all(orders.map(async ([count, length]) => { await pause(length); update(count); }));", true),
        ("await pMap(orders, async ([count, length]) => { await pause(length); update(count); });", true),
        ("for (const [count, length] of orders) { await pause(length); update(count); }", false),
        (
            "await Promise.all(orders.map(([, length]) => pause(length))); for (const [count] of orders) update(count);",
            false,
        ),
        ("await pMap(orders, ([, length]) => pause(length)); for (const [count] of orders) update(count);", false),
        ("await Promise.all(orders.map(async ([count]) => { await pause(1); update(count); }));", false),
        ("await Promise.all(orders.map(([count]) => getRef(this).update(count)));", false),
    ] {
        let mut harness = deploy_with_packages(&format!(
            "import {{ Persistent, getRef }} from 'vatline'; import pMap from 'p-map';
             export default class Root extends Persistent {{
               stock = 3; touch() {{}} update(count) {{ if (this.stock >= count) this.stock -= count; }}
               async run() {{
                 const orders = [[1, 3], [5, 1], [1, 2]], update = (count) => this.update(count);
                 const pause = async (count) => {{ while (count-- > 0) await getRef(this).touch(); }};
                 {body} return this.stock;
               }}
             }}"
        ));
        println!("body={body}");
        match is_aborted {
            true => harness.expect_failure("run", ErrorCode::UnawaitedCall, STALE_READ),
            false => harness.expect_result("run", "1"),
        }
    }
}

#[test]
fn known_issue_a_check_that_writes_or_a_job_without_an_async_function_oversells() {
    let forms = [
        "sellIf((async () => (this.stock += 0) >= count)())",
        "pMap([getRef(this).has(count)], (isOk) => isOk && getRef(this).take(count))",
    ];
    let mut harness = deploy_forms(&forms);
    for index in 0..forms.len() {
        expect_json(run_jobs(&mut harness, index, &[[0, 2, 1, 1], [1, 2, 1, 1]]), "-1");
    }
}

/// The third job waits for the first, which only reads and then passes it a value. The second changes the stock in between.
#[test]
fn known_issue_a_result_that_is_passed_to_an_unknown_waiter_equals_the_release_of_a_lock() {
    let format_form = |result: &str, step: &str| {
        format!(
            "(async () => {{
               const isFirst = !locks[key], value = await acquire(key);
               if (isFirst && key === 0) {{ const isOk = await check(); release(key, {result}); }} else await {step};
             }})()"
        )
    };
    let forms = [format_form("'slot'", "order()"), format_form("isOk", "(value !== false && sell())")];
    let mut harness = deploy_forms(&forms.each_ref().map(String::as_str));
    let jobs = [[0, 2, 1, 0], [1, 2, 0, 1], [0, 2, 0, 2]];
    expect_json(run_jobs(&mut harness, 0, &jobs), "1");
    expect_json(run_jobs(&mut harness, 1, &jobs), "-1");
}

#[test]
fn updates_behind_a_lock_or_a_shared_lookup_never_abort_if_none_is_refused() {
    expect_commits(LOCKS);
}

#[test]
fn a_total_of_updates_never_aborts_if_none_is_refused() {
    expect_commits(&[
        "addSales(pMap([firstPause, secondPause], orderAfter))",
        "addSales(Promise.all([firstPause, secondPause].map(orderAfter)))",
        "addSales(order().then(async (soldCount) => (await pause(key * 3), soldCount)))",
        "mutex(addSales, (locks[key] ??= pLimit(1))(order))",
    ]);
}

fn expect_commits(forms: &[&str]) {
    let (mut harness, mut errors) =
        (deploy_with_packages(&format_forms(forms).replace("this.stock = 3;", "this.stock = 99;")), Vec::new());
    for (index, form) in forms.iter().enumerate() {
        errors.extend(generate_cases().iter().find_map(|jobs| match run_jobs(&mut harness, index, jobs) {
            Ok(_) => None,
            result => Some(format!("form={form}, jobs={jobs:?}, result={result:?}")),
        }));
    }
    assert!(errors.is_empty(), "{errors:#?}");
}

/// Like [`deploy_forms`], with the class `JobQueue` of a package. Like that of p-queue, its `add` is async.
fn deploy_forms_with_queue(forms: &[&str]) -> Harness {
    let package_source = "export default class JobQueue {
          jobs = []; isRunning = false;
          async add(job) {
            return new Promise((resolve, reject) => {
              this.jobs.push(async () => {
                try { resolve(await job()); } catch (error) { reject(error); }
                this.isRunning = false; this.startNext();
              });
              this.startNext();
            });
          }
          startNext() { if (!this.isRunning && this.jobs.length > 0) { this.isRunning = true; this.jobs.shift()(); } }
        }";
    let directory = create_project_directory();
    let (package_path, entry_path) =
        (directory.path().join("app/node_modules/job-queue"), directory.path().join("app/app.ts"));
    std::fs::create_dir_all(&package_path).unwrap();
    std::fs::write(package_path.join("package.json"), r#"{"type": "module", "exports": "./index.js"}"#).unwrap();
    std::fs::write(package_path.join("index.js"), package_source).unwrap();
    std::fs::write(&entry_path, format!("import JobQueue from 'job-queue'; {}", format_forms(forms))).unwrap();
    deploy_bundle(&vatline_compiler::compile_file(&entry_path).unwrap_or_else(|error| panic!("{error}")))
}

#[test]
fn known_issue_a_queue_with_an_async_method_aborts_complete_updates() {
    let mut harness = deploy_forms_with_queue(&[
        "(locks[key] ??= new JobQueue()).add(order)",
        "((promise) => (locks[0] ??= new JobQueue()).add(() => sellIf(promise)))(check())",
    ]);
    let result = run_jobs(&mut harness, 0, &[[1, 1, 0, 2], [0, 1, 2, 0], [1, 1, 1, 2]]);
    expect_failure(result, ErrorCode::UnawaitedCall, "race on");
    expect_failure(run_jobs(&mut harness, 1, &[[1, 3, 1, 0], [0, 1, 1, 0]]), ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn a_single_job_aborts_if_a_then_callback_changes_what_its_mappers_have_read() {
    let mut harness = deploy_forms(&["pMap([1, 2], check).then(sell)"]);
    expect_failure(run_jobs(&mut harness, 0, &[[0, 1, 1, 1]]), ErrorCode::UnawaitedCall, "race on");
}
