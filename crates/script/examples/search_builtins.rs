//! Calls each built-in function on large inputs in the inline lane, and prints the calls that overrun its CPU limit:
//! `cargo run --release -p vatline-script --example search_builtins [NAME_FILTER]`.

use std::{
    process::ExitCode,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use vatline_model::{
    DeployNumber, Engine, Execution, Invocation, InvocationKind, Lane, ObjectId, Reference, TimelineId,
};
use vatline_script::{REQUIRED_THREAD_STACK_BYTES, ScriptEngine, memory::MemoryStore};
use vatline_value::Value;

const MAX_CALL_TIME: Duration = Duration::from_millis(50);
const HANG_TIMEOUT: Duration = Duration::from_secs(20);

struct Search {
    engine: ScriptEngine,
    store: MemoryStore,
    root: Reference,
}

impl Search {
    fn new(lane: Lane) -> Self {
        let sources = [("app.ts", include_str!("search_builtins.ts"))];
        let bundle = vatline_compiler::compile_sources(&sources).unwrap_or_else(|error| panic!("{error}"));
        let root =
            Reference { timeline: TimelineId(1), object: ObjectId([0; 12]), class: bundle.root_class, facet: None };
        let mut search = Self { engine: ScriptEngine::new(lane), store: MemoryStore::default(), root };
        search.engine.install_deploy(DeployNumber(1), &bundle.encode()).expect("the bundle loads");
        search.run_method(InvocationKind::CreateRoot, "", &[]).expect("the root is created");
        search
    }

    fn run_method(&mut self, kind: InvocationKind, method: &str, arguments: &[Value]) -> Option<Bytes> {
        let arguments = Value::encode_array(arguments).expect("the arguments are small");
        let invocation =
            Invocation { kind, target: self.root, method: method.into(), arguments, wall_time_ms: 0, seed: [0; 16] };
        match self.store.run_transaction(&mut self.engine, &invocation).0 {
            Execution::Returned(result) => Some(result),
            Execution::OverBudget | Execution::Failed(_) if method == "callBuiltin" => None,
            execution => panic!("method={method}, execution={execution:?}"),
        }
    }

    /// Returns the description and the arguments of each call of `callBuiltin`.
    fn list_calls(&mut self) -> Vec<(String, [Value; 4])> {
        let encoded = self.run_method(InvocationKind::Query, "listBuiltins", &[]);
        let json = Value::decode(&encoded.expect("listBuiltins returns")).expect("the result is well-formed").to_json();
        let builtins: Vec<(String, String, i64, i64)> = serde_json::from_value(json).expect("the result has this type");
        let mut calls = Vec::new();
        for (holder, name, arity, input_count) in builtins {
            for first in 0..input_count {
                for second in (0..input_count).filter(|second| arity > 1 || [0, first].contains(second)) {
                    let description = format!("holder={holder} {name}(INPUTS[{first}], INPUTS[{second}])");
                    calls.push((
                        description,
                        [holder.as_str().into(), name.as_str().into(), first.into(), second.into()],
                    ));
                }
            }
        }
        calls
    }

    /// Returns the shortest of three times if all exceed `MAX_CALL_TIME`, so that a preemption is not reported.
    fn measure_overrun(&mut self, arguments: &[Value]) -> Option<Duration> {
        (0..3).try_fold(Duration::MAX, |min_time, _| {
            let start = Instant::now();
            self.run_method(InvocationKind::Query, "callBuiltin", arguments);
            Some(min_time.min(start.elapsed())).filter(|time| *time > MAX_CALL_TIME)
        })
    }
}

fn count_overruns(started_calls: &mpsc::Sender<String>) -> usize {
    let (mut search, name_filter) = (Search::new(Lane::Inline), std::env::args().nth(1).unwrap_or_default());
    let (mut call_count, mut overrun_count) = (0, 0);
    for (description, arguments) in
        Search::new(Lane::Background).list_calls().into_iter().filter(|(name, _)| name.contains(&name_filter))
    {
        started_calls.send(description.clone()).expect("the main thread receives");
        call_count += 1;
        if let Some(time) = search.measure_overrun(&arguments) {
            println!("{description} time={time:.0?}");
            overrun_count += 1;
        }
    }
    println!("call_count={call_count} overrun_count={overrun_count}");
    overrun_count
}

fn main() -> ExitCode {
    let (sender, started_calls) = mpsc::channel();
    let builder = thread::Builder::new().stack_size(REQUIRED_THREAD_STACK_BYTES);
    let worker = builder.spawn(move || count_overruns(&sender)).expect("a thread starts");
    let mut description = String::new();
    loop {
        match started_calls.recv_timeout(HANG_TIMEOUT) {
            Ok(next_description) => description = next_description,
            Err(mpsc::RecvTimeoutError::Timeout) => panic!("{description} exceeds timeout={HANG_TIMEOUT:?}"),
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
        }
    }
    if matches!(worker.join(), Ok(0)) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
