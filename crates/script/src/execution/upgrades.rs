//! Upgrades an object that an earlier deploy wrote: runs the initializers of its new fields, and then its migrations.
//!
//! A query upgrades objects in memory only to find all that it needs. Its result is discarded, because an upgrade can
//! depend on the time, on random numbers and on other objects. It runs again when the upgrades have committed.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use bytes::Bytes;
use vatline_bundle::legacy::PendingMigration;
use vatline_model::{CellValue, ErrorCode, Execution, Key, Reference};

use super::{
    Runner, Step, migration_order::ObservedField, objects::Instance, scheduler::Purpose, stored_values::StoredValues,
};
use crate::{
    application::Class,
    layout::{self, HEADER_COLUMN, Header},
    migrations::Upgrade,
    quickjs::{JsResult, Value},
};

/// An upgrade in progress.
#[derive(Default)]
pub struct UpgradeState {
    /// Whether the initializers have run, and a migration follows them.
    pub is_migrating: Cell<bool>,
    /// See [`PendingMigration::SingleCall`].
    is_single_call: bool,
    /// See [`crate::migrations::Generations::list_optional_fields`].
    pub optional_fields: BTreeSet<String>,
    /// The fields that have been read or written since `is_migrating` was set.
    pub used_columns: RefCell<BTreeSet<Key>>,
    /// Those that have been assigned or deleted, or whose `Counter` has been written.
    pub assigned_columns: Rc<RefCell<BTreeSet<Key>>>,
    /// The cells that the fields with a renumbered enum had before the upgrade, by field name.
    pub renumbered_cells: BTreeMap<String, CellValue>,
    /// The contents of those fields and of the stale ones, by field name.
    pub stored_values: RefCell<BTreeMap<String, StoredValues>>,
    /// The keys of the entry rows that have been written. Empty without `stored_values`.
    pub written_entries: Rc<RefCell<BTreeSet<Key>>>,
    /// Those of them that still have a stale part.
    pub partly_written_entries: Rc<RefCell<BTreeMap<Key, super::stored_copies::PartlyWrittenEntry>>>,
    /// By column.
    pub observed_fields: RefCell<BTreeMap<Key, ObservedField>>,
}

impl<'a> Runner<'a> {
    /// Upgrades an outdated object, unless that has begun already: a migration can cause calls of its own object.
    /// Returns whether the upgrade ran.
    #[inline]
    pub(super) fn upgrade_object(&self, instance: &Rc<Instance>) -> Step<bool> {
        let is_current = instance.header.get().has_same_shape(&self.get_class(instance).header);
        if is_current { Ok(false) } else { self.upgrade_outdated_object(instance) }
    }

    #[cold]
    fn upgrade_outdated_object(&self, instance: &Rc<Instance>) -> Step<bool> {
        let (class, stored) = (self.get_class(instance), instance.header.get());
        let upgrade = self.plan_upgrade(class, &stored)?;
        if stored.has_same_shape(&upgrade.header) {
            return Ok(false);
        }
        let has_migration = !upgrade.steps.is_empty() || upgrade.pending_migration.is_some();
        if has_migration && !self.is_within_upgrade() {
            self.upgrade_in_order(instance)?
        } else {
            self.run_upgrade(instance)?
        }
        Ok(true)
    }

    /// Upgrades `instance`, unless another object's migration has done that.
    pub(super) fn run_upgrade(&self, instance: &Rc<Instance>) -> Step<()> {
        let stored = instance.header.get();
        let upgrade = self.plan_upgrade(self.get_class(instance), &stored)?;
        if stored.has_same_shape(&upgrade.header) {
            return Ok(());
        }
        let is_moving = stored.generation != upgrade.header.generation;
        if is_moving {
            self.add_to_class_count(instance, -1);
        }
        self.save_life_cycle(instance);
        instance.header.set(upgrade.header);
        if is_moving {
            self.add_to_class_count(instance, 1);
        }
        self.write_cell(&instance.row, HEADER_COLUMN, Some(upgrade.header.encode()))?;
        let is_single_call = upgrade.pending_migration == Some(PendingMigration::SingleCall);
        let mut optional_fields = self.get_class(instance).generations.list_optional_fields(&stored);
        let missed_names = self.list_missed_initializers(instance, &stored, &upgrade)?.into_keys();
        optional_fields.extend(missed_names.map(String::from));
        let renumbered_cells = self.read_renumbered_cells(instance, &upgrade);
        let state =
            Rc::new(UpgradeState { is_single_call, optional_fields, renumbered_cells, ..UpgradeState::default() });
        let start = |_: &_| self.start_upgrade(instance, &stored, &upgrade, &state);
        self.run_frame(instance.clone(), Purpose::Upgrade(state.clone()), start)?;
        self.verify_hidden_fields(instance)?;
        self.finish_observations(instance, &state)?;
        if !instance.is_destroyed.get() {
            self.verify_migration(instance, &upgrade, &state, stored.version)?;
        }
        if self.is_query() && !self.is_within_upgrade() {
            self.upgraded_objects.borrow_mut().push(instance.reference);
        }
        Ok(())
    }

