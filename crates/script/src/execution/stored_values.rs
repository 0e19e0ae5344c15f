//! Finds the stored values that a migration has left in a field that it changes in place. A comparison cannot, because
//! the migration may write an equal value. So each **leaf**, a value that is no container, gets a [`Value::get_mark`].

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_bundle::FieldShape;
use vatline_model::CellValue;

use super::{Runner, objects::Instance, upgrades::UpgradeState};
use crate::{
    migrations::Upgrade,
    quickjs::{JsResult, Kind, Value},
    renumbering::{Renumbering, Selector, decode_cell, iter_path},
};

/// The contents of one field before its migration.
#[derive(Default)]
pub struct StoredValues {
    /// Those of its leaves. They differ if the field shares an object with another.
    marks: FxHashSet<u32>,
    /// The containers within its arrays and sets, by identity, with their encodings. Empty without a renumbered enum.
    elements: FxHashMap<usize, (Value, CellValue)>,
}

/// Gets a value, and the [path](iter_path) from the field to it.
type Visitor<'a, T> = dyn FnMut(&[usize], &Value) -> Option<T> + 'a;

fn is_container(value: &Value) -> bool {
    matches!(value.get_kind(), Kind::Array | Kind::Map | Kind::Plain | Kind::Set)
}

impl Runner<'_> {
    /// Sets [`UpgradeState::stored_values`]. No application code may have used `instance`.
    pub(super) fn mark_stored_values(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &UpgradeState,
    ) -> JsResult<()> {
        let is_renumbered = |field: &FieldShape| state.renumbered_cells.contains_key(&field.name);
        let is_stale = |field: &FieldShape| {
            upgrade.stored_generation.details.stale_fields.contains(&field.name)
                && self.read_object_cell(instance, field.name.as_bytes()).is_some()
        };
        let fields = &self.application.bundle.schema.declarations[instance.class_index].fields;
        for field in fields.iter().filter(|field| is_renumbered(field) || is_stale(field)) {
            let key = self.get_field_key(instance, field.name.as_bytes())?;
            let Some(value) = self.get_field(instance, key.as_atom())? else { continue };
            let mut stored = StoredValues::default();
            self.last_mark.update(|mark| mark + 1);
            self.run_unrecorded(|| self.mark_leaves(value, is_renumbered(field), &mut stored))?;
            state.stored_values.borrow_mut().insert(field.name.clone(), stored);
        }
        Ok(())
    }

    /// Returns the marked `value` if it is a leaf. A container is changed in place.
    fn mark_leaves(&self, value: Value, saves_elements: bool, stored: &mut StoredValues) -> JsResult<Value> {
        self.context.check_interrupt()?;
        if !is_container(&value) {
            let value = if value.get_mark() == 0 { value.with_mark(self.last_mark.get()) } else { value };
            stored.marks.insert(value.get_mark());
            return Ok(value);
        }
        let (helpers, kind) = (&self.application.helpers, value.get_kind());
        let mut mark_child = |child: Value| {
            if saves_elements
                && matches!(kind, Kind::Array | Kind::Set)
                && is_container(&child)
                && let Some((identity, cell)) = child.get_identity().zip(self.encode_if_valid(&child))
            {
                stored.elements.insert(identity, (child.clone(), cell));
            }
            self.mark_leaves(child, saves_elements, stored)
        };
        if matches!(kind, Kind::Map | Kind::Set) {
            let contents = helpers.list_contents.apply(std::slice::from_ref(&value))?;
            // The write of an entry does not replace its key.
            let is_key = |index: usize| kind == Kind::Map && index.is_multiple_of(2);
            let contents = (contents.elements()?.enumerate())
                .map(|(index, child)| if is_key(index) { child } else { mark_child(child?) })
                .collect::<JsResult<Vec<_>>>()?;
            helpers.replace_contents.apply(&[value.clone(), self.context.new_array(contents)?])?;
        } else {
            for key in value.list_keys()? {
                value.define(key.as_atom(), mark_child(value.get(key.as_atom())?)?)?;
            }
        }
        Ok(value)
    }

    /// Returns the name of a member of `changes` that `value`, whose encoding is `cell`, has retained from `stored`.
    pub(super) fn find_retained_member<'b>(
        &self,
        (value, cell): (&Value, &[u8]),
        stored: &StoredValues,
        changes: &[Renumbering<'b>],
    ) -> JsResult<Option<&'b str>> {
        let root = decode_cell(cell).ok_or_else(|| self.fail_on_malformed("a value"))?;
        self.search_value(value, &mut Vec::new(), &mut |indexes, part| {
            let before = match part.get_identity().and_then(|identity| stored.elements.get(&identity)) {
                Some((_, cell)) => decode_cell(cell),
                None if stored.marks.contains(&part.get_mark()) => None,
                None => return None,
            };
            changes.iter().find_map(|change| change.find_at_path(&root, indexes, before.as_ref()))
        })
    }

    /// Returns the path of a leaf that `value`, whose encoding is `cell`, has retained from `stored`, or without `stored` of
    /// any leaf. With `property_names`, only the leaves within those properties count.
    pub(super) fn find_retained_leaf(
        &self,
        (value, cell): (&Value, &[u8]),
        stored: Option<&StoredValues>,
        property_names: Option<&Vec<String>>,
    ) -> JsResult<Option<String>> {
        let root = decode_cell(cell).ok_or_else(|| self.fail_on_malformed("a value"))?;
        self.search_value(value, &mut Vec::new(), &mut |indexes, part| {
            let iter_selectors = || iter_path(&root, indexes).map(|(selector, _)| selector);
            let has_property =
                |name: &String| iter_selectors().any(|other| other == Selector::Property(name.as_bytes()));
            let is_retained = !is_container(part)
                && stored.is_none_or(|stored| indexes.is_empty() || stored.marks.contains(&part.get_mark()))
                && property_names.is_none_or(|names| names.iter().any(has_property));
            is_retained.then(|| iter_selectors().map(|selector| selector.to_string()).collect())
        })
    }

    /// Returns the first result of `visit` for the encodable `value`, which is at `indexes`, or for a part of it.
    fn search_value<T>(&self, value: &Value, indexes: &mut Vec<usize>, visit: &mut Visitor<T>) -> JsResult<Option<T>> {
        self.context.check_interrupt()?;
        if let Some(result) = visit(indexes, value) {
            return Ok(Some(result));
        }
        for (index, child) in self.list_children(value)?.iter().enumerate() {
            indexes.push(index);
            if let Some(result) = self.search_value(child, indexes, visit)? {
                return Ok(Some(result));
            }
            indexes.pop();
        }
        Ok(None)
    }

    /// Returns them in the order of their encodings.
    fn list_children(&self, value: &Value) -> JsResult<Vec<Value>> {
        self.run_unrecorded(|| match value.get_kind() {
            Kind::Plain => value.list_keys()?.iter().map(|key| value.get(key.as_atom())).collect(),
            Kind::Array => value.elements()?.collect(),
            Kind::Map | Kind::Set => {
                self.application.helpers.list_contents.apply(std::slice::from_ref(value))?.elements()?.collect()
            }
            _ => Ok(Vec::new()),
        })
    }
}
