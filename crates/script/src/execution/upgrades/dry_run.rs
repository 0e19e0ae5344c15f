//! Upgrades an object with the code of a candidate, and checks the entries that its upgrade does not read.
//!
//! A collection can exceed the limits of one execution. So each execution repeats the upgrade, and checks one page.

use std::{collections::BTreeSet, rc::Rc};

use vatline_bundle::{FieldCheck, FieldShape, TASKS_FIELD_NAME, format_field_name};
use vatline_model::{
    ClassId, DryRunRequest, DryRunResult, EntryCursor, ErrorCode, Key, KeyRange, Row, Scan, UpgradeSample,
    decode_counter,
};
use vatline_value::{Value, redact_tokens, split_annotation};

use super::{stored_types::TypeChecker, undeclared_values::UndeclaredValueFinder};
use crate::{
    execution::{Runner, Step, guards::CheckOptions, objects::Instance},
    layout::{self, Descriptor},
    quickjs::JsResult,
};

/// A page ends with the scan that reaches this size.
const MAX_PAGE_BYTES: usize = 256 << 10;
/// The size of the first scan of a page. Each later one is twice as large.
const FIRST_SCAN_ENTRY_COUNT: u32 = 4;
const MAX_SCAN_ENTRY_COUNT: u32 = 256;
const MAX_SAMPLE_CHARACTER_COUNT: usize = 2000;

pub struct DryRun<'r, 'a> {
    runner: &'r Runner<'a>,
    instance: &'r Rc<Instance>,
}

impl<'r, 'a> DryRun<'r, 'a> {
    pub fn new(runner: &'r Runner<'a>, instance: &'r Rc<Instance>) -> Self {
        Self { runner, instance }
    }

    pub(super) fn check_object(&self) -> Step<DryRunResult> {
        let Self { runner, instance } = *self;
        let request = DryRunRequest::decode(&runner.invocation.arguments);
        let request = request.ok_or_else(|| runner.fail_on_malformed("the request of a dry run"))?;
        let before = request.has_sample.then(|| self.format_fields()).transpose()?;
        if !runner.upgrade_object(instance)? {
            return Ok(DryRunResult::default());
        }
        let sample = before.map(|before| self.format_fields().map(|after| UpgradeSample { before, after }));
        let next_cursor = if instance.is_destroyed.get() { None } else { self.check_page(request.cursor)? };
        Ok(DryRunResult { sample: sample.transpose()?, next_cursor })
    }

    /// A `Counter` appears with its value, and a collection with its size.
    fn format_fields(&self) -> JsResult<String> {
        if self.instance.is_destroyed.get() {
            return Ok("null".into());
        }
        self.runner.flush_fields(self.instance)?;
        let row = self.runner.read_object_row(self.instance);
        let fields = row.columns().filter(|(column, _)| layout::is_field_column(column)).map(|(column, cell)| {
            let count = decode_counter(row.get_column(&layout::get_counter_column(&column.into())));
            let value = match Descriptor::decode(cell) {
                Some(descriptor) => Value::String(format!("{}({count})", descriptor.get_type_name()).into()),
                None => Value::decode(split_annotation(cell).1).unwrap_or_default(),
            };
            (format_field_name(&String::from_utf8_lossy(column)), value)
        });
        let mut json = redact_tokens(&Value::from_object(fields).to_json().to_string());
        if let Some((end, _)) = json.char_indices().nth(MAX_SAMPLE_CHARACTER_COUNT) {
            json.replace_range(end.., "...");
        }
        Ok(json)
    }

