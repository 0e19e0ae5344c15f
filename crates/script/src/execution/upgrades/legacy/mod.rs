//! Upgrades the objects that a bundle of format 1 to 3 has left behind, with the values and the aborts of release 0.3.0.
//!
//! Such an object can have skipped any number of deploys, which those releases accepted on conditions that only its
//! upgrade can verify. This module is frozen, and nothing in it runs for a bundle without a [`legacy::Schema`].

mod conversions;
mod generations;
mod initializers;
mod missing_fields;
mod renumbering;
mod stale_properties;
mod stored_copies;
mod stored_values;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    rc::Rc,
};

use rustc_hash::FxHashMap;
use vatline_bundle::{
    Bundle, Source,
    legacy::{self, PendingMigration},
};
use vatline_model::{CellValue, ErrorCode, Key};

pub use self::generations::{Upgrade as LegacyUpgrade, hash_initializers};
use self::{generations::Generations, stored_copies::PartlyWrittenEntry, stored_values::StoredValues};
use super::{Progress, UpgradeState, stored_types::TypeChecker};
use crate::{
    application::{FieldName, Helpers},
    execution::{Runner, Step, objects::Instance},
    layout::Header,
    quickjs::{Context, JsResult, Thrown, Value},
};

pub struct LegacyClass {
    /// That of an object in the last legacy generation.
    pub header: Header,
    pub generations: Generations,
    /// The fields that have an initializer in the last legacy deploy.
    initialized_names: BTreeSet<String>,
    /// The function of each [`legacy::Initializer::Constant`] of earlier code, by its source.
    earlier_initializers: FxHashMap<String, Value>,
}

/// The marks of one execution; see `stored_values.rs`.
#[derive(Default)]
pub struct Marks {
    /// That of the latest field, or of the latest text in `json_sources`.
    last_mark: Cell<u32>,
    /// Copies of the values that a migration has converted to JSON, by the mark of the text.
    json_sources: RefCell<BTreeMap<u32, Value>>,
}

/// An upgrade in progress.
#[derive(Default)]
pub struct LegacyState {
    /// Whether the initializers have run, and a migration follows them.
    is_migrating: Cell<bool>,
    /// See [`PendingMigration::SingleCall`].
    is_single_call: bool,
    /// See [`Generations::list_optional_fields`].
    optional_fields: BTreeSet<String>,
    /// The fields that have been read or written since `is_migrating` was set.
    used_columns: RefCell<BTreeSet<Key>>,
    /// Those that have been assigned or deleted, or whose `Counter` has been written.
    assigned_columns: Rc<RefCell<BTreeSet<Key>>>,
    /// The cells that the fields with a renumbered enum had before the upgrade, by field name.
    renumbered_cells: BTreeMap<String, CellValue>,
    /// The contents of those fields and of the stale ones, by field name.
    stored_values: RefCell<BTreeMap<String, StoredValues>>,
    /// The keys of the entry rows that have been written. Empty without `stored_values`.
    written_entries: Rc<RefCell<BTreeSet<Key>>>,
    /// Those of them that still have a stale part.
    partly_written_entries: Rc<RefCell<BTreeMap<Key, PartlyWrittenEntry>>>,
}

/// A runner, with the methods of this module.
pub struct LegacyRunner<'r, 'a>(&'r Runner<'a>);

impl LegacyClass {
    /// Returns `None` unless the class at `class_index` may have legacy objects. `header` is that of a new object.
    pub fn load(
        context: &Context,
        helpers: &Helpers,
        bundle: &Bundle,
        class_index: usize,
        header: Header,
        static_version: u32,
    ) -> JsResult<Option<Self>> {
        let (class_name, declaration) = (&bundle.classes[class_index].name, &bundle.schema.declarations[class_index]);
        let planned = bundle.schema.generations.get(class_name);
        let has_objects = planned.is_none_or(|planned| matches!(planned.source, Some(Source::Legacy(_))));
        let Some(schema): Option<&legacy::Schema> = bundle.schema.legacy.as_ref().filter(|_| has_objects) else {
            return Ok(None);
        };
        let generations = Generations::new(bundle, schema, class_name, declaration, static_version);
        let current = generations.get_current();
        // An object is compared with the last legacy deploy, whose initializers a hotfix may have removed.
        let fields = bundle.classes[class_index].fields.iter().filter(|field| field.initializer.is_some());
        let legacy_names = schema.initializers.get(class_name).into_iter().flat_map(BTreeMap::keys);
        let initialized_names = BTreeSet::from_iter(fields.map(|field| &field.name).chain(legacy_names).cloned());
        let initializer_hash = hash_initializers(initialized_names.iter().map(String::as_str));
        Ok(Some(Self {
            header: Header {
                generation: current.id,
                version: current.get_header_version(),
                initializer_hash,
                ..header
            },
            earlier_initializers: initializers::load_earlier_initializers(context, helpers, &generations.history)?,
            generations,
            initialized_names,
        }))
    }
}

impl LegacyUpgrade<'_> {
    pub fn require_base_calls(&self, class_name: &str) -> Result<(), String> {
        if self.pending_migration != Some(PendingMigration::CallsRemoved) {
            return Ok(());
        }
        Err(format!(
            "this {class_name} has a pending migration of release 0.1.0, which needs the `super.migrate` that release 0.2.0 \
             removed from the code; deploy the source again with the cluster's release and `--hotfix`"
        ))
    }
}

