//! Random concurrent jobs must give the result of some order of whole jobs, or abort.
//!
//! The engine itself computes the serial results, by awaiting each job where it is called.

use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    strategy::ValueTree,
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::ErrorCode;
use vatline_script::memory::FetchMode;

use crate::{harness::*, libraries::deploy_with_packages};

const PROGRAM_COUNT: usize = 1500;
const PROGRAMS_PER_DEPLOY: usize = 100;
const JOB_COUNT: usize = 3;
const ORDERS: [[usize; JOB_COUNT]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
/// The code that reads each location as a number, and that which stores `value` in it.
const LOCATIONS: [(&str, &str); 17] = [
    ("this.total", "this.total = value"),
    ("inner.count", "inner.count = value"),
    ("this.numbers[0]", "this.numbers[0] = value"),
    ("this.filled.at(1)", "this.filled.fill(value, 1)"),
    ("this.log.length", "this.log.push(value)"),
    ("this.map.get('key')", "this.map.set('key', value)"),
    ("this.set.size", "this.set.add(value)"),
    ("Object.keys(this.byKey).length", "this.byKey[`k${value}`] = 0"),
    ("this.bytes[1]", "this.bytes.subarray(value % 2)[1 - value % 2] = value"),
    ("(await this.entries.get(0) ?? 0)", "this.entries.set(0, value)"),
    ("await this.sized.getSize()", "value % 4 ? this.sized.set(value % 3, value) : this.sized.delete(value % 3)"),
    ("((await this.scanned.scan())[0]?.[1] ?? 0)", "this.scanned.set(value % 3, value)"),
    ("await this.counter.get()", "value % 4 ? this.counter.add(value) : await this.counter.set(value)"),
    ("(await this.list.slice(0, 9)).length", "value % 2 ? await this.list.append(value) : await self.append(value)"),
    ("await peer.getTotal()", "await peer.setTotal(value)"),
    ("await self.getEntry()", "value % 2 ? this.entries.set(2, value) : await self.setEntry(value)"),
    ("+(await tryCall(self).failWithOther()).error.message", "this.other = value"),
];
/// The number of locations whose write follows their read without a switch to another job.
const ATOMIC_LOCATION_COUNT: usize = 12;
const WAITS: [&str; 5] = [
    "await null;",
    "await peer.touch();",
    "await peer.touch(); await peer.touch();",
    "await this.entries.has(1);",
    "await tryCall(peer).failWithOther();",
];
/// The ways to run the array `jobs` concurrently.
const JOINS: [&str; 8] = [
    "await Promise.all(jobs.map((job) => job()));",
    "for (const promise of jobs.map(async (job) => await job()).reverse()) await promise;",
    "await pMap(jobs, async (job) => { await job(); }, { concurrency: 2 });",
    "await pMap(jobs, (job) => job());",
    "const limit = pLimit(2); await Promise.all(jobs.map((job) => limit(job)));",
    "await Promise.all(jobs.map((job) => peer.touch().then(job)));",
    "const started = jobs.slice(1).map((job) => job()); await jobs[0](); await Promise.all(started);",
    "await Promise.all(jobs.map((job) => (async function* () { await job(); })().next()));",
];
/// The number of joins whose jobs are sibling async calls, which can have any order.
const SIBLING_JOIN_COUNT: usize = 5;

#[derive(Clone, Debug)]
enum Statement {
    Wait(&'static str),
    Read {
        location: usize,
    },
    /// Stores a number that depends on all that the job has read.
    Write {
        location: usize,
    },
    Fork {
        jobs: Vec<Job>,
    },
}

type Job = Vec<Statement>;

fn generate_waits() -> impl Strategy<Value = Job> {
    vec(select(&WAITS[..]).prop_map(Statement::Wait), 0..3)
}

fn generate_job(locations: Vec<usize>) -> impl Strategy<Value = Job> {
    let statement = prop_oneof![
        select(&WAITS[..]).prop_map(Statement::Wait),
        select(locations.clone()).prop_map(|location| Statement::Read { location }),
        select(locations).prop_map(|location| Statement::Write { location }),
    ];
    vec(statement, 1..5)
}

/// Returns an array of async functions. `first_id` distinguishes them from the other jobs of the program.
fn format_jobs(jobs: &[Job], first_id: usize) -> String {
    let format_statement = |statement: &Statement| match statement {
        Statement::Wait(wait) => wait.to_string(),
        Statement::Read { location } => format!("value = (value * 31 + {}) % 1000003;", LOCATIONS[*location].0),
        Statement::Write { location } => format!("value++; {};", LOCATIONS[*location].1),
        Statement::Fork { jobs } => format!("await runAll({});", format_jobs(jobs, JOB_COUNT)),
    };
    let functions = jobs.iter().zip(first_id..).map(|(job, id)| {
        let body = String::from_iter(job.iter().map(format_statement));
        format!("async () => {{ let value = {id} * 101; {body} results[{id}] = value; }},\n")
    });
    format!("[\n{}]", String::from_iter(functions))
}

fn format_source(programs: &[String]) -> String {
    format!(
        "import {{ Counter, Persistent, PersistentList, PersistentMap, create, getRef, tryCall }} from 'vatline';
         import pLimit from 'p-limit'; import pMap from 'p-map';
         export default class Root extends Persistent {{
           peer; total = 0; other = 0; nested = {{ inner: {{ count: 0 }} }}; numbers = [0]; filled = [0, 0]; log = [];
           map = new Map([['key', 0]]); set = new Set(); byKey = {{}}; bytes = new Uint8Array(2); counter = new Counter();
           entries = new PersistentMap(); sized = new PersistentMap(); scanned = new PersistentMap(); list = new PersistentList();
           async link() {{ this.peer = await create(Root, [], {{ newVat: true }}); }}
           touch() {{}} getTotal() {{ return this.total; }} setTotal(n) {{ this.total = n; }} append(n) {{ return this.list.append(n); }}
           async getEntry() {{ return await this.entries.get(2) ?? 0; }} setEntry(n) {{ this.entries.set(2, n); }}
           failWithOther() {{ throw new Error(this.other); }}
           async run(programIndex, {{ joinIndex, order, innerOrder }}) {{
             const {{ peer, nested: {{ inner }} }} = this, self = getRef(this), results = [0, 0, 0, 0, 0];
             const runInOrder = async (jobs) => {{ for (const index of jobs.length > 2 ? order : innerOrder) await jobs[index](); }};
             const runAll = order ? runInOrder : [{}][joinIndex];
             await runAll([{}][programIndex]());
             const {{ peer: _, counter, entries, sized, scanned, list, ...values }} = this;
             const collections = [await entries.scan(), await sized.scan(), await scanned.scan(), await list.slice()];
             return JSON.stringify([results, values, [...this.map, ...this.set], await counter.get(), collections]);
           }}
         }}",
        JOINS.map(|join| format!("async (jobs) => {{ {join} }}")).join(", "),
        String::from_iter(programs.iter().map(|program| format!("() => {program},")))
    )
}

/// Checks that each commit has a serial result. Returns the number of aborted programs for each of [`JOINS`].
fn count_aborts(strategy: impl Strategy<Value = Vec<Job>>) -> [usize; JOINS.len()] {
    let mut runner = TestRunner::new(Config { rng_seed: RngSeed::Fixed(1), ..Config::default() });
    let programs: Vec<_> =
        (0..PROGRAM_COUNT).map(|_| format_jobs(&strategy.new_tree(&mut runner).unwrap().current(), 0)).collect();
    let mut abort_counts = [0; JOINS.len()];
    for programs in programs.chunks(PROGRAMS_PER_DEPLOY) {
        let mut harness = deploy_with_packages(&format_source(programs));
        harness.expect_success("link");
        let rows = harness.store.rows.clone();
        for (index, program) in programs.iter().enumerate() {
            let mut run = |schedule: String, fetch_mode| {
                (harness.store.rows, harness.store.fetch_mode) = (rows.clone(), fetch_mode);
                harness.call("run", &[parse_json(&index.to_string()), parse_json(&schedule)])
            };
            let serial_results = ORDERS.map(|order| {
                [[0, 1], [1, 0]].map(|inner_order| {
                    run(format!(r#"{{"order": {order:?}, "innerOrder": {inner_order:?}}}"#), FetchMode::Local).unwrap()
                })
            });
            let fetch_mode = [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating][index % 3];
            for (join_index, join) in JOINS.iter().enumerate() {
                match run(format!(r#"{{"joinIndex": {join_index}}}"#), fetch_mode) {
                    Ok(result) if serial_results.as_flattened().contains(&result) => {}
                    Err(failure) if failure.code == ErrorCode::UnawaitedCall && failure.message.contains("race on") => {
                        abort_counts[join_index] += 1;
                    }
                    result => panic!("no serial order has result={result:?}, join={join}, program={program}"),
                }
            }
        }
    }
    println!("abort_counts={abort_counts:?} of program_count={PROGRAM_COUNT}");
    abort_counts
}

#[test]
fn committed_program_equals_some_order_of_whole_jobs() {
    let strategy = vec(0..LOCATIONS.len(), 1..4).prop_flat_map(|locations| {
        let generate_jobs = |job_count| vec(generate_job(locations.clone()), job_count);
        let fork = proptest::option::weighted(0.3, (generate_jobs(2), 0..JOB_COUNT, 0..5_usize));
        (generate_jobs(JOB_COUNT), fork).prop_map(|(mut jobs, fork)| {
            if let Some((inner_jobs, job_index, statement_index)) = fork {
                let job = &mut jobs[job_index];
                job.insert(statement_index.min(job.len()), Statement::Fork { jobs: inner_jobs });
            }
            jobs
        })
    });
    let expected_range = PROGRAM_COUNT / 10..PROGRAM_COUNT * 9 / 10;
    assert!(
        count_aborts(strategy).iter().all(|count| expected_range.contains(count)),
        "each join must commit and abort"
    );
}

#[test]
fn jobs_with_one_update_never_abort() {
    let strategy = (0..ATOMIC_LOCATION_COUNT).prop_flat_map(|location| {
        let update = Just(vec![Statement::Read { location }, Statement::Write { location }]);
        let job = (generate_waits(), update, generate_waits()).prop_map(|parts| <[Job; 3]>::from(parts).concat());
        vec(job, JOB_COUNT)
    });
    assert_eq!(count_aborts(strategy)[..SIBLING_JOIN_COUNT], [0; SIBLING_JOIN_COUNT]);
}

#[test]
fn jobs_with_separate_locations_never_abort() {
    let jobs = (0..JOB_COUNT).map(|index| generate_job((index..LOCATIONS.len()).step_by(JOB_COUNT).collect()));
    assert_eq!(count_aborts(Vec::from_iter(jobs)), [0; JOINS.len()]);
}
