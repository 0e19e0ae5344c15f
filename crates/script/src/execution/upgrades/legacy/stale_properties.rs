//! Locates the nested properties of a field that may be stale. Another property or a key can have the same name.

use vatline_bundle::{Guard, GuardId, ValueType};
use vatline_value::Value;

use super::renumbering::{Selector, has_other_discriminant, iter_path, list_alternatives, select_guards};

#[derive(Clone, Copy)]
pub struct StaleProperties<'a> {
    /// The deployed type of the field, or of the values of its collection.
    pub value_type: &'a ValueType,
    /// An entry of [`vatline_bundle::GenerationDetails::stale_properties`].
    pub properties: &'a [(String, GuardId, String)],
}

/// Returns whether `value_type` requires the last property or element of the [path](iter_path) `indexes`.
pub fn is_required_path(value_type: &ValueType, root: &Value, indexes: &[usize]) -> bool {
    let (mut ids, mut is_required) = (vec![ValueType::ROOT], true);
    for (selector, _) in iter_path(root, indexes) {
        let guards = list_alternatives(value_type, &ids);
        let mut declared_ids = guards.iter().filter_map(|guard| match (guard, selector) {
            (Guard::Tuple { elements, .. }, Selector::Index(index)) => elements.get(index),
            (Guard::Object { properties, .. }, Selector::Property(name)) => {
                properties.iter().find(|(other, _)| other.as_bytes() == name).map(|(_, id)| id)
            }
            _ => None,
        });
        is_required = declared_ids.any(|id| !value_type.has_member(*id, &Guard::Undefined));
        ids = select_guards(&guards, selector);
    }
    is_required
}

impl<'a> StaleProperties<'a> {
    pub fn new(value_type: Option<&'a ValueType>, properties: Option<&'a [(String, GuardId, String)]>) -> Option<Self> {
        Some(Self { value_type: value_type?, properties: properties? })
    }

    /// Returns whether the [path](iter_path) `indexes` leads through a stale property. With `includes_untyped`, the name
    /// alone decides where the type has no guard, as in a value that has yet to be converted.
    pub fn contains_path(&self, root: &Value, indexes: &[usize], includes_untyped: bool) -> bool {
        // Each guard of the path so far, with the property that holds it.
        let mut candidates = vec![("", ValueType::ROOT)];
        let mut parent = root;
        for (selector, child) in iter_path(root, indexes) {
            let is_selected = |name: &str| selector == Selector::Property(name.as_bytes());
            let namesakes = self.properties.iter().filter(|(.., name)| is_selected(name));
            for (holder, id) in std::mem::take(&mut candidates) {
                for (id, guard) in self.value_type.iter_members(id) {
                    let declaration = match guard {
                        Guard::Object { properties, .. } => properties.iter().find(|(name, _)| is_selected(name)),
                        _ => None,
                    };
                    if declaration.is_some()
                        && !has_other_discriminant(self.value_type, guard, parent)
                        && namesakes.clone().any(|(other, other_id, _)| other == holder && *other_id == id)
                    {
                        return true;
                    }
                    let holder = declaration.map_or(holder, |(name, _)| name);
                    candidates.extend(select_guards(&[guard], selector).into_iter().map(|id| (holder, id)));
                }
            }
            candidates.retain(|(_, id)| self.value_type.iter_members(*id).any(|(_, guard)| *guard != Guard::Any));
            parent = child;
            candidates.sort_unstable();
            candidates.dedup();
            if includes_untyped && candidates.is_empty() && namesakes.count() > 0 {
                return true;
            }
        }
        false
    }
}
