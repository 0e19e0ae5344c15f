//! Carries [the marks of stored values](super::stored_values) through the copies that a migration makes: with
//! `structuredClone`, through JSON, and by reading and writing the entries of a stale collection.

use vatline_bundle::ValueType;
use vatline_model::Key;

use super::{
    LegacyRunner, LegacyState,
    stored_values::{StoredValues, get_value_type, is_container},
};
use crate::{
    execution::{Runner, counters::Attachment},
    quickjs::{JsResult, Kind, Value},
};

/// An entry that a migration has written with a stale part.
pub struct PartlyWrittenEntry {
    /// A copy that has the marks.
    value: Value,
    stale_path: String,
}

impl LegacyRunner<'_, '_> {
    fn has_marked_migration(&self) -> bool {
        let has_marks = |state: &LegacyState| !state.stored_values.borrow().is_empty();
        self.upgrades.legacy_marks.last_mark.get() != 0
            && (self.current_frame.borrow().as_ref()).is_some_and(|frame| {
                frame.iter_upgrades().any(|(_, state)| state.get_legacy_state().is_some_and(has_marks))
            })
    }

    /// Returns `copy` with the marks of the encodable `source`.
    pub fn copy_marks(&self, source: &Value, copy: Value) -> JsResult<Value> {
        if !self.has_marked_migration() {
            return Ok(copy);
        }
        self.races.run_unrecorded(|| self.copy_nested_marks(source, copy))
    }

    fn copy_nested_marks(&self, source: &Value, copy: Value) -> JsResult<Value> {
        if is_container(source) && source.get_kind() == copy.get_kind() {
            let contents = match source.get_kind() {
                Kind::Map | Kind::Set => self.application.helpers.list_contents.apply(std::slice::from_ref(source))?,
                _ => source.clone(),
            };
            self.replace_children(&copy, &mut |index, key, child| {
                let original = match key {
                    Some(key) => contents.get_own(key)?,
                    None => contents.get_own_element(index as u32)?,
                };
                match original {
                    Some(original) => self.copy_nested_marks(&original, child),
                    None => Ok(child),
                }
            })?;
        }
        Ok(copy.with_mark(source.get_mark()))
    }

    /// Returns `text`, the JSON of `source`, with a mark by which [`Self::mark_parsed_json`] finds a copy of `source`.
    pub fn mark_json_text(&self, text: &Value, source: &Value) -> JsResult<Value> {
        let cell = self.has_marked_migration().then(|| self.races.run_unrecorded(|| self.encode_if_valid(source)));
        let Some(cell) = cell.flatten() else { return Ok(text.clone()) };
        let (mark, copy) = (self.allocate_mark(), self.copy_marks(source, self.decode_value(&cell)?)?);
        self.upgrades.legacy_marks.json_sources.borrow_mut().insert(mark, copy);
        Ok(text.clone().with_mark(mark))
    }

    /// Returns `value`, which was parsed from `text`, with the marks of the source of `text`.
    pub fn mark_parsed_json(&self, value: &Value, text: &Value) -> JsResult<Value> {
        let source = self.upgrades.legacy_marks.json_sources.borrow().get(&text.get_mark()).cloned();
        source.map_or_else(|| Ok(value.clone()), |source| self.copy_marks(&source, value.clone()))
    }

    /// Runs `action` if `collection` is a stale field of an object whose migration is in progress.
    #[inline]
    fn with_stale_collection<T>(
        &self,
        collection: &Attachment,
        action: impl FnOnce(&LegacyState, &mut StoredValues, Option<&ValueType>) -> T,
    ) -> Option<T> {
        let result = self.with_migration(&collection.owner, |state| {
            let field = self.find_field_shape(&collection.owner, &collection.field.borrow().as_ref()?.column)?;
            // `action` can borrow `stored_values`.
            let mut stored =
                std::mem::take(state.stored_values.borrow_mut().get_mut(&field.name).filter(|stored| stored.is_stale)?);
            let result = action(state, &mut stored, get_value_type(field));
            state.stored_values.borrow_mut().insert(field.name.clone(), stored);
            Some(result)
        });
        result.flatten()
    }

    /// Returns `value`, which was read from the entry `key`, with the marks of its stale parts.
    #[inline]
    pub fn mark_entry(&self, collection: &Attachment, key: &Key, value: Value) -> JsResult<Value> {
        let marked = self.with_stale_collection(collection, |state, stored, value_type| {
            match state.partly_written_entries.borrow().get(key) {
                Some(entry) => self.copy_marks(&entry.value, value.clone()),
                None if state.written_entries.borrow().contains(key) => Ok(value.clone()),
                None => self.mark_value(value.clone(), value_type, stored, false),
            }
        });
        marked.unwrap_or(Ok(value))
    }

    /// Must accompany each `set` and `delete`. `entry` is the new value with its encoding.
    #[inline]
    pub fn record_stale_part(&self, map: &Attachment, key: &Key, entry: Option<(&Value, &[u8])>) -> JsResult<()> {
        let result = self.with_stale_collection(map, |state, stored, value_type| {
            let mut partly_written = None;
            if let Some((value, cell)) = entry
                && let Some(stale_path) = self.find_stale_part((value, cell), value_type, stored, false)?
            {
                let value = self.copy_marks(value, self.decode_value(cell)?)?;
                partly_written = Some(PartlyWrittenEntry { value, stale_path });
            }
            let (entries, key) = (state.partly_written_entries.clone(), key.clone());
            let replace_entry = move |entry| match entry {
                Some(entry) => entries.borrow_mut().insert(key.clone(), entry),
                None => entries.borrow_mut().remove(&key),
            };
            let previous = replace_entry(partly_written);
            self.record_undo(|| {
                move |_: &Runner| {
                    replace_entry(previous);
                    Ok(())
                }
            });
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    /// Returns the path of such an entry of `collection`, and the path of its stale part.
    pub(super) fn find_partly_written_entry(
        &self,
        collection: &Attachment,
        state: &LegacyState,
    ) -> JsResult<Option<(String, String)>> {
        let (prefix, entries) = (collection.get_entry_prefix(), state.partly_written_entries.borrow());
        let entry = entries.iter().find(|(key, _)| key.starts_with(&prefix.key));
        entry.map(|(key, entry)| Ok((self.describe_entry(collection, key)?, entry.stale_path.clone()))).transpose()
    }
}
