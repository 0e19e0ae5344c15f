//! One execution of one invocation.
//!
//! A [`Runner`] is the [`crate::quickjs::Host`] for the duration of the execution. Each submodule adds the methods of
//! one concern. JavaScript can re-enter the runner whenever it is called, so no `RefCell` is borrowed across a call.
//!
//! A failure is recorded in the runner, interrupts the context, and unwinds as `Err(Thrown)`. Promises are never
//! rejected by the host, so application code has no failure to catch.

mod blocking;
mod calls;
mod codec;
mod collections;
mod constants;
mod counters;
mod entry_copies;
mod facets;
mod fields;
mod guards;
mod host;
mod identity;
mod index_table;
mod indexes;
mod inspect;
mod jobs;
mod map_keys;
mod objects;
mod opaque;
mod pinned_reads;
mod prefetch;
mod queue;
mod queued_writes;
mod races;
mod revisions;
mod scheduler;
mod speculation;
mod tables;
mod thrown;
mod timers;
mod try_call;
mod unawaited;
mod upgrades;
mod volume;

use std::{
    cell::{Cell, RefCell, RefMut},
    collections::BTreeMap,
    fmt::Write,
    rc::Rc,
    time::Instant,
};

use bytes::Bytes;
use vatline_model::{
    CellValue, ENCODED_UNDEFINED, ErrorCode, Execution, Failure, Invocation, InvocationKind, Lane, NotFetched,
    ObjectId, RowAddress, Turn,
};

use self::{
    entry_copies::EntryCopies, objects::Instance, pinned_reads::WriteHistory, queued_writes::QueuedWrites,
    races::RaceDetector, scheduler::Frame, speculation::FieldSource, try_call::UndoLog, upgrades::Upgrades,
    volume::Volume,
};
pub use self::{tables::Tables, upgrades::ClassUpgrades};
use crate::{
    Limits,
    application::{Application, Class},
    quickjs::{Context, JsResult, Resource, Thrown, Value},
    random::Generator,
    stack_trace,
};

/// The approximate size of the bookkeeping for one cell, task or object, here and in the turn.
const ENTRY_OVERHEAD_BYTES: usize = 128;
/// The number of calls through references that a stack trace lists.
const MAX_TRACED_CALL_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub struct Settings<'a> {
    pub lane: Lane,
    pub limits: &'a Limits,
    pub has_console: bool,
}

pub struct Runner<'a> {
    application: &'a Application,
    context: &'a Context,
    settings: Settings<'a>,
    tables: &'a Tables,
    invocation: &'a Invocation,
    turn: RefCell<&'a mut dyn Turn>,
    /// The call on whose behalf JavaScript is running.
    current_frame: RefCell<Option<Rc<Frame>>>,
    /// The number of tasks that can be queued in memory that has been charged already.
    reusable_task_count: Cell<usize>,
    /// In a speculative execution: the execution that it runs ahead of.
    parent: Option<&'a dyn FieldSource>,
    /// The number of operations that this speculative execution has abandoned at a missing row.
    abandoned_count: Cell<usize>,
    entry_copies: RefCell<Option<Box<EntryCopies>>>,
    undo_log: UndoLog,
    queued_writes: QueuedWrites,
    write_history: WriteHistory,
    races: RaceDetector<'a>,
    /// The new object that the next call of `Persistent`'s constructor returns.
    unconstructed: Cell<Option<Rc<Instance>>>,
    /// Set when the invoked method returns.
    result: Cell<Option<Bytes>>,
    /// Set by the first failure.
    early_end: Cell<Option<Box<Execution>>>,
    upgrades: Upgrades,
    has_copied_stateful_constant: Cell<bool>,
    /// By the identity of a changed value, the object whose flushed fields have it.
    changed_value_owners: RefCell<BTreeMap<usize, ObjectId>>,
    volume: Volume,
    id_generator: Generator,
    /// One for each object, so that a speculation gets the numbers that the call will get.
    math_generators: RefCell<BTreeMap<ObjectId, Generator>>,
}

/// The reason why a task did not complete.
enum Stop {
    Thrown,
    /// The task has had no effect, and runs again after the fetch. A speculative execution abandons it instead.
    NotFetched,
}

