//! Finds the nested properties that one type of a field has and another lacks.

use std::collections::BTreeSet;

use super::{Content, ValueType};
use crate::{Guard, GuardId};

/// The [holder](Objects) and the guard of an object type, and the name of one of its properties.
pub(super) type NestedProperty<'a> = (&'a str, GuardId, &'a str);

/// The object types within a type. Each is identified by the property that holds it, which is empty at the top. Whole
/// paths would be infinite in a recursive type.
#[derive(Default)]
struct Objects<'a> {
    holders: BTreeSet<&'a str>,
    /// By holder and name.
    properties: BTreeSet<(&'a str, &'a str)>,
    declarations: BTreeSet<NestedProperty<'a>>,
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
                objects.declarations.extend(properties.iter().map(|(name, _)| (holder, id, name.as_str())));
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
    let other = list_objects(other);
    let properties = list_objects(content).properties.into_iter();
    properties.filter(|&(holder, name)| other.lacks_property(holder, name)).map(|(_, name)| name).collect()
}

impl Objects<'_> {
    fn lacks_property(&self, holder: &str, name: &str) -> bool {
        self.holders.contains(holder) && !self.properties.contains(&(holder, name))
    }
}

/// Like [`list_extra_properties`], and also finds a property that another object type with the same holder has in `other`.
pub(super) fn locate_extra_properties<'a>(content: &'a Content, other: &Content) -> BTreeSet<NestedProperty<'a>> {
    let (mut properties, other_objects) = (list_objects(content).declarations, list_objects(other));
    properties.retain(|&(holder, _, name)| other_objects.lacks_property(holder, name));
    let Some((value_type, other)) = content.list_types().pop().zip(other.list_types().pop()) else { return properties };
    // Each guard has the guards of `other` that are at its path.
    let (mut pending, mut visited) = (vec![("", ValueType::ROOT, BTreeSet::from([ValueType::ROOT]))], BTreeSet::new());
    while let Some((holder, id, other_ids)) = pending.pop() {
        if other_ids.is_empty() || !visited.insert((holder, id, other_ids.clone())) {
            continue;
        }
        for (id, guard) in value_type.iter_members(id) {
            let mut counterparts =
                Vec::from_iter(other_ids.iter().flat_map(|id| other.iter_members(*id)).map(|member| member.1));
            counterparts.retain(|counterpart| can_correspond((value_type, guard), (other, counterpart)));
            let select_ids = |select: &dyn Fn(&Guard) -> Option<GuardId>| {
                BTreeSet::from_iter(counterparts.iter().filter_map(|counterpart| select(counterpart)))
            };
            let Guard::Object { properties: declared, rest } = guard else {
                for (index, child) in guard.list_children().into_iter().enumerate() {
                    pending.push((holder, child, select_ids(&|other| other.list_children().get(index).copied())));
                }
                continue;
            };
            for (name, child) in declared.iter().filter(|_| !counterparts.is_empty()) {
                let other_ids = select_ids(&|other| find_property(other, name));
                properties.extend(other_ids.is_empty().then_some((holder, id, name.as_str())));
                pending.push((name, *child, other_ids));
            }
            let get_rest = |other: &Guard| if let Guard::Object { rest, .. } = other { *rest } else { None };
            pending.extend(rest.map(|child| (holder, child, select_ids(&get_rest))));
        }
    }
    properties
}

