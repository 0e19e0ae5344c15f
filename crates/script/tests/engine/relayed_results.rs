//! A check whose result reaches its sale through a package or a call of `resolve`, and the locks that resemble it.

use proptest::{
    collection::vec,
    prelude::*,
    strategy::ValueTree,
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::{ErrorCode, Failure};
use vatline_value::Value;

use crate::{
    harness::*,
    libraries::{create_project_directory, deploy_bundle, deploy_with_packages},
};

const CASE_COUNT: usize = 150;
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
           stock = 0; soldCount = 0; touch() {{}} has(count) {{ return this.stock >= count; }}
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
        let result = run_jobs(&mut harness, index, &[[0, 1, 1, 1]]);
        errors.extend((result != Ok(parse_json("2"))).then(|| format!("form={form}, single job, result={result:?}")));
    }
    assert!(errors.is_empty(), "{errors:#?}");
}

/// A package delays a sale whose check is a call through a reference, or runs a synchronous sale.
#[test]
fn known_issue_a_check_or_a_sale_that_is_no_async_call_oversells_through_a_package() {
    let forms =
        ["limit(sellIf, getRef(this).has(count))", "pMap([check()], (isOk) => { if (isOk) this.stock -= count; })"];
    let mut harness = deploy_forms(&forms);
    for index in 0..forms.len() {
        expect_json(run_jobs(&mut harness, index, &[[0, 2, 1, 1], [1, 2, 1, 1]]), "-1");
    }
}

#[test]
fn known_issue_a_check_oversells_through_p_map_into_p_limit() {
    let mut harness =
        deploy_forms(&["pMap([check()], (isOk) => limit(async (isOk) => { if (isOk) await sell(); }, isOk))"]);
    let oversells =
        |jobs: &Vec<_>| run_jobs(&mut harness, 0, jobs).is_ok_and(|stock| stock.to_json().as_f64() < Some(0.0));
    assert!(generate_cases().iter().any(oversells));
}

/// These jobs permit backorders, so they are correct. They have the accesses and values of a check and its sale.
#[test]
fn known_issue_jobs_whose_check_stays_true_abort_through_p_limit_into_p_map_or_through_a_synchronous_mapper() {
    let check = "async () => { const isTracked = this.stock !== null; await pause(firstPause); return isTracked; }";
    let forms = [
        format!("pMap([limit({check})], async (isOk) => {{ if (isOk) await sell(); }})"),
        format!("sellIf(pMap([({check})()], (isOk) => isOk).then((answers) => answers.every(Boolean)))"),
    ];
    let mut harness = deploy_forms(&forms.each_ref().map(String::as_str));
    for index in 0..forms.len() {
        expect_failure(
            run_jobs(&mut harness, index, &[[0, 2, 1, 1], [1, 2, 1, 1]]),
            ErrorCode::UnawaitedCall,
            "race on",
        );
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

/// The first order is refused, and the second one is a complete update with the accesses of a sale.
#[test]
fn known_issue_a_fallback_after_a_refused_order_aborts() {
    let mut harness =
        deploy_forms(&["pMap([orderAfter(firstPause)], async (soldCount) => soldCount || (count = 1, await order()))"]);
    expect_failure(run_jobs(&mut harness, 0, &[[0, 4, 0, 3], [0, 1, 1, 0]]), ErrorCode::UnawaitedCall, "race on");
}

#[test]
fn complete_updates_behind_a_lock_or_a_shared_lookup_never_abort() {
    expect_commits(LOCKS);
}

#[test]
fn a_total_of_complete_updates_never_aborts() {
    expect_commits(&[
        "addSales(pMap([firstPause, secondPause], orderAfter))",
        "addSales(Promise.all([firstPause, secondPause].map(orderAfter)))",
        "addSales(order().then(async (soldCount) => (await pause(key * 3), soldCount)))",
        "mutex(addSales, (locks[key] ??= pLimit(1))(order))",
    ]);
}

fn expect_commits(forms: &[&str]) {
    let (mut harness, mut errors) = (deploy_forms(forms), Vec::new());
    for (index, form) in forms.iter().enumerate() {
        errors.extend(generate_cases().iter().find_map(|jobs| match run_jobs(&mut harness, index, jobs) {
            Ok(stock) if stock.to_json().as_f64().unwrap() >= 0.0 => None,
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
fn known_issue_a_queue_with_an_async_method_aborts_complete_updates_and_hides_a_race() {
    let mut harness = deploy_forms_with_queue(&[
        "(locks[key] ??= new JobQueue()).add(order)",
        "((promise) => (locks[0] ??= new JobQueue()).add(() => sellIf(promise)))(check())",
    ]);
    let result = run_jobs(&mut harness, 0, &[[1, 1, 0, 2], [0, 1, 2, 0], [1, 1, 1, 2]]);
    expect_failure(result, ErrorCode::UnawaitedCall, "race on");
    expect_json(run_jobs(&mut harness, 1, &[[1, 3, 1, 0], [0, 1, 1, 0]]), "-1");
}

#[test]
fn known_issue_a_single_job_aborts_if_a_then_callback_changes_what_its_mappers_have_read() {
    let mut harness = deploy_forms(&["pMap([1, 2], check).then(sell)"]);
    expect_failure(run_jobs(&mut harness, 0, &[[0, 1, 1, 1]]), ErrorCode::UnawaitedCall, "race on");
}
