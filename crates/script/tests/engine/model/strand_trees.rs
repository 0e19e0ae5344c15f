//! Random trees of concurrent async functions must give the result of some order of whole branches, or abort.
//!
//! Unlike `strands`, it nests three forks, mixes their joins, and computes the serial results without the engine.

use std::{cell::RefCell, collections::BTreeSet};

use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed, TestRunner},
};
use serde_json::json;
use vatline_model::ErrorCode;
use vatline_script::memory::FetchMode;

use crate::harness::*;

/// The code that reads each location, and that which stores `value` in it.
const LOCATIONS: [(&str, &str); 8] = [
    ("this.total", "this.total = value"),
    ("inner.count", "inner.count = value"),
    ("this.numbers[0]", "this.numbers[0] = value"),
    ("this.numbers.at(1)", "this.numbers.fill(value, 1)"),
    ("this.map.get('key')", "this.map.set('key', value)"),
    ("await this.counter.get()", "await this.counter.set(value)"),
    ("(await this.entries.get(0) ?? 0)", "this.entries.set(0, value)"),
    ("await peer.getTotal()", "await peer.setTotal(value)"),
];
const WAITS: [&str; 4] =
    ["await null;", "await peer.touch();", "await this.entries.has(1);", "await tryCall(peer).fail();"];
/// The ways to run the array `functions` concurrently.
const JOINS: [&str; 3] = [
    "await Promise.all(functions.map((run) => run()));",
    "await Promise.all(functions.map((run) => peer.touch().then(run)));",
    "for (const promise of functions.map(async (run) => await run()).reverse()) await promise;",
];

#[derive(Clone, Debug)]
enum Statement {
    Wait(&'static str),
    Observe {
        location: usize,
    },
    /// Reads, runs `wait`, and stores the sum.
    Add {
        location: usize,
        amount: i64,
        wait: &'static str,
    },
    Fork {
        join: &'static str,
        bodies: Vec<Vec<Statement>>,
    },
}

fn generate_body() -> impl Strategy<Value = Vec<Statement>> {
    let wait = prop_oneof![Just(""), select(&WAITS[..])];
    let leaf = prop_oneof![
        1 => select(&WAITS[..]).prop_map(Statement::Wait),
        1 => (0..LOCATIONS.len()).prop_map(|location| Statement::Observe { location }),
        3 => (0..LOCATIONS.len(), 1..1000_i64, wait).prop_map(|(location, amount, wait)| Statement::Add { location, amount, wait }),
    ];
    let statement = leaf.prop_recursive(3, 24, 3, |statement| {
        (select(&JOINS[..]), vec(vec(statement, 1..4), 1..4))
            .prop_map(|(join, bodies)| Statement::Fork { join, bodies })
    });
    vec(statement, 1..3)
}

/// The values of all locations, and the observations in source order.
type Outcome = ([i64; LOCATIONS.len()], Vec<i64>);

/// Returns the outcome of each serial execution of `body` that starts with `values`.
fn list_outcomes(body: &[Statement], mut values: [i64; LOCATIONS.len()]) -> BTreeSet<Outcome> {
    let Some((statement, rest)) = body.split_first() else { return [(values, Vec::new())].into() };
    let outcomes = match *statement {
        Statement::Wait(_) => vec![(values, Vec::new())],
        Statement::Observe { location } => vec![(values, vec![values[location]])],
        Statement::Add { location, amount, .. } => {
            values[location] += amount;
            vec![(values, Vec::new())]
        }
        Statement::Fork { ref bodies, .. } => list_fork_outcomes(bodies, values),
    };
    let run_rest = |(values, earlier): Outcome| {
        list_outcomes(rest, values).into_iter().map(move |(values, later)| (values, [&earlier[..], &later].concat()))
    };
    outcomes.into_iter().flat_map(run_rest).collect()
}

/// Like [`list_outcomes`], for every order of `bodies`.
fn list_fork_outcomes(bodies: &[Vec<Statement>], values: [i64; LOCATIONS.len()]) -> Vec<Outcome> {
    // Each state has the observations of the bodies that have run.
    let mut states = BTreeSet::from([(values, vec![None; bodies.len()])]);
    for _ in bodies {
        for (values, observations) in std::mem::take(&mut states) {
            for index in (0..bodies.len()).filter(|&index| observations[index].is_none()) {
                for (values, observed) in list_outcomes(&bodies[index], values) {
                    let mut observations = observations.clone();
                    observations[index] = Some(observed);
                    states.insert((values, observations));
                }
            }
        }
    }
    states
        .into_iter()
        .map(|(values, observations)| (values, observations.into_iter().flatten().flatten().collect()))
        .collect()
}

/// Sets of locations, as bit masks.
#[derive(Clone, Copy, Default)]
struct Footprint {
    written: u8,
    accessed: u8,
}

impl std::ops::BitOrAssign for Footprint {
    fn bitor_assign(&mut self, other: Self) {
        *self = Self { written: self.written | other.written, accessed: self.accessed | other.accessed };
    }
}

/// The concurrent code of some statements.
#[derive(Default)]
struct Program {
    source: String,
    observation_count: usize,
    /// Two branches of a fork have conflicting accesses.
    may_race: bool,
}

impl Program {
    fn add_body(&mut self, body: &[Statement]) -> Footprint {
        let mut footprint = Footprint::default();
        body.iter().for_each(|statement| footprint |= self.add_statement(statement));
        footprint
    }