impl From<Thrown> for Stop {
    fn from(_: Thrown) -> Self {
        Self::Thrown
    }
}

impl From<NotFetched> for Stop {
    fn from(_: NotFetched) -> Self {
        Self::NotFetched
    }
}

type Step<T> = Result<T, Stop>;

impl<'a> Runner<'a> {
    pub fn new(
        application: &'a Application,
        settings: Settings<'a>,
        tables: &'a Tables,
        invocation: &'a Invocation,
        turn: &'a mut dyn Turn,
    ) -> Self {
        Self {
            application,
            context: &application.context,
            settings,
            tables,
            invocation,
            turn: RefCell::new(turn),
            current_frame: RefCell::new(None),
            reusable_task_count: Cell::new(0),
            parent: None,
            undo_log: UndoLog::default(),
            queued_writes: QueuedWrites::default(),
            write_history: WriteHistory::default(),
            races: RaceDetector::new(&application.context, tables),
            entry_copies: RefCell::new(None),
            abandoned_count: Cell::new(0),
            unconstructed: Cell::new(None),
            result: Cell::new(None),
            early_end: Cell::new(None),
            upgrades: Upgrades::default(),
            has_copied_stateful_constant: Cell::new(false),
            changed_value_owners: RefCell::default(),
            volume: Volume::default(),
            id_generator: Generator::new(invocation.seed, 0),
            math_generators: RefCell::default(),
        }
    }

    pub fn run(self, start: Instant) -> Execution {
        self.context.set_access_reports(false);
        let execution = self.context.enter(&self, self.settings.limits, start, || match self.run_invocation() {
            Ok(result) => Execution::Returned(result),
            Err(Thrown) => self.describe_early_end(),
        });
        self.require_committed_upgrades(execution)
    }

    fn run_invocation(&self) -> JsResult<Bytes> {
        if self.application.has_bigints {
            self.context.budget().expect_bigints();
        }
        self.run_operation(&mut self.create_first_operation()?).map_err(|_| Thrown)?;
        self.check_rejections()?;
        self.check_entry_copies()?;
        self.flush_objects()?;
        self.check_stateful_constants()?;
        self.context.check_interrupt()?;
        Ok(self.result.take().unwrap_or_else(|| Bytes::from_static(ENCODED_UNDEFINED)))
    }

    fn check_rejections(&self) -> JsResult<()> {
        self.tables.take_unhandled_rejection().map_or(Ok(()), |reason| Err(self.context.throw(reason)))
    }

    /// Ends an execution in which nothing is left to run, although the method has not returned.
    #[cold]
    fn fail_without_result(&self) -> Thrown {
        self.check_rejections().err().unwrap_or_else(|| {
            self.fail(ErrorCode::ApplicationError, "the method awaits a promise that nothing can settle")
        })
    }

    /// Makes the pending exception the result of the execution, unless it has one already.
    fn record_exception(&self) {
        let exception = self.context.take_exception();
        if let Some(exception) = exception.as_ref().filter(|_| !self.context.budget().is_interrupted()) {
            let (bundle, format_value) = (&self.application.bundle, &self.application.helpers.format_value);
            let failure = stack_trace::describe_exception(bundle, exception, format_value)
                .and_then(|failure| self.add_thrown_error(failure, exception))
                .unwrap_or_else(|Thrown| {
                    Failure::new(ErrorCode::ApplicationError, "the method threw a value that cannot be printed")
                });
            self.end_early(match (failure.code, self.settings.lane) {
                (ErrorCode::LimitExceeded, Lane::Inline) => Execution::OverBudget,
                _ => Execution::Failed(self.add_call_trace(failure)),
            });
        }
    }

    fn describe_early_end(&self) -> Execution {
        self.context.set_access_reports(false);
        self.record_exception();
        match (self.early_end.take(), self.context.budget().get_exhausted(), self.settings.lane) {
            (Some(execution), _, _) => *execution,
            (None, Some(_), Lane::Inline) => Execution::OverBudget,
            (None, Some(resource), Lane::Background) => {
                let failure = Failure::new(ErrorCode::LimitExceeded, self.describe_limit(resource));
                Execution::Failed(self.add_call_trace(failure))
            }
            (None, None, _) => Execution::Failed(Failure::new(ErrorCode::ApplicationError, "the method was aborted")),
        }
    }

