//! The implementation of [`Engine`].

use std::time::Duration;

use bytes::Bytes;
use vatline_bundle::{CURSOR_CLASS_NAME, VISIT_METHOD, compute_class_id};
use vatline_model::{
    Candidate, ClassId, DeployNumber, Engine, ErrorCode, Execution, Failure, Invocation, InvocationKind, Lane,
    MemoryBudget, Message, Reference, Row, Turn, admin::directory::Class,
};

use crate::{
    ConsoleLine, ConsoleSink, Limits,
    application::Application,
    candidate::LoadedCandidate,
    execution::{Runner, Settings, Tables},
    layout::{HEADER_COLUMN, Header},
    quickjs::busy_clock::BusyClock,
    quickjs::heap_account::HeapAccount,
    quickjs::loader::{Loader, load_application, unload_application},
};

/// The application is loaded again once its heap is this much larger than at first. QuickJS never shrinks its tables
/// of atoms and shapes, and may leak when an allocation fails.
const MAX_RETAINED_HEAP_BYTES: usize = 4 << 20;
/// See [`ScriptEngine::allow_slow_loads`]. It only ends the endless load of a bundle that has bypassed the check.
const CHECKED_BUNDLE_CPU_TIME: Duration = Duration::from_secs(60);

/// An [`Engine`] on QuickJS. It is not `Send`: create it on the thread that uses it.
pub struct ScriptEngine {
    lane: Lane,
    limits: Limits,
    /// `None` in the inline lane, whose executions are small.
    memory: Option<MemoryBudget>,
    application: Option<Application>,
    /// The encoded bundle of `application`.
    bundle: Bytes,
    /// Loads the successor of `application`.
    loader: Option<Loader>,
    candidate: Option<LoadedCandidate>,
    /// The driver has called [`Engine::prepare_deploy`], so its thread must not wait for a load.
    is_loading_detached: bool,
    has_attempted_load: bool,
    load_cpu_time: Duration,
    /// Empty between executions. It is kept for its capacity.
    tables: Tables,
    console_sink: Option<ConsoleSink>,
    /// Those of the latest execution.
    console_lines: Vec<ConsoleLine>,
    busy_clock: BusyClock,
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
            bundle: Bytes::new(),
            loader: None,
            candidate: None,
            is_loading_detached: false,
            has_attempted_load: false,
            load_cpu_time: Limits::for_lane(Lane::Background).cpu_time,
            tables: Tables::default(),
            console_sink: None,
            console_lines: Vec::new(),
            busy_clock: BusyClock::new(),
        }
    }

    /// Makes later executions draw on `memory`. One that it has no room for fails with `overloaded`.
    pub fn set_memory_budget(&mut self, memory: &MemoryBudget) {
        self.limits.heap_bytes = self.limits.heap_bytes.min(memory.get_max_execution_bytes());
        self.memory = (self.lane == Lane::Background).then(|| memory.clone());
    }

    /// Raises the CPU limit of a load, for bundles that have met the default one before they were stored. Whether they load
    /// must not depend on the speed of this machine.
    pub fn allow_slow_loads(&mut self) {
        self.load_cpu_time = CHECKED_BUNDLE_CPU_TIME;
    }

    /// Sets the receiver of published console lines. Without one, executions produce no lines.
    pub fn set_console_sink(&mut self, sink: ConsoleSink) {
        self.console_sink = Some(sink);
    }

    /// Describes the classes of the installed deploy.
    pub fn list_classes(&self) -> Vec<Class> {
        let classes = self.application.iter().flat_map(|application| &application.classes);
        classes.map(|class| Class { name: class.name.clone(), id: class.id, version: class.static_version }).collect()
    }

    fn reload_application(&mut self) {
        let (deploy, bundle) = (self.get_deploy(), self.bundle.clone());
        let is_superseded = self.loader.as_ref().is_some_and(|loader| !loader.is_loading(deploy, &bundle));
        if !is_superseded && (!self.is_loading_detached || self.prepare_deploy(deploy, &bundle)) {
            // The bundle has loaded before. If it exceeds a limit this time, the next execution tries again.
            self.install_deploy(deploy, &bundle).ok();
        }
    }

    /// Returns the size of the JavaScript heap, in bytes.
    pub fn get_heap_bytes(&self) -> usize {
        self.application.as_ref().map_or(0, |application| application.context.budget().get_allocated_bytes())
    }
}

/// Returns the class and the method that `invocation` calls for a job, if it is a `visitObject` of the compiler's `jobs.ts`.
/// The third element is the deploy that the job's arguments were written for, which release 0.4.0 does not record.
fn find_visited_method(invocation: &Invocation) -> Option<(ClassId, String, Option<DeployNumber>)> {
    (invocation.method == VISIT_METHOD && invocation.target.class == compute_class_id(CURSOR_CLASS_NAME))
        .then_some(())?;
    let arguments = vatline_value::Value::decode(&invocation.arguments).ok()?;
    let [object, method, _, others @ ..] = arguments.as_array()? else { return None };
    let deploy = others.first().and_then(|deploy| deploy.as_u64()?.try_into().ok()).map(DeployNumber);
    Some((compute_class_id(object.as_str()?.split_once('(')?.0), method.as_str()?.to_owned(), deploy))
}

impl Engine for ScriptEngine {
    fn install_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> Result<(), Failure> {
        self.has_attempted_load = true;
        let application = match self.loader.take().filter(|loader| loader.is_loading(deploy, bundle)) {
            Some(loader) => loader.wait_for_application()?,
            None => load_application(deploy, bundle, self.load_cpu_time)?,
        };
        self.bundle = bundle.clone();
        if let Some(previous) = self.application.replace(application).filter(|_| self.is_loading_detached) {
            unload_application(previous);
        }
        Ok(())
    }

