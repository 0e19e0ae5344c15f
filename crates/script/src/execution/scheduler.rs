//! Runs operations and tracks the calls in progress.
//!
//! Every operation that may need a row is a task of the [`Frame`] that submitted it. A frame's tasks run strictly in
//! the order of their creation, and all promise jobs run between two tasks. A call runs to its end, with all calls that
//! it makes, before the next task of its caller starts. So the frames form a stack, and calls never interleave.
//!
//! If a task lacks a row, nothing runs until the row arrives. So the order of JavaScript does not depend on which rows
//! are local or cached. `prefetch.rs` requests the rows of the later tasks along with it.
//!
//! No promise passes between objects, so all pending jobs belong to the innermost frame. This is how the host knows the
//! current object.

use std::{cell::RefCell, rc::Rc};

use smallvec::SmallVec;
use vatline_model::{ErrorCode, Execution, InvocationKind, Reference};

use super::{
    Runner, Step, Stop,
    blocking::Blocking,
    collections::CollectionOperation,
    counters::Attachment,
    jobs::JobOperation,
    objects::{Instance, Placement},
    queue::{Resolver, Task, TaskQueue},
    unawaited::Origin,
    upgrades::UpgradeState,
};
use crate::{
    limits::{MAX_CALL_DEPTH, MAX_STORED_VALUE_BYTES},
    quickjs::{Atom, JsResult, OwnedAtom, Settlement, Snapshot, Thrown, Value},
};

pub type Arguments = SmallVec<[Value; 2]>;

pub enum Operation {
    Call { target: Reference, method: OwnedAtom, arguments: Arguments, is_tried: bool },
    Create { class_index: usize, arguments: Arguments, placement: Placement },
    Facet { target: Reference, methods: Vec<String> },
    Revoke { facet: Reference },
    GetStatus { target: Reference },
    CancelTimer { owner: Reference, id: vatline_model::FacetId },
    Collection { collection: Rc<Attachment>, operation: CollectionOperation },
    Job(JobOperation),
    Inspect { target: Reference },
    Upgrade { target: Reference },
    ReplaceReference { target: Reference, revokes_facets: bool },
}

impl Operation {
    pub fn is_call(&self) -> bool {
        matches!(self, Self::Call { .. } | Self::Create { .. } | Self::Job(JobOperation::Start { .. }))
    }
}

pub enum Purpose {
    Method(OwnedAtom),
    Constructor,
    /// The initializers of new fields, and `migrate`.
    Upgrade(Rc<UpgradeState>),
    IndexUpdate,
}

/// A call in progress.
pub struct Frame {
    pub instance: Rc<Instance>,
    purpose: Purpose,
    pub caller: Option<Rc<Frame>>,
    pub queue: RefCell<TaskQueue>,
    /// The promises that the call must await, some of which it has awaited since.
    pub unawaited_promises: RefCell<Vec<(Value, Origin)>>,
    pub blocking: Blocking,
    pub depth: u32,
    pub is_within_upgrade: bool,
    /// False if the frame cannot write, or if its results are discarded.
    pub is_checked_for_races: bool,
}

impl Frame {
    pub fn is_upgrade(&self) -> bool {
        self.get_upgrade_state().is_some()
    }

    pub fn get_upgrade_state(&self) -> Option<&UpgradeState> {
        if let Purpose::Upgrade(state) = &self.purpose { Some(state) } else { None }
    }

    /// Iterates over this frame and its callers.
    pub fn iter_stack(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |frame| frame.caller.as_deref())
    }
}