    fn describe_limit(&self, resource: Resource) -> String {
        let Limits { heap_bytes, block_bytes, stack_bytes, .. } = self.settings.limits;
        match resource {
            Resource::CpuTime => format!("CPU time exceeds cpu_time={:.1?}", self.context.budget().get_cpu_limit()),
            Resource::Heap => {
                format!("memory exceeds heap_bytes={heap_bytes}, or one allocation exceeds block_bytes={block_bytes}")
            }
            Resource::Stack => format!("the call stack exceeds stack_bytes={stack_bytes}"),
        }
    }

    /// Records the result of the execution, unless it has one already, and unwinds.
    #[cold]
    fn end_early(&self, execution: Execution) -> Thrown {
        if !self.context.budget().is_interrupted() {
            self.early_end.set(Some(Box::new(execution)));
            self.context.budget().interrupt();
        }
        Thrown
    }

    #[cold]
    fn fail(&self, code: ErrorCode, message: impl Into<String>) -> Thrown {
        self.end_early(Execution::Failed(self.create_failure(code, message.into())))
    }

    fn create_failure(&self, code: ErrorCode, message: String) -> Failure {
        let stack = self.context.new_error().and_then(|error| error.get_named("stack")?.to_text()).unwrap_or_default();
        let stack = stack_trace::map_stack_trace(&self.application.bundle, &stack);
        self.add_call_trace(Failure { code, message: stack_trace::sanitize_text(message), stack, thrown: None })
    }

    /// Appends the calls through references, which are not on the JavaScript stack.
    fn add_call_trace(&self, mut failure: Failure) -> Failure {
        let current_frame = self.current_frame.borrow();
        for frame in current_frame.iter().flat_map(|frame| frame.iter_stack()).take(MAX_TRACED_CALL_COUNT) {
            let _ = writeln!(failure.stack.get_or_insert_default(), "    in {}", self.describe_frame(frame));
        }
        failure
    }

    #[cold]
    fn fail_on_malformed(&self, what: &str) -> Thrown {
        self.fail(ErrorCode::InvalidValue, format!("{what} is malformed, or was written by a newer release"))
    }

    fn turn(&self) -> RefMut<'_, &'a mut dyn Turn> {
        self.turn.borrow_mut()
    }

    fn get_class(&self, instance: &Instance) -> &'a Class {
        &self.application.classes[instance.class_index]
    }

    #[inline]
    fn get_current_frame(&self) -> JsResult<Rc<Frame>> {
        self.current_frame.borrow().clone().ok_or_else(|| self.context.throw_type_error("no method is running"))
    }

    fn is_speculative(&self) -> bool {
        self.parent.is_some()
    }

    fn is_query(&self) -> bool {
        matches!(self.invocation.kind, InvocationKind::Query | InvocationKind::Inspect)
    }

    fn is_within_upgrade(&self) -> bool {
        self.current_frame.borrow().as_ref().is_some_and(|frame| frame.is_within_upgrade)
    }

    /// Fails in a query, except during a migration, whose writes the turn keeps in memory.
    fn require_writable(&self, describe_write: impl FnOnce() -> String) -> JsResult<()> {
        if self.is_query() && !self.is_within_upgrade() {
            return Err(self.fail(ErrorCode::ReadOnly, format!("a query cannot {}", describe_write())));
        }
        Ok(())
    }

    #[inline]
    fn charge_heap(&self, byte_count: usize) -> JsResult<()> {
        self.context.budget().charge_heap(byte_count + ENTRY_OVERHEAD_BYTES);
        self.context.check_interrupt()
    }

    fn write_cell(&self, row: &RowAddress, column: &[u8], value: Option<CellValue>) -> JsResult<()> {
        self.charge_write(row.key.len() + column.len() + value.as_ref().map_or(0, |value| value.len()))?;
        self.turn().write_cell(row, column, value);
        Ok(())
    }

    fn purge_rows(&self, prefix: &RowAddress) {
        if !self.omit_write() {
            self.turn().purge_rows(prefix);
        }
    }

    fn new_integer(&self, integer: i64) -> Value {
        self.context.new_number(integer as f64)
    }
}