    fn prepare_deploy(&mut self, deploy: DeployNumber, bundle: &Bytes) -> bool {
        self.is_loading_detached = true;
        // The first load delays no execution.
        if self.has_attempted_load && self.loader.as_ref().is_none_or(|loader| !loader.is_loading(deploy, bundle)) {
            self.loader = Loader::start(deploy, bundle.clone(), self.load_cpu_time).ok();
        }
        self.loader.as_ref().is_none_or(Loader::is_finished)
    }

    fn prepare_candidate(&mut self, candidate: &Candidate) -> Result<bool, Failure> {
        if self.candidate.as_ref().is_some_and(|loaded| loaded.get_id() != candidate.id) {
            self.unload_candidate();
        }
        self.candidate
            .get_or_insert_with(|| {
                LoadedCandidate::new(candidate.clone(), self.is_loading_detached, self.load_cpu_time)
            })
            .poll_load()
    }

    fn unload_candidate(&mut self) {
        let application = self.candidate.take().and_then(LoadedCandidate::into_application);
        application.filter(|_| self.is_loading_detached).into_iter().for_each(unload_application);
    }

    fn is_own_reference(&self, row: &Row, reference: &Reference) -> bool {
        let header = row.get_column(HEADER_COLUMN).and_then(Header::decode);
        header.map(|header| header.revisions).unwrap_or_default().get_facet(reference).is_none()
    }

    fn classify_object(&self, row: &Row) -> Option<(ClassId, u32)> {
        let header = Header::decode(row.get_column(HEADER_COLUMN)?)?;
        Some((ClassId(header.class_id), header.generation.0))
    }

    fn get_class_name(&self, id: ClassId) -> Option<String> {
        self.application.as_ref()?.classes.iter().find(|class| class.id == id).map(|class| class.name.clone())
    }

    fn is_method_declared(&self, class: vatline_model::ClassId, method: &str) -> bool {
        let classes = self.application.iter().flat_map(|application| &application.bundle.classes);
        classes
            .filter(|candidate| candidate.id == class)
            .flat_map(|class| &class.methods)
            .any(|signature| signature.name == method)
    }

    fn is_field_declared(&self, column: &[u8]) -> bool {
        self.application
            .iter()
            .flat_map(|application| &application.classes)
            .any(|class| class.find_field(column).is_some())
    }

    fn get_deploy(&self) -> DeployNumber {
        self.application.as_ref().map_or(DeployNumber(0), |application| application.deploy)
    }

    fn check_message(&self, invocation: &Invocation, deploy: DeployNumber) -> Result<(), Failure> {
        let messages = self.application.as_ref().map(|application| &application.bundle.schema.messages);
        let misreading = messages.and_then(|messages| {
            messages.find_misreading(invocation.target.class, &invocation.method, deploy).or_else(|| {
                let (class, method, reserved_deploy) = find_visited_method(invocation)?;
                messages.find_misreading(class, &method, reserved_deploy.unwrap_or(deploy))
            })
        });
        misreading.map_or(Ok(()), |misreading| {
            let message = format!("deploy={deploy} sent this message, and a later one {misreading}; restore the method, and retry the message");
            Err(Failure::new(ErrorCode::InvalidArgument, message))
        })
    }

    fn report_dead_letter(&self, message: &mut Message, failure: &Failure) -> Option<Message> {
        self.application.as_ref()?.report_dead_letter(message, failure)
    }

    fn report_discard(&self, message: &Message) -> Option<Message> {
        self.application.as_ref()?.report_discard(message)
    }

    fn execute(&mut self, invocation: &Invocation, turn: &mut dyn Turn) -> Execution {
        let is_dry_run = invocation.kind == InvocationKind::DryRun;
        let application = if is_dry_run {
            self.candidate.as_ref().and_then(|candidate| candidate.find_application(invocation))
        } else {
            self.application.as_ref()
        };
        let Some(application) = application else {
            return Execution::DeployMissing(DeployNumber(self.get_deploy().0 + 1));
        };
        let start = self.busy_clock.start_execution();
        let settings =
            Settings { lane: self.lane, limits: &self.limits, has_console: self.console_sink.is_some() && !is_dry_run };
        let account = self.memory.as_ref().map(|memory| HeapAccount::new(memory, invocation));
        application.context.budget().heap_account.replace(account);
        let execution = Runner::new(application, settings, &self.tables, invocation, turn).run(start);
        let shortage = application.context.budget().heap_account.take().and_then(HeapAccount::into_shortage);
        let execution = shortage.map_or(execution, Execution::Failed);
        let console_lines = self.tables.take_console_lines();
        self.tables.clear();
        let mut retained_bytes = 0;
        match &application.snapshot {
            Some(snapshot) => snapshot.restore(),
            None => retained_bytes = application.context.collect_garbage(),
        }

        let is_complete =
            matches!(execution, Execution::Returned(_) | Execution::Failed(_) | Execution::MethodMissing(_));
        self.console_lines = if is_complete { console_lines } else { Vec::new() };
        if retained_bytes > application.initial_heap_bytes + MAX_RETAINED_HEAP_BYTES {
            match &mut self.candidate {
                Some(candidate) if is_dry_run => candidate.reload_application(),
                _ => self.reload_application(),
            }
        }
        self.busy_clock.end_execution(start);
        execution
    }

    fn take_console_lines(&mut self) -> Vec<ConsoleLine> {
        std::mem::take(&mut self.console_lines)
    }

    fn publish_console_lines(&mut self, lines: Vec<ConsoleLine>) {
        if let Some(sink) = &mut self.console_sink {
            lines.into_iter().for_each(sink);
        }
    }

    fn get_busy_time(&self) -> Duration {
        self.busy_clock.get_total_time()
    }
}
