//! Finds the nested properties that one type of a field has and another lacks.

use std::collections::BTreeSet;

use super::{Content, ValueType};
use crate::Guard;

/// The object types within a type. Each is identified by the property that holds it, which is empty at the top. Whole
/// paths would be infinite in a recursive type.
#[derive(Default)]
struct Objects<'a> {
    holders: BTreeSet<&'a str>,
    /// By holder and name.
    properties: BTreeSet<(&'a str, &'a str)>,
}

fn list_objects(content: &Content) -> Objects<'_> {
    let mut objects = Objects::default();
    for value_type in content.list_types() {
        let (mut pending, mut visited) = (vec![("", ValueType::ROOT)], BTreeSet::new());
        while let Some((holder, id)) = pending.pop() {
            let Some(guard) = value_type.guards.get(id.0 as usize).filter(|_| visited.insert((holder, id))) else {
                continue;
            };
            if let Guard::Object { properties, rest } = guard {
                objects.holders.insert(holder);
                objects.properties.extend(properties.iter().map(|(name, _)| (holder, name.as_str())));
                pending.extend(properties.iter().map(|(name, id)| (name.as_str(), *id)));
                pending.extend(rest.map(|id| (holder, id)));
            } else {
                pending.extend(guard.list_children().into_iter().map(|id| (holder, id)));
            }
        }
    }
    objects
}

/// Returns the names of the properties in `content` that the corresponding object types in `other` lack.
pub(super) fn list_extra_properties<'a>(content: &'a Content, other: &Content) -> Vec<&'a str> {
    list_extra_properties_with_holders(content, other).into_iter().map(|(_, name)| name).collect()
}

/// Like [`list_extra_properties`], with the [holder](Objects) before each name.
pub(super) fn list_extra_properties_with_holders<'a>(content: &'a Content, other: &Content) -> Vec<(&'a str, &'a str)> {
    let other = list_objects(other);
    let is_extra = |property: &(&str, &str)| other.holders.contains(property.0) && !other.properties.contains(property);
    list_objects(content).properties.into_iter().filter(is_extra).collect()
}
