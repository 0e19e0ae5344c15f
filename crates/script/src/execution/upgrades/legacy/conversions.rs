//! Verifies what a deploy relied on and could not see: that a migration has done more than name a field, and that values
//! which were stored without a type have the declared one.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use vatline_bundle::{Content, FieldOrigin, FieldShape, Guard, ValueType, format_field_name};
use vatline_model::{CellValue, ErrorCode, Execution, Key, KeyRange, Scan};
use vatline_value::MAX_VALUE_BYTES;

use super::{
    LegacyRunner, LegacyState,
    generations::Upgrade,
    stored_values::{get_value_type, is_container},
};
use crate::{
    execution::{
        Runner, Step, counters::Attachment, guards::CheckOptions, objects::Instance,
        upgrades::stored_types::matches_descriptor,
    },
    layout::Descriptor,
    quickjs::{JsResult, Kind, Value},
};

const PAGE_ROW_COUNT: u32 = 1024;

impl LegacyRunner<'_, '_> {
    /// Runs `action` if a migration of `instance` is in progress.
    #[inline]
    pub(super) fn with_migration<T>(&self, instance: &Instance, action: impl FnOnce(&LegacyState) -> T) -> Option<T> {
        self.with_upgrade(instance, |state| state.is_migrating.get().then(|| action(state))).flatten()
    }

    /// Must accompany each assignment and deletion.
    #[inline]
    pub fn report_field_write(&self, instance: &Instance, column: &Key) {
        self.with_migration(instance, |state| self.insert_written_key(&state.assigned_columns, column));
    }

    /// Must accompany each `set`, `delete` and `append`.
    #[inline]
    pub fn report_entry_write(&self, collection: &Attachment, key: &Key) {
        self.with_migration(&collection.owner, |state| {
            if !state.stored_values.borrow().is_empty() {
                self.insert_written_key(&state.written_entries, key);
            }
        });
    }

    /// Must accompany each `add` and `set`.
    #[inline]
    pub fn report_counter_write(&self, counter: &Attachment) {
        self.with_migration(&counter.owner, |state| {
            if let Some(name) = &*counter.field.borrow() {
                self.insert_written_key(&state.assigned_columns, &name.column);
            }
        });
    }

    /// Adds `key` to `written_keys`, until a failed `tryCall` undoes the write.
    pub(super) fn insert_written_key(&self, written_keys: &Rc<RefCell<BTreeSet<Key>>>, key: &Key) {
        if written_keys.borrow_mut().insert(key.clone()) {
            self.record_undo(|| {
                let (written_keys, key) = (written_keys.clone(), key.clone());
                move |_: &Runner| {
                    written_keys.borrow_mut().remove(&key);
                    Ok(())
                }
            });
        }
    }

    /// Returns [`LegacyState::renumbered_cells`].
    pub(super) fn read_renumbered_cells(&self, instance: &Instance, upgrade: &Upgrade) -> BTreeMap<String, CellValue> {
        let fields = self.application.bundle.schema.declarations[instance.class_index].fields.iter();
        fields
            .filter(|field| upgrade.converts_field(field) && !upgrade.list_renumberings(field).is_empty())
            .filter_map(|field| Some((field.name.clone(), self.read_object_cell(instance, field.name.as_bytes())?)))
            .collect()
    }

    pub(super) fn verify_migration(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &LegacyState,
        stored_version: u32,
    ) -> Step<()> {
        let fields = &self.application.bundle.schema.declarations[instance.class_index].fields;
        let converted_fields = fields.iter().filter(|field| upgrade.converts_field(field));
        converted_fields.clone().try_for_each(|field| self.verify_conversion(instance, field, stored_version))?;
        // The method that follows gets these values without reading them again.
        let is_decoded = |field: &&FieldShape| instance.has_decoded_field(field.name.as_bytes());
        for field in self.get_legacy_class(instance).generations.unverified_fields.iter().filter(is_decoded) {
            let value = self.get_field(instance, self.get_field_key(instance, field.name.as_bytes())?.as_atom())?;
            let value = match value {
                Some(value) if self.tables.get_attachment(&value).is_none() => {
                    Some(self.copy_value(&value, &|| field.name.clone())?)
                }
                value => value,
            };
            self.verify_stored_value(instance, field.name.as_bytes(), value.as_ref())?;
        }
        if state.is_migrating.get() {
            self.verify_required_steps(instance, upgrade, state, stored_version)?;
            let mut stale_names = upgrade.stored_generation.details.stale_fields.iter();
            stale_names.try_for_each(|name| self.verify_recomputation(instance, state, name))?;
        }
        converted_fields.into_iter().try_for_each(|field| self.verify_renumbering(instance, upgrade, state, field))
    }

