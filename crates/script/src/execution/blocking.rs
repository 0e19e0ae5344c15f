//! Runs the blocking variant of an async method, which the compiler generates beside it.
//!
//! Creating promises and suspending a function take a third of a call that awaits a few others. A variant does neither.
//! Where its original awaits, it calls the host, which runs the scheduler on top of the variant's stack frame, and
//! returns at the point where the original would have been resumed. So tasks and jobs run in the same order.
//!
//! # Invariants
//! - The calls that a variant waits for end before it is resumed, so variants nest as their frames do.
//! - An operation goes without a promise only if the compiler has shown that no code can obtain that promise.
//! - A variant never catches the failure of another call: that ends the execution first.

use std::cell::{Cell, RefCell};

use super::{
    Runner,
    host::NativeResult,
    queue::Resolver,
    scheduler::{Arguments, Frame, Operation},
};
use crate::quickjs::{JsResult, Kind, StrandEvent, Thrown, Value};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Absent,
    Running,
    Waiting {
        missing_count: usize,
    },
    /// The scheduler must return to the variant before it runs anything else.
    Resumable {
        is_rejected: bool,
    },
}

/// The variant of a frame.
#[derive(Default)]
pub struct Blocking {
    state: Cell<State>,
    /// What the variant waits for, by position.
    results: RefCell<Arguments>,
}

impl Blocking {
    fn is_resumable(&self) -> bool {
        matches!(self.state.get(), State::Resumable { .. })
    }

    /// A result that the variant does not wait for is dropped. Only code that bypassed the compiler can cause one.
    pub fn store_result(&self, position: usize, result: Value, is_rejected: bool) {
        let mut results = self.results.borrow_mut();
        let (State::Waiting { missing_count }, Some(slot)) = (self.state.get(), results.get_mut(position)) else {
            return;
        };
        *slot = result;
        self.state.set(match missing_count - 1 {
            0 => State::Resumable { is_rejected },
            missing_count => State::Waiting { missing_count },
        });
    }
}

