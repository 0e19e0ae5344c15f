//! Orders migrations that call each other.
//!
//! A migration can call another outdated object, whose migration calls back. The inner one then sees an object that has
//! not finished migrating. That is harmless unless the outer one later changes a field that the inner one has used. In
//! that case both are undone, and the inner object is upgraded first. `shared_fields.rs` does the same for the fields of
//! other objects.
//!
//! Each reversal repeats the outer migration. After several, a **trial** runs it without these checks and is undone. The
//! objects that it has met are then upgraded first, as a backfill could have done.

use std::rc::Rc;

use vatline_model::{CellValue, ErrorCode, Reference, Row};

use super::{Progress, UpgradeState, UseKind};
use crate::{
    application::FieldName,
    execution::{Runner, Step, objects::Instance, scheduler::Frame, try_call::is_recoverable},
    layout,
    quickjs::{JsResult, Thrown},
};

/// The number of reversals before the first trial. Another one follows each doubling of that number.
const MIN_TRIAL_REVERSAL_COUNT: u32 = 8;

/// A field of an unfinished object that the migration of another object has used.
pub struct ObservedField {
    name: Rc<FieldName>,
    observer: Reference,
    /// The field's cell at the end of that migration. `None` until then.
    cell: Option<Option<CellValue>>,
}

impl Frame {
    /// Iterates over the upgrades in progress, the innermost first.
    pub fn iter_upgrades(&self) -> impl Iterator<Item = (&Instance, &UpgradeState)> {
        let frames = self.iter_stack().take_while(|frame| frame.is_within_upgrade);
        frames.filter_map(|frame| Some((&*frame.instance, frame.get_upgrade_state()?)))
    }

    pub fn find_upgrade(&self, instance: &Instance) -> Option<&UpgradeState> {
        self.iter_upgrades().find(|(other, _)| other.reference == instance.reference).map(|(_, state)| state)
    }
}