    pub(super) fn find_field_shape(&self, instance: &Instance, column: &[u8]) -> Option<&FieldShape> {
        let fields = &self.application.bundle.schema.declarations[instance.class_index].fields;
        fields.iter().find(|field| field.name.as_bytes() == column)
    }

    /// Returns the value of the field `name`, unless the migration has assigned it.
    fn get_unassigned_field(
        &self,
        instance: &Rc<Instance>,
        state: &LegacyState,
        name: &str,
    ) -> JsResult<Option<Value>> {
        if state.assigned_columns.borrow().contains(&Key::from(name.as_bytes())) {
            return Ok(None);
        }
        self.get_field(instance, self.get_field_key(instance, name.as_bytes())?.as_atom())
    }

    /// Fails if the migration has neither assigned the field `field_name` nor written each stale part of it.
    fn verify_recomputation(&self, instance: &Rc<Instance>, state: &LegacyState, field_name: &str) -> Step<()> {
        let stored_values = state.stored_values.borrow();
        let Some(stored) = stored_values.get(field_name) else { return Ok(()) };
        let Some(value) = self.get_unassigned_field(instance, state, field_name)? else { return Ok(()) };
        let value_type = self.find_field_shape(instance, field_name.as_bytes()).and_then(get_value_type);
        let name = format_field_name(field_name);
        let describe_field = || format!("{}.{name}", self.get_class(instance).name);
        let retained = match self.tables.get_attachment(&value) {
            Some(counter) if counter.descriptor.get_collection_id().is_none() => {
                Some((describe_field(), String::new()))
            }
            Some(collection) => match self.find_partly_written_entry(&collection, state)? {
                None => self.find_unwritten_entry(&collection, state, |_, cell| match stored.stale_properties {
                    Some(_) => self.find_stale_part((&self.decode_value(cell)?, cell), value_type, stored, true),
                    None => Ok(Some(String::new())),
                })?,
                retained => retained,
            },
            None => {
                let cell = self.encode_value(&value, MAX_VALUE_BYTES, &describe_field)?;
                let path = self.find_stale_part((&value, &cell), value_type, stored, !is_container(&value))?;
                path.map(|path| (describe_field(), path))
            }
        };
        let Some((root, path)) = retained else { return Ok(()) };
        let message = format!(
            "{root}{path} may be stale, and the migration has not written it; recompute or delete it in `migrate`, or add \
             `this.{name} = this.{name}` to keep the stored values"
        );
        Err(self.fail(ErrorCode::InvalidValue, message).into())
    }

    /// Fails if `field` still has the old value of a renumbered enum member, unless the migration has assigned the field or
    /// written that entry.
    fn verify_renumbering(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &LegacyState,
        field: &FieldShape,
    ) -> Step<()> {
        let stored_values = state.stored_values.borrow();
        let Some((before, stored)) = state.renumbered_cells.get(&field.name).zip(stored_values.get(&field.name)) else {
            return Ok(());
        };
        let Some(value) = self.get_unassigned_field(instance, state, &field.name)? else { return Ok(()) };
        let (changes, name) = (upgrade.list_renumberings(field), format_field_name(&field.name));
        let unconverted = match self.tables.get_attachment(&value) {
            Some(collection) => self.find_unwritten_entry(&collection, state, |key, cell| {
                Ok(changes.iter().find_map(|change| change.find_in_entry(key, cell)))
            })?,
            None => {
                let Some(after) = self.encode_if_valid(&value) else { return Ok(()) };
                // A computed copy has no marks, so the cells are compared too.
                self.find_retained_member((&value, &after), stored, &changes)?
                    .or_else(|| changes.iter().find_map(|change| change.find_in_cell(before, &after)))
                    .map(|member| (format!("{}.{name}", self.get_class(instance).name), member))
            }
        };
        let Some((path, member)) = unconverted else { return Ok(()) };
        let message = format!(
            "{path} still has the old value of {member} after the migration; convert it in `migrate`, or add \
             `this.{name} = this.{name}` if that value is right"
        );
        Err(self.fail(ErrorCode::InvalidValue, message).into())
    }

