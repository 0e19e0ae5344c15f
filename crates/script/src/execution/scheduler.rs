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
    /// Resolves the promise that the caller holds, if the operation returns one.
    pub resolve: Option<Value>,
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
    resolve: Cell<Option<Value>>,
    /// What the method returned, until the frame finishes.
    completion: RefCell<Option<Value>>,
    /// The number of promises that the host has yet to resolve for this frame.
    outstanding_count: Cell<u32>,
    depth: u32,
    pub is_within_upgrade: bool,
}

impl Frame {
    pub fn get_caller(&self) -> Option<&Self> {
        self.caller.as_deref()
    }
}

impl Runner<'_> {
    /// Queues `operation` for the current frame, and returns the promise of its result.
    pub(super) fn submit_operation(&self, operation: Operation) -> JsResult<Value> {
        let caller = self.get_current_frame()?;
        let (promise, resolve) = self.context.new_promise()?;
        caller.outstanding_count.set(caller.outstanding_count.get() + 1);
        self.push_task(Task { operation, caller: Some(caller), resolve: Some(resolve) })?;
        Ok(promise)
    }

    /// Queues an operation without a result.
    pub(super) fn post_operation(&self, operation: Operation) -> JsResult<()> {
        self.push_task(Task { operation, caller: Some(self.get_current_frame()?), resolve: None })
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
        loop {
            let task = self.tables.queue.borrow_mut().pop_front();
            match task {
                Some(task) => {
                    self.tables.probed_task_count.set(self.tables.probed_task_count.get().saturating_sub(1));
                    self.run_task(task)?;
                }
                None if self.finish_suspended_frames()? => {}
                None => return Ok(()),
            }
        }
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
        let Task { operation, caller, resolve } = task;
        let result = match operation {
            Operation::Call { target, method, arguments } => {
                let (instance, function) = self.resolve_call(target, method.as_atom(), arguments)?;
                let purpose = Purpose::Method(self.context.share_atom(method.as_atom()));
                let frame = self.enter_frame(instance, purpose, caller.take(), resolve.take())?;
                let completion = function.call(&frame.instance.value, arguments)?;
                return Ok(self.await_completion(frame, completion)?);
            }
            Operation::Create { class_index, arguments, placement } => {
                let Some(instance) = self.allocate_object(*class_index, *placement)? else {
                    self.return_undefined();
                    return Ok(());
                };
                let frame = self.enter_frame(instance.clone(), Purpose::Constructor, caller.take(), resolve.take())?;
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
        if let (Some(caller), Some(resolve)) = (caller.take(), resolve.take()) {
            self.resolve_promise(&caller, &resolve, result)?;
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
        resolve: Option<Value>,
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
            resolve: Cell::new(resolve),
            completion: RefCell::new(None),
            outstanding_count: Cell::new(0),
            depth,
        });
        self.current_frame.replace(Some(frame.clone()));
        Ok(frame)
    }

    /// Continues the current frame, whose method has returned `completion`: a value or a promise.
    pub(super) fn await_completion(&self, frame: Rc<Frame>, completion: Value) -> JsResult<()> {
        frame.completion.replace(Some(completion));
        self.advance_frame(frame.clone())?;
        if frame.completion.borrow().is_some() {
            self.tables.suspended_frames.borrow_mut().push(frame);
            self.charge_heap(0)?;
        }
        Ok(())
    }

    fn resolve_promise(&self, frame: &Rc<Frame>, resolve: &Value, result: Value) -> JsResult<()> {
        frame.outstanding_count.set(frame.outstanding_count.get() - 1);
        self.current_frame.replace(Some(frame.clone()));
        resolve.apply(&[result]).map(drop)
    }

    /// Runs the jobs of the current frame. If it finishes, passes its result to its caller, and continues with that.
    fn advance_frame(&self, mut frame: Rc<Frame>) -> JsResult<()> {
        loop {
            self.context.run_jobs()?;
            let settlement = frame.completion.borrow().as_ref().map_or(Settlement::Pending, Value::get_settlement);
            let value = match settlement {
                Settlement::Pending => return Ok(()),
                Settlement::Rejected(reason) => return Err(self.context.throw(reason)),
                Settlement::Fulfilled(value) => value,
            };
            frame.completion.take();
            let Some(result) = self.finish_frame(&frame, &value)? else { return Ok(()) };
            let (Some(caller), Some(resolve)) = (frame.caller.clone(), frame.resolve.take()) else { return Ok(()) };
            self.resolve_promise(&caller, &resolve, result)?;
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

    /// Finishes the frames whose promises were settled by the jobs of another call of the same object. Returns whether
    /// there was one.
    fn finish_suspended_frames(&self) -> JsResult<bool> {
        let is_settled = |frame: &&Rc<Frame>| {
            frame
                .completion
                .borrow()
                .as_ref()
                .is_some_and(|value| !matches!(value.get_settlement(), Settlement::Pending))
        };
        let frames: Vec<_> = self.tables.suspended_frames.borrow().iter().filter(is_settled).cloned().collect();
        for frame in &frames {
            self.current_frame.replace(Some(frame.clone()));
            self.advance_frame(frame.clone())?;
        }
        Ok(!frames.is_empty())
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
