//! Checks the fields of an upgraded object, and the entries of its collections, against their declarations.

use std::rc::Rc;

use vatline_bundle::{
    Bound, Content, FieldCheck, FieldOrigin, FieldShape, Guard, RemovedProperties, format_field_name,
};
use vatline_model::{ErrorCode, Execution, Key, KeyRange, Row, Scan};

use super::undeclared_values::UndeclaredValueFinder;
use crate::{
    execution::{Runner, counters::Attachment, guards::CheckOptions, objects::Instance},
    layout::Descriptor,
    quickjs::{JsResult, Kind, Value},
};

const READ_REMEDY: &str = "convert every entry in a migration, or declare a union of the old and the new type";
const WRITE_REMEDY: &str =
    "a deploy has changed that type, so store only complete entries with the declared properties";

pub struct TypeChecker<'r, 'a> {
    runner: &'r Runner<'a>,
    instance: &'r Rc<Instance>,
}

impl<'r, 'a> TypeChecker<'r, 'a> {
    pub fn new(runner: &'r Runner<'a>, instance: &'r Rc<Instance>) -> Self {
        Self { runner, instance }
    }

    pub fn get_declared_fields(&self) -> &'a [FieldShape] {
        &self.runner.application.bundle.schema.declarations[self.instance.class_index].fields
    }

    pub fn get_value(&self, field: &FieldShape) -> JsResult<Option<Value>> {
        let key = self.runner.get_field_key(self.instance, field.name.as_bytes())?;
        self.runner.get_field(self.instance, key.as_atom())
    }

    /// Fails unless the fields that are new or changed in the target generation match their declarations.
    pub fn verify_fields(&self) -> JsResult<()> {
        let class = self.runner.get_class(self.instance);
        for field in self.get_declared_fields() {
            let Some(check) = class.upgrades.get_field_check(field) else { continue };
            let name = format!("{}.{}", class.name, format_field_name(&field.name));
            if let Some(mismatch) = self.find_field_mismatch(field, &name, check)? {
                let message = format!(
                    "{name} does not have the type that it declares after the upgrade ({name}{mismatch}); convert it in the \
                     migration of a higher version, or declare a type that includes the value"
                );
                return Err(self.runner.fail(ErrorCode::InvalidValue, message));
            }
        }
        Ok(())
    }

    /// Returns a description that continues `name`.
    fn find_field_mismatch(&self, field: &FieldShape, name: &str, check: FieldCheck) -> JsResult<Option<String>> {
        let (runner, has_changed_type) = (self.runner, check == FieldCheck::Exact);
        let value = match (self.get_value(field)?, field.origin) {
            // The code has deleted the field.
            (None, FieldOrigin::Initializer) if !has_changed_type => return Ok(None),
            (value, _) => value.unwrap_or_else(|| runner.context.new_undefined()),
        };
        let options = CheckOptions { allows_missing_values: field.is_asserted, forbids_undeclared: has_changed_type };
        let describe_kind = |actual: &str| Ok(Some(format!(": expected {}, got {actual}", field.describe_type())));
        let contents = field.list_contents();
        let Some(attachment) = runner.tables.get_attachment(&value) else {
            // The alternatives can be narrower than TypeScript requires, as for a filled array.
            let plain_content = Some(&field.content).filter(|content| content.is_plain() && !has_changed_type);
            return match (plain_content.or(contents.iter().find(|content| content.is_plain())), value.get_kind()) {
                (_, Kind::Undefined) if field.origin == FieldOrigin::None => Ok(None),
                // The content of a `Counter` or a collection omits `undefined` and `null`.
                (_, Kind::Undefined | Kind::Null) if !has_changed_type && !field.content.is_plain() => Ok(None),
                (Some(Content::Value(expected)), _) => {
                    runner.find_type_mismatch(&runner.copy_value(&value, &|| name.into())?, expected, options)
                }
                _ => describe_kind("a plain value"),
            };
        };
        let is_unchecked = |content: &Content| matches!(content, Content::Value(expected) if matches!(expected.guards[0], Guard::Any | Guard::Opaque(_)));
        match attachment.descriptor {
            descriptor if contents.iter().any(|content| matches_descriptor(content, descriptor)) => {
                self.verify_outer_entries(&attachment, field, options).map(|()| None)
            }
            Descriptor::Counter { .. } if contents.iter().any(Content::is_counter) => describe_kind("other bounds"),
            _ if contents.iter().any(is_unchecked) => Ok(None),
            descriptor => describe_kind(&format!("a {}", descriptor.get_type_name())),
        }
    }

    /// Checks the first and the last entry. Keys are sorted by type, and a lookup would miss one of another type.
    fn verify_outer_entries(&self, attachment: &Attachment, field: &FieldShape, options: CheckOptions) -> JsResult<()> {
        if attachment.descriptor.get_collection_id().is_none()
            || !field.has_interpreted_entries()
            || self.runner.is_speculative()
            || self.runner.get_count(attachment) == 0
        {
            return Ok(());
        }
        for is_reverse in [false, true] {
            let range = KeyRange::from_prefix(&attachment.get_entry_prefix().key);
            self.verify_entries(attachment, field, &Scan { range, limit: 1, is_reverse }, Some(options))?;
        }
        Ok(())
    }

    /// Checks the entries of `collection` in `scan`, and returns them. Without `options`, it does not check their type.
    pub fn verify_entries(
        &self,
        collection: &Attachment,
        field: &FieldShape,
        scan: &Scan,
        options: Option<CheckOptions>,
    ) -> JsResult<Vec<(Key, Row)>> {
        let runner = self.runner;
        let rows = loop {
            let mut turn = runner.turn();
            match turn.scan_rows(self.instance.row.timeline, scan) {
                Ok(rows) => break rows,
                Err(_) if turn.wait_for_fetches() => {}
                Err(_) => return Err(runner.end_early(Execution::Incomplete)),
            }
        };
        for (key, row) in &rows {
            let value = runner.decode_value(row.get_value().unwrap_or_default())?;
            options
                .map_or(Ok(()), |options| self.verify_entry(collection, field, (key, &value), options, READ_REMEDY))?;
            if runner.invocation.kind == vatline_model::InvocationKind::DryRun {
                let finder = UndeclaredValueFinder::new(runner, self.instance);
                finder.verify_entry(&field.name, key, &value)?;
                finder.verify_unconfirmed_entry(field, &value)?;
            }
        }
        runner.context.budget().check_clock();
        runner.context.check_interrupt().map(|()| rows)
    }

    fn verify_entry(
        &self,
        collection: &Attachment,
        field: &FieldShape,
        (key, value): (&Key, &Value),
        options: CheckOptions,
        remedy: &str,
    ) -> JsResult<()> {
        let runner = self.runner;
        let removed_properties = &runner.get_class(self.instance).upgrades.name_history.removed_properties;
        let removed_names = removed_properties.get(&field.name).unwrap_or(RemovedProperties::NONE);
        let mut first_mismatch = None;
        for content in field.list_contents().iter().filter(|content| matches_descriptor(content, collection.descriptor))
        {
            let mismatch = match content {
                Content::Map { key: key_type, value: value_type } => {
                    let key = runner.decode_map_key(&key[collection.get_entry_prefix().key.len()..])?;
                    match runner.find_type_mismatch(&key, key_type, options)? {
                        Some(mismatch) => Some(format!("key{mismatch}")),
                        None => runner
                            .find_entry_mismatch(value, value_type, options, removed_names)?
                            .map(|text| format!("value{text}")),
                    }
                }
                Content::List(element_type) => runner
                    .find_entry_mismatch(value, element_type, options, removed_names)?
                    .map(|text| format!("value{text}")),
                Content::Value(_) | Content::Counter { .. } => None,
            };
            let Some(mismatch) = mismatch else { return Ok(()) };
            first_mismatch.get_or_insert((content, mismatch));
        }
        let Some((content, mismatch)) = first_mismatch else { return Ok(()) };
        // The type does not show a property that it lacks.
        let detail = if mismatch.ends_with("is not declared") { format!(" ({mismatch})") } else { String::new() };
        let message =
            format!("{} is no entry of a {content}{detail}; {remedy}", runner.describe_entry(collection, key)?);
        Err(runner.fail(ErrorCode::InvalidValue, message))
    }
}