impl Runner<'_> {
    /// Upgrades `instance`, after each object whose migration would otherwise see it unfinished.
    pub(super) fn upgrade_in_order(&self, instance: &Rc<Instance>) -> Step<()> {
        let (mut waiting_instances, mut reversal_count) = (vec![instance.clone()], 0_u32);
        while let Some(next) = waiting_instances.last() {
            let take_observer = || {
                let is_new = |observer: &Reference| waiting_instances.iter().all(|other| other.reference != *observer);
                let observer = self.upgrades.early_observer.take().filter(is_new).ok_or(Thrown)?;
                self.take_failure(|code| code == ErrorCode::InvalidValue).map(|_| observer)
            };
            match self.run_undoable(|| self.run_upgrade(next), take_observer)? {
                Ok(()) => drop(waiting_instances.pop()),
                Err(observer) => {
                    reversal_count += 1;
                    if reversal_count >= MIN_TRIAL_REVERSAL_COUNT && reversal_count.is_power_of_two() {
                        self.upgrade_inner_objects(next)?;
                    } else {
                        waiting_instances.push(self.load_object(&observer)?);
                    }
                }
            }
        }
        Ok(())
    }

    /// Upgrades the objects that a trial of `outer` meets. One that fails stays outdated, for `outer` to meet again.
    #[cold]
    fn upgrade_inner_objects(&self, outer: &Rc<Instance>) -> Step<()> {
        let discard_failure = || {
            self.upgrades.early_observer.take();
            self.take_failure(|code| code == ErrorCode::InvalidValue || is_recoverable(code)).map(drop)
        };
        let run_trial = || -> Step<()> {
            self.run_upgrade(outer)?;
            Err(self.fail(ErrorCode::InvalidValue, "a trial is always undone").into())
        };
        self.upgrades.trial_objects.replace(Some(Vec::new()));
        let result = self.run_undoable(run_trial, discard_failure);
        let objects = self.upgrades.trial_objects.take().unwrap_or_default();
        let _ = result?;
        for object in objects.iter().filter(|object| object.object != outer.reference.object) {
            let _ = self.run_undoable(|| self.run_upgrade(&self.load_object(object)?), discard_failure)?;
        }
        Ok(())
    }

    fn is_in_trial(&self) -> bool {
        self.upgrades.trial_objects.borrow().is_some()
    }

    /// Must precede each access to the field `name` during [`Self::upgrade_in_order`].
    #[cold]
    pub(in crate::execution) fn observe_field(&self, instance: &Instance, name: &Rc<FieldName>) -> JsResult<()> {
        self.observe_use(instance, name, UseKind::Access)?;
        let frame = self.get_current_frame()?;
        let Some(((observer, _), state)) = frame.iter_upgrades().next().zip(frame.find_upgrade(instance)) else {
            return Ok(());
        };
        match &state.progress {
            Progress::Conversion(state) => state.record_use(&name.column),
            Progress::Legacy(state) => state.record_use(&name.column),
        }
        if observer.reference == instance.reference || self.is_in_trial() {
            return Ok(());
        }
        let field = ObservedField { name: name.clone(), observer: observer.reference, cell: None };
        let previous = state.observed_fields.borrow_mut().insert(name.column.clone(), field);
        previous.map_or(Ok(()), |previous| self.verify_observed_field(instance, &previous))
    }

    /// Attributes a use of the field `name` to the innermost upgrade.
    #[cold]
    pub(in crate::execution) fn observe_use(
        &self,
        instance: &Instance,
        name: &Rc<FieldName>,
        kind: UseKind,
    ) -> JsResult<()> {
        let frame = self.get_current_frame()?;
        let state = frame.iter_upgrades().next().filter(|_| !self.is_in_trial()).map(|(_, state)| state);
        state.map_or(Ok(()), |state| self.record_field_use(state, instance, name, kind))
    }

    /// Must accompany each enumeration of the fields of `instance`, whose stored cells are `row`.
    pub(in crate::execution) fn observe_enumeration(&self, instance: &Instance, row: &Row) {
        let frame = self.current_frame.borrow();
        if let Some(UpgradeState { progress: Progress::Conversion(state), .. }) =
            frame.as_ref().and_then(|frame| frame.find_upgrade(instance))
        {
            row.columns()
                .filter(|(column, _)| layout::is_field_column(column))
                .for_each(|(column, _)| state.record_use(column));
        }
    }

    /// Verifies the observed fields of `instance`, whose migration has ended, and saves those that it has observed.
    pub(super) fn finish_observations(&self, instance: &Instance, state: &UpgradeState) -> JsResult<()> {
        state.observed_fields.take().values().try_for_each(|field| self.verify_observed_field(instance, field))?;
        self.verify_final_fields(state)?;
        let frame = self.current_frame.borrow().clone();
        for (outer, outer_state) in frame.iter().flat_map(|frame| frame.iter_upgrades()) {
            let mut fields = outer_state.observed_fields.take();
            for field in fields.values_mut().filter(|field| field.cell.is_none()) {
                field.cell = Some(self.encode_touched_field(outer, field.name.atom.as_atom()));
            }
            outer_state.observed_fields.replace(fields);
            self.compare_upgrades((instance, state), (outer, outer_state))?;
        }
        Ok(())
    }

    /// Must precede a change of the `Counter` or the collection in the field `name`, whose cell does not show it.
    #[cold]
    pub(in crate::execution) fn check_observed_attachment(
        &self,
        instance: &Instance,
        name: &Rc<FieldName>,
        kind: UseKind,
    ) -> JsResult<()> {
        self.observe_use(instance, name, kind)?;
        let frame = self.get_current_frame()?;
        let own_upgrade = frame.iter_upgrades().next().filter(|(other, _)| other.reference == instance.reference);
        let field = own_upgrade.and_then(|(_, state)| state.observed_fields.borrow_mut().remove(&name.column));
        field.map_or(Ok(()), |field| Err(self.fail_on_early_use(instance, &field)))
    }

    fn verify_observed_field(&self, instance: &Instance, field: &ObservedField) -> JsResult<()> {
        match &field.cell {
            Some(cell) if *cell != self.encode_touched_field(instance, field.name.atom.as_atom()) => {
                Err(self.fail_on_early_use(instance, field))
            }
            _ => Ok(()),
        }
    }

    fn fail_on_early_use(&self, instance: &Instance, field: &ObservedField) -> Thrown {
        let cause = format!("uses {} before its migration has changed it", self.describe_field(instance, &field.name));
        self.reverse_order(field.observer, &cause, "change the fields before the call")
    }

    /// Fails in a way that makes [`Self::upgrade_in_order`] upgrade `inner` first, unless it has tried that.
    pub(super) fn reverse_order(&self, inner: Reference, cause: &str, remedy: &str) -> Thrown {
        self.upgrades.early_observer.set(Some(inner));
        let message = format!(
            "the migration of {} {cause}, and the reverse order fails too; in one of them, {remedy}, or make the call \
             with `send`",
            self.describe_reference(&inner)
        );
        self.fail(ErrorCode::InvalidValue, message)
    }
}