    /// Checks the entries that follow `cursor`. Returns `None` if it has reached the end of the last collection.
    fn check_page(&self, mut cursor: Option<EntryCursor>) -> JsResult<Option<EntryCursor>> {
        let (checker, mut byte_count) = (TypeChecker::new(self.runner, self.instance), 0);
        for field in checker.get_declared_fields() {
            if cursor.as_ref().is_some_and(|cursor| cursor.field_name != field.name) {
                continue;
            }
            let last_key = cursor.take().map(|cursor| cursor.key);
            UndeclaredValueFinder::new(self.runner, self.instance).verify_unconfirmed_field(field)?;
            let conversion = self.runner.get_class(self.instance).upgrades.get_conversion();
            let options = self.get_entry_options(field);
            let changed_replies = conversion.map(|conversion| &conversion.changed_replies);
            let changed_replies =
                changed_replies.filter(|replies| field.name == TASKS_FIELD_NAME && !replies.is_empty());
            if options.is_none()
                && changed_replies.is_none()
                && conversion.is_none_or(|conversion| !conversion.new_properties.contains_key(&field.name))
            {
                continue;
            }
            let attachment = checker.get_value(field)?.and_then(|value| self.runner.tables.get_attachment(&value));
            let Some(collection) = attachment.filter(|other| other.descriptor.get_collection_id().is_some()) else {
                continue;
            };
            let prefix = collection.get_entry_prefix().key;
            let mut scan = Scan::forward(KeyRange::from_prefix(&prefix), FIRST_SCAN_ENTRY_COUNT);
            if let Some(last_key) = last_key {
                scan.range.start = prefix.clone().with_suffix(&last_key).get_successor();
            }
            loop {
                let rows = checker.verify_entries(&collection, field, &scan, options)?;
                if let Some(replies) = changed_replies {
                    rows.iter().try_for_each(|(_, row)| self.verify_reply(row, replies))?;
                }
                byte_count += rows.iter().map(|(key, row)| key.len() + row.get_byte_count()).sum::<usize>();
                let Some((key, _)) = rows.last().filter(|_| rows.len() == scan.limit as usize) else { break };
                if byte_count >= MAX_PAGE_BYTES {
                    return Ok(Some(EntryCursor {
                        field_name: field.name.clone(),
                        key: Key::from(&key[prefix.len()..]),
                    }));
                }
                (scan.range.start, scan.limit) = (key.get_successor(), MAX_SCAN_ENTRY_COUNT.min(2 * scan.limit));
            }
        }
        Ok(None)
    }

    /// Fails if the task in `row` holds no reservation, and replies to one of `changed_replies`.
    fn verify_reply(&self, row: &Row, changed_replies: &BTreeSet<(ClassId, String)>) -> JsResult<()> {
        let task = self.runner.decode_value(row.get_value().unwrap_or_default())?;
        let receiver = task.get_named("replyTo")?;
        if !receiver.is_object() || !task.get_named("reservationTimer")?.is_undefined() {
            return Ok(());
        }
        let reply =
            (self.runner.require_target(&receiver, "replyTo")?.class, task.get_named("replyMethod")?.to_text()?);
        if !changed_replies.contains(&reply) {
            return Ok(());
        }
        let message = format!(
            "the deploy changes or removes the replyMethod={} of the unfinished task with id={}, or its class; keep the \
             method and its parameters as they are until that task has finished, and give the changed one another name",
            reply.1,
            task.get_named("id")?.to_text()?
        );
        Err(self.runner.fail(ErrorCode::InvalidValue, message))
    }

    /// Returns `None` unless `field` is a collection whose entries the upgrade can leave with another type.
    fn get_entry_options(&self, field: &FieldShape) -> Option<CheckOptions> {
        let upgrades = &self.runner.get_class(self.instance).upgrades;
        let is_retyped = upgrades.retyped_collections.iter().any(|other| other.name == field.name);
        let may_have_moved = upgrades.get_conversion().is_some_and(|conversion| !conversion.removed_fields.is_empty());
        let check = upgrades.get_field_check(field);
        (field.has_collection() && (check.is_some() || (is_retyped && may_have_moved))).then_some(CheckOptions {
            allows_missing_values: false,
            forbids_undeclared: check == Some(FieldCheck::Exact),
        })
    }
}