impl Runner<'_> {
    /// Queues `operation` for the current frame, and returns the promise of its result.
    pub(super) fn submit_operation(&self, operation: Operation) -> JsResult<Value> {
        let promise = self.context.new_promise()?;
        self.require_await(&promise, self.get_origin(&operation));
        self.queue_operation(operation, Resolver::Promise(promise.clone()))?;
        Ok(promise)
    }

    /// Queues an operation without a result.
    pub(super) fn post_operation(&self, operation: Operation) -> JsResult<()> {
        self.queue_operation(operation, Resolver::None)
    }

    pub(super) fn queue_operation(&self, operation: Operation, resolver: Resolver) -> JsResult<()> {
        let frame = self.get_current_frame()?;
        // A caller that continues can reach the contents of a field through a variable.
        if operation.is_call()
            && !matches!(resolver, Resolver::Variant { .. })
            && !self.context.is_result_awaited()
            && frame.instance.has_changeable_object()
        {
            self.races.start_overtaking(&frame);
        }
        let position = self.races.submit_operation(&frame, operation.is_call());
        frame.queue.borrow_mut().push(Task { operation, resolver, position });
        // A task's memory is reused once it has run, so only the largest number of queued tasks counts.
        match self.reusable_task_count.get().checked_sub(1) {
            Some(count) => self.reusable_task_count.set(count),
            None => self.charge_heap(size_of::<Task>())?,
        }
        Ok(())
    }

    /// Runs the first task of `frame`, which is the current one. Returns false if it has none.
    pub(super) fn run_next_task(&self, frame: &Frame) -> JsResult<bool> {
        let Some(task) = &mut frame.queue.borrow_mut().pop() else { return Ok(false) };
        self.reusable_task_count.update(|count| count + 1);
        let Task { operation, resolver, position } = task;
        self.races.enter_operation(frame, *position);
        let result = self.run_operation(operation);
        self.races.leave_operation(frame);
        match (result, resolver) {
            (Err(Stop::Thrown), _) => return Err(Thrown),
            (Ok(result), Resolver::Promise(promise)) => self.context.resolve_promise(promise, &result)?,
            (Ok(result), Resolver::Variant { position }) => frame.blocking.store_result(*position, result, false),
            (Ok(_), Resolver::Ticket) => self.require_await(&self.context.new_promise()?, self.get_origin(operation)),
            // A speculative execution continues with the tasks that do not depend on this one.
            (Err(Stop::NotFetched), _) | (Ok(_), Resolver::None) => {}
        }
        self.context.check_interrupt().map(|()| true)
    }

    /// Runs `operation` to its end. Only a speculative execution gets [`Stop::NotFetched`]; any other waits for rows.
    pub(super) fn run_operation(&self, operation: &mut Operation) -> Step<Value> {
        loop {
            match self.attempt_operation(operation) {
                Err(Stop::NotFetched) if self.is_speculative() => return Err(self.abandon_operation(operation)),
                Err(Stop::NotFetched) => self.wait_for_rows(operation)?,
                result => return result,
            }
        }
    }

    #[inline(never)]
    fn wait_for_rows(&self, blocked: &Operation) -> JsResult<()> {
        self.request_likely_rows(blocked)?;
        if !self.turn().wait_for_fetches() {
            return Err(self.end_early(Execution::Incomplete));
        }
        self.context.budget().check_clock();
        self.context.check_interrupt()
    }

    fn attempt_operation(&self, operation: &mut Operation) -> Step<Value> {
        match operation {
            Operation::Call { target, method, arguments, is_tried } => {
                let run_call = || self.run_call(target, method.as_atom(), arguments);
                if *is_tried { self.try_call(run_call) } else { run_call() }
            }
            Operation::GetStatus { target } => Ok(self.context.new_string(self.get_reference_status(target)?)?),
            Operation::Create { class_index, arguments, placement } => {
                self.create_object(*class_index, arguments, *placement)
            }
            Operation::Facet { target, methods } => self.create_facet(target, methods),
            Operation::CancelTimer { owner, id } => self.cancel_timer(owner, *id),
            Operation::Revoke { facet } => self.revoke_facet(facet),
            Operation::Collection { collection, operation } => self.run_collection_operation(collection, operation),
            Operation::Job(operation) => self.run_job_operation(operation),
            Operation::Upgrade { target } => self.upgrade_if_stored(target),
            Operation::ReplaceReference { target, revokes_facets } => {
                self.replace_target_reference(target, *revokes_facets)
            }
            Operation::Inspect { target } => {
                self.result.set(Some(self.inspect_object(target)?));
                Ok(self.context.new_undefined())
            }
        }
    }

    fn run_call(&self, target: &Reference, name: Atom, arguments: &[Value]) -> Step<Value> {
        let (instance, method) = self.resolve_call(target, name, arguments)?;
        let result = self.run_frame(instance.clone(), Purpose::Method(self.context.share_atom(name)), |frame| {
            // A variant could not be abandoned at a missing row, and its tickets could not run early.
            match method.blocking_variant.as_ref().filter(|_| !self.is_speculative()) {
                Some(variant) => self.run_variant(frame, variant, arguments),
                None => {
                    self.races.expect_awaited_call(&method.function);
                    method.function.call(&frame.instance.value, arguments)
                }
            }
        })?;
        self.update_indexes(&instance).map(|()| result)
    }

    /// Runs a frame to its end, and returns the value for its caller. `start` returns a value or a promise.
    pub(super) fn run_frame(
        &self,
        instance: Rc<Instance>,
        purpose: Purpose,
        start: impl FnOnce(&Frame) -> JsResult<Value>,
    ) -> Step<Value> {
        let frame = self.enter_frame(instance, purpose)?;
        // After an exception the frame remains the current one, for the stack trace.
        let completion = start(&frame)?;
        let result = match self.await_completion(&frame, &completion)? {
            Some(value) => Ok(self.finish_frame(&frame, &completion, &value)?),
            None if self.is_speculative() => Err(Stop::NotFetched),
            None => return Err(self.fail_without_result().into()),
        };
        self.current_frame.replace(frame.caller.clone());
        self.application.snapshot.iter().for_each(Snapshot::start_epoch);
        result
    }

    fn enter_frame(&self, instance: Rc<Instance>, purpose: Purpose) -> JsResult<Rc<Frame>> {
        let caller = self.current_frame.borrow().clone();
        let depth = caller.as_ref().map_or(0, |caller| caller.depth + 1);
        if depth > MAX_CALL_DEPTH {
            return Err(
                self.fail(ErrorCode::LimitExceeded, format!("calls nest beyond max_call_depth={MAX_CALL_DEPTH}"))
            );
        }
        let is_within_upgrade =
            matches!(purpose, Purpose::Upgrade(_)) || caller.as_ref().is_some_and(|caller| caller.is_within_upgrade);
        let frame = Rc::new(Frame {
            is_within_upgrade,
            is_checked_for_races: (is_within_upgrade || !self.is_query()) && !self.is_speculative(),
            instance,
            purpose,
            caller,
            queue: RefCell::default(),
            unawaited_promises: RefCell::default(),
            blocking: Blocking::default(),
            depth,
        });
        self.current_frame.replace(Some(frame.clone()));
        self.application.snapshot.iter().for_each(Snapshot::start_epoch);
        Ok(frame)
    }

    /// Runs jobs and tasks until `completion` settles. Returns `None` if nothing is left that could settle it.
    fn await_completion(&self, frame: &Frame, completion: &Value) -> JsResult<Option<Value>> {
        loop {
            self.context.run_jobs(|| false)?;
            match completion.get_settlement() {
                Settlement::Fulfilled(value) => return Ok(Some(value)),
                Settlement::Rejected(reason) => return Err(self.context.throw(reason)),
                Settlement::Pending if !self.run_next_task(frame)? => return Ok(None),
                Settlement::Pending => {}
            }
        }
    }

    fn finish_frame(&self, frame: &Frame, completion: &Value, value: &Value) -> JsResult<Value> {
        self.check_awaited(frame, completion)?;
        while self.run_next_task(frame)? {}
        self.check_races(frame)?;
        if frame.is_within_upgrade && self.is_query() {
            // The final flush would take these changes for writes of the query.
            self.flush_fields(&frame.instance)?;
        }
        let describe_result = || format!("the result of {}", self.describe_frame(frame));
        match (&frame.purpose, &frame.caller) {
            (Purpose::Method(_), Some(_)) => return self.copy_value(value, &describe_result),
            (Purpose::Constructor, _) => return self.new_reference(frame.instance.get_own_reference()),
            (Purpose::Method(_), None) => {
                let is_stored = self.invocation.kind == InvocationKind::Call;
                let max_bytes = if is_stored { MAX_STORED_VALUE_BYTES } else { vatline_value::MAX_VALUE_BYTES };
                self.result.set(Some(self.encode_value(value, max_bytes, &describe_result)?));
            }
            (Purpose::Upgrade(_) | Purpose::IndexUpdate, _) => {}
        }
        Ok(self.context.new_undefined())
    }

    /// Returns a name such as `Account.deposit`.
    pub(super) fn describe_frame(&self, frame: &Frame) -> String {
        let method = match &frame.purpose {
            Purpose::Method(name) => &self.describe_key(name.as_atom()),
            Purpose::Constructor => "constructor",
            Purpose::Upgrade(_) => "migrate",
            Purpose::IndexUpdate => "_updateIndexes",
        };
        format!("{}.{method}", self.get_class(&frame.instance).name)
    }
}
