//! Locates the nested properties of a field that may be stale. Another property or a key can have the same name.

use vatline_bundle::{Guard, ValueType};
use vatline_value::Value;

use crate::renumbering::{Selector, iter_path, select_guards};

#[derive(Clone, Copy)]
pub struct StaleProperties<'a> {
    /// The deployed type of the field, or of the values of its collection.
    pub value_type: &'a ValueType,
    /// An entry of [`vatline_bundle::GenerationDetails::stale_properties`].
    pub properties: &'a [(String, String)],
}

impl StaleProperties<'_> {
    /// Returns whether the [path](iter_path) `indexes` leads through a stale property. With `includes_untyped`, the name
    /// alone decides where the type has no guard, as in a value that has yet to be converted.
    pub fn contains_path(&self, root: &Value, indexes: &[usize], includes_untyped: bool) -> bool {
        // Each guard of the path so far, with the property that holds it.
        let mut candidates = vec![("", ValueType::ROOT)];
        for (selector, _) in iter_path(root, indexes) {
            let is_selected = |name: &str| selector == Selector::Property(name.as_bytes());
            let namesakes = self.properties.iter().filter(|(_, name)| is_selected(name));
            for (holder, id) in std::mem::take(&mut candidates) {
                for (_, guard) in self.value_type.iter_members(id) {
                    let declaration = match guard {
                        Guard::Object { properties, .. } => properties.iter().find(|(name, _)| is_selected(name)),
                        _ => None,
                    };
                    if declaration.is_some() && namesakes.clone().any(|(other, _)| other == holder) {
                        return true;
                    }
                    let holder = declaration.map_or(holder, |(name, _)| name);
                    candidates.extend(select_guards(&[guard], selector).into_iter().map(|id| (holder, id)));
                }
            }
            candidates.retain(|(_, id)| self.value_type.iter_members(*id).any(|(_, guard)| *guard != Guard::Any));
            candidates.sort_unstable();
            candidates.dedup();
            if includes_untyped && candidates.is_empty() && namesakes.count() > 0 {
                return true;
            }
        }
        false
    }
}