    /// Returns the path of an entry that the migration has not written, with the result of `inspect` for its key and cell.
    fn find_unwritten_entry<T>(
        &self,
        collection: &Attachment,
        state: &LegacyState,
        inspect: impl Fn(&[u8], &[u8]) -> JsResult<Option<T>>,
    ) -> Step<Option<(String, T)>> {
        let prefix = collection.get_entry_prefix();
        let mut scan = Scan::forward(KeyRange::from_prefix(&prefix.key), PAGE_ROW_COUNT);
        loop {
            self.context.budget().check_clock();
            self.context.check_interrupt()?;
            let page = self.turn().scan_rows(prefix.timeline, &scan);
            let rows = match page {
                Err(_) if !self.is_speculative() => match self.turn().wait_for_fetches() {
                    true => continue,
                    false => return Err(self.end_early(Execution::Incomplete).into()),
                },
                page => page?,
            };
            for (key, row) in rows.iter().filter(|(key, _)| !state.written_entries.borrow().contains(key)) {
                let (suffix, cell) = (&key[prefix.key.len()..], row.get_value().unwrap_or_default());
                if let Some(result) = inspect(suffix, cell)? {
                    return Ok(Some((self.describe_entry(collection, key)?, result)));
                }
            }
            match rows.last().filter(|_| rows.len() == PAGE_ROW_COUNT as usize) {
                Some((key, _)) => scan.range.start = key.get_successor(),
                None => return Ok(None),
            }
        }
    }

    /// Fails unless the migration has changed each field for which the deploy required a step that may not run.
    fn verify_required_steps(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &LegacyState,
        stored_version: u32,
    ) -> Step<()> {
        let is_unused = |field: &&FieldShape| !state.used_columns.borrow().contains(&Key::from(field.name.as_bytes()));
        let is_stored = |field: &&FieldShape| self.read_object_cell(instance, field.name.as_bytes()).is_some();
        let class_name = &self.get_class(instance).name;
        let renamed_field =
            upgrade.iter_shape_pairs().filter(|_| upgrade.has_unevaluated_condition).find_map(|(stored, deployed)| {
                deployed.iter_extra_fields(stored).find(is_unused)?;
                stored.iter_extra_fields(deployed).filter(is_unused).find(is_stored)
            });
        if let Some(field) = renamed_field {
            let message = format!(
                "the migration from version {stored_version} has not used {class_name}.{}, which the deploy removed; \
                 correct the conditions on `fromVersion` in `migrate`, so that it converts or deletes the field",
                format_field_name(&field.name)
            );
            return Err(self.fail(ErrorCode::InvalidValue, message).into());
        }
        let details = &upgrade.stored_generation.details;
        let is_required = |field: &&FieldShape| {
            let is_outdated = details.stale_fields.contains(&field.name)
                || (upgrade.has_unevaluated_condition && upgrade.converts_field(field));
            details.filled_fields.contains(&field.name) || (is_outdated && is_stored(field))
        };
        for field in self.application.bundle.schema.declarations[instance.class_index].fields.iter().filter(is_required)
        {
            let is_only_read = details.stale_fields.contains(&field.name)
                && !state.assigned_columns.borrow().contains(&Key::from(field.name.as_bytes()))
                && !upgrade.writes_contents(field);
            if is_only_read || is_unused(&field) || !instance.may_have_changed_field(field.name.as_bytes()) {
                let name = format_field_name(&field.name);
                let message = format!(
                    "the migration from version {stored_version} has not used {class_name}.{name} as the deploy required; \
                     make `migrate` assign it for every such object, with `this.{name} = this.{name}` to keep its value"
                );
                return Err(self.fail(ErrorCode::InvalidValue, message).into());
            }
        }
        Ok(())
    }