impl LegacyState {
    /// Must accompany each access to the field in `column`.
    pub fn record_use(&self, column: &Key) {
        if self.is_migrating.get() {
            self.used_columns.borrow_mut().insert(column.clone());
        }
    }
}

impl UpgradeState {
    fn get_legacy_state(&self) -> Option<&LegacyState> {
        if let Progress::Legacy(state) = &self.progress { Some(state) } else { None }
    }
}

impl<'a> Runner<'a> {
    #[inline]
    pub(in crate::execution) fn as_legacy(&self) -> LegacyRunner<'_, 'a> {
        LegacyRunner(self)
    }
}

impl<'a> Deref for LegacyRunner<'_, 'a> {
    type Target = Runner<'a>;

    fn deref(&self) -> &Runner<'a> {
        self.0
    }
}

impl<'a> LegacyRunner<'_, 'a> {
    /// Upgrades `instance`, whose header was `stored`.
    pub(super) fn run_upgrade(&self, instance: &Rc<Instance>, stored: &Header, upgrade: &LegacyUpgrade) -> Step<()> {
        if !stored.has_same_shape(&upgrade.header) {
            self.run_missed_deploys(instance, stored, upgrade)?;
        }
        if self.get_class(instance).upgrades.has_legacy_format() || instance.is_destroyed.get() {
            return Ok(());
        }
        let state = LegacyState { is_migrating: true.into(), ..LegacyState::default() };
        self.run_upgrade_frame(instance, Progress::Legacy(state.into()), || {
            TypeChecker::new(self, instance).verify_fields().map(|()| self.context.new_undefined())
        })
    }

    fn run_missed_deploys(&self, instance: &Rc<Instance>, stored: &Header, upgrade: &LegacyUpgrade) -> Step<()> {
        let is_single_call = upgrade.pending_migration == Some(PendingMigration::SingleCall);
        let mut optional_fields = self.get_legacy_class(instance).generations.list_optional_fields(stored);
        optional_fields.extend(self.list_missed_initializers(instance, stored, upgrade)?.into_keys().map(String::from));
        let renumbered_cells = self.read_renumbered_cells(instance, upgrade);
        let state =
            Rc::new(LegacyState { is_single_call, optional_fields, renumbered_cells, ..LegacyState::default() });
        self.run_upgrade_frame(instance, Progress::Legacy(state.clone()), || {
            self.initialize_fields(instance, stored, upgrade, &state)?;
            let steps: Vec<_> = if is_single_call {
                let migrate = Some(self.get_class(instance).prototype.get_named("migrate")?).filter(Value::is_object);
                migrate.map(|migrate| (migrate, stored.version)).into_iter().collect()
            } else {
                let find_call =
                    |&(class, from_version)| Some((self.application.get_class(class)?.migrate.clone()?, from_version));
                upgrade.steps.iter().filter_map(find_call).collect()
            };
            state.is_migrating.set(!steps.is_empty());
            self.start_migrations(instance, steps)
        })?;
        // A migration that has used the name of a hidden field and keeps the field could mean the member.
        if let Some(name) = instance.find_visible_hidden_field() {
            return Err(self.refuse_hidden_field(instance, &name).into());
        }
        if instance.is_destroyed.get() {
            Ok(())
        } else {
            self.verify_migration(instance, upgrade, &state, stored.version)
        }
    }

    fn get_legacy_class(&self, instance: &Instance) -> &'a LegacyClass {
        self.get_class(instance).upgrades.legacy.as_ref().expect("only a legacy class plans a legacy upgrade")
    }

    /// Runs `action` if a legacy upgrade of `instance` is in progress.
    #[inline]
    fn with_upgrade<T>(&self, instance: &Instance, action: impl FnOnce(&LegacyState) -> T) -> Option<T> {
        let frame = self.current_frame.borrow();
        frame.as_ref()?.find_upgrade(instance)?.get_legacy_state().map(action)
    }

    /// Implements [`vatline_bundle::BASE_MIGRATION_PROPERTY`].
    pub fn migrates_base_classes(&self, object: &Value) -> bool {
        let frame = self.current_frame.borrow();
        frame.iter().flat_map(|frame| frame.iter_upgrades()).any(|(instance, state)| {
            state.get_legacy_state().is_some_and(|state| state.is_single_call) && instance.value.is_same(object)
        })
    }

    /// Returns whether the migration of `instance` sees a stored field in place of the member `name`.
    pub fn has_hidden_field(&self, instance: &Instance, state: &LegacyState, name: &FieldName) -> JsResult<bool> {
        let field_name = String::from_utf8_lossy(&name.column);
        let has_field = state.is_migrating.get()
            && !field_name.is_empty()
            && (state.optional_fields.contains(&*field_name)
                || self.read_object_cell(instance, &name.column).is_some());
        if has_field && !self.get_legacy_class(instance).generations.is_deleted_by_migration(&field_name) {
            return Err(self.refuse_hidden_field(instance, name));
        }
        Ok(has_field)
    }

    fn refuse_hidden_field(&self, instance: &Instance, name: &FieldName) -> Thrown {
        let message = format!(
            "{} is both a stored field and a method or accessor; delete the field in `migrate`, after reading its value \
             and before using the member",
            self.describe_field(instance, name)
        );
        self.fail(ErrorCode::InvalidValue, message)
    }
}
