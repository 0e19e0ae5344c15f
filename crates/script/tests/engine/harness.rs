//! Runs TypeScript applications on an in-memory store.

use std::time::Duration;

use bytes::Bytes;
use vatline_bundle::Bundle;
use vatline_model::{
    DeployNumber, Engine, ErrorCode, Execution, Failure, Invocation, InvocationKind, KeySpace, Lane, ObjectId,
    Reference, TimelineId, admin::directory::Application,
};
use vatline_script::{
    Limits, ScriptEngine,
    memory::{MemoryStore, Trace},
};
use vatline_value::Value;

/// Precedes each source, on its first line.
const IMPORTS: &str = "import { Persistent, Counter, PersistentMap, PersistentList, create, destroy, facet, getRef, \
                       getRefStatus, isSameObject, revoke, send, tryCall, type Ref } from 'vatline';";
pub const WALL_TIME_MS: u64 = 1_700_000_000_000;

pub struct Harness {
    pub engine: ScriptEngine,
    /// As the directory would store it.
    pub application: Option<Application>,
    pub store: MemoryStore,
    pub root: Reference,
    /// Of the last transaction.
    pub trace: Trace,
    pub transaction_count: u128,
}

impl Harness {
    /// Uses the background lane, with a CPU limit that a busy machine does not reach.
    pub fn new(source: &str) -> Self {
        let limits = Limits { cpu_time: Duration::from_secs(60), ..Limits::for_lane(Lane::Background) };
        Self::with_engine(ScriptEngine::with_limits(Lane::Background, limits), source)
    }

    pub fn with_engine(mut engine: ScriptEngine, source: &str) -> Self {
        let application = install_source(&mut engine, source);
        let root = Reference {
            timeline: TimelineId(1),
            object: ObjectId([0; 12]),
            class: vatline_bundle::compute_class_id(&application.root_class),
            facet: None,
        };
        let mut harness = Self {
            engine,
            application: Some(application),
            store: MemoryStore::default(),
            root,
            trace: Trace::default(),
            transaction_count: 0,
        };
        let execution = harness.execute(InvocationKind::CreateRoot, root, "", &[]);
        assert_eq!(decode_execution(execution), Ok(true.into()));
        harness
    }

    pub fn execute(&mut self, kind: InvocationKind, target: Reference, method: &str, arguments: &[Value]) -> Execution {
        self.execute_encoded(kind, target, method, Value::encode_array(arguments).unwrap())
    }

    pub fn execute_encoded(
        &mut self,
        kind: InvocationKind,
        target: Reference,
        method: &str,
        arguments: Bytes,
    ) -> Execution {
        self.transaction_count += 1;
        let invocation = Invocation {
            kind,
            target,
            method: method.into(),
            arguments,
            wall_time_ms: WALL_TIME_MS,
            seed: self.transaction_count.to_le_bytes(),
        };
        let (execution, trace) = self.store.run_transaction(&mut self.engine, &invocation);
        self.trace = trace;
        execution
    }

    pub fn call_on(&mut self, target: Reference, method: &str, arguments: &[Value]) -> Result<Value, Failure> {
        decode_execution(self.execute(InvocationKind::Call, target, method, arguments))
    }

    pub fn call(&mut self, method: &str, arguments: &[Value]) -> Result<Value, Failure> {
        self.call_on(self.root, method, arguments)
    }

    pub fn query(&mut self, method: &str) -> Result<Value, Failure> {
        decode_execution(self.execute(InvocationKind::Query, self.root, method, &[]))
    }

    #[track_caller]
    pub fn call_for_reference(&mut self, method: &str, arguments: &[Value]) -> Reference {
        self.call(method, arguments).unwrap().as_reference().unwrap()
    }

    /// Calls a method of the root, and compares its result with JSON.
    #[track_caller]
    pub fn expect_result(&mut self, method: &str, expected_json: &str) {
        expect_json(self.call(method, &[]), expected_json);
    }

    /// Calls a method of the root, which must return nothing.
    #[track_caller]
    pub fn expect_success(&mut self, method: &str) {
        assert_eq!(self.call(method, &[]), Ok(Value::Undefined));
    }

    /// Calls a method of the root, which must fail.
    #[track_caller]
    pub fn expect_failure(&mut self, method: &str, code: ErrorCode, message_part: &str) {
        expect_failure(self.call(method, &[]), code, message_part);
    }

    pub fn count_rows(&self, space: KeySpace) -> usize {
        self.store.rows.keys().filter(|address| address.key.is_in(space)).count()
    }

    /// Returns the columns of object rows that the last transaction read and wrote.
    pub fn list_touched_columns(&self) -> [Vec<String>; 2] {
        [&self.trace.reads, &self.trace.writes].map(|cells| {
            let cells = cells.iter().filter(|(row, _)| row.key.is_in(KeySpace::Object));
            cells
                .map(|(_, column)| column.as_ref().map_or("*".into(), |column| column.escape_ascii().to_string()))
                .collect()
        })
    }
}

pub fn compile_source(source: &str) -> Bundle {
    let source = format!("{IMPORTS}{source}");
    vatline_compiler::compile_sources(&[("app.ts", &source)]).unwrap_or_else(|error| panic!("{error}"))
}

pub fn install_source(engine: &mut ScriptEngine, source: &str) -> Application {
    install_bundle(engine, &compile_source(source))
}

pub fn install_bundle(engine: &mut ScriptEngine, bundle: &Bundle) -> Application {
    let application = bundle.to_application();
    engine.install_deploy(DeployNumber(engine.get_deploy().0 + 1), &application.bundle).unwrap();
    Application { classes: engine.list_classes(), ..application }
}

#[track_caller]
pub fn decode_execution(execution: Execution) -> Result<Value, Failure> {
    match execution {
        Execution::Returned(encoded) => Ok(Value::decode(&encoded).unwrap()),
        Execution::Failed(failure) | Execution::MethodMissing(failure) => Err(failure),
        other => panic!("unexpected execution={other:?}"),
    }
}

pub fn parse_json(json: &str) -> Value {
    Value::from_json(&serde_json::from_str(json).unwrap()).unwrap()
}

#[track_caller]
pub fn expect_json(actual: Result<Value, Failure>, expected_json: &str) {
    assert_eq!(actual.unwrap().to_json(), parse_json(expected_json).to_json());
}

#[track_caller]
pub fn expect_failure(actual: Result<Value, Failure>, code: ErrorCode, message_part: &str) {
    let failure = actual.unwrap_err();
    assert!(
        failure.code == code && failure.message.contains(message_part),
        "expected {code}: {message_part}, got {failure:?}"
    );
}
