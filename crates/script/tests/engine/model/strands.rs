//! Random trees of concurrent async functions must give the result of their sequential execution, or abort.

use std::cell::RefCell;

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
/// The number of locations that are read without `await`.
const SYNCHRONOUS_LOCATION_COUNT: usize = 5;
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

/// Sets of locations, as bit masks.
#[derive(Clone, Copy, Default)]
struct Footprint {
    written: u8,
    /// Read, other than by an addition without `await`.
    observed: u8,
}

impl std::ops::BitOrAssign for Footprint {
    fn bitor_assign(&mut self, other: Self) {
        *self = Self { written: self.written | other.written, observed: self.observed | other.observed };
    }
}

/// Executes statements in sequence, while it generates their concurrent code.
#[derive(Default)]
struct Model {
    source: String,
    values: [i64; LOCATIONS.len()],
    observations: Vec<i64>,
    may_race: bool,
}

impl Model {
    fn run_body(&mut self, body: &[Statement]) -> Footprint {
        let mut footprint = Footprint::default();
        body.iter().for_each(|statement| footprint |= self.run_statement(statement));
        footprint
    }

    fn run_statement(&mut self, statement: &Statement) -> Footprint {
        let mut footprint = Footprint::default();
        match *statement {
            Statement::Wait(wait) => self.source += wait,
            Statement::Observe { location } => {
                // The calls keep it apart from the additions, with which it would form one update.
                let (index, read) = (self.observations.len(), LOCATIONS[location].0);
                self.source += &format!("await peer.touch(); observations[{index}] = {read}; await peer.touch();\n");
                self.observations.push(self.values[location]);
                footprint.observed = 1 << location;
            }
            Statement::Add { location, amount, wait } => {
                let (read, write) = LOCATIONS[location];
                self.source += &format!("{{ const value = {read} + {amount}; {wait} {write}; }}\n");
                self.values[location] += amount;
                let is_atomic = wait.is_empty() && location < SYNCHRONOUS_LOCATION_COUNT;
                footprint = Footprint { written: 1 << location, observed: u8::from(!is_atomic) << location };
            }
            Statement::Fork { join, ref bodies } => {
                self.source += "{ const functions = [";
                for body in bodies {
                    self.source += "async () => {\n";
                    let branch = self.run_body(body);
                    self.source += "},";
                    self.may_race |= branch.written & footprint.observed | branch.observed & footprint.written != 0;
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
fn concurrent_functions_match_the_model_or_abort() {
    // Programs that cannot race, those that can and have committed, and those that have aborted.
    let counts = RefCell::new([0; 3]);
    let fetch_mode = select(vec![FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating]);
    let config = Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&(generate_body(), fetch_mode), |(body, fetch_mode)| {
        let mut model = Model::default();
        model.run_body(&body);
        let mut harness = Harness::new(&model.format_source());
        harness.expect_success("link");
        harness.store.fetch_mode = fetch_mode;
        let result = harness.call("run", &[]).map(|value| value.to_json());
        let is_race = result
            .as_ref()
            .is_err_and(|failure| failure.code == ErrorCode::UnawaitedCall && failure.message.contains("race on"));
        if !(is_race && model.may_race) {
            prop_assert_eq!(result, Ok(json!([model.values, model.observations])), "{}", model.source);
        }
        counts.borrow_mut()[usize::from(model.may_race) + usize::from(is_race)] += 1;
        Ok(())
    });
    result.unwrap();
    println!("counts={counts:?}");
    assert!(counts.into_inner().iter().all(|&count| count >= 5), "the programs must reach each of the three cases");
}