    /// Fails unless `field` matches its declaration.
    fn verify_conversion(&self, instance: &Rc<Instance>, field: &FieldShape, stored_version: u32) -> Step<()> {
        let value = self.get_field(instance, self.get_field_key(instance, field.name.as_bytes())?.as_atom())?;
        let value = value.unwrap_or_else(|| self.context.new_undefined());
        let name = format!("{}.{}", self.get_class(instance).name, format_field_name(&field.name));
        let is_converted =
            match (&field.content, self.tables.get_attachment(&value).map(|attachment| attachment.descriptor)) {
                (Content::Value(expected), None) => {
                    self.has_type(&self.copy_value(&value, &|| name.clone())?, expected, false)?
                }
                (Content::Map { .. }, Some(Descriptor::Map(_))) => return self.verify_key_types(&value),
                (content, Some(descriptor)) => matches_descriptor(content, descriptor),
                _ => value.is_undefined() && field.origin == FieldOrigin::None,
            };
        if is_converted {
            return Ok(());
        }
        let message = format!(
            "{name} does not have the type {} after the migration from version {stored_version}; convert it in `migrate`",
            field.content
        );
        Err(self.fail(ErrorCode::InvalidValue, message).into())
    }

    /// Fails if the field in `column` has had an unchecked type, and its stored `value` lacks the declared one. A migration
    /// can read any value.
    #[inline]
    pub fn verify_stored_value(&self, instance: &Instance, column: &[u8], value: Option<&Value>) -> JsResult<()> {
        let Some(legacy) = &self.get_class(instance).upgrades.legacy else { return Ok(()) };
        let mut fields = legacy.generations.unverified_fields.iter();
        fields
            .find(|field| field.name.as_bytes() == column)
            .map_or(Ok(()), |field| self.verify_field(instance, field, value))
    }

    fn verify_field(&self, instance: &Instance, field: &FieldShape, value: Option<&Value>) -> JsResult<()> {
        let class = self.get_class(instance);
        let is_migrating = self.with_upgrade(instance, |state| state.is_migrating.get());
        // An object is checked once when it joins a generation of a later format.
        if is_migrating.is_none() && !class.upgrades.has_legacy_format() {
            return Ok(());
        }
        // A constructor and the initializers of an upgrade see the fields that they have yet to set.
        let may_be_unset = field.origin != FieldOrigin::Constructor || is_migrating.is_some() || instance.is_new;
        if is_migrating == Some(true) || (value.is_none() && may_be_unset) {
            return Ok(());
        }
        let (undefined, is_asserted) = (
            self.context.new_undefined(),
            self.get_legacy_class(instance).generations.asserted_fields.contains(&field.name),
        );
        let value = value.unwrap_or(&undefined);
        let has_type = match (&field.content, self.tables.get_attachment(value).map(|attachment| attachment.descriptor))
        {
            _ if value.is_undefined() && field.origin == FieldOrigin::None => true,
            (Content::Value(expected), None) => self.has_type(value, expected, is_asserted)?,
            (Content::Value(expected), Some(_)) => matches!(expected.guards[0], Guard::Opaque(_)),
            (content, Some(descriptor)) => matches_descriptor(content, descriptor),
            // The description of a collection omits `undefined` and `null`.
            _ => matches!(value.get_kind(), Kind::Undefined | Kind::Null),
        };
        if has_type {
            return Ok(());
        }
        let message = format!(
            "the stored value of {0}.{1} does not have the type {2}; declare a type that includes it, or raise \
             {0}.version and convert it in `migrate`",
            class.name,
            format_field_name(&field.name),
            field.content
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }

    /// Reads the first and the last entry of `map`. Keys are sorted by type, and a lookup would miss one of another type.
    fn verify_key_types(&self, map: &Value) -> Step<()> {
        let (undefined, limit) = (self.context.new_undefined(), self.new_integer(1));
        [false, true].into_iter().try_for_each(|is_reverse| {
            let options =
                [&undefined, &undefined, &limit, &self.context.new_boolean(is_reverse), &self.context.new_undefined()];
            self.run_operation(&mut self.prepare_map_scan(map, options)?).map(drop)
        })
    }

    fn has_type(&self, value: &Value, expected: &ValueType, allows_missing_values: bool) -> JsResult<bool> {
        Ok(self
            .find_type_mismatch(value, expected, CheckOptions { allows_missing_values, forbids_undeclared: false })?
            .is_none())
    }
}
