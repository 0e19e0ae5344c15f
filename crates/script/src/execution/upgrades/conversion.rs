//! Converts one object from the source generation of its class to the target:
//!
//! 1. The initializers of the new fields run in constructor order, including overridden ones.
//! 2. The migrations run for each class whose version has risen, the base class first.
//! 3. No field that an initializer has read may have changed since. A new one may, if the migration has assigned its readers.
//! 4. No removed field may have a value, and no new field or property may keep an undeclared stored value. The migration must
//!    have used each field that returns after a removal.
//! 5. Each new or changed field must match its declaration.
//!
//! The checks read declarations and values, and never the code of a migration.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use vatline_bundle::{Conversion, FieldOrigin, FieldShape, compute_class_id, format_field_name};
use vatline_model::{CellValue, ErrorCode, Execution, Failure, Key};

use super::{Progress, stored_types::TypeChecker, undeclared_values::UndeclaredValueFinder};
use crate::{
    application::Class,
    execution::{Runner, Step, objects::Instance},
    layout,
    quickjs::{JsResult, Thrown, Value},
};

const INITIALIZER_REMEDY: &str = "remove the initializer, and assign the field in the constructor and in the migration";

#[derive(Default)]
pub struct ConversionState {
    /// The index in [`Class::fields`] of the field whose initializer is running.
    initialized_index: Cell<Option<usize>>,
    /// The fields that the initializers have used, by column.
    inputs: RefCell<BTreeMap<Key, InitializerInput>>,
    /// The [`Instance::count_replacements`] of each field after its last initializer, by its index.
    replacement_counts: RefCell<BTreeMap<usize, u32>>,
    /// The [`vatline_bundle::NameHistory::returning_fields`] that the migration has not used. It is filled after the initializers.
    unused_returning_fields: RefCell<Vec<String>>,
}

#[derive(Default)]
struct InitializerInput {
    /// Each [`ConversionState::initialized_index`] that used it.
    reader_indexes: BTreeSet<usize>,
    /// Whether an initializer has given it its value.
    is_new: bool,
    /// Its encoding after the last initializer.
    cell: Option<CellValue>,
}

impl ConversionState {
    pub fn is_initializing(&self) -> bool {
        self.initialized_index.get().is_some()
    }

    /// Must accompany each access to the field in `column`, and each enumeration that includes it.
    pub fn record_use(&self, column: &[u8]) {
        self.unused_returning_fields.borrow_mut().retain(|name| name.as_bytes() != column);
        if let Some(reader_index) = self.initialized_index.get() {
            self.inputs.borrow_mut().entry(column.into()).or_default().reader_indexes.insert(reader_index);
        }
    }
}

pub struct Converter<'r, 'a> {
    runner: &'r Runner<'a>,
    instance: &'r Rc<Instance>,
    class: &'a Class,
    conversion: &'a Conversion,
    state: Rc<ConversionState>,
}

impl<'r, 'a> Converter<'r, 'a> {
    pub fn new(runner: &'r Runner<'a>, instance: &'r Rc<Instance>, conversion: &'a Conversion) -> Self {
        Self { runner, instance, class: runner.get_class(instance), conversion, state: Rc::default() }
    }

    pub(super) fn convert_object(&self, steps: &[(String, u32)]) -> Step<()> {
        let Self { runner, instance, .. } = *self;
        let finder = UndeclaredValueFinder::new(runner, instance);
        let affected_fields = finder.list_affected_fields()?;
        runner.run_upgrade_frame(instance, Progress::Conversion(self.state.clone()), || {
            self.run_initializers()?;
            let returning_fields = &self.class.upgrades.name_history.returning_fields;
            self.state.unused_returning_fields.replace(returning_fields.iter().cloned().collect());
            runner.start_migrations(instance, self.list_migrations(steps))
        })?;
        if instance.is_destroyed.get() {
            return Ok(());
        }
        // In a frame of their own, the checks follow the migration's queued writes and are no accesses of the caller.
        runner.run_upgrade_frame(instance, Progress::Conversion(self.state.clone()), || {
            self.verify_returning_fields()?;
            self.verify_initializer_inputs()?;
            self.conversion.removed_fields.iter().try_for_each(|name| self.verify_removal(name))?;
            self.conversion.checked_fields.keys().try_for_each(|name| self.verify_no_stale_value(name))?;
            affected_fields.iter().try_for_each(|name| finder.verify_field(name))?;
            let checker = TypeChecker::new(runner, instance);
            checker.get_declared_fields().iter().try_for_each(|field| self.verify_assignment(field))?;
            checker.verify_fields().map(|()| runner.context.new_undefined())
        })
    }

    fn run_initializers(&self) -> JsResult<()> {
        let mut new_columns = Vec::new();
        for name in &self.conversion.initialized_fields {
            new_columns.extend(self.get_defined_field(name.as_bytes())?.is_none().then_some(name.as_bytes()));
        }
        for (index, initializer) in &self.class.initializers {
            let field = &self.class.fields[*index];
            if new_columns.contains(&&*field.column) {
                self.state.initialized_index.set(Some(*index));
                let value =
                    initializer.call(&self.instance.value, &[]).map_err(|_| self.fail_in_initializer(*index))?;
                self.state.initialized_index.set(None);
                self.runner.define_field(self.instance, field.atom.as_atom(), Some(value))?;
                let replacement_count = self.instance.count_replacements(&field.column);
                self.state.replacement_counts.borrow_mut().insert(*index, replacement_count);
            }
        }
        let mut inputs = self.state.inputs.take();
        for (column, input) in &mut inputs {
            (input.cell, input.is_new) = (self.encode_field(column)?, new_columns.contains(&&**column));
        }
        self.state.inputs.replace(inputs);
        Ok(())
    }

