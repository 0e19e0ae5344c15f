//! The implementation of [`Engine`].

use std::time::{Duration, Instant};

use bytes::Bytes;
use vatline_bundle::Bundle;
use vatline_model::{
    DeployNumber, Engine, ErrorCode, Execution, Failure, Invocation, Lane, MemoryBudget, Turn, admin::directory::Class,
};

use crate::{
    ConsoleSink, Limits,
    application::Application,
    execution::{Runner, Settings, Tables},
    quickjs::heap_account::HeapAccount,
};

/// The application is loaded again once its heap is this much larger than at first. QuickJS never shrinks its tables
/// of atoms and shapes, and may leak when an allocation fails.
const MAX_RETAINED_HEAP_BYTES: usize = 4 << 20;

/// An [`Engine`] on QuickJS. It is not `Send`: create it on the thread that uses it.
pub struct ScriptEngine {
    lane: Lane,
    limits: Limits,
    /// `None` in the inline lane, whose executions are small.
    memory: Option<MemoryBudget>,
    application: Option<Application>,
    /// Empty between executions. It is kept for its capacity.
    tables: Tables,
    console_sink: Option<ConsoleSink>,
    busy_time: Duration,
}

impl ScriptEngine {
    /// Creates an engine with the default limits of `lane`. It allocates no runtime until the first deploy.
    pub fn new(lane: Lane) -> Self {
        Self::with_limits(lane, Limits::for_lane(lane))
    }

    pub fn with_limits(lane: Lane, limits: Limits) -> Self {
        Self {
            lane,
            limits,
            memory: None,
            application: None,
            tables: Tables::default(),
            console_sink: None,
            busy_time: Duration::ZERO,
        }
    }

    /// Makes later executions draw on `memory`. One that it has no room for fails with `overloaded`.
    pub fn set_memory_budget(&mut self, memory: &MemoryBudget) {
        self.limits.heap_bytes = self.limits.heap_bytes.min(memory.get_max_execution_bytes());
        self.memory = (self.lane == Lane::Background).then(|| memory.clone());
    }

    /// Sets the receiver of console output. Without one, the output is discarded.
    pub fn set_console_sink(&mut self, sink: ConsoleSink) {
        self.console_sink = Some(sink);
    }

    /// Describes the classes of the installed deploy.
    pub fn list_classes(&self) -> Vec<Class> {
        let classes = self.application.iter().flat_map(|application| &application.classes);
        classes.map(|class| Class { name: class.name.clone(), id: class.id, version: class.static_version }).collect()
    }

    /// Returns the size of the JavaScript heap, in bytes.
    pub fn get_heap_bytes(&self) -> usize {
        self.application.as_ref().map_or(0, |application| application.context.budget().get_allocated_bytes())
    }
}

impl Engine for ScriptEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        let bundle =
            Bundle::decode(bundle).map_err(|error| Failure::new(ErrorCode::InvalidRequest, error.to_string()))?;
        self.application = Some(Application::load(deploy, bundle.into())?);
        Ok(())
    }

    fn get_deploy(&self) -> DeployNumber {
        self.application.as_ref().map_or(DeployNumber(0), |application| application.deploy)
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        let Some(application) = &mut self.application else { return Execution::DeployMissing(DeployNumber(1)) };
        let start = Instant::now();
        let settings = Settings { lane: self.lane, limits: &self.limits, has_console: self.console_sink.is_some() };
        let account = self.memory.as_ref().map(|memory| HeapAccount::new(memory, invocation));
        application.context.budget().heap_account.replace(account);
        let execution = Runner::new(application, settings, &self.tables, invocation, turn).run(start);
        let shortage = application.context.budget().heap_account.take().and_then(HeapAccount::into_shortage);
        let execution = shortage.map_or(execution, Execution::Failed);

        let console_lines = self.tables.take_console_lines();
        if let (Execution::Returned(_) | Execution::Failed(_), Some(sink)) = (&execution, &mut self.console_sink) {
            console_lines.into_iter().for_each(sink);
        }
        self.tables.clear();
        if application.context.collect_garbage() > application.initial_heap_bytes + MAX_RETAINED_HEAP_BYTES {
            // The bundle has loaded before. If it exceeds a limit this time, the next execution tries again.
            if let Ok(reloaded) = Application::load(application.deploy, application.bundle.clone()) {
                *application = reloaded;
            }
        }
        self.busy_time += start.elapsed();
        execution
    }

    fn get_busy_time(&self) -> Duration {
        self.busy_time
    }
}
