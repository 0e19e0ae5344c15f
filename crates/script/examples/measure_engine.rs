//! Measures the engine on an in-memory turn: `cargo run --release -p vatline-script --example measure_engine`.
//!
//! The times include the turn, which is an ordered map with an undo log.

use std::time::{Duration, Instant};

use vatline_bundle::Bundle;
use vatline_model::{
    DeployNumber, Engine, Execution, Invocation, InvocationKind, Lane, ObjectId, Reference, TimelineId,
};
use vatline_script::{
    Limits, ScriptEngine,
    memory::{FetchMode, MemoryStore, MemoryTurn},
};
use vatline_value::Value;

/// The allocator of the `vatline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH_COUNT: usize = 201;
const BATCH_SIZE: u32 = 200;

struct Bench {
    bundle: Bundle,
    engine: ScriptEngine,
    store: MemoryStore,
    root: Reference,
}

impl Bench {
    fn new(mut engine: ScriptEngine, source: &str) -> Self {
        let bundle = vatline_compiler::compile_sources(&[("app.ts", source)]).expect("the source compiles");
        engine.install_deploy(DeployNumber(1), &bundle.encode()).expect("the bundle loads");
        let root =
            Reference { timeline: TimelineId(1), object: ObjectId([0; 12]), class: bundle.root_class, facet: None };
        let mut bench = Self { bundle, engine, store: MemoryStore::default(), root };
        bench.run(InvocationKind::CreateRoot, root, "", &[]);
        bench
    }

    fn create_invocation(
        &self,
        kind: InvocationKind,
        target: Reference,
        method: &str,
        arguments: &[Value],
    ) -> Invocation {
        let arguments = Value::encode_array(arguments).expect("the arguments are small");
        let seed = (self.store.rows.len() as u128 + ((self.store.messages.len() as u128) << 64)).to_le_bytes();
        Invocation { kind, target, method: method.into(), arguments, wall_time_ms: 0, seed }
    }

    fn run(&mut self, kind: InvocationKind, target: Reference, method: &str, arguments: &[Value]) -> Value {
        let invocation = self.create_invocation(kind, target, method, arguments);
        match self.store.run_transaction(&mut self.engine, &invocation).0 {
            Execution::Returned(result) => Value::decode(&result).expect("the result is well-formed"),
            execution => panic!("method={method}, execution={execution:?}"),
        }
    }

    /// Prints the median and the best batch, and the slowest single execution.
    fn measure(&mut self, label: &str, fetch_mode: FetchMode, target: Reference, method: &str, arguments: &[Value]) {
        let invocation = self.create_invocation(InvocationKind::Call, target, method, arguments);
        self.store.fetch_mode = fetch_mode;
        let mut max_time = Duration::ZERO;
        let mut batch_times = [(); BATCH_COUNT].map(|()| {
            let batch_start = self.engine.get_busy_time();
            for _ in 0..BATCH_SIZE {
                let (mut turn, start) =
                    (MemoryTurn::new(&mut self.store, target.timeline), self.engine.get_busy_time());
                let execution = self.engine.execute(&invocation, &mut turn);
                assert_eq!(execution == Execution::Incomplete, fetch_mode == FetchMode::Repeating, "{execution:?}");
                assert!(!matches!(execution, Execution::Failed(_) | Execution::MethodMissing(_)), "{execution:?}");
                max_time = max_time.max(self.engine.get_busy_time() - start);
                turn.roll_back();
            }
            (self.engine.get_busy_time() - batch_start) / BATCH_SIZE
        });
        batch_times.sort_unstable();
        println!(
            "{label:<28} median={:<10.2?} best={:<10.2?} max={max_time:.2?}",
            batch_times[BATCH_COUNT / 2],
            batch_times[0]
        );
    }
}

fn measure_calls() {
    // Without a CPU limit, so that it also runs under an instruction counter.
    let limits = Limits { cpu_time: Duration::MAX, ..Limits::for_lane(Lane::Inline) };
    let mut bench = Bench::new(ScriptEngine::with_limits(Lane::Inline, limits), include_str!("marketplace.ts"));
    let (bundle, start) = (bench.bundle.encode(), Instant::now());
    bench.engine.install_deploy(DeployNumber(1), &bundle).expect("the bundle loads");
    println!("{:<28} time={:.2?} heap_kib={}", "install", start.elapsed(), bench.engine.get_heap_bytes() >> 10);

    let right =
        bench.run(InvocationKind::Call, bench.root, "createRight", &[3.into()]).as_reference().expect("a reference");
    let buyer = [bench.run(InvocationKind::Call, bench.root, "openAccount", &[])];
    bench.run(InvocationKind::Call, right, "purchase", &buyer);
    bench.measure("recordPlay", FetchMode::Local, right, "recordPlay", &[]);
    bench.measure("purchase", FetchMode::Local, right, "purchase", &buyer);
    bench.measure("purchase, incomplete pass", FetchMode::Repeating, right, "purchase", &buyer);
}

fn measure_audit() {
    let mut bench = Bench::new(ScriptEngine::new(Lane::Background), include_str!("marketplace.ts"));
    let start = Instant::now();
    for _ in 0..10 {
        bench.run(InvocationKind::Call, bench.root, "registerAccounts", &[20_000.into()]);
    }
    println!("{:<28} time={:.2?}", "create 200,000 accounts", start.elapsed());
    for method in ["auditInSequence", "auditInParallel"] {
        let start = Instant::now();
        assert_eq!(bench.run(InvocationKind::Query, bench.root, method, &[]).as_i64(), Some(200_000));
        println!("{method:<28} time={:.2?}", start.elapsed());
    }
}

/// Prints how long each runaway method holds the inline lane.
fn measure_runaway_code() {
    for source in [include_str!("runaway.ts"), include_str!("runaway_bigint.ts")] {
        let mut bench = Bench::new(ScriptEngine::new(Lane::Inline), source);
        for method in bench.bundle.classes[0].methods.iter().map(|method| &method.name).filter(|name| *name != "ping") {
            let (invocation, start) =
                (bench.create_invocation(InvocationKind::Call, bench.root, method, &[]), Instant::now());
            let (execution, _) = bench.store.run_transaction(&mut bench.engine, &invocation);
            assert!(!matches!(execution, Execution::Returned(_)), "method={method} returned");
            println!("{method:<28} time={:.2?}", start.elapsed());
        }
    }
}

fn main() {
    let sections = [("calls", measure_calls as fn()), ("audit", measure_audit), ("runaway", measure_runaway_code)];
    let selected = std::env::args().nth(1);
    for (name, measure) in sections {
        if selected.as_ref().is_none_or(|selected| selected == name) {
            measure();
        }
    }
}