    fn plan_upgrade(&self, class: &'a Class, stored: &Header) -> JsResult<Upgrade<'a>> {
        let upgrade = class.generations.plan_upgrade(stored, &class.header).ok_or_else(|| {
            let message = format!(
                "deploy={} created this {} while another deploy changed the class; deploy code that can read or migrate it",
                stored.deploy, class.name
            );
            self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message)
        })?;
        if upgrade.pending_migration == Some(PendingMigration::CallsRemoved) {
            let message = format!(
                "this {} has a pending migration of release 0.1.0, which needs the `super.migrate` that release 0.2.0 \
                 removed from the code; deploy the source again with the cluster's release",
                class.name
            );
            return Err(self.fail_unless_outdated(ErrorCode::MethodNotAllowed, message));
        }
        Ok(upgrade)
    }

    /// Implements [`vatline_bundle::BASE_MIGRATION_PROPERTY`].
    pub(super) fn migrates_base_classes(&self, object: &Value) -> bool {
        let frame = self.current_frame.borrow();
        let mut upgrades = frame.iter().flat_map(|frame| frame.iter_upgrades());
        upgrades.any(|(instance, state)| state.is_single_call && instance.value.is_same(object))
    }

    /// Initializes the fields that are new to the object, and returns the promise of its migrations.
    fn start_upgrade(
        &self,
        instance: &Rc<Instance>,
        stored: &Header,
        upgrade: &Upgrade,
        state: &UpgradeState,
    ) -> JsResult<Value> {
        let class = self.get_class(instance);
        self.initialize_fields(instance, stored, upgrade, state)?;
        let steps: Vec<_> = if state.is_single_call {
            let migrate = Some(class.prototype.get_named("migrate")?).filter(Value::is_object);
            migrate.map(|migrate| (migrate, stored.version)).into_iter().collect()
        } else {
            let find_call =
                |&(class, from_version)| Some((self.application.get_class(class)?.migrate.clone()?, from_version));
            upgrade.steps.iter().filter_map(find_call).collect()
        };
        state.is_migrating.set(!steps.is_empty());
        let steps = steps
            .into_iter()
            .map(|(migrate, from_version)| self.context.new_array([migrate, self.new_integer(from_version.into())]));
        let steps = self.context.new_array(steps.collect::<JsResult<Vec<_>>>()?)?;
        let run_migrations = &self.application.helpers.run_migrations;
        self.races.starting_method.set(run_migrations.get_identity());
        run_migrations.apply(&[instance.value.clone(), steps])
    }

    /// Implements [`vatline_model::InvocationKind::Upgrade`].
    pub(super) fn upgrade_if_stored(&self, target: &Reference) -> Step<Value> {
        let header = self.turn().read_cell(&layout::get_object_row(target), HEADER_COLUMN)?;
        if header.is_some() {
            self.upgrade_object(&self.load_object(target)?)?;
        }
        Ok(self.context.new_undefined())
    }

    /// Replaces the result of a query that has upgraded objects.
    pub(super) fn require_committed_upgrades(&self, execution: Execution) -> Execution {
        if !self.is_query()
            || !matches!(execution, Execution::Returned(_) | Execution::Failed(_) | Execution::MethodMissing(_))
        {
            return execution;
        }
        let encode_reference = |reference: Reference| {
            vatline_value::Value::encode_array(&[reference.into()]).expect("a reference is a valid value")
        };
        let mut arguments: Vec<Bytes> = self.upgraded_objects.take().into_iter().map(encode_reference).collect();
        arguments.sort_unstable();
        arguments.dedup();
        if arguments.is_empty() { execution } else { Execution::UpgradesRequired(arguments) }
    }
}
