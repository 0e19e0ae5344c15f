//! Finds the rows that queued calls will need, by executing them speculatively while an earlier operation lacks a row.
//!
//! Calls run one after another. Without speculation, 40 calls that each read a map entry would take 40 fetch rounds.
//!
//! # Invariants
//! - A speculation has a [`Runner`] and objects of its own, and shares no mutable JavaScript value with its parent.
//! - Its reads, writes, messages, console output and failures are discarded. Only its requests for rows remain.
//! - It never waits. An operation that lacks a row is abandoned, with the code that awaits it.

use std::time::Instant;

use vatline_model::{CellValue, Lane, SavepointEnd};

use super::{
    Runner, Settings, Stop,
    objects::Instance,
    prefetch::MAX_ROUND_ROW_COUNT,
    scheduler::{Frame, Operation},
};
use crate::{
    layout::{self, HEADER_COLUMN},
    quickjs::{Atom, JsResult, Thrown},
};

/// The fields of an execution, which reach the turn only at its end.
pub trait FieldSource {
    /// Returns the cell that the field `key` would be written as, or `None` if the turn's cell is to be used.
    fn encode_current_field(&self, object: &Instance, key: Atom) -> Option<CellValue>;
}

impl FieldSource for Runner<'_> {
    fn encode_current_field(&self, object: &Instance, key: Atom) -> Option<CellValue> {
        let value = self.tables.find_instance(&object.reference)?.get_changeable_value(key)?;
        match self.tables.get_attachment(&value) {
            Some(attachment) => Some(attachment.descriptor.encode()),
            None => self.encode_if_valid(&value),
        }
    }
}

impl Runner<'_> {
    /// Executes the queued calls of `current_frame` and of its callers, in the order in which they will run.
    pub(super) fn speculate_calls(&self, current_frame: &Frame) -> JsResult<()> {
        let budget = self.context.budget();
        // A call can diverge on state that lacks the effects of an abandoned one, so all speculations share one limit.
        if !self.has_startable_call(current_frame) || budget.get_credited_time() > budget.get_cpu_limit() / 2 {
            return Ok(());
        }
        // In this lane the execution continues afterwards, and would see what the speculation did to a library.
        if self.application.snapshot.is_some() && self.settings.lane == Lane::Background {
            return Ok(());
        }
        self.context.check_interrupt()?;
        let (start, headroom) = (Instant::now(), budget.get_heap_headroom());
        let mut turn = self.turn();
        turn.create_savepoint();
        {
            let tables = self.tables.create_sibling();
            let settings = Settings { has_console: false, ..self.settings };
            let speculation = Runner {
                parent: Some(self),
                id_generator: self.id_generator.clone(),
                math_generators: self.math_generators.clone(),
                ..Runner::new(self.application, settings, &tables, self.invocation, &mut **turn)
            };
            self.context.with_other_host(&speculation, || speculation.run_queued_calls(self, current_frame));
            speculation.prefetch_references(None);
        }
        turn.end_savepoint(SavepointEnd::Forget);
        self.context.recover(headroom);
        budget.credit_time(start.elapsed());
        Ok(())
    }

    /// Returns whether the target of a queued call is fetched. Otherwise a speculation would find nothing.
    fn has_startable_call(&self, current_frame: &Frame) -> bool {
        let is_startable = |operation: &Operation| {
            matches!(operation, Operation::Call { target, .. }
                if self.turn().read_cell(&layout::get_object_row(target), HEADER_COLUMN).is_ok())
        };
        current_frame.iter_stack().any(|frame| {
            let queue = frame.queue.borrow();
            queue.tasks.range(queue.get_unspeculated_indexes()).any(|task| is_startable(&task.operation))
        })
    }

    fn run_queued_calls(&self, parent: &Runner, current_frame: &Frame) {
        let budget = self.context.budget();
        for frame in current_frame.iter_stack() {
            let first_abandoned_count = self.abandoned_count.get();
            let mut queue = frame.queue.borrow_mut();
            for index in queue.get_unspeculated_indexes() {
                let headroom = budget.get_heap_headroom();
                if self.run_call_copy(parent, &queue.tasks[index].operation).is_err() {
                    if budget.get_exhausted().is_some() {
                        return self.context.recover(headroom);
                    }
                    self.context.recover(headroom);
                    self.current_frame.take();
                }
                match self.abandoned_count.get() {
                    MAX_ROUND_ROW_COUNT.. => return,
                    count if count == first_abandoned_count => queue.mark_speculated(index),
                    _ => {}
                }
            }
        }
    }

    /// Runs `operation` of `parent`, if it is a call, on copies of its arguments.
    fn run_call_copy(&self, parent: &Runner, operation: &Operation) -> JsResult<()> {
        let Operation::Call { target, method, arguments, .. } = operation else { return Ok(()) };
        let copy_argument = |argument| self.decode_value(&parent.encode_if_valid(argument).ok_or(Thrown)?);
        let arguments = arguments.iter().map(copy_argument).collect::<JsResult<_>>()?;
        let method = self.context.share_atom(method.as_atom());
        match self.run_operation(&mut Operation::Call { target: *target, method, arguments, is_tried: false }) {
            Err(Stop::Thrown) => Err(Thrown),
            Ok(_) | Err(Stop::NotFetched) => self.context.check_interrupt(),
        }
    }

    /// Gives up on an operation that lacks a row.
    pub(super) fn abandon_operation(&self, operation: &Operation) -> Stop {
        let _ = self.probe_operation(operation);
        self.abandoned_count.update(|count| count + 1);
        Stop::NotFetched
    }
}