impl Runner<'_> {
    /// Runs the method of `frame`, and meanwhile every task that precedes its end. Returns a value or a promise.
    pub(super) fn run_variant(&self, frame: &Frame, variant: &Value, arguments: &[Value]) -> JsResult<Value> {
        frame.blocking.state.set(State::Running);
        let result = variant.call(&frame.instance.value, arguments);
        self.context.check_interrupt()?;
        frame.blocking.state.set(State::Absent);
        match result {
            Ok(value) if !self.may_be_thenable(&value)? => Ok(value),
            Ok(value) => self.context.new_resolved_promise(&value),
            Err(Thrown) => self.context.new_rejected_promise(&self.context.take_exception().ok_or(Thrown)?),
        }
    }

    fn may_be_thenable(&self, value: &Value) -> JsResult<bool> {
        match value.get_kind() {
            Kind::Plain | Kind::Array => value.has_own(self.application.atoms.then.as_atom()),
            _ => Ok(value.is_object() && self.tables.get_reference(value).is_none()),
        }
    }

    /// Returns whether `value.map` is the built-in function, and returns an array that no other code has seen.
    pub(super) fn is_plain_array(&self, value: &Value) -> JsResult<bool> {
        let atoms = &self.application.atoms;
        Ok(value.get_kind() == Kind::Array
            && !value.has_own(atoms.map.as_atom())?
            && !value.has_own(atoms.constructor.as_atom())?)
    }

    /// `arguments` are a receiver, a function and the arguments of that function.
    fn forward_call(&self, arguments: &[Value]) -> JsResult<NativeResult> {
        let [receiver, function, arguments @ ..] = arguments else {
            return Err(self.context.throw_type_error("expected a receiver and a function"));
        };
        match self.application.find_async_native(function) {
            Some(native) => self.call_async_native(native.native, &native.data, receiver, arguments),
            None => function.call(receiver, arguments).map(NativeResult::Value),
        }
    }

    /// Implements `await receiver.function(...)`.
    pub(super) fn await_call(&self, arguments: &[Value]) -> JsResult<Value> {
        self.context.mark_awaiting_function();
        match self.forward_call(arguments)? {
            NativeResult::Value(value) | NativeResult::Settled(value, _) => self.await_value(&value),
            NativeResult::Operation(operation) => {
                self.queue_operation(operation, Resolver::Variant { position: 0 })?;
                Ok(self.wait_for_results(1)?.swap_remove(0))
            }
        }
    }

    /// Implements a call that is an element of the argument of `Promise.all`.
    pub(super) fn submit_call(&self, arguments: &[Value]) -> JsResult<Value> {
        let queue_ticket = |operation: Operation| {
            self.queue_operation(operation, Resolver::Ticket).map(|()| self.application.helpers.ticket.clone())
        };
        match self.forward_call(arguments)? {
            NativeResult::Operation(operation) => queue_ticket(operation),
            result => self.convert_result(result),
        }
    }

    /// Implements `await Promise.all(array)`. The tickets in `array` stand for the last tasks that have one.
    pub(super) fn await_all(&self, array: &Value) -> JsResult<Value> {
        let helpers = &self.application.helpers;
        self.check_value_count(array.get_length()? as usize)?;
        let mut elements = array.elements()?.collect::<JsResult<Arguments>>()?;
        let needs_promises = elements.is_empty() || !elements.iter().all(|element| element.is_same(&helpers.ticket));
        {
            let frame = self.get_current_frame()?;
            let mut queue = frame.queue.borrow_mut();
            let resolvers = queue.tasks.iter_mut().rev().map(|task| &mut task.resolver);
            let resolvers = resolvers.filter(|resolver| matches!(resolver, Resolver::Ticket));
            let tickets = elements.iter_mut().enumerate().rev().filter(|(_, element)| element.is_same(&helpers.ticket));
            for ((position, element), resolver) in tickets.zip(resolvers) {
                *resolver = if needs_promises {
                    *element = self.context.new_promise()?;
                    Resolver::Promise(element.clone())
                } else {
                    Resolver::Variant { position }
                };
            }
        }
        if needs_promises {
            return self.await_value(&helpers.join_promises.apply(&[self.context.new_array(elements)?])?);
        }
        self.context.new_array(self.wait_for_results(elements.len())?)
    }

    /// Implements `await value`.
    pub(super) fn await_value(&self, value: &Value) -> JsResult<Value> {
        if !value.is_object() && !self.context.has_pending_job() {
            // The job that resumes the original would be the next.
            return Ok(value.clone());
        }
        let depth = self.new_integer(self.get_current_frame()?.depth.into());
        let forward_settlement = &self.application.helpers.forward_settlement;
        self.races.expect_awaited_call(forward_settlement);
        forward_settlement.apply(&[value.clone(), depth])?;
        Ok(self.wait_for_results(1)?.swap_remove(0))
    }

    /// Passes a settlement to the variant at `depth`. A call that re-enters its object may have caused the settlement.
    pub(super) fn resume_variant(&self, depth: &Value, result: &Value, is_rejected: &Value) -> JsResult<()> {
        let has_depth = |frame: &&Frame| depth.get_kind() == Kind::Number(frame.depth.into());
        if let Some(frame) = self.get_current_frame()?.iter_stack().find(has_depth) {
            frame.blocking.store_result(0, result.clone(), is_rejected.get_kind() == Kind::Boolean(true));
        }
        Ok(())
    }

    fn wait_for_results(&self, result_count: usize) -> JsResult<Arguments> {
        let frame = self.get_current_frame()?;
        let Blocking { state, results } = &frame.blocking;
        if state.get() != State::Running {
            return Err(self.context.throw_type_error("only a running blocking variant can wait"));
        }
        state.set(State::Waiting { missing_count: result_count });
        (0..result_count).for_each(|_| results.borrow_mut().push(self.context.new_undefined()));
        // The call goes through JavaScript to mark where the stack traces of other calls end.
        if self.application.helpers.run_scheduler.apply(&[]).is_err() {
            self.record_exception();
            self.context.budget().interrupt();
            return Err(self.context.throw_uncatchable());
        }
        self.races.handle_strand_event(&frame, StrandEvent::ResumeApplication, 0);
        let mut results = results.take();
        match state.replace(State::Running) {
            State::Resumable { is_rejected: true } => Err(self.context.throw(results.swap_remove(0))),
            _ => Ok(results),
        }
    }

    /// Runs jobs and tasks until the variant can continue.
    pub(super) fn run_until_resumable(&self) -> JsResult<()> {
        let frame = self.get_current_frame()?;
        if !matches!(frame.blocking.state.get(), State::Waiting { .. }) {
            return Err(self.context.throw_type_error("no blocking variant is waiting"));
        }
        loop {
            self.context.run_jobs(|| frame.blocking.is_resumable())?;
            if frame.blocking.is_resumable() {
                return Ok(());
            }
            if !self.run_next_task(&frame)? {
                return Err(self.fail_without_result());
            }
        }
    }
}
