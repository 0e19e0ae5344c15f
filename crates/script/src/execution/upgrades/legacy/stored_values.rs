//! Finds the stored values that a migration has left in a field that it changes in place. A comparison cannot, because
//! the migration may write an equal value. So each **leaf**, a value that is no container, gets a [`Value::get_mark`].
//! So does each nested container, whose key or index is stale unless the migration writes something there.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_bundle::{FieldShape, GuardId, ValueType};
use vatline_model::CellValue;

use super::{
    LegacyRunner, LegacyState,
    generations::Upgrade,
    renumbering::{Renumbering, decode_cell, iter_path},
    stale_properties::{StaleProperties, is_required_path},
};
use crate::{
    execution::objects::Instance,
    quickjs::{Atom, JsResult, Kind, Value},
};

/// Is set in the mark of a leaf that may be stale. The other bits identify its field.
const STALE_BIT: u32 = 1 << 31;

/// The contents of one field before its migration.
#[derive(Default)]
pub struct StoredValues {
    /// Those of its leaves, without [`STALE_BIT`]. They differ if the field shares an object with another.
    marks: FxHashSet<u32>,
    /// The containers within its arrays and sets, by identity, with their encodings. Empty without a renumbered enum.
    elements: FxHashMap<usize, (Value, CellValue)>,
    pub is_stale: bool,
    /// See [`StaleProperties::properties`]. `None` unless only nested properties may be stale.
    pub stale_properties: Option<Vec<(String, GuardId, String)>>,
}

impl StoredValues {
    fn contains_leaf(&self, value: &Value) -> bool {
        self.marks.contains(&(value.get_mark() & !STALE_BIT))
    }

    fn is_stale_value(&self, value: &Value) -> bool {
        self.contains_leaf(value) && value.get_mark() & STALE_BIT != 0
    }
}

/// The state of [`Runner::mark_leaves`] for one field.
struct Marking<'a> {
    stored: &'a mut StoredValues,
    mark: u32,
    saves_elements: bool,
    /// The [path](iter_path) to the current value.
    indexes: Vec<usize>,
    is_stale_path: &'a dyn Fn(&[usize]) -> bool,
}

/// Gets a value, and the [path](iter_path) from the field to it.
type Visitor<'a, T> = dyn FnMut(&[usize], &Value) -> Option<T> + 'a;

pub(super) fn is_container(value: &Value) -> bool {
    matches!(value.get_kind(), Kind::Array | Kind::Map | Kind::Plain | Kind::Set)
}

/// Returns the type of `field`, or of the values of its collection. A `Counter` has none.
pub(super) fn get_value_type(field: &FieldShape) -> Option<&ValueType> {
    field.content.list_types().pop()
}

