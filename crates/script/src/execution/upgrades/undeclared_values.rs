//! Finds stored values that no declaration described, and to which a deploy would give a meaning.

use std::rc::Rc;

use vatline_bundle::{Content, FieldOrigin, FieldShape, format_acceptance, format_field_name};
use vatline_model::{ErrorCode, Key};

use crate::{
    execution::{Runner, counters::Attachment, guards::CheckOptions, objects::Instance},
    layout::{self, Descriptor},
    quickjs::{JsResult, Thrown, Value},
};

pub struct UndeclaredValueFinder<'r, 'a> {
    runner: &'r Runner<'a>,
    instance: &'r Rc<Instance>,
}

impl<'r, 'a> UndeclaredValueFinder<'r, 'a> {
    pub fn new(runner: &'r Runner<'a>, instance: &'r Rc<Instance>) -> Self {
        Self { runner, instance }
    }

    /// Returns the plain fields whose stored value has a property that is new in the conversion. It must precede that.
    pub fn list_affected_fields(&self) -> JsResult<Vec<&'a str>> {
        let (runner, mut names) = (self.runner, Vec::new());
        let conversion = runner.get_class(self.instance).upgrades.get_conversion();
        for name in conversion.iter().flat_map(|conversion| conversion.new_properties.keys()) {
            if let Some(cell) = runner.read_object_cell(self.instance, name.as_bytes())
                && Descriptor::decode(&cell).is_none()
                && self.find_new_property(name, Content::is_plain, &runner.decode_value(&cell)?)?.is_some()
            {
                names.push(name.as_str());
            }
        }
        Ok(names)
    }

    /// Fails if the field `name`, which [`Self::list_affected_fields`] has returned, still has such a property.
    pub fn verify_field(&self, name: &str) -> JsResult<()> {
        let Some(value) = self.copy_plain_value(name)? else { return Ok(()) };
        self.refuse_new_property(name, Content::is_plain, &value)
    }

    /// Fails if the entry `key` of the collection in the field `name` has a new property, unless the migration has written it.
    pub fn verify_entry(&self, name: &str, key: &Key, value: &Value) -> JsResult<()> {
        if self.runner.upgrades.written_entries.borrow().contains(key) {
            return Ok(());
        }
        self.refuse_new_property(name, Content::is_collection, value)
    }

    fn refuse_new_property(&self, name: &str, is_selected: fn(&Content) -> bool, value: &Value) -> JsResult<()> {
        let Some(mismatch) = self.find_new_property(name, is_selected, value)? else { return Ok(()) };
        let field = self.describe_field(name);
        let message = format!(
            "{field} gains a property, but the object has an undeclared stored value with that name ({field}{mismatch}); use \
             another name, delete it in the migration of a higher version, or confirm with `{}` that such values are valid",
            format_acceptance(&field)
        );
        Err(self.runner.fail(ErrorCode::InvalidValue, message))
    }

    /// Describes the new property in `value`, which belongs to a content of the field `name` that `is_selected` accepts.
    fn find_new_property(
        &self,
        name: &str,
        is_selected: fn(&Content) -> bool,
        value: &Value,
    ) -> JsResult<Option<String>> {
        let Some(conversion) = self.runner.get_class(self.instance).upgrades.get_conversion() else { return Ok(None) };
        let mut first_mismatch = None;
        for content in conversion.new_properties.get(name).into_iter().flatten().filter(|content| is_selected(content))
        {
            let Some(value_type) = content.list_types().pop() else { continue };
            let Some(mismatch) = self.runner.find_forbidden_property(value, value_type)? else { return Ok(None) };
            first_mismatch.get_or_insert(mismatch);
        }
        Ok(first_mismatch)
    }

    /// Fails if the upgraded object has a value that the deploy may have renamed, without an earlier type to show that.
    pub fn verify_unconfirmed_field(&self, field: &FieldShape) -> JsResult<()> {
        let (runner, class) = (self.runner, self.runner.get_class(self.instance));
        let history = &class.upgrades.name_history;
        let is_unrecorded = history.unrecorded_fields.contains(&field.name);
        if !is_unrecorded && !history.unconfirmed_fields.contains(&field.name) {
            return Ok(());
        }
        match self.copy_plain_value(&field.name)? {
            Some(value) if !value.is_undefined() => self.verify_unconfirmed_value(field, Content::is_plain, &value),
            // Each release has recorded the fields without `declare`.
            _ if is_unrecorded
                && field.origin == FieldOrigin::None
                && class.find_field(field.name.as_bytes()).is_none() =>
            {
                runner.flush_fields(self.instance)?;
                let declared_fields = &runner.application.bundle.schema.declarations[self.instance.class_index].fields;
                let row = runner.read_object_row(self.instance);
                let mut columns =
                    row.columns().map(|(column, _)| column).filter(|column| layout::is_field_column(column));
                let undeclared =
                    columns.find(|column| declared_fields.iter().all(|other| other.name.as_bytes() != *column));
                undeclared.filter(|_| row.get_column(field.name.as_bytes()).is_none()).map_or(Ok(()), |column| {
                    let name = self.describe_field(&String::from_utf8_lossy(column));
                    Err(self.fail_on_unconfirmed_field(field, &format!("{name} is not declared")))
                })
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::verify_unconfirmed_field`], for an entry of the collection in `field`.
    pub fn verify_unconfirmed_entry(&self, field: &FieldShape, value: &Value) -> JsResult<()> {
        let history = &self.runner.get_class(self.instance).upgrades.name_history;
        if !history.unconfirmed_fields.contains(&field.name) && !history.unrecorded_fields.contains(&field.name) {
            return Ok(());
        }
        self.verify_unconfirmed_value(field, Content::is_collection, value)
    }

    fn verify_unconfirmed_value(
        &self,
        field: &FieldShape,
        is_selected: fn(&Content) -> bool,
        value: &Value,
    ) -> JsResult<()> {
        let Some(value_type) = field.content.list_types().pop().filter(|_| is_selected(&field.content)) else {
            return Ok(());
        };
        let options = CheckOptions { allows_missing_values: true, forbids_undeclared: true };
        self.runner.find_type_mismatch(value, value_type, options)?.map_or(Ok(()), |mismatch| {
            Err(self.fail_on_unconfirmed_field(field, &format!("{}{mismatch}", self.describe_field(&field.name))))
        })
    }

    fn fail_on_unconfirmed_field(&self, field: &FieldShape, problem: &str) -> Thrown {
        let field = self.describe_field(&field.name);
        let message = format!(
            "the object has a stored value that the code does not describe ({problem}), and an earlier release recorded too \
             little of {field} to show whether the deploy renames it; delete it in the migration of a higher version, or \
             confirm with `{}` that no code needs that value under another name",
            format_acceptance(&field)
        );
        self.runner.fail(ErrorCode::InvalidValue, message)
    }

    fn copy_plain_value(&self, name: &str) -> JsResult<Option<Value>> {
        let key = self.runner.get_field_key(self.instance, name.as_bytes())?;
        let value = self.runner.get_field(self.instance, key.as_atom())?;
        let value = value.filter(|value| self.runner.tables.get_attachment(value).is_none());
        value.map(|value| self.runner.copy_value(&value, &|| self.describe_field(name))).transpose()
    }

    fn describe_field(&self, name: &str) -> String {
        format!("{}.{}", self.runner.get_class(self.instance).name, format_field_name(name))
    }
}

impl Runner<'_> {
    /// Must accompany each write of the entry `key` of `collection` in an upgrade.
    pub(super) fn record_migrated_entry(&self, collection: &Attachment, key: &Key) {
        let conversion = self.get_class(&collection.owner).upgrades.get_conversion();
        if conversion.is_some_and(|conversion| !conversion.new_properties.is_empty()) {
            self.upgrades.written_entries.borrow_mut().insert(key.clone());
        }
    }
}