/// Returns each enum that a path has in `stored` and lacks in `expected`, with the enums that are new at that path.
pub(super) fn list_replaced_enums<'a, 'b>(
    stored: &'a ValueType,
    expected: &'b ValueType,
) -> Vec<(&'a str, BTreeSet<&'b str>)> {
    let mut replaced = Vec::new();
    if stored.enum_names.is_empty() {
        return replaced;
    }
    // Each guard has the guards of `expected` that are at its path.
    let (mut pending, mut visited) = (vec![(ValueType::ROOT, BTreeSet::from([ValueType::ROOT]))], BTreeSet::new());
    while let Some((id, other_ids)) = pending.pop() {
        if other_ids.is_empty() || !visited.insert((id, other_ids.clone())) {
            continue;
        }
        let names = BTreeSet::from_iter(iter_enum_names(stored, id));
        let other_names = BTreeSet::from_iter(other_ids.iter().flat_map(|id| iter_enum_names(expected, *id)));
        let successors = BTreeSet::from_iter(other_names.iter().copied().filter(|name| !names.contains(name)));
        replaced
            .extend(names.iter().filter(|name| !other_names.contains(*name)).map(|name| (*name, successors.clone())));
        for (_, guard) in stored.iter_members(id) {
            let others = other_ids.iter().flat_map(|id| expected.iter_members(*id)).map(|member| member.1);
            let is_sequence = |guard: &Guard| matches!(guard, Guard::Array(_) | Guard::Tuple { .. });
            let counterparts = Vec::from_iter(others.filter(|other| {
                can_correspond((stored, guard), (expected, other)) || (is_sequence(guard) && is_sequence(other))
            }));
            for selector in
                BTreeSet::from_iter(counterparts.iter().chain([&guard]).flat_map(|guard| list_selectors(guard)))
            {
                let other_ids = counterparts.iter().filter_map(|other| select_child(other, selector)).collect();
                pending.extend(select_child(guard, selector).map(|child| (child, other_ids)));
            }
        }
    }
    replaced
}

fn iter_enum_names(value_type: &ValueType, id: GuardId) -> impl Iterator<Item = &str> {
    let ids = value_type.iter_members(id).map(|member| member.0).chain([id]);
    ids.filter_map(|id| value_type.enum_names.get(&id)).flatten().map(String::as_str)
}

/// Leads from a guard to one of its children.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Selector<'a> {
    Index(usize),
    /// `None` denotes the undeclared properties.
    Property(Option<&'a str>),
}

fn list_selectors(guard: &Guard) -> Vec<Selector<'_>> {
    match guard {
        Guard::Object { properties, .. } => {
            properties.iter().map(|(name, _)| Some(name.as_str())).chain([None]).map(Selector::Property).collect()
        }
        _ => (0..guard.list_children().len()).map(Selector::Index).collect(),
    }
}

fn select_child(guard: &Guard, selector: Selector) -> Option<GuardId> {
    match (guard, selector) {
        (Guard::Object { rest, .. }, Selector::Property(name)) => {
            name.and_then(|name| find_property(guard, name)).or(*rest)
        }
        (Guard::Array(element), _) => Some(*element),
        (Guard::Tuple { elements, rest }, Selector::Index(index)) => elements.get(index).copied().or(*rest),
        (_, Selector::Index(index)) => guard.list_children().get(index).copied(),
        (_, Selector::Property(_)) => None,
    }
}

/// Returns whether both guards are of one kind, and no property has only different literals in them.
fn can_correspond((value_type, guard): (&ValueType, &Guard), (other_type, other): (&ValueType, &Guard)) -> bool {
    let is_literal =
        |guard: &Guard| matches!(guard, Guard::BooleanLiteral(_) | Guard::NumberLiteral(_) | Guard::StringLiteral(_));
    let is_discriminant = |(name, id): &(String, GuardId)| {
        find_property(other, name).is_some_and(|other_id| {
            value_type.iter_members(*id).all(|(_, first)| {
                is_literal(first)
                    && other_type.iter_members(other_id).all(|(_, second)| is_literal(second) && first != second)
            })
        })
    };
    std::mem::discriminant(guard) == std::mem::discriminant(other)
        && !matches!(guard, Guard::Object { properties, .. } if properties.iter().any(is_discriminant))
}

fn find_property(guard: &Guard, name: &str) -> Option<GuardId> {
    let Guard::Object { properties, .. } = guard else { return None };
    properties.iter().find(|(other, _)| other == name).map(|(_, id)| *id)
}
