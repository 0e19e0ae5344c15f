//! Verifies that a migration has done what the deploy relied on. The deploy only saw the names in its source.

use std::rc::Rc;

use vatline_bundle::{Bound, Content, FieldOrigin, FieldShape, format_field_name};
use vatline_model::{ErrorCode, Key};

use super::{Runner, Step, counters::Attachment, objects::Instance, upgrades::UpgradeState};
use crate::{
    layout::Descriptor,
    migrations::Upgrade,
    quickjs::{JsResult, Value},
};

impl Runner<'_> {
    pub(super) fn verify_migration(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &UpgradeState,
        stored_version: u32,
    ) -> Step<()> {
        let fields = &self.application.bundle.schema.declarations[instance.class_index].fields;
        let converted_fields = fields.iter().filter(|field| upgrade.converts_field(field));
        converted_fields.clone().try_for_each(|field| self.verify_conversion(instance, field, stored_version))?;
        if !upgrade.has_unevaluated_condition || !state.is_migrating.get() {
            return Ok(());
        }
        let is_unused = |field: &&FieldShape| !state.used_columns.borrow().contains(&Key::from(field.name.as_bytes()));
        let is_stored = |field: &&FieldShape| self.read_object_cell(instance, field.name.as_bytes()).is_some();
        let renamed_field = upgrade.iter_shape_pairs().find_map(|(stored, deployed)| {
            deployed.iter_extra_fields(stored).find(is_unused)?;
            stored.iter_extra_fields(deployed).filter(is_unused).find(is_stored)
        });
        let Some(field) = renamed_field.or_else(|| converted_fields.filter(is_unused).find(is_stored)) else {
            return Ok(());
        };
        let message = format!(
            "the migration from version {stored_version} has not used {}.{}, which the deploy changed or removed; correct \
             the conditions on `fromVersion` in `migrate`, so that it converts or deletes the field",
            self.get_class(instance).name,
            format_field_name(&field.name)
        );
        Err(self.fail(ErrorCode::InvalidValue, message).into())
    }

    /// Fails unless `field` matches its declaration.
    fn verify_conversion(&self, instance: &Rc<Instance>, field: &FieldShape, stored_version: u32) -> Step<()> {
        let value = self.get_field(instance, self.get_field_key(instance, field.name.as_bytes())?.as_atom())?;
        let value = value.unwrap_or_else(|| self.context.new_undefined());
        let name = format!("{}.{}", self.get_class(instance).name, format_field_name(&field.name));
        let matches_bound = |declared: &Bound, stored: Option<i64>| match *declared {
            Bound::Absent => stored.is_none(),
            Bound::Constant(bound) => stored == Some(bound as i64),
            Bound::Computed | Bound::Unknown => true,
        };
        let is_converted =
            match (&field.content, self.tables.get_attachment(&value).map(|attachment| attachment.descriptor)) {
                (Content::Value(expected), None) => {
                    self.has_type(&self.copy_value(&value, &|| name.clone())?, expected)?
                }
                (Content::Counter { min, max }, Some(Descriptor::Counter { min: stored_min, max: stored_max })) => {
                    matches_bound(min, stored_min) && matches_bound(max, stored_max)
                }
                (Content::Map { .. }, Some(Descriptor::Map(_))) => return self.verify_key_types(&value),
                (Content::List(_), Some(Descriptor::List(_))) => true,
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

    /// Reads the first and the last entry of `map`. Keys are sorted by type, and a lookup would miss one of another type.
    fn verify_key_types(&self, map: &Value) -> Step<()> {
        let (undefined, limit) = (self.context.new_undefined(), self.new_integer(1));
        [false, true].into_iter().try_for_each(|is_reverse| {
            let options = [&undefined, &undefined, &limit, &self.context.new_boolean(is_reverse)];
            self.run_operation(&mut self.prepare_map_scan(map, options)?).map(drop)
        })
    }

    /// Fails if `collection` has had another type, and the entry at `key` still has it. A migration can read any entry.
    #[inline]
    pub(super) fn verify_entry(&self, collection: &Attachment, key: &Key, value: &Value) -> JsResult<()> {
        let mut fields = self.get_class(&collection.owner).generations.retyped_collections.iter();
        let holds_collection = |field: &&FieldShape| {
            collection.field.borrow().as_ref().is_some_and(|name| *name.column == *field.name.as_bytes())
        };
        let Some(FieldShape { content, .. }) = fields.find(holds_collection) else { return Ok(()) };
        if self.current_frame.borrow().as_ref().is_some_and(|frame| frame.find_upgrade(&collection.owner).is_some()) {
            return Ok(());
        }
        let has_type = match content {
            Content::Map { key: key_type, value: value_type } => {
                let key = self.decode_map_key(&key[collection.get_entry_prefix().key.len()..])?;
                self.has_type(&key, key_type)? && self.has_type(value, value_type)?
            }
            Content::List(element_type) => self.has_type(value, element_type)?,
            Content::Value(_) | Content::Counter { .. } => true,
        };
        if has_type {
            return Ok(());
        }
        let message = format!(
            "{} is no entry of a {content}; convert every entry in `migrate`, or declare a union of the old and the new type",
            self.describe_entry(collection, key)?
        );
        Err(self.fail(ErrorCode::InvalidValue, message))
    }
}
