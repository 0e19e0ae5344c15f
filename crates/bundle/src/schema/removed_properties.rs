//! Follows the object types in the entries of a collection through a deploy, to find the properties that each has lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{FieldShape, ValueType, assignability::Properties};
use crate::{Guard, GuardId};

/// For each object type, by the sorted names of its properties, the names that an object of that type may not have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovedProperties(BTreeMap<Vec<String>, BTreeSet<String>>);

impl RemovedProperties {
    pub const NONE: &Self = &Self(BTreeMap::new());

    /// Returns the names that the object type with `properties` has lost.
    pub fn get_names(&self, properties: &Properties) -> Option<&BTreeSet<String>> {
        if self.is_empty() { None } else { self.0.get(&list_names(properties)) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds what the entries of `field` lack of those of `earlier`, whose own removals are `history`.
    pub(crate) fn add_removals(&mut self, earlier: &FieldShape, history: &Self, field: &FieldShape) {
        for stored in iter_entry_types(earlier) {
            iter_entry_types(field).for_each(|expected| self.compare_types(stored, history, expected));
        }
    }

    fn compare_types(&mut self, stored: &ValueType, history: &Self, expected: &ValueType) {
        let (mut pending, mut visited) = (vec![(ValueType::ROOT, ValueType::ROOT)], BTreeSet::new());
        while let Some(pair) = pending.pop() {
            if !visited.insert(pair) {
                continue;
            }
            let candidates = list_outer_object_types(expected, pair.1);
            let old_types = list_outer_object_types(stored, pair.0);
            let old_names = BTreeSet::from_iter(old_types.iter().map(|old| list_names(old)));
            for old in old_types {
                let mut successors = candidates.clone();
                successors.retain(|new| !has_other_discriminant((stored, old), (expected, new)));
                let requires_no_others = |new: &Properties| {
                    new.iter().all(|(name, id)| expected.accepts_undefined(*id) || find_property(old, name).is_some())
                };
                // An unchanged member of a union gets no object that lacks one of its required properties.
                successors.retain(|new| requires_no_others(new) || !old_names.contains(&list_names(new)));
                let is_lossless = |new: &&Properties| {
                    requires_no_others(new) && old.iter().all(|(name, _)| find_property(new, name).is_some())
                };
                if successors.iter().any(is_lossless) {
                    successors.retain(is_lossless);
                }
                for new in successors {
                    let names = old.iter().map(|(name, _)| name).chain(history.get_names(old).into_iter().flatten());
                    for name in names.filter(|name| find_property(new, name).is_none()) {
                        self.0.entry(list_names(new)).or_default().insert(name.clone());
                    }
                    // A migration can have moved the value of a removed property to any new one.
                    let new_ids = new.iter().filter(|(name, _)| find_property(old, name).is_none()).map(|(_, id)| *id);
                    for (name, old_id) in old {
                        match find_property(new, name) {
                            Some(new_id) => pending.push((*old_id, new_id)),
                            None => pending.extend(new_ids.clone().map(|new_id| (*old_id, new_id))),
                        }
                    }
                }
            }
        }
    }
}

fn iter_entry_types(field: &FieldShape) -> impl Iterator<Item = &ValueType> {
    let collections = field.list_contents().iter().filter(|content| content.is_collection());
    collections.filter_map(|content| content.list_types().pop())
}

fn list_names(properties: &Properties) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(properties.iter().map(|(name, _)| name.clone())))
}

fn find_property(properties: &Properties, name: &str) -> Option<GuardId> {
    properties.iter().find(|(other, _)| other == name).map(|(_, id)| *id)
}

/// Returns the object types that `id` reaches without passing a named property.
fn list_outer_object_types(value_type: &ValueType, id: GuardId) -> Vec<&Properties> {
    let (mut pending, mut visited, mut object_types) = (vec![id], BTreeSet::new(), Vec::new());
    while let Some(id) = pending.pop() {
        match value_type.get_guard(id) {
            _ if !visited.insert(id) => {}
            Guard::Object { properties, rest } if !properties.is_empty() => {
                object_types.push(&properties[..]);
                pending.extend(rest);
            }
            guard => pending.extend(guard.list_children()),
        }
    }
    object_types
}

/// Returns whether a property has another literal type in each of the two object types, so that no object has both.
fn has_other_discriminant(
    (stored, old): (&ValueType, &Properties),
    (expected, new): (&ValueType, &Properties),
) -> bool {
    let is_literal =
        |guard: &&Guard| matches!(guard, Guard::StringLiteral(_) | Guard::NumberLiteral(_) | Guard::BooleanLiteral(_));
    old.iter().filter_map(|(name, id)| Some((*id, find_property(new, name)?))).any(|(old_id, new_id)| {
        let guards = [stored.get_guard(old_id), expected.get_guard(new_id)];
        guards.iter().all(is_literal) && guards[0] != guards[1]
    })
}
