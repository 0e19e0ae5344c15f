//! Runs tasks and tracks the calls in progress.
//!
//! Every operation that may need a row is a [`Task`]. Tasks run strictly in the order of their creation, and all
//! promise jobs run between two tasks. If the first task lacks a row, the rows of the others are requested with it,
//! and nothing runs until they arrive. So the order of JavaScript does not depend on which rows are local or cached.
//!
//! No promise passes between objects. The jobs that follow the start of a method, or the resolution of a promise that
//! it awaits, therefore belong to that method's [`Frame`]. This is how the host knows the current object.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use smallvec::SmallVec;
use vatline_model::{ErrorCode, Execution, InvocationKind, Reference};

use super::{
    Runner, Step, Stop,
    collections::CollectionOperation,
    counters::Attachment,
    objects::{Instance, Placement},
};
use crate::{
    limits::{MAX_CALL_DEPTH, MAX_STORED_VALUE_BYTES},
    quickjs::{JsResult, OwnedAtom, Settlement, Thrown, Value},
};

pub type Arguments = SmallVec<[Value; 2]>;

pub enum Operation {
    Call { target: Reference, method: OwnedAtom, arguments: Arguments },
    Create { class_index: usize, arguments: Arguments, placement: Placement },
    Facet { target: Reference, methods: Vec<String> },
    Revoke { facet: Reference },
    Collection { collection: Rc<Attachment>, operation: CollectionOperation },
    Inspect { target: Reference },
}

pub struct Task {
    pub operation: Operation,
    /// `None` for the invocation itself.
    pub caller: Option<Rc<Frame>>,
    /// `None` if the operation has no result, or no caller.
    pub resolver: Option<Resolver>,
}

/// Where the result of an operation goes.
pub enum Resolver {
    /// The function that resolves the promise that the caller holds.
    Promise(Value),
    /// The blocking variant waits for it, as one of several results.
    Variant { position: usize },
    /// The blocking variant is about to wait for it, or has left it behind after an exception.
    Ticket,
}

impl Resolver {
    pub fn is_ticket(&self) -> bool {
        matches!(self, Self::Ticket)
    }
}

pub enum Purpose {
    Method(OwnedAtom),
    Constructor,
    /// The initializers of new fields, and `migrate`.
    Upgrade,
}

/// A call in progress.
pub struct Frame {
    pub instance: Rc<Instance>,
    purpose: Purpose,
    caller: Option<Rc<Frame>>,
    resolver: Cell<Option<Resolver>>,
    /// What the method returned, until the frame finishes.
    completion: RefCell<Option<Value>>,
    /// The number of results that the host has yet to pass to this frame.
    outstanding_count: Cell<u32>,
    depth: u32,
    pub is_within_upgrade: bool,
}

impl Frame {
    pub fn get_caller(&self) -> Option<&Self> {
        self.caller.as_deref()
    }

    pub fn set_completion(&self, completion: Value) {
        self.completion.replace(Some(completion));
    }
}

