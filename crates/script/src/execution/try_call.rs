//! `tryCall`: a call whose failure undoes only its own effects.
//!
//! The turn returns to a savepoint. What the runner holds outside the turn returns through an undo log. Libraries
//! return through the engine's own log of changed objects and variables.
//!
//! # Invariants
//! - Each change of a field, an attachment, an instance or the entry copies is preceded by [`Runner::record_undo`].
//! - The reads of an undone call remain, so its failure is validated like any other result.

use std::cell::{Cell, RefCell};

use vatline_model::{ErrorCode, Execution, Failure, SavepointEnd};

use super::{Runner, Step, Stop};
use crate::quickjs::{JsResult, Snapshot, Thrown, Value};

const IRREVERSIBLE_CHANGE_MESSAGE: &str = "a failed call has advanced an iterator, used a pending promise or resized a \
    buffer that a library retains, which cannot be undone: do that outside tryCall";

type Undo = Box<dyn FnOnce(&Runner) -> JsResult<()>>;

#[derive(Default)]
pub struct UndoLog {
    /// Empty outside `tryCall` and migrations.
    entries: RefCell<Vec<Undo>>,
    /// Identifies the innermost tried call, or is 0.
    scope: Cell<u32>,
    scope_count: Cell<u32>,
}

impl UndoLog {
    pub fn get_scope(&self) -> Option<u32> {
        Some(self.scope.get()).filter(|&scope| scope > 0)
    }
}

/// Returns false for exhausted limits, which concern the whole transaction, and for misuses of the object model.
pub(super) fn is_recoverable(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(code, ApplicationError | CounterOutOfBounds | InvalidArgument | MethodNotAllowed)
        || matches!(code, PermissionDenied | ReferenceRevoked | ObjectDestroyed)
}

impl Runner<'_> {
    /// Within a tried call, adds the action that `create_undo` returns to the undo log.
    #[inline]
    pub(super) fn record_undo<F: FnOnce(&Runner) -> JsResult<()> + 'static>(&self, create_undo: impl FnOnce() -> F) {
        if self.undo_log.get_scope().is_some() {
            self.context.budget().charge_heap(size_of::<Undo>() + size_of::<F>());
            self.undo_log.entries.borrow_mut().push(Box::new(create_undo()));
        }
    }

    /// Returns `{ ok: true, value }` with the result of `run_call`, or undoes it and returns `{ ok: false, error }`.
    #[inline(never)]
    pub(super) fn try_call(&self, run_call: impl FnOnce() -> Step<Value>) -> Step<Value> {
        let caller_depth = self.current_frame.borrow().as_ref().map(|caller| caller.depth);
        let result = self.run_undoable(run_call, || {
            let failure = self.take_failure(is_recoverable)?;
            // A race may have caused the failure, which the caller must then not act on.
            let failed_frame = self.current_frame.borrow().clone();
            let frames = failed_frame.iter().flat_map(|frame| frame.iter_stack());
            frames
                .take_while(|frame| Some(frame.depth) > caller_depth)
                .try_for_each(|frame| self.check_races(frame))?;
            Ok(failure)
        })?;
        let outcome = self.context.new_object()?;
        outcome.define_named("ok", self.context.new_boolean(result.is_ok()))?;
        match result {
            Ok(value) => outcome.define_named("value", value)?,
            Err(failure) => outcome.define_named("error", self.convert_failure(&failure)?)?,
        }
        Ok(outcome)
    }

    /// Returns the result of `run_call`. If that fails and `recover` succeeds, undoes it and returns the latter's result.
    pub(super) fn run_undoable<T, E>(
        &self,
        run_call: impl FnOnce() -> Step<T>,
        recover: impl FnOnce() -> JsResult<E>,
    ) -> Step<Result<T, E>> {
        let UndoLog { entries, scope, scope_count } = &self.undo_log;
        scope_count.update(|count| count + 1);
        let (outer_scope, entry_count) = (scope.replace(scope_count.get()), entries.borrow().len());
        let (caller, instance_count) = (self.current_frame.borrow().clone(), self.tables.instances.borrow().len());
        let caller_rejections = self.tables.rejections.take();
        let written_bytes = self.volume.written_bytes.get();
        self.turn().create_savepoint();
        let heap_scope = self.application.snapshot.as_ref().map(Snapshot::begin_undo_scope);

        let result = match run_call().and_then(|value| Ok(self.check_rejections().map(|()| value)?)) {
            Err(Stop::Thrown) => recover().map(Err).map_err(Stop::from),
            result => result.map(Ok),
        };

        let is_undone = matches!(result, Ok(Err(_)));
        self.turn().end_savepoint(if is_undone { SavepointEnd::RollBack } else { SavepointEnd::Release });
        self.tables.rejections.replace(caller_rejections);
        scope.set(outer_scope);
        if is_undone {
            let undone_entries = entries.borrow_mut().split_off(entry_count);
            undone_entries.into_iter().rev().try_for_each(|undo| undo(self))?;
            self.tables.undo_instances(instance_count);
            self.volume.written_bytes.set(written_bytes);
            caller.iter().for_each(|caller| self.races.discard_inner_frames(caller));
            self.current_frame.replace(caller);
            self.unconstructed.take();
        } else if outer_scope == 0 {
            entries.borrow_mut().clear();
        }
        if heap_scope.is_some_and(|scope| !self.races.run_unrecorded(|| scope.end(is_undone))) {
            return Err(self.fail(ErrorCode::InvalidValue, IRREVERSIBLE_CHANGE_MESSAGE).into());
        }
        result
    }

    /// Lets the execution continue after its failure, if that is recoverable.
    pub(super) fn take_failure(&self, is_recoverable: fn(ErrorCode) -> bool) -> JsResult<Failure> {
        self.record_exception();
        match self.early_end.take().map(|execution| *execution) {
            Some(Execution::Failed(failure)) if is_recoverable(failure.code) => {
                self.context.recover(self.context.budget().get_heap_headroom());
                Ok(failure)
            }
            early_end => {
                self.early_end.set(early_end.map(Box::new));
                Err(Thrown)
            }
        }
    }

    fn convert_failure(&self, failure: &Failure) -> JsResult<Value> {
        let error = self.context.new_object()?;
        error.define_named("code", self.context.new_string(failure.code.to_string())?)?;
        error.define_named("message", self.context.new_string(&failure.message)?)?;
        if let Some(thrown) = &failure.thrown {
            error.define_named("name", self.context.new_string(&thrown.name)?)?;
            thrown.data.iter().try_for_each(|data| error.define_named("data", self.decode_value(data)?))?;
        }
        Ok(error)
    }
}