impl LegacyRunner<'_, '_> {
    /// Sets [`LegacyState::stored_values`]. No application code may have used `instance`.
    pub(super) fn mark_stored_values(
        &self,
        instance: &Rc<Instance>,
        upgrade: &Upgrade,
        state: &LegacyState,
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
            let stale_properties = upgrade.stored_generation.details.stale_properties.get(&field.name).cloned();
            let mut stored = StoredValues { is_stale: is_stale(field), stale_properties, ..StoredValues::default() };
            self.mark_value(value, get_value_type(field), &mut stored, is_renumbered(field))?;
            state.stored_values.borrow_mut().insert(field.name.clone(), stored);
        }
        Ok(())
    }

    pub(super) fn allocate_mark(&self) -> u32 {
        self.upgrades.legacy_marks.last_mark.update(|mark| mark + 1);
        self.upgrades.legacy_marks.last_mark.get()
    }

    /// Adds `value`, which is a field or an entry of its collection, to `stored`. Returns it with its mark.
    pub(super) fn mark_value(
        &self,
        value: Value,
        value_type: Option<&ValueType>,
        stored: &mut StoredValues,
        saves_elements: bool,
    ) -> JsResult<Value> {
        let (is_stale, properties) = (stored.is_stale, stored.stale_properties.clone());
        let properties = StaleProperties::new(value_type, properties.as_deref());
        let root =
            properties.filter(|_| is_container(&value)).and_then(|_| decode_cell(&self.encode_if_valid(&value)?));
        let is_stale_path = &|indexes: &[usize]| {
            is_stale
                && properties.zip(root.as_ref()).is_none_or(|(stale, root)| stale.contains_path(root, indexes, true))
        };
        let mark = stored.marks.iter().next().copied().unwrap_or_else(|| self.allocate_mark());
        let mut marking = Marking { stored, mark, saves_elements, indexes: Vec::new(), is_stale_path };
        self.races.run_unrecorded(|| self.mark_leaves(value, &mut marking))
    }

    /// Returns the marked `value`. The children of a container are changed in place.
    fn mark_leaves(&self, value: Value, marking: &mut Marking) -> JsResult<Value> {
        self.replace_children(&value, &mut |index, _, child| {
            if marking.saves_elements
                && matches!(value.get_kind(), Kind::Array | Kind::Set)
                && is_container(&child)
                && let Some((identity, cell)) = child.get_identity().zip(self.encode_if_valid(&child))
            {
                marking.stored.elements.insert(identity, (child.clone(), cell));
            }
            marking.indexes.push(index);
            let child = self.mark_leaves(child, marking);
            marking.indexes.pop();
            child
        })?;
        let mark = if value.get_mark() == 0 { marking.mark } else { value.get_mark() };
        marking.stored.marks.insert(mark & !STALE_BIT);
        let is_stale = (marking.is_stale_path)(&marking.indexes);
        Ok(value.with_mark(if is_stale { mark | STALE_BIT } else { mark }))
    }

    /// `replace` gets the index of a child in [`Self::list_children`], its key if it is a property, and the child.
    pub(super) fn replace_children(
        &self,
        value: &Value,
        replace: &mut impl FnMut(usize, Option<Atom>, Value) -> JsResult<Value>,
    ) -> JsResult<()> {
        self.context.check_interrupt()?;
        let (helpers, kind) = (&self.application.helpers, value.get_kind());
        if matches!(kind, Kind::Map | Kind::Set) {
            let contents = helpers.list_contents.apply(std::slice::from_ref(value))?;
            // The write of an entry does not replace its key.
            let is_key = |index: usize| kind == Kind::Map && index.is_multiple_of(2);
            let contents = (contents.elements()?.enumerate())
                .map(|(index, child)| if is_key(index) { child } else { replace(index, None, child?) })
                .collect::<JsResult<Vec<_>>>()?;
            helpers.replace_contents.apply(&[value.clone(), self.context.new_array(contents)?])?;
        } else if is_container(value) {
            for (index, key) in value.list_keys()?.iter().enumerate() {
                value.define(key.as_atom(), replace(index, Some(key.as_atom()), value.get(key.as_atom())?)?)?;
            }
        }
        Ok(())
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
                None if !is_container(part) && stored.contains_leaf(part) => None,
                None => return None,
            };
            changes.iter().find_map(|change| change.find_at_path(&root, indexes, before.as_ref()))
        })
    }

    /// Returns the path of a stale leaf or key that `value`, whose encoding is `cell`, has retained from `stored`. With
    /// `is_unwritten`, the value has retained every leaf, whatever its marks.
    pub(super) fn find_stale_part(
        &self,
        (value, cell): (&Value, &[u8]),
        value_type: Option<&ValueType>,
        stored: &StoredValues,
        is_unwritten: bool,
    ) -> JsResult<Option<String>> {
        let root = decode_cell(cell).ok_or_else(|| self.fail_on_malformed("a value"))?;
        let properties = StaleProperties::new(value_type, stored.stale_properties.as_deref());
        let is_stale_path =
            |indexes: &[usize]| properties.is_none_or(|stale| stale.contains_path(&root, indexes, false));
        self.search_value(value, &mut Vec::new(), &mut |indexes, part| {
            let is_retained = if is_container(part) {
                stored.is_stale_value(part)
                    && self.is_emptied_container(part, stored)
                    && indexes.split_last().is_some_and(|(_, parent_indexes)| is_stale_path(parent_indexes))
                    && value_type.is_some_and(|value_type| !is_required_path(value_type, &root, indexes))
            } else {
                (is_unwritten || stored.is_stale_value(part)) && is_stale_path(indexes)
            };
            is_retained.then(|| iter_path(&root, indexes).map(|(selector, _)| selector.to_string()).collect())
        })
    }

    /// Returns whether `container` consists only of stale containers.
    fn is_emptied_container(&self, container: &Value, stored: &StoredValues) -> bool {
        let other_part = self.search_value(container, &mut Vec::new(), &mut |_, part| {
            (!is_container(part) || !stored.is_stale_value(part)).then_some(())
        });
        matches!(other_part, Ok(None))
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
        self.races.run_unrecorded(|| match value.get_kind() {
            Kind::Plain => value.list_keys()?.iter().map(|key| value.get(key.as_atom())).collect(),
            Kind::Array => value.elements()?.collect(),
            Kind::Map | Kind::Set => {
                self.application.helpers.list_contents.apply(std::slice::from_ref(value))?.elements()?.collect()
            }
            _ => Ok(Vec::new()),
        })
    }
}