impl Runner<'_> {
    /// Queues `operation` for the current frame, and returns the promise of its result.
    pub(super) fn submit_operation(&self, operation: Operation) -> JsResult<Value> {
        let (promise, resolve) = self.context.new_promise()?;
        self.queue_operation(operation, Resolver::Promise(resolve)).map(|()| promise)
    }

    pub(super) fn queue_operation(&self, operation: Operation, resolver: Resolver) -> JsResult<()> {
        let caller = self.get_current_frame()?;
        caller.outstanding_count.set(caller.outstanding_count.get() + 1);
        self.push_task(Task { operation, caller: Some(caller), resolver: Some(resolver) })
    }

    /// Queues an operation without a result.
    pub(super) fn post_operation(&self, operation: Operation) -> JsResult<()> {
        self.push_task(Task { operation, caller: Some(self.get_current_frame()?), resolver: None })
    }

    fn push_task(&self, task: Task) -> JsResult<()> {
        let mut queue = self.tables.queue.borrow_mut();
        // A task's memory is reused once it has run, so only the growth of the queue counts.
        let old_capacity = queue.capacity();
        queue.push_back(task);
        if queue.capacity() > old_capacity {
            self.charge_heap((queue.capacity() - old_capacity) * size_of::<Task>())?;
        }
        Ok(())
    }

    pub(super) fn run_tasks(&self, first_task: Task) -> JsResult<()> {
        self.run_task(first_task)?;
        while self.run_next_step()? {}
        Ok(())
    }

    /// Finishes a frame or runs a task. Returns false if there is none.
    pub(super) fn run_next_step(&self) -> JsResult<bool> {
        let frame = self.tables.settled_frames.borrow_mut().pop_front();
        if let Some(frame) = frame {
            self.current_frame.replace(Some(frame.clone()));
            return self.advance_frame(frame).map(|()| true);
        }
        let task = self.tables.queue.borrow_mut().pop_front();
        let Some(task) = task else { return Ok(self.collect_settled_frames()) };
        self.tables.probed_task_count.set(self.tables.probed_task_count.get().saturating_sub(1));
        self.run_task(task).map(|()| true)
    }

    fn run_task(&self, mut task: Task) -> JsResult<()> {
        loop {
            self.current_frame.replace(task.caller.clone());
            match self.attempt_task(&mut task) {
                Ok(()) => return self.context.check_interrupt(),
                Err(Stop::Thrown) => return Err(Thrown),
                Err(Stop::Upgrade(instance)) => {
                    let caller = task.caller.clone();
                    self.tables.parked_tasks.borrow_mut().entry(instance.index).or_default().push(task);
                    return self.start_upgrade(instance, caller);
                }
                Err(Stop::NotFetched) => {
                    self.request_likely_rows(&task);
                    if !self.turn().wait_for_fetches() {
                        return Err(self.end_early(Execution::Incomplete));
                    }
                    self.context.budget().check_clock();
                    self.context.check_interrupt()?;
                }
            }
        }
    }

    fn attempt_task(&self, task: &mut Task) -> Step<()> {
        let Task { operation, caller, resolver } = task;
        let result = match operation {
            Operation::Call { target, method, arguments } => {
                let purpose = Purpose::Method(self.context.share_atom(method.as_atom()));
                let (instance, method) = self.resolve_call(target, method.as_atom(), arguments)?;
                let frame = self.enter_frame(instance, purpose, caller.take(), resolver.take())?;
                if let Some(variant) = method.blocking_variant.as_ref().filter(|_| self.blocking.is_available()) {
                    return Ok(self.run_variant(frame, variant, arguments)?);
                }
                let completion = method.function.call(&frame.instance.value, arguments)?;
                return Ok(self.await_completion(frame, completion)?);
            }
            Operation::Create { class_index, arguments, placement } => {
                let Some(instance) = self.allocate_object(*class_index, *placement)? else {
                    self.return_undefined();
                    return Ok(());
                };
                let frame = self.enter_frame(instance.clone(), Purpose::Constructor, caller.take(), resolver.take())?;
                self.construct_object(instance, arguments)?;
                return Ok(self.await_completion(frame, self.context.new_undefined())?);
            }
            Operation::Facet { target, methods } => self.create_facet(target, methods)?,
            Operation::Revoke { facet } => self.revoke_facet(facet)?,
            Operation::Collection { collection, operation } => self.run_collection_operation(collection, operation)?,
            Operation::Inspect { target } => {
                self.result.set(Some(self.inspect_object(target)?));
                return Ok(());
            }
        };
        if let (Some(caller), Some(resolver)) = (caller.take(), resolver.take()) {
            self.pass_result(&caller, resolver, result)?;
            self.advance_frame(caller)?;
        }
        Ok(())
    }

    /// Creates a frame and makes it the current one.
    pub(super) fn enter_frame(
        &self,
        instance: Rc<Instance>,
        purpose: Purpose,
        caller: Option<Rc<Frame>>,
        resolver: Option<Resolver>,
    ) -> JsResult<Rc<Frame>> {
        let depth = caller.as_ref().map_or(0, |caller| caller.depth + 1);
        if depth > MAX_CALL_DEPTH {
            return Err(
                self.fail(ErrorCode::LimitExceeded, format!("calls nest beyond max_call_depth={MAX_CALL_DEPTH}"))
            );
        }
        let frame = Rc::new(Frame {
            is_within_upgrade: matches!(purpose, Purpose::Upgrade)
                || caller.as_ref().is_some_and(|caller| caller.is_within_upgrade),
            instance,
            purpose,
            caller,
            resolver: Cell::new(resolver),
            completion: RefCell::new(None),
            outstanding_count: Cell::new(0),
            depth,
        });
        self.current_frame.replace(Some(frame.clone()));
        Ok(frame)
    }

    /// Continues the current frame, whose method has returned `completion`: a value or a promise.
    pub(super) fn await_completion(&self, frame: Rc<Frame>, completion: Value) -> JsResult<()> {
        frame.set_completion(completion);
        self.advance_frame(frame.clone())?;
        let is_pending = frame.completion.borrow().is_some();
        if is_pending { self.suspend_frame(frame) } else { Ok(()) }
    }

    pub(super) fn suspend_frame(&self, frame: Rc<Frame>) -> JsResult<()> {
        self.tables.suspended_frames.borrow_mut().push(frame);
        self.charge_heap(0)
    }

    fn pass_result(&self, frame: &Rc<Frame>, resolver: Resolver, result: Value) -> JsResult<()> {
        frame.outstanding_count.set(frame.outstanding_count.get() - 1);
        self.current_frame.replace(Some(frame.clone()));
        match resolver {
            Resolver::Promise(resolve) => drop(resolve.apply(&[result])?),
            Resolver::Variant { position } => self.blocking.store_result(position, result, false),
            Resolver::Ticket => {}
        }
        Ok(())
    }

    /// Runs the jobs of the current frame. If it finishes, passes its result to its caller, and continues with that.
    /// It returns early to resume the blocking variant, which calls it again when it waits or ends.
    pub(super) fn advance_frame(&self, mut frame: Rc<Frame>) -> JsResult<()> {
        loop {
            self.context.run_jobs(|| self.blocking.is_resumable())?;
            if self.blocking.is_resumable() {
                return Ok(());
            }
            let settlement = frame.completion.borrow().as_ref().map_or(Settlement::Pending, Value::get_settlement);
            let value = match settlement {
                Settlement::Pending => return Ok(()),
                Settlement::Rejected(reason) => return Err(self.context.throw(reason)),
                Settlement::Fulfilled(value) => value,
            };
            frame.completion.take();
            let Some(result) = self.finish_frame(&frame, &value)? else { return Ok(()) };
            let (Some(caller), Some(resolver)) = (frame.caller.clone(), frame.resolver.take()) else { return Ok(()) };
            self.pass_result(&caller, resolver, result)?;
            frame = caller;
        }
    }

    /// Returns the value for the caller, if a caller awaits one.
    fn finish_frame(&self, frame: &Frame, value: &Value) -> JsResult<Option<Value>> {
        let outstanding_count = frame.outstanding_count.get();
        if outstanding_count > 0 {
            let method = self.describe_frame(frame);
            let message = format!("{method} returned with outstanding_count={outstanding_count}: await every call");
            return Err(self.fail(ErrorCode::UnawaitedCall, message));
        }
        if frame.is_within_upgrade && self.is_query() {
            // The final flush would take these changes for writes of the query.
            self.flush_fields(&frame.instance)?;
        }
        let describe_result = || format!("the result of {}", self.describe_frame(frame));
        match (&frame.purpose, &frame.caller) {
            (Purpose::Method(_), Some(_)) => return self.copy_value(value, &describe_result).map(Some),
            (Purpose::Constructor, Some(_)) => return self.new_reference(frame.instance.reference).map(Some),
            (Purpose::Method(_), None) => {
                let is_stored = self.invocation.kind == InvocationKind::Call;
                let max_bytes = if is_stored { MAX_STORED_VALUE_BYTES } else { vatline_value::MAX_VALUE_BYTES };
                self.result.set(Some(self.encode_value(value, max_bytes, &describe_result)?));
            }
            (Purpose::Constructor, None) => self.return_undefined(),
            (Purpose::Upgrade, _) => {
                frame.instance.finish_upgrade();
                let parked_tasks = self.tables.parked_tasks.borrow_mut().remove(&frame.instance.index);
                for task in parked_tasks.into_iter().flatten().rev() {
                    self.tables.queue.borrow_mut().push_front(task);
                    self.tables.probed_task_count.set(self.tables.probed_task_count.get() + 1);
                }
            }
        }
        Ok(None)
    }

    /// Queues the frames whose promises were settled by the jobs of another call of the same object. Returns whether
    /// there is one.
    fn collect_settled_frames(&self) -> bool {
        let is_settled = |frame: &&Rc<Frame>| {
            frame
                .completion
                .borrow()
                .as_ref()
                .is_some_and(|value| !matches!(value.get_settlement(), Settlement::Pending))
        };
        let mut settled_frames = self.tables.settled_frames.borrow_mut();
        settled_frames.extend(self.tables.suspended_frames.borrow().iter().filter(is_settled).cloned());
        !settled_frames.is_empty()
    }

    /// Returns a name such as `Account.deposit`.
    pub(super) fn describe_frame(&self, frame: &Frame) -> String {
        let method = match &frame.purpose {
            Purpose::Method(name) => &self.describe_key(name.as_atom()),
            Purpose::Constructor => "constructor",
            Purpose::Upgrade => "migrate",
        };
        format!("{}.{method}", self.get_class(&frame.instance).name)
    }
}