impl<'a> Runner<'a> {
    /// Fails if `collection` has had another type, and the entry at `key` still has it. A migration can read any entry.
    #[inline]
    pub(in crate::execution) fn verify_entry(&self, collection: &Attachment, key: &Key, value: &Value) -> JsResult<()> {
        let Some(field) = self.find_retyped_field(collection) else { return Ok(()) };
        TypeChecker::new(self, &collection.owner).verify_entry(
            collection,
            field,
            (key, value),
            CheckOptions::default(),
            READ_REMEDY,
        )
    }

    /// Must precede each write of `cell` to the entry `key`. Fails if [`Self::verify_entry`] would refuse to read it.
    #[inline]
    pub(in crate::execution) fn verify_written_entry(
        &self,
        collection: &Attachment,
        key: &Key,
        cell: &[u8],
    ) -> JsResult<()> {
        if self.is_within_upgrade() {
            self.record_migrated_entry(collection, key);
        }
        let Some(field) = self.find_retyped_field(collection) else { return Ok(()) };
        let entry = (key, &self.decode_value(cell)?);
        TypeChecker::new(self, &collection.owner).verify_entry(
            collection,
            field,
            entry,
            CheckOptions::default(),
            WRITE_REMEDY,
        )
    }

    /// Returns the field that holds `collection`, if that has had another type and its object is not being upgraded.
    #[inline]
    fn find_retyped_field(&self, collection: &Attachment) -> Option<&'a FieldShape> {
        let mut fields = self.get_class(&collection.owner).upgrades.retyped_collections.iter();
        let holds_collection = |field: &&FieldShape| {
            collection.field.borrow().as_ref().is_some_and(|name| *name.column == *field.name.as_bytes())
        };
        fields.find(holds_collection).filter(|_| {
            self.current_frame.borrow().as_ref().is_none_or(|frame| frame.find_upgrade(&collection.owner).is_none())
        })
    }
}

/// Returns whether `descriptor` has the kind and the bounds that `content` declares.
pub fn matches_descriptor(content: &Content, descriptor: Descriptor) -> bool {
    let matches_bound = |declared: &Bound, stored: Option<i64>| match *declared {
        Bound::Absent => stored.is_none(),
        Bound::Constant(bound) => stored == Some(bound as i64),
        Bound::Computed | Bound::Unknown | Bound::Source(_) => true,
    };
    match (content, descriptor) {
        (Content::Counter { min, max }, Descriptor::Counter { min: stored_min, max: stored_max }) => {
            matches_bound(min, stored_min) && matches_bound(max, stored_max)
        }
        (Content::Map { .. }, Descriptor::Map(_)) | (Content::List(_), Descriptor::List(_)) => true,
        _ => false,
    }
}
