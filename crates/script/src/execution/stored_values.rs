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
    renumbering::{Renumbering, decode_cell, iter_path},
    stale_properties::StaleProperties,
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
}

impl StoredValues {
    fn contains_leaf(&self, value: &Value) -> bool {
        self.marks.contains(&(value.get_mark() & !STALE_BIT))
    }
}

/// The state of [`Runner::mark_leaves`] for one field.
struct Marking<'a> {
    stored: StoredValues,
    saves_elements: bool,
    /// The [path](iter_path) to the current value.
    indexes: Vec<usize>,
    is_stale_path: &'a dyn Fn(&[usize]) -> bool,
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
            let (is_stale, properties) = (is_stale(field), self.get_stale_properties(instance, upgrade, &field.name));
            let root =
                properties.filter(|_| is_container(&value)).and_then(|_| decode_cell(&self.encode_if_valid(&value)?));
            let is_stale_path = &|indexes: &[usize]| {
                is_stale
                    && properties
                        .zip(root.as_ref())
                        .is_none_or(|(stale, root)| stale.contains_path(root, indexes, true))
            };
            let (stored, saves_elements) = (StoredValues::default(), is_renumbered(field));
            let mut marking = Marking { stored, saves_elements, indexes: Vec::new(), is_stale_path };
            self.last_mark.update(|mark| mark + 1);
            self.run_unrecorded(|| self.mark_leaves(value, &mut marking))?;
            state.stored_values.borrow_mut().insert(field.name.clone(), marking.stored);
        }
        Ok(())
    }

    /// Returns `None` unless only nested properties of the field `field_name` may be stale.
    pub(super) fn get_stale_properties<'b>(
        &'b self,
        instance: &Instance,
        upgrade: &'b Upgrade,
        field_name: &str,
    ) -> Option<StaleProperties<'b>> {
        let properties = upgrade.stored_generation.details.stale_properties.get(field_name)?;
        let fields = &self.application.bundle.schema.declarations[instance.class_index].fields;
        let value_type = fields.iter().find(|field| field.name == field_name)?.content.list_types().pop()?;
        Some(StaleProperties { value_type, properties })
    }

    /// Returns the marked `value` if it is a leaf. A container is changed in place.
    fn mark_leaves(&self, value: Value, marking: &mut Marking) -> JsResult<Value> {
        self.context.check_interrupt()?;
        if !is_container(&value) {
            let mark = if value.get_mark() == 0 { self.last_mark.get() } else { value.get_mark() };
            marking.stored.marks.insert(mark & !STALE_BIT);
            let is_stale = (marking.is_stale_path)(&marking.indexes);
            return Ok(value.with_mark(if is_stale { mark | STALE_BIT } else { mark }));
        }
        let (helpers, kind) = (&self.application.helpers, value.get_kind());
        let mut mark_child = |index: usize, child: Value| {
            if marking.saves_elements
                && matches!(kind, Kind::Array | Kind::Set)
                && is_container(&child)
                && let Some((identity, cell)) = child.get_identity().zip(self.encode_if_valid(&child))
            {
                marking.stored.elements.insert(identity, (child.clone(), cell));
            }
            marking.indexes.push(index);
            let child = self.mark_leaves(child, marking);
            marking.indexes.pop();
            child
        };
        if matches!(kind, Kind::Map | Kind::Set) {
            let contents = helpers.list_contents.apply(std::slice::from_ref(&value))?;
            // The write of an entry does not replace its key.
            let is_key = |index: usize| kind == Kind::Map && index.is_multiple_of(2);
            let contents = (contents.elements()?.enumerate())
                .map(|(index, child)| if is_key(index) { child } else { mark_child(index, child?) })
                .collect::<JsResult<Vec<_>>>()?;
            helpers.replace_contents.apply(&[value.clone(), self.context.new_array(contents)?])?;
        } else {
            for (index, key) in value.list_keys()?.iter().enumerate() {
                value.define(key.as_atom(), mark_child(index, value.get(key.as_atom())?)?)?;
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
                None if stored.contains_leaf(part) => None,
                None => return None,
            };
            changes.iter().find_map(|change| change.find_at_path(&root, indexes, before.as_ref()))
        })
    }

    /// Returns the path of a stale leaf that `value`, whose encoding is `cell`, has retained from `stored`, or without `stored` of
    /// any leaf. With `properties`, only the leaves within those count.
    pub(super) fn find_retained_leaf(
        &self,
        (value, cell): (&Value, &[u8]),
        stored: Option<&StoredValues>,
        properties: Option<StaleProperties>,
    ) -> JsResult<Option<String>> {
        let root = decode_cell(cell).ok_or_else(|| self.fail_on_malformed("a value"))?;
        self.search_value(value, &mut Vec::new(), &mut |indexes, part| {
            let is_stale = |stored: &StoredValues| stored.contains_leaf(part) && part.get_mark() & STALE_BIT != 0;
            let is_retained = !is_container(part)
                && stored.is_none_or(|stored| indexes.is_empty() || is_stale(stored))
                && properties.is_none_or(|properties| properties.contains_path(&root, indexes, false));
            is_retained.then(|| iter_path(&root, indexes).map(|(selector, _)| selector.to_string()).collect())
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
