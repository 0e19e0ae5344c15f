//! Upgrades an object of a source generation, in a transaction that a backfill or an access starts for it.

mod access;
mod conversion;
mod dry_run;
mod hidden_fields;
mod legacy;
mod migration_order;
mod plan;
mod shared_fields;
mod stored_types;
mod undeclared_values;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use vatline_model::{ErrorCode, InvocationKind, Key, Reference};

use self::{
    access::RequiredUpgrades,
    conversion::{ConversionState, Converter},
    dry_run::DryRun,
    legacy::LegacyState,
    migration_order::ObservedField,
    plan::{Procedure, UpgradePlan},
    shared_fields::SharedFields,
};
pub use self::{plan::ClassUpgrades, shared_fields::UseKind};
use super::{Runner, Step, objects::Instance, scheduler::Purpose};
use crate::{
    layout::{self, HEADER_COLUMN},
    quickjs::{JsResult, Value},
};

/// What the upgrades of one execution share.
#[derive(Default)]
pub struct Upgrades {
    required: RequiredUpgrades,
    /// See [`Runner::omit_write`].
    has_omitted_write: Cell<bool>,
    /// The values that upgrades have flushed, whose identities [`Runner::changed_value_owners`] may have.
    flushed_values: RefCell<Vec<Value>>,
    /// The object whose migration has used a field too early; see `migration_order.rs`.
    early_observer: Cell<Option<Reference>>,
    /// The objects that a trial has upgraded, in the order of completion, or `None` outside one; see `migration_order.rs`.
    trial_objects: RefCell<Option<Vec<Reference>>>,
    /// The keys of the entries that migrations have written, in the classes that gain a property.
    written_entries: RefCell<BTreeSet<Key>>,
    legacy_marks: legacy::Marks,
}

/// The upgrade of one object, while it is in progress.
pub struct UpgradeState {
    /// By column.
    observed_fields: RefCell<BTreeMap<Key, ObservedField>>,
    shared_fields: SharedFields,
    progress: Progress,
}

enum Progress {
    Conversion(Rc<ConversionState>),
    Legacy(Rc<LegacyState>),
}

impl<'a> Runner<'a> {
    #[inline]
    fn is_current(&self, instance: &Instance) -> bool {
        self.get_class(instance).upgrades.is_current(&instance.header.get())
    }

    /// Upgrades an outdated object, unless that has begun already: a migration can cause calls of its own object.
    /// Returns whether the upgrade ran.
    fn upgrade_object(&self, instance: &Rc<Instance>) -> Step<bool> {
        match self.plan_upgrade(instance)? {
            Some(plan) if plan.has_migration() && !self.is_within_upgrade() => self.upgrade_in_order(instance)?,
            Some(_) => self.run_upgrade(instance)?,
            None => return Ok(false),
        }
        Ok(true)
    }

    fn plan_upgrade(&self, instance: &Instance) -> JsResult<Option<UpgradePlan<'a>>> {
        let class = self.get_class(instance);
        let plan = class.upgrades.plan_upgrade(&class.name, &instance.header.get());
        plan.map_err(|message| self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message))
    }

    /// Upgrades `instance`, unless another object's migration has done that.
    fn run_upgrade(&self, instance: &Rc<Instance>) -> Step<()> {
        let Some(UpgradePlan { header, procedure }) = self.plan_upgrade(instance)? else { return Ok(()) };
        let stored = instance.header.get();
        let is_moving = stored.generation != header.generation;
        if is_moving {
            self.add_to_class_count(instance, -1);
        }
        self.save_life_cycle(instance);
        instance.header.set(header);
        if is_moving {
            self.add_to_class_count(instance, 1);
        }
        self.write_cell(&instance.row, HEADER_COLUMN, Some(header.encode()))?;
        match procedure {
            Procedure::Conversion(conversion, steps) => {
                self.end_memberships(instance, &conversion.removed_fields)?;
                Converter::new(self, instance, conversion).convert_object(&steps)?;
                self.update_indexes_without_fields(instance, &conversion.removed_fields)?;
            }
            Procedure::Legacy(upgrade) => {
                self.as_legacy().run_upgrade(instance, &stored, &upgrade)?;
                self.update_indexes(instance)?;
            }
        }
        // A method that follows in this execution must see the stored values, as it does after a separate upgrade.
        if !instance.is_destroyed.get() {
            self.release_entry_copies(instance)?;
            self.flush_fields(instance)?;
            self.upgrades.flushed_values.borrow_mut().extend(instance.take_flushed_values());
        }
        self.upgrades.trial_objects.borrow_mut().iter_mut().for_each(|objects| objects.push(instance.reference));
        if self.races.needs_accesses() {
            for (name, value) in instance.list_touched_fields() {
                value.map_or(Ok(()), |value| self.watch_loaded_value(instance, &name, &value))?;
            }
        }
        Ok(())
    }

    /// Runs `start`, and the promise that it may return, as a part of the upgrade of `instance`.
    fn run_upgrade_frame(
        &self,
        instance: &Rc<Instance>,
        progress: Progress,
        start: impl FnOnce() -> JsResult<Value>,
    ) -> Step<()> {
        let state = Rc::new(UpgradeState {
            observed_fields: RefCell::default(),
            shared_fields: SharedFields::default(),
            progress,
        });
        self.run_frame(instance.clone(), Purpose::Upgrade(state.clone()), |_| start())?;
        Ok(self.finish_observations(instance, &state)?)
    }

    /// Returns the promise of `steps`, each of which is a `migrate` with its `fromVersion`.
    fn start_migrations(&self, instance: &Instance, steps: Vec<(Value, u32)>) -> JsResult<Value> {
        let steps = steps
            .into_iter()
            .map(|(migrate, from_version)| self.context.new_array([migrate, self.new_integer(from_version.into())]));
        let steps = self.context.new_array(steps.collect::<JsResult<Vec<_>>>()?)?;
        let run_migrations = &self.application.helpers.run_migrations;
        self.races.expect_awaited_call(run_migrations);
        run_migrations.apply(&[instance.value.clone(), steps])
    }

    /// Implements [`InvocationKind::Upgrade`] and [`InvocationKind::DryRun`].
    pub(super) fn upgrade_if_stored(&self, target: &Reference) -> Step<Value> {
        let header = self.turn().read_cell(&layout::get_object_row(target), HEADER_COLUMN)?;
        let instance = header.map(|_| self.load_object(target)).transpose()?;
        if self.invocation.kind == InvocationKind::DryRun {
            let result = instance.map(|instance| DryRun::new(self, &instance).check_object()).transpose()?;
            self.result.set(Some(result.unwrap_or_default().encode()));
        } else if let Some(instance) = instance {
            self.upgrade_object(&instance)?;
        }
        Ok(self.context.new_undefined())
    }
}