    fn add_statement(&mut self, statement: &Statement) -> Footprint {
        let mut footprint = Footprint::default();
        match *statement {
            Statement::Wait(wait) => self.source += wait,
            Statement::Observe { location } => {
                self.source += &format!("observations[{}] = {};\n", self.observation_count, LOCATIONS[location].0);
                self.observation_count += 1;
                footprint.accessed = 1 << location;
            }
            Statement::Add { location, amount, wait } => {
                let (read, write) = LOCATIONS[location];
                self.source += &format!("{{ const value = {read} + {amount}; {wait} {write}; }}\n");
                footprint = Footprint { written: 1 << location, accessed: 1 << location };
            }
            Statement::Fork { join, ref bodies } => {
                self.source += "{ const functions = [";
                for body in bodies {
                    self.source += "async () => {\n";
                    let branch = self.add_body(body);
                    self.source += "},";
                    self.may_race |= branch.written & footprint.accessed | branch.accessed & footprint.written != 0;
                    footprint |= branch;
                }
                self.source += &format!("]; {join} }}\n");
            }
        }
        footprint
    }

    fn format_source(&self) -> String {
        format!(
            "export default class Root extends Persistent {{
               peer; total = 0; nested = {{ inner: {{ count: 0 }} }}; numbers = [0, 0]; map = new Map([['key', 0]]);
               counter = new Counter(); entries = new PersistentMap<number, number>();
               async link() {{ this.peer = await create(Root, [], {{ newVat: true }}); }}
               touch() {{}} fail() {{ throw new Error(); }} getTotal() {{ return this.total; }} setTotal(n) {{ this.total = n; }}
               async run() {{
                 const {{ peer, nested: {{ inner }} }} = this, observations = [];
                 {}
                 return [[{}], observations];
               }}
             }}",
            self.source,
            LOCATIONS.map(|(read, _)| read).join(", ")
        )
    }
}

#[test]
fn nested_functions_equal_some_order_of_whole_branches_or_abort() {
    // Programs that cannot race, those that can and have committed, and those that have aborted.
    let counts = RefCell::new([0; 3]);
    let fetch_mode = select(vec![FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating]);
    let config = Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&(generate_body(), fetch_mode), |(body, fetch_mode)| {
        let mut program = Program::default();
        program.add_body(&body);
        let mut harness = Harness::new(&program.format_source());
        harness.expect_success("link");
        harness.store.fetch_mode = fetch_mode;
        let result = harness.call("run", &[]).map(|value| value.to_json());
        let is_race = result
            .as_ref()
            .is_err_and(|failure| failure.code == ErrorCode::UnawaitedCall && failure.message.contains("race on"));
        if !(is_race && program.may_race) {
            let is_serial =
                list_outcomes(&body, [0; LOCATIONS.len()]).iter().any(|outcome| result == Ok(json!(outcome)));
            prop_assert!(is_serial, "no serial order has result={result:?}, source={}", program.source);
        }
        counts.borrow_mut()[usize::from(program.may_race) + usize::from(is_race)] += 1;
        Ok(())
    });
    result.unwrap();
    println!("counts={counts:?}");
    assert!(counts.into_inner().iter().all(|&count| count >= 5), "the programs must reach each of the three cases");
}