    /// Adds the field at `index` and a remedy to the exception that its initializer has thrown.
    fn fail_in_initializer(&self, index: usize) -> Thrown {
        let Ok(failure) = self.runner.take_failure(|code| code == ErrorCode::ApplicationError) else { return Thrown };
        let field = self.runner.describe_field(self.instance, &self.class.fields[index]);
        let message =
            format!("an initializer of {field} failed on a stored object: {}; {INITIALIZER_REMEDY}", failure.message);
        self.runner.end_early(Execution::Failed(Failure { message, ..failure }))
    }

    fn list_migrations(&self, steps: &[(String, u32)]) -> Vec<(Value, u32)> {
        let find_migration = |(class_name, from_version): &(String, u32)| {
            Some((self.runner.application.get_class(compute_class_id(class_name))?.migrate.clone()?, *from_version))
        };
        steps.iter().filter_map(find_migration).collect()
    }

    fn verify_returning_fields(&self) -> JsResult<()> {
        let Some(name) = self.state.unused_returning_fields.take().pop() else { return Ok(()) };
        let field = self.describe_field(&name);
        Err(self.fail(format!(
            "the deploy declares {field} or a property of it again, which an earlier deploy removed, and the migration does not \
             restore its value; \
             assign it there, or confirm with `{}` that its initial value is right for every object",
            vatline_bundle::format_acceptance(&field)
        )))
    }

    fn verify_initializer_inputs(&self) -> JsResult<()> {
        let is_assigned = |index: &usize| {
            let count = self.instance.count_replacements(&self.class.fields[*index].column);
            self.state.replacement_counts.borrow().get(index) != Some(&count)
        };
        for (column, input) in self.state.inputs.take() {
            // An overriding initializer can read its own field.
            let is_stale =
                |index: &&usize| !input.is_new || (!is_assigned(index) && self.class.fields[**index].column != column);
            if let Some(&reader_index) = input.reader_indexes.iter().find(is_stale)
                && self.encode_field(&column)? != input.cell
            {
                return Err(self.fail(format!(
                    "the initializer of {} read {} before the migration changed it; {INITIALIZER_REMEDY}",
                    self.runner.describe_field(self.instance, &self.class.fields[reader_index]),
                    self.describe_field(&String::from_utf8_lossy(&column))
                )));
            }
        }
        Ok(())
    }

    /// Fails if the removed field `name` has a value, and deletes it if it is `undefined`.
    fn verify_removal(&self, name: &str) -> JsResult<()> {
        if self.get_defined_field(name.as_bytes())?.is_some() {
            let member =
                if layout::is_private_column(name.as_bytes()) { format!("[{name:?}]") } else { format!(".{name}") };
            return Err(self.fail(format!(
                "the deploy removes {}, which still has a value after the migration; add `delete (this as any){member}` to \
                 it, after copying the value if the field was renamed",
                self.describe_field(name)
            )));
        }
        let key = self.runner.get_field_key(self.instance, name.as_bytes())?;
        self.runner.define_field(self.instance, key.as_atom(), None)
    }

    /// Fails if the field `name` is new, and has a stored value that the migration has not replaced.
    fn verify_no_stale_value(&self, name: &str) -> JsResult<()> {
        if self.is_source_field(name)
            || self.instance.has_replaced_field(name.as_bytes())
            || self.get_defined_field(name.as_bytes())?.is_none()
        {
            return Ok(());
        }
        Err(self.fail(format!(
            "{} is new, but the object has a stored value of a removed or undeclared field with that name; use another \
             name, or assign the field in the next version of {}.migrations: assigning it to itself keeps the value",
            self.describe_field(name),
            self.class.name
        )))
    }

    fn is_source_field(&self, name: &str) -> bool {
        self.conversion.fields.iter().any(|stored| stored.name == name)
    }

    /// Fails if only a constructor sets the new `field`, and the migration has not. Its guard may accept every value.
    fn verify_assignment(&self, field: &FieldShape) -> JsResult<()> {
        let is_stored = self.conversion.is_approximate || self.is_source_field(&field.name);
        if field.origin != FieldOrigin::Constructor
            || is_stored
            || self.instance.has_replaced_field(field.name.as_bytes())
            || self.get_defined_field(field.name.as_bytes())?.is_some()
        {
            return Ok(());
        }
        let field = self.describe_field(&field.name);
        Err(self
            .fail(format!("{field} is new, and no constructor runs for a stored object; assign it in the migration")))
    }

    /// Returns `None` if the field in `column` is absent or `undefined`.
    fn get_defined_field(&self, column: &[u8]) -> JsResult<Option<Value>> {
        let key = self.runner.get_field_key(self.instance, column)?;
        Ok(self.runner.get_field(self.instance, key.as_atom())?.filter(|value| !value.is_undefined()))
    }

    /// An initializer cannot await the contents of a `Counter` or a collection, so their descriptor stands for them.
    fn encode_field(&self, column: &[u8]) -> JsResult<Option<CellValue>> {
        Ok(self.get_defined_field(column)?.and_then(|value| match self.runner.tables.get_attachment(&value) {
            Some(attachment) => Some(attachment.descriptor.encode()),
            None => self.runner.encode_if_valid(&value),
        }))
    }

    fn describe_field(&self, name: &str) -> String {
        format!("{}.{}", self.class.name, format_field_name(name))
    }

    fn fail(&self, message: String) -> Thrown {
        self.runner.fail(ErrorCode::InvalidValue, message)
    }
}
